//! One run or memtable of a scan: turning its hits into rows.

use std::ops::Range;

use hexad_model::{Commit, Id, Result};

use super::Request;
use super::candidates::{Candidates, Probe};
use super::histogram::Histogram;
use super::matches::{Matches, TOMBSTONE};
use super::search::{Hit, ListSearch, MemtableSearch, RunSearch, Visibility};
use crate::clears::LastGraph;
use crate::codec::{IndexBlock, repeat};
use crate::derived::{Lists, lists_for};
use crate::entry::Entry;

/// A run is large if it has one part in so many of its list.
const LARGE_RUN_PARTS: u64 = 64;

/// A quad in the scan's ordering.
type Columns = [u64; 4];

#[expect(clippy::large_enum_variant, reason = "a box would cost every seek an allocation")]
enum Search {
    Run(RunSearch),
    Lists(ListSearch),
    Memtable(MemtableSearch),
}

/// How many entries of a key a layer may give in one step.
#[derive(Clone, Copy)]
pub(super) enum Room {
    InOneHit(usize),
    /// Among many layers, one is always near the end of its block.
    InAllHits(usize),
}

pub(super) struct Layer {
    /// The key of the current hit, or `u32::MAX` once there is none.
    key: u32,
    hits: Vec<Hit>,
    current: usize,
    search: Search,
    candidates: Candidates,
    last_graph: LastGraph,
}

impl Layer {
    /// The layers that have a hit, oldest first.
    pub fn open_all(request: &Request) -> Result<Vec<Self>> {
        let Request { view, order, .. } = request;
        let runs = view.runs().index(*order);
        let lists = lists_for(request)?;
        let listed_runs = lists.as_ref().map_or(0, |lists| lists.runs());
        let run_filters = runs[listed_runs..].iter().filter_map(|run| run.filter());
        let filters = run_filters.chain(view.memtables().map(|memtable| &memtable.filters[*order as usize]));
        let (probe, mut layers) = (Probe::new(request, filters), Vec::new());
        let mut open = |candidates: Candidates, search: Search| -> Result<()> {
            let mut layer =
                Self { key: 0, hits: Vec::new(), current: 0, search, candidates, last_graph: None };
            layer.find_hits(request)?;
            if !layer.is_done() {
                layers.push(layer);
            }
            Ok(())
        };
        if let Some(lists) = lists {
            open(Candidates::All, Search::Lists(ListSearch::new(lists)))?;
        }
        let large_run_entries = runs.iter().map(|run| run.summary.entries).sum::<u64>() / LARGE_RUN_PARTS;
        for (index, run) in runs.iter().enumerate().skip(listed_runs) {
            if run.summary.first_commit <= view.at
                && view.needs(run)
                && let Some(candidates) =
                    probe.candidates(run.filter(), run.summary.entries >= large_run_entries)
            {
                let search = RunSearch::new(index, run, request.prefix_len, candidates.keys(request));
                open(candidates, Search::Run(search))?;
            }
        }
        for index in 0..view.memtable_count() {
            let (memtable, at) = view.memtable(index);
            if memtable.first_commit <= at
                && let Some(candidates) = probe.candidates(Some(&memtable.filters[*order as usize]), false)
            {
                open(candidates, Search::Memtable(MemtableSearch::new(index)))?;
            }
        }
        Ok(layers)
    }

    /// The position of the next key that has entries here.
    #[inline]
    pub fn key(&self) -> u32 {
        self.key
    }

    #[inline]
    pub fn is_done(&self) -> bool {
        self.key == u32::MAX
    }

    pub fn buffer_bytes(&self) -> usize {
        self.hits.capacity() * size_of::<Hit>() + self.candidates.size_bytes()
    }

