//! What an update's operations were to read and to fill, and what of that has gone wrong. See [`losses`](super::losses).

use hexad_model::{Id, Result};
use hexad_sparql::operands;
use rustc_hash::{FxHashMap, FxHashSet};
use spargebra::algebra::{
    AggregateExpression, Expression, GraphPattern, GraphTarget, OrderExpression, QueryDataset,
};
use spargebra::term::{
    GraphName, GraphNamePattern, GroundQuadPattern, GroundTermPattern, NamedNode, NamedNodePattern, Quad,
    QuadPattern, TermPattern, Variable,
};

use super::attempt::any_triple_of;
use super::changes::Changes;
use super::graph_context::Purpose;
use super::graph_variables::{GraphVariables, Unfound};
use super::reads::{Graphs, Read, reads_of};
use super::view::View;

#[derive(Default)]
pub(super) struct Sources {
    /// The first source that was missing, in words.
    pub missing: Option<String>,
    /// The first `INSERT` whose `GRAPH ?g` was led to no graph, in words. It may just have had nothing to do.
    pub unfed: Option<String>,
    /// The first reason why a clause may have missed its source, in words.
    pub doubt: Option<String>,
    /// The graphs that clauses have named before the update touched them. Each is missing if it has no stored triple.
    pub unchecked: FxHashSet<GraphName>,
    /// When each was last cleared, last was to be filled by a template, and last was known to have triples.
    cleared: FxHashMap<GraphTarget, usize>,
    filled: FxHashMap<GraphTarget, usize>,
    present: FxHashMap<GraphTarget, usize>,
    clock: usize,
    is_one_operation: bool,
}

impl Sources {
    pub fn new(operations: usize) -> Self {
        Self { is_one_operation: operations == 1, ..Self::default() }
    }

    pub fn note_missing(&mut self, what: impl FnOnce() -> String) {
        self.missing.get_or_insert_with(what);
    }

    pub fn note_clear(&mut self, graphs: &GraphTarget) {
        self.clock += 1;
        self.cleared.insert(graphs.clone(), self.clock);
    }

    pub fn note_present(&mut self, graph: &GraphName) {
        self.clock += 1;
        self.present.insert(graph.clone().into(), self.clock);
    }

    pub fn note_data(&mut self, quads: &[Quad]) {
        for same in quads.chunk_by(|a, b| a.graph_name == b.graph_name) {
            self.note_present(&same[0].graph_name);
        }
    }

    /// For a `DELETE/INSERT` that is about to run on the `view`, after the `changes`.
    pub async fn note_operation(
        &mut self,
        (delete, insert): (&[GroundQuadPattern], &[QuadPattern]),
        clause: &Clause<'_>,
        view: &View<'_>,
        changes: &mut Changes,
    ) -> Result<()> {
        let filled = || insert.iter().map(|quad| &quad.graph_name);
        let written = FxHashSet::from_iter(delete.iter().map(|quad| &quad.graph_name).chain(filled()));
        if let Some(variable) = clause.variables.first() {
            self.doubt.get_or_insert_with(|| format!("GRAPH {variable} may have missed a graph"));
        }
        // Each with whether the dataset has it.
        let mut read = Vec::from_iter(clause.graphs());
        let sources = (!clause.variables.is_empty() && self.missing.is_none()).then(|| {
            let targets = written
                .iter()
                .filter_map(|it| if let GraphNamePattern::Variable(it) = it { Some(it) } else { None });
            GraphVariables::new(
                clause.pattern,
                targets.collect(),
                clause.using_named().is_some(),
                self.purpose_of(delete, insert),
            )
        });
        if let Some(sources) = sources.filter(|it| !it.is_empty()) {
            read.extend(clause.using_named().into_iter().flatten().map(|iri| (iri.clone().into(), true)));
            // Any earlier change may decide whether a graph exists, and the clause's own view has only those that it reads.
            let whole_view = match changes.inserts.is_empty() && changes.deletes.is_empty() {
                true => None,
                false => view.reopened(clause.using, &reads_of_all(), changes).await?,
            };
            for unfound in sources.unfound(whole_view.as_ref().unwrap_or(view)).await? {
                match unfound {
                    Unfound::Graph(iri) => read.push(clause.named(&iri)),
                    Unfound::Other(what) => self.note_missing(|| what),
                    Unfound::Unasked(what) if !insert.is_empty() => _ = self.unfed.get_or_insert(what),
                    Unfound::Unasked(_) => {}
                }
            }
        }
        // Which graphs a variable has named shows only in the changes.
        let (mut inserted_graphs, mut deleted_graphs) = (None, None);
        for (graph, is_in_dataset) in read {
            // The clause cannot see a triple of these, whatever the request writes to them.
            if !is_in_dataset {
                self.note_missing(|| format!("USING or USING NAMED leaves out {}", in_words(&graph)));
            } else if !view.may_read(&graph) {
                self.note_missing(|| has_no_triple(&graph));
            }
            let is_written = written.contains(&GraphNamePattern::from(graph.clone()));
            let (target, cleared_at) = (GraphTarget::from(graph.clone()), last(&self.cleared, &graph));
            if is_written || self.filled.get(&target).max(self.present.get(&target)).copied() > cleared_at {
                continue;
            }
            if last(&self.filled, &graph) > cleared_at {
                let graphs = inserted_graphs
                    .get_or_insert_with(|| FxHashSet::from_iter(changes.inserts.iter().map(|it| it.graph)));
                if matches!(&graph, GraphName::NamedNode(iri) if graphs.contains(&changes.id(iri))) {
                    continue;
                }
            }
            let deleted = deleted_graphs
                .get_or_insert_with(|| FxHashSet::from_iter(changes.deletes.iter().map(|it| it.graph)));
            let has_deletes = !deleted.is_empty()
                && deleted.contains(&match &graph {
                    GraphName::NamedNode(iri) => changes.id(iri),
                    GraphName::DefaultGraph => Id::DEFAULT_GRAPH,
                });
            if cleared_at.is_some()
                || has_deletes && self.missing.is_none() && is_emptied(&graph, view, changes).await?
            {
                self.note_missing(|| has_no_triple(&graph));
            } else {
                self.unchecked.insert(graph);
            }
        }
        self.clock += 1;
        self.filled.extend(filled().map(|graph| (target_of(graph), self.clock)));
        Ok(())
    }

