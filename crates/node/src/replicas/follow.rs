//! Applying a shard's feed to its store.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use hexad_log::{ShardEvent, Tick, Trimmed};
use hexad_model::{Commit, Error};
use hexad_runtime::Pool;
use hexad_store::ShardStore;
use tokio::time::sleep;

use super::missed_load::Adoption;
use super::replica::Contents;
use super::upkeep::DISK_RETRY_GAP;
use super::{Replica, Role, Shared, clear_room, purging};

/// A tick with no more entries than this is applied without a change of thread.
const INLINE_ENTRIES_MAX: usize = 256;
/// Writers do not wait for one replica alone. So one that is this many runs behind with merging stops applying
/// commits, and queries go to the others until it has caught up.
const BACKLOG_RUNS_MAX: usize = 72;
/// Nor do loads, and it takes at least this many of their runs before it stops.
const LOADED_RUNS_SLOW_MAX: usize = 48;

/// A failure names its commit.
type Applied<T = ()> = Result<T, (Commit, Error)>;

/// Where a store can go no further.
pub(super) struct Stranded {
    /// The least commit that a copy must hold to get past that.
    pub commit: Commit,
    /// Set if that commit is a bulk load's.
    pub adoption: Option<Adoption>,
}

/// Ends only if the feed cannot be applied.
pub(super) async fn follow(shared: &Shared, replica: &Replica, store: &Arc<ShardStore>) -> Stranded {
    let shard = replica.shard;
    // A store that was copied, or could not be read when the node started, is new to the node's history.
    if let Err(error) = shared.env.net.forks().learn_from_folder(&store.history()) {
        shared.env.halt(error);
        return std::future::pending().await;
    }
    let is_done = |role| matches!(role, Role::Retired { at, .. } if at <= store.applied());
    // If no peer has lent a copy, the entries that a voter keeps for its zone are all that is left.
    let mut takes_kept = replica.missing().is_some();
    let open_feed = |takes_kept| {
        let mut feed = shared.log.follow(shard, store.applied());
        feed.rest_while_unread();
        if takes_kept {
            feed.take_kept_entries();
        }
        feed
    };
    loop {
        replica.rest_until(|role| !is_done(role)).await;
        let (mut feed, mut delayed) = (open_feed(takes_kept), None);
        while !is_done(replica.role()) {
            let tick = match delayed.take() {
                Some(tick) => tick,
                None => match feed.next().await {
                    Ok(tick) => Arc::new(tick),
                    Err(Trimmed) => return Stranded { commit: store.applied() + 1, adoption: None },
                },
            };
            match try_apply(shared, replica, store, &tick).await {
                Ok(true) => {
                    takes_kept &= !tick.is_current;
                    if replica.missing().is_some_and(|commit| commit <= store.applied()) {
                        replica.note_mended();
                    }
                    replica.note_progress(tick.is_current);
                    if store.needs_flush() {
                        replica.flush_wanted.notify_one();
                    }
                    // Loads add runs without the flush that would otherwise start their merging.
                    let has_load = tick.events.iter().any(|(_, it)| matches!(it, ShardEvent::Adopt { .. }));
                    if has_load && store.is_compaction_urgent() {
                        replica.compaction_wanted.notify_one();
                    }
                }
                Ok(false) => {
                    // A large tick is fetched again, since other shards may be waiting for its memory.
                    delayed = Some(tick).filter(|_| !feed.holds_room());
                    if delayed.is_none() {
                        feed = open_feed(takes_kept);
                    }
                    replica.note_progress(false);
                    sleep(DISK_RETRY_GAP).await;
                }
                Err((commit, error)) => {
                    match replica.contents() {
                        // The files of the first load are long gone.
                        Contents::Unbuilt(_) => {
                            tracing::info!(%shard, commit, %error, "a new replica must be copied")
                        }
                        Contents::Lost | Contents::Built(_) => {
                            tracing::warn!(%shard, commit, %error, "cannot apply a commit");
                        }
                    }
                    if let Error::UnknownFormat(_) = error {
                        shared.env.halt(error);
                    }
                    return Stranded { commit, adoption: adoption_at(&tick, commit) };
                }
            }
        }
        replica.note_stranded();
        replica.pin.lock().take();
        replica.flush_wanted.notify_one();
    }
}

