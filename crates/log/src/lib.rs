//! The commit log: one replicated sequence of commits, of which every shard is a materialised view.
//!
//! A write of a thousand triples touches nearly every shard, so there is one log rather than one for each.
//! Up to six *voters* run Raft. Every node, voter or not, reaches them through a [`Log`].
//!
//! ```text
//! Log::append ──▶ sequencer ──▶ Raft ──▶ storage ──▶ feed ──▶ Feed::next
//!  any node       the leader    voters   each voter   voters,    each replica
//!                 numbers terms,                      relays
//!                 cuts by shard
//! ```
//!
//! - `client` finds the leader, re-sends safely, confirms snapshots, and keeps the layout.
//! - `sequencer` decides, on the leader alone, what a record does. Only its decision is replicated.
//! - `state` is the little that every voter keeps: counters, the layout, the latest keys, open loads, and
//!   which zones hold all the data.
//! - `voter` drives raft-rs, and adds what Raft lacks: safety when a disk comes back old or empty.
//! - `storage` is checksummed segment files behind a snapshot of the state, and files of idempotency keys.
//! - `feed` brings each shard its slice of every commit.
//!
//! [`recovery`] is for when no majority is left. Left out: the log is not partitioned, so one leader's disk and
//! links bound the write rate.

mod client;
mod config;
mod entry;
mod feed;
mod incarnation;
mod last_write;
mod loads;
mod order;
mod packed;
mod record;
pub mod recovery;
mod sequencer;
mod state;
mod storage;
mod voter;
mod warrant;

pub use client::standing::{Standing, StoreProgress};
pub use client::used_keys::{UsedKey, UsedKeys};
pub use client::{CallName, Guess, KeyHold, Log, LogStatus, learn_from_entries, saved_history, saved_layout};
pub use config::{LogConfig, VOTER_FREE_BYTES_MIN};
pub use feed::Feed;
pub use last_write::{IntactWrites, LastWrite, LoggedWrites};
pub use loads::{
    Confinement, LoadDescription, LoadId, LoadOutcome, LoadRecord, LoadStep, Renumbering, ReservedIds,
    ShardCounters, Staged,
};
pub use order::{OrderDate, OrderedName};
pub use record::{
    Additions, Authorship, IdempotencyKey, Idle, KeyState, Outcome, Provisos, PurgeStep, ReadPattern,
    ReadPoint, Reads, Record, SeenGraph, ShardEvent, SizeBound, StagedChanges, Tick, TimelineChange, Trimmed,
    Witness, Write,
};
pub use sequencer::{ClearRoom, PatternIndex, TURN_MAX, TURNS_KEPT_SINCE, unstored};
pub use state::{CommitNote, GraphsPage, Notes, StoreId};
pub use storage::{LogFiles, is_log_gone};
pub use voter::refuse_oversized_entries;
pub use warrant::Warrant;
