//! Adjacency lists: a decoded copy of what the oldest run has of a predicate that joins often seek.
//!
//! A sparse seek in a run reads about twelve cache lines, each of which names the next. Ids are dense, so here a bitmap over them
//! finds a key's list, and a seek reads three (journal/adjacency-lists.md).
//!
//! ```text
//! words     [ bits | rank ] …     which ids are keys, and how many keys come before each 32 ids
//! starts    0  3  4  9 …          for each key
//! values    a b c d e f g h i …   as offsets from a base
//! ```
//!
//! A run never changes, so its lists are never stale. They go with it, or once they are no longer sought.

use std::ops::Range;
use std::sync::Arc;

use hexad_model::{Id, Order, Result};
use hexad_runtime::{CACHE_LINE_BYTES, Pool, Reservation, prefetch};
use parking_lot::Mutex;

use crate::clears::Clears;
use crate::estimate::{key_at, rank};
use crate::gauge::Share;
use crate::run::IndexRun;
use crate::scan::Request;
use crate::snapshot::View;
use crate::tally::{alone, keys_with};
use crate::{Matches, ShardStore, Snapshot};

/// The lists of all of a node's stores may take one part in this many of the cache.
const CACHE_PARTS: u64 = 3;
/// A scan of fewer keys takes no lock to ask for lists.
const KEYS_MIN: usize = 32;
/// Keys that are closer together share their blocks, and are cheap to seek there.
const SPARSE_GAP_MIN: u64 = 16;
/// Decoding so many entries takes as long as the lists save on one seek.
const ENTRIES_PER_SEEK: u64 = 16;
/// Each review forgets one part in so many of the seeks.
const FORGOTTEN_PARTS: u64 = 16;
/// Lists are dropped once they have this part of the seeks that would make them.
const DROPPED_PARTS: u64 = 64;
const PREDICATES_MAX: usize = 64;
const READ_ROWS: usize = 4096;

pub(crate) struct Adjacency {
    pub graph: Id,
    least_key: u64,
    /// The last has no bits, and stands for every id beyond the keys.
    words: Vec<Word>,
    starts: Vec<u32>,
    base: u64,
    values: Vec<u32>,
    _charge: (Reservation, Share),
}

#[derive(Clone, Copy, Default)]
#[repr(align(8))]
struct Word {
    bits: u32,
    rank: u32,
}

impl Adjacency {
    /// Calls `found` with the position of each key that has entries, and those. Each read is asked for, for all keys, before any
    /// is waited for.
    #[inline]
    pub fn join(&self, keys: &[[Id; 3]], mut found: impl FnMut(usize, Range<u32>)) {
        let place = |key: &[Id; 3]| {
            let bit = key[1].0.wrapping_sub(self.least_key);
            (&self.words[(bit / 32).min(self.words.len() as u64 - 1) as usize], bit % 32)
        };
        let number = |key| {
            let (word, bit) = place(key);
            (word.bits >> bit & 1 == 1)
                .then(|| (word.rank + (word.bits & ((1 << bit) - 1)).count_ones()) as usize)
        };
        keys.iter().for_each(|key| prefetch(place(key).0, 1));
        keys.iter()
            .filter_map(number)
            .for_each(|number| prefetch(&self.starts[number], 2 * size_of::<u32>()));
        for (position, key) in keys.iter().enumerate() {
            let Some(number) = number(key) else { continue };
            let entries = self.starts[number]..self.starts[number + 1];
            let bytes = (entries.len() * size_of::<u32>()).min(2 * CACHE_LINE_BYTES);
            prefetch(self.values.as_ptr().wrapping_add(entries.start as usize), bytes);
            found(position, entries);
        }
    }

    #[inline]
    pub fn value(&self, entry: usize) -> u64 {
        self.base + u64::from(self.values[entry])
    }

    /// Where those of one key's `entries` end that do not come after the `last` value and graph.
    pub fn end_through(&self, entries: Range<usize>, last: [u64; 2]) -> usize {
        entries.start
            + self.values[entries]
                .partition_point(|value| [self.base + u64::from(*value), self.graph.0] <= last)
    }

    #[inline(always)]
    pub fn extend(&self, entries: Range<usize>, out: &mut Vec<Id>) {
        let (base, end) = (self.base, out.len() + entries.len());
        match self.values[entries.start..].first_chunk::<16>() {
            // Copying more than a short list spares a loop whose end could not be predicted.
            Some(values) if entries.len() <= values.len() => {
                out.extend(values.map(|value| Id(base + u64::from(value))));
                out.truncate(end);
            }
            _ => out.extend(self.values[entries].iter().map(|value| Id(base + u64::from(*value)))),
        }
    }
}

/// The predicates that have lately been sought in one run.
#[derive(Default)]
pub(crate) struct SoughtPredicates(Mutex<Vec<Sought>>);

struct Sought {
    predicate: Id,
    seeks: u64,
    lists: Option<Arc<Adjacency>>,
    /// Whether its entries have turned out to be of several graphs, or their values too far apart.
    is_unfit: bool,
}

/// The lists that can stand in for `oldest`, the first run of its list, in a scan.
#[inline]
pub(crate) fn lists_for(request: &Request, oldest: &IndexRun) -> Option<Arc<Adjacency>> {
    let Request { view, order: Order::Pso | Order::Pos, prefix_len: 2, keys, bounds: None } = request else {
        return None;
    };
    let (&[predicate, first, _], last) = keys.first().zip(keys.last())?;
    if keys.len() < KEYS_MIN || last[0] != predicate || oldest.summary.last_commit > view.at {
        return None;
    }
    let mut all = oldest.sought.0.lock();
    if all.len() < PREDICATES_MAX && all.iter().all(|it| it.predicate != predicate) {
        all.push(Sought { predicate, seeks: 0, lists: None, is_unfit: false });
    }
    let sought = all.iter_mut().find(|it| it.predicate == predicate)?;
    if (last[1].0 - first.0) / SPARSE_GAP_MIN >= keys.len() as u64 {
        sought.seeks += keys.len() as u64;
    }
    sought.lists.clone().filter(|lists| view.clears.cleared_at(lists.graph) <= oldest.summary.first_commit)
}

