//! `hexad prefix`.

use std::io::{Write, stdout};

use anyhow::Result;
use hexad_model::Prefixes;
use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
use reqwest::Method;

use super::{Endpoint, confirmed, table};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Add a prefix, or give it another IRI
    Set {
        /// With or without its colon
        name: String,
        /// With or without angle brackets
        iri: String,
        #[command(flatten)]
        endpoint: Endpoint,
    },
    /// Show the prefixes and their IRIs
    List(Endpoint),
    /// Remove a prefix. Requests that use it must then declare it
    Delete {
        /// As `hexad prefix list` shows it
        name: String,
        #[command(flatten)]
        endpoint: Endpoint,
    },
}

fn path_of(name: &str) -> String {
    let name = name.strip_suffix(':').unwrap_or(name);
    format!("/admin/prefixes?name={}", utf8_percent_encode(name, NON_ALPHANUMERIC))
}

impl Command {
    pub async fn run(self) -> Result<()> {
        match self {
            Self::Set { name, iri, endpoint } => {
                let iri = iri.strip_prefix('<').and_then(|rest| rest.strip_suffix('>')).unwrap_or(&iri);
                let path = format!("{}&iri={}", path_of(&name), utf8_percent_encode(iri, NON_ALPHANUMERIC));
                confirmed(&endpoint.order(Method::PUT, &path).await?)?;
            }
            Self::List(endpoint) => {
                let Prefixes(prefixes) = endpoint.call(Method::GET, "/prefixes").await?.json().await?;
                let rows = prefixes.into_iter().map(|(name, iri)| [name + ":", iri]);
                writeln!(stdout(), "{}", table(["prefix", "IRI"]).add_rows(rows))?;
            }
            Self::Delete { name, endpoint } => {
                confirmed(&endpoint.order(Method::DELETE, &path_of(&name)).await?)?;
            }
        }
        Ok(())
    }
}
