//! A load of a few quads, which goes through the commit log as one ordinary write.
//!
//! It then waits for nothing that a write does not wait for, and leaves no tiny runs on every shard.

use std::time::Duration;

use hexad_log::{IdempotencyKey, KeyState, SizeBound};
use hexad_model::{Commit, Error, GraphTarget, Id, Placement, Quad, Result, Term, TermKind, TermRef};
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use super::decode::at_most;
use super::{Call, turns};
use crate::{Node, WriteRequest};

/// The header in which a client names a commit that was the latest before it first sent its [`WriteQuads`]. A node cannot
/// see for how long a sending was held up on its way, or its client was suspended.
pub const SENT_AFTER_HEADER: &str = "hexad-sent-after";

/// A smaller write is like a live writer's, and waits for no turn.
const TURN_BYTES_MIN: usize = 64 << 10;

/// Inserts quads in one commit. Repeating it gives the same commit, and changes nothing more.
#[derive(Clone, Serialize, Deserialize)]
pub struct WriteQuads {
    /// Random, and the same in every repeat.
    pub key: u128,
    /// The graph that is cleared first.
    pub replaced_graph: Option<Term>,
    #[serde(deserialize_with = "at_most::<_, _, { 4 * WriteQuads::QUADS_MAX }>")]
    pub terms: Vec<Term>,
    /// The positions in `terms` of each triple, and of its graph unless that is the default one.
    #[serde(deserialize_with = "at_most::<_, _, { WriteQuads::QUADS_MAX }>")]
    pub quads: Vec<([u32; 3], Option<u32>)>,
}

impl WriteQuads {
    /// No larger load is taken. It fits in one write on a node with the least memory.
    pub const QUADS_MAX: usize = 10_000;
    /// The most text that the terms may have, for the same reason.
    pub const TERM_BYTES_MAX: usize = 512 << 10;

    /// See [`WriteLoad::commit`].
    pub async fn commit(self, node: &Node, author: &str, sent_after: Commit) -> Result<Commit> {
        WriteLoad::from(self).commit(node, author, sent_after).await
    }
}

/// As [`WriteQuads`], but it may be as large as the nodes' memory allows, and have a bound.
#[derive(Clone, Serialize, Deserialize)]
pub struct WriteLoad {
    pub key: u128,
    pub replaced_graph: Option<Term>,
    /// It fails with [`Error::Conflict`] unless the graph that it replaces is within this.
    pub bound: Option<SizeBound>,
    #[serde(deserialize_with = "at_most::<_, _, { 4 * WriteLoad::QUADS_MAX }>")]
    pub terms: Vec<Term>,
    #[serde(deserialize_with = "at_most::<_, _, { WriteLoad::QUADS_MAX }>")]
    pub quads: Vec<([u32; 3], Option<u32>)>,
}

impl From<WriteQuads> for WriteLoad {
    fn from(WriteQuads { key, replaced_graph, terms, quads }: WriteQuads) -> Self {
        Self { key, replaced_graph, bound: None, terms, quads }
    }
}

impl WriteLoad {
    /// The leader takes no other record while it cuts one by shard, which for this many is some tens of milliseconds.
    const QUADS_MAX: usize = 50_000;

    /// Whether so many `quads`, with so much text, can be one write on every node of `placement`.
    pub fn fits(quads: u64, term_bytes: usize, placement: &Placement) -> bool {
        let bytes_max = turns::bytes_max(placement.smallest_budget(usize::MAX));
        // Each term has a length too.
        let quad_bytes = size_of::<Quad>() + 2 * size_of::<u32>();
        quads <= Self::QUADS_MAX as u64
            && term_bytes <= bytes_max / 2
            && term_bytes + quads as usize * quad_bytes <= bytes_max
    }

    /// Whether it changes no other graph than this one.
    pub(super) fn is_within(&self, graph: &Term) -> bool {
        let graph_of = |position: Option<u32>| self.terms.get(position? as usize);
        self.replaced_graph.iter().all(|replaced| replaced == graph)
            && self.quads.iter().all(|&(_, position)| graph_of(position) == Some(graph))
    }

