//! The loop that keeps the placement healthy. It runs on every node, and acts only on the log's leader.
//!
//! The leader asks every member for its status. That is one message for each node in each review, and no
//! other node does anything to be known alive.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use hexad_log::{Outcome, Record};
use hexad_model::{NodeId, Placement};
use tokio::time::{Instant, sleep, timeout};

use super::review::{Observation, Review};
use crate::status::AskStatus;
use crate::{Node, NodeState};

const STATUS_TIMEOUT: Duration = Duration::from_secs(1);
const APPEND_TIMEOUT: Duration = Duration::from_secs(10);

pub(crate) async fn control(node: Arc<Node>) {
    let founders: BTreeSet<NodeId> = node.config().founders.iter().map(|member| member.id).collect();
    // Forgotten when the leadership is, so a new leader gives everybody the full time again.
    let mut silent_since = BTreeMap::new();
    loop {
        sleep(node.settings().review_interval).await;
        if !node.log().status().is_leader {
            silent_since.clear();
            continue;
        }
        let layout = node.log().layout();
        let observations = observe(&node, &layout.placement, &mut silent_since).await;
        let review = Review {
            observations: &observations,
            founders: &founders,
            founding_voters: node.config().founders.iter().filter(|member| member.voter).count(),
            shard_bytes_max: node.settings().shard_bytes_max,
            splits_from: layout.allows_splits().then_some(layout.version),
        };
        let Some(next) = review.next(&layout.placement) else { continue };
        let next = Arc::new(next);
        let record = Record::SetPlacement { layout_version: layout.version, placement: next.clone() };
        match node.log().append(record, Instant::now() + APPEND_TIMEOUT).await {
            Ok(Outcome::Committed { commit, .. }) => announce(commit, &layout.placement, &next),
            outcome => tracing::debug!(?outcome, "the placement was not changed"),
        }
    }
}

async fn observe(
    node: &Node,
    placement: &Placement,
    silent_since: &mut BTreeMap<NodeId, Instant>,
) -> BTreeMap<NodeId, Observation> {
    let calls = placement.members().iter().map(|member| async {
        let answer = timeout(STATUS_TIMEOUT, node.env().net.call(member.id, AskStatus)).await;
        (member.id, answer.ok().and_then(Result::ok))
    });
    let answers = join_all(calls).await;
    let now = Instant::now();
    let before = std::mem::take(silent_since);
    let observe = |(id, status): (NodeId, Option<crate::NodeStatus>)| {
        // A node that cannot reach the log is of no more use than one that is down.
        if let Some(status) = status.filter(|status| status.state != NodeState::Unreachable) {
            return (id, Observation::Answered(status));
        }
        let since = before.get(&id).copied().unwrap_or(now);
        silent_since.insert(id, since);
        (id, if now - since >= node.settings().dead_after { Observation::Dead } else { Observation::Silent })
    };
    answers.into_iter().map(observe).collect()
}

fn announce(commit: hexad_model::Commit, before: &Placement, after: &Placement) {
    for shard in after.shards().iter().filter(|&shard| before.shard(shard.id) != Some(shard)) {
        tracing::info!(commit, shard = %shard.id, replicas = ?shard.replicas, "placed");
    }
    for shard in after.splitting.difference(&before.splitting) {
        tracing::info!(commit, %shard, "splitting");
    }
    for member in before.members() {
        match after.member(member.id) {
            None => tracing::info!(commit, node = member.id, "drained and removed"),
            Some(now) if now.voter != member.voter => {
                tracing::info!(commit, node = member.id, voter = now.voter, "a vote changes hands");
            }
            Some(_) => {}
        }
    }
}
