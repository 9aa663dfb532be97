//! What clients ask. The graph is tiny, so that requests collide; it has a hub, new terms that several
//! writers race to number, and updates whose result depends on every earlier one.

use hexad_runtime::Random;

pub const BASE: &str = "http://example.org/";
const ENTITIES: u64 = 14;

/// Together these read every quad, from its subject's side and from its object's.
pub const WHOLE_STORE: [&str; 4] = [
    "SELECT ?s ?p ?o { ?s ?p ?o }",
    "SELECT ?g ?s ?p ?o { GRAPH ?g { ?s ?p ?o } }",
    "SELECT ?s { ?s <kind> <Common> }",
    "SELECT ?o ?s ?p { VALUES ?o { <e0> <e1> <e2> <e3> <e4> <e5> <e6> <e7> <e8> <e9> <e10> <e11> <e12> <e13> } ?s ?p ?o }",
];

/// Where plans are scrambled, shards answer these from ranks, from kept counts, and from the subjects of a graph.
const WITHOUT_SCANS: [&str; 6] = [
    "SELECT (COUNT(*) AS ?count) { ?s ?p ?o }",
    "SELECT ?p (COUNT(*) AS ?count) { ?s ?p ?o } GROUP BY ?p",
    "SELECT ?o (COUNT(*) AS ?count) { ?s <kind> ?o } GROUP BY ?o",
    "SELECT ?g (COUNT(*) AS ?count) { GRAPH ?g { ?s ?p ?o } } GROUP BY ?g",
    "SELECT ?p (COUNT(DISTINCT ?s) AS ?count) { ?s ?p ?o } GROUP BY ?p",
    "SELECT ?s ?p ?o { GRAPH <g1> { ?s ?p ?o } }",
];

fn entity(random: &Random) -> String {
    format!("<e{}>", random.below(ENTITIES))
}

fn triples(random: &Random, number: usize) -> String {
    let triple = |_| {
        let (one, other, recent) = (entity(random), entity(random), format!("<new{}>", number / 4));
        match random.below(8) {
            0 | 1 => format!("{one} <p> {other} . "),
            2 | 3 => format!("{one} <q> {other} . "),
            4 => format!("{one} <kind> <Common> . "),
            5 => format!("{recent} <kind> <Common> ; <p> {other} . "),
            6 => format!("{one} <name> \"{}\" . ", "long name ".repeat(random.below(3) as usize * 20)),
            _ => format!("GRAPH <g{}> {{ {one} <p> {other} }} ", random.below(2)),
        }
    };
    (0..=random.below(5)).map(triple).collect()
}

/// Each leaves a mark of its own, so that no update can be lost unseen.
pub fn update(random: &Random, number: usize) -> String {
    let (one, other) = (entity(random), entity(random));
    let operations = match random.below(16) {
        0..=4 => format!("INSERT DATA {{ {} }}", triples(random, number)),
        5..=7 => format!("DELETE DATA {{ {} }}", triples(random, number)),
        8 | 9 => "DELETE { <counter> <is> ?n } INSERT { <counter> <is> ?m }
                  WHERE { OPTIONAL { <counter> <is> ?n } BIND(COALESCE(?n, 0) + 1 AS ?m) }"
            .to_owned(),
        10 => format!("DELETE {{ ?b <q> ?c }} INSERT {{ ?c <q> ?b }} WHERE {{ {one} <p> ?b . ?b <q> ?c }}"),
        11 => format!(
            "INSERT {{ {one} <q> ?b }} WHERE {{ {other} <p> ?b FILTER NOT EXISTS {{ ?b <kind> <Common> }} }}"
        ),
        12 => {
            format!("DELETE {{ ?a <p> {one} . ?a <q> ?c }} WHERE {{ ?a <p> {one} OPTIONAL {{ ?a <q> ?c }} }}")
        }
        13 => format!(
            "INSERT DATA {{ {one} <p> <new{number}> }} ; DELETE DATA {{ {one} <p> {other} }} ;
             DELETE {{ {one} <p> ?b }} INSERT {{ GRAPH <g0> {{ ?b <p> {one} }} }} WHERE {{ {one} <p> ?b }}"
        ),
        14 => "MOVE SILENT <g0> TO <g1>".to_owned(),
        _ => format!("DELETE WHERE {{ ?s <kind> <Common> ; <p> {one} }}"),
    };
    format!("{operations} ; INSERT DATA {{ <writer{}> <did> {number} }}", number % 5)
}

/// A search, and what an evaluator without one is given in its place.
pub const SEARCH: [&str; 2] = [
    "(?a ?score ?name) <http://jena.apache.org/text#query> (<name> 'NAME lon*')",
    "?a <name> ?name FILTER(?name != '')",
];

pub fn query(random: &Random) -> String {
    let one = entity(random);
    match random.below(15) {
        0 => WHOLE_STORE[random.below(4) as usize].to_owned(),
        1 => "SELECT (COUNT(*) AS ?count) (SUM(?n) AS ?sum) { ?writer <did> ?n }".to_owned(),
        2 => "SELECT ?n { <counter> <is> ?n }".to_owned(),
        3 => format!("SELECT ?p ?o {{ {one} ?p ?o }}"),
        4 => format!("SELECT ?s ?p {{ ?s ?p {one} }}"),
        5 => format!("SELECT ?d {{ {one} <p> ?b . ?b <q> ?c . ?c <p> ?d }}"),
        6 => "SELECT ?a ?c { ?a <kind> <Common> ; <p> ?b . ?b <q> ?c }".to_owned(),
        7 => "SELECT ?c (COUNT(*) AS ?count) { ?a <p> ?b . ?b <q> ?c } GROUP BY ?c".to_owned(),
        8 => format!("SELECT ?b {{ {one} <q>+ ?b }}"),
        9 => "SELECT ?a ?name { ?a <q> ?b OPTIONAL { ?b <name> ?name } MINUS { ?b <kind> <Common> } }"
            .to_owned(),
        10 => "SELECT DISTINCT ?b { { ?a <p> ?b } UNION { GRAPH ?g { ?b <p> ?a } } }".to_owned(),
        11 => format!("SELECT ?a ?name {{ {} }}", SEARCH[0]),
        12 | 13 => WITHOUT_SCANS[random.below(WITHOUT_SCANS.len() as u64) as usize].to_owned(),
        _ => "SELECT ?writer ?n { ?writer <did> ?n } ORDER BY DESC(?n) LIMIT 5".to_owned(),
    }
}
