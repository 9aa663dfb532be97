//! The patterns that give a clause a solution for each triple of a graph, if it has any solution for one.
//!
//! Only one thing is read from the text: that nothing in the clause tells one triple from another. Whether the rest of the
//! clause has a solution, and which graphs that names, is left to [a query](Whole::rest).

use hexad_sparql::operands;
use rustc_hash::FxHashSet;
use spargebra::algebra::{Expression, Function, GraphPattern};
use spargebra::term::{NamedNode, NamedNodePattern, TermPattern, TriplePattern, Variable};

use super::flows::{in_scope, parts_of};
use super::reads;

/// An operation is followed for at most so many patterns, and so many copies.
pub(super) const FOLLOWED_MAX: usize = 256;

/// The innermost `GRAPH`. `None` is the dataset's default graph.
pub(super) type Scope<'a> = Option<&'a NamedNodePattern>;

pub(super) struct Whole<'a> {
    pub variables: [&'a Variable; 3],
    pub scope: Scope<'a>,
    /// But for the triples that this graph has too.
    pub except: Option<Scope<'a>>,
    /// A subquery keeps the variable of the `scope` to itself.
    pub is_graph_hidden: bool,
    /// A filter chooses among the graphs of `USING NAMED`.
    pub is_chosen_from_dataset: bool,
    /// The variables that may differ from triple to triple.
    varying: FxHashSet<&'a Variable>,
    /// From the inside out.
    rest: Vec<Part<'a>>,
}

/// A part of the clause that is the same for each triple.
enum Part<'a> {
    Join(&'a GraphPattern, Scope<'a>),
    Exists(&'a NamedNodePattern),
    Among(&'a Variable, Vec<&'a NamedNode>),
    Bind(&'a Variable, &'a Expression),
    Filter(&'a Expression),
    Project(&'a [Variable]),
}

/// Those of `pattern`, in a dataset that has only the `named` graphs.
pub(super) fn wholes_of<'a>(
    pattern: &'a GraphPattern,
    scope: Scope<'a>,
    named: Option<&'a [NamedNode]>,
) -> Vec<Whole<'a>> {
    let within = |inner| wholes_of(inner, scope, named).into_iter();
    let joined = |inner, other| within(inner).filter_map(move |whole| whole.joined(other, scope));
    let mut wholes: Vec<_> = match pattern {
        GraphPattern::Graph { name, inner } => {
            let mut wholes = wholes_of(inner, Some(name), named);
            let nested = wholes.iter_mut().filter(|whole| whole.scope != Some(name));
            nested.for_each(|whole| whole.rest.push(Part::Exists(name)));
            wholes
        }
        GraphPattern::Union { left, right } => within(left).chain(within(right)).collect(),
        GraphPattern::Join { left, right } => joined(left, right).chain(joined(right, left)).collect(),
        GraphPattern::LeftJoin { left, right, expression } => {
            let mut wholes = Vec::from_iter(within(left));
            if !wholes.is_empty() {
                let bound = FxHashSet::from_iter(in_scope(left));
                let added = Vec::from_iter(in_scope(right).into_iter().filter(|it| !bound.contains(it)));
                wholes.iter_mut().for_each(|whole| whole.varying.extend(&added));
            }
            if expression.is_none() {
                wholes.extend(joined(right, left));
            }
            wholes
        }
        GraphPattern::Extend { inner, variable, expression } => {
            within(inner).filter_map(|whole| whole.bound(variable, expression, scope)).collect()
        }
        GraphPattern::OrderBy { inner, .. }
        | GraphPattern::Distinct { inner }
        | GraphPattern::Reduced { inner } => within(inner).collect(),
        GraphPattern::Project { inner, variables } => {
            within(inner).filter_map(|whole| whole.projected(variables)).collect()
        }
        GraphPattern::Minus { left, right } => {
            within(left).filter_map(|whole| whole.without(right, scope)).collect()
        }
        GraphPattern::Filter { expr, inner } => {
            within(inner).filter_map(|whole| whole.among(expr, scope, named).filtered(expr, scope)).collect()
        }
        _ => Vec::from_iter(any_triple(pattern).map(|variables| Whole::new(variables, scope))),
    };
    wholes.truncate(FOLLOWED_MAX);
    wholes
}

