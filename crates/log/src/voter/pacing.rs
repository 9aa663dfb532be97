//! Group commit: how long the leader gathers records between two rounds.
//!
//! A round costs each voter five syncs, and every replica hears of it, whatever is in it. With a hundred small writes
//! a second, that is more than the writes themselves cost. So there are three reasons to wait:
//!
//! - A round [waits for the last](time_for_round) to be noted. Sent sooner, its entries would only queue at the same disks,
//!   and keep them from noting that commit. A large one starts sooner, by the time that it takes to reach them.
//! - The [least gap](round_gap) holds for all records. A large cluster always has one, and a smaller one does while
//!   its reads wait for cores.
//! - A stream of independent writes is [gathered](Pacing) for as long as that makes fewer rounds. Writers that each wait
//!   for their last answer would only be slowed, so they are found out and left alone (journal/group-commit.md).
//!
//! Writers are slowed, and never refused.

use std::collections::BTreeSet;
use std::time::Duration;

use hexad_model::{Member, Placement};
use tokio::time::Instant;

use crate::record::Record;

const UNPACED_REPLICAS: usize = 48;
const GAP_PER_REPLICA: Duration = Duration::from_micros(150);
/// Replicas that have machines of their own hear of a round side by side. So only those that share one make a gap
/// that is longer than this.
pub(super) const WIDE_GAP: Duration = Duration::from_millis(25);
/// A round costs each of them nearly a millisecond (journal/runs/small-clusters.md).
const GAP_PER_REPLICA_OF_A_HOST: Duration = Duration::from_micros(2_500);
/// With few replicas the rounds cost little, so slowing them much would gain the reads nothing.
const BUSY_GAP_PER_REPLICA_MAX: Duration = Duration::from_micros(1_500);
/// In a lasting overload, longer gaps were measured to gain the reads little more (journal/bugs/i1-fault-on-busy-cores.md).
const GAP_MAX: Duration = Duration::from_millis(60);
/// A delay this long is reported only for the seconds of a congestion. The gap is then as long, within these bounds,
/// which keep a write under half a second.
const CONGESTED_READ_DELAY: Duration = Duration::from_millis(150);
const CONGESTED_GAP_PER_REPLICA_MAX: Duration = Duration::from_millis(6);
const CONGESTED_GAP_MAX: Duration = Duration::from_millis(250);
/// Reads wait this long on any machine that is well used.
const USUAL_READ_DELAY: Duration = Duration::from_millis(5);
/// The gap is this many times the rest of their delay. That is measured in mid-query, and so is only a part of the whole.
const GAP_PER_READ_DELAY: u32 = 4;

const ROUND_TIME_MAX: Duration = Duration::from_millis(500);
/// About what it takes to check a KiB of records, to encode it, and to send it to the followers.
const WORK_PER_KIB: Duration = Duration::from_micros(16);

/// The longest that a write waits for others. It is about what a write of some thousand triples takes anyway.
const GATHERING: Duration = Duration::from_millis(20);
/// A round costs less than this many writes, so it waits for no more.
const GATHERED_WRITES_MAX: usize = 8;
/// The wait shrinks as the round grows, to nothing at this size. So the writes that are slowest anyway are never held.
const GATHERED_BYTES_MAX: usize = 128 << 10;
/// Each wait costs one credit, and one that pays earns this many. So gathering goes on if a third of the waits pay.
const CREDIT_EARNED: u32 = 3;
const CREDIT_OF_TRIAL: u32 = 4;
const CREDIT_MAX: u32 = 32;
/// How long after the credit has run out gathering is tried again. Trials then cost writers under 3% of their time.
const TRIAL_GAP: Duration = Duration::from_secs(3);

/// The least time between two rounds, where short queries have lately waited `read_delay` for cores.
pub(super) fn round_gap(placement: &Placement, read_delay: Duration) -> Duration {
    let replicas: usize = placement.shards().iter().map(|shard| shard.replicas.len()).sum();
    let mut for_size = GAP_PER_REPLICA * replicas.saturating_sub(UNPACED_REPLICAS) as u32;
    if for_size > WIDE_GAP {
        let hosts = BTreeSet::from_iter(placement.members().iter().map(Member::host)).len();
        for_size = for_size.min(WIDE_GAP.max(GAP_PER_REPLICA_OF_A_HOST * (replicas / hosts.max(1)) as u32));
    }
    if read_delay >= CONGESTED_READ_DELAY {
        return read_delay.min(CONGESTED_GAP_PER_REPLICA_MAX * replicas as u32).min(CONGESTED_GAP_MAX);
    }
    let for_reads = read_delay.saturating_sub(USUAL_READ_DELAY) * GAP_PER_READ_DELAY;
    for_size.max(for_reads.min(BUSY_GAP_PER_REPLICA_MAX * replicas as u32)).min(GAP_MAX)
}

