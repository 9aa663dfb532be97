//! The commit with which each of the latest terms began, kept by every node for [`recovery`](crate::recovery).
//!
//! A deposed leader's log may end in entries that were never committed, and the log itself does not show that.
//! But the nodes whose replicas went on without it have heard that a later term has those numbers.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use hexad_model::{Commit, Result};
use hexad_runtime::{Disk, Env};
use tokio::sync::watch;
use tokio::time::timeout;

use super::Shared;
use crate::storage::{Position, read_checked, write_checked};

pub(crate) const TERM_STARTS_FILE: &str = "log/terms";
const TERMS_MAX: usize = 64;
/// The file is compared with the memory this often, which mends both damage and a write that failed.
const SCRUB_INTERVAL: Duration = Duration::from_secs(30);

/// For each term, the first commit that is known to be of it. It may lack some, but all that it says is true.
pub(crate) type TermStarts = BTreeMap<u64, Commit>;

/// Empty if the file is missing or damaged. This blocks.
pub(crate) fn read_term_starts(disk: &Disk) -> TermStarts {
    read_checked(disk, TERM_STARTS_FILE).ok().flatten().unwrap_or_default()
}

pub(super) async fn open(env: &Env) -> watch::Sender<TermStarts> {
    let disk = env.disk.clone();
    watch::Sender::new(env.tasks.blocking(move || read_term_starts(&disk)).await)
}

impl Shared {
    pub(super) fn note_term_start(&self, Position { term, index }: Position) {
        self.term_starts.send_if_modified(|starts| {
            let is_news = term > 0 && starts.get(&term).is_none_or(|&known| index < known);
            if is_news && starts.insert(term, index).is_none() && starts.len() > TERMS_MAX {
                starts.pop_first();
            }
            is_news
        });
    }
}

pub(super) async fn keep_saved(shared: Arc<Shared>) {
    let mut changes = shared.term_starts.subscribe();
    loop {
        let (disk, starts) = (shared.env.disk.clone(), changes.borrow_and_update().clone());
        if let Err(error) = shared.env.tasks.blocking(move || save(&disk, &starts)).await {
            tracing::warn!("{TERM_STARTS_FILE} cannot be saved: {error}");
        }
        let _ = timeout(SCRUB_INTERVAL, changes.changed()).await;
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
