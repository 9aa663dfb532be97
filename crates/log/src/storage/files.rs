//! The log's small files. Each is replaced whole, and ends with a checksum.

use hexad_model::{Commit, Error, Result};
use hexad_runtime::Disk;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::Position;
use crate::entry::{decode, encode};
use crate::state::State;

pub(crate) const FOLDER: &str = "log/voter";
const BASE_FILE: &str = "log/voter/base";
const BALLOT_FILE: &str = "log/voter/ballot";

/// The state just before the log's first entry.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Base {
    pub position: Position,
    pub state: State,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Ballot {
    pub term: u64,
    /// A Raft id, or 0.
    pub vote: u64,
    /// A commit that this log is known to have held before it was cut at a damaged entry.
    pub lost_through: Commit,
}

impl Base {
    pub fn read(disk: &Disk) -> Result<Option<Self>> {
        read_checked(disk, BASE_FILE)
    }

    pub fn write(&self, disk: &Disk) -> Result<()> {
        write_checked(disk, BASE_FILE, self)
    }

    pub fn remove(disk: &Disk) -> Result<()> {
        disk.remove(BASE_FILE)
    }
}

impl Ballot {
    pub fn read(disk: &Disk) -> Result<Option<Self>> {
        read_checked(disk, BALLOT_FILE)
    }

    pub fn write(&self, disk: &Disk) -> Result<()> {
        write_checked(disk, BALLOT_FILE, self)
    }
}

pub(crate) fn read_checked<T: DeserializeOwned>(disk: &Disk, path: &str) -> Result<Option<T>> {
    let Some(bytes) = disk.read(path)? else { return Ok(None) };
    match bytes.split_last_chunk() {
        Some((body, checksum)) if xxh3_64(body) == u64::from_le_bytes(*checksum) => decode(body).map(Some),
        _ => Err(Error::Corrupt(format!("{path} fails its checksum"))),
    }
}

pub(crate) fn write_checked(disk: &Disk, path: &str, value: &impl Serialize) -> Result<()> {
    let mut bytes = encode(value);
    bytes.extend(xxh3_64(&bytes).to_le_bytes());
    disk.write_atomically(path, &bytes)
}
