//! Counts without scanning, after RDF-3X's aggregated indexes.
//!
//! Directories carry running totals and a block is a trie, so the number of entries before any key is one
//! seek, and the size of a range is two.

use std::ops::Range;

use hexad_model::{Id, Order, Result};
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use crate::entry::{Entry, Key, precedes};
use crate::file::{Rank, Summary};
use crate::filter::Filter;
use crate::piece::IndexPiece;
use crate::run::IndexRun;
use crate::snapshot::View;
use crate::store::Layers;
use crate::tally::keys_with;

/// Neighbouring pairs of a memtable's range that are compared, to tell how many distinct values it has.
const MEMTABLE_SAMPLES: usize = 16;
/// So many values of a range are sought in each run, if the largest has so many entries there.
const RUN_SAMPLES: u64 = 16;
const SAMPLED_ENTRIES_MIN: u64 = 4096;
/// If the pairs of a range have so many entries on average, they fill whole blocks, and up to so many are counted one by one.
const HEAVY_ENTRIES_MIN: u64 = 512;
const HOPPED_VALUES_MAX: u64 = 16;
const ALL_KEYS: Range<Key> = [0; 3]..[u64::MAX; 3];

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Estimate {
    /// Never too low: it counts old versions and tombstones too. So zero means that there is nothing.
    pub entries: u64,
    /// Distinct values in the column after the prefix.
    pub distinct_next: u64,
}

pub(crate) fn estimate(view: &View, order: Order, prefix: &[Id]) -> Result<Estimate> {
    assert!(prefix.len() <= 3);
    let (mut low, mut high) = ([0; 3], [u64::MAX; 3]);
    for (column, id) in prefix.iter().enumerate() {
        (low[column], high[column]) = (id.0, id.0);
    }
    // No term has the greatest id, so nothing is lost by leaving `high` itself out of the range.
    high[2] = high[2].saturating_add(1);
    estimate_between(view, order, prefix.len(), (!prefix.is_empty()).then_some(low..high))
}

/// `bounds` share a prefix of `prefix_len`. Without them it is the whole ordering.
pub(crate) fn estimate_between(
    view: &View,
    order: Order,
    prefix_len: usize,
    bounds: Option<Range<Key>>,
) -> Result<Estimate> {
    let Range { start: low, end: high } = bounds.clone().unwrap_or(ALL_KEYS);
    let may_have = |filter: &Filter| {
        filter.keys().hash(order, prefix_len, &low).is_none_or(|hash| filter.may_contain(hash))
    };
    let mut total = Estimate::default();
    let mut add = |layer: Estimate| {
        total.entries += layer.entries;
        total.distinct_next += layer.distinct_next.max(1).min(layer.entries);
    };
    let mut in_runs = SmallVec::<[_; 8]>::new();
    for run in
        view.runs().index(order).iter().filter(|run| view.needs(run) && run.filter().is_none_or(may_have))
    {
        let estimate = in_run(run, prefix_len, bounds.as_ref())?;
        in_runs.push((&**run, estimate));
        add(estimate);
    }
    for memtable in view.memtables().filter(|memtable| may_have(&memtable.filters[order as usize])) {
        let entries = memtable.index(order);
        let [start, end] =
            [low, high].map(|key| entries.partition_point(|entry| precedes(&entry.key(), &key)));
        add(in_memtable(&entries[start..end], prefix_len));
    }
    if prefix_len < 2 {
        total.distinct_next -= repeated_values(&in_runs, prefix_len, &low)?;
    }
    Ok(total)
}

/// How many of the values that runs have after the prefix, from `low` on, another of them has too. The runs of bulk loads mostly
/// share their objects, and a planner that adds those up takes each hop to find far too few rows.
fn repeated_values(runs: &[(&IndexRun, Estimate)], prefix_len: usize, low: &Key) -> Result<u64> {
    let values: u64 = runs.iter().map(|(_, it)| it.distinct_next.min(it.entries)).sum();
    let Some(&(largest, of_largest)) = runs.iter().max_by_key(|(_, it)| it.distinct_next) else {
        return Ok(0);
    };
    if of_largest.entries < SAMPLED_ENTRIES_MIN || values < 2 * of_largest.distinct_next {
        return Ok(0);
    }
    let (start, mut sampled, mut with_repeats) = (rank(largest, low)?.entries, 0.0, 0.0);
    for sample in 0..RUN_SAMPLES {
        let key = key_at(largest, start + of_largest.entries * (2 * sample + 1) / (2 * RUN_SAMPLES))?;
        let keys = keys_with(&key[..=prefix_len]);
        let (mut entries, mut holders) = (0, 0);
        for (run, _) in runs {
            let count = rank(run, &keys.end)?.entries - rank(run, &keys.start)?.entries;
            (entries, holders) = (entries + count, holders + u64::from(count > 0));
        }
        // A value is drawn in proportion to its entries.
        sampled += 1.0 / entries.max(1) as f64;
        with_repeats += holders.max(1) as f64 / entries.max(1) as f64;
    }
    Ok(values - ((values as f64 * sampled / with_repeats) as u64).clamp(of_largest.distinct_next, values))
}

