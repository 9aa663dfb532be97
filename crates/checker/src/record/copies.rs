//! Dumps and backups, taken while the cluster is written to and broken.
//!
//! A copy is [sorted](sort) into the answers that it implies to the checker's usual questions, all at the one commit
//! that it names. So it is judged as any answer is. Backups are restored at the end, into a cluster of another size.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::io::{BufRead, BufReader};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::{Context, Result};
use rand::prelude::*;

use super::{Clients, User, eventually, load};
use crate::history::{Answer, Call, Copy, Digest, Event, Failure, Means, Read};
use crate::lane::{NAMESPACE, PREDICATES};
use crate::local::run;
use crate::main_job::triples;
use crate::question::Question;
use crate::shelf::{self, Shelf};

const REST: Duration = Duration::from_secs(1);
const COMMAND_SECONDS_MAX: &str = "600";
/// Of the backups that succeed only so many are kept: those that took longest, which are the likeliest to have met faults.
const RESTORED_MAX: usize = 3;
const SPARE_PORT: u16 = 9878;

pub(super) struct Backup {
    place: PathBuf,
    is_by_files: bool,
    call: Call,
    commit: Result<u64, Failure>,
    /// Those that had been begun when it ended.
    shelves: Vec<Shelf>,
}

impl User<'_> {
    /// Backups and dumps take turns, and each is tried until it succeeds.
    pub(super) fn take_copies(&mut self, is_by_files: bool) {
        self.all.wait_for_the_main_jobs_graph();
        let mut means = Means::Backup;
        while !eventually(REST, || self.all.stopped.load(Relaxed)) {
            let (all, to) = (self.all, self.choose_node());
            let start_us = all.recorder.now_us();
            let call = || Call { node: to.node, start_us, end_us: all.recorder.now_us() };
            if means == Means::Dump {
                let contents = all.dump(&to.url, 2).expect("the binary ran before");
                means = if contents.is_ok() { Means::Backup } else { means };
                all.record_copy(Means::Dump, call(), contents, &all.shelves.lock().clone());
            } else {
                let place = all.dir.join(format!("backups/{:016x}", self.random.random::<u64>()));
                let form = if is_by_files { "--files" } else { "--threads=2" };
                let said = run(all.hexad(&["backup", form, "--endpoint", &to.url]).arg(&place));
                let commit =
                    said.map_err(|error| Failure::Lost(error.to_string())).and_then(|_| commit_of(&place));
                means = if commit.is_ok() { Means::Dump } else { means };
                let shelves = all.shelves.lock().clone();
                all.keep(Backup { place, is_by_files, call: call(), commit, shelves });
            }
        }
    }
}

impl Clients<'_> {
    fn keep(&self, backup: Backup) {
        let mut backups = self.backups.lock();
        backups.push(backup);
        backups.sort_by_key(|backup| {
            (backup.commit.is_ok(), Reverse(backup.call.end_us - backup.call.start_us))
        });
        if backups.iter().filter(|backup| backup.commit.is_ok()).count() > RESTORED_MAX {
            backups.pop().map(|quickest| std::fs::remove_dir_all(quickest.place));
        }
    }

    /// Restores into one spare cluster, which `DROP ALL` empties each time. A backup that failed must be refused,
    /// unless it had got as far as its manifest: then it must be whole.
    pub(super) fn restore_backups(&self) -> Result<()> {
        let backups = std::mem::take(&mut *self.backups.lock());
        if backups.is_empty() {
            return Ok(());
        }
        let (spare, url) = (self.dir.join("spare"), format!("http://127.0.0.1:{SPARE_PORT}"));
        let up = ["cluster", "up", "--nodes=2", "--zones=1", &format!("--port={SPARE_PORT}"), "--dir"];
        run(self.hexad(&up).arg(&spare))?;
        for Backup { place, is_by_files, call, commit, shelves } in backups {
            // Only the nodes of a new cluster restore files by themselves.
            if is_by_files {
                run(self.hexad(&["cluster", "down", "--dir"]).arg(&spare))?;
                std::fs::remove_dir_all(&spare)?;
                run(self.hexad(&up).arg(&spare))?;
            } else {
                run(&mut self.hexad(&["update", "--endpoint", &url, "DROP ALL"]))?;
            }
            let outcome = load::outcome(&self.hexad(&["restore", "--endpoint", &url]).arg(&place).output()?);
            let contents = match (commit, outcome) {
                (Err(failure), Err(_)) => Err(failure),
                (Ok(_), Err(failure)) => Err(Failure::Malformed(format!("it does not restore: {failure:?}"))),
                (_, Ok(_)) => {
                    let (_, contents) =
                        self.dump(&url, 8)?.ok().context("the restored cluster can be dumped")?;
                    commit_of(&place).map(|commit| (commit, contents))
                }
            };
            self.record_copy(Means::Backup, call, contents, &shelves);
        }
        run(self.hexad(&["cluster", "down", "--dir"]).arg(&spare))?;
        std::fs::remove_dir_all(self.dir.join("backups")).ok();
        Ok(std::fs::remove_dir_all(spare)?)
    }

    fn dump(&self, url: &str, threads: usize) -> Result<Result<(u64, Contents), Failure>> {
        let mut command = self.hexad(&["dump", &format!("--threads={threads}"), "--endpoint", url]);
        let mut child = command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn()?;
        let contents = sort(BufReader::new(child.stdout.take().expect("it is piped")));
        let output = child.wait_with_output()?;
        let said = String::from_utf8_lossy(&output.stderr).into_owned();
        if !output.status.success() {
            return Ok(Err(Failure::Lost(said)));
        }
        let commit =
            said.split_once("as of commit ").and_then(|(_, rest)| rest.split('.').next()?.parse().ok());
        Ok(contents.and_then(|contents| Ok((commit.ok_or(Failure::Malformed(said))?, contents))))
    }

    fn record_copy(
        &self,
        means: Means,
        call: Call,
        taken: Result<(u64, Contents), Failure>,
        shelves: &[Shelf],
    ) {
        let parts = taken.map(|(commit, contents)| contents.into_reads(call, commit, shelves));
        self.recorder.add(&Event::Copy(Copy { means, call, parts }));
    }

    fn hexad(&self, arguments: &[&str]) -> Command {
        let mut command = Command::new("timeout");
        command.args(["--foreground", COMMAND_SECONDS_MAX]).arg(&self.options.binary).args(arguments);
        command
    }
}

