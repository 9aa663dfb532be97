//! Memory for requests, reserved when their text has arrived and before it is parsed.
//!
//! One reservation covers a request's text and what is parsed from it. Taken in two steps, a pool full of
//! texts could wait for ever for room to parse them. Requests queue for it in four lines, each with a share
//! of its own, so that a flood of one kind cannot starve another:
//!
//! - short queries wait briefly, if few others do, and are otherwise told that the node is overloaded;
//! - updates wait for as long as they may run, so writers who outrun the cluster are slowed, not refused;
//! - long queries, and updates too long for [`Pool::Client`], each have a line that borrows from [`Pool::Query`].

use std::sync::Arc;
use std::time::Duration;

use axum::http::StatusCode;
use hexad_model::Error;
use hexad_runtime::{Memory, Pool, Reservation};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, timeout_at};
use tokio_util::sync::CancellationToken;

use crate::Problem;
use crate::running::Kind;

/// What any request takes: its futures, its buffers, and a short query's syntax tree.
const REQUEST_BYTES: usize = 64 << 10;
/// The part of that which is not the tree.
const FUTURES_BYTES: usize = 32 << 10;
/// Memory for each byte of text: itself, its syntax tree, and its terms on their way to the log.
const BYTES_PER_TEXT_BYTE: usize = 8;
const SHORT_TEXT_BYTES: usize = 16 << 10;
/// A request that has been let in may grow to this without asking. If that overfills the pool, the next waits.
const GROWTH_BYTES_GRANTED: usize = 512 << 10;
const QUERY_WAIT_MAX: Duration = Duration::from_millis(500);

pub struct Rooms {
    memory: Memory,
    queries: Line,
    updates: Line,
    long_queries: Line,
    long_updates: Line,
}

/// First come, first served. A permit is a KiB.
#[derive(Clone)]
struct Line {
    pool: Pool,
    share_bytes: usize,
    permits: Arc<Semaphore>,
    /// A request that waits holds a connection, so no line may have more than a part of them.
    waiters: Arc<Semaphore>,
}

/// Memory for a text of `text_bytes`, and for what is made from it.
pub struct Room {
    pub text_bytes: usize,
    /// After this, or once it is `abandoned`, it covers nothing more, which stops whoever is parsing into it.
    pub deadline: Instant,
    pub abandoned: CancellationToken,
    kind: Kind,
    memory: Memory,
    pool: Pool,
    reservation: Reservation,
    turn: Option<OwnedSemaphorePermit>,
    /// The line whose share it counts against if it outgrows what it was given.
    long_line: Line,
}

impl Rooms {
    /// For a node that takes `connections_max` connections.
    pub fn new(memory: &Memory, connections_max: usize) -> Self {
        let line = |pool, share_bytes: usize, waiters| Line {
            pool,
            share_bytes,
            permits: Arc::new(Semaphore::new(share_bytes >> 10)),
            waiters: Arc::new(Semaphore::new(waiters)),
        };
        let (client_bytes, query_bytes) = (memory.limit(Pool::Client), memory.limit(Pool::Query));
        Self {
            queries: line(Pool::Client, client_bytes / 2, connections_max / 6),
            updates: line(Pool::Client, client_bytes / 2, connections_max / 2),
            // A query keeps its room while it runs, and needs the rest of the pool to do so.
            long_queries: line(Pool::Query, query_bytes / 2, connections_max / 8),
            long_updates: line(Pool::Query, query_bytes / 4 * 3, connections_max / 8),
            memory: memory.clone(),
        }
    }

    /// Refuses a text for which no line could ever have room.
    pub fn check_length(&self, text_bytes: usize) -> Result<(), Problem> {
        self.long_updates.check_length(text_bytes)
    }

    /// For an update that has been let in already, and finds that it has more to read.
    pub fn empty(&self, deadline: Instant) -> Room {
        self.empty_room(Kind::Update, Pool::Client, deadline)
    }

    fn empty_room(&self, kind: Kind, pool: Pool, deadline: Instant) -> Room {
        Room {
            text_bytes: 0,
            deadline,
            abandoned: CancellationToken::new(),
            kind,
            memory: self.memory.clone(),
            pool,
            reservation: self.memory.empty(pool),
            turn: None,
            long_line: if kind == Kind::Query { &self.long_queries } else { &self.long_updates }.clone(),
        }
    }

