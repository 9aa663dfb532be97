//! Typed messages between nodes.
//!
//! A node dials a peer when it first has something to say, once for each [`TrafficClass`], so that a heartbeat never
//! waits behind a megabyte of rows. Requests go out on the connection that their sender dialled
//! (`outbound`), and replies come back on it (`inbound`). Whatever is queued while a write is under way goes
//! out in the next one (`outbox`), so a busy connection needs far fewer system calls than it has messages.
//! On a quiet one, a small call and its reply go beside the stream, as datagrams (`shortcut`).
//! What all connections hold together is bounded too: their queues by `backlog`, and they themselves by `sockets`.
//!
//! Left out on purpose: retries and deadlines. A call fails when its connection does, and then the request may
//! or may not have been handled.

mod addresses;
mod admission;
mod arbitrary;
mod backlog;
mod borrowing;
mod dormant;
mod forks;
mod format_12;
mod frame;
mod handlers;
mod handshake;
mod inbound;
mod metered;
mod names;
mod opening;
mod outbound;
mod outbox;
mod probing;
mod read_ahead;
mod shortcut;
mod sockets;
mod strangers;
mod tcp;
mod ticker;
mod transit;
mod turns;
mod udp;

use std::io;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures::future::BoxFuture;
use hexad_model::{Epoch, Error, Format, NodeId, Result};
use parking_lot::{Mutex, RwLock};
use rustc_hash::FxHashMap;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::sync::watch;

use self::addresses::{AddressBook, Source};
pub use self::admission::Admission;
use self::backlog::Backlog;
pub use self::forks::{Backing, Forks};
pub use self::frame::MESSAGE_BYTES_MAX;
use self::frame::{FrameReader, Kind, decode_reply, encode_request};
use self::handlers::{Handlers, message_type};
pub use self::metered::{Meter, Metered, TLS_SEND_BYTES_MAX};
pub use self::names::{Names, is_loopback};
use self::outbound::{Conduct, Outbound};
pub(crate) use self::shortcut::{Datagrams, Door};
pub use self::tcp::PeerTls;
use self::ticker::Tickers;
pub use self::transit::Grid;
use crate::{ActiveFormat, Memory, Tasks, ThreadPool, Wait, Waiting};

const FEW_NODES_MAX: usize = 48;
const REST_PER_OPENING: u32 = 100;
const DUPLICATE_TIMEOUT: Duration = Duration::from_secs(1);

/// Mark large byte fields as `bytes::Bytes`: serde copies a `Vec<u8>` one byte at a time.
pub trait Message: Serialize + DeserializeOwned + Send + 'static {
    /// Tells it from every other type of message.
    const NAME: &'static str;
    const TRAFFIC_CLASS: TrafficClass;
    /// Whether its handler is aborted when the caller drops the call or loses its connection. Otherwise a
    /// handler always runs to its end.
    const CANCELLABLE: bool = false;
    /// Whether its handler neither computes nor blocks, and is usually done at once. It is then begun by the task that
    /// reads the connection, and gets a task of its own only if it has to wait.
    const IS_BRIEF: bool = false;
    /// Whether it is sent because queries are late. It then borrows their connection, unless its own is open.
    const WATCHES_QUERIES: bool = false;
    /// Whether a call may arrive before what was sent earlier on its connection. On a quiet one, a small call then takes
    /// datagrams, and so two packets in place of three. That does not pay if its reply often takes over 100 ms.
    const MAY_OVERTAKE: bool = Self::TRAFFIC_CLASS.is_for_queries() || Self::WATCHES_QUERIES;
    /// Whether it and its reply are sent with [named fields](hexad_stored::named), so that they can gain more. Otherwise
    /// they can never change, and nor can any type in them.
    const IS_NAMED: bool = matches!(Self::TRAFFIC_CLASS, TrafficClass::Discovery);
    /// The format that brought it in, if that is after [`Format::OLDEST_SERVED`]. It cannot be sent in an earlier one.
    const SINCE: Format = Format::FIRST;
    type Reply: Serialize + DeserializeOwned + Send + 'static;
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub enum TrafficClass {
    /// Small and urgent: votes, heartbeats, cancellations.
    Control,
    /// Records on their way into and out of the commit log.
    Log,
    Query,
    /// Large and patient: files and loads.
    Bulk,
    /// Finding out which cluster a node belongs to. It is the only traffic class between nodes of different epochs.
    Discovery,
    /// Confirming a query's snapshot. It runs from the caller's ordinary threads to the voter's control threads, so that
    /// neither side has to wake a second thread.
    Snapshot,
    /// As `Log`, but from the caller's ordinary threads, on which replicas follow the log. The callee sees no difference.
    Feed,
}

