//! Keeping entries that the log gives up, if they may have been acknowledged in another history.
//!
//! A voter that stopped just after it had synced an entry does not know whether that was committed. If the cluster has
//! another under its number, Raft takes it that it was not. But the cluster may have gone on from old copies of its disks.
//! It can do so only by a cold start, which skips a random number of terms. So the two terms show when that is possible.

use hexad_model::{Commit, Error, History, Result};
use hexad_runtime::Disk;
use raft::prelude::Entry;

use super::open::name_before_set_aside;
use super::segment::{Segment, write_frame};
use super::{Position, Scan, ScanOptions, Store};
use crate::entry::effect_of;

/// Beside `log`, since only an operator removes what is in it.
pub(super) const FOLDER: &str = "overruled";
/// Terms this close are taken to be apart only by elections. Two in a million cold starts land so near.
const ELECTIONS_MAX: u64 = 1 << 12;

/// Call it before the entries of `store` from `first` on give way to a log that has the terms `term_at`. This blocks.
pub(super) fn keep_end_of(
    store: &Store,
    first: Commit,
    term_at: impl Fn(Commit) -> Option<u64>,
) -> Result<()> {
    let last = store.segments.lock().back().map_or(0, |segment| segment.last);
    let mut entries = Vec::new();
    for index in (first..=last).rev() {
        let span = store
            .segments
            .lock()
            .iter()
            .find(|it| (it.first..=it.last).contains(&index))
            .and_then(|it| it.span(index));
        let entry = match span.map(|span| span.read(&store.disk, index, index)).transpose() {
            Err(Error::Corrupt(_)) => None,
            read => read?.into_iter().flatten().next(),
        };
        // Logs that agree on one entry agree on all before it.
        let Some(entry) = entry.filter(|it| term_at(index).is_some_and(|term| term != it.term)) else {
            break;
        };
        entries.push(entry);
    }
    entries.reverse();
    keep(&store.disk, &entries, term_at)
}

/// Call it before the whole log is removed from a node that knows this `history`. This blocks.
pub(crate) fn keep_uncommitted(disk: &Disk, history: &History) -> Result<()> {
    let options = ScanOptions { is_unreadable_damaged: false, through: Commit::MAX };
    let scan = Scan::run(&disk.read_only().with_unreadable_as_damage(), options, |_| Ok(()))?;
    let term_at = |index| history.terms().term_at(index);
    // The note names the last entry. Unless the cluster has that, those which cannot be read may be overruled too.
    let Position { term, index } = scan.synced;
    let is_rival = term_at(index).is_none_or(|own| own.abs_diff(term) > ELECTIONS_MAX);
    if (scan.has_lost_synced_entries() && is_rival) || (scan.is_end_unbounded() && !scan.has_lost_witness()) {
        keep_files(disk, scan.synced)?;
    }
    let overruled = scan.uncommitted().skip_while(|entry| term_at(entry.index) == Some(entry.term));
    keep(disk, &Vec::from_iter(overruled.cloned()), term_at)
}

/// Keeps all segments of a damaged log that ended with `last`, as they are.
fn keep_files(disk: &Disk, last: Position) -> Result<()> {
    for name in disk.list(super::FOLDER)? {
        let path = format!("{FOLDER}/through-{}-of-term-{}-{name}", last.index, last.term);
        if Segment::named(name_before_set_aside(&name).unwrap_or(&name)).is_some() {
            disk.create_dir(FOLDER)?;
            if !disk.exists(&path)? {
                disk.hard_link(format!("{}/{name}", super::FOLDER), &path)?;
            }
            disk.sync_dir(FOLDER)?;
            warn_of(&path);
        }
    }
    Ok(())
}

fn keep(disk: &Disk, overruled: &[Entry], term_at: impl Fn(Commit) -> Option<u64>) -> Result<()> {
    let (Some(first), Some(last)) = (overruled.first(), overruled.last()) else { return Ok(()) };
    let has_lost_election =
        term_at(first.index).is_some_and(|term| term.abs_diff(first.term) <= ELECTIONS_MAX);
    let changes_nothing = |entry| effect_of(entry).is_ok_and(|it| !it.is_write && it.layout.is_none());
    if has_lost_election || overruled.iter().all(changes_nothing) {
        return Ok(());
    }
    let (mut bytes, mut previous_term) = (Vec::new(), 0);
    for entry in overruled {
        write_frame(&mut bytes, entry, 0, std::mem::replace(&mut previous_term, entry.term));
    }
    // With both ends, since a second try may find only some of them left.
    let path = format!("{FOLDER}/{}-{}-of-term-{}", first.index, last.index, first.term);
    disk.create_dir(FOLDER)?;
    disk.write_atomically(&path, &bytes)?;
    warn_of(&path);
    Ok(())
}

fn warn_of(path: &str) {
    tracing::warn!(
        "the cluster has other commits in place of this node's last entries, which are kept in {path}. If it has been \
         started on old copies of its disks, that may be the only copy of acknowledged writes. Otherwise delete it"
    );
}
