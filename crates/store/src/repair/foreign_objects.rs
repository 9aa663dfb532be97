//! Telling from a store's entries which numbers were hubs, since a purge takes those out of the layout.

use std::collections::BTreeSet;

use hexad_model::{Id, Order, Result, ShardId, Side};

use super::DamagedStore;
use crate::ShardStore;
use crate::compaction::for_each_entry;
use crate::run::Runs;

impl ShardStore {
    /// The inline objects of other shards that the object side has synced any version of. This blocks.
    pub fn foreign_inline_objects(&self) -> Result<Vec<Id>> {
        foreign_inline_objects(self.shard(), &self.layers().runs, Order::Ops)
    }
}

impl DamagedStore {
    /// As [`ShardStore::foreign_inline_objects`]. `None` if no ordering of the object side is sound. This blocks.
    pub fn foreign_inline_objects(&self) -> Result<Option<Vec<Id>>> {
        let read = |order| foreign_inline_objects(self.shard(), &self.opened_runs(), order);
        self.sound_order_of(Side::Object).map(read).transpose()
    }
}

fn foreign_inline_objects(shard: ShardId, runs: &Runs, order: Order) -> Result<Vec<Id>> {
    let mut objects = BTreeSet::new();
    for_each_entry(runs.index(order), |entry| {
        let object = order.quad(entry.columns.map(Id)).object;
        if object.is_inline() && !shard.contains(object.bucket()) {
            objects.insert(object);
        }
        Ok(())
    })?;
    Ok(Vec::from_iter(objects))
}
