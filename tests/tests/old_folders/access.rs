//! A cluster with tokens comes through the upgrade to format 16, which guards them better.

use std::fs;
use std::process::Command;

use hexad_tests::wait_until;

use crate::archive::OldFolder;
use crate::run;

const WITH_TOKENS: &str = "format-15/hubs_tokens_keys";

#[test]
fn nodes_with_different_keys_work_together_and_get_one_key_by_the_upgrade() {
    let old = OldFolder::at_a_free_port(WITH_TOKENS);
    let (cluster, path) = (&old.cluster, old.cluster.dir().join("peers.key"));
    cluster.up();
    let key = fs::read(&path).unwrap();
    fs::remove_file(&path).unwrap();
    cluster.kill(3);
    cluster.restart(3);
    old.check();
    run(cluster, &["cluster", "upgrade"]);
    assert!(fs::read(&path).unwrap() == key, "node 3 has not kept the key of node 1");
    cluster.wait_ready();
    old.check();
    cluster.kill(3);
    cluster.restart(3);
    old.check();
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
