//! Which graphs a clause's `GRAPH ?g` was to read, and could not.
//!
//! A name can be listed, computed, stored, or picked by a filter, so the text does not tell. The store is asked instead:
//! the part of the clause that decides `?g` is run without the `GRAPH ?g`, and gives each value for which there is no graph.

use hexad_model::{Error, Result, TermParts};
use hexad_sparql::operands;
use rustc_hash::FxHashSet;
use spargebra::algebra::{Expression, Function, GraphPattern};
use spargebra::term::{GroundTerm, NamedNode, NamedNodePattern, Variable};

use super::sources::{has_graph, parts_of};
use super::view::View;

/// More are not listed. An update that has filled all of these itself is not told of any further ones.
const NAMES_MAX: usize = 10_000;

/// How many groups may have a `GRAPH ?g` for one variable. Each costs a walk through the clause, and perhaps a query.
const GROUPS_MAX: usize = 256;

/// What `GRAPH ?g` may not have found.
pub(super) enum Unfound {
    Graph(NamedNode),
    /// In words.
    Other(String),
}

/// For each `GRAPH` in the `clause` that is followed by `variable`, in an order that depends only on the names.
pub(super) async fn unfound(
    view: &View<'_>,
    clause: &GraphPattern,
    has_using: bool,
    variable: &Variable,
) -> Result<Vec<Unfound>> {
    let mut search =
        Search { variable, has_using, contexts: Vec::new(), groups: 0, unions: 0, is_tested: false };
    search.visit(clause, None, &mut Vec::new());
    let unchecked =
        |why| Ok(vec![Unfound::Other(format!("the graphs of GRAPH {variable} cannot be checked ({why})"))]);
    if search.groups > GROUPS_MAX {
        return unchecked(format!("over {GROUPS_MAX} groups have it"));
    }
    let (view, mut names) = (view.probing(), Vec::new());
    for (context, is_tested) in &search.contexts {
        let earlier = names.len();
        let nothing_found = (*is_tested && !context.is_empty()).then(|| nothing_found(context, variable));
        for probe in [named_in_vain(context, variable), none_passes(context, variable), nothing_found]
            .into_iter()
            .flatten()
        {
            let solutions =
                match view.select(&probe, std::slice::from_ref(variable), true, Some(NAMES_MAX)).await {
                    Err(Error::Invalid(why) | Error::OverBudget(why)) => return unchecked(why),
                    solutions => solutions?,
                };
            for value in
                solutions.batches().iter().flat_map(|batch| (0..batch.rows).flat_map(|row| batch.row(row)))
            {
                match value.map(|term| term.parts()) {
                    Some(TermParts::Iri(iri)) => names.push(NamedNode::new_unchecked(iri)),
                    _ => return Ok(vec![Unfound::Other(format!("GRAPH {variable} finds no graph"))]),
                }
            }
            // The request may have an excuse for a graph that it names.
            if names.len() > earlier {
                break;
            }
        }
    }
    add_written(clause, variable, &mut names);
    names.sort_unstable();
    names.dedup();
    Ok(names.into_iter().map(Unfound::Graph).collect())
}

/// Adds the IRIs that the text itself gives to `variable`. A mistyped one may never get through the rest of the clause.
fn add_written(pattern: &GraphPattern, variable: &Variable, names: &mut Vec<NamedNode>) {
    use {Expression as E, GraphPattern as P};
    match pattern {
        P::Values { variables, bindings } => {
            let cells = bindings.iter().flat_map(|row| variables.iter().zip(row));
            names.extend(cells.filter_map(|cell| match cell {
                (name, Some(GroundTerm::NamedNode(iri))) if name == variable => Some(iri.clone()),
                _ => None,
            }));
        }
        P::Extend { variable: name, expression: E::NamedNode(iri), .. } if name == variable => {
            names.push(iri.clone())
        }
        P::Filter { expr, .. } | P::LeftJoin { expression: Some(expr), .. } => {
            let mut unread = vec![expr];
            while let Some(condition) = unread.pop() {
                match condition {
                    E::And(left, right) | E::Or(left, right) => unread.extend([&**left, &**right]),
                    E::Equal(..) | E::SameTerm(..) | E::In(..) => {
                        names.extend(compared_with(variable, condition))
                    }
                    _ => {}
                }
            }
        }
        _ => {}
    }
    let (children, tests) = parts_of(pattern);
    children.into_iter().chain(tests).for_each(|part| add_written(part, variable, names));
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
    has_using: bool,
    /// How many `UNION`s the walk is inside.
    unions: usize,
    /// Whether the walk is inside an `EXISTS`, `MINUS` or `OPTIONAL`, where no match can lead to a delete.
    is_tested: bool,
    /// For each `GRAPH ?g`, the parts that decide `?g` there, and whether it [is tested](Self::is_tested).
    contexts: Vec<(Vec<Part<'a>>, bool)>,
    groups: usize,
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
        if self.groups > GROUPS_MAX || !self.is_in(group) {
            return;
        }
        let (start, mut nested) = (around.len(), Vec::new());
        self.flatten(group, graph, around, &mut nested);
        if around[start..].iter().any(|part| matches!(part, Part::Read(_))) {
            self.groups += 1;
            let context = self.deciding(around);
            // `{ … } UNION { GRAPH ?g { … } }` looks in whatever graphs the store has, and asks for none.
            let asks_for_none = context.is_empty() && self.unions > 0 && !self.has_using && !self.is_tested;
            let context = (context, self.is_tested);
            if !asks_for_none && !self.contexts.contains(&context) {
                self.contexts.push(context);
            }
        }
        for (inner, graph, condition, is_tested) in nested {
            let (len, was_tested) = (around.len(), self.is_tested);
            self.is_tested |= is_tested;
            condition.into_iter().for_each(|it| self.add_conditions(it, around));
            match inner {
                GraphPattern::Project { variables, inner } if !variables.contains(self.variable) => {
                    self.visit(inner, graph, &mut Vec::new())
                }
                GraphPattern::Project { inner, .. } => self.visit(inner, graph, around),
                GraphPattern::Union { left, right } => {
                    self.unions += 1;
                    [left, right].into_iter().for_each(|branch| self.visit(branch, graph, around));
                    self.unions -= 1;
                }
                _ => self.visit(inner, graph, around),
            }
            self.is_tested = was_tested;
            around.truncate(len);
        }
        around.truncate(start);
    }

    /// Adds a group's own elements to the `parts`, but for those with a `GRAPH ?g` deeper inside. These are `nested`, with
    /// the condition of an `OPTIONAL`, and whether they are tested.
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
                    true => nested.push((right, graph, expression.as_ref(), true)),
                    false => {
                        self.add_reading(Part::Optional(right, expression.as_ref(), graph), graph, parts)
                    }
                }
            }
            P::Minus { left, right } => {
                self.flatten(left, graph, parts, nested);
                match self.is_in(right) {
                    true => nested.push((right, graph, None, true)),
                    false => self.add_reading(Part::Minus(right, graph), graph, parts),
                }
            }
            P::Values { .. } => parts.push(Part::Joined(pattern, None)),
            _ if !self.is_in(pattern) => self.add_reading(Part::Joined(pattern, graph), graph, parts),
            P::Project { .. } | P::Union { .. } => nested.push((pattern, graph, None, false)),
            _ => nested.extend(children.into_iter().map(|it| (it, graph, None, false))),
        }
        nested.extend(tests.into_iter().map(|it| (it, graph, None, true)));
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
        let (mut usable, mut is_read) = (Vec::new(), false);
        for &part in parts {
            // Triples after the `GRAPH ?g` describe the graphs that it has found, and may describe other things too.
            let describes = match part {
                Part::Optional(..) => true,
                Part::Joined(pattern, _) => {
                    !self.is_tested && !matches!(pattern, GraphPattern::Values { .. })
                }
                _ => false,
            };
            is_read |= matches!(part, Part::Read(_));
            if is_read && describes && part.binds().contains(&self.variable) {
                lacking.extend(part.binds().into_iter().filter(|&it| it != self.variable));
                continue;
            }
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

type Nested<'a> = (&'a GraphPattern, Graph<'a>, Option<&'a Expression>, bool);

