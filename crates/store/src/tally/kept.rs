//! The counts that a store was lately asked for, each as of some commit.
//!
//! What a shard holds at a commit never changes, so such a count stays true through flushes and merges. It is of use for as long
//! as that commit can still be read, and no clear lies between it and a snapshot.

use std::sync::Arc;

use hexad_model::{Commit, GraphTarget, Id, Result};
use hexad_runtime::{Pool, Reservation};
use parking_lot::Mutex;

use super::part::Part;
use super::{ENTRIES_PER_LOOK_UP, Question, TALLY_STEP_ENTRIES, commits_between};
use crate::snapshot::View;
use crate::{Cache, ShardStore};

const QUESTIONS_MAX: usize = 32;
/// The counts of all of a node's stores may take one part in this many of the cache.
const CACHE_PARTS: u64 = 8;
/// A count is dropped once it has been brought up to date so often with nobody asking.
const IDLE_UPDATES_MAX: u32 = 2000;

pub(super) struct Counts {
    at: Commit,
    pub groups: Vec<(Id, u64)>,
    _charge: (Reservation, crate::gauge::Share),
}

struct Kept {
    question: Question,
    counts: Arc<Counts>,
    idle_updates: u32,
}

pub(crate) struct KeptCounts {
    /// The one that was asked for last is the last.
    all: Mutex<Vec<Kept>>,
    cache: Cache,
}

impl KeptCounts {
    pub fn new(cache: &Cache) -> Self {
        Self { all: Mutex::default(), cache: cache.clone() }
    }

    /// The kept answer to `question`, and `view` as it was at that commit, if that is a good place to start from.
    pub(super) fn nearest(
        &self,
        question: &Question,
        view: &View,
    ) -> Result<Option<(Arc<View>, Arc<Counts>)>> {
        let counts =
            self.all.lock().iter().find(|kept| kept.question == *question).map(|kept| kept.counts.clone());
        let is_readable = |at: Commit| (view.horizon..=view.applied).contains(&at);
        let Some(counts) = counts
            .filter(|counts| is_readable(counts.at) && is_readable(view.at) && view.overlays.is_empty())
        else {
            return Ok(None);
        };
        let earlier = View { at: counts.at, clears: view.layers.clears.up_to(counts.at), ..view.clone() };
        let commits = commits_between(&earlier, view);
        let clears = if earlier.at > view.at { &earlier.clears } else { &view.clears };
        let cleared_at = match question.graphs {
            GraphTarget::One(graph) => clears.cleared_at(graph),
            GraphTarget::Named | GraphTarget::All => clears.latest(),
        };
        if cleared_at >= commits.start {
            return Ok(None);
        }
        // A bulk load is counted faster by its ranks.
        let entries = |commits| -> Result<u64> {
            Ok(Part::all(view, question.order, &question.keys(), commits)?.iter().map(Part::len).sum())
        };
        let changed = entries(Some(&commits))?;
        let is_near = changed <= 4 * TALLY_STEP_ENTRIES || changed * ENTRIES_PER_LOOK_UP <= entries(None)?;
        Ok(is_near.then(|| (Arc::new(earlier), counts)))
    }

    /// Notes that `groups` answer `question` for `view`, unless there is no room.
    pub(super) fn keep(&self, question: &Question, view: &View, groups: &[(Id, u64)]) {
        if !view.overlays.is_empty() {
            return;
        }
        let mut all = self.all.lock();
        let known =
            all.iter().position(|kept| kept.question == *question).map(|position| all.remove(position));
        let counts = known.map(|known| known.counts).filter(|known| known.at >= view.at).or_else(|| {
            let (bytes, gauge) =
                (size_of::<Kept>() + size_of::<Counts>() + size_of_val(groups), self.cache.count_bytes());
            (gauge.get() + bytes as u64 <= view.memory.limit(Pool::Cache) as u64 / CACHE_PARTS).then(|| {
                let _charge = (self.cache.charge(bytes), gauge.add(bytes as u64));
                Arc::new(Counts { at: view.at, groups: groups.to_vec(), _charge })
            })
        });
        all.extend(counts.map(|counts| Kept { question: question.clone(), counts, idle_updates: 0 }));
        if all.len() > QUESTIONS_MAX {
            all.remove(0);
        }
    }
}

impl ShardStore {
    /// Whether [`Self::update_counts`] has anything to do.
    pub fn has_old_counts(&self) -> bool {
        let applied = self.applied();
        self.kept_counts.all.lock().iter().any(|kept| kept.counts.at < applied)
    }

    /// Brings the kept counts up to the latest commit, while the changes are few and in memory. It drops those that would
    /// have to be counted afresh.
    pub fn update_counts(&self) -> Result<()> {
        let all = &self.kept_counts.all;
        let questions =
            Vec::from_iter(all.lock().iter().map(|kept| (kept.question.clone(), kept.idle_updates)));
        for (question, idle_updates) in questions {
            let mut tally = self.snapshot(self.applied())?.tally(question.clone(), TALLY_STEP_ENTRIES)?;
            if tally.work.earlier.is_none() || idle_updates >= IDLE_UPDATES_MAX {
                all.lock().retain(|kept| kept.question != question);
                continue;
            }
            let mut charge = self.memory.empty(Pool::Background);
            while tally.step()?.is_some() {
                charge.force_grow(tally.size_bytes().saturating_sub(charge.bytes()));
            }
            tally.finish();
            if let Some(kept) = all.lock().iter_mut().find(|kept| kept.question == question) {
                kept.idle_updates = idle_updates + 1;
            }
        }
        Ok(())
    }
}
