//! What a voter does only while it leads: taking records, and answering when they are committed.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::Ordering;
use std::time::Duration;

use hexad_model::{Commit, Error, NodeId, Placement, RandomId, Result};
use raft::prelude::{Entry, EntryType, MessageType};
use tokio::sync::oneshot;
use tokio::time::Instant;

use super::acknowledgement::needs_two_zones;
use super::bases::Bases;
use super::clock::Clock;
use super::messages::{Append, AppendReply, DiskHealth};
use super::room::{RoomLedger, RoomVerdict};
use super::trimming::Durability;
use super::{FRESH_TICKS, TICK, Voter};
use crate::entry::effect_of;
use crate::record::{KeyState, Outcome, Record};
use crate::sequencer::{Decision, Filed, Proposal, Provenance, RECALLED_BYTES_MAX, Sequencer};
use crate::state::{majority, voters, voters_of};
use crate::storage::raft_id;

/// A leader whose sync has taken this long looks for a successor.
const STALLED_TICKS: usize = 20;
/// After this long any follower whose disk works now will do, since busy disks are never prompt for long.
const STUCK_TICKS: usize = 200;
/// A leader whose disk has failed waits this long, by when the others know whether theirs have too.
const FAILED_TICKS: usize = 12;
/// The successor's syncs must all have been prompt for this long.
const PROVEN_TICKS: usize = 200;
/// It takes this many times as long if this leader has seen it slow. Among slow disks that time has few syncs, and one may be lucky.
const RELAPSE_FACTOR: u32 = 3;

/// Dropping it says that the outcome is unknown.
type Reply = oneshot::Sender<Result<AppendReply>>;

pub(super) struct Request {
    pub append: Append,
    /// For a write with an idempotency key.
    pub filed: Option<Filed>,
    pub reply: Reply,
}

enum Answer {
    Now(AppendReply),
    /// Nothing is decided until the voters hold the room for it.
    AwaitsRoom,
    /// The outcome holds once this commit is readable.
    After(Commit, Outcome),
    /// The outcome may be given once two zones could each recover this commit.
    AfterZones(Commit, Outcome),
}

/// Answers, by the commit that they wait for.
type Waiting = BTreeMap<Commit, Vec<(Outcome, Reply)>>;

pub(super) struct Leader {
    term: u64,
    pub sequencer: Sequencer,
    /// When it took office.
    since: Instant,
    /// The commit with which it took office.
    pub first_commit: Commit,
    /// The last commit that a majority has noted as committed. A client sees no later one.
    pub readable: Commit,
    pub clock: Clock,
    /// Answers that hold once their commit is readable.
    waiting: Waiting,
    /// Answers that say that data is safe, and so also wait until two zones could each recover their commit.
    pub awaiting_zones: Waiting,
    pub bases: Bases,
    pub durability: Durability,
    pub room: RoomLedger,
    /// By Raft id: how each follower's disk is, since when, and when it last said so.
    disks: BTreeMap<u64, (DiskHealth, Instant, Instant)>,
    were_slow: BTreeSet<u64>,
    /// The Raft ids of the followers whose last word was that their disk is failing.
    failing: BTreeSet<u64>,
    /// For how long its own disk has been failing.
    failed_ticks: usize,
    /// Whether an empty entry is due: to record a change of voters as committed, or to try the followers' disks.
    owes_entry: bool,
    /// Since when no two zones could have recovered a new write, if they still could not.
    pub short_since: Option<Instant>,
}

impl Leader {
    pub fn time_ms(&self) -> u64 {
        self.clock.time_ms()
    }

    pub fn note_disk(&mut self, follower: u64, health: DiskHealth) {
        let now = Instant::now();
        let since = self.disks.get(&follower).filter(|old| old.0 == health).map_or(now, |old| old.1);
        self.disks.insert(follower, (health, since, now));
        self.were_slow.extend((health == DiskHealth::Slow).then_some(follower));
        match health {
            DiskHealth::Failing => self.failing.insert(follower),
            DiskHealth::Prompt | DiskHealth::Slow => self.failing.remove(&follower),
        };
    }

