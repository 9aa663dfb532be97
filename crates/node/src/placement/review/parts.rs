//! Rebuilding a lost shard in parts, when its zone has room for it but no one node has.
//!
//! The replicas that are left split it without the dead one. Each half is then a lost shard like any other, and may be split again.

use hexad_model::{NodeId, ShardId};

use super::needs::Need;
use super::{Draft, Review};
use crate::replicas::room::bytes_to_copy;

/// Shards are never joined again, and each costs every query, so none is cut into more parts than this at a time.
const PARTS_MAX: u16 = 8;

impl Review<'_> {
    /// Begins to split the lost shards that fit into their zones only in parts.
    pub(super) fn split_for_room(&self, draft: &mut Draft) {
        for zone in draft.staying_zones() {
            // A node that is only restarting may have room, and one that is copying has less than it says.
            let is_room_known = |node| self.is_ready(node) || self.is_leaving(draft, node);
            let builders = draft.shards.values().flatten().filter(|replica| !replica.serving);
            if !draft.nodes_of(&zone).into_iter().all(is_room_known)
                || draft.zones_of(builders).contains(&*zone)
            {
                continue;
            }
            for shard in Vec::from_iter(draft.shards.keys().copied()) {
                if self.fits_only_in_parts(draft, shard, &zone)
                    && self.has_waited_for_room(draft, shard, &zone)
                {
                    self.start_split(draft, shard);
                }
            }
        }
    }

    /// What is in the way of `shard` may itself be waiting for `zone` to be whole, so it is not waited for for ever.
    pub(super) fn has_waited_for_room(&self, draft: &Draft, shard: ShardId, zone: &str) -> bool {
        let time =
            if self.fits_at_rest(draft, shard, zone) { self.shortage_time } else { self.measuring_time() };
        self.needs.has_lasted(Need::Parts(shard), time)
    }

    /// Whether a node of `zone` will have room for `shard` once all has gone that will.
    fn fits_at_rest(&self, draft: &Draft, shard: ShardId, zone: &str) -> bool {
        let most_bytes =
            self.takers(draft, &draft.nodes_of(zone)).into_iter().map(|it| self.room_at_rest(it)).max();
        self.size_bytes(draft, shard).map(bytes_to_copy) <= most_bytes
    }

    /// Whether `zone` has no replica of `shard` that stays, not even one that is being built.
    pub(super) fn lacks(&self, draft: &Draft, shard: ShardId, zone: &str) -> bool {
        draft.shards[&shard]
            .iter()
            .all(|it| draft.zone_of(it.node) != zone || self.is_leaving(draft, it.node))
    }

    /// Whether `zone` lacks `shard`, no node there has room for it, and several together have.
    pub(super) fn fits_only_in_parts(&self, draft: &Draft, shard: ShardId, zone: &str) -> bool {
        if !self.lacks(draft, shard, zone) {
            return false;
        }
        let Some(bytes) = self.size_bytes(draft, shard) else { return false };
        let takers = self.takers(draft, &draft.nodes_of(zone));
        let fits_in = |parts: u16| {
            // The buckets may not divide evenly, so this goes by the largest part.
            let buckets = shard.end - shard.start;
            let part_bytes = (bytes * u64::from(buckets.div_ceil(parts))).div_ceil(buckets.into());
            let places = |&node: &NodeId| self.room(node) / bytes_to_copy(part_bytes).max(1);
            parts <= buckets && takers.iter().map(places).fold(0, u64::saturating_add) >= parts.into()
        };
        !fits_in(1) && (1..=PARTS_MAX.ilog2()).any(|splits| fits_in(1 << splits))
    }
}
