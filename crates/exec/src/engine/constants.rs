//! Turns the constants of a query into ids.
//!
//! A stored term keeps its id until it is erased, so ids are cached, and can be fetched before the query has its snapshot.
//! That saves a short query one of its few round trips. If only the constant that it starts from is missing, that is not
//! fetched at all, but goes along with the first call as its [`Anchor`]. Where the planner must choose among several starts,
//! their counts come with the ids.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::future::join_all;
use hexad_model::{
    Bands, Commit, HubState, Hubs, Id, Inline, Layout, NodeId, Order, Result, Shard, Term, Vintage,
};
use hexad_plan::Program;
use hexad_runtime::{Env, Message, Pool, Reservation};
use hexad_scheduler::Priority;
use quick_cache::Weighter;
use smallvec::SmallVec;

use super::Engine;
use crate::dispatch::{Anchor, Callee, Request, Wave};
use crate::planner::Constants;
use crate::protocol::{FindAndCount, FindTerms};
use crate::worker::{Context, with_found};

/// The part of the query memory that the cache takes.
const MEMORY_PARTS: usize = 64;
const ENTRY_OVERHEAD_BYTES: usize = 96;
/// A query with more constants is taken to list values.
const FEW_CONSTANTS_MAX: usize = 16;
/// The ids that are fetched ahead wait in the cache, which drops new entries first. So they may take one part in this many.
const FETCHED_AHEAD_PARTS: u64 = 64;
/// Nothing is reserved for them, and no head passes the calls on.
const FETCHED_AHEAD_BYTES_MAX: u64 = 256 << 10;
const FETCHED_AHEAD_SHARDS_MAX: usize = 48;
/// A longer query is not searched for the uses of a constant. It has little to gain from one call less.
const ANCHORED_QUERY_BYTES_MAX: usize = 16 << 10;
/// The text of a longer query's constants is not held twice.
const LISTED_BYTES_MAX: usize = 64 << 10;

/// The ids of stored terms, each with a commit by which every replica knows it.
pub(super) struct Cache {
    ids: quick_cache::sync::Cache<Term, (Id, Commit), TermWeight>,
    _reservation: Reservation,
}

#[derive(Clone)]
struct TermWeight;

impl Weighter<Term, (Id, Commit)> for TermWeight {
    fn weight(&self, term: &Term, _: &(Id, Commit)) -> u64 {
        entry_bytes(term)
    }
}

fn entry_bytes(term: &Term) -> u64 {
    (term.as_ref().encoded().len() + ENTRY_OVERHEAD_BYTES) as u64
}

impl Cache {
    pub fn new(env: &Env) -> Self {
        let bytes = env.memory.limit(Pool::Query) / MEMORY_PARTS;
        let mut reservation = env.memory.overhead(Pool::Query);
        reservation.force_grow(bytes);
        Self {
            ids: quick_cache::sync::Cache::with_weighter(256, bytes as u64, TermWeight),
            _reservation: reservation,
        }
    }

    /// A constant that the store has never seen gets a temporary id, which matches nothing. An anchor gets its placeholder.
    pub async fn resolve(
        &self,
        context: &Context,
        program: &Program,
        layout: &Layout,
    ) -> Result<(Vec<Id>, Option<Anchor>)> {
        let terms = &program.constants;
        // A cached id that is newer than the snapshot may be unknown to a replica, which would make up another.
        let cached = |term: &Term| match self.ids.get(term)? {
            (_, known_by) if layout.purge.outdates(Vintage::Ids(known_by)) => self.ids.remove(term).and(None),
            found => Some(found).filter(|(_, known_by)| *known_by <= context.header.commit),
        };
        let known = |term: &Term| Inline::id_of(term.as_ref()).or_else(|| Some(cached(term)?.0));
        let mut ids: Vec<Id> = terms.iter().map(|term| known(term).unwrap_or_default()).collect();
        let unknown: Vec<usize> = (0..terms.len()).filter(|&index| !ids[index].is_bound()).collect();
        if unknown.is_empty() {
            return Ok((ids, None));
        }
        let bands = layout.bands.at(context.header.commit);
        if let [only] = unknown[..]
            && context.header.id.overlay.is_none()
            && can_go_with_call(program, only, &layout.hubs, &bands)
        {
            let anchor = Anchor::new(terms[only].as_ref(), &bands);
            ids[only] = anchor.placeholder;
            return Ok((ids, Some(anchor)));
        }
        let asked: Vec<_> = unknown.iter().map(|&index| terms[index].as_ref()).collect();
        for (index, (id, known_by)) in unknown.into_iter().zip(Box::pin(context.intern(&asked)).await?) {
            ids[index] = id;
            self.remember(&terms[index], id, known_by);
        }
        Ok((ids, None))
    }

