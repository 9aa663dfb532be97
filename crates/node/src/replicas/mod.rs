//! The shard replicas that this node holds.
//!
//! A replica is a materialised view of the commit log: it follows its shard's feed (`follow`), and flushes,
//! compacts and scrubs in the background (`upkeep`). It answers a read only once it has applied the commit
//! that is asked for, so however old its disk is, it can be slow but never wrong.
//!
//! A replica that lacks the files of a bulk load fetches them from a peer (`missed_load`). There is one remedy for
//! everything else that the feed cannot mend. A replica that is new, too far behind, corrupt, or without files that
//! no peer has kept gets a whole checkpoint from a peer (`copy`), and follows the feed from there.
//! The halves of a split get theirs from the whole, on the same disk (`split`). If no peer
//! can lend, a damaged replica is repaired from what is left of it (`stores`), and a half is cut from the whole
//! again (`parents`). The last resort is a log that still holds all of the shard (`replay`).
//!
//! `assignment` starts and retires replicas as the placement changes. Nothing is discarded that the zone would need
//! to recover by itself (`standing`).

mod assignment;
mod behind;
pub(crate) mod clear_room;
mod copy;
mod disk_use;
pub(crate) mod folders;
mod follow;
mod indexing;
mod last_zone;
mod lend;
mod life;
mod merging;
mod missed_load;
mod pace;
mod parents;
mod purging;
mod recheck;
mod replay;
mod replica;
pub(crate) mod room;
mod shortcuts;
mod split;
mod standing;
mod stores;
mod upkeep;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use hexad_log::Log;
use hexad_model::{Cause, Commit, Error, Format, Id, Result, ShardId};
use hexad_runtime::{Env, Task};
use hexad_scheduler::{Peers, Scheduler};
use hexad_store::{Cache, PIECES_SINCE, ShardStore, Snapshot};
use parking_lot::{Mutex, RwLock};
use tokio::sync::{Notify, Semaphore};
use tokio::time::{Instant, timeout};

pub(crate) use self::copy::BUSY_BYTES_PER_SECOND;
pub use self::disk_use::DiskUse;
pub(crate) use self::follow::apply_tick;
pub(crate) use self::missed_load::FetchStaged;
pub(crate) use self::recheck::are_unchanged;
use self::replica::{Replica, Role};
use crate::demand::DemandMeter;
use crate::{ReplicaState, ReplicaStatus, Settings};

/// How long a read waits for its commit on a replica that is current, and on one that is catching up.
const CURRENT_WAIT_MAX: Duration = Duration::from_secs(2);
const CATCHING_UP_WAIT_MAX: Duration = Duration::from_millis(100);
/// A writer is asked to wait for this part of the time that a replica has been behind its feed. So the pause
/// grows until the replica keeps up, however many writers there are.
const PAUSE_PER_LAG: f64 = 0.1;
/// It is also asked to wait this long, times the square of the number of runs that merging is behind by.
const PAUSE_PER_BACKLOG: Duration = Duration::from_millis(1);
const PAUSE_MAX: Duration = Duration::from_secs(5);
/// How many of a node's replicas may take a step of compaction at once, and how many may be built.
const COMPACTIONS_MAX: usize = 2;
const BUILDS_MAX: usize = 2;
/// A node takes no new replica once one has failed to write its files for this long, and until [`REFUSAL_TIME`] after that
/// ends. A disk that is close to its quota, or a process that is out of open files, gives no other sign.
const FAILED_WRITES_TOLERATED: Duration = Duration::from_secs(10);
const REFUSAL_TIME: Duration = Duration::from_secs(30);
/// A node counts as unread after this long without a query.
const UNREAD_AFTER: Duration = Duration::from_secs(30);
/// A query may come all the same, and each of its scans then holds a block of every run.
const BUDGET_BYTES_PER_RUN: usize = 8 << 20;
/// The first pass of merges leaves a sixteenth of them, and many more would slow writers.
const UNREAD_RUNS_MAX: usize = 400;
/// A node with memory for more runs than this takes the further ones twice over before loads wait for it.
const RUNS_WITHOUT_SLACK: usize = 128;

#[derive(Clone)]
pub struct Replicas(Arc<Shared>);

