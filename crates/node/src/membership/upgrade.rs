//! Putting a cluster in a later [`Format`], which `hexad cluster upgrade` asks for.
//!
//! Any node takes the request, asks every member which formats it knows, and commits the newest if they all know it. A
//! member may go back to its earlier build between its answer and the commit. That loses nothing: it stops as soon as it
//! hears of the format, as any node does that is too old, and goes on when it is started with the later build.

use std::future::ready;
use std::time::Duration;

use futures::future::join_all;
use hexad_log::{Outcome, Record};
use hexad_model::{Error, Format, NodeId, Result};
use hexad_runtime::{Message, TrafficClass};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, timeout};

use super::Bootstrap;
use crate::Node;

const ANSWER_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Serialize, Deserialize)]
struct AskNewestFormat;

impl Message for AskNewestFormat {
    const NAME: &'static str = "node.newest-format";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Control;
    type Reply = Format;
}

/// The cluster's format before and after a request to upgrade it. They are the same if there was nothing to do.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Upgrade {
    pub from: Format,
    pub to: Format,
}

pub(super) fn answer_peers(node: &Node) {
    node.env().net.handle(|_, AskNewestFormat| ready(Ok(Format::NEWEST)));
}

impl Node {
    /// Puts the cluster in the newest format that its members know. It fails with [`Error::Unavailable`] if one does
    /// not answer, and with [`Error::Conflict`] if they know different ones. Trying again is always safe.
    pub async fn upgrade(&self, deadline: Instant) -> Result<Upgrade> {
        let layout = self.log().layout_at_least(self.log().read_commit().await?.layout_version).await?;
        let members = Vec::from_iter(layout.placement.members().iter().map(|member| member.id));
        let ask = async |&node: &NodeId| {
            timeout(ANSWER_TIMEOUT, self.env().net.call(node, AskNewestFormat)).await.ok()?.ok()
        };
        let answers = join_all(members.iter().map(ask)).await;
        let upgrade =
            Upgrade { from: layout.format, to: agreed_format(&members, &answers)?.max(layout.format) };
        if upgrade.to == upgrade.from {
            return Ok(upgrade);
        }
        match self.log().append(Record::Upgrade { format: upgrade.to, known_by: members }, deadline).await? {
            Outcome::Committed { .. } | Outcome::Repeated { .. } => Ok(upgrade),
            Outcome::Refused(reason) => Err(Error::Conflict(format!("{reason}; run this again"))),
            other => Err(Error::Internal(format!("the log answered an upgrade with {other:?}"))),
        }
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
    /// Lets the node use `format`, which its identity on the disk must name already.
    pub(super) fn enter_format(&self, format: Format) {
        self.env().net.format().raise(format);
        self.env().disk.format().raise(format);
    }
}
