//! Hops that are counted in place, and walks over an exact copy of a hierarchy. Both need ids of one kind, and many queries
//! between two updates, which random worlds seldom have.

use anyhow::{Context, Result};
use hexad_tests::Cluster;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::{Fuzzer, PROLOGUE, number, store_of};

const ROUNDS: usize = 4;
const QUERIES_PER_ROUND: usize = 180;
/// `#` is a number.
const QUERIES: &[&str] = &[
    "SELECT ?b ( COUNT( * ) AS ?n ) { VALUES ?a { :n1 :n2 :n# } ?a :p ?b . ?b :p ?c . ?c a :C } GROUP BY ?b",
    "SELECT ?b ( COUNT( * ) AS ?n ) { ?a :kind 1 ; :p ?b . ?b :p ?c . ?c a :C } GROUP BY ?b",
    "SELECT ?k ( COUNT( * ) AS ?n ) { ?a a :C ; :kind ?k } GROUP BY ?k",
    "SELECT DISTINCT ?b { ?a a :C ; :p ?b }",
    "SELECT ?k ( COUNT( * ) AS ?n ) { ?a :p ?b ; :kind ?k . ?b :under * :n# } GROUP BY ?k",
    "SELECT ?b { ?b :under * :n# }",
    "SELECT ?b { :n# ^:under + ?b }",
    "SELECT * { VALUES ?a { :n# } ?a :under + ?b }",
    "SELECT * { VALUES ?a { :n# } ?a :under + ?a }",
];

#[test]
fn counts_by_the_last_hop_and_long_walks() -> Result<()> {
    let builder = Cluster::builder().nodes(2).flag("--zones=1").set("scramble_plans", "true");
    let mut fuzzer = Fuzzer::on(builder.set("batch_rows_max", "32"))?;
    let random = &mut StdRng::seed_from_u64(number("HEXAD_FUZZ_SEED", 0) as u64);
    let mut store = store_of(PROLOGUE, &triples(400, random))?;
    fuzzer.load(&store)?;
    for _ in 0..ROUNDS {
        for query in QUERIES.iter().cycle().take(QUERIES_PER_ROUND) {
            let query = query.replace('#', &random.random_range(0..10).to_string());
            fuzzer.check(&[PROLOGUE, &query].concat(), &store).context(query)?;
        }
        let (deleted, inserted) = (triples(60, random), triples(10, random));
        let update = format!("{PROLOGUE} DELETE DATA {{ {deleted} }} ; INSERT DATA {{ {inserted} }}");
        store = fuzzer.check(&update, &store)?.context("the update was not run")?;
    }
    Ok(())
}

/// The hierarchy has a few cycles.
fn triples(count: usize, random: &mut StdRng) -> String {
    let triple = |_| match (random.random_range(0..50), random.random_range(0..50), random.random_range(0..8))
    {
        (from, to, 0..3) => format!(":n{from} :p :n{to} . "),
        (from, to, 3..5) => format!(":n{from} :under :n{} . ", to % (from / 2 + 3)),
        (member, kind, 5..7) => format!(":n{member} :kind {} . ", kind % 3),
        (member, ..) => format!(":n{member} a :C . "),
    };
    (0..count).map(triple).collect()
}

/// Low numbers are hubs. `#` is a number.
const FROM_LISTED_HUBS: &[&str] = &[
    "SELECT ?k ( COUNT( * ) AS ?n ) { ?b :under * :n# . ?a :p ?b ; :kind ?k } GROUP BY ?k",
    "SELECT ?a ( COUNT( * ) AS ?n ) { VALUES ?b { :n0 :n# :n# :n44 } ?a :p ?b ; :kind ?k } GROUP BY ?a",
    "SELECT DISTINCT ?a { VALUES ?b { :n0 :n1 :n# } ?a :p ?b ; a :C }",
    "SELECT * { VALUES ( ?b ?x ) { ( :n0 1 ) ( :n# UNDEF ) ( :n0 2 ) } ?a ?p ?b . ?c :p ?a }",
    "SELECT * { VALUES ?b { :n0 :n# } ?a :p ?b OPTIONAL { ?a :kind ?k } }",
    "SELECT * { VALUES ( ?a ?b ) { ( :n# :n0 ) ( :n2 :n1 ) } ?a :p ?b ; :kind ?k }",
    "SELECT ( SUM( ?k ) AS ?s ) ( MIN( ?k ) AS ?m ) ( MAX( ?j ) AS ?z ) { VALUES ?b { :n1 :n# } ?a :p ?b ; :kind ?k , ?j }",
    "SELECT * { VALUES ?b { :n# } ?a :p ?b ; :kind ?k , ?j FILTER( ?k * 2 - 1 > ?j + # - 5 ) }",
];

#[test]
fn edges_into_listed_hubs() -> Result<()> {
    let builder = Cluster::builder().nodes(3).flag("--shards=4").set("scramble_plans", "true");
    let mut fuzzer = Fuzzer::on(builder)?;
    let random = &mut StdRng::seed_from_u64(number("HEXAD_FUZZ_SEED", 0) as u64);
    let into = |hub| String::from_iter((hub..50).step_by(2).map(|from| format!(":n{from} :p :n{hub} . ")));
    let mut store = store_of(PROLOGUE, &triples(300, random))?;
    fuzzer.load(&store)?;
    // Each round makes another hub, which spreads while the queries run.
    for hub in 0..ROUNDS {
        let update =
            format!("{PROLOGUE} DELETE DATA {{ {} }} ; INSERT DATA {{ {} }}", triples(60, random), into(hub));
        store = fuzzer.check(&update, &store)?.context("the update was not run")?;
        for query in FROM_LISTED_HUBS.iter().cycle().take(QUERIES_PER_ROUND) {
            let query = query.replace('#', &random.random_range(0..10).to_string());
            fuzzer.check(&[PROLOGUE, &query].concat(), &store).context(query)?;
        }
    }
    Ok(())
}
