//! Which nodes there are, and which of them hold which buckets.

use std::collections::BTreeSet;
use std::fmt;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{
    AccessPolicy, BUCKETS, Bands, Bucket, Commit, Copies, Extra, Format, Hubs, Prefixes, Purge, Revoked,
    Timeline, Tokens,
};

pub type NodeId = u32;

/// No node may be given a smaller memory budget.
pub const MEMORY_BYTES_MIN: usize = 128 << 20;

/// A shard is named by its range of buckets, so the halves of a split never share a name with the whole.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ShardId {
    pub start: Bucket,
    /// Exclusive.
    pub end: Bucket,
}

impl ShardId {
    pub const ALL: Self = Self { start: 0, end: BUCKETS as Bucket };

    #[inline]
    pub fn contains(self, bucket: Bucket) -> bool {
        (self.start..self.end).contains(&bucket)
    }

    /// Whether every bucket of `other` is one of this shard's.
    pub fn covers(self, other: Self) -> bool {
        self.start <= other.start && other.end <= self.end
    }

    pub fn overlaps(self, other: Self) -> bool {
        self.start < other.end && other.start < self.end
    }

    /// What a split makes of it. A single bucket cannot be split.
    pub fn halves(self) -> Option<[Self; 2]> {
        let middle = self.start.midpoint(self.end);
        (middle > self.start).then_some([Self { end: middle, ..self }, Self { start: middle, ..self }])
    }

    /// The part of all buckets that this shard owns.
    pub fn share(self) -> f64 {
        f64::from(self.end - self.start) / BUCKETS as f64
    }
}

impl std::str::FromStr for ShardId {
    type Err = crate::Error;

    fn from_str(text: &str) -> crate::Result<Self> {
        let range =
            text.split_once('-').and_then(|(start, end)| Some((start.parse().ok()?, end.parse().ok()?)));
        match range {
            Some((start, end)) if start < end && usize::from(end) <= BUCKETS => Ok(Self { start, end }),
            _ => Err(crate::Error::Invalid(format!("a shard is named like 0000-2048, not {text}"))),
        }
    }
}

impl fmt::Display for ShardId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:04}-{:04}", self.start, self.end)
    }
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    pub id: NodeId,
    /// The failure domain.
    pub zone: String,
    /// `host:port` for other nodes.
    pub peer_address: String,
    /// The base URL for clients.
    pub http: String,
    pub voter: bool,
    /// Its memory budget. Every commit must fit in the least of them.
    pub memory_bytes: usize,
}

impl Member {
    /// The machine that it runs on.
    pub fn host(&self) -> &str {
        self.peer_address.rsplit_once(':').map_or(&self.peer_address, |(host, _port)| host)
    }