    /// Whether the ids of `terms` are likely to be still here when their query needs them.
    fn has_room_for(&self, terms: &[Term]) -> bool {
        let bytes_max = FETCHED_AHEAD_BYTES_MAX.min(self.ids.capacity() / FETCHED_AHEAD_PARTS);
        terms.len() <= FEW_CONSTANTS_MAX || terms.iter().map(entry_bytes).sum::<u64>() <= bytes_max
    }

    pub fn remember_anchor(&self, anchor: &Anchor) {
        if let Some(&(id, known_by)) = anchor.found.get() {
            self.remember(&anchor.term.get(0).to_owned(), id, known_by);
        }
    }

    fn remember(&self, term: &Term, id: Id, known_by: Commit) {
        // An entry that is there already has the earlier commit, which suits more snapshots.
        if id.is_stored() && !self.ids.contains_key(term) {
            self.ids.insert(term.clone(), (id, known_by));
        }
    }
}

/// The values of a long list may well be in the answer, and their shards need not be asked for what the query has spelled out.
pub(super) fn keep_listed_text(context: &Context, program: &Program, ids: &[Id]) {
    if ids.len() > FEW_CONSTANTS_MAX && program.text_bytes <= LISTED_BYTES_MAX {
        let stored = ids.iter().zip(&program.constants).filter(|(id, _)| id.is_stored());
        let terms = stored.clone().map(|(_, term)| term.as_ref()).collect();
        context.state.brought_text.write().add(stored.map(|(id, _)| *id).collect(), terms);
    }
}

fn can_go_with_call(program: &Program, constant: usize, hubs: &Hubs, bands: &Bands) -> bool {
    let term = program.constants[constant].as_ref();
    let (kind, bucket) = (Some(term.kind()), bands.bucket(term));
    // A hub's edges are on every shard, and only its id would tell it from the other terms of its bucket.
    program.text_bytes <= ANCHORED_QUERY_BYTES_MAX
        && program.is_anchor(constant)
        && (program.is_only_subject(constant)
            || !hubs.iter().any(|(hub, _)| hub.bucket() == bucket && hub.kind() == kind))
}

impl Engine {
    /// Empties the caches that hold the text of terms. No answer depends on that.
    pub fn forget_terms(&self) {
        self.constants.ids.clear();
        self.worker.texts.clear();
    }

