//! Bringing each shard its slice of every commit.
//!
//! A replica keeps one question open with a source: "what is there for my buckets after commit N?" The
//! source answers as soon as it has a later commit, even if that says only "nothing for you up to M". Commits
//! that come while the replica is busy go into one answer, and an idle replica is answered every few seconds.
//!
//! ```text
//! leader ──Raft──▶ a voter in each zone ──▶ a relay for each group of shards ──▶ replicas
//! ```
//!
//! Only committed entries are served, so any source is as right as any other, and a slow one is simply
//! raced against the next. Sources keep nothing about whom they serve, but for the questions that are open. One of those
//! may stand for [many](push).

mod demand;
pub(crate) mod narrow;
mod patience;
mod push;
mod relay;
mod source;
mod upstream;

use std::sync::Arc;
use std::time::Duration;

use hexad_model::{Commit, History, RaftTerms, ShardId};
use hexad_runtime::{Memory, Message, Pool, TrafficClass, Unpooled};
use serde::{Deserialize, Serialize};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::Instant;

pub(crate) use self::demand::Demand;
pub(crate) use self::push::Inboxes;
pub(crate) use self::relay::Relays;
pub(crate) use self::source::serve;
use self::upstream::Upstream;
use crate::client::Shared;
use crate::entry::Slice;
use crate::record::{Tick, Trimmed};
use crate::voter::messages::News;

/// The longest that a source keeps a question without answering.
pub(crate) const HOLD: Duration = Duration::from_secs(3);
/// About the most that one answer holds.
const BATCH_BYTES: usize = 256 << 10;

/// An entry of five bytes takes forty once it is decoded.
const DECODED_BYTES_PER_BYTE: usize = 8;
/// A batch of at most this size is decoded without waiting for [`TickRoom`].
const SMALL_BATCH_BYTES: usize = 8 << 10;
/// After a larger batch a feed does not rest. It would gain little, and might fall out of its relay's buffer.
const RESTFUL_BATCH_BYTES: usize = 32 << 10;

/// The memory for the large ticks of all of a node's feeds. Each could be megabytes, so with many shards they take turns.
pub(crate) struct TickRoom {
    kibibytes: Arc<Semaphore>,
    kibibytes_max: usize,
}

impl TickRoom {
    pub fn new(memory: &Memory) -> Self {
        let kibibytes_max = (memory.limit(Pool::Memtable) / 2) >> 10;
        Self { kibibytes: Arc::new(Semaphore::new(kibibytes_max)), kibibytes_max }
    }

    /// A tick that is larger than the whole room has it to itself.
    async fn wait_for(&self, bytes: usize) -> OwnedSemaphorePermit {
        let kibibytes = (bytes >> 10).min(self.kibibytes_max) as u32;
        self.kibibytes.clone().acquire_many_owned(kibibytes).await.expect("the semaphore is never closed")
    }
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Fetch {
    range: ShardId,
    after: Commit,
    /// Whether to wait for a later commit, if there is none yet.
    wait: bool,
    /// Asks the node to act as the relay of these buckets, rather than as a voter.
    group: Option<ShardId>,
    /// The newest layout that the caller has.
    layout_version: Commit,
    /// The largest slice that the caller can hold.
    slice_bytes_max: usize,
}

#[derive(Serialize, Deserialize)]
enum FetchReply {
    Batch(Batch),
    /// This source's entries begin later.
    Gone,
    /// This commit was made while the caller had more memory.
    TooLarge(Commit),
}

impl Message for Fetch {
    const NAME: &'static str = "log.fetch";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Log;
    const CANCELLABLE: bool = true;
    type Reply = FetchReply;
}

/// As [`Fetch`], but a voter also serves the entries that it keeps only for its zone.
#[derive(Serialize, Deserialize)]
struct FetchKept(Fetch);

impl Message for FetchKept {
    const NAME: &'static str = "log.fetch-kept";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Log;
    const CANCELLABLE: bool = true;
    type Reply = FetchReply;
}

#[derive(Serialize, Deserialize)]
struct Batch {
    /// Never less than what was asked after.
    through: Commit,
    slices: Vec<Slice>,
    /// Of the commits in this batch, and of the one before if the source is a voter that still has it.
    terms: RaftTerms,
    /// Its `commit` is the last that the source could serve.
    news: News,
    /// Whether the source learns of commits promptly.
    is_fresh: bool,
}

impl Batch {
    fn is_current(&self) -> bool {
        self.is_fresh && self.through == self.news.commit
    }
}

/// The events of one range of buckets, in order, without gaps or repeats.
pub struct Feed {
    shared: Arc<Shared>,
    range: ShardId,
    after: Commit,
    upstream: Upstream,
    /// For the last tick, if that was large.
    room: Option<(OwnedSemaphorePermit, Unpooled)>,
    may_rest: bool,
    /// When the last tick came, if the feed may [rest](demand) after it.
    rests_from: Option<Instant>,
}

impl Feed {
    pub(crate) fn new(shared: Arc<Shared>, range: ShardId, after: Commit) -> Self {
        Self {
            upstream: Upstream::of_replica(range),
            shared,
            range,
            after,
            room: None,
            may_rest: false,
            rests_from: None,
        }
    }

