//! What happened, as one JSON event on each line. Times are microseconds on the recorder's monotonic clock,
//! so the nodes' clocks play no part.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{BufRead, BufReader, Write as _};
use std::path::Path;
use std::time::Instant;

use anyhow::{Context, Result};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::lane::Lane;
use crate::question::Question;
use crate::shelf::Shelf;

/// From 1.
pub type NodeId = u32;

#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum Event {
    Write(Write),
    Read(Read),
    Window(Window),
    Copy(Copy),
    Deadline(Deadline),
    Access(Access),
    Rivalry(Rivalry),
    /// What one of the main job's writes does to the graph, by its text.
    Effect {
        key: u64,
        deleted: Digest,
        inserted: Digest,
    },
    /// Something that the recorder looked at or waited for, outside any request.
    Observed {
        promise: Promise,
        what: String,
        held: bool,
    },
    /// The commit that each zone's folders were recovered to, alone, after every node had stopped. 0 if they were refused.
    Recoverable {
        at_us: u64,
        reached: BTreeMap<String, u64>,
    },
    /// How long `hexad cluster status` took during a fault.
    Status {
        took_us: u64,
    },
    /// A new peak of `RssAnon` + `RssShmem` for one process.
    Memory {
        node: NodeId,
        bytes: u64,
        budget_bytes: u64,
    },
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Promise {
    Durable,
    Snapshot,
    Exact,
    ExplicitFailure,
    Memory,
    Serializable,
    AppliedOnce,
    RefusedChangesNothing,
    CatchesUpFirst,
    Available,
    Repairs,
    Timeout,
    Access,
    RefusesStrangers,
    ReplacedCountsForNothing,
    History,
    /// Not the system's: the run did enough for its silence to mean something.
    Evidence,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Change {
    Step {
        lane: Lane,
        version: u64,
    },
    Draw {
        ticket: u64,
    },
    /// One of the main job's, by the hash of its idempotency key.
    Job {
        key: u64,
    },
    Shelve {
        shelf: Shelf,
        version: u64,
    },
    /// One that nothing reads, so that it may be sent again when its key could be forgotten.
    Note {
        serial: u64,
    },
}

/// When a request was made, and to whom.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct Call {
    pub node: NodeId,
    pub start_us: u64,
    pub end_us: u64,
}

/// One attempt at a change. It is sent again only with its idempotency key, or after a definite refusal.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Write {
    pub call: Call,
    pub change: Change,
    /// The commit's number.
    pub reply: Result<u64, Failure>,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Read {
    pub call: Call,
    pub question: Question,
    /// The request's `timeout`, if the checker chose it.
    pub timeout_us: Option<u64>,
    pub reply: Result<Answer, Failure>,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Answer {
    pub commit: u64,
    /// The rows that bind `?key` and `?number`, such as lanes and their versions.
    pub numbers: Vec<(u64, u64)>,
    /// All the other rows.
    pub rows: Digest,
}

/// A dump, or a backup as it was restored.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Copy {
    pub means: Means,
    pub call: Call,
    /// Its contents, as answers at the commit that it names.
    pub parts: Result<Vec<Read>, Failure>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Means {
    Dump,
    Backup,
}

/// A request whose client waited long past its `timeout`.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Deadline {
    pub call: Call,
    pub timeout_us: u64,
    /// The node answered `/health` promptly all the while.
    pub had_pulse: bool,
    pub timed_out: bool,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Access {
    pub call: Call,
    pub bearer: Bearer,
    pub door: Door,
    /// None if the request failed for some other reason than its token.
    pub opened: Option<bool>,
}

/// A request of the clients whose writes exclude each other. A write's reply is its commit's number.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum Rivalry {
    /// A `GET` of the register, which is a graph of one triple.
    Look { call: Call, reply: Result<Revision, Failure> },
    /// A `PUT` of the register, on condition that it still holds the revision before `new`.
    Swap { call: Call, new: Revision, reply: Result<u64, Failure> },
    /// One of two different updates that have the same idempotency key.
    Claim { call: Call, key: u64, variant: u64, reply: Result<u64, Failure> },
    /// A query for the updates that were applied with a key.
    Claimed { call: Call, key: u64, variants: Vec<u64> },
}

/// What the register holds. The default stands for a graph that does not exist.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Revision {
    /// One more than the revision that its writer read.
    pub number: u64,
    /// Different for every write.
    pub writer: u64,
}

