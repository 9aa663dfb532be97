//! The ids that have a term anywhere in the cluster, against which a confined load's triples are checked.

use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, stream};
use hexad_model::{Commit, Error, Id, Layout, Result, Shard, ShardId};
use hexad_runtime::{Message, Pool, Reservation, TrafficClass};
use hexad_store::IdRanges;
use serde::{Deserialize, Serialize};
use tokio::sync::Mutex;
use tokio::time::timeout;

use crate::Node;
use crate::load::calls::read;

const SHARDS_AT_ONCE: usize = 16;
/// About the longest that a replica takes to answer, after which another is asked as well.
const ANSWER_TIME: Duration = Duration::from_millis(500);
const FETCH_TIMEOUT: Duration = Duration::from_secs(10);

/// Asks a replica which ids it holds, at this commit or a later one.
#[derive(Clone, Serialize, Deserialize)]
struct GetIdRanges {
    shard: ShardId,
    at_least: Commit,
}

impl Message for GetIdRanges {
    const NAME: &'static str = "node.id_ranges";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Bulk;
    const CANCELLABLE: bool = true;
    type Reply = IdRanges;
}

pub(super) fn answer_peers(node: &Arc<Node>) {
    let this = node.clone();
    node.env().net.handle(move |_, GetIdRanges { shard, at_least }| {
        let node = this.clone();
        async move { read(&node, shard, at_least, |snapshot| snapshot.id_ranges()).await }
    });
}

/// Every id that had a term at one commit, and perhaps some later ones.
pub(super) struct KnownIds {
    at: Commit,
    /// No older than `at`.
    pub layout: Arc<Layout>,
    /// For each shard of the layout.
    ranges: Vec<IdRanges>,
    _memory: Reservation,
}

impl KnownIds {
    #[inline]
    pub fn contains(&self, id: Id) -> bool {
        id.is_stored() && self.ranges[self.layout.placement.index_of(id.bucket())].contains(id)
    }

    async fn fetch(node: &Node, at: Commit) -> Result<Self> {
        let point = node.log().read_commit().await?;
        let layout = node.log().layout_at_least(point.layout_version).await?;
        let mut memory = node.env().memory.empty(Pool::Query);
        let mut ranges = Vec::new();
        {
            let calls: Vec<_> =
                layout.placement.shards().iter().map(|shard| ask(node, &layout, shard, at)).collect();
            let mut answers = stream::iter(calls).buffered(SHARDS_AT_ONCE);
            while let Some(of_shard) = answers.next().await.transpose()? {
                if !memory.try_grow(of_shard.size_bytes()) {
                    return Err(Error::Overloaded("there is no memory to check a load's ids".into()));
                }
                ranges.push(of_shard);
            }
        }
        Ok(Self { at, layout, ranges, _memory: memory })
    }
}

async fn ask(node: &Node, layout: &Layout, shard: &Shard, at_least: Commit) -> Result<IdRanges> {
    let replicas = node.peers().preferred_replicas(&layout.placement, shard, &node.config().me.zone);
    let request = GetIdRanges { shard: shard.id, at_least };
    let answer = node.peers().first_answer(&replicas, request, ANSWER_TIME).await;
    answer
        .map_err(|_| Error::Unavailable(format!("no replica of shard {} says which ids it holds", shard.id)))
}

/// The latest [`KnownIds`], so that a node asks every shard once for a load, and not once for each file.
#[derive(Default)]
pub(crate) struct KnownIdsCache(Mutex<Option<Arc<KnownIds>>>);

impl KnownIdsCache {
    /// The ids at the commit `at_least`, or at a later one.
    pub(super) async fn get(&self, node: &Node, at_least: Commit) -> Result<Arc<KnownIds>> {
        let mut latest = self.0.lock().await;
        if let Some(known) = latest.as_ref().filter(|known| known.at >= at_least) {
            return Ok(known.clone());
        }
        let late = |_| Error::Unavailable("the shards did not say in time which ids they hold".into());
        let known = timeout(FETCH_TIMEOUT, KnownIds::fetch(node, at_least)).await.map_err(late)??;
        Ok(latest.insert(Arc::new(known)).clone())
    }

    /// Gives the memory back, unless it is in use.
    pub fn clear(&self) {
        if let Ok(mut latest) = self.0.try_lock() {
            *latest = None;
        }
    }
}
