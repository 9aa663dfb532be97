//! Everything that a node gets from its machine, behind narrow seams.
//!
//! Node code takes threads, disk, network and randomness from an [`Env`], and time from `tokio::time`.
//! [`Env::start`] backs them with the real things. [`sim::World`] backs them with simulated ones, so that
//! a whole cluster of the same code runs on one thread, under faults that a seed replays.

mod cache_shares;
mod cpu;
mod descriptors;
mod disk;
mod env;
mod format;
mod memory;
mod network;
mod prefetch;
mod random;
mod repoll;
mod run_queue;
mod setbacks;
pub mod sim;
pub mod stack;
mod steal;
mod tasks;
mod threads;
mod waits;
mod wall_clock;

pub use cache_shares::CacheShare;
pub use cpu::Cpu;
pub use descriptors::Descriptors;
pub use disk::{Disk, DiskMutex, DiskQuota, DiskSickness, File, ScratchFile, sync_ancestors};
pub use env::{Env, EnvConfig};
pub use format::ActiveFormat;
pub use memory::{Memory, Pool, Reservation, Unpooled};
pub use network::{
    Admission, Backing, Forks, Grid, MESSAGE_BYTES_MAX, Message, Meter, Metered, Names, Network, PeerTls,
    RpcError, TLS_SEND_BYTES_MAX, Traffic, TrafficClass, is_loopback,
};
pub use prefetch::{CACHE_LINE_BYTES, prefetch};
pub use random::Random;
pub use run_queue::share_waiting_tasks;
pub use setbacks::Setbacks;
pub use steal::StealMeter;
pub use tasks::{Task, Tasks};
pub use threads::{ThreadPool, ordinary_threads, prepare_threads_with, threads_bytes};
pub use waits::{Account, Longest, Spent, Wait, Waiting};
pub use wall_clock::WallClock;
