//! The names that a clause asks `GRAPH ?g` for, if one part of it gives them and shares nothing else with the rest.
//! That part is evaluated by the reference, whatever its form.

use std::collections::HashSet;

use oxrdf::{Dataset, NamedNode, Term, Variable};
use spargebra::algebra::{Expression, GraphPattern, QueryDataset};

use super::Reference;

pub struct Asked {
    pub names: Vec<NamedNode>,
    /// Whether the `GRAPH ?g` is in a `NOT EXISTS` or `MINUS`.
    pub is_tested: bool,
}

pub fn asked_by(
    variable: &Variable,
    clause: &GraphPattern,
    inserts: bool,
    using: Option<&QueryDataset>,
    store: &Dataset,
) -> Option<Asked> {
    let (name, mut parts) = (variable.to_string(), Vec::new());
    add_parts(clause, false, &mut parts);
    let is_read = |part: &GraphPattern| {
        matches!(part, GraphPattern::Graph { name: it, inner }
            if it.to_string() == name && matches!(**inner, GraphPattern::Bgp { .. }) && !variables(inner).contains(&name))
    };
    let (with_name, others): (Vec<_>, Vec<_>) =
        parts.into_iter().partition(|(it, _)| variables(it).contains(&name));
    let ((read, is_tested), giver) = match with_name[..] {
        // The names must not come from a test that the read is outside of.
        [(giver, is_inside), read] if is_read(read.0) && (read.1 || !is_inside) => (read, giver),
        // After the read, they only describe what a plain delete has found.
        [read, (giver, is_inside)] if is_read(read.0) && read.1 == is_inside && (read.1 || inserts) => {
            (read, giver)
        }
        _ => return None,
    };
    let mut own = variables(giver);
    own.remove(&name);
    let is_apart = others.iter().map(|(it, _)| *it).chain([read]).all(|it| variables(it).is_disjoint(&own));
    let is_plain =
        !["GRAPH ?", "FILTER", "OPTIONAL", "MINUS"].iter().any(|it| giver.to_string().contains(it));
    if !is_apart || !is_plain {
        return None;
    }
    let rows = Reference::new(store, using, None).solve(giver).ok()?;
    let names = rows.iter().map(|row| match row.get(variable.as_str())? {
        Term::NamedNode(iri) => Some(iri.clone()),
        _ => None,
    });
    Some(Asked { names: names.collect::<Option<_>>()?, is_tested })
}

/// Each with whether it is in the clause's test. Only one test is opened.
fn add_parts<'a>(pattern: &'a GraphPattern, is_tested: bool, parts: &mut Vec<(&'a GraphPattern, bool)>) {
    use {Expression as E, GraphPattern as P};
    let (left, right, is_test) = match pattern {
        P::Join { left, right } => (left, right, false),
        P::Minus { left, right } => (left, right, true),
        P::Filter { inner, expr: E::Not(test) } if let E::Exists(right) = &**test => (inner, right, true),
        _ => return parts.push((pattern, is_tested)),
    };
    add_parts(left, is_tested, parts);
    if is_test && parts.iter().any(|(_, is_tested)| *is_tested) {
        return parts.push((pattern, true));
    }
    add_parts(right, is_tested || is_test, parts);
}

/// All that its text has, each with its `?`.
fn variables(pattern: &GraphPattern) -> HashSet<String> {
    let text = pattern.to_string();
    let names =
        text.split('?').skip(1).filter_map(|rest| rest.split(|it: char| !it.is_alphanumeric()).next());
    names.map(|name| format!("?{name}")).collect()
}
