//! Makes one call to a shard, and goes round a node that is late, silent or broken. Exactly one reply counts.
//!
//! A call that [can be repeated](super::request) goes to the attempt's replica, unless that has lately been outrun or is down.
//! A stand-in is asked as well:
//!
//! | when | for how long | paid from the budget |
//! | --- | --- | --- |
//! | the call falls behind its [wave](super::wave), or takes much longer than its kind does | briefly, since the work may just be large | yes, unless it wins |
//! | its node leaves a ping unanswered, or its replica lags | until one of them answers | until the silence is beyond doubt |
//! | its node fails it | | no |
//!
//! If no node is left to ask, the entry node is told of the stall or given the replica's error, as for a call that is pinned.

use std::future::{pending, poll_fn};
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{BoxFuture, select_all};
use hexad_model::{Commit, Error, NodeId, Result, ShardId};
use hexad_runtime::Task;
use hexad_scheduler::tuning::{GUESS_LIFE_MIN, GUESS_LIFE_TIMES, TIMEOUT_MIN, TOLERATED_LOSS_PARTS};
use hexad_scheduler::{CallKind, Doubt, Priority, Timing};
use tokio::time::{Instant, sleep, sleep_until};

use super::request::{RUNS_MAX, Request};
use super::wave::{Wave, falls_behind};
use crate::protocol::{AttemptId, Target};
use crate::worker::Worker;

/// A call is looked at again at growing intervals, up to this.
const LOOK_INTERVAL_MAX: Duration = Duration::from_millis(300);
/// When plans are scrambled, this share of the calls is made twice at once, and each reply is held back for up to so long.
const SCRAMBLED_SHARE: f64 = 0.2;
const SCRAMBLED_DELAY_MAX: Duration = Duration::from_millis(3);

/// Whom a call is meant for.
#[derive(Clone, Copy)]
pub(crate) struct Callee {
    /// The replica that has been chosen.
    pub node: NodeId,
    pub shard: ShardId,
    pub commit: Commit,
    pub priority: Priority,
    /// Whose entry node is to hear of a stall.
    pub attempt: Option<AttemptId>,
}

impl Callee {
    pub fn new(node: NodeId, Target { attempt, shard, commit, priority }: Target) -> Self {
        Self { node, shard, commit, priority, attempt: Some(attempt) }
    }
}

impl Worker {
    /// Whether another node might be asked. This node's own replica is as quick as any, once it has the commit.
    pub(crate) fn may_repeat<M: Request>(&self, callee: &Callee, message: &M) -> bool {
        let is_at_hand = callee.node == self.env.node && self.host.has_applied(callee.shard, callee.commit);
        (!is_at_hand || self.budget.limits.scramble_plans)
            && message.can_repeat()
            && M::REPEATS_SINCE <= self.env.net.format().get()
    }

    /// Calls the `callee`, or whichever stand-in answers first. The node that did comes with the reply.
    pub(crate) async fn ask<M: Request>(
        self: &Arc<Self>,
        callee: Callee,
        message: M,
        wave: Option<&Arc<Wave>>,
    ) -> Result<(NodeId, M::Reply)> {
        let node = callee.node;
        if !self.may_repeat(&callee, &message) {
            return Ok((node, self.call(callee.attempt, node, message).await?));
        }
        let (kind, began) = (CallKind::of::<M>(callee.priority), Instant::now());
        let (timing, is_shunned) = self.peers.begin_call(kind, node);
        let race = |message| Race::new(self.clone(), callee, message, timing, wave.cloned());
        // A race is a task of its own, because a job would have to queue for a core at every look, and be charged for it.
        let tasks = &self.env.tasks;
        if self.budget.limits.scramble_plans && self.env.random.chance(SCRAMBLED_SHARE) {
            return tasks.spawn(race(message).doubled()).await;
        }
        if is_shunned {
            return tasks.spawn(race(message).elsewhere()).await;
        }
        let (mut call, look_at) = (self.begin_run(node, message.clone()), began + timing.first_look);
        let outcome = tokio::select! {
            biased;
            outcome = &mut call => Some(outcome),
            () = sleep_until(look_at) => None,
            () = falls_behind(wave.map(Arc::as_ref), began) => None,
        };
        match outcome {
            Some(Ok(reply)) => {
                self.peers.end_call(kind, Some(node), began.elapsed());
                return Ok((node, reply));
            }
            Some(Err(error)) => call = std::future::ready(Err(error)).boxed(),
            None => {}
        }
        let runs = vec![Run { node, began, call, doubt: None, is_brief: false }];
        tasks.spawn(Race { runs, tried: vec![node], began, look_at, ..race(message) }.finish()).await
    }

