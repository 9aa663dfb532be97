//! Records that change quads: numbering their terms, checking their reads, and cutting them by shard.

use hexad_model::{
    Commit, Error, GraphTarget, HubState, Id, Inline, OidcProvider, Quad, Result, ShardChanges, Side, TermRef,
};
use rustc_hash::FxHashSet;

use super::idle::may_be_stored;
use super::{Draft, Sequencer, Verdict};
use crate::CommitNote;
use crate::record::{Idle, Outcome, Remarks, ShardEvent, SizeBound, Write};

/// Refuses what would otherwise end up in an index: a slot without a term, or a second id for a value.
pub(super) fn check(write: &Write) -> Result<()> {
    let quads = write.deletes.iter().chain(&write.inserts);
    let mut ids = quads.flat_map(columns);
    if ids.any(|id| id.is_temporary() && id.counter() >= write.terms.len() as u64) {
        return Err(Error::Internal("a write refers to a term that it does not hold".into()));
    }
    if write.terms.iter().any(|term| Inline::id_of(term).is_some()) {
        return Err(Error::Internal("a write asks for the id of an inline term".into()));
    }
    Ok(())
}

fn columns(quad: &Quad) -> [Id; 4] {
    [quad.subject, quad.predicate, quad.object, quad.graph]
}

/// Stands for a term without an id. It is the same in every write, so that conflicts do not tell which terms are stored.
pub fn unstored(term: TermRef<'_>) -> Id {
    Id::temporary(term.kind(), 0, term.stable_hash() & Id::nameless(term.kind()).counter())
}

