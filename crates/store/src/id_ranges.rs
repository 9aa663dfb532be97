//! Which ids have a term, as ranges of counters. Counters are dense, so there are few ranges however many terms.

use std::collections::BTreeMap;

use hexad_model::{Id, Result};
use serde::{Deserialize, Serialize};

use crate::Snapshot;
use crate::codec::TermBlock;
use crate::file::{Stream, term_key};

/// A set of stored ids.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct IdRanges {
    /// The first and the last term key of each range, sorted.
    ranges: Vec<(u64, u64)>,
}

impl IdRanges {
    /// Whether the id has a term.
    #[inline]
    pub fn contains(&self, id: Id) -> bool {
        let key = term_key(id);
        let next = self.ranges.partition_point(|&(_, last)| last < key);
        self.ranges.get(next).is_some_and(|&(first, _)| first <= key)
    }

    /// The memory that it takes.
    pub fn size_bytes(&self) -> usize {
        size_of_val(self.ranges.as_slice())
    }
}

/// Joins ranges that touch, in whatever order they come.
#[derive(Default)]
struct Coalescer {
    last_by_first: BTreeMap<u64, u64>,
}

impl Coalescer {
    fn add(&mut self, mut first: u64, mut last: u64) {
        while let Some((&other_first, &other_last)) = self.last_by_first.range(..=last + 1).next_back()
            && other_last + 1 >= first
        {
            self.last_by_first.remove(&other_first);
            (first, last) = (first.min(other_first), last.max(other_last));
        }
        self.last_by_first.insert(first, last);
    }
}

impl Snapshot {
    /// The ids that this shard's dictionary holds. It reads the index pages, and only those blocks that have a gap
    /// in them or before them.
    pub fn id_ranges(&self) -> Result<IdRanges> {
        let mut ranges = Coalescer::default();
        for run in &self.0.runs().dictionaries {
            let (mut blocks, mut previous_last) = (Stream::<TermBlock>::without_read_ahead(), 0);
            while blocks.advance(&run.terms)?
                && let Some((&[last, ..], terms)) = blocks.last_key_and_len()
            {
                if last - previous_last == terms {
                    ranges.add(previous_last + 1, last);
                } else if let Some((block, _)) = blocks.block(&run.terms)? {
                    (0..block.len()).map(|index| block.key(index)).for_each(|key| ranges.add(key, key));
                }
                previous_last = last;
            }
        }
        for (id, _) in self.0.memtables().flat_map(|memtable| memtable.terms.iter()) {
            ranges.add(term_key(id), term_key(id));
        }
        Ok(IdRanges { ranges: ranges.last_by_first.into_iter().collect() })
    }
}
