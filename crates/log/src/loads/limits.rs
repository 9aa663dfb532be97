//! How much of the log's state the open loads may take. Every voter holds it, and must decide alike, so these limits
//! are the same for all budgets and fit the smallest.
//!
//! Each limit has three levels. Confined loads together get only a part, so that backups and administrators' loads
//! always have room. One client gets only a part of that, so that other clients have.

use hexad_model::{BUCKETS, ShardId};

use super::{Confinement, LoadId, Loads, Numbering, OpenLoad};

struct Limit {
    all: usize,
    confined: usize,
    one_client: usize,
}

const OPEN_LOADS: Limit = Limit { all: 1024, confined: 256, one_client: 32 };
/// The buckets whose terms are being numbered. Each takes 48 bytes of counters, so these come to 3 MiB.
const NUMBERED_BUCKETS: Limit = Limit { all: 16 * BUCKETS, confined: 12 * BUCKETS, one_client: 4 * BUCKETS };

impl Loads {
    /// Why no load of this client may open now.
    pub(super) fn obstacle_to_opening(&self, client: Option<&Confinement>) -> Option<String> {
        let whose = self.passed_level(&OPEN_LOADS, client, 1, |_| 1)?;
        Some(format!("too many {whose} are open"))
    }

    /// Why this load may not start on the terms of `shard` now. Those that have started wait for no other load.
    pub fn obstacle_to_numbering(&self, load: LoadId, shard: ShardId) -> Option<String> {
        let load = self.open.get(&load).filter(|load| !load.numberings.contains_key(&shard))?;
        let buckets = |shard: &ShardId| (shard.start..shard.end).len().min(BUCKETS);
        let numbered = |load: &OpenLoad| {
            let unfinished =
                load.numberings.iter().filter(|(_, it)| !matches!(it, Numbering::Adopted { .. }));
            unfinished.map(|(shard, _)| buckets(shard)).sum()
        };
        let whose =
            self.passed_level(&NUMBERED_BUCKETS, load.confinement.as_ref(), buckets(&shard), numbered)?;
        Some(format!("too many {whose} are numbering their terms"))
    }

    /// Names the loads that would pass their level of `limit`, if `client` took `more`.
    fn passed_level(
        &self,
        limit: &Limit,
        client: Option<&Confinement>,
        more: usize,
        taken_by: impl Fn(&OpenLoad) -> usize,
    ) -> Option<&'static str> {
        let (mut all, mut confined, mut own) = (more, more, more);
        for load in self.open.values() {
            let taken = taken_by(load);
            all += taken;
            if let Some(other) = &load.confinement {
                confined += taken;
                own += if client.is_some_and(|client| client.owner == other.owner) { taken } else { 0 };
            }
        }
        if client.is_some() && own > limit.one_client {
            Some("loads of this token")
        } else if client.is_some() && confined > limit.confined {
            Some("loads without the admin role")
        } else {
            (all > limit.all).then_some("other loads")
        }
    }
}