    fn find_hits(&mut self, request: &Request) -> Result<()> {
        let keys = self.candidates.keys(request);
        self.hits.clear();
        match &mut self.search {
            Search::Run(search) => search.find(request, keys, &mut self.hits)?,
            Search::Lists(search) => search.find(keys, &mut self.hits),
            Search::Memtable(search) => search.find(request, keys, &mut self.hits),
        }
        if let Candidates::Some { positions, .. } = &self.candidates {
            self.hits.iter_mut().for_each(|hit| hit.key = positions[hit.key as usize]);
        }
        (self.current, self.key) = (0, self.hits.first().map_or(u32::MAX, |hit| hit.key));
        Ok(())
    }

    /// Makes the hit at `index` the current one, and searches on if there is none.
    #[inline]
    fn move_to(&mut self, request: &Request, index: usize) -> Result<()> {
        let Some(hit) = self.hits.get(index) else { return self.find_hits(request) };
        (self.current, self.key) = (index, hit.key);
        Ok(())
    }

    /// Moves past the current hit's entries before `end`.
    #[inline]
    fn consume(&mut self, request: &Request, end: usize) -> Result<()> {
        let hit = &mut self.hits[self.current];
        hit.start = end as u32;
        if hit.start == hit.end { self.move_to(request, self.current + 1) } else { Ok(()) }
    }

    #[inline]
    fn source<'a>(&'a self, request: &'a Request) -> Source<'a> {
        self.source_of(request, &self.hits[self.current])
    }

    #[inline]
    fn source_of<'a>(&'a self, request: &'a Request, hit: &Hit) -> Source<'a> {
        match &self.search {
            Search::Run(search) => {
                let block = usize::from(hit.block);
                Source::Block(&search.visits[block].block, search.visibility[block], search.adopted_stamp)
            }
            Search::Lists(search) => Source::Lists(&search.lists),
            Search::Memtable(search) => {
                let (memtable, at) = request.view.memtable(search.index);
                Source::Memtable(memtable.index(request.order), at)
            }
        }
    }

    /// The usual case: appends the rows of whole keys before `end_key`, which no other layer has, for as long as
    /// their entries are plain and about `room` rows allow. False if it could not take one.
    #[inline]
    pub fn take_plain_keys(
        &mut self,
        request: &Request,
        end_key: u32,
        room: usize,
        matches: &mut Matches,
    ) -> Result<bool> {
        let (mut index, end_row) = (self.current, matches.len() + room);
        if let Search::Lists(ListSearch { lists, .. }) = &self.search {
            let mut entries = 0;
            while let Some(hit) = self.hits.get(index)
                && hit.key < end_key
                && entries + hit.entries().len() <= room
            {
                (index, entries) = (index + 1, entries + hit.entries().len());
            }
            lists.read(&self.hits[self.current..index], entries, matches);
        }
        while let (Search::Run(search), Some(first)) = (&self.search, self.hits.get(index)) {
            let block = &search.visits[usize::from(first.block)].block;
            // Hits that adjoin are decoded together, as all are in a join of two large predicates.
            let mut end = first.start;
            while let Some(hit) = self.hits.get(index)
                && (hit.start, hit.block) == (end, first.block)
                && hit.key < end_key
                && !hit.may_continue
                && matches.len() + hit.entries().len() <= end_row
                && is_plain(block, search.visibility[usize::from(hit.block)], hit.entries())
            {
                repeat(&mut matches.key, hit.key, hit.entries().len());
                (index, end) = (index + 1, hit.end);
            }
            if end == first.start {
                break;
            }
            block.read(request.prefix_len, first.start as usize..end as usize, &mut matches.columns);
        }
        if index == self.current {
            return Ok(false);
        }
        self.move_to(request, index).map(|()| true)
    }

    /// Counts the values of some whole keys before `end_key`, which no other layer has, if it has codes for them. Returns how many
    /// entries that was.
    pub fn count_plain_keys(
        &mut self,
        request: &Request,
        end_key: u32,
        histogram: &mut Histogram,
    ) -> Result<usize> {
        let Search::Lists(ListSearch { lists, .. }) = &self.search else { return Ok(0) };
        if lists.table().is_empty() {
            return Ok(0);
        }
        let hits = &self.hits[self.current..];
        let hits = &hits[..hits.partition_point(|hit| hit.key < end_key)];
        let entries = histogram.add(lists.shared(), hits);
        self.move_to(request, self.current + hits.len()).map(|()| entries)
    }

