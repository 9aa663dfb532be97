//! The next placement, as a pure function of this one and of what the nodes say about themselves.
//!
//! Every change has two steps, so that a shard never has fewer serving replicas than before. A *move* adds a
//! replica that does not serve, and later swaps it for its copy's old one. A *split* has every replica build
//! both halves, and later swaps them for the whole. A new leader picks up whatever the placement says is
//! under way. Only the age of [needs](needs) is remembered between reviews, and a new leader counts that afresh.

mod copies;
mod crowding;
mod extras;
mod needs;
mod parts;
mod stalls;
mod votes;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use hexad_model::{Commit, CopyCount, NodeId, Placement, Replica, ShardId};

pub use self::extras::ExtraRules;
pub use self::needs::Needs;
pub use self::stalls::StalledRepair;
use super::draft::{Draft, ZONES_WANTED};
use crate::replicas::room::{bytes_to_copy, bytes_to_rewrite};
use crate::{NodeStatus, ReplicaState, ReplicaStatus};

/// The most shards that are being split at once, as a share of all: a split rewrites all of its shard.
const SPLITTING_SHARE_MAX: f64 = 0.25;
/// Nodes whose use of their cores differs by less are taken to be as busy.
const CPU_PERCENT_STEP: u8 = 4;

/// What the leader knows of one member.
#[derive(Debug, Clone)]
pub enum Observation {
    Answered(NodeStatus),
    /// It did not answer, but may only be restarting. Or its disk has just begun to block or fail.
    Silent,
    /// Its disk has been blocking or failing for a while.
    Sick,
    /// It has been unable to write for `dead_after`. It is replaced as a dead node is, but can still be copied from.
    Full(NodeStatus),
    Dead,
}

/// What a new replica is for. Replicas share their sources' bandwidth, so those for durability are built first.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Purpose {
    /// Its zone has no other.
    Durability,
    /// Another copy in its zone has the shard.
    Throughput,
}

pub struct Review<'a> {
    /// A member that is missing counts as silent.
    pub observations: &'a BTreeMap<NodeId, Observation>,
    pub founders: &'a BTreeSet<NodeId>,
    /// The retiring nodes that hold no replica and no vote, and whose folders no recovery could need.
    pub free_to_leave: &'a [NodeId],
    pub voters_max: usize,
    pub shard_bytes_max: u64,
    pub has_bands: bool,
    /// The commit that halves must have applied to take over. `None` while a hub spreads or a load is open.
    pub splits_from: Option<Commit>,
    /// `None` if there are to be no extra replicas.
    pub extra_rules: Option<ExtraRules>,
    /// As of the last review.
    pub needs: &'a Needs,
    /// For how long room must have been short before a shard is split or moved for it.
    pub shortage_time: Duration,
}

