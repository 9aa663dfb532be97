//! How much free disk the work on a replica needs. A node and the leader's review must agree on that, or one would order
//! what the other refuses.

use hexad_store::PIECE_BYTES_MAX;

/// A store of up to half this size has too few pieces to give them up one by one.
const SMALL_REWRITE_BYTES: u64 = 16 << 20;
const REWRITE_PERCENT: u64 = 28;

/// The free bytes that a node needs to copy a replica. What is left over is for merges and for the replicas that are already there.
pub(crate) fn bytes_to_copy(replica_bytes: u64) -> u64 {
    replica_bytes + (replica_bytes / 4).min(4 * PIECE_BYTES_MAX)
}

/// The free bytes that a node needs to split a replica, or to merge all of it. That `is_in_place` if runs are made of pieces, and
/// no store that the replica was split from still holds them.
pub(crate) fn bytes_to_rewrite(replica_bytes: u64, is_in_place: bool) -> u64 {
    let beside = replica_bytes.saturating_mul(2);
    if is_in_place {
        beside.min(SMALL_REWRITE_BYTES).max(replica_bytes / 100 * REWRITE_PERCENT)
    } else {
        beside
    }
}
