//! The messages of a query.
//!
//! Every message names its attempt, and nothing is shared between attempts, so a late batch of an abandoned
//! one cannot reach its successor. Within an attempt a batch is named by its task and sequence number, and a
//! task starts only when it holds the batches that were reported as sent to it. It reads no others.

use std::sync::Arc;
use std::time::Duration;

use hexad_model::{AllowedGraphs, Commit, Format, Id, NodeId, Order, ShardChanges, ShardId, TermList};
use hexad_plan::Var;
use hexad_runtime::{Message, TrafficClass};
use hexad_scheduler::{Expense, Priority};
use hexad_store::SearchEstimate;
use hexad_text::Word;
use serde::{Deserialize, Serialize};

use crate::budget::Growth;
use crate::cells::{Cells, ShardSet};
use crate::dispatch::Request;
use crate::physical::{self, Dataset, ENTRY, Pipeline, RelationId, Route, ShardIndex};
use crate::rows::Batch;

/// One shard's part of a relation.
pub(crate) type Part = (RelationId, ShardIndex);

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct AttemptId {
    pub entry: NodeId,
    pub nonce: u64,
    /// Names the uncommitted changes that the attempt reads, if it is part of an update.
    pub overlay: Option<u64>,
}

impl AttemptId {
    /// The id under which nodes keep this attempt's overlay.
    pub fn of_overlay(self) -> Self {
        Self { nonce: self.overlay.unwrap_or(self.nonce), ..self }
    }
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Header {
    pub id: AttemptId,
    pub query_id: u64,
    pub commit: Commit,
    pub layout_version: Commit,
    /// Every shard, with the replica that this attempt uses.
    #[serde(with = "crate::routes")]
    pub routes: Vec<(ShardId, NodeId)>,
    pub cells: Cells,
    pub context: hexad_sparql::Context,
    /// Whether to measure every message, for `explain=analyze`.
    pub analyze: bool,
    /// Whether each node runs one task at a time, and cuts none into slices.
    pub takes_turns: bool,
    pub dataset: Dataset,
}

impl Header {
    pub fn target(&self, shard: ShardIndex, priority: Priority) -> Target {
        Target { attempt: self.id, shard: self.routes[usize::from(shard)].0, commit: self.commit, priority }
    }

    pub fn node(&self, shard: ShardIndex) -> NodeId {
        self.routes.get(usize::from(shard)).map_or(self.id.entry, |(_, node)| *node)
    }

    /// The size of those parts that come from the query's text.
    pub fn text_bytes(&self) -> usize {
        self.dataset.size_bytes() + self.context.base_iri.as_ref().map_or(0, String::len)
    }
}

/// A message that may be large, and of which hundreds may wait on one node. What it holds is shared with its sender, or
/// reserved there, unless it crosses the network. Then it is decoded into a copy of its own.
pub(crate) trait Copied {
    /// About the memory for that copy.
    fn copy_bytes(&self) -> usize;
}

impl Copied for RunCell {
    fn copy_bytes(&self) -> usize {
        let pipelines = self.pipelines.iter().map(|pipeline| physical::size_bytes(&pipeline.ops));
        let sources = self
            .tasks
            .iter()
            .flat_map(|task| task.carried().map(Batch::size_bytes).chain([task.source.size_bytes()]));
        self.header.text_bytes() + pipelines.chain(sources).sum::<usize>()
    }
}

impl Copied for RunTask {
    fn copy_bytes(&self) -> usize {
        self.header.text_bytes() + physical::size_bytes(&self.pipeline.ops) + self.task.source.size_bytes()
    }
}

impl Copied for Call {
    fn copy_bytes(&self) -> usize {
        let pipelines = self.pipelines.iter().map(|pipeline| physical::size_bytes(&pipeline.ops));
        let rows = self
            .tasks
            .iter()
            .flat_map(|task| task.carried().map(Batch::size_bytes).chain([task.source.size_bytes()]));
        self.header.text_bytes() + pipelines.chain(rows).sum::<usize>()
    }
}

/// A message that one node may send to many, itself among them.
pub(crate) trait Scattered: Request {
    /// Whether the sender had better handle its own in place, since waking another thread would cost more than it saves.
    fn is_brief(&self) -> bool {
        false
    }
}

/// Seeking this many rows or terms costs a few times as much as waking a thread.
pub(crate) const BRIEF_ROWS_MAX: usize = 128;

impl Scattered for RunCell {}
impl Scattered for Push {}
impl Scattered for Intern {}

/// One that turns out not to be brief hands its tasks to other threads itself.
impl Scattered for Call {
    fn is_brief(&self) -> bool {
        true
    }
}

impl Scattered for TermsOf {
    fn is_brief(&self) -> bool {
        self.ids.len <= BRIEF_ROWS_MAX
    }
}

impl Scattered for Estimate {
    fn is_brief(&self) -> bool {
        self.prefixes.len() <= BRIEF_ROWS_MAX
    }
}

/// Some tasks of one node, from the entry node or from a head.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Call {
    pub header: Arc<Header>,
    pub priority: Priority,
    /// One for each branch.
    pub pipelines: Vec<Arc<Pipeline>>,
    pub output: Arc<Output>,
    pub tasks: Vec<Task>,
}

