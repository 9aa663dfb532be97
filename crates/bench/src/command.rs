//! `hexad bench`: its arguments, and what it prints and writes.

use std::io::Write;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use hyper::Uri;

use crate::generate::parse_count;
use crate::graph::Graph;
use crate::oracle::Oracle;
use crate::saved;
use crate::scenario::Scenario;
use crate::session::Session;
use crate::traffic::{ClientArgs, Growth, Pace};
use crate::workload::{Mix, Record};

/// The timetable is made in advance, and every query's outcome is kept: about 1 kB each.
const QUERIES_MAX: f64 = 20_000_000.0;

#[derive(Debug, Clone, Copy, PartialEq, Eq, clap::ValueEnum, serde::Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum Mode {
    /// The main job: queries at --rate, whatever the store does, and writes at --write-rate.
    Open,
    /// One query at a time, without writes, for the geometric mean.
    Serial,
    /// Finds the highest rate of queries whose p99 is under 1 s while the writes keep up, starting at --rate.
    Search,
    /// Only writes, as fast as --writers clients can send them.
    PeakWrites,
}

/// Which queries a run sends.
#[derive(Debug, Clone, Copy, PartialEq, Eq, clap::ValueEnum, serde::Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum MixName {
    /// Eleven fixed classes of query.
    Main,
    /// 100 templates that --mix-seed draws from a grammar, in the classes short, medium and long.
    Varied,
}

