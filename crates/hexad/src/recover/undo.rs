//! `hexad recover --undo`: back to the folders from before a recovery. See [`hexad_node::recovery::undo`].

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use hexad_node::Identity;
use hexad_node::recovery::undo::{Undo, latest_epoch, may_hold_writes, write_since};
use hexad_runtime::Disk;

use super::{Args, set_aside};

/// The epoch that a cluster's first recovery begins.
const FIRST_RECOVERED: u32 = 2;

/// Undoes the recovery into epoch `number` in `folders`, which need not all exist. It checks all before it changes any.
pub fn run(args: &Args, folders: &[PathBuf], number: Option<u32>) -> Result<()> {
    let mut disks = Vec::new();
    for path in folders.iter().filter(|path| path.is_dir()) {
        disks.push((path, Disk::exclusive(path).with_context(|| format!("in {}", path.display()))?));
    }
    let number = number.map_or_else(|| only_recovery(&disks), Ok)?;
    ensure!(number >= FIRST_RECOVERED, "no recovery begins epoch {number}");
    let mut steps = Vec::new();
    for (path, disk) in &disks {
        let step = check(args, disk, number);
        steps.push(step.with_context(|| format!("in {}; nothing was changed", path.display()))?);
    }
    if !args.roll_back
        && let Some(node) = may_hold_writes(&Vec::from_iter(disks.iter().map(|(_, disk)| disk)), number)?
    {
        bail!(
            "node {node} has run since the recovery, and may hold writes that the cluster has taken since. Only the logs \
             of all the voters could tell, and they are not all here; nothing was changed. Add --roll-back to drop any \
             such writes"
        );
    }

    for ((path, disk), step) in disks.iter().zip(steps) {
        if let Some(kept) =
            step.apply(disk).with_context(|| format!("in {}; run this again", path.display()))?
        {
            eprintln!("The files of epoch {number} are in {}.", path.join(kept).display());
        }
        if let Undo::Discard = step {
            set_aside(path, &format!("undone-epoch-{number}"))?;
        }
    }
    if args.config.is_none() {
        folders.iter().try_for_each(|path| bring_back(path, number))?;
    }
    println!("Nothing here is in epoch {number} any more, and whatever was written in it is dropped.");
    println!("Do the same on every other machine before you start any node.");
    Ok(())
}

/// The recovery that is meant, if the folders know of only one. Otherwise a repeated command would undo the one before.
fn only_recovery(disks: &[(&PathBuf, Disk)]) -> Result<u32> {
    let epochs = disks.iter().map(|(_, disk)| latest_epoch(disk)).collect::<Result<Vec<_>, _>>()?;
    let latest = epochs.into_iter().fold(FIRST_RECOVERED, u32::max);
    ensure!(latest == FIRST_RECOVERED, "name the epoch to leave; the latest here is `--undo {latest}`");
    Ok(latest)
}

fn check(args: &Args, disk: &Disk, number: u32) -> Result<Undo> {
    let step = Undo::plan(disk, number)?;
    if let Some(commit) = write_since(disk, number)?.filter(|_| !args.roll_back) {
        bail!(
            "the cluster has taken writes since the recovery, up to commit {commit}. Add --roll-back to drop them"
        );
    }
    // Such a folder is often a mount point.
    ensure!(
        args.config.is_none() || !matches!(step, Undo::Discard),
        "this node joined after the recovery. Move its folder aside, and put back the one from before if there is any"
    );
    Ok(step)
}

/// Puts back the folder that `--zone` set aside, unless a node's data is in its place.
fn bring_back(path: &Path, number: u32) -> Result<()> {
    let holds_data =
        |path: &Path| Ok::<_, anyhow::Error>(path.is_dir() && Identity::read(&Disk::new(path)?)?.is_some());
    let first = path.with_extension(format!("before-epoch-{number}"));
    let asides = std::iter::successors(Some(first), |aside| Some(aside.with_added_extension("again")));
    // A recovery that was repeated may have set an empty folder aside after the real one.
    let mut newest = None;
    for aside in asides.take_while(|aside| aside.exists()) {
        newest = if holds_data(&aside)? { Some(aside) } else { newest };
    }
    let Some(aside) = newest else { return Ok(()) };
    if holds_data(path)? {
        eprintln!("{} stays where it is, since {} is not empty.", aside.display(), path.display());
        return Ok(());
    }
    if path.exists() {
        set_aside(path, &format!("undone-epoch-{number}"))?;
    }
    Undo::Release.apply(&Disk::exclusive(&aside)?)?;
    std::fs::rename(&aside, path).with_context(|| format!("cannot put {} back", aside.display()))?;
    eprintln!("Put {} back.", aside.display());
    Ok(())
}
