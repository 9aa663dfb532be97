//! Queries that parse, but are as long, deep or wide as the parser allows. None may cost a node its life.

use std::io::{Read, Write};
use std::net::TcpStream;

use hexad_tests::{Builder, Cluster};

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
    ("SELECT (CONCAT(''", ", SUM(?v + #)", 900, ") AS ?c) { ?a <v> ?v }", 200),
    ("SELECT (CONCAT(''", ", SUM(DISTINCT ?v + #)", 900, ") AS ?c) { ?a <v> ?v }", 422),
    ("SELECT (CONCAT(''", ", SUM(?v + # * RAND())", 240, ") AS ?c) { ?a <v> ?v }", 200),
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
    assert!(cluster.peak_mib(1) < 128, "{} MiB", cluster.peak_mib(1));
}

fn insert_numbers(cluster: &Cluster, count: usize) {
    let triples: String = (0..count).map(|n| format!("<n{n}> <v> {n} . ")).collect();
    cluster.update(1, &format!("INSERT DATA {{ {triples} }}")).ok();
}

/// One batch of 500 rows, each of which occurs 250,000 times, makes 500 strings of about 1 MB. They spill, until
/// the quota is used up.
#[test]
fn groups_that_grow_within_one_batch_are_counted() {
    let cluster = Cluster::builder().nodes(1).memory("128MiB").set("spill_bytes_max", "200000000").start();
    insert_numbers(&cluster, 500);
    let query = "SELECT ?s (GROUP_CONCAT(?v) AS ?all) { ?s <v> ?v . ?a <v> ?b . ?c <v> ?d } GROUP BY ?s";
    assert_eq!(cluster.query(1, query).status, 422);
    assert!(cluster.peak_mib(1) < 128, "{} MiB", cluster.peak_mib(1));
}

/// The same query under the default quota, which cannot end it before all of its groups have been made.
#[test]
fn groups_that_grow_within_one_batch_stay_within_the_budget_to_the_end() {
    let cluster = Cluster::builder().nodes(1).memory("128MiB").start();
    insert_numbers(&cluster, 500);
    let query = "SELECT ?s (GROUP_CONCAT(?v) AS ?all) { ?s <v> ?v . ?a <v> ?b . ?c <v> ?d } GROUP BY ?s";
    let reply = cluster.query_request(1, query).unhurried().send();
    assert!(cluster.peak_mib(1) < 128, "{} MiB", cluster.peak_mib(1));
    assert_eq!(reply.status, 200);
    let text_bytes: usize = (0..500).map(|n| 250_000 * (n.to_string().len() + 1) - 1).sum();
    assert!(reply.body.len() > text_bytes, "{} bytes", reply.body.len());
}

/// The query is short, and builds a pattern of 128 KiB that takes about 60 MB to compile, on each thread at once.
#[test]
fn compiling_a_regular_expression_is_counted() {
    let cluster = Cluster::builder().nodes(1).set("threads", "8").memory("128MiB").start();
    let pattern = format!("REPLACE('{}', 'x', '{}')", "x".repeat(255), "k".repeat(512));
    let query =
        format!("ASK {{ VALUES ?o {{ 'a' 'b' 'c' }} FILTER(REGEX(?o, CONCAT(?o, {pattern}), 'i')) }}");
    assert_eq!(cluster.query(1, &query).status, 200);
    std::thread::scope(|scope| {
        for _ in 0..8 {
            scope.spawn(|| assert!([200, 429].contains(&cluster.query(1, &query).status)));
        }
    });
    assert!(cluster.peak_mib(1) < 128, "{} MiB", cluster.peak_mib(1));
}

/// A pattern that is written in the query is checked while the query is planned, and many are planned at once.
#[test]
fn checking_long_regular_expressions_stays_within_the_budget() {
    let cluster = Cluster::builder().nodes(1).set("threads", "8").memory("128MiB").start();
    let query = format!("ASK {{ FILTER(REGEX('a', '{}')) }}", ".".repeat(131_000));
    std::thread::scope(|scope| {
        for _ in 0..32 {
            scope.spawn(|| {
                (0..4).for_each(|_| assert!([200, 429].contains(&cluster.query(1, &query).status)))
            });
        }
    });
    assert!(cluster.peak_mib(1) < 128, "{} MiB", cluster.peak_mib(1));
}

