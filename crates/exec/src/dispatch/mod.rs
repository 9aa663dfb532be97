//! Stands between the planner, which names shards, and the nodes that hold them.
//!
//! The planner is given a [`Dispatch`], a [`ShardLayout`] and the entry node's [`Resources`]. None of them gives away a node's
//! id, the attempt's routes or the network, so which replica serves a request is decided on this side alone.
//! [`Dispatcher`] is the implementation for a cluster: it uses the replicas in the attempt's header, and
//! [others](race) for each call that those are slow to answer.

mod anchor;
pub(crate) mod census;
mod direct;
mod dispatcher;
pub(crate) mod ending;
mod layout;
mod prefetch;
mod race;
mod relation;
mod relayed;
mod request;
mod resources;
#[cfg(test)]
pub(crate) mod scripted;
mod spent;
mod stages;
mod stake;
mod wave;

use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

use futures::future::BoxFuture;
use hexad_model::{Commit, Id, Order, Result};
use hexad_plan::Var;
use hexad_plan::order::Spread;
use hexad_store::SearchEstimate;
use hexad_text::Word;
use rustc_hash::FxHashMap;

pub(crate) use self::anchor::Anchor;
use self::census::{Question, Tally};
pub(crate) use self::dispatcher::Dispatcher;
pub(crate) use self::ending::Ending;
pub(crate) use self::layout::ShardLayout;
pub(crate) use self::prefetch::Prefetcher;
pub(crate) use self::race::Callee;
pub(crate) use self::relation::{Branch, Relation, Start};
pub(crate) use self::request::{Bundled, Request, can_share_call, repeatable};
pub(crate) use self::resources::Resources;
pub(crate) use self::spent::Spent;
pub use self::stake::Stake;
pub(crate) use self::wave::Wave;
use crate::physical::{RelationId, Route, ShardIndex};
use crate::rows::Buffer;
pub(crate) use crate::worker::{EdgeCopy, EdgeSet, SHARED_EDGES_MAX};

/// The entries of one ordering that begin with these ids.
pub(crate) type Prefix = (Order, Vec<Id>);
/// For each prefix, its entries and the distinct values of the next column.
pub(crate) type Estimates = Vec<(u64, u64)>;

/// What the planner may ask of the shards, during one attempt.
pub(crate) trait Dispatch: Estimator {
    fn run<'a>(&'a mut self, stage: Stage<'a>) -> BoxFuture<'a, Result<Outcome>>;
    /// The rows of a stage whose route led to the entry node.
    fn receive<'a>(&'a self, relation: &'a Arc<Relation>) -> BoxFuture<'a, Result<Arc<Buffer>>>;
    /// Waits until it is time to fetch the text of an answer with so many `rows`.
    fn begin_text(&mut self, rows: usize) -> BoxFuture<'_, Result<()>>;
    /// What the entry node has used outside of stages since the last call. Fails if state that it relied on is lost.
    fn take_spent(&mut self) -> Result<Spent>;

    /// A name for something that shards are to keep from one stage to another.
    fn fresh_number(&mut self) -> RelationId;
    /// Says that nothing will read what these `shards` keep under that `number`.
    fn free(&mut self, number: RelationId, shards: Vec<ShardIndex>);

    /// Up to `count` shards for rows that could go anywhere. They differ from one exchange to the next, to spread the work.
    fn receivers(&self, count: usize) -> Vec<ShardIndex>;
    /// Drops those `shards` that share a node with an earlier one, or with one that is `taken`.
    fn keep_apart(&self, shards: &mut Vec<ShardIndex>, taken: &[ShardIndex]);

    /// `None` if the attempt reads the uncommitted changes of an update. Every shortcut that would miss those begins here.
    fn committed(&self) -> Option<&dyn Committed>;
}

/// Questions whose answers only steer the plan.
pub(crate) trait Estimator: Send + Sync {
    fn spread(&self) -> Spread;
    /// The answers come in no particular order.
    fn estimate(
        &self,
        asked: Vec<(ShardIndex, Vec<Prefix>)>,
    ) -> BoxFuture<'_, Result<Vec<(ShardIndex, Estimates)>>>;
    /// Counts only the entries whose next column is in one of the `ranges`.
    fn estimate_within(
        &self,
        shard: ShardIndex,
        prefix: Prefix,
        ranges: Vec<Range<Id>>,
    ) -> BoxFuture<'_, Result<u64>>;
    /// Counts over all shards, which may be some minutes old.
    fn census(&self, wanted: Vec<Question>) -> BoxFuture<'_, Result<FxHashMap<Question, Tally>>>;
    /// Whether the `graph` has few subjects on that `shard`.
    fn is_small_graph(&self, shard: ShardIndex, graph: Id) -> BoxFuture<'_, Result<bool>>;

    /// Whether `id` stands in for the query's [`Anchor`]. Only a stage's triple patterns may have it.
    fn is_placeholder(&self, id: Id) -> bool;
    /// The id that the placeholder stands for.
    fn anchor_id(&self) -> BoxFuture<'_, Result<Id>>;
    /// That id, if a call has found it already, and every replica that has the snapshot knows it.
    fn known_anchor_id(&self) -> Option<Id>;
}

/// Shortcuts that know only of committed data.
pub(crate) trait Committed: Sync {
    fn estimate_search(&self, shard: ShardIndex, words: Vec<Word>) -> BoxFuture<'_, Result<SearchEstimate>>;
    /// A copy that some query has offered, if one is still kept.
    fn fetch_edges(&self, set: EdgeSet) -> BoxFuture<'_, Result<Option<Arc<EdgeCopy>>>>;
    fn offer_edges(&self, set: EdgeSet, copy: EdgeCopy);
    /// The latest stretch of snapshots that have the same quads with this predicate, if the commit log can say.
    fn unchanged(&self, predicate: Id) -> BoxFuture<'_, Option<RangeInclusive<Commit>>>;
}

/// What the planner asks for.
pub(crate) struct Stage<'a> {
    pub branches: Vec<Branch>,
    pub route: &'a Route,
    /// Whether each branch is one task on the near shard. All must [allow](Branch::can_be_gathered) that.
    pub is_gathered: bool,
    /// An estimate of the rows that it will give.
    pub expected_bytes: f64,
    /// The columns whose text the entry node is going to need, for all of those rows.
    pub text_columns: &'a [Var],
}

/// What a stage has done.
pub(crate) struct Outcome {
    /// `None` if no row went anywhere.
    pub relation: Option<Arc<Relation>>,
    pub tasks: usize,
    pub was_direct: bool,
    pub rows: u64,
    pub hub_rows: u64,
    /// How many tasks had any rows.
    pub senders: u32,
    pub spent: Spent,
}
