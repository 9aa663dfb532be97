//! Sorts rows by their notes: in memory if they fit, and otherwise by merging sorted runs from disk.

use std::sync::Arc;

use hexad_model::Result;
use hexad_runtime::Pool;

use super::Site;
use super::feed::Batches;
use super::parts::SPILL_PARTS;
use super::step::{BoxOperator, Input, Need, Operator, Step};
use crate::budget::Grant;
use crate::rows::{Batch, Buffer};

/// Sorted runs are merged [`SPILL_PARTS`] at a time, with one piece of each in memory.
const RUN_PIECE_BYTES: usize = 32 << 10;
/// A piece has a whole row at least. If keys are long, only as many runs are merged as fit in this part of the pool.
const MERGE_PARTS: usize = 4;

pub(super) fn by_note(rows: &Batch) -> Vec<u32> {
    let mut order: Vec<(&[u8], u32)> = (0..rows.len).map(|row| (rows.note(row), row as u32)).collect();
    order.sort_by_key(|(note, _)| *note);
    order.into_iter().map(|(_, row)| row).collect()
}

struct Sort<'a> {
    site: &'a dyn Site,
    held: Batch,
    grant: Grant,
    runs: Runs<'a>,
    is_last_run: bool,
    /// Once the input has ended.
    sorted: Option<Box<dyn Batches + 'a>>,
}

pub(super) fn sort(site: &dyn Site) -> BoxOperator<'_> {
    Box::new(Sort {
        site,
        held: Batch::default(),
        grant: site.grant(),
        runs: Runs::new(site),
        sorted: None,
        is_last_run: false,
    })
}

impl Operator for Sort<'_> {
    fn step(&mut self, input: &mut Input) -> Result<Step> {
        if let Some(sorted) = &mut self.sorted {
            return Ok(sorted.next().transpose()?.map_or(Step::Done, Step::Rows));
        }
        if let Some(batch) = input.take() {
            // A vector may be twice its length, and sorting takes 32 bytes a row.
            let bytes = 2 * (self.held.size_bytes() + batch.size_bytes()) + 32 * (self.held.len + batch.len);
            self.held.append(batch);
            return Ok(if self.grant.try_reserve_spillable(bytes) { Step::Starved } else { Step::Blocked });
        }
        if !input.has_ended {
            return Ok(Step::Starved);
        }
        if !self.runs.levels.is_empty() {
            self.is_last_run = true;
            return Ok(Step::Blocked);
        }
        self.sorted = Some(Box::new(in_order(self.site, std::mem::take(&mut self.held))));
        Ok(Step::Worked)
    }

    /// To write the rows that it holds as a run, which may set off merges on several levels.
    fn need(&mut self) -> Need<'_> {
        Need::Work(Box::pin(async {
            self.runs.add(in_order(self.site, std::mem::take(&mut self.held))).await?;
            self.grant.release();
            if self.is_last_run {
                self.sorted = Some(self.runs.finish().await?);
            }
            Ok(())
        }))
    }
}

fn in_order(site: &dyn Site, rows: Batch) -> impl Batches {
    let (order, rows_max) = (by_note(&rows), site.batch_rows(rows.len));
    (0..rows.len).step_by(rows_max).map(move |start| {
        let piece = &order[start..rows.len.min(start + rows_max)];
        site.spend(8 * piece.len());
        Ok(rows.take(piece))
    })
}

/// Sorted runs on disk. Whenever a level has as many as are merged at a time, they become one run of the next.
struct Runs<'a> {
    site: &'a dyn Site,
    levels: Vec<Vec<Arc<Buffer>>>,
    piece_bytes_max: usize,
}

impl<'a> Runs<'a> {
    fn new(site: &'a dyn Site) -> Self {
        Self { site, levels: Vec::new(), piece_bytes_max: RUN_PIECE_BYTES }
    }

    async fn add(&mut self, sorted: impl Batches) -> Result<()> {
        let mut run = self.write(sorted).await?;
        for level in 0.. {
            self.levels.resize(self.levels.len().max(level + 1), Vec::new());
            self.levels[level].push(run);
            if self.levels[level].len() < SPILL_PARTS.min(self.fan_in()) {
                break;
            }
            let runs = std::mem::take(&mut self.levels[level]);
            let sorted = self.merge_in_passes(runs).await?;
            run = self.write(sorted).await?;
        }
        Ok(())
    }

    async fn finish(&mut self) -> Result<Box<dyn Batches + 'a>> {
        let runs = std::mem::take(&mut self.levels).concat();
        self.merge_in_passes(runs).await
    }

    /// How many runs there is memory to merge at once. It falls as longer keys come.
    fn fan_in(&self) -> usize {
        let room_bytes = self.site.env().memory.limit(Pool::Query) / MERGE_PARTS;
        (room_bytes / (2 * self.piece_bytes_max)).max(2)
    }

    /// While there are too many `runs` for one merge, the shortest become one.
    async fn merge_in_passes(&mut self, mut runs: Vec<Arc<Buffer>>) -> Result<Box<dyn Batches + 'a>> {
        while runs.len() > self.fan_in() {
            runs.sort_by_key(|run| run.bytes);
            let shortest = runs.drain(..self.fan_in()).collect();
            runs.push(self.write(merge(self.site, shortest)).await?);
        }
        Ok(Box::new(merge(self.site, runs)))
    }

    async fn write(&mut self, sorted: impl Batches) -> Result<Arc<Buffer>> {
        let mut run = self.site.buffer();
        for batch in sorted {
            let batch = batch?;
            self.site.pace(0).await?;
            let rows = (batch.len * RUN_PIECE_BYTES / batch.size_bytes()).max(1);
            for piece in batch.chunks(rows) {
                self.piece_bytes_max = self.piece_bytes_max.max(piece.size_bytes());
                run.push_to_disk(&piece)?;
            }
        }
        self.site.count_spill(&run);
        Ok(Arc::new(run))
    }
}

/// No run can later give a key below the least of the last keys in hand, so all rows up to it are final.
fn merge(site: &dyn Site, runs: Vec<Arc<Buffer>>) -> impl Batches {
    let (mut grant, mut reserved_bytes, mut sorted) = (site.grant(), 0, None);
    let mut heads: Vec<_> = runs.into_iter().map(|run| (run.read(), Batch::default(), 0)).collect();
    let mut next = move || {
        if let Some(batch) = sorted.as_mut().and_then(Iterator::next) {
            return Some(batch).transpose();
        }
        sorted = None;
        // A piece has a whole row at least, however long its key.
        let mut held_bytes = 0;
        for (run, piece, done) in &mut heads {
            if *done == piece.len {
                (*piece, *done) = (run.next().transpose()?.unwrap_or_default(), 0);
            }
            held_bytes += piece.size_bytes();
            reserved_bytes = usize::max(reserved_bytes, 2 * held_bytes);
            grant.reserve_required(reserved_bytes, "merging sorted rows")?;
        }
        heads.retain(|(_, piece, _)| !piece.is_empty());
        let lasts = heads.iter().map(|(_, piece, _)| piece.note(piece.len - 1));
        let Some(bar) = lasts.min().map(Vec::from) else { return Ok(None) };
        let mut ready = Batch::default();
        for (_, piece, done) in &mut heads {
            let end = (*done..piece.len).find(|&row| *piece.note(row) > *bar).unwrap_or(piece.len);
            ready.append(piece.slice(std::mem::replace(done, end)..end));
        }
        sorted.insert(in_order(site, ready)).next().transpose()
    };
    std::iter::from_fn(move || next().transpose())
}
