//! One use of `hexad bench`, from making sure of the store to the finished report.

use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result, anyhow, ensure};
use tokio::sync::watch;

use crate::command::{BenchArgs, MixName, Mode};
use crate::dice::Dice;
use crate::graph::{Entity, Graph, Kind};
use crate::oracle::{Numbers, Oracle};
use crate::report::{Measured, Report, Run};
use crate::saved;
use crate::traffic::{Asked, Client, Pace, Readers, Sampling, Window, Writers, watch_nodes};
use crate::verdict::Verdict;
use crate::workload::{Moment, Query, Record, Transaction, WRITTEN_KINDS};

/// Every answer is checked up to this size.
const CHECK_ALL_TRIPLES: u64 = 10_000_000;
/// Above it, this many of each class or template: enough that 20 remain if some fail.
const CHECKS_PER_SHAPE: usize = 30;
const AUDITED_WRITES: usize = 100;

pub const P99_LIMIT: Duration = Duration::from_secs(1);
/// The search ends when a rate that fails is at most this many times one that passes.
const SEARCH_PRECISION: f64 = 1.07;
const SEARCH_STEPS: u64 = 16;
/// The least and the most by which a search of the varied mix multiplies a rate that passed.
const SEARCH_GROWTH: (f64, f64) = (1.3, 8.0);
const COOL_DOWN_PROBES: usize = 120;
const COOL_DOWN_GAP: Duration = Duration::from_millis(500);

/// Queries that a run sends besides its own, at so many a second.
#[derive(Clone, Copy)]
pub enum Further {
    /// From one more client, for as long as the run lasts.
    Flood(f64),
    /// From the same clients, as soon as the run ends, and for as long again after a warm-up.
    Afterwards { rate: f64, warm_up: Duration },
}

pub struct Session {
    pub args: BenchArgs,
    pub graph: Arc<Graph>,
    pub client: Arc<Client>,
    readers: Readers,
    writers: Writers,
    pub dice: Dice,
    names_commits: bool,
}

impl Session {
    /// Makes sure of the store, and does `work` as the clients and at the time that were asked for.
    pub async fn with<T>(
        args: BenchArgs,
        graph: Graph,
        work: impl AsyncFnOnce(&Session) -> Result<T>,
    ) -> Result<T> {
        let session = Session::start(args, graph).await?;
        let outcome = async {
            if session.args.clients > 1 {
                session.client.query_as_many(session.args.clients.into()).await?;
            }
            if let Some(start) = session.args.start_at {
                let wait =
                    start.checked_sub(SystemTime::UNIX_EPOCH.elapsed()?).context("--start-at has passed")?;
                tokio::time::sleep(wait).await;
            }
            work(&session).await
        }
        .await;
        // Nobody else has seen the tokens, so one that is left does no harm, and is no reason to lose the report.
        if let Err(error) = session.client.revoke_tokens().await {
            eprintln!("{error:#}");
        }
        outcome
    }

    async fn start(args: BenchArgs, graph: Graph) -> Result<Session> {
        let (graph, client) = (Arc::new(graph), Arc::new(Client::new(&args.client)?));
        let first = Query::Lookup { entity: Entity::new(Kind::Gene, 0) }.text(&graph);
        let names_commits =
            client.query(first, false).await.context("the store does not answer")?.commit().is_some();
        let dice = Dice::new(args.traffic_seed.unwrap_or(args.seed));
        let record = Record::open(args.record.as_deref(), &graph)?;
        let writers = Writers::start(
            graph.clone(),
            client.clone(),
            record,
            args.writes,
            names_commits,
            dice.fork(u64::MAX),
        )
        .await?;
        let readers = Readers {
            graph: graph.clone(),
            client: client.clone(),
            mix: Arc::new(args.queries()?),
            numbers: if args.numbers_by_value { Numbers::ByValue } else { Numbers::Exact },
        };
        let session = Session { args, graph, client, readers, writers, dice, names_commits };
        if session.args.beside_another {
            return Ok(session);
        }
        let mut verdict = Verdict::default();
        session.audit(&mut verdict).await?;
        verdict.suspects.truncate(1);
        verdict.faults.truncate(1);
        session.explain(&mut verdict).await?;
        ensure!(
            verdict.wrong == 0,
            "the store does not hold this graph. Are --triples and --seed those that it was loaded with? \
             If an earlier run wrote to it, both runs need the same --record; a newly loaded store needs \
             a new one.\n{}",
            verdict.faults.join("\n")
        );
        Ok(session)
    }

