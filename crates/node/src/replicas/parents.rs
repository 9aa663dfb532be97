//! Cutting a half from the shard that it was split from, after the split is over.
//!
//! This is for a half that no peer can lend, as when its replicas' disks have gone back to before the split. A parent
//! on any node will do. The half replays the rest from the log, and if it cannot, is cut again once the parent has
//! got further.

use std::cmp::Reverse;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use hexad_model::{Commit, NodeId, Result, ShardId};
use hexad_store::ShardStore;
use tokio::sync::oneshot;
use tokio::time::{sleep, timeout};

use super::folders::Folder;
use super::{Replica, Shared, copy, split};
use crate::node::confirmed_layout;
use crate::status::AskStatus;
use crate::{NodeStatus, ReplicaStatus};

const REMOVAL_GAP: Duration = Duration::from_secs(2);
const STATUS_TIMEOUT: Duration = Duration::from_secs(1);

/// Fills `folder`, under its unfinished name, with the half as of `at_least` or later. `None` if no parent can give
/// that, or if another replica of the half is worth waiting for.
pub(super) async fn derive_again(
    shared: &Shared,
    replica: &Replica,
    folder: Folder,
    at_least: Commit,
) -> Option<Result<()>> {
    let (half, me, at_least) = (folder.shard, shared.env.node, at_least.max(1));
    let placement = shared.log.layout().placement.clone();
    let serving: Vec<NodeId> = placement.shard(half)?.serving().collect();
    // A replica that is only being added waits for one that serves, and so does any whose lender was only busy.
    let can_lend = |held: &ReplicaStatus| held.shard == half && held.durable >= at_least;
    if !serving.contains(&me)
        || statuses(shared, serving).await.iter().any(|peer| peer.replicas.iter().any(can_lend))
    {
        return None;
    }

    let (point, layout) = confirmed_layout(&shared.log).await;
    let cut_for = |parent: &ReplicaStatus| {
        // The layout says nothing of the hubs of later commits.
        let at = layout.hubs.last_commit_without_spreading(parent.applied.min(point.newest));
        let is_fit = parent.shard != half && parent.shard.covers(half) && at >= at_least.max(parent.horizon);
        is_fit.then_some((at, parent.shard))
    };
    let standing = shared.log.standing();
    let own =
        shared.held.read().values().filter_map(|held| cut_for(&held.replica.status(&standing, None))).max();
    if let Some((at, whole)) = own {
        let _turn = shared.builds.acquire().await;
        return Some(split::derive_at(shared, replica, whole, folder, at, layout).await);
    }

    let peers = statuses(shared, layout.placement.members().iter().map(|member| member.id).collect()).await;
    let held = peers.iter().flat_map(|peer| peer.replicas.iter().map(|held| (peer.id, held)));
    let mut parents: Vec<_> = held.filter_map(|(lender, held)| Some((cut_for(held)?, lender))).collect();
    parents.sort_by_key(|&parent| Reverse(parent));
    let mut outcome = None;
    for ((at, whole), lender) in parents {
        if outcome.insert(derive_from_peer(shared, replica, lender, whole, folder, at).await).is_ok() {
            break;
        }
    }
    outcome
}

/// The statuses of those of `nodes`, other than this one, that answer promptly.
async fn statuses(shared: &Shared, nodes: Vec<NodeId>) -> Vec<NodeStatus> {
    let ask = async |peer| timeout(STATUS_TIMEOUT, shared.env.net.call(peer, AskStatus)).await.ok()?.ok();
    let peers = nodes.into_iter().filter(|&node| node != shared.env.node);
    join_all(peers.map(ask)).await.into_iter().flatten().collect()
}

/// Copies `whole` from `lender`, fills `folder` with the half of it at commit `at`, and removes the copy again.
async fn derive_from_peer(
    shared: &Shared,
    replica: &Replica,
    lender: NodeId,
    whole: ShardId,
    folder: Folder,
    at: Commit,
) -> Result<()> {
    let _turn = shared.builds.acquire().await;
    // It keeps its unfinished name, so a restart removes it too.
    let borrowed = shared.new_folder(whole);
    let (_in_use, released) = oneshot::channel::<()>();
    let env = shared.env.clone();
    // In a task, since this one ends if the half is deleted, and no replica takes the folder for its own.
    let remove_at_last = async move {
        let _ = released.await;
        while env.retry_io(move |disk| disk.remove_dir(borrowed.unfinished_path())).await.is_err() {
            sleep(REMOVAL_GAP).await;
        }
    };
    shared.env.tasks.spawn(remove_at_last).detach();
    copy::copy_from(shared, replica, lender, borrowed, at).await?;
    *replica.pin.lock() = Some(shared.log.pin(folder.shard, at));
    let (_, layout) = confirmed_layout(&shared.log).await;
    let (env, cache) = (shared.env.clone(), shared.cache.clone());
    let open = move || ShardStore::open_existing(&env, &borrowed.unfinished_path(), whole, &cache);
    let store = Arc::new(shared.env.tasks.blocking(open).await?);
    split::cut(shared, store, whole, folder, at, layout).await
}
