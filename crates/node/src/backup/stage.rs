//! A replica turns its part of a backup into the staged files of a load.
//!
//! It downloads the backup's shards that share buckets with its own, a list of runs at a time, and writes what each held at
//! the backup's commit. The ids stay as they were, so the client may have the files adopted only by a cluster that has none.

use std::sync::Arc;

use futures::{StreamExt, stream};
use hexad_log::{LoadId, Log};
use hexad_model::{Format, Id, Order, Result, ShardId};
use hexad_runtime::Env;
use hexad_store::{Cache, Extracted, Extraction, PIECE_BYTES_MAX, PIECE_BYTES_MIN};
use serde::{Deserialize, Serialize};
use tokio::sync::Semaphore;

use super::chunks::{all_lists, open_shared};
use super::jobs::RestoreWidth;
use super::{JobOutcome, Place, PlaceAddress, ShardBackup};
use crate::Node;
use crate::load::{Call, StagedFiles, bytes_to_stage, load_folder};

/// One is downloaded while the threads work on the others. Each lies on the disk until its new files are whole.
const LISTS_AT_ONCE: usize = 3;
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
        let (replicas, source_bytes) = (node.replicas().clone(), self.source_bytes());
        let job = async move {
            // For the backup's files, and for those that are made from them.
            replicas.make_room(bytes_to_stage(source_bytes.saturating_mul(2))).await;
            self.run(env, log, replicas.cache().clone()).await
        };
        node.backup_jobs.staging.poll(node, key, Box::pin(job)).await
    }
}

impl StageBackup {
    fn source_bytes(&self) -> u64 {
        self.sources.iter().map(|source| source.size_bytes).sum()
    }

    async fn run(self, env: Env, log: Log, cache: Cache) -> Result<StagedBackup> {
        let place = open_shared(&self.place, &env).await?;
        let staging = &Staging {
            piece_bytes: (self.source_bytes() / PIECES_PER_SHARD).clamp(PIECE_BYTES_MIN, PIECE_BYTES_MAX),
            download: Semaphore::new(1),
            threads: Semaphore::new(RestoreWidth::of(&env).threads),
            call: self,
            env,
            log,
            cache,
            place,
        };
        let sources = 0..staging.call.sources.len();
        let lists = Vec::from_iter(
            sources.flat_map(|source| all_lists().map(move |list| (source, list))).enumerate(),
        );
        let stage = |(number, (source, list))| async move {
            staging.stage_list(number, source, list).await.inspect_err(|_| staging.stop())
        };
        // All end before a failure is returned, since the next try writes the same files.
        let outcomes: Vec<_> = stream::iter(lists).map(stage).buffered(LISTS_AT_ONCE).collect().await;
        let mut staged = StagedBackup::default();
        for parts in outcomes {
            parts?.into_iter().for_each(|(files, extracted)| staged.add(files, extracted));
        }
        Ok(staged)
    }
}

/// The work of one [`StageBackup`].
struct Staging {
    call: StageBackup,
    env: Env,
    log: Log,
    cache: Cache,
    place: Place,
    piece_bytes: u64,
    download: Semaphore,
    threads: Semaphore,
}

impl Staging {
    /// After a failure, which is reported where it happened, all that has not begun is left out.
    fn stop(&self) {
        self.download.close();
        self.threads.close();
    }

    /// Stages one list of the source at this position. `number` tells its files from those of other lists.
    async fn stage_list(
        &self,
        number: usize,
        source: usize,
        list: Option<Order>,
    ) -> Result<Vec<(StagedFiles, Extracted)>> {
        let Self { call, env, log, cache, place, piece_bytes, .. } = self;
        // What a failure leaves here goes with the load's folder.
        let folder = format!("{}/backup-{}-{number}", load_folder(call.load).display(), call.shard);
        let Ok(turn) = self.download.acquire().await else { return Ok(Vec::new()) };
        let snapshot =
            call.sources[source].download_lists(vec![list], place, env, folder.clone(), cache).await?;
        drop(turn);

        let extraction =
            Arc::new(Extraction::new(snapshot, call.shard, call.hubs.clone(), call.format, *piece_bytes));
        let whole = extraction.clone();
        let parts = env.tasks.blocking(move || whole.parts(list)).await?;
        let writes = parts.into_iter().enumerate().map(|(position, part)| {
            let (extraction, prefix) = (extraction.clone(), format!("restored{number:04}{position:04}"));
            let mut files = StagedFiles::new(env, log, (call.load, call.shard), prefix, *piece_bytes);
            let write = move || extraction.write(part, &mut files).map(|extracted| (files, extracted));
            async move {
                let _turn = self.threads.acquire().await.ok()?;
                Some(env.tasks.blocking_in_background(write).await.inspect_err(|_| self.stop()))
            }
        });
        let written = futures::future::join_all(writes).await.into_iter().flatten().collect::<Result<_>>()?;
        let disk = env.disk.clone();
        let remove = move || {
            drop(extraction);
            disk.remove_dir(folder)
        };
        env.tasks.blocking(remove).await.map(|()| written)
    }
}

impl StagedBackup {
    fn add(&mut self, files: StagedFiles, extracted: Extracted) {
        self.entries.iter_mut().zip(extracted.entries).for_each(|(sum, more)| *sum += more);
        self.dictionaries.extend(files.dictionaries);
        self.runs.extend(files.runs);
        self.checksums.extend(files.checksums);
        self.highest_ids.extend(extracted.highest_ids);
    }
}
