//! The past, as clients see it. [`Timeline`] says which snapshots are kept, and the stores keep those.
//!
//! - `authors` has each write noted with who made it, and `list` reads those notes. `many_graphs` completes them.
//! - `erased_graphs` and `jwt_rules` keep commits on a limited client's list through a purge, if its rules were known by then.
//! - `changes` compares two snapshots, and `revert` commits the opposite of what one commit changed.
//! - `shards` asks the replicas on behalf of those.

mod authors;
mod changes;
mod erased_graphs;
mod jwt_rules;
mod list;
mod many_graphs;
mod revert;
mod shards;

use std::sync::Arc;
use std::time::Duration;

use hexad_log::{Outcome, ReadPoint, Record, TimelineChange};
use hexad_model::{Commit, CommitNumber, Error, FLOOR_STEPS, Layout, Result, SnapshotName};
use tokio::time::{Instant, sleep};

pub use self::changes::Changes;
pub(crate) use self::jwt_rules::JwtRules;
pub use self::list::{ListedCommit, LogFilter, LogPage, WrittenGraph};
pub use self::revert::RevertRequest;
pub(crate) use self::shards::Readers;
use crate::Node;

const APPEND_TIMEOUT: Duration = Duration::from_secs(10);

impl Node {
    /// What clients call `commit`. The node must have the layout of a [`ReadPoint`] that reaches it.
    pub fn number_of(&self, commit: Commit) -> CommitNumber {
        self.log().layout().timeline.number_of(commit)
    }

    /// The layout that goes with `latest`.
    pub async fn layout_with_history(&self, latest: ReadPoint) -> Result<Arc<Layout>> {
        self.log().layout_at_least(latest.layout_version).await
    }

    /// A past snapshot, with the shards of the `latest` one.
    pub async fn past_point(&self, name: &SnapshotName, latest: ReadPoint) -> Result<ReadPoint> {
        let commit = self.layout_with_history(latest).await?.timeline.snapshot_of(name, latest.commit)?;
        Ok(ReadPoint { commit, ..latest })
    }

    /// Keeps a snapshot, by default the latest, and returns its commit. Only after [`Error::Timeout`] may a failure have done so.
    pub async fn add_tag(
        &self,
        name: String,
        at: Option<&SnapshotName>,
        deadline: Instant,
    ) -> Result<Commit> {
        loop {
            let latest = self.read_commit(deadline).await?;
            let timeline = &self.layout_with_history(latest).await?.timeline;
            let commit = at.map_or(Ok(latest.commit), |at| timeline.snapshot_of(at, latest.commit))?;
            match self.change_timeline(TimelineChange::AddTag { name: name.clone(), commit }, deadline).await
            {
                // With hardly any `history`, the floor may pass the latest commit while this is on its way.
                Err(Error::Gone(_)) if at.is_none() => {}
                outcome => return outcome.map(|()| commit),
            }
        }
    }

    pub async fn delete_tag(&self, name: String, deadline: Instant) -> Result<()> {
        self.change_timeline(TimelineChange::DeleteTag { name }, deadline).await
    }

    pub(crate) async fn change_timeline(&self, change: TimelineChange, deadline: Instant) -> Result<()> {
        match self.log().append(Record::Timeline(change), deadline).await? {
            Outcome::Committed { .. } | Outcome::Repeated { .. } => Ok(()),
            Outcome::Refused(reason) => Err(Error::Invalid(reason)),
            other => Err(Error::Internal(format!("the log answered a tag with {other:?}"))),
        }
    }
}

pub(crate) fn answer_peers(node: &Arc<Node>) {
    authors::answer_peers(node);
    changes::answer_peers(node);
    shards::answer_peers(node);
    crate::write::idle::answer_peers(node);
}

/// Has the floor follow the writes, while this node leads the log. Ages go by the log's time, which never runs fast.
pub(crate) async fn keep_raising_floor(node: Arc<Node>) {
    let (settings, log, mut asked_at) = (node.settings(), node.log(), Instant::now());
    let (setbacks, mut completed) = (node.env().tasks.setbacks(), 0);
    loop {
        sleep(settings.review_interval).await;
        let kept = settings.history;
        let is_due = asked_at.elapsed() >= kept / FLOOR_STEPS;
        // A recovery may raise the floor at any time, so the notes are completed at once.
        if (is_due || log.known_commit() > completed)
            && log.status().is_leader
            && let Ok(ReadPoint { commit: readable, .. }) = log.read_commit().await
            && setbacks
                .note("listing commits' graphs", node.complete_notes(completed, readable).await)
                .is_some()
        {
            completed = readable;
            if !is_due {
                continue;
            }
            asked_at = Instant::now();
            let kept_ms = kept.as_millis().try_into().unwrap_or(u64::MAX);
            // The next turn makes up for a failure.
            let outcome = node
                .change_timeline(TimelineChange::Age { kept_ms, readable }, asked_at + APPEND_TIMEOUT)
                .await;
            // The log refuses if there is nothing to do.
            let outcome =
                outcome.or_else(|error| matches!(error, Error::Invalid(_)).then_some(()).ok_or(error));
            setbacks.note("ageing the history", outcome);
        }
    }
}
