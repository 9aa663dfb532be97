//! The log as every node sees it, whether or not it is a voter.

mod append;
mod contact;
mod detour;
mod guess;
mod held_keys;
mod history;
mod layouts;
pub(crate) mod outage;
mod read;
mod sharing;
pub(crate) mod standing;
pub(crate) mod used_keys;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use hexad_model::{Cause, Commit, CommitNumber, Error, Id, Layout, NodeId, Result, ShardId};
use hexad_runtime::{Env, Task, ThreadPool};
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::Instant;

pub use self::append::CallName;
use self::contact::Contact;
pub use self::guess::Guess;
use self::guess::Guesses;
use self::held_keys::HeldKeys;
pub use self::held_keys::KeyHold;
pub use self::history::learn_from_entries;
use self::layouts::Layouts;
pub(crate) use self::layouts::{LAYOUT_FILE, SavedLayout};
pub use self::layouts::{saved_history, saved_layout};
use self::read::{Lane, Reader};
use self::sharing::Sharing;
use self::standing::Reporter;
use crate::ClearRoom;
use crate::config::{Limits, LogConfig};
use crate::feed::{self, Demand, Feed, Inboxes, Relays, TickRoom};
use crate::incarnation::Incarnations;
use crate::record::{IdempotencyKey, KeyState, Outcome, ReadPoint, Record};
use crate::voter::messages::{News, Pin, ReportDurable, Unchanged};
use crate::voter::{self, Handle};

/// A node that is fed nothing asks for news this often.
const POLL_INTERVAL: Duration = Duration::from_secs(1);

/// A node's access to the commit log. It works until the node's tasks are shut down.
#[derive(Clone)]
pub struct Log(pub(crate) Arc<Shared>);

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct LogStatus {
    /// The latest leader that this node has heard of, and its term.
    pub leader: Option<NodeId>,
    pub term: u64,
    pub is_leader: bool,
    /// Whether this node is a voter that has not caught up since it started.
    pub is_abstaining: bool,
    /// Whether it has lately had news from a log that has a leader. News from before a freeze does not count.
    pub is_in_touch: bool,
    /// The size of this voter's log.
    pub disk_bytes: u64,
    /// What keeps this voter from working, if it is more than a passing delay.
    pub problem: Option<String>,
    /// Why the log has no leader and what would give it one, if this node's last attempt to reach it failed.
    pub outage: Option<String>,
    /// Why this voter will not go on from the logs that it has heard of. It takes another disk, or a recovery.
    pub missing_commits: Option<String>,
    /// Whether the reason is only that some nodes are empty, and lack [`LogConfig::replaces_lost_disk`].
    pub waits_for_disks: bool,
}

