//! Hubs: objects with so many incoming edges that one shard should not hold them all.
//!
//! A hub's object-ordered entries stay with their *subjects*. A term becomes one in two commits. From the
//! first, new entries go to their subjects, and old ones are moved there by ordinary commits. The second
//! says that none is left to move. At every snapshot each entry is in exactly one place.

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use crate::{Commit, Id};

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hub {
    pub spreading_from: Commit,
    pub spread_from: Option<Commit>,
}

/// Where an object's object-ordered entries are, at one snapshot.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum HubState {
    /// All with the object.
    Plain,
    /// Each either with the object or with its subject.
    Spreading,
    /// All with their subjects.
    Spread,
}

/// Every hub, with its history. A term never stops being one, since old slices are cut by the hubs of a later layout.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hubs(FxHashMap<Id, Hub>);

impl Hubs {
    #[inline]
    pub fn state(&self, object: Id, at: Commit) -> HubState {
        match self.0.get(&object) {
            Some(Hub { spread_from: Some(from), .. }) if *from <= at => HubState::Spread,
            Some(hub) if hub.spreading_from <= at => HubState::Spreading,
            _ => HubState::Plain,
        }
    }

    /// The newest commit up to `latest` at which no hub spreads, so that each entry has one place.
    pub fn last_commit_without_spreading(&self, latest: Commit) -> Commit {
        let mut at = latest;
        while let Some((_, hub)) =
            self.iter().find(|&(object, _)| self.state(object, at) == HubState::Spreading)
        {
            at = hub.spreading_from - 1;
        }
        at
    }

    pub fn insert(&mut self, object: Id, hub: Hub) {
        self.0.insert(object, hub);
    }

    pub fn get(&self, object: Id) -> Option<Hub> {
        self.0.get(&object).copied()
    }

    pub fn iter(&self) -> impl ExactSizeIterator<Item = (Id, Hub)> {
        self.0.iter().map(|(id, hub)| (*id, *hub))
    }
}
