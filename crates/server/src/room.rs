//! Memory for requests, reserved when their text has arrived and before it is parsed.
//!
//! One reservation covers a request's text and what is parsed from it. Taken in two steps, a pool full of
//! texts could wait for ever for room to parse them. Requests queue for it in four lines, each with a share
//! of its own, so that a flood of one kind cannot starve another:
//!
//! - short queries wait briefly, if few others do, and are otherwise told that the node is overloaded;
//! - updates wait for as long as they may run, so writers who outrun the cluster are slowed, not refused;
//! - long queries, and updates too long for [`Pool::Client`], each have a line that borrows from [`Pool::Query`].
//!
//! A request keeps its memory while it runs, which may be for minutes. So one client may take only four fifths of
//! a line, and waits for its own requests before it waits with everybody else.

use std::collections::HashMap;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use axum::http::StatusCode;
use hexad_model::Error;
use hexad_runtime::{Memory, Pool, Reservation};
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, timeout, timeout_at};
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
const QUERY_BYTES_GRANTED: usize = 128 << 10;
const UPDATE_BYTES_GRANTED: usize = 512 << 10;
/// A line full of requests that all grow so would take the pool many times over. At this many times, they are refused.
const OVERFILLED_TIMES_MAX: usize = 2;
const QUERY_WAIT_MAX: Duration = Duration::from_millis(500);
/// A request that has waited this long for another server counts as stalled.
const STALLED_AFTER: Duration = Duration::from_secs(1);

/// The memory for all of a node's requests.
pub struct Rooms {
    memory: Memory,
    connections_max: usize,
    everybody: Arc<Quotas>,
    /// Those of the clients that have lately had requests, by name.
    clients: Mutex<HashMap<String, Arc<Quotas>>>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Line {
    Queries,
    Updates,
    LongQueries,
    LongUpdates,
}

impl Line {
    const ALL: [Self; 4] = [Self::Queries, Self::Updates, Self::LongQueries, Self::LongUpdates];

    fn pool(self) -> Pool {
        match self {
            Self::Queries | Self::Updates => Pool::Client,
            Self::LongQueries | Self::LongUpdates => Pool::Query,
        }
    }

    /// The memory that one client's requests in this line may hold.
    fn client_bytes(self, memory: &Memory) -> usize {
        // A query keeps its room while it runs, and needs the rest of the pool to do so.
        let quarters = if self == Self::LongUpdates { 3 } else { 2 };
        memory.limit(self.pool()) / 4 * quarters
    }

    /// How many of one client's requests may wait in this line. Each holds a connection.
    fn client_waiters(self, connections_max: usize) -> usize {
        match self {
            Self::Queries => connections_max / 6,
            Self::Updates => connections_max / 3,
            Self::LongQueries | Self::LongUpdates => connections_max / 16,
        }
    }

    fn check_length(self, memory: &Memory, text_bytes: usize) -> Result<(), Problem> {
        let most = (self.client_bytes(memory) - REQUEST_BYTES) / BYTES_PER_TEXT_BYTE;
        if text_bytes > most {
            let detail =
                format!("this node's memory takes requests of {most} bytes; `hexad load` takes any size");
            return Err(Problem::new(StatusCode::PAYLOAD_TOO_LARGE, detail));
        }
        Ok(())
    }
}

/// What one client, or everybody, may take of one line. First come, first served.
struct Quota {
    kibibytes: Arc<Semaphore>,
    waiters: Semaphore,
    /// What stalled requests hold, and the most that they may.
    stalled_bytes: AtomicUsize,
    stalled_bytes_max: usize,
}

/// Counts a request among the stalled ones of a quota until it is dropped.
struct Stall<'a> {
    quota: &'a Quota,
    bytes: usize,
}

