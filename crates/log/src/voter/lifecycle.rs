//! Running a voter for as long as the layout gives this node a vote, and passing it its messages.
//!
//! A voter that meets damage is not mended in place. It stops and starts again, which sets the damaged files
//! aside; it then catches up as from any old disk. After an I/O error it [tries again](super::unopened), and bytes of an unknown format
//! stop the node. If its whole log has gone, it starts again as a stand-in, as it would in a new process.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use bytes::Bytes;
use futures::future::Either;
use hexad_model::{Error, Layout, NodeId, Result};
use hexad_runtime::Disk;
use protobuf::Message as _;
use raft::prelude::{Message, MessageType};
use tokio::sync::{mpsc, oneshot};
use tokio::time::{sleep, timeout};

use super::keys::Keys;
use super::leader::Request;
use super::messages::{
    Append, AppendReply, Canvass, DiskProblem, Folder, HoldRoom, Pin, Probe, ProbeReply, QueryProbe,
    RaftData, RaftSignal, ReportDurable, RoomHeld, Seen, Survey, SurveyReply, Surveying, TimePassed,
    Unchanged,
};
use super::unopened::Unopened;
use super::{
    Handle, INPUTS_MAX, Input, Sender, Stop, View, Voter, lateness, lost_members, mending, scrub, survey,
};
use crate::client::Shared;
use crate::client::standing::Report;
use crate::state::{FOUNDING_COMMIT, FOUNDING_TERM, State, voters};
use crate::storage::{self, DISCARDED_FOLDER, FOLDER, OnDamage, Opened, Position, RaftSnapshot};

const RESTART_PAUSE: Duration = Duration::from_millis(500);
/// Longer than an election takes to begin.
const PROBE_HOLD: Duration = Duration::from_secs(1);
/// How long a record waits for a voter that has been elected to take office.
const APPEND_HOLD: Duration = Duration::from_millis(400);
const ROOM_CHECK_INTERVAL: Duration = Duration::from_millis(500);
/// After this many starts in a row have failed with an I/O error, which takes half a minute, the voter is rebuilt
/// from the others if they can do that.
const FAILED_STARTS_MAX: usize = 60;
/// After this many, it lets the others start without it, if one of them has all its entries.
const FAILED_STARTS_AWAITED: usize = 4;

/// Fails if this node is the only voter, and its log cannot be read.
pub(crate) async fn start(shared: &Arc<Shared>) -> Result<()> {
    serve(shared);
    mending::serve(shared);
    lateness::serve(shared);
    lost_members::serve(shared);
    let is_alone = shared.layouts.voters() == [shared.env.node];
    let open_alone = |disk: &Disk| storage::open(disk, OnDamage::Refuse);
    let opened = if is_alone { Some(shared.env.retry_io(open_alone).await?) } else { None };
    shared.env.tasks.spawn_essential(supervise(shared.clone(), opened)).detach();
    Ok(())
}

/// Makes the voter a stand-in if its log is gone. The node must save that first: opening the folder writes a new note,
/// and nothing would then tell a restart or a recovery that another log was there, with commits that this one lacks.
async fn note_if_log_is_gone(shared: &Shared) -> Result<()> {
    let disk = shared.env.disk.clone();
    if !shared.env.tasks.blocking(move || storage::is_log_gone(&disk)).await? {
        return Ok(());
    }
    tracing::error!(
        "the commit log has gone from {FOLDER}, so this voter counts as one with an empty folder"
    );
    shared.logs_lost.fetch_add(1, Ordering::SeqCst);
    // The operator spoke of the folder as it was at the start, and not of a log that has gone since. If the voter has
    // only failed to begin one, what is missing is still the log that was declared lost.
    if shared.has_had_log.load(Ordering::Relaxed) {
        shared.is_loss_declared.store(false, Ordering::Relaxed);
    }
    if shared.config.has_replicas {
        shared.is_loss_unsaved.send_replace(true);
        let _ = shared.is_loss_unsaved.subscribe().wait_for(|&is_unsaved| !is_unsaved).await;
    }
    shared.is_folder_new.store(true, Ordering::Relaxed);
    shared.has_met_quorum.store(false, Ordering::Relaxed);
    Ok(())
}

