//! Counts of one pattern, and small named graphs, which shards answer without a scan. The same few questions come again
//! and again between updates, flushes and merges, so that most start from a count that was kept.

use anyhow::Result;
use hexad_tests::{Builder, Cluster};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::generate::UNION_MARK;
use crate::world::{World, pick};
use crate::{Fuzzer, QUERIES_BY_DEFAULT, number, store_of};

const REQUESTS_PER_WORLD: usize = 200;
const REQUESTS_PER_UPDATE: usize = 8;

/// `#` is a node.
const PATTERNS: &[&str] = &[
    "?s ?p ?o",
    "?s ?p ?o",
    "?s ?p ?o",
    "?s :p ?o",
    "?s a ?o",
    "?s a :n0",
    "?s ?p :n0",
    "?s ?p ?s",
    "?s :p ?o . ?o :q ?p",
];
/// `@` is the pattern.
const PLACES: &[&str] = &[
    "{ @ }",
    "{ @ }",
    "{ GRAPH ?g { @ } }",
    "{ GRAPH ?g { @ } }",
    "{ GRAPH :g { @ } }",
    "{ GRAPH :n1 { @ FILTER ( STRLEN( STR( ?o ) ) > 1 ) } }",
    "{ GRAPH :n1 { OPTIONAL { @ } } }",
    "{ GRAPH :new { } }",
    "{ VALUES ?g { :h :n1 :n1 :absent } GRAPH ?g { @ } }",
    "{ # :p ?g . GRAPH ?g { @ } }",
    "FROM :h FROM :n1 { @ }",
    "FROM NAMED :h FROM NAMED :n1 { GRAPH ?g { @ } }",
];
/// `@` is the pattern in its place.
const FORMS: &[&str] = &[
    "SELECT ( COUNT( * ) AS ?n ) @",
    "SELECT ( COUNT( * ) AS ?n ) @",
    "SELECT ?p ( COUNT( * ) AS ?n ) @ GROUP BY ?p",
    "SELECT ?o ( COUNT( ?s ) AS ?n ) @ GROUP BY ?o",
    "SELECT ?g ( COUNT( * ) AS ?n ) @ GROUP BY ?g",
    "SELECT ?p ( COUNT( DISTINCT ?s ) AS ?n ) @ GROUP BY ?p",
    "SELECT ?p ( COUNT( DISTINCT ?s ) AS ?n ) ( COUNT( * ) AS ?m ) @ GROUP BY ?p",
    "SELECT ( COUNT( DISTINCT ?o ) AS ?n ) @",
    "SELECT DISTINCT ?s @",
    "SELECT DISTINCT ?p @",
    "SELECT DISTINCT ?g @",
    "SELECT ?p @",
    "SELECT * @",
    "SELECT * @ LIMIT 3",
    "ASK @",
];

#[test]
fn counts_and_small_graphs_on_one_shard() -> Result<()> {
    run(Cluster::builder().nodes(1), 1)
}

#[test]
fn counts_and_small_graphs_with_hubs_and_little_memory() -> Result<()> {
    let builder = Cluster::builder().nodes(3).flag("--shards=3").set("operator_bytes_max", "512");
    run(builder.set("hub_entries_min", "8").set("review_interval", "100ms"), 2)
}

fn run(builder: Builder, stream: u64) -> Result<()> {
    let mut fuzzer = Fuzzer::on(builder.set("scramble_plans", "true").set("flush_interval", "200ms"))?;
    let queries = number("HEXAD_FUZZ_QUERIES", QUERIES_BY_DEFAULT);
    for seed in (number("HEXAD_FUZZ_SEED", 0) as u64..).take(queries.div_ceil(REQUESTS_PER_WORLD)) {
        let random = &mut StdRng::seed_from_u64(stream << 32 | seed);
        let world = World::new(random);
        let mut store = store_of(&world.prologue, &world.data(world.quads, false, random))?;
        fuzzer.load(&store)?;
        for request in 1..=REQUESTS_PER_WORLD {
            let text = if request % REQUESTS_PER_UPDATE == 0 {
                update(&world, random)
            } else {
                query(&world, random)
            };
            match fuzzer.check(&[&*world.prologue, &*text].concat(), &store) {
                Ok(updated) => store = updated.unwrap_or(store),
                Err(error) => {
                    return Err(fuzzer.shrink(&world.prologue, &text, &store, &error).context(seed));
                }
            }
        }
    }
    Ok(())
}

fn query(world: &World, random: &mut StdRng) -> String {
    let place = pick(PLACES, random).replace('@', &pick(PATTERNS, random)).replace('#', &world.node(random));
    let query = pick(FORMS, random).replace('@', &place);
    if random.random_ratio(1, 4) { format!("{query} {UNION_MARK}") } else { query }
}

fn update(world: &World, random: &mut StdRng) -> String {
    let (deleted, inserted) = (world.data(world.quads / 2, false, random), world.data(12, false, random));
    let last = match random.random_range(0..6) {
        0 => format!("; CLEAR SILENT GRAPH {}", pick(&[":h", ":n1"], random)),
        // It counts the changes before it, which are not committed.
        1 => "; INSERT { GRAPH :new { :n0 :number ?n } } WHERE { SELECT ( COUNT( * ) AS ?n ) { ?s ?p ?o } }"
            .into(),
        _ => String::new(),
    };
    format!("DELETE DATA {{ {deleted} }} ; INSERT DATA {{ {inserted} }} {last}")
}
