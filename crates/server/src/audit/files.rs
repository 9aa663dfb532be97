//! The records on their way to the disk. Many share one sync, and those that the disk fails to take wait for the next try.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::{Duration, SystemTime};

use hexad_model::{Error, NodeId, Result};
use hexad_runtime::{Env, WallClock};
use parking_lot::Mutex;
use tokio::sync::{Notify, SetOnce, watch};
use tokio::time::{Instant, sleep_until, timeout, timeout_at};

use super::folder::Key;
use super::lines::{self, Event, FileName, Mark};
use super::writer::{Tip, Writer, tidy_gap};
use super::{AuditRecord, micros, time_text};
use crate::clocks::{Reading, TOLERANCE};

/// How long an answer waits for its record. A disk whose sync has taken longer has stalled, and nobody waits for it.
const SYNC_TIME_MAX: Duration = Duration::from_secs(10);
/// With this much waiting, new requests wait for it before they begin.
const WAITING_BYTES_USUAL: usize = 1 << 20;
/// While the disk fails, no more is held for requests that gave out no data.
const WAITING_BYTES_MAX: usize = 4 << 20;
/// A sync costs about as much CPU as a short query. So a record waits for those of other requests that are under way, for this
/// long at most, and for none that is older. See journal/audit.md.
const COMPANY_TIME_MAX: Duration = Duration::from_millis(5);
/// With so many, it waits for no more.
const COMPANY_RECORDS: usize = 32;
/// The least and the most time between two tries of a disk that fails.
const RETRY_GAP_MIN: Duration = Duration::from_millis(20);
const RETRY_GAP_MAX: Duration = Duration::from_secs(1);

/// It is set once some records are durable, or have failed.
pub type Synced = Arc<SetOnce<Result<()>>>;

pub struct Files {
    node: NodeId,
    clock: WallClock,
    /// The time on which most voters last agreed.
    pub agreed: Mutex<Option<Reading>>,
    waiting: Mutex<Waiting>,
    has_work: Notify,
    pub key: SetOnce<Key>,
    /// How far the node's lines are durable.
    pub tip: watch::Sender<Option<Tip>>,
    /// The file of the last [`Event::Outage`].
    pub outage: watch::Sender<Option<FileName>>,
    /// Whether the disk had no room for the next file.
    pub is_short_of_room: AtomicBool,
    /// Set to have the next write begin a file.
    pub wants_new_file: AtomicBool,
    pub free_bytes: AtomicU64,
}

#[derive(Default)]
struct Waiting {
    batch: Batch,
    /// When each request that will bring a record began, by the numbers that [`Files::expect`] gave out.
    expected: BTreeMap<u64, Instant>,
    last_number: u64,
    writing_since: Option<Instant>,
    has_failed: bool,
    has_marked_outage: bool,
    lost_records: u64,
}

#[derive(Default)]
struct Batch {
    lines: Vec<u8>,
    records: usize,
    first_at: Option<Instant>,
    synced: Synced,
}

impl Waiting {
    /// Until when the batch should wait for further records, if at all.
    fn expects_company_until(&self) -> Option<Instant> {
        let (first_at, (_, &youngest)) = (self.batch.first_at?, self.expected.last_key_value()?);
        let until = first_at.min(youngest) + COMPANY_TIME_MAX;
        (self.batch.records < COMPANY_RECORDS && Instant::now() < until).then_some(until)
    }

    fn has_stalled(&self) -> bool {
        self.writing_since.is_some_and(|since| since.elapsed() >= SYNC_TIME_MAX)
    }

    fn is_failing(&self) -> bool {
        self.has_failed || self.has_stalled()
    }
}

impl Files {
    pub fn new(env: &Env) -> Self {
        Self {
            node: env.node,
            clock: env.clock,
            agreed: Mutex::default(),
            waiting: Mutex::default(),
            has_work: Notify::new(),
            key: SetOnce::new(),
            tip: watch::Sender::new(None),
            outage: watch::Sender::new(None),
            is_short_of_room: AtomicBool::new(false),
            wants_new_file: AtomicBool::new(false),
            free_bytes: AtomicU64::new(u64::MAX),
        }
    }

    /// The node's own clock is the more exact, unless it is plainly wrong.
    pub fn now(&self) -> SystemTime {
        let own = self.clock.now();
        let agreed = self.agreed.lock().map(Reading::now);
        agreed.filter(|&it| own.max(it) > own.min(it) + TOLERANCE).unwrap_or(own)
    }

    /// A request begins. Give the number to [`Self::expect_no_more`] before its record is added.
    pub fn expect(&self) -> u64 {
        let Waiting { expected, last_number, .. } = &mut *self.waiting.lock();
        *last_number += 1;
        expected.insert(*last_number, Instant::now());
        *last_number
    }

    pub fn expect_no_more(&self, number: u64) {
        self.waiting.lock().expected.remove(&number);
    }

