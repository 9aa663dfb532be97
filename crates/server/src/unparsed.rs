//! Gives a [`Problem`] to a request whose head cannot be parsed.
//!
//! hyper refuses those by itself, with a bare status, and has no hook to change that. But it writes nothing else
//! between two requests. So whatever it writes when every answer has been flushed is such a refusal, and is replaced.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use axum::body::Body;
use axum::http::StatusCode;
use axum::response::Response;
use bytes::{Buf, Bytes};
use futures::TryFutureExt;
use hexad_model::REFUSED_HEADER;
use http_body::{Frame, SizeHint};
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use crate::Problem;

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Phase {
    #[default]
    BetweenRequests,
    Answering,
    /// hyper has the whole answer, and may not have written all of it.
    Flushing,
    /// hyper has refused a head, and the connection ends.
    Refused(StatusCode),
}

/// How far one connection is with its requests.
#[derive(Clone, Default)]
pub struct Exchanges(Arc<Mutex<Phase>>);

impl Exchanges {
    /// Every request must pass through here, as soon as hyper hands it over.
    pub fn track<E, F: Future<Output = Result<Response, E>>>(
        &self,
        response: F,
    ) -> impl Future<Output = Result<Response<TrackedBody>, E>> + use<E, F> {
        *self.0.lock() = Phase::Answering;
        let exchanges = self.clone();
        // An `async` block would hold `response` twice.
        response.map_ok(|response| response.map(|body| TrackedBody { body, exchanges }))
    }

    pub fn refusal(&self) -> Option<StatusCode> {
        if let Phase::Refused(status) = *self.0.lock() { Some(status) } else { None }
    }

    pub fn watch<S>(&self, stream: S) -> Explaining<S> {
        Explaining { stream, exchanges: self.clone(), unsent: Bytes::new() }
    }
}

/// An answer's body, which notes when hyper has done with it.
pub struct TrackedBody {
    body: Body,
    exchanges: Exchanges,
}

impl http_body::Body for TrackedBody {
    type Data = Bytes;
    type Error = axum::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, axum::Error>>> {
        Pin::new(&mut self.body).poll_frame(context)
    }

    fn is_end_stream(&self) -> bool {
        self.body.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        self.body.size_hint()
    }
}

impl Drop for TrackedBody {
    fn drop(&mut self) {
        *self.exchanges.0.lock() = Phase::Flushing;
    }
}

/// A socket on which hyper's own refusals get a body.
pub struct Explaining<S> {
    stream: S,
    exchanges: Exchanges,
    /// What is left of our refusal. It is sent when hyper flushes its own.
    unsent: Bytes,
}

/// The status and the whole response to send in place of `head`, if that is one of hyper's refusals.
fn explain(head: &[u8]) -> Option<(StatusCode, Bytes)> {
    let status = head.strip_prefix(b"HTTP/1.")?.get(2..5).and_then(|it| StatusCode::from_bytes(it).ok())?;
    let detail = match status {
        StatusCode::BAD_REQUEST => "the request line or a header is not valid HTTP/1.1",
        StatusCode::URI_TOO_LONG => "the URL is too long; send a long query by POST",
        StatusCode::REQUEST_HEADER_FIELDS_TOO_LARGE => {
            "the URL and headers are too long, or there are too many headers; send a long query by POST"
        }
        _ => return None,
    };
    let body = Problem::new(status, detail).to_json();
    let response = format!(
        "HTTP/1.1 {status}\r\nContent-Type: application/problem+json\r\n{REFUSED_HEADER}: nothing-changed\r\n\
         Connection: close\r\nContent-Length: {}\r\n\r\n{body}",
        body.len()
    );
    Some((status, response.into()))
}

impl<S: AsyncWrite + Unpin> AsyncWrite for Explaining<S> {
    fn poll_write(self: Pin<&mut Self>, context: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        if let [head] = slices
            && *self.exchanges.0.lock() == Phase::BetweenRequests
            && let Some((status, response)) = explain(head)
        {
            *self.exchanges.0.lock() = Phase::Refused(status);
            self.unsent = response;
            return Poll::Ready(Ok(head.len()));
        }
        Pin::new(&mut self.stream).poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        let Self { stream, exchanges, unsent } = self.get_mut();
        while !unsent.is_empty() {
            match ready!(Pin::new(&mut *stream).poll_write(context, unsent))? {
                0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
                bytes => unsent.advance(bytes),
            }
        }
        // hyper flushes the socket only once its own buffer is empty.
        let mut phase = exchanges.0.lock();
        if *phase == Phase::Flushing {
            *phase = Phase::BetweenRequests;
        }
        drop(phase);
        Pin::new(stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        if !self.unsent.is_empty() {
            ready!(self.as_mut().poll_flush(context))?;
        }
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for Explaining<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_read(context, buffer)
    }
}
