//! How rows get to where the next operator needs them, in as few messages as will do.

use std::sync::Arc;

use hexad_model::Result;
use hexad_plan::{Var, VarSet};

use super::{Fragment, Location, Planner, RequiredProperties};
use crate::dispatch::{Branch, Start};
use crate::physical::{Fold, Join, JoinKind, Op, Operand, Reduce, Route, ShardIndex, truth};
use crate::protocol::Source;
use crate::rows::Batch;

/// An exchange that is free to choose its receivers uses one for this many rows.
const ROWS_PER_RECEIVER: f64 = 20_000.0;
/// A broadcast that makes about this many extra copies of rows is made on an estimate. A larger one waits for the real count.
const BLIND_BROADCAST_ROWS_MAX: f64 = 50_000.0;
/// Among so few shards, a stage that only moves rows costs less than shipping them before they are known to be many.
const COUNTED_IN_PLACE_SHARDS_MAX: f64 = 8.0;
/// Leaving the larger side where it is saves a stage, which is worth shipping this many more rows.
const STAGE_ROWS: f64 = 4_000.0;
/// So many seeks cost about as much as a stage of two tasks.
const REPEATED_SEEKS_MAX: f64 = 500.0;
/// With no more rows than this on average, every task is likely to return its own.
const KEPT_ROWS_PER_TASK: f64 = 8.0;
/// Up to this many rows are tested for hubs whenever they are sent home, in case their incoming edges are wanted later.
const HUB_TESTED_ROWS_MAX: f64 = 20_000.0;
/// Up to this many rows are sent to their key's shard whole, which costs less than a stage that sends only the keys.
const HOMED_ROWS_MAX: f64 = 20_000.0;

