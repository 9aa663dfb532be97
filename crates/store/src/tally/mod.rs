//! Exact counts of a range of one ordering, mostly without reading it.
//!
//! The range is cut until each part can be counted in one of these ways:
//!
//! - **By ranks.** One run has nearly all of the part, and each of its entries there is a visible triple of its own. Their
//!   number is a difference of two ranks. Only the triples that other layers mention are looked up, to correct it.
//! - **By the ranks of several runs,** in the same way, once it has been shown that they are [apart](apart).
//! - **By a scan,** if the part is short.
//! - **By its changes.** The store [keeps](kept) the answers to recent questions, each with its commit. The triples that
//!   were written between that commit and the snapshot are looked up at both.
//!
//! So a first count costs as much as the young layers are large, and later ones as much as has been written since. The most
//! common are [made ahead](totals).

mod apart;
mod kept;
mod part;
mod totals;

use std::ops::Range;
use std::sync::Arc;

use hexad_model::{Commit, GraphTarget, Id, Order, Result};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

pub(crate) use self::kept::KeptCounts;
pub(crate) use self::part::Part;
use crate::entry::Key;
use crate::run::{IndexRun, Run, Runs};
use crate::snapshot::View;
use crate::store::Layers;
use crate::{Matches, Scan, Snapshot};

/// About how many entries one step scans, unless its caller says otherwise.
pub const TALLY_STEP_ENTRIES: u64 = 32 << 10;
/// Looking one triple up takes as long as scanning so many entries.
const ENTRIES_PER_LOOK_UP: u64 = 16;
/// Finding a part's ranks in one layer takes as long as scanning so many.
const ENTRIES_PER_RANK: u64 = 256;
/// So many entries of runs are shown to be apart in the time that one is scanned among many runs.
const APART_ENTRIES_PER_ENTRY: u64 = 4;
const BATCH_ROWS: usize = 4096;

/// What is to be counted.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Question {
    pub order: Order,
    /// At most two columns, and at most one if the groups are of the next.
    pub prefix: Vec<Id>,
    pub graphs: GraphTarget,
    /// Whether a triple counts once, however many of the graphs hold it. There are no groups of graphs then.
    pub merged: bool,
    pub by: Groups,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Groups {
    /// A single one, which is called [`Id::UNBOUND`].
    One,
    /// The values of the column after the prefix.
    NextColumn,
    Graph,
}

impl Question {
    fn keys(&self) -> Range<Key> {
        keys_with(&self.prefix.iter().map(|id| id.0).collect::<Vec<_>>())
    }

    /// How many of the first columns tell the groups apart.
    fn columns(&self) -> usize {
        self.prefix.len() + usize::from(self.by == Groups::NextColumn)
    }

    /// Whether `other` asks for the sum of this one's groups, or for one of them.
    fn includes(&self, other: &Self) -> bool {
        (self.order, self.graphs, self.merged) == (other.order, other.graphs, other.merged)
            && (self.by, other.by) == (Groups::NextColumn, Groups::One)
            && other.prefix.strip_prefix(&self.prefix[..]).is_some_and(|rest| rest.len() <= 1)
    }

    fn group_of(&self, key: &Key, graph: Id) -> Id {
        match self.by {
            Groups::One => Id::UNBOUND,
            Groups::NextColumn => Id(key[self.prefix.len()]),
            Groups::Graph => graph,
        }
    }
}

/// No term has the greatest id, so nothing is lost by leaving the last key out.
pub(crate) fn keys_with(prefix: &[u64]) -> Range<Key> {
    let (mut start, mut end) = ([0; 3], [u64::MAX; 3]);
    start[..prefix.len()].copy_from_slice(prefix);
    end[..prefix.len()].copy_from_slice(prefix);
    start..end
}

/// What all who work on one count share.
struct Work {
    question: Question,
    view: Arc<View>,
    earlier: Option<kept::Earlier>,
    step_entries: u64,
    /// The next is the last.
    pending: Mutex<Vec<Range<Key>>>,
}

/// A scan whose rows are being added up. No part is smaller than a triple, which may be in millions of graphs.
struct Reading {
    scan: Scan,
    /// Those that it looks up, unless it reads a range.
    triples: Option<Arc<Vec<[Id; 3]>>>,
    sign: i64,
    previous: Option<Key>,
}

