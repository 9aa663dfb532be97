//! What a `DELETE … INSERT … WHERE` does to whole graphs. With `?s ?p ?o` it is a `CLEAR` or an `ADD` in other words, as
//! long as nothing else in the clause can leave a triple out.
//!
//! A clause that selects or computes triples is neither, since it may rightly find none.

use spargebra::algebra::{Expression, GraphPattern, GraphTarget, QueryDataset};
use spargebra::term::{
    GraphName, GraphNamePattern, GroundQuadPattern, GroundTerm, GroundTermPattern, NamedNode,
    NamedNodePattern, QuadPattern, TermPattern, TriplePattern, Variable,
};

/// An operation is followed for at most so many patterns, and so many copies.
pub(super) const FOLLOWED_MAX: usize = 256;
/// Only so many variables of a solution are known by their IRIs, which bounds the work of a join.
const NAMES_MAX: usize = 16;

/// The innermost `GRAPH`. `None` is the dataset's default graph.
pub(super) type Scope<'a> = Option<&'a NamedNodePattern>;
/// The IRIs that the request's own text gives to variables.
type Names<'a> = Vec<(&'a Variable, &'a NamedNode)>;

/// All triples of one graph are put in another.
pub(super) struct GraphCopy {
    pub from: GraphName,
    pub to: GraphName,
    /// The operation's dataset leaves `from` out.
    pub is_excluded: bool,
    /// `from` is one of several sources, and its name cannot be mistyped.
    pub may_be_empty: bool,
}

/// A pattern that gives the clause a solution for each triple of a graph.
#[derive(Clone)]
struct Whole<'a> {
    variables: [&'a Variable; 3],
    scope: Scope<'a>,
    names: Names<'a>,
    /// But for the triples that this graph has too.
    except: Option<Scope<'a>>,
}

pub(super) struct WholeGraphs<'a> {
    patterns: Vec<Whole<'a>>,
    using: Option<&'a QueryDataset>,
}

impl<'a> WholeGraphs<'a> {
    pub fn read_by(pattern: &'a GraphPattern, using: Option<&'a QueryDataset>) -> Self {
        Self { patterns: wholes_of(pattern, None), using }
    }

    /// The graphs from which this template deletes every triple.
    pub fn cleared_by(&self, delete: &[GroundQuadPattern]) -> Vec<GraphTarget> {
        let wholes = self.patterns.iter().filter(|whole| whole.except.is_none());
        wholes.flat_map(|whole| self.deleted_from(whole, delete)).take(FOLLOWED_MAX).collect()
    }

