//! Merges sorted pieces into one sorted stream without repeats, with a tree of losers (Knuth 5.4.1).

use std::collections::VecDeque;
use std::hint::select_unpredictable;
use std::sync::Arc;

use hexad_model::Result;

use super::sorted::{BUFFER_BYTES, Entry, SortedReader, SortedWriter};
use crate::scratch::{Extent, Extents, ScratchSpace};

/// An entry as two numbers, which compare without a loop.
type Key = (u128, u128);

/// The key of a piece that has ended. No entry has it, since no term has the id `u64::MAX`.
const ENDED: Key = (u128::MAX, u128::MAX);

/// If the pieces' buffers would not fit in `budget_bytes`, some are merged beforehand.
pub(super) fn merge(
    pieces: Extents,
    budget_bytes: usize,
    space: &Arc<ScratchSpace>,
    emit: impl FnMut(Entry) -> Result<()>,
) -> Result<()> {
    let ways_max = (budget_bytes / BUFFER_BYTES).max(2);
    let (mut pieces, mut longer) = (pieces.iter(), VecDeque::new());
    loop {
        let count = pieces.len() + longer.len();
        let next = pieces.by_ref().chain(std::iter::from_fn(|| longer.pop_front().map(Ok)));
        if count <= ways_max {
            return merge_at_once(next, emit);
        }
        let mut scratch = space.create()?;
        let mut merged = SortedWriter::new(&mut scratch);
        merge_at_once(next.take(ways_max.min(count - ways_max + 1)), |entry| merged.push(entry))?;
        longer.push_back(merged.finish()?);
    }
}

fn merge_at_once(
    pieces: impl Iterator<Item = std::io::Result<Extent>>,
    mut emit: impl FnMut(Entry) -> Result<()>,
) -> Result<()> {
    let mut readers = pieces.map(|piece| piece.map(SortedReader::new)).collect::<Result<Vec<_>, _>>()?;
    let ways = readers.len();
    if ways == 0 {
        return Ok(());
    }
    let mut heads = readers.iter_mut().map(next_key).collect::<Result<Vec<Key>>>()?;

    // Node n has the children 2n and 2n + 1, and piece i is the leaf ways + i.
    let mut winners: Vec<usize> = (0..ways).chain(0..ways).collect();
    let mut losers = vec![0; ways];
    for node in (1..ways).rev() {
        let (left, right) = (winners[2 * node], winners[2 * node + 1]);
        (winners[node], losers[node]) =
            if heads[left] <= heads[right] { (left, right) } else { (right, left) };
    }

    let mut winner = winners[1];
    let mut previous = ENDED;
    while heads[winner] != ENDED {
        let (high, low) = heads[winner];
        if (high, low) != previous {
            emit([(high >> 64) as u64, high as u64, (low >> 64) as u64, low as u64])?;
            previous = (high, low);
        }
        // The winner's key is carried up rather than read again, so that no read waits for a comparison.
        let mut ours = next_key(&mut readers[winner])?;
        heads[winner] = ours;
        let mut node = (ways + winner) / 2;
        while node > 0 {
            let rival = losers[node];
            let theirs = heads[rival];
            // Who wins is a coin toss, so a branch here would be mispredicted half the time.
            let beaten = (theirs.0 < ours.0) | ((theirs.0 == ours.0) & (theirs.1 < ours.1));
            (winner, losers[node]) = select_unpredictable(beaten, (rival, winner), (winner, rival));
            ours = (
                select_unpredictable(beaten, theirs.0, ours.0),
                select_unpredictable(beaten, theirs.1, ours.1),
            );
            node /= 2;
        }
    }
    Ok(())
}

#[inline(always)]
fn next_key(reader: &mut SortedReader) -> Result<Key> {
    let join = |high: u64, low: u64| u128::from(high) << 64 | u128::from(low);
    Ok(reader.next()?.map_or(ENDED, |[a, b, c, d]| (join(a, b), join(c, d))))
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use proptest::prelude::*;

    use super::*;

    fn column() -> impl Strategy<Value = u64> + Clone {
        prop_oneof![0u64..3, (0u64..70_000).prop_map(|payload| 1 << 60 | payload), 0..u64::MAX]
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(32))]
        #[test]
        fn gives_each_entry_once_in_order(
            pieces in prop::collection::vec(prop::collection::vec(prop::array::uniform4(column()), 0..4000), 0..8),
            ways_max in 2usize..9,
        ) {
            let space = ScratchSpace::new(std::env::temp_dir());
            let mut scratch = space.create().unwrap();
            let expected: BTreeSet<Entry> = pieces.iter().flatten().copied().collect();
            let extents = pieces.into_iter().map(|mut piece| {
                piece.sort_unstable();
                let mut writer = SortedWriter::new(&mut scratch);
                piece.into_iter().for_each(|entry| writer.push(entry).unwrap());
                writer.finish().unwrap()
            });
            let mut merged = Vec::new();
            let emit = |entry| {
                merged.push(entry);
                Ok(())
            };
            merge(extents.collect(), ways_max * BUFFER_BYTES, &space, emit).unwrap();
            prop_assert_eq!(merged, Vec::from_iter(expected));
        }
    }
}
