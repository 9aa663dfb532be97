//! `hexad audit`.

use std::collections::VecDeque;
use std::io::{BufWriter, Write, stdout};
use std::time::SystemTime;

use anyhow::{Context, Result, ensure};
use futures::{StreamExt, stream};
use hexad_model::{GraphRule, NodeId};
use hexad_server::{AuditNodes, AuditPage, AuditRecord};
use humantime_serde::re::humantime;
use reqwest::Method;

use super::{CALL_TIMEOUT, Endpoint, checked};

const NODES_AT_ONCE: usize = 32;

#[derive(clap::Args)]
#[command(
    after_help = "The nodes need the setting http.audit_keep. The exit status is 1 if any could not be asked."
)]
pub struct Args {
    /// Only what could have read this graph: an IRI, a prefix that ends in `*`, or `default`
    #[arg(long, value_name = "GRAPH")]
    graph: Vec<GraphRule>,
    /// Only the requests of the token with this name, or of this address
    #[arg(long, value_name = "NAME")]
    user: Option<String>,
    /// Only those since this time in UTC, such as 2026-01-31 or 2026-01-31T12:00:00Z, or within this long, such as 2h
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    since: Option<SystemTime>,
    /// Only the queries and updates with exactly this text
    #[arg(long, value_name = "TEXT")]
    query: Option<String>,
    /// Print one JSON object a line
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    endpoint: Endpoint,
}

impl Args {
    /// As the nodes write times, which sort as texts.
    fn since_text(&self) -> Option<String> {
        self.since.map(|it| humantime::format_rfc3339_micros(it).to_string())
    }
}

fn parse_time(text: &str) -> Result<SystemTime> {
    let ago = humantime::parse_duration(text).ok().and_then(|ago| SystemTime::now().checked_sub(ago));
    let text = text.trim_end_matches("+00:00");
    let times =
        [text.to_owned(), format!("{text}T00:00:00")].map(|it| humantime::parse_rfc3339_weak(&it).ok());
    let time = ago
        .or(times[0])
        .or(times[1])
        .context("write a time in UTC, such as 2026-01-31T12:00:00Z, or a length such as 2h")?;
    Ok(time.max(SystemTime::UNIX_EPOCH))
}

/// One node's records, which are in the order of their times.
struct Source {
    node: NodeId,
    /// The time before which it has none, once it has answered.
    begins: Option<String>,
    records: VecDeque<AuditRecord>,
    /// Where its next page begins, if it has one.
    next: Option<String>,
    failure: Option<anyhow::Error>,
}

impl Source {
    /// Afterwards it has a record, or never will.
    async fn fill(&mut self, args: &Args, client: &reqwest::Client) {
        while self.records.is_empty()
            && let Some(after) = self.next.take()
        {
            let request = (client.get(format!("{}/admin/audit/{}", args.endpoint.base_url(), self.node)))
                .query(&[
                    ("after", &Some(after)),
                    ("user", &args.user),
                    ("query", &args.query),
                    ("since", &args.since_text()),
                ])
                .query(&Vec::from_iter(args.graph.iter().map(|rule| ("graph", rule.to_string()))));
            let page =
                async { anyhow::Ok(checked(request.send().await?, "").await?.json::<AuditPage>().await?) };
            match page.await {
                Ok(page) => {
                    self.begins.get_or_insert(page.begins);
                    (self.records, self.next) = (page.records.into(), page.next);
                }
                Err(error) => self.failure = Some(error),
            }
        }
    }
}

pub async fn run(args: Args) -> Result<()> {
    let AuditNodes { members, retired } =
        args.endpoint.call(Method::GET, "/admin/audit").await?.json().await?;
    let client = args.endpoint.client_builder()?.read_timeout(CALL_TIMEOUT).build()?;
    let source = |node| Source {
        node,
        begins: None,
        records: VecDeque::new(),
        next: Some("0-0".into()),
        failure: None,
    };
    let mut sources = Vec::from_iter(members.into_iter().map(source));
    stream::iter(&mut sources).for_each_concurrent(NODES_AT_ONCE, |source| source.fill(&args, &client)).await;
    let mut out = BufWriter::new(stdout().lock());
    while let Some(oldest) = sources
        .iter_mut()
        .filter(|it| !it.records.is_empty())
        .min_by(|a, b| a.records[0].time.cmp(&b.records[0].time))
    {
        match oldest.records.pop_front() {
            Some(record) if args.json => writeln!(out, "{}", serde_json::to_string(&record)?)?,
            Some(AuditRecord { time, node, user, method, route, status, commit, graphs, count, .. }) => {
                let commit = commit.map_or("-".into(), |it| it.to_string());
                let what = count.map_or_else(
                    || format!("{method} {route}  {commit}  {}", graphs.join(" ")),
                    |it| format!("{it} further refusals"),
                );
                // A JWT's subject may have characters that a terminal obeys.
                writeln!(
                    out,
                    "{time}  node {node}  {}  {status}  {}",
                    user.escape_debug(),
                    what.trim_end().escape_debug()
                )?;
            }
            None => {}
        }
        oldest.fill(&args, &client).await;
    }
    out.flush()?;
    for node in retired {
        eprintln!(
            "warning: the list lacks the records of node {node}, which has been retired; they are in audit/ in its folder"
        );
    }
    let failures = Vec::from_iter(
        sources.iter().filter_map(|it| Some(format!("node {}: {:#}", it.node, it.failure.as_ref()?))),
    );
    ensure!(
        failures.is_empty(),
        "the list lacks the records of nodes that could not be asked:\n{}",
        failures.join("\n")
    );
    if let Some(last) = sources.iter().max_by_key(|it| &it.begins).filter(|it| it.begins > args.since_text())
        && let Some(time) = &last.begins
    {
        eprintln!(
            "note: the list is complete only since {time}, when the records of node {} begin",
            last.node
        );
    }
    Ok(())
}
