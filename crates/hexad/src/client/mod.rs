//! `hexad query` and `hexad update`, and what every command needs to talk to a node.

mod bulk;
mod rows;
pub mod token;

use std::io::{IsTerminal, Write};
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, Result, anyhow, bail};
pub use bulk::Bulk;
use reqwest::header::{ACCEPT, AUTHORIZATION, CONTENT_TYPE, HeaderMap};
use reqwest::{Method, RequestBuilder, Response, StatusCode};
pub use rows::table;
use serde::Deserialize;

const OUTCOME_UNKNOWN: u8 = 3;
/// How much of a long line is shown on either side of a syntax error.
const CONTEXT_CHARS: usize = 60;

#[derive(Clone, clap::Args)]
pub struct Endpoint {
    /// Any node's base URL
    #[arg(long, value_name = "URL", env = "HEXAD_ENDPOINT", default_value = "http://127.0.0.1:7878")]
    pub endpoint: String,
    /// The token, if the cluster needs one
    #[arg(long, env = "HEXAD_TOKEN", hide_env_values = true)]
    pub token: Option<String>,
    /// The cluster's ca.pem, if it has certificates of its own
    #[arg(long, value_name = "FILE", env = "HEXAD_CA")]
    pub ca: Option<PathBuf>,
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
    pub fn base_url(&self) -> &str {
        self.endpoint.trim_end_matches('/').trim_end_matches("/sparql")
    }

    /// It sends the token with every request.
    pub fn client(&self) -> Result<reqwest::Client> {
        let mut headers = HeaderMap::new();
        if let Some(token) = &self.token {
            headers.insert(AUTHORIZATION, format!("Bearer {}", token.trim()).parse().context("a bad token")?);
        }
        Ok(builder(&self.endpoint, self.ca.as_deref())?.default_headers(headers).build()?)
    }

    pub fn request(&self, method: Method, path: &str) -> Result<RequestBuilder> {
        Ok(self.client()?.request(method, format!("{}{path}", self.base_url())))
    }
}

#[derive(clap::Args)]
pub struct Text {
    /// The text itself, or a file that holds it. With `-` or nothing, standard input
    #[arg(value_name = "TEXT|FILE")]
    text: Option<String>,
    /// A file that holds the text
    #[arg(long, short, conflicts_with = "text")]
    file: Option<PathBuf>,
    /// How long it may take [default: the node's setting, 60]
    #[arg(long, value_name = "SECONDS")]
    timeout: Option<f64>,
}

impl Text {
    fn read(&self) -> Result<String> {
        let named = self.text.as_ref().map(PathBuf::from).filter(|path| path.exists());
        if let Some(path) = self.file.clone().or(named) {
            return std::fs::read_to_string(&path).with_context(|| format!("cannot read {}", path.display()));
        }
        match self.text.as_deref() {
            None | Some("-") => Ok(std::io::read_to_string(std::io::stdin())?),
            Some(word) if !word.contains([' ', '\n', '\t', '{', '<']) => bail!("there is no file {word}"),
            Some(text) => Ok(text.into()),
        }
    }
}

#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  hexad query 'SELECT * { ?s ?p ?o } LIMIT 10'
  hexad query --format csv --stream all.rq > all.csv
  hexad query --explain analyze < slow.rq")]
pub struct QueryArgs {
    #[command(flatten)]
    text: Text,
    /// [default: table on a terminal; tsv or turtle in a pipe]
    #[arg(long, value_enum)]
    format: Option<Format>,
    /// Print the plan in place of the answer; `analyze` runs it and adds what each stage really did
    #[arg(long, value_parser = ["plan", "analyze"])]
    explain: Option<String>,
    /// Take rows as they are found. A failure then leaves a part of the answer, and the exit status says so
    #[arg(long)]
    stream: bool,
    #[command(flatten)]
    endpoint: Endpoint,
}

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
enum Format {
    Table,
    Json,
    Xml,
    Csv,
    Tsv,
    Turtle,
    Ntriples,
}

