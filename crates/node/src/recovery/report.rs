//! Finding out what a survivor's folder holds.

use std::time::UNIX_EPOCH;

use hexad_log::recovery::{self as log, LogReport};
use hexad_log::{LoadId, Notes};
use hexad_model::{Commit, Epoch, Error, Id, RandomId, Result, ShardId};
use hexad_runtime::{Disk, Env};
use hexad_store::{Cache, Lineage, Retained, ShardStore, highest_ids_in};
use serde::{Deserialize, Serialize};

use super::apply::original_files;
use super::mending::{KeptHistory, Mending};
use super::noted_commits::NotedCommits;
use super::undo::number_beyond_undone;
use crate::Identity;
use crate::membership::FOUNDING_VERSION;
use crate::replicas::folders::{self, Folder};

/// What one folder holds.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Report {
    pub identity: Identity,
    /// Drawn for this report. The new epoch is made from all of them, so no other recovery has the same.
    pub(super) nonce: RandomId,
    /// When it was made, or later if a recovery that was undone had counted further. The numbers of the new commits go on from that.
    #[serde(default)]
    pub(super) unix_us: u64,
    /// The later epoch that the folder's node has met, if any.
    pub(super) superseded_by: Option<Epoch>,
    pub(super) log: LogReport,
    pub(super) noted: NotedCommits,
    /// The stores that pass every check, or whose damage the recovery can repair.
    pub(super) stores: Vec<StoreReport>,
    /// The others, and those that a repair takes back to an earlier commit or leaves with misplaced hubs.
    pub(super) damaged_stores: Vec<DamagedStoreReport>,
    /// Any other reason to doubt the folder.
    pub(super) damage: Vec<String>,
    /// The staged files of bulk loads that pass every check.
    pub(super) staged: Vec<StagedFile>,
    /// Those that are dictionaries, each with its highest id of each kind and bucket.
    pub(super) staged_ids: Vec<(StagedFile, Vec<Id>)>,
}

type StagedFile = (LoadId, ShardId, String);

impl Report {
    /// What is damaged in the stores that a recovery builds again from their sound files.
    pub fn repairable_damage(&self) -> impl Iterator<Item = &str> {
        self.stores.iter().filter_map(|store| store.repairable_damage.as_deref())
    }

    /// Has the new commits' numbers also pass those of the recoveries that another folder has undone. This blocks.
    pub fn count_beyond_undone_in(&mut self, other: &Disk) -> Result<()> {
        self.unix_us = number_beyond_undone(other, self.unix_us)?.map_or(self.unix_us, |number| number.0);
        Ok(())
    }

    /// The store in `folder`, if it is damaged and has to be repaired before it is used.
    pub(super) fn store_to_repair(&self, folder: Folder) -> Option<&StoreReport> {
        let mut damaged = self.stores.iter().filter(|store| store.repairable_damage.is_some());
        damaged.find(|store| (store.shard, store.generation) == (folder.shard, folder.generation))
    }

    /// Whether anything shows that the folder has taken part in its cluster. Its stores alone do not: they can be lost
    /// with the log, and a voter need never have had one.
    pub(super) fn has_been_in_use(&self) -> bool {
        self.identity.has_joined
            || self.identity.has_lost_log
            || !self.log.intact.pieces.is_empty()
            || !self.stores.is_empty()
            || !self.damaged_stores.is_empty()
    }

