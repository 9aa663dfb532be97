//! Sends what the planner asks to the attempt's replicas.

use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

use futures::future::BoxFuture;
use hexad_model::{Commit, Id, Layout, Result};
use hexad_plan::order::Spread;
use hexad_store::SearchEstimate;
use hexad_text::Word;
use rustc_hash::{FxHashMap, FxHashSet};

use super::census::{Census, Question, Tally};
use super::{
    Anchor, Committed, Dispatch, Ending, Estimates, Estimator, Outcome, Prefix, Relation, ShardLayout, Spent,
    Stage,
};
use crate::operator::Site;
use crate::physical::{ENTRY, RelationId, ShardIndex};
use crate::protocol::{Estimate, EstimateSearch, OverlaySlice, Usage};
use crate::rows::Buffer;
use crate::worker::{Context, EdgeCopy, EdgeSet, FetchEdges, IsSmallGraph, OfferEdges};

pub(crate) struct Dispatcher<'a> {
    pub(super) context: &'a Context,
    pub(super) ending: &'a mut Ending,
    census: &'a Census,
    pub(super) layout: Arc<Layout>,
    /// One for each shard, if there is an overlay.
    pub(super) overlay: Vec<OverlaySlice>,
    pub(super) anchor: Option<&'a Anchor>,
    pub stake: Option<&'a super::Stake>,
    pub prefetcher: Option<&'a super::Prefetcher<'a>>,
    /// From the stake, once the answer's text is being fetched.
    fetching_text: Option<tokio::sync::MutexGuard<'a, ()>>,
    /// Takes the rows that could be anywhere.
    pub(super) near_shard: ShardIndex,
    last_number: u32,
}

impl<'a> Dispatcher<'a> {
    pub fn new(
        context: &'a Context,
        ending: &'a mut Ending,
        census: &'a Census,
        layout: Arc<Layout>,
        overlay: Vec<OverlaySlice>,
        anchor: Option<&'a Anchor>,
    ) -> Self {
        let own = context.header.routes.iter().position(|(_, node)| *node == context.worker.env.node);
        let near_shard =
            own.unwrap_or((context.header.id.nonce % context.shards() as u64) as usize) as ShardIndex;
        Self {
            context,
            ending,
            census,
            layout,
            overlay,
            anchor,
            stake: None,
            prefetcher: None,
            fetching_text: None,
            near_shard,
            last_number: 0,
        }
    }

    pub fn shard_layout(&self) -> ShardLayout {
        ShardLayout::new(&self.layout, self.context.header.commit, self.near_shard)
    }

    /// Acts on what the `usage` says of nodes, and gives the rest.
    pub(super) fn settle(&mut self, usage: Usage) -> Result<Spent> {
        let Context { worker, job, .. } = self.context;
        self.ending.note_epochs(&usage.epochs)?;
        usage.slow_nodes.iter().for_each(|&node| worker.peers.doubt(node));
        job.charge(usage.expense);
        Ok(Spent::new(&usage, worker.env.node))
    }
}

impl Dispatch for Dispatcher<'_> {
    fn run<'a>(&'a mut self, stage: Stage<'a>) -> BoxFuture<'a, Result<Outcome>> {
        Box::pin(self.run_stage(stage))
    }

    fn receive<'a>(&'a self, relation: &'a Arc<Relation>) -> BoxFuture<'a, Result<Arc<Buffer>>> {
        Box::pin(async move {
            self.context.await_input(relation.input(ENTRY)).await?;
            self.context.take_input(relation.id)
        })
    }

    fn begin_text(&mut self, rows: usize) -> BoxFuture<'_, Result<()>> {
        Box::pin(async move {
            if let Some(prefetcher) = self.prefetcher {
                prefetcher.lost.wait_for_text().await;
            }
            if let Some(stake) = self.stake {
                self.fetching_text =
                    stake.cover_text(rows).await.inspect_err(|_| self.ending.is_complete = true)?;
            }
            Ok(())
        })
    }

    fn take_spent(&mut self) -> Result<Spent> {
        self.settle(self.context.take_usage())
    }

    fn fresh_number(&mut self) -> RelationId {
        self.last_number += 1;
        self.last_number
    }

    fn free(&mut self, number: RelationId, shards: Vec<ShardIndex>) {
        self.ending.unneeded.extend(shards.into_iter().map(|shard| (number, shard)));
    }

    /// Shuffle relays come first, since rows for any other shard would pass through them.
    fn receivers(&self, count: usize) -> Vec<ShardIndex> {
        let header = &self.context.header;
        // A few rows come back with the reports anyway, and a task on this node's own shard costs no message.
        if count == 1 && header.cells.shuffle_relay(self.near_shard) == self.near_shard {
            return vec![self.near_shard];
        }
        let first = header.id.nonce.wrapping_add(u64::from(self.last_number) * 7_919) as usize;
        let (mut shuffle_relays, mut others): (Vec<_>, Vec<_>) = (0..self.context.shards() as ShardIndex)
            .partition(|&shard| header.cells.shuffle_relay(shard) == shard);
        for shards in [&mut shuffle_relays, &mut others] {
            let turn = first % shards.len().max(1);
            shards.rotate_left(turn);
        }
        shuffle_relays.into_iter().chain(others).take(count).collect()
    }

    fn keep_apart(&self, shards: &mut Vec<ShardIndex>, taken: &[ShardIndex]) {
        let header = &self.context.header;
        let mut nodes: FxHashSet<_> = taken.iter().map(|&shard| header.node(shard)).collect();
        shards.retain(|&shard| nodes.insert(header.node(shard)));
    }

    fn committed(&self) -> Option<&dyn Committed> {
        self.context.header.id.overlay.is_none().then_some(self)
    }
}