impl Quota {
    fn stall(&self, bytes: usize) -> Result<Stall<'_>, Error> {
        let (before, stall) = (self.stalled_bytes.fetch_add(bytes, Relaxed), Stall { quota: self, bytes });
        // A single request may always wait, however large it is.
        if before > 0 && before + bytes > self.stalled_bytes_max {
            return Err(Error::Overloaded("too many requests are waiting for slow servers".into()));
        }
        Ok(stall)
    }
}

impl Drop for Stall<'_> {
    fn drop(&mut self) {
        self.quota.stalled_bytes.fetch_sub(self.bytes, Relaxed);
    }
}

/// One for each [`Line`].
type Quotas = [Quota; 4];

/// `scale` is applied to what one client may take.
fn quotas(memory: &Memory, connections_max: usize, scale: fn(usize) -> usize) -> Arc<Quotas> {
    Arc::new(Line::ALL.map(|line| Quota {
        kibibytes: Arc::new(Semaphore::new(scale(line.client_bytes(memory)) >> 10)),
        waiters: Semaphore::new(scale(line.client_waiters(connections_max))),
        stalled_bytes: AtomicUsize::new(0),
        stalled_bytes_max: scale(line.client_bytes(memory)) / 2,
    }))
}

/// Memory for a text of `text_bytes`, and for what is made from it.
pub struct Room {
    pub text_bytes: usize,
    /// After this, or once it is `abandoned`, it covers nothing more, which stops whoever is parsing into it.
    pub deadline: Instant,
    pub abandoned: CancellationToken,
    line: Line,
    memory: Memory,
    pool: Pool,
    reservation: Reservation,
    /// Its client's and everybody's.
    quotas: [Arc<Quotas>; 2],
    /// What it holds of each of those.
    permits: [Option<OwnedSemaphorePermit>; 2],
}

impl Rooms {
    /// For a node that takes `connections_max` connections.
    pub fn new(memory: &Memory, connections_max: usize) -> Self {
        let everybody = quotas(memory, connections_max, |for_one| for_one + for_one / 4);
        Self { memory: memory.clone(), connections_max, everybody, clients: Mutex::default() }
    }

    /// Refuses a text for which no line could ever have room.
    pub fn check_length(&self, text_bytes: usize) -> Result<(), Problem> {
        Line::LongUpdates.check_length(&self.memory, text_bytes)
    }

    /// For an update that has been let in already, and finds that it has more to read.
    pub fn empty(&self, client: &str, deadline: Instant) -> Room {
        self.empty_room(client, Line::Updates, deadline)
    }

    fn empty_room(&self, client: &str, line: Line, deadline: Instant) -> Room {
        Room {
            text_bytes: 0,
            deadline,
            abandoned: CancellationToken::new(),
            line,
            memory: self.memory.clone(),
            pool: line.pool(),
            reservation: self.memory.empty(line.pool()),
            quotas: [self.quotas_of(client), self.everybody.clone()],
            permits: [None, None],
        }
    }

    fn quotas_of(&self, client: &str) -> Arc<Quotas> {
        let mut clients = self.clients.lock();
        if let Some(known) = clients.get(client) {
            return known.clone();
        }
        // Idle clients are forgotten before the table grows.
        if clients.len() == clients.capacity() && clients.len() >= self.connections_max {
            clients.retain(|_, quotas| Arc::strong_count(quotas) > 1);
        }
        let new = quotas(&self.memory, self.connections_max, |for_one| for_one);
        clients.insert(client.to_owned(), new.clone());
        new
    }

