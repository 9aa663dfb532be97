//! The merge join of a batch with one triple pattern.
//!
//! The batch is sorted by the pattern's bound positions, and its distinct keys are merged with the index in
//! one forward pass that skips what lies between them. A star is a series of these on one key: the rows
//! stay sorted, and each pattern sees only the keys that survived the one before.

use std::ops;

use async_stream::try_stream;
use futures::TryStreamExt;
use hexad_model::{Id, Order, Result};
use hexad_store::{Estimate, Matches, Snapshot};

use super::Rows;
use super::sift::Semijoin;
use crate::physical::{GraphSet, Graphs, Match, Place};
use crate::rows::{Batch, add, multiply, sorted_rows};
use crate::worker::Context;

/// So many quads that a scan only counts take about as long as one that it reads.
const SUMMED_QUADS_PER_ROW: usize = 64;

impl Match {
    /// No index begins with the graph. So a long scan of one graph would read all the others too, but for this.
    pub fn snapshot(&self, context: &Context) -> Snapshot {
        match self.graphs {
            // No graph has the greatest id.
            Graphs::Only(graph) if self.may_be_long => context.snapshot().for_graph(graph.unwrap_or(Id::MAX)),
            _ => context.snapshot().clone(),
        }
    }

    /// About how many entries it reads, if it has no bound variable.
    pub fn entries(&self, context: &Context) -> Result<u64> {
        Ok(estimate(&self.snapshot(context), self.order, &self.constant_prefix(), self.within.as_deref())?
            .entries)
    }
}

/// Counts the entries under `prefix`, or only those whose next column is `within` some ranges.
pub(crate) fn estimate(
    snapshot: &Snapshot,
    order: Order,
    prefix: &[Id],
    within: Option<&[ops::Range<Id>]>,
) -> Result<Estimate> {
    let Some(ranges) = within.filter(|_| prefix.len() < 3) else { return snapshot.estimate(order, prefix) };
    let mut total = Estimate::default();
    for range in ranges {
        let part = snapshot.estimate_range(order, prefix, range.clone())?;
        total.entries += part.entries;
        total.distinct_next += part.distinct_next;
    }
    Ok(total)
}

/// It reads at most `rows_wanted` entries for each batch that it gives.
pub(super) fn join_index<'a>(
    context: &'a Context,
    pattern: &'a Match,
    rows_wanted: usize,
    mut input: Rows<'a>,
) -> Rows<'a> {
    Box::pin(try_stream! {
        let (mut matches, mut semijoin) = (Matches::default(), Semijoin::default());
        let snapshot = pattern.snapshot(context);
        let only_counts = pattern.free().all(|(_, var)| pattern.dropped.contains(&var))
            && !matches!(pattern.graph, Some(Place::Bound(_)));
        while let Some(batch) = input.try_next().await? {
            if batch.is_empty() {
                continue;
            }
            if let Some(sifted) = semijoin.apply(context, pattern, &batch).await? {
                yield sifted;
                continue;
            }
            let (keys, groups) = Groups::of(&batch, pattern);
            let (batch, groups) = groups.merge_equal_rows(batch, pattern)?;
            let mut counts = vec![0; if only_counts { keys.len() } else { 0 }];
            let mut range = batch.columns.is_empty().then(Progress::default);
            let mut scans = match &pattern.within {
                None => vec![snapshot.scan(pattern.order, pattern.prefix_len(), keys)],
                Some(ranges) => {
                    let scan = |range: &ops::Range<Id>| snapshot.scan_range(pattern.order, &keys[0][..pattern.prefix_len()], range.clone());
                    ranges.iter().rev().map(scan).collect()
                }
            };
            if let Some(columns) = pattern.columns_before_sums().filter(|_| range.is_some()) {
                scans.iter_mut().for_each(|scan| scan.sum_after(columns));
            }
            let (mut rows_max, mut previous) = (context.batch_rows(batch.len).min(rows_wanted), None);
            while let Some(scan) = scans.last_mut() {
                if !scan.next(&mut matches, rows_max)? {
                    scans.pop();
                    continue;
                }
                let (read, quads) = (matches.len(), matches.quads());
                context.pace(read.max(quads / SUMMED_QUADS_PER_ROW)).await?;
                // A scan that fills a batch is likely to go on for many more.
                let was_full = quads * 2 > rows_max;
                if let Some(range) = range.as_mut().filter(|_| was_full) {
                    range.note_read(context, pattern, quads)?;
                }
                discard_misfits(&mut matches, pattern, pattern.graphs.within(&context.header.dataset), &mut previous);
                if matches.len() < quads {
                    context.note_uneven();
                }
                if only_counts {
                    matches.key.iter().enumerate().for_each(|(row, &key)| counts[key as usize] += matches.times(row));
                } else {
                    merge_runs(&mut matches, pattern);
                    let mut pairs = Pairs { groups: &groups, keys: &matches.key, next: 0, skip: 0 };
                    while let Some((rows, entries)) = pairs.next(context.batch_rows(matches.len())) {
                        context.pace(rows.len()).await?;
                        yield extended(&batch, pattern, &matches, &rows, entries.as_deref())?;
                    }
                }
                if was_full {
                    rows_max = context.batch_rows(rows_max * 8).min(rows_wanted);
                }
            }
            if only_counts {
                yield groups.counted(&batch, pattern, &counts)?;
            }
        }
    })
}

