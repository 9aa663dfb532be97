//! Finding what a damaged store has lost, in the other folders that are at hand.
//!
//! Running replicas mend each other, but only once a quorum has confirmed the placement. A recovery has none.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::path::Path;
use std::sync::Arc;

use hexad_log::ShardEvent;
use hexad_log::recovery::{self as log, Frames};
use hexad_model::{Commit, Error, History, Hubs, Result, ShardId, Side};
use hexad_runtime::{Disk, Env};
use hexad_store::{
    Cache, DamagedStore, LoggedTerms, OrderingCopy, Retained, TermVisitor, Unreadable, for_each_term_in,
};

use super::apply::original_files;
use super::catch_up::{Replayer, Route};
use crate::load;
use crate::replicas::folders::{self, Folder};

/// A damaged store, and the other replicas that a repair may need. Those may be of other shards.
pub(super) struct Mending {
    pub store: DamagedStore,
    pub donors: Vec<DamagedStore>,
    lost_side: Option<LostSide>,
}

/// The snapshots that a lost object side is built with.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum KeptHistory {
    All,
    /// Those since the last hub has spread, and the tags at which none was spreading. No other store need then be written anew.
    WithoutSpreading,
}

/// A side of which the store has no ordering left, and which the donors hold up to the commit `at`.
struct LostSide {
    side: Side,
    at: Commit,
    hubs: Arc<Hubs>,
    retained: Retained,
    /// Whether nothing at hand says which objects were hubs, or a snapshot is retained in which only some entries of one had moved.
    misplaces_hubs: bool,
    /// If donors have to catch up with the store, with a route for each.
    catch_up: Option<(Replayer, Vec<Route>)>,
}

impl LostSide {
    /// The store is on the first of `disks`. This blocks.
    fn find(
        side: Side,
        store: &DamagedStore,
        donors: &mut [DamagedStore],
        disks: &[Disk],
        kept: KeptHistory,
    ) -> Result<Option<Self>> {
        let (lineage, durable) = (store.lineage(), store.durable());
        // Only such a layout knows all hubs of the store's commits.
        let layouts = log::inspect(&disks[0])?.layouts;
        let layout = layouts.iter().find(|layout| layout.version >= lineage.layout_version);
        let known_hubs = layout.map(|layout| layout.hubs.clone()).unwrap_or_default();
        // An entry of the subject side is with its subject, whatever is a hub.
        let hubs = if side == Side::Object { known_hubs.clone() } else { Arc::default() };
        let last_commit = |donors: &[DamagedStore]| {
            store.last_commit_to_rebuild(side, donors, |it| Hubs::last_commit_without_spreading(&hubs, it))
        };
        let (mut at, mut catch_up) = (last_commit(donors), None);
        // Only a replay of the donors' object sides needs the hubs.
        if at != Some(durable) && (layout.is_some() || side == Side::Object) {
            let logs = disks.iter().map(Frames::find).collect::<Result<_>>()?;
            let replayer = Replayer { logs, terms: lineage.terms, hubs: Hubs::clone(&known_hubs) };
            // Going back is cheaper, and leaves the plan more commits to choose from. But the store must get forward again.
            let regained = |at: Option<Commit>| {
                at.map(|at| replayer.route(store, at, durable).map(|it| it.end)).transpose()
            };
            if regained(at)? < Some(durable) {
                let routes = donors.iter().map(|donor| replayer.route(donor, donor.durable(), durable));
                let routes = routes.collect::<Result<Vec<_>>>()?;
                donors.iter_mut().zip(&routes).for_each(|(donor, route)| donor.expect_replay(route.end));
                at = last_commit(donors);
                // The last resort is a commit at which the donors have every quad, but not its place.
                let newest = store.last_commit_to_rebuild(side, donors, |it| it);
                if regained(at)? < newest {
                    at = newest;
                }
                catch_up = Some((replayer, routes));
            }
        }
        let Some(at) = at else { return Ok(None) };
        let sees_spreading = |it: &Retained| hubs.iter().any(|(_, hub)| it.sees_spreading(hub, at));
        let all = store.retained_with_side(side, donors, at);
        let retained = layout
            .filter(|_| kept == KeptHistory::WithoutSpreading && sees_spreading(&all))
            .map(|layout| all.without_spreading(layout, at))
            .filter(|fewer| !sees_spreading(fewer))
            .unwrap_or(all);
        let misplaces_hubs = (side == Side::Object && layout.is_none()) || sees_spreading(&retained);
        Ok(Some(Self { side, at, hubs, retained, misplaces_hubs, catch_up }))
    }
}

