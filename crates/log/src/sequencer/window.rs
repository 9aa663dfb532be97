//! The quads that were written lately, against which reads are checked.
//!
//! The newest commits are kept exactly. Of older ones there is only when each predicate and each graph was
//! last written, so a slow update still commits under heavy traffic if that traffic is about others. Every
//! doubt counts as a conflict.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use hexad_model::{Commit, GraphTarget, Id, Quad};
use rustc_hash::FxHashSet;

use crate::record::{ReadPattern, SeenGraph};

const SLOT_BITS: u32 = 12;
/// Every write has new pairs, and each may be taken for one that a node asks about.
const PAIR_SLOT_BITS: u32 = 14;

pub(super) struct Window {
    commits: VecDeque<Written>,
    bytes: usize,
    bytes_max: usize,
    /// The commits up to this one may have inserted or removed any quad.
    unknown_through: Commit,
    /// Up to this one, it is not even known in which graphs.
    graphs_unknown_through: Commit,
    /// The last bulk load, which may have inserted any quad.
    last_load: Commit,
    /// The last forgotten commit that cleared a graph, and the last that cleared more than one.
    forgotten_clear: Commit,
    forgotten_wide_clear: Commit,
    /// The last commit that is no longer kept exactly, and the last of those that deleted a quad.
    forgotten_write: Commit,
    forgotten_delete: Commit,
    /// The last commit that cleared a graph, and for each hash of a predicate the last that wrote it, kept or not.
    last_clear: Commit,
    last_predicates: Vec<Commit>,
    /// The same for each hash of a predicate with an object.
    last_pairs: Vec<Commit>,
    /// For each hash of a predicate, the last forgotten commit that wrote it.
    forgotten_predicates: Vec<Commit>,
    /// For each hash of a graph's name, the last forgotten commit that inserted into it, and the last that removed from it.
    forgotten_graph_inserts: Vec<Commit>,
    forgotten_graph_removals: Vec<Commit>,
}

struct Written {
    commit: Commit,
    clears: Vec<GraphTarget>,
    deletes: Vec<Quad>,
    inserts: Vec<Quad>,
    /// The graphs in which a load may have changed any quad.
    loaded: Vec<GraphTarget>,
}

impl Written {
    fn whole_graphs(&self) -> impl Iterator<Item = &GraphTarget> {
        self.clears.iter().chain(&self.loaded)
    }

    fn size_bytes(&self) -> usize {
        size_of::<Self>()
            + size_of_val(&*self.clears)
            + size_of_val(&*self.deletes)
            + size_of_val(&*self.inserts)
            + size_of_val(&*self.loaded)
    }
}

fn pair_slot(predicate: Id, object: Id) -> usize {
    let mixed = (predicate.0.rotate_left(32) ^ object.0).wrapping_mul(0x9E37_79B9_7F4A_7C15);
    (mixed >> (u64::BITS - PAIR_SLOT_BITS)) as usize
}

impl Window {
    pub fn new(unknown_through: Commit, bytes_max: usize) -> Self {
        Self {
            commits: VecDeque::new(),
            bytes: 0,
            bytes_max,
            unknown_through,
            graphs_unknown_through: unknown_through,
            last_load: 0,
            forgotten_clear: 0,
            forgotten_wide_clear: 0,
            forgotten_write: 0,
            forgotten_delete: 0,
            last_clear: 0,
            last_predicates: vec![0; 1 << SLOT_BITS],
            last_pairs: vec![0; 1 << PAIR_SLOT_BITS],
            forgotten_predicates: vec![0; 1 << SLOT_BITS],
            forgotten_graph_inserts: vec![0; 1 << SLOT_BITS],
            forgotten_graph_removals: vec![0; 1 << SLOT_BITS],
        }
    }

    pub fn size_bytes(&self) -> usize {
        self.bytes
    }

    /// Notes a commit that may have changed any quad.
    pub fn record_unknown(&mut self, commit: Commit) {
        (self.unknown_through, self.graphs_unknown_through) = (commit, commit);
    }

    /// Notes that the load of this commit may also have removed any quad of its graphs.
    pub fn record_removals(&mut self, commit: Commit) {
        self.unknown_through = commit;
    }

    /// Notes a bulk load, which removes no quad outside the graphs that it `clears`. Without `graphs`, it may insert anywhere.
    pub fn record_load(
        &mut self,
        commit: Commit,
        clears: Vec<GraphTarget>,
        graphs: Option<Vec<GraphTarget>>,
    ) {
        self.last_load = commit;
        if graphs.is_none() {
            self.graphs_unknown_through = commit;
        }
        self.keep(Written {
            commit,
            clears,
            deletes: Vec::new(),
            inserts: Vec::new(),
            loaded: graphs.unwrap_or_default(),
        });
    }

