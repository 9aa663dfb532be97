//! A `WHERE` clause that also matches what follows from the axioms. All axioms count as read.

use std::sync::Arc;

use hexad_infer::axioms;
use hexad_log::Reads;
use hexad_model::{AllowedGraphs, Error, GraphRule, Result};
use hexad_sparql::{Operation, Update};
use oxrdf::{NamedNode, NamedNodeRef, Variable};
use spargebra::algebra::{GraphPattern, QueryDataset};
use spargebra::term::GraphName;

use super::UpdateRequest;
use super::attempt::any_triple_of;
use super::changes::Changes;
use super::reads::{self, Graphs, Read};
use super::view::View;
use crate::inference::{Expanded, Rewriting};
use crate::{Chooser, Inference, Node};

/// More graphs of axioms than this count as any named graph.
const GRAPHS_MAX: usize = 16;

/// An inferred triple cannot be deleted, so an update that seemed to would mislead.
pub(super) fn refuse_removals(update: &Update) -> Result<()> {
    match update.operations.iter().any(Operation::may_remove) {
        true => Err(Error::Invalid(
            "an update with `infer` may only insert, since inferred triples are not stored and cannot be removed; \
             nothing was changed"
                .into(),
        )),
        false => Ok(()),
    }
}

/// The `pattern` in terms of stored triples, and what that was made from.
pub(super) async fn expand(
    node: &Arc<Node>,
    request: &UpdateRequest,
    inference: &Inference,
    (pattern, dataset): (&GraphPattern, Option<&QueryDataset>),
    changes: &mut Changes,
) -> Result<(Expanded, Reads)> {
    let readable = &request.rights.read;
    let mut reads =
        reads_in(&inference.axioms.intersection(readable), axioms::read(inference.reads_relations));
    if inference.chooser == Chooser::Nobody {
        reads.extend(reads_in(readable, axioms::kinds()));
    }
    let view = View::open(node, request, None, &reads, changes).await?;
    let (known, snapshot) = (view.reader().ontology(inference).await?, view.commit());
    let mut rewriting =
        Rewriting::new(known, inference, dataset.is_none() && inference.has_only_default_graph());
    let pattern = Arc::new(pattern.clone());
    let pattern = move || GraphPattern::clone(&pattern);
    let expanded = match rewriting.run(node, &view.reader().request, pattern.clone()).await {
        Err(Error::OverBudget(_)) => {
            // It must be shown all earlier changes. But only those properties count as read that it has done without.
            let everything = reads::reads_of(&any_quad(), None);
            let reader = View::open(node, request, None, &everything, changes).await?.reader();
            rewriting.used_properties = Some(reader.used_properties().await?);
            rewriting.run(node, &reader.request, pattern).await?
        }
        expanded => expanded?,
    };
    let unused = expanded.rewritten.unused_properties.iter().map(|property| (property.as_ref(), None));
    reads.extend(reads_in(readable, unused));
    Ok((expanded, Reads { snapshot, patterns: view.read_patterns(&reads, changes).await? }))
}

fn any_quad() -> GraphPattern {
    let left = Box::new(any_triple_of(&GraphName::DefaultGraph));
    let named = GraphPattern::Graph { name: Variable::new_unchecked("g").into(), inner: left.clone() };
    GraphPattern::Union { left, right: Box::new(named) }
}

/// The reads of each predicate, perhaps with an object, in the `graphs`.
pub(super) fn reads_in<'a>(
    graphs: &AllowedGraphs,
    triples: impl IntoIterator<Item = (NamedNodeRef<'a>, Option<NamedNodeRef<'a>>)>,
) -> Vec<Read> {
    let of_rule = |rule: &GraphRule| match rule {
        GraphRule::Default => Graphs::Default,
        GraphRule::Iri(iri) => Graphs::One(NamedNode::new_unchecked(iri)),
        GraphRule::Prefix(_) => Graphs::AnyNamed,
    };
    let graphs = match graphs.rules().filter(|rules| rules.len() <= GRAPHS_MAX) {
        Some(rules) => rules.iter().map(of_rule).collect(),
        None => vec![Graphs::Default, Graphs::AnyNamed],
    };
    let mut reads = Vec::new();
    for (predicate, object) in triples {
        reads.extend(graphs.iter().map(|graphs| Read {
            subject: None,
            predicate: Some(predicate.into_owned()),
            object: object.map(|it| it.into_owned().into()),
            graphs: graphs.clone(),
            narrowed: None,
            is_written: true,
        }));
    }
    reads
}