/// Whose token a request had, going by the commands that had ended when it was sent.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Bearer {
    Holder(Role),
    /// With the write role, for the graph of notes alone.
    Limited,
    Revoked,
    Expired,
    /// With a forged token, or none.
    Stranger,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Role {
    Read,
    Write,
    Admin,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Door {
    Query,
    /// This and `Post` are at `/store`.
    Fetch,
    Metrics,
    Update,
    Post,
    Load,
    Dump,
    Tokens,
    /// A query for any triple outside the graph of notes, which opens if it finds one.
    OtherGraphs,
    /// An update outside the graph of notes.
    OtherUpdate,
}

impl Door {
    pub const ALL: [Self; 10] = [
        Self::Query,
        Self::Fetch,
        Self::Metrics,
        Self::Update,
        Self::Post,
        Self::Load,
        Self::Dump,
        Self::Tokens,
        Self::OtherGraphs,
        Self::OtherUpdate,
    ];
}

impl Bearer {
    /// The table of roles in docs/running/access.md.
    pub fn may_open(self, door: Door) -> bool {
        let needed = match door {
            Door::Query | Door::Fetch | Door::Metrics | Door::OtherGraphs => Role::Read,
            Door::Update | Door::Post | Door::OtherUpdate => Role::Write,
            Door::Load | Door::Dump | Door::Tokens => Role::Admin,
        };
        matches!(self, Self::Holder(role) if role >= needed)
            || self == Self::Limited && matches!(door, Door::Query | Door::Fetch | Door::Update | Door::Post)
    }
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum Failure {
    /// The connection was refused.
    NotSent,
    /// No whole reply came, or a bulk load was killed or did not know its outcome.
    Lost(String),
    Status {
        code: u16,
        body: String,
    },
    /// A bulk load, a `LOAD` or another command said that nothing changed.
    LoadRefused(String),
    /// A reply that the interface does not allow.
    Malformed(String),
}

impl Failure {
    pub fn promises_no_change(&self) -> bool {
        matches!(self, Self::NotSent | Self::LoadRefused(_) | Self::Status { code: 400..=499 | 503, .. })
    }
}

/// A time during which a fault was wholly in force.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Window {
    pub fault: String,
    pub struck: Vec<NodeId>,
    /// The nodes that should go on serving.
    pub serving: Vec<NodeId>,
    pub start_us: u64,
    pub end_us: u64,
    pub due: Due,
}

/// What clients are owed during a window, beyond never getting a wrong answer.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub enum Due {
    Nothing,
    /// At most one zone is lost: the other nodes stop for 2 s at most.
    Service,
    /// As `Service`, and however busy the machine, none of the main job's requests gets a 503 or a 504.
    EveryRequest,
    Reads,
    /// Every node, struck or not, reads and writes before the fault ends.
    Detour,
    OnlyErrors,
    /// Only one zone runs, so nothing new may be acknowledged.
    OnlyReads,
    /// As `Service`, while another cluster's nodes stand in for the struck ones. Those must answer nothing.
    Shunned,
    /// The struck nodes would be a majority only if replaced processes counted. They must answer nothing.
    Replaced,
    /// A 503 that names one of these shards, or else an answer that did not need them.
    Without(Vec<String>),
    /// A 503 that names one of these shards. The log has lost its quorum with them, so no other shard can serve.
    WithoutQuorum(Vec<String>),
}

/// A multiset of rows, in a form that does not depend on their order and can be added to and taken from.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Digest {
    pub count: u64,
    pub sum: u64,
}

impl Digest {
    pub fn add(&mut self, row: &str) {
        self.merge(Self { count: 1, sum: xxh3_64(row.as_bytes()) });
    }

    pub fn remove(&mut self, row: &str) {
        self.count -= 1;
        self.sum = self.sum.wrapping_sub(xxh3_64(row.as_bytes()));
    }

    pub fn merge(&mut self, other: Self) {
        self.count += other.count;
        self.sum = self.sum.wrapping_add(other.sum);
    }
}

impl FromIterator<String> for Digest {
    fn from_iter<I: IntoIterator<Item = String>>(rows: I) -> Self {
        let mut digest = Self::default();
        rows.into_iter().for_each(|row| digest.add(&row));
        digest
    }
}

/// Appends events to a file. Nothing is buffered, so a recorder that is killed leaves what it saw.
pub struct Recorder {
    file: Mutex<File>,
    began: Instant,
}

impl Recorder {
    pub fn create(path: &Path) -> Result<Self> {
        let file = File::create_new(path).with_context(|| format!("creating {}", path.display()))?;
        Ok(Self { file: Mutex::new(file), began: Instant::now() })
    }

    pub fn now_us(&self) -> u64 {
        self.us_at(Instant::now())
    }

    pub fn us_at(&self, time: Instant) -> u64 {
        time.duration_since(self.began).as_micros() as u64
    }

    pub fn add(&self, event: &Event) {
        let line = serde_json::to_string(event).expect("events are plain data") + "\n";
        self.file.lock().write_all(line.as_bytes()).expect("the history can be written");
    }

    pub fn observe(&self, promise: Promise, what: impl Into<String>, held: bool) {
        self.add(&Event::Observed { promise, what: what.into(), held });
    }
}

pub fn read(path: &Path) -> Result<Vec<Event>> {
    let file = File::open(path).with_context(|| format!("opening {}", path.display()))?;
    BufReader::new(file).lines().map(|line| Ok(serde_json::from_str(&line?)?)).collect()
}
