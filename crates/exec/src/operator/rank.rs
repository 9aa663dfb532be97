//! Top-k pushed down: rows that cannot be among the first `k` are dropped before the joins that would complete them.
//!
//! In "the ten heaviest compounds, with their labels", a compound without a label is no solution, so the ten cannot be
//! picked before the join. Instead this operator hands on the most promising rows first. The top-k operator at the end
//! of the pipeline publishes its threshold as soon as it holds `k` solutions, and every row beyond that is dropped here.
//! It judges by [`ordinal`]s, so it lets through all rows whose key is not an inline number or date.

use hexad_sparql::ordinal;

use super::Site;
use super::step::{BoxOperator, Step, from_fn};
use crate::physical::Ranking;
use crate::rows::Batch;

/// The first rows that it hands on are this many times the `top`, and each later lot is this many times larger.
const LOT_GROWTH: usize = 4;
/// A smaller lot would not pay for its own pass through the operators that follow.
const LOT_ROWS_MIN: f64 = 32.0;

pub(super) fn best_first(site: &dyn Site, ranking: Ranking) -> BoxOperator<'_> {
    let sign = if ranking.descending { -1 } else { 1 };
    let mut lot_rows = (2 * ranking.top).max(site.tuned(LOT_ROWS_MIN).ceil() as usize);
    let (mut batch, mut waiting) = (Batch::default(), Vec::new());
    from_fn(move |input| {
        let threshold = site.top_threshold().lock().map_or(i128::MAX, |ordinal| sign * ordinal);
        waiting.retain(|(ordinal, _)| *ordinal <= threshold);
        let mut lot = Vec::new();
        if waiting.is_empty() {
            batch = input.take().unwrap_or_default();
            for (row, &id) in (0u32..).zip(batch.column(ranking.var).iter()) {
                match ordinal(id) {
                    Some(ordinal) if sign * ordinal > threshold => {}
                    Some(ordinal) => waiting.push((sign * ordinal, row)),
                    None => lot.push(row),
                }
            }
            site.spend(batch.len / 2);
        }
        let has_choice = waiting.len() > 2 * lot_rows && waiting.iter().any(|it| it.0 != waiting[0].0);
        let taken = if has_choice { lot_rows } else { waiting.len() };
        if taken < waiting.len() {
            waiting.select_nth_unstable(taken);
            lot_rows *= LOT_GROWTH;
        }
        lot.extend(waiting.drain(..taken).map(|(_, row)| row));
        // The next join is quicker if the rows keep their order.
        lot.sort_unstable();
        Ok(if lot.is_empty() { input.lack() } else { Step::Rows(batch.take(&lot)) })
    })
}
