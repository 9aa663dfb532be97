//! Writing one ordering's run from sorted entries.

use std::collections::BTreeMap;
use std::io::Write;

use hexad_model::{Error, Id, Order, Result};

use super::table_writer::{EntryWriter, Output};
use super::{Root, Summary};
use crate::entry::Entry;

const LISTED_GRAPHS_MAX: usize = 1024;
const HEAVY_OBJECTS_MAX: usize = 1024;

/// Streams a run file to `sink`. Its memory is a block and the root.
pub struct RunWriter<W> {
    order: Order,
    output: Output<W>,
    entries: EntryWriter,
    summary: Summary,
    previous: Option<Entry>,
    /// Of the stretch of entries that share `previous`'s graph, and its first column.
    graph_entries: u64,
    first_entries: u64,
    graphs: BTreeMap<Id, u64>,
    /// An object with no more entries than this cannot be among the heaviest.
    heavy_floor: u64,
}

impl<W: Write> RunWriter<W> {
    pub fn new(sink: W, order: Order) -> Self {
        Self {
            order,
            output: Output::new(sink),
            entries: EntryWriter::default(),
            summary: Summary { first_commit: u64::MAX, ..Summary::default() },
            previous: None,
            graph_entries: 0,
            first_entries: 0,
            graphs: BTreeMap::new(),
            heavy_floor: 1,
        }
    }

    /// Adds a quad, as [`Order::key`] gives it. Each must be greater than the one before.
    #[inline]
    pub fn push(&mut self, columns: [Id; 4]) -> Result<()> {
        self.push_entry(Entry::new(columns.map(|id| id.0), 0, true))
    }

    #[inline]
    pub(crate) fn push_entry(&mut self, entry: Entry) -> Result<()> {
        if let Some(previous) = self.previous {
            if previous.order(&entry).is_ge() {
                return Err(Error::Internal("the entries of a run are not sorted and distinct".into()));
            }
            if previous.columns[0] != entry.columns[0] {
                self.end_first(&previous);
            }
            if previous.columns[3] != entry.columns[3] {
                self.end_graph(&previous);
            }
        }
        self.previous = Some(entry);
        self.graph_entries += 1;
        self.first_entries += u64::from(entry.is_insert());
        self.summary.entries += 1;
        self.summary.tombstones += u64::from(!entry.is_insert());
        self.summary.first_commit = self.summary.first_commit.min(entry.commit());
        self.summary.last_commit = self.summary.last_commit.max(entry.commit());
        self.entries.push(&mut self.output, entry)
    }

    fn end_first(&mut self, last: &Entry) {
        self.summary.distinct_firsts += 1;
        let entries = std::mem::take(&mut self.first_entries);
        if self.order == Order::Ops && entries > self.heavy_floor {
            self.summary.heavy_objects.push((Id(last.columns[0]), entries));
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

    fn end_graph(&mut self, last: &Entry) {
        if self.graphs.len() <= LISTED_GRAPHS_MAX {
            *self.graphs.entry(last.graph()).or_default() += std::mem::take(&mut self.graph_entries);
        }
    }

    /// Writes the root and flushes. Syncing the sink is left to the caller.
    pub fn finish(mut self) -> Result<W> {
        if let Some(last) = self.previous {
            self.end_first(&last);
            self.end_graph(&last);
        }
        self.keep_heaviest();
        self.summary.graphs =
            (self.graphs.len() <= LISTED_GRAPHS_MAX).then(|| self.graphs.into_iter().collect());
        let entries = self.entries.finish(&mut self.output)?;
        self.output.finish(&Root::Index { order: self.order, summary: self.summary, entries })
    }
}
