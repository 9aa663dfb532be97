//! The tasks of a stage call every shard, so a node's calls grow with the square of its shards.

use hexad_tests::{Cluster, wait_until};

use crate::{peak_mib_during, pieces, select_patiently};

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
