//! `CLEAR` and `DROP` as range tombstones: they cost nothing to write, and hide older entries from readers
//! until compaction removes them.

use hexad_model::{Commit, GraphTarget, Id};
use rustc_hash::FxHashMap;

use crate::entry::Entry;

/// The latest clear of every graph, as of one snapshot.
#[derive(Debug, Clone, Default)]
pub(crate) struct Clears {
    named: Commit,
    by_graph: FxHashMap<Id, Commit>,
    latest: Commit,
}

impl Clears {
    /// `clears` are in commit order.
    pub fn up_to(clears: &[(Commit, GraphTarget)], at: Commit) -> Self {
        let mut result = Self::default();
        for &(commit, target) in clears.iter().take_while(|(commit, _)| *commit <= at) {
            result.add(commit, target);
        }
        result
    }

    pub fn add(&mut self, commit: Commit, target: GraphTarget) {
        self.latest = commit;
        match target {
            GraphTarget::One(graph) => drop(self.by_graph.insert(graph, commit)),
            GraphTarget::Named => self.named = commit,
            GraphTarget::All => {
                self.named = commit;
                self.by_graph.insert(Id::DEFAULT_GRAPH, commit);
            }
        }
    }

    pub fn latest(&self) -> Commit {
        self.latest
    }

    /// A commit's inserts come after its own clears, so those do not hide them.
    #[inline]
    pub fn hide(&self, entry: &Entry) -> bool {
        let (graph, commit) = (entry.graph(), entry.commit());
        commit < self.latest
            && ((commit < self.named && graph != Id::DEFAULT_GRAPH)
                || self.by_graph.get(&graph).is_some_and(|cleared| commit < *cleared))
    }
}
