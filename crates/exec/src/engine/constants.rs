//! Turns the constants of a query into ids.
//!
//! A stored term keeps its id for good, so ids are cached, and can be fetched before the query has its snapshot.
//! That saves a short query one of its few round trips.

use std::collections::BTreeMap;

use futures::future::join_all;
use hexad_model::{Commit, Id, Inline, NodeId, Placement, Result, Shard, Term};
use hexad_runtime::{Env, Pool, Reservation};
use hexad_scheduler::Priority;
use quick_cache::Weighter;

use super::Engine;
use crate::protocol::FindTerms;
use crate::worker::Context;

/// The part of the query memory that the cache takes.
const MEMORY_PARTS: usize = 64;
const ENTRY_OVERHEAD_BYTES: usize = 96;
/// Fetching ahead comes before admission, so it must be little work even for a query that is then refused.
const FETCHED_AHEAD_MAX: usize = 16;

/// The ids of stored terms, each with a commit by which every replica knows it.
pub(super) struct Cache {
    ids: quick_cache::sync::Cache<Term, (Id, Commit), TermWeight>,
    _reservation: Reservation,
}

#[derive(Clone)]
struct TermWeight;

impl Weighter<Term, (Id, Commit)> for TermWeight {
    fn weight(&self, term: &Term, _: &(Id, Commit)) -> u64 {
        (term.as_ref().encoded().len() + ENTRY_OVERHEAD_BYTES) as u64
    }
}

impl Cache {
    pub fn new(env: &Env) -> Self {
        let bytes = env.memory.limit(Pool::Query) / MEMORY_PARTS;
        let mut reservation = env.memory.overhead(Pool::Query);
        reservation.force_grow(bytes);
        Self {
            ids: quick_cache::sync::Cache::with_weighter(256, bytes as u64, TermWeight),
            _reservation: reservation,
        }
    }

    /// A constant that the store has never seen gets a temporary id, which matches nothing.
    pub async fn resolve(&self, context: &Context, terms: &[Term]) -> Result<Vec<Id>> {
        // A cached id that is newer than the snapshot may be unknown to a replica, which would make up another.
        let cached =
            |term: &Term| self.ids.get(term).filter(|(_, known_by)| *known_by <= context.header.commit);
        let known = |term: &Term| Inline::id_of(term.as_ref()).or_else(|| Some(cached(term)?.0));
        let mut ids: Vec<Id> = terms.iter().map(|term| known(term).unwrap_or_default()).collect();
        let unknown: Vec<usize> = (0..terms.len()).filter(|&index| !ids[index].is_bound()).collect();
        if unknown.is_empty() {
            return Ok(ids);
        }
        let asked: Vec<_> = unknown.iter().map(|&index| terms[index].as_ref()).collect();
        for (index, (id, known_by)) in unknown.into_iter().zip(Box::pin(context.intern(&asked)).await?) {
            ids[index] = id;
            self.remember(&terms[index], id, known_by);
        }
        Ok(ids)
    }

    fn remember(&self, term: &Term, id: Id, known_by: Commit) {
        // An entry that is there already has the earlier commit, which suits more snapshots.
        if id.is_stored() && !self.ids.contains_key(term) {
            self.ids.insert(term.clone(), (id, known_by));
        }
    }
}

impl Engine {
    /// Brings the ids of `terms` into the cache, from replicas that have applied `commit`. This only saves time:
    /// an attempt looks up whatever is missing, and reports any failure.
    pub async fn fetch_constants_ahead(
        &self,
        terms: &[Term],
        placement: &Placement,
        commit: Commit,
        priority: Priority,
        replica_of: impl Fn(&Shard) -> Option<NodeId>,
    ) {
        let cache = &self.constants;
        if terms.len() > FETCHED_AHEAD_MAX {
            return;
        }
        let mut missing = BTreeMap::<usize, Vec<&Term>>::new();
        for term in terms {
            if !cache.ids.contains_key(term) && Inline::id_of(term.as_ref()).is_none() {
                let bucket = term.as_ref().bucket();
                missing
                    .entry(placement.shards().partition_point(|shard| shard.id.end <= bucket))
                    .or_default()
                    .push(term);
            }
        }
        let fetch = async |(shard, terms): (usize, Vec<&Term>)| {
            let shard = &placement.shards()[shard];
            let request = FindTerms {
                shard: shard.id,
                commit,
                priority,
                terms: terms.iter().map(|term| term.as_ref()).collect(),
            };
            let (ids, known_by) = match replica_of(shard)? {
                node if node == self.worker.env.node => {
                    self.worker.env.net.call_in_place(request).await.ok()?
                }
                node => self.worker.env.net.call(node, request).await.ok()?,
            };
            for (term, id) in terms.into_iter().zip(ids) {
                id.inspect(|&id| cache.remember(term, id, known_by));
            }
            Some(())
        };
        let mut fetches = Vec::new();
        for part in missing {
            fetches.push(fetch(part));
        }
        join_all(fetches).await;
    }
}
