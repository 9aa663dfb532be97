//! Commits, and what one commit means for one shard.

use serde::{Deserialize, Serialize};

use crate::{Hubs, Id, Quad, Side, TermList};

/// A position in the commit log. It also names the snapshot that holds every commit up to it.
pub type Commit = u64;

/// The graphs that a `CLEAR` or `DROP` empties.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum GraphTarget {
    /// One graph, which may be [`Id::DEFAULT_GRAPH`].
    One(Id),
    Named,
    All,
}

impl GraphTarget {
    pub fn map_ids(self, map: impl Fn(Id) -> Id) -> Self {
        match self {
            Self::One(graph) => Self::One(map(graph)),
            Self::Named | Self::All => self,
        }
    }

    #[inline]
    pub fn contains(self, graph: Id) -> bool {
        match self {
            Self::One(target) => graph == target,
            Self::Named => graph != Id::DEFAULT_GRAPH,
            Self::All => true,
        }
    }
}

/// One shard's slice of a commit. Clears apply first, then deletes, then inserts. Inserting a quad that is
/// there, or deleting one that is not, changes nothing.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardChanges {
    /// New dictionary entries: `term_ids[i]` is the id of `terms.get(i)`.
    pub term_ids: Vec<Id>,
    pub terms: TermList,
    pub clears: Vec<GraphTarget>,
    pub deletes: Vec<(Side, Quad)>,
    pub inserts: Vec<(Side, Quad)>,
}

impl ShardChanges {
    pub fn is_empty(&self) -> bool {
        self.term_ids.is_empty()
            && self.clears.is_empty()
            && self.deletes.is_empty()
            && self.inserts.is_empty()
    }

    /// Cuts the quads of a commit into slices, one for each of the placement's shards, in their order.
    /// `hubs_at` is the snapshot whose hubs decide where object-ordered entries go.
    pub fn split(
        placement: &crate::Placement,
        hubs: &Hubs,
        hubs_at: Commit,
        deletes: &[Quad],
        inserts: &[Quad],
    ) -> Vec<Self> {
        let mut slices = vec![Self::default(); placement.shards().len()];
        for (quads, inserting) in [(deletes, false), (inserts, true)] {
            for &quad in quads {
                let with_subject = placement.index_of(quad.subject.bucket());
                let with_object = placement.index_of(quad.object.bucket());
                let state = hubs.state(quad.object, hubs_at);
                // An older entry of a spreading hub may still be with the object; there must never be two.
                if state == crate::HubState::Spreading && with_object != with_subject {
                    slices[with_object].deletes.push((Side::Object, quad));
                }
                let object_side = if state == crate::HubState::Plain { with_object } else { with_subject };
                for (shard, side) in [(with_subject, Side::Subject), (object_side, Side::Object)] {
                    let slice = &mut slices[shard];
                    if inserting { &mut slice.inserts } else { &mut slice.deletes }.push((side, quad));
                }
            }
        }
        slices
    }
}
