//! Counting the values of many keys where they lie in [lists](crate::derived::Lists), without making a row of each.

use std::sync::Arc;

use super::{Hit, Matches};
use crate::derived::Lists;

/// How often each code of some lists has been passed.
#[derive(Default)]
pub(super) struct Histogram {
    lists: Option<Arc<Lists>>,
    counts: Vec<u64>,
    /// Their sum.
    entries: usize,
}

impl Histogram {
    pub fn size_bytes(&self) -> usize {
        size_of_val(&self.counts[..])
    }

    /// The `lists` have codes, and are the same at every call. Returns how many entries the `hits` have.
    pub fn add(&mut self, lists: &Arc<Lists>, hits: &[Hit]) -> usize {
        if self.lists.is_none() {
            (self.lists, self.counts) = (Some(lists.clone()), vec![0; lists.table().len()]);
        }
        let entries = hits.iter().map(|hit| hit.end - hit.start).sum::<u32>() as usize;
        self.entries += entries;
        lists.count(hits, &mut self.counts);
        entries
    }

    /// Appends a row for each value that it has counted, and forgets those.
    pub fn flush(&mut self, matches: &mut Matches) {
        let Some(lists) = self.lists.as_ref().filter(|_| self.entries > 0) else { return };
        matches.times.resize(matches.len(), 1);
        for (value, count) in lists.table().iter().zip(&mut self.counts).filter(|(_, count)| **count > 0) {
            matches.push(0, &[0, 0, value.0, lists.graph.0], 2);
            matches.times.push(std::mem::take(count));
        }
        self.entries = 0;
    }
}
