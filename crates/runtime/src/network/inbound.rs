//! A connection that a peer dialled: its requests are handled, and their replies go back.
//!
//! In a large cluster most requests come alone, and take a few microseconds. So the task that has read such a one also
//! runs and answers it. A request gets a task of its own if it has to wait, or if the connection is busy. If it blocks on
//! the disk instead, the connection moves to a new task.

use std::io;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;
use hexad_model::{Cause, Error, Format, NodeId, Result};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout};

use super::dormant::Dormant;
use super::forks::Claim;
use super::frame::{
    Frame, FrameReader, Kind, MESSAGE_BYTES_MAX, append_spent, encode, malformed, seal, signal,
};
use super::handlers::AnyHandler;
use super::handshake::Peer;
use super::opening::HANDSHAKE_TIME_MAX;
use super::outbound::IDLE_TIMEOUT;
use super::outbox::Outbox;
use super::shortcut::{Answering, Arrival};
use super::ticker::{Ticker, Watched};
use super::{Datagrams, Door, Reader, Shared, Stream, TrafficClass, Writer, format_12, handshake};
use crate::threads::{Duty, putting_down};
use crate::{Account, Task};

/// A peer that waits for a reply pings every second, so one that is silent for a whole tick is gone.
pub(super) const TICK: Duration = Duration::from_secs(4);
/// Requests beyond this many, on one connection, are refused as overload.
const RUNNING_HANDLERS_MAX: usize = 16_384;
/// A query's request may compute for a millisecond before it gives way. Those that follow each other more closely than
/// this get tasks of their own, so that they can use other cores.
const QUIET_GAP: Duration = Duration::from_millis(2);

struct Inbound {
    network: Arc<Shared>,
    peer: Peer,
    outbox: Outbox,
    ticker: Arc<Ticker>,
    cancellable: Mutex<Cancellable>,
    /// How often something has arrived.
    heard: AtomicU64,
    /// The peer has fallen silent while a handler ran for it.
    deserted: Notify,
    door: Option<Box<dyn Door>>,
    shortcut: OnceLock<(Arc<dyn Datagrams>, Mutex<Answering>)>,
}

/// The running handlers that end if their caller goes away.
#[derive(Default)]
struct Cancellable {
    /// A call has no task while it is being begun.
    by_call: FxHashMap<u64, Option<Task<()>>>,
    is_ticking: bool,
    heard_at_tick: u64,
}

/// What the connection's task has to itself. Dropping it closes the connection.
struct Serving {
    connection: Arc<Inbound>,
    traffic_class: TrafficClass,
    reader: FrameReader<Reader>,
    upkeep: Dormant<'static, io::Result<()>>,
    last_request_at: Option<Instant>,
}

/// A request that has been decoded.
struct Request {
    call: Option<u64>,
    handler: Arc<dyn AnyHandler>,
    handling: BoxFuture<'static, Result<Vec<u8>>>,
}

impl Request {
    fn cancellable_call(&self) -> Option<u64> {
        self.call.filter(|_| self.handler.is_cancellable())
    }
}

