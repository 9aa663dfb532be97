//! The patterns that give a clause a solution for each triple of a graph, if it has any solution for one.
//!
//! Only one thing is read from the text: that nothing in the clause tells one triple from another. Whether the rest of the
//! clause has a solution, and which graphs that names, is left to [a query](Whole::rest) of its constants.

use hexad_sparql::operands;
use rustc_hash::FxHashSet;
use spargebra::algebra::{Expression, Function, GraphPattern};
use spargebra::term::{NamedNode, NamedNodePattern, TermPattern, TriplePattern, Variable};

use super::flows::{in_scope, parts_of};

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
    /// The rest of the clause says which graphs the variable of the `scope` stands for.
    pub is_graph_chosen: bool,
    /// What is stored may leave the clause without any solution.
    pub is_conditional: bool,
    /// The variables that may differ from triple to triple, or depend on what is stored.
    varying: FxHashSet<&'a Variable>,
    /// From the inside out.
    rest: Vec<Part<'a>>,
}

/// A part of the clause that is the same for each triple.
enum Part<'a> {
    Join(GraphPattern),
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
    let joined = |inner, other| within(inner).filter_map(move |whole| whole.joined(other));
    let mut wholes: Vec<_> = match pattern {
        GraphPattern::Graph { name, inner } => {
            let mut wholes = wholes_of(inner, Some(name), named);
            let nested = wholes.iter_mut().filter(|whole| whole.scope != Some(name));
            nested.for_each(|whole| whole.is_conditional = true);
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
            within(inner).filter_map(|whole| whole.bound(variable, expression)).collect()
        }
        GraphPattern::OrderBy { inner, .. }
        | GraphPattern::Distinct { inner }
        | GraphPattern::Reduced { inner } => within(inner).collect(),
        GraphPattern::Project { inner, variables } => {
            within(inner).filter_map(|whole| whole.projected(variables, scope)).collect()
        }
        GraphPattern::Minus { left, right } => {
            within(left).filter_map(|whole| whole.without(right, scope)).collect()
        }
        GraphPattern::Filter { expr, inner } => {
            within(inner).filter_map(|whole| whole.among(expr, named).filtered(expr, scope)).collect()
        }
        _ => Vec::from_iter(any_triple(pattern).map(|variables| Whole::new(variables, scope))),
    };
    wholes.truncate(FOLLOWED_MAX);
    wholes
}

