//! How much memory the calls and uploads of loads may hold.
//!
//! They take theirs before their bodies have come, and keep it for as long as their clients take. So they may have only
//! a part of each pool, and one confined client only a part of that. It then waits behind its own requests, and holds
//! up neither queries nor other clients' loads.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use hexad_log::{LoadRecord, LoadStep};
use hexad_model::{BUCKETS, Error, Result};
use hexad_runtime::{Env, Memory, Pool, Reservation};
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::timeout;

use crate::Node;

/// Less than a loader waits before it takes the node for dead.
const WAIT_MAX: Duration = Duration::from_secs(10);
/// Twice this is less than a call to the log may take.
const COUNTERS_WAIT_MAX: Duration = Duration::from_secs(2);
/// Each request that waits holds a connection. This gives one client an eighth of the node's.
const BUDGET_BYTES_PER_WAITER: usize = 2 << 20;
/// A check of ids may meet the longest term, which it cannot know beforehand. So only a few run at once.
const BUDGET_BYTES_PER_ID_CHECK: usize = 64 << 20;
/// A short record can be answered with the counters of a whole shard, at up to 48 bytes for each bucket. A node has such
/// answers under way for at most so many buckets, and one confined client for fewer.
const COUNTED_BUCKETS_MAX: usize = 8 * BUCKETS;
const COUNTED_BUCKETS_PER_CLIENT: usize = 2 * BUCKETS;
/// A look-up that is begun after this wait has twice as long left, so its work is not lost to a time-out.
const LOOK_UP_WAIT_MAX: Duration = Duration::from_secs(5);

/// The limits of one node.
pub(crate) struct Quotas {
    memory: Memory,
    all_confined: Arc<Share>,
    /// Of the confined clients that have requests under way.
    by_owner: Mutex<BTreeMap<String, Weak<Share>>>,
    admin_uploads: Arc<Share>,
    admin_call_bodies: Arc<Share>,
    counted_buckets: Arc<Semaphore>,
    pub(super) id_checks: Semaphore,
    look_ups: Semaphore,
}

/// What some clients may hold together. First come, first served.
struct Share {
    of_client_pool: Allowance,
    of_query_pool: Allowance,
    waiters: Semaphore,
    /// Used only in the share of one confined client.
    counted_buckets: Arc<Semaphore>,
}

struct Allowance {
    kibibytes_max: u32,
    kibibytes: Arc<Semaphore>,
}

/// Memory for one call or upload, which is given back when this is dropped.
pub struct Grant {
    _reservation: Reservation,
    _permits: Vec<(Arc<Share>, OwnedSemaphorePermit)>,
}

impl Share {
    fn new(memory: &Memory, client_percent: usize, query_percent: usize, waiters: usize) -> Arc<Self> {
        let allowance = |pool, percent| {
            let kibibytes_max = kibibytes(memory.limit(pool) / 100 * percent);
            Allowance { kibibytes_max, kibibytes: Arc::new(Semaphore::new(kibibytes_max as usize)) }
        };
        Arc::new(Self {
            of_client_pool: allowance(Pool::Client, client_percent),
            of_query_pool: allowance(Pool::Query, query_percent),
            waiters: Semaphore::new(waiters),
            counted_buckets: Arc::new(Semaphore::new(COUNTED_BUCKETS_PER_CLIENT)),
        })
    }

    /// A request that is larger than the allowance takes all of it, and so runs alone.
    async fn take(&self, pool: Pool, bytes: usize) -> Option<OwnedSemaphorePermit> {
        let allowance = if pool == Pool::Client { &self.of_client_pool } else { &self.of_query_pool };
        allowance
            .kibibytes
            .clone()
            .acquire_many_owned(kibibytes(bytes).min(allowance.kibibytes_max))
            .await
            .ok()
    }
}

fn kibibytes(bytes: usize) -> u32 {
    u32::try_from(bytes.div_ceil(1024)).unwrap_or(u32::MAX)
}

/// For how many buckets the log's answer to `record` may hold counters.
pub(super) fn counted_buckets(record: &LoadRecord) -> u32 {
    let shard = match record {
        LoadRecord::Describe(_, Some(shard)) | LoadRecord::Step(_, LoadStep::StartTerms(shard)) => *shard,
        LoadRecord::Step(_, LoadStep::ReserveIds(counts)) => counts.shard(),
        _ => return 0,
    };
    (shard.start..shard.end).len().min(BUCKETS) as u32
}

async fn take_buckets(allowance: &Arc<Semaphore>, buckets: u32) -> Result<OwnedSemaphorePermit> {
    let taken = timeout(COUNTERS_WAIT_MAX, allowance.clone().acquire_many_owned(buckets)).await;
    taken
        .ok()
        .and_then(Result::ok)
        .ok_or_else(|| Error::Overloaded("too many loads are numbering terms".into()))
}

