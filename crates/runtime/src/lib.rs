//! Everything that a node gets from its machine, behind narrow seams.
//!
//! Node code takes threads, disk, network and randomness from an [`Env`], and time from `tokio::time`.
//! [`Env::start`] backs them with the real things. [`sim::World`] backs them with simulated ones, so that
//! a whole cluster of the same code runs on one thread, under faults that a seed replays.

mod average;
mod background;
mod disk;
mod env;
mod fair;
mod health;
mod memory;
mod network;
mod prefetch;
mod random;
pub mod sim;
mod tasks;

pub use average::MovingAverage;
pub use background::STACK_BYTES;
pub use disk::{Disk, File};
pub use env::{Env, EnvConfig};
pub use fair::{ClientKey, FairQueue, Outlook, Place};
pub use health::{Health, Probe};
pub use memory::{Memory, Pool, Reservation};
pub use network::{Lane, MESSAGE_BYTES_MAX, Message, Network, PeerTls, Traffic, was_never_sent};
pub use prefetch::{CACHE_LINE_BYTES, prefetch};
pub use random::Random;
pub use tasks::{Task, Tasks};
