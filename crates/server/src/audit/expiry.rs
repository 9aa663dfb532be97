//! Removes the files that have not changed for `audit_keep`.
//!
//! A removal cannot be taken back, and any date may be wrong: that of the node, of a record, or of all the nodes of one machine.
//! So no date is asked. A file's age is the time for which the node has run since it last saw the file change. That is never
//! more than the age of its records, and if the note of the ages is lost, they count from nothing again.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use hexad_model::Result;
use hexad_runtime::{Disk, Env};
use hexad_stored::Stored;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use super::files::Files;
use super::folder::{AGES_FILE, Series};
use super::lines::FileName;

const GAP_MIN: Duration = Duration::from_millis(250);
const GAP_MAX: Duration = Duration::from_secs(60);

/// By path.
#[derive(Clone, Default, Serialize, Deserialize)]
struct FileAges(BTreeMap<String, FileAge>);

impl Stored for FileAges {
    const KIND: &'static str = "audit-ages";
    const VERSION: u32 = 1;
}

/// For how long a file has had this length.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct FileAge {
    pub len: u64,
    pub age: Duration,
}

pub struct Expiry {
    pub keep: Duration,
    /// It is also held while a copy is changed, so that none is removed for the age that it had before.
    pub turn: tokio::sync::Mutex<()>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    ages: FileAges,
    /// The ages that have come with copies since the last round. They begin to grow with the next one.
    inherited: BTreeMap<String, FileAge>,
}

impl Expiry {
    pub fn new(keep: Duration) -> Self {
        Self { keep, turn: tokio::sync::Mutex::default(), state: Mutex::default() }
    }

    pub fn age_of(&self, path: &str, len: u64) -> Duration {
        self.state.lock().ages.0.get(path).filter(|it| it.len == len).map_or(Duration::ZERO, |it| it.age)
    }

    /// A copy is as old as its original, or two nodes would keep a file for ever by giving it to each other.
    pub fn inherit(&self, path: String, age: FileAge) {
        self.state.lock().inherited.insert(path, age);
    }

    /// As of the last round.
    pub fn bytes_in(&self, series: Series) -> u64 {
        let start = series.folder() + "/";
        let state = self.state.lock();
        state
            .ages
            .0
            .range(start.clone()..)
            .take_while(|(path, _)| path.starts_with(&start))
            .map(|(_, it)| it.len)
            .sum()
    }

    pub async fn run(self: Arc<Self>, env: Env, files: Arc<Files>) {
        let (disk, gap) = (env.disk.clone(), (self.keep / 4).clamp(GAP_MIN, GAP_MAX));
        let noted = env.tasks.blocking(move || disk.read_record(AGES_FILE)).await;
        self.state.lock().ages = noted.ok().flatten().unwrap_or_default();
        let _ = files.tip.subscribe().wait_for(Option::is_some).await;
        let mut passed = Duration::ZERO;
        loop {
            let newest = files.tip.borrow().map_or(0, |tip| tip.file);
            let (this, disk, turn) = (self.clone(), env.disk.clone(), self.turn.lock().await);
            if let Err(error) = env.tasks.blocking(move || this.grow_older(&disk, newest, passed)).await {
                tracing::warn!(%error, "cannot remove the audit's old files");
            }
            drop(turn);
            let since = Instant::now();
            sleep(gap).await;
            // Some virtual machines let even this clock jump.
            passed = since.elapsed().min(2 * gap);
        }
    }

    /// The node's own files from the `newest` on may still be written to.
    fn grow_older(&self, disk: &Disk, newest: FileName, passed: Duration) -> Result<()> {
        let (known, inherited) = {
            let mut state = self.state.lock();
            (state.ages.clone(), std::mem::take(&mut state.inherited))
        };
        let mut ages = FileAges::default();
        for series in Series::all(disk)? {
            for name in series.list(disk)?.into_iter().filter(|&name| series != Series::Own || name < newest)
            {
                let path = series.path_of(name);
                let Ok(len) = disk.read_only().open(&path).and_then(|file| file.len()) else { continue };
                let grown = known.0.get(&path).map(|it| FileAge { age: it.age + passed, ..*it });
                let age = inherited.get(&path).copied().or(grown).filter(|it| it.len == len);
                match age.map_or(Duration::ZERO, |it| it.age) {
                    age if age > self.keep => disk.remove(&path)?,
                    age => drop(ages.0.insert(path, FileAge { len, age })),
                }
            }
        }
        self.state.lock().ages = ages.clone();
        if known.0.is_empty() && ages.0.is_empty() { Ok(()) } else { disk.write_record(AGES_FILE, &ages) }
    }
}