pub(crate) struct Shared {
    pub env: Env,
    pub config: LogConfig,
    /// The last that [`Log::note_clear_room`] was told, with its term.
    pub clear_room: Mutex<Option<(u64, ClearRoom)>>,
    /// See [`Log::give_way_to_reads`].
    pub read_delay: OnceLock<Box<dyn Fn() -> Duration + Send + Sync>>,
    pub limits: Limits,
    pub layouts: Layouts,
    layout_of_appends: std::sync::atomic::AtomicU64,
    commit_of_appends: Mutex<(Commit, u64)>,
    last_snapshot: AtomicU64,
    pub incarnations: Incarnations,
    pub voter: Mutex<Option<Handle>>,
    /// Why the voter could not open its log when it last tried.
    pub voter_failure: Mutex<Option<Error>>,
    /// What its files show, once that has lasted, and for as long as the others may start without it.
    pub unopened: Mutex<Option<voter::unopened::Unopened>>,
    /// Whether this node is about to stop, and so should not lead.
    pub is_resigning: AtomicBool,
    /// See [`Log::stand_down`].
    pub has_stood_down: AtomicBool,
    /// How late the timers of this node's voter have lately fired, on average.
    pub lateness: Mutex<voter::Lateness>,
    pub relays: Relays,
    pub inboxes: Inboxes,
    pub tick_room: TickRoom,
    pub demand: Demand,
    /// The newest commit that this node has heard of.
    pub known_commit: watch::Sender<Commit>,
    /// Starts as [`LogConfig::is_folder_new`], and is false once a quorum has confirmed a commit, until the log is lost.
    pub is_folder_new: AtomicBool,
    /// Starts as [`LogConfig::is_folder_empty`], and is false once a quorum has confirmed a commit.
    pub is_folder_empty: AtomicBool,
    /// Whether this process has run a voter that was admitted.
    pub was_admitted: AtomicBool,
    /// How often the voter's log has gone from its folder while this process ran.
    pub logs_lost: AtomicU64,
    /// False while a folder that was new at the start has not been seen to hold a log.
    pub has_had_log: AtomicBool,
    /// Starts as [`LogConfig::replaces_lost_disk`], and is false once a log has gone that the operator did not speak of.
    pub is_loss_declared: AtomicBool,
    /// The members that the voter's present survey need not hear from. See [`Log::declare_lost`].
    pub declared_lost: watch::Sender<BTreeSet<NodeId>>,
    /// Whether the voter waits for [`Log::go_on_after_loss`].
    pub is_loss_unsaved: watch::Sender<bool>,
    /// Whether a quorum has confirmed a commit to this process. It is then no old copy that has yet to hear of the rest.
    pub has_met_quorum: AtomicBool,
    pub reporter: Reporter,
    pub checks: crate::voter::Checks,
    /// The latest leader that this node has heard of, and its term.
    leader: watch::Sender<Option<(NodeId, u64)>>,
    contact: Mutex<Contact>,
    guesses: Mutex<Guesses>,
    held_keys: HeldKeys,
    reader: Reader,
    pub sharing: Sharing,
    durable: Mutex<BTreeMap<ShardId, Commit>>,
}

impl Log {
    /// Returns at once, without waiting for other nodes. Its files are in the folder `log`. If there may be any,
    /// [`learn_from_entries`] must come first.
    pub async fn start(env: Env, config: LogConfig) -> Result<Self> {
        let shared = Arc::new(Shared {
            layout_of_appends: Default::default(),
            commit_of_appends: Mutex::default(),
            last_snapshot: AtomicU64::new(0),
            layouts: Layouts::open(&env, config.founding_layout()).await?,
            incarnations: Incarnations::open(&env).await?,
            limits: Limits::of(&env.memory),
            tick_room: TickRoom::new(&env.memory),
            known_commit: watch::Sender::new(config.known_commit),
            is_folder_new: AtomicBool::new(config.is_folder_new),
            is_folder_empty: AtomicBool::new(config.is_folder_empty),
            was_admitted: AtomicBool::new(false),
            logs_lost: AtomicU64::new(0),
            has_had_log: AtomicBool::new(!config.is_folder_new),
            is_loss_declared: AtomicBool::new(config.replaces_lost_disk),
            declared_lost: watch::Sender::default(),
            is_loss_unsaved: watch::Sender::new(false),
            has_met_quorum: AtomicBool::new(false),
            reporter: Reporter::default(),
            checks: Default::default(),
            env,
            config,
            voter: Mutex::default(),
            voter_failure: Mutex::default(),
            unopened: Mutex::default(),
            is_resigning: AtomicBool::new(false),
            has_stood_down: AtomicBool::new(false),
            clear_room: Mutex::default(),
            read_delay: OnceLock::new(),
            lateness: Mutex::default(),
            relays: Relays::default(),
            inboxes: Inboxes::default(),
            demand: Demand::default(),
            leader: watch::Sender::default(),
            contact: Mutex::new(Contact::new()),
            guesses: Mutex::default(),
            held_keys: HeldKeys::default(),
            reader: Reader::default(),
            sharing: Sharing::default(),
            durable: Mutex::default(),
        });
        shared.env.tasks.spawn_essential(history::give_way(shared.clone())).detach();
        voter::start(&shared).await?;
        feed::serve(&shared);
        detour::serve(&shared);
        sharing::serve(&shared);
        layouts::start(&shared);
        shared.env.tasks.spawn_essential(read::run(shared.clone(), Lane::Control)).detach();
        shared
            .env
            .tasks
            .in_pool(ThreadPool::Ordinary)
            .spawn_essential(read::run(shared.clone(), Lane::Queries))
            .detach();
        shared.env.tasks.spawn_essential(watch_for_freezes(shared.clone())).detach();
        shared.env.tasks.spawn_essential(keep_in_touch(shared.clone())).detach();
        shared.env.tasks.spawn_essential(report_durable(shared.clone())).detach();
        Ok(Self(shared))
    }

