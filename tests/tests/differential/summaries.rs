//! Groups, top-k and filters on text at the end of a few hops. The planner moves labels, ranks and filters about among those.

use anyhow::{Context, Result, ensure};
use hexad_tests::Cluster;
use hexad_tests::answers::Endpoint;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use super::{Fuzzer, PROLOGUE, number, store_of};

const NODES: usize = 60;
const ROUNDS_MAX: usize = 3_000;
/// Steps that some plan must have had, each in one stage and in this order.
const REWRITES: [&[&str]; 3] = [
    &["group by (?c)", "best first", "label>"],
    &["best first by ?k", "filter on ?l", "top "],
    &["p> ?b ?c", "?a)", "send to the shard of ?c"],
];

/// A node may have no label or several, so the largest groups may be no solutions, or more than one.
fn triples(random: &mut StdRng) -> String {
    let mut text = String::new();
    for node in 0..NODES {
        for _ in 0..4 {
            text += &format!(":n{node} :p :n{} . ", random.random_range(0..NODES));
        }
        for predicate in ["label", "name"].repeat(2) {
            if random.random() {
                text += &format!(":n{node} :{predicate} 't{}' . ", random.random_range(0..40));
            }
        }
        let kind = ["1", "1.0", "2", "3", "4", "5", "6", "'text'"].choose(random).expect("there are some");
        text += &format!(":n{node} :kind {kind} . ");
    }
    text
}

fn query(random: &mut StdRng) -> String {
    let start = format!(":n{} :p ?a . ?a :p ?b . ?b :p ?c .", random.random_range(0..NODES));
    let mut pick = |options: &[&'static str]| *options.choose(random).expect("there are some");
    let more = pick(&[
        "",
        "",
        "FILTER(?a != ?c)",
        "FILTER(CONTAINS(?l, '1'))",
        "?b :name ?m FILTER(CONTAINS(?m, '2')) FILTER(CONTAINS(?l, '1'))",
        "?c :name ?m FILTER(CONTAINS(?m, '2')) FILTER(CONTAINS(?l, '1'))",
        "{ ?c :name ?m FILTER(CONTAINS(?m, '2')) } UNION { ?c :label ?m FILTER(CONTAINS(?m, '3')) }",
    ]);
    let count = pick(&["COUNT(*)", "COUNT(DISTINCT ?b)", "MAX(?b)"]);
    let (head, tail) = match pick(&["labelled", "labelled", "groups", "top"]) {
        "labelled" => (
            format!("?c ?l ({count} AS ?n)"),
            format!(
                "GROUP BY ?c ?l {} ORDER BY {} ?c ?l",
                pick(&["", "HAVING(COUNT(*) > 1)"]),
                pick(&["?n", "DESC(?n)"])
            ),
        ),
        "groups" => {
            return format!("{PROLOGUE} SELECT ?c (COUNT(DISTINCT ?a) AS ?n) {{ {start} }} GROUP BY ?c");
        }
        _ => (
            pick(&["DISTINCT ?c ?k", "DISTINCT ?c ?k ?l", "?c (?k AS ?n)"]).into(),
            format!("ORDER BY {}", pick(&["DESC(?k) ?c", "?l ?c", "?n ?c"])),
        ),
    };
    let limit = pick(&["1", "3", "10 OFFSET 2"]);
    format!("{PROLOGUE} SELECT {head} {{ {start} ?c :label ?l; :kind ?k . {more} }} {tail} LIMIT {limit}")
}

#[test]
fn after_hops() -> Result<()> {
    let builder = Cluster::builder().nodes(2).flag("--zones=1").flag("--shards=3");
    let mut fuzzer = Fuzzer::on(builder.set("scramble_plans", "true").set("batch_rows_max", "4"))?;
    let mut random = StdRng::seed_from_u64(number("HEXAD_FUZZ_SEED", 0) as u64);
    let store = store_of(PROLOGUE, &triples(&mut random))?;
    fuzzer.load(&store)?;
    let mut unseen = REWRITES.to_vec();
    let rounds = number("HEXAD_FUZZ_QUERIES", 400);
    // Plans are drawn at random, so a rare one may take longer to come.
    for round in 0..rounds.max(ROUNDS_MAX) {
        if round >= rounds && unseen.is_empty() {
            break;
        }
        let text = query(&mut random);
        fuzzer.check(&text, &store).with_context(|| text.clone())?;
        let analyzing =
            Endpoint { parameters: "explain=analyze", ..fuzzer.endpoint().context("no cluster")? };
        let analysis = analyzing.fetch(&text, "*/*")?.json();
        for stage in analysis["stages"].as_array().context("no stages")? {
            let steps = stage["steps"].to_string();
            let after = |at: usize, step: &&str| Some(at + steps[at..].find(step)?);
            unseen.retain(|wanted| wanted.iter().try_fold(0, after).is_none());
        }
    }
    ensure!(unseen.is_empty(), "no plan had {unseen:?}");
    Ok(())
}
