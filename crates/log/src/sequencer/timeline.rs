//! Records that change which past snapshots are kept, and what clients call them.

use std::sync::Arc;
use std::time::SystemTime;

use hexad_model::{Error, RandomId, Result, Timeline};
use raft::prelude::Entry;

use super::{Draft, Proposal, Sequencer, Verdict};
use crate::record::{Outcome, TimelineChange};
use crate::state::LayoutChange;

impl Sequencer {
    /// The entry with which a leader begins, and which gives its commits numbers of their own. `latest` end the log.
    pub fn draw_numbers(&mut self, latest: &[Entry], now: SystemTime, random: RandomId) -> Option<Proposal> {
        let layout = &self.state.layout;
        if layout.format < Timeline::LEADERS_DRAW_SINCE {
            return None;
        }
        // Raft begins each term with an empty entry. No client has seen those of the leaders that got no further.
        let unseen = latest.iter().rev().take_while(|it| it.data.is_empty() && it.context.is_empty()).count();
        let mut draft = self.draft(self.state.time_ms);
        let first = (draft.commit - unseen.max(1) as u64).max(layout.version + 1);
        let now_unix_us =
            now.duration_since(SystemTime::UNIX_EPOCH).map_or(0, |since| since.as_micros() as u64);
        let number = layout.timeline.draw_number(first, now_unix_us, random);
        draft.effect.layout = Some(LayoutChange::new(layout, draft.commit).counting_from(first, number));
        Some(self.finish(draft))
    }

    pub(super) fn change_timeline(&self, change: &TimelineChange, draft: &mut Draft) -> Result<Verdict> {
        let layout = &self.state.layout;
        let mut timeline = Timeline::clone(&layout.timeline);
        match *change {
            // Even if the tag is there, since the entry that added it may not be committed yet.
            TimelineChange::AddTag { ref name, commit } => timeline.add_tag(name, commit)?,
            TimelineChange::DeleteTag { ref name } => {
                if !timeline.delete_tag(name) {
                    return Err(Error::Invalid(format!("there is no tag called {name}")));
                }
            }
            TimelineChange::Age { .. } if draft.effect.time_ms < self.purge_needs.floor_held_until_ms => {
                return Ok(Err(Outcome::Refused("a purge is waiting for the floor to be synced".into())));
            }
            TimelineChange::Age { kept_ms, readable } => {
                timeline.age(self.state.last_write.min(readable), draft.effect.time_ms, kept_ms);
                if timeline == *layout.timeline {
                    return Ok(Err(Outcome::Refused("no snapshot has aged".into())));
                }
            }
            TimelineChange::Renumber { empty_at, now_unix_us } => {
                if self.state.loads.has_insert_after(empty_at) {
                    let reason = "the cluster is no longer empty: something was inserted during the restore";
                    return Ok(Err(Outcome::Refused(reason.into())));
                }
                timeline.renumber_after(0, draft.commit, now_unix_us);
            }
        }
        draft.effect.layout = Some(LayoutChange::new(layout, draft.commit).with_timeline(Arc::new(timeline)));
        Ok(Ok(draft.committed()))
    }
}
