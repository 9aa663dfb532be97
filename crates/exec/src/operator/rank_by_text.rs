//! Top-k pushed down, for a key whose text this shard has. [`super::rank`] does the same for numbers and dates.
//!
//! Reading the start of a term costs about as much as one seek. So where several joins would follow, the rows are put in the
//! order of those starts, and the best go first. The top-k at the end of the pipeline then publishes a bound, which rules out
//! the others. Only that bound drops a row: the order is a guess, and a row whose term is not found here is passed on.

use std::cmp::Ordering::Greater;
use std::ops::Range;

use hexad_model::{Id, Result};
use hexad_sparql::compare_head;

use super::Site;
use super::sort_keys::append_key;
use super::step::{BoxOperator, Input, Operator, Step};
use crate::budget::Grant;
use crate::physical::{Ranking, TextRanking};
use crate::rows::{Batch, distinct};

/// The terms of so many rows are held at a time.
const PIECE_ROWS_MAX: usize = 8 << 10;
/// The longest start of a term, twice for a vector that has just grown, and the row's places in some lists.
const ROW_BYTES: usize = 320;
/// If a lot leaves others in the race, since too few of its rows had partners, the next is this many times larger.
const LOT_GROWTH: usize = 4;
/// Fewer rows are passed on unread.
const READ_ROWS_MIN: f64 = 24.0;

struct BestFirst<'a> {
    site: &'a dyn Site,
    ranking: TextRanking,
    batch: Batch,
    /// The first row of `batch` that has not been looked at.
    next_row: usize,
    /// Rows that are still in the race, each with the place of its term's start in `heads`.
    waiting: Vec<(Range<usize>, u32)>,
    heads: Vec<u8>,
    /// What the keys of all those rows begin with, before the text.
    common_key: Vec<u8>,
    lot_rows: usize,
    grant: Grant,
}

pub(super) fn best_first(site: &dyn Site, ranking: TextRanking) -> BoxOperator<'_> {
    let (batch, next_row, waiting, heads, common_key, lot_rows) = Default::default();
    Box::new(BestFirst {
        site,
        ranking,
        batch,
        next_row,
        waiting,
        heads,
        common_key,
        lot_rows,
        grant: site.grant(),
    })
}

impl Operator for BestFirst<'_> {
    fn step(&mut self, input: &mut Input) -> Result<Step> {
        let (bound, descending) = (self.site.top_bound().lock().clone(), self.ranking.by.descending);
        let mut lot = Vec::new();
        if let Some(rest) = bound.strip_prefix(&*self.common_key) {
            self.waiting
                .retain(|(head, _)| compare_head(&self.heads[head.clone()], descending, rest) != Greater);
        }
        if self.waiting.is_empty() {
            if self.next_row == self.batch.len {
                let Some(batch) = input.take() else { return Ok(input.lack()) };
                (self.batch, self.next_row) = (batch, 0);
            }
            lot = self.read_piece(&bound)?;
        }
        let taken = self.waiting.len().min(self.lot_rows);
        if taken < self.waiting.len() {
            let heads = &self.heads;
            self.waiting.select_nth_unstable_by(taken, |(a, _), (b, _)| {
                let (a, b) = if descending { (b, a) } else { (a, b) };
                heads[a.clone()].cmp(&heads[b.clone()])
            });
            self.site.spend(self.waiting.len());
            self.lot_rows *= LOT_GROWTH;
        }
        lot.extend(self.waiting.drain(..taken).map(|(_, row)| row));
        // The next join is quicker if the rows keep their order.
        lot.sort_unstable();
        Ok(if lot.is_empty() { Step::Worked } else { Step::Rows(self.batch.take(&lot)) })
    }
}

impl BestFirst<'_> {
    /// Of the next rows, drops those beyond `bound`, and has those wait whose text decides. Gives the others.
    fn read_piece(&mut self, bound: &[u8]) -> Result<Vec<u32>> {
        let (site, Ranking { var, descending, top }) = (self.site, self.ranking.by);
        let piece = self.next_row as u32..self.batch.len.min(self.next_row + PIECE_ROWS_MAX) as u32;
        (self.next_row, self.lot_rows) = (piece.end as usize, top.max(1));
        site.spend(piece.len());

        let (tied, mut others) = self.split_ties(piece.clone(), bound);
        let rows_min = site.tuned(READ_ROWS_MIN) as usize + if bound.is_empty() { top * 3 / 2 } else { 0 };
        if tied.len() <= rows_min || !self.grant.try_reserve_spillable(tied.len() * ROW_BYTES) {
            return Ok(piece.collect());
        }
        let (column, rest) = (self.batch.column(var), &bound[self.common_key.len()..]);
        let (ids, positions) = distinct(&Vec::from_iter(tied.iter().map(|&row| column[row as usize])));
        // `None` if the term is beyond the bound, and empty if it was not found.
        let (mut places, heads) = (vec![Some(0..0); ids.len()], &mut self.heads);
        heads.clear();
        site.snapshot().read_heads(&ids, |position, head| {
            let shorter_head = places[position].take().unwrap_or_default();
            heads.truncate(heads.len() - shorter_head.len());
            if compare_head(head, descending, rest) != Greater {
                places[position] = Some(heads.len()..heads.len() + head.len());
                heads.extend_from_slice(head);
            }
            places[position].is_some()
        })?;
        for (row, position) in tied.into_iter().zip(positions) {
            match places[position as usize].clone() {
                Some(head) if head.is_empty() => others.push(row),
                head => self.waiting.extend(head.map(|head| (head, row))),
            }
        }
        Ok(others)
    }

    /// The `rows` that agree with `bound` in all that comes before the text, and the others. It sets `common_key`.
    fn split_ties(&mut self, rows: Range<u32>, bound: &[u8]) -> (Vec<u32>, Vec<u32>) {
        let Some((var, descending)) = self.ranking.after else { return (rows.collect(), Vec::new()) };
        let (column, mut key, mut last) = (self.batch.column(var), Vec::new(), (Id::UNBOUND, false));
        rows.partition(|&row| {
            let id = column[row as usize];
            if id != last.0 && id.is_inline() && !bound.is_empty() {
                key.clear();
                append_key(id, None, descending, &mut key);
                last = (id, bound.starts_with(&key));
                if last.1 {
                    self.common_key.clone_from(&key);
                }
            }
            last == (id, true)
        })
    }
}
