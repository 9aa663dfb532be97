//! Which variables of a `SERVICE` may be sent values.
//!
//! Many engines put a `VALUES` block into the pattern after it, where the standard joins the two. So a variable is sent values
//! only if that comes to the same: every solution binds it, and nothing but the matching of triples depends on it.
//!
//! The pattern must also be of a form that real stores then answer rightly, which `tests/endpoints` tries at random. See
//! journal/forms-sent-to-a-service.md.

use std::collections::{BTreeSet, HashMap};
use std::ptr;

use hexad_sparql::{has_zero_steps, operands};
use oxrdf::Variable;
use spargebra::algebra::{Expression, Function, GraphPattern, PropertyPathExpression as Path};
use spargebra::term::{TermPattern, TriplePattern};

use super::in_scope;

type Variables = BTreeSet<Variable>;

pub(super) fn taking_values(pattern: &GraphPattern) -> Variables {
    let mut found = Found { free_part: free_part(pattern), ..Found::default() };
    match found.certain_in(pattern) {
        // Once it is sent values, rdflib drops the repeated solutions of a pattern that joins groups.
        Some(certain) if !(found.joins_groups && found.may_repeat) => &certain - &found.barred,
        _ => Variables::new(),
    }
}

/// With values for two variables, Virtuoso loses rows of a path without a start that is joined with anything.
pub(super) fn takes_one_variable(pattern: &GraphPattern) -> bool {
    let branches = free_part(pattern).map(|it| leaves(it, |it| matches!(it, GraphPattern::Union { .. })));
    branches.into_iter().flatten().any(|it| matches!(it, GraphPattern::Join { .. }))
}

/// What the parts of a pattern have shown so far.
#[derive(Default)]
struct Found<'a> {
    free_part: Option<&'a GraphPattern>,
    is_in_free_part: bool,
    barred: Variables,
    joins_groups: bool,
    may_repeat: bool,
}

impl Found<'_> {
    /// The variables that every solution binds. `None` if the pattern must be evaluated as a whole.
    fn certain_in(&mut self, pattern: &GraphPattern) -> Option<Variables> {
        use GraphPattern as P;
        if !self.is_in_free_part && self.free_part.is_some_and(|it| ptr::eq(it, pattern)) {
            self.is_in_free_part = true;
            let certain = self.certain_in(pattern);
            self.is_in_free_part = false;
            return certain;
        }
        Some(match pattern {
            P::Bgp { patterns } => {
                self.note_triples(patterns);
                Variables::from_iter(in_scope(pattern))
            }
            P::Path { subject, path, object } if !has_closure(path) || self.is_in_free_part => {
                self.bar_loop(subject, object);
                self.may_repeat = true;
                // A path of no steps would also lead from a value that the endpoint does not hold.
                if has_zero_steps(path) { Variables::new() } else { Variables::from_iter(in_scope(pattern)) }
            }
            P::Join { left, right } => {
                self.joins_groups |= !is_only_triples(left) || !is_only_triples(right);
                &self.certain_in(left)? | &self.certain_in(right)?
            }
            P::Union { left, right } => {
                self.may_repeat = true;
                &self.certain_in(left)? & &self.certain_in(right)?
            }
            P::Graph { inner, .. } => self.certain_in(inner)?,
            P::LeftJoin { left, right, expression } => {
                let (certain, _) = (self.certain_in(left)?, self.certain_in(right)?);
                let optional = &Variables::from_iter(in_scope(right)) - &certain;
                // With values, Virtuoso can pass over a part whose variable the solution so far may lack.
                if in_scope(left).iter().any(|it| optional.contains(it)) {
                    return None;
                }
                self.barred.extend(optional);
                expression.iter().try_for_each(|it| bar_read(it, &mut self.barred))?;
                certain
            }
            P::Filter { inner, expr } => {
                let (certain, mut read) = (self.certain_in(inner)?, Variables::new());
                bar_read(expr, &mut read)?;
                // What Virtuoso does with it for a solution that lacks its variable depends on what else it is sent. A free path
                // gets no answer at all without values.
                if !read.is_subset(&certain) && self.free_part.is_none() {
                    return None;
                }
                self.barred.extend(read);
                certain
            }
            P::Extend { inner, variable, expression } => {
                self.barred.insert(variable.clone());
                bar_read(expression, &mut self.barred).and(self.certain_in(inner))?
            }
            _ => return None,
        })
    }

    /// A sequence of properties has become a chain of triples with blank nodes between them.
    fn note_triples(&mut self, triples: &[TriplePattern]) {
        let mut starts = HashMap::new();
        for TriplePattern { subject, object, .. } in triples {
            self.may_repeat |= [subject, object].iter().any(|it| matches!(it, TermPattern::BlankNode(_)));
            let [from, to] = [subject, object].map(|end| starts.get(end).copied().unwrap_or(end));
            self.bar_loop(from, to);
            for (end, start) in [(subject, to), (object, from)] {
                if matches!(end, TermPattern::BlankNode(_)) {
                    starts.entry(end).or_insert(start);
                }
            }
        }
    }

    /// Virtuoso can forget that both ends must be the same once it is sent values for them.
    fn bar_loop(&mut self, subject: &TermPattern, object: &TermPattern) {
        if let TermPattern::Variable(variable) = subject
            && subject == object
        {
            self.barred.insert(variable.clone());
        }
    }
}

