//! A write whose quads have gone around the log, as the files of a load.
//!
//! It is checked as a write is, and its entry is that of the load's commit. Only the leader sees the difference.

use hexad_model::Format;

use super::{Draft, Sequencer, Verdict};
use crate::loads::{LoadOutcome, LoadRecord, LoadStep};
use crate::record::{Outcome, StagedChanges, Write};

impl Sequencer {
    pub(super) fn large_write(
        &mut self,
        write: &Write,
        changes: &StagedChanges,
        draft: &mut Draft,
    ) -> Verdict {
        let StagedChanges { load, ref staged, additions, .. } = *changes;
        let time_ms = draft.effect.time_ms;
        // One that has ended is told how. It may be its own commit that has changed what it read.
        if self.state.layout.loads.contains(&load) && self.has_conflict(write, |id| id) {
            if self.state.layout.format >= Format::V16
                && let Some(opened_ms) = self.heartbeats.opened_ms.get(&load)
            {
                self.claim.note_conflict(write, load, time_ms.saturating_sub(*opened_ms), time_ms);
            }
            return Err(Outcome::Conflict);
        }
        let step = LoadStep::CommitBounded { staged: staged.clone(), additions, bound: None };
        let outcome = self.enter_load(&LoadRecord::Step(load, step), &write.clears, draft)?;
        if outcome == Outcome::Load(LoadOutcome::Committed(draft.commit)) {
            // Unlike a load, it may have deleted any quad.
            self.window.record_unknown(draft.commit);
            self.claim.note_commit(write, time_ms);
        } else {
            draft.effect.key = None;
        }
        Ok(outcome)
    }
}
