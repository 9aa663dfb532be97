//! `hexad cluster upgrade`: turns a new format on, once every member runs a version that knows it.

use anyhow::Result;
use hexad_node::Upgrade;
use reqwest::Method;

use crate::client::Endpoint;

pub async fn run(endpoint: &Endpoint) -> Result<()> {
    let Upgrade { from, to } = endpoint.call(Method::POST, "/admin/upgrade").await?.json().await?;
    if from == to {
        eprintln!("The cluster is in format {to} already, which is the newest that its nodes know.");
    } else {
        eprintln!(
            "The cluster has gone from format {from} to {to}. Versions of hexad without that are now refused."
        );
    }
    Ok(())
}
