//! `CLEAR` and `DROP` as range tombstones: they cost nothing to write, and hide older entries from readers
//! until compaction removes them.
//!
//! A shard may have to remember hundreds of thousands. They are kept in a few sorted segments that never change,
//! and which commits, snapshots and the manifest share, so that none of those copies the whole list.

use std::hash::BuildHasher;
use std::sync::Arc;

use hashbrown::HashTable;
use hexad_model::{Commit, GraphTarget, Id};
use rustc_hash::FxBuildHasher;
use serde::ser::SerializeSeq;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::Retained;
use crate::entry::Entry;

/// The most memory that a shard takes for one clear, with its place in a hash table.
pub const CLEAR_BYTES_MAX: usize = 32;
/// Stands for all named graphs. No term has this id.
const NAMED_GRAPHS: Id = Id::MAX;
/// A segment is merged with the next unless it is more than this many times as long.
const SEGMENT_SIZE_RATIO: usize = 4;

/// The clears of a range of commits.
#[derive(Debug)]
struct Segment {
    /// Sorted, and never empty.
    clears: Box<[(Id, Commit)]>,
    /// The position of each graph's last clear. Scans look up a graph for every entry, so a search would not do.
    last_of_graph: HashTable<u32>,
    first_commit: Commit,
    last_commit: Commit,
}

impl Segment {
    fn new(mut clears: Vec<(Id, Commit)>) -> Option<Arc<Self>> {
        // The stable sort merges sorted stretches in linear time.
        clears.sort();
        clears.dedup();
        let commits = || clears.iter().map(|&(_, commit)| commit);
        let (first_commit, last_commit) = (commits().min()?, commits().max()?);
        let by_graph = || clears.chunk_by(|a, b| a.0 == b.0);
        let hash = |position: &u32| FxBuildHasher.hash_one(clears[*position as usize].0);
        let (mut last_of_graph, mut end) = (HashTable::with_capacity(by_graph().count()), 0);
        for of_graph in by_graph() {
            end += of_graph.len() as u32;
            last_of_graph.insert_unique(hash(&(end - 1)), end - 1, hash);
        }
        Some(Arc::new(Self { clears: clears.into(), last_of_graph, first_commit, last_commit }))
    }

    fn of(clears: impl IntoIterator<Item = (Commit, GraphTarget)>) -> Option<Arc<Self>> {
        let mut keyed = Vec::new();
        for (commit, target) in clears {
            match target {
                GraphTarget::One(graph) => keyed.push((graph, commit)),
                GraphTarget::Named => keyed.push((NAMED_GRAPHS, commit)),
                GraphTarget::All => keyed.extend([(NAMED_GRAPHS, commit), (Id::DEFAULT_GRAPH, commit)]),
            }
        }
        Self::new(keyed)
    }

    /// The last commit up to `at` that cleared `key`.
    #[inline]
    fn cleared_at(&self, key: Id, at: Commit) -> Option<Commit> {
        let is_of_key = |position: &u32| self.clears[*position as usize].0 == key;
        let last = *self.last_of_graph.find(FxBuildHasher.hash_one(key), is_of_key)? as usize;
        if self.clears[last].1 <= at {
            return Some(self.clears[last].1);
        }
        let up_to = &self.clears[..self.clears[..last].partition_point(|clear| *clear <= (key, at))];
        up_to.last().filter(|(found, _)| *found == key).map(|&(_, commit)| commit)
    }
}

fn target_of(key: Id) -> GraphTarget {
    if key == NAMED_GRAPHS { GraphTarget::Named } else { GraphTarget::One(key) }
}

/// The clears that a shard remembers. Cloning it is cheap.
#[derive(Debug, Clone, Default)]
pub(crate) struct ClearLog {
    /// Oldest first.
    segments: Vec<Arc<Segment>>,
}

impl ClearLog {
    /// Adds the clears of a commit that is newer than all others here.
    pub fn add(&mut self, commit: Commit, targets: &[GraphTarget]) {
        self.push(Segment::of(targets.iter().map(|&target| (commit, target))));
    }

    /// Adds those clears of `other` that came after `commit`.
    pub fn add_after(&mut self, other: &Self, commit: Commit) {
        let newer = other.segments.iter().filter(|segment| segment.last_commit > commit);
        let newer = Self { segments: newer.cloned().collect() }.filtered(|cleared, _| cleared > commit);
        newer.segments.into_iter().for_each(|segment| self.push(Some(segment)));
    }

    /// The clears that pass `keep`. A segment that loses none is shared.
    pub fn filtered(&self, keep: impl Fn(Commit, GraphTarget) -> bool) -> Self {
        let keep = |&(key, commit): &(Id, Commit)| keep(commit, target_of(key));
        let mut kept = Self::default();
        for segment in &self.segments {
            kept.push(match segment.clears.iter().all(keep) {
                true => Some(segment.clone()),
                false => Segment::new(segment.clears.iter().copied().filter(keep).collect()),
            });
        }
        kept
    }

    /// Drops each clear that no snapshot sees without a later one of the same graph. A tag keeps the runs from before
    /// it, and so all later clears, which would otherwise pile up for as long as it stays.
    pub fn without_repeats(self, retained: &Retained) -> Self {
        if retained.tagged.is_empty() {
            return self;
        }
        self.filtered(|commit, target| {
            let key = if let GraphTarget::One(graph) = target { graph } else { NAMED_GRAPHS };
            let first_reader = retained.first_with(commit);
            self.segments.iter().rev().find_map(|it| it.cleared_at(key, first_reader)) == Some(commit)
        })
    }

