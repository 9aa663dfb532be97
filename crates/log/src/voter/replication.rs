//! Carrying out what Raft asks for.
//!
//! One job is with the disk at a time, and all that Raft asks for meanwhile is merged into the next: that is
//! the group commit. A leader's entries go to the followers while it syncs them itself. Whatever a follower
//! promises, a vote or an acknowledgement, is held back until the job that it depends on is durable.
//!
//! A rise of the commit index takes a job too. So a follower's answer to the message that told it of a commit says that
//! it has noted that commit, which the leader [waits for](super::acknowledgement). Entries cannot wait for that job's note:
//! replicas apply them before it, and damage to them must show from then on (journal/bugs/fed-before-it-was-noted.md).

use std::sync::Arc;
use std::time::Duration;

use hexad_model::{Commit, Error, Result};
use hexad_runtime::Task;
use protobuf::Message as _;
use raft::prelude::{ConfChange, ConfChangeType, Entry, Message, MessageType};
use raft::{SnapshotStatus, StateRole};
use tokio::sync::mpsc;
use tokio::time::Instant;

use super::messages::{DiskHealth, DiskProblem, RaftData, RaftSignal};
use super::{FRESH_TICKS, Input, Voter};
use crate::client::Shared;
use crate::entry::{effect_of, size_bytes};
use crate::sequencer::VoterChange;
use crate::state::voters;
use crate::storage::{HardState, Job, READ_BYTES, RaftSnapshot, Room, Store, Writer, node_id, raft_id};

const RETRY_PAUSE: Duration = Duration::from_millis(200);
/// The most messages that wait for one job. Raft sends again whatever is lost.
const HELD_MESSAGES_MAX: usize = 4096;

/// The jobs that are not durable yet.
pub(super) struct Syncs {
    jobs: mpsc::Sender<Job>,
    writer: Task<()>,
    running: Option<Batch>,
    next: Batch,
    next_job: Job,
    /// The commit index of the last job that is durable.
    noted_commit: Commit,
    /// As of the last job.
    room: Room,
    busy_ticks: usize,
    /// When the running job began, and how long the last one took that noted a commit and wrote no entries.
    began: Instant,
    note_time: Duration,
    /// The term and the vote of the last job that is durable and had any.
    ballot: (u64, u64),
    failure: Option<Error>,
}

/// What waits for one job.
#[derive(Default)]
struct Batch {
    /// The last of Raft's `Ready`s that it covers, or 0.
    ready_number: u64,
    messages: Vec<Message>,
    bytes: usize,
    committed: Commit,
    ballot: Option<(u64, u64)>,
    has_entries: bool,
    /// Whether the leader has asked for room.
    is_room_wanted: bool,
}

impl Syncs {
    pub fn start(shared: &Arc<Shared>, store: Arc<Store>, inputs: mpsc::Sender<Input>) -> Self {
        let (jobs, queue) = mpsc::channel(1);
        let mut writer = Writer::new(store, shared.config.segment_bytes);
        writer.free_bytes_min = shared.config.free_bytes_min;
        let writer = shared.env.tasks.spawn_essential(write_jobs(shared.clone(), writer, queue, inputs));
        let (next, next_job, room) = Default::default();
        Self {
            jobs,
            writer,
            running: None,
            next,
            next_job,
            noted_commit: 0,
            room,
            busy_ticks: 0,
            began: Instant::now(),
            note_time: Duration::ZERO,
            ballot: (0, 0),
            failure: None,
        }
    }

    /// Waits until nothing more can reach the disk. The inputs must have been closed.
    pub async fn stop(self) {
        drop(self.jobs);
        self.writer.await;
    }

    pub fn push(&mut self, job: Job) {
        self.next.bytes += job.entries.iter().map(size_bytes).sum::<usize>();
        self.next.committed = self.next.committed.max(job.committed);
        self.next.ballot = job.hard_state.map(|it| (it.term, it.vote)).or(self.next.ballot);
        self.next.has_entries |= !job.entries.is_empty();
        self.next.is_room_wanted |= job.room_bytes > 0;
        self.next_job.merge(job);
    }

