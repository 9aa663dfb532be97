//! A node with much memory makes large batches. What small nodes answer, large ones must answer too.

use hexad_tests::Cluster;

use crate::{load, pieces};

/// Asks two nodes that share the rows, and use little of their budgets.
fn select_on_large_nodes(rows: usize, query: &str) -> Vec<Vec<String>> {
    let cluster = Cluster::builder().nodes(2).flag("--zones=1").memory("32GiB").start();
    load(&cluster, &pieces(rows, |n| format!("<urn:s{n}> <urn:p> {n} .\n")));
    cluster.tsv_request(1, query).unhurried().send().ok().rows()
}

#[test]
fn wide_rows_are_cut_into_batches_that_the_receiver_can_decode() {
    let (rows, columns) = (400_000, 260);
    let (names, values) = (pieces(columns, |n| format!("?v{n}")), pieces(columns, |n| n.to_string()));
    let pattern = format!("VALUES ({names}) {{ ({values}) }} ?s <urn:p> ?o BIND(?o + 1 AS ?next)");
    let answer = select_on_large_nodes(rows, &format!("SELECT * {{ {pattern} }} OFFSET {}", rows - 3));
    assert_eq!(answer.iter().map(Vec::len).collect::<Vec<_>>(), [columns + 3; 3]);
}

#[test]
fn long_sort_keys_are_cut_into_batches_that_fit_in_a_message() {
    let key = format!("CONCAT(STR(?o), '!{}')", "x".repeat(80_000));
    let query = format!("SELECT ?o {{ ?s <urn:p> ?o }} ORDER BY ({key}) OFFSET 7999");
    assert_eq!(select_on_large_nodes(8_000, &query), [["999"]]);
}
