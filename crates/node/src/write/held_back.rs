//! The writes that wait while a large one has its turn.
//!
//! Each keeps the memory of its request. So they may take only half of what one client's updates may, and writes to
//! other graphs still find room.

use std::time::Duration;

use hexad_model::{Error, Result};
use hexad_runtime::{Memory, Pool};
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::{Instant, sleep};

use super::WriteRequest;

/// How often a write asks again.
const PAUSE: Duration = Duration::from_millis(100);
/// About what the smallest request holds.
const SEAT_BYTES: usize = 64 << 10;
/// A request holds that much again for about so many quads, or bytes of terms.
const SEAT_QUADS: usize = 64;
const SEAT_TERM_BYTES: usize = 8 << 10;
const NO_SEAT: &str = "too many writes wait for a large update that reads their triples";

pub(crate) struct HeldBack {
    seats: Semaphore,
    seats_max: usize,
}

impl HeldBack {
    pub fn new(memory: &Memory) -> Self {
        let seats_max = (memory.limit(Pool::Client) / 4).div_ceil(SEAT_BYTES);
        Self { seats: Semaphore::new(seats_max), seats_max }
    }

    /// Whether to try again after `error` would be to wait without a seat.
    pub fn had_no_seat(error: &Error) -> bool {
        matches!(error, Error::Overloaded(reason) if reason == NO_SEAT)
    }

    /// Fails with the log's `reason` if `request` has no more time. It keeps its `seat` from one pause to the next.
    pub(super) async fn pause<'a>(
        &'a self,
        seat: &mut Option<SemaphorePermit<'a>>,
        request: &WriteRequest,
        reason: String,
    ) -> Result<()> {
        // A refusal says that nothing changed, which a timeout could not.
        if Instant::now() + 4 * PAUSE >= request.deadline {
            return Err(Error::Overloaded(reason));
        }
        if seat.is_none() {
            let for_quads = (request.inserts.len() + request.deletes.len()) / SEAT_QUADS;
            let seats = 1 + for_quads.max(request.terms.terms().size_bytes() / SEAT_TERM_BYTES);
            let taken = self.seats.try_acquire_many(seats.min(self.seats_max) as u32);
            *seat = Some(taken.map_err(|_| Error::Overloaded(NO_SEAT.into()))?);
        }
        sleep(PAUSE).await;
        Ok(())
    }
}
