//! `hexad load`.

use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use bytesize::ByteSize;
use hexad_model::{Error, Result};
use hexad_tables::Quotes;
use oxrdf::NamedNode;

use crate::cluster::{Cluster, Connection};
use crate::input::contexts::{parse_copy, parse_place};
use crate::input::source::{Expected, Folder, NEEDS_MAPPING, Source, Syntax, parse_syntax};
use crate::input::tables::read_mapping;
use crate::load::{Failure, Inputs, Report, StagedReport};
use crate::progress::interrupted;
use crate::settings::Settings;
use crate::signals;

const NOTHING_CHANGED: u8 = 1;
/// The exit status of a command that may or may not have committed.
pub const OUTCOME_UNKNOWN: u8 = 3;
/// How long an interrupted load has to tell the cluster, which otherwise finds out by itself.
const INTERRUPTED_GRACE: Duration = Duration::from_secs(10);
const SIGNAL_POLL_INTERVAL: Duration = Duration::from_millis(20);

#[derive(Debug, clap::Args)]
pub struct LoadArgs {
    /// Files or folders of N-Triples, N-Quads, Turtle, TriG, RDF/XML or JSON-LD, or with --mapping of CSV, TSV or
    /// Parquet; plain, gzip, zstd, xz or bzip2. With `-` or none, standard input
    #[arg(value_name = "FILE")]
    files: Vec<PathBuf>,
    /// The syntax: nt, nq, ttl, trig, rdf or jsonld [default: from each file's name; nq, which includes nt, for pipes]
    #[arg(long, value_parser = parse_syntax)]
    format: Option<Syntax>,
    /// A file with a CONSTRUCT that makes triples of each row of a table. Each column is a variable
    #[arg(long, value_name = "FILE.rq")]
    mapping: Option<PathBuf>,
    // Off by default, and it has no gain to measure. It is off because spreadsheets, R and pandas quote cells, in TSV
    // too. Turn it on for a table that never does, as those of KGX. See journal/tables-in.md.
    /// With --mapping, take quotes in CSV and TSV as text, and not as the ends of a cell
    #[arg(long, requires = "mapping")]
    no_quotes: bool,
    /// The graph for triples that name none; with it, the write role is enough [default: the default graph]
    #[arg(long, value_name = "IRI", value_parser = parse_graph)]
    graph: Option<NamedNode>,
    // Off by default. Readers see the old release or the new one, never a mixture or nothing. No gain in speed was
    // measured. It is off because it removes data. Turn it on to load a new release of a graph. See
    // journal/replacing-graphs.md.
    /// Remove what the graph holds in the same commit, so that it then holds exactly these files
    #[arg(long, requires = "graph")]
    replace: bool,
    // Off by default. It lets a release have empty files, and has no gain to measure. It is off because a failed
    // download or pipe looks the same, and would empty the graph. Turn it on only for input that is known to be empty.
    // See journal/bugs/c2-empty-replacement.md.
    /// With --replace, accept a file or stream that gives no statement. It does not imply --allow-shrink
    #[arg(long, requires = "replace")]
    allow_empty: bool,
    // Off by default. It lets a graph shrink, and saves counting its triples. It is off because a release that was cut
    // short between two statements looks the same, and would destroy the rest. Turn it on only for a release that is
    // known to be whole. See journal/bugs/m5-stump-replaces-a-graph.md.
    /// With --replace, accept a release with under 90% of the graph's triples
    #[arg(long, requires = "replace")]
    allow_shrink: bool,
    // Off by default. It loads published data that has a few invalid statements; no gain in speed was measured. It is
    // off because the store then holds less than the files say. Turn it on when the files cannot be mended, and read
    // what it left out. See journal/published-data.md.
    /// Leave out the statements that are invalid, and name each with its file and line
    #[arg(long)]
    lenient: bool,
    // Off by default. It loads JSON-LD whose context is elsewhere, and has no gain to measure. It is off because a
    // document could otherwise make the command read any file or URL. Name the places that you trust, when a document
    // is refused for its context. journal/published-data.md is about reading JSON-LD; no entry is about this flag.
    /// A URL or a folder below which JSON-LD contexts may be fetched; it may be repeated [default: nowhere]
    #[arg(long, value_name = "PLACE", value_parser = parse_place)]
    contexts_from: Vec<reqwest::Url>,
    /// Read the JSON-LD context that has this URL from a file; it may be repeated
    #[arg(long, value_name = "URL=FILE", value_parser = parse_copy)]
    context: Vec<(reqwest::Url, PathBuf)>,
    /// What relative IRIs are resolved against [default: each file's own URL]
    #[arg(long, value_name = "IRI")]
    base: Option<String>,
    #[command(flatten)]
    resources: Resources,
}

