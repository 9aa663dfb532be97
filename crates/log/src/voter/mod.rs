//! A voter: one task that owns a raft-rs core. It never waits for the network or for a sync, and reads the disk only
//! for a follower that is far behind.
//!
//! - `lifecycle` starts and stops it as the layout and its disk demand, and takes its messages.
//! - `replication` carries out what Raft asks for: send, sync, apply.
//! - `election` says when it stands, `lease` for how long it backs a silent leader, and `lateness` when a slow one gives way.
//! - `leader` takes records, after `keys` has looked for their idempotency keys on the disk.
//! - `room` holds a write back until the voters' disks have the room for it.
//! - `pacing` says how long it gathers them.
//! - `clock` keeps the time by which those keys expire.
//! - `acknowledgement` answers a write only when two zones could each recover it, and `bases` tracks which could.
//! - `scrub` looks for damage to its files, and removes those that were set aside.
//! - `mending` fills the holes in its log from the other voters' files, if no leader can.
//! - `trimming` decides how much of the log can go.
//! - `removal` keeps a committed entry from losing a copy when a voter leaves.
//! - `survey`, `quorum`, `roll_call` and `abstention` keep a voter whose disk may be old from harming a committed entry.
//! - `lost_members` lets a cold start go on without members whose disks the operator has declared lost.
//!
//! Snapshots and feeds are served from the [`View`] that it publishes, without passing through its task.

mod abstention;
mod acknowledgement;
mod bases;
mod clock;
mod deafness;
mod election;
pub(crate) mod keys;
mod lateness;
mod leader;
mod lease;
mod lifecycle;
mod lost_members;
mod mending;
pub(crate) mod messages;
mod oversize;
mod pacing;
mod quorum;
mod removal;
mod replication;
mod roll_call;
mod room;
mod scrub;
mod survey;
mod trimming;
pub(crate) mod unopened;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use hexad_model::{Commit, Error, NodeId, Result, ShardId};
use hexad_runtime::{Pool, Reservation, Task};
use raft::prelude::{Message, MessageType};
use raft::{RaftState, RawNode, StateRole};
use tokio::sync::{mpsc, oneshot, watch};
use tokio::time::{Instant, MissedTickBehavior, sleep_until};

use self::abstention::Abstention;
use self::acknowledgement::Heard;
use self::election::{ELECTION_TICKS_MAX, Elections};
pub(crate) use self::lateness::Lateness;
use self::leader::{Leader, Request};
pub(crate) use self::lifecycle::start;
pub(crate) use self::lost_members::declare_lost;
use self::mending::Mending;
use self::messages::{DiskHealth, News, SurveyReply};
pub use self::oversize::refuse_oversized_entries;
use self::pacing::Pacing;
pub(crate) use self::quorum::allows_stand_ins;
use self::removal::Removal;
use self::replication::Syncs;
pub(crate) use self::scrub::Checks;
use self::survey::Finding;
use crate::client::Shared;
use crate::client::standing::{Report, Standing};
use crate::incarnation::Incarnation;
use crate::record::Record;
use crate::state::{State, voters};
use crate::storage::{
    HardState, Job, Opened, Position, READ_BYTES, RaftStorage, Room, Store, conf_state, node_id, raft_id,
};

const TICK: Duration = Duration::from_millis(50);
const HEARTBEAT_TICKS: usize = 1;
/// A follower that has not heard from its leader for this long, or whose sync takes as long, may be behind.
const FRESH_TICKS: usize = 6;
const HOUSEKEEPING_TICKS: u64 = 20;
/// Messages of entries on their way to one follower.
const IN_FLIGHT_MAX: usize = 16;
const INPUTS_MAX: usize = 4096;
/// The most inputs that are taken before their results are sent.
const INPUTS_PER_STEP: usize = 64;

/// What the rest of the node sees of its voter.
#[derive(Clone)]
pub(crate) struct Handle {
    inputs: mpsc::Sender<Input>,
    pub view: watch::Receiver<View>,
    pub store: Arc<Store>,
}

