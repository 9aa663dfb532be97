//! Joins rows that are still at the coordinator, as those of a list or of a walk are, with the edges into hubs among them.
//!
//! A hub's edges are on the shards of their subjects, and there may be millions. So the rows go to every shard with the tasks, and
//! what they find stays where it is (journal/work-at-size.md).

use hexad_model::{HubState, Id, Result, Side};
use hexad_plan::{Triple, Var};

use super::{Fragment, Location, Planner, RequiredProperties};
use crate::dispatch::{Branch, Start};
use crate::rows::Batch;

/// More copies of ids are made by a stage, which has its memory reserved.
const COPIED_IDS_MAX: f64 = 16_384.0;

impl Planner<'_> {
    /// The rows of `fragment` whose `var` passes a test, and the others, if they are at hand and the first are few but not none.
    fn listed_apart(&self, fragment: &Fragment, var: Var, test: impl Fn(Id) -> bool) -> Option<[Batch; 2]> {
        let [Branch { start: Start::Unplaced(rows), .. }] = &fragment.branches[..] else { return None };
        let ids = rows.get(var).filter(|_| !fragment.has_work() && self.shards() > 1)?;
        let copied_ids = ids.iter().filter(|id| test(**id)).count() * rows.columns.len() * self.shards();
        (copied_ids > 0 && copied_ids as f64 <= self.tuned(COPIED_IDS_MAX).min(COPIED_IDS_MAX))
            .then(|| [true, false].map(|passes| rows.clone().filter(|row| test(ids[row]) == passes)))
    }

    /// For each shard, the rows that [`Planner::move_to_objects`] takes there, if that needs no stage.
    pub(super) fn listed_by_objects(&self, fragment: &Fragment, var: Var) -> Option<Vec<(usize, Batch)>> {
        let [hubs, others] = self.listed_apart(fragment, var, |id| self.is_hub(id))?;
        let homes = Vec::from_iter(others.column(var).iter().map(|id| self.layout.home(*id)));
        let mut parts = vec![hubs; self.shards()];
        others.split(self.shards(), &homes).into_iter().for_each(|(shard, rows)| parts[shard].append(rows));
        Some(parts.into_iter().enumerate().collect())
    }

    /// The join with the edges into the `triple`'s object, on the shards of its subject. If no listed row has a hub there, the rows
    /// come back as the error. `required` is what is needed afterwards, which includes the subject.
    pub(super) async fn match_listed_hubs(
        &mut self,
        fragment: Fragment,
        triple: &Triple,
        required: &RequiredProperties,
    ) -> Result<Result<Fragment, Fragment>> {
        let has_spread = |id| self.hub_state(id) == HubState::Spread;
        let subject = triple.subject.var().filter(|&var| !fragment.vars.contains(var));
        let apart = triple.object.var().and_then(|var| self.listed_apart(&fragment, var, has_spread));
        let (Some(subject), Some([hubs, others])) = (subject, apart) else { return Ok(Err(fragment)) };
        let part = |rows| Fragment { may_repeat: fragment.may_repeat, ..Fragment::of(rows) };
        let mut found = self.match_triple(part(hubs), triple, Side::Object, required).await?;
        found.location = Location::Home { var: subject, hub_free: false };
        if others.is_empty() {
            return Ok(Ok(found));
        }
        let rest = self.match_triple(part(others), triple, Side::Object, required).await?;
        let (rest, location) =
            (self.move_home(rest, subject, false, required).await?, found.location.clone());
        Ok(Ok(Fragment { location, ..Fragment::union([found, rest]) }))
    }
}
