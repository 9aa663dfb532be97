//! A whole run on one Linux machine, as root: start a cluster, load it, break it, and record.
//!
//! It happens in network, mount and process namespaces of its own. So its firewall rules and file systems
//! touch nobody else, any number of runs can share a machine, and no node outlives its run.

pub(crate) mod cluster;
mod disk;
mod faults;
pub(crate) mod network;
mod plan;

use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use rand::prelude::*;

use self::cluster::{Cluster, Node, SETTINGS};
use self::faults::{Builds, Nemesis};
use crate::history::{Promise, Recorder};
use crate::main_job::MainJob;
use crate::record::{self, Clients, PATIENCE, eventually, stand_in};

const INSIDE: &str = "HEXAD_CHECKER_INSIDE";

#[derive(Debug, Clone, clap::Args)]
pub struct Options {
    #[command(flatten)]
    pub clients: record::Options,
    /// A new folder, for the history and the nodes' logs
    #[arg(long)]
    pub dir: PathBuf,
    /// Sets (short, outages, disks, changes, all, operations, takeovers, disasters, requests, large) or single faults (kill:leader, hard-case …), with commas
    #[arg(long, default_value = "all")]
    pub faults: String,
    #[arg(long, default_value_t = 6)]
    pub nodes: usize,
    /// Each node's budget
    #[arg(long, default_value_t = 256)]
    pub memory_mib: u64,
    /// A build with a later format than --binary has, for the fault `upgrade`
    #[arg(long)]
    pub next_binary: Option<PathBuf>,
    /// For `hexad cluster up`, such as --shards=16; a setting here replaces the checker's own
    #[arg(last = true)]
    pub flags: Vec<String>,
}

impl Options {
    pub fn history(&self) -> PathBuf {
        self.dir.join("history.jsonl")
    }
}

pub fn is_inside_namespaces() -> bool {
    std::env::var_os(INSIDE).is_some()
}

/// Runs this program again with the same arguments. The shell is there to reap the nodes.
pub fn run_again_inside_namespaces() -> Result<()> {
    let status = Command::new("unshare")
        .args(["--net", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc"])
        .args(["sh", "-c", r#"ip link set lo up && "$@"; exit $?"#, "sh"])
        .arg(std::env::current_exe()?)
        .args(std::env::args_os().skip(1))
        .env(INSIDE, "")
        .status()
        .context("running unshare")?;
    ensure!(status.success(), "nothing was checked: the recording failed");
    Ok(())
}

pub fn record(options: &Options) -> Result<()> {
    let mut random = StdRng::seed_from_u64(options.clients.seed);
    let plan = plan::plan(&options.faults, &mut random)?;
    network::heal().context("nftables is needed")?;
    let (dir, images) = (options.dir.join("cluster"), options.dir.join("images"));
    disk::mount_large(&images)?;
    let builds =
        options.next_binary.as_ref().map(|next| Builds::new(&options.clients.binary, next, &options.dir));
    let (builds, mut options) = (builds.transpose()?, options.clone());
    builds.iter().for_each(|builds| options.clients.binary.clone_from(&builds.installed));
    let recorder = Arc::new(Recorder::create(&options.history())?);
    let mut cluster =
        Cluster::new(&options.clients.binary, dir.clone(), options.memory_mib, recorder.clone());
    let memory = format!("--memory={}MiB", options.memory_mib);
    let own: Vec<_> =
        [memory].into_iter().chain(options.clients.token_setting()?).chain(stand_in::settings()).collect();
    let flags = SETTINGS.into_iter().chain(own.iter().chain(&options.flags).map(String::as_str));
    cluster.grow(options.nodes, &flags.collect::<Vec<_>>())?;
    let clients = Clients::new(
        &recorder,
        &options.clients,
        &options.dir,
        cluster.nodes()?.iter().map(Node::endpoint).collect(),
    );

    let mut nemesis = Nemesis { cluster, clients: &clients, recorder: &recorder, random, images, builds };
    let outcome = clients.run(|| match MainJob::new(&clients) {
        Some(job) => nemesis.run_under(&job, &plan),
        None => nemesis.run(&plan),
    });
    if let Err(error) = outcome {
        recorder.observe(Promise::Repairs, format!("{error:#}"), false);
    } else {
        let nodes = nemesis.cluster.nodes()?;
        let staged =
            || nodes.iter().flat_map(|node| disk::files(&node.data_dir.join("loads"))).collect::<Vec<_>>();
        let is_tidy = eventually(PATIENCE, || staged().is_empty());
        recorder.observe(Promise::Repairs, format!("loads leave no files: {:?}", staged()), is_tidy);
    }
    look_for_panics(&recorder, &dir.join("logs"));
    Ok(())
}

pub(crate) fn look_for_panics(recorder: &Recorder, logs: &Path) {
    for path in disk::files(logs) {
        let log = std::fs::read_to_string(&path).unwrap_or_default();
        if let Some(line) = log.lines().find(|line| line.contains("panicked")) {
            recorder.observe(
                Promise::ExplicitFailure,
                format!("no panic in {}: {line}", path.display()),
                false,
            );
        }
    }
}

/// Gives what the command printed.
pub(crate) fn run(command: &mut Command) -> Result<String> {
    let output = command.output().with_context(|| format!("running {command:?}"))?;
    let errors = String::from_utf8_lossy(&output.stderr);
    ensure!(output.status.success(), "{command:?} succeeds ({}): {}", output.status, errors.trim());
    Ok(String::from_utf8(output.stdout)?)
}
