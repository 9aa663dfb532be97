//! Keeps a file that is still being written from replacing a graph.
//!
//! A slow writer leaves a valid document after each line, so the text cannot show that more will come. Two things can: a
//! further write, and a process that has the file open for writing. Linux lists those in `/proc`.

use std::collections::{HashMap, HashSet};
use std::ffi::OsString;
use std::fs::{Metadata, read_dir, read_link, read_to_string};
use std::os::unix::fs::MetadataExt;
use std::time::Duration;

use hexad_model::{Error, Result};

use super::source::Source;

/// A file must have been left alone for this long, or its writer may only be between two writes.
const SETTLING_TIME: Duration = Duration::from_secs(1);
/// A link in `/proc/PID/fd` has this permission if its file is open for writing.
const MAY_WRITE: u32 = 0o200;

/// A file's device and inode.
type FileId = (u64, u64);

/// Fails if any of the files, which have been read, has been written to since it was listed or may yet be. It may have been
/// removed or replaced by now.
pub(crate) fn refuse(sources: &[Source]) -> Result<()> {
    let files = || sources.iter().filter_map(|source| Some((&source.name, source.listed.as_ref()?)));
    // A time in the future is that of another machine's clock, so the last write may have been just now.
    let age = |listed: &Metadata| listed.modified().ok().and_then(|it| it.elapsed().ok()).unwrap_or_default();
    let Some(youngest) = files().map(|(_, (_, listed))| age(listed)).min() else { return Ok(()) };
    std::thread::sleep(SETTLING_TIME.saturating_sub(youngest));

    // Writers are looked for first, since one that closes its file meanwhile has made its last write by then.
    let file_names =
        files().filter_map(|(_, (path, _))| Some(path.canonicalize().ok()?.file_name()?.to_owned()));
    let writers = writers_of(&file_names.collect());
    for (name, (path, listed)) in files() {
        let is_rewritten = |now: Metadata| {
            id_of(&now) == id_of(listed)
                && (now.len(), now.modified().ok()) != (listed.len(), listed.modified().ok())
        };
        let problem = if path.metadata().is_ok_and(is_rewritten) {
            "it has changed since the load began".to_owned()
        } else if let Some(pid) = writers.get(&id_of(listed)) {
            format!("process {pid} still has it open for writing")
        } else {
            continue;
        };
        return Err(Error::Invalid(format!("{name}: {problem}; load it again once it is complete")));
    }
    Ok(())
}

fn id_of(file: &Metadata) -> FileId {
    (file.dev(), file.ino())
}

/// A descriptor with which a process can write to a file.
struct Descriptor {
    pid: u32,
    number: OsString,
    file: FileId,
}

/// The files with these names that a process may yet write to, as far as this user may see, and that process.
///
/// A script that has made a file for this command often keeps it open until the command has ended, and the other programs
/// that it runs inherit the descriptor. Those do not count. One whose output goes to the file has it under another number.
fn writers_of(file_names: &HashSet<OsString>) -> HashMap<FileId, u32> {
    let own_pid = std::process::id();
    let callers = Vec::from_iter(std::iter::successors(parent_of(&own_pid), parent_of));
    let program_of = |pid: u32| read_link(format!("/proc/{pid}/exe")).ok();
    let descriptors = descriptors_of(file_names);
    let of_callers = descriptors.iter().filter(|it| callers.contains(&it.pid));
    let callers_programs = Vec::from_iter(of_callers.filter_map(|it| program_of(it.pid)));
    let is_held_by = |pids: &[u32], it: &Descriptor| {
        let is_same = |other: &&Descriptor| other.file == it.file && other.number == it.number;
        descriptors.iter().filter(is_same).any(|other| pids.contains(&other.pid))
    };
    // A part of the script that runs in the background writes with the number that it inherited.
    let is_subshell = |it: &Descriptor| {
        is_held_by(&[own_pid], it)
            && program_of(it.pid).is_some_and(|program| callers_programs.contains(&program))
    };
    let others = descriptors.iter().filter(|it| it.pid != own_pid && !callers.contains(&it.pid));
    others.filter(|it| !is_held_by(&callers, it) || is_subshell(it)).map(|it| (it.file, it.pid)).collect()
}

/// No file with another name is touched, since it might be on a network's file system that hangs.
fn descriptors_of(file_names: &HashSet<OsString>) -> Vec<Descriptor> {
    let processes = read_dir("/proc").into_iter().flatten().flatten();
    let mut descriptors = Vec::new();
    for pid in processes.filter_map(|entry| entry.file_name().to_str()?.parse::<u32>().ok()) {
        for link in read_dir(format!("/proc/{pid}/fd")).into_iter().flatten().flatten() {
            if link.metadata().is_ok_and(|link| link.mode() & MAY_WRITE != 0)
                && let Ok(target) = link.path().read_link()
                && target.file_name().is_some_and(|name| file_names.contains(name))
                && let Ok(file) = link.path().metadata()
            {
                descriptors.push(Descriptor { pid, number: link.file_name(), file: id_of(&file) });
            }
        }
    }
    descriptors
}

fn parent_of(pid: &u32) -> Option<u32> {
    let status = read_to_string(format!("/proc/{pid}/status")).ok()?;
    status.lines().find_map(|line| line.strip_prefix("PPid:")?.trim().parse().ok())
}