/// A count in progress. After an error it must not be used again.
pub struct Tally {
    work: Arc<Work>,
    /// What this one has added up. With an earlier answer they are differences.
    sums: FxHashMap<Id, i64>,
    /// False once some of the sums have been taken out.
    is_whole: bool,
    readings: Vec<Reading>,
    matches: Matches,
}

impl Snapshot {
    /// Starts to answer `question`, in steps that take about as long as a scan of `step_entries`.
    pub fn tally(&self, question: Question, step_entries: u64) -> Result<Tally> {
        assert!(question.columns() < 3 && !(question.merged && question.by == Groups::Graph));
        let view = match question.graphs {
            GraphTarget::One(graph) => self.for_graph(graph).0,
            _ => self.0.clone(),
        };
        let earlier = view.kept_counts.nearest(&question, &view)?;
        let pending = Mutex::new(vec![question.keys()]);
        Ok(Tally::of(Arc::new(Work { question, view, earlier, step_entries: step_entries.max(1), pending })))
    }
}

impl Tally {
    fn of(work: Arc<Work>) -> Self {
        Self {
            work,
            sums: FxHashMap::default(),
            is_whole: true,
            readings: Vec::new(),
            matches: Matches::default(),
        }
    }

    /// Another that takes its steps from the same work. It must be [absorbed](Self::absorb) afterwards.
    #[must_use]
    pub fn helper(&self) -> Self {
        Self::of(self.work.clone())
    }

    pub fn absorb(&mut self, helper: Self) {
        self.readings.extend(helper.readings);
        helper.sums.into_iter().for_each(|(group, sum)| *self.sums.entry(group).or_default() += sum);
    }

    /// The memory that it needs to take one more step, and then to finish.
    pub fn size_bytes(&self) -> usize {
        let earlier =
            self.work.earlier.as_ref().map_or(0, |it| it.counts.groups.len() + 3 * it.cleared.len());
        // A table that grows is there twice, and so is one that becomes a list.
        (3 * self.sums.capacity() + earlier) * size_of::<(Id, i64)>() + self.matches.size_bytes()
    }

    /// Does some work, and says how many entries a scan would have read in that time. `None` if no part is waiting. A helper
    /// that is still at work may yet leave some.
    pub fn step(&mut self) -> Result<Option<u64>> {
        let work = self.work.clone();
        if !self.readings.is_empty() {
            return self.read(work.step_entries).map(Some);
        }
        let Some(keys) = work.pending.lock().pop() else { return Ok(None) };
        let commits = work.earlier.as_ref().map(|earlier| commits_between(&earlier.view, &work.view));
        let mut parts = Part::all(&work.view, work.question.order, &keys, commits.as_ref())?;
        parts.extend(work.earlier.as_ref().and_then(|earlier| Part::of_entries(&earlier.cleared, &keys)));
        let cost = ENTRIES_PER_RANK * (1 + parts.len() as u64);
        let Some(largest) = (0..parts.len()).max_by_key(|&part| parts[part].len()) else {
            return Ok(Some(cost));
        };
        let (largest, others) = (parts.swap_remove(largest), parts);
        let (middle, other_entries) = (largest.middle_key()?, others.iter().map(Part::len).sum::<u64>());
        let (entries, group) = (largest.len() + other_entries, keys_with(&middle[..work.question.columns()]));
        let is_within = |key: &Key| keys.start < *key && *key < keys.end;
        let mut cuts = Vec::from_iter([group.start, group.end].into_iter().filter(is_within));

        if commits.is_none()
            && cuts.is_empty()
            && other_entries * ENTRIES_PER_LOOK_UP <= largest.len().min(work.step_entries)
            && let Some((run, graph)) = largest.as_plain(&work.view, &work.question)
        {
            *self.sums.entry(work.question.group_of(&middle, graph)).or_default() += largest.len() as i64;
            let cost = cost + self.correct(&alone(&work.view, [run]), &others, &keys, None)?;
            // These rows are few, and the sums may be taken out only with them.
            return self.read(u64::MAX).map(|_| Some(cost));
        }
        let mut parts = Vec::from_iter(others.into_iter().chain([largest]));
        let may_be_apart = commits.is_none()
            && cuts.is_empty()
            && matches!(work.question.order, Order::Pso | Order::Pos)
            && entries > work.step_entries
            && entries <= work.step_entries * APART_ENTRIES_PER_ENTRY;
        if may_be_apart && keys.start[0] != keys.end[0] {
            let of_predicate = keys_with(&middle[..1]);
            cuts.extend([of_predicate.start, of_predicate.end].into_iter().filter(is_within));
        } else if may_be_apart && let Some(look_ups) = self.add_ranks_if_apart(&mut parts, &keys, &middle)? {
            return self.read(u64::MAX).map(|_| Some(cost + entries / APART_ENTRIES_PER_ENTRY + look_ups));
        }
        cuts.extend(Some(middle).filter(|middle| cuts.is_empty() && is_within(middle)));
        if entries > work.step_entries && !cuts.is_empty() {
            let bounds = [&[keys.start], &cuts[..], &[keys.end]].concat();
            work.pending.lock().extend(bounds.windows(2).rev().map(|pair| pair[0]..pair[1]));
            return Ok(Some(cost));
        }
        let look_ups = match &work.earlier {
            Some(earlier) => self.correct(&earlier.view, &parts, &keys, commits.as_ref())?,
            None => {
                self.begin_scan(keys);
                0
            }
        };
        self.read(work.step_entries)?;
        Ok(Some(cost + entries.min(work.step_entries) + look_ups))
    }