impl<'a> Whole<'a> {
    fn new(variables: [&'a Variable; 3], scope: Scope<'a>) -> Self {
        let varying = variables.into_iter().chain(variable_of(scope)).collect();
        Self {
            variables,
            scope,
            except: None,
            is_graph_hidden: false,
            is_chosen_from_dataset: false,
            is_graph_chosen: false,
            is_conditional: false,
            varying,
            rest: vec![],
        }
    }

    /// The clause without all that reads triples, or varies with them. `None` if that has one solution,
    /// which binds none of the `wanted` variables.
    pub fn rest(&self, wanted: &[Variable]) -> Option<GraphPattern> {
        let is_idle = |part: &Part<'_>| match part {
            Part::Bind(variable, _) => !wanted.contains(variable),
            Part::Join(constants) => has_one_solution(constants),
            part => matches!(part, Part::Project(_)),
        };
        if self.rest.iter().all(is_idle) {
            return None;
        }
        Some(self.rest.iter().fold(unit(), |inner, part| {
            let inner = Box::new(inner);
            let right = match *part {
                Part::Join(ref constants) => constants.clone(),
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

    fn joined(mut self, other: &'a GraphPattern) -> Option<Self> {
        let constants = constants_of(other, &mut self.is_conditional)?;
        let (known, graph) = (in_scope(&constants), self.free_graph());
        let mut bound = in_scope(other);
        bound.sort();
        bound.dedup();
        for variable in bound {
            match known.contains(&variable) {
                true if Some(variable) == graph => self.choose_graph(variable),
                true if self.varying.contains(variable) => return None,
                true => {}
                false if Some(variable) == graph || self.variables.contains(&variable) => return None,
                false => {
                    self.is_conditional |=
                        self.varying.contains(variable) || self.rest.iter().any(|it| it.binds(variable));
                    self.varying.insert(variable);
                }
            }
        }
        self.rest.push(Part::Join(constants));
        Some(self)
    }

    fn choose_graph(&mut self, graph: &Variable) {
        self.varying.remove(graph);
        self.is_graph_chosen = true;
    }

    fn bound(mut self, variable: &'a Variable, expression: &'a Expression) -> Option<Self> {
        if self.varying.contains(variable) {
            return None;
        }
        match self.varies(expression) {
            true => _ = self.varying.insert(variable),
            false => self.rest.push(Part::Bind(variable, expression)),
        }
        Some(self)
    }

    fn projected(mut self, shown: &'a [Variable], around: Scope<'a>) -> Option<Self> {
        // A subquery cannot hide the variable of a `GRAPH` around it, but may have a namesake.
        let is_outer = self.scope.zip(around).is_some_and(|(own, around)| std::ptr::eq(own, around))
            && !self.is_graph_chosen;
        self.varying.retain(|it| shown.contains(it));
        if let Some(graph) = variable_of(self.scope).filter(|it| self.is_graph_hidden || !shown.contains(it))
        {
            self.is_graph_hidden |= !is_outer;
            self.varying.insert(graph);
        }
        self.rest.push(Part::Project(shown));
        self.variables.iter().all(|it| shown.contains(it)).then_some(self)
    }

    /// Gives the graph's variable the values among which `condition` can be seen to choose, if it has none yet.
    fn among(mut self, condition: &'a Expression, named: Option<&'a [NamedNode]>) -> Self {
        let Some(graph) = self.free_graph().filter(|it| self.varying.contains(it)) else { return self };
        let is_graph = |it: &Expression| matches!(it, Expression::Variable(variable) if variable == graph);
        if let Expression::Equal(left, right) | Expression::SameTerm(left, right) = condition
            && let Some((_, value)) = [(left, right), (right, left)].into_iter().find(|it| is_graph(it.0))
            && !self.varies(value)
        {
            self.rest.push(Part::Bind(graph, value));
            self.choose_graph(graph);
        } else if parts_of(condition).any(is_graph) {
            let comparisons = parts_of(condition).filter(|it| {
                matches!(it, Expression::Equal(..) | Expression::SameTerm(..) | Expression::In(..))
            });
            let compared =
                comparisons.map(operands).filter(|all| all.iter().any(|it| is_graph(it))).flatten();
            let iris =
                compared.filter_map(|it| if let Expression::NamedNode(iri) = it { Some(iri) } else { None });
            self.rest
                .push(Part::Among(graph, iris.chain(named.unwrap_or_default()).take(FOLLOWED_MAX).collect()));
            self.is_chosen_from_dataset = named.is_some();
            self.choose_graph(graph);
        }
        self
    }

    fn filtered(mut self, condition: &'a Expression, scope: Scope<'a>) -> Option<Self> {
        let mut unseen = vec![condition];
        while let Some(condition) = unseen.pop() {
            match condition {
                _ if !self.varies(condition) => self.rest.push(Part::Filter(condition)),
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
    fn varies(&self, expression: &Expression) -> bool {
        !is_constant(expression, |variable| !self.varying.contains(variable))
    }
}

impl Part<'_> {
    fn binds(&self, variable: &Variable) -> bool {
        match self {
            Self::Join(constants) => in_scope(constants).contains(&variable),
            Self::Among(bound, _) | Self::Bind(bound, _) => *bound == variable,
            Self::Filter(_) | Self::Project(_) => false,
        }
    }
}

pub(super) fn variable_of(scope: Scope<'_>) -> Option<&Variable> {
    match scope? {
        NamedNodePattern::Variable(variable) => Some(variable),
        NamedNodePattern::NamedNode(_) => None,
    }
}

fn unit() -> GraphPattern {
    GraphPattern::Bgp { patterns: Vec::new() }
}

/// `pattern` without its `OPTIONAL`s and totals, which may be costly. `None` if it needs other stored triples.
///
/// Sets `is_conditional` if what is left out may rule a solution out.
fn constants_of(pattern: &GraphPattern, is_conditional: &mut bool) -> Option<GraphPattern> {
    let mut within = |inner| constants_of(inner, is_conditional).map(Box::new);
    let can_evaluate = |expression, full, kept: &GraphPattern| {
        let (bound, known) = (in_scope(full), in_scope(kept));
        is_constant(expression, |it| known.contains(&it) || !bound.contains(&it))
    };
    Some(match pattern {
        GraphPattern::Bgp { patterns } if patterns.is_empty() => unit(),
        GraphPattern::Group { variables, .. } if variables.is_empty() => unit(),
        GraphPattern::Values { variables, bindings } => GraphPattern::Values {
            variables: variables.clone(),
            bindings: bindings.iter().take(FOLLOWED_MAX).cloned().collect(),
        },
        GraphPattern::LeftJoin { left, .. } => *within(left)?,
        GraphPattern::Union { left, right } => {
            GraphPattern::Union { left: within(left)?, right: within(right)? }
        }
        GraphPattern::Join { left: a, right: b } => {
            let (left, right) = (within(a)?, within(b)?);
            let (bound, known) = (in_scope(b), [in_scope(&left), in_scope(&right)]);
            *is_conditional |= in_scope(a)
                .iter()
                .any(|it| bound.contains(it) && known.iter().any(|side| !side.contains(it)));
            GraphPattern::Join { left, right }
        }
        GraphPattern::Extend { inner: full, variable, expression } => match within(full)? {
            inner if can_evaluate(expression, full, &inner) => {
                GraphPattern::Extend { inner, variable: variable.clone(), expression: expression.clone() }
            }
            inner => *inner,
        },
        GraphPattern::Filter { inner: full, expr } => {
            let inner = within(full).filter(|inner| can_evaluate(expr, full, inner))?;
            GraphPattern::Filter { inner, expr: expr.clone() }
        }
        GraphPattern::Project { inner, variables } => {
            let inner = within(inner)?;
            let known = in_scope(&inner);
            let variables = variables.iter().filter(|it| known.contains(it)).cloned().collect();
            GraphPattern::Project { inner, variables }
        }
        _ => return None,
    })
}

fn has_one_solution(constants: &GraphPattern) -> bool {
    match constants {
        GraphPattern::Project { inner, .. } => has_one_solution(inner),
        _ => *constants == unit(),
    }
}

/// Whether `expression` has one value for given values of the variables that are known.
fn is_constant(expression: &Expression, is_known: impl Fn(&Variable) -> bool) -> bool {
    use Function::{BNode, Rand, StrUuid, Uuid};
    parts_of(expression).all(|part| match part {
        Expression::Variable(it) | Expression::Bound(it) => is_known(it),
        Expression::FunctionCall(Rand | Uuid | StrUuid | BNode, _) | Expression::Exists(_) => false,
        _ => true,
    })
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
