//! One voter's copy of the log.
//!
//! ```text
//! log/voter/base                 the Raft snapshot: the state at the commit just before the first entry
//! log/voter/ballot               Raft's hard state: term and vote
//! log/voter/committed            the commit index again, noted when the log falls idle
//! log/voter/synced               the last entry that was synced and the commit index, noted and synced after every sync
//! log/voter/<name>.<n>.damaged   a file that is set aside until the voter has caught up
//! log/voter/<first>.segment      entries, each in a checksummed frame
//! log/voter/<last>.keys          a generation of idempotency keys
//! log/former-voter/              an empty folder in place of all that, once the node has lost its vote
//! overruled/                     entries that were replaced, and may be of another history
//! ```
//!
//! The Raft snapshot stays where the log is trimmed to, not at the newest commit. A voter that starts from nothing
//! gets the Raft snapshot and then every entry, so it holds all that the shards may not have synced yet.
//!
//! Raft sees an entry as soon as it is in the [`Store`]'s memory. The [`Writer`] puts it on the disk a moment
//! later, and it leaves the memory only once it is both synced and applied.

mod files;
mod key_files;
mod note_copy;
mod open;
pub(crate) mod overruled;
mod replaced;
mod salvage;
mod scan;
mod segment;
mod synced;
pub(crate) mod unwitnessed;
mod writer;

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use hexad_model::{Commit, Error, NodeId, Result};
use hexad_runtime::Disk;
use parking_lot::Mutex;
use raft::prelude::{ConfState, Entry, Snapshot};
use raft::{GetEntriesContext, RaftState, StorageError};
use serde::{Deserialize, Serialize};

pub(crate) use self::files::{FOLDER, HardState, RaftSnapshot, read_commit_index};
pub(crate) use self::key_files::{FILTER_BITS_PER_KEY, KeyFiles};
pub use self::open::is_log_gone;
pub(crate) use self::open::{DISCARDED_FOLDER, OnDamage, Opened, discard, has_log, open, open_through};
pub(crate) use self::salvage::{Listing, Stretch, all_stretches, continuation, list_stretches};
pub(crate) use self::scan::{Scan, ScanOptions, Scanned};
use self::segment::Segment;
use self::synced::SyncedNote;
pub(crate) use self::writer::{Job, RESERVE_BYTES, Room, Writer};
use crate::entry::{effect_of, size_bytes};
use crate::state::{FOUNDING_COMMIT, Generation, voters};

/// The most that is read from a segment at once, unless one entry is larger.
pub(crate) const READ_BYTES: usize = 256 << 10;

/// The end of a log. The greater of two positions is the newer log.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Position {
    pub term: u64,
    pub index: Commit,
}

/// Raft reserves the id 0.
pub(crate) fn raft_id(node: NodeId) -> u64 {
    u64::from(node) + 1
}

pub(crate) fn node_id(raft_id: u64) -> Option<NodeId> {
    raft_id.checked_sub(1).map(|node| node as NodeId)
}

/// The size of the largest segment. Files that cannot be read are left for the voter to report. This blocks.
pub(crate) fn largest_segment_bytes(disk: &Disk) -> u64 {
    let (disk, names) = (disk.read_only(), disk.list(FOLDER).unwrap_or_default());
    let segments = names.iter().filter_map(|name| Segment::named(name));
    segments.filter_map(|segment| disk.open(segment.path()).ok()?.len().ok()).max().unwrap_or(0)
}

/// What a purge needs to know of the files of entries in a node's folder.
pub struct LogFiles {
    /// The first commit of the oldest segment.
    pub first_commit: Option<Commit>,
    /// The paths of those that are set aside.
    pub set_aside: Vec<String>,
}

impl LogFiles {
    /// No power cut brings back a file that this has not found. This blocks.
    pub fn find(disk: &Disk) -> Result<Self> {
        let names = [disk.list(FOLDER)?, disk.list(DISCARDED_FOLDER)?].concat();
        for folder in [FOLDER, DISCARDED_FOLDER, crate::recovery::FOLDER] {
            if disk.exists(folder)? {
                disk.sync_dir(folder)?;
            }
        }
        let set_aside = names.iter().filter(|name| open::name_before_set_aside(name).is_some());
        let overruled =
            disk.list(overruled::FOLDER)?.into_iter().map(|name| format!("{}/{name}", overruled::FOLDER));
        let segments =
            names.iter().filter_map(|name| Segment::named(name).or_else(|| replaced::segment_named(name)));
        Ok(Self {
            first_commit: segments.map(|it| it.first).min(),
            set_aside: set_aside.map(|name| format!("{FOLDER}/{name}")).chain(overruled).collect(),
        })
    }
}

