//! Which shards each zone could recover.
//!
//! An entry of the log is of no use without the data before it. So a zone *has* a shard only if it has a serving replica
//! that has synced the zone's *base*, and has the files of every bulk load since. Any log that reaches back to the base
//! then brings that replica up to date. A zone that has every shard is *whole*.
//!
//! Among hundreds of machines no zone may be whole. So from format 14 on, writes and loads need only two zones for each
//! shard. Whatever gives data up still waits for two whole zones: see journal/zones-for-each-shard.md.
//!
//! A replica that may lack something is *marked*: when it is added, when it misses a load's files, when it loses its
//! store, and when its node starts, since a disk may come back old. Its node has the mark cleared once the replica
//! has applied the entry that set it, and has synced the base. A replica that only lags or is silent is not marked,
//! because its disk still has the base. That ends when its node is given up, or another is built in its place.
//!
//! Marks are on replicas and not on zones: two copies that each missed another file do not make their zone whole.

use std::collections::{BTreeMap, BTreeSet};

use hexad_model::{Commit, Format, Layout, NodeId, Placement, Shard, ShardId};
use serde::{Deserialize, Serialize};

use crate::loads::Staged;

/// A message names at most this many of the shards that a zone lacks.
const SHARDS_NAMED_MAX: usize = 4;

/// Tells the stores of one replica apart. It is random, and new whenever a store is opened.
pub type StoreId = u64;

/// What the log knows of every member's replicas. A new cluster has no marks.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Zones {
    nodes: BTreeMap<NodeId, NodeRecord>,
    zones: BTreeMap<String, Zone>,
}

/// What the log knows of one member.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct NodeRecord {
    /// The process that reported last.
    pub process_id: Option<u32>,
    /// When it last gave up a replica or its vote.
    pub released_at: Commit,
    /// All that are assigned to it, with those that it is building and the halves of its splitting shards.
    #[serde(with = "hexad_stored::pairs")]
    pub replicas: BTreeMap<ShardId, ReplicaRecord>,
}

/// What the log knows of one replica.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ReplicaRecord {
    pub condition: Condition,
    /// When it was added, or its node last started. What it said of its files before that is void.
    since: Commit,
}

/// Whether a replica counts towards its zone being whole.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Condition {
    /// It may lack something, until it has applied this commit.
    Marked(Commit),
    /// This store lacks nothing.
    Sound(StoreId),
}

/// What the log knows of one zone.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Zone {
    /// Every replica here that has no mark has synced this commit. Its nodes discard nothing that is later.
    pub base: Commit,
    /// When a mark was last cleared. A copied store cannot be read before its checkpoint, so a log that is to go with
    /// it must reach this far.
    pub cleared_at: Commit,
    /// When it last lost a shard. In format 13, only the first one counts.
    pub broken_at: Commit,
    /// The shards that it lacks, in order, or in format 13 the first few. It follows from the marks, and is kept since
    /// every write asks.
    lacks: Vec<ShardId>,
}

/// What a leader has concluded from the nodes' reports.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum ZoneChange {
    /// A new process runs the node. All its replicas are marked.
    Started {
        node: NodeId,
        process_id: u32,
    },
    Marked {
        node: NodeId,
        shard: ShardId,
    },
    Cleared {
        node: NodeId,
        shard: ShardId,
        store: StoreId,
    },
    Base {
        zone: String,
        commit: Commit,
    },
}

impl Zone {
    /// What every zone counts as in a log that runs without replicas.
    pub const WHOLE: &Self = &Self { base: 0, cleared_at: 0, broken_at: 0, lacks: Vec::new() };

    pub fn is_whole(&self) -> bool {
        self.lacks.is_empty()
    }

    fn has(&self, shard: ShardId) -> bool {
        self.lacks.binary_search(&shard).is_err()
    }

    /// The rest of a sentence about a zone that is not whole.
    pub fn describe_lack(&self) -> String {
        let named: Vec<String> = self.lacks.iter().take(SHARDS_NAMED_MAX).map(ShardId::to_string).collect();
        let more = if self.lacks.len() > SHARDS_NAMED_MAX { " and others" } else { "" };
        format!("has no complete replica of shard {}{more}", named.join(", "))
    }
}

/// How many zones must be able to recover a write before it is acknowledged, or none if the cluster keeps one copy.
pub(crate) fn zones_needed(placement: &Placement) -> usize {
    if placement.is_one_zone() { 0 } else { 2 }
}

/// Whether the cluster counts zones for each shard. A voter of an earlier format would judge a load differently.
fn counts_by_shard(format: Format) -> bool {
    format >= Format::V14
}

