//! The last entry of a voter's log that changed data. Elections and repairs make commits too, so the end of a log does
//! not say whether it holds a write that a recovery has left behind.

use hexad_model::{Commit, RaftTerms, Result};
use hexad_runtime::Disk;
use raft::prelude::Entry;
use serde::{Deserialize, Serialize};

use crate::entry::effect_of;
use crate::storage::{Scan, ScanOptions, Scanned};
use crate::voter::Handle;

/// A write or a load that a voter's log holds as committed, or may have before its files were damaged. Any later entry
/// is one that a recovery from this very log would leave behind.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct LastWrite {
    /// Zero if there has been none.
    pub commit: Commit,
    /// Its Raft term, unless the entry has been trimmed.
    pub term: Option<u64>,
}

impl LastWrite {
    /// Whether a log that ends with this term and commit may lack it. That is Raft's order of logs.
    pub fn is_after(self, term: u64, commit: Commit) -> bool {
        (self.term.unwrap_or(term), self.commit) > (term, commit)
    }

    /// Reads a folder whose voter does not run. `None` if it holds no log. This blocks.
    pub fn read(disk: &Disk) -> Result<Option<Self>> {
        let mut terms = RaftTerms::default();
        let options = ScanOptions { is_unreadable_damaged: true, through: Commit::MAX };
        let scan = Scan::run(&disk.read_only(), options, |scanned| {
            if let Scanned::Entry(entry) = scanned {
                terms.push(entry.index, entry.term);
            }
            Ok(())
        })?;
        let Some(state) = &scan.state else { return Ok(None) };
        let applied = Self { commit: state.last_write, term: terms.term_at(state.last_write) };
        let later = scan.uncommitted().take_while(|entry| entry.index <= scan.acknowledged_max());
        Ok(Some(later.fold(applied, Self::or_later)))
    }

    pub(crate) fn of_running(voter: &Handle) -> Option<Self> {
        let view = voter.view.borrow().clone();
        let commit = view.last_write?;
        let (first, last) = (view.news.commit + 1, voter.store.acknowledged_at_start);
        let unapplied = voter.store.cached(first, last, usize::MAX).unwrap_or_default();
        Some(unapplied.iter().fold(Self { commit, term: voter.store.term_of_entry(commit) }, Self::or_later))
    }

    fn or_later(self, entry: &Entry) -> Self {
        match effect_of(entry) {
            Ok(effect) if effect.is_write => Self { commit: entry.index, term: Some(entry.term) },
            _ => self,
        }
    }
}
