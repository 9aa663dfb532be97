//! The merge join of a batch with one triple pattern.
//!
//! The batch is sorted by the pattern's bound positions, and its distinct keys are merged with the index in
//! one forward pass that skips what lies between them. A star is a series of these on one key: the rows
//! stay sorted, and each pattern sees only the keys that survived the one before.

use std::borrow::Cow;
use std::ops;

use hexad_model::{Id, Order, Result};
use hexad_store::{Estimate, Matches, Scan, Snapshot};
use smallvec::SmallVec;

use super::Site;
use super::graph_filter::GraphFilter;
use super::sift::Semijoin;
use super::step::{BoxOperator, Input, Need, Operator, Step};
use super::test_here::Tester;
use crate::physical::{GraphSet, Graphs, Match, Place, Test};
use crate::rows::{Batch, add, sorted_rows};

/// So many quads that a scan only counts take about as long as one that it reads.
const SUMMED_QUADS_PER_ROW: usize = 64;
/// From so many keys on, it pays to count their values in place, if nothing else of their rows is read.
const SUMMED_KEYS_MIN: f64 = 256.0;
/// Entries that are only counted for their keys are read so many at a time, which the processor's cache holds.
const COUNTED_ROWS_MAX: usize = 4_096;
/// The rows of a key are copied this many at a time, which is one instruction.
const STRIDE: usize = 4;

impl Match {
    /// No index begins with the graph. So a long scan of one graph would read all the others too, but for this.
    pub fn snapshot(&self, site: &dyn Site) -> Snapshot {
        match self.graphs {
            // No graph has the greatest id.
            Graphs::Only(graph) if self.may_be_long => site.snapshot().for_graph(graph.unwrap_or(Id::MAX)),
            _ => site.snapshot().clone(),
        }
    }

    /// Whether it seeks rows, and finds for them the ids that are to be tested.
    pub(super) fn can_apply(&self, test: &Test) -> bool {
        self.places.contains(&Place::Free(test.var))
            && self.places.iter().any(|place| matches!(place, Place::Bound(_)))
    }

    /// About how many entries it reads, if it has no bound variable.
    pub fn entries(&self, site: &dyn Site) -> Result<u64> {
        Ok(estimate(&self.snapshot(site), self.order, &self.constant_prefix(), self.within.as_deref())?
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

struct IndexJoin<'a> {
    site: &'a dyn Site,
    pattern: Cow<'a, Match>,
    tester: Option<Box<Tester<'a>>>,
    /// Whether the `matches` are yet to be tested, and then counted or paired.
    is_testing: bool,
    rows_wanted: usize,
    semijoin: Semijoin,
    filter: GraphFilter,
    matches: Matches,
    sweep: Option<Sweep>,
}

/// One batch's pass over the index.
struct Sweep {
    batch: Batch,
    /// `None` if each row has a key of its own, and they are in order.
    groups: Option<Groups>,
    /// How many entries each key has, if they need only be counted.
    counts: Option<Vec<u64>>,
    range: Option<Progress>,
    /// The next is the last.
    scans: SmallVec<[Scan; 1]>,
    rows_max: usize,
    /// Whether the last read filled a batch. It is then likely to go on for many more.
    was_full: bool,
    previous: Option<(u32, [Id; 3])>,
    pairs: Pairs,
}

/// It reads at most `rows_wanted` entries for each batch that it gives. It leaves out those that fail a `test` that it
/// [can apply](Match::can_apply).
pub(super) fn join_index<'a>(
    site: &'a dyn Site,
    pattern: &'a Match,
    test: Option<&'a Test>,
    rows_wanted: usize,
) -> BoxOperator<'a> {
    let (semijoin, filter, matches, sweep, is_testing) = Default::default();
    let (mut pattern, tester) = (Cow::Borrowed(pattern), test.map(Tester::new).map(Box::new));
    if let Some(test) = test {
        pattern.to_mut().dropped.extend(&test.dropped);
    }
    Box::new(IndexJoin { site, pattern, tester, is_testing, rows_wanted, semijoin, filter, matches, sweep })
}

