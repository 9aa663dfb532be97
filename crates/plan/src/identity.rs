//! Finds the uses of `=` that ids alone can decide, so that a filter need not fetch any text.
//!
//! Literals are equal by value, but an IRI or a blank node equals only itself. So `=` is `sameTerm` if one side is
//! an IRI as written, or a variable that stands as a subject or a predicate.

use hexad_model::{Id, Term, TermKind};
use hexad_sparql::{Comparison, Expr};

use crate::{Group, Kind, Plan, Var, VarSet};

impl Group {
    /// Its filters, comparing ids wherever that gives the same answer.
    pub fn filters_by_id(&self, id_of: impl Fn(&Term) -> Option<Id>) -> Vec<Expr> {
        let mut filters = self.filters.clone();
        let resources = if filters.is_empty() { VarSet::default() } else { self.resources() };
        for filter in &mut filters {
            filter.edit(|expr| {
                let (var, other) = match identity_test(expr, &resources) {
                    Some((var, Expr::Constant(iri))) if let Some(id) = id_of(iri) => (var, Expr::Inline(id)),
                    Some((var, Expr::Column(other))) => (var, Expr::Column(*other)),
                    _ => return,
                };
                *expr = Expr::SameTerm(Box::new([Expr::Column(var), other]));
            });
        }
        filters
    }

    /// Variables that every solution binds to something other than a literal.
    fn resources(&self) -> VarSet {
        let slots = self.triples.iter().flat_map(|triple| [triple.subject, triple.predicate]);
        let own = slots.filter_map(|slot| slot.var()).collect();
        self.members.iter().fold(own, |all: VarSet, member| all.union(&member.resources()))
    }
}

impl Plan {
    fn resources(&self) -> VarSet {
        match &self.kind {
            Kind::Group(group) => group.resources(),
            Kind::Union(branches) => {
                branches.iter().map(Self::resources).reduce(|a, b| a.intersection(&b)).unwrap_or_default()
            }
            _ => VarSet::default(),
        }
    }
}

/// The two sides, if the expression asks whether a variable is the very same term as an IRI or another variable.
pub(crate) fn identity_test<'a>(expr: &'a Expr, resources: &VarSet) -> Option<(Var, &'a Expr)> {
    let (Expr::Compare(Comparison::Equal, pair) | Expr::SameTerm(pair)) = expr else { return None };
    let ([Expr::Column(var), other] | [other, Expr::Column(var)]) = &**pair else { return None };
    let is_identity = match other {
        Expr::Constant(term) => term.as_ref().kind() == TermKind::Iri,
        Expr::Column(other) => resources.contains(*var) || resources.contains(*other),
        _ => false,
    };
    is_identity.then_some((*var, other))
}
