//! The net effect of a request's operations so far, in the shape of one commit: clears, then deletes, then
//! inserts. All ids here are placeholders, or inline.

use std::collections::BTreeSet;
use std::ops::Range;

use hexad_log::ReadPattern;
use hexad_model::{Error, GraphTarget, Id, Quad, Result, TermParts, TermRef};
use hexad_runtime::{Memory, Pool, Reservation};
use rustc_hash::FxHashSet;
use spargebra::term::{GroundTerm, NamedNode};

use super::reads::{Graphs, Read};
use crate::Placeholders;

/// A quad is held in a set here, and is copied into a write, a record and a message. Until then, the same room
/// serves for an overlay and its slices.
const QUAD_BYTES: usize = 5 * size_of::<Quad>();
/// So is a term's text.
const TERM_COPIES: usize = 4;
/// Memory is reserved this far ahead, so that the shared counter is not touched for every quad.
const RESERVATION_STEP_BYTES: usize = 64 << 10;

pub(super) struct Changes {
    pub terms: Placeholders,
    pub clears: FxHashSet<GraphTarget>,
    pub deletes: FxHashSet<Quad>,
    pub inserts: FxHashSet<Quad>,
    pub allowance: Allowance,
    /// How much the narrowed reads of all operations add to the commit, at most.
    pub narrowed_bytes: usize,
    /// Makes this request's blank nodes differ from all others.
    blank_prefix: u128,
    blank_count: u64,
    read_count: usize,
    /// How many times an overlay holds each clear.
    clear_copies: usize,
    encoded: String,
}

impl Changes {
    pub fn new(allowance: Allowance, blank_prefix: u128) -> Self {
        Self {
            terms: Placeholders::default(),
            clears: FxHashSet::default(),
            deletes: FxHashSet::default(),
            inserts: FxHashSet::default(),
            allowance,
            narrowed_bytes: 0,
            blank_prefix,
            blank_count: 0,
            read_count: 0,
            clear_copies: 0,
            encoded: String::new(),
        }
    }

    pub fn id<'a>(&mut self, term: impl Into<oxrdf::TermRef<'a>>) -> Id {
        self.id_of_parts(term.into().into())
    }

    pub fn ground_id(&mut self, term: &GroundTerm) -> Id {
        match term {
            GroundTerm::NamedNode(iri) => self.id(iri),
            GroundTerm::Literal(literal) => self.id(literal),
        }
    }

    /// The read as wide as it was written, without its domain.
    pub fn pattern(&mut self, read: &Read) -> ReadPattern {
        ReadPattern {
            subject: read.subject.as_ref().map(|term| self.ground_id(term)),
            predicate: read.predicate.as_ref().map(|iri| self.id(iri)),
            object: read.object.as_ref().map(|term| self.ground_id(term)),
            graph: match &read.graphs {
                Graphs::Default => GraphTarget::One(Id::DEFAULT_GRAPH),
                Graphs::One(iri) => GraphTarget::One(self.id(iri)),
                Graphs::AnyNamed => GraphTarget::Named,
            },
        }
    }

    /// Reserves memory for read patterns, which travel with the changes.
    pub fn note_reads(&mut self, count: usize) -> Result<()> {
        self.read_count += count;
        self.account()
    }

    /// Reserves memory for an overlay, whose slice for each of the `shards` lists all the clears.
    pub fn note_overlay(&mut self, shards: usize) -> Result<()> {
        self.clear_copies = shards;
        self.account()
    }

    /// Numbers for blank nodes that nothing else uses.
    pub fn new_blank_nodes(&mut self, count: usize) -> Range<u64> {
        self.blank_count += count as u64;
        self.blank_count - count as u64..self.blank_count
    }

    pub fn blank_node(&mut self, number: u64) -> Id {
        self.id_of_parts(TermParts::Blank(&format!("u{:032x}n{number}", self.blank_prefix)))
    }

    pub fn clear(&mut self, target: GraphTarget) -> Result<()> {
        self.deletes.retain(|quad| !target.contains(quad.graph));
        self.inserts.retain(|quad| !target.contains(quad.graph));
        self.clears.insert(target);
        self.account()
    }

    /// As [`Self::clear`] for each of `graphs`, in one pass over the changes.
    pub fn clear_each(&mut self, graphs: &FxHashSet<Id>) -> Result<()> {
        self.deletes.retain(|quad| !graphs.contains(&quad.graph));
        self.inserts.retain(|quad| !graphs.contains(&quad.graph));
        self.clears.extend(graphs.iter().copied().map(GraphTarget::One));
        self.account()
    }

    pub fn delete(&mut self, quad: Quad) -> Result<()> {
        self.inserts.remove(&quad);
        self.deletes.insert(quad);
        self.account()
    }

    pub fn insert(&mut self, quad: Quad) -> Result<()> {
        self.inserts.insert(quad);
        self.account()
    }

    /// The graphs that are cleared by their name, or have a quad deleted.
    pub fn reduced_named_graphs(&self) -> Vec<NamedNode> {
        let cleared = self.clears.iter().filter_map(|target| match target {
            GraphTarget::One(graph) => Some(*graph),
            GraphTarget::Named | GraphTarget::All => None,
        });
        let mut graphs = BTreeSet::new();
        graphs
            .extend(cleared.chain(self.deletes.iter().map(|quad| quad.graph)).filter(|id| id.is_temporary()));
        let name = |graph: Id| match self.terms.terms().get(graph.counter() as usize).parts() {
            TermParts::Iri(iri) => Some(NamedNode::new_unchecked(iri)),
            _ => None,
        };
        graphs.into_iter().filter_map(name).collect()
    }

    fn id_of_parts(&mut self, parts: TermParts<'_>) -> Id {
        self.encoded.clear();
        parts.encode_into(&mut self.encoded);
        self.terms.id(TermRef::from_encoded(&self.encoded))
    }

    fn account(&mut self) -> Result<()> {
        let quads = self.clears.len() + self.deletes.len() + self.inserts.len() + self.read_count;
        let copied_bytes = self.clears.len() * self.clear_copies * size_of::<GraphTarget>();
        self.allowance
            .cover(quads * QUAD_BYTES + copied_bytes + self.terms.terms().size_bytes() * TERM_COPIES)
    }
}

/// A reservation that grows with an update, up to half of its pool.
pub(super) struct Allowance {
    reservation: Reservation,
    bytes_max: usize,
    held_bytes: usize,
}

impl Allowance {
    /// The request holds `held_bytes` of the pool already. Waiting for that part to come free would be in vain.
    pub fn new(memory: &Memory, pool: Pool, held_bytes: usize) -> Self {
        let limit = memory.limit(pool);
        Self {
            reservation: memory.empty(pool),
            bytes_max: (limit / 2).min(limit.saturating_sub(held_bytes)),
            held_bytes,
        }
    }

    /// How much of the pool the request holds, with this allowance.
    pub fn request_bytes(&self) -> usize {
        self.held_bytes + self.reservation.bytes()
    }

    /// Makes sure that `bytes` are reserved in all.
    pub fn cover(&mut self, bytes: usize) -> Result<()> {
        if bytes <= self.reservation.bytes() {
            return Ok(());
        }
        if bytes > self.bytes_max {
            return Err(Error::OverBudget(format!(
                "this update needs more than {} MiB of memory; split it, or use a bulk load",
                self.bytes_max >> 20
            )));
        }
        if !self.reservation.try_resize((bytes + RESERVATION_STEP_BYTES).min(self.bytes_max)) {
            return Err(Error::Overloaded("there is no memory for this update just now".into()));
        }
        Ok(())
    }
}
