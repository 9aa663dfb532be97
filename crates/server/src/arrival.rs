//! A commit that was made before a request arrived, by which the log can tell how old the request may be.
//!
//! A request can wait in a socket for as long as its node is paused, and no clock of the node need show that. So the
//! node counts time only while it runs: it notes the newest commit that it knows at short intervals, and gives each
//! request the one from some intervals ago. After a pause, all that has waited is read before those have passed.

use std::collections::VecDeque;

use hexad_model::Commit;
use parking_lot::Mutex;

/// Three seconds of the listener's sweeps.
const NOTES_KEPT: usize = 30;

/// Among a request's extensions.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct SentAfter(pub Commit);

/// The commits that this node has lately known, oldest first.
pub struct KnownCommits(Mutex<VecDeque<Commit>>);

impl KnownCommits {
    pub fn starting_at(commit: Commit) -> Self {
        Self(Mutex::new([commit; NOTES_KEPT].into()))
    }

    pub fn note(&self, commit: Commit) {
        let mut commits = self.0.lock();
        commits.pop_front();
        commits.push_back(commit);
    }

    /// For a request whose head has just been read.
    pub fn sent_after(&self) -> SentAfter {
        SentAfter(self.0.lock()[0])
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn what_is_read_soon_after_a_pause_counts_as_sent_before_it() {
        let known = KnownCommits::starting_at(5);
        for _ in 0..NOTES_KEPT {
            assert_eq!(known.sent_after(), SentAfter(5));
            known.note(900);
        }
        assert_eq!(known.sent_after(), SentAfter(900));
    }
}