    /// A snapshot that holds every write that was acknowledged before the call. It fails with
    /// [`Error::Unavailable`] if no leader can be confirmed within a few seconds.
    pub async fn read_commit(&self) -> Result<ReadPoint> {
        self.0.read_commit().await
    }

    /// As [`Log::read_commit`], on the threads that run queries. It waits up to `slack` for other queries to share the
    /// cost of the messages.
    pub async fn read_commit_for_query(&self, slack: Duration) -> Result<ReadPoint> {
        self.note_reader();
        self.0.read_commit_for_query(slack).await
    }

    /// The latest stretch of snapshots that are sure to have the same quads with this `predicate`. It may be empty.
    /// `None` if no leader can say. It waits for as long as the leader takes.
    pub async fn unchanged(&self, predicate: Id) -> Option<RangeInclusive<Commit>> {
        let net = &self.0.env.net;
        let leader = self.leader()?;
        net.call(leader, Unchanged(predicate)).await.ok()?
    }

    /// As [`Self::unchanged`], for each of several predicates, perhaps with an object. Before format 17 it gives `None`.
    pub async fn each_unchanged(&self, asked: Vec<(Id, Option<Id>)>) -> Option<Vec<RangeInclusive<Commit>>> {
        let leader = self.leader().filter(|_| self.layout().format >= hexad_model::Format::V17)?;
        self.0.env.net.call(leader, crate::voter::messages::EachUnchanged(asked)).await.ok()?
    }

    /// Commits `record` at most once. After [`Error::Timeout`] the outcome is unknown; after any other error,
    /// nothing has changed. Unless the outcome is unknown, no copy of the record takes effect later.
    pub async fn append(&self, record: Record, deadline: Instant) -> Result<Outcome> {
        let (record, deadline) = crate::Warrant::cover(record, deadline, &self.layout())?;
        append::append(&self.0, record, None, deadline).await
    }

    /// Commits `record` unless another try of the `call` has. A refusal is final only after [`Log::withdraw`].
    pub async fn append_as(&self, call: CallName, record: Record, deadline: Instant) -> Result<Outcome> {
        let (record, deadline) = crate::Warrant::cover(record, deadline, &self.layout())?;
        append::append(&self.0, record, Some(call), deadline).await
    }

    /// Keeps all tries of the `call` from committing, and says whether one has already.
    pub async fn withdraw(&self, call: CallName, deadline: Instant) -> Result<bool> {
        Ok(matches!(self.append_as(call, Record::Withdraw, deadline).await?, Outcome::Repeated { .. }))
    }

    /// As [`Log::look_up_new_key`], before a request is refused: no sending of it that is under way commits afterwards.
    pub async fn withdraw_sendings(&self, name: &str, deadline: Instant) -> Result<KeyState> {
        self.refuse(name, 0, deadline).await
    }

    /// As [`Log::withdraw_sendings`], before a request is refused because another has used its key.
    pub async fn withdraw_reuses(&self, name: &str, deadline: Instant) -> Result<()> {
        let record = Record::WithdrawReuses(IdempotencyKey::new(name, 0));
        append::ask_for_key(&self.0, record, deadline).await.map(drop)
    }

