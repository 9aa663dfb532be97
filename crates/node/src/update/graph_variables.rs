//! Which graphs a clause's `GRAPH ?g` was to read, and could not.
//!
//! The text does not tell, so the store is asked. The steps of the clause that [need nothing](Need) of the graph are run
//! without it. **Each of their solutions, and each alternative of a condition, asks for a graph, and one that exists must
//! pass the steps that need only its name.** There must also be such a solution. See journal/asked-graphs.md.

use std::ptr;

use hexad_model::{Error, Result, TermParts};
use hexad_sparql::compose::{bind, filter, join, select_distinct, values};
use hexad_sparql::operands;
use oxrdf::Literal;
use rustc_hash::FxHashSet;
use spargebra::algebra::{Expression, Function, GraphPattern};
use spargebra::term::{GroundTerm, NamedNode, Variable};

use super::graph_context::{Context, Need, Purpose, Step, graph_variable, subexpressions, variables_of};
use super::local_names::{with_local_names, written_name};
use super::sources::parts_of;
use super::view::View;

/// More are not listed. An update that has filled all of these itself is not told of any further ones.
const NAMES_MAX: usize = 10_000;

/// How many groups may have a `GRAPH ?g` for one variable, and how many alternatives each may have that need a query.
const CHECKS_MAX: usize = 256;

/// What `GRAPH ?g` may not have found.
pub(super) enum Unfound {
    Graph(NamedNode),
    /// In words.
    Other(String),
    /// Nothing has asked for a graph, and the clause only has fewer solutions for that. In words.
    Unasked(String),
}

/// The `GRAPH`s with a variable that one clause reads as sources.
pub(super) struct GraphVariables<'a> {
    written_clause: &'a GraphPattern,
    clause: GraphPattern,
    /// Those that a template writes to.
    targets: Vec<&'a Variable>,
    has_using: bool,
    purpose: Purpose<'a>,
}

impl<'a> GraphVariables<'a> {
    pub fn new(
        clause: &'a GraphPattern,
        targets: Vec<&'a Variable>,
        has_using: bool,
        purpose: Purpose<'a>,
    ) -> Self {
        Self { written_clause: clause, clause: with_local_names(clause), targets, has_using, purpose }
    }

    pub fn is_empty(&self) -> bool {
        self.reads().is_empty()
    }

    fn reads(&self) -> Vec<(&GraphPattern, &Variable)> {
        let (mut reads, mut unread) = (Vec::new(), vec![&self.clause]);
        while let Some(pattern) = unread.pop() {
            reads.extend(
                graph_variable(pattern).filter(|it| !self.targets.contains(it)).map(|it| (pattern, it)),
            );
            let (children, tests) = parts_of(pattern);
            unread.extend(children.into_iter().chain(tests).rev());
        }
        reads
    }

    /// In an order that depends only on the names.
    pub async fn unfound(&self, view: &View<'_>) -> Result<Vec<Unfound>> {
        let (view, mut reads, mut unfound) = (view.probing(), self.reads(), Vec::new());
        while let Some(&(_, variable)) = reads.first() {
            let own = reads.extract_if(.., |(_, it)| *it == variable).map(|(read, _)| read).collect();
            match self.unfound_by(variable, own, &view).await {
                Err(Error::Invalid(why) | Error::OverBudget(why)) => {
                    let name = written_name(variable);
                    unfound.push(Unfound::Other(format!(
                        "the graphs of GRAPH ?{name} cannot be checked ({why})"
                    )));
                }
                some => unfound.extend(some?),
            }
            if matches!(unfound.last(), Some(Unfound::Other(_))) {
                break;
            }
        }
        Ok(unfound)
    }

