//! Waiting for another node, and telling the entry node when that takes too long.
//!
//! No wait here is ever given up on a suspicion. The entry node decides whether to start another attempt beside
//! this one, and this one goes on if the node wakes.

use std::convert::Infallible;

use hexad_model::{NodeId, Result};
use hexad_runtime::Message;
use hexad_scheduler::tuning::TIMEOUTS_PER_LAG;
use tokio::time::{Instant, sleep};

use super::Engine;
use crate::protocol::{AttemptId, ReportStall, Stall};

/// Hears of an attempt's stalls. It runs on a control thread, and must be quick.
pub(crate) type OnStall = Box<dyn Fn(Stall) + Send + Sync>;

impl Engine {
    /// Calls `node`, and reports a stall whenever it leaves pings unanswered meanwhile.
    pub(super) async fn call<M: Message>(
        &self,
        attempt: AttemptId,
        node: NodeId,
        message: M,
    ) -> Result<M::Reply> {
        if node == self.env.node {
            return self.env.net.call(node, message).await;
        }
        self.watching(attempt, node, self.env.net.call(node, message)).await
    }

    /// Waits for `step`, which depends on `node`'s connection.
    pub(super) async fn watching<T>(
        &self,
        attempt: AttemptId,
        node: NodeId,
        step: impl Future<Output = T>,
    ) -> T {
        let watch = async {
            loop {
                let waited = self.peers.falls_silent(node).await;
                self.env.net.send(attempt.entry, ReportStall(attempt, Stall { node, waited }));
            }
        };
        while_watching(step, watch).await
    }

    /// Waits for something from `node` that should come at once. A ping could not tell whether it will, so the
    /// stall is reported by the clock.
    pub(super) async fn wait_for<T>(
        &self,
        attempt: AttemptId,
        node: NodeId,
        step: impl Future<Output = T>,
    ) -> T {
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

async fn while_watching<T>(step: impl Future<Output = T>, watch: impl Future<Output = Infallible>) -> T {
    tokio::select! {
        biased;
        output = step => output,
        never = watch => match never {},
    }
}
