//! Hands on the rows of each batch in lots, the likeliest first, and drops those that the [`Threshold`] has meanwhile ruled out.
//!
//! A [`Judge`] says how likely a row is, from what can be known cheaply: a number or a date from its id, or the start of a term
//! that this shard has, or the [rank](IriRanks) of such an IRI. A row of which it knows nothing is passed on at once.

use std::cmp::Ordering::{self, Greater};
use std::ops::Range;

use hexad_model::{Id, Result};
use hexad_sparql::compare_head;
use hexad_store::IriRanks;

use super::{Threshold, standing};
use crate::budget::Grant;
use crate::operator::Site;
use crate::operator::sort_keys::append_key;
use crate::operator::step::{BoxOperator, Step, from_fn};
use crate::physical::{Ranking, TextRanking};
use crate::rows::{Batch, distinct};

/// If a lot leaves others in the race, since too few of its rows had partners, the next is this many times larger.
const LOT_GROWTH: usize = 4;
/// A smaller lot would not pay for its own pass through the operators that follow.
const LOT_ROWS_MIN: f64 = 32.0;
/// The longest start of a term, twice for a vector that has just grown, and the row's places in some lists.
const TEXT_ROW_BYTES: usize = 320;
/// Fewer rows are passed on with their text unread.
const READ_ROWS_MIN: f64 = 24.0;
/// If more rows of a piece have the same rank, they are told apart by their text.
const ROWS_PER_RANK_MAX: f64 = 16.0;

/// Rows that are still in the race, each with what its judge knows of it.
type Waiting<J> = Vec<(<J as Judge>::Mark, u32)>;

trait Judge: Send {
    type Mark: Send;
    /// So many rows wait at a time.
    const PIECE_ROWS_MAX: usize;

    /// Drops the `rows` that are beyond the `threshold`, and has those wait that it can tell apart. Gives the others.
    fn enter(
        &mut self,
        batch: &Batch,
        rows: Range<u32>,
        threshold: &Threshold,
        waiting: &mut Waiting<Self>,
    ) -> Result<Vec<u32>>;

    fn is_out(&self, mark: &Self::Mark, threshold: &Threshold) -> bool;

    fn compare(&self, a: &Self::Mark, b: &Self::Mark) -> Ordering;
}

pub(in crate::operator) fn by_number(site: &dyn Site, ranking: Ranking) -> BoxOperator<'_> {
    best_first(site, ByNumber(ranking), 2 * ranking.top)
}

/// Reading the start of a term costs about as much as one seek, so this pays only before several joins.
pub(in crate::operator) fn by_text(site: &dyn Site, ranking: TextRanking) -> BoxOperator<'_> {
    let judge = ByText { site, ranking, heads: Vec::new(), common_key: Vec::new(), grant: site.grant() };
    best_first(site, judge, ranking.by.top)
}

fn best_first<'a, J: Judge + 'a>(site: &'a dyn Site, mut judge: J, first_lot_rows: usize) -> BoxOperator<'a> {
    let mut lot_rows = first_lot_rows.max(site.tuned(LOT_ROWS_MIN).ceil() as usize);
    let (mut batch, mut next_row, mut waiting) = (Batch::default(), 0, Waiting::<J>::new());
    from_fn(move |input| {
        let (threshold, mut lot) = (site.threshold().lock().clone(), Vec::new());
        waiting.retain(|(mark, _)| !judge.is_out(mark, &threshold));
        if waiting.is_empty() {
            if next_row == batch.len {
                let Some(next) = input.take() else { return Ok(input.lack()) };
                (batch, next_row) = (next, 0);
            }
            let piece = next_row as u32..batch.len.min(next_row.saturating_add(J::PIECE_ROWS_MAX)) as u32;
            next_row = piece.end as usize;
            site.spend(piece.len() / 2);
            lot = judge.enter(&batch, piece, &threshold, &mut waiting)?;
        }
        let differs = |(mark, _): &(J::Mark, u32)| judge.compare(mark, &waiting[0].0).is_ne();
        let has_choice = waiting.len() > lot_rows + lot_rows / 2 && waiting.iter().any(differs);
        let taken = if has_choice { lot_rows } else { waiting.len() };
        if has_choice {
            waiting.select_nth_unstable_by(taken, |(a, _), (b, _)| judge.compare(a, b));
            site.spend(waiting.len() / 2);
            lot_rows *= LOT_GROWTH;
        }
        lot.extend(waiting.drain(..taken).map(|(_, row)| row));
        if lot.len() == batch.len {
            next_row = 0;
            return Ok(Step::Rows(std::mem::take(&mut batch)));
        }
        // The next join is quicker if the rows keep their order.
        lot.sort_unstable();
        Ok(if lot.is_empty() { Step::Worked } else { Step::Rows(batch.take(&lot)) })
    })
}

struct ByNumber(Ranking);

impl Judge for ByNumber {
    type Mark = i128;
    const PIECE_ROWS_MAX: usize = usize::MAX;

    fn enter(
        &mut self,
        batch: &Batch,
        rows: Range<u32>,
        threshold: &Threshold,
        waiting: &mut Waiting<Self>,
    ) -> Result<Vec<u32>> {
        let (column, mut others) = (batch.column(self.0.var), Vec::new());
        for row in rows {
            match standing(column[row as usize], self.0.descending) {
                Some(standing) if threshold.excludes_standing(standing) => {}
                Some(standing) => waiting.push((standing, row)),
                None => others.push(row),
            }
        }
        Ok(others)
    }

    fn is_out(&self, standing: &i128, threshold: &Threshold) -> bool {
        threshold.excludes_standing(*standing)
    }

    fn compare(&self, a: &i128, b: &i128) -> Ordering {
        a.cmp(b)
    }
}

struct ByText<'a> {
    site: &'a dyn Site,
    ranking: TextRanking,
    /// The starts of the waiting rows' terms, or of terms that those do not come before.
    heads: Vec<u8>,
    /// What the keys of all those rows begin with, before the text.
    common_key: Vec<u8>,
    grant: Grant,
}