    pub async fn run(&self) -> Result<Report> {
        let runs = match self.args.mode {
            Mode::Open => vec![self.measure(Some(self.args.rate), self.args.pace(), None, 0).await?],
            Mode::PeakWrites => vec![self.measure(None, Some(Pace::FlatOut), None, 0).await?],
            Mode::Serial => vec![self.serial().await?],
            Mode::Search => self.search().await?,
        };
        Ok(Report::new(&self.args, runs))
    }

    /// Finds the highest rate that keeps up, and then, if asked, the highest that is within all limits.
    pub async fn search(&self) -> Result<Vec<Run>> {
        let mut runs = Vec::new();
        self.search_for(|run| run.kept_up, &mut runs).await?;
        if self.args.within_limits {
            self.search_for(|run| run.within_limits, &mut runs).await?;
        }
        Ok(runs)
    }

    /// Adds steps to `runs`: it raises the rate until a step fails, and then bisects.
    async fn search_for(&self, passes: fn(&Run) -> bool, runs: &mut Vec<Run>) -> Result<()> {
        for _ in 0..SEARCH_STEPS {
            let rates = |passing: bool| {
                runs.iter()
                    .filter(move |run| passes(run) == passing)
                    .filter_map(|run| run.offered_queries_per_s)
            };
            let passed = rates(true).fold(0.0, f64::max);
            let rate = match rates(false).filter(|&rate| rate > passed).reduce(f64::min) {
                Some(failed) if failed <= passed * SEARCH_PRECISION || failed < 2.0 => break,
                Some(failed) => (passed + failed) / 2.0,
                None if runs.is_empty() => self.args.rate,
                None => passed * self.headroom(runs, passed),
            };
            self.cool_down().await;
            let run = self.measure(Some(rate), self.args.pace(), Some(P99_LIMIT), runs.len() as u64).await?;
            eprintln!("{}", run.in_one_line());
            runs.push(run);
        }
        Ok(())
    }

    /// By how much to multiply a rate that passed. The varied mix's top rate spans orders of magnitude, with
    /// the seed and the classes, so its search goes straight to the rate that would fill the store's cores, if
    /// those are known. That estimate is low, because it counts the writes' time as the queries'.
    fn headroom(&self, runs: &[Run], rate: f64) -> f64 {
        let step = runs.iter().rfind(|run| run.offered_queries_per_s == Some(rate));
        match (self.args.mix, self.args.cores, step.map(Run::busy_cores)) {
            (MixName::Varied, Some(cores), Some(busy)) if busy > 0.0 => {
                (f64::from(cores) / busy).clamp(SEARCH_GROWTH.0, SEARCH_GROWTH.1)
            }
            _ => 2.0,
        }
    }

    /// A store may go on with queries that we hung up on. Waits until lookups are prompt again.
    async fn cool_down(&self) {
        let lookups = vec![Query::Lookup { entity: Entity::new(Kind::Gene, 0) }; 20];
        for _ in 0..COOL_DOWN_PROBES {
            let is_prompt = |asked: &Asked| asked.answer.is_ok() && asked.wait_ms < asked.shape.limit_ms();
            if self.readers.one_at_a_time(lookups.clone()).await.iter().all(is_prompt) {
                return;
            }
            tokio::time::sleep(COOL_DOWN_GAP).await;
        }
    }

    pub async fn measure(
        &self,
        rate: Option<f64>,
        pace: Option<Pace>,
        p99_limit: Option<Duration>,
        step: u64,
    ) -> Result<Run> {
        Ok(self.measure_with(None, rate, pace, p99_limit, step).await?.0)
    }

