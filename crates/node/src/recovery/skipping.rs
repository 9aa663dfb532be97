//! Going on past a damaged entry that no log can mend, if the stores have synced it.
//!
//! Otherwise the log would end there, and the later writes that only it holds would be lost. The folders' own logs are
//! never changed for this: it is tried in copies, and done again in the log that the recovery builds.

use hexad_log::recovery as log;
use hexad_model::{Commit, History, Result};
use hexad_runtime::Disk;

use super::apply::WORK_FOLDER;
use super::joining::{copy_log, has_hole};
use super::{Plan, Report};

/// Changes the reports of `survivors` to those with the holes skipped, if that gives a sound plan which keeps no less.
/// Returns whether it did. This blocks.
pub fn skip_synced_holes(survivors: &mut [(&Disk, &mut Report)]) -> Result<bool> {
    let before = Vec::from_iter(survivors.iter().map(|(_, report)| Report::clone(report)));
    let stores = || before.iter().flat_map(|report| &report.stores);
    let Some(furthest) = stores().max_by_key(|store| store.durable) else { return Ok(false) };
    let synced = History::new(&furthest.lineage.terms, furthest.durable);
    let layout_version = stores().map(|store| store.lineage.layout_version).fold(0, Commit::max);

    let (mut after, mut needed) = (before.clone(), 0);
    for ((disk, _), report) in survivors.iter().zip(&mut after).filter(|(_, report)| has_hole(&report.log)) {
        let tried =
            copy_log(disk).and_then(|copy| Ok((log::skip_holes(&copy, &synced)?, log::inspect(&copy)?)));
        disk.remove_dir(WORK_FOLDER)?;
        let (needed_here, log) = tried?;
        // A store that has synced a change of the layout knows its version, so none of the lost entries was one.
        let newest = log.entries.as_ref().and_then(|entries| entries.layouts.last());
        if needed_here > 0 && newest.is_some_and(|layout| layout.version >= layout_version) {
            (report.log, report.skips_holes_in) = (log, Some(synced.clone()));
            needed = needed.max(needed_here);
        }
    }

    let is_sound = |plan: &Plan| {
        plan.replays_log()
            && plan.reports[&plan.voter()].skips_holes_in.is_some()
            && plan.holders.iter().all(|holder| holder.durable >= needed && holder.bridges.is_empty())
    };
    let keeps_no_less = |plan: &Plan| !Plan::new(&before).is_ok_and(|other| other.commit > plan.commit);
    if needed == 0 || !Plan::new(&after).is_ok_and(|plan| is_sound(&plan) && keeps_no_less(&plan)) {
        return Ok(false);
    }
    survivors.iter_mut().zip(after).for_each(|((_, report), skipped)| **report = skipped);
    Ok(true)
}
