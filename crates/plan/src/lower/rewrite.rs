//! Builds joins, unions and filters so that as much as possible ends up in one [`Group`], where the order
//! of work is free. No rule here changes the multiset of solutions.

use hexad_sparql::Expr;
use rustc_hash::FxHashSet;

use crate::{Formula, Group, Kind, Plan, Triple, Var, VarSet};

const SEPARATE_FILTERS_MAX: usize = 16;
/// Looking for the triples that two arms share takes quadratic time.
const FACTORED_TRIPLES_MAX: usize = 32;

/// A basic graph pattern is a set, so a triple pattern that is written twice is matched once.
pub(super) fn triples(mut triples: Vec<Triple>) -> Plan {
    if triples.len() > 1 {
        let mut seen = FxHashSet::default();
        triples.retain(|triple| seen.insert(*triple));
    }
    Plan::new(Kind::Group(Group { triples, ..Group::default() }))
}

pub(super) fn union(mut left: Plan, mut right: Plan) -> Plan {
    if let (Kind::Group(a), Kind::Group(b)) = (&mut left.kind, &mut right.kind)
        && let Some(common) = take_common_triples(a, b)
    {
        return join(triples(common), union(Plan::new(left.kind), Plan::new(right.kind)));
    }
    let as_union = |plan: Plan| match plan.kind {
        Kind::Union(_) => plan,
        _ => Plan::new(Kind::Union(vec![plan])),
    };
    let (mut union, more) = (as_union(left), as_union(right));
    union.certain = union.certain.intersection(&more.certain);
    include_summary(&mut union, &more);
    let (Kind::Union(branches), Kind::Union(more)) = (&mut union.kind, more.kind) else {
        unreachable!("both were made unions");
    };
    branches.extend(more);
    union
}

/// Takes out the triples that both arms of a union have, so that they are matched once: a join distributes over a
/// union. It changes nothing unless each arm keeps some triple, and every variable that its filters read.
fn take_common_triples(a: &mut Group, b: &mut Group) -> Option<Vec<Triple>> {
    if [&*a, b].iter().any(|arm| !arm.members.is_empty() || arm.triples.len() > FACTORED_TRIPLES_MAX) {
        return None;
    }
    let common: Vec<Triple> = a.triples.iter().copied().filter(|triple| b.triples.contains(triple)).collect();
    let stands_alone = |arm: &Group| {
        let own = arm.triples.iter().filter(|triple| !common.contains(triple));
        let bound: VarSet = own.flat_map(Triple::vars).collect();
        !bound.is_empty() && arm.filters.iter().flat_map(Expr::columns).all(|var| bound.contains(var))
    };
    if common.is_empty() || !stands_alone(a) || !stands_alone(b) {
        return None;
    }
    [a, b].into_iter().for_each(|arm| arm.triples.retain(|triple| !common.contains(triple)));
    Some(common)
}

/// Updates what `plan` records about its parts, for when it takes in those of `other`. [`Plan::new`] would walk
/// all the parts again, which makes a long chain of joins or unions quadratic.
fn include_summary(plan: &mut Plan, other: &Plan) {
    plan.vars = plan.vars.union(&other.vars);
    plan.mentions = plan.mentions.union(&other.mentions);
    plan.depth = plan.depth.max(other.depth);
    plan.nesting = plan.nesting.max(other.nesting);
}

pub(super) fn join(mut left: Plan, right: Plan) -> Plan {
    if let Kind::Service(service) = &mut left.kind {
        service.leads = service.endpoint.var().is_none();
    }
    if commutes_with_join(&left, &right) {
        return under(left, |inner| join(inner, right));
    }
    if commutes_with_join(&right, &left) {
        return under(right, |inner| join(left, inner));
    }
    let (mut joined, mut right) = (as_group(left), as_group(right));
    joined.certain = joined.certain.union(&right.certain);
    include_summary(&mut joined, &right);
    let (group, more) = (group_of(&mut joined), group_of(&mut right));
    note_ends_that_are_nodes(&mut group.members, &more.triples);
    note_ends_that_are_nodes(&mut more.members, &group.triples);
    group.triples.append(&mut more.triples);
    group.members.append(&mut more.members);
    group.filters.append(&mut more.filters);
    joined
}

/// Marks the paths among `members` that have an end which one of `triples` shows to be a node of the graph.
fn note_ends_that_are_nodes(members: &mut [Plan], triples: &[Triple]) {
    for member in members.iter_mut().take_while(|_| !triples.is_empty()) {
        if let Kind::Closure(closure) = &mut member.kind
            && !closure.ends_are_nodes
        {
            let same_graph = triples.iter().filter(|triple| triple.graph == closure.graph);
            let mut nodes = same_graph.flat_map(|triple| [triple.subject, triple.object]);
            closure.ends_are_nodes = nodes.any(|node| node == closure.subject || node == closure.object);
        }
    }
}

pub(super) fn filter(input: Plan, formula: Formula) -> Plan {
    let read = formula.mentions();
    if !formula.tests.is_empty() || !formula.expr.is_deterministic() || !read.is_subset(&input.certain) {
        return stack_filter(input, formula);
    }
    if main_input(&input).is_some() {
        return under(input, |inner| filter(inner, formula));
    }
    let mut filtered = as_group(input);
    group_of(&mut filtered).filters.push(formula.expr);
    filtered
}

