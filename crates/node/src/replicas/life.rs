//! One replica from its start to its deletion: open it, serve it until something breaks, rebuild it, repeat.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use hexad_model::{Commit, Result, ShardId};
use hexad_store::ShardStore;
use tokio::time::sleep;

use super::folders::Folder;
use super::{Replica, Role, Shared, copy, follow, split, upkeep};

const RETRY_GAP_MIN: Duration = Duration::from_millis(100);
const RETRY_GAP_MAX: Duration = Duration::from_secs(2);

pub(super) async fn live(shared: Arc<Shared>, replica: Arc<Replica>, mut folder: Option<Folder>) {
    let shard = replica.shard;
    if folder.is_none() && replica.role() == Role::Assigned {
        // An empty store is right as of commit 0. The feed either goes on from there, or says that it cannot.
        let fresh = shared.new_folder(shard);
        folder = shared.finish(fresh, shared.create(fresh).await).await.ok().map(|()| fresh);
    }
    let mut next = folder;
    let mut has_looked_again = false;
    let mut gap = RETRY_GAP_MIN;
    loop {
        if let Some(folder) = next.take() {
            match shared.open(folder).await {
                Ok(store) => replica.publish(store),
                Err(error) => replica.condemn(&error),
            }
        }
        let at_least = match replica.store() {
            Some(store) => serve(&shared, &replica, &store).await,
            None => 0,
        };
        match rebuild(&shared, &replica, at_least).await {
            Ok(fresh) => {
                (folder, next, has_looked_again, gap) = (Some(fresh), Some(fresh), false, RETRY_GAP_MIN)
            }
            Err(error) => {
                replica.note_failed_build(&error);
                if gap == RETRY_GAP_MIN {
                    tracing::warn!(%shard, %error, "cannot build a replica yet");
                }
                // With no peer to copy from, it is worth finding out whether a failed read was a passing fault.
                if replica.store().is_none() && !std::mem::replace(&mut has_looked_again, true) {
                    next = shared.if_sound(folder).await;
                }
                sleep(gap).await;
                gap = (gap * 2).min(RETRY_GAP_MAX);
            }
        }
    }
}

/// Ends when the store can go no further, with the least commit that its replacement must hold.
async fn serve(shared: &Shared, replica: &Replica, store: &Arc<ShardStore>) -> Commit {
    let stranded = async {
        let at_least = follow::follow(shared, replica, store).await;
        // What it has is still right, and may be the last copy. Flushing also frees its memory.
        replica.note_stranded();
        upkeep::flush(shared, replica, store).await;
        // One that will not be replaced is scrubbed until it is deleted.
        replica.rest_until(Role::is_wanted).await;
        at_least
    };
    tokio::select! {
        biased;
        () = replica.condemned() => 0,
        at_least = stranded => at_least,
        never = upkeep::keep_up(shared, replica, store) => match never {},
    }
}

/// Makes a new folder that holds `at_least`. The old one stays until the new one is whole.
async fn rebuild(shared: &Shared, replica: &Replica, at_least: Commit) -> Result<Folder> {
    let role = replica.rest_until(Role::is_wanted).await;
    let fresh = shared.new_folder(replica.shard);
    let built = match role {
        Role::HalfOf(whole) => split::derive(shared, replica, whole, fresh).await,
        _ => copy::copy(shared, replica, fresh, at_least).await,
    };
    shared.finish(fresh, built).await.map(|()| fresh).inspect_err(|_| drop(replica.pin.lock().take()))
}

impl Shared {
    fn new_folder(&self, shard: ShardId) -> Folder {
        Folder { shard, generation: self.next_generation.fetch_add(1, Relaxed) }
    }

    async fn create(&self, folder: Folder) -> Result<()> {
        let (env, cache) = (self.env.clone(), self.cache.clone());
        let create =
            move || ShardStore::open(&env, &folder.unfinished_path(), folder.shard, &cache).map(drop);
        self.env.tasks.blocking(create).await
    }

    async fn open(&self, folder: Folder) -> Result<Arc<ShardStore>> {
        let (env, cache) = (self.env.clone(), self.cache.clone());
        self.env.tasks.blocking(move || folder.open(&env, &cache).map(Arc::new)).await
    }

    /// The folder, if every byte in it passes its checks.
    async fn if_sound(&self, folder: Option<Folder>) -> Option<Folder> {
        let store = self.open(folder?).await.ok()?;
        self.env.tasks.blocking(move || store.verify()).await.ok().and(folder)
    }

    /// Puts an unfinished folder in place of the shard's old one if it was `built`, and otherwise removes it.
    async fn finish(&self, folder: Folder, built: Result<()>) -> Result<()> {
        let disk = self.env.disk.clone();
        let finish = move || {
            let finished = built.and_then(|()| folder.finish(&disk));
            finished.or_else(|error| disk.remove_dir(folder.unfinished_path()).and(Err(error)))
        };
        self.env.tasks.blocking(finish).await
    }
}
