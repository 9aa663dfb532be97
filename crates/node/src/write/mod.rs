//! The write path: from quads of terms to one commit.
//!
//! The node that takes a write looks its terms up, first in its cache and then on their shards. It appends
//! one record of id quads, together with the terms that nobody knew, and the log numbers those. Shards learn
//! of the write from their feeds, like any other commit; nothing here talks to them about it.
//!
//! The look-up is also where a writer meets the shards' backpressure: it pauses if two replicas of a shard are
//! falling behind, and a replica whose disk is full refuses.

mod cache;
mod dictionary;
mod held_back;
pub(crate) mod idle;
mod large;
mod request;
mod steps;
mod stragglers;

use std::collections::BTreeMap;
use std::time::Duration;

use futures::future::{BoxFuture, try_join_all};
use hexad_log::{LoadOutcome, Outcome, Record, Write};
use hexad_model::{Commit, Error, Id, Quad, Result, TermList};
use hexad_runtime::Pool;
use tokio::time::{Instant, sleep, timeout_at};

pub(crate) use self::dictionary::Dictionary;
use self::dictionary::Found;
pub(crate) use self::held_back::HeldBack;
pub(crate) use self::large::{GraphTally, Numbering, Sender, Turn};
pub use self::large::{Part, Spool, StagedWrite, Step};
pub use self::request::{Placeholders, WriteRequest};
pub use self::steps::WriteSteps;
use crate::Node;

/// A write whose look-up has gone stale this often has its new terms numbered in parts, and into this many.
const STALE_LOOK_UPS_MAX: usize = 2;
const PARTS: usize = 8;
/// From this many on, the name of a new graph is numbered beforehand too.
const STALE_LOOK_UPS_WITH_GRAPH: usize = STALE_LOOK_UPS_MAX + 2;
/// A write's terms may take one part in this many of the query memory, which is what a node allows its own updates.
const LOOK_UP_PARTS: usize = 8;
/// A proposal is waited for so often, and so long each time.
const COMMIT_WAITS_MAX: usize = 200;
const COMMIT_WAIT: Duration = Duration::from_millis(5);

/// A write's first look-up, and the last erasure before it.
pub(crate) struct LookedUp(Result<Found>, Commit);

fn conflict() -> Error {
    Error::Conflict("what the update read has changed".into())
}

