//! Evaluates a plan, with the bindings found so far passed sideways into it.
//!
//! SPARQL is defined from the bottom up, so a pattern must not see a variable of its neighbour unless it
//! would have bound that variable itself. [`Planner::join`] passes whole rows in where that is safe,
//! and otherwise only the keys that are.

use futures::TryStreamExt;
use futures::future::BoxFuture;
use hexad_model::{Error, Id, Result};
use hexad_plan::{Kind, Plan, Slot, Var, VarSet};
use hexad_runtime::{Pool, stack};

use super::pushdown::Pushdown;
use super::summary::Grouping;
use super::{Fragment, Planner, RequiredProperties};
use crate::budget::Grant;
use crate::operator;
use crate::physical::{Op, Operand, Route};
use crate::rows::Batch;

/// Each arm of a `UNION`, and each graph, adds branches to a fragment. Every branch has its own tasks, and its own copy
/// of the rows and operators that come from the query's text. Beyond any limit they are run and made one.
const BRANCHES_MAX: f64 = 64.0;
const COPIED_TEXT_BYTES_MAX: usize = 1 << 20;
/// The entry node lists all the tasks of a stage. It may list one for so much of its memory for queries.
const MEMORY_BYTES_PER_TASK: usize = 8 << 10;

/// How deep evaluation may recurse, in levels and in bytes of the stack. The rest of the stack is for what the innermost
/// level calls: planning a join, or copying an expression.
const NESTING_MAX: usize = 200;
const STACK_BYTES_MAX: usize = stack::SIZE_BYTES / 2;

/// The union of any number of fragments, with a bounded number of branches.
struct Merger {
    stored: Fragment,
    pending: Fragment,
    /// For the sources of the branches, which may have one on each shard.
    grant: Option<Grant>,
}

impl Merger {
    fn new() -> Self {
        Self { stored: Fragment::empty(), pending: Fragment::empty(), grant: None }
    }

    async fn add(
        self,
        fragment: Fragment,
        coordinator: &mut Planner<'_>,
        required: &RequiredProperties,
    ) -> Result<Self> {
        let tasks_max = coordinator.resources.memory().limit(Pool::Query) / MEMORY_BYTES_PER_TASK;
        let room = coordinator.copies_max().min(tasks_max / coordinator.shards());
        let branches_max = (coordinator.tuned(BRANCHES_MAX) as usize).min(room).max(1);
        let (mut stored, mut pending) = (self.stored, Fragment::union([self.pending, fragment]));
        if pending.branches.len() > branches_max {
            stored = Fragment::union([stored, coordinator.run(pending.trim(required), Route::Stay).await?]);
            pending = Fragment::empty();
        }
        if stored.branches.len() > branches_max {
            stored = coordinator.run(stored, Route::Stay).await?;
        }
        let mut grant = self.grant.unwrap_or_else(|| coordinator.site.grant());
        grant.reserve_required(pending.source_list_bytes(), "the list of a stage's tasks")?;
        Ok(Self { stored, pending, grant: Some(grant) })
    }

    fn finish(self) -> Fragment {
        Fragment::union([self.stored, self.pending])
    }
}

