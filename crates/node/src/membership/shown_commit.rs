//! The file that has each commit before the node shows it to a client.
//!
//! [`last-commit`](super::last_commit) is replaced whole, which costs too much for an answer to wait for. This one is
//! appended to. It keeps voters on old disks from going on, and shows a recovery that a log's last entries were committed.
//! Either file speaks for the node if the other is lost.
//!
//! A node hears of a commit when a majority has its entry, and may show it only two syncs later, once a majority has noted it.
//! So a node that is being asked writes each commit as it hears of it, and its answers wait for no disk.

use std::sync::Arc;
use std::time::Duration;

use hexad_model::{Commit, Epoch, History, Result};
use hexad_runtime::{Disk, Env};
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};
use xxhash_rust::xxh3::xxh3_64;

use super::{IDENTITY_FILE, last_commit};

pub(crate) const FILE: &str = "shown-commits";
/// A [`Shown`], and a checksum of it and the epoch.
const ENTRY_BYTES: usize = 24;
/// A longer file begins again.
const FILE_BYTES_MAX: u64 = 256 << 10;
/// A disk that takes longer holds up no further answer until it has caught up, since reads must outlast it.
const WRITE_TIMEOUT: Duration = Duration::from_millis(100);
const RETRY_PAUSE: Duration = Duration::from_secs(1);
/// After a request, commits are noted ahead of need for this many times as long as a write takes. A quick disk saves an answer
/// little, and so is given few writes that none may need.
const WRITES_AHEAD: u32 = 200;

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

    pub fn at(commit: Commit, history: &History) -> Self {
        let term = history.terms().term_at(commit).filter(|_| commit <= history.through());
        term.map_or_else(|| Self::end_of(history), |term| Self { commit, term })
    }
}

fn entry(epoch: Epoch, Shown { commit, term }: Shown) -> Vec<u8> {
    let shown = [commit, term].map(u64::to_le_bytes).concat();
    let checked = [&epoch.recovery_id.0.to_le_bytes()[..], &epoch.number.to_le_bytes(), &shown];
    [commit, term, xxh3_64(&checked.concat())].map(u64::to_le_bytes).concat()
}

/// `None` if the entry is damaged, or of another epoch.
fn decode(epoch: Epoch, found: &[u8; ENTRY_BYTES]) -> Option<Shown> {
    let [commit, term] = [0, 1].map(|field| u64::from_le_bytes(found.as_chunks().0[field]));
    Some(Shown { commit, term }).filter(|&shown| entry(epoch, shown) == found)
}

/// The last commit that the folder has noted in `epoch`, or 0. Damaged entries are passed over. This blocks.
pub(crate) fn read(disk: &Disk, epoch: Epoch) -> Result<Shown> {
    let bytes = disk.read(FILE)?.unwrap_or_default();
    Ok(bytes.as_chunks().0.iter().filter_map(|found| decode(epoch, found)).max().unwrap_or_default())
}

/// Gives a folder that has no such file one to overwrite, in case its disk is full by the first commit. This blocks.
pub(crate) fn begin(disk: &Disk, epoch: Epoch) -> Result<()> {
    disk.write_atomically(FILE, &entry(epoch, Shown::default()))
}

/// Whether the file is as [`begin`] leaves it, in any epoch. This blocks.
pub(super) fn is_blank(disk: &Disk) -> Result<bool> {
    Ok(disk.read(FILE)?.is_some_and(|bytes| bytes.len() == ENTRY_BYTES && bytes.starts_with(&[0; 16])))
}

fn write(disk: &Disk, epoch: Epoch, shown: Shown) -> Result<()> {
    if append(disk, epoch, shown) == Ok(true) {
        return Ok(());
    }
    // A folder that was emptied under its node must stay empty, or the next start would take it for a stranger's.
    if !disk.exists(IDENTITY_FILE)? {
        return Ok(());
    }
    // Entries are about to go, and an earlier process may have shown more than this one has heard of.
    let entry = entry(epoch, shown.max(read(disk, epoch).unwrap_or_default()));
    disk.write_atomically(FILE, &entry).or_else(|error| write_without_room(disk, &entry).map_err(|_| error))
}