    /// Merging neighbours of like size keeps their number logarithmic.
    fn push(&mut self, segment: Option<Arc<Segment>>) {
        self.segments.extend(segment);
        while let [.., older, newer] = &self.segments[..]
            && older.clears.len() <= SEGMENT_SIZE_RATIO * newer.clears.len()
        {
            let merged = Segment::new([&*older.clears, &*newer.clears].concat());
            self.segments.truncate(self.segments.len() - 2);
            self.segments.extend(merged);
        }
    }

    /// In no particular order.
    pub fn iter(&self) -> impl Iterator<Item = (Commit, GraphTarget)> {
        let clears = self.segments.iter().flat_map(|segment| &segment.clears);
        clears.map(|&(key, commit)| (commit, target_of(key)))
    }

    pub fn len(&self) -> usize {
        self.segments.iter().map(|segment| segment.clears.len()).sum()
    }

    pub fn size_bytes(&self) -> usize {
        self.segments.iter().map(|it| size_of_val(&*it.clears) + it.last_of_graph.allocation_size()).sum()
    }

    /// What they are charged. Each counts as [`CLEAR_BYTES_MAX`] even if it takes less, so that a node's charge tells how many
    /// it keeps, and the room of a node that is down can be reckoned from it.
    pub fn charged_bytes(&self) -> usize {
        self.size_bytes().max(self.len() * CLEAR_BYTES_MAX)
    }

    /// As [`Clears::hide`], for a single entry in the snapshot at commit `at`.
    pub fn hides(&self, entry: &Entry, at: Commit) -> bool {
        let is_cleared = |key| self.segments.iter().any(|it| it.cleared_at(key, at) > Some(entry.commit()));
        is_cleared(entry.graph()) || (entry.graph() != Id::DEFAULT_GRAPH && is_cleared(NAMED_GRAPHS))
    }

    /// The clears that a snapshot at commit `at` sees.
    pub fn up_to(&self, at: Commit) -> Clears {
        let mut clears = Clears::default();
        let visible = self.segments.iter().filter(|segment| segment.first_commit <= at);
        visible.for_each(|segment| clears.push(segment.clone(), at));
        clears
    }
}

impl FromIterator<(Commit, GraphTarget)> for ClearLog {
    fn from_iter<I: IntoIterator<Item = (Commit, GraphTarget)>>(clears: I) -> Self {
        Self { segments: Segment::of(clears).into_iter().collect() }
    }
}

impl Serialize for ClearLog {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut sequence = serializer.serialize_seq(Some(self.len()))?;
        self.iter().try_for_each(|clear| sequence.serialize_element(&clear))?;
        sequence.end()
    }
}

impl<'de> Deserialize<'de> for ClearLog {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Vec::<(Commit, GraphTarget)>::deserialize(deserializer).map(Self::from_iter)
    }
}

/// The clears that one snapshot sees.
#[derive(Debug, Clone, Default)]
pub(crate) struct Clears {
    /// Oldest first, each with the last commit that is visible in it.
    segments: Vec<(Arc<Segment>, Commit)>,
    named: Commit,
    latest: Commit,
}

/// The graph that [`Clears::hide`] looked up last, and its latest clear. Neighbouring entries mostly share a graph.
pub(crate) type LastGraph = Option<(Id, Commit)>;

impl Clears {
    /// Adds the clears of an overlay, which counts as `commit`.
    pub fn add(&mut self, commit: Commit, targets: &[GraphTarget]) {
        if let Some(segment) = Segment::of(targets.iter().map(|&target| (commit, target))) {
            self.push(segment, commit);
        }
    }

    fn push(&mut self, segment: Arc<Segment>, at: Commit) {
        self.named = segment.cleared_at(NAMED_GRAPHS, at).unwrap_or(self.named);
        self.latest = self.latest.max(segment.last_commit.min(at));
        self.segments.push((segment, at));
    }

    /// The graphs that `commit` has cleared by name.
    pub fn graphs_cleared_by(&self, commit: Commit) -> impl Iterator<Item = Id> {
        let clears = self.segments.iter().flat_map(|(segment, _)| &segment.clears);
        clears.filter(move |&&(key, at)| at == commit && key != NAMED_GRAPHS).map(|&(graph, _)| graph)
    }

    /// No visible clear is later than this.
    pub fn latest(&self) -> Commit {
        self.latest
    }

    /// A commit's inserts come after its own clears, so those do not hide them.
    #[inline]
    pub fn hide(&self, entry: &Entry, last: &mut LastGraph) -> bool {
        let (graph, commit) = (entry.graph(), entry.commit());
        if commit >= self.latest {
            return false;
        }
        let (_, cleared_at) = match *last {
            Some(known) if known.0 == graph => known,
            _ => *last.insert((graph, self.cleared_at(graph))),
        };
        commit < cleared_at
    }

    /// The last commit that cleared `graph`, or zero.
    pub fn cleared_at(&self, graph: Id) -> Commit {
        let with_all_named = if graph == Id::DEFAULT_GRAPH { 0 } else { self.named };
        let own = self.segments.iter().rev().find_map(|(segment, at)| segment.cleared_at(graph, *at));
        own.unwrap_or(0).max(with_all_named)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn commits_and_snapshots_share_the_older_clears() {
        let mut log = ClearLog::default();
        (1..=10_000).for_each(|commit| log.add(commit, &[GraphTarget::One(Id(1 + commit % 3000))]));
        assert!(log.segments.len() <= 7);

        let (mut next, clears) = (log.clone(), log.up_to(7000));
        next.add(10_001, &[GraphTarget::All]);
        assert!(Arc::ptr_eq(&next.segments[0], &clears.segments[0].0));
        assert_eq!([500, 1500].map(|graph| clears.cleared_at(Id(1 + graph))), [6500, 4500]);
        assert_eq!(next.up_to(10_001).cleared_at(Id(501)), 10_001);
    }
}
