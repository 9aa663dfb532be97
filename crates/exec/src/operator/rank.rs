//! Top-k pushed down: rows that cannot be among the first `k` are dropped before the joins that would complete them.
//!
//! In "the ten heaviest compounds, with their labels", a compound without a label is no solution, so the ten cannot be
//! picked before the join. Instead this operator hands on the most promising rows first. The top-k operator at the end
//! of the pipeline publishes its threshold as soon as it holds `k` solutions, and every row beyond that is dropped here.
//! It judges by [`ordinal`]s, so it lets through all rows whose key is not an inline number or date.

use async_stream::try_stream;
use futures::TryStreamExt;
use hexad_sparql::ordinal;

use super::Rows;
use crate::physical::Ranking;
use crate::worker::Context;

/// The first rows that it hands on are this many times the `top`, and each later lot is this many times larger.
const LOT_GROWTH: usize = 4;
/// A smaller lot would not pay for its own pass through the operators that follow.
const LOT_ROWS_MIN: f64 = 32.0;

pub(super) fn best_first<'a>(context: &'a Context, ranking: Ranking, mut input: Rows<'a>) -> Rows<'a> {
    Box::pin(try_stream! {
        let sign = if ranking.descending { -1 } else { 1 };
        let mut lot_rows = (2 * ranking.top).max(context.engine.tuned(LOT_ROWS_MIN).ceil() as usize);
        while let Some(batch) = input.try_next().await? {
            let threshold = || context.top_threshold.lock().map_or(i128::MAX, |ordinal| sign * ordinal);
            let (mut waiting, mut lot, first_threshold) = (Vec::new(), Vec::new(), threshold());
            for (row, &id) in (0u32..).zip(batch.column(ranking.var).iter()) {
                match ordinal(id) {
                    Some(ordinal) if sign * ordinal > first_threshold => {}
                    Some(ordinal) => waiting.push((sign * ordinal, row)),
                    None => lot.push(row),
                }
            }
            context.pace(batch.len / 2).await?;
            while !waiting.is_empty() || !lot.is_empty() {
                let taken = if waiting.len() > 2 * lot_rows { lot_rows } else { waiting.len() };
                if taken < waiting.len() {
                    waiting.select_nth_unstable(taken);
                    lot_rows *= LOT_GROWTH;
                }
                lot.extend(waiting.drain(..taken).map(|(_, row)| row));
                // The next join is quicker if the rows keep their order.
                lot.sort_unstable();
                yield batch.take(&std::mem::take(&mut lot));
                let threshold = threshold();
                waiting.retain(|(ordinal, _)| *ordinal <= threshold);
            }
        }
    })
}
