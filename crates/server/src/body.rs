//! Reading a request's body into memory that was reserved first.
//!
//! One reservation covers the text and what is parsed from it, and is taken before the first byte is read.
//! Taken in two steps, a pool full of texts could wait for ever for room to parse them.

use std::io::Write;
use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use axum::http::{HeaderMap, StatusCode, header};
use flate2::write::MultiGzDecoder;
use hexad_model::Error;
use hexad_runtime::{Memory, Pool, Reservation};
use http_body::Body as _;
use http_body_util::BodyExt;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, timeout, timeout_at};

use crate::parameters::header_text;
use crate::{Problem, Server};

/// Memory for each byte of a request: its text, its syntax tree, and its terms on their way to the log.
const BYTES_PER_TEXT_BYTE: usize = 8;
/// Shorter texts are queries, mostly. They do not queue behind large updates.
const SHORT_TEXT_BYTES: usize = 16 << 10;
/// Deflate expands at most about 1,000-fold, so this bounds what is inflated before it is counted.
const INFLATE_STEP_BYTES: usize = 256;
const DISCARD_TIME_MAX: Duration = Duration::from_secs(5);

pub struct Bodies {
    memory: Memory,
    /// Bytes of [`Pool::Client`] that longer texts may hold; the rest is for short ones and for answers.
    long_texts: Arc<Semaphore>,
    long_texts_bytes: usize,
}

/// Memory for a text of `text_bytes`, and for what is made from it.
pub struct Room {
    text_bytes: usize,
    memory: Memory,
    pool: Pool,
    reservation: Reservation,
    _share: Option<OwnedSemaphorePermit>,
}

impl Room {
    /// Makes sure that `bytes` are held in all. A prefix can make a short text into many long terms.
    pub fn cover(&mut self, bytes: usize) -> Result<(), Error> {
        if bytes <= self.reservation.bytes() {
            return Ok(());
        }
        if bytes > parsed_bytes_max(&self.memory) {
            return Err(Error::OverBudget("the parsed request does not fit in this node's memory".into()));
        }
        if bytes > self.memory.limit(Pool::Client) / 4 && self.pool == Pool::Client {
            self.reservation = self.memory.try_reserve(Pool::Query, bytes).ok_or_else(full)?;
            self.pool = Pool::Query;
        }
        self.reservation.try_resize(bytes).then_some(()).ok_or_else(full)
    }
}

fn parsed_bytes_max(memory: &Memory) -> usize {
    memory.limit(Pool::Query) / 4 * 3
}

fn full() -> Error {
    Error::Overloaded("no memory came free for the request".into())
}

impl Bodies {
    pub fn new(memory: &Memory) -> Self {
        let long_texts_bytes = (memory.limit(Pool::Client) / 2).min(u32::MAX as usize);
        Self {
            memory: memory.clone(),
            long_texts: Arc::new(Semaphore::new(long_texts_bytes)),
            long_texts_bytes,
        }
    }

    fn text_bytes_max(&self) -> usize {
        parsed_bytes_max(&self.memory) / BYTES_PER_TEXT_BYTE
    }

    /// Waits its turn, so that writers who outrun the cluster are slowed rather than refused.
    pub async fn reserve(&self, text_bytes: usize, deadline: Instant) -> Result<Room, Problem> {
        let most = self.text_bytes_max();
        if text_bytes > most {
            let detail =
                format!("this node's memory takes requests of {most} bytes; `hexad load` takes any size");
            return Err(Problem::new(StatusCode::PAYLOAD_TOO_LARGE, detail));
        }
        let bytes = text_bytes * BYTES_PER_TEXT_BYTE;
        let reserve = async {
            let (pool, share) = if text_bytes <= SHORT_TEXT_BYTES {
                (Pool::Client, None)
            } else if bytes <= self.long_texts_bytes / 2 {
                (Pool::Client, self.long_texts.clone().acquire_many_owned(bytes as u32).await.ok())
            } else {
                (Pool::Query, None)
            };
            let reservation = self.memory.reserve(pool, bytes).await?;
            Ok(Room { text_bytes, memory: self.memory.clone(), pool, reservation, _share: share })
        };
        timeout_at(deadline, reserve).await.map_err(|_| full())?
    }
}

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
    let too_slow = |_| Problem::new(StatusCode::REQUEST_TIMEOUT, "the body came too slowly");
    let declared_bytes = usize::try_from(body.size_hint().lower()).unwrap_or(usize::MAX);
    let room = server.bodies.reserve(declared_bytes, deadline).await?;
    let mut text = Text { bytes: Vec::with_capacity(declared_bytes), room, bodies: &server.bodies, deadline };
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
    bodies: &'a Bodies,
    deadline: Instant,
}

impl Text<'_> {
    /// A chunked or compressed body outgrows its room, and moves to one twice the size.
    async fn append(&mut self, data: &[u8]) -> Result<(), Problem> {
        let needed = self.bytes.len() + data.len();
        if needed > self.room.text_bytes {
            // Until it is parsed only the text is in memory, so the rest can be given back while we wait.
            self.room.reservation.shrink(self.room.reservation.bytes() - self.bytes.len());
            self.room._share = None;
            let wanted = (needed * 2).min(self.bodies.text_bytes_max()).max(needed);
            self.room = self.bodies.reserve(wanted, self.deadline).await?;
        }
        self.bytes.extend_from_slice(data);
        Ok(())
    }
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
    let is_short = room.text_bytes <= SHORT_TEXT_BYTES;
    let work = move || Ok((parser(&mut room)?, room));
    if is_short { work() } else { server.node.env().tasks.blocking(work).await }
}
