//! Constants that only say where a query starts, so that only the shard that owns them needs their ids.

use crate::{Formula, Graph, Kind, Plan, Program, Select, Slot};

impl Plan {
    /// The part that is evaluated first, and whose rows the operators above it take.
    pub fn lowest(&self) -> &Self {
        let mut lowest = self;
        while let Some(input) =
            if let Kind::Aggregate { input, .. } = &lowest.kind { Some(&**input) } else { lowest.row_input() }
        {
            lowest = input;
        }
        lowest
    }
}

impl Program {
    /// Whether the query's first triple patterns have the constant as a subject or an object, and it occurs in no other
    /// way anywhere. It then never becomes a value in a row.
    pub fn is_anchor(&self, constant: usize) -> bool {
        let slot = Slot::Const(constant);
        let lowest = self.select.input.lowest();
        let starts_there = |plan: &Plan| matches!(&plan.kind, Kind::Group(group) if group.triples.iter().any(|it| it.subject == slot || it.object == slot));
        let is_listed = [&self.dataset.default, &self.dataset.named]
            .into_iter()
            .flatten()
            .any(|graphs| graphs.contains(&constant));
        (starts_there(lowest) || matches!(&lowest.kind, Kind::Union(arms) if arms.iter().all(starts_there)))
            && !is_listed
            && !has_other_use(&self.select, constant, true)
    }

    /// Whether the constant occurs as nothing but a subject, so that it does not matter whether it is a hub.
    pub fn is_only_subject(&self, constant: usize) -> bool {
        !has_other_use(&self.select, constant, false)
    }
}

fn has_other_use(select: &Select, constant: usize, may_be_object: bool) -> bool {
    fn tests(formula: &Formula) -> impl Iterator<Item = &Plan> {
        formula.tests.iter().map(|(_, pattern)| pattern)
    }
    fn parts(select: &Select) -> impl Iterator<Item = &Plan> {
        select.order.iter().flat_map(|key| tests(&key.formula)).chain([&select.input])
    }
    let (slot, mut unvisited) = (Slot::Const(constant), Vec::from_iter(parts(select)));
    while let Some(plan) = unvisited.pop() {
        let mut is_used = false;
        match &plan.kind {
            Kind::Group(group) => {
                is_used = group.triples.iter().any(|it| {
                    it.predicate == slot
                        || it.graph == Graph::Named(slot)
                        || it.object == slot && !may_be_object
                });
                unvisited.extend(&group.members);
            }
            Kind::Values { rows, .. } => is_used = rows.iter().any(|row| row.contains(&Some(constant))),
            Kind::Closure(closure) => {
                is_used =
                    closure.subject == slot || closure.object == slot || closure.graph == Graph::Named(slot);
                unvisited.extend(closure.parts());
            }
            Kind::Service(service) => is_used = service.endpoint == slot,
            Kind::Union(arms) => unvisited.extend(arms),
            Kind::Optional { left, right, condition } => {
                unvisited.extend(condition.iter().flat_map(tests).chain([&**left, right]))
            }
            Kind::Minus { left, right } => unvisited.extend([&**left, right]),
            Kind::Filter { input, formula } | Kind::Extend { input, formula, .. } => {
                unvisited.extend(tests(formula).chain([&**input]))
            }
            Kind::Aggregate { input, .. } => unvisited.push(input),
            Kind::Select(select) => unvisited.extend(parts(select)),
            Kind::EachGraph { name, inner } => {
                is_used = *name == slot;
                unvisited.push(inner);
            }
            Kind::Construct { input, template } => {
                is_used = template.triples.iter().any(|triple| triple.contains(&slot));
                unvisited.push(input);
            }
        }
        if is_used {
            return true;
        }
    }
    false
}
