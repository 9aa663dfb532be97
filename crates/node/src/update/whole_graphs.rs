//! What a `DELETE … INSERT … WHERE` does to whole graphs. With `?s ?p ?o` it is a `CLEAR` or an `ADD` in other words.
//!
//! A clause that selects or computes triples is neither, since it may rightly find none.

use rustc_hash::{FxHashMap, FxHashSet};
use spargebra::algebra::{GraphPattern, GraphTarget, QueryDataset};
use spargebra::term::{
    GraphName, GraphNamePattern, GroundQuadPattern, GroundTermPattern, NamedNodePattern, QuadPattern,
    TermPattern, TriplePattern, Variable,
};

/// An operation is followed for at most so many patterns, and so many copies.
const FOLLOWED_MAX: usize = 256;

/// All triples of one graph are put in another.
pub(super) struct GraphCopy {
    pub from: GraphName,
    pub to: GraphName,
    /// The operation's dataset leaves `from` out.
    pub is_excluded: bool,
    /// `from` is the default graph, which cannot be mistyped, in a `UNION` with others.
    pub may_be_empty: bool,
}

/// The patterns of a `WHERE` clause that give a solution for each triple of a graph.
pub(super) struct WholeGraphs<'a> {
    /// The graphs for each three variables. `None` is the dataset's default graph.
    patterns: FxHashMap<[&'a Variable; 3], Vec<Option<&'a NamedNodePattern>>>,
    clause: &'a GraphPattern,
    using: Option<&'a QueryDataset>,
}

impl<'a> WholeGraphs<'a> {
    pub fn read_by(pattern: &'a GraphPattern, using: Option<&'a QueryDataset>) -> Self {
        let (mut found, mut unseen) = (Vec::new(), vec![(pattern, None, Vec::new())]);
        while let Some((pattern, graph, mut projections)) = unseen.pop()
            && found.len() < FOLLOWED_MAX
        {
            match pattern {
                GraphPattern::Bgp { patterns } if patterns.len() == 1 => {
                    let TriplePattern { subject, predicate, object } = &patterns[0];
                    found.extend(variables_of(subject, predicate, object).map(|it| (it, graph, projections)));
                }
                GraphPattern::Graph { name, inner } => unseen.push((inner, Some(name), projections)),
                GraphPattern::Union { left, right } => {
                    unseen.extend([(&**right, graph, projections.clone()), (left, graph, projections)]);
                }
                GraphPattern::Project { inner, variables } => {
                    projections.push(variables);
                    unseen.push((inner, graph, projections));
                }
                GraphPattern::Extend { inner, .. } | GraphPattern::Distinct { inner } => {
                    unseen.push((inner, graph, projections));
                }
                _ => {}
            }
        }
        let mut patterns = FxHashMap::<_, Vec<_>>::default();
        for (variables, graph, projections) in found {
            if projections.iter().all(|shown| variables.iter().all(|it| shown.contains(it))) {
                patterns.entry(variables).or_default().push(graph);
            }
        }
        Self { patterns, clause: pattern, using }
    }

    /// The graphs from which this template deletes every triple.
    pub fn cleared_by(&self, delete: &[GroundQuadPattern]) -> Vec<GraphTarget> {
        let cleared = |quad: &GroundQuadPattern| {
            let (
                GroundTermPattern::Variable(s),
                NamedNodePattern::Variable(p),
                GroundTermPattern::Variable(o),
            ) = (&quad.subject, &quad.predicate, &quad.object)
            else {
                return None;
            };
            let Some(graph) = name_of(&quad.graph_name) else {
                let mut read = self.patterns.get(&[s, p, o])?.iter().flatten();
                let is_read = read.any(|&name| quad.graph_name == name.clone().into());
                let has_all = self.using.is_none_or(|it| it.named.is_none());
                return (is_read && has_all).then_some(GraphTarget::NamedGraphs);
            };
            let is_read = self.sources([s, p, o]).any(|(from, is_excluded)| from == graph && !is_excluded);
            is_read.then(|| graph.into())
        };
        delete.iter().filter_map(cleared).collect()
    }