impl Operator for IndexJoin<'_> {
    fn step(&mut self, input: &mut Input) -> Result<Step> {
        let (site, pattern, matches) = (self.site, &*self.pattern, &mut self.matches);
        let Some(sweep) = &mut self.sweep else {
            input.batch.take_if(|batch| batch.is_empty());
            if let Some(step) = self.semijoin.step(site, pattern, &mut self.filter, &mut input.batch)? {
                return Ok(step);
            }
            let Some(batch) = input.take() else { return Ok(input.lack()) };
            self.sweep = Some(Sweep::new(site, pattern, batch, self.tester.is_some())?);
            return Ok(Step::Worked);
        };
        if !self.is_testing {
            if sweep.pairs.next < matches.len() && !self.filter.is_blocked() {
                return sweep.next_pairs(site, pattern, matches).map(Step::Rows);
            }
            if !self.filter.is_blocked() && !sweep.read(site, pattern, self.rows_wanted, matches)? {
                let Some(Sweep { batch, groups, counts: Some(counts), .. }) = self.sweep.take() else {
                    return Ok(Step::Worked);
                };
                return counted(batch, groups.as_ref(), pattern, &counts).map(Step::Rows);
            }
            let Some(graphs) = self.filter.wanted(site, &pattern.graphs, &matches.columns[3]) else {
                return Ok(Step::Blocked);
            };
            let quads = matches.quads();
            discard_misfits(matches, pattern, graphs, &mut sweep.previous);
            if matches.len() < quads {
                site.note_uneven();
            }
        }
        if let Some(tester) = &mut self.tester {
            let column = pattern.places.iter().position(|place| *place == Place::Free(tester.test.var));
            let ids = &matches.columns[column.expect("it can apply the test")];
            if let Some(counts) = sweep.counts.as_mut().filter(|counts| counts.len() > 1)
                && !self.is_testing
                && tester.count(site, &matches.key, ids, counts)
            {
                return Ok(Step::Worked);
            }
            let kept = tester.select(site, ids);
            self.is_testing = kept.is_none();
            let Some(kept) = kept else { return Ok(Step::Blocked) };
            keep_entries(matches, pattern.prefix_len(), &kept);
        }
        sweep.accept(pattern, matches);
        Ok(Step::Worked)
    }

    fn need(&mut self) -> Need<'_> {
        Need::Work(match (&mut self.tester, &self.pattern.graphs) {
            (Some(tester), _) if self.is_testing => Box::pin(tester.fetch(self.site)),
            (_, Graphs::Allowed(allowed)) => Box::pin(self.filter.fetch_names(self.site, allowed)),
            _ => unreachable!("only a test and names block a scan"),
        })
    }
}

impl Sweep {
    fn new(site: &dyn Site, pattern: &Match, batch: Batch, is_tested: bool) -> Result<Self> {
        let only_counts = pattern.free().all(|(_, var)| pattern.dropped.contains(&var))
            && !matches!(pattern.graph, Some(Place::Bound(_)));
        let (keys, groups) = Groups::of(&batch, pattern);
        let (batch, groups) = match groups {
            Some(groups) => groups.merge_equal_rows(batch, pattern)?,
            None => (batch, None),
        };
        let counts = only_counts.then(|| vec![0; keys.len()]);
        let range = batch.columns.is_empty().then(Progress::default);
        let (snapshot, prefix_len) = (pattern.snapshot(site), pattern.prefix_len());
        let mut scans: SmallVec<[Scan; 1]> = match &pattern.within {
            None => [snapshot.scan(pattern.order, prefix_len, keys)].into(),
            Some(ranges) => {
                let scan = |range| snapshot.scan_range(pattern.order, &keys[0][..prefix_len], range);
                ranges.iter().rev().cloned().map(scan).collect()
            }
        };
        if let Some(columns) = range.as_ref().and_then(|_| pattern.columns_before_sums()) {
            scans.iter_mut().for_each(|scan| scan.sum_after(columns));
        }
        let are_rows_alike = groups.is_none()
            && batch.weights.is_none()
            && batch.notes.is_none()
            && batch.columns.iter().all(|(var, _)| pattern.dropped.contains(var));
        if are_rows_alike
            && (prefix_len, pattern.graph, pattern.merged) == (2, None, false)
            && !(only_counts || is_tested || range.is_some())
            && batch.len as f64 >= site.tuned(SUMMED_KEYS_MIN)
        {
            scans.iter_mut().for_each(Scan::sum_over_keys);
        }
        let (rows_max, pairs) = (site.batch_rows(batch.len), Pairs::NONE);
        Ok(Self { batch, groups, counts, range, scans, rows_max, was_full: false, previous: None, pairs })
    }

    /// Joins the next of the `matches` with the rows of their keys.
    fn next_pairs(&mut self, site: &dyn Site, pattern: &Match, matches: &Matches) -> Result<Batch> {
        let (rows, entries) =
            self.pairs.next(self.groups.as_ref(), &matches.key, site.batch_rows(matches.len()));
        site.spend(rows.len());
        extended(&self.batch, pattern, matches, &rows, entries.as_deref())
    }

