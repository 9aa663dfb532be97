//! A note of how far the segments have been synced, and of how far their entries are committed.
//!
//! Nothing in a segment tells a damaged last frame from a write that a crash cut short. The difference matters,
//! because only an entry that was synced can have been acknowledged. So after each sync, and before anybody is told of
//! it, the writer appends the position of the last entry to a file of its own, and syncs that too. It writes each record
//! twice, since the last one is the only witness of the last frame, and may be damaged with it.
//!
//! Nor does a segment tell a committed last entry from one that a later leader overruled. So the note also holds the
//! commit index, which is [synced before a commit is acknowledged](crate::voter), and beyond which a recovery keeps nothing.
//!
//! The file has its room in advance. So it also takes the voter's term and vote while the disk is too full for a new
//! ballot file.

use hexad_model::{Commit, Error, Result};
use hexad_runtime::{Disk, File};
use xxhash_rust::xxh3::xxh3_64;

use super::{Position, note_copy};

pub(super) const NOTE_FILE: &str = "log/voter/synced";
/// The six numbers of a [`Synced`], and their checksum.
const RECORD_BYTES: usize = 56;
const COPIES: usize = 2;
const WRITE_BYTES: usize = COPIES * RECORD_BYTES;
/// The file is begun again after this many writes, so that it stays small and old damage goes.
const WRITES_MAX: usize = 4096;
const BYTES_MAX: u64 = (WRITES_MAX * WRITE_BYTES) as u64;
/// On a full disk it cannot be begun again, and goes on into the rest of this.
const ALLOCATED_BYTES: u64 = 2 * BYTES_MAX;
/// A note is not given up for an error that passes at once.
const READ_TRIES: usize = 3;

/// One record of the note. The last that is intact counts.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub(super) struct Synced {
    /// The last entry that was synced, even if it has since been lost to damage.
    pub last: Position,
    /// The latest term and vote for which no ballot file could be written.
    pub ballot: (u64, u64),
    /// The entries up to this one are committed. The log holds them, unless a Raft snapshot is about to take their place.
    pub committed: Commit,
    /// The entries up to this one may have been noted as committed too, in a record that was lost to damage.
    pub doubted: Commit,
}

impl Synced {
    /// Stands for a note of which nothing is left.
    pub const LOST: Self =
        Self { last: Position { term: 0, index: 0 }, ballot: (0, 0), committed: 0, doubted: Commit::MAX };

    /// `None` if the record is damaged.
    fn decode(record: &[u8; RECORD_BYTES]) -> Option<Self> {
        let field = |number: usize| u64::from_le_bytes(record.as_chunks().0[number]);
        let synced = Self {
            last: Position { term: field(0), index: field(1) },
            ballot: (field(2), field(3)),
            committed: field(4),
            doubted: field(5),
        };
        (synced.encode() == record).then_some(synced)
    }

    fn encode(self) -> Vec<u8> {
        let Self { last, ballot, committed, doubted } = self;
        let fields = [last.term, last.index, ballot.0, ballot.1, committed, doubted];
        let mut record = fields.map(u64::to_le_bytes).concat();
        record.extend(xxh3_64(&record).to_le_bytes());
        record
    }
}

/// One reading of the note. An error can pass between two, so all questions are put to the same.
#[derive(Default)]
pub(crate) struct Note {
    /// If the file has lost its end and the [copy](note_copy) has not, that follows its last intact record.
    bytes: Vec<u8>,
    /// Whether only the copy has the last record. No crash does that, and nothing then shows that the copy is current.
    pub(super) rests_on_copy: bool,
    /// Why the file could not be read, if the copy has taken its place for that.
    pub(super) failure: Option<Error>,
}

