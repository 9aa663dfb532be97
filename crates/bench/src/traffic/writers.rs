//! The writes: several clients that share one timetable and one record.
//!
//! A transaction is due when the triples before it have had their time at the offered rate, and its wait
//! counts from then. It is sent, with one idempotency key, until its outcome is known: the oracle must know
//! every write's commit, and a refusal says nothing about an earlier try that got no reply.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use bytes::Bytes;
use hyper::StatusCode;
use parking_lot::{MappedMutexGuard, Mutex, MutexGuard};
use tokio::sync::{Semaphore, watch};

use super::{Client, Window, milliseconds_since};
use crate::dice::Dice;
use crate::graph::Graph;
use crate::workload::{Curator, Record, Transaction};

/// Half the ten minutes for which a store remembers a key.
const KEEP_TRYING_FOR: Duration = Duration::from_secs(300);
const FIRST_PAUSE: Duration = Duration::from_millis(20);
const LONGEST_PAUSE: Duration = Duration::from_secs(1);
const FAILURES_BEFORE_WARNING: usize = 15;
const RESTATE_EVERY: Duration = Duration::from_secs(1);

#[derive(Debug, Clone, Copy)]
pub enum Pace {
    TriplesPerSecond(f64),
    /// Each client sends again as soon as it has its reply.
    FlatOut,
}

/// What the writes do to the graph's size.
#[derive(Debug, Clone, Copy, PartialEq, Eq, clap::ValueEnum, serde::Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum Growth {
    /// New entities are added, and 5% of the triples written are deletes.
    Growing,
    /// Each new entity replaces an old one, so half of the triples written are deletes.
    Steady,
}

/// One transaction, and how it went.
pub struct Written {
    pub scheduled_s: f64,
    pub wait_ms: f64,
    /// Zero for a `DELETE/INSERT WHERE`, whose triples come on top of the rate.
    pub triples: u64,
    pub is_committed: bool,
    /// Why each try failed that did.
    pub failures: Vec<String>,
    /// Its commit and a later one that had been seen before it was sent, if that ever happens.
    pub committed_in_the_past: Option<(u64, u64)>,
}

#[derive(Clone)]
pub struct Writers {
    graph: Arc<Graph>,
    client: Arc<Client>,
    desk: Arc<Mutex<Desk>>,
    growth: Growth,
    /// If the store names no commits, the order of its replies must stand for their order. That matters
    /// between `DELETE/INSERT WHERE`s, so they then take turns.
    turn_to_restate: Option<Arc<Semaphore>>,
}

struct Desk {
    record: Record,
    curator: Curator,
    /// Stands in for commit numbers, where the store names none.
    acknowledgements: u64,
    next_change: Instant,
    next_restate: Instant,
}

struct Job {
    write: usize,
    transaction: Transaction,
    triples: u64,
    due: Instant,
}

impl Writers {
    /// Settles the writes that an earlier run left unknown, and opens a new run in the record.
    pub async fn start(
        graph: Arc<Graph>,
        client: Arc<Client>,
        record: Record,
        growth: Growth,
        names_commits: bool,
        dice: Dice,
    ) -> Result<Writers> {
        let (curator, now) = (Curator::new(&graph, &record, dice), Instant::now());
        let (unsettled, acknowledgements) = (record.unsettled(), record.writes().len() as u64);
        let desk = Desk { record, curator, acknowledgements, next_change: now, next_restate: now };
        let turn_to_restate = (!names_commits).then(|| Arc::new(Semaphore::new(1)));
        let writers = Writers { graph, client, desk: Arc::new(Mutex::new(desk)), growth, turn_to_restate };
        for write in unsettled {
            let transaction = writers.record().writes()[write].0.clone();
            let job = Job { write, transaction, triples: 0, due: now };
            let written = writers.send(job, Window::from_now(Duration::ZERO, Duration::ZERO), true).await?;
            ensure!(
                written.is_committed,
                "cannot settle an earlier run's write: {:?}",
                written.failures.last()
            );
        }
        writers.record().next_run()?;
        Ok(writers)
    }

