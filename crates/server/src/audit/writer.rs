//! Appends to the node's newest file, and begins the next. All of it blocks.
//!
//! Each process begins a file of its own, so one that starts on an old copy of its folder never gives a number twice.
//! A file takes twice the room that it is meant to fill. If the disk has none for the next, the second half is what has been
//! set aside.

use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, SystemTime};

use hexad_model::{NodeId, Result};
use hexad_node::AUDIT_FOLDER;
use hexad_runtime::{Disk, Env, File, Random};
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use super::files::Files;
use super::folder::{KEY_FILE, Key, Series};
use super::lines::{self, Event, FileName, Mark, Predecessor};
use super::{micros, time_text};

pub const FILE_BYTES: u64 = 16 << 20;
const FILE_AGE_MAX: Duration = Duration::from_hours(24);
const TIDY_GAP_MAX: Duration = Duration::from_secs(10);
/// If the clock has been set back, a name is up to so much greater than the last, so that two copies of a folder differ.
const NAME_STEP_MAX: u64 = 1 << 20;

/// The end of what is durable in the newest file.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Tip {
    pub file: FileName,
    pub len: u64,
    pub lines: u64,
}

pub fn tidy_gap(keep: Duration) -> Duration {
    (keep / 4).clamp(Duration::from_millis(250), TIDY_GAP_MAX)
}

pub struct Writer {
    disk: Disk,
    node: NodeId,
    random: Random,
    keep: Duration,
    current: Option<Current>,
    tidied_at: Option<Instant>,
    /// No file's name is later, and no line's time. A list passes over a file by the name of the next.
    latest: u64,
}

struct Current {
    file: File,
    tip: Tip,
    begun: SystemTime,
    /// Its [`Event::Begin`], until that is durable.
    opening: Vec<u8>,
    has_records: bool,
    /// Whether a write has failed, and may have left something beyond the tip.
    is_dirty: bool,
}

impl Current {
    /// All of the lines count, or none.
    fn append(&mut self, lines: &[u8]) -> Result<()> {
        let (mut sealed, mut number) = (Vec::new(), self.tip.lines);
        // Some other process has left the end of the file, perhaps within a line.
        if self.tip.len > 0 && !self.opening.is_empty() {
            sealed.push(b'\n');
        }
        for line in lines::split(&self.opening).chain(lines::split(lines)) {
            lines::seal(&mut sealed, line, self.tip.file, number);
            number += 1;
        }
        if std::mem::replace(&mut self.is_dirty, true) {
            self.file.truncate(self.tip.len)?;
            let _ = self.file.allocate(2 * FILE_BYTES);
        }
        self.file.append(&sealed)?;
        self.file.sync()?;
        self.tip = Tip { len: self.tip.len + sealed.len() as u64, lines: number, ..self.tip };
        self.has_records |= !lines.is_empty();
        self.is_dirty = false;
        self.opening.clear();
        Ok(())
    }
}

impl Writer {
    pub fn new(env: &Env, keep: Duration) -> Self {
        let (disk, random) = (env.disk.clone(), env.random.fork());
        Self { disk, node: env.node, random, keep, current: None, tidied_at: None, latest: 0 }
    }

    pub fn write(&mut self, files: &Files, lines: &[u8], time: SystemTime, now: Instant) -> Result<()> {
        match &self.current {
            None => self.open(files, time)?,
            // Whoever ships the files may have moved this one away, or cut it short. A line must have the same offset in
            // every copy, or mending would overwrite it.
            Some(current)
                if self.disk.check_is_in_place(&current.file).is_err()
                    || current.file.len()? < current.tip.len =>
            {
                self.keep_key(files)?;
                self.go_on_in_new_file(time)?;
            }
            Some(_) => {}
        }
        if files.wants_new_file.swap(false, Relaxed) {
            // Without room for it, the records go on in the old one.
            let _ = self.go_on_in_new_file(time);
        }
        let is_full = self.current.as_ref().is_some_and(|it| it.tip.len >= FILE_BYTES) && files.has_room();
        if is_full || self.tidied_at.is_none_or(|at| now - at >= tidy_gap(self.keep)) {
            self.tidied_at = Some(now);
            files.is_short_of_room.store(self.is_due(time) && self.go_on_in_new_file(time).is_err(), Relaxed);
            let _ = self.disk.free_bytes_in(AUDIT_FOLDER).map(|bytes| files.free_bytes.store(bytes, Relaxed));
        }
        let current = self.current.as_mut().expect("it has been opened");
        if !lines.is_empty() || !current.opening.is_empty() || current.is_dirty {
            self.latest = self.latest.max(micros(time));
            current.append(lines)?;
            files.tip.send_replace(Some(current.tip));
        }
        Ok(())
    }

