//! The leader's part in leaving [`Idle`] removals out: the shards vouch for one commit, and it vouches for those since.

use hexad_model::{GraphTarget, Id, Quad};

use super::{Draft, Sequencer};
use crate::record::{Idle, Outcome, ReadPattern, Write};

impl Sequencer {
    /// A doubt is no conflict. The writer only has to ask the shards again.
    pub(super) fn check_idle(
        &self,
        write: &Write,
        idle: &Idle,
        resolve: impl Fn(Id) -> Id + Copy,
    ) -> Result<(), Outcome> {
        let deletes = idle.deletes.iter().filter_map(|&position| write.deletes.get(position as usize));
        let deletes =
            deletes.map(|quad| quad.map_ids(resolve)).filter(may_be_stored).map(ReadPattern::of_quad);
        let graphs =
            idle.graphs.iter().flatten().map(|&graph| resolve(graph)).filter(|id| !id.is_temporary());
        let patterns = deletes.chain(graphs.map(|graph| ReadPattern::of_graph(GraphTarget::One(graph))));
        match self.window.may_have_inserted(idle.looked_at, patterns) {
            true => Err(Outcome::StaleLookup { at_least: self.last }),
            false => Ok(()),
        }
    }
}

pub(super) fn may_be_stored(quad: &Quad) -> bool {
    ![quad.subject, quad.predicate, quad.object, quad.graph].iter().any(|id| id.is_temporary())
}

impl Draft {
    /// Takes the empty graphs off the note, whether or not their names have ids.
    pub(super) fn unlist(&mut self, idle: &Idle, resolve: impl Fn(Id) -> Id) {
        let empty =
            rustc_hash::FxHashSet::from_iter(idle.graphs.iter().flatten().map(|&graph| resolve(graph)));
        if let Some(note) = &mut self.effect.note {
            note.graphs
                .retain(|it| !matches!(it, GraphTarget::One(id) if id.is_temporary() || empty.contains(id)));
        }
    }
}
