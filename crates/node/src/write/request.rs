//! A write before its terms have ids.

use std::hash::BuildHasher;

use hashbrown::HashTable;
use hexad_log::{IdempotencyKey, Reads, SeenGraph, SizeBound};
use hexad_model::{GraphTarget, Id, Inline, Quad, TermList, TermRef};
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
    /// It also fails with a conflict if this graph may have come or gone.
    pub seen_graph: Option<SeenGraph>,
    /// And if the one graph that it clears may not be within this bound.
    pub size_bound: Option<SizeBound>,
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
            seen_graph: None,
            size_bound: None,
            deadline,
        }
    }
}

/// The distinct terms of a write, each standing behind a temporary id whose counter is its position.
#[derive(Debug, Clone, Default)]
pub struct Placeholders {
    terms: TermList,
    positions: HashTable<u32>,
}

impl Placeholders {
    /// The term's own id if it is inline, and otherwise its placeholder.
    pub fn id(&mut self, term: TermRef<'_>) -> Id {
        if let Some(id) = Inline::id_of(term) {
            return id;
        }
        let Self { terms, positions } = self;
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

    /// The terms, in the order of their placeholders' counters.
    pub fn terms(&self) -> &TermList {
        &self.terms
    }
}
