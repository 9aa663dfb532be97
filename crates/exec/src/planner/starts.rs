//! The places where a group could start: its constants that are on one shard, and the values that it lists.
//!
//! The count of a constant's triples takes a round trip, and is worth that only if the group has several such places. Those
//! counts then [come with the constants' ids](crate::engine), so that the planner finds them in its cache.

use hexad_model::{Id, Order};
use hexad_plan::{Group, Kind, Program, Slot, Triple};
use smallvec::SmallVec;

use super::statistics::Range;

/// The triples of a pattern that has a constant subject or object.
#[derive(Clone, Copy)]
pub(crate) struct Start {
    pub range: Range,
    /// The constant whose shard has them all. `None` if that is a hub.
    pub constant: Option<Id>,
}

/// What is known of a query's constants.
#[derive(Clone, Copy)]
pub(crate) struct Constants<'a> {
    pub ids: &'a [Id],
    pub is_hub: &'a (dyn Fn(Id) -> bool + Sync),
}

impl Constants<'_> {
    pub(super) fn id(self, slot: Slot) -> Id {
        if let Slot::Const(constant) = slot { self.ids[constant] } else { Id::UNBOUND }
    }

    pub(super) fn start(self, triple: &Triple) -> Option<Start> {
        let ([s, p, o], none) =
            ([triple.subject, triple.predicate, triple.object].map(|it| self.id(it)), Id::UNBOUND);
        let object = || Some(o).filter(|&id| !(self.is_hub)(id));
        let (range, constant) = match (s.is_bound(), p.is_bound(), o.is_bound()) {
            (true, true, _) => ((Order::Pso, [p, s, o]), Some(s)),
            (true, false, _) => ((Order::Sop, [s, o, none]), Some(s)),
            (false, true, true) => ((Order::Pos, [p, o, none]), object()),
            (false, false, true) => ((Order::Ops, [o, none, none]), object()),
            (false, _, false) => return None,
        };
        Some(Start { range, constant })
    }

    /// The ranges by which the planner chooses among the starts of `group`, each with its constant. `None` if it has no choice.
    pub(super) fn rival_starts(self, group: &Group) -> Option<SmallVec<[(Range, Id); 4]>> {
        let (mut starts, mut has_other) = (SmallVec::<[(Range, Id); 4]>::new(), false);
        let mut add = |group: &Group| {
            let found = group.triples.iter().filter_map(|triple| self.start(triple));
            starts.extend(found.filter_map(|start| Some((start.range, start.constant?))));
        };
        add(group);
        let mut unvisited = Vec::from_iter(&group.members);
        while let Some(plan) = unvisited.pop() {
            match &plan.lowest().kind {
                Kind::Group(group) => {
                    add(group);
                    unvisited.extend(&group.members);
                }
                Kind::Union(arms) => unvisited.extend(arms),
                Kind::Closure(closure) => {
                    has_other |= closure.subject.var().and(closure.object.var()).is_none()
                }
                _ => has_other = true,
            }
        }
        let has_choice = has_other || starts.iter().any(|(_, constant)| *constant != starts[0].1);
        // A triple of constants is there or is not, which no plan depends on.
        starts.retain(|((_, prefix), _)| !prefix[2].is_bound());
        has_choice.then_some(starts)
    }

    /// The ranges that the planner will count before the first stage of `program`, each with its constant.
    pub fn counted_first(self, program: &Program) -> SmallVec<[(Range, Id); 4]> {
        let Kind::Group(group) = &program.select.input.lowest().kind else { return SmallVec::new() };
        self.rival_starts(group).unwrap_or_default()
    }
}
