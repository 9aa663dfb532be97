//! `hexad demo`: the quickest way to see a cluster work. It leaves nothing behind.

use std::io::Write;
use std::path::Path;
use std::time::Instant;

use anyhow::Result;
use hexad_bench::{Class, Graph, Part};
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
    let scratch = tempfile::Builder::new().prefix("hexad-demo-").tempdir()?;
    let [mut interrupt, mut terminate, mut hang_up] =
        [signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?, signal(SignalKind::hangup())?];
    let outcome = tokio::select! {
        outcome = show(&args, scratch.path()) => outcome,
        _ = interrupt.recv() => Ok(()),
        _ = terminate.recv() => Ok(()),
        _ = hang_up.recv() => Ok(()),
    };
    let folder = Folder::new(scratch.path())?;
    if folder.has_cluster() {
        cluster::down(&folder).await?;
    }
    outcome
}

/// Returns only if something fails.
async fn show(args: &Args, dir: &Path) -> Result<()> {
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
