//! Founding a cluster, which `hexad cluster init` asks for.
//!
//! Any node takes the request, and passes it to the *coordinator*: the founding voter with the lowest number.
//! That one handles such requests one at a time, so two at once found one cluster. It goes ahead only if every
//! listed node answers that its folder is empty, because a silent one may hold a cluster that exists already.
//! Writing its own identity is the moment of founding. The others then join it as they would any cluster.

use std::time::Duration;

use futures::future::join_all;
use hexad_model::{AccessPolicy, Epoch, Error, Format, NodeId, RandomId, Result, Role};
use hexad_runtime::{Message, TrafficClass};
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, sleep_until, timeout};

use super::discovery::{Census, Presence};
use super::{Bootstrap, Founding, Identity};
use crate::initial_placement;

const COORDINATOR_TIMEOUT: Duration = Duration::from_secs(30);
const ANNOUNCE_TIMEOUT: Duration = Duration::from_secs(2);
/// An error names no more nodes than this.
const NAMED_NODES_MAX: usize = 10;

/// Asks the coordinator to found the cluster. It carries the part of the [`AccessPolicy`] by which the client was let in.
#[derive(PartialEq, Serialize, Deserialize)]
pub(super) struct Found {
    version: u32,
    admin_token_sha256: Option<String>,
    anonymous_role: Option<Role>,
}

impl From<&AccessPolicy> for Found {
    fn from(policy: &AccessPolicy) -> Self {
        let AccessPolicy { version, admin_token_sha256, anonymous_role, oidc: _ } = policy.clone();
        Self { version, admin_token_sha256, anonymous_role }
    }
}

impl Message for Found {
    const NAME: &'static str = "node.found";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Discovery;
    type Reply = Epoch;
}

/// Tells a node with an empty folder of a cluster that is about to be founded.
#[derive(Serialize, Deserialize)]
pub(super) struct Announce(pub Epoch);

impl Message for Announce {
    const NAME: &'static str = "node.announce";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Discovery;
    type Reply = ();
}

fn already_founded(node: NodeId, epoch: Epoch) -> Error {
    Error::Conflict(format!("the cluster has been founded already: node {node} belongs to {epoch}"))
}

impl Bootstrap {
    /// Founds a new cluster of the configured founders, which must all be in [`Bootstrap::start`].
    ///
    /// It fails with [`Error::Conflict`] if any listed node belongs to a cluster, and with
    /// [`Error::Unavailable`] if one does not answer. Trying again is always safe.
    pub async fn found(&self) -> Result<Epoch> {
        if let Some(identity) = self.0.identity.get() {
            return Err(already_founded(identity.node, identity.epoch));
        }
        let no_voter = || Error::Invalid("the cluster's file has no machine to found it on".into());
        let coordinator = self.coordinator().ok_or_else(no_voter)?;
        let request = Found::from(&self.0.config.access);
        match timeout(COORDINATOR_TIMEOUT, self.env().net.call(coordinator, request)).await {
            Ok(Err(error @ Error::Unreachable { .. })) => Err(Error::Unavailable(format!(
                "founding a cluster takes every node in its file, and {error}"
            ))),
            Ok(outcome) => outcome,
            Err(_) => Err(Error::Timeout(format!("node {coordinator} was asked to found the cluster"))),
        }
    }

    /// Tries [`Bootstrap::found`] until this node belongs to a cluster, whoever has founded it.
    pub async fn found_when_possible(&self) {
        let keep_trying = async {
            loop {
                if let Err(error) = self.found().await {
                    tracing::debug!(%error, "cannot found the cluster yet");
                }
                sleep(self.discovery_pause()).await;
            }
        };
        tokio::select! {
            biased;
            _ = self.0.identity.wait() => {}
            () = keep_trying => {}
        }
    }

    pub(super) fn coordinator(&self) -> Option<NodeId> {
        self.0.config.founders.iter().filter(|founder| founder.voter).map(|founder| founder.id).min()
    }

    /// The coordinator's part.
    pub(super) async fn found_here(&self, request: Found) -> Result<Epoch> {
        let (config, me) = (&self.0.config, self.env().node);
        let _claiming = self.0.claiming.lock().await;
        if let Some(identity) = self.0.identity.get() {
            return Err(already_founded(me, identity.epoch));
        }
        if request != Found::from(&config.access) {
            return Err(Error::Invalid(format!(
                "the cluster's file is not the same on every machine: node {me} has other settings for tokens"
            )));
        }
        // A stale file may list none of the members of a living cluster. They keep calling on this node, though.
        sleep_until(self.0.started + config.settings.founding_delay).await;
        let mut census = Census::of_all(self).await;
        if let Some((node, epoch)) = census.members().next() {
            return Err(already_founded(node, epoch));
        }
        let mut silent = self.other_seeds();
        silent.retain(|seed| !census.answers.contains_key(seed));
        if !silent.is_empty() {
            silent.truncate(NAMED_NODES_MAX);
            return Err(Error::Unavailable(format!(
                "nodes {silent:?} do not answer, and may hold a cluster that exists already. Founding one takes \
                 every node in its file"
            )));
        }
        // With two coordinators, each could found a cluster at the same moment.
        census.answers.insert(me, self.presence());
        let disagrees =
            |it: &Presence| !matches!(*it, Presence::Empty { coordinator } if coordinator == Some(me));
        if let Some((node, _)) = census.answers.iter().find(|(_, presence)| disagrees(presence)) {
            return Err(Error::Invalid(format!(
                "the cluster's file is not the same on every machine: see node {node}"
            )));
        }

        let shards = initial_placement(&config.founders, config.shards, config.copies)?.shards().len();
        let founding = Founding {
            members: config.founders.clone(),
            shards,
            copies: config.copies,
            access: config.access.clone(),
            format: Format::NEWEST,
        };
        let epoch = Epoch::first(RandomId(self.env().random.u128()));
        // A node that misses this still joins. Its folder is only treated with more caution until it has.
        let announce = |seed| timeout(ANNOUNCE_TIMEOUT, self.env().net.call(seed, Announce(epoch)));
        join_all(self.other_seeds().into_iter().map(announce)).await;
        self.claim(Identity { is_original: true, ..Identity::new(config, epoch, founding, 0) }).await?;
        tracing::info!("founded {epoch}");
        Ok(epoch)
    }
}
