//! Which replica of each shard an attempt uses.

use std::collections::BTreeMap;
use std::time::Duration;

use hexad_model::{Error, Member, NodeId, Placement, Result, Shard};
use parking_lot::Mutex;
use rustc_hash::{FxHashMap, FxHashSet};
use tokio::time::Instant;

/// How long a query goes on trying a shard all of whose replicas have failed it.
const UNAVAILABLE_AFTER: Duration = Duration::from_secs(2);
const RETRY_GAP: Duration = Duration::from_millis(100);
/// Giving up early on a replica is of no use if there is no other to go to.
const LAST_RESORT_PATIENCE: Duration = Duration::from_secs(1);
/// Failures alone raise the patience no further, or a query that has met one fault would be slow to leave the next.
const GROWN_PATIENCE_MAX: Duration = Duration::from_millis(300);
const PATIENCE_MAX: Duration = Duration::from_secs(5);
const SHARDS_PER_BIAS: usize = 8;
const LARGE_SHARDS: usize = 192;

/// Counts this node's running queries by the zone that they run in.
///
/// A query stays within one zone, which holds a whole copy of the graph. That is normally this node's own, but
/// when clients favour a few nodes, their queries overflow into the other zones.
pub(super) struct Zones {
    running: Mutex<Vec<(String, usize)>>,
    /// How many more queries the own zone must have before another is used.
    own_bias: usize,
}

pub(super) struct InZone<'a> {
    zones: &'a Zones,
    name: String,
}

impl Zones {
    pub fn new(threads: usize) -> Self {
        Self { running: Mutex::default(), own_bias: threads }
    }

    pub fn enter(&self, placement: &Placement, own: &str) -> InZone<'_> {
        let mut running = self.running.lock();
        let replicas =
            placement.shards()[0].replicas.iter().filter_map(|replica| placement.member(replica.node));
        for zone in replicas.map(|member| member.zone.as_str()).chain([own]) {
            if running.iter().all(|(name, _)| name != zone) {
                running.push((zone.to_owned(), 0));
            }
        }
        // Going abroad takes a new connection to every shard, which a large cluster cannot afford in a burst.
        let bias = self.own_bias + placement.shards().len() / SHARDS_PER_BIAS;
        let load = |(name, count): &&mut (String, usize)| count + if name == own { 0 } else { bias };
        let (name, count) = running.iter_mut().min_by_key(load).expect("the own zone is listed");
        *count += 1;
        InZone { zones: self, name: name.clone() }
    }
}

impl InZone<'_> {
    pub fn name(&self) -> &str {
        &self.name
    }
}

impl Drop for InZone<'_> {
    fn drop(&mut self) {
        let mut running = self.zones.running.lock();
        running.iter_mut().filter(|(name, _)| *name == self.name).for_each(|(_, count)| *count -= 1);
    }
}

/// The nodes that have failed one query.
#[derive(Default)]
pub(super) struct Failures {
    counts: FxHashMap<NodeId, u32>,
    /// Those that share a machine with one of them, or a zone that may be cut off.
    neighbours: FxHashSet<NodeId>,
    /// The zone that was last suspected as a whole. Older failures may be of a fault that has since healed.
    last_zone: FxHashSet<NodeId>,
    attempts: u32,
    cornered_since: Option<Instant>,
}

fn serving(shard: &Shard) -> impl Iterator<Item = NodeId> {
    shard.replicas.iter().filter(|replica| replica.serving).map(|replica| replica.node)
}

/// The first of `replicas` in the zone that has most of them.
pub(super) fn gate(placement: &Placement, replicas: &[NodeId]) -> NodeId {
    let zone_of = |node| placement.member(node).map(|member| &member.zone);
    let mut zones = BTreeMap::new();
    for &node in replicas {
        zones.entry(zone_of(node)).or_insert((0, node)).0 += 1;
    }
    zones.into_values().max().expect("there is a shard").1
}

/// The nodes on the same machine as `node`, with itself.
pub(super) fn machine_of(placement: &Placement, node: NodeId) -> impl Iterator<Item = NodeId> {
    fn machine(member: &Member) -> Option<(&str, &str)> {
        Some((&member.zone, member.peer_address.rsplit_once(':')?.0))
    }
    let own = placement.member(node).and_then(machine);
    placement
        .members()
        .iter()
        .filter(move |member| own.is_some() && machine(member) == own)
        .map(|member| member.id)
}

