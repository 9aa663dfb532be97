//! What differs between two snapshots of a shard.
//!
//! A quad can differ only if a commit between them has written it, or has cleared its graph. So only the runs with such
//! entries are read, and between recent commits those are small. The two snapshots then say which of the quads do differ.

use std::sync::Arc;

use hexad_model::{Commit, Id, Order, Quad, Result};
use serde::{Deserialize, Serialize};

use crate::Snapshot;
use crate::compaction::{Input, Merger, Sorted};
use crate::entry::Entry;
use crate::run::{IndexRun, Run};

const ORDER: Order = Order::Spo;
/// A page takes some milliseconds, whether or not it finds anything.
const PAGE_ENTRIES_MAX: usize = 512 << 10;

/// A quad that only one of two snapshots has.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Change {
    pub quad: Quad,
    /// Whether that is the later one.
    pub is_insert: bool,
    /// A still later commit that has inserted or deleted it, even to no effect, or has cleared its graph.
    pub overwritten_by: Option<Commit>,
}

/// Some changes, in the order of their quads.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct DiffPage {
    pub changes: Vec<Change>,
    /// Where the next page begins, unless this is the last.
    pub next: Option<Quad>,
}

/// What the entries say of one quad.
struct Candidate {
    columns: [u64; 4],
    may_differ: bool,
    /// That of the oldest entry that was read.
    first_commit: Commit,
    /// The first commit after the two snapshots that has inserted or deleted it.
    written_by: Option<Commit>,
}

/// The quads with their subjects here that differ between `old` and `new`, from `start` on, and at most `max_changes`.
/// Without `old`, that is all of `new`.
///
/// `latest` is no older than `new`, and must have been taken first, so that its runs can still tell the other two apart.
/// The `ignored` commits do not count as having overwritten a change.
pub fn diff(
    old: Option<&Snapshot>,
    new: &Snapshot,
    latest: &Snapshot,
    ignored: &[Commit],
    start: Option<Quad>,
    max_changes: usize,
) -> Result<DiffPage> {
    let (candidates, next) =
        find_candidates(old.map_or(0, Snapshot::at), new, latest, ignored, start, max_changes, |_| true)?;
    let in_old = old.map_or_else(|| Ok(vec![false; candidates.len()]), |old| holds(old, &candidates))?;
    let clears_before =
        Vec::from_iter(ignored.iter().map(|&commit| (commit, latest.0.layers.clears.up_to(commit - 1))));
    let mut changes = Vec::new();
    for ((candidate, was_there), is_there) in candidates.iter().zip(in_old).zip(holds(new, &candidates)?) {
        if was_there != is_there {
            let quad = ORDER.quad(candidate.columns.map(Id));
            let mut cleared_at = latest.0.clears.cleared_at(quad.graph);
            while let Some((_, earlier)) = clears_before.iter().find(|(commit, _)| *commit == cleared_at) {
                cleared_at = earlier.cleared_at(quad.graph);
            }
            let cleared_by = Some(cleared_at).filter(|&commit| commit > new.at());
            let overwritten_by = candidate.written_by.or(cleared_by);
            changes.push(Change { quad, is_insert: is_there, overwritten_by });
        }
    }
    Ok(DiffPage { changes, next: next.map(|columns| ORDER.quad(columns.map(Id))) })
}

/// Some quads that were deleted or cleared after one snapshot, and that a later one lacks.
pub struct Losses {
    after: Commit,
    quads: Vec<Candidate>,
    first_commit: Option<Commit>,
    /// Where the next page begins, unless this is the last.
    pub next: Option<Quad>,
}

impl Losses {
    /// Those with their subjects here, from `start` on.
    pub fn find(after: Commit, new: &Snapshot, start: Option<Quad>, max_quads: usize) -> Result<Self> {
        let (removed, next) =
            find_candidates(after, new, new, &[], start, max_quads, |entry| !entry.is_insert())?;
        let are_back = holds(new, &removed)?;
        let quads = Vec::from_iter(
            removed.into_iter().zip(are_back).filter(|(_, is_back)| !is_back).map(|(quad, _)| quad),
        );
        let first_commit = quads.iter().map(|quad| quad.first_commit).min();
        Ok(Self { after, quads, first_commit, next: next.map(|columns| ORDER.quad(columns.map(Id))) })
    }

