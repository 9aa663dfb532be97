//! Solves a group: asks the planner for a step, takes it, and tells the planner what really happened.

use hexad_model::Result;
use hexad_plan::order::{Atom, Choice, Fragment, Search, Site, Step};
use hexad_plan::{Group, Plan, Slot, Triple, VarSet};
use hexad_sparql::Expr;

use super::statistics::UNKNOWN_DOMAIN;
use super::triple::side_of;
use super::{Coordinator, Flow, Want};
use crate::operator::Op;

/// A longer pipeline is cut in two, since each operator holds a batch and a stack frame.
const PIPELINE_OPS_MAX: usize = 24;
/// What a filter is expected to let through.
const FILTER_SELECTIVITY: f64 = 0.5;
/// Before a pattern that multiplies rows by more than this, equal rows are merged.
const EXPANSION_MIN: f64 = 2.0;

/// A group, part of the way through. `flows[i]` holds the rows of `search.fragments[i]`.
struct Progress<'a> {
    group: &'a Group,
    members: Vec<&'a Plan>,
    search: Search<'a>,
    flows: Vec<Flow>,
    filters: Vec<(&'a Expr, VarSet)>,
}

impl Progress<'_> {
    /// What must be kept of the fragment that has been taken out of `flows`.
    fn want(&self, want: &Want) -> Want {
        let mut vars = want.vars.clone();
        for &atom in &self.search.remaining {
            match self.group.triples.get(atom) {
                Some(triple) => vars.extend(triple.vars()),
                None => vars.extend(self.members[atom - self.group.triples.len()].mentions.iter()),
            }
        }
        vars.extend(self.filters.iter().flat_map(|(_, read)| read.iter()));
        vars.extend(self.flows.iter().flat_map(|flow| flow.vars.iter()));
        Want { vars, ..want.clone() }
    }

    fn take(&mut self, fragment: usize) -> Flow {
        std::mem::replace(&mut self.flows[fragment], Flow::empty())
    }

    /// Puts a fragment back, after every filter that it can now answer.
    fn put(&mut self, fragment: usize, mut flow: Flow) {
        let certain = flow.certain.clone();
        for (filter, _) in self.filters.extract_if(.., |(_, read)| read.is_subset(&certain)) {
            flow = Flow { rows: flow.rows * FILTER_SELECTIVITY, ..flow }.then(Op::Filter(filter.clone()));
        }
        let known = &mut self.search.fragments[fragment];
        (known.rows, known.site) = (flow.rows, flow.site());
        self.flows[fragment] = flow;
    }
}

