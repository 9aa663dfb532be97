//! Keeps the tasks of a top-k from completing rows that cannot be in the answer. See journal/hubs-at-size.md.
//!
//! Within a task, the likeliest rows go first through the last joins, and the rest are ruled out before them.
//!
//! Among tasks, hashing deals the first `k` rows out about evenly. So each gets a *quota* that is well above its share and far
//! below `k`. If no task's last row is among the first `k` of all, none has held back a better one. Otherwise the stage runs again.

use std::sync::Arc;

use hexad_model::{Id, Inline, Result};
use hexad_plan::order::Site;
use hexad_plan::{Select, Var, VarSet};
use hexad_sparql::Expr;

use super::{Fragment, Planner};
use crate::dispatch::census::Question;
use crate::operator::{Driver, Feed};
use crate::physical::{ENTRY, Op, Ranking, Route, TextRanking};
use crate::rows::Buffer;

/// Fewer rows are not worth ranking by their text.
const RANKED_ROWS_MIN: f64 = 64.0;
/// A quota must spare each task this many rows. Its input is kept for a second run, and freeing that takes a message.
const SPARED_ROWS_MIN: f64 = 32.0;
/// A shard that has not split has twice the share of one that has.
const SHARES_PER_QUOTA: f64 = 2.0;
/// A quota is larger again by so many standard deviations, and so many rows.
const DEVIATIONS: f64 = 4.0;

impl Planner<'_> {
    /// Adds the operators that rule rows out early, to `rows` that are about to be cut to the `top` of `select`.
    pub(super) fn rank_early(&self, rows: &mut Fragment, select: &Select, top: usize) {
        let mut keys = select.order.iter().map_while(|key| match key.formula.expr {
            Expr::Column(var) => Some(Ranking { var, descending: key.descending, top }),
            _ => None,
        });
        let Some(first) = keys.next() else { return };
        let by_text = [
            Some(TextRanking { after: None, by: first }),
            keys.next().map(|by| TextRanking { after: Some((first.var, first.descending)), by }),
        ];
        let is_worth_it = rows.rows >= self.tuned(RANKED_ROWS_MIN);
        let is_here = |it: &TextRanking| self.shards() == 1 || rows.site() == Site::Home(it.by.var);
        let by_text = by_text.map(|ranking| ranking.filter(|it| is_worth_it && is_here(it)));
        for branch in &mut rows.branches {
            branch.note_rows(rows.rows);
            first.push_down(&mut branch.ops);
            by_text
                .iter()
                .flatten()
                .for_each(|ranking| ranking.push_down(&mut branch.ops, branch.steady_ops));
        }
    }

    /// What [`super::summary::final_ops`] make the answer of, for a `select` that is sorted and has a limit.
    pub(super) async fn top(&mut self, select: &Select) -> Result<Arc<Buffer>> {
        let rows = self.solutions(Fragment::unit(), select, None, &VarSet::default()).await?;
        if let Some(found) = self.top_by_quota(&rows, select).await? {
            return Ok(found);
        }
        let sent = self.send_solutions(rows, select, ENTRY).await?;
        self.received(sent).await
    }

    /// `None` unless the `rows` of `select` suit a quota, and it was large enough.
    async fn top_by_quota(&mut self, rows: &Fragment, select: &Select) -> Result<Option<Arc<Buffer>>> {
        let ([branch], Site::Home(_), Some(needed)) = (&rows.branches[..], rows.site(), select.rows_needed())
        else {
            return Ok(None);
        };
        let mut last_ops =
            branch.ops.iter().rev().skip_while(|op| matches!(op, Op::Project { .. } | Op::Least(_)));
        if !matches!(last_ops.next(), Some(Op::SortKeys { top: Some(_), .. })) || !rows.can_run_twice() {
            return Ok(None);
        }
        let tasks = self.tasks_with_rows(rows).await?;
        let share = needed as f64 / tasks;
        let quota = (SHARES_PER_QUOTA * share + self.tuned(DEVIATIONS) * (share.sqrt() + 1.0)).ceil();
        if (rows.rows / tasks).min(needed as f64) < quota + self.tuned(SPARED_ROWS_MIN) {
            return Ok(None);
        }

        let (mut rationed, position) = (Fragment { rows: quota * tasks, ..rows.clone() }, self.fresh_var());
        for op in &mut rationed.branches[0].ops {
            if let Op::SortKeys { top: Some(top), .. }
            | Op::Rank(Ranking { top, .. })
            | Op::RankByText(TextRanking { by: Ranking { top, .. }, .. }) = op
            {
                *top = quota as usize;
            }
        }
        let numbered = VarSet::of(position);
        let rationed =
            rationed.then(Op::Least(quota as u64)).binds(&numbered, &numbered).then(Op::Number(position));
        let text_columns = self.last_text(&rationed, select);
        let found = self.run_with_text(rationed, Route::To(vec![ENTRY]), text_columns).await?;
        let found = self.received(found).await?;
        let last = Inline::Integer(quota as i64 - 1).id().expect("a top is small");
        let sure_rows = self.rows_up_to(found.clone(), (position, last), select.distinct).await?;
        Ok(sure_rows.is_none_or(|rows| rows >= needed).then_some(found))
    }

    /// How many tasks would have the `rows`, if all had as many as the fullest. A scan runs everywhere, but finds only its band's.
    async fn tasks_with_rows(&self, rows: &Fragment) -> Result<f64> {
        let tasks = rows.shards(self.near_shard).len() as f64;
        let [Op::Match(scan), ..] = &rows.branches[0].ops[..] else {
            return Ok(tasks);
        };
        if !self.layout.needs_census() || !scan.may_be_long || self.must_guess() {
            return Ok(tasks);
        }
        let constants = scan.constant_prefix();
        let prefix = std::array::from_fn(|column| constants.get(column).copied().unwrap_or(Id::UNBOUND));
        let question = Question { order: scan.order, prefix, is_for_stored: false };
        let tally = self.dispatcher.census(vec![question]).await?[&question];
        Ok((tally.entries as f64 / tally.densest.1.max(1) as f64).clamp(1.0, tasks))
    }

    /// How many solutions surely come no later than the first of the `rows` in which `position` is `last`. `None` if none is.
    async fn rows_up_to(
        &self,
        rows: Arc<Buffer>,
        (position, last): (Var, Id),
        distinct: bool,
    ) -> Result<Option<u64>> {
        let (ops, mut count, mut previous_key) = ([Op::Sort], 0u64, Vec::new());
        let mut batches = Driver::new(self.site, &ops, Feed::buffer(self.site, rows), usize::MAX)?;
        while let Some(batch) = batches.next().await? {
            for (row, &number) in batch.column(position).iter().enumerate() {
                let is_new = batch.note(row) != previous_key;
                count = count.saturating_add(if distinct { is_new.into() } else { batch.weight(row) });
                if number == last {
                    return Ok(Some(count));
                }
                batch.note(row).clone_into(&mut previous_key);
            }
        }
        Ok(None)
    }
}