    fn purpose_of<'a>(&self, delete: &'a [GroundQuadPattern], insert: &[QuadPattern]) -> Purpose<'a> {
        macro_rules! variables {
            ($quad:expr, $term:ident) => {
                [
                    if let $term::Variable(it) = &$quad.subject { Some(it) } else { None },
                    if let NamedNodePattern::Variable(it) = &$quad.predicate { Some(it) } else { None },
                    if let $term::Variable(it) = &$quad.object { Some(it) } else { None },
                    if let GraphNamePattern::Variable(it) = &$quad.graph_name { Some(it) } else { None },
                ]
            };
        }
        let removed = Vec::from_iter(delete.iter().map(|quad| variables!(quad, GroundTermPattern)));
        let inserted =
            FxHashSet::from_iter(insert.iter().flat_map(|quad| variables!(quad, TermPattern)).flatten());
        // Another operation may remove what only these inserts would put back.
        let is_rewrite = self.is_one_operation
            && inserted.iter().all(|it| removed.iter().all(|quad| quad.contains(&Some(it))));
        match insert.is_empty() || is_rewrite {
            true => Purpose::Removal(removed.into_iter().flatten().flatten().collect()),
            false => Purpose::Other,
        }
    }

    pub fn note_idle_insert(&mut self, clause: &Clause<'_>) {
        self.doubt.get_or_insert_with(|| match clause.graphs().next() {
            Some((graph, _)) => format!("an INSERT that reads {} has inserted nothing", in_words(&graph)),
            None => "an INSERT has inserted nothing".into(),
        });
    }

    /// Whether a template or a transfer may have inserted into `graph`, and no clear of it has followed.
    pub fn is_refilled(&self, graph: &GraphName) -> bool {
        last(&self.filled, graph) > last(&self.cleared, graph)
    }

    /// The graphs that templates and transfers were to fill.
    pub fn filled(&self) -> impl Iterator<Item = &GraphTarget> {
        self.filled.keys()
    }

    /// How many different clears there have been.
    pub fn clear_count(&self) -> usize {
        self.cleared.len()
    }
}

fn reads_of_all() -> [Read; 2] {
    [Graphs::Default, Graphs::AnyNamed].map(|graphs| Read {
        subject: None,
        predicate: None,
        object: None,
        graphs,
        narrowed: None,
        is_written: true,
    })
}

/// Whether `graph` has no triple after the `changes`, as far as they can be looked through.
async fn is_emptied(graph: &GraphName, view: &View<'_>, changes: &mut Changes) -> Result<bool> {
    let pattern = any_triple_of(graph);
    let Some(view) = view.reopened(None, &reads_of(&pattern, None), changes).await? else { return Ok(false) };
    Ok(view.probing().select(&pattern, &[], true, Some(1)).await?.rows() == 0)
}

/// The latest of the `times` of those targets that cover `graph`.
fn last(times: &FxHashMap<GraphTarget, usize>, graph: &GraphName) -> Option<usize> {
    let named = (*graph != GraphName::DefaultGraph).then_some(GraphTarget::NamedGraphs);
    let targets = [graph.clone().into(), GraphTarget::AllGraphs].into_iter().chain(named);
    targets.filter_map(|target| times.get(&target).copied()).max()
}

/// The graphs that a template's quad may be in.
fn target_of(graph: &GraphNamePattern) -> GraphTarget {
    match graph {
        GraphNamePattern::NamedNode(iri) => GraphTarget::NamedNode(iri.clone()),
        GraphNamePattern::DefaultGraph => GraphTarget::DefaultGraph,
        GraphNamePattern::Variable(_) => GraphTarget::NamedGraphs,
    }
}

