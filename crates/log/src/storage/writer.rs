//! Putting what Raft asks for on the disk, in order, with one sync for all that has queued up.
//!
//! Reads need a leader, and an election needs to write. So the last segment has its room in advance, as does the
//! [note](super::synced), where no other program can take it. The leader proposes no write that this [`Room`] does not hold.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use hexad_model::{Commit, Error, Result};
use hexad_runtime::File;
use raft::prelude::Entry;
use serde::{Deserialize, Serialize};

use super::segment::{Segment, write_frame};
use super::{FOLDER, HardState, Position, RaftSnapshot, Store, overruled, replaced};

/// The room that the last segment holds beyond its end. It is taken again once half of it has been used.
pub(crate) const RESERVE_BYTES: u64 = 4 << 20;

/// The room that a log holds beyond its last entry. Only entries use it up, unless some are removed or it is given back.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Room {
    pub held_bytes: u64,
    /// How much it last tried to hold, if the disk did not give that.
    pub refused_bytes: Option<u64>,
}

/// Doing it again does no harm, so a failed job is retried whole.
#[derive(Default)]
pub(crate) struct Job {
    pub hard_state: Option<HardState>,
    /// Replaces the whole log.
    pub snapshot: Option<RaftSnapshot>,
    /// Whether the segments that `snapshot` replaces are [kept](replaced) until [`Writer::zone_base`] has passed them.
    pub keeps_replaced: bool,
    /// Any job removes those that the base has passed. This makes one for the purpose.
    pub removes_replaced: bool,
    /// Consecutive. They replace any from the first one's index on.
    pub entries: Vec<Entry>,
    /// The term of the entry before the first of them.
    pub previous_term: u64,
    /// Once the job is done, the log holds this commit. It is then noted as committed.
    pub committed: Commit,
    /// Removes the segments that lie before the Raft snapshot, which is at this commit.
    pub trimmed_through: Commit,
    /// How much room it should try to hold afterwards.
    pub room_bytes: u64,
    /// Whether it gives back the room that it holds beyond [`RESERVE_BYTES`].
    pub gives_room_back: bool,
    /// Whether the log holds every commit that damage may have taken from it, so that nothing beyond it is in doubt.
    pub has_caught_up: bool,
}

impl Job {
    /// Whether it would change nothing in a log that has noted the commit `noted`.
    pub fn is_empty(&self, noted: Commit) -> bool {
        self.committed <= noted
            && self.hard_state.is_none()
            && self.snapshot.is_none()
            && self.entries.is_empty()
            && self.trimmed_through == 0
            && self.room_bytes == 0
            && !self.gives_room_back
            && !self.has_caught_up
            && !self.removes_replaced
    }

    /// Makes this the job that has the effect of both.
    pub fn merge(&mut self, later: Self) {
        self.hard_state = later.hard_state.or(self.hard_state);
        if later.snapshot.is_some() {
            (self.snapshot, self.entries) = (later.snapshot, Vec::new());
            self.keeps_replaced = later.keeps_replaced;
        }
        self.removes_replaced |= later.removes_replaced;
        if let Some(first) = later.entries.first() {
            self.entries.retain(|entry| entry.index < first.index);
        }
        if self.entries.is_empty() {
            self.previous_term = later.previous_term;
        }
        self.entries.extend(later.entries);
        self.committed = self.committed.max(later.committed);
        self.trimmed_through = self.trimmed_through.max(later.trimmed_through);
        self.room_bytes = self.room_bytes.max(later.room_bytes);
        self.gives_room_back |= later.gives_room_back;
        self.has_caught_up |= later.has_caught_up;
    }
}

