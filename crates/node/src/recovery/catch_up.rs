//! Bringing a copy of a lagging store up to one that has lost a side, so that the latter need not go back.
//!
//! The store that is ahead holds only commits, and knows their Raft terms. So any intact entry with such a number and term is
//! the right one, whichever log the plan goes on to keep.

use std::ops::RangeInclusive;

use hexad_log::ShardEvent;
use hexad_log::recovery::Frames;
use hexad_model::{Commit, Error, Hubs, RaftTerms, Result};
use hexad_store::{DamagedStore, OrderingCopy};

use crate::load;

/// The logs that are at hand, and the history that is read from them.
pub(super) struct Replayer {
    pub logs: Vec<Frames>,
    pub terms: RaftTerms,
    pub hubs: Hubs,
}

/// Stretches that follow each other, each with the index of a log that holds it.
pub(super) struct Route {
    legs: Vec<(usize, RangeInclusive<Commit>)>,
    pub end: Commit,
}

impl Replayer {
    /// How far `store` gets from the commit `after` towards `through`, with the files that are staged beside it. It only reads. This blocks.
    pub fn route(&self, store: &DamagedStore, after: Commit, through: Commit) -> Result<Route> {
        let (shard, mut route) = (store.shard(), Route { legs: Vec::new(), end: after });
        if after >= through {
            return Ok(route);
        }
        let staged = load::intact_files(store.disk())?;
        let can_replay = |event: &ShardEvent| match event {
            ShardEvent::Changes(_) | ShardEvent::Erase(_) => true,
            ShardEvent::Adopt { load, files, .. } => {
                files.iter().all(|file| staged.contains(&(*load, shard, file.clone())))
            }
        };
        let mut index = 0;
        while route.end < through && index < self.logs.len() {
            let first = route.end + 1;
            let replayed = self.logs[index].replay(shard, first..=through, &self.terms, &self.hubs, |tick| {
                if !tick.events.iter().all(|(_, event)| can_replay(event)) {
                    return Err(Error::Invalid("the files of a bulk load are gone".into()));
                }
                route.end = tick.through;
                Ok(())
            });
            match replayed {
                Ok(()) | Err(Error::Invalid(_) | Error::Corrupt(_)) => {}
                Err(error) => return Err(error),
            }
            if route.end < first {
                index += 1;
            } else {
                route.legs.push((std::mem::take(&mut index), first..=route.end));
            }
        }
        Ok(route)
    }

    /// Takes a copy of `store` along its route. This blocks.
    pub fn follow(&self, route: &Route, store: &DamagedStore, copy: &OrderingCopy) -> Result<()> {
        let apply = |(commit, event): &(Commit, ShardEvent)| match event {
            ShardEvent::Changes(changes) => copy.apply(*commit, changes),
            ShardEvent::Erase(_) => Ok(()),
            ShardEvent::Adopt { load, files, clears } => {
                let open = |name: &String| load::open_staged(store.disk(), *load, store.shard(), name);
                copy.adopt(*commit, files.iter().map(open), clears)
            }
        };
        route.legs.iter().try_for_each(|(index, commits)| {
            self.logs[*index].replay(store.shard(), commits.clone(), &self.terms, &self.hubs, |tick| {
                tick.events.iter().try_for_each(apply)
            })
        })
    }
}
