//! The clients. They know nothing of the faults, and judge nothing.
//!
//! Most of them roam: each request goes to any node, so that a write on one is followed at once by a read on
//! another. Each node also has a reader and a writer that stay with it, whatever happens to it.
//!
//! Those of [`Also`] run only when asked for, and draw their own random numbers, so that a seed without them stays the
//! run that it was.

pub mod client;
mod clocks;
pub mod copies;
mod cycles;
mod documents;
pub mod load;
pub mod memory;
mod past;
mod rivals;
mod shelves;
pub mod stand_in;
mod tokens;

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::thread::{self, sleep};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use parking_lot::{Mutex, RwLock};
use rand::prelude::*;
use sha2::{Digest as _, Sha256};

use self::client::{Client, Endpoint};
use crate::history::{Change, Failure, NodeId, Promise, Recorder};
use crate::lane::{BULK_RECORDS, KINDS, Lane, Style};
use crate::main_job;
use crate::question::Question;
use crate::shelf::Shelf;

/// For what must happen in the end. It is long enough for any machine: it tells "never" from "slowly".
pub const PATIENCE: Duration = Duration::from_secs(180);
/// Well inside the ten minutes for which a key is remembered.
const RESEND_FOR: Duration = Duration::from_secs(300);
const PAUSE: Duration = Duration::from_millis(40);
const PROBE_TIMEOUT: Duration = Duration::from_secs(10);
const SHUNNED_FOR: Duration = Duration::from_secs(2);
const LARGE_UPDATES: usize = 32;
const DRAWERS: usize = 3;
const BUSY_LANES_READ: usize = 32;
/// The first nodes are in as many zones.
const SHELF_AUDITORS: usize = 3;

#[derive(Debug, Clone, clap::Args)]
#[group(skip)]
pub struct Options {
    /// Decides the faults and the clients' choices; the timing of real processes is never the same twice
    #[arg(long)]
    pub seed: u64,
    /// The hexad under test
    #[arg(long, default_value = "target/release/hexad")]
    pub binary: PathBuf,
    /// Clients that write transactions of about 150 triples, up to 25 a second each
    #[arg(long, default_value_t = 4)]
    pub writers: usize,
    /// Clients that ask joins, up to 25 a second each
    #[arg(long, default_value_t = 6)]
    pub readers: usize,
    /// Each client's rest between requests. Every node has two clients, so a large cluster needs more
    #[arg(long, default_value_t = 40)]
    pub rest_ms: u64,
    // Off by default. Each checks a further kind of request; how much more they find was not measured. They are off
    // because each adds load and time. Turn on those whose code has changed. See journal/independent-check.md.
    /// More clients, with commas
    #[arg(long, value_delimiter = ',')]
    pub also: Vec<Also>,
    /// The size of each of the large loads
    #[arg(long, default_value_t = 3_000_000, value_parser = clap::value_parser!(u64).range(10_000..))]
    pub load_triples: u64,
    #[command(flatten)]
    pub main_job: main_job::Options,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum Also {
    /// The Graph Store Protocol, CLEAR and DROP
    Graphs,
    /// Large bulk loads, one after another, each read back and dropped
    Loads,
    /// Dumps, and backups that are restored at the end
    Copies,
    /// As `copies`, with backups by files
    FileCopies,
    /// Requests that are timed against their `timeout`
    Timeouts,
    /// Keys sent again in their tenth minute. The run lasts at least as long
    LateKeys,
    /// The cluster asks for tokens, and a client tries them. Put any administrator's token in HEXAD_TOKEN
    Tokens,
    /// Conditional writes to one graph, and different updates with one idempotency key
    Rivals,
    /// Graphs that `hexad load --replace` replaces, with small and larger loads
    Releases,
    /// Cyclic joins and closures of links that keep changing
    Cycles,
    /// JSON-LD, --lenient and LOAD, and pipes, files, downloads and proxies that fail. For one machine only
    Documents,
    /// Past snapshots and tags, a mirror that follows /changes, the list of commits, and reverts
    History,
}

impl Also {
    fn roles(self) -> Vec<fn(&mut User)> {
        let keep: fn(&mut User) = |user| user.keep_small_shelves();
        let swap: fn(&mut User) = |user| user.swap_register();
        match self {
            Self::Graphs => vec![keep, keep, |user| user.read_shelves(false)],
            Self::Loads => vec![|user| user.keep_large_shelves(), |user| user.read_shelves(true)],
            Self::Copies => vec![|user| user.take_copies(false)],
            Self::FileCopies => vec![|user| user.take_copies(true)],
            Self::Timeouts => vec![|user| user.time_timeouts()],
            Self::LateKeys => vec![|user| user.resend_late()],
            Self::Tokens => vec![|user| user.try_tokens(), |user| user.try_limited_tokens()],
            Self::Rivals => vec![swap, swap, swap, |user| user.reuse_keys()],
            Self::Releases => vec![|user| user.publish_releases(), |user| user.read_releases()],
            Self::History => {
                vec![|user| user.read_snapshots_again(), |user| user.keep_mirror(), |user| {
                    user.revert_edits()
                }]
            }
            Self::Cycles => vec![|user| user.ask_about_cycles()],
            Self::Documents => vec![|user| user.send_documents()],
        }
    }
}

impl Options {
    /// The commands that the clients run find it in the environment too.
    pub fn token(&self) -> Option<String> {
        std::env::var("HEXAD_TOKEN").ok().filter(|_| self.also.contains(&Also::Tokens))
    }

