//! What the planner assumes in place of statistics, for a client that may not read all graphs.
//!
//! The indexes count the entries of all graphs together. A plan that followed those counts would betray them, by the order
//! in which it calls a `SERVICE`, or by running out of memory or time. So such a plan follows only the query's text, and the
//! counts of the rows that it has found. Before a join, it finds the first rows of each pattern for that purpose.

use hexad_model::{Id, Order, Result, Side, TermKind};
use hexad_plan::order::Atom;
use hexad_plan::{Slot, Triple};

use super::statistics::{Count, Range};
use super::{Fragment, Planner, RequiredProperties};
use crate::physical::{Op, Route};

const SUBJECTS: f64 = 100_000.0;
const PREDICATES: f64 = 10.0;
/// For one predicate and one object.
const MATCHES: f64 = 10.0;
/// An IRI or a number that a query names is often a class or a category, whereas a text is mostly a name.
const CLASS_MEMBERS: f64 = 5_000.0;
/// Few enough for a seek to be chosen.
pub(super) const ENTRIES_IN_RANGE: f64 = SUBJECTS / 10.0;
pub(super) const SEARCH_CANDIDATES: f64 = 100.0;
/// A pattern's matches are counted up to this many. If it has more, it is taken to have [`SUBJECTS`] at least.
const COUNTED_MAX: u64 = 10_000;

impl Planner<'_> {
    /// Corrects the guessed `atoms` of a join's `triples` by their matches in the graphs that the client may read.
    pub(super) async fn count_readable(&mut self, triples: &[Triple], atoms: &mut [Atom]) -> Result<()> {
        // A subject has few triples.
        for (triple, atom) in triples.iter().zip(atoms).filter(|(triple, _)| triple.subject.var().is_some()) {
            let required = RequiredProperties::set_of(triple.vars().collect());
            let matches = self.match_triple(Fragment::unit(), triple, Side::Subject, &required).await?;
            let first = self
                .run(matches.then(Op::Slice { offset: 0, limit: Some(COUNTED_MAX) }), Route::Stay)
                .await?;
            atom.rows =
                if first.rows < COUNTED_MAX as f64 { first.rows.max(1.0) } else { atom.rows.max(SUBJECTS) };
            for column in &mut atom.columns {
                let is_subject = Slot::Var(column.var) == triple.subject;
                column.distinct = if is_subject { column.domain } else { column.distinct }.min(atom.rows);
            }
        }
        Ok(())
    }

    pub(super) fn must_guess(&self) -> bool {
        !self.readable.is_all()
    }
}

pub(super) fn count((order, prefix): Range) -> Count {
    let of_object = |id: Id| {
        if id.kind() == Some(TermKind::Literal) && !id.is_inline() { MATCHES } else { CLASS_MEMBERS }
    };
    let (entries, distinct) = match (order, prefix.map(Id::is_bound)) {
        (_, [false, ..]) => (SUBJECTS * PREDICATES, SUBJECTS),
        (Order::Pso, [true, false, _]) => (SUBJECTS, SUBJECTS),
        (Order::Pos, [true, false, _]) => (SUBJECTS, SUBJECTS / MATCHES),
        (Order::Pos, _) => (of_object(prefix[1]), 1.0),
        (Order::Ops | Order::Osp, _) => (of_object(prefix[0]), 1.0),
        (Order::Pso, _) => (1.0, 1.0),
        (Order::Spo | Order::Sop, _) => (PREDICATES, 1.0),
    };
    Count { entries, distinct, densest: None }
}
