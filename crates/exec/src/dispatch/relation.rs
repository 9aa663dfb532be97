//! What a stage starts from, and the record of where its rows went.

use std::collections::BTreeMap;
use std::sync::Arc;

use super::ending::Dropped;
use crate::budget::Grant;
use crate::physical::{Op, RelationId, Route, ShardIndex};
use crate::protocol::{Delivery, Due, Input, Source};
use crate::rows::Batch;

/// One thread takes in this many rows within a morsel.
const FEW_ROWS_MAX: u64 = 1_024;
const STEADY_SHARE_MIN: f64 = 0.6;

#[derive(Clone)]
pub(crate) struct Branch {
    pub start: Start,
    pub ops: Vec<Op>,
    /// The build sides of its joins.
    pub builds: Vec<Arc<Relation>>,
    /// The most columns that it has had.
    pub width: usize,
    /// The rows that its operators are expected to take in, added up.
    pub handled_rows: f64,
    /// How many of its last operators are expected to keep most rows, and the most that any of those takes in.
    pub steady_ops: usize,
    pub steady_rows: f64,
}

impl Branch {
    /// Notes how many `rows` its last operator is expected to give.
    pub fn note_rows(&mut self, rows: f64) {
        if rows < self.steady_rows * STEADY_SHARE_MIN {
            (self.steady_ops, self.steady_rows) = (0, 0.0);
        }
        self.steady_rows = self.steady_rows.max(rows);
    }

    /// The most rows that its cross products make, which no estimate allows for.
    pub fn pairs_without_keys(&self) -> f64 {
        let is_crossed = |build: &&Arc<Relation>| {
            self.ops
                .iter()
                .any(|op| matches!(op, Op::Join(join) if join.build == build.id && join.keys.is_empty()))
        };
        let rows = if let Start::Stored(relation) = &self.start { relation.rows } else { 1 };
        self.builds.iter().filter(is_crossed).fold(rows as f64, |pairs, build| pairs * build.rows as f64)
    }

    /// Whether one task on any shard could do the work of all its tasks, since it needs nothing that the shards hold.
    pub fn can_be_gathered(&self) -> bool {
        let is_at_hand = || match &self.start {
            Start::Unplaced(_) => true,
            // Rows that were given to several shards may be copies.
            Start::Given(sources) => matches!(sources[..], [(_, Source::Rows(_))]),
            Start::Stored(relation) => relation.is_at_hand() && !relation.has_copies,
        };
        self.ops.iter().all(Op::runs_anywhere)
            && is_at_hand()
            && self.builds.iter().all(|build| build.is_at_hand())
    }
}

#[derive(Clone)]
pub(crate) enum Start {
    /// Rows from the query's text, which can be sent wherever they are needed without a stage.
    Unplaced(Batch),
    Given(Vec<(ShardIndex, Source)>),
    Stored(Arc<Relation>),
}

/// The output of a stage.
pub(crate) struct Relation {
    pub id: RelationId,
    pub(super) rows: u64,
    /// Every shard that has rows, with the batches that were sent to the shard itself.
    pub(super) parts: BTreeMap<ShardIndex, Vec<Due>>,
    pub(super) route: Route,
    /// The batches that wait at each shuffle relay, as the relation `held_id`.
    pub(super) held: BTreeMap<ShardIndex, Vec<Due>>,
    pub(super) held_id: RelationId,
    /// The few rows that came here and are still to be cut by `route`.
    pub(super) returned: Batch,
    /// Whether that gives any of them to several shards.
    pub(super) has_copies: bool,
    /// Those that came here with their place known. A relation has these or `returned`, never both.
    pub(super) kept: BTreeMap<ShardIndex, Arc<Batch>>,
    /// The size of the rows that are here, once each shard has been given its own.
    pub(super) carried_bytes: usize,
    pub(super) dropped: Dropped,
    pub(super) _grant: Grant,
}

impl Relation {
    /// Those that have rows.
    pub fn shards(&self) -> impl ExactSizeIterator<Item = ShardIndex> {
        self.parts.keys().copied()
    }

    /// A relation that no fragment refers to any more is freed as it is read.
    pub(super) fn input(self: &Arc<Self>, shard: ShardIndex) -> Input {
        let (due, rows) =
            (self.parts.get(&shard).cloned().unwrap_or_default(), self.kept.get(&shard).cloned());
        Input { relation: self.id, due, rows, last_use: Arc::strong_count(self) == 1 }
    }

    /// `rows` are the cell's part of those that were returned.
    pub(super) fn delivery(
        self: &Arc<Self>,
        shuffle_relay: ShardIndex,
        rows: Option<Batch>,
    ) -> Option<Delivery> {
        let (held, last_use) = (self.held.get(&shuffle_relay), Arc::strong_count(self) == 1);
        let held = held.map(|due| Input { relation: self.held_id, due: due.clone(), rows: None, last_use });
        (rows.is_some() || held.is_some()).then(|| Delivery {
            relation: self.id,
            route: self.route.clone(),
            rows: rows.unwrap_or_default(),
            held,
        })
    }

    /// Whether all its rows have come to the entry node, whichever shards they are for.
    fn is_at_hand(&self) -> bool {
        self.held.is_empty() && self.parts.values().all(Vec::is_empty)
    }

    /// Each row once.
    pub(super) fn rows_at_hand(&self) -> Batch {
        assert!(self.is_at_hand(), "rows that wait on a shard would be left out");
        let mut rows = self.returned.clone();
        self.kept.values().for_each(|kept| rows.append(Batch::clone(kept)));
        rows
    }

    /// Whether it is short, or has no rows that were sent to the shards themselves.
    pub(super) fn has_few_rows_on_shards(&self) -> bool {
        self.rows <= FEW_ROWS_MAX || self.parts.values().all(Vec::is_empty)
    }
}

impl Drop for Relation {
    fn drop(&mut self) {
        let own = self.parts.keys().map(|&shard| (self.id, shard));
        self.dropped.lock().extend(own.chain(self.held.keys().map(|&shard| (self.held_id, shard))));
    }
}
