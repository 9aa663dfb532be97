//! Where operators meet the dictionaries: reading the text of rows, and numbering the terms that they compute.

use std::ops::ControlFlow::{Break, Continue};
use std::ops::Range;

use hexad_model::{AnswerRows, Id, Result, Term, TermList, TermRef};
use hexad_plan::Var;
use hexad_sparql::Computed;
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use super::Site;
use super::step::{Progress, Step};
use crate::budget::{Grant, SMALL_BYTES};
use crate::rows::Batch;

/// Computed terms are sent to their shards once this many bytes of them wait.
const COMPUTED_BYTES_MAX: usize = 256 << 10;
const WAITING_TERM_BYTES: usize = 64;
/// An expression on text takes about as long as this many rows of a join, to fetch the text.
const TEXT_ROW_WORK: usize = 16;

/// The terms of some columns, for a range of rows. Inline and unbound ids have none.
pub(crate) struct Terms {
    pub rows: Range<usize>,
    pub list: TermList,
    /// For each column and each row of the range, a position in `list`, or [`Terms::NONE`].
    pub columns: Vec<(Var, Vec<u32>)>,
    pub _grant: Grant,
}

impl Terms {
    pub const NONE: u32 = AnswerRows::UNBOUND;

    /// For `rows` that have no text.
    pub fn empty(rows: Range<usize>, grant: Grant) -> Self {
        Self { rows, list: TermList::default(), columns: Vec::new(), _grant: grant }
    }

    pub fn has_text(id: Id) -> bool {
        id.is_bound() && !id.is_inline()
    }

    /// Whether the variable has text in any row from `start` on.
    pub fn are_needed(batch: &Batch, var: Var, start: usize) -> bool {
        batch.get(var).is_some_and(|ids| ids[start..].iter().copied().any(Self::has_text))
    }

    #[inline]
    pub fn get(&self, var: Var, row: usize) -> Option<TermRef<'_>> {
        let (_, cells) = self.columns.iter().find(|(name, _)| *name == var)?;
        let cell = cells[row - self.rows.start];
        (cell != Self::NONE).then(|| self.list.get(cell as usize))
    }
}

/// Goes through a batch's rows with the text of some variables, of which it holds as much at a time as fits in memory.
pub(super) struct Reader {
    vars: Vec<Var>,
    next_row: usize,
    terms: Option<Terms>,
}

impl Reader {
    pub fn new(vars: Vec<Var>) -> Self {
        Self { vars, next_row: 0, terms: None }
    }

    pub fn starting_at(self, next_row: usize) -> Self {
        Self { next_row, ..self }
    }

    /// Gives up the batch that it has begun.
    pub fn rewind(&mut self) {
        (self.next_row, self.terms) = (0, None);
    }

    /// Visits the rows that are left, and is then ready for another batch. It breaks off after a row if `visit` does,
    /// and with [`Step::Blocked`] if it lacks text.
    #[inline]
    pub fn for_each(
        &mut self,
        site: &dyn Site,
        batch: &Batch,
        mut visit: impl FnMut(&Row<'_>) -> Result<Progress>,
    ) -> Result<Progress> {
        loop {
            if let Some(terms) = &self.terms {
                for row in self.next_row..terms.rows.end {
                    if let Break(step) = visit(&Row { batch, terms, row })? {
                        self.next_row = row + 1;
                        return Ok(Break(step));
                    }
                }
                site.spend(terms.rows.len() * if terms.list.is_empty() { 1 } else { TEXT_ROW_WORK });
                (self.next_row, self.terms) = (terms.rows.end, None);
            }
            if self.next_row == batch.len {
                self.next_row = 0;
                return Ok(Continue(()));
            }
            if self.vars.iter().any(|&var| Terms::are_needed(batch, var, self.next_row)) {
                return Ok(Break(Step::Blocked));
            }
            self.terms = Some(Terms::empty(self.next_row..batch.len, site.grant()));
        }
    }

    pub async fn fetch(&mut self, site: &dyn Site, batch: &Batch) -> Result<()> {
        self.terms = Some(site.text_of(batch, &self.vars, self.next_row).await?);
        Ok(())
    }
}

pub(super) struct Row<'a> {
    pub batch: &'a Batch,
    pub terms: &'a Terms,
    pub row: usize,
}

