//! The record of writes: every transaction that was sent, and what became of it.
//!
//! Kept in a file, it lets later runs go on against the same store. The file is JSON, a line for each event.
//! A transaction is written down before it is sent, so a run that is killed leaves unknown outcomes, which
//! the next run settles by sending them again, but no write that the record has never heard of.

use std::fs::File;
use std::hash::{BuildHasher, RandomState};
use std::io::{Read, Write};
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use serde::{Deserialize, Serialize};

use super::Transaction;
use crate::graph::Graph;

/// A point in the store's history. Runs are counted too, because commit numbers may start again in a store
/// that was restored from a backup, or that names no commits and has them counted for it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Moment {
    pub run: u32,
    pub commit: u64,
}

impl Moment {
    /// After every write in the record.
    pub const LATEST: Moment = Moment { run: u32::MAX, commit: u64::MAX };
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Outcome {
    Unknown,
    Refused,
    Committed(Moment),
}

#[derive(Serialize, Deserialize)]
enum Event {
    Began { triples: u64, seed: u64, nonce: u64 },
    NextRun,
    Sent(Transaction),
    Committed { write: usize, commit: u64 },
    Refused { write: usize },
}

pub struct Record {
    file: Option<File>,
    /// Keeps this record's idempotency keys apart from any other's.
    nonce: u64,
    run: u32,
    writes: Vec<(Transaction, Outcome)>,
}

impl Record {
    /// Reads `path`, or starts it. With no path the record lives only in memory.
    pub fn open(path: Option<&Path>, graph: &Graph) -> Result<Record> {
        let mut record = Record { file: None, nonce: 0, run: 0, writes: Vec::new() };
        let events = match path {
            Some(path) => record
                .replay(path, graph)
                .with_context(|| format!("cannot use {} as the record of writes", path.display()))?,
            None => 0,
        };
        if events == 0 {
            let nonce = RandomState::new().hash_one(std::time::SystemTime::now());
            record.append(Event::Began { triples: graph.triples(), seed: graph.seed(), nonce })?;
        }
        Ok(record)
    }

    fn replay(&mut self, path: &Path, graph: &Graph) -> Result<usize> {
        let mut file = File::options().read(true).append(true).create(true).open(path)?;
        file.try_lock().context("another run is using it")?;
        let mut text = String::new();
        file.read_to_string(&mut text)?;
        ensure!(text.is_empty() || text.starts_with("{\"Began\""), "it is some other file");
        // A killed run may have left half a line.
        let whole_lines = &text[..text.rfind('\n').map_or(0, |end| end + 1)];
        for (index, line) in whole_lines.lines().enumerate() {
            let event = serde_json::from_str(line).with_context(|| format!("line {}", index + 1))?;
            if let Event::Began { triples, seed, .. } = event
                && (triples, seed) != (graph.triples(), graph.seed())
            {
                bail!("it belongs to a graph of {triples} triples with seed {seed}");
            }
            self.apply(event)?;
        }
        file.set_len(whole_lines.len() as u64)?;
        self.file = Some(file);
        Ok(whole_lines.lines().count())
    }

    pub fn writes(&self) -> &[(Transaction, Outcome)] {
        &self.writes
    }

    /// The numbers of the writes whose outcome is unknown.
    pub fn unsettled(&self) -> Vec<usize> {
        (0..self.writes.len()).filter(|&write| self.writes[write].1 == Outcome::Unknown).collect()
    }

    pub fn idempotency_key(&self, write: usize) -> String {
        format!("bench-{:016x}-{write}", self.nonce)
    }

    pub fn moment(&self, commit: u64) -> Moment {
        Moment { run: self.run, commit }
    }

    /// Just after the last write that made `commit` or an earlier one.
    pub fn moment_of(&self, commit: u64) -> Moment {
        let moments = self.writes.iter().filter_map(|(_, outcome)| match outcome {
            Outcome::Committed(moment) if moment.commit <= commit => Some(*moment),
            _ => None,
        });
        moments.max().unwrap_or(Moment { run: 0, commit: 0 })
    }

    /// Everything committed so far comes before every commit from now on.
    pub fn next_run(&mut self) -> Result<()> {
        self.append(Event::NextRun)
    }

    /// Returns the write's number.
    pub fn sent(&mut self, transaction: Transaction) -> Result<usize> {
        self.append(Event::Sent(transaction))?;
        Ok(self.writes.len() - 1)
    }

    pub fn committed(&mut self, write: usize, commit: u64) -> Result<()> {
        self.append(Event::Committed { write, commit })
    }

    pub fn refused(&mut self, write: usize) -> Result<()> {
        self.append(Event::Refused { write })
    }

    fn append(&mut self, event: Event) -> Result<()> {
        if let Some(file) = &mut self.file {
            let line = serde_json::to_string(&event)? + "\n";
            file.write_all(line.as_bytes()).context("cannot append to the record of writes")?;
        }
        self.apply(event)
    }

    fn apply(&mut self, event: Event) -> Result<()> {
        match event {
            Event::Began { nonce, .. } => self.nonce = nonce,
            Event::NextRun => self.run += 1,
            Event::Sent(transaction) => self.writes.push((transaction, Outcome::Unknown)),
            Event::Committed { write, commit } => {
                self.settle(write, Outcome::Committed(self.moment(commit)))?
            }
            Event::Refused { write } => self.settle(write, Outcome::Refused)?,
        }
        Ok(())
    }

    fn settle(&mut self, write: usize, outcome: Outcome) -> Result<()> {
        self.writes.get_mut(write).with_context(|| format!("write {write} was never sent"))?.1 = outcome;
        Ok(())
    }
}