impl<'a> Whole<'a> {
    fn new(variables: [&'a Variable; 3], scope: Scope<'a>) -> Self {
        let varying = variables.into_iter().chain(variable_of(scope)).collect();
        let (is_graph_hidden, is_chosen_from_dataset) = (false, false);
        Self {
            variables,
            scope,
            except: None,
            is_graph_hidden,
            is_chosen_from_dataset,
            varying,
            rest: vec![],
        }
    }

    /// The clause without this pattern, and without all that varies with its triples. `None` if that has one solution,
    /// which binds none of the `wanted` variables.
    pub fn rest(&self, wanted: &[Variable]) -> Option<GraphPattern> {
        let is_idle = |part: &Part<'_>| match part {
            Part::Bind(variable, _) => !wanted.contains(variable),
            part => matches!(part, Part::Project(_)),
        };
        if self.rest.iter().all(is_idle) {
            return None;
        }
        let unit = || GraphPattern::Bgp { patterns: Vec::new() };
        let in_graph = |name: &NamedNodePattern, inner| GraphPattern::Graph {
            name: name.clone(),
            inner: Box::new(inner),
        };
        Some(self.rest.iter().fold(unit(), |inner, part| {
            let inner = Box::new(inner);
            let right = match *part {
                Part::Join(other, None) => other.clone(),
                Part::Join(other, Some(name)) => in_graph(name, other.clone()),
                Part::Exists(name) => in_graph(name, unit()),
                Part::Among(variable, ref iris) => GraphPattern::Values {
                    variables: vec![variable.clone()],
                    bindings: iris.iter().map(|&iri| vec![Some(iri.clone().into())]).collect(),
                },
                Part::Bind(variable, expression) => {
                    let (variable, expression) = (variable.clone(), expression.clone());
                    return GraphPattern::Extend { inner, variable, expression };
                }
                Part::Filter(condition) => return GraphPattern::Filter { expr: condition.clone(), inner },
                Part::Project(shown) => {
                    let graph = variable_of(self.scope).filter(|it| !shown.contains(it));
                    let variables = shown.iter().chain(graph).cloned().collect();
                    return GraphPattern::Project { inner, variables };
                }
            };
            GraphPattern::Join { left: inner, right: Box::new(right) }
        }))
    }