impl<'a> Row<'a> {
    /// A value of this row as an id, with its text if that is at hand.
    #[inline]
    pub fn spell(&self, value: &'a Option<Computed>) -> (Id, Option<TermRef<'a>>) {
        match value {
            None => (Id::UNBOUND, None),
            Some(Computed::Term(term)) => (Id::nameless(term.as_ref().kind()), Some(term.as_ref())),
            Some(Computed::Id(id)) => {
                let mut fetched = self.terms.columns.iter().map(|(var, _)| *var);
                let source = fetched.find(|&var| hexad_sparql::Row::id(self, var) == *id);
                (*id, source.and_then(|var| self.terms.get(var, self.row)))
            }
        }
    }
}

impl hexad_sparql::Row for Row<'_> {
    #[inline]
    fn id(&self, var: usize) -> Id {
        self.batch.get(var).map_or(Id::UNBOUND, |ids| ids[self.row])
    }

    #[inline]
    fn term(&self, var: usize) -> TermRef<'_> {
        self.terms.get(var, self.row).expect("the expression asked for this column's terms")
    }
}

/// A column of computed values, some of which still wait for their ids.
pub(super) struct Values {
    ids: Vec<Id>,
    /// Each term with its rows.
    waiting: FxHashMap<Term, SmallVec<[u32; 2]>>,
    waiting_bytes: usize,
    /// For the waiting terms, and for their copy in a call. Every task of a node may be waiting for such a call.
    grant: Grant,
    reserved_bytes: usize,
}

impl Values {
    pub fn new(site: &dyn Site) -> Self {
        let (ids, waiting) = Default::default();
        Self { ids, waiting, waiting_bytes: 0, grant: site.grant(), reserved_bytes: 0 }
    }

    /// It is blocked if it is time to [number](Values::number) the terms.
    pub fn push(&mut self, value: Option<Computed>) -> Result<Progress> {
        match value {
            Some(Computed::Id(id)) => self.ids.push(id),
            Some(Computed::Term(term)) => {
                self.waiting_bytes += term.as_ref().encoded().len() + WAITING_TERM_BYTES;
                self.waiting.entry(term).or_default().push(self.ids.len() as u32);
                self.ids.push(Id::UNBOUND);
            }
            None => self.ids.push(Id::UNBOUND),
        }
        if self.waiting_bytes <= COMPUTED_BYTES_MAX && self.try_cover() {
            return Ok(Continue(()));
        }
        // The caller may pause first, and gives up what it had reserved for making the value.
        if self.waiting_bytes > self.reserved_bytes + 2 * SMALL_BYTES {
            self.grant.reserve_required(self.waiting_bytes, "numbering computed terms")?;
        }
        Ok(Break(Step::Blocked))
    }

    /// Whether the waiting terms are few, or have their memory.
    fn try_cover(&mut self) -> bool {
        let bytes = 2 * self.waiting_bytes;
        if bytes > self.reserved_bytes + SMALL_BYTES {
            if !self.grant.try_reserve_spillable(bytes) {
                return false;
            }
            self.reserved_bytes = bytes;
        }
        true
    }

    pub async fn number(&mut self, site: &dyn Site) -> Result<()> {
        // Short terms are numbered as soon as they find no room, so this takes a long one.
        if 2 * self.waiting_bytes > self.reserved_bytes + 2 * SMALL_BYTES {
            self.grant.reserve_required(2 * self.waiting_bytes, "numbering computed terms")?;
        }
        let terms: Vec<TermRef<'_>> = self.waiting.keys().map(Term::as_ref).collect();
        let ids = site.ids_of(&terms).await?;
        for (rows, (id, _)) in self.waiting.values().zip(ids) {
            rows.iter().for_each(|&row| self.ids[row as usize] = id);
        }
        self.waiting.clear();
        self.grant.release();
        (self.waiting_bytes, self.reserved_bytes) = (0, 0);
        Ok(())
    }

    /// Gives the column and begins another. It is blocked while any term waits.
    pub fn take(&mut self) -> Progress<Vec<Id>> {
        if self.waiting.is_empty() { Continue(std::mem::take(&mut self.ids)) } else { Break(Step::Blocked) }
    }
}
