//! Whole copies of the graph within one zone.
//!
//! The nodes of a zone are divided into disjoint sets, each of which holds one replica of every shard. A query keeps
//! to one such *copy*, so a further copy adds throughput without making any query wider. Copies add no durability:
//! two replicas in one zone fail together.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::num::NonZeroU16;

use serde::{Deserialize, Serialize};

use crate::{Error, NodeId, Placement};

/// Tells the copies of one zone apart. They are numbered from 0.
pub type CopyNumber = u16;

/// How many copies each zone is to hold. It is written as a number, or as `auto`.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum CopyCount {
    /// This many, or one for each node in a zone that has fewer nodes.
    Fixed(NonZeroU16),
    /// Nodes for which no copy has a shard to spare start a further copy.
    Auto,
}

impl Default for CopyCount {
    fn default() -> Self {
        Self::Fixed(NonZeroU16::MIN)
    }
}

impl CopyCount {
    /// The number of copies in a zone of this many nodes, unless that is left to the cluster.
    pub fn in_zone_of(self, nodes: usize) -> Option<usize> {
        match self {
            Self::Fixed(count) => Some(usize::from(count.get()).min(nodes)),
            Self::Auto => None,
        }
    }

    /// Fails if not even the largest zone, which has this many nodes, could hold so many copies.
    pub fn check(self, nodes: usize) -> Result<(), String> {
        match self {
            Self::Fixed(count) if usize::from(count.get()) > nodes.max(1) => {
                Err(format!("{count} copies need {count} nodes in a zone, and the largest zone has {nodes}"))
            }
            _ => Ok(()),
        }
    }
}

impl std::str::FromStr for CopyCount {
    type Err = Error;

    fn from_str(text: &str) -> crate::Result<Self> {
        if text == "auto" {
            return Ok(Self::Auto);
        }
        let invalid =
            |_| Error::Invalid(format!("the number of copies is 1 or more, or auto, and not {text}"));
        text.parse().map(Self::Fixed).map_err(invalid)
    }
}

impl fmt::Display for CopyCount {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Fixed(count) => count.fmt(f),
            Self::Auto => f.write_str("auto"),
        }
    }
}

/// How many copies the operator has asked for, and which copy each node belongs to.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Copies {
    pub wanted: CopyCount,
    /// The nodes that are not in their zone's first copy.
    further: BTreeMap<NodeId, CopyNumber>,
}

impl Copies {
    /// The copy that `node` belongs to. A node that has just joined is in the first.
    pub fn number_of(&self, node: NodeId) -> CopyNumber {
        self.further.get(&node).copied().unwrap_or(0)
    }

    /// Puts `node` into a copy of its zone. The replicas that it holds go with it.
    pub fn assign(&mut self, node: NodeId, number: CopyNumber) {
        if number == 0 {
            self.further.remove(&node);
        } else {
            self.further.insert(node, number);
        }
    }

    /// Forgets the nodes that are no longer members.
    pub fn retain(&mut self, is_member: impl Fn(NodeId) -> bool) {
        self.further.retain(|&node, _| is_member(node));
    }
}

impl Placement {
    /// The zone of a member, and the number of its copy there.
    pub fn copy_of(&self, node: NodeId) -> Option<(&str, CopyNumber)> {
        Some((self.zone_of(node)?, self.copies.number_of(node)))
    }

    /// How many failure domains `nodes` are in.
    pub fn count_zones(&self, nodes: impl IntoIterator<Item = NodeId>) -> usize {
        nodes.into_iter().filter_map(|node| self.zone_of(node)).collect::<BTreeSet<_>>().len()
    }

    /// Whether each zone has as many copies as are wanted, and every copy serves every shard exactly once.
    pub fn has_wanted_copies(&self) -> bool {
        let staying = || self.members().iter().filter(|member| !self.draining.contains(&member.id));
        let copies: Vec<_> =
            BTreeSet::from_iter(staying().map(|it| self.copy_of(it.id))).into_iter().collect();
        let zones: BTreeSet<&str> = staying().map(|member| member.zone.as_str()).collect();
        let has_count = |zone: &str| {
            let count = copies.iter().flatten().filter(|copy| copy.0 == zone).count();
            let nodes = staying().filter(|member| member.zone == zone).count();
            self.copies.wanted.in_zone_of(nodes).is_none_or(|wanted| wanted == count)
        };
        zones.into_iter().all(has_count)
            && self.shards().iter().all(|shard| {
                let mut holders: Vec<_> = shard.serving().map(|node| self.copy_of(node)).collect();
                holders.sort_unstable();
                holders == copies && self.builders(shard).next().is_none()
            })
    }
}