/// Each query keeps 24 MB of text, which comes in far fewer rows than a batch can hold.
#[test]
fn groups_and_top_rows_with_long_texts_spill() {
    let cluster = Cluster::builder().nodes(1).memory("128MiB").start();
    let text = |n: usize| format!("{n:05}{}", "x".repeat(2_000));
    for part in 0..24 {
        let triples: String =
            (part * 500..(part + 1) * 500).map(|n| format!("<n{n}> <text> '{}' . ", text(n))).collect();
        cluster.update(1, &format!("INSERT DATA {{ {triples} }}")).ok();
    }
    let groups = "SELECT (COUNT(?last) AS ?n) { SELECT (MAX(?t) AS ?last) { ?s <text> ?t } GROUP BY ?s }";
    assert_eq!(cluster.select(1, groups), [["12000"]]);
    let last = "SELECT ?s { ?s <text> ?t } ORDER BY STRLEN(?t) DESC(?t) ?s LIMIT 2";
    assert_eq!(
        cluster.select(1, last),
        cluster.select(1, "SELECT ?s { VALUES ?s { <n11999> <n11998> } } ORDER BY DESC(?s)")
    );
    let page =
        "SELECT (xsd:integer(SUBSTR(?t, 1, 5)) AS ?n) { ?s <text> ?t } ORDER BY ?t OFFSET 9000 LIMIT 1";
    assert_eq!(
        cluster.select(1, &format!("PREFIX xsd: <http://www.w3.org/2001/XMLSchema#> {page}")),
        [["9000"]]
    );
}

/// With two threads, long queries have one turn between them.
#[test]
fn a_client_that_stops_reading_holds_up_no_other_query() {
    let cluster = Cluster::builder().nodes(1).set("threads", "2").set("http.patience", "10min").start();
    insert_numbers(&cluster, 1_500);
    let pairs = "SELECT ?b ?d { ?a <v> ?b . ?c <v> ?d }";
    let mut stalled = TcpStream::connect(cluster.url(1).trim_start_matches("http://")).unwrap();
    write!(
        stalled,
        "POST /sparql?stream=true&timeout=600 HTTP/1.1\r\nHost: {}\r\nContent-Type: application/sparql-query\r\n\
         Content-Length: {}\r\n\r\n{pairs}",
        stalled.peer_addr().unwrap(),
        pairs.len(),
    )
    .unwrap();
    // Far enough for the query to count as long, and well short of its end.
    let read_bytes = std::io::copy(&mut (&stalled).take(120 << 20), &mut std::io::sink()).unwrap();
    assert_eq!(read_bytes, 120 << 20);

    let sum = "SELECT (SUM(?b * ?d) AS ?sum) { ?a <v> ?b . ?c <v> ?d }";
    assert_eq!(cluster.select(1, sum), [[(1_499 * 750u64).pow(2).to_string()]]);
}

/// The subquery hands over 4,096 rows at once, and no key is large enough to be noticed alone.
#[test]
fn computed_sort_keys_are_counted() {
    let cluster = Cluster::builder().nodes(1).memory("128MiB").start();
    insert_numbers(&cluster, 4_096);
    let query = format!(
        "SELECT ?v {{ SELECT ?v {{ ?s <v> ?v }} LIMIT 4096 }} ORDER BY CONCAT('{}', STR(?v))",
        "x".repeat(32_700)
    );
    let mut numbers: Vec<_> = (0..4_096).map(|n| [n.to_string()]).collect();
    numbers.sort();
    assert_eq!(cluster.select(1, &query), numbers);
    assert!(cluster.peak_mib(1) < 128, "{} MiB", cluster.peak_mib(1));
}