impl Node {
    /// Commits `request`. Only after [`Error::Timeout`] may a failed write have taken effect.
    pub fn write(&self, request: WriteRequest) -> BoxFuture<'_, Result<Commit>> {
        // Boxed, or each crate that awaits it would compile it again.
        Box::pin(async move { Ok(self.commit(&request).await?.0) })
    }

    /// The ids of `terms`, which are numbered if they are new.
    pub async fn intern(&self, terms: &TermList, deadline: Instant) -> Result<Vec<Id>> {
        let mut request =
            WriteRequest { terms: Placeholders::with_room_for(terms), ..WriteRequest::new(deadline) };
        let placeholders: Vec<Id> = terms.iter().map(|term| request.terms.id(term)).collect();
        let ids = self.commit(&request).await?.1.unwrap_or_default();
        if ids.len() != request.terms.terms().len() {
            return Err(Error::Internal("the log did not say how it numbered the terms".into()));
        }
        Ok(placeholders.into_iter().map(|id| resolve(id, &ids)).collect())
    }

    /// The commit, and the ids of the request's terms. They are empty if an earlier copy of its record made it, and `None`
    /// if another sending of its key may have, which may have changed other quads.
    pub(crate) async fn commit(&self, request: &WriteRequest) -> Result<(Commit, Option<Vec<Id>>)> {
        self.commit_after(request, None).await
    }

    /// For [`Node::commit_after`]. It changes nothing.
    pub(crate) async fn look_up_ahead(&self, request: &WriteRequest) -> Option<LookedUp> {
        self.check_look_up_fits(request.terms.terms()).ok()?;
        let erased_at = self.log().layout().purge.erased_at;
        Some(LookedUp(self.find_terms_of(request, 0, erased_at).await, erased_at))
    }

    async fn find_terms_of(
        &self,
        request: &WriteRequest,
        at_least: Commit,
        erased_at: Commit,
    ) -> Result<Found> {
        self.write_steps.clone().time("terms", self.dictionary.look_up(request, at_least, erased_at)).await
    }

    /// As [`Node::commit`], for a request whose terms may have been `looked_up`.
    pub(crate) async fn commit_after(
        &self,
        request: &WriteRequest,
        mut looked_up: Option<LookedUp>,
    ) -> Result<(Commit, Option<Vec<Id>>)> {
        self.check_look_up_fits(request.terms.terms())?;
        let (mut at_least, mut stale_look_ups) = (0, 0);
        let mut erased_at = looked_up.as_ref().map_or(self.log().layout().purge.erased_at, |it| it.1);
        let mut seat = None;
        let mut hidden = self.may_hide_conflicts(request).then(Vec::new);
        // Each round looks up at a later commit than the one before, and the deadline bounds them.
        loop {
            let mut found = match looked_up.take() {
                Some(LookedUp(found, _)) => found?,
                None => self.find_terms_of(request, at_least, erased_at).await?,
            };
            if stale_look_ups >= STALE_LOOK_UPS_MAX {
                self.number_in_parts(request, &mut found, stale_look_ups).await?;
            }
            // Only once: the pause itself may be what makes the look-up stale.
            if at_least == 0 && !found.pause.is_zero() {
                let began = Instant::now();
                sleep(found.pause.min(request.deadline.saturating_duration_since(began) / 2)).await;
                self.write_steps.note("pause", began);
            }
            let write = write_of(request, &found);
            let mut idle = None;
            if idle::leaves_idle_out(&self.log().layout())
                && !(write.clears.is_empty() && write.deletes.is_empty())
            {
                let search = idle::Search {
                    node: self,
                    at_least,
                    deadline: request.deadline,
                    looked_at: found.absent_at,
                };
                idle = Some(Box::pin(search.idle_part_of(&write)).await?);
            }
            let record = record(request, write, hidden.clone())
                .with_idle(idle)
                .in_turn(request.turn)
                .found_since(erased_at);
            let record = self.write_by(record, request, Some(Vec::new()));
            let began = Instant::now();
            let outcome = self.log().append(record, request.deadline).await?;
            self.write_steps.note("log", began);
            match outcome {
                Outcome::Committed { commit, ids: numbered } => {
                    return Ok((commit, Some(self.dictionary.remember(request, found, numbered, erased_at))));
                }
                Outcome::Repeated { commit } => {
                    return Ok((commit, Some(Vec::new())));
                }
                Outcome::KeyRepeated { commit } => return Ok((commit, None)),
                Outcome::KeyReused { commit } => {
                    return Err(Error::KeyReused { commit: self.log().number_of_appended(commit).await? });
                }
                Outcome::StaleLookup { at_least: commit } => {
                    (at_least, stale_look_ups) = (commit, stale_look_ups + 1)
                }
                Outcome::Load(LoadOutcome::Wait(reason)) => {
                    self.held_back.pause(&mut seat, request, reason).await?
                }
                Outcome::Erased { at } => erased_at = at,
                Outcome::Conflict => return Err(conflict()),
                Outcome::ConflictIn { graphs, through } => {
                    Box::pin(self.check_hidden(request, &graphs, through)).await.map_err(|_| conflict())?;
                    hidden.get_or_insert_default().extend(graphs);
                }
                Outcome::Refused(reason) => return Err(Error::Unavailable(reason)),
                other => return Err(Error::Internal(format!("the log answered a write with {other:?}"))),
            }
        }
    }

    /// Whether the log must say in which graphs `request` has conflicts.
    fn may_hide_conflicts(&self, request: &WriteRequest) -> bool {
        request.reads.is_some() && !request.readable.allows_all_named()
    }

    /// The ids that `terms` have at the commit `at_least`, or later. They must differ, and not be inline.
    pub(crate) async fn find(&self, terms: &TermList, at_least: Commit, deadline: Instant) -> Result<Found> {
        self.check_look_up_fits(terms)?;
        let mut request =
            WriteRequest { terms: Placeholders::with_room_for(terms), ..WriteRequest::new(deadline) };
        terms.iter().for_each(|term| _ = request.terms.id(term));
        self.dictionary.look_up(&request, at_least, self.log().layout().purge.erased_at).await
    }

    /// Fails if the client may read any of the `graphs`, whose names the commit `through` has.
    async fn check_hidden(&self, request: &WriteRequest, graphs: &[Id], through: Commit) -> Result<()> {
        // The leader had only proposed that commit.
        for _ in 0..COMMIT_WAITS_MAX {
            let at = self.read_commit(request.deadline).await?.commit;
            if at >= through {
                let hidden = self.other_graphs(graphs.to_vec(), &request.readable, at);
                let hidden = timeout_at(request.deadline, hidden).await.map_err(|_| conflict())??;
                return if graphs.iter().all(|graph| hidden.contains(graph)) {
                    Ok(())
                } else {
                    Err(conflict())
                };
            }
            sleep(COMMIT_WAIT).await;
        }
        Err(conflict())
    }

    /// The terms go to the shards whether or not they are new, so the smallest node must be able to hold them.
    fn check_look_up_fits(&self, terms: &TermList) -> Result<()> {
        let smallest_bytes = self.log().layout().placement.smallest_budget(self.env().memory.budget());
        let bytes_max = Pool::Query.limit_within(smallest_bytes) / LOOK_UP_PARTS;
        if terms.size_bytes() > bytes_max {
            return Err(Error::OverBudget(format!(
                "the terms of one write may take {} KiB with the memory of the cluster's smallest node; use `hexad load`",
                bytes_max >> 10
            )));
        }
        Ok(())
    }

    /// Numbers the terms that were not found, in separate commits for separate ranges of shards.
    ///
    /// A look-up goes stale when any of its shards adopts a bulk load's dictionary. Among hundreds of loaders some
    /// shard nearly always does, so a write with new terms everywhere would never commit. A part has fewer shards,
    /// and keeps its ids whatever becomes of the other parts.
    fn number_in_parts<'a>(
        &'a self,
        request: &'a WriteRequest,
        found: &'a mut Found,
        stale_look_ups: usize,
    ) -> BoxFuture<'a, Result<()>> {
        let (terms, layout) = (request.terms.terms(), self.log().layout());
        // After a purge, what is only removed or read may be erased text.
        let mut may_number = vec![layout.purge.is_blank() || request.only_asks_for_ids(); terms.len()];
        let inserted = request.inserts.iter().flat_map(idle::columns).filter(|id| id.is_temporary());
        inserted.for_each(|id| may_number[id.counter() as usize] = true);
        let unknown =
            (0..terms.len()).filter(|&position| found.ids[position].is_none() && may_number[position]);
        let unknown = unknown.map(|it| (it, layout.placement.index_of(layout.bands.bucket(terms.get(it)))));
        let graph = request.seen_graph.map(|seen| seen.graph).filter(|id| id.is_temporary());
        let parts = parts(unknown, graph.map(|id| id.counter() as usize), stale_look_ups);
        Box::pin(async move {
            let lists: Vec<TermList> =
                parts.iter().map(|part| part.iter().map(|&it| terms.get(it)).collect()).collect();
            let ids = try_join_all(lists.iter().map(|list| self.intern(list, request.deadline))).await?;
            for (position, id) in parts.into_iter().flatten().zip(ids.into_iter().flatten()) {
                found.ids[position] = Some(id);
            }
            Ok(())
        })
    }
}