impl Note {
    /// A file that cannot be read counts as gone, if there is a copy to take its place. This blocks.
    pub(super) fn read(disk: &Disk) -> Result<Self> {
        let read = insist(|| disk.read(NOTE_FILE));
        let failure = read.as_ref().err().cloned();
        let mut bytes = read.ok().flatten().unwrap_or_default();
        let records = bytes.as_chunks().0;
        let last =
            records.iter().enumerate().rev().find_map(|(at, record)| Some((at, Synced::decode(record)?)));
        let intact_len = last.map_or(0, |(at, _)| (at / COPIES + 1) * WRITE_BYTES);
        let is_whole = last.is_some() && intact_len == bytes.len();
        let copy = insist(|| note_copy::read(disk))
            .or_else(|error| if is_whole { Ok(Vec::new()) } else { Err(error) })?;
        let Some(copied) = copy.first_chunk().and_then(Synced::decode) else {
            return failure.map_or(Ok(Self { bytes, ..Self::default() }), Err);
        };
        let record = copied.encode();
        // A crash can leave it behind a note that has just begun again, and so no longer has its record.
        let is_older = last.is_some_and(|(_, last)| {
            copied.committed < last.committed
                || copied.doubted < last.doubted
                || copied.ballot < last.ballot
                || (copied != last && records.iter().any(|it| *it == *record))
                // No second write begins before the first has been copied.
                || (copied == last && bytes.len() > intact_len + WRITE_BYTES)
        });
        if !is_older {
            bytes.resize(intact_len, 0);
            bytes.extend(record.repeat(COPIES));
        }
        Ok(Self { bytes, failure, rests_on_copy: !is_older && last.is_none_or(|(_, last)| last != copied) })
    }

    fn intact_records(&self) -> impl DoubleEndedIterator<Item = Synced> {
        intact_records(&self.bytes)
    }

    /// What it says. If its last record is lost, every entry is doubted.
    pub(super) fn synced(&self) -> Synced {
        // A write that ends within its first copy was never finished, so nobody was told of it.
        let last_write = self.bytes.chunks(WRITE_BYTES).rfind(|write| write.len() >= RECORD_BYTES);
        let earlier =
            || Synced { doubted: Commit::MAX, ..self.intact_records().next_back().unwrap_or(Synced::LOST) };
        last_write.and_then(|write| intact_records(write).next_back()).unwrap_or_else(earlier)
    }

    /// Whether there is a note, and a copy of its last record is intact.
    pub fn is_intact(&self) -> bool {
        ends_intact(&self.bytes)
    }

    /// Whether anything is left of it. Its first write is atomic, so no crash takes that.
    pub(super) fn has_intact_record(&self) -> bool {
        self.intact_records().next().is_some()
    }

    /// Whether it ends within the first copy of a record. Damage can cut one there that was finished.
    pub fn is_last_record_cut(&self) -> bool {
        (1..RECORD_BYTES).contains(&(self.bytes.len() % WRITE_BYTES))
    }

    /// Whether the write before its last is intact. A crash can leave the last in any state.
    pub(super) fn is_intact_before_last_write(&self) -> bool {
        intact_records(self.bytes.chunks(WRITE_BYTES).nth_back(1).unwrap_or_default()).next().is_some()
    }

    /// What the last record that is intact doubts.
    pub(super) fn last_intact_doubt(&self) -> Commit {
        self.intact_records().next_back().map_or(0, |record| record.doubted)
    }

    /// The highest position in any intact record, even if the note has been lowered since.
    pub(super) fn highest(&self) -> Position {
        self.intact_records().map(|record| record.last).max().unwrap_or_default()
    }
}

fn insist<T>(read: impl Fn() -> Result<T>) -> Result<T> {
    (1..READ_TRIES).fold(read(), |outcome, _| outcome.or_else(|_| read()))
}

fn intact_records(bytes: &[u8]) -> impl DoubleEndedIterator<Item = Synced> {
    bytes.as_chunks().0.iter().filter_map(Synced::decode)
}

fn ends_intact(bytes: &[u8]) -> bool {
    let mut last_copies = bytes.as_chunks().0.iter().rev().take(COPIES);
    bytes.len().is_multiple_of(WRITE_BYTES) && last_copies.any(|it| Synced::decode(it).is_some())
}