/// How much has been read of the range of an index that a pipeline starts from, which tells how far on the task is.
#[derive(Default)]
struct Progress {
    read_entries: u64,
    /// Looked up only if the range turns out to be long.
    all_entries: Option<u64>,
}

impl Progress {
    fn note_read(&mut self, context: &Context, pattern: &Match, entries: usize) -> Result<()> {
        let all_entries = match self.all_entries {
            Some(entries) => entries,
            None => pattern.entries(context)?,
        };
        (self.read_entries, self.all_entries) = (self.read_entries + entries as u64, Some(all_entries));
        context.note_progress(self.read_entries, all_entries);
        Ok(())
    }
}

/// A batch's rows, by key: those of key `k` are `rows[starts[k]..starts[k + 1]]`.
struct Groups {
    rows: Vec<u32>,
    starts: Vec<u32>,
}

impl Groups {
    fn of(batch: &Batch, pattern: &Match) -> (Vec<[Id; 3]>, Self) {
        let (mut template, mut bound) = ([Id::UNBOUND; 3], Vec::new());
        for (position, place) in pattern.places.into_iter().enumerate() {
            match place {
                Place::Const(id) => template[position] = id,
                Place::Bound(var) => bound.push((position, batch.column(var))),
                Place::Free(_) => break,
            }
        }
        // Stable sorts from the last column to the first.
        let mut columns = bound.iter().rev().map(|(_, ids)| ids);
        let mut rows = columns.next().map_or_else(|| (0..batch.len as u32).collect(), |ids| sorted_rows(ids));
        for ids in columns {
            let ids: Vec<Id> = rows.iter().map(|&row| ids[row as usize]).collect();
            rows = sorted_rows(&ids).into_iter().map(|position| rows[position as usize]).collect();
        }

        let (mut keys, mut starts) = (Vec::with_capacity(batch.len), Vec::with_capacity(batch.len + 1));
        if let [(position, ids)] = &bound[..] {
            let mut previous = Id::MAX;
            for (start, id) in rows.iter().map(|&row| ids[row as usize]).enumerate() {
                if std::mem::replace(&mut previous, id) != id {
                    keys.push(std::array::from_fn(|i| if i == *position { id } else { template[i] }));
                    starts.push(start as u32);
                }
            }
        } else {
            for (start, &row) in rows.iter().enumerate() {
                bound.iter().for_each(|(position, ids)| template[*position] = ids[row as usize]);
                if keys.last() != Some(&template) {
                    keys.push(template);
                    starts.push(start as u32);
                }
            }
        }
        starts.push(batch.len as u32);
        (keys, Self { rows, starts })
    }

