//! A replica turns its part of a backup into the staged files of a load.
//!
//! It downloads each of the backup's shards that shares buckets with its own, one at a time, and writes what that held at
//! the backup's commit. The ids stay as they were, so the client may have the files adopted only by a cluster that has none.

use std::io::{self, BufWriter, Write};

use hexad_log::{LoadId, Log};
use hexad_model::{Error, Format, Id, Order, Result, ShardId};
use hexad_runtime::Env;
use hexad_store::{Cache, ExtractedFiles, Extraction, PIECE_BYTES_MAX, PIECE_BYTES_MIN};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::Xxh3;

use super::chunks::open_shared;
use super::{JobOutcome, PlaceAddress, ShardBackup};
use crate::Node;
use crate::load::{Call, Partial, load_folder, term_bytes_max};

const BUFFER_BYTES: usize = 256 << 10;
/// About how many files a large shard is cut into, as its merges would.
const PIECES_PER_SHARD: u64 = 64;

/// Has the node stage the files of `shard` for a load, from a backup.
#[derive(Serialize, Deserialize)]
pub struct StageBackup {
    pub load: LoadId,
    pub shard: ShardId,
    /// That of the new files. The client chooses, since replicas hear of an upgrade at different times.
    pub format: Format,
    pub place: PlaceAddress,
    /// Those that overlap `shard`.
    pub sources: Vec<ShardBackup>,
    pub hubs: Vec<Id>,
}

/// What a replica has staged. It is the same on every replica of a shard.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StagedBackup {
    pub dictionaries: Vec<String>,
    pub runs: Vec<String>,
    /// Of each file, in the order of their writing.
    checksums: Vec<u64>,
    /// For each ordering.
    pub entries: [u64; 6],
    /// Of each kind and bucket.
    pub highest_ids: Vec<Id>,
}

impl Call for StageBackup {
    const PATH: &'static str = "/load/backup/stage";
    type Reply = JobOutcome<StagedBackup>;

    async fn answer(self, node: &Node) -> Result<Self::Reply> {
        let (key, env, log) = ((self.load, self.shard), node.env().clone(), node.log().clone());
        let job = self.run(env, log, node.replicas().cache().clone());
        node.backup_jobs.staging.poll(node, key, Box::pin(job)).await
    }
}

impl StageBackup {
    async fn run(self, env: Env, log: Log, cache: Cache) -> Result<StagedBackup> {
        let Self { load, shard, format, place, sources, hubs } = self;
        let place = open_shared(&place, &env).await?;
        let source_bytes: u64 = sources.iter().map(|source| source.size_bytes).sum();
        let piece_bytes = (source_bytes / PIECES_PER_SHARD).clamp(PIECE_BYTES_MIN, PIECE_BYTES_MAX);
        let files =
            StagedFiles { env: env.clone(), log, load, shard, piece_bytes, staged: StagedBackup::default() };
        let mut extraction = Extraction::new(files, shard, hubs, format, piece_bytes);
        // What a failure leaves here goes with the load's folder.
        let folder = format!("{}/backup-{shard}", load_folder(load).display());
        for source in sources {
            let snapshot = source.download(&place, &env, folder.clone(), &cache).await?;
            let (disk, folder) = (env.disk.clone(), folder.clone());
            let extract = move || extraction.add(&snapshot).and(disk.remove_dir(folder)).map(|()| extraction);
            extraction = env.tasks.blocking_in_background(extract).await?;
        }
        let (entries, (files, highest_ids)) = (extraction.entries, extraction.finish());
        Ok(StagedBackup { entries, highest_ids, ..files.staged })
    }
}

struct StagedFiles {
    env: Env,
    log: Log,
    load: LoadId,
    shard: ShardId,
    piece_bytes: u64,
    staged: StagedBackup,
}

struct StagedFile {
    partial: Partial,
    checksum: Xxh3,
    log: Log,
    load: LoadId,
}

impl ExtractedFiles for StagedFiles {
    type File = BufWriter<StagedFile>;

    fn create(&mut self, order: Option<Order>) -> Result<Self::File> {
        let name = format!("restored{:06}", self.staged.checksums.len());
        let partial =
            Partial::create(&self.env, &self.log, (self.load, self.shard), &name, self.piece_bytes)?;
        if order.is_some() { &mut self.staged.runs } else { &mut self.staged.dictionaries }.push(name);
        let file = StagedFile { partial, checksum: Xxh3::new(), log: self.log.clone(), load: self.load };
        Ok(BufWriter::with_capacity(BUFFER_BYTES, file))
    }

    fn finish(&mut self, file: Self::File) -> Result<()> {
        let file = file.into_inner().map_err(|error| Error::Disk(error.to_string()))?;
        self.staged.checksums.push(file.checksum.digest());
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
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
