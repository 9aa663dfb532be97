//! The axioms and names that reasoning asks the store for, and the memory that it may take.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use hexad_infer::axioms;
use hexad_model::{AllowedGraphs, Error, Result};
use hexad_runtime::{Pool, Reservation};
use oxrdf::{NamedNode, Term, Triple};
use spargebra::Query;

use crate::lowering::CancelOnDrop;
use crate::{Bound, Node, Question, Rows, Statement};

pub(crate) type Reader<'a> = crate::Reader<&'a Node>;

impl Reader<'_> {
    /// The cells of the answer to a `query` over the union of some `graphs`, row after row. All must be bound.
    pub(super) async fn terms(
        &self,
        query: Arc<Query>,
        graphs: &AllowedGraphs,
    ) -> Result<(Vec<Term>, Reservation)> {
        let question = Question {
            statement: Statement::Probe(query),
            is_union: true,
            graphs: graphs.clone(),
            held_bytes: 0,
            bound: Bound::Whole(room_bytes(self.node), too_large),
        };
        let Rows { cells, memory, .. } = self.ask(&question).await?;
        Ok((cells.into_iter().map_while(|cell| cell).collect(), memory))
    }

    pub(super) async fn triples(
        &self,
        query: &Arc<Query>,
        graphs: &AllowedGraphs,
    ) -> Result<(Vec<Triple>, Reservation)> {
        let (terms, memory) = self.terms(query.clone(), graphs).await?;
        let mut terms = terms.into_iter();
        let rows = std::iter::from_fn(|| Some([terms.next()?, terms.next()?, terms.next()?]));
        Ok((
            rows.filter_map(|[subject, predicate, object]| {
                Triple::from_terms(subject, predicate, object).ok()
            })
            .collect(),
            memory,
        ))
    }

    /// The IRIs that a `query` gives in all the graphs that may be read.
    pub(super) async fn names(&self, query: Arc<Query>) -> Result<Arc<Names>> {
        self.names_in(query, &self.request.scope.graphs).await
    }

    pub(super) async fn names_in(&self, query: Arc<Query>, graphs: &AllowedGraphs) -> Result<Arc<Names>> {
        let (terms, memory) = self.terms(query, graphs).await?;
        let names = terms.into_iter().filter_map(|term| NamedNode::try_from(term).ok()).collect();
        Ok(Arc::new(Names { names, _memory: Some(memory) }))
    }

    pub(crate) async fn used_properties(&self) -> Result<Arc<Names>> {
        self.names(axioms::USED_PROPERTIES.clone()).await
    }
}

#[derive(Default)]
pub(crate) struct Names {
    pub names: BTreeSet<NamedNode>,
    _memory: Option<Reservation>,
}

/// The most memory that one step of reasoning may take.
pub(super) fn room_bytes(node: &Node) -> usize {
    node.env().memory.limit(Pool::Query) / 2
}

fn too_large(room_bytes: usize) -> Error {
    Error::OverBudget(format!(
        "with `infer` this request needs more than {} MiB for its axioms and what follows from them. Name the \
         properties and classes that it needs, or choose fewer axioms with `axioms`",
        room_bytes >> 20
    ))
}

/// Makes the reservation hold `bytes` in all.
pub(super) fn reserve(memory: &mut Reservation, bytes: usize, room_bytes: usize) -> Result<()> {
    if bytes > room_bytes {
        return Err(too_large(room_bytes));
    }
    match memory.try_resize(bytes) {
        true => Ok(()),
        false => Err(Error::Overloaded("there is no memory for reasoning just now".into())),
    }
}

/// For work on another thread. What it gives fails once the `guard` has been dropped.
pub(super) fn still_wanted(guard: &CancelOnDrop) -> impl Fn() -> Result<()> + Send + use<> {
    let is_cancelled = guard.flag();
    move || match is_cancelled.load(Relaxed) {
        true => Err(Error::Timeout("the request has ended".into())),
        false => Ok(()),
    }
}