/// A [`Call`] whose patterns have a `placeholder` for one `term`, which a shard of the called node owns.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct CallWithTerm {
    pub call: Call,
    pub placeholder: Id,
    pub term: TermList,
}

impl Message for CallWithTerm {
    const NAME: &'static str = "query.CallWithTerm";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Query;
    const CANCELLABLE: bool = true;
    /// With the term's id, or else the placeholder, and a commit as in [`Interned`].
    type Reply = (Report, (Id, Commit));
}

impl Copied for CallWithTerm {
    fn copy_bytes(&self) -> usize {
        self.call.copy_bytes() + self.term.size_bytes()
    }
}

/// One cell's part of a stage.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct RunCell {
    pub header: Arc<Header>,
    pub priority: Priority,
    pub head: ShardIndex,
    /// The head sends batches as a task does, under this number.
    pub number: u32,
    /// One for each branch.
    pub pipelines: Vec<Arc<Pipeline>>,
    pub output: Arc<Output>,
    pub deliveries: Vec<Delivery>,
    pub tasks: Vec<Task>,
}

/// The rows of a relation that have come only as far as their cell.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Delivery {
    pub relation: RelationId,
    pub route: Route,
    /// Those that came by way of the coordinator.
    pub rows: Batch,
    /// Those that wait at the shuffle relay, which is then the head.
    pub held: Option<Input>,
}

/// One task with all that it needs. As a message it comes only from heads of builds that end at format 13.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct RunTask {
    pub header: Arc<Header>,
    pub priority: Priority,
    pub pipeline: Arc<Pipeline>,
    pub output: Arc<Output>,
    pub task: Task,
}

/// One shard's part of one branch of a stage.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Task {
    pub shard: ShardIndex,
    /// Unique within the attempt.
    pub number: u32,
    pub branch: usize,
    /// Earlier operations of the same update.
    pub overlay: Option<OverlaySlice>,
    pub source: Source,
    /// Every relation that the source or an operator reads.
    pub inputs: Vec<Input>,
}

impl Task {
    /// The rows of its inputs that travel with it.
    pub fn carried(&self) -> impl Iterator<Item = &Batch> {
        self.inputs.iter().filter_map(|input| input.rows.as_deref())
    }
}

/// One shard's part of an overlay.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) enum OverlaySlice {
    Inline(Arc<ShardChanges>),
    /// To be had with [`FetchSlice`]. The sizes are those of the changes and of their index.
    AtEntry {
        bytes: usize,
        index_bytes: usize,
    },
}

/// Tells the slices of one overlay apart. The layout and the snapshot decide which changes a shard gets.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct SliceId {
    pub layout_version: Commit,
    pub commit: Commit,
    pub shard: ShardIndex,
}

/// Asks the entry node for a slice, which `node` then keeps until it is sent a [`Finish`] for the overlay.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct FetchSlice {
    pub overlay: AttemptId,
    pub slice: SliceId,
    pub node: NodeId,
}

/// What becomes of a stage's rows.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Output {
    pub route: Route,
    pub relation: RelationId,
    /// What the rows are called while they wait at a shuffle relay.
    pub held: RelationId,
    /// The most that may ride with a task's report, with a head's or a called task's, and from a head to one shuffle relay.
    pub task_bytes_max: usize,
    pub head_bytes_max: usize,
    pub shuffle_relay_bytes_max: usize,
    /// With the rows that it returns, a called task sends what its shard has of the text of these columns.
    pub text_columns: Vec<Var>,
}

impl Output {
    /// For a call without tasks.
    pub fn none() -> Self {
        let (relation, held, task_bytes_max, head_bytes_max, shuffle_relay_bytes_max, text_columns) =
            Default::default();
        Self {
            route: Route::Stay,
            relation,
            held,
            task_bytes_max,
            head_bytes_max,
            shuffle_relay_bytes_max,
            text_columns,
        }
    }

    pub fn is_for_entry(&self) -> bool {
        matches!(&self.route, Route::To(shards) if shards[..] == [ENTRY])
    }
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) enum Source {
    Rows(Batch),
    Relation(RelationId),
    /// What [`crate::physical::GraphOp::Unseen`] has let through.
    Seen(RelationId),
    /// The shard's named graphs.
    Graphs(Var),
    /// Those of them that are [allowed](physical::Graphs::Allowed).
    AllowedGraphs(Var, AllowedGraphs),
    /// The shard's literals that may have all these words. It came with format 14.
    Candidates(Var, Vec<Word>),
}

