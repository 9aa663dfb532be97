//! Finding where a scan's keys have entries in one run or memtable, some way ahead of reading them.

use std::ops::Range;

use hexad_model::{Id, Result};

use super::Request;
use crate::codec::{BLOCK_ENTRIES_MAX, IndexBlock};
use crate::derived::{Derived, Lists};
use crate::entry::{Entry, Key, gallop, key_of, precedes, share_prefix};
use crate::file::{GROUP_BLOCKS, Sweep, Visit};
use crate::piece::IndexPiece;
use crate::run::IndexRun;

/// A memtable is searched until it has this many hits in hand.
const MEMTABLE_HITS: usize = 256;
/// Adjacency lists are searched for so many keys at a time.
const LISTED_KEYS: usize = 128;

/// Entries that match one key. There is at least one.
#[derive(Clone, Copy)]
pub(crate) struct Hit {
    /// The key's position among those of the scan.
    pub key: u32,
    /// Positions in a block, in adjacency lists or in a memtable.
    pub start: u32,
    pub end: u32,
    /// In a run, which block of the group in hand.
    pub block: u8,
    /// Whether the layer's next hit may be of the same key.
    pub may_continue: bool,
}

impl Hit {
    #[inline]
    pub fn entries(&self) -> Range<usize> {
        self.start as usize..self.end as usize
    }
}

/// How much of a block a snapshot sees, as far as its header tells.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Visibility {
    /// Every entry is a visible insert of a different quad, so no stamp needs to be read.
    Plain,
    /// Every entry is visible, and the block lists those that are tombstones or older versions.
    Versioned,
    /// Every stamp must be read, mostly because entries may be too new, or cleared.
    Partial,
}

/// The search of one run, a group of blocks at a time.
pub(super) struct RunSearch {
    /// The run's position in its list.
    pub index: usize,
    pub adopted_stamp: Option<u64>,
    pub visits: Vec<Visit<IndexBlock>>,
    pub visibility: [Visibility; GROUP_BLOCKS],
    /// The position of the piece that `sweep` goes through. It is past the last once the search is over.
    piece: usize,
    sweep: Sweep<IndexBlock>,
    is_past_bounds: bool,
}

impl RunSearch {
    #[inline]
    pub fn new(index: usize, run: &IndexRun, prefix_len: usize, keys: &[[Id; 3]]) -> Self {
        let mut search = Self {
            index,
            adopted_stamp: None,
            visits: Vec::new(),
            visibility: [Visibility::Partial; _],
            piece: 0,
            sweep: Sweep::new(),
            is_past_bounds: false,
        };
        if run.pieces.len() > 1 || run.floor.is_some() {
            search.seek(run, run.floor.unwrap_or_default(), prefix_len, keys);
        }
        search
    }

    /// Moves on to the first piece, from the current one on, in which some key may have entries at or above `floor`.
    fn seek(&mut self, run: &IndexRun, floor: Key, prefix_len: usize, keys: &[[Id; 3]]) {
        let is_below = |key: Key| precedes(&key, &floor) && !share_prefix(&key, &floor, prefix_len);
        let first_key = keys.partition_point(|key| is_below(key_of(key)));
        let piece = keys.get(first_key).map_or(run.pieces.len(), |key| run.piece_at(&key_of(key)));
        (self.piece, self.sweep) = (self.piece.max(piece), Sweep::starting_at(first_key, floor));
    }

    /// Fills the empty `hits` from the next group of blocks that has any. They stay empty at the end.
    pub fn find(&mut self, request: &Request, keys: &[[Id; 3]], hits: &mut Vec<Hit>) -> Result<()> {
        let (run, prefix_len) = (&request.view.runs().index(request.order)[self.index], request.prefix_len);
        while hits.is_empty()
            && !self.is_past_bounds
            && let Some(piece) = run.pieces.get(self.piece)
        {
            if !self.sweep.next_group(&piece.table, keys, key_of, Some(prefix_len), &mut self.visits)? {
                self.piece += 1;
                if self.piece < run.pieces.len() {
                    self.seek(run, run.last_key_of(self.piece - 1), prefix_len, keys);
                }
                continue;
            }
            self.adopted_stamp = piece.adopted_stamp();
            for visit in &self.visits {
                visit.block.prefetch_join(prefix_len, &keys[visit.keys.clone()]);
            }
            hits.reserve(keys.len().min(BLOCK_ENTRIES_MAX));
            for (index, Visit { block, keys: visiting, .. }) in self.visits.iter().enumerate() {
                let mut within = 0..block.len();
                if let Some(bounds) = &request.bounds {
                    within = block.rank(&bounds.start).1..block.rank(&bounds.end).1;
                    self.is_past_bounds |= within.end < block.len();
                }
                if let Some(floor) = run.floor.as_ref().filter(|_| self.piece == 0) {
                    within.start = within.start.max(block.rank(floor).1);
                }
                let Some(visibility) = visibility(request, piece, block) else { continue };
                self.visibility[index] = visibility;
                if request.view.graph.is_some_and(|graph| !block.mentions(graph)) {
                    // It still gives its last entry. So a batch reads at most a block for each of its rows, as in a
                    // join, and the caller gets its chances to yield or stop.
                    within.start = within.start.max(block.len().saturating_sub(1));
                }
                block.join(prefix_len, &keys[visiting.clone()], |position, entries| {
                    let (start, end) = (entries.start.max(within.start), entries.end.min(within.end));
                    if start < end {
                        hits.push(Hit {
                            key: (visiting.start + position) as u32,
                            start: start as u32,
                            end: end as u32,
                            block: index as u8,
                            may_continue: end == block.len(),
                        });
                    }
                });
            }
        }
        Ok(())
    }
}