impl Review<'_> {
    /// The placement with its replicas and members changed, but not its voters. `None` if there is nothing to do now.
    pub fn next_replicas(&self, placement: &Placement) -> Option<Placement> {
        let mut draft = Draft::of(placement);
        self.note_given_up(&mut draft);
        for zone in draft.zones() {
            self.regroup(&mut draft, &zone);
        }
        self.finish_moves(&mut draft);
        self.drop_surplus_replicas(&mut draft);
        self.drop_leaving_zones(&mut draft);
        self.finish_splits(&mut draft);
        let have_splits_ended = draft.splitting.is_empty() && !placement.splitting.is_empty();
        let copies = draft.nodes_by_copy();
        for purpose in [Purpose::Durability, Purpose::Throughput] {
            for copy in &copies {
                self.restore_replicas(&mut draft, copy, purpose);
            }
        }
        self.split_for_room(&mut draft);
        for copy in &copies {
            self.balance(&mut draft, copy);
        }
        self.split_large_shards(&mut draft);
        // No load or backup opens during a split, so they get the time until the next review.
        if have_splits_ended {
            draft.splitting.clear();
        }
        self.spread_work(&mut draft, &copies);
        self.remove_drained(&mut draft, placement);
        Some(draft.finish()).filter(|next| next != placement)
    }

    /// The placement with one vote changed. `None` if there is none to change now.
    pub fn next_voters(&self, placement: &Placement) -> Option<Placement> {
        let mut draft = Draft::of(placement);
        self.change_a_voter(&mut draft);
        Some(draft.finish()).filter(|next| next != placement)
    }

    /// Whether no vote changes now, and none will merely because a voter or one of `heirs` finishes starting.
    pub fn do_voters_stay(&self, placement: &Placement, heirs: &[NodeId]) -> bool {
        let is_starting = |node, voter| self.status(node).is_some_and(|it| !it.can_vote || it.voter != voter);
        !placement.voters().any(|voter| is_starting(voter.id, true))
            && !heirs.iter().any(|&heir| is_starting(heir, false))
            && self.next_voters(placement).is_none()
    }

    fn is_dead(&self, node: NodeId) -> bool {
        matches!(self.observations.get(&node), Some(Observation::Dead | Observation::Full(_)))
    }

    fn is_leaving(&self, draft: &Draft, node: NodeId) -> bool {
        self.is_dead(node) || draft.draining.contains(&node)
    }

    /// What the node has said of itself, if it has answered.
    fn status(&self, node: NodeId) -> Option<&NodeStatus> {
        match self.observations.get(&node) {
            Some(Observation::Answered(status)) => Some(status),
            _ => None,
        }
    }

    fn is_ready(&self, node: NodeId) -> bool {
        self.status(node).is_some_and(|status| status.is_current)
    }

    /// The node's replica of `shard`, if it is up to date and in good order, and the log knows that.
    fn sound_replica(&self, node: NodeId, shard: ShardId) -> Option<&ReplicaStatus> {
        self.replica(node, shard).filter(|replica| {
            replica.state == ReplicaState::Current && !replica.is_marked && replica.problem.is_none()
        })
    }

    /// The size of the shard's smallest sound replica, which is the one that has been compacted best. Without one,
    /// that of a full node's: a shard's replicas grow alike, so they may all be on full disks.
    fn size_bytes(&self, draft: &Draft, shard: ShardId) -> Option<u64> {
        let serving = || draft.shards[&shard].iter().filter(|replica| replica.serving);
        let sound = serving().filter_map(|replica| self.sound_replica(replica.node, shard));
        let on_full_disks = serving().filter_map(|replica| self.replica_on_full_disk(replica.node, shard));
        sound.map(|it| it.disk_bytes).min().or_else(|| on_full_disks.map(|it| it.disk_bytes).min())
    }

    /// The replica of `shard` on a node that cannot write, if it is up to date in memory. It lends what it last
    /// flushed, and the log has the rest.
    fn replica_on_full_disk(&self, node: NodeId, shard: ShardId) -> Option<&ReplicaStatus> {
        let (Observation::Answered(status) | Observation::Full(status)) = self.observations.get(&node)?
        else {
            return None;
        };
        let is_current = |it: &&ReplicaStatus| it.state == ReplicaState::Current && !it.is_marked;
        status
            .replicas
            .iter()
            .find(|it| it.shard == shard)
            .filter(is_current)
            .filter(|_| status.cannot_write())
    }

    /// Whether there is a source to build `shard` from, and `node` has room to build it and for it to grow.
    fn can_build(&self, draft: &Draft, node: NodeId, shard: ShardId) -> bool {
        let room = self.room(node);
        self.size_bytes(draft, shard).is_some_and(|bytes| room > 0 && room / 2 >= bytes)
    }

    /// As [`Review::can_build`], but the disk may then be crowded.
    fn can_copy(&self, draft: &Draft, node: NodeId, shard: ShardId) -> bool {
        let room = self.room(node);
        self.size_bytes(draft, shard).is_some_and(|bytes| room > 0 && room >= bytes_to_copy(bytes))
    }

    /// Whether `node` has room to split its replica of `shard`.
    fn can_split(&self, draft: &Draft, node: NodeId, shard: ShardId) -> bool {
        let mut held = self.status(node).into_iter().flat_map(|status| &status.replicas);
        let is_in_place = !held.any(|it| it.shard != shard && it.shard.covers(shard));
        let room = self.room(node);
        self.size_bytes(draft, shard)
            .is_some_and(|bytes| room > 0 && room >= bytes_to_rewrite(bytes, is_in_place))
    }

    /// With bands, the nodes that hold least may be asked most.
    fn busyness(&self, node: NodeId) -> u8 {
        self.status(node).map_or(0, |status| status.cpu_percent / CPU_PERCENT_STEP)
    }

    /// What `node` can give to a lasting replica now. It may hold a change back, but only [`Review::room_at_rest`] may call for one.
    fn room(&self, node: NodeId) -> u64 {
        self.status(node).map_or(0, NodeStatus::usable_bytes_without_extras)
    }

    /// What `node` will have free once its copies, merges and deletions have ended.
    fn room_at_rest(&self, node: NodeId) -> u64 {
        self.status(node).map_or(0, NodeStatus::usable_bytes_at_rest)
    }

    fn replica(&self, node: NodeId, shard: ShardId) -> Option<&ReplicaStatus> {
        self.status(node)?.replicas.iter().find(|replica| replica.shard == shard)
    }

    /// Whether `node` has failed to build `shard` or a half of it, and has too little room to try again, or has tried
    /// in vain for a while.
    fn is_stuck(&self, draft: &Draft, node: NodeId, shard: ShardId) -> bool {
        let mut replicas = self.status(node).into_iter().flat_map(|status| &status.replicas);
        let has_room = if draft.splitting.contains(&shard) { Self::can_split } else { Self::can_build };
        replicas.any(|replica| shard.covers(replica.shard) && replica.problem.is_some())
            && !has_room(self, draft, node, shard)
    }

    /// The members of `copy` that can take on more work.
    fn takers(&self, draft: &Draft, copy: &BTreeSet<NodeId>) -> Vec<NodeId> {
        copy.iter().copied().filter(|&node| self.is_ready(node) && !draft.draining.contains(&node)).collect()
    }

    /// A start of the whole cluster waits for every member that is not given up. This comes before any change of a
    /// vote, so no start waits for a node that has been replaced, and no node that is given up gets a vote.
    fn note_given_up(&self, draft: &mut Draft) {
        draft.given_up.retain(|&node| self.status(node).is_none());
        draft.given_up.extend(draft.members.keys().filter(|&&node| self.is_dead(node)));
    }

    fn finish_moves(&self, draft: &mut Draft) {
        for (shard, replicas) in draft.shards.clone() {
            let mut next = replicas.clone();
            for builder in replicas.iter().filter(|replica| !replica.serving).map(|replica| replica.node) {
                if self.is_leaving(draft, builder) || self.is_stuck(draft, builder, shard) {
                    next.retain(|replica| replica.node != builder);
                } else if self.sound_replica(builder, shard).is_some()
                    // Two copies that were joined may each have had a builder, and the first has displaced the other.
                    && next.iter().any(|replica| replica.node == builder)
                {
                    next.retain(|it| it.node == builder || !draft.are_in_one_copy(it.node, builder));
                    next.iter_mut().for_each(|replica| replica.serving |= replica.node == builder);
                }
            }
            draft.shards.insert(shard, next);
        }
    }

    /// Whether one zone alone is staying, and has yet to read through its replica of a shard that the others hold too.
    /// Damage that it found after they had left could not be repaired.
    fn awaits_checks(&self, draft: &Draft) -> bool {
        let zones = draft.staying_zones();
        let is_staying = |replica: &Replica| zones.contains(draft.zone_of(replica.node));
        let is_awaited = |(&shard, replicas): (&ShardId, &Vec<Replica>)| {
            let serving = replicas.iter().filter(|it| it.serving && is_staying(it));
            let mut held = serving.filter_map(|it| self.status(it.node)).flat_map(|it| &it.replicas);
            !replicas.iter().all(is_staying) && !held.any(|it| it.shard == shard && it.is_checked)
        };
        zones.len() == 1 && draft.shards.iter().any(is_awaited)
    }

    /// Gives up the replicas of zones whose nodes are all draining, since nobody can take them over. They go all at
    /// once: a zone that lacks one shard counts for no write, and those that stay may not be whole yet.
    fn drop_leaving_zones(&self, draft: &mut Draft) {
        let zones = draft.staying_zones();
        let is_staying = |node| zones.contains(draft.zone_of(node));
        // Until the last of them has left, a write needs one of them beside the only zone that stays.
        if zones.len() == 1 && draft.members.values().any(|it| it.voter && !is_staying(it.id)) {
            return;
        }
        if self.awaits_checks(draft) {
            return;
        }
        let mut kept = BTreeMap::new();
        for (&shard, replicas) in &draft.shards {
            let (staying, leaving): (Vec<Replica>, Vec<Replica>) =
                replicas.iter().partition(|replica| is_staying(replica.node));
            let is_sound =
                |replica: &&Replica| replica.serving && self.sound_replica(replica.node, shard).is_some();
            // A copy that works is kept while it makes up the three. One that does not is kept only while it
            // might be the second.
            let wanted = if leaving.iter().any(|it| is_sound(&it)) { ZONES_WANTED } else { ZONES_WANTED - 1 };
            let sound_zones = draft.zones_of(staying.iter().filter(is_sound)).len();
            if !leaving.is_empty() && sound_zones < wanted.min(zones.len()).max(1) {
                return;
            }
            kept.insert(shard, staying);
        }
        draft.shards = kept;
    }

    /// The replicas that take part in a split of `shard`. If three zones answer, it goes on without those that do not, whose
    /// zones build the halves when they are back. Nor does it wait for a dead node whose zone needs the split in order to replace it.
    fn splitters(&self, draft: &Draft, shard: ShardId) -> Vec<Replica> {
        let all = &draft.shards[&shard];
        let answering = draft.zones_of(all.iter().filter(|it| self.status(it.node).is_some()));
        let takes_part =
            |it: &&Replica| answering.len() < ZONES_WANTED || answering.contains(draft.zone_of(it.node));
        let is_awaited = |it: &&Replica| {
            !self.is_dead(it.node) || !self.fits_only_in_parts(draft, shard, draft.zone_of(it.node))
        };
        let splitters = Vec::from_iter(all.iter().filter(takes_part).filter(is_awaited).copied());
        // The dead node may yet return with the only second copy, so it is not struck off for one zone's sake.
        if draft.zones_of(&splitters).len() < 2 { all.clone() } else { splitters }
    }

    /// No split ends while a load is open, and a dump keeps one open for as long as its reader likes.
    fn would_hold_up_a_retirement(&self, draft: &Draft, shard: ShardId) -> bool {
        self.splits_from.is_none() && draft.shards[&shard].iter().any(|it| draft.draining.contains(&it.node))
    }

    fn finish_splits(&self, draft: &mut Draft) {
        for shard in draft.splitting.clone() {
            let replicas = self.splitters(draft, shard);
            let halves = shard.halves().expect("only a shard with halves is marked as splitting");
            // A half that is short of the last load's commit would find that it cannot apply it.
            let is_built = |node, half| {
                self.sound_replica(node, half)
                    .zip(self.splits_from)
                    .is_some_and(|(half, from)| half.applied >= from)
            };
            let has_halves = |node| halves.iter().all(|&half| is_built(node, half));
            let is_sick = |node| matches!(self.observations.get(&node), Some(Observation::Sick));
            let is_hopeless = |node| self.is_dead(node) || is_sick(node) || self.is_stuck(draft, node, shard);
            if is_in_every_zone(draft, &replicas, has_halves) {
                // Loads wait for a split, so it does not wait for a zone's slower copies. They serve when they can.
                let replicas: Vec<Replica> =
                    replicas.iter().map(|it| Replica { serving: has_halves(it.node), ..*it }).collect();
                draft.splitting.remove(&shard);
                draft.shards.remove(&shard);
                draft.shards.extend(halves.map(|half| (half, replicas.clone())));
            } else if !is_in_every_zone(draft, &replicas, |node| !is_hopeless(node))
                || self.would_hold_up_a_retirement(draft, shard)
            {
                // Redundancy comes first, and a splitting shard does not move.
                draft.splitting.remove(&shard);
            }
        }
    }

    /// Starts to build the replicas that `copy` lacks, or is about to. A node builds one at a time.
    fn restore_replicas(&self, draft: &mut Draft, copy: &BTreeSet<NodeId>, purpose: Purpose) {
        let holdings = draft.holdings();
        let building: BTreeSet<NodeId> = draft
            .shards
            .values()
            .flatten()
            .filter(|replica| !replica.serving)
            .map(|replica| replica.node)
            .collect();
        let takers = self.takers(draft, copy);
        let Some(zone) = takers.first().map(|&node| draft.zone_of(node).to_owned()) else { return };
        let mut idle = takers.clone();
        idle.retain(|node| !building.contains(node));
        idle.sort_by_key(|node| buckets(&holdings[node]));
        // Fewer are all made in one round, once each zone has its first.
        let has_many_copies = draft.nodes_by_copy().len() > 2 * draft.zones().len();

        // Or an heir could be given another shard first.
        let mut shards = Vec::from_iter(draft.shards.clone());
        shards.sort_by_key(|&(shard, _)| {
            !draft.extras.iter().any(|it| it.shard == shard && copy.contains(&it.node))
        });
        for (shard, replicas) in shards {
            let staying = || replicas.iter().filter(|replica| !self.is_leaving(draft, replica.node));
            if staying().any(|replica| copy.contains(&replica.node)) || draft.splitting.contains(&shard) {
                continue;
            }
            let zones = draft.zones_of(staying());
            let is_due = match purpose {
                Purpose::Durability => !zones.contains(zone.as_str()),
                Purpose::Throughput => {
                    let serving = || staying().filter(|it| it.serving);
                    let lenders = serving().filter(|it| self.sound_replica(it.node, shard).is_some());
                    let has_idle_lender =
                        has_many_copies && lenders.count() > staying().filter(|it| !it.serving).count();
                    zones.contains(zone.as_str()) && (draft.zones_of(serving()) == zones || has_idle_lender)
                }
            };
            if !is_due {
                continue;
            }
            // An extra has nothing to copy.
            let has_extra = |&node: &NodeId| {
                draft.extras.iter().any(|it| (it.shard, it.node) == (shard, node))
                    && self.sound_replica(node, shard).is_some()
            };
            if let Some(position) = idle.iter().position(has_extra) {
                draft.start_building(shard, idle.remove(position));
                continue;
            }
            // A node that is far fuller than its neighbours waits for one of them, rather than take yet more.
            let able = takers.iter().filter(|&&node| self.can_take(draft, &holdings, node, shard));
            let position = match able.map(|node| buckets(&holdings[node])).min() {
                Some(lightest) => (0..idle.len())
                    .filter(|&it| buckets(&holdings[&idle[it]]) < lightest + buckets(&[shard]))
                    .filter(|&it| self.can_take(draft, &holdings, idle[it], shard))
                    .min_by_key(|&it| self.busyness(idle[it])),
                // A zone that lacks a shard counts for no write, which is worse than a crowded disk.
                None if purpose == Purpose::Durability => (0..idle.len())
                    .max_by_key(|&position| self.room(idle[position]))
                    .filter(|&position| self.can_copy(draft, idle[position], shard)),
                None => None,
            };
            if let Some(position) = position {
                draft.start_building(shard, idle.remove(position));
            }
        }
    }

    /// Moves shards from a copy's fullest nodes to its emptiest, if nothing else is going on in it.
    fn balance(&self, draft: &mut Draft, copy: &BTreeSet<NodeId>) {
        let is_busy = draft.shards.values().flatten().any(|replica| {
            copy.contains(&replica.node) && (!replica.serving || self.is_leaving(draft, replica.node))
        });
        if is_busy {
            return;
        }
        let holdings = draft.holdings();
        let mut nodes = self.takers(draft, copy);
        if self.has_bands && self.relieve_crowded(draft, &nodes, &holdings) {
            return;
        }
        nodes.sort_by_key(|node| buckets(&holdings[node]));
        for (&light, &heavy) in nodes.iter().zip(nodes.iter().rev()).take(nodes.len() / 2) {
            let gap = buckets(&holdings[&heavy]) - buckets(&holdings[&light]);
            let settled = || holdings[&heavy].iter().copied().filter(|&shard| draft.is_settled(shard));
            // A move must narrow the gap by enough to be worth its copy.
            let movable = settled()
                // After two copies were joined, both nodes may hold it.
                .filter(|shard| !holdings[&light].contains(shard))
                .filter(|&shard| buckets(&[shard]) * 5 <= gap * 4 && self.can_build(draft, light, shard))
                .filter(|&shard| self.stays_roomy(draft, &holdings, light, shard))
                .min_by_key(|&shard| (buckets(&[shard]) * 2).abs_diff(gap));
            if let Some(shard) = movable {
                draft.start_building(shard, light);
            } else if holdings[&light].is_empty()
                && !self.founders.contains(&light)
                && draft.copies.wanted != CopyCount::Auto
            {
                // A newcomer, and too few shards to go round. A founder may have been left idle on purpose. Shards are
                // never merged, so one is split only if it is all that its node has, and a half would fit.
                let room = self.room(light);
                if let [shard] = holdings[&heavy][..]
                    && self.size_bytes(draft, shard).is_some_and(|bytes| room >= bytes)
                {
                    self.start_split(draft, shard);
                }
            }
        }
    }

    /// The operator is told that the folder of a node that has left can be deleted, so it leaves only when that is true.
    fn remove_drained(&self, draft: &mut Draft, placement: &Placement) {
        for node in self.free_to_leave.iter().filter(|node| placement.draining.contains(node)) {
            draft.members.remove(node);
            draft.draining.remove(node);
        }
    }

    fn split_large_shards(&self, draft: &mut Draft) {
        for shard in draft.shards.keys().copied().collect::<Vec<_>>() {
            if self.size_bytes(draft, shard).is_some_and(|bytes| bytes > self.shard_bytes_max) {
                self.start_split(draft, shard);
            }
        }
    }

    fn start_split(&self, draft: &mut Draft, shard: ShardId) {
        let is_few = (draft.splitting.len() as f64) < draft.shards.len() as f64 * SPLITTING_SHARE_MAX;
        let is_sound = is_in_every_zone(draft, &self.splitters(draft, shard), |node| {
            self.sound_replica(node, shard).is_some() && self.can_split(draft, node, shard)
        });
        let is_free = draft.is_settled(shard) && !self.would_hold_up_a_retirement(draft, shard);
        if is_few && is_sound && is_free && shard.halves().is_some() {
            draft.splitting.insert(shard);
        }
    }
}

/// Whether each zone that has any of `replicas` has one on a node for which `holds` is true.
fn is_in_every_zone(draft: &Draft, replicas: &[Replica], holds: impl Fn(NodeId) -> bool) -> bool {
    draft.zones_of(replicas.iter().filter(|replica| holds(replica.node))) == draft.zones_of(replicas)
}

fn buckets(shards: &[ShardId]) -> usize {
    shards.iter().map(|shard| usize::from(shard.end - shard.start)).sum()
}

#[cfg(test)]
mod tests;
