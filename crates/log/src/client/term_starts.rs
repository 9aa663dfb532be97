//! The commit with which each of the latest terms began, kept by every node for [`recovery`](crate::recovery).
//!
//! A deposed leader's log may end in entries that were never committed, and the log itself does not show that.
//! But the nodes whose replicas went on without it have heard that a later term has those numbers.
//!
//! So whatever brings commits to a store, be it a feed or a peer's checkpoint, also brings the starts of their
//! terms, and they are saved first. That costs one small write for each election.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use hexad_model::{Commit, Error, Result};
use hexad_runtime::{Disk, Env};
use tokio::sync::watch;
use tokio::time::timeout;

use super::{Log, Shared};
use crate::storage::{Position, read_checked, write_checked};

pub(crate) const TERM_STARTS_FILE: &str = "log/terms";
const TERMS_MAX: usize = 64;
/// The file is compared with the memory this often, which mends damage.
const SCRUB_INTERVAL: Duration = Duration::from_secs(30);
const RETRY_GAP: Duration = Duration::from_millis(200);

/// For each term, the first commit that is known to be of it. It may lack some, but all that it says is true.
pub type TermStarts = BTreeMap<u64, Commit>;

pub(super) struct Noted {
    starts: TermStarts,
    /// How saving them went. `None` until it has been tried.
    saving: Option<Result<(), String>>,
}

/// Empty if the file is missing or damaged. This blocks.
pub(crate) fn read_term_starts(disk: &Disk) -> TermStarts {
    read_checked(disk, TERM_STARTS_FILE).ok().flatten().unwrap_or_default()
}

pub(super) async fn open(env: &Env) -> watch::Sender<Noted> {
    let disk = env.disk.clone();
    let starts = env.tasks.blocking(move || read_term_starts(&disk)).await;
    watch::Sender::new(Noted { starts, saving: None })
}

impl Log {
    /// To be sent with a checkpoint of any of this node's replicas.
    pub fn term_starts(&self) -> TermStarts {
        self.0.term_starts.borrow().starts.clone()
    }

    pub fn note_term_starts(&self, starts: &TermStarts) {
        starts.iter().for_each(|(&term, &index)| self.0.note_term_start(Position { term, index }));
    }

    /// Waits until all that were noted are on the disk. If that fails, no store should be synced.
    pub async fn term_starts_saved(&self) -> Result<()> {
        self.0.term_starts_saved().await
    }
}

impl Shared {
    pub(crate) fn note_term_start(&self, Position { term, index }: Position) {
        self.term_starts.send_if_modified(|Noted { starts, saving }| {
            let is_news = term > 0 && starts.get(&term).is_none_or(|&known| index < known);
            if is_news {
                *saving = None;
                if starts.insert(term, index).is_none() && starts.len() > TERMS_MAX {
                    starts.pop_first();
                }
            }
            is_news
        });
    }

    pub(crate) fn term_starts_after(&self, commit: Commit) -> Vec<Position> {
        let noted = self.term_starts.borrow();
        let newest_first = noted.starts.iter().rev().map(|(&term, &index)| Position { term, index });
        newest_first.take_while(|start| start.index > commit).collect()
    }

    pub(crate) async fn term_starts_saved(&self) -> Result<()> {
        let mut noted = self.term_starts.subscribe();
        let noted = noted.wait_for(|it| it.saving.is_some()).await.expect("`self` holds the sender");
        noted.saving.clone().transpose().map(drop).map_err(Error::Disk)
    }
}

pub(super) async fn keep_saved(shared: Arc<Shared>) {
    let mut changes = shared.term_starts.subscribe();
    let mut has_failed = false;
    loop {
        let (disk, starts) = (shared.env.disk.clone(), changes.borrow().starts.clone());
        let (saving, starts) = shared.env.tasks.urgent(move || (save(&disk, &starts), starts)).await;
        if let (Err(error), false) = (&saving, std::mem::replace(&mut has_failed, saving.is_err())) {
            tracing::warn!("{TERM_STARTS_FILE} cannot be saved: {error}");
        }
        shared.term_starts.send_modify(|noted| {
            if noted.starts == starts {
                noted.saving = Some(saving.map_err(|error| error.to_string()));
            }
        });
        let rest = if has_failed { RETRY_GAP } else { SCRUB_INTERVAL };
        let _ = timeout(rest, changes.wait_for(|noted| noted.saving.is_none())).await;
    }
}

fn save(disk: &Disk, starts: &TermStarts) -> Result<()> {
    match read_checked::<TermStarts>(disk, TERM_STARTS_FILE) {
        Ok(saved) if saved.as_ref().map_or(starts.is_empty(), |saved| saved == starts) => return Ok(()),
        Ok(_) => {}
        Err(error) => tracing::error!("{error}; writing it again"),
    }
    write_checked(disk, TERM_STARTS_FILE, starts)
}
