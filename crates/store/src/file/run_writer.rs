//! Writing one ordering's run from sorted entries.

use std::collections::BTreeMap;
use std::io::Write;

use hexad_model::{Error, Format, Id, Order, Result};

use super::extras::{EXTRAS_SINCE, ExtrasWriter};
use super::table_writer::{EntryWriter, Output};
use super::{Root, Summary};
use crate::codec::BLOCK_ENTRIES_MAX;
use crate::entry::Entry;

pub(super) const LISTED_GRAPHS_MAX: usize = 1024;
const HEAVY_OBJECTS_MAX: usize = 1024;

/// Streams a run file to `sink`. Its memory is a block, the root, and up to 2 MiB of named graphs' subjects.
pub struct RunWriter<W> {
    order: Order,
    output: Output<W>,
    entries: EntryWriter,
    summary: Summary,
    extras: ExtrasWriter,
    /// The end of the last block.
    previous: Option<Entry>,
    /// In OPS, the inserts so far that share its first column.
    first_entries: u64,
    graphs: BTreeMap<Id, u64>,
    /// An object with no more entries than this cannot be among the heaviest.
    heavy_floor: u64,
}

/// What one pass tells of a block's entries, each compared with the one before it.
struct Survey {
    is_sorted: bool,
    /// Zero if some entry is of the same triple.
    least_difference: u64,
    /// Zero if all are of the same graph.
    graph_differences: u64,
    new_firsts: u64,
    inserts: u64,
    least_stamp: u64,
    greatest_stamp: u64,
}

impl Survey {
    /// It has no branch on the entries, which would often be mispredicted.
    fn of<'a>(previous: Option<&'a Entry>, mut entries: &'a [Entry]) -> Self {
        let mut survey = Self {
            is_sorted: true,
            least_difference: u64::MAX,
            graph_differences: 0,
            new_firsts: 0,
            inserts: 0,
            least_stamp: u64::MAX,
            greatest_stamp: 0,
        };
        let first_of_run = if previous.is_none() { entries.split_off_first() } else { None };
        if let Some(first) = first_of_run {
            survey.new_firsts = 1;
            survey.note_stamp(first);
        }
        let Some(mut before) = previous.or(first_of_run) else { return survey };
        for entry in entries {
            let [a, b, c, graph] =
                std::array::from_fn(|column| before.columns[column] ^ entry.columns[column]);
            survey.is_sorted &= before.is_before(entry);
            survey.least_difference = survey.least_difference.min(a | b | c);
            survey.graph_differences |= graph;
            survey.new_firsts += u64::from(a != 0);
            survey.note_stamp(entry);
            before = entry;
        }
        survey
    }

    #[inline(always)]
    fn note_stamp(&mut self, entry: &Entry) {
        self.inserts += u64::from(entry.is_insert());
        self.least_stamp = self.least_stamp.min(entry.stamp);
        self.greatest_stamp = self.greatest_stamp.max(entry.stamp);
    }
}

impl<W: Write> RunWriter<W> {
    pub fn new(sink: W, order: Order) -> Self {
        Self {
            order,
            output: Output::new(sink),
            entries: EntryWriter::for_order(order),
            summary: Summary { first_commit: u64::MAX, ..Summary::default() },
            extras: ExtrasWriter::new(),
            previous: None,
            first_entries: 0,
            graphs: BTreeMap::new(),
            heavy_floor: 1,
        }
    }

    /// Has it write what a cluster in `format` does. Otherwise it writes what every cluster can read.
    pub fn in_format(mut self, format: Format) -> Self {
        self.output.format = format;
        self
    }

    /// Has it end a table of graphs' subjects after so many `pairs`.
    #[doc(hidden)]
    pub fn with_table_pairs(mut self, pairs: usize) -> Self {
        self.extras.table_pairs = pairs;
        self
    }

    /// Adds a quad, as [`Order::key`] gives it. Each must be greater than the one before; if one is not, this
    /// call or a later one fails.
    #[inline(always)]
    pub fn push(&mut self, columns: [Id; 4]) -> Result<()> {
        self.push_entry(Entry::new(columns.map(|id| id.0), 0, true))
    }

    #[inline(always)]
    pub(crate) fn push_entry(&mut self, entry: Entry) -> Result<()> {
        self.entries.pending.push(entry);
        if self.entries.is_block_full() { self.end_block() } else { Ok(()) }
    }

