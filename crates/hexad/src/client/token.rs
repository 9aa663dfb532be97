//! `hexad token`.

use std::io::{Write, stdout};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail};
use hexad_model::GraphRule;
use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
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
        limits: Limits,
        #[command(flatten)]
        endpoint: Endpoint,
    },
    /// Show the tokens' names, roles and limits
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

#[derive(clap::Args)]
pub struct Limits {
    /// A graph that it may read: an IRI, a prefix that ends in `*`, or `default`. No others exist for it. Without
    /// --write-graph it then writes none
    #[arg(long, value_name = "GRAPH")]
    read_graph: Vec<GraphRule>,
    /// A graph that it may write, in the same form. Without --read-graph it reads only these
    #[arg(long, value_name = "GRAPH")]
    write_graph: Vec<GraphRule>,
    /// How long it is valid, such as 12h or 30d
    #[arg(long, value_name = "TIME", value_parser = hexad_server::parse_token_lifetime)]
    expires: Option<Duration>,
}

impl Limits {
    /// Where a token with these limits is made.
    fn path(&self, name: &str, role: &str) -> String {
        let read = self.read_graph.iter().map(|rule| ("read-graph", rule.to_string()));
        let write = self.write_graph.iter().map(|rule| ("write-graph", rule.to_string()));
        let expires = self.expires.map(|lifetime| ("expires", format!("{}ms", lifetime.as_millis())));
        let parameter =
            |(name, value): (_, String)| format!("&{name}={}", utf8_percent_encode(&value, NON_ALPHANUMERIC));
        let limits: String = read.chain(write).chain(expires).map(parameter).collect();
        let kind = if limits.is_empty() { "tokens" } else { "limited-tokens" };
        format!("/admin/{kind}/{name}?role={role}{limits}")
    }
}

/// A line of `hexad token list`.
fn row(token: &Value) -> [String; 5] {
    let text = |key: &str, absent: &str| token[key].as_str().unwrap_or(absent).to_owned();
    let graphs = |key: &str| match token[key].as_array() {
        None => "all".into(),
        Some(rules) if rules.is_empty() => "none".into(),
        Some(rules) => Vec::from_iter(rules.iter().filter_map(Value::as_str)).join(" "),
    };
    [
        text("name", ""),
        text("role", ""),
        graphs("read_graphs"),
        if token["role"] == "read" { "none".into() } else { graphs("write_graphs") },
        text("expires", "never"),
    ]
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
            Self::Create { name, role, limits, endpoint } => {
                let path = limits.path(&name, &role);
                let made: Value = endpoint.order(Method::POST, &path).await?.json().await?;
                let token = made["token"].as_str().context("the answer holds no token")?;
                if let Err(error) = writeln!(stdout(), "{token}") {
                    // Nobody can use it, and it would keep its name from a second try.
                    let revoked = endpoint.order(Method::DELETE, &format!("/admin/tokens/{name}")).await;
                    revoked.with_context(|| format!("cannot print the token ({error}); revoke {name}"))?;
                    bail!("cannot print the token ({error}), so it has been revoked");
                }
            }
            Self::List(endpoint) => {
                let tokens: Vec<Value> = endpoint.call(Method::GET, "/admin/tokens").await?.json().await?;
                writeln!(
                    stdout(),
                    "{}",
                    table(["name", "role", "reads", "writes", "expires"]).add_rows(tokens.iter().map(row))
                )?;
            }
            Self::Revoke { name, endpoint } => {
                super::confirmed(&endpoint.order(Method::DELETE, &format!("/admin/tokens/{name}")).await?)?;
            }
        }
        Ok(())
    }
}