    /// Pairs of graphs: this template deletes from the second whatever the first does not have.
    pub fn trimmed_by(&self, delete: &[GroundQuadPattern]) -> Vec<(GraphName, GraphTarget)> {
        let pairs = self.patterns.iter().flat_map(|whole| {
            self.excepted(whole).flat_map(move |model| {
                self.deleted_from(whole, delete).into_iter().map(move |graph| (model.clone(), graph))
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
            let wholes = Vec::from_iter(self.patterns.iter().filter(|whole| whole.variables == variables));
            let has_named_source = wholes.iter().any(|whole| whole.scope.is_some());
            for whole in wholes {
                let Some(to) = whole.name_of(&quad.graph_name) else { continue };
                // What the destination has already need not be copied.
                if self.excepted(whole).any(|graph| graph != to) {
                    continue;
                }
                let sources = self.graphs_of(whole, whole.scope);
                let is_range = sources.len() > 1 && whole.graph_variable().is_some();
                for (from, is_excluded) in sources {
                    let may_be_empty =
                        from == GraphName::DefaultGraph && has_named_source || from == to && is_range;
                    copies.push(GraphCopy { from, to: to.clone(), is_excluded, may_be_empty });
                    if copies.len() == FOLLOWED_MAX {
                        return copies;
                    }
                }
            }
        }
        copies
    }

    /// The graphs that lose their own triples among the solutions of `whole`.
    fn deleted_from(&self, whole: &Whole<'_>, delete: &[GroundQuadPattern]) -> Vec<GraphTarget> {
        let quads = delete.iter().filter(|quad| match (&quad.subject, &quad.predicate, &quad.object) {
            (
                GroundTermPattern::Variable(s),
                NamedNodePattern::Variable(p),
                GroundTermPattern::Variable(o),
            ) => whole.variables == [s, p, o],
            _ => false,
        });
        let targets = Vec::from_iter(quads.map(|quad| &quad.graph_name).take(FOLLOWED_MAX));
        if targets.is_empty() {
            return Vec::new();
        }
        let is_in_place = whole.scope.is_some_and(|name| targets.contains(&&name.clone().into()));
        let read = self.graphs_of(whole, whole.scope);
        if is_in_place && read.is_empty() && self.using.is_none_or(|dataset| dataset.named.is_none()) {
            return vec![GraphTarget::NamedGraphs];
        }
        let named = Vec::from_iter(targets.into_iter().filter_map(|graph| whole.name_of(graph)));
        let deleted = read
            .into_iter()
            .filter(|(graph, is_excluded)| !is_excluded && (is_in_place || named.contains(graph)));
        deleted.map(|(graph, _)| graph.into()).collect()
    }

    fn excepted(&self, whole: &Whole<'_>) -> impl Iterator<Item = GraphName> {
        whole.except.into_iter().flat_map(|scope| self.graphs_of(whole, scope)).map(|(graph, _)| graph)
    }

    fn graphs_of(&self, whole: &Whole<'_>, scope: Scope<'_>) -> Vec<(GraphName, bool)> {
        match scope {
            Some(NamedNodePattern::Variable(variable)) => match value_of(&whole.names, variable) {
                Some(iri) => graphs_of(Some(&iri.clone().into()), self.using),
                None => graphs_of(scope, self.using),
            },
            _ => graphs_of(scope, self.using),
        }
    }
}

impl<'a> Whole<'a> {
    fn graph_variable(&self) -> Option<&'a Variable> {
        match self.scope? {
            NamedNodePattern::Variable(variable) => Some(variable),
            NamedNodePattern::NamedNode(_) => None,
        }
    }

    fn name_of(&self, graph: &GraphNamePattern) -> Option<GraphName> {
        match graph {
            GraphNamePattern::NamedNode(iri) => Some(iri.clone().into()),
            GraphNamePattern::DefaultGraph => Some(GraphName::DefaultGraph),
            GraphNamePattern::Variable(variable) => Some(value_of(&self.names, variable)?.clone().into()),
        }
    }

    /// `None` if the `names` contradict its own.
    fn with(&self, names: &[(&'a Variable, &'a NamedNode)]) -> Option<Self> {
        Some(Self { names: merged(&self.names, names)?, ..*self })
    }

    /// Leaves out the solutions of `other`, if that is the same triple in another graph.
    fn without(self, other: &'a GraphPattern, scope: Scope<'a>) -> Option<Self> {
        match other {
            GraphPattern::Graph { name, inner } => self.without(inner, Some(name)),
            _ => (self.except.is_none() && any_triple(other) == Some(self.variables))
                .then_some(Self { except: Some(scope), ..self }),
        }
    }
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

fn wholes_of<'a>(pattern: &'a GraphPattern, scope: Scope<'a>) -> Vec<Whole<'a>> {
    let within = |inner| wholes_of(inner, scope).into_iter();
    let mut wholes: Vec<_> = match pattern {
        GraphPattern::Graph { name, inner } => wholes_of(inner, Some(name)),
        GraphPattern::Union { left, right } => within(left).chain(within(right)).collect(),
        GraphPattern::Join { left, right } => {
            [joined(left, right, scope), joined(right, left, scope)].concat()
        }
        GraphPattern::LeftJoin { left, right, expression: None } => {
            within(left).chain(joined(right, left, scope)).collect()
        }
        GraphPattern::Extend { inner, variable, expression: Expression::NamedNode(iri) } => {
            within(inner).filter_map(|whole| whole.with(&[(variable, iri)])).collect()
        }
        GraphPattern::LeftJoin { left: inner, .. }
        | GraphPattern::Extend { inner, .. }
        | GraphPattern::OrderBy { inner, .. }
        | GraphPattern::Distinct { inner }
        | GraphPattern::Reduced { inner } => wholes_of(inner, scope),
        GraphPattern::Project { inner, variables } => {
            within(inner).filter(|whole| whole.variables.iter().all(|it| variables.contains(it))).collect()
        }
        GraphPattern::Minus { left, right } => {
            within(left).filter_map(|whole| whole.without(right, scope)).collect()
        }
        GraphPattern::Filter { expr, inner } => {
            within(inner).flat_map(|whole| filtered(whole, expr, scope)).take(FOLLOWED_MAX).collect()
        }
        _ => Vec::from_iter(any_triple(pattern).map(|variables| Whole {
            variables,
            scope,
            names: Vec::new(),
            except: None,
        })),
    };
    wholes.truncate(FOLLOWED_MAX);
    wholes
}

/// Those of `pattern` that stay whole in a join with `other`.
fn joined<'a>(pattern: &'a GraphPattern, other: &'a GraphPattern, scope: Scope<'a>) -> Vec<Whole<'a>> {
    let Some(rows) = certain_rows(other) else { return Vec::new() };
    let mut bound = Vec::new();
    other.on_in_scope_variable(|variable| bound.push(variable));
    let mut wholes = wholes_of(pattern, scope);
    wholes.retain(|whole| !whole.variables.iter().any(|it| bound.contains(it)));
    let pairs = wholes.iter().flat_map(|whole| rows.iter().map(move |row| (whole, row)));
    let known = pairs.filter(|(whole, row)| {
        whole.graph_variable().is_none_or(|graph| value_of(row, graph).is_some() || !bound.contains(&graph))
    });
    known.filter_map(|(whole, row)| whole.with(row)).take(FOLLOWED_MAX).collect()
}

/// A filter may choose the graphs by name, or leave out the triples of another.
fn filtered<'a>(whole: Whole<'a>, condition: &'a Expression, scope: Scope<'a>) -> Vec<Whole<'a>> {
    let (tested, values) = match condition {
        Expression::Not(inner) => {
            let Expression::Exists(other) = &**inner else { return Vec::new() };
            return Vec::from_iter(whole.without(other, scope));
        }
        Expression::Equal(left, right) | Expression::SameTerm(left, right) => match &**left {
            Expression::Variable(_) => (left, std::slice::from_ref(&**right)),
            _ => (right, std::slice::from_ref(&**left)),
        },
        Expression::In(tested, values) => (tested, &values[..]),
        _ => return Vec::new(),
    };
    let chosen = values.iter().take(FOLLOWED_MAX).filter_map(|value| match (&**tested, value) {
        (Expression::Variable(variable), Expression::NamedNode(iri))
            if whole.graph_variable() == Some(variable) =>
        {
            whole.with(&[(variable, iri)])
        }
        _ => None,
    });
    chosen.collect()
}

