//! From which graphs the terms of an `INSERT`'s template come, whatever its clause selects or computes.

use hexad_sparql::operands;
use rustc_hash::{FxHashMap, FxHashSet};
use spargebra::algebra::{Expression, GraphPattern, GraphTarget, QueryDataset};
use spargebra::term::{NamedNodePattern, QuadPattern, TermPattern, Variable};

use super::transfer::target_of;
use super::whole_graphs::{FOLLOWED_MAX, Scope, graphs_of};

/// A part of a clause whose variables depend on each other.
struct Link<'a> {
    variables: Vec<&'a Variable>,
    /// Where it reads triples, if it does.
    scope: Option<Scope<'a>>,
    is_optional: bool,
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
    let needed = links_of(clause, None, &[]).into_iter().filter(|link| !link.is_optional);
    let scopes = FxHashSet::from_iter(needed.filter_map(|link| link.scope));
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
    reached.filter(|link| !link.is_optional).filter_map(|link| link.scope).collect()
}

/// Leaves out each side of a `UNION` that binds fewer of the `wanted` variables than the other.
fn links_of<'a>(pattern: &'a GraphPattern, scope: Scope<'a>, wanted: &[&Variable]) -> Vec<Link<'a>> {
    let within = |inner| links_of(inner, scope, wanted);
    let computed = |variables| vec![Link { variables, scope: None, is_optional: false }];
    let (mut links, more) = match pattern {
        GraphPattern::Bgp { patterns } if patterns.is_empty() => return Vec::new(),
        GraphPattern::Bgp { .. } | GraphPattern::Path { .. } => {
            let mut variables = in_scope(pattern);
            if let Some(NamedNodePattern::Variable(graph)) = scope {
                variables.push(graph);
            }
            return vec![Link { variables, scope: Some(scope), is_optional: false }];
        }
        GraphPattern::Graph { name, inner } => return links_of(inner, Some(name), wanted),
        GraphPattern::Join { left, right } => (within(left), within(right)),
        GraphPattern::LeftJoin { left, right, .. } => {
            (within(left), within(right).into_iter().map(|link| Link { is_optional: true, ..link }).collect())
        }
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
        GraphPattern::Filter { inner, expr } => (within(inner), computed(used_by(expr))),
        GraphPattern::Extend { inner, variable, expression } => {
            (within(inner), computed([used_by(expression), vec![variable]].concat()))
        }
        GraphPattern::Group { inner, aggregates, .. } => (
            within(inner),
            computed(aggregates.iter().map(|(total, _)| total).chain(in_scope(inner)).collect()),
        ),
        GraphPattern::Minus { left: inner, .. }
        | GraphPattern::OrderBy { inner, .. }
        | GraphPattern::Project { inner, .. }
        | GraphPattern::Distinct { inner }
        | GraphPattern::Reduced { inner }
        | GraphPattern::Slice { inner, .. } => return within(inner),
        _ => return computed(in_scope(pattern)),
    };
    links.extend(more);
    links
}

fn in_scope(pattern: &GraphPattern) -> Vec<&Variable> {
    let mut variables = Vec::new();
    pattern.on_in_scope_variable(|variable| variables.push(variable));
    variables
}

fn used_by(expression: &Expression) -> Vec<&Variable> {
    let (mut variables, mut unseen) = (Vec::new(), vec![expression]);
    while let Some(expression) = unseen.pop() {
        match expression {
            Expression::Variable(variable) | Expression::Bound(variable) => variables.push(variable),
            _ => unseen.extend(operands(expression)),
        }
    }
    variables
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