    pub fn note_disk_problem(&mut self, follower: NodeId) {
        self.failing.insert(raft_id(follower));
    }

    /// What the follower has lately said of its disk, and for how long that has been so.
    pub fn disk_of(&self, follower: u64) -> Option<(DiskHealth, Duration)> {
        let &(health, since, said) = self.disks.get(&follower)?;
        (said.elapsed() < TICK * FRESH_TICKS as u32).then(|| (health, since.elapsed()))
    }

    /// Whether the follower's disk works, and has for at least `ticks`.
    fn is_writable(&self, follower: u64, ticks: usize) -> bool {
        let needed =
            TICK * ticks as u32 * if self.were_slow.contains(&follower) { RELAPSE_FACTOR } else { 1 };
        matches!(self.disk_of(follower), Some((DiskHealth::Prompt, time)) if time >= needed)
    }

    pub fn size_bytes(&self) -> usize {
        self.sequencer.size_bytes()
    }
}

impl Voter {
    /// Takes office once every entry of earlier terms is applied, and leaves it with the term.
    pub(super) fn follow_role(&mut self) -> Result<()> {
        let (term, is_leader) = (self.raw.raft.term, self.is_leader());
        if self.leader.take_if(|leader| !is_leader || leader.term != term).is_some() {
            tracing::info!(term, "no longer leading the commit log");
        }
        if is_leader && self.leader.is_none() && self.numbered_term != term {
            self.draw_numbers_early()?;
        }
        if let (None, Some(state)) = (&self.leader, &self.state)
            && is_leader
            && self.applied == self.last().index
            // Raft would drop its first entry.
            && self.raw.raft.promotable()
            && self.raw.raft.lead_transferee.is_none()
        {
            tracing::info!(term, commit = self.applied, "leading the commit log");
            let latest = self.store.latest(RECALLED_BYTES_MAX);
            let mut sequencer = Sequencer::new(state.clone(), self.applied, &latest, self.shared.limits)?;
            let time_ms = state.time_ms;
            let numbers = self.draw_numbers(&mut sequencer, &latest);
            self.leader = Some(Leader {
                term,
                sequencer,
                since: Instant::now(),
                first_commit: numbers.as_ref().map_or(self.applied, |it| it.commit),
                readable: 0,
                clock: Clock::starting_at(time_ms),
                waiting: BTreeMap::new(),
                awaiting_zones: BTreeMap::new(),
                bases: Bases::default(),
                durability: Durability::default(),
                room: RoomLedger::new(self.applied),
                disks: BTreeMap::new(),
                were_slow: BTreeSet::new(),
                failing: BTreeSet::new(),
                failed_ticks: 0,
                owes_entry: false,
                short_since: None,
            });
            numbers.into_iter().for_each(|proposal| self.propose(proposal));
        }
        self.finish_change_of_voters();
        Ok(())
    }

    /// The entry with which this leader begins, unless it has proposed that.
    fn draw_numbers(&mut self, sequencer: &mut Sequencer, latest: &[Entry]) -> Option<Proposal> {
        let (env, term) = (&self.shared.env, self.raw.raft.term);
        let is_due = std::mem::replace(&mut self.numbered_term, term) != term;
        is_due.then(|| sequencer.draw_numbers(latest, env.clock.now(), RandomId(env.random.u128()))).flatten()
    }

