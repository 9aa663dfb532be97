//! The attempts that a node knows of, and how it learns that they have ended.

use std::collections::VecDeque;
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::future::join_all;
use hexad_model::{NodeId, Result};
use rustc_hash::FxHashMap;
use tokio::time::{Instant, sleep, timeout};

use super::{AttemptState, OnStall, SharedOverlay, Worker};
use crate::budget::{Budget, Share};
use crate::protocol::{AttemptId, Finish, Free, IsRunning, STATE_EPOCH_BITS};

/// Attempts that ended well have little left to free, so their ends are announced in batches.
const FINISH_DELAY: Duration = Duration::from_millis(20);
const SWEEP_INTERVAL: Duration = Duration::from_secs(1);
/// After this long without a word from the entry node, its attempt is dropped.
const ENTRY_SILENCE: Duration = Duration::from_secs(3);
const ABANDONED_REMEMBERED: usize = 256;

#[derive(Default)]
pub(super) struct Attempts {
    states: FxHashMap<AttemptId, Arc<AttemptState>>,
    abandoned: VecDeque<AttemptId>,
    /// Those that this node coordinates.
    pub running: FxHashMap<AttemptId, OnStall>,
    unannounced: FxHashMap<NodeId, Vec<(AttemptId, Vec<NodeId>)>>,
    /// Each attempt's share, which its tasks have before it has a state. All attempts that read one overlay have one.
    shares: FxHashMap<AttemptId, Weak<Share>>,
}

impl Attempts {
    pub fn share(&mut self, id: AttemptId, budget: &Arc<Budget>) -> Arc<Share> {
        let known = self.shares.entry(id.of_overlay()).or_default();
        let share = known.upgrade().unwrap_or_else(|| budget.share());
        *known = Arc::downgrade(&share);
        share
    }
}

impl Worker {
    pub(crate) fn state(&self, id: AttemptId) -> Result<Arc<AttemptState>> {
        let mut attempts = self.attempts.lock();
        if let Some(state) = attempts.states.get(&id) {
            return Ok(state.clone());
        }
        if attempts.abandoned.contains(&id) {
            return Err(self.cannot("the attempt was abandoned"));
        }
        let state = Arc::new(AttemptState::new(
            self.process_epoch | (self.env.random.u64() & STATE_EPOCH_BITS).max(1),
            attempts.share(id, &self.budget),
        ));
        attempts.states.insert(id, state.clone());
        Ok(state)
    }

    pub(crate) fn free(self: &Arc<Self>, Free { attempt, parts }: &Free) {
        let _tidy = Tidy { worker: self.clone(), attempt: *attempt };
        let state = self.attempts.lock().states.get(attempt).cloned();
        if let Some(state) = state {
            parts.iter().for_each(|&part| state.free(part));
        }
    }

    pub(crate) fn begin(&self, overlay: Option<&SharedOverlay>, on_stall: OnStall) -> AttemptId {
        let overlay = overlay.map(|overlay| overlay.id.nonce);
        let id = AttemptId { entry: self.env.node, nonce: self.env.random.u64(), overlay };
        self.attempts.lock().running.insert(id, on_stall);
        id
    }

    /// Ends an attempt here and on some heads, each of which tells the nodes that are listed with it.
    pub(crate) fn end(
        self: &Arc<Self>,
        id: AttemptId,
        heads: impl Iterator<Item = (NodeId, Vec<NodeId>)>,
        abandoned: bool,
    ) {
        self.forget(id, abandoned);
        let heads = heads.filter_map(|(head, mut others)| {
            others.retain(|&node| node != head && node != self.env.node);
            (head != self.env.node || !others.is_empty()).then_some((head, (id, others)))
        });
        if abandoned {
            return heads
                .for_each(|(head, end)| self.env.net.send(head, Finish { attempts: vec![end], abandoned }));
        }
        let unannounced = &mut self.attempts.lock().unannounced;
        let was_empty = unannounced.is_empty();
        heads.for_each(|(head, end)| unannounced.entry(head).or_default().push(end));
        if was_empty && !unannounced.is_empty() {
            self.env.tasks.spawn_essential(self.clone().announce_ends()).detach();
        }
    }

    async fn announce_ends(self: Arc<Self>) {
        sleep(FINISH_DELAY).await;
        let unannounced = std::mem::take(&mut self.attempts.lock().unannounced);
        for (node, attempts) in unannounced {
            self.env.net.send(node, Finish { attempts, abandoned: false });
        }
    }

    pub(super) fn forget(&self, id: AttemptId, abandoned: bool) {
        let mut attempts = self.attempts.lock();
        attempts.running.remove(&id);
        let state = attempts.states.remove(&id);
        if abandoned {
            attempts.abandoned.truncate(ABANDONED_REMEMBERED - 1);
            attempts.abandoned.push_front(id);
        }
        drop(attempts);
        state.inspect(|state| state.close());
    }

    /// Frees what is left when an entry node dies, or its [`Finish`] is lost.
    pub(super) async fn sweep(self: Arc<Self>) {
        loop {
            let cutoff = Instant::now();
            sleep(SWEEP_INTERVAL).await;
            let old: Vec<AttemptId> = {
                let Attempts { states, shares, .. } = &mut *self.attempts.lock();
                shares.retain(|_, share| share.strong_count() > 0);
                states.iter().filter(|(_, state)| state.started_at <= cutoff).map(|(id, _)| *id).collect()
            };
            let check = async |id: AttemptId| {
                if timeout(ENTRY_SILENCE, self.env.net.call(id.entry, IsRunning(id))).await != Ok(Ok(true)) {
                    self.forget(id, true);
                }
            };
            join_all(old.into_iter().map(check)).await;
        }
    }
}

/// Most tasks leave nothing behind. Their nodes forget the attempt as they end, and need no word of its end.
pub(super) struct Tidy {
    pub worker: Arc<Worker>,
    pub attempt: AttemptId,
}

impl Drop for Tidy {
    fn drop(&mut self) {
        let states = &mut self.worker.attempts.lock().states;
        if states.get(&self.attempt).is_some_and(|state| Arc::strong_count(state) == 1 && state.is_spent()) {
            states.remove(&self.attempt);
        }
    }
}