impl TrafficClass {
    /// In the order of the numbers that name them on the wire.
    const ALL: [Self; 6] =
        [Self::Control, Self::Log, Self::Query, Self::Bulk, Self::Discovery, Self::Snapshot];

    fn number(self) -> u8 {
        (if self == Self::Feed { Self::Log } else { self }) as u8
    }

    /// The threads that run this traffic class's handlers, and the connections that peers have dialled.
    fn pool(self) -> ThreadPool {
        match self {
            Self::Control | Self::Log | Self::Discovery | Self::Snapshot | Self::Feed => ThreadPool::Control,
            Self::Query | Self::Bulk => ThreadPool::Ordinary,
        }
    }

    /// The threads that run the connections which this node dials.
    fn caller_pool(self) -> ThreadPool {
        if matches!(self, Self::Snapshot | Self::Feed) { ThreadPool::Ordinary } else { self.pool() }
    }

    /// Whether its connections are used only as queries come, and so in a large cluster only now and then.
    const fn is_for_queries(self) -> bool {
        matches!(self, Self::Query | Self::Snapshot)
    }
}

/// What a node has exchanged with others since it started. Replies count as messages; bytes include headers.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Traffic {
    pub messages_sent: u64,
    pub messages_received: u64,
    pub bytes_sent: u64,
    pub bytes_received: u64,
    /// Those of the messages that came as datagrams.
    pub datagrams_received: u64,
    /// Of the frames that wait for a socket just now, and of the large ones that are arriving.
    pub bytes_leaving: usize,
    pub bytes_arriving: usize,
}

/// Why a call has no reply.
#[derive(Debug, Clone)]
pub enum RpcError {
    /// None of the request left this node, so it certainly had no effect.
    NotSent(Error),
    /// The connection broke, or the handler returned this error. The request may have had an effect.
    Failed(Error),
}

impl From<Error> for RpcError {
    fn from(error: Error) -> Self {
        Self::Failed(error)
    }
}

impl From<RpcError> for Error {
    fn from((RpcError::NotSent(error) | RpcError::Failed(error)): RpcError) -> Self {
        error
    }
}

pub(crate) struct Stream {
    pub reader: Reader,
    pub writer: Writer,
    /// Whether the other end has shown that it belongs to the cluster.
    pub is_proven: bool,
    pub door: Option<Box<dyn Door>>,
}

/// A dial that the peer's machine has answered. Nothing has been computed for it yet, at either end.
pub(crate) struct Answered<'a> {
    pub stream: BoxFuture<'a, io::Result<Stream>>,
    /// To be kept until the peer has answered the greeting.
    probing: Option<probing::Probing>,
}

impl From<Stream> for Answered<'_> {
    fn from(stream: Stream) -> Self {
        Self { stream: Box::pin(std::future::ready(Ok(stream))), probing: None }
    }
}

type Reader = Box<dyn AsyncRead + Send + Unpin>;
type Writer = Box<dyn AsyncWrite + Send + Unpin>;

/// The seam between the protocol and real or simulated sockets.
pub(crate) trait Dialer: Send + Sync {
    fn dial(
        &self,
        to: NodeId,
        address: Option<String>,
        traffic_class: TrafficClass,
    ) -> BoxFuture<'_, io::Result<Answered<'_>>>;

    /// Says that `address` may be dialled later.
    fn expect(&self, _address: &str) {}

    /// For the connections that are made from now on.
    fn set_tls(&self, _tls: PeerTls) {}

    /// What it goes by. The network asks once.
    fn admission(&self) -> Arc<Admission> {
        Arc::default()
    }
}

#[derive(Clone)]
pub struct Network(Arc<Shared>);

