//! The quads that were written lately, against which reads are checked.
//!
//! The newest commits are kept exactly. Of older ones there is only when each predicate was last written,
//! so a slow update still commits under heavy traffic if that traffic is about other predicates. Every
//! doubt counts as a conflict.

use std::collections::{BTreeMap, VecDeque};

use hexad_model::{Commit, GraphTarget, Id, Quad};
use rustc_hash::FxHashSet;

use crate::record::ReadPattern;

const PREDICATE_SLOT_BITS: u32 = 12;

pub(super) struct Window {
    commits: VecDeque<Written>,
    bytes: usize,
    bytes_max: usize,
    /// Nothing at all is known of the commits up to this one.
    unknown_through: Commit,
    /// The last commit that is no longer kept exactly, and the last of those that deleted a quad.
    forgotten_write: Commit,
    forgotten_delete: Commit,
    /// For each hash of a predicate, the last forgotten commit that wrote it.
    forgotten_predicates: Vec<Commit>,
}

struct Written {
    commit: Commit,
    clears: Vec<GraphTarget>,
    deletes: Vec<Quad>,
    inserts: Vec<Quad>,
}

impl Written {
    fn size_bytes(&self) -> usize {
        size_of::<Self>()
            + size_of_val(&*self.clears)
            + size_of_val(&*self.deletes)
            + size_of_val(&*self.inserts)
    }
}

impl Window {
    pub fn new(unknown_through: Commit, bytes_max: usize) -> Self {
        Self {
            commits: VecDeque::new(),
            bytes: 0,
            bytes_max,
            unknown_through,
            forgotten_write: 0,
            forgotten_delete: 0,
            forgotten_predicates: vec![0; 1 << PREDICATE_SLOT_BITS],
        }
    }

    pub fn size_bytes(&self) -> usize {
        self.bytes
    }

    /// Notes a commit that may have changed any quad.
    pub fn record_unknown(&mut self, commit: Commit) {
        self.unknown_through = commit;
    }

    pub fn record(
        &mut self,
        commit: Commit,
        clears: Vec<GraphTarget>,
        deletes: Vec<Quad>,
        inserts: Vec<Quad>,
    ) {
        if clears.is_empty() && deletes.is_empty() && inserts.is_empty() {
            return;
        }
        let written = Written { commit, clears, deletes, inserts };
        self.bytes += written.size_bytes();
        self.commits.push_back(written);
        while self.bytes > self.bytes_max
            && let Some(oldest) = self.commits.pop_front()
        {
            self.forget(&oldest);
        }
    }

    fn forget(&mut self, written: &Written) {
        self.bytes -= written.size_bytes();
        self.forgotten_write = written.commit;
        if !written.deletes.is_empty() {
            self.forgotten_delete = written.commit;
        }
        if !written.clears.is_empty() {
            self.unknown_through = self.unknown_through.max(written.commit);
        }
        for quad in written.deletes.iter().chain(&written.inserts) {
            self.forgotten_predicates[predicate_slot(quad.predicate)] = written.commit;
        }
    }

    fn since(&self, snapshot: Commit) -> impl Iterator<Item = &Written> {
        self.commits.range(self.commits.partition_point(|written| written.commit <= snapshot)..)
    }

    /// Whether a quad that matches one of `patterns` may have been inserted or removed after `snapshot`.
    pub fn may_have_changed(&self, snapshot: Commit, patterns: impl Iterator<Item = ReadPattern>) -> bool {
        let mut index = PatternIndex::default();
        for pattern in patterns {
            let forgotten = pattern.predicate.map_or(self.forgotten_write, |predicate| {
                self.forgotten_predicates[predicate_slot(predicate)]
            });
            if snapshot < forgotten.max(self.unknown_through) {
                return true;
            }
            index.insert(pattern);
        }
        self.since(snapshot).any(|written| {
            written.clears.iter().any(|&target| index.reads_graph(target))
                || written.deletes.iter().chain(&written.inserts).any(|&quad| index.matches(quad))
        })
    }

    /// Whether one of `quads` may have been deleted or cleared after `snapshot`.
    pub fn may_have_been_removed(&self, snapshot: Commit, quads: &[Quad]) -> bool {
        let wanted: FxHashSet<&Quad> = quads.iter().collect();
        snapshot < self.forgotten_delete.max(self.unknown_through)
            || self.since(snapshot).any(|written| {
                written.deletes.iter().any(|quad| wanted.contains(quad))
                    || written
                        .clears
                        .iter()
                        .any(|target| quads.iter().any(|quad| target.contains(quad.graph)))
            })
    }
}

fn predicate_slot(predicate: Id) -> usize {
    (predicate.0.wrapping_mul(0x9E37_79B9_7F4A_7C15) >> (64 - PREDICATE_SLOT_BITS)) as usize
}

/// Patterns grouped by which columns they fix, so that a quad is tested once for each group.
#[derive(Default)]
struct PatternIndex(BTreeMap<Shape, FxHashSet<[Id; 4]>>);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Shape {
    is_fixed: [bool; 4],
    is_named_graphs_only: bool,
}

impl PatternIndex {
    fn insert(&mut self, pattern: ReadPattern) {
        let graph = if let GraphTarget::One(graph) = pattern.graph { Some(graph) } else { None };
        let columns = [pattern.subject, pattern.predicate, pattern.object, graph];
        let shape = Shape {
            is_fixed: columns.map(|column| column.is_some()),
            is_named_graphs_only: pattern.graph == GraphTarget::Named,
        };
        self.0.entry(shape).or_default().insert(columns.map(Option::unwrap_or_default));
    }

    fn matches(&self, quad: Quad) -> bool {
        let columns = [quad.subject, quad.predicate, quad.object, quad.graph];
        self.0.iter().any(|(shape, keys)| {
            let key = std::array::from_fn(|at| if shape.is_fixed[at] { columns[at] } else { Id::default() });
            (!shape.is_named_graphs_only || quad.graph != Id::DEFAULT_GRAPH) && keys.contains::<[Id; 4]>(&key)
        })
    }

    fn reads_graph(&self, target: GraphTarget) -> bool {
        self.0.iter().any(|(shape, keys)| match shape {
            Shape { is_fixed: [.., true], .. } => keys.iter().any(|&[.., graph]| target.contains(graph)),
            Shape { is_named_graphs_only: true, .. } => target != GraphTarget::One(Id::DEFAULT_GRAPH),
            _ => true,
        })
    }
}