    /// If the rows are nothing but their keys, equal ones are now side by side, and one can stand for all.
    fn merge_equal_rows(self, batch: Batch, pattern: &Match) -> Result<(Batch, Self)> {
        let keys = self.starts.len() - 1;
        if keys == batch.len
            || !batch.columns.iter().all(|(var, _)| pattern.places.contains(&Place::Bound(*var)))
        {
            return Ok((batch, self));
        }
        let firsts: Vec<u32> = self.starts[..keys].iter().map(|&start| self.rows[start as usize]).collect();
        let mut merged = batch.take(&firsts);
        if pattern.counted {
            let total =
                |key| self.rows_of(key).iter().try_fold(0, |sum, &row| add(sum, batch.weight(row as usize)));
            merged.weights = Some((0..keys).map(total).collect::<Result<_>>()?);
        }
        Ok((merged, Self { rows: (0..keys as u32).collect(), starts: (0..=keys as u32).collect() }))
    }

    #[inline]
    fn rows_of(&self, key: usize) -> &[u32] {
        &self.rows[self.starts[key] as usize..self.starts[key + 1] as usize]
    }

    /// The rows that matched, each as many more times as it did.
    fn counted(&self, batch: &Batch, pattern: &Match, counts: &[u64]) -> Result<Batch> {
        let matched = || counts.iter().enumerate().filter(|(_, count)| **count > 0);
        let kept: Vec<u32>;
        let rows = if counts.contains(&0) {
            kept = matched().flat_map(|(key, _)| self.rows_of(key)).copied().collect();
            &kept
        } else {
            &self.rows
        };
        let mut output = batch.take_without(rows, &pattern.dropped);
        if pattern.counted && counts.iter().any(|count| *count > 1) {
            let times = matched().flat_map(|(key, &count)| self.rows_of(key).iter().map(move |_| count));
            let weights = times.enumerate().map(|(row, count)| multiply(output.weight(row), count));
            output.weights = Some(weights.collect::<Result<_>>()?);
        }
        Ok(output)
    }
}

/// Pairs each index entry with each row of its key, a bounded number at a time.
struct Pairs<'a> {
    groups: &'a Groups,
    keys: &'a [u32],
    next: usize,
    /// The rows of the next entry that are already done.
    skip: usize,
}

impl Pairs<'_> {
    /// The row and the entry of each pair. The entries are left out if they are simply all of them, in order.
    fn next(&mut self, pairs_max: usize) -> Option<(Vec<u32>, Option<Vec<u32>>)> {
        if self.next == self.keys.len() {
            return None;
        }
        if self.groups.starts.len() == self.groups.rows.len() + 1 {
            self.next = self.keys.len();
            return Some((self.keys.iter().map(|&key| self.groups.rows[key as usize]).collect(), None));
        }
        let (mut rows, mut entries) =
            (Vec::with_capacity(self.keys.len()), Vec::with_capacity(self.keys.len()));
        while self.next < self.keys.len() && rows.len() < pairs_max {
            let group = &self.groups.rows_of(self.keys[self.next] as usize)[self.skip..];
            let taken = group.len().min(pairs_max - rows.len());
            for &row in &group[..taken] {
                rows.push(row);
                entries.push(self.next as u32);
            }
            (self.next, self.skip) =
                if taken == group.len() { (self.next + 1, 0) } else { (self.next, self.skip + taken) };
        }
        Some((rows, Some(entries)))
    }
}