impl LoadArgs {
    fn expected(&self) -> Result<Expected> {
        match (self.format, self.mapping.is_some()) {
            (Some(Syntax::Table), false) => Err(Error::Invalid(NEEDS_MAPPING.into())),
            (Some(Syntax::Rdf(_)), true) => {
                Err(Error::Invalid("--mapping is for csv, tsv and parquet".into()))
            }
            (Some(syntax), _) => Ok(Expected::Given(syntax)),
            (None, true) => Ok(Expected::Tables),
            (None, false) => Ok(Expected::Documents),
        }
    }
}

/// What a load may use of the machine that it is started on.
#[derive(Debug, clap::Args)]
pub(crate) struct Resources {
    /// Threads that parse and sort [default: one for each core]
    #[arg(long)]
    threads: Option<usize>,
    /// The memory that this command may use; it needs 64 MiB
    #[arg(long, default_value = "2GiB")]
    memory: ByteSize,
    /// Where to sort: about 55 bytes for each triple [default: the system's temporary folder]
    #[arg(long, value_name = "FOLDER")]
    temp_dir: Option<PathBuf>,
    /// Show no progress and no summary
    #[arg(long, short)]
    quiet: bool,
}

impl Resources {
    pub fn settings(&self) -> Settings {
        let threads =
            self.threads.unwrap_or_else(|| std::thread::available_parallelism().map_or(1, usize::from));
        let temp_dir = self.temp_dir.clone().unwrap_or_else(std::env::temp_dir);
        Settings { quiet: self.quiet, ..Settings::new(threads, self.memory.as_u64() as usize, temp_dir) }
    }
}

/// Exits with 0 if the load committed, 1 if nothing changed, and 3 if that is unknown.
pub async fn load(connection: Connection, mut args: LoadArgs) -> ExitCode {
    if args.files.is_empty() {
        args.files.push("-".into());
    }
    let mapping = args.mapping.as_deref().map(|path| read_mapping(path, args.base.as_deref())).transpose();
    let (mapping, expected) = match mapping.and_then(|mapping| Ok((mapping, args.expected()?))) {
        Ok(both) => both,
        Err(error) => return nothing_changed(&error),
    };
    let settings = Settings {
        mapping,
        quotes: if args.no_quotes { Quotes::AreText } else { Quotes::Enclose },
        graph: args.graph,
        replaces_graph: args.replace,
        refuses_empty_sources: args.replace && !args.allow_empty,
        refuses_shrinking: args.replace && !args.allow_shrink,
        is_lenient: args.lenient,
        context_places: args.contexts_from,
        context_copies: args.context,
        ..args.resources.settings()
    };
    let sources =
        args.files.iter().map(|path| Source::all_at(path, expected, args.base.as_deref(), args.replace));
    let sources = match args.files.iter().filter(|path| path.as_os_str() == "-").count() {
        0 | 1 => sources.collect::<Result<Vec<_>>>().map(|sources| sources.into_iter().flatten().collect()),
        _ => Err(Error::Invalid("standard input can be read only once".into())),
    };
    let folders = args.files.iter().filter_map(|path| Folder::at(path, expected)).collect();
    run(connection, settings, |cluster, settings| {
        let sources = sources.map_err(Failure::NothingChanged)?;
        crate::load::load(
            cluster,
            &Inputs { sources, folders, expected_quads: None, restoring: None },
            settings,
        )
    })
    .await
}

