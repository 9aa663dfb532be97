//! Tests many rows against a short range of an index, as in `?x a :Trial`, without sorting them.
//!
//! When the range is not much longer than the batch, a merge join reads all of it anyway. The ids of one kind
//! are dense, so the range fits in a bitmap that stays in the processor's cache, and each row is one lookup.

use hexad_model::{Id, Result};
use hexad_store::Matches;

use super::matching::{Graphs, Match, Place};
use crate::rows::Batch;
use crate::worker::Context;

const ROWS_MIN: f64 = 1_024.0;
/// Reading an entry in passing costs about this many times less than sorting and seeking a row.
const ENTRIES_PER_ROW_MAX: u64 = 8;
const BITMAP_BYTES_PER_ROW_MAX: u64 = 128;
const READ_ROWS: usize = 1_024;

/// The rows that match, or `None` if a merge join is the better way to find them.
pub(super) async fn sift(context: &Context, pattern: &Match, batch: &Batch) -> Result<Option<Batch>> {
    let ([Place::Const(first), Place::Const(second), Place::Bound(var)], None) =
        (pattern.places, pattern.graph)
    else {
        return Ok(None);
    };
    let is_one_graph = matches!(&pattern.graphs, Graphs::Among(graphs) if graphs.len() == 1);
    if (batch.len as f64) < context.engine.tuned(ROWS_MIN) || !(is_one_graph || pattern.merged) {
        return Ok(None);
    }
    let ids = batch.column(var);
    let (least, most) = ids.iter().fold((u64::MAX, 0), |(least, most), id| (least.min(id.0), most.max(id.0)));
    let (words, mut grant) = ((most - least) / 64 + 1, context.grant());
    let rows = context.engine.tuned(batch.len as f64) as u64;
    if words * 8 > rows * BITMAP_BYTES_PER_ROW_MAX
        || context.snapshot().estimate(pattern.order, &[first, second])?.entries > rows * ENTRIES_PER_ROW_MAX
        || !grant.try_reserve_spillable(words as usize * 8)
    {
        return Ok(None);
    }

    let (mut bitmap, mut matches) = (vec![0u64; words as usize], Matches::default());
    let mut scan = context.snapshot().scan(pattern.order, 2, vec![[first, second, Id::UNBOUND]]);
    while scan.next(&mut matches, READ_ROWS)? {
        let all_count = pattern.graphs.contains_all(&matches.columns[3]);
        for (id, graph) in matches.columns[2].iter().zip(&matches.columns[3]) {
            let bit = id.0.wrapping_sub(least);
            if let Some(word) = bitmap.get_mut((bit / 64) as usize) {
                *word |= u64::from(all_count || pattern.graphs.contains(*graph)) << (bit % 64);
            }
        }
        context.pace(matches.len() / 4).await?;
    }
    let (mut rows, mut kept) = (vec![0; batch.len], 0);
    for (row, bit) in ids.iter().map(|id| id.0 - least).enumerate() {
        rows[kept] = row as u32;
        kept += (bitmap[(bit / 64) as usize] >> (bit % 64) & 1) as usize;
    }
    Ok(Some(batch.take_without(&rows[..kept], &pattern.dropped)))
}