#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub(crate) struct View {
    /// Its `commit` is the last that this voter has applied.
    pub news: News,
    /// The last commit that it has both applied and synced.
    pub synced_commit: Commit,
    /// The voters, if it leads them and every commit of earlier terms is readable.
    pub leads: Option<Vec<NodeId>>,
    /// Whether it has been elected, and cannot take records yet.
    pub is_taking_office: bool,
    /// If it leads, the last commit that a client may see.
    pub readable: Commit,
    /// Whether its term is at least any that it promised before it restarted.
    pub has_surveyed: bool,
    pub is_voting: bool,
    /// How far the leader has allowed the log to be trimmed.
    pub trimmable: Commit,
    /// If it leads: the retiring nodes whose folders nothing depends on any more.
    pub free_to_leave: Vec<NodeId>,
    /// The last write that it has applied. `None` if it has no log yet.
    pub last_write: Option<Commit>,
    /// Whether its log makes it the only voter.
    pub is_alone: bool,
    /// Whether it learns of commits promptly.
    pub is_fresh: bool,
    /// Why it cannot write its log.
    pub disk_problem: Option<String>,
    pub problem: Option<String>,
    /// Why it will not vote, if its last conclusive survey found that commits may be missing.
    pub missing_commits: Option<String>,
    /// Whether those would be on disks that the operator may declare lost.
    pub waits_for_disks: bool,
}

/// What a voter says of itself with every Raft message other than entries.
struct Sender {
    incarnation: Incarnation,
    disk: DiskHealth,
    room: Room,
    trimmed_through: Commit,
    noted_commit: Commit,
}

enum Input {
    Raft {
        message: Box<Message>,
        /// Entries and snapshots come without it. They count towards no quorum.
        sender: Option<Sender>,
    },
    Append(Request),
    Pin(NodeId, messages::Pin),
    Durable(NodeId, Vec<(ShardId, Commit)>),
    Report(NodeId, Report, oneshot::Sender<Option<Standing>>),
    Survey(oneshot::Sender<SurveyReply>),
    Surveyed(Finding),
    Unchanged(messages::EachUnchanged, oneshot::Sender<Option<Vec<std::ops::RangeInclusive<Commit>>>>),
    /// The job that the writer was given last is done, or has failed and is being retried. The log then held this room.
    Synced(Result<()>, Room),
    HoldRoom(u64),
    RoomHeld(NodeId, Room),
    HardStateDamaged,
    Mend(Mending),
    FreeBytes(u64),
    /// This follower's disk is full or failing.
    DiskProblem(NodeId),
    /// This follower has lived through some more ticks.
    TimePassed(NodeId),
    SnapshotAdvanced(Result<Commit>),
    /// Any of these voters would make a better leader.
    HandOver(Vec<NodeId>),
}

/// Why a voter has stopped.
enum Stop {
    /// No voter has a log, and this one is to begin it.
    Found,
    Dismissed,
    /// Its log is to be made longer.
    Mend(Mending),
    Failed(Error),
}

struct Voter {
    shared: Arc<Shared>,
    raw: RawNode<RaftStorage>,
    store: Arc<Store>,
    /// `None` until a voter with an empty disk has been sent the Raft snapshot.
    state: Option<State>,
    applied: Commit,
    /// The last that was given to the writer.
    hard_state: HardState,
    abstention: Abstention,
    leader: Option<Leader>,
    /// The last term in which it has led and proposed its first entry.
    numbered_term: u64,
    /// Records that wait for [room](room), each since when. They count as pending, which bounds them.
    awaiting_room: Vec<(Request, Instant)>,
    /// By Raft id. It is kept out of office too, so that a new leader need not wait to hear it again.
    heard: BTreeMap<u64, Heard>,
    removal: Removal,
    syncs: Syncs,
    short_of_room_since: Option<Instant>,
    /// Whether the last segment may hold room from before this voter started, which nothing counts.
    may_hold_uncounted_room: bool,
    /// Moves the Raft snapshot forward.
    trimming: Option<Task<()>>,
    elections: Elections,
    ticks: u64,
    inputs: mpsc::Sender<Input>,
    view: watch::Sender<View>,
    memory: Reservation,
}

