//! Putting what Raft asks for on the disk, in order, with one sync for all that has queued up.

use std::sync::Arc;

use hexad_model::{Commit, Result};
use hexad_runtime::File;
use raft::prelude::Entry;

use super::segment::{Segment, write_frame};
use super::synced::SyncedNote;
use super::{FOLDER, HardState, Position, RaftSnapshot, Store};

/// Doing it again does no harm, so a failed job is retried whole.
#[derive(Default)]
pub(crate) struct Job {
    pub hard_state: Option<HardState>,
    /// Replaces the whole log.
    pub snapshot: Option<RaftSnapshot>,
    /// Consecutive. They replace any from the first one's index on.
    pub entries: Vec<Entry>,
    pub committed: Commit,
    /// Removes the segments that lie before the Raft snapshot, which is at this commit.
    pub trimmed_through: Commit,
}

impl Job {
    pub fn is_empty(&self) -> bool {
        self.hard_state.is_none()
            && self.snapshot.is_none()
            && self.entries.is_empty()
            && self.trimmed_through == 0
    }

    /// Makes this the job that has the effect of both.
    pub fn merge(&mut self, later: Self) {
        self.hard_state = later.hard_state.or(self.hard_state);
        if later.snapshot.is_some() {
            (self.snapshot, self.entries) = (later.snapshot, Vec::new());
        }
        if let Some(first) = later.entries.first() {
            self.entries.retain(|entry| entry.index < first.index);
        }
        self.entries.extend(later.entries);
        self.committed = self.committed.max(later.committed);
        self.trimmed_through = self.trimmed_through.max(later.trimmed_through);
    }
}

pub(crate) struct Writer {
    store: Arc<Store>,
    segment_bytes: u64,
    /// The last segment's file, unless it may hold more than the segment says.
    file: Option<File>,
    note: SyncedNote,
}

impl Writer {
    pub fn new(store: Arc<Store>, segment_bytes: u64) -> Self {
        Self { store, segment_bytes, file: None, note: SyncedNote::default() }
    }

    /// Returns once all of the job is durable. This blocks.
    pub fn run(&mut self, job: &Job) -> Result<()> {
        let store = self.store.clone();
        // First, since it makes room on a full disk.
        while let Some(oldest) = self.first_segment().filter(|oldest| oldest.last <= job.trimmed_through)
            && store.segments.lock().len() > 1
        {
            store.disk.remove(oldest.path())?;
            store.segments.lock().pop_front();
        }
        if let Some(hard_state) = &job.hard_state {
            hard_state.write(&store.disk)?;
        }
        if let Some(snapshot) = &job.snapshot {
            let _replacing = store.snapshot_file.lock();
            self.remove_from(0)?;
            store.write_snapshot(snapshot)?;
        }
        if let Some(first) = job.entries.first() {
            store.key_files.write()?;
            self.remove_from(first.index).map_err(|error| store.note_damage(error))?;
            self.append(&job.entries, job.committed)?;
        }
        Ok(())
    }

    fn first_segment(&self) -> Option<Segment> {
        self.store.segments.lock().front().cloned()
    }

    fn last_segment(&self) -> Option<Segment> {
        self.store.segments.lock().back().cloned()
    }

    /// Newest first, so that a crash leaves no gap.
    fn remove_from(&mut self, index: Commit) -> Result<()> {
        let disk = &self.store.disk;
        while let Some(last) = self.last_segment().filter(|last| last.last >= index || last.first > index) {
            self.file = None;
            self.note.remove(disk)?;
            if last.first >= index {
                disk.remove(last.path())?;
                disk.sync_dir(FOLDER)?;
                self.store.segments.lock().pop_back();
            } else {
                let kept = last.before(disk, index)?;
                *self.store.segments.lock().back_mut().expect("there is a last segment") = kept;
            }
        }
        Ok(())
    }

    fn append(&mut self, entries: &[Entry], committed: Commit) -> Result<()> {
        // Taken, so that after a failure the file is cut back to what was synced and all the rest is written
        // again. A failed sync may have dropped pages that a second sync would not write.
        let (mut segment, file) = self.take_open_segment(entries[0].index)?;
        let mut bytes = Vec::new();
        for entry in entries {
            let start = bytes.len();
            write_frame(&mut bytes, entry, committed);
            segment.push(bytes.len() - start);
        }
        file.append(&bytes)?;
        file.sync()?;
        *self.store.segments.lock().back_mut().expect("a segment is open") = segment;
        self.file = Some(file);
        let last = entries.last().expect("there is a first entry");
        self.note.write(&self.store.disk, Position { term: last.term, index: last.index });
        Ok(())
    }

    fn take_open_segment(&mut self, next: Commit) -> Result<(Segment, File)> {
        let disk = &self.store.disk;
        if let Some(last) = self.last_segment() {
            assert_eq!(last.last + 1, next, "the log has no gaps");
            let file = match self.file.take() {
                Some(file) => file,
                None => {
                    let file = disk.open(last.path())?;
                    file.truncate(last.bytes)?;
                    file.sync()?;
                    file
                }
            };
            if last.bytes < self.segment_bytes {
                return Ok((last, file));
            }
        }
        let segment = Segment::new(next);
        let file = disk.create(segment.path())?;
        if let Err(error) = disk.sync_dir(FOLDER) {
            disk.remove(segment.path())?;
            return Err(error);
        }
        self.store.segments.lock().push_back(segment.clone());
        Ok((segment, file))
    }
}