    /// Counts the `parts` of some `keys`, which have one group and one first column, if those that are plain runs are apart and the
    /// others are small. Returns the cost of the look-ups that it has begun.
    fn add_ranks_if_apart(
        &mut self,
        parts: &mut [Part<'_>],
        keys: &Range<Key>,
        middle: &Key,
    ) -> Result<Option<u64>> {
        let work = self.work.clone();
        let as_plain = |part: &Part<'_>| {
            part.as_plain(&work.view, &work.question).map(|(run, graph)| (run.clone(), graph))
        };
        parts.sort_by_cached_key(|part| as_plain(part).is_none());
        let runs = Vec::from_iter(parts.iter().map_while(as_plain));
        let (plain, others) = parts.split_at(runs.len());
        if runs.len() < 2
            || others.iter().map(Part::len).sum::<u64>() * ENTRIES_PER_LOOK_UP > work.step_entries
            || !apart::are_apart(plain, keys, &work.view)?
        {
            return Ok(None);
        }
        for (part, (_, graph)) in plain.iter().zip(&runs) {
            *self.sums.entry(work.question.group_of(middle, *graph)).or_default() += part.len() as i64;
        }
        // They share no triple here, so their order does not matter.
        self.correct(&alone(&work.view, runs.iter().map(|(run, _)| run)), others, keys, None).map(Some)
    }

    fn begin_scan(&mut self, keys: Range<Key>) {
        let Work { question, view, .. } = &*self.work;
        let mut scan = Snapshot(view.clone()).scan_between(question.order, 0, keys);
        if !question.merged {
            scan.sum_after(question.columns());
        }
        self.readings.push(Reading { scan, triples: None, sign: 1, previous: None });
    }

    /// Goes on with the readings until they have ended or given over `rows_max` rows. Returns how many they gave.
    fn read(&mut self, rows_max: u64) -> Result<u64> {
        let mut rows = 0;
        while rows <= rows_max
            && let Some(Reading { scan, triples, sign, previous }) = self.readings.last_mut()
        {
            if !scan.next(&mut self.matches, BATCH_ROWS)? {
                self.readings.pop();
                continue;
            }
            let (question, matches) = (&self.work.question, &self.matches);
            if let Some(triples) = triples {
                let key_of = |row: usize| triples[matches.key[row] as usize].map(|id| id.0);
                add_rows(question, matches, key_of, *sign, previous, &mut self.sums);
            } else {
                let [first, second, third, _] = &matches.columns;
                let key_of = |row: usize| [first[row].0, second[row].0, third[row].0];
                add_rows(question, matches, key_of, *sign, previous, &mut self.sums);
            }
            rows += matches.len() as u64;
        }
        Ok(rows)
    }