fn waiters_per_client(memory: &Memory) -> usize {
    memory.budget().div_ceil(BUDGET_BYTES_PER_WAITER)
}

impl Quotas {
    pub fn new(env: &Env) -> Self {
        let memory = &env.memory;
        Self {
            // The further one is for while another waits for the disk.
            look_ups: Semaphore::new(env.tasks.background_threads().min(env.cpu.cores() + 1)),
            memory: memory.clone(),
            all_confined: Share::new(memory, 50, 75, 3 * waiters_per_client(memory)),
            by_owner: Mutex::default(),
            admin_uploads: Share::new(memory, 75, 0, 4 * waiters_per_client(memory)),
            admin_call_bodies: Share::new(memory, 15, 34, 4 * waiters_per_client(memory)),
            counted_buckets: Arc::new(Semaphore::new(COUNTED_BUCKETS_MAX)),
            id_checks: Semaphore::new(memory.budget().div_ceil(BUDGET_BYTES_PER_ID_CHECK)),
        }
    }

    /// Memory for a request of a confined client. `pool` is that of clients or that of queries.
    pub(super) async fn for_confined(&self, owner: &str, pool: Pool, bytes: usize) -> Result<Grant> {
        let bytes_max = self.memory.limit(pool) / 2;
        if bytes > bytes_max {
            return Err(Error::OverBudget(format!(
                "this part of the load needs {bytes} bytes of memory, and this node gives {bytes_max} to a load \
                 without the admin role; load less at a time"
            )));
        }
        self.grant(&[self.share_of(owner), self.all_confined.clone()], pool, bytes).await
    }

    /// Memory for receiving a finished file.
    pub(super) async fn for_admin_upload(&self, bytes: usize) -> Result<Grant> {
        self.grant(std::slice::from_ref(&self.admin_uploads), Pool::Client, bytes).await
    }

    /// A turn to look terms up. Look-ups wait here and not for a thread, or each buffer of an upload would wait behind them all.
    pub(super) async fn turn_to_look_up(&self) -> Result<impl Send> {
        let turn = timeout(LOOK_UP_WAIT_MAX, self.look_ups.acquire()).await;
        turn.map_err(|_| Error::Overloaded("other loads are looking up terms".into()))
    }

    /// Room for an answer of the log that holds the counters of so many `buckets`.
    pub(super) async fn for_counters(&self, buckets: u32) -> Result<OwnedSemaphorePermit> {
        take_buckets(&self.counted_buckets, buckets).await
    }

    /// A confined client's turn to ask for that room, so that it waits behind its own calls.
    pub(super) async fn turn_for_counters(&self, owner: &str, buckets: u32) -> Result<impl Send + use<>> {
        let share = self.share_of(owner);
        Ok((take_buckets(&share.counted_buckets, buckets).await?, share))
    }

    fn share_of(&self, owner: &str) -> Arc<Share> {
        let mut by_owner = self.by_owner.lock();
        by_owner.get(owner).and_then(Weak::upgrade).unwrap_or_else(|| {
            by_owner.retain(|_, share| share.strong_count() > 0);
            let share = Share::new(&self.memory, 25, 34, waiters_per_client(&self.memory));
            by_owner.insert(owner.to_owned(), Arc::downgrade(&share));
            share
        })
    }

    async fn grant(&self, shares: &[Arc<Share>], pool: Pool, bytes: usize) -> Result<Grant> {
        let full =
            || Error::Overloaded("other requests of loads hold all the memory that loads may have".into());
        let _waiting: Vec<_> = shares
            .iter()
            .map(|share| share.waiters.try_acquire().map_err(|_| full()))
            .collect::<Result<_>>()?;
        let wait = async {
            let mut permits = Vec::new();
            for share in shares {
                permits.push((share.clone(), share.take(pool, bytes).await.ok_or_else(full)?));
            }
            Ok(Grant { _reservation: self.memory.reserve(pool, bytes).await?, _permits: permits })
        };
        timeout(WAIT_MAX, wait).await.map_err(|_| full())?
    }
}

impl Node {
    /// Waits for the memory for the body of an administrator's call. Its answer needs more, once the body has come.
    pub async fn reserve_for_admin_call_body(&self, bytes: usize) -> Result<Grant> {
        let is_small = bytes <= self.env().memory.limit(Pool::Client) / 8;
        let (quotas, pool) = (&self.load_quotas, if is_small { Pool::Client } else { Pool::Query });
        quotas.grant(std::slice::from_ref(&quotas.admin_call_bodies), pool, bytes).await
    }

    /// Waits for the memory for one call of the confined client `owner`, behind its other requests.
    pub async fn reserve_for_confined_call(&self, owner: &str, bytes: usize) -> Result<Grant> {
        let is_small = bytes <= self.env().memory.limit(Pool::Client) / 4;
        self.load_quotas.for_confined(owner, if is_small { Pool::Client } else { Pool::Query }, bytes).await
    }
}