    pub fn record(&self) -> MappedMutexGuard<'_, Record> {
        MutexGuard::map(self.desk.lock(), |desk| &mut desk.record)
    }

    /// Writes until the window ends or `stop` is dropped, and then until every outcome is known.
    pub async fn run(
        &self,
        clients: u16,
        pace: Pace,
        window: Window,
        stop: watch::Receiver<()>,
    ) -> Result<Vec<Written>> {
        {
            let mut desk = self.desk.lock();
            (desk.next_change, desk.next_restate) = (window.warm_up_start, window.warm_up_start);
        }
        let start_client = |_| {
            let (writers, stop) = (self.clone(), stop.clone());
            tokio::spawn(async move {
                let mut written = Vec::new();
                while stop.has_changed().is_ok()
                    && let Some(job) = writers.next_job(pace, window.end)?
                {
                    written.push(writers.send(job, window, false).await?);
                }
                anyhow::Ok(written)
            })
        };
        let mut written = Vec::new();
        for client in (0..clients).map(start_client).collect::<Vec<_>>() {
            written.extend(client.await??);
        }
        Ok(written)
    }

    fn next_job(&self, pace: Pace, end: Instant) -> Result<Option<Job>> {
        let (desk, now) = (&mut *self.desk.lock(), Instant::now());
        if let Pace::FlatOut = pace {
            desk.next_change = now;
        }
        let due = desk.next_change.min(desk.next_restate);
        if due.max(now) >= end {
            return Ok(None);
        }
        let (transaction, triples) = if due == desk.next_restate {
            desk.next_restate += RESTATE_EVERY;
            (desk.curator.restate(), 0)
        } else if self.growth == Growth::Steady {
            desk.curator.replace()?
        } else {
            desk.curator.change()?
        };
        if let Pace::TriplesPerSecond(rate) = pace {
            desk.next_change += Duration::from_secs_f64(triples as f64 / rate);
        }
        Ok(Some(Job { write: desk.record.sent(transaction.clone())?, transaction, triples, due }))
    }

    async fn send(&self, job: Job, window: Window, mut may_be_applied: bool) -> Result<Written> {
        let (text, key) =
            (Bytes::from(job.transaction.text(&self.graph)), self.record().idempotency_key(job.write));
        if job.due > Instant::now() {
            tokio::time::sleep_until(job.due.into()).await;
        }
        let _turn = match (&self.turn_to_restate, &job.transaction) {
            (Some(turn), Transaction::Restate { .. }) => Some(turn.acquire().await?),
            _ => None,
        };
        let (floor, began) = (self.client.highest_commit(), Instant::now());
        let mut written = Written {
            scheduled_s: window.seconds_into(job.due),
            wait_ms: f64::INFINITY,
            triples: job.triples,
            is_committed: false,
            failures: Vec::new(),
            committed_in_the_past: None,
        };
        let mut pause = FIRST_PAUSE;
        while began.elapsed() < KEEP_TRYING_FOR {
            match self.client.update(text.clone(), &key).await {
                Ok(reply) if reply.status.is_success() => {
                    written.wait_ms = milliseconds_since(job.due);
                    written.is_committed = true;
                    written.committed_in_the_past =
                        reply.commit().filter(|&own| own < floor).map(|own| (own, floor));
                    let desk = &mut *self.desk.lock();
                    desk.acknowledgements += 1;
                    desk.record.committed(job.write, reply.commit().unwrap_or(desk.acknowledgements))?;
                    desk.curator.acknowledge(&job.transaction);
                    return Ok(written);
                }
                Ok(reply) => {
                    written.failures.push(reply.complaint());
                    may_be_applied |= reply.status.is_server_error();
                    let may_pass =
                        matches!(reply.status, StatusCode::CONFLICT | StatusCode::TOO_MANY_REQUESTS);
                    if !may_be_applied && !may_pass {
                        self.record().refused(job.write)?;
                        break;
                    }
                }
                Err(error) => {
                    written.failures.push(format!("{error:#}"));
                    may_be_applied = true;
                }
            }
            if written.failures.len() == FAILURES_BEFORE_WARNING {
                let why = &written.failures[FAILURES_BEFORE_WARNING - 1];
                eprintln!(
                    "write {} keeps failing, and is tried for up to {KEEP_TRYING_FOR:?}: {why}",
                    job.write
                );
            }
            tokio::time::sleep(pause).await;
            pause = LONGEST_PAUSE.min(pause * 2);
        }
        Ok(written)
    }
}