impl Estimator for Dispatcher<'_> {
    /// Nodes have about equally many shards, so it is enough to count those of one.
    fn spread(&self) -> Spread {
        let (routes, shards) = (&self.context.header.routes, self.context.shards());
        Spread {
            shards,
            nodes: shards.div_ceil(routes.iter().filter(|(_, node)| *node == routes[0].1).count()),
        }
    }

    fn estimate(
        &self,
        asked: Vec<(ShardIndex, Vec<Prefix>)>,
    ) -> BoxFuture<'_, Result<Vec<(ShardIndex, Estimates)>>> {
        let call = |(shard, prefixes)| {
            (shard, Estimate { target: self.context.target(shard), prefixes, within: None })
        };
        Box::pin(self.context.call_each(asked.into_iter().map(call).collect()))
    }

    fn estimate_within(
        &self,
        shard: ShardIndex,
        prefix: Prefix,
        ranges: Vec<Range<Id>>,
    ) -> BoxFuture<'_, Result<u64>> {
        let request =
            Estimate { target: self.context.target(shard), prefixes: vec![prefix], within: Some(ranges) };
        Box::pin(async move {
            Ok(self.context.call_alone(shard, request).await?.iter().map(|(entries, _)| entries).sum())
        })
    }

    fn census(&self, wanted: Vec<Question>) -> BoxFuture<'_, Result<FxHashMap<Question, Tally>>> {
        Box::pin(self.census.tallies(self.context, wanted))
    }

    fn is_small_graph(&self, shard: ShardIndex, graph: Id) -> BoxFuture<'_, Result<bool>> {
        Box::pin(self.context.call_alone(shard, IsSmallGraph { target: self.context.target(shard), graph }))
    }

    fn is_placeholder(&self, id: Id) -> bool {
        self.anchor.is_some_and(|anchor| anchor.placeholder == id)
    }

    fn anchor_id(&self) -> BoxFuture<'_, Result<Id>> {
        Box::pin(self.anchor.expect("only an anchor has a placeholder").id(self.context))
    }

    fn known_anchor_id(&self) -> Option<Id> {
        let &(id, known_by) = self.anchor?.found.get()?;
        (known_by <= self.context.header.commit).then_some(id)
    }
}

impl Committed for Dispatcher<'_> {
    fn estimate_search(&self, shard: ShardIndex, words: Vec<Word>) -> BoxFuture<'_, Result<SearchEstimate>> {
        Box::pin(self.context.call_alone(shard, EstimateSearch { target: self.context.target(shard), words }))
    }

    fn fetch_edges(&self, set: EdgeSet) -> BoxFuture<'_, Result<Option<Arc<EdgeCopy>>>> {
        Box::pin(self.context.call(self.context.router.home(set.predicate), FetchEdges(set)))
    }

    fn offer_edges(&self, set: EdgeSet, copy: EdgeCopy) {
        let Context { worker, header, router, .. } = self.context;
        worker.env.net.send(header.node(router.home(set.predicate)), OfferEdges(set, Arc::new(copy)));
    }

    fn unchanged(&self, predicate: Id) -> BoxFuture<'_, Option<RangeInclusive<Commit>>> {
        self.context.worker.host.unchanged(predicate)
    }
}