/// Whether each shard is in as many of `zones` as are [needed](zones_needed).
pub(crate) fn are_enough(zones: &[&Zone], layout: &Layout) -> bool {
    let needed = zones_needed(&layout.placement);
    if zones.iter().filter(|zone| zone.is_whole()).count() >= needed {
        return true;
    }
    let is_covered = |&shard: &ShardId| zones.iter().filter(|zone| zone.has(shard)).count() >= needed;
    counts_by_shard(layout.format)
        && zones.len() >= needed
        && zones.iter().flat_map(|zone| &zone.lacks).all(is_covered)
}

impl Zones {
    /// An empty store lacks nothing at the founding, so no replica is marked.
    pub fn founding(placement: &Placement) -> Self {
        let mut zones = Self::default();
        zones.assign(placement, ReplicaRecord { condition: Condition::Sound(0), since: 0 });
        zones.review(placement, Format::NEWEST, 0);
        zones
    }

    pub fn node(&self, node: NodeId) -> Option<&NodeRecord> {
        self.nodes.get(&node)
    }

    pub fn zone(&self, name: &str) -> Option<&Zone> {
        self.zones.get(name)
    }

    /// Every zone that has a member, by name.
    pub fn iter(&self) -> impl Iterator<Item = (&str, &Zone)> {
        self.zones.iter().map(|(name, zone)| (name.as_str(), zone))
    }

    /// Follows a change of the placement or the format, and marks the replicas that it adds.
    pub fn follow(&mut self, commit: Commit, old: &Placement, layout: &Layout) {
        let new = &layout.placement;
        self.assign(new, ReplicaRecord { condition: Condition::Marked(commit), since: commit });
        for member in new.members().iter().filter(|it| !it.voter) {
            if old.member(member.id).is_some_and(|before| before.voter) {
                self.nodes.entry(member.id).or_default().released_at = commit;
            }
        }
        self.review(new, layout.format, commit);
    }

    /// Makes the records match `placement`. A replica that had none gets `added`.
    fn assign(&mut self, placement: &Placement, added: ReplicaRecord) {
        let mut assigned: BTreeMap<NodeId, BTreeSet<ShardId>> = BTreeMap::new();
        for shard in placement.shards() {
            let halves = shard.id.halves().filter(|_| placement.splitting.contains(&shard.id));
            for replica in &shard.replicas {
                assigned
                    .entry(replica.node)
                    .or_default()
                    .extend(halves.into_iter().flatten().chain([shard.id]));
            }
        }
        self.nodes.retain(|&node, _| placement.member(node).is_some());
        for member in placement.members() {
            let record = self.nodes.entry(member.id).or_default();
            let shards = assigned.remove(&member.id).unwrap_or_default();
            if record.replicas.extract_if(.., |shard, _| !shards.contains(shard)).count() > 0 {
                record.released_at = added.since;
            }
            shards.into_iter().for_each(|shard| _ = record.replicas.entry(shard).or_insert(added));
        }
    }

    /// Applies the `changes` of one entry.
    pub fn apply(&mut self, commit: Commit, layout: &Layout, changes: &[ZoneChange]) {
        let placement = &layout.placement;
        for change in changes {
            match *change {
                ZoneChange::Started { node, process_id } => {
                    let Some(record) = self.nodes.get_mut(&node) else { continue };
                    record.process_id = Some(process_id);
                    let marked = ReplicaRecord { condition: Condition::Marked(commit), since: commit };
                    record.replicas.values_mut().for_each(|replica| *replica = marked);
                }
                ZoneChange::Marked { node, shard } => self.set(node, shard, Condition::Marked(commit)),
                ZoneChange::Cleared { node, shard, store } => {
                    self.set(node, shard, Condition::Sound(store));
                    if let Some(zone) = placement.zone_of(node).and_then(|name| self.zones.get_mut(name)) {
                        zone.cleared_at = commit;
                    }
                }
                ZoneChange::Base { ref zone, commit: base } => {
                    self.zones.get_mut(zone).into_iter().for_each(|zone| zone.base = base);
                }
            }
        }
        self.review(placement, layout.format, commit);
    }

    fn set(&mut self, node: NodeId, shard: ShardId, condition: Condition) {
        if let Some(replica) = self.nodes.get_mut(&node).and_then(|record| record.replicas.get_mut(&shard)) {
            replica.condition = condition;
        }
    }