    /// Uses a key up without a write. Its fingerprint is the `verdict`, which is not 0.
    pub async fn keep_verdict(&self, name: &str, verdict: u16, deadline: Instant) -> Result<()> {
        self.refuse(name, verdict.into(), deadline).await.map(drop)
    }

    async fn refuse(&self, name: &str, verdict: u64, deadline: Instant) -> Result<KeyState> {
        append::ask_for_key(&self.0, Record::WithdrawSendings(IdempotencyKey::new(name, verdict)), deadline)
            .await
    }

    /// What the log knows of the idempotency key with this name. `sent_after` is a commit that was made before the key's
    /// request was sent. It fails with [`Error::Timeout`] if keys that the request may repeat have expired since,
    /// and with [`Error::Unavailable`] if a recovery has lost such keys.
    pub async fn look_up_key(&self, name: &str, sent_after: Commit, deadline: Instant) -> Result<KeyState> {
        append::ask_for_key(
            &self.0,
            Record::LookUpKey { key: IdempotencyKey::new(name, 0), sent_after },
            deadline,
        )
        .await
    }

    /// As [`Log::look_up_key`], for a key that was first sent after the last recovery, which so cannot have lost it.
    pub async fn look_up_new_key(
        &self,
        name: &str,
        sent_after: Commit,
        deadline: Instant,
    ) -> Result<KeyState> {
        let key = IdempotencyKey::new(name, 0).unused_through(sent_after);
        append::ask_for_key(&self.0, Record::LookUpKey { key, sent_after }, deadline).await
    }

    /// Completes when the voter has found its log gone from its folder. If the node [has replicas](LogConfig::has_replicas),
    /// the voter begins no new log until [`Log::go_on_after_loss`] is called.
    pub async fn log_is_lost(&self) {
        let _ = self.0.is_loss_unsaved.subscribe().wait_for(|&is_unsaved| is_unsaved).await;
    }

    /// Says that the loss is on the disk, so that a restart would set [`LogConfig::is_folder_new`].
    pub fn go_on_after_loss(&self) {
        self.0.is_loss_unsaved.send_replace(false);
    }

    /// Tells the voters that the disks of these members are gone for good, so that a start which waits for them goes on.
    /// Nothing is stored, and a voter that is not running is not told.
    ///
    /// It fails with [`Error::Invalid`], and tells nobody, if one of them is a voter or answers, or unless more than half of
    /// its zone answers from its own folders.
    pub async fn declare_lost(&self, nodes: &[NodeId]) -> Result<()> {
        voter::declare_lost(&self.0, nodes).await
    }

    /// Whom this node waits for, if it has lately been unable to confirm a snapshot for longer than an election takes.
    pub fn hold_up(&self) -> Option<String> {
        self.0.hold_up()
    }

    /// The most that [`Record::size_bytes`] may be.
    pub fn record_bytes_max(&self) -> usize {
        self.0.limits.record_bytes(&self.layout().placement)
    }

    /// If the last attempt to reach the log failed, the voters that said that they have restarted or cannot write.
    pub fn hindered_voters(&self) -> Vec<NodeId> {
        self.0.hindered_voters()
    }

    /// Tells this node, which leads the log in `term`, how many more clears the members have memory for.
    pub fn note_clear_room(&self, term: u64, room: ClearRoom) {
        *self.0.clear_room.lock() = Some((term, room));
    }

    /// Supplies how long reads have lately waited for cores. While they do, a leader commits in fewer and larger
    /// rounds. `delay` runs on a control thread, and must be quick. Only the first call counts.
    pub fn give_way_to_reads(&self, delay: impl Fn() -> Duration + Send + Sync + 'static) {
        self.0.read_delay.get_or_init(|| Box::new(delay));
    }

    /// The latest layout that this node has heard of. Just after a start, it may be very old.
    pub fn layout(&self) -> Arc<Layout> {
        self.0.layouts.current()
    }