pub(crate) struct Writer {
    store: Arc<Store>,
    segment_bytes: u64,
    /// The last segment's file, unless it may hold more than the segment says.
    file: Option<File>,
    /// Whether a write to the last segment has failed, and may have left a part of itself.
    is_torn: bool,
    /// Says which of its open files has lost its name. No job succeeds after that, whatever takes the file's place.
    lost_file: Option<Error>,
    /// The length for which the last segment's file is known to have its room.
    allocated_bytes: u64,
    /// See [`Room::refused_bytes`].
    refused_bytes: Option<u64>,
    /// The room that it is asked to hold must leave this much of the disk free.
    pub free_bytes_min: u64,
    /// The base of the voter's zone. It is no part of a job, since a job that fails for want of room may need a later one.
    pub zone_base: Commit,
    /// Whether the last entries were written into the reserve, since the disk had no other room.
    pub is_using_reserve: bool,
}

impl Writer {
    pub fn new(store: Arc<Store>, segment_bytes: u64) -> Self {
        Self {
            store,
            segment_bytes,
            file: None,
            is_torn: false,
            lost_file: None,
            allocated_bytes: 0,
            refused_bytes: None,
            free_bytes_min: 0,
            zone_base: 0,
            is_using_reserve: false,
        }
    }

    pub fn room(&self) -> Room {
        let end = self.store.segments.lock().back().map_or(0, |last| last.bytes);
        Room { held_bytes: self.allocated_bytes.saturating_sub(end), refused_bytes: self.refused_bytes }
    }

    /// Returns once all of the job is durable. This blocks.
    pub fn run(&mut self, job: &Job) -> Result<()> {
        if let Some(error) = &self.lost_file {
            return Err(error.clone());
        }
        let written = self.write(job);
        // After the syncs, since they succeed on a file that has been removed. A lost file explains any other error.
        let checked = self.check_files_are_in_place();
        if let Err(error @ Error::Corrupt(_)) = checked {
            self.lost_file = Some(error.clone());
            return Err(self.store.note_damage(error));
        }
        written.and(checked)
    }

    fn check_files_are_in_place(&self) -> Result<()> {
        if let Some(file) = &self.file {
            self.store.disk.check_is_in_place(file)?;
        }
        self.store.note.lock().check_is_in_place()
    }

    fn write(&mut self, job: &Job) -> Result<()> {
        let store = self.store.clone();
        // First, since it makes room on a full disk.
        while let Some(oldest) = self.first_segment().filter(|oldest| oldest.last <= job.trimmed_through)
            && store.segments.lock().len() > 1
        {
            store.disk.remove(oldest.path())?;
            store.segments.lock().pop_front();
        }
        if (1..=self.zone_base).contains(&store.replaced_by.load(Relaxed)) {
            replaced::remove_all(&store.disk)?;
            store.replaced_by.store(0, Relaxed);
        }
        // Before the note is written, or a crash could leave both torn, which counts as damage.
        if let Some(last) = self.last_segment().filter(|_| self.is_torn) {
            self.file = Some(self.cut_back(&last)?);
            self.is_torn = false;
        }
        store.note.lock().settle()?;
        if let Some(hard_state) = &job.hard_state {
            self.write_hard_state(hard_state)?;
        }
        if let Some(snapshot) = &job.snapshot {
            let _replacing = store.snapshot_file.lock();
            overruled::keep_end_of(&store, 0, |index| snapshot.state.history.terms().term_at(index))?;
            let is_kept = job.keeps_replaced && self.zone_base < snapshot.position.index;
            self.remove_from(0, is_kept.then_some(snapshot.position.index))?;
            store.write_snapshot(snapshot)?;
            // A scan takes entries after an unnoted Raft snapshot for a sign that the note was cut.
            if !job.entries.is_empty() {
                store.note.lock().raise(Position::default(), snapshot.position.index)?;
            }
        }
        if let Some(first) = job.entries.first() {
            store.key_files.write_unless_full()?;
            let term_at = |index| job.entries.iter().rfind(|it| it.index <= index).map(|it| it.term);
            overruled::keep_end_of(&store, first.index, term_at)?;
            self.remove_from(first.index, None).map_err(|error| store.note_damage(error))?;
            self.append(job)?;
        }
        let last = job.entries.last().map(|entry| Position { term: entry.term, index: entry.index });
        store.note.lock().raise(last.unwrap_or_default(), job.committed)?;
        if job.gives_room_back {
            // A failure shows in `room`, and must not hold the entries up.
            let _ = self.give_room_back();
        }
        if job.has_caught_up {
            store.note.lock().narrow_doubt()?;
        }
        if job.room_bytes > 0 {
            let is_held = self.try_hold(job.room_bytes, self.free_bytes_min).unwrap_or(false);
            self.refused_bytes = (!is_held).then_some(job.room_bytes);
            if self.allocated_bytes == 0 {
                // The next entry would take the reserve, but after a restart none is sent until it is held.
                let _ = self.try_hold(RESERVE_BYTES, 0);
            }
        }
        Ok(())
    }

