//! Finding what a damaged store has lost, in the other folders that are at hand.
//!
//! Running replicas mend each other, but only once a quorum has confirmed the placement. A recovery has none.

use std::path::Path;
use std::sync::Arc;

use hexad_log::recovery::Frames;
use hexad_model::{Error, Result};
use hexad_runtime::{Disk, Env};
use hexad_store::{Cache, DamagedStore, LoggedTerms, Unreadable};

use super::apply::original_files;
use crate::replicas::folders::{self, Folder};

/// A damaged store, and the other replicas of its shard that a repair may need.
pub(super) struct Mending {
    pub store: DamagedStore,
    pub donors: Vec<DamagedStore>,
}

impl Mending {
    /// For a store among the node's files in `source`. It only reads. This blocks.
    pub fn prepare(env: &Env, source: &str, folder: Folder, other_folders: &[Disk]) -> Result<Self> {
        let (path, cache) = (Path::new(source).join(folder.path()), Cache::new(&env.memory));
        let inspect =
            |env: &Env, path: &str| DamagedStore::inspect(env, path, folder.shard, &cache, Unreadable::Fails);
        let (mut store, mut donors) = (inspect(env, &path.to_string_lossy())?, Vec::new());
        if store.check_repairable(&[]).is_ok() {
            return Ok(Self { store, donors });
        }

        let mut disks = vec![env.disk.within(source).read_only()];
        for other in other_folders {
            disks.push(other.within(original_files(other)?.unwrap_or_default()).read_only());
        }
        for disk in &disks {
            for donor in folders::list(disk)?.into_iter().filter(|it| it.shard == folder.shard) {
                match inspect(&Env { disk: disk.clone(), ..env.clone() }, &donor.path()) {
                    Err(Error::Corrupt(_)) => {}
                    donor => donors.push(donor?),
                }
            }
        }
        let history = store.history();
        donors.iter().try_for_each(|donor| store.borrow_identical_runs(donor))?;
        let logs = disks.iter().map(Frames::find).collect::<Result<Vec<_>>>()?;
        store.patch_dictionary(&donors, |visit| {
            logs.iter().try_for_each(|log| log.for_each_term(folder.shard, &history, &mut *visit))
        })?;
        // A store that a split or a roll-back has made also has terms of commits beyond its history. A wrong guess at those is noticed.
        let logged: LoggedTerms = Arc::new(move |visit| {
            logs.iter().try_for_each(|log| log.for_each_term(folder.shard, &history, &mut *visit))?;
            logs.iter().try_for_each(|log| log.for_each_proposed_term(folder.shard, &mut *visit))
        });
        store.rebuild_dictionary_runs(&donors, logged)?;
        Ok(Self { store, donors })
    }
}