impl ShardStore {
    fn oldest_joined_runs(&self) -> impl Iterator<Item = Arc<IndexRun>> {
        let layers = self.layers();
        [Order::Pso, Order::Pos]
            .into_iter()
            .filter_map(move |order| layers.runs.index(order).first().cloned())
    }

    /// Whether [`Self::review_adjacency`] has anything to do.
    pub fn has_sought_predicates(&self) -> bool {
        self.oldest_joined_runs().any(|run| !run.sought.0.lock().is_empty())
    }

    /// Makes the adjacency lists that recent seeks have paid for, and drops those that are idle. To be called every few seconds,
    /// by one caller. Returns how many there then are.
    pub fn review_adjacency(&self) -> Result<usize> {
        let mut count = 0;
        for run in Vec::from_iter(self.oldest_joined_runs()) {
            let all = &run.sought.0;
            let lacking =
                |it: &Sought| (it.lists.is_none() && !it.is_unfit).then_some((it.seeks, it.predicate));
            let mut wanted = Vec::from_iter(all.lock().iter().filter_map(lacking));
            wanted.sort_unstable();
            for (seeks, predicate) in wanted.into_iter().rev() {
                let Some(mut lists) = self.empty_lists(&run, predicate, seeks)? else { continue };
                let is_unfit = !self.fill(&mut lists, &run, predicate)?;
                if let Some(sought) = all.lock().iter_mut().find(|it| it.predicate == predicate) {
                    (sought.lists, sought.is_unfit) = ((!is_unfit).then(|| Arc::new(lists)), is_unfit);
                }
            }
            all.lock().retain_mut(|it| {
                it.seeks -= it.seeks.div_ceil(FORGOTTEN_PARTS);
                let entries = it.lists.as_ref().map_or(0, |lists| lists.values.len() as u64);
                it.seeks > entries / ENTRIES_PER_SEEK / DROPPED_PARTS
            });
            count += all.lock().iter().filter(|it| it.lists.is_some()).count();
        }
        Ok(count)
    }

    /// With room for what `run` has of `predicate`, if so many `seeks` are worth that, and the cache can spare it.
    fn empty_lists(&self, run: &IndexRun, predicate: Id, seeks: u64) -> Result<Option<Adjacency>> {
        let keys = keys_with(&[predicate.0]);
        let (start, end) = (rank(run, &keys.start)?, rank(run, &keys.end)?);
        let (entries, pairs) = (end.entries - start.entries, end.pairs - start.pairs);
        if entries == 0 || entries > (seeks * ENTRIES_PER_SEEK).min(u32::MAX.into()) {
            return Ok(None);
        }
        let least_key = key_at(run, start.entries)?[1];
        let words = (key_at(run, end.entries - 1)?[1] - least_key) / 32 + 2;
        let (bytes, gauge) = (8 * words + 4 * (pairs + 1 + entries), self.cache.adjacency_bytes());
        let share = gauge.add(bytes);
        if words > 2 + entries || gauge.get() > self.memory.limit(Pool::Cache) as u64 / CACHE_PARTS {
            return Ok(None);
        }
        Ok(Some(Adjacency {
            _charge: (self.cache.charge(bytes as usize), share),
            graph: Id::DEFAULT_GRAPH,
            least_key,
            words: vec![Word::default(); words as usize],
            starts: Vec::with_capacity(pairs as usize + 1),
            base: 0,
            values: Vec::with_capacity(entries as usize),
        }))
    }

    /// False if the entries are unfit. No run is older, so tombstones and what they hide are simply left out.
    fn fill(&self, lists: &mut Adjacency, run: &Arc<IndexRun>, predicate: Id) -> Result<bool> {
        let latest = Arc::unwrap_or_clone(self.snapshot(self.applied())?.0);
        let view = alone(&View { at: run.summary.last_commit, clears: Clears::default(), ..latest }, run);
        let mut scan = Snapshot(view).scan(run.order, 1, vec![[predicate, Id(0), Id(0)]]);
        let (mut matches, mut previous) = (Matches::default(), None);
        while scan.next(&mut matches, READ_ROWS)? {
            let [_, keys, values, graphs] = &matches.columns;
            if lists.values.is_empty() {
                (lists.graph, lists.base) = (graphs[0], values[0].0.saturating_sub(1 << 31));
            }
            if graphs.iter().any(|graph| *graph != lists.graph) {
                return Ok(false);
            }
            for (key, value) in keys.iter().zip(values) {
                if previous.replace(*key) != Some(*key) {
                    let bit = key.0 - lists.least_key;
                    let word = &mut lists.words[(bit / 32) as usize];
                    word.rank = lists.starts.len() as u32 - word.bits.count_ones();
                    word.bits |= 1 << (bit % 32);
                    lists.starts.push(lists.values.len() as u32);
                }
                let Some(Ok(offset)) = value.0.checked_sub(lists.base).map(u32::try_from) else {
                    return Ok(false);
                };
                lists.values.push(offset);
            }
        }
        lists.starts.push(lists.values.len() as u32);
        Ok(true)
    }
}
