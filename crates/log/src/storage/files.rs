//! The log's small files, each of which is one [record](hexad_stored::Stored).

use hexad_model::{Commit, Error, Result};
use hexad_runtime::Disk;
use hexad_stored::{Found, Stored, encode_record};
use serde::{Deserialize, Serialize};

use super::Position;
use crate::state::State;

pub(crate) const FOLDER: &str = "log/voter";
pub(super) const SNAPSHOT_FILE: &str = "log/voter/base";
pub(super) const HARD_STATE_FILE: &str = "log/voter/ballot";
pub(super) const COMMIT_INDEX_FILE: &str = "log/voter/committed";

/// The state just before the log's first entry. No entry is of use without it, so its file holds it twice.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct RaftSnapshot {
    pub position: Position,
    pub state: State,
}

/// What Raft must remember across a restart, besides its entries.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct HardState {
    pub term: u64,
    /// A Raft id, or 0.
    pub vote: u64,
    /// A commit that this log is known to have held before it was cut at a damaged entry.
    pub lost_through: Commit,
    /// While its log ends before this, the voter only stands in for a disk that was lost.
    pub stand_in_until: Position,
}

impl Stored for RaftSnapshot {
    const KIND: &'static str = "raft-snapshot";
    const VERSION: u32 = 1;
    const IS_DOUBLED: bool = true;
}

impl RaftSnapshot {
    /// Fails unless both copies are intact.
    pub fn read(disk: &Disk) -> Result<Option<Self>> {
        disk.inspect_record(SNAPSHOT_FILE)?.map(Found::undamaged).transpose()
    }

    /// As [`RaftSnapshot::read`], but one intact copy is enough.
    pub(super) fn read_either_copy(disk: &Disk) -> Result<Option<Self>> {
        disk.read_record(SNAPSHOT_FILE)
    }

    /// Writes the file again if one of its copies is damaged.
    pub(super) fn mend(disk: &Disk) -> Result<()> {
        match disk.inspect_record::<Self>(SNAPSHOT_FILE) {
            Ok(Some(Found { value, damage: Some(error) })) => {
                tracing::error!("{error}; writing it again from its second copy");
                value.write(disk)
            }
            Ok(_) | Err(Error::Corrupt(_) | Error::UnknownFormat(_)) => Ok(()),
            Err(error) => Err(error),
        }
    }

    pub fn write(&self, disk: &Disk) -> Result<()> {
        disk.write_record(SNAPSHOT_FILE, self)
    }
}

impl Stored for HardState {
    const KIND: &'static str = "ballot";
    const VERSION: u32 = 1;
}

impl HardState {
    pub fn read(disk: &Disk) -> Result<Option<Self>> {
        disk.read_record(HARD_STATE_FILE)
    }

    pub fn write(&self, disk: &Disk) -> Result<()> {
        disk.write_record(HARD_STATE_FILE, self)
    }
}

#[derive(Serialize, Deserialize)]
struct CommitIndex(Commit);

impl Stored for CommitIndex {
    const KIND: &'static str = "commit-index";
    const VERSION: u32 = 1;
}

/// The last commit that this log is known to have held, or 0.
///
/// It is a second witness, beside the [note](super::synced). It is never synced, so damage to it is no error.
pub(crate) fn read_commit_index(disk: &Disk) -> Result<Commit> {
    match disk.read_record(COMMIT_INDEX_FILE) {
        Err(Error::Corrupt(_)) => Ok(0),
        read => Ok(read?.map_or(0, |CommitIndex(commit)| commit)),
    }
}

pub(super) fn write_commit_index(disk: &Disk, commit: Commit) -> Result<()> {
    let temporary = format!("{COMMIT_INDEX_FILE}.tmp");
    disk.create(&temporary)?.append(&encode_record(&CommitIndex(commit)))?;
    disk.rename(temporary, COMMIT_INDEX_FILE)
}
