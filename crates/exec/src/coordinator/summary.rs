//! Grouping, `DISTINCT`, `ORDER BY` and `LIMIT`. Each does what it can on the shards before rows meet.

use hexad_model::Result;
use hexad_plan::{Aggregate, Plan, Select, Var, VarSet};
use hexad_sparql::{Accumulator, Expr};

use super::flow::Start;
use super::{Coordinator, Flow, Location, Want};
use crate::operator::{Fold, Function, Op, Reduce};
use crate::protocol::{ENTRY, Route, ShardIndex, Source};
use crate::rows::Batch;

/// A `LIMIT` up to this is kept in memory by each task, which then ships no more than that.
const TOP_ROWS_MAX: f64 = 10_000.0;
/// Under a `LIMIT` without an order, each task first stops after this many rows. If that leaves too few, the
/// pattern is evaluated again with a larger cap; the caps grow so fast that the last try outweighs the rest.
const FIRST_CAP_ROWS: f64 = 4_096.0;
const CAP_GROWTH: u64 = 64;

impl Coordinator<'_> {
    pub(super) async fn aggregate(
        &mut self,
        seed: Flow,
        input: &Plan,
        keys: &[Var],
        aggregates: &[Aggregate],
    ) -> Result<Flow> {
        let keys: VarSet = keys.iter().copied().collect();
        let read = aggregates.iter().flat_map(|aggregate| {
            aggregate
                .distinct
                .iter()
                .flatten()
                .copied()
                .chain(aggregate.argument.iter().flat_map(Expr::columns))
        });
        let counted = aggregates.iter().any(|aggregate| aggregate.distinct.is_none());
        let want = Want { vars: keys.with(read), counted, ..Want::default() };
        let flow = self.join(seed, input, &want).await?;

        let fold = |is_fed: &dyn Fn(&Aggregate) -> bool| {
            let function = |aggregate: &Aggregate| {
                let Aggregate { var, kind, argument, .. } = aggregate;
                let fed = is_fed(aggregate);
                Function {
                    var: *var,
                    kind: kind.clone(),
                    argument: argument.as_ref().filter(|_| fed).cloned(),
                    fed,
                }
            };
            Fold::Aggregates(aggregates.iter().map(function).collect())
        };
        let op = |fold, complete| Op::Reduce(Reduce { keys: keys.to_vec(), fold, complete });
        let mut feeds: Vec<Option<&Vec<Var>>> =
            aggregates.iter().map(|aggregate| aggregate.distinct.as_ref()).collect();
        feeds.sort_unstable();
        feeds.dedup();
        let mut groups = if feeds.iter().all(Option::is_none) {
            self.reduce(flow, &keys, fold(&|_| true)).await?
        } else {
            // The rows as they are, and each set of distinct arguments, feed their own functions.
            let rows = if feeds.len() > 1 { self.share(flow, &want).await? } else { flow };
            // Each feed has a copy of every function, though of the arguments only its own.
            let (mut partials, mut grant) = (Vec::new(), self.context.grant());
            let function_bytes = |aggregate: &Aggregate| {
                size_of::<Function>() + Accumulator::new(&aggregate.kind).heap_bytes()
            };
            grant.need(
                feeds.len() * aggregates.iter().map(function_bytes).sum::<usize>(),
                "planning DISTINCT aggregates",
            )?;
            for (feed, rows) in feeds.iter().zip(std::iter::repeat_n(rows, feeds.len())) {
                let rows = match feed {
                    Some(vars) => self.distinct(rows, &keys.with(vars.iter().copied())).await?,
                    None => rows,
                };
                partials.push(
                    rows.then(op(fold(&|aggregate| aggregate.distinct.as_ref() == *feed), false))
                        .narrowed(&keys),
                );
            }
            self.gather(Flow::union(partials), &keys).await?.then(op(fold(&|_| true), true))
        };
        if keys.is_empty() && groups.is_empty() {
            let nothing = Start::Given(vec![(self.near_shard, Source::Rows(Batch::default()))]);
            groups = Flow::new(nothing, VarSet::default(), Location::Shard(self.near_shard), 1.0)
                .then(op(fold(&|_| true), true));
        }
        let rows = if keys.is_empty() { 1.0 } else { groups.rows };
        let results = aggregates.iter().map(|aggregate| aggregate.var).collect();
        Ok(Flow { rows, may_repeat: false, ..groups.binds(&results, &VarSet::default()) })
    }

    pub(super) async fn subquery(&mut self, seed: Flow, select: &Select) -> Result<Flow> {
        if !select.is_sliced() {
            return self.solutions(seed, select, None).await;
        }
        let flow = self.select_at(select, self.receivers(1.0)[0]).await?;
        let rows = flow.rows.min(select.limit.unwrap_or(u64::MAX) as f64);
        Ok(final_ops(select).into_iter().fold(Flow { rows, ..flow }, Flow::then))
    }

    /// Sends the solutions to one place, where [`final_ops`] are still to be applied.
    pub(super) async fn select_at(&mut self, select: &Select, place: ShardIndex) -> Result<Flow> {
        let needed = select.rows_needed();
        let mut cap = needed
            .filter(|_| select.order.is_empty())
            .map(|needed| needed.saturating_mul(2).max(self.tuned(FIRST_CAP_ROWS) as u64).max(1));
        let enclosing = self.truncated;
        loop {
            self.truncated = false;
            let flow = self.solutions(Flow::unit(), select, cap).await?;
            let flow = self.run(flow, Route::To(vec![place])).await?;
            if !self.truncated || needed.is_some_and(|needed| flow.rows >= needed as f64) {
                self.truncated = enclosing;
                let location = if place == ENTRY { Location::Scattered } else { Location::Shard(place) };
                return Ok(Flow { location, may_repeat: false, ..flow });
            }
            cap = cap.and_then(|cap| cap.checked_mul(CAP_GROWTH));
        }
    }

    /// The solutions, projected and distinct, with their sort keys, and no more from each task than can matter.
    async fn solutions(&mut self, seed: Flow, select: &Select, cap: Option<u64>) -> Result<Flow> {
        let columns: VarSet = select.columns.iter().copied().collect();
        let sorted_by =
            select.order.iter().fold(VarSet::default(), |vars, key| vars.union(&key.formula.mentions()));
        let mut want = Want {
            vars: columns.union(&sorted_by),
            counted: !select.distinct,
            cap,
            outer: VarSet::default(),
        };
        let mut flow = self.join(seed, &select.input, &want).await?;
        let needed = select.rows_needed();

        let distinct_first = select.distinct && sorted_by.is_subset(&columns);
        if distinct_first {
            flow = self
                .distinct(cap.into_iter().fold(flow, |flow, cap| flow.then(Op::Truncate(cap))), &columns)
                .await?;
        }
        let projected = Want { vars: columns.clone(), ..want.clone() };
        if select.order.is_empty() {
            let flow = flow.project(&projected);
            return Ok(needed
                .into_iter()
                .fold(flow, |flow, needed| flow.then(Op::Slice { offset: 0, limit: Some(needed) })));
        }

        want.vars.extend(select.order.iter().flat_map(|key| &key.formula.tests).map(|(outcome, _)| *outcome));
        for key in &select.order {
            flow = self.run_tests(flow, &key.formula, &want).await?;
        }
        let keys = select.order.iter().map(|key| (key.formula.expr.clone(), key.descending)).collect();
        let distinct_last = select.distinct && !distinct_first;
        let top = needed
            .filter(|needed| *needed <= self.tuned(TOP_ROWS_MAX) as u64 && !distinct_last)
            .map(|needed| needed as usize);
        let flow = flow.then(Op::SortKeys { keys, top }).project(&projected);
        if distinct_last { self.reduce(flow, &columns, Fold::LeastNote).await } else { Ok(flow) }
    }
}

pub(super) fn final_ops(select: &Select) -> Vec<Op> {
    let sort = (!select.order.is_empty()).then_some(Op::Sort);
    sort.into_iter().chain([Op::Slice { offset: select.offset, limit: select.limit }]).collect()
}
