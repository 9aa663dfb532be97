//! Rules rows out by the start of their sort key, before any key is made.
//!
//! If the first key is a variable, most of its terms differ from a bound within their first few bytes. A shard compares those
//! where they lie in its dictionary, and decodes no more of them.

use std::cmp::Ordering::{Equal, Greater, Less};

use hexad_model::{Id, Result};
use hexad_plan::Var;
use hexad_sparql::compare_head;

use super::Site;
use crate::physical::{Bounds, ENTRY};
use crate::rows::{Batch, add, distinct};

/// So many terms are compared in the time of one row of a join.
const TERMS_PER_ROW: usize = 2;

/// What the sort keys of rows begin with.
#[derive(Clone, Copy)]
pub(super) enum FirstKey {
    Term { var: Var, descending: bool },
    Id(Var),
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Verdict {
    Before,
    Unknown,
    After,
}

impl Bounds {
    /// `compare` orders a key and a bound, or gives `Equal` if it cannot.
    #[inline]
    fn judge(&self, compare: impl Fn(&[u8]) -> std::cmp::Ordering) -> Verdict {
        match () {
            () if !self.last.is_empty() && compare(&self.last) == Greater => Verdict::After,
            () if !self.first.is_empty() && compare(&self.first) == Less => Verdict::Before,
            () => Verdict::Unknown,
        }
    }

    #[inline]
    fn judge_start(&self, start: &[u8]) -> Verdict {
        self.judge(|bound| {
            start.iter().zip(bound).map(|(a, b)| a.cmp(b)).find(|it| *it != Equal).unwrap_or(Equal)
        })
    }

    /// The rows that their notes so far do not rule out. Those that come before are added to `before`.
    pub(super) fn keep_by_notes(&self, rows: Batch, before: &mut u64) -> Result<Batch> {
        let verdicts = Vec::from_iter((0..rows.len).map(|row| self.judge_start(rows.note(row))));
        keep(rows, |row| verdicts[row], before)
    }

    /// As [`Self::keep_by_notes`], for rows that have none yet.
    pub(super) fn keep_by_first_key(
        &self,
        site: &dyn Site,
        key: FirstKey,
        rows: Batch,
        before: &mut u64,
    ) -> Result<Batch> {
        site.spend(rows.len / TERMS_PER_ROW);
        let (var, descending) = match key {
            FirstKey::Term { .. } if site.scope().shard == ENTRY => return Ok(rows),
            FirstKey::Term { var, descending } => (var, descending),
            FirstKey::Id(var) => {
                let verdicts =
                    Vec::from_iter(rows.column(var).iter().map(|id| self.judge_start(&id.0.to_be_bytes())));
                return keep(rows, |row| verdicts[row], before);
            }
        };
        let judge_all = |ids: &[Id]| -> Result<Vec<Verdict>> {
            let mut verdicts = vec![Verdict::Unknown; ids.len()];
            site.snapshot().read_heads(ids, |position, head| {
                verdicts[position] = self.judge(|bound| compare_head(head, descending, bound));
                verdicts[position] == Verdict::Unknown
            })?;
            Ok(verdicts)
        };
        let (ids, shard) = (rows.column(var), site.snapshot().shard());
        let is_here = |id: &Id| id.is_stored() && shard.contains(id.bucket());
        if !ids.iter().any(is_here) {
            drop(ids);
            return Ok(rows);
        }
        let verdicts = if ids.is_sorted() {
            let mut different = ids.to_vec();
            different.dedup();
            let (verdicts, mut position) = (judge_all(&different)?, 0);
            Vec::from_iter(ids.iter().map(|id| {
                position += usize::from(different[position] != *id);
                verdicts[position]
            }))
        } else {
            let (different, positions) = distinct(&ids);
            let verdicts = judge_all(&different)?;
            Vec::from_iter(positions.iter().map(|&position| verdicts[position as usize]))
        };
        drop(ids);
        keep(rows, |row| verdicts[row], before)
    }
}

fn keep(rows: Batch, verdict: impl Fn(usize) -> Verdict, before: &mut u64) -> Result<Batch> {
    let mut earlier = (0..rows.len).filter(|&row| verdict(row) == Verdict::Before);
    *before = earlier.try_fold(*before, |sum, row| add(sum, rows.weight(row)))?;
    Ok(rows.filter(|row| verdict(row) == Verdict::Unknown))
}
