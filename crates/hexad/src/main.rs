//! The one binary: a node, the launcher of clusters, and their clients.

// Its `println!` and `eprintln!` replace the standard ones, which panic if they cannot write.
#[macro_use]
extern crate hexad_console;

mod allocator;
mod certificates;
mod client;
mod cluster;
mod config;
mod demo;
mod durable;
mod log_writer;
mod node;
mod peer_key;
mod process;
mod recover;
mod surroundings;

use std::io::Write;
use std::process::ExitCode;

use anyhow::Result;
use clap::{CommandFactory, Parser};

/// A distributed RDF store: SPARQL 1.1, exact and replicated, on a live graph
#[derive(Parser)]
#[command(name = "hexad", after_help = "Begin with `hexad demo`.")]
#[command(version = concat!(env!("CARGO_PKG_VERSION"), " (", env!("HEXAD_COMMIT"), ")"))]
enum Command {
    /// Start a local cluster with a small graph, run two queries, and keep it until Ctrl-C
    Demo(demo::Args),
    /// Start, inspect and stop the nodes of a cluster on this machine
    #[command(subcommand)]
    Cluster(cluster::Command),
    /// Run one node in the foreground
    Node(node::Args),
    /// Rebuild a cluster from one surviving zone, when too few voters are left
    Recover(recover::Args),
    /// Run a SPARQL query: a table on a terminal, a standard format in a pipe
    Query(client::query::Args),
    /// Run a SPARQL update, as one commit
    Update(client::update::Args),
    /// Check a graph against SHACL shapes, and print the report
    Validate(client::validate::Args),
    /// Load files in bulk, all or nothing, into an empty or a live store
    #[command(after_help = "Exit status 0: committed; 1: nothing changed; 3: the outcome is unknown.")]
    Load(client::Bulk<hexad_load::LoadArgs>),
    /// Write one snapshot of the whole store as N-Quads
    Dump(client::Bulk<hexad_load::DumpArgs>),
    /// Save one snapshot of the whole store to a folder or to S3, while it stays in use
    Backup(client::Bulk<hexad_load::BackupArgs>),
    /// Load a backup into an empty cluster of any size
    #[command(after_help = "Exit status 0: restored; 1: nothing changed; 3: the outcome is unknown.")]
    Restore(client::Bulk<hexad_load::RestoreArgs>),
    /// Name snapshots, and keep them for as long as they have a name
    #[command(subcommand)]
    Tag(client::tag::Command),
    /// List the commits, newest first, with their time, who made them, and the graphs that they wrote
    Log(client::log::Args),
    /// List who read which graphs, and who was refused, on all nodes
    Audit(client::audit::Args),
    /// Undo what one commit changed, by a new commit, unless later ones have changed the same triples
    #[command(after_help = "Exit status 0: committed; 1: nothing changed; 3: the outcome is unknown.")]
    Revert(client::update::RevertArgs),
    /// Remove the deleted triples, and the terms that only they used, from every node's files
    Purge(client::purge::Args),
    /// Write the benchmark's graph as N-Triples
    Generate(hexad_bench::GenerateArgs),
    /// Drive the benchmark's traffic against any SPARQL endpoint, and check the answers
    Bench(Box<hexad_bench::BenchArgs>),
    /// Make, list and revoke the tokens that let clients read, write and administer
    #[command(subcommand)]
    Token(client::token::Command),
    /// Set, list and delete the prefixes that requests need not declare
    #[command(subcommand)]
    Prefix(client::prefix::Command),
    /// Make the certificates for TLS, to clients and between nodes
    Certificates(certificates::Args),
    /// Print a script that completes these commands, as in `source <(hexad completions bash)`
    Completions {
        /// The shell that will read it
        shell: clap_complete::Shell,
    },
}