fn in_run(run: &IndexRun, prefix_len: usize, bounds: Option<&Range<Key>>) -> Result<Estimate> {
    let Summary { entries: all_entries, distinct_firsts, .. } = *run.summary;
    // The summary also counts what is below the floor.
    let Some(bounds) = bounds.or(run.floor.and(Some(&ALL_KEYS))) else {
        return Ok(Estimate { entries: all_entries, distinct_next: distinct_firsts });
    };
    let (start, end) = (rank(run, &bounds.start)?, rank(run, &bounds.end)?);
    let entries = end.entries - start.entries;
    let distinct_next = match prefix_len {
        0 => (entries as f64 / all_entries as f64 * distinct_firsts as f64) as u64,
        1 if entries > HEAVY_ENTRIES_MIN * (end.pairs - start.pairs)
            && let Some(values) = few_values(run, start.entries..end.entries)? =>
        {
            values
        }
        1 => end.pairs - start.pairs,
        _ => entries,
    };
    Ok(Estimate { entries, distinct_next })
}

/// A directory counts a pair once for each block that has it. So this hops from each to the next. `None` if they are many.
fn few_values(run: &IndexRun, mut entries: Range<u64>) -> Result<Option<u64>> {
    for values in 0..=HOPPED_VALUES_MAX {
        if entries.is_empty() {
            return Ok(Some(values));
        }
        entries.start = rank(run, &keys_with(&key_at(run, entries.start)?[..2]).end)?.entries;
    }
    Ok(None)
}

pub(crate) fn rank(run: &IndexRun, key: &Key) -> Result<Rank> {
    let key = run.floor.as_ref().map_or(key, |floor| key.max(floor));
    let position = run.piece_at(key);
    let within = run.pieces.get(position).map(|piece| piece.table.rank(key)).transpose()?;
    Ok(run.rank_before(position) + within.unwrap_or_default())
}

/// The last key of the block that holds the entry with `rank` entries before it.
fn key_near(run: &IndexRun, rank: u64) -> Result<Option<Key>> {
    let (piece, within) = piece_with(run, rank);
    piece.table.key_near(within)
}

/// The key of the entry that has `rank` others before it.
pub(crate) fn key_at(run: &IndexRun, rank: u64) -> Result<Key> {
    let (piece, within) = piece_with(run, rank);
    piece.table.key_at(within)
}

/// The piece that holds the entry with `rank` entries before it, and its rank there.
fn piece_with(run: &IndexRun, rank: u64) -> (&IndexPiece, u64) {
    let position = (1..run.pieces.len()).take_while(|&next| run.rank_before(next).entries <= rank).count();
    (&run.pieces[position], rank - run.rank_before(position).entries)
}

pub(crate) fn split_points(
    view: &View,
    order: Order,
    prefix_len: usize,
    bounds: Range<Key>,
    parts: usize,
) -> Result<Vec<Id>> {
    let ranks = |run| Ok((run, rank(run, &bounds.start)?.entries..rank(run, &bounds.end)?.entries));
    let runs = view.runs().index(order).iter().filter(|run| view.needs(run));
    let in_runs = runs.map(|run| ranks(&**run)).collect::<Result<Vec<_>>>()?;
    let mut points = Vec::new();
    if let Some((run, ranks)) = in_runs.into_iter().max_by_key(|(_, ranks)| ranks.end - ranks.start) {
        for part in 1..parts as u64 {
            let key = key_near(run, ranks.start + (ranks.end - ranks.start) * part / parts as u64)?;
            points.extend(key.filter(|key| bounds.contains(key)).map(|key| Id(key[prefix_len])));
        }
    }
    points.dedup();
    Ok(points)
}

fn in_memtable(range: &[Entry], prefix_len: usize) -> Estimate {
    let pairs = range.windows(2).step_by(range.len() / MEMTABLE_SAMPLES + 1);
    let (samples, changes) = pairs.fold((1, 1), |(samples, changes), pair| {
        (samples + 1, changes + usize::from(pair[0].columns[prefix_len] != pair[1].columns[prefix_len]))
    });
    Estimate { entries: range.len() as u64, distinct_next: (range.len() * changes / samples) as u64 }
}

/// Adds up what each run noted of its heaviest objects, and what the memtables hold. Heaviest first.
pub(crate) fn heavy_objects(layers: &Layers, at_least: u64) -> Vec<(Id, u64)> {
    let mut counts = FxHashMap::<Id, u64>::default();
    for run in layers.runs.index(Order::Ops) {
        let [first, ..] = run.floor.unwrap_or_default();
        let heavy = run.pieces.iter().flat_map(|piece| &piece.summary.heavy_objects);
        // An object on the floor is partly in the merge's output, and counting it twice could make it a hub for good.
        for &(object, entries) in heavy.filter(|(object, _)| run.floor.is_none() || object.0 > first) {
            *counts.entry(object).or_default() += entries;
        }
    }
    for memtable in &layers.memtables {
        for group in memtable.index(Order::Ops).chunk_by(|a, b| a.columns[0] == b.columns[0]) {
            let entries = group.iter().filter(|entry| entry.is_insert()).count() as u64;
            let object = Id(group[0].columns[0]);
            if entries > 1 || counts.contains_key(&object) {
                *counts.entry(object).or_default() += entries;
            }
        }
    }
    let mut heavy: Vec<_> = counts.into_iter().filter(|(_, entries)| *entries >= at_least).collect();
    heavy.sort_unstable_by_key(|&(object, entries)| (std::cmp::Reverse(entries), object));
    heavy
}