/// Opens the log. `failed_starts` counts the I/O errors in a row. `is_restart` says that the voter has had a log
/// since the process began or the node got its vote. One that has only failed to begin its first has none that could have gone.
async fn open(shared: &Shared, failed_starts: &mut usize, is_restart: &mut bool) -> Result<Opened> {
    let on_damage = if shared.layouts.voters().len() == 1 {
        OnDamage::Refuse
    } else if *failed_starts >= FAILED_STARTS_MAX && is_safe_with_others(shared).await {
        OnDamage::SetAsideUnreadable
    } else {
        OnDamage::SetAside
    };
    let disk = shared.env.disk.clone();
    let noted = if *is_restart { note_if_log_is_gone(shared).await } else { Ok(()) };
    let opened = match noted {
        Ok(()) => {
            let is_declared = shared.is_loss_declared.load(Ordering::Relaxed);
            let look_and_open = move || (storage::has_log(&disk), storage::open(&disk, on_damage));
            let (had_log, opened) = shared.env.tasks.blocking(look_and_open).await;
            shared.has_had_log.fetch_or(is_declared && had_log == Ok(true), Ordering::Relaxed);
            *is_restart |= had_log != Ok(false) || opened.is_ok();
            opened
        }
        Err(error) => Err(error),
    };
    *failed_starts = if matches!(opened, Err(Error::Disk(_))) { *failed_starts + 1 } else { 0 };
    *shared.voter_failure.lock() = opened.as_ref().err().cloned();
    let mut unopened = None;
    if *failed_starts >= FAILED_STARTS_AWAITED && !shared.is_folder_new.load(Ordering::Relaxed) {
        unopened = Unopened::examine(shared).await.filter(|it| it.is_covered);
    }
    if std::mem::replace(&mut *shared.unopened.lock(), unopened).is_none() && unopened.is_some() {
        shared.incarnations.renew();
    }
    opened
}

/// Whether the other voters have every entry that this one has helped to commit. They do if they have a leader without it.
async fn is_safe_with_others(shared: &Shared) -> bool {
    Unopened::examine(shared).await.is_some_and(Unopened::is_replaceable)
        || shared.read_commit().await.is_ok()
}

async fn supervise(shared: Arc<Shared>, mut opened: Option<Opened>) {
    let (mut failed_starts, mut is_restart) = (0, opened.is_some());
    loop {
        let has_vote = |layout: &Arc<Layout>| voters(layout).contains(&shared.env.node);
        if !has_vote(&shared.layouts.current()) {
            *shared.unopened.lock() = None;
            let (mut layouts, cleaner) = (shared.layouts.watch(), shared.clone());
            let discarded = shared.env.tasks.spawn(async move { discard_log(&cleaner).await });
            let _ = layouts.wait_for(has_vote).await.map(drop);
            discarded.await;
            is_restart = false;
        }
        let (disk, config) = (shared.env.disk.clone(), shared.config.clone());
        let result = match run(&shared, opened.take(), &mut failed_starts, &mut is_restart).await {
            Stop::Found => {
                tracing::info!("founding the commit log");
                let position = Position { term: FOUNDING_TERM, index: FOUNDING_COMMIT };
                let state = State { layout: config.founding_layout(), ..State::founding(&config.founding) };
                let snapshot = RaftSnapshot { position, state };
                shared.env.tasks.blocking(move || snapshot.write(&disk)).await
            }
            Stop::Dismissed => {
                tracing::info!("no longer a voter");
                Ok(())
            }
            // That opens the folder too, and a voter without a leader has written nothing that would show the loss.
            Stop::Mend(entries) => match note_if_log_is_gone(&shared).await {
                Ok(()) => mending::mend(&shared, entries).await,
                Err(error) => Err(error),
            },
            Stop::Failed(error) => Err(error),
        };
        match result {
            Ok(()) => {}
            Err(error @ Error::UnknownFormat(_)) => return shared.env.halt(error),
            Err(error) => {
                tracing::error!("the voter has stopped, and will start again: {error}");
                sleep(RESTART_PAUSE).await;
            }
        }
    }
}