    pub fn room(&self) -> Room {
        self.room
    }

    pub fn noted_commit(&self) -> Commit {
        self.noted_commit
    }

    pub fn queued_bytes(&self) -> usize {
        self.next.bytes
    }

    pub fn tick(&mut self) {
        self.busy_ticks += usize::from(self.running.is_some());
    }

    pub fn note_time(&self) -> Duration {
        self.note_time
    }

    pub fn ballot(&self) -> (u64, u64) {
        self.ballot
    }

    pub fn is_busy(&self) -> bool {
        self.running.is_some()
    }

    /// How long the disk has had its present job.
    pub fn busy_ticks(&self) -> usize {
        self.busy_ticks
    }

    pub fn failure(&self) -> Option<&Error> {
        self.failure.as_ref()
    }
}

async fn write_jobs(
    shared: Arc<Shared>,
    mut writer: Writer,
    mut jobs: mpsc::Receiver<Job>,
    inputs: mpsc::Sender<Input>,
) {
    let env = &shared.env;
    let mut failed = None;
    loop {
        let job = tokio::select! {
            biased;
            job = jobs.recv() => job,
            () = tokio::time::sleep(RETRY_PAUSE), if failed.is_some() => failed.take(),
        };
        let Some(job) = job else { return };
        writer.zone_base = shared.reporter.base();
        let (result, job, returned) = env.tasks.urgent(move || (writer.run(&job), job, writer)).await;
        (writer, failed) = (returned, result.is_err().then_some(job));
        if std::mem::take(&mut writer.is_using_reserve) {
            // At once, so that the leader takes no more writes.
            let _ = inputs.send(Input::FreeBytes(0)).await;
        }
        let _ = inputs.send(Input::Synced(result, writer.room())).await;
    }
}

/// Raft makes a message of each proposal. Joined, a round of them is synced, committed and fed as one.
fn join_appends(messages: Vec<Message>) -> Vec<Message> {
    let mut joined: Vec<(Message, usize)> = Vec::new();
    for mut message in messages {
        let bytes = message.entries.iter().map(size_bytes).sum();
        let is_append = |message: &Message| message.get_msg_type() == MessageType::MsgAppend;
        match joined.iter_mut().rfind(|(earlier, _)| earlier.to == message.to) {
            Some((earlier, earlier_bytes))
                if is_append(earlier)
                    && is_append(&message)
                    && earlier.term == message.term
                    && earlier.index + earlier.entries.len() as u64 == message.index
                    && *earlier_bytes + bytes <= READ_BYTES =>
            {
                message.take_entries().into_iter().for_each(|entry| earlier.entries.push(entry));
                earlier.commit = message.commit;
                *earlier_bytes += bytes;
            }
            _ => joined.push((message, bytes)),
        }
    }
    joined.into_iter().map(|(message, _)| message).collect()
}

impl VoterChange {
    pub(super) fn for_raft(self) -> ConfChange {
        let (change_type, node) = match self {
            Self::Add(node) => (ConfChangeType::AddNode, node),
            Self::Remove(node) => (ConfChangeType::RemoveNode, node),
        };
        ConfChange { change_type, node_id: raft_id(node), ..ConfChange::default() }
    }
}

