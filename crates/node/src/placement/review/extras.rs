//! Giving [extra replicas](Extra) to the shards of a copy's busiest nodes, and taking them back.
//!
//! A shard's demand is the sum over its replicas in all copies, which does not depend on how it is shared out. So the
//! review can say what each node will have to do, and never waits to see what its last change did. Each copy is planned
//! for an equal part of it. By its own, the copy that takes the others' overflow would get their extras too, and losing
//! its zone would leave the busiest shard with none.
//!
//! A copy takes minutes, and loads the very node that is busy. So one is begun only where queries have waited for cores for that
//! long, and is then finished. A node holds one extra at most, which gives way to a write, a load, a repair or a purge, unless its
//! copy has no other replica of the shard.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use hexad_model::{Extra, NodeId, Replica, ShardId};

use super::needs::Need;
use super::{Draft, Observation, Review};
use crate::replicas::room::bytes_to_copy;
use crate::{Demand, NodeStatus, ReplicaState};

/// A smaller copy has nobody idle, and is better doubled.
const NODES_MIN: usize = 4;
/// A node is relieved once its replicas have this many times the mean work of its copy's nodes.
const BUSY_TIMES: f64 = 1.45;
/// Extras are added until it would have this many times.
const AIM_TIMES: f64 = 1.3;
/// One goes if its shard's other nodes would then have no more than this many times.
const CALM_TIMES: f64 = 1.1;
/// Or this many, if a busy node lacks hosts. Nearer to being busy, they would soon ask for it back.
const BEARABLE_TIMES: f64 = 1.38;
/// A change must leave the busy node with no more than this share of its work.
const LEFT_SHARE_MAX: f64 = 0.93;
/// Where hosts are lacking, an extra goes that takes less than this share off a node. That is clearly less than a new one must.
const SLIGHT_SHARE_MAX: f64 = 0.05;
/// An extra that would get less of its shard's work is of no use.
const USEFUL_SHARE_MIN: f64 = 0.01;
/// An extra is built where this share of the node's room stays free, and goes when half of that is left.
const FREE_SHARE_MIN: f64 = 0.25;
/// One in so many of a copy's nodes, and at least two, keep room for its largest shard.
const RESERVE_PARTS: usize = 10;
/// A node whose queries wait for longer has no core to spare, however little it uses: its host may be starving it.
const HOST_WAITS_MS_MAX: u32 = 250;

#[derive(Clone, Copy)]
pub struct ExtraRules {
    /// The least demand on a node for which its shards get extra replicas.
    pub busy_from: f64,
    /// And the least [waits](NodeStatus::core_waits_ms), on average over the shard's nodes.
    pub waits_from_ms: u32,
    /// The pace of a copy from a busy node.
    pub copy_bytes_per_second: u64,
    /// Whether a purge is erasing terms, or has done so since the last review. It would wait for every copy.
    pub is_erasing: bool,
}

/// For each shard whose nodes in one copy have all answered, the one that serves it, and that copy's part of its demand.
type Demands = BTreeMap<ShardId, (NodeId, f64)>;

/// The bytes that a copy of each shard would take.
type Sizes = BTreeMap<ShardId, u64>;

/// What each node of one copy has to do, by one measure of the demand.
struct Work {
    shards: Demands,
    nodes: BTreeMap<NodeId, f64>,
    mean: f64,
}

impl Work {
    /// The nodes of `shard`, each with the part of the demand that it has. The serving one is first.
    fn parts(&self, shard: ShardId, extras: &[Extra]) -> Vec<(NodeId, f64)> {
        let (home, demand) = self.shards[&shard];
        let extras = extras.iter().filter(|it| it.shard == shard);
        let mut parts = Vec::from_iter(extras.map(|it| (it.node, demand * f64::from(it.per_mille) / 1e3)));
        parts.insert(0, (home, demand - parts.iter().map(|(_, part)| part).sum::<f64>()));
        parts
    }

    /// The same nodes, each with the work that it has for other shards.
    fn other_work(&self, shard: ShardId, extras: &[Extra]) -> Vec<(NodeId, f64)> {
        Vec::from_iter(self.parts(shard, extras).into_iter().map(|(it, part)| (it, self.nodes[&it] - part)))
    }

