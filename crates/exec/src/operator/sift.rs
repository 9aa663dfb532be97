//! A bitmap semijoin: tests many rows against a short range of an index, as in `?x a :Trial`, without sorting them.
//!
//! When the range is not much longer than the batch, a merge join reads all of it anyway. So it is read once into a
//! bitmap, which serves the task's later batches too, and each row is one lookup.

use hexad_model::{Id, Result};
use hexad_store::Matches;

use crate::budget::Grant;
use crate::physical::{GraphSet, Match, Place};
use crate::rows::{Batch, Bitmap, Extent};
use crate::worker::Context;

const ROWS_MIN: f64 = 512.0;
/// Reading an entry in passing costs about this many times less than sorting and seeking a row.
const ENTRIES_PER_ROW_MAX: u64 = 16;
const BITMAP_BYTES_PER_ROW_MAX: u64 = 256;
const READ_ROWS: usize = 2_048;

/// One pattern's bitmap, once some batch has been worth making it for.
#[derive(Default)]
pub(super) struct Semijoin(Option<(Bitmap, Extent, Grant)>);

impl Semijoin {
    /// The rows that match, or `None` if a merge join is the better way to find them.
    pub async fn apply(
        &mut self,
        context: &Context,
        pattern: &Match,
        batch: &Batch,
    ) -> Result<Option<Batch>> {
        let ([Place::Const(first), Place::Const(second), Place::Bound(var)], None) =
            (pattern.places, pattern.graph)
        else {
            return Ok(None);
        };
        let wanted = pattern.graphs.within(&context.header.dataset);
        let is_one_graph = matches!(wanted, GraphSet::Among([_]));
        let is_large = batch.len as f64 >= context.engine.tuned(ROWS_MIN);
        if !(is_large || self.0.is_some()) || !(is_one_graph || pattern.merged) {
            return Ok(None);
        }
        let ids = batch.column(var);
        let Some(needed) = Extent::of(&ids) else { return Ok(None) };
        if !self.0.as_ref().is_some_and(|(_, has, _)| has.least <= needed.least && needed.most <= has.most) {
            self.0 = None;
            // Later batches are likely to have ids just beyond those of this one.
            let margin = (needed.most.0 - needed.least.0) / 16;
            let extent = Extent {
                least: Id(needed.least.0.saturating_sub(margin)),
                most: Id(needed.most.0.saturating_add(margin).min(Id::MAX.0 - 1)),
            };
            let (rows, mut grant) = (context.engine.tuned(batch.len as f64) as u64, context.grant());
            let (prefix, range) = ([first, second], extent.least..Id(extent.most.0 + 1));
            if extent.bitmap_bytes() > rows * BITMAP_BYTES_PER_ROW_MAX
                || context.snapshot().estimate_range(pattern.order, &prefix, range.clone())?.entries
                    > rows * ENTRIES_PER_ROW_MAX
                || !grant.try_reserve_spillable(extent.bitmap_bytes() as usize)
            {
                return Ok(None);
            }
            let (mut bitmap, mut matches) = (Bitmap::new(extent), Matches::default());
            let mut scan = context.snapshot().scan_range(pattern.order, &prefix, range);
            while scan.next(&mut matches, READ_ROWS)? {
                let [_, _, found, graphs] = &matches.columns;
                if wanted.contains_all(graphs) {
                    bitmap.extend(found.iter().copied());
                } else {
                    bitmap.extend(
                        found
                            .iter()
                            .zip(graphs)
                            .filter(|(_, graph)| wanted.contains(**graph))
                            .map(|(id, _)| *id),
                    );
                }
                context.pace(matches.len() / 4).await?;
            }
            self.0 = Some((bitmap, extent, grant));
        }
        context.pace(batch.len / 4).await?;
        Ok(self.0.as_ref().map(|(bitmap, ..)| batch.take_without(&bitmap.select(&ids), &pattern.dropped)))
    }
}
