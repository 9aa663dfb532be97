//! Dividing each zone's nodes into copies.
//!
//! A node changes its copy by a mere change of its number, and keeps its replicas. The copy that it left then lacks
//! some shards, which are built as they are after any loss. The copy that it joined may have some twice, and gives one
//! of each up. So no data moves that need not, and the zone as a whole serves every shard throughout.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use hexad_model::{CopyNumber, NodeId, Replica};

use super::{Review, buckets};
use crate::placement::draft::Draft;

impl Review<'_> {
    /// Brings the number of copies in `zone` to what is wanted, and deals its nodes out to them.
    pub(super) fn regroup(&self, draft: &mut Draft, zone: &str) {
        let holdings = draft.holdings();
        let in_zone = draft.members.values().filter(|member| member.zone == zone).map(|member| member.id);
        let (leaving, staying): (Vec<NodeId>, Vec<NodeId>) =
            in_zone.partition(|&node| self.is_leaving(draft, node));
        // A copy ends with its last node that stays.
        let mut by_number: BTreeMap<CopyNumber, Vec<NodeId>> = BTreeMap::new();
        for &node in &staying {
            by_number.entry(draft.copies.number_of(node)).or_default().push(node);
        }
        let (old_numbers, mut copies): (Vec<CopyNumber>, Vec<Vec<NodeId>>) = by_number.into_iter().unzip();
        if copies.is_empty() {
            return;
        }

        let load = |node: NodeId| buckets(&holdings[&node]);
        if let Some(count) = draft.copies.wanted.in_zone_of(staying.len()) {
            let disbanded = copies.split_off(count.min(copies.len()));
            copies.resize(count, Vec::new());
            for node in disbanded.into_iter().flatten() {
                copies.iter_mut().min_by_key(|nodes| nodes.len()).expect("one is wanted").push(node);
            }
            even_out(&mut copies, |node| Some(load(node)));
        } else {
            let is_idle = |node| load(node) == 0;
            even_out(&mut copies, |node| is_idle(node).then_some(0));
            self.start_a_copy(draft, &mut copies, is_idle);
        }

        for node in leaving {
            // The replicas of a copy that has ended count towards the first, which keeps them until it has its own.
            let number = old_numbers.iter().position(|&old| old == draft.copies.number_of(node));
            let number = number.filter(|&number| number < copies.len()).unwrap_or(0);
            draft.copies.assign(node, number as CopyNumber);
        }
        for (number, nodes) in (0..).zip(copies) {
            nodes.into_iter().for_each(|node| draft.copies.assign(node, number));
        }
    }

    /// Makes a further copy of the idle nodes for which their own has no shard to spare. They wait until there are so
    /// many that none has to hold more than the largest shard that is allowed, or than it has room to build.
    fn start_a_copy(&self, draft: &Draft, copies: &mut Vec<Vec<NodeId>>, is_idle: impl Fn(NodeId) -> bool) {
        let shards = draft.shards.len();
        let spare = copies.iter().flat_map(|nodes| {
            let idle = nodes.iter().rev().copied().filter(|&node| is_idle(node) && self.is_ready(node));
            idle.take(nodes.len().saturating_sub(shards))
        });
        let spare: Vec<NodeId> = spare.take(shards).collect();
        let graph_bytes: Option<u64> = draft.shards.keys().map(|&shard| self.size_bytes(draft, shard)).sum();
        let fits = |bytes: u64| {
            let each = bytes.div_ceil(spare.len() as u64);
            each <= self.shard_bytes_max && spare.iter().all(|&node| self.room(node) / 2 >= each)
        };
        if !spare.is_empty() && (spare.len() == shards || graph_bytes.is_some_and(fits)) {
            copies.iter_mut().for_each(|nodes| nodes.retain(|node| !spare.contains(node)));
            copies.push(spare);
        }
    }

    /// Where one copy serves a shard from several nodes, keeps a sound replica and gives up the others.
    pub(super) fn drop_surplus_replicas(&self, draft: &mut Draft) {
        let mut loads: BTreeMap<NodeId, usize> =
            draft.holdings().into_iter().map(|(node, shards)| (node, buckets(&shards))).collect();
        for (shard, mut replicas) in draft.shards.clone() {
            let serving = replicas.iter().filter(|replica| replica.serving).map(|replica| replica.node);
            let mut keepers: Vec<NodeId> = serving
                .filter(|&node| !self.is_leaving(draft, node) && self.sound_replica(node, shard).is_some())
                .collect();
            keepers.sort_by_key(|&node| (draft.copy_of(node), loads[&node], node));
            keepers.dedup_by_key(|node| draft.copy_of(*node));
            let is_surplus = |replica: &mut Replica| {
                let is_kept_instead =
                    |&keeper: &NodeId| keeper != replica.node && draft.are_in_one_copy(keeper, replica.node);
                replica.serving && keepers.iter().any(is_kept_instead)
            };
            for surplus in replicas.extract_if(.., is_surplus) {
                loads.entry(surplus.node).and_modify(|load| *load -= buckets(&[shard]));
            }
            draft.shards.insert(shard, replicas);
        }
    }
}

/// Moves nodes from the larger copies to the smallest while that brings their sizes closer. `cost` says what it would
/// take to move a node, or that it must stay.
fn even_out(copies: &mut [Vec<NodeId>], cost: impl Fn(NodeId) -> Option<usize>) {
    loop {
        let smallest = (0..copies.len()).min_by_key(|&copy| copies[copy].len()).expect("there is a copy");
        let larger = (0..copies.len()).filter(|&copy| copies[copy].len() > copies[smallest].len() + 1);
        let nodes = larger.flat_map(|copy| copies[copy].iter().map(move |&node| (copy, node)));
        let moves = nodes
            .filter_map(|(copy, node)| Some((Reverse(copies[copy].len()), cost(node)?, Reverse(node), copy)));
        let Some((_, _, Reverse(node), from)) = moves.min() else { return };
        copies[from].retain(|&other| other != node);
        copies[smallest].push(node);
    }
}
