//! Which graphs a triple pattern reads.
//!
//! A query may list tens of thousands of graphs, and have thousands of patterns. So the lists are held once, in the
//! attempt's header, and a pattern only names one.

use hexad_model::Id;
use serde::{Deserialize, Serialize};

/// The graphs of a query's `FROM` and `FROM NAMED`. Each list is sorted.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(crate) struct Dataset {
    pub default: Vec<Id>,
    pub named: Vec<Id>,
}

impl Dataset {
    pub fn size_bytes(&self) -> usize {
        size_of_val(&*self.default) + size_of_val(&*self.named)
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Graphs {
    All,
    Named,
    /// One graph, or none.
    Only(Option<Id>),
    /// Those of [`Dataset::default`].
    ListedDefault,
    /// Those of [`Dataset::named`].
    ListedNamed,
}

impl Graphs {
    pub fn within<'a>(&'a self, dataset: &'a Dataset) -> GraphSet<'a> {
        match self {
            Self::All => GraphSet::All,
            Self::Named => GraphSet::Named,
            Self::Only(graph) => GraphSet::Among(graph.as_slice()),
            Self::ListedDefault => GraphSet::Among(&dataset.default),
            Self::ListedNamed => GraphSet::Among(&dataset.named),
        }
    }
}

/// [`Graphs`], with their list at hand.
#[derive(Clone, Copy)]
pub(crate) enum GraphSet<'a> {
    All,
    Named,
    /// Sorted.
    Among(&'a [Id]),
}

impl GraphSet<'_> {
    #[inline]
    pub fn contains(self, graph: Id) -> bool {
        match self {
            Self::All => true,
            Self::Named => graph != Id::DEFAULT_GRAPH,
            Self::Among(graphs) => graphs.binary_search(&graph).is_ok(),
        }
    }

    /// Whether `graphs` are all the same one of these.
    pub fn contains_all(self, graphs: &[Id]) -> bool {
        let Some(&first) = graphs.first() else { return true };
        self.contains(first) && graphs.iter().fold(true, |same, graph| same & (*graph == first))
    }
}
