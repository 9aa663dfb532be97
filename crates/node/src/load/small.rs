//! A load of a few quads, which goes through the commit log as one ordinary write.
//!
//! It then waits for nothing that a write does not wait for, and leaves no tiny runs on every shard.

use std::time::Duration;

use hexad_log::{IdempotencyKey, KeyState, SizeBound};
use hexad_model::{Commit, Error, GraphTarget, Id, Quad, Result, Term, TermKind, TermRef};
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use super::Call;
use super::decode::at_most;
use crate::{Node, WriteRequest};

/// The header in which a client names a commit that was the latest before it first sent its [`WriteQuads`]. A node cannot
/// see for how long a sending was held up on its way, or its client was suspended.
pub const SENT_AFTER_HEADER: &str = "hexad-sent-after";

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

    /// Whether it changes no other graph than this one.
    pub(super) fn is_within(&self, graph: &Term) -> bool {
        let graph_of = |position: Option<u32>| self.terms.get(position? as usize);
        self.replaced_graph.iter().all(|replaced| replaced == graph)
            && self.quads.iter().all(|&(_, position)| graph_of(position) == Some(graph))
    }

    /// Commits it, unless another sending has. This one arrived after the commit `sent_after`, and fails if it has
    /// waited for so long since, as in a paused node, that the log may have forgotten its key.
    pub async fn commit(self, node: &Node, sent_after: Commit) -> Result<Commit> {
        self.commit_within(node, None, sent_after).await
    }

    /// As [`Self::commit`], with a `bound` on the graph that it replaces.
    pub async fn commit_within(
        self,
        node: &Node,
        bound: Option<SizeBound>,
        sent_after: Commit,
    ) -> Result<Commit> {
        let (name, deadline) = (format!("load {:032x}", self.key), Instant::now() + Self::TIMEOUT);
        let mut request = WriteRequest { size_bound: bound, ..self.into_request(deadline)? };
        // A loader's calls name its epoch, so none is taken after a recovery.
        match node.log().look_up_new_key(&name, sent_after, deadline).await? {
            KeyState::Used { commit, .. } => Ok(commit),
            KeyState::Unused { through } => {
                request.key = Some(IdempotencyKey::new(name, 0).unused_through(through));
                node.write(request).await
            }
        }
    }

    fn into_request(self, deadline: Instant) -> Result<WriteRequest> {
        let mut request = WriteRequest::new(deadline);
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

    async fn answer(self, node: &Node) -> Result<Commit> {
        self.commit(node, node.log().known_commit()).await
    }
}

/// As [`WriteQuads`], but it fails with [`Error::Conflict`] unless the graph that it replaces is within a bound.
#[derive(Serialize, Deserialize)]
pub struct ReplaceQuads {
    pub write: WriteQuads,
    pub bound: SizeBound,
}

impl Call for ReplaceQuads {
    const PATH: &'static str = "/load/replace";
    const TIMEOUT: Duration = WriteQuads::TIMEOUT;
    const WORKING_BYTES: usize = WriteQuads::WORKING_BYTES;
    type Reply = Commit;

    async fn answer(self, node: &Node) -> Result<Commit> {
        self.write.commit_within(node, Some(self.bound), node.log().known_commit()).await
    }
}

/// Either call that carries a small load.
pub trait SmallLoad: Call<Reply = Commit> {
    fn into_parts(self) -> (WriteQuads, Option<SizeBound>);
}

impl SmallLoad for WriteQuads {
    fn into_parts(self) -> (WriteQuads, Option<SizeBound>) {
        (self, None)
    }
}

impl SmallLoad for ReplaceQuads {
    fn into_parts(self) -> (WriteQuads, Option<SizeBound>) {
        (self.write, Some(self.bound))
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
