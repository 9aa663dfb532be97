//! Counts without scanning, after RDF-3X's aggregated indexes.
//!
//! Directories carry running totals and a block is a trie, so the number of entries before any key is one
//! seek, and the size of a range is two.

use hexad_model::{Id, Order, Result};
use rustc_hash::FxHashMap;

use crate::entry::{Entry, Key, precedes};
use crate::file::Rank;
use crate::run::IndexRun;
use crate::snapshot::View;
use crate::store::Layers;

/// Neighbouring pairs of a memtable's range that are compared, to tell how many distinct values it has.
const MEMTABLE_SAMPLES: usize = 16;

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
    let mut total = Estimate::default();
    let mut add = |layer: Estimate| {
        total.entries += layer.entries;
        total.distinct_next += layer.distinct_next.max(1).min(layer.entries);
    };
    for run in view.runs().index(order) {
        add(in_run(run, prefix.len(), [low, high])?);
    }
    for memtable in view.memtables() {
        let entries = &memtable.indexes[order as usize];
        let [start, end] =
            [low, high].map(|key| entries.partition_point(|entry| precedes(&entry.key(), &key)));
        add(in_memtable(&entries[start..end], prefix.len()));
    }
    Ok(total)
}

fn in_run(run: &IndexRun, prefix_len: usize, bounds: [Key; 2]) -> Result<Estimate> {
    if prefix_len == 0 {
        return Ok(Estimate { entries: run.summary.entries, distinct_next: run.summary.distinct_firsts });
    }
    let rank = |key: &Key| -> Result<Rank> {
        let Some((block, start)) = run.table.block_at(key)? else { return Ok(run.table.end()) };
        let (pairs, entries) = block.rank(key);
        Ok(Rank { pairs: start.pairs + pairs as u64, entries: start.entries + entries as u64 })
    };
    let ranks = [rank(&bounds[0])?, rank(&bounds[1])?];
    let entries = ranks[1].entries - ranks[0].entries;
    Ok(Estimate {
        entries,
        distinct_next: if prefix_len == 1 { ranks[1].pairs - ranks[0].pairs } else { entries },
    })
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
    for &(object, entries) in layers.runs.index(Order::Ops).iter().flat_map(|run| &run.summary.heavy_objects)
    {
        *counts.entry(object).or_default() += entries;
    }
    for memtable in &layers.memtables {
        for group in memtable.indexes[Order::Ops as usize].chunk_by(|a, b| a.columns[0] == b.columns[0]) {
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
