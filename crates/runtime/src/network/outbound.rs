//! A connection that this node dialled: it carries our requests out, and their replies back.
//!
//! A firewall that drops packets breaks no connection, and once it lifts, TCP may wait minutes before it
//! tries again. So while we wait for anything we ping, and after three silent seconds we fail the calls and
//! forget the connection; the next message dials afresh. An idle connection sends nothing, and closes itself
//! in the end.

use std::io;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use hexad_model::{Cause, Error, NodeId, Result};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::io::AsyncRead;
use tokio::sync::{Notify, SetOnce, oneshot};
use tokio::time::{Instant, sleep_until};

use super::dormant::Dormant;
use super::frame::{Frame, FrameReader, Kind, MESSAGE_BYTES_MAX, malformed, seal, signal, unsealed};
use super::opening::{Opened, Opener};
use super::outbox::Outbox;
use super::shortcut::{Calling, Departure};
use super::ticker::{Ticker, Watched};
use super::{Admission, Door, Message, RpcError, Shared, TrafficClass};

pub(super) const TICK: Duration = Duration::from_millis(500);
/// Silence is counted in ticks, not read off a clock, so that a node that was frozen does not blame its peers.
const SILENT_TICKS_MAX: u32 = 6;
pub(super) const SILENCE_MAX: Duration = TICK.saturating_mul(SILENT_TICKS_MAX);
/// A one-way message this long after the last is not followed by a ping, which would triple its cost. In a
/// large cluster most are like that. The kernel is told to give up on them instead.
const LONE_AFTER: Duration = Duration::from_secs(2);
pub(super) const IDLE_TIMEOUT: Duration = Duration::from_secs(120);
/// One-way messages are dropped when this much is queued.
const QUEUED_BYTES_MAX: usize = 8 << 20;

pub(super) struct Outbound {
    pub peer: NodeId,
    pub traffic_class: TrafficClass,
    pub outbox: Outbox,
    pub began: Instant,
    /// When a dial was first answered.
    pub dialled_at: OnceLock<Instant>,
    /// Unset while the peer is being dialled and greeted.
    pub opened: SetOnce<Result<()>>,
    opening_ended_at: OnceLock<Instant>,
    calls: Mutex<Calls>,
    ticker: Arc<Ticker>,
    /// A tick has found that the peer does not answer.
    silent: Notify,
    ponged: Notify,
    /// Something arrived since the last tick.
    heard: AtomicBool,
    admission: Arc<Admission>,
    resender: Arc<Resender>,
}

/// How a call is treated. See [`Message`].
#[derive(Clone, Copy)]
pub(super) struct Conduct {
    pub is_cancellable: bool,
    pub may_overtake: bool,
}

impl Conduct {
    pub fn of<M: Message>() -> Self {
        Self { is_cancellable: M::CANCELLABLE, may_overtake: M::MAY_OVERTAKE }
    }
}

/// Puts the requests on the stream whose datagrams go unanswered.
struct Resender {
    connection: Weak<Outbound>,
    ticker: Arc<Ticker>,
}

impl Watched for Resender {
    fn tick(&self) -> bool {
        let Some(connection) = self.connection.upgrade() else { return false };
        let (requests, is_wanted) = {
            let calls = &mut *connection.calls.lock();
            let requests = calls.shortcut.overdue();
            calls.has_resender = calls.shortcut.unsecured() > 0;
            (requests, calls.has_resender)
        };
        requests.into_iter().for_each(|request| connection.outbox.push(request));
        is_wanted
    }
}

#[derive(Default)]
struct Calls {
    waiting: FxHashMap<u64, oneshot::Sender<Result<Frame, RpcError>>>,
    last_number: u64,
    /// A caller has given up, and nothing has been heard since.
    is_doubted: bool,
    ending: Option<Ending>,
    /// Set while it is connected and does not tick.
    resting_since: Option<Instant>,
    /// A request was queued while it did not rest.
    is_used: bool,
    silent_ticks: u32,
    /// When the last silence began.
    unanswered_at: Option<Instant>,
    shortcut: Calling,
    /// Set from the opening until the offer has been answered.
    door: Option<Box<dyn Door>>,
    has_resender: bool,
}

impl Calls {
    fn answered(&mut self, call: u64) -> Option<oneshot::Sender<Result<Frame, RpcError>>> {
        self.shortcut.end(call, true);
        self.waiting.remove(&call)
    }

    fn is_settled(&self) -> bool {
        self.waiting.is_empty() && !self.is_doubted
    }

