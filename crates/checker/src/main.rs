//! The checker's command line. Exit status 0: no violation; 1: some; 2: nothing was checked.

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Result;
use clap::Parser;
use hexad_checker::{check, history, local, machines};

/// Checks hexad against its promises while nodes fail under load. See docs/internals/testing.md.
#[derive(Parser)]
enum Action {
    /// Record a local cluster under faults, then check the record. Needs Linux, root and nftables
    Run {
        #[command(flatten)]
        options: local::Options,
        // Off by default. It also finds stops that last too long, and has no gain to measure. It is off because a busy
        // machine misses those limits by itself. Turn it on where nothing else runs. See journal/independent-check.md.
        /// Hold the cluster to its limits on time too; for a machine that is otherwise idle
        #[arg(long)]
        timed: bool,
    },
    /// On each of several machines: run its nodes, watch them, and break them by the timetable. Needs root
    Host {
        #[command(flatten)]
        options: machines::Options,
        /// This machine, as it is spelled in --hosts
        #[arg(long)]
        host: String,
        /// The nodes' folder. After a power cut, run the same command again
        #[arg(long)]
        data: PathBuf,
    },
    /// On one more machine: record the clients of those, with the same options
    Record {
        #[command(flatten)]
        options: machines::Options,
    },
    /// Check the histories of one run
    Check {
        // Off by default, for the reasons given at `Run`.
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
        Action::Host { options, host, data } => machines::host(&options, &host, &data)?,
        Action::Record { options } => machines::record(&options)?,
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