impl Coordinator<'_> {
    pub(super) async fn atoms(&self, group: &Group, members: &[&Plan], has_input: bool) -> Result<Vec<Atom>> {
        let filtered = group.filters.iter().flat_map(Expr::columns).collect();
        let mut atoms =
            self.triple_atoms(&group.triples, &filtered, has_input || !members.is_empty()).await?;
        for member in members {
            atoms.push(self.member_atom(member, &filtered).await?);
        }
        for atom in &mut atoms {
            let error = 1.0 / self.tuned(1.0);
            atom.rows *= error;
            for column in &mut atom.columns {
                (column.distinct, column.domain) =
                    (column.distinct * error.max(1.0), column.domain * error.max(1.0));
            }
        }
        Ok(atoms)
    }

    pub(super) async fn group(&mut self, mut input: Flow, group: &Group, want: &Want) -> Result<Flow> {
        // A path that leaves from a constant of the row under test must start there.
        let (anchored, others): (Vec<&Plan>, Vec<&Plan>) = group.members.iter().partition(|member| {
            !want.outer.is_empty() && !member.zero_step_ends().intersection(&want.outer).is_empty()
        });
        for member in anchored {
            let mut needed = want.clone();
            needed.vars.extend(group.triples.iter().flat_map(Triple::vars));
            needed.vars.extend(group.members.iter().flat_map(|member| member.mentions.iter()));
            needed.vars.extend(group.filters.iter().flat_map(Expr::columns));
            input = self.join(input, member, &needed).await?;
        }
        // A member that reads the row under test must see it, so it cannot start a fragment of its own.
        let is_free =
            |member: &&Plan| member.mentions.difference(&member.certain).intersection(&want.outer).is_empty();
        let (members, correlated): (Vec<&Plan>, Vec<&Plan>) = others.into_iter().partition(is_free);
        let filters: Vec<(&Expr, VarSet)> =
            group.filters.iter().map(|expr| (expr, expr.columns().into_iter().collect())).collect();
        let mut later = want.clone();
        if !correlated.is_empty() {
            later.vars.extend(correlated.iter().flat_map(|member| member.mentions.iter()));
            later.vars.extend(filters.iter().flat_map(|(_, read)| read.iter()));
        }

        let atoms = self.atoms(group, &members, !input.is_unit()).await?;
        let mut progress = Progress {
            group,
            members,
            search: Search::new(&atoms, self.shards()),
            flows: Vec::new(),
            filters,
        };
        if !input.is_unit() || atoms.is_empty() {
            let domains = input.vars.iter().map(|var| (var, UNKNOWN_DOMAIN)).collect();
            progress.search.fragments.push(Fragment { rows: input.rows, site: input.site(), domains });
            progress.flows.push(Flow::empty());
            progress.put(0, input);
        }
        while let Some(choice) = progress.search.choose() {
            if progress.flows.iter().any(Flow::is_empty) {
                return Ok(Flow::empty());
            }
            self.take_step(&mut progress, choice, &later).await?;
        }

        let mut flow = progress.take(0);
        for member in correlated {
            flow = self.join(flow, member, &later).await?;
        }
        Ok(progress.filters.into_iter().fold(flow, |flow, (filter, _)| flow.then(Op::Filter(filter.clone()))))
    }

    async fn take_step(&mut self, progress: &mut Progress<'_>, choice: Choice, want: &Want) -> Result<()> {
        let (fragment, atom, mut flow) = match choice.step {
            Step::Join { into, from } => {
                let (a, b) = (progress.take(into), progress.flows.remove(from));
                progress.search.apply(choice);
                let joined = self.join_flows(a, b, &progress.want(want)).await?;
                progress.put(into, Flow { rows: choice.rows, ..joined });
                return Ok(());
            }
            Step::Extend { fragment, atom } => (fragment, atom, progress.take(fragment)),
            Step::Start { atom } => (progress.flows.len(), atom, Flow::unit()),
        };
        let before = progress.want(want);
        if flow.branches.iter().any(|branch| branch.ops.len() > PIPELINE_OPS_MAX) {
            flow = self.share(flow, &before).await?;
        }
        let triple = progress.group.triples.get(atom);
        let direct = triple
            .filter(|triple| triple.vars().all(|var| flow.certain.contains(var) || !flow.vars.contains(var)));
        let (side, estimate) =
            (direct.map_or(choice.side, |triple| side_of(triple, choice.side, &flow.certain)), flow.rows);
        if let Some(triple) = direct {
            let was_at = flow.site();
            let is_object_later = |&atom: &usize| {
                progress.group.triples.get(atom).is_some_and(|other| other.object == triple.subject)
            };
            flow = self
                .approach(flow, triple, side, progress.search.remaining.iter().any(is_object_later), &before)
                .await?;
            // The rows have moved, and are now counted. If the count is a surprise, so may the best step be.
            let is_single = matches!(flow.site(), Site::Home(var) if [triple.subject, triple.object].contains(&Slot::Var(var)));
            if is_single && flow.site() != was_at && !(estimate / 2.0..=estimate * 2.0).contains(&flow.rows) {
                progress.put(fragment, flow);
                return Ok(());
            }
        }

        progress.search.apply(choice);
        progress.flows.resize_with(progress.search.fragments.len(), Flow::empty);
        let (after, fan_out) = (progress.want(want), choice.rows / estimate.max(f64::MIN_POSITIVE));
        let rows = flow.rows * fan_out;
        let flow = match (direct, triple) {
            (Some(triple), _) => {
                let flow = if fan_out > EXPANSION_MIN { flow.combine(want.counted) } else { flow };
                Flow { rows, ..self.match_here(flow, triple, side, &after).await? }
            }
            (None, Some(triple)) => Flow { rows, ..self.match_triple(flow, triple, side, &after).await? },
            (None, None) => {
                self.join(flow, progress.members[atom - progress.group.triples.len()], &after).await?
            }
        };
        progress.put(fragment, flow);
        Ok(())
    }
}
