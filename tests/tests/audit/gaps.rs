//! The list says where it cannot vouch for the records, and only there.

use std::os::unix::fs::FileExt;
use std::path::Path;
use std::process::Command;

use hexad_tests::{Cluster, wait_until};

use crate::keeping::first_file;
use crate::{audited, folder, list, read, reads, records, run};

pub fn damage(path: &Path, at: u64, bytes: &[u8]) {
    std::fs::OpenOptions::new().write(true).open(path).unwrap().write_all_at(bytes, at).unwrap();
}

fn assert_lacks(cluster: &Cluster, filter: &[&str], words: &str) {
    let listed = list(cluster, filter);
    assert!(!listed.is_success && listed.remarks.contains(words), "{}", listed.remarks);
}

#[test]
fn damage_without_a_copy_fails_the_list_of_its_time_and_of_no_later_one() {
    let cluster = audited(1);
    (0..60).for_each(|number| read(&cluster, 1, number));
    cluster.query(1, "ASK {}").ok();
    let file = first_file(&cluster, 1);
    let whole = std::fs::read(&file).unwrap();
    let at = whole.windows(11).position(|it| it == b"urn:read:20").unwrap() as u64;
    let later = records(&cluster, &["--graph=urn:read:59"])[0]["time"].as_str().unwrap().to_owned();
    for (at, bytes) in [(at - 100, &[0; 4096][..]), (at + 4, b"R")] {
        damage(&file, at, bytes);
        assert_lacks(&cluster, &["--graph=urn:read:20"], "lacks records of node 1");
        assert_eq!(list(&cluster, &["--since", &later]).remarks, "");
        damage(&file, 0, &whole);
    }

    cluster.down();
    damage(&folder(&cluster, 1).join("key"), 0, b"#");
    cluster.up();
    assert_lacks(&cluster, &["--query=ASK {}"], "the key of their hashes");
    assert_eq!(reads(&cluster).len(), 60);

    // A file that has lost its end while it was not the newest.
    for rest in [&whole[..], b""] {
        std::fs::write(&file, rest).unwrap();
        assert_lacks(&cluster, &[], "lacks records of node 1");
    }
}

#[test]
fn a_file_that_is_gone_fails_the_list() {
    let cluster = audited(1);
    let starts = || std::fs::read(folder(&cluster, 1).join("starts")).ok();
    wait_until("the voter knows of the start", || starts().is_some());
    cluster.down();
    let (before, known) = (hexad_tests::contents(&folder(&cluster, 1)), starts());
    cluster.up();
    wait_until("the voter knows of the next", || starts() != known);
    read(&cluster, 1, 0);
    cluster.down();
    let is_new_file = |path: &&std::path::PathBuf| !before.contains_key(*path) && path.extension().is_some();
    hexad_tests::contents(&folder(&cluster, 1))
        .keys()
        .filter(is_new_file)
        .for_each(|it| std::fs::remove_file(it).unwrap());
    cluster.up();
    assert_lacks(&cluster, &[], "a file is missing");
}

#[test]
fn stops_and_kills_leave_no_doubt_but_a_time_without_the_setting_does() {
    let cluster = audited(3);
    read(&cluster, 2, 0);
    let since =
        format!("--since={}", records(&cluster, &["--graph=urn:read:0"])[0]["time"].as_str().unwrap());
    for (number, stop) in
        [Cluster::kill, Cluster::terminate, |cluster: &Cluster, _| cluster.down()].iter().enumerate()
    {
        stop(&cluster, 2);
        cluster.up();
        read(&cluster, 2, number + 1);
    }
    let listed = list(&cluster, &[&since, "--graph=urn:read:*"]);
    assert_eq!((listed.is_success, listed.records.len(), listed.remarks.as_str()), (true, 4, ""));

    let path = cluster.dir().join("cluster.toml");
    let file = std::fs::read_to_string(&path).unwrap();
    let without = String::from_iter(file.split_inclusive('\n').filter(|line| !line.contains("audit_keep")));
    for text in [without, file] {
        cluster.terminate(2);
        std::fs::write(&path, text).unwrap();
        cluster.restart(2);
        wait_until("it serves", || cluster.status()[1].state == "ready");
    }
    assert_lacks(&cluster, &[&since], "it ran without http.audit_keep");
}

/// Waits until a read that `node` has answered is known beyond that node.
fn read_and_let_it_be_known(cluster: &Cluster, node: u32, number: usize) {
    read(cluster, node, number);
    let (graph, others) = (format!("urn:read:{number}"), cluster.ids().into_iter().filter(|&it| it != node));
    let folders = Vec::from_iter(others.map(|it| folder(cluster, it)));
    wait_until("it is copied", || {
        Command::new("grep").args(["-rqs", &graph]).args(&folders).status().unwrap().success()
    });
}

#[test]
fn what_a_node_did_before_its_old_folder_was_put_back_is_listed() {
    let cluster = audited(3);
    let old = cluster.dir().join("old-copy");
    cluster.terminate(2);
    assert!(Command::new("cp").arg("-a").args([cluster.data_dir(2), &old]).status().unwrap().success());
    cluster.up();
    read_and_let_it_be_known(&cluster, 2, 0);
    cluster.kill(2);
    std::fs::remove_dir_all(cluster.data_dir(2)).unwrap();
    std::fs::rename(&old, cluster.data_dir(2)).unwrap();
    cluster.up();
    read(&cluster, 2, 1);
    assert_eq!(reads(&cluster), [0, 1]);
    assert!(list(&cluster, &[]).remarks.contains("may lack records of node 2"));
}

#[test]
fn each_read_of_an_undone_recovery_is_listed_or_its_node_is_named() {
    let cluster = audited(6);
    let recover = |flags: &[&str]| {
        cluster.down();
        let output = cluster
            .hexad(&[&["recover", "--dir", cluster.dir().to_str().unwrap(), "--roll-back"], flags].concat());
        assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        cluster.up();
    };
    recover(&["--zone=b"]);
    cluster.ids().into_iter().for_each(|node| read_and_let_it_be_known(&cluster, node, node as usize));
    recover(&["--undo"]);
    let listed = list(&cluster, &["--graph=urn:read:*"]);
    for node in cluster.ids() {
        let is_listed = listed.records.iter().any(|it| it["node"] == node && it["route"] == "/sparql");
        assert!(
            is_listed || listed.remarks.contains(&format!("records of node {node} from")),
            "{node}: {}",
            listed.remarks
        );
    }
}

#[test]
fn a_long_query_is_found() {
    let cluster = audited(3);
    let donors = String::from_iter((0..4000).map(|number| format!("<urn:donor:{number}> ")));
    let query = format!("ASK {{ VALUES ?s {{ {donors} }} ?s ?p ?o }}");
    cluster.query(2, &query).ok();
    assert_eq!(run(&cluster, &["audit", "--query", &query]).lines().count(), 1);
}
