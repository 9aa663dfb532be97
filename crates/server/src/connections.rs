//! The open connections, what each of them holds, and which to close when something runs out.
//!
//! A timeout does not protect anything from a slow or silent client, who can stay just within it or connect again.
//! So slow clients are left alone while there is plenty, and make way when a [`Resource`] passes its limit. Only a
//! connection that is waiting for its client is ever closed: one that is idle, in the middle of sending a request,
//! or not reading its answer. The address with the most connections gives way first. Of its connections, the one goes
//! that has fallen behind by the most whole seconds. Among those, the first to have begun their bodies go last, and
//! otherwise the one goes that holds most. A request that the node is working on is never interrupted.

mod outdated;

use std::collections::HashMap;
use std::net::IpAddr;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU64, AtomicUsize};
use std::time::Duration;

use axum::http::request::Parts;
use hexad_model::{Error, Vintage};
use hexad_runtime::{Memory, Unpooled};
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep, timeout};
use tokio_util::sync::CancellationToken;

use crate::pace_clock::PaceClock;
use crate::patience::HangUp;

/// A client that sends or reads this fast does not fall behind.
pub const BYTES_PER_SECOND_MIN: f64 = 32.0 * 1024.0;

/// What a connection takes beyond its [`Resource::BufferBytes`]: its task, its usual buffers and its TLS session.
const SOCKET_BYTES: u64 = 32 << 10;
/// Buffers are counted by what is in them, but they grow by doubling.
const BYTES_PER_BUFFERED_BYTE: u64 = 2;

/// How often slow clients are looked for.
const SWEEP_INTERVAL: Duration = Duration::from_millis(100);

/// How long a stream waits for an unread one to make way, and how often it looks.
const STREAM_WAIT_MAX: Duration = Duration::from_secs(20);
const STREAM_POLL_INTERVAL: Duration = Duration::from_millis(50);

/// Something that a slow client can keep from others.
#[derive(Debug, Clone, Copy)]
pub enum Resource {
    /// Each connection holds one.
    Sockets,
    /// Memory for unusually large heads, and for bodies and answers that are on their way.
    BufferBytes,
    /// Queries with `stream=true`, which cannot finish until their client has read the answer.
    Streams,
    /// Disk space for bodies and answers.
    SpoolBytes,
}

const RESOURCES: usize = 4;

impl Resource {
    const ALL: [Self; RESOURCES] = [Self::Sockets, Self::BufferBytes, Self::Streams, Self::SpoolBytes];

    /// How far behind a client must be to lose its connection. Sockets and memory have hard limits.
    fn grace(self) -> Duration {
        match self {
            Self::Sockets | Self::BufferBytes => Duration::ZERO,
            Self::Streams => Duration::from_millis(500),
            Self::SpoolBytes => Duration::from_secs(2),
        }
    }
}

/// How much of each [`Resource`] the connections may hold before slow ones are closed.
#[derive(Debug, Clone, Copy)]
pub struct Capacity {
    pub sockets: u64,
    pub buffer_bytes: u64,
    pub streams: u64,
    pub spool_bytes: u64,
}

/// All the connections of a node.
pub struct Connections {
    limits: [u64; RESOURCES],
    /// What is held by the connections that have not been told to close.
    totals: [AtomicU64; RESOURCES],
    /// The memory that those totals stand for.
    unpooled: Unpooled,
    /// The connections that are not waiting for their clients.
    working: AtomicUsize,
    /// A permit for each stream that may wait to begin.
    stream_waiters: Semaphore,
    open: Mutex<Open>,
    /// Every instant in a connection's [`State`] is read from this.
    clock: PaceClock,
}

#[derive(Default)]
struct Open {
    last_id: u64,
    by_address: HashMap<IpAddr, HashMap<u64, Connection>>,
}

/// A handle on one connection. Each request has one among its extensions.
#[derive(Clone)]
pub struct Connection(Arc<Shared>);

struct Shared {
    all: Arc<Connections>,
    state: Mutex<State>,
    closing: CancellationToken,
    address: Arc<str>,
    hang_up: HangUp,
}

