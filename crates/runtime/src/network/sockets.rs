//! The memory that all connections between this node and its peers take, whichever side dialled.
//!
//! Each is charged for being open, and for the record and the frame that it is in the middle of. When they pass their
//! part of the budget, those on which nothing has moved for longest are closed: the idle and the stalled. The next
//! message dials again. Connections between voters carry heartbeats, and so are the last to go.
//!
//! A busy node has no memory to spare for hundreds of them. So all but the first few are taken out of its pools, and
//! while the whole node is short of memory they get only a part of their limit.

use std::io;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};
use std::task::{Context, Waker};

use parking_lot::Mutex;
use tokio::time::Instant;

use super::metered::Meter;
use crate::{Memory, Pool, Reservation};

/// The limit is this part of the node's memory budget.
const BUDGET_PARTS: usize = 8;
/// While the node is short of memory, they keep one part in this many of the limit.
const GUARANTEED_PARTS: usize = 4;
/// They are taken out of the pools in whole steps of this size, so a small cluster's connections never are.
const POOL_STEP_BYTES: usize = 2 << 20;
/// Each gives the whole amount. Connections are small, long-lived and scattered among a busy node's other memory, and
/// were measured to keep about twice their size resident.
const GIVING_POOLS: [Pool; 2] = [Pool::Cache, Pool::Query];
/// An idle connection's task, queues and socket, and with TLS its keys and its smallest buffer.
pub(super) const PLAIN_BYTES: usize = 4 << 10;
pub(super) const TLS_BYTES: usize = 12 << 10;

pub(super) struct Sockets {
    memory: Memory,
    limit_bytes: usize,
    /// Of those that have not been told to close.
    bytes: AtomicUsize,
    open: Mutex<Vec<Weak<Socket>>>,
    /// One for each of the [`GIVING_POOLS`].
    reservations: Mutex<[Reservation; 2]>,
    /// What each of them holds, to be read without the lock.
    reserved_bytes: AtomicUsize,
}

struct Socket {
    all: Arc<Sockets>,
    state: Mutex<State>,
}

struct State {
    bytes: usize,
    moved_at: Instant,
    is_closed: bool,
    /// Of the task that reads from it.
    reader: Option<Waker>,
}

/// Charges one layer of one connection.
pub(super) struct SocketMeter {
    socket: Arc<Socket>,
    bytes: usize,
}

impl Sockets {
    pub fn new(memory: &Memory) -> Arc<Self> {
        Arc::new(Self {
            memory: memory.clone(),
            limit_bytes: memory.budget() / BUDGET_PARTS,
            bytes: AtomicUsize::new(0),
            open: Mutex::default(),
            reservations: Mutex::new(GIVING_POOLS.map(|pool| memory.empty(pool))),
            reserved_bytes: AtomicUsize::new(0),
        })
    }

    /// Adds a connection that takes `idle_bytes` for as long as any of its meters lasts. That may close others.
    pub fn add(self: &Arc<Self>, idle_bytes: usize) -> SocketMeter {
        let state = State { bytes: 0, moved_at: Instant::now(), is_closed: false, reader: None };
        let socket = Arc::new(Socket { all: self.clone(), state: Mutex::new(state) });
        let mut open = self.open.lock();
        // Those that have gone are forgotten before the list grows.
        if open.len() == open.capacity() {
            open.retain(|socket| socket.strong_count() > 0);
        }
        open.push(Arc::downgrade(&socket));
        drop(open);
        socket.charge(0, idle_bytes);
        SocketMeter { socket, bytes: 0 }
    }

    /// Brings the reservations in line with what the connections take now.
    fn update_reservations(&self) {
        let due_bytes = || self.bytes.load(Relaxed) / POOL_STEP_BYTES * POOL_STEP_BYTES;
        while due_bytes() != self.reserved_bytes.load(Relaxed) {
            let mut reservations = self.reservations.lock();
            let bytes = due_bytes();
            for reservation in reservations.iter_mut() {
                reservation.shrink(reservation.bytes().saturating_sub(bytes));
                reservation.force_grow(bytes - reservation.bytes());
            }
            self.reserved_bytes.store(bytes, Relaxed);
        }
    }

    fn must_close_some(&self) -> bool {
        let bytes = self.bytes.load(Relaxed);
        bytes > self.limit_bytes
            || (bytes > self.limit_bytes / GUARANTEED_PARTS && self.memory.is_short_of(0))
    }

    /// Closes a sixteenth of them, so that the list is not sorted for every new connection.
    fn close_quietest(&self) {
        let open = self.open.lock();
        if !self.must_close_some() {
            return;
        }
        let kept_bytes = self.bytes.load(Relaxed).min(self.limit_bytes) / 16 * 15;
        let mut sockets: Vec<Arc<Socket>> = open.iter().filter_map(Weak::upgrade).collect();
        sockets.sort_by_cached_key(|socket| socket.state.lock().moved_at);
        let is_over = |_: &&Arc<Socket>| self.bytes.load(Relaxed) > kept_bytes;
        sockets.iter().take_while(is_over).for_each(|socket| socket.close());
        tracing::warn!(open = sockets.len(), "closing the quietest connections of peers, for want of memory");
    }
}