pub(crate) struct Store {
    disk: Disk,
    pub key_files: KeyFiles,
    /// The last entry that may have been synced when the store was opened. If the log ends before it, it was damaged.
    pub synced_at_start: Position,
    /// Whether that is only a bound, since damage has taken the ends of both the log and its note.
    pub is_end_unknown: bool,
    /// The last entry that the voter may have helped to acknowledge before the store was opened.
    pub acknowledged_at_start: Commit,
    /// The [write that damage may have taken](Scan::doubted_write) by then.
    pub doubted_write_at_start: Option<crate::LastWrite>,
    /// A segment that holds this commit or an earlier one is closed, however small, so that it can be removed.
    pub purged_through: AtomicU64,
    /// The commit that the zone's base must reach before the [`replaced`] segments go, or 0 if there are none.
    pub replaced_by: AtomicU64,
    tail: Mutex<Tail>,
    segments: Mutex<VecDeque<Segment>>,
    /// Only the [`Writer`] uses it.
    note: Mutex<SyncedNote>,
    /// Held while the Raft snapshot is being replaced.
    snapshot_file: Mutex<()>,
    /// Where this process has last trimmed the log on the disk. The note may not have that commit yet.
    trimmed: Mutex<Position>,
    /// The first damage that a read has met. The voter then starts again, and repairs itself from a peer.
    damage: Mutex<Option<Error>>,
}

/// The log as Raft sees it.
#[derive(Default)]
struct Tail {
    snapshot: Position,
    last: Commit,
    /// The first entry of each term, in order.
    terms: Vec<Position>,
    /// The newest entries, up to `last`.
    cache: VecDeque<Entry>,
    cache_bytes: usize,
}

impl Tail {
    fn first_cached(&self) -> Commit {
        self.last + 1 - self.cache.len() as u64
    }

    /// Adds `entry`, in place of any from its index on.
    fn push(&mut self, entry: Entry) {
        while let Some(replaced) = self.cache.pop_back_if(|cached| cached.index >= entry.index) {
            self.cache_bytes -= size_bytes(&replaced);
        }
        while self.terms.pop_if(|first| first.index >= entry.index).is_some() {}
        if self.terms.last().is_none_or(|first| first.term != entry.term) {
            self.terms.push(Position { term: entry.term, index: entry.index });
        }
        self.last = entry.index;
        self.cache_bytes += size_bytes(&entry);
        self.cache.push_back(entry);
    }

    fn evict(&mut self, through: Commit, bytes_max: usize) {
        while self.cache_bytes > bytes_max
            && let Some(oldest) = self.cache.pop_front_if(|oldest| oldest.index <= through)
        {
            self.cache_bytes -= size_bytes(&oldest);
        }
    }

    fn term(&self, index: Commit) -> u64 {
        let run = self.terms.partition_point(|first| first.index <= index);
        if index == self.snapshot.index { self.snapshot.term } else { self.terms[run - 1].term }
    }
}

impl Store {
    /// The last commit that is no longer held as an entry.
    pub fn snapshot_index(&self) -> Commit {
        self.tail.lock().snapshot.index
    }

    /// A store must have synced this commit to go on from the log. The founding commit holds nothing to replay.
    pub fn trimmed_through(&self) -> Commit {
        Some(self.snapshot_index()).filter(|&index| index > FOUNDING_COMMIT).unwrap_or(0)
    }

    /// The term of the entry at `index`, if the log still holds it.
    pub fn term_of_entry(&self, index: Commit) -> Option<u64> {
        let tail = self.tail.lock();
        (tail.snapshot.index < index && index <= tail.last).then(|| tail.term(index))
    }

    pub fn last(&self) -> Position {
        let tail = self.tail.lock();
        Position { term: tail.term(tail.last), index: tail.last }
    }

    pub fn append(&self, entries: &[Entry]) {
        let mut tail = self.tail.lock();
        entries.iter().for_each(|entry| tail.push(entry.clone()));
    }

