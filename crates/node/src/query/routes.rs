//! Which replica of each shard an attempt uses.
//!
//! A query stays within one zone, which holds a whole copy of the graph, and goes abroad only for the shards
//! whose replica there is suspect. Once a node has failed it, it leaves that node's zone altogether: the zone may
//! be cut off, and a query cannot wait for each of its nodes in turn. Its own zone gets a second chance, since a
//! node is seldom cut off from that, and knows least about the failures of the others.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::future::join_all;
use hexad_exec::Patience;
use hexad_model::{Error, NodeId, Placement, Result, Shard};
use hexad_runtime::Health;
use parking_lot::Mutex;
use tokio::time::Instant;

/// How long a query goes on trying a shard all of whose replicas have failed it.
const UNAVAILABLE_AFTER: Duration = Duration::from_secs(2);
/// A node that fails this often while its shards have untried replicas is one that the query cannot do without.
const OWN_FAILURES_MAX: usize = 4;
/// A node may call itself fit and yet fail every attempt.
const PARDONS_MAX: usize = 2;
const PARDON_PATIENCE: Duration = Duration::from_millis(500);
const REVIEWS_MAX: usize = 3;
const REVIEW_GAP: Duration = Duration::from_millis(1_500);
/// A replica may lag by this many times what a node may stay silent.
const LAG_FACTOR: u32 = 3;
pub(super) const RETRY_GAP: Duration = Duration::from_millis(100);
/// Giving up early on a replica is of no use if there is no other to go to.
const LAST_RESORT_PATIENCE: Duration = Duration::from_secs(1);
/// Failures alone raise the patience no further, or a query that has met one fault would be slow to leave the next.
const GROWN_PATIENCE_MAX: Duration = Duration::from_millis(300);
/// After this many, in one zone after another, the trouble is not a node's. The query or the load is too heavy.
const HASTY_ATTEMPTS_MAX: usize = 6;
const PATIENCE_MAX: Duration = Duration::from_secs(5);
/// The more shards a zone has, the less one node's queries say about its load.
const SHARDS_PER_BIAS: usize = 8;
/// No query overflows into a zone for this long after one of its nodes has failed.
const TROUBLED_FOR: Duration = Duration::from_secs(3);

/// Counts this node's running queries by the zone that they run in.
///
/// That is normally this node's own, but when clients favour a few nodes, their queries overflow into the others.
pub(super) struct Zones {
    known: Mutex<Vec<Zone>>,
    /// How many more queries the own zone must have before another is used.
    own_bias: usize,
}

struct Zone {
    name: String,
    running: usize,
    failed_at: Option<Instant>,
}

impl Zone {
    fn is_troubled(&self) -> bool {
        self.failed_at.is_some_and(|at| at.elapsed() < TROUBLED_FOR)
    }
}

impl Zones {
    pub fn new(threads: usize) -> Self {
        Self { known: Mutex::default(), own_bias: threads }
    }

    /// A fault makes queries pile up, and they must not overflow into the very zone that has it.
    pub fn note_failure(&self, placement: &Placement, node: NodeId) {
        let (name, known) = (placement.zone_of(node), &mut self.known.lock());
        known
            .iter_mut()
            .filter(|zone| Some(&*zone.name) == name)
            .for_each(|zone| zone.failed_at = Some(Instant::now()));
    }

    /// Queries with different `lots` differ in their second choice, so that two zones share a failed one's work.
    pub fn enter<'a>(&'a self, placement: &Placement, own: &'a str, lot: u64) -> Routes<'a> {
        let mut known = self.known.lock();
        for name in placement.shards()[0].serving().filter_map(|node| placement.zone_of(node)).chain([own]) {
            if known.iter().all(|zone| zone.name != name) {
                known.push(Zone { name: name.to_owned(), running: 0, failed_at: None });
            }
        }
        let bias = self.own_bias + placement.shards().len() / SHARDS_PER_BIAS;
        let open = known.iter_mut().filter(|zone| zone.name == own || !zone.is_troubled());
        let load = |zone: &&mut Zone| zone.running + if zone.name == own { 0 } else { bias };
        let first = open.min_by_key(load).expect("the own zone is listed");
        first.running += 1;
        let first = first.name.clone();
        let mut others: Vec<&Zone> = known.iter().filter(|zone| zone.name != first).collect();
        let turn = (lot % others.len().max(1) as u64) as usize;
        others.rotate_left(turn);
        others.sort_by_cached_key(|zone| zone.is_troubled());
        let order = [first].into_iter().chain(others.iter().map(|zone| zone.name.clone())).collect();
        Routes {
            zones: self,
            own_zone: own,
            order,
            failed: Vec::new(),
            cornered_since: None,
            pardons: 0,
            reviews: 0,
            reviewed_at: Instant::now(),
        }
    }
}

/// One query's choice of replicas, from one attempt to the next.
pub(super) struct Routes<'a> {
    zones: &'a Zones,
    own_zone: &'a str,
    /// The zones, best first.
    order: Vec<String>,
    /// The node that each attempt so far has failed on.
    failed: Vec<NodeId>,
    cornered_since: Option<Instant>,
    pardons: usize,
    reviews: usize,
    /// At first, when the query began.
    reviewed_at: Instant,
}

