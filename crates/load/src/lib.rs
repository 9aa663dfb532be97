//! The client's side of a bulk load.
//!
//! The data never passes through the commit log, and the nodes do no sorting. This process turns its input
//! into finished store files, sends them to the replicas, and has the log make them visible in one commit.
//!
//! ```text
//! input   parse in parallel into chunks: distinct terms, and quads of small numbers
//! terms   in waves of shards: find the new terms, reserve ids, stage dictionaries, have them adopted, check for races
//! hubs    declare the objects that the load's own counts show to be hubs
//! runs    deal the quads out among the shards, sort them into one run for each shard and order, stage them
//! load    commit, once two zones hold every shard's runs
//! ```
//!
//! A load of a few quads for each node is sent as one ordinary write instead (`small`). A client without the admin role sends
//! plain lists in place of store files, and is confined to one graph (see `hexad_node::load::confined`).
//!
//! Between steps everything waits in nameless scratch files, so memory does not grow with the input. A load
//! that ends early may leave terms in the dictionary, where no query can see them.
//!
//! `export` goes the other way, for dumps and backups. A restore is a load.

// Its `println!` and `eprintln!` replace the standard ones, which panic if they cannot write.
#[macro_use]
extern crate hexad_console;

mod bands;
mod cluster;
mod command;
mod export;
mod hubs;
mod input;
mod liveness;
mod load;
mod lookup;
mod parallel;
mod partitions;
mod patience;
mod progress;
mod replica_choice;
mod runs;
mod scratch;
mod session;
mod settings;
mod shrink;
mod signals;
mod small;
mod staging;
mod standard_output;
mod term_table;
mod terms;

pub use bands::{BandsArgs, bands};
pub use cluster::Connection;
pub use command::{LoadArgs, OUTCOME_UNKNOWN, load};
pub use export::backup::{BackupArgs, RestoreArgs, backup, restore};
pub use export::dump::{DumpArgs, dump};
pub use signals::{SIGNAL_SPREAD_TIME, Stream, block_interruptions, keep_ignored_hangup};
pub use standard_output::check_standard_output;
