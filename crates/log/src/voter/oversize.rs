//! Stops a node whose memory is too small for entries that were made when every member had more.
//!
//! The leader lets in only what the smallest member can hold. But a node may restart with less memory, or join, while
//! the log still has larger entries. A voter holds a whole message of entries, and a whole segment when it starts.

use hexad_model::{Error, MEMORY_BYTES_MIN, Result};
use hexad_runtime::{Disk, Env};

use super::messages::RaftData;
use crate::storage;

/// A message may be one part in this many of the budget. That is twice the largest entry that is let in for it.
const MESSAGE_PARTS: usize = 8;
/// And a segment one in this many. It has passed its usual size by at most two such entries.
const SEGMENT_PARTS: usize = 4;

/// Has the node stop in place of taking entries that it cannot hold, and fails if its files have any. This must come
/// before anything reads the log or answers a peer.
pub async fn refuse_oversized_entries(env: &Env) -> Result<()> {
    let (budget_bytes, node) = (env.memory.budget().max(MEMORY_BYTES_MIN), env.clone());
    env.net.limit_size::<RaftData>(budget_bytes / MESSAGE_PARTS, move |bytes| {
        node.halt(too_large("an entry", bytes));
    });
    let measure = |disk: &Disk| Ok(storage::largest_segment_bytes(disk));
    match env.retry_io(measure).await? as usize {
        bytes if bytes > budget_bytes / SEGMENT_PARTS => Err(too_large("a segment", bytes)),
        _ => Ok(()),
    }
}

fn too_large(what: &str, bytes: usize) -> Error {
    Error::OverBudget(format!(
        "the commit log that this node must read has {what} of {} MiB, which is too large for its memory. Start it \
         with as much memory as the other voters, and lower that once it has been ready for `flush_interval`",
        bytes >> 20
    ))
}
