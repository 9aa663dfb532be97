//! The queries: open loop, or one at a time.
//!
//! In the open loop, every arrival is decided before the run, and a query's wait counts from then, so a
//! store that stalls cannot slow its own traffic. The timetable is kept by a thread of its own, since
//! tokio's timer would add up to a millisecond to every wait. The clock stops at the last byte; an answer
//! that is to be checked is parsed afterwards, on other threads.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use anyhow::Result;
use futures::stream::{self, StreamExt};
use tokio::sync::{oneshot, watch};
use tokio::task::JoinHandle;

use super::connections::Reply;
use super::{Client, QueryFailure, UNTIMED_AT_ONCE, Window, milliseconds_since};
use crate::dice::Dice;
use crate::graph::Graph;
use crate::oracle::{Digest, Numbers};
use crate::workload::{Entry, Mix, Query, Shape};

/// Which answers are read, to be checked.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Sampling {
    All,
    PerShape(usize),
}

/// One query, and how it went.
pub struct Asked {
    pub shape: Shape,
    pub scheduled_s: f64,
    /// From the scheduled time until the client began to send: the client's own share of the wait.
    pub lag_ms: f64,
    pub wait_ms: f64,
    pub answer: Result<Answer, QueryFailure>,
}

pub struct Answer {
    pub bytes: u64,
    pub commit: Option<u64>,
    /// The highest commit that any reply had named before this query was sent.
    pub floor: u64,
    /// Its `Server-Timing` header.
    pub timing: Option<Box<str>>,
    /// For a sampled query: what it was, and the answer's digest or why it has none.
    pub reading: Option<Box<Reading>>,
}

pub struct Reading {
    pub query: Query,
    pub digest: Result<Digest, String>,
    /// What its shape drew it with, in the open loop.
    pub drawn_with: Option<Dice>,
}

#[derive(Clone)]
pub struct Readers {
    pub graph: Arc<Graph>,
    pub client: Arc<Client>,
    pub mix: Arc<Mix>,
    pub numbers: Numbers,
}

struct Arrival {
    at: Instant,
    /// An index into the mix.
    entry: usize,
    is_sampled: bool,
}

/// Follows a run that must keep its 99th percentile under a limit.
struct Referee {
    limit: Duration,
    in_time: Vec<AtomicBool>,
    hang_up: watch::Sender<()>,
}

impl Readers {
    /// Poisson arrivals until the window ends; then it waits for the answers. With a `p99_limit`, it hangs
    /// up as soon as that can no longer be met, and the queries under way count as failed.
    pub async fn open_loop(
        &self,
        per_second: f64,
        window: Window,
        sampling: Sampling,
        p99_limit: Option<Duration>,
        dice: Dice,
    ) -> Result<Vec<Asked>> {
        let arrivals = self.timetable(per_second, window, sampling, dice.fork(u64::MAX));
        let referee = Arc::new(Referee {
            limit: p99_limit.unwrap_or(Duration::MAX),
            in_time: arrivals.iter().map(|_| AtomicBool::new(false)).collect(),
            hang_up: watch::Sender::new(()),
        });
        let readers = self.clone();
        let dispatcher =
            tokio::task::spawn_blocking(move || readers.dispatch(&arrivals, window, &referee, &dice));
        let mut asked = Vec::new();
        for task in dispatcher.await? {
            asked.push(task.await?);
        }
        Ok(asked)
    }

    fn timetable(&self, per_second: f64, window: Window, sampling: Sampling, mut dice: Dice) -> Vec<Arrival> {
        let mut arrivals = Vec::new();
        let mut at = window.warm_up_start;
        loop {
            let uniform = dice.between(1, 1 << 53) as f64 / (1u64 << 53) as f64;
            at += Duration::from_secs_f64(-uniform.ln() / per_second);
            if at >= window.end {
                break;
            }
            arrivals.push(Arrival {
                at,
                entry: self.mix.draw(&mut dice),
                is_sampled: sampling == Sampling::All,
            });
        }
        if let Sampling::PerShape(count) = sampling {
            let mut by_entry: Vec<Vec<&mut Arrival>> =
                self.mix.entries().iter().map(|_| Vec::new()).collect();
            for arrival in arrivals.iter_mut().filter(|arrival| arrival.at >= window.start) {
                by_entry[arrival.entry].push(arrival);
            }
            for mut candidates in by_entry {
                for _ in 0..count.min(candidates.len()) {
                    candidates.swap_remove(dice.below(candidates.len() as u64) as usize).is_sampled = true;
                }
            }
        }
        arrivals
    }

