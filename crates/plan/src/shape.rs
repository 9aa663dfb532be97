//! A fingerprint of a query that leaves out the things that it asks about.
//!
//! Applications send one query text again and again, with another gene or another name in it. Such queries have
//! the same shape, and tend to cost about the same, which lets the scheduler place one before it has run.

use std::hash::{Hash, Hasher};

use rustc_hash::FxHasher;

use crate::{Kind, Plan, Program, Slot};

impl Program {
    /// A hash of the operators, the variables and the predicates, but not of constant subjects and objects.
    pub fn shape(&self) -> u64 {
        let mut hasher = FxHasher::default();
        (
            &self.select.columns,
            self.select.distinct,
            self.select.limit,
            self.select.order.len(),
            self.select.takes_any_rows(),
        )
            .hash(&mut hasher);
        let mut unvisited: Vec<&Plan> = vec![&self.select.input];
        while let Some(plan) = unvisited.pop() {
            std::mem::discriminant(&plan.kind).hash(&mut hasher);
            match &plan.kind {
                Kind::Group(group) => {
                    for triple in &group.triples {
                        [triple.subject, triple.predicate, triple.object].map(Slot::var).hash(&mut hasher);
                        if let Slot::Const(predicate) = triple.predicate {
                            self.constants[predicate].hash(&mut hasher);
                        }
                    }
                    group.filters.len().hash(&mut hasher);
                    unvisited.extend(&group.members);
                }
                // Only the order of magnitude of a list of values bears on the cost.
                Kind::Values { rows, .. } => rows.len().checked_ilog2().hash(&mut hasher),
                Kind::Closure(closure) => {
                    [closure.subject, closure.object].map(Slot::var).hash(&mut hasher);
                    unvisited.extend(closure.parts());
                }
                Kind::Service(_) => {}
                Kind::Union(branches) => unvisited.extend(branches),
                Kind::Optional { left, right, .. } | Kind::Minus { left, right } => {
                    unvisited.extend([&**left, right])
                }
                Kind::Select(select) => unvisited.push(&select.input),
                Kind::Filter { input, .. }
                | Kind::Extend { input, .. }
                | Kind::Aggregate { input, .. }
                | Kind::EachGraph { inner: input, .. }
                | Kind::Construct { input, .. } => unvisited.push(input),
            }
        }
        hasher.finish()
    }
}
