//! The tasks of a stage call every shard, so a node's calls grow with the square of its shards.

use hexad_tests::{Cluster, wait_until};

use crate::{at_once, peak_mib_during, pieces, select_patiently};

/// Each shard's task asks most of the other shards for the text of its sort keys.
#[test]
fn a_sort_over_many_shards_of_one_node_stays_within_its_budget() {
    let cluster =
        Cluster::builder().nodes(1).flag("--shards=256").memory("128MiB").set("threads", "8").start();
    for part in 10..20 {
        let triples = pieces(10_000, |n| format!("<urn:s{part}.{n}> <urn:p> '{part}.{n:04}' ."));
        let update = format!("INSERT DATA {{ {triples} }}");
        wait_until("the update is taken", || cluster.update(1, &update).is_ok());
    }
    let peak_mib = peak_mib_during(&cluster, &[1], || {
        let middle =
            select_patiently(&cluster, 1, "SELECT ?s ?o { ?s <urn:p> ?o } ORDER BY ?o OFFSET 50000 LIMIT 1");
        assert_eq!(middle, [["<urn:s15.0>", "\"15.0000\""]]);
    });
    println!("the node took {peak_mib} MiB");
    assert!(peak_mib < 128);
}

/// Each arm has a task on each shard. If thousands began together, they would be refused for each other's sake.
#[test]
fn a_union_of_many_arms_over_many_shards_of_one_node_is_answered_within_its_budget() {
    let cluster = Cluster::builder().nodes(1).flag("--shards=256").memory("128MiB").start();
    let triples = pieces(640, |n| format!("<urn:s{n}> <urn:p{}> {n} .", n % 64));
    wait_until("the update is taken", || cluster.update(1, &format!("INSERT DATA {{ {triples} }}")).is_ok());
    let arms = Vec::from_iter((0..64).map(|n| format!("{{ ?s <urn:p{n}> ?o }}"))).join(" UNION ");
    let query = format!("SELECT ?o {{ {arms} }}");
    let peak_mib = peak_mib_during(&cluster, &[1], || {
        assert_eq!(select_patiently(&cluster, 1, &query).len(), 640);
        for reply in at_once(40, || cluster.query(1, &query)) {
            assert!(reply.status == 429 || reply.ok().rows().len() == 640);
        }
    });
    println!("the node took {peak_mib} MiB");
    assert!(peak_mib < 128);
}

/// Each union keeps its earlier arms while the next is evaluated. These arms need one shard each, however many there are.
#[test]
fn nested_unions_of_small_arms_are_not_refused_for_the_number_of_shards() {
    let cluster = Cluster::builder().nodes(1).flag("--shards=256").memory("128MiB").start();
    wait_until("the update is taken", || cluster.update(1, "INSERT DATA { <urn:s> <urn:p> 1 }").is_ok());
    let arms = pieces(14, |_| "{ <urn:s> ?p ?o } UNION".into());
    let nest = |inner, n| format!("{arms} {{ {inner} FILTER(!sameTerm(?o, <urn:x{n}>)) }}");
    let pattern = (0..20).fold("<urn:s> ?p ?o".to_owned(), nest);
    assert_eq!(select_patiently(&cluster, 1, &format!("SELECT ?o {{ {pattern} }}")).len(), 14 * 20 + 1);
}
