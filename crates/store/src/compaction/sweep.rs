//! Merging each ordering whole, so that no entry of a deleted quad is left. They are ordinary merges, which keep what any
//! retained snapshot needs.

use hexad_model::{Commit, Order, Result};

use super::MergeChoice;
use super::job::Job;
use super::plan::{Plan, shortening};
use crate::ShardStore;

impl ShardStore {
    /// Does some milliseconds of the work that takes [`Self::swept_through`] to `through`. False if it has to wait: for a
    /// flush, for earlier snapshots to be given up, or for memory.
    pub fn sweep_step(&self, through: Commit) -> Result<bool> {
        let mut merges = self.merges.lock();
        let (layers, retained) = self.layers_and_retained();
        if retained.oldest < through || !layers.unlisted.is_empty() {
            return Ok(false);
        }
        let is_due = |&order: &Order| {
            merges.swept_through[order as usize] < through && !layers.runs.index(order).is_empty()
        };
        let Some(order) = Order::ALL.into_iter().find(is_due) else {
            drop(merges);
            return self.note_swept(through).map(|()| true);
        };
        if !merges.is_stepping(Some(order)) && merges.jobs.iter().all(|job| job.order != Some(order)) {
            if !self.has_room_to_merge() {
                return Ok(false);
            }
            let runs = layers.runs.list(Some(order));
            // One merge must take the whole list, so others may have to come first.
            let first =
                self.planner(&merges, &layers, &retained).cut_short(&runs, 0).or_else(|| shortening(&runs));
            let sweeps_through = first.is_none().then_some(through);
            let plan = Plan::new(Some(order), &runs, first.unwrap_or(0..runs.len()));
            let mut job = Job::new(self, &layers.runs, plan, None);
            job.sweeps_through = sweeps_through;
            merges.jobs.push(job);
        }
        drop(layers);
        self.step_next_job(merges, MergeChoice::Any, false)
    }
}
