//! A file of consecutive entries.
//!
//! ```text
//! frame:  magic:4 | length:4 | checksum:8 | committed:8 | previous term:8 | Raft entry
//! ```
//!
//! The length and the checksum cover all that follows them. `committed` is a commit that was known to be
//! final when the frame was written, so a restart learns it without a sync of its own. The magic lets a
//! reader find the frames behind a damaged one, and the term of the previous entry tells which log each belongs to.

use bytes::Bytes;
use hexad_model::{Commit, Error, Result};
use hexad_runtime::Disk;
use protobuf::Message as _;
use raft::prelude::Entry;
use xxhash_rust::xxh3::xxh3_64;

use super::{FOLDER, READ_BYTES};

/// 0xF8 occurs in no text.
const MAGIC: [u8; 4] = *b"\xF8hxl";
const HEADER_BYTES: usize = 16;
/// A header, two numbers, and the term and index of an entry.
const FRAME_BYTES_MIN: usize = HEADER_BYTES + 16 + 4;
const SUFFIX: &str = ".segment";

/// The place of one entry in about this many bytes is kept in memory: 2 MiB for a log of 8 GiB.
const MARK_BYTES: u64 = 64 << 10;

/// How often a read begins again because the file has become shorter under it.
const READ_ATTEMPTS_MAX: usize = 8;

/// Where a segment's entries are.
#[derive(Debug, Clone)]
pub(super) struct Segment {
    pub first: Commit,
    /// `first - 1` while it is empty.
    pub last: Commit,
    pub bytes: u64,
    /// Entries, with the offsets of their frames.
    marks: Vec<(Commit, u64)>,
}

/// Whole frames of one segment.
pub(super) struct Span {
    path: String,
    start: u64,
    end: u64,
}

pub(super) struct Frame {
    pub entry: Entry,
    pub committed: Commit,
    /// The term of the entry before it.
    pub previous_term: u64,
    /// The offset just behind it.
    pub end: usize,
}

impl Segment {
    pub fn new(first: Commit) -> Self {
        Self { first, last: first - 1, bytes: 0, marks: Vec::new() }
    }

    pub fn named(name: &str) -> Option<Self> {
        name.strip_suffix(SUFFIX)?.parse().ok().filter(|&first| first > 0).map(Self::new)
    }

    pub fn path(&self) -> String {
        format!("{FOLDER}/{:020}{SUFFIX}", self.first)
    }

    /// Counts the next entry's frame.
    pub fn push(&mut self, frame_bytes: usize) {
        self.last += 1;
        if self.marks.last().is_none_or(|&(_, offset)| self.bytes - offset >= MARK_BYTES) {
            self.marks.push((self.last, self.bytes));
        }
        self.bytes += frame_bytes as u64;
    }

    /// The frames around `index`, and some that follow.
    pub fn span(&self, index: Commit) -> Option<Span> {
        let mark = self.marks.partition_point(|&(marked, _)| marked <= index).checked_sub(1)?;
        let start = self.marks[mark].1;
        let mut later = self.marks[mark..].iter().map(|&(_, offset)| offset);
        let end = later.find(|offset| offset - start >= READ_BYTES as u64).unwrap_or(self.bytes);
        Some(Span { path: self.path(), start, end })
    }

    /// What is left without the entries from `index` on, which must be one of its own. The file is unchanged.
    pub fn before(&self, disk: &Disk, index: Commit) -> Result<Self> {
        let span = self.span(index).expect("the segment holds the entry");
        let bytes = span.bytes(disk)?;
        let mut offset = 0;
        loop {
            let frame = read_frame(&bytes, offset)?.ok_or_else(|| span.damaged(offset))?;
            if frame.entry.index == index {
                break;
            }
            offset = frame.end;
        }
        let marks = self.marks.iter().copied().filter(|&(marked, _)| marked < index).collect();
        Ok(Self { first: self.first, last: index - 1, bytes: span.start + offset as u64, marks })
    }
}

impl Span {
    /// Its entries from `first`, which it holds, up to at most `last`.
    pub fn read(&self, disk: &Disk, first: Commit, last: Commit) -> Result<Vec<Entry>> {
        let bytes = self.bytes(disk)?;
        let (mut entries, mut offset) = (Vec::new(), 0);
        while first + entries.len() as u64 <= last && (offset < bytes.len() || entries.is_empty()) {
            let frame = read_frame(&bytes, offset)?.ok_or_else(|| self.damaged(offset))?;
            if frame.entry.index == first + entries.len() as u64 {
                entries.push(frame.entry);
            }
            offset = frame.end;
        }
        Ok(entries)
    }

    /// Fewer than it should have if the file is shorter: its end may just have been replaced by a new leader.
    fn bytes(&self, disk: &Disk) -> Result<Bytes> {
        if !disk.exists(&self.path)? {
            return Err(Error::Corrupt(format!("{} is missing", self.path)));
        }
        let file = disk.open(&self.path)?;
        for _ in 0..READ_ATTEMPTS_MAX {
            let mut bytes = vec![0; self.end.min(file.len()?).saturating_sub(self.start) as usize];
            match file.read_at(self.start, &mut bytes) {
                // It was cut since it was measured. Whether that took a wanted entry is for the frames to say.
                Err(Error::Corrupt(_)) => {}
                read => return read.map(|()| bytes.into()),
            }
        }
        Err(Error::Disk(format!("{} keeps being cut while it is read", self.path)))
    }

