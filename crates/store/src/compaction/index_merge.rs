//! Merging the runs or memtables of one ordering.

use std::cell::RefCell;
use std::ops::Range;
use std::sync::Arc;

use hexad_model::{Commit, Id, Order, Result};
use hexad_runtime::prefetch;

use super::{IsUpper, Step};
use crate::clears::{Clears, LastGraph};
use crate::codec::{BLOCK_ENTRIES_MAX, IndexBlock};
use crate::entry::{Entry, is_less};
use crate::file::{RunWriter, Sink, Stream, Table};
use crate::filter::Filter;
use crate::run::{IndexRun, RunFilter};
use crate::tournament::Tournament;

/// A reader decodes only so many of a block's entries at a time, since a merge may have hundreds of readers.
const DECODED_ENTRIES: usize = 256;
/// More than an entry takes in a file.
const ENTRY_BYTES_MAX: u64 = 64;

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

/// Merges sorted inputs. After an error it must be dropped.
pub(crate) struct Merger<S> {
    inputs: Vec<S>,
    /// `None` until the first entries are asked for.
    tournament: Option<Tournament<5>>,
}

/// It sorts as [`Entry::order`] does.
#[inline(always)]
fn sort_key(&Entry { columns: [a, b, c, graph], stamp }: &Entry) -> [u64; 5] {
    [a, b, c, graph, !stamp]
}

#[inline(always)]
fn head_of(input: &mut impl Sorted) -> Result<[u64; 5]> {
    let entries = input.peek()?;
    // The buffers of hundreds of inputs do not fit the processor's caches.
    prefetch(entries.as_ptr().wrapping_add(2), 1);
    Ok(entries.first().map_or(Tournament::ENDED, sort_key))
}

impl<S: Sorted> Merger<S> {
    pub fn new(inputs: Vec<S>) -> Self {
        Self { inputs, tournament: None }
    }

    /// Replaces `merged` with the next few entries in index order. False when none were left.
    pub fn next(&mut self, merged: &mut Vec<Entry>) -> Result<bool> {
        self.next_noting(merged, |_, _| {})
    }

    /// As [`Self::next`], and tells `note` which input each stretch is from.
    fn next_noting(
        &mut self,
        merged: &mut Vec<Entry>,
        mut note: impl FnMut(usize, &[Entry]),
    ) -> Result<bool> {
        merged.clear();
        let tournament = match &mut self.tournament {
            Some(tournament) => tournament,
            none => none.insert(Tournament::new(self.inputs.iter_mut().map(head_of).collect::<Result<_>>()?)),
        };
        while merged.len() < BLOCK_ENTRIES_MAX
            && let Some((index, &[a, b, c, graph, stamp])) = tournament.winner()
        {
            let (input, entry) =
                (&mut self.inputs[index], Entry { columns: [a, b, c, graph], stamp: !stamp });
            merged.push(entry);
            note(index, &[entry]);
            input.take(1);
            // An input that wins twice mostly has a whole stretch, for which one comparison each will do.
            if tournament.advance(head_of(input)?) {
                let (runner_up, entries) = (tournament.runner_up(), input.peek()?);
                let fitting = entries.iter().take(BLOCK_ENTRIES_MAX);
                let len = fitting.take_while(|entry| !is_less(&runner_up, &sort_key(entry))).count();
                merged.extend_from_slice(&entries[..len]);
                note(index, &entries[..len]);
                input.take(len);
                tournament.advance(head_of(input)?);
            }
        }
        Ok(!merged.is_empty())
    }
}

/// Reads a table from end to end.
pub(super) struct EntryReader {
    blocks: Stream<IndexBlock>,
    /// The entries of the block that are not yet decoded.
    undecoded: Range<usize>,
    entries: Vec<Entry>,
    pub taken: usize,
}

impl EntryReader {
    pub fn new(blocks: Stream<IndexBlock>) -> Self {
        Self { blocks, undecoded: 0..0, entries: Vec::new(), taken: 0 }
    }

    /// Whether the next [`EntryReader::peek`] decodes further entries.
    #[inline(always)]
    fn is_used_up(&self) -> bool {
        self.taken == self.entries.len()
    }

    #[inline]
    pub fn peek(&mut self, table: &Table<IndexBlock>, stamp: Option<u64>) -> Result<&[Entry]> {
        if self.is_used_up() {
            self.decode(table, stamp)?;
        }
        Ok(&self.entries[self.taken..])
    }

