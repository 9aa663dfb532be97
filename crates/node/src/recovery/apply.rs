//! Changing one survivor's folder, in a way that loses nothing and can be cut short at any moment.
//!
//! ```text
//! before-recovery/<n>/   all that the folder held, as hard links; it stays until an operator deletes it
//! recovery.part/         the new log and stores, while they are built
//! recovery.json          names the former, from when the folder first changes until the node next starts
//! recovered              an empty file that stays, so that the node is not taken for one that began with nothing
//! ```
//!
//! The new files are built beside the old ones and checked, and only then moved into place. For as long as
//! `recovery.json` is there, any recovery starts over from the files that it names, so there is no half-done state to
//! go on from. A node refuses a folder whose recovery has not finished.

use std::collections::{BTreeMap, BTreeSet};

use hexad_log::LoadId;
use hexad_log::recovery::{self as log, Frames, NewBase};
use hexad_model::{Error, Layout, NodeId, RaftTerms, Result, Timeline};
use hexad_runtime::{Disk, Env};
use hexad_store::{Cache, ShardStore};
use hexad_stored::{Stored, Syntax};
use serde::{Deserialize, Serialize};

use super::holders::Bridge;
use super::mending::{KeptHistory, Mending};
use super::{Plan, Report};
use crate::load;
use crate::membership::{
    CONTESTED_FILE, IDENTITY_COPY_FILE, IDENTITY_FILE, SUPERSEDED_FILE, UNTOLD_FILE, last_commit,
    shown_commit,
};
use crate::replicas::apply_tick;
use crate::replicas::folders::{self, Folder};

pub(crate) const KEPT_FOLDER: &str = "before-recovery";
pub(super) const WORK_FOLDER: &str = "recovery.part";
pub(super) const PROGRESS_FILE: &str = "recovery.json";
pub(super) const MARK_FILE: &str = "recovered";
/// The folders that a recovery replaces.
pub(super) const REPLACED: [&str; 2] = [log::FOLDER, folders::FOLDER];
/// The files that keep a node stopped, or have it stop others. They are about the epoch that the folder leaves.
pub(super) const STOP_NOTES: [&str; 3] = [SUPERSEDED_FILE, CONTESTED_FILE, UNTOLD_FILE];

/// The files that say how far the epoch had come that the folder leaves.
pub(super) const COMMIT_NOTES: [&str; 2] = [last_commit::FILE, shown_commit::FILE];

#[derive(Default, Serialize, Deserialize)]
struct Progress {
    /// The folder that holds the files from before the recovery.
    original: String,
    is_finished: bool,
    /// Every node whose report the plan was made from.
    survivors: Vec<NodeId>,
    /// The bulk loads whose staged files stay. The numbers of the others may name other loads in the new history.
    kept_loads: BTreeSet<LoadId>,
}

impl Stored for Progress {
    const KIND: &'static str = "recovery";
    const VERSION: u32 = 1;
    const IS_DOUBLED: bool = true;
    const SYNTAX: Syntax = Syntax::Text;
}

impl Progress {
    fn read(disk: &Disk) -> Result<Option<Self>> {
        disk.read_record(PROGRESS_FILE)
    }

    fn write(&self, disk: &Disk) -> Result<()> {
        disk.write_record(PROGRESS_FILE, self)
    }
}

/// Keeps the node from starting, until the folder has been rebuilt from the files in `original`.
pub(super) fn note_unfinished(disk: &Disk, original: &str) -> Result<()> {
    Progress { original: original.into(), ..Progress::default() }.write(disk)
}

/// Where the folder's files from before a recovery are, unless its node has started since.
pub(super) fn original_files(disk: &Disk) -> Result<Option<String>> {
    let Some(Progress { original, is_finished, .. }) = Progress::read(disk)? else { return Ok(None) };
    if disk.exists(&original)? {
        Ok(Some(original))
    } else if is_finished {
        // The operator has deleted them, which is safe once the recovery has finished.
        Ok(None)
    } else {
        Err(Error::Corrupt(format!("a recovery was cut short, and {original} is missing")))
    }
}

/// Refuses a folder whose recovery was cut short. Gives the survivors of one that its node has yet to start from.
pub(crate) fn check_finished(disk: &Disk) -> Result<Vec<NodeId>> {
    let Some(progress) = Progress::read(disk)? else { return Ok(Vec::new()) };
    if !progress.is_finished {
        return Err(Error::Invalid(
            "a recovery of this folder was cut short, or its undoing; run `hexad recover` again, as before"
                .into(),
        ));
    }
    Ok(progress.survivors)
}

