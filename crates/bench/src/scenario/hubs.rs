//! Hub terms: objects, and a subject, with more edges than one shard should bear.

use std::collections::BTreeMap;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result};
use futures::stream::{self, StreamExt, TryStreamExt};

use super::inspector::largest;
use super::{Findings, Inspector};
use crate::dice::Dice;
use crate::graph::{Kind, YEARS};
use crate::workload::{Class, Query};

const EDGES_PER_WRITE: u64 = 5000;
const WRITERS: usize = 8;
const READERS: usize = 64;
/// A partial aggregate is counted on each leg: to its cell's head, to another cell, and to its shard there.
const LEGS_MAX: f64 = 3.0;
const SPREADING_TIME_MAX: Duration = Duration::from_secs(60);

pub async fn run(inspector: &Inspector<'_>, findings: &mut Findings) -> Result<()> {
    type_patterns(inspector, findings).await?;
    let bytes = inspector.metric("hexad_replica_disk_bytes").await?;
    let mean = bytes.iter().sum::<f64>() / bytes.len() as f64;
    findings.at_most("bytes on the fullest node, over the mean", largest(bytes) / mean, 1.5);
    popular_constant(inspector, findings).await?;
    // Each run has a name space of its own, so that it can be repeated on one store.
    let run = format!("urn:scenario:{}", SystemTime::UNIX_EPOCH.elapsed()?.as_secs());
    rising_hub(inspector, findings, &run).await?;
    huge_subject(inspector, findings, &run).await
}

async fn type_patterns(inspector: &Inspector<'_>, findings: &mut Findings) -> Result<()> {
    let graph = &inspector.session.graph;
    let compound = inspector.iri(Kind::Compound, graph.draw(Kind::Compound, &mut Dice::new(graph.seed())));
    let star = |types: &str| format!("SELECT * {{ ?x lg:mentions {compound}; {types} lg:year ?year }}");
    let (typed, plain) =
        (inspector.cost(&star("a lg:Paper, lg:Entity;")).await?, inspector.cost(&star("")).await?);
    findings.at_most("rows that a star with two type patterns ships", typed.rows_shipped, plain.rows_shipped);

    let by_year = "SELECT ?year (COUNT(*) AS ?n) { ?x a lg:Paper, lg:Entity; lg:year ?year } GROUP BY ?year";
    let queries = [
        ("counting a class", "SELECT (COUNT(*) AS ?n) { ?x a lg:Paper }", 1.0),
        ("grouping a star over a class", by_year, f64::from(YEARS) + 1.0),
    ];
    // Every paper has a year, whether it was generated or written later.
    let papers = inspector.count("?x lg:year ?year").await?;
    for (what, query, groups) in queries {
        let began = Instant::now();
        findings.exactly(format!("{what}: papers"), inspector.number(query).await?, papers);
        findings.note(format!("{what}: ms"), began.elapsed().as_secs_f64() * 1000.0);
        let cost = inspector.cost(query).await?;
        findings.at_least(format!("{what}: nodes"), cost.nodes_touched, inspector.shards);
        findings.at_most(
            format!("{what}: rows shipped"),
            cost.rows_shipped,
            groups * inspector.shards * LEGS_MAX,
        );
    }
    Ok(())
}

async fn popular_constant(inspector: &Inspector<'_>, findings: &mut Findings) -> Result<()> {
    const RECEIVED: &str = "hexad_network_received_messages_total";
    let graph = &inspector.session.graph;
    let query = Query::draw(graph, Class::CompoundStar, &mut Dice::new(graph.seed())).text(graph);
    let before = inspector.metric(RECEIVED).await?;
    let reads = stream::iter(0..3000).map(|_| inspector.session.client.query(query.clone(), false));
    reads.buffer_unordered(READERS).try_for_each(async |_| Ok(())).await?;

    let mut zones: BTreeMap<&str, f64> = BTreeMap::new();
    for (((zone, _), after), before) in
        inspector.nodes.iter().zip(inspector.metric(RECEIVED).await?).zip(before)
    {
        *zones.entry(zone).or_default() += after - before;
    }
    let mean = zones.values().sum::<f64>() / zones.len() as f64;
    findings.at_most(
        "one popular constant: the busiest zone's messages, over the mean",
        largest(zones.into_values()) / mean,
        2.0,
    );
    Ok(())
}

