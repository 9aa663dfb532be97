//! Where replicas are on disk: `shards/<shard>.<generation>`.
//!
//! A rebuilt replica gets a new generation, so that a compaction that is still running on the old one cannot
//! touch it. It is made under a name ending in `.part`, and renamed when it is whole.
//!
//! A generation that is damaged or cannot be read is set aside simply by staying where it is. It is removed once
//! another has caught up with the log and synced, and until then it can be tried again.

use futures::future::join_all;
use hexad_model::{Error, History, Result, ShardId};
use hexad_runtime::{Disk, Env};
use hexad_store::{Cache, Lineage, ShardStore};

pub(crate) const FOLDER: &str = "shards";

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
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
        let store = ShardStore::open_existing(env, &self.path(), self.shard, cache)?;
        store.remove_leftovers()?;
        Ok(store)
    }

    /// Gives the folder its real name. Its files must be synced.
    pub fn finish(self, disk: &Disk) -> Result<()> {
        disk.sync_dir(self.unfinished_path())?;
        disk.rename(self.unfinished_path(), self.path())?;
        disk.sync_dir(FOLDER)
    }

    /// Removes the folder, which must be a whole one.
    pub fn remove(self, disk: &Disk) -> Result<()> {
        // Renamed first, so that a crash cannot leave a part of it that looks whole.
        disk.rename(self.path(), self.unfinished_path())?;
        disk.sync_dir(FOLDER)?;
        disk.remove_dir(self.unfinished_path())
    }

    /// Takes the unfinished name too.
    pub(super) fn parse_either(name: &str) -> Option<Self> {
        Self::parse(name.trim_end_matches(".part"))
    }

    fn parse(name: &str) -> Option<Self> {
        let (shard, generation) = name.split_once('.')?;
        Some(Self { shard: shard.parse().ok()?, generation: generation.parse().ok()? })
    }
}

/// The whole folders, by shard and then by generation.
pub(crate) fn list(disk: &Disk) -> Result<Vec<Folder>> {
    let mut folders: Vec<Folder> = disk.list(FOLDER)?.iter().filter_map(|name| Folder::parse(name)).collect();
    folders.sort_unstable();
    Ok(folders)
}

/// The history of each whole folder whose manifest can be read. This changes nothing.
pub(crate) async fn histories(env: &Env) -> Result<Vec<History>> {
    let read_all =
        |disk: &Disk| Ok(Vec::from_iter(list(disk)?.into_iter().map(|it| (it, history(disk, it)))));
    // A replica may be the only witness of commits that every log has lost, so a passing error must not hide it.
    let try_again = async |(folder, read)| match read {
        Err(Error::Disk(_)) => env.retry_io(move |disk| history(disk, folder)).await,
        read => read,
    };
    let reads = join_all(env.retry_io(read_all).await?.into_iter().map(try_again)).await;
    Ok(reads.into_iter().filter_map(|read| read.ok()?).collect())
}

/// This blocks.
fn history(disk: &Disk, folder: Folder) -> Result<Option<History>> {
    let lineage = Lineage::read(disk, &folder.path())?;
    Ok(lineage.map(|(lineage, durable)| History::new(&lineage.terms, durable)))
}

/// Whether [`remove_if`] has anything to do.
pub(crate) fn has_any(disk: &Disk, is_unwanted: impl Fn(Folder) -> bool) -> Result<bool> {
    Ok(disk.list(FOLDER)?.iter().filter_map(|name| Folder::parse_either(name)).any(is_unwanted))
}

/// Removes the folders, whole or not, for which `is_unwanted` holds.
pub(crate) fn remove_if(disk: &Disk, is_unwanted: impl Fn(Folder) -> bool) -> Result<()> {
    for name in disk.list(FOLDER)? {
        match Folder::parse_either(&name).filter(|&folder| is_unwanted(folder)) {
            Some(folder) if name.ends_with(".part") => {
                // An earlier try may have renamed it and failed to sync. A crash would then bring back the old name.
                disk.sync_dir(FOLDER)?;
                disk.remove_dir(folder.unfinished_path())?;
            }
            Some(folder) => folder.remove(disk)?,
            None => {}
        }
    }
    Ok(())
}

/// The newest folder of each shard, after clearing away the unfinished ones that a crash left.
pub(crate) fn recover(disk: &Disk) -> Result<Vec<Folder>> {
    disk.create_dir(FOLDER)?;
    for name in disk.list(FOLDER)?.iter().filter(|name| name.ends_with(".part")) {
        // The last process may have been killed between renaming it and syncing. A crash would then bring back the
        // old name, on a folder that lacks some of its files.
        disk.sync_dir(FOLDER)?;
        disk.remove_dir(format!("{FOLDER}/{name}"))?;
    }
    let folders = list(disk)?;
    Ok(folders
        .chunk_by(|a, b| a.shard == b.shard)
        .filter_map(|generations| generations.last().copied())
        .collect())
}

#[cfg(test)]
mod tests {
    use hexad_runtime::sim;

    use super::*;

    #[test]
    fn a_removal_that_a_new_process_finishes_leaves_no_part_that_looks_whole() {
        for seed in 0..100 {
            sim::run(seed, async |world| {
                let folder = Folder { shard: ShardId { start: 0, end: 1 }, generation: 1 };
                let disk = world.start(1).disk;
                disk.create_dir(folder.path()).unwrap();
                for name in ["a", "b"] {
                    disk.write_atomically(format!("{}/{name}", folder.path()), b"x").unwrap();
                }
                disk.rename(folder.path(), folder.unfinished_path()).unwrap();
                world.kill(1);

                assert_eq!(recover(&world.start(1).disk), Ok(Vec::new()));
                world.crash(1);
                let disk = world.start(1).disk;
                for found in list(&disk).unwrap() {
                    assert_eq!(disk.list(found.path()).unwrap(), ["a", "b"], "seed {seed}");
                }
            });
        }
    }
}