    /// The sums have what `counted` holds of the triples that `parts` mention, or that they do in one of `commits`. This begins
    /// the readings that put what the snapshot holds of them in its place. Returns the cost.
    fn correct(
        &mut self,
        counted: &Arc<View>,
        parts: &[Part<'_>],
        keys: &Range<Key>,
        commits: Option<&Range<Commit>>,
    ) -> Result<u64> {
        let Work { question, view, .. } = &*self.work;
        let mut triples = Vec::new();
        for part in parts {
            part.for_each_entry(keys, |entry| {
                let triple = entry.key().map(Id);
                if question.graphs.contains(entry.graph())
                    && commits.is_none_or(|commits| commits.contains(&entry.commit()))
                    && triples.last() != Some(&triple)
                {
                    triples.push(triple);
                }
            })?;
        }
        triples.sort_unstable();
        triples.dedup();
        let triples = Arc::new(triples);
        for (view, sign) in [(counted, -1), (view, 1)].into_iter().filter(|_| !triples.is_empty()) {
            let scan = Snapshot(view.clone()).scan(question.order, 3, triples.clone());
            self.readings.push(Reading { scan, triples: Some(triples.clone()), sign, previous: None });
        }
        Ok(triples.len() as u64 * ENTRIES_PER_LOOK_UP)
    }

    /// Frees its memory, by giving up the counts so far. They add to those that come later. `None` if they are only differences.
    pub fn take_counts(&mut self) -> Option<Vec<(Id, u64)>> {
        self.work.earlier.is_none().then(|| {
            self.is_whole = false;
            listed(std::mem::take(&mut self.sums), &[])
        })
    }

    /// The groups that are not empty, in order, with their counts. The store keeps them for the next who asks.
    pub fn finish(self) -> Vec<(Id, u64)> {
        let Work { question, view, earlier, pending, .. } = &*self.work;
        assert!(
            pending.lock().is_empty() && self.readings.is_empty() && Arc::strong_count(&self.work) == 1,
            "a count is not complete"
        );
        let groups = listed(self.sums, earlier.as_ref().map_or(&[], |it| &it.counts.groups));
        // Keeping a part of a kept count would only look the same changes up twice.
        if self.is_whole && !earlier.as_ref().is_some_and(|it| it.counts.is_part()) {
            view.kept_counts.keep(question, view, &groups);
        }
        groups
    }
}

/// Adds `sign` for each quad of `matches` that counts. `previous` carries the last triple from one call to the next.
#[inline]
fn add_rows(
    question: &Question,
    matches: &Matches,
    key_of: impl Fn(usize) -> Key,
    sign: i64,
    previous: &mut Option<Key>,
    sums: &mut FxHashMap<Id, i64>,
) {
    let (mut current, mut count) = (Id::UNBOUND, 0);
    let mut add = |group: Id, count: u64| {
        if count > 0 {
            *sums.entry(group).or_default() += sign * count as i64;
        }
    };
    for (row, &graph) in
        matches.columns[3].iter().enumerate().filter(|(_, graph)| question.graphs.contains(**graph))
    {
        let key = key_of(row);
        if question.merged && previous.replace(key) == Some(key) {
            continue;
        }
        let group = question.group_of(&key, graph);
        if group != current {
            add(std::mem::replace(&mut current, group), std::mem::take(&mut count));
        }
        count += matches.times(row);
    }
    add(current, count);
}

/// The sorted `counts`, with `sums` added.
fn listed(mut sums: FxHashMap<Id, i64>, counts: &[(Id, u64)]) -> Vec<(Id, u64)> {
    let add =
        |count: u64, sum: i64| count.checked_add_signed(sum).expect("no more is removed than was counted");
    let mut groups = Vec::with_capacity(counts.len() + sums.len());
    groups.extend(counts.iter().map(|&(group, count)| (group, add(count, sums.remove(&group).unwrap_or(0)))));
    groups.extend(sums.into_iter().map(|(group, sum)| (group, add(0, sum))));
    groups.retain(|&(_, count)| count > 0);
    groups.sort_unstable();
    groups
}

/// The commits that one of two views sees, and the other does not.
fn commits_between(a: &View, b: &View) -> Range<Commit> {
    a.at.min(b.at) + 1..a.at.max(b.at) + 1
}

/// What `view` would see if there were no other layer than these `runs`.
fn alone<'a>(view: &View, runs: impl IntoIterator<Item = &'a Arc<IndexRun>>) -> Arc<View> {
    let runs = Arc::new(Runs::from_iter(runs.into_iter().cloned().map(Run::Index)));
    Arc::new(View {
        layers: Arc::new(Layers { runs, ..Layers::default() }),
        overlays: Vec::new(),
        ..view.clone()
    })
}
