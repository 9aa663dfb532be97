//! How many more `CLEAR`s and `DROP`s this node's replicas can remember. The log's leader lets in no more than that.

use hexad_log::ClearRoom;
use hexad_model::{Commit, Layout};
use hexad_runtime::Pool;
use hexad_store::CLEAR_BYTES_MAX;

use crate::{Node, ReplicaState, ReplicaStatus};

/// Clears may take one part in this many of the memory for memtables.
const MEMORY_PARTS: usize = 2;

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