    fn is_due(&self, time: SystemTime) -> bool {
        self.current.as_ref().is_some_and(|it| {
            let is_old = time.max(it.begun) >= time.min(it.begun) + FILE_AGE_MAX.min(self.keep / 4);
            it.tip.len >= FILE_BYTES || (it.has_records && is_old)
        })
    }

    fn keep_key(&self, files: &Files) -> Result<()> {
        let secret = match self.disk.read(KEY_FILE)? {
            Some(secret) => secret,
            None => {
                let secret =
                    files.key.get().map_or_else(|| crate::new_token().into_bytes(), |it| it.secret.clone());
                self.disk.create_dir(AUDIT_FOLDER)?;
                self.disk.write_atomically(KEY_FILE, &secret)?;
                secret
            }
        };
        let _ = files.key.set(Key::new(secret));
        Ok(())
    }

    /// Without room for a new file, it goes on in the last one, whose room is there even if the disk has filled up meanwhile.
    fn open(&mut self, files: &Files, time: SystemTime) -> Result<()> {
        self.keep_key(files)?;
        let (mut newest, mut follows) = (None, None);
        // A crash may have left files that never got a line.
        for &name in Series::Own.list(&self.disk)?.iter().rev() {
            let file = self.disk.open(Series::Own.path_of(name))?;
            let len = file.len()?;
            self.latest = self.latest.max(name);
            if len > 0 {
                // A killed process may have left lines that only the operating system has.
                file.sync()?;
                let (end, latest) = Predecessor::read(&file, name)?;
                (follows, self.latest) = (Some(end), self.latest.max(latest));
            }
            newest.get_or_insert((file, Tip { file: name, len, lines: follows.map_or(0, |it| it.lines) }));
            if follows.is_some() {
                break;
            }
        }
        let (file, tip) = match (self.create(time), newest) {
            (Ok(created), newest) => {
                newest.inspect(|(file, tip)| give_room_back(file, *tip));
                created
            }
            (Err(_), Some(newest)) => newest,
            (Err(error), None) => return Err(error),
        };
        self.begin(file, tip, follows, time);
        Ok(())
    }

    fn go_on_in_new_file(&mut self, time: SystemTime) -> Result<()> {
        let (file, tip) = self.create(time)?;
        let last = self.current.as_ref().expect("it has been opened");
        give_room_back(&last.file, last.tip);
        let follows = Predecessor { file: last.tip.file, lines: last.tip.lines, is_torn: false };
        self.begin(file, tip, Some(follows), time);
        Ok(())
    }

    fn create(&mut self, time: SystemTime) -> Result<(File, Tip)> {
        let name: FileName = match micros(time) {
            now if now > self.latest => now,
            _ => self.latest + 1 + self.random.below(NAME_STEP_MAX),
        };
        let file = self.disk.create(Series::Own.path_of(name))?;
        if let Err(error) = file.allocate(2 * FILE_BYTES).and_then(|()| self.disk.sync_dir(AUDIT_FOLDER)) {
            self.disk.remove(Series::Own.path_of(name))?;
            return Err(error);
        }
        self.latest = name;
        Ok((file, Tip { file: name, len: 0, lines: 0 }))
    }

    fn begin(&mut self, file: File, tip: Tip, follows: Option<Predecessor>, begun: SystemTime) {
        let mut opening = Vec::new();
        lines::push(
            &mut opening,
            &Mark { time: time_text(begun), node: self.node, event: Event::Begin { follows } },
        );
        self.current = Some(Current { file, tip, begun, opening, has_records: false, is_dirty: false });
    }
}

/// If that fails, the room comes back when the file expires.
fn give_room_back(file: &File, tip: Tip) {
    let _ = file.truncate(tip.len);
}
