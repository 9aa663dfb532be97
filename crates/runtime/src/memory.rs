//! One memory budget for the node.
//!
//! A buffer is reserved before it is filled, and the reservation is released when it is dropped. The budget
//! is cut into fixed pools, so that no kind of work can starve another: a storm of queries cannot keep the
//! log from taking a write. This is bookkeeping only; it allocates nothing.

use std::fmt;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::SeqCst;

use hexad_model::{Error, Result};
use tokio::sync::Notify;

/// Kept out of the pools for stacks, connections and small allocations that nobody counts.
const PROCESS_BYTES: usize = 24 << 20;
/// Of the rest, this much is left for what the allocator holds on to.
const ALLOCATOR_PERCENT: usize = 20;

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub enum Pool {
    /// Blocks and terms that could be read again.
    Cache,
    /// Commits that a shard has applied, but not yet written as runs.
    Memtable,
    /// Operators and batches in flight.
    Query,
    /// Request bodies and finished answers.
    Client,
    /// Records on their way into and out of the commit log.
    Log,
    /// Compaction, repair and bulk loads.
    Background,
}

impl Pool {
    pub const ALL: [Self; 6] =
        [Self::Cache, Self::Memtable, Self::Query, Self::Client, Self::Log, Self::Background];

    /// Its limit on a node with this budget.
    pub fn limit_within(self, budget_bytes: usize) -> usize {
        let usable_bytes = budget_bytes - PROCESS_BYTES.min(budget_bytes / 4);
        self.limit_bytes(usable_bytes / 100 * (100 - ALLOCATOR_PERCENT))
    }

    /// Its part of what all pools have together. Some need little more as the budget grows, and the cache
    /// takes what they leave: a block that it holds is read ten times as fast as one that it does not.
    fn limit_bytes(self, pooled_bytes: usize) -> usize {
        let percent = |share: usize| pooled_bytes / 100 * share;
        match self {
            Self::Cache => {
                let others = Self::ALL.into_iter().filter(|pool| *pool != self);
                percent(100) - others.map(|pool| pool.limit_bytes(pooled_bytes)).sum::<usize>()
            }
            Self::Memtable => percent(14).min((48 << 20) + percent(2)),
            Self::Query => percent(36).min((256 << 20) + percent(24)),
            Self::Client => percent(12),
            Self::Log => percent(8),
            Self::Background => percent(12).min((16 << 20) + percent(2)),
        }
    }
}

struct Account {
    limit_bytes: usize,
    used_bytes: AtomicUsize,
    /// The part of `used_bytes` that is [overhead](Memory::overhead).
    overhead_bytes: AtomicUsize,
    refusals: AtomicUsize,
    /// Callers of `reserve` that wait, so that a release need not lock when there are none.
    waiters: AtomicUsize,
    released: Notify,
}

#[derive(Clone)]
pub struct Memory {
    budget_bytes: usize,
    accounts: Arc<[Account; 6]>,
}

impl Memory {
    /// `budget_bytes` is for the whole process; the pools together get less.
    pub fn new(budget_bytes: usize) -> Self {
        let accounts = Pool::ALL.map(|pool| Account {
            limit_bytes: pool.limit_within(budget_bytes),
            used_bytes: AtomicUsize::new(0),
            overhead_bytes: AtomicUsize::new(0),
            refusals: AtomicUsize::new(0),
            waiters: AtomicUsize::new(0),
            released: Notify::new(),
        });
        Self { budget_bytes, accounts: Arc::new(accounts) }
    }

    pub fn budget(&self) -> usize {
        self.budget_bytes
    }

    pub fn limit(&self, pool: Pool) -> usize {
        self.account(pool).limit_bytes
    }

    pub fn used(&self, pool: Pool) -> usize {
        self.account(pool).used_bytes.load(SeqCst)
    }

    /// How often the pool has had no room for a reservation.
    pub fn refusals(&self, pool: Pool) -> usize {
        self.account(pool).refusals.load(SeqCst)
    }

    /// A reservation of nothing, to be grown.
    pub fn empty(&self, pool: Pool) -> Reservation {
        Reservation { memory: self.clone(), pool, bytes: 0, is_overhead: false }
    }

