//! A node is ready only once its peers have reached it.
//!
//! One that can dial, but cannot be dialled, catches up like any other: its certificate may lack its address, or a
//! firewall may be in the way. If it then said that it is ready, a rolling restart would go on and stop the cluster.
//!
//! Open connections outlast such a change. So a voter goes on asking, and is unready again if no other can dial it.

use std::collections::BTreeSet;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::future::join_all;
use hexad_model::NodeId;
use tokio::time::{sleep, timeout};

use super::Bootstrap;
use super::discovery::{AskTwin, CALL_BACK_TIMEOUT, Census};
use crate::Node;

/// If every node of a large cluster had all the others call it, that would be most of its connections.
const SAMPLE_SIZE: usize = 2;
/// It costs one handshake.
const RECHECK_INTERVAL: Duration = Duration::from_secs(10);

impl Bootstrap {
    /// Keeps [`Node::is_reached`] up to date, for as long as the node runs.
    pub(super) async fn watch_reachability(&self, node: &Node) {
        loop {
            self.wait_until_reached(node).await;
            node.is_reached.store(true, Relaxed);
            loop {
                sleep(RECHECK_INTERVAL).await;
                // Twice, since the others may have stopped between the two questions of one look.
                if self.is_out_of_reach(node).await && self.is_out_of_reach(node).await {
                    break;
                }
            }
            node.is_reached.store(false, Relaxed);
        }
    }

    /// Whether this node votes, and other voters answer it, but none of those can dial it.
    async fn is_out_of_reach(&self, node: &Node) -> bool {
        let voters = Vec::from_iter(node.log().layout().placement.voters().map(|it| it.id));
        let (own, others): (Vec<_>, Vec<_>) = voters.into_iter().partition(|&id| id == self.env().node);
        if own.is_empty() {
            return false;
        }
        let running = Census::running(self, &others).await;
        for &peer in &running {
            if self.is_reached_by(peer).await {
                return false;
            }
        }
        !running.is_empty()
    }

    /// Has the leader dial this node, and those that run of a few others and, if this node votes, of all the voters.
    async fn wait_until_reached(&self, node: &Node) {
        let (me, mut reached_by, mut reported) = (self.env().node, BTreeSet::new(), BTreeSet::new());
        let mut sample = Vec::from_iter(node.log().layout().placement.members().iter().map(|it| it.id));
        sample.retain(|&id| id != me);
        self.env().random.shuffle(&mut sample);
        sample.truncate(SAMPLE_SIZE);
        loop {
            let layout = node.log().layout();
            // Nobody calls a node that has been retired.
            let Some(member) = layout.placement.member(me) else { break };
            let voters = layout.placement.voters().map(|it| it.id).filter(|_| member.voter);
            let mut peers = BTreeSet::from_iter(voters.chain(sample.iter().copied()));
            peers.retain(|&id| id != me && !reached_by.contains(&id));
            let mut awaited = Census::running(self, &Vec::from_iter(peers)).await;
            let leader = node.log().leader();
            awaited.extend(leader.filter(|&id| id != me && !reached_by.contains(&id)));
            let calls = awaited.iter().map(async |&peer| self.is_reached_by(peer).await.then_some(peer));
            reached_by.extend(join_all(calls).await.into_iter().flatten());
            awaited.retain(|peer| !reached_by.contains(peer));
            if leader.is_some() && awaited.is_empty() {
                break;
            }
            if !awaited.is_subset(&reported) {
                tracing::warn!(
                    "nodes {awaited:?} have not reached this one at {}, so it is not ready. If that lasts, check the \
                     firewall, and that its certificate names that address",
                    member.peer_address
                );
                reported.extend(awaited);
            }
            sleep(self.discovery_pause()).await;
        }
    }

    async fn is_reached_by(&self, peer: NodeId) -> bool {
        let answer = timeout(CALL_BACK_TIMEOUT, self.env().net.call(peer, AskTwin(String::new()))).await;
        answer == Ok(Ok(Some(self.0.config.me.peer_address.clone())))
    }
}
