//! A socket that gives up on a slow reader, who would otherwise hold an answer's memory or disk for ever.
//!
//! A timeout on each write is not enough: a client could take a few bytes just before each one. So time spent
//! waiting uses up a store of patience, and only bytes taken refill it.
//!
//! The socket and the request's body also tell their [`Connection`] when they wait for the client, and how much
//! memory their buffers take meanwhile.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::Bytes;
use http_body::{Body, Frame, SizeHint};
use hyper::body::Incoming;
use prometheus::IntCounter;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::time::{Instant, Sleep};

use crate::connections::{BYTES_PER_SECOND_MIN, BlockedRead, Connection, Hold, Resource};

/// The most that hyper buffers in each direction. It bounds a request's head, and so the query of a GET.
pub const BUFFER_BYTES_MAX: usize = 72 << 10;
/// A read buffer of this size is part of every connection, and is not counted.
const USUAL_BUFFER_BYTES: usize = 8 << 10;

pub struct Patient<S> {
    stream: S,
    patience_max: Duration,
    patience: Duration,
    /// While a write is blocked: the moment when patience runs out, and the full write buffer.
    waiting: Option<(Pin<Box<Sleep>>, Hold)>,
    connection: Connection,
    /// What has been read since the last write, and the most that this has been. The read buffer grows to fit the
    /// largest request, and stays so.
    request_bytes: usize,
    request_bytes_max: usize,
    read_buffer: Hold,
    sent_bytes: IntCounter,
}

/// Breaks the connection once all that was written has been sent. If a response's body merely failed, hyper
/// would throw away its last lines, which say that it is incomplete.
#[derive(Default)]
pub struct HangUp(AtomicBool);

impl HangUp {
    pub fn after_flushing(&self) {
        self.0.store(true, Ordering::SeqCst);
    }
}

impl<S> Patient<S> {
    pub fn new(stream: S, connection: Connection, patience: Duration, sent_bytes: IntCounter) -> Self {
        let read_buffer = connection.hold(Resource::BufferBytes, 0);
        Self {
            stream,
            patience_max: patience,
            patience,
            waiting: None,
            connection,
            request_bytes: 0,
            request_bytes_max: USUAL_BUFFER_BYTES,
            read_buffer,
            sent_bytes,
        }
    }

    fn watch(
        &mut self,
        context: &mut Context<'_>,
        write: Poll<io::Result<usize>>,
    ) -> Poll<io::Result<usize>> {
        let Poll::Ready(written) = write else {
            let (waiting, _) = self.waiting.get_or_insert_with(|| {
                self.connection.set_write_blocked(true);
                let buffer = self.connection.hold(Resource::BufferBytes, BUFFER_BYTES_MAX as u64);
                (Box::pin(tokio::time::sleep(self.patience)), buffer)
            });
            ready!(waiting.as_mut().poll(context));
            return Poll::Ready(Err(io::Error::new(io::ErrorKind::TimedOut, "the client reads too slowly")));
        };
        if let Some((waiting, _)) = self.waiting.take() {
            self.connection.set_write_blocked(false);
            self.patience = waiting.deadline().saturating_duration_since(Instant::now());
        }
        let bytes = written?;
        if bytes > 0 {
            self.request_bytes = 0;
            self.connection.count_progress(bytes);
            self.sent_bytes.inc_by(bytes as u64);
        }
        let earned = Duration::from_secs_f64(bytes as f64 / BYTES_PER_SECOND_MIN);
        self.patience = self.patience_max.min(self.patience + earned);
        Poll::Ready(Ok(bytes))
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for Patient<S> {
    fn poll_write(self: Pin<&mut Self>, context: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let write = Pin::new(&mut self.stream).poll_write_vectored(context, slices);
        self.watch(context, write)
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        let flush = Pin::new(&mut self.stream).poll_flush(context).map_ok(|()| 0);
        ready!(self.watch(context, flush))?;
        if self.connection.hang_up().0.load(Ordering::SeqCst) {
            return Poll::Ready(Err(io::ErrorKind::ConnectionAborted.into()));
        }
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        let shutdown = Pin::new(&mut self.stream).poll_shutdown(context).map_ok(|()| 0);
        self.watch(context, shutdown).map_ok(drop)
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for Patient<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let before = buffer.filled().len();
        ready!(Pin::new(&mut self.stream).poll_read(context, buffer))?;
        let bytes = buffer.filled().len() - before;
        self.connection.count_received(bytes);
        self.request_bytes = BUFFER_BYTES_MAX.min(self.request_bytes + bytes);
        if self.request_bytes > self.request_bytes_max {
            self.request_bytes_max = self.request_bytes;
            let counted_bytes = self.request_bytes - USUAL_BUFFER_BYTES;
            self.read_buffer.resize(counted_bytes as u64);
        }
        Poll::Ready(Ok(()))
    }
}

/// A request's body, which notes when its handler waits for the client to send more.
pub struct WatchedBody {
    body: Incoming,
    connection: Connection,
    blocked: Option<BlockedRead>,
}

impl WatchedBody {
    pub fn new(body: Incoming, connection: Connection) -> Self {
        Self { body, connection, blocked: None }
    }
}

impl Body for WatchedBody {
    type Data = Bytes;
    type Error = hyper::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<hyper::Result<Frame<Bytes>>>> {
        let frame = Pin::new(&mut self.body).poll_frame(context);
        if frame.is_ready() {
            self.connection.note_body();
        }
        self.blocked = frame.is_pending().then(|| self.connection.block_read());
        frame
    }

    fn is_end_stream(&self) -> bool {
        self.body.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        self.body.size_hint()
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    use super::*;
    use crate::connections::tests::lone_connection;

    /// Sends 4 MiB, in simulated time, to a client that takes `bytes` once a second.
    async fn send_to_reader_of(bytes: usize) -> io::Result<()> {
        let (ours, mut theirs) = tokio::io::duplex(bytes);
        let sent_bytes = IntCounter::new("sent", "bytes").unwrap();
        let mut ours = Patient::new(ours, lone_connection(), Duration::from_secs(30), sent_bytes);
        let answer = vec![0; 4 << 20];
        let read = async {
            while theirs.read_exact(&mut vec![0; bytes]).await.is_ok() {
                tokio::time::sleep(Duration::from_secs(1)).await;
            }
        };
        tokio::select! {
            written = ours.write_all(&answer) => written,
            () = read => unreachable!(),
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_trickling_reader_is_cut_off_and_a_steady_one_is_not() {
        assert_eq!(send_to_reader_of(1 << 10).await.unwrap_err().kind(), io::ErrorKind::TimedOut);
        send_to_reader_of(40 << 10).await.unwrap();
    }
}
