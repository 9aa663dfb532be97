//! Queries that parse, but are as long, deep or wide as the parser allows. None may cost a node its life.

use hexad_tests::Cluster;

/// How a query starts, a piece in which `#` counts up and `@` is one more, how often, how it ends, and its status.
const QUERIES: &[(&str, &str, usize, &str, u16)] = &[
    ("SELECT * { ?a <p> ?v0", "OPTIONAL { ?v# <p> ?v@ }", 120, "}", 200),
    ("SELECT * { ?a <v> ?v0", "BIND(?v# + 1 AS ?v@)", 120, "}", 200),
    ("SELECT * { ?a <p> ?b", "MINUS { ?a <v> # }", 120, "}", 200),
    ("SELECT * { ?a <v> ?v", "FILTER(?v != #.5)", 2000, "}", 200),
    ("SELECT * { ?a <p> ?b OPTIONAL { ?a <v> ?v }", "FILTER(?v != #.5)", 2000, "}", 200),
    ("SELECT * { ?a <p> ?b OPTIONAL { ?a <v> ?v }", "FILTER(?v != #.5) FILTER(?a != <x#>)", 1000, "}", 200),
    ("SELECT * { ?a <v> ?v", "FILTER NOT EXISTS { ?a <v> #.5 }", 700, "}", 200),
    ("SELECT * { ?a <v> ?v FILTER(true", "|| EXISTS { ?a <v> # }", 1200, ") }", 200),
    ("SELECT * { {}", "UNION { ?a <v> # }", 1000, "}", 200),
    ("SELECT * {", "?v# <p> ?v@ .", 300, "}", 200),
    ("SELECT * { <n0> <p>", "/<p>", 900, "?b }", 200),
    ("SELECT * { ?a <v> ?v } ORDER BY", "?v", 3000, "", 200),
    ("SELECT (CONCAT(''", ", SUM(?v + #)", 900, ") AS ?c) { ?a <v> ?v }", 400),
    ("SELECT (CONCAT(''", ", SUM(?v + #)", 240, ") AS ?c) { ?a <v> ?v }", 200),
    ("CONSTRUCT {", "?a <p> [] .", 1500, "} { ?a <v> ?v }", 400),
    ("SELECT * { BIND('aaaaaaaa' AS ?v0)", "BIND(CONCAT(?v#, ?v#) AS ?v@)", 40, "}", 422),
    ("SELECT (GROUP_CONCAT(?a0) AS ?all) {", "?a# <p> ?b# .", 9, "}", 422),
    ("SELECT * { ?a <p> ?b", "FILTER(!REGEX(STR(?b), '(a{1000}){100#}'))", 2, "}", 422),
];

#[test]
fn they_are_answered_or_refused() {
    let cluster = Cluster::builder().nodes(3).flag("--shards=3").memory("128MiB").start();
    let node = |n: usize| {
        format!("<n{n}> <p> <n{}> ; <v> {n} . GRAPH <g{}> {{ <n{n}> <p> 1 }} ", (n + 1) % 20, n % 4)
    };
    cluster.update(1, &format!("INSERT DATA {{ {} }}", (0..20).map(node).collect::<String>())).ok();

    for &(start, piece, count, end, status) in QUERIES {
        let piece_at = |n: usize| piece.replace('#', &n.to_string()).replace('@', &(n + 1).to_string()) + " ";
        let reply =
            cluster.query(1, &format!("{start} {} {end}", (0..count).map(piece_at).collect::<String>()));
        assert_eq!(reply.status, status, "{start} {piece}: {}", reply.text());
    }
    for nested in ["OPTIONAL { ?v# <p> ?v@ ", "FILTER EXISTS { ?v# <p> ?v@ "] {
        let level = |n: usize| nested.replace('#', &n.to_string()).replace('@', &(n + 1).to_string());
        let query =
            format!("SELECT * {{ ?a <p> ?v0 {} {}", (0..60).map(level).collect::<String>(), "}".repeat(61));
        assert_eq!(cluster.select(1, &query).len(), 20);
    }

    // Four graphs, thirty deep: it cannot finish, and must not pile up work that is still to do.
    let graphs: String = (0..30).map(|n| format!("GRAPH ?g{n} {{ ")).collect();
    let request = cluster.query_request(1, &format!("SELECT * {{ {graphs} {}", "}".repeat(31)));
    let status = request.parameter("timeout", "4").send().status;
    assert!([422, 504].contains(&status), "{status}");
    let memory = std::fs::read_to_string(format!("/proc/{}/status", cluster.pid(1).unwrap())).unwrap();
    let peak_kib = memory
        .lines()
        .find_map(|line| line.strip_prefix("VmHWM:")?.trim().strip_suffix(" kB")?.parse::<u64>().ok());
    assert!(peak_kib.unwrap() < 128 << 10, "{peak_kib:?}");
}