fn extended(
    batch: &Batch,
    pattern: &Match,
    matches: &Matches,
    rows: &[u32],
    entries: Option<&[u32]>,
) -> Result<Batch> {
    let gather = |column: usize| {
        let ids = &matches.columns[column];
        entries
            .map_or_else(|| ids.clone(), |entries| entries.iter().map(|&entry| ids[entry as usize]).collect())
    };
    let mut output = batch.take_without(rows, &pattern.dropped);
    for (column, var) in pattern.free().filter(|(_, var)| !pattern.dropped.contains(var)) {
        if output.get(var).is_none() {
            output.columns.push((var, gather(column)));
        }
    }
    if pattern.counted && !matches.times.is_empty() {
        let entry = |row: usize| entries.map_or(row, |entries| entries[row] as usize);
        let weight = |row| multiply(output.weight(row), matches.times[entry(row)]);
        output.weights = Some((0..rows.len()).map(weight).collect::<Result<_>>()?);
    }
    let Some(Place::Bound(var)) = pattern.graph else { return Ok(output) };
    let (wanted, found) = (batch.column(var), gather(3));
    Ok(output.filter(|row| wanted[rows[row] as usize] == found[row]))
}

/// If nothing reads the last column of the ordering, entries that differ only there lie side by side, and one can
/// stand for all.
fn merge_runs(matches: &mut Matches, pattern: &Match) {
    let is_dropped = |place| matches!(place, Place::Free(var) if pattern.dropped.contains(&var));
    if !is_dropped(pattern.places[2]) || pattern.graph.is_some() || matches.is_empty() {
        return;
    }
    let mut starts_run: Vec<bool> = matches.key.windows(2).map(|pair| pair[0] != pair[1]).collect();
    for (column, _) in pattern.free().filter(|(_, var)| !pattern.dropped.contains(var)) {
        let pairs = matches.columns[column].windows(2);
        starts_run.iter_mut().zip(pairs).for_each(|(starts, pair)| *starts |= pair[0] != pair[1]);
    }
    if !starts_run.contains(&false) {
        return;
    }
    let mut starts = vec![0];
    starts.extend((1..matches.len()).filter(|entry| starts_run[entry - 1]));
    let ends = starts[1..].iter().copied().chain([matches.len()]);
    let times = starts.iter().zip(ends).map(|(&start, end)| match matches.times.get(start..end) {
        Some(sums) => sums.iter().sum(),
        None => (end - start) as u64,
    });
    matches.times = if pattern.counted { times.collect() } else { Vec::new() };
    matches.key = starts.iter().map(|&entry| matches.key[entry]).collect();
    for column in &mut matches.columns[pattern.prefix_len()..] {
        *column = starts.iter().map(|&entry| column[entry]).collect();
    }
}

/// Removes entries of other graphs, repeats of a triple in a merged graph, and entries in which a variable
/// that occurs twice has two values. `previous` carries the last triple from one call to the next.
fn discard_misfits(
    matches: &mut Matches,
    pattern: &Match,
    graphs: GraphSet<'_>,
    previous: &mut Option<(u32, [Id; 3])>,
) {
    let repeats = pattern.repeats();
    if repeats.is_empty() && !pattern.merged && graphs.contains_all(&matches.columns[3]) {
        return;
    }
    let (filled, mut kept) = (pattern.prefix_len()..4, 0);
    for entry in 0..matches.len() {
        let id = |column: usize| {
            if filled.contains(&column) { matches.columns[column][entry] } else { Id::UNBOUND }
        };
        if !graphs.contains(id(3)) || repeats.iter().any(|&(a, b)| id(a) != id(b)) {
            continue;
        }
        let triple = Some((matches.key[entry], [id(0), id(1), id(2)]));
        if pattern.merged && std::mem::replace(previous, triple) == triple {
            continue;
        }
        matches.key[kept] = matches.key[entry];
        matches.columns[filled.clone()].iter_mut().for_each(|column| column[kept] = column[entry]);
        if !matches.times.is_empty() {
            matches.times[kept] = matches.times[entry];
        }
        kept += 1;
    }
    matches.times.truncate(kept);
    matches.key.truncate(kept);
    matches.columns.iter_mut().for_each(|column| column.truncate(kept));
}
