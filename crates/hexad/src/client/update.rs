//! `hexad update`. Its exit status tells a script whether anything changed.

use std::process::ExitCode;

use anyhow::{Result, anyhow};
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
                Ok(response) => match response.headers().get("hexad-commit").map(|value| value.to_str()) {
                    Some(Ok(commit)) => {
                        println!("Committed as {commit}.");
                        return Ok(ExitCode::SUCCESS);
                    }
                    _ => anyhow!("the endpoint accepted the update but named no commit; is it hexad?"),
                },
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