pub(super) fn in_words(graph: &GraphName) -> String {
    match graph {
        GraphName::NamedNode(iri) => format!("the graph {iri}"),
        GraphName::DefaultGraph => "the default graph".into(),
    }
}

pub(super) fn has_no_triple(graph: &GraphName) -> String {
    format!("{} has no triple", in_words(graph))
}

/// The graphs that the text of a `WHERE` clause names.
pub(super) struct Clause<'a> {
    pattern: &'a GraphPattern,
    using: Option<&'a QueryDataset>,
    reads_default: bool,
    /// What follows a `GRAPH`.
    names: Vec<&'a NamedNode>,
    variables: Vec<&'a Variable>,
}

impl<'a> Clause<'a> {
    pub fn new(pattern: &'a GraphPattern, using: Option<&'a QueryDataset>) -> Self {
        let mut clause =
            Self { pattern, using, reads_default: false, names: Vec::new(), variables: Vec::new() };
        clause.add_pattern(pattern, false);
        clause
    }

    fn using_named(&self) -> Option<&'a [NamedNode]> {
        self.using?.named.as_deref()
    }

    /// A named graph, with whether the dataset has it.
    fn named(&self, iri: &NamedNode) -> (GraphName, bool) {
        (iri.clone().into(), self.using_named().is_none_or(|named| named.contains(iri)))
    }

    /// Those that it reads by name, each with whether the dataset has it.
    fn graphs(&self) -> impl Iterator<Item = (GraphName, bool)> {
        let default = match self.using {
            _ if !self.reads_default => Vec::new(),
            Some(using) if !using.default.is_empty() => {
                using.default.iter().map(|iri| (iri.clone().into(), true)).collect()
            }
            using => vec![(GraphName::DefaultGraph, using.is_none())],
        };
        self.names.iter().map(|iri| self.named(iri)).chain(default)
    }

    fn add_pattern(&mut self, pattern: &'a GraphPattern, mut is_in_graph: bool) {
        match pattern {
            GraphPattern::Bgp { patterns } if patterns.is_empty() => {}
            GraphPattern::Bgp { .. } | GraphPattern::Path { .. } => self.reads_default |= !is_in_graph,
            GraphPattern::Graph { name, .. } => {
                is_in_graph = true;
                match name {
                    NamedNodePattern::NamedNode(iri) => self.names.push(iri),
                    NamedNodePattern::Variable(variable) if self.variables.contains(&variable) => {}
                    NamedNodePattern::Variable(variable) => self.variables.push(variable),
                }
            }
            _ => {}
        }
        let (children, tests) = parts_of(pattern);
        children.into_iter().chain(tests).for_each(|part| self.add_pattern(part, is_in_graph));
    }
}

/// Whether `pattern`, or any part of it, `is_sought`.
pub(super) fn has_part(pattern: &GraphPattern, is_sought: &dyn Fn(&GraphPattern) -> bool) -> bool {
    let (children, tests) = parts_of(pattern);
    is_sought(pattern) || children.into_iter().chain(tests).any(|part| has_part(part, is_sought))
}

/// The patterns that are evaluated here for `pattern`: its operands, and those of the `EXISTS` in its own expressions.
pub(super) fn parts_of(pattern: &GraphPattern) -> (Vec<&GraphPattern>, Vec<&GraphPattern>) {
    use GraphPattern as P;
    let (children, mut expressions): (Vec<&P>, Vec<&Expression>) = match pattern {
        P::Bgp { .. } | P::Path { .. } | P::Values { .. } | P::Service { .. } => (vec![], vec![]),
        P::Join { left, right } | P::Union { left, right } | P::Minus { left, right } => {
            (vec![left, right], vec![])
        }
        P::LeftJoin { left, right, expression } => (vec![left, right], expression.iter().collect()),
        P::Filter { expr: expression, inner } | P::Extend { inner, expression, .. } => {
            (vec![inner], vec![expression])
        }
        P::OrderBy { inner, expression } => {
            let keys = expression.iter().map(|(OrderExpression::Asc(it) | OrderExpression::Desc(it))| it);
            (vec![inner], keys.collect())
        }
        P::Group { inner, aggregates, .. } => {
            let arguments = aggregates.iter().filter_map(|(_, aggregate)| match aggregate {
                AggregateExpression::FunctionCall { expr, .. } => Some(expr),
                AggregateExpression::CountSolutions { .. } => None,
            });
            (vec![inner], arguments.collect())
        }
        P::Graph { inner, .. }
        | P::Project { inner, .. }
        | P::Distinct { inner }
        | P::Reduced { inner }
        | P::Slice { inner, .. } => (vec![inner], vec![]),
    };
    let mut tests = Vec::new();
    while let Some(expression) = expressions.pop() {
        match expression {
            Expression::Exists(pattern) => tests.push(&**pattern),
            _ => expressions.extend(operands(expression)),
        }
    }
    (children, tests)
}
