//! `hexad update`. Its exit status tells a script whether anything changed.

use std::process::ExitCode;

use anyhow::{Context, Result, anyhow};
use hexad_load::OUTCOME_UNKNOWN;
use reqwest::StatusCode;

use super::text::Text;
use super::{Endpoint, checked};

#[derive(clap::Args)]
#[command(after_help = "Exit status 0: committed; 1: nothing changed; 3: the outcome is unknown.")]
pub struct Args {
    #[command(flatten)]
    text: Text,
    /// Sent again with the same key within ten minutes, the update is applied once [default: a random one]
    #[arg(long, value_name = "KEY")]
    idempotency_key: Option<String>,
    #[command(flatten)]
    endpoint: Endpoint,
}

pub async fn run(args: Args) -> Result<ExitCode> {
    let text = args.text.read()?;
    let key = args.idempotency_key.unwrap_or_else(|| format!("{:032x}", rand::random::<u128>()));
    let request =
        args.endpoint.post_sparql("application/sparql-update", &text)?.header("Idempotency-Key", &key);
    let doubt = match request.query(&[("timeout", args.text.timeout)]).send().await {
        Err(error) if error.is_connect() || error.is_builder() => return Err(error.into()),
        Err(error) => anyhow!(error),
        Ok(response) => {
            let is_in_doubt =
                response.status().is_server_error() && response.status() != StatusCode::SERVICE_UNAVAILABLE;
            match checked(response, &text).await {
                Ok(response) => {
                    let commit = response.headers().get("hexad-commit").and_then(|value| value.to_str().ok());
                    println!("Committed as {}.", commit.context("the endpoint is not hexad")?);
                    return Ok(ExitCode::SUCCESS);
                }
                Err(error) if is_in_doubt => error,
                Err(error) => return Err(error),
            }
        }
    };
    eprintln!(
        "error: {doubt:#}\nThe outcome is unknown. To settle it, send it again with --idempotency-key {key}"
    );
    Ok(ExitCode::from(OUTCOME_UNKNOWN))
}