    fn begin_run<M: Request>(&self, node: NodeId, message: M) -> BoxFuture<'static, Result<M::Reply>> {
        let net = self.env.net.clone();
        Box::pin(async move { net.call(node, message).await })
    }
}

/// A call that did not simply get its reply.
struct Race<M: Request> {
    worker: Arc<Worker>,
    callee: Callee,
    message: M,
    timing: Timing,
    wave: Option<Arc<Wave>>,
    is_behind: bool,
    began: Instant,
    look_at: Instant,
    /// The oldest is first.
    runs: Vec<Run<M::Reply>>,
    /// Those that have been asked, and may not be again.
    tried: Vec<NodeId>,
    /// The runs that have been given up while their nodes were well.
    withdrawn: u32,
    /// The callee's comes first.
    failures: Vec<(NodeId, Error)>,
    has_guessed: bool,
    has_overslept: bool,
    stall_reporters: Vec<(NodeId, Task<Error>)>,
}

struct Run<T> {
    node: NodeId,
    began: Instant,
    call: BoxFuture<'static, Result<T>>,
    /// Why it was made beside another.
    doubt: Option<Doubt>,
    /// Whether it is given up unless it wins soon.
    is_brief: bool,
}

impl<M: Request> Race<M> {
    fn new(worker: Arc<Worker>, callee: Callee, message: M, timing: Timing, wave: Option<Arc<Wave>>) -> Self {
        let began = Instant::now();
        Self {
            worker,
            callee,
            has_guessed: message.is_passed_on() || callee.priority.is_long(),
            message,
            timing,
            wave,
            is_behind: false,
            began,
            look_at: began + timing.first_look,
            runs: Vec::new(),
            tried: Vec::new(),
            withdrawn: 0,
            failures: Vec::new(),
            has_overslept: false,
            stall_reporters: Vec::new(),
        }
    }

    /// Begins with a stand-in, if one is well and at hand.
    async fn elsewhere(mut self) -> Result<(NodeId, M::Reply)> {
        let peers = &self.worker.peers;
        let is_ready = |&node: &NodeId| match peers.is_down(self.callee.node) {
            true => !peers.is_down(node) && (self.is_connected(node) || peers.detour_time().is_zero()),
            false => self.is_idle(node) && self.is_connected(node),
        };
        let node = self.candidate().filter(is_ready).unwrap_or(self.callee.node);
        self.start(node, None);
        self.finish().await
    }

    /// For tests: two nodes do the work, and either may be the one to count.
    async fn doubled(mut self) -> Result<(NodeId, M::Reply)> {
        self.start(self.callee.node, None);
        self.candidate().inspect(|&node| self.start(node, None));
        for run in &mut self.runs {
            let delay = self.worker.env.random.duration(Duration::ZERO, SCRAMBLED_DELAY_MAX);
            let call = std::mem::replace(&mut run.call, pending().boxed());
            run.call = call.then(move |outcome| sleep(delay).map(|()| outcome)).boxed();
        }
        self.finish().await
    }

