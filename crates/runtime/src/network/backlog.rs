//! What all of a node's connections hold together, in one direction.
//!
//! A bound for each connection is no bound for a node with a thousand peers. So frames are counted while they
//! wait for a socket, and while they arrive. When the count is at its limit:
//!
//! - a call waits before it is encoded, and a large frame waits in the kernel before it is read;
//! - a connection that holds a share of it and has stalled is broken, so that frozen peers keep no room;
//! - replies and one-way messages, which cannot wait, get as much room again, and beyond that are lost.
//!
//! This cannot deadlock, because room is held only by bytes on their way through a socket. They wait for no
//! handler and no caller, and if they do not move they are dropped.

use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use tokio::sync::Notify;
use tokio::time::sleep;

use crate::{Memory, Unpooled};

/// The limit is this part of the node's memory budget, and comes out of what no pool gets.
const BUDGET_PARTS: usize = 16;
const LIMIT_BYTES_MIN: usize = 8 << 20;
/// Votes, acknowledgements and errors are this small. They are never lost for want of room.
const SMALL_BYTES: usize = 1 << 10;
/// A stall is counted in ticks, so that a node that was frozen does not blame its peers.
pub(super) const TICK: Duration = Duration::from_millis(250);
/// Long enough for TCP to send a lost packet twice more.
const CROWDED_TICKS_MAX: u32 = 3;
const STALLED_TICKS_MAX: u32 = 32;

pub(super) struct Backlog {
    limit_bytes: usize,
    bytes: AtomicUsize,
    /// Follows `bytes`.
    unpooled: Unpooled,
    /// It is no longer crowded.
    eased: Notify,
}

/// A share of the backlog, which is given back when this is dropped.
pub(super) struct Held {
    backlog: Arc<Backlog>,
    bytes: usize,
}

impl Backlog {
    pub fn new(memory: &Memory) -> Arc<Self> {
        let limit_bytes = (memory.budget() / BUDGET_PARTS).max(LIMIT_BYTES_MIN);
        Arc::new(Self {
            limit_bytes,
            bytes: AtomicUsize::new(0),
            unpooled: memory.unpooled(),
            eased: Notify::new(),
        })
    }

    pub fn bytes(&self) -> usize {
        self.bytes.load(SeqCst)
    }

    /// Up to here a frame of any size is let in. Above, only those that fit, so that they overtake larger ones.
    fn crowded_bytes(&self) -> usize {
        self.limit_bytes / 4 * 3
    }

    pub fn is_crowded(&self) -> bool {
        self.bytes() > self.crowded_bytes()
    }

    pub async fn has_room_for(&self, frame_bytes: usize) {
        let bytes_max = self.limit_bytes.saturating_sub(frame_bytes).max(self.crowded_bytes());
        while self.bytes() > bytes_max {
            let mut eased = pin!(self.eased.notified());
            eased.as_mut().enable();
            if self.bytes() > bytes_max {
                eased.await;
            }
        }
    }

    /// Whether a frame that cannot wait may be queued.
    pub fn takes(&self, frame_bytes: usize) -> bool {
        frame_bytes <= SMALL_BYTES || self.bytes() <= 2 * self.limit_bytes
    }

    pub fn hold(self: &Arc<Self>, bytes: usize) -> Held {
        let mut held = Held { backlog: self.clone(), bytes: 0 };
        held.grow(bytes);
        held
    }

    /// Waits for a step of a connection that has `held_bytes` of the backlog, unless that takes too long.
    pub async fn unless_stalled<T>(
        &self,
        held_bytes: impl Fn() -> usize,
        step: impl Future<Output = io::Result<T>>,
    ) -> io::Result<T> {
        let stalled = async {
            for ticks in 1..=STALLED_TICKS_MAX {
                sleep(TICK).await;
                let is_in_the_way = self.bytes() > self.crowded_bytes() && held_bytes() > SMALL_BYTES;
                if is_in_the_way && ticks >= CROWDED_TICKS_MAX {
                    break;
                }
            }
        };
        tokio::select! {
            biased;
            outcome = step => outcome,
            () = stalled => Err(io::Error::other("it has stalled")),
        }
    }
}

impl Held {
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn grow(&mut self, bytes: usize) {
        let before = self.backlog.bytes.fetch_add(bytes, SeqCst);
        self.backlog.unpooled.set(before + bytes);
        self.bytes += bytes;
    }

    /// Gives `bytes` back, or all that it holds if that is less.
    pub fn shrink(&mut self, bytes: usize) {
        let bytes = bytes.min(self.bytes);
        self.bytes -= bytes;
        let before = self.backlog.bytes.fetch_sub(bytes, SeqCst);
        self.backlog.unpooled.set(before - bytes);
        if (before - bytes..before).contains(&self.backlog.crowded_bytes()) {
            self.backlog.eased.notify_waiters();
        }
    }
}

impl Drop for Held {
    fn drop(&mut self) {
        self.shrink(self.bytes);
    }
}