    /// The work that `holders` have if `shard`'s is poured onto their other work. One that has more gets none of it.
    fn level(&self, shard: ShardId, holders: &[(NodeId, f64)]) -> f64 {
        let mut others = Vec::from_iter(holders.iter().map(|&(_, work)| work));
        others.sort_by(f64::total_cmp);
        let sums = others.iter().scan(self.shards[&shard].1, |sum, work| {
            *sum += work;
            Some(*sum)
        });
        sums.zip(1..).map(|(sum, count)| sum / f64::from(count)).fold(f64::INFINITY, f64::min)
    }

    /// Makes `holders` the nodes of `shard`, with the shares that even out their work. The serving one is first.
    fn share_out(&mut self, shard: ShardId, holders: &[(NodeId, f64)], extras: &mut Vec<Extra>) {
        let (level, demand) = (self.level(shard, holders), self.shards[&shard].1);
        self.count(shard, extras, -1.0);
        let old = Vec::from_iter(extras.extract_if(.., |it| it.shard == shard));
        extras.extend(holders[1..].iter().map(|&(node, work)| Extra {
            shard,
            node,
            per_mille: ((level - work) / demand.max(1.0) * 1e3) as u16,
            is_ready: old.iter().any(|it| it.node == node && it.is_ready),
        }));
        self.count(shard, extras, 1.0);
    }

    fn count(&mut self, shard: ShardId, extras: &[Extra], times: f64) {
        for (node, part) in self.parts(shard, extras) {
            *self.nodes.entry(node).or_default() += times * part;
        }
    }

    fn has_busy_node_with(&self, shards: &Sizes, extras: &[Extra], floor: f64) -> bool {
        let known = shards.keys().filter(|shard| self.shards.contains_key(shard));
        let mut holders = known.flat_map(|&shard| self.parts(shard, extras));
        holders.any(|(node, _)| self.nodes[&node] > floor.max(BUSY_TIMES * self.mean))
    }

    /// The extra whose host would do most for the busiest node, if that leaves the nodes of both shards clearly less to do than
    /// it has now. `can_host` says whether a node could take a shard.
    fn misplaced(&self, extras: &[Extra], can_host: impl Fn(NodeId, ShardId) -> bool) -> Option<Extra> {
        let (&busiest, &most) = self.nodes.iter().max_by(|a, b| a.1.total_cmp(b.1))?;
        let (part, needy) = *self.held_by(busiest, extras).first()?;
        let most_after = |extra: Extra| {
            let mut left = self.other_work(extra.shard, extras);
            let host = left.remove(left.iter().position(|&(node, _)| node == extra.node)?);
            let helped = [self.other_work(needy, extras), vec![host]].concat();
            Some((self.level(extra.shard, &left).max(self.level(needy, &helped)).max(most - part), extra))
        };
        let others = extras.iter().filter(|it| it.shard != needy && self.shards.contains_key(&it.shard));
        let best = (others.filter(|it| can_host(it.node, needy)).filter_map(|&it| most_after(it)))
            .min_by(|a, b| a.0.total_cmp(&b.0));
        best.filter(|&(after, _)| after <= LEFT_SHARE_MAX * most).map(|(_, extra)| extra)
    }

    /// The shards of `node`, each after its part of the demand. The largest part is first.
    fn held_by(&self, node: NodeId, extras: &[Extra]) -> Vec<(f64, ShardId)> {
        let part_of = |&shard: &ShardId| {
            Some((self.parts(shard, extras).into_iter().find(|&(it, _)| it == node)?.1, shard))
        };
        let mut held = Vec::from_iter(self.shards.keys().filter_map(part_of));
        held.sort_by(|a, b| b.0.total_cmp(&a.0));
        held
    }

    /// Drops the extras that `may_go`, one for each shard at most.
    fn take_back(&mut self, extras: &mut Vec<Extra>, may_go: impl Fn(&Self, Extra, &[Extra]) -> bool) {
        let mut changed = BTreeSet::new();
        for extra in extras.clone() {
            if may_go(self, extra, extras) && changed.insert(extra.shard) {
                let mut holders = self.other_work(extra.shard, extras);
                holders.retain(|&(node, _)| node != extra.node);
                self.share_out(extra.shard, &holders, extras);
            }
        }
    }

