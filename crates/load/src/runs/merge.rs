//! Merges sorted pieces into one sorted stream without repeats.

use std::collections::VecDeque;
use std::sync::Arc;

use hexad_model::Result;
use hexad_store::Tournament;

use super::sorted::{BUFFER_BYTES, Entry, SortedReader, SortedWriter};
use crate::scratch::{Extent, Extents, ScratchSpace};

/// No entry is this, since no term has the id `u64::MAX`.
const ENDED: Entry = Tournament::ENDED;
const EMITTED_ENTRIES: usize = 512;

/// If the pieces' buffers would not fit in `budget_bytes`, some are merged beforehand.
pub(super) fn merge(
    pieces: Extents,
    budget_bytes: usize,
    space: &Arc<ScratchSpace>,
    emit: impl FnMut(&[Entry]) -> Result<()>,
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
        merge_at_once(next.take(ways_max.min(count - ways_max + 1)), |entries| {
            entries.iter().try_for_each(|entry| merged.push(*entry))
        })?;
        longer.push_back(merged.finish()?);
    }
}

fn merge_at_once(
    pieces: impl Iterator<Item = std::io::Result<Extent>>,
    mut emit: impl FnMut(&[Entry]) -> Result<()>,
) -> Result<()> {
    let mut readers = pieces.map(|piece| piece.map(SortedReader::new)).collect::<Result<Vec<_>, _>>()?;
    let mut tournament = Tournament::new(readers.iter_mut().map(next_key).collect::<Result<_>>()?);
    let (mut previous, mut merged) = (ENDED, Vec::with_capacity(EMITTED_ENTRIES));
    while let Some((winner, &entry)) = tournament.winner() {
        if (0..4).fold(0, |bits, column| bits | (entry[column] ^ previous[column])) != 0 {
            merged.push(entry);
            previous = entry;
        }
        if merged.len() == EMITTED_ENTRIES {
            emit(&merged)?;
            merged.clear();
        }
        tournament.advance(next_key(&mut readers[winner])?);
    }
    emit(&merged)
}

#[inline(always)]
fn next_key(reader: &mut SortedReader) -> Result<Entry> {
    Ok(reader.next()?.unwrap_or(ENDED))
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
            let emit = |entries: &[Entry]| {
                merged.extend_from_slice(entries);
                Ok(())
            };
            merge(extents.collect(), ways_max * BUFFER_BYTES, &space, emit).unwrap();
            prop_assert_eq!(merged, Vec::from_iter(expected));
        }
    }
}
