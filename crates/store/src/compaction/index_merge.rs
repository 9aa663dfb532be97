//! Merging the runs or memtables of one ordering.

use std::sync::Arc;

use hexad_model::{Commit, Id, Result};

use crate::clears::{Clears, LastGraph};
use crate::codec::{BLOCK_ENTRIES_MAX, IndexBlock};
use crate::entry::Entry;
use crate::file::{RunWriter, Sink, Stream, Table};
use crate::run::{IndexRun, RunFilter};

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

/// Replaces `merged` with the next few entries of `inputs` in index order. False when none were left.
pub(crate) fn merge_next(inputs: &mut [impl Sorted], merged: &mut Vec<Entry>) -> Result<bool> {
    merged.clear();
    let mut pieces = Vec::with_capacity(inputs.len());
    for (index, input) in inputs.iter_mut().enumerate() {
        pieces.extend(Some((input.peek()?, index)).filter(|(piece, _)| !piece.is_empty()));
    }
    // By their first entries. There are few, and the oldest gives most, so a heap would be slower.
    pieces.sort_by(|(a, _), (b, _)| a[0].order(&b[0]));
    let mut taken = vec![0; pieces.iter().map(|(_, index)| index + 1).max().unwrap_or(0)];
    while let Some(&(piece, index)) = pieces.first()
        && merged.len() < BLOCK_ENTRIES_MAX
    {
        let fitting = piece[1..].iter().take(BLOCK_ENTRIES_MAX);
        let len = 1 + match pieces.get(1) {
            Some((runner_up, _)) => fitting.take_while(|entry| !runner_up[0].is_before(entry)).count(),
            None => fitting.len(),
        };
        merged.extend_from_slice(&piece[..len]);
        taken[index] += len;
        // The input's next piece may start before anything else.
        let Some(head) = piece.get(len) else { break };
        pieces[0].0 = &piece[len..];
        let mut place = 0;
        while pieces.get(place + 1).is_some_and(|(other, _)| other[0].is_before(head)) {
            pieces.swap(place, place + 1);
            place += 1;
        }
    }
    inputs.iter_mut().zip(taken).for_each(|(input, taken)| input.take(taken));
    Ok(!merged.is_empty())
}

/// Reads a table from end to end.
pub(super) struct EntryReader {
    blocks: Stream<IndexBlock>,
    columns: [Vec<Id>; 4],
    entries: Vec<Entry>,
    pub taken: usize,
}

impl EntryReader {
    pub fn new(blocks: Stream<IndexBlock>) -> Self {
        Self { blocks, columns: Default::default(), entries: Vec::new(), taken: 0 }
    }

    /// Whether the next [`EntryReader::peek`] reads another block.
    fn is_used_up(&self) -> bool {
        self.taken == self.entries.len()
    }

    #[inline]
    pub fn peek(&mut self, table: &Table<IndexBlock>, stamp: Option<u64>) -> Result<&[Entry]> {
        if self.is_used_up() {
            self.entries.clear();
            self.taken = 0;
            self.blocks.advance(table)?;
            if let Some((block, ())) = self.blocks.block(table)? {
                block.read_all(stamp, &mut self.columns, &mut self.entries);
            }
        }
        Ok(&self.entries[self.taken..])
    }
}

struct Input {
    run: Arc<IndexRun>,
    reader: EntryReader,
    /// Whether its keys have yet to be added to the output's filter.
    feeds_filter: bool,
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

/// Calls `visit` with the entries of one ordering's runs, in index order. Of those that one commit made for one quad,
/// only the one that a reader would go by is given.
pub(crate) fn for_each_entry(
    runs: &[Arc<IndexRun>],
    mut visit: impl FnMut(Entry) -> Result<()>,
) -> Result<()> {
    let input = |run: &Arc<IndexRun>| Input {
        run: run.clone(),
        reader: EntryReader::new(Stream::new()),
        feeds_filter: false,
    };
    let (mut inputs, mut merged, mut previous) = (Vec::from_iter(runs.iter().map(input)), Vec::new(), None);
    while merge_next(&mut inputs, &mut merged)? {
        for &entry in &merged {
            let version = Some((entry.columns, entry.commit()));
            if std::mem::replace(&mut previous, version) != version {
                visit(entry)?;
            }
        }
    }
    Ok(())
}

pub(crate) struct IndexMerge {
    inputs: Vec<Input>,
    writer: RunWriter<Sink>,
    filter: Option<RunFilter>,
    /// No snapshot can tell the commits up to here apart, so they all become this one, which takes no space.
    /// It is before the next run's first commit, so that runs stay in order of age.
    settled: Commit,
    clears: Clears,
    last_graph: LastGraph,
    has_oldest_run: bool,
    previous: Option<Entry>,
}

impl IndexMerge {
    /// `clears` are those up to the horizon.
    pub fn new(
        runs: &[Arc<IndexRun>],
        has_oldest_run: bool,
        settled: Commit,
        clears: Clears,
        sink: Sink,
        mut filter: Option<RunFilter>,
    ) -> Self {
        let mut inputs: Vec<_> = runs
            .iter()
            .map(|run| Input {
                run: run.clone(),
                reader: EntryReader::new(Stream::new()),
                feeds_filter: true,
            })
            .collect();
        // The oldest input has most of the keys, and its filter mostly has room for the rest.
        if let (Some(RunFilter { filter, .. }), Some(oldest)) = (&mut filter, runs[0].filter())
            && oldest.size_bytes() == filter.size_bytes()
        {
            (*filter, inputs[0].feeds_filter) = (oldest.clone(), false);
        }
        Self {
            inputs,
            writer: sink.into_run(runs[0].order),
            filter,
            settled,
            clears,
            last_graph: None,
            has_oldest_run,
            previous: None,
        }
    }

    /// True when done.
    pub fn step(&mut self, entries: usize) -> Result<bool> {
        let (mut merged, mut done) = (Vec::new(), 0);
        while done < entries {
            for input in
                self.inputs.iter_mut().filter(|input| input.feeds_filter && input.reader.is_used_up())
            {
                if let Some(RunFilter { filter, .. }) = &mut self.filter {
                    filter.add(input.run.order, input.peek()?);
                }
            }
            if !merge_next(&mut self.inputs, &mut merged)? {
                return Ok(true);
            }
            let last = merged.last().copied();
            let mut previous = self.previous.as_ref();
            for entry in &merged {
                let commit = entry.commit().max(self.settled);
                let is_superseded = previous.replace(entry).is_some_and(|newer| {
                    newer.is_of_same_quad(entry) && newer.commit().max(self.settled) == commit
                });
                let is_spent = !entry.is_insert() && commit == self.settled && self.has_oldest_run;
                if !is_superseded && !is_spent && !self.clears.hide(entry, &mut self.last_graph) {
                    self.writer.push_entry(Entry::new(entry.columns, commit, entry.is_insert()))?;
                }
            }
            (self.previous, done) = (last, done + merged.len());
        }
        Ok(false)
    }

    pub fn finish(self) -> Result<Option<RunFilter>> {
        self.writer.finish()?.finish().map(|()| self.filter)
    }
}
