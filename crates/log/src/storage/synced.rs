//! A note of how far the segments have been synced.
//!
//! Nothing in a segment tells a damaged last frame from a write that a crash cut short. The difference matters,
//! because only an entry that was synced can have been acknowledged. So after each sync, and before anybody is told of
//! it, the writer appends the position of the last entry to a file of its own.
//!
//! The note is not synced, since a second sync would double the time of every write. It survives the end of the
//! process, but a power cut may take its last records. So it never says too much, and may say too little.

use hexad_model::Result;
use hexad_runtime::{Disk, File};
use xxhash_rust::xxh3::xxh3_64;

use super::{FOLDER, Position};

const FILE: &str = "log/voter/synced";
/// A term, an index, and the checksum of both.
const RECORD_BYTES: usize = 24;
/// The file is begun again when it has this many, so that it stays small.
const RECORDS_MAX: usize = 4096;

/// The writing end of the note.
#[derive(Default)]
pub(super) struct SyncedNote {
    /// The file and the number of its records, once this process has made it.
    open: Option<(File, usize)>,
}

impl SyncedNote {
    /// The last entry that is known to have been synced, or the default position. Damaged records are passed over.
    pub fn read(disk: &Disk) -> Result<Position> {
        let bytes = disk.read(FILE)?.unwrap_or_default();
        let positions = bytes.as_chunks::<RECORD_BYTES>().0.iter().filter_map(|record| {
            let field = |number: usize| u64::from_le_bytes(record.as_chunks().0[number]);
            let position = Position { term: field(0), index: field(1) };
            (encode(position) == *record).then_some(position)
        });
        Ok(positions.max().unwrap_or_default())
    }

    /// Notes that the log is synced up to `last`. The entries are safe without the note, so a failure is no error.
    pub fn write(&mut self, disk: &Disk, last: Position) {
        let open = self.open.take().filter(|&(_, records)| records < RECORDS_MAX);
        if let Some((file, records)) = open.or_else(|| Some((disk.create(FILE).ok()?, 0))) {
            self.open = file.append(&encode(last)).is_ok().then_some((file, records + 1));
        }
    }

    /// Removes the note for good. That must come before entries are removed on purpose, or they would count as lost.
    pub fn remove(&mut self, disk: &Disk) -> Result<()> {
        self.open = None;
        disk.remove(FILE)?;
        disk.sync_dir(FOLDER)
    }
}

fn encode(position: Position) -> [u8; RECORD_BYTES] {
    let mut record = [0; RECORD_BYTES];
    record[..8].copy_from_slice(&position.term.to_le_bytes());
    record[8..16].copy_from_slice(&position.index.to_le_bytes());
    let checksum = xxh3_64(&record[..16]);
    record[16..].copy_from_slice(&checksum.to_le_bytes());
    record
}