impl Planner<'_> {
    /// A fragment that may be copied.
    pub(super) async fn share(
        &mut self,
        fragment: Fragment,
        required: &RequiredProperties,
    ) -> Result<Fragment> {
        let reads_once = |start: &Start| matches!(start, Start::Given(_));
        if fragment.has_work() || fragment.branches.iter().any(|branch| reads_once(&branch.start)) {
            return self.run(fragment.trim(required), Route::Stay).await;
        }
        Ok(fragment)
    }

    /// As [`Planner::share`], for rows whose `keys` are about to be looked up. The stage that stores them also
    /// takes them to the key's shard, if there is one key and they are few. Rows that cost less than a stage to find
    /// are not stored at all: each of their `readers` finds them again.
    pub(super) async fn share_by(
        &mut self,
        mut fragment: Fragment,
        keys: &VarSet,
        readers: usize,
        required: &RequiredProperties,
    ) -> Result<Fragment> {
        if let [key] = keys.to_vec()[..]
            && fragment.certain.contains(key)
            && fragment.rows <= self.tuned(HOMED_ROWS_MAX)
            && (fragment.location != Location::Unplaced || fragment.has_work())
        {
            fragment = self.move_home(fragment, key, true, required).await?;
        }
        // Storing many rows takes a task on each of their shards. A few come here, and so save a task later.
        let tasks = fragment.shards(self.near_shard).len() as f64;
        let pairs_of_tasks =
            if fragment.rows > KEPT_ROWS_PER_TASK * tasks { (tasks / 2.0).max(1.0) } else { 1.0 };
        if fragment.cost_to_repeat() * (readers as f64 - 1.0)
            <= self.tuned(REPEATED_SEEKS_MAX * pairs_of_tasks)
        {
            return Ok(fragment);
        }
        if let Location::Home { var, hub_free: false } = fragment.location
            && keys.contains(var)
            && fragment.has_work()
            && self.shards() > 1
        {
            // The rows stay where they are, and the stage finds out whether any is a hub.
            return self.run(fragment.trim(required), Route::Home { var, count_hubs: true }).await;
        }
        self.share(fragment, required).await
    }

    /// Runs a pipeline that has grown too long, so that the next operator starts a new one.
    pub(super) async fn cut_if_long(
        &mut self,
        fragment: Fragment,
        required: &RequiredProperties,
    ) -> Result<Fragment> {
        if fragment.is_long() { self.share(fragment, required).await } else { Ok(fragment) }
    }

    /// The rows that bind `var`, and those that do not.
    pub(super) async fn split_by_bound(
        &mut self,
        fragment: Fragment,
        var: Var,
        required: &RequiredProperties,
    ) -> Result<[Fragment; 2]> {
        let fragment = self.share(fragment, required).await?;
        let mut bound = fragment.clone().then(Op::KeepIf { var, bound: true });
        bound.vars.insert(var);
        bound.certain.insert(var);
        let others = fragment.vars.difference(&VarSet::of(var));
        let unbound = fragment.then(Op::KeepIf { var, bound: false }).narrowed(&others);
        // Often one of them is empty, and saves all the work that would follow.
        Ok([self.share(bound, required).await?, self.share(unbound, required).await?])
    }

    /// Sends rows from the query's text with the tasks that will use them.
    fn place(fragment: Fragment, location: Location, cut: impl Fn(Batch) -> Vec<(usize, Batch)>) -> Fragment {
        let mut fragment = Fragment { location, ..fragment };
        for branch in &mut fragment.branches {
            if let Start::Unplaced(batch) = &mut branch.start {
                let parts = cut(std::mem::take(batch)).into_iter();
                branch.start = Start::Given(
                    parts.map(|(shard, rows)| (shard as ShardIndex, Source::Rows(rows))).collect(),
                );
            }
        }
        fragment
    }

    pub(super) async fn move_to_shard(
        &mut self,
        fragment: Fragment,
        shard: ShardIndex,
        required: &RequiredProperties,
    ) -> Result<Fragment> {
        if fragment.location == Location::Unplaced || fragment.shards(self.near_shard)[..] == [shard] {
            return Ok(Self::place(fragment, Location::Shard(shard), |batch| vec![(shard.into(), batch)]));
        }
        self.run(fragment.trim(required), Route::To(vec![shard])).await
    }

    /// A copy of every row on every shard. The next operator must keep each row on one shard only.
    pub(super) async fn move_everywhere(
        &mut self,
        fragment: Fragment,
        required: &RequiredProperties,
    ) -> Result<Fragment> {
        let shards = self.shards();
        if fragment.is_unit() || shards == 1 {
            return Ok(Self::place(fragment, Location::Scattered, |batch| {
                vec![batch; shards].into_iter().enumerate().collect()
            }));
        }
        self.run(fragment.trim(required), Route::To((0..shards as ShardIndex).collect())).await
    }

    /// With `count_hubs`, also finds out whether the values' incoming edges are all there.
    pub(super) async fn move_home(
        &mut self,
        fragment: Fragment,
        var: Var,
        count_hubs: bool,
        required: &RequiredProperties,
    ) -> Result<Fragment> {
        if self.shards() == 1 || matches!(fragment.location, Location::Home { var: home, .. } if home == var)
        {
            return Ok(fragment);
        }
        if let Some(hub_free) = self.unplaced_hub_free(&fragment, var) {
            let cut = |batch: Batch| {
                let homes: Vec<_> = batch.column(var).iter().map(|id| self.layout.home(*id)).collect();
                batch.split(self.shards(), &homes)
            };
            return Ok(Self::place(fragment, Location::Home { var, hub_free }, cut));
        }
        let count_hubs = count_hubs || fragment.rows <= self.tuned(HUB_TESTED_ROWS_MAX);
        self.run(fragment.trim(required), Route::Home { var, count_hubs }).await
    }

    /// To the incoming edges of `var`. Unless the result is at [`Location::Home`], rows with a hub are on
    /// every shard, and the next operator must be the one that reads those edges.
    pub(super) async fn move_to_objects(
        &mut self,
        fragment: Fragment,
        var: Var,
        required: &RequiredProperties,
    ) -> Result<Fragment> {
        if self.shards() == 1 || fragment.location == (Location::Home { var, hub_free: true }) {
            return Ok(fragment);
        }
        if self.layout.hubs.iter().len() == 0 || self.unplaced_hub_free(&fragment, var) == Some(true) {
            return self.move_home(fragment, var, true, required).await;
        }
        if let Some(parts) = self.listed_by_objects(&fragment, var) {
            return Ok(Self::place(fragment, Location::Scattered, |_| parts.clone()));
        }
        self.run(fragment.trim(required), Route::Object(var)).await
    }

    /// `None` unless the rows are all still here, as they were written.
    fn unplaced_hub_free(&self, fragment: &Fragment, var: Var) -> Option<bool> {
        let hub_free = |start: &Start| match start {
            Start::Unplaced(batch) => Some(!batch.column(var).iter().any(|id| self.is_hub(*id))),
            _ => None,
        };
        let mut branches = fragment.branches.iter().map(|branch| hub_free(&branch.start));
        branches.try_fold(true, |all, free| Some(all && free?)).filter(|_| !fragment.has_work())
    }

    /// Some shards to share `rows` rows.
    pub(super) fn receivers(&self, rows: f64) -> Vec<ShardIndex> {
        self.dispatcher.receivers((rows / self.tuned(ROWS_PER_RECEIVER)).ceil().max(1.0) as usize)
    }

    /// Folds rows that agree on `keys`: first in each task, and then where they meet.
    pub(super) async fn reduce(&mut self, fragment: Fragment, keys: &VarSet, fold: Fold) -> Result<Fragment> {
        let op =
            |fold, complete| Op::Reduce(Reduce { keys: keys.to_vec(), fold, complete, finishes: complete });
        let fragment = if self.is_gathered(&fragment, keys) {
            fragment
        } else if let Some(objects) = self.scanned_objects(&fragment, keys) {
            return Box::pin(self.reduce_by_objects(fragment, keys, fold, objects)).await;
        } else {
            self.gather_partials(fragment.then(op(fold.before_shipping(), false)).narrowed(keys), keys)
                .await?
        };
        let rows = fragment.groups(keys);
        Ok(Fragment { may_repeat: false, rows, ..fragment.then(op(fold, true)).narrowed(keys) })
    }

    /// Whether rows that agree on `keys` are sure to be in one task.
    pub(super) fn is_gathered(&self, fragment: &Fragment, keys: &VarSet) -> bool {
        fragment.branches.len() == 1 && (fragment.is_grouped_by(keys) || self.shards() == 1)
    }

    /// As [`Planner::gather`], after each task has folded its own rows that agree on `keys`.
    pub(super) async fn gather_partials(&mut self, partials: Fragment, keys: &VarSet) -> Result<Fragment> {
        let tasks = partials.shards(self.near_shard).len() * partials.branches.len();
        let rows = partials.rows.min(partials.groups(keys) * tasks as f64);
        self.gather(Fragment { rows, ..partials }, keys).await
    }

    /// Brings rows that agree on `keys` into one task.
    pub(super) async fn gather(&mut self, fragment: Fragment, keys: &VarSet) -> Result<Fragment> {
        let shards = self.receivers(if keys.is_empty() { 1.0 } else { fragment.rows });
        let route = match keys.to_vec()[..] {
            // A key's own shard has its text and its triples, which are often wanted next.
            [var] if shards.len() > 1 && 2 * shards.len() >= self.shards() => {
                Route::Home { var, count_hubs: false }
            }
            _ => Route::Hash { vars: keys.to_vec(), shards },
        };
        self.run(fragment, route).await
    }

    /// Each different combination of `vars` once.
    pub(super) async fn distinct(&mut self, fragment: Fragment, vars: &VarSet) -> Result<Fragment> {
        if fragment.is_unit() {
            return Ok(fragment);
        }
        let vars = vars.intersection(&fragment.vars);
        self.reduce(fragment, &vars, Fold::Nothing).await
    }

    /// The natural join of two fragments.
    pub(super) async fn join_fragments(
        &mut self,
        a: Fragment,
        b: Fragment,
        required: &RequiredProperties,
    ) -> Result<Fragment> {
        if a.is_unit() || b.is_unit() {
            return Ok(if a.is_unit() { b } else { a });
        }
        let keys = a.certain.intersection(&b.certain);
        let (large, small) = if a.rows >= b.rows { (a, b) } else { (b, a) };
        self.join_on(large, small, &keys, JoinKind::Inner, required).await
    }

    /// Joins on the shards of `left`, if `right` is small enough to send to all of them. It then filters
    /// `left` sideways, before a row of it is shipped. Otherwise both are cut by the keys.
    pub(super) async fn join_on(
        &mut self,
        mut left: Fragment,
        right: Fragment,
        keys: &VarSet,
        kind: JoinKind,
        required: &RequiredProperties,
    ) -> Result<Fragment> {
        if left.is_empty() {
            return Ok(left);
        }
        let shared = left.vars.intersection(&right.vars).union(keys);
        let left_want = required.and(&shared);
        let right_want = match kind {
            JoinKind::Inner => left_want.clone(),
            JoinKind::Left => RequiredProperties { cap: None, ..left_want.clone() },
            JoinKind::Mark(_) | JoinKind::Minus { .. } => RequiredProperties::set_of(shared),
        };
        let mut right = right.trim(&right_want);
        let follow = |fragment: &Fragment| fragment.route_by_keys().filter(|_| fragment.is_grouped_by(keys));
        // If the keys say where each row of `left` is, every row of `right` is needed on one shard only.
        if let Some(route) = follow(&left) {
            let right = self.store(right, route).await?;
            return Ok(self.probe(left, right, keys, kind));
        }
        let targets = left.shards(self.near_shard);
        if right.rows * (targets.len() - 1) as f64 > self.tuned(BLIND_BROADCAST_ROWS_MAX) {
            right = if keys.is_empty()
                || follow(&right).is_some()
                || targets.len() as f64 <= self.tuned(COUNTED_IN_PLACE_SHARDS_MAX)
            {
                self.share(right, &right_want).await?
            } else {
                // The stage that counts it takes it to where it would be joined, so that none is needed just to move it.
                let shards = self.receivers(left.rows + right.rows);
                self.run(right, Route::Hash { vars: keys.to_vec(), shards }).await?
            };
        }

        let route = if keys.is_empty()
            || right.rows * targets.len() as f64 <= self.tuned(left.rows + right.rows + STAGE_ROWS)
        {
            if left.location == Location::Unplaced {
                left = self.move_to_shard(left, self.near_shard, required).await?;
            }
            Route::To(targets.to_vec())
        } else {
            let shards = self.receivers(left.rows + right.rows);
            let route = match (follow(&right), &right.location) {
                // The count has shown that it needs far more shards.
                (Some(Route::Hash { shards: few, .. }), _) if 2 * few.len() < shards.len() => {
                    Route::Hash { vars: keys.to_vec(), shards }
                }
                (Some(route), _) => route,
                (None, &Location::Shard(shard)) if shards.len() <= 2 => Route::To(vec![shard]),
                (None, _) => Route::Hash { vars: keys.to_vec(), shards },
            };
            left = self.run(left.trim(&left_want), route.clone()).await?;
            route
        };
        let right = self.store(right, route).await?;
        Ok(self.probe(left, right, keys, kind))
    }

    /// As [`Planner::run`], without a stage for rows that are stored there already.
    async fn store(&mut self, fragment: Fragment, route: Route) -> Result<Fragment> {
        let is_there = match (&route, &fragment.location) {
            (Route::Home { var, .. }, Location::Home { var: home, .. }) => var == home,
            (Route::To(shards), Location::Shard(shard)) => shards[..] == [*shard],
            _ => fragment.route_by_keys().as_ref() == Some(&route),
        };
        // A task takes each of its inputs once, so the join's other side must not start from the same rows.
        if let [Branch { start: Start::Stored(rows), ops, .. }] = &fragment.branches[..]
            && is_there
            && ops.is_empty()
            && Arc::strong_count(rows) == 1
        {
            return Ok(fragment);
        }
        self.run(fragment, route).await
    }

    /// `right` is stored where `left` will look for it.
    fn probe(&mut self, left: Fragment, mut right: Fragment, keys: &VarSet, kind: JoinKind) -> Fragment {
        let Some(Start::Stored(build)) = right.branches.pop().map(|branch| branch.start) else {
            return match kind {
                JoinKind::Inner => Fragment::empty(),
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