    /// Whether the shard's other nodes could do without `extra`. Below `floor`, no node counts as busy.
    /// Where a busy node `lacks_hosts`, it is enough that they would not be busy themselves, or have little more to do.
    fn can_spare(&self, extra: Extra, extras: &[Extra], floor: f64, lacks_hosts: bool) -> bool {
        let Some(&(_, demand)) = self.shards.get(&extra.shard) else { return false };
        let mut holders = self.other_work(extra.shard, extras);
        let with = self.level(extra.shard, &holders);
        holders.retain(|&(node, _)| node != extra.node);
        let without = self.level(extra.shard, &holders);
        let (taken, mean) = ((without - with) * holders.len() as f64, self.mean.max(floor / BUSY_TIMES));
        let is_slight = demand * f64::from(extra.per_mille) / 1e3 <= SLIGHT_SHARE_MAX * without;
        without <= CALM_TIMES * mean
            || taken <= USEFUL_SHARE_MIN * demand
            || lacks_hosts && (without <= BEARABLE_TIMES * mean || is_slight)
    }
}

impl Review<'_> {
    /// The shards that have a good part of the work of a node which has more than its share, and whose queries wait for cores.
    /// The waits of a shard's nodes are averaged. Queries go round a single slow one, so that matters once the others wait too.
    pub(super) fn overloaded_shards(&self, draft: &Draft) -> Vec<ShardId> {
        let statuses = Vec::from_iter(draft.members.keys().filter_map(|&node| self.status(node)));
        // A purge is done only when it finds no copy under way, so an overload counts from its end.
        let is_purging = statuses.iter().any(|it| it.is_purging);
        let Some(rules) = self.extra_rules.filter(|rules| !rules.is_erasing && !is_purging) else {
            return Vec::new();
        };
        let work =
            |it: &NodeStatus| it.replicas.iter().map(|held| f64::from(held.demand.recent)).sum::<f64>();
        let mean = statuses.iter().map(|it| work(it)).sum::<f64>() / statuses.len() as f64;
        let mut holders = BTreeMap::<ShardId, Vec<&NodeStatus>>::new();
        for status in statuses {
            let least = work(status) / status.replicas.len() as f64 / 2.0;
            for held in status.replicas.iter().filter(|it| f64::from(it.demand.recent) >= least) {
                holders.entry(held.shard).or_default().push(status);
            }
        }
        holders.retain(|_, nodes| {
            let waits_ms: u64 = nodes.iter().map(|it| u64::from(it.core_waits_ms)).sum();
            waits_ms >= u64::from(rules.waits_from_ms) * nodes.len() as u64
                && nodes.iter().any(|it| work(it) > rules.busy_from.max(CALM_TIMES * mean))
        });
        holders.into_keys().collect()
    }

    /// It comes after all else, which knows nothing of extras.
    pub(super) fn spread_work(&self, draft: &mut Draft, copies: &[BTreeSet<NodeId>]) {
        let recent = self.demands(draft, copies, |it| Some(it.recent));
        let lasting = self.demands(draft, copies, |it| it.lasting);
        let copyable = self.copyable(draft);
        let due = self.due_for_extras(draft, &copyable);
        for (copy, demands) in copies.iter().zip(recent.iter().zip(&lasting)) {
            let mut extras = Vec::from_iter(draft.extras.extract_if(.., |it| copy.contains(&it.node)));
            extras.retain(|extra| draft.can_have(extra) && !self.is_leaving(draft, extra.node));
            for extra in extras.iter_mut().filter(|extra| self.status(extra.node).is_some()) {
                extra.is_ready = self.sound_replica(extra.node, extra.shard).is_some();
            }
            match self.extra_rules.filter(|_| copy.len() >= NODES_MIN) {
                Some(rules) => {
                    let shards = (&copyable, &due);
                    self.spread_work_in(draft, copy, &mut extras, demands, shards, rules.busy_from);
                }
                None => extras.retain(|&extra| self.may_be_last(draft, extra)),
            }
            draft.extras.extend(extras);
        }
    }

    fn spread_work_in(
        &self,
        draft: &Draft,
        copy: &BTreeSet<NodeId>,
        extras: &mut Vec<Extra>,
        (recent, lasting): (&Demands, &Demands),
        (copyable, due): (&BTreeSet<ShardId>, &Sizes),
        floor: f64,
    ) {
        if extras.is_empty() && due.is_empty() {
            return;
        }
        let mut room = Room::of(self, draft, copy, extras);
        extras.retain(|&extra| {
            self.may_be_last(draft, extra)
                || self.keeps(draft, extra, copyable) && room.keeps(self, extra.node)
        });
        let Some(mut recent) = self.work(draft, copy, extras, recent) else { return };
        self.relieve_busy(draft, (copy, due), &mut recent, extras, &mut room, floor);
        // A copy that has been begun is finished, unless it fails.
        let may_go = |extra: Extra| {
            let has_failed = self.replica(extra.node, extra.shard).is_some_and(|it| it.problem.is_some());
            (extra.is_ready || has_failed) && !self.may_be_last(draft, extra)
        };
        // What past traffic needed gives way to a node that is still overloaded. Its hosts are free at the next review.
        if recent.has_busy_node_with(due, extras, floor) {
            let is_free =
                |&host: &NodeId| recent.nodes[&host] < recent.mean && extras.iter().all(|it| it.node != host);
            let hosts = self.hosts(draft, copy);
            let (lacks_hosts, count) = (!hosts.iter().any(is_free), extras.len());
            recent
                .take_back(extras, |work, it, all| may_go(it) && work.can_spare(it, all, floor, lacks_hosts));
            // The shard that came first may have taken more than its share of the hosts.
            if lacks_hosts && extras.len() == count && extras.iter().all(|it| it.is_ready) {
                let can_host = |node, shard| {
                    hosts.contains(&node)
                        && draft.members[&node].host() != draft.members[&recent.shards[&shard].0].host()
                        && due.get(&shard).is_some_and(|&bytes| room.clone().take(self, node, bytes))
                };
                let misplaced = recent.misplaced(extras, can_host);
                recent.take_back(extras, |_, it, _| Some(it) == misplaced && may_go(it));
            }
        } else if let Some(lasting) = self.work(draft, copy, extras, lasting) {
            let before = extras.clone();
            recent.take_back(extras, |work, it, all| {
                may_go(it)
                    && lasting.can_spare(it, &before, floor, false)
                    && work.can_spare(it, all, floor, false)
            });
        }
    }

    /// Whether `extra` has data, and its copy may have no other replica that stays. It is then the heir, and may be the last of all.
    fn may_be_last(&self, draft: &Draft, Extra { shard, node, is_ready, .. }: Extra) -> bool {
        let has_data = |node| self.replica(node, shard).filter(|it| it.state != ReplicaState::Copying);
        let is_at_home = |home: &Replica| {
            home.serving
                && draft.are_in_one_copy(home.node, node)
                && !self.is_leaving(draft, home.node)
                && has_data(home.node).is_some_and(|it| !it.is_marked)
        };
        (is_ready || has_data(node).is_some()) && !draft.shards[&shard].iter().any(is_at_home)
    }

    /// False if `extra` must give way to the work of its node, or its copy to a repair or a purge.
    fn keeps(
        &self,
        draft: &Draft,
        Extra { shard, node, is_ready, .. }: Extra,
        copyable: &BTreeSet<ShardId>,
    ) -> bool {
        let has_failed = self.replica(node, shard).is_some_and(|it| it.problem.is_some());
        let is_building = |replicas: &Vec<Replica>| replicas.iter().any(|it| it.node == node && !it.serving);
        !matches!(self.observations.get(&node), Some(Observation::Sick))
            && (!has_failed || self.can_build(draft, node, shard))
            && (is_ready || copyable.contains(&shard) && !draft.shards.values().any(is_building))
    }

    /// The shards that may be copied for extras. Purges, splits and repairs come first, and a repair has its lenders to itself.
    fn copyable(&self, draft: &Draft) -> BTreeSet<ShardId> {
        if self.extra_rules.is_none_or(|rules| rules.is_erasing) {
            return BTreeSet::new();
        }
        let is_under_repair = |replicas: &&Vec<Replica>| {
            replicas.iter().any(|it| self.is_leaving(draft, it.node)) && replicas.iter().any(|it| !it.serving)
        };
        let lenders =
            BTreeSet::from_iter(draft.shards.values().filter(is_under_repair).flatten().map(|it| it.node));
        let is_free = |shard: &ShardId| {
            draft.is_settled(*shard) && draft.shards[shard].iter().all(|it| !lenders.contains(&it.node))
        };
        draft.shards.keys().copied().filter(is_free).collect()
    }

    /// Those of the `copyable` shards that have been overloaded for as long as their copy would take.
    fn due_for_extras(&self, draft: &Draft, copyable: &BTreeSet<ShardId>) -> Sizes {
        let Some(rules) = self.extra_rules else { return Sizes::new() };
        let sized = copyable.iter().filter_map(|&shard| {
            // Any of them may lend it, merged or not.
            let lenders = draft.shards[&shard].iter().filter_map(|it| self.sound_replica(it.node, shard));
            Some((shard, lenders.map(|it| it.disk_bytes).max()?))
        });
        let is_due = |&(shard, bytes): &(ShardId, u64)| {
            let copy_time = Duration::from_secs(bytes / rules.copy_bytes_per_second.max(1));
            self.needs.has_lasted(Need::Cores(shard), copy_time)
        };
        sized.filter(is_due).collect()
    }

    /// One for each of `copies`.
    fn demands(
        &self,
        draft: &Draft,
        copies: &[BTreeSet<NodeId>],
        measure: impl Fn(Demand) -> Option<u32>,
    ) -> Vec<Demands> {
        let demand = |node, shard| {
            self.status(node)?;
            self.replica(node, shard).map_or(Some(0), |it| measure(it.demand)).map(f64::from)
        };
        let mut all = vec![Demands::new(); copies.len()];
        for (&shard, replicas) in &draft.shards {
            let extras = Vec::from_iter(draft.extras.iter().filter(|it| it.shard == shard).map(|it| it.node));
            let measured = |(index, copy): (usize, &BTreeSet<NodeId>)| {
                let home = replicas.iter().find(|it| it.serving && copy.contains(&it.node))?.node;
                let others = extras.iter().copied().filter(|node| copy.contains(node));
                let sum: Option<f64> = others.chain([home]).map(|node| demand(node, shard)).sum();
                Some((index, home, sum?))
            };
            let parts = Vec::from_iter(copies.iter().enumerate().filter_map(measured));
            let mean = parts.iter().map(|&(_, _, part)| part).sum::<f64>() / parts.len() as f64;
            parts.into_iter().for_each(|(index, home, _)| _ = all[index].insert(shard, (home, mean)));
        }
        all
    }

    fn work(
        &self,
        draft: &Draft,
        copy: &BTreeSet<NodeId>,
        extras: &[Extra],
        demands: &Demands,
    ) -> Option<Work> {
        let shards = demands.clone();
        // The mean is a guess while much of the copy is silent.
        if shards.len() * 2 <= draft.shards.len() {
            return None;
        }
        let answering = copy.iter().filter(|&&node| self.status(node).is_some());
        let nodes = BTreeMap::from_iter(answering.map(|&node| (node, 0.0)));
        let mean = shards.values().map(|(_, demand)| demand).sum::<f64>() / nodes.len() as f64;
        let (known, mut work) = (Vec::from_iter(shards.keys().copied()), Work { shards, nodes, mean });
        known.into_iter().for_each(|shard| work.count(shard, extras, 1.0));
        Some(work)
    }

    /// Shares out a shard of each busy node anew, among more nodes if those that it has are too few.
    fn relieve_busy(
        &self,
        draft: &Draft,
        (copy, due): (&BTreeSet<NodeId>, &Sizes),
        work: &mut Work,
        extras: &mut Vec<Extra>,
        room: &mut Room,
        floor: f64,
    ) {
        let mean = work.mean.max(floor / BUSY_TIMES);
        let mut busy =
            Vec::from_iter(work.nodes.keys().copied().filter(|it| work.nodes[it] > BUSY_TIMES * mean));
        busy.sort_by(|a, b| work.nodes[b].total_cmp(&work.nodes[a]));
        let hosts = self.hosts(draft, copy);
        for node in busy {
            for (part, shard) in work.held_by(node, extras) {
                let (before, mut holders) = (work.nodes[&node], work.other_work(shard, extras));
                if before <= BUSY_TIMES * mean {
                    break;
                }
                // Nodes of one machine share its cores and its network, so it lends one shard at a time, and to others.
                let is_at_home =
                    |other: NodeId| draft.members[&other].host() == draft.members[&holders[0].0].host();
                let is_lent = |it: &Extra| {
                    !it.is_ready && work.shards.get(&it.shard).is_some_and(|&(home, _)| is_at_home(home))
                };
                let may_lend = !extras.iter().any(is_lent);
                let is_free =
                    |&host: &NodeId| may_lend && !is_at_home(host) && extras.iter().all(|it| it.node != host);
                let mut free =
                    Vec::from_iter(hosts.iter().copied().filter(is_free).map(|it| (it, work.nodes[&it])));
                free.sort_by(|a, b| a.1.total_cmp(&b.1));
                let (bytes, mut room_after) = (due.get(&shard).copied(), room.clone());
                for host in free {
                    let level = work.level(shard, &holders);
                    if level <= AIM_TIMES * mean || host.1 > LEFT_SHARE_MAX * level {
                        break;
                    }
                    if bytes.is_some_and(|bytes| room_after.take(self, host.0, bytes)) {
                        holders.push(host);
                    }
                }
                if work.level(shard, &holders).max(before - part) <= LEFT_SHARE_MAX * before {
                    work.share_out(shard, &holders, extras);
                    *room = room_after;
                }
            }
        }
    }

    /// The nodes that are not busy with other things, and have at most one replica left to delete. A voter sends twice the usual messages.
    fn hosts(&self, draft: &Draft, copy: &BTreeSet<NodeId>) -> Vec<NodeId> {
        let statuses = Vec::from_iter(self.takers(draft, copy).into_iter().filter_map(|it| self.status(it)));
        let percents: usize = statuses.iter().map(|it| usize::from(it.cpu_percent)).sum();
        let percent_max =
            AIM_TIMES * percents as f64 / statuses.len() as f64 + f64::from(super::CPU_PERCENT_STEP);
        let serves = |node, shard| {
            draft.shards.get(&shard).is_some_and(|all| all.iter().any(|it| it.node == node && it.serving))
        };
        let builders =
            BTreeSet::from_iter(draft.shards.values().flatten().filter(|it| !it.serving).map(|it| it.node));
        let hosts = statuses.into_iter().filter(|status| {
            !status.voter
                && !builders.contains(&status.id)
                && !status.disk_use.is_room_wanted
                && status.core_waits_ms <= HOST_WAITS_MS_MAX
                && f64::from(status.cpu_percent) <= percent_max
                && status.replicas.iter().filter(|it| !serves(status.id, it.shard)).count() <= 1
        });
        hosts.map(|status| status.id).collect()
    }
}

