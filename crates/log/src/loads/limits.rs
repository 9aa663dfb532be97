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
/// Half as many again as that allows on average. Without it, all of hundreds of loaders gather at the slowest shard.
const LOADS_AT_A_SHARD_MAX: usize = 24;

impl Loads {
    /// Why no load of this client may open now.
    pub(super) fn obstacle_to_opening(&self, client: Option<&Confinement>) -> Option<String> {
        let whose = self.passed_level(&OPEN_LOADS, client, 1, |_| 1)?;
        Some(format!("too many {whose} are open"))
    }

    /// Why this load may not start on the terms of `shard` now. Those that have started wait for no other load.
    pub fn obstacle_to_numbering(&self, load: LoadId, shard: ShardId) -> Option<String> {
        let load = self.open.get(&load).filter(|load| !load.numberings.contains_key(&shard))?;
        let buckets = |shard: ShardId| (shard.start..shard.end).len().min(BUCKETS);
        let numbered = |load: &OpenLoad| load.unfinished_waves().map(buckets).sum();
        let whose =
            self.passed_level(&NUMBERED_BUCKETS, load.confinement.as_ref(), buckets(shard), numbered)?;
        Some(format!("too many {whose} are numbering their terms"))
    }

    /// Why this load had better start on another wave than `wave` now. Only the leader asks, so that this may differ between
    /// releases. Only loads of the same client count, so that nobody can keep others from a shard.
    pub fn crowd_at(&self, load: LoadId, wave: ShardId) -> Option<String> {
        let load = self.open.get(&load).filter(|load| !load.numberings.contains_key(&wave))?;
        let rivals = self.open.values().filter(|other| other.owner() == load.owner());
        let waves =
            Vec::from_iter(rivals.flat_map(OpenLoad::unfinished_waves).filter(|it| it.overlaps(wave)));
        // The most ranges overlap where one of them begins.
        let bucket = waves.iter().map(|it| it.start.max(wave.start)).find(|bucket| {
            waves.iter().filter(|it| (it.start..it.end).contains(bucket)).count() >= LOADS_AT_A_SHARD_MAX
        })?;
        Some(format!(
            "{LOADS_AT_A_SHARD_MAX} other loads are numbering terms in the shard of bucket {bucket}"
        ))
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

impl OpenLoad {
    /// `None` for an administrator's load.
    fn owner(&self) -> Option<&str> {
        self.confinement.as_ref().map(|it| it.owner.as_str())
    }

    fn unfinished_waves(&self) -> impl Iterator<Item = ShardId> {
        self.numberings
            .iter()
            .filter(|(_, it)| !matches!(it, Numbering::Adopted { .. }))
            .map(|(&wave, _)| wave)
    }
}
