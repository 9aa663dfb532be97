//! Frames that wait for a connection's socket. Small ones are joined, so that they share a system call.

use std::collections::VecDeque;
use std::io;
use std::pin::pin;

use parking_lot::Mutex;
use tokio::io::{AsyncWrite, AsyncWriteExt};
use tokio::sync::Notify;

/// Above this, callers wait, and a peer's further requests are left unread.
const FULL_BYTES: usize = 2 << 20;
/// Frames are copied together up to this size. Beyond it, the copy costs more than the system call.
const JOINED_BYTES: usize = 32 << 10;

#[derive(Default)]
pub(super) struct Outbox {
    queue: Mutex<Queue>,
    filled: Notify,
    drained: Notify,
}

#[derive(Default)]
struct Queue {
    chunks: VecDeque<Vec<u8>>,
    bytes: usize,
    closed: bool,
}

impl Outbox {
    pub fn push(&self, frame: Vec<u8>) {
        let mut queue = self.queue.lock();
        if queue.closed {
            return;
        }
        let was_empty = queue.chunks.is_empty();
        queue.bytes += frame.len();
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
        self.queue.lock().bytes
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
        *self.queue.lock() = Queue { closed: true, ..Queue::default() };
        self.drained.notify_waiters();
    }

    /// Writes frames as they come, until the socket fails.
    pub async fn drain_into(&self, writer: &mut (impl AsyncWrite + Unpin)) -> io::Result<()> {
        loop {
            while let Some(chunk) = self.pop() {
                writer.write_all(&chunk).await?;
            }
            writer.flush().await?;
            self.filled.notified().await;
        }
    }

    fn pop(&self) -> Option<Vec<u8>> {
        let mut queue = self.queue.lock();
        let chunk = queue.chunks.pop_front()?;
        let was_full = queue.bytes > FULL_BYTES;
        queue.bytes -= chunk.len();
        if was_full && queue.bytes <= FULL_BYTES {
            self.drained.notify_waiters();
        }
        Some(chunk)
    }
}