struct State {
    held: [u64; RESOURCES],
    /// The number of [`Busy`] guards.
    busy: u32,
    /// The body of a refused request may still be read when that of the next begins.
    blocked_reads: usize,
    is_write_blocked: bool,
    /// The time up to which the client has kept pace with [`BYTES_PER_SECOND_MIN`].
    kept_pace_until: Instant,
    /// Whether nothing has come since the connection opened, or since its last request was answered.
    is_between_requests: bool,
    received_bytes: u64,
    /// When the first of the body came, of a request that has yet to be answered.
    body_began_at: Option<Instant>,
    /// Of what its request may have read.
    vintage: Option<Vintage>,
    is_closed: bool,
}

/// The order in which connections make way: the greatest goes first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct ClosingRank {
    connections_of_address: usize,
    /// Parts of a second do not tell a slow client from a prompt one, since a burst of bytes sets any lag to zero.
    lag_seconds: u64,
    /// Within a second, a client that has begun its body is likelier to go on than one that has sent a head or nothing.
    is_not_spared: bool,
    held: u64,
    lag: Duration,
}

impl State {
    fn is_working(&self) -> bool {
        self.busy > 0 && self.blocked_reads == 0 && !self.is_write_blocked && !self.is_closed
    }
}

impl Connections {
    pub fn new(
        Capacity { sockets, buffer_bytes, streams, spool_bytes }: Capacity,
        memory: &Memory,
    ) -> Arc<Self> {
        let (totals, working, open, clock) = Default::default();
        let limits = [sockets, buffer_bytes, streams, spool_bytes];
        Arc::new(Self {
            limits,
            totals,
            unpooled: memory.unpooled(),
            working,
            stream_waiters: Semaphore::new(streams as usize),
            open,
            clock,
        })
    }

    /// Adds a connection, which may close another.
    pub fn register(self: &Arc<Self>, address: IpAddr) -> Registration {
        let state = State {
            held: [0; RESOURCES],
            busy: 0,
            blocked_reads: 0,
            is_write_blocked: false,
            kept_pace_until: self.clock.now(),
            is_between_requests: true,
            received_bytes: 0,
            body_began_at: None,
            vintage: None,
            is_closed: false,
        };
        let shared = Shared {
            all: self.clone(),
            state: Mutex::new(state),
            closing: CancellationToken::new(),
            address: address.to_string().into(),
            hang_up: HangUp::default(),
        };
        let connection = Connection(Arc::new(shared));
        // Before it is listed, so that it does not make way for itself.
        let _socket = connection.hold(Resource::Sockets, 1);
        let mut open = self.open.lock();
        open.last_id += 1;
        let id = open.last_id;
        open.by_address.entry(address).or_default().insert(id, connection.clone());
        Registration { connection, address, id, _socket }
    }

    /// Fails if so many requests are being worked on that more must be refused. That leaves some connections which
    /// can make way, so that a new client is always heard, if only by `/health`.
    pub fn refuse_if_saturated(&self) -> Result<(), Error> {
        if self.working.load(Relaxed) as u64 > self.limits[Resource::Sockets as usize] / 8 * 7 {
            return Err(Error::Overloaded("too many requests are under way on this node".into()));
        }
        Ok(())
    }

    /// Whether buffers take twice their limit. Slow clients have made way by then, so the node itself is behind.
    pub fn are_buffers_overfilled(&self) -> bool {
        let index = Resource::BufferBytes as usize;
        self.totals[index].load(Relaxed) > 2 * self.limits[index]
    }

    pub fn is_empty(&self) -> bool {
        self.open.lock().by_address.is_empty()
    }

    /// Waits until it is time to [enforce the limits](Self::enforce_limits). If that takes much longer than it should, the
    /// node has been held up, which is not held against its clients.
    pub async fn next_sweep(&self) {
        self.clock.tick(2 * SWEEP_INTERVAL);
        sleep(SWEEP_INTERVAL).await;
    }

    /// To be called a few times a second, since clients fall behind without anything happening.
    pub fn enforce_limits(&self) {
        Resource::ALL.into_iter().for_each(|resource| self.enforce_limit(resource));
    }

    fn enforce_limit(&self, resource: Resource) {
        while self.totals[resource as usize].load(Relaxed) > self.limits[resource as usize]
            && self.close_slowest(resource)
        {}
        let total = |resource: Resource| self.totals[resource as usize].load(Relaxed);
        let buffer_bytes = total(Resource::BufferBytes) * BYTES_PER_BUFFERED_BYTE;
        self.unpooled.set((total(Resource::Sockets) * SOCKET_BYTES + buffer_bytes) as usize);
    }