    /// Proposes that entry together with Raft's empty one, which saves an election a round. It follows from the log alone, and
    /// is committed only with all of that. A change of voters is applied first, since it decides who commits what follows.
    fn draw_numbers_early(&mut self) -> Result<()> {
        let (raft, last) = (&self.raw.raft, self.last().index);
        let unapplied = self.store.cached(self.applied + 1, last, RECALLED_BYTES_MAX).unwrap_or_default();
        let is_plain = unapplied.last().is_some_and(|entry| entry.index == last)
            && unapplied.iter().all(|entry| entry.get_entry_type() == EntryType::EntryNormal)
            && raft.promotable()
            && raft.lead_transferee.is_none();
        let Some(mut state) = self.state.as_ref().filter(|it| is_plain && it.heir.is_none()).cloned() else {
            return Ok(());
        };
        for entry in &unapplied {
            state.apply_entry(entry, &effect_of(entry)?);
        }
        if voters(&state.layout) == self.raft_voters() {
            let latest = self.store.latest(RECALLED_BYTES_MAX);
            let mut sequencer = Sequencer::new(state, last, &[], self.shared.limits)?;
            let Some(numbers) = self.draw_numbers(&mut sequencer, &latest) else { return Ok(()) };
            // Raft would send nothing more until the empty entry is answered. Its messages have not left, and are made again.
            let raft = &mut self.raw.raft;
            raft.msgs.retain(|message| message.get_msg_type() != MessageType::MsgAppend);
            raft.mut_prs().iter_mut().for_each(|(_, progress)| progress.resume());
            self.propose(numbers);
        }
        Ok(())
    }

    /// A voter that starts cold knows a change of voters to be committed only from a later entry. Without
    /// one, it would wait for the voter that was removed.
    fn finish_change_of_voters(&mut self) {
        if !self.can_propose() || self.raw.raft.has_pending_conf() {
            return;
        }
        let Some(leader) = &mut self.leader else { return };
        let time_ms = leader.time_ms();
        let owes_entry = std::mem::take(&mut leader.owes_entry);
        let change = leader.sequencer.crown_heir(time_ms);
        // To allow trimming up to commit 0 is to do nothing.
        if let Some(proposal) =
            change.or_else(|| owes_entry.then(|| leader.sequencer.allow_trimming(0, time_ms)))
        {
            self.propose(proposal);
        }
    }

    pub(super) fn can_propose(&self) -> bool {
        let raft = &self.raw.raft;
        self.is_leader()
            && self.leader.as_ref().is_some_and(|leader| leader.term == raft.term)
            && raft.lead_transferee.is_none()
    }

    /// Nothing is proposed while a change of voters is on its way. So whatever follows the change is committed by
    /// a majority of the new voters, which the [arithmetic of a restart](super::quorum) counts on. That
    /// includes the middle of a swap, when one zone may be a majority.
    pub(super) fn is_changing_voters(&self) -> bool {
        self.raw.raft.pending_conf_index > self.applied
            || self.state.as_ref().is_some_and(|it| it.heir.is_some())
    }

    /// Whether it may propose an entry of its own now.
    pub(super) fn can_keep_house(&self) -> bool {
        self.can_propose() && !self.is_changing_voters() && self.syncs.failure().is_none()
    }

    /// `since` is when the record was first looked at.
    pub(super) fn append(&mut self, Request { append, filed, reply }: Request, since: Instant) {
        match self.decide(&append, filed, since.elapsed()) {
            Ok(Answer::AwaitsRoom) => self.awaiting_room.push((Request { append, filed, reply }, since)),
            Ok(Answer::After(commit, outcome)) => {
                let leader = self.leader.as_mut().expect("only a leader decides");
                leader.waiting.entry(commit).or_default().push((outcome, reply));
                self.answer_applied();
            }
            Ok(Answer::AfterZones(commit, outcome)) => {
                let leader = self.leader.as_mut().expect("only a leader decides");
                leader.awaiting_zones.entry(commit).or_default().push((outcome, reply));
                self.answer_applied();
            }
            Ok(Answer::Now(answer)) => drop(reply.send(Ok(answer))),
            Err(error) => drop(reply.send(Err(error))),
        }
    }

