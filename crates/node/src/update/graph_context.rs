//! A clause as one `GRAPH ?g` in it meets it: a flat list of steps, each with what it [needs](Need) of that graph.
//!
//! Every form of the algebra becomes the same five kinds of step. What a step needs follows from the variables that it reads,
//! so it does not matter where it stands, or through how many `BIND`s and subqueries the graph's name reaches it.

use std::collections::VecDeque;
use std::ptr;

use hexad_sparql::{operands, operands_mut};
use rustc_hash::{FxHashMap, FxHashSet};
use spargebra::algebra::{AggregateExpression, AggregateFunction, Expression, GraphPattern, OrderExpression};
use spargebra::term::{NamedNodePattern, Variable};

use super::local_names::written_name;
use super::sources::{has_part, parts_of};

/// What must be known of the graph to evaluate something.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Need {
    Nothing,
    Name,
    Triples,
}

/// What an operation does with the solutions of its clause.
pub(super) enum Purpose<'a> {
    /// It removes triples that have these variables. Whatever it inserts follows from each of those triples alone.
    Removal(Vec<&'a Variable>),
    Other,
}

#[derive(Clone, PartialEq)]
pub(super) enum Step {
    Join(GraphPattern),
    Optional(GraphPattern, Option<Expression>),
    Minus(GraphPattern),
    Bind(Variable, Expression),
    Condition(Expression),
}

impl Step {
    pub fn binds(&self) -> Vec<&Variable> {
        match self {
            Self::Join(pattern) | Self::Optional(pattern, _) => in_scope(pattern),
            Self::Bind(variable, _) => vec![variable],
            Self::Minus(_) | Self::Condition(_) => Vec::new(),
        }
    }

    pub fn variables(&self) -> Vec<&Variable> {
        let read = match self {
            Self::Optional(_, Some(it)) | Self::Bind(_, it) | Self::Condition(it) => variables_of(it),
            Self::Minus(pattern) => in_scope(pattern),
            Self::Join(_) | Self::Optional(_, None) => Vec::new(),
        };
        [self.binds(), read].concat()
    }
}

#[derive(PartialEq)]
pub(super) struct Context<'a> {
    pub variable: &'a Variable,
    /// Those that need no triple of the graph.
    pub steps: Vec<(Step, Need)>,
    /// Each comparison of the graph's name that is one of several in an `||` or `IN`.
    pub alternatives: Vec<Expression>,
    /// The variables that `AS` gives the name of the graph that was found.
    pub copies: Vec<Variable>,
    /// Whether the clause can have other solutions, and not just fewer, if the graph is missing.
    pub is_tested: bool,
    /// Whether it is in a `UNION`, and in no `EXISTS`, `MINUS` or `OPTIONAL`.
    pub is_in_union: bool,
}

impl<'a> Context<'a> {
    /// For the `read`, which is a `GRAPH` of `variable` in the `clause`. Also gives all such reads of its group.
    pub fn of(
        clause: &'a GraphPattern,
        read: &'a GraphPattern,
        variable: &'a Variable,
        purpose: &'a Purpose<'a>,
    ) -> (Self, Vec<&'a GraphPattern>) {
        let context = Self {
            variable,
            steps: Vec::new(),
            alternatives: Vec::new(),
            copies: Vec::new(),
            is_tested: false,
            is_in_union: false,
        };
        let mut walk = Walk { context, read, purpose, found: Vec::new(), depth: 0, inner: VecDeque::new() };
        walk.add(clause, None);
        while let Some((pattern, condition, graph)) = walk.inner.pop_front() {
            walk.context.is_tested = true;
            walk.found.push(Found::Inside);
            walk.descend(pattern, graph);
            walk.found.extend(condition.map(|it| Found::Step(Step::Condition(tested_in(it, graph)))));
        }
        let Walk { mut context, found, .. } = walk;
        context.is_in_union &= !found.iter().any(|it| matches!(it, Found::Inside));
        let reads =
            found.iter().filter_map(|it| if let Found::Read(it, at) = it { Some((*it, *at)) } else { None });
        let depth = reads.clone().find(|(it, _)| ptr::eq(*it, read)).map(|(_, depth)| depth);
        let group = reads.filter(|(_, at)| Some(*at) == depth).map(|(it, _)| it).collect();
        // Where a missing graph can only spare triples, the clause may well describe other things than graphs.
        let is_harmless = !context.is_tested && matches!(purpose, Purpose::Removal(_));
        context.weigh(&found, is_harmless);
        if is_harmless {
            context.alternatives.clear();
        }
        (context, group)
    }

