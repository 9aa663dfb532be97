//! The join of a scan's keys with one run or memtable.

use hexad_model::{Commit, Id, Order, Result};

use super::Matches;
use super::seeker::Seeker;
use crate::clears::{Clears, LastGraph};
use crate::entry::{Entry, Key, gallop, key_of, precedes, share_prefix};
use crate::run::IndexRun;
use crate::snapshot::View;

/// The newest version of a quad that the snapshot can see in one layer; it may be a tombstone. Layers are
/// ordered by age, so its commit no longer matters, and the position of its key is kept there instead.
pub(super) type Row = Entry;

#[inline]
pub(super) fn key_position(row: &Row) -> u32 {
    row.commit() as u32
}

#[inline]
fn row_stamp(key_position: u32, is_insert: bool) -> u64 {
    u64::from(key_position) << 1 | u64::from(is_insert)
}

pub(super) struct Join<'a> {
    pub view: &'a View,
    pub order: Order,
    pub prefix_len: usize,
    pub keys: &'a [[Id; 3]],
}

impl Join<'_> {
    #[inline]
    fn sees_all(&self, run: &IndexRun) -> bool {
        run.summary.last_commit <= self.view.at && self.view.clears.latest() <= run.summary.first_commit
    }

    /// Whether the snapshot sees the run's entries that have this graph and stamp.
    #[inline]
    fn sees(&self, run: &IndexRun, (graph, stamp): (u64, u64)) -> bool {
        let sample = Entry { columns: [0, 0, 0, graph], stamp: run.adopted_stamp().unwrap_or(stamp) };
        sample.commit() <= self.view.at && !self.view.clears.hide(&sample, &mut None)
    }
}

enum Source {
    Run { index: usize, seeker: Seeker },
    Memtable { index: usize, position: usize },
}

pub(super) struct Layer {
    source: Source,
    batch: Batch,
    taken: usize,
}

#[derive(Default)]
struct Batch {
    /// The position of the key being matched in a memtable. Past the last key, the layer is done.
    key: usize,
    rows: Vec<Row>,
    has_tombstones: bool,
    /// The versions of a quad can straddle two blocks or two batches.
    previous: Option<[u64; 4]>,
    last_graph: LastGraph,
}

impl Layer {
    /// Oldest first.
    pub fn all(view: &View, order: Order) -> Vec<Self> {
        let runs = view.runs().index(order);
        let mut layers = Vec::with_capacity(runs.len() + view.memtable_count());
        let mut add = |source| layers.push(Self { source, batch: Batch::default(), taken: 0 });
        for index in (0..runs.len()).filter(|index| runs[*index].summary.first_commit <= view.at) {
            add(Source::Run { index, seeker: Seeker::new() });
        }
        for index in 0..view.memtable_count() {
            let (memtable, at) = view.memtable(index);
            if memtable.first_commit <= at && !memtable.indexes[order as usize].is_empty() {
                add(Source::Memtable { index, position: 0 });
            }
        }
        layers
    }

    #[inline]
    pub fn rows(&self) -> &[Row] {
        &self.batch.rows[self.taken..]
    }

    #[inline]
    pub fn take_through(&mut self, bound: (u128, u128)) -> &[Row] {
        let start = self.taken;
        self.taken += self.rows().partition_point(|row| row.quad() <= bound);
        &self.batch.rows[start..self.taken]
    }

    /// Trades its buffer for an empty one, which saves a copy, if that is the same as taking through `bound`.
    #[inline]
    pub fn swap_if_all_within(&mut self, bound: (u128, u128), empty: &mut Vec<Row>) -> bool {
        let is_whole = self.taken == 0 && self.rows().last().is_some_and(|row| row.quad() <= bound);
        if is_whole {
            std::mem::swap(&mut self.batch.rows, empty);
        }
        is_whole
    }

    #[inline]
    pub fn has_tombstones(&self) -> bool {
        self.batch.has_tombstones
    }

    pub fn buffer_bytes(&self) -> usize {
        let hits = if let Source::Run { seeker, .. } = &self.source { seeker.buffer_bytes() } else { 0 };
        self.batch.rows.capacity() * size_of::<Row>() + hits
    }

    /// Adds up a run's next block, if each of its entries is a visible quad that comes before `limit`. Gives the
    /// number that matched.
    pub fn sum_block(
        &mut self,
        join: &Join<'_>,
        columns: usize,
        limit: Option<(u128, u128)>,
        matches: &mut Matches,
    ) -> Result<Option<usize>> {
        let Source::Run { index, seeker } = &mut self.source else { return Ok(None) };
        let run = &join.view.runs().index(join.order)[*index];
        let Some((block, hits)) = seeker.peek(join, run)? else { return Ok(None) };
        let Some([first, last]) = block.ends_if_plain() else { return Ok(None) };
        let is_visible = block.uniform().map_or(join.sees_all(run), |all| join.sees(run, all));
        let is_alone = limit.is_none_or(|limit| Row { columns: last, stamp: 0 }.quad() < limit);
        if !is_visible || !is_alone || self.batch.previous == Some(first) {
            return Ok(None);
        }
        for &(position, span) in hits {
            block.sum(join.prefix_len, columns, span, |[a, b], times| {
                matches.push_sum(position, [a, b, 0, first[3]], times, join.prefix_len);
            });
        }
        let entries = hits.iter().map(|(_, span)| span.entries().len()).sum();
        self.batch.previous = Some(last);
        seeker.next(join, run)?;
        Ok(Some(entries))
    }

