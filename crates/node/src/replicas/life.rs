//! One replica from its start to its deletion: open it, serve it until something breaks, rebuild it, repeat.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use hexad_model::{Commit, Result, ShardId};
use hexad_store::ShardStore;
use tokio::time::sleep;

use super::folders::{self, Folder};
use super::follow::Stranded;
use super::stores::Stores;
use super::{Replica, Role, Shared, copy, follow, missed_load, parents, purging, replay, split, upkeep};
use crate::ReplicaState;
use crate::node::confirmed_layout;

const RETRY_GAP_MIN: Duration = Duration::from_millis(100);
const RETRY_GAP_MAX: Duration = Duration::from_secs(2);

pub(super) async fn live(shared: Arc<Shared>, replica: Arc<Replica>, mut next: Option<Folder>) {
    let shard = replica.shard;
    // A store that is open removes and merges files. Until a quorum has answered, they may be another history's.
    let _ = replica.role.subscribe().wait_for(|&role| role != Role::Unconfirmed).await.map(drop);
    // An empty store is right as of commit 0. The feed either goes on from there, or says that it cannot. This is
    // tried until it works, because in a new cluster there may be no other replica to copy instead.
    while next.is_none() && replica.role().is_assigned() {
        let fresh = shared.new_folder(shard);
        match shared.finish(fresh, shared.create(fresh).await).await {
            Ok(()) => next = Some(fresh),
            Err(error) => {
                replica.note_failed_build(&error);
                shared.note_failed_write(&replica, &error);
                sleep(RETRY_GAP_MAX).await;
            }
        }
    }
    let mut stores = Stores::default();
    let mut gap = RETRY_GAP_MIN;
    loop {
        if let Some(folder) = next.take() {
            match shared.open(&replica, folder).await {
                Ok(store) => stores.publish(&replica, folder, store),
                Err(error) => {
                    shared.note_failed_write(&replica, &error);
                    shared.quarantine(&replica, &error);
                }
            }
        }
        let at_least = match replica.store().zip(stores.latest()) {
            Some((store, folder)) => serve(&shared, &replica, folder, &store).await,
            None => 0,
        };
        let refusal = purging::Refusal::take(&shared, &replica);
        match rebuild(&shared, &replica, at_least).await {
            Ok(fresh) => (next, gap) = (Some(fresh), RETRY_GAP_MIN),
            Err(error) => {
                replica.note_failed_build(&error);
                shared.note_failed_write(&replica, &error);
                replica.note_missing(at_least);
                if gap == RETRY_GAP_MIN {
                    tracing::warn!(%shard, %error, "cannot build a replica yet");
                }
                if let Some((refusal, folder)) = refusal.zip(stores.latest()) {
                    refusal.erase_without_lender(&shared, &replica, folder);
                }
                // With no peer to copy from, the node's own folders and the log are all that is left.
                next = stores.find_usable(&shared, &replica, at_least).await;
                if next.is_none() {
                    next = replay::begin_again(&shared, &replica, &mut stores).await;
                }
                sleep(gap).await;
                gap = (gap * 2).min(RETRY_GAP_MAX);
            }
        }
    }
}

/// Ends when the store can go no further, with the least commit that its replacement must hold.
async fn serve(shared: &Shared, replica: &Replica, folder: Folder, store: &Arc<ShardStore>) -> Commit {
    tokio::select! {
        biased;
        () = replica.quarantined() => 0,
        at_least = follow_until_stranded(shared, replica, store) => at_least,
        never = upkeep::keep_up(shared, replica, store) => match never {},
        never = remove_set_aside(shared, replica, folder, store) => match never {},
    }
}

/// Follows the feed, and fetches the files of the loads that it has missed. It ends as [`serve`] does.
async fn follow_until_stranded(shared: &Shared, replica: &Replica, store: &Arc<ShardStore>) -> Commit {
    loop {
        let following = replica.start_following(shared);
        let Stranded { commit, adoption } = follow::follow(shared, replica, store).await;
        // From here on no write relies on the replica, even if the load took it for a holder of its files.
        drop(following);
        // What it has is still right, and may be the last copy. Flushing also frees its memory.
        replica.note_stranded();
        upkeep::flush(shared, replica, store).await;
        // One that will not be replaced is scrubbed until it is deleted.
        let role = replica.rest_until(Role::is_wanted).await;
        // Files cannot be cut, so they are of no use to a half.
        let Some(adoption) = adoption.filter(|_| role.is_assigned()) else { return commit };
        let pin = shared.log.pin(replica.shard, store.applied());
        if !missed_load::fetch(shared, replica, adoption).await {
            return commit;
        }
        *replica.pin.lock() = Some(pin);
        replica.note_mended();
    }
}

