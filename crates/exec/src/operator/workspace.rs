//! One task's working memory, and its tally of how far it has come.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize};

use hexad_model::{Id, Result};
use hexad_runtime::Env;
use parking_lot::Mutex;

use super::top::Threshold;
use crate::budget::{Forecast, Grant, Growth, Share};
use crate::rows::Buffer;

/// A task starts with batches this large. Larger ones are faster, and are granted if there is room.
const BATCH_ROWS_MIN: usize = 512;
/// A row of the source is handled about this often on its way through a task.
const HANDLINGS_PER_ROW: u64 = 4;

pub(crate) struct Workspace {
    pub(super) share: Arc<Share>,
    /// Whether an `Op::Truncate` has cut anything off.
    pub is_truncated: AtomicBool,
    pub spilled_bytes: AtomicU64,
    /// Shared by the slices of a task. Most tasks never need it.
    threshold: std::sync::OnceLock<Arc<Mutex<Threshold>>>,
    /// One more than the rows that are still to be paid for, or 0 if nothing has been spent.
    spent: AtomicUsize,
    working: Mutex<Working>,
}

struct Working {
    grant: Grant,
    /// What one more row in each batch of the pipeline costs.
    row_bytes: usize,
    batch_rows: usize,
    handled_rows: u64,
    growth: Option<u32>,
    is_even: bool,
}

impl Workspace {
    /// `ids_per_row` is how many the pipeline holds at once for each row of its batch size.
    pub fn new(share: Arc<Share>, ids_per_row: usize) -> Result<Self> {
        let row_bytes = size_of::<Id>() * ids_per_row;
        let mut batch_rows =
            BATCH_ROWS_MIN.min(share.budget.limits.batch_rows).min((1 << 20) / row_bytes + 1);
        // A stage can have hundreds of tasks on one node. Those that come late make do with small batches.
        if share.is_crowded_by(row_bytes * batch_rows) {
            batch_rows = batch_rows.div_ceil(16);
        }
        let mut grant = share.grant();
        grant.reserve_required(row_bytes * batch_rows, "a task")?;
        let working = Working { grant, row_bytes, batch_rows, handled_rows: 0, growth: None, is_even: true };
        let (is_truncated, spilled_bytes, threshold, spent) = Default::default();
        Ok(Self { share, is_truncated, spilled_bytes, threshold, spent, working: working.into() })
    }

    pub fn make_slice_of(&mut self, task: &Self) {
        self.threshold = task.threshold().clone().into();
    }

    pub(super) fn threshold(&self) -> &Arc<Mutex<Threshold>> {
        self.threshold.get_or_init(Arc::default)
    }

    pub(crate) fn env(&self) -> &Env {
        &self.share.budget.env
    }

    pub(super) fn tuned(&self, value: f64) -> f64 {
        self.share.budget.tuned(value)
    }

    pub fn grant(&self) -> Grant {
        self.share.grant()
    }

    pub fn buffer(&self) -> Buffer {
        Buffer::new(&self.share)
    }

    pub(super) fn forecast(&self) -> Forecast {
        self.share.forecast()
    }

    pub fn count_spill(&self, buffer: &Buffer) {
        self.spilled_bytes.fetch_add(buffer.spilled_bytes(), Relaxed);
    }

    /// How many rows a batch may have. It grows towards `wanted` if there is memory to spare.
    pub fn batch_rows(&self, wanted: usize) -> usize {
        let working = &mut *self.working.lock();
        let mut rows = wanted.min(self.share.budget.limits.batch_rows);
        while rows > working.batch_rows && !working.grant.try_reserve_spillable(rows * working.row_bytes) {
            rows /= 2;
        }
        working.batch_rows = working.batch_rows.max(rows);
        working.batch_rows
    }

    /// Notes work that took as long as handling so many `rows`. The driver pays for it after the step.
    pub(super) fn spend(&self, rows: usize) {
        // One thread at a time runs a task, so this need not be one operation.
        self.spent.store(self.spent.load(Relaxed).max(1) + rows, Relaxed);
    }

    pub(super) fn has_spent(&self) -> bool {
        self.spent.load(Relaxed) > 0
    }

    pub(super) fn take_spent(&self) -> Option<usize> {
        self.spent.swap(0, Relaxed).checked_sub(1)
    }

    /// Counts `rows` towards the attempt's being long.
    pub fn count_handled(&self, rows: usize) {
        let (working, rows) = (&mut *self.working.lock(), rows as u64 + 1);
        working.handled_rows += rows;
        // At every call, so that a long task is known before its batches have grown.
        let coming_rows = working.handled_rows.saturating_mul(u64::from(working.growth.unwrap_or(1) - 1));
        self.share.count_rows(rows, coming_rows);
    }

    /// Notes that the task has taken in `done` of its `all` rows. If it has several sources, the one that is
    /// furthest on counts, so forecasts err on the low side.
    pub fn note_progress(&self, done: u64, all: u64) {
        let mut working = self.working.lock();
        // With a `LIMIT`, say, it has already said that the rest of its input means nothing.
        if working.growth == Some(1) {
            return;
        }
        let growth = u32::try_from(all / done.max(1)).unwrap_or(u32::MAX).max(1);
        self.share.count_rows(0, all.saturating_sub(done).saturating_mul(HANDLINGS_PER_ROW));
        working.growth = Some(working.growth.map_or(growth, |before| before.min(growth)));
    }

    /// Notes that some rows of its source may give more than others.
    pub fn note_uneven(&self) {
        self.working.lock().is_even = false;
    }

    pub fn growth(&self) -> Growth {
        let working = self.working.lock();
        Growth { times: working.growth.unwrap_or(1), is_even: working.is_even }
    }
}