    /// For `hexad cluster up`.
    pub fn token_setting(&self) -> Result<Option<String>> {
        if !self.also.contains(&Also::Tokens) {
            return Ok(None);
        }
        let hash = Sha256::digest(self.token().context("--also tokens needs HEXAD_TOKEN")?);
        let hex: String = hash.iter().map(|byte| format!("{byte:02x}")).collect();
        Ok(Some(format!("--set=http.admin_token_sha256={hex}")))
    }
}

pub struct Clients<'a> {
    pub recorder: &'a Arc<Recorder>,
    pub options: &'a Options,
    /// For backups, and the benchmark's report.
    pub dir: &'a Path,
    pub endpoints: Mutex<Vec<Endpoint>>,
    pub is_job_loaded: AtomicBool,
    /// Each bulk load holds it for reading, so a fault can keep loads out by holding it for writing.
    pub load_permits: RwLock<()>,
    /// Roaming clients mostly keep away from a node that has just failed them, or the load would collapse.
    failed_at: Mutex<BTreeMap<NodeId, Instant>>,
    busy_lanes: Mutex<Vec<Lane>>,
    shelves: Mutex<Vec<Shelf>>,
    backups: Mutex<Vec<copies::Backup>>,
    serial: AtomicU64,
    /// Writes that were first sent, and acknowledged, in one attempt.
    acknowledged: AtomicU64,
    stopped: AtomicBool,
}

impl<'a> Clients<'a> {
    pub fn new(
        recorder: &'a Arc<Recorder>,
        options: &'a Options,
        dir: &'a Path,
        endpoints: Vec<Endpoint>,
    ) -> Self {
        Self {
            recorder,
            options,
            dir,
            endpoints: Mutex::new(endpoints),
            is_job_loaded: AtomicBool::new(options.main_job.triples.is_none()),
            load_permits: RwLock::default(),
            failed_at: Mutex::default(),
            busy_lanes: Mutex::new(vec![Lane::BASE]),
            shelves: Mutex::default(),
            backups: Mutex::default(),
            serial: AtomicU64::new(1),
            acknowledged: AtomicU64::new(0),
            stopped: AtomicBool::new(false),
        }
    }