/// The query is small, and so is each term, but it makes hundreds of copies of some part.
fn assert_copies_are_counted(builder: Builder, query: &str, status: u16) {
    let cluster = builder.nodes(1).memory("128MiB").start();
    insert_numbers(&cluster, 500);
    for (subject, letter) in [("a", "x"), ("b", "y")] {
        cluster.update(1, &format!("INSERT DATA {{ <{subject}> <text> '{}' }}", letter.repeat(500_000))).ok();
    }
    let query = query.replace("<self>", &format!("<{}/sparql>", cluster.url(1)));
    let reply = cluster.tsv_request(1, &query).unhurried().send();
    assert!(cluster.peak_mib(1) < 128, "{} MiB", cluster.peak_mib(1));
    assert_eq!(reply.status, status, "{}", reply.text());
}

#[test]
fn a_row_of_many_long_texts_is_counted() {
    let patterns: String = (0..200).map(|n| format!("<a> <text> ?a{n} . <b> <text> ?b{n} . ")).collect();
    assert_copies_are_counted(Cluster::builder(), &format!("SELECT * {{ {patterns} }}"), 422);
}

#[test]
fn a_separator_in_every_group_is_counted() {
    let concat = format!("GROUP_CONCAT(?v; SEPARATOR='{}')", "x".repeat(500_000));
    let query = format!("SELECT ({concat} AS ?all) {{ ?s <v> ?v }} GROUP BY ?s");
    assert_copies_are_counted(Cluster::builder(), &query, 200);
}

#[test]
fn a_long_filter_is_not_copied_for_every_branch_of_a_union() {
    let union: String = (0..500).map(|n| format!("UNION {{ ?s <v> {n} }} ")).collect();
    let filter = format!("FILTER(STR(?s) != '{}')", "x".repeat(500_000));
    let query = format!("SELECT * {{ {{ <a> <v> ?s }} {union} {filter} }}");
    assert_copies_are_counted(Cluster::builder(), &query, 200);
}

#[test]
fn long_values_are_not_copied_for_every_branch_of_a_union() {
    let (rows, union) = ("1 ".repeat(8_000), "UNION { ?s <v> ?v } ".repeat(1_500));
    let query = format!("SELECT (COUNT(*) AS ?n) {{ VALUES ?v {{ {rows} }} {{ ?s <v> ?v }} {union} }}");
    assert_copies_are_counted(Cluster::builder(), &query, 200);
}

/// Each row comes alone, as after a filter that few pass, and becomes a sorted run of its own.
#[test]
fn long_keys_are_counted_while_runs_are_merged() {
    let key = "CONCAT(?t, ?t, ?t, ?t, ?t, ?t, ?t, ?t, STR(?v))";
    let query = format!("SELECT ?v {{ <a> <text> ?t . ?s <v> ?v FILTER(?v < 20) }} ORDER BY {key}");
    assert_copies_are_counted(Cluster::builder().set("batch_rows_max", "1"), &query, 422);
}

#[test]
fn a_long_text_in_every_row_for_a_service_is_counted() {
    let builder = Cluster::builder().set("http.services", "['http://127.0.0.1:{port}/sparql']");
    // After a silent failure of an endpoint that a variable names, all the rows must go in one request.
    let query =
        "ASK { <a> <text> ?t . ?s <v> ?v BIND(<urn:nowhere> AS ?at) SERVICE SILENT ?at { ?s ?v ?t } }";
    assert_copies_are_counted(builder, query, 422);
}

#[test]
fn a_long_text_in_every_row_is_counted_when_a_service_gets_several_requests() {
    let builder = Cluster::builder().set("http.services", "['http://127.0.0.1:{port}/sparql']");
    assert_copies_are_counted(builder, "ASK { <a> <text> ?t . ?s <v> ?v SERVICE <self> { ?s ?v ?t } }", 200);
}

/// The first twentieth of the scan gives a quarter of what may be spilled, and the rest gives nothing.
#[test]
fn a_spill_that_fits_is_not_refused_for_how_it_begins() {
    let builder = Cluster::builder().nodes(1).set("spill_bytes_max", "4194304");
    let cluster = builder.set("operator_bytes_max", "65536").set("batch_rows_max", "64").start();
    insert_numbers(&cluster, 20_000);
    let sorted = |filter| {
        format!("SELECT ?v {{ ?s <v> ?v {filter} }} ORDER BY CONCAT('{}', STR(?v))", "x".repeat(1_000))
    };
    assert_eq!(cluster.select(1, &sorted("FILTER(?v < 1000)")).len(), 1_000);

    let hopeless = cluster.query(1, &sorted(""));
    assert!(hopeless.status == 422 && hopeless.text().contains("on course"), "{}", hopeless.text());
}

