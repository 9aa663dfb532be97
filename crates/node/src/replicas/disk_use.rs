//! Telling what this node keeps on its disk from what will go, and having what is optional give way.
//!
//! The node *keeps* the listed runs of its lasting replicas. All else among the shards and the loads is *passing*: extras, copies,
//! the output of merges, and folders on their way out. Of that, extras are *optional*. Whatever is short of room says
//! so here. The leader then drops the node's extra, which does not come back for a while.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use hexad_model::{Placement, Result};
use hexad_runtime::Disk;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use super::folders::{FOLDER, Folder};
use super::replica::{Contents, Kind};
use super::{Replicas, Role, Shared};
use crate::load::STAGING_FOLDER;

/// For so long after room was short, nothing optional is kept.
const WANTED_TIME: Duration = Duration::from_secs(600);
/// The longest wait for room: a review of the leader's, one of the node's, and a deletion. A loader bears more.
const GIVE_WAY_TIME: Duration = Duration::from_secs(15);
const POLL_GAP: Duration = Duration::from_millis(100);

/// What a node's disk would have free without some of its files. A figure is zero if there are no such files.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiskUse {
    pub free_bytes_without_extras: u64,
    /// Without all that is passing. Files with several names count for each, so it may be too much.
    pub free_bytes_at_rest: u64,
    /// Whether a write, a load, a repair or a purge has lately been short of room.
    pub is_room_wanted: bool,
}

#[derive(Default)]
pub(super) struct Room {
    measured: DiskUse,
    wanted_at: Option<Instant>,
    /// Until then, files that have been given up may be making room.
    expected_until: Option<Instant>,
    /// When a load last found too little, beside replicas that have split or moved away.
    lacked_at: Option<Instant>,
}

pub(super) async fn keep_measuring(shared: Arc<Shared>) {
    loop {
        sleep(shared.settings.review_interval).await;
        // Only crowding, a repair and an extra make the leader ask.
        let layout = shared.log.layout();
        let Placement { given_up, draining, .. } = &*layout.placement;
        if layout.bands.is_empty()
            && given_up.is_empty()
            && draining.is_empty()
            && !shared.has_optional_files()
        {
            shared.room.lock().measured = DiskUse::default();
            continue;
        }
        let replicas = Replicas(shared.clone());
        let measured = shared.env.tasks.blocking(move || replicas.measure_disk()).await;
        if let Some(measured) = shared.env.tasks.setbacks().note("measuring the disk", measured) {
            shared.room.lock().measured = measured;
        }
    }
}

/// The size of the files in `folder`, which has no folders. This blocks.
pub(super) fn folder_bytes(disk: &Disk, folder: &Path) -> Result<u64> {
    files_bytes(disk, folder, disk.list(folder)?)
}

/// One that has gone since it was listed counts as empty.
fn files_bytes(disk: &Disk, folder: &Path, names: Vec<String>) -> Result<u64> {
    let reader = disk.read_only();
    let size_bytes = |name: String| match reader.open(folder.join(&name)) {
        Err(_) if !disk.exists(folder.join(&name))? => Ok(0),
        opened => opened?.len(),
    };
    names.into_iter().map(size_bytes).sum()
}

impl Replicas {
    pub(crate) fn disk_use(&self) -> DiskUse {
        let is_room_wanted = self.0.is_room_wanted();
        DiskUse { is_room_wanted, ..self.0.room.lock().measured }
    }

    /// As [`Shared::make_room`], for a load that is otherwise refused. Replicas that have split or moved away then wait for no query.
    pub(crate) async fn make_room_for_load(&self, bytes: u64) {
        let has_retired =
            self.0.held.read().values().any(|held| matches!(held.replica.role(), Role::Retired { .. }));
        if has_retired && !self.0.has_free(bytes).await {
            self.0.room.lock().lacked_at = Some(Instant::now());
            self.0.expect_room();
        }
        self.0.make_room(bytes).await;
    }

    /// See [`Shared::want_room`].
    pub(crate) fn want_room(&self) {
        self.0.want_room();
    }

    /// See [`Shared::make_room`].
    pub(crate) async fn make_room(&self, bytes: u64) {
        self.0.make_room(bytes).await;
    }

    /// This blocks.
    fn measure_disk(&self) -> Result<DiskUse> {
        let disk = &self.0.env.disk;
        let (mut extra_bytes, mut passing_bytes) = (0, 0);
        for name in disk.list(FOLDER)? {
            let path = Path::new(FOLDER).join(&name);
            let replica = Folder::parse_either(&name).and_then(|folder| self.0.replica(folder.shard));
            let is_here =
                |store: &Arc<hexad_store::ShardStore>| Path::new(&store.manifest_path()).starts_with(&path);
            match replica.map(|replica| (replica.role(), replica.contents())) {
                Some((role, _)) if role.is_extra() => extra_bytes += folder_bytes(disk, &path)?,
                Some((Role::Assigned(Kind::Lasting), Contents::Built(store))) if is_here(&store) => {
                    passing_bytes += files_bytes(disk, &path, store.unlisted_files()?)?;
                }
                _ => passing_bytes += folder_bytes(disk, &path)?,
            }
        }
        // Those of a load that has ended are the replicas' own files by now.
        for load in &self.0.log.layout().loads {
            let folder = Path::new(STAGING_FOLDER).join(load.to_string());
            for shard in disk.list(&folder)? {
                passing_bytes += folder_bytes(disk, &folder.join(shard))?;
            }
        }
        let free_bytes = disk.free_bytes()?;
        let free_without = |bytes: u64| if bytes == 0 { 0 } else { free_bytes.saturating_add(bytes) };
        Ok(DiskUse {
            free_bytes_without_extras: free_without(extra_bytes),
            free_bytes_at_rest: free_without(extra_bytes + passing_bytes),
            is_room_wanted: false,
        })
    }
}

impl Shared {
    pub(super) fn is_room_wanted(&self) -> bool {
        self.room.lock().wanted_at.is_some_and(|at| at.elapsed() < WANTED_TIME)
    }

    pub(super) fn does_load_lack_room(&self) -> bool {
        self.room.lock().lacked_at.is_some_and(|at| at.elapsed() < GIVE_WAY_TIME)
    }

    /// True if the disk cannot say, which the caller then finds for itself.
    async fn has_free(&self, bytes: u64) -> bool {
        let disk = self.env.disk.clone();
        self.env.tasks.blocking(move || disk.free_bytes()).await.map_or(true, |free| free >= bytes)
    }

    fn has_optional_files(&self) -> bool {
        self.held.read().values().any(|held| held.replica.role().is_extra())
    }

    /// Has what is optional give way, since the disk may be too full for other work.
    pub(super) fn want_room(&self) {
        if self.has_optional_files() {
            self.room.lock().wanted_at = Some(Instant::now());
        }
    }

    /// Notes that files are about to go.
    pub(super) fn expect_room(&self) {
        self.room.lock().expected_until = Some(Instant::now() + GIVE_WAY_TIME);
    }

    /// Waits a while for the disk to have `bytes` free, if what is optional or is going can see to that. The caller checks.
    pub(super) async fn make_room(&self, bytes: u64) {
        // More is likely to follow, and need not wait then.
        if self.has_optional_files() && !self.has_free(bytes.saturating_mul(2)).await {
            self.want_room();
            self.expect_room();
        }
        let expected_until = self.room.lock().expected_until;
        while expected_until.is_some_and(|until| Instant::now() < until) && !self.has_free(bytes).await {
            sleep(POLL_GAP).await;
        }
    }
}
