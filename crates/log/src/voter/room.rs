//! Proposing a write only when the voters hold the room for it.
//!
//! A new leader serves reads once a majority has synced its first entry, which comes after all the others. So an entry
//! that some voters take, and for which the rest have no room, stops reads at the next election. A voter cannot prevent
//! that by itself: it does not know what the others take.
//!
//! Each voter therefore tells the leader how much [room](Room) it holds in advance. A write that fits into that, behind
//! what is on its way, is proposed at once. Any other waits while the leader asks the voters to hold more, and is refused
//! if their disks do not give it.
//!
//! One full or slow disk must not stop the writes, so a majority goes on without the rest after a while. A voter that is
//! left behind on a full disk is of no use to an election. Nothing here bears on safety.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use hexad_model::{Commit, Error, NodeId, Result};
use raft::prelude::{Message, MessageType};
use tokio::time::Instant;

use super::acknowledgement::SILENCE_MAX;
use super::leader::Request;
use super::messages::{DiskHealth, HoldRoom, RoomHeld};
use super::{TICK, Voter};
use crate::record::Record;
use crate::state::majority;
use crate::storage::{Job, RESERVE_BYTES, Room, node_id, raft_id};

/// No write may use this much of a voter's room. It is for elections, and for the entries that hold no data.
const KEPT_BYTES: u64 = 1 << 20;
/// How long a minority without room holds the writes up. Disks that fill within this time of each other end with the same log.
const MINORITY_TIMEOUT: Duration = Duration::from_secs(2);
/// A voter that has called its disk slow for this long is not waited for.
const SLOW_TIMEOUT: Duration = Duration::from_millis(500);
/// A voter that has refused, or has not answered, is asked again after this long.
const ASK_INTERVAL: Duration = TICK.saturating_mul(2);
/// A disk must be short of room for this long before a voter gives any back. By then, the entries that it was held for have come.
const SURPLUS_TIMEOUT: Duration = Duration::from_secs(5);
/// The leader notes the place of one entry in about this many bytes, as far back as 256 MiB.
const MARK_BYTES: u64 = 64 << 10;
const MARKS_MAX: usize = 4096;
/// More than a frame takes besides its payload.
const FRAME_BYTES_MAX: u64 = 128;

/// What a leader knows of the room that its entries take.
pub(super) struct RoomLedger {
    /// The size of all that it has proposed.
    proposed_bytes: u64,
    /// Commits, each with what `proposed_bytes` was once it had been proposed.
    marks: VecDeque<(Commit, u64)>,
    /// When each voter was asked for room that it has not given yet.
    asked_at: BTreeMap<NodeId, Instant>,
    /// When each follower, by its Raft id, last answered this leader.
    answered_at: BTreeMap<u64, Instant>,
    led_since: Instant,
}

impl RoomLedger {
    /// For a leader whose log ends at `last`.
    pub fn new(last: Commit) -> Self {
        Self {
            proposed_bytes: 0,
            marks: [(last, 0)].into(),
            asked_at: BTreeMap::new(),
            answered_at: BTreeMap::new(),
            led_since: Instant::now(),
        }
    }

    /// Only an answer shows that the sender hears this leader. One that does not is still heard, as it asks for votes.
    pub fn note_message(&mut self, message: &Message) {
        let kind = message.get_msg_type();
        if matches!(kind, MessageType::MsgHeartbeatResponse | MessageType::MsgAppendResponse) {
            self.answered_at.insert(message.from, Instant::now());
        }
    }

    fn has_answered_lately(&self, voter: NodeId) -> bool {
        self.answered_at.get(&raft_id(voter)).unwrap_or(&self.led_since).elapsed() < SILENCE_MAX
    }

    pub fn note_proposal(&mut self, commit: Commit, payload_bytes: usize) {
        self.proposed_bytes += payload_bytes as u64 + FRAME_BYTES_MAX;
        if self.marks.back().is_none_or(|&(_, bytes)| self.proposed_bytes - bytes >= MARK_BYTES) {
            self.marks.push_back((commit, self.proposed_bytes));
            self.marks.drain(..self.marks.len().saturating_sub(MARKS_MAX));
        }
    }

    /// No less than the size of the entries after `commit`. `None` if that is too far back.
    fn bytes_after(&self, commit: Commit) -> Option<u64> {
        let mark = self.marks.partition_point(|&(marked, _)| marked <= commit).checked_sub(1)?;
        Some(self.proposed_bytes - self.marks[mark].1)
    }
}

/// Whether a record may be proposed now.
pub(super) enum RoomVerdict {
    Go,
    Wait,
    /// The lead is passing to a voter that has the room.
    HandedOver,
}

