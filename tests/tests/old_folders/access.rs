//! A cluster with tokens comes through the upgrade to format 16, which guards them better.

use std::fs;
use std::path::PathBuf;
use std::process::Command;

use hexad_tests::{Cluster, wait_until};

use crate::archive::OldFolder;
use crate::run;

const WITH_TOKENS: &str = "format-15/hubs_tokens_keys";

/// Also gives the key's path, and the key of the other nodes.
fn with_another_key_on_node_3() -> (OldFolder, PathBuf, Vec<u8>) {
    let old = OldFolder::at_a_free_port(WITH_TOKENS);
    let (cluster, path) = (&old.cluster, old.cluster.dir().join("peers.key"));
    cluster.up();
    let key = fs::read(&path).unwrap();
    fs::remove_file(&path).unwrap();
    cluster.kill(3);
    cluster.restart(3);
    old.check();
    (old, path, key)
}

#[test]
fn nodes_with_different_keys_work_together_and_get_one_key_by_the_upgrade() {
    let (old, path, key) = with_another_key_on_node_3();
    let cluster = &old.cluster;
    run(cluster, &["cluster", "upgrade"]);
    assert!(fs::read(&path).unwrap() == key, "node 3 has not kept the key of node 1");
    cluster.wait_ready();
    old.check();
    cluster.kill(3);
    cluster.restart(3);
    old.check();
}

/// Or upgrades through several nodes at once would leave them with different keys.
#[test]
fn an_upgrade_through_any_node_spreads_the_key_of_the_first_member() {
    let (old, path, key) = with_another_key_on_node_3();
    assert!(old.cluster.request(3, "POST", "/admin/upgrade").send().is_ok());
    assert!(fs::read(&path).unwrap() == key, "node 3 has spread its own key");
    old.cluster.wait_ready();
    old.check();
}

#[test]
fn the_upgrade_is_refused_while_a_member_cannot_take_the_key() {
    let (old, path, _) = with_another_key_on_node_3();
    let cluster = &old.cluster;
    // Not even root can put a file in a folder's place.
    fs::remove_file(&path).unwrap();
    fs::create_dir(&path).unwrap();
    for node in [1, 2, 3] {
        assert_eq!(cluster.request(node, "POST", "/admin/upgrade").send().status, 409);
        assert_eq!(cluster.request(node, "GET", "/admin/cluster").send().json()["format"], 15);
    }
    old.check();
    fs::remove_dir(&path).unwrap();
    run(cluster, &["cluster", "upgrade"]);
}

/// Nodes 1 and 2 must be out of reach.
fn recover_node_3(cluster: &Cluster) {
    let dir = cluster.dir().display();
    let [config, folder, report] =
        [format!("--config={dir}/cluster.toml"), format!("--dir={dir}/node-3"), format!("{dir}/report.json")];
    fs::write(&report, run(cluster, &["recover", &config, &folder, "--report"])).unwrap();
    run(cluster, &["recover", &config, &folder, "--single-copy", "--give-up-absent", &report]);
    cluster.restart(3);
    wait_until("it answers", || cluster.query(3, "ASK { ?s ?p ?o }").is_ok());
}

fn write_through(cluster: &Cluster, node: u32) {
    wait_until("it takes writes", || cluster.update(node, "INSERT DATA { [] <urn:p> 1 }").is_ok());
}

#[test]
fn a_recovered_node_hears_of_later_writes_from_nodes_with_another_key() {
    let (old, ..) = with_another_key_on_node_3();
    let cluster = &old.cluster;
    cluster.terminate(3);
    write_through(cluster, 1);
    [1, 2].into_iter().for_each(|node| cluster.pause(node));
    recover_node_3(cluster);
    [1, 2].into_iter().for_each(|node| cluster.resume(node));
    wait_until("it has given way", || cluster.data_dir(3).join("contested.json").exists());
}

#[test]
fn serving_nodes_stop_for_a_recovered_one_that_refuses_their_key() {
    let (old, ..) = with_another_key_on_node_3();
    let cluster = &old.cluster;
    cluster.terminate(3);
    [1, 2].into_iter().for_each(|node| cluster.pause(node));
    recover_node_3(cluster);
    run(cluster, &["cluster", "upgrade", "--endpoint", cluster.url(3)]);
    write_through(cluster, 3);
    cluster.terminate(3);
    [1, 2].into_iter().for_each(|node| cluster.resume(node));
    wait_until("they serve", || [1, 2].iter().all(|&node| cluster.query(node, "ASK { ?s ?p ?o }").is_ok()));
    cluster.restart(3);
    wait_until("they have given way", || {
        [1, 2].iter().all(|&node| cluster.data_dir(node).join("superseded.json").exists())
    });
}

#[test]
#[ignore = "needs HEXAD_FORMAT_15_BINARY"]
fn an_empty_node_joins_peers_that_all_run_the_last_release() {
    let old = OldFolder::at_a_free_port(WITH_TOKENS);
    let cluster = &old.cluster;
    let mut up = Command::new(std::env::var_os("HEXAD_FORMAT_15_BINARY").unwrap());
    up.args(["cluster", "up", &format!("--owner={}", std::process::id()), "--dir"]).arg(cluster.dir());
    assert!(up.output().unwrap().status.success());
    cluster.kill(3);
    fs::remove_dir_all(cluster.data_dir(3)).unwrap();
    cluster.restart(3);
    wait_until("it is ready", || cluster.request(3, "GET", "/ready").send().is_ok());
    old.check();
}
