//! What one layer has of a range of keys.

use std::ops::Range;
use std::sync::Arc;

use hexad_model::{Commit, GraphTarget, Id, Order, Result};

use super::{Groups, Question};
use crate::entry::{Entry, Key, precedes};
use crate::estimate::{key_at, rank};
use crate::piece::IndexPiece;
use crate::run::IndexRun;
use crate::snapshot::View;

/// It is never empty.
pub(crate) enum Part<'a> {
    /// With the ranks of those entries.
    Run(&'a Arc<IndexRun>, Range<u64>),
    Memtable(&'a [Entry]),
}

impl<'a> Part<'a> {
    /// Of the layers that `view` reads, or of all that may have an entry of one of `commits`.
    pub fn all(
        view: &'a View,
        order: Order,
        keys: &Range<Key>,
        commits: Option<&Range<Commit>>,
    ) -> Result<Vec<Self>> {
        let is_wanted = |first: Commit, last: Commit| match commits {
            Some(commits) => first.max(commits.start) <= last.min(commits.end - 1),
            None => first <= view.at,
        };
        let mut parts = Vec::new();
        for run in view.runs().index(order) {
            if is_wanted(run.summary.first_commit, run.summary.last_commit) && view.needs(run) {
                parts.push(Self::Run(run, rank(run, &keys.start)?.entries..rank(run, &keys.end)?.entries));
            }
        }
        let memtables = &view.layers.memtables;
        let last_of =
            |index: usize| memtables.get(index + 1).map_or(Commit::MAX, |next| next.first_commit - 1);
        let wanted =
            memtables.iter().enumerate().filter(|(index, it)| is_wanted(it.first_commit, last_of(*index)));
        for memtable in wanted.map(|(_, memtable)| memtable).chain(&view.overlays) {
            parts.extend(Self::of_entries(memtable.index(order), keys));
        }
        parts.retain(|part| part.len() > 0);
        Ok(parts)
    }

    pub fn of_entries(sorted: &'a [Entry], keys: &Range<Key>) -> Option<Self> {
        let [start, end] =
            [keys.start, keys.end].map(|key| sorted.partition_point(|entry| precedes(&entry.key(), &key)));
        (start < end).then(|| Self::Memtable(&sorted[start..end]))
    }

    pub fn len(&self) -> u64 {
        match self {
            Self::Run(_, ranks) => ranks.end - ranks.start,
            Self::Memtable(entries) => entries.len() as u64,
        }
    }

    pub fn middle_key(&self) -> Result<Key> {
        match self {
            Self::Run(run, ranks) => key_at(run, ranks.start.midpoint(ranks.end)),
            Self::Memtable(entries) => Ok(entries[entries.len() / 2].key()),
        }
    }

    /// Its run, if the files' roots show that each entry is a triple of its own, which `view` sees and `question` counts.
    /// If the groups are graphs, all are in the one that is given.
    pub fn as_plain(&self, view: &View, question: &Question) -> Option<(&'a Arc<IndexRun>, Id)> {
        let Self::Run(run, ranks) = self else { return None };
        let mut only_graph = None;
        let is_plain = pieces(run, ranks.clone()).all(|(piece, ranks)| {
            let (summary, listed) = (&piece.summary, piece.summary.graphs.as_deref());
            let is_in_one_graph = listed.is_some_and(|graphs| graphs.len() == 1);
            let has_distinct_inserts = match &piece.extras {
                Some(extras) => !extras.irregular.overlap(ranks),
                None => {
                    summary.tombstones == 0
                        && summary.first_commit == summary.last_commit
                        && (is_in_one_graph || !question.merged)
                }
            };
            let counts = |&(graph, _): &(Id, u64)| {
                question.graphs.contains(graph)
                    && view.clears.cleared_at(graph) <= summary.first_commit
                    && (question.by != Groups::Graph || *only_graph.get_or_insert(graph) == graph)
            };
            let counts_any_graph = question.graphs == GraphTarget::All
                && question.by != Groups::Graph
                && view.clears.latest() <= summary.first_commit;
            has_distinct_inserts
                && summary.last_commit <= view.at
                && (counts_any_graph || listed.is_some_and(|graphs| graphs.iter().all(counts)))
        });
        is_plain.then_some((*run, only_graph.unwrap_or_default()))
    }

    /// Appends the different values that a run has in one `column`, the second or the third. `keys` are those that it was made
    /// for, and agree in the columns before.
    pub fn distinct_values(&self, keys: &Range<Key>, column: usize, out: &mut Vec<Id>) -> Result<()> {
        let Self::Run(run, ranks) = self else { unreachable!("a memtable is never plain") };
        let (keys, first) = (keys.start.max(run.floor.unwrap_or_default())..keys.end, out.len());
        pieces(run, ranks.clone()).try_for_each(|(piece, _)| {
            piece.table.for_each_block(&keys, |block, within| {
                let start = out.len();
                block.read_level(column, within, out);
                // A branch may go on from the block before.
                if start > first && out.get(start) == Some(&out[start - 1]) {
                    out.remove(start);
                }
            })
        })
    }

    /// `keys` are those that it was made for.
    pub fn for_each_entry(&self, keys: &Range<Key>, mut visit: impl FnMut(&Entry)) -> Result<()> {
        match self {
            Self::Run(run, ranks) => {
                let (keys, mut columns) =
                    (keys.start.max(run.floor.unwrap_or_default())..keys.end, Default::default());
                let mut entries = Vec::new();
                pieces(run, ranks.clone()).try_for_each(|(piece, _)| {
                    piece.table.for_each_block(&keys, |block, within| {
                        block.read_some(within, piece.adopted_stamp(), &mut columns, &mut entries);
                        entries.iter().for_each(&mut visit);
                    })
                })
            }
            Self::Memtable(entries) => {
                entries.iter().for_each(visit);
                Ok(())
            }
        }
    }
}

/// The pieces that have some of a run's `ranks`, each with its own ranks for those.
fn pieces(run: &IndexRun, ranks: Range<u64>) -> impl Iterator<Item = (&IndexPiece, Range<u64>)> {
    run.pieces.iter().enumerate().filter_map(move |(position, piece)| {
        let [start, end] = [position, position + 1].map(|position| run.rank_before(position).entries);
        let within = ranks.start.max(start)..ranks.end.min(end);
        (!within.is_empty()).then(|| (&**piece, within.start - start..within.end - start))
    })
}
