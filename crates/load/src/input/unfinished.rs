//! Keeps a file that is still being written from replacing a graph.
//!
//! A slow writer leaves a valid document after each line, so the text cannot show that more will come. Two things can: a
//! further write, and a process that has the file open for writing. Linux lists those in `/proc`.

use std::collections::{HashMap, HashSet};
use std::ffi::OsString;
use std::fs::{Metadata, read_dir, read_to_string};
use std::os::unix::fs::MetadataExt;
use std::time::Duration;

use hexad_model::{Error, Result};

use super::source::Source;

/// A file must have been left alone for this long, or its writer may only be between two writes.
const SETTLING_TIME: Duration = Duration::from_secs(1);
/// A link in `/proc/PID/fd` has these permissions if its file is open for reading, and for writing.
const MAY_READ: u32 = 0o400;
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

/// The files with these names that a process has open for writing, as far as this user may see, and that process.
///
/// No other file is touched, since it might be on a network's file system that hangs.
fn writers_of(file_names: &HashSet<OsString>) -> HashMap<FileId, u32> {
    let callers = HashSet::<u32>::from_iter(std::iter::successors(Some(std::process::id()), parent_of));
    let processes = read_dir("/proc").into_iter().flatten().flatten();
    let mut writers = HashMap::new();
    for pid in processes.filter_map(|entry| entry.file_name().to_str()?.parse::<u32>().ok()) {
        for link in read_dir(format!("/proc/{pid}/fd")).into_iter().flatten().flatten() {
            let mode = link.metadata().map_or(0, |link| link.mode());
            // A program that makes a temporary file for this command keeps it open both ways until the command has ended.
            let is_handed_over = mode & MAY_READ != 0 && callers.contains(&pid);
            if mode & MAY_WRITE != 0
                && !is_handed_over
                && let Ok(target) = link.path().read_link()
                && target.file_name().is_some_and(|name| file_names.contains(name))
                && let Ok(file) = link.path().metadata()
            {
                writers.insert(id_of(&file), pid);
            }
        }
    }
    writers
}

fn parent_of(pid: &u32) -> Option<u32> {
    let status = read_to_string(format!("/proc/{pid}/status")).ok()?;
    status.lines().find_map(|line| line.strip_prefix("PPid:")?.trim().parse().ok())
}
