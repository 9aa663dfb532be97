//! `hexad audit`.

use std::cell::RefCell;
use std::collections::{BTreeMap, VecDeque};
use std::io::{BufWriter, Write, stdout};
use std::time::SystemTime;

use anyhow::{Context, Result, ensure};
use futures::{StreamExt, stream};
use hexad_model::{GraphRule, NodeId};
use hexad_server::{AuditGap, AuditNodes, AuditPage, AuditRecord, AuditSurvey};
use humantime_serde::re::humantime;
use reqwest::Method;

use super::{CALL_TIMEOUT, Endpoint, checked};

const NODES_AT_ONCE: usize = 32;
/// A longer text is posted.
const URL_TEXT_BYTES_MAX: usize = 2 << 10;

#[derive(clap::Args)]
#[command(
    after_help = "The nodes need the setting http.audit_keep. The exit status is 1 if any could not be asked, or if records are known to be missing."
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

/// The files of one node as one node holds them, whose records are in the order of their times.
struct Source {
    holder: NodeId,
    /// `None` for the holder's own files.
    copies_of: Option<NodeId>,
    records: VecDeque<AuditRecord>,
    /// Where its next page begins, if it has one.
    next: Option<String>,
}

impl Source {
    fn new(holder: NodeId, copies_of: Option<NodeId>) -> Self {
        Self { holder, copies_of, records: VecDeque::new(), next: Some("0-0".into()) }
    }
}

struct Listing<'a> {
    args: &'a Args,
    client: reqwest::Client,
    survey: RefCell<AuditSurvey>,
    /// The copies that the nodes have named, and that have yet to be read.
    copies: RefCell<Vec<Source>>,
    failures: RefCell<BTreeMap<NodeId, anyhow::Error>>,
}

impl Listing<'_> {
    async fn page(&self, source: &Source, after: String) -> Result<AuditPage> {
        let (args, client) = (self.args, &self.client);
        let url = format!("{}/admin/audit/{}", args.endpoint.base_url(), source.holder);
        let request = match &args.query {
            Some(text) if text.len() > URL_TEXT_BYTES_MAX => client.post(url).form(&[("query", text)]),
            text => client.get(url).query(&[("query", text)]),
        };
        let request = request
            .query(&[
                ("after", &Some(after)),
                ("copies-of", &source.copies_of.map(|it| it.to_string())),
                ("user", &args.user),
                ("since", &args.since_text()),
            ])
            .query(&Vec::from_iter(args.graph.iter().map(|rule| ("graph", rule.to_string()))));
        Ok(checked(request.send().await?, "").await?.json().await?)
    }

    /// Afterwards the source has a record, or never will.
    async fn fill(&self, source: &mut Source) {
        while source.records.is_empty()
            && let Some(after) = source.next.take()
        {
            match self.page(source, after).await {
                Ok(mut page) => {
                    let copied = page.holdings.iter().flat_map(|it| &it.copies);
                    self.copies
                        .borrow_mut()
                        .extend(copied.map(|&node| Source::new(source.holder, Some(node))));
                    source.next = page.next.take();
                    let node = source.copies_of.unwrap_or(source.holder);
                    source.records = self.survey.borrow_mut().take(node, page).into();
                }
                Err(error) => drop(self.failures.borrow_mut().insert(source.holder, error)),
            }
        }
    }

    async fn open(&self, mut sources: Vec<Source>) -> Vec<Source> {
        stream::iter(&mut sources).for_each_concurrent(NODES_AT_ONCE, |source| self.fill(source)).await;
        sources
    }

    /// Says what the list may lack, and fails if it is known to lack anything.
    fn judge(self, nodes: &AuditNodes) -> Result<()> {
        let (survey, failures) = (self.survey.into_inner(), self.failures.into_inner());
        let since = self.args.since_text().unwrap_or_default();
        let gaps = survey.gaps(nodes, &since).into_iter().filter(|gap| !failures.contains_key(&gap.node));
        let (certain, possible): (Vec<_>, Vec<_>) = gaps.partition(AuditGap::is_certain);
        possible.iter().for_each(|gap| eprintln!("warning: {gap}"));
        if let Some((node, time)) = survey.complete_since(&nodes.members).filter(|(_, time)| **time > *since)
            && failures.is_empty()
        {
            match certain.is_empty() && possible.is_empty() {
                true => eprintln!(
                    "note: the list is complete only since {time}, when the records of node {node} begin"
                ),
                false => eprintln!(
                    "note: the list also lacks anything before {time}, when the records of node {node} begin"
                ),
            }
        }
        let silent = failures.iter().map(|(node, error)| {
            format!("node {node} could not be asked, so the list has only what others have copied: {error:#}")
        });
        let lacks = Vec::from_iter(silent.chain(certain.iter().map(AuditGap::to_string)));
        ensure!(lacks.is_empty(), "the list is incomplete:\n{}", lacks.join("\n"));
        Ok(())
    }
}

pub async fn run(args: Args) -> Result<()> {
    let nodes: AuditNodes = args.endpoint.call(Method::GET, "/admin/audit").await?.json().await?;
    let client = args.endpoint.client_builder()?.read_timeout(CALL_TIMEOUT).build()?;
    let (survey, copies, failures) = Default::default();
    let listing = Listing { args: &args, client, survey, copies, failures };
    let mut sources = listing.open(nodes.members.iter().map(|&node| Source::new(node, None)).collect()).await;
    sources.extend(listing.open(listing.copies.take()).await);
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
        listing.fill(oldest).await;
    }
    out.flush()?;
    listing.judge(&nodes)
}
