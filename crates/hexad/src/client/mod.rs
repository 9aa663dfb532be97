//! What every command needs to talk to a node, and the commands that do little else.

pub mod audit;
mod bulk;
mod cut_off;
mod inference;
pub mod log;
pub mod prefix;
pub mod purge;
pub mod query;
mod rows;
pub mod tag;
mod text;
pub mod token;
pub mod update;
pub mod validate;

use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::LazyLock;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
pub use bulk::Bulk;
use hexad_model::REFUSED_HEADER;
use hexad_node::load::SENT_AFTER_HEADER;
use hexad_runtime::Names;
use hexad_server::ORDER_STUCK;
use reqwest::dns::{Addrs, Name, Resolve, Resolving};
use reqwest::header::{AUTHORIZATION, CONTENT_TYPE, HeaderMap};
use reqwest::redirect::Policy;
use reqwest::{Method, RequestBuilder, Response, StatusCode, Url};
pub use rows::table;
use serde::Deserialize;

const ORDER_INTERVAL: Duration = Duration::from_millis(500);
/// How long a node may take beyond a request's own timeout, to say that it has passed.
const TIMEOUT_GRACE: Duration = Duration::from_secs(10);
/// Longer than an administrative call waits for the commit log.
const CALL_TIMEOUT: Duration = Duration::from_secs(90);
/// A node is taken for frozen when this many pings in a row have each gone unanswered for this long.
const PINGS_MISSED_MAX: u32 = 5;
const PING_TIMEOUT: Duration = Duration::from_secs(3);
const PING_INTERVAL: Duration = Duration::from_secs(1);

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

pub fn parse_endpoint(url: &str) -> Result<String> {
    let is_http = Url::parse(url).is_ok_and(|url| ["http", "https"].contains(&url.scheme()));
    ensure!(is_http, "it must be a URL, such as http://127.0.0.1:7878");
    // Paths are appended to it, and would become a part of the last parameter.
    ensure!(!url.contains(['?', '#']), "it cannot have parameters; name graphs with FROM or USING");
    Ok(url.into())
}

/// Among the causes of an error, it makes the command exit with 3.
#[derive(Debug)]
pub struct InDoubt;

impl InDoubt {
    /// For a failure after the command has already changed something.
    pub fn mark(error: anyhow::Error) -> anyhow::Error {
        if error.is::<Self>() { error } else { error.context(Self) }
    }
}

impl std::fmt::Display for InDoubt {
    fn fmt(&self, out: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        out.write_str("the outcome is unknown")
    }
}

/// Keeps the answers of the name server, so that a slow one does not make nodes look silent.
struct RememberedNames;

impl Resolve for RememberedNames {
    fn resolve(&self, name: Name) -> Resolving {
        static NAMES: LazyLock<Names> = LazyLock::new(Names::default);
        Box::pin(async move {
            let found = NAMES.resolve(name.as_str()).await?;
            // The URL's port takes the place of 0.
            Ok(Box::new(found.into_iter().map(|host| SocketAddr::new(host, 0))) as Addrs)
        })
    }
}

