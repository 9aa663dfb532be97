//! What is said to a voter.

use std::ops::RangeInclusive;
use std::sync::Arc;

use bytes::Bytes;
use hexad_model::{Commit, History, Id, NodeId, ShardId};
use hexad_runtime::{Message, TrafficClass};
use serde::{Deserialize, Serialize};

use crate::incarnation::{CrashVector, Incarnation};
use crate::record::{Outcome, Record};
use crate::state::{FOUNDING_COMMIT, FOUNDING_TERM, Key};
use crate::storage::{Position, Room};

/// A message of raft-rs, other than entries.
#[derive(Serialize, Deserialize)]
pub(crate) struct RaftSignal {
    pub message: Bytes,
    pub disk: DiskHealth,
    pub room: Room,
    /// The sender's log has the entries after this one.
    pub trimmed_through: Commit,
    /// The sender's disk says that its entries up to this one are committed.
    pub noted_commit: Commit,
    /// The sender's layout, for a receiver whose disk is older than the sender's membership.
    pub layout_version: Commit,
    pub incarnations: CrashVector,
}

/// Whether a voter's disk takes writes.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum DiskHealth {
    Prompt,
    Slow,
    /// It is full, or its last write failed.
    Failing,
}

impl Message for RaftSignal {
    const NAME: &'static str = "log.raft-signal";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Control;
    type Reply = ();
}

/// Tells the leader that the sender's disk is [failing](DiskHealth::Failing).
#[derive(Serialize, Deserialize)]
pub(crate) struct DiskProblem;

impl Message for DiskProblem {
    const NAME: &'static str = "log.disk-problem";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Control;
    type Reply = ();
}

/// Asks a voter to hold this many bytes of its disk for the entries that are to come.
#[derive(Serialize, Deserialize)]
pub(crate) struct HoldRoom(pub u64);

impl Message for HoldRoom {
    const NAME: &'static str = "log.hold-room";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Control;
    type Reply = ();
}

/// Tells the leader what has come of a [`HoldRoom`]. It keeps its place among the sender's [`RaftSignal`]s.
#[derive(Serialize, Deserialize)]
pub(crate) struct RoomHeld(pub Room);

impl Message for RoomHeld {
    const NAME: &'static str = "log.room-held";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Control;
    type Reply = ();
}

/// Tells the leader that a few more ticks have passed by the sender's [clock](super::clock).
#[derive(Serialize, Deserialize)]
pub(crate) struct TimePassed;

impl Message for TimePassed {
    const NAME: &'static str = "log.time-passed";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Control;
    type Reply = ();
}

/// Entries or a Raft snapshot, on a traffic class where they hold up no heartbeat.
#[derive(Serialize, Deserialize)]
pub(crate) struct RaftData(pub Bytes);

impl Message for RaftData {
    const NAME: &'static str = "log.raft-data";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Log;
    type Reply = ();
}

/// What any answer tells of the log. It may be old, but all of it was true once.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct News {
    pub term: u64,
    pub leader: Option<NodeId>,
    pub commit: Commit,
    pub layout_version: Commit,
}

