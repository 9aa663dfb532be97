//! The part of an update's changes that has gone to a [`Spool`]. What is still in memory comes after it.
//!
//! No overlay can show those changes to a later operation. So one that might see them is refused.

use std::sync::Arc;

use hexad_log::ReadPattern;
use hexad_model::{Commit, Error, GraphTarget, Id, Quad, Result};
use hexad_store::ChangeCounts;
use rustc_hash::FxHashSet;

use super::UpdateRequest;
use super::changes::Allowance;
use crate::write::Numbering;
use crate::{Node, Spool, WriteRequest};

/// With more of them, the changes may be anywhere.
const PLACES_MAX: usize = 1024;
/// Each attempt may leave out other terms that are then stored, such as a `UUID()` that it both deletes and inserts.
const CONFLICTS_BEFORE_NUMBERING: usize = 3;

/// The predicate and the graph of some quads. `None` stands for any.
pub(super) type Place = (Option<Id>, Option<Id>);

#[derive(Default)]
pub(super) struct Spooled {
    pub spool: Option<Spool>,
    pub numbering: Numbering,
    /// Since the spool's last step.
    pub later_clears: Vec<GraphTarget>,
    pub has_deletes: bool,
    places: FxHashSet<Place>,
}

impl Spooled {
    pub fn new(request: &UpdateRequest, conflicts: usize) -> Self {
        // A second attempt would tell a limited token that no hidden graph has the term.
        let numbering = match request.rights.read.is_all() && conflicts < CONFLICTS_BEFORE_NUMBERING {
            true => Numbering::Inserted,
            false => Numbering::All,
        };
        Self { numbering, ..Self::default() }
    }

    pub fn note_places(&mut self, places: impl IntoIterator<Item = Place>) {
        for place in places {
            self.places.insert(if self.places.len() < PLACES_MAX { place } else { (None, None) });
        }
    }

    pub fn note_quads(&mut self, quads: &[Quad]) {
        self.note_places(quads.iter().map(|quad| (Some(quad.predicate), Some(quad.graph))));
    }

    /// Fails if a clause with these `reads` might see the changes. One that `is_plain` sees only what matches a read.
    pub fn check_unseen(&self, reads: &[ReadPattern], is_plain: bool) -> Result<()> {
        let may_match = |read: &ReadPattern, (predicate, graph): &Place| {
            read.predicate.zip(*predicate).is_none_or(|(read, written)| read == written)
                && graph.is_none_or(|graph| read.graph.contains(graph))
        };
        if self.places.iter().any(|place| !is_plain || reads.iter().any(|read| may_match(read, place))) {
            return Err(reads_too_much());
        }
        Ok(())
    }
}

pub(super) fn reads_too_much() -> Error {
    Error::OverBudget(
        "an operation may read what earlier ones have changed, and that is too much for a node's memory; put the large \
         operation last, or send two requests"
            .into(),
    )
}

/// Commits `write`, whose memory the `allowance` covers, after all that is `spooled`.
pub(super) async fn commit(
    node: &Arc<Node>,
    write: WriteRequest,
    spooled: Spooled,
    mut allowance: Allowance,
) -> Result<(Commit, Option<ChangeCounts>)> {
    let counts = ChangeCounts { deletes: write.deletes.len() as u64, inserts: write.inserts.len() as u64 };
    let open = |held_bytes| Box::pin(Spool::open_beside(node, held_bytes, spooled.numbering, write.deadline));
    let spool = match spooled.spool {
        Some(spool) => spool,
        None if node
            .settings()
            .logged_quads_max
            .is_some_and(|max| write.deletes.len() + write.inserts.len() > max) =>
        {
            open(0).await?
        }
        None => match node.commit(&write).await {
            // It is too large for one record.
            Err(Error::OverBudget(_)) if counts != ChangeCounts::default() => {
                allowance.release_copies();
                open(allowance.request_bytes()).await?
            }
            outcome => return outcome.map(|(commit, ids)| (commit, ids.and(Some(counts)))),
        },
    };
    // Boxed, or every small update's future would be as large.
    Box::pin(commit_as_load(spool, &spooled.later_clears, write)).await
}

async fn commit_as_load(
    mut spool: Spool,
    clears: &[GraphTarget],
    mut write: WriteRequest,
) -> Result<(Commit, Option<ChangeCounts>)> {
    let (deletes, inserts) = (std::mem::take(&mut write.deletes), std::mem::take(&mut write.inserts));
    spool.add_changes(write.terms.terms(), clears, &deletes, &inserts).await?;
    drop((deletes, inserts));
    let staged = spool.stage().await?;
    staged.commit(&write.without_unused_terms()).await
}
