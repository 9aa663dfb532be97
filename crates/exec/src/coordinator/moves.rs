//! How rows get to where the next operator needs them, in as few messages as will do.

use hexad_model::Result;
use hexad_plan::{Var, VarSet};

use super::flow::Start;
use super::{Coordinator, Flow, Location, Want};
use crate::operator::{Fold, Join, JoinKind, Op, Operand, Reduce, truth};
use crate::protocol::{Route, ShardIndex, Source};
use crate::rows::Batch;

/// An exchange that is free to choose its receivers uses one for this many rows.
const ROWS_PER_RECEIVER: f64 = 20_000.0;
/// A broadcast of about this many rows in all is made on an estimate. A larger one waits for the real count.
const BLIND_BROADCAST_ROWS_MAX: f64 = 50_000.0;
/// Leaving the larger side where it is saves a stage, which is worth shipping this many more rows.
const STAGE_ROWS: f64 = 4_000.0;

impl Coordinator<'_> {
    /// A flow that may be copied.
    pub(super) async fn share(&mut self, flow: Flow, want: &Want) -> Result<Flow> {
        let reads_once = |start: &Start| matches!(start, Start::Given(_));
        if flow.has_work() || flow.branches.iter().any(|branch| reads_once(&branch.start)) {
            return self.run(flow.trim(want), Route::Stay).await;
        }
        Ok(flow)
    }

    /// Runs a pipeline that has grown too long, so that the next operator starts a new one.
    pub(super) async fn cut_if_long(&mut self, flow: Flow, want: &Want) -> Result<Flow> {
        if flow.is_long() { self.share(flow, want).await } else { Ok(flow) }
    }

    /// The rows that bind `var`, and those that do not.
    pub(super) async fn split_by_bound(&mut self, flow: Flow, var: Var, want: &Want) -> Result<[Flow; 2]> {
        let flow = self.share(flow, want).await?;
        let mut bound = flow.clone().then(Op::KeepIf { var, bound: true });
        bound.vars.insert(var);
        bound.certain.insert(var);
        let others = flow.vars.difference(&VarSet::of(var));
        let unbound = flow.then(Op::KeepIf { var, bound: false }).narrowed(&others);
        // Often one of them is empty, and saves all the work that would follow.
        Ok([self.share(bound, want).await?, self.share(unbound, want).await?])
    }

    /// Sends rows from the query's text with the tasks that will use them.
    fn place(flow: Flow, location: Location, cut: impl Fn(Batch) -> Vec<(usize, Batch)>) -> Flow {
        let mut flow = Flow { location, ..flow };
        for branch in &mut flow.branches {
            if let Start::Unplaced(batch) = &mut branch.start {
                let parts = cut(std::mem::take(batch)).into_iter();
                branch.start = Start::Given(
                    parts.map(|(shard, rows)| (shard as ShardIndex, Source::Rows(rows))).collect(),
                );
            }
        }
        flow
    }

    pub(super) async fn move_to_shard(&mut self, flow: Flow, shard: ShardIndex, want: &Want) -> Result<Flow> {
        if flow.location == Location::Unplaced || flow.shards(self.near_shard) == [shard] {
            return Ok(Self::place(flow, Location::Shard(shard), |batch| vec![(shard.into(), batch)]));
        }
        self.run(flow.trim(want), Route::To(vec![shard])).await
    }

    /// A copy of every row on every shard. The next operator must keep each row on one shard only.
    pub(super) async fn move_everywhere(&mut self, flow: Flow, want: &Want) -> Result<Flow> {
        let shards = self.shards();
        if flow.is_unit() || shards == 1 {
            return Ok(Self::place(flow, Location::Scattered, |batch| {
                vec![batch; shards].into_iter().enumerate().collect()
            }));
        }
        self.run(flow.trim(want), Route::To((0..shards as ShardIndex).collect())).await
    }

    /// With `count_hubs`, also finds out whether the values' incoming edges are all there.
    pub(super) async fn move_home(
        &mut self,
        flow: Flow,
        var: Var,
        count_hubs: bool,
        want: &Want,
    ) -> Result<Flow> {
        if self.shards() == 1 || matches!(flow.location, Location::Home { var: home, .. } if home == var) {
            return Ok(flow);
        }
        if let Some(hub_free) = self.unplaced_hub_free(&flow, var) {
            let cut = |batch: Batch| {
                let homes: Vec<_> =
                    batch.column(var).iter().map(|id| self.context.router.home(*id)).collect();
                batch.split(self.shards(), &homes)
            };
            return Ok(Self::place(flow, Location::Home { var, hub_free }, cut));
        }
        self.run(flow.trim(want), Route::Home { var, count_hubs }).await
    }

    /// To the incoming edges of `var`. Unless the result is at [`Location::Home`], rows with a hub are on
    /// every shard, and the next operator must be the one that reads those edges.
    pub(super) async fn move_to_objects(&mut self, flow: Flow, var: Var, want: &Want) -> Result<Flow> {
        if self.shards() == 1 || flow.location == (Location::Home { var, hub_free: true }) {
            return Ok(flow);
        }
        if self.layout.hubs.iter().len() == 0 || self.unplaced_hub_free(&flow, var) == Some(true) {
            return self.move_home(flow, var, true, want).await;
        }
        self.run(flow.trim(want), Route::Object(var)).await
    }

    /// `None` unless the rows are all still here, as they were written.
    fn unplaced_hub_free(&self, flow: &Flow, var: Var) -> Option<bool> {
        let hub_free = |start: &Start| match start {
            Start::Unplaced(batch) => Some(!batch.column(var).iter().any(|id| self.is_hub(*id))),
            _ => None,
        };
        let mut branches = flow.branches.iter().map(|branch| hub_free(&branch.start));
        branches.try_fold(true, |all, free| Some(all && free?)).filter(|_| !flow.has_work())
    }

    /// Some shards to share `rows` rows. They differ from one exchange to the next, to spread the work.
    /// Deputies come first, since rows for any other shard would pass through them.
    pub(super) fn receivers(&self, rows: f64) -> Vec<ShardIndex> {
        let header = &self.context.header;
        let first = header.id.nonce.wrapping_add(u64::from(self.next_number) * 7_919) as usize;
        let (mut deputies, mut others): (Vec<_>, Vec<_>) =
            (0..self.shards() as ShardIndex).partition(|&shard| header.cells.deputy(shard) == shard);
        for shards in [&mut deputies, &mut others] {
            let turn = first % shards.len().max(1);
            shards.rotate_left(turn);
        }
        let count = (rows / self.tuned(ROWS_PER_RECEIVER)).ceil().max(1.0) as usize;
        deputies.into_iter().chain(others).take(count).collect()
    }

    /// Folds rows that agree on `keys`: first in each task, and then where they meet.
    pub(super) async fn reduce(&mut self, flow: Flow, keys: &VarSet, fold: Fold) -> Result<Flow> {
        let op =
            |fold, complete| Op::Reduce(Reduce { keys: keys.to_vec(), fold, complete, finishes: complete });
        let flow = if flow.branches.len() == 1 && (flow.is_grouped_by(keys) || self.shards() == 1) {
            flow
        } else {
            self.gather(flow.then(op(fold.before_shipping(), false)).narrowed(keys), keys).await?
        };
        Ok(Flow { may_repeat: false, ..flow.then(op(fold, true)).narrowed(keys) })
    }

    /// Brings rows that agree on `keys` into one task.
    pub(super) async fn gather(&mut self, flow: Flow, keys: &VarSet) -> Result<Flow> {
        let shards = self.receivers(if keys.is_empty() { 1.0 } else { flow.rows });
        self.run(flow, Route::Hash { vars: keys.to_vec(), shards }).await
    }

    /// Each different combination of `vars` once.
    pub(super) async fn distinct(&mut self, flow: Flow, vars: &VarSet) -> Result<Flow> {
        if flow.is_unit() {
            return Ok(flow);
        }
        let vars = vars.intersection(&flow.vars);
        self.reduce(flow, &vars, Fold::Nothing).await
    }

    /// The natural join of two flows.
    pub(super) async fn join_flows(&mut self, a: Flow, b: Flow, want: &Want) -> Result<Flow> {
        if a.is_unit() || b.is_unit() {
            return Ok(if a.is_unit() { b } else { a });
        }
        let keys = a.certain.intersection(&b.certain);
        let (large, small) = if a.rows >= b.rows { (a, b) } else { (b, a) };
        self.join_on(large, small, &keys, JoinKind::Inner, want).await
    }

    /// Joins on the shards of `left`, if `right` is small enough to send to all of them. It then filters
    /// `left` sideways, before a row of it is shipped. Otherwise both are cut by the keys.
    pub(super) async fn join_on(
        &mut self,
        mut left: Flow,
        right: Flow,
        keys: &VarSet,
        kind: JoinKind,
        want: &Want,
    ) -> Result<Flow> {
        if left.is_empty() {
            return Ok(left);
        }
        let shared = left.vars.intersection(&right.vars).union(keys);
        let left_want = want.and(&shared);
        let right_want = match kind {
            JoinKind::Inner => left_want.clone(),
            JoinKind::Left => Want { cap: None, ..left_want.clone() },
            JoinKind::Mark(_) | JoinKind::Minus { .. } => Want::set_of(shared),
        };
        let mut right = right.trim(&right_want);
        let targets = left.shards(self.near_shard);
        if right.rows * targets.len() as f64 > self.tuned(BLIND_BROADCAST_ROWS_MAX) && targets.len() > 1 {
            right = self.share(right, &right_want).await?;
        }

        let route = if keys.is_empty()
            || right.rows * targets.len() as f64 <= self.tuned(left.rows + right.rows + STAGE_ROWS)
        {
            if left.location == Location::Unplaced {
                left = self.move_to_shard(left, self.near_shard, want).await?;
            }
            Route::To(targets)
        } else {
            let follow = |flow: &Flow| match &flow.location {
                _ if !flow.is_grouped_by(keys) => None,
                Location::Home { var, .. } => Some(Route::Home { var: *var, count_hubs: false }),
                Location::Hashed { vars, shards } => {
                    Some(Route::Hash { vars: vars.clone(), shards: shards.clone() })
                }
                _ => None,
            };
            if let Some(route) = follow(&left) {
                route
            } else {
                let shards = self.receivers(left.rows + right.rows);
                let route = follow(&right).unwrap_or(Route::Hash { vars: keys.to_vec(), shards });
                left = self.run(left.trim(&left_want), route.clone()).await?;
                route
            }
        };
        let right = self.run(right, route).await?;
        Ok(self.probe(left, right, keys, kind))
    }

    /// `right` is stored where `left` will look for it.
    fn probe(&mut self, left: Flow, mut right: Flow, keys: &VarSet, kind: JoinKind) -> Flow {
        let Some(Start::Stored(build)) = right.branches.pop().map(|branch| branch.start) else {
            return match kind {
                JoinKind::Inner => Flow::empty(),
                JoinKind::Mark(var) => left.assign(var, Operand::Const(truth(false))),
                JoinKind::Left | JoinKind::Minus { .. } => left,
            };
        };
        let (none, added) = (VarSet::default(), right.vars.difference(keys));
        let mut joined = match kind {
            JoinKind::Inner => left.binds(&added, &right.certain),
            JoinKind::Left => left.binds(&added, &none),
            JoinKind::Mark(var) => left.binds(&VarSet::of(var), &VarSet::of(var)),
            JoinKind::Minus { .. } => left,
        };
        joined.branches.iter_mut().for_each(|branch| branch.builds.push(build.clone()));
        joined.then(Op::Join(Join { build: build.id, keys: keys.to_vec(), kind }))
    }
}
