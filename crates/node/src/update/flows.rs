//! From which graphs the terms of an `INSERT`'s template come, whatever its clause selects or computes.

use hexad_sparql::operands;
use rustc_hash::{FxHashMap, FxHashSet};
use spargebra::algebra::{Expression, GraphPattern, GraphTarget, QueryDataset};
use spargebra::term::{NamedNodePattern, QuadPattern, TermPattern, Variable};

use super::transfer::target_of;
use super::whole_graphs::graphs_of;
use super::wholes::{FOLLOWED_MAX, Scope};

/// A part of a clause whose variables depend on each other.
struct Link<'a> {
    variables: Vec<&'a Variable>,
    /// Where it reads triples, if it does.
    scope: Option<Scope<'a>>,
    role: Role,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Role {
    Required,
    Optional,
    /// The less it finds, the more solutions there may be.
    Excluding,
}

/// The graphs whose new triples need terms of another. A note, with a constant subject and predicate, does not count.
pub(super) fn supplied_by(
    insert: &[QuadPattern],
    clause: &GraphPattern,
    using: Option<&QueryDataset>,
) -> Vec<GraphTarget> {
    let is_note = |quad: &QuadPattern| {
        matches!(
            (&quad.subject, &quad.predicate),
            (TermPattern::NamedNode(_), NamedNodePattern::NamedNode(_))
        )
    };
    let supplied = insert.iter().filter(|quad| !is_note(quad)).take(FOLLOWED_MAX).filter_map(|quad| {
        let (variables, to) = (variables_of(quad), target_of(&quad.graph_name));
        let scopes = reached(&links_of(clause, None, &variables), variables);
        scopes.into_iter().flat_map(|scope| targets_of(scope, using)).any(|from| from != to).then_some(to)
    });
    supplied.collect()
}

/// The graphs in which `clause` looks for its solutions, apart from `OPTIONAL`, `MINUS` and `EXISTS`.
pub(super) fn needed_by(clause: &GraphPattern, using: Option<&QueryDataset>) -> FxHashSet<GraphTarget> {
    targets_in(&links_of(clause, None, &[]), using, |role| role == Role::Required)
}

/// What an operation reads, in any way.
pub(super) struct Consulted {
    pub graphs: FxHashSet<GraphTarget>,
    /// Those whose triples rule solutions out.
    pub excluding: FxHashSet<GraphTarget>,
}

pub(super) fn consulted_by(clause: &GraphPattern, using: Option<&QueryDataset>) -> Consulted {
    let links = links_of(clause, None, &[]);
    Consulted {
        graphs: targets_in(&links, using, |_| true),
        excluding: targets_in(&links, using, |role| role == Role::Excluding),
    }
}

fn targets_in(
    links: &[Link<'_>],
    using: Option<&QueryDataset>,
    counts: impl Fn(Role) -> bool,
) -> FxHashSet<GraphTarget> {
    let scopes = FxHashSet::from_iter(links.iter().filter(|it| counts(it.role)).filter_map(|it| it.scope));
    scopes.into_iter().flat_map(|scope| targets_of(scope, using)).collect()
}

fn targets_of(scope: Scope<'_>, using: Option<&QueryDataset>) -> Vec<GraphTarget> {
    match scope {
        Some(NamedNodePattern::Variable(_)) => vec![GraphTarget::NamedGraphs],
        _ => graphs_of(scope, using).into_iter().map(|(graph, _)| graph.into()).collect(),
    }
}

/// Where the required links read on which the `unseen` variables depend.
fn reached<'a>(links: &[Link<'a>], mut unseen: Vec<&'a Variable>) -> FxHashSet<Scope<'a>> {
    let mut uses = FxHashMap::<_, Vec<_>>::default();
    for (index, link) in links.iter().enumerate() {
        link.variables.iter().for_each(|&variable| uses.entry(variable).or_default().push(index));
    }
    let mut reached = FxHashSet::default();
    while let Some(variable) = unseen.pop() {
        for index in uses.remove(variable).into_iter().flatten().filter(|&index| reached.insert(index)) {
            unseen.extend(&links[index].variables);
        }
    }
    let reached = reached.into_iter().map(|index| &links[index]);
    reached.filter(|link| link.role == Role::Required).filter_map(|link| link.scope).collect()
}

