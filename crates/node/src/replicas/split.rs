//! Building one half of a splitting shard from the whole, on the same disk. The whole goes on serving.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use hexad_model::{Commit, Error, HubState, Layout, NodeId, Quad, Result, ShardId, Side};
use hexad_store::ShardStore;
use tokio::time::timeout;

use super::folders::Folder;
use super::{Replica, Shared, copy};
use crate::node::confirmed_layout;
use crate::status::AskStatus;

const STATUS_TIMEOUT: Duration = Duration::from_secs(1);

/// Fills `folder`, under its unfinished name, with what the half holds at a recent commit.
pub(super) async fn derive(shared: &Shared, replica: &Replica, whole: ShardId, folder: Folder) -> Result<()> {
    // A load's files cannot be cut, so halves that were built now would only have to be built again.
    let _ = shared.log.watch_layout().wait_for(|layout| layout.allows_splits()).await.map(drop);
    let _turn = shared.builds.acquire().await;
    let (point, layout) = confirmed_layout(&shared.log).await;
    if !layout.placement.splitting.contains(&whole) {
        return Err(Error::Unavailable(format!("shard {whole} is not splitting at commit {}", point.commit)));
    }
    derive_at(shared, replica, whole, folder, point.commit, layout).await
}

/// The shard that `half` was split from and the commit that it has reached, if this node still holds it and no other
/// node serves the half. That is so when the only replica's disk has gone back to before the split.
pub(super) fn last_source(shared: &Shared, half: ShardId) -> Option<(ShardId, Commit)> {
    if !is_only_replica(shared, half) {
        return None;
    }
    let held = shared.held.read();
    let wholes = held.iter().filter(|&(&whole, _)| whole != half && whole.covers(half));
    wholes
        .filter_map(|(&whole, held)| Some((whole, held.replica.store()?.applied())))
        .max_by_key(|&(_, at)| at)
}

/// As [`last_source`], but on another node, which is returned with it. It must have synced `at_least`.
///
/// This is for an only replica that moved after the split, and then lost its disk.
pub(super) async fn last_source_elsewhere(
    shared: &Shared,
    half: ShardId,
    at_least: Commit,
) -> Option<(NodeId, ShardId)> {
    if !is_only_replica(shared, half) {
        return None;
    }
    let layout = shared.log.layout();
    let peers = layout.placement.members().iter().map(|member| member.id).filter(|&id| id != shared.env.node);
    let ask = async |peer| timeout(STATUS_TIMEOUT, shared.env.net.call(peer, AskStatus)).await.ok()?.ok();
    let statuses = join_all(peers.map(ask)).await;
    let held = statuses.iter().flatten().flat_map(|peer| peer.replicas.iter().map(|held| (peer.id, held)));
    held.filter(|(_, held)| held.shard != half && held.shard.covers(half) && held.durable >= at_least.max(1))
        .max_by_key(|(_, held)| held.durable)
        .map(|(peer, held)| (peer, held.shard))
}

fn is_only_replica(shared: &Shared, shard: ShardId) -> bool {
    shared.log.layout().placement.shard(shard).is_some_and(|shard| shard.serving().eq([shared.env.node]))
}

/// Copies `whole` from `lender`, fills `folder` with the half of it, and removes the copy again.
pub(super) async fn derive_from_peer(
    shared: &Shared,
    replica: &Replica,
    lender: NodeId,
    whole: ShardId,
    folder: Folder,
    at_least: Commit,
) -> Result<()> {
    let _turn = shared.builds.acquire().await;
    // It keeps its unfinished name, so a restart removes it too.
    let borrowed = shared.new_folder(whole);
    let derived = async {
        let at = copy::copy_from(shared, replica, lender, borrowed, at_least).await?;
        let (_, layout) = confirmed_layout(&shared.log).await;
        let (env, cache) = (shared.env.clone(), shared.cache.clone());
        let open = move || ShardStore::open_existing(&env, &borrowed.unfinished_path(), whole, &cache);
        let store = Arc::new(shared.env.tasks.blocking(open).await?);
        cut(shared, store, whole, folder, at, layout).await
    };
    let (derived, disk) = (derived.await, shared.env.disk.clone());
    let removed = shared.env.tasks.blocking(move || disk.remove_dir(borrowed.unfinished_path())).await;
    derived.and(removed)
}

/// Fills `folder` with what the half holds at commit `at`. `layout` must be at least as new as that.
pub(super) async fn derive_at(
    shared: &Shared,
    replica: &Replica,
    whole: ShardId,
    folder: Folder,
    at: Commit,
    layout: Arc<Layout>,
) -> Result<()> {
    *replica.pin.lock() = Some(shared.log.pin(folder.shard, at));
    let source = shared.replica(whole).ok_or_else(|| shared.cannot_serve(whole, "it is not here"))?;
    let store = shared.store_at(whole, at).await?;
    let derived = cut(shared, store, whole, folder, at, layout).await;
    if let Err(error @ Error::Corrupt(_)) = &derived {
        source.quarantine(error);
    }
    derived
}

/// Writes the entries of `store` that belong to the half at commit `at` into `folder`.
async fn cut(
    shared: &Shared,
    store: Arc<ShardStore>,
    whole: ShardId,
    folder: Folder,
    at: Commit,
    layout: Arc<Layout>,
) -> Result<()> {
    let half = folder.shard;
    // While a hub spreads, nothing says which of the halves has an entry whose two ends are both in the whole.
    if layout.hubs.iter().any(|(object, _)| layout.hubs.state(object, at) == HubState::Spreading) {
        return Err(Error::Unavailable(format!(
            "shard {whole} cannot be split at commit {at}, where a hub spreads"
        )));
    }
    // Filling the disk would stop the whole as well.
    if shared.env.disk.free_bytes()? < store.disk_bytes() {
        return Err(Error::Disk(format!("no room to split shard {whole}")));
    }
    let belongs = move |side, quad: Quad| {
        let is_with_object = side == Side::Object && layout.hubs.state(quad.object, at) == HubState::Plain;
        half.contains(if is_with_object { quad.object } else { quad.subject }.bucket())
    };
    shared.env.tasks.blocking(move || store.derive(&folder.unfinished_path(), half, at, belongs)).await?;
    tracing::info!(%whole, %half, commit = at, "derived a half");
    Ok(())
}
