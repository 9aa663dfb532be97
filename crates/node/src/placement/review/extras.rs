//! Giving [extra replicas](Extra) to the shards of a copy's busiest nodes, and taking them back.
//!
//! A shard's demand is the sum over its replicas in all copies, which does not depend on how it is shared out. So the
//! review can say what each node will have to do, and never waits to see what its last change did. Each copy is planned
//! for an equal part of it. By its own, the copy that takes the others' overflow would get their extras too, and losing
//! its zone would leave the busiest shard with none.
//!
//! A node holds one extra at most, and extras always leave room for repairs.

use std::collections::{BTreeMap, BTreeSet};

use hexad_model::{Extra, NodeId, Replica, ShardId};

use super::{Draft, Observation, Review};
use crate::Demand;
use crate::replicas::room::bytes_to_copy;

/// A smaller copy has nobody idle, and is better doubled.
const NODES_MIN: usize = 4;
/// A node is relieved once its replicas have this many times the mean work of its copy's nodes.
const BUSY_TIMES: f64 = 1.45;
/// Extras are added until it would have this many times.
const AIM_TIMES: f64 = 1.3;
/// One goes if its shard's other nodes would then have no more than this many times.
const CALM_TIMES: f64 = 1.1;
/// A change must leave the busy node with no more than this share of its work.
const LEFT_SHARE_MAX: f64 = 0.93;
/// An extra that would get less of its shard's work is of no use.
const USEFUL_SHARE_MIN: f64 = 0.01;
/// An extra is built where this share of the node's room stays free, and goes when half of that is left.
const FREE_SHARE_MIN: f64 = 0.25;
/// One in so many of a copy's nodes, and at least two, keep room for its largest shard.
const RESERVE_PARTS: usize = 10;

/// For each shard whose nodes in one copy have all answered, the one that serves it, and that copy's part of its demand.
type Demands = BTreeMap<ShardId, (NodeId, f64)>;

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

    fn is_even(&self, floor: f64) -> bool {
        self.nodes.values().all(|&work| work <= floor.max(BUSY_TIMES * self.mean))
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
        let is_slight = demand * f64::from(extra.per_mille) / 1e3 <= (1.0 - LEFT_SHARE_MAX) * without;
        without <= CALM_TIMES * mean
            || taken <= USEFUL_SHARE_MIN * demand
            || lacks_hosts && (without <= BUSY_TIMES * mean || is_slight)
    }
}

impl Review<'_> {
    /// It comes after all else, which knows nothing of extras.
    pub(super) fn spread_work(&self, draft: &mut Draft, copies: &[BTreeSet<NodeId>]) {
        if self.busy_from.is_none() {
            return draft.extras.clear();
        }
        let recent = self.demands(draft, copies, |it| Some(it.recent));
        let lasting = self.demands(draft, copies, |it| it.lasting);
        for (copy, demands) in copies.iter().zip(recent.iter().zip(&lasting)) {
            self.spread_work_in(draft, copy, demands);
        }
    }

    fn spread_work_in(
        &self,
        draft: &mut Draft,
        copy: &BTreeSet<NodeId>,
        (recent, lasting): (&Demands, &Demands),
    ) {
        let mut extras = Vec::from_iter(draft.extras.extract_if(.., |it| copy.contains(&it.node)));
        let Some(floor) = self.busy_from.filter(|_| copy.len() >= NODES_MIN) else { return };
        let is_even = |work: Work| work.is_even(floor);
        if extras.is_empty() && self.work(draft, copy, &[], recent).is_none_or(is_even) {
            return;
        }
        let mut room = Room::of(self, draft, copy, &extras);
        extras.retain_mut(|extra| self.keeps(draft, extra) && room.keeps(self, extra.node));
        if let Some(mut recent) = self.work(draft, copy, &extras, recent) {
            self.relieve_busy(draft, copy, &mut recent, &mut extras, &mut room, floor);
            // What past traffic needed gives way to a node that is still busy. Its hosts are free at the next review.
            if !recent.is_even(floor) {
                let is_free = |&host: &NodeId| {
                    recent.nodes[&host] < recent.mean && extras.iter().all(|it| it.node != host)
                };
                let lacks_hosts = !self.hosts(draft, copy).iter().any(is_free);
                recent.take_back(&mut extras, |work, it, all| work.can_spare(it, all, floor, lacks_hosts));
            } else if let Some(lasting) = self.work(draft, copy, &extras, lasting) {
                let before = extras.clone();
                recent.take_back(&mut extras, |work, it, all| {
                    lasting.can_spare(it, &before, floor, false) && work.can_spare(it, all, floor, false)
                });
            }
        }
        draft.extras.extend(extras);
    }

    /// Notes whether `extra` is ready. It goes if its node does, or if its copy would hold up a repair.
    fn keeps(&self, draft: &Draft, extra: &mut Extra) -> bool {
        let Extra { shard, node, .. } = *extra;
        if !draft.can_have(extra) {
            return false;
        }
        if let Some(status) = self.status(node) {
            extra.is_ready = self.sound_replica(node, shard).is_some();
            if status.replicas.iter().any(|it| it.shard == shard && it.problem.is_some())
                && !self.can_build(draft, node, shard)
            {
                return false;
            }
        }
        let is_building = |replicas: &Vec<Replica>| replicas.iter().any(|it| it.node == node && !it.serving);
        !self.is_leaving(draft, node)
            && !matches!(self.observations.get(&node), Some(Observation::Sick))
            && (extra.is_ready || draft.is_settled(shard) && !draft.shards.values().any(is_building))
    }

    /// One for each of `copies`.
    fn demands(
        &self,
        draft: &Draft,
        copies: &[BTreeSet<NodeId>],
        measure: impl Fn(Demand) -> Option<u32>,
    ) -> Vec<Demands> {
        let demand = |node, shard| {
            let held = self.status(node)?.replicas.iter().find(|it| it.shard == shard);
            held.map_or(Some(0), |it| measure(it.demand)).map(f64::from)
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
        copy: &BTreeSet<NodeId>,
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
            let part_of = |&shard: &ShardId| {
                Some((work.parts(shard, extras).into_iter().find(|&(it, _)| it == node)?.1, shard))
            };
            let mut held = Vec::from_iter(work.shards.keys().filter_map(part_of));
            held.sort_by(|a, b| b.0.total_cmp(&a.0));
            for (part, shard) in held {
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
                let (bytes, mut room_after) = (self.bytes_to_spread(draft, shard), room.clone());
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
                && f64::from(status.cpu_percent) <= percent_max
                && status.replicas.iter().filter(|it| !serves(status.id, it.shard)).count() <= 1
        });
        hosts.map(|status| status.id).collect()
    }

    /// The size of `shard`, if an extra may be copied now. Repairs and splits come first.
    fn bytes_to_spread(&self, draft: &Draft, shard: ShardId) -> Option<u64> {
        let is_free =
            draft.is_settled(shard) && draft.shards[&shard].iter().all(|it| !self.is_leaving(draft, it.node));
        self.size_bytes(draft, shard).filter(|_| is_free)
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
            review.status(node).map(|status| status.usable_bytes().saturating_sub(owed))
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
        Self::free_share(review, node, 0).is_none_or(|share| {
            share >= FREE_SHARE_MIN / 2.0 && (self.surplus >= 0 || review.room(node) >= self.repair_bytes)
        })
    }

    /// Sets `bytes` aside on `node`, if it can spare them.
    fn take(&mut self, review: &Review<'_>, node: NodeId, bytes: u64) -> bool {
        let free = review.room(node);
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
