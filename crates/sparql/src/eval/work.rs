//! Counts what expressions cost, in steps of about one byte read, or a nanosecond.
//!
//! A row is evaluated without a pause, so one row may take only so many steps. Between rows, the caller is told
//! when to let others run, and how much memory the evaluator has come to hold.

use hexad_model::{Error, Result};

use crate::value::{STRING_BYTES_MAX, check_string_size};

/// Building a byte counts for more than reading one, so that a row builds four of the longest strings at most.
const STEPS_PER_BYTE_BUILT: usize = 64;
const ROW_STEPS_MAX: usize = 4 * STRING_BYTES_MAX * STEPS_PER_BYTE_BUILT;
const TOLL_STEPS: usize = 256 << 10;

/// What an evaluator has cost since it was last asked.
#[derive(Debug, Clone, Copy)]
pub struct Toll {
    /// Each is about a nanosecond.
    pub steps: usize,
    /// In all, for its compiled regular expressions.
    pub held_bytes: usize,
}

#[derive(Default)]
pub(super) struct Work {
    row_steps: usize,
    unreported_steps: usize,
}

impl Work {
    #[inline]
    pub fn spend(&mut self, steps: usize) -> Result<()> {
        self.row_steps = self.row_steps.saturating_add(steps);
        if self.row_steps > ROW_STEPS_MAX { Err(too_much()) } else { Ok(()) }
    }

    /// For work that cannot be interrupted, and may take `slowdown_max` times as long as its steps suggest.
    /// Returns false, and spends nothing, if the row could not afford that.
    pub fn try_spend(&mut self, steps: usize, slowdown_max: usize) -> bool {
        let total = self.row_steps.saturating_add(steps);
        let is_affordable = total <= ROW_STEPS_MAX / slowdown_max;
        if is_affordable {
            self.row_steps = total;
        }
        is_affordable
    }

    /// For a string that has grown by `added_bytes` to `total_bytes`.
    pub fn build(&mut self, added_bytes: usize, total_bytes: usize) -> Result<()> {
        check_string_size(total_bytes)?;
        self.spend(added_bytes * STEPS_PER_BYTE_BUILT)
    }

    /// Makes sure that the caller hears of this row.
    pub fn demand_toll(&mut self) {
        self.unreported_steps = self.unreported_steps.max(TOLL_STEPS);
    }

    #[inline]
    pub fn end_row(&mut self, fixed_steps: usize) {
        self.unreported_steps = self
            .unreported_steps
            .saturating_add(std::mem::take(&mut self.row_steps))
            .saturating_add(fixed_steps);
    }

    #[inline]
    pub fn take_steps(&mut self) -> Option<usize> {
        (self.unreported_steps >= TOLL_STEPS).then(|| std::mem::take(&mut self.unreported_steps))
    }
}

#[cold]
fn too_much() -> Error {
    Error::OverBudget("an expression reads, builds or searches too much text for one row".into())
}