    /// The variable of its graph, unless that is the triple's own or is hidden.
    fn free_graph(&self) -> Option<&'a Variable> {
        variable_of(self.scope).filter(|it| !self.is_graph_hidden && !self.variables.contains(it))
    }

    fn joined(mut self, other: &'a GraphPattern, scope: Scope<'a>) -> Option<Self> {
        let (bound, graph) = (in_scope(other), self.free_graph());
        if bound.iter().any(|&it| self.varying.contains(it) && Some(it) != graph) {
            return None;
        }
        let named_graph = graph.filter(|it| bound.contains(it));
        let scope = scope.filter(|_| !reads::reads_of(other, None).is_empty());
        // Within a missing graph nothing has a solution, and no service is to be called twice.
        let calls_service = reads::calls_service(other);
        if (scope.is_some() || calls_service) && named_graph.is_none() && has_solution_anyway(other) {
            self.varying.extend(bound);
            return Some(self);
        }
        if let Some(graph) = named_graph {
            self.varying.remove(graph);
        }
        self.rest.push(Part::Join(other, scope));
        (!calls_service).then_some(self)
    }

    fn bound(mut self, variable: &'a Variable, expression: &'a Expression, scope: Scope<'a>) -> Option<Self> {
        if self.varying.contains(variable) {
            return None;
        }
        match self.varies(expression, scope) {
            true => _ = self.varying.insert(variable),
            false => self.rest.push(Part::Bind(variable, expression)),
        }
        Some(self)
    }

    fn projected(mut self, shown: &'a [Variable]) -> Option<Self> {
        self.varying.retain(|it| shown.contains(it));
        if let Some(graph) = variable_of(self.scope).filter(|it| self.is_graph_hidden || !shown.contains(it))
        {
            self.is_graph_hidden = true;
            self.varying.insert(graph);
        }
        self.rest.push(Part::Project(shown));
        self.variables.iter().all(|it| shown.contains(it)).then_some(self)
    }

    /// Gives the graph's variable the values among which `condition` can be seen to choose, if it has none yet.
    fn among(mut self, condition: &'a Expression, scope: Scope<'a>, named: Option<&'a [NamedNode]>) -> Self {
        let Some(graph) = self.free_graph().filter(|it| self.varying.contains(it)) else { return self };
        let is_graph = |it: &Expression| matches!(it, Expression::Variable(variable) if variable == graph);
        if let Expression::Equal(left, right) | Expression::SameTerm(left, right) = condition
            && let Some((_, value)) = [(left, right), (right, left)].into_iter().find(|it| is_graph(it.0))
            && !self.varies(value, scope)
        {
            self.rest.push(Part::Bind(graph, value));
            self.varying.remove(graph);
        } else if parts_of(condition).any(is_graph) {
            let comparisons = parts_of(condition).filter(|it| {
                matches!(it, Expression::Equal(..) | Expression::SameTerm(..) | Expression::In(..))
            });
            let compared =
                comparisons.map(operands).filter(|all| all.iter().any(|it| is_graph(it))).flatten();
            let iris =
                compared.filter_map(|it| if let Expression::NamedNode(iri) = it { Some(iri) } else { None });
            self.rest.push(Part::Among(graph, iris.chain(named.unwrap_or_default()).collect()));
            self.is_chosen_from_dataset = named.is_some();
            self.varying.remove(graph);
        }
        self
    }

    fn filtered(mut self, condition: &'a Expression, scope: Scope<'a>) -> Option<Self> {
        let mut unseen = vec![condition];
        while let Some(condition) = unseen.pop() {
            match condition {
                _ if !self.varies(condition, scope) => self.rest.push(Part::Filter(condition)),
                Expression::And(left, right) => unseen.extend([&**left, right]),
                Expression::Not(inner) => {
                    let Expression::Exists(other) = &**inner else { return None };
                    self = self.without(other, scope)?;
                }
                _ => return None,
            }
        }
        Some(self)
    }

    /// Leaves out the solutions of `other`, if that is the same triple in another graph.
    fn without(self, other: &'a GraphPattern, scope: Scope<'a>) -> Option<Self> {
        match other {
            GraphPattern::Graph { name, inner } => self.without(inner, Some(name)),
            _ => (self.except.is_none() && any_triple(other) == Some(self.variables))
                .then_some(Self { except: Some(scope), ..self }),
        }
    }

    /// Whether `expression` may have another value for another triple.
    fn varies(&self, expression: &Expression, scope: Scope<'_>) -> bool {
        use Function::{BNode, Rand, StrUuid, Uuid};
        parts_of(expression).any(|part| match part {
            Expression::Variable(it) | Expression::Bound(it) => self.varying.contains(it),
            Expression::FunctionCall(Rand | Uuid | StrUuid | BNode, _) => true,
            Expression::Exists(other) => {
                scope.is_some()
                    || !has_only_triples(other)
                    || in_scope(other).iter().any(|it| self.varying.contains(it))
            }
            _ => false,
        })
    }
}

pub(super) fn variable_of(scope: Scope<'_>) -> Option<&Variable> {
    match scope? {
        NamedNodePattern::Variable(variable) => Some(variable),
        NamedNodePattern::NamedNode(_) => None,
    }
}

fn has_solution_anyway(pattern: &GraphPattern) -> bool {
    match pattern {
        GraphPattern::Bgp { patterns } => patterns.is_empty(),
        GraphPattern::Group { variables, .. } => variables.is_empty(),
        GraphPattern::Extend { inner, .. }
        | GraphPattern::Project { inner, .. }
        | GraphPattern::LeftJoin { left: inner, .. } => has_solution_anyway(inner),
        _ => false,
    }
}

fn has_only_triples(pattern: &GraphPattern) -> bool {
    match pattern {
        GraphPattern::Graph { inner, .. } => has_only_triples(inner),
        _ => matches!(pattern, GraphPattern::Bgp { .. }),
    }
}

fn any_triple(pattern: &GraphPattern) -> Option<[&Variable; 3]> {
    let GraphPattern::Bgp { patterns } = pattern else { return None };
    let [TriplePattern { subject, predicate, object }] = &patterns[..] else { return None };
    variables_of(subject, predicate, object)
}

/// Those of a pattern that matches every triple.
pub(super) fn variables_of<'a>(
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