/// The values that the `context` gives to `?g`, or tests it to be equal to, and that name no graph. `None` if it has none.
fn named_in_vain(context: &[Part<'_>], variable: &Variable) -> Option<GraphPattern> {
    let (mut pattern, mut conditions) = without_graph(context, variable);
    if !gives_values(context, variable) {
        let listed = conditions.iter().flat_map(|it| compared_with(variable, it));
        let bindings = Vec::from_iter(listed.map(|iri| vec![Some(GroundTerm::from(iri))]));
        if bindings.is_empty() {
            return None;
        }
        let values = GraphPattern::Values { variables: vec![variable.clone()], bindings };
        pattern = GraphPattern::Join { left: pattern.into(), right: values.into() };
    }
    conditions.push(Expression::Bound(variable.clone()));
    Some(GraphPattern::Minus { left: filtered(pattern, conditions).into(), right: graphs(variable).into() })
}

/// The solutions of the `context` for which no graph passes the conditions on `?g`. `None` if it gives values to `?g`.
fn none_passes(context: &[Part<'_>], variable: &Variable) -> Option<GraphPattern> {
    use Expression as E;
    if gives_values(context, variable) {
        return None;
    }
    let (pattern, mut conditions) = without_graph(context, variable);
    // If graphs are compared in pairs, as by `STR(?g) > STR(?h)`, the last one rightly has no partner.
    let is_graph = |name: &Variable| {
        context
            .iter()
            .any(|it| matches!(it, Part::Joined(_, Some(NamedNodePattern::Variable(it))) if it == name))
    };
    conditions.retain(|it| {
        !(matches!(it, E::Less(..) | E::Greater(..)) && variables_of(it).into_iter().any(is_graph))
    });
    Some(filtered(pattern, vec![E::Not(E::Exists(filtered(graphs(variable), conditions).into()).into())]))
}

/// Has a solution if the `context` leads to no graph at all.
fn nothing_found(context: &[Part<'_>], variable: &Variable) -> GraphPattern {
    use {Expression as E, GraphPattern as P};
    // A `BIND` may need the graph's name, unless one makes it.
    let (all, is_made) =
        (graphs(variable), context.iter().any(|it| matches!(it, Part::Bind(name, _) if *name == variable)));
    let first = (!is_made).then_some(Part::Joined(&all, None));
    let (pattern, conditions) =
        without_graph(&Vec::from_iter(first.into_iter().chain(context.iter().copied())), variable);
    let found = filtered(P::Join { left: pattern.into(), right: all.clone().into() }, conditions);
    filtered(P::default(), vec![E::Not(E::Exists(found.into()).into())])
}

fn gives_values(context: &[Part<'_>], variable: &Variable) -> bool {
    context.iter().any(|part| part.binds().contains(&variable))
}

/// The `context` as a pattern, and apart from that its conditions on `?g`.
fn without_graph(context: &[Part<'_>], variable: &Variable) -> (GraphPattern, Vec<Expression>) {
    use GraphPattern as P;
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
    (filtered(pattern, others), on_graph)
}

/// The name of each graph that has a triple, or else of each graph of `USING NAMED`.
fn graphs(variable: &Variable) -> GraphPattern {
    GraphPattern::Graph { name: variable.clone().into(), inner: Box::default() }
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