/// The disks of one copy.
#[derive(Clone)]
struct Room {
    /// What it takes to copy the largest shard.
    repair_bytes: u64,
    /// How many more nodes have that much free than must.
    surplus: isize,
}

impl Room {
    fn of(review: &Review<'_>, draft: &Draft, copy: &BTreeSet<NodeId>, extras: &[Extra]) -> Self {
        let sizes = draft.shards.keys().filter_map(|&shard| review.size_bytes(draft, shard));
        let repair_bytes = bytes_to_copy(sizes.max().unwrap_or(0));
        // One that is silent may only be restarting, and one that is building an extra has less than it says.
        let free_bytes = |node| {
            let is_unbuilt = |it: &&Extra| it.node == node && review.sound_replica(node, it.shard).is_none();
            let unbuilt = extras.iter().find(is_unbuilt);
            let owed = unbuilt.filter(|it| draft.shards.contains_key(&it.shard));
            let owed = owed.and_then(|it| review.size_bytes(draft, it.shard)).unwrap_or(0);
            let free = |it: &NodeStatus| match unbuilt {
                Some(_) => it.usable_bytes_without_extras().saturating_sub(owed).min(it.usable_bytes()),
                None => it.usable_bytes(),
            };
            review.status(node).map(free)
        };
        let staying = copy.iter().filter(|&&node| !review.is_leaving(draft, node));
        let roomy = staying.filter(|&&node| free_bytes(node).is_none_or(|free| free >= repair_bytes));
        Self { repair_bytes, surplus: roomy.count() as isize - (copy.len() / RESERVE_PARTS).max(2) as isize }
    }