/// The system's authorities take long to read, and may be missing, so they are read only if they are needed.
pub fn builder(url: &str, authority: Option<&Path>) -> Result<reqwest::ClientBuilder> {
    let builder = reqwest::Client::builder().dns_resolver(RememberedNames);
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
    fn client_builder(&self) -> Result<reqwest::ClientBuilder> {
        let mut headers = HeaderMap::new();
        if let Some(token) = &self.token {
            headers.insert(AUTHORIZATION, format!("Bearer {}", token.trim()).parse().context("a bad token")?);
        }
        // After a redirect, a refusal would say nothing of the first request, which may have committed.
        Ok(builder(&self.endpoint, self.ca.as_deref())?.default_headers(headers).redirect(Policy::none()))
    }

    /// Fails if the token would cross the network in clear, to a port that does not even speak plain HTTP.
    async fn check_scheme(&self) -> Result<()> {
        let url = Url::parse(&self.endpoint)?;
        if self.token.is_none()
            || url.scheme() == "https"
            || url.host_str().is_some_and(hexad_runtime::is_loopback)
        {
            return Ok(());
        }
        let without_token = builder(&self.endpoint, None)?.redirect(Policy::none()).build()?;
        let probe = async |path| {
            let request = without_token.get(format!("{}{path}", self.base_url()));
            Ok(request.timeout(PING_TIMEOUT * PINGS_MISSED_MAX).send().await?.status())
        };
        hexad_bench::check_plain_http(url.as_str(), "/sparql", probe).await
    }

    /// Awaits `work`, unless the node stops answering pings first. Only the node knows its default timeout.
    async fn attend<T>(&self, work: impl Future<Output = Result<T>>) -> Result<T> {
        let silence = async {
            let mut missed = 0;
            while missed < PINGS_MISSED_MAX {
                tokio::time::sleep(PING_INTERVAL).await;
                let ping = self.request(Method::GET, "/health", Some(PING_TIMEOUT))?.send().await;
                missed = if ping.is_err_and(|error| error.is_timeout()) { missed + 1 } else { 0 };
            }
            bail!("{} has fallen silent", self.base_url())
        };
        tokio::select! {
            biased;
            outcome = work => outcome,
            silent = silence => silent,
        }
    }

    /// A refusal is an error. So is an order that may have been carried out, and that error is [`InDoubt`].
    pub async fn call(&self, method: Method, path: &str) -> Result<Response> {
        self.call_with(method, path, HeaderMap::new()).await
    }

    /// As [`Self::call`], for a tag, token or prefix. The order is dated first, so it cannot undo a later one, wherever it is held up.
    async fn order(&self, method: Method, path: &str) -> Result<Response> {
        self.check_scheme().await?;
        let mut headers = HeaderMap::new();
        let date = async {
            let response = self.request(Method::GET, "/admin/date", Some(CALL_TIMEOUT))?.send().await?;
            // A node that has yet to be upgraded gives none, and a token must be revocable through it too.
            if response.status() != StatusCode::NOT_FOUND {
                let date = checked(response, "").await?.json::<u64>().await;
                headers.insert(
                    SENT_AFTER_HEADER,
                    date.context("the endpoint gave no date; is it hexad?")?.into(),
                );
            }
            Ok(())
        };
        self.attend(date).await?;
        self.call_with(method, path, headers).await
    }

    async fn call_with(&self, method: Method, path: &str, headers: HeaderMap) -> Result<Response> {
        self.check_scheme().await?;
        let mut is_in_doubt = !method.is_safe();
        let request = self.request(method, path, Some(CALL_TIMEOUT))?.headers(headers);
        let exchange = async {
            let response =
                request.send().await.inspect_err(|it| is_in_doubt &= !it.is_connect() && !it.is_builder())?;
            is_in_doubt &=
                response.status().is_server_error() && !response.headers().contains_key(REFUSED_HEADER);
            checked(response, "").await
        };
        let outcome = self.attend(exchange).await;
        if is_in_doubt { outcome.context(InDoubt) } else { outcome }
    }

    /// Gives an order again and again, for as long as the cluster answers that it is under way. It shows what the
    /// cluster says it is waiting for.
    pub async fn see_through(&self, method: Method, path: &str) -> Result<()> {
        let first = self.call(method.clone(), path).await?;
        self.see_through_after(first, method, path).await
    }

    /// As [`Self::see_through`], after the first `response`. The order stands whatever becomes of the later calls.
    pub async fn see_through_after(&self, mut response: Response, method: Method, path: &str) -> Result<()> {
        let mut shown = String::new();
        loop {
            if response.status() != StatusCode::ACCEPTED {
                return confirmed(&response);
            }
            let is_stuck = response.headers().contains_key(ORDER_STUCK);
            let waits = response.text().await.unwrap_or_default();
            ensure!(!is_stuck, "{waits}");
            if waits != shown {
                eprint!("{waits}");
                shown = waits;
            }
            tokio::time::sleep(ORDER_INTERVAL).await;
            response = self.call(method.clone(), path).await.map_err(InDoubt::mark)?;
        }
    }

    fn post_sparql(
        &self,
        content_type: &str,
        text: &str,
        timeout_seconds: Option<f64>,
    ) -> Result<RequestBuilder> {
        Ok(self.post("/sparql", timeout_seconds)?.header(CONTENT_TYPE, content_type).body(text.to_owned()))
    }

    fn post(&self, path: &str, timeout_seconds: Option<f64>) -> Result<RequestBuilder> {
        // The node refuses a timeout that is no duration.
        let timeout = timeout_seconds.and_then(|seconds| Duration::try_from_secs_f64(seconds).ok());
        // One of more than a century is as good as none, and could overflow the clock.
        let timeout = timeout.filter(|it| it.as_secs() <= u32::MAX.into());
        let request = self.request(Method::POST, path, timeout.map(|it| it + TIMEOUT_GRACE))?;
        Ok(request.query(&[("timeout", timeout_seconds)]))
    }

    /// A request that fails once the node has sent nothing for `silence_max`.
    fn request(&self, method: Method, path: &str, silence_max: Option<Duration>) -> Result<RequestBuilder> {
        let mut builder = self.client_builder()?;
        if let Some(silence_max) = silence_max {
            builder = builder.read_timeout(silence_max);
        }
        Ok(builder.build()?.request(method, format!("{}{path}", self.base_url())))
    }
}

#[derive(Deserialize)]
struct Problem {
    detail: String,
    line: Option<usize>,
    column: Option<usize>,
    /// Of an analysis that did not finish.
    stages: Option<serde_json::Value>,
}

/// A node says with a 204 that an order has been carried out. A 200 is a proxy's own page.
fn confirmed(response: &Response) -> Result<()> {
    let status = response.status();
    ensure!(status == StatusCode::NO_CONTENT, "the endpoint answered {status}, not 204; is it hexad?");
    Ok(())
}

/// Turns a refusal into an error, which points at the place in `text` if the node named one.
async fn checked(response: Response, text: &str) -> Result<Response> {
    let status = response.status();
    if status.is_success() {
        return Ok(response);
    }
    match response.json().await {
        Ok(Problem { detail, line: Some(line), column: Some(column), .. }) => {
            bail!("{detail}\n{}", text::point_at(text, line, column))
        }
        Ok(Problem { detail, .. }) if status == StatusCode::NOT_FOUND => {
            bail!(
                "{detail} ({status}). If that node runs an earlier version of hexad, upgrade the cluster first"
            )
        }
        Ok(Problem { detail, stages: Some(stages), .. }) => {
            bail!("{detail} ({status}). Its stages so far:\n{stages:#}")
        }
        Ok(Problem { detail, .. }) => bail!("{detail} ({status})"),
        Err(_) if status.is_redirection() => {
            bail!("the endpoint answered {status}; give the URL that it leads to")
        }
        Err(_) => bail!("the endpoint answered {status}"),
    }
}

#[test]
fn an_endpoint_with_parameters_is_refused() {
    assert!(parse_endpoint("http://host:7878/sparql").is_ok());
    assert!(parse_endpoint("http://host:7878/sparql?default-graph-uri=http://e/g").is_err());
    assert!(parse_endpoint("http://host:7878/#query").is_err());
}
