//! Building a replica from a peer's checkpoint.
//!
//! A large copy takes minutes, so it pins the log at the checkpoint, and afterwards replays what it missed.
//! Every file is checked before it counts, so that damage on one replica does not spread to the next.

use std::sync::Arc;
use std::time::Duration;

use hexad_model::{Cause, Commit, Error, NodeId, Result, ShardId};
use hexad_runtime::Message;
use hexad_store::{MANIFEST_FILE, ShardStore, verify_file};
use tokio::time::{Instant, timeout};

use super::folders::Folder;
use super::lend::{Borrow, GiveBack, Lent, ReadChunk};
use super::{Replica, Shared};

const CALL_TIMEOUT: Duration = Duration::from_secs(30);
/// Syncing as it goes keeps the commit log's own syncs from queueing behind gigabytes.
pub(super) const UNSYNCED_BYTES_MAX: u64 = 16 << 20;

/// Fills `folder`, under its unfinished name, from the first peer that can lend `at_least`.
pub(super) async fn copy(shared: &Shared, replica: &Replica, folder: Folder, at_least: Commit) -> Result<()> {
    let _turn = shared.builds.acquire().await;
    let mut failures = Vec::new();
    for lender in lenders(shared, folder.shard) {
        check_wanted(replica)?;
        let started = Instant::now();
        match copy_from(shared, replica, lender, folder, at_least).await {
            Ok(commit) => {
                tracing::info!(shard = %folder.shard, lender, commit, took = ?started.elapsed(), "copied a replica");
                return Ok(());
            }
            Err(error) => {
                shared.note_failed_write(replica, &error);
                failures.push(format!("node {lender}: {error}"));
            }
        }
    }
    Err(Error::Unavailable(format!("no peer can lend shard {}: {}", folder.shard, failures.join("; "))))
}

/// The serving replicas, best first. Last comes one other member, at random: if they are all behind or gone,
/// a node that has lately given the shard up may still have it.
pub(super) fn lenders(shared: &Shared, shard: ShardId) -> Vec<NodeId> {
    let placement = shared.log.layout().placement.clone();
    let serving =
        placement.shard(shard).map(|shard| shared.peers.preferred_replicas(&placement, shard, &shared.zone));
    let mut lenders = serving.unwrap_or_default();
    let other = shared.env.random.choose(placement.members()).map(|member| member.id);
    lenders.extend(other.filter(|other| !lenders.contains(other)));
    lenders.retain(|&node| node != shared.env.node);
    lenders
}

/// Fills `folder`, under its unfinished name, from `lender`, and returns the commit that it then holds.
pub(super) async fn copy_from(
    shared: &Shared,
    replica: &Replica,
    lender: NodeId,
    folder: Folder,
    at_least: Commit,
) -> Result<Commit> {
    let shard = folder.shard;
    let lent = call(shared, lender, Borrow { shard, at_least, takes_damaged: false }).await?;
    *replica.pin.lock() = Some(shared.log.pin(shard, lent.commit));
    let fetched = fetch_checkpoint(shared, replica, lender, folder, &lent).await;
    shared.env.net.send(lender, GiveBack { shard, loan: lent.loan });
    fetched?;
    let disk = shared.env.disk.clone();
    let runs = lent.files.into_iter().map(|(name, _)| name).filter(|name| name != MANIFEST_FILE);
    let mut paths = runs.map(move |name| format!("{}/{name}", folder.unfinished_path()));
    shared
        .env
        .tasks
        .blocking(move || paths.try_for_each(|path| verify_file(&disk, path, usize::MAX)))
        .await?;
    // Opening checks the manifest, and that each file is the one that it lists.
    let (env, cache) = (shared.env.clone(), shared.cache.clone());
    let open =
        move || ShardStore::open(&env, &folder.unfinished_path(), shard, &cache).map(|it| it.lineage());
    let layout_version = shared.env.tasks.blocking(open).await?.layout_version;
    // That layout is synced before the folder gets its name.
    shared.log.hear_of_layout(layout_version, lender);
    shared.log.layout_at_least(layout_version).await?;
    Ok(lent.commit)
}