struct Shared {
    env: Env,
    log: Log,
    scheduler: Scheduler,
    peers: Peers,
    settings: Settings,
    zone: String,
    cache: Cache,
    held: RwLock<BTreeMap<ShardId, Held>>,
    next_generation: AtomicU64,
    /// Woken when the log should hear of a store at once.
    report_wanted: Notify,
    /// When a copy last found the disk too full.
    found_no_room_at: Mutex<Option<Instant>>,
    room: Mutex<disk_use::Room>,
    core_waits: DemandMeter,
    ticks: behind::Ticks,
    /// When a replica last failed to write, having done so for [`FAILED_WRITES_TOLERATED`].
    kept_failing_at: Mutex<Option<Instant>>,
    compactions: Semaphore,
    merge_helpers: Semaphore,
    builds: Semaphore,
    /// One replica at a time has the memory to build word files.
    indexing: Semaphore,
    scrub_pace: pace::Pace,
    /// See [`last_zone`].
    check_pace: pace::Pace,
    /// See [`copy::give_way`].
    busy_copy_pace: pace::Pace,
    /// A copy holds a reference to its lender's entry.
    lenders_in_use: Mutex<BTreeMap<hexad_model::NodeId, Arc<()>>>,
    /// Copies sync one file at a time, so that the commit log never queues behind more.
    copy_syncs: Semaphore,
    /// Whether the replicas' files could not be looked for just now, as when the node's whole folder has gone.
    is_folder_lost: AtomicBool,
    /// Whether a [snapshot](Replicas::snapshot) has been asked for since `queried_at` was last set.
    was_queried: AtomicBool,
    queried_at: Mutex<Option<Instant>>,
}

struct Held {
    replica: Arc<Replica>,
    _life: Task<()>,
}

impl Replicas {
    /// Opens what is on disk, and from then on holds whatever the placement assigns to this node.
    pub(crate) async fn start(
        env: &Env,
        zone: &str,
        settings: &Settings,
        log: &Log,
        scheduler: &Scheduler,
        peers: &Peers,
    ) -> Result<Self> {
        let found = env.retry_io(folders::recover).await?;
        let generation = found.iter().map(|folder| folder.generation + 1).max().unwrap_or_default();
        let shared = Arc::new(Shared {
            env: env.clone(),
            log: log.clone(),
            scheduler: scheduler.clone(),
            peers: peers.clone(),
            settings: settings.clone(),
            zone: zone.to_owned(),
            cache: Cache::with_piece_bytes_min(&env.memory, settings.piece_bytes_min)
                .scrambling(settings.scramble_plans)
                .borrowing(),
            held: RwLock::default(),
            next_generation: AtomicU64::new(generation),
            report_wanted: Notify::new(),
            found_no_room_at: Mutex::default(),
            room: Mutex::default(),
            core_waits: DemandMeter::new(),
            ticks: behind::Ticks::default(),
            kept_failing_at: Mutex::default(),
            compactions: Semaphore::new(COMPACTIONS_MAX),
            merge_helpers: Semaphore::new(merging::HELPERS_MAX.min(env.cpu.cores() - 1)),
            builds: Semaphore::new(BUILDS_MAX),
            indexing: Semaphore::new(1),
            scrub_pace: pace::Pace::new(settings.scrub_bytes_per_second),
            check_pace: pace::Pace::new(settings.copy_bytes_per_second),
            busy_copy_pace: pace::Pace::new(copy::BUSY_BYTES_PER_SECOND),
            lenders_in_use: Mutex::default(),
            copy_syncs: Semaphore::new(1),
            is_folder_lost: false.into(),
            was_queried: false.into(),
            queried_at: Mutex::default(),
        });
        for folder in found {
            shared.hold(folder.shard, Role::Unconfirmed, Some(folder));
        }
        lend::serve(&shared);
        missed_load::serve(&shared);
        recheck::serve(&shared);
        env.tasks.spawn_essential(assignment::follow_placement(shared.clone())).detach();
        env.tasks.spawn_essential(standing::keep_reporting(shared.clone())).detach();
        env.tasks.spawn_essential(disk_use::keep_measuring(shared.clone())).detach();
        Ok(Self(shared))
    }

    /// The shard's files, once they hold the commit `at_least`.
    pub(crate) async fn checkpoint(
        &self,
        shard: ShardId,
        at_least: Commit,
    ) -> Result<hexad_store::Checkpoint> {
        lend::checkpoint(&self.0, shard, at_least).await
    }

    /// Slows down whoever has just read `bytes` of such files, if short queries are waiting for cores.
    pub(crate) async fn give_way(&self, bytes: u64) {
        copy::give_way(&self.0, bytes).await;
    }