    fn decide(&mut self, append: &Append, filed: Option<Filed>, waited: Duration) -> Result<Answer> {
        let Append { term, request, sent_after, record: authored } = append;
        let (record, found_since, remarks) = authored.unwrapped();
        if !self.can_propose() || *term != self.raw.raft.term {
            return Ok(Answer::Now(AppendReply::NotTaken));
        }
        let (sequencer, news) = (&self.leader.as_ref().expect("it can propose").sequencer, self.news());
        let needs_zones = needs_two_zones(record, sequencer.state());
        // This comes first because the answer to a repeated write also says that the write is in two zones.
        if needs_zones && sequencer.state().layout.awaits_second_zone {
            return Err(Error::Unavailable(
                "the cluster was recovered from one zone, and takes no writes until a second zone holds every \
                 shard. Start another zone's machines with empty folders, or stop the nodes and run `hexad recover \
                 --single-copy`"
                    .into(),
            ));
        }
        let after = if needs_zones { Answer::AfterZones } else { Answer::After };
        if let Some((commit, outcome)) = sequencer.earlier_commit(*request, record, filed) {
            // Saying that a write was committed before acknowledges it, perhaps for the first time.
            if needs_zones
                && commit > self.acknowledged()
                && let Some(held) = self.hold_for_zones()?
            {
                return Ok(Answer::Now(held));
            }
            return Ok(after(commit, outcome));
        }
        if filed.is_some_and(|filed| sequencer.is_out_of_date(filed)) {
            return Ok(Answer::Now(AppendReply::NotTaken));
        }
        if *sent_after < sequencer.state().requests.forgotten_through() && !record.is_question() {
            return Ok(Answer::Now(AppendReply::Forgotten));
        }
        if sequencer.is_overtaken(record, *sent_after) {
            return Ok(Answer::Now(AppendReply::Overtaken { unused_through: self.applied }));
        }
        if let Record::Warranted(warrant, _) = &**authored {
            warrant.check(&sequencer.state().layout)?;
        }
        let erased_at = sequencer.state().layout.purge.erased_at;
        if found_since < erased_at
            && matches!(record, Record::Write(_) | Record::BoundedWrite(..) | Record::WriteBeside(..))
        {
            // Only once that is committed, since the writer waits for the shards to apply it.
            return Ok(Answer::After(erased_at, Outcome::Erased { at: erased_at }));
        }
        if let Record::SetPlacement { layout_version, placement } = record
            && *layout_version == sequencer.state().layout.version
            && let Some(objection) = self.object_to_voters(placement)
        {
            return Ok(Answer::Now(objection));
        }
        if self.disk_problem().is_some() && self.others_can_write() {
            return Ok(Answer::Now(AppendReply::NotTaken));
        }
        self.check_room(record)?;
        if self.is_changing_voters() {
            return Ok(Answer::Now(AppendReply::NotTaken));
        }
        if needs_zones && let Some(held) = self.hold_for_zones()? {
            return Ok(Answer::Now(held));
        }
        match self.secure_room(record, waited)? {
            RoomVerdict::Go => {}
            RoomVerdict::Wait => return Ok(Answer::AwaitsRoom),
            RoomVerdict::HandedOver => return Ok(Answer::Now(AppendReply::NotTaken)),
        }

        let leader = self.leader.as_mut().expect("it can propose");
        let room = self.shared.clear_room.lock().filter(|(of_term, _)| of_term == term).map(|(_, room)| room);
        let provenance = Provenance::of(authored, self.shared.env.clock.now());
        Ok(
            match leader.sequencer.decide_if_it_fits(
                *request,
                (record, remarks),
                provenance,
                leader.time_ms(),
                room,
            )? {
                Decision::Answer(outcome @ Outcome::Key(KeyState::Refused { commit, .. })) => {
                    Answer::After(commit, outcome)
                }
                // A deposed leader's own proposals say nothing of the commits that took their numbers.
                Decision::Answer(outcome @ Outcome::Key(KeyState::Unused { through }))
                    if record.renews_key() =>
                {
                    Answer::After(through, outcome)
                }
                // The writer will wait for the shards to apply that commit.
                Decision::Answer(outcome @ Outcome::StaleLookup { at_least }) if remarks.idle.is_some() => {
                    Answer::After(at_least, outcome)
                }
                Decision::Answer(outcome) => Answer::Now(AppendReply::Done(outcome, news)),
                Decision::Propose(proposal, outcome) => {
                    let commit = proposal.commit;
                    let page = leader.sequencer.store_full_page(leader.time_ms());
                    [proposal].into_iter().chain(page).for_each(|proposal| self.propose(proposal));
                    after(commit, outcome)
                }
            },
        )
    }

