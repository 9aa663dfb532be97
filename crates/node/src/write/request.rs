//! A write before its terms have ids.

use std::cell::RefCell;
use std::hash::BuildHasher;

use hashbrown::HashTable;
use hexad_log::{IdempotencyKey, Reads, SeenGraph, SizeBound};
use hexad_model::{AllowedGraphs, GraphTarget, Id, Inline, Quad, TermList, TermParts, TermRef};
use rustc_hash::FxBuildHasher;
use tokio::time::Instant;

/// One commit's worth of changes. Clears apply first, then deletes, then inserts.
///
/// Wherever it holds an id, that is either a term's real id or a placeholder from `terms`.
#[derive(Debug, Clone)]
pub struct WriteRequest {
    /// The client's idempotency key.
    pub key: Option<IdempotencyKey>,
    pub terms: Placeholders,
    pub clears: Vec<GraphTarget>,
    pub deletes: Vec<Quad>,
    pub inserts: Vec<Quad>,
    /// What the changes were computed from; the write fails with a conflict if that was overwritten.
    pub reads: Option<Reads>,
    /// The graphs in which those reads could find anything.
    pub readable: AllowedGraphs,
    /// It also fails with a conflict if this graph may have come or gone.
    pub seen_graph: Option<SeenGraph>,
    /// And if the one graph that it clears may not be within this bound.
    pub size_bound: Option<SizeBound>,
    /// Who the list of commits says has made it. Without one, it is not listed.
    pub author: Option<String>,
    /// The commit that it undoes.
    pub reverts: Option<hexad_model::Commit>,
    /// The [turn](hexad_log::Record::InTurn) in which it is sent.
    pub turn: Option<hexad_log::LoadId>,
    /// Whether its client may read or write only some graphs.
    pub is_limited: bool,
    pub deadline: Instant,
}

impl WriteRequest {
    /// A request that changes nothing yet.
    pub fn new(deadline: Instant) -> Self {
        Self {
            key: None,
            terms: Placeholders::default(),
            clears: Vec::new(),
            deletes: Vec::new(),
            inserts: Vec::new(),
            reads: None,
            readable: AllowedGraphs::ALL,
            seen_graph: None,
            size_bound: None,
            author: None,
            reverts: None,
            turn: None,
            is_limited: false,
            deadline,
        }
    }

    pub(super) fn only_asks_for_ids(&self) -> bool {
        (self.clears.is_empty() && self.deletes.is_empty() && self.inserts.is_empty())
            && (self.reads.is_none() && self.seen_graph.is_none() && self.author.is_none())
    }

    /// Drops the terms that neither its clears nor its conditions use. It must have no quads.
    pub(crate) fn without_unused_terms(self) -> Self {
        assert!(self.deletes.is_empty() && self.inserts.is_empty());
        let used = RefCell::new(Placeholders::default());
        let keep = |id: Id| match id.is_temporary() {
            true => used.borrow_mut().id(self.terms.terms().get(id.counter() as usize)),
            false => id,
        };
        let clears = self.clears.iter().map(|target| target.map_ids(keep)).collect();
        let reads = self.reads.map(|Reads { snapshot, patterns }| Reads {
            snapshot,
            patterns: patterns.into_iter().map(|pattern| pattern.map_ids(keep)).collect(),
        });
        let seen_graph = self.seen_graph.map(|seen| seen.map_ids(keep));
        Self { terms: used.into_inner(), clears, reads, seen_graph, ..self }
    }
}

/// The distinct terms of a write, each standing behind a temporary id whose counter is its position.
#[derive(Debug, Clone, Default)]
pub struct Placeholders {
    terms: TermList,
    positions: HashTable<u32>,
    /// Is used again for each term that comes in parts.
    encoded: String,
}

impl Placeholders {
    /// It is empty, with room for `terms`.
    pub(super) fn with_room_for(terms: &TermList) -> Self {
        let mut empty = Self { positions: HashTable::with_capacity(terms.len()), ..Self::default() };
        empty.terms.reserve(terms.len(), terms.size_bytes());
        empty
    }

    /// The term's own id if it is inline, and otherwise its placeholder.
    pub fn id(&mut self, term: TermRef<'_>) -> Id {
        if let Some(id) = Inline::id_of(term) {
            return id;
        }
        let Self { terms, positions, .. } = self;
        let hash = FxBuildHasher.hash_one(term);
        let position = match positions.find(hash, |&position| terms.get(position as usize) == term) {
            Some(&position) => position,
            None => {
                let position = terms.len() as u32;
                terms.push(term);
                positions.insert_unique(hash, position, |&other| {
                    FxBuildHasher.hash_one(terms.get(other as usize))
                });
                position
            }
        };
        Id::temporary(term.kind(), 0, u64::from(position))
    }

    /// As [`Self::id`], if that would add no term.
    pub fn get(&self, term: TermRef<'_>) -> Option<Id> {
        Inline::id_of(term).or_else(|| {
            let is_term = |&position: &u32| self.terms.get(position as usize) == term;
            let &position = self.positions.find(FxBuildHasher.hash_one(term), is_term)?;
            Some(Id::temporary(term.kind(), 0, u64::from(position)))
        })
    }

    pub fn id_of_parts(&mut self, parts: TermParts<'_>) -> Id {
        let mut encoded = std::mem::take(&mut self.encoded);
        parts.encode_into(&mut encoded);
        let id = self.id(TermRef::from_encoded(&encoded));
        encoded.clear();
        self.encoded = encoded;
        id
    }

    /// The terms, in the order of their placeholders' counters.
    pub fn terms(&self) -> &TermList {
        &self.terms
    }
}