    /// As [`Session::measure`], with `further` queries, whose figures come second. The writes last for both.
    pub async fn measure_with(
        &self,
        further: Option<Further>,
        rate: Option<f64>,
        pace: Option<Pace>,
        p99_limit: Option<Duration>,
        step: u64,
    ) -> Result<(Run, Run)> {
        // An answer that names no commit cannot be checked while writes go on: it is asked again afterwards.
        let check_afterwards = pace.is_some() && !self.names_commits;
        let sampling = match self.args.check {
            _ if check_afterwards || self.args.beside_another => Sampling::PerShape(0),
            Some(count) => Sampling::PerShape(count.into()),
            None if self.graph.triples() <= CHECK_ALL_TRIPLES => Sampling::All,
            None => Sampling::PerShape(CHECKS_PER_SHAPE),
        };
        let window = Window::from_now(self.args.warm_up(), self.args.duration());
        let (readers, further_rate, further_window) = match further {
            None => (self.readers.clone(), None, window),
            Some(Further::Flood(rate)) => (
                Readers { client: Arc::new(self.lone_client()?), ..self.readers.clone() },
                Some(rate),
                window,
            ),
            Some(Further::Afterwards { rate, warm_up }) => (
                self.readers.clone(),
                Some(rate),
                Window::beginning_at(window.end, warm_up, self.args.duration()),
            ),
        };
        let (running, stop) = watch::channel(());
        let further_running = running.clone();
        let reading_further = async {
            let _running = further_running;
            let Some(rate) = further_rate else { return Ok(Vec::new()) };
            readers.open_loop(rate, further_window, sampling, None, self.dice.fork(step + u64::MAX / 2)).await
        };
        let reading = async {
            let _running = running;
            let asked = match rate {
                Some(rate) => {
                    self.readers.open_loop(rate, window, sampling, p99_limit, self.dice.fork(step)).await?
                }
                None => {
                    tokio::time::sleep_until(window.end.into()).await;
                    Vec::new()
                }
            };
            anyhow::Ok((asked, window.seconds_into(window.end.min(Instant::now()))))
        };
        let writing = async {
            let window = Window { end: further_window.end, ..window };
            match pace {
                Some(pace) => self.writers.run(self.args.writers, pace, window, stop.clone()).await,
                None => Ok(Vec::new()),
            }
        };
        let watching = watch_nodes(&self.client, self.args.metrics_urls(), window, stop.clone());
        let ((asked, seconds), further_asked, written, nodes) =
            tokio::try_join!(reading, reading_further, writing, watching)?;
        let failovers = self.client.take_failovers();

        let mut verdict = Verdict::default();
        verdict.check_writes(&written);
        if further.is_some() {
            self.check(&mut verdict, &further_asked)?;
        }
        self.check(&mut verdict, &asked)?;
        if check_afterwards || rate.is_none() {
            self.cool_down().await;
            let queries = self.readers.rounds(CHECKS_PER_SHAPE, &self.dice.fork(step));
            self.check(&mut verdict, &self.readers.one_at_a_time(queries).await)?;
        }
        if pace.is_some() {
            self.audit(&mut verdict).await?;
        }
        self.explain(&mut verdict).await?;
        let began_unix_s = window.start_unix_s();
        let own = Measured { rate, pace, began_unix_s, seconds, asked, written, nodes, failovers, verdict };
        let further = Measured { rate: further_rate, seconds, asked: further_asked, ..Measured::default() };
        Ok((Run::new(own, &self.readers.mix), Run::new(further, &self.readers.mix)))
    }

    /// The store takes all its requests for one client's, who is none of `--clients`.
    pub fn lone_client(&self) -> Result<Client> {
        Client::new(&self.args.client)
    }

    async fn serial(&self) -> Result<Run> {
        let window = Window::from_now(self.args.warm_up(), Duration::ZERO);
        let mut warming = self.dice.fork(1);
        while Instant::now() < window.start {
            self.readers.one_at_a_time(self.readers.rounds(1, &Dice::new(warming.bits()))).await;
        }
        let began = Instant::now();
        let asked =
            self.readers.one_at_a_time(self.readers.rounds(self.args.rounds, &self.dice.fork(0))).await;
        let seconds = began.elapsed().as_secs_f64();
        let mut verdict = Verdict::default();
        self.check(&mut verdict, &asked)?;
        self.explain(&mut verdict).await?;
        let (began_unix_s, failovers) = (window.start_unix_s(), self.client.take_failovers());
        Ok(Run::new(
            Measured { began_unix_s, seconds, asked, failovers, verdict, ..Measured::default() },
            &self.readers.mix,
        ))
    }