    /// Has the feed take whatever entries a voter still has, until it is current. That is for a replica that no peer
    /// can replace: otherwise one that is so far behind gets [`Trimmed`], since it catches up sooner from a copy.
    pub fn take_kept_entries(&mut self) {
        self.upstream.takes_kept = true;
    }

    /// Lets the feed deliver in fewer ticks while no [reader](crate::Log::note_reader) has come lately.
    pub fn rest_while_unread(&mut self) {
        self.may_rest = true;
    }

    /// Whether the last tick holds memory that the node's other feeds may be waiting for. It does until the next is
    /// asked for, so a caller that cannot use it soon should drop both it and the feed.
    pub fn holds_room(&self) -> bool {
        self.room.is_some()
    }

    /// Waits for as long as it takes. With nothing to deliver, it gives an empty tick at first and then every
    /// few seconds. Dropping the future loses nothing.
    pub async fn next(&mut self) -> Result<Tick, Trimmed> {
        self.room = None;
        let mut is_resting = false;
        if let Some(fed_at) = self.rests_from {
            is_resting = self.shared.demand.rest(fed_at, || self.upstream.subscriber.close()).await;
        }
        self.upstream.may_subscribe = !is_resting;
        loop {
            let (batch, permit) = match self.upstream.fetch_usual(&self.shared, self.after).await? {
                Some(batch) => (batch, None),
                None => {
                    let whole_room = self.shared.tick_room.wait_for(usize::MAX).await;
                    (self.upstream.fetch(&self.shared, self.after).await?, Some(whole_room))
                }
            };
            if self.shared.learn_or_halt(&History::new(&batch.terms, batch.through)).is_err() {
                return std::future::pending().await;
            }
            // The layout of these commits must be at hand when a store syncs them, since it is synced first.
            let layout_version = batch.news.layout_version.min(batch.through);
            // Cutting a wider slice down needs to know which objects were hubs.
            let needs_hubs = batch.slices.iter().any(|slice| !self.range.covers(slice.shard));
            let version = if needs_hubs { batch.news.layout_version } else { layout_version };
            let Ok(layout) = self.shared.layouts.at_least(version).await else { continue };
            let batch_bytes: usize = batch.slices.iter().map(|slice| slice.event.len()).sum();
            if batch_bytes > SMALL_BATCH_BYTES {
                let (counted, tick_bytes) =
                    (self.shared.env.memory.unpooled(), batch_bytes * DECODED_BYTES_PER_BYTE);
                counted.set(batch_bytes);
                let permit = match permit {
                    Some(permit) => permit,
                    None => self.shared.tick_room.wait_for(tick_bytes).await,
                };
                counted.set(tick_bytes);
                self.room = Some((permit, counted));
            }
            let events = match narrow::events_for(self.range, &batch.slices, &layout.hubs) {
                Ok(events) => events.ok_or(Trimmed)?,
                Err(error) => {
                    self.shared.env.halt(error);
                    return std::future::pending().await;
                }
            };
            let may_rest = self.may_rest && self.upstream.follows_relay() && batch.through > self.after;
            self.rests_from = (may_rest && batch_bytes <= RESTFUL_BATCH_BYTES).then(Instant::now);
            self.after = batch.through;
            return Ok(Tick {
                through: batch.through,
                events,
                layout_version,
                is_current: batch.is_current(),
                terms: batch.terms,
            });
        }
    }
}