struct Shared {
    node: NodeId,
    cluster: String,
    /// Unset until the node knows which cluster it belongs to.
    epoch: OnceLock<Epoch>,
    /// A later epoch of this cluster, in which a peer that was dialled turned out to be.
    later_epoch: watch::Sender<Option<Epoch>>,
    forks: Forks,
    admission: Arc<Admission>,
    /// Set while [`Network::has_duplicate_at`] runs.
    seeks_duplicate: AtomicBool,
    tasks: Tasks,
    dialer: Box<dyn Dialer>,
    handlers: Handlers,
    addresses: AddressBook,
    outbound: RwLock<FxHashMap<(NodeId, TrafficClass), Arc<Outbound>>>,
    opening_at_leisure: Mutex<Option<Arc<Outbound>>>,
    opening_times: opening::OpeningTimes,
    transit: transit::Transit,
    spare_handshakes: opening::SpareHandshakes,
    sent: Counter,
    received: Counter,
    datagrams_received: AtomicU64,
    leaving: Arc<Backlog>,
    arriving: Arc<Backlog>,
    outbound_tickers: Tickers,
    inbound_tickers: Tickers,
    shortcut_tickers: Tickers,
}

#[derive(Default)]
struct Counter {
    messages: AtomicU64,
    bytes: AtomicU64,
}

impl Counter {
    fn count(&self, bytes: usize) {
        self.messages.fetch_add(1, Relaxed);
        self.bytes.fetch_add(bytes as u64, Relaxed);
    }
}

impl Network {
    pub(crate) fn new(
        node: NodeId,
        cluster: &str,
        memory: &Memory,
        tasks: &Tasks,
        dialer: impl Dialer + 'static,
    ) -> Self {
        Self(Arc::new(Shared {
            node,
            cluster: cluster.to_owned(),
            epoch: OnceLock::new(),
            later_epoch: Default::default(),
            forks: Forks::new(node),
            admission: dialer.admission(),
            seeks_duplicate: AtomicBool::new(false),
            tasks: tasks.clone(),
            dialer: Box::new(dialer),
            handlers: Handlers::default(),
            addresses: AddressBook::default(),
            outbound: RwLock::default(),
            opening_at_leisure: Mutex::default(),
            opening_times: Default::default(),
            transit: Default::default(),
            spare_handshakes: Default::default(),
            sent: Counter::default(),
            received: Counter::default(),
            datagrams_received: AtomicU64::new(0),
            leaving: Backlog::new(memory),
            arriving: Backlog::new(memory),
            outbound_tickers: Tickers::new(tasks, outbound::TICK),
            inbound_tickers: Tickers::new(tasks, inbound::TICK),
            shortcut_tickers: Tickers::new(tasks, shortcut::TICK),
        }))
    }

    pub(crate) fn offline(node: NodeId, tasks: &Tasks) -> Self {
        struct Offline;
        impl Dialer for Offline {
            fn dial(
                &self,
                _: NodeId,
                _: Option<String>,
                _: TrafficClass,
            ) -> BoxFuture<'_, io::Result<Answered<'_>>> {
                Box::pin(async { Err(io::ErrorKind::NetworkDown.into()) })
            }
        }
        Self::new(node, "", &Memory::new(0), tasks, Offline)
    }

    /// Sends `message` and waits for its handler's result, however long that takes. It fails with
    /// [`Error::Unreachable`] at once if the peer refuses or breaks the connection, and after about three
    /// seconds if the peer falls silent, or 4.5 if it has to be dialled. A call to this node itself is not serialised.
    pub async fn call<M: Message>(&self, to: NodeId, message: M) -> Result<M::Reply> {
        Ok(self.try_call_on(M::TRAFFIC_CLASS, to, message).await?)
    }

    /// As [`Network::call`], for a caller that must know whether a failed request may have been handled.
    pub async fn try_call<M: Message>(&self, to: NodeId, message: M) -> Result<M::Reply, RpcError> {
        self.try_call_on(M::TRAFFIC_CLASS, to, message).await
    }

    /// As [`Network::try_call`], on another connection than the message's usual one.
    pub async fn try_call_on<M: Message>(
        &self,
        traffic_class: TrafficClass,
        to: NodeId,
        message: M,
    ) -> Result<M::Reply, RpcError> {
        if to == self.0.node {
            return Ok(self.0.handlers.call_locally(to, message).await?);
        }
        let waiting = match M::TRAFFIC_CLASS {
            TrafficClass::Query => Waiting::begin(Wait::Unanswered, Some((to, M::NAME))),
            _ => Waiting::NOTHING,
        };
        if let Some(carrier) = self.carrier_for::<M>(traffic_class, to) {
            return Box::pin(self.call_through(carrier, to, message, waiting)).await;
        }
        let traffic_class = self.lane_for_call::<M>(to, traffic_class).await?;
        let mut connection = self.connection_with_room(to, traffic_class).await;
        let mut request = self.encode(&message)?;
        drop(message);
        let request_bytes = request.len();
        let call = loop {
            match connection.call(message_type::<M>(), request, Conduct::of::<M>()) {
                Ok(call) => break call,
                Err(unsent) => request = unsent,
            }
            tokio::task::yield_now().await;
            connection = self.connection(to, traffic_class);
        };
        self.0.sent.count(request_bytes);
        let (reply, spent) = decode_reply::<M>(call.reply().await?.payload())?;
        waiting.answered(connection.opening_ended_at(), spent);
        Ok(reply?)
    }