/// The longest that a round waits for the last, where a note and its copy take `note_time`. It leaves one sync's time for the
/// network, so that rounds overlap between voters that are far apart.
pub(super) fn time_for_round(note_time: Duration) -> Duration {
    (3 * note_time).min(ROUND_TIME_MAX)
}

/// Says when the next round is due.
///
/// A wait *pays* if a write joins it after half of [`GATHERING`]. Writers that wait for their answers all come back before
/// that, and then nobody comes. That shows only in a round which waits well beyond the half.
pub(super) struct Pacing {
    last_round: Instant,
    gap: Duration,
    /// Writes are gathered while there is any.
    credit: u32,
    next_trial: Instant,
    round: Option<Round>,
}

/// The records that are held for the next round.
struct Round {
    first_came: Instant,
    last_came: Instant,
    records: usize,
    bytes: usize,
    is_urgent: bool,
}

impl Round {
    /// Until when it would wait for more writes.
    fn gathered_at(&self) -> Instant {
        let is_full = self.is_urgent || self.records >= GATHERED_WRITES_MAX;
        let room_bytes = if is_full { 0 } else { GATHERED_BYTES_MAX.saturating_sub(self.bytes) };
        self.first_came + GATHERING.mul_f64(room_bytes as f64 / GATHERED_BYTES_MAX as f64)
    }
}

impl Pacing {
    pub fn new(now: Instant) -> Self {
        Self { last_round: now, gap: Duration::ZERO, credit: 0, next_trial: now, round: None }
    }

    /// Notes that `record` is held. It `has_company` if another is still unanswered, as a lone writer's never is.
    pub fn note_record(&mut self, record: &Record, has_company: bool, now: Instant) {
        // The longer a write that has read something waits, the likelier it is to conflict.
        let is_blind = matches!(record.unwrapped().0, Record::Write(write) if write.reads.is_none());
        if is_blind && self.credit == 0 && (has_company || self.round.is_some()) && now >= self.next_trial {
            self.credit = CREDIT_OF_TRIAL;
        }
        let empty = Round { first_came: now, last_came: now, records: 0, bytes: 0, is_urgent: false };
        let round = self.round.get_or_insert(empty);
        round.last_came = now;
        round.records += 1;
        round.bytes += record.size_bytes();
        round.is_urgent |= !is_blind;
    }

    /// When the records that are held should be proposed, so that they reach the disks at least `after` the last round.
    pub fn due(&self, after: Duration) -> Instant {
        let work = WORK_PER_KIB * self.round.as_ref().map_or(0, |round| round.bytes >> 10) as u32;
        let earliest = self.last_round + self.gap.max(after.saturating_sub(work));
        let gathered = self.round.as_ref().filter(|_| self.credit > 0);
        gathered.map_or(earliest, |round| round.gathered_at().max(earliest))
    }

    /// Notes that they have been. The next round comes after `gap` at the earliest.
    pub fn note_round(&mut self, gap: Duration, now: Instant) {
        if let Some(round) = self.round.take().filter(|_| self.credit > 0) {
            let has_paid = round.last_came - round.first_came >= GATHERING / 2;
            if has_paid || round.gathered_at() - round.first_came >= GATHERING * 2 / 3 {
                self.credit = CREDIT_MAX.min(self.credit - 1 + CREDIT_EARNED * u32::from(has_paid));
                self.next_trial = now + TRIAL_GAP;
            }
        }
        (self.last_round, self.gap) = (now, gap);
    }
}

#[cfg(test)]
mod tests {
    use hexad_model::{Replica, Shard, ShardId};

    use super::*;
    use crate::record::{Reads, Write};

    const MILLISECOND: Duration = Duration::from_millis(1);

