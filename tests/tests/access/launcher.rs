//! The commands that run on an operator's machine harm nothing else there.

use std::fs;
use std::process::Command;

use hexad_tests::{Cluster, hexad};

use crate::Joiner;

fn overwrite_pid(cluster: &Cluster, text: &str) {
    fs::write(cluster.dir().join("run/1.pid"), text).unwrap();
}

fn is_alive(cluster: &Cluster) -> bool {
    cluster.request(1, "GET", "/health").send().is_ok()
}

/// The number is what a node in another pid namespace leaves there.
#[test]
fn down_stops_the_node_and_not_the_process_whose_number_is_in_its_file() {
    let cluster = Cluster::start(1);
    let pid = cluster.pid(1);
    let mut stranger = Joiner(Command::new("sleep").arg("600").spawn().unwrap());
    overwrite_pid(&cluster, &stranger.0.id().to_string());
    assert_eq!(cluster.status()[0].pid, pid);
    cluster.down();
    assert!(!is_alive(&cluster) && stranger.0.try_wait().unwrap().is_none());
}

/// An interrupted launcher or a full disk leaves the file empty.
#[test]
fn a_node_whose_number_was_never_written_counts_as_running() {
    let cluster = Cluster::start(1);
    let pid = cluster.pid(1);
    overwrite_pid(&cluster, "");
    assert_eq!(cluster.status()[0].pid, pid);
    cluster.up();
    cluster.down();
    assert!(!is_alive(&cluster));
}

#[test]
fn a_node_whose_pid_file_was_deleted_or_replaced_counts_as_running() {
    let cluster = Cluster::start(2);
    for id in cluster.ids() {
        fs::remove_file(cluster.dir().join(format!("run/{id}.pid"))).unwrap();
    }
    overwrite_pid(&cluster, "1");
    cluster.down();
    assert!(cluster.status().iter().all(|node| node.pid.is_none()));
}

#[test]
fn down_in_a_copy_that_is_made_of_hard_links_leaves_the_original_running() {
    let (cluster, folder) = (Cluster::start(1), tempfile::tempdir().unwrap());
    let copy = Command::new("cp")
        .arg("-al")
        .args(["cluster.toml", "run"].map(|name| cluster.dir().join(name)))
        .arg(folder.path())
        .status();
    assert!(copy.unwrap().success());
    let down = hexad().args(["cluster", "down", "--dir"]).arg(folder.path()).output().unwrap();
    assert!(is_alive(&cluster), "{down:?}");
}

#[test]
fn down_stops_a_node_that_has_been_taken_out_of_the_clusters_file() {
    let cluster = Cluster::start(2);
    let path = cluster.dir().join("cluster.toml");
    let whole = fs::read_to_string(&path).unwrap();
    fs::write(&path, &whole[..whole.rfind("[[machines]]").unwrap()]).unwrap();
    cluster.down();
    fs::write(&path, whole).unwrap();
    assert!(cluster.status().iter().all(|node| node.pid.is_none()));
}

#[test]
fn no_machines_name_overwrites_the_authority() {
    let folder = tempfile::tempdir().unwrap();
    let issue = |hosts: &[&str]| {
        hexad()
            .args(["certificates", "--dir"])
            .arg(folder.path())
            .args(hosts)
            .output()
            .unwrap()
            .status
            .success()
    };
    assert!(!issue(&["us", "ca"]));
    assert_eq!(fs::read_dir(folder.path()).unwrap().count(), 0);
    assert!(issue(&["us,ca"]));
    let key = fs::read(folder.path().join("ca.key")).unwrap();
    for host in ["ca", "CA", "./ca", "../elsewhere", ""] {
        assert!(!issue(&[host]), "{host}");
    }
    assert_eq!(fs::read(folder.path().join("ca.key")).unwrap(), key);
}