    /// Calls this node itself, within the caller's task. That saves waking another thread, but the handler
    /// stops if the caller does, and nothing else of the caller's runs while it computes.
    pub async fn call_in_place<M: Message>(&self, message: M) -> Result<M::Reply> {
        self.0.handlers.call_in_place(self.0.node, message).await
    }

    /// Sends `message` one way. It is lost if the connection fails, or if it or the whole node is far behind.
    pub fn send<M: Message>(&self, to: NodeId, message: M) {
        if to == self.0.node {
            return self.0.handlers.send_locally(to, message);
        }
        match self.encode(&message) {
            Ok(request) if !self.0.leaving.takes(request.len()) => {}
            Ok(request) if let Some(carrier) = self.carrier_for::<M>(M::TRAFFIC_CLASS, to) => {
                self.send_through::<M>(carrier, to, request);
            }
            Ok(request) => {
                self.0.sent.count(request.len());
                self.connection(to, self.lane_for_send::<M>(to)).send(frame::seal(
                    request,
                    Kind::Send,
                    message_type::<M>(),
                    0,
                ));
            }
            Err(error) => tracing::error!(%error, message = M::NAME, "cannot send"),
        }
    }

    /// Sends `message` one way, once the connection is open and has room. It is lost only if that breaks.
    async fn send_when_room<M: Message>(&self, to: NodeId, message: M) -> Result<()> {
        if to == self.0.node {
            self.0.handlers.send_locally(to, message);
            return Ok(());
        }
        self.connect(to, M::TRAFFIC_CLASS).await?;
        self.connection_with_room(to, M::TRAFFIC_CLASS).await;
        let request = self.encode(&message)?;
        self.0.sent.count(request.len());
        // The connection that had room may have closed since.
        self.connection(to, M::TRAFFIC_CLASS).push(frame::seal(request, Kind::Send, message_type::<M>(), 0));
        Ok(())
    }

    /// Opens a connection ahead of need, and keeps it for as long as this is called every 20 s. It is pinged if it has been
    /// quiet for `rest`, which may be up to 90 s. Returns false if it had to dial.
    pub fn keep_open(&self, to: NodeId, traffic_class: TrafficClass, rest: Duration) -> bool {
        let existed = self.0.outbound.read().contains_key(&(to, traffic_class));
        self.connection(to, traffic_class).keep_alive(rest);
        existed
    }

    /// Dials if need be, and waits until the connection is open.
    pub async fn connect(&self, to: NodeId, traffic_class: TrafficClass) -> Result<()> {
        self.connection(to, traffic_class).opened.wait().await.clone()
    }

    /// Whether a message that [watches queries](Message::WATCHES_QUERIES) must wait for the machine of `to` to answer a dial,
    /// or did so until less than `grace` ago.
    pub fn is_dialling(&self, to: NodeId, traffic_class: TrafficClass, grace: Duration) -> bool {
        self.existing(to, self.lane_for_watching(to, traffic_class))
            .is_some_and(|it| it.dialled_at.get().is_none_or(|at| at.elapsed() < grace))
    }

    /// How long this node's connections have lately taken to open, if it has opened any.
    pub fn opening_time(&self) -> Duration {
        self.0.opening_times.usual()
    }

    /// For whoever asks `count` random peers again and again. In a large cluster each needs a new connection, and if every node
    /// does that while the log has no leader, the handshakes leave the voters no cores to elect one. So the slower they are, the longer it should rest.
    pub fn rest_between_samples(&self, count: usize) -> Duration {
        let new_connections = if self.known_nodes() > FEW_NODES_MAX { count as u32 } else { 0 };
        (self.opening_time() * REST_PER_OPENING * new_connections).min(outbound::IDLE_TIMEOUT)
    }

