//! `hexad cluster retire`: takes a node out of a cluster for good, whether it still runs or not.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use hexad_model::NodeId;
use reqwest::{Method, StatusCode};

use super::Folder;
use super::status::Prober;
use crate::client::{Endpoint, checked};

const ASK_INTERVAL: Duration = Duration::from_millis(500);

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
    let ca = config.certificates.as_ref().map(|folder| folder.join("ca.pem"));
    let endpoint = Endpoint { endpoint: member.http.clone(), token: args.token.clone(), ca };

    eprintln!(
        "Moving their replicas and votes to the rest of their zones. Interrupting this stops only the wait."
    );
    let mut leaving = args.nodes.clone();
    while !leaving.is_empty() {
        for id in std::mem::take(&mut leaving) {
            let response = endpoint.request(Method::DELETE, &format!("/admin/nodes/{id}"))?.send().await?;
            leaving.extend((checked(response, "").await?.status() == StatusCode::ACCEPTED).then_some(id));
        }
        tokio::time::sleep(ASK_INTERVAL).await;
    }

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