/// Removes the log of a node that has lost its vote, once the other voters have committed something without
/// it, and its zone's stores have synced all that it holds. Until then `hexad recover` might need it. It gives up if
/// the node gets its vote back.
async fn discard_log(shared: &Shared) {
    let has_vote = || shared.layouts.voters().contains(&shared.env.node);
    // The first layout that a quorum has confirmed since. The one on the disk may be from before the node had a vote.
    let mut dismissed_by = None;
    let is_unneeded = |dismissed_by| {
        // A node is removed only once nothing depends on its folder.
        let is_member = shared.layouts.current().placement.member(shared.env.node).is_some();
        !shared.config.has_replicas || !is_member || shared.reporter.has_base(dismissed_by)
    };
    let disk = &shared.env.disk;
    let has_files = || disk.exists(FOLDER) != Ok(false) || disk.list(DISCARDED_FOLDER) != Ok(Vec::new());
    while has_files() && !has_vote() {
        if let Some(Ok(point)) = while_without_vote(shared, shared.read_commit()).await
            && point.newest > point.layout_version
            && shared.layouts.at_least(point.layout_version).await.is_ok()
            // First, or a restart would take this node for a voter with an empty disk.
            && shared.layouts.save().await.is_ok()
            && !has_vote()
            && is_unneeded(*dismissed_by.get_or_insert(point.layout_version))
        {
            let disk = shared.env.disk.clone();
            let history = shared.env.net.forks().with_history(Clone::clone);
            let discard = move || {
                storage::overruled::keep_uncommitted(&disk, &history).and_then(|()| storage::discard(&disk))
            };
            let _ = shared.env.tasks.blocking(discard).await;
        }
        while_without_vote(shared, sleep(RESTART_PAUSE)).await;
    }
}

/// Gives `wait` up once this node has a vote. The voter must then start at once, since a quorum may need it.
async fn while_without_vote<T>(shared: &Shared, wait: impl Future<Output = T>) -> Option<T> {
    let mut layouts = shared.layouts.watch();
    tokio::select! {
        biased;
        _ = layouts.wait_for(|layout| voters(layout).contains(&shared.env.node)) => None,
        result = wait => Some(result),
    }
}

async fn run(
    shared: &Arc<Shared>,
    opened: Option<Opened>,
    failed_starts: &mut usize,
    is_restart: &mut bool,
) -> Stop {
    let opened = match opened {
        Some(opened) => Ok(opened),
        None => open(shared, failed_starts, is_restart).await,
    };
    shared.has_had_log.fetch_or(opened.is_ok(), Ordering::Relaxed);
    let set_aside = opened.as_ref().map(|opened| opened.set_aside.clone()).unwrap_or_default();
    let (sender, mut inputs) = mpsc::channel(INPUTS_MAX);
    let mut voter = match opened.and_then(|opened| Voter::new(shared.clone(), opened, sender)) {
        Ok(voter) => voter,
        Err(error) => return Stop::Failed(error),
    };
    shared.incarnations.renew();
    *shared.voter.lock() = Some(voter.handle());
    let helpers = [
        shared.env.tasks.spawn_essential(survey::run(shared.clone(), voter.handle())),
        shared.env.tasks.spawn_essential(watch_room(shared.clone(), voter.handle())),
        shared.env.tasks.spawn_essential(lateness::measure(shared.clone())),
        shared.env.tasks.spawn_essential(lateness::seek_successors(shared.clone(), voter.handle())),
        shared.env.tasks.spawn_essential(mending::watch(shared.clone(), voter.handle())),
        shared.env.tasks.spawn_essential(scrub::run(shared.clone(), voter.handle())),
        shared.env.tasks.spawn_essential(scrub::note_commit_index(shared.clone(), voter.handle())),
        shared.env.tasks.spawn_essential(scrub::remove_set_aside(shared.clone(), voter.handle(), set_aside)),
    ];
    let stop = voter.run(&mut inputs).await;

    *shared.voter.lock() = None;
    let Voter { syncs, trimming, leader, awaiting_room, view, .. } = voter;
    drop((helpers, inputs, leader, awaiting_room, view));
    syncs.stop().await;
    if let Some(trimming) = trimming {
        trimming.await;
    }
    stop
}

/// A task of its own, since on a slow disk no vote and no entry should wait for this.
async fn watch_room(shared: Arc<Shared>, voter: Handle) {
    loop {
        let disk = shared.env.disk.clone();
        let free_bytes = shared.env.tasks.urgent(move || disk.free_bytes()).await;
        if let Some(bytes) = shared.env.tasks.setbacks().note("measuring the log's room", free_bytes) {
            let _ = voter.inputs.send(Input::FreeBytes(bytes)).await;
        }
        sleep(ROOM_CHECK_INTERVAL).await;
    }
}

