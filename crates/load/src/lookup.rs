//! Questions to a shard's dictionary, in requests of bounded size.

use hexad_model::{Commit, Id, Result, ShardId, TermList, TermRef};
use hexad_node::load::{IdsOf, IdsOfPacked, TermsOf};

use crate::cluster::Cluster;

const BATCH_BYTES: usize = 512 << 10;
const BATCH_IDS: usize = 4096;

/// The ids that `terms` have at the commit `at`, or a later one.
pub(crate) fn ids_of<'a>(
    cluster: &Cluster,
    shard: ShardId,
    at: Commit,
    terms: impl Iterator<Item = TermRef<'a>>,
) -> Result<Vec<Option<Id>>> {
    ids_since(cluster, shard, None, at, terms)
}

/// As [`ids_of`], and quicker if the terms are known to have had no id at the commit `absent_at`.
pub(crate) fn ids_since<'a>(
    cluster: &Cluster,
    shard: ShardId,
    absent_at: Option<Commit>,
    at: Commit,
    terms: impl Iterator<Item = TermRef<'a>>,
) -> Result<Vec<Option<Id>>> {
    let is_packed = !cluster.is_confined() && cluster.layout().format >= IdsOfPacked::SINCE;
    let mut terms = terms.peekable();
    let mut ids = Vec::new();
    let mut call = IdsOf { shard, at, terms: TermList::default() };
    while let Some(term) = terms.next() {
        call.terms.push(term);
        if call.terms.size_bytes() >= BATCH_BYTES
            || call.terms.len() == IdsOf::TERMS_MAX
            || terms.peek().is_none()
        {
            ids.extend(match is_packed {
                true => cluster.ask_shard(shard, &IdsOfPacked::new(&call, absent_at))?,
                false => cluster.ask_shard(shard, &call)?,
            });
            call.terms.clear();
        }
    }
    Ok(ids)
}

/// The terms of the first of `ids`, as many as one answer holds.
pub(crate) fn first_terms(cluster: &Cluster, shard: ShardId, at: Commit, ids: &[Id]) -> Result<TermList> {
    cluster.ask_shard(shard, &TermsOf { shard, at, ids: ids[..ids.len().min(BATCH_IDS)].to_vec() })
}
