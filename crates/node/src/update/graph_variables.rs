//! Which graphs a clause's `GRAPH ?g` was to read, and could not.
//!
//! A name can be listed, computed, stored, or picked by a filter, so the text does not tell. The store is asked instead:
//! the part of the clause that decides `?g` is run without the `GRAPH ?g`, and gives each value for which there is no graph.

use hexad_model::{Error, Result, TermParts};
use hexad_sparql::operands;
use rustc_hash::FxHashSet;
use spargebra::algebra::{Expression, Function, GraphPattern};
use spargebra::term::{GroundTerm, NamedNode, NamedNodePattern, TriplePattern, Variable};

use super::sources::{has_graph, parts_of};
use super::view::View;

/// More are not listed. An update that has filled all of these itself is not told of any further ones.
const NAMES_MAX: usize = 10_000;

/// What `GRAPH ?g` has not found.
pub(super) enum Unfound {
    Graph(NamedNode),
    /// In words.
    Other(String),
}

/// For each `GRAPH` in the `clause` that is followed by `variable`, in an order that depends only on the names.
pub(super) async fn unfound(
    view: &View<'_>,
    clause: &GraphPattern,
    variable: &Variable,
) -> Result<Vec<Unfound>> {
    let mut search = Search { variable, contexts: Vec::new() };
    search.visit(clause, None, &mut Vec::new());
    let (view, mut names) = (view.probing(), Vec::new());
    for context in &search.contexts {
        let probe = probe(context, variable);
        let solutions = match view.select(&probe, std::slice::from_ref(variable), true, Some(NAMES_MAX)).await
        {
            Err(Error::Invalid(why) | Error::OverBudget(why)) => {
                return Ok(vec![Unfound::Other(format!(
                    "the graphs of GRAPH {variable} cannot be checked ({why})"
                ))]);
            }
            solutions => solutions?,
        };
        let (earlier, mut is_any_other) = (names.len(), false);
        for value in
            solutions.batches().iter().flat_map(|batch| (0..batch.rows).flat_map(|row| batch.row(row)))
        {
            match value.map(|term| term.parts()) {
                Some(TermParts::Iri(iri)) => names.push(NamedNode::new_unchecked(iri)),
                Some(_) => is_any_other = true,
                None => {}
            }
        }
        // If the conditions name graphs, those say more than that none has passed.
        if is_any_other || solutions.rows() > 0 && names.len() == earlier {
            return Ok(vec![Unfound::Other(format!("GRAPH {variable} finds no graph"))]);
        }
    }
    names.sort_unstable();
    names.dedup();
    Ok(names.into_iter().map(Unfound::Graph).collect())
}

/// The innermost `GRAPH`.
type Graph<'a> = Option<&'a NamedNodePattern>;

/// One element of a group.
#[derive(Clone, Copy, PartialEq)]
enum Part<'a> {
    Joined(&'a GraphPattern, Graph<'a>),
    Optional(&'a GraphPattern, Option<&'a Expression>, Graph<'a>),
    Minus(&'a GraphPattern, Graph<'a>),
    Bind(&'a Variable, &'a Expression),
    Condition(&'a Expression),
    /// What is inside a `GRAPH ?g`. It is left out, and so is all that needs its variables.
    Read(&'a GraphPattern),
}

impl<'a> Part<'a> {
    fn binds(self) -> Vec<&'a Variable> {
        match self {
            Self::Joined(pattern, graph) | Self::Optional(pattern, _, graph) => {
                let mut variables = in_scope(pattern);
                if let Some(NamedNodePattern::Variable(name)) = graph {
                    variables.push(name);
                }
                variables
            }
            Self::Bind(variable, _) => vec![variable],
            Self::Minus(..) | Self::Condition(_) | Self::Read(_) => Vec::new(),
        }
    }

    fn reads(self) -> Vec<&'a Variable> {
        match self {
            Self::Optional(_, Some(expression), _)
            | Self::Bind(_, expression)
            | Self::Condition(expression) => variables_of(expression),
            Self::Minus(pattern, _) => in_scope(pattern),
            Self::Joined(..) | Self::Optional(..) | Self::Read(_) => Vec::new(),
        }
    }
}

struct Search<'a> {
    variable: &'a Variable,
    /// For each `GRAPH ?g`, the parts that decide `?g` there.
    contexts: Vec<Vec<Part<'a>>>,
}

impl<'a> Search<'a> {
    fn is_sought(&self, name: &NamedNodePattern) -> bool {
        matches!(name, NamedNodePattern::Variable(it) if it == self.variable)
    }

    /// Whether a `GRAPH ?g` is anywhere inside.
    fn is_in(&self, pattern: &GraphPattern) -> bool {
        has_graph(pattern, &|name| self.is_sought(name))
    }

