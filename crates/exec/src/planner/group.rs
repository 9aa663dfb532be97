//! Solves a group: takes the planner's steps, and asks it again when the rows are not what it expected.

use hexad_model::{Result, Side};
use hexad_plan::order::{self, Action, Atom, Site, Step};
use hexad_plan::{Group, Kind, Plan, Slot, Triple, Var, VarSet};
use hexad_sparql::Expr;

use super::filters::{Moment, only_keeps_apart};
use super::fragment::FILTER_CAP_FACTOR;
use super::progress::{Part, Progress};
use super::pushdown::{Pushdown, Reach};
use super::range::Seeks;
use super::search::Searches;
use super::statistics::defer_graphs_that_are_named;
use super::triple::side_of;
use super::{Fragment, Location, Planner, RequiredProperties};
use crate::dispatch::{Branch, Start};
use crate::physical::Op;

/// Before a pattern that multiplies rows by more than this, equal rows are merged.
pub(super) const EXPANSION_MIN: f64 = 2.0;
/// The plan is made again when a count is out by this factor, unless it is small either way.
const SURPRISE_FACTOR: f64 = 3.0;
const SURPRISE_ROWS_MIN: f64 = 100.0;
/// Trying an `OPTIONAL` for this many rows costs about as much as a stage.
const WASTED_ROWS_MAX: f64 = 500.0;
/// A test that keeps more than this share of the rows saves little shipping.
const EARLY_SELECTIVITY_MAX: f64 = 0.5;

/// When a member of a group is joined.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Turn {
    First,
    /// When the planner sees fit, and perhaps apart from the rest.
    Any,
    Last,
    /// It calls an endpoint that any other member may name.
    AfterAll,
}

/// `outer` are the variables of the row that an `EXISTS` is testing.
fn turn_of(member: &Plan, outer: &VarSet) -> Turn {
    match &member.kind {
        _ if !member.open_endpoints().is_subset(outer) => Turn::AfterAll,
        Kind::Service(service) if service.leads => Turn::First,
        Kind::Service(_) => Turn::Last,
        _ if outer.is_empty() => Turn::Any,
        // A member that mentions one must see the row, for some part of it may read what only another part binds.
        // If it binds one, or a path leaves from one, it is the place to start.
        _ if member.certain.union(&member.zero_step_ends()).overlaps(outer) => Turn::First,
        _ if member.mentions.overlaps(outer) => Turn::Last,
        _ => Turn::Any,
    }
}

/// Orders members that call a `SERVICE ?endpoint`, so that each comes after any that finds its endpoint. Otherwise
/// they stay as they were written.
fn in_order_of_endpoints(members: Vec<&Plan>) -> Vec<&Plan> {
    let mut waiting: Vec<_> = members.into_iter().map(|member| (member, member.open_endpoints())).collect();
    let mut ordered = Vec::new();
    while !waiting.is_empty() {
        let still_to_find = waiting
            .iter()
            .fold(VarSet::default(), |vars, (member, needed)| vars.union(&member.vars.difference(needed)));
        let next = waiting.iter().position(|(_, needed)| !needed.overlaps(&still_to_find)).unwrap_or(0);
        ordered.push(waiting.remove(next).0);
    }
    ordered
}

