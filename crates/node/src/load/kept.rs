//! Keeping an ended load's files for the peers that may have missed them.
//!
//! A replica that was left out of a load fetches its files from a peer. If none has them it must copy its whole
//! shard, and may meanwhile be left out of the next load. So a node keeps a load's files until the shard's other
//! replicas have got past that load. This only saves work: nothing is lost if the files go early.
//!
//! They must stay while one of the node's own replicas may need them. That is judged for each load, since a node
//! that is always a few loads behind never reaches the newest layout.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::future::join_all;
use hexad_log::LoadId;
use hexad_model::{Commit, Layout, NodeId, ShardId};
use tokio::time::{Instant, timeout};

use super::staging;
use crate::status::AskStatus;
use crate::{Node, NodeStatus};

const STATUS_TIMEOUT: Duration = Duration::from_secs(1);
/// A peer that does not answer may be dead. Files wait this long for it.
const SILENCE_MAX: Duration = Duration::from_secs(20);
/// The files that are kept may be as large as one part in this many of the disk's free space.
const FREE_SPACE_PARTS: u64 = 4;
const LOADS_MAX: usize = 4096;

/// What is known of the ended loads that have files on this node.
#[derive(Default)]
pub(super) struct Kept(BTreeMap<LoadId, EndedLoad>);

struct EndedLoad {
    /// A replica that has applied this commit has no use for the files.
    ended_by: Commit,
    shards: Vec<ShardId>,
    bytes: u64,
    /// When a peer last said that it had not, or else when the load was first seen to have ended.
    wanted_at: Instant,
    /// Whether every replica here has at some time been past the load.
    was_applied: bool,
}

impl Kept {
    /// Gives those of the loads that have `ended` in `layout` whose files need not be kept for any peer.
    pub async fn review(
        &mut self,
        node: &Node,
        layout: &Layout,
        mut ended: BTreeSet<LoadId>,
    ) -> BTreeSet<LoadId> {
        self.0.retain(|load, _| ended.contains(load));
        // The newest are kept, because a copy gets past the oldest.
        let newest = Vec::from_iter(ended.iter().rev().take(LOADS_MAX).copied());
        for &load in &newest {
            self.note(node, load, layout.version).await;
        }
        let peers_of = |shard: ShardId| {
            let replicas = layout.placement.shard(shard).into_iter().flat_map(|shard| &shard.replicas);
            replicas.map(|replica| replica.node).filter(|&peer| peer != node.env().node)
        };
        let shards: BTreeSet<ShardId> =
            self.0.values().flat_map(|load| load.shards.iter().copied()).collect();
        let statuses = ask(node, shards.into_iter().flat_map(peers_of).collect()).await;

        let mut room_bytes = node.env().disk.checked_free_bytes() / FREE_SPACE_PARTS;
        for id in newest {
            let Some(load) = self.0.get_mut(&id) else { continue };
            load.was_applied |= has_applied(node, layout, load.ended_by);
            let mut is_wanted = false;
            for (shard, peer) in load.shards.iter().flat_map(|&it| peers_of(it).map(move |peer| (it, peer))) {
                match statuses.get(&peer) {
                    Some(status) if has_passed(status, shard, load.ended_by) => {}
                    Some(_) => (is_wanted, load.wanted_at) = (true, Instant::now()),
                    None => is_wanted |= load.wanted_at.elapsed() < SILENCE_MAX,
                }
            }
            if is_wanted && load.bytes < room_bytes {
                room_bytes -= load.bytes;
                ended.remove(&id);
            }
        }
        ended
    }

    /// If the replicas here can do without the files of `load`, it is forgotten, and this gives a commit by which it had ended.
    pub fn release(&mut self, node: &Node, layout: &Layout, load: LoadId) -> Option<Commit> {
        let is_spent = match self.0.get(&load) {
            // A replica that has lost its store since then is marked, so no write relies on its having these files.
            // Its copy may need their room.
            Some(load) if load.was_applied => {
                !node.replicas().has_store_that_may_adopt_through(load.ended_by)
            }
            Some(load) => has_applied(node, layout, load.ended_by),
            None => has_applied(node, layout, layout.version),
        };
        is_spent.then(|| self.0.remove(&load).map_or(layout.version, |load| load.ended_by))
    }

    /// A load whose files cannot be measured is left out, and so is not kept.
    async fn note(&mut self, node: &Node, load: LoadId, ended_by: Commit) {
        let disk = node.env().disk.clone();
        if !self.0.contains_key(&load)
            && let Ok((shards, bytes)) =
                node.env().tasks.blocking(move || staging::measure(&disk, load)).await
        {
            let wanted_at = Instant::now();
            self.0.insert(load, EndedLoad { ended_by, shards, bytes, wanted_at, was_applied: false });
        }
    }
}

/// Whether every replica here has reached `commit`, or has been given up and will go no further. Their adoptions
/// must be durable too, so that none of them will ask again for a file of a load that had ended by then.
fn has_applied(node: &Node, layout: &Layout, commit: Commit) -> bool {
    let mut assigned = layout.placement.shards_of(node.env().node);
    assigned.all(|shard| node.replicas().applied(shard.id).is_some_and(|applied| applied >= commit))
        && !node.replicas().may_adopt_through(commit)
}

/// The statuses of those of `peers` that answer.
async fn ask(node: &Node, peers: BTreeSet<NodeId>) -> BTreeMap<NodeId, NodeStatus> {
    let ask = async |peer| {
        Some((peer, timeout(STATUS_TIMEOUT, node.env().net.call(peer, AskStatus)).await.ok()?.ok()?))
    };
    join_all(peers.into_iter().map(ask)).await.into_iter().flatten().collect()
}

/// A replica that has yet to be begun will start from a later checkpoint.
fn has_passed(status: &NodeStatus, shard: ShardId, commit: Commit) -> bool {
    status.replicas.iter().filter(|replica| replica.shard == shard).all(|replica| replica.applied >= commit)
}
