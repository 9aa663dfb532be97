//! Reading a voter's files from beginning to end, without changing them.
//!
//! The log ends at the first frame that fails its checksum. Usually that is a write that a crash cut short. If it
//! is damage instead, the intact frames behind it and the notes of what was synced and committed tell how far the log went, so that
//! voters who have *all* lost an entry stop, rather than go on without it. Those frames are used again once
//! another voter has [filled the hole](super::salvage).

use std::sync::Arc;

use bytes::Bytes;
use hexad_model::{Commit, Error, History, Result};
use hexad_runtime::Disk;
use raft::prelude::Entry;

use super::files::HARD_STATE_FILE;
use super::open::name_before_set_aside;
use super::salvage::list_stretches;
use super::segment::{Frame, Segment, damaged_frames_max, is_unfinished_frame, read_frame};
use super::synced::{NOTE_FILE, Note, Synced};
use super::{FOLDER, HardState, KeyFiles, Position, RaftSnapshot, Tail, read_commit_index};
use crate::LastWrite;
use crate::entry::effect_of;
use crate::state::{Generation, State};

/// Stands for the last entry of a log that is cut off or overwritten, if the note is damaged too. Any number of entries may have followed.
const UNBOUNDED: Commit = Commit::MAX - 1;
/// The same for a log that shows no cut, but whose note is too damaged to show one. A log that has lost whole entries looks sound.
const UNWITNESSED: Commit = Commit::MAX - 2;

/// What a voter's files hold.
pub(crate) struct Scan {
    pub hard_state: HardState,
    /// `None` if there is no usable Raft snapshot, in which case no entry is usable either.
    pub state: Option<State>,
    /// The last commit that is in `state`. Later entries may or may not be committed.
    pub applied: Commit,
    /// The last commit that the files show to have been committed, whether or not its entry can still be read.
    pub known_committed: Commit,
    /// The entries of this log are known to be committed up to this one.
    pub confirmed: Commit,
    /// The last entry that is known to have been synced, whether or not it can still be read.
    pub synced: Position,
    /// The entries up to this one may have been noted as committed, in a record that was lost to damage.
    pub doubted: Commit,
    /// What was found damaged. A last write that was plainly never finished does not count.
    pub damage: Vec<String>,
    /// Empty if it is gone, or counts as damaged for an I/O error.
    pub note: Note,
    /// The commit index in the note.
    pub(super) noted_commit: Commit,
    pub(super) tail: Tail,
    pub(super) key_files: KeyFiles,
    /// Every segment file, in order, each described as far as it is part of the log.
    pub(super) segments: Vec<Segment>,
    /// The files that hold bytes which are not part of the log.
    pub(super) damaged_files: Vec<String>,
    /// Whether the log has ended, so that further frames are only evidence.
    has_ended: bool,
    /// The highest index of any intact frame.
    last_frame: Commit,
    /// The last intact frame, or if other bytes follow that, the earliest entry that they can have been.
    written: Position,
    /// The last entry that the damaged end of a segment can have held.
    unreadable_through: Commit,
    /// Whether the last segment that is not empty ends within a frame, or has no bytes for an entry that the note shows.
    is_end_cut: bool,
    /// Whether the last segment ends in bytes that are no frame.
    is_end_garbled: bool,
    /// Whether the last segment has no bytes at all.
    is_last_segment_empty: bool,
    /// Whether this scan has found that nothing is left to show where the log ended.
    pub(super) is_end_unwitnessed: bool,
    /// Whether an earlier start has set files aside.
    has_set_aside: bool,
    /// Whether the log has been mended so far that it is as long as the segments which were set aside.
    is_refilled: bool,
    /// Whether the note has lost more than any crash can take from it.
    pub(super) is_note_lost: bool,
    /// The commit index of the first job whose entries the note lacks.
    unnoted_job: Option<Commit>,
    /// The highest position that the note has ever held, as far as its file goes back.
    highest_noted: Position,
    /// The first entry of the segment that holds the first frame which was never noted.
    unnoted_segment: Option<Commit>,
    /// Whether there are frames that the writer can only have written after a later record than the note's last.
    is_note_behind: bool,
    options: ScanOptions,
}

#[derive(Clone, Copy)]
pub(crate) struct ScanOptions {
    /// Whether an I/O error counts as damage, instead of failing the scan.
    pub is_unreadable_damaged: bool,
    /// Entries after this one are left out.
    pub through: Commit,
}

