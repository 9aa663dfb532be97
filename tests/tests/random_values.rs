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

/// Each pattern has 200 solutions that agree on all that the random part reads, and about half should bind `?k`.
#[test]
fn conditions_and_tests_draw_for_each_row() {
    let cluster = Cluster::builder().nodes(3).flag("--shards=4").set("scramble_plans", "true").start();
    let triples: String = (0..200).map(|n| format!("<a> <p> {n} . ")).collect();
    cluster.update(1, &format!("INSERT DATA {{ <a> <name> 'a' . {triples} }}")).ok();
    let bound_rows = |pattern: &str| -> u32 {
        let query = format!("SELECT (COUNT(?k) AS ?rows) {{ {pattern} }}");
        cluster.select(1, &query).concat().concat().parse().unwrap()
    };

    for _ in 0..10 {
        for random_part in [
            "OPTIONAL { BIND(1 AS ?k) FILTER(RAND() < 0.5) }",
            "OPTIONAL { ?s <name> ?k FILTER(RAND() < 0.5) }",
            "OPTIONAL { ?s <name> ?k FILTER EXISTS { FILTER(RAND() < 0.5) } }",
            "BIND(1 AS ?k) FILTER EXISTS { FILTER(RAND() < 0.5) }",
            "BIND(1 AS ?k) FILTER NOT EXISTS { ?s <name> ?n FILTER(STRUUID() < '8') }",
            "BIND(IF(EXISTS { BIND(RAND() AS ?r) FILTER(?r < 0.5) }, 1, ?none) AS ?k)",
            "BIND(1 AS ?k) FILTER EXISTS { FILTER NOT EXISTS { FILTER(RAND() < 0.5) } }",
            "BIND(1 AS ?k) FILTER EXISTS { ?s <name> ?n MINUS { ?t <name> ?n FILTER(RAND() < 0.5) } }",
            "BIND(1 AS ?k) FILTER EXISTS { { SELECT ?v { ?t <p> ?v } ORDER BY RAND() LIMIT 1 } FILTER(?v < 100) }",
            "BIND(1 AS ?k) FILTER EXISTS { SELECT (COUNT(*) AS ?c) { FILTER(RAND() < 0.5) } HAVING(?c = 0) }",
        ] {
            let rows = bound_rows(&format!("?s <p> ?o {random_part}"));
            // Eight standard deviations each way.
            assert!((43..=157).contains(&rows), "{rows} rows: {random_part}");
        }
        // The inner group has one solution, which draws once however many rows it joins.
        for random_part in [
            "OPTIONAL { ?s <name> ?k FILTER(RAND() < 0.5) }",
            "BIND(1 AS ?k) FILTER EXISTS { FILTER(RAND() < 0.5) }",
        ] {
            let rows = bound_rows(&format!("?s <p> ?o {{ ?s <name> ?n {random_part} }}"));
            assert!(rows == 0 || rows == 200, "{rows} rows: {random_part}");
        }
    }
}
