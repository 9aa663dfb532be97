//! The log's part in a bulk load, whose data goes around the log as staged files.
//!
//! ```text
//! Open                                    shards stop splitting
//!   for each shard:  LockTerms            other loaders wait; live writers do not
//!                    ReserveIds           the loader then stages a dictionary with those ids
//!                    AdoptTerms           the dictionary joins the shard, and older lookups are void
//! PinHubs                                 the hubs stop changing; the loader then stages its runs
//! Commit                                  every shard adopts its runs, in this one commit
//! ```
//!
//! A live writer may number a term between the lock and the adoption that the staged dictionary holds too.
//! The writer's id wins, on every replica, because it was there first. The counters that the three steps
//! return tell the loader exactly which ids to check for this before it uses any of its own.
//!
//! Every record can be sent again, however late, and gets the same answer.

use std::collections::{BTreeMap, BTreeSet};

use hexad_model::{Bucket, Commit, Id, Layout, NodeId, Placement, ShardId, TermKind};
use serde::{Deserialize, Serialize};

use crate::record::Counters;

const OPEN_LOADS_MAX: usize = 1024;
/// How many committed loads are remembered, for clients that missed the answer.
const COMMITTED_LOADS_MAX: usize = 4096;

/// A load is named by the commit that opened it.
pub type LoadId = Commit;

#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum LoadRecord {
    /// `token` is random, and tells a repeated record from a new load.
    Open {
        token: u64,
    },
    Step(LoadId, LoadStep),
    /// Aborts the loads that have taken no step since this commit.
    Expire {
        idle_since: Commit,
    },
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum LoadStep {
    KeepAlive,
    /// Answers with the shard's counters when the lock was granted.
    LockTerms(ShardId),
    /// Takes this many ids, and answers with the first of them.
    ReserveIds(ShardCounters),
    /// Releases the lock, and answers with the shard's counters at that moment.
    AdoptTerms(Staged),
    /// Makes these objects hubs, unless another load has pinned the hubs already.
    PinHubs(Vec<Id>),
    Commit(Vec<Staged>),
    Abort,
    /// The load may commit only if no other has since this commit. A restore found the store empty then.
    RequireNoLoadAfter(Commit),
}

/// Files of one shard, and the nodes that have synced all of them.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Staged {
    pub shard: ShardId,
    pub files: Vec<String>,
    pub holders: Vec<NodeId>,
}

impl Staged {
    /// Whether the files are with replicas in two zones, or in the only zone that the shard is kept in.
    pub fn is_durable(&self, placement: &Placement) -> bool {
        let Some(shard) = placement.shard(self.shard) else { return false };
        let zones = |counts: &dyn Fn(NodeId) -> bool| {
            let members = shard.replicas.iter().filter_map(|replica| placement.member(replica.node));
            members
                .filter(|member| counts(member.id))
                .map(|member| &member.zone)
                .collect::<BTreeSet<_>>()
                .len()
        };
        zones(&|node| self.holders.contains(&node)) >= zones(&|_| true).clamp(1, 2)
    }
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum LoadOutcome {
    /// The step was taken at this commit.
    Done(Commit),
    Counters(Commit, ShardCounters),
    /// Not now, for this reason.
    Wait(String),
    /// The step is at fault.
    Refused(String),
    Committed(Commit),
    Aborted,
    /// The load ended so long ago that the log does not know how.
    Forgotten,
}

/// A number for each kind of term and each bucket of one shard.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardCounters {
    shard: ShardId,
    values: Vec<u64>,
}

impl ShardCounters {
    pub fn new(shard: ShardId, mut value: impl FnMut(TermKind, Bucket) -> u64) -> Self {
        let places = (shard.start..shard.end).flat_map(|bucket| TermKind::ALL.map(|kind| (kind, bucket)));
        Self { shard, values: places.map(|(kind, bucket)| value(kind, bucket)).collect() }
    }

    #[inline]
    pub fn get(&self, kind: TermKind, bucket: Bucket) -> u64 {
        let position = usize::from(bucket - self.shard.start) * TermKind::ALL.len() + kind as usize - 1;
        self.values.get(position).copied().unwrap_or(0)
    }
}

