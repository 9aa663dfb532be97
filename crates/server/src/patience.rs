//! A socket that gives up on a slow reader, who would otherwise hold an answer's memory or disk for ever.
//!
//! A timeout on each write is not enough: a client could take a few bytes just before each one. So time spent
//! waiting uses up a store of patience, and only bytes taken refill it.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use prometheus::IntCounter;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::time::{Instant, Sleep};

/// A client that reads this fast is never cut off.
const BYTES_PER_SECOND_MIN: f64 = 32.0 * 1024.0;

pub struct Patient<S> {
    stream: S,
    patience_max: Duration,
    patience: Duration,
    /// While a write is blocked: the moment when patience runs out.
    waiting: Option<Pin<Box<Sleep>>>,
    hang_up: HangUp,
    sent_bytes: IntCounter,
}

/// Breaks the connection once all that was written has been sent. If a response's body merely failed, hyper
/// would throw away its last lines, which say that it is incomplete.
#[derive(Clone, Default)]
pub struct HangUp(Arc<AtomicBool>);

impl HangUp {
    pub fn after_flushing(&self) {
        self.0.store(true, Ordering::SeqCst);
    }
}

impl<S> Patient<S> {
    pub fn new(stream: S, patience: Duration, hang_up: HangUp, sent_bytes: IntCounter) -> Self {
        Self { stream, patience_max: patience, patience, waiting: None, hang_up, sent_bytes }
    }

    fn watch(
        &mut self,
        context: &mut Context<'_>,
        write: Poll<io::Result<usize>>,
    ) -> Poll<io::Result<usize>> {
        let Poll::Ready(written) = write else {
            let waiting = self.waiting.get_or_insert_with(|| Box::pin(tokio::time::sleep(self.patience)));
            ready!(waiting.as_mut().poll(context));
            return Poll::Ready(Err(io::Error::new(io::ErrorKind::TimedOut, "the client reads too slowly")));
        };
        if let Some(waiting) = self.waiting.take() {
            self.patience = waiting.deadline().saturating_duration_since(Instant::now());
        }
        let bytes = written?;
        self.sent_bytes.inc_by(bytes as u64);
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
        if self.hang_up.0.load(Ordering::SeqCst) {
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
        Pin::new(&mut self.stream).poll_read(context, buffer)
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    use super::*;

    /// Sends 4 MiB, in simulated time, to a client that takes `bytes` once a second.
    async fn send_to_reader_of(bytes: usize) -> io::Result<()> {
        let (ours, mut theirs) = tokio::io::duplex(bytes);
        let sent_bytes = IntCounter::new("sent", "bytes").unwrap();
        let mut ours = Patient::new(ours, Duration::from_secs(30), HangUp::default(), sent_bytes);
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
