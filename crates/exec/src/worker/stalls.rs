//! Waiting for another node, and telling the entry node when that takes too long.
//!
//! The entry node decides whether to start another attempt beside this one, and this one goes on if the node wakes.
//! A wait is given up only if the entry node cannot be told.

use std::sync::Arc;

use hexad_model::{Error, NodeId, Result};
use hexad_runtime::{Message, Task, ThreadPool};
use hexad_scheduler::tuning::{ROUNDS_PER_TIMEOUT, TIMEOUTS_PER_LAG};
use tokio::time::{Instant, sleep};

use super::Worker;
use crate::protocol::{AttemptId, ReportStall, Stall};

/// Hears of an attempt's stalls. It runs on a control thread, and must be quick.
pub(crate) type OnStall = Box<dyn Fn(Stall) + Send + Sync>;

impl Worker {
    /// Calls `node` and no other, and reports a stall of the `attempt` whenever it leaves pings unanswered meanwhile.
    pub(crate) async fn call<M: Message>(
        self: &Arc<Self>,
        attempt: Option<AttemptId>,
        node: NodeId,
        message: M,
    ) -> Result<M::Reply> {
        let call = self.env.net.call(node, message);
        match attempt.filter(|_| node != self.env.node) {
            Some(attempt) => self.watching(attempt, node, call).await,
            None => call.await,
        }
    }

    /// Waits for `step`, which depends on `node`'s connection.
    pub(super) async fn watching<T>(
        self: &Arc<Self>,
        attempt: AttemptId,
        node: NodeId,
        step: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let watch = async {
            // Most steps end before this. The others are watched by a task of its own, because a job would have
            // to queue for a core at every look, and be charged for it.
            sleep(self.peers.timeout() / ROUNDS_PER_TIMEOUT).await;
            self.peers.check(node);
            self.watch_silences(attempt, node).await
        };
        while_watching(step, watch).await
    }

    /// Reports a stall whenever `node` is silent. The task ends only if the entry node cannot be told.
    pub(crate) fn watch_silences(self: &Arc<Self>, attempt: AttemptId, node: NodeId) -> Task<Error> {
        self.env.tasks.in_pool(ThreadPool::Control).spawn(self.clone().report_silences(attempt, node))
    }

    async fn report_silences(self: Arc<Self>, attempt: AttemptId, node: NodeId) -> Error {
        loop {
            let waited = self.peers.falls_silent(node).await;
            self.env.net.send(attempt.entry, ReportStall(attempt, Stall { node, waited }));
            // If the entry node is silent too, it is probably this node that cannot dial out. The report is
            // then lost, but a reply still gets through.
            if attempt.entry != self.env.node
                && waited >= self.peers.timeout() * TIMEOUTS_PER_LAG
                && self.peers.fails_pings(attempt.entry)
            {
                return self.cannot("it cannot reach its peers");
            }
            self.peers.check(attempt.entry);
        }
    }

    /// Waits for something from `node` that should come at once. A ping could not tell whether it will, so the
    /// stall is reported by the clock.
    pub(super) async fn wait_for<T>(
        &self,
        attempt: AttemptId,
        node: NodeId,
        step: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let watch = async {
            let began = Instant::now();
            sleep(self.peers.timeout() * TIMEOUTS_PER_LAG).await;
            loop {
                self.env
                    .net
                    .send(attempt.entry, ReportStall(attempt, Stall { node, waited: began.elapsed() }));
                sleep(self.peers.timeout()).await;
            }
        };
        while_watching(step, watch).await
    }
}

async fn while_watching<T>(
    step: impl Future<Output = Result<T>>,
    watch: impl Future<Output = Error>,
) -> Result<T> {
    tokio::select! {
        biased;
        outcome = step => outcome,
        error = watch => Err(error),
    }
}
