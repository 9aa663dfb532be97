//! Finds the patterns that only add a key to a `GROUP BY`, such as the label in `GROUP BY ?thing ?label`.
//!
//! A thing has each label once. So each of its groups has the same rows but for the label, and the aggregates can be computed once,
//! before the labels are joined. That holds for an `OPTIONAL` label too.

use hexad_sparql::Expr;

use crate::{Group, Kind, Plan, Triple, Var, VarSet};

/// The input of a grouping, taken apart.
pub struct Labelled {
    /// The input without the label.
    pub rest: Plan,
    pub thing: Var,
    pub label: Var,
    /// The label's pattern and filters. `None` if it is the `OPTIONAL` at the top of the input.
    pub pattern: Option<Plan>,
}

impl Plan {
    /// For the input of a grouping by `keys`, whose aggregates read the variables `read`.
    pub fn without_label(&self, keys: &VarSet, read: &VarSet) -> Option<Labelled> {
        let ends = |triple: &Triple| {
            let (thing, label) = triple.subject.var().zip(triple.object.var())?;
            let is_key =
                triple.vars().count() == 2 && thing != label && keys.contains(thing) && keys.contains(label);
            (is_key && !read.contains(label)).then_some((thing, label))
        };
        let is_about =
            |filter: &Expr, (thing, label)| filter.columns().iter().all(|var| [thing, label].contains(var));
        let (rest, (thing, label), pattern) = match &self.kind {
            Kind::Optional { left, right, condition } if !self.is_volatile() => {
                let Kind::Group(Group { triples, members, .. }) = &right.kind else { return None };
                let ([triple], []) = (&triples[..], &members[..]) else { return None };
                let ends = ends(triple)?;
                if !condition.iter().all(|it| it.tests.is_empty() && is_about(&it.expr, ends)) {
                    return None;
                }
                (Self::clone(left), ends, None)
            }
            Kind::Group(group) => {
                let is_alone = |label| {
                    group.triples.iter().flat_map(Triple::vars).filter(|var| *var == label).count() == 1
                };
                let (triple, ends) = (group.triples.iter()).find_map(|triple| {
                    Some((*triple, ends(triple).filter(|(_, label)| is_alone(*label))?))
                })?;
                let mut rest = group.clone();
                rest.triples.retain(|other| *other != triple);
                let filters =
                    Vec::from_iter(rest.filters.extract_if(.., |it| it.columns().contains(&ends.1)));
                if !filters.iter().all(|filter| is_about(filter, ends)) {
                    return None;
                }
                let pattern = Group { triples: vec![triple], members: Vec::new(), filters };
                (Self::new(Kind::Group(rest)), ends, Some(Self::new(Kind::Group(pattern))))
            }
            _ => return None,
        };
        let is_apart = rest.certain.contains(thing) && !rest.mentions.contains(label) && !rest.may_vary();
        is_apart.then_some(Labelled { rest, thing, label, pattern })
    }
}