    pub fn copied_by(&self, insert: &'a [QuadPattern]) -> Vec<GraphCopy> {
        let quads = insert.iter().filter_map(|quad| {
            variables_of(&quad.subject, &quad.predicate, &quad.object).zip(name_of(&quad.graph_name))
        });
        let copies = quads.flat_map(|(variables, to)| {
            self.sources(variables).map(move |(from, is_excluded)| GraphCopy {
                may_be_empty: from == GraphName::DefaultGraph
                    && self.patterns[&variables].iter().any(Option::is_some),
                from,
                to: to.clone(),
                is_excluded,
            })
        });
        copies.take(FOLLOWED_MAX).collect()
    }

    /// Pairs each graph that the clause needs triples from with each that this template names.
    pub fn selected_by(&self, insert: &[QuadPattern]) -> Vec<(GraphName, GraphName)> {
        let (mut read, mut unseen) = (FxHashSet::default(), vec![(self.clause, None)]);
        while let Some((pattern, graph)) = unseen.pop() {
            match pattern {
                GraphPattern::Bgp { patterns } if patterns.is_empty() => {}
                GraphPattern::Bgp { .. } | GraphPattern::Path { .. } => _ = read.insert(graph),
                GraphPattern::Graph { name, inner } => unseen.push((inner, Some(name))),
                GraphPattern::Join { left, right } | GraphPattern::Union { left, right } => {
                    unseen.extend([(&**left, graph), (right, graph)]);
                }
                GraphPattern::LeftJoin { left: inner, .. }
                | GraphPattern::Minus { left: inner, .. }
                | GraphPattern::Filter { inner, .. }
                | GraphPattern::Extend { inner, .. }
                | GraphPattern::Group { inner, .. }
                | GraphPattern::OrderBy { inner, .. }
                | GraphPattern::Project { inner, .. }
                | GraphPattern::Distinct { inner }
                | GraphPattern::Reduced { inner }
                | GraphPattern::Slice { inner, .. } => unseen.push((inner, graph)),
                _ => {}
            }
        }
        let targets = FxHashSet::from_iter(insert.iter().filter_map(|quad| name_of(&quad.graph_name)));
        let sources = read.into_iter().flat_map(|graph| self.graphs_of(graph)).take(FOLLOWED_MAX);
        let pairs = sources.flat_map(|(from, _)| targets.iter().map(move |to| (from.clone(), to.clone())));
        pairs.take(FOLLOWED_MAX).collect()
    }

    /// The graphs that these variables range over, each with whether the dataset leaves it out.
    fn sources(&'a self, variables: [&'a Variable; 3]) -> impl Iterator<Item = (GraphName, bool)> + 'a {
        self.patterns.get(&variables).into_iter().flatten().flat_map(|&graph| self.graphs_of(graph))
    }

    fn graphs_of(&self, graph: Option<&NamedNodePattern>) -> Vec<(GraphName, bool)> {
        match (graph, self.using) {
            (None, None) => vec![(GraphName::DefaultGraph, false)],
            (None, Some(dataset)) => {
                dataset.default.iter().take(FOLLOWED_MAX).map(|iri| (iri.clone().into(), false)).collect()
            }
            (Some(NamedNodePattern::NamedNode(iri)), using) => {
                let named = using.and_then(|dataset| dataset.named.as_ref());
                vec![(iri.clone().into(), named.is_some_and(|named| !named.contains(iri)))]
            }
            (Some(NamedNodePattern::Variable(_)), _) => Vec::new(),
        }
    }
}

/// Those of a pattern that matches every triple.
fn variables_of<'a>(
    subject: &'a TermPattern,
    predicate: &'a NamedNodePattern,
    object: &'a TermPattern,
) -> Option<[&'a Variable; 3]> {
    match (subject, predicate, object) {
        (TermPattern::Variable(s), NamedNodePattern::Variable(p), TermPattern::Variable(o)) => {
            (s != p && p != o && s != o).then_some([s, p, o])
        }
        _ => None,
    }
}

fn name_of(graph: &GraphNamePattern) -> Option<GraphName> {
    match graph {
        GraphNamePattern::NamedNode(iri) => Some(iri.clone().into()),
        GraphNamePattern::DefaultGraph => Some(GraphName::DefaultGraph),
        GraphNamePattern::Variable(_) => None,
    }
}
