//! Putting a cluster in a later [`Format`], which `hexad cluster upgrade` asks for.
//!
//! Any node takes the request, asks every member which formats it knows, and commits the newest if they all know it. A
//! member may go back to its earlier build between its answer and the commit. That loses nothing: it stops as soon as it
//! hears of the format, as any node does that is too old, and goes on when it is started with the later build.
//!
//! In a format before [`Format::OLDEST_SERVED`], a node starts nothing that would commit a record or change its data.
//! A cluster that comes from format 12 has no build to go back to, so it upgrades itself.

use std::convert::Infallible;
use std::future::{pending, ready};
use std::sync::Arc;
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

/// Whether the node's log has a write from after the last recovery. It is sent only to builds that know format 17.
#[derive(Clone, Serialize, Deserialize)]
struct AskWrittenSinceRecovery;

impl Message for AskWrittenSinceRecovery {
    const NAME: &'static str = "node.written-since-recovery";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Control;
    type Reply = bool;
}

/// What the operator accepts for the sake of an upgrade.
#[derive(Debug, Clone, Copy, Default)]
pub struct UpgradeConsent {
    /// That the nodes which a recovery gave up can no longer stop the cluster by showing later writes.
    pub keep_recovery: bool,
    /// That members which do not answer are left behind. It counts only in a format that is not served, since they
    /// cannot be retired there.
    pub without_absent: bool,
}

/// The cluster's format before and after a request to upgrade it. They are the same if there was nothing to do.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Upgrade {
    pub from: Format,
    pub to: Format,
}

pub(super) fn answer_peers(node: &Node) {
    let (log, kept) = (node.log().clone(), node.identity().recovery.as_ref().map_or(0, |it| it.commit));
    node.env().net.handle(move |_, AskWrittenSinceRecovery| {
        ready(Ok(log.logged_writes().and_then(|it| it.intact()).is_some_and(|it| it.last.commit > kept)))
    });
    node.env().net.handle(|_, AskNewestFormat| ready(Ok(Format::NEWEST)));
    let after_12 = node.identity().is_from_format_12.then_some(Format::NEWEST);
    node.env().net.handle(move |_, AskFormatAfter12| ready(Ok(after_12)));
}

impl Node {
    /// Waits until the cluster is in a format that this build serves.
    pub(super) async fn until_served(&self) {
        let _ = self.log().watch_layout().wait_for(|it| it.format >= Format::OLDEST_SERVED).await;
    }

    /// Starts background work that commits records, or that changes the data.
    pub(crate) fn spawn_once_served(self: &Arc<Self>, work: impl Future<Output = ()> + Send + 'static) {
        let node = self.clone();
        let work = async move {
            node.until_served().await;
            work.await;
        };
        self.env().tasks.spawn_essential(work).detach();
    }

    /// What clients are told, if the cluster serves nothing until an operator upgrades it.
    pub fn needed_upgrade(&self) -> Option<Error> {
        self.needs_operator.get().and_then(|()| self.log().layout().format.check_is_served().err())
    }

