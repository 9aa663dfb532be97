//! What the tasks of one replica share with each other, and with readers.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Duration;

use hexad_log::{Standing, StoreId, StoreProgress};
use hexad_model::{Commit, Error, ShardId};
use hexad_runtime::Task;
use hexad_store::ShardStore;
use parking_lot::Mutex;
use tokio::sync::{Notify, watch};
use tokio::time::Instant;

use super::Shared;
use super::purging::OwedCopies;
use crate::demand::DemandMeter;
use crate::{ReplicaState, ReplicaStatus};

/// A replica that has been behind its feed for longer than this is no longer current.
const LAG_MAX: Duration = Duration::from_secs(1);

/// Why this node holds a replica.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Role {
    /// It was on disk, and the log has not yet said whether it should be.
    Unconfirmed,
    /// The placement names this node for it.
    Assigned(Kind),
    /// It is one half of this splitting shard.
    HalfOf(ShardId),
    /// The placement at this commit no longer does. It is kept for the queries that began before.
    Retired { at: Commit, read_until: Instant, was: Kind },
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Kind {
    /// It serves, or will once it is built. Writes and its zone's recovery count on it.
    Lasting,
    /// It only takes queries off a busy shard, and gives way to whatever needs its room.
    Extra,
}

/// What a replica has to show.
pub(super) enum Contents {
    /// It has no store that is fit to read.
    Lost,
    /// It is being built. The store that it began with is empty, and only stands by in case the log can fill it.
    Unbuilt(Arc<ShardStore>),
    Built(Arc<ShardStore>),
}

impl Role {
    pub fn is_assigned(self) -> bool {
        matches!(self, Self::Assigned(_))
    }

    /// Whether it is an extra, or was one when it was given up.
    pub fn is_extra(self) -> bool {
        matches!(self, Self::Assigned(Kind::Extra) | Self::Retired { was: Kind::Extra, .. })
    }

    /// Whether the placement has this node hold the replica, and so rebuild it if need be.
    pub fn is_wanted(self) -> bool {
        matches!(self, Self::Assigned(_) | Self::HalfOf(_))
    }
}

#[derive(Clone, Default)]
struct View {
    /// `None` while there is nothing fit to read.
    store: Option<Arc<ShardStore>>,
    /// Names `store` to the log, for as long as that follows its feed.
    store_id: Option<StoreId>,
    progress: Progress,
    /// Whether `store` has ever been current, and so may have been read.
    has_caught_up: bool,
    problem: Option<String>,
    /// A commit that the store cannot get from the log, if no peer has lent a store that holds it either.
    missing: Option<Commit>,
    /// Whether the entries that voters keep for their zones have not brought that commit either.
    is_missing_everywhere: bool,
    /// Whether `store` has passed the [check](super::last_zone) that is due.
    is_checked: bool,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Progress {
    #[default]
    NeverCurrent,
    Current,
    BehindSince(Instant),
}

pub(super) struct Replica {
    pub shard: ShardId,
    pub role: watch::Sender<Role>,
    /// Also sent whenever the store has applied more.
    view: watch::Sender<View>,
    is_resting: AtomicBool,
    is_check_due: AtomicBool,
    /// Woken when a [check](super::last_zone) falls due, or is no longer.
    pub check_changed: Notify,
    /// No commit after this one has changed the store.
    pub changed_at: AtomicU64,
    /// If it is not a lasting replica, the commit up to which its folders may have been one. Zero if they never were.
    pub lasted_until: AtomicU64,
    /// The last erasure that it has [refused](super::purging::may_erase).
    pub refused_erasure: AtomicU64,
    /// The store in service refuses none up to this commit, since its folder is copied for its zone first. The next store
    /// may be that very copy.
    pub erases_through: AtomicU64,
    pub owed_copies: OwedCopies,
    pub demand: DemandMeter,
    /// The first commit that a reader has had to wait for since the replica last caught up, and since when.
    awaited: Mutex<Option<(Commit, Instant)>>,
    /// Keeps the log from being trimmed, from the start of a rebuild until the replica is current.
    pub pin: Mutex<Option<Task<()>>>,
    pub cut_short_copy: Mutex<Option<super::copy::CutShort>>,
    /// When its files first could not be written, since a store was last opened or flushed.
    pub failing_since: Mutex<Option<Instant>>,
    pub flush_wanted: Notify,
    pub compaction_wanted: Notify,
    /// When a load, or its own feed, last had to wait for its merges.
    held_up_at: Mutex<Option<Instant>>,
}

/// While it lives, the log is told that the replica's store can go on with its feed.
pub(super) struct Following<'a> {
    shared: &'a Shared,
    replica: &'a Replica,
}

impl Following<'_> {
    fn set_store_id(&self, id: Option<StoreId>) {
        self.replica.view.send_modify(|view| view.store_id = id);
        self.shared.report_wanted.notify_one();
    }
}

impl Drop for Following<'_> {
    fn drop(&mut self) {
        self.set_store_id(None);
    }
}

