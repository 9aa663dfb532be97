//! Taking a recovery back, one folder at a time.
//!
//! A survivor gets its files from `before-recovery` again, and keeps those of the recovered epoch in `undone-recovery`.
//! As in a recovery, `recovery.json` keeps its node from starting meanwhile, so this too can be cut short and repeated.

use std::collections::BTreeSet;

use hexad_log::{LoggedWrites, saved_layout};
use hexad_model::{CommitNumber, Error, Layout, NodeId, Result};
use hexad_runtime::Disk;

use super::apply::{
    COMMIT_NOTES, KEPT_FOLDER, MARK_FILE, PROGRESS_FILE, REPLACED, STOP_NOTES, WORK_FOLDER, keep_contents,
    note_unfinished, original_files,
};
use super::orders::dropped_orders;
use crate::{Identity, load};

pub(crate) const UNDONE_FOLDER: &str = "undone-recovery";

/// What undoing a recovery means for one folder.
pub enum Undo {
    /// The folder is empty, or is from before the recovery. It only loses the note that keeps its node stopped.
    Release,
    /// The folder was recovered, and has its former files in this folder within it.
    Restore(String),
    /// The folder was empty until its node joined the recovered cluster, so all that it holds must go.
    Discard,
}

/// The number of the latest epoch that the folder is in, was being recovered into, or has met. This blocks.
pub fn latest_epoch(disk: &Disk) -> Result<u32> {
    let Some(identity) = Identity::read(disk)? else { return Ok(0) };
    let former = original_files(disk)?.map(|original| Identity::read(&disk.within(original))).transpose()?;
    let begun = former.flatten().map_or(0, |former| former.epoch.number + 1);
    let met = identity.superseded_by(disk)?.map_or(0, |later| later.number);
    Ok(identity.epoch.number.max(begun).max(met))
}

/// The number of the last write that the folder's log has taken since the recovery into epoch `number`, if any. This blocks.
pub fn write_since(disk: &Disk, number: u32) -> Result<Option<CommitNumber>> {
    let identity = Identity::read(disk)?.filter(|identity| identity.epoch.number == number);
    let Some(recovery) = identity.and_then(|identity| identity.recovery) else { return Ok(None) };
    // With `recovery.json`, its node has not started since, or the operator has already agreed.
    if original_files(disk)?.is_some() {
        return Ok(None);
    }
    // Damage may hide a later one, which is for `may_hold_writes` to say.
    let shown = LoggedWrites::read(disk)?.intact().map(|writes| writes.last.commit);
    let Some(commit) = shown.filter(|&commit| commit > recovery.commit) else { return Ok(None) };
    Ok(Some(newest_layout(disk)?.map(|it| it.timeline).unwrap_or_default().number_of(commit)))
}

/// What has been ordered since the recovery into epoch `number`, other than writes, and is taken back by these steps.
/// This blocks.
pub fn orders_since<'a>(
    steps: impl Iterator<Item = (&'a Disk, &'a Undo)>,
    number: u32,
) -> Result<Vec<String>> {
    let (mut former, mut present, mut shared) = (Vec::new(), Vec::new(), 0);
    for (disk, step) in steps {
        let identity = Identity::read(disk)?.filter(|identity| identity.epoch.number == number);
        let Some(recovery) = identity.and_then(|identity| identity.recovery) else { continue };
        shared = recovery.commit;
        if let Undo::Restore(original) = step {
            former.extend(newest_layout(&disk.within(original))?);
        }
        // As in `write_since`.
        if original_files(disk)?.is_none() {
            present.extend(newest_layout(disk)?.filter(|layout| layout.version > shared));
        }
    }
    let [former, present] = [&former, &present].map(|layouts| layouts.iter().max_by_key(|it| it.version));
    Ok(former.zip(present).map(|(kept, dropped)| dropped_orders(kept, dropped, shared)).unwrap_or_default())
}

/// A number above those of the recoveries that the folder has undone, as far as their files are intact. This blocks.
pub(super) fn number_beyond_undone(disk: &Disk, now_unix_us: u64) -> Result<Option<CommitNumber>> {
    let (disk, mut highest) = (disk.with_unreadable_as_damage(), None);
    for name in disk.list(UNDONE_FOLDER)?.iter().filter(|name| name.parse::<u32>().is_ok()) {
        let layout = saved_layout(&disk.within(format!("{UNDONE_FOLDER}/{name}")))?;
        highest = highest.max(layout.map(|it| it.timeline.number_far_beyond(it.version, now_unix_us)));
    }
    Ok(highest)
}

fn newest_layout(disk: &Disk) -> Result<Option<Layout>> {
    let founding = Identity::read(disk)?.map(|it| it.founding.layout(it.epoch)).transpose()?;
    let log = hexad_log::recovery::inspect(disk)?;
    Ok(log.layouts_known_committed().chain(&founding).max_by_key(|layout| layout.version).cloned())
}