    pub(crate) fn cache(&self) -> &Cache {
        &self.0.cache
    }

    /// The shard as it was at `at`. It fails with [`Error::Unreachable`] if this node cannot soon serve that.
    pub async fn snapshot(&self, shard: ShardId, at: Commit) -> Result<Snapshot> {
        // Read first, or every query would write to one cache line.
        if !self.0.was_queried.load(Ordering::Relaxed) {
            self.0.was_queried.store(true, Ordering::Relaxed);
        }
        self.0.log.note_reader();
        let store = self.0.store_at(shard, at).await?;
        store.snapshot(at).map_err(|error| self.0.cannot_serve(shard, error))
    }

    /// Counts towards the demand on the replica of `shard`.
    pub(crate) fn note_work(&self, shard: ShardId, work: Duration) {
        self.0.held.read().get(&shard).inspect(|held| held.replica.demand.add(work));
    }

    /// See [`NodeStatus::core_waits_ms`](crate::NodeStatus::core_waits_ms).
    pub(crate) fn core_waits_ms(&self) -> u32 {
        let waited = self.0.scheduler.time_waited() / self.0.env.cpu.cores() as u32;
        self.0.core_waits.read_total(waited, self.0.settings.demand_window).recent / 1000
    }

    /// How many runs loads may now leave in a list, if that is more than usual.
    pub(crate) fn allowed_runs(&self) -> usize {
        if self.0.is_unread() { self.0.runs_max() } else { 0 }
    }

    /// The newest snapshot of the shard that this node has, which is no older than `at_least`.
    pub async fn latest_snapshot(&self, shard: ShardId, at_least: Commit) -> Result<Snapshot> {
        let store = self.0.store_at(shard, at_least).await?;
        store.snapshot(store.applied()).map_err(|error| self.0.cannot_serve(shard, error))
    }

    /// The longest that one of this node's assigned replicas has been keeping readers waiting.
    pub(crate) fn lag(&self) -> Duration {
        let held = self.0.held.read();
        let assigned = held.values().filter(|held| held.replica.role().is_assigned());
        assigned.filter_map(|held| held.replica.keeps_readers_waiting()).max().unwrap_or_default()
    }

    pub fn applied(&self, shard: ShardId) -> Option<Commit> {
        Some(self.0.replica(shard)?.store()?.applied())
    }

    /// Whether any replica here, even one that has moved away, may yet adopt a load that had ended by `commit`.
    pub(crate) fn may_adopt_through(&self, commit: Commit) -> bool {
        self.0.held.read().values().any(|held| held.replica.may_adopt_through(commit))
    }

    /// The shards with a folder on which a recovery may have to replay a load that was open from `opened` until `ended_by`.
    /// This blocks.
    pub(crate) fn left_behind_by(&self, opened: Commit, ended_by: Commit) -> Result<Vec<ShardId>> {
        let folders = folders::list(&self.0.env.disk)?;
        let is_left_behind = |generations: &&[folders::Folder]| {
            let Some(replica) = self.0.replica(generations[0].shard) else { return true };
            // A store that has every snapshot since then leaves the older folders nothing to add.
            let is_covered = || replica.store().is_some_and(|store| store.horizon() <= opened);
            replica.is_left_behind(ended_by) || (generations.len() > 1 && !is_covered())
        };
        let shards = folders.chunk_by(|a, b| a.shard == b.shard).filter(is_left_behind);
        Ok(shards.map(|generations| generations[0].shard).collect())
    }

    /// As [`Replicas::may_adopt_through`], but only of the replicas that have a store.
    pub(crate) fn has_store_that_may_adopt_through(&self, commit: Commit) -> bool {
        let held = self.0.held.read();
        held.values().any(|held| held.replica.store().is_some() && held.replica.may_adopt_through(commit))
    }

    /// The objects with at least `entries_min(the shard's number of quads)` entries in the shard.
    /// It also gives [`ShardStore::swept_through`] as of before they were counted.
    pub(crate) async fn heavy_objects(
        &self,
        shard: ShardId,
        entries_min: impl FnOnce(u64) -> u64,
    ) -> Result<(Vec<Id>, Commit)> {
        let store = self.0.store_at(shard, 0).await?;
        let swept_through = store.swept_through();
        let heavy = store.heavy_objects(entries_min(store.stats().entries));
        Ok((heavy.into_iter().map(|(object, _)| object).collect(), swept_through))
    }

