//! Short updates that wipe and refill tiny graphs. The general generator seldom comes near the second rule for
//! missing sources, or the exceptions to the first.

use anyhow::{Result, ensure};
use hexad_tests::Cluster;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::world::pick;
use crate::{FAILURES_MAX, Fuzzer, PROLOGUE, QUERIES_BY_DEFAULT, number, store_of};

/// Each update needs a store of its own, and so takes as long as several queries.
const QUERIES_PER_UPDATE: usize = 2;
/// `@` is a named graph, `%` any graph, `~` what may come before a group, `#` a triple and `$` a clause.
const OPERATIONS: &[&str] = &[
    "CLEAR SILENT GRAPH @",
    "CLEAR SILENT GRAPH @",
    "CLEAR DEFAULT",
    "CLEAR NAMED",
    "ADD SILENT % TO %",
    "COPY SILENT % TO %",
    "MOVE SILENT % TO %",
    "INSERT DATA { ~ { # } }",
    "DELETE DATA { ~ { # } }",
    "DELETE WHERE { ~ { ?a ?b ?c } }",
    "INSERT { ~ { ?a ?b ?c } } WHERE { $ }",
    "INSERT { ~ { ?a ?b ?c } } WHERE { $ }",
    "INSERT { ~ { ?a ?b ?c } } WHERE { $ }",
    "INSERT { GRAPH ?g { ?a ?b ?c } } WHERE { $ }",
    "DELETE { ~ { ?a ?b ?c } } INSERT { ~ { ?a :q ?c } } WHERE { $ }",
    "WITH @ DELETE { ?a ?b ?c } WHERE { $ }",
    "INSERT { ~ { ?a ?b ?c } } USING @ WHERE { $ }",
    "INSERT { ~ { ?a ?b ?c } } USING NAMED @ WHERE { $ }",
];
const CLAUSES: &[&str] = &[
    "~ { ?a ?b ?c }",
    "~ { ?a ?b ?c }",
    "~ { ?a ?b ?c } FILTER ( ?c = 1 )",
    "~ { ?a :none ?c }",
    "~ { ?a ?b ?c } FILTER NOT EXISTS { ~ { # } }",
    "GRAPH ?g { ?a ?b ?c }",
    "VALUES ?g { @ @ } GRAPH ?g { ?a ?b ?c }",
    "BIND ( @ AS ?g ) GRAPH ?g { ?a ?b ?c }",
    "GRAPH ?g { ?a ?b ?c } FILTER ( ?g = @ )",
    "GRAPH ?g { ?a ?b ?c } FILTER ( ?g IN ( @ , @ ) )",
];

/// `^` gives names to `?g`.
const ASKING_CLAUSES: &[&str] = &[
    "~ { ?a ?b ?c }",
    "^ GRAPH ?g { ?a ?b ?c }",
    "~ { ?a ?b ?c } ^ FILTER NOT EXISTS { GRAPH ?g { ?a ?b ?c } }",
    "~ { ?a ?b ?c } FILTER NOT EXISTS { GRAPH ?g { ?a ?b ?c } ^ }",
    "~ { ?a ?b ?c } MINUS { ^ GRAPH ?g { ?a ?b ?c } }",
    "GRAPH ?g { ?a ?b ?c } ^",
];
const NAME_GIVERS: &[&str] = &[
    "{ ~ { :s :in ?g } }",
    "{ VALUES ?n { @ @ } BIND ( IRI ( STR ( ?n ) ) AS ?g ) }",
    "{ SELECT ( ?n AS ?g ) { ~ { :s :in ?n } } }",
    "{ { ~ { :s :in ?g } } UNION { VALUES ?n { @ } BIND ( ?n AS ?g ) } }",
];

#[test]
fn updates_need_allow_loss_when_the_manual_says_so() -> Result<()> {
    check_updates("~ { # } ", CLAUSES)
}

#[test]
fn so_they_do_if_their_graphs_names_are_computed_or_stored() -> Result<()> {
    check_updates("~ { # } ~ { :s :in @ . } ", ASKING_CLAUSES)
}

/// Each store has some repeats of the `data`.
fn check_updates(data: &str, clauses: &[&str]) -> Result<()> {
    let mut fuzzer = Fuzzer::on(Cluster::builder().nodes(3).flag("--shards=4"))?;
    let mut failures = 0;
    for seed in (number("HEXAD_FUZZ_SEED", 0) as u64..)
        .take(number("HEXAD_FUZZ_QUERIES", QUERIES_BY_DEFAULT) / QUERIES_PER_UPDATE)
    {
        let random = &mut StdRng::seed_from_u64(seed);
        let store = store_of(PROLOGUE, &expand(&data.repeat(random.random_range(3..12)), clauses, random))?;
        let operations =
            (0..random.random_range(1..5)).map(|_| expand(&pick(OPERATIONS, random), clauses, random));
        let text = Vec::from_iter(operations).join(" ; ");
        fuzzer.load(&store)?;
        if let Err(error) = fuzzer.check(&[PROLOGUE, &text].concat(), &store) {
            println!("seed {seed}: {:#}", fuzzer.shrink(PROLOGUE, &text, &store, &error));
            failures += 1;
            ensure!(failures < FAILURES_MAX, "too many updates went wrong");
        }
    }
    println!("refills: {:?}", fuzzer.counts);
    ensure!(failures == 0, "{failures} updates went wrong");
    Ok(())
}

fn expand(template: &str, clauses: &[&str], random: &mut StdRng) -> String {
    let (mut words, mut expanded) = (template.split(' '), Vec::new());
    while let Some(word) = words.next() {
        expanded.push(match word {
            "@" => pick(&[":g", ":g", ":h", ":k"], random),
            "%" => pick(&["DEFAULT", ":g", ":g", ":h", ":k"], random),
            "#" => format!(":s :p {} .", random.random_range(0..3)),
            "$" => expand(&pick(clauses, random), clauses, random),
            "^" => expand(&pick(NAME_GIVERS, random), clauses, random),
            // Data and templates allow no braces around the triples of the default graph.
            "~" if random.random_ratio(1, 4) => {
                let triple = Vec::from_iter(words.by_ref().skip(1).take_while(|word| *word != "}"));
                expand(&triple.join(" "), clauses, random)
            }
            "~" => expand("GRAPH @", clauses, random),
            _ => word.to_owned(),
        });
    }
    expanded.join(" ")
}
