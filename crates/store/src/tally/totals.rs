//! The counts that are made before anybody asks: those of each predicate and of each class.
//!
//! Ranks give them at once only where one run has nearly everything. Among runs of like size any entry may repeat another, so
//! all must be read (journal/unmerged-runs.md).

use hexad_model::{Bucket, GraphTarget, Id, Order, Result};

use super::{Groups, Question, TALLY_STEP_ENTRIES, Tally};
use crate::ShardStore;

impl ShardStore {
    /// Begins one of those counts that is not kept, if it is of at least `entries_min`. The others count as asked for.
    ///
    /// The id of `rdf:type` is in another shard's dictionary, so it is taken to be the largest predicate of its bucket.
    pub fn missing_total(&self, entries_min: u64, type_bucket: Bucket) -> Result<Option<Tally>> {
        let (layers, default) = (self.layers(), GraphTarget::One(Id::DEFAULT_GRAPH));
        let summaries = || layers.runs.index(Order::Pso).iter().map(|run| &run.summary);
        let entries: u64 = summaries().map(|summary| summary.entries).sum();
        if entries < entries_min {
            return Ok(None);
        }
        // Who keeps most of the data in named graphs asks about their union.
        let merged = 2 * summaries().filter_map(|summary| summary.entries_in(default)).sum::<u64>() < entries;
        let graphs = if merged { GraphTarget::All } else { default };
        let mut question =
            Question { order: Order::Pso, prefix: Vec::new(), graphs, merged, by: Groups::NextColumn };
        if let Some(counts) = self.kept_counts.renew(&question) {
            let of_bucket = counts.groups.iter().filter(|(id, _)| id.bucket() == type_bucket);
            let largest = of_bucket.max_by_key(|(_, count)| count).filter(|(_, count)| *count >= entries_min);
            let Some(&(predicate, _)) = largest else { return Ok(None) };
            question = Question { order: Order::Pos, prefix: vec![predicate], ..question };
            if self.kept_counts.renew(&question).is_some() {
                return Ok(None);
            }
        }
        self.snapshot(self.applied())?.tally(question, TALLY_STEP_ENTRIES).map(Some)
    }
}
