//! `hexad cluster resume`: has the commit log go on without voters that it is waiting for.

use std::io::Write;

use anyhow::{Context, Result};
use hexad_model::NodeId;
use hexad_node::Resumed;
use reqwest::Method;

use crate::client::Endpoint;

#[derive(clap::Args)]
#[command(after_help = "\
The log waits because a missing voter may hold the only copy of an acknowledged write. That is so only if another
voter's disk is empty, damaged or an older copy of itself. This command asks every node that can be reached, and
refuses if any of them knows of such a write. One that none of them knows of is dropped. The missing node keeps it,
in the folder `set-aside`, and rejoins by itself when it returns.

If exactly half of the voters are missing, they could go on by themselves too, and nothing can check that they do
not. The command is then refused without --confirm-stopped.

Other tokens cannot be checked without the log, so use the one from `hexad token first`.")]
pub struct Args {
    /// The voters to go on without, as the 503 and `hexad cluster status` name them
    #[arg(long, value_name = "ID,…", value_delimiter = ',', required = true)]
    without: Vec<NodeId>,
    /// Vouch that those voters are stopped, have not been resumed themselves, and will be started only while they can
    /// reach a node that went on and still has its disk. If not, acknowledged writes can be lost
    #[arg(long)]
    confirm_stopped: bool,
    /// Make the checks, and change nothing
    #[arg(long)]
    dry_run: bool,
    #[command(flatten)]
    endpoint: Endpoint,
}

pub async fn run(Args { without, confirm_stopped, dry_run, endpoint }: Args) -> Result<()> {
    let list = |nodes: &[NodeId]| nodes.iter().map(NodeId::to_string).collect::<Vec<_>>().join(",");
    let path = format!(
        "/admin/resume?without={}&confirm-stopped={confirm_stopped}&dry-run={dry_run}",
        list(&without)
    );
    let reply = endpoint.call(Method::POST, &path).await.context("the cluster has not resumed")?;
    let Resumed { last_commit, absent, absent_shards } = reply.json().await?;
    for shard in absent_shards {
        eprintln!(
            "warning: every replica of shard {shard} is absent. If all of them hold a write that is dropped, all are set \
             aside, and the whole shard is out of service. It is safer to start one of its nodes before resuming."
        );
    }
    let vouched = match confirm_stopped {
        true => {
            "\nNot checked, but taken on your word: the absent voters are stopped, and have not been resumed \
                 themselves. Start them only while they can reach a node that went on and still has its disk. \
                 Otherwise they can serve a second history, whose writes are lost."
        }
        false => "",
    };
    // The cluster has resumed whether or not this can be printed.
    let _ = writeln!(
        std::io::stdout(),
        "{} without nodes {}. Every commit up to {last_commit} is kept, and no node that answers knows of a later \
         one.\nThe risk: if a disk of the other voters is old or empty, later acknowledged writes may be on the \
         absent nodes alone, and those are dropped.\nWhen an absent node returns, it moves what it holds of them \
         to its folder `set-aside`, and rejoins.{vouched}",
        if dry_run { "Nothing was changed. The cluster can resume" } else { "The cluster has resumed" },
        list(&absent),
    );
    Ok(())
}
