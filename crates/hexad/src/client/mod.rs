//! What every command needs to talk to a node, and the commands that do little else.

mod bulk;
pub mod query;
mod rows;
mod text;
pub mod token;
pub mod update;

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
pub use bulk::Bulk;
use reqwest::header::{AUTHORIZATION, CONTENT_TYPE, HeaderMap};
use reqwest::{Method, RequestBuilder, Response, StatusCode, Url};
pub use rows::table;
use serde::Deserialize;

const ORDER_INTERVAL: Duration = Duration::from_millis(500);

#[derive(Clone, clap::Args)]
pub struct Endpoint {
    /// Any node's base URL
    #[arg(long, value_name = "URL", env = "HEXAD_ENDPOINT", default_value = "http://127.0.0.1:7878")]
    #[arg(value_parser = parse_endpoint)]
    pub endpoint: String,
    /// The token, if the cluster needs one
    #[arg(long, env = "HEXAD_TOKEN", hide_env_values = true)]
    pub token: Option<String>,
    /// The cluster's ca.pem, if it has certificates of its own
    #[arg(long, value_name = "FILE", env = "HEXAD_CA")]
    pub ca: Option<PathBuf>,
}

fn parse_endpoint(url: &str) -> Result<String> {
    let is_http = Url::parse(url).is_ok_and(|url| ["http", "https"].contains(&url.scheme()));
    ensure!(is_http, "it must be a URL, such as http://127.0.0.1:7878");
    Ok(url.into())
}

/// The system's authorities take long to read, and may be missing, so they are read only if they are needed.
pub fn builder(url: &str, authority: Option<&Path>) -> Result<reqwest::ClientBuilder> {
    let builder = reqwest::Client::builder();
    let Some(path) = authority else {
        return Ok(if url.starts_with("https") { builder } else { builder.tls_certs_only([]) });
    };
    let pem = std::fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
    Ok(builder.tls_certs_only(reqwest::Certificate::from_pem_bundle(&pem)?))
}

impl Endpoint {
    /// People paste the SPARQL endpoint's URL as often as the node's.
    fn base_url(&self) -> &str {
        self.endpoint.trim_end_matches('/').trim_end_matches("/sparql")
    }

    /// It sends the token with every request.
    fn client(&self) -> Result<reqwest::Client> {
        let mut headers = HeaderMap::new();
        if let Some(token) = &self.token {
            headers.insert(AUTHORIZATION, format!("Bearer {}", token.trim()).parse().context("a bad token")?);
        }
        Ok(builder(&self.endpoint, self.ca.as_deref())?.default_headers(headers).build()?)
    }

    /// A refusal is an error.
    pub async fn call(&self, method: Method, path: &str) -> Result<Response> {
        checked(self.request(method, path)?.send().await?, "").await
    }

    /// Gives an order again and again, for as long as the cluster answers that it is under way.
    pub async fn see_through(&self, method: Method, path: &str) -> Result<()> {
        while self.call(method.clone(), path).await?.status() == StatusCode::ACCEPTED {
            tokio::time::sleep(ORDER_INTERVAL).await;
        }
        Ok(())
    }

    fn post_sparql(&self, content_type: &str, text: &str) -> Result<RequestBuilder> {
        Ok(self.request(Method::POST, "/sparql")?.header(CONTENT_TYPE, content_type).body(text.to_owned()))
    }

    fn request(&self, method: Method, path: &str) -> Result<RequestBuilder> {
        Ok(self.client()?.request(method, format!("{}{path}", self.base_url())))
    }
}

#[derive(Deserialize)]
struct Problem {
    detail: String,
    line: Option<usize>,
    column: Option<usize>,
}

/// Turns a refusal into an error, which points at the place in `text` if the node named one.
async fn checked(response: Response, text: &str) -> Result<Response> {
    let status = response.status();
    if status.is_success() {
        return Ok(response);
    }
    match response.json().await {
        Ok(Problem { detail, line: Some(line), column: Some(column) }) => {
            bail!("{detail}\n{}", text::point_at(text, line, column))
        }
        Ok(Problem { detail, .. }) => bail!("{detail} ({status})"),
        Err(_) => bail!("the endpoint answered {status}"),
    }
}
