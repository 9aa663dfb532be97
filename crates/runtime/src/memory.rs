//! One memory budget for the node.
//!
//! A buffer is reserved before it is filled, and the reservation is released when it is dropped. The budget
//! is cut into fixed pools, so that no kind of work can starve another: a storm of queries cannot keep the
//! log from taking a write. This is bookkeeping only; it allocates nothing.
//!
//! Some memory cannot be refused: overdrafts of the pools, and what is [`Unpooled`], such as connections and threads.
//! Each kind has a bound, but the budget has no room for all those bounds beside full pools. So everything is also
//! counted in one total. While that is at its ceiling the node is *short*: the cache and queries get nothing beyond a
//! guaranteed part of their pools, and peers' connections are closed down to theirs.
//!
//! The cache may *borrow* a part of what the other pools leave unused. They do not notice: whoever takes memory back
//! has the cache evict on the spot.

use std::fmt;
use std::pin::pin;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicIsize, AtomicUsize};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use hexad_model::{Error, Result};
use tokio::sync::Notify;
use tokio::time::sleep;

/// Kept out of the pools for what is [`Unpooled`].
const PROCESS_BYTES: usize = 24 << 20;
/// Of the rest, this much is left for what the allocator holds on to.
const ALLOCATOR_PERCENT: usize = 20;
/// The cache may borrow one part in so many of what other pools leave unused. Evicting frees scattered blocks, and so
/// returns fewer pages than bytes. The allocator's part must cover the difference.
const LENT_PARTS: usize = 3;
/// On a smaller node that part has no room to spare.
const LENDING_BUDGET_BYTES_MIN: usize = 512 << 20;
/// Anything that is freed may end a shortage, so those who wait for that look again at this interval.
const SHORTAGE_POLL_INTERVAL: Duration = Duration::from_millis(10);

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
        self.limit_bytes(pooled_bytes(budget_bytes))
    }

    /// How much of its limit it can have even while the node is short of memory. Only those give way that can do with
    /// less: the cache evicts, and queries spill or are refused.
    fn guaranteed_bytes(self, limit_bytes: usize) -> usize {
        match self {
            Self::Cache => limit_bytes / 4,
            Self::Query => limit_bytes / 2,
            Self::Memtable | Self::Client | Self::Log | Self::Background => usize::MAX,
        }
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

/// What all pools have together.
fn pooled_bytes(budget_bytes: usize) -> usize {
    let usable_bytes = budget_bytes - PROCESS_BYTES.min(budget_bytes / 4);
    usable_bytes / 100 * (100 - ALLOCATOR_PERCENT)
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

struct Accounts {
    pools: [Account; 6],
    /// Signed, because two changes of one [`Unpooled`] may arrive here in the other order.
    unpooled_bytes: AtomicIsize,
    /// See [`Memory::lend_to_cache`].
    evict: OnceLock<Box<dyn Fn() + Send + Sync>>,
}

#[derive(Clone)]
pub struct Memory {
    budget_bytes: usize,
    accounts: Arc<Accounts>,
}

impl Memory {
    /// `budget_bytes` is for the whole process; the pools together get less.
    pub fn new(budget_bytes: usize) -> Self {
        let pools = Pool::ALL.map(|pool| Account {
            limit_bytes: pool.limit_within(budget_bytes),
            used_bytes: AtomicUsize::new(0),
            overhead_bytes: AtomicUsize::new(0),
            refusals: AtomicUsize::new(0),
            waiters: AtomicUsize::new(0),
            released: Notify::new(),
        });
        let accounts = Accounts { pools, unpooled_bytes: AtomicIsize::new(0), evict: OnceLock::new() };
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

    /// Lets [`Pool::Cache`] grow to [`Self::cache_allowance`]. `evict` is called, from any thread that reserves memory of another pool,
    /// when it has more than that.
    pub fn lend_to_cache(&self, evict: impl Fn() + Send + Sync + 'static) {
        if self.budget_bytes >= LENDING_BUDGET_BYTES_MIN {
            self.accounts.evict.get_or_init(|| Box::new(evict));
        }
    }

    /// The cache's limit, and what it may borrow now.
    pub fn cache_allowance(&self) -> usize {
        let is_lent = |pool: &Pool| *pool != Pool::Cache && self.accounts.evict.get().is_some();
        let lent = || Pool::ALL.into_iter().filter(is_lent);
        let (limit_bytes, used_bytes): (usize, usize) =
            (lent().map(|it| self.limit(it)).sum(), lent().map(|it| self.used(it)).sum());
        // What no pool holds has room of its own up to a point.
        let excess_bytes = self.unpooled_bytes().saturating_sub(PROCESS_BYTES);
        self.limit(Pool::Cache)
            + (limit_bytes.saturating_sub(used_bytes) / LENT_PARTS).saturating_sub(excess_bytes)
    }

    /// To be called after anything but the cache has grown.
    fn recall_loan(&self) {
        let used_bytes = self.used(Pool::Cache);
        if used_bytes > self.limit(Pool::Cache)
            && used_bytes > self.cache_allowance()
            && let Some(evict) = self.accounts.evict.get()
        {
            evict();
        }
    }

    fn unpooled_bytes(&self) -> usize {
        self.accounts.unpooled_bytes.load(SeqCst).max(0).unsigned_abs()
    }

    /// What all pools hold, and all that is [`Unpooled`].
    pub fn total_bytes(&self) -> usize {
        let pooled_bytes: usize = Pool::ALL.into_iter().map(|pool| self.used(pool)).sum();
        pooled_bytes + self.unpooled_bytes()
    }

    /// Whether `more_bytes` would take the total beyond its ceiling, which is the budget less the allocator's part.
    pub fn is_short_of(&self, more_bytes: usize) -> bool {
        let wanted_bytes = self.total_bytes().saturating_add(more_bytes);
        let ceiling_bytes = pooled_bytes(self.budget_bytes) + PROCESS_BYTES;
        // What the cache has borrowed can be had back.
        let loan_bytes =
            || self.used(Pool::Cache).min(self.cache_allowance()).saturating_sub(self.limit(Pool::Cache));
        wanted_bytes > ceiling_bytes && wanted_bytes > ceiling_bytes + loan_bytes()
    }

    /// Whether the pool must do without `more_bytes` because of what the rest of the node holds.
    fn must_give_way(&self, pool: Pool, more_bytes: usize) -> bool {
        let wanted_bytes = self.used(pool).saturating_add(more_bytes);
        (pool.guaranteed_bytes(self.limit(pool))..self.limit(pool)).contains(&wanted_bytes.saturating_sub(1))
            && self.is_short_of(more_bytes)
    }

    /// A count of nothing, to be set.
    pub fn unpooled(&self) -> Unpooled {
        Unpooled { accounts: self.accounts.clone(), bytes: AtomicUsize::new(0) }
    }

    /// How often the pool itself has had no room for a reservation.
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
            if self.used(pool) + bytes <= account.limit_bytes {
                sleep(SHORTAGE_POLL_INTERVAL).await;
            } else {
                released.await;
            }
        }
    }

    fn account(&self, pool: Pool) -> &Account {
        &self.accounts.pools[pool as usize]
    }
}

/// Memory that belongs to no pool and cannot be refused. It counts towards the node's total until this is dropped.
pub struct Unpooled {
    accounts: Arc<Accounts>,
    bytes: AtomicUsize,
}

impl Unpooled {
    pub fn bytes(&self) -> usize {
        self.bytes.load(SeqCst)
    }

    pub fn set(&self, bytes: usize) {
        let before = self.bytes.swap(bytes, SeqCst);
        self.accounts.unpooled_bytes.fetch_add(bytes.wrapping_sub(before).cast_signed(), SeqCst);
    }
}

impl Drop for Unpooled {
    fn drop(&mut self) {
        self.set(0);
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

    /// Adds `bytes`, if the pool and the node have room for them.
    #[must_use]
    pub fn try_grow(&mut self, bytes: usize) -> bool {
        self.try_overdraw(bytes, 0)
    }

    /// As [`Self::try_grow`], for the cache, which may borrow.
    #[must_use]
    pub fn try_borrow(&mut self, bytes: usize) -> bool {
        assert_eq!(self.pool, Pool::Cache);
        let loan_bytes = self.memory.cache_allowance() - self.memory.limit(Pool::Cache);
        self.try_overdraw(bytes, loan_bytes)
    }

    /// Adds `bytes`, unless that takes the pool more than `overdraft_bytes` over its limit.
    #[must_use]
    pub fn try_overdraw(&mut self, bytes: usize, overdraft_bytes: usize) -> bool {
        if bytes > 0 && self.memory.must_give_way(self.pool, bytes) {
            return false;
        }
        let account = self.memory.account(self.pool);
        let bytes_max = account.limit_bytes + overdraft_bytes;
        let grow = |used: usize| used.checked_add(bytes).filter(|&total| total <= bytes_max);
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
        if self.pool != Pool::Cache && bytes > 0 {
            self.memory.recall_loan();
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

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    /// Takes all that the pool will give.
    fn fill(memory: &Memory, pool: Pool) -> Reservation {
        let mut reservation = memory.empty(pool);
        while reservation.try_grow(1 << 10) {}
        reservation
    }

    #[test]
    fn the_cache_and_queries_give_way_to_overdrafts_and_to_what_no_pool_holds() {
        let memory = Memory::new(128 << 20);
        let (unpooled, mut overdraft) = (memory.unpooled(), memory.empty(Pool::Client));
        unpooled.set(40 << 20);
        overdraft.force_grow(2 * memory.limit(Pool::Client));
        let _full = [Pool::Memtable, Pool::Log, Pool::Query, Pool::Cache].map(|pool| fill(&memory, pool));
        assert!(memory.total_bytes() < 112 << 20, "{} MiB", memory.total_bytes() >> 20);
        assert!(memory.used(Pool::Cache) > 0 && memory.used(Pool::Query) > memory.limit(Pool::Query) / 2);
    }

    #[tokio::test(start_paused = true)]
    async fn a_shortage_leaves_queries_half_of_their_pool_and_its_end_wakes_those_who_wait_for_more() {
        let memory = Memory::new(128 << 20);
        let unpooled = memory.unpooled();
        unpooled.set(memory.budget());
        let half = fill(&memory, Pool::Query);
        assert_eq!(half.bytes() >> 10, (memory.limit(Pool::Query) / 2) >> 10);
        let mut waiting = pin!(memory.reserve(Pool::Query, 1 << 20));
        assert!(waiting.as_mut().now_or_never().is_none());
        drop(unpooled);
        assert!(waiting.await.is_ok());
    }
}
