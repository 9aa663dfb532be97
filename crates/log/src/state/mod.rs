//! What every voter keeps by applying committed entries, and all that a new leader starts from.
//!
//! Applying an [`Effect`] decides nothing and cannot fail, so voters agree whatever their memory budgets.

mod keys;
mod layout_change;

use std::sync::Arc;

use hexad_model::{Commit, Layout, NodeId, Placement};
use serde::{Deserialize, Serialize};

pub(crate) use self::keys::{Key, Keys};
pub(crate) use self::layout_change::LayoutChange;
use crate::entry::Effect;
use crate::loads::{LoadContext, LoadEffects, LoadOutcome, LoadRecord, Loads};
use crate::record::Counters;

/// The commit at which a cluster is founded. It holds no quads.
pub(crate) const FOUNDING_COMMIT: Commit = 1;

/// The promise is ten minutes; the rest allows for a leader whose clock runs fast.
const KEY_LIFE_MS: u64 = 11 * 60 * 1000;

/// How many appends are remembered. One that is sent again after more than these has an unknown outcome.
const REQUESTS_MAX: usize = 16 * 1024;

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct State {
    pub layout: Arc<Layout>,
    pub counters: Counters,
    pub loads: Loads,
    /// Clients' idempotency keys.
    pub keys: Keys,
    /// The latest appends.
    pub requests: Keys,
    pub time_ms: u64,
    /// A node that is owed a vote.
    pub heir: Option<NodeId>,
    pub trimmable: Commit,
}

impl State {
    pub fn founding(placement: &Placement) -> Self {
        Self {
            layout: founding_layout(placement),
            counters: Counters::default(),
            loads: Loads::default(),
            keys: Keys::default(),
            requests: Keys::default(),
            time_ms: 0,
            heir: None,
            trimmable: 0,
        }
    }

    pub fn apply(&mut self, commit: Commit, effect: &Effect) {
        if let Some(record) = &effect.load {
            self.apply_load(commit, record.clone());
        }
        for &id in &effect.new_ids {
            let kind = id.kind().expect("a new id is a term's");
            *self.counters.get_mut(kind, id.bucket()) = id.counter() + 1;
        }
        if let Some(change) = &effect.layout {
            let layout = Arc::new(change.apply(&self.layout));
            if voters(&layout) != voters(&self.layout) {
                self.heir = effect.heir;
            }
            self.layout = layout;
        }
        self.trimmable = self.trimmable.max(effect.trimmable.unwrap_or(0));

        self.time_ms = self.time_ms.max(effect.time_ms);
        self.keys.forget_before(self.time_ms.saturating_sub(KEY_LIFE_MS));
        if let Some(key) = effect.key {
            self.keys.insert(key, commit, self.time_ms);
        }
        if let Some(request) = effect.request {
            self.requests.insert(request, commit, self.time_ms);
            self.requests.keep_newest(REQUESTS_MAX);
        }
    }

    pub fn apply_load(&mut self, commit: Commit, record: LoadRecord) -> (LoadOutcome, LoadEffects) {
        let mut effects = LoadEffects::default();
        let context =
            LoadContext { commit, layout: &self.layout, counters: &mut self.counters, effects: &mut effects };
        (self.loads.apply(record, context), effects)
    }

    pub fn has_room_for_a_key(&self, time_ms: u64, bytes_max: usize) -> bool {
        self.keys.bytes_since(time_ms.saturating_sub(KEY_LIFE_MS)) < bytes_max
    }
}

pub(crate) fn founding_layout(placement: &Placement) -> Arc<Layout> {
    let placement = Arc::new(placement.clone());
    Arc::new(Layout {
        version: FOUNDING_COMMIT,
        placement,
        hubs: Arc::default(),
        loads: Vec::new(),
        tokens: Arc::default(),
    })
}

/// In the order of their ids.
pub(crate) fn voters(layout: &Layout) -> Vec<NodeId> {
    voters_of(&layout.placement)
}

pub(crate) fn voters_of(placement: &Placement) -> Vec<NodeId> {
    placement.members().iter().filter(|member| member.voter).map(|member| member.id).collect()
}

/// Whether there are several zones, and one of them has a majority of the voters.
pub(crate) fn is_one_sided(placement: &Placement) -> bool {
    let members = placement.members();
    let zones: Vec<&String> = members.iter().filter(|member| member.voter).map(|voter| &voter.zone).collect();
    let has_majority = |zone| zones.iter().filter(|other| *other == zone).count() >= majority(zones.len());
    members.iter().any(|member| member.zone != members[0].zone) && zones.iter().any(has_majority)
}

pub(crate) fn majority(voters: usize) -> usize {
    voters / 2 + 1
}
