//! A shard's folders on this node, and what can be made of them when no peer can lend a sound replica.
//!
//! A folder that failed may pass a second look. If it does not, its sound files may still hold everything, and a new
//! folder is [built from them](DamagedStore), if need be together with what is left of the other replicas. The old one
//! is set aside like any other.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use hexad_model::{Commit, Error, NodeId, Result};
use hexad_store::{DamagedStore, ShardStore, Unreadable};
use tokio::time::Instant;

use super::folders::{self, Folder};
use super::{Replica, Shared, copy};

/// After this many looks at a folder have met an I/O error, which takes ten seconds, the error counts as damage.
const FAILED_READS_MAX: usize = 10;
/// A repair that has failed for want of sound files is tried again, since a peer may have come back. It reads whole
/// replicas, so it first rests for this many times as long as it took, and at least for [`REST_MIN`].
const REST_PER_ATTEMPT: u32 = 4;
const REST_MIN: Duration = Duration::from_secs(5);

/// What a replica's task knows of the shard's folders.
#[derive(Default)]
pub(super) struct Stores {
    /// Those that have been in service, the latest last. While a store is alive it may still write to its folder.
    opened: Vec<(Folder, Weak<ShardStore>)>,
    failures: BTreeMap<Folder, Failures>,
}

/// What has come of the looks at one folder.
#[derive(Default)]
struct Failures {
    failed_reads: usize,
    rests_until: Option<Instant>,
    /// Whether another folder has been made from it.
    is_repaired: bool,
    /// Whether a repair has failed for want of sound files.
    is_beyond_repair: bool,
    /// Whether the log has been [replayed](super::replay) in its place, or cannot be.
    is_replay_tried: bool,
}

impl Stores {
    /// Puts `store` into service.
    pub fn publish(&mut self, replica: &Replica, folder: Folder, store: Arc<ShardStore>) {
        self.opened.retain(|(_, store)| store.strong_count() > 0);
        self.opened.push((folder, Arc::downgrade(&store)));
        replica.publish(store);
    }

    /// The folder that was put into service last.
    pub fn latest(&self) -> Option<Folder> {
        self.opened.last().map(|&(folder, _)| folder)
    }

    /// Whether the log is worth a try. It gets one while the damaged folders last, so that a disk that spoils whatever
    /// is written does not fill up with further ones.
    pub fn is_replay_due(&self) -> bool {
        self.failures.values().any(|it| it.is_beyond_repair)
            && self.failures.values().all(|it| !it.is_replay_tried)
    }

    pub fn note_replay_tried(&mut self) {
        self.failures.values_mut().for_each(|it| it.is_replay_tried = true);
    }

    /// The newest folder that is not in use, holds `at_least`, and passes every check, if need be after a repair.
    pub async fn find_usable(
        &mut self,
        shared: &Shared,
        replica: &Replica,
        at_least: Commit,
    ) -> Option<Folder> {
        let (disk, shard) = (shared.env.disk.clone(), replica.shard);
        let folders = shared.env.tasks.blocking(move || folders::list(&disk)).await.ok()?;
        self.failures.retain(|folder, _| folders.contains(folder));
        for folder in folders.into_iter().rev().filter(|folder| folder.shard == shard) {
            let is_in_use =
                self.opened.iter().any(|(used, store)| *used == folder && store.strong_count() > 0);
            let (failures, started) = (self.failures.entry(folder).or_default(), Instant::now());
            if is_in_use || failures.is_repaired || failures.rests_until > Some(started) {
                continue;
            }
            let unreadable = if failures.failed_reads < FAILED_READS_MAX {
                Unreadable::Fails
            } else {
                Unreadable::IsDamage
            };
            match check_or_repair(shared, replica, folder, at_least, unreadable).await {
                Ok(None) => {}
                Ok(Some(usable)) => {
                    *failures = Failures { is_repaired: usable != folder, ..Failures::default() };
                    return Some(usable);
                }
                Err(error @ Error::UnknownFormat(_)) => shared.env.halt(error),
                Err(Error::Disk(_)) if unreadable == Unreadable::Fails => failures.failed_reads += 1,
                Err(error) => {
                    failures.is_beyond_repair = matches!(error, Error::Corrupt(_));
                    let rest = REST_MIN.max(started.elapsed() * REST_PER_ATTEMPT);
                    if failures.rests_until.replace(Instant::now() + rest).is_none() {
                        tracing::error!(%shard, %error, "a damaged replica cannot be repaired yet");
                    }
                }
            }
        }
        None
    }
}

