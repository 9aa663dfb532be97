//! Whether a cluster asks for tokens is the cluster's state, which no one node's file or folder can undo.

use std::fs;
use std::process::Stdio;

use hexad_tests::{Cluster, hexad, wait_until};

use crate::{INSERT, Joiner, first_token, locked, try_up, with};

fn setting(hash: &str) -> String {
    format!("--set=http.admin_token_sha256='{hash}'")
}

fn statuses(cluster: &Cluster, token: &str) -> Vec<u16> {
    cluster.ids().iter().map(|&id| with(token, cluster.update_request(id, INSERT)).send().status).collect()
}

/// Starts node 3 by hand with this file. It must stop, and let no client with this `token` write meanwhile.
#[track_caller]
fn assert_stops(cluster: &Cluster, file: &str, token: &str) {
    let (path, log) = (cluster.dir().join("other.toml"), cluster.dir().join("other.log"));
    fs::write(&path, file).unwrap();
    let mut command = hexad();
    command.args(["node", "--id=3", "--config"]).arg(path).arg("--dir").arg(cluster.data_dir(3));
    let mut node =
        Joiner(command.stdout(Stdio::null()).stderr(fs::File::create(&log).unwrap()).spawn().unwrap());
    wait_until("the node stops", || {
        assert!(!with(token, cluster.update_request(3, INSERT)).send().is_ok());
        node.0.try_wait().unwrap().is_some()
    });
    assert!(fs::read_to_string(log).unwrap().contains("is not what the cluster has in force"));
}

#[test]
fn a_node_whose_file_would_let_others_in_does_not_run() {
    let (builder, admin) = locked();
    let cluster = builder.start();
    let file = fs::read_to_string(cluster.dir().join("cluster.toml")).unwrap();
    let line = file.lines().find(|line| line.starts_with("admin_token_sha256")).unwrap();
    let (other_hash, other_token) = first_token();
    cluster.kill(3);
    for is_empty in [false, true] {
        for (replacement, token) in [
            (String::new(), ""),
            ("access_version = 1".into(), ""),
            (format!("{line}\nanonymous_role = 'admin'"), ""),
            (format!("admin_token_sha256 = '{other_hash}'"), &other_token),
        ] {
            if is_empty {
                fs::remove_dir_all(cluster.data_dir(3)).unwrap();
            }
            assert_stops(&cluster, &file.replace(line, &replacement), token);
        }
    }
    cluster.up();
    assert_eq!(statuses(&cluster, &admin), [204; 3]);
}

#[test]
fn a_node_that_missed_the_coming_of_tokens_lets_nobody_in() {
    let cluster = Cluster::builder().nodes(4).set("voters_max", "3").start();
    let open_file = fs::read_to_string(cluster.dir().join("cluster.toml")).unwrap();
    let (hash, admin) = first_token();
    cluster.kill(3);
    cluster.kill(4);
    try_up(&cluster, &["--only=4", &setting(&hash)]).unwrap();
    wait_until("node 1, which has not been restarted, asks for tokens", || {
        cluster.update(1, INSERT).status == 401
    });
    assert_stops(&cluster, &open_file, "");
    wait_until("the first token writes", || with(&admin, cluster.update_request(1, INSERT)).send().is_ok());
}

#[test]
fn up_starts_a_node_that_is_down_with_other_tuning_but_with_no_other_change() {
    let (cluster, tuning) = (Cluster::start(3), "--set=flush_interval=7s");
    assert!(try_up(&cluster, &[tuning]).is_err(), "no node would get it");
    cluster.kill(3);
    assert!(try_up(&cluster, &[tuning, "--memory=512MiB"]).is_err());
    try_up(&cluster, &[tuning]).unwrap();
    assert!(cluster.update(3, INSERT).is_ok());
}

#[test]
fn up_applies_a_first_token_to_every_node_or_fails() {
    let cluster = Cluster::start(3);
    let file = || fs::read_to_string(cluster.dir().join("cluster.toml")).unwrap();
    let ((hash, admin), (new_hash, new_admin), open_file) = (first_token(), first_token(), file());
    for flag in [&setting(&hash), "--memory=512MiB", "--set=http.anonymous_role='read'"] {
        assert!(try_up(&cluster, &[flag]).is_err(), "{flag}");
        assert_eq!(file(), open_file);
    }
    cluster.down();
    try_up(&cluster, &[&setting(&hash)]).unwrap();
    assert_eq!([statuses(&cluster, ""), statuses(&cluster, &admin)], [[401; 3], [204; 3]]);

    let locked_file = file();
    fs::write(cluster.dir().join("cluster.toml"), locked_file.replace("256MiB", "512MiB")).unwrap();
    assert!(try_up(&cluster, &[]).unwrap_err().contains("running with other settings"));

    cluster.down();
    assert!(try_up(&cluster, &[&setting(&new_hash)]).unwrap_err().contains("http.access_version=1"));
    try_up(&cluster, &[&setting(&new_hash), "--set=http.access_version=1"]).unwrap();
    assert_eq!([statuses(&cluster, &admin), statuses(&cluster, &new_admin)], [[401; 3], [204; 3]]);
    cluster.kill(3);
    assert_stops(&cluster, &locked_file, &admin);
}
