//! What a `DELETE … INSERT … WHERE` does to whole graphs. With `?s ?p ?o` it is a `CLEAR` or an `ADD` in other words, as
//! long as nothing else in the clause can leave a triple out.
//!
//! A clause that selects or computes triples is neither, since it may rightly find none.

use std::sync::Arc;

use hexad_model::{Error, Result, TermParts, TermRef};
use oxiri::Iri;
use spargebra::algebra::{GraphPattern, GraphTarget, QueryDataset};
use spargebra::term::{
    GraphName, GraphNamePattern, GroundQuadPattern, GroundTermPattern, NamedNode, NamedNodePattern,
    QuadPattern, Variable,
};

use super::UpdateRequest;
use super::attempt::{Seen, read_in};
use super::changes::Changes;
use super::wholes::{FOLLOWED_MAX, Scope, Whole, variable_of, variables_of, wholes_of};
use crate::Node;

/// A `DELETE … INSERT … WHERE`.
#[derive(Clone, Copy)]
pub(super) struct Modify<'a> {
    pub delete: &'a [GroundQuadPattern],
    pub insert: &'a [QuadPattern],
    pub using: Option<&'a QueryDataset>,
    pub clause: &'a GraphPattern,
    pub base_iri: Option<&'a Iri<String>>,
}

/// All triples of one graph are put in another.
pub(super) struct GraphCopy {
    pub from: GraphName,
    pub to: GraphName,
    /// The operation's dataset leaves `from` out.
    pub is_excluded: bool,
    /// `from` is one of several sources, and its name cannot be mistyped.
    pub may_be_empty: bool,
    /// Only what `to` lacks is copied, and to another graph.
    pub is_set_aside: bool,
}

/// A whole pattern, with the IRIs of graphs in one solution of the rest of its clause.
struct Named<'a> {
    whole: Arc<Whole<'a>>,
    names: Vec<(Variable, NamedNode)>,
}

pub(super) struct WholeGraphs<'a> {
    patterns: Vec<Named<'a>>,
    using: Option<&'a QueryDataset>,
}

impl<'a> WholeGraphs<'a> {
    /// Reads no triple. It evaluates the constants beside each whole pattern that a template repeats, if there are any.
    pub async fn read_by(
        Modify { delete, insert, using, clause, base_iri }: Modify<'a>,
        node: &Arc<Node>,
        request: &UpdateRequest,
        changes: &mut Changes,
        seen: &mut Seen,
    ) -> Result<Self> {
        let mut wholes = wholes_of(clause, None, using.and_then(|dataset| dataset.named.as_deref()));
        // A lone operation can replace a graph only if it copies.
        if request.update.operations.len() == 1
            && wholes.iter().all(|it| inserted(it, insert).next().is_none())
        {
            wholes.clear();
        }
        let mut patterns = Vec::new();
        for whole in wholes.into_iter().map(Arc::new) {
            let targets = Vec::from_iter(deleted(&whole, delete).chain(inserted(&whole, insert)));
            if targets.is_empty() || patterns.len() >= FOLLOWED_MAX {
                continue;
            }
            let targets = targets.into_iter().filter_map(|graph| match graph {
                GraphNamePattern::Variable(variable) => Some(variable),
                _ => None,
            });
            let source = variable_of(whole.scope);
            let mut wanted =
                Vec::from_iter(targets.chain(source).chain(whole.except.and_then(variable_of)).cloned());
            wanted.sort();
            wanted.dedup();
            let Some(rest) = whole.rest(&wanted) else {
                patterns.push(Named { whole, names: Vec::new() });
                continue;
            };
            let view =
                read_in(node, request, using, &rest, changes, seen).await?.with_base(base_iri).probing();
            let solutions = match view.select(&rest, &wanted, true, Some(FOLLOWED_MAX - patterns.len())).await
            {
                // The clause itself may need less, if it finds no triple.
                Err(Error::OverBudget(_)) => continue,
                solutions => solutions?,
            };
            let chosen = source.filter(|_| whole.is_graph_chosen);
            for batch in solutions.batches() {
                let rows = (0..batch.rows).map(|row| names_of(wanted.iter().zip(batch.row(row))));
                let rows = rows.map(|names| Named { whole: whole.clone(), names });
                patterns.extend(rows.filter(|named| chosen.is_none_or(|it| named.value_of(it).is_some())));
            }
        }
        Ok(Self { patterns, using })
    }

    /// The graphs from which this template deletes every triple, each with whether it would whatever is stored.
    pub fn cleared_by(&self, delete: &[GroundQuadPattern]) -> Vec<(GraphTarget, bool)> {
        let wholes = self.patterns.iter().filter(|named| named.whole.except.is_none());
        let cleared = wholes.flat_map(|named| {
            self.deleted_from(named, delete).into_iter().map(|target| (target, !named.whole.is_conditional))
        });
        cleared.take(FOLLOWED_MAX).collect()
    }

    /// Pairs of graphs: this template deletes from the second whatever the first does not have.
    pub fn trimmed_by(&self, delete: &[GroundQuadPattern]) -> Vec<(GraphName, GraphTarget)> {
        let pairs = self.patterns.iter().flat_map(|named| {
            self.excepted(named).flat_map(move |model| {
                self.deleted_from(named, delete).into_iter().map(move |graph| (model.clone(), graph))
            })
        });
        pairs.take(FOLLOWED_MAX).collect()
    }