    async fn unfound_by(
        &self,
        variable: &Variable,
        mut reads: Vec<&GraphPattern>,
        view: &View<'_>,
    ) -> Result<Vec<Unfound>> {
        let in_words = || format!("GRAPH ?{} finds no graph", written_name(variable));
        let (mut contexts, mut groups) = (Vec::new(), 0);
        while let Some(&read) = reads.first() {
            groups += 1;
            if groups > CHECKS_MAX {
                return Err(Error::Invalid(format!("over {CHECKS_MAX} groups have it")));
            }
            let (mut context, group) = Context::of(&self.clause, read, variable, &self.purpose);
            reads.retain(|it| !ptr::eq(*it, read) && !group.iter().any(|other| ptr::eq(*it, *other)));
            context.steps = connected(&context.steps, vec![variable]);
            // `{ … } UNION { GRAPH ?g { … } }` looks in whatever graphs the store has, and asks for none.
            let asks_for_none = context.steps.is_empty() && context.is_in_union && !self.has_using;
            if !asks_for_none && !contexts.contains(&context) {
                contexts.push(context);
            }
            tokio::task::consume_budget().await;
        }

        let (mut written, mut names, mut is_unasked) = (Vec::new(), Vec::new(), false);
        add_written(&self.clause, variable, &mut written);
        for context in &contexts {
            let Some(mut absent) = absent_names(view, named_by(context), variable).await? else {
                return Ok(vec![Unfound::Other(in_words())]);
            };
            for probe in unanswered_alternatives(context)? {
                if has_solution(view, Some(probe)).await? {
                    return Ok(vec![Unfound::Other(in_words())]);
                }
            }
            let is_unanswered =
                absent.is_empty() && has_solution(view, unanswered_solutions(context)).await?;
            if is_unanswered || absent.is_empty() && has_solution(view, nothing_asked(context)).await? {
                // The request may have an excuse for a graph that it names.
                let listed =
                    (!written.is_empty()).then(|| values(variable, written.iter().cloned().map(Into::into)));
                absent = absent_names(view, listed, variable).await?.unwrap_or_default();
                if absent.is_empty() && (is_unanswered || context.is_tested) {
                    return Ok(vec![Unfound::Other(in_words())]);
                }
                is_unasked |= absent.is_empty();
            }
            names.extend(absent);
        }
        let as_written = Variable::new_unchecked(written_name(variable));
        if !self.targets.contains(&&as_written) {
            add_written(self.written_clause, &as_written, &mut names);
        }
        names.extend(written);
        names.sort_unstable();
        names.dedup();
        Ok(names
            .into_iter()
            .map(Unfound::Graph)
            .chain(is_unasked.then(|| Unfound::Unasked(in_words())))
            .collect())
    }
}

/// The values of `variable` in the solutions of `pattern` that name no graph. `None` if one of them is no IRI.
async fn absent_names(
    view: &View<'_>,
    pattern: Option<GraphPattern>,
    variable: &Variable,
) -> Result<Option<Vec<NamedNode>>> {
    let Some(pattern) = pattern else { return Ok(Some(Vec::new())) };
    let left = filter(pattern, Expression::Bound(variable.clone())).into();
    let probe = GraphPattern::Minus { left, right: graphs(variable).into() };
    let solutions = view.select(&probe, std::slice::from_ref(variable), true, Some(NAMES_MAX)).await?;
    let values = solutions.batches().iter().flat_map(|batch| (0..batch.rows).flat_map(|row| batch.row(row)));
    let names = values.map(|value| match value?.parts() {
        TermParts::Iri(iri) => Some(NamedNode::new_unchecked(iri)),
        _ => None,
    });
    Ok(names.collect())
}

async fn has_solution(view: &View<'_>, probe: Option<GraphPattern>) -> Result<bool> {
    let Some(probe) = probe else { return Ok(false) };
    Ok(view.select(&probe, &[], true, Some(1)).await?.rows() > 0)
}

/// The solutions that ask for a graph by its name, if there can be such.
fn named_by(context: &Context<'_>) -> Option<GraphPattern> {
    let steps = needing(context, Need::Nothing).chain(needing(context, Need::Name));
    gives_names(context).then(|| chained(GraphPattern::default(), steps, &[]))
}

/// The solutions that ask for a graph in another way, and for which none passes.
fn unanswered_solutions(context: &Context<'_>) -> Option<GraphPattern> {
    // If graphs are compared in pairs, as by `STR(?g) > STR(?h)`, the last one rightly has no partner.
    let is_graph = |name: &Variable| {
        context.steps.iter().any(|(it, _)| matches!(it, Step::Join(it) if graph_variable(it) == Some(name)))
    };
    let tests = needing(context, Need::Name).filter(|it| {
        !matches!(it, Step::Condition(it @ (Expression::Less(..) | Expression::Greater(..)))
            if variables_of(it).into_iter().any(is_graph))
    });
    (!gives_names(context)).then(|| unanswered(context, &Vec::from_iter(tests), &[], None))
}

/// For each alternative, the solutions for which no graph passes it.
fn unanswered_alternatives(context: &Context<'_>) -> Result<Vec<GraphPattern>> {
    use Expression as E;
    // Names that are written out are checked as such.
    let computed = Vec::from_iter(context.alternatives.iter().filter(|it| {
        let names = compared_with(context.variable, it).len();
        names == 0 || names + 1 < operands(it).len()
    }));
    if computed.len() > CHECKS_MAX {
        return Err(Error::Invalid(format!("a condition has over {CHECKS_MAX} alternatives for it")));
    }
    let probes = computed.into_iter().map(|alternative| {
        let (test, list) = match alternative {
            E::In(needle, list) => {
                let member = Variable::new_unchecked("#member");
                let constants = list.iter().filter_map(|it| match it {
                    E::NamedNode(iri) => Some(iri.clone().into()),
                    E::Literal(literal) => Some(literal.clone().into()),
                    _ => None,
                });
                (E::Equal(needle.clone(), E::from(member.clone()).into()), Some(values(&member, constants)))
            }
            _ => (alternative.clone(), None),
        };
        let test = Step::Condition(test);
        let deriving = needing(context, Need::Name).filter(|it| !it.binds().is_empty());
        unanswered(context, &Vec::from_iter(deriving.chain([&test])), &context.copies, list)
    });
    Ok(probes.collect())
}

