//! Building one half of a splitting shard from the whole, on the same disk. The whole goes on serving.
//!
//! First the whole rewrites its runs in place, so that each file is of one half. The halves then take their files by hard links.

use std::sync::Arc;
use std::time::Duration;

use hexad_model::{Commit, Error, Hub, HubState, Layout, Quad, Result, ShardId, Side};
use hexad_store::{Inherited, IsUpper, Separation, ShardStore};
use tokio::time::sleep;

use super::folders::Folder;
use super::{Replica, Role, Shared};
use crate::node::confirmed_layout;

/// How soon a separation looks again whether the queries that held it up have ended.
const SEPARATION_RETRY_GAP: Duration = Duration::from_millis(50);

/// Fills `folder`, under its unfinished name, with what the half holds at a recent commit.
pub(super) async fn derive(shared: &Shared, replica: &Replica, whole: ShardId, folder: Folder) -> Result<()> {
    // A load's files cannot be cut, so halves that were built now would only have to be built again.
    let _ = shared.log.watch_layout().wait_for(|layout| layout.allows_splits()).await.map(drop);
    let _turn = shared.builds.acquire().await;
    let (at, layout) = commit_while_splitting(shared, whole).await?;
    with_store(shared, whole, at, |store| separate(shared, replica, store, at, layout)).await?;
    // That may have taken many minutes, which the half need not replay.
    let (at, layout) = commit_while_splitting(shared, whole).await?;
    derive_at(shared, replica, whole, folder, at, layout).await?;
    // The half would lack terms that its other replicas have at that commit.
    let store = shared.store_at(whole, at).await?;
    if store.snapshot(store.applied())?.erased_at() > at {
        return Err(shared.cannot_serve(whole, "a purge has erased terms meanwhile"));
    }
    Ok(())
}

async fn commit_while_splitting(shared: &Shared, whole: ShardId) -> Result<(Commit, Arc<Layout>)> {
    let (point, layout) = confirmed_layout(&shared.log).await;
    if !layout.placement.splitting.contains(&whole) {
        return Err(Error::Unavailable(format!("shard {whole} is not splitting at commit {}", point.newest)));
    }
    Ok((point.newest, layout))
}

/// Sorts the entries of `store` into files by their halves. Both halves call this, and share the work.
async fn separate(
    shared: &Shared,
    half: &Replica,
    store: Arc<ShardStore>,
    at: Commit,
    layout: Arc<Layout>,
) -> Result<()> {
    let whole = store.shard();
    let [_, upper] = whole.halves().expect("only a shard with halves is marked as splitting");
    let is_upper: IsUpper = Arc::new(test_for(upper, whole, at, layout)?);
    shared.make_room(shared.bytes_to_rewrite(&store)).await;
    check_room(shared, &store)?;
    store.set_shares_files(true);
    while half.role() == Role::HalfOf(whole) {
        // A store that has been set aside must not change any more.
        if !Arc::ptr_eq(&store, &shared.store_at(whole, at).await?) {
            return Err(shared.cannot_serve(whole, "it has been replaced"));
        }
        let (store, is_upper) = (store.clone(), is_upper.clone());
        match shared.env.tasks.blocking(move || store.separate_step(&is_upper)).await? {
            Separation::Advanced => {}
            Separation::Waiting => sleep(SEPARATION_RETRY_GAP).await,
            Separation::Done => break,
        }
    }
    Ok(())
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
    with_store(shared, whole, at, |store| cut(shared, store, whole, folder, at, layout)).await
}

/// Runs `work` on the store of `whole` once that has applied `at`, and takes it out of service if it turns out to be damaged.
async fn with_store<F: Future<Output = Result<()>>>(
    shared: &Shared,
    whole: ShardId,
    at: Commit,
    work: impl FnOnce(Arc<ShardStore>) -> F,
) -> Result<()> {
    let source = shared.replica(whole).ok_or_else(|| shared.cannot_serve(whole, "it is not here"))?;
    let outcome = work(shared.store_at(whole, at).await?).await;
    if let Err(error @ Error::Corrupt(_)) = &outcome {
        source.quarantine(error);
    }
    outcome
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
    let (belongs, retained) = (test_for(half, whole, at, layout.clone())?, store.retained());
    let inherited = move |side, quad: Quad, commit| {
        let has_moved =
            |hub: &Hub| hub.spread_from.is_some_and(|from| from <= at && retained.begins_before(from));
        let hub = Some(quad.object).filter(|it| side == Side::Object && whole.contains(it.bucket()));
        match hub.and_then(|object| layout.hubs.get(object)).filter(has_moved) {
            Some(hub) => inherited_of_hub(half, whole, quad, commit >= hub.spreading_from),
            None if belongs(side, quad) => Inherited::Version,
            None => Inherited::Nothing,
        }
    };
    check_room(shared, &store)?;
    let derive = move || store.derive_by_version(&folder.unfinished_path(), half, at, inherited);
    shared.env.tasks.blocking(derive).await?;
    tracing::info!(%whole, %half, commit = at, "derived a half");
    Ok(())
}

/// For an entry of a hub whose own bucket is in `whole`, if snapshots from before it spread are kept. The half gets what it
/// would have from the log, as another replica of it may: a query reads each shard on a replica of its own.
fn inherited_of_hub(half: ShardId, whole: ShardId, quad: Quad, is_of_spreading: bool) -> Inherited {
    let [has_subject, has_object] = [quad.subject, quad.object].map(|id| half.contains(id.bucket()));
    match (is_of_spreading && whole.contains(quad.subject.bucket()), has_subject, has_object) {
        (true, true, _) | (false, _, true) => Inherited::Version,
        (true, false, true) => Inherited::Tombstone,
        _ => Inherited::Nothing,
    }
}

/// Filling the disk would stop the whole as well. The other half may have taken its share already.
fn check_room(shared: &Shared, whole: &ShardStore) -> Result<()> {
    if shared.env.disk.free_bytes()? < shared.bytes_to_rewrite(whole) / 2 {
        return Err(Error::Disk(format!("no room to split shard {}", whole.shard())));
    }
    Ok(())
}

/// Says which entries of `whole` belong to its part `half` at commit `at`.
fn test_for(
    half: ShardId,
    whole: ShardId,
    at: Commit,
    layout: Arc<Layout>,
) -> Result<impl Fn(Side, Quad) -> bool + Send + Sync> {
    if at < layout.hubs.known_from() {
        return Err(Error::Unavailable(format!(
            "shard {whole} cannot be split at commit {at}, which is purged"
        )));
    }
    // While a hub spreads, nothing says which of the halves has an entry whose two ends are both in the whole.
    if layout.hubs.iter().any(|(object, _)| layout.hubs.state(object, at) == HubState::Spreading) {
        return Err(Error::Unavailable(format!(
            "shard {whole} cannot be split at commit {at}, where a hub spreads"
        )));
    }
    Ok(move |side, quad: Quad| {
        let is_with_object = side == Side::Object && layout.hubs.state(quad.object, at) == HubState::Plain;
        // A hub's entries that have moved to other shards are deleted here. Were they of neither half, no file that has one could be linked.
        let bucket = if is_with_object { quad.object } else { quad.subject }.bucket();
        half.contains(bucket.clamp(whole.start, whole.end - 1))
    })
}
