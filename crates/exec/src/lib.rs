//! Runs a plan among the shards.
//!
//! A query is a series of *stages*. In a stage, each shard that has work runs one *task*: it reads the rows
//! that earlier stages sent it, passes them through a pipeline of operators against its own indexes, cuts
//! the output by the next stage's key, and sends each piece towards the shard that owns it. It then
//! reports how many batches went where. The node that took the request adds up the reports, plans the next
//! stage from the real sizes, and tells each receiver exactly which batches to wait for. In a large cluster,
//! tasks, reports and small pieces travel together, through one node of each *cell* of shards. A small stage is
//! simpler: one *call* to each node takes its rows along and brings the next ones back.
//!
//! ```text
//! engine        one attempt from start to end: constants to ids, and the final ids to terms
//! planner       walks the plan, and chooses each join from statistics or from real counts
//! dispatch      takes the planner's requests to the replicas: a small stage by direct calls, a large one through cells
//! protocol      the messages between them
//! cells         which nodes speak for their neighbours
//! worker        one node's side of an attempt: inboxes, tasks, exchange, dictionary calls
//! operator      the steps of a pipeline
//! graph         components, reachability and multiway joins, over edges in memory
//! physical      the plan as plain data: pipelines, and the routes between them
//! budget        each attempt's share of memory, disk and cores
//! rows          columns of ids; hash tables, sorting and spilling for them
//! ```
//!
//! Stages do not overlap. That costs a round trip each, and buys three things: a receiver never has to
//! hold a sender back, so nothing can deadlock; only shards with work are contacted; and every choice of
//! join sees real row counts. Choosing replicas and retrying are left to the caller.

mod budget;
mod cells;
mod dispatch;
mod engine;
mod graph;
mod operator;
mod physical;
mod planner;
mod protocol;
mod routes;
mod rows;
mod worker;

pub use budget::Limits;
pub use cells::CellNodes;
pub use dispatch::Stake;
pub use engine::{AnswerSink, Attempt, Engine, Explain, Outcome};
pub use operator::{FOR_UPDATE, Federation, TagCase};
pub use planner::StagesSoFar;
pub use protocol::Stall;
pub use worker::{Host, Overlay, SharedOverlay};