    fn free_share(review: &Review<'_>, node: NodeId, added_bytes: u64) -> Option<f64> {
        let status = review.status(node)?;
        let (free, held) = (status.usable_bytes(), status.replicas.iter().map(|it| it.disk_bytes).sum());
        Some(free.saturating_sub(added_bytes) as f64 / free.saturating_add(held).max(1) as f64)
    }

    /// Whether `node` may keep its extra.
    fn keeps(&self, review: &Review<'_>, node: NodeId) -> bool {
        let Some(status) = review.status(node) else { return true };
        !status.disk_use.is_room_wanted
            && Self::free_share(review, node, 0) >= Some(FREE_SHARE_MIN / 2.0)
            && (self.surplus >= 0 || status.usable_bytes() >= self.repair_bytes)
    }

    /// Sets `bytes` aside on `node`, if it can spare them.
    fn take(&mut self, review: &Review<'_>, node: NodeId, bytes: u64) -> bool {
        let free = review.status(node).map_or(0, NodeStatus::usable_bytes);
        let is_lost_to_repairs = free >= self.repair_bytes && free.saturating_sub(bytes) < self.repair_bytes;
        let surplus = self.surplus - isize::from(is_lost_to_repairs);
        let fits = surplus > 0
            && free >= bytes_to_copy(bytes)
            && Self::free_share(review, node, bytes) >= Some(FREE_SHARE_MIN);
        if fits {
            self.surplus = surplus;
        }
        fits
    }
}
