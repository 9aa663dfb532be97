//! The sender's side of a large write's turn. From its first conflict until its request ends, the log's leader hears that
//! it is trying again, and has those wait who write what it reads.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use hexad_log::{LoadId, Record, TURN_MAX, TURNS_KEPT_SINCE};
use hexad_runtime::Task;
use tokio::sync::OwnedSemaphorePermit;
use tokio::time::{Instant, sleep};

use super::session::Session;

const REMINDER_GAP: Duration = Duration::from_millis(500);

/// All attempts of one request share it.
#[derive(Clone)]
pub(crate) struct Turn {
    began: Instant,
    kept: Arc<OnceLock<Kept>>,
}

struct Kept {
    owner: LoadId,
    /// The node's only place for a large write. One that waits for this turn must not get it.
    place: Arc<OwnedSemaphorePermit>,
    _reminders: Task<()>,
}

impl Default for Turn {
    fn default() -> Self {
        Self { began: Instant::now(), kept: Arc::default() }
    }
}

impl Turn {
    /// What the log calls it, once it has been asked for.
    pub fn owner(&self) -> Option<LoadId> {
        self.kept.get().map(|kept| kept.owner)
    }

    pub(super) fn place(&self) -> Option<Arc<OwnedSemaphorePermit>> {
        self.kept.get().map(|kept| kept.place.clone())
    }

    /// The `session` has met a conflict. To hold writers back for an attempt that outlasts a turn would be in vain.
    pub(super) fn keep(&self, session: &Session) {
        let (log, owner, deadline) = (session.node.log().clone(), session.load, session.deadline);
        if self.began.elapsed() >= TURN_MAX || log.layout().format < TURNS_KEPT_SINCE {
            return;
        }
        let remind = async move {
            loop {
                sleep(REMINDER_GAP).await;
                // If this fails, the turn lapses.
                let _ = log.append(Record::KeepTurn(owner), deadline).await;
            }
        };
        let tasks = &session.node.env().tasks;
        self.kept.get_or_init(|| Kept {
            owner,
            place: session.place.clone(),
            _reminders: tasks.spawn(remind),
        });
    }
}
