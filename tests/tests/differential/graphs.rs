//! Closures and cycles over dense little graphs. Each can be evaluated in several ways, which the general generator
//! reaches too seldom, so these tests also check from `explain=analyze` that every way was taken.

use std::collections::BTreeSet;

use anyhow::{Context, Result, ensure};
use hexad_tests::Cluster;
use hexad_tests::answers::Endpoint;
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};

use crate::generate::UNION_MARK;
use crate::world::pick;
use crate::{Fuzzer, QUERIES_BY_DEFAULT, number, store_of};

const REQUESTS_PER_GRAPH: usize = 50;
/// Updates are frequent, so that the copies of hierarchies are usually out of date.
const REQUESTS_PER_UPDATE: usize = 7;

/// The starts of the steps that `explain=analyze` shows for each way.
const SPILLING: &[&str] = &["keep what is newly reached", "sample one in", "keep if pattern"];
const IN_MEMORY: &[&str] = &["search the components", "multiway join"];

const STEPS: &[&str] = &[
    ":p",
    ":p",
    ":p",
    ":q",
    "^:p",
    "( :p | :q )",
    "( :p / :q )",
    "( :p | ^:p )",
    "!:p",
    "( :p / :q * )",
    "( :q ? / :p ? )",
];
/// `@` is a closure, and `#` a node.
const CLOSURES: &[&str] = &[
    "?a @ ?b .",
    "?a @ ?b .",
    "?a @ ?a .",
    "# @ ?a .",
    "?a @ # .",
    "# @ # .",
    "# :q ?a . ?a @ ?b .",
    "?a :q ?b . ?b @ ?c .",
    "?a :q ?b . ?b @ ?a .",
    "?a :q ?b . ?b @ # .",
    "?a @ ?b . ?b @ ?c .",
    "VALUES ?a { # # # :absent 1 } ?a @ ?b .",
    "VALUES ( ?a ?b ) { ( # # ) ( # UNDEF ) ( UNDEF # ) } ?a @ ?b .",
    "?a :q ?c . OPTIONAL { ?a @ ?b }",
    "?a :q ?b . FILTER NOT EXISTS { ?a @ ?b }",
    "?a :p ?c . MINUS { ?a @ ?a }",
];
/// Each cycle as its edges, which are written in either direction.
const CYCLES: &[&[&str]] = &[
    &["ab", "bc", "ca"],
    &["ab", "bc", "cd", "da"],
    &["ab", "bc", "cd", "de", "ea"],
    &["ab", "bc", "ca", "bd", "cd"],
    &["ab", "bc", "ca", "ad", "bd", "cd"],
    &["ab", "bc", "ca", "cd", "de", "ec"],
    &["ab", "ab", "bc", "ca"],
    &["ab", "ab"],
];
const BESIDE_CYCLES: &[&str] = &[
    "",
    "",
    "",
    "?a a :C .",
    "?b a :C . ?b :q ?b .",
    "# :p ?a .",
    "?b :q ?f .",
    "?a ?f ?b .",
    "?a :q + ?b .",
    "FILTER ( ?a != ?c )",
    "FILTER ( STR( ?b ) < STR( # ) )",
    "VALUES ?a { # # # UNDEF }",
    "OPTIONAL { ?a :q ?f }",
];
/// `@` is the pattern.
const FORMS: &[&str] = &[
    "SELECT * { @ }",
    "SELECT * { @ }",
    "SELECT ( COUNT( * ) AS ?n ) { @ }",
    "SELECT ( COUNT( * ) AS ?n ) { @ }",
    "SELECT ?a ( COUNT( * ) AS ?n ) { @ } GROUP BY ?a",
    "SELECT ?b { @ }",
    "SELECT ?a ?c { @ }",
    "SELECT DISTINCT ?a { @ }",
    "SELECT DISTINCT ?b { @ }",
    "SELECT DISTINCT ?c { @ }",
    "SELECT DISTINCT ?b ?c { @ }",
    "SELECT * { @ } LIMIT 5",
    "ASK { @ }",
    "SELECT * { GRAPH :g { @ } }",
    "SELECT ?g ( COUNT( * ) AS ?n ) { GRAPH ?g { @ } } GROUP BY ?g",
    "SELECT * { ?a a :C . FILTER EXISTS { @ } }",
    "SELECT * { ?a a :C . OPTIONAL { @ } }",
];

#[test]
fn closures_and_cycles_on_one_shard() -> Result<()> {
    let builder = Cluster::builder().nodes(1).set("scramble_plans", "true");
    run(Fuzzer::on(builder)?, 1, &[SPILLING, IN_MEMORY].concat())
}

#[test]
fn closures_and_cycles_on_many_shards() -> Result<()> {
    let builder =
        Cluster::builder().nodes(4).flag("--zones=1").flag("--shards=7").set("scramble_plans", "true");
    run(Fuzzer::on(builder)?, 2, &[SPILLING, IN_MEMORY].concat())
}

/// Few graphs can be loaded, and what a search has reached goes to disk after a few rows.
#[test]
fn closures_and_cycles_with_almost_no_memory() -> Result<()> {
    let builder =
        Cluster::builder().nodes(3).flag("--shards=4").memory("128MiB").set("scramble_plans", "true");
    run(Fuzzer::on(builder.set("operator_bytes_max", "512").set("batch_rows_max", "4"))?, 3, SPILLING)
}