fn serve(shared: &Arc<Shared>) {
    let (net, keys) = (&shared.env.net, Keys::serve(shared));
    let node = shared.clone();
    net.handle(move |from, signal: RaftSignal| std::future::ready(take_signal(&node, from, signal)));
    let node = shared.clone();
    net.handle(move |from, DiskProblem| std::future::ready(pass(&node, Input::DiskProblem(from))));
    let node = shared.clone();
    net.handle(move |_, HoldRoom(bytes)| std::future::ready(pass(&node, Input::HoldRoom(bytes))));
    let node = shared.clone();
    net.handle(move |from, RoomHeld(room)| std::future::ready(pass(&node, Input::RoomHeld(from, room))));
    let node = shared.clone();
    net.handle(move |from, TimePassed| std::future::ready(pass(&node, Input::TimePassed(from))));
    let (node, receiver) = (shared.clone(), keys.clone());
    net.handle(move |from, RaftData(bytes)| match parse(&bytes) {
        Ok(snapshot) if snapshot.get_msg_type() == MessageType::MsgSnapshot => {
            let receiver = receiver.clone();
            Either::Left(async move { receiver.receive_snapshot(from, snapshot).await })
        }
        // At once, so that entries stay in order.
        entries => Either::Right(std::future::ready(entries.and_then(|it| pass_to_raft(&node, it, None)))),
    });
    let node = shared.clone();
    net.handle(move |from, pin: Pin| std::future::ready(pass(&node, Input::Pin(from, pin))));
    let node = shared.clone();
    net.handle(move |from, report: ReportDurable| {
        let is_leader = node.voter().is_ok_and(|voter| voter.view.borrow().leads.is_some());
        std::future::ready(match is_leader {
            true => pass(&node, Input::Durable(from, report.0)),
            false => Err(node.unreachable("it does not lead the commit log")),
        })
    });
    let node = shared.clone();
    net.handle(move |from, report: Report| {
        let (reply, standing) = oneshot::channel();
        let passed = pass(&node, Input::Report(from, report, reply));
        async move {
            passed?;
            Ok(standing.await.unwrap_or(None))
        }
    });
    let node = shared.clone();
    let unchanged = move |question: super::messages::EachUnchanged| {
        // It is not relayed, so more probes must be.
        node.sharing.count_probe();
        let (reply, stretch) = oneshot::channel();
        let passed = pass(&node, Input::Unchanged(question, reply));
        async move {
            passed?;
            Ok(stretch.await.unwrap_or(None))
        }
    };
    let each_unchanged = unchanged.clone();
    net.handle(move |_, question| each_unchanged(question));
    net.handle(move |_, Unchanged(predicate)| {
        let stretches = unchanged(super::messages::EachUnchanged(vec![(predicate, None)]));
        async move { Ok(stretches.await?.and_then(|mut it| it.pop())) }
    });
    let node = shared.clone();
    net.handle(move |_, _: Canvass| {
        let (commit, history) =
            (*node.known_commit.borrow(), node.env.net.forks().with_history(|own| own.recent(1)));
        let commit = commit.max(node.config.shown_commit);
        let folder = match (node.is_folder_empty.load(Ordering::Relaxed), node.config.replaces_lost_disk) {
            (true, false) => Folder::Empty,
            (true, true) => Folder::Blank,
            (false, _) => Folder::Own,
        };
        let seen = Seen::from_folder(folder, commit, history, node.layouts.current().version);
        std::future::ready(node.check_takes_part().map(|()| seen))
    });
    let node = shared.clone();
    net.handle(move |from, probe: Probe| answer_probe(node.clone(), from, probe));
    let node = shared.clone();
    net.handle(move |from, QueryProbe(probe)| answer_probe(node.clone(), from, probe));
    let node = shared.clone();
    net.handle(move |from, survey: Survey| answer_survey(node.clone(), from, survey));
    let (node, pending_bytes) = (shared.clone(), Arc::new(AtomicUsize::new(0)));
    net.handle(move |_, append: Append| {
        let admitted = Pending::admit(&pending_bytes, append.record.size_bytes(), node.limits.pending_bytes);
        let (node, keys) = (node.clone(), keys.clone());
        async move {
            let _pending = admitted?;
            answer_append(&node, &keys, append).await
        }
    });
}

async fn answer_append(shared: &Shared, keys: &Keys, append: Append) -> Result<AppendReply> {
    let Ok(mut voter) = shared.voter() else { return Ok(AppendReply::NotTaken) };
    let _ = timeout(APPEND_HOLD, voter.view.wait_for(|view| !view.is_taking_office)).await;
    // Even a key that is found goes to the leader's task: no snapshot may yet hold what a follower has applied.
    let filed = match append.record.key() {
        Some(key) => Some(keys.look_up(&voter, key.name).await?),
        None => None,
    };
    let (reply, answer) = oneshot::channel();
    match voter.inputs.try_send(Input::Append(Request { append, filed, reply })) {
        Ok(()) => answer.await.unwrap_or(Ok(AppendReply::Unknown)),
        Err(_) => Ok(AppendReply::NotTaken),
    }
}

