//! Builds joins, unions and filters so that as much as possible ends up in one [`Group`], where the order
//! of work is free. No rule here changes the multiset of solutions.

use crate::{Formula, Group, Kind, Plan, Triple, VarSet};

const SEPARATE_FILTERS_MAX: usize = 16;

pub(super) fn triples(triples: Vec<Triple>) -> Plan {
    Plan::new(Kind::Group(Group { triples, ..Group::default() }))
}

pub(super) fn union(left: Plan, right: Plan) -> Plan {
    let branches = |plan: Plan| if let Kind::Union(branches) = plan.kind { branches } else { vec![plan] };
    let mut all = branches(left);
    all.extend(branches(right));
    Plan::new(Kind::Union(all))
}

pub(super) fn join(mut left: Plan, right: Plan) -> Plan {
    if let Kind::Service(service) = &mut left.kind {
        service.leads = service.endpoint.var().is_none();
    }
    if commutes_with_join(&left, &right.vars) {
        return under(left, |inner| join(inner, right));
    }
    if commutes_with_join(&right, &left.vars) {
        return under(right, |inner| join(left, inner));
    }
    let (mut group, more) = (into_group(left), into_group(right));
    group.triples.extend(more.triples);
    group.members.extend(more.members);
    group.filters.extend(more.filters);
    for member in &mut group.members {
        if let Kind::Closure(closure) = &mut member.kind {
            let same_graph = group.triples.iter().filter(|triple| triple.graph == closure.graph);
            let mut nodes = same_graph.flat_map(|triple| [triple.subject, triple.object]);
            closure.ends_are_nodes |= nodes.any(|node| node == closure.subject || node == closure.object);
        }
    }
    Plan::new(Kind::Group(group))
}

pub(super) fn filter(input: Plan, formula: Formula) -> Plan {
    let read = formula.mentions();
    if !formula.tests.is_empty() || !formula.expr.is_deterministic() || !read.is_subset(&input.certain) {
        return stack_filter(input, formula);
    }
    if main_input(&input).is_some() {
        return under(input, |inner| filter(inner, formula));
    }
    let mut group = into_group(input);
    group.filters.push(formula.expr);
    Plan::new(Kind::Group(group))
}

/// Filters run one after another, so that each fetches terms only for the rows that are left. In a long run of
/// them the rest become one.
fn stack_filter(input: Plan, formula: Formula) -> Plan {
    Plan::new(match input.kind {
        Kind::Filter { input: inner, formula: mut earlier } if input.depth > SEPARATE_FILTERS_MAX => {
            earlier.tests.extend(formula.tests);
            Kind::Filter {
                input: inner,
                formula: Formula { expr: earlier.expr.and(formula.expr), tests: earlier.tests },
            }
        }
        _ => Kind::Filter { input: Box::new(input), formula },
    })
}

fn into_group(plan: Plan) -> Group {
    match plan.kind {
        Kind::Group(group) => group,
        _ => Group { members: vec![plan], ..Group::default() },
    }
}

/// For an operator that treats each row of one input on its own: that input, and all else that it looks at.
fn main_input(plan: &Plan) -> Option<(&Plan, VarSet)> {
    match &plan.kind {
        Kind::Optional { left, right, condition } => {
            let read = condition.as_ref().map(Formula::mentions).unwrap_or_default();
            Some((left, right.mentions.union(&read)))
        }
        Kind::Minus { left, right } => Some((left, right.mentions.clone())),
        Kind::Filter { input, formula } if formula.expr.is_deterministic() => {
            Some((input, formula.mentions()))
        }
        Kind::Extend { input, var, formula } if formula.expr.is_deterministic() => {
            Some((input, formula.mentions().with([*var])))
        }
        _ => None,
    }
}

/// A join can go first if it binds nothing that the operator looks at and could have found unbound. It should
/// only if it has no use for what the operator binds.
fn commutes_with_join(plan: &Plan, joined: &VarSet) -> bool {
    main_input(plan).is_some_and(|(input, read)| read.intersection(joined).is_subset(&input.certain))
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
