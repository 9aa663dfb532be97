//! Which replica of each shard an attempt uses, and when a query gives up.
//!
//! A query stays within one copy of the graph, of which each zone has one or more. That is its entry node's own,
//! unless the queues there are long and another copy's are not. It leaves that copy for a single shard if the replica
//! there is down, slow or not yet built. Other things being equal, it then stays in its zone.
//!
//! Once a node has let a query down, the query leaves that node's zone altogether: the zone may be cut off, and a
//! query cannot wait for each of its nodes in turn. Its own zone gets a second chance, since a node is seldom cut
//! off from that.

use std::time::Duration;

use hexad_model::{CopyNumber, Error, NodeId, Placement, Result, Shard};
use hexad_scheduler::tuning::{STEERING_MARGIN, UNAVAILABLE_AFTER};
use hexad_scheduler::{Class, Condition, Peers};
use rustc_hash::FxHashMap;
use tokio::time::Instant;

/// A node that answers its pings, and yet fails a query this often, will go on failing it. Its disk may be full.
const UNEXPLAINED_FAILURES_MAX: usize = 4;

/// One query's choice of replicas, from one attempt to the next.
pub(super) struct Router<'a> {
    peers: &'a Peers,
    me: NodeId,
    own_zone: &'a str,
    class: Class,
    /// Queries with different lots differ in their second choice, so that two zones share a failed one's work.
    lot: u64,
    /// The nodes that have failed or stalled this query, the most recent last.
    failures: Vec<Failure>,
}

struct Failure {
    node: NodeId,
    first_at: Instant,
    /// How often the node failed an attempt although it was answering pings.
    unexplained: usize,
}

/// The replicas for one attempt.
pub(super) struct Route {
    /// One for each shard.
    pub replicas: Vec<NodeId>,
    /// The longest queueing delay among them and the entry node.
    pub backlog: Duration,
}

/// The least is the best. The fields are in order of importance.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct ReplicaRank {
    /// Its position among the query's failures. Replicas that have all failed are so tried in rotation.
    last_failure: Option<usize>,
    is_down: bool,
    zones_last_failure: Option<usize>,
    /// It is in another zone, where several nodes are down. The rest of them may only not have been tried yet.
    is_in_doubtful_zone: bool,
    cost: Duration,
    is_in_other_zone: bool,
    tie_break: u64,
}

impl<'a> Router<'a> {
    pub fn new(peers: &'a Peers, me: NodeId, own_zone: &'a str, class: Class, lot: u64) -> Self {
        Self { peers, me, own_zone, class, lot, failures: Vec::new() }
    }

    /// A shard with no good replica still gets one, since the query may never need that shard.
    pub fn choose(&self, placement: &Placement) -> Result<Route> {
        let troubled = self.peers.troubled(self.class);
        let condition = |node: NodeId| troubled.get(&node).copied().unwrap_or_default();
        let mut failed_zones: Vec<_> = self.failures.iter().map(|it| placement.zone_of(it.node)).collect();
        if let Some(first_at_home) = failed_zones.iter().position(|&zone| zone == Some(self.own_zone)) {
            failed_zones.remove(first_at_home);
        }
        let down = troubled.iter().filter(|(_, condition)| condition.is_down);
        let zones_of_down: Vec<_> = down.map(|(&node, _)| placement.zone_of(node)).collect();
        let is_doubtful =
            |zone| zone != Some(self.own_zone) && zones_of_down.iter().filter(|&&it| it == zone).count() > 1;
        let rank = |node: NodeId, (preferred_zone, preferred_copy): (&str, CopyNumber)| {
            let (zone, Condition { is_down, latency, .. }) = (placement.zone_of(node), condition(node));
            let (copy, is_in_other_zone) = (placement.copies.number_of(node), zone != Some(preferred_zone));
            let is_preferred = !is_in_other_zone && copy == preferred_copy;
            ReplicaRank {
                last_failure: self.failures.iter().position(|failure| failure.node == node),
                is_down,
                zones_last_failure: failed_zones.iter().rposition(|&failed| failed == zone),
                is_in_doubtful_zone: is_doubtful(zone),
                cost: if is_preferred { latency } else { 2 * latency + STEERING_MARGIN },
                is_in_other_zone,
                tie_break: self.tie_break(zone.unwrap_or_default(), copy),
            }
        };
        let best =
            |shard: &Shard, copy: (&str, CopyNumber)| shard.serving().min_by_key(|&node| rank(node, copy));

        let own_copy = (self.own_zone, placement.copies.number_of(self.me));
        let least_busy =
            self.sample_of_each_copy(placement, &troubled).and_then(|shard| best(shard, own_copy));
        let copy = least_busy.and_then(|node| placement.copy_of(node)).unwrap_or(own_copy);
        let replicas = placement.shards().iter().map(|shard| {
            best(shard, copy).ok_or_else(|| Error::Unavailable(format!("shard {} has no replica", shard.id)))
        });
        let replicas: Vec<NodeId> = replicas.collect::<Result<_>>()?;
        let backlogs = replicas.iter().chain([&self.me]).map(|&node| condition(node).backlog);
        Ok(Route { backlog: backlogs.max().unwrap_or_default(), replicas })
    }

