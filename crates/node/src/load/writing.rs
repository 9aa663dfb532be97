//! Staged files that a node writes itself, for a restore or a large write.

use std::io::{self, BufWriter, Write};

use hexad_log::{LoadId, Log};
use hexad_model::{Error, Order, Result, ShardId};
use hexad_runtime::Env;
use hexad_store::ExtractedFiles;
use xxhash_rust::xxh3::Xxh3;

use super::staging::{BUFFER_BYTES, Partial, SYNC_EVERY_BYTES, term_bytes_max};

/// Writes one file at a time, and numbers them after a `prefix`.
pub(crate) struct StagedFiles {
    env: Env,
    log: Log,
    place: (LoadId, ShardId),
    prefix: String,
    /// How much room the disk must have for the next.
    file_bytes: u64,
    pub dictionaries: Vec<String>,
    pub runs: Vec<String>,
    /// Of each file, in the order of their writing.
    pub checksums: Vec<u64>,
}

pub(crate) struct StagedFile {
    partial: Partial,
    checksum: Xxh3,
    unsynced_bytes: u64,
    log: Log,
    load: LoadId,
}

impl StagedFiles {
    pub fn new(env: &Env, log: &Log, place: (LoadId, ShardId), prefix: String, file_bytes: u64) -> Self {
        let (dictionaries, runs, checksums) = Default::default();
        Self { env: env.clone(), log: log.clone(), place, prefix, file_bytes, dictionaries, runs, checksums }
    }
}

impl ExtractedFiles for StagedFiles {
    type File = BufWriter<StagedFile>;

    fn create(&mut self, order: Option<Order>) -> Result<Self::File> {
        let name = format!("{}{:06}", self.prefix, self.checksums.len());
        let partial = Partial::create(&self.env, &self.log, self.place, &name, self.file_bytes)?;
        if order.is_some() { &mut self.runs } else { &mut self.dictionaries }.push(name);
        let (log, load) = (self.log.clone(), self.place.0);
        let file = StagedFile { partial, checksum: Xxh3::new(), unsynced_bytes: 0, log, load };
        Ok(BufWriter::with_capacity(BUFFER_BYTES, file))
    }

    fn finish(&mut self, file: Self::File) -> Result<()> {
        let file = file.into_inner().map_err(|error| Error::Disk(error.to_string()))?;
        self.checksums.push(file.checksum.digest());
        file.partial.finish(term_bytes_max(&self.env))
    }
}

impl Write for StagedFile {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        // Nothing else can stop a blocking thread.
        if !self.log.layout().loads.contains(&self.load) {
            return Err(io::Error::other("the load has ended"));
        }
        self.partial.file.append(bytes).map_err(io::Error::other)?;
        self.checksum.update(bytes);
        self.unsynced_bytes += bytes.len() as u64;
        if self.unsynced_bytes >= SYNC_EVERY_BYTES {
            self.partial.file.sync().map_err(io::Error::other)?;
            self.unsynced_bytes = 0;
        }
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
