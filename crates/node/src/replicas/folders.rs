//! Where replicas are on disk: `shards/<shard>.<generation>`.
//!
//! A rebuilt replica gets a new generation, so that a compaction that is still running on the old one cannot
//! touch it. It is made under a name ending in `.part`, and renamed when it is whole. After a crash, the
//! newest whole generation of each shard counts and everything else is removed.

use std::collections::BTreeMap;

use hexad_model::{Error, Result, ShardId};
use hexad_runtime::{Disk, Env};
use hexad_store::{Cache, MANIFEST_FILE, ShardStore};

pub(crate) const FOLDER: &str = "shards";

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) struct Folder {
    pub shard: ShardId,
    pub generation: u64,
}

impl Folder {
    pub fn path(self) -> String {
        format!("{FOLDER}/{}.{}", self.shard, self.generation)
    }

    pub fn unfinished_path(self) -> String {
        self.path() + ".part"
    }

    /// This blocks.
    pub fn open(self, env: &Env, cache: &Cache) -> Result<ShardStore> {
        // The store would take the folder for a new one, and empty it.
        if !env.disk.exists(format!("{}/{MANIFEST_FILE}", self.path())) {
            return Err(Error::Corrupt(format!("{} has lost its manifest", self.path())));
        }
        ShardStore::open(env, &self.path(), self.shard, cache)
    }

    /// Gives the folder its real name, and removes the generations before it. Its files must be synced.
    pub fn finish(self, disk: &Disk) -> Result<()> {
        disk.sync_dir(self.unfinished_path())?;
        disk.rename(self.unfinished_path(), self.path())?;
        disk.sync_dir(FOLDER)?;
        remove_before(disk, self)
    }

    fn parse(name: &str) -> Option<Self> {
        let (shard, generation) = name.split_once('.')?;
        Some(Self { shard: shard.parse().ok()?, generation: generation.parse().ok()? })
    }
}

/// Removes the generations of a shard that are older than `first_kept`, whole or not.
pub(crate) fn remove_before(disk: &Disk, first_kept: Folder) -> Result<()> {
    for name in disk.list(FOLDER)? {
        let Some(folder) = Folder::parse(name.trim_end_matches(".part")) else { continue };
        if folder.shard == first_kept.shard && folder.generation < first_kept.generation {
            // Renamed first, so that a crash cannot leave a part of it that looks whole.
            if !name.ends_with(".part") {
                disk.rename(folder.path(), folder.unfinished_path())?;
                disk.sync_dir(FOLDER)?;
            }
            disk.remove_dir(folder.unfinished_path())?;
        }
    }
    Ok(())
}

/// The folder of each shard, after clearing away what a crash left.
pub(crate) fn recover(disk: &Disk) -> Result<Vec<Folder>> {
    disk.create_dir(FOLDER)?;
    let mut newest: BTreeMap<ShardId, Folder> = BTreeMap::new();
    for name in disk.list(FOLDER)? {
        if let Some(folder) = Folder::parse(&name) {
            let known = newest.entry(folder.shard).or_insert(folder);
            known.generation = known.generation.max(folder.generation);
        } else if name.ends_with(".part") {
            disk.remove_dir(format!("{FOLDER}/{name}"))?;
        }
    }
    newest.values().try_for_each(|&folder| remove_before(disk, folder))?;
    Ok(newest.into_values().collect())
}
