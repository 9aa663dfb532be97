//! `hexad query`.

use std::io::{IsTerminal, Write};

use anyhow::{Context, Result};
use reqwest::header::{ACCEPT, CONTENT_TYPE};

use super::inference::Inference;
use super::text::Text;
use super::{Endpoint, checked, rows};

#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  hexad query 'SELECT * { ?s ?p ?o } LIMIT 10'
  hexad query --format csv --stream all.rq > all.csv
  hexad query --format parquet all.rq > all.parquet
  hexad query --explain analyze < slow.rq")]
pub struct Args {
    #[command(flatten)]
    text: Text,
    /// How to print the answer [default: table on a terminal; tsv or ntriples in a pipe]
    #[arg(long, value_enum)]
    format: Option<Format>,
    /// Read the snapshot of this commit or tag, and not the latest
    #[arg(long, value_name = "COMMIT|TAG")]
    at: Option<String>,
    /// Print the plan in place of the answer; `analyze` runs it and adds what each stage really did
    #[arg(long, value_parser = ["plan", "analyze"])]
    explain: Option<String>,
    // Off by default, since a client that pages would lose rows. Turn it on for a sample, or for a large cap on an export: it
    // spares the search for the first rows, and their sort. journal/paging.md has the times.
    /// Let a LIMIT without an OFFSET give any rows, which can be quicker than the first page
    #[arg(long, value_parser = ["any"])]
    order: Option<String>,
    // Off by default. The first rows come sooner and the node needs no spool; the gain was not measured. It is off
    // because a failure leaves a part of an answer. Turn it on for very large answers, and check the exit status. See
    // journal/result-writers.md.
    /// Take rows as they are found. A failure then leaves a part of the answer, and the exit status says so
    #[arg(long)]
    stream: bool,
    #[command(flatten)]
    inference: Inference,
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
    Arrow,
    Parquet,
}

impl Format {
    fn accept(self) -> &'static str {
        match self {
            Self::Table => "application/sparql-results+json, text/turtle",
            Self::Json => "application/json",
            Self::Xml => "application/xml",
            Self::Csv => "text/csv",
            Self::Tsv => "text/tab-separated-values, application/n-triples",
            Self::Turtle => "text/turtle",
            Self::Ntriples => "application/n-triples",
            Self::Arrow => "application/vnd.apache.arrow.stream",
            Self::Parquet => "application/vnd.apache.parquet",
        }
    }
}

pub async fn run(args: Args) -> Result<()> {
    let (text, _) = args.text.read()?;
    args.endpoint.check_scheme().await?;
    args.endpoint.attend(print_answer(&args, text)).await
}

async fn print_answer(args: &Args, text: String) -> Result<()> {
    let format =
        args.format.unwrap_or(if std::io::stdout().is_terminal() { Format::Table } else { Format::Tsv });
    let is_binary = matches!(format, Format::Arrow | Format::Parquet) && args.explain.is_none();
    anyhow::ensure!(
        !(is_binary && std::io::stdout().is_terminal()),
        "this format is not for a terminal; send it to a file, with `> FILE`"
    );
    let request = (args
        .endpoint
        .post_sparql("application/sparql-query", &text, args.text.timeout)?
        .header(ACCEPT, format.accept()))
    .query(&[("explain", &args.explain), ("at", &args.at), ("order", &args.order)])
    .query(&[("stream", args.stream)]);
    let mut response = checked(args.inference.add_to(request).send().await?, &text).await?;
    // A proxy's own page must not be printed as the answer.
    anyhow::ensure!(
        response.headers().contains_key("hexad-commit"),
        "the answer names no commit; is it hexad?"
    );
    if let Some(warning) = response.headers().get("hexad-warning").and_then(|it| it.to_str().ok()) {
        eprintln!("warning: {warning}.");
    }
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
pub async fn as_table(endpoint: &Endpoint, text: &str) -> Result<String> {
    let request =
        endpoint.post_sparql("application/sparql-query", text, None)?.header(ACCEPT, Format::Table.accept());
    rows::render(&checked(request.send().await?, text).await?.bytes().await?, text)
}

/// The commit that a query would read now.
pub async fn latest_commit(endpoint: &Endpoint) -> Result<hexad_model::CommitNumber> {
    let request = endpoint.post_sparql("application/sparql-query", "ASK {}", None)?;
    let response = checked(request.send().await?, "").await?;
    Ok(response.headers().get("hexad-commit").context("the answer names no commit")?.to_str()?.parse()?)
}
