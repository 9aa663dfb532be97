//! How many more `CLEAR`s and `DROP`s this node's replicas can remember. The log's leader lets in no more than that.

use hexad_log::ClearRoom;
use hexad_model::{Commit, Layout, NodeId, Placement};
use hexad_runtime::Pool;
use hexad_store::CLEAR_BYTES_MAX;

use super::Shared;
use crate::{Node, ReplicaState, ReplicaStatus};

/// Clears may take one part in this many of the memory for memtables.
const MEMORY_PARTS: usize = 2;
/// A split makes three replicas of one, each with all its clears.
const COPIES_MAX: usize = 3;

/// Whether clears take more memory than those that the leader lets in can on a node that keeps up. Those that tags hold do
/// not count, since no wait would free them.
pub(super) async fn has_too_many_to_forget(shared: &Shared) -> bool {
    let memory = &shared.env.memory;
    let bytes_max = memory.limit(Pool::Memtable) / MEMORY_PARTS * COPIES_MAX;
    let excess_bytes = memory.overhead_bytes(Pool::Memtable).saturating_sub(bytes_max);
    if excess_bytes == 0 {
        return false;
    }
    let tags = Vec::from_iter(shared.log.layout().timeline.tags().values().copied());
    if tags.is_empty() {
        return true;
    }
    let stores = Vec::from_iter(shared.held.read().values().filter_map(|held| held.replica.store()));
    let tagged_bytes =
        move || stores.iter().map(|it| it.tagged_clears_bytes(tags.iter().copied())).sum::<usize>();
    excess_bytes > shared.env.tasks.blocking(tagged_bytes).await
}

/// The room of a member that does not answer. When it returns, it replays or copies the `kept` clears of the others.
pub(crate) fn room_of_absent(placement: &Placement, node: NodeId, kept: usize) -> ClearRoom {
    let shards = placement.shards_of(node).count();
    let Some(member) = placement.member(node).filter(|_| shards > 0) else { return ClearRoom::UNLIMITED };
    let capacity =
        Pool::Memtable.limit_within(member.memory_bytes) / MEMORY_PARTS / (shards * CLEAR_BYTES_MAX);
    ClearRoom { capacity, free: capacity.saturating_sub(kept), ..ClearRoom::UNLIMITED }
}

impl Node {
    /// `replicas` must have been listed before this call, so that the clears of the commits they name are counted.
    pub(crate) fn clear_room(&self, layout: &Layout, replicas: &[ReplicaStatus]) -> ClearRoom {
        let (memory, placement) = (&self.env().memory, &layout.placement);
        let following = replicas.iter().filter(|replica| replica.state != ReplicaState::Retired);
        let shards = following.clone().count().max(placement.shards_of(self.env().node).count());
        if shards == 0 {
            return ClearRoom::UNLIMITED;
        }
        let bytes_max = memory.limit(Pool::Memtable) / MEMORY_PARTS;
        let free_bytes = bytes_max.saturating_sub(memory.overhead_bytes(Pool::Memtable));
        let applied = following.filter(|it| it.state != ReplicaState::Copying).map(|it| it.applied);
        ClearRoom {
            capacity: bytes_max / (shards * CLEAR_BYTES_MAX),
            free: free_bytes / (shards * CLEAR_BYTES_MAX),
            counted_through: applied.min().unwrap_or(Commit::MAX),
        }
    }
}
