//! Which zones could each recover the cluster's data alone.
//!
//! An entry of the log is of no use without the data before it. So a zone is *whole* only if, for every shard, it has
//! a serving replica that has synced the zone's *base*, and has the files of every bulk load since. Any log that
//! reaches back to the base then brings the whole zone up to date.
//!
//! A replica that may lack something is *marked*: when it is added, when it misses a load's files, when it loses its
//! store, and when its node starts, since a disk may come back old. Its node has the mark cleared once the replica
//! has applied the entry that set it, and has synced the base. A replica that only lags or is silent is not marked,
//! because its disk still has the base. That ends when another is built in its place.
//!
//! Marks are on replicas and not on zones: two copies that each missed another file do not make their zone whole.

use std::collections::{BTreeMap, BTreeSet};

use hexad_model::{Commit, NodeId, Placement, Shard, ShardId};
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
    /// When it last stopped being whole.
    pub broken_at: Commit,
    /// The first few of the shards that it lacks. It follows from the marks, and is kept since every write asks.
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
    pub fn is_whole(&self) -> bool {
        self.lacks.is_empty()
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

impl Zones {
    /// An empty store lacks nothing at the founding, so no replica is marked.
    pub fn founding(placement: &Placement) -> Self {
        let mut zones = Self::default();
        zones.assign(placement, ReplicaRecord { condition: Condition::Sound(0), since: 0 });
        zones.review(placement, 0);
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

    /// Follows a change of placement, and marks the replicas that it adds.
    pub fn follow(&mut self, commit: Commit, old: &Placement, new: &Placement) {
        self.assign(new, ReplicaRecord { condition: Condition::Marked(commit), since: commit });
        for member in new.members().iter().filter(|it| !it.voter) {
            if old.member(member.id).is_some_and(|before| before.voter) {
                self.nodes.entry(member.id).or_default().released_at = commit;
            }
        }
        self.review(new, commit);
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
    pub fn apply(&mut self, commit: Commit, placement: &Placement, changes: &[ZoneChange]) {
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
        self.review(placement, commit);
    }

    fn set(&mut self, node: NodeId, shard: ShardId, condition: Condition) {
        if let Some(replica) = self.nodes.get_mut(&node).and_then(|record| record.replicas.get_mut(&shard)) {
            replica.condition = condition;
        }
    }

    /// Marks the replicas that do not have the files which `commit` adopts. No half has them: files cannot be cut.
    pub fn adopt<'a>(
        &mut self,
        commit: Commit,
        placement: &Placement,
        adopted: impl Iterator<Item = &'a Staged>,
    ) {
        for staged in adopted {
            for replica in placement.shard(staged.shard).into_iter().flat_map(|shard| &shard.replicas) {
                let missed = Some(staged.shard).filter(|_| !staged.holders.contains(&replica.node));
                for shard in staged.shard.halves().into_iter().flatten().chain(missed) {
                    self.set(replica.node, shard, Condition::Marked(commit));
                }
            }
        }
        self.review(placement, commit);
    }

    /// Whether a replica of the shard has been added, or has restarted, since the loader asked for its files.
    pub fn has_changed_since_offer(&self, placement: &Placement, staged: &Staged) -> bool {
        let replicas = placement.shard(staged.shard).into_iter().flat_map(|shard| &shard.replicas);
        let mut records = replicas.filter_map(|replica| self.replica(replica.node, staged.shard));
        records.any(|record| record.since > staged.offered_after)
    }

    /// Why adopting `staged` would leave too few zones whole, if it would. Only zones with a vote are of use.
    pub fn objection_to(&self, placement: &Placement, staged: &[Staged]) -> Option<String> {
        let needed = zones_needed(placement);
        let is_held = |it: &&Staged| {
            placement
                .shard(it.shard)
                .is_some_and(|shard| shard.serving().any(|node| it.holders.contains(&node)))
        };
        if let Some(lost) = staged.iter().find(|it| !is_held(it)) {
            return Some(format!("no serving replica of shard {} has its files", lost.shard));
        }
        let voting: BTreeSet<&str> = placement.voters().map(|voter| voter.zone.as_str()).collect();
        let lack_of = |&name: &&str| {
            let zone = &self.zones[name];
            if !zone.is_whole() {
                return Some(format!("zone {name} {}", zone.describe_lack()));
            }
            let is_kept = |it: &&Staged| {
                let mut sound =
                    placement.shard(it.shard).into_iter().flat_map(|shard| self.sound_nodes(shard));
                sound.any(|node| placement.zone_of(node) == Some(name) && it.holders.contains(&node))
            };
            let missed = staged.iter().find(|it| !is_kept(it))?;
            Some(format!("zone {name} has not got the files of shard {}", missed.shard))
        };
        let lacks: Vec<String> = voting.iter().filter_map(lack_of).collect();
        (voting.len() - lacks.len() < needed)
            .then(|| format!("no two zones would each hold all the data: {}", lacks.join("; ")))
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
    fn review(&mut self, placement: &Placement, commit: Commit) {
        let mut lacks: BTreeMap<&str, Vec<ShardId>> =
            placement.members().iter().map(|member| (member.zone.as_str(), Vec::new())).collect();
        for shard in placement.shards() {
            let holding: Vec<&str> = self.sound_nodes(shard).filter_map(|it| placement.zone_of(it)).collect();
            for (zone, shards) in &mut lacks {
                if !holding.contains(zone) && shards.len() <= SHARDS_NAMED_MAX {
                    shards.push(shard.id);
                }
            }
        }
        self.zones.retain(|name, _| lacks.contains_key(name.as_str()));
        for (name, lacks) in lacks {
            let zone = self.zones.entry(name.to_owned()).or_default();
            if zone.is_whole() && !lacks.is_empty() {
                zone.broken_at = commit;
            }
            zone.lacks = lacks;
        }
    }
}
