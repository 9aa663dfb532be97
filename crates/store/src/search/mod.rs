//! Finding the literals that may have some words.
//!
//! Each piece of the dictionary can have a [word file](word_file) beside it, which is derived from that piece alone. No manifest
//! lists it and no peer copies it. Where there is none, as for memtables, small or new pieces, and after damage, the text is
//! [scanned](strings) instead. So a word file can only ever save time, and [building](build) one is background work.
//!
//! What is found are *candidates*: every string that has the words, whichever commit added it, and perhaps others or some twice. The
//! caller tests their text, and the snapshot's quads say which of them are in the graph.

mod build;
mod segment;
mod sieve;
mod strings;
mod word_file;

use std::ops::ControlFlow::Continue;
use std::ops::RangeInclusive;
use std::sync::Arc;

pub use build::Indexing;
use fixedbitset::IntoOnes;
use hexad_model::{Id, Result, ShardId};
use hexad_text::{Search, Word};
use serde::{Deserialize, Serialize};
pub use sieve::Sieve;
use strings::{StringScan, string_of};
use word_file::WordFile;
pub(crate) use word_file::WordFileSlot;

use crate::Snapshot;
use crate::file::{id_of_term_key, keys_of_buckets};
use crate::piece::DictionaryPiece;

/// A step scans this many terms of a memtable.
const MEMTABLE_STEP_TERMS: usize = 256;
/// Without any word file, one term in this many is expected to match.
const GUESSED_RARITY: u64 = 1_000;

/// A search of one shard's dictionary, in short steps.
pub struct Candidates {
    snapshot: Snapshot,
    search: Search,
    /// What is left to do. The last comes first.
    parts: Vec<Part>,
}

enum Part {
    /// The memtable at this position, from one of its terms on.
    Memtable {
        index: usize,
        first: usize,
    },
    /// These term keys of a piece.
    Piece(Arc<DictionaryPiece>, RangeInclusive<u64>),
    Scan(Box<StringScan>),
    /// What a segment of a word file has given, of which these term keys are wanted.
    Found {
        file: Arc<WordFile>,
        segment: usize,
        numbers: IntoOnes,
        keys: RangeInclusive<u64>,
    },
}

/// What a search of one shard is likely to give, and to cost.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct SearchEstimate {
    pub candidates: u64,
    /// The terms that no word file covers.
    pub scanned_terms: u64,
}

impl Snapshot {
    pub fn candidates(&self, search: Search) -> Candidates {
        let mut parts =
            Vec::from_iter((0..self.0.memtable_count()).map(|index| Part::Memtable { index, first: 0 }));
        for run in &self.0.runs().dictionaries {
            let buckets = ShardId { start: run.first_bucket().max(self.shard().start), ..self.shard() };
            if buckets.start < buckets.end {
                let [keys, _] = keys_of_buckets(buckets);
                parts.extend(run.pieces.iter().map(|piece| Part::Piece(piece.clone(), keys.clone())));
            }
        }
        Candidates { snapshot: self.clone(), search, parts }
    }

    /// It searches the largest segment. Terms are placed by their hashes, so that is a fair sample.
    pub fn estimate_search(&self, words: &[Word]) -> SearchEstimate {
        let mut scanned_terms = self.0.memtables().map(|memtable| memtable.terms.len() as u64).sum();
        let mut files = Vec::new();
        for piece in self.0.runs().dictionary_pieces() {
            match piece.word_file.get() {
                Some(file) => files.push(file),
                None => scanned_terms += piece.terms.end().entries,
            }
        }
        let segments = || {
            let of = |file| (0..WordFile::segments(file).len()).map(move |index| (file, index));
            files.iter().map(Arc::as_ref).flat_map(of)
        };
        let size = |(file, index): &(&WordFile, usize)| u64::from(file.segments()[*index].numbers);
        let sampled = segments().max_by_key(size).and_then(|sample| {
            let found = sample.0.find(sample.1, words).ok()?.0.count_ones(..) as u64;
            Some(found * (segments().map(|it| size(&it)).sum::<u64>() + scanned_terms) / size(&sample))
        });
        SearchEstimate { candidates: sampled.unwrap_or(scanned_terms / GUESSED_RARITY), scanned_terms }
    }
}

impl Candidates {
    /// Adds to `ids`, until those are at most about `ids_max`. Returns about how many bytes it has worked through, or `None` at
    /// the end.
    pub fn step(&mut self, ids: &mut Vec<Id>, ids_max: usize) -> Result<Option<usize>> {
        let Some(part) = self.parts.pop() else { return Ok(None) };
        let (search, mut bytes) = (&mut self.search, 0);
        match part {
            Part::Memtable { index, first } => {
                let terms = &self.snapshot.0.memtable(index).0.terms;
                let end = terms.len().min(first + MEMTABLE_STEP_TERMS);
                for (id, term) in terms.in_order_of_arrival(first..end) {
                    bytes += term.encoded().len();
                    ids.extend(string_of(term).filter(|text| search.matches(text)).map(|_| id));
                }
                self.parts.extend((end < terms.len()).then_some(Part::Memtable { index, first: end }));
            }
            Part::Piece(piece, keys) => bytes = self.begin(piece, keys),
            Part::Scan(mut scan) => {
                let has_more = scan.next_block(|key, text| {
                    bytes += text.len();
                    ids.extend(search.matches(text).then(|| id_of_term_key(key)));
                    Continue(())
                })?;
                self.parts.extend(has_more.then_some(Part::Scan(scan)));
            }
            Part::Found { file, segment, mut numbers, keys } => {
                let (mut left, stretches) =
                    (ids_max.saturating_sub(ids.len()).max(1), &file.segments()[segment]);
                let taken = numbers.by_ref().take(left).inspect(|_| left -= 1);
                let found = taken.map(|number| stretches.key_of(number as u32));
                ids.extend(found.filter(|key| keys.contains(key)).map(id_of_term_key));
                if left == 0 {
                    self.parts.push(Part::Found { file, segment, numbers, keys });
                }
            }
        }
        Ok(Some(bytes))
    }

    /// Searches the first segment that may have some of the `keys`, or else begins to scan them all. Returns the bytes read.
    fn begin(&mut self, piece: Arc<DictionaryPiece>, keys: RangeInclusive<u64>) -> usize {
        if let Some(file) = piece.word_file.get() {
            let segment = file.segments().partition_point(|segment| segment.last_key < *keys.start());
            let Some(last_key) = file.segments().get(segment).map(|it| it.last_key) else { return 0 };
            match file.find(segment, self.search.words()) {
                Ok((numbers, bytes)) => {
                    if last_key < *keys.end() {
                        self.parts.push(Part::Piece(piece, last_key + 1..=*keys.end()));
                    }
                    self.parts.push(Part::Found { file, segment, numbers: numbers.into_ones(), keys });
                    return bytes;
                }
                Err(error) => piece.word_file.give_up(&file, &error),
            }
        }
        self.parts.push(Part::Scan(Box::new(StringScan::new(piece, keys))));
        0
    }

    /// About the memory that it holds between two steps.
    pub fn size_bytes(&self) -> usize {
        let bytes = |part: &Part| match part {
            Part::Scan(scan) => scan.size_bytes(),
            Part::Found { file, segment, .. } => file.segments()[*segment].numbers as usize / 8,
            Part::Memtable { .. } | Part::Piece(..) => 0,
        };
        size_of_val(&self.parts[..]) + self.parts.last().map_or(0, bytes)
    }
}