    /// Finds what each step needs. A variable needs what the step does that binds it.
    fn weigh(&mut self, found: &[Found<'_>], is_harmless: bool) {
        let mut needs = Needs::default();
        let given = given_variables(found);
        let mut optional = Vec::new();
        let mut is_read = false;
        for item in found {
            let step = match item {
                Found::Step(step) => step,
                Found::Read(..) => {
                    is_read = true;
                    lower(&mut needs, self.variable, Need::Name);
                    continue;
                }
                Found::Aggregate(variable) => {
                    lower(&mut needs, variable, Need::Triples);
                    continue;
                }
                Found::Outside(pattern) => {
                    optional = in_scope(pattern);
                    optional.retain(|it| !needs.contains_key(it));
                    needs.extend(optional.iter().map(|it| (*it, Need::Triples)));
                    continue;
                }
                Found::Inside => {
                    needs.retain(|it, need| *need < Need::Triples || !optional.contains(it));
                    optional.clear();
                    continue;
                }
            };
            let need = match step {
                Step::Condition(condition) => {
                    self.add_condition(condition, &needs);
                    continue;
                }
                Step::Join(it) | Step::Optional(it, _) | Step::Minus(it) if self.is_read_in(it) => {
                    Need::Triples
                }
                Step::Join(GraphPattern::Values { .. }) => Need::Nothing,
                // The graph is asked for before such a step can pass over its name.
                Step::Join(_)
                    if is_read && let Some(name) = step.binds().into_iter().find(|it| self.is_name(it)) =>
                {
                    match needs.get(name) {
                        Some(Need::Nothing) => Need::Triples,
                        _ if is_harmless => Need::Name,
                        _ => Need::Nothing,
                    }
                }
                // Two missing graphs must not hide each other.
                Step::Join(GraphPattern::Graph { name: NamedNodePattern::Variable(other), .. })
                    if is_read && given.contains(other) =>
                {
                    Need::Triples
                }
                Step::Join(_) => Need::Nothing,
                Step::Optional(pattern, condition) => most(&needs, in_scope(pattern))
                    .max(condition.as_ref().map_or(Need::Nothing, |it| self.need_of(it, &needs))),
                Step::Minus(pattern) => most(&needs, in_scope(pattern)),
                Step::Bind(_, value) => self.need_of(value, &needs),
            };
            if let Step::Bind(variable, value) = step {
                if need == Need::Name && matches!(value, Expression::Variable(it) if self.is_name(it)) {
                    self.copies.push(variable.clone());
                }
                // Where it only gives the templates a value, it chooses no graph.
                let is_reader = |it: &Found<'_>| match it {
                    Found::Step(other) => !ptr::eq(other, step) && other.variables().contains(&variable),
                    _ => matches!(it, Found::Aggregate(_)),
                };
                if self.is_tested || found.iter().any(is_reader) {
                    self.add_alternatives(value, false, &needs);
                }
            }
            step.binds().into_iter().for_each(|it| lower(&mut needs, it, need));
            self.steps.extend((need < Need::Triples).then(|| (step.clone(), need)));
        }
    }

