//! Frames that wait for a connection's socket. Small ones are joined, so that they share a system call.
//!
//! On a quiet connection there is nothing to join a frame with. Its sender then writes it, which saves waking the
//! connection's task, and with it another thread. Whatever the socket does not take at once is left to that task.

use std::collections::VecDeque;
use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::FutureExt;
use parking_lot::Mutex;
use tokio::io::AsyncWriteExt;
use tokio::sync::Notify;
use tokio::time::Instant;

use super::backlog::{Backlog, Held};
use super::{TrafficClass, Writer};
use crate::run_queue::{are_other_tasks_ready, is_only_ready_task};
use crate::threads::is_control_thread;
use crate::{Tasks, ThreadPool};

/// Above this, callers wait, and a peer's further requests are left unread.
const FULL_BYTES: usize = 2 << 20;
/// Frames are copied together up to this size. Beyond it, the copy costs more than the system call.
const JOINED_BYTES: usize = 32 << 10;
/// Frames that follow each other this closely could have shared a write.
const BURST_GAP: Duration = Duration::from_micros(50);
/// After two such frames, the connection's task does all the writing for this long. It also takes a frame that comes within
/// this time of the last, if other tasks are ready, since those are likely to add theirs.
const GATHERING_TIME: Duration = Duration::from_millis(5);

pub(super) struct Outbox {
    backlog: Arc<Backlog>,
    tasks: Tasks,
    queue: Mutex<Queue>,
    filled: Notify,
    drained: Notify,
    traffic_class: TrafficClass,
    is_draining: AtomicBool,
}

struct Queue {
    chunks: VecDeque<Vec<u8>>,
    /// The chunks, and the one that is being written.
    held: Held,
    closed: bool,
    /// It is here while nobody writes. In its place, a sender leaves the error that it met.
    writer: Option<io::Result<Writer>>,
    pushed_at: Option<Instant>,
    gathers_until: Instant,
}

impl Queue {
    /// Notes that a frame has come, and gives its sender the writer if the connection is quiet.
    fn writer_if_quiet(&mut self, are_others_ready: bool) -> Option<Writer> {
        let now = Instant::now();
        let gap = self.pushed_at.replace(now).map_or(Duration::MAX, |last| now - last);
        if gap < BURST_GAP {
            self.gathers_until = now + GATHERING_TIME;
        }
        let expects_company = are_others_ready && gap < GATHERING_TIME;
        let is_quiet = self.chunks.is_empty() && now >= self.gathers_until && !expects_company;
        self.writer.take_if(|writer| is_quiet && writer.is_ok())?.ok()
    }
}

impl Outbox {
    pub fn new(backlog: &Arc<Backlog>, tasks: &Tasks, traffic_class: TrafficClass) -> Self {
        let queue = Queue {
            chunks: VecDeque::new(),
            held: backlog.hold(0),
            closed: false,
            writer: None,
            pushed_at: None,
            gathers_until: Instant::now(),
        };
        Self {
            backlog: backlog.clone(),
            tasks: tasks.clone(),
            queue: Mutex::new(queue),
            filled: Notify::new(),
            drained: Notify::new(),
            traffic_class,
            is_draining: AtomicBool::new(false),
        }
    }

