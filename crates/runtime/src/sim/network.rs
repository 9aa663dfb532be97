//! Byte streams between simulated nodes, which behave as TCP does under faults.
//!
//! A stream never loses or reorders bytes and carries on: a cut holds them up, and a loss ends the stream.
//! Messages are reordered, lost and delivered late all the same, because a pair of nodes has several streams
//! and gives up on those that stall.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, Waker, ready};
use std::time::Duration;

use futures::future::BoxFuture;
use hexad_model::NodeId;
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::time::{Instant, Sleep, sleep, sleep_until};

use super::World;
use super::datagrams::End;
use crate::network::{Answered, Dialer, Stream, TrafficClass};
use crate::{Memory, Network, Random, Tasks};

/// A writer waits once this much is on its way.
const WINDOW_BYTES: usize = 1 << 20;
const MACHINE_BYTES_PER_SECOND: f64 = 170e6;
const RARE_DELAY_CHANCE: f64 = 0.02;
const DUPLICATE_CHANCE: f64 = 0.01;

#[derive(Clone)]
pub(super) struct Switch(Arc<Mutex<State>>);

struct State {
    random: Random,
    listeners: BTreeMap<NodeId, Network>,
    /// Of the nodes that must be dialled at the right address.
    addresses: BTreeMap<NodeId, String>,
    /// Processes on machines that have been replaced, by their addresses.
    replaced: BTreeMap<String, Network>,
    cuts: BTreeSet<(NodeId, NodeId)>,
    /// The connections that the first node dials to the second carry nothing, in either direction.
    cut_calls: BTreeSet<(NodeId, NodeId)>,
    isolated: BTreeSet<NodeId>,
    /// Readers whose bytes are behind a cut.
    held_up: Vec<Waker>,
    usual_delay: Duration,
    rare_delay: Duration,
    least_delay: Duration,
    loss: f64,
    datagram_loss: f64,
    dial_time: Duration,
    slow_dials: usize,
    write_cost: Duration,
    /// When each node will have passed on all that it has sent or received.
    free_at: BTreeMap<NodeId, Instant>,
}

impl State {
    fn is_cut(&self, from: NodeId, to: NodeId) -> bool {
        self.cuts.contains(&(from, to)) || self.isolated.contains(&from) || self.isolated.contains(&to)
    }

    /// How long it takes until so many `bytes` have left `node`, or entered it.
    fn pass(&mut self, node: NodeId, bytes: usize) -> Duration {
        if self.write_cost.is_zero() {
            return Duration::ZERO;
        }
        let (now, cost) = (Instant::now(), Duration::from_secs_f64(bytes as f64 / MACHINE_BYTES_PER_SECOND));
        let free_at = self.free_at.entry(node).or_insert(now);
        *free_at = now.max(*free_at) + self.write_cost + cost;
        *free_at - now
    }

    fn delay(&self) -> Duration {
        let longest = if self.random.chance(RARE_DELAY_CHANCE) { self.rare_delay } else { self.usual_delay };
        self.least_delay + self.random.duration(Duration::ZERO, longest)
    }
}

impl Switch {
    pub fn new(random: Random) -> Self {
        Self(Arc::new(Mutex::new(State {
            random,
            listeners: BTreeMap::new(),
            addresses: BTreeMap::new(),
            replaced: BTreeMap::new(),
            cuts: BTreeSet::new(),
            cut_calls: BTreeSet::new(),
            isolated: BTreeSet::new(),
            held_up: Vec::new(),
            usual_delay: Duration::from_millis(2),
            rare_delay: Duration::from_millis(2),
            least_delay: Duration::ZERO,
            loss: 0.0,
            datagram_loss: 0.0,
            dial_time: Duration::ZERO,
            slow_dials: 0,
            write_cost: Duration::ZERO,
            free_at: BTreeMap::new(),
        })))
    }

    pub fn plug_in(&self, node: NodeId, memory: &Memory, tasks: &Tasks) -> Network {
        let network = Network::new(node, World::CLUSTER, memory, tasks, Port { switch: self.clone(), node });
        self.0.lock().listeners.insert(node, network.clone());
        network
    }

    pub fn unplug(&self, node: NodeId) {
        let _listener = self.0.lock().listeners.remove(&node);
    }

