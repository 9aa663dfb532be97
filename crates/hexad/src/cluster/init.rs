//! `hexad cluster init`: founds a cluster of several machines, whose nodes are running and waiting for it.

use std::io::Write;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use hexad_model::Epoch;
use reqwest::Method;

use crate::client::Endpoint;

/// How long it waits for the new cluster to be ready.
const READY_TIME_MAX: Duration = Duration::from_secs(60);
const POLL_INTERVAL: Duration = Duration::from_millis(100);

pub async fn run(endpoint: &Endpoint) -> Result<()> {
    let founded = endpoint.call(Method::POST, "/admin/init").await.context("no new cluster was founded")?;
    let epoch: Epoch = founded.json().await?;
    let deadline = Instant::now() + READY_TIME_MAX;
    while let Err(error) = endpoint.call(Method::GET, "/ready").await {
        if Instant::now() > deadline {
            return Err(error.context("the cluster was founded, but is not ready yet"));
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
    // The cluster exists whether or not this can be printed.
    let _ = writeln!(std::io::stdout(), "Founded cluster {}.", epoch.cluster_id);
    Ok(())
}