/// Asks for a voter's term, to confirm a snapshot.
#[derive(Serialize, Deserialize)]
pub(crate) struct Probe {
    /// For a caller that has this voter's term already. It answers only once it is elected or leads, or after a while.
    pub awaits_lead: bool,
    pub caller: Incarnation,
    /// The last commit of the caller's history.
    pub history_through: Commit,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct ProbeReply {
    pub news: News,
    /// From the end of the caller's on, and at least up to the commit in `news`.
    pub history: History,
    /// The voters, if it leads them and every commit of earlier terms is readable.
    pub leads: Option<Vec<NodeId>>,
    /// If it leads, the last commit that a client may see.
    pub readable: Commit,
    /// Whether it learns of commits promptly.
    pub is_fresh: bool,
    /// Why it cannot write its log.
    pub disk_problem: Option<String>,
    /// Whether it has caught up since it started.
    pub is_voting: bool,
    /// Whether it is probed so often that nodes should share their rounds.
    pub is_busy: bool,
    pub incarnations: CrashVector,
    /// The latest incarnation that it knows of the caller, which need not be a voter.
    pub caller: Incarnation,
}

impl Message for Probe {
    const NAME: &'static str = "log.probe";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Control;
    const IS_BRIEF: bool = true;
    type Reply = Result<ProbeReply, Surveying>;
}

/// The same question, from the threads that run queries.
#[derive(Serialize, Deserialize)]
pub(crate) struct QueryProbe(pub Probe);

impl Message for QueryProbe {
    const NAME: &'static str = "log.query-probe";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Snapshot;
    const IS_BRIEF: bool = true;
    type Reply = Result<ProbeReply, Surveying>;
}

/// Asks the leader for the latest stretch of snapshots that all have the same quads with this predicate.
#[derive(Serialize, Deserialize)]
pub(crate) struct Unchanged(pub Id);

impl Message for Unchanged {
    const NAME: &'static str = "log.unchanged";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Snapshot;
    type Reply = Option<RangeInclusive<Commit>>;
}

/// As [`Unchanged`], for each of several predicates, perhaps with an object.
#[derive(Serialize, Deserialize)]
pub(crate) struct EachUnchanged(pub Vec<(Id, Option<Id>)>);

impl Message for EachUnchanged {
    const NAME: &'static str = "log.each-unchanged";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Snapshot;
    const SINCE: hexad_model::Format = hexad_model::Format::V17;
    type Reply = Option<Vec<RangeInclusive<Commit>>>;
}

/// The answer of a voter that has restarted, and does not yet know its term.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Surveying {
    /// What it has found wrong, if it is not just waiting for answers.
    pub problem: Option<String>,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Append {
    /// Only the leader of this term acts on it, so a copy that was delayed cannot surprise a later one.
    pub term: u64,
    pub request: Key,
    /// A commit that was made before the request was first sent.
    pub sent_after: Commit,
    pub record: Arc<Record>,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum AppendReply {
    Done(Outcome, News),
    /// This copy changed nothing. Send it again, to whoever leads.
    NotTaken,
    /// This copy changed nothing, and none will until two zones could each recover it. It says why they cannot.
    Held(String),
    /// This copy changed nothing, and the leader cannot tell whether an earlier one did.
    Forgotten,
    /// The leader was deposed while the record was on its way.
    Unknown,
    /// This copy changed nothing, since another order has come after it. If it is still wanted, send it again as of this commit.
    Overtaken {
        unused_through: Commit,
    },
}

impl Message for Append {
    const NAME: &'static str = "log.append";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Log;
    type Reply = AppendReply;
}

/// Tells the leader how far a node's replicas have synced.
#[derive(Serialize, Deserialize)]
pub(crate) struct ReportDurable(pub Vec<(ShardId, Commit)>);

impl Message for ReportDurable {
    const NAME: &'static str = "log.report-durable";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Control;
    type Reply = ();
}

/// Asks the leader to keep, for the next few seconds, the entries that a replica being built will need.
#[derive(Serialize, Deserialize)]
pub(crate) struct Pin {
    pub shard: ShardId,
    pub after: Commit,
}

impl Message for Pin {
    const NAME: &'static str = "log.pin";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Control;
    type Reply = ();
}

/// Asks any member for the newest commit and layout that it has seen.
#[derive(Serialize, Deserialize)]
pub(crate) struct Canvass;

impl Message for Canvass {
    const NAME: &'static str = "log.canvass";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Control;
    type Reply = Seen;
}

/// What a member knows to have been committed.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(crate) struct Seen {
    pub commit: Commit,
    /// The end of its history, which may be before `commit`. It also shows what the member [answers from](Seen::folder).
    pub history: History,
    pub layout_version: Commit,
}

/// What a member answers a [`Canvass`] from.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Folder {
    /// An empty folder, in place of a disk that may only be unmounted. It vouches for no history.
    Empty,
    /// It is all that the member has, and vouches only for the founding, as when it replaces a disk that was declared lost.
    Blank,
    /// It has seen commits being made.
    Own,
}

impl Seen {
    /// The answer of a member with this `folder`. What it has only heard from others still counts as a commit.
    pub fn from_folder(folder: Folder, commit: Commit, mut history: History, layout_version: Commit) -> Self {
        let commit = commit.max(history.through());
        if folder != Folder::Own {
            history = History::default();
        }
        if folder != Folder::Empty && history.through() == 0 {
            history.push(FOUNDING_COMMIT, FOUNDING_TERM);
        }
        Self { commit, history, layout_version }
    }

    pub fn folder(&self) -> Folder {
        match self.history.through() {
            0 => Folder::Empty,
            FOUNDING_COMMIT => Folder::Blank,
            _ => Folder::Own,
        }
    }

    pub fn last_commit(&self) -> Commit {
        self.commit.max(self.history.through())
    }
}

/// From a voter that has restarted.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Survey {
    /// The voter that answers first records the caller's incarnation, and ignores the earlier ones from then on.
    pub incarnations: CrashVector,
    pub layout_version: Commit,
}

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(crate) struct SurveyReply {
    pub term: u64,
    pub last: Position,
    /// The history that its log would make, if all of it were committed.
    pub whole_log: History,
    pub lost_through: Commit,
    /// An entry that it had synced, and then lost to damage. It may or may not have been committed.
    pub lost_entry: Option<Position>,
    /// Whether it began on an empty folder and has not caught up, so that it says nothing of what this voter once
    /// acknowledged.
    pub is_stand_in: bool,
    /// Whether it is a stand-in that knows nothing of its own disk, which nobody has declared lost. That one may only have
    /// failed to mount.
    pub may_get_disk_back: bool,
    pub is_abstaining: bool,
    pub is_leader: bool,
    /// Whether it leads, or has lately heard from a leader.
    pub hears_leader: bool,
    /// The voters according to its own log. `None` if that holds a change of voters that it has not applied.
    pub voters: Option<Vec<NodeId>>,
    /// The nodes to which such changes give a vote.
    pub newcomers: Vec<NodeId>,
    pub layout_version: Commit,
    pub incarnations: CrashVector,
}

impl Message for Survey {
    const NAME: &'static str = "log.survey";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Control;
    type Reply = SurveyReply;
}