/// Each query has one answer only if every one of its patterns is joined, and took minutes when a step of the
/// join cost as much as there were patterns.
#[test]
fn groups_of_very_many_patterns_are_answered() {
    let cluster = Cluster::builder().nodes(1).memory("1GiB").start();
    insert_numbers(&cluster, 3_000);
    let repeated = format!("SELECT ?s {{ ?s <v> 7 {} }}", ", 7".repeat(100_000));
    assert_eq!(cluster.query_request(1, &repeated).parameter("timeout", "20").send().status, 200);

    let facts: String = (0..3_000).map(|n| format!("<n{n}> <v> {n} . ")).collect();
    let count = |more: &str| cluster.select(1, &format!("SELECT ?v {{ ?s <v> 7, ?v . {facts} {more} }}"));
    assert_eq!(count("?t <v> ?v FILTER(?s = ?t)"), [["7"]]);
    assert!(count("<n1> <v> 2").is_empty());
}

/// The node has one thread, and the query would keep it for minutes without ever waiting for anything.
#[test]
fn planning_ends_at_the_timeout() {
    let cluster = Cluster::builder().nodes(1).memory("1GiB").set("threads", "1").start();
    insert_numbers(&cluster, 1);
    let star: String = (0..48).map(|n| format!("?s <v> ?v{n} . ")).collect();
    let query = format!("SELECT * {{ {{}} {} }}", format!("UNION {{ {star} }}").repeat(1_000));
    let request = cluster.query_request(1, &query).parameter("explain", "plan");
    assert_eq!(request.parameter("timeout", "0.5").send().status, 504);
    cluster.request(1, "GET", "/health").send().ok();
}

#[test]
fn several_distinct_aggregates_fit_in_a_small_node() {
    let cluster = Cluster::builder().nodes(1).start();
    for part in 0..15 {
        let row = |n: usize| format!("<n{n}> <a> {n} ; <b> {} ; <c> {} . ", n + 1, n + 2);
        let triples: String = (part * 5_000..(part + 1) * 5_000).map(row).collect();
        cluster.update(1, &format!("INSERT DATA {{ {triples} }}")).ok();
    }
    let query = "SELECT ?s (COUNT(DISTINCT ?a) AS ?x) (SUM(DISTINCT ?b) AS ?y) (MAX(DISTINCT ?c) AS ?z) \
                 { ?s <a> ?a ; <b> ?b ; <c> ?c } GROUP BY ?s";
    let total = format!("SELECT (COUNT(*) AS ?n) (SUM(?x + ?z - ?y) AS ?sum) {{ {query} }}");
    assert_eq!(cluster.select(1, &total), [["75000", "150000"]]);
}

/// Each arm of the union is a task of its own, and their answers do not fit in memory all at once.
#[test]
fn the_service_calls_of_one_query_do_not_crowd_each_other_out() {
    let builder = Cluster::builder().nodes(1).set("http.services", "['http://127.0.0.1:{port}/sparql']");
    let cluster = builder.memory("128MiB").start();
    insert_numbers(&cluster, 2_000);
    let arm = format!("UNION {{ SERVICE <{}/sparql> {{ ?s ?p ?v }} }} ", cluster.url(1));
    let query = format!("SELECT (COUNT(?v) AS ?n) {{ {{}} {} }}", arm.repeat(60));
    assert_eq!(cluster.select(1, &query), [["120000"]]);
}

