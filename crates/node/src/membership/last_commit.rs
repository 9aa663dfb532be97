//! The file in which every node notes the last commit that it knows to have been made.
//!
//! Voters that all start on old copies of their disks ask the members what they have seen, and wait if that is more
//! than they hold. A member's stores show a commit only once they are flushed, so without this file a restart would
//! make it forget the latest half minute.
//!
//! It names only entries that a majority has synced, so voters with their own disks always hold them, and a power cut
//! never makes them wait. No request and no start waits for the file either: it may be behind, damaged or missing, and
//! the node then shows what the rest of its folder does.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use hexad_model::{Epoch, Error, History, Result};
use hexad_runtime::{Disk, Env};
use hexad_stored::{Found, Stored};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout};

use super::IDENTITY_FILE;
use super::shown_commit::{Shown, ShownCommit};

/// Outside `log`, so that it also speaks for a voter which has lost that folder, or has an old copy of it.
pub(crate) const FILE: &str = "last-commit";
const SYNC_INTERVAL: Duration = Duration::from_secs(1);
/// An idle node looks for damage this often, while it still has the commit in memory to mend that from.
const SCRUB_INTERVAL: Duration = Duration::from_secs(30);
/// A stalled disk holds up a node that joins or stops for no longer than this.
const STOP_TIMEOUT: Duration = Duration::from_secs(1);
/// The terms before the last let it be compared with folders that end earlier. This many fit a block of the disk, twice.
const TERMS_MAX: usize = 64;

#[derive(Serialize, Deserialize)]
struct Record {
    epoch: Epoch,
    /// It ends with the commit's number and term.
    history: History,
}

impl Stored for Record {
    const KIND: &'static str = "last-commit";
    const VERSION: u32 = 1;
    const IS_DOUBLED: bool = true;
}

/// The end of the history that the folder has noted in `epoch`. It is empty if there is none. This blocks.
pub(crate) fn read(disk: &Disk, epoch: Epoch) -> Result<History> {
    match disk.read_record::<Record>(FILE) {
        Ok(record) => Ok(record.filter(|it| it.epoch == epoch).map(|it| it.history).unwrap_or_default()),
        Err(error @ Error::Corrupt(_)) => {
            tracing::warn!("{error}; going by the rest of the folder");
            Ok(History::default())
        }
        Err(error) => Err(error),
    }
}

/// Adds what the file says to the node's history. It fails if the rest of the folder is from another history.
pub(super) async fn learn(env: &Env, epoch: Epoch) -> Result<()> {
    match env.retry_io(move |disk| read(disk, epoch)).await {
        Err(error @ Error::Disk(_)) => {
            tracing::warn!("{error}; going by the rest of the folder");
            Ok(())
        }
        history => env.net.forks().learn_from_folder(&history?),
    }
}

/// Keeps the file of a running node up to date.
pub(crate) struct LastCommit {
    env: Env,
    epoch: Epoch,
    /// The last commit that the folder shows.
    synced: AtomicU64,
    /// Held while the file is written, so only by threads that may block.
    writing: Mutex<()>,
    pub shown: Arc<ShownCommit>,
}

impl LastCommit {
    /// Call it before the node hears of any commit. It writes nothing until then, since a folder of another history
    /// must stay as it is.
    pub fn start(env: &Env, epoch: Epoch) -> Arc<Self> {
        let synced = env.net.forks().with_history(History::through).into();
        let this = Arc::new(Self {
            env: env.clone(),
            epoch,
            synced,
            writing: Mutex::default(),
            shown: ShownCommit::start(env, epoch),
        });
        env.tasks.spawn_essential(this.clone().keep_synced()).detach();
        this
    }

    /// For a node that has just joined, or is about to stop.
    pub async fn sync_at_once(self: &Arc<Self>) {
        match timeout(STOP_TIMEOUT, self.sync_if_behind()).await {
            Ok(Ok(())) => {}
            Ok(Err(error)) => tracing::warn!(%error, "going on without noting the last commit"),
            Err(_) => {
                tracing::warn!("going on without noting the last commit, since the disk does not answer")
            }
        }
    }

    async fn keep_synced(self: Arc<Self>) {
        let (mut scrubbed_at, mut was_failing) = (Instant::now(), false);
        loop {
            sleep(SYNC_INTERVAL).await;
            if scrubbed_at.elapsed() >= SCRUB_INTERVAL {
                self.scrub().await;
                scrubbed_at = Instant::now();
            }
            let synced = self.sync_if_behind().await;
            if let (Err(error), false) = (&synced, was_failing) {
                tracing::warn!(%error, "cannot note the last commit; this is tried again every second");
            }
            was_failing = synced.is_err();
        }
    }

    async fn scrub(&self) {
        let disk = self.env.disk.clone();
        let check = move || disk.inspect_record::<Record>(FILE)?.map(Found::undamaged).transpose();
        if let Err(error @ Error::Corrupt(_)) = self.env.tasks.blocking(check).await {
            tracing::warn!("{error}; writing it again");
            self.synced.store(0, Ordering::Relaxed);
        }
    }

    async fn sync_if_behind(self: &Arc<Self>) -> Result<()> {
        let end = self.env.net.forks().with_history(Shown::end_of);
        if end.commit <= self.synced.load(Ordering::Relaxed) {
            return Ok(());
        }
        self.shown.want(end);
        let this = self.clone();
        self.env.tasks.blocking(move || this.write()).await
    }

    fn write(&self) -> Result<()> {
        let _writing = self.writing.lock();
        // A folder that was emptied under its node must stay empty, or the next start would take it for a stranger's.
        if !self.env.disk.exists(IDENTITY_FILE)? {
            return Ok(());
        }
        let history = self.env.net.forks().with_history(|own| own.recent(TERMS_MAX));
        let commit = history.through();
        self.env.disk.write_record(FILE, &Record { epoch: self.epoch, history })?;
        self.synced.store(commit, Ordering::Relaxed);
        Ok(())
    }
}
