//! The log's part in a bulk load, whose data goes around the log as staged files.
//!
//! ```text
//! Open                                    shards stop splitting
//!   for each wave:   StartTerms           the loader then looks its terms up
//!                    ReserveIds           the loader then stages dictionaries with those ids
//!                    AdoptWave            the dictionaries join their shards, and older lookups are void
//! PinHubs                                 the hubs stop changing; the loader then stages its runs
//! Commit                                  every shard adopts its runs, in this one commit
//! ```
//!
//! A *wave* is a range of neighbouring shards, so the number of records does not depend on the number of shards. In
//! format 13 it is always one shard.
//!
//! Numbering terms is optimistic: no loader waits for another, or for a writer. So between a loader's lookup and
//! its adoption, somebody else may number a term that its dictionary holds too. The id that reached the shard first
//! wins, on every replica. The answer to the adoption says whether that can have happened, and the loader then
//! looks its new terms up again before it uses any of their ids.
//!
//! Every record can be sent again, and gets the same answer until the load has gone on to a later step. However
//! late a repeat comes, it changes nothing.

mod limits;

use std::collections::BTreeMap;

use hexad_model::{Bucket, Commit, CommitNumber, Format, Id, Layout, NodeId, ShardId, TermKind};
use serde::{Deserialize, Serialize};

use crate::record::{Additions, Counters, SizeBound};
use crate::state::Zones;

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
    /// Opens a load that may change only one graph.
    OpenConfined {
        token: u64,
        confinement: Confinement,
    },
    /// Answers with [`LoadOutcome::Open`], or with how the load ended. It does not keep the load alive.
    Describe(LoadId, Option<ShardId>),
    Step(LoadId, LoadStep),
    /// Aborts the loads that have taken no step since this commit. If it answers [`LoadOutcome::Aborted`], some may be left.
    Expire {
        idle_since: Commit,
    },
    /// Aborts the confined loads that were opened by this commit, however busy they are.
    ExpireConfined {
        opened_by: Commit,
    },
    /// Says that this load has held up a split for long. While it stays open, others need not wait for the split.
    AllowOvertaking(LoadId),
}

/// Who may take the steps of a confined load, and the only graph that it may change. The log keeps this, and the
/// nodes enforce it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Confinement {
    /// Tells the client that opened the load from all others.
    pub owner: String,
    pub graph: Id,
    /// Random, and kept from the client. The nodes hash its triples with it, to see that all orderings agree.
    pub hash_key: u128,
}

/// What a node needs to know of an open load in order to check its files and steps.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct LoadDescription {
    /// `None` for an administrator's load.
    pub confinement: Option<Confinement>,
    pub hubs_pinned_at: Option<Commit>,
    /// The ids that are reserved in the shard that was asked about.
    pub reserved: Option<ReservedIds>,
}

/// A range of counters for each kind of term and each bucket of one shard.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReservedIds {
    pub first: ShardCounters,
    pub counts: ShardCounters,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum LoadStep {
    KeepAlive,
    /// Answers with the wave's counters, and a commit at or after which the loader must look its terms up.
    StartTerms(ShardId),
    /// Takes this many ids, and answers with the first of them.
    ReserveIds(ShardCounters),
    /// Adds the files to the shard's dictionary, and answers with [`LoadOutcome::Adopted`].
    AdoptTerms(Staged),
    /// Makes these objects hubs, unless another load has pinned the hubs already.
    PinHubs(Vec<Id>),
    Commit(Vec<Staged>),
    Abort,
    /// The load may commit only if no write or load has inserted a quad since this commit.
    /// A restore found the store empty then.
    RequireNoInsertAfter(Commit),
    /// The load's commit will first remove all that this graph holds.
    ClearAtCommit(Id),
    /// As `Commit`, but it says what it adds, for the sake of others' bounds. Its own is on the graph that it clears.
    CommitBounded {
        staged: Vec<Staged>,
        additions: Additions,
        bound: Option<SizeBound>,
    },
    /// As `AdoptTerms`, for those shards of a wave that have new terms, in order.
    AdoptWave {
        wave: ShardId,
        staged: Vec<Staged>,
    },
    /// As `KeepAlive`, but only the leader takes note, and it makes no commit.
    Heartbeat,
    /// The load's commit will give every commit a new number, and begin a new list of them.
    RenumberAtCommit(Renumbering),
}

/// What the numbers after a restore must exceed.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Renumbering {
    pub backup: CommitNumber,
    pub now_unix_us: u64,
}