/// The positions of the terms that are numbered beforehand, part by part. `unknown` gives each with its shard, and
/// `graph` is the position of the name of a graph whose existence the write depends on.
fn parts(
    unknown: impl Iterator<Item = (usize, usize)>,
    graph: Option<usize>,
    stale_look_ups: usize,
) -> Vec<Vec<usize>> {
    let (mut by_shard, mut has_graph) = (BTreeMap::<usize, Vec<usize>>::new(), false);
    for (position, shard) in unknown {
        // While a graph's name has no id, the log knows that no load has filled it. But only a write without any
        // unknown term is sure not to go stale.
        if graph != Some(position) || stale_look_ups >= STALE_LOOK_UPS_WITH_GRAPH {
            has_graph |= graph == Some(position);
            by_shard.entry(shard).or_default().push(position);
        }
    }
    let by_shard: Vec<Vec<usize>> = by_shard.into_values().collect();
    if by_shard.len() < 2 && !has_graph {
        return Vec::new();
    }
    by_shard.chunks(by_shard.len().div_ceil(PARTS)).map(<[_]>::concat).collect()
}

/// Replaces each placeholder by its term's id, or by a slot for the log to fill.
fn write_of(request: &WriteRequest, found: &Found) -> Write {
    let mut unknown = TermList::default();
    let id_or_slot = |(term, id): (hexad_model::TermRef<'_>, &Option<Id>)| {
        id.unwrap_or_else(|| {
            unknown.push(term);
            Id::temporary(term.kind(), 0, unknown.len() as u64 - 1)
        })
    };
    let ids: Vec<Id> = request.terms.terms().iter().zip(&found.ids).map(id_or_slot).collect();
    Write { looked_up_at: found.absent_at, terms: unknown, ..resolved_write(request, &ids) }
}

