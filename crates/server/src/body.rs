//! Reading a request's body into its [`Room`], and parsing it.
//!
//! A body is first received whole, into a [`Spool`] if it is not small. Only then does the request queue for a
//! room. So a client is charged for the bytes that have arrived, and a slow one holds nothing that others wait for.

use std::io::Write;
use std::pin::Pin;
use std::task::{Context, Poll};
use std::time::Duration;

use axum::body::Body;
use axum::http::request::Parts;
use axum::http::{HeaderMap, StatusCode, header};
use bytes::Bytes;
use flate2::write::MultiGzDecoder;
use hexad_model::Error;
use hexad_runtime::Memory;
use http_body::{Body as _, Frame, SizeHint};
use http_body_util::BodyExt;
use tokio::sync::{Semaphore, SemaphorePermit, oneshot};
use tokio::time::{Instant, timeout, timeout_at};

use crate::access::Client;
use crate::connections::{Connection, Resource};
use crate::limits::SpoolShare;
use crate::parameters::header_text;
use crate::room::Room;
use crate::running::{DEADLINE_GRACE, Kind};
use crate::spool::{Contents, SMALL_BYTES, Spool};
use crate::{Problem, Role, Server};

/// Deflate expands at most about 1,000-fold, so this bounds what is inflated before it is counted.
const INFLATE_STEP_BYTES: usize = 256;
/// The inflater's tables, window and buffer.
const INFLATER_BYTES: u64 = 96 << 10;
/// The inflater keeps a gzip header, which may have 192 KiB. Real ones have a file's name at most.
const GZIP_HEADER_BYTES_MAX: usize = 8 << 10;
/// A body holds up to half a megabyte during its turn, if it inflates well.
const BUDGET_BYTES_PER_TURN: usize = 16 << 20;
/// This much of a body is gathered before it goes into a spool.
pub const TAIL_BYTES_MAX: usize = SMALL_BYTES / 2;
const DISCARD_TIME_MAX: Duration = Duration::from_secs(5);

/// The permits for [`take_turn`].
pub fn turns(memory: &Memory) -> Semaphore {
    Semaphore::new(memory.budget().div_ceil(BUDGET_BYTES_PER_TURN))
}

/// Waits for a turn to inflate a piece of a body and to spool it.
///
/// A connection that waits for the disk cannot be made to give way, so only a few may hold such copies. No turn lasts
/// while a client is awaited. Those who wait for one hold only their connections' buffers, and those are bounded too.
async fn take_turn(server: &Server, deadline: Instant) -> Result<SemaphorePermit<'_>, Error> {
    if let Ok(turn) = server.body_turns.try_acquire() {
        return Ok(turn);
    }
    if server.connections.are_buffers_overfilled() {
        return Err(no_room());
    }
    let turn = timeout_at(deadline, server.body_turns.acquire()).await;
    Ok(turn.map_err(|_| out_of_time())?.expect("the semaphore is never closed"))
}

fn no_room() -> Error {
    Error::Overloaded("there is no room to receive the request".into())
}

fn out_of_time() -> Error {
    Error::Timeout("before the body was read".into())
}

/// A body that has arrived whole, inflated if it was compressed.
pub enum Received<'a> {
    InRoom(Vec<u8>, Room),
    /// It is too long for any room, and is counted for as long as its [`Text`] is kept.
    Long(Contents, Box<Text<'a>>),
}

/// The whole body, inflated if it was compressed.
pub async fn read(
    server: &Server,
    head: &Parts,
    body: Body,
    deadline: Instant,
) -> Result<(Vec<u8>, Room), Problem> {
    match receive(server, head, body, deadline, false).await? {
        Received::InRoom(bytes, room) => Ok((bytes, room)),
        Received::Long(..) => unreachable!("a long one is refused"),
    }
}

/// As [`read`], for a body that `may_be_long`.
pub async fn receive<'a>(
    server: &'a Server,
    head: &'a Parts,
    mut body: Body,
    deadline: Instant,
    may_be_long: bool,
) -> Result<Received<'a>, Problem> {
    // A spool on a stalled disk keeps no deadline. The other waits do, and their refusals say more.
    let reading = read_all(server, head, &mut body, deadline, may_be_long);
    let outcome = timeout_at(deadline + DEADLINE_GRACE, reading).await;
    let outcome = outcome.unwrap_or_else(|_| Err(out_of_time().into()));
    if outcome.as_ref().is_err_and(|problem| problem.status != StatusCode::REQUEST_TIMEOUT) {
        discard_meanwhile(server, &head.headers, body);
    }
    outcome
}

