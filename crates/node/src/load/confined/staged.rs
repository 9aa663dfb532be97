//! Asks the replicas what they hold of a confined load, and checks that its six orderings hold the same triples.
//!
//! While a replica encodes a list, it adds up a keyed hash of each triple. The order of the columns and of the triples
//! makes no difference to that sum. So each ordering, over all shards, has the same sum if it has the same triples. The
//! client never learns the key or a sum, so lists that differ pass with a chance of one in 2^64.

use std::collections::BTreeMap;
use std::hash::Hasher;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use hexad_log::{LoadId, Staged};
use hexad_model::{Error, NodeId, Order, Quad, Result, ShardId};
use hexad_runtime::{Message, TrafficClass};
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use super::ListKind;
use crate::Node;
use crate::load::staging;

/// A replica that is silent for this long does not count as holding a load's files.
const HOLDER_TIMEOUT: Duration = Duration::from_secs(2);

/// The sum of the hashes of some triples. It is zero for none.
pub(in crate::load) type TripleSum = u64;

/// What one triple adds to a [`TripleSum`].
#[inline]
pub(super) fn hash_of_triple(key: u128, quad: Quad) -> TripleSum {
    #[expect(deprecated, reason = "its successor takes no key, and may differ between versions")]
    let mut hasher = std::hash::SipHasher::new_with_keys(key as u64, (key >> 64) as u64);
    hasher.write([quad.subject, quad.predicate, quad.object].map(|id| id.0.to_le_bytes()).as_flattened());
    hasher.finish()
}

/// Asks a replica for the lists that it holds of one shard of a load, each with its sum.
#[derive(Serialize, Deserialize)]
struct ListSums {
    load: LoadId,
    shard: ShardId,
}

impl Message for ListSums {
    const NAME: &'static str = "node.list_sums";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Query;
    type Reply = BTreeMap<String, TripleSum>;
}

pub(super) fn answer_peers(node: &Arc<Node>) {
    let env = node.env().clone();
    node.env().net.handle(move |_, ListSums { load, shard }| {
        let (tasks, disk) = (env.tasks.clone(), env.disk.clone());
        async move { tasks.blocking(move || staging::list_sums(&disk, load, shard)).await }
    });
}

/// Files of one shard, as their holders describe them.
pub(super) struct Confirmed {
    /// Without the holders that do not themselves say that they hold every file.
    pub staged: Staged,
    /// For each file. `None` if no holder is left.
    sums: Option<Vec<TripleSum>>,
}

/// Asks the nodes that the client names as holders. Its word is not enough: a shard whose replicas all lacked an adopted
/// file would stop.
pub(super) async fn confirm(node: &Node, load: LoadId, staged: Staged) -> Confirmed {
    let layout = node.log().layout();
    let replicas = layout.placement.shard(staged.shard).into_iter().flat_map(|shard| &shard.replicas);
    let claimed = replicas.map(|replica| replica.node).filter(|node| staged.holders.contains(node));
    let ask = async |holder: NodeId| {
        let list = node.env().net.call(holder, ListSums { load, shard: staged.shard });
        let held = timeout(HOLDER_TIMEOUT, list).await.ok()?.ok()?;
        let sums: Option<Vec<_>> = staged.files.iter().map(|name| held.get(name).copied()).collect();
        Some((holder, sums?))
    };
    // With a later commit, the client could hide that a holder has restarted since it answered.
    let offered_after = staged.offered_after.min(node.log().known_commit());
    let (holders, mut sums): (Vec<_>, Vec<_>) =
        join_all(claimed.map(ask)).await.into_iter().flatten().unzip();
    // A name stands for a list's contents, so all holders have the same sums.
    Confirmed { staged: Staged { holders, offered_after, ..staged }, sums: sums.pop() }
}

/// Fails if the orderings of a commit differ. It passes one with a shard that has no holder, which the log turns away.
pub(super) fn check_orderings_agree(shards: &[Confirmed]) -> Result<()> {
    let mut totals: [TripleSum; Order::ALL.len()] = Default::default();
    for Confirmed { staged, sums } in shards {
        let Some(sums) = sums else { return Ok(()) };
        for (name, sum) in staged.files.iter().zip(sums) {
            if let ListKind::Triples(order) = ListKind::of_name(name)? {
                totals[order as usize] = totals[order as usize].wrapping_add(*sum);
            }
        }
    }
    if totals.iter().any(|total| *total != totals[0]) {
        return Err(Error::Invalid("the six orderings of this load do not hold the same triples".into()));
    }
    Ok(())
}