impl Socket {
    fn charge(&self, old_bytes: usize, new_bytes: usize) {
        let mut state = self.state.lock();
        state.moved_at = Instant::now();
        if state.is_closed || old_bytes == new_bytes {
            return;
        }
        state.bytes = state.bytes + new_bytes - old_bytes;
        // The addition wraps around, which makes it a subtraction if the charge has shrunk.
        self.all.bytes.fetch_add(new_bytes.wrapping_sub(old_bytes), Relaxed);
        drop(state);
        if self.all.must_close_some() {
            self.all.close_quietest();
        }
        self.all.update_reservations();
    }

    /// What it holds stops counting at once, or others would be closed too while it winds down.
    fn close(&self) {
        let mut state = self.state.lock();
        state.is_closed = true;
        self.all.bytes.fetch_sub(std::mem::take(&mut state.bytes), Relaxed);
        if let Some(reader) = state.reader.take() {
            reader.wake();
        }
    }
}

impl Drop for Socket {
    fn drop(&mut self) {
        self.all.bytes.fetch_sub(self.state.get_mut().bytes, Relaxed);
        self.all.update_reservations();
    }
}

impl SocketMeter {
    /// A meter for another layer of the same connection.
    pub fn another(&self) -> Self {
        Self { socket: self.socket.clone(), bytes: 0 }
    }
}

impl Meter for SocketMeter {
    fn report(&mut self, held_bytes: usize) {
        self.socket.charge(std::mem::replace(&mut self.bytes, held_bytes), held_bytes);
    }

    fn check_open(&self, context: &Context<'_>) -> io::Result<()> {
        let mut state = self.socket.state.lock();
        if state.is_closed {
            return Err(io::Error::other("this node has no memory for so many connections"));
        }
        if !state.reader.as_ref().is_some_and(|reader| reader.will_wake(context.waker())) {
            state.reader = Some(context.waker().clone());
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use futures::FutureExt;
    use tokio::io::{AsyncReadExt, AsyncWriteExt, DuplexStream, duplex};

    use super::super::frame::{Kind, encode, seal};
    use super::super::metered::Metered;
    use super::*;

    type Connection = (Metered<DuplexStream, SocketMeter>, DuplexStream);

    /// Fails if the connection has been closed.
    async fn pass((ours, theirs): &mut Connection, bytes: &[u8]) -> io::Result<()> {
        tokio::time::advance(Duration::from_millis(1)).await;
        theirs.write_all(bytes).await?;
        ours.read_exact(&mut vec![0; bytes.len()]).await.map(drop)
    }

    #[tokio::test(start_paused = true)]
    async fn idle_and_stalled_connections_make_way_for_one_that_is_in_use() {
        let frame = seal(encode(&vec![0u8; 16_000]).unwrap(), Kind::Send, 0, 0);
        for (sent_bytes, cost_bytes) in [(frame.len(), TLS_BYTES), (frame.len() - 1, TLS_BYTES + 16_000)] {
            let sockets = Sockets::new(&Memory::new(8 << 20));
            let connect = || {
                let (ours, theirs) = duplex(64 << 10);
                (Metered::frames(ours, sockets.add(TLS_BYTES)), theirs)
            };
            let (mut busy, mut crowd) = (connect(), Vec::new());
            for _ in 0..400 {
                crowd.push(connect());
                pass(crowd.last_mut().unwrap(), &frame[..sent_bytes]).await.unwrap();
                for piece in [&frame[..7], &frame[7..100], &frame[100..]] {
                    pass(&mut busy, piece).await.unwrap();
                }
            }
            crowd.retain_mut(|(ours, _)| tokio::task::unconstrained(ours.read_u8()).now_or_never().is_none());
            let held_bytes = crowd.len() * cost_bytes;
            assert!(
                (sockets.limit_bytes * 3 / 4..=sockets.limit_bytes).contains(&held_bytes),
                "{held_bytes}"
            );
            drop((busy, crowd));
            assert_eq!(sockets.bytes.load(Relaxed), 0);
        }
    }

    #[tokio::test]
    async fn many_connections_take_their_memory_out_of_the_pools() {
        let memory = Memory::new(128 << 20);
        let (sockets, used) = (Sockets::new(&memory), || GIVING_POOLS.map(|pool| memory.used(pool)));
        let mut open: Vec<_> = (0..1024).map(|_| sockets.add(TLS_BYTES)).collect();
        assert_eq!(used(), [12 << 20; 2]);
        open.truncate(100);
        assert_eq!(used(), [0; 2]);
    }

    #[tokio::test]
    async fn on_a_node_that_is_short_of_memory_they_keep_only_their_guaranteed_part() {
        let memory = Memory::new(128 << 20);
        let (sockets, others) = (Sockets::new(&memory), memory.unpooled());
        others.set(memory.budget());
        let _open: Vec<_> = (0..1024).map(|_| sockets.add(TLS_BYTES)).collect();
        assert!((3 << 20..=4 << 20).contains(&sockets.bytes.load(Relaxed)));
    }
}
