//! Cold starts on disks that are unmounted, lost or old, through the launcher.

use std::fs;

use hexad_tests::Cluster;

use crate::absent::{COUNT, Image, insert};

/// Runs `hexad cluster up`, which must fail, and gives what it says.
fn refusal(cluster: &Cluster, flags: &[&str]) -> String {
    let output =
        cluster.hexad(&[&["cluster", "up", "--dir", cluster.dir().to_str().unwrap()], flags].concat());
    assert!(!output.status.success(), "the cluster has gone on");
    String::from_utf8(output.stderr).unwrap()
}

#[test]
fn an_empty_folder_replaces_a_disk_only_when_that_start_says_so() {
    let cluster = Cluster::start(3);
    insert(&cluster, 1, "kept", 5);
    cluster.down();
    fs::remove_dir_all(cluster.data_dir(1)).unwrap();
    cluster.up_with(&["--replaces-lost-disk"]);

    cluster.kill(2);
    let old = Image::of(cluster.data_dir(2));
    cluster.up();
    cluster.kill(3);
    insert(&cluster, 1, "rare", 1);
    cluster.kill_all(&[1, 2]);
    old.restore(cluster.data_dir(2));
    let unmounted = Image::of(cluster.data_dir(1));
    fs::remove_dir_all(cluster.data_dir(1)).unwrap();

    let said = refusal(&cluster, &[]);
    let command = format!("hexad cluster up --dir {} --replaces-lost-disk", cluster.dir().display());
    assert!(said.contains("node 1 (zone a, ") && said.contains(&command), "{said}");
    let reply = cluster.query(2, COUNT);
    assert!(reply.status == 503 && reply.text().contains("`--replaces-lost-disk`"), "{}", reply.text());
    assert!(cluster.log(1).contains("`--replaces-lost-disk`"));

    cluster.down();
    unmounted.restore(cluster.data_dir(1));
    cluster.up();
    assert_eq!(cluster.select(2, COUNT), [["<urn:kept>", "5"], ["<urn:rare>", "1"]]);
}

#[test]
fn members_that_were_stopped_at_once_after_a_write_keep_old_voters_from_going_on_without_it() {
    let cluster = Cluster::builder().nodes(6).set("voters_max", "3").set("flush_interval", "1h").start();
    insert(&cluster, 1, "kept", 5);
    let images = || [1, 2, 3].map(|id| (id, Image::of(cluster.data_dir(id))));
    (1..=3).for_each(|id| cluster.pause(id));
    let old = images();
    (1..=3).for_each(|id| cluster.resume(id));
    insert(&cluster, 1, "rare", 1);
    let expected = [["<urn:kept>", "5"], ["<urn:rare>", "1"]];
    assert_eq!(cluster.select(4, COUNT), expected);
    cluster.down();

    let current = images();
    old.iter().for_each(|(id, image)| image.restore(cluster.data_dir(*id)));
    let said = refusal(&cluster, &["--replaces-lost-disk"]);
    assert!(said.contains("has seen commit") && said.contains("put their current disks back"), "{said}");
    assert_eq!(cluster.query(1, COUNT).status, 503);

    cluster.down();
    current.iter().for_each(|(id, image)| image.restore(cluster.data_dir(*id)));
    cluster.up();
    assert_eq!(cluster.select(1, COUNT), expected);
}

#[test]
fn a_request_with_a_short_timeout_names_the_voter_that_a_cold_start_waits_for() {
    let cluster = Cluster::start(3);
    cluster.down();
    cluster.up_with(&["--only=1,2"]);
    for request in
        [cluster.query_request(1, COUNT), cluster.update_request(2, "INSERT DATA { <x:s> <x:p> 1 }")]
    {
        let reply = request.parameter("timeout", "2").send();
        assert!(reply.status == 503 && reply.text().contains("node 3 (zone c, "), "{}", reply.text());
    }
}

#[test]
fn members_that_have_started_on_empty_folders_can_still_be_declared_lost() {
    let cluster = Cluster::start(9);
    let (voters, lost): (Vec<_>, Vec<_>) = cluster.status().into_iter().partition(|node| node.voter);
    let (entry, lost) = (voters[0].id, Vec::from_iter(lost.iter().map(|node| node.id)));
    cluster.update(entry, "INSERT DATA { <urn:s> <urn:p> 1 }");
    cluster.kill_all(&cluster.ids());
    lost.iter().for_each(|&node| std::fs::remove_dir_all(cluster.data_dir(node)).unwrap());
    cluster.up_with(&["--only=1,2,3,4,5,6,7,8,9"]);
    hexad_tests::wait_until("it waits for the disks", || {
        cluster.query(entry, "ASK { ?s ?p ?o }").text().contains("which started on an empty folder")
    });
    cluster.kill_all(&lost);

    let numbers = Vec::from_iter(lost.iter().map(ToString::to_string));
    let mut command = vec!["cluster", "retire", "--endpoint", cluster.url(entry), "--lost"];
    command.extend(numbers.iter().map(String::as_str));
    let output = cluster.hexad(&command);
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    assert_eq!(cluster.select(entry, "SELECT * { ?s ?p ?o }").len(), 1);
}

/// Node 4 has neither a vote nor a replica, so it knows of the write only by having acknowledged it.
#[test]
fn old_voters_wait_beside_a_member_that_crashed_just_after_a_write_and_lost_its_last_commit() {
    let cluster = Cluster::builder().nodes(4).flag("--shards=1").start();
    cluster.down();
    let [own, old] = ["", "old"].map(|name| [1, 2, 3].map(|id| cluster.data_dir(id).with_extension(name)));
    for (own, old) in own.iter().zip(&old) {
        assert!(std::process::Command::new("cp").arg("-a").args([own, old]).status().unwrap().success());
    }
    cluster.up();
    cluster.update(4, "INSERT DATA { <urn:s> <urn:p> 1 }").ok();
    cluster.kill_all(&[4, 3, 2, 1]);
    std::fs::remove_file(cluster.data_dir(4).join("last-commit")).unwrap();
    for (own, old) in own.iter().zip(&old) {
        std::fs::remove_dir_all(own).unwrap();
        std::fs::rename(old, own).unwrap();
    }

    cluster.up_with(&["--only=1,2,3,4"]);
    hexad_tests::wait_until("the voters name the member", || {
        let reply = cluster.query(1, "SELECT * { ?s ?p ?o }");
        assert_eq!(reply.status, 503, "old voters went on");
        reply.text().contains("has seen commit")
    });
}