/// What a record does outside [`Loads`].
#[derive(Debug, Default)]
pub(crate) struct LoadEffects {
    /// These shards adopt files of this load.
    pub adoptions: Vec<(LoadId, Staged)>,
    /// These objects start to spread, unless they are hubs already.
    pub hubs: Vec<Id>,
    /// Any quad may have been inserted.
    pub changes_quads: bool,
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Loads {
    open: BTreeMap<LoadId, OpenLoad>,
    committed: BTreeMap<LoadId, Commit>,
    forgotten_through: LoadId,
    /// When each bucket last adopted a dictionary. Empty until the first.
    terms_adopted_at: Vec<Commit>,
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
struct OpenLoad {
    token: u64,
    last_step: Commit,
    has_pinned_hubs: bool,
    requires_no_load_after: Option<Commit>,
    numberings: BTreeMap<ShardId, Numbering>,
}

/// The answers to the three steps for one shard's terms. The lock is held until there is a third.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
struct Numbering {
    locked: LoadOutcome,
    reserved: Option<LoadOutcome>,
    adopted: Option<LoadOutcome>,
}

/// The rest of the state machine, as one record sees it.
pub(crate) struct LoadContext<'a> {
    pub commit: Commit,
    pub layout: &'a Layout,
    pub counters: &'a mut Counters,
    pub effects: &'a mut LoadEffects,
}

impl Loads {
    pub fn open(&self) -> Vec<LoadId> {
        self.open.keys().copied().collect()
    }

    pub fn are_hubs_pinned(&self) -> bool {
        self.open.values().any(|load| load.has_pinned_hubs)
    }

    /// A lookup in this bucket from before this commit may have missed a term that is there.
    pub fn terms_adopted_at(&self, bucket: Bucket) -> Commit {
        self.terms_adopted_at.get(usize::from(bucket)).copied().unwrap_or(0)
    }

    pub fn apply(&mut self, record: LoadRecord, context: LoadContext<'_>) -> LoadOutcome {
        match record {
            LoadRecord::Open { token } => self.begin(token, &context),
            LoadRecord::Step(load, step) => self.step(load, step, context),
            LoadRecord::Expire { idle_since } => {
                self.open.retain(|_, load| load.last_step > idle_since);
                LoadOutcome::Done(context.commit)
            }
        }
    }

    fn begin(&mut self, token: u64, context: &LoadContext<'_>) -> LoadOutcome {
        if let Some((&load, _)) = self.open.iter().find(|(_, load)| load.token == token) {
            return LoadOutcome::Done(load);
        }
        if self.open.len() >= OPEN_LOADS_MAX {
            return LoadOutcome::Wait(format!("{OPEN_LOADS_MAX} other loads are open"));
        }
        if let Some(shard) = context.layout.placement.splitting.first() {
            return LoadOutcome::Wait(format!("shard {shard} is splitting"));
        }
        self.open
            .insert(context.commit, OpenLoad { token, last_step: context.commit, ..OpenLoad::default() });
        LoadOutcome::Done(context.commit)
    }

    fn step(&mut self, load: LoadId, step: LoadStep, context: LoadContext<'_>) -> LoadOutcome {
        let Some(open) = self.open.get_mut(&load) else {
            return match self.committed.get(&load) {
                Some(&commit) => LoadOutcome::Committed(commit),
                None if load <= self.forgotten_through => LoadOutcome::Forgotten,
                None => LoadOutcome::Aborted,
            };
        };
        open.last_step = context.commit;
        match step {
            LoadStep::KeepAlive => LoadOutcome::Done(context.commit),
            LoadStep::LockTerms(shard) => self.lock_terms(load, shard, &context),
            LoadStep::ReserveIds(counts) => open.reserve_ids(&counts, context),
            LoadStep::AdoptTerms(staged) => self.adopt_terms(load, staged, context),
            LoadStep::PinHubs(objects) => {
                if !self.are_hubs_pinned() {
                    context.effects.hubs = objects;
                }
                self.load_mut(load).has_pinned_hubs = true;
                LoadOutcome::Done(context.commit)
            }
            LoadStep::Commit(staged) => self.commit(load, staged, context),
            LoadStep::RequireNoLoadAfter(commit) => {
                open.requires_no_load_after = Some(commit);
                LoadOutcome::Done(context.commit)
            }
            LoadStep::Abort => {
                self.open.remove(&load);
                LoadOutcome::Aborted
            }
        }
    }

    fn load_mut(&mut self, load: LoadId) -> &mut OpenLoad {
        self.open.get_mut(&load).expect("only an open load takes a step")
    }

