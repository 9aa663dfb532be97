//! `hexad cluster retire`: takes a node out of a cluster for good, whether it still runs or not.

use std::io::Write;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use hexad_model::NodeId;
use hexad_server::Readiness;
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
    // Off by default. It frees a whole zone's machines, and has no gain to measure. It is off because a cluster of two
    // zones stops when one fails, and one of a single zone has no second copy. Turn it on only to shrink that far on
    // purpose. See journal/bugs/h2-retire-never-ends.md.
    /// Go ahead even if a zone goes with them, and fewer than three are left to keep copies of the data
    #[arg(long)]
    fewer_zones: bool,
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
    let is_member = |answer: &Option<Readiness>| answer.as_ref().is_some_and(|it| it.epoch.is_some());
    let mut answering = staying().zip(answers).filter(|(_, answer)| is_member(answer)).peekable();
    answering.peek().context("no other node answers")?;
    // A copy of a cluster's folder has the original's addresses, until its file is changed.
    let (member, _) = answering.find(|(member, _)| !folder.has_idle_data(member.id)).context(
        "the nodes that answer at this cluster's addresses do not run on its folders, so it may be a copy of theirs",
    )?;
    let endpoint =
        Endpoint { endpoint: member.http.clone(), token: args.token.clone(), ca: config.authority() };

    // One order for all, which the cluster takes whole or refuses whole.
    let nodes: Vec<String> = args.nodes.iter().map(NodeId::to_string).collect();
    let path = format!("/admin/nodes/{}?fewer-zones={}", nodes.join(","), args.fewer_zones);
    endpoint.call(Method::DELETE, &path).await?;
    eprintln!("Moving their replicas and votes to other nodes. Interrupting this stops only the wait.");
    endpoint.see_through(Method::DELETE, &path).await?;

    let _launcher = folder.lock()?;
    let mut config = folder.config()?;
    config.retired.extend(&args.nodes);
    folder.save(&config, None)?;
    super::stop(&folder, args.nodes).await?;
    // They are retired whether or not this can be printed.
    let _ = writeln!(
        std::io::stdout(),
        "Retired; their folders can be deleted. The cluster's file now has: retired = {:?}",
        Vec::from_iter(config.retired)
    );
    Ok(())
}