async fn read_all<'a>(
    server: &'a Server,
    head: &'a Parts,
    body: &mut Body,
    deadline: Instant,
    may_be_long: bool,
) -> Result<Received<'a>, Problem> {
    let headers = &head.headers;
    let mut inflater = match header_text(headers, header::CONTENT_ENCODING) {
        None | Some("identity") => None,
        Some("gzip" | "x-gzip") => Some(MultiGzDecoder::new(Vec::new())),
        Some(other) => {
            return Err(Problem::new(StatusCode::UNSUPPORTED_MEDIA_TYPE, format!("send gzip, not {other}")));
        }
    };
    let inflater_bytes = if inflater.is_some() { INFLATER_BYTES } else { 0 };
    let _inflater_memory = Connection::of(head).hold(Resource::BufferBytes, inflater_bytes);
    let not_gzip = |error| Problem::bad_request(format!("the body is not whole gzip: {error}"));
    let too_slow = |_| match Instant::now() < deadline {
        true => Problem::new(StatusCode::REQUEST_TIMEOUT, "the body came too slowly"),
        // The node may have been the slow one.
        false => Problem::from(out_of_time()),
    };
    let share = server.limits.spool_share(&Client::of(head).name);
    let mut text = Text { server, head, share, spool: None, tail: Vec::new(), len_bytes: 0, may_be_long };
    text.check_length(usize::try_from(body.size_hint().lower()).unwrap_or(usize::MAX))?;
    let mut gzip_header_bytes = 0;
    // With a key, a 400 would say that no other sending is applied either.
    let if_broken = match headers.contains_key("idempotency-key") {
        true => StatusCode::REQUEST_TIMEOUT,
        false => StatusCode::BAD_REQUEST,
    };
    let next_deadline = || deadline.min(Instant::now() + server.settings.patience);
    while let Some(frame) = timeout_at(next_deadline(), body.frame()).await.map_err(too_slow)? {
        let frame = frame.map_err(|error| Problem::new(if_broken, format!("the body broke off: {error}")))?;
        let Some(data) = frame.data_ref() else { continue };
        let may_spool = inflater.is_some() || text.tail.len() + data.len() >= TAIL_BYTES_MAX;
        let _turn = if may_spool { Some(take_turn(server, deadline).await?) } else { None };
        let Some(inflater) = &mut inflater else {
            text.append(data).await?;
            continue;
        };
        for step in data.chunks(INFLATE_STEP_BYTES) {
            inflater.write_all(step).map_err(not_gzip)?;
            let is_in_header = inflater.header().is_none() && inflater.get_ref().is_empty();
            gzip_header_bytes = if is_in_header { gzip_header_bytes + step.len() } else { 0 };
            if gzip_header_bytes > GZIP_HEADER_BYTES_MAX {
                return Err(Problem::bad_request(format!(
                    "a gzip header may have {GZIP_HEADER_BYTES_MAX} bytes"
                )));
            }
            text.append(&std::mem::take(inflater.get_mut())).await?;
        }
    }
    if let Some(inflater) = inflater {
        text.append(&inflater.finish().map_err(not_gzip)?).await?;
    }
    if server.rooms.check_length(text.len_bytes).is_ok() {
        return text.into_room(deadline).await.map(|(bytes, room)| Received::InRoom(bytes, room));
    }
    let contents = text.spool_tail().await?.take_contents();
    Ok(Received::Long(contents, Box::new(text)))
}

/// As much of a body as has arrived.
pub struct Text<'a> {
    server: &'a Server,
    head: &'a Parts,
    spool: Option<Spool>,
    share: SpoolShare<'a>,
    /// What follows the spool. Small pieces are gathered here, so that each does not cost an allocation or a write.
    tail: Vec<u8>,
    len_bytes: usize,
    may_be_long: bool,
}

impl Text<'_> {
    fn check_length(&self, len_bytes: usize) -> Result<(), Problem> {
        let long_bytes_max = SpoolShare::bytes_max(&self.server.settings);
        match self.server.rooms.check_length(len_bytes) {
            Err(_) if self.may_be_long && len_bytes as u64 > long_bytes_max => {
                let detail = format!(
                    "this node takes documents of {long_bytes_max} bytes; send a compressed file, or use `hexad load`"
                );
                Err(Problem::new(StatusCode::PAYLOAD_TOO_LARGE, detail))
            }
            Err(_) if self.may_be_long => Ok(()),
            outcome => outcome,
        }
    }

    async fn spool_tail(&mut self) -> Result<&mut Spool, Problem> {
        let spool = self.spool.get_or_insert_with(|| self.server.spools.open(&Connection::of(self.head)));
        // Each chunk is written before the next is awaited, so that a client who stalls leaves none in memory.
        spool.push(std::mem::take(&mut self.tail), true).await.map_err(|error| match error {
            Error::OverBudget(_) | Error::Exhausted(_) => no_room(),
            other => other,
        })?;
        self.share.grow_to(spool.file_bytes(), &self.server.settings)?;
        Ok(spool)
    }

    async fn append(&mut self, data: &[u8]) -> Result<(), Problem> {
        self.len_bytes += data.len();
        self.check_length(self.len_bytes)?;
        self.tail.extend_from_slice(data);
        if self.tail.len() >= TAIL_BYTES_MAX {
            self.spool_tail().await?;
        }
        // A little gzip can inflate to a lot of work.
        tokio::task::consume_budget().await;
        Ok(())
    }

    async fn into_room(self, deadline: Instant) -> Result<(Vec<u8>, Room), Problem> {
        let client = Client::of(self.head);
        let reserve = async |kind| {
            // A reader's update would only be refused, but while it waited for memory it would hold up the writers.
            if kind == Kind::Update {
                client.require(Role::Write)?;
            }
            self.server.rooms.reserve(&client.name, kind, self.len_bytes, deadline).await
        };
        let Some(mut spool) = self.spool else {
            let room = reserve(kind_of(self.head, &self.tail)).await?;
            return Ok((self.tail, room));
        };
        let mut bytes = spool.next_chunk().await?.unwrap_or_default();
        let room = reserve(kind_of(self.head, &bytes)).await?;
        bytes.reserve_exact(self.len_bytes - bytes.len());
        while let Some(chunk) = spool.next_chunk().await? {
            bytes.extend_from_slice(&chunk);
        }
        bytes.extend_from_slice(&self.tail);
        Ok((bytes, room))
    }
}