    pub fn keep_at_old_address(&self, node: NodeId) {
        let mut state = self.0.lock();
        let listener = state.listeners.remove(&node);
        let address = state.addresses.get(&node).cloned();
        state.replaced.extend(address.zip(listener));
    }

    pub fn unplug_replaced(&self) {
        let _listeners = std::mem::take(&mut self.0.lock().replaced);
    }

    pub fn set_address(&self, node: NodeId, address: &str) {
        self.0.lock().addresses.insert(node, address.to_owned());
    }

    pub fn set_cut(&self, from: NodeId, to: NodeId, is_cut: bool) {
        self.rewire(|state| set_member(&mut state.cuts, (from, to), is_cut));
    }

    pub fn cut_calls(&self, from: NodeId, to: NodeId) {
        self.0.lock().cut_calls.insert((from, to));
    }

    pub fn set_isolated(&self, node: NodeId, is_isolated: bool) {
        self.rewire(|state| set_member(&mut state.isolated, node, is_isolated));
    }

    pub fn heal(&self) {
        self.rewire(|state| (state.cuts, state.cut_calls, state.isolated) = Default::default());
    }

    pub fn set_delay(&self, usual: Duration, rare: Duration) {
        let mut state = self.0.lock();
        (state.usual_delay, state.rare_delay) = (usual, rare);
    }

    pub fn set_least_delay(&self, delay: Duration) {
        self.0.lock().least_delay = delay;
    }

    pub fn set_write_cost(&self, cost: Duration) {
        self.0.lock().write_cost = cost;
    }

    pub fn set_loss(&self, probability: f64) {
        self.0.lock().loss = probability;
    }

    pub fn set_datagram_loss(&self, probability: f64) {
        self.0.lock().datagram_loss = probability;
    }

    /// One for each copy of a datagram that will arrive.
    pub fn datagram_delays(&self) -> Vec<Duration> {
        let state = self.0.lock();
        let is_lost = state.random.chance(state.loss.max(state.datagram_loss));
        let copies = if is_lost { 0 } else { 1 + usize::from(state.random.chance(DUPLICATE_CHANCE)) };
        (0..copies).map(|_| state.delay()).collect()
    }

    pub fn passes(&self, from: NodeId, to: NodeId, dialled: (NodeId, NodeId)) -> bool {
        let state = self.0.lock();
        !state.is_cut(from, to) && !state.cut_calls.contains(&dialled)
    }

    pub fn set_dial_time(&self, time: Duration) {
        self.0.lock().dial_time = time;
    }

    pub fn slow_dials(&self) -> usize {
        self.0.lock().slow_dials
    }

    fn rewire(&self, change: impl FnOnce(&mut State)) {
        let mut state = self.0.lock();
        change(&mut state);
        state.held_up.drain(..).for_each(Waker::wake);
    }

    fn pipe(&self, from: NodeId, to: NodeId, dialled: (NodeId, NodeId)) -> (Box<Writer>, Box<Reader>) {
        let pipe = Arc::<Mutex<Pipe>>::default();
        let timer = Box::pin(sleep_until(Instant::now()));
        let reader =
            Reader { switch: self.clone(), from, to, dialled, pipe: pipe.clone(), timer, has_entered: false };
        (Box::new(Writer { switch: self.clone(), from, pipe }), Box::new(reader))
    }
}

fn set_member<T: Ord>(set: &mut BTreeSet<T>, item: T, is_member: bool) {
    if is_member {
        set.insert(item);
    } else {
        set.remove(&item);
    }
}

struct Port {
    switch: Switch,
    node: NodeId,
}