/// Whether the tick has to wait until the node has forgotten some clears. The leader limits those of one
/// `history`, but a node that was away meets those of its whole absence at once.
///
/// Only a commit that the floor has passed waits. A later one would stop every replica until `history` is over.
async fn must_forget_clears(shared: &Shared, replica: &Replica, tick: &Tick) -> bool {
    let is_past = |commit| {
        let layout = shared.log.layout();
        layout.format < hexad_model::Timeline::SINCE || commit < layout.timeline.floor()
    };
    // A retired replica forgets nothing, so it would wait for ever.
    !matches!(replica.role(), Role::Retired { .. })
        && tick.events.iter().any(|(commit, event)| keeps_memory(event) && is_past(*commit))
        && clear_room::has_too_many_to_forget(shared).await
}

/// Whether the tick has a load that [went on without waiting](crate::load) for this replica, which has all the runs that it can hold.
async fn must_merge_before_loads(
    shared: &Shared,
    replica: &Replica,
    store: &ShardStore,
    tick: &Tick,
) -> bool {
    tick.events.iter().any(|(_, event)| matches!(event, ShardEvent::Adopt { .. }))
        && store.has_too_many_runs(shared.runs_max().max(LOADED_RUNS_SLOW_MAX))
        && replica.role().is_assigned()
        && replica.problem().is_none()
        && crate::load::do_peers_keep_up(&shared.env, &shared.log.layout().placement, replica.shard).await
}

/// Whether the event takes memory that no flush frees.
///
/// A shard's replicas are alike, so what one waits for stops them all, and every later read. An event may thus wait only
/// for what comes by itself, and must be applied without free disk. `tests/replicas/full_disks.rs` tries each kind.
fn keeps_memory(event: &ShardEvent) -> bool {
    match event {
        ShardEvent::Changes(changes) => !changes.clears.is_empty(),
        // Its files were staged before it committed, and are read in place until there is room. Loads are too slow for their
        // clears to pile up.
        ShardEvent::Adopt { load: _, files: _, clears: _ } => false,
        // Its terms are hidden until a flush has room to remove them, and the leader waits for that before the next.
        ShardEvent::Erase(_) => false,
    }
}

/// False if the tick, or the rest of it, has to wait. With a full disk and no memory left for memtables, a replica falls
/// behind rather than outgrow its budget.
async fn try_apply(
    shared: &Shared,
    replica: &Replica,
    store: &Arc<ShardStore>,
    tick: &Arc<Tick>,
) -> Applied<bool> {
    if !tick.events.is_empty()
        && (store.flush_backlog() > BACKLOG_RUNS_MAX
            || must_forget_clears(shared, replica, tick).await
            || must_merge_before_loads(shared, replica, store, tick).await)
    {
        replica.hurry_merges();
        return Ok(false);
    }
    if !purging::may_erase(shared, replica, store, tick)? {
        return Ok(false);
    }
    let Some(through) = last_commit_with_room_for_files(shared, replica, store, tick) else {
        replica.hurry_merges();
        return Ok(false);
    };
    let _applying = (tick.through > store.applied()).then(|| shared.ticks.begin());
    replica.changed_at.fetch_max(tick.events.last().map_or(0, |(commit, _)| *commit), Relaxed);
    let memory = &shared.env.memory;
    // A store that finds no memory flushes, which must not happen on this thread.
    let has_room = || memory.used(Pool::Memtable) < memory.limit(Pool::Memtable) / 4 * 3;
    let applied = if tick.events.is_empty() || is_small(tick) && has_room() {
        apply_through(store, tick, through, ShardStore::erase_in_memory)
    } else {
        let (store, tick) = (store.clone(), tick.clone());
        shared
            .env
            .tasks
            .blocking(move || apply_through(&store, &tick, through, ShardStore::erase_in_memory))
            .await
    };
    if tick.events.iter().any(|(_, event)| matches!(event, ShardEvent::Erase(_))) {
        replica.flush_wanted.notify_one();
    }
    match applied {
        Err((commit, error @ Error::Disk(_))) if adoption_at(tick, commit).is_none() => {
            replica.note_disk(Some(&error));
            replica.flush_wanted.notify_one();
            Ok(false)
        }
        applied => applied.map(|()| through == tick.through),
    }
}

