//! How much of its stack a node's thread is using, and giving deep pages back.
//!
//! A query recurses once for each level of its nesting, and the frames of `async` functions are large. Limits on the
//! depth of each part of a query say little about their sum, and nothing about another compiler's frames. So whatever
//! can recurse deeply measures the stack itself.
//!
//! A page of a stack stays resident once it has been touched. The budget allows each thread [`KEPT_BYTES`] of them.
//! Whoever goes deeper reserves that memory. The pages are given back when the task pauses, or the blocking work ends.
//! That takes a system call, so it is made only if a tripwire at that depth has been overwritten.

use std::cell::Cell;
use std::time::{Duration, Instant};

/// The size of each thread's stack. Pages that are never touched cost nothing.
pub const SIZE_BYTES: usize = 16 << 20;
/// How much of its stack a thread may keep resident without a reservation.
pub const KEPT_BYTES: usize = 512 << 10;
/// A multiple of every size of page, and far more than one call of the C library puts on the stack.
const MARGIN_BYTES: usize = 64 << 10;
/// Work that is done sooner than this has not had the time to touch many new pages, and is not even checked.
const BRIEF: Duration = Duration::from_micros(100);
/// A frame that is larger than 4 KiB writes to each 4 KiB of itself, to find the guard page. So none steps over this.
const TRIPWIRE_BYTES: usize = 4 << 10;
/// Neither an address nor what those writes leave, which is zero.
const TRIPWIRE_WORD: u64 = 0xA5A5_5A5A_A5A5_5A5A;

thread_local! {
    /// An address near the top of the stack, on the threads that [`note_top`] was called on.
    static TOP: Cell<Option<usize>> = const { Cell::new(None) };
}

#[inline(always)]
fn here() -> usize {
    let local = 0u8;
    std::hint::black_box(&raw const local).addr()
}

/// To be called first on a thread whose stack has [`SIZE_BYTES`].
pub(crate) fn note_top() {
    TOP.set(Some(here()));
}

/// How deep the caller is in its stack. It is 0 on other threads than a node's, so a simulation does not depend on it.
pub fn used_bytes() -> usize {
    TOP.get().map_or(0, |top| top.saturating_sub(here()))
}

/// Runs `work`, and then gives back the deep pages that it may have touched. Parsing, planning, evaluating, copying and
/// dropping a query all recurse on its depth, so this is done for all work alike.
pub(crate) fn release_after<T>(work: impl FnOnce() -> T) -> T {
    let Some(top) = TOP.get() else { return work() };
    let began = Instant::now();
    let output = work();
    if began.elapsed() >= BRIEF && reset_tripwire(top) {
        release_deep_pages(top);
    }
    output
}

/// Returns whether the thread may have gone deeper than [`KEPT_BYTES`] since the last call. The first call says so too.
fn reset_tripwire(top: usize) -> bool {
    let start = (top - KEPT_BYTES).next_multiple_of(TRIPWIRE_BYTES);
    if here() < start + TRIPWIRE_BYTES + MARGIN_BYTES {
        return true;
    }
    let words = || {
        (start..start + TRIPWIRE_BYTES).step_by(size_of::<u64>()).map(std::ptr::without_provenance_mut::<u64>)
    };
    // SAFETY: the words are aligned, and in this thread's stack well below its innermost frame. So they are mapped, and
    // outside every allocation, which a volatile access may be.
    let is_tripped = words().any(|word| unsafe { word.read_volatile() } != TRIPWIRE_WORD);
    if is_tripped {
        // SAFETY: as above.
        words().for_each(|word| unsafe { word.write_volatile(TRIPWIRE_WORD) });
    }
    is_tripped
}

/// Gives back the pages of this thread's stack that are below both the caller and [`KEPT_BYTES`].
fn release_deep_pages(top: usize) {
    // The C library keeps the thread's own variables above `top`, so the stack ends a little short of its size.
    let start = (top - (SIZE_BYTES - KEPT_BYTES)).next_multiple_of(MARGIN_BYTES);
    let end = (top - KEPT_BYTES).min(here() - MARGIN_BYTES) / MARGIN_BYTES * MARGIN_BYTES;
    if start < end {
        // SAFETY: the range is within this thread's stack, and well below its innermost frame. Nothing there is in use,
        // and it stays mapped. A failure only leaves the pages resident.
        unsafe { libc::madvise(std::ptr::without_provenance_mut(start), end - start, libc::MADV_DONTNEED) };
    }
}

#[cfg(test)]
mod tests {
    use std::hint::black_box;
    use std::mem::MaybeUninit;

    use super::*;

    /// Its frames are never filled in.
    #[inline(never)]
    fn descend<const FRAME_BYTES: usize>(depth_bytes: usize) {
        let frame = MaybeUninit::<[u8; FRAME_BYTES]>::uninit();
        if used_bytes() < depth_bytes {
            descend::<FRAME_BYTES>(depth_bytes);
        }
        black_box(&frame);
    }

    #[test]
    fn only_deep_work_trips_the_wire_whatever_the_size_of_its_frames() {
        let test = || {
            note_top();
            let top = TOP.get().unwrap();
            assert!(reset_tripwire(top));
            for descend in [descend::<8>, descend::<4000>, descend::<5000>, descend::<100_000>] {
                descend(KEPT_BYTES / 4);
                assert!(!reset_tripwire(top));
                descend(KEPT_BYTES + MARGIN_BYTES);
                assert!(reset_tripwire(top));
            }
        };
        std::thread::Builder::new().stack_size(SIZE_BYTES).spawn(test).unwrap().join().unwrap();
    }
}
