//! The queries: open loop, or one at a time.
//!
//! In the open loop, every arrival is decided before the run, and a query's wait counts from then, so a
//! store that stalls cannot slow its own traffic. The timetable is kept by a thread of its own, since
//! tokio's timer would add up to a millisecond to every wait. The clock stops at the last byte; an answer
//! that is to be checked is parsed afterwards, on other threads.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow};
use tokio::sync::{oneshot, watch};
use tokio::task::JoinHandle;

use super::connections::Reply;
use super::{Client, Window, milliseconds_since};
use crate::dice::Dice;
use crate::graph::Graph;
use crate::oracle::{Digest, Numbers};
use crate::workload::{Class, Query};

/// Which answers are read, to be checked.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Sampling {
    All,
    PerClass(usize),
}

/// One query, and how it went.
pub struct Asked {
    pub class: Class,
    pub scheduled_s: f64,
    /// From the scheduled time until the client began to send: the client's own share of the wait.
    pub lag_ms: f64,
    pub wait_ms: f64,
    pub answer: Result<Answer, String>,
}

pub struct Answer {
    pub bytes: u64,
    pub commit: Option<u64>,
    /// The highest commit that any reply had named before this query was sent.
    pub floor: u64,
    /// For a sampled query: what it was, and the answer's digest or why it has none.
    pub reading: Option<Box<Reading>>,
}

pub struct Reading {
    pub query: Query,
    pub digest: Result<Digest, String>,
}

#[derive(Clone)]
pub struct Readers {
    pub graph: Arc<Graph>,
    pub client: Arc<Client>,
    pub classes: Arc<[Class]>,
    pub numbers: Numbers,
}

struct Arrival {
    at: Instant,
    class: Class,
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
            let class = Class::draw(&self.classes, &mut dice);
            arrivals.push(Arrival { at, class, is_sampled: sampling == Sampling::All });
        }
        if let Sampling::PerClass(count) = sampling {
            for &class in self.classes.iter() {
                let is_candidate =
                    |arrival: &&mut Arrival| arrival.class == class && arrival.at >= window.start;
                let mut candidates: Vec<_> = arrivals.iter_mut().filter(is_candidate).collect();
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
        for (index, &Arrival { at, class, is_sampled }) in arrivals.iter().enumerate() {
            while judged < index && at - arrivals[judged].at > referee.limit {
                late += usize::from(!referee.in_time[judged].load(Relaxed));
                judged += 1;
            }
            if late > late_allowed {
                referee.hang_up.send_replace(());
                return tasks;
            }
            let query = Query::draw(&self.graph, class, &mut dice.fork(index as u64));
            let (readers, referee, mut hang_up) =
                (self.clone(), referee.clone(), referee.hang_up.subscribe());
            std::thread::sleep(at.saturating_duration_since(Instant::now()));
            tasks.push(tokio::spawn(async move {
                let lag_ms = milliseconds_since(at);
                let reply = tokio::select! {
                    reply = readers.send(&query, is_sampled) => reply,
                    _ = hang_up.changed() => Err(anyhow!("abandoned, because too many others were late")),
                };
                let wait_ms = milliseconds_since(at);
                referee.in_time[index].store(reply.is_ok() && at.elapsed() < referee.limit, Relaxed);
                let answer = readers.read(query, reply, is_sampled).await;
                Asked { class, scheduled_s: window.seconds_into(at), lag_ms, wait_ms, answer }
            }));
        }
        std::thread::sleep(window.end.saturating_duration_since(Instant::now()));
        tasks
    }

    /// `count` queries of each class, with the classes taking turns.
    pub fn rounds(&self, count: usize, dice: &Dice) -> Vec<Query> {
        let draw = |round: usize, class: Class| {
            Query::draw(&self.graph, class, &mut dice.fork(round as u64).fork(class as u64))
        };
        (0..count).flat_map(|round| self.classes.iter().map(move |&class| draw(round, class))).collect()
    }

    /// Each answer is read, to be checked, before the next query is sent.
    pub async fn one_at_a_time(&self, queries: Vec<Query>) -> Vec<Asked> {
        let start = Instant::now();
        let mut asked = Vec::new();
        for query in queries {
            let (class, at) = (query.class(), Instant::now());
            let reply = self.send(&query, true).await;
            let wait_ms = milliseconds_since(at);
            let answer = self.read(query, reply, true).await;
            asked.push(Asked {
                class,
                scheduled_s: (at - start).as_secs_f64(),
                lag_ms: 0.0,
                wait_ms,
                answer,
            });
        }
        asked
    }

    /// The reply, and its floor.
    async fn send(&self, query: &Query, keep_body: bool) -> Result<(Reply, u64)> {
        let floor = self.client.highest_commit();
        Ok((self.client.query(query.text(&self.graph), keep_body).await?, floor))
    }

    async fn read(
        &self,
        query: Query,
        reply: Result<(Reply, u64)>,
        is_sampled: bool,
    ) -> Result<Answer, String> {
        let (reply, floor) = reply.map_err(|error| format!("{error:#}"))?;
        let mut answer = Answer { bytes: reply.length_bytes, commit: reply.commit(), floor, reading: None };
        if is_sampled {
            let ((done, reading), numbers) = (oneshot::channel(), self.numbers);
            rayon::spawn(move || {
                let digest = Digest::of_json(&reply.body.concat(), query.class(), numbers);
                let _ =
                    done.send(Box::new(Reading { query, digest: digest.map_err(|why| format!("{why:#}")) }));
            });
            answer.reading = Some(reading.await.expect("a panic in the thread pool aborts the process"));
        }
        Ok(answer)
    }
}
