//! What the log is told when it starts, and how it shares out its memory.

use hexad_model::{Commit, Placement};
use hexad_runtime::{MESSAGE_BYTES_MAX, Memory, Pool};

use crate::state::RECENT_BYTES_MAX;
use crate::storage::FILTER_BITS_PER_KEY;

#[derive(Debug, Clone)]
pub struct LogConfig {
    /// The placement that the cluster was founded with; the same on every node, for ever.
    pub founding: Placement,
    /// A commit that is known to have been made. The log is never begun again, or carried on, from before it.
    pub known_commit: Commit,
    /// Whether the folder was empty so recently that no quorum has yet told it how far the log has come. It may then
    /// stand in for a disk that holds commits after `known_commit`.
    pub is_folder_new: bool,
    /// The log is trimmed a segment at a time.
    pub segment_bytes: u64,
    /// Up to this size, the log is kept for a replica that is behind even if two other zones are not.
    pub retained_bytes: u64,
    /// The first value of [`Log::keep_entries_after`](crate::Log::keep_entries_after).
    pub keep_entries_after: Commit,
    /// A log that cannot be trimmed refuses writes from this size on.
    pub full_bytes: u64,
    /// Writes are refused with less room than this on the disk, which elections and trimming need.
    pub free_bytes_min: u64,
    /// With more replicas than this, feeds go through relays.
    pub direct_feeds_max: usize,
}

impl LogConfig {
    pub fn new(founding: Placement) -> Self {
        Self {
            founding,
            known_commit: 0,
            is_folder_new: false,
            segment_bytes: 8 << 20,
            retained_bytes: 512 << 20,
            keep_entries_after: Commit::MAX,
            full_bytes: 8 << 30,
            free_bytes_min: 16 << 20,
            direct_feeds_max: 48,
        }
    }
}

/// The bound on everything that the log holds in memory, as shares of [`Pool::Log`].
#[derive(Debug, Clone, Copy)]
pub(crate) struct Limits {
    /// Idempotency keys in files, each of which has its bits in a filter.
    pub filed_keys: usize,
    /// Terms that were numbered lately.
    pub terms_bytes: usize,
    /// Quads that were written lately.
    pub window_bytes: usize,
    /// Entries that have been applied.
    pub cache_bytes: usize,
    /// Records that are not committed yet. It is also the size of the largest.
    pub pending_bytes: usize,
    /// What a relay keeps for its group.
    pub relay_bytes: usize,
}

impl Limits {
    pub fn of(memory: &Memory) -> Self {
        let percent = |share: usize| memory.limit(Pool::Log) / 100 * share;
        Self {
            filed_keys: percent(30).saturating_sub(RECENT_BYTES_MAX) * 8 / FILTER_BITS_PER_KEY,
            terms_bytes: percent(15),
            window_bytes: percent(15),
            cache_bytes: percent(10),
            // An entry holds each quad twice, and must still fit in a message.
            pending_bytes: percent(25).min(MESSAGE_BYTES_MAX / 4),
            relay_bytes: percent(5),
        }
    }
}
