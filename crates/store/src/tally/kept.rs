//! The counts that a store was lately asked for, each as of some commit.
//!
//! What a shard holds at a commit never changes, so such a count stays true through flushes and merges. It is of use for as long
//! as that commit can still be read, and the clears between it and a snapshot are of small graphs.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use hexad_model::{Commit, GraphTarget, Id, Order, Result, Side};
use hexad_runtime::{CacheShare, Pool, Reservation};
use parking_lot::Mutex;

use super::part::Part;
use super::{BATCH_ROWS, ENTRIES_PER_LOOK_UP, Question, TALLY_STEP_ENTRIES, commits_between};
use crate::entry::Entry;
use crate::snapshot::View;
use crate::{Cache, Matches, ShardStore, Snapshot};

const QUESTIONS_MAX: usize = 32;
/// They are found in one step, and take 40 bytes each.
const CLEARED_QUADS_MAX: usize = 16 << 10;
/// A count is dropped once it has been brought up to date so often with nobody asking.
const IDLE_UPDATES_MAX: u32 = 2000;

pub(super) struct Counts {
    at: Commit,
    pub groups: Vec<(Id, u64)>,
    /// `None` for a single count that is only a part of a kept one.
    charge: Option<(Reservation, crate::gauge::Share)>,
}

impl Counts {
    pub fn is_part(&self) -> bool {
        self.charge.is_none()
    }
}

/// A kept answer that a count starts from.
pub(super) struct Earlier {
    /// The same layers at its commit.
    pub view: Arc<View>,
    pub counts: Arc<Counts>,
    /// A tombstone for each quad that a clear removed between that commit and the snapshot, sorted.
    pub cleared: Vec<Entry>,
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

    /// The kept answer to `question`, which now counts as asked for.
    pub(super) fn renew(&self, question: &Question) -> Option<Arc<Counts>> {
        let mut all = self.all.lock();
        let position = all.iter().position(|kept| kept.question == *question)?;
        all[position].idle_updates = 0;
        all[position..].rotate_left(1);
        all.last().map(|kept| kept.counts.clone())
    }

    fn find(&self, question: &Question) -> Option<Arc<Counts>> {
        let all = self.all.lock();
        let answering =
            all.iter().filter(|kept| kept.question == *question || kept.question.includes(question));
        let Kept { question: wider, counts, .. } = answering.max_by_key(|kept| kept.counts.at)?;
        if wider == question {
            return Some(counts.clone());
        }
        let only = question.prefix.get(wider.prefix.len());
        let groups = counts.groups.iter().filter(|(group, _)| only.is_none_or(|only| only == group));
        let groups = vec![(Id::UNBOUND, groups.map(|(_, count)| count).sum())];
        Some(Arc::new(Counts { at: counts.at, groups, charge: None }))
    }

    /// The kept answer to `question`, if it is a good place to start from.
    pub(super) fn nearest(&self, question: &Question, view: &View) -> Result<Option<Earlier>> {
        let counts = self.find(question);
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
        let older = if earlier.at > view.at { view } else { &earlier };
        let cleared = if cleared_at < commits.start {
            Some(Vec::new())
        } else {
            cleared_quads(older, question, &commits)?
        };
        let Some(cleared) = cleared else { return Ok(None) };
        // A bulk load is counted faster by its ranks.
        let entries = |commits| -> Result<u64> {
            Ok(Part::all(view, question.order, &question.keys(), commits)?.iter().map(Part::len).sum())
        };
        let changed = entries(Some(&commits))?;
        let is_near = changed <= 4 * TALLY_STEP_ENTRIES || changed * ENTRIES_PER_LOOK_UP <= entries(None)?;
        Ok(is_near.then(|| Earlier { view: Arc::new(earlier), counts, cleared }))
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
            (gauge.get() + bytes as u64 <= CacheShare::Counts.bytes_max(&view.memory) as u64).then(|| {
                let charge = Some((self.cache.charge(bytes), gauge.add(bytes as u64)));
                Arc::new(Counts { at: view.at, groups: groups.to_vec(), charge })
            })
        });
        all.extend(counts.map(|counts| Kept { question: question.clone(), counts, idle_updates: 0 }));
        if all.len() > QUESTIONS_MAX {
            all.remove(0);
        }
    }
}

/// What `view` has of the graphs that `commits` clear, as in [`Earlier::cleared`]. `None` unless that is little, and can be found.
fn cleared_quads(view: &View, question: &Question, commits: &Range<Commit>) -> Result<Option<Vec<Entry>>> {
    let mut graphs = Vec::new();
    for (_, target) in view.layers.clears.iter().filter(|(commit, _)| commits.contains(commit)) {
        match target {
            GraphTarget::One(graph) if !question.graphs.contains(graph) => {}
            GraphTarget::One(graph) if graph != Id::DEFAULT_GRAPH && graphs.len() < CLEARED_QUADS_MAX => {
                graphs.push(graph)
            }
            _ => return Ok(None),
        }
    }
    graphs.sort_unstable();
    graphs.dedup();
    let snapshot = Snapshot(Arc::new(view.clone()));
    if !graphs.is_empty() && question.order.side() != Side::Subject {
        return Ok(None);
    }
    let Some(pairs) = snapshot.subjects_in(&graphs, |count| count <= CLEARED_QUADS_MAX)? else {
        return Ok(None);
    };
    let subjects =
        Vec::from_iter(BTreeSet::from_iter(pairs.into_iter().map(|(_, subject)| [subject, Id(0), Id(0)])));
    let (mut scan, mut matches) = (snapshot.scan(Order::Spo, 1, subjects.clone()), Matches::default());
    let (mut cleared, mut read) = (Vec::new(), 0);
    while scan.next(&mut matches, BATCH_ROWS)? {
        let [_, predicates, objects, of_rows] = &matches.columns;
        for row in (0..matches.len()).filter(|&row| graphs.binary_search(&of_rows[row]).is_ok()) {
            let quad = Order::Spo.quad([
                subjects[matches.key[row] as usize][0],
                predicates[row],
                objects[row],
                of_rows[row],
            ]);
            cleared.push(Entry::new(question.order.key(quad).map(|id| id.0), commits.start, false));
        }
        read += matches.len();
        if cleared.len() > CLEARED_QUADS_MAX || read > CLEARED_QUADS_MAX * ENTRIES_PER_LOOK_UP as usize {
            return Ok(None);
        }
    }
    cleared.sort_unstable_by(Entry::order);
    Ok(Some(cleared))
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
