//! Hop blow-up: five hops of tenfold fan-out make 100,000 paths, which most queries should never build.

use std::time::Instant;

use anyhow::Result;
use rayon::prelude::*;

use super::inspector::largest;
use super::{Findings, Inspector};
use crate::dice::Dice;
use crate::graph::{Graph, Kind, Link};
use crate::workload::{Class, Query};

/// Figures are totals or means over this many genes, drawn as the main job draws them.
const GENES: usize = 20;

fn chain(gene: &str) -> Vec<String> {
    let rest = [
        "?p1 lg:interactsWith ?p2 .",
        "?c lg:targets ?p2 . ?c a lg:Compound .",
        "?paper lg:mentions ?c .",
        "?paper lg:reportsOn ?t . ?t a lg:Trial .",
    ];
    [format!("{gene} a lg:Gene; lg:encodes ?p1 .")].into_iter().chain(rest.map(String::from)).collect()
}

pub async fn run(inspector: &Inspector<'_>, findings: &mut Findings) -> Result<()> {
    let (graph, mut dice) = (&inspector.session.graph, inspector.session.dice.fork(0));
    let mut draw = |kind| inspector.iri(kind, graph.draw(kind, &mut dice));
    let ends: Vec<_> = (0..GENES).map(|_| (draw(Kind::Gene), draw(Kind::Disease))).collect();
    both_ends(inspector, findings, &ends).await?;
    counting(inspector, findings, &ends).await?;
    all_paths(inspector, findings, &ends).await?;
    small_queries(inspector, findings).await?;
    triangles(inspector, findings).await
}

async fn both_ends(
    inspector: &Inspector<'_>,
    findings: &mut Findings,
    ends: &[(String, String)],
) -> Result<()> {
    let (mut costs, mut differing) = (<[Vec<f64>; 3]>::default(), 0);
    for (gene, disease) in ends {
        let mut patterns = chain(gene);
        // The planner cannot start from a test, so all that it can do is walk forward. The test itself is one
        // seek where the rows end up. A comparison would fetch text, and flatter the planner.
        let forward = patterns.concat() + &format!("FILTER EXISTS {{ ?t lg:condition {disease} }}");
        patterns.push(format!("?t lg:condition {disease} ."));
        let as_written = patterns.concat();
        patterns.reverse();
        let mut answers = Vec::new();
        for (costs, pattern) in costs.iter_mut().zip([as_written, patterns.concat(), forward]) {
            let query = format!("SELECT ?p1 ?p2 ?c ?paper ?t {{ {pattern} }}");
            costs.push(inspector.cost(&query).await?.bytes_shipped);
            let mut rows: Vec<String> =
                inspector.rows(&query).await?.iter().map(ToString::to_string).collect();
            rows.sort_unstable();
            answers.push(rows);
        }
        differing += u32::from(answers[0] != answers[1] || answers[0] != answers[2]);
    }
    let [as_written, reversed, forward] =
        costs.each_ref().map(|costs| costs.iter().sum::<f64>() / GENES as f64);
    let mut ratios: Vec<f64> =
        costs[2].iter().zip(&costs[0]).map(|(forward, planned)| forward / planned).collect();
    ratios.sort_unstable_by(f64::total_cmp);
    findings.note("gene to disease: kB shipped", as_written / 1000.0);
    findings.at_most(
        "gene to disease: the same, written backwards",
        reversed / 1000.0,
        1.2 * as_written / 1000.0,
    );
    findings.at_least(
        "gene to disease: a forward pipeline ships this many times more",
        forward / as_written,
        10.0,
    );
    for (which, ratio) in [("least", 0), ("median", GENES / 2), ("greatest", GENES - 1)] {
        findings.note(format!("gene to disease: the {which} such ratio of one query"), ratios[ratio]);
    }
    findings.exactly("gene to disease: answers that differ between the three", differing.into(), 0.0);
    Ok(())
}