    fn dispatch(
        &self,
        arrivals: &[Arrival],
        window: Window,
        referee: &Arc<Referee>,
        dice: &Dice,
    ) -> Vec<JoinHandle<Asked>> {
        let mut tasks = Vec::with_capacity(arrivals.len());
        let mut judged = arrivals.partition_point(|arrival| arrival.at < window.start);
        let (mut late, late_allowed) = (0, (arrivals.len() - judged) / 100);
        for (index, &Arrival { at, entry, is_sampled }) in arrivals.iter().enumerate() {
            while judged < index && at - arrivals[judged].at > referee.limit {
                late += usize::from(!referee.in_time[judged].load(Relaxed));
                judged += 1;
            }
            if late > late_allowed {
                referee.hang_up.send_replace(());
                return tasks;
            }
            let dice = dice.fork(index as u64);
            let query = self.mix.entries()[entry].draw(&self.graph, &mut dice.clone());
            let shape = query.shape();
            let (readers, referee, mut hang_up) =
                (self.clone(), referee.clone(), referee.hang_up.subscribe());
            std::thread::sleep(at.saturating_duration_since(Instant::now()));
            // Boxed, so that the memory of a finished task is freed although its handle is kept.
            tasks.push(tokio::spawn(Box::pin(async move {
                let lag_ms = milliseconds_since(at);
                let reply = tokio::select! {
                    reply = readers.send(&query, is_sampled) => reply,
                    _ = hang_up.changed() => Err(QueryFailure::Abandoned),
                };
                let wait_ms = milliseconds_since(at);
                referee.in_time[index].store(reply.is_ok() && at.elapsed() < referee.limit, Relaxed);
                let answer = readers.read(query, Some(dice), reply, is_sampled).await;
                Asked { shape, scheduled_s: window.seconds_into(at), lag_ms, wait_ms, answer }
            })));
        }
        std::thread::sleep(window.end.saturating_duration_since(Instant::now()));
        tasks
    }

    /// `count` queries of each shape, with the shapes taking turns.
    pub fn rounds(&self, count: usize, dice: &Dice) -> Vec<Query> {
        let draw = |round: usize, entry: &Entry| {
            entry.draw(&self.graph, &mut dice.fork(round as u64).fork(entry.shape().stream()))
        };
        (0..count).flat_map(|round| self.mix.entries().iter().map(move |entry| draw(round, entry))).collect()
    }

    /// Each answer is read, to be checked, before the next query is sent.
    pub async fn one_at_a_time(&self, queries: Vec<Query>) -> Vec<Asked> {
        let start = Instant::now();
        let mut asked = Vec::new();
        for query in queries {
            let (shape, at) = (query.shape(), Instant::now());
            let reply = self.send(&query, true).await;
            let wait_ms = milliseconds_since(at);
            let answer = self.read(query, None, reply, true).await;
            asked.push(Asked {
                shape,
                scheduled_s: (at - start).as_secs_f64(),
                lag_ms: 0.0,
                wait_ms,
                answer,
            });
        }
        asked
    }

    /// As [`Readers::one_at_a_time`], for queries that are not timed.
    pub async fn several_at_a_time(&self, queries: Vec<Query>) -> Vec<Asked> {
        let each = stream::iter(queries).map(|query| self.one_at_a_time(vec![query]));
        each.buffered(UNTIMED_AT_ONCE).concat().await
    }

    /// The reply, and its floor.
    async fn send(&self, query: &Query, keep_body: bool) -> Result<(Reply, u64), QueryFailure> {
        let floor = self.client.highest_commit();
        Ok((self.client.query(query.text(&self.graph), keep_body).await?, floor))
    }

    async fn read(
        &self,
        query: Query,
        drawn_with: Option<Dice>,
        reply: Result<(Reply, u64), QueryFailure>,
        is_sampled: bool,
    ) -> Result<Answer, QueryFailure> {
        let (reply, floor) = reply?;
        let timing = reply.headers.get("server-timing").and_then(|it| it.to_str().ok()).map(Box::from);
        let mut answer =
            Answer { bytes: reply.length_bytes, commit: reply.commit(), floor, timing, reading: None };
        if is_sampled {
            let ((done, reading), numbers) = (oneshot::channel(), self.numbers);
            rayon::spawn(move || {
                let digest = Digest::of_json(&reply.body.concat(), &query.layout(), numbers);
                let digest = digest.map_err(|why| format!("{why:#}"));
                let _ = done.send(Box::new(Reading { query, digest, drawn_with }));
            });
            answer.reading = Some(reading.await.expect("a panic in the thread pool aborts the process"));
        }
        Ok(answer)
    }
}