fn timed(node: NodeId, handling: BoxFuture<'static, Result<Vec<u8>>>) -> BoxFuture<'static, Result<Vec<u8>>> {
    let account = Account::new(node, Instant::now());
    account.scope(handling).map(move |reply| append_spent(reply?, &account.spent())).boxed()
}

pub(super) async fn serve(
    network: Arc<Shared>,
    traffic_class: TrafficClass,
    stream: impl Future<Output = io::Result<Stream>>,
) {
    let greeting = async {
        let Stream { reader, mut writer, is_proven, door } = stream.await?;
        let mut reader = FrameReader::new(reader, &network.arriving);
        let peer = handshake::answer(&network, is_proven, &mut reader, &mut writer).await?;
        io::Result::Ok((peer, reader, writer, door))
    };
    let ((peer, claim), reader, writer, door) = match timeout(HANDSHAKE_TIME_MAX, greeting).await {
        Ok(Ok(greeted)) => greeted,
        Ok(Err(error)) if error.kind() == io::ErrorKind::InvalidData => {
            return tracing::warn!(%error, "refused a connection");
        }
        _ => return,
    };
    let connection = Arc::new(Inbound {
        outbox: Outbox::new(&network.leaving, &network.tasks, traffic_class),
        ticker: network.inbound_tickers.of(traffic_class.pool()),
        network,
        peer,
        cancellable: Mutex::default(),
        deserted: Notify::new(),
        heard: AtomicU64::new(0),
        door,
        shortcut: OnceLock::new(),
    });
    let upkeep = Dormant::new(connection.clone().upkeep(claim, writer));
    Box::new(Serving { connection, traffic_class, reader, upkeep, last_request_at: None }).run().await;
}

impl Serving {
    async fn run(mut self: Box<Self>) {
        let connection = self.connection.clone();
        let error = loop {
            let next = tokio::select! {
                biased;
                ended = self.upkeep.wait(|| connection.outbox.is_draining()) => ended.map(|()| None),
                request = connection.next_request(&mut self.reader) => request.map(Some),
            };
            match next {
                Ok(Some(request)) if request.handler.is_brief() || self.is_lone_query(&request) => {
                    let Some(kept) = putting_down(self, || connection.begin_here(request)) else { return };
                    self = kept;
                }
                Ok(Some(request)) => connection.spawn(request),
                Ok(None) => return,
                Err(error) => break error,
            }
        };
        if error.kind() == io::ErrorKind::InvalidData {
            tracing::warn!(peer = connection.peer.id, %error, "dropped a connection");
        }
    }

    fn is_lone_query(&mut self, request: &Request) -> bool {
        if request.handler.traffic_class() != TrafficClass::Query || self.traffic_class != TrafficClass::Query
        {
            return false;
        }
        let now = Instant::now();
        self.last_request_at.replace(now).is_none_or(|last| now - last >= QUIET_GAP)
            && !self.reader.has_more()
    }
}

impl Duty for Serving {
    fn hand_over(self: Box<Self>) {
        self.connection.network.tasks.in_pool(self.traffic_class.pool()).spawn(self.run()).detach();
    }
}

impl Drop for Serving {
    fn drop(&mut self) {
        self.connection.outbox.close();
        let _aborted = std::mem::take(&mut self.connection.cancellable.lock().by_call);
    }
}

impl Inbound {
    /// Writes what senders have left, and ends when the connection should.
    async fn upkeep(self: Arc<Self>, claim: Option<Claim>, writer: Writer) -> io::Result<()> {
        tokio::select! {
            biased;
            outcome = self.network.forks.parted_from(claim) => outcome,
            outcome = self.network.admission.shut_out(self.peer.is_proven) => outcome,
            // The peer then dials again, and is told that it is too old.
            () = self.network.admission.format.passed(self.peer.newest_format.unwrap_or(Format::NEWEST)) => Ok(()),
            outcome = self.outbox.drain_into(writer) => outcome,
            () = self.deserted.notified() => Ok(()),
            () = self.left_idle() => Ok(()),
        }
    }

    /// Deals with all other frames meanwhile.
    async fn next_request(self: &Arc<Self>, reader: &mut FrameReader<Reader>) -> io::Result<Request> {
        loop {
            self.outbox.has_room().await;
            let frame = match reader.datagram(self.shortcut.get().map(|(datagrams, _)| datagrams)).await? {
                Some(frame) if self.take_datagram(&frame) => frame,
                Some(_) => continue,
                None => match self.read_from_stream(reader).await? {
                    Some(frame) => frame,
                    None => continue,
                },
            };
            match frame.kind {
                Kind::Call | Kind::Send => {
                    let call = (frame.kind == Kind::Call).then_some(frame.call);
                    match self.decode(call, &frame) {
                        Ok(request) => return Ok(request),
                        Err(error) => self.reply(call, Err(error)),
                    }
                }
                Kind::Ping => self.pong(),
                Kind::Cancel => {
                    let _aborted = self.cancellable.lock().by_call.remove(&frame.call);
                }
                Kind::Offer => self.take_offer(frame.payload()),
                kind => return Err(malformed(format!("a {kind:?} frame where requests were due"))),
            }
        }
    }

    /// Gives `None` for a frame that is too large, or is a request that has come before.
    async fn read_from_stream(&self, reader: &mut FrameReader<Reader>) -> io::Result<Option<Frame>> {
        let header = reader.header(MESSAGE_BYTES_MAX).await?;
        if let Some(on_excess) = self.network.handlers.exceeded_limit(&header) {
            reader.skip_payload(&header, || self.pong()).await?;
            on_excess(header.payload_bytes());
            return Ok(None);
        }
        // The peer's ping may be stuck behind a large request, so we answer it in advance.
        let frame = reader.payload(header, || self.pong()).await?;
        self.heard.fetch_add(1, Relaxed);
        let arrival = self.shortcut.get().map(|(_, answering)| answering.lock().note(frame.call, false));
        match arrival {
            Some(Arrival::Repeated(reply)) if frame.kind == Kind::Call => {
                reply.into_iter().for_each(|reply| self.outbox.push(reply));
                Ok(None)
            }
            _ => Ok(Some(frame)),
        }
    }

    /// An offer that is not taken gets no answer.
    fn take_offer(&self, offer: &[u8]) {
        match self.door.as_ref().filter(|_| self.shortcut.get().is_none()).map(|door| door.open(Some(offer)))
        {
            Some(Ok(datagrams)) => {
                self.shortcut.get_or_init(|| (datagrams, Mutex::default()));
                self.outbox.push(signal(Kind::Offer, 0));
            }
            Some(Err(error)) => tracing::debug!(peer = self.peer.id, %error, "doing without datagrams"),
            None => {}
        }
    }

    /// Whether it is a request that has not come before.
    fn take_datagram(&self, frame: &Frame) -> bool {
        let Some((datagrams, answering)) = self.shortcut.get() else { return false };
        if frame.kind == Kind::Ping {
            let echo = answering.lock().echo(datagrams, frame.size_bytes());
            echo.send();
        }
        let is_new =
            frame.kind == Kind::Call && matches!(answering.lock().note(frame.call, true), Arrival::New);
        self.heard.fetch_add(is_new.into(), Relaxed);
        self.network.datagrams_received.fetch_add(is_new.into(), Relaxed);
        is_new
    }

    fn pong(&self) {
        self.heard.fetch_add(1, Relaxed);
        self.outbox.push(signal(Kind::Pong, 0));
    }

    fn decode(self: &Arc<Self>, call: Option<u64>, frame: &Frame) -> Result<Request> {
        self.network.received.count(frame.size_bytes());
        // Each running handler holds one reference.
        if Arc::strong_count(self) > RUNNING_HANDLERS_MAX {
            return Err(Error::Overloaded("too many requests from one peer".to_owned()));
        }
        let handler = self.network.handlers.get(self.network.node, frame.message_type)?;
        if self.peer.is_discovery && handler.traffic_class() != TrafficClass::Discovery {
            return Err(Error::Invalid("this connection is for discovery only".to_owned()));
        }
        let handling = match self.peer.newest_format {
            Some(_) => handler.begin_frame(self.peer.id, frame.payload())?,
            None => format_12::begin_frame(&*handler, self.peer.id, frame)?,
        };
        let is_timed = call.is_some()
            && handler.traffic_class() == TrafficClass::Query
            && self.network.admission.format.get() >= Format::V17;
        let handling = if is_timed { timed(self.network.node, handling) } else { handling };
        let request = Request { call, handler, handling };
        if let Some(call) = request.cancellable_call() {
            let _replaced = self.cancellable.lock().by_call.insert(call, None);
        }
        Ok(request)
    }

    fn begin_here(self: &Arc<Self>, mut request: Request) {
        match (&mut request.handling).now_or_never() {
            Some(reply) => self.finish(&request, reply),
            None => self.spawn(request),
        }
    }

    fn spawn(self: &Arc<Self>, mut request: Request) {
        let (connection, handler, call) = (self.clone(), request.handler.clone(), request.cancellable_call());
        let work = async move {
            let reply = (&mut request.handling).await;
            connection.finish(&request, reply);
        };
        let Some(call) = call else { return handler.tasks().spawn(work).detach() };
        // Spawned under the lock, so that the task cannot finish before it is listed.
        let mut cancellable = self.cancellable.lock();
        // It may have been cancelled while it blocked.
        let Some(task) = cancellable.by_call.get_mut(&call) else { return };
        *task = Some(handler.tasks().spawn(work));
        if !std::mem::replace(&mut cancellable.is_ticking, true) {
            self.ticker.add(Arc::<Self>::downgrade(self));
        }
    }

    fn finish(&self, request: &Request, reply: Result<Vec<u8>>) {
        self.reply(request.call, reply);
        let own_task =
            request.cancellable_call().and_then(|call| self.cancellable.lock().by_call.remove(&call)?);
        if let Some(task) = own_task {
            task.detach();
        }
    }

    fn reply(&self, call: Option<u64>, encoded: Result<Vec<u8>>) {
        let Some(call) = call else { return };
        let no_room = || Error::Unreachable { node: self.network.node, cause: Cause::QueuesFull };
        let encoded =
            encoded.and_then(|it| self.network.leaving.takes(it.len()).then_some(it).ok_or_else(no_room));
        // An error is encoded alike whatever the type of the reply that it replaces.
        let Ok(reply) = encoded.or_else(|error| encode(&Err::<(), Error>(error))) else { return };
        self.network.sent.count(reply.len());
        let reply = seal(reply, Kind::Reply, 0, call);
        let departure = match self.shortcut.get() {
            Some((datagrams, answering)) => answering.lock().reply(datagrams, call, reply),
            None => Err(reply),
        };
        match departure {
            Ok(departure) => departure.send(),
            Err(reply) => self.outbox.push(reply),
        }
    }

    /// Ends when the peer must be gone. It closes an idle connection itself, well before we would.
    async fn left_idle(&self) {
        loop {
            let heard = self.heard.load(Relaxed);
            sleep(IDLE_TIMEOUT * 2).await;
            if self.heard.load(Relaxed) == heard && self.cancellable.lock().by_call.is_empty() {
                return;
            }
        }
    }
}

impl Watched for Inbound {
    /// A large cluster has hundreds of idle connections for each node, so those do not tick.
    fn tick(&self) -> bool {
        let (heard, mut cancellable) = (self.heard.load(Relaxed), self.cancellable.lock());
        cancellable.is_ticking = !cancellable.by_call.is_empty();
        let is_awaited = cancellable.is_ticking && self.outbox.queued_bytes() == 0;
        if is_awaited && std::mem::replace(&mut cancellable.heard_at_tick, heard) == heard {
            self.deserted.notify_one();
        }
        cancellable.is_ticking
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use serde::{Deserialize, Serialize};

    use super::*;
    use crate::threads::without_stalling_sockets;
    use crate::{Env, EnvConfig, Message, ordinary_threads};

    /// Is answered with the number of tasks on its node.
    #[derive(Serialize, Deserialize)]
    struct Step {
        blocks: bool,
    }

    impl Message for Step {
        const NAME: &'static str = "step";
        const TRAFFIC_CLASS: TrafficClass = TrafficClass::Query;
        const CANCELLABLE: bool = true;
        type Reply = usize;
    }

    #[test]
    fn a_lone_request_needs_no_task_and_those_of_a_burst_get_their_own() {
        crate::sim::run(1, async |world| {
            let (one, two) = (world.start(1), world.start(2));
            let tasks = two.tasks.clone();
            two.net.handle(move |_, _: Step| {
                let tasks = tasks.clone();
                async move { Ok(tasks.running()) }
            });
            let call = || one.net.call(2, Step { blocks: false });
            assert_eq!(call().await.unwrap(), 1);
            let burst = futures::future::try_join_all((0..8).map(|_| call())).await.unwrap();
            assert!(burst[7] > 1, "{burst:?}");
        });
    }

    #[test]
    fn a_request_that_blocks_on_the_disk_does_not_hold_up_its_connection() {
        ordinary_threads(1, false).unwrap().block_on(async {
            let folder = tempfile::tempdir().unwrap();
            let start = async |node: u32| {
                let (cluster, listen, folder) =
                    ("c".into(), "127.0.0.1:0".into(), folder.path().join(node.to_string()));
                Env::start(EnvConfig { node, cluster, listen, folder, memory_bytes: 128 << 20, tls: None })
                    .await
                    .unwrap()
            };
            let (one, two) = (start(1).await, start(2).await);
            one.net.set_address(2, &two.net.address(2).unwrap());
            let ((disk, read), has_blocked) = (mpsc::channel::<usize>(), Arc::new(Notify::new()));
            let shared = Arc::new((Mutex::new(read), has_blocked.clone()));
            two.net.handle(move |_, Step { blocks }| {
                let shared = shared.clone();
                let read = move || {
                    shared.1.notify_one();
                    shared.0.lock().recv().unwrap_or_default()
                };
                async move { Ok(if blocks { without_stalling_sockets(read) } else { 0 }) }
            });
            let meanwhile = async move |net: &crate::Network| {
                has_blocked.notified().await;
                net.call(2, Step { blocks: false }).await.unwrap();
                disk.send(7).unwrap();
            };
            assert_eq!(
                tokio::join!(one.net.call(2, Step { blocks: true }), meanwhile(&one.net)).0.unwrap(),
                7
            );
        });
    }
}
