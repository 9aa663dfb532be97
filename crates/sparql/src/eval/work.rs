//! Counts what expressions cost, in steps of about one byte read, or a nanosecond.
//!
//! A row is evaluated without a pause, so one row may take only so many steps. Between rows, the caller is told
//! when to let others run, and how much memory the evaluator has come to hold. Memory that one row takes for
//! a moment cannot wait for that, since every thread may be in such a row at once. It is reserved before it is taken,
//! and until the caller has stored the row's value, which it may have to copy.

use hexad_model::{Error, Result};

use crate::value::{STRING_BYTES_MAX, check_string_size};

/// Building a byte counts for more than reading one, so that a row builds four of the longest strings at most.
const STEPS_PER_BYTE_BUILT: usize = 64;
const ROW_STEPS_MAX: usize = 4 * STRING_BYTES_MAX * STEPS_PER_BYTE_BUILT;
const TOLL_STEPS: usize = 256 << 10;
/// A row may use this much memory beyond its reservation, so most rows reserve nothing.
const UNRESERVED_BYTES_MAX: usize = 256 << 10;

/// Sets the number of bytes that are reserved for the current row, or fails if there is no room for them.
pub(super) type Reserve = Box<dyn FnMut(usize) -> Result<()> + Send + Sync>;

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
    /// The length of all the strings that this row has built, and what else it [holds](Self::hold).
    built_bytes: usize,
    reserved_bytes: usize,
    pub reserve: Option<Reserve>,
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

    /// For a string that grows by `added_bytes` to `total_bytes`. It gets room for one copy too, since it is moved as
    /// it grows, and again when it becomes a term.
    pub fn build(&mut self, added_bytes: usize, total_bytes: usize) -> Result<()> {
        check_string_size(total_bytes)?;
        self.spend(added_bytes * STEPS_PER_BYTE_BUILT)?;
        self.built_bytes += added_bytes;
        self.make_room(total_bytes)
    }

    /// Reserves memory that the following steps need their own room beside.
    pub fn hold(&mut self, bytes: usize) -> Result<()> {
        self.built_bytes += bytes;
        self.make_room(0)
    }

    /// Reserves memory for the step at hand, on top of the strings that the row has built.
    #[inline]
    pub fn make_room(&mut self, bytes: usize) -> Result<()> {
        let needed_bytes = self.built_bytes + bytes;
        if needed_bytes > self.reserved_bytes + UNRESERVED_BYTES_MAX {
            self.set_reservation(needed_bytes)?;
        }
        Ok(())
    }

    #[cold]
    fn set_reservation(&mut self, bytes: usize) -> Result<()> {
        if let Some(reserve) = &mut self.reserve {
            reserve(bytes)?;
        }
        self.reserved_bytes = bytes;
        Ok(())
    }

    /// Makes sure that the caller hears of this row.
    pub fn demand_toll(&mut self) {
        self.unreported_steps = self.unreported_steps.max(TOLL_STEPS);
    }

    #[inline]
    pub fn end_row(&mut self, fixed_steps: usize) {
        self.built_bytes = 0;
        self.unreported_steps = self
            .unreported_steps
            .saturating_add(std::mem::take(&mut self.row_steps))
            .saturating_add(fixed_steps);
    }

    #[inline]
    pub fn release(&mut self) {
        if self.reserved_bytes > 0 {
            self.set_reservation(0).expect("a reservation can always shrink");
        }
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
