//! Keeps a file that is still being written from replacing a graph.
//!
//! A slow writer leaves a valid document after each line, so the text cannot show that more will come. Two things can: a
//! further write, and a process that has the file open for writing. Linux lists those in `/proc`.

use std::collections::HashSet;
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
const LOOK_INTERVAL: Duration = Duration::from_millis(250);
/// On a busy machine, a fork may wait for long before it gets to start its program.
const LOOKS_AT_FORK: usize = 12;
/// A download that is tried again has no process for a moment.
const LOOKS_FOR_SUCCESSOR: usize = 4;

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
    let inodes =
        files().map(|(_, (_, listed))| listed).filter(|it| it.nlink() != 1).map(Metadata::ino).collect();
    let ids = files().map(|(_, (_, listed))| id_of(listed)).collect();
    let wanted = Wanted { names: file_names.collect(), inodes, ids };
    let writers = lasting(writers_of(&wanted), || {
        std::thread::sleep(LOOK_INTERVAL);
        writers_of(&wanted)
    });
    for (name, (path, listed)) in files() {
        let is_rewritten = |now: Metadata| {
            id_of(&now) == id_of(listed)
                && (now.len(), now.modified().ok()) != (listed.len(), listed.modified().ok())
        };
        let problem = if path.metadata().is_ok_and(is_rewritten) {
            "it has changed since the load began".to_owned()
        } else if let Some(Writer { pid, .. }) = writers.iter().find(|it| it.file == id_of(listed)) {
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

/// What tells, without touching a file, that it may be one of those that were read.
struct Wanted {
    names: HashSet<OsString>,
    /// Of those that have several names, or none. Linux lists them since 5.14.
    inodes: HashSet<u64>,
    /// Once a file has been touched, these tell it from another of the same name.
    ids: HashSet<FileId>,
}

/// A descriptor with which a process can write to a file.
struct Descriptor {
    pid: u32,
    number: u32,
    file: FileId,
    /// Its position and flags, which are the same in all processes that have inherited it.
    state: (Option<u64>, Option<u64>),
}

/// A process that may yet write to a file.
#[derive(Clone, Copy)]
struct Writer {
    pid: u32,
    file: FileId,
    is_fork: bool,
    /// Whether it has opened the file itself or has it as its output, and does not merely share a caller's descriptor.
    is_deliberate: bool,
}

impl Writer {
    /// Whether it is one of the `earlier` writers, or has taken the place of one.
    fn continues(&self, earlier: &[Self]) -> bool {
        let mut of_file = earlier.iter().filter(|it| it.file == self.file);
        of_file.any(|it| it.pid == self.pid || it.is_deliberate && self.is_deliberate)
    }
}

/// Those of the `writers` that further looks find again, or their successors. A process that is about to start another
/// program, or to end, has all its parent's files for a moment, and a busy script may have some such process at any time.
fn lasting(mut writers: Vec<Writer>, mut look: impl FnMut() -> Vec<Writer>) -> Vec<Writer> {
    let mut programs = Vec::new();
    for looks in 0..LOOKS_AT_FORK {
        programs.retain(|it: &Writer| it.is_deliberate && looks < LOOKS_FOR_SUCCESSOR);
        programs.extend(writers.iter().filter(|it| !it.is_fork));
        if writers.is_empty() && programs.is_empty() {
            break;
        }
        let found = look();
        if found.iter().any(|it| it.continues(&programs)) {
            return found.into_iter().filter(|it| it.continues(&programs)).collect();
        }
        writers = found.into_iter().filter(|it| it.continues(&writers)).collect();
    }
    writers
}

/// The processes that may yet write to the `wanted` files, as far as this user may see.
///
/// A script that has made a file for this command often keeps it open until the command has ended, and the other programs
/// that it runs inherit the descriptor. Those do not count, unless it is their standard output or error.
fn writers_of(wanted: &Wanted) -> Vec<Writer> {
    let processes = read_dir("/proc").into_iter().flatten().flatten();
    let pids = processes.filter_map(|entry| entry.file_name().to_str()?.parse().ok());
    let own_pid = std::process::id();
    let callers = Vec::from_iter(std::iter::successors(parent_of(&own_pid), parent_of));
    let program_of = |pid: u32| read_link(format!("/proc/{pid}/exe")).ok();
    let descriptors = descriptors_of(wanted, pids.chain(callers.iter().copied()).chain([own_pid]).collect());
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
    let is_deliberate = |it: &Descriptor| it.number <= 2 || !is_held_by(&callers, it);
    let others = descriptors.iter().filter(|it| it.pid != own_pid && !callers.contains(&it.pid));
    let writer = |it: &Descriptor| Writer {
        pid: it.pid,
        file: it.file,
        is_fork: is_fork(it.pid),
        is_deliberate: is_deliberate(it),
    };
    others.filter(|it| is_deliberate(it) || is_part_of_script(it)).map(writer).collect()
}

/// Whether a process still runs the program of the one that made it, as a subshell does.
fn is_fork(pid: u32) -> bool {
    let stat = read_to_string(format!("/proc/{pid}/stat")).unwrap_or_default();
    let flags =
        stat.rsplit_once(')').and_then(|(_, rest)| rest.split_whitespace().nth(6)?.parse::<u32>().ok());
    flags.is_some_and(|flags| flags & FORKED_WITHOUT_EXEC != 0)
}

/// A number in the text of `/proc/PID/fdinfo/NUMBER`.
fn field_of(info: &str, name: &str, radix: u32) -> Option<u64> {
    info.lines().find_map(|line| u64::from_str_radix(line.strip_prefix(name)?.trim(), radix).ok())
}

/// No file but the `wanted` ones is touched, since it might be on a network's file system that hangs.
fn descriptors_of(wanted: &Wanted, pids: HashSet<u32>) -> Vec<Descriptor> {
    let mut descriptors = Vec::new();
    for pid in pids {
        for link in read_dir(format!("/proc/{pid}/fd")).into_iter().flatten().flatten() {
            if link.metadata().is_ok_and(|link| link.mode() & MAY_WRITE != 0)
                && let Ok(target) = link.path().read_link()
                && let Some(name) = target.file_name()
                && (wanted.names.contains(name) || target.is_absolute() && !wanted.inodes.is_empty())
                && let Some(number) = link.file_name().to_str().and_then(|name| name.parse().ok())
                && let info = read_to_string(format!("/proc/{pid}/fdinfo/{number}")).unwrap_or_default()
                && (wanted.names.contains(name)
                    || field_of(&info, "ino:", 10).is_some_and(|inode| wanted.inodes.contains(&inode)))
                && let Ok(file) = link.path().metadata()
                && wanted.ids.contains(&id_of(&file))
            {
                let flags = field_of(&info, "flags:", 8).map(|flags| flags & !(libc::O_CLOEXEC as u64));
                let state = (field_of(&info, "pos:", 10), flags);
                descriptors.push(Descriptor { pid, number, file: id_of(&file), state });
            }
        }
    }
    descriptors
}

fn parent_of(pid: &u32) -> Option<u32> {
    let status = read_to_string(format!("/proc/{pid}/status")).ok()?;
    status.lines().find_map(|line| line.strip_prefix("PPid:")?.trim().parse().ok())
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether a file counts as unfinished, if each look finds the process with the next of the `pids`, or none for 0.
    fn is_refused(pids: impl IntoIterator<Item = u32>, is_fork: bool, is_deliberate: bool) -> bool {
        let mut pids = pids.into_iter();
        let writer = |pid| Writer { pid, file: (1, 1), is_fork, is_deliberate };
        let mut look = || Vec::from_iter(pids.next().filter(|&pid| pid > 0).map(writer));
        !lasting(look(), look).is_empty()
    }

    #[cfg(target_os = "linux")]
    #[test]
    fn the_writer_of_another_file_with_the_same_name_does_not_count() {
        use std::process::{Command, Stdio};

        let file = tempfile::NamedTempFile::new().unwrap();
        let mut cat =
            Command::new("cat").stdin(Stdio::piped()).stdout(file.reopen().unwrap()).spawn().unwrap();
        let finds_cat = |id| {
            let names = [file.path().file_name().unwrap().to_owned()].into();
            let writers = writers_of(&Wanted { names, inodes: HashSet::new(), ids: [id].into() });
            writers.iter().any(|it| it.pid == cat.id())
        };
        assert!(finds_cat(id_of(&file.as_file().metadata().unwrap())) && !finds_cat((0, 0)));
        cat.wait().unwrap();
    }

    #[test]
    fn a_stalled_writer_counts_although_another_process_takes_its_place() {
        assert!(is_refused([1, 2], false, true));
        assert!(is_refused([1, 0, 0, 0, 2], false, true));
        assert!(is_refused(1.., true, true));
        // One that has ended, a fork that is slow to start its program, and the children of a script.
        assert!(!is_refused([1], false, true));
        assert!(!is_refused([1; LOOKS_AT_FORK], true, true));
        assert!(!is_refused(1.., true, false) && !is_refused(1.., false, false));
    }
}