    /// Waits in line for the memory that a text of this length usually takes.
    pub async fn reserve(
        &self,
        client: &str,
        kind: Kind,
        text_bytes: usize,
        deadline: Instant,
    ) -> Result<Room, Problem> {
        let bytes = REQUEST_BYTES + text_bytes * BYTES_PER_TEXT_BYTE;
        let (line, wait_until) = match kind {
            Kind::Query if text_bytes <= SHORT_TEXT_BYTES => {
                (Line::Queries, deadline.min(Instant::now() + QUERY_WAIT_MAX))
            }
            Kind::Query => (Line::LongQueries, deadline),
            Kind::Update if bytes <= Line::Updates.client_bytes(&self.memory) / 2 => {
                (Line::Updates, deadline)
            }
            Kind::Update => (Line::LongUpdates, deadline),
        };
        line.check_length(&self.memory, text_bytes)?;
        let mut room = Room { text_bytes, ..self.empty_room(client, line, deadline) };
        timeout_at(wait_until, room.wait_for(bytes)).await.map_err(|_| full())??;
        Ok(room)
    }
}

impl Room {
    /// An empty room for the same client and deadline.
    pub fn another(&self) -> Self {
        Self {
            text_bytes: 0,
            abandoned: self.abandoned.child_token(),
            memory: self.memory.clone(),
            reservation: self.memory.empty(self.pool),
            quotas: self.quotas.clone(),
            permits: [None, None],
            ..*self
        }
    }

    /// Waits for another server. If that is slow, this fails unless the stalled requests leave half of their line to others.
    pub async fn wait_for_server<T>(
        &self,
        answer: impl Future<Output = Result<T, Problem>>,
    ) -> Result<T, Problem> {
        let mut answer = pin!(answer);
        if let Ok(answer) = timeout(STALLED_AFTER, &mut answer).await {
            return answer;
        }
        // The room of a `LOAD`'s document begins empty, but its update holds at least this.
        let bytes = self.permits[0].as_ref().map_or(REQUEST_BYTES, |held| held.num_permits() << 10);
        let [own, everybodys] = self.quotas.each_ref().map(|quotas| &quotas[self.line as usize]);
        let _stalls = (own.stall(bytes)?, everybodys.stall(bytes)?);
        answer.await
    }

    async fn wait_for(&mut self, bytes: usize) -> Result<(), Error> {
        let [own, everybodys] = self.quotas.each_ref().map(|quotas| &quotas[self.line as usize]);
        let _waiting_for_own = own.waiters.try_acquire().map_err(|_| full())?;
        let _waiting_with_others = everybodys.waiters.try_acquire().map_err(|_| full())?;
        for (quota, permit) in [own, everybodys].into_iter().zip(&mut self.permits) {
            *permit = quota.kibibytes.clone().acquire_many_owned(kibibytes(bytes)).await.ok();
        }
        if self.line == Line::Updates {
            // In the pool's own queue, a stream of small queries would overtake a large update for ever.
            // Its share is its bound, and the queries and answers make way.
            self.reservation.force_grow(bytes);
        } else {
            self.reservation = self.memory.reserve(self.pool, bytes).await?;
        }
        Ok(())
    }

    /// How much of [`Pool::Query`] it holds.
    pub fn query_pool_bytes(&self) -> usize {
        if self.pool == Pool::Query { self.reservation.bytes() } else { 0 }
    }

    /// Makes sure that it holds `bytes` of text and terms. A prefix can make a short text into many long terms.
    pub fn cover(&mut self, bytes: usize) -> Result<(), Error> {
        let bytes = bytes.saturating_add(FUTURES_BYTES);
        let is_query = matches!(self.line, Line::Queries | Line::LongQueries);
        let (long_line, granted_bytes) = match is_query {
            true => (Line::LongQueries, QUERY_BYTES_GRANTED),
            false => (Line::LongUpdates, UPDATE_BYTES_GRANTED),
        };
        if bytes > granted_bytes && (self.abandoned.is_cancelled() || Instant::now() > self.deadline) {
            return Err(Error::Timeout("before the request was parsed; nothing was changed".into()));
        }
        if bytes <= self.reservation.bytes().max(granted_bytes) {
            let more_bytes = bytes.saturating_sub(self.reservation.bytes());
            if more_bytes > 0
                && self.memory.used(self.pool) > OVERFILLED_TIMES_MAX * self.memory.limit(self.pool)
            {
                return Err(full());
            }
            self.reservation.force_grow(more_bytes);
            return Ok(());
        }
        if bytes > long_line.client_bytes(&self.memory) {
            return Err(Error::OverBudget("the parsed request does not fit in this node's memory".into()));
        }
        // A query that grows leaves the clients' pool, where it would be in the way of updates for as long as it runs.
        if is_query {
            self.grow_as_long_query(bytes)?;
        }
        let is_modest_update = !is_query && bytes <= self.memory.limit(Pool::Client) / 4;
        if !((self.pool == Pool::Query || is_modest_update) && self.reservation.try_resize(bytes)) {
            self.reservation = self.memory.try_reserve(Pool::Query, bytes).ok_or_else(full)?;
            self.pool = Pool::Query;
        }
        Ok(())
    }

