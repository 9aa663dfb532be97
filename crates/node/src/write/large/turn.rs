//! The sender's side of a large write's turn. From its first conflict until its request ends, the log's leader hears that
//! it is trying again, and has those wait who write what it reads.
//!
//! A client that is limited to graphs keeps no turn, since that would hold up the writers and loads of other graphs.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use hexad_log::{LoadId, Record, TURN_MAX, TURNS_KEPT_SINCE};
use hexad_runtime::Task;
use tokio::sync::{Mutex, MutexGuard, OwnedSemaphorePermit};
use tokio::time::{Instant, sleep};

use super::session::Session;
use crate::WriteRequest;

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
    /// No reminder is sent while this is locked.
    silence: Arc<Mutex<()>>,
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

    /// What the commit of a large write calls it, if that may keep a turn.
    pub(super) fn asked_by(&self, session: &Session, request: &WriteRequest) -> Option<LoadId> {
        let may_keep = !request.is_limited && session.node.log().layout().format >= TURNS_KEPT_SINCE;
        self.owner().or((may_keep && request.reads.is_some()).then_some(session.load))
    }

    /// Lets the turn lapse, unless the guard is soon dropped.
    pub(super) async fn fall_silent(&self) -> Option<MutexGuard<'_, ()>> {
        Some(self.kept.get()?.silence.lock().await)
    }

    pub(super) fn place(&self) -> Option<Arc<OwnedSemaphorePermit>> {
        self.kept.get().map(|kept| kept.place.clone())
    }

    /// The `session` has met a conflict. To hold writers back for an attempt that outlasts a turn would be in vain.
    pub(super) fn keep(&self, session: &Session) {
        let (log, owner, deadline) = (session.node.log().clone(), session.load, session.deadline);
        if self.began.elapsed() >= TURN_MAX {
            return;
        }
        let silence = Arc::new(Mutex::new(()));
        let own_silence = silence.clone();
        let remind = async move {
            loop {
                sleep(REMINDER_GAP).await;
                drop(own_silence.lock().await);
                // If this fails, the turn lapses.
                let _ = log.append(Record::KeepTurn(owner), deadline).await;
            }
        };
        let tasks = &session.node.env().tasks;
        self.kept.get_or_init(|| Kept {
            owner,
            place: session.place.clone(),
            silence,
            _reminders: tasks.spawn(remind),
        });
    }
}
