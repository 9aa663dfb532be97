//! Grouping, `DISTINCT`, `ORDER BY` and `LIMIT`. Each does what it can on the shards before rows meet.
//!
//! Inside `EXISTS`, a subquery is evaluated for each tested row, with that row's values for the variables that it
//! projects. All rows go through it together, so those variables, `outer`, partition every operator here: they are
//! further keys of a grouping and of `DISTINCT`, and a `LIMIT` counts within each combination of them.

use hexad_model::{Format, Result};
use hexad_plan::{Aggregate, ConcatOrder, Plan, Select, SortKey, Var, VarSet, rank_order};
use hexad_sparql::{Accumulator, AggregateKind, Expr};

use super::{Fragment, Location, Planner, RequiredProperties};
use crate::dispatch::Start;
use crate::physical::{ENTRY, Fold, Function, Op, Reduce, Route, ShardIndex};
use crate::protocol::Source;
use crate::rows::Batch;

/// A `LIMIT` up to this is kept in memory by each task, which then ships no more than that.
pub(super) const TOP_ROWS_MAX: f64 = 10_000.0;
/// Up to this many rows are ranked where they are, even if that leaves `DISTINCT` with copies to remove at the end.
const SCATTERED_TOP_ROWS_MAX: f64 = 2_000.0;
/// More rows than this are gathered by their group's key alone, if each task that would share them has so many groups.
const HOMED_ROWS_MIN: f64 = 20_000.0;
const HOMED_GROUPS_PER_TASK_MIN: f64 = 32.0;
/// A narrow band or one popular key may give them all to one task, so no more go to their key's shard ungrouped.
const HOMED_ROWS_MAX: f64 = 250_000.0;

/// A `GROUP BY`, and what is done with its groups next.
#[derive(Clone, Copy)]
pub(super) struct Grouping<'a> {
    pub input: &'a Plan,
    pub keys: &'a [Var],
    pub aggregates: &'a [Aggregate],
    pub order: &'a ConcatOrder,
    /// Whether only the first few groups by some value are wanted.
    pub is_ranked: bool,
    /// The key on whose shard the groups are wanted.
    pub home: Option<Var>,
}