/// Whether a recovery has written this folder. That its node was a survivor does not say so: it may have been emptied since.
pub(crate) fn was_recovered(disk: &Disk) -> Result<bool> {
    // Versions up to 0.2.0 left no mark.
    Ok(disk.exists(MARK_FILE)? || disk.exists(KEPT_FOLDER)?)
}

/// Called before a node first uses its files. From then on, a recovery starts from those and not from the former.
pub(crate) fn make_final(disk: &Disk) -> Result<()> {
    // Not sooner, since a recovery that is repeated with more folders may keep more loads.
    if let Some(progress) = Progress::read(disk)? {
        load::remove_all_but(disk, &progress.kept_loads)?;
    }
    disk.remove(PROGRESS_FILE)?;
    disk.sync_dir("")?;
    disk.remove_dir(WORK_FOLDER)
}

impl Plan {
    /// Fails unless the plan was made from `current`, a report on a folder as it is now. Call it for all of a
    /// machine's folders before applying the plan to any.
    pub fn check(&self, current: &Report) -> Result<()> {
        let node = current.identity.node;
        match self.reports.get(&node) {
            Some(report) if report.is_same_as(current) => Ok(()),
            Some(_) => Err(Error::Invalid(format!(
                "the report on node {node} is stale: its folder has changed since. Write every report again"
            ))),
            None => Err(Error::Invalid(format!("there is no report on node {node}"))),
        }
    }

    /// The other nodes whose logs `node` has to replay. Nearly always there are none.
    pub fn logs_needed_by(&self, node: NodeId) -> BTreeSet<NodeId> {
        self.logs_read_by(node).into_iter().filter(|&voter| voter != node).collect()
    }

    fn logs_read_by(&self, node: NodeId) -> BTreeSet<NodeId> {
        let of_stores = self.holders.iter().filter(|it| it.node == node).flat_map(|it| &it.bridges);
        let of_keys = self.salvaged_keys.iter().filter(|_| node == self.voter()).flat_map(|it| &it.bridges);
        of_stores.chain(of_keys).map(|bridge| bridge.voter).collect()
    }

    /// Fails unless `other_folders` hold [the logs that `node` needs](Self::logs_needed_by). This blocks.
    pub fn check_logs(&self, node: NodeId, own: &Disk, other_folders: &[Disk]) -> Result<()> {
        self.logs_needed_by(node)
            .into_iter()
            .try_for_each(|voter| self.find_log(voter, own, other_folders).map(drop))
    }

    /// Rewrites one survivor's folder, of which `current` is a report made since it was locked. Returns the folder
    /// within it that keeps the former files. If it fails or is cut short, it can be run again. This blocks.
    pub fn apply(&self, env: &Env, current: &Report) -> Result<String> {
        self.apply_with_logs(env, current, &[])
    }

    /// As [`Plan::apply`], for a node that [needs the logs](Self::logs_needed_by) in `other_folders`, or was
    /// [inspected beside](super::inspect_beside) them. Those are only read.
    pub fn apply_with_logs(&self, env: &Env, current: &Report, other_folders: &[Disk]) -> Result<String> {
        self.check(current)?;
        let (disk, format) = (&env.disk, self.restart.layout.format);
        // An earlier format has no place for a store's history. No node starts on the new files until the identity names it.
        disk.format().raise(format);
        disk.remove_dir(WORK_FOLDER)?;
        disk.create_dir(WORK_FOLDER)?;
        let original = original_files(disk)?;
        // What was built in vain may have filled the disk.
        self.build(env, current, original.as_deref().unwrap_or("."), other_folders)
            .inspect_err(|_| _ = disk.remove_dir(WORK_FOLDER))?;
        let original = original.map_or_else(|| keep_contents(disk, KEPT_FOLDER), Ok)?;

        let progress = Progress {
            original,
            is_finished: false,
            survivors: self.recovery.survivors.clone(),
            kept_loads: self.kept_loads[&current.identity.node].clone(),
        };
        progress.write(disk)?;
        for name in REPLACED {
            disk.remove_dir(name)?;
            disk.rename(format!("{WORK_FOLDER}/{name}"), name)?;
        }
        disk.remove_dir(WORK_FOLDER)?;
        STOP_NOTES.into_iter().chain(COMMIT_NOTES).try_for_each(|name| disk.remove(name))?;
        shown_commit::begin(disk, self.epoch)?;
        disk.create(MARK_FILE)?.sync()?;
        disk.sync_dir("")?;
        current.identity.clone().recovered_into(self.epoch, self.recovery.clone(), format).write(disk)?;
        let progress = Progress { is_finished: true, ..progress };
        progress.write(disk)?;
        Ok(progress.original)
    }