    pub fn copied_by(&self, insert: &[QuadPattern]) -> Vec<GraphCopy> {
        let mut copies = Vec::new();
        for quad in insert {
            let Some(variables) = variables_of(&quad.subject, &quad.predicate, &quad.object) else {
                continue;
            };
            let wholes = Vec::from_iter(self.patterns.iter().filter(|it| it.whole.variables == variables));
            let has_named_source = wholes.iter().any(|named| named.whole.scope.is_some());
            for named in wholes {
                let Some(to) = named.name_of(&quad.graph_name) else { continue };
                // What the destination has already need not be copied.
                let other = self.excepted(named).find(|graph| *graph != to);
                let (is_set_aside, to) = (other.is_some(), other.unwrap_or(to));
                let sources = self.graphs_of(named, named.whole.scope);
                let is_range = named.whole.is_chosen_from_dataset
                    || sources.len() > 1 && variable_of(named.whole.scope).is_some();
                for (from, is_excluded) in sources {
                    let may_be_empty =
                        from == GraphName::DefaultGraph && has_named_source || from == to && is_range;
                    copies.push(GraphCopy { from, to: to.clone(), is_excluded, may_be_empty, is_set_aside });
                    if copies.len() == FOLLOWED_MAX {
                        return copies;
                    }
                }
            }
        }
        copies
    }

    /// The graphs that lose their own triples among the solutions of a pattern.
    fn deleted_from(&self, named: &Named<'_>, delete: &[GroundQuadPattern]) -> Vec<GraphTarget> {
        let whole = &*named.whole;
        let targets = Vec::from_iter(deleted(whole, delete));
        let is_in_place =
            !whole.is_graph_hidden && whole.scope.is_some_and(|name| targets.contains(&&name.clone().into()));
        let read = self.graphs_of(named, whole.scope);
        if is_in_place && read.is_empty() && self.using.is_none_or(|dataset| dataset.named.is_none()) {
            return vec![GraphTarget::NamedGraphs];
        }
        let listed = Vec::from_iter(targets.into_iter().filter_map(|graph| named.name_of(graph)));
        let deleted = read
            .into_iter()
            .filter(|(graph, is_excluded)| !is_excluded && (is_in_place || listed.contains(graph)));
        deleted.map(|(graph, _)| graph.into()).collect()
    }

    fn excepted(&self, named: &Named<'_>) -> impl Iterator<Item = GraphName> {
        named.whole.except.into_iter().flat_map(|scope| self.graphs_of(named, scope)).map(|(graph, _)| graph)
    }

    fn graphs_of(&self, named: &Named<'_>, scope: Scope<'_>) -> Vec<(GraphName, bool)> {
        match variable_of(scope).and_then(|variable| named.value_of(variable)) {
            Some(iri) => graphs_of(Some(&iri.clone().into()), self.using),
            None => graphs_of(scope, self.using),
        }
    }
}

impl Named<'_> {
    fn value_of(&self, variable: &Variable) -> Option<&NamedNode> {
        self.names.iter().find(|(named, _)| named == variable).map(|(_, iri)| iri)
    }

    /// The name of a template's graph.
    fn name_of(&self, graph: &GraphNamePattern) -> Option<GraphName> {
        match graph {
            GraphNamePattern::NamedNode(iri) => Some(iri.clone().into()),
            GraphNamePattern::DefaultGraph => Some(GraphName::DefaultGraph),
            GraphNamePattern::Variable(variable) => {
                let is_hidden = self.whole.is_graph_hidden && variable_of(self.whole.scope) == Some(variable);
                Some(self.value_of(variable).filter(|_| !is_hidden)?.clone().into())
            }
        }
    }
}

/// The values that are IRIs.
fn names_of<'a>(
    row: impl Iterator<Item = (&'a Variable, Option<TermRef<'a>>)>,
) -> Vec<(Variable, NamedNode)> {
    let names = row.filter_map(|(variable, term)| match term?.parts() {
        TermParts::Iri(iri) => Some((variable.clone(), NamedNode::new_unchecked(iri))),
        _ => None,
    });
    names.collect()
}

/// Where a template deletes the triples of `whole`.
fn deleted<'a>(
    whole: &Whole<'_>,
    delete: &'a [GroundQuadPattern],
) -> impl Iterator<Item = &'a GraphNamePattern> {
    let quads = delete.iter().filter(|quad| match (&quad.subject, &quad.predicate, &quad.object) {
        (GroundTermPattern::Variable(s), NamedNodePattern::Variable(p), GroundTermPattern::Variable(o)) => {
            whole.variables == [s, p, o]
        }
        _ => false,
    });
    quads.map(|quad| &quad.graph_name).take(FOLLOWED_MAX)
}

/// Where a template inserts the triples of `whole`.
fn inserted<'a>(whole: &Whole<'_>, insert: &'a [QuadPattern]) -> impl Iterator<Item = &'a GraphNamePattern> {
    let quads = insert
        .iter()
        .filter(|it| variables_of(&it.subject, &it.predicate, &it.object) == Some(whole.variables));
    quads.map(|quad| &quad.graph_name).take(FOLLOWED_MAX)
}

/// The graphs that a scope is known to range over, each with whether the dataset leaves it out.
pub(super) fn graphs_of(scope: Scope<'_>, using: Option<&QueryDataset>) -> Vec<(GraphName, bool)> {
    let listed = |iris: &[NamedNode]| {
        Vec::from_iter(iris.iter().take(FOLLOWED_MAX).map(|iri| (iri.clone().into(), false)))
    };
    let named = using.and_then(|dataset| dataset.named.as_deref());
    match (scope, using) {
        (None, None) => vec![(GraphName::DefaultGraph, false)],
        (None, Some(dataset)) => listed(&dataset.default),
        (Some(NamedNodePattern::NamedNode(iri)), _) => {
            vec![(iri.clone().into(), named.is_some_and(|named| !named.contains(iri)))]
        }
        (Some(NamedNodePattern::Variable(_)), _) => listed(named.unwrap_or_default()),
    }
}