    /// Whether two reports found the same in a folder, as they do unless its node has run in between.
    pub fn is_same_as(&self, other: &Self) -> bool {
        *self == Self { nonce: self.nonce, unix_us: self.unix_us, ..other.clone() }
    }
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct StoreReport {
    pub shard: ShardId,
    pub generation: u64,
    pub durable: Commit,
    /// The earliest commit that the store can be rolled back to.
    pub horizon: Commit,
    #[serde(default)]
    pub retained: Retained,
    pub lineage: Lineage,
    pub highest_ids: Vec<Id>,
    /// The damage that was found first, if the store has to be repaired. That loses nothing.
    pub repairable_damage: Option<String>,
    /// Whether its repair cannot tell which entries of hubs were its own. It is then of use only to a plan that
    /// [spreads the hubs](super::holders::Target::spreads_hubs) in every store.
    pub misplaces_hubs: bool,
    /// As [`ShardStore::foreign_inline_objects`]. `None` if the store has lost its whole object side.
    #[serde(default)]
    pub inline_hubs: Option<Vec<Id>>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct DamagedStoreReport {
    pub shard: ShardId,
    /// With the last commit that the store has synced. `None` if its manifest is lost too.
    pub lineage: Option<(Lineage, Commit)>,
    pub damage: String,
}

impl StoreReport {
    /// The last commit that it can be read at. The founding holds no quads, so even an empty store has that.
    pub fn last_commit(&self) -> Commit {
        self.durable.max(FOUNDING_VERSION)
    }
}

/// Reads every file of a node's folder, and changes nothing. `None` if no node has used it. This blocks.
///
/// Damage goes into the report. An I/O error or an unknown format is an error, since then nobody knows what the
/// folder holds. If a recovery has been applied and the node has not started since, the report is on the files from
/// before it. That is why a recovery that was cut short comes to the same plan again.
pub fn inspect(env: &Env) -> Result<Option<Report>> {
    inspect_beside(env, &[])
}

/// As [`inspect`], but a damaged dictionary may be [mended](super::mending) from the stores and logs in `other_folders`.
/// A plan must then be applied with those too.
pub fn inspect_beside(env: &Env, other_folders: &[Disk]) -> Result<Option<Report>> {
    inspect_keeping(env, other_folders, KeptHistory::All)
}

/// As [`inspect_beside`], with a choice of the history that a lost side is built with.
pub fn inspect_keeping(env: &Env, other_folders: &[Disk], kept: KeptHistory) -> Result<Option<Report>> {
    let now_us = env.clock.now().duration_since(UNIX_EPOCH).map_or(0, |since| since.as_micros() as u64);
    let unix_us = number_beyond_undone(&env.disk.read_only(), now_us)?.map_or(now_us, |number| number.0);
    let env = &Env { disk: before_recovery(&env.disk)?, ..env.clone() };
    let Some((identity, is_from_copy)) = read_identity(&env.disk)? else { return Ok(None) };
    let (mut stores, mut damaged_stores, mut damage) = (Vec::new(), Vec::new(), Vec::new());
    damage.extend(is_from_copy.then(|| "identity.json is damaged, so its copy is used".to_owned()));
    for folder in folders::list(&env.disk)? {
        let (store, harm) = match inspect_store(env, folder, other_folders, kept) {
            Err(error @ Error::Corrupt(_)) => (None, Some(error.to_string())),
            Err(error) => return Err(error),
            Ok(store) => (Some(store.clone()), store.repairable_damage),
        };
        if let Some(damage) = harm {
            let lineage = match Lineage::read(&env.disk, &folder.path()) {
                Err(Error::Corrupt(_)) => None,
                lineage => lineage?,
            };
            // A repair may take a store back to an earlier commit. Its manifest is still a witness of the later ones.
            let goes_back = |store: &StoreReport| lineage.as_ref().is_some_and(|it| it.1 > store.durable);
            if store.as_ref().is_none_or(|store| goes_back(store) || store.misplaces_hubs) {
                damaged_stores.push(DamagedStoreReport { shard: folder.shard, lineage, damage });
            }
        }
        stores.extend(store);
    }
    let later = identity.superseded_by(&env.disk)?;
    damage.extend(later.map(|later| format!("the cluster has gone on without it, as {later}")));
    let (log, staged) = (log::inspect(&env.disk)?, crate::load::intact_files(&env.disk)?);
    Ok(Some(Report {
        noted: NotedCommits::read(&env.disk, identity.epoch)?,
        identity,
        nonce: RandomId(env.random.u128()),
        unix_us,
        superseded_by: later,
        log,
        stores,
        damaged_stores,
        damage,
        staged_ids: staged_ids(env, &staged)?,
        staged,
    }))
}

/// The folder's files, or those from before a recovery that its node has yet to start from.
pub(super) fn before_recovery(disk: &Disk) -> Result<Disk> {
    Ok(disk.within(original_files(disk)?.unwrap_or_default()).read_only())
}

/// As [`Identity::read_or_copy`], but only an unused folder may have none.
pub(super) fn read_identity(disk: &Disk) -> Result<Option<(Identity, bool)>> {
    let found = Identity::read_or_copy(disk)?;
    if found.is_none() && (disk.exists(folders::FOLDER)? || disk.exists(log::VOTER_FOLDER)?) {
        return Err(Error::Invalid("this folder holds data, but no identity.json to say whose".into()));
    }
    Ok(found)
}

fn staged_ids(env: &Env, staged: &[StagedFile]) -> Result<Vec<(StagedFile, Vec<Id>)>> {
    let (cache, mut dictionaries) = (Cache::new(&env.memory), Vec::new());
    for file @ (load, shard, name) in staged {
        match highest_ids_in(
            crate::load::open_staged(&env.disk, *load, *shard, name)?,
            &cache,
            Notes::graphs_listed_by,
        ) {
            Ok(ids) if !ids.is_empty() => dictionaries.push((file.clone(), ids)),
            // A client can stage a file that passes its checksums and does not decode. No store can use that either.
            Ok(_) | Err(Error::Corrupt(_)) => {}
            Err(error) => return Err(error),
        }
    }
    Ok(dictionaries)
}

fn inspect_store(
    env: &Env,
    folder: Folder,
    other_folders: &[Disk],
    kept: KeptHistory,
) -> Result<StoreReport> {
    let (path, cache) = (folder.path(), Cache::new(&env.memory));
    let opened = ShardStore::open_existing(env, &path, folder.shard, &cache);
    let repairable_damage = match opened.and_then(|store| store.verify().map(|()| store)) {
        Ok(store) => return report_on_sound(folder, &store),
        Err(damage @ Error::Corrupt(_)) => Some(damage.to_string()),
        Err(error) => return Err(error),
    };
    let mending = Mending::prepare(env, "", folder, other_folders, kept)?;
    let (horizon, durable) = mending.commits()?.into_inner();
    let (lineage, highest_ids) = (
        mending.store.lineage().through(durable),
        mending.store.highest_ids(&mending.donors, Notes::graphs_listed_by)?,
    );
    let (Folder { shard, generation }, misplaces_hubs) = (folder, mending.misplaces_hubs());
    Ok(StoreReport {
        shard,
        generation,
        durable,
        horizon,
        retained: mending.retained(),
        lineage,
        highest_ids,
        repairable_damage,
        misplaces_hubs,
        inline_hubs: mending.store.foreign_inline_objects()?,
    })
}

fn report_on_sound(folder: Folder, store: &ShardStore) -> Result<StoreReport> {
    Ok(StoreReport {
        shard: folder.shard,
        generation: folder.generation,
        durable: store.durable(),
        horizon: store.horizon(),
        retained: store.retained(),
        lineage: store.lineage(),
        highest_ids: store.highest_ids(Notes::graphs_listed_by)?,
        repairable_damage: None,
        misplaces_hubs: false,
        inline_hubs: Some(store.foreign_inline_objects()?),
    })
}