/// How far the tick may be applied, or `None` if the store must merge first.
///
/// A replica that was away or slow meets many loads at once. Were their runs to use up the node's open files, no merge
/// could open its own, and the node would never get any back.
fn last_commit_with_room_for_files(
    shared: &Shared,
    replica: &Replica,
    store: &ShardStore,
    tick: &Tick,
) -> Option<Commit> {
    let is_new_load = |(commit, event): &&(Commit, ShardEvent)| {
        *commit > store.applied() && matches!(event, ShardEvent::Adopt { .. })
    };
    let loads = Vec::from_iter(tick.events.iter().filter(is_new_load).map(|(commit, _)| *commit));
    // Only a replica that can merge has anything to wait for.
    if loads.is_empty() || !replica.role().is_assigned() || replica.problem().is_some() {
        return Some(tick.through);
    }
    let stores = Vec::from_iter(shared.held.read().values().filter_map(|held| held.replica.store()));
    let are_files_scarce = |loads| crate::load::are_files_scarce(&shared.env.disk, &stores, loads);
    if are_files_scarce(0) && store.is_compaction_overdue() {
        return None;
    }
    Some(if loads.len() > 1 && are_files_scarce(loads.len()) { loads[0] } else { tick.through })
}

fn adoption_at(tick: &Tick, at: Commit) -> Option<Adoption> {
    tick.events.iter().find_map(|(commit, event)| match event {
        ShardEvent::Adopt { load, files, .. } if *commit == at => {
            Some(Adoption { load: *load, files: files.clone() })
        }
        _ => None,
    })
}

fn is_small(tick: &Tick) -> bool {
    let entries = tick.events.iter().map(|(_, event)| match event {
        ShardEvent::Changes(changes) if changes.clears.is_empty() => {
            Some(changes.term_ids.len() + changes.deletes.len() + changes.inserts.len())
        }
        _ => None,
    });
    entries.sum::<Option<usize>>().is_some_and(|entries| entries <= INLINE_ENTRIES_MAX)
}

/// Applies those of the tick's commits that the store lacks. This may block.
pub(crate) fn apply_tick(store: &ShardStore, tick: &Tick) -> Applied {
    apply_through(store, tick, tick.through, ShardStore::erase)
}

fn apply_through(
    store: &ShardStore,
    tick: &Tick,
    through: Commit,
    erase: fn(&ShardStore, Commit, &hexad_model::Erasure) -> hexad_model::Result<()>,
) -> Applied {
    store.note_lineage(&tick.terms, tick.layout_version);
    let lacking = || tick.events.iter().filter(|(commit, _)| *commit > store.applied() && *commit <= through);
    store.try_apply_together(&Vec::from_iter(lacking().map_while(|(commit, event)| match event {
        ShardEvent::Changes(changes) => Some((*commit, changes)),
        _ => None,
    })));
    for (commit, event) in lacking() {
        let applied = match event {
            ShardEvent::Changes(changes) => store.apply(*commit, changes),
            ShardEvent::Erase(erasure) => erase(store, *commit, erasure),
            ShardEvent::Adopt { load, files, clears } => {
                crate::load::adopt(store, *commit, *load, files, clears)
            }
        };
        applied.map_err(|error| (*commit, error))?;
    }
    store.advance(through);
    Ok(())
}
