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

/// Items in two graphs, with any number of values of mixed kinds.
fn dated(items: std::ops::Range<usize>, random: &mut StdRng) -> String {
    let mut text = String::new();
    for item in items {
        let name = format!(
            ":{}n{}",
            if item % 23 == 0 { "a".repeat(140) } else { String::new() },
            item * 37 % 1_000
        );
        let mut triples = format!("{name} :in :all . ");
        for _ in 0..*[0, 1, 1, 1, 1, 2].choose(random).expect("there are some") {
            let odd = [
                "3.0",
                "-1.5",
                "'2020-02-29'^^xsd:date",
                "'2021-02-29'^^xsd:date",
                "true",
                "2e0",
                "'text'",
                ":n1",
            ];
            let usual = random.random_range(0..12).to_string();
            triples +=
                &format!("{name} :year {} . ", odd.get(random.random_range(0..100)).unwrap_or(&&*usual));
        }
        for (share, triple) in
            [(0.6, ":in :most"), (0.15, ":in :few"), (0.8, ":title 't'"), (0.3, ":title 'u'")]
        {
            triples.extend(random.random_bool(share).then(|| format!("{name} {triple} . ")));
        }
        text += &triples;
        text.extend(random.random_bool(0.3).then(|| format!("GRAPH :g {{ {triples} }} ")));
    }
    text
}

fn query_of_dated(random: &mut StdRng) -> String {
    let mut pick = |options: &[&'static str]| *options.choose(random).expect("there are some");
    format!(
        "{PROLOGUE} SELECT {} {{ {} {{ {} ?x :year ?y {} }} }} ORDER BY {} LIMIT {} {}",
        pick(&["*", "*", "?x ?y", "DISTINCT ?x ?y", "?y"]),
        pick(&["", "", "", "GRAPH :g", "GRAPH ?g"]),
        pick(&["", "?x :in :all .", "?x :in :most .", "?x :in :few, :all ."]),
        pick(&[
            "",
            "",
            "; :title ?t",
            "OPTIONAL { ?x :title ?t }",
            "FILTER(?y > 5)",
            "MINUS { ?x :title 'u' }"
        ]),
        pick(&["?x ?y", "DESC(?x) ?y", "?y ?x", "DESC(?y) ?x", "?y DESC(?x)", "DESC(?y)", "?y STR(?x)"]),
        pick(&["1", "2", "5", "15"]),
        pick(&["", "", "OFFSET 3"]),
    )
}

/// Scrambled stores make ordered lists for most readers, cut half of them short, and refuse them to one reader in four.
#[test]
fn walks_along_ordered_lists() -> Result<()> {
    let builder = Cluster::builder().nodes(1).flag("--shards=2");
    let mut fuzzer = Fuzzer::on(builder.set("scramble_plans", "true"))?;
    let mut random = StdRng::seed_from_u64(number("HEXAD_FUZZ_SEED", 0) as u64);
    let mut store = store_of(PROLOGUE, &dated(0..400, &mut random))?;
    fuzzer.load(&store)?;
    for round in 0..number("HEXAD_FUZZ_QUERIES", 600) {
        let text = query_of_dated(&mut random);
        fuzzer.check(&text, &store).with_context(|| text.clone())?;
        if round % 20 == 19 {
            let update = match round / 20 % 3 {
                0 => format!("INSERT DATA {{ {} }}", dated(round..round + 6, &mut random)),
                1 => "DELETE { ?x :year ?y } WHERE { SELECT * { ?x :year ?y FILTER(?y < 99) } ORDER BY DESC(?y) ?x LIMIT 3 }".into(),
                _ => "DELETE { ?x :in ?set } WHERE { SELECT * { ?x :in ?set } ORDER BY ?x ?set LIMIT 3 }".into(),
            };
            store = fuzzer.check(&format!("{PROLOGUE} {update}"), &store)?.context("not run")?;
        }
    }
    let cluster = fuzzer.cluster.as_ref().context("no cluster")?;
    let walks = ["hexad_top_walks_total", "hexad_top_walks_failed_total"].map(|name| cluster.metric(1, name));
    ensure!(!walks.contains(&0.0), "some kind of walk never came about: {walks:?}");
    println!("walks that ended and that failed: {walks:?}");
    Ok(())
}