    /// Whether this node is in touch with the log, and has every layout that it has heard of.
    pub fn is_layout_current(&self) -> bool {
        self.0.contact.lock().is_in_touch() && self.0.layouts.rumoured_version() <= self.layout().version
    }

    pub async fn layout_at_least(&self, version: Commit) -> Result<Arc<Layout>> {
        self.0.layouts.at_least(version).await
    }

    /// Says that the folder was in place before its node was a member, so that no cold start waits for another disk.
    pub fn note_that_folder_replaces_none(&self) {
        self.0.is_folder_empty.store(false, Ordering::Relaxed);
    }

    /// No append through this node has returned a later commit.
    /// It comes with a Raft term whose leader had it.
    pub fn commit_of_appends(&self) -> (Commit, u64) {
        *self.0.commit_of_appends.lock()
    }

    /// No snapshot that was confirmed to this node has been of a later commit. The node's history has it.
    pub fn last_snapshot(&self) -> Commit {
        self.0.last_snapshot.load(Ordering::Relaxed)
    }

    /// What clients call a commit that an append through this node has returned. It waits for a layout that can tell.
    pub async fn number_of_appended(&self, commit: Commit) -> Result<CommitNumber> {
        let version = self.0.layout_of_appends.load(std::sync::atomic::Ordering::Relaxed);
        let layout = self.layout_at_least(version).await.map_err(|error| {
            Error::Timeout(format!("a write is committed, but its number is not known here: {error}"))
        })?;
        Ok(layout.timeline.number_of(commit))
    }

    /// Syncs the current layout, unless the disk already has `version` or a later one. This blocks.
    ///
    /// A recovery without a log can use a store only together with a layout that is as new. So this must come before
    /// a store syncs commits that are later than a change of layout.
    pub fn sync_layout(&self, version: Commit) -> Result<()> {
        self.0.layouts.save_unless_at(version)
    }

    /// Says that `node` has the layout of this version, which is fetched from there if it is newer.
    pub fn hear_of_layout(&self, version: Commit, node: NodeId) {
        self.0.layouts.hear_of(version, node);
    }

    pub fn watch_layout(&self) -> watch::Receiver<Arc<Layout>> {
        self.0.layouts.watch()
    }

    /// The newest commit that this node has heard of. It is no substitute for [`Log::read_commit`].
    pub fn known_commit(&self) -> Commit {
        *self.0.known_commit.borrow()
    }

    /// Says that `commit` has been made, so a feed that does not deliver it promptly should try another source.
    pub fn expect(&self, commit: Commit) {
        self.0.expect(commit);
        self.note_reader();
    }

    /// Says that somebody reads this node's replicas, so its feeds should bring each commit at once for a while.
    pub fn note_reader(&self) {
        self.0.demand.note_reader();
    }

    /// The events after `after` of a range of buckets, which need not be one of the placement's shards.
    pub fn follow(&self, range: ShardId, after: Commit) -> Feed {
        self.0.expect(after);
        Feed::new(self.0.clone(), range, after)
    }

    /// Says that this node's replica has synced every commit up to `commit`, so the log need not keep them.
    pub fn report_durable(&self, shard: ShardId, commit: Commit) {
        self.0.durable.lock().insert(shard, commit);
    }

    /// Asks that the events after `after` be kept for as long as the task is, if the log has room for them.
    pub fn pin(&self, shard: ShardId, after: Commit) -> Task<()> {
        let shared = self.0.clone();
        self.0.env.tasks.spawn(async move {
            loop {
                if let Some((leader, _)) = shared.leader() {
                    shared.env.net.send(leader, Pin { shard, after });
                }
                tokio::time::sleep(POLL_INTERVAL / 2).await;
            }
        })
    }

    /// From now on, whenever this node leads, it passes the lead to a follower that is up to date.
    pub fn resign(&self) {
        self.0.is_resigning.store(true, Ordering::Relaxed);
    }

    /// The last that this node has heard of.
    pub fn leader(&self) -> Option<NodeId> {
        self.0.leader().map(|(leader, _)| leader)
    }

