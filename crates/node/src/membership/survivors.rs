//! Beginning a recovered epoch only once every survivor has it.
//!
//! `hexad recover` runs on each machine by itself, and can check only that machine's reports. So one machine may accept
//! a plan that another refuses as stale. A node of the new epoch stops every older node that it meets, and must not do
//! that for a plan which can never be completed. Until then it belongs to no epoch, and answers only this question.

use std::future::ready;
use std::time::Duration;

use futures::future::join_all;
use hexad_model::{Epoch, NodeId};
use hexad_runtime::{Message, TrafficClass};
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

use super::Bootstrap;

const ANSWER_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Serialize, Deserialize)]
struct AskFolder;

impl Message for AskFolder {
    const NAME: &'static str = "node.folder";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Discovery;
    type Reply = Folder;
}

#[derive(Serialize, Deserialize)]
struct Folder {
    epoch: Option<Epoch>,
    /// Whether its node has begun that epoch, and so has seen every survivor in it.
    has_begun: bool,
}

impl Bootstrap {
    /// Tells other nodes which epoch this folder is in. `found` is the one that it had at the start.
    pub(super) fn answer_survivors(&self, found: Option<Epoch>) {
        let this = self.clone();
        self.env().net.handle(move |_, AskFolder| {
            let begun = this.0.identity.get().map(|identity| identity.epoch);
            ready(Ok(Folder { epoch: begun.or(found), has_begun: begun.is_some() }))
        });
    }

    /// Returns once the recovery that made `epoch` is known to have been applied to all of `survivors`.
    pub(super) async fn wait_for_survivors(&self, epoch: Epoch, survivors: &[NodeId]) {
        let mut awaited: Vec<NodeId> =
            survivors.iter().copied().filter(|&id| id != self.env().node).collect();
        loop {
            let ask = async |&id: &NodeId| {
                let folder = timeout(ANSWER_TIMEOUT, self.env().net.call(id, AskFolder)).await.ok()?.ok()?;
                (folder.epoch == Some(epoch)).then_some((id, folder.has_begun))
            };
            let recovered: Vec<(NodeId, bool)> =
                join_all(awaited.iter().map(ask)).await.into_iter().flatten().collect();
            awaited.retain(|id| recovered.iter().all(|(other, _)| other != id));
            if awaited.is_empty() || recovered.iter().any(|&(_, has_begun)| has_begun) {
                return;
            }
            self.report_obstacle(format!(
                "this folder has been recovered, and waits for nodes {awaited:?} to start with the same recovery. If \
                 `hexad recover` failed there, stop the survivors, write every report again, and repeat it on all of them"
            ));
            sleep(self.discovery_pause()).await;
        }
    }
}