impl LoadStep {
    /// The step that ends a wave, in the earliest format that can say it.
    pub fn adopt(wave: ShardId, staged: Vec<Staged>) -> Self {
        match &*staged {
            [only] if only.shard == wave => Self::AdoptTerms(only.clone()),
            _ => Self::AdoptWave { wave, staged },
        }
    }
}

/// Files of one shard, and the nodes that have synced all of them.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Staged {
    pub shard: ShardId,
    pub files: Vec<String>,
    pub holders: Vec<NodeId>,
    /// A commit that was made before the replicas were asked, and whose layout the loader had by then.
    pub offered_after: Commit,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum LoadOutcome {
    /// The step was taken at this commit.
    Done(Commit),
    Counters(Commit, ShardCounters),
    /// `is_contested` says whether others may have numbered some of the same terms since the lookup.
    Adopted {
        commit: Commit,
        is_contested: bool,
    },
    Open(Box<LoadDescription>),
    /// Not now, for this reason.
    Wait(String),
    /// A replica has been added or has restarted. Offer the files again, under a layout as new as this commit.
    OfferAgain(Commit),
    /// Adopting the files would leave fewer than two zones with all the data, for this reason.
    TooFewZones(String),
    /// The step is at fault.
    Refused(String),
    Committed(Commit),
    Aborted,
    /// The load ended so long ago that the log does not know how.
    Forgotten,
    /// The graph may no longer be within the commit's bound. Count it again.
    MayHaveGrown,
}

