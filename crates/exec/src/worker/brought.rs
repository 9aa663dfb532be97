//! The text that the last calls of an attempt bring along with their rows.
//!
//! It is not put into the node's cache, which could drop it before it is used. The next such call would bring it again anyway.

use hexad_model::{Error, Id, Result, TermList, TermRef};
use hexad_plan::Var;
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use super::Context;
use crate::budget::Grant;
use crate::operator::Site;
use crate::physical::ENTRY;
use crate::rows::Batch;

/// The most terms and text that a task sends unasked. They are not reserved, and the entry node may have them already.
const TERMS_MAX: usize = 64;
const TEXT_BYTES_MAX: usize = 4 << 10;
/// Of more cells than this, it does not even look which terms they have.
const CELLS_MAX: usize = 16 * TERMS_MAX;
/// An entry of a table that may just have doubled.
const ENTRY_BYTES: usize = 40;

pub(crate) struct BroughtText {
    positions: FxHashMap<Id, u32>,
    terms: TermList,
    grant: Grant,
}

impl BroughtText {
    pub fn new(grant: Grant) -> Self {
        Self { positions: FxHashMap::default(), terms: TermList::default(), grant }
    }

    /// Without room it keeps nothing, and the text is fetched like any other.
    pub fn add(&mut self, ids: Vec<Id>, terms: TermList) {
        let text_bytes = self.terms.size_bytes() + terms.size_bytes();
        let bytes = 2 * text_bytes + (self.terms.len() + ids.len()) * ENTRY_BYTES;
        if ids.len() == terms.len() && self.grant.try_reserve_spillable(bytes) {
            self.positions.extend(ids.into_iter().zip(self.terms.len() as u32..));
            self.terms.append(terms);
        }
    }

    #[inline]
    pub fn get(&self, id: Id) -> Option<TermRef<'_>> {
        self.positions.get(&id).map(|&position| self.terms.get(position as usize))
    }
}

/// The terms in some `columns` that the task can have without a call, if they are few: those that its shard stores, and
/// those that its node has cached, as it has after a filter on them.
pub(super) fn text_to_bring(
    context: &Context,
    rows: &Batch,
    columns: &[Var],
) -> Result<Option<(Vec<Id>, TermList)>> {
    // The text is cached as it is read, so it must not come from uncommitted changes.
    if rows.len * columns.len() > CELLS_MAX || context.header.id.overlay.is_some() {
        return Ok(None);
    }
    let mut ids = Vec::with_capacity(rows.len * columns.len());
    ids.extend(columns.iter().filter_map(|&var| rows.get(var)).flatten().filter(|id| id.is_stored()));
    ids.sort_unstable();
    ids.dedup();
    let others: SmallVec<[Id; TERMS_MAX]> =
        ids.extract_if(.., |id| context.router.home(*id) != context.shard).collect();
    if ids.len() > TERMS_MAX {
        return Ok(None);
    }
    let (texts, mut terms) = (&context.worker.texts, TermList::default());
    match texts.read_through(context.snapshot(), &ids, TEXT_BYTES_MAX, &mut terms) {
        Ok(true) => {}
        // A restarted replica may lack a term that is newer than the snapshot. The fetch that follows deals with that.
        Ok(false) | Err(Error::Internal(_)) => return Ok(None),
        Err(error) => return Err(error),
    }
    if !context.is_here(ENTRY) {
        let mut cache = texts.search(others.len(), 1);
        ids.extend(
            others
                .into_iter()
                .filter(|&id| terms.size_bytes() < TEXT_BYTES_MAX && cache.append(id, &mut terms)),
        );
    }
    Ok((!ids.is_empty()).then_some((ids, terms)))
}
