//! Stopping on purpose.
//!
//! Any node may crash at any moment, so none of this is needed for a right answer. It only spares the others
//! an election and a few retries, and leaves the folder knowing of the last second's commits.

use std::time::Duration;

use tokio::time::{sleep, timeout};

use crate::Node;
use crate::membership::shown_commit::Shown;

const WAIT_MAX: Duration = Duration::from_secs(2);
const POLL_INTERVAL: Duration = Duration::from_millis(20);

impl Node {
    /// Passes on the lead of the commit log, and waits a little for a moment when no query has work here.
    /// Queries that are caught all the same start again on other replicas.
    pub async fn hand_over(&self) {
        self.log().resign();
        let has_successor = self.log().layout().placement.voters().count() > 1;
        let is_leading = || has_successor && self.log().status().leader == Some(self.env().node);
        let settled = async {
            while is_leading() || self.tasks_running() > 0 {
                sleep(POLL_INTERVAL).await;
            }
        };
        let _ = timeout(WAIT_MAX, settled).await;
        self.note_last_commit().await;
    }

    /// Syncs the name of the last commit that this node has seen, unless the disk fails or is slow to do so.
    pub async fn note_last_commit(&self) {
        self.last_commit.sync_at_once().await;
        self.note_shown_commits().await;
    }

    /// Call it before an answer leaves. The node then remembers every commit which that can show, even after a crash.
    pub async fn note_shown_commits(&self) {
        self.note_appends_and(self.env().net.forks().with_history(Shown::end_of)).await;
    }

    /// The same for an answer that can show only the snapshots that were confirmed to this node, and its appends.
    pub async fn note_snapshots_and_appends(&self) {
        let snapshot = self.log().last_snapshot();
        self.note_appends_and(self.env().net.forks().with_history(|it| Shown::at(snapshot, it))).await;
    }

    /// Call it when the request for such an answer arrives, so that the disk has done its part by then.
    pub fn expect_to_show_commits(&self) {
        self.last_commit.shown.note_ahead();
    }

    async fn note_appends_and(&self, read: Shown) {
        let (commit, term) = self.log().commit_of_appends();
        self.last_commit.shown.note(read.max(Shown { commit, term })).await;
    }
}