fn main() -> ExitCode {
    // With `http_proxy` set, every HTTP client would send that proxy the tokens and data meant for this machine.
    let exempt = std::env::var("NO_PROXY").or_else(|_| std::env::var("no_proxy")).unwrap_or_default();
    // That is Chromium's spelling, for somebody who does want to watch such requests.
    if !exempt.contains("<-loopback>") {
        // SAFETY: no thread that could read the environment has been started.
        unsafe { std::env::set_var("NO_PROXY", format!("localhost,127.0.0.0/8,::1,{exempt}")) };
    }

    // Clap's own status would be 2. To a script around `hexad load`, "nothing changed" is 1.
    let validates = std::env::args_os().nth(1).is_some_and(|it| it == "validate");
    let failure = if validates { client::validate::FAILED.into() } else { ExitCode::FAILURE };
    let command = match Command::try_parse() {
        Ok(command) => command,
        Err(usage) => {
            return if usage.print().is_err() || usage.use_stderr() { failure } else { ExitCode::SUCCESS };
        }
    };
    let is_closed_pipe = |cause: &std::io::Error| cause.kind() == std::io::ErrorKind::BrokenPipe;
    let (status, last_words) = match run(command) {
        Ok(status) => (status, String::new()),
        // Its reader may have died, so this is a failure. But it may be `head`, so there is no message.
        Err(error) if error.downcast_ref().is_some_and(is_closed_pipe) => (failure, String::new()),
        Err(error) if error.is::<client::InDoubt>() => {
            (hexad_load::OUTCOME_UNKNOWN.into(), format!("error: {error:#}\n"))
        }
        Err(error) => (failure, format!("error: {error:#}\n")),
    };
    log_writer::LogWriter::finish(&last_words);
    status
}

fn run(command: Command) -> Result<ExitCode> {
    process::raise_open_files_limit();
    certificates::cryptography();
    let is_bulk =
        matches!(command, Command::Load(_) | Command::Dump(_) | Command::Backup(_) | Command::Restore(_));
    if is_bulk {
        hexad_load::block_interruptions();
    }
    if matches!(command, Command::Load(_) | Command::Update(_)) {
        hexad_load::keep_ignored_hangup();
    }
    // These fill every core, and are often run on a machine whose nodes have queries to answer. This starts a thread,
    // which would swallow any signal that was not blocked yet.
    if is_bulk {
        process::give_way_once_busy();
    }
    if matches!(command, Command::Query(_) | Command::Generate(_)) {
        hexad_load::check_standard_output()?;
    }
    match command {
        Command::Demo(args) => block_on(demo::run(args))?,
        Command::Cluster(command) => block_on(command.run())?,
        Command::Node(args) => node::run(args)?,
        Command::Recover(args) => recover::run(args)?,
        Command::Query(args) => block_on(client::query::run(args))?,
        Command::Update(args) => return block_on(client::update::run(args)),
        Command::Validate(args) => return block_on(client::validate::run(args)),
        Command::Load(bulk) => return block_on(bulk.run(hexad_load::load)),
        Command::Dump(bulk) => block_on(bulk.dump())?,
        Command::Backup(bulk) => block_on(bulk.run(hexad_load::backup))??,
        Command::Restore(bulk) => return block_on(bulk.run(hexad_load::restore)),
        Command::Tag(command) => block_on(command.run())?,
        Command::Log(args) => block_on(client::log::run(args))?,
        Command::Audit(args) => block_on(client::audit::run(args))?,
        Command::Revert(args) => return block_on(client::update::revert(args)),
        Command::Purge(args) => return block_on(client::purge::run(args)),
        Command::Generate(args) => args.run()?,
        Command::Bench(args) => args.run()?,
        Command::Token(command) => block_on(command.run())?,
        Command::Prefix(command) => block_on(command.run())?,
        Command::Certificates(args) => certificates::run(args)?,
        Command::Completions { shell } => {
            // Into memory first, because the generator panics if it cannot write.
            let mut script = Vec::new();
            clap_complete::generate(shell, &mut Command::command(), "hexad", &mut script);
            std::io::stdout().write_all(&script)?;
        }
    }
    Ok(ExitCode::SUCCESS)
}

fn block_on<T>(command: impl Future<Output = T>) -> T {
    let runtime = tokio::runtime::Runtime::new().expect("the system has threads to spare");
    let output = runtime.block_on(command);
    runtime.shutdown_background();
    output
}

#[test]
fn the_command_line_is_consistent_and_every_argument_has_help() {
    fn check_help(command: &clap::Command) {
        assert!(command.get_about().is_some(), "{command}");
        command.get_arguments().for_each(|it| assert!(it.get_help().is_some(), "{command} {}", it.get_id()));
        command.get_subcommands().for_each(check_help);
    }
    check_help(&Command::command());
    Command::command().debug_assert();
}
