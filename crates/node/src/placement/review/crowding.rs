//! Relieving the nodes of a band that has outgrown its sample.
//!
//! With hashing, equal numbers of buckets take equal room. With bands they need not, and for a while they do not whenever
//! sources are loaded one after another. Shards are never joined again, so nothing is done until a disk has been crowded
//! for minutes, by what it will keep.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use hexad_model::{NodeId, ShardId};

use super::needs::Need;
use super::{Draft, Review};

/// A node is crowded if its replicas take more than this share of the room that it has for them. A split still fits then.
const CROWDED_SHARE: f64 = 0.65;
/// A node whose shards have this many times the size that they had before it was crowded is relieved without the wait.
const GROWN_TIMES: f64 = 1.04;
/// No node is filled beyond this share for the sake of balance, so no shard moves to and fro.
const FILLED_SHARE_MAX: f64 = 0.5;
/// Nor beyond this to spare a busier node a lost shard. The rest is room to grow before it is crowded.
const REPAIRED_SHARE_MAX: f64 = 0.6;

type Holdings = BTreeMap<NodeId, Vec<ShardId>>;

impl Review<'_> {
    pub(super) fn is_crowded(&self, draft: &Draft, holdings: &Holdings, node: NodeId) -> bool {
        self.fill_at_rest(draft, holdings, node, 0) > CROWDED_SHARE
    }

    /// The size of the shards of `node`. `None` if it has not answered, or one has no sound replica just now.
    pub(super) fn kept_bytes(&self, draft: &Draft, holdings: &Holdings, node: NodeId) -> Option<u64> {
        self.status(node)?;
        holdings[&node].iter().map(|&shard| self.size_bytes(draft, shard)).sum()
    }

    /// Room that has gone may come back, but shards that have grown stay so. They would soon be too large to split.
    fn is_crowded_for_good(&self, draft: &Draft, holdings: &Holdings, node: NodeId) -> bool {
        let sizes = self.kept_bytes(draft, holdings, node).zip(self.needs.uncrowded_bytes(node));
        let has_grown = sizes.is_some_and(|(now, before)| now as f64 > GROWN_TIMES * before as f64);
        self.needs
            .has_lasted(Need::Room(node), if has_grown { self.measuring_time() } else { self.shortage_time })
    }

    /// Moves a shard off each crowded one of a copy's `nodes`, or splits one whose quarters could move. False if it did neither.
    pub(super) fn relieve_crowded(&self, draft: &mut Draft, nodes: &[NodeId], holdings: &Holdings) -> bool {
        let mut by_fill =
            Vec::from_iter(nodes.iter().map(|&node| (self.fill_at_rest(draft, holdings, node, 0), node)));
        by_fill.sort_by(|a, b| b.0.total_cmp(&a.0));
        let mut has_acted = false;
        for (&(fill, full), &(_, roomy)) in by_fill.iter().zip(by_fill.iter().rev()).take(nodes.len() / 2) {
            if fill <= CROWDED_SHARE {
                break;
            }
            if !self.is_crowded_for_good(draft, holdings, full) {
                continue;
            }
            let settled =
                holdings[&full].iter().filter(|&&it| draft.is_settled(it) && !holdings[&roomy].contains(&it));
            let mut shards =
                Vec::from_iter(settled.filter_map(|&it| Some((self.size_bytes(draft, it)?, it))));
            shards.sort_by_key(|&(bytes, _)| Reverse(bytes));
            let fits = |bytes| self.fill_at_rest(draft, holdings, roomy, bytes) <= FILLED_SHARE_MAX;
            // A shard that is small beside the node's largest would relieve it of too little.
            let Some(&(largest_bytes, largest)) = shards.first() else { continue };
            match shards.iter().find(|&&(bytes, _)| 4 * bytes >= largest_bytes && fits(bytes)) {
                Some(&(_, shard)) if self.stays_roomy(draft, holdings, roomy, shard) => {
                    draft.start_building(shard, roomy);
                }
                // What is in the way will go.
                Some(_) => {}
                None if fits(largest_bytes / 4) => self.start_split(draft, largest),
                None => continue,
            }
            has_acted = true;
        }
        has_acted
    }

    /// Whether `node` may take `shard` only to even out the buckets.
    pub(super) fn stays_roomy(
        &self,
        draft: &Draft,
        holdings: &Holdings,
        node: NodeId,
        shard: ShardId,
    ) -> bool {
        let fits = |bytes| self.fill(draft, holdings, node, bytes) <= FILLED_SHARE_MAX;
        !self.has_bands || self.size_bytes(draft, shard).is_some_and(fits)
    }

    /// Whether `node` can take a lost shard without being crowded.
    pub(super) fn can_take(&self, draft: &Draft, holdings: &Holdings, node: NodeId, shard: ShardId) -> bool {
        let fits = |bytes| self.fill(draft, holdings, node, bytes) <= REPAIRED_SHARE_MAX;
        self.can_build(draft, node, shard)
            || self.has_bands
                && self.can_copy(draft, node, shard)
                && self.size_bytes(draft, shard).is_some_and(fits)
    }

    /// The share of its room that the replicas of `node` would take, with `added_bytes`.
    fn fill(&self, draft: &Draft, holdings: &Holdings, node: NodeId, added_bytes: u64) -> f64 {
        self.fill_beside(self.room(node), draft, holdings, node, added_bytes)
    }

    /// As [`Review::fill`], once all has gone that will.
    fn fill_at_rest(&self, draft: &Draft, holdings: &Holdings, node: NodeId, added_bytes: u64) -> f64 {
        self.fill_beside(self.room_at_rest(node), draft, holdings, node, added_bytes)
    }

    fn fill_beside(
        &self,
        free_bytes: u64,
        draft: &Draft,
        holdings: &Holdings,
        node: NodeId,
        added_bytes: u64,
    ) -> f64 {
        let shards = || holdings[&node].iter().copied();
        // Its own replicas will shrink to the size of the best merged.
        let kept_bytes: u64 = shards().filter_map(|shard| self.size_bytes(draft, shard)).sum();
        let held_bytes: u64 = shards().filter_map(|shard| Some(self.replica(node, shard)?.disk_bytes)).sum();
        (kept_bytes + added_bytes) as f64 / held_bytes.saturating_add(free_bytes).max(1) as f64
    }
}