    fn damaged(&self, offset: usize) -> Error {
        Error::Corrupt(format!("{} is damaged at byte {}", self.path, self.start + offset as u64))
    }
}

pub(super) fn write_frame(out: &mut Vec<u8>, entry: &Entry, committed: Commit, previous_term: u64) {
    let start = out.len();
    out.extend([0; HEADER_BYTES]);
    out.extend(committed.min(entry.index).to_le_bytes());
    out.extend(previous_term.to_le_bytes());
    entry.write_to_vec(out).expect("an entry can be encoded");
    let (header, body) = out[start..].split_at_mut(HEADER_BYTES);
    header[..4].copy_from_slice(&MAGIC);
    header[4..8].copy_from_slice(&(body.len() as u32).to_le_bytes());
    header[8..].copy_from_slice(&xxh3_64(body).to_le_bytes());
}

/// `None` unless there is a whole frame at `offset` that passes its checksum. If there is one and it holds no
/// Raft entry, that is [`Error::UnknownFormat`].
pub(super) fn read_frame(bytes: &Bytes, offset: usize) -> Result<Option<Frame>> {
    let body = read_header(bytes, offset).and_then(|(length, checksum, rest)| {
        rest.get(..length).filter(|body| !body.is_empty() && xxh3_64(body) == checksum)
    });
    let Some(body) = body else { return Ok(None) };
    let unknown =
        || Error::UnknownFormat("a frame of the commit log passes its checksum but does not decode".into());
    let (committed, rest) = body.split_first_chunk().ok_or_else(unknown)?;
    let (previous_term, entry) = rest.split_first_chunk().ok_or_else(unknown)?;
    let entry = Entry::parse_from_carllerche_bytes(&bytes.slice_ref(entry)).map_err(|_| unknown())?;
    if entry.index == 0 || entry.get_unknown_fields().iter().next().is_some() {
        return Err(unknown());
    }
    Ok(Some(Frame {
        entry,
        committed: u64::from_le_bytes(*committed),
        previous_term: u64::from_le_bytes(*previous_term),
        end: offset + HEADER_BYTES + body.len(),
    }))
}

/// Whether the bytes from `offset` on are the beginning of a frame that was never written whole.
pub(super) fn is_unfinished_frame(bytes: &[u8], offset: usize) -> bool {
    // If the checksum holds for all that is there, the frame is whole and its length is damaged.
    let is_short =
        |(length, checksum, rest): (usize, u64, &[u8])| rest.len() < length && xxh3_64(rest) != checksum;
    bytes.len() - offset < HEADER_BYTES || read_header(bytes, offset).is_some_and(is_short)
}

/// The most frames that the damaged bytes from `offset` on can have been. A header that is left says where its frame ends.
pub(super) fn damaged_frames_max(bytes: &[u8], mut offset: usize) -> u64 {
    let mut frames = 0;
    while let Some((length, ..)) = read_header(bytes, offset) {
        (frames, offset) = (frames + 1, offset + FRAME_BYTES_MIN.max(HEADER_BYTES + length));
    }
    frames + bytes.len().saturating_sub(offset).div_ceil(FRAME_BYTES_MIN) as u64
}

/// A frame's length and checksum, and all the bytes after them.
fn read_header(bytes: &[u8], offset: usize) -> Option<(usize, u64, &[u8])> {
    let (length, rest) = bytes.get(offset..)?.strip_prefix(&MAGIC)?.split_first_chunk()?;
    let (checksum, rest) = rest.split_first_chunk()?;
    Some((u32::from_le_bytes(*length) as usize, u64::from_le_bytes(*checksum), rest))
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::AtomicBool;
    use std::sync::atomic::Ordering::Relaxed;

    use super::*;

    /// On a real disk, since the simulated one has no moment between measuring a file and reading it.
    #[test]
    fn a_read_that_races_a_cut_of_later_entries_finds_no_damage() {
        let folder = tempfile::tempdir().unwrap();
        let (disk, mut segment, mut frames) =
            (Disk::new(folder.path()).unwrap(), Segment::new(1), Vec::new());
        for index in 1..=2 {
            let start = frames.len();
            write_frame(&mut frames, &Entry { term: 1, index, ..Entry::default() }, 1, 1);
            segment.push(frames.len() - start);
        }
        disk.create_dir(FOLDER).unwrap();
        let (file, kept, is_over) =
            (disk.create(segment.path()).unwrap(), frames.len() / 2, AtomicBool::new(false));
        file.append(&frames).unwrap();
        let damage = std::thread::scope(|scope| {
            scope.spawn(|| {
                while !is_over.load(Relaxed) {
                    file.truncate(kept as u64).unwrap();
                    file.append(&frames[kept..]).unwrap();
                }
            });
            let mut reads = (0..30_000).map(|_| segment.span(1).unwrap().read(&disk, 1, 1));
            let damage = reads.find(|read| matches!(read, Err(Error::Corrupt(_))));
            is_over.store(true, Relaxed);
            damage
        });
        assert_eq!(damage, None);
    }
}
