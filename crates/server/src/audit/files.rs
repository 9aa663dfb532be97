//! The files `audit/TIME.jsonl`, each named by the microsecond at which it was begun. Many records share one sync.
//!
//! A file takes twice the room that it is meant to fill. If the disk has none for the next, the second half is what has been
//! set aside. A crash may leave a part of a line, whose answer never left.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, SystemTime};

use hexad_model::{Error, Result};
use hexad_runtime::{Disk, Env, File, WallClock};
use parking_lot::Mutex;
use ring::hmac;
use tokio::sync::{Notify, SetOnce};
use tokio::time::{Instant, sleep_until, timeout, timeout_at};

use super::{AuditRecord, time_text, wait};

pub const FOLDER: &str = "audit";
const KEY_FILE: &str = "audit/key";
const FILE_BYTES: u64 = 16 << 20;
const FILE_AGE_MAX: Duration = Duration::from_hours(24);
/// With this much waiting, the disk has stalled.
const WAITING_BYTES_MAX: usize = 1 << 20;
/// A sync costs about as much CPU as a short query. So a record waits for those of other requests that are under way, for this
/// long at most, and for none that is older. See journal/audit.md.
const COMPANY_TIME_MAX: Duration = Duration::from_millis(5);
/// With so many, it waits for no more.
const COMPANY_RECORDS: usize = 32;
const RETRY_GAP: Duration = Duration::from_millis(2);
const TIDY_GAP_MAX: Duration = Duration::from_secs(10);

/// It is set once some records are durable, or have failed.
pub type Synced = Arc<SetOnce<Result<()>>>;

#[derive(Default)]
pub struct Files {
    waiting: Mutex<Waiting>,
    has_work: Notify,
    key: SetOnce<hmac::Key>,
    is_failing: AtomicBool,
    is_short_of_room: AtomicBool,
}

#[derive(Default)]
struct Waiting {
    batch: Batch,
    /// When each request that will bring a record began, by the numbers that [`Files::expect`] gave out.
    expected: BTreeMap<u64, Instant>,
    last_number: u64,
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
}

impl Files {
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

    /// It gets its time here, so that a file is in the order of those.
    pub fn add(&self, record: AuditRecord, clock: WallClock) -> Synced {
        let mut waiting = self.waiting.lock();
        let batch = &mut waiting.batch;
        if batch.lines.len() > WAITING_BYTES_MAX {
            return Arc::new(SetOnce::new_with(Some(Err(Error::Disk("the disk has stalled".into())))));
        }
        serde_json::to_writer(&mut batch.lines, &AuditRecord { time: time_text(clock.now()), ..record })
            .expect("it is plain data");
        batch.lines.push(b'\n');
        batch.records += 1;
        batch.first_at.get_or_insert_with(Instant::now);
        if batch.records == 1 || waiting.expects_company_until().is_none() {
            self.has_work.notify_one();
        }
        waiting.batch.synced.clone()
    }

    /// For all that has been added, and for one more try of the disk.
    pub fn flush(&self) -> Synced {
        let waiting = self.waiting.lock();
        self.has_work.notify_one();
        waiting.batch.synced.clone()
    }

    /// Waits for the files to be opened, and fails while the disk does.
    pub async fn check(&self) -> Result<()> {
        if self.is_failing() || !self.key.initialized() { wait(self.flush()).await } else { Ok(()) }
    }

    /// It is there once [`Self::check`] has passed. A record can be added without it.
    pub fn key(&self) -> Option<&hmac::Key> {
        self.key.get()
    }

    pub fn is_failing(&self) -> bool {
        self.is_failing.load(Relaxed)
    }

    pub fn is_short_of_room(&self) -> bool {
        self.is_short_of_room.load(Relaxed)
    }

    pub async fn write(self: Arc<Self>, env: Env, keep: Duration) {
        let mut writer =
            Writer { disk: env.disk.clone(), keep, current: None, needs_break: false, tidied_at: None };
        loop {
            let (Batch { lines, synced, .. }, began) =
                (std::mem::take(&mut self.waiting.lock().batch), Instant::now());
            let (this, time) = (self.clone(), env.clock.now());
            let outcome;
            (writer, outcome) = env
                .tasks
                .urgent(move || {
                    let outcome = writer.write(&this, &lines, time, began);
                    (writer, outcome)
                })
                .await;
            if let (Err(error), false) = (&outcome, self.is_failing.swap(outcome.is_err(), Relaxed)) {
                tracing::error!(%error, "the audit cannot be written, so this node gives out no data");
            }
            let _ = synced.set(outcome);
            if self.is_failing() {
                sleep_until(began + RETRY_GAP).await;
            }
            let _ = timeout(tidy_gap(keep), self.has_work.notified()).await;
            let company = || self.waiting.lock().expects_company_until();
            while let Some(until) = company() {
                let _ = timeout_at(until, self.has_work.notified()).await;
            }
        }
    }
}

