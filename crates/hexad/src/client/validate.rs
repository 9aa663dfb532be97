//! `hexad validate`.

use std::io::Write;
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, Result, bail};
use reqwest::header::CONTENT_TYPE;

use super::{Endpoint, checked};

/// The status of any failure, so that a script can tell it from data that does not conform.
pub const FAILED: u8 = 2;

#[derive(clap::Args)]
#[command(
    after_help = "Exit status 0: the data conforms; 1: it does not; 2: it could not be validated, or nothing was checked."
)]
pub struct Args {
    /// The shapes, in any syntax of triples that `hexad load` reads
    #[arg(long, value_name = "FILE")]
    shapes: PathBuf,
    /// The graph to validate, or `union` for all; several are merged [default: the default graph]
    #[arg(long, value_name = "IRI")]
    graph: Vec<String>,
    /// Validate the snapshot of this commit or tag, and not the latest
    #[arg(long, value_name = "COMMIT|TAG")]
    at: Option<String>,
    /// The most results to report [default: 10000]
    #[arg(long, value_name = "N")]
    limit: Option<u64>,
    /// Give up after this long [default: the node's, which is 60]
    #[arg(long, value_name = "SECONDS")]
    timeout: Option<f64>,
    #[command(flatten)]
    endpoint: Endpoint,
}

pub async fn run(args: Args) -> Result<ExitCode> {
    let name = args.shapes.to_string_lossy();
    let shapes = std::fs::read(&args.shapes).with_context(|| format!("cannot read {name}"))?;
    hexad_formats::refuse_by_name(&name)?;
    let media_type = hexad_formats::format_of_name(&name).map_or("text/turtle", |format| format.media_type());
    let graphs = if args.graph.is_empty() { vec!["default".into()] } else { args.graph };
    let text = String::from_utf8(shapes.clone()).unwrap_or_default();
    let request = (args.endpoint.post("/shacl", args.timeout)?.header(CONTENT_TYPE, media_type).body(shapes))
        .query(&Vec::from_iter(graphs.iter().map(|graph| ("graph", graph))))
        .query(&[("at", args.at), ("limit", args.limit.map(|it| it.to_string()))]);
    args.endpoint.check_scheme().await?;
    let exchange = async {
        let response = checked(request.send().await?, &text).await?;
        Ok((response.headers().clone(), response.bytes().await.context("the report is incomplete")?))
    };
    let (headers, report) = args.endpoint.attend(exchange).await?;
    let header = |name| headers.get(name).and_then(|value| value.to_str().ok());
    let conforms = header("hexad-conforms").context("the answer has no verdict; is it hexad?")? == "true";
    let mut out = std::io::stdout().lock();
    out.write_all(&report).and_then(|()| out.flush())?;
    if let Some(warning) = header("hexad-warning").filter(|it| it.starts_with(hexad_server::NOTHING_CHECKED))
    {
        bail!("{warning}");
    }
    header("hexad-warning").inspect(|warning| eprintln!("warning: {warning}."));
    let verdict = if conforms { "conforms" } else { "does not conform" };
    eprintln!("The data {verdict} at commit {}.", header("hexad-commit").unwrap_or_default());
    Ok(ExitCode::from(u8::from(!conforms)))
}
