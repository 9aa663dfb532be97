//! Confirming a snapshot in one round trip, without a clock and without a disk.
//!
//! The node asks the leader for its last commit, and *at the same time* asks other voters for their terms.
//! If a majority is in no later term than the leader's, then nobody else had been elected when the question
//! was put, so the leader's commit includes every write acknowledged by then. Raft's own read index has the
//! leader do the asking, which takes a second round trip.
//!
//! Callers share a round, but only one that starts after they called. A caller may let its round start a little
//! later, so that more share it. While there is no leader they do not poll:
//! each voter keeps their question, and the one that is elected answers it at once. Nodes can
//! [share](super::sharing) rounds too.

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures::StreamExt;
use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use hexad_model::{Commit, Error, History, NodeId, Result};
use hexad_runtime::ThreadPool;
use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot};
use tokio::time::{Instant, sleep_until, timeout_at};

use super::detour::Confirm;
use super::history::another_history;
use super::outage::{self, NO_LEADER, Outage, Standing};
use super::{Shared, sharing};
use crate::record::ReadPoint;
use crate::state::majority;
use crate::voter::messages::{News, Probe, ProbeReply, QueryProbe, Surveying};

const ROUNDS_MAX: usize = 3;
/// The other voters are asked too if the usual ones take this long.
pub(super) const HEDGE_AFTER: Duration = Duration::from_millis(15);
/// A query's connection may be a new one that does not open. Its round then goes on over the control connections.
const CONTROL_LANE_AFTER: Duration = Duration::from_millis(100);
/// By now the followers would miss a leader that has gone. One that does not is asked to go between.
const DETOUR_AFTER: Duration = Duration::from_millis(400);
/// Time for a few elections.
const GIVE_UP_AFTER: Duration = Duration::from_secs(4);
/// A voter that first answers this late shows that an outage is ending. The other dials and an election then get more time,
/// though less than a caller waits.
const COMEBACK_AFTER: Duration = Duration::from_secs(2);
const COMEBACK_TIME: Duration = Duration::from_millis(900);

type Answer = Result<Result<ProbeReply, Surveying>>;

/// The callers that the next round will serve.
#[derive(Default)]
struct NextRound {
    callers: Vec<oneshot::Sender<Result<ReadPoint>>>,
    /// The earliest time that any of them has asked for.
    starts_at: Option<Instant>,
}

/// Which threads and connections make a round. Each lane has rounds of its own.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Lane {
    /// No query can hold these up.
    Control,
    /// A query that went by the control threads would wake one on the way there, and another on the way back.
    Queries,
}

#[derive(Default)]
struct Waiting {
    next_round: Mutex<NextRound>,
    /// The next round has been given a start, or an earlier one.
    called: Notify,
}

#[derive(Default)]
pub(super) struct Reader {
    /// For each [`Lane`].
    waiting: [Waiting; 2],
    /// Whether a [`LoneRound`] is under way.
    has_lone_round: AtomicBool,
    /// The voters that confirmed the last round.
    usual: Mutex<Vec<NodeId>>,
    /// The voter that went between in the last round, if one had to.
    detour: Mutex<Option<NodeId>>,
    /// Why the last round failed, until the log is heard from again.
    outage: Mutex<Option<Outage>>,
    /// Whom a round that is late still waits for, and when that was so. It is for callers that cannot wait until it fails.
    hold_up: Mutex<Option<(String, Instant)>>,
}

impl Shared {
    pub(super) fn detour(&self) -> Option<NodeId> {
        *self.reader.detour.lock()
    }

    pub(super) fn outage(&self) -> Option<String> {
        self.reader.outage.lock().as_ref().map(|outage| outage.description.clone())
    }

    pub(super) fn hold_up(&self) -> Option<String> {
        let late = self.reader.hold_up.lock().clone().filter(|(_, at)| at.elapsed() < DETOUR_AFTER);
        late.map(|(description, _)| description).or_else(|| self.outage())
    }

    pub(super) fn hindered_voters(&self) -> Vec<NodeId> {
        self.reader.outage.lock().as_ref().map(|outage| outage.hindered.clone()).unwrap_or_default()
    }

