//! Tells how much memory a connection holds for a TLS record or a frame that has arrived only in part.
//!
//! The TLS library keeps its buffers to itself. But records and frames both begin with their length, so watching the
//! bytes go by is enough to know whether one is unfinished, and how large it is.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use super::frame;

/// What a TLS connection may keep of bytes that its socket does not take. The library's default is four times this.
pub const TLS_SEND_BYTES_MAX: usize = 16 << 10;
/// Several times what a real one sends. The library would keep 64 KiB for a stranger.
const HANDSHAKE_BYTES_MAX: usize = 12 << 10;
const RECORD_HEADER_BYTES: usize = 5;
/// A larger frame is counted by the backlog, but what has been read ahead of it is not.
const UNFINISHED_BYTES_MAX: usize = 32 << 10;

/// Is told what one layer of a connection holds.
pub trait Meter: Unpin {
    /// Called whenever bytes have moved, or a write has begun to wait.
    fn report(&mut self, held_bytes: usize);

    /// Fails if the connection must close. It is called before each read, which `context` wakes.
    fn check_open(&self, _context: &Context<'_>) -> io::Result<()> {
        Ok(())
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Framing {
    TlsRecords,
    Frames,
}

/// A stream that reports to a [`Meter`].
pub struct Metered<S, M> {
    stream: S,
    framing: Framing,
    /// `None` during a TLS handshake.
    meter: Option<M>,
    handshake_bytes: usize,
    has_paused: bool,
    /// As much of the current header as has come.
    header: [u8; frame::HEADER_BYTES],
    header_bytes: usize,
    /// The length of the current payload, and how much of it is still to come.
    payload_bytes: usize,
    missing_bytes: usize,
    is_write_blocked: bool,
}

impl<S, M: Meter> Metered<S, M> {
    /// A socket that is about to carry a TLS handshake, which fails if it is too long. [`Metered::start`] follows it.
    pub fn tls(socket: S) -> Self {
        Self::new(socket, Framing::TlsRecords, None)
    }

    /// A stream that carries frames between nodes.
    pub(super) fn frames(stream: S, meter: M) -> Self {
        Self::new(stream, Framing::Frames, Some(meter))
    }

    fn new(stream: S, framing: Framing, meter: Option<M>) -> Self {
        Self {
            stream,
            framing,
            meter,
            handshake_bytes: 0,
            has_paused: false,
            header: [0; frame::HEADER_BYTES],
            header_bytes: 0,
            payload_bytes: 0,
            missing_bytes: 0,
            is_write_blocked: false,
        }
    }

    /// Notes that the handshake is over.
    pub fn start(&mut self, meter: M) {
        self.meter = Some(meter);
        self.report();
    }

    fn follow(&mut self, mut bytes: &[u8]) {
        let is_tls = self.framing == Framing::TlsRecords;
        let whole_header_bytes = if is_tls { RECORD_HEADER_BYTES } else { frame::HEADER_BYTES };
        while !bytes.is_empty() {
            let skipped = self.missing_bytes.min(bytes.len());
            self.missing_bytes -= skipped;
            let taken = (whole_header_bytes - self.header_bytes).min(bytes.len() - skipped);
            self.header[self.header_bytes..][..taken].copy_from_slice(&bytes[skipped..][..taken]);
            self.header_bytes += taken;
            bytes = &bytes[skipped + taken..];
            if self.header_bytes == whole_header_bytes {
                self.payload_bytes = match is_tls {
                    true => u16::from_be_bytes([self.header[3], self.header[4]]).into(),
                    false => frame::payload_bytes(&self.header),
                };
                (self.header_bytes, self.missing_bytes) = (0, self.payload_bytes);
            }
        }
    }

    fn report(&mut self) {
        let arriving = if self.missing_bytes > 0 { self.payload_bytes.min(UNFINISHED_BYTES_MAX) } else { 0 };
        let leaving =
            if self.is_write_blocked && self.framing == Framing::TlsRecords { TLS_SEND_BYTES_MAX } else { 0 };
        if let Some(meter) = &mut self.meter {
            meter.report(arriving + leaving);
        }
    }

    fn note_write(&mut self, write: Poll<io::Result<usize>>) -> Poll<io::Result<usize>> {
        if !(std::mem::replace(&mut self.is_write_blocked, write.is_pending()) && write.is_pending()) {
            self.report();
        }
        write
    }
}

impl<S: AsyncRead + Unpin, M: Meter> AsyncRead for Metered<S, M> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        match &self.meter {
            Some(meter) => meter.check_open(context)?,
            None if self.handshake_bytes < HANDSHAKE_BYTES_MAX => {}
            // The library reads on into the first record of data, which may be longer. Only a pause has it look whether the
            // handshake is over.
            None if !self.has_paused => {
                self.has_paused = true;
                context.waker().wake_by_ref();
                return Poll::Pending;
            }
            None => return Poll::Ready(Err(frame::malformed("the TLS handshake is too long"))),
        }
        let before = buffer.filled().len();
        ready!(Pin::new(&mut self.stream).poll_read(context, buffer))?;
        let bytes = &buffer.filled()[before..];
        if self.meter.is_none() {
            self.handshake_bytes += bytes.len();
        }
        self.follow(bytes);
        self.report();
        Poll::Ready(Ok(()))
    }
}

impl<S: AsyncWrite + Unpin, M: Meter> AsyncWrite for Metered<S, M> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        let write = Pin::new(&mut self.stream).poll_write(context, bytes);
        self.note_write(write)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let write = Pin::new(&mut self.stream).poll_write_vectored(context, slices);
        self.note_write(write)
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}
