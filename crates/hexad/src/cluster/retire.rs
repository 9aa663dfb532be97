//! `hexad cluster retire`: takes a node out of a cluster for good, whether it still runs or not.

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use hexad_model::NodeId;
use reqwest::Method;

use super::Folder;
use super::status::Prober;
use crate::client::Endpoint;

#[derive(clap::Args)]
pub struct Args {
    /// The cluster's folder
    #[arg(long)]
    dir: PathBuf,
    /// The nodes to retire
    #[arg(value_name = "ID", required = true)]
    nodes: Vec<NodeId>,
    /// An administrator's token, if the cluster needs one
    #[arg(long, env = "HEXAD_TOKEN", hide_env_values = true)]
    token: Option<String>,
}

pub async fn run(args: Args) -> Result<()> {
    let folder = Folder::new(&args.dir)?;
    let config = folder.config()?;
    let entries = config.entries();
    for &id in &args.nodes {
        ensure!(entries.iter().any(|entry| entry.member.id == id), "there is no node {id}");
    }
    let staying =
        || entries.iter().map(|entry| &entry.member).filter(|member| !args.nodes.contains(&member.id));
    let answers = Prober::new(&config)?.ask(staying()).await;
    let (member, _) =
        staying().zip(answers).find(|(_, answer)| answer.is_some()).context("no other node answers")?;
    let endpoint =
        Endpoint { endpoint: member.http.clone(), token: args.token.clone(), ca: config.authority() };

    eprintln!(
        "Moving their replicas and votes to the rest of their zones. Interrupting this stops only the wait."
    );
    let paths: Vec<String> = args.nodes.iter().map(|id| format!("/admin/nodes/{id}")).collect();
    try_join_all(paths.iter().map(|path| endpoint.see_through(Method::DELETE, path))).await?;

    let _launcher = folder.lock()?;
    let mut config = folder.config()?;
    config.retired.extend(&args.nodes);
    folder.save(&config, None)?;
    super::stop(&folder, args.nodes).await?;
    println!(
        "Retired; their folders can be deleted. The cluster's file now has: retired = {:?}",
        Vec::from_iter(config.retired)
    );
    Ok(())
}
