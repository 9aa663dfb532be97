//! Turns `FILTER(?x = ?y)` between two unconnected patterns from a cross product into a join.
//!
//! `=` compares values, so different terms can be equal, and ids alone will not do. Each side gets a key that
//! equal values are sure to share: the term itself for IRIs, blank nodes and strings, and one constant for all
//! other literals. The sides are joined on that key, and the filter still decides. A small side's
//! keys can be sought in the other, since all but the constant are the very terms to look for.

use hexad_model::{Id, Inline, Term};
use hexad_sparql::{Comparison, Expr, Function};
use oxrdf::vocab::{rdf, xsd};
use rustc_hash::FxHashMap;

use super::Lowering;
use crate::{Formula, Group, Kind, Plan, Var, VarSet};

impl Lowering {
    /// The same solutions as `input`, less some that `filter` would remove.
    pub(super) fn join_on_equality(&mut self, input: Plan, filter: &Expr) -> Plan {
        let (Expr::Compare(Comparison::Equal, operands) | Expr::SameTerm(operands)) = filter else {
            return input;
        };
        let ([Expr::Column(x), Expr::Column(y)], Kind::Group(group)) = (&**operands, &input.kind) else {
            return input;
        };
        let side = connected(group, *x);
        if side.contains(*y) || !input.certain.contains(*x) || !input.certain.contains(*y) {
            return input;
        }
        let Kind::Group(mut rest) = input.kind else { unreachable!("it was a group just now") };
        let first = Group {
            triples: rest
                .triples
                .extract_if(.., |triple| triple.vars().any(|var| side.contains(var)))
                .collect(),
            members: rest.members.extract_if(.., |member| member.vars.overlaps(&side)).collect(),
            filters: Vec::new(),
        };
        let (filters, key) = (std::mem::take(&mut rest.filters), self.fresh());
        let mut sides = [first, rest].map(|group| Plan::new(Kind::Group(group)));
        let mut spanning = Vec::new();
        for expr in filters {
            let read: VarSet = expr.columns().into_iter().collect();
            match sides.iter_mut().find(|side| read.is_subset(&side.certain)).map(|side| &mut side.kind) {
                Some(Kind::Group(group)) => group.filters.push(expr),
                _ => spanning.push(expr),
            }
        }
        let members = sides.into_iter().zip([*x, *y]).map(|(side, var)| with_key(side, var, key)).collect();
        Plan::new(Kind::Group(Group { triples: Vec::new(), members, filters: spanning }))
    }
}

/// One side of such a join. Its `key` is `var` itself, or else `shared`.
#[derive(Debug, Clone, Copy)]
pub struct Keyed {
    pub key: Var,
    pub var: Var,
    pub shared: Id,
}

impl Plan {
    pub fn keyed(&self) -> Option<Keyed> {
        let Kind::Extend { var: key, formula: Formula { expr: Expr::If(operands), .. }, .. } = &self.kind
        else {
            return None;
        };
        let [_, Expr::Column(var), Expr::Inline(shared)] = **operands else { return None };
        self.certain.contains(*key).then_some(Keyed { key: *key, var, shared })
    }
}

/// The variables that joins tie to `var`.
fn connected(group: &Group, var: Var) -> VarSet {
    // Linking each variable of a part to the next one connects them all.
    let mut neighbours: FxHashMap<Var, Vec<Var>> = FxHashMap::default();
    let mut link = |a: Var, b: Var| {
        neighbours.entry(a).or_default().push(b);
        neighbours.entry(b).or_default().push(a);
        b
    };
    for triple in &group.triples {
        triple.vars().reduce(&mut link);
    }
    for member in &group.members {
        member.vars.iter().reduce(&mut link);
    }
    let (mut reached, mut pending) = (VarSet::default(), vec![var]);
    while let Some(var) = pending.pop() {
        reached.insert(var);
        pending.extend(neighbours.remove(&var).unwrap_or_default());
    }
    reached
}

/// Whether the variable's value is equal to no term but itself.
pub fn equals_only_itself(var: Var) -> Expr {
    let call = |function| Expr::Call(function, vec![Expr::Column(var)]);
    let strings = [xsd::STRING, rdf::LANG_STRING].map(|datatype| Expr::Constant(Term::from_rdf(datatype)));
    let is_string = Expr::In(Box::new(call(Function::Datatype)), strings.into());
    Expr::Or(vec![Expr::Not(Box::new(call(Function::IsLiteral))), is_string])
}

fn with_key(side: Plan, var: Var, key: Var) -> Plan {
    let is_own_key = equals_only_itself(var);
    let shared_key = Expr::Inline(Inline::Integer(0).id().expect("zero is inline"));
    let formula = Formula::of(Expr::If(Box::new([is_own_key, Expr::Column(var), shared_key])));
    let mut keyed = Plan::new(Kind::Extend { input: Box::new(side), var: key, formula });
    // Unlike other expressions, this one cannot fail.
    keyed.certain.insert(key);
    keyed
}