    async fn finish(mut self) -> Result<(NodeId, M::Reply)> {
        loop {
            let (runs, reporters) = (&mut self.runs, &mut self.stall_reporters);
            let next_end = poll_fn(|waker| {
                let ended = |(index, run): (usize, &mut Run<M::Reply>)| match run.call.poll_unpin(waker) {
                    Poll::Ready(outcome) => Some((index, outcome)),
                    Poll::Pending => None,
                };
                runs.iter_mut().enumerate().find_map(ended).map_or(Poll::Pending, Poll::Ready)
            });
            let is_reporting = !reporters.is_empty();
            let unreported = async { select_all(reporters.iter_mut().map(|(_, task)| task)).await.0 };
            let ended = tokio::select! {
                biased;
                ended = next_end => Some(ended),
                error = unreported, if is_reporting => return Err(error),
                () = falls_behind(self.wave.as_deref(), self.began), if !self.is_behind => {
                    self.is_behind = true;
                    // Work that is not done twice on a guess is still moved if its node is silent.
                    if !self.has_guessed {
                        self.guess();
                        continue;
                    }
                    None
                }
                () = sleep_until(self.look_at) => None,
            };
            match ended {
                Some((index, Ok(reply))) => return Ok((self.settle(index), reply)),
                Some((index, Err(error))) => self.fail(index, error)?,
                None => self.look()?,
            }
        }
    }

    fn is_connected(&self, node: NodeId) -> bool {
        node == self.worker.env.node || self.worker.env.net.reaches_at_once(node)
    }

    /// Whether work may be moved to `node` on a guess.
    fn is_idle(&self, node: NodeId) -> bool {
        !self.worker.peers.is_shunned(node) && !self.worker.peers.is_busy(node, self.callee.priority)
    }

    /// The best node that has not been asked.
    fn candidate(&self) -> Option<NodeId> {
        let Worker { env, peers, host, .. } = &*self.worker;
        let layout = host.layout(0).now_or_never()?.ok()?;
        let mut nodes = self.message.stand_ins(&layout.placement, self.callee.shard);
        nodes.push(self.callee.node);
        nodes
            .retain(|node| !self.tried.contains(node) && self.tried.len() as u32 + self.withdrawn < RUNS_MAX);
        let zone = layout.placement.zone_of(env.node);
        nodes.into_iter().min_by_key(|&node| {
            // Callers differ in their second choice, so that a failed replica's load is shared.
            let lot = (node ^ env.node.rotate_left(16)).wrapping_mul(0x9E37_79B9);
            let is_far = layout.placement.zone_of(node) != zone;
            (peers.is_down(node), !self.is_idle(node), !self.is_connected(node), is_far, lot)
        })
    }

    fn start(&mut self, node: NodeId, doubt: Option<Doubt>) {
        let (mut message, run) = (self.message.clone(), self.tried.len() as u32 + self.withdrawn);
        message.hand_to(node, run);
        if run > 0 {
            self.worker.peers.count_repeated_call();
        }
        self.tried.push(node);
        let call = self.worker.begin_run(node, message);
        self.runs.push(Run {
            node,
            began: Instant::now(),
            call,
            doubt,
            is_brief: doubt == Some(Doubt::Late),
        });
    }

    /// Learns from the run that has won, and gives its node. A failure is held against a node only if another could do the work.
    fn settle(mut self, index: usize) -> NodeId {
        let (peers, winner) = (&self.worker.peers, self.runs.remove(index));
        let (kind, took) = (CallKind::of::<M>(self.callee.priority), winner.began.elapsed());
        peers.end_call(kind, None, took);
        let has_failed = |(node, error): &&(NodeId, Error)| is_failure_of(*node, error);
        self.failures.iter().filter(has_failed).for_each(|(node, _)| peers.blame(*node));
        let mut outrun = self.runs.iter().filter(|run| run.began.elapsed() > took * 3 / 2).peekable();
        if winner.doubt.is_some() && outrun.peek().is_some() {
            winner.doubt.filter(|&doubt| doubt != Doubt::Certain).inspect(|_| peers.refund_hedge());
            // To fall behind a quick wave once is no fault, unless the node is still silent.
            outrun.for_each(|run| match run.began.elapsed() >= self.timing.patience {
                true => peers.note_outrun(run.node),
                false => peers.doubt(run.node),
            });
        }
        winner.node
    }

    /// Goes on with another node, unless the error is the callee's word on the call itself, or none is left.
    fn fail(&mut self, index: usize, error: Error) -> Result<()> {
        let node = self.runs.remove(index).node;
        self.stall_reporters.retain(|(other, _)| *other != node);
        if node == self.callee.node && !is_failure_of(node, &error) {
            return Err(error);
        }
        self.failures.insert(if node == self.callee.node { 0 } else { self.failures.len() }, (node, error));
        self.runs.iter_mut().take(1).for_each(|run| run.is_brief = false);
        if self.runs.is_empty() {
            let node = self.candidate().ok_or_else(|| self.failures[0].1.clone())?;
            self.start(node, None);
        }
        Ok(())
    }

