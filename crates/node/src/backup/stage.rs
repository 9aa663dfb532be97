//! A replica turns its part of a backup into the staged files of a load.
//!
//! It downloads each of the backup's shards that shares buckets with its own, one at a time, and writes what that held at
//! the backup's commit. The ids stay as they were, so the client may have the files adopted only by a cluster that has none.

use futures::{StreamExt, stream};
use hexad_log::{LoadId, Log};
use hexad_model::{Format, Id, Order, Result, ShardId};
use hexad_runtime::Env;
use hexad_store::{Cache, Extraction, PIECE_BYTES_MAX, PIECE_BYTES_MIN};
use serde::{Deserialize, Serialize};

use super::chunks::open_shared;
use super::jobs::threads_max;
use super::{JobOutcome, PlaceAddress, ShardBackup};
use crate::Node;
use crate::load::{Call, StagedFiles, load_folder};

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
        // What a failure leaves here goes with the load's folder.
        let folder = format!("{}/backup-{shard}", load_folder(load).display());
        let mut staged = StagedBackup::default();
        for (number, source) in sources.into_iter().enumerate() {
            let snapshot = source.download(&place, &env, folder.clone(), &cache).await?;
            let extract = |part: usize| {
                let prefix = format!("restored{number:04}{part}");
                let files = StagedFiles::new(&env, &log, (load, shard), prefix, piece_bytes);
                let mut extraction = Extraction::new(files, shard, hubs.clone(), format, piece_bytes);
                let (snapshot, order) = (snapshot.clone(), part.checked_sub(1).map(|it| Order::ALL[it]));
                env.tasks
                    .blocking_in_background(move || extraction.add(&snapshot, order).map(|()| extraction))
            };
            // All end before a failure is returned, since the next try writes the same files.
            let parts = stream::iter(0..=Order::ALL.len()).map(extract).buffered(threads_max(&env.memory));
            for extraction in parts.collect::<Vec<_>>().await {
                staged.add(extraction?);
            }
            let (disk, folder) = (env.disk.clone(), folder.clone());
            env.tasks
                .blocking_in_background(move || {
                    drop(snapshot);
                    disk.remove_dir(folder)
                })
                .await?;
        }
        Ok(staged)
    }
}

impl StagedBackup {
    fn add(&mut self, extraction: Extraction<StagedFiles>) {
        self.entries.iter_mut().zip(extraction.entries).for_each(|(sum, more)| *sum += more);
        let (files, highest_ids) = extraction.finish();
        self.dictionaries.extend(files.dictionaries);
        self.runs.extend(files.runs);
        self.checksums.extend(files.checksums);
        self.highest_ids.extend(highest_ids);
    }
}