    /// Marks the replicas that do not have the files which `commit` adopts. No half has them: files cannot be cut.
    pub fn adopt<'a>(&mut self, commit: Commit, layout: &Layout, adopted: impl Iterator<Item = &'a Staged>) {
        let placement = &layout.placement;
        for staged in adopted {
            for replica in placement.shard(staged.shard).into_iter().flat_map(|shard| &shard.replicas) {
                let missed = Some(staged.shard).filter(|_| !staged.holders.contains(&replica.node));
                for shard in staged.shard.halves().into_iter().flatten().chain(missed) {
                    self.set(replica.node, shard, Condition::Marked(commit));
                }
            }
        }
        self.review(placement, layout.format, commit);
    }

    /// Whether a replica of the shard has been added, or has restarted, since the loader asked for its files.
    pub fn has_changed_since_offer(&self, placement: &Placement, staged: &Staged) -> bool {
        let replicas = placement.shard(staged.shard).into_iter().flat_map(|shard| &shard.replicas);
        let mut records = replicas.filter_map(|replica| self.replica(replica.node, staged.shard));
        records.any(|record| record.since > staged.offered_after)
    }

    /// Why adopting `staged` would leave some shard in too few zones, if it would. Only zones with a vote are of use.
    pub fn objection_to(&self, layout: &Layout, staged: &[Staged]) -> Option<String> {
        let placement = &layout.placement;
        let is_held = |it: &&Staged| {
            placement
                .shard(it.shard)
                .is_some_and(|shard| shard.serving().any(|node| it.holders.contains(&node)))
        };
        if let Some(lost) = staged.iter().find(|it| !is_held(it)) {
            return Some(format!("no serving replica of shard {} has its files", lost.shard));
        }
        // The first shard of which the zone would lose its last replica without a mark.
        let loss_in = |name: &str| {
            let is_lost = |it: &&Staged| {
                let sound = placement.shard(it.shard).into_iter().flat_map(|shard| self.sound_nodes(shard));
                let mut here = sound.filter(|&node| placement.zone_of(node) == Some(name)).peekable();
                here.peek().is_some() && !here.any(|node| it.holders.contains(&node))
            };
            Some(format!("zone {name} has not got the files of shard {}", staged.iter().find(is_lost)?.shard))
        };
        let voting: BTreeSet<&str> = placement.voters().map(|voter| voter.zone.as_str()).collect();
        let stay_whole =
            voting.iter().filter(|&&name| self.zones[name].is_whole() && loss_in(name).is_none());
        if stay_whole.count() >= zones_needed(placement) {
            return None;
        }
        // Without two whole zones, any such replica may be one of the two that an acknowledged write relies on.
        let mut reasons = Vec::from_iter(self.zones.keys().filter_map(|name| loss_in(name)));
        if reasons.is_empty() && are_enough(&Vec::from_iter(voting.iter().map(|&it| &self.zones[it])), layout)
        {
            return None;
        }
        reasons.extend(self.iter().filter_map(|(name, zone)| match voting.contains(name) {
            true => (!zone.is_whole()).then(|| format!("zone {name} {}", zone.describe_lack())),
            false => Some(format!("zone {name} has no vote")),
        }));
        Some(format!("no two zones would each hold all the data: {}", reasons.join("; ")))
    }

    fn replica(&self, node: NodeId, shard: ShardId) -> Option<&ReplicaRecord> {
        self.nodes.get(&node)?.replicas.get(&shard)
    }

    /// The nodes that serve `shard` from a replica without a mark.
    fn sound_nodes(&self, shard: &Shard) -> impl Iterator<Item = NodeId> {
        let is_sound = |record: &ReplicaRecord| matches!(record.condition, Condition::Sound(_));
        shard.serving().filter(move |&node| self.replica(node, shard.id).is_some_and(is_sound))
    }

    /// Works out what each zone lacks.
    fn review(&mut self, placement: &Placement, format: Format, commit: Commit) {
        let counts_by_shard = counts_by_shard(format);
        let mut lacks: BTreeMap<&str, Vec<ShardId>> =
            placement.members().iter().map(|member| (member.zone.as_str(), Vec::new())).collect();
        for shard in placement.shards() {
            let holding: Vec<&str> = self.sound_nodes(shard).filter_map(|it| placement.zone_of(it)).collect();
            for (zone, shards) in &mut lacks {
                if !holding.contains(zone) && (counts_by_shard || shards.len() <= SHARDS_NAMED_MAX) {
                    shards.push(shard.id);
                }
            }
        }
        self.zones.retain(|name, _| lacks.contains_key(name.as_str()));
        for (name, lacks) in lacks {
            let zone = self.zones.entry(name.to_owned()).or_default();
            if (counts_by_shard || zone.is_whole()) && lacks.iter().any(|&shard| zone.has(shard)) {
                zone.broken_at = commit;
            }
            zone.lacks = lacks;
        }
    }
}

