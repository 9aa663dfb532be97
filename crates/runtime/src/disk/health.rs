//! Telling a disk that blocks or fails from one that is only busy or full.
//!
//! A process whose disk is sick still answers every ping. So every call to the disk is timed while it runs, and its
//! errors are noted. Nothing here changes the outcome of a call: a sick disk is only avoided, and counts as well again
//! as soon as its calls end and succeed.

use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rustix::io::Errno;
use serde::{Deserialize, Serialize};
use slab::Slab;
use tokio::time::Instant;

use super::Disk;

/// A query that has waited this long for one call is better off on another replica.
const QUERY_STALL: Duration = Duration::from_secs(1);
/// A scan makes hundreds of reads, so it is also better off elsewhere once [`SLOW_READS_MIN`] have each taken this long.
const SLOW_READ: Duration = Duration::from_millis(100);
const SLOW_READS_MIN: u32 = 4;
/// Slow reads count together if each begins this soon after the last, and are forgotten after twice this.
const SLOW_READ_GAP_MAX: Duration = Duration::from_secs(1);
/// A busy disk may take seconds over a sync, but not this many.
const STALL: Duration = Duration::from_secs(5);
/// Written, read and removed again, to find out whether a disk that has failed a call still does.
const PROBE_FILE: &str = "disk-probe";

/// Why a disk is of no use at the moment.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiskSickness {
    pub reason: String,
    pub lasted: Duration,
}

/// What a call does, and so who waits for it.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Access {
    Read,
    Write,
    /// A query's write to a file of its own.
    Spill,
}

/// What is known of one disk's health.
#[derive(Default)]
pub(crate) struct Health {
    /// The calls that are under way, and when each began.
    calls: Mutex<Slab<(Instant, Access)>>,
    /// When the last slow read or spill ended, and how many have followed each other up to then.
    slow_reads: Mutex<Option<(Instant, u32)>>,
    /// Since the last check.
    errors: Mutex<Errors>,
    checked: Mutex<Checked>,
}

#[derive(Default)]
struct Errors {
    of_read: Option<String>,
    of_write: Option<String>,
    is_full: bool,
}

/// What [`Disk::check_health`] has found.
#[derive(Default)]
struct Checked {
    free_bytes: u64,
    is_full: bool,
    /// When the first of an unbroken series of checks failed.
    failing_since: Option<Instant>,
    /// The latest error, from the second check of that series on. A single error is no sickness.
    failure: Option<String>,
}

/// A call that counts as under way until this is dropped.
pub(crate) struct Call(Arc<Health>, usize);

impl Drop for Call {
    fn drop(&mut self) {
        let (began, access) = self.0.calls.lock().remove(self.1);
        if access != Access::Write && began.elapsed() >= SLOW_READ {
            self.0.note_slow_read(began);
        }
    }
}

impl Health {
    pub fn begin(self: &Arc<Self>, access: Access) -> Call {
        let began = Instant::now();
        Call(self.clone(), self.calls.lock().insert((began, access)))
    }

    /// Times `call`, and notes its error if the disk is to blame.
    pub fn observe<T>(
        self: &Arc<Self>,
        access: Access,
        call: impl FnOnce() -> io::Result<T>,
    ) -> io::Result<T> {
        let _call = self.begin(access);
        call().inspect_err(|error| match error.kind() {
            ErrorKind::StorageFull | ErrorKind::QuotaExceeded => self.errors.lock().is_full = true,
            _ if !blames_disk(error) => {}
            _ if access == Access::Read => self.errors.lock().of_read = Some(error.to_string()),
            _ => self.errors.lock().of_write = Some(error.to_string()),
        })
    }

    fn note_slow_read(&self, began: Instant) {
        let mut slow_reads = self.slow_reads.lock();
        let count = match *slow_reads {
            // Reads that overlap count once, since one pause of the process makes them all slow.
            Some((ended, _)) if began < ended => return,
            Some((ended, count)) if began < ended + SLOW_READ_GAP_MAX => count.saturating_add(1),
            _ => 1,
        };
        *slow_reads = Some((Instant::now(), count));
    }

    /// The age of the oldest call that is under way and `counts`.
    fn longest_wait(&self, counts: impl Fn(Access) -> bool) -> Duration {
        let calls = self.calls.lock();
        let oldest =
            calls.iter().filter(|(_, (_, access))| counts(*access)).map(|(_, (began, _))| *began).min();
        oldest.map_or(Duration::ZERO, |began| began.elapsed())
    }

