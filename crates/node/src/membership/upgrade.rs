//! Putting a cluster in a later [`Format`], which `hexad cluster upgrade` asks for.
//!
//! Any node takes the request, asks every member which formats it knows, and commits the newest if they all know it. A
//! member may go back to its earlier build between its answer and the commit. That loses nothing: it stops as soon as it
//! hears of the format, as any node does that is too old, and goes on when it is started with the later build.
//!
//! A cluster that comes from format 12 has no build to go back to, so it upgrades itself.

use std::convert::Infallible;
use std::future::{pending, ready};
use std::time::Duration;

use futures::future::join_all;
use hexad_log::{Outcome, Record};
use hexad_model::{Error, Format, Layout, NodeId, Result};
use hexad_runtime::{Message, TrafficClass};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout};

use super::Bootstrap;
use super::supervision::LOG_TIMEOUT;
use crate::Node;
use crate::node::confirmed_layout;

const ANSWER_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Clone, Serialize, Deserialize)]
struct AskNewestFormat;

impl Message for AskNewestFormat {
    const NAME: &'static str = "node.newest-format";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Control;
    type Reply = Format;
}

/// As [`AskNewestFormat`], but a node whose folder is not from format 12 answers `None`. A build of format 13 answers
/// with an error, which says the same.
#[derive(Clone, Serialize, Deserialize)]
struct AskFormatAfter12;

impl Message for AskFormatAfter12 {
    const NAME: &'static str = "node.format-after-12";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Control;
    type Reply = Option<Format>;
}

/// The cluster's format before and after a request to upgrade it. They are the same if there was nothing to do.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Upgrade {
    pub from: Format,
    pub to: Format,
}

pub(super) fn answer_peers(node: &Node) {
    node.env().net.handle(|_, AskNewestFormat| ready(Ok(Format::NEWEST)));
    let after_12 = node.identity().is_from_format_12.then_some(Format::NEWEST);
    node.env().net.handle(move |_, AskFormatAfter12| ready(Ok(after_12)));
}

impl Node {
    /// Puts the cluster in the newest format that its members know. It fails with [`Error::Unavailable`] if one does
    /// not answer, and with [`Error::Conflict`] if they know different ones. Trying again is always safe.
    pub async fn upgrade(&self, deadline: Instant) -> Result<Upgrade> {
        let layout = self.log().layout_at_least(self.log().read_commit().await?.layout_version).await?;
        let (members, answers) = self.ask_members(&layout, AskNewestFormat).await;
        let upgrade =
            Upgrade { from: layout.format, to: agreed_format(&members, &answers)?.max(layout.format) };
        if upgrade.to == upgrade.from {
            return Ok(upgrade);
        }
        let mut keyless = self.would_be_shut_out(members.iter().copied()).await;
        if !keyless.is_empty() {
            self.share_peer_key(&layout).await;
            // All of them, since this node's own key may have changed.
            keyless = self.would_be_shut_out(members.iter().copied()).await;
        }
        if !keyless.is_empty() {
            return Err(Error::Conflict(format!(
                "nodes {keyless:?} and node {} could not be given the same peers.key, which a cluster with tokens and no \
                 certificates needs. Copy one machine's file to the others, restart them, and run this again. If a node has no \
                 such file, it could not write it, and the warning at its start says how to make one",
                self.env().node
            )));
        }
        match self.log().append(Record::Upgrade { format: upgrade.to, known_by: members }, deadline).await? {
            Outcome::Committed { .. } | Outcome::Repeated { .. } => Ok(upgrade),
            Outcome::Refused(reason) => Err(Error::Conflict(format!("{reason}; run this again"))),
            other => Err(Error::Internal(format!("the log answered an upgrade with {other:?}"))),
        }
    }

    /// Those of `nodes` that cannot prove that they belong, though they would have to after an upgrade.
    pub(super) async fn would_be_shut_out(&self, nodes: impl IntoIterator<Item = NodeId>) -> Vec<NodeId> {
        let check = async |node| (!self.env().net.would_admit(node).await).then_some(node);
        join_all(nodes.into_iter().map(check)).await.into_iter().flatten().collect()
    }

    /// The members, and the answer of each that gives one in time.
    async fn ask_members<M: Message + Clone + Sync>(
        &self,
        layout: &Layout,
        question: M,
    ) -> (Vec<NodeId>, Vec<Option<M::Reply>>) {
        let members = Vec::from_iter(layout.placement.members().iter().map(|member| member.id));
        let ask = async |&node: &NodeId| {
            timeout(ANSWER_TIMEOUT, self.env().net.call(node, question.clone())).await.ok()?.ok()
        };
        let answers = join_all(members.iter().map(ask)).await;
        (members, answers)
    }
}

/// The format that each of the `members` has given as its answer.
fn agreed_format(members: &[NodeId], answers: &[Option<Format>]) -> Result<Format> {
    let below = |format: Format| {
        Vec::from_iter(
            members.iter().zip(answers).filter(|(_, it)| **it < Some(format)).map(|(node, _)| node),
        )
    };
    let silent = below(Format::FIRST);
    if !silent.is_empty() {
        return Err(Error::Unavailable(format!(
            "nodes {silent:?} do not answer, and an upgrade takes every member. Start them with the new version of \
             hexad, or retire them, and run this again"
        )));
    }
    let newest = answers.iter().flatten().copied().max().expect("a cluster has a member");
    let behind = below(newest);
    if !behind.is_empty() {
        return Err(Error::Conflict(format!(
            "nodes {behind:?} run a version of hexad that does not know format {newest}. Start them with the version \
             that the others run, and run this again"
        )));
    }
    Ok(newest)
}

impl Bootstrap {
    /// Commits the newest format once most members have come from format 12. One old disk that turns up in the middle of
    /// a rolling upgrade must not end that. The others need not answer: their old build cannot come back in any case.
    pub(super) async fn upgrade_from_format_12(&self, node: &Node) -> Infallible {
        while node.identity().is_from_format_12 {
            let (_, layout) = confirmed_layout(node.log()).await;
            if layout.format > Format::FIRST {
                break;
            }
            let (members, answers) = node.ask_members(&layout, AskFormatAfter12).await;
            let twice = |answer| 2 * answers.iter().filter(|&&it| it == Some(answer)).count();
            if twice(None) >= members.len() {
                break;
            }
            let present = Vec::from_iter(members.iter().zip(&answers).filter_map(|(&id, it)| it.map(|_| id)));
            // Every node does this, and most have heard by now that another was first.
            if twice(Some(Format::NEWEST)) > members.len()
                && node.would_be_shut_out(present).await.is_empty()
                && node.log().layout().format == Format::FIRST
            {
                let record = Record::Upgrade { format: Format::NEWEST, known_by: members };
                let outcome = node.log().append(record, Instant::now() + LOG_TIMEOUT).await;
                tracing::debug!(?outcome, "asked for the newest format");
            }
            sleep(self.0.config.settings.review_interval).await;
        }
        pending().await
    }

    /// Lets the node use `format`, which its identity on the disk must name already.
    pub(super) fn enter_format(&self, format: Format) {
        self.env().net.format().raise(format);
        self.env().disk.format().raise(format);
    }
}