    /// It gets its time here, so that a file is in the order of those. The record is held until the disk takes it.
    pub fn add(&self, record: AuditRecord) -> Synced {
        let mut waiting = self.waiting.lock();
        if waiting.is_failing() {
            self.mark_outage(&mut waiting);
        }
        let batch = &mut waiting.batch;
        lines::push(&mut batch.lines, &AuditRecord { time: time_text(self.now()), ..record });
        batch.records += 1;
        batch.first_at.get_or_insert_with(Instant::now);
        if batch.records == 1 || waiting.expects_company_until().is_none() {
            self.has_work.notify_one();
        }
        waiting.batch.synced.clone()
    }

    /// As [`Self::add`], for a request that is answered even while the disk fails. There is no end to those.
    pub fn add_if_room(&self, record: AuditRecord) -> Option<Synced> {
        let mut waiting = self.waiting.lock();
        if waiting.is_failing() && waiting.batch.lines.len() > WAITING_BYTES_MAX {
            waiting.lost_records += 1;
            return None;
        }
        drop(waiting);
        Some(self.add(record))
    }

    pub fn mark(&self, event: Event) {
        self.push_mark(&mut self.waiting.lock(), event);
    }

    fn push_mark(&self, waiting: &mut Waiting, event: Event) {
        lines::push(&mut waiting.batch.lines, &Mark { time: time_text(self.now()), node: self.node, event });
    }

    fn mark_outage(&self, waiting: &mut Waiting) {
        if !std::mem::replace(&mut waiting.has_marked_outage, true) {
            let file = micros(self.now());
            self.push_mark(waiting, Event::Outage { file });
            self.outage.send_replace(Some(file));
        }
    }

    /// Waits for all that has been added, and for one more try of the disk.
    pub async fn flush(&self) -> Result<()> {
        let synced = self.waiting.lock().batch.synced.clone();
        self.has_work.notify_one();
        self.wait(synced).await
    }

    pub async fn wait(&self, synced: Synced) -> Result<()> {
        let patience = if self.waiting.lock().has_stalled() { Duration::ZERO } else { SYNC_TIME_MAX };
        let late = |_| Err(Error::Disk("the disk does not answer".into()));
        timeout(patience, synced.wait()).await.map_or_else(late, Clone::clone)
    }

    /// Waits for the files to be opened and for a backlog to be written, and fails while the disk does.
    pub async fn check(&self) -> Result<()> {
        let is_held_up =
            |waiting: &Waiting| waiting.is_failing() || waiting.batch.lines.len() > WAITING_BYTES_USUAL;
        if is_held_up(&self.waiting.lock()) || !self.key.initialized() { self.flush().await } else { Ok(()) }
    }

    /// Whether the last records could not be written, or have taken too long.
    pub fn is_failing(&self) -> bool {
        self.waiting.lock().is_failing()
    }

    pub fn has_room(&self) -> bool {
        !self.is_short_of_room.load(Relaxed) && !self.is_failing()
    }

    pub async fn write(self: Arc<Self>, env: Env, keep: Duration) {
        let mut writer = Writer::new(&env, keep);
        loop {
            let (Batch { lines, synced, .. }, began) = self.take_batch();
            let (this, time) = (self.clone(), self.now());
            let write = move || {
                let outcome = writer.write(&this, &lines, time, began).map_err(|error| (error, lines));
                (writer, outcome)
            };
            let outcome;
            (writer, outcome) = env.tasks.urgent(write).await;
            let outcome = self.conclude(outcome);
            let gap = if outcome.is_ok() { tidy_gap(keep) } else { RETRY_GAP_MAX };
            let _ = synced.set(outcome);
            if self.is_failing() {
                sleep_until(began + RETRY_GAP_MIN).await;
            }
            let _ = timeout(gap, self.has_work.notified()).await;
            let company = || self.waiting.lock().expects_company_until();
            while let Some(until) = company() {
                let _ = timeout_at(until, self.has_work.notified()).await;
            }
        }
    }

    fn take_batch(&self) -> (Batch, Instant) {
        let mut waiting = self.waiting.lock();
        if waiting.lost_records > 0 && !waiting.has_failed {
            let count = std::mem::take(&mut waiting.lost_records);
            self.push_mark(&mut waiting, Event::Lost { count });
        }
        (std::mem::take(&mut waiting.batch), *waiting.writing_since.insert(Instant::now()))
    }

    /// The lines of a write that has failed go before those that have come since.
    fn conclude(&self, outcome: Result<(), (Error, Vec<u8>)>) -> Result<()> {
        let mut waiting = self.waiting.lock();
        waiting.writing_since = None;
        let had_failed = std::mem::replace(&mut waiting.has_failed, outcome.is_err());
        let Err((error, unwritten)) = outcome else {
            waiting.has_marked_outage = false;
            if waiting.lost_records > 0 {
                self.has_work.notify_one();
            }
            return Ok(());
        };
        if !had_failed {
            tracing::error!(%error, "the audit cannot be written, so this node gives out no data");
        }
        if !unwritten.is_empty() {
            waiting.batch.lines.splice(..0, unwritten);
            self.mark_outage(&mut waiting);
        }
        Err(error)
    }
}
