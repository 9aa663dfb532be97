//! Reading a voter's files when it starts.
//!
//! The log ends at the first frame that is not sound. Usually that is a write that a crash cut short. If it is
//! damage instead, the voter is left with an old disk, and catches up as it would from any other. Sound
//! frames behind the damage tell how far the log went, so that voters who have *all* lost an entry stop,
//! rather than go on without it.

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use hexad_model::{Commit, Error, Result};
use hexad_runtime::Disk;
use parking_lot::Mutex;

use super::segment::{Segment, read_frame};
use super::{Ballot, Base, FOLDER, KeyFiles, Store, Tail};
use crate::entry::effect_of;
use crate::state::State;

pub(crate) struct Opened {
    pub store: Arc<Store>,
    pub ballot: Ballot,
    /// `None` if the disk is empty.
    pub state: Option<State>,
    /// The last commit that is in `state`. Later entries may or may not be committed.
    pub applied: Commit,
}

/// Unless `may_cut` is set, damage is an error and the files stay as they are. This blocks.
pub(crate) fn open(disk: &Disk, may_cut: bool) -> Result<Opened> {
    disk.create_dir(FOLDER)?;
    // Segments are about to be removed on the word of the base that is there.
    disk.sync_dir(FOLDER)?;
    for name in disk.list(FOLDER)?.iter().filter(|name| name.ends_with(".tmp")) {
        disk.remove(format!("{FOLDER}/{name}"))?;
    }
    let mut ballot = unless_damaged(Ballot::read(disk), true)?.unwrap_or_default();
    let (base, key_files) = unless_damaged(read_base(disk), may_cut)?.unzip();
    let position = base.as_ref().map(|base| base.position).unwrap_or_default();
    let mut scan = Scan {
        tail: Tail { base: position, last: position.index, ..Tail::default() },
        is_cut: base.is_none(),
        state: base.map(|base| base.state),
        key_files: key_files.unwrap_or_else(|| KeyFiles::new(disk)),
        applied: position.index,
        lost_through: 0,
    };

    let (mut segments, mut unwanted) = (VecDeque::new(), Vec::new());
    for mut segment in disk.list(FOLDER)?.iter().filter_map(|name| Segment::named(name)) {
        // Trimming moves the base to the end of a segment first, and removes the files afterwards.
        if segment.first > position.index {
            scan.read(&mut segment, disk)?;
        }
        if segment.bytes > 0 { segments.push_back(segment) } else { unwanted.push(segment) }
    }

    let Scan { tail, state, key_files, applied, lost_through, .. } = scan;
    if lost_through > tail.last {
        let damage = format!("commits {} to {lost_through} of the commit log are damaged", tail.last + 1);
        if !may_cut {
            return Err(Error::Corrupt(format!("{damage}, and there is no other voter to fetch them from")));
        }
        tracing::error!("{damage}; fetching them from another voter");
        ballot.lost_through = ballot.lost_through.max(lost_through);
        ballot.write(disk)?;
    }
    if state.is_none() {
        Base::remove(disk)?;
    }
    key_files.remove_strays()?;
    unwanted.iter().rev().try_for_each(|segment| disk.remove(segment.path()))?;
    if let Some(last) = segments.back() {
        // Its last writes may be readable without being safe. A sync is not enough: if one failed before the
        // restart, the kernel has marked those pages as clean, and a second one would not write them.
        let mut bytes = disk.read(last.path())?.unwrap_or_default();
        bytes.truncate(last.bytes as usize);
        disk.write_atomically(last.path(), &bytes)?;
    }
    disk.sync_dir(FOLDER)?;

    ballot.term = ballot.term.max(tail.term(tail.last));
    let store = Store {
        disk: disk.clone(),
        key_files,
        tail: Mutex::new(tail),
        segments: Mutex::new(segments),
        base_file: Mutex::new(()),
        damage: Mutex::new(None),
    };
    Ok(Opened { store: Arc::new(store), ballot, state, applied })
}

fn read_base(disk: &Disk) -> Result<Option<(Base, KeyFiles)>> {
    let Some(base) = Base::read(disk)? else { return Ok(None) };
    let key_files = KeyFiles::open(disk, &base.state.keys)?;
    Ok(Some((base, key_files)))
}

fn unless_damaged<T>(read: Result<Option<T>>, is_tolerated: bool) -> Result<Option<T>> {
    match read {
        Err(error @ Error::Corrupt(_)) if is_tolerated => {
            tracing::error!("{error}; going on without it");
            Ok(None)
        }
        other => other,
    }
}

struct Scan {
    tail: Tail,
    state: Option<State>,
    key_files: KeyFiles,
    applied: Commit,
    /// Whether the log has ended.
    is_cut: bool,
    lost_through: Commit,
}

impl Scan {
    fn read(&mut self, segment: &mut Segment, disk: &Disk) -> Result<()> {
        let bytes = Bytes::from(unless_damaged(disk.read(segment.path()), true)?.unwrap_or_default());
        self.is_cut |= segment.first != self.tail.last + 1;
        let mut offset = 0;
        while offset < bytes.len() {
            let Some(mut frame) = read_frame(&bytes, offset) else {
                (self.is_cut, offset) = (true, offset + 1);
                continue;
            };
            self.is_cut |= frame.entry.index != self.tail.last + 1;
            if self.is_cut {
                self.lost_through = self.lost_through.max(frame.committed);
            } else {
                segment.push(frame.end - offset);
                // Copied, or an entry that stays in memory would keep the whole file there.
                frame.entry.data = Bytes::copy_from_slice(&frame.entry.data);
                frame.entry.context = Bytes::copy_from_slice(&frame.entry.context);
                self.tail.push(frame.entry);
                self.apply_through(frame.committed)?;
            }
            offset = frame.end;
        }
        Ok(())
    }

    fn apply_through(&mut self, committed: Commit) -> Result<()> {
        let state = self.state.as_mut().expect("a log without a base is cut at once");
        for entry in self.tail.cache.iter().take_while(|entry| entry.index <= committed) {
            let sealed = state.apply(entry.index, &effect_of(entry)?);
            self.key_files.follow(&state.keys, sealed);
            self.applied = entry.index;
        }
        self.tail.evict(self.applied, 0);
        self.key_files.write()
    }
}