/// Sends the benchmark's queries and writes to a store that holds `hexad generate`'s graph, and checks the
/// answers. A wrong answer voids the run, and makes the exit status 1.
#[derive(Debug, Clone, clap::Args)]
pub struct BenchArgs {
    /// The size that the graph was generated with.
    #[arg(long, value_name = "N", value_parser = parse_count)]
    pub triples: u64,
    /// The seed that the graph was generated with.
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// Keeps the record of writes in this file, so that later runs can use the same store.
    #[arg(long, value_name = "FILE")]
    pub record: Option<PathBuf>,
    /// What to measure.
    #[arg(long, value_enum, default_value_t = Mode::Open)]
    pub mode: Mode,
    /// Which queries to send.
    #[arg(long, value_enum, default_value_t = MixName::Main)]
    pub mix: MixName,
    /// Decides the templates of the varied mix [default: 1]
    #[arg(long, value_name = "SEED")]
    pub mix_seed: Option<u64>,
    /// Provokes one failure of scale, in place of the mode. A missed target makes the exit status 1.
    #[arg(long, value_enum, conflicts_with = "mode")]
    pub scenario: Option<Scenario>,
    /// The processes on this machine that the scenario slow-shards stops and starts.
    #[arg(long, value_name = "PID", value_delimiter = ',', value_parser = clap::value_parser!(i32).range(2..))]
    pub victims: Vec<i32>,
    /// The top rate in queries a second, if it is known. The scenario overload then does not search for it.
    #[arg(long, value_name = "N", requires = "scenario", value_parser = clap::value_parser!(u16).range(1..))]
    pub top_rate: Option<u16>,
    // Off by default. It gives the rate at which nothing fails, where the plain search forgives 1%;
    // journal/runs/benchmarks.md has both rates. It is off because it takes further steps. Turn it on to size a
    // cluster. See journal/tuning-the-peers.md.
    /// A search goes on to find the highest rate at which no query fails and every class keeps its own limit.
    #[arg(long)]
    pub within_limits: bool,
    /// Queries a second.
    #[arg(long, value_name = "N", default_value_t = 200.0)]
    pub rate: f64,
    /// Sends the queries as this many clients of the store's. With an administrator's --token, each gets a token of
    /// its own for the run. Without one, the store must be on this machine, and each gets a loopback address.
    #[arg(long, value_name = "N", default_value_t = 1, value_parser = clap::value_parser!(u16).range(1..))]
    pub clients: u16,
    /// Triples written a second; 0 for no writes.
    #[arg(long, value_name = "N", default_value = "50000", value_parser = parse_count)]
    pub write_rate: u64,
    /// Whether the writes grow the graph, or keep its size.
    #[arg(long, value_enum, default_value_t = Growth::Growing)]
    pub writes: Growth,
    /// Clients that write.
    #[arg(long, value_name = "N", default_value_t = 32, value_parser = clap::value_parser!(u16).range(16..))]
    pub writers: u16,
    /// How long to measure [default: 300, or 20 for each step of a search]
    #[arg(long, value_name = "SECONDS", value_parser = parse_seconds)]
    pub duration: Option<Duration>,
    /// How long to run before measuring [default: 30, or 5 for each step of a search]
    #[arg(long, value_name = "SECONDS", value_parser = parse_seconds)]
    pub warm_up: Option<Duration>,
    /// Begins the warm-up at this time, in seconds since 1970, so that a fault can be timed to the run.
    #[arg(long, value_name = "SECONDS", value_parser = parse_seconds)]
    pub start_at: Option<Duration>,
    /// Queries of each class or template, in serial mode.
    #[arg(long, value_name = "N", default_value_t = 100)]
    pub rounds: usize,
    /// Runs only these classes or templates, in proportion to their shares. --print-queries shows their names.
    #[arg(long, value_name = "CLASS", value_delimiter = ',')]
    pub only: Vec<String>,
    /// Decides arrivals, constants and writes [default: the graph's seed]
    #[arg(long, value_name = "SEED")]
    pub traffic_seed: Option<u64>,
    /// Checks this many answers of each class or template [default: all up to 10M triples, and 30 above]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(20..))]
    pub check: Option<u16>,
    // Off by default. It keeps a cluster from idling while the oracle streams a graph of billions of triples, once for each
    // run. It is off because a wrong answer is then found only later. Turn it on for such a graph. See
    // journal/benchmark-oracle.md.
    /// Adds the sampled answers to this file, unchecked, for --check-saved. Writes are still audited.
    #[arg(long, value_name = "FILE", requires = "record")]
    pub save_answers: Option<PathBuf>,
    /// Adds queries to a run on another machine, which does the writing. Only that run can check its answers' rows.
    #[arg(long)]
    pub beside_another: bool,
    /// Checks the answers that --save-answers has put in this file, and sends nothing.
    #[arg(long, value_name = "FILE", requires = "record", conflicts_with = "save_answers")]
    pub check_saved: Option<PathBuf>,
    /// With --check-saved, leaves a query of the varied mix unchecked if it follows more edges than this.
    #[arg(long, value_name = "N", requires = "check_saved", value_parser = parse_count)]
    pub edges_max: Option<u64>,
    /// Prints how many entities each class has at this commit, as CSV, and sends nothing.
    #[arg(long, value_name = "COMMIT", requires = "record", conflicts_with = "check_saved")]
    pub print_census: Option<u64>,
    // Off by default. It lets the answers of a store that respells numbers be checked, and has no gain to measure. It
    // is off because hexad must return each term as it was written. Turn it on for QLever. See
    // journal/benchmark-oracle.md.
    /// Accepts a number of the right value with another spelling or datatype, as some stores return.
    #[arg(long)]
    pub numbers_by_value: bool,
    /// The nodes whose /metrics are read [default: the endpoints]
    #[arg(long, value_name = "URL", value_delimiter = ',')]
    pub metrics: Vec<Uri>,
    /// How many cores the store has, for the report.
    #[arg(long, value_name = "N")]
    pub cores: Option<u32>,
    /// Writes the report to PREFIX.json and its plot to PREFIX.svg.
    #[arg(long, value_name = "PREFIX", default_value = "hexad-bench")]
    pub out: PathBuf,
    /// Prints one query of each class or template, and sends nothing.
    #[arg(long)]
    pub print_queries: bool,
    #[command(flatten)]
    pub client: ClientArgs,
}