    /// Like [`Self::empty`], for memory that is not counted against any one request, such as a cache or a scan's buffers.
    pub fn overhead(&self, pool: Pool) -> Reservation {
        Reservation { memory: self.clone(), pool, bytes: 0, is_overhead: true }
    }

    /// What all the reservations from [`Self::overhead`] hold.
    pub fn overhead_bytes(&self, pool: Pool) -> usize {
        self.account(pool).overhead_bytes.load(SeqCst)
    }

    pub fn try_reserve(&self, pool: Pool, bytes: usize) -> Option<Reservation> {
        let mut reservation = self.empty(pool);
        reservation.try_grow(bytes).then_some(reservation)
    }

    /// Waits for room, or fails with [`Error::OverBudget`] if there never can be any. Small requests may
    /// overtake large ones: in a strict queue, a large waiter would block the very holders that it waits for.
    pub async fn reserve(&self, pool: Pool, bytes: usize) -> Result<Reservation> {
        if let Some(reservation) = self.try_reserve(pool, bytes) {
            return Ok(reservation);
        }
        let account = self.account(pool);
        if bytes > account.limit_bytes {
            return Err(Error::OverBudget(format!(
                "{bytes} bytes are needed, and this node's {pool:?} memory is {} bytes",
                account.limit_bytes
            )));
        }
        let _waiting = Waiting::on(account);
        loop {
            let mut released = pin!(account.released.notified());
            released.as_mut().enable();
            if let Some(reservation) = self.try_reserve(pool, bytes) {
                return Ok(reservation);
            }
            released.await;
        }
    }

    fn account(&self, pool: Pool) -> &Account {
        &self.accounts[pool as usize]
    }
}

struct Waiting<'a>(&'a Account);

impl<'a> Waiting<'a> {
    fn on(account: &'a Account) -> Self {
        account.waiters.fetch_add(1, SeqCst);
        Self(account)
    }
}

impl Drop for Waiting<'_> {
    fn drop(&mut self) {
        self.0.waiters.fetch_sub(1, SeqCst);
    }
}

#[must_use = "a reservation is released when it is dropped"]
pub struct Reservation {
    memory: Memory,
    pool: Pool,
    bytes: usize,
    is_overhead: bool,
}

impl Reservation {
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// Adds `bytes`, if the pool has room for them.
    #[must_use]
    pub fn try_grow(&mut self, bytes: usize) -> bool {
        let account = self.memory.account(self.pool);
        let grow = |used: usize| used.checked_add(bytes).filter(|&total| total <= account.limit_bytes);
        let grown = bytes == 0 || account.used_bytes.fetch_update(SeqCst, SeqCst, grow).is_ok();
        if grown {
            self.note_growth(bytes);
        } else {
            account.refusals.fetch_add(1, SeqCst);
        }
        grown
    }

    /// Counts `bytes` that are in use whether or not there is room. The pool may go over its limit, and then
    /// refuses everybody until it is back under.
    pub fn force_grow(&mut self, bytes: usize) {
        self.memory.account(self.pool).used_bytes.fetch_add(bytes, SeqCst);
        self.note_growth(bytes);
    }

    fn note_growth(&mut self, bytes: usize) {
        self.bytes += bytes;
        if self.is_overhead {
            self.memory.account(self.pool).overhead_bytes.fetch_add(bytes, SeqCst);
        }
    }

    /// Gives `bytes` back, or all that it holds if that is less.
    pub fn shrink(&mut self, bytes: usize) {
        let bytes = bytes.min(self.bytes);
        if bytes == 0 {
            return;
        }
        self.bytes -= bytes;
        let account = self.memory.account(self.pool);
        account.used_bytes.fetch_sub(bytes, SeqCst);
        if self.is_overhead {
            account.overhead_bytes.fetch_sub(bytes, SeqCst);
        }
        if account.waiters.load(SeqCst) > 0 {
            account.released.notify_waiters();
        }
    }

    /// Grows or shrinks to a total of `bytes`. If there is no room, it stays as it was.
    #[must_use]
    pub fn try_resize(&mut self, bytes: usize) -> bool {
        self.shrink(self.bytes.saturating_sub(bytes));
        self.try_grow(bytes - self.bytes)
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.shrink(self.bytes);
    }
}

impl fmt::Debug for Reservation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} bytes of {:?} memory", self.bytes, self.pool)
    }
}