impl Dialer for Port {
    fn dial(
        &self,
        to: NodeId,
        address: Option<String>,
        traffic_class: TrafficClass,
    ) -> BoxFuture<'_, io::Result<Answered<'_>>> {
        Box::pin(async move {
            let delay = {
                let mut state = self.switch.0.lock();
                state.slow_dials += usize::from(!state.dial_time.is_zero());
                state.dial_time + state.delay()
            };
            sleep(delay).await;
            let (is_cut, listener) = {
                let state = self.switch.0.lock();
                let is_there = state.addresses.get(&to).is_none_or(|real| Some(real) == address.as_ref());
                (
                    state.is_cut(self.node, to)
                        || state.is_cut(to, self.node)
                        || state.cut_calls.contains(&(self.node, to)),
                    match is_there {
                        true => state.listeners.get(&to).cloned(),
                        false => address.and_then(|address| state.replaced.get(&address)).cloned(),
                    },
                )
            };
            if is_cut {
                return std::future::pending().await;
            }
            let listener = listener.ok_or(io::ErrorKind::ConnectionRefused)?;
            let (our_writer, their_reader) = self.switch.pipe(self.node, to, (self.node, to));
            let (their_writer, our_reader) = self.switch.pipe(to, self.node, (self.node, to));
            let [our_door, their_door] = End::pair(&self.switch, self.node, to);
            listener.accept(traffic_class, async {
                Ok(Stream { reader: their_reader, writer: their_writer, is_proven: true, door: their_door })
            });
            Ok(Stream { reader: our_reader, writer: our_writer, is_proven: true, door: our_door }.into())
        })
    }
}

/// One direction of a stream.
#[derive(Default)]
struct Pipe {
    /// Each with the time at which it arrives. An empty one is the end of the stream.
    segments: VecDeque<(Instant, VecDeque<u8>)>,
    bytes: usize,
    reader: Option<Waker>,
    writer: Option<Waker>,
}

impl Pipe {
    fn push(&mut self, delay: Duration, bytes: &[u8]) {
        self.segments.push_back((Instant::now() + delay, bytes.to_vec().into()));
        self.bytes += bytes.len();
        self.reader.take().into_iter().for_each(Waker::wake);
    }
}

struct Writer {
    switch: Switch,
    from: NodeId,
    pipe: Arc<Mutex<Pipe>>,
}

impl AsyncWrite for Writer {
    fn poll_write(self: Pin<&mut Self>, context: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        let (mut state, mut pipe) = (self.switch.0.lock(), self.pipe.lock());
        if pipe.bytes >= WINDOW_BYTES {
            pipe.writer = Some(context.waker().clone());
            return Poll::Pending;
        }
        if state.random.chance(state.loss) {
            return Poll::Ready(Err(io::ErrorKind::ConnectionReset.into()));
        }
        let bytes = &bytes[..bytes.len().min(WINDOW_BYTES)];
        pipe.push(state.pass(self.from, bytes.len()) + state.delay(), bytes);
        Poll::Ready(Ok(bytes.len()))
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }
}

impl Drop for Writer {
    fn drop(&mut self) {
        let delay = self.switch.0.lock().delay();
        self.pipe.lock().push(delay, &[]);
    }
}

struct Reader {
    switch: Switch,
    from: NodeId,
    to: NodeId,
    /// Who dialled whom.
    dialled: (NodeId, NodeId),
    pipe: Arc<Mutex<Pipe>>,
    timer: Pin<Box<Sleep>>,
    /// Whether the first segment has had its place in this node's queue.
    has_entered: bool,
}

impl AsyncRead for Reader {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let this = self.get_mut();
        let (mut state, pipe) = (this.switch.0.lock(), &mut *this.pipe.lock());
        let Some((arrival, segment)) = pipe.segments.front_mut() else {
            pipe.reader = Some(context.waker().clone());
            return Poll::Pending;
        };
        loop {
            if *arrival > Instant::now() {
                this.timer.as_mut().reset(*arrival);
                ready!(this.timer.as_mut().poll(context));
            }
            if std::mem::replace(&mut this.has_entered, true) {
                break;
            }
            // Timers go by whole milliseconds, and would make a short wait several times as long.
            *arrival =
                Instant::now() + Duration::from_millis(state.pass(this.to, segment.len()).as_millis() as u64);
        }
        if state.is_cut(this.from, this.to) || state.cut_calls.contains(&this.dialled) {
            state.held_up.push(context.waker().clone());
            return Poll::Pending;
        }
        let len = segment.len().min(buffer.remaining());
        buffer.put_slice(&segment.make_contiguous()[..len]);
        segment.drain(..len);
        if len > 0 && segment.is_empty() {
            pipe.segments.pop_front();
            this.has_entered = false;
        }
        pipe.bytes -= len;
        pipe.writer.take().into_iter().for_each(Waker::wake);
        Poll::Ready(Ok(()))
    }
}
