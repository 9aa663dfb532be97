//! Top-k over stars with enough rows, and enough ties, to be ranked by text and to get a quota for each task.

use anyhow::{Context, Result, ensure};
use hexad_tests::Cluster;
use hexad_tests::answers::Endpoint;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use super::{Fuzzer, PROLOGUE, number, store_of};

const ITEMS: usize = 150;

/// Some items lack a title, so the best rows may be no solutions. One has many, so a quota may be too small.
fn triples(items: std::ops::Range<usize>, random: &mut StdRng) -> String {
    let mut text = String::new();
    for item in items {
        // Some differ only beyond the start of a term that is compared.
        let name = format!(":{}n{item}", if item % 7 == 0 { "a".repeat(300) } else { String::new() });
        let year = ["1", "1.0", "2", "2", "3", "3", "3", "'text'"].choose(random).expect("there are some");
        text += &format!("{name} :in :set; :year {year} . ");
        for title in 0..if item == 0 { 25 } else { random.random_range(0..3) } {
            text += &format!("{name} :title 't{title}' . ");
        }
        if random.random() {
            text += &format!("{name} :note {item} . ");
        }
    }
    text
}

fn query(random: &mut StdRng) -> String {
    let mut pick = |options: &[&'static str]| *options.choose(random).expect("there are some");
    format!(
        "{PROLOGUE} SELECT {} {{ ?x :in :set; :year ?y; :title ?t {} }} ORDER BY {} LIMIT {} {}",
        pick(&["*", "?x ?y", "DISTINCT ?x ?y", "DISTINCT ?x ?y ?t", "?y"]),
        pick(&["", "", "OPTIONAL { ?x :note ?n }", "FILTER(?t != 't0')"]),
        pick(&["?x", "DESC(?x)", "?y ?x", "DESC(?y) ?x", "?y DESC(?x)", "?x DESC(?t)"]),
        pick(&["1", "4", "20", "40"]),
        pick(&["", "", "OFFSET 5"]),
    )
}

#[test]
fn stars() -> Result<()> {
    let builder = Cluster::builder().nodes(2).flag("--zones=1").flag("--shards=6");
    let mut fuzzer = Fuzzer::on(builder.set("scramble_plans", "true"))?;
    let mut random = StdRng::seed_from_u64(number("HEXAD_FUZZ_SEED", 0) as u64);
    let mut store = store_of(PROLOGUE, &triples(0..ITEMS, &mut random))?;
    fuzzer.load(&store)?;
    // How many plans ranked by text, ended with a quota, and ran again after one.
    let mut seen = [0; 3];
    for round in 0..number("HEXAD_FUZZ_QUERIES", 300) {
        let text = query(&mut random);
        fuzzer.check(&text, &store).with_context(|| text.clone())?;
        if seen.contains(&0) {
            let analyzing =
                Endpoint { parameters: "explain=analyze", ..fuzzer.endpoint().context("no cluster")? };
            let analysis = analyzing.fetch(&text, "*/*")?.json();
            let (last, earlier) =
                analysis["stages"].as_array().and_then(|it| it.split_last()).context("no stage")?;
            let has_quota = |stage: &serde_json::Value| stage.to_string().contains("number the rows");
            seen[0] += usize::from(last.to_string().contains("by the text of"));
            seen[1] += usize::from(has_quota(last));
            seen[2] += usize::from(earlier.iter().any(has_quota));
        }
        // New terms are in no run yet.
        if round % 30 == 29 {
            let items = triples(ITEMS + round..ITEMS + round + 3, &mut random);
            store =
                fuzzer.check(&format!("{PROLOGUE} INSERT DATA {{ {items} }}"), &store)?.context("not run")?;
        }
    }
    ensure!(!seen.contains(&0), "some kind of plan was never made: {seen:?}");
    Ok(())
}
