//! Joining the intact parts of logs that are damaged in different places.
//!
//! An entry is named by its index and its Raft term, so any intact frame of that name will do, from any voter's files.
//! Each frame also has the term of the entry before it. A chain of frames that fit each other is therefore a piece of
//! some leader's log (Raft's log matching), and a voter may append it just as if that leader had sent it.
//!
//! Nothing is guessed, and nothing is replaced. A chain stops at an entry that is intact nowhere.

use std::collections::BTreeMap;
use std::ops::{Range, RangeInclusive};

use bytes::Bytes;
use hexad_model::{Commit, Error, Result};
use hexad_runtime::Disk;
use serde::{Deserialize, Serialize};

use super::open::name_before_set_aside;
use super::segment::{Frame, Segment, read_frame};
use super::{FOLDER, Job, Position, READ_BYTES, replaced};

/// Intact frames of one term that follow each other in one file. It is about [`READ_BYTES`] long at most.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Stretch {
    term: u64,
    indexes: RangeInclusive<Commit>,
    /// The term of the entry before its first.
    previous_term: u64,
    /// The last commit that its frames, or its holder, show to be final.
    committed: Commit,
    /// The file's name within the log's folder.
    file: String,
    bytes: Range<u64>,
}

impl Stretch {
    /// Its last entry.
    pub fn end(&self) -> Position {
        Position { term: self.term, index: *self.indexes.end() }
    }

    /// The entry before its first.
    pub fn before(&self) -> Position {
        Position { term: self.previous_term, index: self.indexes.start() - 1 }
    }

    /// Notes that `entry` is committed. So are those of its term before it.
    pub fn confirm(&mut self, entry: Position) {
        if entry.term == self.term {
            self.committed = self.committed.max(entry.index.min(*self.indexes.end()));
        }
    }

    /// Its bytes, unchecked. This blocks.
    pub fn read(&self, disk: &Disk) -> Result<Bytes> {
        let file = disk.open(format!("{FOLDER}/{}", self.file))?;
        if self.file.contains('/') || self.bytes.end > file.len()? {
            return Err(Error::Invalid(format!(
                "{} does not hold the entries that were asked for",
                self.file
            )));
        }
        let mut bytes = vec![0; self.bytes.end.saturating_sub(self.bytes.start) as usize];
        file.read_at(self.bytes.start, &mut bytes)?;
        Ok(bytes.into())
    }

    /// The job that appends its entries. It fails unless `bytes` hold every one of them, intact.
    pub fn parse(&self, bytes: &Bytes) -> Result<Job> {
        let committed = self.committed.min(*self.indexes.end());
        let (mut job, mut offset) =
            (Job { previous_term: self.previous_term, committed, ..Job::default() }, 0);
        while job.entries.last().is_none_or(|last| last.index < *self.indexes.end()) {
            let next = self.indexes.start() + job.entries.len() as u64;
            let frame =
                read_frame(bytes, offset)?.filter(|it| it.entry.term == self.term && it.entry.index <= next);
            let frame = frame.ok_or_else(|| Error::Corrupt(format!("{} has changed", self.file)))?;
            offset = frame.end;
            job.entries.extend((frame.entry.index == next).then_some(frame.entry));
        }
        Ok(job)
    }
}

/// What was found in some of a voter's files.
#[derive(Default)]
pub(crate) struct Listing {
    pub stretches: Vec<Stretch>,
    /// Why some of the files cannot be read. They may have been set aside for that very reason.
    pub unreadable: Vec<String>,
}

/// What a voter has set aside of the entries from about `first` on, and `with_log`, what its log holds. This blocks.
pub(crate) fn list_stretches(disk: &Disk, first: Commit, with_log: bool) -> Result<Listing> {
    let (names, mut listing) = (disk.list(FOLDER)?, Listing::default());
    let begins_of_log = names.iter().filter_map(|name| Some(Segment::named(name)?.first));
    let first_wanted = begins_of_log.filter(|&begins| begins <= first).max().unwrap_or(0);
    for name in &names {
        let is_wanted = match name_before_set_aside(name) {
            Some(original) => Segment::named(original).is_some(),
            None => with_log && Segment::named(name).is_some_and(|segment| segment.first >= first_wanted),
        };
        if !is_wanted {
            continue;
        }
        match disk.with_unreadable_as_damage().read(format!("{FOLDER}/{name}")) {
            // Its entries may well be readable elsewhere.
            Err(Error::Corrupt(why)) => listing.unreadable.push(why),
            read => listing.stretches.extend(stretches_of(name, &read?.unwrap_or_default().into())?),
        }
    }
    Ok(listing)
}

/// Every intact entry in a voter's files. This blocks.
pub(crate) fn all_stretches(disk: &Disk) -> Result<Listing> {
    // A file may have been set aside because it cannot be read. Any other must not be left out unnoticed.
    let mut listing = list_stretches(disk, 0, false)?;
    for name in &disk.list(FOLDER)? {
        let is_replaced = replaced::segment_named(name).is_some() && name_before_set_aside(name).is_none();
        if is_replaced || Segment::named(name).is_some() {
            let bytes = disk.read(format!("{FOLDER}/{name}"))?.unwrap_or_default();
            listing.stretches.extend(stretches_of(name, &bytes.into())?);
        }
    }
    Ok(listing)
}

