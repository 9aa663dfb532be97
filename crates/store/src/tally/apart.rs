//! Finding out that several runs have no triple in common within a range, so that their ranks can be added.
//!
//! The runs of bulk loads interleave, and merging their entries takes ten times as long as reading them. But they mostly have
//! different subjects, and that shows on the upper levels of their blocks (journal/counts.md).

use std::ops::Range;

use fixedbitset::FixedBitSet;
use hexad_model::{Id, Result};
use hexad_runtime::Pool;

use super::Part;
use crate::Domain;
use crate::entry::Key;
use crate::snapshot::View;

/// Clearing so many bits takes less time than sorting an id, and no more memory than the id.
const BITS_PER_ID_MAX: u64 = 64;

/// True only if no triple is in two of the `parts`, which are runs. The `keys` have one first column.
pub(super) fn are_apart(parts: &[Part<'_>], keys: &Range<Key>, view: &View) -> Result<bool> {
    let column = if keys.start[1] == keys.end[1] { 2 } else { 1 };
    let (entries, mut charge) =
        (parts.iter().map(Part::len).sum::<u64>() as usize, view.memory.overhead(Pool::Query));
    // It is bounded, as a scan's buffers are.
    charge.force_grow(2 * entries * size_of::<Id>());
    let mut ids = Vec::with_capacity(entries);
    for part in parts {
        part.distinct_values(keys, column, &mut ids)?;
    }
    let (least, most) =
        ids.iter().fold((Id::MAX, Id(0)), |(least, most), id| (least.min(*id), most.max(*id)));
    let domain = Domain { tag: least.tag(), buckets: view.shard };
    if least <= most && ids.iter().fold(true, |all, id| all & domain.contains(*id)) {
        let (first, last) = (domain.position(least), domain.position(most));
        if (last - first) / BITS_PER_ID_MAX <= ids.len() as u64 {
            let mut seen = FixedBitSet::with_capacity((last - first + 1) as usize);
            return Ok(!ids.iter().any(|id| seen.put((domain.position(*id) - first) as usize)));
        }
    }
    ids.sort_unstable();
    Ok(ids.is_sorted_by(|a, b| a < b))
}
