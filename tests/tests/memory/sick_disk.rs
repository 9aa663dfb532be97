//! A query that must spill on a node whose disk takes no files.

use hexad_tests::Cluster;

use crate::{load, pieces};

const SORT: &str = "SELECT ?s { ?s ?p ?o } ORDER BY DESC(CONCAT(?o, ?o, ?o, ?o)) OFFSET 3990";

#[test]
fn a_node_that_cannot_spill_its_sort_reports_no_shard_as_unreachable() {
    let cluster = Cluster::builder().nodes(3).memory("128MiB").set("operator_bytes_max", "65536").start();
    let triple = |number| format!("<urn:s{number}> <urn:p> \"{}\" .\n", format!("{number:08}").repeat(30));
    load(&cluster, &pieces(4_000, triple));
    // A folder that is only missing would be made again.
    let spill = cluster.data_dir(1).join("spill");
    if spill.exists() {
        std::fs::remove_dir_all(&spill).unwrap();
    }
    std::fs::write(&spill, "").unwrap();
    let reply = cluster.query(1, SORT);
    assert!(matches!(reply.status, 200 | 429), "{} {}", reply.status, reply.text());
}