impl Source {
    pub fn size_bytes(&self) -> usize {
        match self {
            Self::Rows(rows) => rows.size_bytes(),
            Self::AllowedGraphs(_, allowed) => allowed.size_bytes(),
            Self::Candidates(_, words) => words.iter().map(|word| size_of::<Word>() + word.text.len()).sum(),
            _ => 0,
        }
    }
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Input {
    pub relation: RelationId,
    pub due: Vec<Due>,
    /// The rest of the shard's part, which its head adds.
    pub rows: Option<Arc<Batch>>,
    pub last_use: bool,
}

/// Batches `0..batches` of one task.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Due {
    pub task: u32,
    pub from: ShardIndex,
    pub batches: u32,
}

/// From a task to its head, or from a head or a called node to the entry node.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Report {
    pub sent: Vec<Sent>,
    /// Rows for the reader of the report to pass on.
    pub returned: Option<Batch>,
    /// Rows of called tasks that are to stay on their shard, or are for [`ENTRY`]. The entry node keeps them.
    pub kept: Vec<(ShardIndex, Batch)>,
    /// Some of their ids, with the terms.
    pub texts: Vec<(Vec<Id>, TermList)>,
    /// The shards that a head's last rows are for, whichever way they went.
    pub reached: ShardSet,
    pub rows: u64,
    pub hub_rows: u64,
    /// How many tasks had any rows.
    pub senders: u32,
    pub usage: Usage,
}

impl Report {
    pub fn add(&mut self, other: Self) {
        self.sent.extend(other.sent);
        other.returned.into_iter().for_each(|rows| self.returned.get_or_insert_default().append(rows));
        self.kept.extend(other.kept);
        self.texts.extend(other.texts);
        other.reached.iter().for_each(|shard| self.reached.insert(shard));
        self.rows += other.rows;
        self.hub_rows += other.hub_rows;
        self.senders += other.senders;
        self.usage.add(other.usage);
    }

    /// How many rows travel with it.
    pub fn carried_rows(&self) -> usize {
        self.returned.iter().chain(self.kept.iter().map(|(_, rows)| rows)).map(|rows| rows.len).sum()
    }
}

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Sent {
    pub relation: RelationId,
    pub to: ShardIndex,
    pub due: Due,
}

/// What a task did besides producing rows.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Usage {
    /// Whether [`Op::Truncate`] cut anything off.
    pub truncated: bool,
    /// The nodes whose state for this attempt it relied on. A node that loses that state, and so its
    /// temporary terms, starts a new epoch.
    pub epochs: Vec<(NodeId, u64)>,
    /// The nodes that a head called and found slow, which the entry node has no other way to hear of.
    pub slow_nodes: Vec<NodeId>,
    pub expense: Expense,
    pub rows_shipped: u64,
    pub spilled_bytes: u64,
    /// One for each receiver, in their order, and only when the query is being analysed.
    pub traffic: Vec<Transfer>,
}

impl Usage {
    pub fn add(&mut self, other: Self) {
        self.truncated |= other.truncated;
        self.epochs.extend(other.epochs);
        self.slow_nodes.extend(other.slow_nodes);
        self.expense.add_parallel(other.expense);
        self.rows_shipped += other.rows_shipped;
        self.spilled_bytes += other.spilled_bytes;
        other.traffic.into_iter().for_each(|transfer| self.add_transfer(transfer));
    }

    pub fn add_transfer(&mut self, transfer: Transfer) {
        match self.traffic.binary_search_by_key(&transfer.to, |known| known.to) {
            Ok(position) => {
                self.traffic[position].messages += transfer.messages;
                self.traffic[position].bytes += transfer.bytes;
            }
            Err(position) => self.traffic.insert(position, transfer),
        }
    }
}

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Transfer {
    pub to: NodeId,
    pub messages: u64,
    pub bytes: u64,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Push {
    pub attempt: AttemptId,
    pub relation: RelationId,
    pub to: ShardIndex,
    pub task: u32,
    pub sequence: u32,
    pub growth: Growth,
    pub batch: Batch,
}

/// One shard, at one attempt's snapshot.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Target {
    pub attempt: AttemptId,
    pub shard: ShardId,
    pub commit: Commit,
    pub priority: Priority,
}

/// Answered with `None` if the terms take more than `max_bytes`.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct TermsOf {
    pub target: Target,
    /// One column.
    pub ids: Batch,
    pub max_bytes: usize,
}

/// Finds ids for terms, and makes up temporary ones for those that the dictionary lacks.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Intern {
    pub target: Target,
    pub terms: TermList,
}