    /// Replaces `matches` with the next entries. False if none were left.
    fn read(
        &mut self,
        site: &dyn Site,
        pattern: &Match,
        rows_wanted: usize,
        matches: &mut Matches,
    ) -> Result<bool> {
        if self.was_full {
            self.rows_max = site.batch_rows(self.rows_max * 8);
        }
        let is_counting_keys = self.counts.as_ref().is_some_and(|counts| counts.len() > 1);
        self.rows_max =
            self.rows_max.min(if is_counting_keys { rows_wanted.min(COUNTED_ROWS_MAX) } else { rows_wanted });
        loop {
            let Some(scan) = self.scans.last_mut() else { return Ok(false) };
            if scan.next(matches, self.rows_max)? {
                break;
            }
            self.scans.pop();
        }
        let (read, quads) = (matches.len(), matches.quads());
        site.spend(read.max(quads / SUMMED_QUADS_PER_ROW));
        self.was_full = quads * 2 > self.rows_max;
        if let Some(range) = self.range.as_mut().filter(|_| self.was_full) {
            range.note_read(site, pattern, quads)?;
        }
        Ok(true)
    }

    /// Counts the `matches` that have just been read and fit the pattern, or gets ready to pair them.
    fn accept(&mut self, pattern: &Match, matches: &mut Matches) {
        if let Some(counts) = &mut self.counts {
            match &matches.times[..] {
                [] => matches.key.iter().for_each(|&key| counts[key as usize] += 1),
                times => {
                    matches.key.iter().zip(times).for_each(|(&key, times)| counts[key as usize] += times)
                }
            }
            if !pattern.counted && matches!(counts[..], [count] if count > 0) {
                self.scans.clear();
            }
        } else {
            merge_runs(matches, pattern);
            self.pairs = Pairs { next: 0, skip: 0 };
        }
    }
}

/// How much has been read of the range of an index that a pipeline starts from, which tells how far on the task is.
#[derive(Default)]
struct Progress {
    read_entries: u64,
    /// Looked up only if the range turns out to be long.
    all_entries: Option<u64>,
}

impl Progress {
    fn note_read(&mut self, site: &dyn Site, pattern: &Match, entries: usize) -> Result<()> {
        let all_entries = match self.all_entries {
            Some(entries) => entries,
            None => pattern.entries(site)?,
        };
        (self.read_entries, self.all_entries) = (self.read_entries + entries as u64, Some(all_entries));
        site.note_progress(self.read_entries, all_entries);
        Ok(())
    }
}

/// A batch's rows, by key: those of key `k` are `rows[starts[k]..starts[k + 1]]`.
struct Groups {
    rows: Vec<u32>,
    starts: Vec<u32>,
}

impl Groups {
    fn of(batch: &Batch, pattern: &Match) -> (Vec<[Id; 3]>, Option<Self>) {
        let (mut template, mut bound) = ([Id::UNBOUND; 3], SmallVec::<[_; 3]>::new());
        for (position, place) in pattern.places.into_iter().enumerate() {
            match place {
                Place::Const(id) => template[position] = id,
                Place::Bound(var) => bound.push((position, batch.column(var))),
                Place::Free(_) => break,
            }
        }
        // So it is for a look-up, and all along a star of single values.
        if batch.len == 1 {
            bound.iter().for_each(|(position, ids)| template[*position] = ids[0]);
            return (vec![template], None);
        }
        if let [(position, ids)] = &bound[..]
            && ids.is_sorted_by(|a, b| a < b)
        {
            return (ids.iter().map(|&id| key_with(template, *position, id)).collect(), None);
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
                    keys.push(key_with(template, *position, id));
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
        (keys, Some(Self { rows, starts }))
    }

    /// If the rows are nothing but their keys, equal ones are now side by side, and one can stand for all.
    fn merge_equal_rows(self, batch: Batch, pattern: &Match) -> Result<(Batch, Option<Self>)> {
        let keys = self.starts.len() - 1;
        if keys == batch.len
            || !batch.columns.iter().all(|(var, _)| pattern.places.contains(&Place::Bound(*var)))
        {
            return Ok((batch, Some(self)));
        }
        let firsts: Vec<u32> = self.starts[..keys].iter().map(|&start| self.rows[start as usize]).collect();
        let mut merged = batch.take(&firsts);
        if pattern.counted {
            let total =
                |key| self.rows_of(key).iter().try_fold(0, |sum, &row| add(sum, batch.weight(row as usize)));
            merged.weights = Some((0..keys).map(total).collect::<Result<_>>()?);
        }
        Ok((merged, None))
    }

    #[inline]
    fn rows_of(&self, key: usize) -> &[u32] {
        &self.rows[self.starts[key] as usize..self.starts[key + 1] as usize]
    }
}

/// It is put together in registers. Changing the template and then copying it would wait for that write at each row.
#[inline(always)]
fn key_with(template: [Id; 3], position: usize, id: Id) -> [Id; 3] {
    std::array::from_fn(|column| if column == position { id } else { template[column] })
}

/// The rows that matched, each as many more times as it did. `counts` has that for each key.
fn counted(mut batch: Batch, groups: Option<&Groups>, pattern: &Match, counts: &[u64]) -> Result<Batch> {
    let matched = || counts.iter().enumerate().filter(|(_, count)| **count > 0);
    batch.columns.retain(|(var, _)| !pattern.dropped.contains(var));
    let mut output = match groups {
        None => batch.filter(|row| counts[row] > 0),
        Some(groups) if counts.contains(&0) => {
            batch.take(&Vec::from_iter(matched().flat_map(|(key, _)| groups.rows_of(key)).copied()))
        }
        Some(groups) => batch.take(&groups.rows),
    };
    if pattern.counted && counts.iter().any(|count| *count > 1) {
        let rows_of = |key| groups.map_or(1, |groups| groups.rows_of(key).len());
        output
            .multiply_weights(matched().flat_map(|(key, &count)| std::iter::repeat_n(count, rows_of(key))))?;
    }
    Ok(output)
}

/// Pairs each index entry with each row of its key, a bounded number at a time.
struct Pairs {
    next: usize,
    /// The rows of the next entry that are already done.
    skip: usize,
}

impl Pairs {
    const NONE: Self = Self { next: usize::MAX, skip: 0 };

