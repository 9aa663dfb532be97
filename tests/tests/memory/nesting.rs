//! Queries that are deep in several ways at once, and the stacks that they take.

use hexad_tests::Cluster;

use crate::{assert_within_budget, at_once, pieces, small_node};

fn nested(keyword: &str, levels: usize, innermost: &str) -> String {
    format!(
        "SELECT ?s {{ {} {innermost} {} }}",
        format!("?s <p> ?o {keyword} {{ ").repeat(levels),
        "}".repeat(levels)
    )
}

#[test]
fn the_deepest_nesting_pipeline_and_expression_fit_in_the_stack_together() {
    let cluster = small_node();
    cluster.update(1, "INSERT DATA { <a> <p> <a> }").ok();
    let conditions = format!("?s <p> ?x FILTER(BOUND(?x) {})", "&& ?s = ?x ".repeat(3_700));
    let filters = format!("?s <p> ?x {}", "FILTER(?s = ?x) ".repeat(1_800));
    let sum = format!("?s <p> ?x FILTER(STRLEN(STR(?x)) {} > 0)", "+ 1 ".repeat(800));
    for keyword in ["FILTER EXISTS", "OPTIONAL", "MINUS"] {
        for innermost in [&conditions, &filters, &sum] {
            // An even number of `MINUS`es cancel out.
            assert_eq!(cluster.select(1, &nested(keyword, 110, innermost)).len(), 1, "{keyword}");
        }
    }
    assert_within_budget(&cluster, 1);
}

/// Each variable that only some rows bind is copied by an operator of its own, and nothing cuts that pipeline.
#[test]
fn a_pipeline_of_thousands_of_operators_is_answered_or_refused() {
    let cluster = Cluster::builder().nodes(1).memory("1GiB").start();
    cluster.update(1, "INSERT DATA { <a> <p> <a> }").ok();
    let variables = pieces(1_500, |n| format!("?v{n}"));
    let values = format!("VALUES ({variables}) {{ ({}) ({}) }}", "1 ".repeat(1_500), "UNDEF ".repeat(1_500));
    let inner = format!("VALUES ({variables}) {{ ({}) }}", "1 ".repeat(1_500));
    let query = nested("OPTIONAL", 100, &format!("{values} OPTIONAL {{ {inner} }}"));
    let reply = cluster.query(1, &query);
    assert!([200, 400, 422].contains(&reply.status), "{}: {}", reply.status, reply.text());
}

#[test]
fn many_threads_that_run_deep_queries_stay_within_the_budget() {
    let cluster = Cluster::builder().nodes(1).memory("128MiB").set("threads", "64").start();
    cluster.update(1, "INSERT DATA { <a> <p> <a> }").ok();
    let query = nested("FILTER EXISTS", 120, "?s <p> ?x");
    let statuses = at_once(48, || [(); 3].map(|()| cluster.query(1, &query).status)).concat();
    assert!(statuses.iter().all(|status| [200, 429].contains(status)), "{statuses:?}");
    assert_eq!(cluster.select(1, &query).len(), 1);
    assert_within_budget(&cluster, 1);
}

/// Planning recurses along the chain, on whichever thread for blocking work is free.
#[test]
fn many_threads_that_plan_long_chains_stay_within_the_budget() {
    let cluster = Cluster::builder().nodes(1).memory("128MiB").set("threads", "8").start();
    cluster.update(1, "INSERT DATA { <a> <p> <a> }").ok();
    let query = format!("SELECT ?s {{ ?s <p> ?o {} }}", "OPTIONAL { ?s <p> ?o } ".repeat(1_150));
    let statuses = at_once(48, || [(); 3].map(|()| cluster.query(1, &query).status)).concat();
    assert!(statuses.iter().all(|status| [200, 429].contains(status)), "{statuses:?}");
    assert_eq!(cluster.select(1, &query).len(), 1);
    assert_within_budget(&cluster, 1);
}
