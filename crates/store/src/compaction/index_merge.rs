//! Merging the runs or deltas of one ordering.

use std::sync::Arc;

use hexad_model::{Commit, Result};

use crate::clears::Clears;
use crate::codec::IndexBlock;
use crate::entry::Entry;
use crate::file::{RunWriter, Sink, Stream, Table};
use crate::run::IndexRun;

/// Entries in index order, a piece at a time.
pub(crate) trait Sorted {
    /// Empty only at the end.
    fn peek(&mut self) -> Result<&[Entry]>;
    fn take(&mut self, entries: usize);
}

impl Sorted for &[Entry] {
    fn peek(&mut self) -> Result<&[Entry]> {
        Ok(self)
    }

    fn take(&mut self, entries: usize) {
        *self = &self[entries..];
    }
}

/// Gives `emit` the next `limit` entries of `inputs` in index order. True when none are left.
pub(crate) fn merge_into(
    inputs: &mut [impl Sorted],
    mut limit: usize,
    mut emit: impl FnMut(Entry) -> Result<()>,
) -> Result<bool> {
    // The inputs that have entries left, by their first one. There are few, and the oldest gives most.
    let mut heads: Vec<(Entry, usize)> = Vec::new();
    for (index, input) in inputs.iter_mut().enumerate() {
        heads.extend(input.peek()?.first().map(|head| (*head, index)));
    }
    heads.sort_by(|a, b| a.0.order(&b.0));
    while limit > 0 && !heads.is_empty() {
        let (input, bound) = (&mut inputs[heads[0].1], heads.get(1).map(|(head, _)| *head));
        let mut taken = 0;
        for entry in input.peek()?.iter().take(limit) {
            if bound.is_some_and(|bound| entry.order(&bound).is_gt()) {
                break;
            }
            emit(*entry)?;
            taken += 1;
        }
        input.take(taken);
        limit -= taken;
        let Some(&head) = input.peek()?.first() else {
            heads.remove(0);
            continue;
        };
        heads[0].0 = head;
        let mut place = 0;
        while heads.get(place + 1).is_some_and(|(other, _)| other.order(&head).is_lt()) {
            heads.swap(place, place + 1);
            place += 1;
        }
    }
    Ok(heads.is_empty())
}

/// Reads a table from end to end.
pub(super) struct EntryReader {
    blocks: Stream<IndexBlock>,
    entries: Vec<Entry>,
    pub taken: usize,
}

impl EntryReader {
    pub fn new() -> Self {
        Self { blocks: Stream::new(), entries: Vec::new(), taken: 0 }
    }

    #[inline]
    pub fn peek(&mut self, table: &Table<IndexBlock>, stamp: Option<u64>) -> Result<&[Entry]> {
        if self.taken == self.entries.len() {
            self.entries.clear();
            self.taken = 0;
            self.blocks.advance(table)?;
            if let Some((block, ())) = self.blocks.block() {
                block.read(0, &[0; 3], block.whole(), stamp, &mut self.entries);
            }
        }
        Ok(&self.entries[self.taken..])
    }
}

struct Input {
    run: Arc<IndexRun>,
    reader: EntryReader,
}

impl Sorted for Input {
    #[inline]
    fn peek(&mut self) -> Result<&[Entry]> {
        self.reader.peek(&self.run.table, self.run.adopted_stamp())
    }

    fn take(&mut self, entries: usize) {
        self.reader.taken += entries;
    }
}

pub(crate) struct IndexMerge {
    inputs: Vec<Input>,
    writer: RunWriter<Sink>,
    /// No snapshot can tell the commits up to here apart, so they all become this one, which takes no space.
    /// It is never past the inputs' last commit, so that runs stay in order of age.
    settled: Commit,
    clears: Clears,
    has_oldest_run: bool,
    previous: Option<Entry>,
}

impl IndexMerge {
    /// `clears` are those up to `horizon`.
    pub fn new(
        runs: &[Arc<IndexRun>],
        has_oldest_run: bool,
        horizon: Commit,
        clears: Clears,
        sink: Sink,
    ) -> Self {
        Self {
            inputs: runs.iter().map(|run| Input { run: run.clone(), reader: EntryReader::new() }).collect(),
            writer: RunWriter::new(sink, runs[0].order),
            settled: runs.iter().map(|run| run.summary.last_commit).max().unwrap_or(0).min(horizon),
            clears,
            has_oldest_run,
            previous: None,
        }
    }

    /// True when done.
    pub fn step(&mut self, entries: usize) -> Result<bool> {
        merge_into(&mut self.inputs, entries, |stored| {
            let entry = Entry::new(stored.columns, stored.commit().max(self.settled), stored.is_insert());
            let previous = self.previous.replace(entry);
            let is_superseded =
                previous.is_some_and(|p| p.commit() == entry.commit() && p.columns == entry.columns);
            let is_spent = !entry.is_insert() && entry.commit() == self.settled && self.has_oldest_run;
            if is_superseded || is_spent || self.clears.hide(&stored) {
                return Ok(());
            }
            self.writer.push_entry(entry)
        })
    }

    pub fn finish(self) -> Result<()> {
        self.writer.finish()?.finish()
    }
}