    /// Why this node's voter cannot write to its disk, if it has one that cannot.
    pub fn disk_problem(&self) -> Option<String> {
        self.0.voter.lock().as_ref()?.view.borrow().disk_problem.clone()
    }

    /// From now on the log takes this node for stopped, although its process still has something to tell others.
    pub fn stand_down(&self) {
        self.0.has_stood_down.store(true, std::sync::atomic::Ordering::SeqCst);
    }

    /// What this node's log says of writes. `None` unless it runs a voter.
    pub fn logged_writes(&self) -> Option<crate::LoggedWrites> {
        self.0.voter.lock().as_ref().map(crate::LoggedWrites::of_running)
    }

    pub fn status(&self) -> LogStatus {
        let (leader, voter) = (self.0.leader(), self.0.voter().ok());
        let is_in_touch = self.0.contact.lock().is_in_touch();
        let view = voter.as_ref().map(|voter| voter.view.borrow().clone()).unwrap_or_default();
        LogStatus {
            leader: leader.map(|(leader, _)| leader),
            term: leader.map_or(0, |(_, term)| term),
            is_leader: view.news.leader == Some(self.0.env.node) && !view.is_taking_office,
            is_abstaining: !view.is_voting && self.0.layouts.voters().contains(&self.0.env.node),
            is_in_touch,
            outage: self.0.outage(),
            missing_commits: view.missing_commits,
            waits_for_disks: view.waits_for_disks,
            disk_bytes: voter.map_or(0, |voter| voter.store.disk_bytes()),
            problem: view.problem.or_else(|| {
                let failure = self.0.voter_failure.lock().clone()?;
                let is_voter = self.0.layouts.voters().contains(&self.0.env.node);
                is_voter.then(|| format!("the commit log cannot be opened: {failure}"))
            }),
        }
    }
}

impl Shared {
    pub fn check_takes_part(&self) -> Result<()> {
        match self.has_stood_down.load(std::sync::atomic::Ordering::SeqCst) {
            true => Err(self.unreachable("it is stopping")),
            false => Ok(()),
        }
    }

    pub fn voter(&self) -> Result<Handle> {
        self.check_takes_part()?;
        self.voter.lock().clone().ok_or_else(|| self.unreachable("it runs no voter"))
    }

    pub fn unreachable(&self, reason: &str) -> Error {
        Error::Unreachable { node: self.env.node, cause: Cause::Failed(reason.into()) }
    }

    pub fn expect(&self, commit: Commit) {
        self.known_commit.send_if_modified(|known| std::mem::replace(known, commit.max(*known)) < commit);
    }

    pub fn leader(&self) -> Option<(NodeId, u64)> {
        *self.leader.borrow()
    }

    pub fn hear(&self, news: News) {
        self.expect(news.commit);
        self.guesses.lock().hear(news);
        self.take_leader_if(news, |heard| heard.is_none_or(|(_, term)| term < news.term));
    }

    fn take_leader_if(&self, news: News, is_outdated: impl FnOnce(Option<(NodeId, u64)>) -> bool) {
        let Some(leader) = news.leader.map(|leader| (leader, news.term)) else { return };
        self.leader.send_if_modified(|heard| is_outdated(*heard) && heard.replace(leader) != Some(leader));
    }

    /// Completes once a leader of a later term is known.
    pub async fn leader_after(&self, term: u64) {
        let _ =
            self.leader.subscribe().wait_for(|heard| heard.is_some_and(|(_, newest)| newest > term)).await;
    }

    /// Takes a leader that a majority has confirmed in place of `known`, which was heard of before they were asked.
    ///
    /// That one can have had a higher term: a lone voter leads before its term is synced, and may then lose it.
    pub fn correct_leader(&self, known: Option<(NodeId, u64)>, confirmed: News) {
        self.take_leader_if(confirmed, |heard| heard == known);
    }