    fn take_errors(&self) -> Errors {
        std::mem::take(&mut self.errors.lock())
    }
}

/// The other errors tell of a name, of a file's length, or of the process's limits.
fn blames_disk(error: &io::Error) -> bool {
    use ErrorKind::*;
    let is_out_of_files = matches!(Errno::from_io_error(error), Some(Errno::MFILE | Errno::NFILE));
    let is_about_name =
        matches!(error.kind(), NotFound | AlreadyExists | DirectoryNotEmpty | IsADirectory | NotADirectory);
    !(is_out_of_files || is_about_name || matches!(error.kind(), UnexpectedEof | FileTooLarge | OutOfMemory))
}

impl Disk {
    /// Why the disk is of no use, if a call has blocked for seconds or it keeps failing. A full disk is not sick.
    /// This never waits for the disk.
    pub fn sickness(&self) -> Option<DiskSickness> {
        let health = &self.volume.health;
        let lasted = health.longest_wait(|_| true);
        if lasted >= STALL {
            return Some(DiskSickness {
                reason: format!("its disk has not answered for {lasted:.0?}"),
                lasted,
            });
        }
        let checked = health.checked.lock();
        let (error, since) = checked.failure.as_ref().zip(checked.failing_since)?;
        Some(DiskSickness { reason: format!("its disk keeps failing: {error}"), lasted: since.elapsed() })
    }

    /// For how long a read or a spill has been blocked, if that is long enough to go to another replica.
    pub fn query_stall(&self) -> Option<Duration> {
        Some(self.volume.health.longest_wait(|access| access != Access::Write))
            .filter(|&wait| wait >= QUERY_STALL)
    }

    /// As [`Disk::query_stall`], but also while reads end, and one after another is slow.
    pub fn query_delay(&self) -> Option<Duration> {
        let slow_reads = *self.volume.health.slow_reads.lock();
        let is_slow = slow_reads
            .is_some_and(|(ended, count)| count >= SLOW_READS_MIN && ended.elapsed() < 2 * SLOW_READ_GAP_MAX);
        self.query_stall().or(is_slow.then_some(QUERY_STALL))
    }

    /// For how long the oldest call of any kind has been under way.
    pub fn longest_wait(&self) -> Duration {
        self.volume.health.longest_wait(|_| true)
    }

    /// The free space at the last [check](Disk::check_health). It is zero if the disk could not say, or refused a
    /// write for lack of room, as it does under a quota whatever is free. This never waits for the disk.
    pub fn checked_free_bytes(&self) -> u64 {
        self.volume.health.checked.lock().free_bytes
    }

    /// Measures the free space, and tries the disk out if it has failed lately. A node calls this at short intervals,
    /// on its whole folder. This blocks.
    pub fn check_health(&self) {
        let health = &self.volume.health;
        let free_bytes = self.free_bytes().unwrap_or_default();
        let before = health.take_errors();
        let was_in_doubt = {
            let checked = health.checked.lock();
            checked.is_full || checked.failing_since.is_some()
        };
        // A node that is avoided writes nothing else, and would seem to have got well.
        let is_in_doubt =
            was_in_doubt || before.is_full || before.of_read.is_some() || before.of_write.is_some();
        let probe = if is_in_doubt { self.probe() } else { Errors::default() };
        // One file that cannot be read is copied from a peer. That takes a disk that works, and is no fault of it.
        let failure = probe.of_write.or(probe.of_read).or(before.of_write);
        let mut checked = health.checked.lock();
        *checked = Checked {
            free_bytes: if probe.is_full { 0 } else { free_bytes },
            is_full: probe.is_full,
            failing_since: failure.as_ref().map(|_| checked.failing_since.unwrap_or_else(Instant::now)),
            failure: failure.filter(|_| checked.failing_since.is_some()),
        };
    }

    /// The errors of a small write and read, and of whatever else ran meanwhile.
    fn probe(&self) -> Errors {
        // The errors are noted on their way here, with their kinds.
        let _ = self.create(PROBE_FILE).and_then(|file| {
            file.append(&[0])?;
            file.sync()?;
            file.read_at(0, &mut [0])
        });
        let _ = self.remove(PROBE_FILE);
        self.volume.health.take_errors()
    }
}
