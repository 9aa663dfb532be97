//! Real processes that are killed, emptied, rolled back, corrupted, added and retired, under load.

mod absent;
mod blocked_log;
mod further_copies;
mod ledger;
mod lost_disks;
mod no_allocation;
mod stalled_disk;

use std::fs;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use hexad_tests::{Builder, Cluster, NodeId, Reply, wait_until};
use serde_json::Value;

use crate::ledger::under_load;

const NO_FAILURES: [&str; 0] = [];

/// A cluster in which a few hundred updates make a hub, cause flushes and outlast the log.
fn hasty(nodes: usize) -> Builder {
    (Cluster::builder().nodes(nodes))
        .set("hub_entries_min", "50")
        .set("flush_interval", "500ms")
        .set("review_interval", "300ms")
        .set("log_retained_bytes", "16000")
}

fn files_under(folder: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(folder).into_iter().flatten().flatten().map(|entry| entry.path());
    paths.flat_map(|path| if path.is_dir() { files_under(&path) } else { vec![path] }).collect()
}

fn shards(cluster: &Cluster, door: NodeId) -> Vec<Value> {
    let reply = cluster.request(door, "GET", "/admin/shards").send();
    if reply.is_ok() { reply.json().as_array().unwrap().clone() } else { Vec::new() }
}

fn serves(shard: &Value, node: NodeId) -> bool {
    shard["serving"].as_array().unwrap().contains(&node.into())
}

fn copies(cluster: &Cluster, node: NodeId) -> usize {
    cluster.log(node).matches("copied a replica").count()
}

#[test]
fn killing_every_node_in_mid_write_loses_nothing_acknowledged_and_leaves_nothing_in_part() {
    let cluster = hasty(6).start();
    let failures = under_load(&cluster, &cluster.ids(), |ledger| {
        for entries in [30, 150, 5, 80] {
            ledger.entries(entries);
            cluster.kill_all(&cluster.ids());
            cluster.up();
        }
        ledger.entries(10);
    });
    assert!(!failures.is_empty(), "the kills met no request");
}

#[test]
fn a_node_that_returns_empty_or_rolled_back_is_rebuilt_unseen_by_clients() {
    let cluster = hasty(6).start();
    // Nodes 1 and 4 are one zone, and the clients use the others.
    let failures = under_load(&cluster, &[2, 3, 5, 6], |ledger| {
        ledger.entries(100);
        let (folder, mut image) = (cluster.data_dir(4), Vec::new());
        cluster.kill(4);
        image.extend(files_under(folder).into_iter().map(|path| (fs::read(&path).unwrap(), path)));
        cluster.restart(4);
        ledger.entries(600);

        cluster.kill_all(&[1, 4]);
        fs::remove_dir_all(cluster.data_dir(1)).unwrap();
        fs::remove_dir_all(folder).unwrap();
        for (bytes, path) in image {
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            fs::write(path, bytes).unwrap();
        }
        ledger.entries(20);
        cluster.up();
        assert!(copies(&cluster, 1) > 0 && copies(&cluster, 4) > 0, "the test must outlast the log");
        ledger.entries(20);
    });
    assert_eq!(failures, NO_FAILURES);
}

#[test]
fn a_node_says_that_its_files_are_corrupt_and_repairs_them_unseen_by_clients() {
    let cluster = hasty(3).start();
    let failures = under_load(&cluster, &cluster.ids(), |ledger| {
        ledger.entries(200);
        cluster.pause(2);
        for path in files_under(&cluster.data_dir(2).join("shards")) {
            let file = fs::OpenOptions::new().write(true).open(path).unwrap();
            file.write_all_at(b"rot", file.metadata().unwrap().len() / 2).unwrap();
        }
        cluster.resume(2);
        wait_until("it is repaired", || copies(&cluster, 2) > 0);
        assert!(cluster.log(2).contains("corrupt"));
        ledger.entries(20);
    });
    assert_eq!(failures, NO_FAILURES);
}

#[test]
fn without_a_shard_only_the_requests_that_need_it_fail_and_they_name_it() {
    let cluster = Cluster::builder().nodes(6).set("voters_max", "3").start();
    let triples: String = (0..40).map(|number| format!("<urn:{number}> <urn:{number}> {number} .")).collect();
    cluster.update(1, &format!("INSERT DATA {{ {triples} }}")).ok();
    cluster.kill_all(&[4, 5, 6]);

    let is_refusal = |reply: &Reply| reply.status == 503 && reply.text().contains("2048-4096");
    let everything = "SELECT (COUNT(*) AS ?n) { ?s ?p ?o }";
    assert!(is_refusal(&cluster.query(2, everything)));
    assert!(is_refusal(&cluster.update(2, &format!("DELETE DATA {{ {triples} }}"))));
    // Each of these needs one shard, and about half of them the one that is left.
    let is_answered = |number: &u32| {
        let reply = cluster.query(2, &format!("SELECT ?o {{ <urn:{number}> <urn:{number}> ?o }}"));
        assert!(is_refusal(&reply) || reply.rows() == [[number.to_string()]], "{}", reply.text());
        reply.is_ok()
    };
    assert_eq!((0..40).filter(is_answered).take(2).count(), 2);

    cluster.up();
    assert_eq!(cluster.select(2, everything), [["40"]]);
}

#[test]
fn a_dead_voters_shard_and_vote_go_to_its_zone() {
    let cluster = hasty(6).set("voters_max", "3").set("dead_after", "3s").start();
    let failures = under_load(&cluster, &[3, 5, 6], |ledger| {
        ledger.entries(200);
        cluster.kill(1);
        let has_all = |shards: &[Value]| shards.len() == 2 && shards.iter().all(|shard| serves(shard, 4));
        wait_until("its shard is rebuilt", || has_all(&shards(&cluster, 3)));
        wait_until("its vote is taken over", || {
            cluster.status().iter().any(|node| node.id == 4 && node.voter)
        });
        cluster.wait_ready();
        // Two of the three founding voters are now gone.
        cluster.kill(2);
        ledger.entries(50);
    });
    assert_eq!(failures, NO_FAILURES);
}

#[test]
fn a_cluster_grows_splits_and_retires_a_founder_without_failing_a_request() {
    let mut cluster = hasty(3).start();
    cluster.update(1, "INSERT DATA { <urn:early> <urn:is> <urn:kept> }").ok();
    cluster.grow_to(6);
    let failures = under_load(&cluster, &[2, 3], |ledger| {
        wait_until("the newcomers have shards", || {
            let shards = shards(&cluster, 2);
            let is_settled = |shard: &Value| shard["splitting"] == false && shard["building"][0].is_null();
            (4..=6).all(|node| shards.iter().any(|shard| serves(shard, node)))
                && shards.iter().all(is_settled)
        });
        ledger.entries(150);
        let shard = shards(&cluster, 2)[0]["shard"].as_str().unwrap().to_owned();
        assert!(cluster.hexad(&["cluster", "split", &shard]).status.success());
        assert!(shards(&cluster, 2).iter().all(|now| now["shard"] != shard));
        ledger.entries(50);
        wait_until("node 1 has left", || {
            cluster.request(2, "DELETE", "/admin/nodes/1").send().ok().status == 204
        });
        cluster.kill(1);
        ledger.entries(50);
    });
    assert_eq!(failures, NO_FAILURES);
    assert_eq!(cluster.select(4, "SELECT ?o { <urn:early> ?p ?o }"), [["<urn:kept>"]]);
}
