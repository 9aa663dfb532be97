//! Giving each piece of the dictionary its word file, and removing those of pieces that have gone.

use std::collections::BTreeSet;
use std::ops::ControlFlow::{Break, Continue};
use std::sync::{Arc, Weak};

use hexad_model::{Format, Result};
use hexad_runtime::Pool;
use hexad_text::WORDS_VERSION;

use super::segment::{Segment, SegmentBuilder};
use super::strings::StringScan;
use super::word_file::{WORDS_EXTENSION, WordFile, WordFileRoot, word_file_name};
use crate::ShardStore;
use crate::file::{Output, Sink, TableWriter};
use crate::piece::DictionaryPiece;

/// An older build would leave word files behind for good.
const WORD_FILES_SINCE: Format = Format::V14;
/// A piece gets no word file if it is this many times smaller than the least that a merge cuts off. It is soon merged, and
/// scanned in a fraction of a millisecond.
const SMALL_PIECE_RATIO: u64 = 32;
/// A segment is built in one part in this many of the memory for background work.
const POOL_PARTS: usize = 4;
const SEGMENT_BYTES_MAX: usize = 64 << 20;
/// Flushes and merges matter more, so word files leave one part in this many of the store's size free on the disk.
const SPARE_DISK_PARTS: u64 = 8;

/// The upkeep of one store's word files, in steps that the caller can pace.
#[derive(Default)]
pub struct Indexing {
    /// The pieces that had, or were getting, word files when the folder was last tidied. `None` before the first time.
    kept: Option<BTreeSet<u64>>,
    build: Option<Build>,
}

/// A word file that is being written. Dropping it removes the file.
struct Build {
    /// It does not keep a piece on the disk that has been merged away.
    piece: Weak<DictionaryPiece>,
    /// The first term that no segment has.
    next_key: u64,
    output: Output<Sink>,
    table: TableWriter,
    segments: Vec<Segment>,
}

impl ShardStore {
    /// Those that are worth a word file.
    fn large_pieces(&self) -> Vec<Arc<DictionaryPiece>> {
        if self.disk.format().get() < WORD_FILES_SINCE {
            return Vec::new();
        }
        let (layers, bytes_min) = (self.layers(), self.cache.piece_bytes_min() / SMALL_PIECE_RATIO);
        layers.runs.dictionary_pieces().filter(|piece| piece.file.bytes >= bytes_min).cloned().collect()
    }

    /// How much of the dictionary is waiting for word files, and how large those are that it has.
    pub fn unindexed_and_word_bytes(&self) -> (u64, u64) {
        self.large_pieces().iter().fold((0, 0), |(unindexed, words), piece| match piece.word_file.get() {
            Some(file) => (unindexed, words + file.bytes),
            None => (unindexed + piece.file.bytes, words),
        })
    }

    /// Whether [`Self::tidy_word_files`] has anything to do.
    pub fn has_untidy_word_files(&self, indexing: &Indexing) -> bool {
        let numbers = BTreeSet::from_iter(self.large_pieces().iter().map(|piece| piece.file.name.number));
        indexing.kept.as_ref().is_none_or(|kept| !kept.is_subset(&numbers))
    }

    /// Opens the word files that an earlier process has left, and removes those that no piece needs.
    pub fn tidy_word_files(&self, indexing: &mut Indexing) -> Result<()> {
        let pieces = self.large_pieces();
        indexing.build.take_if(|build| pieces.iter().all(|piece| Arc::as_ptr(piece) != build.piece.as_ptr()));
        let mut unused = BTreeSet::from_iter(self.disk.list(&self.dir)?);
        for piece in &pieces {
            if unused.remove(&word_file_name(piece)) && !piece.word_file.was_looked_for() {
                piece.word_file.set(self.open_word_file(piece).ok());
            }
        }
        unused.retain(|name| name.ends_with(WORDS_EXTENSION));
        unused.iter().try_for_each(|name| self.disk.remove(format!("{}/{name}", self.dir)))?;
        indexing.kept = Some(pieces.iter().map(|piece| piece.file.name.number).collect());
        Ok(())
    }

