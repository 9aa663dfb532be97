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
    /// Stands for that of a log which may end anywhere from this `commit` on. It is after every other log's end.
    pub fn unknown(commit: Commit) -> Self {
        Self { commit: commit.max(1), term: Some(u64::MAX) }
    }

    /// Whether a log that ends with this term and commit may lack it. That is Raft's order of logs.
    pub fn is_after(self, term: u64, commit: Commit) -> bool {
        (self.term.unwrap_or(term), self.commit) > (term, commit)
    }

    fn or_later(self, entry: &Entry) -> Self {
        match effect_of(entry) {
            Ok(effect) if effect.is_write => Self { commit: entry.index, term: Some(entry.term) },
            _ => self,
        }
    }
}

/// What a folder's log says of the writes that its voter may have helped to acknowledge. What cannot be read proves nothing.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum LoggedWrites {
    /// The folder holds no log, as that of a node without a vote.
    NoLog,
    /// The log has every one.
    Whole(IntactWrites),
    /// The log lacks entries that it has held, or nothing shows that it does not.
    Partial {
        /// `None` without a Raft snapshot.
        intact: Option<IntactWrites>,
        /// The last entry that may be such a write.
        doubted: LastWrite,
    },
}

/// What the entries say that come before any damage.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct IntactWrites {
    pub last: LastWrite,
    /// Up to this commit, none after `last` is a write.
    pub through: Commit,
}

impl LoggedWrites {
    /// Reads a folder whose voter does not run. It fails on an I/O error. This blocks.
    pub fn read(disk: &Disk) -> Result<Self> {
        let mut terms = RaftTerms::default();
        let options = ScanOptions { is_unreadable_damaged: false, through: Commit::MAX };
        let scan = Scan::run(&disk.read_only(), options, |scanned| {
            if let Scanned::Entry(entry) = scanned {
                terms.push(entry.index, entry.term);
            }
            Ok(())
        })?;
        let intact = scan.state.as_ref().map(|state| {
            let applied = LastWrite { commit: state.last_write, term: terms.term_at(state.last_write) };
            let later = scan.uncommitted().take_while(|entry| entry.index <= scan.acknowledged_max());
            IntactWrites { last: later.fold(applied, LastWrite::or_later), through: scan.applied }
        });
        Ok(Self::new(intact, scan.doubted_write()))
    }

    pub(crate) fn of_running(voter: &Handle) -> Self {
        let view = voter.view.borrow().clone();
        let intact = view.last_write.map(|commit| {
            let (first, last) = (view.news.commit + 1, voter.store.acknowledged_at_start);
            let unapplied = voter.store.cached(first, last, usize::MAX).unwrap_or_default();
            let applied = LastWrite { commit, term: voter.store.term_of_entry(commit) };
            IntactWrites {
                last: unapplied.iter().fold(applied, LastWrite::or_later),
                through: view.news.commit,
            }
        });
        // Once it votes, it has again whatever was committed.
        Self::new(intact, voter.store.doubted_write_at_start.filter(|_| !view.is_voting))
    }

    fn new(intact: Option<IntactWrites>, doubted: Option<LastWrite>) -> Self {
        match doubted {
            Some(doubted) => Self::Partial { intact, doubted },
            None => intact.map_or(Self::NoLog, Self::Whole),
        }
    }

    /// What the log shows for certain. Unless it is [whole](Self::Whole), there may have been later writes.
    pub fn intact(self) -> Option<IntactWrites> {
        match self {
            Self::NoLog => None,
            Self::Whole(intact) => Some(intact),
            Self::Partial { intact, .. } => intact,
        }
    }

    /// The last entry that is a write or may be one. `None` without a log.
    pub fn last_possible(self) -> Option<LastWrite> {
        match self {
            Self::NoLog => None,
            Self::Whole(intact) => Some(intact.last),
            Self::Partial { doubted, .. } => Some(doubted),
        }
    }
}
