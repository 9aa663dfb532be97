//! Telling a reader why a replica lacks the commit that it asked for.
//!
//! A replica on a node with too much work is *merely behind*, which a client is told as overload. One that is cut off
//! from the log, or whose disk is sick, is out of service. For the first seconds pings show neither, so the replica
//! says which it is in its refusal. Its evidence is whether the node applied any commits while the reader waited.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use hexad_model::{Cause, Commit, Error};

use super::{CURRENT_WAIT_MAX, Replica, Shared};

/// Counts the ticks with new commits that the node's replicas have begun to apply, and those that they are done with.
#[derive(Default)]
pub(super) struct Ticks {
    begun: AtomicU64,
    ended: AtomicU64,
}

/// A tick counts as ended when this is dropped.
pub(super) struct Applying<'a>(&'a Ticks);

impl Ticks {
    pub fn begin(&self) -> Applying<'_> {
        self.begun.fetch_add(1, Relaxed);
        Applying(self)
    }

    pub fn ended(&self) -> u64 {
        self.ended.load(Relaxed)
    }

    /// Whether a tick has been under way at any time since [`Ticks::ended`] gave `ended`.
    fn any_since(&self, ended: u64) -> bool {
        self.begun.load(Relaxed) > ended
    }
}

impl Drop for Applying<'_> {
    fn drop(&mut self) {
        self.0.ended.fetch_add(1, Relaxed);
    }
}

impl Shared {
    /// Why a reader cannot have the snapshot `at` from the store that is in service. It began to wait when
    /// `ticks_before` ticks had ended.
    pub(super) fn why_not_at(&self, replica: &Replica, at: Commit, ticks_before: u64) -> Error {
        let cannot = |reason: String| self.cannot_serve(replica.shard, reason);
        if let Some(first) = replica.missing_everywhere() {
            return cannot(format!(
                "it lacks the commits from {first} to {at}, which the commit log cannot give it and no other node has \
                 lent. If no node that holds them can be started they are gone, and `hexad recover --roll-back` goes \
                 on without them"
            ));
        }
        let disk = &self.env.disk;
        // A disk that blocks counts as sick only later, and until then a tick that waits for it looks like work.
        if replica.problem().is_some() || disk.sickness().is_some() || disk.longest_wait() >= CURRENT_WAIT_MAX
        {
            cannot(format!("it lacks commit {at}, and its disk fails or stalls"))
        } else if !replica.has_been_current() {
            cannot(format!("it is catching up, and has not reached commit {at}"))
        } else if !self.log.status().is_in_touch || !self.ticks.any_since(ticks_before) {
            cannot(format!("the commit log has not brought it commit {at}"))
        } else {
            let cause = Cause::Behind { shard: replica.shard, commit: at };
            Error::Unreachable { node: self.env.node, cause }
        }
    }
}