#[test]
fn a_long_graph_name_is_not_copied_for_every_pattern_of_an_update() {
    let cluster = Cluster::builder().nodes(1).memory("128MiB").start();
    let (graph, objects) = (format!("<{}>", "g".repeat(200_000)), ", 1".repeat(2_000));
    cluster.update(1, &format!("INSERT DATA {{ GRAPH {graph} {{ <a> <v> 1 }} }}")).ok();
    cluster.update(1, &format!("INSERT {{ ?s <w> 1 }} USING {graph} WHERE {{ ?s <v> 1 {objects} }}")).ok();
    cluster
        .update(1, &format!("INSERT {{ ?s <w> 2 }} WHERE {{ GRAPH {graph} {{ ?s <v> 1 {objects} }} }}"))
        .ok();
    assert!(cluster.peak_mib(1) < 128, "{} MiB", cluster.peak_mib(1));
    assert_eq!(cluster.select(1, "SELECT ?n { <a> <w> ?n } ORDER BY ?n"), [["1"], ["2"]]);
}

#[test]
fn a_long_base_in_every_sort_key_is_counted() {
    let (base, keys) = ("x".repeat(200_000), "IRI(?s) ".repeat(2_000));
    let query = format!("BASE <http://e/{base}> SELECT ?v {{ ?s ?p ?v }} ORDER BY {keys}");
    assert_copies_are_counted(Cluster::builder(), &query, 422);
}

#[test]
fn a_long_aggregate_is_not_copied_for_every_distinct_one() {
    let counts: String = (0..400).map(|n| format!(", COUNT(DISTINCT ?x{n})")).collect();
    let long = format!("MAX(STRLEN(CONCAT(STR(?v), '{}')))", "x".repeat(500_000));
    let query = format!("SELECT (COALESCE({long} {counts}) AS ?n) {{ ?s <v> 1, ?v }}");
    assert_copies_are_counted(Cluster::builder(), &query, 200);
}

/// Each `?x` is bound in half of the rows, so the pattern is tested for 512 different sets of bound variables.
#[test]
fn a_long_filter_is_not_copied_for_every_set_of_bound_variables() {
    let values: String = (0..9).map(|n| format!("VALUES ?x{n} {{ 1 UNDEF }} ")).collect();
    let patterns: String = (0..9).map(|n| format!("<n1> <v> ?x{n} . ")).collect();
    let filter = format!(
        "FILTER(STRLEN(CONCAT(STR(?x0 + ?x1 + ?x2 + ?x3 + ?x4 + ?x5 + ?x6 + ?x7 + ?x8), '{}')) > 0)",
        "x".repeat(500_000)
    );
    let query = format!("SELECT * {{ {values} FILTER EXISTS {{ {patterns} {filter} }} }}");
    assert_copies_are_counted(Cluster::builder(), &query, 200);
}

/// The pattern is evaluated apart for each set of variables that a row binds, which is found one variable at a time.
#[test]
fn thousands_of_variables_that_only_some_rows_bind_do_not_overflow_the_stack() {
    let cluster = Cluster::builder().nodes(1).memory("1GiB").start();
    insert_numbers(&cluster, 1);
    let variables: String = (0..2_000).map(|n| format!("?v{n} ")).collect();
    let values =
        format!("VALUES ({variables}) {{ ({}) ({}) }}", "<n0> ".repeat(2_000), "UNDEF ".repeat(2_000));
    let patterns: String = (0..2_000).map(|n| format!("?v{n} <v> 0 . ")).collect();
    let request = cluster.query_request(1, &format!("ASK {{ {values} FILTER EXISTS {{ {patterns} }} }}"));
    let status = request.parameter("timeout", "5").send().status;
    assert!([200, 400, 422, 504].contains(&status), "{status}");
    cluster.request(1, "GET", "/health").send().ok();
}

/// One search for the order of these joins outlasted any timeout when it looked at every column.
#[test]
fn the_order_of_very_wide_joins_is_found() {
    let cluster = Cluster::builder().nodes(1).memory("1GiB").start();
    let variables: String = (0..1_000).map(|n| format!("?v{n} ")).collect();
    let values = format!("VALUES ({variables}) {{ ({}) }} ", "1 ".repeat(1_000));
    assert_eq!(cluster.select(1, &format!("SELECT ?v999 {{ {} }}", values.repeat(48))), [["1"]]);
}