    /// Begins a rest, unless there is something to watch.
    fn try_to_rest(&mut self) -> bool {
        let rests = self.silent_ticks == 0 && self.is_settled() && !std::mem::take(&mut self.is_used);
        self.resting_since = rests.then(Instant::now);
        rests
    }
}

enum Ending {
    Idle,
    Failed(RpcError),
}

impl Outbound {
    pub fn new(network: &Shared, peer: NodeId, traffic_class: TrafficClass) -> Arc<Self> {
        Arc::new_cyclic(|connection| Self {
            peer,
            traffic_class,
            outbox: Outbox::new(&network.leaving, &network.tasks, traffic_class),
            began: Instant::now(),
            dialled_at: OnceLock::new(),
            opened: SetOnce::new(),
            opening_ended_at: OnceLock::new(),
            calls: Mutex::default(),
            ticker: network.outbound_tickers.of(traffic_class.caller_pool()),
            silent: Notify::new(),
            ponged: Notify::new(),
            heard: AtomicBool::new(false),
            admission: network.admission.clone(),
            resender: Arc::new(Resender {
                connection: connection.clone(),
                ticker: network.shortcut_tickers.of(traffic_class.caller_pool()),
            }),
        })
    }

    pub fn start(self: &Arc<Self>, network: &Arc<Shared>) {
        let reason = "this node is stopping".to_owned();
        let mut running = Running { connection: self.clone(), network: network.clone(), reason };
        network
            .tasks
            .in_pool(self.traffic_class.caller_pool())
            .spawn(async move { running.run().await })
            .detach();
    }

    pub fn is_open(&self) -> bool {
        matches!(self.opened.get(), Some(Ok(())))
    }

    pub fn opening_ended_at(&self) -> Option<Instant> {
        self.opening_ended_at.get().copied()
    }

