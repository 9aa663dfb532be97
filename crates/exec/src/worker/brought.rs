//! The text that the last calls of an attempt bring along with their rows, and that of the values which its query lists.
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

/// A task sends its shard's part of so much text unasked, within bounds. It is not reserved, and the entry node may have it already.
const STAGE_BYTES_MAX: usize = 1 << 20;
const TASK_BYTES_MAX: (usize, usize) = (4 << 10, 32 << 10);
const TERM_BYTES_USUAL: usize = 48;
/// Of more cells than this for each term that it may send, it does not even look which terms they have.
const CELLS_PER_TERM_MAX: usize = 16;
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
    let bytes_max = (STAGE_BYTES_MAX / context.shards()).clamp(TASK_BYTES_MAX.0, TASK_BYTES_MAX.1);
    let (terms_max, cells) = (bytes_max / TERM_BYTES_USUAL, rows.len * columns.len());
    // The text is cached as it is read, so it must not come from uncommitted changes.
    if cells == 0 || cells > terms_max * CELLS_PER_TERM_MAX || context.header.id.overlay.is_some() {
        return Ok(None);
    }
    let mut ids = Vec::with_capacity(cells);
    ids.extend(columns.iter().filter_map(|&var| rows.get(var)).flatten().filter(|id| id.is_stored()));
    ids.sort_unstable();
    ids.dedup();
    let others: SmallVec<[Id; 64]> =
        ids.extract_if(.., |id| context.router.home(*id) != context.shard).collect();
    if ids.len() > terms_max {
        return Ok(None);
    }
    let (texts, mut terms) = (&context.worker.texts, TermList::default());
    match texts.read_through(context.snapshot(), &ids, bytes_max, &mut terms) {
        Ok(true) => {}
        // A restarted replica may lack a term that is newer than the snapshot. The fetch that follows deals with that.
        Ok(false) | Err(Error::Internal(_)) => return Ok(None),
        Err(error) => return Err(error),
    }
    if !context.is_here(ENTRY) {
        let mut cache = texts.search(others.len(), 1);
        ids.extend(
            others.into_iter().filter(|&id| terms.size_bytes() < bytes_max && cache.append(id, &mut terms)),
        );
    }
    Ok((!ids.is_empty()).then_some((ids, terms)))
}