    /// Takes permits for `bytes` in all in the line of long queries. It does not wait, since it holds memory already.
    fn grow_as_long_query(&mut self, bytes: usize) -> Result<(), Error> {
        if self.line != Line::LongQueries {
            (self.line, self.permits) = (Line::LongQueries, [None, None]);
        }
        for (quotas, held) in self.quotas.iter().zip(&mut self.permits) {
            let lacking =
                kibibytes(bytes).saturating_sub(held.as_ref().map_or(0, |held| held.num_permits() as u32));
            let semaphore = quotas[Line::LongQueries as usize].kibibytes.clone();
            let more = semaphore.try_acquire_many_owned(lacking).map_err(|_| full())?;
            match held {
                Some(held) => held.merge(more),
                None => *held = Some(more),
            }
        }
        Ok(())
    }

    /// Whether its text is parsed too quickly to be worth another thread.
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

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_client_that_fills_a_line_leaves_room_for_another() {
        for (kind, text_bytes) in
            [(Kind::Query, 100), (Kind::Query, 50_000), (Kind::Update, 100), (Kind::Update, 1 << 20)]
        {
            let rooms = Rooms::new(&Memory::new(256 << 20), 1_024);
            let reserve =
                |client| rooms.reserve(client, kind, text_bytes, Instant::now() + Duration::from_secs(1));
            let mut held = Vec::new();
            while let Ok(room) = reserve("greedy").await {
                held.push(room);
            }
            assert!(!held.is_empty() && reserve("modest").await.is_ok(), "{kind:?} of {text_bytes} bytes");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn short_updates_that_all_grow_as_they_are_parsed_cannot_overfill_the_pool_without_limit() {
        let memory = Memory::new(128 << 20);
        let (rooms, mut held) = (Rooms::new(&memory, 1_024), Vec::new());
        while let Ok(room) =
            rooms.reserve("greedy", Kind::Update, 100, Instant::now() + Duration::from_secs(1)).await
        {
            held.push(room);
        }
        held.retain_mut(|room| room.cover(UPDATE_BYTES_GRANTED - FUTURES_BYTES).is_ok());
        assert!(
            memory.used(Pool::Client)
                <= OVERFILLED_TIMES_MAX * memory.limit(Pool::Client) + UPDATE_BYTES_GRANTED
        );
    }

    #[tokio::test(start_paused = true)]
    async fn queries_that_grow_as_they_are_parsed_take_nothing_from_updates() {
        let memory = Memory::new(256 << 20);
        let (rooms, mut held) = (Rooms::new(&memory, 1_024), Vec::new());
        loop {
            let deadline = Instant::now() + Duration::from_secs(1);
            let mut room = rooms.reserve("greedy", Kind::Query, 100, deadline).await.unwrap();
            if room.cover(1 << 20).is_err() {
                break;
            }
            held.push(room);
        }
        assert_eq!(memory.used(Pool::Client), 0);
        assert!(!held.is_empty() && memory.used(Pool::Query) <= memory.limit(Pool::Query) / 2);
    }
}