impl Voter {
    fn new(shared: Arc<Shared>, opened: Opened, inputs: mpsc::Sender<Input>) -> Result<Self> {
        let Opened { store, hard_state, state, applied, .. } = opened;
        let config = raft::Config {
            id: raft_id(shared.env.node),
            heartbeat_tick: HEARTBEAT_TICKS,
            election_tick: lease::LEASE_TICKS_MAX,
            max_election_tick: ELECTION_TICKS_MAX,
            applied,
            max_size_per_msg: READ_BYTES as u64,
            max_inflight_msgs: IN_FLIGHT_MAX,
            check_quorum: true,
            pre_vote: true,
            ..raft::Config::default()
        };
        let HardState { term, vote, .. } = hard_state;
        let initial = raft::prelude::HardState { term, vote, commit: applied, ..Default::default() };
        let members = state.as_ref().map(|state| voters(&state.layout)).unwrap_or_default();
        let storage =
            RaftStorage { store: store.clone(), initial: RaftState::new(initial, conf_state(&members)) };
        let raw = RawNode::new(&config, storage, &slog::Logger::root(slog::Discard, slog::o!()))
            .map_err(|error| Error::Internal(format!("cannot start Raft: {error}")))?;
        if let Some(state) = &state {
            shared.learn_or_halt(&state.history)?;
            shared.layouts.adopt_unconfirmed(state.layout.clone());
        }
        let mut removal = Removal::default();
        removal.note(&store.cached(applied + 1, Commit::MAX, usize::MAX).unwrap_or_default());
        Ok(Self {
            removal,
            abstention: Abstention::new(
                store.last(),
                &hard_state,
                shared.is_folder_new.load(Ordering::Relaxed),
            ),
            syncs: Syncs::start(&shared, store.clone(), inputs.clone()),
            memory: shared.env.memory.empty(Pool::Log),
            shared,
            raw,
            store,
            state,
            applied,
            hard_state,
            leader: None,
            numbered_term: 0,
            awaiting_room: Vec::new(),
            heard: BTreeMap::new(),
            short_of_room_since: None,
            may_hold_uncounted_room: true,
            trimming: None,
            elections: Elections::default(),
            ticks: 0,
            inputs,
            view: watch::Sender::default(),
        })
    }

    fn handle(&self) -> Handle {
        Handle { inputs: self.inputs.clone(), view: self.view.subscribe(), store: self.store.clone() }
    }

    async fn run(&mut self, inputs: &mut mpsc::Receiver<Input>) -> Stop {
        let mut ticks = tokio::time::interval(TICK);
        // A node that was frozen counts that as one tick, and so does not blame its leader for it.
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let (mut batch, mut held, mut pacing) = (Vec::new(), Vec::new(), Pacing::new(Instant::now()));
        loop {
            let stepped = tokio::select! {
                biased;
                _ = ticks.tick() => self.tick(),
                _ = inputs.recv_many(&mut batch, INPUTS_PER_STEP) => {
                    batch.drain(..).try_for_each(|input| self.take(input, &mut held, &mut pacing))
                }
                () = sleep_until(pacing.due(self.time_for_last_round())), if !held.is_empty() => Ok(()),
            };
            if stepped.is_ok() {
                self.retry_awaiting_room();
            }
            if stepped.is_ok()
                && !held.is_empty()
                && (Instant::now() >= pacing.due(self.time_for_last_round()) || held.len() >= INPUTS_MAX)
            {
                held.drain(..).for_each(|request| self.append(request, Instant::now()));
                pacing.note_round(self.round_gap(), Instant::now());
            }
            if let Err(stop) = stepped.and_then(|()| self.advance().map_err(Stop::Failed)) {
                return stop;
            }
        }
    }

    /// The least time between two rounds of records.
    fn round_gap(&self) -> Duration {
        let read_delay = self.shared.read_delay.get().map_or(Duration::ZERO, |delay| delay());
        self.state.as_ref().map_or(Duration::ZERO, |it| pacing::round_gap(&it.layout.placement, read_delay))
    }

    /// How long after it began the last round may hold up the next. That is no time once a majority has noted it.
    fn time_for_last_round(&self) -> Duration {
        let is_open = self.leader.is_some() && self.noted_by_majority() < self.last().index;
        if is_open { pacing::time_for_round(self.syncs.note_time()) } else { Duration::ZERO }
    }