impl Sequencer {
    pub(super) fn write(
        &mut self,
        write: &Write,
        bound: Option<SizeBound>,
        hidden: Option<&[Id]>,
        Remarks { idle, turn }: Remarks<'_>,
        draft: &mut Draft,
    ) -> Verdict {
        let buckets = Vec::from_iter(write.terms.iter().map(|term| self.state.layout.bands.bucket(term)));
        let adoptions = buckets.iter().map(|&bucket| self.state.loads.terms_adopted_at(bucket));
        if let Some(adopted_at) = adoptions.max() {
            let at_least = adopted_at.max(self.terms.forgotten_through());
            if write.looked_up_at < at_least {
                return Err(Outcome::StaleLookup { at_least });
            }
        }

        let known: Vec<Option<Id>> = write.terms.iter().map(|term| self.terms.get(term)).collect();
        // A slot that is still unknown stays a temporary id, which no stored quad matches.
        let resolve = |id: Id| match known.get(id.counter() as usize) {
            Some(known) if id.is_temporary() => {
                known.unwrap_or_else(|| unstored(write.terms.get(id.counter() as usize)))
            }
            _ => id,
        };
        idle.map_or(Ok(()), |idle| self.check_idle(write, idle, resolve))?;
        if self.has_conflict(write, resolve) {
            self.check_conflicts_are_hidden(write, resolve, hidden.ok_or(Outcome::Conflict)?)?;
        }
        if let Some(bound) = bound
            && !matches!(*write.clears, [GraphTarget::One(graph)] if self.growth.is_within(resolve(graph), bound))
        {
            return Err(Outcome::Conflict);
        }
        self.claim.let_write_pass(write, turn, resolve, &self.state.layout, draft.effect.time_ms)?;
        self.claim.note_commit(turn, draft.effect.time_ms);

        let clears = Vec::from_iter(self.delivered_clears(write));

        let mut new_terms = Vec::new();
        let mut ids = Vec::with_capacity(known.len());
        let needed = self.terms_to_store(write, idle, draft.effect.note.as_ref().map(|note| &*note.author));
        for (((term, known), bucket), is_needed) in write.terms.iter().zip(known).zip(buckets).zip(needed) {
            // Asked again, in case the write lists a term twice.
            ids.push(known.or_else(|| self.terms.get(term)).unwrap_or_else(|| {
                if !is_needed {
                    return unstored(term);
                }
                let kind = term.kind();
                let counter = self.state.counters.get_mut(kind, bucket);
                let id = Id::stored(kind, bucket, *counter);
                *counter += 1;
                self.terms.insert(term, id, draft.commit);
                new_terms.push((term, id));
                id
            }));
        }
        self.terms.forget_excess();

        let resolve =
            |id: Id| if id.is_temporary() { ids.get(id.counter() as usize).map_or(id, |&id| id) } else { id };
        let resolve_all = |quads: &[Quad]| quads.iter().map(|quad| quad.map_ids(resolve)).collect::<Vec<_>>();
        let (deletes, inserts) = (resolve_all(&write.deletes), resolve_all(&write.inserts));
        let clears: Vec<_> = clears.iter().map(|target| target.map_ids(resolve)).collect();

        let layout = &self.state.layout;
        let left_out =
            FxHashSet::from_iter(idle.iter().flat_map(|idle| &idle.deletes).map(|&it| it as usize));
        let tombstones = deletes.iter().enumerate().filter(|(position, _)| !left_out.contains(position));
        let tombstones = Vec::from_iter(tombstones.map(|(_, quad)| *quad).filter(may_be_stored));
        let mut slices =
            ShardChanges::split(&layout.placement, &layout.hubs, draft.commit, &tombstones, &inserts);
        for &(term, id) in &new_terms {
            let slice = &mut slices[layout.placement.index_of(id.bucket())];
            slice.term_ids.push(id);
            slice.terms.push(term);
        }
        let has_name = |target: &GraphTarget| !matches!(target, GraphTarget::One(id) if id.is_temporary());
        let clears = Vec::from_iter(clears.into_iter().filter(has_name));
        slices.iter_mut().for_each(|slice| slice.clears.clone_from(&clears));
        self.deliver(slices, draft);
        draft.effect.new_ids = new_terms.into_iter().map(|(_, id)| id).collect();
        draft.effect.inserts_quads = !inserts.is_empty();
        // First, and those of new graphs too, or the list of commits would tell which names other graphs have used.
        draft.note_clears(&Vec::from_iter(
            write.clears.iter().map(|target| target.map_ids(resolve)).filter(has_name),
        ));
        draft.note_graphs(
            deletes.iter().chain(&inserts).map(|quad| GraphTarget::One(quad.graph)).filter(has_name),
        );
        idle.into_iter().for_each(|idle| draft.unlist(idle, resolve));
        self.growth.record_write(draft.commit, &clears, &inserts);
        self.window.record(draft.commit, clears, deletes, inserts);
        Ok(Outcome::Committed { commit: draft.commit, ids })
    }

    /// The clears that the shards get.
    ///
    /// A graph whose name has no id yet holds nothing. Every shard would keep its clear, and every snapshot pay for it,
    /// although most `PUT`s are of new graphs. So it is left out, unless the commit's note has no room to list it.
    pub(super) fn delivered_clears(&self, write: &Write) -> impl Iterator<Item = GraphTarget> {
        let is_new = |target: &GraphTarget| {
            matches!(target, GraphTarget::One(id) if id.is_temporary()
                && id.counter() < write.terms.len() as u64
                && self.terms.get(write.terms.get(id.counter() as usize)).is_none())
        };
        write
            .clears
            .iter()
            .copied()
            .filter(move |it| write.clears.len() > CommitNote::GRAPHS_MAX || !is_new(it))
    }

