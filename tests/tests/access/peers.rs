//! In a cluster with tokens and no certificates, a node without `peers.key` gets nothing and changes nothing.

use std::fs;
use std::path::Path;

use hexad_tests::{Cluster, hexad, wait_until};

use crate::{INSERT, Joiner, first_token, locked, try_up, with};

/// Starts a node in the place of node 3, from a file in `home` that replaces the first token. Gives that token too.
fn start_usurper(cluster: &Cluster, home: &Path) -> (Joiner, String) {
    let (hash, token) = first_token();
    fs::copy(cluster.dir().join("cluster.toml"), home.join("cluster.toml")).unwrap();
    let mut node = hexad();
    node.current_dir(home).args(["node", "--id=3", "--config=cluster.toml", "--dir=data"]);
    node.args([&format!("--set=http.admin_token_sha256='{hash}'"), "--set=http.access_version=9"]);
    (Joiner(node.stderr(fs::File::create(home.join("log")).unwrap()).spawn().unwrap()), token)
}

fn check_that_only_the_key_admits(cluster: &Cluster, admin: &str) {
    let status = |token: &str| with(token, cluster.update_request(1, INSERT)).send().status;
    let home = tempfile::tempdir().unwrap();
    let home = home.path();
    cluster.kill(3);
    let (stranger, token) = start_usurper(cluster, home);
    let has_joined = || home.join("data/identity.json").exists();
    wait_until("each side has dialled the other", || {
        let logs = [fs::read_to_string(home.join("log")).unwrap(), cluster.log(1) + &cluster.log(2)];
        has_joined() || logs.iter().all(|log| log.contains("has another key"))
    });
    wait_until("the owner writes", || has_joined() || status(admin) == 204);
    assert!(!has_joined());
    assert_eq!(status(&token), 401);
    drop(stranger);

    // Without tokens in its file, a node offers no proof at all.
    let file = fs::read_to_string(home.join("cluster.toml")).unwrap();
    let open: String = file.split_inclusive('\n').filter(|line| !line.starts_with("admin_token")).collect();
    fs::write(home.join("cluster.toml"), open).unwrap();
    let refusals = || cluster.log(1).matches("need the same peers.key").count();
    let (before, mut node) = (refusals(), hexad());
    node.current_dir(home).args(["node", "--id=3", "--config=cluster.toml", "--dir=data"]);
    let stranger = Joiner(node.stderr(fs::File::create(home.join("log")).unwrap()).spawn().unwrap());
    wait_until("it is refused", || has_joined() || refusals() > before);
    assert!(!has_joined());
    drop(stranger);

    fs::copy(cluster.dir().join("peers.key"), home.join("peers.key")).unwrap();
    let (_friend, token) = start_usurper(cluster, home);
    wait_until("the same node gets its way with the key", || status(&token) == 204);
}

#[test]
fn a_stranger_cannot_take_the_place_of_a_node() {
    let (builder, admin) = locked();
    check_that_only_the_key_admits(&builder.start(), &admin);
}

#[test]
fn running_nodes_shut_strangers_out_when_tokens_are_turned_on() {
    let (cluster, (hash, admin)) = (Cluster::start(3), first_token());
    cluster.kill(3);
    try_up(&cluster, &["--only=3", &format!("--set=http.admin_token_sha256='{hash}'")]).unwrap();
    wait_until("the others ask for tokens", || {
        [1, 2].map(|id| cluster.update(id, INSERT).status) == [401; 2]
    });
    check_that_only_the_key_admits(&cluster, &admin);
}

#[test]
fn a_restarted_node_keeps_the_key_of_those_that_run() {
    let (builder, admin) = locked();
    let (cluster, home) = (builder.start(), tempfile::tempdir().unwrap());
    let (file, key) = (home.path().join("cluster.toml"), cluster.dir().join("peers.key"));
    fs::copy(cluster.dir().join("cluster.toml"), &file).unwrap();
    fs::copy(Cluster::start(1).dir().join("peers.key"), home.path().join("peers.key")).unwrap();
    let before = fs::read(&key).unwrap();
    cluster.kill(3);
    let started = try_up(&cluster, &["--config", file.to_str().unwrap()]);
    assert!(fs::read(&key).unwrap() == before, "the key was replaced");
    started.unwrap();
    wait_until("it writes", || with(&admin, cluster.update_request(3, INSERT)).send().status == 204);
}
