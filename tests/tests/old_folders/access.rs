//! A cluster with tokens comes through the upgrade to format 16, which guards them better.

use std::fs;

use crate::archive::OldFolder;
use crate::run;

const WITH_TOKENS: &str = "format-15/hubs_tokens_keys";

#[test]
fn nodes_with_different_keys_work_together_but_are_not_upgraded() {
    let old = OldFolder::at_a_free_port(WITH_TOKENS);
    let (cluster, path) = (&old.cluster, old.cluster.dir().join("peers.key"));
    cluster.up();
    let key = fs::read(&path).unwrap();
    fs::remove_file(&path).unwrap();
    cluster.kill(3);
    cluster.restart(3);
    old.check();
    let refusal = String::from_utf8(cluster.hexad(&["cluster", "upgrade"]).stderr).unwrap();
    assert!(refusal.contains("nodes [3] have not shown the peers.key"), "{refusal}");

    fs::write(&path, key).unwrap();
    cluster.kill(3);
    cluster.restart(3);
    run(cluster, &["cluster", "upgrade"]);
    old.check();
}
