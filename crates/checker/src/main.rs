//! The checker's command line. Exit status 0: no violation; 1: some; 2: nothing was checked.

use std::path::PathBuf;
use std::process::{Command, ExitCode};
use std::time::Duration;

use anyhow::{Context, Result};
use clap::Parser;
use hexad_checker::history::{self, NodeId, Promise, Recorder};
use hexad_checker::record::client::Endpoint;
use hexad_checker::record::{self, Clients, memory};
use hexad_checker::{check, local};

/// Checks hexad against its promises while nodes fail under load. See docs/checker.md.
#[derive(Parser)]
enum Action {
    /// Record a local cluster under faults, then check the record. Needs Linux, root and nftables
    Run {
        #[command(flatten)]
        options: local::Options,
        /// Hold the cluster to its limits on time too; for a machine that is otherwise idle
        #[arg(long)]
        timed: bool,
    },
    /// Record an empty cluster that somebody else runs and breaks, and mends before the time is up
    Record {
        #[command(flatten)]
        options: record::Options,
        #[arg(long)]
        seconds: u64,
        #[arg(long)]
        history: PathBuf,
        /// Every node's base URL, in the order of their ids
        #[arg(required = true)]
        urls: Vec<String>,
    },
    /// Run one node, and record its memory and whether it ends by itself
    Watch {
        #[arg(long)]
        node: NodeId,
        #[arg(long)]
        memory_mib: u64,
        #[arg(long)]
        history: PathBuf,
        #[arg(required = true, last = true)]
        command: Vec<String>,
    },
    /// Check the histories of one run
    Check {
        /// Hold the cluster to its limits on time too
        #[arg(long)]
        timed: bool,
        #[arg(required = true)]
        histories: Vec<PathBuf>,
    },
}

fn main() -> ExitCode {
    match act(Action::parse()) {
        Ok(passed) => ExitCode::from(u8::from(!passed)),
        Err(error) => {
            eprintln!("error: {error:#}");
            ExitCode::from(2)
        }
    }
}

fn act(action: Action) -> Result<bool> {
    match action {
        Action::Run { options, .. } if local::is_inside_namespaces() => local::record(&options)?,
        Action::Run { options, timed } => {
            local::run_again_inside_namespaces()?;
            println!("seed {}, faults {}", options.clients.seed, options.faults);
            return check_files(&[options.history()], timed);
        }
        Action::Record { options, seconds, history, urls } => {
            let recorder = Recorder::create(&history)?;
            let endpoints = (1..).zip(urls).map(|(node, url)| Endpoint { node, url }).collect();
            Clients::new(&recorder, &options, endpoints).run(|| {
                std::thread::sleep(Duration::from_secs(seconds));
                Ok(())
            })?;
        }
        Action::Watch { node, memory_mib, history, command } => {
            let recorder = Recorder::create(&history)?;
            let mut child =
                Command::new(&command[0]).args(&command[1..]).spawn().context("starting the node")?;
            memory::watch(&recorder, node, child.id(), memory_mib << 20);
            let status = child.wait()?;
            let was_killed = std::os::unix::process::ExitStatusExt::signal(&status) == Some(9);
            recorder.observe(
                Promise::Memory,
                format!("node {node} runs until it is killed ({status})"),
                was_killed,
            );
        }
        Action::Check { timed, histories } => return check_files(&histories, timed),
    }
    Ok(true)
}

fn check_files(paths: &[PathBuf], timed: bool) -> Result<bool> {
    let mut events = Vec::new();
    for path in paths {
        events.extend(history::read(path)?);
    }
    let verdict = check::check(&events, timed);
    print!("{verdict}");
    Ok(verdict.violations.is_empty())
}
