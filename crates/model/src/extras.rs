//! Extra replicas of busy shards.
//!
//! A hop of many rows calls every shard of its band, however many those are, and a popular key is in one bucket. So only
//! further replicas relieve such a shard. An *extra* takes a share of its copy's queries, and nothing else: it is listed
//! with its shard as a replica that does not serve. So it follows the feed and is sent loads and purges, and no write,
//! zone or backup counts on it.

use serde::{Deserialize, Serialize};

use crate::{NodeId, Placement, Shard, ShardId};

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Extra {
    pub shard: ShardId,
    pub node: NodeId,
    /// Its share of the queries that its copy has for the shard.
    pub per_mille: u16,
    /// Until it is, its share stays with the copy's serving replica.
    pub is_ready: bool,
}

impl Placement {
    pub fn extras_of(&self, shard: ShardId) -> impl Iterator<Item = &Extra> {
        let first = self.extras.partition_point(|extra| extra.shard < shard);
        self.extras[first..].iter().take_while(move |extra| extra.shard == shard)
    }

    pub fn is_extra(&self, shard: ShardId, node: NodeId) -> bool {
        self.extras_of(shard).any(|extra| extra.node == node)
    }

    /// The nodes that a query may use for `shard`.
    pub fn readable(&self, shard: &Shard) -> impl Iterator<Item = NodeId> {
        shard.serving().chain(self.extras_of(shard.id).filter(|it| it.is_ready).map(|it| it.node))
    }

    /// The nodes that are building a replica of `shard` in order to serve it.
    pub fn builders(&self, shard: &Shard) -> impl Iterator<Item = NodeId> {
        let others = shard.replicas.iter().filter(|replica| !replica.serving).map(|replica| replica.node);
        others.filter(|&node| !self.is_extra(shard.id, node))
    }
}