    /// Closes one connection that holds some of the resource. Returns false if none can be closed.
    pub fn close_slowest(&self, resource: Resource) -> bool {
        let (open, now) = (self.open.lock(), self.clock.now());
        let (mut held_by_waiting, mut senders) = (0, Vec::new());
        for connection in open.by_address.values().flat_map(HashMap::values) {
            let state = connection.0.state.lock();
            let held = state.held[resource as usize];
            held_by_waiting += if state.is_working() { 0 } else { held };
            senders.extend(state.body_began_at.map(|began_at| (began_at, held)));
        }
        let half = self.limits[resource as usize] / 2;
        // Stallers can begin their bodies too. If all were spared when they hold much, no new client would get to speak.
        let spared_max = match resource {
            // The other sockets go oldest first, so each that is spared leaves a later client less time for its body.
            Resource::Sockets if senders.iter().map(|&(_, held)| held).sum::<u64>() > half => half / 4,
            _ => half,
        };
        let spared_before = first_beyond(senders, spared_max);
        let is_spared = |began_at| spared_before.is_none_or(|limit| began_at < limit);
        let grace = match resource {
            // The buffers are mostly those of requests that the node is working on. Closing prompt clients would not help.
            Resource::BufferBytes if held_by_waiting <= half => Duration::from_secs(1),
            _ => resource.grace(),
        };
        let rank_of = |connection: &Connection, connections_of_address| {
            let state = connection.0.state.lock();
            let (lag, held) =
                (now.saturating_duration_since(state.kept_pace_until), state.held[resource as usize]);
            let may_close = !state.is_working() && !state.is_closed && held > 0 && lag >= grace;
            may_close.then_some(ClosingRank {
                connections_of_address,
                lag_seconds: lag.as_secs(),
                is_not_spared: !state.body_began_at.is_some_and(is_spared),
                held,
                lag,
            })
        };
        let candidates = open.by_address.values().flat_map(|peers| {
            peers.values().filter_map(|connection| Some((rank_of(connection, peers.len())?, connection)))
        });
        let Some((_, slowest)) = candidates.max_by_key(|(rank, _)| *rank) else { return false };
        slowest.close_unless_working();
        true
    }
}

/// Of bodies that each began at some time and hold some amount, when the first began that took them past `held_max`.
fn first_beyond(mut senders: Vec<(Instant, u64)>, held_max: u64) -> Option<Instant> {
    senders.sort_unstable();
    let mut total = 0;
    senders.into_iter().find_map(|(began_at, held)| {
        total += held;
        (total > held_max).then_some(began_at)
    })
}

impl Connection {
    /// The connection that a request came by.
    pub fn of(head: &Parts) -> Self {
        head.extensions.get::<Self>().expect("the listener gives one to every request").clone()
    }

    /// Its client's, as text.
    pub fn address(&self) -> &Arc<str> {
        &self.0.address
    }

    pub fn hang_up(&self) -> &HangUp {
        &self.0.hang_up
    }

    /// Completes when the connection must make way.
    pub async fn closing(&self) {
        self.0.closing.cancelled().await;
    }

    /// Counts `amount` against the resource's limit until the result is dropped.
    pub fn hold(&self, resource: Resource, amount: u64) -> Hold {
        let mut hold = Hold { connection: self.clone(), resource, amount: 0 };
        hold.resize(amount);
        hold
    }

    /// Holds one of the [`Resource::Streams`]. If twice their limit are under way, a few more may wait for those that
    /// are not read to make way. That takes a while, and each has a megabyte of buffers until then.
    pub async fn begin_stream(&self) -> Option<Hold> {
        if let Some(hold) = self.try_begin_stream() {
            return Some(hold);
        }
        let _waiting = self.0.all.stream_waiters.try_acquire().ok()?;
        let wait = async {
            loop {
                sleep(STREAM_POLL_INTERVAL).await;
                if let Some(hold) = self.try_begin_stream() {
                    return hold;
                }
            }
        };
        timeout(STREAM_WAIT_MAX, wait).await.ok()
    }

    fn try_begin_stream(&self) -> Option<Hold> {
        let (all, index) = (&self.0.all, Resource::Streams as usize);
        let hold = self.hold(Resource::Streams, 1);
        (all.totals[index].load(Relaxed) <= 2 * all.limits[index]).then_some(hold)
    }

