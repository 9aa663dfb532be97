//! Keeps track of which nodes hold something for an attempt, and tells them when it is over.

use std::collections::BTreeMap;
use std::sync::Arc;

use hexad_model::{Cause, Error, NodeId, Result};
use parking_lot::Mutex;
use rustc_hash::{FxHashMap, FxHashSet};

use crate::physical::{ENTRY, ShardIndex};
use crate::protocol::{Free, Header, Input, Part, STATE_EPOCH_BITS, Task};
use crate::worker::Worker;

/// Nodes are told to free what is no longer needed once this many stages have left some. Most queries end sooner, and
/// so send no such message.
const STAGES_PER_FREE: usize = 16;

/// The parts of the relations that the planner has dropped since the last stage began.
pub(super) type Dropped = Arc<Mutex<Vec<Part>>>;

/// Ends the attempt when it is dropped. A node that it misses finds out by itself, a second or two later.
pub(crate) struct Ending {
    worker: Arc<Worker>,
    header: Arc<Header>,
    pub is_complete: bool,
    /// Of the nodes with state that outlives a task, or that have given out ids.
    epochs: FxHashMap<NodeId, u64>,
    /// The parts of relations that shards still hold.
    pub(super) unread: FxHashSet<Part>,
    pub(super) dropped: Dropped,
    /// What shards still hold, and nothing will read.
    pub(super) unneeded: Vec<Part>,
    /// How many stages have begun since the first of those became so.
    stages_with_unneeded: usize,
    /// The shards of the stage that is under way.
    pub(super) running: Vec<ShardIndex>,
}

impl Ending {
    pub fn new(worker: Arc<Worker>, header: Arc<Header>) -> Self {
        let (epochs, unread, dropped, unneeded, running) = Default::default();
        Self {
            worker,
            header,
            is_complete: false,
            epochs,
            unread,
            dropped,
            unneeded,
            stages_with_unneeded: 0,
            running,
        }
    }

    /// A shard frees a relation as its last reader reads it. But a reader is not known to be the last while a copy of its
    /// fragment is kept, as for the arms of a `UNION`, and some relations are never read.
    ///
    /// This must be called between stages: a stage drops the relations that it reads before its tasks have run.
    pub(super) fn free_unneeded(&mut self) {
        let dropped = std::mem::take(&mut *self.dropped.lock());
        self.unneeded.extend(dropped.into_iter().filter(|part| self.unread.remove(part)));
        self.stages_with_unneeded += usize::from(!self.unneeded.is_empty());
        if self.stages_with_unneeded < STAGES_PER_FREE {
            return;
        }
        self.stages_with_unneeded = 0;
        let mut by_node = BTreeMap::<NodeId, Vec<Part>>::new();
        for part in self.unneeded.drain(..) {
            by_node.entry(self.header.node(part.1)).or_default().push(part);
        }
        for (node, parts) in by_node {
            let message = Free { attempt: self.header.id, parts };
            if node == self.worker.env.node {
                self.worker.free(&message);
            } else {
                self.worker.env.net.send(node, message);
            }
        }
    }

    /// Notes where `tasks` will run, and which rows that frees.
    pub(super) fn note_start(&mut self, tasks: &[Task]) {
        self.running.extend(tasks.iter().map(|task| task.shard));
        for task in tasks {
            task.inputs.iter().for_each(|input| self.note_read(input, task.shard));
        }
    }

    pub(super) fn note_read(&mut self, input: &Input, shard: ShardIndex) {
        if !input.due.is_empty() {
            let part = (input.relation, shard);
            let _ = if input.last_use { self.unread.remove(&part) } else { self.unread.insert(part) };
        }
    }

    /// Whether any node may have numbered a term for the attempt.
    pub(super) fn relies_on_nodes(&self) -> bool {
        !self.epochs.is_empty()
    }

    /// Fails if a node has lost state that the attempt relied on.
    pub(super) fn note_epochs(&mut self, epochs: &[(NodeId, u64)]) -> Result<()> {
        for &(node, epoch) in epochs {
            if !merge_epoch(self.epochs.entry(node).or_insert(epoch), epoch) {
                let cause = Cause::Failed("it lost its part of the query".into());
                return Err(Error::Unreachable { node, cause });
            }
        }
        Ok(())
    }
}

/// Whether `epoch` can be of the same process and the same state as the `known` one, which then says all that both do.
pub(crate) fn merge_epoch(known: &mut u64, epoch: u64) -> bool {
    let (less, more) = (epoch.min(*known), epoch.max(*known));
    *known = more;
    less == more || less == more & !STATE_EPOCH_BITS
}

impl Drop for Ending {
    fn drop(&mut self) {
        let (header, is_abandoned) = (&self.header, !self.is_complete);
        let mut holders = std::mem::take(&mut self.running);
        holders.extend(
            self.unread.iter().chain(&self.unneeded).map(|&(_, shard)| shard).filter(|&shard| shard != ENTRY),
        );
        if is_abandoned || !self.epochs.is_empty() {
            // Rows from a stage that broke off have not been reported, but most of them are at shuffle relays.
            holders.extend((0..header.routes.len() as ShardIndex).filter(|&shard| {
                self.epochs.get(&header.node(shard)).is_some_and(|epoch| epoch & STATE_EPOCH_BITS != 0)
                    || (is_abandoned && header.cells.shuffle_relay(shard) == shard)
            }));
        }
        holders.sort_unstable();
        holders.dedup();
        let cells = header.cells.gather(header.id.entry, holders, |&shard| shard).into_iter();
        let nodes = |shards: Vec<ShardIndex>| shards.into_iter().map(|shard| header.node(shard)).collect();
        self.worker.end(
            header.id,
            cells.map(|(head, shards)| (header.node(head), nodes(shards))),
            is_abandoned,
        );
    }
}

#[test]
fn another_process_or_another_state_is_noticed() {
    let agree = |epochs: &[(u64, u64)]| {
        let mut epochs = epochs.iter().map(|(process, state)| process << 32 | state);
        let mut known = epochs.next().unwrap();
        epochs.all(|epoch| merge_epoch(&mut known, epoch))
    };
    assert!(agree(&[(7, 0), (7, 3), (7, 0), (7, 3)]));
    assert!(!agree(&[(7, 0), (8, 0)]));
    assert!(!agree(&[(7, 0), (6, 3)]));
    assert!(!agree(&[(7, 3), (7, 0), (7, 4)]));
}