/// A number for each kind of term and each bucket of one shard, or of one wave.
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

    pub fn shard(&self) -> ShardId {
        self.shard
    }

    /// Whether it has exactly one number for each place. One that a client sent may have any amount.
    pub fn is_well_formed(&self) -> bool {
        usize::from(self.shard.end) <= hexad_model::BUCKETS
            && self.values.len() == (self.shard.start..self.shard.end).len() * TermKind::ALL.len()
    }

    /// Those of a shard that it covers.
    fn within(&self, shard: ShardId) -> Self {
        Self::new(shard, |kind, bucket| self.get(kind, bucket))
    }

    /// The greatest of the numbers.
    pub fn max(&self) -> u64 {
        self.values.iter().copied().max().unwrap_or(0)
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
    /// Every shard clears this graph before it adopts any files.
    pub cleared_graph: Option<Id>,
    /// Any quad may have been inserted or removed.
    pub changes_quads: bool,
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Loads {
    open: BTreeMap<LoadId, OpenLoad>,
    committed: BTreeMap<LoadId, Commit>,
    forgotten_through: LoadId,
    /// The last commit of a write or a load that may have inserted a quad.
    last_insert: Commit,
    /// When each bucket last adopted a dictionary. Empty until the first.
    terms_adopted_at: Vec<Commit>,
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
struct OpenLoad {
    token: u64,
    last_step: Commit,
    confinement: Option<Confinement>,
    /// Whether other loads open, although a shard is waiting to split, for as long as this one is open.
    may_be_overtaken: bool,
    hubs_pinned_at: Option<Commit>,
    cleared_graph: Option<Id>,
    requires_no_insert_after: Option<Commit>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    renumbering: Option<Renumbering>,
    #[serde(with = "hexad_stored::pairs")]
    numberings: BTreeMap<ShardId, Numbering>,
}

/// How far a load has come with the three steps for one wave's terms.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
enum Numbering {
    Started {
        at: Commit,
        counters: ShardCounters,
    },
    Reserved {
        started_at: Commit,
        ids: ReservedIds,
        /// Whether others took ids between the start and the reservation.
        is_contested: bool,
    },
    /// The counters are dropped here, or hundreds of open loads would each keep those of every shard.
    Adopted {
        at: Commit,
        is_contested: bool,
    },
}

/// The rest of the state machine, as one record sees it.
pub(crate) struct LoadContext<'a> {
    pub commit: Commit,
    pub layout: &'a Layout,
    pub zones: &'a Zones,
    pub counters: &'a mut Counters,
    pub effects: &'a mut LoadEffects,
}

impl Loads {
    /// For a log that begins after `commit`, and cannot say how earlier loads ended.
    pub fn forgotten_through(commit: Commit) -> Self {
        Self { forgotten_through: commit, ..Self::default() }
    }

    pub fn open(&self) -> Vec<LoadId> {
        self.open.keys().copied().collect()
    }

    pub fn opened_with(&self, token: u64) -> Option<LoadId> {
        self.open.iter().find(|(_, load)| load.token == token).map(|(&load, _)| load)
    }

    /// Notes that this commit inserts quads, so that the store is no longer as a restore found it.
    pub fn note_insert(&mut self, commit: Commit) {
        self.last_insert = commit;
    }

    pub(crate) fn has_insert_after(&self, commit: Commit) -> bool {
        self.last_insert > commit
    }

    pub fn are_hubs_pinned(&self) -> bool {
        self.open.values().any(|load| load.hubs_pinned_at.is_some())
    }

    /// A lookup in this bucket from before this commit may have missed a term that is there.
    pub fn terms_adopted_at(&self, bucket: Bucket) -> Commit {
        self.terms_adopted_at.get(usize::from(bucket)).copied().unwrap_or(0)
    }

    /// The open loads that have taken no step after this commit.
    pub fn idle_since(&self, commit: Commit) -> impl Iterator<Item = LoadId> {
        self.open.iter().filter(move |(_, load)| load.last_step <= commit).map(|(&load, _)| load)
    }

    /// What is to be said of an open load, and the commit from which that is so.
    pub fn describe(&self, load: LoadId, shard: Option<ShardId>) -> Option<(Commit, LoadOutcome)> {
        self.open.get(&load).map(|open| (open.last_step, LoadOutcome::Open(Box::new(open.describe(shard)))))
    }

    /// The graph that an open load will clear.
    pub fn cleared_graph(&self, load: LoadId) -> Option<Id> {
        self.open.get(&load)?.cleared_graph
    }

    pub fn renumbering(&self, load: LoadId) -> Option<Renumbering> {
        self.open.get(&load)?.renumbering
    }

    /// Whether every record about `load` is answered with [`LoadOutcome::Committed`].
    pub fn has_committed(&self, load: LoadId) -> bool {
        self.committed.contains_key(&load)
    }

    pub fn apply(&mut self, record: LoadRecord, context: LoadContext<'_>) -> LoadOutcome {
        match record {
            LoadRecord::Open { token } => self.begin(token, None, &context),
            LoadRecord::OpenConfined { token, confinement } => self.begin(token, Some(confinement), &context),
            LoadRecord::Describe(load, shard) => match self.describe(load, shard) {
                Some((_, description)) => description,
                None => self.outcome_of_ended(load),
            },
            LoadRecord::Step(load, step) => self.step(load, step, context),
            LoadRecord::Expire { idle_since } => {
                self.open.retain(|_, load| load.last_step > idle_since);
                LoadOutcome::Done(context.commit)
            }
            LoadRecord::AllowOvertaking(load) => {
                self.open.entry(load).and_modify(|load| load.may_be_overtaken = true);
                LoadOutcome::Done(context.commit)
            }
            LoadRecord::ExpireConfined { opened_by } => {
                self.open.retain(|&id, load| id > opened_by || load.confinement.is_none());
                LoadOutcome::Done(context.commit)
            }
        }
    }

    fn begin(
        &mut self,
        token: u64,
        confinement: Option<Confinement>,
        context: &LoadContext<'_>,
    ) -> LoadOutcome {
        if let Some(load) = self.opened_with(token) {
            return LoadOutcome::Done(load);
        }
        if let Some(reason) = self.obstacle_to_opening(confinement.as_ref()) {
            return LoadOutcome::Wait(reason);
        }
        // A split cannot begin while a load is open. If a confined one holds it up, others need not wait for that client
        // too. Those that are let in meanwhile do not count, or the split's turn might never come.
        let splitting = context.layout.placement.splitting.first();
        if let Some(shard) = splitting
            && !self.open.values().any(|load| load.may_be_overtaken)
        {
            return LoadOutcome::Wait(format!("shard {shard} is splitting"));
        }
        self.open.insert(
            context.commit,
            OpenLoad {
                token,
                last_step: context.commit,
                may_be_overtaken: confinement.is_some() && splitting.is_none(),
                confinement,
                ..OpenLoad::default()
            },
        );
        LoadOutcome::Done(context.commit)
    }

    fn outcome_of_ended(&self, load: LoadId) -> LoadOutcome {
        match self.committed.get(&load) {
            Some(&commit) => LoadOutcome::Committed(commit),
            None if load <= self.forgotten_through => LoadOutcome::Forgotten,
            None => LoadOutcome::Aborted,
        }
    }

    fn step(&mut self, load: LoadId, step: LoadStep, context: LoadContext<'_>) -> LoadOutcome {
        let Some(open) = self.open.get_mut(&load) else { return self.outcome_of_ended(load) };
        open.last_step = context.commit;
        match step {
            LoadStep::KeepAlive | LoadStep::Heartbeat => LoadOutcome::Done(context.commit),
            LoadStep::StartTerms(shard) => match self.obstacle_to_numbering(load, shard) {
                Some(reason) => LoadOutcome::Wait(reason),
                None => self.load_mut(load).start_terms(shard, &context),
            },
            LoadStep::ReserveIds(counts) => open.reserve_ids(counts, context),
            LoadStep::AdoptTerms(staged) => self.adopt_terms(load, staged.shard, vec![staged], context),
            LoadStep::AdoptWave { wave, staged } => self.adopt_terms(load, wave, staged, context),
            LoadStep::PinHubs(objects) => {
                if !self.are_hubs_pinned() {
                    context.effects.hubs = objects;
                }
                self.load_mut(load).hubs_pinned_at.get_or_insert(context.commit);
                LoadOutcome::Done(context.commit)
            }
            // The leader has checked the bound.
            LoadStep::Commit(staged) | LoadStep::CommitBounded { staged, .. } => {
                self.commit(load, staged, context)
            }
            LoadStep::RequireNoInsertAfter(commit) => {
                open.requires_no_insert_after = Some(commit);
                LoadOutcome::Done(context.commit)
            }
            LoadStep::RenumberAtCommit(renumbering) => {
                open.renumbering = Some(renumbering);
                LoadOutcome::Done(context.commit)
            }
            LoadStep::ClearAtCommit(graph) => {
                open.cleared_graph = Some(graph);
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

    fn adopt_terms(
        &mut self,
        load: LoadId,
        wave: ShardId,
        mut staged: Vec<Staged>,
        context: LoadContext<'_>,
    ) -> LoadOutcome {
        if !staged.is_sorted_by(|a, b| a.shard < b.shard) || !staged.iter().all(|it| wave.covers(it.shard)) {
            return LoadOutcome::Refused("a wave names only its own shards, each once, in order".into());
        }
        staged.retain(|it| !it.files.is_empty());
        let last_adoption = (wave.start..wave.end).map(|it| self.terms_adopted_at(it)).max().unwrap_or(0);
        let Some(numbering) = self.load_mut(load).numberings.get_mut(&wave) else {
            return out_of_order(wave);
        };
        let is_contested = match *numbering {
            Numbering::Started { .. } => return out_of_order(wave),
            Numbering::Adopted { at, is_contested } => {
                return LoadOutcome::Adopted { commit: at, is_contested };
            }
            Numbering::Reserved { started_at, ref ids, is_contested } => {
                let ends = ShardCounters::new(wave, |kind, bucket| {
                    ids.first.get(kind, bucket) + ids.counts.get(kind, bucket)
                });
                // The counters do not show a loader that reserved before this one started, and adopted since.
                is_contested || context.counters_of(wave) != ends || last_adoption > started_at
            }
        };
        if !staged.is_empty()
            && let Some(objection) = context.object_to(&staged)
        {
            return objection;
        }
        *numbering = Numbering::Adopted { at: context.commit, is_contested };
        if !staged.is_empty() {
            self.terms_adopted_at.resize(hexad_model::BUCKETS, 0);
            self.terms_adopted_at[usize::from(wave.start)..usize::from(wave.end)].fill(context.commit);
            context.effects.adoptions.extend(staged.into_iter().map(|staged| (load, staged)));
        }
        LoadOutcome::Adopted { commit: context.commit, is_contested }
    }

    fn commit(&mut self, load: LoadId, staged: Vec<Staged>, context: LoadContext<'_>) -> LoadOutcome {
        if self.open[&load].hubs_pinned_at.is_none() || !staged.is_sorted_by(|a, b| a.shard < b.shard) {
            return LoadOutcome::Refused(
                "a load pins the hubs, and then names each shard once, in order".into(),
            );
        }
        if let Some(empty_at) = self.open[&load].requires_no_insert_after
            && self.has_insert_after(empty_at)
        {
            return LoadOutcome::Refused(
                "the cluster is no longer empty: a write, a load or another restore has committed. Keep clients away \
                 until a restore has ended".into(),
            );
        }
        if let Some(objection) = context.object_to(&staged) {
            return objection;
        }
        // The load put every hub's entries with their subjects. While a hub spreads, the same quad could
        // still be with its object too, and would be found twice.
        if context.layout.hubs.iter().any(|(_, hub)| hub.spread_from.is_none()) {
            return LoadOutcome::Wait("hubs are still spreading".into());
        }
        context.effects.cleared_graph = self.open.remove(&load).and_then(|open| open.cleared_graph);
        self.committed.insert(load, context.commit);
        self.note_insert(context.commit);
        if self.committed.len() > COMMITTED_LOADS_MAX
            && let Some((oldest, _)) = self.committed.pop_first()
        {
            self.forgotten_through = self.forgotten_through.max(oldest);
        }
        context.effects.changes_quads = !staged.is_empty() || context.effects.cleared_graph.is_some();
        context.effects.adoptions.extend(staged.into_iter().map(|staged| (load, staged)));
        LoadOutcome::Committed(context.commit)
    }
}

impl OpenLoad {
    fn describe(&self, shard: Option<ShardId>) -> LoadDescription {
        let reserved =
            shard.and_then(|shard| match self.numberings.iter().find(|(wave, _)| wave.covers(shard))? {
                (_, Numbering::Reserved { ids, .. }) => {
                    Some(ReservedIds { first: ids.first.within(shard), counts: ids.counts.within(shard) })
                }
                _ => None,
            });
        LoadDescription {
            confinement: self.confinement.clone(),
            hubs_pinned_at: self.hubs_pinned_at,
            reserved,
        }
    }

    fn start_terms(&mut self, wave: ShardId, context: &LoadContext<'_>) -> LoadOutcome {
        if !is_wave(context.layout, wave) {
            return LoadOutcome::Refused(format!("there is no shard {wave}"));
        }
        // A wave in two waves would have two reservations, and its replicas might number one list differently.
        if self.numberings.keys().any(|&other| other != wave && other.overlaps(wave)) {
            return out_of_order(wave);
        }
        let started = || Numbering::Started { at: context.commit, counters: context.counters_of(wave) };
        match self.numberings.entry(wave).or_insert_with(started) {
            Numbering::Started { at, counters } => LoadOutcome::Counters(*at, counters.clone()),
            _ => out_of_order(wave),
        }
    }

    fn reserve_ids(&mut self, counts: ShardCounters, context: LoadContext<'_>) -> LoadOutcome {
        let wave = counts.shard;
        let Some(numbering) = self.numberings.get_mut(&wave) else { return out_of_order(wave) };
        let (started_at, is_contested) = match numbering {
            Numbering::Started { at, counters } => (*at, *counters != context.counters_of(wave)),
            Numbering::Reserved { started_at, ids, .. } => {
                return LoadOutcome::Counters(*started_at, ids.first.clone());
            }
            Numbering::Adopted { .. } => return out_of_order(wave),
        };
        if counts.max() > u64::from(u32::MAX) {
            return LoadOutcome::Refused("too many terms in one bucket".into());
        }
        let counts = ShardCounters::new(wave, |kind, bucket| counts.get(kind, bucket));
        let first = ShardCounters::new(wave, |kind, bucket| {
            let counter = context.counters.get_mut(kind, bucket);
            std::mem::replace(counter, *counter + counts.get(kind, bucket))
        });
        let ids = ReservedIds { first: first.clone(), counts };
        *numbering = Numbering::Reserved { started_at, ids, is_contested };
        LoadOutcome::Counters(started_at, first)
    }
}

impl LoadContext<'_> {
    /// Why these files cannot be adopted now, if they cannot.
    fn object_to(&self, staged: &[Staged]) -> Option<LoadOutcome> {
        let placement = &self.layout.placement;
        if staged.iter().any(|staged| self.zones.has_changed_since_offer(placement, staged)) {
            return Some(LoadOutcome::OfferAgain(self.commit));
        }
        self.zones.objection_to(self.layout, staged).map(LoadOutcome::TooFewZones)
    }

    fn counters_of(&self, shard: ShardId) -> ShardCounters {
        ShardCounters::new(shard, |kind, bucket| self.counters.get(kind, bucket))
    }
}

/// Whether `buckets` are exactly those of some neighbouring shards.
fn is_wave(layout: &Layout, buckets: ShardId) -> bool {
    let shards =
        Vec::from_iter(layout.placement.shards().iter().map(|it| it.id).filter(|&it| buckets.covers(it)));
    let span =
        shards.first().zip(shards.last()).map(|(first, last)| ShardId { start: first.start, end: last.end });
    span == Some(buckets) && (shards.len() == 1 || layout.format >= Format::V14)
}

fn out_of_order(shard: ShardId) -> LoadOutcome {
    LoadOutcome::Refused(format!("the steps for the terms of shard {shard} are out of order"))
}

#[cfg(test)]
mod tests;
