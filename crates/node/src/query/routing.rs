//! Which replica of each shard an attempt uses, and when a query gives up.
//!
//! A query stays within one copy of the graph, of which each zone has one or more. That is its entry node's own,
//! unless the queues there are long and another copy's are not. It leaves that copy for a single shard if the replica
//! there is down, slow or not yet built. Other things being equal, it then stays in its zone. While connections are slow
//! to open, each stage in another copy may wait for one, so a replica that is only late is not left.
//!
//! Where the copy has [extra replicas](hexad_model::Extra) of a busy shard, each query draws one by their shares.
//! A query that cannot start again uses none, since an extra may be deleted before the query ends.
//!
//! In a large cluster of small machines, it also goes round the leader of the commit log, for which every query waits.
//!
//! Once a node has let a query down, the query leaves that node's zone altogether: the zone may be cut off, and a
//! query cannot wait for each of its nodes in turn. Its own zone gets a second chance, since a node is seldom cut
//! off from that.
//!
//! A shard is reported as unreachable only if all of its replicas are lost or broken. If one is merely late, the
//! query is refused as overload, so that nobody looks for a dead machine.

use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use hexad_model::{Cause, CopyNumber, Error, NodeId, Placement, Result, Shard};
use hexad_scheduler::tuning::{STEERING_MARGIN, UNAVAILABLE_AFTER};
use hexad_scheduler::{Class, Condition, Peers};
use rustc_hash::FxHashMap;
use tokio::time::{Instant, timeout};

/// A node that answers its pings, and yet fails a query this often, will go on failing it. Its disk may be full.
const UNEXPLAINED_FAILURES_MAX: usize = 4;
/// The first failure may come before any ping has shown what is wrong with the node.
const LATE_FAILURES_MAX: usize = 2;
/// A refused query waits for a verdict on at most this many shards, because refusing has to stay cheap.
const DOUBTS_AT_ONCE_MAX: usize = 8;
/// Leading a large cluster takes up to a core. With more than this many, that is too little to give the shard's other
/// replicas half as much work again.
const SMALL_MACHINE_CORES_MAX: usize = 2;

/// One query's choice of replicas, from one attempt to the next.
pub(super) struct Router<'a> {
    peers: &'a Peers,
    me: NodeId,
    own_zone: &'a str,
    class: Class,
    /// Queries with different lots differ in their second choice, so that two zones share a failed one's work.
    lot: u64,
    /// It is used only if the other replicas of its shard are in trouble.
    spared: Option<NodeId>,
    may_use_extras: bool,
    /// The nodes that have failed or stalled this query, the most recent last.
    failures: Vec<Failure>,
}

struct Failure {
    node: NodeId,
    first_at: Instant,
    /// How often the node failed an attempt although it was answering pings.
    unexplained: usize,
    /// How often it failed one while it had too much work. Those are not counted as unexplained.
    late: usize,
    /// Why it last failed. It is `None` if the node has only stalled.
    cause: Option<Cause>,
}

impl Failure {
    /// A node that failed to spill has been reached, and so have its shards.
    fn failed_spill(&self) -> Option<&Cause> {
        self.cause.as_ref().filter(|cause| matches!(cause, Cause::CannotSpill(_)))
    }
}

/// Why another attempt on a node would do no better.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Hopeless {
    Unreachable,
    CannotSpill,
    Overloaded,
}