    /// Keeps the load on an empty cluster for as long as `meanwhile` runs, and then reads everything back.
    pub fn run(&self, meanwhile: impl FnOnce() -> Result<()>) -> Result<()> {
        let first = self.endpoints.lock()[0].clone();
        let base = Change::Step { lane: Lane::BASE, version: 1 };
        let loaded = load::load(self, &first, base, None, PATIENCE)?;
        ensure!(loaded.is_ok(), "the first bulk load failed");
        let (mut seeds, began) = (StdRng::seed_from_u64(self.options.seed), Instant::now());
        let outcome = thread::scope(|scope| {
            let mut start = |count: usize, role: fn(&mut User)| {
                for _ in 0..count {
                    let mut user = self.user(seeds.random(), None);
                    scope.spawn(move || role(&mut user));
                }
            };
            start(self.options.writers, |user| user.step_lanes());
            start(self.options.readers, |user| user.ask_questions());
            start(DRAWERS, |user| user.draw_tickets());
            start(1, |user| user.load_lanes());
            for (number, role) in (1..).zip(self.options.also.iter().flat_map(|also| also.roles())) {
                let mut user = self.user(self.options.seed ^ (number << 32), None);
                scope.spawn(move || role(&mut user));
            }
            scope.spawn(move || {
                let mut housed = BTreeSet::new();
                while !self.stopped.load(Relaxed) {
                    let endpoints = self.endpoints.lock().clone();
                    for home in endpoints.into_iter().filter(|home| housed.insert(home.node)) {
                        let mut writer = self.user(seeds.random(), Some(home.clone()));
                        let mut reader = self.user(seeds.random(), Some(home));
                        scope.spawn(move || writer.step_lanes());
                        scope.spawn(move || reader.ask_questions());
                    }
                    sleep(PAUSE);
                }
            });
            let outcome = meanwhile();
            if outcome.is_ok() && self.options.also.contains(&Also::LateKeys) {
                sleep(clocks::RUN_MIN.saturating_sub(began.elapsed()));
            }
            self.stopped.store(true, Relaxed);
            outcome
        });
        self.audit(if outcome.is_ok() { PATIENCE } else { PROBE_TIMEOUT });
        outcome.and(self.restore_backups())
    }

    /// Until then a copy could not be judged, since the load may be in doubt.
    fn wait_for_the_main_jobs_graph(&self) {
        while !self.is_job_loaded.load(Relaxed) && !self.stopped.load(Relaxed) {
            sleep(PAUSE);
        }
    }

    /// Waits until writes that began after this call have been acknowledged, and says whether they were.
    pub fn wait_for_writes(&self) -> bool {
        self.are_writes_acknowledged_within(PATIENCE)
    }

    /// As `wait_for_writes`, for when they may rightly be refused.
    pub fn are_writes_acknowledged_within(&self, limit: Duration) -> bool {
        let in_flight_max = self.options.writers + DRAWERS + 2 * self.endpoints.lock().len();
        let enough = self.acknowledged.load(Relaxed) + in_flight_max as u64 + 10;
        eventually(limit, || self.acknowledged.load(Relaxed) >= enough)
    }

    /// Waits until a node gives the whole graph, and says whether it did.
    pub fn wait_for_answers(&self, from: &Endpoint) -> bool {
        eventually(PATIENCE, || self.client().read(from, Question::Everything, true, PATIENCE).is_ok())
    }

    /// Sends bulk loads until one has committed, and says whether one did.
    pub fn load_one_lane(&self, to: &Endpoint) -> bool {
        eventually(PATIENCE, || self.try_to_load_one_lane(to))
    }

    /// Sends one bulk load, and says whether it committed.
    pub fn try_to_load_one_lane(&self, to: &Endpoint) -> bool {
        let lane = Lane::new(self.serial.fetch_add(1, Relaxed), Style::Bulk);
        load::load(self, to, Change::Step { lane, version: 1 }, None, PATIENCE).is_ok_and(|it| it.is_ok())
    }

    /// Asks all at once, each question of a node in turn. Says how many were answered.
    pub fn ask_at_once(&self, nodes: &[Endpoint], questions: &[Question], timeout: Duration) -> usize {
        thread::scope(|scope| {
            let asked: Vec<_> = (nodes.iter().cycle().zip(questions))
                .map(|(to, &question)| {
                    scope.spawn(move || self.client().read(to, question, false, timeout).is_ok())
                })
                .collect();
            asked.into_iter().map(|asked| usize::from(asked.join().expect("clients do not panic"))).sum()
        })
    }

    /// Sends one node many updates at once, each as large as a bulk load.
    pub fn write_much_at_once(&self, to: &Endpoint, timeout: Duration) {
        thread::scope(|scope| {
            for _ in 0..LARGE_UPDATES {
                let lane = Lane::new(self.serial.fetch_add(1, Relaxed), Style::Bulk);
                let change = Change::Step { lane, version: 1 };
                scope.spawn(move || self.client().write(to, change, true, timeout).ok());
            }
        });
    }

