//! `hexad demo`: the quickest way to see a cluster work. It leaves nothing behind, but what its user has written.

use std::io::Write;
use std::path::Path;
use std::time::Instant;

use anyhow::Result;
use hexad_bench::{Class, Graph, Part};
use hexad_log::{LastWrite, LoggedWrites};
use hexad_model::CommitNumber;
use hexad_runtime::Disk;
use tokio::signal::unix::{SignalKind, signal};

use crate::client::{self, Endpoint};
use crate::cluster::{self, Folder, up};
use crate::config::DEFAULT_PORT;
use crate::node::Overrides;

const SEED: u64 = 1;
const ROWS_SHOWN: usize = 5;
const START_SECONDS_MAX: u64 = 120;

#[derive(clap::Args)]
pub struct Args {
    /// The port of the first node
    #[arg(long, default_value_t = DEFAULT_PORT)]
    port: u16,
    /// How many nodes
    #[arg(long, default_value_t = 6, value_parser = clap::value_parser!(u16).range(1..))]
    nodes: u16,
    /// The size of the generated graph
    #[arg(long, default_value_t = 200_000)]
    triples: u64,
}

pub async fn run(args: Args) -> Result<()> {
    let scratch = tempfile::Builder::new().prefix("hexad-demo-").tempdir()?.keep();
    let mut own_through = CommitNumber(0);
    let [mut interrupt, mut terminate, mut hang_up] =
        [signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?, signal(SignalKind::hangup())?];
    let outcome = tokio::select! {
        outcome = show(&args, &scratch, &mut own_through) => outcome,
        _ = interrupt.recv() => Ok(()),
        _ = terminate.recv() => Ok(()),
        _ = hang_up.recv() => Ok(()),
    };
    let folder = Folder::new(&scratch)?;
    if folder.has_cluster() {
        cluster::down(&folder).await?;
    }
    // The demo has the default endpoint, so `hexad load` goes into it. In doubt, the folder stays.
    if folder.has_cluster() && has_write_after(&folder, own_through).unwrap_or(true) {
        let dir = scratch.display();
        println!("Whatever you wrote is kept in {dir}, a temporary folder that the system may clear.");
        println!("To go on with it: mv {dir} my-cluster && hexad cluster up --dir my-cluster");
    } else {
        std::fs::remove_dir_all(scratch)?;
    }
    outcome
}

fn has_write_after(folder: &Folder, commit: CommitNumber) -> Result<bool> {
    for node in folder.config()?.entries() {
        let disk = Disk::new(folder.data_dir(node.member.id))?;
        let layout = hexad_log::saved_layout(&disk)?;
        let is_later = |write: LastWrite| {
            write.commit > 0 && layout.is_none_or(|it| it.timeline.number_of(write.commit) > commit)
        };
        match LoggedWrites::read(&disk)? {
            LoggedWrites::NoLog => {}
            LoggedWrites::Whole(writes) if !is_later(writes.last) => {}
            LoggedWrites::Whole(_) | LoggedWrites::Partial { .. } => return Ok(true),
        }
    }
    Ok(false)
}

/// Returns only if something fails. `own_through` gets a commit up to which the demo's own load is the only write.
async fn show(args: &Args, dir: &Path, own_through: &mut CommitNumber) -> Result<()> {
    let graph = Graph::new(args.triples, SEED)?;
    up::run(up::Args {
        dir: dir.into(),
        nodes: Some(args.nodes.into()),
        zones: None,
        port: Some(args.port),
        only: Vec::new(),
        config: None,
        host: None,
        replaces_lost_disk: false,
        wait: START_SECONDS_MAX,
        overrides: Overrides::default(),
        owner: i32::try_from(std::process::id()).ok(),
    })
    .await?;

    let url = format!("http://127.0.0.1:{}", args.port);
    let file = dir.join("graph.nt");
    let mut out = std::io::BufWriter::new(std::fs::File::create(&file)?);
    graph.write(Part::WHOLE, &mut out)?;
    out.flush()?;
    let mut load = tokio::process::Command::new(std::env::current_exe()?);
    let loaded = load.args(["load", "--endpoint", &url]).arg(file).kill_on_drop(true).status().await?;
    anyhow::ensure!(loaded.success(), "the graph was not loaded");

    let endpoint = Endpoint { endpoint: url.clone(), token: None, ca: None };
    let loaded_at = client::query::latest_commit(&endpoint).await?;
    let log: serde_json::Value = endpoint.call(reqwest::Method::GET, "/log?limit=2").await?.json().await?;
    if log["commits"].as_array().is_some_and(|commits| commits.len() == 1) {
        *own_through = loaded_at;
    }
    let examples = [
        ("A star: one compound, and the proteins that it targets", Class::CompoundStar),
        (
            "A chain of five hops, joined among the shards: from a gene to recruiting trials",
            Class::GeneToTrials,
        ),
    ];
    for (title, class) in examples {
        let query = format!("{} LIMIT {ROWS_SHOWN}", hexad_bench::sample_query(&graph, class).trim_end());
        let start = Instant::now();
        let table = client::query::as_table(&endpoint, &query).await?;
        println!("\n{title}\n\n{query}\n\n{table} in {} ms", start.elapsed().as_millis());
    }
    println!("\nThe workbench    {url}/");
    println!("SPARQL           {url}/sparql");
    println!("The nodes        hexad cluster status --dir {}", dir.display());
    println!("\nCtrl-C stops every node.");
    std::future::pending().await
}
