//! Group commit: how long the leader gathers records between two rounds.
//!
//! Every replica hears of every round, whatever is in it. With a few hundred small writes a second, those messages
//! cost more than the writes themselves. So a large cluster always commits in fewer and larger rounds, and a smaller
//! one does while its reads wait for cores. Writers are slowed by that, and never refused. A record that comes after a
//! quiet spell does not wait.

use std::time::Duration;

const UNPACED_REPLICAS: usize = 48;
const GAP_PER_REPLICA: Duration = Duration::from_micros(150);
/// With few replicas the rounds cost little, so slowing them much would gain the reads nothing.
const BUSY_GAP_PER_REPLICA_MAX: Duration = Duration::from_micros(1_500);
/// Longer gaps were measured to gain the reads little more (journal/bugs/i1-fault-on-busy-cores.md).
const GAP_MAX: Duration = Duration::from_millis(60);
/// Reads wait this long on any machine that is well used.
const USUAL_READ_DELAY: Duration = Duration::from_millis(5);
/// The gap is this many times the rest of their delay. That is measured in mid-query, and so is only a part of the whole.
const GAP_PER_READ_DELAY: u32 = 4;

/// The least time between two rounds, where short queries have lately waited `read_delay` for cores.
pub(super) fn round_gap(replicas: usize, read_delay: Duration) -> Duration {
    let for_size = GAP_PER_REPLICA * replicas.saturating_sub(UNPACED_REPLICAS) as u32;
    let for_reads = read_delay.saturating_sub(USUAL_READ_DELAY) * GAP_PER_READ_DELAY;
    for_size.max(for_reads.min(BUSY_GAP_PER_REPLICA_MAX * replicas as u32)).min(GAP_MAX)
}