/// The writing end of the note. What a method writes is durable when it returns.
pub(super) struct SyncedNote {
    disk: Disk,
    current: Synced,
    /// The file and its length, unless a write to it has failed.
    open: Option<(File, u64)>,
    /// Whether `current` has yet to be written by this process, or a write has failed since.
    is_owed: bool,
    /// Whether the log lacks the entry that the note ends with. Its last entries may then be others than the committed ones.
    is_ahead_of_log: bool,
    /// The highest position that it has held. Entries up to that may still be on the disk after it has been lowered.
    highest: Position,
}

impl SyncedNote {
    /// Goes on with a note, which is to say `current` of a log that ends at `end`. If it `is_shared` with a hard link, it is not changed in place.
    /// Otherwise it stays as it is until it is [settled](Self::settle), since the folder may be another history's.
    pub fn open(disk: &Disk, current: Synced, end: Position, is_shared: bool) -> Result<Self> {
        let is_ahead_of_log = current.last > end;
        let mut note = Self {
            disk: disk.clone(),
            current,
            open: None,
            is_owed: true,
            is_ahead_of_log,
            highest: current.last,
        };
        if !is_shared && disk.exists(NOTE_FILE)? {
            // A torn write at its end would look like damage, if a second power cut garbled the next.
            let is_whole = disk.read(NOTE_FILE).is_ok_and(|bytes| ends_intact(&bytes.unwrap_or_default()));
            if is_whole || !note.has_room_to_begin_again() {
                note.open = Some(note.open_file()?);
            }
        } else {
            note.settle()?;
        }
        Ok(note)
    }

    /// Makes what the note was opened with durable. That must come before the voter acknowledges anything.
    pub fn settle(&mut self) -> Result<()> {
        if self.is_owed { self.write(self.current) } else { Ok(()) }
    }

    /// Notes that the log is synced up to `last`, and committed up to `committed`. An entry beyond it that was lost
    /// stays noted.
    pub fn raise(&mut self, last: Position, committed: Commit) -> Result<()> {
        self.is_ahead_of_log &= last < self.current.last;
        let (last, committed) = (last.max(self.current.last), committed.max(self.current.committed));
        let raised = Synced { last, committed, ..self.current };
        if raised == self.current { self.settle() } else { self.write(raised) }
    }

    /// Notes that the log ends at `end`. That must come before entries are removed, or they would count as lost.
    ///
    /// The commit index stays. Committed entries go only for a later Raft snapshot, and until that is written, they *are* lost.
    ///
    /// A note that is ahead of its log stays so. Otherwise its commit index would vouch for the entries that are to be removed.
    ///
    /// A doubt that reaches beyond the log stays too, until the voter has [caught up](Self::narrow_doubt). It is about
    /// entries that were lost to damage, and not about those that are removed.
    pub fn lower(&mut self, end: Position) -> Result<()> {
        let Synced { last, committed, doubted, .. } = self.current;
        let may_have_lost_entries = self.is_ahead_of_log || doubted > last.index.max(committed);
        let doubted = if may_have_lost_entries { doubted } else { doubted.min(end.index) };
        let last = if self.is_ahead_of_log { last } else { end };
        self.write(Synced { last, doubted, ..self.current })
    }

    /// Notes that no entry beyond those that it knows of is in doubt any more.
    pub fn narrow_doubt(&mut self) -> Result<()> {
        let doubted = self.current.doubted.min(self.current.last.index.max(self.current.committed));
        if doubted == self.current.doubted { Ok(()) } else { self.write(Synced { doubted, ..self.current }) }
    }

    /// Notes a term and a vote, in place of a ballot file.
    pub fn vote(&mut self, term: u64, vote: u64) -> Result<()> {
        self.write(Synced { ballot: (term, vote), ..self.current })
    }

