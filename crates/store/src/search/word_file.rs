//! A word file: for each word, the strings of one piece of the dictionary that have it.
//!
//! It is laid out and checksummed [as runs are](crate::file), with one table that is sorted by [segment](super::segment) and then
//! by word. Its root names the piece by its checksum. So whatever rewrites a piece, for whatever reason, gets a new word file, and
//! the old one is removed.

use std::sync::Arc;

use fixedbitset::FixedBitSet;
use hexad_model::{Error, Result};
use hexad_runtime::{File, Reservation};
use hexad_text::{WORDS_VERSION, Word};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::segment::{Segment, UNCUT, block_key};
use crate::Cache;
use crate::codec::{WordBlock, WordKey, word_key};
use crate::file::{Directory, Table, unseal_as};
use crate::piece::DictionaryPiece;

pub(super) const WORDS_EXTENSION: &str = ".words";
/// Testing a candidate's text takes as long as reading this many numbers. A word with more is left to that test.
const NUMBERS_PER_CANDIDATE: u64 = 256;
/// Finding a word's place takes about as long as scanning this much text.
const SEEK_BYTES: usize = 4 << 10;

pub(super) fn word_file_name(piece: &DictionaryPiece) -> String {
    format!("{:08}{WORDS_EXTENSION}", piece.file.name.number)
}

#[derive(Serialize, Deserialize)]
pub(super) struct WordFileRoot {
    pub piece_checksum: u64,
    pub words_version: u64,
    pub segments: Vec<Segment>,
    pub blocks: Directory,
}

pub(crate) struct WordFile {
    segments: Vec<Segment>,
    file: Arc<File>,
    table: Table<WordBlock>,
    pub bytes: u64,
    _charge: Reservation,
}

impl WordFile {
    pub(super) fn open(file: File, piece: &DictionaryPiece, cache: &Cache) -> Result<Self> {
        file.expect_random_reads();
        let (WordFileRoot { piece_checksum, words_version, segments, blocks }, _) = unseal_as(&file)?;
        if (piece_checksum, words_version) != (piece.file.name.checksum, WORDS_VERSION) {
            return Err(Error::Corrupt(format!(
                "{} is of other terms or other words",
                file.path().display()
            )));
        }
        let _charge = cache.charge(segments.iter().map(Segment::size_bytes).sum());
        let file = Arc::new(file);
        Ok(Self {
            segments,
            bytes: file.len()?,
            table: Table::new(file.clone(), blocks, cache),
            file,
            _charge,
        })
    }

    /// For a piece that has nothing to list. It takes no file.
    pub(super) fn without_strings(cache: &Cache) -> Self {
        let file = Arc::new(File::in_memory(Vec::new(), cache.charge(0)));
        let table = Table::new(file.clone(), Directory::default(), cache);
        Self { segments: Vec::new(), file, table, bytes: 0, _charge: cache.charge(0) }
    }

    pub(super) fn segments(&self) -> &[Segment] {
        &self.segments
    }

    /// The numbers of a segment's strings that may have all the `words`, and about how many bytes it took to find them.
    pub(super) fn find(&self, segment: usize, words: &[Word]) -> Result<(FixedBitSet, usize)> {
        let mut ranges = Vec::with_capacity(words.len());
        for word in words {
            let range =
                [0, if word.is_prefix { u8::MAX } else { 0 }].map(|padding| word_key(&word.text, padding));
            ranges.push((if words.len() > 1 { self.count(segment, range)? } else { 0 }, range));
        }
        ranges.sort_unstable();
        let (mut found, mut bytes) = (None::<FixedBitSet>, 0);
        for (count, range) in ranges {
            if found
                .as_ref()
                .is_some_and(|found| count >= NUMBERS_PER_CANDIDATE * found.count_ones(..) as u64)
            {
                break;
            }
            let mut numbers = self.read(segment, range, &mut bytes)?;
            found.inspect(|found| numbers.intersect_with(found));
            found = Some(numbers);
        }
        let mut found = found.unwrap_or_default();
        if self.segments[segment].has_uncut {
            found.union_with(&self.read(segment, [UNCUT; 2], &mut bytes)?);
        }
        Ok((found, bytes))
    }

    /// How many numbers the words from `low` to `high` have, give or take a block.
    fn count(&self, segment: usize, [low, high]: [WordKey; 2]) -> Result<u64> {
        let rank = |word, number| {
            let block = self.table.block_at(&block_key(segment as u32, word, number))?;
            Ok::<_, Error>(block.map_or(self.table.end(), |(_, rank)| rank).entries)
        };
        Ok(rank(high, u32::MAX)?.saturating_sub(rank(low, 0)?))
    }

    /// The numbers that the words in `range` have. The set takes no memory if there are none.
    fn read(&self, segment: usize, range: [WordKey; 2], bytes: &mut usize) -> Result<FixedBitSet> {
        let malformed = || Error::Corrupt("a block of words is malformed".into());
        let (mut numbers, limit) = (FixedBitSet::new(), self.segments[segment].numbers);
        let mut key = block_key(segment as u32, range[0], 0);
        while let Some((block, _)) =
            self.table.block_at(&key)?.filter(|(it, _)| it.segment as usize == segment)
        {
            *bytes += SEEK_BYTES;
            let last = block.read(range, |number| {
                numbers.grow(limit as usize);
                (number < limit.into()).then(|| numbers.insert(number as usize)).ok_or_else(malformed)
            })?;
            let Some((word, number)) = last else { break };
            key = Some(block_key(segment as u32, word, number as u32 + 1))
                .filter(|next| *next > key)
                .ok_or_else(malformed)?;
        }
        Ok(numbers)
    }
}

/// Where a piece keeps its word file.
#[derive(Default)]
pub(crate) struct WordFileSlot(Mutex<Slot>);

#[derive(Default)]
enum Slot {
    /// An earlier process may have left one.
    #[default]
    NotLookedFor,
    Empty,
    Open(Arc<WordFile>),
}

impl WordFileSlot {
    pub fn get(&self) -> Option<Arc<WordFile>> {
        if let Slot::Open(file) = &*self.0.lock() { Some(file.clone()) } else { None }
    }

    pub(super) fn was_looked_for(&self) -> bool {
        !matches!(*self.0.lock(), Slot::NotLookedFor)
    }

    pub(super) fn set(&self, file: Option<WordFile>) {
        *self.0.lock() = file.map_or(Slot::Empty, |file| Slot::Open(Arc::new(file)));
    }

    /// Checks one index page on the disk, or after the last the root, and returns the bytes read. Damage is mended here alone, so it
    /// is no error.
    pub fn scrub(&self, index_page: usize) -> Option<u64> {
        let words = self.get().filter(|it| it.bytes > 0 && index_page <= it.table.index_pages().len())?;
        let checked = match words.table.index_pages() {
            pages if index_page < pages.len() => pages.verify_index_page(&words.file, index_page, usize::MAX),
            _ => unseal_as::<WordFileRoot>(&words.file).map(|_| 0),
        };
        checked.inspect_err(|error| self.give_up(&words, error)).ok()
    }

    /// Has `file`, which could not be read, built again.
    pub(super) fn give_up(&self, file: &Arc<WordFile>, error: &Error) {
        let slot = &mut *self.0.lock();
        if matches!(slot, Slot::Open(open) if Arc::ptr_eq(open, file)) {
            tracing::warn!(%error, "a word file is built again, and searches scan its terms meanwhile");
            *slot = Slot::Empty;
        }
    }
}