/// Whether the file could be carried on. One that does not end with an entry may be [shared](write_without_room).
fn append(disk: &Disk, epoch: Epoch, shown: Shown) -> Result<bool> {
    let (file, mut last) = (disk.open(FILE)?, [0; ENTRY_BYTES]);
    let bytes = file.len()?;
    file.read_at(bytes.saturating_sub(ENTRY_BYTES as u64), &mut last)?;
    let fits = bytes < FILE_BYTES_MAX && bytes % ENTRY_BYTES as u64 == 0 && decode(epoch, &last).is_some();
    if fits {
        file.append(&entry(epoch, shown))?;
        file.sync()?;
    }
    Ok(fits)
}

/// The entry takes the place of the file's first. A folder that has no such file yet shares that of `last-commit`, which
/// is still read from its second copy. The two part when there is room to replace either.
fn write_without_room(disk: &Disk, entry: &[u8]) -> Result<()> {
    if !disk.exists(FILE)? {
        disk.hard_link(last_commit::FILE, FILE)?;
        disk.sync_dir("")?;
    }
    disk.overwrite(FILE, entry)
}

/// Writes the file of a running node, once for all the answers that wait.
pub(crate) struct ShownCommit {
    wanted: watch::Sender<Shown>,
    /// No answer waits for the commits up to this one: they are noted, or the disk is failing.
    released: watch::Sender<Commit>,
    history: watch::Receiver<History>,
    /// When the last request came, for as long as commits are noted ahead.
    asked_at: watch::Sender<Option<Instant>>,
}

impl ShownCommit {
    /// It writes nothing until it is asked to.
    pub fn start(env: &Env, epoch: Epoch) -> Arc<Self> {
        let this = Arc::new(Self {
            wanted: watch::Sender::default(),
            released: watch::Sender::new(0),
            history: env.net.forks().watch_history(),
            asked_at: watch::Sender::default(),
        });
        env.tasks.spawn_essential(this.clone().keep_written(env.clone(), epoch)).detach();
        this
    }

    /// Has `shown` noted soon.
    pub fn want(&self, shown: Shown) {
        self.wanted.send_if_modified(|wanted| shown > std::mem::replace(wanted, shown.max(*wanted)));
    }

    /// Has the commits noted that the node has heard of, and those that it hears of in the next moments.
    pub fn note_ahead(&self) {
        self.asked_at.send_if_modified(|at| at.replace(Instant::now()).is_none());
    }

    /// Returns once `shown` is noted, unless the disk is failing.
    pub async fn note(&self, shown @ Shown { commit, .. }: Shown) {
        if *self.released.borrow() < commit {
            self.want(shown);
            let _ = self.released.subscribe().wait_for(|&released| released >= commit).await;
        }
    }

    /// Waits until a commit after `noted` is wanted, or is heard of within `ahead` of a request.
    async fn next_to_write(&self, noted: Commit, ahead: Duration) -> Shown {
        let (mut wanted, mut asked_at, mut history) =
            (self.wanted.subscribe(), self.asked_at.subscribe(), self.history.clone());
        let heard_of = async {
            loop {
                let _ = asked_at.wait_for(Option::is_some).await.map(drop);
                let is_behind = history.borrow().through() > noted;
                let _ = history.wait_for(|history| history.through() > noted).await.map(drop);
                let mut is_over = false;
                self.asked_at.send_if_modified(|at| {
                    is_over = at.take_if(|at| at.elapsed() > ahead).is_some();
                    false
                });
                if is_behind || !is_over {
                    return;
                }
            }
        };
        tokio::select! {
            biased;
            _ = wanted.wait_for(|wanted| wanted.commit > noted) => {}
            () = heard_of => {}
        }
        // One write serves the later commits too.
        let end = Shown::end_of(&self.history.borrow());
        end.max(*self.wanted.borrow())
    }

    async fn keep_written(self: Arc<Self>, env: Env, epoch: Epoch) {
        let (mut noted, mut ahead) = (0, Duration::ZERO);
        loop {
            let (shown, began) = (self.next_to_write(noted, ahead).await, Instant::now());
            let disk = env.disk.clone();
            let mut writing = std::pin::pin!(env.tasks.blocking(move || write(&disk, epoch, shown)));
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
                // One quick write does not make a quick disk.
                ahead = (WRITES_AHEAD * began.elapsed().min(WRITE_TIMEOUT)).max(ahead * 7 / 8);
                noted = shown.commit;
                self.released.send_replace(noted);
            }
        }
    }
}