impl Replica {
    pub fn new(shard: ShardId, role: Role) -> Self {
        Self {
            shard,
            role: watch::Sender::new(role),
            view: watch::Sender::default(),
            is_resting: AtomicBool::new(false),
            is_check_due: AtomicBool::new(false),
            check_changed: Notify::new(),
            changed_at: AtomicU64::new(0),
            lasted_until: AtomicU64::new(0),
            refused_erasure: AtomicU64::new(0),
            erases_through: AtomicU64::new(0),
            owed_copies: OwedCopies::default(),
            demand: DemandMeter::new(),
            awaited: Mutex::default(),
            pin: Mutex::default(),
            cut_short_copy: Mutex::default(),
            failing_since: Mutex::default(),
            flush_wanted: Notify::new(),
            compaction_wanted: Notify::new(),
            held_up_at: Mutex::default(),
        }
    }

    /// To be called when somebody waits for its merges.
    pub fn hurry_merges(&self) {
        *self.held_up_at.lock() = Some(Instant::now());
        self.compaction_wanted.notify_one();
    }

    pub fn has_held_up_within(&self, time: Duration) -> bool {
        self.held_up_at.lock().is_some_and(|at| at.elapsed() < time)
    }

    pub fn is_check_due(&self) -> bool {
        self.is_check_due.load(Relaxed)
    }

    /// A check counts only for the retirement that it was made for.
    pub fn set_check_due(&self, is_due: bool) {
        if self.is_check_due.swap(is_due, Relaxed) != is_due {
            self.view.send_modify(|view| view.is_checked = false);
            self.check_changed.notify_one();
        }
    }

    pub fn note_checked(&self) {
        self.view.send_modify(|view| view.is_checked = self.is_check_due());
    }

    pub fn role(&self) -> Role {
        *self.role.borrow()
    }

    /// Waits for a role in which there is something to do. Until then the replica applies nothing.
    pub async fn rest_until(&self, has_work: impl Fn(Role) -> bool) -> Role {
        self.is_resting.store(true, Relaxed);
        let role =
            *self.role.subscribe().wait_for(|&it| has_work(it)).await.expect("`self` holds the sender");
        self.is_resting.store(false, Relaxed);
        role
    }

    /// Whether it may yet adopt a load that ended at `commit` or before, or link its files.
    /// A half never does: files cannot be cut.
    pub fn may_adopt_through(&self, commit: Commit) -> bool {
        let is_active = !self.is_resting.load(Relaxed) && !matches!(self.role(), Role::HalfOf(_));
        // In this order, because a store applies such a load and gets its unlisted runs in one step.
        (is_active && self.store().is_none_or(|store| store.applied() < commit))
            || self.store().is_some_and(|store| store.has_unlisted_runs() && store.durable() < commit)
    }

    /// Whether its folder may lack commits up to `commit` that it is or was responsible for, even if it rests.
    pub fn is_left_behind(&self, commit: Commit) -> bool {
        match self.role() {
            Role::Unconfirmed => true,
            Role::Retired { at, .. } => self.store().is_none_or(|store| store.durable() < at),
            _ => self.store().is_some_and(|store| store.applied() < commit),
        }
    }

    pub fn store(&self) -> Option<Arc<ShardStore>> {
        self.view.borrow().store.clone()
    }

    pub fn contents(&self) -> Contents {
        let view = self.view.borrow();
        let is_empty = |store: &ShardStore| store.applied() == store.durable() && store.disk_bytes() == 0;
        match view.store.clone() {
            None => Contents::Lost,
            Some(store) if !view.has_caught_up && is_empty(&store) => Contents::Unbuilt(store),
            Some(store) => Contents::Built(store),
        }
    }

    /// Notes that a reader has to wait for `commit`.
    pub fn note_awaited(&self, commit: Commit) {
        if self.keeps_readers_waiting().is_none() {
            *self.awaited.lock() = Some((commit, Instant::now()));
        }
    }

    /// For how long it has lacked a commit that a reader asked for, even if that reader has given up.
    pub fn keeps_readers_waiting(&self) -> Option<Duration> {
        let (commit, since) = (*self.awaited.lock())?;
        self.store().filter(|store| store.applied() < commit).map(|_| since.elapsed())
    }

    /// Puts `store` into service, in place of any earlier one.
    pub fn publish(&self, store: Arc<ShardStore>) {
        self.changed_at.store(store.applied(), Relaxed);
        self.failing_since.lock().take();
        self.erases_through.store(0, Relaxed);
        self.view.send_replace(View { store: Some(store), ..View::default() });
    }

    /// Gives the store a new id, so that the log does not take it for an earlier one, which may have held more.
    pub fn start_following<'a>(&'a self, shared: &'a Shared) -> Following<'a> {
        let following = Following { shared, replica: self };
        following.set_store_id(Some(shared.env.random.u64()));
        following
    }

    /// How far the store has come. `None` if there is none, or if it cannot go on with its feed.
    pub fn progress(&self) -> Option<StoreProgress> {
        let view = self.view.borrow();
        let (id, store) = view.store_id.zip(view.store.as_ref())?;
        let (applied, durable) = (store.applied(), store.durable());
        // A mark is cleared on this word. But a load that is adopted in memory may be read from files whose names
        // were never synced, if it did not count this node among their holders.
        Some(StoreProgress {
            id,
            applied: if store.has_unlisted_runs() { durable } else { applied },
            durable,
        })
    }