    /// Whether the last segment now holds `bytes` beyond its end. That must leave `free_bytes_min` free.
    fn try_hold(&mut self, bytes: u64, free_bytes_min: u64) -> Result<bool> {
        let (disk, lacking_bytes) = (&self.store.disk, bytes.saturating_sub(self.room().held_bytes));
        let Some(last) = self.last_segment() else { return Ok(false) };
        // An allocation that fails keeps what it got, and so would fill the disk.
        if lacking_bytes > disk.free_bytes()?.saturating_sub(free_bytes_min) {
            return Ok(false);
        }
        disk.open(last.path())?.allocate(last.bytes + bytes)?;
        self.allocated_bytes = self.allocated_bytes.max(last.bytes + bytes);
        Ok(true)
    }

    fn give_room_back(&mut self) -> Result<()> {
        let Some(last) = self.last_segment() else { return Ok(()) };
        let file = self.store.disk.open(last.path())?;
        // Room can only be given back whole. This changes no byte.
        self.allocated_bytes = 0;
        file.truncate(last.bytes)?;
        file.allocate(last.bytes + RESERVE_BYTES)?;
        self.allocated_bytes = last.bytes + RESERVE_BYTES;
        Ok(())
    }

    fn write_hard_state(&self, hard_state: &HardState) -> Result<()> {
        let Store { disk, note, .. } = &*self.store;
        let Err(error) = hard_state.write(disk) else { return Ok(()) };
        // The note has room for a term and a vote, and for nothing else.
        let (term, vote) = (hard_state.term, hard_state.vote);
        match HardState::read(disk) {
            Ok(Some(saved)) if HardState { term, vote, ..saved } == *hard_state => {
                note.lock().vote(term, vote)
            }
            _ => Err(error),
        }
    }

    fn first_segment(&self) -> Option<Segment> {
        self.store.segments.lock().front().cloned()
    }

    fn last_segment(&self) -> Option<Segment> {
        self.store.segments.lock().back().cloned()
    }

    /// Newest first, so that a crash leaves no gap. With `replaced_by`, whole segments stay as [`replaced`] ones.
    fn remove_from(&mut self, index: Commit, replaced_by: Option<Commit>) -> Result<()> {
        let disk = &self.store.disk;
        let is_cut = |last: &Segment| last.last >= index || last.first > index;
        if self.last_segment().is_some_and(|last| is_cut(&last)) {
            let before = index.saturating_sub(1);
            let kept = self.store.read(before, before)?.unwrap_or_default();
            let end = kept.first().map(|entry| Position { term: entry.term, index: entry.index });
            // A note that knows nothing of the Raft snapshot before its log's entries looks as if it had been cut.
            let trimmed = *self.store.trimmed.lock();
            let mut note = self.store.note.lock();
            let end = end.or((trimmed.index == before).then_some(trimmed));
            if end.is_none() {
                note.raise(Position::default(), trimmed.index)?;
            }
            note.lower(end.unwrap_or_default())?;
        }
        while let Some(last) = self.last_segment().filter(is_cut) {
            (self.file, self.allocated_bytes) = (None, 0);
            if last.first >= index {
                if let Some(snapshot) = replaced_by {
                    self.store.replaced_by.fetch_max(snapshot, Relaxed);
                    replaced::keep(disk, &last, snapshot)?;
                } else {
                    disk.remove(last.path())?;
                }
                disk.sync_dir(FOLDER)?;
                self.store.segments.lock().pop_back();
            } else {
                let kept = last.before(disk, index)?;
                *self.store.segments.lock().back_mut().expect("there is a last segment") = kept;
            }
        }
        Ok(())
    }

