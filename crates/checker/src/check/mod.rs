//! Holds a history against the promises. Nothing here talks to a cluster, so a history can be checked again,
//! anywhere, with the same result.

mod answers;
mod draws;
mod exports;
mod extras;
pub mod model;
mod order;
mod rivals;
mod service;
mod shelves;

use std::collections::BTreeMap;
use std::fmt;

use crate::history::{Answer, Call, Change, Event, Failure, Promise, Read, Window, Write};
use crate::lane::Style;
use crate::question::Question;

const KEY_LIFE_US: u64 = 600_000_000;
const STATUS_MAX_US: u64 = 2_000_000;
const VIOLATIONS_SHOWN_PER_PROMISE: usize = 8;

#[derive(Default)]
pub struct Verdict {
    pub violations: BTreeMap<Promise, Vec<String>>,
    /// What the run did, for people.
    pub notes: Vec<String>,
}

impl Verdict {
    fn broken(&mut self, promise: Promise, evidence: String) {
        self.violations.entry(promise).or_default().push(evidence);
    }

    /// Notes how much the run did, and fails it if that is too little.
    fn require(&mut self, what: String, is_enough: bool) {
        if is_enough { self.notes.push(what) } else { self.broken(Promise::Evidence, what) }
    }
}

/// All the attempts at one change, taken together.
#[derive(Default)]
struct Fate {
    commit: Option<u64>,
    /// The start of the first attempt that was not refused. With none, the change must never appear.
    possible_from_us: Option<u64>,
    acknowledged_us: Option<u64>,
}

#[derive(Default)]
struct History<'a> {
    writes: Vec<&'a Write>,
    reads: Vec<&'a Read>,
    /// The parts of dumps and backups.
    copied: Vec<&'a Read>,
    windows: Vec<&'a Window>,
    fates: BTreeMap<Change, Fate>,
}

impl<'a> History<'a> {
    fn answers(&self) -> impl Iterator<Item = (&'a Read, &'a Answer)> {
        self.reads.iter().chain(&self.copied).filter_map(|&read| Some((read, read.reply.as_ref().ok()?)))
    }

    /// The answers to queries alone.
    fn served(&self) -> impl Iterator<Item = (&'a Read, &'a Answer)> {
        self.reads.iter().filter_map(|&read| Some((read, read.reply.as_ref().ok()?)))
    }

    /// Storms have no windows, so this leaves them out.
    fn meets_a_fault(&self, call: Call) -> bool {
        self.windows.iter().any(|window| (call.start_us..call.end_us).contains(&window.start_us))
    }

    fn acknowledgements(&self) -> impl Iterator<Item = (&'a Write, u64)> {
        self.writes.iter().filter_map(|&write| Some((write, *write.reply.as_ref().ok()?)))
    }
}

/// With `timed`, limits on time count too. They mean something only on a machine that is otherwise idle.
pub fn check(events: &[Event], timed: bool) -> Verdict {
    let mut verdict = Verdict::default();
    let mut history = History::default();
    for event in events {
        match event {
            Event::Write(write) => history.writes.push(write),
            Event::Read(read) => history.reads.push(read),
            Event::Window(window) => history.windows.push(window),
            Event::Copy(copy) => history.copied.extend(copy.parts.iter().flatten()),
            Event::Observed { promise, what, held: false } => {
                verdict.broken(*promise, format!("not so: {what}"))
            }
            Event::Observed { promise: Promise::Evidence, what, .. } => verdict.notes.push(what.clone()),
            Event::Status { took_us } if timed && *took_us > STATUS_MAX_US => {
                verdict.broken(Promise::Available, format!("`hexad cluster status` took {took_us} us"))
            }
            _ => {}
        }
    }
    history.fates = fates(&history.writes, &mut verdict);
    order::check(&history, &mut verdict);
    answers::check(&history, &mut verdict);
    draws::check(&history, &mut verdict);
    exports::check(&history, events, &mut verdict);
    shelves::check(&history, &mut verdict);
    extras::check(&history, events, timed, &mut verdict);
    rivals::check(events, &mut verdict);
    service::check(&history, timed, &mut verdict);
    check_failures(&history, &mut verdict);
    check_recoverable(&history, events, &mut verdict);
    check_memory(events, &mut verdict);
    check_evidence(&history, &mut verdict);
    verdict
}