    /// Replaces the rows with at least `min_rows` more, or with all that are left.
    pub fn fill(&mut self, join: &Join<'_>, min_rows: usize) -> Result<()> {
        self.batch.rows.clear();
        (self.taken, self.batch.has_tombstones) = (0, false);
        if self.batch.key == join.keys.len() {
            return Ok(());
        }
        match &mut self.source {
            Source::Run { index, seeker } => {
                self.batch.join_run(join, &join.view.runs().index(join.order)[*index], seeker, min_rows)
            }
            Source::Memtable { index, position } => {
                let (memtable, at) = join.view.memtable(*index);
                self.batch.join_memtable(
                    join,
                    &memtable.indexes[join.order as usize],
                    at,
                    position,
                    min_rows,
                );
                Ok(())
            }
        }
    }
}

impl Batch {
    fn join_run(
        &mut self,
        join: &Join<'_>,
        run: &IndexRun,
        seeker: &mut Seeker,
        min_rows: usize,
    ) -> Result<()> {
        let (at, clears) = (join.view.at, &join.view.clears);
        let is_all_visible = join.sees_all(run);
        while self.rows.len() < min_rows {
            let Some((block, hits)) = seeker.next(join, run)? else {
                self.key = join.keys.len();
                break;
            };
            let key = |position: u32| key_of(&join.keys[position as usize]);
            if hits.is_empty() || block.uniform().is_some_and(|all| !join.sees(run, all)) {
                continue;
            }
            if block.uniform().is_none() && !is_all_visible {
                for &(position, span) in hits {
                    let start = self.rows.len();
                    block.read(join.prefix_len, &key(position), span, run.adopted_stamp(), &mut self.rows);
                    self.keep_visible(start, position, at, clears);
                }
                continue;
            }
            // The usual case: the first entry of each quad is a row, and no commit needs to be looked at.
            let start = self.rows.len();
            for &(position, span) in hits {
                block.read(
                    join.prefix_len,
                    &key(position),
                    span,
                    Some(row_stamp(position, true)),
                    &mut self.rows,
                );
                self.has_tombstones |= block.mark_tombstones(span, &mut self.rows);
            }
            let repeats_previous = self.rows.get(start).is_some_and(|row| Some(row.columns) == self.previous);
            if repeats_previous || !block.has_distinct_quads() {
                self.drop_older_versions(start);
            }
            self.previous = self.rows.last().map(|row| row.columns).or(self.previous);
        }
        Ok(())
    }

    fn join_memtable(
        &mut self,
        join: &Join<'_>,
        entries: &[Entry],
        at: Commit,
        position: &mut usize,
        min_rows: usize,
    ) {
        while self.key < join.keys.len() && self.rows.len() < min_rows {
            let key = key_of(&join.keys[self.key]);
            let is_before = |entry: &Entry| precedes(&entry.key(), &key);
            *position += match *position {
                0 => entries.partition_point(is_before),
                _ => gallop(&entries[*position..], is_before),
            };
            let rest = &entries[*position..];
            let len = rest
                .iter()
                .take(min_rows)
                .take_while(|e| share_prefix(&e.key(), &key, join.prefix_len))
                .count();
            if len > 0 {
                let start = self.rows.len();
                self.rows.extend_from_slice(&rest[..len]);
                self.keep_visible(start, self.key as u32, at, &join.view.clears);
                *position += len;
                self.key += usize::from(len < min_rows);
            } else if let Some(next) = rest.first() {
                let mut next = next.key();
                next[join.prefix_len..].fill(0);
                self.skip_keys_before(join, &next);
            } else {
                self.key = join.keys.len();
            }
        }
    }

    /// Gives up the current key, and any others below `next`.
    #[inline]
    fn skip_keys_before(&mut self, join: &Join<'_>, next: &Key) {
        self.key += 1;
        self.key += gallop(&join.keys[self.key..], |key| precedes(&key_of(key), next));
    }

    fn drop_older_versions(&mut self, start: usize) {
        let (mut kept, mut previous) = (start, self.previous.map(|columns| Row { columns, stamp: 0 }));
        for index in start..self.rows.len() {
            let row = self.rows[index];
            self.rows[kept] = row;
            kept += usize::from(!previous.replace(row).is_some_and(|newer| newer.is_of_same_quad(&row)));
        }
        self.rows.truncate(kept);
    }

    /// Turns the stored entries from `start` on into rows. A cleared version needs no tombstone in its place,
    /// because every older one is cleared too.
    #[inline]
    fn keep_visible(&mut self, start: usize, key_position: u32, at: Commit, clears: &Clears) {
        let mut kept = start;
        for index in start..self.rows.len() {
            let entry = self.rows[index];
            if entry.commit() <= at
                && self.previous != Some(entry.columns)
                && !clears.hide(&entry, &mut self.last_graph)
            {
                self.previous = Some(entry.columns);
                self.rows[kept] =
                    Row { columns: entry.columns, stamp: row_stamp(key_position, entry.is_insert()) };
                self.has_tombstones |= !entry.is_insert();
                kept += 1;
            }
        }
        self.rows.truncate(kept);
    }
}
