//! The first part of a filter on text: drops the rows whose terms, where this shard has them, lack what the filter asks for.

use hexad_model::Result;
use hexad_plan::Var;
use hexad_sparql::Expr;
use hexad_store::Sieve;

use super::Site;
use crate::budget::Grant;
use crate::physical::ENTRY;
use crate::rows::Batch;

/// The text of fewer rows is as soon fetched, and may be in the node's cache.
const ROWS_MIN: usize = 128;
/// It gives up if it has kept most of this many rows.
const TRIAL_ROWS: usize = 32 << 10;
/// Sifting this many terms, or bytes, takes as long as one row of a join.
const TERMS_PER_ROW: usize = 2;
const BYTES_PER_ROW: usize = 64;
/// A row's key, position and verdict.
const ROW_BYTES: usize = 17;

#[derive(Default)]
pub(super) enum ClueFilter {
    #[default]
    Untried,
    Useless,
    Sifting {
        var: Var,
        sieves: Vec<Sieve>,
        rows: usize,
        kept_rows: usize,
        _grant: Grant,
    },
}

impl ClueFilter {
    pub fn apply(&mut self, site: &dyn Site, filter: &Expr, batch: Batch) -> Result<Batch> {
        if (batch.len as f64) < site.tuned(ROWS_MIN as f64) || site.scope().shard == ENTRY {
            return Ok(batch);
        }
        if matches!(self, Self::Untried) {
            *self = Self::new(site, filter).unwrap_or(Self::Useless);
        }
        let Self::Sifting { var, sieves, rows, kept_rows, .. } = self else { return Ok(batch) };
        let mut grant = site.grant();
        let Some(ids) = batch.get(*var).filter(|ids| grant.try_reserve_spillable(ids.len() * ROW_BYTES))
        else {
            return Ok(batch);
        };
        let (passed, bytes) = site.snapshot().sift_terms(ids, sieves)?;
        site.spend(batch.len / TERMS_PER_ROW + bytes / BYTES_PER_ROW);
        *rows += batch.len;
        let batch = batch.filter(|row| passed[row]);
        *kept_rows += batch.len;
        if *rows >= TRIAL_ROWS && *kept_rows > *rows / 8 * 7 {
            *self = Self::Useless;
        }
        Ok(batch)
    }

    fn new(site: &dyn Site, filter: &Expr) -> Option<Self> {
        let ((var, clues), mut grant) = (filter.clues()?, site.grant());
        grant.try_reserve_spillable(2 * clues.len() * size_of::<Sieve>()).then(|| {
            let sieves = clues.into_iter().map(Sieve::new).collect();
            Self::Sifting { var, sieves, rows: 0, kept_rows: 0, _grant: grant }
        })
    }
}