    /// Builds the node's new log and stores in the work folder, from the files in `source`.
    fn build(&self, env: &Env, report: &Report, source: &str, other_folders: &[Disk]) -> Result<()> {
        let node = report.identity.node;
        let link =
            |path: &str| env.disk.hard_link_all(format!("{source}/{path}"), format!("{WORK_FOLDER}/{path}"));
        let work = &Env { disk: env.disk.within(WORK_FOLDER), ..env.clone() };
        work.disk.create_dir(folders::FOLDER)?;
        let find = |voter| Ok((voter, self.find_log(voter, &env.disk, other_folders)?));
        let logs: BTreeMap<NodeId, Frames> =
            self.logs_read_by(node).into_iter().map(find).collect::<Result<_>>()?;
        for holder in self.holders.iter().filter(|holder| holder.node == node) {
            let mut folder = holder.folder.unwrap_or(Folder { shard: holder.shard, generation: 0 });
            if holder.folder.is_some() {
                if let Some(store) = report.store_to_repair(folder) {
                    let kept =
                        if store.misplaces_hubs { KeptHistory::All } else { KeptHistory::WithoutSpreading };
                    let mending = Mending::prepare(env, source, folder, other_folders, kept)?;
                    if (*mending.commits()?.end(), mending.misplaces_hubs())
                        != (store.durable, store.misplaces_hubs)
                    {
                        return Err(Error::Invalid(
                            "other folders are at hand than when the report was written".into(),
                        ));
                    }
                    mending.repair(&format!("{WORK_FOLDER}/{}", folder.path()))?;
                } else {
                    link(&folder.path())?;
                }
                if holder.durable > self.commit {
                    folder = self.roll_back(work, folder)?;
                }
            }
            if !holder.bridges.is_empty() {
                self.replay_bridges(env, folder, &holder.bridges, &logs)?;
            }
            if self.spreads_hubs {
                folder = self.spread_hubs(work, folder)?;
            }
            if holder.folder.is_some() {
                self.check_history(work, folder)?;
            }
        }
        if node == self.restart.voter && self.restart.keeps_entries {
            link(log::VOTER_FOLDER)?;
        } else if node == self.restart.voter {
            let keys = self.salvaged_keys.clone().unwrap_or_default();
            if keys.own_through > 0 {
                link(log::VOTER_FOLDER)?;
            }
            let mut base = NewBase::begin(&work.disk, &self.restart, keys.own_through)?;
            for Bridge { voter, commits, terms } in keys.bridges {
                base.add_keys(&logs[&voter], commits, &terms)?;
            }
            if !keys.is_complete {
                base.give_up_other_keys();
            }
            base.write()?;
        }
        log::restart(&work.disk, node, &self.restart)
    }

    /// Fails unless a store that has been built holds every snapshot that the new layout promises.
    fn check_history(&self, env: &Env, folder: Folder) -> Result<()> {
        let Layout { format, timeline, .. } = &*self.restart.layout;
        let env = Env { disk: env.disk.read_only(), ..env.clone() };
        let store = ShardStore::open_existing(&env, &folder.path(), folder.shard, &Cache::new(&env.memory))?;
        let retained = store.retained();
        let has_all =
            retained.oldest <= timeline.floor() && timeline.tags().values().all(|&it| retained.contains(it));
        if has_all || *format < Timeline::SINCE {
            return Ok(());
        }
        Err(Error::Corrupt(format!(
            "the store that was built for shard {} lacks snapshots which the recovery was to keep",
            folder.shard
        )))
    }