    /// Whether both describe one node with the same addresses and budget, whatever has become of its vote.
    pub fn is_same_node(&self, other: &Self) -> bool {
        *self == Self { voter: self.voter, ..other.clone() }
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Replica {
    pub node: NodeId,
    /// False while it is still being built, and for an [`Extra`].
    pub serving: bool,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Shard {
    pub id: ShardId,
    pub replicas: Vec<Replica>,
}

impl Shard {
    /// The nodes that may be asked about it.
    pub fn serving(&self) -> impl Iterator<Item = NodeId> {
        self.replicas.iter().filter(|replica| replica.serving).map(|replica| replica.node)
    }
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Placement {
    /// Sorted by id.
    members: Vec<Member>,
    /// Sorted, and covering every bucket once.
    shards: Vec<Shard>,
    /// Members that are handing over their replicas and their vote, and will then leave.
    pub draining: BTreeSet<NodeId>,
    /// Members that have been silent for `dead_after`, and have not answered the leader since. They may be gone for good.
    pub given_up: BTreeSet<NodeId>,
    /// Shards whose replicas are each building both halves. The whole serves until they all have.
    pub splitting: BTreeSet<ShardId>,
    /// How each zone's nodes are divided into whole copies of the graph.
    pub copies: Copies,
    /// Sorted. Each is also among its shard's replicas, as one that does not serve.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub extras: Vec<Extra>,
}

impl Placement {
    pub fn new(mut members: Vec<Member>, mut shards: Vec<Shard>) -> Self {
        members.sort_by_key(|member| member.id);
        shards.sort_by_key(|shard| shard.id);
        let end = shards.iter().try_fold(0, |next, shard| (shard.id.start == next).then_some(shard.id.end));
        assert_eq!(end, Some(BUCKETS as Bucket), "the shards cover every bucket once");
        Self {
            members,
            shards,
            draining: BTreeSet::new(),
            given_up: BTreeSet::new(),
            splitting: BTreeSet::new(),
            copies: Copies::default(),
            extras: Vec::new(),
        }
    }

    pub fn members(&self) -> &[Member] {
        &self.members
    }

    pub fn member(&self, id: NodeId) -> Option<&Member> {
        self.members.binary_search_by_key(&id, |member| member.id).ok().map(|index| &self.members[index])
    }

    pub fn voters(&self) -> impl Iterator<Item = &Member> {
        self.members.iter().filter(|member| member.voter)
    }

    /// The members that have no vote, and could be given one as things are.
    pub fn possible_voters(&self) -> impl Iterator<Item = NodeId> {
        let others = self.members.iter().filter(|member| !member.voter).map(|member| member.id);
        others.filter(|node| !self.draining.contains(node) && !self.given_up.contains(node))
    }

    /// The least of the members' memory budgets, and of `own_bytes`.
    pub fn smallest_budget(&self, own_bytes: usize) -> usize {
        self.members.iter().map(|member| member.memory_bytes).fold(own_bytes, usize::min)
    }

    /// Whether there are so many members that what each of them asks of the voters adds up to much.
    pub fn is_large(&self) -> bool {
        self.members.len() > 48
    }

    pub fn is_one_zone(&self) -> bool {
        self.members.windows(2).all(|pair| pair[0].zone == pair[1].zone)
    }

    /// A zone that holds a majority of the voters, and so could acknowledge a write alone.
    pub fn ruling_zone(&self) -> Option<&str> {
        Self::majority_among(self.voters().map(|voter| voter.zone.as_str()))
    }

    /// The same, for any voters. It takes the zone of each.
    pub fn majority_among<'a>(zones: impl Iterator<Item = &'a str>) -> Option<&'a str> {
        let zones: Vec<&str> = zones.collect();
        zones
            .iter()
            .copied()
            .find(|zone| zones.iter().filter(|other| *other == zone).count() * 2 > zones.len())
    }

    /// A zone that would take the majority of the voters with it if it failed, although three zones vote. Votes change
    /// one at a time, so there is such a zone on the way between three voters and five.
    pub fn indispensable_zone(&self) -> Option<&str> {
        let zones: Vec<&str> = self.voters().map(|voter| voter.zone.as_str()).collect();
        let has_half = |zone: &&str| zones.iter().filter(|other| *other == zone).count() * 2 >= zones.len();
        zones.iter().copied().find(has_half).filter(|_| BTreeSet::from_iter(&zones).len() >= 3)
    }

    pub fn zone_of(&self, node: NodeId) -> Option<&str> {
        self.member(node).map(|member| member.zone.as_str())
    }

    /// A zone and a host. Zones that share a host, as they do in a trial, are still taken to fail apart.
    pub fn machine_of(&self, node: NodeId) -> Option<(&str, &str)> {
        self.member(node).map(|member| (member.zone.as_str(), member.host()))
    }

    /// The nodes of its machine, with itself.
    pub fn neighbours(&self, node: NodeId) -> impl Iterator<Item = NodeId> {
        let machine = self.machine_of(node);
        self.members.iter().map(|member| member.id).filter(move |&other| self.machine_of(other) == machine)
    }

    pub fn shards(&self) -> &[Shard] {
        &self.shards
    }

    pub fn shard(&self, id: ShardId) -> Option<&Shard> {
        self.shards.get(self.index_of(id.start)).filter(|shard| shard.id == id)
    }

    /// The shards that `node` serves or is building.
    pub fn shards_of(&self, node: NodeId) -> impl Iterator<Item = &Shard> {
        self.shards.iter().filter(move |shard| shard.replicas.iter().any(|replica| replica.node == node))
    }

    /// The position in [`Placement::shards`] of the shard that owns `bucket`.
    #[inline]
    pub fn index_of(&self, bucket: Bucket) -> usize {
        self.shards.partition_point(|shard| shard.id.end <= bucket)
    }
}

/// Where everything lives. It changes only by records in the commit log.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Layout {
    /// The last commit that changed it.
    pub version: Commit,
    pub placement: Arc<Placement>,
    pub hubs: Arc<Hubs>,
    /// The bulk loads that are open, each named by the commit that opened it.
    pub loads: Vec<Commit>,
    pub tokens: Arc<Tokens>,
    /// Whether a recovery left all members in one zone, and nobody asked for a single copy. The cluster then takes no
    /// writes. This ends when a second zone joins.
    pub awaits_second_zone: bool,
    /// The nodes that were once members. A cluster's file may still list them, but no start waits for them.
    pub retired: BTreeSet<NodeId>,
    /// `None` while the policy that the cluster was founded with is in force.
    pub access: Option<Arc<AccessPolicy>>,
    #[serde(default, skip_serializing_if = "Timeline::is_blank")]
    pub timeline: Arc<Timeline>,
    /// Nothing of a later format is stored or sent. It never falls.
    #[serde(default)]
    pub format: Format,
    /// They never change once they are set, or once a term has an id.
    #[serde(default, skip_serializing_if = "Bands::is_empty")]
    pub bands: Bands,
    #[serde(default, skip_serializing_if = "Prefixes::are_initial")]
    pub prefixes: Arc<Prefixes>,
    #[serde(default, skip_serializing_if = "Purge::is_blank")]
    pub purge: Purge,
    #[serde(default, skip_serializing_if = "Revoked::is_empty")]
    pub revoked: Arc<Revoked>,
    /// Whether data that needed a token has been restored into it while it asked for none. Its backups then still say so.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_protected: bool,
}

impl Layout {
    /// Without hubs, loads or tokens.
    pub fn new(version: Commit, placement: Placement) -> Self {
        Self {
            version,
            placement: Arc::new(placement),
            hubs: Arc::default(),
            loads: Vec::new(),
            tokens: Arc::default(),
            awaits_second_zone: false,
            retired: BTreeSet::new(),
            access: None,
            timeline: Arc::default(),
            format: Format::FIRST,
            bands: Bands::NONE,
            prefixes: Arc::default(),
            purge: Purge::default(),
            revoked: Arc::default(),
            is_protected: false,
        }
    }

    /// A split assumes that entries stay where they are, which they do not while a hub spreads or a load is open.
    pub fn allows_splits(&self) -> bool {
        self.loads.is_empty() && self.hubs.iter().all(|(_, hub)| hub.spread_from.is_some())
    }
}
