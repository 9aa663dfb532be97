//! A commit that was made before a request arrived, by which the log can tell how old the request may be.
//!
//! A request can wait in a socket for as long as its node is paused, and no clock of the node need show that. So the
//! node counts time only while it runs: it notes the newest commit that it knows at short intervals, and gives each
//! request the one from some intervals ago. After a pause, all that has waited is read before those have passed.
//!
//! A node that is starting may know only a very old commit, which would make the first requests after it is ready look
//! too old. Until then it goes by the newest commit, for as long as its clock shows no pause.

use std::collections::VecDeque;
use std::time::Duration;

use hexad_model::Commit;
use parking_lot::Mutex;
use tokio::time::Instant;

/// Three seconds of the listener's sweeps.
const NOTES_KEPT: usize = 30;
/// A longer gap between two notes is a pause.
const GAP_MAX: Duration = Duration::from_secs(5);

/// Among a request's extensions.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct SentAfter(pub Commit);

/// The commits that this node has lately known.
pub struct KnownCommits(Mutex<Notes>);

struct Notes {
    /// Oldest first.
    commits: VecDeque<Commit>,
    /// When the last was made, until the node has been ready or paused.
    noted_at: Option<Instant>,
}

impl Notes {
    fn is_starting(&self) -> bool {
        self.noted_at.is_some_and(|noted| noted.elapsed() < GAP_MAX)
    }
}

impl KnownCommits {
    /// `is_backlog_new` says that no request can have waited long for the node to start.
    pub fn new(is_backlog_new: bool) -> Self {
        Self(Mutex::new(Notes {
            commits: [0; NOTES_KEPT].into(),
            noted_at: is_backlog_new.then(Instant::now),
        }))
    }

    /// Whether the next note should say if the node is ready.
    pub fn is_starting(&self) -> bool {
        self.0.lock().is_starting()
    }

    /// `commit` is the newest that is known, and was asked for after `is_ready`.
    pub fn note(&self, commit: Commit, is_ready: bool) {
        let mut notes = self.0.lock();
        let is_starting = notes.is_starting();
        if is_starting {
            notes.commits = [commit; NOTES_KEPT].into();
        }
        notes.noted_at = (is_starting && !is_ready).then(Instant::now);
        notes.commits.pop_front();
        notes.commits.push_back(commit);
    }

    /// For a request whose head has just been read, when the `newest` commit is known.
    pub fn sent_after(&self, newest: Commit) -> SentAfter {
        let notes = self.0.lock();
        SentAfter(if notes.is_starting() { newest } else { notes.commits[0] })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn what_is_read_soon_after_a_pause_counts_as_sent_before_it() {
        let known = KnownCommits::new(true);
        known.note(5, true);
        for _ in 0..NOTES_KEPT {
            assert_eq!(known.sent_after(900), SentAfter(5));
            known.note(900, true);
        }
        assert_eq!(known.sent_after(900), SentAfter(900));
    }

    #[tokio::test(start_paused = true)]
    async fn the_first_requests_after_a_start_are_new_unless_it_was_paused() {
        let [running, paused] = [true; 2].map(KnownCommits::new);
        running.note(1, false);
        paused.note(1, false);
        assert_eq!(running.sent_after(900), SentAfter(900));
        running.note(900, true);
        assert_eq!(running.sent_after(901), SentAfter(900));

        tokio::time::advance(GAP_MAX).await;
        paused.note(900, true);
        assert_eq!(paused.sent_after(900), SentAfter(1));
        assert_eq!(KnownCommits::new(false).sent_after(900), SentAfter(0));
    }
}
