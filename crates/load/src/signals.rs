//! Ctrl-C, SIGTERM and a hang-up, as the kernel knows them.
//!
//! Ctrl-C on `producer | hexad load` also ends the producer, and so the load's input. A handler may run only
//! after the load has taken that for the end of the data. So these signals have none: they are blocked in every
//! thread, and stay pending for whoever asks.
//!
//! A hang-up ends `producer | nohup hexad load` in the same way, but must not end a load that can go on. Linux keeps a
//! blocked signal pending even if it is ignored, so a [`Stream`] can ask whether one came.

use std::io::{self, Read};
use std::mem::MaybeUninit;
use std::sync::OnceLock;
use std::time::{Duration, Instant};

/// The processes of a pipeline are signalled one at a time, so a pipe can end this long before our own signal comes.
pub const SIGNAL_SPREAD_TIME: Duration = Duration::from_millis(200);
const INTERRUPTIONS: [libc::c_int; 2] = [libc::SIGINT, libc::SIGTERM];
/// A producer has outlived a hang-up if, from this long after it, it sends more than the largest pipe could have held.
const HANGUP_EXIT_TIME: Duration = Duration::from_secs(2);
const PIPE_BYTES_MAX: usize = 1 << 20;
const HANGUP_POLL_GAP: Duration = Duration::from_millis(100);

/// When a hang-up was first seen to be pending.
static HANGUP_SEEN_AT: OnceLock<Instant> = OnceLock::new();

/// Leaves Ctrl-C and SIGTERM to the load, dump or backup that follows. Call it before any thread is started.
pub fn block_interruptions() {
    // SAFETY: the set is initialised, and the old mask is not asked for.
    unsafe { libc::pthread_sigmask(libc::SIG_BLOCK, &set_of(&INTERRUPTIONS), std::ptr::null_mut()) };
}

/// Lets a [`Stream`] see the hang-up that `nohup` would hide. Call it before any thread is started, and after
/// [`block_interruptions`], since it starts one.
pub fn keep_ignored_hangup() {
    if is_hangup_ignored() {
        // SAFETY: the set is initialised, and the old mask is not asked for.
        unsafe { libc::pthread_sigmask(libc::SIG_BLOCK, &set_of(&[libc::SIGHUP]), std::ptr::null_mut()) };
        // A stream can look only between two reads, and its producer may be silent for hours.
        std::thread::spawn(|| {
            while time_since_hangup().is_none() {
                std::thread::sleep(HANGUP_POLL_GAP);
            }
        });
    }
}

/// It errs only by being too short.
fn time_since_hangup() -> Option<Duration> {
    is_any_pending(&[libc::SIGHUP]).then(|| HANGUP_SEEN_AT.get_or_init(Instant::now).elapsed())
}

fn is_hangup_ignored() -> bool {
    let mut action = MaybeUninit::<libc::sigaction>::zeroed();
    // SAFETY: no action is set, and the current one is written to a place for which all zeroes are valid too.
    unsafe {
        libc::sigaction(libc::SIGHUP, std::ptr::null(), action.as_mut_ptr());
        action.assume_init().sa_sigaction == libc::SIG_IGN
    }
}

/// A pipe or a device, whose end is an error if a hang-up may have ended its producer.
pub struct Stream<R> {
    input: R,
    /// What has been read later than [`HANGUP_EXIT_TIME`] after a hang-up.
    later_bytes: usize,
}

impl<R: Read> Stream<R> {
    pub fn new(input: R) -> Self {
        Self { input, later_bytes: 0 }
    }
}

impl<R: Read> Read for Stream<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let bytes = self.input.read(buffer)?;
        let has_ended = bytes == 0 && !buffer.is_empty();
        if has_ended && is_hangup_ignored() {
            std::thread::sleep(SIGNAL_SPREAD_TIME);
        }
        let Some(since_hangup) = time_since_hangup() else { return Ok(bytes) };
        if since_hangup > HANGUP_EXIT_TIME {
            self.later_bytes += bytes;
        }
        if has_ended && self.later_bytes <= PIPE_BYTES_MAX {
            return Err(io::Error::other(
                "it ended after a hang-up (SIGHUP), which may have ended its producer; use a file, or `setsid` for the \
                 whole pipeline",
            ));
        }
        Ok(bytes)
    }
}

/// Whether Ctrl-C or SIGTERM has been sent, and not yet [taken](take_pending).
pub(crate) fn is_pending() -> bool {
    is_any_pending(&INTERRUPTIONS)
}

fn is_any_pending(signals: &[libc::c_int]) -> bool {
    let mut pending = set_of(&[]);
    // SAFETY: the set is initialised, and the signals' numbers are valid.
    unsafe {
        libc::sigpending(&mut pending);
        signals.iter().any(|&signal| libc::sigismember(&pending, signal) == 1)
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