/// The solutions of the steps that the `tests` read from, each with each row of the `list`, for which no graph passes them.
/// They give no value to the `unset` variables.
fn unanswered(
    context: &Context<'_>,
    tests: &[&Step],
    unset: &[Variable],
    list: Option<GraphPattern>,
) -> GraphPattern {
    let free = Vec::from_iter(context.steps.iter().filter(|(_, need)| *need == Need::Nothing).cloned());
    let given = FxHashSet::from_iter(free.iter().flat_map(|(it, _)| it.binds()));
    let mut shared = Vec::from_iter(tests.iter().flat_map(|it| it.variables()));
    shared.retain(|it| *it != context.variable && !unset.contains(it) && given.contains(it));
    shared.sort_unstable();
    shared.dedup();
    let asking = (!shared.is_empty()).then(|| {
        let steps = connected(&free, shared.clone());
        select_distinct(chained(GraphPattern::default(), steps.iter().map(|(it, _)| it), &[]), shared.clone())
    });
    unless(
        join(asking.into_iter().chain(list)),
        chained(graphs(context.variable), tests.iter().copied(), &shared),
    )
}

/// Has a solution if the steps lead to no graph at all. `None` if the other probes show that.
fn nothing_asked(context: &Context<'_>) -> Option<GraphPattern> {
    needing(context, Need::Nothing).next()?;
    let asking = chained(GraphPattern::default(), needing(context, Need::Nothing), &[]);
    let found = chained(join([asking, graphs(context.variable)]), needing(context, Need::Name), &[]);
    Some(unless(GraphPattern::default(), found))
}

fn needing<'a>(context: &'a Context<'_>, need: Need) -> impl Iterator<Item = &'a Step> {
    context.steps.iter().filter(move |(_, it)| *it == need).map(|(step, _)| step)
}

fn gives_names(context: &Context<'_>) -> bool {
    needing(context, Need::Nothing).any(|it| it.binds().contains(&context.variable))
}

/// Those of the `steps` that share variables with the `wanted` ones, or with each other.
fn connected(steps: &[(Step, Need)], wanted: Vec<&Variable>) -> Vec<(Step, Need)> {
    let mut wanted = FxHashSet::from_iter(wanted);
    let mut unseen = Vec::from_iter(steps.iter().map(|(it, _)| Some(it.variables())));
    while let Some(variables) =
        unseen.iter_mut().find_map(|it| it.take_if(|it| it.iter().any(|it| wanted.contains(it))))
    {
        wanted.extend(variables);
    }
    steps.iter().zip(unseen).filter(|(_, it)| it.is_none()).map(|(step, _)| step.clone()).collect()
}

/// The `pattern` and then the `steps`, where an `EXISTS` may have given values to the `outer` variables.
fn chained<'a>(
    mut pattern: GraphPattern,
    steps: impl Iterator<Item = &'a Step>,
    outer: &[&Variable],
) -> GraphPattern {
    use {Expression as E, GraphPattern as P};
    let mut bound = FxHashSet::from_iter(outer.iter().copied().cloned());
    pattern.on_in_scope_variable(|it| _ = bound.insert(it.clone()));
    for step in steps {
        pattern = match step.clone() {
            Step::Join(right) => join([pattern, right]),
            Step::Optional(right, expression) => {
                P::LeftJoin { left: pattern.into(), right: right.into(), expression }
            }
            Step::Minus(right) => P::Minus { left: pattern.into(), right: right.into() },
            // The clause joins the two values.
            Step::Bind(name, value) if bound.contains(&name) => {
                let is_same = E::SameTerm(E::from(name).into(), value.into());
                filter(pattern, E::Coalesce(vec![is_same, Literal::from(true).into()]))
            }
            Step::Bind(name, value) => bind(pattern, value, &name),
            Step::Condition(condition) => filter(pattern, condition),
        };
        bound.extend(step.binds().into_iter().cloned());
    }
    pattern
}

fn unless(pattern: GraphPattern, test: GraphPattern) -> GraphPattern {
    filter(pattern, Expression::Not(Expression::Exists(test.into()).into()))
}

/// The name of each graph that has a triple, or else of each graph of `USING NAMED`.
fn graphs(variable: &Variable) -> GraphPattern {
    GraphPattern::Graph { name: variable.clone().into(), inner: Box::default() }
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