    /// The last quad that can be taken now, unless that is all of the current key and at most `room` entries.
    #[inline]
    pub fn bound(&self, request: &Request, room: Room) -> Option<Columns> {
        let (mut index, Room::InOneHit(mut entries) | Room::InAllHits(mut entries)) = (self.current, room);
        while let (Room::InAllHits(_), [hit, next, ..]) = (room, &self.hits[index..])
            && next.key == hit.key
            && hit.entries().len() < entries
        {
            (index, entries) = (index + 1, entries - hit.entries().len());
        }
        let (hit, room) = (&self.hits[index], entries);
        if !hit.may_continue && hit.entries().len() <= room {
            return None;
        }
        let last = hit.start as usize + hit.entries().len().min(room) - 1;
        Some(match self.source_of(request, hit) {
            Source::Block(block, ..) => block.quad(last),
            Source::Lists(lists) => {
                let [first, second, _] = request.keys[hit.key as usize];
                [first.0, second.0, lists.value(last), lists.graph.0]
            }
            Source::Memtable(entries, _) => entries[last].columns,
        })
    }

    /// The entries of the current hit that do not come after `bound`.
    #[inline]
    pub fn entries_through(&self, request: &Request, bound: Option<Columns>) -> Range<usize> {
        let entries = self.hits[self.current].entries();
        let Some(bound) = bound else { return entries };
        let end = match self.source(request) {
            Source::Block(block, ..) => block.end_through(request.prefix_len, entries.clone(), &bound),
            Source::Lists(lists) => lists.end_through(entries.clone(), [bound[2], bound[3]]),
            Source::Memtable(all, _) => {
                entries.start + all[entries.clone()].partition_point(|entry| entry.columns <= bound)
            }
        };
        entries.start..end
    }

    /// Appends sums in place of the current hit's entries through `bound`, if they are plain and in one graph. No
    /// other layer may have any entry there. Returns how many it summed.
    pub fn take_sums(
        &mut self,
        request: &Request,
        bound: Option<Columns>,
        columns: usize,
        matches: &mut Matches,
    ) -> Result<usize> {
        let Source::Block(block, Visibility::Plain, _) = self.source(request) else { return Ok(0) };
        let Some(graph) = block.only_graph() else { return Ok(0) };
        let mut entries = self.entries_through(request, bound);
        // The block's last quad may have older versions in the next block, so it is read as a row.
        entries.end = entries.end.min(block.len() - 1);
        matches.times.resize(matches.len(), 1);
        block.sum(request.prefix_len, columns, entries.clone(), &mut matches.columns, &mut matches.times);
        matches.complete_sums(self.key, Id(graph), request.prefix_len);
        self.consume(request, entries.end).map(|()| entries.len())
    }

    /// Appends the newest visible version of each quad of the current key, through `bound`. Returns whether any
    /// of them is a tombstone.
    #[inline]
    pub fn take_through(
        &mut self,
        request: &Request,
        bound: Option<Columns>,
        matches: &mut Matches,
    ) -> Result<bool> {
        let (key, start, last_graph) = (self.key, matches.len(), self.last_graph);
        let mut rows = Rows { request, matches, key, start, last_graph, has_tombstones: false };
        // The versions of the last quad may go on in the following hits.
        while self.key == key {
            let entries = self.entries_through(request, bound);
            if entries.is_empty() {
                break;
            }
            match self.source(request) {
                Source::Block(block, visibility, stamp) => {
                    rows.read_block(block, visibility, stamp, entries.clone());
                }
                Source::Lists(lists) => {
                    repeat(&mut rows.matches.key, key, entries.len());
                    lists.extend(entries.clone(), &mut rows.matches.columns[2]);
                    repeat(&mut rows.matches.columns[3], lists.graph, entries.len());
                }
                Source::Memtable(all, at) => rows.read_memtable(&all[entries.clone()], at),
            }
            let is_cut = entries.end < self.hits[self.current].end as usize;
            self.consume(request, entries.end)?;
            if is_cut {
                break;
            }
        }
        self.last_graph = rows.last_graph;
        Ok(rows.has_tombstones)
    }
}

