//! What a recovery may drop, and the flags by which the operator accepts that.

use std::path::Path;

use anyhow::{Result, ensure};
use hexad_model::Member;
use hexad_node::Withdrawn;
use hexad_node::recovery::{Plan, SetAside};
use hexad_runtime::Disk;

use super::undo::folder_set_aside;
use super::{Args, is_folder, name_machines};
use crate::cluster::Folder;

/// Fails if the plan may drop an acknowledged write without the flag for that. The refusal names all that are missing.
/// It gives the revocations among what is dropped, which no flag gives up.
pub fn check(args: &Args, folder: &Folder, listed: &[Member], plan: &Plan) -> Result<Withdrawn> {
    let (mut set_aside, mut unreadable, mut nameless) = (Vec::new(), Vec::new(), Vec::new());
    let mut unexamined = Vec::new();
    for member in listed.iter().filter(|it| args.config.is_none() && !plan.survivors().contains(&it.id)) {
        let path = folder.data_dir(member.id);
        // A passing error must not leave out what the folder shows, since the flags may have been given for less.
        let read = read_left_out(&path, plan).or_else(|_| read_left_out(&path, plan));
        if !matches!(read, Ok(Some(_))) && !matches!(is_folder(&path), Ok(false)) {
            match Disk::new(&path).and_then(|disk| SetAside::read_nameless(&disk, member, plan)) {
                Ok(read) => nameless.push(read),
                Err(error) => {
                    unexamined.push((member.id, format!("cannot be read: {error}")));
                    continue;
                }
            }
        }
        match read {
            Ok(read) => set_aside.extend(read),
            // That it cannot be read may be the very reason why it is left out.
            Err(error) => unreadable.push((member.id, format!("cannot be read: {error:#}"))),
        }
    }
    let left_out = plan.shards_left_out_in(&set_aside)?;
    ensure!(
        args.zone.is_empty() || left_out.is_empty(),
        "the folders that --zone would set aside have shards that the others lack:\n  {}\nNothing was changed, and no \
         flag allows this. Leave out --zone to use every folder here, or name those zones too",
        left_out.join("\n  ")
    );
    let absent = plan.absent_voters(&set_aside, listed);
    let majority = plan.absent_majority(&set_aside, listed).unwrap_or_default();

    // A voter whose folder is here is not absent, so giving up the absent does not cover what it may have held.
    let without_log = set_aside.iter().filter(|it| plan.has_lost_its_log(it));
    let unknown = (without_log.map(|it| (it.node(), "no longer shows how far its log went".to_owned())))
        .chain(unreadable)
        .filter(|(node, _)| majority.iter().any(|voter| voter.id == *node))
        // Without every voter's log, a folder of which nothing is known may be the only one that has a write.
        .chain(unexamined.into_iter().filter(|_| !absent.is_empty()))
        .map(|(node, reason)| format!("the folder of node {node}, which is set aside, {reason}"));
    let later = (plan.newest_seen > plan.commit).then(|| match plan.newest_seen_number {
        Some(number) => format!("some know of commit {number}"),
        None => "some know of commits under a later leader, whose numbers none of them has".to_owned(),
    });
    let history = (plan.shortens_history_to())
        .map(|first| format!("the snapshots before commit {first} that have no tag would be lost"));
    let of_survivors = later.into_iter().chain(plan.doubts.clone()).chain(history);
    // A nameless folder can show a loss, but stands in for no voter.
    let examined = [&set_aside[..], &nameless].concat();
    let losses = of_survivors.chain(plan.losses_in(&examined)?).chain(unknown);
    let losses: String = losses.map(|loss| format!("\n  {loss}")).collect();

    let (mut reasons, mut flags) = (Vec::new(), Vec::new());
    if !absent.is_empty() && !args.give_up_absent {
        reasons.push(format!(
            "these voters have no sound log at hand: {}. They may have acknowledged writes after commit {}. \
             Give them up only if those logs are gone for good, and not just cut off or unmounted",
            name_machines(&absent),
            plan.number_of(plan.commit)
        ));
        flags.push("--give-up-absent");
    }
    if !losses.is_empty() && !args.roll_back {
        reasons.push(format!(
            "all shards reach commit {}, but the folders may hold later writes:{losses}",
            plan.number_of(plan.commit)
        ));
        flags.push("--roll-back");
    }
    ensure!(
        flags.is_empty(),
        "{}\nNothing was changed. {}, or add {} to go on without those writes",
        reasons.join("\nAlso, "),
        match args.zone.is_empty() || set_aside.is_empty() {
            true => "Bring more folders if there are any",
            false => "Leave out --zone to use every folder here, bring more if there are any",
        },
        flags.join(" ")
    );
    set_aside.extend(nameless.into_iter().filter(|folder| plan.recognizes(folder)));
    Ok(plan.withdrawn_in(&set_aside))
}

/// Reads the folder at `path`, or else the one that an earlier run of this recovery has moved away from there.
fn read_left_out(path: &Path, plan: &Plan) -> Result<Option<SetAside>> {
    let read = |path: &Path| Ok(SetAside::read(&Disk::exclusive(path)?)?);
    if path.try_exists()?
        && let Some(in_place) = read(path)?
    {
        return Ok(Some(in_place));
    }
    folder_set_aside(path, plan.epoch.number)?.map_or(Ok(None), |moved| read(&moved))
}