    fn add_condition(&mut self, condition: &Expression, needs: &Needs<'_>) {
        if let Expression::And(left, right) = condition {
            return [left, right].into_iter().for_each(|it| self.add_condition(it, needs));
        }
        self.add_alternatives(condition, false, needs);
        if let Some(condition) = self.without_triples(condition, needs) {
            let need = self.need_of_condition(&condition, needs);
            self.steps.push((Step::Condition(condition), need));
        }
    }

    /// The `condition`, if all that needs the graph's triples is taken to hold. `None` if it then always holds.
    fn without_triples(&self, condition: &Expression, needs: &Needs<'_>) -> Option<Expression> {
        let part = |it| self.without_triples(it, needs).map(Box::new);
        match condition {
            Expression::Or(left, right) => Some(Expression::Or(part(left)?, part(right)?)),
            Expression::And(left, right) => match (part(left), part(right)) {
                (Some(left), Some(right)) => Some(Expression::And(left, right)),
                (left, right) => left.or(right).map(|it| *it),
            },
            _ => (self.need_of(condition, needs) < Need::Triples).then(|| condition.clone()),
        }
    }

    fn add_alternatives(&mut self, condition: &Expression, is_one_of_several: bool, needs: &Needs<'_>) {
        use Expression as E;
        match condition {
            E::Or(left, right) => {
                [left, right].into_iter().for_each(|it| self.add_alternatives(it, true, needs))
            }
            E::And(left, right) => {
                [left, right].into_iter().for_each(|it| self.add_alternatives(it, is_one_of_several, needs))
            }
            E::In(needle, list) => {
                // A list can be long, so its constants stay together.
                let (constants, others): (Vec<E>, _) =
                    list.iter().cloned().partition(|it| matches!(it, E::NamedNode(_) | E::Literal(_)));
                let all = (!constants.is_empty()).then(|| E::In(needle.clone(), constants));
                let each = others.into_iter().map(|it| E::Equal(needle.clone(), it.into()));
                let tests = each.chain(all).filter(|it| self.is_about_name(it, needs));
                self.alternatives.extend(Vec::from_iter(tests));
            }
            E::Equal(..) | E::SameTerm(..) | E::FunctionCall(..)
                if is_one_of_several
                    && operands(condition).len() > 1
                    && self.is_about_name(condition, needs) =>
            {
                self.alternatives.push(condition.clone())
            }
            _ => {}
        }
    }

    pub fn is_name(&self, variable: &Variable) -> bool {
        variable == self.variable || self.copies.contains(variable)
    }

    fn is_about_name(&self, test: &Expression, needs: &Needs<'_>) -> bool {
        match self.need_of(test, needs) {
            Need::Nothing => variables_of(test).into_iter().any(|it| self.is_name(it)),
            need => need == Need::Name,
        }
    }

    /// What has given `?g` a value may have left it unbound too, so a condition on it waits for the graph.
    fn need_of_condition(&self, condition: &Expression, needs: &Needs<'_>) -> Need {
        let least = if variables_of(condition).contains(&self.variable) { Need::Name } else { Need::Nothing };
        self.need_of(condition, needs).max(least)
    }

    fn need_of(&self, expression: &Expression, needs: &Needs<'_>) -> Need {
        match subexpressions(expression).any(|it| matches!(it, Expression::Exists(it) if self.is_read_in(it)))
        {
            true => Need::Triples,
            false => most(needs, variables_of(expression)),
        }
    }

    fn is_read_in(&self, pattern: &GraphPattern) -> bool {
        has_part(pattern, &|it| graph_variable(it) == Some(self.variable))
    }
}

type Needs<'a> = FxHashMap<&'a Variable, Need>;

fn lower<'a>(needs: &mut Needs<'a>, variable: &'a Variable, need: Need) {
    needs.entry(variable).and_modify(|it| *it = need.min(*it)).or_insert(need);
}

fn most(needs: &Needs<'_>, variables: Vec<&Variable>) -> Need {
    variables.into_iter().filter_map(|it| needs.get(it).copied()).max().unwrap_or(Need::Nothing)
}