impl Judge for ByText<'_> {
    /// A place in `heads`.
    type Mark = Range<usize>;
    const PIECE_ROWS_MAX: usize = 8 << 10;

    fn enter(
        &mut self,
        batch: &Batch,
        rows: Range<u32>,
        Threshold { key: bound, .. }: &Threshold,
        waiting: &mut Waiting<Self>,
    ) -> Result<Vec<u32>> {
        let (site, Ranking { var, descending, top }) = (self.site, self.ranking.by);
        let (mut tied, mut others) = self.split_ties(batch, rows.clone(), bound);
        let rows_min = site.tuned(READ_ROWS_MIN) as usize + if bound.is_empty() { top * 3 / 2 } else { 0 };
        if tied.len() <= rows_min || !self.grant.try_reserve_spillable(tied.len() * TEXT_ROW_BYTES) {
            return Ok(rows.collect());
        }
        site.spend(tied.len());
        let (column, rest) = (batch.column(var), &bound[self.common_key.len()..]);
        let ids_of = |rows: &[u32]| Vec::from_iter(rows.iter().map(|&row| column[row as usize]));
        let mut ids = ids_of(&tied);
        self.heads.clear();
        if let Some(ranks) = site.snapshot().iri_ranks(&ids)? {
            tied = self.enter_by_rank(&ranks, &ids, &tied, rest, waiting);
            ids = ids_of(&tied);
        }
        let (ids, positions) = distinct(&ids);
        // `None` if the term is beyond the bound, and empty if it was not found.
        let (mut places, heads) = (vec![Some(0..0); ids.len()], &mut self.heads);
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
                head => waiting.extend(head.map(|head| (head, row))),
            }
        }
        Ok(others)
    }

    fn is_out(&self, head: &Range<usize>, threshold: &Threshold) -> bool {
        let is_after =
            |rest| compare_head(&self.heads[head.clone()], self.ranking.by.descending, rest) == Greater;
        threshold.key.strip_prefix(&*self.common_key).is_some_and(is_after)
    }

    fn compare(&self, a: &Range<usize>, b: &Range<usize>) -> Ordering {
        let (a, b) = if self.ranking.by.descending { (b, a) } else { (a, b) };
        self.heads[a.clone()].cmp(&self.heads[b.clone()])
    }
}

impl ByText<'_> {
    /// As [`Judge::enter`] for the `rows` that have these `ids`, with a fence in place of each IRI. Gives those whose text must be read.
    fn enter_by_rank(
        &mut self,
        ranks: &IriRanks,
        ids: &[Id],
        rows: &[u32],
        bound: &[u8],
        waiting: &mut Waiting<Self>,
    ) -> Vec<u32> {
        let descending = self.ranking.by.descending;
        let mut ranked = Vec::from_iter(ranks.of(ids).into_iter().zip(rows));
        ranked.retain(|(rank, _)| {
            ranks.fence(*rank, descending).is_none_or(|it| compare_head(it, descending, bound) != Greater)
        });
        let mut counts = vec![0u32; ranks.rank_max() + 1];
        ranked.iter().for_each(|(rank, _)| counts[usize::from(*rank)] += 1);
        let (count_max, mut unread) = (self.site.tuned(ROWS_PER_RANK_MAX) as u32, Vec::new());
        for (rank, &row) in ranked {
            match ranks.fence(rank, descending).filter(|_| counts[usize::from(rank)] <= count_max) {
                Some(fence) => {
                    waiting.push((self.heads.len()..self.heads.len() + fence.len(), row));
                    self.heads.extend_from_slice(fence);
                }
                None => unread.push(row),
            }
        }
        unread
    }

    /// The `rows` that agree with `bound` in all that comes before the text, and the others. It sets `common_key`.
    fn split_ties(&mut self, batch: &Batch, rows: Range<u32>, bound: &[u8]) -> (Vec<u32>, Vec<u32>) {
        let Some((var, descending)) = self.ranking.after else { return (rows.collect(), Vec::new()) };
        let (column, mut key, mut last) = (batch.column(var), Vec::new(), (Id::UNBOUND, false));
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
