//! What is asked and what is written, as plain data with a SPARQL spelling. Nothing here does I/O but the
//! record.

mod curator;
mod mix;
mod query;
mod record;
mod transaction;
pub mod varied;

pub use curator::Curator;
pub use mix::{Entry, Mix, Shape};
pub use query::{Class, Layout, Query, sample_query};
pub use record::{Moment, Outcome, Record};
pub use transaction::{Edge, Transaction, WRITTEN_KINDS};
