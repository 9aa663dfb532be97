//! Making a voter's files ready for use when it starts.
//!
//! Everything is [read](super::scan) before anything is removed. A file with bytes that are not part of the log is
//! set aside first, under a second name, and stays until the voter has caught up as it would from any old disk.
//! Until then its intact entries can [mend](super::salvage) this log or another.

use std::collections::VecDeque;
use std::sync::Arc;

use hexad_model::{Commit, Error, Result};
use hexad_runtime::Disk;
use parking_lot::Mutex;

use super::files::{COMMIT_INDEX_FILE, SNAPSHOT_FILE};
use super::scan::{Scan, ScanOptions, Scanned};
use super::segment::Segment;
use super::synced::{NOTE_FILE, Synced, SyncedNote};
use super::writer::RESERVE_BYTES;
use super::{FOLDER, HardState, Position, RaftSnapshot, Store, replaced, unwitnessed};
use crate::state::State;

/// What a [discarded](discard) log leaves behind.
pub(crate) const DISCARDED_FOLDER: &str = "log/former-voter";
const SET_ASIDE_SUFFIX: &str = ".damaged";

pub(crate) struct Opened {
    pub store: Arc<Store>,
    pub hard_state: HardState,
    /// `None` if the disk is empty.
    pub state: Option<State>,
    /// The last commit that is in `state`. Later entries may or may not be committed.
    pub applied: Commit,
    /// The paths of the files that this start or an earlier one has set aside.
    pub set_aside: Vec<String>,
}

/// What to do if committed entries cannot be read.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum OnDamage {
    /// Fail, and leave the files as they are. This is for a voter that has no peer to fetch them from.
    Refuse,
    /// Set damaged files aside, but fail on an I/O error.
    SetAside,
    /// Set aside the files that give an I/O error too.
    SetAsideUnreadable,
}

/// Whether the folder has no note, Raft snapshot or segment, so that opening it would begin a new log. Other files do
/// not count, since a voter may write them after its log has been removed and before it notices. This blocks.
pub fn is_log_gone(disk: &Disk) -> Result<bool> {
    Ok(!has_log(disk)? && !is_log_yet_to_begin(disk)?)
}

/// Whether the folder has a note, a Raft snapshot or a segment. This blocks.
pub(crate) fn has_log(disk: &Disk) -> Result<bool> {
    let is_of_log = |name: &String| {
        Segment::named(name).is_some()
            || [NOTE_FILE, SNAPSHOT_FILE].contains(&format!("{FOLDER}/{name}").as_str())
    };
    Ok(disk.list(FOLDER)?.iter().any(is_of_log))
}

/// Whether the other files show that no log is missing. A node can save the layout that gives it a vote, and then lose
/// power or meet an I/O error before it has begun one.
fn is_log_yet_to_begin(disk: &Disk) -> Result<bool> {
    // A voter saves its incarnation, beside the layout, before it counts towards any quorum.
    let has_never_voted =
        disk.exists(crate::client::LAYOUT_FILE)? && !disk.exists(crate::incarnation::FILE)?;
    Ok(has_never_voted || disk.exists(DISCARDED_FOLDER)?)
}

/// Opens the log for a voter. This blocks.
pub(crate) fn open(disk: &Disk, on_damage: OnDamage) -> Result<Opened> {
    let scan = scan_and_set_aside(disk, on_damage)?;
    let has_shared_files = !scan.damaged_files.is_empty();
    let opened = finish(disk, scan, has_shared_files)?;
    // Only now is there a note, and the voter has yet to acknowledge anything.
    if disk.exists(DISCARDED_FOLDER)? {
        disk.remove_dir(DISCARDED_FOLDER)?;
        disk.sync_dir(crate::recovery::FOLDER)?;
    }
    Ok(opened)
}

/// Removes the log of a node that has lost its vote. This blocks.
///
/// The folder is renamed first, so that no crash leaves a part of a log. It stays, empty, until the node begins another log,
/// and so tells a recovery that none is missing.
pub(crate) fn discard(disk: &Disk) -> Result<()> {
    if disk.exists(FOLDER)? {
        disk.remove_dir(DISCARDED_FOLDER)?;
        disk.rename(FOLDER, DISCARDED_FOLDER)?;
    }
    let names = disk.list(DISCARDED_FOLDER)?;
    if !names.is_empty() {
        disk.sync_dir(crate::recovery::FOLDER)?;
    }
    names.iter().try_for_each(|name| disk.remove(format!("{DISCARDED_FOLDER}/{name}")))
}

