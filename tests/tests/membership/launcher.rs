//! A local cluster, whose launcher founds it.

use std::fs;

use hexad_tests::{Cluster, wait_until};

use crate::machines::said;

const COUNT: &str = "SELECT (COUNT(*) AS ?n) { ?s ?p ?o }";
const INSERT: &str = "INSERT DATA { <urn:s> <urn:p> 1 }";

fn manage(cluster: &Cluster, args: &[&str]) -> Result<String, String> {
    let (dir, owner) = (cluster.dir().to_str().unwrap(), format!("--owner={}", std::process::id()));
    let owner = if args[0] == "up" { vec![owner.as_str()] } else { Vec::new() };
    said(cluster.hexad(&[&["cluster"], args, &["--dir", dir], &owner].concat()))
}

fn zones(cluster: &Cluster) -> String {
    cluster.status().into_iter().map(|node| node.zone).collect()
}

#[test]
fn a_folder_that_has_lost_every_nodes_data_founds_nothing() {
    let cluster = Cluster::start(3);
    cluster.update(1, INSERT).ok();
    cluster.down();
    let aside = |id| cluster.dir().join(format!("aside-{id}"));
    for id in cluster.ids() {
        fs::rename(cluster.data_dir(id), aside(id)).unwrap();
    }
    fs::create_dir(cluster.data_dir(1)).unwrap();
    for args in [&["up"][..], &["up", "--only=1"], &["up", "--nodes=6"]] {
        assert!(manage(&cluster, args).unwrap_err().contains("has lost every node's folder"));
    }
    assert!(cluster.status().iter().all(|node| node.state == "down"));

    (2..=3).for_each(|id| fs::rename(aside(id), cluster.data_dir(id)).unwrap());
    cluster.up_with(&["--replaces-lost-disk"]);
    assert_eq!(cluster.select(1, COUNT), [["1"]]);
}

#[test]
fn when_every_founder_has_been_retired_new_and_emptied_nodes_still_find_the_cluster() {
    let mut cluster = Cluster::builder().set("review_interval", "200ms").start();
    cluster.update(1, INSERT).ok();
    cluster.grow_to(6);
    manage(&cluster, &["retire", "1", "2", "3"]).unwrap();
    cluster.down();
    fs::remove_dir_all(cluster.data_dir(5)).unwrap();
    manage(&cluster, &["up", "--nodes=7", "--replaces-lost-disk"]).unwrap();
    assert_eq!(zones(&cluster), "abca");
    assert_eq!(cluster.select(5, COUNT), [["1"]]);
}

#[test]
fn retiring_several_nodes_changes_nothing_unless_all_may_go() {
    let cluster = Cluster::start(6);
    assert!(manage(&cluster, &["retire", "2", "5"]).unwrap_err().contains("add one first"));
    let overview = cluster.request(1, "GET", "/admin/cluster").send().ok().json();
    let retiring: Vec<_> = overview["nodes"].as_array().unwrap().iter().map(|it| &it["retiring"]).collect();
    assert_eq!(retiring, [false; 6].map(serde_json::Value::from).each_ref());
}

#[test]
fn retiring_a_node_of_a_copy_that_has_the_same_addresses_leaves_the_original_alone() {
    let cluster = Cluster::start(3);
    let copy = tempfile::tempdir().unwrap();
    for name in ["cluster.toml", "node-1/identity.json", "node-2/identity.json", "node-3/identity.json"] {
        let path = copy.path().join(name);
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::copy(cluster.dir().join(name), path).unwrap();
    }
    let retire = ["cluster", "retire", "--dir", copy.path().to_str().unwrap(), "3", "--fewer-zones"];
    assert!(said(cluster.hexad(&retire)).unwrap_err().contains("may be a copy"));
    let overview = cluster.request(1, "GET", "/admin/cluster").send().ok().json();
    assert_eq!(overview["nodes"][2]["retiring"], false);
}

#[test]
fn a_cluster_of_one_grows_into_more_zones_and_shrinks_only_when_told_to() {
    let cluster = Cluster::builder().nodes(1).set("review_interval", "200ms").start();
    cluster.update(1, INSERT).ok();
    assert!(manage(&cluster, &["up", "--nodes=3", "--zones=3"]).unwrap().contains("3 nodes in 3 zones"));
    assert!(manage(&cluster, &["up", "--nodes=4", "--zones=2"]).unwrap_err().contains("has 3 zones"));
    assert_eq!(zones(&cluster), "abc");

    assert!(manage(&cluster, &["retire", "1"]).unwrap_err().contains("--fewer-zones"));
    manage(&cluster, &["retire", "1", "3", "--fewer-zones"]).unwrap();
    cluster.down();
    cluster.up();
    assert_eq!(zones(&cluster), "b");
    let url = cluster.status().remove(0).http;
    assert_eq!(said(cluster.hexad(&["query", COUNT, "--endpoint", &url])).unwrap(), "?n\n1\n");
}

/// The last vote goes to one of the old nodes, which were ready before the new ones had joined.
#[test]
fn up_waits_for_the_votes_that_a_third_zone_brings_to_the_other_two() {
    let cluster = Cluster::builder().nodes(4).flag("--zones=2").start();
    cluster.up_with(&["--nodes=6", "--zones=3"]);
    assert_eq!(cluster.status().iter().filter(|node| node.voter).count(), 6);
}

/// The order is taken while three zones vote. The dead node then loses its vote first, and leaves one in each of two zones.
#[test]
fn retire_ends_and_says_why_when_a_vote_can_no_longer_change_hands() {
    let cluster = Cluster::builder().nodes(4).start();
    cluster.kill(3);
    let refusal = manage(&cluster, &["retire", "--fewer-zones", "1", "3"]).unwrap_err();
    assert!(refusal.contains("node 1 cannot give up its vote"), "{refusal}");
    let again = cluster.request(2, "DELETE", "/admin/nodes/1,3?fewer-zones=true").send();
    assert_eq!(again.status, 202, "a 4xx would say that the order does not stand");
    cluster.update(2, INSERT).ok();
}

/// The file still lists the node, as it does after an interrupted `retire`. Its zone has gone, so it is never ready.
#[test]
fn up_does_not_wait_for_a_node_that_was_retired_over_http() {
    let cluster = Cluster::builder().nodes(4).flag("--zones=4").start();
    wait_until("node 4 has left", || cluster.request(1, "DELETE", "/admin/nodes/4").send().status == 204);
    cluster.down();
    let report = manage(&cluster, &["up", "--wait=60"]).unwrap();
    assert!(report.starts_with("3 nodes in 3 zones are ready"), "{report}");
    manage(&cluster, &["retire", "4"]).unwrap();
    assert_eq!(zones(&cluster), "abc");
}
