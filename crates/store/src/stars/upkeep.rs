//! Which star files a store keeps, and which it writes next.
//!
//! The files cut the subjects into ranges, and have nothing to do with runs, so merges leave them alone. A range is due if it has
//! no file, or if its triples have changed by a good part. New subjects have the highest ids, so that is mostly the last one.
//!
//! A file is created before any of its text is read, and its name has the commit that the store had then. So a purge can tell from
//! the folder alone whether any file, finished or not, may show a triple that it has removed.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use hexad_model::{Commit, Epoch, Error, Id, Order, Purge, Result, Vintage};

use super::build::StarWriter;
use super::{StarFile, Stars};
use crate::file::Sink;
use crate::piece::piece_bytes;
use crate::{ShardStore, Snapshot};

const EXTENSION: &str = ".stars";
/// A file is written again once its subjects have gained and lost one entry for so many that they have.
const ENTRIES_PER_CHURN: u64 = 4;

/// What only the node knows.
#[derive(Clone, Copy)]
pub struct StarRules {
    pub epoch: Epoch,
    /// No file from before it is kept.
    pub purge: Purge,
    /// Files are removed until the disk has so much free, and none is begun unless it has a third more.
    pub spare_bytes: u64,
}

/// The upkeep of one store's star files, in steps that the caller can pace.
#[derive(Default)]
pub struct StarUpkeep {
    has_opened_files: bool,
    /// The first subjects that wait for a file.
    due: Option<Range<Id>>,
    build: Option<Build>,
}

struct Build {
    name: String,
    begun_at: Commit,
    /// That of its last stars.
    last_commit: Commit,
    done: Range<Id>,
    entries: u64,
    writer: StarWriter,
}

impl StarUpkeep {
    pub fn has_work(&self) -> bool {
        self.due.is_some()
    }
}

fn begun_at(name: &str) -> Option<Commit> {
    Commit::from_str_radix(name.strip_suffix(EXTENSION)?.split('-').next()?, 16).ok()
}

fn entries_of(snapshot: &Snapshot, subjects: Range<Id>) -> Result<u64> {
    Ok(snapshot.estimate_range(Order::Spo, &[], subjects)?.entries)
}

impl ShardStore {
    /// The path of a star file, if the folder has one, that is from before `purge`.
    pub fn unpurged_star_file(&self, purge: Purge) -> Result<Option<String>> {
        let old = self
            .disk
            .list(&self.dir)?
            .into_iter()
            .find(|name| begun_at(name).is_some_and(|it| purge.outdates(Vintage::Triples(it))));
        Ok(old.map(|name| format!("{}/{name}", self.dir)))
    }

    /// Opens the files that an earlier process has left, removes those that must go, and finds out what is due.
    pub fn review_star_files(&self, upkeep: &mut StarUpkeep, rules: StarRules) -> Result<()> {
        let is_outdated = |begun_at| rules.purge.outdates(Vintage::Triples(begun_at));
        upkeep.build.take_if(|build| is_outdated(build.begun_at));
        let (mut files, names) = (Vec::clone(&self.stars.list()), self.disk.list(&self.dir)?);
        if !std::mem::replace(&mut upkeep.has_opened_files, true) {
            files = names.iter().filter_map(|name| self.open_star_file(name, rules.epoch).ok()).collect();
            // A crash may have left a file beside the later one that replaces it.
            files.sort_by_key(|file| (file.subjects.start, std::cmp::Reverse(file.begun_at)));
            files.dedup_by(|next, kept| next.subjects.start < kept.subjects.end);
        }
        files.retain(|file| {
            !is_outdated(file.begun_at) && !file.is_damaged.load(Relaxed) && names.contains(&file.name)
        });
        let mut free_bytes = self.disk.free_bytes()?;
        upkeep.build.take_if(|_| free_bytes < rules.spare_bytes);
        while let Some(file) = files.pop_if(|_| free_bytes < rules.spare_bytes) {
            free_bytes += file.bytes;
        }
        self.keep_star_files(files, upkeep)?;
        self.find_due_stars(upkeep)?;
        upkeep.due.take_if(|_| free_bytes < rules.spare_bytes.saturating_add(rules.spare_bytes / 3));
        Ok(())
    }

    fn open_star_file(&self, name: &str, epoch: Epoch) -> Result<Arc<StarFile>> {
        let begun_at = begun_at(name).ok_or_else(|| Error::Invalid(format!("{name} is no star file")))?;
        let file = self.disk.read_only().open(format!("{}/{name}", self.dir))?;
        StarFile::open(file, name.into(), begun_at, epoch, &self.cache).map(Arc::new)
    }

