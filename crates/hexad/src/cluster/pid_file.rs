//! Whether a launcher's node runs, and which process it is.
//!
//! A number in a file proves nothing: it may have been used again since a reboot, or be from another machine or
//! another pid namespace. So the kernel is asked, by two locks that it releases however the node ends:
//!
//! - `3.pid` is locked before the node is started, and the node inherits the lock. So no node runs without it, whenever
//!   its launcher is interrupted. The number in the file is only for people and scripts.
//! - `3.owner` has a POSIX record lock, which the node takes itself. The kernel names the holder of such a lock by the
//!   number that it has for whoever asks, and names none if it has no number there. It is an empty folder, because a
//!   file would share its lock with every copy that is made of links, as by `cp -al`.

use std::fs::{self, File, TryLockError};
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use rustix::fs::{FlockOperation, fcntl_lock};
use rustix::process::{Flock, FlockType, Pid, fcntl_getlk};

use super::POLL_INTERVAL;

/// Whoever looks whether a node runs holds its lock for a moment.
const LOCK_WAIT_MAX: Duration = Duration::from_secs(5);

/// The files of one node.
pub struct PidFile {
    path: PathBuf,
}

impl PidFile {
    /// `path` is that of the file that ends in `.pid`.
    pub fn new(path: PathBuf) -> Self {
        Self { path }
    }

    /// Whether the node runs, here or anywhere else that has this folder.
    pub fn is_locked(&self) -> bool {
        let is_held = |file: File| matches!(file.try_lock_shared(), Err(TryLockError::WouldBlock));
        // Somebody may have deleted or replaced the file, which leaves only the other lock.
        File::open(&self.path).is_ok_and(is_held) || self.owner().is_some()
    }

    /// The node's process. `None` unless it runs where we can see it, and has got as far as [`PidFile::claim`].
    pub fn pid(&self) -> Option<Pid> {
        self.owner()?.pid
    }

    fn owner(&self) -> Option<Flock> {
        fcntl_getlk(File::open(self.owner_path()).ok()?, &FlockType::WriteLock.into()).ok()?
    }

    /// Takes the lock that a new node is to inherit. Fails if the node runs.
    pub fn lock(&self) -> Result<File> {
        let file = File::options().write(true).create(true).truncate(false).open(&self.path)?;
        let deadline = Instant::now() + LOCK_WAIT_MAX;
        loop {
            match file.try_lock() {
                Ok(()) => break,
                Err(TryLockError::WouldBlock) if Instant::now() < deadline => {
                    std::thread::sleep(POLL_INTERVAL)
                }
                Err(TryLockError::WouldBlock) => bail!("the node of {} is running", self.path.display()),
                Err(TryLockError::Error(error)) => return Err(error.into()),
            }
        }
        file.set_len(0)?;
        Ok(file)
    }

    /// Names the calling process as the node, for as long as it keeps the result.
    pub fn claim(&self) -> Result<File> {
        // A full disk must not keep a node from serving reads, and the launcher does not need the number.
        let _ = fs::write(&self.path, format!("{}\n", std::process::id()));
        let path = self.owner_path();
        let lock = || -> std::io::Result<File> {
            if !path.try_exists()? {
                fs::create_dir(&path)?;
            }
            // A folder cannot be opened for writing, which an exclusive lock needs. The other lock keeps twins out.
            let file = File::open(&path)?;
            fcntl_lock(&file, FlockOperation::NonBlockingLockShared)?;
            Ok(file)
        };
        lock().with_context(|| format!("cannot lock {}", path.display()))
    }

    fn owner_path(&self) -> PathBuf {
        self.path.with_extension("owner")
    }
}