    /// The row and the entry of each of the next pairs. `keys` has each entry's. The entries are left out if they are
    /// simply all of them, in order.
    fn next<'k>(
        &mut self,
        groups: Option<&Groups>,
        keys: &'k [u32],
        pairs_max: usize,
    ) -> (Cow<'k, [u32]>, Option<Vec<u32>>) {
        let Some(groups) = groups.filter(|groups| groups.starts.len() <= groups.rows.len()) else {
            self.next = keys.len();
            let only_rows = |groups: &Groups| keys.iter().map(|&key| groups.rows[key as usize]).collect();
            return (groups.map_or(Cow::Borrowed(keys), only_rows), None);
        };
        let mut len = 0;
        let mut left = keys[self.next..].iter().map(|&key| groups.rows_of(key as usize).len());
        while let Some(pairs) = left.next().filter(|_| len < self.skip + pairs_max) {
            len += pairs;
        }
        let len = pairs_max.min(len - self.skip);
        let (mut rows, mut entries, mut filled) = (vec![0; len + STRIDE], vec![0; len + STRIDE], 0);
        let Self { mut next, mut skip } = *self;
        while filled < len {
            let key = keys[next] as usize;
            let (start, end) = (groups.starts[key] as usize + skip, groups.starts[key + 1] as usize);
            let taken = (end - start).min(len - filled);
            match groups.rows[start..].first_chunk::<STRIDE>() {
                // Most keys have few rows. Copying more than those spares a loop whose end could not be predicted.
                Some(stride) if taken <= STRIDE => {
                    rows[filled..][..STRIDE].copy_from_slice(stride);
                    entries[filled..][..STRIDE].fill(next as u32);
                }
                _ => {
                    rows[filled..][..taken].copy_from_slice(&groups.rows[start..][..taken]);
                    entries[filled..][..taken].fill(next as u32);
                }
            }
            filled += taken;
            (next, skip) = if start + taken == end { (next + 1, 0) } else { (next, skip + taken) };
        }
        *self = Self { next, skip };
        rows.truncate(len);
        entries.truncate(len);
        (rows.into(), Some(entries))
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
        output.multiply_weights((0..rows.len()).map(|row| matches.times[entry(row)]))?;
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
    // Without a branch, which could not be predicted.
    let (mut starts, mut runs) = (vec![0u32; matches.len()], 1);
    for (entry, starts_run) in (1..).zip(starts_run) {
        starts[runs] = entry;
        runs += usize::from(starts_run);
    }
    starts[runs] = matches.len() as u32;
    let mut sums = std::mem::take(&mut matches.times);
    if pattern.counted {
        sums.iter_mut().fold(0, |total, sum| {
            *sum += total;
            *sum
        });
        let before = |entry: u32| sums.get((entry as usize).wrapping_sub(1)).copied().unwrap_or(entry.into());
        matches.times = starts[..=runs].windows(2).map(|run| before(run[1]) - before(run[0])).collect();
    }
    keep_entries(matches, pattern.prefix_len(), &starts[..runs]);
}

/// Keeps the entries at these rising positions, and leaves their `times` alone.
fn keep_entries(matches: &mut Matches, prefix_len: usize, kept: &[u32]) {
    fn keep<T: Copy>(values: &mut Vec<T>, kept: &[u32]) {
        kept.iter().enumerate().for_each(|(to, &from)| values[to] = values[from as usize]);
        values.truncate(kept.len());
    }
    if kept.len() < matches.len() {
        keep(&mut matches.key, kept);
        matches.columns[prefix_len..].iter_mut().for_each(|column| keep(column, kept));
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