fn pass(shared: &Shared, input: Input) -> Result<()> {
    shared.voter()?.inputs.try_send(input).map_err(|_| shared.unreachable("its voter is too busy"))
}

fn parse(bytes: &Bytes) -> Result<Message> {
    Message::parse_from_carllerche_bytes(bytes)
        .map_err(|error| Error::Corrupt(format!("a Raft message: {error}")))
}

fn pass_to_raft(shared: &Shared, message: Message, sender: Option<Sender>) -> Result<()> {
    pass(shared, Input::Raft { message: Box::new(message), sender })
}

fn take_signal(shared: &Shared, from: NodeId, signal: RaftSignal) -> Result<()> {
    shared.incarnations.merge(&signal.incarnations)?;
    if !shared.voter().is_ok_and(|voter| voter.view.borrow().has_surveyed) {
        shared.layouts.hear_of(signal.layout_version, from);
    }
    let Some(&incarnation) = signal.incarnations.get(&from) else {
        return Err(Error::Corrupt("a Raft message does not name its sender's incarnation".into()));
    };
    let RaftSignal { disk, room, trimmed_through, noted_commit, .. } = signal;
    let sender = Sender { incarnation, disk, room, trimmed_through, noted_commit };
    pass_to_raft(shared, parse(&signal.message)?, Some(sender))
}

async fn answer_survey(shared: Arc<Shared>, from: NodeId, survey: Survey) -> Result<SurveyReply> {
    shared.layouts.hear_of(survey.layout_version, from);
    shared.incarnations.merge(&survey.incarnations)?;
    shared.check_takes_part()?;
    if let Some(unopened) = *shared.unopened.lock() {
        return Ok(unopened.answer_survey(&shared));
    }
    // A recovery takes the file of incarnations for a sign that this node has had a log, so that must come first.
    shared.voter()?;
    // Its own is saved once its survey is conclusive, so that a folder of another history stays as it is.
    if from != shared.env.node {
        shared.incarnations.save(from).await;
    }
    let (reply, answer) = oneshot::channel();
    pass(&shared, Input::Survey(reply))?;
    answer.await.map_err(|_| shared.unreachable("its voter has stopped"))
}

async fn answer_probe(
    shared: Arc<Shared>,
    from: NodeId,
    probe: Probe,
) -> Result<Result<ProbeReply, Surveying>> {
    if probe.awaits_lead {
        // The caller hears of the election too, so that its records are here when the leader takes office.
        let mut view = shared.voter()?.view;
        let was_elected = view.borrow().is_taking_office;
        let has_news = |view: &View| view.leads.is_some() || (view.is_taking_office && !was_elected);
        let _ = timeout(PROBE_HOLD, view.wait_for(has_news)).await;
    }
    let View { news, leads, readable, is_fresh, has_surveyed, is_voting, problem, disk_problem, .. } =
        shared.voter()?.view.borrow().clone();
    if !has_surveyed {
        return Ok(Err(Surveying { problem }));
    }
    // After the view, so that they include every incarnation which had been told of a term as old as the view's.
    let incarnations = shared.incarnations.vector();
    let caller = shared.incarnations.note_caller(from, probe.caller);
    let history = shared.env.net.forks().with_history(|own| own.since(probe.history_through));
    Ok(Ok(ProbeReply {
        news,
        history,
        leads,
        readable,
        is_fresh,
        is_voting,
        is_busy: shared.sharing.count_probe(),
        disk_problem,
        incarnations,
        caller,
    }))
}

/// Counts a record from when it arrives until it is answered.
struct Pending {
    total: Arc<AtomicUsize>,
    bytes: usize,
}

impl Pending {
    /// Any record gets in while there is some room, or a large one would never find enough.
    fn admit(total: &Arc<AtomicUsize>, bytes: usize, bytes_max: usize) -> Result<Self> {
        let before = total.fetch_add(bytes, Ordering::Relaxed);
        let pending = Self { total: total.clone(), bytes };
        if before >= bytes_max {
            return Err(Error::Overloaded("too many writes are waiting for the commit log".into()));
        }
        Ok(pending)
    }
}

impl Drop for Pending {
    fn drop(&mut self) {
        self.total.fetch_sub(self.bytes, Ordering::Relaxed);
    }
}
