//! Groups an attempt's shards into cells, so that no node has to talk to all the others.
//!
//! A cell is about √n shards, on one machine where several nodes share one. Whoever has work for some of a
//! cell's shards sends one message, to a *head* among them, which asks its neighbours and answers for all.
//! Between stages, a cell's rows wait at its *shuffle relay*.
//!
//! The cells are the rows of a grid. Each node prefers heads and shuffle relays in one column of it, so the work
//! is spread, and yet a node needs connections only along its own cell and along a column or two.
//!
//! In a small cluster every shard is a cell, and its own head and shuffle relay.

use std::collections::BTreeMap;

use hexad_model::{Member, NodeId, Placement};
use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::physical::ShardIndex;

/// A cell has up to this many times √n shards. Messages between cells grow with the square of their number.
pub(crate) const CELL_SIZE_FACTOR: f64 = 2.0;

#[derive(Debug, Clone, Default, PartialEq)]
pub(crate) struct Cells {
    /// The size of the largest cell.
    columns: u16,
    /// For each shard, its cell's shuffle relay, which also names the cell. Empty if every shard is a cell.
    shuffle_relays: Vec<ShardIndex>,
}

impl Cells {
    /// `machines` has each shard's. Of a cell's shards, the least `reluctant` in `entry`'s column is the shuffle relay.
    pub fn new<R: Ord>(
        machines: impl Iterator<Item = impl Ord>,
        size_max: usize,
        entry: NodeId,
        reluctance: impl Fn(ShardIndex) -> R,
    ) -> Self {
        let mut by_machine = BTreeMap::<_, Vec<ShardIndex>>::new();
        (0..).zip(machines).for_each(|(shard, machine)| by_machine.entry(machine).or_default().push(shard));
        let (mut groups, small): (Vec<_>, Vec<_>) =
            by_machine.into_values().partition(|shards| shards.len() >= (size_max / 4).max(2));
        let mut pooled = small.concat();
        pooled.sort_unstable();
        groups.extend(Some(pooled).filter(|pooled| !pooled.is_empty()));

        let even_size = |shards: usize| shards.div_ceil(shards.div_ceil(size_max));
        let members = || groups.iter().flat_map(|shards| shards.chunks(even_size(shards.len())));
        let mut cells = Self {
            columns: members().map(<[_]>::len).max().unwrap_or(0) as u16,
            shuffle_relays: vec![0; groups.iter().map(Vec::len).sum()],
        };
        for cell in members() {
            let shuffle_relay =
                cell.iter().min_by_key(|&&shard| (reluctance(shard), cells.distance(entry, shard)));
            cell.iter().for_each(|&shard| {
                cells.shuffle_relays[usize::from(shard)] = *shuffle_relay.unwrap_or(&shard)
            });
        }
        cells
    }

    /// Whether any shard is reached through another.
    pub fn have_heads(&self) -> bool {
        !self.shuffle_relays.is_empty()
    }

    pub fn shuffle_relay(&self, shard: ShardIndex) -> ShardIndex {
        self.shuffle_relays.get(usize::from(shard)).copied().unwrap_or(shard)
    }

    /// How far `shard` is from `node`'s column. The other columns are in no order, or one shard of a small cell would be
    /// the nearest to all those that the cell lacks.
    fn distance(&self, node: NodeId, shard: ShardIndex) -> u32 {
        let column = node.wrapping_mul(0x9E37_79B9) >> 16;
        ((u32::from(shard) + column) % u32::from(self.columns.max(1))).wrapping_mul(0x9E37_79B9)
    }

    /// Sorts work for shards by cell, and gives each cell's with the head that `caller` should send it to.
    /// A head always has some of the work itself, so that a query meets no node that it does not need.
    pub fn gather<T>(
        &self,
        caller: NodeId,
        work: impl IntoIterator<Item = T>,
        shard_of: impl Fn(&T) -> ShardIndex,
    ) -> Vec<(ShardIndex, Vec<T>)> {
        let mut by_cell = BTreeMap::<ShardIndex, Vec<T>>::new();
        work.into_iter()
            .for_each(|item| by_cell.entry(self.shuffle_relay(shard_of(&item))).or_default().push(item));
        let with_head = |(shuffle_relay, work): (ShardIndex, Vec<T>)| {
            let head = work.iter().map(&shard_of).min_by_key(|&shard| self.distance(caller, shard));
            (head.unwrap_or(shuffle_relay), work)
        };
        by_cell.into_iter().map(with_head).collect()
    }
}

/// The cells of an attempt that meets no trouble, for whoever keeps connections open for it.
pub struct CellNodes {
    /// Each in the order of its columns.
    pub cells: Vec<Vec<NodeId>>,
    /// Those that `entry` prefers.
    pub heads: Vec<NodeId>,
}

