//! For how long each need has lasted, so that nothing lasting is decided by what is passing.
//!
//! A split is for good, and a move or an extra costs minutes of copying. So a review acts on a need only if every review has
//! seen it for about as long. A new leader counts afresh, which can only delay a change.

use std::collections::BTreeMap;
use std::time::Duration;

use hexad_model::{NodeId, Placement, ShardId};

use super::{Draft, Review};

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Need {
    /// The node is crowded by what it will keep.
    Room(NodeId),
    /// A zone has lost the shard, and has room for it only in parts.
    Parts(ShardId),
    /// The shard's queries wait for cores.
    Cores(ShardId),
}

#[derive(Default)]
pub struct Needs {
    ages: BTreeMap<Need, Duration>,
    /// What each node kept when it was last seen uncrowded, or else when it was first seen.
    uncrowded_bytes: BTreeMap<NodeId, u64>,
}

impl Needs {
    pub(super) fn has_lasted(&self, need: Need, time: Duration) -> bool {
        self.ages.get(&need).is_some_and(|&age| age >= time)
    }

    pub(super) fn uncrowded_bytes(&self, node: NodeId) -> Option<u64> {
        self.uncrowded_bytes.get(&node).copied()
    }
}

impl Review<'_> {
    /// The needs that this review sees in `placement`. `watched` is the time since the last one.
    pub fn needs_after(&self, watched: Duration, placement: &Placement) -> Needs {
        let draft = Draft::of(placement);
        let (zones, holdings) = (draft.staying_zones(), draft.holdings());
        let needs_parts =
            |&shard: &ShardId| zones.iter().any(|zone| self.fits_only_in_parts(&draft, shard, zone));
        let seen = (draft.shards.keys().copied().filter(needs_parts).map(Need::Parts))
            .chain(self.overloaded_shards(&draft).into_iter().map(Need::Cores));
        let age = |need| self.needs.ages.get(&need).map_or(Duration::ZERO, |&age| age + watched);
        let mut next = Needs { ages: seen.map(|need| (need, age(need))).collect(), ..Needs::default() };
        for &node in holdings.keys().filter(|_| self.has_bands) {
            let need = Need::Room(node);
            let before = self.needs.uncrowded_bytes(node);
            let uncrowded_bytes = match self.kept_bytes(&draft, &holdings, node) {
                // A node that misses a review is as crowded as it was.
                None => {
                    next.ages.extend(self.needs.ages.get(&need).map(|&age| (need, age)));
                    before
                }
                Some(bytes) if self.is_crowded(&draft, &holdings, node) => {
                    next.ages.insert(need, age(need));
                    before.or(Some(bytes))
                }
                kept_bytes => kept_bytes,
            };
            next.uncrowded_bytes.extend(uncrowded_bytes.map(|bytes| (node, bytes)));
        }
        next
    }

    /// For a need that nothing passing can explain: the time in which every node measures its disk a few times.
    pub(super) fn measuring_time(&self) -> Duration {
        self.shortage_time / 30
    }
}
