//! Reading a request's body into its [`Room`], and parsing it.

use std::io::Write;
use std::time::Duration;

use axum::body::Body;
use axum::http::{HeaderMap, StatusCode, header};
use flate2::write::MultiGzDecoder;
use http_body::Body as _;
use http_body_util::BodyExt;
use tokio::time::{Instant, timeout, timeout_at};

use crate::parameters::header_text;
use crate::room::{Room, Rooms};
use crate::running::Kind;
use crate::{Problem, Server};

/// Deflate expands at most about 1,000-fold, so this bounds what is inflated before it is counted.
const INFLATE_STEP_BYTES: usize = 256;
const DISCARD_TIME_MAX: Duration = Duration::from_secs(5);

/// The whole body, inflated if it was compressed.
pub async fn read(
    server: &Server,
    headers: &HeaderMap,
    mut body: Body,
    deadline: Instant,
) -> Result<(Vec<u8>, Room), Problem> {
    let outcome = read_all(server, headers, &mut body, deadline).await;
    if outcome.as_ref().is_err_and(|problem| problem.status != StatusCode::REQUEST_TIMEOUT) {
        discard(headers, body).await;
    }
    outcome
}

async fn read_all(
    server: &Server,
    headers: &HeaderMap,
    body: &mut Body,
    deadline: Instant,
) -> Result<(Vec<u8>, Room), Problem> {
    let mut inflater = match header_text(headers, header::CONTENT_ENCODING) {
        None | Some("identity") => None,
        Some("gzip" | "x-gzip") => Some(MultiGzDecoder::new(Vec::new())),
        Some(other) => {
            return Err(Problem::new(StatusCode::UNSUPPORTED_MEDIA_TYPE, format!("send gzip, not {other}")));
        }
    };
    let not_gzip = |error| Problem::bad_request(format!("the body is not whole gzip: {error}"));
    let too_slow = |_| match Instant::now() < deadline {
        true => Problem::new(StatusCode::REQUEST_TIMEOUT, "the body came too slowly"),
        // The node may have been the slow one.
        false => Problem::from(hexad_model::Error::Timeout("before the body was read".into())),
    };
    let declared_bytes = usize::try_from(body.size_hint().lower()).unwrap_or(usize::MAX);
    // A form could be either, and is a query far more often.
    let content_type = header_text(headers, header::CONTENT_TYPE).unwrap_or_default();
    let is_query = ["sparql-query", "urlencoded"].iter().any(|name| content_type.contains(name));
    let kind = if is_query { Kind::Query } else { Kind::Update };
    let room = server.rooms.reserve(kind, declared_bytes, deadline).await?;
    let mut text =
        Text { bytes: Vec::with_capacity(declared_bytes), room, kind, rooms: &server.rooms, deadline };
    let next_deadline = || deadline.min(Instant::now() + server.settings.patience);
    while let Some(frame) = timeout_at(next_deadline(), body.frame()).await.map_err(too_slow)? {
        let frame = frame.map_err(|error| Problem::bad_request(format!("the body broke off: {error}")))?;
        let Some(data) = frame.data_ref() else { continue };
        let Some(inflater) = &mut inflater else {
            text.append(data).await?;
            continue;
        };
        for step in data.chunks(INFLATE_STEP_BYTES) {
            inflater.write_all(step).map_err(not_gzip)?;
            text.append(&std::mem::take(inflater.get_mut())).await?;
        }
    }
    if let Some(inflater) = inflater {
        text.append(&inflater.finish().map_err(not_gzip)?).await?;
    }
    Ok((text.bytes, text.room))
}

struct Text<'a> {
    bytes: Vec<u8>,
    room: Room,
    kind: Kind,
    rooms: &'a Rooms,
    deadline: Instant,
}

impl Text<'_> {
    /// A chunked or compressed body outgrows its room, and moves to one twice the size.
    async fn append(&mut self, data: &[u8]) -> Result<(), Problem> {
        let needed = self.bytes.len() + data.len();
        if needed > self.room.text_bytes {
            // Until it is parsed only the text is in memory, so the rest can be given back while we wait.
            self.room.shrink_to(self.bytes.len());
            let wanted = (needed * 2).min(self.rooms.text_bytes_max()).max(needed);
            self.room = self.rooms.reserve(self.kind, wanted, self.deadline).await?;
        }
        self.bytes.extend_from_slice(data);
        Ok(())
    }
}

/// Fails if `bytes` are none, unless the client said so. Without a length, HTTP takes a body to be absent whatever
/// follows the head, and a pipe whose producer failed ends like an empty document.
pub fn refuse_missing(headers: &HeaderMap, bytes: &[u8]) -> Result<(), Problem> {
    if bytes.is_empty() && header_text(headers, header::CONTENT_LENGTH) != Some("0") {
        let detail = "no document came; send its Content-Length, which must be 0 if it is meant to be empty";
        return Err(Problem::new(StatusCode::LENGTH_REQUIRED, detail));
    }
    Ok(())
}

/// Reads a refused body for a while. Most clients write all of it before they read anything, and would see a
/// broken pipe in place of our reason. One that sent `Expect` is waiting to hear from us first.
pub async fn discard(headers: &HeaderMap, mut body: Body) {
    if !headers.contains_key(header::EXPECT) {
        let _ = timeout(DISCARD_TIME_MAX, async { while let Some(Ok(_)) = body.frame().await {} }).await;
    }
}

/// Runs a parser, on another thread if the text is long enough to hold up other requests. The room goes with
/// it, because the thread cannot be stopped if the client hangs up.
pub async fn parse<T: Send + 'static>(
    server: &Server,
    mut room: Room,
    parser: impl FnOnce(&mut Room) -> Result<T, Problem> + Send + 'static,
) -> Result<(T, Room), Problem> {
    let is_short = room.is_short();
    let work = move || Ok((parser(&mut room)?, room));
    if is_short { work() } else { server.node.env().tasks.blocking(work).await }
}
