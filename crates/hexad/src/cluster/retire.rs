//! `hexad cluster retire`: takes a node out of a cluster for good, whether it still runs or not.

use std::io::Write;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use hexad_model::NodeId;
use hexad_server::Readiness;
use reqwest::Method;

use super::Folder;
use super::status::Prober;
use crate::client::{Endpoint, InDoubt, parse_endpoint};

#[derive(clap::Args)]
pub struct Args {
    /// The cluster's folder
    #[arg(long, required_unless_present = "endpoint")]
    dir: Option<PathBuf>,
    /// Any other node's base URL, for a cluster whose nodes `hexad cluster up` did not start
    #[arg(long, value_name = "URL", conflicts_with = "dir", value_parser = parse_endpoint)]
    endpoint: Option<String>,
    /// The nodes to retire
    #[arg(value_name = "ID", required = true)]
    nodes: Vec<NodeId>,
    /// Their disks are gone for good, with any write that only they know of
    ///
    /// This also works while a start of the whole cluster waits for them. It is refused for a voter, for a node that
    /// answers, and unless more than half of their zone answers from its own folders.
    #[arg(long)]
    lost: bool,
    // Off by default. It frees a whole zone's machines, and has no gain to measure. It is off because a cluster of two
    // zones stops when one fails, and one of a single zone has no second copy. Turn it on only to shrink that far on
    // purpose. See journal/bugs/h2-retire-never-ends.md.
    /// Go ahead even if a zone goes with them, and fewer than three are left to keep copies of the data
    #[arg(long)]
    fewer_zones: bool,
    /// An administrator's token, if the cluster needs one. While it does not serve, only the first token works
    #[arg(long, env = "HEXAD_TOKEN", hide_env_values = true)]
    token: Option<String>,
    /// With --endpoint, the cluster's ca.pem, if it has certificates of its own
    #[arg(long, value_name = "FILE", env = "HEXAD_CA")]
    ca: Option<PathBuf>,
}

pub async fn run(args: Args) -> Result<()> {
    let verdict;
    let advice = match (&args.dir, args.endpoint.clone()) {
        (Some(dir), _) => {
            let folder = Folder::new(dir)?;
            verdict = retire(&args, &local_endpoint(&args, &folder).await?).await?;
            let _launcher = folder.lock()?;
            let mut config = folder.config()?;
            config.retired.extend(&args.nodes);
            folder.save(&config, None)?;
            super::stop(&folder, args.nodes).await?;
            format!("The cluster's file now has: retired = {:?}", Vec::from_iter(config.retired))
        }
        (None, endpoint) => {
            let endpoint = endpoint.expect("clap asks for one of the two");
            verdict =
                retire(&args, &Endpoint { endpoint, token: args.token.clone(), ca: args.ca.clone() }).await?;
            format!(
                "Stop any that still run, and add them to this line of the cluster's file: retired = {:?}",
                args.nodes
            )
        }
    };
    // They are retired whether or not this can be printed.
    let _ = writeln!(std::io::stdout(), "{verdict} {advice}");
    Ok(())
}

/// Returns once none of the nodes is a member, and says what may become of their folders.
/// It is one order for all, which the cluster takes whole or refuses whole.
async fn retire(args: &Args, endpoint: &Endpoint) -> Result<String> {
    let nodes = Vec::from_iter(args.nodes.iter().map(NodeId::to_string)).join(",");
    if args.lost {
        endpoint.call(Method::POST, &format!("/admin/lost?nodes={nodes}")).await?;
        eprintln!("The cluster goes on without them.");
    }
    let path = format!("/admin/nodes/{nodes}?fewer-zones={}", args.fewer_zones);
    let first = endpoint.call(Method::DELETE, &path).await;
    // That they are lost stands, whatever becomes of this order.
    let first = first.map_err(|error| if args.lost { InDoubt::mark(error) } else { error })?;
    let outsiders = first.headers().get(hexad_server::NOT_MEMBERS).cloned();
    eprintln!("Moving their replicas and votes to other nodes. Interrupting this stops only the wait.");
    endpoint.see_through_after(first, Method::DELETE, &path).await?;
    let Some(outsiders) = outsiders else {
        return Ok("Retired; their folders can be deleted, but first keep audit/ of any that has one.".into());
    };
    Ok(format!(
        "Retired. Nodes {} were not members, and have handed nothing over: if a recovery gave them up, their folders may \
         hold the only copy of some writes.",
        outsiders.to_str()?
    ))
}

/// A node of the folder's cluster that stays, and answers.
async fn local_endpoint(args: &Args, folder: &Folder) -> Result<Endpoint> {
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
    Ok(Endpoint { endpoint: member.http.clone(), token: args.token.clone(), ca: config.authority() })
}
