//! Keeps track of which nodes hold something for an attempt, and tells them when it is over.

use std::sync::Arc;

use hexad_model::NodeId;
use rustc_hash::{FxHashMap, FxHashSet};

use crate::protocol::{ENTRY, Header, RelationId, RunCell, ShardIndex};
use crate::worker::Engine;

/// Ends the attempt when it is dropped. A node that it misses finds out by itself, a second or two later.
pub(super) struct Ending {
    engine: Arc<Engine>,
    header: Arc<Header>,
    pub is_complete: bool,
    /// Of the nodes with state that outlives a task.
    pub epochs: FxHashMap<NodeId, u64>,
    /// The parts of relations that shards still hold.
    pub unread: FxHashSet<(RelationId, ShardIndex)>,
    /// The shards of the stage that is under way.
    pub running: Vec<ShardIndex>,
}

impl Ending {
    pub fn new(engine: Arc<Engine>, header: Arc<Header>) -> Self {
        let (epochs, unread, running) = Default::default();
        Self { engine, header, is_complete: false, epochs, unread, running }
    }

    /// Notes where `cell` will run, and which rows that frees.
    pub fn note_start(&mut self, cell: &RunCell) {
        self.running.extend(cell.tasks.iter().map(|task| task.shard));
        let held = cell.deliveries.iter().filter_map(|delivery| Some((delivery.held.as_ref()?, cell.head)));
        let own = cell.tasks.iter().flat_map(|task| task.inputs.iter().map(|input| (input, task.shard)));
        for (input, shard) in held.chain(own).filter(|(input, _)| !input.due.is_empty()) {
            let part = (input.relation, shard);
            let _ = if input.last_use { self.unread.remove(&part) } else { self.unread.insert(part) };
        }
    }
}

impl Drop for Ending {
    fn drop(&mut self) {
        let (header, is_abandoned) = (&self.header, !self.is_complete);
        let mut holders = std::mem::take(&mut self.running);
        holders.extend(self.unread.iter().map(|&(_, shard)| shard).filter(|&shard| shard != ENTRY));
        if is_abandoned || !self.epochs.is_empty() {
            // Rows from a stage that broke off have not been reported, but most of them are at shuffle relays.
            holders.extend((0..header.routes.len() as ShardIndex).filter(|&shard| {
                self.epochs.contains_key(&header.node(shard))
                    || (is_abandoned && header.cells.shuffle_relay(shard) == shard)
            }));
        }
        holders.sort_unstable();
        holders.dedup();
        let cells = header.cells.gather(header.id.entry, holders, |&shard| shard).into_iter();
        let nodes = |shards: Vec<ShardIndex>| shards.into_iter().map(|shard| header.node(shard)).collect();
        self.engine.end(
            header.id,
            cells.map(|(head, shards)| (header.node(head), nodes(shards))),
            is_abandoned,
        );
    }
}