    pub(super) fn end_outage(&self) {
        *self.reader.outage.lock() = None;
        *self.reader.hold_up.lock() = None;
    }

    pub(crate) async fn read_commit(&self) -> Result<ReadPoint> {
        self.read_commit_in(Lane::Control, Duration::ZERO).await
    }

    pub(super) async fn read_commit_for_query(self: &Arc<Self>, slack: Duration) -> Result<ReadPoint> {
        let slack = self.sharing.spaced_slack().unwrap_or_default().max(slack);
        let has_company =
            || self.reader.waiting[Lane::Queries as usize].next_round.lock().starts_at.is_some();
        if !slack.is_zero() || has_company() || self.reader.has_lone_round.swap(true, Ordering::Relaxed) {
            return self.read_commit_in(Lane::Queries, slack).await;
        }
        let (shared, mut lone) = (self.clone(), LoneRound { shared: self, unfinished: None });
        let round = async move {
            let point = round(&shared, Lane::Queries).await;
            shared.reader.has_lone_round.store(false, Ordering::Relaxed);
            point
        };
        let point = lone.unfinished.insert(Box::pin(round)).await;
        lone.unfinished = None;
        point
    }

    pub(super) async fn read_commit_in(&self, lane: Lane, slack: Duration) -> Result<ReadPoint> {
        let ((reply, answer), starts_at) = (oneshot::channel(), Instant::now() + slack);
        {
            let waiting = &self.reader.waiting[lane as usize];
            let mut next = waiting.next_round.lock();
            next.callers.push(reply);
            if next.starts_at.is_none_or(|planned| starts_at < planned) {
                next.starts_at = Some(starts_at);
                waiting.called.notify_one();
            }
        }
        match tokio::time::timeout(GIVE_UP_AFTER + Duration::from_secs(1), answer).await {
            Ok(Ok(point)) => point,
            _ => Err(Error::LogUnanswered(self.outage().unwrap_or_else(|| NO_LEADER.into()))),
        }
    }
}

/// A round in the task of its only caller. Its probes leave at once, before that task goes on to compute.
struct LoneRound<'a> {
    shared: &'a Shared,
    unfinished: Option<BoxFuture<'static, Result<ReadPoint>>>,
}

/// It goes on without its caller, to find out what is wrong with the log.
impl Drop for LoneRound<'_> {
    fn drop(&mut self) {
        if let Some(round) = self.unfinished.take() {
            self.shared.env.tasks.in_pool(ThreadPool::Ordinary).spawn_essential(round).detach();
        }
    }
}

impl Waiting {
    /// Waits until a round is due, and takes its callers. Dropping the future loses none of them.
    async fn next_callers(&self) -> Vec<oneshot::Sender<Result<ReadPoint>>> {
        loop {
            let starts_at = self.next_round.lock().starts_at;
            match starts_at {
                None => self.called.notified().await,
                Some(at) if at > Instant::now() && timeout_at(at, self.called.notified()).await.is_ok() => {}
                Some(_) => return std::mem::take(&mut *self.next_round.lock()).callers,
            }
        }
    }
}

pub(super) async fn run(shared: Arc<Shared>, lane: Lane) {
    let mut rounds = FuturesUnordered::new();
    loop {
        tokio::select! {
            biased;
            Some(()) = rounds.next() => {}
            mut callers = shared.reader.waiting[lane as usize].next_callers(), if rounds.len() < ROUNDS_MAX => {
                callers.retain(|caller| !caller.is_closed());
                if !callers.is_empty() {
                    rounds.push(async {
                        let point = round(&shared, lane).await;
                        callers.into_iter().for_each(|caller| drop(caller.send(point.clone())));
                    });
                }
            }
        }
    }
}

async fn ask(shared: &Shared, lane: Lane, voter: NodeId, probe: Probe) -> (NodeId, Answer) {
    let net = &shared.env.net;
    let answer = match lane {
        _ if voter == shared.env.node => net.call_in_place(probe).await,
        Lane::Control => net.call(voter, probe).await,
        Lane::Queries => net.call(voter, QueryProbe(probe)).await,
    };
    (voter, answer)
}

