//! The rows that a search starts from: the shard's literals that may have some words.

use async_stream::try_stream;
use hexad_model::{Error, Result};
use hexad_plan::Var;
use hexad_text::{Search, Word};

use super::{Rows, Site};
use crate::rows::Batch;

/// Scanning this much text takes as long as one row of a join.
const BYTES_PER_ROW: usize = 16;
/// The more keys a join has at once, the closer together they lie.
const BATCH_ROWS: usize = 64 << 10;

pub(crate) fn candidates(site: &dyn Site, var: Var, words: Vec<Word>) -> Result<Rows<'_>> {
    let search =
        Search::of(words).map_err(|error| Error::Internal(format!("a task's search is invalid: {error}")))?;
    let (mut candidates, mut grant) = (site.snapshot().candidates(search), site.grant());
    Ok(Box::pin(try_stream! {
        let (mut ids, mut rows_max) = (Vec::new(), site.batch_rows(0));
        while let Some(bytes) = candidates.step(&mut ids, rows_max)? {
            grant.reserve_required(candidates.size_bytes(), "searching")?;
            site.pace(1 + bytes / BYTES_PER_ROW).await?;
            if ids.len() >= rows_max {
                site.pace(ids.len()).await?;
                yield Batch::blank(ids.len()).bind([(var, std::mem::take(&mut ids))]);
                rows_max = site.batch_rows(BATCH_ROWS.min(8 * rows_max));
            }
        }
        yield Batch::blank(ids.len()).bind([(var, ids)]);
    }))
}