/// Leaves out each side of a `UNION` that binds fewer of the `wanted` variables than the other.
fn links_of<'a>(pattern: &'a GraphPattern, scope: Scope<'a>, wanted: &[&Variable]) -> Vec<Link<'a>> {
    let within = |inner| links_of(inner, scope, wanted);
    let computed = |variables| vec![Link { variables, scope: None, role: Role::Required }];
    let (mut links, more) = match pattern {
        GraphPattern::Bgp { patterns } if patterns.is_empty() => return Vec::new(),
        GraphPattern::Bgp { .. } | GraphPattern::Path { .. } => {
            let mut variables = in_scope(pattern);
            if let Some(NamedNodePattern::Variable(graph)) = scope {
                variables.push(graph);
            }
            return vec![Link { variables, scope: Some(scope), role: Role::Required }];
        }
        GraphPattern::Graph { name, inner } => return links_of(inner, Some(name), wanted),
        GraphPattern::Join { left, right } => (within(left), within(right)),
        GraphPattern::LeftJoin { left, right, expression } => {
            let optional =
                within(right).into_iter().map(|it| Link { role: it.role.max(Role::Optional), ..it });
            (within(left), optional.chain(expression.iter().flat_map(|it| tests_in(it, scope))).collect())
        }
        GraphPattern::Minus { left, right } => (within(left), tested(right, scope, Role::Excluding)),
        GraphPattern::Union { left, right } => {
            let (left, right) = (within(left), within(right));
            let bound = |links: &[Link<'_>]| {
                wanted.iter().filter(|it| links.iter().any(|link| link.variables.contains(it))).count()
            };
            match bound(&left).cmp(&bound(&right)) {
                std::cmp::Ordering::Less => return right,
                std::cmp::Ordering::Greater => return left,
                std::cmp::Ordering::Equal => (left, right),
            }
        }
        GraphPattern::Filter { inner, expr } => {
            let mut links = within(inner);
            // An `OPTIONAL` whose variable must be unbound is a `MINUS`.
            for unbound in parts_of(expr).filter_map(asked_to_be_unbound) {
                let optional = links
                    .iter_mut()
                    .filter(|it| it.role == Role::Optional && it.variables.contains(&unbound));
                optional.for_each(|link| link.role = Role::Excluding);
            }
            links.extend(tests_in(expr, scope));
            (links, computed(used_by(expr)))
        }
        GraphPattern::Extend { inner, variable, expression } => {
            let mut links = within(inner);
            links.extend(tests_in(expression, scope));
            (links, computed([used_by(expression), vec![variable]].concat()))
        }
        GraphPattern::Group { inner, aggregates, .. } => (
            within(inner),
            computed(aggregates.iter().map(|(total, _)| total).chain(in_scope(inner)).collect()),
        ),
        GraphPattern::OrderBy { inner, .. }
        | GraphPattern::Project { inner, .. }
        | GraphPattern::Distinct { inner }
        | GraphPattern::Reduced { inner }
        | GraphPattern::Slice { inner, .. } => return within(inner),
        _ => return computed(in_scope(pattern)),
    };
    links.extend(more);
    links
}

/// The links of a pattern that gives no term to any solution.
fn tested<'a>(pattern: &'a GraphPattern, scope: Scope<'a>, role: Role) -> Vec<Link<'a>> {
    let links = links_of(pattern, scope, &[]).into_iter();
    links.map(|link| Link { variables: Vec::new(), role: role.max(link.role), ..link }).collect()
}

/// Those of each `EXISTS`.
fn tests_in<'a>(expression: &'a Expression, scope: Scope<'a>) -> Vec<Link<'a>> {
    let (mut links, mut unseen) = (Vec::new(), vec![(expression, Role::Optional)]);
    while let Some((expression, role)) = unseen.pop() {
        let role = if matches!(expression, Expression::Not(_)) { Role::Excluding } else { role };
        if let Expression::Exists(pattern) = expression {
            links.extend(tested(pattern, scope, role));
        }
        unseen.extend(operands(expression).into_iter().map(|operand| (operand, role)));
    }
    links
}

fn asked_to_be_unbound(expression: &Expression) -> Option<&Variable> {
    let Expression::Not(inner) = expression else { return None };
    if let Expression::Bound(variable) = &**inner { Some(variable) } else { None }
}

pub(super) fn in_scope(pattern: &GraphPattern) -> Vec<&Variable> {
    let mut variables = Vec::new();
    pattern.on_in_scope_variable(|variable| variables.push(variable));
    variables
}

fn used_by(expression: &Expression) -> Vec<&Variable> {
    let variables = parts_of(expression).filter_map(|part| match part {
        Expression::Variable(variable) | Expression::Bound(variable) => Some(variable),
        _ => None,
    });
    variables.collect()
}

/// `expression`, its operands, and theirs.
pub(super) fn parts_of(expression: &Expression) -> impl Iterator<Item = &Expression> {
    let mut unseen = vec![expression];
    std::iter::from_fn(move || unseen.pop().inspect(|part| unseen.extend(operands(part))))
}

fn variables_of(quad: &QuadPattern) -> Vec<&Variable> {
    let mut variables = Vec::new();
    for term in [&quad.subject, &quad.object] {
        if let TermPattern::Variable(variable) = term {
            variables.push(variable);
        }
    }
    if let NamedNodePattern::Variable(variable) = &quad.predicate {
        variables.push(variable);
    }
    variables
}