fn commit_of(backup: &Path) -> Result<u64, Failure> {
    let mut files = std::fs::read_dir(backup).into_iter().flatten().flatten().map(|entry| entry.path());
    let by_files = files.find(|path| path.extension().is_some_and(|it| it == "manifest"));
    let manifest =
        std::fs::read(by_files.unwrap_or_else(|| backup.join("manifest.json"))).unwrap_or_default();
    let commit =
        serde_json::from_slice::<serde_json::Value>(&manifest).ok().and_then(|it| it["commit"].as_u64());
    commit.ok_or_else(|| Failure::Malformed(format!("{} names no commit", backup.display())))
}

/// A whole store, by who wrote it.
#[derive(Default)]
pub struct Contents {
    versions: Vec<(u64, u64)>,
    lanes: Digest,
    tickets: Vec<(u64, u64)>,
    sum_of_counters: u64,
    shelves: BTreeMap<Shelf, Digest>,
    /// The main job's, and whatever nobody wrote.
    rest: Digest,
}

/// Reads N-Quads to their end, so that a dump which fails is never made to.
pub fn sort(quads: impl BufRead) -> Result<Contents, Failure> {
    let (mut contents, mut strange) = (Contents::default(), None);
    for line in quads.split(b'\n') {
        let line = line.map_err(|error| Failure::Lost(error.to_string()))?;
        let line = String::from_utf8_lossy(&line);
        if !line.starts_with("# hexad dump ") && contents.add(&line).is_none() {
            strange = Some(line.into_owned());
        }
    }
    strange.map_or(Ok(contents), |line| Err(Failure::Malformed(line)))
}

impl Contents {
    fn add(&mut self, line: &str) -> Option<()> {
        let (front, last) = line.strip_suffix(" .")?.rsplit_once(' ')?;
        let (subject, rest) = line.strip_suffix(" .")?.split_once(' ')?;
        let (predicate, object) = rest.split_once(' ')?;
        let (name, graph) = (bare(predicate).strip_prefix(NAMESPACE), bare(last));
        let numbered = || Some((bare(subject).rsplit('-').next()?.parse().ok()?, bare(object).parse().ok()?));
        match (graph.strip_prefix(NAMESPACE), name) {
            (Some("draws"), Some("drew")) => self.tickets.push(numbered()?),
            (Some("draws"), Some("value")) => self.sum_of_counters += numbered()?.1,
            (Some("notes" | "register" | "scratch"), _) => {}
            (Some(graph_name), _) if graph_name.starts_with("shelf-") => shelf::add_line(
                self.shelves.entry(Shelf::from_iri(graph)?).or_default(),
                &format!("{front} ."),
            ),
            (_, Some(name)) if PREDICATES.contains(&name) => {
                self.versions.extend(if name == "version" { Some(numbered()?) } else { None });
                self.lanes.add(&[subject, predicate, object].map(bare).join(","));
            }
            _ => triples::add(&mut self.rest, line),
        }
        Some(())
    }

    /// `shelves` are those that may be missing.
    pub fn into_reads(mut self, call: Call, commit: u64, shelves: &[Shelf]) -> Vec<Read> {
        for &shelf in shelves {
            self.shelves.entry(shelf).or_default();
        }
        let tally = vec![(0, self.tickets.len() as u64), (1, self.sum_of_counters)];
        let answers = [
            (Question::Everything, self.versions, self.lanes),
            (Question::Tickets, self.tickets, Digest::default()),
            (Question::Tally, tally, Digest::default()),
            (Question::Export, Vec::new(), self.rest),
        ];
        let shelves =
            self.shelves.into_iter().map(|(shelf, rows)| (Question::Shelf(shelf), Vec::new(), rows));
        (answers.into_iter().chain(shelves))
            .map(|(question, numbers, rows)| Read {
                call,
                question,
                timeout_us: None,
                reply: Ok(Answer { commit, numbers, rows }),
            })
            .collect()
    }
}

/// A term as CSV gives it. Ours have no quotes or brackets inside.
fn bare(term: &str) -> &str {
    if term.starts_with("_:") { "_:" } else { term.split(['<', '>', '"']).nth(1).unwrap_or(term) }
}