fn scan_and_set_aside(disk: &Disk, on_damage: OnDamage) -> Result<Scan> {
    disk.create_dir(FOLDER)?;
    let is_unreadable_damaged = on_damage == OnDamage::SetAsideUnreadable;
    let mut scan = scan_and_file_keys(disk, ScanOptions { is_unreadable_damaged, through: Commit::MAX })?;
    let last = scan.tail.last;
    let has_lost_snapshot =
        scan.state.is_none() && (!scan.segments.is_empty() || disk.exists(SNAPSHOT_FILE)?);
    if scan.is_end_unwitnessed {
        scan.damage.push(format!("{NOTE_FILE} is missing or damaged, so nothing shows where the log ended"));
    }
    if scan.known_committed > last
        || has_lost_snapshot
        || scan.has_lost_synced_entries()
        || scan.is_end_unwitnessed
    {
        let details: String = scan.damage.iter().map(|damage| format!(" ({damage})")).collect();
        let damage = format!("the commit log is damaged from commit {} on{details}", last + 1);
        if on_damage == OnDamage::Refuse {
            return Err(Error::Corrupt(format!("{damage}, and there is no other voter to fetch it from")));
        }
        tracing::error!("{damage}; fetching it from another voter");
    } else {
        scan.damage.iter().for_each(|damage| tracing::error!("{damage}; going on without it"));
    }

    if has_lost_snapshot {
        let is_of_the_log = |name: &String| !name.ends_with(SET_ASIDE_SUFFIX) && !name.ends_with(".tmp");
        let names = disk.list(FOLDER)?.into_iter().filter(is_of_the_log);
        scan.damaged_files = names.map(|name| format!("{FOLDER}/{name}")).collect();
    }
    scan.damaged_files.iter().try_for_each(|path| set_aside(disk, path))?;
    if scan.known_committed > last.max(scan.hard_state.lost_through) {
        scan.hard_state.lost_through = scan.known_committed;
        // The note's commit index must come down to the log's end. This is a second witness of where it was.
        scan.doubted = scan.doubted.max(scan.known_committed);
    }
    if !scan.damaged_files.is_empty() || scan.known_committed > last {
        scan.hard_state.write(disk)?;
    }
    // That record may have said that the last entries are committed, and the new note will not show the cut.
    if scan.note.is_last_record_cut() {
        scan.doubted = scan.doubted.max(last);
    }
    // Nor will it show that it was made from the copy.
    if let Some(last) = scan.unwitnessed()
        && let Err(error) = unwitnessed::write(disk, last)
    {
        if disk.free_bytes_for_new_files()? > 0 {
            return Err(error);
        }
        // Even a name can take room. The hint gives up its own, since any power cut may take it anyway.
        disk.remove(COMMIT_INDEX_FILE)?;
        unwitnessed::write(disk, last)?;
    }
    // The note is about to be made to fit the log. Nothing would then keep the hint from vouching for overruled entries.
    if scan.has_rival_of_synced_entry() {
        disk.remove(COMMIT_INDEX_FILE)?;
    }
    Ok(scan)
}

/// Opens a copy of the log for a recovery, and cuts it after `through`. Nothing is set aside. This blocks.
pub(crate) fn open_through(disk: &Disk, through: Commit) -> Result<Opened> {
    let mut scan = scan_and_file_keys(disk, ScanOptions { is_unreadable_damaged: false, through })?;
    // The entries that are cut off are given up, not lost.
    (scan.synced, scan.doubted) = (Position::default(), 0);
    let opened = finish(disk, scan, true)?;
    opened
        .set_aside
        .iter()
        .map(String::as_str)
        .chain([COMMIT_INDEX_FILE])
        .try_for_each(|path| disk.remove(path))?;
    unwitnessed::remove(disk)?;
    replaced::remove_all(disk)?;
    Ok(opened)
}

/// Scans the log, and makes the files of idempotency keys again that a crash may have lost.
fn scan_and_file_keys(disk: &Disk, options: ScanOptions) -> Result<Scan> {
    Scan::run(disk, options, |scanned| match scanned {
        Scanned::Applied { state, key_files, sealed } => {
            key_files.follow(&state.keys, sealed);
            key_files.write_unless_full()
        }
        Scanned::Snapshot(_) | Scanned::Entry(_) => Ok(()),
    })
}

/// Gives a file a second name that no other has. The first name is then free to be removed or replaced.
fn set_aside(disk: &Disk, path: &str) -> Result<()> {
    let name = |number| format!("{path}.{number}{SET_ASIDE_SUFFIX}");
    let mut number = 1;
    while disk.exists(name(number))? {
        // A start that keeps failing later on must not give it another each time.
        if disk.is_same_file(path, name(number))? {
            return Ok(());
        }
        number += 1;
    }
    disk.hard_link(path, name(number))
}