    /// Puts the cluster in the newest format that its members know. It fails with [`Error::Unavailable`] if one does
    /// not answer, and with [`Error::Conflict`] if they know different ones. Trying again is always safe.
    pub async fn upgrade(&self, consent: UpgradeConsent, deadline: Instant) -> Result<Upgrade> {
        let layout = self.log().layout_at_least(self.log().read_commit().await?.layout_version).await?;
        let (members, answers) = self.ask_members(&layout, AskNewestFormat).await;
        let (present, absent) = by_presence(&members, &answers);
        let is_served = layout.format >= Format::OLDEST_SERVED;
        if present.is_empty() || !(absent.is_empty() || (consent.without_absent && !is_served)) {
            return Err(Error::Unavailable(format!(
                "nodes {absent:?} do not answer, and an upgrade takes every member. Start them with the new version of \
                 hexad, or {}, and run this again",
                if is_served { "retire them" } else { "add --without-absent if they are lost" }
            )));
        }
        let upgrade =
            Upgrade { from: layout.format, to: agreed_format(&members, &answers)?.max(layout.format) };
        if upgrade.to == upgrade.from {
            return Ok(upgrade);
        }
        if !consent.keep_recovery && self.would_make_recovery_final(&layout).await {
            return Err(Error::Conflict(
                "the cluster has taken no write since its recovery, so it would still stop if the nodes that were given \
                 up came back with later writes. An upgrade makes the recovery final, as a write does. Nothing was \
                 changed. If those nodes are gone for good, add --keep-recovery"
                    .into(),
            ));
        }
        let mut keyless = self.would_be_shut_out(present.iter().copied()).await;
        if !keyless.is_empty() {
            self.share_peer_key().await?;
            // All of them, since this node's own key may have changed.
            keyless = self.would_be_shut_out(present).await;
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

    async fn would_make_recovery_final(&self, layout: &Layout) -> bool {
        self.identity().recovery.is_some()
            && !self.ask_members(layout, AskWrittenSinceRecovery).await.1.contains(&Some(true))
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

/// The `members` that have answered, and those that have not.
fn by_presence<T>(members: &[NodeId], answers: &[Option<T>]) -> (Vec<NodeId>, Vec<NodeId>) {
    let those = |has_answered| {
        members
            .iter()
            .zip(answers)
            .filter(|(_, it)| it.is_some() == has_answered)
            .map(|(&id, _)| id)
            .collect()
    };
    (those(true), those(false))
}

/// The format that all of the `members` have given that have answered.
fn agreed_format(members: &[NodeId], answers: &[Option<Format>]) -> Result<Format> {
    let newest = answers.iter().flatten().copied().max().expect("a member has answered");
    let behind = members.iter().zip(answers).filter(|(_, it)| it.is_some_and(|it| it < newest));
    let behind = Vec::from_iter(behind.map(|(node, _)| node));
    if !behind.is_empty() {
        return Err(Error::Conflict(format!(
            "nodes {behind:?} run a version of hexad that does not know format {newest}. Start them with the version \
             that the others run, and run this again"
        )));
    }
    Ok(newest)
}

impl Bootstrap {
    /// Finds out whether the cluster needs its operator before it serves.
    pub(super) async fn await_upgrade(&self, node: &Node) -> Infallible {
        if node.log().layout().format < Format::OLDEST_SERVED {
            self.upgrade_from_format_12(node).await;
            // The folder may have missed an upgrade, or be empty.
            if let Err(reason) = confirmed_layout(node.log()).await.1.format.check_is_served() {
                tracing::warn!("{reason}");
                node.needs_operator.get_or_init(|| ());
            }
        }
        pending().await
    }

    /// Commits the newest format once most members have come from format 12. One old disk that turns up in the middle of
    /// a rolling upgrade must not end that. The others need not answer: their old build cannot come back in any case.
    async fn upgrade_from_format_12(&self, node: &Node) {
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
            let (present, _) = by_presence(&members, &answers);
            let is_majority = twice(Some(Format::NEWEST)) > members.len();
            if is_majority && node.would_make_recovery_final(&layout).await {
                break;
            }
            // Every node does this, and most have heard by now that another was first.
            if is_majority
                && node.would_be_shut_out(present).await.is_empty()
                && node.log().layout().format == Format::FIRST
            {
                let record = Record::Upgrade { format: Format::NEWEST, known_by: members };
                let outcome = node.log().append(record, Instant::now() + LOG_TIMEOUT).await;
                tracing::debug!(?outcome, "asked for the newest format");
            }
            sleep(self.0.config.settings.review_interval).await;
        }
    }

    /// Lets the node use `format`, which its identity on the disk must name already.
    pub(super) fn enter_format(&self, format: Format) {
        self.env().net.format().raise(format);
        self.env().disk.format().raise(format);
    }
}
