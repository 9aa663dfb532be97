//! `RAND`, `UUID` and `BNODE` give a new value for each solution of their own pattern, whatever the plan. The
//! differential tests cannot see this, since no two engines draw the same values.

use hexad_tests::Cluster;

#[test]
fn each_solution_draws_exactly_once() {
    let cluster = Cluster::builder().nodes(3).flag("--shards=4").set("scramble_plans", "true").start();
    let triples: String = (0..200).map(|n| format!("<a> <p> {n} . <b> <q> {n} . ")).collect();
    cluster.update(1, &format!("INSERT DATA {{ <a> <name> 'a' . {triples} }}")).ok();

    // Many times, since a bug may need one plan of several.
    for _ in 0..20 {
        for (pattern, values) in [
            ("?s <p> ?o { ?s <name> ?n BIND(BNODE() AS ?new) }", "1"),
            ("VALUES (?s ?o) { (<a> 1) (<a> 2) } { ?s <name> ?n BIND(UUID() AS ?new) }", "1"),
            ("VALUES ?s { <a> UNDEF } { ?s <name> ?n BIND(UUID() AS ?new) }", "1"),
            (
                "{ VALUES ?s { <a> UNDEF } } { SELECT ?s (?o AS ?new) { ?s <p> ?o } ORDER BY RAND() LIMIT 1 }",
                "1",
            ),
            (
                "VALUES (?s ?z) { (<a> 1) (UNDEF 1) } { ?s <name> ?n BIND(UUID() AS ?new) OPTIONAL { ?s <r> ?z } }",
                "1",
            ),
            ("?s <p> ?o { SELECT (UUID() AS ?new) {} }", "1"),
            ("?s <p> ?o ; <name> ?n BIND(UUID() AS ?new)", "200"),
        ] {
            let query = format!("SELECT (COUNT(DISTINCT ?new) AS ?values) {{ {pattern} }}");
            assert_eq!(cluster.select(1, &query), [[values]], "{pattern}");
        }
        let kept = "SELECT (COUNT(*) AS ?rows) { ?s <p> ?o { ?s <name> ?n FILTER(RAND() < 0.5) } }";
        let rows = cluster.select(1, kept).concat().concat();
        assert!(rows == "0" || rows == "200", "{rows}");
    }

    // Equal rows travel as one row with a count, but each has a place of its own in a random order.
    let sample = cluster.select(1, "SELECT ?s { ?s ?p ?o FILTER(?p != <name>) } ORDER BY RAND() LIMIT 100");
    assert!(sample.iter().any(|row| *row != sample[0]), "{sample:?}");
}
