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

use super::source::{Folder, Source};

/// A file must have been left alone for this long, or its writer may only be between two writes.
const SETTLING_TIME: Duration = Duration::from_secs(1);
/// A link in `/proc/PID/fd` has this permission if its file is open for writing.
const MAY_WRITE: u32 = 0o200;
/// `PF_FORKNOEXEC`, among the flags in `/proc/PID/stat`.
const FORKED_WITHOUT_EXEC: u32 = 0x40;
/// A process that is about to start another program has all its parent's files for a moment, and is no writer.
const SECOND_LOOK_DELAY: Duration = Duration::from_millis(250);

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
    let file_names = file_names.collect();
    let mut writers = writers_of(&file_names);
    if !writers.is_empty() {
        std::thread::sleep(SECOND_LOOK_DELAY);
        writers = writers_of(&file_names);
    }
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

/// Fails if a folder now has a file to load that is not among the `sources`, as when a release is still being copied there.
pub(crate) fn refuse_new_files(folders: &[Folder], sources: &[Source]) -> Result<()> {
    let listed: HashSet<&str> = sources.iter().map(|source| &*source.name).collect();
    for folder in folders {
        // A folder or a file that has gone by now does no harm, since it has been read.
        let entries = folder.entries().flatten().filter(|entry| !entry.file_type().is_dir());
        let mut names = entries.map(|entry| entry.path().display().to_string());
        let is_wanted = |name: &str| folder.is_data(name) || folder.is_unfinished(name);
        if let Some(name) = names.find(|name| is_wanted(name) && !listed.contains(&**name)) {
            return Err(Error::Invalid(format!(
                "{name}: it has appeared since the load began; load the folder again once it is complete"
            )));
        }
    }
    Ok(())
}

fn id_of(file: &Metadata) -> FileId {
    (file.dev(), file.ino())
}

/// A descriptor with which a process can write to a file.
struct Descriptor {
    pid: u32,
    number: u32,
    file: FileId,
    /// Its position and flags, which are the same in all processes that have inherited it.
    state: (Option<u64>, Option<u64>),
}

/// The files with these names that a process may yet write to, as far as this user may see, and that process.
///
/// A script that has made a file for this command often keeps it open until the command has ended, and the other programs
/// that it runs inherit the descriptor. Those do not count, unless it is their standard output or error.
fn writers_of(file_names: &HashSet<OsString>) -> HashMap<FileId, u32> {
    let own_pid = std::process::id();
    let callers = Vec::from_iter(std::iter::successors(parent_of(&own_pid), parent_of));
    let program_of = |pid: u32| read_link(format!("/proc/{pid}/exe")).ok();
    let descriptors = descriptors_of(file_names);
    let of_callers = descriptors.iter().filter(|it| callers.contains(&it.pid));
    let callers_programs = Vec::from_iter(of_callers.filter_map(|it| program_of(it.pid)));
    let is_held_by = |pids: &[u32], it: &Descriptor| {
        let is_same =
            |other: &&Descriptor| (other.file, other.number, other.state) == (it.file, it.number, it.state);
        descriptors.iter().filter(is_same).any(|other| pids.contains(&other.pid))
    };
    // A part of the script that runs in the background writes with the number that it inherited.
    let is_part_of_script = |it: &Descriptor| {
        is_fork(it.pid)
            || is_held_by(&[own_pid], it)
                && program_of(it.pid).is_some_and(|program| callers_programs.contains(&program))
    };
    let may_write = |it: &&Descriptor| it.number <= 2 || !is_held_by(&callers, it) || is_part_of_script(it);
    let others = descriptors.iter().filter(|it| it.pid != own_pid && !callers.contains(&it.pid));
    others.filter(may_write).map(|it| (it.file, it.pid)).collect()
}

/// Whether a process still runs the program of the one that made it, as a subshell does.
fn is_fork(pid: u32) -> bool {
    let stat = read_to_string(format!("/proc/{pid}/stat")).unwrap_or_default();
    let flags =
        stat.rsplit_once(')').and_then(|(_, rest)| rest.split_whitespace().nth(6)?.parse::<u32>().ok());
    flags.is_some_and(|flags| flags & FORKED_WITHOUT_EXEC != 0)
}

fn state_of(pid: u32, number: u32) -> (Option<u64>, Option<u64>) {
    let info = read_to_string(format!("/proc/{pid}/fdinfo/{number}")).unwrap_or_default();
    let field = |name, radix| {
        info.lines().find_map(|line| u64::from_str_radix(line.strip_prefix(name)?.trim(), radix).ok())
    };
    (field("pos:", 10), field("flags:", 8).map(|flags| flags & !(libc::O_CLOEXEC as u64)))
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
                && let Some(number) = link.file_name().to_str().and_then(|name| name.parse().ok())
            {
                descriptors.push(Descriptor {
                    pid,
                    number,
                    file: id_of(&file),
                    state: state_of(pid, number),
                });
            }
        }
    }
    descriptors
}

fn parent_of(pid: &u32) -> Option<u32> {
    let status = read_to_string(format!("/proc/{pid}/status")).ok()?;
    status.lines().find_map(|line| line.strip_prefix("PPid:")?.trim().parse().ok())
}
