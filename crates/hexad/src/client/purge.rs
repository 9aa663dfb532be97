//! `hexad purge`.

use std::process::ExitCode;
use std::time::Duration;

use anyhow::Result;
use hexad_model::{CommitNumber, REFUSED_HEADER};
use reqwest::{Method, StatusCode};
use serde::Deserialize;
use tokio::time::{Instant, sleep};

use super::{CALL_TIMEOUT, Endpoint, ORDER_INTERVAL, checked, confirmed};
use hexad_load::OUTCOME_UNKNOWN;

/// It outlasts an election, and a restart of the node that it asks.
const OUTAGE_MAX: Duration = Duration::from_secs(30);
/// Most waits are over sooner, and are not worth showing.
const REPORT_INTERVAL: Duration = Duration::from_secs(5);

#[derive(clap::Args)]
#[command(after_help = "\
It gives up the history so far, except for tags, and is refused while a tag holds deleted triples.
Backups and dumps are not touched. Once begun, it goes on even if this command is interrupted.
Exit status 0: purged; 1: nothing changed; 3: it has begun, or may have.")]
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

pub async fn run(Args { wait, endpoint }: Args) -> Result<ExitCode> {
    if wait {
        return follow(&endpoint, false).await.map(|()| ExitCode::SUCCESS);
    }
    endpoint.check_scheme().await?;
    let request = endpoint.request(Method::POST, "/admin/purge", Some(CALL_TIMEOUT))?;
    let mut is_refused = false;
    let begin = async {
        let response =
            request.send().await.inspect_err(|it| is_refused = it.is_connect() || it.is_builder())?;
        is_refused = response.headers().contains_key(REFUSED_HEADER) || response.status().is_client_error();
        let Begun { commit } = checked(response, "").await?.json().await?;
        eprintln!("Purging what had been deleted by commit {commit}.");
        Ok(())
    };
    let outcome = match endpoint.attend(begin).await {
        Ok(()) => follow(&endpoint, true).await,
        Err(error) if is_refused => return Err(error),
        Err(error) => Err(error),
    };
    let Err(doubt) = outcome else { return Ok(ExitCode::SUCCESS) };
    eprintln!(
        "error: {doubt:#}\nThe purge may have begun, and then goes on. Run the command again to be sure of its end."
    );
    Ok(ExitCode::from(OUTCOME_UNKNOWN))
}

async fn follow(endpoint: &Endpoint, has_answered: bool) -> Result<()> {
    let (mut answered_at, mut shown_at, mut shown) =
        (has_answered.then(Instant::now), Instant::now(), String::new());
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
            Err(error) => return Err(error),
        }
        sleep(ORDER_INTERVAL).await;
    }
    println!("Purged. Backups, dumps and logs that other programs collect are as they were.");
    println!("So is any audit, whose records still name graphs, and hold no query's text.");
    Ok(())
}
