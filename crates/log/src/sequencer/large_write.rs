//! A write whose quads have gone around the log, as the files of a load.
//!
//! It is checked as a write is, and its entry is that of the load's commit. Only the leader sees the difference.

use hexad_model::{BUCKETS, Bucket, Commit, Id};

use super::{Draft, Sequencer, Verdict};
use crate::loads::{LoadOutcome, LoadRecord, LoadStep};
use crate::record::{Outcome, Provisos, Remarks, StagedChanges, Write};

impl Sequencer {
    pub(super) fn large_write(
        &mut self,
        write: &Write,
        changes: &StagedChanges,
        Provisos { hidden, absent }: &Provisos,
        Remarks { idle, turn }: Remarks<'_>,
        draft: &mut Draft,
    ) -> Verdict {
        let StagedChanges { load, ref staged, additions, .. } = *changes;
        let (time_ms, is_kept, turn) = (draft.effect.time_ms, turn.is_some(), turn.unwrap_or(load));
        let is_open = self.state.layout.loads.contains(&load);
        if is_open {
            let graphs = draft.loaded_targets().chain(write.clears.iter().copied());
            self.claim.let_load_pass(graphs, Some(turn), &self.state.layout, time_ms)?;
        }
        // One that has ended is told how. It may be its own commit that has changed what it read.
        if is_open
            && let Err(refusal) = self
                .check_absent(absent, write.looked_up_at)
                .and_then(|()| idle.map_or(Ok(()), |idle| self.check_idle(write, idle, |id| id)))
                .and_then(|()| self.check_reads(write, hidden.as_deref()))
        {
            if refusal == Outcome::Conflict
                && let Some(opened_ms) = self.heartbeats.opened_ms.get(&load)
            {
                self.claim.note_conflict(write, turn, time_ms.saturating_sub(*opened_ms), is_kept, time_ms);
            }
            return Err(refusal);
        }
        let step = LoadStep::CommitBounded { staged: staged.clone(), additions, bound: None };
        let outcome = self.enter_load(&LoadRecord::Step(load, step), &write.clears, draft)?;
        if outcome == Outcome::Load(LoadOutcome::Committed(draft.commit)) {
            if let Some(idle) = idle {
                // It is a write even if all its deletes were left out, or that would tell which terms have ids.
                if !std::mem::replace(&mut draft.effect.is_write, true) {
                    self.window.record_load(draft.commit, Vec::new(), draft.loaded_graphs());
                }
                draft.unlist(idle, |id| id);
            }
            self.window.record_removals(draft.commit);
            self.claim.note_large_commit(write, turn, time_ms);
        } else {
            draft.effect.key = None;
        }
        Ok(outcome)
    }

    fn check_reads(&self, write: &Write, hidden: Option<&[Id]>) -> Result<(), Outcome> {
        if !self.has_conflict(write, |id| id) {
            return Ok(());
        }
        self.check_conflicts_are_hidden(write, |id| id, hidden.ok_or(Outcome::Conflict)?)
    }

    fn check_absent(&self, hashes: &[u64], looked_up_at: Commit) -> Result<(), Outcome> {
        if hashes.is_empty() {
            return Ok(());
        }
        let adoptions = (0..BUCKETS as Bucket).map(|bucket| self.state.loads.terms_adopted_at(bucket));
        let at_least = adoptions.fold(self.terms.forgotten_through(), Ord::max);
        if looked_up_at < at_least {
            return Err(Outcome::StaleLookup { at_least });
        }
        match hashes.iter().any(|&hash| self.terms.has_hash(hash)) {
            true => Err(Outcome::StaleLookup { at_least: self.last }),
            false => Ok(()),
        }
    }
}