impl Copied for Intern {
    fn copy_bytes(&self) -> usize {
        self.terms.size_bytes()
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Interned {
    pub ids: Vec<Id>,
    /// Every replica that has applied this commit knows the stored ones.
    pub known_by: Commit,
}

/// Asks for the ids of the terms that a replica has stored by the time that it has applied `commit`. It is part of no
/// attempt, and so can be sent before a query has its snapshot. The reply names a commit as [`Interned`] does.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct FindTerms {
    pub shard: ShardId,
    pub commit: Commit,
    pub priority: Priority,
    pub terms: TermList,
}

/// As [`FindTerms`], and then as [`Estimate`]. A temporary id in a prefix stands for the term whose position is its counter.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct FindAndCount {
    pub find: FindTerms,
    pub prefixes: Vec<(Order, [Id; 3])>,
}

impl Message for FindAndCount {
    const NAME: &'static str = "query.FindAndCount";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Query;
    const CANCELLABLE: bool = true;
    const SINCE: Format = Format::V17;
    type Reply = (<FindTerms as Message>::Reply, Vec<(u64, u64)>);
}

/// Asks for the entries under each prefix, and the distinct values of the next column.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Estimate {
    pub target: Target,
    pub prefixes: Vec<(Order, Vec<Id>)>,
    /// If set, only the entries whose next column is in one of these ranges count.
    pub within: Option<Vec<std::ops::Range<Id>>>,
}

/// Asks what a search of one shard would give and cost.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct EstimateSearch {
    pub target: Target,
    pub words: Vec<Word>,
}

impl Message for EstimateSearch {
    const NAME: &'static str = "query.EstimateSearch";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Query;
    const CANCELLABLE: bool = true;
    type Reply = SearchEstimate;
}

/// Calls for a head to make within its cell.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Bundle<M> {
    pub attempt: AttemptId,
    pub calls: Vec<(NodeId, M)>,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Finish {
    /// Each with the nodes to tell in turn.
    pub attempts: Vec<(AttemptId, Vec<NodeId>)>,
    pub abandoned: bool,
}

/// Frees what shards hold of relations and of searches' sets that nothing will read. Losing it does no harm.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Free {
    pub attempt: AttemptId,
    pub parts: Vec<Part>,
}

/// Asks the entry node whether an attempt is still running.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct IsRunning(pub AttemptId);

/// Some part of an attempt has been waiting for a node that seems to have stopped.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct Stall {
    /// The node that is being waited for.
    pub node: NodeId,
    /// For how long it has shown no sign of life.
    pub waited: Duration,
}

/// Tells the entry node of a stall. It is sent again for as long as the stall lasts.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct ReportStall(pub AttemptId, pub Stall);

/// The bits of an epoch that name an attempt's state on a node. The others name the node's process. These are zero in a
/// reply that relies on the process alone.
pub(crate) const STATE_EPOCH_BITS: u64 = u32::MAX as u64;

/// A reply, with the epoch of the attempt's state if it was used.
pub(crate) type WithEpoch<T> = (T, Option<u64>);

macro_rules! messages {
    ($($message:ty: $traffic_class:ident -> $reply:ty, cancellable: $cancellable:literal;)*) => {$(
        impl Message for $message {
            const NAME: &'static str = concat!("query.", stringify!($message));
            const TRAFFIC_CLASS: TrafficClass = TrafficClass::$traffic_class;
            const CANCELLABLE: bool = $cancellable;
            const WATCHES_QUERIES: bool = matches!(Self::TRAFFIC_CLASS, TrafficClass::Control);
            type Reply = $reply;
        }
    )*};
}

messages! {
    Call: Query -> Report, cancellable: true;
    RunCell: Query -> Report, cancellable: true;
    RunTask: Query -> Report, cancellable: true;
    Push: Query -> (), cancellable: false;
    TermsOf: Query -> WithEpoch<Option<TermList>>, cancellable: true;
    Intern: Query -> WithEpoch<Interned>, cancellable: true;
    FindTerms: Query -> (Vec<Option<Id>>, Commit), cancellable: true;
    Estimate: Query -> Vec<(u64, u64)>, cancellable: true;
    FetchSlice: Query -> Arc<ShardChanges>, cancellable: true;
    Bundle<Push>: Query -> Vec<()>, cancellable: true;
    Bundle<TermsOf>: Query -> Vec<WithEpoch<Option<TermList>>>, cancellable: true;
    Bundle<Intern>: Query -> Vec<WithEpoch<Interned>>, cancellable: true;
    Bundle<Estimate>: Query -> Vec<Vec<(u64, u64)>>, cancellable: true;
    Free: Query -> (), cancellable: false;
    Finish: Query -> (), cancellable: false;
    IsRunning: Control -> bool, cancellable: false;
    ReportStall: Control -> (), cancellable: false;
}
