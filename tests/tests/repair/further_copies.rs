//! Zones that hold more than one copy of the graph.

use hexad_tests::{Cluster, NodeId, wait_until};

use crate::ledger::under_load;
use crate::{NO_FAILURES, hasty, shards};

fn set_copies(cluster: &Cluster, count: &str) {
    let output = cluster.hexad(&["cluster", "copies", count]);
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
}

/// How many nodes serve each shard.
fn replica_counts(cluster: &Cluster) -> Vec<usize> {
    shards(cluster, 1).iter().map(|shard| shard["serving"].as_array().unwrap().len()).collect()
}

#[test]
fn copies_are_added_and_removed_without_failing_a_request() {
    let cluster = hasty(6).start();
    let failures = under_load(&cluster, &cluster.ids(), |ledger| {
        ledger.entries(150);
        set_copies(&cluster, "2");
        assert_eq!(replica_counts(&cluster), [6, 6]);
        ledger.entries(50);
        assert!(cluster.hexad(&["cluster", "split", "0000-2048"]).status.success());
        ledger.entries(50);
        set_copies(&cluster, "1");
        assert_eq!(replica_counts(&cluster), [3, 3, 3]);
        ledger.entries(50);
    });
    assert_eq!(failures, NO_FAILURES);
    for (count, reason) in [("3", "the largest zone has 2"), ("0", "1 or more")] {
        let output = cluster.hexad(&["cluster", "copies", count]);
        assert!(!output.status.success() && String::from_utf8_lossy(&output.stderr).contains(reason));
    }
}

#[test]
fn machines_that_join_hold_a_further_copy_and_take_it_with_them_when_they_retire() {
    let mut cluster = hasty(3).start();
    set_copies(&cluster, "auto");
    cluster.update(1, "INSERT DATA { <urn:early> <urn:is> <urn:kept> }").ok();
    cluster.grow_to(6);
    let failures = under_load(&cluster, &[1, 2, 3], |ledger| {
        wait_until("the newcomers serve", || replica_counts(&cluster) == [6]);
        assert_eq!(cluster.select(5, "SELECT ?o { <urn:early> ?p ?o }"), [["<urn:kept>"]]);
        ledger.entries(100);
        wait_until("they have left", || {
            cluster.request(1, "DELETE", "/admin/nodes/4,5,6").send().ok().status == 204
        });
        assert_eq!(replica_counts(&cluster), [3]);
        cluster.kill_all(&[4, 5, 6]);
        ledger.entries(50);
    });
    assert_eq!(failures, NO_FAILURES);
}

#[test]
fn further_copies_that_are_down_hold_up_no_load_and_get_it_when_they_return() {
    let further: [NodeId; 3] = [4, 5, 6];
    let cluster = hasty(6).set("copies", "2").set("voters_max", "3").start();
    assert_eq!(replica_counts(&cluster), [6]);
    cluster.kill_all(&further);
    let file = cluster.data_dir(1).with_file_name("input.nt");
    let triples: String = (0..50_000).map(|it| format!("<urn:s{it}> <urn:p> \"{it}\" .\n")).collect();
    std::fs::write(&file, triples).unwrap();
    assert!(cluster.hexad(&["load", file.to_str().unwrap()]).status.success());
    cluster.update(2, "INSERT DATA { <urn:late> <urn:p> 1 }").ok();

    cluster.up();
    for node in further {
        assert_eq!(cluster.select(node, "SELECT (COUNT(*) AS ?n) { ?s <urn:p> ?o }"), [["50001"]]);
    }
}
