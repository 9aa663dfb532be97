//! When a replica builds the word files that speed up its searches. Nothing waits for them, so they wait for everything else.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use hexad_model::{Error, Result};
use hexad_store::{Indexing, ShardStore};
use tokio::time::{Instant, sleep};

use super::{Replica, Replicas, Shared};

/// How often it looks for work.
const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// A merge that is under way may be about to replace the piece, so it is given this long to end.
const MERGE_WAIT_MAX: Duration = Duration::from_secs(20);
/// But a large merge replaces pieces that had word files, and scanning this much takes tens of milliseconds.
const WAITING_BYTES_MAX: u64 = 16 << 20;
/// A bulk load needs the cores and the disk, and is followed by merges.
const LOAD_WAIT_MAX: Duration = Duration::from_secs(600);
const RETRY_GAP: Duration = Duration::from_secs(30);

impl Replicas {
    /// [`ShardStore::unindexed_and_word_bytes`], for all of this node's stores.
    pub fn unindexed_and_word_bytes(&self) -> (u64, u64) {
        let stores = Vec::from_iter(self.0.held.read().values().filter_map(|held| held.replica.store()));
        stores
            .iter()
            .map(|store| store.unindexed_and_word_bytes())
            .fold((0, 0), |a, b| (a.0 + b.0, a.1 + b.1))
    }
}

pub(super) async fn keep_indexing(shared: &Shared, replica: &Replica, store: &Arc<ShardStore>) -> Infallible {
    let (mut indexing, mut wanted_since) = (Indexing::default(), None);
    loop {
        let outcome = if store.has_untidy_word_files(&indexing) {
            run(shared, store, &mut indexing, |store, it| store.tidy_word_files(it).map(|()| true)).await
        } else if store.unindexed_and_word_bytes().0 == 0 {
            wanted_since = None;
            Ok(false)
        } else if must_wait(shared, store, wanted_since.get_or_insert_with(Instant::now).elapsed()) {
            Ok(false)
        } else {
            let _turn = shared.indexing.acquire().await;
            run(shared, store, &mut indexing, ShardStore::index_step).await
        };
        match outcome {
            Ok(true) => {}
            Ok(false) => sleep(POLL_INTERVAL).await,
            Err(error) => {
                match error {
                    Error::Corrupt(_) => replica.quarantine(&error),
                    _ => tracing::warn!(shard = %replica.shard, %error, "the index for search must wait"),
                }
                sleep(RETRY_GAP).await;
            }
        }
    }
}

fn must_wait(shared: &Shared, store: &ShardStore, waited: Duration) -> bool {
    let (unindexed_bytes, word_bytes) = store.unindexed_and_word_bytes();
    let has_slowed_searches = word_bytes > 0 && unindexed_bytes > WAITING_BYTES_MAX;
    waited < POLL_INTERVAL
        || store.has_too_many_runs(0)
        || (waited < LOAD_WAIT_MAX && !shared.log.layout().loads.is_empty())
        || (waited < MERGE_WAIT_MAX && !has_slowed_searches && store.needs_compaction())
}

async fn run(
    shared: &Shared,
    store: &Arc<ShardStore>,
    indexing: &mut Indexing,
    step: fn(&ShardStore, &mut Indexing) -> Result<bool>,
) -> Result<bool> {
    let (store, mut moved) = (store.clone(), std::mem::take(indexing));
    let outcome;
    (outcome, *indexing) =
        shared.env.tasks.blocking_in_background(move || (step(&store, &mut moved), moved)).await;
    outcome
}