    /// Waits in line for the memory that a text of this length usually takes.
    pub async fn reserve(&self, kind: Kind, text_bytes: usize, deadline: Instant) -> Result<Room, Problem> {
        let bytes = REQUEST_BYTES + text_bytes * BYTES_PER_TEXT_BYTE;
        let (line, wait_until) = match kind {
            Kind::Query if text_bytes <= SHORT_TEXT_BYTES => {
                (&self.queries, deadline.min(Instant::now() + QUERY_WAIT_MAX))
            }
            Kind::Query => (&self.long_queries, deadline),
            Kind::Update if bytes <= self.updates.share_bytes / 2 => (&self.updates, deadline),
            Kind::Update => (&self.long_updates, deadline),
        };
        line.check_length(text_bytes)?;
        let _waiting = line.waiters.try_acquire().map_err(|_| full())?;
        let reserve = async {
            let mut room = Room { text_bytes, ..self.empty_room(kind, line.pool, deadline) };
            room.turn = line.permits.clone().acquire_many_owned(kibibytes(bytes)).await.ok();
            if std::ptr::eq(line, &self.updates) {
                // In the pool's own queue, a stream of small queries would overtake a large update for ever.
                // Its share is its bound, and the queries and answers make way.
                room.reservation.force_grow(bytes);
            } else {
                room.reservation = self.memory.reserve(line.pool, bytes).await?;
            }
            Ok(room)
        };
        timeout_at(wait_until, reserve).await.map_err(|_| full())?
    }
}

impl Line {
    fn check_length(&self, text_bytes: usize) -> Result<(), Problem> {
        let most = (self.share_bytes - REQUEST_BYTES) / BYTES_PER_TEXT_BYTE;
        if text_bytes > most {
            let detail =
                format!("this node's memory takes requests of {most} bytes; `hexad load` takes any size");
            return Err(Problem::new(StatusCode::PAYLOAD_TOO_LARGE, detail));
        }
        Ok(())
    }
}

impl Room {
    /// Makes sure that it holds `bytes` of text and terms. A prefix can make a short text into many long terms.
    pub fn cover(&mut self, bytes: usize) -> Result<(), Error> {
        let bytes = bytes.saturating_add(FUTURES_BYTES);
        let is_late = || self.abandoned.is_cancelled() || Instant::now() > self.deadline;
        if bytes > GROWTH_BYTES_GRANTED && is_late() {
            return Err(Error::Timeout("before the request was parsed; nothing was changed".into()));
        }
        if bytes <= self.reservation.bytes().max(GROWTH_BYTES_GRANTED) {
            self.reservation.force_grow(bytes.saturating_sub(self.reservation.bytes()));
            return Ok(());
        }
        if bytes > self.long_line.share_bytes {
            return Err(Error::OverBudget("the parsed request does not fit in this node's memory".into()));
        }
        // A query that grows leaves the clients' pool, where it would be in the way of updates for as long as it runs.
        if self.kind == Kind::Query {
            self.take_long_permits(bytes)?;
        }
        let is_modest_update = self.kind == Kind::Update && bytes <= self.memory.limit(Pool::Client) / 4;
        if !((self.pool == Pool::Query || is_modest_update) && self.reservation.try_resize(bytes)) {
            self.reservation = self.memory.try_reserve(Pool::Query, bytes).ok_or_else(full)?;
            self.pool = Pool::Query;
        }
        Ok(())
    }

    /// Makes its turn one for `bytes` in its long line. It does not wait, since it holds memory already.
    fn take_long_permits(&mut self, bytes: usize) -> Result<(), Error> {
        let permits = &self.long_line.permits;
        let held = self.turn.take().filter(|turn| Arc::ptr_eq(turn.semaphore(), permits));
        let held_kibibytes = held.as_ref().map_or(0, |turn| turn.num_permits() as u32);
        let more = permits.clone().try_acquire_many_owned(kibibytes(bytes).saturating_sub(held_kibibytes));
        let turn = self.turn.insert(more.map_err(|_| full())?);
        held.into_iter().for_each(|held| turn.merge(held));
        Ok(())
    }

    pub fn is_short(&self) -> bool {
        self.text_bytes <= SHORT_TEXT_BYTES
    }
}

fn kibibytes(bytes: usize) -> u32 {
    u32::try_from(bytes >> 10).unwrap_or(u32::MAX)
}

fn full() -> Error {
    Error::Overloaded("no memory came free for the request".into())
}
