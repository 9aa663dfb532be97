//! Merging dictionary runs, a bucket at a time: first its terms, then its hashes. Only a [purge](crate::purge) removes terms.
//!
//! A merge can also cut a dictionary back to an earlier commit. The hashes do not say which of them are of later terms, so it
//! remembers the bucket's ids that it has left out.

use std::io::Write;
use std::ops::Range;
use std::sync::Arc;

use hexad_model::{Bucket, Commit, Id, Result, ShardId};

use super::Step;
use super::index_merge::EntryReader;
use crate::codec::{TermBlock, Text};
use crate::copy::HighestIds;
use crate::entry::Key;
use crate::file::{
    DictionaryWriter, Sink, Stream, bucket_of_hash_key, bucket_of_term_key, id_of_hash_entry, id_of_term_key,
    keys_of_buckets, term_key,
};
use crate::piece::DictionaryPiece;
use crate::run::DictionaryRun;
use crate::tournament::Tournament;

/// A hash key leaves so many bits free, for the position of its input.
const INPUT_BITS: u32 = 20;

/// Reads one piece.
struct Input {
    piece: Arc<DictionaryPiece>,
    terms: Stream<TermBlock>,
    /// The terms of the block that are still to be merged, and the key of the first.
    left: Range<usize>,
    key: Option<u64>,
    hashes: EntryReader,
}

impl Input {
    /// Stands at the first term that `run` has in `buckets` or after them, if it has any.
    fn open(run: &DictionaryRun, buckets: ShardId) -> Result<Option<Self>> {
        let buckets = ShardId { start: buckets.start.max(run.first_bucket()), ..buckets };
        let piece = run.pieces.iter().find(|piece| piece.last_bucket >= buckets.start);
        // Pages of other buckets may be damaged, so none is read that need not be.
        let is_needed = |piece: &&Arc<DictionaryPiece>| {
            buckets.start < buckets.end && piece.file.name.buckets_in(ShardId::ALL).overlaps(buckets)
        };
        let Some(piece) = piece.filter(is_needed) else { return Ok(None) };
        let [term_keys, hash_keys] = keys_of_buckets(buckets);
        let mut input = Self {
            piece: piece.clone(),
            terms: Stream::within(term_keys),
            left: 0..0,
            key: None,
            hashes: EntryReader::new(Stream::within(hash_keys)),
        };
        input.next_term()?;
        while input.key.is_some_and(|key| bucket_of_term_key(key) < buckets.start) {
            input.next_term()?;
        }
        while input.next_hash()?.is_some_and(|[hash, ..]| bucket_of_hash_key(hash) < buckets.start) {
            input.hashes.taken += 1;
        }
        Ok(Some(input))
    }

    #[inline]
    fn next_hash(&mut self) -> Result<Option<Key>> {
        Ok(self.hashes.peek(&self.piece.hashes, Some(0))?.first().map(|entry| entry.key()))
    }

    fn next_term(&mut self) -> Result<()> {
        let table = &self.piece.terms;
        self.left.start += 1;
        if self.left.is_empty() {
            self.terms.advance(table)?;
            // It may be long, so it is read only when its turn has come.
            if let Some(&[key, ..]) = self.terms.lone_key() {
                (self.left, self.key) = (0..1, Some(key));
                return Ok(());
            }
            self.left = 0..self.terms.block(table)?.map_or(0, |(block, _)| block.len());
        }
        self.key = self.terms.block(table)?.map(|(block, _)| block.key(self.left.start));
        Ok(())
    }
}

