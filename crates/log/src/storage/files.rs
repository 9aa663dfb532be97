//! The log's small files. Each is replaced whole, and ends with a checksum.

use hexad_model::{Commit, Error, Result};
use hexad_runtime::Disk;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{Xxh3, xxh3_64};

use super::Position;
use crate::entry::{decode, encode};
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

impl RaftSnapshot {
    /// Fails unless both copies are intact.
    pub fn read(disk: &Disk) -> Result<Option<Self>> {
        Self::read_copies(disk)?.map(|[first, second]| first.and(second)).transpose()
    }

    /// As [`RaftSnapshot::read`], but one intact copy is enough.
    pub(super) fn read_either_copy(disk: &Disk) -> Result<Option<Self>> {
        let either = |copies: [Result<Self>; 2]| match copies {
            [Err(Error::Corrupt(_)), second] => second,
            [first, _] => first,
        };
        Self::read_copies(disk)?.map(either).transpose()
    }

    /// Writes the file again if one of its copies is damaged.
    pub(super) fn mend(disk: &Disk) -> Result<()> {
        match Self::read_copies(disk)? {
            Some([Ok(intact), Err(error)] | [Err(error), Ok(intact)]) => {
                tracing::error!("{error}; writing it again from its second copy");
                intact.write(disk)
            }
            _ => Ok(()),
        }
    }

    fn read_copies(disk: &Disk) -> Result<Option<[Result<Self>; 2]>> {
        let Some(bytes) = disk.read(SNAPSHOT_FILE)? else { return Ok(None) };
        let (mut first, mut second) = bytes.split_at(bytes.len() / 2);
        // The file may have been cut short, and then its length does not say where the first copy ends.
        if checked_body(&bytes).is_some() {
            (first, second) = (&bytes, &[]);
        } else if checked_body(first).or(checked_body(second)).is_none()
            && let Some(end) = end_of_first_checksum(&bytes)
        {
            (first, second) = bytes.split_at(end);
        }
        Ok(Some([first, second].map(|copy| decode_checked(copy, SNAPSHOT_FILE))))
    }

    pub fn write(&self, disk: &Disk) -> Result<()> {
        disk.write_atomically(SNAPSHOT_FILE, &with_checksum(self).repeat(2))
    }
}

impl HardState {
    pub fn read(disk: &Disk) -> Result<Option<Self>> {
        read_checked(disk, HARD_STATE_FILE)
    }

    pub fn write(&self, disk: &Disk) -> Result<()> {
        write_checked(disk, HARD_STATE_FILE, self)
    }
}

/// The last commit that this log is known to have held, or 0.
///
/// It is a second witness, beside the [note](super::synced). It is never synced, so damage to it is no error.
pub(crate) fn read_commit_index(disk: &Disk) -> Result<Commit> {
    match read_checked(disk, COMMIT_INDEX_FILE) {
        Err(Error::Corrupt(_)) => Ok(0),
        read => Ok(read?.unwrap_or(0)),
    }
}

pub(super) fn write_commit_index(disk: &Disk, commit: Commit) -> Result<()> {
    let temporary = format!("{COMMIT_INDEX_FILE}.tmp");
    disk.create(&temporary)?.append(&with_checksum(&commit))?;
    disk.rename(temporary, COMMIT_INDEX_FILE)
}

/// `None` if there is no such file.
pub(crate) fn read_checked<T: DeserializeOwned>(disk: &Disk, path: &str) -> Result<Option<T>> {
    disk.read(path)?.map(|bytes| decode_checked(&bytes, path)).transpose()
}

fn decode_checked<T: DeserializeOwned>(bytes: &[u8], path: &str) -> Result<T> {
    let body = checked_body(bytes).ok_or_else(|| Error::Corrupt(format!("{path} fails its checksum")))?;
    decode(body).map_err(|_| Error::UnknownFormat(format!("{path} passes its checksum but does not decode")))
}

/// What comes before the checksum, if that holds.
fn checked_body(bytes: &[u8]) -> Option<&[u8]> {
    let (body, checksum) = bytes.split_last_chunk()?;
    (xxh3_64(body) == u64::from_le_bytes(*checksum)).then_some(body)
}

/// The length of the shortest beginning of `bytes` that ends with its own checksum.
fn end_of_first_checksum(bytes: &[u8]) -> Option<usize> {
    let mut body = Xxh3::new();
    let is_checksum = |next: &[u8]| {
        let checksum = body.digest().to_le_bytes();
        body.update(&next[..1]);
        next == checksum
    };
    bytes.windows(size_of::<u64>()).position(is_checksum).map(|start| start + size_of::<u64>())
}

pub(crate) fn write_checked(disk: &Disk, path: &str, value: &impl Serialize) -> Result<()> {
    disk.write_atomically(path, &with_checksum(value))
}

fn with_checksum(value: &impl Serialize) -> Vec<u8> {
    let mut bytes = encode(value);
    bytes.extend(xxh3_64(&bytes).to_le_bytes());
    bytes
}