    /// Queues a request, or gives it back if the connection has just closed for being idle.
    pub fn call(
        self: &Arc<Self>,
        message_type: u32,
        request: Vec<u8>,
        Conduct { is_cancellable: cancellable, may_overtake }: Conduct,
    ) -> Result<Call<'_>, Vec<u8>> {
        let (sender, reply) = oneshot::channel();
        let mut calls = self.calls.lock();
        calls.last_number += 1;
        let may_overtake =
            may_overtake && calls.ending.is_none() && self.is_open() && calls.shortcut.is_quiet();
        let (count, may_take_slot) = (calls.last_number, may_overtake && self.outbox.may_send());
        let in_slot = may_take_slot.then(|| calls.shortcut.number_for(count, request.len())).flatten();
        let number = in_slot.unwrap_or(count);
        match &calls.ending {
            Some(Ending::Idle) => return Err(request),
            Some(Ending::Failed(error)) => drop(sender.send(Err(error.clone()))),
            None => drop(calls.waiting.insert(number, sender)),
        }
        self.note_use(&mut calls);
        if in_slot.is_some() {
            let departure = calls.shortcut.begin(number, seal(request, Kind::Call, message_type, number));
            if !std::mem::replace(&mut calls.has_resender, true) {
                self.resender.ticker.add(Arc::<Resender>::downgrade(&self.resender));
            }
            drop(calls);
            departure.send();
        } else {
            let (offer, probe) = if may_overtake { self.seek_shortcut(&mut calls) } else { (None, None) };
            drop(calls);
            self.outbox.push(seal(request, Kind::Call, message_type, number));
            offer.into_iter().for_each(|offer| self.outbox.push(offer));
            probe.into_iter().for_each(Departure::send);
        }
        Ok(Call { connection: self, number, cancellable, reply })
    }

    /// The offer or the probe, if one is due.
    fn seek_shortcut(&self, calls: &mut Calls) -> (Option<Vec<u8>>, Option<Departure>) {
        let is_due = calls.shortcut.is_offer_due(|| self.admission.format.get());
        let door = calls.door.as_ref().filter(|_| is_due);
        (door.map(|door| seal(unsealed(&door.offer()), Kind::Offer, 0, 0)), calls.shortcut.probe_if_due())
    }

    /// Queues a one-way message, unless too much is queued already.
    pub fn send(self: &Arc<Self>, frame: Vec<u8>) {
        if self.outbox.queued_bytes() <= QUEUED_BYTES_MAX {
            self.push(frame);
        }
    }

    /// Queues a one-way message whose sender has waited for room.
    pub fn push(self: &Arc<Self>, frame: Vec<u8>) {
        self.outbox.push(frame);
        self.note_use(&mut self.calls.lock());
    }

    /// Whether it is open, and has not rested for so long.
    pub fn was_used_within(&self, time: Duration) -> bool {
        self.is_open() && self.calls.lock().resting_since.is_none_or(|since| since.elapsed() < time)
    }

    /// Pings if it has been quiet for `rest`, which keeps both ends from closing the connection as idle.
    pub fn keep_alive(self: &Arc<Self>, rest: Duration) {
        if self.calls.lock().resting_since.is_some_and(|since| since.elapsed() >= rest) {
            self.push(signal(Kind::Ping, 0));
        }
    }

    /// Pings the peer, and completes only if it answers.
    pub async fn round_trip(self: &Arc<Self>) {
        let ponged = self.ponged.notified();
        self.push(signal(Kind::Ping, 0));
        ponged.await;
    }

    fn note_use(self: &Arc<Self>, calls: &mut Calls) {
        match calls.resting_since.take() {
            Some(_) => self.ticker.add(Arc::<Self>::downgrade(self)),
            None => calls.is_used = true,
        }
    }

    fn fail(&self, reason: String) {
        let error = Error::Unreachable { node: self.peer, cause: Cause::Failed(reason) };
        self.opening_ended_at.get_or_init(Instant::now);
        // No request is written to a socket before the connection has opened.
        let was_open = self.opened.set(Err(error.clone())).is_err();
        let error = if was_open { RpcError::Failed(error) } else { RpcError::NotSent(error) };
        let waiting = {
            let mut calls = self.calls.lock();
            calls.ending.get_or_insert(Ending::Failed(error.clone()));
            (calls.shortcut, calls.door) = Default::default();
            std::mem::take(&mut calls.waiting)
        };
        self.outbox.close();
        for caller in waiting.into_values() {
            let _ = caller.send(Err(error.clone()));
        }
    }

    async fn read_replies(
        &self,
        network: &Shared,
        reader: &mut FrameReader<impl AsyncRead + Unpin>,
    ) -> io::Result<()> {
        let mut datagrams = None;
        loop {
            if let Some(frame) = reader.datagram(datagrams.as_ref()).await? {
                self.take_datagram(network, frame);
                continue;
            }
            let frame = reader.next(MESSAGE_BYTES_MAX, || self.heard.store(true, Relaxed)).await?;
            self.heard.store(true, Relaxed);
            match frame.kind {
                Kind::Pong => {
                    self.calls.lock().is_doubted = false;
                    self.ponged.notify_waiters();
                }
                Kind::Reply => {
                    network.received.count(frame.size_bytes());
                    let mut calls = self.calls.lock();
                    calls.is_doubted = false;
                    let caller = calls.answered(frame.call);
                    drop(calls);
                    if let Some(caller) = caller {
                        let _ = caller.send(Ok(frame));
                    }
                }
                Kind::Offer => {
                    let door = self.calls.lock().door.take();
                    let Some(Ok(opened)) = door.map(|door| door.open(None)) else { continue };
                    self.calls.lock().shortcut.open(Arc::clone(datagrams.insert(opened)));
                    let probe = self.calls.lock().shortcut.probe_if_due();
                    probe.into_iter().for_each(Departure::send);
                }
                kind => return Err(malformed(format!("a {kind:?} frame where replies were due"))),
            }
        }
    }

    fn take_datagram(&self, network: &Shared, frame: Frame) {
        let mut calls = self.calls.lock();
        if frame.kind != Kind::Reply {
            return calls.shortcut.note_arrival(frame.kind == Kind::Pong);
        }
        let Some(caller) = calls.answered(frame.call) else { return };
        calls.shortcut.note_arrival(false);
        // It must not hide that the stream is stuck.
        if !calls.is_doubted && calls.waiting.len() == calls.shortcut.unsecured() {
            self.heard.store(true, Relaxed);
        }
        drop(calls);
        network.received.count(frame.size_bytes());
        network.datagrams_received.fetch_add(1, Relaxed);
        let _ = caller.send(Ok(frame));
    }

    /// Ends well when nobody needs the connection, and badly when the peer leaves somebody waiting in silence.
    async fn watch(self: &Arc<Self>) -> io::Result<()> {
        if !self.calls.lock().try_to_rest() {
            self.ticker.add(Arc::<Self>::downgrade(self));
        }
        loop {
            let resting_since = self.calls.lock().resting_since;
            let idle_at = resting_since.unwrap_or_else(Instant::now) + IDLE_TIMEOUT;
            tokio::select! {
                biased;
                () = self.silent.notified() => return Err(io::Error::other("it has fallen silent")),
                () = sleep_until(idle_at) => {}
            }
            let mut calls = self.calls.lock();
            if resting_since.is_some() && calls.resting_since == resting_since {
                calls.ending = Some(Ending::Idle);
                return Ok(());
            }
        }
    }
}