    /// Why this leader cannot now change to the voters of `placement`. If it is not among them, it hands over.
    fn object_to_voters(&mut self, placement: &Placement) -> Option<AppendReply> {
        let (voters, news) = (voters_of(placement), self.news());
        let refusal = |reason: &str| AppendReply::Done(Outcome::Refused(reason.into()), news);
        // A new leader has yet to hear how its followers' disks are.
        let is_new = self.leader.iter().any(|leader| leader.since.elapsed() < TICK * FRESH_TICKS as u32);
        if self.raw.raft.has_pending_conf() || (is_new && voters != self.raft_voters()) {
            Some(AppendReply::NotTaken)
        } else if !self.could_go_on_with(&voters) {
            Some(refusal("too few of the voters that would stay are up to date"))
        } else if voters.contains(&self.shared.env.node) {
            None
        } else if self.hand_over(0) {
            Some(AppendReply::NotTaken)
        } else {
            Some(refusal("the leader has no successor"))
        }
    }

    /// Whether those of the present voters that are among `voters` make a working majority by themselves.
    fn could_go_on_with(&self, voters: &[NodeId]) -> bool {
        let (Some(leader), mut staying) = (&self.leader, self.raft_voters()) else { return false };
        let before = staying.len();
        staying.retain(|node| voters.contains(node));
        let works = |&&node: &&NodeId| node == self.shared.env.node || leader.is_writable(raft_id(node), 0);
        staying.len() == before
            || staying.is_empty()
            || staying.iter().filter(works).count() >= majority(staying.len())
    }

    /// A log that is full because it cannot be trimmed still takes placements, which are the cure.
    fn check_room(&self, record: &Record) -> Result<()> {
        if let Some(problem) = self.disk_problem() {
            return Err(Error::Unavailable(problem));
        }
        let is_bulky = matches!(
            record,
            Record::Write(_)
                | Record::BoundedWrite(..)
                | Record::WriteBeside(..)
                | Record::MoveHubEntries { .. }
        );
        if is_bulky || matches!(record, Record::Load(_) | Record::LargeWrite(..) | Record::LargeWriteWith(..))
        {
            self.check_followers_disks()?;
        }
        if is_bulky && self.store.disk_bytes() >= self.shared.config.full_bytes {
            let reason = "the commit log is full, since some shard has not been synced in two zones";
            return Err(Error::Unavailable(reason.into()));
        }
        Ok(())
    }

    /// A record that no majority can sync is refused. Once proposed, its outcome would be unknown until they can.
    fn check_followers_disks(&self) -> Result<()> {
        let Some(leader) = self.leader.as_ref().filter(|it| !it.failing.is_empty()) else { return Ok(()) };
        let voters = self.raft_voters();
        let heard = voters.iter().filter(|&&node| leader.disk_of(raft_id(node)).is_some());
        let (failing, working): (Vec<NodeId>, Vec<NodeId>) =
            heard.partition(|&&node| leader.failing.contains(&raft_id(node)));
        if failing.is_empty() || working.len() + 1 >= majority(voters.len()) {
            return Ok(());
        }
        Err(Error::Unavailable(format!(
            "the commit log cannot be written: the disks of nodes {failing:?} are full or failing"
        )))
    }

