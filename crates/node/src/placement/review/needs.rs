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
pub struct Needs(BTreeMap<Need, Duration>);

impl Needs {
    pub(super) fn has_lasted(&self, need: Need, time: Duration) -> bool {
        self.0.get(&need).is_some_and(|&lasted| lasted >= time)
    }
}

impl Review<'_> {
    /// The needs that this review sees in `placement`. `watched` is the time since the last one.
    pub fn needs_after(&self, watched: Duration, placement: &Placement) -> Needs {
        let draft = Draft::of(placement);
        let zones = draft.staying_zones();
        let needs_parts =
            |&shard: &ShardId| zones.iter().any(|zone| self.fits_only_in_parts(&draft, shard, zone));
        let seen = (self.crowded_nodes(&draft).into_iter().map(Need::Room))
            .chain(draft.shards.keys().copied().filter(needs_parts).map(Need::Parts))
            .chain(self.overloaded_shards(&draft).into_iter().map(Need::Cores));
        let lasted = |need| self.needs.0.get(&need).map_or(Duration::ZERO, |&lasted| lasted + watched);
        Needs(seen.map(|need| (need, lasted(need))).collect())
    }
}