/// What a scan tells its caller on the way.
pub(crate) enum Scanned<'a> {
    Snapshot(&'a RaftSnapshot),
    /// The next entry of the log.
    Entry(&'a Entry),
    /// The state has applied a committed entry, which may have sealed a generation of idempotency keys.
    Applied {
        state: &'a State,
        key_files: &'a KeyFiles,
        sealed: Option<Arc<Generation>>,
    },
}

impl Scan {
    /// Fails on an I/O error and on an unknown format, but not on damage. This blocks.
    pub fn run(
        disk: &Disk,
        options: ScanOptions,
        mut observe: impl FnMut(Scanned<'_>) -> Result<()>,
    ) -> Result<Self> {
        let mut scan = Self {
            hard_state: HardState::default(),
            state: None,
            applied: 0,
            known_committed: 0,
            confirmed: 0,
            synced: Position::default(),
            doubted: 0,
            damage: Vec::new(),
            note: Note::default(),
            noted_commit: 0,
            tail: Tail::default(),
            key_files: KeyFiles::new(disk),
            segments: Vec::new(),
            damaged_files: Vec::new(),
            has_ended: true,
            last_frame: 0,
            written: Position::default(),
            unreadable_through: 0,
            is_end_cut: false,
            is_end_garbled: false,
            is_last_segment_empty: false,
            is_end_unwitnessed: false,
            has_set_aside: false,
            is_refilled: false,
            is_note_lost: false,
            unnoted_job: None,
            highest_noted: Position::default(),
            unnoted_segment: None,
            is_note_behind: false,
            options,
        };
        let names = disk.list(FOLDER)?;
        scan.has_set_aside = names.iter().any(|name| name_before_set_aside(name).is_some());
        scan.hard_state = scan.unless_damaged(HardState::read(disk))?.unwrap_or_default();
        if !scan.damage.is_empty() {
            scan.damaged_files.push(HARD_STATE_FILE.into());
        }
        let hinted = scan.unless_damaged(read_commit_index(disk).map(Some))?.unwrap_or(0);
        scan.note = scan.unless_damaged(Note::read(disk).map(Some))?.unwrap_or_default();
        if let Some(failure) = &scan.note.failure {
            scan.damage.push(failure.to_string());
            scan.damaged_files.push(NOTE_FILE.into());
        }
        let note @ Synced { last, ballot, committed, doubted } = scan.note.synced();
        (scan.known_committed, scan.noted_commit, scan.doubted) = (hinted.max(committed), committed, doubted);
        scan.highest_noted = scan.note.highest();
        let HardState { term, vote, .. } = &mut scan.hard_state;
        (scan.synced, (*term, *vote)) = (last, ballot.max((*term, *vote)));
        if let Some((snapshot, key_files)) = scan.unless_damaged(read_snapshot(disk))? {
            observe(Scanned::Snapshot(&snapshot))?;
            let position = snapshot.position;
            scan.tail = Tail { snapshot: position, last: position.index, ..Tail::default() };
            (scan.state, scan.applied, scan.has_ended) = (Some(snapshot.state), position.index, false);
            scan.key_files = key_files;
        }
        for mut segment in names.iter().filter_map(|name| Segment::named(name)) {
            // Trimming moves the Raft snapshot to the end of a segment first, and removes the files afterwards.
            if segment.first > scan.tail.snapshot.index {
                scan.read_segment(&mut segment, disk, &mut observe)?;
            }
            scan.segments.push(segment);
        }
        let is_note_outrun = scan.is_note_lost || scan.is_note_behind;
        if note == Synced::LOST {
            scan.is_note_lost = true;
        } else {
            scan.compare_ends(&names);
        }
        // A voter writes its note before any other file, so only an empty folder has none to lose.
        if names.iter().any(|name| !name.ends_with(".tmp")) {
            scan.look_for_witness_of_end(disk, is_note_outrun)?;
        }
        // Then nothing shows that a damaged end of the log was never acknowledged.
        if scan.is_note_lost {
            (scan.synced, scan.doubted) = (scan.synced.max(scan.written), Commit::MAX);
        }
        // The records that are gone may have said that any entry is committed. If the log ends before the note, it is the older one.
        let is_copy_behind = scan.note.rests_on_copy && scan.last_frame > last.index;
        if (scan.is_note_behind || is_copy_behind) && !scan.has_lost_synced_entries() {
            scan.doubted = scan.doubted.max(scan.last_frame);
        }
        if scan.doubted == Commit::MAX {
            scan.doubted = scan.reach_of_lost_records(disk)?;
        }
        // Unless the log has the entry that the note ends with, the two may not be about the same entries.
        scan.confirmed = scan.known_committed.min(scan.tail.last);
        if scan.has_rival_of_synced_entry() || scan.may_be_older_than_note() {
            (scan.doubted, scan.confirmed) = (scan.doubted.max(scan.known_committed), scan.applied);
        }
        if scan.has_rival_of_synced_entry() {
            scan.noted_commit = scan.applied;
            // Beyond the log, it vouches for no entry, and shows that some are lost.
            if scan.known_committed <= scan.tail.last {
                scan.known_committed = scan.applied;
            }
        } else if !scan.has_lost_synced_entries() {
            scan.apply_through(committed, &mut observe)?;
        }
        if scan.synced_max() > scan.synced && scan.damaged_files.is_empty() && !scan.is_end_unbounded() {
            scan.is_refilled = scan.is_as_long_as_set_aside(disk, &names)?;
        }
        if scan.has_lost_synced_entries() && scan.tail.last < options.through {
            let (synced, last) = (scan.synced.index, scan.tail.last);
            scan.damage.push(format!("the commit log was synced up to entry {synced}, but ends at {last}"));
        }
        Ok(scan)
    }

    /// Finds out whether the ends of both the log and the note are damaged. Each is synced before the other is written,
    /// so no crash tears both.
    fn compare_ends(&mut self, names: &[String]) {
        let is_short = self.synced.index > self.written.index.max(self.tail.last);
        if (is_short || self.written.index > self.tail.last) && !self.note.is_intact() {
            self.is_note_lost |= self.written.index > self.tail.last;
            // The note may have gone on beyond its damage, and a log that ends before it shows nothing of how far.
            if is_short && !self.fits_interrupted_repair(names) {
                self.is_note_lost = true;
                self.is_end_cut |= self.synced.index > self.unreadable_through;
                // A log that is cut between two frames has no damaged file of its own to keep.
                self.damaged_files.push(NOTE_FILE.into());
            }
        }
    }

    /// Finds out whether the note has lost more than a power cut takes. The log then proves nothing by looking sound.
    /// `is_note_outrun` says that the log holds entries which needed later records than the note has. This blocks.
    fn look_for_witness_of_end(&mut self, disk: &Disk, is_note_outrun: bool) -> Result<()> {
        let is_gone = !self.note.has_intact_record();
        let is_torn = is_gone || !self.note.is_intact();
        let is_beyond_crash =
            is_gone || (is_torn && (is_note_outrun || !self.note.is_intact_before_last_write()));
        // A crash can leave a new segment empty, but the note is not written between its creation and its first entry.
        let is_emptied = self.is_last_segment_empty && (is_torn || is_note_outrun);
        self.is_note_lost |= is_beyond_crash || is_emptied;
        self.is_end_cut |= is_emptied;
        self.is_end_unwitnessed = is_gone || is_emptied || (is_beyond_crash && !self.is_end_garbled);
        if self.is_end_unwitnessed
            && !self.damaged_files.iter().any(|path| path == NOTE_FILE)
            && disk.exists(NOTE_FILE)?
        {
            self.damaged_files.push(NOTE_FILE.into());
        }
        Ok(())
    }

    /// Whether the files are as a power cut leaves them while the log is being repaired: a segment has been set aside and
    /// replaced, and only the note's last write is torn.
    fn fits_interrupted_repair(&self, names: &[String]) -> bool {
        // A start may have been cut short after it had set this very note aside, so only segments count.
        let mut set_aside = names.iter().filter_map(|name| name_before_set_aside(name));
        !self.is_note_lost
            && set_aside.any(|name| Segment::named(name).is_some())
            && self.note.is_intact_before_last_write()
    }

    /// The last entry that the records which are missing from the note's end can have been about. This blocks.
    fn reach_of_lost_records(&self, disk: &Disk) -> Result<Commit> {
        if self.is_note_lost && self.is_end_cut {
            return Ok(UNBOUNDED);
        }
        let in_log = self.last_frame.max(self.synced.index).max(self.unreadable_through);
        let noted = self.note.last_intact_doubt();
        if self.is_end_unwitnessed {
            return Ok(noted.max(UNWITNESSED));
        }
        // Bytes that were overwritten are no bound on the lost entries, since the file may have been shortened too.
        if self.is_note_lost && self.is_end_garbled {
            return Ok(UNBOUNDED);
        }
        // Files that were set aside count only if the record which says what they hold may be lost too. They may be
        // no more than the torn write of an earlier power cut.
        if self.note.is_intact_before_last_write() && !self.is_note_lost {
            return Ok(in_log.max(noted));
        }
        let set_aside = list_stretches(disk, 0, false)?;
        if !set_aside.unreadable.is_empty() {
            return Ok(UNBOUNDED);
        }
        Ok(set_aside.stretches.iter().map(|it| it.end().index).fold(in_log.max(noted), Commit::max))
    }

    /// Whether the note itself has been read, and is not gone or made up for by its copy.
    pub fn has_own_note(&self) -> bool {
        self.note.has_intact_record() && !self.note.rests_on_copy && self.note.failure.is_none()
    }

    /// The log's last entry.
    pub fn end(&self) -> Position {
        Position { term: self.tail.term(self.tail.last), index: self.tail.last }
    }

    /// Whether the log ends before an entry that was synced, and so may have been acknowledged.
    pub fn has_lost_synced_entries(&self) -> bool {
        self.synced > self.end()
    }

    /// Whether any number of entries may have followed the log's last. That lasts until the voter has caught up.
    pub(super) fn is_end_unbounded(&self) -> bool {
        self.doubted >= UNWITNESSED
    }

    /// Whether that is only because the note was lost, now or before an earlier start.
    pub fn has_lost_witness(&self) -> bool {
        self.doubted == UNWITNESSED
    }

    /// The last entry that the voter can have acknowledged. If damage has taken the ends of both the note and the log, that is
    /// only a bound. It holds for as long as the damaged files are kept, unless the log has been refilled.
    pub fn synced_max(&self) -> Position {
        if self.is_end_unbounded() {
            // The ballot is no bound on their term. It may be lost too, and on a full disk the note takes its place.
            return Position { term: u64::MAX, index: self.doubted };
        }
        if self.has_damaged_files()
            && !self.is_refilled
            && self.doubted > self.synced.index.max(self.tail.last)
        {
            return Position { term: self.synced.term.max(self.hard_state.term), index: self.doubted };
        }
        self.synced
    }

    /// An entry's frame has the same length on every voter. So entries that fill as many bytes as were set aside leave no
    /// room for a further one, if no leader that the voter knew can have replaced them. This blocks.
    fn is_as_long_as_set_aside(&self, disk: &Disk, names: &[String]) -> Result<bool> {
        for name in names {
            let Some(damaged) = name_before_set_aside(name).and_then(Segment::named) else { continue };
            let since = self.segments.iter().filter(|segment| segment.first >= damaged.first);
            if since.map(|segment| segment.bytes).sum::<u64>()
                < disk.open(format!("{FOLDER}/{name}"))?.len()?
            {
                return Ok(false);
            }
        }
        Ok(self.applied == self.tail.last || self.tail.term(self.tail.last) >= self.hard_state.term)
    }

    fn has_damaged_files(&self) -> bool {
        self.has_set_aside || !self.damaged_files.is_empty()
    }

    /// Whether the log is sound, but ends in an earlier term than the note. It may be from before its end was overruled.
    fn may_be_older_than_note(&self) -> bool {
        self.state.is_some() && self.synced.term > self.tail.term(self.tail.last) && !self.has_damaged_files()
    }

    /// Whether the log lacks the entry that the note ends with, but does not look short, since it ends in a later term.
    pub(super) fn has_rival_of_synced_entry(&self) -> bool {
        let Position { term, index } = self.synced;
        !self.has_lost_synced_entries()
            && index > self.applied
            && (index > self.tail.last || self.tail.term(index) != term)
    }

    /// Whether the files are as a crash leaves them while it writes the note: all else is sound, and the log is at most
    /// one job ahead of the note.
    pub fn fits_unfinished_note(&self) -> bool {
        // Trimming leaves the note ahead of the Raft snapshot. Installing one first lowers the note to nothing.
        let is_stale = (1..self.tail.snapshot.index).contains(&self.synced.index);
        let is_sound = self.state.is_some() && self.damage.is_empty() && self.damaged_files.is_empty();
        is_sound && !is_stale && !self.is_note_lost && self.note.is_intact_before_last_write()
    }

    /// The log's last entry, if only the note's copy says that it is not committed. An old copy would say the same.
    pub fn unwitnessed(&self) -> Option<Position> {
        Some(self.written).filter(|last| self.note.rests_on_copy && last.index > self.confirmed)
    }

    /// Whether the log is sound, and all its entries are known to be committed. A recovery then leaves none out.
    pub fn is_all_confirmed(&self) -> bool {
        self.confirmed == self.tail.last && !self.has_lost_synced_entries() && !self.has_damaged_files()
    }

    /// Whether the file that holds the voter's term passes its checksum.
    pub fn is_ballot_intact(&self) -> bool {
        !self.damaged_files.iter().any(|path| path == HARD_STATE_FILE)
    }

    /// The entries that are intact and known to be committed.
    pub fn history(&self) -> History {
        let Some(state) = &self.state else { return History::default() };
        let mut history = state.history.clone();
        let noted = self.uncommitted().take_while(|entry| entry.index <= self.confirmed);
        noted.for_each(|entry| history.push(entry.index, entry.term));
        history
    }

    /// The last entry that this voter may have helped to acknowledge.
    pub fn acknowledged_max(&self) -> Commit {
        self.known_committed.max(self.hard_state.lost_through).max(self.doubted)
    }

    /// The last entry that may be a write which this voter has helped to acknowledge, if damage keeps it from showing that.
    pub fn doubted_write(&self) -> Option<LastWrite> {
        let (end, refilled_at) = (self.tail.last, self.hard_state.stand_in_until);
        let has_lost_snapshot = self.state.is_none() && !self.segments.is_empty();
        if self.acknowledged_max() > end
            || self.has_lost_synced_entries()
            || refilled_at.index > end
            || has_lost_snapshot
        {
            let doubted = if self.is_end_unbounded() { end + 1 } else { self.doubted };
            let shown =
                [self.known_committed, self.hard_state.lost_through, self.last_frame, refilled_at.index];
            let commit = shown.into_iter().fold(self.synced.index.max(doubted), Commit::max);
            let term = (commit == self.synced.index).then_some(self.synced.term);
            return Some(if self.is_end_unbounded() {
                LastWrite::unknown(commit)
            } else {
                LastWrite { commit, term }
            });
        }
        // The record that called it committed may be what the note has lost.
        let is_note_doubted = self.note.is_last_record_cut() || self.unwitnessed().is_some();
        let is_write = |entry: &&Entry| effect_of(entry).is_ok_and(|effect| effect.is_write);
        let last = self.uncommitted().filter(is_write).last()?;
        (is_note_doubted && last.index > self.acknowledged_max())
            .then_some(LastWrite { commit: last.index, term: Some(last.term) })
    }

    /// The entries that are not known to be committed.
    pub fn uncommitted(&self) -> impl Iterator<Item = &Entry> {
        self.tail.cache.iter()
    }

    fn unless_damaged<T>(&mut self, read: Result<Option<T>>) -> Result<Option<T>> {
        match read {
            Err(error @ Error::Corrupt(_)) => self.damage.push(error.to_string()),
            Err(error @ Error::Disk(_)) if self.options.is_unreadable_damaged => {
                self.damage.push(error.to_string());
            }
            read => return read,
        }
        Ok(None)
    }

    fn read_segment(
        &mut self,
        segment: &mut Segment,
        disk: &Disk,
        observe: &mut impl FnMut(Scanned<'_>) -> Result<()>,
    ) -> Result<()> {
        let path = segment.path();
        (self.is_end_garbled, self.is_last_segment_empty) = (false, false);
        let mut next =
            Position { term: self.written.term.max(self.tail.snapshot.term), index: segment.first };
        let Some(bytes) = self.unless_damaged(disk.read(&path))?.map(Bytes::from) else {
            // As if it had been overwritten, and were of any length.
            (self.has_ended, self.is_end_garbled) = (true, true);
            (self.written, self.unreadable_through) = (next, UNBOUNDED);
            self.damaged_files.push(path);
            return Ok(());
        };
        let in_file = |error| match error {
            Error::UnknownFormat(reason) => Error::UnknownFormat(format!("{path}: {reason}")),
            error => error,
        };
        self.has_ended |= segment.first != self.tail.last + 1;
        let (mut offset, mut intact_end, mut frames_left_out) = (0, 0, 0);
        while offset < bytes.len() {
            let Some(frame) = read_frame(&bytes, offset).map_err(in_file)? else {
                (self.has_ended, self.written, offset) = (true, next, offset + 1);
                continue;
            };
            // Even an entry that is left out must be one that this version understands.
            effect_of(&frame.entry).map_err(in_file)?;
            self.take_evidence(&frame);
            self.is_note_behind |= self.needs_later_record(self.written, segment.first);
            next = Position { index: self.written.index + 1, ..self.written };
            self.has_ended |=
                frame.entry.index != self.tail.last + 1 || frame.entry.index > self.options.through;
            let end = frame.end;
            if self.has_ended {
                frames_left_out += 1;
            } else {
                segment.push(end - offset);
                self.push(frame, observe)?;
            }
            (offset, intact_end) = (end, end);
        }
        (self.is_end_garbled, self.is_last_segment_empty) = (intact_end < bytes.len(), bytes.is_empty());
        if !bytes.is_empty() {
            self.is_end_cut = intact_end < bytes.len() && is_unfinished_frame(&bytes, intact_end);
        }
        if intact_end < bytes.len() {
            self.unreadable_through = next.index - 1 + damaged_frames_max(&bytes, intact_end);
        }
        let kept = segment.bytes as usize;
        if kept < bytes.len() {
            if frames_left_out > 0 || !is_unfinished_frame(&bytes, kept) {
                self.damage.push(format!("{path} cannot be used from byte {kept} on"));
            }
            self.damaged_files.push(path);
        }
        Ok(())
    }

    /// Notes what an intact frame shows, even if the log has ended before it.
    fn take_evidence(&mut self, &Frame { ref entry, committed, .. }: &Frame) {
        self.known_committed = self.known_committed.max(committed);
        self.last_frame = self.last_frame.max(entry.index);
        self.written = Position { term: entry.term, index: entry.index };
        // A job is noted before the next begins, and its frames have one commit index. So a note that lacks two jobs
        // has been cut short. But a frame with a lower commit index than the note's is older than that, and is beyond it only
        // because the writer was about to remove it.
        if entry.index > self.synced.index.max(committed)
            && committed >= self.noted_commit
            && *self.unnoted_job.get_or_insert(committed) != committed
        {
            self.is_note_lost = true;
        }
    }

    /// Whether the note must have had a further record before `frame` was written into the segment that begins at `segment`.
    fn needs_later_record(&mut self, frame: Position, segment: Commit) -> bool {
        let (noted, snapshot) = (self.synced, self.tail.snapshot);
        // The note is lowered before an entry that it covers is replaced.
        let has_replaced_noted = (frame.index < noted.index && frame.term > noted.term)
            || (frame.index == noted.index && frame.term != noted.term);
        // A Raft snapshot is noted before any entry after it is written.
        let follows_unnoted_snapshot =
            snapshot.index > self.noted_commit && snapshot.index >= noted.index && snapshot != noted;
        // A job writes to one segment. Frames that were noted once are no job's: they were about to be removed.
        let is_of_second_job =
            frame > self.highest_noted && *self.unnoted_segment.get_or_insert(segment) != segment;
        has_replaced_noted || follows_unnoted_snapshot || is_of_second_job
    }

    fn push(&mut self, frame: Frame, observe: &mut impl FnMut(Scanned<'_>) -> Result<()>) -> Result<()> {
        let Frame { mut entry, committed, .. } = frame;
        // Copied, or an entry that stays in memory would keep the whole file there.
        entry.data = Bytes::copy_from_slice(&entry.data);
        entry.context = Bytes::copy_from_slice(&entry.context);
        observe(Scanned::Entry(&entry))?;
        self.tail.push(entry);
        self.apply_through(committed, observe)
    }

    fn apply_through(
        &mut self,
        committed: Commit,
        observe: &mut impl FnMut(Scanned<'_>) -> Result<()>,
    ) -> Result<()> {
        let Some(state) = &mut self.state else { return Ok(()) };
        for entry in self.tail.cache.iter().take_while(|entry| entry.index <= committed) {
            let sealed = state.apply_entry(entry, &effect_of(entry)?);
            observe(Scanned::Applied { state, key_files: &self.key_files, sealed })?;
            self.applied = entry.index;
        }
        self.tail.evict(self.applied, 0);
        Ok(())
    }
}

fn read_snapshot(disk: &Disk) -> Result<Option<(RaftSnapshot, KeyFiles)>> {
    let Some(snapshot) = RaftSnapshot::read_either_copy(disk)? else { return Ok(None) };
    let key_files = KeyFiles::open(disk, &snapshot.state.keys)?;
    Ok(Some((snapshot, key_files)))
}