    fn lock_terms(&mut self, load: LoadId, shard: ShardId, context: &LoadContext<'_>) -> LoadOutcome {
        if let Some(numbering) = self.open[&load].numberings.get(&shard) {
            return numbering.locked.clone();
        }
        if context.layout.placement.shard(shard).is_none() {
            return LoadOutcome::Refused(format!("there is no shard {shard}"));
        }
        let holds_lock = |load: &OpenLoad| load.numberings.get(&shard).is_some_and(|it| it.adopted.is_none());
        if let Some((holder, _)) = self.open.iter().find(|(_, other)| holds_lock(other)) {
            return LoadOutcome::Wait(format!("load {holder} is numbering the terms of shard {shard}"));
        }
        let locked = context.counters_of(shard);
        let numbering = Numbering { locked: locked.clone(), reserved: None, adopted: None };
        self.load_mut(load).numberings.insert(shard, numbering);
        locked
    }

    fn adopt_terms(&mut self, load: LoadId, staged: Staged, context: LoadContext<'_>) -> LoadOutcome {
        let shard = staged.shard;
        let Some(numbering) = self.load_mut(load).numberings.get_mut(&shard) else {
            return not_locked(shard);
        };
        if let Some(adopted) = &numbering.adopted {
            return adopted.clone();
        }
        if !staged.files.is_empty() && !staged.is_durable(&context.layout.placement) {
            return not_durable(shard);
        }
        let adopted = numbering.adopted.insert(context.counters_of(shard)).clone();
        if !staged.files.is_empty() {
            self.terms_adopted_at.resize(hexad_model::BUCKETS, 0);
            self.terms_adopted_at[usize::from(shard.start)..usize::from(shard.end)].fill(context.commit);
            context.effects.adoptions.push((load, staged));
        }
        adopted
    }

    fn commit(&mut self, load: LoadId, staged: Vec<Staged>, context: LoadContext<'_>) -> LoadOutcome {
        if !self.open[&load].has_pinned_hubs || !staged.is_sorted_by(|a, b| a.shard < b.shard) {
            return LoadOutcome::Refused(
                "a load pins the hubs, and then names each shard once, in order".into(),
            );
        }
        if let Some(empty_at) = self.open[&load].requires_no_load_after
            && self.committed.values().any(|&commit| commit > empty_at)
        {
            return LoadOutcome::Refused(
                "the cluster is no longer empty: another load or restore has committed".into(),
            );
        }
        if let Some(short) = staged.iter().find(|staged| !staged.is_durable(&context.layout.placement)) {
            return not_durable(short.shard);
        }
        // The load put every hub's entries with their subjects. While a hub spreads, the same quad could
        // still be with its object too, and would be found twice.
        if context.layout.hubs.iter().any(|(_, hub)| hub.spread_from.is_none()) {
            return LoadOutcome::Wait("hubs are still spreading".into());
        }
        self.open.remove(&load);
        self.committed.insert(load, context.commit);
        if self.committed.len() > COMMITTED_LOADS_MAX
            && let Some((oldest, _)) = self.committed.pop_first()
        {
            self.forgotten_through = self.forgotten_through.max(oldest);
        }
        context.effects.changes_quads = !staged.is_empty();
        context.effects.adoptions.extend(staged.into_iter().map(|staged| (load, staged)));
        LoadOutcome::Committed(context.commit)
    }
}

impl OpenLoad {
    fn reserve_ids(&mut self, counts: &ShardCounters, context: LoadContext<'_>) -> LoadOutcome {
        let shard = counts.shard;
        let Some(numbering) = self.numberings.get_mut(&shard) else { return not_locked(shard) };
        if let Some(reserved) = &numbering.reserved {
            return reserved.clone();
        }
        if counts.values.iter().any(|&count| count > u64::from(u32::MAX)) {
            return LoadOutcome::Refused("too many terms in one bucket".into());
        }
        let first = ShardCounters::new(shard, |kind, bucket| {
            let counter = context.counters.get_mut(kind, bucket);
            std::mem::replace(counter, *counter + counts.get(kind, bucket))
        });
        numbering.reserved.insert(LoadOutcome::Counters(context.commit, first)).clone()
    }
}

impl LoadContext<'_> {
    fn counters_of(&self, shard: ShardId) -> LoadOutcome {
        let counters = ShardCounters::new(shard, |kind, bucket| self.counters.get(kind, bucket));
        LoadOutcome::Counters(self.commit, counters)
    }
}

fn not_locked(shard: ShardId) -> LoadOutcome {
    LoadOutcome::Refused(format!("the load has not locked the terms of shard {shard}"))
}

fn not_durable(shard: ShardId) -> LoadOutcome {
    LoadOutcome::Wait(format!("the files of shard {shard} are not with its replicas in two zones"))
}

#[cfg(test)]
mod tests;
