//! Groups a scan by its objects where they are.
//!
//! All entries of an object are on its own shard, and in order, unless it is a hub. So the scan is cut in two, and only the rows
//! of hubs are shipped.

use hexad_model::{Id, Result, Side};
use hexad_plan::{Var, VarSet};

use super::{Fragment, Location, Planner};
use crate::dispatch::{Branch, Start};
use crate::physical::{Fold, Op, Reduce, Route};
use crate::protocol::Source;
use crate::rows::Batch;

/// Fewer groups are as soon shipped.
const OBJECTS_MIN: f64 = 50_000.0;
/// Each hub costs every shard two seeks, which is worth shipping this many rows.
const ROWS_PER_SEEK: f64 = 100.0;
/// Every task is sent a range for each.
const HUBS_MAX: usize = 4_096;

impl Planner<'_> {
    /// The object and the sorted hubs, if the fragment is one long scan by objects, which are among the `keys`.
    pub(super) fn scanned_objects(&self, fragment: &Fragment, keys: &VarSet) -> Option<(Var, Vec<Id>)> {
        let [Branch { start: Start::Given(sources), ops, .. }] = &fragment.branches[..] else { return None };
        let [Op::Match(scan), rest @ ..] = &ops[..] else { return None };
        let var = scan.leading_var().filter(|&var| keys.contains(var))?;
        let is_plain_scan = scan.order.side() == Side::Object
            && scan.order.positions()[scan.prefix_len()] == 2
            && scan.within.is_none()
            && sources
                .iter()
                .all(|(_, source)| matches!(source, Source::Rows(rows) if *rows == Batch::blank(1)))
            && rest.iter().all(|op| matches!(op, Op::Filter(_) | Op::Project { .. }))
            && fragment.certain.contains(var);
        if !is_plain_scan || self.layout.hubs.iter().len() > HUBS_MAX {
            return None;
        }
        let mut hubs =
            Vec::from_iter(self.layout.hubs.iter().map(|(id, _)| id).filter(|&id| self.is_hub(id)));
        hubs.sort_unstable();
        let cost = OBJECTS_MIN + ROWS_PER_SEEK * (hubs.len() * self.shards()) as f64;
        (fragment.groups(&VarSet::of(var)) >= self.tuned(cost)).then_some((var, hubs))
    }

    /// As [`Planner::reduce`], with what [`Planner::scanned_objects`] has found.
    pub(super) async fn reduce_by_objects(
        &mut self,
        scan: Fragment,
        keys: &VarSet,
        fold: Fold,
        (var, hubs): (Var, Vec<Id>),
    ) -> Result<Fragment> {
        let op =
            |fold, complete| Op::Reduce(Reduce { keys: keys.to_vec(), fold, complete, finishes: complete });
        let within = |ranges| {
            let mut part = scan.clone();
            let Op::Match(scan) = &mut part.branches[0].ops[0] else { unreachable!("it is a scan") };
            scan.within = Some(ranges);
            part
        };
        let after = |hub: &Id| Id(hub.0 + 1);
        let gaps =
            [Id(0)].into_iter().chain(hubs.iter().map(after)).zip(hubs.iter().copied().chain([Id::MAX]));
        let mut parts =
            vec![within(gaps.map(|(start, end)| start..end).filter(|gap| !gap.is_empty()).collect())];
        if !hubs.is_empty() {
            let partials = within(hubs.iter().map(|hub| *hub..after(hub)).collect())
                .then(op(fold.before_shipping(), false));
            parts.push(self.run(partials.narrowed(keys), Route::Home { var, count_hubs: false }).await?);
        }
        Ok(Fragment {
            location: Location::Home { var, hub_free: false },
            rows: scan.groups(keys),
            may_repeat: false,
            value_counts: scan.narrowed(keys).value_counts,
            ..Fragment::union(parts).then(op(fold, true)).narrowed(keys)
        })
    }
}