/// The error for a query that ends because `node` cannot spill, which is no outage.
pub(super) fn needs_disk(node: NodeId, cause: &Cause) -> Error {
    Error::Overloaded(format!("the query needs the disk of node {node}, but {cause}"))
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
    /// The query gives up once all are. One that keeps stalling as a stand-in would otherwise never come up for its turn.
    is_hopeless: bool,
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
        Self { peers, me, own_zone, class, lot, spared: None, may_use_extras: true, failures: Vec::new() }
    }

    pub fn with_extras(self, may_use_extras: bool) -> Self {
        Self { may_use_extras, ..self }
    }

    /// Keeps work off the `leader`, if it needs that. It is taken to have as many `cores` as this node.
    pub fn sparing(self, leader: Option<NodeId>, placement: &Placement, cores: usize) -> Self {
        Self { spared: leader.filter(|_| placement.is_large() && cores <= SMALL_MACHINE_CORES_MAX), ..self }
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
        let (own_copy, detour_time) =
            ((self.own_zone, placement.copies.number_of(self.me)), self.peers.detour_time());
        let rank = |node: NodeId, (preferred_zone, preferred_copy): (&str, CopyNumber)| {
            let (zone, Condition { is_down, latency, .. }) = (placement.zone_of(node), condition(node));
            let (copy, is_in_other_zone) = (placement.copies.number_of(node), zone != Some(preferred_zone));
            let is_preferred = !is_in_other_zone && copy == preferred_copy;
            // More than another copy's replica costs when it is well, and less than when it is troubled.
            let surcharge = if Some(node) == self.spared { 2 * STEERING_MARGIN } else { Duration::ZERO };
            let is_near = (zone, copy) == (Some(own_copy.0), own_copy.1);
            let surcharge = surcharge + if is_near { Duration::ZERO } else { detour_time };
            let is_worth_waiting_for =
                || is_near && node != self.me && latency < detour_time && self.peers.was_ready(node);
            ReplicaRank {
                is_hopeless: self.verdict_on(node).is_some(),
                last_failure: self.failures.iter().position(|failure| failure.node == node),
                is_down: is_down && !is_worth_waiting_for(),
                zones_last_failure: failed_zones.iter().rposition(|&failed| failed == zone),
                is_in_doubtful_zone: is_doubtful(zone),
                cost: surcharge + if is_preferred { latency } else { 2 * latency + STEERING_MARGIN },
                is_in_other_zone,
                tie_break: self.tie_break(zone.unwrap_or_default(), copy),
            }
        };
        let best = |shard: &Shard, copy: (&str, CopyNumber)| {
            // Ranking hundreds of replicas would be a good part of a short query.
            let is_plainly_best = |&node: &NodeId| {
                let is_well = Some(node) != self.spared && !troubled.contains_key(&node);
                self.failures.is_empty()
                    && is_well
                    && placement.copy_of(node) == Some(copy)
                    && copy.0 == self.own_zone
            };
            let is_allowed = |&node: &NodeId| self.may_use_extras || !placement.is_extra(shard.id, node);
            let drawn = self.draw_extra(placement, shard, copy).filter(is_allowed);
            let plainly_best = drawn.into_iter().chain(shard.serving()).find(is_plainly_best);
            plainly_best.or_else(|| {
                // Of equals the first counts, so a query that turns to another copy goes by that one's shares too.
                let draw = |node| self.draw_extra(placement, shard, placement.copy_of(node)?);
                let readable = shard.serving().filter_map(draw).chain(placement.readable(shard));
                readable.filter(is_allowed).min_by_key(|&it| rank(it, copy))
            })
        };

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

    /// The extra replica in `copy` whose share this query falls into, if any.
    fn draw_extra(&self, placement: &Placement, shard: &Shard, copy: (&str, CopyNumber)) -> Option<NodeId> {
        let mut extras = placement.extras_of(shard.id).filter(|it| placement.copy_of(it.node) == Some(copy));
        let mut lot = (self.lot.wrapping_mul(0x9E37_79B9_7F4A_7C15) >> 32) as i64 % 1000;
        let drawn = extras.find(|extra| {
            lot -= i64::from(extra.per_mille);
            lot < 0
        });
        drawn.filter(|extra| extra.is_ready).map(|extra| extra.node)
    }

    /// If this node is backed up, gives a shard whose replicas stand for their copies, and has them pinged. Most
    /// work is spread over all shards, so one node's queue says how busy its copy is.
    fn sample_of_each_copy<'p>(
        &self,
        placement: &'p Placement,
        troubled: &FxHashMap<NodeId, Condition>,
    ) -> Option<&'p Shard> {
        troubled.get(&self.me).filter(|own| !own.latency.is_zero())?;
        let shard = placement.shards_of(self.me).find(|shard| !placement.is_extra(shard.id, self.me))?;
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
        self.failures.push(failure.unwrap_or(Failure {
            node,
            first_at: Instant::now(),
            unexplained: 0,
            late: 0,
            cause: None,
        }));
        failing_for
    }

    /// Notes a stall of each node that could take the place of `node`, and fails its pings. No attempt will be started on
    /// those, so the verdict on their shard would wait for each one's connection to be given up in turn.
    pub fn note_silent_replicas(&mut self, placement: &Placement, node: NodeId) {
        for other in placement.shards_of(node).flat_map(Shard::serving) {
            if other != node
                && self.peers.fails_pings(other)
                && self.failures.iter().all(|it| it.node != other)
            {
                self.note_stall(other);
            }
        }
    }

    /// As [`Router::note_stall`], for an attempt on `replicas` that has ended because of `node`. It fails if no
    /// further attempt could do better.
    pub fn note_failure(
        &mut self,
        placement: &Placement,
        replicas: &[NodeId],
        node: NodeId,
        cause: &Cause,
    ) -> Result<Option<Duration>> {
        let failing_for = self.note_stall(node);
        let failure = self.failures.last_mut().expect("it has just been noted");
        failure.cause = Some(cause.clone());
        if cause.is_overload() || self.peers.is_late(node) {
            failure.late += 1;
        } else if !self.peers.fails_pings(node) {
            failure.unexplained += 1;
        }

        let shards_that_are = |verdict: Hopeless| {
            let held =
                placement.shards().iter().filter(|shard| shard.serving().any(|replica| replica == node));
            let hopeless: Vec<_> =
                held.filter(|shard| self.verdict_on_shard(shard) == Some(verdict)).collect();
            let ids: Vec<String> = hopeless.iter().map(|shard| shard.id.to_string()).collect();
            (!ids.is_empty()).then(|| (ids.join(" or "), self.describe_replicas(&hopeless)))
        };
        if let Some((shards, causes)) = shards_that_are(Hopeless::Unreachable) {
            return Err(Error::Unavailable(format!(
                "no replica of shard {shards} can be reached ({causes})"
            )));
        }
        if shards_that_are(Hopeless::CannotSpill).is_some() {
            return Err(self.refusal_for_spill());
        }
        if let Some((shards, causes)) = shards_that_are(Hopeless::Overloaded) {
            return Err(Error::Overloaded(format!(
                "no replica of shard {shards} keeps up with its work ({causes})"
            )));
        }
        // The entry node is the one that no choice of replicas can avoid.
        match self.verdict_on(node).filter(|_| !replicas.contains(&node)) {
            Some(Hopeless::Unreachable) => {
                Err(Error::Unavailable(format!("no shard can be reached through node {node}: {cause}")))
            }
            Some(Hopeless::CannotSpill) => Err(self.refusal_for_spill()),
            Some(Hopeless::Overloaded) => {
                Err(Error::Overloaded(format!("node {node} does not keep up with its work: {cause}")))
            }
            None => Ok(failing_for),
        }
    }

    /// Says how each replica of `shards` has let the query down, the most recent first.
    fn describe_replicas(&self, shards: &[&Shard]) -> String {
        let is_replica =
            |it: &&Failure| shards.iter().any(|shard| shard.serving().any(|node| node == it.node));
        let describe = |Failure { node, cause, .. }: &Failure| match cause {
            Some(cause) => format!("node {node}: {cause}"),
            None => format!("node {node}: it does not answer"),
        };
        Vec::from_iter(self.failures.iter().rev().filter(is_replica).map(describe)).join("; ")
    }

    /// Names the node that failed to spill last. One must have.
    fn refusal_for_spill(&self) -> Error {
        let last = self.failures.iter().rev().find_map(|it| Some((it.node, it.failed_spill()?)));
        let (node, cause) = last.expect("the verdict rests on a failed spill");
        needs_disk(node, cause)
    }

    /// Gives the error for a query that `refusal` turns away. If a shard is out of reach, that is the news that the
    /// client needs, and often the cause of the overload. But overload also makes pings late. So if a replica of
    /// some shard is failing its own, and no other has just answered one, this waits for up to `time_max` to see which it is.
    pub async fn explain_refusal(&self, placement: &Placement, refusal: Error, time_max: Duration) -> Error {
        let mut verdicts = FuturesUnordered::new();
        for shard in placement.shards() {
            if verdicts.len() < DOUBTS_AT_ONCE_MAX && self.peers.may_be_lost(shard) {
                let replicas = Vec::from_iter(shard.serving());
                verdicts.push(async move { self.peers.are_all_lost(&replicas).await.then_some(shard) });
            }
        }
        let first_lost = async {
            loop {
                if let Some(shard) = verdicts.next().await? {
                    return Some(shard);
                }
            }
        };
        match timeout(time_max, first_lost).await {
            Ok(Some(shard)) => Error::Unavailable(format!(
                "no replica of shard {} can be reached ({}), and the rest is {refusal}",
                shard.id,
                Vec::from_iter(shard.serving().map(|node| format!("node {node}"))).join(", ")
            )),
            _ => refusal,
        }
    }

    /// `None` if some replica is still worth an attempt. One that is only late makes the whole shard so.
    fn verdict_on_shard(&self, shard: &Shard) -> Option<Hopeless> {
        shard
            .serving()
            .try_fold(Hopeless::Unreachable, |so_far, node| Some(so_far.max(self.verdict_on(node)?)))
    }

    /// `None` unless `node` failed this query some time ago, and shows no sign of doing better now.
    fn verdict_on(&self, node: NodeId) -> Option<Hopeless> {
        let failure = self.failures.iter().find(|failure| failure.node == node)?;
        if failure.first_at.elapsed() < UNAVAILABLE_AFTER {
            return None;
        }
        if self.peers.is_lost(node) {
            return Some(Hopeless::Unreachable);
        }
        if failure.unexplained >= UNEXPLAINED_FAILURES_MAX {
            return Some(if failure.failed_spill().is_some() {
                Hopeless::CannotSpill
            } else {
                Hopeless::Unreachable
            });
        }
        (failure.late >= LATE_FAILURES_MAX).then_some(Hopeless::Overloaded)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use hexad_runtime::sim::{self, World};
    use hexad_scheduler::tuning::{TIMEOUT_MAX, TIMEOUT_MIN};
    use hexad_scheduler::{Health, Scheduler};
    use tokio::time::sleep;

    use super::*;
    use crate::initial_placement;
    use crate::testing::TestConfig;

    /// Three shards. Nodes 1, 4 and 7 are zone1, and so on.
    fn placement() -> Placement {
        initial_placement(&TestConfig::new(9).node(1).founders, None, Default::default()).unwrap()
    }

    fn start(world: &World, node: NodeId) -> Peers {
        start_with(world, node, Health::GOOD)
    }

    fn start_with(world: &World, node: NodeId, health: Health) -> Peers {
        let env = world.start(node);
        let peers = Peers::start(&env, &Scheduler::new(&env));
        peers.report_health(move || health);
        peers
    }

    fn failed(message: &str) -> Cause {
        Cause::Failed(message.into())
    }

    fn behind() -> Cause {
        Cause::Behind { shard: placement().shards()[0].id, commit: 17 }
    }

    fn cannot_spill() -> Cause {
        Cause::CannotSpill("its disk is full".into())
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
    fn a_query_that_may_not_use_extras_goes_round_a_lost_replica_without_them() {
        sim::run(1, async |world| {
            let (mut placement, peers) = (placement(), start(&world, 7));
            let shard = placement.shards()[0].id;
            placement.extras.push(hexad_model::Extra { shard, node: 4, per_mille: 500, is_ready: true });
            let first_replicas = |may_use_extras| -> BTreeSet<_> {
                let router = |lot| router(&peers, lot).with_extras(may_use_extras);
                (0..32).map(|lot| router(lot).choose(&placement).unwrap().replicas[0]).collect()
            };
            assert_eq!([first_replicas(true), first_replicas(false)], [[1, 4].into(), [1].into()]);
            peers.blame(1);
            assert_eq!([first_replicas(true), first_replicas(false)], [[4].into(), [2, 3].into()]);
        });
    }

    #[test]
    fn queries_that_go_round_a_node_are_shared_with_the_extras_of_another_zone() {
        sim::run(1, async |world| {
            let (mut placement, peers) = (placement(), start(&world, 7));
            let shard = placement.shards()[0].id;
            placement.extras.push(hexad_model::Extra { shard, node: 5, per_mille: 500, is_ready: true });
            [1, 3].into_iter().for_each(|node| peers.blame(node));
            let firsts = (0..16).map(|lot| router(&peers, lot).choose(&placement).unwrap().replicas[0]);
            assert_eq!(BTreeSet::from_iter(firsts), [2, 5].into());
        });
    }

    #[test]
    fn the_leader_of_many_small_machines_is_spared_unless_its_shard_has_no_other_replica() {
        sim::run(1, async |world| {
            let founders = TestConfig::new(60).node(1).founders;
            let (large, peers) =
                (initial_placement(&founders, None, Default::default()).unwrap(), start(&world, 7));
            let first_replicas = |placement: &Placement, cores| -> BTreeSet<_> {
                let router = |lot| router(&peers, lot).sparing(Some(1), placement, cores);
                (0..16).map(|lot| router(lot).choose(placement).unwrap().replicas[0]).collect()
            };
            assert_eq!(first_replicas(&large, 2), [2, 3].into());
            assert_eq!(first_replicas(&large, 8), [1].into());
            assert_eq!(first_replicas(&placement(), 2), [1].into());
            [2, 3].into_iter().for_each(|node| peers.blame(node));
            assert_eq!(first_replicas(&large, 2), [1].into());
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
                router.note_failure(&placement, &[node, 4, 7], node, &failed("silent")).unwrap();
                peers.check(node);
            }
            sleep(UNAVAILABLE_AFTER).await;
            let error = router.note_failure(&placement, &[3, 4, 7], 3, &failed("silent")).unwrap_err();
            assert!(error.to_string().contains(&placement.shards()[0].id.to_string()));

            let _back = start(&world, 2);
            router.choose(&placement).unwrap();
            sleep(TIMEOUT_MIN).await;
            router.note_failure(&placement, &[1, 4, 7], 1, &failed("silent")).unwrap();
            assert_eq!(router.choose(&placement).unwrap().replicas[0], 2);
        });
    }

    #[test]
    fn a_refusal_names_a_shard_that_is_lost_and_not_one_whose_pings_are_late() {
        let second = Duration::from_secs(1);
        let faults = [World::pause, World::isolate, World::kill];
        for (fault, lasts) in
            faults.map(|fault| (fault, 60 * second)).into_iter().chain([(faults[0], second)])
        {
            sim::run(1, async |world| {
                let (placement, peers) = (placement(), start(&world, 7));
                let _replicas = [1, 2, 3].map(|node| start(&world, node));
                for node in 1..=3 {
                    fault(&world, node);
                    peers.check(node);
                }
                sleep(2 * TIMEOUT_MIN).await;
                let (router, refusal) = (router(&peers, 0), Error::Overloaded("no core".into()));
                let recovery = async {
                    sleep(lasts).await;
                    world.resume(2);
                    std::future::pending::<Error>().await
                };
                let error = tokio::select! {
                    biased;
                    error = router.explain_refusal(&placement, refusal, 3 * second) => error,
                    never = recovery => never,
                };
                assert_eq!(matches!(error, Error::Unavailable(_)), lasts > second, "{error}");
            });
        }
    }

    #[test]
    fn a_refusal_names_a_lost_shard_of_which_only_one_replica_has_been_tried() {
        sim::run(1, async |world| {
            let (placement, peers) = (placement(), start(&world, 7));
            let explain = async || {
                let (began, refusal) = (Instant::now(), Error::Overloaded("no core".into()));
                let error = router(&peers, 0).explain_refusal(&placement, refusal, UNAVAILABLE_AFTER).await;
                (error.is_unavailable(), began.elapsed())
            };
            peers.blame(1);
            assert!(explain().await.0);
            let _back = start(&world, 2);
            sleep(TIMEOUT_MAX).await;
            assert!(!explain().await.0);
            assert_eq!(explain().await, (false, Duration::ZERO), "one dead replica slows every refusal");
        });
    }

    /// The error that ends a query whose attempts all fail for `cause` on the replicas of the first shard.
    async fn last_error(peers: &Peers, cause: &Cause) -> Error {
        let (placement, mut router) = (placement(), router(peers, 0));
        loop {
            let replicas = router.choose(&placement).unwrap().replicas;
            peers.blame(replicas[0]);
            if let Err(error) = router.note_failure(&placement, &replicas, replicas[0], cause) {
                return error;
            }
            sleep(3 * TIMEOUT_MIN).await;
        }
    }

    #[test]
    fn a_replica_that_keeps_stalling_as_a_stand_in_gets_its_turn_and_the_query_ends() {
        sim::run(1, async |world| {
            let (_replicas, peers) = ([1, 2, 3].map(|node| start(&world, node)), start(&world, 7));
            let (placement, mut router) = (placement(), router(&peers, 0));
            for _ in 0..10 {
                let replicas = router.choose(&placement).unwrap().replicas;
                if let Err(error) = router.note_failure(&placement, &replicas, replicas[0], &behind()) {
                    return assert!(matches!(error, Error::Overloaded(_)), "{error}");
                }
                router.note_stall(2);
                sleep(TIMEOUT_MAX).await;
            }
            panic!("the query goes on until its deadline");
        });
    }

    #[test]
    fn replicas_that_fail_for_having_too_much_work_are_overload_and_broken_ones_are_not() {
        let unready = Health { is_ready: false, ..Health::GOOD };
        let cases = [
            (Health::GOOD, Cause::QueuesFull, true),
            (Health { is_outrun: true, ..unready }, failed("it has not yet applied the commit"), true),
            (unready, failed("it is being copied"), false),
            (Health::GOOD, failed("its disk is full"), false),
            // A message may quote anything, such as a path or another node's refusal.
            (Health::GOOD, failed(&Cause::QueuesFull.to_string()), false),
            (Health::GOOD, failed(&behind().to_string()), false),
            (Health::GOOD, failed(&cannot_spill().to_string()), false),
        ];
        for (health, cause, is_overload) in cases {
            sim::run(1, async |world| {
                let _replicas = [1, 2, 3].map(|node| start_with(&world, node, health));
                let error = last_error(&start(&world, 7), &cause).await;
                assert_eq!(matches!(error, Error::Overloaded(_)), is_overload, "{error}");
            });
        }
    }

    /// Which of them fails last depends on the query's lot and on the time.
    #[test]
    fn a_dead_replica_does_not_hide_that_the_others_only_cannot_spill() {
        for last in [2, 3] {
            sim::run(1, async |world| {
                let (placement, peers) = (placement(), start(&world, 7));
                let _replicas = [1, 2].map(|node| start(&world, node));
                let mut router = router(&peers, 0);
                let mut fail = |node| {
                    peers.blame(node);
                    let cause = if node == 3 { failed("silent") } else { cannot_spill() };
                    router.note_failure(&placement, &[node, 4, 7], node, &cause)
                };
                for node in [1, 2, 3].repeat(UNEXPLAINED_FAILURES_MAX) {
                    fail(node).unwrap();
                    sleep(UNAVAILABLE_AFTER / 16).await;
                }
                sleep(UNAVAILABLE_AFTER).await;
                let error = fail(last).unwrap_err();
                assert!(matches!(&error, Error::Overloaded(it) if it.contains("it cannot spill")), "{error}");
            });
        }
    }

    #[test]
    fn ready_replicas_that_are_late_with_a_commit_are_overload() {
        let error = sim::run(1, async |world| {
            let _replicas = [1, 2, 3].map(|node| start_with(&world, node, Health::GOOD));
            last_error(&start(&world, 7), &behind()).await
        });
        assert!(matches!(error, Error::Overloaded(_)), "it is reported as an outage: {error}");
    }

    #[test]
    fn replicas_that_seldom_get_a_core_are_overload() {
        sim::run(1, async |world| {
            let (peers, _replicas) = (start(&world, 7), [1, 2, 3].map(|node| start(&world, node)));
            let starve = async {
                loop {
                    (1..=3).for_each(|node| world.pause(node));
                    sleep(Duration::from_millis(1_500)).await;
                    (1..=3).for_each(|node| world.resume(node));
                    sleep(Duration::from_millis(10)).await;
                }
            };
            let cause = failed("its rows did not arrive");
            let error = tokio::select! {
                biased;
                never = starve => never,
                error = last_error(&peers, &cause) => error,
            };
            assert!(matches!(error, Error::Overloaded(_)), "{error}");
        });
    }
}
