//! The replicas' part in a [purge](crate::purge), apart from the erasures that come with their feeds.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use hexad_log::{ShardEvent, Tick};
use hexad_model::{Commit, Error, Purge, Result, ShardId};
use hexad_runtime::{Disk, Task};
use hexad_store::{Lineage, MANIFEST_FILE, ShardStore, Snapshot};
use parking_lot::Mutex;
use tokio::time::sleep;

use super::folders::{self, FOLDER, Folder};
use super::replica::Contents;
use super::{Replica, Replicas, Role, Shared};
use crate::purge::Remains;

const RETRY_GAP: Duration = Duration::from_millis(250);
const GAP_AFTER_ERROR: Duration = Duration::from_secs(5);

/// Has the store sweep whenever the layout has a purge that it has not swept for, however long ago that began.
pub(super) async fn keep_sweeping(shared: &Shared, replica: &Replica, store: &Arc<ShardStore>) -> Infallible {
    let mut layouts = shared.log.watch_layout();
    while layouts.wait_for(|layout| layout.purge.through > store.swept_through()).await.is_ok() {
        match sweep_step(shared, replica, store).await {
            Ok(true) => {}
            Ok(false) => sleep(RETRY_GAP).await,
            Err(error) => {
                match error {
                    Error::Corrupt(_) => replica.quarantine(&error),
                    _ => {
                        shared.want_room();
                        tracing::warn!(shard = %replica.shard, %error, "a purge must wait");
                    }
                }
                sleep(GAP_AFTER_ERROR).await;
            }
        }
    }
    std::future::pending().await
}

/// False if it has to wait.
async fn sweep_step(shared: &Shared, replica: &Replica, store: &Arc<ShardStore>) -> Result<bool> {
    let layout = shared.log.layout();
    let Purge { through, began_at, .. } = layout.purge;
    // As for any move of the horizon, except that it does not wait for queries.
    let may_forget = shared.log.has_base(began_at) && layout.loads.iter().all(|&load| load >= through);
    if !may_forget || !replica.role().is_assigned() || shared.shares_files(replica.shard) {
        return Ok(false);
    }
    if store.durable() < through && store.applied() >= through {
        replica.flush_wanted.notify_one();
    }
    store.set_horizon_within(through, &layout);
    let (_turn, store) = (shared.compactions.acquire().await, store.clone());
    shared.env.tasks.blocking_in_background(move || store.sweep_step(through)).await
}

/// Whether the erasures of `tick` may be applied yet. An erasure raises the horizon, and the zone may need the store as it
/// was at its base. The leader has waited for the bases of all nodes that it could reach. On any other this fails, so that
/// the replica is copied, and its folder stays until the base has passed. A retired one has successors, and just waits.
pub(super) fn may_erase(
    shared: &Shared,
    replica: &Replica,
    store: &ShardStore,
    tick: &Tick,
) -> Result<bool, (Commit, Error)> {
    for (commit, event) in &tick.events {
        if let ShardEvent::Erase(erasure) = event
            && *commit > store.applied().max(replica.erases_through.load(Relaxed))
            && !matches!(replica.role(), Role::HalfOf(_))
            && !shared.log.has_base(erasure.horizon)
        {
            // A node that has just started does not know its base yet.
            let is_known = shared.log.standing().is_recorded;
            return if is_known && replica.role().is_assigned() {
                replica.refused_erasure.store(*commit, Relaxed);
                Err((*commit, Error::Unavailable("its zone has missed a purge".into())))
            } else {
                Ok(false)
            };
        }
    }
    Ok(true)
}

/// An erasure that a replica has [refused](may_erase), while it looks for a lender.
pub(super) struct Refusal {
    commit: Commit,
    /// The purge is about to trim the log, which may be all that the replica can go on from.
    pin: Task<()>,
}

impl Refusal {
    pub fn take(shared: &Shared, replica: &Replica) -> Option<Self> {
        let (commit, applied) = (replica.refused_erasure.swap(0, Relaxed), replica.store()?.applied());
        (applied < commit).then(|| Self { commit, pin: shared.log.pin(replica.shard, applied) })
    }

