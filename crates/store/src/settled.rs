//! The part of a snapshot that changes only at a flush or a merge.
//!
//! Runs never change. So whatever a reader works out from the runs of one ordering holds for every snapshot that sees
//! all of the same runs under the same clears, except for the triples that its memtables and overlays mention.

use std::sync::{Arc, Weak};

use hexad_model::{Commit, Id, Order};

use crate::Snapshot;
use crate::entry::{Entry, gallop, precedes};
use crate::run::IndexRun;
use crate::snapshot::View;
use crate::store::Layers;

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
        let mut ids = Vec::new();
        for (entries, _) in self.0.young_entries(order, prefix) {
            if ids.len() + entries.len() > count_max {
                return None;
            }
            ids.extend(entries.iter().map(|entry| Id(entry.columns[2])));
        }
        Some(ids)
    }

    /// What turns the last columns of the triples of one `graph` under `prefix` from those of [`Self::runs_alone`] into this
    /// snapshot's: ids to add (true) and to remove, one after another. `None` if there may be more than `count_max`.
    pub fn changes(
        &self,
        order: Order,
        prefix: [Id; 2],
        graph: Id,
        count_max: usize,
    ) -> Option<Vec<(Id, bool)>> {
        let (mut changes, mut last_graph) = (Vec::new(), None);
        for (entries, at) in self.0.young_entries(order, prefix) {
            if changes.len() + entries.len() > count_max {
                return None;
            }
            // The newest version of a quad is stored first.
            for entry in entries.iter().rev().filter(|entry| entry.graph() == graph && entry.commit() <= at) {
                let is_there = entry.is_insert() && !self.0.clears.hide(entry, &mut last_graph);
                changes.push((Id(entry.columns[2]), is_there));
            }
        }
        Some(changes)
    }
}

impl View {
    /// The entries under `prefix` of each memtable and overlay, oldest first, with the last commit that is visible there.
    fn young_entries(&self, order: Order, prefix: [Id; 2]) -> impl Iterator<Item = (&[Entry], Commit)> {
        let [first, second] = prefix.map(|id| id.0);
        (0..self.memtable_count()).map(move |index| {
            let (memtable, at) = self.memtable(index);
            let entries = memtable.index(order);
            let rest =
                &entries[entries.partition_point(|entry| precedes(&entry.key(), &[first, second, 0]))..];
            (&rest[..gallop(rest, |entry| entry.columns[..2] == [first, second])], at)
        })
    }
}