fn tidy_gap(keep: Duration) -> Duration {
    (keep / 4).clamp(Duration::from_millis(250), TIDY_GAP_MAX)
}

pub fn micros(time: SystemTime) -> u64 {
    time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_micros() as u64
}

pub fn path_of(begun: u64) -> String {
    format!("{FOLDER}/{begun:018}.jsonl")
}

/// When each file was begun, oldest first.
pub fn list(disk: &Disk) -> Result<Vec<u64>> {
    Ok(disk.list(FOLDER)?.iter().filter_map(|name| name.strip_suffix(".jsonl")?.parse().ok()).collect())
}

struct Writer {
    disk: Disk,
    keep: Duration,
    current: Option<Current>,
    /// Whether the file may end within a line.
    needs_break: bool,
    tidied_at: Option<Instant>,
}

struct Current {
    file: File,
    begun: u64,
    len: u64,
}

impl Writer {
    fn write(&mut self, files: &Files, lines: &[u8], time: SystemTime, now: Instant) -> Result<()> {
        if !files.key.initialized() {
            let _ = files.key.set(self.key()?);
        }
        // Whoever ships the files may have moved this one away.
        if self.current.as_ref().is_none_or(|it| self.disk.check_is_in_place(&it.file).is_err()) {
            self.current = None;
            self.open(micros(time))?;
        }
        let is_full =
            self.current.as_ref().is_some_and(|it| it.len >= FILE_BYTES) && !files.is_short_of_room();
        if is_full || self.tidied_at.is_none_or(|at| now - at >= tidy_gap(self.keep)) {
            self.tidied_at = Some(now);
            files.is_short_of_room.store(self.tidy(micros(time)).is_err(), Relaxed);
        }
        let Some(current) = self.current.as_mut().filter(|_| !lines.is_empty() || files.is_failing()) else {
            return Ok(());
        };
        if std::mem::replace(&mut self.needs_break, true) {
            current.file.append(b"\n")?;
        }
        current.file.append(lines)?;
        current.file.sync()?;
        current.len += lines.len() as u64;
        self.needs_break = false;
        Ok(())
    }

    fn key(&self) -> Result<hmac::Key> {
        let secret = match self.disk.read(KEY_FILE)? {
            Some(secret) => secret,
            None => {
                let secret = crate::new_token().into_bytes();
                self.disk.create_dir(FOLDER)?;
                self.disk.write_atomically(KEY_FILE, &secret)?;
                secret
            }
        };
        Ok(hmac::Key::new(hmac::HMAC_SHA256, &secret))
    }

    /// It goes on with the last file, whose room is there even if the disk has filled up meanwhile.
    fn open(&mut self, now: u64) -> Result<()> {
        let Some(&begun) = list(&self.disk)?.last() else { return self.begin(now) };
        let file = self.disk.open(path_of(begun))?;
        let (len, mut last) = (file.len()?, *b"\n");
        if len > 0 {
            file.read_at(len - 1, &mut last)?;
        }
        let _ = file.allocate(2 * FILE_BYTES);
        (self.current, self.needs_break) = (Some(Current { file, begun, len }), last != *b"\n");
        Ok(())
    }

    fn begin(&mut self, now: u64) -> Result<()> {
        // The clock may have been set back.
        let begun = now.max(self.current.as_ref().map_or(0, |it| it.begun + 1));
        self.disk.create_dir(FOLDER)?;
        let file = self.disk.create(path_of(begun))?;
        if let Err(error) = file.allocate(2 * FILE_BYTES).and_then(|()| self.disk.sync_dir(FOLDER)) {
            self.disk.remove(path_of(begun))?;
            return Err(error);
        }
        self.needs_break = false;
        match self.current.replace(Current { file, begun, len: 0 }) {
            // That gives its spare room back.
            Some(Current { file, .. }) => file.truncate(file.len()?),
            None => Ok(()),
        }
    }

    /// Removes the files whose last record is too old, and begins another if it is time.
    fn tidy(&mut self, now: u64) -> Result<()> {
        let age = |begun| Duration::from_micros(now.saturating_sub(begun));
        for pair in list(&self.disk)?.windows(2).filter(|pair| age(pair[1]) > self.keep) {
            self.disk.remove(path_of(pair[0]))?;
        }
        let is_due = |it: &Current| {
            it.len >= FILE_BYTES || (it.len > 0 && age(it.begun) >= FILE_AGE_MAX.min(self.keep / 4))
        };
        if self.current.as_ref().is_some_and(is_due) { self.begin(now) } else { Ok(()) }
    }
}
