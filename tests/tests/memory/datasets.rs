//! A long list of graphs is held once, however many operations and patterns read them.

use crate::{assert_within_budget, pieces, small_node};

#[test]
fn the_graphs_of_the_protocol_are_not_copied_for_every_operation() {
    let cluster = small_node();
    cluster.update(1, "INSERT DATA { GRAPH <urn:g> { <urn:a> <urn:p> 1 } }").ok();
    let operations = "INSERT { ?s <urn:q> 1 } WHERE { ?s <urn:p> 1 } ; ".repeat(500);
    let form =
        format!("update={operations}&using-graph-uri=urn:g&using-graph-uri=urn:{}", "x".repeat(300_000));
    cluster.request(1, "POST", "/sparql").body("application/x-www-form-urlencoded", form).send().ok();
    assert_eq!(cluster.select(1, "SELECT ?s { ?s <urn:q> 1 }"), [["<urn:a>"]]);
    assert_within_budget(&cluster, 1);
}

#[test]
fn the_graphs_of_a_query_are_not_copied_for_every_pattern() {
    let cluster = small_node();
    cluster.update(1, "INSERT DATA { GRAPH <urn:1> { <urn:a> <urn:p> 0, 1, 2, 3, 4, 5, 6, 7 } }").ok();
    let level = format!("?s :p 0 {} OPTIONAL {{ ", "OPTIONAL { ?s :p 0, 1, 2, 3, 4, 5, 6, 7 } ".repeat(3));
    let pattern = level.repeat(50) + &"}".repeat(50);
    for (clause, pattern) in [("FROM", pattern.clone()), ("FROM NAMED", format!("GRAPH :1 {{ {pattern} }}"))]
    {
        let graphs = pieces(20_000, |n| format!("{clause} :{n}"));
        let query = format!("PREFIX : <urn:> SELECT ?s {graphs} {{ {pattern} }}");
        assert_eq!(cluster.select(1, &query), [["<urn:a>"]]);
    }
    assert_within_budget(&cluster, 1);
}

#[test]
fn a_query_holds_only_the_graphs_that_it_visits() {
    let cluster = small_node();
    let file = cluster.dir().join("input.nq");
    std::fs::write(&file, pieces(300_000, |n| format!("<urn:s{n}> <urn:p> <urn:o{n}> <urn:g{n}> .\n")))
        .unwrap();
    assert!(cluster.hexad(&["load", file.to_str().unwrap()]).status.success());
    cluster.update(1, "INSERT DATA { <urn:study> <urn:graph> <urn:g7>, <urn:none> }").ok();
    for (pattern, count) in [
        (":study :graph ?g GRAPH ?g { :s7 :p+ ?o }", 1),
        (":study :graph ?g GRAPH ?g { }", 1),
        ("VALUES ?g { :g7 :g8 } GRAPH ?g { SELECT ?o { :s7 :p ?o } LIMIT 1 }", 1),
        ("GRAPH ?g { }", 300_000),
    ] {
        let query = format!("PREFIX : <urn:> SELECT (STR(COUNT(*)) AS ?n) {{ {pattern} }}");
        assert_eq!(cluster.select(1, &query), [[format!("\"{count}\"")]], "{pattern}");
    }
}
