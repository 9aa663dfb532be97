//! Reading many small frames with one system call, without a buffer for each of thousands of idle connections.
//!
//! The socket is read onto the stack, and what came is kept only until it has been taken.

use std::io;
use std::mem::MaybeUninit;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use bytes::{Buf, Bytes};
use tokio::io::{AsyncRead, ReadBuf};

/// A caller with room for this much reads straight into its own buffer.
pub(super) const AHEAD_BYTES_MAX: usize = 16 << 10;

pub(super) struct ReadAhead<R> {
    reader: R,
    ahead: Bytes,
}

impl<R> ReadAhead<R> {
    pub fn new(reader: R) -> Self {
        Self { reader, ahead: Bytes::new() }
    }

    pub fn has_more(&self) -> bool {
        !self.ahead.is_empty()
    }
}

impl<R: AsyncRead + Unpin> ReadAhead<R> {
    /// Waits until it has some bytes, or the stream has ended.
    pub fn poll_fill(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(self).poll_read(context, &mut ReadBuf::new(&mut []))
    }
}

impl<R: AsyncRead + Unpin> AsyncRead for ReadAhead<R> {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        into: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let Self { reader, ahead } = self.get_mut();
        if ahead.is_empty() {
            // Gives up the memory of the last read.
            *ahead = Bytes::new();
            if into.remaining() >= AHEAD_BYTES_MAX {
                return Pin::new(reader).poll_read(context, into);
            }
            let mut stack = [MaybeUninit::uninit(); AHEAD_BYTES_MAX];
            let mut read = ReadBuf::uninit(&mut stack);
            ready!(Pin::new(reader).poll_read(context, &mut read))?;
            *ahead = Bytes::copy_from_slice(read.filled());
        }
        let count = ahead.len().min(into.remaining());
        into.put_slice(&ahead[..count]);
        ahead.advance(count);
        Poll::Ready(Ok(()))
    }
}
