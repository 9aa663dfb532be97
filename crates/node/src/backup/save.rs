//! A replica writes its files to a backup's place.
//!
//! The backup's commit is the one that opened its load. While that is open no shard splits, and no merge forgets the
//! commit. So any later checkpoint of any replica will do, and the restore reads it as of that commit.

use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use hexad_log::LoadId;
use hexad_model::{Id, Order, Result, ShardId};
use hexad_runtime::Env;
use hexad_store::{Matches, Snapshot};
use hexad_stored::encode_record;
use serde::{Deserialize, Serialize};

use super::chunks::{BackupFiles, CHUNK_BYTES, CHUNKS_AT_ONCE, open_shared, write_chunk};
use super::{JobOutcome, PlaceAddress, ShardBackup};
use crate::load::Call;
use crate::{Node, Replicas};

const COUNTED_ROWS_AT_ONCE: usize = 16 << 10;

/// Has the node write its replica of `shard` to a place. The job also gives the number of bytes that were new there.
#[derive(Serialize, Deserialize)]
pub struct SaveShard {
    pub load: LoadId,
    pub shard: ShardId,
    pub place: PlaceAddress,
}

impl Call for SaveShard {
    const PATH: &'static str = "/load/backup/save";
    type Reply = JobOutcome<(ShardBackup, u64)>;

    fn snapshot(&self) -> Option<hexad_model::Commit> {
        Some(self.load)
    }

    async fn answer(self, node: &Node) -> Result<Self::Reply> {
        let (key, env, replicas) = ((self.load, self.shard), node.env().clone(), node.replicas().clone());
        let job = async move {
            self.run(&env, &replicas).await.inspect_err(|error| replicas.report_corrupt(self.shard, error))
        };
        node.backup_jobs.saving.poll(node, key, Box::pin(job)).await
    }
}

impl SaveShard {
    async fn run(&self, env: &Env, replicas: &Replicas) -> Result<(ShardBackup, u64)> {
        let (shard, commit) = (self.shard, self.load);
        let place = &open_shared(&self.place, env).await?;
        let checkpoint = &Arc::new(replicas.checkpoint(shard, commit).await?);
        // History is only ever lost, so a store that still has the commit had it at the checkpoint.
        let quads = count_quads(env, replicas.snapshot(shard, commit).await?).await?;

        let files = checkpoint.files();
        let starts = Vec::from_iter(files.iter().flat_map(|(name, size_bytes)| {
            (0..*size_bytes).step_by(CHUNK_BYTES).map(|offset| (name.clone(), offset))
        }));
        let save = |(name, offset): (String, u64)| async move {
            let (checkpoint, own_name) = (checkpoint.clone(), name.clone());
            let read = move || {
                // A chunk's checksum would only preserve damage that the file has already.
                if offset == 0 {
                    checkpoint.verify(&own_name)?;
                }
                checkpoint.read_at(&own_name, offset, CHUNK_BYTES)
            };
            let bytes = env.tasks.blocking_in_background(read).await?;
            replicas.give_way(bytes.len() as u64).await;
            write_chunk(place, env, bytes.into()).await.map(|(sha256, new_bytes)| ((name, sha256), new_bytes))
        };
        let (chunks, new_bytes): (Vec<_>, Vec<u64>) =
            stream::iter(starts).map(save).buffered(CHUNKS_AT_ONCE).boxed().try_collect().await?;

        let (list_sha256, _) =
            write_chunk(place, env, encode_record(&BackupFiles { commit, chunks }).into()).await?;
        let size_bytes = files.iter().map(|(_, size_bytes)| size_bytes).sum();
        Ok((ShardBackup { shard, node: env.node, quads, size_bytes, list_sha256 }, new_bytes.iter().sum()))
    }
}

async fn count_quads(env: &Env, snapshot: Snapshot) -> Result<u64> {
    let count = move || {
        let (mut scan, mut matches) = (snapshot.scan(Order::Pso, 0, vec![[Id(0); 3]]), Matches::default());
        let mut quads = 0;
        while scan.next(&mut matches, COUNTED_ROWS_AT_ONCE)? {
            quads += matches.len() as u64;
        }
        Ok(quads)
    };
    env.tasks.blocking_in_background(count).await
}
