//! Shards that exist only as a script, so that the planner can be tested without a cluster.

use std::collections::{BTreeMap, VecDeque};
use std::ops::{Deref, Range, RangeInclusive};
use std::sync::Arc;

use futures::future::{BoxFuture, ready};
use hexad_model::{
    BUCKETS, Bucket, Commit, Error, Format, Hubs, Id, Layout, Placement, Result, Shard, ShardId, TermRef,
};
use hexad_plan::Var;
use hexad_plan::order::Spread;
use hexad_store::{SearchEstimate, Snapshot};
use hexad_text::Word;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use super::census::{Question, Tally, stored_ids};
use super::{
    Branch, Committed, Dispatch, EdgeCopy, EdgeSet, Estimates, Estimator, Outcome, Prefix, Relation,
    ShardLayout, Spent, Stage, Start,
};
use crate::budget::Limits;
use crate::operator::{Copies, Federation, GraphState, Scope, Site, Terms, Verdicts, Workspace};
use crate::physical::{Dataset, ENTRY, RelationId, Route, ShardIndex, Test};
use crate::rows::{Batch, Buffer};

pub(crate) const SHARDS: usize = 4;
const COMMIT: Commit = 1;
pub(crate) const LIMITS: Limits = Limits {
    operator_bytes: 1 << 20,
    batch_rows: 1_024,
    scramble_plans: false,
    spill_bytes: 0,
    long_tasks: 1,
};

/// Equal shards without a replica. The first is the near one.
pub(crate) fn layout() -> ShardLayout {
    let bound = |index| (index * BUCKETS / SHARDS) as Bucket;
    let shard =
        |index| Shard { id: ShardId { start: bound(index), end: bound(index + 1) }, replicas: Vec::new() };
    let placement = Placement::new(Vec::new(), (0..SHARDS).map(shard).collect());
    ShardLayout::new(
        &Arc::new(Layout { format: Format::NEWEST, ..Layout::new(COMMIT, placement) }),
        COMMIT,
        0,
    )
}

pub(crate) struct Script<'a> {
    pub site: &'a EntrySite,
    /// What any shard has under a prefix: its entries, and the distinct values of the next column.
    pub entries: &'a (dyn Fn(&Prefix) -> (u64, u64) + Sync),
    /// How many rows each stage gives, in turn.
    pub rows: VecDeque<u64>,
    pub has_overlay: bool,
    pub record: Record,
}

/// What the planner has asked for.
#[derive(Default)]
pub(crate) struct Record {
    /// Each with its number of tasks.
    pub stages: Vec<(Vec<Branch>, Route, usize)>,
    /// The other requests, by name.
    pub requests: Mutex<Vec<&'static str>>,
    last_number: RelationId,
}

impl Script<'_> {
    fn answer<'a, T: Send + 'a>(&self, request: &'static str, answer: T) -> BoxFuture<'a, T> {
        self.record.requests.lock().push(request);
        Box::pin(ready(answer))
    }
}

impl Dispatch for Script<'_> {
    fn run<'a>(&'a mut self, stage: Stage<'a>) -> BoxFuture<'a, Result<Outcome>> {
        let rows = self.rows.pop_front().expect("the script has another stage");
        let shards_of = |branch: &Branch| match &branch.start {
            Start::Given(sources) if !stage.is_gathered => sources.iter().map(|(shard, _)| *shard).collect(),
            Start::Stored(relation) if !stage.is_gathered => relation.shards().collect(),
            _ => vec![0],
        };
        let tasks: Vec<ShardIndex> = stage.branches.iter().flat_map(shards_of).collect();
        let receivers = match stage.route {
            Route::Stay => tasks.clone(),
            Route::Hash { shards, .. } | Route::To(shards) => shards.clone(),
            Route::Home { .. } | Route::Object(_) => self.receivers(SHARDS),
        };
        let relation = Relation {
            id: self.fresh_number(),
            rows,
            parts: receivers.into_iter().take(rows as usize).map(|shard| (shard, Vec::new())).collect(),
            route: stage.route.clone(),
            held: BTreeMap::new(),
            held_id: self.fresh_number(),
            returned: Batch::default(),
            has_copies: false,
            kept: BTreeMap::new(),
            carried_bytes: 0,
            dropped: Arc::default(),
            _grant: self.site.grant(),
        };
        self.record.stages.push((stage.branches, stage.route.clone(), tasks.len()));
        Box::pin(ready(Ok(Outcome {
            relation: (rows > 0).then(|| Arc::new(relation)),
            tasks: tasks.len(),
            was_direct: true,
            rows,
            hub_rows: 0,
            senders: tasks.len().min(rows as usize) as u32,
            spent: Spent::default(),
        })))
    }

    /// The rows have no columns.
    fn receive<'a>(&'a self, relation: &'a Arc<Relation>) -> BoxFuture<'a, Result<Arc<Buffer>>> {
        let mut buffer = self.site.buffer();
        Box::pin(ready(buffer.push(Batch::blank(relation.rows as usize)).map(|()| Arc::new(buffer))))
    }

    fn begin_text(&mut self, _: usize) -> BoxFuture<'_, Result<()>> {
        Box::pin(async { Ok(()) })
    }

    fn take_spent(&mut self) -> Result<Spent> {
        Ok(Spent::default())
    }

    fn fresh_number(&mut self) -> RelationId {
        self.record.last_number += 1;
        self.record.last_number
    }

    fn free(&mut self, _: RelationId, _: Vec<ShardIndex>) {}

    fn receivers(&self, count: usize) -> Vec<ShardIndex> {
        (0..SHARDS as ShardIndex).take(count).collect()
    }

    fn keep_apart(&self, shards: &mut Vec<ShardIndex>, taken: &[ShardIndex]) {
        shards.retain(|shard| !taken.contains(shard));
    }

    fn committed(&self) -> Option<&dyn Committed> {
        (!self.has_overlay).then_some(self)
    }
}