    /// Notes that the node has a request to work on, until the result is dropped.
    pub fn busy(&self) -> Busy {
        self.change(|state| {
            // A streamed answer has a second guard, and is still the same request.
            state.vintage = state.vintage.filter(|_| state.busy > 0 || state.holds_answer());
            state.busy += 1;
        });
        Busy(self.clone())
    }

    /// Notes that a request waits for more of its body, until the result is dropped.
    pub fn block_read(&self) -> BlockedRead {
        self.change(|state| state.blocked_reads += 1);
        BlockedRead(self.clone())
    }

    /// Notes that some of a request's body has come. That of a request which has been refused does not count.
    pub fn note_body(&self) {
        self.change(|state| {
            state.body_began_at = (state.busy > 0).then(|| state.body_began_at.unwrap_or_else(|| self.now()));
        });
    }

    /// Notes whether an answer waits for the client to read.
    pub fn set_write_blocked(&self, is_blocked: bool) {
        self.change(|state| state.is_write_blocked = is_blocked);
    }

    /// Credits the client with bytes that it has sent. The time before a request began is not held against it.
    pub fn count_received(&self, bytes: usize) {
        self.change(|state| {
            state.received_bytes += bytes as u64;
            if std::mem::take(&mut state.is_between_requests) {
                state.kept_pace_until = self.now();
            }
        });
        self.count_progress(bytes);
    }

    /// How much has been read from the client since it connected.
    pub fn received_bytes(&self) -> u64 {
        self.0.state.lock().received_bytes
    }

    /// Credits the client with bytes that it has sent or taken.
    pub fn count_progress(&self, bytes: usize) {
        let earned = Duration::from_secs_f64(bytes as f64 / BYTES_PER_SECOND_MIN);
        let mut state = self.0.state.lock();
        state.kept_pace_until = self.now().min(state.kept_pace_until + earned);
    }

    /// What it holds stops counting at once, or others would be closed too while it winds down.
    fn close_unless_working(&self) {
        let mut state = self.0.state.lock();
        if state.is_working() {
            return;
        }
        state.is_closed = true;
        for (total, held) in self.0.all.totals.iter().zip(std::mem::take(&mut state.held)) {
            total.fetch_sub(held, Relaxed);
        }
        self.0.closing.cancel();
    }

    fn now(&self) -> Instant {
        self.0.all.clock.now()
    }

    fn change(&self, change: impl FnOnce(&mut State)) {
        let mut state = self.0.state.lock();
        let was_working = state.is_working();
        change(&mut state);
        match (was_working, state.is_working()) {
            (false, true) => _ = self.0.all.working.fetch_add(1, Relaxed),
            (true, false) => _ = self.0.all.working.fetch_sub(1, Relaxed),
            _ => {}
        }
    }
}

/// See [`Connection::block_read`].
pub struct BlockedRead(Connection);

impl Drop for BlockedRead {
    fn drop(&mut self) {
        self.0.change(|state| state.blocked_reads -= 1);
    }
}

/// Keeps a connection on the list.
pub struct Registration {
    pub connection: Connection,
    address: IpAddr,
    id: u64,
    _socket: Hold,
}

impl Drop for Registration {
    fn drop(&mut self) {
        let by_address = &mut self.connection.0.all.open.lock().by_address;
        let peers = by_address.get_mut(&self.address).expect("a registered connection is listed");
        peers.remove(&self.id);
        if peers.is_empty() {
            by_address.remove(&self.address);
        }
    }
}

/// See [`Connection::busy`].
pub struct Busy(Connection);

impl Drop for Busy {
    fn drop(&mut self) {
        // The time that the node took is not held against the client.
        self.0.change(|state| {
            state.busy -= 1;
            state.kept_pace_until = self.0.now();
            state.is_between_requests = state.busy == 0;
            state.body_began_at = None;
        });
    }
}

/// Some of a [`Resource`], held by one connection.
pub struct Hold {
    connection: Connection,
    resource: Resource,
    amount: u64,
}