    /// Only after [`Voter::can_propose`], and for a change of voters, while no other is pending.
    pub(super) fn propose(&mut self, Proposal { commit, payload, voter_change }: Proposal) {
        self.leader.iter_mut().for_each(|leader| leader.room.note_proposal(commit, payload.len()));
        let proposed = match voter_change {
            None => self.raw.propose(Vec::new(), payload),
            Some(change) => {
                assert!(!self.raw.raft.has_pending_conf(), "voters change one at a time");
                self.leader.iter_mut().for_each(|leader| leader.owes_entry = true);
                self.raw.propose_conf_change(payload, change.for_raft())
            }
        };
        assert!(proposed.is_ok() && self.last().index == commit, "Raft takes what the sequencer has counted");
    }

    /// Must follow [`Voter::publish`], so that every later snapshot holds what is acknowledged here.
    pub(super) fn answer_applied(&mut self) {
        let Some(leader) = &self.leader else { return };
        let acknowledged = if leader.awaiting_zones.is_empty() { 0 } else { self.acknowledged() };
        let news = self.news();
        let Some(leader) = &mut self.leader else { return };
        for (waiting, through) in
            [(&mut leader.waiting, leader.readable), (&mut leader.awaiting_zones, acknowledged)]
        {
            while let Some(answers) = waiting.first_entry().filter(|answers| *answers.key() <= through) {
                for (outcome, reply) in answers.remove() {
                    let _ = reply.send(Ok(AppendReply::Done(outcome, news)));
                }
            }
        }
    }

    /// Neither one failing disk nor a planned restart should stop the writes of the whole cluster.
    /// But if most disks are slow or full it is better to stay: snapshots need no disk, and an election does.
    pub(super) fn hand_over_if_unfit(&mut self) {
        let (can_propose, has_failed) = (self.can_propose(), self.disk_problem().is_some());
        let Some(leader) = self.leader.as_mut().filter(|_| can_propose) else { return };
        leader.failed_ticks = if has_failed { leader.failed_ticks + 1 } else { 0 };
        if has_failed {
            // A follower finds out whether its disk works only when it is given something to sync.
            leader.owes_entry |= leader.failed_ticks == 1 && self.syncs.failure().is_some();
            if leader.failed_ticks > FAILED_TICKS && self.others_can_write() {
                self.hand_over(0);
            }
        } else if self.shared.is_resigning.load(Ordering::Relaxed) {
            self.hand_over(0);
        } else if self.syncs.busy_ticks() > STUCK_TICKS || self.shared.env.disk.sickness().is_some() {
            if self.others_can_write() {
                self.hand_over(0);
            }
        } else if self.syncs.busy_ticks() > STALLED_TICKS {
            self.hand_over(PROVEN_TICKS);
        }
    }

    /// Whether the followers whose disks work are a majority by themselves.
    fn others_can_write(&self) -> bool {
        let (Some(leader), voters) = (&self.leader, self.raft_voters()) else { return false };
        voters.iter().filter(|&&node| leader.is_writable(raft_id(node), 0)).count() >= majority(voters.len())
    }

    /// Starts to pass the lead to a follower that is up to date, if there is one.
    fn hand_over(&mut self, writable_ticks: usize) -> bool {
        self.hand_over_among(&self.raft_voters(), writable_ticks)
    }

    pub(super) fn hand_over_among(&mut self, voters: &[NodeId], writable_ticks: usize) -> bool {
        let Some(leader) = &self.leader else { return false };
        let raft = &self.raw.raft;
        let is_fit = |&follower: &u64| {
            leader.is_writable(follower, writable_ticks)
                && raft.prs().get(follower).is_some_and(|it| it.matched >= raft.raft_log.committed)
        };
        let successor = voters.iter().copied().map(raft_id).filter(is_fit).min();
        successor.map(|successor| self.raw.transfer_leader(successor)).is_some()
    }
}