/// `folder` if it is sound, and otherwise a sound one that is made from it. `None` if it ends before `at_least`.
async fn check_or_repair(
    shared: &Shared,
    replica: &Replica,
    folder: Folder,
    at_least: Commit,
    unreadable: Unreadable,
) -> Result<Option<Folder>> {
    let (env, cache) = (shared.env.clone(), shared.cache.clone());
    let check = move || {
        let store = ShardStore::open_existing(&env, &folder.path(), folder.shard, &cache)?;
        if store.durable() < at_least { Ok(None) } else { store.verify().map(|()| Some(folder)) }
    };
    match shared.env.tasks.blocking(check).await {
        Err(Error::Corrupt(_)) => {}
        Err(Error::Disk(_)) if unreadable == Unreadable::IsDamage => {}
        checked => return checked,
    }

    let _turn = shared.builds.acquire().await;
    let store = inspect(shared, replica, folder.path(), unreadable).await?;
    if store.durable() < at_least {
        return Ok(None);
    }
    let (fresh, mut borrowed) = (shared.new_folder(folder.shard), Vec::new());
    let built = repair(shared, replica, store, fresh, &mut borrowed).await;
    let disk = shared.env.disk.clone();
    // They keep their unfinished names, so a restart removes them too.
    let remove =
        move || borrowed.iter().try_for_each(|copy: &Folder| disk.remove_dir(copy.unfinished_path()));
    let removed = shared.env.tasks.blocking(remove).await;
    shared.finish(fresh, built.and(removed)).await?;
    tracing::info!(shard = %folder.shard, "repaired a replica from the files that are intact");
    Ok(Some(fresh))
}

/// Fills `fresh`, under its unfinished name. The copies of peers' replicas that this takes are added to `borrowed`.
async fn repair(
    shared: &Shared,
    replica: &Replica,
    mut store: DamagedStore,
    fresh: Folder,
    borrowed: &mut Vec<Folder>,
) -> Result<()> {
    let placement = shared.log.layout().placement.clone();
    let holders = placement.shard(fresh.shard).into_iter().flat_map(|shard| &shard.replicas);
    let mut peers: Vec<NodeId> = holders.map(|it| it.node).filter(|&node| node != shared.env.node).collect();
    let mut donors: Vec<DamagedStore> = Vec::new();
    loop {
        let scratch = borrowed.last().map(|copy| format!("{}/voted", copy.unfinished_path()));
        let attempt = move || {
            let taken = donors.last().map_or(Ok(()), |newest| store.take_identical_runs(newest));
            scratch.into_iter().for_each(|scratch| store.outvote_damage(&donors, &scratch));
            let patched = taken.and_then(|()| store.patch_dictionary(&donors, |_| Ok(())));
            (patched.and_then(|()| store.repair(&fresh.unfinished_path(), &donors)), store, donors)
        };
        let repaired;
        (repaired, store, donors) = shared.env.tasks.blocking(attempt).await;
        let Err(error) = repaired else { return Ok(()) };
        let donor = loop {
            let (peer, copy) = (peers.pop().ok_or_else(|| error.clone())?, shared.new_folder(fresh.shard));
            borrowed.push(copy);
            if copy::copy_for_repair(shared, replica, peer, copy, store.damage()).await.is_ok()
                && let Ok(donor) = inspect(shared, replica, copy.unfinished_path(), Unreadable::Fails).await
            {
                break donor;
            }
        };
        donors.push(donor);
    }
}

async fn inspect(
    shared: &Shared,
    replica: &Replica,
    path: String,
    unreadable: Unreadable,
) -> Result<DamagedStore> {
    let (env, cache, shard) = (shared.env.clone(), shared.cache.clone(), replica.shard);
    shared.env.tasks.blocking(move || DamagedStore::inspect(&env, &path, shard, &cache, unreadable)).await
}
