//! `hexad purge`.

use std::time::Duration;

use anyhow::{Context, Result};
use hexad_model::CommitNumber;
use reqwest::{Method, StatusCode};
use serde::Deserialize;
use tokio::time::{Instant, sleep};

use super::{Endpoint, ORDER_INTERVAL, confirmed};

/// It outlasts an election, and a restart of the node that it asks.
const OUTAGE_MAX: Duration = Duration::from_secs(30);
/// Most waits are over sooner, and are not worth showing.
const REPORT_INTERVAL: Duration = Duration::from_secs(5);

#[derive(clap::Args)]
#[command(after_help = "\
It gives up the history so far, except for tags, and is refused while a tag holds deleted triples.
Backups and dumps are not touched. Once begun, it goes on even if this command is interrupted.")]
pub struct Args {
    /// Begin none, and wait for the one that was begun last
    #[arg(long)]
    wait: bool,
    #[command(flatten)]
    endpoint: Endpoint,
}

#[derive(Deserialize)]
struct Begun {
    commit: CommitNumber,
}

pub async fn run(Args { wait, endpoint }: Args) -> Result<()> {
    if !wait {
        let Begun { commit } = endpoint.call(Method::POST, "/admin/purge").await?.json().await?;
        eprintln!("Purging what had been deleted by commit {commit}.");
    }
    let (mut answered_at, mut shown_at, mut shown) =
        ((!wait).then(Instant::now), Instant::now(), String::new());
    loop {
        match endpoint.call(Method::GET, "/admin/purge").await {
            Ok(response) if response.status() != StatusCode::ACCEPTED => break confirmed(&response)?,
            Ok(response) => {
                answered_at = Some(Instant::now());
                let waits = response.text().await.unwrap_or_default();
                if waits != shown && shown_at.elapsed() >= REPORT_INTERVAL {
                    eprint!("{waits}");
                    (shown_at, shown) = (Instant::now(), waits);
                }
            }
            Err(_) if answered_at.is_some_and(|at| at.elapsed() < OUTAGE_MAX) => {}
            Err(error) if answered_at.is_none() => return Err(error),
            Err(error) => {
                return Err(error).context("the purge goes on; see its end with `hexad purge --wait`");
            }
        }
        sleep(ORDER_INTERVAL).await;
    }
    println!("Purged. Backups, dumps and logs that other programs collect are as they were.");
    Ok(())
}