    /// Forgets every entry, for a Raft snapshot that came from the leader.
    pub fn reset(&self, snapshot: Position) {
        *self.tail.lock() = Tail { snapshot, last: snapshot.index, ..Tail::default() };
    }

    /// Lets go of entries up to `applied` until the cache fits, and says what it then takes.
    pub fn evict(&self, applied: Commit, bytes_max: usize) -> usize {
        let mut tail = self.tail.lock();
        tail.evict(applied, bytes_max);
        tail.cache_bytes
    }

    /// Entries from `first` up to at most `last`, and about `bytes_max` of them, if `first` is in memory.
    pub fn cached(&self, first: Commit, last: Commit, bytes_max: usize) -> Option<Vec<Entry>> {
        let tail = self.tail.lock();
        let skipped = first.checked_sub(tail.first_cached())? as usize;
        let mut bytes = 0;
        let wanted = tail.cache.iter().skip(skipped).take_while(|entry| {
            let has_room = bytes == 0 || bytes < bytes_max;
            bytes += size_bytes(entry);
            entry.index <= last && has_room
        });
        Some(wanted.cloned().collect())
    }

    /// The last entries that are in memory, as many as fit in `bytes_max`.
    pub fn latest(&self, bytes_max: usize) -> Vec<Entry> {
        let (tail, mut bytes) = (self.tail.lock(), 0);
        let fitting = tail.cache.iter().rev().take_while(|entry| {
            bytes += size_bytes(entry);
            bytes <= bytes_max
        });
        tail.cache.range(tail.cache.len() - fitting.count()..).cloned().collect()
    }

    /// As [`Store::cached`], from the disk. `None` if `first` has been trimmed.
    pub fn read(&self, first: Commit, last: Commit) -> Result<Option<Vec<Entry>>> {
        let span = {
            let segments = self.segments.lock();
            segments
                .get(segments.partition_point(|segment| segment.last < first))
                .and_then(|it| it.span(first))
        };
        let entries = match span {
            Some(span) => span.read(&self.disk, first, last),
            None => Err(Error::Corrupt(format!("no segment of the commit log holds commit {first}"))),
        };
        match entries {
            _ if first <= self.snapshot_index() => Ok(None),
            Ok(entries) => Ok(Some(entries)),
            Err(error) => Err(self.note_damage(error)),
        }
    }

    /// Has the voter stop because of `error`, unless it has met damage already.
    pub fn give_up(&self, error: Error) {
        self.damage.lock().get_or_insert(error);
    }

    /// Notes that the entries up to `commit` are committed, as far as they are on the disk. This blocks.
    pub fn write_commit_index(&self, commit: Commit) -> Result<()> {
        let synced = self.segments.lock().back().map_or(0, |segment| segment.last);
        files::write_commit_index(&self.disk, commit.min(synced))
    }

    fn note_damage(&self, error: Error) -> Error {
        if matches!(error, Error::Corrupt(_) | Error::UnknownFormat(_)) {
            self.give_up(error.clone());
        }
        error
    }

    pub fn damage(&self) -> Option<Error> {
        self.damage.lock().clone()
    }

    pub fn read_snapshot(&self) -> Result<RaftSnapshot> {
        let snapshot = RaftSnapshot::read(&self.disk).and_then(|snapshot| {
            snapshot.ok_or_else(|| Error::Corrupt("the commit log's snapshot is missing".into()))
        });
        snapshot.map_err(|error| self.note_damage(error))
    }

    /// `None` if the file has been removed. This blocks.
    pub fn read_keys(&self, name: Commit) -> Result<Option<Arc<Generation>>> {
        self.key_files.read(name).map_err(|error| self.note_damage(error))
    }

    /// Only while `snapshot_file` is held. This blocks.
    fn write_snapshot(&self, snapshot: &RaftSnapshot) -> Result<()> {
        self.key_files.write()?;
        snapshot.write(&self.disk)?;
        self.key_files.remove_expired(&snapshot.state.keys)
    }

    pub fn disk_bytes(&self) -> u64 {
        self.segments.lock().iter().map(|segment| segment.bytes).sum()
    }