/// Whether `entries` are all visible inserts of different quads.
#[inline(always)]
fn is_plain(block: &IndexBlock, visibility: Visibility, entries: Range<usize>) -> bool {
    let mut is_plain = visibility != Visibility::Partial;
    if visibility == Visibility::Versioned {
        block.for_each_dead(entries, |_| is_plain = false);
    }
    is_plain
}

/// What a hit's positions refer to.
enum Source<'a> {
    /// With the stamp that stands in for the stored ones.
    Block(&'a IndexBlock, Visibility, Option<u64>),
    /// All their entries are visible inserts.
    Lists(&'a Lists),
    /// With the last commit that is visible in it.
    Memtable(&'a [Entry], Commit),
}

/// The rows that one layer is appending for one key. A cleared version needs no tombstone in its place, because
/// every older one is cleared too.
struct Rows<'a> {
    request: &'a Request,
    matches: &'a mut Matches,
    key: u32,
    /// The first of these rows.
    start: usize,
    last_graph: LastGraph,
    has_tombstones: bool,
}

impl Rows<'_> {
    #[inline]
    fn read_block(
        &mut self,
        block: &IndexBlock,
        visibility: Visibility,
        adopted_stamp: Option<u64>,
        entries: Range<usize>,
    ) {
        let (first_row, prefix_len) = (self.matches.len(), self.request.prefix_len);
        repeat(&mut self.matches.key, self.key, entries.len());
        block.read(prefix_len, entries.clone(), &mut self.matches.columns);
        let repeats_previous =
            first_row > self.start && self.matches.compare(first_row - 1, first_row, prefix_len).is_eq();
        if visibility == Visibility::Plain && !repeats_previous {
            return;
        }
        if visibility == Visibility::Versioned && !repeats_previous {
            // An older version can pass for a tombstone: only the first row of a quad hides anything.
            return block.for_each_dead(entries.clone(), |entry| {
                self.matches.key[first_row + entry - entries.start] = TOMBSTONE;
                self.has_tombstones = true;
            });
        }
        let (view, mut kept) = (&*self.request.view, first_row);
        for (row, entry) in (first_row..).zip(entries) {
            let stamp = adopted_stamp.unwrap_or_else(|| block.stamp(entry));
            let entry = Entry { columns: [0, 0, 0, self.matches.columns[3][row].0], stamp };
            if entry.commit() <= view.at
                && (kept == self.start || self.matches.compare(kept - 1, row, prefix_len).is_ne())
                && !view.clears.hide(&entry, &mut self.last_graph)
            {
                self.matches.copy_row(row, kept, prefix_len);
                self.matches.key[kept] = self.mark(&entry);
                kept += 1;
            }
        }
        self.matches.truncate(kept);
    }

    #[inline]
    fn read_memtable(&mut self, entries: &[Entry], at: Commit) {
        let prefix_len = self.request.prefix_len;
        for entry in entries {
            let is_of_last_row = |matches: &Matches| {
                (prefix_len..4).all(|index| matches.columns[index].last() == Some(&Id(entry.columns[index])))
            };
            if entry.commit() <= at
                && (self.matches.len() == self.start || !is_of_last_row(self.matches))
                && !self.request.view.clears.hide(entry, &mut self.last_graph)
            {
                let key = self.mark(entry);
                self.matches.push(key, &entry.columns, prefix_len);
            }
        }
    }

    /// What goes in the `key` of the entry's row.
    #[inline]
    fn mark(&mut self, entry: &Entry) -> u32 {
        self.has_tombstones |= !entry.is_insert();
        if entry.is_insert() { self.key } else { TOMBSTONE }
    }
}