    /// Brings a store in the work folder to the end of `bridges`.
    fn replay_bridges(
        &self,
        env: &Env,
        folder: Folder,
        bridges: &[Bridge],
        logs: &BTreeMap<NodeId, Frames>,
    ) -> Result<()> {
        // It is opened from the node's own folder, since that is where it looks for the files of bulk loads.
        let path = format!("{WORK_FOLDER}/{}", folder.path());
        let store = ShardStore::open(env, &path, folder.shard, &Cache::new(&env.memory))?;
        for Bridge { voter, commits, terms } in bridges {
            logs[voter].replay(folder.shard, commits.clone(), terms, &self.restart.layout.hubs, |tick| {
                apply_tick(&store, &tick).map_err(|(_, error)| error)
            })?;
        }
        store.flush()?;
        store.verify()
    }

    /// The entries of `voter`, as they were reported.
    fn find_log(&self, voter: NodeId, own: &Disk, other_folders: &[Disk]) -> Result<Frames> {
        for folder in [own].into_iter().chain(other_folders) {
            let frames = Frames::find(&folder.within(original_files(folder)?.unwrap_or_default()))?;
            if frames.summarize()? == self.reports[&voter].log.intact {
                return Ok(frames);
            }
        }
        Err(Error::Invalid(format!(
            "a node on this machine needs commits that only the log of node {voter} holds. Copy `log` from that \
             node's folder (or from its `before-recovery/N`) into an empty folder here, and name that with --log-from"
        )))
    }

    /// Replaces a store with one that ends at the plan's commit, and gives its folder.
    fn roll_back(&self, env: &Env, folder: Folder) -> Result<Folder> {
        let (cache, next) = (Cache::new(&env.memory), Folder { generation: folder.generation + 1, ..folder });
        let store = ShardStore::open_existing(env, &folder.path(), folder.shard, &cache)?;
        store.derive(&next.unfinished_path(), folder.shard, self.commit, |_, _| true)?;
        next.finish(&env.disk)?;
        let store = next.open(env, &cache)?;
        self.skip_first_new_commit(&store)?;
        store.verify()?;
        folder.remove(&env.disk)?;
        env.disk.sync_dir(folders::FOLDER)?;
        Ok(next)
    }

    /// Replaces a store that is at the plan's commit with one in which every hub has always been spread, and gives its folder.
    fn spread_hubs(&self, env: &Env, folder: Folder) -> Result<Folder> {
        let (cache, next) = (Cache::new(&env.memory), Folder { generation: folder.generation + 1, ..folder });
        let store = ShardStore::open_existing(env, &folder.path(), folder.shard, &cache)?;
        // One that was rolled back has done so.
        if store.durable() == self.commit {
            self.skip_first_new_commit(&store)?;
        }
        store.derive_with_hubs_spread(
            env,
            &next.unfinished_path(),
            self.commit + 1,
            &self.restart.layout.hubs,
        )?;
        next.finish(&env.disk)?;
        next.open(env, &cache)?.verify()?;
        folder.remove(&env.disk)?;
        env.disk.sync_dir(folders::FOLDER)?;
        Ok(next)
    }

    /// That commit has every other replica of the shard copy this one, which therefore does not replay it.
    fn skip_first_new_commit(&self, store: &ShardStore) -> Result<()> {
        let (mut terms, first_new) = (RaftTerms::default(), self.commit + 1);
        terms.push(first_new, self.restart.term);
        store.note_lineage(&terms, first_new);
        store.advance(first_new);
        store.flush()
    }
}

/// Makes a whole copy of the node's folder in a numbered folder within `parent`, and returns its path.
pub(super) fn keep_contents(disk: &Disk, parent: &str) -> Result<String> {
    let unfinished = format!("{WORK_FOLDER}/original");
    disk.create_dir(&unfinished)?;
    for name in REPLACED.into_iter().chain(STOP_NOTES).chain(COMMIT_NOTES).chain([
        load::FOLDER,
        IDENTITY_FILE,
        IDENTITY_COPY_FILE,
    ]) {
        if disk.exists(name)? {
            disk.hard_link_all(name, format!("{unfinished}/{name}"))?;
        }
    }
    disk.sync_dir(&unfinished)?;
    disk.create_dir(parent)?;
    let numbers = disk.list(parent)?.into_iter().filter_map(|name| name.parse::<u32>().ok());
    let original = format!("{parent}/{}", numbers.max().unwrap_or(0) + 1);
    disk.rename(unfinished, &original)?;
    disk.sync_dir(parent)?;
    Ok(original)
}
