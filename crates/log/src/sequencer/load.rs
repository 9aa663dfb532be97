//! A bulk load's records: which of them need an entry, and what the shards are told to adopt.
//!
//! Every entry is synced by the voters and announced to every replica. So heartbeats, and steps that must wait, get none.

use std::collections::BTreeMap;

use hexad_model::{Commit, GraphTarget, RandomId, ShardChanges, Timeline};

use super::{Draft, Sequencer, Verdict};
use crate::loads::{LoadId, LoadOutcome, LoadRecord, LoadStep, Renumbering};
use crate::record::{Additions, Outcome, ShardEvent};
use crate::state::LayoutChange;

/// When this leader last had each open load's heartbeat, as the commit that was next.
pub(super) struct Heartbeats {
    /// An earlier leader may have had any until then.
    unknown_before: Commit,
    before: BTreeMap<LoadId, Commit>,
    /// Of those that were opened under this leader, in the log's time.
    pub opened_ms: BTreeMap<LoadId, u64>,
}

impl Heartbeats {
    pub fn new(last: Commit) -> Self {
        Self { unknown_before: last + 1, before: BTreeMap::new(), opened_ms: BTreeMap::new() }
    }

    fn may_have_come_after(&self, load: LoadId, commit: Commit) -> bool {
        *self.before.get(&load).unwrap_or(&self.unknown_before) > commit
    }
}

impl Sequencer {
    pub(super) fn load(&mut self, record: &LoadRecord, random: RandomId, draft: &mut Draft) -> Verdict {
        match *record {
            LoadRecord::Step(load, LoadStep::Heartbeat) if self.state.layout.loads.contains(&load) => {
                self.heartbeats.before.insert(load, draft.commit);
                Err(Outcome::Load(LoadOutcome::Done(load)))
            }
            LoadRecord::Step(load, LoadStep::StartTerms(wave)) => {
                let loads = &self.state.loads;
                match loads.obstacle_to_numbering(load, wave).or_else(|| loads.crowd_at(load, wave)) {
                    Some(reason) => Err(Outcome::Load(LoadOutcome::Wait(reason))),
                    None => self.enter_load(record, &[], draft),
                }
            }
            LoadRecord::Open { token } | LoadRecord::OpenConfined { token, confinement: _ }
                if self.is_purges_turn(draft.effect.time_ms)
                    && self.state.loads.opened_with(token).is_none() =>
            {
                Err(Outcome::Load(LoadOutcome::Wait(
                    "a purge waits for the open loads and dumps to end".into(),
                )))
            }
            LoadRecord::Expire { idle_since } => self.enter_load(&self.expiry(idle_since), &[], draft),
            LoadRecord::Step(load, ref step) => {
                if matches!(step, LoadStep::Commit(_) | LoadStep::CommitBounded { .. })
                    && self.state.layout.loads.contains(&load)
                {
                    let graphs = draft
                        .loaded_targets()
                        .chain(self.state.loads.cleared_graph(load).map(GraphTarget::One));
                    self.claim.let_load_pass(graphs, None, &self.state.layout, draft.effect.time_ms)?;
                }
                let renumbering = self.state.loads.renumbering(load);
                let outcome = self.enter_load(record, &[], draft)?;
                if let Some(Renumbering { backup, now_unix_us }) = renumbering
                    && outcome == Outcome::Load(LoadOutcome::Committed(draft.commit))
                {
                    let mut timeline = Timeline::clone(&self.state.layout.timeline);
                    timeline.restore(draft.commit, backup, now_unix_us, random);
                    let change = draft.effect.layout.take().expect("the load has left the layout");
                    draft.effect.layout = Some(change.with_timeline(timeline.into()));
                }
                Ok(outcome)
            }
            _ => self.enter_load(record, &[], draft),
        }
    }

    /// The record that ends idle loads. The other voters know of no heartbeats, so if some load is alive only by those,
    /// the rest are aborted by name, one for each request.
    fn expiry(&self, idle_since: Commit) -> LoadRecord {
        let (alive, dead): (Vec<_>, Vec<_>) = self
            .state
            .loads
            .idle_since(idle_since)
            .partition(|&load| self.heartbeats.may_have_come_after(load, idle_since));
        match dead.first() {
            _ if alive.is_empty() => LoadRecord::Expire { idle_since },
            Some(&load) => LoadRecord::Step(load, LoadStep::Abort),
            None => LoadRecord::Expire { idle_since: 0 },
        }
    }

    /// If the record commits its load, that also `clears` these graphs.
    pub(super) fn enter_load(
        &mut self,
        record: &LoadRecord,
        clears: &[GraphTarget],
        draft: &mut Draft,
    ) -> Verdict {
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
        let clears = if outcome == LoadOutcome::Committed(draft.commit) { clears } else { &[] };
        let clears =
            Vec::from_iter(clears.iter().copied().chain(effects.cleared_graph.map(GraphTarget::One)));
        if effects.changes_quads || !clears.is_empty() {
            draft.effect.is_write = true;
            self.window.record_load(draft.commit, clears.clone(), draft.loaded_graphs());
            draft.note_clears(&clears);
            self.growth.record_load(draft.commit, &clears, added);
        }
        let (hubs, open) = (self.new_hubs(&effects.hubs, draft.commit), self.state.loads.open());
        if !hubs.is_empty() || open != self.state.layout.loads {
            self.heartbeats.opened_ms.insert(draft.commit, draft.effect.time_ms);
            self.heartbeats.opened_ms.retain(|load, _| open.binary_search(load).is_ok());
            self.heartbeats.before.retain(|load, _| open.binary_search(load).is_ok());
            let change = LayoutChange::new(&self.state.layout, draft.commit);
            draft.effect.layout = Some(change.with_hubs(hubs).with_loads(open));
        }
        let mut events = BTreeMap::new();
        if !clears.is_empty() {
            // A shard that gets no files may still hold some of the graph.
            let clear = ShardChanges { clears: clears.clone(), ..ShardChanges::default() };
            let shards = self.state.layout.placement.shards();
            events.extend(shards.iter().map(|shard| (shard.id, ShardEvent::Changes(clear.clone()))));
        }
        for (load, staged) in effects.adoptions {
            events.insert(
                staged.shard,
                ShardEvent::Adopt { load, files: staged.files, clears: clears.clone() },
            );
        }
        draft.events = events.into_iter().collect();
        Ok(Outcome::Load(outcome))
    }
}
