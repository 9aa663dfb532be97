//! Building one half of a splitting shard from the whole, on the same disk. The whole goes on serving.

use std::sync::Arc;

use hexad_model::{Commit, Error, HubState, Layout, Quad, Result, ShardId, Side};
use hexad_store::ShardStore;

use super::folders::Folder;
use super::{Replica, Shared};
use crate::node::confirmed_layout;

/// Fills `folder`, under its unfinished name, with what the half holds at a recent commit.
pub(super) async fn derive(shared: &Shared, replica: &Replica, whole: ShardId, folder: Folder) -> Result<()> {
    // A load's files cannot be cut, so halves that were built now would only have to be built again.
    let _ = shared.log.watch_layout().wait_for(|layout| layout.allows_splits()).await.map(drop);
    let _turn = shared.builds.acquire().await;
    let (point, layout) = confirmed_layout(&shared.log).await;
    if !layout.placement.splitting.contains(&whole) {
        return Err(Error::Unavailable(format!("shard {whole} is not splitting at commit {}", point.newest)));
    }
    derive_at(shared, replica, whole, folder, point.newest, layout).await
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
pub(super) async fn cut(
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