/// Which line a body that begins with `start` waits in. A query cannot pass for an update, and so keep the
/// writers' memory while it runs: a request that holds both is refused at once.
fn kind_of(head: &Parts, start: &[u8]) -> Kind {
    let content_type = header_text(&head.headers, header::CONTENT_TYPE).unwrap_or_default();
    let is_type = |name: &str| {
        content_type.trim_start().get(..name.len()).is_some_and(|it| it.eq_ignore_ascii_case(name))
    };
    let is_update = if is_type("application/x-www-form-urlencoded") {
        start.split(|&byte| byte == b'&').any(|pair| pair.starts_with(b"update="))
    } else {
        is_type("application/sparql-update") || head.uri.path().starts_with("/store")
    };
    if is_update { Kind::Update } else { Kind::Query }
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
pub fn discard(headers: &HeaderMap, mut body: Body) -> impl Future<Output = ()> + use<> {
    let is_coming = !headers.contains_key(header::EXPECT);
    async move {
        if is_coming {
            let _ = timeout(DISCARD_TIME_MAX, async { while let Some(Ok(_)) = body.frame().await {} }).await;
        }
    }
}

/// As [`discard`], but the refusal is sent at once, so that a body which stalls cannot hold it past the timeout.
/// A connection has only one body under way, and the task ends with it.
pub fn discard_meanwhile(server: &Server, headers: &HeaderMap, body: Body) {
    if !body.is_end_stream() && !headers.contains_key(header::EXPECT) {
        server.node.env().tasks.spawn(discard(headers, body)).detach();
    }
}

/// A body that goes back to where it came from, if it is dropped before anybody has begun to read it.
pub struct Lent {
    body: Body,
    lender: Option<oneshot::Sender<Body>>,
}

impl Lent {
    /// Puts one in the place of `body`, unless nothing of that is on its way.
    pub fn replace(headers: &HeaderMap, body: &mut Body) -> Option<oneshot::Receiver<Body>> {
        (!body.is_end_stream() && !headers.contains_key(header::EXPECT)).then(|| {
            let (lender, unread) = oneshot::channel();
            *body = Body::new(Self { body: std::mem::take(body), lender: Some(lender) });
            unread
        })
    }
}

impl http_body::Body for Lent {
    type Data = Bytes;
    type Error = axum::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, axum::Error>>> {
        self.lender = None;
        Pin::new(&mut self.body).poll_frame(context)
    }

    fn is_end_stream(&self) -> bool {
        self.body.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        self.body.size_hint()
    }
}

impl Drop for Lent {
    fn drop(&mut self) {
        if let Some(lender) = self.lender.take() {
            let _ = lender.send(std::mem::take(&mut self.body));
        }
    }
}

/// Runs a parser, on another thread if the text is long enough to hold up other requests. The room goes with it.
/// If the request times out or its client hangs up, the parser is stopped when it next asks the room for memory.
pub async fn parse<T: Send + 'static>(
    server: &Server,
    mut room: Room,
    parser: impl FnOnce(&mut Room) -> Result<T, Problem> + Send + 'static,
) -> Result<(T, Room), Problem> {
    if room.is_short() {
        return Ok((parser(&mut room)?, room));
    }
    let (deadline, abandon) = (room.deadline, room.abandoned.clone().drop_guard());
    let parsing = server.node.env().tasks.blocking(move || Ok((parser(&mut room)?, room)));
    let late = |_| Error::Timeout("before the request was parsed; nothing was changed".into());
    let parsed = timeout_at(deadline, parsing).await.map_err(late)?;
    abandon.disarm();
    parsed
}
