//! `DISTINCT` over many batches of repeating keys, so that a bitmap takes over from the table part of the way through.

use anyhow::{Context, Result};
use hexad_tests::Cluster;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::{Fuzzer, PROLOGUE, number, store_of};

#[test]
fn dense_keys() -> Result<()> {
    let builder = Cluster::builder().nodes(1).flag("--shards=2").set("scramble_plans", "true");
    // There is room for a bitmap, and yet the wider keys spill.
    let mut fuzzer = Fuzzer::on(builder.set("batch_rows_max", "16").set("operator_bytes_max", "12000"))?;
    let mut random = StdRng::seed_from_u64(number("HEXAD_FUZZ_SEED", 0) as u64);
    // A bitmap speaks of one kind of term, and of the common values of the other keys.
    let triple =
        |_| match (random.random_range(0..60), random.random_range(0..80), random.random_range(0..12)) {
            (from, to, 0) => format!(":n{from} :p {to}, 't{to}' . "),
            (from, to, 1..4) => format!(":n{from} :kind :k{} . ", 6 / (1 + to % 20)),
            (from, to, _) => format!(":n{from} :p :n{to} . "),
        };
    let store = store_of(PROLOGUE, &(0..350).map(triple).collect::<String>())?;
    fuzzer.load(&store)?;
    let queries = [
        "SELECT DISTINCT ?c { ?a :p ?b . ?a :p ?c FILTER(?b != ?c) }",
        "SELECT DISTINCT ?k ?c { ?a :p/:p ?c OPTIONAL { ?a :kind ?k } }",
        "SELECT DISTINCT ?a ?c { ?a :p/:p ?c }",
        "SELECT ?k (COUNT(DISTINCT ?c) AS ?n) { ?a :kind ?k; :p/:p ?c } GROUP BY ?k",
        "SELECT (COUNT(DISTINCT ?c) AS ?n) (COUNT(*) AS ?all) { ?a :kind ?k; :p/:p ?c }",
    ];
    for query in queries.iter().cycle().take(number("HEXAD_FUZZ_QUERIES", 100)) {
        fuzzer.check(&[PROLOGUE, query].concat(), &store).context(*query)?;
    }
    Ok(())
}