impl Planner<'_> {
    pub(super) async fn aggregate(
        &mut self,
        mut seed: Fragment,
        grouping: Grouping<'_>,
        outer: VarSet,
    ) -> Result<Fragment> {
        let Grouping { input, keys, aggregates, order, home, .. } = grouping;
        if keys.len() > 1
            && seed.is_unit()
            && outer.is_empty()
            && let Some(groups) = Box::pin(self.aggregate_before_label(grouping)).await?
        {
            return Ok(groups);
        }
        // Without `GROUP BY` there is a group even if nothing matches, and so one for each tested row.
        let mut tested_rows = None;
        if keys.is_empty() && !outer.is_empty() {
            seed = self.share(seed, &RequiredProperties::set_of(outer.clone())).await?;
            tested_rows = Some(seed.clone());
        }
        let (keys, sorted_by) = (outer.with(keys.iter().copied()), order.vars());
        let read = aggregates.iter().flat_map(|aggregate| {
            aggregate
                .distinct
                .iter()
                .flatten()
                .copied()
                .chain(aggregate.argument.iter().flat_map(Expr::columns))
        });
        let counted = aggregates.iter().any(|aggregate| aggregate.distinct.is_none());
        let required = RequiredProperties {
            vars: keys.with(read.chain(sorted_by.iter())),
            counted,
            cap: None,
            outer,
            ranked_by: None,
            sorted_by_object: false,
        };
        let mut fragment = self.join(seed, input, &required).await?;
        if let Some(var) = home.or_else(|| self.home_of_distinct_values(&fragment, &keys, aggregates))
            && !fragment.is_empty()
            && fragment.rows <= HOMED_ROWS_MAX
        {
            fragment = self.move_home(fragment, var, false, &required).await?;
        }

        let format = self.layout.format;
        let fold = |is_fed: &dyn Fn(&Aggregate) -> bool| {
            let function = |aggregate: &Aggregate| {
                let Aggregate { var, kind, argument, .. } = aggregate;
                let fed = is_fed(aggregate);
                Function {
                    var: *var,
                    kind: kind.exact(format),
                    argument: argument.as_ref().filter(|_| fed).cloned(),
                    fed,
                }
            };
            Fold::Aggregates(aggregates.iter().map(function).collect())
        };
        let op =
            |fold, complete, finishes| Op::Reduce(Reduce { keys: keys.to_vec(), fold, complete, finishes });
        let mut feeds: Vec<Option<&Vec<Var>>> =
            aggregates.iter().map(|aggregate| aggregate.distinct.as_ref()).collect();
        feeds.sort_unstable();
        feeds.dedup();
        let mut groups = if feeds.len() <= 1 && sorted_by.is_empty() && tested_rows.is_none() {
            let rows = match feeds.first().copied().flatten() {
                Some(vars) => self.distinct(fragment, &keys.with(vars.iter().copied())).await?,
                None => fragment,
            };
            let fold = if aggregates.iter().all(|aggregate| aggregate.argument.is_none()) {
                Fold::Count(aggregates.iter().map(|aggregate| aggregate.var).collect())
            } else {
                fold(&|_| true)
            };
            self.reduce(rows, &keys, fold).await?
        } else if let ([None, Some(vars)], true, None) = (&feeds[..], sorted_by.is_empty(), &tested_rows) {
            // Once equal values have met, each task feeds the plain functions and then the `DISTINCT` ones.
            let (mut rows, distinct) = (fragment, keys.with(vars.iter().copied()));
            if !self.is_gathered(&rows, &distinct) {
                rows = self.gather(rows.trim(&required), &distinct).await?;
            }
            let once =
                Reduce { keys: distinct.to_vec(), fold: Fold::Nothing, complete: true, finishes: true };
            let arms = vec![
                vec![op(fold(&|aggregate| aggregate.distinct.is_none()), false, false)],
                vec![Op::Reduce(once), op(fold(&|aggregate| aggregate.distinct.is_some()), false, false)],
            ];
            rows.vars.extend(distinct.iter());
            let partials = rows.then(Op::Union(arms)).narrowed(&keys);
            self.merge_partials(partials, &keys, op(fold(&|_| true), true, true)).await?
        } else {
            // The rows as they are, and each set of distinct arguments, feed their own functions.
            let rows = if feeds.len() > 1 { self.share(fragment, &required).await? } else { fragment };
            // Each feed has a copy of every function, though of the arguments only its own.
            let mut grant = self.site.grant();
            let function_bytes = |aggregate: &Aggregate| {
                size_of::<Function>() + Accumulator::new(&aggregate.kind).heap_bytes()
            };
            grant.reserve_required(
                feeds.len() * aggregates.iter().map(function_bytes).sum::<usize>(),
                "planning DISTINCT aggregates",
            )?;
            let mut partials =
                Vec::from_iter(tested_rows.map(|rows| rows.then(op(fold(&|_| false), false, false))));
            for (feed, rows) in feeds.iter().zip(std::iter::repeat_n(rows, feeds.len())) {
                let is_fed = |aggregate: &Aggregate| aggregate.distinct.as_ref() == *feed;
                let concatenates =
                    |aggregate: &Aggregate| matches!(aggregate.kind, AggregateKind::GroupConcat { .. });
                let is_ordered =
                    !sorted_by.is_empty() && aggregates.iter().any(|it| is_fed(it) && concatenates(it));
                let distinct = feed.map(|vars| keys.with(vars.iter().copied()));
                let rows = match &distinct {
                    _ if is_ordered => self.sorted_in_groups(rows, &keys, distinct.as_ref(), order).await?,
                    Some(vars) => self.distinct(rows, vars).await?,
                    None => rows,
                };
                // An ordered group leaves as one partial result, because several could arrive in any order.
                partials.push(rows.then(op(fold(&is_fed), is_ordered, false)).narrowed(&keys));
            }
            self.merge_partials(Fragment::union(partials), &keys, op(fold(&|_| true), true, true)).await?
        };
        if keys.is_empty() && groups.is_empty() {
            let nothing = Start::Given(vec![(self.near_shard, Source::Rows(Batch::default()))]);
            groups = Fragment::new(nothing, VarSet::default(), Location::Shard(self.near_shard), 1.0)
                .then(op(fold(&|_| true), true, true));
        }
        let rows = if keys.is_empty() { 1.0 } else { groups.rows };
        let results = aggregates.iter().map(|aggregate| aggregate.var).collect();
        Ok(Fragment { rows, may_repeat: false, ..groups.binds(&results, &VarSet::default()) })
    }

    /// The key to whose shard the `rows` had better go, if a `DISTINCT` aggregate must move them anyway. That saves the stage that
    /// would gather the groups afterwards. But a few large groups would leave all the work to a few tasks.
    fn home_of_distinct_values(
        &self,
        rows: &Fragment,
        keys: &VarSet,
        aggregates: &[Aggregate],
    ) -> Option<Var> {
        let [key] = keys.to_vec()[..] else { return None };
        let mut arguments = aggregates.iter().filter_map(|aggregate| aggregate.distinct.as_ref());
        let is_better = rows.rows > self.tuned(HOMED_ROWS_MIN)
            && rows.certain.contains(key)
            && arguments.any(|vars| !self.is_gathered(rows, &keys.with(vars.iter().copied())))
            && rows.groups(keys)
                >= self.tuned(HOMED_GROUPS_PER_TASK_MIN) * self.receivers(rows.rows).len() as f64
            && self.scanned_objects(rows, keys).is_none();
        is_better.then_some(key)
    }

    /// Brings each group's partial results into one task, unless they are there already, and applies `merge`.
    async fn merge_partials(&mut self, mut partials: Fragment, keys: &VarSet, merge: Op) -> Result<Fragment> {
        if !self.is_gathered(&partials, keys) {
            partials = self.gather_partials(partials, keys).await?;
        }
        Ok(partials.then(merge))
    }

    /// Brings each group's rows into one task, sorted by `order`. Of rows that agree on `distinct`, the first stays.
    async fn sorted_in_groups(
        &mut self,
        rows: Fragment,
        keys: &VarSet,
        distinct: Option<&VarSet>,
        order: &ConcatOrder,
    ) -> Result<Fragment> {
        let mut rows = rows.then(Op::SortKeys {
            partition: Vec::new(),
            keys: rank_order(&order.ranks),
            tie_breakers: order.tie_breakers.clone(),
            top: None,
            distinct: None,
        });
        if let Some(vars) = distinct {
            rows = self.reduce(rows, vars, Fold::LeastNote).await?;
        }
        // The slice keeps every row, and drops the sort keys.
        Ok(self.gather(rows, keys).await?.then(Op::Sort).then(Op::Slice { offset: 0, limit: None }))
    }

    pub(super) async fn subquery(
        &mut self,
        seed: Fragment,
        select: &Select,
        outer: VarSet,
    ) -> Result<Fragment> {
        if !select.is_positional() {
            return self.solutions(seed, select, None, &outer).await;
        }
        let (fragment, mut ops) = if outer.is_empty() {
            let fragment = self.select_at(select, self.receivers(1.0)[0]).await?;
            let rows = fragment.rows.min(select.limit.unwrap_or(u64::MAX) as f64);
            (Fragment { rows, ..fragment }, final_ops(select))
        } else {
            let solutions = self.solutions(seed, select, None, &outer).await?;
            let slice =
                Op::SliceEach { partition: outer.to_vec(), offset: select.offset, limit: select.limit };
            (self.gather(solutions, &outer).await?, vec![Op::Sort, slice])
        };
        match select.rank {
            // The slice, which is last, drops the sort keys.
            Some(rank) if self.layout.format >= Format::V18 => {
                ops.insert(ops.len() - 1, Op::NumberKeys(rank))
            }
            Some(rank) => ops.push(Op::Number(rank)),
            None => {}
        }
        let (fragment, rank) =
            (ops.into_iter().fold(fragment, Fragment::then), VarSet::from_iter(select.rank));
        Ok(fragment.binds(&rank, &rank))
    }

    pub(super) async fn send_solutions(
        &mut self,
        rows: Fragment,
        select: &Select,
        place: ShardIndex,
    ) -> Result<Fragment> {
        let text_columns = if place == ENTRY { self.last_text(&rows, select) } else { &[] };
        self.run_with_text(rows, Route::To(vec![place]), text_columns).await
    }

    /// The solutions, projected and distinct, with their sort keys, and no more from each task than can matter.
    pub(super) async fn solutions(
        &mut self,
        seed: Fragment,
        select: &Select,
        cap: Option<u64>,
        outer: &VarSet,
    ) -> Result<Fragment> {
        let columns = outer.with(select.columns.iter().copied());
        let sorted_by = select.sorted_with(self.tie_breakers(select));
        // Each partition has a slice of its own, so no task can tell that it has enough.
        let is_partitioned = select.is_positional() && !outer.is_empty();
        let needed = select.rows_needed().filter(|_| !is_partitioned);
        let distinct_first = select.distinct && sorted_by.is_subset(&columns);
        let distinct_last = select.distinct && !distinct_first;
        let top = needed
            .filter(|needed| *needed <= self.tuned(TOP_ROWS_MAX) as u64 && !distinct_last)
            .map(|needed| needed as usize);
        let ranked_by = match select.order.first().map(|key| &key.formula.expr) {
            Some(Expr::Column(var)) if top.is_some() => Some(*var),
            _ => None,
        };
        let mut required = RequiredProperties {
            ranked_by,
            sorted_by_object: seed.is_unit()
                && !select.order.is_empty()
                && Box::pin(self.is_sorted_by_object(select)).await?,
            vars: columns.union(&sorted_by),
            counted: !select.distinct,
            cap,
            outer: outer.clone(),
        };
        let mut fragment = self.join(seed, &select.input, &required).await?;
        if !select.order.is_empty() {
            fragment = Box::pin(self.approach_sort_keys(fragment, select, &required)).await?;
        }
        // Many rows that are spread over the shards would have their text fetched once for each copy. A filter does that
        // anyway, and for fewer rows if they are ranked first.
        let distinct_in_top = top.is_some()
            && is_distinct_top(select)
            && (fragment.rows <= self.tuned(SCATTERED_TOP_ROWS_MAX)
                || fragment.will_filter_on_text()
                || self.is_gathered(&fragment, &columns));
        if distinct_first && !distinct_in_top {
            fragment = self
                .distinct(
                    cap.into_iter().fold(fragment, |fragment, cap| fragment.then(Op::Truncate(cap))),
                    &columns,
                )
                .await?;
        }
        let projected = RequiredProperties { vars: columns.clone(), ..required.clone() };
        if !select.is_sorted() && !is_partitioned {
            let fragment = fragment.project(&projected);
            let needed = needed.filter(|_| self.may_skip_rows(select));
            return Ok(needed.into_iter().fold(fragment, |fragment, needed| {
                fragment.then(Op::Slice { offset: 0, limit: Some(needed) })
            }));
        }

        // `DISTINCT` has been stopped by the cap already.
        if let Some(cap) = cap.filter(|_| !select.distinct) {
            fragment = fragment.then(Op::Truncate(cap));
        }
        required
            .vars
            .extend(select.order.iter().flat_map(|key| &key.formula.tests).map(|(outcome, _)| *outcome));
        for key in &select.order {
            fragment = self.run_tests(fragment, &key.formula, &required).await?;
        }
        let keys = select
            .order
            .iter()
            .map(|key| (key.formula.expr.clone().in_format(self.layout.format), key.descending))
            .collect();
        if let Some(top) = top {
            self.rank_early(&mut fragment, select, top);
        }
        let fragment = fragment
            .then(Op::SortKeys {
                partition: outer.to_vec(),
                keys,
                tie_breakers: self.tie_breakers(select).clone(),
                top,
                distinct: distinct_in_top.then(|| columns.to_vec()),
            })
            .project(&projected);
        let fragment =
            if distinct_last { self.reduce(fragment, &columns, Fold::LeastNote).await? } else { fragment };
        // A long task is cut into slices that have a `top` each, which for a later page would be much to ship.
        let has_surplus = top.is_none() || (select.offset > 0 && !distinct_in_top);
        Ok(match needed {
            Some(needed) if has_surplus => fragment.then(Op::Least(needed)),
            _ => fragment,
        })
    }
}

/// Whether it asks for the first few distinct rows, in an order that depends on nothing but those rows. Each task can
/// then find its own first few, and equal rows need to meet only at the end.
fn is_distinct_top(select: &Select) -> bool {
    let is_plain = |key: &SortKey| key.formula.tests.is_empty() && !key.formula.is_volatile();
    select.distinct
        && !select.order.is_empty()
        && select.rows_needed().is_some_and(|needed| needed <= TOP_ROWS_MAX as u64)
        && select.order.iter().all(is_plain)
        && select.sorted_by().is_subset(&select.columns.iter().copied().collect())
}

pub(super) fn final_ops(select: &Select) -> Vec<Op> {
    let sort = select.is_sorted().then_some(Op::Sort);
    let distinct = is_distinct_top(select).then(|| {
        Op::Reduce(Reduce {
            keys: select.columns.iter().copied().collect::<VarSet>().to_vec(),
            fold: Fold::LeastNote,
            complete: true,
            finishes: true,
        })
    });
    distinct
        .into_iter()
        .chain(sort)
        .chain([Op::Slice { offset: select.offset, limit: select.limit }])
        .collect()
}