impl Drop for Routes<'_> {
    fn drop(&mut self) {
        let mut known = self.zones.known.lock();
        known.iter_mut().filter(|zone| zone.name == self.order[0]).for_each(|zone| zone.running -= 1);
    }
}

impl Routes<'_> {
    fn failures(&self, node: NodeId) -> usize {
        self.failed.iter().filter(|&&failed| failed == node).count()
    }

    /// A shard with no good replica still gets one: the query may never need that shard.
    pub fn choose(&self, placement: &Placement, is_suspect: impl Fn(NodeId) -> bool) -> Result<Vec<NodeId>> {
        let mut failed_zones: Vec<_> = self.failed.iter().map(|&node| placement.zone_of(node)).collect();
        if let Some(first_at_home) = failed_zones.iter().position(|&zone| zone == Some(self.own_zone)) {
            failed_zones.remove(first_at_home);
        }
        let rank = |&node: &NodeId| {
            let zone = placement.zone_of(node);
            // The latest failure counts against its whole zone. Older ones may be of a fault that has healed.
            let failures = self.failures(node) + usize::from(failed_zones.last() == Some(&zone));
            let zone_last_failed = failed_zones.iter().rposition(|&failed| failed == zone);
            let place = self.order.iter().position(|name| Some(name.as_str()) == zone);
            (failures, zone_last_failed, is_suspect(node), place.unwrap_or(usize::MAX))
        };
        let best = |shard: &Shard| {
            let best = shard.serving().min_by_key(rank);
            best.ok_or_else(|| Error::Unavailable(format!("shard {} has no replica", shard.id)))
        };
        placement.shards().iter().map(best).collect()
    }

    /// Whether giving up early on any of the `chosen` would be of no use.
    pub fn is_last_resort(&self, placement: &Placement, chosen: &[NodeId]) -> bool {
        let has_spare = |(shard, chosen): (&Shard, &NodeId)| {
            shard.serving().any(|node| node != *chosen && self.failures(node) < 2)
        };
        self.failed.len() >= HASTY_ATTEMPTS_MAX || !placement.shards().iter().zip(chosen).all(has_spare)
    }

    /// Grows with every failure, so that a cluster that is merely overloaded is waited for.
    pub fn patience(&self, health: &Health, is_last_resort: bool) -> Patience {
        let first = health.patience();
        let doubled = first * 2u32.pow(self.failed.len().min(4) as u32);
        if is_last_resort {
            let silence = doubled.clamp(LAST_RESORT_PATIENCE, PATIENCE_MAX);
            return Patience { silence, lag: silence * LAG_FACTOR };
        }
        // During an election all replicas lag, and the query must not be long with a bad one when it ends.
        let lag = first + health.patience_min() * (LAG_FACTOR - 1);
        Patience { silence: doubled.min(GROWN_PATIENCE_MAX).max(first), lag }
    }

    /// Gives the time to wait before the next attempt, or fails if a shard is out of reach.
    pub fn add_failure(&mut self, placement: &Placement, node: NodeId, reason: &str) -> Result<Duration> {
        self.failed.push(node);
        let held = placement.shards().iter().filter(|shard| shard.serving().any(|other| other == node));
        let is_lost = |shard: &&Shard| shard.serving().all(|other| self.failures(other) > 0);
        let lost: Vec<String> = held.filter(is_lost).map(|shard| shard.id.to_string()).collect();
        if lost.is_empty() && self.failures(node) == 1 {
            return Ok(Duration::ZERO);
        }
        let is_early = self.cornered_since.get_or_insert_with(Instant::now).elapsed() < UNAVAILABLE_AFTER;
        if is_early || (lost.is_empty() && self.failures(node) < OWN_FAILURES_MAX) {
            return Ok(RETRY_GAP);
        }
        Err(Error::Unavailable(match lost.join(" or ") {
            shards if shards.is_empty() => format!("no shard can be reached through node {node}: {reason}"),
            shards => format!("no replica of shard {shards} can be reached (node {node}: {reason})"),
        }))
    }

    /// Replicas are tried in turn, so the first may be back by the time that the last has failed, and the last may
    /// have been blamed for another's fault. This asks them all at once, forgets the failures of those that are
    /// fit, and says whether any was.
    pub async fn pardon(&mut self, placement: &Placement, health: &Health) -> bool {
        let Some(&last) = self.failed.last().filter(|_| self.pardons < PARDONS_MAX) else { return false };
        let fellows: BTreeSet<NodeId> = placement.shards_of(last).flat_map(Shard::serving).collect();
        self.pardons += 1;
        self.forgive(fellows, health, PARDON_PATIENCE).await
    }

    /// The same for all nodes, if the failures are old enough to be of a fault that has healed. Otherwise they
    /// would make the query patient with the next fault.
    pub async fn review(&mut self, health: &Health) -> bool {
        if self.reviews == REVIEWS_MAX || self.failed.is_empty() || self.reviewed_at.elapsed() < REVIEW_GAP {
            return false;
        }
        (self.reviews, self.reviewed_at) = (self.reviews + 1, Instant::now());
        self.forgive(self.failed.iter().copied().collect(), health, health.patience()).await
    }

    async fn forgive(&mut self, nodes: BTreeSet<NodeId>, health: &Health, patience: Duration) -> bool {
        let blamed = nodes.into_iter().filter(|&node| self.failures(node) > 0);
        let asked = blamed.map(|node| async move { health.is_fit(node, patience).await.then_some(node) });
        let fit: Vec<NodeId> = join_all(asked).await.into_iter().flatten().collect();
        self.failed.retain(|node| !fit.contains(node));
        !fit.is_empty()
    }
}

