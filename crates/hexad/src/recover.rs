//! `hexad recover`: a working cluster from the folders that are left. See [`hexad_node::recovery`].

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use hexad_model::NodeId;
use hexad_node::recovery::{Plan, Report, inspect};
use hexad_runtime::{Disk, Env};

use crate::cluster::Folder;
use crate::config::Config;

const MEMORY_BYTES: usize = 512 << 20;

#[derive(clap::Args)]
#[command(after_help = "\
Use it only when a majority of the voters is gone for good, or when one is gone and the rest have restarted.
Stop every node first, with `hexad cluster down`.

On one machine:
  hexad recover --dir D --zone b

On several, write a report on each machine that survives, copy all the reports to each, and recover each:
  hexad recover --dir D --report > $(hostname).json
  hexad recover --dir D *.json

Then `hexad cluster up --dir D`. The cluster is in a new epoch, which keeps the lost nodes out until they are
emptied. Until nodes of another zone have joined, it keeps a single copy of what is written. Those
nodes are ready once their zone has its vote and a copy of every shard.")]
pub struct Args {
    /// The cluster's folder, or with --config, one node's
    #[arg(long)]
    dir: PathBuf,
    /// The cluster's file, for a node that was started by `hexad node`
    #[arg(long)]
    config: Option<PathBuf>,
    /// Use only this zone's folders, and set the others aside [default: use all that hold data]
    #[arg(long, conflicts_with = "config")]
    zone: Vec<String>,
    /// Only print a report on this machine's folders
    #[arg(long, conflicts_with = "reports")]
    report: bool,
    /// Go ahead even if parts of the newest commits, which not every shard has, must be dropped
    #[arg(long)]
    roll_back: bool,
    /// The reports of all the machines that survive, this one included
    reports: Vec<PathBuf>,
}

pub fn run(args: Args) -> Result<()> {
    let folder = Folder::new(&args.dir)?;
    let config = args.config.as_deref().map_or_else(|| folder.config(), Config::read)?;
    let _launcher = args.config.is_none().then(|| folder.lock()).transpose()?;
    let (survivors, lost) = sort_folders(&args, &folder, &config)?;

    let mut here: Vec<(Report, &PathBuf)> = Vec::new();
    for path in &survivors {
        let report = with_folder(path, inspect)?;
        here.extend(report.map(|report| (report, path)));
    }
    let mut reports: Vec<Report> = here.iter().map(|(report, _)| report.clone()).collect();
    ensure!(!reports.is_empty(), "no such folder in {} holds a node's data", args.dir.display());
    if args.report {
        return Ok(serde_json::to_writer(std::io::stdout().lock(), &reports)?);
    }
    if args.reports.is_empty() {
        ensure!(
            args.config.is_none() && folder.host().is_none(),
            "name the reports of all machines; see --help"
        );
    } else {
        reports = args.reports.iter().map(|path| read_reports(path)).collect::<Result<Vec<_>>>()?.concat();
    }

    let is_ours = |report: &Report| report.identity.cluster == config.cluster;
    ensure!(reports.iter().all(is_ours), "not every report is about the cluster {}", config.cluster);
    let plan = Plan::new(&reports)?;
    ensure!(
        args.roll_back || plan.newest_seen == plan.commit,
        "all shards reach commit {}, and only some reach {}. Nothing was changed. Bring more folders if there \
         are any, or add --roll-back to drop the later commits",
        plan.commit,
        plan.newest_seen
    );

    here.sort_by_key(|(report, _)| report.identity.node != plan.voter());
    for (_, path) in here {
        with_folder(path, |env| plan.apply(env))?;
    }
    for path in lost {
        let aside = path.with_extension(format!("before-epoch-{}", plan.epoch.number));
        std::fs::rename(&path, &aside).with_context(|| format!("cannot set {} aside", path.display()))?;
        eprintln!("Set aside as {}, which can be deleted.", aside.display());
    }
    println!("Recovered up to commit {}. Node {} holds the commit log.", plan.commit, plan.voter());
    println!("It is now {}.", plan.epoch);
    Ok(())
}

/// The folders to recover from, and those to set aside.
fn sort_folders(args: &Args, folder: &Folder, config: &Config) -> Result<(Vec<PathBuf>, Vec<PathBuf>)> {
    if args.config.is_some() {
        return Ok((vec![args.dir.clone()], Vec::new()));
    }
    let entries = config.entries();
    let running: Vec<NodeId> =
        entries.iter().map(|it| it.member.id).filter(|&id| folder.pid(id).is_some()).collect();
    ensure!(running.is_empty(), "nodes {running:?} are running; stop them with `hexad cluster down`");
    for zone in &args.zone {
        ensure!(entries.iter().any(|entry| entry.member.zone == *zone), "there is no zone {zone}");
    }
    let (mut survivors, mut lost) = (Vec::new(), Vec::new());
    for member in entries.iter().map(|entry| &entry.member).filter(|it| folder.data_dir(it.id).exists()) {
        let survives = args.zone.is_empty() || args.zone.contains(&member.zone);
        if survives { &mut survivors } else { &mut lost }.push(folder.data_dir(member.id));
    }
    Ok((survivors, lost))
}

fn with_folder<T>(path: &Path, work: impl FnOnce(&Env) -> hexad_model::Result<T>) -> Result<T> {
    let locked = || work(&Env { disk: Disk::exclusive(path)?, ..Env::offline(0, path, MEMORY_BYTES)? });
    locked().with_context(|| format!("in {}", path.display()))
}

fn read_reports(path: &Path) -> Result<Vec<Report>> {
    let bytes = std::fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
    serde_json::from_slice(&bytes).with_context(|| format!("{} is not a report", path.display()))
}