pub(crate) async fn run(
    connection: Connection,
    mut settings: Settings,
    load: impl FnOnce(&Cluster, &Settings) -> Result<Report, Failure> + Send + 'static,
) -> ExitCode {
    let quiet = settings.quiet;
    let outcome = match Cluster::connect_for(connection, settings.graph.as_ref().map(NamedNode::as_str)).await
    {
        Ok(cluster) => {
            settings.has_one_graph = settings.replaces_graph || cluster.is_confined();
            let load = move |cluster: &Cluster| load(cluster, &settings);
            interruptibly(cluster, load).await.unwrap_or_else(|error| Err(Failure::OutcomeUnknown(error)))
        }
        Err(error) => Err(Failure::NothingChanged(error)),
    };
    match outcome {
        Ok(report) => {
            if !quiet {
                print_report(&report);
            }
            ExitCode::SUCCESS
        }
        Err(Failure::NothingChanged(error)) => nothing_changed(&error),
        Err(Failure::OutcomeUnknown(error)) => {
            eprintln!(
                "error: {error}\nIt is not known whether the load committed: all of it did, or none of it."
            );
            ExitCode::from(OUTCOME_UNKNOWN)
        }
    }
}

fn nothing_changed(error: &Error) -> ExitCode {
    eprintln!("error: {error}\nNothing was loaded.");
    ExitCode::from(NOTHING_CHANGED)
}

/// Runs `work`, and tells it to stop on Ctrl-C or SIGTERM. It is an error if the work then does not.
pub(crate) async fn interruptibly<T: Send + 'static>(
    cluster: Cluster,
    work: impl FnOnce(&Cluster) -> T + Send + 'static,
) -> Result<T> {
    let stop = cluster.stop.clone();
    let (sender, mut outcome) = tokio::sync::oneshot::channel();
    // Not one of tokio's threads, which would keep the process alive if it never came back from a read.
    std::thread::spawn(move || sender.send(work(&cluster)));
    let crashed = |_| Error::Internal("a thread crashed".into());
    tokio::select! {
        outcome = &mut outcome => return outcome.map_err(crashed),
        () = next_signal() => {}
    }
    stop.raise(interrupted());
    signals::take_pending();
    tokio::select! {
        outcome = outcome => outcome.map_err(crashed),
        _ = tokio::time::timeout(INTERRUPTED_GRACE, next_signal()) => Err(interrupted()),
    }
}

async fn next_signal() {
    while !signals::is_pending() {
        tokio::time::sleep(SIGNAL_POLL_INTERVAL).await;
    }
}

fn parse_graph(text: &str) -> Result<NamedNode> {
    let iri = NamedNode::new(text).map_err(|error| Error::Invalid(error.to_string()))?;
    hexad_sparql::check_graph_name(&iri)?;
    Ok(iri)
}

fn print_report(report: &Report) {
    let seconds: f64 = report.times.iter().map(|(_, time)| time.as_secs_f64()).sum();
    let rate = report.quads as f64 / seconds;
    println!(
        "Loaded {} triples as commit {} in {seconds:.1} s ({rate:.0} triples/s).",
        report.quads, report.commit
    );
    let times = report.times.iter().map(|(step, time)| format!("{step} {:.1} s", time.as_secs_f64()));
    println!("  {}", times.collect::<Vec<_>>().join(", "));
    if let Some(StagedReport { new_terms, lost_races, staged_bytes, scratch_peak_bytes }) = report.staged {
        let (staged, scratch) = (ByteSize(staged_bytes), ByteSize(scratch_peak_bytes));
        println!("  {new_terms} new terms; {staged} of indexes; at most {scratch} of temporary files");
        if lost_races > 0 {
            println!("  {lost_races} more terms were new, but another load or a write added them first");
        }
    }
}