impl Voter {
    /// Judges a record that has `waited` for room, and asks for what it lacks. Fails if the disks are too full for it.
    pub(super) fn secure_room(&mut self, record: &Record, waited: Duration) -> Result<RoomVerdict> {
        let leader = self.leader.as_ref().expect("only a leader decides");
        let shards = leader.sequencer.state().layout.placement.shards().len();
        let Some(entry_bytes) = record.bulk_bytes_max(shards) else { return Ok(RoomVerdict::Go) };
        let (me, voters) = (self.shared.env.node, self.raft_voters());
        let (mut fitting, mut refusing, mut is_any_awaited) = (Vec::new(), Vec::new(), false);
        for &voter in &voters {
            let Some((room, lag_bytes)) = self.room_and_lag(voter) else { continue };
            if lag_bytes + entry_bytes + KEPT_BYTES <= room.held_bytes {
                fitting.push(voter);
                continue;
            }
            let wanted_bytes = lag_bytes + entry_bytes + RESERVE_BYTES;
            self.ask_for_room(voter, wanted_bytes);
            if room.refused_bytes.is_some_and(|refused| refused <= wanted_bytes) {
                refusing.push(voter);
            }
            // One that has no room for what has been proposed was left behind already.
            is_any_awaited |= lag_bytes + KEPT_BYTES <= room.held_bytes && self.is_worth_waiting_for(voter);
        }

        let (needed, is_refused_here) = (majority(voters.len()), refusing.contains(&me));
        let may_go = fitting.len() >= needed && (!is_any_awaited || waited >= MINORITY_TIMEOUT);
        let hopeful = voters.iter().filter(|&&voter| self.is_in_touch(voter) && !refusing.contains(&voter));
        if !may_go && !refusing.is_empty() && hopeful.count() < needed {
            Err(Error::Unavailable(format!(
                "the commit log has no room for this write: the disks of nodes {refusing:?} are full"
            )))
        } else if !may_go {
            Ok(RoomVerdict::Wait)
        } else if !is_refused_here {
            Ok(RoomVerdict::Go)
        } else if self.hand_over_among(&fitting, 0) {
            Ok(RoomVerdict::HandedOver)
        } else {
            Ok(RoomVerdict::Wait)
        }
    }

    /// The room that `voter` holds, and the size of the entries that it has yet to sync. `None` if either is unknown.
    fn room_and_lag(&self, voter: NodeId) -> Option<(Room, u64)> {
        let is_own = voter == self.shared.env.node;
        let room = if is_own { self.syncs.room() } else { self.heard.get(&raft_id(voter))?.room };
        let synced = self.raw.raft.prs().get(raft_id(voter))?.matched;
        Some((room, self.leader.as_ref()?.room.bytes_after(synced)?))
    }

    /// Whether it can be asked for room.
    fn is_in_touch(&self, voter: NodeId) -> bool {
        let is_heard = self.heard.get(&raft_id(voter)).is_some_and(|heard| heard.at.elapsed() < SILENCE_MAX);
        let answers = self.leader.as_ref().is_some_and(|leader| leader.room.has_answered_lately(voter));
        voter == self.shared.env.node || (is_heard && answers)
    }

    fn is_worth_waiting_for(&self, voter: NodeId) -> bool {
        match self.leader.as_ref().and_then(|leader| leader.disk_of(raft_id(voter))) {
            Some((DiskHealth::Slow, time)) => time < SLOW_TIMEOUT,
            Some((DiskHealth::Failing, time)) => time < MINORITY_TIMEOUT,
            Some((DiskHealth::Prompt, _)) | None => self.is_in_touch(voter),
        }
    }

    fn ask_for_room(&mut self, voter: NodeId, bytes: u64) {
        let Some(leader) = &mut self.leader else { return };
        if leader.room.asked_at.get(&voter).is_some_and(|at| at.elapsed() < ASK_INTERVAL) {
            return;
        }
        leader.room.asked_at.insert(voter, Instant::now());
        if voter == self.shared.env.node {
            self.hold_room(bytes);
        } else {
            self.shared.env.net.send(voter, HoldRoom(bytes));
        }
    }

    pub(super) fn hold_room(&mut self, bytes: u64) {
        self.syncs.push(Job { room_bytes: bytes, ..Job::default() });
    }

    /// A write mostly takes far less room than was held for it. If what is left over keeps the disk short, it must be given
    /// back: a short disk takes no writes, so none would ever use it up.
    pub(super) fn note_free_bytes(&mut self, free_bytes: u64) {
        let free_bytes_min = self.shared.config.free_bytes_min;
        self.short_of_room_since =
            (free_bytes < free_bytes_min).then(|| self.short_of_room_since.unwrap_or_else(Instant::now));
        let surplus_bytes = self.syncs.room().held_bytes.saturating_sub(RESERVE_BYTES);
        // It is worth one try, if the reserve can surely be taken again.
        let is_worth_a_try = self.may_hold_uncounted_room && free_bytes >= RESERVE_BYTES;
        if self.short_of_room_since.is_some_and(|since| since.elapsed() >= SURPLUS_TIMEOUT)
            && (is_worth_a_try || free_bytes + surplus_bytes >= free_bytes_min)
        {
            self.may_hold_uncounted_room = false;
            self.syncs.push(Job { gives_room_back: true, ..Job::default() });
        }
        self.report_disk_problem();
    }

    /// Tells the leader what has come of its [`HoldRoom`].
    pub(super) fn report_room(&mut self) {
        match node_id(self.raw.raft.leader_id) {
            Some(leader) if self.is_leader() => self.note_room(leader, self.syncs.room()),
            Some(leader) => self.shared.env.net.send(leader, RoomHeld(self.syncs.room())),
            None => {}
        }
    }

    pub(super) fn note_room(&mut self, voter: NodeId, room: Room) {
        self.heard.entry(raft_id(voter)).and_modify(|heard| heard.room = room);
        if let (Some(leader), None) = (&mut self.leader, room.refused_bytes) {
            leader.room.asked_at.remove(&voter);
        }
    }

    /// Decides again on the records that wait for room, unless their senders have given up.
    pub(super) fn retry_awaiting_room(&mut self) {
        let is_wanted = |(request, _): &(Request, Instant)| !request.reply.is_closed();
        for (request, since) in std::mem::take(&mut self.awaiting_room).into_iter().filter(is_wanted) {
            self.append(request, since);
        }
    }
}
