//! Telling from a store's entries which numbers were hubs, since a purge takes those out of the layout.

use std::collections::BTreeSet;

use hexad_model::{Id, Order, Result};

use crate::ShardStore;
use crate::compaction::for_each_entry;

impl ShardStore {
    /// The inline objects of other shards that the object side has synced any version of. This blocks.
    pub fn foreign_inline_objects(&self) -> Result<Vec<Id>> {
        let (shard, mut objects) = (self.shard(), BTreeSet::new());
        for_each_entry(self.layers().runs.index(Order::Ops), |entry| {
            let object = Id(entry.columns[0]);
            if object.is_inline() && !shard.contains(object.bucket()) {
                objects.insert(object);
            }
            Ok(())
        })?;
        Ok(Vec::from_iter(objects))
    }
}