async fn round(shared: &Shared, lane: Lane) -> Result<ReadPoint> {
    let logs_lost = shared.logs_lost.load(Ordering::SeqCst);
    let point = match lane {
        Lane::Control => own_round(shared, lane).await,
        Lane::Queries => sharing::join_round_or(shared, pin!(own_round(shared, lane))).await,
    };
    if let Ok(point) = &point {
        shared.expect(point.commit);
        shared.last_snapshot.fetch_max(point.commit, Ordering::Relaxed);
        shared.is_folder_empty.store(false, Ordering::Relaxed);
        // A log that has been lost since may have been part of that quorum.
        if shared.logs_lost.load(Ordering::SeqCst) == logs_lost {
            shared.is_folder_new.store(false, Ordering::Relaxed);
            shared.has_met_quorum.store(true, Ordering::Relaxed);
        }
        shared.end_outage();
    }
    point
}

async fn own_round(shared: &Shared, mut lane: Lane) -> Result<ReadPoint> {
    let (started, incarnations) = (Instant::now(), &shared.incarnations);
    let (caller, known_leader, forks) = (incarnations.own(), shared.leader(), shared.env.net.forks());
    // Any answer will do, however old, since all came after the start.
    let mut latest: BTreeMap<NodeId, Answer> = BTreeMap::new();
    let mut awaited: Vec<NodeId> = Vec::new();
    let mut calls = FuturesUnordered::new();
    let mut targets = shared.reader.usual.lock().clone();
    let (mut ask_all_at, mut has_asked_all) = (started + HEDGE_AFTER, false);
    let mut give_up_at = started + GIVE_UP_AFTER;
    let confirm = |voter: NodeId| async move { (voter, shared.env.net.call(voter, Confirm).await) };
    let mut between: Vec<NodeId> = shared.detour().into_iter().collect();
    let mut detours: FuturesUnordered<_> = between.iter().copied().map(confirm).collect();
    loop {
        for voter in targets.drain(..) {
            if !awaited.contains(&voter) {
                awaited.push(voter);
                let awaits_lead = matches!(latest.get(&voter), Some(Ok(Ok(_))));
                let probe =
                    Probe { awaits_lead, caller, history_through: forks.with_history(History::through) };
                calls.push(ask(shared, lane, voter, probe));
            }
        }
        if calls.is_empty() && !has_asked_all {
            ask_all_at = started;
        }
        tokio::select! {
            biased;
            Some((voter, mut reply)) = calls.next() => {
                awaited.retain(|&other| other != voter);
                if let Ok(Ok(ProbeReply { history, .. })) = &reply
                    && let Err(fork) = forks.learn(history)
                {
                    reply = Err(another_history(voter, fork));
                }
                if let Ok(Ok(reply)) = &reply {
                    incarnations.merge(&reply.incarnations)?;
                    incarnations.compare_own(reply.caller)?;
                    shared.hear_from(voter, reply.news);
                }
                let answers = matches!(reply, Ok(Ok(_)));
                let was_away = matches!(latest.insert(voter, reply), None | Some(Err(_)));
                if answers && was_away && started.elapsed() >= COMEBACK_AFTER {
                    give_up_at = started + GIVE_UP_AFTER + COMEBACK_TIME;
                }
                latest.retain(|&voter, reply| match reply {
                    Ok(Ok(reply)) => incarnations.is_current(voter, &reply.incarnations),
                    _ => true,
                });
                if let Some((news, readable, confirmers)) = confirmed(shared.env.node, &latest) {
                    shared.correct_leader(known_leader, news);
                    incarnations.establish(caller);
                    if matches!(latest[&confirmers[0]], Ok(Ok(ProbeReply { is_busy: true, .. }))) {
                        sharing::relieve(shared, confirmers[0], started.elapsed());
                    }
                    *shared.reader.usual.lock() = confirmers;
                    *shared.reader.detour.lock() = None;
                    shared.contact.lock().note_confirmed(started);
                    return Ok(read_point(news, readable));
                }
            }
            Some((voter, reply)) = detours.next() => {
                if let Ok((news, readable)) = reply {
                    shared.hear_from(voter, news);
                    *shared.reader.detour.lock() = Some(voter);
                    shared.contact.lock().note_confirmed(started);
                    return Ok(read_point(news, readable));
                }
            }
            () = sleep_until(give_up_at) => return Err(unavailable(shared, &latest)),
            () = sleep_until(ask_all_at) => {
                if lane == Lane::Queries && started.elapsed() >= CONTROL_LANE_AFTER {
                    lane = Lane::Control;
                    awaited.clear();
                }
                targets = by_preference(shared.env.node, shared.layouts.voters());
                (ask_all_at, has_asked_all) = (Instant::now() + shared.retry_pause(), true);
                if started.elapsed() >= DETOUR_AFTER {
                    *shared.reader.hold_up.lock() = Some((assess(shared, &latest).description, Instant::now()));
                    if let Some(voter) = go_between(shared, &latest, &between) {
                        between.push(voter);
                        detours.push(confirm(voter));
                    }
                }
            }
        }
    }
}