/// The rows of a pattern that has a solution whatever is stored.
fn certain_rows(pattern: &GraphPattern) -> Option<Vec<Names<'_>>> {
    let mut rows: Vec<Names<'_>> = match pattern {
        GraphPattern::Bgp { patterns } if patterns.is_empty() => vec![Vec::new()],
        GraphPattern::Group { variables, .. } if variables.is_empty() => vec![Vec::new()],
        GraphPattern::Values { variables, bindings } => {
            let rows = bindings.iter().take(FOLLOWED_MAX).map(|row| {
                Vec::from_iter(
                    variables
                        .iter()
                        .zip(row)
                        .filter_map(|(variable, term)| match term {
                            Some(GroundTerm::NamedNode(iri)) => Some((variable, iri)),
                            _ => None,
                        })
                        .take(NAMES_MAX),
                )
            });
            rows.collect()
        }
        GraphPattern::Extend { inner, variable, expression: Expression::NamedNode(iri) } => {
            certain_rows(inner)?.iter().filter_map(|row| merged(row, &[(variable, iri)])).collect()
        }
        GraphPattern::Extend { inner, .. } | GraphPattern::LeftJoin { left: inner, .. } => {
            certain_rows(inner)?
        }
        GraphPattern::Project { inner, variables } => {
            let mut rows = certain_rows(inner)?;
            rows.iter_mut().for_each(|row| row.retain(|(variable, _)| variables.contains(variable)));
            rows
        }
        GraphPattern::Join { left, right } => {
            let (right, left) = (certain_rows(right)?, certain_rows(left)?);
            left.iter().flat_map(|a| right.iter().filter_map(|b| merged(a, b))).take(FOLLOWED_MAX).collect()
        }
        _ => return None,
    };
    rows.dedup();
    (!rows.is_empty()).then_some(rows)
}

/// `None` if they disagree, or are too many.
fn merged<'a>(names: &Names<'a>, more: &[(&'a Variable, &'a NamedNode)]) -> Option<Names<'a>> {
    let agree =
        more.iter().all(|&(variable, iri)| value_of(names, variable).is_none_or(|known| known == iri));
    (agree && names.len() + more.len() <= NAMES_MAX).then(|| [names, more].concat())
}

fn value_of<'a>(names: &Names<'a>, variable: &Variable) -> Option<&'a NamedNode> {
    names.iter().find(|(named, _)| *named == variable).map(|&(_, iri)| iri)
}

fn any_triple(pattern: &GraphPattern) -> Option<[&Variable; 3]> {
    let GraphPattern::Bgp { patterns } = pattern else { return None };
    let [TriplePattern { subject, predicate, object }] = &patterns[..] else { return None };
    variables_of(subject, predicate, object)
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