#[cfg(test)]
mod tests {
    use hexad_model::{BUCKETS, Member, Replica};

    use super::*;
    use crate::entry::Effect;
    use crate::state::{LayoutChange, State};

    const SHARDS: u32 = 8;

    fn shard(number: u32) -> ShardId {
        let width = BUCKETS as u32 / SHARDS;
        ShardId { start: (number * width) as u16, end: ((number + 1) * width) as u16 }
    }

    /// Node 27 is in zone 2, and holds shard 7.
    fn cluster(format: Format) -> State {
        let holders = |number| (1..=3).map(move |zone| 10 * zone + number);
        let member = |id: NodeId| {
            let (zone, peer_address, http) = ((id / 10).to_string(), String::new(), String::new());
            Member { id, zone, peer_address, http, voter: id.is_multiple_of(10), memory_bytes: 256 << 20 }
        };
        let replicas = |number| holders(number).map(|node| Replica { node, serving: true }).collect();
        let shards = (0..SHARDS).map(|number| Shard { id: shard(number), replicas: replicas(number) });
        let members = BTreeSet::from_iter((0..SHARDS).flat_map(holders)).into_iter().map(member);
        let mut state = State::founding(&Placement::new(members.collect(), shards.collect()));
        upgrade(&mut state, 2, format);
        state
    }

    fn upgrade(state: &mut State, commit: Commit, format: Format) {
        let layout = Some(LayoutChange::new(&state.layout, commit).with_format(format));
        state.apply(commit, &Effect { layout, ..Effect::default() });
    }

    fn mark(state: &mut State, commit: Commit, nodes: impl IntoIterator<Item = NodeId>) {
        let zones =
            nodes.into_iter().map(|node| ZoneChange::Marked { node, shard: shard(node % 10) }).collect();
        state.apply(commit, &Effect { zones, ..Effect::default() });
    }

    fn takes_writes(state: &State, zones: &[&str]) -> bool {
        are_enough(&Vec::from_iter(zones.iter().map(|&it| &state.zones.zones[it])), &state.layout)
    }

    fn takes_load_without(state: &State, absent: &[NodeId]) -> bool {
        let staged = state.layout.placement.shards().iter().map(|shard| Staged {
            shard: shard.id,
            files: vec!["file".into()],
            holders: shard.serving().filter(|node| !absent.contains(node)).collect(),
            offered_after: 1,
        });
        state.zones.objection_to(&state.layout, &Vec::from_iter(staged)).is_none()
    }

    #[test]
    fn zones_that_lack_different_shards_take_writes_together_from_format_14_on() {
        let mut state = cluster(Format::FIRST);
        mark(&mut state, 3, [11, 22, 33]);
        assert!(!takes_writes(&state, &["1", "2", "3"]) && !takes_load_without(&state, &[11, 22, 33]));
        upgrade(&mut state, 4, Format::V14);
        assert!(takes_writes(&state, &["1", "2", "3"]) && takes_load_without(&state, &[11, 22, 33]));
        assert!(!takes_writes(&state, &["1", "2"]));
        mark(&mut state, 5, [21]);
        assert!(!takes_writes(&state, &["1", "2", "3"]) && !takes_load_without(&state, &[]));
    }

    #[test]
    fn one_whole_zone_is_not_enough() {
        assert!(!takes_writes(&cluster(Format::V14), &["1"]));
    }

    #[test]
    fn the_upgrade_completes_the_list_of_what_a_zone_lacks() {
        let mut state = cluster(Format::FIRST);
        mark(&mut state, 3, (10..=17).chain([27]));
        upgrade(&mut state, 4, Format::V14);
        assert!(!takes_writes(&state, &["1", "2", "3"]));
    }

    #[test]
    fn a_load_takes_a_shard_from_a_zone_only_if_two_stay_whole() {
        let mut state = cluster(Format::V14);
        assert!(takes_load_without(&state, &[11, 12]) && !takes_load_without(&state, &[11, 22]));
        mark(&mut state, 3, [11, 22]);
        assert!(takes_load_without(&state, &[11, 22]));
        assert!(!takes_load_without(&state, &[11, 22, 33]) && !takes_load_without(&state, &[11, 22, 13]));
    }

    #[test]
    fn a_zone_breaks_again_with_each_shard_that_it_loses() {
        let mut state = cluster(Format::V14);
        for (commit, node, broken_at) in [(3, 11, 3), (4, 12, 4), (5, 11, 4), (6, 23, 4)] {
            mark(&mut state, commit, [node]);
            assert_eq!(state.zones.zones["1"].broken_at, broken_at);
        }
    }
}
