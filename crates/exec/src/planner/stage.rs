//! Has a fragment's pending operators run as a stage, and works out what is known of the rows afterwards.

use std::sync::Arc;

use hexad_model::{Id, Result};
use hexad_plan::Var;

use super::{Fragment, Location, Planner};
use crate::dispatch::{Branch, Outcome, Spent, Stage, Start};
use crate::physical::{ENTRY, Op, Route};
use crate::rows::Buffer;

/// Each branch of a gathered stage has its own copy of its rows.
const GATHERED_BRANCHES_MAX: f64 = 8.0;
/// A stage that gives more rows than this is worth the cores of many nodes.
const GATHERED_ROWS_MAX: f64 = 50_000.0;
/// The text of more rows than this is better read where it is than fetched.
const FETCHED_TERMS_MAX: f64 = 256.0;

impl Planner<'_> {
    /// The fragment that comes back has one branch and no work left, or is empty.
    pub(super) async fn run(&mut self, fragment: Fragment, route: Route) -> Result<Fragment> {
        self.run_with_text(fragment, route, &[]).await
    }

    /// As [`Self::run`]. Shards may send along what they have of the text of `text_columns`.
    pub(super) async fn run_with_text(
        &mut self,
        mut fragment: Fragment,
        mut route: Route,
        text_columns: &[Var],
    ) -> Result<Fragment> {
        if fragment.is_empty() {
            return Ok(fragment);
        }
        fragment.check_fits_in_messages()?;
        let is_gathered = self.is_better_gathered(&fragment);
        if is_gathered && route == Route::Stay {
            route = fragment.route_back(self.near_shard);
        }
        if self.is_analysed {
            self.trace_start(&fragment, &route);
        }
        let was_combined =
            matches!(fragment.branches[0].ops.last(), Some(Op::Reduce(_))) && route != Route::Stay;
        let stage = Stage {
            branches: std::mem::take(&mut fragment.branches),
            route: &route,
            is_gathered,
            expected_bytes: fragment.rows * (fragment.vars.iter().count() * size_of::<Id>()) as f64,
            text_columns,
        };
        let Outcome { relation, tasks, was_direct, rows, hub_rows, senders, spent } =
            self.dispatcher.run(stage).await?;
        self.absorb(spent);
        self.absorb_own_usage()?;
        self.trace_end(tasks, was_direct, rows)?;

        let Some(relation) = relation else { return Ok(Fragment::empty()) };
        let only = relation.shards().next().filter(|_| relation.shards().len() == 1);
        let location = match route {
            _ if self.shards() == 1 => Location::Shard(0),
            Route::Home { var, count_hubs } => Location::Home { var, hub_free: count_hubs && hub_rows == 0 },
            Route::Object(var) if hub_rows == 0 => Location::Home { var, hub_free: true },
            Route::Stay if matches!(fragment.location, Location::Home { .. } | Location::Hashed { .. }) => {
                fragment.location
            }
            Route::Hash { vars, shards } if shards.len() > 1 => Location::Hashed { vars, shards },
            _ => only.map_or(Location::Scattered, Location::Shard),
        };
        let start = Start::Stored(relation);
        let may_repeat = fragment.may_repeat || (was_combined && senders > 1);
        let mut stored = Fragment {
            certain: fragment.certain,
            may_repeat,
            value_counts: fragment.value_counts,
            ..Fragment::new(start, fragment.vars.clone(), location, rows as f64)
        };
        fragment.vars.iter().for_each(|var| stored.limit_values(var, rows as f64));
        Ok(stored)
    }

    /// Whether this node had better do all of the fragment's work, in place of sending its rows out and back.
    fn is_better_gathered(&self, fragment: &Fragment) -> bool {
        fragment.branches.iter().all(Branch::can_be_gathered)
            && fragment.branches.len() as f64 <= self.tuned(GATHERED_BRANCHES_MAX).min(GATHERED_BRANCHES_MAX)
            && self.shards() > 1
            && fragment.rows <= GATHERED_ROWS_MAX
            && fragment.branches.iter().all(|branch| branch.pairs_without_keys() <= GATHERED_ROWS_MAX)
            && (fragment.rows <= FETCHED_TERMS_MAX || !fragment.reads_text_at_home())
    }

    /// Brings a fragment's rows here.
    pub(super) async fn collect(&mut self, fragment: Fragment) -> Result<Arc<Buffer>> {
        let fragment = self.run(fragment, Route::To(vec![ENTRY])).await?;
        self.received(fragment).await
    }

    pub(super) async fn received(&self, mut fragment: Fragment) -> Result<Arc<Buffer>> {
        let Some(Start::Stored(relation)) = fragment.branches.pop().map(|branch| branch.start) else {
            return Ok(Arc::new(self.site.buffer()));
        };
        self.dispatcher.receive(&relation).await
    }

    pub fn absorb_own_usage(&mut self) -> Result<()> {
        let spent = self.dispatcher.take_spent()?;
        self.absorb(spent);
        Ok(())
    }

    fn absorb(&mut self, spent: Spent) {
        self.truncated |= spent.truncated;
        self.trace.spent.add(spent);
    }
}