fn record(request: &WriteRequest, write: Write, hidden: Option<Vec<Id>>) -> Record {
    match (request.size_bound, hidden) {
        (Some(bound), _) => Record::BoundedWrite(write, bound),
        (None, Some(hidden)) => Record::WriteBeside(write, hidden),
        (None, None) => Record::Write(write),
    }
}

/// The request with `ids` in place of its placeholders, and without terms.
fn resolved_write(request: &WriteRequest, ids: &[Id]) -> Write {
    let resolved = |id| resolve(id, ids);
    let quads = |quads: &[Quad]| quads.iter().map(|quad| quad.map_ids(resolved)).collect();
    let mut reads = request.reads.clone();
    for pattern in reads.iter_mut().flat_map(|reads| &mut reads.patterns) {
        *pattern = pattern.map_ids(resolved);
    }
    Write {
        key: request.key,
        clears: request.clears.iter().map(|target| target.map_ids(resolved)).collect(),
        deletes: quads(&request.deletes),
        inserts: quads(&request.inserts),
        reads,
        seen_graph: request.seen_graph.map(|seen| seen.map_ids(resolved)),
        ..Write::default()
    }
}

#[inline]
fn resolve(id: Id, ids: &[Id]) -> Id {
    if id.is_temporary() { ids[id.counter() as usize] } else { id }
}

#[test]
fn a_write_that_keeps_going_stale_leaves_not_even_a_new_graphs_name_unknown() {
    let unknown = [(0, 0), (1, 0), (2, 1)];
    assert_eq!(parts(unknown.into_iter(), Some(0), STALE_LOOK_UPS_MAX), [[1], [2]]);
    assert_eq!(parts(unknown.into_iter(), Some(0), 4), [&[0, 1][..], &[2]]);
    assert_eq!(parts([(0, 0)].into_iter(), Some(0), 4), [[0]]);
    assert!(parts([(1, 0)].into_iter(), Some(0), 4).is_empty());
}