impl Failures {
    fn count(&self, node: NodeId) -> u32 {
        self.counts.get(&node).copied().unwrap_or(0)
    }

    /// A shard with no good replica still gets one: the query may never need that shard.
    pub fn choose(
        &self,
        placement: &Placement,
        zone: &str,
        is_avoided: impl Fn(NodeId) -> bool,
    ) -> Result<Vec<NodeId>> {
        let is_far = |node| placement.member(node).is_none_or(|member| member.zone != zone);
        // When many machines of a large zone seem to be down, they are more likely busy. Going around them
        // would take tens of thousands of new connections, and make the rest as busy.
        let near = placement.shards().iter().flat_map(serving).filter(|&node| !is_far(node));
        let shards = placement.shards().len();
        let is_overloaded =
            shards >= LARGE_SHARDS && near.filter(|&node| is_avoided(node)).count() > shards / 6;
        let is_avoided = |node| self.neighbours.contains(&node) || (!is_overloaded && is_avoided(node));
        let best = |shard: &Shard| {
            let usual =
                serving(shard).find(|&node| !is_far(node) && self.count(node) == 0 && !is_avoided(node));
            let best = usual.or_else(|| {
                // Shards differ in their second choice, so that two zones share a failed machine's work.
                let lot = |node: NodeId| (node ^ u32::from(shard.id.start) << 12).wrapping_mul(0x9E37_79B9);
                serving(shard).min_by_key(|&node| {
                    let is_suspected = self.last_zone.contains(&node);
                    let failures = self.count(node) + u32::from(is_suspected);
                    (failures, is_suspected, is_avoided(node), is_far(node), lot(node))
                })
            });
            best.ok_or_else(|| Error::Unavailable(format!("shard {} has no replica", shard.id)))
        };
        placement.shards().iter().map(best).collect()
    }

    /// Grows with every failure, so that a cluster that is merely overloaded is waited for.
    pub fn patience(&self, first: Duration, placement: &Placement, chosen: &[NodeId]) -> Duration {
        let has_spare = |(shard, chosen): (&Shard, &NodeId)| {
            serving(shard).any(|node| node != *chosen && self.count(node) < 2)
        };
        let doubled = first * 2u32.pow(self.attempts.min(4));
        let patience = if placement.shards().iter().zip(chosen).all(has_spare) {
            doubled.min(GROWN_PATIENCE_MAX).max(first)
        } else {
            doubled.max(LAST_RESORT_PATIENCE)
        };
        patience.min(PATIENCE_MAX)
    }

    /// Gives the time to wait before the next attempt, or fails if a shard is out of reach.
    pub fn add(&mut self, placement: &Placement, node: NodeId, reason: &str) -> Result<Duration> {
        self.attempts += 1;
        self.neighbours.extend(machine_of(placement, node));
        *self.counts.entry(node).or_default() += 1;
        // A query cannot wait for each node of a lost zone in turn. But leaving a large zone takes many new
        // connections, so that needs a second sign.
        let zone_of = |node| placement.member(node).map(|member| &member.zone);
        let failed_in_zone = self.counts.keys().filter(|&&other| zone_of(other) == zone_of(node)).count();
        if failed_in_zone > 1 || placement.shards().len() < LARGE_SHARDS {
            let zone = placement.members().iter().filter(|member| Some(&member.zone) == zone_of(node));
            self.last_zone = zone.map(|member| member.id).collect();
            self.neighbours.extend(&self.last_zone);
        }
        let is_lost = |shard: &&Shard| {
            serving(shard).any(|other| other == node) && serving(shard).all(|other| self.count(other) > 0)
        };
        let lost: Vec<String> =
            placement.shards().iter().filter(is_lost).map(|shard| shard.id.to_string()).collect();
        if lost.is_empty() && self.count(node) == 1 {
            return Ok(Duration::ZERO);
        }
        if self.cornered_since.get_or_insert_with(Instant::now).elapsed() < UNAVAILABLE_AFTER {
            return Ok(RETRY_GAP);
        }
        Err(Error::Unavailable(match lost.join(" or ") {
            shards if shards.is_empty() => format!("node {node} cannot take part in the query: {reason}"),
            shards => format!("no replica of shard {shards} can be reached (node {node}: {reason})"),
        }))
    }
}
