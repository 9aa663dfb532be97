//! Questions to a shard's dictionary, in requests of bounded size.

use std::ops::ControlFlow;

use hexad_model::{Commit, Error, Id, Result, ShardId, TermList, TermRef};
use hexad_node::load::{IdsOf, TermsOf};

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
    let mut terms = terms.peekable();
    let mut ids = Vec::new();
    let mut call = IdsOf { shard, at, terms: TermList::default() };
    while let Some(term) = terms.next() {
        call.terms.push(term);
        if call.terms.size_bytes() >= BATCH_BYTES
            || call.terms.len() == IdsOf::TERMS_MAX
            || terms.peek().is_none()
        {
            ids.extend(cluster.ask_shard(shard, &call)?);
            call.terms.clear();
        }
    }
    Ok(ids)
}

/// Calls `each` with the term of each of `ids`, which are sorted, until it breaks.
pub(crate) fn terms_of(
    cluster: &Cluster,
    shard: ShardId,
    at: Commit,
    mut ids: &[Id],
    mut each: impl FnMut(Id, TermRef<'_>) -> ControlFlow<()>,
) -> Result<()> {
    while !ids.is_empty() {
        let batch = ids[..ids.len().min(BATCH_IDS)].to_vec();
        let terms = cluster.ask_shard(shard, &TermsOf { shard, at, ids: batch })?;
        if terms.is_empty() {
            return Err(Error::Internal(format!("shard {shard} gave no term for {:?}", ids[0])));
        }
        if ids.iter().zip(terms.iter()).try_for_each(|(&id, term)| each(id, term)).is_break() {
            break;
        }
        ids = &ids[terms.len()..];
    }
    Ok(())
}