fn fates(writes: &[&Write], verdict: &mut Verdict) -> BTreeMap<Change, Fate> {
    let mut fates = BTreeMap::<Change, Fate>::new();
    for write in writes {
        let fate = fates.entry(write.change).or_default();
        if !write.reply.as_ref().is_err_and(Failure::promises_no_change) {
            let start_us = write.call.start_us;
            fate.possible_from_us = Some(fate.possible_from_us.map_or(start_us, |from| from.min(start_us)));
        }
        if let Ok(commit) = write.reply {
            let first = *fate.commit.get_or_insert(commit);
            fate.acknowledged_us.get_or_insert(write.call.end_us);
            let may_be_forgotten = matches!(write.change, Change::Note { .. })
                && fate.possible_from_us.is_some_and(|from_us| from_us + KEY_LIFE_US <= write.call.end_us);
            if first != commit && !may_be_forgotten {
                verdict.broken(Promise::AppliedOnce, format!("was commit {first} before: {write:?}"));
            }
        }
    }
    fates
}

/// All our requests are valid, so only a few statuses can be right. Only the largest updates may be too large,
/// and never one that empties a graph. A 503 to the main job must say what cannot be reached.
fn check_failures(history: &History, verdict: &mut Verdict) {
    let writes = history.writes.iter().map(|write| {
        let usual: &[u16] = match write.change {
            Change::Step { lane, .. } if lane.style() == Style::Bulk => &[413, 422],
            Change::Shelve { shelf, version }
                if write.reply.as_ref().is_err_and(|it| shelf.is_refused_as_cut(version, it)) =>
            {
                &[400]
            }
            Change::Shelve { shelf, version } if shelf.deed(version).empties() => &[],
            _ => &[422],
        };
        let kind = if matches!(write.change, Change::Job { .. }) { "main job's writes" } else { "writes" };
        (kind, write.reply.as_ref().err(), usual, write as &dyn fmt::Debug)
    });
    let reads = history.reads.iter().map(|read| {
        let kind = if read.question == Question::Job { "main job's reads" } else { "reads" };
        let usual: &[u16] = if matches!(read.question, Question::Shelf(_)) { &[404, 422] } else { &[422] };
        (kind, read.reply.as_ref().err(), usual, read as &dyn fmt::Debug)
    });
    let mut counts = BTreeMap::<&str, BTreeMap<String, u64>>::new();
    for (kind, failure, usual, request) in writes.chain(reads) {
        let (name, is_allowed) = match failure {
            None => ("ok".into(), true),
            Some(Failure::Status { code: 503, body }) if kind.starts_with("main job") => {
                ("503".into(), body.contains("shard") || body.contains("log"))
            }
            Some(Failure::Status { code, .. }) => {
                (code.to_string(), matches!(code, 409 | 429 | 503 | 504) || usual.contains(code))
            }
            Some(Failure::NotSent) => ("not sent".into(), true),
            Some(Failure::Lost(_)) => ("no reply".into(), true),
            Some(Failure::LoadRefused(_)) => ("load refused".into(), true),
            Some(Failure::Malformed(_)) => ("malformed".into(), false),
        };
        *counts.entry(kind).or_default().entry(name).or_default() += 1;
        if !is_allowed {
            verdict.broken(Promise::ExplicitFailure, format!("{request:?}"));
        }
    }
    verdict.notes.extend(counts.iter().map(|(kind, counts)| format!("{kind}: {counts:?}")));
}