fn run(mut fuzzer: Fuzzer, stream: u64, expected_steps: &[&str]) -> Result<()> {
    let (queries, mut steps) = (number("HEXAD_FUZZ_QUERIES", QUERIES_BY_DEFAULT), BTreeSet::new());
    for seed in (number("HEXAD_FUZZ_SEED", 0) as u64..).take(queries.div_ceil(REQUESTS_PER_GRAPH)) {
        let mut random = StdRng::seed_from_u64(stream << 32 | seed);
        let prologue = format!("BASE <http://e/{}/> PREFIX : <> ", random.random_range(0..3));
        let mut graph = Generator { nodes: *[5, 9, 16, 30].choose(&mut random).unwrap(), random };
        let mut store = store_of(&prologue, &graph.data(6 * graph.nodes))?;
        fuzzer.load(&store)?;
        for request in 1..=REQUESTS_PER_GRAPH {
            let text = if request % REQUESTS_PER_UPDATE == 0 { graph.update() } else { graph.query() };
            let whole = [&*prologue, &*text].concat();
            match fuzzer.check(&whole, &store) {
                Ok(Some(updated)) => store = updated,
                Ok(None) => {}
                Err(error) => return Err(fuzzer.shrink(&prologue, &text, &store, &error).context(seed)),
            }
            let is_missing = |expected: &&str| !steps.iter().any(|step: &String| step.starts_with(*expected));
            if request % REQUESTS_PER_UPDATE != 0 && expected_steps.iter().any(is_missing) {
                steps.extend(steps_of(&mut fuzzer, &whole)?);
            }
        }
    }
    println!("{:?}", fuzzer.counts);
    for expected in expected_steps {
        ensure!(steps.iter().any(|step| step.starts_with(expected)), "no query had the step {expected:?}");
    }
    Ok(())
}

fn steps_of(fuzzer: &mut Fuzzer, query: &str) -> Result<Vec<String>> {
    let endpoint = Endpoint { parameters: "explain=analyze", ..fuzzer.endpoint().context("no cluster")? };
    let analysis = endpoint.fetch(query, "*/*")?.json();
    let stages = analysis["stages"].as_array().context("no stages")?;
    let steps = stages.iter().filter_map(|stage| stage["steps"].as_array()).flatten();
    Ok(steps.filter_map(|step| step.as_str()).map(str::to_owned).collect())
}

struct Generator {
    nodes: usize,
    random: StdRng,
}

impl Generator {
    /// Low numbers are the likeliest, and become hubs.
    fn node(&mut self) -> String {
        format!(":n{}", (self.random.random::<f64>().powf(1.5) * self.nodes as f64) as usize)
    }

    fn data(&mut self, triples: usize) -> String {
        let triple = |_| {
            let (subject, object) = (self.node(), self.node());
            let triple = match self.random.random_range(0..10) {
                0 => format!("{subject} a :C . "),
                1..4 => format!("{subject} :q {object} . "),
                _ => format!("{subject} :p {object} . "),
            };
            pick(&["@", "@", "@", "GRAPH :g { @} ", "@GRAPH :g { @} ", "@GRAPH :h { @} "], &mut self.random)
                .replace('@', &triple)
        };
        (0..triples).map(triple).collect()
    }

    fn update(&mut self) -> String {
        let (deleted, inserted) = (self.data(4 * self.nodes), self.data(self.nodes / 2));
        // The last operation reads the changes of the others before they are committed.
        let last =
            format!("INSERT {{ ?a a :C }} WHERE {{ {} FILTER ( isIRI( ?a ) && ?a = :n1 ) }}", self.pattern());
        format!("DELETE DATA {{ {deleted} }} ; INSERT DATA {{ {inserted} }} ; {last}")
    }

    fn query(&mut self) -> String {
        let query = pick(FORMS, &mut self.random).replace('@', &self.pattern());
        if self.random.random_ratio(1, 6) { format!("{query} {UNION_MARK}") } else { query }
    }

    fn pattern(&mut self) -> String {
        let template = if self.random.random() { pick(CLOSURES, &mut self.random) } else { self.cycle() };
        let word = |word: &str| match word {
            "#" => self.node(),
            "@" => format!(
                "{} {}",
                pick(STEPS, &mut self.random),
                pick(&["+", "+", "*", "*", "?"], &mut self.random)
            ),
            _ => word.to_owned(),
        };
        template.split(' ').map(word).collect::<Vec<_>>().join(" ")
    }

    fn cycle(&mut self) -> String {
        let edges = CYCLES.choose(&mut self.random).unwrap();
        let triple = |edge: &&str| {
            let (from, to) =
                if self.random.random() { (&edge[..1], &edge[1..]) } else { (&edge[1..], &edge[..1]) };
            format!("?{from} {} ?{to} . ", pick(&[":p", ":p", ":p", ":q"], &mut self.random))
        };
        let mut triples: Vec<String> = edges.iter().map(triple).collect();
        triples.shuffle(&mut self.random);
        triples.concat() + &pick(BESIDE_CYCLES, &mut self.random)
    }
}
