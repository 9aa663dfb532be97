//! Long scans that are filtered by type, or grouped in the order in which they are read. Most of their terms are in files, since
//! a shard looks at the first bytes of no others.

use anyhow::{Context, Result};
use hexad_tests::Cluster;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::world::pick;
use crate::{Fuzzer, PROLOGUE, QUERIES_BY_DEFAULT, number, store_of};

const QUERIES_PER_UPDATE: usize = 40;
/// `#` is a number.
const OBJECTS: &[&str] =
    &[":n#", ":n#", ":hub", "#", "'#'", "'a long text #'@en", "'#'@en-gb", "'#'@de", "'#'^^:t", "#e0"];
const PATTERNS: &[&str] = &["?s ?p ?o", "?s :p ?o", "?s :p ?o ; ?p ?other", "?s :q ?p OPTIONAL { ?s :p ?o }"];
const FILTERS: &[&str] = &[
    "isBlank( ?s )",
    "isIRI( ?o )",
    "isLiteral( ?o )",
    "! isLiteral( ?o )",
    "! isBlank( ?o )",
    "LANG( ?o ) = 'en'",
    "LANG( ?o ) != ''",
    "LANGMATCHES( LANG( ?o ) , 'en' ) || isIRI( ?o )",
    "DATATYPE( ?o ) IN ( :t , xsd:integer )",
    "LANG( ?o ) = 'de' && STRLEN( ?o ) = 1",
    "STR( ?o ) = '7' || 'http://e/n1' = STR( ?o )",
    "LCASE( STR( ?o ) ) = LCASE( 'A Long Text 12' )",
];
/// `@` is the pattern.
const FORMS: &[&str] = &[
    "SELECT ( COUNT( * ) AS ?n ) { @ }",
    "SELECT ( COUNT( DISTINCT ?o ) AS ?n ) { @ }",
    "SELECT ?p ( COUNT( DISTINCT ?o ) AS ?n ) { @ } GROUP BY ?p",
    "SELECT ?o ( COUNT( * ) AS ?n ) { @ } GROUP BY ?o",
    "SELECT ?s ?p ( COUNT( * ) AS ?n ) { @ } GROUP BY ?s ?p",
    "SELECT ( SUM( ?n * 1.5 ) AS ?m ) { { SELECT ( SUM( 2 ) AS ?n ) { @ } GROUP BY ?s } }",
    "SELECT * { { SELECT ?o ( SUM( 2 ) AS ?n ) { @ } GROUP BY ?o } ?o :q ?next }",
    "SELECT ( MIN( ?s ) AS ?a ) ( MAX( ?s ) AS ?z ) { @ FILTER( isIRI( ?s ) ) }",
    "SELECT ?p ( MIN( ?o ) AS ?a ) ( MAX( ?o ) AS ?z ) { @ FILTER( LANG( ?o ) = 'en' ) } GROUP BY ?p",
    "SELECT ?s ?o { @ }",
    "SELECT ?s ?t { @ BIND( DATATYPE( ?o ) AS ?t ) }",
    "SELECT ?l ( COUNT( * ) AS ?n ) { @ } GROUP BY ( LANG( ?o ) AS ?l )",
];

#[test]
fn scans_that_are_filtered_by_type_or_grouped_in_their_order() -> Result<()> {
    let mut fuzzer = Fuzzer::on(
        Cluster::builder()
            .nodes(3)
            .flag("--shards=2")
            .set("scramble_plans", "true")
            .set("batch_rows_max", "16"),
    )?;
    let random = &mut StdRng::seed_from_u64(number("HEXAD_FUZZ_SEED", 0) as u64);
    let mut store = store_of(PROLOGUE, &(triples(200, random) + "_:a :p _:b , 'x'@en ; :q :hub"))?;
    fuzzer.load(&store)?;
    for count in 1..=2 * number("HEXAD_FUZZ_QUERIES", QUERIES_BY_DEFAULT) {
        let mut pattern = pick(PATTERNS, random);
        if random.random_bool(0.7) {
            pattern += &format!(" FILTER( {} )", pick(FILTERS, random));
        }
        let query = pick(FORMS, random).replace('@', &pattern);
        fuzzer.check(&[PROLOGUE, &query].concat(), &store).context(query)?;
        if count % QUERIES_PER_UPDATE == 0 {
            let (deleted, inserted) = (triples(30, random), triples(3, random));
            let update = format!("{PROLOGUE} DELETE DATA {{ {deleted} }} ; INSERT DATA {{ {inserted} }}");
            store = fuzzer.check(&update, &store)?.context("the update was not run")?;
        }
    }
    Ok(())
}

fn triples(count: usize, random: &mut StdRng) -> String {
    let triple = |_| {
        let object = pick(OBJECTS, random).replace('#', &random.random_range(0..30).to_string());
        format!(":n{} {} {object} . ", random.random_range(0..30), pick(&[":p", ":p", ":q"], random))
    };
    (0..count).map(triple).collect()
}
