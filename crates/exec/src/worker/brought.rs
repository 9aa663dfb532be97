//! The text that the last calls of an attempt bring along with their rows, and that of the values which its query lists.
//!
//! It is not put into the node's cache, which could drop it before it is used. The next such call would bring it again anyway.

use hexad_model::{Error, Id, Result, TermList, TermRef};
use hexad_plan::Var;
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use super::Context;
use crate::budget::Grant;
use crate::operator::{Site, Terms};
use crate::physical::{ENTRY, Op};
use crate::protocol::Output;
use crate::rows::Batch;

/// A task sends its shard's part of so much text unasked, within bounds. It is not reserved, and the entry node may have it already.
const STAGE_BYTES_MAX: usize = 1 << 20;
const TASK_BYTES_MAX: (usize, usize) = (4 << 10, 32 << 10);
const TERM_BYTES_USUAL: usize = 48;
/// Of more cells than this for each term that it may send, it does not even look which terms they have.
const CELLS_PER_TERM_MAX: usize = 16;
/// The cache takes the text of so few rows whole.
const FETCHED_ALONG_ROWS_MAX: usize = 64;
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

/// The columns whose text a task brings.
fn brought_columns<'a>(context: &Context, output: &'a Output) -> &'a [Var] {
    // The text is cached as it is read, so it must not come from uncommitted changes.
    if output.is_for_entry() && context.header.id.overlay.is_none() { &output.text_columns } else { &[] }
}

/// The columns whose text a task with these `ops` had better fetch whenever it fetches any. It then has that to bring, which spares
/// the entry node a round trip. Nothing is wasted if only `OPTIONAL`s read text, since they remove no row.
pub(super) fn fetched_along(context: &Context, ops: &[Op], output: &Output) -> Vec<Var> {
    let reads_text = |op: &Op| matches!(op, Op::Filter(expr) if expr.reads_text());
    let is_optional_on_text =
        |op: &Op| matches!(op, Op::Nested { ops, outcome: None, .. } if ops.iter().any(reads_text));
    let keeps_values = |op: &Op| match op {
        Op::Nested { outcome: None, .. } | Op::Project { .. } | Op::Reduce(_) | Op::Assign { .. } => true,
        Op::SortKeys { top, .. } => top.is_none(),
        _ => false,
    };
    match ops.iter().position(is_optional_on_text) {
        Some(first) if ops[first..].iter().all(keeps_values) => brought_columns(context, output).to_vec(),
        _ => Vec::new(),
    }
}

impl Context {
    /// As [`Context::terms`]. If the rows are few, the text of the columns that are [`fetched_along`] comes into the node's cache.
    pub(super) async fn terms_with_answer(&self, batch: &Batch, vars: &[Var], start: usize) -> Result<Terms> {
        let others = self
            .fetched_along
            .iter()
            .filter(|var| batch.len <= FETCHED_ALONG_ROWS_MAX && !vars.contains(var));
        let all = Vec::from_iter(vars.iter().chain(others).copied());
        let mut terms = self.terms(batch, &all, start).await?;
        terms.columns.retain(|(var, _)| vars.contains(var));
        Ok(terms)
    }
}

/// Gathers the ids in a task's [columns of text](Output::text_columns), for as long as they are few.
pub(super) struct Bringing<'a> {
    context: &'a Context,
    columns: &'a [Var],
    bytes_max: usize,
    ids: Vec<Id>,
}

impl<'a> Bringing<'a> {
    pub fn new(context: &'a Context, output: &'a Output) -> Self {
        let columns = brought_columns(context, output);
        let bytes_max = (STAGE_BYTES_MAX / context.shards()).clamp(TASK_BYTES_MAX.0, TASK_BYTES_MAX.1);
        Self { context, columns, bytes_max, ids: Vec::new() }
    }

    fn terms_max(&self) -> usize {
        self.bytes_max / TERM_BYTES_USUAL
    }

    pub fn add(&mut self, rows: &Batch) {
        let cells = || self.columns.iter().filter_map(|&var| rows.get(var));
        if self.ids.len() + cells().count() * rows.len > self.terms_max() * CELLS_PER_TERM_MAX {
            (self.columns, self.ids) = Default::default();
        } else {
            self.ids.extend(cells().flatten().filter(|id| id.is_stored()));
        }
    }

    /// The terms that the task can have without a call, if they are few: those that its shard stores, and
    /// those that its node has cached, as it has after a filter on them.
    pub fn finish(self) -> Result<Option<(Vec<Id>, TermList)>> {
        let (terms_max, Self { context, bytes_max, ids: mut wanted, .. }) = (self.terms_max(), self);
        if wanted.is_empty() {
            return Ok(None);
        }
        wanted.sort_unstable();
        wanted.dedup();
        let (mut ids, mut terms) = (Vec::new(), TermList::default());
        let others: SmallVec<[Id; 64]> =
            wanted.extract_if(.., |id| context.router.home(*id) != context.shard).collect();
        let (texts, mut own) = (&context.worker.texts, TermList::default());
        if wanted.len() <= terms_max {
            match texts.read_through(context.snapshot(), &wanted, bytes_max, &mut own) {
                Ok(true) => (ids, terms) = (wanted, own),
                // A restarted replica may lack a term that is newer than the snapshot. The fetch that follows deals with that.
                Ok(false) | Err(Error::Internal(_)) => {}
                Err(error) => return Err(error),
            }
        }
        if !context.is_here(ENTRY) {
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
