//! A placement that is being edited, with the questions that every edit asks.

use std::collections::{BTreeMap, BTreeSet};

use hexad_model::{Member, NodeId, Placement, Replica, Shard, ShardId};

/// With copies in three zones, one can fail and a write is still stored in two. Any further zone can be spared.
pub const ZONES_WANTED: usize = 3;

#[derive(Debug, Clone)]
pub struct Draft {
    pub members: BTreeMap<NodeId, Member>,
    pub shards: BTreeMap<ShardId, Vec<Replica>>,
    pub draining: BTreeSet<NodeId>,
    pub splitting: BTreeSet<ShardId>,
}

impl Draft {
    pub fn of(placement: &Placement) -> Self {
        Self {
            members: placement.members().iter().map(|member| (member.id, member.clone())).collect(),
            shards: placement.shards().iter().map(|shard| (shard.id, shard.replicas.clone())).collect(),
            draining: placement.draining.clone(),
            splitting: placement.splitting.clone(),
        }
    }

    pub fn finish(self) -> Placement {
        let shards = self.shards.into_iter().map(|(id, replicas)| Shard { id, replicas }).collect();
        let mut placement = Placement::new(self.members.into_values().collect(), shards);
        placement.draining = self.draining;
        placement.splitting = self.splitting;
        placement
    }

    pub fn zone_of(&self, node: NodeId) -> &str {
        &self.members[&node].zone
    }

    pub fn zones(&self) -> BTreeSet<String> {
        self.members.values().map(|member| member.zone.clone()).collect()
    }

    /// The zones that will still have a node when the draining ones have left.
    pub fn staying_zones(&self) -> BTreeSet<String> {
        let staying = self.members.values().filter(|member| !self.draining.contains(&member.id));
        staying.map(|member| member.zone.clone()).collect()
    }

    /// The shards of each member, including those that it is still building.
    pub fn holdings(&self) -> BTreeMap<NodeId, Vec<ShardId>> {
        let mut holdings: BTreeMap<_, _> = self.members.keys().map(|&node| (node, Vec::new())).collect();
        for (&shard, replicas) in &self.shards {
            for replica in replicas {
                holdings.entry(replica.node).or_default().push(shard);
            }
        }
        holdings
    }

    /// Whether nobody is building a replica or a half of `shard`.
    pub fn is_settled(&self, shard: ShardId) -> bool {
        !self.splitting.contains(&shard) && self.shards[&shard].iter().all(|replica| replica.serving)
    }

    pub fn start_building(&mut self, shard: ShardId, node: NodeId) {
        self.shards.entry(shard).or_default().push(Replica { node, serving: false });
    }
}