/// `None` if the snapshot sees nothing of the block.
#[inline]
fn visibility(request: &Request, piece: &IndexPiece, block: &IndexBlock) -> Option<Visibility> {
    let (at, clears) = (request.view.at, &request.view.clears);
    if piece.summary.last_commit > at || clears.latest() > piece.summary.first_commit {
        let Some((graph, stamp)) = block.uniform() else { return Some(Visibility::Partial) };
        let sample = Entry { columns: [0, 0, 0, graph], stamp: piece.adopted_stamp().unwrap_or(stamp) };
        if sample.commit() > at || clears.hide(&sample, &mut None) {
            return None;
        }
    }
    Some(match (block.has_only_distinct_inserts(), block.lists_dead()) {
        (true, _) => Visibility::Plain,
        (false, true) => Visibility::Versioned,
        (false, false) => Visibility::Partial,
    })
}

/// The search of adjacency lists, in place of the first runs.
pub(super) struct ListSearch {
    pub lists: Derived<Lists>,
    next_key: usize,
}

impl ListSearch {
    pub fn new(lists: Derived<Lists>) -> Self {
        Self { lists, next_key: 0 }
    }

    /// Fills the empty `hits`, which stay empty at the end.
    pub fn find(&mut self, keys: &[[Id; 3]], hits: &mut Vec<Hit>) {
        hits.reserve(LISTED_KEYS);
        while hits.is_empty() && self.next_key < keys.len() {
            let first = self.next_key;
            self.next_key = keys.len().min(first + LISTED_KEYS);
            self.lists.join::<LISTED_KEYS>(&keys[first..self.next_key], first as u32, hits);
        }
    }
}

/// The search of one memtable or overlay.
pub(super) struct MemtableSearch {
    /// As [`crate::snapshot::View::memtable`] counts.
    pub index: usize,
    next_key: usize,
    position: usize,
}

impl MemtableSearch {
    pub fn new(index: usize) -> Self {
        Self { index, next_key: 0, position: 0 }
    }

    /// Fills the empty `hits`, which stay empty at the end. Keys and entries each gallop to the other's next.
    pub fn find(&mut self, request: &Request, keys: &[[Id; 3]], hits: &mut Vec<Hit>) {
        let mut entries = request.view.memtable(self.index).0.index(request.order);
        if let Some(bounds) = &request.bounds {
            entries = &entries[..entries.partition_point(|entry| precedes(&entry.key(), &bounds.end))];
        }
        while self.next_key < keys.len() && hits.len() < MEMTABLE_HITS {
            let key = key_of(&keys[self.next_key]);
            let is_before = |entry: &Entry| precedes(&entry.key(), &key);
            self.position += match self.position {
                0 => entries.partition_point(is_before),
                position => gallop(&entries[position..], is_before),
            };
            let rest = &entries[self.position..entries.len().min(self.position + BLOCK_ENTRIES_MAX)];
            let Some(next) = rest.first() else {
                self.next_key = keys.len();
                return;
            };
            let len = gallop(rest, |entry| share_prefix(&entry.key(), &key, request.prefix_len));
            if len == 0 {
                let mut next = next.key();
                next[request.prefix_len..].fill(0);
                self.next_key += 1 + gallop(&keys[self.next_key + 1..], |key| precedes(&key_of(key), &next));
                continue;
            }
            let (start, may_continue) = (self.position as u32, len == BLOCK_ENTRIES_MAX);
            hits.push(Hit {
                key: self.next_key as u32,
                start,
                end: start + len as u32,
                block: 0,
                may_continue,
            });
            self.position += len;
            self.next_key += usize::from(!may_continue);
        }
    }
}