    /// Notes the context of each `GRAPH ?g` in a group. The `around` parts hold wherever that is evaluated.
    fn visit(&mut self, group: &'a GraphPattern, graph: Graph<'a>, around: &mut Vec<Part<'a>>) {
        if !self.is_in(group) {
            return;
        }
        let (start, mut nested) = (around.len(), Vec::new());
        self.flatten(group, graph, around, &mut nested);
        if around[start..].iter().any(|part| matches!(part, Part::Read(_))) {
            let context = self.deciding(around);
            if !self.contexts.contains(&context) {
                self.contexts.push(context);
            }
        }
        for (inner, graph, condition) in nested {
            let len = around.len();
            condition.into_iter().for_each(|it| self.add_conditions(it, around));
            match inner {
                GraphPattern::Project { variables, inner } if !variables.contains(self.variable) => {
                    self.visit(inner, graph, &mut Vec::new())
                }
                GraphPattern::Project { inner, .. } => self.visit(inner, graph, around),
                _ => self.visit(inner, graph, around),
            }
            around.truncate(len);
        }
        around.truncate(start);
    }

    /// Adds a group's own elements to the `parts`, but for those with a `GRAPH ?g` deeper inside. These are `nested`, with
    /// the condition of an `OPTIONAL`.
    fn flatten(
        &self,
        pattern: &'a GraphPattern,
        graph: Graph<'a>,
        parts: &mut Vec<Part<'a>>,
        nested: &mut Vec<Nested<'a>>,
    ) {
        use GraphPattern as P;
        let (children, tests) = parts_of(pattern);
        let is_tested = tests.iter().any(|it| self.is_in(it));
        match pattern {
            P::Join { .. } => children.iter().for_each(|it| self.flatten(it, graph, parts, nested)),
            P::Graph { name, inner } => {
                if self.is_sought(name) {
                    parts.push(Part::Read(inner));
                }
                self.flatten(inner, Some(name), parts, nested);
            }
            P::Filter { inner, expr } => {
                self.flatten(inner, graph, parts, nested);
                self.add_conditions(expr, parts);
            }
            P::Extend { inner, variable, expression } => {
                self.flatten(inner, graph, parts, nested);
                parts.extend((!is_tested).then_some(Part::Bind(variable, expression)));
            }
            P::LeftJoin { left, right, expression } => {
                self.flatten(left, graph, parts, nested);
                match is_tested || self.is_in(right) {
                    true => nested.push((right, graph, expression.as_ref())),
                    false => {
                        self.add_reading(Part::Optional(right, expression.as_ref(), graph), graph, parts)
                    }
                }
            }
            P::Minus { left, right } => {
                self.flatten(left, graph, parts, nested);
                match self.is_in(right) {
                    true => nested.push((right, graph, None)),
                    false => self.add_reading(Part::Minus(right, graph), graph, parts),
                }
            }
            P::Values { .. } => parts.push(Part::Joined(pattern, None)),
            _ if !self.is_in(pattern) => self.add_reading(Part::Joined(pattern, graph), graph, parts),
            P::Project { .. } => nested.push((pattern, graph, None)),
            _ => nested.extend(children.into_iter().map(|it| (it, graph, None))),
        }
        nested.extend(tests.into_iter().map(|it| (it, graph, None)));
    }

    /// Adds a part that reads `graph`, unless that is the one in question.
    fn add_reading(&self, part: Part<'a>, graph: Graph<'a>, parts: &mut Vec<Part<'a>>) {
        parts.extend((!graph.is_some_and(|name| self.is_sought(name))).then_some(part));
    }

    fn add_conditions(&self, expression: &'a Expression, parts: &mut Vec<Part<'a>>) {
        match expression {
            Expression::And(left, right) => {
                [left, right].into_iter().for_each(|it| self.add_conditions(it, parts))
            }
            _ if subexpressions(expression)
                .any(|it| matches!(it, Expression::Exists(it) if self.is_in(it))) => {}
            _ => parts.push(Part::Condition(expression)),
        }
    }