/// Writes edges to one object until it is far past any threshold, and counts them after every write.
async fn rising_hub(inspector: &Inspector<'_>, findings: &mut Findings, run: &str) -> Result<()> {
    let writes = (inspector.session.graph.triples() / 1000 / EDGES_PER_WRITE).max(20);
    let pattern = format!("?x <{run}:likes> <{run}:star>");
    let (mut wrong, mut slowest) = (0, Duration::ZERO);
    let mut check = async |edges: u64| {
        let began = Instant::now();
        wrong += u32::from(inspector.count(&pattern).await? != edges as f64);
        slowest = slowest.max(began.elapsed());
        anyhow::Ok(())
    };
    let hubs = async || inspector.cluster().await?["hubs"].as_u64().context("no number of hubs");
    let hubs_before = hubs().await?;
    for write in 0..writes {
        let edge = |edge| format!("<{run}:fan:{write}:{edge}> <{run}:likes> <{run}:star> .");
        let edges: String = (0..EDGES_PER_WRITE).map(edge).collect();
        inspector.update(format!("INSERT DATA {{ {edges} }}"), &format!("{run}:hub:{write}")).await?;
        check((write + 1) * EDGES_PER_WRITE).await?;
    }
    let began = Instant::now();
    while hubs().await? == hubs_before && began.elapsed() < SPREADING_TIME_MAX {
        check(writes * EDGES_PER_WRITE).await?;
    }
    // The entries move in the seconds after it was named.
    let named = Instant::now();
    while named.elapsed() < SPREADING_TIME_MAX / 6 {
        check(writes * EDGES_PER_WRITE).await?;
    }
    findings.at_least("a rising object: new hubs", (hubs().await? - hubs_before) as f64, 1.0);
    findings.exactly("a rising object: wrong counts", wrong.into(), 0.0);
    findings.at_most("a rising object: the slowest count, ms", slowest.as_secs_f64() * 1000.0, 1000.0);
    Ok(())
}

async fn huge_subject(inspector: &Inspector<'_>, findings: &mut Findings, run: &str) -> Result<()> {
    // Five million at the size that the scenario is meant for.
    let writes = (inspector.session.graph.triples() / 40 / EDGES_PER_WRITE).clamp(1, 1000);
    let began = Instant::now();
    let write = async |write: u64| {
        let edge = |edge| format!("<{run}:list> <{run}:has> <{run}:fan:{write}:{edge}> .");
        let edges: String = (0..EDGES_PER_WRITE).map(edge).collect();
        inspector.update(format!("INSERT DATA {{ {edges} }}"), &format!("{run}:list:{write}")).await
    };
    stream::iter(0..writes).map(write).buffer_unordered(WRITERS).try_collect::<()>().await?;
    let edges = (writes * EDGES_PER_WRITE) as f64;
    findings.note("a huge subject: edges written a second", edges / began.elapsed().as_secs_f64());

    let (members, fans) = (format!("<{run}:list> <{run}:has> ?x ."), format!("?x <{run}:likes> ?star ."));
    findings.exactly("a huge subject: edges", inspector.count(&members).await?, edges);
    let (began, both) = (Instant::now(), inspector.count(&fans).await?.min(edges));
    findings.exactly("a huge subject: joined with a hub", inspector.count(&(members + &fans)).await?, both);
    findings.note("a huge subject: joined with a hub, ms", began.elapsed().as_secs_f64() * 1000.0);
    Ok(())
}