    /// Gives `files` to the readers, and removes all others but the one that is being written.
    fn keep_star_files(&self, files: Vec<Arc<StarFile>>, upkeep: &StarUpkeep) -> Result<()> {
        let files = Arc::new(files);
        *self.stars.files.write() = files.clone();
        let kept =
            || files.iter().map(|file| &file.name).chain(upkeep.build.as_ref().map(|build| &build.name));
        let mut names = self.disk.list(&self.dir)?;
        names.retain(|name| name.ends_with(EXTENSION) && kept().all(|kept| kept != name));
        names.iter().try_for_each(|name| self.disk.remove(format!("{}/{name}", self.dir)))
    }

    fn find_due_stars(&self, upkeep: &mut StarUpkeep) -> Result<()> {
        let snapshot = self.snapshot(self.applied())?;
        let (mut due, mut waiting_entries, mut covered_entries, mut start) = (Vec::new(), 0, 0, Id(0));
        for file in self.stars.list().iter().map(Some).chain([None]) {
            let gap = start..file.map_or(Id::MAX, |file| file.subjects.start);
            let entries = if gap.is_empty() { 0 } else { entries_of(&snapshot, gap.clone())? };
            due.extend((entries > 0).then_some(gap));
            waiting_entries += entries;
            let Some(file) = file else { break };
            let entries = entries_of(&snapshot, file.subjects.clone())?;
            let change = file.entries.swap(entries, Relaxed).abs_diff(entries);
            let churn = file.churn.fetch_add(change, Relaxed) + change;
            if churn * ENTRIES_PER_CHURN > entries {
                due.push(file.subjects.clone());
                waiting_entries += churn.min(entries);
            }
            covered_entries += entries.saturating_sub(churn);
            start = file.subjects.end;
        }
        let done = upkeep.build.as_ref().map(|build| build.done.clone());
        upkeep.due = due
            .into_iter()
            .find(|it| done.as_ref().is_none_or(|done| it.start == done.start && it.end > done.end));
        upkeep.build.take_if(|_| upkeep.due.is_none());
        self.stars.waiting_entries.store(waiting_entries, Relaxed);
        self.stars.covered_entries.store(covered_entries, Relaxed);
        Ok(())
    }

    /// The next stars that are due, with about `ids_max` ids. Until they are [added](Self::add_stars), it begins with the same again.
    pub fn next_stars(&self, upkeep: &mut StarUpkeep, ids_max: usize) -> Result<Option<Stars>> {
        let Some(due) = upkeep.due.clone() else { return Ok(None) };
        let build = match &mut upkeep.build {
            Some(build) => build,
            None => {
                let (begun_at, done) = (self.applied(), due.start..due.start);
                let name = format!("{begun_at:x}-{:x}{EXTENSION}", due.start.0);
                // A merge can make a file due again at the same commit.
                let mut files = Vec::clone(&self.stars.list());
                files.retain(|file| file.name != name);
                self.keep_star_files(files, upkeep)?;
                let writer = StarWriter::new(Sink::create(&self.disk, &format!("{}/{name}", self.dir))?);
                upkeep.build.insert(Build { name, begun_at, last_commit: begun_at, done, entries: 0, writer })
            }
        };
        Stars::list(&self.snapshot(self.applied())?, build.done.end..due.end, ids_max.max(1)).map(Some)
    }

    /// Writes what [`Self::next_stars`] has just given. If the file is then to be [finished](Self::finish_star_file), it gives the
    /// commit that must be durable first. An error loses only that file.
    pub fn add_stars(&self, upkeep: &mut StarUpkeep, stars: &Stars) -> Result<Option<Commit>> {
        let (Some(mut build), Some(due)) = (upkeep.build.take(), &upkeep.due) else { return Ok(None) };
        assert_eq!(build.done.end, stars.subjects.start, "they are the next stars");
        build.writer.add(stars)?;
        (build.done.end, build.last_commit) = (stars.subjects.end, stars.at());
        build.entries += entries_of(&self.snapshot(self.applied())?, stars.subjects.clone())?;
        let is_full = build.writer.written_bytes() >= piece_bytes(self.disk_bytes(), &self.disk, &self.cache);
        let awaited = (is_full || build.done.end == due.end).then_some(build.last_commit);
        upkeep.build = Some(build);
        Ok(awaited)
    }

    pub fn finish_star_file(&self, upkeep: &mut StarUpkeep, epoch: Epoch) -> Result<()> {
        // Or after a crash the file could have ids of commits that the store has not, and that another history uses again.
        let Some(build) = upkeep.build.take().filter(|build| build.last_commit <= self.durable()) else {
            return Err(Error::Unavailable("a star file's commits are not durable yet".into()));
        };
        build.writer.finish(epoch, build.done.clone(), build.entries)?;
        // Whatever is wrong with it says nothing about the store.
        let file = self.open_star_file(&build.name, epoch).map_err(|error| Error::Disk(error.to_string()))?;
        let mut files = Vec::clone(&self.stars.list());
        files.retain(|other| other.subjects.start != file.subjects.start);
        files.insert(files.partition_point(|other| other.subjects.start < file.subjects.start), file);
        self.keep_star_files(files, upkeep)?;
        self.find_due_stars(upkeep)
    }
}
