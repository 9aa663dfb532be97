//! Frames that wait for a connection's socket. Small ones are joined, so that they share a system call.

use std::collections::VecDeque;
use std::io;
use std::pin::pin;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::io::{AsyncWrite, AsyncWriteExt};
use tokio::sync::Notify;

use super::TrafficClass;
use super::backlog::{Backlog, Held};

/// Above this, callers wait, and a peer's further requests are left unread.
const FULL_BYTES: usize = 2 << 20;
/// Frames are copied together up to this size. Beyond it, the copy costs more than the system call.
const JOINED_BYTES: usize = 32 << 10;

pub(super) struct Outbox {
    backlog: Arc<Backlog>,
    queue: Mutex<Queue>,
    filled: Notify,
    drained: Notify,
    /// Whether fewer writes matter more than the soonest one.
    gathers: bool,
}

struct Queue {
    chunks: VecDeque<Vec<u8>>,
    /// The chunks, and the one that is being written.
    held: Held,
    closed: bool,
}

impl Outbox {
    pub fn new(backlog: &Arc<Backlog>, traffic_class: TrafficClass) -> Self {
        let queue = Mutex::new(Queue { chunks: VecDeque::new(), held: backlog.hold(0), closed: false });
        Self {
            backlog: backlog.clone(),
            queue,
            filled: Notify::new(),
            drained: Notify::new(),
            gathers: traffic_class == TrafficClass::Query,
        }
    }

    pub fn push(&self, frame: Vec<u8>) {
        let mut queue = self.queue.lock();
        if queue.closed {
            return;
        }
        let was_empty = queue.chunks.is_empty();
        queue.held.grow(frame.len());
        match queue.chunks.back_mut() {
            Some(last) if last.len() + frame.len() <= JOINED_BYTES => last.extend_from_slice(&frame),
            _ => queue.chunks.push_back(frame),
        }
        drop(queue);
        if was_empty {
            self.filled.notify_one();
        }
    }

    pub fn queued_bytes(&self) -> usize {
        self.queue.lock().held.bytes()
    }

    pub async fn has_room(&self) {
        while self.queued_bytes() > FULL_BYTES {
            let mut drained = pin!(self.drained.notified());
            drained.as_mut().enable();
            if self.queued_bytes() > FULL_BYTES {
                drained.await;
            }
        }
    }

    /// Drops what is queued, and all that is pushed later.
    pub fn close(&self) {
        *self.queue.lock() = Queue { chunks: VecDeque::new(), held: self.backlog.hold(0), closed: true };
        self.drained.notify_waiters();
    }

    /// Waits for a step that the queue cannot drain without.
    pub async fn unless_stalled<T>(&self, step: impl Future<Output = io::Result<T>>) -> io::Result<T> {
        self.backlog.unless_stalled(|| self.queued_bytes(), step).await
    }

    /// Writes frames as they come, until the socket fails or stalls.
    pub async fn drain_into(&self, writer: &mut (impl AsyncWrite + Unpin)) -> io::Result<()> {
        loop {
            while let Some(chunk) = self.pop() {
                let mut rest = chunk.as_slice();
                while !rest.is_empty() {
                    if self.unless_stalled(writer.write_buf(&mut rest)).await? == 0 {
                        return Err(io::ErrorKind::WriteZero.into());
                    }
                }
                self.release(chunk);
            }
            self.unless_stalled(writer.flush()).await?;
            self.filled.notified().await;
            if self.gathers {
                // The thread's other tasks run first, and may add frames to the same write. An idle thread loses no time.
                tokio::task::yield_now().await;
            }
        }
    }

    fn pop(&self) -> Option<Vec<u8>> {
        self.queue.lock().chunks.pop_front()
    }

    fn release(&self, chunk: Vec<u8>) {
        let held = &mut self.queue.lock().held;
        let was_full = held.bytes() > FULL_BYTES;
        held.shrink(chunk.len());
        if was_full && held.bytes() <= FULL_BYTES {
            self.drained.notify_waiters();
        }
    }
}
