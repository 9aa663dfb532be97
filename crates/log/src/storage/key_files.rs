//! The idempotency keys that the state no longer holds: a file for each generation, and its Bloom filter.
//!
//! A key costs 20 bits of memory. A filter never decides that a write is a repeat: the file is read, and the whole
//! key compared. With 320 files, about one new key in fifty has a file read for nothing.
//!
//! The files that the Raft snapshot lists are part of it. They are synced before it is, they stay until a later
//! snapshot has dropped them, and damage to one is damage to the snapshot. Later files are made again by replaying
//! the entries.

use std::collections::BTreeMap;
use std::sync::Arc;

use fastbloom::BloomFilter;
use hexad_model::{Commit, Error, Result};
use hexad_runtime::Disk;
use hexad_stored::Stored;
use parking_lot::Mutex;

use super::{FOLDER, RESERVE_BYTES};
use crate::state::{Generation, IdempotencyKeys, Key};

pub(crate) const FILTER_BITS_PER_KEY: usize = 20;
const SUFFIX: &str = ".keys";

impl Stored for Generation {
    const KIND: &'static str = "idempotency-keys";
    const VERSION: u32 = 1;
}

pub(crate) struct KeyFiles {
    disk: Disk,
    index: Mutex<Index>,
    /// Held while files are written.
    writing: Mutex<()>,
}

/// A file's name is the last commit of its generation.
#[derive(Default)]
struct Index {
    /// Of the files that have not expired.
    filters: BTreeMap<Commit, BloomFilter>,
    /// The next job writes them, and no later entry is applied before that unless the disk is full.
    unwritten: BTreeMap<Commit, Arc<Generation>>,
    filed_through: Commit,
    removed_through: Commit,
}

impl KeyFiles {
    pub fn new(disk: &Disk) -> Self {
        Self { disk: disk.clone(), index: Mutex::default(), writing: Mutex::default() }
    }

    /// Reads the files that a Raft snapshot lists. This blocks.
    pub fn open(disk: &Disk, keys: &IdempotencyKeys) -> Result<Self> {
        let files = Self::new(disk);
        for name in keys.file_names() {
            let generation = disk.read_record(&path(name))?.ok_or_else(|| missing(name))?;
            files.index.lock().filters.insert(name, filter_of(&generation));
        }
        files.index.lock().removed_through = keys.expired_through();
        files.follow(keys, None);
        Ok(files)
    }

    /// Keeps up with the state. It has just `sealed` a generation, or all of its files are here already.
    pub fn follow(&self, keys: &IdempotencyKeys, sealed: Option<Arc<Generation>>) {
        sealed.into_iter().for_each(|generation| self.add(generation));
        let mut index = self.index.lock();
        while let Some(expired) = index.filters.first_entry().filter(|it| *it.key() <= keys.expired_through())
        {
            expired.remove();
        }
        index.filed_through = keys.recent.sealed_through();
    }

    pub fn add(&self, generation: Arc<Generation>) {
        let filter = filter_of(&generation);
        let mut index = self.index.lock();
        index.filters.insert(generation.last, filter);
        index.unwritten.insert(generation.last, generation);
    }

    pub fn has(&self, name: Commit) -> bool {
        self.index.lock().filters.contains_key(&name)
    }

    /// The files that may hold `key`, and the commit up to which every key is filed or has expired.
    pub fn candidates(&self, key: Key) -> (Vec<Commit>, Commit) {
        let index = self.index.lock();
        let passing = index.filters.iter().filter(|(_, filter)| filter.contains_hash(key.short_hash()));
        (passing.map(|(&name, _)| name).collect(), index.filed_through)
    }

    /// `None` if the file has been removed, or was never here. This blocks.
    pub(super) fn read(&self, name: Commit) -> Result<Option<Arc<Generation>>> {
        let is_filed = {
            let index = self.index.lock();
            if let Some(unwritten) = index.unwritten.get(&name) {
                return Ok(Some(unwritten.clone()));
            }
            name <= index.filed_through
        };
        match self.disk.read_record(&path(name))? {
            None if is_filed && name > self.index.lock().removed_through => Err(missing(name)),
            generation => Ok(generation.map(Arc::new)),
        }
    }

    /// Returns once every generation that has been added is durable. This blocks.
    pub fn write(&self) -> Result<()> {
        let _writing = self.writing.lock();
        let unwritten: Vec<_> = self.index.lock().unwritten.values().cloned().collect();
        for generation in unwritten {
            let path = path(generation.last);
            // After a restart most are there already.
            match self.disk.read_record::<Generation>(&path) {
                Ok(Some(found)) if found == *generation => self.disk.sync_dir(FOLDER)?,
                Err(error @ Error::UnknownFormat(_)) => return Err(error),
                // What is in memory was made from the entries, so it is the good copy.
                _ => self.disk.write_record(&path, &*generation)?,
            }
            self.index.lock().unwritten.remove(&generation.last);
        }
        Ok(())
    }

    /// As [`KeyFiles::write`], but on a full disk the keys stay in memory, or they would stand in the way of an election.
    /// The entries hold them too, and the room that is left for entries bounds them.
    pub fn write_unless_full(&self) -> Result<()> {
        match self.write() {
            Err(Error::Disk(_))
                if self.disk.free_bytes_for_new_files().is_ok_and(|free| free < RESERVE_BYTES / 2) =>
            {
                Ok(())
            }
            written => written,
        }
    }

    /// Removes the files that had expired by the Raft snapshot, whose `keys` these are. This blocks.
    pub fn remove_expired(&self, keys: &IdempotencyKeys) -> Result<()> {
        self.index.lock().removed_through = keys.expired_through();
        self.remove_if(|name| name <= keys.expired_through())
    }

    /// Removes what a crash left: files that had expired, and those that the log has not got to. This blocks.
    pub fn remove_strays(&self) -> Result<()> {
        let Index { removed_through, filed_through, .. } = *self.index.lock();
        self.remove_if(|name| name <= removed_through || name > filed_through)
    }

    fn remove_if(&self, is_unwanted: impl Fn(Commit) -> bool) -> Result<()> {
        let unwanted = self.names()?.into_iter().filter(|&name| is_unwanted(name));
        unwanted.map(path).try_for_each(|path| self.disk.remove(path))
    }

    /// Of the files on the disk. This blocks.
    pub fn names(&self) -> Result<Vec<Commit>> {
        let files = self.disk.list(FOLDER)?;
        Ok(files.iter().filter_map(|file| file.strip_suffix(SUFFIX)?.parse().ok()).collect())
    }

    pub fn size_bytes(&self) -> usize {
        self.index.lock().filters.values().map(|filter| filter.num_bits() / 8).sum()
    }
}

fn path(name: Commit) -> String {
    format!("{FOLDER}/{name:020}{SUFFIX}")
}

fn missing(name: Commit) -> Error {
    Error::Corrupt(format!("{} is missing", path(name)))
}

fn filter_of(generation: &Generation) -> BloomFilter {
    let keys = generation.keys.len();
    let mut filter =
        BloomFilter::with_num_bits(keys.max(1) * FILTER_BITS_PER_KEY).seed(&0).expected_items(keys);
    for (key, _) in &generation.keys {
        filter.insert_hash(key.short_hash());
    }
    filter
}