impl Voter {
    /// Does all that Raft has to be done, short of waiting.
    pub(super) fn advance(&mut self) -> Result<()> {
        loop {
            self.end_abstention_if_due();
            self.check_is_not_forked()?;
            self.follow_role()?;
            if self.raw.has_ready() {
                self.take_ready()?;
            } else if self.syncs.running.is_none() && !self.syncs.next_job.is_empty(self.syncs.noted_commit) {
                let job = std::mem::take(&mut self.syncs.next_job);
                self.syncs.running = Some(std::mem::take(&mut self.syncs.next));
                self.syncs.began = Instant::now();
                self.syncs
                    .jobs
                    .try_send(job)
                    .map_err(|_| Error::Internal("the log's writer has stopped".into()))?;
            } else if self.syncs.running.is_none() && self.syncs.next.ready_number > 0 {
                let batch = std::mem::take(&mut self.syncs.next);
                self.release(batch);
            } else {
                self.publish();
                // A further voter's acknowledgement may be all that a write still waited for.
                self.answer_applied();
                return Ok(());
            }
        }
    }

    fn take_ready(&mut self) -> Result<()> {
        let mut ready = self.raw.ready();
        let raft = &self.raw.raft;
        let hard_state = HardState { term: raft.term, vote: raft.vote, ..self.hard_state };
        let mut job = Job {
            hard_state: (std::mem::replace(&mut self.hard_state, hard_state) != hard_state)
                .then_some(hard_state),
            entries: ready.take_entries(),
            committed: raft.raft_log.committed,
            ..Job::default()
        };
        if !ready.snapshot().is_empty() {
            let snapshot: RaftSnapshot = hexad_stored::named::decode(&ready.snapshot().data)?;
            self.store.reset(snapshot.position);
            self.store.key_files.follow(&snapshot.state.keys, None);
            self.shared.layouts.adopt(snapshot.state.layout.clone());
            (self.state, self.applied) = (Some(snapshot.state.clone()), snapshot.position.index);
            (job.snapshot, job.keeps_replaced) = (Some(snapshot), self.shared.config.has_replicas);
        }
        if let Some(first) = job.entries.first() {
            job.previous_term = self.raw.raft.raft_log.term(first.index - 1).unwrap_or(0);
        }
        self.store.append(&job.entries);
        self.removal.note(&job.entries);
        self.syncs.push(job);
        self.syncs.next.ready_number = ready.number();

        let mut messages = join_appends(ready.take_messages());
        let log = &self.raw.raft.raft_log;
        for message in ready.take_persisted_messages() {
            let promises_nothing = match message.get_msg_type() {
                // It keeps the leader in office while disks are slow or full.
                MessageType::MsgHeartbeatResponse => true,
                // The voters then sync their ballots while the candidate does. It counts no vote before that.
                MessageType::MsgRequestVote => log.persisted == log.last_index(),
                _ => false,
            };
            if promises_nothing {
                messages.push(message);
            } else if self.syncs.next.messages.len() < HELD_MESSAGES_MAX {
                self.syncs.next.messages.push(message);
            }
        }
        let committed = ready.take_committed_entries();
        self.raw.advance_append_async(ready);
        committed.iter().try_for_each(|entry| self.apply(entry))?;
        self.store.evict(self.applied, self.shared.limits.cache_bytes);
        self.report_applied();

        self.publish();
        self.answer_applied();
        messages.into_iter().for_each(|message| self.send(message));
        Ok(())
    }

    fn apply(&mut self, entry: &Entry) -> Result<()> {
        let effect = effect_of(entry)?;
        let state = self.state.as_mut().expect("a snapshot comes before any entry");
        let sealed = state.apply_entry(entry, &effect);
        self.shared.learn_or_halt(&state.history)?;
        self.store.key_files.follow(&state.keys, sealed);
        self.applied = entry.index;
        let Some(change) = effect.layout else { return Ok(()) };
        self.shared.layouts.advance(change, state.layout.clone());

        // The layout says who votes. A leader changes one voter at a time, but a recovery changes them all.
        let (new, old) = (voters(&state.layout), self.raft_voters());
        let added = new.iter().filter(|node| !old.contains(node)).map(|&node| VoterChange::Add(node));
        let removed = old.iter().filter(|node| !new.contains(node)).map(|&node| VoterChange::Remove(node));
        for change in added.chain(removed) {
            let changed = self.raw.apply_conf_change(&change.for_raft());
            changed.map_err(|error| Error::Internal(format!("cannot change the voters: {error}")))?;
        }
        // It may have been elected before it applied its own removal, and raft-rs would let it go on leading.
        let raft = &mut self.raw.raft;
        if !raft.promotable() && raft.state == StateRole::Leader {
            raft.become_follower(raft.term, raft::INVALID_ID);
        }
        Ok(())
    }

