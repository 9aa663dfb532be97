//! Expressions on stored terms, where shards compute apart and their results must fit together.

use hexad_tests::Cluster;

const PREFIXES: &str = "PREFIX xsd: <http://www.w3.org/2001/XMLSchema#> ";

#[test]
fn stored_values_join_sort_and_sum_by_value() {
    let cluster = Cluster::builder().nodes(3).flag("--shards=4").set("scramble_plans", "true").start();
    let amounts: String = (0..50).map(|n| format!("<n{n}> <amount> {n}.0000000000000000000001 . ")).collect();
    let data = "<a> <year> '9999Z'^^xsd:gYear ; <born> '1990-05-01'^^xsd:date ; <name> 'Zoë' .
                <b> <year> '10000Z'^^xsd:gYear ; <born> '2015-05-01'^^xsd:date ; <name> 'a b' .
                <c> <year> '-0044Z'^^xsd:gYear . <d> <asked> '9999+00:00'^^xsd:gYear .";
    cluster.update(1, &format!("{PREFIXES} INSERT DATA {{ {data} {amounts} }}")).ok();

    for (query, expected) in [
        ("SELECT (SUM(?n) AS ?sum) { ?s <amount> ?n }", "1225.000000000000000000005"),
        ("SELECT (AVG(?n) AS ?mean) { ?s <amount> ?n }", "24.5000000000000000000001"),
        ("SELECT ?y { ?s <year> ?y } ORDER BY ?y", "-0044Z 9999Z 10000Z"),
        ("SELECT (MAX(?y) AS ?last) { ?s <year> ?y }", "10000Z"),
        ("SELECT ?y { ?s <year> ?y . ?t <asked> ?z FILTER(?y = ?z) }", "9999Z"),
        (
            "SELECT ?b { ?s <born> ?b FILTER(?b + 'P18Y'^^xsd:duration <= '2020-01-01'^^xsd:date) }",
            "1990-05-01",
        ),
        (r"SELECT ?n { ?s <name> ?n FILTER REGEX(?n, '^\\w{1,50}$') }", "Zoë"),
    ] {
        let terms = cluster.select(1, &format!("{PREFIXES}{query}")).concat();
        let spellings: Vec<_> = terms.iter().map(|term| term.split('"').nth(1).unwrap_or(term)).collect();
        assert_eq!(spellings.join(" "), expected, "{query}");
    }
}

#[test]
fn a_call_that_can_never_work_is_refused_even_if_no_row_reaches_it() {
    let cluster = Cluster::builder().nodes(1).start();
    for (call, reason) in [("<x:unknown>(?o)", "x:unknown"), ("REGEX(?o, '[')", "not closed")] {
        let pattern = format!("?s <absent> ?o FILTER({call})");
        let queries = [
            format!("ASK {{ {pattern} }}"),
            format!("SELECT * {{ FILTER NOT EXISTS {{ {pattern} }} }} LIMIT 0"),
            format!("SELECT * {{ ?s ?p ?o }} ORDER BY ({call})"),
            format!("SELECT (MAX({call}) AS ?m) {{ ?s ?p ?o }}"),
            format!("CONSTRUCT {{}} {{ {pattern} }}"),
            format!("DESCRIBE ?s {{ {pattern} }}"),
        ];
        let update = format!("INSERT DATA {{ <a> <b> 1 }}; DELETE {{ ?s <b> ?o }} WHERE {{ {pattern} }}");
        let replies = queries.iter().map(|query| cluster.query(1, query)).chain([cluster.update(1, &update)]);
        for (index, reply) in replies.enumerate() {
            assert!(
                reply.status == 400 && reply.text().contains(reason),
                "{call}, request {index}: {}",
                reply.text()
            );
        }
    }
    assert_eq!(cluster.select(1, "SELECT (COUNT(*) AS ?n) { ?s ?p ?o }"), [["0"]]);
}

#[test]
fn what_published_queries_use_beyond_the_standard_works() {
    let cluster = Cluster::builder().nodes(3).flag("--shards=4").start();
    cluster.update(1, "INSERT DATA { <e:ab> <e:name> 'CLDN18'@en . <e:c> <e:name> 'TP53' }").ok();
    for (query, expected) in [
        ("SELECT ?s { ?s :name ?n FILTER REGEX(?n, '^CLDN'@en) }", "<e:ab>"),
        ("SELECT (REPLACE(?n, '[0-9]'@en, '') AS ?r) { :c :name ?n }", "\"TP\""),
        ("SELECT (fn:substring(?n, 3) AS ?r) { :c :name ?n }", "\"53\""),
        ("SELECT (fn:concat(fn:lower-case(?n), 1) AS ?r) { :c :name ?n }", "\"tp531\""),
        (r"SELECT (:a\u0062 AS ?o) {}", "<e:ab>"),
        (r"SELECT ?\u0073 { ?s :\U0000006Eame 'TP\u00353' FILTER('\\u0041' != 'A') } # \u000A}", "<e:c>"),
    ] {
        let query = format!("PREFIX : <e:> PREFIX fn: <http://www.w3.org/2005/xpath-functions#> {query}");
        assert_eq!(cluster.select(1, &query), [[expected]], "{query}");
    }
    let refusal = cluster.query(1, "ASK { FILTER(<http://www.w3.org/2005/xpath-functions#substring>('a')) }");
    assert!(refusal.text().contains("cannot take 1 argument"), "{}", refusal.text());
}