/// Removes the shard's other folders, once `store` has synced every commit that they can hold, and the zone's other
/// shards have too. Until then, an old folder may be the only one that has a commit in common with them.
async fn remove_set_aside(
    shared: &Shared,
    replica: &Replica,
    kept: Folder,
    store: &ShardStore,
) -> Infallible {
    // A folder that is made from now on may be this one's replacement.
    let first_new = shared.next_generation.load(Relaxed);
    let is_set_aside = move |it: Folder| it.shard == kept.shard && it != kept && it.generation < first_new;
    while replica.owed_copies.of(kept).is_some() {
        sleep(RETRY_GAP_MIN).await;
    }
    // Unfinished ones count too: an earlier removal may have been cut short, or the clearing up after a build failed.
    while shared.env.retry_io(move |disk| folders::has_any(disk, is_set_aside)).await.unwrap_or(true) {
        let (point, _) = confirmed_layout(&shared.log).await;
        while store.applied() < point.newest || replica.state() != ReplicaState::Current {
            sleep(RETRY_GAP_MIN).await;
        }
        shared.log.hasten_base(point.newest);
        replica.flush_wanted.notify_one();
        while !shared.log.has_base(point.newest) || store.durable() < point.newest {
            sleep(RETRY_GAP_MIN).await;
        }
        while let Err(error) = shared.env.retry_io(move |disk| folders::remove_if(disk, is_set_aside)).await {
            tracing::warn!(shard = %kept.shard, %error, "cannot remove a folder that was set aside");
            sleep(RETRY_GAP_MAX).await;
        }
    }
    std::future::pending().await
}

/// Makes a new folder that holds `at_least`. The old one stays.
async fn rebuild(shared: &Shared, replica: &Replica, at_least: Commit) -> Result<Folder> {
    let role = replica.rest_until(Role::is_wanted).await;
    let fresh = shared.new_folder(replica.shard);
    let built = match role {
        Role::HalfOf(whole) => split::derive(shared, replica, whole, fresh).await,
        _ => match copy::copy(shared, replica, fresh, at_least).await {
            Ok(()) => Ok(()),
            Err(error) => parents::derive_again(shared, replica, fresh, at_least).await.unwrap_or(Err(error)),
        },
    };
    shared.finish(fresh, built).await.map(|()| fresh).inspect_err(|_| drop(replica.pin.lock().take()))
}

impl Shared {
    pub(super) fn new_folder(&self, shard: ShardId) -> Folder {
        Folder { shard, generation: self.next_generation.fetch_add(1, Relaxed) }
    }

    pub(super) async fn create(&self, folder: Folder) -> Result<()> {
        let (env, cache) = (self.env.clone(), self.cache.clone());
        let create =
            move || ShardStore::open(&env, &folder.unfinished_path(), folder.shard, &cache).map(drop);
        self.env.tasks.blocking(create).await
    }

    async fn open(&self, replica: &Replica, folder: Folder) -> Result<Arc<ShardStore>> {
        let (env, cache, log) = (self.env.clone(), self.cache.clone(), self.log.clone());
        let owed_copies = replica.owed_copies.clone();
        let open = move |_: &_| {
            let (disk, log, owed_copies) = (env.disk.clone(), log.clone(), owed_copies.clone());
            Ok(Arc::new(folder.open(&env, &cache)?.before_sync(move |lineage| {
                owed_copies.settle(&disk, folder)?;
                log.sync_layout(lineage.layout_version)
            })))
        };
        self.env.retry_io(open).await
    }

    /// Gives an unfinished folder its real name if it was `built`, and otherwise removes it.
    pub(super) async fn finish(&self, folder: Folder, built: Result<()>) -> Result<()> {
        let (disk, log) = (self.env.disk.clone(), self.log.clone());
        let finish = move || {
            // No store on the disk may be newer than the layout there.
            let finished =
                built.and_then(|()| log.sync_layout(Commit::MAX)).and_then(|()| folder.finish(&disk));
            finished.or_else(|error| disk.remove_dir(folder.unfinished_path()).and(Err(error)))
        };
        self.env.tasks.blocking(finish).await
    }
}
