//! A running node. Every node is alike: it holds some shard replicas, and takes any request.
//!
//! - `membership` finds out which cluster the node belongs to, and founds one when it is told to.
//! - `node` then starts the parts.
//! - `replicas` keeps this node's shards current, and rebuilds them when they are lost or corrupt.
//! - `query` admits a query, picks its snapshot and replicas, and retries it.
//! - `inference` reads the axioms for a request with `infer`, and has it rewritten.
//! - `write` turns quads of terms into a commit.
//! - `update` runs SPARQL Update on top of queries and writes.
//! - [`load`] keeps the files of bulk loads until the log adopts them.
//! - [`backup`] writes shards' files to a folder or S3, and makes a load of them again.
//! - `history` keeps and names past snapshots.
//! - `purge` removes what has been deleted from every file.
//! - `hubs` finds objects that have outgrown their shard, and spreads them.
//! - `placement` decides where shards live, and moves them as nodes come and go.
//! - `status` says how this node is doing.
//!
//! [`testing`] runs whole clusters of these in one thread.

pub mod backup;
mod config;
mod cpu_use;
mod demand;
mod hand_over;
mod history;
mod hubs;
mod id_scans;
mod inference;
mod late_log;
pub mod load;
mod lowering;
mod membership;
mod neighbours;
mod node;
mod placement;
mod purge;
mod query;
mod reader;
pub mod recovery;
mod replicas;
mod status;
pub mod testing;
mod update;
mod write;

pub use config::{NodeConfig, Settings};
pub use demand::Demand;
pub use hexad_exec::{AnswerSink, Explain, FOR_UPDATE, Federation, StagesSoFar, TagCase};
pub use hexad_store::Change;
pub use hexad_store::ChangeCounts;
pub use history::{Changes, ListedCommit, LogFilter, LogPage, RevertRequest, WrittenGraph};
pub use inference::{Chooser, Inference, Inferring, Remarks};
pub use late_log::despite_overload;
pub use lowering::Statement;
pub use membership::{
    Bootstrap, Founding, Identity, MachineNote, Recovery, Upgrade, UpgradeConsent, Withdrawn,
};
pub use node::Node;
pub use placement::{PlacementOrder, choose_voters, initial_placement, is_vote_stuck};
pub use purge::{Requests, Surroundings};
pub use query::{Answer, Confirmation, QueryRequest, ReadScope, SnapshotChoice};
pub use reader::{Bound, Question, Reader, Rows};
pub use replicas::{DiskUse, Replicas};
pub use status::{NodeState, NodeStatus, ReplicaState, ReplicaStatus};
pub use update::{
    Existence, GraphDigest, GraphVersions, PendingKey, Precondition, UpdateRequest, Updated, check_rights,
    graph_name, writer_name,
};
pub use write::{Part, Placeholders, Spool, StagedWrite, Step, WriteRequest};

/// Where the server keeps its audit. Its records outlast the data, so a folder that has nothing else counts as empty.
pub const AUDIT_FOLDER: &str = "audit";
