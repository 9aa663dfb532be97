//! How far a graph may have grown since it was counted, which decides whether a [`SizeBound`] holds.
//!
//! The latest commits are kept as numbers of quads for each graph. A count can take longer than those are kept, and
//! would then fail every time. So after a refusal, the graph's additions are added up as they are forgotten, and the
//! next try is judged by that sum however long its count took.
//!
//! Deletes and repeats are not known, so every figure is an upper bound. A doubt costs the client another count.

use std::collections::VecDeque;

use hexad_model::{Commit, GraphTarget, Id, Quad};

use crate::record::{Additions, SizeBound};

/// They take 128 KiB.
const CHANGES_MAX: usize = 4096;
/// Each forgotten change is compared with all of them.
const TALLIES_MAX: usize = 64;

pub(super) struct Growth {
    changes: VecDeque<(Commit, Change)>,
    /// `changes` has all of every later commit.
    forgotten_through: Commit,
    /// The oldest comes first.
    tallies: VecDeque<Tally>,
}

#[derive(Clone, Copy)]
enum Change {
    Cleared(GraphTarget),
    Added(Additions),
}

/// The forgotten commits that came `after` one have added at most so many `quads` to `graph`.
struct Tally {
    graph: Id,
    after: Commit,
    quads: u64,
}

impl Growth {
    pub fn new(unknown_through: Commit) -> Self {
        Self { changes: VecDeque::new(), forgotten_through: unknown_through, tallies: VecDeque::new() }
    }

    pub fn size_bytes(&self) -> usize {
        self.changes.len() * size_of::<(Commit, Change)>()
    }

    pub fn record_write(&mut self, commit: Commit, clears: &[GraphTarget], inserts: &[Quad]) {
        clears.iter().for_each(|&target| self.push(commit, Change::Cleared(target)));
        for run in inserts.chunk_by(|a, b| a.graph == b.graph) {
            self.push(
                commit,
                Change::Added(Additions { graph: Some(run[0].graph), quads: run.len() as u64 }),
            );
        }
    }

    pub fn record_load(&mut self, commit: Commit, clears: &[GraphTarget], additions: Additions) {
        self.record_write(commit, clears, &[]);
        self.push(commit, Change::Added(additions));
    }

    fn push(&mut self, commit: Commit, change: Change) {
        if self.changes.len() == CHANGES_MAX
            && let Some((commit, oldest)) = self.changes.pop_front()
        {
            self.forgotten_through = commit;
            // A tally serves any later snapshot, which may be from after a clear. So clears are left out.
            if let Change::Added(additions) = oldest {
                for tally in &mut self.tallies {
                    tally.quads = tally.quads.saturating_add(additions.to(tally.graph));
                }
            }
        }
        self.changes.push_back((commit, change));
    }

    /// Whether `graph` is certain to be within `bound` now.
    pub fn is_within(&mut self, graph: Id, bound: SizeBound) -> bool {
        // A name that has never been given an id has never been given a quad.
        if graph.is_temporary() || self.size_max(graph, bound) <= bound.triples_max {
            return true;
        }
        if self.tallies.len() == TALLIES_MAX {
            self.tallies.pop_front();
        }
        self.tallies.push_back(Tally { graph, after: self.forgotten_through, quads: 0 });
        false
    }

    fn size_max(&self, graph: Id, SizeBound { snapshot, triples, .. }: SizeBound) -> u64 {
        let mut size = triples;
        if snapshot < self.forgotten_through {
            let tally = self.tallies.iter().rfind(|tally| tally.graph == graph && tally.after <= snapshot);
            size = tally.map_or(u64::MAX, |tally| size.saturating_add(tally.quads));
        }
        let since = self.changes.range(self.changes.partition_point(|(commit, _)| *commit <= snapshot)..);
        since.fold(size, |size, (_, change)| match change {
            Change::Cleared(target) if target.contains(graph) => 0,
            Change::Cleared(_) => size,
            Change::Added(additions) => size.saturating_add(additions.to(graph)),
        })
    }
}

#[cfg(test)]
mod tests {
    use hexad_model::TermKind;

    use super::*;

    fn graph(number: u64) -> Id {
        Id::stored(TermKind::Iri, 0, number)
    }

    fn quads(count: usize, graph: Id) -> Vec<Quad> {
        vec![Quad { subject: graph, predicate: graph, object: graph, graph }; count]
    }

    #[test]
    fn a_bound_counts_all_that_may_have_gone_into_its_graph_since_its_snapshot() {
        let (own, other, mut growth) = (graph(1), graph(2), Growth::new(1));
        let size_max = |growth: &Growth, snapshot| {
            growth.size_max(own, SizeBound { snapshot, triples: 1000, triples_max: 0 })
        };
        growth.record_write(
            2,
            &[GraphTarget::One(other)],
            &[quads(3, own), quads(50, other), quads(1, own)].concat(),
        );
        growth.record_load(3, &[GraphTarget::One(other)], Additions { graph: Some(other), quads: 5000 });
        growth.record_load(4, &[], Additions { graph: Some(own), quads: 20 });
        growth.record_load(5, &[], Additions { graph: None, quads: 300 });
        assert_eq!([0, 1, 2, 4, 5].map(|at| size_max(&growth, at)), [u64::MAX, 1324, 1320, 1300, 1000]);
        growth.record_load(6, &[], Additions::UNKNOWN);
        assert_eq!(size_max(&growth, 5), u64::MAX);
        growth.record_load(7, &[GraphTarget::One(own)], Additions { graph: Some(own), quads: 7 });
        assert_eq!([0, 5].map(|at| size_max(&growth, at)), [7, 7]);
    }

    #[test]
    fn a_count_that_outlasts_the_changes_is_judged_exactly_on_its_second_try() {
        let (own, other, mut growth) = (graph(1), graph(2), Growth::new(0));
        let count_during_a_trickle = |growth: &mut Growth, snapshot: Commit| {
            for commit in snapshot + 1..=snapshot + 50_000 {
                growth.record_write(commit, &[], &quads(1, if commit % 10_000 == 1 { own } else { other }));
            }
            SizeBound { snapshot, triples: 100, triples_max: 105 }
        };
        let first = count_during_a_trickle(&mut growth, 0);
        assert!(!growth.is_within(own, first));
        let second = count_during_a_trickle(&mut growth, 50_000);
        assert!(!growth.is_within(own, SizeBound { triples_max: 104, ..second }));
        assert!(growth.is_within(own, second));
        assert!(!growth.is_within(own, first));
    }
}