/// Fills `folder`, under its unfinished name, with the files of the replica on `lender`, whether sound or not.
pub(super) async fn copy_unchecked(
    shared: &Shared,
    replica: &Replica,
    lender: NodeId,
    folder: Folder,
) -> Result<()> {
    let shard = folder.shard;
    let lent = call(shared, lender, Borrow { shard, at_least: 0, takes_damaged: true }).await?;
    let fetched = fetch_checkpoint(shared, replica, lender, folder, &lent).await;
    shared.env.net.send(lender, GiveBack { shard, loan: lent.loan });
    fetched
}

/// The free bytes that a node needs to copy a replica. Filling the disk would stop those that are already there.
pub(crate) fn bytes_to_copy(replica_bytes: u64) -> u64 {
    replica_bytes + replica_bytes / 4
}

async fn fetch_checkpoint(
    shared: &Shared,
    replica: &Replica,
    lender: NodeId,
    folder: Folder,
    lent: &Lent,
) -> Result<()> {
    let disk = shared.env.disk.clone();
    let prepare = move || {
        disk.remove_dir(folder.unfinished_path())?;
        disk.create_dir(folder.unfinished_path())?;
        disk.free_bytes()
    };
    let free_bytes = shared.env.tasks.blocking(prepare).await?;
    let bytes: u64 = lent.files.iter().map(|(_, len)| len).sum();
    if bytes_to_copy(bytes) > free_bytes {
        *shared.found_no_room_at.lock() = Some(Instant::now());
        return Err(Error::Disk(format!("no room for {bytes} bytes: {free_bytes} are free")));
    }
    for (name, len) in &lent.files {
        fetch_file(shared, replica, lender, folder, lent.loan, name, *len).await?;
    }
    Ok(())
}

async fn fetch_file(
    shared: &Shared,
    replica: &Replica,
    lender: NodeId,
    folder: Folder,
    loan: u64,
    name: &str,
    len: u64,
) -> Result<()> {
    let (tasks, path) = (&shared.env.tasks, format!("{}/{name}", folder.unfinished_path()));
    if name.contains('/') {
        return Err(Error::Corrupt(format!("a checkpoint lists {name}, which is outside its folder")));
    }
    let disk = shared.env.disk.clone();
    let file = Arc::new(tasks.blocking(move || disk.create(path)).await?);
    let (mut offset, mut synced) = (0, 0);
    while offset < len {
        check_wanted(replica)?;
        let chunk =
            call(shared, lender, ReadChunk { shard: folder.shard, loan, name: name.into(), offset }).await?;
        if chunk.is_empty() {
            return Err(Error::Corrupt(format!("{name} ends at byte {offset} of {len}")));
        }
        offset += chunk.len() as u64;
        let (file, must_sync) = (file.clone(), offset >= len.min(synced + UNSYNCED_BYTES_MAX));
        tasks
            .blocking(move || file.append(&chunk).and_then(|()| if must_sync { file.sync() } else { Ok(()) }))
            .await?;
        if must_sync {
            synced = offset;
        }
    }
    Ok(())
}

/// A replica that has been given up stops copying, and so leaves the lender's bandwidth to those that are needed.
pub(super) fn check_wanted(replica: &Replica) -> Result<()> {
    if replica.role().is_wanted() {
        return Ok(());
    }
    Err(Error::Unavailable(format!("shard {} is no longer assigned to this node", replica.shard)))
}

pub(super) async fn call<M: Message>(shared: &Shared, lender: NodeId, message: M) -> Result<M::Reply> {
    let silent = || Error::Unreachable { node: lender, cause: Cause::Failed("it does not answer".into()) };
    match timeout(CALL_TIMEOUT, shared.env.net.call(lender, message)).await {
        // It must not be taken for a fault of this node's disk.
        Ok(Err(Error::Disk(reason))) => {
            Err(Error::Unreachable { node: lender, cause: Cause::Failed(reason) })
        }
        Ok(reply) => reply,
        Err(_) => Err(silent()),
    }
}
