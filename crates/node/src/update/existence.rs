//! Whether a graph held a triple just before an update's commit, which decides a Graph Store request's status.
//!
//! To count the graph as read would make all writers of one graph conflict. So the update looks for one triple, and the
//! log checks only that the graph has neither come nor gone since. See [`SeenGraph`].

use std::sync::Arc;

use hexad_log::{IdempotencyKey, SeenGraph, Witness};
use hexad_model::{Error, Id, Result, TermList};
use spargebra::term::GraphName;

use super::UpdateRequest;
use super::attempt::{any_triple_of, triple_variables};
use super::changes::Changes;
use super::view::View;
use crate::{Node, despite_overload};

/// A longer term is left out of the witness, so that it takes no room from the update's own.
const WITNESS_TERM_BYTES_MAX: usize = 512;

/// How an update depends on whether `graph` holds a triple just before its commit.
pub struct Existence {
    pub graph: GraphName,
    /// What the update fails with if the graph is empty, and if it is not.
    pub refusal_if_empty: Option<Error>,
    pub refusal_unless_empty: Option<Error>,
    /// Takes the place of the request's key if the graph is empty, so that the log remembers that with it.
    pub key_if_empty: Option<IdempotencyKey>,
}

impl Existence {
    /// Looks at the graph, and fails if that refuses the update. There must be no `changes` yet.
    pub(super) async fn see(
        &self,
        node: &Arc<Node>,
        request: &UpdateRequest,
        changes: &mut Changes,
    ) -> Result<SeenGraph> {
        let at = node.read_commit(request.deadline).await?;
        let view = View::unchanged(node, request, at);
        let (pattern, variables) = (any_triple_of(&self.graph), triple_variables());
        let select = || view.select(&pattern, &variables[..2], false, Some(1));
        let solutions = despite_overload(request.deadline, select).await?;
        let witness = solutions.batches().iter().find(|batch| batch.rows > 0).map(|batch| {
            let mut ids = batch.row(0).map(|term| {
                term.filter(|term| term.encoded().len() <= WITNESS_TERM_BYTES_MAX)
                    .map(|term| changes.terms.id(term))
            });
            Witness { subject: ids.next().flatten(), predicate: ids.next().flatten() }
        });
        let refusal = if witness.is_some() { &self.refusal_unless_empty } else { &self.refusal_if_empty };
        if let Some(refusal) = refusal {
            return Err(refusal.clone());
        }
        let graph = match &self.graph {
            GraphName::NamedNode(iri) => {
                let mut name = TermList::default();
                name.push_parts(oxrdf::TermRef::from(iri.as_ref()).into());
                changes.terms.id(name.get(0))
            }
            GraphName::DefaultGraph => Id::DEFAULT_GRAPH,
        };
        Ok(SeenGraph { snapshot: at.commit, graph, witness })
    }
}
