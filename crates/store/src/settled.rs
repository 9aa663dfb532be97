//! The part of a snapshot that changes only at a flush or a merge.
//!
//! Runs never change. So whatever a reader works out from the runs of one ordering holds for every snapshot that sees
//! all of the same runs under the same clears, except for the triples that its memtables and overlays mention.

use std::sync::{Arc, Weak};

use hexad_model::{Commit, Id, Order};

use crate::entry::{gallop, precedes};
use crate::run::IndexRun;
use crate::snapshot::View;
use crate::store::Layers;
use crate::Snapshot;

/// Names some runs as one snapshot sees them. It keeps no file open.
#[derive(Clone)]
pub struct RunsVersion {
    /// A weak pointer keeps its address from being used again.
    runs: Vec<Weak<IndexRun>>,
    last_clear: Commit,
}

impl PartialEq for RunsVersion {
    fn eq(&self, other: &Self) -> bool {
        (self.last_clear, self.runs.len()) == (other.last_clear, other.runs.len())
            && self.runs.iter().zip(&other.runs).all(|(ours, theirs)| ours.ptr_eq(theirs))
    }
}

impl Snapshot {
    /// `None` if what it sees of the runs of `order` is particular to it.
    pub fn runs_version(&self, order: Order) -> Option<RunsVersion> {
        let (view, runs) = (&*self.0, self.0.runs().index(order));
        // A later clear is an overlay's, and another update may give the same number to a different one.
        let last_clear = view.clears.latest();
        let sees_all = runs.iter().all(|run| run.summary.last_commit <= view.at);
        (sees_all && last_clear <= view.at && view.graph.is_none())
            .then(|| RunsVersion { runs: runs.iter().map(Arc::downgrade).collect(), last_clear })
    }

    /// This snapshot without its memtables and overlays.
    #[must_use]
    pub fn runs_alone(&self) -> Self {
        let layers = Arc::new(Layers { runs: self.0.layers.runs.clone(), ..Layers::default() });
        Self(Arc::new(View { layers, overlays: Vec::new(), ..View::clone(&self.0) }))
    }

    /// The last columns of the triples under `prefix` about which [`Self::runs_alone`] may be wrong, in no order and perhaps
    /// repeated. `None` if there are more than `count_max`.
    pub fn unsettled(&self, order: Order, prefix: [Id; 2], count_max: usize) -> Option<Vec<Id>> {
        let (mut ids, [first, second]) = (Vec::new(), prefix.map(|id| id.0));
        for memtable in self.0.memtables() {
            let entries = &memtable.indexes[order as usize];
            let rest = &entries[entries.partition_point(|entry| precedes(&entry.key(), &[first, second, 0]))..];
            let under = &rest[..gallop(rest, |entry| entry.columns[..2] == [first, second])];
            if ids.len() + under.len() > count_max {
                return None;
            }
            ids.extend(under.iter().map(|entry| Id(entry.columns[2])));
        }
        Some(ids)
    }
}
