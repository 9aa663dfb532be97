//! The operators that run pipelines of their own: `OPTIONAL` and `EXISTS` over the shard's own data, and `UNION`.

use std::sync::Arc;

use hexad_model::{Id, Result};
use hexad_plan::Var;

use super::driver::Inner;
use super::join::marked;
use super::step::{BoxOperator, Input, Need, Operator, Step};
use super::{Driver, Feed, Site};
use crate::physical::Op;
use crate::rows::{Batch, Buffer};

struct Nested<'a> {
    site: &'a dyn Site,
    ops: &'a [Op],
    row: Var,
    outcome: Option<Var>,
    /// The batch in hand, and which of its rows have led to anything.
    batch: Option<(Batch, Vec<bool>)>,
    inner: Inner<'a>,
}

/// Runs `ops` on each batch, and remembers which rows led to anything.
pub(super) fn nested<'a>(
    site: &'a dyn Site,
    ops: &'a [Op],
    row: Var,
    outcome: Option<Var>,
) -> BoxOperator<'a> {
    Box::new(Nested { site, ops, row, outcome, batch: None, inner: Inner::default() })
}

impl Nested<'_> {
    fn begin(&mut self, batch: Batch) -> Result<Step> {
        // A test needs only the columns that it reads.
        let is_needed = |var: Var| self.outcome.is_none() || self.ops.iter().any(|op| op.may_read(var));
        let mut columns = Vec::with_capacity(batch.columns.len() + 1);
        columns.extend(batch.columns.iter().filter(|(var, _)| is_needed(*var)).cloned());
        let weights = batch.weights.as_ref().filter(|_| self.outcome.is_none()).cloned();
        let numbered = Batch { len: batch.len, columns, weights, notes: batch.notes.clone() }
            .bind([(self.row, (0..batch.len as u64).map(Id).collect())]);
        let matched = vec![false; batch.len];
        self.batch = Some((batch, matched));
        Ok(self.inner.start(Driver::new(self.site, self.ops, Feed::rows(self.site, numbered), usize::MAX)?))
    }
}

impl Operator for Nested<'_> {
    fn step(&mut self, input: &mut Input) -> Result<Step> {
        let Some((_, matched)) = &mut self.batch else {
            let batch = input.take().filter(|batch| !batch.is_empty());
            return batch.map_or(Ok(input.lack()), |batch| self.begin(batch));
        };
        Ok(match self.inner.step()? {
            Some(Step::Rows(mut found)) => {
                found
                    .remove(self.row)
                    .into_iter()
                    .flatten()
                    .for_each(|number| matched[number.0 as usize] = true);
                if self.outcome.is_none() { Step::Rows(found) } else { Step::Worked }
            }
            Some(step) => step,
            None => {
                let (batch, matched) = self.batch.take().expect("it is in hand");
                Step::Rows(match self.outcome {
                    Some(var) => marked(batch, var, &matched),
                    None => batch.filter(|row| !matched[row]),
                })
            }
        })
    }

    fn need(&mut self) -> Need<'_> {
        self.inner.need()
    }
}

struct Union<'a> {
    site: &'a dyn Site,
    /// Those that have yet to begin.
    arms: &'a [Vec<Op>],
    last_rows: usize,
    /// The last arm takes it, and so need not copy its batches.
    rows: Option<Arc<Buffer>>,
    inner: Inner<'a>,
}

/// Passes all the rows through each of the `arms` in turn.
pub(super) fn union<'a>(site: &'a dyn Site, arms: &'a [Vec<Op>], last_rows: usize) -> BoxOperator<'a> {
    Box::new(Union { site, arms, last_rows, rows: Some(Arc::new(site.buffer())), inner: Inner::default() })
}

impl Operator for Union<'_> {
    fn step(&mut self, input: &mut Input) -> Result<Step> {
        if let Some(batch) = input.take() {
            self.rows.as_mut().and_then(Arc::get_mut).expect("no arm has begun").push(batch)?;
        }
        if !input.has_ended {
            return Ok(Step::Starved);
        }
        if let Some(step) = self.inner.step()? {
            return Ok(step);
        }
        let (Some(ops), Some(rows)) = (self.arms.split_off_first(), self.rows.take()) else {
            return Ok(Step::Done);
        };
        if self.arms.is_empty() {
            self.site.count_spill(&rows);
        } else {
            self.rows = Some(rows.clone());
        }
        Ok(self.inner.start(Driver::new(self.site, ops, Feed::buffer(self.site, rows), self.last_rows)?))
    }

    fn need(&mut self) -> Need<'_> {
        self.inner.need()
    }
}