    /// For each term of `write`, whether it gets an id if it is new. After a purge any new term may be an erased one, and
    /// a write that merely deletes or reads it must not bring it back.
    fn terms_to_store(&self, write: &Write, idle: Option<&Idle>, author: Option<&str>) -> Vec<bool> {
        let Write { terms, key, clears, deletes, inserts, reads, seen_graph, looked_up_at: _ } = write;
        let layout = &self.state.layout;
        let only_asks_for_ids = (clears.is_empty() && deletes.is_empty() && inserts.is_empty())
            && (author.is_none() && key.is_none() && reads.is_none() && seen_graph.is_none());
        if only_asks_for_ids || layout.purge.is_blank() {
            return vec![true; terms.len()];
        }
        let cleared =
            clears.iter().filter_map(|it| if let GraphTarget::One(id) = *it { Some(id) } else { None });
        // The list of commits would otherwise tell a limited token which names hidden graphs use.
        let hides_graphs = layout.tokens.values().any(|token| !token.graphs.read.is_all())
            || layout.access.as_ref().is_some_and(|policy| policy.oidc.is_some())
            // The layout lacks the policy that the cluster was founded with.
            || author.is_some_and(|name| name.starts_with(OidcProvider::NAME_PREFIX));
        let needs_names = hides_graphs && idle.is_none_or(|idle| idle.graphs.is_none());
        let listed = cleared.chain(deletes.iter().map(|quad| quad.graph)).filter(|_| needs_names);
        let mut needed = vec![false; terms.len()];
        for slot in inserts.iter().flat_map(columns).chain(listed).filter(|id| id.is_temporary()) {
            needed[slot.counter() as usize] = true;
        }
        needed
    }

    /// Whether anything may have changed that the write was computed from.
    pub(super) fn has_conflict(&self, write: &Write, resolve: impl Fn(Id) -> Id + Copy) -> bool {
        write.seen_graph.is_some_and(|seen| !self.window.is_still_as_seen(seen.map_ids(resolve)))
            || write.reads.as_ref().is_some_and(|reads| {
                let patterns = reads.patterns.iter().map(|pattern| pattern.map_ids(resolve));
                self.window.may_have_changed(reads.snapshot, patterns)
            })
    }

    /// The log knows graphs only by their ids, so the writer must say which of them its client cannot see.
    pub(super) fn check_conflicts_are_hidden(
        &self,
        write: &Write,
        resolve: impl Fn(Id) -> Id + Copy,
        hidden: &[Id],
    ) -> Result<(), Outcome> {
        let is_as_seen =
            write.seen_graph.is_none_or(|seen| self.window.is_still_as_seen(seen.map_ids(resolve)));
        let reads = write.reads.as_ref().filter(|_| is_as_seen).ok_or(Outcome::Conflict)?;
        let patterns = reads.patterns.iter().map(|pattern| pattern.map_ids(resolve));
        let mut changed = self.window.changed_graphs(reads.snapshot, patterns).ok_or(Outcome::Conflict)?;
        hidden.iter().for_each(|graph| _ = changed.remove(graph));
        // A graph without an id has never held anything.
        let graphs = Vec::from_iter(changed.into_iter().filter(|graph| !graph.is_temporary()));
        if graphs.is_empty() { Ok(()) } else { Err(Outcome::ConflictIn { graphs, through: self.last }) }
    }

    /// Inserting a quad of a spreading hub again is what moves it. No snapshot's contents change.
    pub(super) fn move_hub_entries(&mut self, read_at: Commit, quads: &[Quad], draft: &mut Draft) -> Verdict {
        let layout = &self.state.layout;
        if quads.iter().any(|quad| layout.hubs.state(quad.object, draft.commit) != HubState::Spreading) {
            return Err(Outcome::Refused("an entry's object is not a spreading hub".into()));
        }
        if self.window.may_have_been_removed(read_at, quads) {
            return Err(Outcome::Conflict);
        }
        let mut slices = ShardChanges::split(&layout.placement, &layout.hubs, draft.commit, &[], quads);
        // A revert takes a new entry on the subject's side for somebody's write.
        slices.iter_mut().for_each(|slice| slice.inserts.retain(|&(side, _)| side == Side::Object));
        self.deliver(slices, draft);
        Ok(draft.committed())
    }

    fn deliver(&self, slices: Vec<ShardChanges>, draft: &mut Draft) {
        let slices = self.state.layout.placement.shards().iter().zip(slices);
        let needed = slices.filter(|(_, slice)| !slice.is_empty());
        draft.events = needed.map(|(shard, slice)| (shard.id, ShardEvent::Changes(slice))).collect();
    }
}