pub(super) fn read_point(news: News, readable: Commit) -> ReadPoint {
    ReadPoint { commit: readable, newest: news.commit, layout_version: news.layout_version }
}

/// A voter that heard the leader. One of this node's zone is likely to be cut off with it.
fn go_between(shared: &Shared, latest: &BTreeMap<NodeId, Answer>, tried: &[NodeId]) -> Option<NodeId> {
    let (me, layout) = (shared.env.node, shared.layouts.current());
    let zone_of = |node| layout.placement.zone_of(node);
    let followers =
        latest.iter().filter(|(_, reply)| matches!(reply, Ok(Ok(it)) if it.is_fresh && it.leads.is_none()));
    let untried = followers.map(|(&voter, _)| voter).filter(|voter| *voter != me && !tried.contains(voter));
    untried.min_by_key(|&voter| zone_of(voter) == zone_of(me))
}

/// A node's own answer is free. Otherwise each node begins with another voter, so that all of them share the load.
fn by_preference(me: NodeId, mut voters: Vec<NodeId>) -> Vec<NodeId> {
    let turn = (me as usize).checked_rem(voters.len()).unwrap_or(0);
    voters.rotate_left(turn);
    voters.sort_by_key(|&voter| voter != me);
    voters
}

/// The leader's news, its last readable commit, and the majority that confirms them, with the leader first.
fn confirmed(me: NodeId, latest: &BTreeMap<NodeId, Answer>) -> Option<(News, Commit, Vec<NodeId>)> {
    latest.iter().find_map(|(&leader, reply)| {
        let Ok(Ok(ProbeReply { news, readable, leads: Some(voters), .. })) = reply else { return None };
        let backs =
            |voter: &NodeId| matches!(latest.get(voter), Some(Ok(Ok(reply))) if reply.news.term <= news.term);
        let mut backers = by_preference(me, voters.iter().copied().filter(backs).collect());
        backers.sort_by_key(|&voter| voter != leader);
        backers.truncate(majority(voters.len()));
        (backers.len() == majority(voters.len())).then_some((*news, *readable, backers))
    })
}

fn unavailable(shared: &Shared, latest: &BTreeMap<NodeId, Answer>) -> Error {
    let outage = assess(shared, latest);
    Error::LogUnanswered(shared.reader.outage.lock().insert(outage).description.clone())
}

fn assess(shared: &Shared, latest: &BTreeMap<NodeId, Answer>) -> Outage {
    let standing = |voter: NodeId| match latest.get(&voter) {
        None => Standing::Missing(None),
        Some(Err(error)) => Standing::Missing(Some(error.to_string())),
        Some(Ok(Err(Surveying { problem }))) => Standing::Restarted { problem: problem.clone() },
        Some(Ok(Ok(reply))) if !reply.is_voting => Standing::Restarted { problem: None },
        Some(Ok(Ok(reply))) => {
            Standing::InTerm { term: reply.news.term, disk_problem: reply.disk_problem.clone() }
        }
    };
    let layout = shared.layouts.current();
    let voters = layout.placement.voters().map(|voter| (voter.id, standing(voter.id))).collect();
    let description = outage::describe(&layout.placement, &voters);
    let hindered = voters.iter().filter(|(_, it)| it.is_hindered()).map(|(&voter, _)| voter).collect();
    Outage { description, hindered }
}
