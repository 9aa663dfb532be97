//! Times the parser against spargebra's: `cargo run --release -p hexad-sparql --example parse_speed`.

use std::fmt::Write;
use std::hint::black_box;
use std::time::{Duration, Instant};

use spargebra::SparqlParser;

const TRIPLES: usize = 500;

fn main() {
    let mut triples = String::new();
    for n in 0..TRIPLES {
        let object = match n % 4 {
            0 => format!("\"A title of ordinary length, number {n}\"@en"),
            1 => format!("\"{n}\"^^<http://www.w3.org/2001/XMLSchema#integer>"),
            _ => format!("<http://example.org/thing/T{:08}>", n * 7919),
        };
        writeln!(
            triples,
            "<http://example.org/item/I{:08}> <http://example.org/p{}> {object} .",
            n / 8,
            n % 8
        )
        .unwrap();
    }
    let update = format!("INSERT DATA {{\n{triples}}}");
    let per_triple =
        |name: &str, time: Duration| println!("{name}: {:.0} triples/s", TRIPLES as f64 / time.as_secs_f64());
    per_triple("data, spargebra", fastest(|| SparqlParser::new().parse_update(&update).unwrap()));
    per_triple("data, oxttl", fastest(|| oxttl::TurtleParser::new().for_slice(&triples).collect::<Vec<_>>()));
    per_triple("data, ours", fastest(|| hexad_sparql::parse_update(&update, None).unwrap()));

    let star = "SELECT * { :c a :C; :label ?l; :f ?f; :m ?m; :t ?p . ?p :label ?pl OPTIONAL { :c :s ?s } }";
    let values: String = (0..200).map(|n| format!("<http://example.org/thing/T{n:08}> ")).collect();
    let batch = format!("SELECT * {{ VALUES ?p {{ {values} }} ?c :t ?p; :m ?m FILTER(?m < 500) }}");
    for (name, query) in [("star", star), ("200 values", &batch)] {
        let query = format!("PREFIX : <http://example.org/> {query}");
        println!("{name}, spargebra: {:?}", fastest(|| SparqlParser::new().parse_query(&query).unwrap()));
        println!("{name}, ours: {:?}", fastest(|| hexad_sparql::parse_query(&query, None).unwrap()));
    }

    for depth in [8, 12, 16] {
        let query = format!("ASK {{ FILTER({}1{}) }}", "!(".repeat(depth), ")".repeat(depth));
        println!("{depth} negations, spargebra: {:?}", fastest(|| SparqlParser::new().parse_query(&query)));
        println!("{depth} negations, ours: {:?}", fastest(|| hexad_sparql::parse_query(&query, None)));
    }
}

fn fastest<T>(work: impl Fn() -> T) -> Duration {
    let once = |_| {
        let start = Instant::now();
        black_box(work());
        start.elapsed()
    };
    (0..300).map(once).min().unwrap_or_default()
}
