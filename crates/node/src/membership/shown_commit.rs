//! The file that has each commit before the node shows it to a client.
//!
//! [`last-commit`](super::last_commit) is replaced whole, which costs too much for an answer to wait for. This one is
//! appended to. It has only numbers, since the answer to a write comes without its term. That is enough to keep voters
//! on old disks from going on, and either file speaks for the node if the other is lost.

use std::sync::Arc;
use std::time::Duration;

use hexad_model::{Commit, Epoch, Result};
use hexad_runtime::{Disk, Env};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};
use xxhash_rust::xxh3::xxh3_64;

use super::IDENTITY_FILE;

pub(crate) const FILE: &str = "shown-commits";
/// A commit, and a checksum of it and the epoch.
const ENTRY_BYTES: usize = 16;
/// A longer file begins again.
const FILE_BYTES_MAX: u64 = 256 << 10;
/// A disk that takes longer holds up no further answer until it has caught up, since reads must outlast it.
const WRITE_TIMEOUT: Duration = Duration::from_millis(100);
const RETRY_PAUSE: Duration = Duration::from_secs(1);

fn entry(epoch: Epoch, commit: Commit) -> Vec<u8> {
    let checked =
        [&epoch.recovery_id.0.to_le_bytes()[..], &epoch.number.to_le_bytes(), &commit.to_le_bytes()];
    [commit, xxh3_64(&checked.concat())].map(u64::to_le_bytes).concat()
}

/// The last commit that the folder has noted in `epoch`, or 0. Damaged entries are passed over. This blocks.
pub(crate) fn read(disk: &Disk, epoch: Epoch) -> Result<Commit> {
    let bytes = disk.read(FILE)?.unwrap_or_default();
    let commits = bytes.chunks_exact(ENTRY_BYTES).filter_map(|found| {
        Some(Commit::from_le_bytes(*found.first_chunk()?)).filter(|&commit| entry(epoch, commit) == found)
    });
    Ok(commits.max().unwrap_or(0))
}

fn write(disk: &Disk, entry: &[u8]) -> Result<()> {
    if let Ok(file) = disk.open(FILE)
        && file.len().is_ok_and(|bytes| bytes < FILE_BYTES_MAX && bytes % ENTRY_BYTES as u64 == 0)
    {
        file.append(entry)?;
        return file.sync();
    }
    // A folder that was emptied under its node must stay empty, or the next start would take it for a stranger's.
    if disk.exists(IDENTITY_FILE)? { disk.write_atomically(FILE, entry) } else { Ok(()) }
}

/// Writes the file of a running node, once for all the answers that wait.
pub(crate) struct ShownCommit {
    wanted: watch::Sender<Commit>,
    /// No answer waits for the commits up to this one: they are noted, or the disk is failing.
    released: watch::Sender<Commit>,
}

impl ShownCommit {
    /// It writes nothing until it is asked to.
    pub fn start(env: &Env, epoch: Epoch) -> Arc<Self> {
        let this = Arc::new(Self { wanted: watch::Sender::new(0), released: watch::Sender::new(0) });
        env.tasks.spawn_essential(this.clone().keep_written(env.clone(), epoch)).detach();
        this
    }

    /// Has `commit` noted soon.
    pub fn want(&self, commit: Commit) {
        self.wanted.send_if_modified(|wanted| commit > std::mem::replace(wanted, commit.max(*wanted)));
    }

    /// Returns once `commit` is noted, unless the disk is failing.
    pub async fn note(&self, commit: Commit) {
        if *self.released.borrow() < commit {
            self.want(commit);
            let _ = self.released.subscribe().wait_for(|&released| released >= commit).await;
        }
    }

    async fn keep_written(self: Arc<Self>, env: Env, epoch: Epoch) {
        let (mut wanted, mut noted) = (self.wanted.subscribe(), 0);
        loop {
            let commit = *wanted.wait_for(|&wanted| wanted > noted).await.expect("this holds the sender");
            let disk = env.disk.clone();
            let mut writing = std::pin::pin!(env.tasks.blocking(move || write(&disk, &entry(epoch, commit))));
            let outcome = match timeout(WRITE_TIMEOUT, &mut writing).await {
                Ok(outcome) => outcome,
                Err(_) => {
                    self.released.send_replace(Commit::MAX);
                    writing.await
                }
            };
            if env.tasks.setbacks().note("noting the commits that are shown", outcome).is_none() {
                self.released.send_replace(Commit::MAX);
                sleep(RETRY_PAUSE).await;
            } else {
                noted = commit;
                self.released.send_replace(commit);
            }
        }
    }
}
