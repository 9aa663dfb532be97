//! Merging the runs or memtables of one ordering.

use std::sync::Arc;

use hexad_model::{Commit, Id, Order, Result};

use super::{IsUpper, Step};
use crate::clears::{Clears, LastGraph};
use crate::codec::{BLOCK_ENTRIES_MAX, IndexBlock};
use crate::entry::Entry;
use crate::file::{RunWriter, Sink, Stream, Table};
use crate::filter::Filter;
use crate::run::{IndexRun, RunFilter};

/// Entries in index order, some at a time.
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

impl Sorted for Box<dyn Sorted + '_> {
    fn peek(&mut self) -> Result<&[Entry]> {
        (**self).peek()
    }

    fn take(&mut self, entries: usize) {
        (**self).take(entries);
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

/// Reads a run from its floor on.
pub(crate) struct Input {
    run: Arc<IndexRun>,
    /// The position of the piece that `reader` is in.
    piece: usize,
    reader: EntryReader,
    /// Whether its keys have yet to be added to the output's filter.
    feeds_filter: bool,
}

impl Input {
    pub fn new(run: &Arc<IndexRun>) -> Self {
        let reader = EntryReader::new(Stream::starting_at(run.floor.unwrap_or_default()));
        Self { run: run.clone(), piece: 0, reader, feeds_filter: true }
    }

    fn next_block(&mut self) -> Result<()> {
        while let Some(piece) = self.run.pieces.get(self.piece) {
            let entries = self.reader.peek(&piece.table, piece.adopted_stamp())?;
            if !entries.is_empty() {
                self.reader.taken = entries.partition_point(|entry| Some(entry.key()) < self.run.floor);
                assert!(!self.reader.is_used_up(), "the stream passes over the blocks below the floor");
                break;
            }
            (self.piece, self.reader.blocks) = (self.piece + 1, Stream::new());
        }
        Ok(())
    }
}

impl Sorted for Input {
    #[inline]
    fn peek(&mut self) -> Result<&[Entry]> {
        if self.reader.is_used_up() {
            self.next_block()?;
        }
        Ok(&self.reader.entries[self.reader.taken..])
    }

    fn take(&mut self, entries: usize) {
        self.reader.taken += entries;
    }
}

/// Calls `visit` with all entries of `run`, some at a time, until that returns false.
pub(crate) fn for_each_batch(
    run: &Arc<IndexRun>,
    mut visit: impl FnMut(&[Entry]) -> Result<bool>,
) -> Result<()> {
    let mut input = Input::new(run);
    while let entries @ [_, ..] = input.peek()?
        && visit(entries)?
    {
        input.reader.taken = input.reader.entries.len();
    }
    Ok(())
}

/// Calls `visit` with the entries of one ordering's runs, in index order. Of those that one commit made for one quad,
/// only the one that a reader would go by is given.
pub(crate) fn for_each_entry(
    runs: &[Arc<IndexRun>],
    mut visit: impl FnMut(Entry) -> Result<()>,
) -> Result<()> {
    let (mut inputs, mut merged, mut previous) =
        (Vec::from_iter(runs.iter().map(Input::new)), Vec::new(), None);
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

/// What a merge may drop. By default that is nothing.
#[derive(Default)]
pub(crate) struct Garbage {
    /// No snapshot can tell the commits up to here apart, so they all become this one or the next tag's, which takes no space.
    /// It is before the first commit of all later runs, so that runs stay in order of age.
    pub settled: Commit,
    /// Those that all snapshots but the tagged ones see.
    pub clears: Clears,
    /// The earlier snapshots, oldest first, each with the clears that it sees.
    pub tagged: Vec<(Commit, Clears)>,
    /// Whether no older run has any of the inputs' keys, so that settled tombstones hide nothing.
    pub has_oldest_run: bool,
}

/// The Bloom filter of a merge's output, which is handed from one piece to the next.
pub(crate) struct GrowingFilter {
    pub filter: RunFilter,
    has_oldest_input: bool,
}

impl GrowingFilter {
    pub fn new(mut filter: RunFilter, oldest_input: &IndexRun) -> Self {
        // The oldest input has most of the keys, and its filter mostly has room for the rest.
        let shape = |filter: &Filter| (filter.keys(), filter.size_bytes());
        let oldest = oldest_input.filter().filter(|it| shape(it) == shape(&filter.filter));
        if let Some(oldest) = oldest {
            filter.filter = oldest.clone();
        }
        Self { filter, has_oldest_input: oldest.is_some() }
    }

    /// To be called once the oldest input is used up, and another has become the first.
    pub fn note_oldest_input_ended(&mut self) {
        self.has_oldest_input = false;
    }
}

/// Writes one piece of a merge's output, or one of each of two outputs.
pub(crate) struct IndexMerge {
    order: Order,
    inputs: Vec<Input>,
    writers: Vec<RunWriter<Sink>>,
    /// Chooses the second writer.
    is_upper: Option<IsUpper>,
    piece_bytes: u64,
    is_full: bool,
    filter: Option<GrowingFilter>,
    garbage: Garbage,
    /// For each tagged snapshot, and then for the others.
    last_graphs: Vec<LastGraph>,
    previous: Option<Entry>,
    /// A settled tombstone, which is written only if an older version of its quad is.
    tombstone: Option<Entry>,
}

impl IndexMerge {
    pub fn new(runs: &[Arc<IndexRun>], garbage: Garbage, sink: Sink, piece_bytes: u64) -> Self {
        Self {
            order: runs[0].order,
            inputs: runs.iter().map(Input::new).collect(),
            writers: vec![sink.into_run(runs[0].order)],
            is_upper: None,
            piece_bytes,
            is_full: false,
            filter: None,
            last_graphs: vec![None; garbage.tagged.len() + 1],
            garbage,
            previous: None,
            tombstone: None,
        }
    }

    /// Has the inputs' keys added to `filter`.
    pub fn feed(&mut self, filter: GrowingFilter) {
        self.inputs[0].feeds_filter = !filter.has_oldest_input;
        self.filter = Some(filter);
    }

    /// Has the quads for which `is_upper` holds written to `sink` instead.
    pub fn divert(&mut self, is_upper: IsUpper, sink: Sink) {
        self.writers.push(sink.into_run(self.order));
        self.is_upper = Some(is_upper);
    }

    pub fn step(&mut self, entries: usize) -> Result<Step> {
        let (&Garbage { settled, has_oldest_run, ref clears, ref tagged }, order) =
            (&self.garbage, self.order);
        let next_tag = |entry: &Entry| tagged.partition_point(|(tag, _)| *tag < entry.commit());
        let rounded = |entry: &Entry, next_tag: usize| {
            entry.commit().max(tagged.get(next_tag).map_or(settled, |(tag, _)| settled.min(*tag)))
        };
        let (mut merged, mut done) = (Vec::new(), 0);
        while done < entries {
            if let Some(growing) = &mut self.filter {
                for input in self.inputs.iter_mut().filter(|it| it.feeds_filter && it.reader.is_used_up()) {
                    growing.filter.filter.add(order, input.peek()?);
                }
            }
            if !merge_next(&mut self.inputs, &mut merged)? {
                return Ok(Step::Ended { floor: None });
            }
            let last = merged.last().copied();
            let mut previous = self.previous.as_ref();
            for entry in &merged {
                if self.is_full && previous.is_some_and(|previous| previous.key() != entry.key()) {
                    return Ok(Step::Ended { floor: Some(entry.key()) });
                }
                let tag = next_tag(entry);
                let commit = rounded(entry, tag);
                let is_superseded = previous.replace(entry).is_some_and(|newer| {
                    newer.is_of_same_quad(entry) && rounded(newer, next_tag(newer)) == commit
                });
                // What the first snapshot with this entry does not see, no later one does.
                let clears = tagged.get(tag).map_or(clears, |(_, clears)| clears);
                if is_superseded || clears.hide(entry, &mut self.last_graphs[tag]) {
                    continue;
                }
                let entry = Entry::new(entry.columns, commit, entry.is_insert());
                if !entry.is_insert() && commit <= settled && has_oldest_run {
                    self.tombstone = Some(entry);
                    continue;
                }
                let is_upper = |test: &IsUpper| test(order.side(), order.quad(entry.columns.map(Id)));
                let writer = &mut self.writers[usize::from(self.is_upper.as_ref().is_some_and(is_upper))];
                if let Some(tombstone) = self.tombstone.take().filter(|it| it.is_of_same_quad(&entry)) {
                    writer.push_entry(tombstone)?;
                }
                writer.push_entry(entry)?;
                self.is_full |= writer.size_bytes() >= self.piece_bytes;
            }
            (self.previous, done) = (last, done + merged.len());
        }
        Ok(Step::Unfinished)
    }

    pub fn finish(self) -> Result<Option<GrowingFilter>> {
        self.writers.into_iter().try_for_each(|writer| writer.finish()?.finish()).map(|()| self.filter)
    }
}