    /// Takes a replica out of service and has it rebuilt, if `error` says that it is corrupt.
    pub fn report_corrupt(&self, shard: ShardId, error: &Error) {
        if let (Error::Corrupt(_), Some(replica)) = (error, self.0.replica(shard)) {
            replica.quarantine(error);
        }
    }

    /// Takes the replicas out of service whose folders have been removed or moved. Their open files can still be read,
    /// so until its next scrub each would count as a copy that no restart finds. This blocks.
    pub(crate) fn quarantine_those_without_folder(&self) {
        let replicas: Vec<_> = self.0.held.read().values().map(|held| held.replica.clone()).collect();
        let mut is_folder_lost = false;
        for replica in replicas {
            let manifest_path = || replica.store().map(|store| store.manifest_path());
            let Some(path) = manifest_path() else { continue };
            // While its runs are there, the next flush writes a lost manifest again, from the only copy that is left.
            let has_files = || {
                let folder = path.rsplit_once('/').map_or("", |(folder, _)| folder);
                self.0.env.disk.list(folder).is_ok_and(|files| !files.is_empty())
            };
            let found = self.0.env.disk.check_is_there(&path);
            // The node's folder may be put back, so that is no reason for a quarantine.
            is_folder_lost |= matches!(found, Err(Error::Disk(_)));
            // The node itself removes a folder once another has taken its place, or the replica is no longer held.
            if let Err(error @ Error::Corrupt(_)) = found
                && !has_files()
                && manifest_path() == Some(path)
                && self.0.replica(replica.shard).is_some_and(|held| Arc::ptr_eq(&held, &replica))
            {
                replica.quarantine(&error);
            }
        }
        self.0.is_folder_lost.store(is_folder_lost, Ordering::Relaxed);
    }

    /// How long a writer should wait for this shard's sake. An error if it cannot take writes at all.
    pub(crate) fn writers_pause(&self, shard: ShardId) -> Result<Duration> {
        let Some(replica) = self.0.replica(shard) else { return Ok(Duration::ZERO) };
        // The log is on the same disk, and often meets its failure before the replica's next flush does.
        if let Some(problem) = replica.problem().or_else(|| self.0.log.disk_problem()) {
            return Err(self.0.cannot_serve(shard, problem));
        }
        let backlog = replica.store().map_or(0, |store| store.flush_backlog()) as u32;
        Ok((replica.lag().mul_f64(PAUSE_PER_LAG) + PAUSE_PER_BACKLOG * backlog * backlog).min(PAUSE_MAX))
    }

    /// Whether the log cannot write, or a replica cannot make its erasure durable, as on a full disk.
    pub(crate) fn cannot_write(&self) -> bool {
        self.0.log.disk_problem().is_some()
            || self.0.held.read().values().any(|held| {
                held.replica.store().is_some_and(|store| store.has_hidden_terms())
                    && held.replica.problem().is_some()
            })
    }

    /// The stores that loads may have to wait for. One that cannot write is not waited for.
    pub(crate) fn writable_stores(&self) -> Vec<Arc<ShardStore>> {
        let is_sick = self.0.env.disk.sickness().is_some();
        let held = self.0.held.read();
        let working = held.values().map(|held| &held.replica).filter(|it| !is_sick && it.problem().is_none());
        working.filter_map(|replica| replica.store()).collect()
    }

    /// Has a replica begin the merges that are due, since a load is waiting for them.
    pub(crate) fn wake_compaction(&self, shard: ShardId) {
        if let Some(replica) = self.0.replica(shard) {
            replica.hurry_merges();
        }
    }

    /// Whether some replica has lately kept failing to write its files.
    pub(crate) fn have_kept_failing(&self) -> bool {
        self.0.kept_failing_at.lock().is_some_and(|at| at.elapsed() < REFUSAL_TIME)
    }

    /// Takes a replica out of service and has it rebuilt, because reading it has failed again and again.
    pub(crate) fn report_unreadable(&self, shard: ShardId, error: &Error) {
        if let Some(replica) = self.0.replica(shard) {
            replica.quarantine(error);
        }
    }

    /// Whether the shard is here and in good order, but outrun by the writers.
    pub(crate) fn is_outrun(&self, shard: ShardId) -> bool {
        let is_behind = |replica: Arc<Replica>| replica.problem().is_none() && !replica.lag().is_zero();
        self.0.log.status().is_in_touch && self.0.replica(shard).is_some_and(is_behind)
    }

