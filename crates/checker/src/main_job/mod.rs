//! The benchmark's graph and traffic, in the same cluster and the same history as the checker's own clients.
//!
//! `hexad bench` makes the traffic, and its oracle judges the rows of every answer at the commit that the answer
//! names. All else is judged here: a [`tap`] records each request, so commit numbers are held against real time and
//! against the lanes', and the [`triples`] that are exported at the end against the text of the writes.

mod tap;
pub mod triples;

use std::io::BufReader;
use std::process::{Child, Command, Stdio};
use std::sync::atomic::Ordering::Relaxed;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};

use crate::history::{Call, Change, Digest, Event, Promise, Write};
use crate::question::Question;
use crate::record::client::Endpoint;
use crate::record::{Clients, PATIENCE, eventually, load};

/// Stands for the load of the generated graph among the job's writes.
const GRAPH_KEY: u64 = 0;
const LOAD_TRIES: usize = 4;
/// The longest that a query may ask for.
const EXPORT_TIMEOUT: Duration = Duration::from_secs(600);

#[derive(Debug, Clone, clap::Args)]
#[group(skip)]
pub struct Options {
    // Off by default. It checks the promises under the benchmark's load; how much more that finds was not measured. It
    // is off because the graph must first be made and loaded. Turn it on before a release. See
    // journal/independent-check.md.
    /// Also run the main job, on a generated graph of this size
    #[arg(long)]
    pub triples: Option<u64>,
    /// How long the main job runs
    #[arg(long, default_value_t = 300)]
    pub seconds: u64,
    /// The main job's queries a second
    #[arg(long, default_value_t = 200)]
    pub rate: u32,
    /// The main job's triples a second
    #[arg(long, default_value_t = 50_000)]
    pub write_rate: u32,
}

pub struct MainJob<'a> {
    clients: &'a Clients<'a>,
    triples: u64,
}

impl<'a> MainJob<'a> {
    /// None unless the options ask for it.
    pub fn new(clients: &'a Clients<'a>) -> Option<Self> {
        Some(Self { clients, triples: clients.options.main_job.triples? })
    }

    /// Loads the graph, through each of these nodes in turn if need be. A refused load must have left nothing.
    pub fn load(&self, through: &[Endpoint]) -> Result<()> {
        let recorder = self.clients.recorder;
        let mut is_in_doubt = false;
        for to in through.iter().cycle().take(LOAD_TRIES) {
            let (start_us, mut generator) = (recorder.now_us(), self.generate()?);
            let output = Command::new(&self.clients.options.binary)
                .args(["load", "--format=nt", "--endpoint", &to.url])
                .stdin(generator.stdout.take().expect("it is piped"))
                .output()?;
            generator.wait()?;
            let reply = load::outcome(&output);
            let call = Call { node: to.node, start_us, end_us: recorder.now_us() };
            eprintln!("the load of {call:?} gives {reply:?}");
            let change = Change::Job { key: GRAPH_KEY };
            recorder.add(&Event::Write(Write { call, change, reply: reply.clone() }));
            let Err(failure) = reply else { return self.record_graph() };
            is_in_doubt |= !failure.promises_no_change();
            if !is_in_doubt {
                self.export(std::slice::from_ref(to));
            }
        }
        bail!("the main job's graph loads")
    }

    /// Runs the job, and `meanwhile`, which is told when the traffic will end.
    pub fn run(&self, meanwhile: impl FnOnce(Instant) -> Result<()>) -> Result<()> {
        let Clients { recorder, options, .. } = *self.clients;
        let runtime = tokio::runtime::Runtime::new()?;
        let endpoints = self.clients.endpoints.lock().clone();
        let taps = endpoints.into_iter().map(|to| tap::open(&runtime, to, recorder.clone()));
        let Options { seconds, rate, write_rate, .. } = options.main_job;
        let report = self.clients.dir.join("main-job");
        let mut bench = self
            .on_graph("bench")
            .args(["--endpoint", &taps.collect::<Result<Vec<_>>>()?.join(",")])
            .args([format!("--duration={seconds}"), format!("--rate={rate}")])
            .args([format!("--write-rate={write_rate}"), format!("--check={}", u16::MAX)])
            .args(["--warm-up=0", "--failover=0.5", "--out"])
            .arg(&report)
            .stdout(std::fs::File::create(report.with_extension("txt"))?)
            .spawn()?;
        let outcome = meanwhile(Instant::now() + Duration::from_secs(seconds));
        let status = bench.wait()?;

        let report = std::fs::read(report.with_extension("json")).context("the main job gives a report");
        let report: serde_json::Value = serde_json::from_slice(&outcome.and(report)?)?;
        let verdict = &report["runs"][0]["verdict"];
        let is_right = status.success() && verdict["wrong"] == 0;
        recorder.observe(Promise::Exact, format!("the oracle finds no wrong answer: {verdict}"), is_right);
        let what = format!("the oracle checked {} of the main job's answers", verdict["checked"]);
        recorder.observe(Promise::Evidence, what, verdict["checked"].as_u64() > Some(seconds));
        Ok(())
    }

    /// Each of these nodes must give the whole graph.
    pub fn export(&self, from: &[Endpoint]) {
        thread::scope(|scope| {
            for to in from {
                scope.spawn(move || {
                    let export = || self.clients.client().read(to, Question::Export, true, EXPORT_TIMEOUT);
                    let what = format!("node {} exports the graph in the end", to.node);
                    let held = eventually(PATIENCE, || export().is_ok());
                    self.clients.recorder.observe(Promise::Available, what, held);
                });
            }
        });
    }

    fn record_graph(&self) -> Result<()> {
        let mut generator = self.generate()?;
        let inserted = triples::digest(BufReader::new(generator.stdout.as_mut().expect("it is piped")))?;
        ensure!(generator.wait()?.success(), "the generator succeeds");
        self.clients.recorder.add(&Event::Effect { key: GRAPH_KEY, deleted: Digest::default(), inserted });
        self.clients.is_job_loaded.store(true, Relaxed);
        Ok(())
    }

    fn generate(&self) -> Result<Child> {
        Ok(self.on_graph("generate").stdout(Stdio::piped()).spawn()?)
    }

    fn on_graph(&self, verb: &str) -> Command {
        let mut command = Command::new(&self.clients.options.binary);
        command.args([verb, &format!("--triples={}", self.triples)]);
        command.arg(format!("--seed={}", self.clients.options.seed));
        command
    }
}
