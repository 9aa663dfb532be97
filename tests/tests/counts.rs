//! A count takes whole blocks from the index without reading their entries, unless writes have touched them. The
//! graphs of the differential tests are too small and too mixed to have such blocks.

use std::collections::BTreeMap;

use hexad_tests::Cluster;

/// Each pattern with the columns to group by, which lead one ordering or another.
const GROUPINGS: &[(&str, &[&str])] = &[
    ("?s ?p ?o", &["", "?s", "?p", "?o", "?s ?p", "?p ?o"]),
    ("?s <urn:p1> ?o", &["", "?s", "?o"]),
    ("?s ?p <urn:n3>", &["", "?p"]),
    ("?s <urn:kind> <urn:thing>", &[""]),
    ("?s ?p ?s", &["", "?p"]),
    ("GRAPH ?g { ?s ?p ?o }", &["", "?g", "?g ?p"]),
];

/// Against the pattern's solutions, which are read one by one.
fn check_counts(cluster: &Cluster) {
    for (pattern, groupings) in GROUPINGS {
        let names = ["?s", "?p", "?o", "?g"];
        let solutions = cluster.select(1, &format!("SELECT {} {{ {pattern} }}", names.join(" ")));
        for keys in *groupings {
            let position = |key| names.iter().position(|name| *name == key).unwrap();
            let mut counts = BTreeMap::<Vec<String>, usize>::new();
            for row in &solutions {
                let key = keys.split_whitespace().map(|key| row[position(key)].clone()).collect();
                *counts.entry(key).or_default() += 1;
            }
            let expected: Vec<_> =
                counts.into_iter().map(|(key, n)| [key, vec![n.to_string()]].concat()).collect();
            let grouping = if keys.is_empty() { String::new() } else { format!("GROUP BY {keys}") };
            let query = format!("SELECT {keys} (COUNT(*) AS ?n) {{ {pattern} }} {grouping}");
            let mut found = cluster.select(1, &query);
            found.sort();
            assert!(found == expected, "{query}: {} groups for {}", found.len(), expected.len());
        }
    }
}

#[test]
fn counts_are_exact_after_a_load_and_after_writes_among_its_triples() {
    let cluster = Cluster::builder().nodes(1).flag("--shards=2").start();
    let quads = |n: usize| {
        let graph = if n < 5_000 { "" } else { "<urn:g>" };
        let link = |p: usize| format!("<urn:n{n}> <urn:p{p}> <urn:n{}> {graph} .\n", n * p % 50);
        (0..3).map(link).collect::<String>() + &format!("<urn:n{n}> <urn:kind> <urn:thing> .\n")
    };
    let file = cluster.dir().join("graph.nq");
    std::fs::write(&file, (0..6_000).map(quads).collect::<String>()).unwrap();
    let mut load = hexad_tests::hexad();
    assert!(load.args(["load", "--endpoint", cluster.url(1)]).arg(&file).output().unwrap().status.success());
    check_counts(&cluster);

    // A triple that is there already, new ones, and one that goes.
    let triples = "<urn:n7> <urn:p1> <urn:n7>, <urn:n3> . <urn:new> <urn:kind> <urn:thing>";
    cluster
        .update(1, &format!("INSERT DATA {{ {triples} }}; DELETE DATA {{ <urn:n53> <urn:p1> <urn:n3> }}"))
        .ok();
    check_counts(&cluster);
}

#[test]
fn a_sum_of_doubles_is_exact_in_whatever_order_its_rows_meet() {
    let cluster = Cluster::builder().nodes(6).memory("128MiB").start();
    let values = (0..600).flat_map(|n| {
        let large = format!("1.{}e{}", n % 7, n.min(308));
        [format!("-{large}"), large, "3e0".into()]
    });
    let triples: String =
        values.enumerate().map(|(n, value)| format!("<urn:s{n}> <urn:v> {value} . ")).collect();
    cluster.update(1, &format!("INSERT DATA {{ {triples} }}")).ok();
    let query = "SELECT (SUM(?v) = 1800 && SUM(-?v) = -1800 && AVG(?v) = 1 && SUM(DISTINCT ?v) = 3 AS ?is) { ?s ?p ?v }";
    for node in 1..=6 {
        assert_eq!(cluster.select(node, query), [["true"]]);
    }
}

#[test]
fn an_integer_is_added_to_doubles_before_they_are_rounded() {
    let cluster = Cluster::start(1);
    for (values, sum) in [
        ("1e16 1e0 -10000000000000000", "1e0"),
        ("1e16 1 -10000000000000000", "(1 - 10000000000000000 + 1e16)"),
        ("1e16 1e0 -10000000000000000.0", "1e0"),
        ("-1e22 10000000000000000000003", "(-1e22 + 10000000000000000000003)"),
        ("100000000000000000000000 -1e23", "0e0"),
        ("123456789 '-123456789'^^xsd:float", "xsd:float(0)"),
        ("0.1 -0.1e0", "0e0"),
        ("'1.5'^^xsd:float 2", "xsd:float(3.5)"),
        ("'1.5'^^xsd:float 0.5", "xsd:float(2)"),
    ] {
        let query = format!(
            "PREFIX xsd: <http://www.w3.org/2001/XMLSchema#> \
             SELECT (sameTerm(SUM(?v), 0 + {sum}) && AVG(?v) = {sum} / COUNT(*) AS ?is) {{ VALUES ?v {{ {values} }} }}"
        );
        assert_eq!(cluster.select(1, &query), [["true"]], "{values}");
    }
}