impl Planner<'_> {
    /// The group's triples, and then `members`. A top-k acts as a filter on the variable that it is `ranked_by`.
    pub(super) async fn atoms(
        &self,
        group: &Group,
        members: &[&Plan],
        ranked_by: Option<Var>,
        has_input: bool,
    ) -> Result<Vec<Atom>> {
        let selective = || group.filters.iter().filter(|filter| !only_keeps_apart(filter));
        let filtered = selective().flat_map(Expr::columns).chain(ranked_by).collect();
        let statistics = self.statistics().of_group(group, has_input);
        let mut atoms = statistics.triple_atoms(&group.triples, &filtered).await?;
        for member in members {
            atoms.push(statistics.member_atom(member, &filtered).await?);
        }
        defer_graphs_that_are_named(&mut atoms, members);
        let texts: VarSet =
            selective().filter(|filter| filter.reads_text()).flat_map(Expr::columns).collect();
        for atom in &mut atoms {
            atom.columns.iter_mut().for_each(|column| column.is_text_read = texts.contains(column.var));
            let error = 1.0 / self.tuned(1.0);
            atom.rows *= error;
            for column in &mut atom.columns {
                (column.distinct, column.domain) =
                    (column.distinct * error.max(1.0), column.domain * error.max(1.0));
            }
        }
        Ok(atoms)
    }

    /// The join of `input` with the group. It may apply some of the operators in `pushdown`, and takes those out.
    pub(super) async fn group(
        &mut self,
        mut input: Fragment,
        group: &Group,
        pushdown: &mut Pushdown<'_>,
    ) -> Result<Fragment> {
        let required = &pushdown.required();
        let turns: Vec<_> =
            group.members.iter().map(|member| (turn_of(member, &required.outer), member)).collect();
        let at = |wanted| {
            turns.iter().filter(|(turn, _)| *turn == wanted).map(|(_, member)| *member).collect::<Vec<_>>()
        };
        let (first, members) = (at(Turn::First), at(Turn::Any));
        let correlated = [at(Turn::Last), in_order_of_endpoints(at(Turn::AfterAll))].concat();
        if !first.is_empty() {
            let mut needed = required.clone();
            needed.vars.extend(group.triples.iter().flat_map(Triple::vars));
            needed.vars.extend(group.members.iter().flat_map(|member| member.mentions.iter()));
            needed.vars.extend(group.filters.iter().flat_map(Expr::columns));
            for member in first {
                input = self.join(input, member, &needed).await?;
            }
        }
        if input.is_empty() {
            return Ok(input);
        }
        let filters = group.filters_by_id(|iri| {
            let id = self.constants[*self.program.constant_numbers.get(iri)?];
            (!self.dispatcher.is_placeholder(id)).then_some(id)
        });
        let filters = Vec::from_iter(filters.into_iter().map(|it| it.in_format(self.layout.format)));
        let filters: Vec<(&Expr, VarSet)> =
            filters.iter().map(|expr| (expr, expr.columns().into_iter().collect())).collect();
        let mut later = VarSet::default();
        if !correlated.is_empty() {
            later.extend(correlated.iter().flat_map(|member| member.mentions.iter()));
            later.extend(filters.iter().flat_map(|(_, read)| read.iter()));
        }

        let mut atoms = self.atoms(group, &members, required.ranked_by, !input.vars.is_empty()).await?;
        if self.must_guess() && atoms.len() > 1 {
            Box::pin(self.count_readable(&group.triples, &mut atoms)).await?;
        }
        let seeks = if input.is_unit() && !group.filters.is_empty() {
            Box::pin(self.count_ranges(group, &mut atoms)).await?
        } else {
            Seeks::default()
        };
        let searches = if input.is_unit() && group.filters.iter().any(Expr::reads_text) {
            Box::pin(self.estimate_searches(group, &mut atoms)).await?
        } else {
            Searches::default()
        };
        let parts =
            group.triples.iter().map(Part::Triple).chain(members.into_iter().map(Part::Member)).collect();
        let mut progress = Progress::new(parts, atoms, filters, seeks, searches);
        if !input.is_unit() || progress.parts.is_empty() {
            Box::pin(self.weigh_listed_hubs(&mut progress, &input)).await?;
            progress.atoms.push(Atom::given(input.rows, &input.vars.to_vec()));
            progress.parts.push(Part::Gone);
            progress.put(progress.parts.len() - 1, input, progress.parts.len() - 1);
        }
        if let Some(cycles) = self.choose_cycles(&group.triples, &progress.atoms, required.cap).await? {
            let patterns: Vec<usize> = cycles.patterns().collect();
            patterns.iter().for_each(|&part| drop(progress.take(part)));
            let after = progress.required(&required.and(&later));
            match Box::pin(self.join_cycles(&cycles, &group.triples, &progress.filters, &after)).await? {
                Some(fragment) => progress.put_for_all(&patterns, fragment),
                None => patterns
                    .iter()
                    .for_each(|&part| progress.parts[part] = Part::Triple(&group.triples[part])),
            }
            progress.forget_what_is_gone();
        }
        progress.defer_if_large();
        while progress.refill() {
            let steps = order::steps(&progress.atoms, self.dispatcher.spread());
            for (position, &step) in steps.iter().enumerate() {
                if !self.filter_before(group, &mut progress, &steps[position..], pushdown, &later).await? {
                    break;
                }
                // Under a `LIMIT`, each task must give enough rows to outlast the steps and filters that follow.
                let thinning = step.rows_before / steps[steps.len() - 1].rows.max(f64::MIN_POSITIVE)
                    * FILTER_CAP_FACTOR.powi(progress.filters.len().min(2) as i32);
                let required = pushdown.required().and(&later).with_cap_times(thinning);
                let is_as_planned = self.take_step(&mut progress, step, &required).await?;
                if matches!(&progress.parts[step.fragment], Part::Fragment(fragment) if fragment.is_empty()) {
                    return Ok(Fragment::empty());
                }
                if !is_as_planned {
                    break;
                }
            }
            progress.forget_what_is_gone();
        }

        let mut fragment = progress.take_fragment(0);
        if !progress.filters.is_empty() {
            if self.is_filtered_text_far(&fragment, 1.0) {
                // The rows may be about to leave, and should not have to come back.
                let (kept, reach) = (
                    later.union(&progress.filtered),
                    Reach {
                        optionals: fragment.rows < self.tuned(WASTED_ROWS_MAX) * self.shards() as f64,
                        exchanges: false,
                    },
                );
                fragment = Box::pin(self.apply_in_place(fragment, pushdown, &kept, reach)).await?;
            }
            let required = pushdown.required().and(&later);
            fragment = Box::pin(self.filter_on_text(group, &mut progress, fragment, &required, Moment::Last))
                .await?;
        }
        let required = pushdown.required();
        for (position, member) in correlated.iter().enumerate() {
            // Without its own variables, since a `SERVICE` minds blank nodes only in those that are needed.
            let rest = correlated[position + 1..].iter();
            let after = rest.fold(required.and(&progress.filtered), |after, next| after.and(&next.mentions));
            fragment = self.join(fragment, member, &after).await?;
        }
        Ok(progress
            .filters
            .into_iter()
            .fold(fragment, |fragment, (filter, _)| fragment.then(Op::Filter(filter.clone()))))
    }

    /// If the fragment's rows are still at the coordinator, as a list or a small hierarchy is, corrects the estimates of
    /// the triples that have a hub among those rows as their object. Returns whether there was one.
    async fn weigh_listed_hubs(&self, progress: &mut Progress<'_>, fragment: &Fragment) -> Result<bool> {
        let [Branch { start: Start::Unplaced(rows), .. }] = &fragment.branches[..] else { return Ok(false) };
        let mut has_hubs = false;
        // With one part left there is nothing to choose.
        let has_choice = progress.parts.iter().filter(|part| !matches!(part, Part::Gone)).count() > 1;
        for (part, atom) in progress.parts.iter().zip(&mut progress.atoms).filter(|_| has_choice) {
            if let Part::Triple(triple) = part
                && let Some(objects) = triple.object.var().and_then(|var| rows.get(var))
            {
                has_hubs |= self.statistics().weigh_hubs(triple, atom, objects).await?;
            }
        }
        Ok(has_hubs)
    }

    /// Applies the costly filters and the waiting operators that are better applied before the first of `steps` than
    /// after it. The rows keep the variables in `later`. Returns false if the steps should be thought over.
    async fn filter_before(
        &mut self,
        group: &Group,
        progress: &mut Progress<'_>,
        steps: &[Step],
        pushdown: &mut Pushdown<'_>,
        later: &VarSet,
    ) -> Result<bool> {
        let step = steps[0];
        if step.action == Action::Start {
            return Ok(true);
        }
        let mut fragment = progress.take_fragment(step.fragment);
        let kept = progress.required(&RequiredProperties::set_of(later.clone())).vars;
        let is_leaving = self.shards() > 1 && (step.site != fragment.site() || step.site == Site::Scattered);
        let (is_growing, last_rows) = (step.rows > step.rows_before, steps[steps.len() - 1].rows);
        // An `OPTIONAL` removes no row, so it goes early only to save a stage, and not for many rows that will go.
        let optionals = is_leaving && step.rows_before - last_rows < self.tuned(WASTED_ROWS_MAX);
        let reach = Reach { optionals, exchanges: step.rows_before <= self.tuned(2.0 * last_rows) };
        if (is_leaving || is_growing) && !pushdown.is_empty() {
            fragment = Box::pin(self.apply_in_place(fragment, pushdown, &kept, reach)).await?;
        }
        // Rows that go to their text first do what is cheap here, so that they need not come back for it.
        if !progress.filters.is_empty()
            && (is_leaving
                || step.rows > EXPANSION_MIN * step.rows_before
                || !self.is_filtered_text_far(&fragment, 1.0))
            && !self.thins_out_soon(progress, steps)
        {
            let required = pushdown.required().and(&kept);
            fragment = Box::pin(self.filter_on_text(
                group,
                progress,
                fragment,
                &required,
                if is_leaving { Moment::Leaving } else { Moment::Staying },
            ))
            .await?;
        }

        // If the step will take the rows to a key's shard and multiply them there, they are filtered in between.
        let key = match (step.action, step.site) {
            (Action::Extend { atom }, _) if let Part::Member(member) = progress.parts[atom] => {
                member.mentions.intersection(&fragment.certain).iter().next()
            }
            (Action::Extend { .. }, Site::Home(var)) => {
                Some(var).filter(|&var| fragment.certain.contains(var))
            }
            _ => None,
        };
        if let Some(key) = key.filter(|&key| is_leaving && is_growing && pushdown.filters_by(key)) {
            let required = RequiredProperties { cap: None, ..pushdown.required().and(&kept) };
            fragment = self.move_home(fragment, key, true, &required).await?;
            if is_surprise(step.rows_before, fragment.rows) {
                progress.put(step.fragment, fragment, step.fragment);
                return Ok(false);
            }
            let reach = Reach { optionals: false, ..reach };
            fragment = Box::pin(self.apply_in_place(fragment, pushdown, &kept, reach)).await?;
        }
        progress.parts[step.fragment] = Part::Fragment(fragment);
        Ok(true)
    }

    /// Returns false if the steps that were to follow should be thought over.
    async fn take_step(
        &mut self,
        progress: &mut Progress<'_>,
        step: Step,
        required: &RequiredProperties,
    ) -> Result<bool> {
        self.resources.checkpoint().await?;
        let (mut fragment, part) = match step.action {
            Action::Start => (Fragment::unit(), step.fragment),
            Action::Extend { atom } => (progress.take_fragment(step.fragment), atom),
            Action::Join { other } => {
                let (a, b) = (progress.take_fragment(step.fragment), progress.take_fragment(other));
                let joined = self.join_fragments(a, b, &progress.required(required)).await?;
                progress.put(step.fragment, Fragment { rows: step.rows, ..joined }, other);
                return Ok(true);
            }
        };
        let before = progress.required(required);
        fragment = self.cut_if_long(fragment, &before).await?;
        let triple = match progress.take(part) {
            Part::Triple(triple) => triple,
            Part::Member(member) => {
                let rows = step.rows * fragment.rows / step.rows_before.max(f64::MIN_POSITIVE);
                let mut fragment = self.join(fragment, member, &progress.required(required)).await?;
                // A union of stars was not planned, so the only estimate of it is the step's.
                if matches!(
                    fragment.branches.first().and_then(|branch| branch.ops.last()),
                    Some(Op::Union(_))
                ) {
                    fragment.rows = rows;
                }
                let has_hubs = Box::pin(self.weigh_listed_hubs(progress, &fragment)).await?;
                let is_as_planned = !has_hubs && !is_surprise(step.rows, fragment.rows);
                progress.put(step.fragment, fragment, part);
                return Ok(is_as_planned);
            }
            _ => unreachable!("a step names an atom that is still to be joined"),
        };
        if fragment.is_unit()
            && !progress.searches.is_empty()
            && let Some(literals) = Box::pin(self.candidates(&progress.searches, triple)).await?
        {
            let found =
                self.match_triple(literals, triple, Side::Object, &progress.required(required)).await?;
            let found = progress.apply_filters(Fragment { rows: step.rows, ..found }, |_, _| true);
            progress.put(step.fragment, found, part);
            return Ok(true);
        }
        let closing = self.closing_patterns(&fragment, triple, step.rows, progress.triples());
        if !closing.is_empty() {
            let (mut joined, mut triples) = (vec![step.fragment, part], vec![triple]);
            for (position, other) in closing {
                progress.take(position);
                joined.push(position);
                triples.push(other);
            }
            let closed = Box::pin(self.close_cycle(fragment, &triples, &progress.required(required))).await?;
            progress.put_for_all(&joined, closed);
            return Ok(false);
        }
        let (after, fan_out) =
            (progress.required(required), step.rows / step.rows_before.max(f64::MIN_POSITIVE));
        if triple.vars().any(|var| fragment.vars.contains(var) && !fragment.certain.contains(var)) {
            let fragment =
                Fragment { rows: step.rows, ..self.match_triple(fragment, triple, step.side, &after).await? };
            progress.put(step.fragment, fragment, part);
            return Ok(true);
        }

        // Rows that must go to the subject's shard anyway gain from an earlier test only if it removes many.
        let goes_there =
            progress.triples().any(|(_, other)| other.vars().any(|var| Some(var) == triple.subject.var()));
        if (fan_out < EARLY_SELECTIVITY_MAX || !goes_there)
            && let Some(test) = self.test_here(&fragment, triple, progress.atoms[part].rows, &after)
        {
            let rows = fragment.rows * fan_out;
            progress.put(step.fragment, fragment.tested(test, rows, &after), part);
            return Ok(true);
        }

        if goes_there && fragment.location == Location::Unplaced && !fragment.is_unit() {
            let rows = fragment.rows * fan_out;
            match Box::pin(self.match_listed_hubs(fragment, triple, &after)).await? {
                Ok(found) => {
                    progress.put(step.fragment, Fragment { rows, ..found }, part);
                    return Ok(true);
                }
                Err(rows) => fragment = rows,
            }
        }

        // A scan for objects alone reads them in order. It also reads them on the shards that have their text, which
        // is what a filter on that text needs.
        let is_new = |slot: Slot| slot.var().is_some_and(|var| !fragment.vars.contains(var));
        let is_read = |slot: Slot| slot.var().is_some_and(|var| after.vars.contains(var));
        let reads_object_text = |(filter, read): &(&Expr, VarSet)| {
            filter.reads_text() && triple.object.var().is_some_and(|var| *read == VarSet::of(var))
        };
        let lists_objects = is_new(triple.subject)
            && is_new(triple.object)
            && (!is_read(triple.subject)
                || required.sorted_by_object
                || progress.filters.iter().any(reads_object_text))
            && is_read(triple.object);
        let objects = progress.seeks.objects_of(triple).filter(|_| fragment.is_unit());
        // But a small graph is found only through its subjects.
        let by_objects = (lists_objects || objects.is_some()) && !self.is_small_graph(triple.graph).await?;
        let objects = objects.filter(|_| by_objects);
        let side = if by_objects { Side::Object } else { side_of(triple, step.side, &fragment.certain) };
        let was_at = fragment.site();
        let is_object_later =
            |part: &Part<'_>| matches!(part, Part::Triple(other) if other.object == triple.subject);
        fragment = self
            .approach(fragment, triple, side, progress.parts.iter().any(is_object_later), &before)
            .await?;
        // If the rows have moved they have been counted. They can take another way unless they were also copied.
        let is_single = matches!(fragment.site(), Site::Home(var) if [triple.subject, triple.object].contains(&Slot::Var(var)));
        if is_single && fragment.site() != was_at && is_surprise(step.rows_before, fragment.rows) {
            progress.parts[part] = Part::Triple(triple);
            progress.put(step.fragment, fragment, step.fragment);
            return Ok(false);
        }
        let rows = fragment.rows * fan_out;
        // Text is fetched a batch at a time, so equal rows in different batches would each pay for it.
        if required.cap.is_none() && progress.atoms[part].columns.iter().any(|column| column.is_text_read) {
            fragment = fragment.merge_if_repeated(required.counted);
        }
        // Rows that are nothing but the pattern's keys are merged by the join itself.
        if fan_out > EXPANSION_MIN && !fragment.vars.is_subset(&triple.vars().collect()) {
            fragment = fragment.combine(required.counted);
        }
        let mut fragment =
            Fragment { rows, ..self.match_here(fragment, triple, side, objects, &after).await? };
        for column in progress.atoms[part].columns.iter().filter(|column| after.vars.contains(column.var)) {
            fragment.limit_values(column.var, column.distinct);
        }
        progress.put(step.fragment, fragment, part);
        Ok(true)
    }
}

fn is_surprise(expected: f64, found: f64) -> bool {
    let (less, more) = (expected.min(found), expected.max(found));
    more > SURPRISE_ROWS_MIN && more > less * SURPRISE_FACTOR
}