impl CellNodes {
    /// `replicas` has one for each shard.
    pub fn of(placement: &Placement, replicas: &[NodeId], entry: NodeId) -> Self {
        let size_max = (CELL_SIZE_FACTOR * (replicas.len() as f64).sqrt()).max(2.0) as usize;
        let machines = replicas.iter().map(|&node| placement.member(node).map(Member::host));
        let (cells, node) = (Cells::new(machines, size_max, entry, |_| ()), |it| replicas[usize::from(it)]);
        let (heads, members): (Vec<_>, Vec<_>) =
            cells.gather(entry, 0..replicas.len() as ShardIndex, |&shard| shard).into_iter().unzip();
        let in_order = |mut shards: Vec<ShardIndex>| {
            shards.sort_by_key(|shard| shard % cells.columns);
            shards.into_iter().map(node).collect()
        };
        Self {
            cells: members.into_iter().map(in_order).collect(),
            heads: heads.into_iter().map(node).collect(),
        }
    }
}

/// Every task carries the cells, so they are written as runs of shards with one shuffle relay.
impl Serialize for Cells {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let runs = self.shuffle_relays.chunk_by(PartialEq::eq).map(|run| (run[0], run.len() as u16));
        (self.columns, runs.collect::<Vec<_>>()).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Cells {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let (columns, runs) = <(u16, Vec<(ShardIndex, u16)>)>::deserialize(deserializer)?;
        let shards: usize = runs.iter().map(|&(_, len)| usize::from(len)).sum();
        if shards > hexad_model::BUCKETS
            || runs.iter().any(|&(shuffle_relay, _)| usize::from(shuffle_relay) >= shards)
        {
            return Err(D::Error::custom("the cells name shards that cannot exist"));
        }
        let mut shuffle_relays = Vec::with_capacity(shards);
        runs.into_iter()
            .for_each(|(relay, len)| shuffle_relays.extend(std::iter::repeat_n(relay, len.into())));
        Ok(Self { columns, shuffle_relays })
    }
}

/// Some of an attempt's shards, at a bit each.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct ShardSet(Vec<u8>);

impl ShardSet {
    pub fn insert(&mut self, shard: ShardIndex) {
        let byte = usize::from(shard / 8);
        if self.0.len() <= byte {
            self.0.resize(byte + 1, 0);
        }
        self.0[byte] |= 1 << (shard % 8);
    }

    pub fn iter(&self) -> impl Iterator<Item = ShardIndex> {
        let shards = (0..self.0.len() * 8).filter(|shard| self.0[shard / 8] & 1 << (shard % 8) != 0);
        shards.map(|shard| shard as ShardIndex)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    fn shuffle_relays(cells: &Cells) -> Vec<ShardIndex> {
        BTreeSet::from_iter(cells.shuffle_relays.iter().copied()).into_iter().collect()
    }

    #[test]
    fn a_cell_is_a_machine_and_all_entry_nodes_together_use_one_column_each() {
        let mut columns = BTreeSet::new();
        for entry in 0..1_000 {
            let cells = Cells::new((0..325).map(|shard| shard / 25), 36, entry, |_| ());
            assert!((0..325).all(|shard| cells.shuffle_relay(shard) / 25 == shard / 25));
            columns.insert(shuffle_relays(&cells));
            let bytes = postcard::to_stdvec(&cells).unwrap();
            assert!(bytes.len() < 50);
            assert_eq!(postcard::from_bytes::<Cells>(&bytes).unwrap(), cells);
        }
        assert_eq!(columns.len(), 25);
        assert!(columns.iter().all(|column| column.len() == 13));
    }

    #[test]
    fn no_shard_of_a_smaller_cell_leads_it_for_many_more_entry_nodes_than_the_others() {
        let mut led = [0; 133];
        for entry in 0..2_300 {
            shuffle_relays(&Cells::new(0..133, 23, entry, |_| ()))
                .into_iter()
                .for_each(|it| led[usize::from(it)] += 1);
        }
        assert!(led.iter().all(|&entries| entries < 250), "{led:?}");
    }

    #[test]
    fn large_machines_are_cut_and_small_ones_pooled() {
        assert_eq!(shuffle_relays(&Cells::new((0..100).map(|_| 0), 20, 1, |_| ())).len(), 5);
        assert_eq!(shuffle_relays(&Cells::new(0..100, 20, 1, |_| ())).len(), 5);
        assert_eq!(shuffle_relays(&Cells::new(0..14, 7, 1, |_| ())).len(), 2);
    }

    #[test]
    fn a_reluctant_shard_is_no_shuffle_relay_and_a_head_has_work() {
        let cells = Cells::new((0..40).map(|shard| shard / 20), 20, 1, |shard| shard % 20 != 7);
        assert_eq!(shuffle_relays(&cells), [7, 27]);
        let gathered = cells.gather(1, [3, 30, 4], |&shard| shard);
        assert!(matches!(&gathered[..], [(3 | 4, low), (30, high)] if *low == [3, 4] && *high == [30]));
    }
}