    /// Handles messages of one type from now on, in place of any earlier handler. Until then, their callers
    /// get [`Error::Unreachable`]. `handler` itself is called in the order in which messages arrive on a
    /// connection, and must be quick; the future that it returns gets a task of its own if it needs one.
    pub fn handle<M, Reply>(&self, handler: impl Fn(NodeId, M) -> Reply + Send + Sync + 'static)
    where
        M: Message,
        Reply: Future<Output = Result<M::Reply>> + Send + 'static,
    {
        self.0.handlers.insert(&self.0.tasks, handler);
    }

    /// Discards the one-way messages of this type that have more than `bytes_max`, as they arrive and so without
    /// holding them. `on_excess` is told the size of each.
    pub fn limit_size<M: Message<Reply = ()>>(
        &self,
        bytes_max: usize,
        on_excess: impl Fn(usize) + Send + Sync + 'static,
    ) {
        self.0.handlers.limit_size::<M>(bytes_max, Arc::new(on_excess));
    }

    /// Says where the cluster's membership has `node`. Later connections try that address among others.
    pub fn set_address(&self, node: NodeId, address: &str) {
        self.0.dialer.expect(address);
        self.0.addresses.set(node, Source::Membership, address);
    }

    /// Says where this node's own configuration has `node`.
    pub fn set_configured_address(&self, node: NodeId, address: &str) {
        self.0.dialer.expect(address);
        self.0.addresses.set(node, Source::Configuration, address);
    }

    /// The address at which `node` would be tried first.
    pub fn address(&self, node: NodeId) -> Option<String> {
        self.0.addresses.candidates(node).into_iter().next()
    }

    /// Whether the configuration, the membership or an accepted connection has `node` at `address`.
    pub fn knows_address(&self, node: NodeId, address: &str) -> bool {
        self.0.addresses.has(node, address)
    }

    /// As [`Self::knows_address`], without the membership, which a copy of a cluster has from its original.
    pub fn knows_address_at_first_hand(&self, node: NodeId, address: &str) -> bool {
        self.0.addresses.has_at_first_hand(node, address)
    }

    /// The members that have connected to this node from their registered addresses. In a copy of a cluster, none of
    /// these is the original's.
    pub fn confirmed_peers(&self) -> Vec<(NodeId, String)> {
        self.0.addresses.confirmed()
    }

    /// How many nodes this one has an address of, which is about the size of its cluster.
    pub fn known_nodes(&self) -> usize {
        self.0.addresses.nodes()
    }

    /// The peers that have connected to this node, and that neither its configuration nor its membership lists.
    pub fn unlisted_peers(&self) -> Vec<NodeId> {
        self.0.addresses.unlisted()
    }

    /// The cluster's name.
    pub fn cluster(&self) -> &str {
        &self.0.cluster
    }

    /// From now on only peers of this epoch are connected to, except on [`TrafficClass::Discovery`]. Call it once, before
    /// any other traffic class is used.
    pub fn set_epoch(&self, epoch: Epoch) {
        assert_eq!(*self.0.epoch.get_or_init(|| epoch), epoch, "a process stays in one epoch");
    }

    /// This node's history within its epoch. Peers of another are not connected to, on any traffic class.
    pub fn forks(&self) -> &Forks {
        &self.0.forks
    }

    /// The cluster's format. Peers that do not know it are not connected to.
    pub fn format(&self) -> &ActiveFormat {
        &self.0.admission.format
    }

    /// Whether peers must prove that they belong.
    pub fn admission(&self) -> &Admission {
        &self.0.admission
    }

    /// Proves itself with another key from now on. Open connections stay.
    pub fn set_tls(&self, tls: PeerTls) {
        self.0.dialer.set_tls(tls);
    }

    /// Whether `node` would still be a peer in a format that demands the [proof](Admission).
    pub async fn would_admit(&self, node: NodeId) -> bool {
        if node == self.0.node || !self.0.admission.has_tokens() {
            return true;
        }
        let dial = async {
            self.0.dialer.dial(node, self.address(node), TrafficClass::Discovery).await?.stream.await
        };
        matches!(
            tokio::time::timeout(outbound::SILENCE_MAX, dial).await,
            Ok(Ok(Stream { is_proven: true, .. }))
        )
    }

    /// Changes whenever a peer that this node dials turns out to be in a later epoch of the same cluster.
    pub fn watch_later_epoch(&self) -> watch::Receiver<Option<Epoch>> {
        self.0.later_epoch.subscribe()
    }

    /// Whether another process answers at `address` as this very node, of this very epoch.
    pub async fn has_duplicate_at(&self, address: &str) -> bool {
        // The address may be another name for this process, which therefore refuses its own greeting.
        self.0.seeks_duplicate.store(true, Relaxed);
        let is_accepted = self.is_accepted_at(self.0.node, address, false, DUPLICATE_TIMEOUT).await;
        self.0.seeks_duplicate.store(false, Relaxed);
        is_accepted
    }

    /// Whether `node` answers at `address`, and takes this node for a peer of its own cluster and epoch.
    pub async fn has_peer_at(&self, node: NodeId, address: &str) -> bool {
        self.finds_peer_within(node, address, DUPLICATE_TIMEOUT).await
    }

    /// As [`Self::has_peer_at`], for a caller that can wait for a slow connection.
    pub async fn finds_peer_within(&self, node: NodeId, address: &str, time_max: Duration) -> bool {
        let is_hearsay = self.0.addresses.is_hearsay(self.0.node, node, Some(address));
        self.is_accepted_at(node, address, is_hearsay, time_max).await
    }

    async fn is_accepted_at(
        &self,
        node: NodeId,
        address: &str,
        is_hearsay: bool,
        time_max: Duration,
    ) -> bool {
        let greeting = async {
            let Stream { reader, mut writer, .. } =
                self.0.dialer.dial(node, Some(address.into()), TrafficClass::Discovery).await?.stream.await?;
            let mut reader = FrameReader::new(reader, &self.0.arriving);
            handshake::greet(&self.0, node, TrafficClass::Control, is_hearsay, &mut reader, &mut writer).await
        };
        matches!(tokio::time::timeout(time_max, greeting).await, Ok(Ok(_)))
    }

    pub fn traffic(&self) -> Traffic {
        Traffic {
            messages_sent: self.0.sent.messages.load(Relaxed),
            messages_received: self.0.received.messages.load(Relaxed),
            bytes_sent: self.0.sent.bytes.load(Relaxed),
            bytes_received: self.0.received.bytes.load(Relaxed),
            datagrams_received: self.0.datagrams_received.load(Relaxed),
            bytes_leaving: self.0.leaving.bytes(),
            bytes_arriving: self.0.arriving.bytes(),
        }
    }

    /// How many calls and one-way messages have come from peers, by their names.
    pub fn requests_received(&self) -> Vec<(&'static str, u64)> {
        self.0.handlers.received()
    }

    /// Serves a connection that a peer has dialled.
    pub(crate) fn accept(
        &self,
        traffic_class: TrafficClass,
        stream: impl Future<Output = io::Result<Stream>> + Send + 'static,
    ) {
        self.0
            .tasks
            .in_pool(traffic_class.pool())
            .spawn(inbound::serve(self.0.clone(), traffic_class, stream))
            .detach();
    }

    /// Drops every handler, with all that it keeps alive. Callers get [`Error::Unreachable`] from now on.
    pub fn stop_handling(&self) {
        self.0.handlers.clear();
        self.set_grid(None, |_| false);
    }

    fn encode<M: Message>(&self, message: &M) -> Result<Vec<u8>> {
        // The first test is of constants, so most messages take no lock.
        if M::SINCE > Format::FIRST && M::SINCE > self.format().get() {
            return Err(Error::Internal(format!(
                "{} was sent before the upgrade to format {}",
                M::NAME,
                M::SINCE
            )));
        }
        encode_request(message)
    }

    async fn connection_with_room(&self, to: NodeId, traffic_class: TrafficClass) -> Arc<Outbound> {
        let connection = self.connection(to, traffic_class);
        connection.outbox.has_room().await;
        if traffic_class != TrafficClass::Control {
            self.0.leaving.has_room_for(0).await;
        }
        connection
    }

    fn connection(&self, to: NodeId, traffic_class: TrafficClass) -> Arc<Outbound> {
        if let Some(connection) = self.0.outbound.read().get(&(to, traffic_class)) {
            return connection.clone();
        }
        let (connection, is_new) = {
            let mut connections = self.0.outbound.write();
            let before = connections.len();
            let connection = connections
                .entry((to, traffic_class))
                .or_insert_with(|| Outbound::new(&self.0, to, traffic_class))
                .clone();
            (connection, connections.len() > before)
        };
        if is_new {
            crate::waits::without_account(|| connection.start(&self.0));
        }
        connection
    }
}