    /// Commits it, unless another sending has. This one arrived after the commit `sent_after`, and fails if it has
    /// waited for so long since, as in a paused node, that the log may have forgotten its key.
    pub async fn commit(self, node: &Node, author: &str, sent_after: Commit) -> Result<Commit> {
        let (name, deadline) = (format!("load {:032x}", self.key), || Instant::now() + WriteQuads::TIMEOUT);
        let request = self.into_request(deadline())?;
        // A loader's calls name its epoch, so none is taken after a recovery.
        let key = match node.log().look_up_new_key(&name, sent_after, deadline()).await? {
            KeyState::Used { commit, .. } => return Ok(commit),
            KeyState::Unused { through } | KeyState::Refused { commit: through, .. } => {
                Some(IdempotencyKey::new(name, 0).unused_through(through))
            }
        };
        let bytes = request.terms.terms().size_bytes() + size_of_val(&*request.inserts);
        let request = WriteRequest { key, author: Some(author.into()), ..request };
        if bytes < TURN_BYTES_MIN {
            return node.write(request).await;
        }
        let write = async { node.write(WriteRequest { deadline: deadline(), ..request }).await };
        turns::in_turn(node, bytes, write).await
    }

    fn into_request(self, deadline: Instant) -> Result<WriteRequest> {
        let mut request = WriteRequest { size_bound: self.bound, ..WriteRequest::new(deadline) };
        let mut id_of = |term: &Term| check_term(term.as_ref()).map(|()| request.terms.id(term.as_ref()));
        let ids: Vec<Id> = self.terms.iter().map(&mut id_of).collect::<Result<_>>()?;
        let replaced_graph = self.replaced_graph.as_ref().map(id_of).transpose()?;
        request.clears.extend(replaced_graph.map(GraphTarget::One));

        let id_at = |position: u32| {
            ids.get(position as usize).copied().ok_or_else(|| Error::Invalid("a quad lacks a term".into()))
        };
        for ([subject, predicate, object], graph) in self.quads {
            let quad = Quad {
                subject: id_at(subject)?,
                predicate: id_at(predicate)?,
                object: id_at(object)?,
                graph: graph.map_or(Ok(Id::DEFAULT_GRAPH), id_at)?,
            };
            check_kinds(quad)?;
            request.inserts.push(quad);
        }
        Ok(request)
    }
}

impl Call for WriteQuads {
    const PATH: &'static str = "/load/write";
    const TIMEOUT: Duration = Duration::from_secs(10);
    const WORKING_BYTES: usize = 2 << 20;
    type Reply = Commit;

    fn commit_in(reply: &Commit) -> Option<Commit> {
        Some(*reply)
    }

    async fn answer(self, node: &Node) -> Result<Commit> {
        self.commit(node, "", node.log().known_commit()).await
    }
}

impl Call for WriteLoad {
    const PATH: &'static str = "/load/write-load";
    const TIMEOUT: Duration = turns::WAIT_MAX.saturating_add(WriteQuads::TIMEOUT.saturating_mul(2));
    /// A quad comes in about 9 bytes, and takes 32 in the request and in the record. A term is copied six times.
    const BYTES_PER_CALL_BYTE: usize = 10;
    const WORKING_BYTES: usize = 3 << 20;
    type Reply = Commit;

    fn commit_in(reply: &Commit) -> Option<Commit> {
        Some(*reply)
    }

    async fn answer(self, node: &Node) -> Result<Commit> {
        self.commit(node, "", node.log().known_commit()).await
    }
}

/// Refuses a term that is invalid, or that is not encoded in the one way that the store encodes it.
pub(super) fn check_term(term: TermRef<'_>) -> Result<()> {
    term.parts().check()?;
    term.parts().check_length()?;
    if Term::new(term.parts()).as_ref() != term {
        return Err(Error::Invalid(format!("{:.200?} is not an encoded term", term.encoded())));
    }
    Ok(())
}

/// Refuses a quad that RDF does not allow, which would keep a backup from being restored.
#[inline]
pub(super) fn check_kinds(quad: Quad) -> Result<()> {
    let is_literal = |id: Id| id.kind() == Some(TermKind::Literal);
    if is_literal(quad.subject) || quad.predicate.kind() != Some(TermKind::Iri) || is_literal(quad.graph) {
        return Err(Error::Invalid("a quad has a kind of term where RDF does not allow it".into()));
    }
    Ok(())
}
