//! Ctrl-C and SIGTERM, as the kernel knows them.
//!
//! Ctrl-C on `producer | hexad load` also ends the producer, and so the load's input. A handler may run only
//! after the load has taken that for the end of the data. So these signals have none: they are blocked in every
//! thread, and stay pending for whoever asks.

use std::mem::MaybeUninit;
use std::time::Duration;

/// The processes of a pipeline are signalled one at a time, so a pipe can end this long before our own signal comes.
pub const SIGNAL_SPREAD_TIME: Duration = Duration::from_millis(200);
const INTERRUPTIONS: [libc::c_int; 2] = [libc::SIGINT, libc::SIGTERM];

/// Leaves Ctrl-C and SIGTERM to the load, dump or backup that follows. Call it before any thread is started.
pub fn block_interruptions() {
    // SAFETY: the set is initialised, and the old mask is not asked for.
    unsafe { libc::pthread_sigmask(libc::SIG_BLOCK, &set_of(&INTERRUPTIONS), std::ptr::null_mut()) };
}

/// Whether one has been sent, and not yet [taken](take_pending).
pub(crate) fn is_pending() -> bool {
    let mut pending = set_of(&[]);
    // SAFETY: the set is initialised, and the signals' numbers are valid.
    unsafe {
        libc::sigpending(&mut pending);
        INTERRUPTIONS.iter().any(|&signal| libc::sigismember(&pending, signal) == 1)
    }
}

/// Takes the one that [is pending](is_pending), so that the next can be told from it.
pub(crate) fn take_pending() {
    // SAFETY: the set is initialised, and the signal's number is written to a place that outlives the call.
    unsafe { libc::sigwait(&set_of(&INTERRUPTIONS), &mut 0) };
}

fn set_of(signals: &[libc::c_int]) -> libc::sigset_t {
    let mut set = MaybeUninit::zeroed();
    // SAFETY: a set is plain integers, which are zeroed and then made a valid set by `sigemptyset`.
    unsafe {
        libc::sigemptyset(set.as_mut_ptr());
        for &signal in signals {
            libc::sigaddset(set.as_mut_ptr(), signal);
        }
        set.assume_init()
    }
}
