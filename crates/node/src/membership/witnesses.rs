//! Holding a voter's start back until the machines that may know of a later layout have answered.
//!
//! A folder does not know that it is an old copy. If the cluster has grown since, the old voters are a majority of all
//! the voters that they know, and would go on without the rest. But the cluster's file lists the machines that were
//! added. So a voter waits for each *witness*: a machine that its file lists, and that the layout knows nothing of.
//!
//! Any answer counts, also from a node that is empty or is waiting itself, so no two nodes wait for each other. The
//! answer brings the last commit that the node's folder shows, and the commit log does not go on from less. Only a node
//! of another cluster vouches for nothing.

use std::collections::BTreeSet;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use hexad_model::{Commit, Epoch, History, Layout, NodeId, Result};
use hexad_runtime::{Message, TrafficClass};
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

use super::discovery::{Census, FULL_TIMEOUT, SAMPLE_SIZE};
use super::{Bootstrap, Identity};

/// In a large cluster, every node asking all of them would be too many connections.
const DEPARTED_ASKED_MAX: usize = 64;

#[derive(Serialize, Deserialize)]
pub(super) struct AskRoster;

impl Message for AskRoster {
    const NAME: &'static str = "node.roster";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Discovery;
    /// `None` from an empty folder.
    type Reply = Option<Roster>;
}

/// Which nodes the layout of one node knows.
#[derive(Serialize, Deserialize)]
pub(super) struct Roster {
    /// The node whose layout it is.
    pub node: NodeId,
    epoch: Epoch,
    pub version: Commit,
    /// The last commit that it holds or has heard of. Its log and its replicas show that even if its layout is lost.
    commit: Commit,
    voters: Vec<NodeId>,
    /// The members, and those that have been retired.
    pub known: BTreeSet<NodeId>,
    /// Whether that node is in touch with a leader. The cluster then runs, and says for itself how far it has come.
    is_in_touch: bool,
}

impl Bootstrap {
    pub(super) fn roster(&self) -> Option<Roster> {
        let (identity, layout) = (self.0.identity.get()?, self.layout()?);
        let Layout { version, placement, retired, .. } = &*layout;
        Some(Roster {
            node: identity.node,
            epoch: identity.epoch,
            version: *version,
            commit: self.env().net.forks().with_history(History::through).max(*version),
            voters: placement.voters().map(|voter| voter.id).collect(),
            known: placement.members().iter().map(|it| it.id).chain(retired.iter().copied()).collect(),
            is_in_touch: self.0.log.get().is_some_and(|log| log.status().is_in_touch),
        })
    }

    /// Asks the listed nodes whether this folder belongs among them, before anything in it is opened. Gives their
    /// answers, and the newest layout that any has. What they know to be committed is noted in `identity`.
    pub(super) async fn check_against_peers(&self, identity: &mut Identity) -> Result<(Census, Roster)> {
        let mut newest = self.roster().expect("the folder has an identity");
        // They may still run, or have joined again. A sample could miss them, and this node would then serve.
        let departed = Census::of(self, &self.departed(identity)).await;
        self.check_epochs(identity.epoch, &departed).await?;

        let mut heard = BTreeSet::from([identity.node]);
        loop {
            let mut census = Census::of_sample(self).await;
            self.check_belongs(identity, &census).await?;
            self.ask_witnesses(identity, &mut newest, &mut heard).await;
            let awaited = self.witnesses(identity, &newest, &heard);
            if awaited.is_empty() {
                departed
                    .answers
                    .into_iter()
                    .for_each(|(node, it)| _ = census.answers.entry(node).or_insert(it));
                return Ok((census, newest));
            }
            // A witness of another history is refused, and so is never heard.
            self.report_obstacle(self.env().net.forks().rivalry().unwrap_or_else(|| format!(
                "the cluster's file lists machines that this folder knows nothing of, so it may be from before they \
                 joined. It waits for nodes {awaited:?}: start them, or if they are gone for good, list them as \
                 `retired` in the cluster's file. If their addresses have changed, restart this node with the new file"
            )));
            sleep(self.discovery_pause()).await;
        }
    }

    /// The machines that a recovery gave up, and those that are still listed although they were retired. They are asked
    /// once, and not waited for.
    fn departed(&self, identity: &Identity) -> Vec<NodeId> {
        let layout = self.layout().expect("the folder has an identity");
        let listed = self.0.config.seeds.iter().map(|seed| seed.id);
        let retired = listed.filter(|id| layout.retired.contains(id) && !identity.given_up.contains(id));
        let departed = identity.given_up.iter().copied().chain(retired);
        let others = departed.filter(|&id| id != identity.node && layout.placement.member(id).is_none());
        others.take(DEPARTED_ASKED_MAX).collect()
    }

    /// Those that have not been `heard`. A node without a vote has none, since it serves nothing without the voters.
    fn witnesses(&self, identity: &Identity, roster: &Roster, heard: &BTreeSet<NodeId>) -> Vec<NodeId> {
        if roster.is_in_touch || !roster.voters.contains(&identity.node) {
            return Vec::new();
        }
        // The nodes that a recovery gave up may be gone for good, and one zone then has to work by itself.
        let is_excused =
            |id| roster.known.contains(&id) || heard.contains(&id) || identity.given_up.contains(&id);
        self.0.config.seeds.iter().map(|seed| seed.id).filter(|&id| !is_excused(id)).collect()
    }

    /// Asks the witnesses once, and the nodes that might make them unnecessary: the voters, and a few others.
    async fn ask_witnesses(
        &self,
        identity: &mut Identity,
        newest: &mut Roster,
        heard: &mut BTreeSet<NodeId>,
    ) {
        let mut others = self.other_seeds();
        self.env().random.shuffle(&mut others);
        let mut asked = BTreeSet::from_iter(self.witnesses(identity, newest, heard));
        asked.extend(newest.voters.iter().chain(others.iter().take(SAMPLE_SIZE)));
        asked.remove(&identity.node);
        let ask = async |node| (node, timeout(FULL_TIMEOUT, self.env().net.call(node, AskRoster)).await);
        let mut calls: FuturesUnordered<_> = asked.into_iter().map(ask).collect();
        while !self.witnesses(identity, newest, heard).is_empty()
            && let Some((node, answer)) = calls.next().await
        {
            let Ok(Ok(roster)) = answer else { continue };
            // It is this folder that may be the stranger, and then it must not start a cluster of its own here.
            if roster.as_ref().is_some_and(|it| it.epoch.cluster_id != identity.epoch.cluster_id) {
                continue;
            }
            heard.insert(node);
            let Some(roster) = roster.filter(|it| it.epoch == identity.epoch) else { continue };
            identity.known_commit = identity.known_commit.max(roster.commit);
            if roster.is_in_touch || roster.version > newest.version {
                *newest = roster;
            }
        }
    }
}