    /// Brings the ids of the program's constants into the cache, from replicas that have applied `commit`, and with them the counts
    /// that its planner will want first. This only saves time: an attempt looks up whatever is missing, and reports any failure.
    pub async fn fetch_constants_ahead(
        &self,
        program: &Program,
        layout: &Layout,
        commit: Commit,
        priority: Priority,
        replica_of: impl Fn(&Shard) -> Option<NodeId>,
    ) {
        if !self.constants.has_room_for(&program.constants) {
            return;
        }
        let is_hub = |id| layout.hubs.state(id, commit) != HubState::Plain;
        let wanted = self.wanted_ahead(program, layout, &is_hub);
        if wanted.len() > FETCHED_AHEAD_SHARDS_MAX {
            return;
        }
        let wave = &Wave::of(wanted.len());
        let fetch = async |(shard, Wanted { terms, prefixes }): (usize, Wanted<'_>)| {
            let shard = &layout.placement.shards()[shard];
            let find = FindTerms {
                shard: shard.id,
                commit,
                priority,
                terms: terms.iter().map(|term| term.as_ref()).collect(),
            };
            let callee =
                Callee { node: replica_of(shard)?, shard: shard.id, commit, priority, attempt: None };
            let ((ids, known_by), counts) = match prefixes.is_empty() {
                true => (self.ask_ahead(callee, find, wave.as_ref()).await?, Vec::new()),
                false => {
                    self.ask_ahead(callee, FindAndCount { find, prefixes: prefixes.clone() }, wave.as_ref())
                        .await?
                }
            };
            for (term, id) in terms.into_iter().zip(&ids) {
                id.inspect(|&id| self.constants.remember(term, id, known_by));
            }
            for ((order, prefix), count) in prefixes.into_iter().zip(counts) {
                let prefix = with_found(prefix, &ids);
                // A constant may have turned out to be a hub, of whose triples this shard has only some.
                if !prefix.iter().any(|&id| id.is_temporary() || is_hub(id)) {
                    self.planner_caches.statistics.keep((order, prefix), count, 1.0);
                }
            }
            Some(())
        };
        // This node's own shard comes last, so that its work overlaps with the calls.
        let (mut wanted, mut fetches) = (Vec::from_iter(wanted), Vec::new());
        let me = Some(self.worker.env.node);
        wanted.sort_by_cached_key(|(shard, _)| replica_of(&layout.placement.shards()[*shard]) == me);
        for part in wanted {
            fetches.push(fetch(part));
        }
        join_all(fetches).await;
    }

    /// By the index of the shard.
    fn wanted_ahead<'a>(
        &self,
        program: &'a Program,
        layout: &Layout,
        is_hub: &(dyn Fn(Id) -> bool + Sync),
    ) -> BTreeMap<usize, Wanted<'a>> {
        let mut wanted = BTreeMap::<usize, Wanted<'_>>::new();
        let id_of = |term: &'a Term| {
            let known = Inline::id_of(term.as_ref()).or_else(|| Some(self.constants.ids.get(term)?.0));
            known.unwrap_or_else(|| {
                let bucket = layout.bands.bucket(term.as_ref());
                let terms = &mut wanted.entry(layout.placement.index_of(bucket)).or_default().terms;
                terms.push(term);
                Id::temporary(term.as_ref().kind(), bucket, terms.len() as u64 - 1)
            })
        };
        let ids: SmallVec<[Id; FEW_CONSTANTS_MAX]> = program.constants.iter().map(id_of).collect();
        let mut ranges = Constants { ids: &ids, is_hub }.counted_first(program);
        ranges.retain(|(range, constant)| {
            layout.format >= FindAndCount::SINCE
                && range.1.iter().all(|id| id == constant || !id.is_temporary())
                && !self.planner_caches.statistics.has(range)
        });
        let mut unknown = (0..ids.len()).filter(|&index| ids[index].is_temporary());
        if let (true, Some(only), None) = (ranges.is_empty(), unknown.next(), unknown.next())
            && can_go_with_call(program, only, &layout.hubs, &layout.bands)
        {
            return BTreeMap::new();
        }
        for (range, constant) in ranges {
            wanted.entry(layout.placement.index_of(constant.bucket())).or_default().prefixes.push(range);
        }
        wanted
    }

    async fn ask_ahead<M: Request>(
        &self,
        callee: Callee,
        request: M,
        wave: Option<&Arc<Wave>>,
    ) -> Option<M::Reply> {
        let reply = match callee.node == self.worker.env.node {
            true => self.worker.env.net.call_in_place(request).await.ok()?,
            false => self.worker.ask(callee, request, wave).await.ok()?.1,
        };
        wave.inspect(|wave| wave.note_answer());
        Some(reply)
    }
}

/// What one shard is asked ahead of an attempt.
#[derive(Default)]
struct Wanted<'a> {
    terms: Vec<&'a Term>,
    /// As in [`FindAndCount`].
    prefixes: Vec<(Order, [Id; 3])>,
}
