//! Why a zone is not rebuilding the shards that it lacks, for the leader's log, its metrics and `hexad cluster status`.

use std::collections::BTreeMap;
use std::fmt;

use hexad_model::{Placement, ShardId};

use super::{Draft, Review};
use crate::replicas::room::bytes_to_copy;

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Cause {
    NoReadyNode,
    NoSource,
    NoRoom,
    NeedsSplit,
    Queued,
}

impl Cause {
    fn label(self) -> &'static str {
        match self {
            Self::NoReadyNode => "no-ready-node",
            Self::NoSource => "no-sound-replica",
            Self::NoRoom => "no-room",
            Self::NeedsSplit => "cannot-split",
            Self::Queued => "queued",
        }
    }
}

/// The shards of one zone that wait for one reason. A zone may lack hundreds, so they are told of together.
#[derive(Debug, Clone)]
pub struct StalledRepair {
    zone: String,
    cause: Cause,
    /// The smallest of them, and the free bytes that it needs.
    smallest: (u64, ShardId),
    shard_count: usize,
    /// The most that a ready node of the zone has.
    free_bytes: u64,
}

impl StalledRepair {
    /// How many shards wait for each cause, by its label in the metrics. One that two zones lack counts twice.
    pub fn count_by_cause(stalls: &[Self]) -> BTreeMap<String, u64> {
        let causes = [Cause::NoReadyNode, Cause::NoSource, Cause::NoRoom, Cause::NeedsSplit, Cause::Queued];
        let mut counts = BTreeMap::from(causes.map(|cause| (cause.label().to_owned(), 0)));
        for stall in stalls {
            *counts.entry(stall.cause.label().to_owned()).or_default() += stall.shard_count as u64;
        }
        counts
    }

    /// The figures change all the time, and are no news.
    pub fn is_like(&self, other: &Self) -> bool {
        (&self.zone, self.cause) == (&other.zone, other.cause)
    }
}

impl Review<'_> {
    /// What `placement` still leaves unrepaired, if it is the one that this review has made.
    pub fn stalled_repairs(&self, placement: &Placement) -> Vec<StalledRepair> {
        let (draft, mut stalls) = (Draft::of(placement), Vec::new());
        for zone in draft.staying_zones() {
            let takers = self.takers(&draft, &draft.nodes_of(&zone));
            let free_bytes = takers.iter().map(|&node| self.room(node)).max();
            let mut by_cause = BTreeMap::<Cause, Vec<(u64, ShardId)>>::new();
            for &shard in draft.shards.keys().filter(|&&shard| self.lacks(&draft, shard, &zone)) {
                let needed_bytes = self.size_bytes(&draft, shard).map(bytes_to_copy);
                let cause = match (free_bytes, needed_bytes) {
                    (None, _) => Cause::NoReadyNode,
                    (_, None) => Cause::NoSource,
                    _ if takers.iter().any(|&node| self.can_copy(&draft, node, shard)) => Cause::Queued,
                    _ if !self.fits_only_in_parts(&draft, shard, &zone) => Cause::NoRoom,
                    _ if draft.splitting.contains(&shard) && self.splits_from.is_some() => Cause::Queued,
                    _ if !self.has_waited_for_room(&draft, shard, &zone) => Cause::Queued,
                    _ => Cause::NeedsSplit,
                };
                by_cause.entry(cause).or_default().push((needed_bytes.unwrap_or(0), shard));
            }
            stalls.extend(by_cause.into_iter().map(|(cause, shards)| StalledRepair {
                zone: zone.clone(),
                cause,
                shard_count: shards.len(),
                smallest: shards.into_iter().min().expect("a cause is listed with its first shard"),
                free_bytes: free_bytes.unwrap_or(0),
            }));
        }
        stalls
    }
}

impl fmt::Display for StalledRepair {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { zone, cause, smallest: (needed_bytes, shard), shard_count, free_bytes } = self;
        write!(f, "zone {zone} is not rebuilding shard {shard}")?;
        if *shard_count > 1 {
            write!(f, " and {} more", shard_count - 1)?;
        }
        let (needed_mib, free_mib) = (needed_bytes.div_ceil(1 << 20).max(1), free_bytes >> 20);
        match cause {
            Cause::NoReadyNode => {
                write!(f, ": none of its nodes is ready. Start one, or add one to the zone")
            }
            Cause::NoSource => write!(
                f,
                ": no replica is sound and up to date. Start the nodes that `hexad cluster shards` lists for it"
            ),
            Cause::NoRoom => write!(
                f,
                ": that takes a node with {needed_mib} MiB free, and none has over {free_mib} MiB. Make room, or add a node to the zone",
            ),
            Cause::NeedsSplit => write!(
                f,
                ": that takes a node with {needed_mib} MiB free, and none has over {free_mib} MiB. It would fit in parts, but a split waits for \
                 open loads and other copies, and needs the zone's nodes ready and sound replicas with room in two other zones. \
                 Make room, or add a node to the zone",
            ),
            Cause::Queued => write!(f, " yet: another copy or a split must end first"),
        }
    }
}