    fn append(&mut self, job: &Job) -> Result<()> {
        let (entries, mut previous_term) = (&job.entries, job.previous_term);
        // Taken, so that after a failure the file is cut back to what was synced and all the rest is written
        // again. A failed sync may have dropped pages that a second sync would not write.
        let (mut segment, file) = self.take_open_segment(entries[0].index)?;
        let mut bytes = Vec::new();
        for entry in entries {
            let start = bytes.len();
            write_frame(&mut bytes, entry, job.committed, std::mem::replace(&mut previous_term, entry.term));
            segment.push(bytes.len() - start);
        }
        if self.allocated_bytes < segment.bytes + RESERVE_BYTES / 2 {
            self.is_using_reserve = file.allocate(segment.bytes + RESERVE_BYTES).is_err();
            self.refused_bytes = self.is_using_reserve.then_some(RESERVE_BYTES);
            if !self.is_using_reserve {
                self.allocated_bytes = segment.bytes + RESERVE_BYTES;
            }
        }
        self.is_torn = true;
        file.append(&bytes)?;
        file.sync()?;
        self.is_torn = false;
        *self.store.segments.lock().back_mut().expect("a segment is open") = segment;
        self.file = Some(file);
        Ok(())
    }

    fn take_open_segment(&mut self, next: Commit) -> Result<(Segment, File)> {
        let disk = self.store.disk.clone();
        let Some(last) = self.last_segment() else {
            let segment = Segment::new(next);
            let file = disk.create(segment.path())?;
            return self.begin_segment(segment, file, 0);
        };
        assert_eq!(last.last + 1, next, "the log has no gaps");
        let file = match self.file.take() {
            Some(file) => file,
            None => self.cut_back(&last)?,
        };
        // The leader counts on the room. So a segment is closed only once the next holds as much, and on a full disk it is not.
        let room_bytes = self.room().held_bytes.max(RESERVE_BYTES);
        let is_purged = last.bytes > 0 && last.first <= self.store.purged_through.load(Relaxed);
        if (last.bytes < self.segment_bytes && !is_purged)
            || disk.free_bytes().is_ok_and(|free| free < room_bytes)
        {
            return Ok((last, file));
        }
        let segment = Segment::new(next);
        let next_file = disk.create(segment.path())?;
        if next_file.allocate(room_bytes).is_err() {
            disk.remove(segment.path())?;
            disk.sync_dir(FOLDER)?;
            return Ok((last, file));
        }
        let begun = self.begin_segment(segment, next_file, room_bytes)?;
        // This changes no byte. It gives the room back.
        file.truncate(last.bytes)?;
        Ok(begun)
    }

    /// Opens the file of the `last` segment, and removes for good whatever follows its entries.
    fn cut_back(&mut self, last: &Segment) -> Result<File> {
        let file = self.store.disk.open(last.path())?;
        // Only if need be, since it gives up the reserve for a moment.
        if file.len()? != last.bytes {
            self.allocated_bytes = 0;
            file.truncate(last.bytes)?;
        }
        file.sync().map(|()| file)
    }

    /// Makes an empty file, which holds `room_bytes`, the last segment.
    fn begin_segment(&mut self, segment: Segment, file: File, room_bytes: u64) -> Result<(Segment, File)> {
        let disk = &self.store.disk;
        if let Err(error) = disk.sync_dir(FOLDER) {
            disk.remove(segment.path())?;
            return Err(error);
        }
        (self.allocated_bytes, self.refused_bytes) = (room_bytes, None);
        self.store.segments.lock().push_back(segment.clone());
        Ok((segment, file))
    }
}