    pub(crate) fn push_entries(&mut self, mut entries: &[Entry]) -> Result<()> {
        while !entries.is_empty() {
            let (fitting, rest) =
                entries.split_at(entries.len().min(BLOCK_ENTRIES_MAX - self.entries.pending.len()));
            self.entries.pending.extend_from_slice(fitting);
            entries = rest;
            if self.entries.is_block_full() {
                self.end_block()?;
            }
        }
        Ok(())
    }

    /// About the size of the file so far. An entry that is not yet encoded counts as a byte.
    #[inline]
    pub fn size_bytes(&self) -> u64 {
        self.output.offset + self.entries.pending.len() as u64
    }

    fn end_block(&mut self) -> Result<()> {
        let entries = std::mem::take(&mut self.entries.pending);
        let survey = Survey::of(self.previous.as_ref(), &entries);
        if !survey.is_sorted {
            return Err(Error::Internal("the entries of a run are not sorted and distinct".into()));
        }
        let is_regular = survey.inserts == entries.len() as u64 && survey.least_difference != 0;
        if self.output.format >= EXTRAS_SINCE {
            self.extras.add_block(self.order, is_regular, &entries, &mut self.output)?;
        }
        if self.order == Order::Ops {
            self.count_objects(&entries);
        }
        let count_graph = |same_graph: &[Entry]| {
            if self.graphs.len() <= LISTED_GRAPHS_MAX {
                *self.graphs.entry(same_graph[0].graph()).or_default() += same_graph.len() as u64;
            }
        };
        match survey.graph_differences {
            0 => entries.chunks(BLOCK_ENTRIES_MAX).for_each(count_graph),
            _ => entries.chunk_by(|a, b| a.graph() == b.graph()).for_each(count_graph),
        }
        self.summary.distinct_firsts += survey.new_firsts;
        self.summary.entries += entries.len() as u64;
        self.summary.tombstones += entries.len() as u64 - survey.inserts;
        self.summary.first_commit = self.summary.first_commit.min(survey.least_stamp >> 1);
        self.summary.last_commit = self.summary.last_commit.max(survey.greatest_stamp >> 1);
        self.previous = entries.last().copied().or(self.previous);
        self.entries.pending = entries;
        self.entries.end_block(&mut self.output, is_regular)
    }

    fn count_objects(&mut self, entries: &[Entry]) {
        let mut first = self.previous.as_ref().or(entries.first()).map_or(0, |entry| entry.columns[0]);
        let mut first_entries = self.first_entries;
        // Where the first column changes cannot be predicted, so only a heavy object takes a branch.
        for entry in entries {
            let ended_entries = first_entries & u64::from(first != entry.columns[0]).wrapping_neg();
            self.note_if_heavy(Id(first), ended_entries);
            first = entry.columns[0];
            first_entries = first_entries - ended_entries + u64::from(entry.is_insert());
        }
        self.first_entries = first_entries;
    }

    #[inline]
    fn note_if_heavy(&mut self, first: Id, entries: u64) {
        if entries > self.heavy_floor {
            self.summary.heavy_objects.push((first, entries));
            if self.summary.heavy_objects.len() == 2 * HEAVY_OBJECTS_MAX {
                self.keep_heaviest();
            }
        }
    }

    fn keep_heaviest(&mut self) {
        let heavy = &mut self.summary.heavy_objects;
        heavy.sort_unstable_by_key(|&(object, entries)| (std::cmp::Reverse(entries), object));
        self.heavy_floor = heavy.get(HEAVY_OBJECTS_MAX).map_or(self.heavy_floor, |(_, entries)| *entries);
        heavy.truncate(HEAVY_OBJECTS_MAX);
    }

    /// Writes the root and flushes. Syncing the sink is left to the caller.
    pub fn finish(mut self) -> Result<W> {
        self.end_block()?;
        if let Some(last) = self.previous {
            self.note_if_heavy(Id(last.columns[0]), self.first_entries);
        }
        self.keep_heaviest();
        self.summary.graphs =
            (self.graphs.len() <= LISTED_GRAPHS_MAX).then(|| self.graphs.into_iter().collect());
        let entries = self.entries.finish(&mut self.output)?;
        let (order, summary) = (self.order, self.summary);
        if self.output.format < EXTRAS_SINCE {
            return self.output.finish(&Root::Index { order, summary, entries });
        }
        let extras = self.extras.finish(&mut self.output)?;
        self.output.finish(&Root::IndexWithExtras { order, summary, entries, extras })
    }
}