    pub fn record(
        &mut self,
        commit: Commit,
        clears: Vec<GraphTarget>,
        deletes: Vec<Quad>,
        inserts: Vec<Quad>,
    ) {
        self.keep(Written { commit, clears, deletes, inserts, loaded: Vec::new() });
    }

    fn keep(&mut self, written: Written) {
        let Written { commit, ref clears, ref deletes, ref inserts, ref loaded } = written;
        if clears.is_empty() && deletes.is_empty() && inserts.is_empty() && loaded.is_empty() {
            return;
        }
        if !clears.is_empty() {
            self.last_clear = commit;
        }
        for quad in deletes.iter().chain(inserts) {
            self.last_predicates[slot(quad.predicate)] = commit;
            self.last_pairs[pair_slot(quad.predicate, quad.object)] = commit;
        }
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
        for target in written.whole_graphs() {
            self.forgotten_clear = written.commit;
            match *target {
                GraphTarget::One(graph) => self.forgotten_graph_removals[slot(graph)] = written.commit,
                GraphTarget::Named | GraphTarget::All => self.forgotten_wide_clear = written.commit,
            }
        }
        for quad in written.deletes.iter().chain(&written.inserts) {
            self.forgotten_predicates[slot(quad.predicate)] = written.commit;
        }
        for quad in &written.deletes {
            self.forgotten_graph_removals[slot(quad.graph)] = written.commit;
        }
        for quad in &written.inserts {
            self.forgotten_graph_inserts[slot(quad.graph)] = written.commit;
        }
    }

    fn since(&self, snapshot: Commit) -> impl DoubleEndedIterator<Item = &Written> {
        self.commits.range(self.commits.partition_point(|written| written.commit <= snapshot)..)
    }

    /// No later commit has inserted or removed a quad with this predicate, and with the `object` if there is one.
    pub fn last_change(&self, predicate: Id, object: Option<Id>) -> Commit {
        self.last_predicates[slot(predicate)]
            .min(object.map_or(Commit::MAX, |object| self.last_pairs[pair_slot(predicate, object)]))
            .max(self.last_clear)
            .max(self.last_load)
            .max(self.unknown_through)
    }

    /// Whether a quad that matches one of `patterns` may have been inserted or removed after `snapshot`.
    pub fn may_have_changed(&self, snapshot: Commit, patterns: impl Iterator<Item = ReadPattern>) -> bool {
        let Some(index) = self.index_if_exact(snapshot, patterns) else { return true };
        self.since(snapshot).any(|written| {
            written.whole_graphs().any(|&target| index.reads_graph(target))
                || written.deletes.iter().chain(&written.inserts).any(|&quad| index.matches(quad))
        })
    }

    /// As [`Self::may_have_changed`], for inserts alone.
    pub fn may_have_inserted(&self, snapshot: Commit, patterns: impl Iterator<Item = ReadPattern>) -> bool {
        let Some(index) = self.index_if_exact(snapshot, patterns) else { return true };
        !index.0.is_empty()
            && self.since(snapshot).any(|written| {
                written.loaded.iter().any(|&target| index.reads_graph(target))
                    || written.inserts.iter().any(|&quad| index.matches(quad))
            })
    }

    /// The graphs for which [`Self::may_have_changed`] holds, if they are known.
    pub fn changed_graphs(
        &self,
        snapshot: Commit,
        patterns: impl Iterator<Item = ReadPattern>,
    ) -> Option<BTreeSet<Id>> {
        let (index, mut graphs) = (self.index_if_exact(snapshot, patterns)?, BTreeSet::new());
        for written in self.since(snapshot) {
            for &target in written.whole_graphs().filter(|&&target| index.reads_graph(target)) {
                let GraphTarget::One(graph) = target else { return None };
                graphs.insert(graph);
            }
            let quads = written.deletes.iter().chain(&written.inserts);
            graphs.extend(quads.filter(|&&quad| index.matches(quad)).map(|quad| quad.graph));
        }
        Some(graphs)
    }