impl BenchArgs {
    /// Starts an async runtime of its own, so it must be called outside of one.
    pub fn run(self) -> Result<()> {
        let graph = Graph::new(self.triples, self.seed)?;
        let mix = self.queries()?;
        if self.print_queries {
            for entry in mix.entries() {
                writeln!(std::io::stdout(), "# {}\n{}", entry.shape(), entry.sample(&graph))?;
            }
            return Ok(());
        }
        if let Some(path) = &self.check_saved {
            let edges_max = self.edges_max.unwrap_or(u64::MAX);
            let verdict = saved::check(path, &graph, &self.existing_record(&graph)?, edges_max)?;
            verdict
                .too_large
                .iter()
                .for_each(|(shape, count)| println!("{shape}: {count} too large to check"));
            verdict.faults.iter().for_each(|fault| println!("WRONG: {fault}"));
            println!("{} answers checked, {} wrong", verdict.checked, verdict.wrong);
            ensure!(verdict.wrong == 0, "the runs are void: the store gave wrong answers");
            return Ok(());
        }
        if let Some(commit) = self.print_census {
            let record = self.existing_record(&graph)?;
            let census = Oracle::new(&graph, &record, &[])?.census(record.moment_of(commit));
            census.iter().for_each(|(class, count)| println!("{class},{count}"));
            return Ok(());
        }
        ensure!(self.rate > 0.0, "--rate must be above 0; for writes alone, use --mode peak-writes");
        ensure!(!self.duration().is_zero() && self.rounds > 0, "--duration and --rounds must be above 0");
        let queries = self.rate * (self.warm_up() + self.duration()).as_secs_f64();
        ensure!(
            queries <= QUERIES_MAX,
            "a run has at most {QUERIES_MAX} queries, and this would have {queries}"
        );
        let (json, plot) = (self.out.with_added_extension("json"), self.out.with_added_extension("svg"));
        let folder = self.out.parent().filter(|folder| !folder.as_os_str().is_empty());
        ensure!(folder.is_none_or(|folder| folder.is_dir()), "there is no folder for {}", json.display());
        check_in_the_background();

        let runtime = tokio::runtime::Runtime::new()?;
        if let Some(scenario) = self.scenario {
            let findings =
                runtime.block_on(Session::with(self, graph, async |session| scenario.run(session).await))?;
            std::fs::write(&json, serde_json::to_string_pretty(&findings)? + "\n")
                .with_context(|| format!("cannot write {}", json.display()))?;
            ensure!(findings.missed() == 0, "{} targets were missed", findings.missed());
            return Ok(());
        }
        let report = runtime.block_on(Session::with(self, graph, Session::run))?;
        println!("{}", report.to_string().trim_end());
        for (path, text) in [(json, serde_json::to_string_pretty(&report)? + "\n"), (plot, report.plot())] {
            std::fs::write(&path, text).with_context(|| format!("cannot write {}", path.display()))?;
        }
        ensure!(!report.is_void, "the run is void: the store gave wrong answers");
        Ok(())
    }

    fn existing_record(&self, graph: &Graph) -> Result<Record> {
        ensure!(self.record.as_ref().is_some_and(|path| path.exists()), "--record names no file");
        Record::open(self.record.as_deref(), graph)
    }

    /// The seed of the templates, if the mix has any.
    pub(crate) fn template_seed(&self) -> Option<u64> {
        (self.mix == MixName::Varied).then(|| self.mix_seed.unwrap_or(1))
    }

    pub(crate) fn queries(&self) -> Result<Mix> {
        ensure!(self.mix == MixName::Varied || self.mix_seed.is_none(), "--mix-seed needs --mix varied");
        self.template_seed().map_or_else(Mix::main, Mix::varied).only(&self.only)
    }

    pub(crate) fn pace(&self) -> Option<Pace> {
        (self.write_rate > 0 && !self.beside_another)
            .then_some(Pace::TriplesPerSecond(self.write_rate as f64))
    }

    pub(crate) fn duration(&self) -> Duration {
        self.duration.unwrap_or(Duration::from_secs(if self.mode == Mode::Search { 20 } else { 300 }))
    }

    pub(crate) fn warm_up(&self) -> Duration {
        self.warm_up.unwrap_or(Duration::from_secs(if self.mode == Mode::Search { 5 } else { 30 }))
    }

    pub(crate) fn metrics_urls(&self) -> &[Uri] {
        if self.metrics.is_empty() { &self.client.endpoint } else { &self.metrics }
    }
}

/// Parsing a big answer must not keep a core from the threads that time the small ones. Only Linux has a
/// priority for each thread. If the pool has been started already, it stays as it is.
fn check_in_the_background() {
    let lower_priority = |_| {
        #[cfg(target_os = "linux")]
        let _ = rustix::process::nice(5);
    };
    let _ = rayon::ThreadPoolBuilder::new().start_handler(lower_priority).build_global();
}

pub(crate) fn parse_seconds(text: &str) -> Result<Duration> {
    Ok(Duration::try_from_secs_f64(text.parse()?)?)
}