    fn look(&mut self) -> Result<()> {
        let (peers, timing, now) = (self.worker.peers.clone(), self.timing, Instant::now());
        // This node may be the one that has not run. Then its replies are yet to be read.
        self.has_overslept = !self.has_overslept && now > self.look_at + timing.silence;
        if self.has_overslept {
            self.look_at = now + timing.silence / 4;
            return Ok(());
        }
        // The longer a run has taken, the more it costs to do its work again.
        let tolerated = |began: Instant| ((now - began) / TOLERATED_LOSS_PARTS).max(timing.silence);
        let silences: Vec<_> =
            self.runs.iter().map(|run| peers.probe(run.node, run.began, tolerated(run.began))).collect();
        let is_silent = |(run, silence): (&Run<M::Reply>, &Duration)| *silence >= tolerated(run.began);
        let guess_life = (self.timing.patience * GUESS_LIFE_TIMES).max(GUESS_LIFE_MIN);
        if self.runs.iter().zip(&silences).all(is_silent) {
            self.leave_silent(silences.iter().all(|&silence| silence >= peers.timeout()))?;
        } else if let [first, guess] = &self.runs[..]
            && guess.is_brief
            && now >= guess.began + guess_life
            && !is_silent((first, &silences[0]))
        {
            let node = guess.node;
            self.runs.pop();
            self.tried.retain(|&other| other != node);
            self.withdrawn += 1;
        } else if self.is_behind
            || now >= self.began + timing.patience && !self.wave.as_deref().is_some_and(Wave::is_mostly_out)
        {
            self.guess();
        }
        let newest = self.runs.last().map_or(now, |run| run.began);
        let interval_max =
            if silences.iter().any(|it| *it >= timing.silence) { TIMEOUT_MIN } else { LOOK_INTERVAL_MAX };
        self.look_at = now + tolerated(newest).min(interval_max);
        Ok(())
    }

    /// Asks one stand-in for a call that is late.
    fn guess(&mut self) {
        // If this node has queues, so have the others, whatever it has heard of them.
        if !self.has_guessed && self.runs.len() == 1 && self.is_idle(self.worker.env.node) {
            let node = self.candidate().filter(|&node| self.is_idle(node));
            self.has_guessed = node.is_some_and(|node| self.try_start(node, Doubt::Late));
        }
    }

    /// All that have been asked are silent.
    fn leave_silent(&mut self, is_certain: bool) -> Result<()> {
        let peers = &self.worker.peers;
        self.runs.iter_mut().for_each(|run| run.is_brief = false);
        match self.candidate() {
            // While connections are slow to open, a node that is only late is the quicker way.
            Some(node) if is_certain && (self.is_connected(node) || peers.detour_time().is_zero()) => {
                self.start(node, Some(Doubt::Certain));
                return Ok(());
            }
            Some(node) if !is_certain => {
                self.try_start(node, Doubt::Silent);
                return Ok(());
            }
            _ if !is_certain => return Ok(()),
            _ => {}
        }
        if let Some((_, error)) = self.failures.first().filter(|(node, _)| *node == self.callee.node) {
            return Err(error.clone());
        }
        let Some(attempt) = self.callee.attempt else { return Ok(()) };
        for run in &self.runs {
            if self.stall_reporters.iter().all(|(node, _)| *node != run.node) {
                self.stall_reporters.push((run.node, self.worker.watch_silences(attempt, run.node)));
            }
        }
        Ok(())
    }

    fn try_start(&mut self, node: NodeId, doubt: Doubt) -> bool {
        let is_paid = self.worker.peers.pay_for_hedge(doubt, self.is_connected(node));
        if is_paid {
            self.start(node, Some(doubt));
        }
        is_paid
    }
}

/// Whether another node might not have given this `error`.
fn is_failure_of(node: NodeId, error: &Error) -> bool {
    matches!(error, Error::Unreachable { node: failed, .. } if *failed == node)
}
