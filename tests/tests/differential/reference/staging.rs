//! hexad refuses an update in which a missing source costs a graph a triple by way of staging graphs.

use oxrdf::{Dataset, GraphName};
use spargebra::algebra::{GraphPattern, GraphTarget};

/// What the operations of one request have done so far.
pub struct Trail {
    /// The original quads that were never removed.
    pub(super) kept: Dataset,
    pub(super) steps: Vec<Step>,
}

pub(super) enum Step {
    Cleared(GraphTarget),
    /// The template of an `INSERT` names this graph, and its clause does not draw on it.
    Filled(GraphName),
    Added {
        from: GraphName,
        to: GraphName,
        is_missing: bool,
    },
}

impl Step {
    fn clears(&self, graph: &GraphName) -> bool {
        match self {
            Self::Cleared(GraphTarget::AllGraphs) => true,
            Self::Cleared(GraphTarget::NamedGraphs) => !graph.is_default_graph(),
            Self::Cleared(GraphTarget::DefaultGraph) => graph.is_default_graph(),
            Self::Cleared(GraphTarget::NamedNode(iri)) => *graph == iri.clone().into(),
            Self::Filled(_) | Self::Added { .. } => false,
        }
    }
}

/// Whether a triple of `graph` can be a required part of a solution. `is_active` says that bare triples are sought there.
pub(super) fn draws_on(pattern: &GraphPattern, graph: &GraphName, is_active: bool) -> bool {
    use GraphPattern as P;
    let within = |inner| draws_on(inner, graph, is_active);
    match pattern {
        P::Bgp { patterns } => is_active && !patterns.is_empty(),
        P::Path { .. } => is_active,
        P::Graph { name, inner } => draws_on(inner, graph, name.to_string() == graph.to_string()),
        P::Join { left, right } | P::Union { left, right } => within(left) || within(right),
        P::LeftJoin { left, .. } | P::Minus { left, .. } => within(left),
        P::Filter { inner, .. }
        | P::Extend { inner, .. }
        | P::Group { inner, .. }
        | P::OrderBy { inner, .. }
        | P::Project { inner, .. }
        | P::Distinct { inner }
        | P::Reduced { inner }
        | P::Slice { inner, .. } => within(inner),
        P::Values { .. } | P::Service { .. } => false,
    }
}

impl Trail {
    pub fn new(original: &Dataset) -> Self {
        Self { kept: original.clone(), steps: Vec::new() }
    }

    /// Whether the whole request, which turns `original` into `updated`, is such an update.
    pub fn loses_by_staging(&self, original: &Dataset, updated: &Dataset) -> bool {
        let mut lost = original.iter().filter(|&quad| !updated.contains(quad));
        lost.any(|quad| {
            self.kept.graph(quad.graph_name).is_empty()
                && self.lacks_part(&quad.graph_name.into_owned(), self.steps.len(), original)
        })
    }

    /// Whether an `INSERT` has named `graph` between its last clear and the step `end`. Then it may be empty.
    fn was_filled(&self, graph: &GraphName, end: usize) -> bool {
        let mut since_clear = self.steps[..end].iter().rev().take_while(|step| !step.clears(graph));
        since_clear.any(|step| matches!(step, Step::Filled(filled) if filled == graph))
    }

    /// Looks back from the step `end` to the last clear of `graph`.
    fn lacks_part(&self, graph: &GraphName, end: usize, original: &Dataset) -> bool {
        let is_staging =
            |it: &GraphName| original.graph(it).is_empty() || self.steps.iter().any(|step| step.clears(it));
        let mut since_clear =
            self.steps[..end].iter().enumerate().rev().take_while(|(_, step)| !step.clears(graph));
        since_clear.any(|(index, step)| match step {
            Step::Added { from, to, is_missing } if to == graph => {
                *is_missing && !self.was_filled(from, index)
                    || is_staging(from) && self.lacks_part(from, index, original)
            }
            _ => false,
        })
    }
}