    /// The end of the last segment that could be removed if the log were trimmed up to `through`, while
    /// keeping at least `kept_bytes`. The segment that is being written always stays.
    pub fn trim_point(&self, through: Commit, kept_bytes: u64) -> Option<Commit> {
        let segments = self.segments.lock();
        let mut later_bytes = 0;
        let removable = segments.iter().rev().find(|segment| {
            let is_removable = later_bytes >= kept_bytes.max(1) && segment.last <= through;
            later_bytes += segment.bytes;
            is_removable
        });
        removable.map(|segment| segment.last)
    }

    /// Moves the Raft snapshot on the disk up to `through`, a [`Store::trim_point`] that has been applied. The old
    /// segments stay until [`Store::forget_through`]. This blocks.
    pub fn advance_snapshot(&self, through: Commit) -> Result<()> {
        let _replacing = self.snapshot_file.lock();
        let mut snapshot = self.read_snapshot()?;
        while snapshot.position.index < through {
            let Some(entries) = self.read(snapshot.position.index + 1, through)? else { return Ok(()) };
            for entry in entries {
                snapshot.state.apply_entry(&entry, &effect_of(&entry)?);
                snapshot.position = Position { term: entry.term, index: entry.index };
            }
        }
        *self.trimmed.lock() = snapshot.position;
        self.write_snapshot(&snapshot)
    }

    /// Called between Raft's steps, so that the log never shrinks within one. A [`Job`] removes the files.
    pub fn forget_through(&self, through: Commit) {
        let mut tail = self.tail.lock();
        if through > tail.snapshot.index {
            tail.snapshot = Position { term: tail.term(through), index: through };
            tail.evict(through, 0);
            let run = tail.terms.partition_point(|first| first.index <= through);
            tail.terms.drain(..run.saturating_sub(1));
        }
    }
}

/// The [`Store`], as raft-rs wants it.
pub(crate) struct RaftStorage {
    pub store: Arc<Store>,
    pub initial: RaftState,
}

impl raft::Storage for RaftStorage {
    fn initial_state(&self) -> raft::Result<RaftState> {
        Ok(self.initial.clone())
    }

    fn entries(
        &self,
        low: u64,
        high: u64,
        max_size: impl Into<Option<u64>>,
        _: GetEntriesContext,
    ) -> raft::Result<Vec<Entry>> {
        let bytes_max = max_size.into().map_or(usize::MAX, |bytes| bytes as usize);
        if low <= self.store.snapshot_index() {
            return Err(StorageError::Compacted.into());
        }
        if let Some(entries) = self.store.cached(low, high - 1, bytes_max) {
            return Ok(entries);
        }
        // Only entries for a follower that is far behind are read from the disk, and those can wait.
        match self.store.read(low, high - 1) {
            Ok(Some(entries)) => Ok(entries),
            Ok(None) | Err(_) => Err(StorageError::LogTemporarilyUnavailable.into()),
        }
    }

    fn term(&self, index: u64) -> raft::Result<u64> {
        let tail = self.store.tail.lock();
        match index {
            _ if index < tail.snapshot.index => Err(StorageError::Compacted.into()),
            _ if index > tail.last => Err(StorageError::Unavailable.into()),
            _ => Ok(tail.term(index)),
        }
    }

    fn first_index(&self) -> raft::Result<u64> {
        Ok(self.store.snapshot_index() + 1)
    }

    fn last_index(&self) -> raft::Result<u64> {
        Ok(self.store.tail.lock().last)
    }

    fn snapshot(&self, _: u64, to: u64) -> raft::Result<Snapshot> {
        let stored = self.store.read_snapshot().map_err(|_| StorageError::SnapshotTemporarilyUnavailable)?;
        let mut snapshot =
            Snapshot { data: hexad_stored::named::encode(&stored).into(), ..Snapshot::default() };
        let metadata = snapshot.mut_metadata();
        (metadata.term, metadata.index) = (stored.position.term, stored.position.index);
        let mut members = conf_state(&voters(&stored.state.layout));
        // Raft refuses a snapshot that does not name its receiver, which may have become a voter since.
        if !members.voters.contains(&to) {
            members.learners.push(to);
        }
        metadata.set_conf_state(members);
        Ok(snapshot)
    }
}

pub(crate) fn conf_state(voters: &[NodeId]) -> ConfState {
    ConfState { voters: voters.iter().copied().map(raft_id).collect(), ..ConfState::default() }
}

#[cfg(test)]
mod tests;
