//! The file that has each commit before the node shows it to a client.
//!
//! [`last-commit`](super::last_commit) is replaced whole, which costs too much for an answer to wait for. This one is
//! appended to. It keeps voters on old disks from going on, and shows a recovery that a log's last entries were committed.
//! Either file speaks for the node if the other is lost.

use std::sync::Arc;
use std::time::Duration;

use hexad_model::{Commit, Epoch, History, Result};
use hexad_runtime::{Disk, Env};
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};
use xxhash_rust::xxh3::xxh3_64;

use super::IDENTITY_FILE;

pub(crate) const FILE: &str = "shown-commits";
/// A [`Shown`], and a checksum of it and the epoch.
const ENTRY_BYTES: usize = 24;
/// A longer file begins again.
const FILE_BYTES_MAX: u64 = 256 << 10;
/// A disk that takes longer holds up no further answer until it has caught up, since reads must outlast it.
const WRITE_TIMEOUT: Duration = Duration::from_millis(100);
const RETRY_PAUSE: Duration = Duration::from_secs(1);

/// The last commit that a client may have had from a node.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Shown {
    pub commit: Commit,
    /// A Raft term whose leader had that commit.
    pub term: u64,
}

impl Shown {
    pub fn end_of(history: &History) -> Self {
        Self { commit: history.through(), term: history.last_term() }
    }
}

fn entry(epoch: Epoch, Shown { commit, term }: Shown) -> Vec<u8> {
    let shown = [commit, term].map(u64::to_le_bytes).concat();
    let checked = [&epoch.recovery_id.0.to_le_bytes()[..], &epoch.number.to_le_bytes(), &shown];
    [commit, term, xxh3_64(&checked.concat())].map(u64::to_le_bytes).concat()
}

/// The last commit that the folder has noted in `epoch`, or 0. Damaged entries are passed over. This blocks.
pub(crate) fn read(disk: &Disk, epoch: Epoch) -> Result<Shown> {
    let bytes = disk.read(FILE)?.unwrap_or_default();
    let intact = bytes.chunks_exact(ENTRY_BYTES).filter_map(|found| {
        let [commit, term] = [0, 1].map(|field| u64::from_le_bytes(found.as_chunks().0[field]));
        Some(Shown { commit, term }).filter(|&shown| entry(epoch, shown) == found)
    });
    Ok(intact.max().unwrap_or_default())
}

/// On a full disk, the entry takes the place of the file's first.
fn write(disk: &Disk, entry: &[u8]) -> Result<()> {
    append(disk, entry).or_else(|error| disk.overwrite(FILE, entry).map_err(|_| error))
}

fn append(disk: &Disk, entry: &[u8]) -> Result<()> {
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
    wanted: watch::Sender<Shown>,
    /// No answer waits for the commits up to this one: they are noted, or the disk is failing.
    released: watch::Sender<Commit>,
}

impl ShownCommit {
    /// It writes nothing until it is asked to.
    pub fn start(env: &Env, epoch: Epoch) -> Arc<Self> {
        let this = Arc::new(Self { wanted: watch::Sender::default(), released: watch::Sender::new(0) });
        env.tasks.spawn_essential(this.clone().keep_written(env.clone(), epoch)).detach();
        this
    }

    /// Has `shown` noted soon.
    pub fn want(&self, shown: Shown) {
        self.wanted.send_if_modified(|wanted| shown > std::mem::replace(wanted, shown.max(*wanted)));
    }

    /// Returns once `shown` is noted, unless the disk is failing.
    pub async fn note(&self, shown @ Shown { commit, .. }: Shown) {
        if *self.released.borrow() < commit {
            self.want(shown);
            let _ = self.released.subscribe().wait_for(|&released| released >= commit).await;
        }
    }

    async fn keep_written(self: Arc<Self>, env: Env, epoch: Epoch) {
        let (mut wanted, mut noted) = (self.wanted.subscribe(), 0);
        loop {
            let shown =
                *wanted.wait_for(|wanted| wanted.commit > noted).await.expect("this holds the sender");
            let disk = env.disk.clone();
            let mut writing = std::pin::pin!(env.tasks.blocking(move || write(&disk, &entry(epoch, shown))));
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
                noted = shown.commit;
                self.released.send_replace(noted);
            }
        }
    }
}
