//! Sorts a batch of one shard's entries in the three orderings of a side.
//!
//! Only the first column is sorted as a whole. Two orderings share it, and differ within its short stretches. The third
//! begins with the predicate, and follows from dealing the first out by predicate.

use hexad_model::{Order, Result, Side};
use rustc_hash::FxHashMap;

use super::sorted::{Entry, SortedReader};
use crate::scratch::Extents;

/// What an entry takes while its batch is sorted.
pub(super) const ENTRY_BYTES: usize = 2 * size_of::<Entry>() + size_of::<Stretch>();
/// More predicates than this are sorted, since their table would take too much memory.
const COUNTED_PREDICATES_MAX: usize = 4096;

/// A value of the first column, and the start and the end of neighbours that have it.
type Stretch = (u64, u32, u32);

/// The orderings of `side`, as they are made. A batch's entries come with the columns of the first.
pub(super) fn orders_of(side: Side) -> [Order; 3] {
    match side {
        Side::Subject => [Order::Spo, Order::Pso, Order::Sop],
        Side::Object => [Order::Ops, Order::Pos, Order::Osp],
    }
}

/// Keeps its arrays from one batch to the next.
#[derive(Default)]
pub(super) struct BatchSorter {
    entries: Vec<Entry>,
    spare: Vec<Entry>,
    stretches: Vec<Stretch>,
}

impl BatchSorter {
    /// Gives `emit` the distinct entries of `extents`, which has `count` in all, in each ordering of `side`.
    pub fn sort(
        &mut self,
        side: Side,
        (extents, count): (Extents, usize),
        mut emit: impl FnMut(Order, &[Entry]) -> Result<()>,
    ) -> Result<()> {
        self.entries.clear();
        self.spare.clear();
        self.stretches.clear();
        self.entries.reserve_exact(count);
        self.spare.reserve_exact(count);
        self.stretches.reserve_exact(count);
        for extent in extents.iter() {
            let mut reader = SortedReader::new(extent?);
            while let Some(entry) = reader.next()? {
                self.spare.push(entry);
            }
        }
        drop(extents);

        let [plain, by_predicate, swapped] = orders_of(side);
        self.group_by_first();
        sort_within_first(&mut self.entries);
        self.entries.dedup_by(|a, b| (0..4).all(|column| a[column] == b[column]));
        emit(plain, &self.entries)?;
        self.deal_by_predicate();
        emit(by_predicate, &self.spare)?;
        self.entries.iter_mut().for_each(|entry| entry.swap(1, 2));
        sort_within_first(&mut self.entries);
        emit(swapped, &self.entries)
    }

    /// From `spare` to `entries`. A subject's statements mostly come together, and are then moved together.
    fn group_by_first(&mut self) {
        let mut end = 0;
        self.stretches.extend(self.spare.chunk_by(|a, b| a[0] == b[0]).map(|stretch| {
            let start = end;
            end += stretch.len() as u32;
            (stretch[0][0], start, end)
        }));
        self.stretches.sort_unstable_by_key(|&(first, ..)| first);
        for &(_, start, end) in &self.stretches {
            match &self.spare[start as usize..end as usize] {
                [only] => self.entries.push(*only),
                stretch => self.entries.extend_from_slice(stretch),
            }
        }
    }

    /// From `entries` to `spare`, with the predicate first.
    fn deal_by_predicate(&mut self) {
        let Self { entries, spare, .. } = self;
        let turned = |&[first, predicate, other, graph]: &Entry| [predicate, first, other, graph];
        spare.truncate(entries.len());
        let mut places = FxHashMap::<u64, usize>::default();
        for entry in entries.iter() {
            *places.entry(entry[1]).or_default() += 1;
            if places.len() > COUNTED_PREDICATES_MAX {
                spare.iter_mut().zip(entries.iter()).for_each(|(place, entry)| *place = turned(entry));
                return spare.sort_unstable();
            }
        }
        let mut counts = Vec::from_iter(places.iter_mut());
        counts.sort_unstable_by_key(|(predicate, _)| **predicate);
        counts.into_iter().fold(0, |start, (_, count)| start + std::mem::replace(count, start));
        for entry in entries.iter() {
            let place = places.get_mut(&entry[1]).expect("it was counted");
            spare[*place] = turned(entry);
            *place += 1;
        }
    }
}

fn sort_within_first(entries: &mut [Entry]) {
    for stretch in entries.chunk_by_mut(|a, b| a[0] == b[0]).filter(|stretch| stretch.len() > 1) {
        stretch.sort_unstable_by_key(|&[_, second, third, graph]| {
            (u128::from(second) << 64 | u128::from(third), graph)
        });
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use proptest::prelude::*;

    use super::*;
    use crate::runs::sorted::write;
    use crate::scratch::ScratchSpace;

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(32))]
        #[test]
        fn gives_each_entry_once_in_each_ordering(
            pieces in prop_oneof![Just(3u64), Just(1 << 62)].prop_flat_map(|predicates| {
                prop::collection::vec(prop::collection::vec([0..40u64, 0..predicates, 0..9u64, 0..2u64], 0..4000), 0..6)
            }),
        ) {
            let (mut scratch, mut sorter) = (ScratchSpace::new(std::env::temp_dir()).create()?, BatchSorter::default());
            for side in Side::BOTH {
                let (all, mut orders) = (pieces.concat(), Vec::new());
                let extents = pieces.iter().map(|piece| write(&mut scratch, piece).unwrap()).collect();
                sorter.sort(side, (extents, all.len()), |order, entries| {
                    let in_order = |entry: &Entry| {
                        let quad = orders_of(side)[0].quad(entry.map(hexad_model::Id));
                        order.key(quad).map(|id| id.0)
                    };
                    assert!(BTreeSet::from_iter(all.iter().map(in_order)).iter().eq(entries));
                    orders.push(order);
                    Ok(())
                })?;
                prop_assert!(side.orders().iter().all(|order| orders.contains(order)));
            }
        }
    }
}