    /// Records go to `held`, for the next round.
    fn take(&mut self, input: Input, held: &mut Vec<Request>, pacing: &mut Pacing) -> Result<(), Stop> {
        match input {
            Input::Raft { message, sender } => self.step(*message, sender),
            // It commits nothing. If it waited for a round, its write would then wait a whole gap for the next.
            Input::Append(request) if matches!(*request.append.record, Record::LookUpKey { .. }) => {
                self.append(request, Instant::now())
            }
            Input::Append(request) => {
                let has_company = self.leader.as_ref().is_some_and(|it| !it.awaiting_zones.is_empty());
                pacing.note_record(&request.append.record, has_company, Instant::now());
                held.push(request)
            }
            Input::Pin(node, pin) => self.note_pin(node, &pin),
            Input::Durable(node, shards) => self.note_durable(node, shards),
            Input::Report(node, report, reply) => drop(reply.send(self.take_report(node, report))),
            Input::Survey(reply) => drop(reply.send(self.answer_survey())),
            Input::Surveyed(Finding::NoLog) => return Err(Stop::Found),
            Input::Surveyed(Finding::Floor { floor, term, is_vouched_for }) => {
                self.accept_floor(floor, term, is_vouched_for)
            }
            Input::Surveyed(Finding::Lost(problem)) => self.abstention.note_problem(problem, false),
            Input::Surveyed(Finding::DisksAway(problem)) => self.abstention.note_problem(problem, true),
            Input::Surveyed(Finding::Outdated) => self.abstention.clear_problem(),
            Input::Unchanged(messages::EachUnchanged(asked), reply) => {
                // Its log is the true one as far as it is readable, even if another has been elected since.
                _ = reply.send(self.leader.as_ref().map(|it| {
                    Vec::from_iter(
                        asked.into_iter().map(|(p, o)| it.sequencer.last_change(p, o)..=it.readable),
                    )
                }))
            }
            Input::Synced(result, room) => self.synced(result, room),
            Input::HoldRoom(bytes) => self.hold_room(bytes),
            Input::RoomHeld(node, room) => self.note_room(node, room),
            Input::HardStateDamaged => {
                self.syncs.push(Job { hard_state: Some(self.hard_state), ..Job::default() })
            }
            Input::Mend(mending) => return Err(Stop::Mend(mending)),
            Input::FreeBytes(bytes) => self.note_free_bytes(bytes),
            Input::DiskProblem(node) => self.leader.iter_mut().for_each(|it| it.note_disk_problem(node)),
            Input::TimePassed(node) => self.leader.iter_mut().for_each(|it| it.clock.note_report(node)),
            Input::SnapshotAdvanced(result) => self.snapshot_advanced(result),
            Input::HandOver(voters) => {
                _ = self.can_keep_house() && self.hand_over_among(&voters, FRESH_TICKS)
            }
        }
        Ok(())
    }

    fn tick(&mut self) -> Result<(), Stop> {
        if let Some(damage) = self.store.damage() {
            return Err(Stop::Failed(damage));
        }
        self.tick_raft()?;
        self.answer_early_pre_votes();
        self.syncs.tick();
        self.tick_clock();
        self.hand_over_if_unfit();
        let is_housekeeping = self.ticks.is_multiple_of(HOUSEKEEPING_TICKS);
        self.review_zones(is_housekeeping);
        self.watch_shortage();
        if is_housekeeping {
            self.allow_trimming();
            self.trim();
            self.count_memory();
        }
        self.ticks += 1;
        Ok(())
    }