    pub fn hear_from(&self, node: NodeId, news: News) {
        self.hear(news);
        self.layouts.hear_of(news.layout_version, node);
    }

    fn note_commit_of_append(&self, outcome: &Outcome, news: News) {
        let commit = match *outcome {
            Outcome::Committed { commit, .. } => commit,
            Outcome::Key(KeyState::Unused { .. }) => return,
            _ => news.commit,
        };
        let mut newest = self.commit_of_appends.lock();
        *newest = (commit, news.term).max(*newest);
    }

    /// Notes that a feed's source is keeping up with a leader.
    pub fn note_fed(&self) {
        self.end_outage();
        self.contact.lock().note_fed();
    }

    /// Before trying a log that is in trouble again. The more nodes do that, the less often each may.
    pub fn retry_pause(&self) -> Duration {
        let placement = &self.layouts.current().placement;
        // After an election every millisecond counts. But voters that are starting need their cores, and each try may cost
        // them a handshake.
        let is_long_outage = placement.is_large() && !self.contact.lock().is_in_touch();
        let per_member = Duration::from_micros(if is_long_outage { 2_000 } else { 200 });
        let pause = Duration::from_millis(20) + per_member * placement.members().len() as u32;
        self.env.random.duration(pause / 2, pause)
    }
}

/// Shows that the process runs, so that a gap between two ticks means that it was frozen.
async fn watch_for_freezes(shared: Arc<Shared>) {
    loop {
        shared.contact.lock().note_running();
        shared.renew_backing();
        tokio::time::sleep(contact::TICK_INTERVAL).await;
    }
}

/// Feeds bring news by themselves. This is for a node without one, or whose feeds have fallen silent.
///
/// It also asks when the layout has this node at a new address. The voters then say whether it has been replaced.
async fn keep_in_touch(shared: Arc<Shared>) {
    let (mut confirmed_address, mut looked_at) = (None, Instant::now());
    loop {
        let address =
            shared.layouts.current().placement.member(shared.env.node).map(|me| me.peer_address.clone());
        let fed_at = shared.contact.lock().fed_at();
        let due = fed_at.map(|at| at + feed::HOLD + POLL_INTERVAL).filter(|&due| due > Instant::now());
        if due.is_none() || address != confirmed_address {
            match shared.read_commit().await {
                Ok(_) => confirmed_address = address,
                Err(_) if looked_at.elapsed() < shared.env.net.rest_between_samples(1) => {}
                Err(_) => {
                    shared.layouts.look_around().await;
                    looked_at = Instant::now();
                }
            }
        }
        // Never longer than one interval, so that a node which wakes from a freeze asks at once.
        let next = Instant::now() + POLL_INTERVAL;
        tokio::time::sleep_until(due.map_or(next, |due| due.min(next))).await;
    }
}

/// Tells each leader how far this node's replicas have synced, whenever that has changed.
async fn report_durable(shared: Arc<Shared>) {
    let mut reported = None;
    loop {
        tokio::time::sleep(shared.env.random.duration(POLL_INTERVAL, 2 * POLL_INTERVAL)).await;
        let shards: Vec<(ShardId, Commit)> = {
            let (mut durable, layout) = (shared.durable.lock(), shared.layouts.current());
            // A replica that has left, and may come back with less, must not speak for its successor.
            let placement = &layout.placement;
            let is_here = |id: ShardId| {
                let shard = &placement.shards()[placement.index_of(id.start)];
                shard.id.covers(id) && shard.replicas.iter().any(|replica| replica.node == shared.env.node)
            };
            let here =
                durable.iter().filter(|&(&id, _)| is_here(id)).map(|(&id, &commit)| (id, commit)).collect();
            durable.retain(|&id, commit| is_here(id) || *commit > layout.version);
            here
        };
        let Some((leader, term)) = shared.leader() else { continue };
        let report = Some((term, shards.clone()));
        if reported != report && shared.env.net.call(leader, ReportDurable(shards)).await.is_ok() {
            reported = report;
        }
    }
}
