//! Top-k: `ORDER BY` with a small `LIMIT`, without completing the rows that cannot be in the answer.
//!
//! In "the ten heaviest compounds, with their labels", a compound without a label is no solution, so the ten cannot be picked
//! before the join. Instead the likeliest rows go through the pipeline first. As soon as the [operator](super::sort_keys) at its end
//! holds `k` solutions, it publishes a [`Threshold`], and everything before it drops what is beyond that.
//!
//! If the pipeline begins with a long scan, a [walk] takes the rows from an [ordered list](hexad_store::OrderedList), and stops at the threshold. Any other
//! rows are put [best first](best_first) as they pass. Only the threshold ever drops a row: the order is just a guess.

mod best_first;
mod walk;

use hexad_model::Id;
use hexad_sparql::ordinal;

pub(super) use self::best_first::{by_number, by_text};
pub(crate) use self::walk::walk;
use crate::physical::Bounds;

/// What a task's top-k has found so far. The slices of a task share one, and the strictest of theirs holds for all.
#[derive(Clone, Default)]
pub(super) struct Threshold {
    /// The start of a sort key beyond which no row is among the first `k`. Empty until `k` rows are held.
    pub key: Vec<u8>,
    /// The [`standing`] of that key's first value.
    standing: Option<i128>,
    pub held_rows: usize,
}

impl Threshold {
    /// For the last of `k` rows: its sort key, and the value and direction of the first part of that, if it is a variable.
    pub fn tighten(&mut self, key: &[u8], first: Option<(Id, bool)>) {
        if self.key.is_empty() || *key < *self.key {
            Bounds::set(&mut self.key, key);
        }
        let standing = first.and_then(|(id, descending)| standing(id, descending));
        self.standing = self.standing.into_iter().chain(standing).min();
    }

    /// Whether every key that begins with `start`, or is greater, is beyond it.
    fn excludes(&self, start: &[u8]) -> bool {
        let len = start.len().min(self.key.len());
        start[..len] > self.key[..len]
    }

    fn excludes_standing(&self, standing: i128) -> bool {
        self.standing.is_some_and(|last| standing > last)
    }
}

/// Where an inline number or date comes in the order. Lower is earlier.
#[inline]
fn standing(id: Id, descending: bool) -> Option<i128> {
    ordinal(id).map(|ordinal| if descending { -ordinal } else { ordinal })
}