    /// Every replica on this node, including halves of splits and those that it has given up but still keeps.
    pub(crate) fn statuses(&self) -> Vec<ReplicaStatus> {
        let standing = self.0.log.standing();
        let window =
            Some(self.0.settings.demand_window).filter(|_| self.0.log.layout().format >= Format::V17);
        self.0.held.read().values().map(|held| held.replica.status(&standing, window)).collect()
    }
}

impl Shared {
    fn is_unread(&self) -> bool {
        let mut queried_at = self.queried_at.lock();
        if self.was_queried.swap(false, Ordering::Relaxed) {
            *queried_at = Some(Instant::now());
        }
        queried_at.is_none_or(|at| at.elapsed() > UNREAD_AFTER)
    }

    /// Merges aim at [`Shared::unread_runs_max`]. A slow machine may pass that by far, rather than fall behind.
    fn runs_max(&self) -> usize {
        let aim = self.unread_runs_max();
        aim + aim.saturating_sub(RUNS_WITHOUT_SLACK)
    }

    fn unread_runs_max(&self) -> usize {
        UNREAD_RUNS_MAX.min(self.env.memory.budget() / BUDGET_BYTES_PER_RUN)
    }

    async fn store_at(&self, shard: ShardId, at: Commit) -> Result<Arc<ShardStore>> {
        let cannot = |reason: &str| self.cannot_serve(shard, reason);
        let replica = self.replica(shard).ok_or_else(|| cannot("it is not here"))?;
        // The voters answer only a node of their own history. Until they have, this one may hold another.
        if replica.role() == Role::Unconfirmed {
            return Err(cannot("its node has not reached the commit log since it started"));
        }
        if let Some(store) = replica.store().filter(|store| store.applied() >= at) {
            return Ok(store);
        }
        self.log.expect(at);
        replica.note_awaited(at);
        let patience =
            if replica.state() == ReplicaState::Current { CURRENT_WAIT_MAX } else { CATCHING_UP_WAIT_MAX };
        let ticks_before = self.ticks.ended();
        match timeout(patience, replica.reached(at)).await {
            Ok(Some(store)) => Ok(store),
            Ok(None) => Err(cannot(&replica.problem().unwrap_or("it is being copied".into()))),
            Err(_) => Err(self.why_not_at(&replica, at, ticks_before)),
        }
    }

    /// Takes a replica whose files cannot be used out of service. If they are of an unknown format, it stops the
    /// node instead, because a rebuilt replica would replace them.
    fn quarantine(&self, replica: &Replica, error: &Error) {
        match error {
            Error::UnknownFormat(_) => self.env.halt(error.clone()),
            _ => replica.quarantine(error),
        }
    }

    /// Notes that `replica` could not be built, opened or flushed, if this node's disk is to blame.
    fn note_failed_write(&self, replica: &Replica, error: &Error) {
        let Error::Disk(_) = error else { return };
        self.want_room();
        if replica.failing_since.lock().get_or_insert_with(Instant::now).elapsed() >= FAILED_WRITES_TOLERATED
        {
            *self.kept_failing_at.lock() = Some(Instant::now());
        }
    }

    fn replica(&self, shard: ShardId) -> Option<Arc<Replica>> {
        self.held.read().get(&shard).map(|held| held.replica.clone())
    }

    /// Whether the replica of `shard` may have files in common with another, as a whole has with its halves.
    fn shares_files(&self, shard: ShardId) -> bool {
        self.held.read().keys().any(|&other| other != shard && other.overlaps(shard))
    }

    /// See [`room::bytes_to_rewrite`].
    fn bytes_to_rewrite(&self, store: &ShardStore) -> u64 {
        let has_parent = self.held.read().keys().any(|&it| it != store.shard() && it.covers(store.shard()));
        room::bytes_to_rewrite(
            store.disk_bytes(),
            !has_parent && self.env.disk.format().get() >= PIECES_SINCE,
        )
    }

    fn hold(self: &Arc<Self>, shard: ShardId, role: Role, folder: Option<folders::Folder>) {
        let replica = Arc::new(Replica::new(shard, role));
        let life = self.env.tasks.spawn_essential(life::live(self.clone(), replica.clone(), folder));
        self.held.write().insert(shard, Held { replica, _life: life });
    }

    fn cannot_serve(&self, shard: ShardId, reason: impl std::fmt::Display) -> Error {
        Error::Unreachable {
            node: self.env.node,
            cause: Cause::Failed(format!("cannot serve shard {shard}: {reason}")),
        }
    }
}