    fn word_file_path(&self, piece: &DictionaryPiece) -> String {
        format!("{}/{}", self.dir, word_file_name(piece))
    }

    fn open_word_file(&self, piece: &DictionaryPiece) -> Result<WordFile> {
        WordFile::open(self.disk.read_only().open(self.word_file_path(piece))?, piece, &self.cache)
    }

    /// Writes one segment of a word file, for the largest piece that lacks one. False if none does, or if there is no memory
    /// for it now. An error loses only that file's progress, and is [corruption](hexad_model::Error::Corrupt) only if the piece is damaged.
    pub fn index_step(&self, indexing: &mut Indexing) -> Result<bool> {
        if self.has_untidy_word_files(indexing) {
            self.tidy_word_files(indexing)?;
        }
        let bytes_max = (self.memory.limit(Pool::Background) / POOL_PARTS).min(SEGMENT_BYTES_MAX);
        let Some(_charge) = self.memory.try_reserve(Pool::Background, bytes_max) else { return Ok(false) };
        let begun = indexing.build.take().and_then(|build| Some((build.piece.upgrade()?, build)));
        let (piece, mut build) = match begun {
            Some(begun) => begun,
            None => {
                let lacking = self.large_pieces().into_iter().filter(|piece| piece.word_file.get().is_none());
                let Some(piece) = lacking.max_by_key(|piece| piece.file.bytes) else { return Ok(false) };
                self.check_room_to_write(piece.file.bytes + self.disk_bytes() / SPARE_DISK_PARTS)?;
                indexing.kept.get_or_insert_default().insert(piece.file.name.number);
                piece.word_file.set(None);
                let build = Build::new(&piece, Sink::create(&self.disk, &self.word_file_path(&piece))?);
                (piece, build)
            }
        };
        if build.add_segment(&piece, bytes_max)? {
            indexing.build = Some(build);
        } else if build.segments.is_empty() {
            // Finding that out again after a restart reads little but the directory.
            piece.word_file.set(Some(WordFile::without_strings(&self.cache)));
        } else {
            build.finish(&piece)?;
            // Whatever is wrong with it says nothing about the piece.
            let file =
                self.open_word_file(&piece).map_err(|error| hexad_model::Error::Disk(error.to_string()))?;
            piece.word_file.set(Some(file));
        }
        Ok(true)
    }
}

impl Build {
    fn new(piece: &Arc<DictionaryPiece>, sink: Sink) -> Self {
        let (output, table) = (Output::new(sink), TableWriter::default());
        Self { piece: Arc::downgrade(piece), next_key: 0, output, table, segments: Vec::new() }
    }

    /// False if that was the last.
    fn add_segment(&mut self, piece: &Arc<DictionaryPiece>, bytes_max: usize) -> Result<bool> {
        let (mut builder, mut left_out) = (SegmentBuilder::new(bytes_max), None);
        let mut strings = StringScan::new(piece.clone(), self.next_key..=u64::MAX);
        while strings.next_block(|key, text| {
            left_out = (!builder.try_add(key, text)).then_some(key);
            if left_out.is_some() { Break(()) } else { Continue(()) }
        })? {}
        self.segments.extend(builder.finish(
            self.segments.len() as u32,
            &mut self.table,
            &mut self.output,
        )?);
        self.next_key = left_out.unwrap_or(u64::MAX);
        Ok(left_out.is_some())
    }

    fn finish(mut self, piece: &DictionaryPiece) -> Result<()> {
        self.table.end_index_page(&mut self.output, &[])?;
        let root = WordFileRoot {
            piece_checksum: piece.file.name.checksum,
            words_version: WORDS_VERSION,
            segments: self.segments,
            blocks: self.table.index_pages,
        };
        self.output.finish(&root)?.finish()
    }
}
