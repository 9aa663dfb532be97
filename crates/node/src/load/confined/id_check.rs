//! Checks that each id in a confined load's triples is the one that the dictionary gives for its term.
//!
//! An id may have no term, and queries that met it would fail. Or it may have lost its term to an older id, because the
//! load repeated a term that the store held or that somebody numbered meanwhile. Queries would then take one term for
//! two. An id that passes does so for good, since terms are never removed and the oldest id always wins.

use std::sync::Arc;
use std::time::Duration;

use hexad_model::{Commit, Error, Id, Layout, Result, ShardId};
use hexad_runtime::{Message, Pool, TrafficClass};
use hexad_scheduler::Peers;
use hexad_store::Snapshot;
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use crate::Node;
use crate::load::calls::{first_terms, read};
use crate::load::{Call, IdsOf, TermsOf};

/// About the longest that a replica takes to answer, after which another is asked as well.
const ANSWER_TIME: Duration = Duration::from_secs(2);
const CHECK_TIMEOUT: Duration = Duration::from_secs(10);

/// Asks a replica for one of these ids that is no term's, at this commit or a later one.
#[derive(Clone, Serialize, Deserialize)]
struct FindFalseId {
    shard: ShardId,
    at_least: Commit,
    ids: Vec<Id>,
}

impl Message for FindFalseId {
    const NAME: &'static str = "node.find_false_id";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Bulk;
    const CANCELLABLE: bool = true;
    type Reply = Option<Id>;
}

pub(super) fn answer_peers(node: &Arc<Node>) {
    let this = node.clone();
    node.env().net.handle(move |_, FindFalseId { shard, at_least, ids }| {
        let node = this.clone();
        async move {
            let _turn = node.load_quotas.id_checks.acquire().await;
            let bytes = IdsOf::WORKING_BYTES + TermsOf::WORKING_BYTES;
            let _memory = node.env().memory.reserve(Pool::Query, bytes).await?;
            read(&node, shard, at_least, move |snapshot| find_false_id(&snapshot, &ids)).await
        }
    });
}

fn find_false_id(snapshot: &Snapshot, mut ids: &[Id]) -> Result<Option<Id>> {
    if let Some(id) = snapshot.id_without_term(ids)? {
        return Ok(Some(id));
    }
    while !ids.is_empty() {
        let true_ids = snapshot.first_ids(ids, &first_terms(snapshot, ids, usize::MAX)?)?;
        if let Some((id, _)) = ids.iter().zip(&true_ids).find(|(id, true_id)| Some(**id) != **true_id) {
            return Ok(Some(*id));
        }
        ids = &ids[true_ids.len()..];
    }
    Ok(None)
}

/// Has the ids of one list checked by the shards that own them.
pub(super) struct IdChecker {
    pub peers: Peers,
    /// This node's, whose replicas are asked first.
    pub zone: String,
    /// One in which the load is open, and so one with its shards.
    pub layout: Arc<Layout>,
    /// A commit by which the load's terms were adopted.
    pub at_least: Commit,
}

impl IdChecker {
    /// Fails unless each of these stored ids is its term's.
    pub async fn check(&self, mut ids: Vec<Id>) -> Result<()> {
        let placement = &self.layout.placement;
        let shard_of = |id: &Id| &placement.shards()[placement.index_of(id.bucket())];
        ids.sort_unstable_by_key(|id| (id.bucket(), *id));
        let by_shard = ids.chunk_by(|a, b| shard_of(a).id == shard_of(b).id);
        let batches: Vec<&[Id]> = by_shard.flat_map(|ids| ids.chunks(IdsOf::TERMS_MAX)).collect();
        for ids in batches {
            let shard = shard_of(&ids[0]);
            let replicas = self.peers.preferred_replicas(placement, shard, &self.zone);
            let request = FindFalseId { shard: shard.id, at_least: self.at_least, ids: ids.to_vec() };
            match timeout(CHECK_TIMEOUT, self.peers.first_answer(&replicas, request, ANSWER_TIME)).await {
                Ok(Ok(None)) => {}
                Ok(Ok(Some(id))) => return Err(no_term(id)),
                _ => {
                    return Err(Error::Unavailable(format!(
                        "no replica of shard {} checks the load's ids",
                        shard.id
                    )));
                }
            }
        }
        Ok(())
    }
}

/// The refusal of an id that is no term's.
pub(super) fn no_term(id: Id) -> Error {
    Error::Invalid(format!("the id {id:?} has no term, or its term has an older id"))
}
