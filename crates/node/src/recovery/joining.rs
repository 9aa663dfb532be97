//! Filling the holes in the survivors' logs from each other, before a plan is made.
//!
//! A recovery that is refused must change nothing. So the logs are first joined in copies, and the folders themselves
//! are mended only if that leads to a plan which will be applied.

use hexad_log::recovery::{self as log, LogReport};
use hexad_model::Result;
use hexad_runtime::Disk;

use super::apply::{WORK_FOLDER, original_files};
use super::{Plan, Report};

/// Mends the damaged logs of `survivors`, each a folder with its report, if the plan is then one that `is_accepted`.
/// Returns whether it did, in which case the reports have changed too. This blocks.
pub fn join_logs(
    survivors: &mut [(&Disk, &mut Report)],
    is_accepted: impl Fn(&Plan) -> bool,
) -> Result<bool> {
    if survivors.len() < 2 || !survivors.iter().any(|(_, report)| has_hole(&report.log)) {
        return Ok(false);
    }
    let tried = try_in_copies(survivors);
    survivors.iter().try_for_each(|(disk, _)| disk.remove_dir(WORK_FOLDER))?;
    let tried = tried?;
    let has_changed = survivors.iter().zip(&tried).any(|((_, before), after)| before.log != after.log);
    if !has_changed || !Plan::new(&tried).is_ok_and(|plan| is_accepted(&plan)) {
        return Ok(false);
    }

    let original = |disk: &Disk| Ok(disk.within(original_files(disk)?.unwrap_or_default()));
    let folders = survivors.iter().map(|(disk, _)| original(disk)).collect::<Result<Vec<_>>>()?;
    log::join(&folders)?;
    for ((_, report), folder) in survivors.iter_mut().zip(&folders) {
        report.log = log::inspect(folder)?;
    }
    Ok(true)
}

/// The reports as they would be with the logs joined. The copies are left in the work folders.
fn try_in_copies(survivors: &[(&Disk, &mut Report)]) -> Result<Vec<Report>> {
    let copies = survivors.iter().map(|(disk, _)| copy_log(disk)).collect::<Result<Vec<_>>>()?;
    log::join(&copies)?;
    let joined = |((_, report), copy): (&(_, &mut Report), _)| {
        Ok(Report { log: log::inspect(copy)?, ..Report::clone(report) })
    };
    survivors.iter().zip(&copies).map(joined).collect()
}

pub(super) fn has_hole(log: &LogReport) -> bool {
    !log.damage.is_empty() || log.known_committed > log.entries.as_ref().map_or(0, |entries| entries.last)
}

/// Gives a folder's work folder, with nothing in it but hard links to the files of its log.
pub(super) fn copy_log(disk: &Disk) -> Result<Disk> {
    let original = format!("{}/{}", original_files(disk)?.as_deref().unwrap_or("."), log::FOLDER);
    disk.remove_dir(WORK_FOLDER)?;
    if disk.exists(&original)? {
        disk.hard_link_all(original, format!("{WORK_FOLDER}/{}", log::FOLDER))?;
    }
    Ok(disk.within(WORK_FOLDER))
}