/// The first of `replicas` in the zone that has most of them.
pub(super) fn gate(placement: &Placement, replicas: &[NodeId]) -> NodeId {
    let mut zones = BTreeMap::new();
    for &node in replicas {
        zones.entry(placement.zone_of(node)).or_insert((0, node)).0 += 1;
    }
    zones.into_values().max().expect("there is a shard").1
}

#[cfg(test)]
mod tests {
    use hexad_runtime::{Probe, sim};

    use super::*;
    use crate::initial_placement;
    use crate::testing::TestConfig;

    /// Three shards. Nodes 1, 4 and 7 are zone1, and so on.
    fn placement() -> Placement {
        initial_placement(&TestConfig::new(9).node(1).founders, None).unwrap()
    }

    #[test]
    fn a_suspect_is_gone_round_and_both_other_zones_share_its_work() {
        let (placement, zones) = (placement(), Zones::new(1));
        let choose =
            |lot| zones.enter(&placement, "zone1", lot).choose(&placement, |node| node == 1).unwrap();
        assert_eq!([choose(0), choose(1)], [[2, 4, 7], [3, 4, 7]]);
        assert_eq!(gate(&placement, &choose(0)), 4);
    }

    #[test]
    fn a_query_leaves_each_zone_that_fails_it_and_returns_to_the_one_that_failed_first() {
        let (placement, zones) = (placement(), Zones::new(1));
        let mut routes = zones.enter(&placement, "zone1", 0);
        let mut after = |node| {
            routes.add_failure(&placement, node, "silent").unwrap();
            routes.choose(&placement, |_| false).unwrap()
        };
        assert_eq!(after(7), [1, 4, 8], "its own zone has a second chance");
        assert_eq!(after(4), [2, 5, 8]);
        assert_eq!(after(8), [3, 6, 9]);
        assert_eq!(after(3), [1, 5, 7]);
    }

    #[test]
    fn queries_overflow_into_other_zones_but_not_into_one_that_has_just_failed() {
        sim::run(1, async |_| {
            let (placement, zones) = (placement(), Zones::new(1));
            let firsts = || {
                let running: Vec<_> = (0..9).map(|lot| zones.enter(&placement, "zone1", lot)).collect();
                BTreeSet::from_iter(running.iter().map(|it| it.choose(&placement, |_| false).unwrap()[0]))
            };
            assert_eq!(firsts(), [1, 2, 3].into());
            zones.note_failure(&placement, 5);
            assert_eq!(firsts(), [1, 3].into());
            tokio::time::sleep(TROUBLED_FOR).await;
            assert_eq!(firsts(), [1, 2, 3].into());
        });
    }

    #[test]
    fn a_query_that_outlives_one_fault_is_hasty_again_in_the_next() {
        sim::run(1, async |world| {
            let (placement, zones) = (placement(), Zones::new(1));
            let health = Health::start(&world.start(9), || 3);
            let mut routes = zones.enter(&placement, "zone1", 0);
            for node in 1..=6 {
                routes.add_failure(&placement, node, "silent").unwrap();
            }
            (1..=3).for_each(|node| world.start(node).net.handle(|_, Probe| async { Ok(true) }));
            assert!(routes.is_last_resort(&placement, &[1, 4, 7]));
            assert!(!routes.review(&health).await, "so soon, it is more likely an overload");
            tokio::time::sleep(REVIEW_GAP).await;
            assert!(routes.review(&health).await && !routes.is_last_resort(&placement, &[1, 4, 7]));
        });
    }

    #[test]
    fn a_replica_that_is_back_is_tried_again_before_its_shard_is_given_up() {
        sim::run(1, async |world| {
            let (placement, zones, health) =
                (placement(), Zones::new(1), Health::start(&world.start(9), || 3));
            let mut routes = zones.enter(&placement, "zone1", 0);
            for node in [1, 2, 3, 1, 2] {
                routes.add_failure(&placement, node, "silent").unwrap();
            }
            tokio::time::sleep(UNAVAILABLE_AFTER).await;
            let error = routes.add_failure(&placement, 3, "silent").unwrap_err();
            assert!(error.to_string().contains(&placement.shards()[0].id.to_string()));
            assert!(!routes.pardon(&placement, &health).await);

            world.start(2).net.handle(|_, Probe| async { Ok(true) });
            assert!(routes.pardon(&placement, &health).await);
            assert_eq!(routes.choose(&placement, |_| false).unwrap()[0], 2);
        });
    }
}