    fn check(&self, verdict: &mut Verdict, asked: &[Asked]) -> Result<()> {
        let record = self.writers.record();
        let mut readings = verdict.check_freshness(&record, asked, self.names_commits);
        if let Some(path) = self.args.save_answers.as_ref().filter(|_| self.names_commits) {
            saved::save(path, self.args.template_seed(), &mut readings)?;
        }
        verdict.check_rows(&self.graph, &record, readings, u64::MAX)
    }

    /// Looks up the last generated entities, the first that writes would add, and some that they did add
    /// or delete.
    /// That tells a store with another graph or other writes, and one that has lost a write.
    async fn audit(&self, verdict: &mut Verdict) -> Result<()> {
        let mut entities: Vec<_> = Kind::ALL.map(|kind| Entity::new(kind, self.graph.count(kind) - 1)).into();
        let mut unwritten = WRITTEN_KINDS.map(|kind| Entity::new(kind, self.graph.count(kind)));
        {
            let record = self.writers.record();
            let stride = record.writes().len().div_ceil(AUDITED_WRITES);
            for (age, (transaction, _)) in record.writes().iter().rev().enumerate() {
                let Transaction::Change { born, retired, .. } = transaction else { continue };
                entities.extend(retired.first().filter(|_| age % stride == 0));
                for (next, numbers) in unwritten.iter_mut().zip(born) {
                    next.number = next.number.max(numbers.end);
                    if age % stride == 0 && !numbers.is_empty() {
                        entities.push(Entity::new(next.kind, numbers.start));
                    }
                }
            }
        }
        let queries = entities.into_iter().chain(unwritten).map(|entity| Query::Lookup { entity }).collect();
        let asked = self.outlasting_overload(queries).await;
        if let Some(why) = asked.iter().map(|asked| asked.answer.as_ref().err()).collect::<Option<Vec<_>>>() {
            return Err(anyhow!("{}", why[0]).context("the store does not answer"));
        }
        self.check(verdict, &asked)
    }

    /// Repeats the queries that get a 429, for as long as [`Session::cool_down`] would wait.
    async fn outlasting_overload(&self, mut queries: Vec<Query>) -> Vec<Asked> {
        let mut settled = Vec::new();
        for tries_left in (0..COOL_DOWN_PROBES).rev() {
            let replies = self.readers.several_at_a_time(queries.clone()).await;
            for (query, asked) in std::mem::take(&mut queries).into_iter().zip(replies) {
                match &asked.answer {
                    Err(failure) if failure.is_overload() && tries_left > 0 => queries.push(query),
                    _ => settled.push(asked),
                }
            }
            if queries.is_empty() {
                break;
            }
            tokio::time::sleep(COOL_DOWN_GAP).await;
        }
        settled
    }

    /// Only digests were kept, so asks the wrong queries again to show which rows are wrong.
    async fn explain(&self, verdict: &mut Verdict) -> Result<()> {
        for query in std::mem::take(&mut verdict.suspects) {
            let Ok(reply) = self.client.query(query.text(&self.graph), true).await else { continue };
            let mut oracle = Oracle::new(&self.graph, &self.writers.record(), &[&query])?;
            let found = match oracle.differences(
                &query,
                Moment::LATEST,
                &reply.body.concat(),
                self.readers.numbers,
            ) {
                Ok(rows) if rows.is_empty() => "the right rows, in whatever order".to_owned(),
                Ok(rows) => format!("these rows too many (+) or too few (-):\n{}", rows.join("\n")),
                Err(why) => format!("{why:#}"),
            };
            verdict.faults.push(format!("asked again, {} gives {found}", query.shape()));
        }
        Ok(())
    }
}