impl Estimator for Script<'_> {
    fn spread(&self) -> Spread {
        Spread { shards: SHARDS, nodes: SHARDS }
    }

    fn estimate(
        &self,
        asked: Vec<(ShardIndex, Vec<Prefix>)>,
    ) -> BoxFuture<'_, Result<Vec<(ShardIndex, Estimates)>>> {
        let estimates = |(shard, prefixes): (_, Vec<_>)| (shard, prefixes.iter().map(self.entries).collect());
        self.answer("estimate", Ok(asked.into_iter().map(estimates).collect()))
    }

    fn estimate_within(
        &self,
        _: ShardIndex,
        prefix: Prefix,
        ranges: Vec<Range<Id>>,
    ) -> BoxFuture<'_, Result<u64>> {
        // Every object is a term of the dictionary.
        let entries = if ranges.contains(&stored_ids()) { (self.entries)(&prefix).0 } else { 0 };
        self.answer("estimate_within", Ok(entries))
    }

    fn census(&self, _: Vec<Question>) -> BoxFuture<'_, Result<FxHashMap<Question, Tally>>> {
        unreachable!("the layout has no bands")
    }

    fn is_small_graph(&self, _: ShardIndex, _: Id) -> BoxFuture<'_, Result<bool>> {
        self.answer("is_small_graph", Ok(false))
    }

    fn is_placeholder(&self, _: Id) -> bool {
        false
    }

    fn known_anchor_id(&self) -> Option<Id> {
        None
    }

    fn anchor_id(&self) -> BoxFuture<'_, Result<Id>> {
        unreachable!("no id is a placeholder")
    }
}

impl Committed for Script<'_> {
    fn estimate_search(&self, _: ShardIndex, _: Vec<Word>) -> BoxFuture<'_, Result<SearchEstimate>> {
        self.answer("estimate_search", Ok(SearchEstimate { candidates: 1, scanned_terms: 0 }))
    }

    fn fetch_edges(&self, _: EdgeSet) -> BoxFuture<'_, Result<Option<Arc<EdgeCopy>>>> {
        self.answer("fetch_edges", Ok(None))
    }

    fn offer_edges(&self, _: EdgeSet, _: EdgeCopy) {
        self.record.requests.lock().push("offer_edges");
    }

    fn unchanged(&self, _: Id) -> BoxFuture<'_, Option<RangeInclusive<Commit>>> {
        self.answer("unchanged", None)
    }
}

/// An entry node that has memory, and no terms.
pub(crate) struct EntrySite {
    pub workspace: Workspace,
    pub dataset: Dataset,
    pub expressions: hexad_sparql::Context,
}

impl Deref for EntrySite {
    type Target = Workspace;

    fn deref(&self) -> &Workspace {
        &self.workspace
    }
}

impl Site for EntrySite {
    fn scope(&self) -> Scope<'_> {
        let Self { dataset, expressions, .. } = self;
        Scope { commit: COMMIT, dataset, expressions, shard: ENTRY, shards: SHARDS }
    }

    fn charge(&self, _: usize) -> Result<bool> {
        Ok(false)
    }

    fn snapshot(&self) -> &Snapshot {
        unreachable!()
    }

    fn take_input(&self, _: RelationId) -> Result<Arc<Buffer>> {
        unreachable!()
    }

    fn graphs(&self) -> &GraphState {
        unreachable!()
    }

    fn verdicts(&self) -> &Verdicts {
        unreachable!()
    }

    fn federation(&self) -> Result<&dyn Federation> {
        unreachable!()
    }

    fn tasks_running(&self) -> usize {
        unreachable!()
    }

    fn cannot(&self, _: &str) -> Error {
        unreachable!()
    }

    fn give_way(&self) -> BoxFuture<'_, Result<()>> {
        unreachable!()
    }

    fn text_of<'a>(&'a self, _: &'a Batch, _: &'a [Var], _: usize) -> BoxFuture<'a, Result<Terms>> {
        unreachable!()
    }

    fn ids_of<'a>(&'a self, _: &'a [TermRef<'a>]) -> BoxFuture<'a, Result<Vec<(Id, Commit)>>> {
        unreachable!()
    }

    fn copies_of<'a>(&'a self, _: &'a Test, _: u64) -> BoxFuture<'a, Result<Copies>> {
        unreachable!()
    }

    fn members_among<'a>(&'a self, _: &'a Test, _: Vec<Id>) -> BoxFuture<'a, Result<Vec<Id>>> {
        unreachable!()
    }

    fn hubs(&self) -> BoxFuture<'_, Result<Arc<Hubs>>> {
        unreachable!()
    }
}