impl Format {
    fn accept(self) -> &'static str {
        match self {
            Self::Table => "application/sparql-results+json, text/turtle",
            Self::Json => "application/json",
            Self::Xml => "application/xml",
            Self::Csv => "text/csv",
            Self::Tsv => "text/tab-separated-values, text/turtle",
            Self::Turtle => "text/turtle",
            Self::Ntriples => "application/n-triples",
        }
    }
}

pub async fn query(args: QueryArgs) -> Result<()> {
    let format =
        args.format.unwrap_or(if std::io::stdout().is_terminal() { Format::Table } else { Format::Tsv });
    let text = args.text.read()?;
    let request = (post(&args.endpoint, "application/sparql-query", &text)?.header(ACCEPT, format.accept()))
        .query(&[("explain", &args.explain)])
        .query(&[("timeout", args.text.timeout)])
        .query(&[("stream", args.stream)]);
    let mut response = checked(request.send().await?, &text).await?;
    let mut out = std::io::stdout().lock();
    if args.explain.is_some() {
        return Ok(writeln!(out, "{:#}", response.json::<serde_json::Value>().await?)?);
    }
    let is_rows =
        response.headers().get(CONTENT_TYPE).is_some_and(|it| it == "application/sparql-results+json");
    if format == Format::Table && is_rows {
        return Ok(writeln!(out, "{}", rows::render(&response.bytes().await?, &text)?)?);
    }
    while let Some(chunk) = response.chunk().await.context("the answer is incomplete")? {
        out.write_all(&chunk)?;
    }
    Ok(out.flush()?)
}

/// For the demo.
pub async fn query_as_table(endpoint: &Endpoint, text: &str) -> Result<String> {
    let request = post(endpoint, "application/sparql-query", text)?.header(ACCEPT, Format::Table.accept());
    rows::render(&checked(request.send().await?, text).await?.bytes().await?, text)
}

#[derive(clap::Args)]
#[command(after_help = "Exit status 0: committed; 1: nothing changed; 3: the outcome is unknown.")]
pub struct UpdateArgs {
    #[command(flatten)]
    text: Text,
    /// Sent again with the same key within ten minutes, the update is applied once [default: a random one]
    #[arg(long, value_name = "KEY")]
    idempotency_key: Option<String>,
    #[command(flatten)]
    endpoint: Endpoint,
}

pub async fn update(args: UpdateArgs) -> Result<ExitCode> {
    let text = args.text.read()?;
    let key = args.idempotency_key.unwrap_or_else(|| format!("{:032x}", rand::random::<u128>()));
    let request = post(&args.endpoint, "application/sparql-update", &text)?.header("Idempotency-Key", &key);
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

fn post(endpoint: &Endpoint, content_type: &str, text: &str) -> Result<RequestBuilder> {
    Ok(endpoint.request(Method::POST, "/sparql")?.header(CONTENT_TYPE, content_type).body(text.to_owned()))
}

#[derive(Deserialize)]
struct Problem {
    detail: String,
    line: Option<usize>,
    column: Option<usize>,
}

/// Turns a refusal into an error, which points at the place in `text` if the node named one.
pub async fn checked(response: Response, text: &str) -> Result<Response> {
    let status = response.status();
    if status.is_success() {
        return Ok(response);
    }
    match response.json().await {
        Ok(Problem { detail, line: Some(line), column: Some(column) }) => {
            bail!("{detail}\n{}", point_at(text, line, column))
        }
        Ok(Problem { detail, .. }) => bail!("{detail} ({status})"),
        Err(_) => bail!("the endpoint answered {status}"),
    }
}

fn point_at(text: &str, line: usize, column: usize) -> String {
    let skipped = column.saturating_sub(CONTEXT_CHARS + 1);
    let whole = text.lines().nth(line.saturating_sub(1)).unwrap_or_default().replace('\t', " ");
    let shown: String = whole.chars().skip(skipped).take(2 * CONTEXT_CHARS).collect();
    format!("{line:>5} | {shown}\n      | {:>width$}", "^", width = column - skipped)
}