/// The part that every solution matches, if it has a path without a start, as `?c :sub+ ?p` has. Virtuoso refuses such a
/// pattern without values.
fn free_part(pattern: &GraphPattern) -> Option<&GraphPattern> {
    use GraphPattern as P;
    match pattern {
        P::LeftJoin { left: inner, .. }
        | P::Filter { inner, .. }
        | P::Extend { inner, .. }
        | P::Graph { inner, .. } => free_part(inner),
        _ => {
            let branches = leaves(pattern, |it| matches!(it, P::Union { .. }));
            let is_free =
                branches.iter().all(|it| is_only_triples(it)) && branches.into_iter().any(lacks_start);
            is_free.then_some(pattern)
        }
    }
}

/// Whether some joined paths, between variables, all have a closure.
fn lacks_start(triples: &GraphPattern) -> bool {
    let is_variable = |it: &TermPattern| matches!(it, TermPattern::Variable(_) | TermPattern::BlankNode(_));
    leaves(triples, |it| matches!(it, GraphPattern::Join { .. })).into_iter().all(|it| {
        matches!(it, GraphPattern::Path { subject, path, object }
            if is_variable(subject) && is_variable(object) && has_closure(path))
    })
}

/// The operands of a tree of joins or unions, which `is_branch` tells from them.
fn leaves(tree: &GraphPattern, is_branch: fn(&GraphPattern) -> bool) -> Vec<&GraphPattern> {
    let (mut leaves, mut unread) = (Vec::new(), vec![tree]);
    while let Some(pattern) = unread.pop() {
        match pattern {
            GraphPattern::Join { left, right } | GraphPattern::Union { left, right }
                if is_branch(pattern) =>
            {
                unread.extend([&**left, right])
            }
            _ => leaves.push(pattern),
        }
    }
    leaves
}

/// Virtuoso's solutions for a pattern with `*`, `+` or `?` change with any value or filter that is added to it.
fn has_closure(path: &Path) -> bool {
    match path {
        Path::NamedNode(_) | Path::NegatedPropertySet(_) => false,
        Path::Reverse(inner) => has_closure(inner),
        Path::Sequence(left, right) | Path::Alternative(left, right) => {
            has_closure(left) || has_closure(right)
        }
        Path::ZeroOrMore(_) | Path::OneOrMore(_) | Path::ZeroOrOne(_) => true,
    }
}

fn is_only_triples(pattern: &GraphPattern) -> bool {
    match pattern {
        GraphPattern::Join { left, right } => is_only_triples(left) && is_only_triples(right),
        pattern => matches!(pattern, GraphPattern::Bgp { .. } | GraphPattern::Path { .. }),
    }
}

/// An endpoint that matches by value would show an expression our term in the place of its own. `None` if the value
/// may differ from one request to the next, or depends on a pattern.
fn bar_read(expression: &Expression, barred: &mut Variables) -> Option<()> {
    use Function::{BNode, Now, Rand, StrUuid, Uuid};
    let mut unread = vec![expression];
    while let Some(expression) = unread.pop() {
        match expression {
            Expression::Variable(variable) | Expression::Bound(variable) => {
                _ = barred.insert(variable.clone())
            }
            Expression::Exists(_) | Expression::FunctionCall(BNode | Now | Rand | StrUuid | Uuid, _) => {
                return None;
            }
            _ => unread.extend(operands(expression)),
        }
    }
    Some(())
}
