//! Fetching the files of a bulk load that went on without this replica.
//!
//! Copying the whole shard would do too, but a node that is slow may miss another load during every copy. A load's
//! files are the same on every node that has them, so the replica stages them as if the loader had sent them, and
//! goes on with its feed.

use std::sync::Arc;

use hexad_log::LoadId;
use hexad_model::{Error, NodeId, Result, ShardId};
use hexad_runtime::{Message, TrafficClass};
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use super::copy::{UNSYNCED_BYTES_MAX, call, check_wanted, lenders};
use super::lend::{ReadStaged, StagedChunk};
use super::{Replica, Shared};
use crate::load::{Partial, bytes_to_stage, list_staged};

/// The files that a commit adds to the replica's shard.
pub(super) struct Adoption {
    pub load: LoadId,
    pub files: Vec<String>,
}

/// Has a replica fetch those staged files that it lacks from the sender, which has made them for a large write.
#[derive(Serialize, Deserialize)]
pub(crate) struct FetchStaged {
    pub load: LoadId,
    pub shard: ShardId,
    pub files: Vec<String>,
}

impl Message for FetchStaged {
    const NAME: &'static str = "node.fetch_staged";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Bulk;
    const CANCELLABLE: bool = true;
    type Reply = ();
}

pub(super) fn serve(shared: &Arc<Shared>) {
    let own_shared = shared.clone();
    shared.env.net.handle(move |sender, FetchStaged { load, shard, files }| {
        let shared = own_shared.clone();
        async move {
            if !shared.log.layout_at_least(load).await?.loads.contains(&load) {
                return Err(Error::Unavailable(format!("load {load} has ended")));
            }
            let replica =
                shared.replica(shard).ok_or_else(|| shared.cannot_serve(shard, "it has no replica"))?;
            let disk = shared.env.disk.clone();
            let held = shared.env.tasks.blocking(move || list_staged(&disk, load, shard)).await?;
            for name in files.iter().filter(|name| !held.contains(name)) {
                fetch_file(&shared, &replica, sender, load, name).await?;
            }
            Ok(())
        }
    });
}

/// Whether some of the files were missing here, and all are now staged. Only then is the commit worth another try.
pub(super) async fn fetch(shared: &Shared, replica: &Replica, Adoption { load, files }: Adoption) -> bool {
    let (disk, shard) = (shared.env.disk.clone(), replica.shard);
    let Ok(held) = shared.env.tasks.blocking(move || list_staged(&disk, load, shard)).await else {
        return false;
    };
    let mut missing = Vec::from_iter(files.into_iter().filter(|name| !held.contains(name)));
    if missing.is_empty() {
        return false;
    }
    let _turn = shared.builds.acquire().await;
    let started = Instant::now();
    for lender in lenders(shared, shard) {
        while let Some(name) = missing.last() {
            if let Err(error) = fetch_file(shared, replica, lender, load, name).await {
                tracing::info!(%shard, lender, load, %error, "cannot fetch a file of a load");
                break;
            }
            missing.pop();
        }
        if missing.is_empty() {
            tracing::info!(%shard, lender, load, lasted = ?started.elapsed(), "fetched the files of a load");
            return true;
        }
    }
    false
}

async fn fetch_file(
    shared: &Shared,
    replica: &Replica,
    lender: NodeId,
    load: LoadId,
    name: &str,
) -> Result<()> {
    let (tasks, shard) = (&shared.env.tasks, replica.shard);
    let read = async |offset| {
        check_wanted(replica)?;
        call(shared, lender, ReadStaged { load, shard, name: name.into(), offset }).await
    };
    let StagedChunk { file_bytes, mut chunk } = read(0).await?;
    shared.make_room(bytes_to_stage(file_bytes)).await;
    let (env, log, own_name) = (shared.env.clone(), shared.log.clone(), name.to_owned());
    let create = move || Partial::create(&env, &log, (load, shard), &own_name, file_bytes);
    let partial = Arc::new(tasks.blocking(create).await?);
    let (mut offset, mut synced) = (0, 0);
    loop {
        if chunk.is_empty() {
            return Err(Error::Corrupt(format!("{name} ends at byte {offset} of {file_bytes}")));
        }
        offset += chunk.len() as u64;
        let (appended, must_sync) = (partial.clone(), offset >= synced + UNSYNCED_BYTES_MAX);
        let append = move || {
            appended.file.append(&chunk)?;
            if must_sync { appended.file.sync() } else { Ok(()) }
        };
        tasks.blocking(append).await?;
        if must_sync {
            synced = offset;
        }
        if offset >= file_bytes {
            // Another node has taken the file, so its terms are as long as they are.
            return tasks.blocking(move || partial.finish(usize::MAX)).await;
        }
        chunk = read(offset).await?.chunk;
    }
}