    /// Those of the `parts` that can be evaluated without the graph, and that share variables with `?g` or with each other.
    fn deciding(&self, parts: &[Part<'a>]) -> Vec<Part<'a>> {
        let read = parts
            .iter()
            .flat_map(|part| if let Part::Read(inner) = part { in_scope(inner) } else { Vec::new() });
        let mut lacking = FxHashSet::from_iter(read.filter(|&it| it != self.variable));
        for part in parts.iter().filter(|part| matches!(part, Part::Joined(..))) {
            part.binds().iter().for_each(|it| _ = lacking.remove(it));
        }
        let mut usable = Vec::new();
        for &part in parts {
            match part.reads().iter().any(|it| lacking.contains(it)) {
                true => lacking.extend(part.binds().into_iter().filter(|&it| it != self.variable)),
                false => usable.push((part, [part.binds(), part.reads()].concat(), false)),
            }
        }
        let mut needed = FxHashSet::from_iter([self.variable]);
        while let Some((_, variables, is_kept)) = usable
            .iter_mut()
            .find(|(_, variables, is_kept)| !is_kept && variables.iter().any(|it| needed.contains(it)))
        {
            *is_kept = true;
            needed.extend(variables.iter().copied());
        }
        usable.into_iter().filter_map(|(part, _, is_kept)| is_kept.then_some(part)).collect()
    }
}

type Nested<'a> = (&'a GraphPattern, Graph<'a>, Option<&'a Expression>);

/// The solutions of the `context` for which `GRAPH ?g` finds no graph. They leave `?g` unbound if only conditions decide it.
fn probe(context: &[Part<'_>], variable: &Variable) -> GraphPattern {
    use {Expression as E, GraphPattern as P};
    let inside = |pattern: &P, graph: Graph<'_>| match graph {
        Some(name) => Box::new(P::Graph { name: name.clone(), inner: pattern.clone().into() }),
        None => Box::new(pattern.clone()),
    };
    let (mut pattern, mut on_graph, mut others) = (P::default(), Vec::new(), Vec::new());
    for &part in context {
        let left = Box::new(pattern);
        pattern = match part {
            Part::Joined(right, graph) => P::Join { left, right: inside(right, graph) },
            Part::Optional(right, condition, graph) => {
                P::LeftJoin { left, right: inside(right, graph), expression: condition.cloned() }
            }
            Part::Minus(right, graph) => P::Minus { left, right: inside(right, graph) },
            Part::Bind(name, value) => {
                P::Extend { inner: left, variable: name.clone(), expression: value.clone() }
            }
            Part::Condition(it) => {
                if variables_of(it).contains(&variable) { &mut on_graph } else { &mut others }
                    .push(it.clone());
                *left
            }
            Part::Read(_) => *left,
        };
    }
    // Of several graphs that a condition lists, any may be the missing one.
    let listed =
        on_graph.iter().flat_map(|it| compared_with(variable, it)).map(|iri| Some(GroundTerm::from(iri)));
    let bindings = Vec::from_iter(listed.chain([None]).map(|it| vec![it]));
    if bindings.len() > 1 {
        pattern = P::Join {
            left: pattern.into(),
            right: P::Values { variables: vec![variable.clone()], bindings }.into(),
        };
    }
    let is_unbound = || E::Not(E::Bound(variable.clone()).into());
    others.extend(on_graph.iter().map(|it| E::Or(is_unbound().into(), it.clone().into())));

    // No query can spell these names.
    let [subject, predicate, object] =
        ["any-subject", "any-predicate", "any-object"].map(Variable::new_unchecked);
    let triple =
        TriplePattern { subject: subject.into(), predicate: predicate.into(), object: object.into() };
    let graphs = P::Graph { name: variable.clone().into(), inner: P::Bgp { patterns: vec![triple] }.into() };
    others.push(E::Not(E::Exists(filtered(graphs, on_graph).into()).into()));
    filtered(pattern, others)
}

fn filtered(pattern: GraphPattern, conditions: Vec<Expression>) -> GraphPattern {
    conditions.into_iter().fold(pattern, |inner, expr| GraphPattern::Filter { expr, inner: inner.into() })
}

/// The IRIs that a `condition` tests `variable`, or its text, to be equal to.
fn compared_with(variable: &Variable, condition: &Expression) -> Vec<NamedNode> {
    use Expression as E;
    fn without_str(expression: &E) -> &E {
        match expression {
            E::FunctionCall(Function::Str, operands) => &operands[0],
            _ => expression,
        }
    }
    let tests =
        subexpressions(condition).filter(|it| matches!(it, E::Equal(..) | E::SameTerm(..) | E::In(..)));
    let sides = tests.map(|it| Vec::from_iter(operands(it).into_iter().map(without_str)));
    let sides =
        sides.filter(|sides| sides.iter().any(|it| matches!(it, E::Variable(name) if name == variable)));
    let iris = sides.flatten().filter_map(|side| match side {
        E::NamedNode(iri) => Some(iri.clone()),
        E::Literal(text) => NamedNode::new(text.value()).ok(),
        _ => None,
    });
    iris.collect()
}

fn subexpressions(expression: &Expression) -> impl Iterator<Item = &Expression> {
    let mut unread = vec![expression];
    std::iter::from_fn(move || unread.pop().inspect(|it| unread.extend(operands(it))))
}

fn variables_of(expression: &Expression) -> Vec<&Variable> {
    let variables = subexpressions(expression).flat_map(|it| match it {
        Expression::Variable(variable) | Expression::Bound(variable) => vec![variable],
        Expression::Exists(pattern) => in_scope(pattern),
        _ => Vec::new(),
    });
    variables.collect()
}

fn in_scope(pattern: &GraphPattern) -> Vec<&Variable> {
    let mut variables = Vec::new();
    pattern.on_in_scope_variable(|it| variables.push(it));
    variables
}
