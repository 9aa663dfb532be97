//! The queries that are run on behalf of one request, at its snapshot and with its rights.

use std::collections::BTreeSet;
use std::sync::Arc;

use hexad_exec::{AnswerSink, Explain};
use hexad_infer::axioms;
use hexad_log::ReadPoint;
use hexad_model::{AllowedGraphs, AnswerRows, Commit, Error, Result};
use hexad_runtime::{Pool, Reservation};
use oxrdf::{NamedNode, Term, Triple};
use spargebra::Query;
use tokio::sync::SetOnce;

use crate::{Confirmation, Node, QueryRequest, ReadScope, Statement};

/// What a term takes beside its text, in a vector that may be half empty, and in what is then made of it.
const TERM_BYTES: usize = 3 * size_of::<Term>();

pub(crate) struct Reader<'a> {
    pub node: &'a Node,
    /// Its own query plays no part.
    pub request: QueryRequest,
    /// What the log has confirmed for the request.
    pub latest: ReadPoint,
    pub commit: Commit,
}

impl Reader<'_> {
    pub(super) fn confirmation(&self) -> Option<Confirmation> {
        Some(Arc::new(SetOnce::new_with(Some(self.latest))))
    }

    /// The cells of the answer to a `query` over the union of some `graphs`, row after row. All must be bound.
    /// It is a conflict if a failure has moved it to a later snapshot.
    pub(super) async fn terms(&self, query: Arc<Query>, graphs: &AllowedGraphs) -> Result<Terms> {
        let request = QueryRequest {
            union_default_graph: true,
            explain: Explain::No,
            restartable: true,
            scope: ReadScope { snapshot: self.request.scope.snapshot.clone(), graphs: graphs.clone() },
            ..self.request.with_query(Statement::Probe(query))
        };
        let new_sink = || {
            let memory = self.node.env().memory.empty(Pool::Query);
            Ok(Terms { terms: Vec::new(), memory, room_bytes: room_bytes(self.node) })
        };
        let answer = self.node.query_from(self.confirmation(), None, request, new_sink).await?;
        match answer.commit == self.commit {
            true => Ok(answer.sink),
            false => Err(Error::Conflict("the axioms were read at another snapshot".into())),
        }
    }

    pub(super) async fn triples(
        &self,
        query: &Arc<Query>,
        graphs: &AllowedGraphs,
    ) -> Result<(Vec<Triple>, Reservation)> {
        let Terms { terms, memory, .. } = self.terms(query.clone(), graphs).await?;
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
        let Terms { terms, memory, .. } = self.terms(query, graphs).await?;
        let names = terms.into_iter().filter_map(|term| NamedNode::try_from(term).ok()).collect();
        Ok(Arc::new(Names { names, _memory: Some(memory) }))
    }

    pub async fn used_properties(&self) -> Result<Arc<Names>> {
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

/// Makes the reservation hold `bytes` in all.
pub(super) fn reserve(memory: &mut Reservation, bytes: usize, room_bytes: usize) -> Result<()> {
    if bytes > room_bytes {
        return Err(Error::OverBudget(format!(
            "with `infer` this request needs more than {} MiB for its axioms and what follows from them. Name the \
             properties and classes that it needs, or choose fewer axioms with `axioms`",
            room_bytes >> 20
        )));
    }
    match memory.try_resize(bytes) {
        true => Ok(()),
        false => Err(Error::Overloaded("there is no memory for reasoning just now".into())),
    }
}

pub(super) struct Terms {
    pub terms: Vec<Term>,
    memory: Reservation,
    room_bytes: usize,
}

impl AnswerSink for Terms {
    async fn rows(&mut self, rows: AnswerRows) -> Result<()> {
        let cells = || (0..rows.rows).flat_map(|row| rows.row(row)).flatten();
        let bytes =
            self.memory.bytes() + cells().map(|term| TERM_BYTES + term.encoded().len()).sum::<usize>();
        reserve(&mut self.memory, bytes, self.room_bytes)?;
        self.terms.extend(cells().map(|term| term.to_rdf().into_owned()));
        Ok(())
    }
}