    pub fn push(&self, frame: Vec<u8>) {
        let mut queue = self.queue.lock();
        if queue.closed {
            return;
        }
        // A thread that runs queries may lose its core in mid-write, so it never takes a connection of the control threads.
        let may_write = self.traffic_class.caller_pool() == ThreadPool::Ordinary || is_control_thread();
        if may_write
            && frame.len() <= JOINED_BYTES
            && self.tasks.may_run()
            && let Some(writer) = queue.writer_if_quiet(are_other_tasks_ready())
        {
            drop(queue);
            return self.write_at_once(writer, &frame);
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

    /// A frozen node sends nothing.
    pub fn may_send(&self) -> bool {
        self.tasks.may_run()
    }

    /// Writes as much of a frame as needs no waiting, and puts the writer back.
    fn write_at_once(&self, mut writer: Writer, mut rest: &[u8]) {
        let write = async {
            while !rest.is_empty() {
                write_some(&mut writer, &mut rest).await?;
            }
            writer.flush().await
        };
        let outcome = write.now_or_never();
        let mut queue = self.queue.lock();
        if queue.closed {
            return;
        }
        if !rest.is_empty() {
            // Ahead of the frames that have come meanwhile.
            queue.held.grow(rest.len());
            queue.chunks.push_front(rest.to_vec());
        }
        let is_done = matches!(outcome, Some(Ok(()))) && queue.chunks.is_empty();
        queue.writer = Some(outcome.transpose().map(|_| writer));
        drop(queue);
        if !is_done {
            self.filled.notify_one();
        }
    }

    /// Whether [`Outbox::drain_into`] is doing anything but waiting for frames.
    pub fn is_draining(&self) -> bool {
        self.is_draining.load(Relaxed)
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
        let mut queue = self.queue.lock();
        (queue.chunks, queue.held, queue.closed) = (VecDeque::new(), self.backlog.hold(0), true);
        let _dropped_outside_the_lock = queue.writer.take();
        drop(queue);
        self.drained.notify_waiters();
    }

    /// Waits for a step that the queue cannot drain without.
    pub async fn unless_stalled<T>(&self, step: impl Future<Output = io::Result<T>>) -> io::Result<T> {
        self.backlog.unless_stalled(|| self.queued_bytes(), step).await
    }

    /// Writes frames as they come, until the socket fails or stalls.
    pub async fn drain_into(&self, mut writer: Writer) -> io::Result<()> {
        loop {
            while let Some(chunk) = self.pop() {
                let mut rest = chunk.as_slice();
                while !rest.is_empty() {
                    self.unless_stalled(write_some(&mut writer, &mut rest)).await?;
                }
                self.release(chunk);
            }
            self.unless_stalled(writer.flush()).await?;
            writer = self.lend_until_filled(writer).await?;
        }
    }

    /// Leaves the writer to senders, until there is something that they have not written.
    async fn lend_until_filled(&self, writer: Writer) -> io::Result<Writer> {
        self.queue.lock().writer = Some(Ok(writer));
        loop {
            self.is_draining.store(false, Relaxed);
            self.filled.notified().await;
            self.is_draining.store(true, Relaxed);
            if self.traffic_class.is_for_queries() && !is_only_ready_task() {
                // The thread's other tasks run first, and may add frames to the same write. An idle thread loses no time.
                tokio::task::yield_now().await;
            }
            // A sender that has it now will find the chunks when it puts it back, and say so again.
            if let Some(writer) = self.queue.lock().writer.take() {
                return writer;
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

/// Tokio's `write_buf` would use `writev`, which reaches the socket by way of the file system's checks.
async fn write_some(writer: &mut Writer, rest: &mut &[u8]) -> io::Result<()> {
    let written_bytes = writer.write(rest).await?;
    *rest = &rest[written_bytes..];
    if written_bytes == 0 { Err(io::ErrorKind::WriteZero.into()) } else { Ok(()) }
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, BufWriter, DuplexStream, duplex};
    use tokio::time::sleep;

    use super::*;
    use crate::{Memory, Task};

    /// Its socket takes 8 bytes at a time, behind a buffer like that of TLS.
    async fn quiet_outbox() -> (Arc<Outbox>, DuplexStream, Task<io::Result<()>>) {
        let (tasks, (ours, theirs)) = (Tasks::new(), duplex(8));
        let outbox = Arc::new(Outbox::new(&Backlog::new(&Memory::new(0)), &tasks, TrafficClass::Query));
        let (drained, writer) = (outbox.clone(), Box::new(BufWriter::with_capacity(16, ours)));
        let task = tasks.spawn(async move { drained.drain_into(writer).await });
        sleep(GATHERING_TIME).await;
        (outbox, theirs, task)
    }

    #[tokio::test(start_paused = true)]
    async fn a_lone_frame_is_written_by_its_sender_and_a_burst_is_gathered() {
        let (outbox, mut peer, _task) = quiet_outbox().await;
        for _ in 0..2 {
            (1..=3).for_each(|byte| outbox.push(vec![byte]));
            assert_eq!(peer.read(&mut [0; 8]).now_or_never().unwrap().unwrap(), 1);
            assert_eq!(peer.read_u16().await.unwrap(), 0x0203);
            sleep(GATHERING_TIME).await;
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_frame_waits_for_other_tasks_only_on_a_busy_connection() {
        for (gap, are_others_ready, is_written_at_once) in [
            (GATHERING_TIME / 2, true, false),
            (GATHERING_TIME / 2, false, true),
            (GATHERING_TIME, true, true),
        ] {
            let (outbox, _peer, _task) = quiet_outbox().await;
            outbox.push(vec![1]);
            sleep(gap).await;
            assert_eq!(outbox.queue.lock().writer_if_quiet(are_others_ready).is_some(), is_written_at_once);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn what_a_sender_could_not_write_or_flush_follows_in_order() {
        let (outbox, mut peer, _task) = quiet_outbox().await;
        for (first, all) in [(12, 12), (40, 40), (12, 50), (40, 50)] {
            outbox.push((0..first).collect());
            (first..all).for_each(|byte| outbox.push(vec![byte]));
            for byte in 0..all {
                assert_eq!(peer.read_u8().await.unwrap(), byte);
            }
            sleep(GATHERING_TIME).await;
            assert_eq!(outbox.queued_bytes(), 0);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn an_error_that_a_sender_meets_ends_the_connection() {
        let (outbox, peer, task) = quiet_outbox().await;
        drop(peer);
        outbox.push(vec![1]);
        assert_eq!(task.await.unwrap_err().kind(), io::ErrorKind::BrokenPipe);
    }
}