    /// Every node must give the whole graph. Each prefers its own zone, so this compares the replicas too.
    fn audit(&self, patience: Duration) {
        let endpoints = self.endpoints.lock().clone();
        thread::scope(|scope| {
            for from in endpoints.iter().take(SHELF_AUDITORS) {
                scope.spawn(move || self.audit_shelves(from, patience));
            }
            for to in &endpoints {
                scope.spawn(move || {
                    let client = self.client();
                    let whole = [Question::Everything, Question::Tickets, Question::Receipts];
                    for question in whole.into_iter().chain((0..KINDS).map(Question::Kind)) {
                        if !eventually(patience, || client.read(to, question, true, patience).is_ok()) {
                            let what = format!("node {} answers {question:?} in the end", to.node);
                            return self.recorder.observe(Promise::Available, what, false);
                        }
                    }
                });
            }
        });
        let is_idle = eventually(patience, || endpoints.iter().all(|node| self.client().is_idle(node)));
        self.recorder.observe(
            Promise::Repairs,
            "no node has a task left once the clients have gone",
            is_idle,
        );
    }

    pub fn client(&self) -> Client<'a> {
        Client::new(self.recorder, self.options.main_job.triples.is_some(), self.options.token())
    }

    fn user(&self, seed: u64, home: Option<Endpoint>) -> User<'_> {
        User { all: self, client: self.client(), random: StdRng::seed_from_u64(seed), home }
    }
}

pub fn eventually(patience: Duration, mut holds: impl FnMut() -> bool) -> bool {
    let deadline = Instant::now() + patience;
    while !holds() {
        if Instant::now() > deadline {
            return false;
        }
        sleep(Duration::from_millis(100));
    }
    true
}

/// One client, on a thread of its own.
struct User<'a> {
    all: &'a Clients<'a>,
    client: Client<'a>,
    random: StdRng,
    home: Option<Endpoint>,
}