/// The variables that anything but their own `GRAPH` binds.
fn given_variables<'a>(found: &'a [Found<'_>]) -> FxHashSet<&'a Variable> {
    let steps = found.iter().filter_map(|it| if let Found::Step(step) = it { Some(step) } else { None });
    let variables = steps.flat_map(|step| {
        let own = if let Step::Join(it) = step { graph_variable(it) } else { None };
        step.binds().into_iter().filter(move |it| Some(*it) != own)
    });
    variables.collect()
}

enum Found<'a> {
    Step(Step),
    /// A `GRAPH ?g`, and how many groups are around it that were entered on the way to the one in question.
    Read(&'a GraphPattern, usize),
    /// It is computed from what the graph holds.
    Aggregate(&'a Variable),
    /// The `OPTIONAL` that has the read, as the steps after it see it.
    Outside(&'a GraphPattern),
    /// The steps of that `OPTIONAL`, or of such an `EXISTS` or `MINUS`, begin here.
    Inside,
}

/// The innermost `GRAPH`.
type Graph<'a> = Option<&'a NamedNodePattern>;

struct Walk<'a> {
    context: Context<'a>,
    read: &'a GraphPattern,
    purpose: &'a Purpose<'a>,
    found: Vec<Found<'a>>,
    depth: usize,
    /// The `EXISTS`, `MINUS` or `OPTIONAL` that has the read, with the last one's condition. It comes after all around it.
    inner: VecDeque<(&'a GraphPattern, Option<&'a Expression>, Graph<'a>)>,
}

impl<'a> Walk<'a> {
    fn descend(&mut self, pattern: &'a GraphPattern, graph: Graph<'a>) {
        self.depth += 1;
        self.add(pattern, graph);
    }

    /// Whether an `order` only lines up the triples that are to be removed. Any other may rank the graphs.
    fn makes_batches(&self, order: &[OrderExpression]) -> bool {
        let Purpose::Removal(removed) = self.purpose else { return false };
        let is_removed = |key: &OrderExpression| matches!(key, OrderExpression::Asc(Expression::Variable(it)) if removed.contains(&it));
        let is_name = |it: &&Variable| written_name(it) == written_name(self.context.variable);
        !removed.iter().any(is_name) && order.iter().all(is_removed)
    }

    fn add(&mut self, pattern: &'a GraphPattern, graph: Graph<'a>) {
        use GraphPattern as P;
        let (read, depth) = (self.read, self.depth);
        let has_read = |part: &&P| has_part(part, &|it| ptr::eq(it, read));
        let (children, tests) = parts_of(pattern);
        let test = tests.into_iter().find(has_read);
        match pattern {
            P::Join { .. } | P::Filter { .. } | P::Extend { .. } | P::LeftJoin { .. } | P::Minus { .. } => {
                self.add(children[0], graph);
                self.depth = depth;
            }
            _ => {}
        }
        let step = match pattern {
            P::Join { right, .. } => return self.add(right, graph),
            P::Graph { name, inner } => {
                if graph_variable(pattern) == Some(self.context.variable) {
                    self.found.push(Found::Read(pattern, depth));
                }
                return self.add(inner, Some(name));
            }
            P::Filter { expr, .. } => Some(Step::Condition(tested_in(expr, graph))),
            P::Extend { variable, expression, .. } => {
                Some(Step::Bind(variable.clone(), tested_in(expression, graph)))
            }
            P::LeftJoin { right, expression, .. } if test.is_some() || has_read(&&**right) => {
                self.inner.push_back((right, expression.as_ref(), graph));
                self.found.push(Found::Outside(right));
                None
            }
            P::LeftJoin { right, expression, .. } => {
                Some(Step::Optional(inside(right, graph), expression.as_ref().map(|it| tested_in(it, graph))))
            }
            P::Minus { right, .. } => {
                self.inner.extend(has_read(&&**right).then_some((&**right, None, graph)));
                Some(Step::Minus(inside(right, graph)))
            }
            P::Values { .. } => Some(Step::Join(pattern.clone())),
            P::Bgp { patterns } if patterns.is_empty() && graph.is_none() => None,
            _ if !has_read(&pattern) => Some(Step::Join(inside(pattern, graph))),
            // A `UNION`, or a part of a subquery.
            _ => {
                self.descend(children.iter().copied().find(has_read).unwrap_or(children[0]), graph);
                self.depth = depth;
                match pattern {
                    P::Union { .. } => self.context.is_in_union = true,
                    P::OrderBy { expression, .. } => {
                        self.context.is_tested |= !self.makes_batches(expression)
                    }
                    P::Group { variables, aggregates, .. } => {
                        self.context.is_tested |= !variables.contains(self.context.variable);
                        self.found.extend(aggregates.iter().map(|(it, value)| match picked_by(value) {
                            Some(name) if name == self.context.variable => {
                                Found::Step(Step::Bind(it.clone(), name.clone().into()))
                            }
                            _ => Found::Aggregate(it),
                        }));
                    }
                    _ => {}
                }
                None
            }
        };
        self.found.extend(step.map(Found::Step));
        self.inner.extend(test.map(|it| (it, None, graph)));
    }
}

/// The variable of which the `aggregate` gives one value as it is.
fn picked_by(aggregate: &AggregateExpression) -> Option<&Variable> {
    use AggregateFunction::{Max, Min, Sample};
    match aggregate {
        AggregateExpression::FunctionCall {
            name: Sample | Min | Max,
            expr: Expression::Variable(it),
            ..
        } => Some(it),
        _ => None,
    }
}

fn inside(pattern: &GraphPattern, graph: Graph<'_>) -> GraphPattern {
    match graph {
        Some(name) => GraphPattern::Graph { name: name.clone(), inner: pattern.clone().into() },
        None => pattern.clone(),
    }
}

/// The `expression`, with each `EXISTS` reading `graph` wherever it is put.
fn tested_in(expression: &Expression, graph: Graph<'_>) -> Expression {
    let mut expression = expression.clone();
    let mut unread = vec![&mut expression];
    while let Some(part) = unread.pop() {
        match part {
            Expression::Exists(pattern) => **pattern = inside(pattern, graph),
            _ => unread.extend(operands_mut(part)),
        }
    }
    expression
}

/// The variable of a `GRAPH ?g`.
pub(super) fn graph_variable(pattern: &GraphPattern) -> Option<&Variable> {
    match pattern {
        GraphPattern::Graph { name: NamedNodePattern::Variable(variable), .. } => Some(variable),
        _ => None,
    }
}

pub(super) fn subexpressions(expression: &Expression) -> impl Iterator<Item = &Expression> {
    let mut unread = vec![expression];
    std::iter::from_fn(move || unread.pop().inspect(|it| unread.extend(operands(it))))
}

pub(super) fn variables_of(expression: &Expression) -> Vec<&Variable> {
    let (mut variables, mut unread) = (Vec::new(), vec![expression]);
    while let Some(expression) = unread.pop() {
        let mut patterns = Vec::new();
        match expression {
            Expression::Variable(variable) | Expression::Bound(variable) => variables.push(variable),
            Expression::Exists(pattern) => patterns.push(&**pattern),
            _ => unread.extend(operands(expression)),
        }
        // An `EXISTS` also reads the variables of its own expressions.
        while let Some(pattern) = patterns.pop() {
            match pattern {
                GraphPattern::Filter { expr: it, .. }
                | GraphPattern::Extend { expression: it, .. }
                | GraphPattern::LeftJoin { expression: Some(it), .. } => unread.push(it),
                _ => {}
            }
            variables.extend(in_scope(pattern));
            patterns.extend(parts_of(pattern).0);
        }
    }
    variables
}

pub(super) fn in_scope(pattern: &GraphPattern) -> Vec<&Variable> {
    let mut variables = Vec::new();
    pattern.on_in_scope_variable(|it| variables.push(it));
    variables
}