impl Planner<'_> {
    /// How many branches a fragment may have, for the sake of the operators that are copied into each.
    pub(super) fn copies_max(&self) -> usize {
        (COPIED_TEXT_BYTES_MAX / self.program.text_bytes).max(1)
    }

    /// The join of `input` with the solutions of `plan`.
    pub(super) fn join<'s>(
        &'s mut self,
        input: Fragment,
        plan: &'s Plan,
        required: &'s RequiredProperties,
    ) -> BoxFuture<'s, Result<Fragment>> {
        Box::pin(async move {
            self.resources.checkpoint().await?;
            self.descend()?;
            let fragment = self.join_nested(input, plan, required).await?;
            self.nesting -= 1;
            Ok(fragment)
        })
    }

    /// Counts one more level of recursion. How deep it goes depends on the data as well as on the plan.
    pub(super) fn descend(&mut self) -> Result<()> {
        self.nesting += 1;
        let stack_bytes = stack::used_bytes();
        if self.nesting > NESTING_MAX || stack_bytes > STACK_BYTES_MAX {
            let why = format!("evaluating it takes more than {} nested steps", self.nesting - 1);
            return Err(Error::Invalid(format!("the request is too complex: {why}")));
        }
        if stack_bytes > stack::KEPT_BYTES.max(self.deep_stack_bytes) {
            self.deep_stack_bytes = stack_bytes;
            self.deep_stack.reserve_required(stack_bytes, "its nesting")?;
        }
        Ok(())
    }

    async fn join_nested(
        &mut self,
        input: Fragment,
        plan: &Plan,
        required: &RequiredProperties,
    ) -> Result<Fragment> {
        if input.is_empty() {
            return Ok(input);
        }
        if let Some(keyed) = plan.keyed()
            && input.certain.contains(keyed.key)
            && !input.vars.contains(keyed.var)
            && required.outer.is_empty()
            && !plan.may_vary()
        {
            return self.seek_keyed(input, plan, keyed, required).await;
        }
        if accepts_rows(plan, &input, required) {
            return self.evaluate(input, plan, required).await;
        }
        let (shared, before) = (input.vars.intersection(&plan.mentions), required.and(&plan.mentions));
        let endpoints = plan.open_endpoints().intersection(&input.vars);
        let keys = input.certain.intersection(&plan.certain.union(&endpoints));
        // With no key that every row binds, the rows that do bind one are joined apart from the rest.
        let partial_key = shared.intersection(&plan.certain).iter().next().filter(|_| keys.is_empty());
        // So are those that name an endpoint, since it can be passed in only as a key.
        let partial_endpoint = endpoints.difference(&input.certain).iter().next();
        if let Some(var) = partial_endpoint.or(partial_key.filter(|_| !plan.may_vary())) {
            let [bound, unbound] = self.split_by_bound(input, var, &before).await?;
            let bound = self.join(bound, plan, required).await?;
            let unbound = self.join(unbound, plan, required).await?;
            return self.reunite([bound, unbound], required).await;
        }

        // Inside `EXISTS`, the tested row's values are constants of the pattern, so they always go in.
        let outer = shared.intersection(&required.outer);
        let keys = match &plan.kind {
            // Leaving out the solutions that will not join would change the positions of the others.
            Kind::Select(select) if select.is_positional() => outer.clone(),
            Kind::Construct { .. } => VarSet::default(),
            _ => keys.union(&outer),
        };
        let (input, seed) = self.with_keys(input, &keys, &before).await?;
        let inner = RequiredProperties { outer, ..required.and(&shared) };
        let solutions =
            if input.is_empty() { Fragment::empty() } else { self.evaluate(seed, plan, &inner).await? };
        let Some(var) = partial_key else { return self.join_fragments(input, solutions, required).await };
        // Evaluated again, the plan could give other solutions.
        let solutions = self.share(solutions, &inner).await?;
        let [bound, unbound] = self.split_by_bound(input, var, &before).await?;
        let bound = self.join_fragments(bound, solutions.clone(), required).await?;
        let unbound = self.join_fragments(unbound, solutions, required).await?;
        self.reunite([bound, unbound], required).await
    }

    /// The union of two halves of a split. Each half may have been split again, so without a bound the branches
    /// would double with every variable that only some rows bind.
    pub(super) async fn reunite(
        &mut self,
        halves: [Fragment; 2],
        required: &RequiredProperties,
    ) -> Result<Fragment> {
        Ok(Merger::new().add(Fragment::union(halves), self, required).await?.finish())
    }

    /// The rows, and each different combination of their `keys`.
    pub(super) async fn with_keys(
        &mut self,
        rows: Fragment,
        keys: &VarSet,
        required: &RequiredProperties,
    ) -> Result<(Fragment, Fragment)> {
        if keys.is_empty() {
            return Ok((rows, Fragment::unit()));
        }
        let rows = self.share_by(rows, keys, 2, &required.and(keys)).await?;
        let seed = self.distinct(rows.clone(), keys).await?;
        Ok((rows, seed))
    }

    /// As [`Planner::join`], where it is known that `input` may be passed in.
    fn evaluate<'s>(
        &'s mut self,
        input: Fragment,
        plan: &'s Plan,
        required: &'s RequiredProperties,
    ) -> BoxFuture<'s, Result<Fragment>> {
        match &plan.kind {
            Kind::Group(group) => {
                Box::pin(async move { self.group(input, group, &mut Pushdown::none(required)).await })
            }
            Kind::Values { vars, rows, .. } => {
                Box::pin(self.join_fragments(input, self.values(vars, rows), required))
            }
            Kind::Service(service) => Box::pin(self.service(input, service, &plan.vars, required)),
            Kind::Closure(closure) => Box::pin(self.closure(input, closure, required)),
            Kind::Union(branches) => Box::pin(async move {
                let input = match self.union_of_stars(input, plan, branches, required).await? {
                    Ok(joined) => return Ok(joined),
                    Err(input) => input,
                };
                let keys = input.vars.intersection(&plan.mentions);
                let (input, mut all) = (
                    self.share_by(input, &keys, branches.len(), &required.and(&plan.mentions)).await?,
                    Merger::new(),
                );
                for branch in branches {
                    let fragment = self.join(input.clone(), branch, required).await?;
                    all = all.add(fragment, self, required).await?;
                }
                Ok(all.finish())
            }),
            Kind::Optional { .. } | Kind::Minus { .. } | Kind::Filter { .. } | Kind::Extend { .. } => {
                Box::pin(self.chain(input, plan, required))
            }
            Kind::Aggregate { input: inner, keys, aggregates, order } => {
                let outer = required.outer.intersection(&plan.mentions);
                let is_ranked = required.ranked_by.is_some();
                let grouping = Grouping { input: inner, keys, aggregates, order, is_ranked, home: None };
                Box::pin(self.aggregate(input, grouping, outer))
            }
            Kind::Select(select) => {
                Box::pin(self.subquery(input, select, required.outer.intersection(&plan.mentions)))
            }
            Kind::EachGraph { name, inner } => Box::pin(self.each_graph(input, *name, inner, required)),
            Kind::Construct { input: inner, template } => Box::pin(async move {
                let read = template.triples.iter().flatten().filter_map(|slot| slot.var()).collect();
                let fragment = self.join(input, inner, &RequiredProperties::set_of(read)).await?;
                let triples =
                    template.triples.iter().map(|triple| triple.map(|slot| self.operand(slot))).collect();
                let fragment = fragment
                    .binds(&plan.vars, &plan.vars)
                    .then(Op::Instantiate { triples, output: template.output });
                Ok(Fragment { rows: fragment.rows * template.triples.len() as f64, ..fragment }
                    .narrowed(&plan.vars))
            }),
        }
    }

    fn values(&self, vars: &[Var], rows: &[Vec<Option<usize>>]) -> Fragment {
        let id = |constant: Option<usize>| constant.map_or(Id::UNBOUND, |constant| self.constants[constant]);
        let columns = vars
            .iter()
            .enumerate()
            .map(|(column, &var)| (var, rows.iter().map(|row| id(row[column])).collect()));
        if rows.is_empty() { Fragment::empty() } else { Fragment::of(Batch::blank(rows.len()).bind(columns)) }
    }

    async fn each_graph(
        &mut self,
        input: Fragment,
        name: Slot,
        inner: &Plan,
        required: &RequiredProperties,
    ) -> Result<Fragment> {
        if let (Slot::Var(var), None) = (name, &self.program.dataset.named)
            && let Kind::Group(group) = &inner.kind
            && group.triples.is_empty()
            && group.members.is_empty()
            && group.filters.is_empty()
        {
            let graphs = self.stored_graphs(var);
            if graphs.is_empty() {
                return Ok(graphs);
            }
            let graphs = self.distinct(graphs, &VarSet::of(var)).await?;
            // The join must know how many they are.
            let graphs = self.run(graphs, Route::Stay).await?;
            return self.join_fragments(input, graphs, required).await;
        }
        let inner_want = required.and(&name.var().into_iter().collect());
        let input = self.share(input, &inner_want.and(&inner.mentions)).await?;
        // Each graph costs stages of its own, so those that no row names are left out.
        let mut named = match name {
            Slot::Const(constant) => Some(vec![self.constants[constant]]),
            Slot::Var(var) if input.certain.contains(var) => {
                Some(self.distinct_values(input.clone(), var).await?)
            }
            Slot::Var(_) => None,
        };
        named.iter_mut().for_each(|named| named.sort_unstable());
        let is_named =
            move |graph: &Id| named.as_ref().is_none_or(|named| named.binary_search(graph).is_ok());
        let (graphs, mut grant) = (self.list_graphs(name, is_named).await?, self.site.grant());
        // Each `GRAPH` that is nested in this one holds a list too.
        grant.reserve_required(graphs.capacity() * size_of::<Id>(), "visiting each named graph")?;
        let (enclosing, mut all) = (self.current_graph, Merger::new());
        for graph in graphs {
            self.current_graph = graph;
            let fragment = self.join(input.clone(), inner, &inner_want).await?;
            let fragment = name
                .var()
                .into_iter()
                .fold(fragment, |fragment, var| fragment.assign(var, Operand::Const(graph)));
            all = all.add(fragment, self, required).await?;
        }
        self.current_graph = enclosing;
        Ok(all.finish())
    }

    /// Brings each different graph or endpoint that the rows have for `var` to the coordinator.
    pub(super) async fn distinct_values(&mut self, rows: Fragment, var: Var) -> Result<Vec<Id>> {
        self.wanted_values(rows, var, |_| true).await
    }

    /// Those of the [`Self::distinct_values`] that are wanted.
    pub(super) async fn wanted_values(
        &mut self,
        rows: Fragment,
        var: Var,
        is_wanted: impl Fn(&Id) -> bool + Send,
    ) -> Result<Vec<Id>> {
        let listed = self.distinct(rows, &VarSet::of(var)).await?;
        let (buffer, mut grant, mut graphs) = (self.collect(listed).await?, self.site.grant(), Vec::new());
        let mut batches = operator::paced(self.site, operator::read(self.site, buffer));
        while let Some(batch) = batches.try_next().await? {
            graphs.extend(batch.column(var).iter().copied().filter(&is_wanted));
            grant.reserve_required(
                graphs.len() * size_of::<Fragment>(),
                "visiting each named graph or endpoint",
            )?;
        }
        Ok(graphs)
    }
}

/// Whether passing `rows` into the plan gives the same as joining them with its solutions.
pub(super) fn accepts_rows(plan: &Plan, rows: &Fragment, required: &RequiredProperties) -> bool {
    match plan.kind {
        _ if rows.is_unit() => true,
        Kind::Group(_) | Kind::Union(_) | Kind::Values { .. } | Kind::Service(_) => true,
        // These look at many rows at once, so they can take a set of keys, but not rows.
        Kind::Select(_) | Kind::Aggregate { .. } | Kind::Construct { .. } => false,
        // A volatile plan is evaluated once for each of its own solutions, not for each row that they join.
        _ if plan.is_volatile() => false,
        _ => {
            let constants = rows.certain.intersection(&plan.certain).union(&required.outer);
            rows.vars.intersection(&plan.mentions).is_subset(&constants)
        }
    }
}