/// Whenever all nodes stop, two zones must each hold every write that has been acknowledged.
fn check_recoverable(history: &History, events: &[Event], verdict: &mut Verdict) {
    for event in events {
        let Event::Recoverable { at_us, reached } = event else { continue };
        let earlier = history.acknowledgements().filter(|(write, _)| write.call.end_us <= *at_us);
        let acknowledged = earlier.map(|(_, commit)| commit).max().unwrap_or(0);
        let what = format!("with commit {acknowledged} acknowledged, the zones can recover {reached:?}");
        if reached.values().filter(|&&commit| commit >= acknowledged).count() < 2 {
            verdict.broken(Promise::Durable, what);
        } else {
            verdict.notes.push(what);
        }
    }
}

fn check_memory(events: &[Event], verdict: &mut Verdict) {
    let mut peaks = BTreeMap::new();
    for event in events {
        if let &Event::Memory { node, bytes, budget_bytes } = event {
            let peak = peaks.entry(node).or_insert((0, budget_bytes));
            peak.0 = bytes.max(peak.0);
        }
    }
    for (node, (bytes, budget_bytes)) in &peaks {
        if bytes > budget_bytes {
            verdict.broken(Promise::Memory, format!("node {node} held {bytes} bytes of {budget_bytes}"));
        }
    }
    match peaks.values().max() {
        Some((bytes, budget)) => {
            verdict.notes.push(format!("peak memory: {} of {} MiB", bytes >> 20, budget >> 20))
        }
        None => verdict.broken(Promise::Evidence, "memory was not watched".into()),
    }
}

/// A cluster that refuses everything breaks none of the other rules.
fn check_evidence(history: &History, verdict: &mut Verdict) {
    let last_commit = history.acknowledgements().map(|(_, commit)| commit).max();
    for question in [Question::Everything, Question::Tickets] {
        if !history
            .served()
            .any(|(read, answer)| read.question == question && Some(answer.commit) >= last_commit)
        {
            verdict.broken(Promise::Evidence, format!("{question:?} was not read after the last write"));
        }
    }
    let is_of_cycles = |read: &Read| {
        use Question::*;
        matches!(read.question, Squares(_) | Closure(_) | Ancestors(_) | AllTriangles | AllReach)
    };
    if history.reads.iter().any(|read| is_of_cycles(read)) {
        let count = history.served().filter(|(read, _)| is_of_cycles(read)).count();
        verdict.require(format!("{count} cyclic joins and closures answered"), count > 0);
    }
    let committed =
        || history.fates.iter().filter(|(_, fate)| fate.commit.is_some()).map(|(change, _)| change);
    let draws = committed().filter(|change| matches!(change, Change::Draw { .. })).count();
    let steps = committed().filter(|change| matches!(change, Change::Step { .. })).count();
    if steps < 2 || draws < 2 {
        verdict.broken(Promise::Evidence, "next to nothing was written".into());
    }
    let unknown =
        history.fates.values().filter(|fate| fate.commit.is_none() && fate.possible_from_us.is_some());
    verdict.notes.push(format!(
        "{steps} steps and {draws} draws acknowledged; {} writes acknowledged again; {} never resolved; {} triples at most",
        history.acknowledgements().count() - committed().count(),
        unknown.count(),
        (history.answers().filter(|(read, _)| read.question == Question::Everything))
            .fold(0, |most, (_, answer)| answer.rows.count.max(most)),
    ));
}

impl fmt::Display for Verdict {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        self.notes.iter().try_for_each(|note| writeln!(out, "{note}"))?;
        for (promise, evidence) in &self.violations {
            writeln!(out, "VIOLATED {promise:?}, {} times:", evidence.len())?;
            evidence
                .iter()
                .take(VIOLATIONS_SHOWN_PER_PROMISE)
                .try_for_each(|line| writeln!(out, "  {line}"))?;
        }
        if self.violations.is_empty() { writeln!(out, "no violation") } else { Ok(()) }
    }
}
