//! Groups of neighbouring shards, so that what concerns all of a large zone can go through a few relays.
//!
//! With `s` shards a group has about `√s`, so nobody talks to more than that many. A group ends where a machine
//! does, if it can. Its relay then reaches the group over loopback, and fails only together with it.
//!
//! Feeds and writes use groups, which follow from the layout alone, so that a relay's feed and cache last.
//! A query chooses its replicas anew each time, and so has *cells* of its own, in `hexad_exec`.

use std::cmp::Reverse;

use crate::{Member, NodeId, Placement, Shard, ShardId};

/// A machine with more shards than this has several groups.
const SHARDS_MAX: usize = 64;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Group {
    pub buckets: ShardId,
    /// The last node of the machine that serves most of the group, since clients favour the first. Voters have
    /// other work, so there may be none.
    pub relay: Option<NodeId>,
}

impl Placement {
    /// The groups of `zone`, in order. They cover every bucket once. They follow the zone's first copy, and its
    /// further copies use the same relays, so that they add nothing to the voters' work.
    pub fn groups(&self, zone: &str) -> Vec<Group> {
        let in_zone = |shard: &Shard| -> Vec<&Member> {
            shard
                .serving()
                .filter_map(|node| self.member(node))
                .filter(|member| member.zone == zone)
                .collect()
        };
        let holder = |shard: &Shard| in_zone(shard).into_iter().min_by_key(|it| self.copies.number_of(it.id));
        let shards = self.shards();
        let holders: Vec<Option<&Member>> = shards.iter().map(holder).collect();
        let host = |index: usize| holders[index].map(Member::host);
        let size = shards.len().isqrt();
        let (mut groups, mut start) = (Vec::new(), 0);
        for end in 1..=shards.len() {
            let is_full = end - start >= size && (end == shards.len() || host(end) != host(end - 1));
            if is_full || end - start == SHARDS_MAX || end == shards.len() {
                let on_machines =
                    holders[start..end].chunk_by(|a, b| a.map(Member::host) == b.map(Member::host));
                let most = on_machines
                    .filter_map(|nodes| Some((nodes.len(), nodes.iter().flatten().rfind(|it| !it.voter)?)));
                let relay = most.min_by_key(|&(count, _)| Reverse(count)).map(|(_, &member)| member);
                let relay = relay.or_else(|| in_zone(&shards[start]).into_iter().find(|it| !it.voter));
                let buckets = ShardId { start: shards[start].id.start, end: shards[end - 1].id.end };
                groups.push(Group { buckets, relay: relay.map(|member| member.id) });
                start = end;
            }
        }
        groups
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Replica;

    /// The sizes of the groups of 256 shards, with one node for each.
    fn sizes(nodes_per_machine: u32) -> Vec<u16> {
        let member = |id| Member {
            id,
            zone: "a".into(),
            peer_address: format!("machine{}:{id}", id / nodes_per_machine),
            http: String::new(),
            voter: false,
            memory_bytes: 256 << 20,
        };
        let shard = |node: u32| Shard {
            id: ShardId { start: node as u16 * 16, end: node as u16 * 16 + 16 },
            replicas: vec![Replica { node, serving: true }],
        };
        let placement = Placement::new((0..256).map(member).collect(), (0..256).map(shard).collect());
        placement.groups("a").iter().map(|group| (group.buckets.end - group.buckets.start) / 16).collect()
    }

    #[test]
    fn groups_are_whole_machines_unless_those_are_huge() {
        assert_eq!(sizes(1), [16; 16]);
        assert_eq!(sizes(15), [30, 30, 30, 30, 30, 30, 30, 30, 16]);
        assert_eq!(sizes(40), [40, 40, 40, 40, 40, 40, 16]);
        assert_eq!(sizes(256), [64; 4]);
    }
}