/// The name that a file had, if it has been set aside.
pub(super) fn name_before_set_aside(name: &str) -> Option<&str> {
    Some(name.strip_suffix(SET_ASIDE_SUFFIX)?.rsplit_once('.')?.0)
}

/// Removes whatever is not part of the log that `scan` found. `has_shared_files` says that some of its files have
/// second names, under which they must stay as they are.
fn finish(disk: &Disk, scan: Scan, has_shared_files: bool) -> Result<Opened> {
    let (synced_at_start, acknowledged_at_start) = (scan.synced_max(), scan.acknowledged_max());
    let doubted_write_at_start = scan.doubted_write();
    let Scan {
        mut hard_state,
        state,
        applied,
        tail,
        key_files,
        segments,
        synced,
        noted_commit,
        doubted,
        is_note_lost,
        is_end_unwitnessed,
        ..
    } = scan;
    // Files are about to be removed on the word of the Raft snapshot, and of the names that were set aside.
    disk.sync_dir(FOLDER)?;
    let (names, mut set_aside) = (disk.list(FOLDER)?, Vec::new());
    for path in names.iter().map(|name| format!("{FOLDER}/{name}")) {
        // The commit index is never synced, so any power cut may leave its file half made. The next note replaces that.
        // This folder may yet turn out to be of another history, and must then stay as it was.
        if path.strip_suffix(".tmp").is_some_and(|name| name != COMMIT_INDEX_FILE || has_shared_files) {
            disk.remove(path)?;
        } else if path.ends_with(SET_ASIDE_SUFFIX) {
            set_aside.push(path);
        }
    }
    // The voter will acknowledge all that it has found, including entries that the last process never noted.
    let end = Position { term: tail.term(tail.last), index: tail.last };
    let ballot = (hard_state.term, hard_state.vote);
    let committed = noted_commit.min(end.index).max(applied);
    let noted = Synced { last: synced.max(end), ballot, committed, doubted };
    // Once the log's damaged end is gone, a damaged note would pass for a crash's doing.
    if (is_note_lost && has_shared_files) || is_end_unwitnessed {
        SyncedNote::open(disk, noted, end, true)?;
    }
    if state.is_none() {
        disk.remove(SNAPSHOT_FILE)?;
    }
    RaftSnapshot::mend(disk)?;
    key_files.remove_strays()?;
    let (segments, unwanted): (VecDeque<_>, VecDeque<_>) = segments.into_iter().partition(|it| it.bytes > 0);
    unwanted.iter().rev().try_for_each(|segment| disk.remove(segment.path()))?;
    if let Some(last) = segments.back() {
        // After a clean stop there is nothing to write, so a voter can start on a full disk.
        if has_shared_files || synced != end {
            write_again(disk, last, has_shared_files)?;
        }
        let _ = disk.open(last.path())?.allocate(last.bytes + RESERVE_BYTES);
    }
    disk.sync_dir(FOLDER)?;
    let note = SyncedNote::open(disk, noted, end, has_shared_files)?;

    hard_state.term = hard_state.term.max(end.term);
    let store = Store {
        disk: disk.clone(),
        key_files,
        synced_at_start,
        is_end_unknown: synced_at_start > synced,
        acknowledged_at_start,
        doubted_write_at_start,
        purged_through: 0.into(),
        replaced_by: replaced::latest_snapshot(&names).into(),
        tail: Mutex::new(tail),
        segments: Mutex::new(segments),
        note: Mutex::new(note),
        snapshot_file: Mutex::new(()),
        trimmed: Mutex::default(),
        damage: Mutex::new(None),
    };
    Ok(Opened { store: Arc::new(store), hard_state, state, applied, set_aside })
}

/// Replaces a segment's file with a new one that holds just its entries.
///
/// Its last writes may be readable without being safe. A sync is not enough: if one failed before the restart, the
/// kernel has marked those pages as clean, and a second one would not write them.
fn write_again(disk: &Disk, segment: &Segment, is_shared: bool) -> Result<()> {
    let mut bytes = vec![0; segment.bytes as usize];
    let file = disk.open(segment.path())?;
    file.read_at(0, &mut bytes)?;
    // Without room for a new file, each byte is written over itself, which no crash can tear.
    if !is_shared
        && file.len()? == segment.bytes
        && disk.free_bytes_for_new_files()? < segment.bytes + RESERVE_BYTES
    {
        return disk.overwrite(segment.path(), &bytes);
    }
    disk.write_atomically(segment.path(), &bytes)
}