    /// The rounds and the writes of a minute, and the longest wait in ms. A round is answered after 2 ms. `writers` send again
    /// 1 to 3 ms after each answer, and another `record` comes whenever `comes` says so of the millisecond.
    fn run(record: &Record, writers: u32, comes: impl Fn(u32) -> bool) -> (u32, u32, u32) {
        let start = Instant::now();
        let (mut pacing, mut returns, mut held) =
            (Pacing::new(start), Vec::from_iter(0..writers), Vec::new());
        let (mut rounds, mut writes, mut longest, mut answered_at) = (0, 0, 0, 0);
        for ms in 0..60_000 {
            let now = start + MILLISECOND * ms;
            for _ in 0..returns.extract_if(.., |at| *at == ms).count() + usize::from(comes(ms)) {
                pacing.note_record(record, ms < answered_at, now);
                held.push(ms);
            }
            if !held.is_empty() && now >= pacing.due(Duration::ZERO) {
                pacing.note_round(Duration::ZERO, now);
                (rounds, answered_at, longest) = (rounds + 1, ms + 2, longest.max(ms - held[0]));
                for _ in held.drain(..) {
                    writes += 1;
                    returns.extend((writers > 0).then_some(answered_at + 1 + writes % 3));
                }
            }
        }
        (rounds, writes, longest)
    }

    #[test]
    fn a_stream_of_writes_takes_few_rounds_unless_they_have_read_something() {
        let comes = |ms: u32| xxhash_rust::xxh3::xxh3_64(&ms.to_le_bytes()).is_multiple_of(10);
        let (rounds, writes, longest) = run(&Record::Write(Write::default()), 0, comes);
        assert!(rounds < writes / 2 && MILLISECOND * longest <= GATHERING, "{rounds} {writes} {longest}");
        let reads = Some(Reads { snapshot: 1, patterns: Vec::new() });
        let (rounds, writes, longest) = run(&Record::Write(Write { reads, ..Write::default() }), 0, comes);
        assert_eq!((rounds, longest), (writes, 0));
    }

    #[test]
    fn the_larger_the_writes_of_a_stream_are_the_less_they_wait() {
        let comes = |ms: u32| xxhash_rust::xxh3::xxh3_64(&ms.to_le_bytes()).is_multiple_of(10);
        let [medium, large] = [GATHERED_BYTES_MAX / 10, GATHERED_BYTES_MAX].map(|bytes| {
            let mut write = Write::default();
            write.terms.push(hexad_model::TermRef::from_encoded(&"<".repeat(bytes)));
            run(&Record::Write(write), 0, comes)
        });
        let (rounds, writes, longest) = medium;
        assert!(rounds < writes * 2 / 3 && MILLISECOND * longest <= GATHERING * 9 / 10, "{medium:?}");
        assert_eq!(large, (large.1, large.1, 0));
    }

    #[test]
    fn a_large_round_overlaps_the_last_unless_syncs_take_longer_than_its_work() {
        let (start, mut write) = (Instant::now(), Write::default());
        write.terms.push(hexad_model::TermRef::from_encoded(&"<".repeat(500 << 10)));
        let mut pacing = Pacing::new(start);
        pacing.note_record(&Record::Write(write), true, start);
        let wait = |note_ms| (pacing.due(time_for_round(MILLISECOND * note_ms)) - start).as_millis();
        assert_eq!([wait(2), wait(60)], [0, 172]);
    }

    #[test]
    fn writers_that_wait_for_their_answers_keep_their_pace() {
        for writers in [1, 2, 3, 7, 8, 32] {
            let (_, writes, longest) = run(&Record::Write(Write::default()), writers, |_| false);
            // A round of eight waits for its last writer.
            let percent = if writers < 8 { 95 } else { 75 };
            assert!(writes >= writers * 150 * percent, "{writers} writers made {writes} writes");
            assert!(writers > 1 || longest == 0);
        }
    }

    #[test]
    fn only_replicas_that_share_machines_make_long_gaps() {
        let gap_at = |nodes: u32, nodes_per_host: u32, read_delay| {
            let member = |id| Member {
                id,
                zone: "a".into(),
                peer_address: format!("machine{}:{id}", id / nodes_per_host),
                http: String::new(),
                voter: false,
                memory_bytes: 256 << 20,
            };
            let (width, serving) = (4096 / nodes as u16, true);
            let shard = |node: u32| Shard {
                id: ShardId { start: node as u16 * width, end: (node as u16 + 1) * width },
                replicas: vec![Replica { node, serving }],
            };
            let placement = Placement::new((0..nodes).map(member).collect(), (0..nodes).map(shard).collect());
            round_gap(&placement, read_delay)
        };
        let congested = [4, 32, 512].map(|nodes| gap_at(nodes, 1, Duration::from_millis(400)).as_millis());
        assert_eq!(congested, [24, 192, 250]);
        let gap = |nodes, nodes_per_host| gap_at(nodes, nodes_per_host, Duration::ZERO);
        assert_eq!([gap(32, 1), gap(512, 1), gap(1024, 32)], [Duration::ZERO, WIDE_GAP, GAP_MAX]);
    }
}
