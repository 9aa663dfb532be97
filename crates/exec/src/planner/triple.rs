//! Joins a fragment with one triple pattern: moves the rows to the index entries, and picks the ordering.

use std::ops::Range;

use futures::future::BoxFuture;
use hexad_model::{HubState, Id, Order, Result, Side};
use hexad_plan::{Graph, Slot, Triple, VarSet};

use super::{Fragment, Location, Planner, RequiredProperties};
use crate::physical::{Graphs, Match, Op, Place};

impl Planner<'_> {
    pub(super) fn is_hub(&self, id: Id) -> bool {
        self.hub_state(id) != HubState::Plain
    }

    pub(super) fn hub_state(&self, id: Id) -> HubState {
        self.layout.hubs.state(id, self.layout.commit)
    }

    /// `required` is what is needed afterwards. `side` is followed if that end of the pattern is known.
    pub(super) fn match_triple<'s>(
        &'s mut self,
        fragment: Fragment,
        triple: &'s Triple,
        side: Side,
        required: &'s RequiredProperties,
    ) -> BoxFuture<'s, Result<Fragment>> {
        Box::pin(async move {
            let before = required.and(&triple.vars().collect());
            if let Some(var) =
                triple.vars().find(|&var| fragment.vars.contains(var) && !fragment.certain.contains(var))
            {
                let [bound, unbound] = self.split_by_bound(fragment, var, &before).await?;
                let bound = self.match_triple(bound, triple, side, required).await?;
                let unbound = self.match_triple(unbound, triple, side, required).await?;
                return self.reunite([bound, unbound], required).await;
            }
            let side = side_of(triple, side, &fragment.certain);
            let fragment = self.approach(fragment, triple, side, false, &before).await?;
            self.match_here(fragment, triple, side, None, required).await
        })
    }

    /// Moves the rows to the entries of one side. They may then be on several shards each, until matched.
    pub(super) async fn approach(
        &mut self,
        fragment: Fragment,
        triple: &Triple,
        side: Side,
        count_hubs: bool,
        required: &RequiredProperties,
    ) -> Result<Fragment> {
        let end = if side == Side::Subject { triple.subject } else { triple.object };
        match (self.place_of(end, &fragment.certain), side) {
            (Place::Const(id), Side::Object) if self.is_hub(id) => {
                self.move_everywhere(fragment, required).await
            }
            (Place::Const(id), _) => self.move_to_shard(fragment, self.layout.home(id), required).await,
            (Place::Bound(var), Side::Subject) => self.move_home(fragment, var, count_hubs, required).await,
            (Place::Bound(var), Side::Object) => self.move_to_objects(fragment, var, required).await,
            (Place::Free(_), _) => self.move_everywhere(fragment, required).await,
        }
    }

    /// The rows have approached the pattern. `objects` confines a scan of the object side to some ranges.
    pub(super) async fn match_here(
        &mut self,
        fragment: Fragment,
        triple: &Triple,
        side: Side,
        objects: Option<Vec<Range<Id>>>,
        required: &RequiredProperties,
    ) -> Result<Fragment> {
        if fragment.is_empty() {
            return Ok(fragment);
        }
        let mut pattern = Match { within: objects, ..self.pattern(triple, side, &fragment.certain) };
        // A scan of everything for its predicates reads them in order.
        if let (Order::Spo, [subject @ Place::Free(var), predicate, object]) = (pattern.order, pattern.places)
            && !required.vars.contains(var)
        {
            (pattern.order, pattern.places) = (Order::Pso, [predicate, subject, object]);
        }
        let is_spreading = |(id, _)| self.hub_state(id) == HubState::Spreading;
        if !(pattern.merged && side == Side::Object && self.layout.hubs.iter().any(is_spreading)) {
            return Ok(self.apply(fragment, triple, pattern, required));
        }
        // While a hub spreads, one triple's entries for two graphs may be on two shards, and would count twice.
        // They are together on the subject's shard, so only the one from the first graph passes there.
        let graph = self.fresh_var();
        let between = required.and(&triple.vars().chain([graph]).collect());
        pattern.graph = Some(Place::Free(graph));
        let fragment = self.apply(fragment, triple, pattern, &between);
        let fragment = self.approach(fragment, triple, Side::Subject, false, &between).await?;
        let pattern = Match {
            graph: Some(Place::Bound(graph)),
            ..self.pattern(triple, Side::Subject, &fragment.certain)
        };
        Ok(self.apply(fragment, triple, pattern, required))
    }

    fn apply(
        &self,
        fragment: Fragment,
        triple: &Triple,
        pattern: Match,
        required: &RequiredProperties,
    ) -> Fragment {
        let free: VarSet = pattern.free().map(|(_, var)| var).collect();
        let found_with_subject = pattern.order.side() == Side::Subject
            || matches!(triple.object, Slot::Const(object) if self.hub_state(self.constants[object]) == HubState::Spread);
        let mut fragment = fragment.binds(&free, &free);
        if let Some(var) = triple.subject.var().filter(|&var| found_with_subject && free.contains(var)) {
            fragment.location = Location::Home { var, hub_free: false };
        }
        let dropped = fragment.vars.difference(&required.vars).to_vec();
        // Dropping only what this pattern binds is done by counting, and repeats no row.
        let repeats =
            fragment.may_repeat || !(fragment.vars.difference(&required.vars) == free || dropped.is_empty());
        let fragment = fragment
            .then(Op::Match(Match { dropped, counted: required.counted, ..pattern }))
            .narrowed(&required.vars);
        Fragment { may_repeat: repeats, ..fragment }
    }

    fn place_of(&self, slot: Slot, bound: &VarSet) -> Place {
        match slot {
            Slot::Const(constant) => Place::Const(self.constants[constant]),
            Slot::Var(var) if bound.contains(var) => Place::Bound(var),
            Slot::Var(var) => Place::Free(var),
        }
    }

    /// Whatever is known of a pattern, one of the side's three orderings has it as a prefix.
    pub(super) fn pattern(&self, triple: &Triple, side: Side, bound: &VarSet) -> Match {
        let places = [triple.subject, triple.predicate, triple.object].map(|slot| self.place_of(slot, bound));
        // A hub's own entries are beside their subjects', and lie far closer together.
        let is_spread =
            matches!(places[2], Place::Const(object) if self.hub_state(object) == HubState::Spread);
        let side = if is_spread && !matches!(places[1], Place::Free(_)) { Side::Object } else { side };
        let order = match (side, places.map(|place| !matches!(place, Place::Free(_)))) {
            (Side::Subject, [_, true, _]) => Order::Pso,
            (Side::Subject, [_, false, true]) => Order::Sop,
            (Side::Subject, _) => Order::Spo,
            (Side::Object, [_, true, _]) => Order::Pos,
            (Side::Object, [true, false, _]) => Order::Osp,
            (Side::Object, _) => Order::Ops,
        };
        let graphs = self.graphs_of(triple.graph);
        let graph = match triple.graph {
            Graph::Named(slot @ Slot::Var(_)) => Some(self.place_of(slot, bound)),
            _ => None,
        };
        let merged = graph.is_none() && !matches!(graphs, Graphs::Only(_));
        // A subject has few triples, and so has an object that is not a hub.
        let is_open = |place: Place| matches!(place, Place::Free(_));
        let may_be_long = is_open(places[0])
            && !matches!(places[1], Place::Bound(_))
            && (is_open(places[2]) || matches!(places[2], Place::Const(object) if self.is_hub(object)));
        let places = order.positions().map(|position| places[position]);
        Match {
            order,
            places,
            graphs,
            merged,
            graph,
            dropped: Vec::new(),
            counted: true,
            within: None,
            may_be_long,
        }
    }
}

pub(super) fn side_of(triple: &Triple, preferred: Side, bound: &VarSet) -> Side {
    let is_known = |slot: Slot| slot.var().is_none_or(|var| bound.contains(var));
    match (is_known(triple.subject), is_known(triple.object)) {
        (true, true) => preferred,
        (false, true) => Side::Object,
        (_, false) => Side::Subject,
    }
}
