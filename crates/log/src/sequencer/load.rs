//! A bulk load's records: checking a commit's bound, and telling the shards what to adopt.

use std::collections::BTreeMap;

use hexad_model::{GraphTarget, ShardChanges};

use super::{Draft, Sequencer, Verdict};
use crate::loads::{LoadOutcome, LoadRecord, LoadStep};
use crate::record::{Additions, Outcome, ShardEvent};
use crate::state::LayoutChange;

impl Sequencer {
    pub(super) fn load(&mut self, record: &LoadRecord, draft: &mut Draft) -> Verdict {
        let mut added = Additions::UNKNOWN;
        if let &LoadRecord::Step(load, LoadStep::CommitBounded { additions, bound, .. }) = record {
            // One that has ended clears nothing, and is told how it ended.
            if let Some((graph, bound)) = self.state.loads.cleared_graph(load).zip(bound)
                && !self.growth.is_within(graph, bound)
            {
                return Err(Outcome::Load(LoadOutcome::MayHaveGrown));
            }
            added = additions;
        }
        let (outcome, effects) = self.state.apply_load(draft.commit, record.clone());
        draft.effect.load = Some(record.clone());
        if effects.changes_quads {
            draft.effect.is_write = true;
            self.window.record_load(draft.commit, effects.cleared_graph);
            self.growth.record_load(draft.commit, effects.cleared_graph, added);
        }
        let (hubs, open) = (self.new_hubs(&effects.hubs, draft.commit), self.state.loads.open());
        if !hubs.is_empty() || open != self.state.layout.loads {
            let change = LayoutChange::new(&self.state.layout, draft.commit);
            draft.effect.layout = Some(change.with_hubs(hubs).with_loads(open));
        }
        let cleared_graph = effects.cleared_graph;
        let mut events = BTreeMap::new();
        if let Some(graph) = cleared_graph {
            // A shard that gets no files may still hold some of the graph.
            let clear = ShardChanges { clears: vec![GraphTarget::One(graph)], ..ShardChanges::default() };
            let shards = self.state.layout.placement.shards();
            events.extend(shards.iter().map(|shard| (shard.id, ShardEvent::Changes(clear.clone()))));
        }
        for (load, staged) in effects.adoptions {
            events.insert(staged.shard, ShardEvent::Adopt { load, files: staged.files, cleared_graph });
        }
        draft.events = events.into_iter().collect();
        Ok(Outcome::Load(outcome))
    }
}