    fn step(&mut self, mut message: Message, sender: Option<Sender>) {
        if let Some(Sender { incarnation, disk, room, trimmed_through, noted_commit }) = sender {
            if !self.counts(message.from, incarnation) {
                return;
            }
            let heard = Heard {
                process_id: incarnation.process_id,
                trimmed_through,
                noted_commit,
                room,
                at: Instant::now(),
            };
            self.heard.insert(message.from, heard);
            self.keep_if_early_pre_vote(&message, incarnation);
            if self.keep_if_early_vote(&message, incarnation) {
                return;
            }
            if let Some(leader) = &mut self.leader {
                leader.note_disk(message.from, disk);
                leader.room.note_message(&message);
            }
        }
        // A follower whose disk has fallen behind drops entries; the leader sends them again.
        let unsynced_bytes = self.syncs.queued_bytes() + self.raw.raft.raft_log.unstable.entries_size;
        let is_flooded = unsynced_bytes > self.shared.limits.pending_bytes;
        let is_data = matches!(message.get_msg_type(), MessageType::MsgAppend | MessageType::MsgSnapshot);
        let is_discounted = self.removal.discounts(&message, &self.raw.raft);
        let is_dropped = is_discounted || (is_flooded && is_data);
        if !is_dropped && self.admit(&mut message) {
            self.give_way_to(&message);
            // An error is a message from a node that is no longer a voter.
            let _ = self.raw.step(message);
        }
    }

    fn is_leader(&self) -> bool {
        self.raw.raft.state == StateRole::Leader
    }

    fn last(&self) -> Position {
        let log = &self.raw.raft.raft_log;
        Position { term: log.last_term(), index: log.last_index() }
    }

    fn disk_problem(&self) -> Option<String> {
        let full = self.short_of_room_since.map(|_| "the commit log's disk is full".to_owned());
        full.or_else(|| {
            self.syncs.failure().map(|error| format!("the commit log cannot be written: {error}"))
        })
    }

    fn news(&self) -> News {
        News {
            term: self.raw.raft.term,
            leader: node_id(self.raw.raft.leader_id),
            commit: self.applied,
            layout_version: self.state.as_ref().map_or(0, |state| state.layout.version),
        }
    }

    /// Must come before any message is sent, so that no snapshot is confirmed by a term that it has left.
    fn publish(&mut self) {
        self.raise_readable();
        let raft = &self.raw.raft;
        let hears_leader = raft.leader_id != raft::INVALID_ID && raft.election_elapsed < FRESH_TICKS;
        let view = View {
            news: self.news(),
            synced_commit: self.applied.min(raft.raft_log.persisted),
            leads: self
                .leader
                .as_ref()
                .filter(|it| it.readable >= it.first_commit)
                .map(|_| self.raft_voters()),
            is_taking_office: self.is_leader() && self.leader.is_none(),
            readable: self.leader.as_ref().map_or(0, |leader| leader.readable),
            has_surveyed: self.abstention.has_surveyed(),
            is_voting: self.abstention.is_over() && self.state.is_some(),
            trimmable: self.state.as_ref().map_or(0, |state| state.trimmable),
            free_to_leave: self.leader.as_ref().map(|it| it.bases.free_to_leave.clone()).unwrap_or_default(),
            last_write: self.state.as_ref().map(|state| state.last_write),
            is_alone: self.raft_voters() == [self.shared.env.node],
            is_fresh: self.abstention.is_over()
                && (hears_leader || self.leader.is_some())
                && self.syncs.busy_ticks() < FRESH_TICKS
                && raft.raft_log.committed >= self.abstention.leader_commit,
            disk_problem: self.disk_problem(),
            problem: self.disk_problem().or_else(|| self.abstention.problem.clone()),
            missing_commits: self.abstention.problem.clone().filter(|_| !self.abstention.is_over()),
            waits_for_disks: self.abstention.waits_for_disks && !self.abstention.is_over(),
        };
        self.shared.hear(view.news);
        self.view.send_if_modified(|old| std::mem::replace(old, view.clone()) != view);
    }

    /// The voters as of the last applied commit.
    fn raft_voters(&self) -> Vec<NodeId> {
        let mut voters: Vec<NodeId> =
            self.raw.raft.prs().conf().voters().ids().iter().filter_map(node_id).collect();
        voters.sort_unstable();
        voters
    }

    /// Every part has its own bound, so this only keeps the node's accounts true.
    fn count_memory(&mut self) {
        let recent = |state: &State| {
            state.keys.recent.size_bytes() + state.requests.size_bytes() + state.refused_keys.size_bytes()
        };
        let keys = self.state.as_ref().map_or(0, recent) + self.store.key_files.size_bytes();
        let cache = self.store.evict(self.applied, self.shared.limits.cache_bytes);
        let _ = self.memory.try_resize(keys + cache + self.leader.as_ref().map_or(0, Leader::size_bytes));
    }
}
