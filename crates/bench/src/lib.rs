//! The benchmark: a generated life-science graph, traffic against it, and an oracle for the answers.
//!
//! It knows a store only through the SPARQL protocol, and shares no code with the engine, so it measures and
//! checks other stores just as well. From the bottom up:
//!
//! - [`graph`] computes any part of the graph from a seed, and writes it (`hexad generate`);
//! - [`workload`] draws queries and transactions, and keeps the record of writes;
//! - [`oracle`] works out the right answer to a query at any commit;
//! - `traffic` sends them on schedule, `verdict` judges the replies, and `report` sums up the waits;
//! - `session` joins those into a run (`hexad bench`), and `scenario` provokes the failures of scale.

// Its `println!` and `eprintln!` replace the standard ones, which panic if they cannot write.
#[macro_use]
extern crate hexad_console;

mod command;
pub mod dice;
mod generate;
pub mod graph;
pub mod oracle;
mod plain_http;
mod report;
mod saved;
mod scenario;
mod session;
mod shuffle;
mod traffic;
mod verdict;
pub mod workload;

pub use command::BenchArgs;
pub use generate::{GenerateArgs, parse_count};
pub use graph::{Graph, Part};
pub use plain_http::check_plain_http;
pub use workload::{Class, sample_query};
