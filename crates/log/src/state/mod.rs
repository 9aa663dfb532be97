//! What every voter keeps by applying committed entries, and all that a new leader starts from.
//!
//! Applying an [`Effect`] decides nothing and cannot fail, so voters agree whatever their memory budgets.

mod idempotency;
mod layout_change;
mod notes;
mod recent;
#[cfg(test)]
mod replay;
mod zones;

use std::sync::Arc;

use hexad_model::{Commit, History, Layout, NodeId, Placement};
use raft::prelude::Entry;
use serde::{Deserialize, Serialize};

pub(crate) use self::idempotency::{IdempotencyKeys, RECENT_BYTES_MAX};
pub(crate) use self::layout_change::LayoutChange;
pub use self::notes::{CommitNote, GraphsPage, Notes};
use self::recent::RecentKeys;
pub(crate) use self::recent::{Generation, Key, KeyUse};
pub use self::zones::StoreId;
pub(crate) use self::zones::{Condition, Zone, ZoneChange, Zones, are_enough, zones_needed};
use crate::entry::Effect;
use crate::loads::{LoadContext, LoadEffects, LoadOutcome, LoadRecord, Loads};
use crate::record::Counters;

/// The commit at which a cluster is founded. It holds no quads.
pub(crate) const FOUNDING_COMMIT: Commit = 1;
/// The Raft term of that commit, in which nobody leads.
pub(crate) const FOUNDING_TERM: u64 = 1;

/// So 16,384 appends are remembered, or those of four minutes. The outcome of one sent again later is unknown.
const REQUEST_GENERATIONS: usize = 4;
/// So 49,152 refused keys are remembered, or those of twelve minutes. A write that has taken longer must be sent again.
const REFUSAL_GENERATIONS: usize = 12;
pub(crate) const REFUSALS_REMEMBERED: usize = REFUSAL_GENERATIONS * recent::GENERATION_KEYS;
/// The [`KeyUse::fingerprint`] of an append's name if it was taken, and if it was withdrawn.
const TAKEN: u64 = 0;
pub(crate) const WITHDRAWN: u64 = 1;

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct State {
    /// The term of every commit. It is never trimmed, so that a folder of any age can be compared with it.
    pub history: History,
    pub layout: Arc<Layout>,
    pub counters: Counters,
    pub loads: Loads,
    pub keys: IdempotencyKeys,
    /// The names of the latest appends.
    pub requests: RecentKeys,
    /// The idempotency keys whose sendings were lately withdrawn, each with the last commit that did so.
    #[serde(default, skip_serializing_if = "RecentKeys::is_unused")]
    pub refused_keys: RecentKeys,
    pub time_ms: u64,
    /// A node that is owed a vote.
    pub heir: Option<NodeId>,
    pub trimmable: Commit,
    pub zones: Zones,
    /// The last commit that was a write or a load's, or 0.
    pub last_write: Commit,
    #[serde(default, skip_serializing_if = "hexad_stored::is_default")]
    pub notes: Notes,
}

impl State {
    pub fn founding(placement: &Placement) -> Self {
        let mut history = History::default();
        history.push(FOUNDING_COMMIT, FOUNDING_TERM);
        Self {
            history,
            layout: Arc::new(Layout::new(FOUNDING_COMMIT, placement.clone())),
            counters: Counters::default(),
            loads: Loads::default(),
            keys: IdempotencyKeys::default(),
            requests: RecentKeys::default(),
            refused_keys: RecentKeys::default(),
            time_ms: 0,
            heir: None,
            trimmable: 0,
            zones: Zones::founding(placement),
            last_write: 0,
            notes: Notes::default(),
        }
    }

    /// As [`State::apply`], for an `entry` that is committed and has this `effect`.
    pub fn apply_entry(&mut self, entry: &Entry, effect: &Effect) -> Option<Arc<Generation>> {
        self.history.push(entry.index, entry.term);
        self.apply(entry.index, effect)
    }

    /// Gives a generation of idempotency keys if that is now to be filed.
    pub fn apply(&mut self, commit: Commit, effect: &Effect) -> Option<Arc<Generation>> {
        if let Some(record) = &effect.load {
            self.apply_load(commit, record.clone());
        }
        if effect.inserts_quads {
            self.loads.note_insert(commit);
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
            if !Arc::ptr_eq(&layout.placement, &self.layout.placement) || layout.format != self.layout.format
            {
                self.zones.follow(commit, &self.layout.placement, &layout);
            }
            self.layout = layout;
        }
        if !effect.zones.is_empty() {
            self.zones.apply(commit, &self.layout, &effect.zones);
        }
        if effect.is_write {
            self.last_write = commit;
        }
        if let Some(note) = &effect.note {
            self.notes.add(commit, note.clone());
            self.notes.reverts.extend(effect.reverts.map(|reverted| (commit, reverted)));
        }
        if let Some(page) = effect.page_of_notes {
            self.notes.add_page(commit, page);
        }
        self.notes.graph_list = effect.graph_list.or(self.notes.graph_list);
        self.trimmable = effect.trimmable.unwrap_or(self.trimmable);

        self.time_ms = self.time_ms.max(effect.time_ms);
        for (name, fingerprint) in [(effect.request, TAKEN), (effect.withdrawn, WITHDRAWN)] {
            let Some(name) = name else { continue };
            self.requests.insert(name, KeyUse { commit, fingerprint }, self.time_ms);
            self.requests.keep(REQUEST_GENERATIONS, 0);
        }
        if let Some(key) = effect.refused_key {
            self.refused_keys.insert(key.name, KeyUse { commit, fingerprint: key.fingerprint }, self.time_ms);
            self.refused_keys.keep(REFUSAL_GENERATIONS, 0);
        }
        self.keys.apply(effect.key, commit, self.time_ms)
    }

    /// The last commit that may have withdrawn the sendings of a key, for as long as its use would be remembered.
    pub fn last_withdrawal(&self, key: Key, time_ms: u64) -> Option<Commit> {
        self.refused_keys.may_have_since(key, time_ms.saturating_sub(idempotency::KEY_LIFE_MS))
    }

    /// The keys that have a [`Self::last_withdrawal`] of their own. One may come twice.
    pub fn lately_refused(&self) -> impl Iterator<Item = Key> {
        self.refused_keys.keys_since(self.time_ms.saturating_sub(idempotency::KEY_LIFE_MS))
    }

    pub fn apply_load(&mut self, commit: Commit, record: LoadRecord) -> (LoadOutcome, LoadEffects) {
        let mut effects = LoadEffects::default();
        let Self { layout, zones, counters, loads, .. } = self;
        let outcome =
            loads.apply(record, LoadContext { commit, layout, zones, counters, effects: &mut effects });
        if !effects.adoptions.is_empty() {
            zones.adopt(commit, layout, effects.adoptions.iter().map(|(_, staged)| staged));
        }
        (outcome, effects)
    }
}

/// In the order of their ids.
pub(crate) fn voters(layout: &Layout) -> Vec<NodeId> {
    voters_of(&layout.placement)
}

pub(crate) fn voters_of(placement: &Placement) -> Vec<NodeId> {
    placement.voters().map(|member| member.id).collect()
}

pub(crate) fn majority(voters: usize) -> usize {
    voters / 2 + 1
}
