//! Memory for requests, reserved before they are read.
//!
//! One reservation covers a request's text and what is parsed from it. Taken in two steps, a pool full of
//! texts could wait for ever for room to parse them. Requests queue for it in three lines, each with a share
//! of its own, so that a flood of one kind cannot starve another:
//!
//! - short queries wait briefly, if few others do, and are otherwise told that the node is overloaded;
//! - updates wait for as long as they may run, so writers who outrun the cluster are slowed, not refused;
//! - texts too long for [`Pool::Client`] borrow from [`Pool::Query`].

use std::sync::Arc;
use std::time::Duration;

use axum::http::StatusCode;
use hexad_model::Error;
use hexad_runtime::{Memory, Pool, Reservation};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, timeout_at};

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
    /// A query that waits holds a connection, and with none left, clients would not even hear our refusal.
    waiting_queries: Semaphore,
    updates: Line,
    long_texts: Line,
}

/// First come, first served. A permit is a KiB.
struct Line {
    pool: Pool,
    share_bytes: usize,
    permits: Arc<Semaphore>,
}

/// Memory for a text of `text_bytes`, and for what is made from it.
pub struct Room {
    pub text_bytes: usize,
    memory: Memory,
    pool: Pool,
    reservation: Reservation,
    turn: Option<OwnedSemaphorePermit>,
}

impl Rooms {
    pub fn new(memory: &Memory) -> Self {
        let line = |pool, share_bytes: usize| Line {
            pool,
            share_bytes,
            permits: Arc::new(Semaphore::new(share_bytes >> 10)),
        };
        Self {
            queries: line(Pool::Client, memory.limit(Pool::Client) / 2),
            waiting_queries: Semaphore::new(memory.limit(Pool::Client) / 2 / REQUEST_BYTES),
            updates: line(Pool::Client, memory.limit(Pool::Client) / 2),
            long_texts: line(Pool::Query, room_bytes_max(memory)),
            memory: memory.clone(),
        }
    }

    pub fn text_bytes_max(&self) -> usize {
        (self.long_texts.share_bytes - REQUEST_BYTES) / BYTES_PER_TEXT_BYTE
    }

    /// For a request that has been let in already, and finds that it has more to read.
    pub fn empty(&self) -> Room {
        let (memory, pool) = (self.memory.clone(), Pool::Client);
        Room { text_bytes: 0, reservation: memory.empty(pool), memory, pool, turn: None }
    }

    pub async fn reserve(&self, kind: Kind, text_bytes: usize, deadline: Instant) -> Result<Room, Problem> {
        let most = self.text_bytes_max();
        if text_bytes > most {
            let detail =
                format!("this node's memory takes requests of {most} bytes; `hexad load` takes any size");
            return Err(Problem::new(StatusCode::PAYLOAD_TOO_LARGE, detail));
        }
        let bytes = REQUEST_BYTES + text_bytes * BYTES_PER_TEXT_BYTE;
        let _waiting;
        let (line, deadline) = if kind == Kind::Query && text_bytes <= SHORT_TEXT_BYTES {
            _waiting = self.waiting_queries.try_acquire().map_err(|_| full())?;
            (&self.queries, deadline.min(Instant::now() + QUERY_WAIT_MAX))
        } else if bytes <= self.updates.share_bytes / 2 {
            (&self.updates, deadline)
        } else {
            (&self.long_texts, deadline)
        };
        let reserve = async {
            let kibibytes = u32::try_from(bytes >> 10).unwrap_or(u32::MAX);
            let turn = line.permits.clone().acquire_many_owned(kibibytes).await.ok();
            let mut reservation = self.memory.empty(line.pool);
            if std::ptr::eq(line, &self.updates) {
                // In the pool's own queue, a stream of small queries would overtake a large update for ever.
                // Its share is its bound, and the queries and answers make way.
                reservation.force_grow(bytes);
            } else {
                reservation = self.memory.reserve(line.pool, bytes).await?;
            }
            Ok(Room { text_bytes, memory: self.memory.clone(), pool: line.pool, reservation, turn })
        };
        timeout_at(deadline, reserve).await.map_err(|_| full())?
    }
}

impl Room {
    /// Makes sure that it holds `bytes` of text and terms. A prefix can make a short text into many long terms.
    pub fn cover(&mut self, bytes: usize) -> Result<(), Error> {
        let bytes = bytes.saturating_add(FUTURES_BYTES);
        if bytes <= self.reservation.bytes().max(GROWTH_BYTES_GRANTED) {
            self.reservation.force_grow(bytes.saturating_sub(self.reservation.bytes()));
            return Ok(());
        }
        if bytes > room_bytes_max(&self.memory) {
            return Err(Error::OverBudget("the parsed request does not fit in this node's memory".into()));
        }
        let may_stay = self.pool == Pool::Query || bytes <= self.memory.limit(Pool::Client) / 4;
        if !(may_stay && self.reservation.try_resize(bytes)) {
            self.reservation = self.memory.try_reserve(Pool::Query, bytes).ok_or_else(full)?;
            self.pool = Pool::Query;
        }
        Ok(())
    }

    /// Gives back its turn, and all but `bytes`, before its request waits for a larger room.
    pub fn shrink_to(&mut self, bytes: usize) {
        self.reservation.shrink(self.reservation.bytes().saturating_sub(bytes));
        self.turn = None;
    }

    pub fn is_short(&self) -> bool {
        self.text_bytes <= SHORT_TEXT_BYTES
    }
}

fn room_bytes_max(memory: &Memory) -> usize {
    memory.limit(Pool::Query) / 4 * 3
}

fn full() -> Error {
    Error::Overloaded("no memory came free for the request".into())
}