fn stretches_of(file: &str, contents: &Bytes) -> Result<Vec<Stretch>> {
    let (mut stretches, mut offset) = (Vec::<Stretch>::new(), 0);
    while offset < contents.len() {
        let Some(Frame { entry, committed, previous_term, end }) = read_frame(contents, offset)? else {
            offset += 1;
            continue;
        };
        let (term, index, bytes) = (entry.term, entry.index, offset as u64..end as u64);
        match stretches.last_mut() {
            Some(last)
                if (last.term, last.indexes.end() + 1, last.bytes.end) == (term, index, bytes.start)
                    && bytes.end - last.bytes.start <= READ_BYTES as u64 =>
            {
                (last.indexes, last.bytes.end) = (*last.indexes.start()..=index, bytes.end);
                last.committed = last.committed.max(committed);
            }
            _ => {
                let (indexes, file) = (index..=index, file.to_owned());
                stretches.push(Stretch { term, indexes, previous_term, committed, file, bytes });
            }
        }
        offset = end;
    }
    Ok(stretches)
}

/// The stretches that carry on a log which ends at `end`, in order, each with its holder.
///
/// They lead to the newest entry that is intact anywhere. If no chain does, they stop at the last entry that is known
/// to be committed, since what follows may be a deposed leader's, and would be in the way of the right entries.
pub(crate) fn continuation<Holder>(
    end: Position,
    mut held: Vec<(Holder, Stretch)>,
) -> Vec<(Holder, Stretch)> {
    let newest = held.iter().map(|(_, stretch)| stretch.end()).max();
    held.sort_by_key(|(_, stretch)| *stretch.indexes.start());
    // For each term, the last of its entries that some chain from `end` leads to.
    let (mut reached, mut links) = (BTreeMap::from([(end.term, end.index)]), Vec::new());
    for (holder, mut stretch) in held {
        let (first, last) = stretch.indexes.clone().into_inner();
        match reached.get(&stretch.term) {
            Some(&known) if stretch.indexes.contains(&(known + 1)) => {
                (stretch.indexes, stretch.previous_term) = (known + 1..=last, stretch.term);
            }
            None if first > end.index && reached.get(&stretch.previous_term) >= Some(&(first - 1)) => {}
            _ => continue,
        }
        reached.insert(stretch.term, last);
        links.push((holder, stretch));
    }

    let (term, index) = reached.pop_last().expect("it began with `end`");
    let (mut wanted, mut chain) = (Position { term, index }, Vec::new());
    let mut through = if Some(wanted) == newest { Commit::MAX } else { 0 };
    for (holder, mut stretch) in links.into_iter().rev() {
        if stretch.term == wanted.term && stretch.indexes.contains(&wanted.index) {
            let first = *stretch.indexes.start();
            through = through.max(stretch.committed.min(wanted.index));
            stretch.indexes = first..=wanted.index.min(through);
            wanted = Position { term: stretch.previous_term, index: first - 1 };
            chain.extend((!stretch.indexes.is_empty()).then_some((holder, stretch)));
        }
    }
    chain.reverse();
    chain
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The terms that are appended to the first of some logs, which ends at its first damaged entry. Each log is the terms
    /// of its entries from 1 on, negative for a damaged one. Every frame says that the entries before it are committed.
    fn appended(logs: &[&[i64]]) -> Vec<u64> {
        let own = logs[0].split(|&term| term < 0).next().unwrap();
        let end = Position { term: *own.last().unwrap() as u64, index: own.len() as u64 };
        let mut held = Vec::new();
        for (index, pair) in
            logs.iter().flat_map(|log| (2..).zip(log.windows(2))).filter(|(_, pair)| pair[1] > 0)
        {
            let (term, previous_term, indexes) = (pair[1] as u64, pair[0].unsigned_abs(), index..=index);
            held.push((
                (),
                Stretch {
                    term,
                    indexes,
                    previous_term,
                    committed: index - 1,
                    file: String::new(),
                    bytes: 0..0,
                },
            ));
        }
        continuation(end, held).iter().map(|(_, stretch)| stretch.term).collect()
    }

    #[test]
    fn holes_are_filled_even_on_both_sides_of_a_change_of_term() {
        assert_eq!(appended(&[&[1, -1, 2, 2], &[1, 1, -2, -2]]), [1, 2, 2]);
    }

    #[test]
    fn a_hole_is_not_filled_from_a_deposed_leaders_entries() {
        assert_eq!(appended(&[&[1, -2, 3], &[1, 1]]), [0; 0]);
        assert_eq!(appended(&[&[1, -2, 3], &[1, 1, 1], &[1, 2]]), [2, 3]);
        // The deposed leader's term is higher than that of the entry which was committed.
        assert_eq!(appended(&[&[1, -2, 4], &[1, 3], &[1, 2, -4]]), [2, 4]);
    }

    #[test]
    fn a_log_that_ends_in_a_deposed_leaders_entries_is_not_carried_on() {
        assert_eq!(appended(&[&[1, 1], &[1, 2, 2]]), [0; 0]);
        assert_eq!(appended(&[&[1, 2], &[1, 1, 3]]), [0; 0]);
    }

    #[test]
    fn short_of_the_newest_entry_only_committed_ones_are_taken() {
        assert_eq!(appended(&[&[1, -1, 1, -1, 1], &[1, 1, -1, -1, 1]]), [1]);
    }
}