    /// A new snapshot is in the state at once, but counts for Raft only when it is durable.
    fn report_applied(&mut self) {
        let log = &self.raw.raft.raft_log;
        if self.applied > log.applied && self.applied <= log.persisted {
            self.raw.advance_apply_to(self.applied);
        }
    }

    pub(super) fn synced(&mut self, result: Result<()>, room: Room) {
        if let (Err(error), None) = (&result, &self.syncs.failure) {
            tracing::error!("the commit log cannot be written, and will try again: {error}");
        }
        (self.syncs.failure, self.syncs.room) = (result.err(), room);
        self.report_disk_problem();
        if self.syncs.failure.is_none() {
            let batch = self.syncs.running.take().expect("a job was running");
            self.syncs.busy_ticks = 0;
            if !batch.has_entries && batch.committed > self.syncs.noted_commit {
                self.syncs.note_time = self.syncs.began.elapsed();
            }
            self.syncs.ballot = batch.ballot.unwrap_or(self.syncs.ballot);
            self.syncs.noted_commit = self.syncs.noted_commit.max(batch.committed);
            let is_room_wanted = batch.is_room_wanted;
            self.release(batch);
            self.count_early_votes();
            if is_room_wanted {
                self.report_room();
            }
        }
    }

    /// Tells the leader without waiting for its heartbeat, so that it takes no more writes which cannot be synced.
    pub(super) fn report_disk_problem(&self) {
        let leader = node_id(self.raw.raft.leader_id).filter(|_| !self.is_leader());
        if let Some(leader) = leader.filter(|_| self.disk_problem().is_some()) {
            self.shared.env.net.send(leader, DiskProblem);
        }
    }

    fn release(&mut self, batch: Batch) {
        self.raw.on_persist_ready(batch.ready_number);
        self.report_applied();
        batch.messages.into_iter().for_each(|message| self.send(message));
    }

    pub(super) fn send(&mut self, mut message: Message) {
        let (kind, net) = (message.get_msg_type(), &self.shared.env.net);
        let Some(to) = node_id(message.to) else { return };
        if kind == MessageType::MsgHeartbeat {
            // See `admit`: the follower's disk may no longer hold what it acknowledged.
            message.log_term = self.raw.raft.raft_log.term(message.commit).unwrap_or(0);
        }
        let bytes = message.write_to_bytes().expect("a Raft message can be encoded").into();
        match kind {
            MessageType::MsgAppend => net.send(to, RaftData(bytes)),
            MessageType::MsgSnapshot => {
                net.send(to, RaftData(bytes));
                // If it is lost, the follower rejects the next entries, and it is sent again.
                self.raw.report_snapshot(message.to, SnapshotStatus::Finish);
            }
            _ => {
                let disk = match self.disk_problem() {
                    Some(_) => DiskHealth::Failing,
                    None if self.syncs.busy_ticks >= FRESH_TICKS => DiskHealth::Slow,
                    None if self.shared.env.disk.sickness().is_some() => DiskHealth::Slow,
                    None => DiskHealth::Prompt,
                };
                let layout_version = self.shared.layouts.current().version;
                let incarnations = self.shared.incarnations.vector();
                let (trimmed_through, noted_commit) = (self.store.trimmed_through(), self.syncs.noted_commit);
                net.send(
                    to,
                    RaftSignal {
                        message: bytes,
                        disk,
                        room: self.syncs.room,
                        trimmed_through,
                        noted_commit,
                        layout_version,
                        incarnations,
                    },
                );
            }
        }
    }
}
