//! Where a structure that has something for each IRI keeps it. Ids are dense within a bucket, so an id says where its place is.

use std::ops::Range;

use hexad_model::{BUCKETS, Id, Result, TermKind};

use crate::codec::{Symbols, TermBlock};
use crate::file::{Stream, id_of_term_key};
use crate::snapshot::View;

/// The places of one bucket.
struct Stretch {
    first_counter: u64,
    start: u32,
    len: u32,
}

pub(super) struct Places {
    stretches: Vec<Stretch>,
    /// The first place stands for every id that has none. Those of ids that no run has stay empty too.
    pub len: usize,
    pub iris: usize,
}

impl Places {
    pub const BYTES: usize = BUCKETS * size_of::<Stretch>();

    /// Reads the runs' IRIs, and shows each to `visit`. `None` if they would have too many places.
    pub fn find(
        view: &View,
        mut visit: impl FnMut(&TermBlock, &Symbols, usize) -> Result<()>,
    ) -> Result<Option<Self>> {
        // For each bucket, the counters from the least to the greatest.
        let (mut counters, mut iris) = (vec![Range { start: u64::MAX, end: 0 }; BUCKETS], 0);
        for_each_iri(view, |id, block, symbols, index| {
            let Range { start, end } = &mut counters[usize::from(id.bucket())];
            (*start, *end, iris) = (id.counter().min(*start), (id.counter() + 1).max(*end), iris + 1);
            visit(block, symbols, index)
        })?;
        let mut end = 1u32;
        let stretch = |counters: &Range<u64>| {
            let len = u32::try_from(counters.end.saturating_sub(counters.start)).ok()?;
            end = end.checked_add(len)?;
            Some(Stretch { first_counter: counters.start, start: end - len, len })
        };
        let stretches: Option<Vec<Stretch>> = counters.iter().map(stretch).collect();
        Ok(stretches.map(|stretches| Self { stretches, len: end as usize, iris }))
    }

    #[inline]
    pub fn position(&self, id: Id) -> usize {
        let Stretch { first_counter, start, len } = self.stretches[usize::from(id.bucket())];
        let offset = id.counter().wrapping_sub(first_counter);
        if is_iri(id) && offset < u64::from(len) { start as usize + offset as usize } else { 0 }
    }
}

#[inline]
pub(super) fn is_iri(id: Id) -> bool {
    id.tag() == TermKind::Iri as u64
}

/// Of all kinds, in the runs.
pub(super) fn terms_in(view: &View) -> u64 {
    view.runs().dictionary_pieces().map(|piece| piece.terms.end().entries).sum()
}

/// Calls `visit` with each IRI that the runs have for the shard, and with its block and its index there.
pub(super) fn for_each_iri(
    view: &View,
    mut visit: impl FnMut(Id, &TermBlock, &Symbols, usize) -> Result<()>,
) -> Result<()> {
    for run in &view.runs().dictionaries {
        let buckets = run.first_bucket().max(view.shard.start)..view.shard.end;
        for piece in &run.pieces {
            let (mut blocks, mut previous) = (Stream::<TermBlock>::new(), Id::UNBOUND);
            while blocks.advance(&piece.terms)?
                && let Some(last) = blocks.last_key().map(|key| id_of_term_key(key[0]))
            {
                // A bucket's IRIs come before its other terms.
                let previous = std::mem::replace(&mut previous, last);
                if previous.tag() > TermKind::Iri as u64 && previous.bucket() == last.bucket() {
                    continue;
                }
                let Some((block, symbols)) = blocks.block(&piece.terms)? else { break };
                for index in 0..block.len() {
                    let id = id_of_term_key(block.key(index));
                    if is_iri(id) && buckets.contains(&id.bucket()) {
                        visit(id, block, symbols, index)?;
                    }
                }
            }
        }
    }
    Ok(())
}
