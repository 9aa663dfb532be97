//! `hexad token`.

use std::io::{Write, stdout};

use anyhow::{Context, Result, anyhow, bail};
use reqwest::Method;
use serde_json::Value;

use super::{Endpoint, table};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Make the first administrator's token. It goes to standard output, and the setting that makes a
    /// cluster ask for tokens goes to standard error
    First,
    /// Make a token and print it, this once: the cluster keeps only its hash
    Create {
        /// Who it is for. Logs and limits go by this name
        #[arg(value_parser = parse_name)]
        name: String,
        /// `read` may query, `write` may also update, and `admin` may also load, back up and manage
        #[arg(long, value_parser = ["read", "write", "admin"])]
        role: String,
        #[command(flatten)]
        endpoint: Endpoint,
    },
    /// Show the tokens' names and roles
    List(Endpoint),
    /// Make every node refuse a token
    Revoke {
        /// As `hexad token list` shows it
        #[arg(value_parser = parse_name)]
        name: String,
        #[command(flatten)]
        endpoint: Endpoint,
    },
}

/// A name goes into a URL, where a `/`, `?` or `#` would make another request of it.
fn parse_name(name: &str) -> Result<String> {
    hexad_server::check_token_name(name)?;
    Ok(name.into())
}

impl Command {
    pub async fn run(self) -> Result<()> {
        match self {
            Self::First => {
                let token = hexad_server::new_token();
                writeln!(stdout(), "{token}").map_err(|error| anyhow!("cannot print the token: {error}"))?;
                let hash = hexad_server::token_hash(&token);
                eprintln!("Put this under [http] in the cluster's file:\nadmin_token_sha256 = \"{hash}\"");
            }
            Self::Create { name, role, endpoint } => {
                let path = format!("/admin/tokens/{name}?role={role}");
                let made: Value = endpoint.call(Method::POST, &path).await?.json().await?;
                let token = made["token"].as_str().context("the answer holds no token")?;
                if let Err(error) = writeln!(stdout(), "{token}") {
                    // Nobody can use it, and it would keep its name from a second try.
                    let revoked = endpoint.call(Method::DELETE, &format!("/admin/tokens/{name}")).await;
                    revoked.with_context(|| format!("cannot print the token ({error}); revoke {name}"))?;
                    bail!("cannot print the token ({error}), so it has been revoked");
                }
            }
            Self::List(endpoint) => {
                let tokens: Vec<Value> = endpoint.call(Method::GET, "/admin/tokens").await?.json().await?;
                let row =
                    |token: &Value| ["name", "role"].map(|key| token[key].as_str().unwrap_or("").to_owned());
                writeln!(stdout(), "{}", table(["name", "role"]).add_rows(tokens.iter().map(row)))?;
            }
            Self::Revoke { name, endpoint } => {
                super::confirmed(&endpoint.call(Method::DELETE, &format!("/admin/tokens/{name}")).await?)?;
            }
        }
        Ok(())
    }
}