    /// Fails if the file that it appends to has been removed, moved or replaced.
    pub fn check_is_in_place(&self) -> Result<()> {
        match &self.open {
            Some((file, _)) => self.disk.check_is_in_place(file),
            None => Ok(()),
        }
    }

    fn write(&mut self, synced: Synced) -> Result<()> {
        let records = synced.encode().repeat(COPIES);
        // A failure may tear the file, and the log must not be written until that is mended.
        self.is_owed = true;
        // Taken, since a failed sync may have dropped pages that a second sync would not write.
        self.open = Some(match self.open.take() {
            Some((file, len)) if len < BYTES_MAX || !self.has_room_to_begin_again() => {
                // A part of a write at its end would put all the later ones out of step.
                let padding = vec![0; (len.next_multiple_of(WRITE_BYTES as u64) - len) as usize];
                let records = [padding, records].concat();
                file.append(&records)?;
                file.sync()?;
                (file, len + records.len() as u64)
            }
            _ => {
                // Otherwise the entries that are about to be removed would look as if their records had been cut off.
                let highest = (self.highest > synced.last).then_some(Synced { last: self.highest, ..synced });
                let highest = highest.map(|record| record.encode().repeat(COPIES)).unwrap_or_default();
                // A crash may leave the copy as it is, and only its record shows that it is the older of the two.
                let copy = note_copy::read(&self.disk).unwrap_or_default();
                let copied = intact_records(&copy).next().map(|record| record.encode().repeat(COPIES));
                self.disk
                    .write_atomically(NOTE_FILE, &[copied.unwrap_or_default(), highest, records].concat())?;
                // It may be shared too.
                note_copy::remove(&self.disk)?;
                self.open_file()?
            }
        });
        note_copy::write(&self.disk, &synced.encode(), || self.has_room_to_begin_again())?;
        (self.current, self.is_owed, self.highest) = (synced, false, self.highest.max(synced.last));
        Ok(())
    }

    fn has_room_to_begin_again(&self) -> bool {
        self.disk.free_bytes_for_new_files().is_ok_and(|free_bytes| free_bytes >= ALLOCATED_BYTES)
    }

    fn open_file(&self) -> Result<(File, u64)> {
        let file = self.disk.open(NOTE_FILE)?;
        // Without the room it still works, for as long as the disk has any.
        let _ = file.allocate(ALLOCATED_BYTES);
        file.len().map(|len| (file, len))
    }
}

#[test]
fn a_copy_vouches_for_no_note_that_has_more_than_one_write_behind_its_record() {
    hexad_runtime::sim::run(1, async |world| {
        let (disk, record) = (world.start(1).disk, Synced::default().encode());
        disk.create_dir(super::FOLDER).unwrap();
        disk.format().raise(hexad_model::Format::NEWEST);
        note_copy::write(&disk, &record, || true).unwrap();
        for garbled_writes in [1, 2] {
            let note = [record.repeat(COPIES), vec![0; garbled_writes * WRITE_BYTES]].concat();
            disk.write_atomically(NOTE_FILE, &note).unwrap();
            assert_eq!(Note::read(&disk).unwrap().is_intact(), garbled_writes == 1);
        }
    });
}

#[test]
fn no_kill_leaves_a_note_that_begins_again_resting_on_its_copy() {
    for writes in 0..20 {
        hexad_runtime::sim::run(1, async |world| {
            let disk = world.start(1).disk;
            disk.create_dir(super::FOLDER).unwrap();
            disk.format().raise(hexad_model::Format::NEWEST);
            let begin = |index| {
                let last = Position { term: 1, index };
                SyncedNote::open(&disk, Synced { last, ..Synced::default() }, last, true).map(drop)
            };
            begin(1).unwrap();
            world.disk(1).stop_process_after(writes);
            assert!(begin(2).is_ok() || writes < 19, "every step has been tried");
            world.kill(1);
            assert!(!Note::read(&world.start(1).disk).unwrap().rests_on_copy, "after {writes} writes");
        });
    }
}
