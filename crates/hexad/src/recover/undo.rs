//! `hexad recover --undo`: back to the folders from before a recovery. See [`hexad_node::recovery::undo`].

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use hexad_node::recovery::undo::{Undo, latest_epoch, may_hold_writes, orders_since, write_since};
use hexad_node::{Identity, MachineNote, Withdrawn};
use hexad_runtime::Disk;

use super::{Args, is_folder, set_aside};
use crate::cluster::Folder;
use crate::config::Config;

/// The epoch that a cluster's first recovery begins.
const FIRST_RECOVERED: u32 = 2;

/// Undoes the recovery into epoch `number` in this machine's folders. It checks all before it changes any.
pub fn run(args: &Args, folder: &Folder, mut config: Config, number: Option<u32>) -> Result<()> {
    // A node that has been retired since the recovery is a member of the cluster that comes back.
    let folders: Vec<PathBuf> = match args.config {
        Some(_) => vec![args.dir.clone()],
        None => config.all_entries().iter().map(|it| folder.data_dir(it.member.id)).collect(),
    };
    let mut disks = Vec::new();
    for path in &folders {
        if is_folder(path)? {
            disks.push((path, Disk::exclusive(path).with_context(|| format!("in {}", path.display()))?));
        }
    }
    let number = number.map_or_else(|| only_recovery(&disks), Ok)?;
    ensure!(number >= FIRST_RECOVERED, "no recovery begins epoch {number}");
    let mut steps = Vec::new();
    for (path, disk) in &disks {
        let step = check(args, disk, number);
        steps.push(step.with_context(|| format!("in {}; nothing was changed", path.display()))?);
    }
    // Such a folder is often a mount point.
    if args.config.is_some() && matches!(steps[..], [Undo::Discard]) {
        note_on_machine(args, &disks[0].1)?;
        bail!(
            "the node in {} joined after the recovery. Move its folder aside, and put back the one from before if there is any",
            args.dir.display()
        );
    }
    let orders = orders_since(disks.iter().map(|(_, disk)| disk).zip(&steps), number)?.join(", ");
    if !orders.is_empty() {
        let effect = format!("undoing takes back what was done since the recovery: {orders}");
        ensure!(
            args.roll_back,
            "{effect}. Add --roll-back, and do it again once the cluster runs. Nothing was changed"
        );
        eprintln!(
            "warning: {effect}. Revocations are carried over; do the rest again once the cluster runs."
        );
    }
    if !args.roll_back
        && let Some(node) = may_hold_writes(&Vec::from_iter(disks.iter().map(|(_, disk)| disk)), number)?
    {
        bail!(
            "node {node} has run since the recovery, and may hold writes that the cluster has taken since. Only the logs \
             of all the voters could tell, and they are not all here and undamaged; nothing was changed. Add --roll-back to drop any \
             such writes"
        );
    }

    note_withdrawn(&disks, &steps, &folders, number)?;
    for ((_, disk), _) in disks.iter().zip(&steps).filter(|(_, step)| matches!(step, Undo::Discard)) {
        note_on_machine(args, disk)?;
    }
    // First, since the folders no longer show who comes back if this is cut short and repeated.
    if args.config.is_none() {
        for node in config.retired.clone() {
            let path = folder.data_dir(node);
            let is_restored =
                disks.iter().zip(&steps).any(|(it, step)| *it.0 == path && matches!(step, Undo::Restore(_)));
            if is_restored || folder_set_aside(&path, number)?.is_some() {
                config.retired.remove(&node);
                folder.save(&config, None)?;
                eprintln!(
                    "Node {node} is no longer retired. Take it off `retired` in every copy of the cluster's file."
                );
            }
        }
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
    if !config.retired.is_empty() {
        println!(
            "The cluster's file has retired = {:?}. Take off any node that was retired after the recovery.",
            Vec::from_iter(config.retired)
        );
    }
    Ok(())
}

/// Tells every folder that will run what any has seen revoked, before the first is changed.
fn note_withdrawn(
    disks: &[(&PathBuf, Disk)],
    steps: &[Undo],
    folders: &[PathBuf],
    number: u32,
) -> Result<()> {
    let mut withdrawn = Withdrawn::default();
    for ((_, disk), step) in disks.iter().zip(steps) {
        withdrawn = withdrawn.and(&step.withdrawn_in(disk)?);
    }
    for path in folders {
        for path in [Some(path.clone()), folder_set_aside(path, number)?].into_iter().flatten() {
            if holds_data(&path)? {
                withdrawn.note_in(&Disk::new(&path)?).with_context(|| format!("in {}", path.display()))?;
            }
        }
    }
    Ok(())
}

/// Keeps what a folder that is about to be `discarded` has seen revoked, for whichever takes its place.
fn note_on_machine(args: &Args, discarded: &Disk) -> Result<()> {
    let withdrawn = Undo::Discard.withdrawn_in(discarded)?;
    let Some(identity) = Identity::read(discarded)?.filter(|_| withdrawn != Withdrawn::default()) else {
        return Ok(());
    };
    let beside_file = args.config.as_ref().map(std::path::absolute).transpose()?;
    let folder = beside_file.as_deref().and_then(Path::parent).unwrap_or(&args.dir);
    MachineNote::add(&Disk::new(folder)?, identity.epoch.cluster_id, &withdrawn)
        .with_context(|| format!("cannot keep the revoked tokens in {}", folder.display()))
}

/// The note that an undoing has left beside the cluster's `file`, if any.
pub fn machine_note_beside(file: &Path) -> Result<Option<MachineNote>> {
    let path = file.with_file_name(MachineNote::FILE);
    match std::fs::read(&path) {
        Err(error) if error.kind() == std::io::ErrorKind::NotFound => Ok(None),
        read => {
            Ok(Some(MachineNote::decode(&read.with_context(|| format!("cannot read {}", path.display()))?)?))
        }
    }
}

/// The recovery that is meant, if the folders know of only one. Otherwise a repeated command would undo the one before.
fn only_recovery(disks: &[(&PathBuf, Disk)]) -> Result<u32> {
    let epoch = |(path, disk): &(&PathBuf, Disk)| {
        latest_epoch(disk).with_context(|| format!("in {}; nothing was changed", path.display()))
    };
    let epochs = disks.iter().map(epoch).collect::<Result<Vec<_>>>()?;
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
    Ok(step)
}

fn holds_data(path: &Path) -> Result<bool> {
    Ok(is_folder(path)? && Identity::read(&Disk::new(path)?)?.is_some())
}

/// The folder with data that `--zone` moved away from `path`, if any.
pub fn folder_set_aside(path: &Path, number: u32) -> Result<Option<PathBuf>> {
    let first = path.with_extension(format!("before-epoch-{number}"));
    let asides = std::iter::successors(Some(first), |aside| Some(aside.with_added_extension("again")));
    // A recovery that was repeated may have set an empty folder aside after the real one.
    let mut newest = None;
    for aside in asides {
        if !aside.try_exists().with_context(|| format!("cannot look for {}", aside.display()))? {
            break;
        }
        newest = if holds_data(&aside)? { Some(aside) } else { newest };
    }
    Ok(newest)
}

/// Puts back the folder that `--zone` set aside, unless a node's data is in its place.
fn bring_back(path: &Path, number: u32) -> Result<()> {
    let Some(aside) = folder_set_aside(path, number)? else { return Ok(()) };
    if holds_data(path)? {
        eprintln!("{} stays where it is, since {} is not empty.", aside.display(), path.display());
        return Ok(());
    }
    if path.try_exists()? {
        set_aside(path, &format!("undone-epoch-{number}"))?;
    }
    Undo::Release.apply(&Disk::exclusive(&aside)?)?;
    crate::durable::rename(&aside, path).with_context(|| format!("cannot put {} back", aside.display()))?;
    eprintln!("Put {} back.", aside.display());
    Ok(())
}
