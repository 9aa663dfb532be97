//! How queries share their part of the node's memory, disk and cores.
//!
//! Memory is asked for in two ways. An operator that could spill or use smaller batches *would like* more,
//! and gets it only while the pool is less than [`ELECTIVE_PERCENT`] full. The rest is kept for what a task
//! *needs* in order to run at all, so that large queries cannot lock out small ones.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU64, AtomicUsize};

use hexad_model::{Error, Result};
use hexad_runtime::{Disk, Env, Pool, Reservation};
use tokio::sync::Semaphore;

const ELECTIVE_PERCENT: usize = 60;
/// Spilling less than this would cost more than it frees.
const SMALL_BYTES: usize = 32 << 10;
/// Spills leave this much of the disk to the commit log and to flushes, or as much as they take themselves.
const DISK_RESERVE_BYTES: u64 = 1 << 30;
/// With less than this spilled, a full disk is not the queries' doing.
const DISK_BLAME_BYTES: u64 = 16 << 20;
pub(crate) const SPILL_DIR: &str = "spill";

#[derive(Debug, Clone, Copy)]
pub struct Limits {
    /// The most that one operator or inbox holds before it spills.
    pub operator_bytes: usize,
    pub batch_rows: usize,
    /// Makes at random the choices that must not change an answer.
    pub scramble_plans: bool,
    /// For all queries on the node together.
    pub spill_bytes: u64,
    /// How many long tasks may compute at once.
    pub long_tasks: usize,
}

pub(crate) struct Budget {
    env: Env,
    pub limits: Limits,
    spilled_bytes: AtomicU64,
    spill_files: AtomicUsize,
    pub long_task_turns: Semaphore,
}

impl Budget {
    pub fn new(env: &Env, mut limits: Limits) -> Result<Arc<Self>> {
        if env.disk.exists(SPILL_DIR) {
            env.disk.remove_dir(SPILL_DIR)?;
        }
        limits.operator_bytes = limits.operator_bytes.min(env.memory.limit(Pool::Query) / 4);
        limits.batch_rows = limits.batch_rows.max(1);
        Ok(Arc::new(Self {
            env: env.clone(),
            limits,
            spilled_bytes: AtomicU64::new(0),
            spill_files: AtomicUsize::new(0),
            long_task_turns: Semaphore::new(limits.long_tasks.max(1)),
        }))
    }

    pub fn grant(self: &Arc<Self>) -> Grant {
        Grant { budget: self.clone(), reservation: self.env.memory.empty(Pool::Query) }
    }

    pub fn disk(&self) -> &Disk {
        &self.env.disk
    }

    pub fn next_spill_path(&self) -> String {
        format!("{SPILL_DIR}/{}", self.spill_files.fetch_add(1, Relaxed))
    }

    pub fn take_spill(&self, bytes: u64) -> Result<()> {
        let free_bytes = self.disk().free_bytes().map_err(|error| self.cannot_spill(error))?;
        let spilled_bytes = self.spilled_bytes.load(Relaxed);
        if spilled_bytes > DISK_BLAME_BYTES && free_bytes < spilled_bytes.min(DISK_RESERVE_BYTES) {
            return Err(Error::OverBudget("queries have spilled all that a node's disk has room for".into()));
        }
        let quota = self.limits.spill_bytes;
        let taken = self
            .spilled_bytes
            .fetch_update(Relaxed, Relaxed, |used| Some(used + bytes).filter(|&n| n <= quota));
        taken
            .map(drop)
            .map_err(|_| Error::OverBudget(format!("queries may spill at most {quota} bytes on a node")))
    }

    /// A disk that fails is this node's fault and not the query's, so another replica may be tried.
    pub fn cannot_spill(&self, error: Error) -> Error {
        Error::Unreachable { node: self.env.node, reason: format!("it cannot spill: {error}") }
    }

    pub fn return_spill(&self, bytes: u64) {
        self.spilled_bytes.fetch_sub(bytes, Relaxed);
    }
}

/// One holder's memory, released on drop.
pub(crate) struct Grant {
    budget: Arc<Budget>,
    reservation: Reservation,
}

impl Grant {
    /// Resizes to `bytes`, unless the holder had better make do with less.
    pub fn would_like(&mut self, bytes: usize) -> bool {
        let more = bytes.saturating_sub(self.reservation.bytes());
        let memory = &self.budget.env.memory;
        let crowded = memory.used(Pool::Query) + more > memory.limit(Pool::Query) / 100 * ELECTIVE_PERCENT;
        if bytes > self.budget.limits.operator_bytes || (more > 0 && crowded && bytes > SMALL_BYTES) {
            return false;
        }
        self.reservation.try_resize(bytes)
    }

    /// Resizes to `bytes`, or fails the query.
    pub fn need(&mut self, bytes: usize, what: &str) -> Result<()> {
        let limit = self.budget.env.memory.limit(Pool::Query);
        if bytes > limit / 2 {
            return Err(Error::OverBudget(format!(
                "{what} needs more than {} bytes of memory on one node",
                limit / 2
            )));
        }
        if !self.reservation.try_resize(bytes) {
            return Err(Error::Overloaded(format!("other queries hold the memory for {what}")));
        }
        Ok(())
    }

    pub fn release(&mut self) {
        self.reservation.shrink(usize::MAX);
    }
}