impl Watched for Outbound {
    fn tick(&self) -> bool {
        let mut calls = self.calls.lock();
        if calls.ending.is_some() {
            return false;
        }
        calls.silent_ticks = if self.heard.swap(false, Relaxed) { 0 } else { calls.silent_ticks + 1 };
        if self.traffic_class.is_for_queries() && calls.waiting.is_empty() && self.outbox.queued_bytes() == 0
        {
            if !calls.is_doubted {
                // A large cluster has many such connections, each used now and then. Pings would be most of
                // its messages.
                calls.silent_ticks = 0;
            } else if calls.silent_ticks > 1 {
                // After a cut, the next query would wait for the kernel's back-off, and yet get its pings
                // answered on another traffic class.
                calls.ending = Some(Ending::Idle);
            }
        }
        if calls.ending.is_some() || calls.silent_ticks >= SILENT_TICKS_MAX {
            self.silent.notify_one();
            return false;
        }
        if calls.silent_ticks == 1 {
            let is_lone =
                calls.unanswered_at.replace(Instant::now()).is_none_or(|at| at.elapsed() > LONE_AFTER);
            if is_lone && calls.is_settled() {
                calls.silent_ticks = 0;
            } else {
                self.outbox.push(signal(Kind::Ping, 0));
            }
        }
        !calls.try_to_rest()
    }
}

/// The connection's task. However that ends, dropping this tells the callers.
struct Running {
    connection: Arc<Outbound>,
    network: Arc<Shared>,
    reason: String,
}

impl Running {
    async fn open(&mut self) -> Option<Opened> {
        let opener = Opener::new(&self.network);
        loop {
            match self.connection.outbox.unless_stalled(opener.open(&self.connection)).await {
                Ok(opened) => return Some(opened),
                Err(error) if opener.has_unfinished() => {
                    // What has been queued is never sent, as its callers are told. Later ones get a new queue.
                    let &Outbound { peer, traffic_class, .. } = &*self.connection;
                    let next = Outbound::new(&self.network, peer, traffic_class);
                    self.network.outbound.write().insert((peer, traffic_class), next.clone());
                    std::mem::replace(&mut self.connection, next).fail(format!("cannot connect: {error}"));
                }
                Err(error) => {
                    self.reason = format!("cannot connect: {error}");
                    return None;
                }
            }
        }
    }

    async fn run(&mut self) {
        // Boxed, so that an open connection does not keep the memory.
        let Some(Opened { mut reader, writer, claim, is_proven, door }) = Box::pin(self.open()).await else {
            return;
        };
        let (connection, network) = (&self.connection, &*self.network);
        connection.calls.lock().door = door;
        connection.opening_ended_at.get_or_init(Instant::now);
        let _ = connection.opened.set(Ok(()));
        let mut upkeep = Dormant::new(async {
            tokio::select! {
                biased;
                outcome = network.forks.parted_from(claim) => outcome,
                outcome = network.admission.shut_out(is_proven) => outcome,
                outcome = connection.outbox.drain_into(writer) => outcome,
                outcome = connection.watch() => outcome,
            }
        });
        let outcome = tokio::select! {
            biased;
            outcome = upkeep.wait(|| connection.outbox.is_draining()) => outcome,
            outcome = connection.read_replies(network, &mut reader) => outcome,
        };
        if let Err(error) = outcome {
            tracing::debug!(peer = connection.peer, traffic_class = ?connection.traffic_class, %error, "lost a connection");
            self.reason = format!("the connection broke: {error}");
        }
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        let connection = &self.connection;
        self.network.outbound.write().remove(&(connection.peer, connection.traffic_class));
        connection.fail(std::mem::take(&mut self.reason));
    }
}

/// A request that awaits its reply. Dropping it forgets the request.
pub(super) struct Call<'a> {
    connection: &'a Outbound,
    number: u64,
    cancellable: bool,
    reply: oneshot::Receiver<Result<Frame, RpcError>>,
}

impl Call<'_> {
    pub async fn reply(mut self) -> Result<Frame, RpcError> {
        (&mut self.reply).await.expect("a waiting call is always answered")
    }
}

impl Drop for Call<'_> {
    fn drop(&mut self) {
        if self.reply.is_terminated() {
            return;
        }
        let mut calls = self.connection.calls.lock();
        let was_waiting = calls.waiting.remove(&self.number).is_some();
        calls.shortcut.end(self.number, false);
        calls.is_doubted |= was_waiting && self.connection.traffic_class.is_for_queries();
        drop(calls);
        if was_waiting && self.cancellable {
            self.connection.outbox.push(signal(Kind::Cancel, self.number));
        }
    }
}