    /// Whether a snapshot from the first on is worth asking. Until one of the quads is written, it has none that the first lacks.
    pub fn may_be_in(&self, snapshot: Commit, has_first_any: bool) -> bool {
        self.first_commit
            .is_some_and(|written| snapshot == self.after || has_first_any || snapshot >= written)
    }

    pub fn is_any_in(&self, snapshot: &Snapshot) -> Result<bool> {
        Ok(holds(snapshot, &self.quads)?.contains(&true))
    }
}

/// The quads from `start` on that may differ, by a clear or by an entry that `counts`, and where the search has stopped.
fn find_candidates(
    after: Commit,
    new: &Snapshot,
    latest: &Snapshot,
    ignored: &[Commit],
    start: Option<Quad>,
    max_candidates: usize,
    counts: impl Fn(&Entry) -> bool,
) -> Result<(Vec<Candidate>, Option<[u64; 4]>)> {
    let start = start.map_or([0; 4], |quad| ORDER.key(quad).map(|id| id.0));
    let (view, between) = (&*latest.0, after + 1..=new.at());
    let clears = view.layers.clears.filtered(|commit, _| between.contains(&commit));
    let is_needed = |run: &&Arc<IndexRun>| {
        run.summary.first_commit <= view.at
            && (run.summary.last_commit > after
                || clears.iter().any(|(commit, target)| run.is_touched_by(commit, target)))
    };
    let mut inputs = Vec::<Box<dyn Sorted + '_>>::new();
    for run in view.runs().index(ORDER).iter().filter(is_needed) {
        if let Some(Run::Index(rest)) = Run::Index(run.clone()).above([start[0], start[1], start[2]]) {
            inputs.push(Box::new(Input::new(&rest)));
        }
    }
    for entries in view.memtables().map(|memtable| memtable.index(ORDER)) {
        inputs.push(Box::new(&entries[entries.partition_point(|entry| entry.columns < start)..]));
    }

    let (clears, mut last_graph) = (clears.up_to(new.at()), None);
    let (mut candidates, mut merged, mut seen) = (Vec::<Candidate>::new(), Vec::<Entry>::new(), 0);
    let mut inputs = Merger::new(inputs);
    while inputs.next(&mut merged)? {
        for entry in merged.iter().filter(|entry| entry.columns >= start) {
            if candidates.last().is_none_or(|last| last.columns != entry.columns) {
                candidates.pop_if(|last| !last.may_differ);
                if candidates.len() >= max_candidates || seen >= PAGE_ENTRIES_MAX {
                    return Ok((candidates, Some(entry.columns)));
                }
                candidates.push(Candidate {
                    columns: entry.columns,
                    may_differ: false,
                    first_commit: Commit::MAX,
                    written_by: None,
                });
            }
            let (candidate, commit) =
                (candidates.last_mut().expect("there is one for each quad"), entry.commit());
            candidate.first_commit = candidate.first_commit.min(commit);
            candidate.may_differ |=
                (between.contains(&commit) && counts(entry)) || clears.hide(entry, &mut last_graph);
            if commit > new.at() && commit <= view.at && !ignored.contains(&commit) {
                candidate.written_by = Some(candidate.written_by.map_or(commit, |it| it.min(commit)));
            }
            seen += 1;
        }
    }
    candidates.pop_if(|last| !last.may_differ);
    Ok((candidates, None))
}

/// For each candidate, whether the snapshot has its quad.
fn holds(snapshot: &Snapshot, candidates: &[Candidate]) -> Result<Vec<bool>> {
    snapshot.holds(&Vec::from_iter(candidates.iter().map(|candidate| candidate.columns)))
}