impl Mending {
    /// For a store among the node's files in `source`. It only reads. This blocks.
    pub fn prepare(
        env: &Env,
        source: &str,
        folder: Folder,
        other_folders: &[Disk],
        kept: KeptHistory,
    ) -> Result<Self> {
        let (path, cache) = (Path::new(source).join(folder.path()), Cache::new(&env.memory));
        let shard = folder.shard;
        let mut store =
            DamagedStore::inspect(env, &path.to_string_lossy(), shard, &cache, Unreadable::Fails)?;
        if store.is_repairable_alone()? {
            return Ok(Self { store, donors: Vec::new(), lost_side: None });
        }

        let mut disks = vec![env.disk.within(source).read_only()];
        for other in other_folders {
            disks.push(other.within(original_files(other)?.unwrap_or_default()).read_only());
        }
        let mut donors = inspect_all(env, &disks, &cache, |other| other.overlaps(shard))?;
        let history = store.history();
        donors.iter().try_for_each(|donor| store.borrow_identical_runs(donor))?;
        let logs = disks.iter().map(Frames::find).collect::<Result<Vec<_>>>()?;
        let mut erased = BTreeSet::new();
        for log in &logs {
            log.for_each_event(shard, &history, |_, _, event| {
                if let ShardEvent::Erase(erasure) = event {
                    erased.extend(erasure.ids.iter().copied());
                }
                Ok(())
            })?;
        }
        let logged: LoggedTerms = {
            let (disks, cache) = (disks.clone(), cache.clone());
            Arc::new(move |visit| {
                logs.iter().try_for_each(|log| {
                    for_each_logged_term(log, &disks, shard, &history, &cache, &mut *visit)
                })
            })
        };
        store.patch_dictionary(&donors, &*logged)?;
        store.rebuild_dictionary_runs(&donors, logged, &Arc::new(erased))?;

        let Some(side) = store.lost_side(&donors)? else {
            return Ok(Self { store, donors, lost_side: None });
        };
        donors.extend(inspect_all(env, &disks, &cache, |other| !other.overlaps(shard))?);
        let lost_side = LostSide::find(side, &store, &mut donors, &disks, kept)?;
        Ok(Self { store, donors, lost_side })
    }

    /// The commits that the repaired store can be read at. It fails, and names a damaged file, if there can be no repair. This blocks.
    pub fn commits(&self) -> Result<RangeInclusive<Commit>> {
        match self.lost_side {
            Some(LostSide { at, .. }) => Ok(at..=at),
            None => self
                .store
                .check_repairable(&self.donors)
                .map(|()| self.store.horizon()..=self.store.durable()),
        }
    }

    /// The snapshots that the repaired store has.
    pub fn retained(&self) -> Retained {
        self.lost_side.as_ref().map_or_else(|| self.store.retained(), |lost| lost.retained.clone())
    }

    /// Whether the repaired store may lack some of its entries of hubs, or have those of other shards.
    pub fn misplaces_hubs(&self) -> bool {
        self.lost_side.as_ref().is_some_and(|lost| lost.misplaces_hubs)
    }

    /// Writes the repaired store into `dir`. This blocks.
    pub fn repair(&self, dir: &str) -> Result<()> {
        let Some(LostSide { side, at, ref hubs, ref retained, ref catch_up, .. }) = self.lost_side else {
            return self.store.repair(dir, &self.donors);
        };
        let replay = |donor: usize, copy: &OrderingCopy| {
            let (replayer, routes) = catch_up.as_ref().expect("no replay is expected without a route");
            replayer.follow(&routes[donor], &self.donors[donor], copy)
        };
        self.store.repair_side(dir, &self.donors, side, (at, retained), hubs, replay)
    }
}

/// The stores of the wanted shards on `disks`, unless they have lost their manifests.
fn inspect_all(
    env: &Env,
    disks: &[Disk],
    cache: &Cache,
    is_wanted: impl Fn(ShardId) -> bool,
) -> Result<Vec<DamagedStore>> {
    let mut stores = Vec::new();
    for disk in disks {
        let env = Env { disk: disk.clone(), ..env.clone() };
        for folder in folders::list(disk)?.into_iter().filter(|it| is_wanted(it.shard)) {
            match DamagedStore::inspect(&env, &folder.path(), folder.shard, cache, Unreadable::Fails) {
                Err(Error::Corrupt(_)) => {}
                store => stores.push(store?),
            }
        }
    }
    Ok(stores)
}

/// Visits the terms of the writes in `log`, and those of its bulk loads whose files are still staged on one of `disks`.
fn for_each_logged_term(
    log: &Frames,
    disks: &[Disk],
    shard: ShardId,
    history: &History,
    cache: &Cache,
    visit: TermVisitor<'_>,
) -> Result<()> {
    log.for_each_event(shard, history, |commit, shard, event| match event {
        ShardEvent::Changes(changes) => {
            changes.term_ids.iter().zip(changes.terms.iter()).for_each(|(&id, term)| visit(commit, id, term));
            Ok(())
        }
        ShardEvent::Erase(_) => Ok(()),
        ShardEvent::Adopt { load, files, .. } => {
            for (name, disk) in files.iter().flat_map(|name| disks.iter().map(move |disk| (name, disk))) {
                if load::is_staged(disk, load, shard, name)? {
                    for_each_term_in(
                        load::open_staged(disk, load, shard, name)?,
                        commit,
                        cache,
                        &mut *visit,
                    )?;
                }
            }
            Ok(())
        }
    })
}
