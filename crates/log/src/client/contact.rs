//! Whether a node is in touch with a working log, which it must be to call itself ready.
//!
//! A process that was frozen wakes to replies that waited in its sockets, and its own voter still believes that it
//! hears a leader. All of that looks like fresh news, although the cluster may have gone on without the node. So a
//! node watches for gaps in its own running. After one, only a quorum that it asked after waking puts it back in touch.

use std::time::Duration;

use tokio::time::Instant;

/// A node that has had no sign of a working log for this long is out of touch.
const IN_TOUCH_FOR: Duration = Duration::from_secs(8);
/// How often [`Contact::note_running`] must be called.
pub(super) const TICK_INTERVAL: Duration = Duration::from_millis(500);
/// A node that has not run for this long counts as having been frozen.
const FROZEN_AFTER: Duration = Duration::from_secs(2);

pub(super) struct Contact {
    /// When the process was last seen to run.
    running_at: Instant,
    /// When it woke from a freeze, until a quorum has answered a question put since then.
    woke_at: Option<Instant>,
    in_touch_at: Option<Instant>,
    fed_at: Option<Instant>,
}

impl Contact {
    pub fn new() -> Self {
        Self { running_at: Instant::now(), woke_at: None, in_touch_at: None, fed_at: None }
    }

    pub fn is_in_touch(&self) -> bool {
        // After a freeze, this may be asked before anything else has run and noticed the gap.
        self.running_at.elapsed() < FROZEN_AFTER
            && self.in_touch_at.is_some_and(|at| at.elapsed() < IN_TOUCH_FOR)
    }

    /// When a feed last showed that the log works. A freeze clears it.
    pub fn fed_at(&mut self) -> Option<Instant> {
        self.note_running();
        self.fed_at
    }

    /// Notes that the process runs, and forgets all earlier contact if it has been frozen.
    pub fn note_running(&mut self) {
        let now = Instant::now();
        if now - self.running_at >= FROZEN_AFTER {
            (self.woke_at, self.in_touch_at, self.fed_at) = (Some(now), None, None);
        }
        self.running_at = now;
    }

    /// Notes that a quorum has confirmed a leader, in a round that began at `asked_at`.
    pub fn note_confirmed(&mut self, asked_at: Instant) {
        self.note_running();
        if self.woke_at.is_none_or(|woke_at| woke_at <= asked_at) {
            (self.woke_at, self.in_touch_at) = (None, Some(self.running_at));
        }
    }

    /// Notes that a feed's source says that it keeps up with a leader.
    pub fn note_fed(&mut self) {
        self.note_running();
        // Even a new question proves nothing after a freeze, since the source may have been frozen too.
        if self.woke_at.is_none() {
            (self.fed_at, self.in_touch_at) = (Some(self.running_at), Some(self.running_at));
        }
    }
}