impl User<'_> {
    fn step_lanes(&mut self) {
        while self.goes_on() {
            let style = if self.home.is_some() { Style::Probe } else { Style::Busy };
            let lane = Lane::new(self.all.serial.fetch_add(1, Relaxed), style);
            if style == Style::Busy {
                self.all.busy_lanes.lock().push(lane);
            }
            let mut resendable = Vec::new();
            for version in 1.. {
                let change = Change::Step { lane, version };
                let keyed = self.home.is_some() || self.random.random_bool(0.8);
                let sent_at = Instant::now();
                // A step whose outcome stays unknown may yet happen, so its lane is left as it is for good.
                if !self.settle(change, keyed) || !self.goes_on() {
                    break;
                }
                resendable.extend((keyed && self.home.is_none()).then_some((change, sent_at)));
                self.perhaps_resend(&mut resendable);
            }
        }
    }

    fn draw_tickets(&mut self) {
        let mut resendable = Vec::new();
        while self.goes_on() {
            let change = Change::Draw { ticket: self.all.serial.fetch_add(1, Relaxed) };
            if self.random.random_bool(0.3) {
                self.send(change, false).ok();
            } else {
                resendable.push((change, Instant::now()));
                self.settle(change, true);
                self.perhaps_resend(&mut resendable);
            }
        }
    }

    /// Half of the loads are killed, at any time up to when the last whole one ended.
    fn load_lanes(&mut self) {
        let mut usual = Duration::from_secs(1);
        while self.goes_on() {
            let lane = Lane::new(self.all.serial.fetch_add(1, Relaxed), Style::Bulk);
            let is_cut = self.random.random_bool(0.5);
            let allowed =
                if is_cut { usual.mul_f64(self.random.random_range(0.3..1.0)) } else { 3 * PROBE_TIMEOUT };
            let (to, began) = (self.choose_node(), Instant::now());
            let change = Change::Step { lane, version: 1 };
            let loaded = load::load(self.all, &to, change, None, allowed);
            if loaded.expect("the binary ran before").is_ok() {
                usual = began.elapsed();
                eventually(Duration::from_secs(4), || self.all.stopped.load(Relaxed));
            } else {
                sleep(10 * PAUSE);
            }
        }
    }

    fn ask_questions(&mut self) {
        while self.goes_on() {
            let question = if self.home.is_some() { self.small_question() } else { self.any_question() };
            let (to, timeout) = (self.choose_node(), self.choose_timeout());
            let stream = self.home.is_none() && self.random.random_bool(0.15);
            let outcome = self.client.read(&to, question, stream, timeout);
            self.note(&to, outcome.err().as_ref());
        }
    }

    fn recent_lane(&mut self) -> Lane {
        let lanes = self.all.busy_lanes.lock();
        *lanes[lanes.len().saturating_sub(BUSY_LANES_READ)..].choose(&mut self.random).expect("the base")
    }

    fn small_question(&mut self) -> Question {
        let lane = self.recent_lane();
        let shapes = [Question::Chains, Question::Arrivals, Question::Triangles, Question::Reach];
        shapes[self.random.random_range(0..shapes.len())](lane)
    }

    fn any_question(&mut self) -> Question {
        match self.random.random_range(0..1000) {
            0..600 => self.small_question(),
            600..700 => {
                Question::Fan(*self.all.busy_lanes.lock().choose(&mut self.random).expect("the base"))
            }
            700..750 => Question::Kind(self.random.random_range(0..KINDS)),
            750..830 => Question::Receipts,
            830..900 => Question::Point(self.random.random_range(0..BULK_RECORDS)),
            900..997 => Question::Tally,
            997 => Question::Tickets,
            998 => Question::Sorted,
            _ => Question::Everything,
        }
    }

    /// Sends a change until it is acknowledged, if that can safely be done. Says whether it was.
    fn settle(&mut self, change: Change, keyed: bool) -> bool {
        let began = Instant::now();
        let mut reply = if keyed && self.home.is_none() && self.random.random_bool(0.05) {
            self.send_twice_at_once(change)
        } else {
            self.send(change, keyed)
        };
        self.all.acknowledged.fetch_add(u64::from(reply.is_ok()), Relaxed);
        while let Err(failure) = &reply {
            if !(keyed || failure.promises_no_change()) || began.elapsed() > RESEND_FOR || !self.goes_on() {
                return false;
            }
            reply = self.send(change, keyed);
        }
        true
    }

    fn send(&mut self, change: Change, keyed: bool) -> Result<u64, Failure> {
        let (to, timeout) = (self.choose_node(), self.choose_timeout());
        let reply = self.client.write(&to, change, keyed, timeout);
        self.note(&to, reply.as_ref().err());
        reply
    }

    fn send_twice_at_once(&mut self, change: Change) -> Result<u64, Failure> {
        let mut twin = self.all.user(self.random.random(), None);
        thread::scope(|scope| {
            let other = scope.spawn(move || twin.send(change, true));
            self.send(change, true).or(other.join().expect("clients do not panic"))
        })
    }

    /// Sends an old change again, which may be from before several restarts.
    fn perhaps_resend(&mut self, sent: &mut Vec<(Change, Instant)>) {
        if self.random.random_bool(0.1) {
            sent.retain(|(_, sent_at)| sent_at.elapsed() < RESEND_FOR);
            if let Some(&(change, _)) = sent.choose(&mut self.random) {
                self.send(change, true).ok();
            }
        }
    }

    fn choose_node(&mut self) -> Endpoint {
        if let Some(home) = &self.home {
            return home.clone();
        }
        let (endpoints, failed_at) = (self.all.endpoints.lock(), self.all.failed_at.lock());
        let is_shunned = |to: &Endpoint| failed_at.get(&to.node).is_some_and(|at| at.elapsed() < SHUNNED_FOR);
        let weight = |to: &Endpoint| if is_shunned(to) { 1 } else { 50 };
        endpoints.choose_weighted(&mut self.random, weight).expect("there are nodes").clone()
    }

    /// A few are so short that the request is given up halfway even when all is well.
    fn choose_timeout(&mut self) -> Duration {
        match self.random.random_range(0..100) {
            _ if self.home.is_some() => PROBE_TIMEOUT,
            0..2 => Duration::from_millis(self.random.random_range(1..20)),
            2..80 => Duration::from_secs(1),
            _ => Duration::from_secs(5),
        }
    }

    fn note(&self, to: &Endpoint, failure: Option<&Failure>) {
        if failure.is_some() {
            self.all.failed_at.lock().insert(to.node, Instant::now());
        }
    }

    fn goes_on(&self) -> bool {
        sleep(Duration::from_millis(self.all.options.rest_ms));
        let is_member = |home: &Endpoint| self.all.endpoints.lock().iter().any(|to| to.node == home.node);
        !self.all.stopped.load(Relaxed) && self.home.as_ref().is_none_or(is_member)
    }
}