/// Whether any of `runs` has a term in `buckets`.
pub(crate) fn has_terms(runs: &[Arc<DictionaryRun>], buckets: ShardId) -> Result<bool> {
    for run in runs {
        let first = Input::open(run, buckets)?.and_then(|input| input.key);
        if first.is_some_and(|key| bucket_of_term_key(key) < buckets.end) {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Writes one piece of a merge's output.
pub(crate) struct DictionaryMerge<W = Sink> {
    /// Oldest first, each with the piece that it is in.
    inputs: Vec<(Arc<DictionaryRun>, Input)>,
    /// Terms of other buckets are left out, which is how a shard's dictionary is split. Their pages are not read.
    buckets: ShardId,
    /// Terms of later commits are left out too.
    through: Commit,
    /// The one that is being merged.
    bucket: Bucket,
    /// The keys of terms that are left out whatever their commits, in order.
    erased_keys: Vec<u64>,
    /// The keys of its terms that have been left out, in order.
    later_keys: Vec<u64>,
    /// Set if the piece is for a bulk load, whose commit is not known yet.
    loaded_ids: Option<HighestIds>,
    writer: DictionaryWriter<W>,
    piece_bytes: u64,
    text: Text,
}

impl DictionaryMerge {
    /// Of the terms that `buckets` had at the commit `through`.
    pub fn new(
        runs: &[Arc<DictionaryRun>],
        buckets: ShardId,
        through: Commit,
        sink: Sink,
        piece_bytes: u64,
    ) -> Result<Self> {
        Self::with_writer(runs, buckets, through, sink.into_dictionary(), piece_bytes)
    }

    pub fn finish(self) -> Result<()> {
        self.writer.finish()?.finish()
    }
}

impl<W: Write> DictionaryMerge<W> {
    /// Writes the terms of the first of `buckets` as one file of a bulk load, and notes their ids. Returns the buckets
    /// that are left for further files.
    pub fn write_for_load(
        runs: &[Arc<DictionaryRun>],
        buckets: ShardId,
        writer: DictionaryWriter<W>,
        piece_bytes: u64,
        highest_ids: &mut Vec<Id>,
    ) -> Result<(W, ShardId)> {
        let mut merge = Self::with_writer(runs, buckets, Commit::MAX, writer, piece_bytes)?;
        merge.loaded_ids = Some(HighestIds::default());
        while let Step::Unfinished = merge.step(usize::MAX)? {}
        highest_ids.extend(merge.loaded_ids.into_iter().flat_map(HighestIds::into_vec));
        Ok((merge.writer.finish()?, ShardId { start: merge.buckets.end, ..buckets }))
    }

    fn with_writer(
        runs: &[Arc<DictionaryRun>],
        buckets: ShardId,
        through: Commit,
        writer: DictionaryWriter<W>,
        piece_bytes: u64,
    ) -> Result<Self> {
        let merge = Self {
            inputs: Vec::new(),
            buckets,
            through,
            bucket: buckets.start,
            erased_keys: Vec::new(),
            later_keys: Vec::new(),
            loaded_ids: None,
            writer,
            piece_bytes,
            text: Text::default(),
        };
        merge.go_on(runs, buckets)
    }

    /// Has it leave out the terms with these sorted keys.
    pub fn without(self, erased_keys: Vec<u64>) -> Self {
        Self { erased_keys, ..self }
    }

    /// Has the same piece go on with the next `buckets`, from other `runs`.
    pub fn go_on(mut self, runs: &[Arc<DictionaryRun>], buckets: ShardId) -> Result<Self> {
        self.inputs.clear();
        for run in runs {
            self.inputs.extend(Input::open(run, buckets)?.map(|input| (run.clone(), input)));
        }
        (self.bucket, self.buckets.end) = (buckets.start, buckets.end);
        Ok(self)
    }

    pub fn step(&mut self, mut terms: usize) -> Result<Step> {
        loop {
            self.merge_terms(&mut terms)?;
            self.merge_hashes(&mut terms)?;
            if terms == 0 {
                return Ok(Step::Unfinished);
            }
            terms -= 1;
            self.leave_ended_pieces()?;
            let least = self.inputs.iter().filter_map(|(_, input)| input.key).min();
            let next = least.map(bucket_of_term_key).filter(|&next| next < self.buckets.end);
            let Some(next) = next else { return Ok(Step::Ended { floor: None }) };
            if self.writer.size_bytes() >= self.piece_bytes {
                let [term_keys, _] = keys_of_buckets(ShardId { start: next, ..self.buckets });
                self.buckets.end = next;
                return Ok(Step::Ended { floor: Some([*term_keys.start(), 0, 0]) });
            }
            self.bucket = next;
            self.later_keys.clear();
        }
    }

    /// The buckets that the piece stands for, once it has ended. `None` if runs are not cut.
    pub fn buckets(&self) -> Option<ShardId> {
        // A node can copy a merge that is half done before it hears that the format allows such.
        let is_cut = self.piece_bytes < u64::MAX || self.inputs.iter().any(|(run, _)| run.first_bucket() > 0);
        is_cut.then_some(self.buckets)
    }

    /// Moves the inputs whose pieces end with the current bucket on to their next.
    fn leave_ended_pieces(&mut self) -> Result<()> {
        let rest = ShardId { start: self.bucket + 1, ..self.buckets };
        for (run, input) in self.inputs.iter_mut().filter(|(_, it)| it.piece.last_bucket == self.bucket) {
            if let Some(next) = Input::open(run, rest)? {
                *input = next;
            }
        }
        Ok(())
    }

    /// Merges the bucket's terms until none are `left`. Of those with one key, the oldest counts.
    fn merge_terms(&mut self, left: &mut usize) -> Result<()> {
        let head =
            |index: usize, input: &Input| input.key.map_or(Tournament::ENDED, |key| [key, index as u64]);
        let heads = self.inputs.iter().enumerate().map(|(index, (_, input))| head(index, input));
        let (mut tournament, mut previous) = (Tournament::new(heads.collect()), None);
        while let Some((index, &[key, _])) = tournament.winner()
            && bucket_of_term_key(key) <= self.bucket
        {
            let input = &mut self.inputs[index].1;
            if previous.replace(key) != Some(key) {
                let Some(fewer) = left.checked_sub(1) else { break };
                *left = fewer;
                let (block, symbols) = input.terms.block(&input.piece.terms)?.expect("it has the key");
                let mut arrival = input.piece.arrival(block, input.left.start);
                if arrival.commit > self.through || self.erased_keys.binary_search(&key).is_ok() {
                    self.later_keys.push(key);
                } else {
                    if let Some(ids) = &mut self.loaded_ids {
                        ids.note(id_of_term_key(key));
                        arrival.commit = 0;
                    }
                    self.text.clear();
                    block.read(block.locate(input.left.start), symbols, &mut self.text)?;
                    self.writer.push_term(arrival, self.text.as_str()?)?;
                }
            }
            input.next_term()?;
            tournament.advance(head(index, input));
        }
        Ok(())
    }

    /// The same for its hashes. Entries with equal hashes keep their order of age.
    fn merge_hashes(&mut self, left: &mut usize) -> Result<()> {
        let head = |index: usize, input: &mut Input| {
            Ok(input.next_hash()?.map_or(Tournament::ENDED, |[hash, ..]| [hash << INPUT_BITS | index as u64]))
        };
        let heads = self.inputs.iter_mut().enumerate().map(|(index, (_, input))| head(index, input));
        let mut tournament = Tournament::new(heads.collect::<Result<_>>()?);
        while *left > 0
            && let Some((index, &[key])) = tournament.winner()
            && bucket_of_hash_key(key >> INPUT_BITS) <= self.bucket
        {
            let input = &mut self.inputs[index].1;
            let entry = input.next_hash()?.expect("it has the hash");
            input.hashes.taken += 1;
            if self.later_keys.binary_search(&term_key(id_of_hash_entry(&entry))).is_err() {
                self.writer.push_hash(entry)?;
            }
            tournament.advance(head(index, input)?);
            *left -= 1;
        }
        Ok(())
    }
}