    /// If this node is backed up, gives a shard whose replicas stand for their copies, and has them pinged. Most
    /// work is spread over all shards, so one node's queue says how busy its copy is.
    fn sample_of_each_copy<'p>(
        &self,
        placement: &'p Placement,
        troubled: &FxHashMap<NodeId, Condition>,
    ) -> Option<&'p Shard> {
        troubled.get(&self.me).filter(|own| !own.backlog.is_zero())?;
        let shard = placement.shards_of(self.me).next()?;
        shard.serving().filter(|&node| node != self.me).for_each(|node| self.peers.check(node));
        Some(shard)
    }

    fn tie_break(&self, zone: &str, copy: CopyNumber) -> u64 {
        let mix = |hash: u64, byte: u8| {
            (hash ^ u64::from(byte)).wrapping_mul(0x9E37_79B9_7F4A_7C15).rotate_left(29)
        };
        // A zone's first copy goes by the zone's name alone.
        let number = copy.to_le_bytes().into_iter().filter(|_| copy > 0);
        zone.bytes().chain(number).fold(self.lot, mix)
    }

    /// Notes that an attempt is waiting for `node` in vain, and returns how long ago that node first
    /// failed this query, if it has before.
    pub fn note_stall(&mut self, node: NodeId) -> Option<Duration> {
        let before = self.failures.iter().position(|failure| failure.node == node);
        let failure = before.map(|position| self.failures.remove(position));
        let failing_for = failure.as_ref().map(|failure| failure.first_at.elapsed());
        self.failures.push(failure.unwrap_or(Failure { node, first_at: Instant::now(), unexplained: 0 }));
        failing_for
    }

    /// As [`Router::note_stall`], for an attempt on `replicas` that has ended because of `node`. It fails if no
    /// further attempt could do better.
    pub fn note_failure(
        &mut self,
        placement: &Placement,
        replicas: &[NodeId],
        node: NodeId,
        reason: &str,
    ) -> Result<Option<Duration>> {
        let failing_for = self.note_stall(node);
        let failure = self.failures.last_mut().expect("it has just been noted");
        failure.unexplained += usize::from(!self.peers.fails_pings(node));

        let is_lost = |shard: &&Shard| shard.serving().all(|replica| self.is_hopeless(replica));
        let held = placement.shards().iter().filter(|shard| shard.serving().any(|replica| replica == node));
        let lost: Vec<String> = held.filter(is_lost).map(|shard| shard.id.to_string()).collect();
        if !lost.is_empty() {
            let shards = lost.join(" or ");
            return Err(Error::Unavailable(format!(
                "no replica of shard {shards} can be reached (node {node}: {reason})"
            )));
        }
        // The entry node is the one that no choice of replicas can avoid.
        if !replicas.contains(&node) && self.is_hopeless(node) {
            return Err(Error::Unavailable(format!("no shard can be reached through node {node}: {reason}")));
        }
        Ok(failing_for)
    }

    /// Gives the error for a query that `refusal` turns away. If a shard is out of reach, that is the news that the
    /// client needs, and often the cause of the overload.
    pub fn explain_refusal(&self, placement: &Placement, refusal: Error) -> Error {
        let is_lost = |shard: &&Shard| shard.serving().all(|node| self.peers.fails_pings(node));
        match placement.shards().iter().find(is_lost) {
            Some(shard) => Error::Unavailable(format!(
                "no replica of shard {} can be reached, and the rest is {refusal}",
                shard.id
            )),
            None => refusal,
        }
    }

    /// Whether `node` failed this query some time ago, and shows no sign of doing better now.
    fn is_hopeless(&self, node: NodeId) -> bool {
        self.failures.iter().find(|failure| failure.node == node).is_some_and(|failure| {
            failure.first_at.elapsed() >= UNAVAILABLE_AFTER
                && (self.peers.fails_pings(node) || failure.unexplained >= UNEXPLAINED_FAILURES_MAX)
        })
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use hexad_runtime::sim::{self, World};
    use hexad_scheduler::Scheduler;
    use hexad_scheduler::tuning::TIMEOUT_MIN;
    use tokio::time::sleep;

    use super::*;
    use crate::initial_placement;
    use crate::testing::TestConfig;

    /// Three shards. Nodes 1, 4 and 7 are zone1, and so on.
    fn placement() -> Placement {
        initial_placement(&TestConfig::new(9).node(1).founders, None, Default::default()).unwrap()
    }

    fn start(world: &World, node: NodeId) -> Peers {
        let env = world.start(node);
        let peers = Peers::start(&env, &Scheduler::new(&env));
        peers.report_health(|| hexad_scheduler::Health::GOOD);
        peers
    }

    fn router(peers: &Peers, lot: u64) -> Router<'_> {
        Router::new(peers, 7, "zone1", Class::default(), lot)
    }

    #[test]
    fn a_node_that_is_down_is_gone_round_and_both_other_zones_share_its_work() {
        sim::run(1, async |world| {
            let (placement, peers) = (placement(), start(&world, 7));
            peers.blame(1);
            let routes = (0..16).map(|lot| router(&peers, lot).choose(&placement).unwrap().replicas);
            assert_eq!(BTreeSet::from_iter(routes), [vec![2, 4, 7], vec![3, 4, 7]].into());
        });
    }

    #[test]
    fn a_query_keeps_to_its_own_copy_and_goes_round_a_node_within_its_zone() {
        sim::run(1, async |world| {
            // In zone1, the copies are nodes 1 and 4, 7 and 10, and 13 and 16.
            let founders = TestConfig::new(18).node(1).founders;
            let placement = initial_placement(&founders, None, "3".parse().unwrap()).unwrap();
            let peers = start(&world, 7);
            let routes = || -> BTreeSet<_> {
                (0..32).map(|lot| router(&peers, lot).choose(&placement).unwrap().replicas).collect()
            };
            assert_eq!(routes(), [vec![7, 10]].into());
            peers.blame(10);
            assert_eq!(routes(), [vec![7, 4], vec![7, 16]].into());
        });
    }

    #[test]
    fn a_query_keeps_out_of_another_zone_where_several_nodes_are_down() {
        sim::run(1, async |world| {
            let (placement, peers) = (placement(), start(&world, 7));
            [1, 5, 8].into_iter().for_each(|node| peers.blame(node));
            let routes = (0..16).map(|lot| router(&peers, lot).choose(&placement).unwrap().replicas);
            assert_eq!(BTreeSet::from_iter(routes), [vec![3, 4, 7]].into());
        });
    }

    #[test]
    fn a_query_leaves_each_zone_that_fails_it_and_returns_to_the_one_that_failed_first() {
        sim::run(1, async |world| {
            let (placement, peers) = (placement(), start(&world, 7));
            let prefers_zone2 =
                |router: &Router<'_>| router.tie_break("zone2", 0) < router.tie_break("zone3", 0);
            let mut router = (0..).map(|lot| router(&peers, lot)).find(prefers_zone2).unwrap();
            let mut after = |node| {
                router.note_stall(node);
                router.choose(&placement).unwrap().replicas
            };
            assert_eq!(after(7), [1, 4, 8], "its own zone has a second chance");
            assert_eq!(after(4), [2, 5, 8]);
            assert_eq!(after(8), [3, 6, 9]);
            assert_eq!(after(3), [1, 5, 9]);
        });
    }

    #[test]
    fn a_replica_that_is_back_is_tried_again_before_its_shard_is_given_up() {
        sim::run(1, async |world| {
            let (placement, peers) = (placement(), start(&world, 7));
            let mut router = router(&peers, 0);
            for node in [1, 2, 3, 1, 2] {
                router.note_failure(&placement, &[node, 4, 7], node, "silent").unwrap();
                peers.check(node);
            }
            sleep(UNAVAILABLE_AFTER).await;
            let error = router.note_failure(&placement, &[3, 4, 7], 3, "silent").unwrap_err();
            assert!(error.to_string().contains(&placement.shards()[0].id.to_string()));

            let _back = start(&world, 2);
            router.choose(&placement).unwrap();
            sleep(TIMEOUT_MIN).await;
            router.note_failure(&placement, &[1, 4, 7], 1, "silent").unwrap();
            assert_eq!(router.choose(&placement).unwrap().replicas[0], 2);
        });
    }
}