impl Hold {
    /// It always succeeds. If that passes the limit, slow connections are closed, and perhaps this one.
    pub fn resize(&mut self, amount: u64) {
        let (before, index) = (std::mem::replace(&mut self.amount, amount), self.resource as usize);
        if amount == before {
            return;
        }
        let Shared { all, state, .. } = &*self.connection.0;
        {
            let mut state = state.lock();
            if state.is_closed {
                return;
            }
            state.held[index] = state.held[index] + amount - before;
            // The addition wraps around, which makes it a subtraction if the hold has shrunk.
            all.totals[index].fetch_add(amount.wrapping_sub(before), Relaxed);
        }
        if amount > before && self.resource.grace().is_zero() {
            all.enforce_limit(self.resource);
        }
    }
}

impl hexad_runtime::Meter for Hold {
    fn report(&mut self, held_bytes: usize) {
        self.resize(held_bytes as u64);
    }
}

impl Drop for Hold {
    fn drop(&mut self) {
        self.resize(0);
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use futures::FutureExt;
    use tokio::time::advance;

    use super::*;

    const CAPACITY: Capacity =
        Capacity { sockets: 4, buffer_bytes: 1 << 20, streams: 1, spool_bytes: 1 << 30 };

    /// A connection that is the only one.
    pub(crate) fn lone_connection() -> Connection {
        Connections::new(CAPACITY, &Memory::new(128 << 20)).register([127, 0, 0, 1].into()).connection.clone()
    }

    async fn connect(all: &Arc<Connections>, host: u8) -> Registration {
        advance(Duration::from_secs(1)).await;
        all.register([10, 0, 0, host].into())
    }

    fn is_closed(registration: &Registration) -> bool {
        registration.connection.closing().now_or_never().is_some()
    }

    #[tokio::test(start_paused = true)]
    async fn buffers_count_twice_in_the_nodes_total_until_they_are_freed() {
        let memory = Memory::new(128 << 20);
        let all = Connections::new(CAPACITY, &memory);
        let client = connect(&all, 1).await;
        let idle_bytes = memory.total_bytes();
        let buffer = client.connection.hold(Resource::BufferBytes, 100_000);
        assert_eq!(memory.total_bytes(), idle_bytes + 200_000);
        drop(buffer);
        all.enforce_limits();
        assert_eq!(memory.total_bytes(), idle_bytes);
    }

    #[tokio::test(start_paused = true)]
    async fn the_longest_idle_connection_of_the_busiest_address_makes_way() {
        let all = Connections::new(CAPACITY, &Memory::new(128 << 20));
        let (stranger, working) = (connect(&all, 1).await, connect(&all, 2).await);
        let _request = working.connection.busy();
        let (old, young) = (connect(&all, 2).await, connect(&all, 2).await);
        let new = connect(&all, 2).await;
        assert_eq!(
            [&stranger, &working, &old, &young, &new].map(is_closed),
            [false, false, true, false, false]
        );
    }

    #[tokio::test(start_paused = true)]
    async fn a_prompt_client_outlasts_a_burst_of_larger_requests_that_stall() {
        let all = Connections::new(CAPACITY, &Memory::new(128 << 20));
        // It has been idle for longer than the others, as a connection in a client's pool may have.
        let (prompt, first, second) =
            (connect(&all, 1).await, connect(&all, 1).await, connect(&all, 1).await);
        prompt.connection.count_received(1_000);
        let _half = prompt.connection.hold(Resource::BufferBytes, 1_000);
        advance(Duration::from_millis(200)).await;
        let _heads = [&first, &second].map(|Registration { connection, .. }| {
            connection.count_received(600_000);
            connection.hold(Resource::BufferBytes, 600_000)
        });
        assert!(!is_closed(&prompt) && is_closed(&first) != is_closed(&second));
    }

    /// A connection that waits for more of a body which it has begun.
    async fn sender(all: &Arc<Connections>) -> (Registration, Busy, BlockedRead) {
        advance(Duration::from_millis(10)).await;
        let registration = all.register([10, 0, 0, 1].into());
        let (busy, blocked) = (registration.connection.busy(), registration.connection.block_read());
        registration.connection.note_body();
        (registration, busy, blocked)
    }

    #[tokio::test(start_paused = true)]
    async fn a_client_in_the_middle_of_its_body_outlasts_a_burst_of_silent_ones_and_of_smaller_heads() {
        let all = Connections::new(CAPACITY, &Memory::new(128 << 20));
        let (prompt, _busy, _blocked) = sender(&all).await;
        let _half = prompt.connection.hold(Resource::BufferBytes, 450_000);
        advance(Duration::from_millis(200)).await;
        let crowd = [(); 8].map(|()| all.register([10, 0, 0, 1].into()));
        let _heads = crowd.each_ref().map(|it| it.connection.hold(Resource::BufferBytes, 400_000));
        assert!(!is_closed(&prompt));
    }

    #[tokio::test(start_paused = true)]
    async fn a_client_in_the_middle_of_its_body_outlasts_a_later_burst_of_smaller_bodies() {
        let all = Connections::new(Capacity { sockets: 100, ..CAPACITY }, &Memory::new(128 << 20));
        let (prompt, _busy, _blocked) = sender(&all).await;
        let _half = prompt.connection.hold(Resource::BufferBytes, 100_000);
        let mut crowd = Vec::new();
        for _ in 0..40 {
            let staller = sender(&all).await;
            crowd.push((staller.0.connection.hold(Resource::BufferBytes, 50_000), staller));
        }
        assert!(!is_closed(&prompt) && crowd.iter().any(|(_, (staller, ..))| is_closed(staller)));
    }

    #[tokio::test(start_paused = true)]
    async fn a_prompt_client_is_not_closed_for_heads_that_are_still_being_checked() {
        let all = Connections::new(CAPACITY, &Memory::new(128 << 20));
        let (prompt, _busy, _blocked) = sender(&all).await;
        let _half = prompt.connection.hold(Resource::BufferBytes, 1_000);
        let other = all.register([10, 0, 0, 1].into());
        let _checked = (other.connection.busy(), other.connection.hold(Resource::BufferBytes, 2 << 20));
        assert!(!is_closed(&prompt));
        advance(Duration::from_secs(1)).await;
        all.enforce_limits();
        assert!(is_closed(&prompt));
    }

    #[tokio::test(start_paused = true)]
    async fn a_crowd_that_has_begun_its_bodies_does_not_keep_a_new_client_out() {
        let all = Connections::new(CAPACITY, &Memory::new(128 << 20));
        let crowd = [sender(&all).await, sender(&all).await, sender(&all).await];
        advance(Duration::from_millis(10)).await;
        let new = all.register([10, 0, 0, 1].into());
        let _next = sender(&all).await;
        assert!(is_closed(&crowd[0].0) && !is_closed(&new));
    }

    #[tokio::test(start_paused = true)]
    async fn a_sender_keeps_its_socket_before_a_crowd_of_senders_and_in_the_middle_of_one() {
        for (before, after) in [(0, 60), (40, 30)] {
            let all = Connections::new(Capacity { sockets: 40, ..CAPACITY }, &Memory::new(128 << 20));
            let mut senders = Vec::new();
            for _ in 0..before + 1 + after {
                senders.push(sender(&all).await);
            }
            assert!(!is_closed(&senders[before].0), "{before} came before it, and {after} after");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_stall_of_the_node_is_not_held_against_a_prompt_client() {
        for (stall_ms, sweeps_first) in [(1_500, false), (1_500, true), (600_000, false)] {
            let all = Connections::new(CAPACITY, &Memory::new(128 << 20));
            let (prompt, _busy, _blocked) = sender(&all).await;
            all.next_sweep().await;
            advance(Duration::from_millis(stall_ms)).await;
            if sweeps_first {
                all.next_sweep().await;
            }
            let crowd = [(); 8].map(|()| all.register([10, 0, 0, 1].into()));
            assert!(!is_closed(&prompt) && crowd.iter().any(is_closed), "after {stall_ms} ms");

            // The time in which the node runs still counts.
            for _ in 0..10 {
                all.next_sweep().await;
            }
            let _crowd = [(); 8].map(|()| all.register([10, 0, 0, 1].into()));
            assert!(is_closed(&prompt));
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_stream_that_is_not_read_makes_way_only_when_there_are_too_many() {
        let all = Connections::new(CAPACITY, &Memory::new(128 << 20));
        let stalled = connect(&all, 1).await;
        let _held = (stalled.connection.busy(), stalled.connection.hold(Resource::Streams, 1));
        stalled.connection.set_write_blocked(true);
        let other = connect(&all, 1).await;
        all.enforce_limits();
        assert!(!is_closed(&stalled));

        let _held = (other.connection.busy(), other.connection.hold(Resource::Streams, 1));
        all.enforce_limits();
        assert!(is_closed(&stalled) && !is_closed(&other));
    }
}