/// The first of these folders' nodes that has run in epoch `number`, unless they prove that it has taken no write.
/// Call it if no log [shows one](write_since). This blocks.
///
/// Most folders have no log, and a voter's may lag. So the proof takes the whole logs of all the voters, or layouts in which
/// the cluster still refuses writes.
pub fn may_hold_writes(disks: &[&Disk], number: u32) -> Result<Option<NodeId>> {
    let (mut in_doubt, mut logs, mut layouts) = (None, BTreeSet::new(), Vec::new());
    for disk in disks {
        let Some(identity) = Identity::read(disk)?.filter(|it| it.epoch.number == number) else { continue };
        let Some(recovery) = &identity.recovery else { continue };
        if original_files(disk)?.is_some() {
            continue;
        }
        let layout = newest_layout(disk)?.filter(|layout| layout.version > recovery.commit);
        // If the saved layout is damaged, so may the entries be that ended the wait.
        if saved_layout(disk)?.is_none() || !layout.as_ref().is_some_and(|layout| layout.awaits_second_zone) {
            in_doubt.get_or_insert(identity.node);
        }
        if !identity.has_lost_log && matches!(LoggedWrites::read(disk)?, LoggedWrites::Whole(_)) {
            logs.insert(identity.node);
        }
        layouts.extend(layout);
    }
    let newest = layouts.iter().max_by_key(|layout| layout.version);
    let has_every_log = newest.is_some_and(|it| it.placement.voters().all(|voter| logs.contains(&voter.id)));
    Ok(in_doubt.filter(|_| !has_every_log))
}

impl Undo {
    /// What it takes to undo the recovery into epoch `number`. It changes nothing. This blocks.
    pub fn plan(disk: &Disk, number: u32) -> Result<Self> {
        let latest = latest_epoch(disk)?;
        if latest > number {
            return Err(Error::Invalid(format!("it knows of epoch {latest}, which has to be undone first")));
        }
        if let Some(original) = original_files(disk)?.filter(|_| latest == number) {
            return Ok(Self::Restore(original));
        }
        let identity = Identity::read(disk)?.filter(|identity| identity.epoch.number == number);
        let Some((node, recovery)) = identity.and_then(|it| Some((it.node, it.recovery?))) else {
            return Ok(Self::Release);
        };
        let mut kept: Vec<u32> =
            disk.list(KEPT_FOLDER)?.iter().filter_map(|name| name.parse().ok()).collect();
        kept.sort_unstable();
        for original in kept.iter().rev().map(|name| format!("{KEPT_FOLDER}/{name}")) {
            if Identity::read(&disk.within(&original))?.is_some_and(|former| former.epoch == recovery.from) {
                return Ok(Self::Restore(original));
            }
        }
        if recovery.survivors.contains(&node) {
            return Err(Error::Invalid(format!(
                "its files from before the recovery are no longer in {KEPT_FOLDER}. To go back without them, move the \
                 folder aside"
            )));
        }
        Ok(Self::Discard)
    }

    /// Changes the folder, unless it is to be discarded. Returns the folder within it that keeps what the recovered
    /// epoch held, if it has made one. This blocks.
    pub fn apply(&self, disk: &Disk) -> Result<Option<String>> {
        match self {
            Self::Release => remove_notes(disk).map(|()| None),
            Self::Restore(original) => restore(disk, original),
            Self::Discard => Ok(None),
        }
    }
}

fn remove_notes(disk: &Disk) -> Result<()> {
    STOP_NOTES.into_iter().try_for_each(|name| disk.remove(name))?;
    disk.sync_dir("")
}

fn restore(disk: &Disk, original: &str) -> Result<Option<String>> {
    let identity = Identity::read(&disk.within(original))?
        .ok_or_else(|| Error::Corrupt(format!("{original} does not say whose it is")))?;
    disk.remove_dir(WORK_FOLDER)?;
    let has_run = original_files(disk)?.is_none();
    let kept = has_run.then(|| keep_contents(disk, UNDONE_FOLDER)).transpose()?;
    note_unfinished(disk, original)?;
    for name in REPLACED.into_iter().chain([load::FOLDER]) {
        disk.remove_dir(name)?;
        if disk.exists(format!("{original}/{name}"))? {
            disk.hard_link_all(format!("{original}/{name}"), name)?;
        }
    }
    for name in COMMIT_NOTES {
        disk.remove(name)?;
        if disk.exists(format!("{original}/{name}"))? {
            disk.hard_link(format!("{original}/{name}"), name)?;
        }
    }
    identity.write(disk)?;
    if !identity.epoch.is_recovered() {
        disk.remove(MARK_FILE)?;
    }
    disk.remove_dir(WORK_FOLDER)?;
    remove_notes(disk)?;
    disk.remove(PROGRESS_FILE)?;
    disk.sync_dir("")?;
    // The node will append to these files, so they are no longer a copy of anything.
    disk.remove_dir(original)?;
    disk.sync_dir(KEPT_FOLDER)?;
    Ok(kept)
}
