//! Standard error, written by a thread of its own.
//!
//! The log is often on the disk that has stalled, or is a pipe that nobody reads, and any thread may log. So a thread
//! waits only briefly for its line to be written. While the log stays blocked, lines are kept up to a limit, and then dropped.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::fd::AsFd;
use std::path::{Path, PathBuf};
use std::time::Duration;

use parking_lot::{Condvar, Mutex};

/// Waiting at all keeps the last lines before a crash. This is well below the time after which voters elect a new leader.
const WAIT_MAX: Duration = Duration::from_millis(250);
/// A node that has stopped must end, so that it can be started again. This is below the time that `cluster down` allows.
const EXIT_WAIT_MAX: Duration = Duration::from_secs(3);
const PENDING_BYTES_MAX: usize = 256 << 10;
/// About 50,000 lines. With the file before it, a node's log takes twice this.
const FILE_BYTES_MAX: u64 = 16 << 20;

static QUEUE: Mutex<Queue> = Mutex::new(Queue {
    pending: Vec::new(),
    queued_lines: 0,
    written_lines: 0,
    dropped_lines: 0,
    is_blocked: false,
    is_started: false,
});
static QUEUED: Condvar = Condvar::new();
static WRITTEN: Condvar = Condvar::new();

struct Queue {
    pending: Vec<u8>,
    queued_lines: u64,
    written_lines: u64,
    /// Since `pending` was last taken.
    dropped_lines: u64,
    /// Whether somebody has waited in vain since the log last caught up. Nobody waits then.
    is_blocked: bool,
    /// Only a node has the thread.
    is_started: bool,
}

impl Queue {
    fn push(&mut self, line: &[u8]) {
        self.pending.extend_from_slice(line);
        self.queued_lines += 1;
        QUEUED.notify_one();
    }
}

/// Each write must be a whole line.
pub struct LogWriter;

impl LogWriter {
    /// Starts the thread, which runs until the process ends. If `file` is given, standard error appends to it, and it is rotated.
    pub fn start(file: Option<PathBuf>) -> io::Result<()> {
        std::thread::Builder::new().name("hexad-log".into()).spawn(move || keep_writing(file.as_deref()))?;
        QUEUE.lock().is_started = true;
        Ok(())
    }

    /// Writes the process's last words behind the lines that are waiting, and gives a blocked log a while to take them.
    /// Printing them directly would wait for that log for ever.
    pub fn finish(last_words: &str) {
        let mut queue = QUEUE.lock();
        if !queue.is_started {
            let _ = io::stderr().write_all(last_words.as_bytes());
            return;
        }
        if !last_words.is_empty() {
            queue.push(last_words.as_bytes());
        }
        WRITTEN.wait_while_for(&mut queue, |queue| queue.written_lines < queue.queued_lines, EXIT_WAIT_MAX);
    }
}

impl Write for LogWriter {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        let mut queue = QUEUE.lock();
        if queue.pending.len() >= PENDING_BYTES_MAX {
            queue.dropped_lines += 1;
            return Ok(line.len());
        }
        queue.push(line);
        let number = queue.queued_lines;
        let must_wait = |queue: &mut Queue| !queue.is_blocked && queue.written_lines < number;
        WRITTEN.wait_while_for(&mut queue, must_wait, WAIT_MAX);
        queue.is_blocked |= queue.written_lines < number;
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Copies the file to `PATH.1` and empties it. Renaming it would take standard output and standard error along.
fn rotate_if_full(path: &Path) -> io::Result<()> {
    let file = File::from(io::stderr().as_fd().try_clone_to_owned()?);
    if file.metadata()?.len() < FILE_BYTES_MAX {
        return Ok(());
    }
    // If the disk has no room for the copy, it needs the space more than anybody needs the lines.
    let _ = fs::copy(path, path.with_added_extension("1"));
    file.set_len(0)
}

fn keep_writing(file: Option<&Path>) {
    loop {
        let mut queue = QUEUE.lock();
        QUEUED.wait_while(&mut queue, |queue| queue.pending.is_empty());
        let (mut lines, through) = (std::mem::take(&mut queue.pending), queue.queued_lines);
        let dropped_lines = std::mem::take(&mut queue.dropped_lines);
        drop(queue);
        if dropped_lines > 0 {
            let message = format!("{dropped_lines} lines were dropped while the log was blocked");
            lines.extend(format!("{}\n", serde_json::json!({ "level": "WARN", "message": message })).bytes());
        }
        // A log on a full disk must not take the node with it.
        let _ = file.map(rotate_if_full);
        let _ = io::stderr().write_all(&lines);
        let mut queue = QUEUE.lock();
        queue.written_lines = through;
        queue.is_blocked &= through < queue.queued_lines;
        WRITTEN.notify_all();
    }
}