async fn counting(
    inspector: &Inspector<'_>,
    findings: &mut Findings,
    ends: &[(String, String)],
) -> Result<()> {
    let (mut paths, mut reached, mut rows, mut distinct_rows) = (0.0, 0.0, 0.0, 0.0);
    let (mut bytes, mut entry_bytes) = (0.0, 0.0);
    for (gene, _) in ends {
        let hops = chain(gene);
        for (length, end) in (1..).zip(["?p1", "?p2", "?c", "?paper", "?t"]) {
            let pattern = hops[..length].concat();
            reached +=
                inspector.number(&format!("SELECT (COUNT(DISTINCT {end}) AS ?n) {{ {pattern} }}")).await?;
        }
        let pattern = hops.concat();
        paths += inspector.count(&pattern).await?;
        rows += inspector.cost(&format!("SELECT (COUNT(*) AS ?n) {{ {pattern} }}")).await?.rows_shipped;
        distinct_rows +=
            inspector.cost(&format!("SELECT (COUNT(DISTINCT ?t) AS ?n) {{ {pattern} }}")).await?.rows_shipped;
        let top =
            format!("SELECT ?c (COUNT(*) AS ?n) {{ {pattern} }} GROUP BY ?c ORDER BY DESC(?n) ?c LIMIT 20");
        let cost = inspector.cost(&top).await?;
        (bytes, entry_bytes) = (bytes + cost.bytes_shipped, entry_bytes + cost.entry_node_bytes_in);
    }
    findings.note("paths from a gene", paths / GENES as f64);
    findings.note("distinct nodes on them", reached / GENES as f64);
    findings.at_most("counting paths: rows shipped for each distinct node", rows / reached, 3.0);
    findings.at_most(
        "counting distinct ends: rows shipped for each distinct node",
        distinct_rows / reached,
        3.0,
    );
    findings.at_most(
        "evidence count: % of the bytes that go to the entry node",
        100.0 * entry_bytes / bytes,
        5.0,
    );
    Ok(())
}

/// Also holds `explain`'s count against the transport's, which sees every frame whatever it is for.
async fn all_paths(
    inspector: &Inspector<'_>,
    findings: &mut Findings,
    ends: &[(String, String)],
) -> Result<()> {
    const SENT: &str = "hexad_network_sent_messages_total";
    let query = |gene: &str| format!("SELECT ?c ?t {{ {} }}", chain(gene).concat());
    let mut explained = 0.0;
    for (gene, _) in ends {
        explained += inspector.cost(&query(gene)).await?.messages;
    }
    let before = inspector.total(SENT).await?;
    for (gene, _) in ends {
        inspector.session.client.query(super::inspector::with_prefixes(&query(gene)), false).await?;
    }
    let sent = inspector.total(SENT).await? - before;
    let for_each_shard = |messages: f64| messages / GENES as f64 / inspector.shards;
    findings.at_most("all paths: messages for each shard", for_each_shard(explained), 15.0);
    findings
        .note("all paths: the same by the transport, with the cluster's idle traffic", for_each_shard(sent));
    Ok(())
}

async fn small_queries(inspector: &Inspector<'_>, findings: &mut Findings) -> Result<()> {
    let (graph, mut dice) = (&inspector.session.graph, Dice::new(inspector.session.graph.seed()));
    for class in [Class::Lookup, Class::CompoundStar] {
        let mut excess = Vec::new();
        for _ in 0..GENES {
            let query = Query::draw(graph, class, &mut dice).text(graph);
            let rows = inspector.rows(&query).await?;
            let cells = rows.iter().filter_map(|row| row.as_object()).flat_map(|row| row.values());
            let terms: std::collections::BTreeSet<String> = cells.map(ToString::to_string).collect();
            // Besides the answer's terms, there are the entry node and the query's own entity.
            excess.push(inspector.cost(&query).await?.nodes_touched - terms.len() as f64 - 2.0);
        }
        findings.at_most(
            format!("{class}: nodes touched beyond one for each term, at worst"),
            largest(excess),
            0.0,
        );
    }
    Ok(())
}

/// Every triangle in the graph. The main job's writes add no interactions, so the generator knows them all.
async fn triangles(inspector: &Inspector<'_>, findings: &mut Findings) -> Result<()> {
    let began = Instant::now();
    let found = inspector.count("?p lg:interactsWith ?a, ?b . ?a lg:interactsWith ?b").await?;
    findings.note("all triangles: ms", began.elapsed().as_secs_f64() * 1000.0);
    findings.exactly("all triangles", found, count_triangles(&inspector.session.graph) as f64);
    Ok(())
}

fn count_triangles(graph: &Graph) -> usize {
    let from = |protein| {
        let near = graph.links(Link::InteractsWith, protein);
        let far = near.iter().flat_map(|&next| graph.links(Link::InteractsWith, next));
        far.filter(|end| near.contains(end)).count()
    };
    (0..graph.count(Kind::Protein)).into_par_iter().map(from).sum()
}