    /// `None` if a commit after `snapshot` that is not kept exactly may concern the `patterns`.
    fn index_if_exact(
        &self,
        snapshot: Commit,
        patterns: impl Iterator<Item = ReadPattern>,
    ) -> Option<PatternIndex> {
        let mut index = PatternIndex::default();
        for pattern in patterns {
            let of_predicate = pattern
                .predicate
                .map_or(self.forgotten_write, |predicate| self.forgotten_predicates[slot(predicate)]);
            let of_graph = match pattern.graph {
                GraphTarget::One(graph) => self.forgotten_graph_inserts[slot(graph)]
                    .max(self.forgotten_graph_removals[slot(graph)])
                    .max(self.forgotten_wide_clear),
                GraphTarget::Named | GraphTarget::All => Commit::MAX,
            };
            let forgotten = of_predicate.max(self.forgotten_clear).min(of_graph);
            if snapshot < forgotten.max(self.graphs_unknown_through) {
                return None;
            }
            index.insert(pattern);
        }
        Some(index)
    }

    /// Whether the graph is certain to hold a triple now if it held one when it was `seen`, and to be empty if it was.
    pub fn is_still_as_seen(&self, seen: SeenGraph) -> bool {
        let SeenGraph { snapshot, graph, witness } = seen;
        // Its name has never been given an id, so neither a write nor a load has put anything in it.
        if graph.is_temporary() {
            return witness.is_none();
        }
        // Newest first, so that an insert is known to have lasted if it is not among the deletes so far.
        let mut deleted = FxHashSet::<&Quad>::default();
        for written in self.since(snapshot.max(self.unknown_through)).rev() {
            if written.inserts.iter().any(|quad| quad.graph == graph && !deleted.contains(quad)) {
                return witness.is_some();
            }
            if written.clears.iter().any(|target| target.contains(graph)) {
                return witness.is_none() && self.last_load < written.commit;
            }
            deleted.extend(written.deletes.iter().filter(|quad| quad.graph == graph));
        }
        if snapshot < self.unknown_through {
            return false;
        }
        match witness {
            None => snapshot >= self.forgotten_graph_inserts[slot(graph)].max(self.last_load),
            Some(witness) => {
                snapshot >= self.forgotten_graph_removals[slot(graph)].max(self.forgotten_wide_clear)
                    && (deleted.len() < witness.triples_min
                        || !deleted.iter().any(|quad| witness.may_be(quad)))
            }
        }
    }

    /// All quads that were inserted after `snapshot`, if they are known.
    pub fn inserted_since(&self, snapshot: Commit) -> Option<impl Iterator<Item = &Quad>> {
        let is_known = snapshot >= self.forgotten_write.max(self.last_load).max(self.unknown_through);
        is_known.then(|| self.since(snapshot).flat_map(|written| &written.inserts))
    }

    /// Whether one of `quads` may have been deleted or cleared after `snapshot`.
    pub fn may_have_been_removed(&self, snapshot: Commit, quads: &[Quad]) -> bool {
        let wanted: FxHashSet<&Quad> = quads.iter().collect();
        snapshot
            < self.forgotten_delete.max(self.forgotten_clear).max(self.last_load).max(self.unknown_through)
            || self.since(snapshot).any(|written| {
                written.deletes.iter().any(|quad| wanted.contains(quad))
                    || written
                        .clears
                        .iter()
                        .any(|target| quads.iter().any(|quad| target.contains(quad.graph)))
            })
    }
}

fn slot(id: Id) -> usize {
    (id.0.wrapping_mul(0x9E37_79B9_7F4A_7C15) >> (64 - SLOT_BITS)) as usize
}

/// Patterns grouped by which columns they fix, so that a quad is tested once for each group.
#[derive(Default)]
pub struct PatternIndex(BTreeMap<Shape, FxHashSet<[Id; 4]>>);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Shape {
    is_fixed: [bool; 4],
    is_named_graphs_only: bool,
}

impl FromIterator<ReadPattern> for PatternIndex {
    fn from_iter<I: IntoIterator<Item = ReadPattern>>(patterns: I) -> Self {
        let mut index = Self::default();
        patterns.into_iter().for_each(|pattern| index.insert(pattern));
        index
    }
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

    pub fn matches(&self, quad: Quad) -> bool {
        let columns = [quad.subject, quad.predicate, quad.object, quad.graph];
        self.0.iter().any(|(shape, keys)| {
            let key = std::array::from_fn(|at| if shape.is_fixed[at] { columns[at] } else { Id::default() });
            (!shape.is_named_graphs_only || quad.graph != Id::DEFAULT_GRAPH) && keys.contains::<[Id; 4]>(&key)
        })
    }

    /// Whether a quad of these graphs may match.
    pub fn reads_graph(&self, target: GraphTarget) -> bool {
        self.0.iter().any(|(shape, keys)| match shape {
            Shape { is_fixed: [.., true], .. } => keys.iter().any(|&[.., graph]| target.contains(graph)),
            Shape { is_named_graphs_only: true, .. } => target != GraphTarget::One(Id::DEFAULT_GRAPH),
            _ => true,
        })
    }
}
