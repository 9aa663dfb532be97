//! The text that the calls of an attempt bring along with their rows, and that of the values which its query lists.
//!
//! It is not put into the node's cache, which could drop it before it is used. The next such call would bring it again anyway.

use hexad_model::{Error, Id, Placement, Result, TermList, TermRef};
use hexad_plan::Var;
use rustc_hash::{FxHashMap, FxHashSet};
use smallvec::SmallVec;

use super::Context;
use crate::budget::Grant;
use crate::operator::Site;
use crate::physical::ENTRY;
use crate::protocol::Output;
use crate::rows::Batch;

/// A task sends its shard's part of so much text unasked, within bounds. It is not reserved, and the entry node may have it already.
const STAGE_BYTES_MAX: usize = 1 << 20;
const TASK_BYTES_MAX: (usize, usize) = (4 << 10, 32 << 10);
/// A last task that has stars can spare the entry node all its calls, and sends more where every node has the memory.
const STAR_STAGE_PARTS: usize = 256;
const STAR_STAGE_BYTES_MAX: usize = 8 << 20;
const STAR_TASK_BYTES_MAX: usize = 128 << 10;
/// The rows of an earlier stage may never reach the answer.
const EARLY_TASK_BYTES_MAX: usize = 8 << 10;
const TERM_BYTES_USUAL: usize = 48;
/// Of more cells than this for each term that it may send, it does not even look which terms they have.
const CELLS_PER_TERM_MAX: usize = 16;
const CELLS_MAX: usize = 12 << 10;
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

/// Gathers the ids in a task's [columns of text](Output::text_columns), for as long as they are few.
pub(super) struct Bringing<'a> {
    context: &'a Context,
    columns: &'a [Var],
    is_last: bool,
    bytes_max: usize,
    ids: Vec<Id>,
}

impl<'a> Bringing<'a> {
    pub fn new(context: &'a Context, output: &'a Output, placement: &Placement) -> Self {
        // The text is cached as it is read, so it must not come from uncommitted changes.
        let columns = if context.header.id.overlay.is_some() { &[] } else { &output.text_columns[..] };
        let (is_last, share) = (output.is_for_entry(), |stage_bytes| stage_bytes / context.shards());
        let bytes_max = if is_last && context.origins.is_some() {
            let budget_bytes = placement.smallest_budget(context.worker.env.memory.budget());
            let stage_bytes = (budget_bytes / STAR_STAGE_PARTS).clamp(STAGE_BYTES_MAX, STAR_STAGE_BYTES_MAX);
            share(stage_bytes).clamp(TASK_BYTES_MAX.0, STAR_TASK_BYTES_MAX)
        } else {
            share(STAGE_BYTES_MAX)
                .clamp(TASK_BYTES_MAX.0, if is_last { TASK_BYTES_MAX.1 } else { EARLY_TASK_BYTES_MAX })
        };
        Self { context, columns, is_last, bytes_max, ids: Vec::new() }
    }

    fn terms_max(&self) -> usize {
        self.bytes_max / TERM_BYTES_USUAL
    }

    pub fn add(&mut self, rows: &Batch) {
        let cells = || self.columns.iter().filter_map(|&var| rows.get(var));
        if self.ids.len() + cells().count() * rows.len
            > (self.terms_max() * CELLS_PER_TERM_MAX).min(CELLS_MAX)
        {
            (self.columns, self.ids) = Default::default();
        } else {
            self.ids.extend(cells().flatten().filter(|id| id.is_stored()));
        }
    }

    /// The terms that the task can have without a call, if they are few: those in its shard's stars, those that its shard stores,
    /// and those that its node has cached, as it has after a filter on them.
    pub fn finish(self) -> Result<Option<(Vec<Id>, TermList)>> {
        let (terms_max, Self { context, is_last, bytes_max, ids: mut wanted, .. }) = (self.terms_max(), self);
        if wanted.is_empty() {
            return Ok(None);
        }
        wanted.sort_unstable();
        wanted.dedup();
        let (mut ids, mut terms) = (Vec::new(), TermList::default());
        context.read_stars(wanted.iter().copied(), terms_max, bytes_max, &mut ids, &mut terms);
        if !ids.is_empty() {
            let found = FxHashSet::from_iter(ids.iter().copied());
            wanted.retain(|id| !found.contains(id));
        }
        let others: SmallVec<[Id; 64]> =
            wanted.extract_if(.., |id| context.router.home(*id) != context.shard).collect();
        let (texts, mut own) = (&context.worker.texts, TermList::default());
        if ids.len() + wanted.len() <= terms_max {
            let room_bytes = bytes_max.saturating_sub(terms.size_bytes());
            match texts.read_through(context.snapshot(), &wanted, room_bytes, &mut own) {
                Ok(true) => {
                    ids.extend(wanted);
                    terms.append(own);
                }
                // A restarted replica may lack a term that is newer than the snapshot. The fetch that follows deals with that.
                Ok(false) | Err(Error::Internal(_)) => {}
                Err(error) => return Err(error),
            }
        }
        if is_last && !context.is_here(ENTRY) {
            let mut cache = texts.search(others.len(), 1);
            ids.extend(
                others
                    .into_iter()
                    .filter(|&id| terms.size_bytes() < bytes_max && cache.append(id, &mut terms)),
            );
        }
        Ok((!ids.is_empty()).then_some((ids, terms)))
    }
}