    /// Lets the replica go on in `folder`. It may be the last one, so it must not wait for its disk. Only its next flush does.
    pub fn erase_without_lender(self, shared: &Shared, replica: &Replica, folder: Folder) {
        replica.owed_copies.0.lock().entry(folder).or_insert_with(|| shared.new_folder(folder.shard));
        replica.erases_through.store(shared.log.known_commit().max(self.commit), Relaxed);
        *replica.pin.lock() = Some(self.pin);
    }
}

/// The folders that must be copied for their zone before they take another commit, each with the name of its copy.
///
/// A copy has the later generation, so a restart tries it first. If the log cannot bring it up to date, the other is found again.
#[derive(Clone, Default)]
pub(super) struct OwedCopies(Arc<Mutex<BTreeMap<Folder, Folder>>>);

impl OwedCopies {
    pub fn of(&self, folder: Folder) -> Option<Folder> {
        self.0.lock().get(&folder).copied()
    }

    /// Makes the copy, if one is owed. The folder's manifest must not change meanwhile. This blocks.
    pub fn settle(&self, disk: &Disk, folder: Folder) -> Result<()> {
        let Some(copy) = self.of(folder) else { return Ok(()) };
        folders::remove_if(disk, |it| it == copy)?;
        match ShardStore::link_synced_files(disk, &folder.path(), &copy.unfinished_path()) {
            // Without a manifest it is of no use to a recovery.
            Err(Error::Corrupt(_)) => {}
            linked => linked.and_then(|()| copy.finish(disk))?,
        }
        self.0.lock().remove(&folder);
        Ok(())
    }
}

impl Replicas {
    /// See [`hexad_exec::Host::dictionary`].
    pub(crate) async fn dictionary(&self, shard: ShardId, at: Commit) -> Result<Snapshot> {
        match self.0.log.layout().purge.is_blank() {
            true => self.snapshot(shard, at).await,
            false => self.latest_snapshot(shard, at).await,
        }
    }

    /// Adds what the folders of replicas still hold, going by what is on the disk. This blocks.
    pub(crate) fn find_remains(&self, purge: Purge, remains: &mut Remains) -> Result<()> {
        let disk = &self.0.env.disk;
        let (mut stores, mut unbuilt) = (Vec::new(), Vec::new());
        for held in self.0.held.read().values() {
            match held.replica.contents() {
                Contents::Lost => {}
                Contents::Unbuilt(store) => unbuilt.push(store.manifest_path()),
                Contents::Built(store) => stores.push(store),
            }
        }
        // All of a node's replicas apply an erasure at once.
        let needed_bytes: u64 = stores.iter().map(|store| store.bytes_to_erase()).sum();
        if purge.is_erasing() && disk.free_bytes()? < needed_bytes {
            self.0.want_room();
            remains.has_unswept_store = true;
            remains
                .old
                .push(format!("it needs {} MiB of free disk to erase terms", needed_bytes.div_ceil(1 << 20)));
        }
        for path in disk.list(FOLDER)?.into_iter().map(|name| format!("{FOLDER}/{name}")) {
            let manifest_path = format!("{path}/{MANIFEST_FILE}");
            if let Some(store) = stores.iter().find(|store| store.manifest_path() == manifest_path) {
                if store.swept_through() < purge.through {
                    remains.has_unswept_store = true;
                    remains.old.push(format!("{path} has yet to be merged"));
                } else if store.applied() < purge.erased_at || store.has_hidden_terms() {
                    remains.has_unswept_store |= store.has_hidden_terms();
                    remains.old.push(format!("{path} has yet to erase its terms"));
                } else if let Some(file) = store.unpurged_files()?.first() {
                    remains.old.push(format!("{file} has yet to be removed; restart the node if that lasts"));
                }
                // Or a power cut could bring back what was removed.
                disk.sync_dir(&path)?;
            } else if unbuilt.contains(&manifest_path) {
                // It has nothing from before the purge. What it is being given may have, so no term is erased meanwhile.
                remains.has_unswept_store = true;
                remains.unfinished.push(format!("{path} is being built"));
            } else if path.ends_with(".part") {
                remains.unfinished.push(format!("{path} is being written; restart the node if that lasts"));
            } else {
                if matches!(Lineage::read(disk, &path), Ok(Some((_, durable))) if (1..purge.ended_at).contains(&durable))
                {
                    remains.old.push(format!("{path} has yet to be replaced"));
                }
                remains.set_aside.push(path);
            }
        }
        disk.sync_dir(FOLDER)
    }
}