    fn decode(&mut self, table: &Table<IndexBlock>, stamp: Option<u64>) -> Result<()> {
        thread_local! {
            static COLUMNS: RefCell<[Vec<Id>; 4]> = RefCell::default();
        }
        self.entries.clear();
        self.taken = 0;
        if self.undecoded.is_empty() {
            self.blocks.advance(table)?;
            self.undecoded = 0..self.blocks.block(table)?.map_or(0, |(block, ())| block.len());
        }
        if let Some((block, ())) = self.blocks.block(table)? {
            let next = self.undecoded.start..self.undecoded.end.min(self.undecoded.start + DECODED_ENTRIES);
            self.undecoded.start = next.end;
            COLUMNS.with_borrow_mut(|columns| block.read_some(next, stamp, columns, &mut self.entries));
        }
        Ok(())
    }
}

/// Reads a run from its floor on.
pub(crate) struct Input {
    run: Arc<IndexRun>,
    /// The position of the piece that `reader` is in.
    piece: usize,
    reader: EntryReader,
}

impl Input {
    pub fn new(run: &Arc<IndexRun>) -> Self {
        let reader = EntryReader::new(Stream::starting_at(run.floor.unwrap_or_default()));
        Self { run: run.clone(), piece: 0, reader }
    }

    fn next_block(&mut self) -> Result<()> {
        while let Some(piece) = self.run.pieces.get(self.piece) {
            let entries = self.reader.peek(&piece.table, piece.adopted_stamp())?;
            if entries.is_empty() {
                (self.piece, self.reader.blocks) = (self.piece + 1, Stream::new());
                continue;
            }
            self.reader.taken = entries.partition_point(|entry| Some(entry.key()) < self.run.floor);
            if !self.reader.is_used_up() {
                break;
            }
        }
        Ok(())
    }
}

impl Sorted for Input {
    #[inline(always)]
    fn peek(&mut self) -> Result<&[Entry]> {
        if self.reader.is_used_up() {
            self.next_block()?;
        }
        Ok(&self.reader.entries[self.reader.taken..])
    }

    #[inline(always)]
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
        (Merger::new(runs.iter().map(Input::new).collect()), Vec::new(), None);
    while inputs.next(&mut merged)? {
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

/// Whether each of `entries` inserts another quad than the one before it, as those of bulk loads mostly do.
fn is_plain(previous: Option<&Entry>, entries: &[Entry]) -> bool {
    // With comparisons, the compiler would make branches that cannot be predicted.
    let difference =
        |pair: &[Entry]| (0..4).fold(0, |bits, it| bits | (pair[0].columns[it] ^ pair[1].columns[it]));
    let (least_difference, stamps) = (entries.windows(2))
        .fold((u64::MAX, entries[0].stamp), |(least, stamps), pair| {
            (least.min(difference(pair)), stamps & pair[1].stamp)
        });
    least_difference != 0
        && stamps & 1 == 1
        && previous.is_none_or(|previous| !previous.is_of_same_quad(&entries[0]))
}

/// Writes one piece of a merge's output, or one of each of two outputs.
pub(crate) struct IndexMerge {
    order: Order,
    inputs: Merger<Input>,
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
            inputs: Merger::new(runs.iter().map(Input::new).collect()),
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
        let (mut merged, mut younger, mut done) = (Vec::new(), Vec::new(), 0);
        while done < entries {
            match &mut self.filter {
                Some(GrowingFilter { filter, has_oldest_input: true }) => {
                    younger.clear();
                    self.inputs.next_noting(&mut merged, |input, stretch| {
                        if input > 0 {
                            younger.extend_from_slice(stretch);
                        }
                    })?;
                    filter.filter.add(order, &younger);
                }
                filter => {
                    self.inputs.next(&mut merged)?;
                    filter.iter_mut().for_each(|growing| growing.filter.filter.add(order, &merged));
                }
            }
            if merged.is_empty() {
                return Ok(Step::Ended { floor: None });
            }
            let last = merged.last().copied();
            if is_plain(self.previous.as_ref(), &merged) && self.keeps_plain_entries(&merged) {
                merged.iter_mut().for_each(|it| it.stamp = it.stamp.max(settled << 1 | 1));
                self.writers[0].push_entries(&merged)?;
                (self.previous, done) = (last, done + merged.len());
                continue;
            }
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

    /// Whether [plain](is_plain) `entries` all go to the first writer, and within this piece.
    fn keeps_plain_entries(&self, entries: &[Entry]) -> bool {
        let Garbage { clears, tagged, .. } = &self.garbage;
        let bytes_max =
            self.writers[0].size_bytes() + (entries.len() + BLOCK_ENTRIES_MAX) as u64 * ENTRY_BYTES_MAX;
        clears.latest() == 0 && tagged.is_empty() && self.is_upper.is_none() && bytes_max < self.piece_bytes
    }

    pub fn finish(self) -> Result<Option<GrowingFilter>> {
        self.writers.into_iter().try_for_each(|writer| writer.finish()?.finish()).map(|()| self.filter)
    }
}