    /// Takes the store out of service at once.
    pub fn quarantine(&self, error: &Error) {
        let before = self.view.send_replace(View { problem: Some(error.to_string()), ..View::default() });
        if before.store.is_some() || before.problem.is_none() {
            tracing::error!(shard = %self.shard, %error, "this replica serves nothing until it has been rebuilt");
        }
    }

    pub async fn quarantined(&self) {
        let _ = self.view.subscribe().wait_for(|view| view.store.is_none()).await;
    }

    /// The store, once it has applied `commit`; `None` as soon as there is no store.
    pub async fn reached(&self, commit: Commit) -> Option<Arc<ShardStore>> {
        let mut views = self.view.subscribe();
        let view = views.wait_for(|view| view.store.as_ref().is_none_or(|store| store.applied() >= commit));
        view.await.ok()?.store.clone()
    }

    /// Wakes the readers, and notes whether the feed had anything newer.
    pub fn note_progress(&self, is_current: bool) {
        if is_current {
            self.pin.lock().take();
        }
        self.view.send_modify(|view| match (is_current, view.progress) {
            (true, _) => (view.progress, view.has_caught_up) = (Progress::Current, true),
            (false, Progress::Current) => view.progress = Progress::BehindSince(Instant::now()),
            (false, _) => {}
        });
    }

    pub fn note_stranded(&self) {
        self.view.send_modify(|view| view.progress = Progress::NeverCurrent);
    }

    /// For how long it has been behind its feed, since it was last current.
    pub fn lag(&self) -> Duration {
        match self.view.borrow().progress {
            Progress::BehindSince(since) => since.elapsed(),
            _ => Duration::ZERO,
        }
    }

    /// Records why there is no store yet, unless an earlier fault says so already.
    pub fn note_failed_build(&self, error: &Error) {
        self.view.send_if_modified(|view| {
            view.problem.get_or_insert_with(|| error.to_string());
            false
        });
    }

    /// Records that a replacement for the store, which has to hold `commit`, could not be had.
    pub fn note_missing(&self, commit: Commit) {
        self.view.send_if_modified(|view| {
            view.is_missing_everywhere = view.missing == Some(commit);
            view.missing = view.store.is_some().then_some(commit);
            false
        });
    }

    /// Records that the store can go on after all, so that no replacement is needed.
    pub fn note_mended(&self) {
        self.view.send_modify(|view| view.missing = None);
    }

    /// The commit of [`Replica::note_missing`].
    pub fn missing(&self) -> Option<Commit> {
        self.view.borrow().missing
    }

    /// As [`Replica::missing`], once a second try has failed too.
    pub fn missing_everywhere(&self) -> Option<Commit> {
        let view = self.view.borrow();
        view.missing.filter(|_| view.is_missing_everywhere)
    }

    /// Whether it has caught up with its feed at some time since it was opened, or was last stranded.
    pub fn has_been_current(&self) -> bool {
        self.view.borrow().progress != Progress::NeverCurrent
    }

    pub fn problem(&self) -> Option<String> {
        self.view.borrow().problem.clone()
    }

    /// Records that a write to the disk failed, or that it works again. Reads go on either way.
    pub fn note_disk(&self, error: Option<&Error>) {
        self.view.send_if_modified(|view| {
            match (&view.store, &view.problem, error) {
                (None, ..) => return false,
                (_, None, Some(error)) => tracing::error!(shard = %self.shard, %error, "refusing writes"),
                (_, Some(_), None) => tracing::info!(shard = %self.shard, "taking writes again"),
                _ => {}
            }
            view.problem = error.map(Error::to_string);
            false
        });
    }

    pub fn state(&self) -> ReplicaState {
        let (Contents::Built(_), view) = (self.contents(), self.view.borrow()) else {
            return ReplicaState::Copying;
        };
        match view.progress {
            Progress::Current => ReplicaState::Current,
            Progress::BehindSince(since) if since.elapsed() < LAG_MAX => ReplicaState::Current,
            _ => ReplicaState::CatchingUp,
        }
    }

    pub fn status(&self, standing: &Standing, demand_window: Option<Duration>) -> ReplicaStatus {
        let store = self.store();
        let of_store = |read: fn(&ShardStore) -> u64| store.as_deref().map_or(0, read);
        let is_checked = self.view.borrow().is_checked;
        ReplicaStatus {
            shard: self.shard,
            state: if matches!(self.role(), Role::Retired { .. }) {
                ReplicaState::Retired
            } else {
                self.state()
            },
            applied: of_store(ShardStore::applied),
            durable: of_store(ShardStore::durable),
            horizon: of_store(ShardStore::horizon),
            is_marked: self.progress().is_none_or(|store| standing.sound.get(&self.shard) != Some(&store.id)),
            disk_bytes: of_store(ShardStore::disk_bytes),
            problem: self.problem(),
            is_checked,
            demand: demand_window.map(|window| self.demand.read(window)).unwrap_or_default(),
        }
    }
}
