//! Copies of small sets of edges, which one node has read and leaves here for the others.
//!
//! Reading a hierarchy takes a task on every shard, and every node wants it. So the first leaves its copy on the shard that
//! owns the predicate. A copy says only what was true at one commit, so it is never wrong, and losing it costs only time.

use std::sync::Arc;

use hexad_model::{Commit, Id};
use hexad_runtime::{CacheShare, Env, Message, Pool, Reservation, TrafficClass};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::rows::Batch;

/// A larger copy is not sent, so that it needs no reservation on its way.
pub(crate) const SHARED_EDGES_MAX: usize = 32 << 10;
const COPIES_MAX: usize = 32;

/// The triples of one predicate, as edges.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct EdgeSet {
    pub predicate: Id,
    /// Whether they lead from objects to subjects.
    pub is_backward: bool,
    /// `None` for the union of all graphs.
    pub graph: Option<Id>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct EdgeCopy {
    pub read_at: Commit,
    /// Each row is an edge from its column 0 to its column 1.
    pub edges: Batch,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct OfferEdges(pub EdgeSet, pub Arc<EdgeCopy>);

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct FetchEdges(pub EdgeSet);

impl Message for OfferEdges {
    const NAME: &'static str = "query.OfferEdges";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Query;
    type Reply = ();
}

impl Message for FetchEdges {
    const NAME: &'static str = "query.FetchEdges";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Query;
    type Reply = Option<Arc<EdgeCopy>>;
}

crate::dispatch::repeatable!(FetchEdges);

pub(super) fn serve(env: &Env) {
    // The last to be offered is last.
    let copies = Arc::new(Mutex::new(Vec::<(EdgeSet, Arc<EdgeCopy>, Reservation)>::new()));
    let (offered, memory) = (copies.clone(), env.memory.clone());
    env.net.handle(move |_, OfferEdges(set, copy)| {
        // The block cache evicts to make up for it.
        let (mut copies, mut reservation) = (offered.lock(), memory.empty(Pool::Cache));
        reservation.force_grow(copy.edges.size_bytes());
        copies.retain(|(other, ..)| *other != set);
        copies.push((set, copy, reservation));
        let bytes_max = CacheShare::EdgeCopies.bytes_max(&memory);
        while copies.len() > COPIES_MAX
            || copies.iter().map(|(.., held)| held.bytes()).sum::<usize>() > bytes_max
        {
            drop(copies.remove(0));
        }
        std::future::ready(Ok(()))
    });
    env.net.handle(move |_, FetchEdges(set)| {
        let copy = copies.lock().iter().find(|(other, ..)| *other == set).map(|(_, copy, _)| copy.clone());
        std::future::ready(Ok(copy))
    });
}