/// Whether `input` is `left OPTIONAL { triples }` and the filter is `!BOUND(?x)` for a variable that only the triples
/// bind, which is how SPARQL 1.0 spells `NOT EXISTS`.
pub(super) fn is_negation(input: &Plan, filter: &Expr) -> bool {
    let (Kind::Optional { left, right, condition }, Expr::Not(test)) = (&input.kind, filter) else {
        return false;
    };
    let is_own = |formula: &Formula| {
        formula.tests.is_empty() && !formula.is_volatile() && formula.mentions().is_subset(&right.certain)
    };
    matches!(**test, Expr::Bound(var) if right.certain.contains(var) && !left.mentions.contains(var))
        && matches!(&right.kind, Kind::Group(group) if group.members.is_empty())
        && condition.iter().all(is_own)
}

/// Whether `input` is `left OPTIONAL { triples }`, and `var` is bound exactly in the rows that the triples have matched.
pub(super) fn is_bound_only_by_optional(input: &Plan, var: Var) -> bool {
    let Kind::Optional { left, right, condition: None } = &input.kind else { return false };
    let is_plain = matches!(&right.kind, Kind::Group(group) if group.members.is_empty());
    is_plain && right.certain.contains(var) && !left.mentions.contains(var)
}

/// Those rows of such an `OPTIONAL`. They may be found from either side.
pub(super) fn require_optional(optional: Plan) -> Plan {
    let Kind::Optional { left, right, .. } = optional.kind else { unreachable!("it is an OPTIONAL") };
    join(*left, *right)
}

/// The `NOT EXISTS` that [`is_negation`] found. It stops at the first match, and can be tried earlier.
pub(super) fn not_exists(optional: Plan, outcome: Var) -> Plan {
    let Kind::Optional { left, right, condition } = optional.kind else { unreachable!("it is a negation") };
    let pattern = condition.into_iter().fold(*right, filter);
    let formula = Formula {
        tests: vec![(outcome, pattern)],
        ..Formula::of(Expr::Not(Box::new(Expr::Exists(outcome))))
    };
    Plan::new(Kind::Filter { input: left, formula })
}

/// Filters run one after another, so that each fetches terms only for the rows that are left. In a long run of
/// them the rest become one.
fn stack_filter(input: Plan, formula: Formula) -> Plan {
    Plan::new(match input.kind {
        Kind::Filter { input: inner, formula: mut earlier }
            if input.depth > SEPARATE_FILTERS_MAX && !formula.is_volatile() =>
        {
            earlier.tests.extend(formula.tests);
            Kind::Filter {
                input: inner,
                formula: Formula { expr: earlier.expr.and(formula.expr), ..earlier },
            }
        }
        _ => Kind::Filter { input: Box::new(input), formula },
    })
}

/// The plan itself if it is a group, or else a group that has it as its only member.
fn as_group(plan: Plan) -> Plan {
    match plan.kind {
        Kind::Group(_) => plan,
        _ => Plan::new(Kind::Group(Group { members: vec![plan], ..Group::default() })),
    }
}

fn group_of(plan: &mut Plan) -> &mut Group {
    let Kind::Group(group) = &mut plan.kind else { unreachable!("it came from `as_group`") };
    group
}

/// For an operator that treats each row of one input on its own: that input, and all else that it looks at.
fn main_input(plan: &Plan) -> Option<(&Plan, VarSet)> {
    match &plan.kind {
        // A join that went first would change how many times it is evaluated.
        _ if plan.is_volatile() => None,
        Kind::Optional { left, right, condition } => {
            let read = condition.as_ref().map(Formula::mentions).unwrap_or_default();
            Some((left, right.mentions.union(&read)))
        }
        Kind::Minus { left, right } => Some((left, right.mentions.clone())),
        Kind::Filter { input, formula } => Some((input, formula.mentions())),
        Kind::Extend { input, var, formula } => Some((input, formula.mentions().with([*var]))),
        _ => None,
    }
}

/// A join can go first if it binds nothing that the operator looks at and could have found unbound. It should
/// only if it has no use for what the operator binds.
fn commutes_with_join(plan: &Plan, joined: &Plan) -> bool {
    let Some((input, read)) = main_input(plan) else { return false };
    // A row that is removed must not have its endpoint called, since that call could fail the query.
    if matches!(plan.kind, Kind::Filter { .. } | Kind::Minus { .. })
        && input.vars.overlaps(&joined.mentions)
        && input.vars.overlaps(&joined.open_endpoints())
    {
        return false;
    }
    let uncertain = read.difference(&input.certain);
    // The endpoint of a `SERVICE` is of use to the joined plan even inside an `EXISTS` or a `MINUS`, which bind nothing.
    !uncertain.overlaps(&joined.mentions)
        || !uncertain.overlaps(&joined.vars) && !uncertain.overlaps(&joined.open_endpoints())
}

/// Replaces the operator's [`main_input`].
fn under(plan: Plan, change: impl FnOnce(Plan) -> Plan) -> Plan {
    let change = |input: Box<Plan>| Box::new(change(*input));
    Plan::new(match plan.kind {
        Kind::Optional { left, right, condition } => Kind::Optional { left: change(left), right, condition },
        Kind::Minus { left, right } => Kind::Minus { left: change(left), right },
        Kind::Filter { input, formula } => Kind::Filter { input: change(input), formula },
        Kind::Extend { input, var, formula } => Kind::Extend { input: change(input), var, formula },
        _ => unreachable!("only operators with a main input are rewritten"),
    })
}
