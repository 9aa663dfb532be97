//! Merging dictionary runs: first the terms, then the hashes. Terms are never removed.
//!
//! A merge can also cut a dictionary back to an earlier commit. The hashes do not say which of them are of later terms, so it then
//! goes a bucket at a time, and remembers the ids that it has left out.

use std::ops::Range;
use std::sync::Arc;

use hexad_model::{Bucket, Commit, Id, Result, ShardId};

use super::index_merge::EntryReader;
use crate::codec::{TermBlock, Text};
use crate::entry::Key;
use crate::file::{
    DictionaryWriter, Sink, Stream, bucket_of_hash_key, bucket_of_term_key, id_of_hash_entry, id_of_term_key,
    keys_of_buckets, term_key,
};
use crate::run::DictionaryRun;

struct Input {
    run: Arc<DictionaryRun>,
    terms: Stream<TermBlock>,
    /// The terms of the block that are still to be merged, and the key of the first.
    left: Range<usize>,
    key: Option<u64>,
    hashes: EntryReader,
}

impl Input {
    fn next_term(&mut self) -> Result<()> {
        let table = &self.run.terms;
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

/// Calls `visit` with the id of every term of `run`.
pub(crate) fn for_each_id(run: &DictionaryRun, mut visit: impl FnMut(Id)) -> Result<()> {
    let mut terms = Stream::<TermBlock>::new();
    while terms.advance(&run.terms)?
        && let Some((block, _)) = terms.block(&run.terms)?
    {
        (0..block.len()).for_each(|index| visit(id_of_term_key(block.key(index))));
    }
    Ok(())
}

pub(crate) struct DictionaryMerge {
    /// Oldest first.
    inputs: Vec<Input>,
    /// Terms of other buckets are left out, which is how a shard's dictionary is split. Their pages are not read.
    shard: ShardId,
    /// Terms of later commits are left out too.
    through: Commit,
    /// The hashes up to this bucket are merged before any term beyond it.
    bucket: Bucket,
    /// The keys of its terms that are of later commits, in order.
    later_keys: Vec<u64>,
    writer: DictionaryWriter<Sink>,
    text: Text,
}

impl DictionaryMerge {
    pub fn new(runs: &[Arc<DictionaryRun>], shard: ShardId, sink: Sink) -> Result<Self> {
        Self::onto(sink.into_dictionary(), runs, shard, Commit::MAX)
    }

    /// Adds the terms that `shard` had at the commit `through` to `writer`, which has only those of earlier buckets.
    pub fn append(
        writer: DictionaryWriter<Sink>,
        runs: &[Arc<DictionaryRun>],
        shard: ShardId,
        through: Commit,
    ) -> Result<DictionaryWriter<Sink>> {
        let mut merge = Self::onto(writer, runs, shard, through)?;
        merge.step(usize::MAX)?;
        Ok(merge.writer)
    }

    fn onto(
        writer: DictionaryWriter<Sink>,
        runs: &[Arc<DictionaryRun>],
        shard: ShardId,
        through: Commit,
    ) -> Result<Self> {
        let open = |run: &Arc<DictionaryRun>| {
            let [term_keys, hash_keys] = keys_of_buckets(shard);
            let mut input = Input {
                run: run.clone(),
                terms: Stream::within(term_keys),
                left: 0..0,
                key: None,
                hashes: EntryReader::new(Stream::within(hash_keys)),
            };
            input.next_term().map(|()| input)
        };
        let inputs = runs.iter().map(open).collect::<Result<_>>()?;
        let has_later_terms = runs.iter().any(|run| run.inventory().last_commit() > through);
        let bucket = if has_later_terms { shard.start } else { shard.end - 1 };
        Ok(Self { inputs, shard, through, bucket, later_keys: Vec::new(), writer, text: Text::default() })
    }

    /// True when done.
    pub fn step(&mut self, terms: usize) -> Result<bool> {
        for _ in 0..terms {
            if !self.merge_term()? && !self.merge_hash()? {
                if self.bucket + 1 == self.shard.end {
                    return Ok(true);
                }
                self.bucket += 1;
                self.later_keys.clear();
            }
        }
        Ok(false)
    }

    fn merge_term(&mut self) -> Result<bool> {
        let least = self.inputs.iter().filter_map(|input| input.key).min();
        let Some(key) = least.filter(|&key| bucket_of_term_key(key) <= self.bucket) else { return Ok(false) };
        let mut is_wanted = self.shard.contains(bucket_of_term_key(key));
        for input in self.inputs.iter_mut().filter(|input| input.key == Some(key)) {
            if std::mem::take(&mut is_wanted)
                && let Some((block, symbols)) = input.terms.block(&input.run.terms)?
            {
                let arrival = input.run.arrival(block, input.left.start);
                if arrival.commit > self.through {
                    self.later_keys.push(key);
                } else {
                    self.text.clear();
                    block.read(block.locate(input.left.start), symbols, &mut self.text)?;
                    self.writer.push_term(arrival, self.text.as_str()?)?;
                }
            }
            input.next_term()?;
        }
        Ok(true)
    }

    /// Entries with equal hashes keep their order of age.
    fn merge_hash(&mut self) -> Result<bool> {
        let mut least: Option<(Key, usize)> = None;
        for (index, input) in self.inputs.iter_mut().enumerate() {
            if let Some(head) = input.hashes.peek(&input.run.hashes, Some(0))?.first()
                && least.is_none_or(|(entry, _)| head.columns[0] < entry[0])
            {
                least = Some((head.key(), index));
            }
        }
        let Some((entry, index)) = least.filter(|(entry, _)| bucket_of_hash_key(entry[0]) <= self.bucket)
        else {
            return Ok(false);
        };
        self.inputs[index].hashes.taken += 1;
        let is_later = self.later_keys.binary_search(&term_key(id_of_hash_entry(&entry))).is_ok();
        if self.shard.contains(bucket_of_hash_key(entry[0])) && !is_later {
            self.writer.push_hash(entry)?;
        }
        Ok(true)
    }

    pub fn finish(self) -> Result<()> {
        self.writer.finish()?.finish()
    }
}
