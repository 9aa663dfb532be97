//! A placement that is being edited, with the questions that every edit asks.

use std::collections::{BTreeMap, BTreeSet};

use hexad_model::{Copies, CopyNumber, Extra, Member, NodeId, Placement, Replica, Shard, ShardId};

/// With copies in three zones, one can fail and a write is still stored in two. Any further zone can be spared.
pub const ZONES_WANTED: usize = 3;

#[derive(Debug, Clone)]
pub struct Draft {
    pub members: BTreeMap<NodeId, Member>,
    /// Without the `extras`.
    pub shards: BTreeMap<ShardId, Vec<Replica>>,
    pub draining: BTreeSet<NodeId>,
    pub given_up: BTreeSet<NodeId>,
    pub splitting: BTreeSet<ShardId>,
    pub copies: Copies,
    pub extras: Vec<Extra>,
}

impl Draft {
    pub fn of(placement: &Placement) -> Self {
        let without_extras = |shard: &Shard| {
            let replicas = shard.replicas.iter().filter(|it| !placement.is_extra(shard.id, it.node));
            (shard.id, replicas.copied().collect())
        };
        Self {
            members: placement.members().iter().map(|member| (member.id, member.clone())).collect(),
            shards: placement.shards().iter().map(without_extras).collect(),
            draining: placement.draining.clone(),
            given_up: placement.given_up.clone(),
            splitting: placement.splitting.clone(),
            copies: placement.copies.clone(),
            extras: placement.extras.clone(),
        }
    }

    pub fn finish(mut self) -> Placement {
        self.copies.retain(|node| self.members.contains_key(&node));
        self.given_up.retain(|node| self.members.contains_key(node));
        let mut extras = std::mem::take(&mut self.extras);
        extras.retain(|extra| self.can_have(extra));
        extras.sort_unstable();
        extras.iter().for_each(|extra| self.start_building(extra.shard, extra.node));
        let shards = self.shards.into_iter().map(|(id, replicas)| Shard { id, replicas }).collect();
        let mut placement = Placement::new(self.members.into_values().collect(), shards);
        placement.draining = self.draining;
        placement.given_up = self.given_up;
        placement.splitting = self.splitting;
        placement.copies = self.copies;
        placement.extras = extras;
        placement
    }

    /// An extra ends when its shard splits, its node leaves, or it is to serve.
    pub fn can_have(&self, &Extra { shard, node, .. }: &Extra) -> bool {
        self.shards.get(&shard).is_some_and(|replicas| replicas.iter().all(|it| it.node != node))
            && !self.splitting.contains(&shard)
            && self.members.contains_key(&node)
            && !self.draining.contains(&node)
    }

    pub fn zone_of(&self, node: NodeId) -> &str {
        &self.members[&node].zone
    }

    pub fn nodes_of(&self, zone: &str) -> BTreeSet<NodeId> {
        self.members.values().filter(|member| member.zone == zone).map(|member| member.id).collect()
    }

    /// The zone of a member, and the number of its copy there.
    pub fn copy_of(&self, node: NodeId) -> (&str, CopyNumber) {
        (self.zone_of(node), self.copies.number_of(node))
    }

    pub fn are_in_one_copy(&self, one: NodeId, other: NodeId) -> bool {
        self.copy_of(one) == self.copy_of(other)
    }

    /// The members of each copy of each zone.
    pub fn nodes_by_copy(&self) -> Vec<BTreeSet<NodeId>> {
        let mut copies: BTreeMap<_, BTreeSet<NodeId>> = BTreeMap::new();
        for &node in self.members.keys() {
            copies.entry(self.copy_of(node)).or_default().insert(node);
        }
        copies.into_values().collect()
    }

    /// The failure domains that `replicas` are in.
    pub fn zones_of<'a>(&self, replicas: impl IntoIterator<Item = &'a Replica>) -> BTreeSet<&str> {
        replicas.into_iter().map(|replica| self.zone_of(replica.node)).collect()
    }

    pub fn zones(&self) -> BTreeSet<String> {
        self.members.values().map(|member| member.zone.clone()).collect()
    }

    /// The zones that will still have a node when the draining ones have left.
    pub fn staying_zones(&self) -> BTreeSet<String> {
        let staying = self.members.values().filter(|member| !self.draining.contains(&member.id));
        staying.map(|member| member.zone.clone()).collect()
    }

    /// Whether `zone` has a serving replica of every shard.
    pub fn serves_every_shard(&self, zone: &str) -> bool {
        self.shards
            .values()
            .all(|replicas| replicas.iter().any(|it| it.serving && self.zone_of(it.node) == zone))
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
