//! `hexad recover`: two zones are destroyed, and the third becomes a whole cluster again.

use std::collections::BTreeSet;
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use hexad_tests::{Cluster, NodeId, NodeStatus, Request, contents, wait_until};
use serde_json::Value;

fn write(cluster: &Cluster, node: NodeId, number: usize) -> u64 {
    keyed_write(cluster, node, number).send().ok().commit()
}

/// As [`write`], after a recovery that has lost keys.
fn write_with_new_key(cluster: &Cluster, node: NodeId, number: usize) -> u64 {
    let reply = keyed_write(cluster, node, number).send();
    let Some(recovery) = reply.header("hexad-new-key") else { return reply.ok().commit() };
    keyed_write(cluster, node, number).header("Hexad-New-Key", recovery).send().ok().commit()
}

fn keyed_write(cluster: &Cluster, node: NodeId, number: usize) -> Request {
    let triples: String =
        (0..20).map(|part| format!("<urn:s{number}-{part}> <urn:p> \"o{number}\" . ")).collect();
    let request = cluster.update_request(node, &format!("INSERT DATA {{ {triples} }}"));
    request.header("Idempotency-Key", &number.to_string())
}

/// The writes that are there. Each must be whole, and each term must still be its own.
fn writes(cluster: &Cluster, node: NodeId) -> Vec<usize> {
    let rows = cluster.select(node, "SELECT ?s ?o { ?s <urn:p> ?o }");
    let numbers: BTreeSet<usize> =
        rows.iter().map(|row| row[1].trim_matches(['"', 'o']).parse().unwrap()).collect();
    let whole = |n: &usize| {
        (0..20).map(|part| vec![format!("<urn:s{n}-{part}>"), format!("\"o{n}\"")]).collect::<Vec<_>>()
    };
    assert_eq!(rows.len(), numbers.len() * 20);
    assert_eq!(BTreeSet::from_iter(rows), numbers.iter().flat_map(whole).collect());
    numbers.into_iter().collect()
}

fn recover(cluster: &Cluster, flags: &[&str]) -> Result<String, String> {
    let output = cluster.hexad(&[&["recover", "--dir", cluster.dir().to_str().unwrap()], flags].concat());
    let text = |bytes| String::from_utf8(bytes).unwrap();
    if output.status.success() { Ok(text(output.stdout)) } else { Err(text(output.stderr)) }
}

/// The nodes of the leader's zone, which has every acknowledged write, and the others.
fn zones(cluster: &Cluster) -> (Vec<NodeStatus>, Vec<NodeStatus>) {
    let (leader, nodes) = (cluster.leader(), cluster.status());
    let zone = nodes.iter().find(|node| node.id == leader).unwrap().zone.clone();
    nodes.into_iter().partition(|node| node.zone == zone)
}

#[test]
fn one_zone_keeps_every_write_works_alone_and_grows_back_to_three() {
    let cluster = Cluster::builder().nodes(6).set("review_interval", "200ms").start();
    let commits: Vec<u64> = (0..20).map(|number| write(&cluster, 1, number)).collect();
    let (survivors, lost) = zones(&cluster);
    assert!(recover(&cluster, &[]).unwrap_err().contains("are running"));
    cluster.kill_all(&cluster.ids());

    recover(&cluster, &["--zone", &survivors[0].zone, "--single-copy"]).unwrap();
    survivors.iter().for_each(|node| cluster.restart(node.id));
    cluster.wait_ready();
    let entry = survivors[1].id;
    assert_eq!(write(&cluster, entry, 19), commits[19], "the keys are kept too");
    write(&cluster, entry, 20);
    assert_eq!(writes(&cluster, entry), Vec::from_iter(0..21));

    cluster.up();
    let voters = cluster.status().into_iter().filter(|node| node.voter);
    assert_eq!(voters.map(|node| node.zone).collect::<BTreeSet<_>>().len(), 3, "ready means redundant");
    write(&cluster, entry, 21);
    cluster.kill_all(&Vec::from_iter(survivors.iter().map(|node| node.id)));
    write(&cluster, lost[0].id, 22);
    assert_eq!(writes(&cluster, lost[0].id), Vec::from_iter(0..23));
}

#[test]
fn a_recovered_zone_serves_reads_and_backups_but_takes_no_write_until_a_second_has_joined() {
    let cluster = Cluster::builder().nodes(6).set("review_interval", "200ms").start();
    let commits: Vec<u64> = (0..20).map(|number| write(&cluster, 1, number)).collect();
    let (survivors, lost) = zones(&cluster);
    cluster.kill_all(&cluster.ids());

    let said = recover(&cluster, &["--zone", &survivors[0].zone]).unwrap();
    assert!(
        said.contains("only the absent folders hold are dropped") && said.contains("--single-copy"),
        "{said}"
    );
    let entry = survivors[1].id;
    for _ in 0..2 {
        survivors.iter().for_each(|node| cluster.restart(node.id));
        cluster.wait_ready();
        let refusal = cluster.update_request(entry, "INSERT DATA { <urn:s20-0> <urn:p> 'o20' }").send();
        assert!(refusal.status == 503 && refusal.text().contains("second zone"), "{}", refusal.text());
        assert_eq!(writes(&cluster, entry), Vec::from_iter(0..20));
    }
    let backup = cluster.dir().join("backup");
    let output = cluster.hexad(&["backup", "--endpoint", &survivors[1].http, backup.to_str().unwrap()]);
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));

    cluster.up();
    assert_eq!(write(&cluster, entry, 19), commits[19], "the keys are kept too");
    write(&cluster, entry, 20);
    cluster.kill_all(&Vec::from_iter(survivors.iter().map(|node| node.id)));
    assert_eq!(writes(&cluster, lost[0].id), Vec::from_iter(0..21));
}

#[test]
fn a_cluster_that_only_ever_had_one_zone_takes_writes_after_a_recovery() {
    let cluster = Cluster::start(1);
    write(&cluster, 1, 0);
    cluster.down();
    recover(&cluster, &[]).unwrap();
    cluster.up();
    write(&cluster, 1, 1);
    assert_eq!(writes(&cluster, 1), [0, 1]);
}

#[test]
fn with_two_zones_emptied_the_launcher_names_the_commands_that_go_on_and_they_keep_every_write() {
    let cluster = Cluster::builder().nodes(3).set("review_interval", "200ms").start();
    (0..5).for_each(|number| _ = write(&cluster, 1, number));
    let (_, lost) = zones(&cluster);
    cluster.kill_all(&cluster.ids());
    lost.iter().for_each(|node| fs::remove_dir_all(&node.data_dir).unwrap());

    let launch = cluster.hexad(&["cluster", "up", "--dir", cluster.dir().to_str().unwrap(), "--wait=60"]);
    let advice = String::from_utf8(launch.stderr).unwrap();
    assert!(!launch.status.success() && advice.contains("2 of the 3 voters"), "{advice}");
    let commands: Vec<&str> = advice.lines().filter_map(|line| line.strip_prefix("  hexad ")).collect();
    assert_eq!(commands.len(), 3, "{advice}");
    for command in commands {
        let output = cluster.hexad(&Vec::from_iter(command.split(' ')));
        assert!(output.status.success(), "{command}: {}", String::from_utf8_lossy(&output.stderr));
    }
    for node in cluster.ids() {
        assert_eq!(writes(&cluster, node), Vec::from_iter(0..5));
    }
}

#[test]
fn without_a_log_it_goes_on_from_what_every_shard_has_synced() {
    let cluster = Cluster::builder().nodes(6).set("voters_max", "3").set("flush_interval", "100ms").start();
    let (survivors, lost) = zones(&cluster);
    let voter = survivors.iter().find(|node| node.voter).unwrap();
    let other = survivors.iter().find(|node| !node.voter).unwrap();
    let wait_synced = |node: NodeId, commit: u64| {
        wait_until("it has synced", || cluster.metric(node, "hexad_replica_durable_commit") >= commit as f64);
    };
    let commit = (0..5).map(|number| write(&cluster, voter.id, number)).max().unwrap();
    wait_synced(other.id, commit);
    cluster.kill(other.id);
    wait_synced(voter.id, write(&cluster, voter.id, 5));
    cluster.kill_all(&Vec::from_iter(lost.iter().map(|node| node.id).chain([voter.id])));
    lost.iter().for_each(|node| fs::remove_dir_all(&node.data_dir).unwrap());
    fs::remove_dir_all(voter.data_dir.join("log/voter")).unwrap();

    // As on several machines: by way of a report.
    let report = cluster.dir().join("report.json");
    fs::write(&report, recover(&cluster, &["--report"]).unwrap()).unwrap();
    assert!(recover(&cluster, &[report.to_str().unwrap()]).unwrap_err().contains("--roll-back"));
    recover(&cluster, &[report.to_str().unwrap(), "--give-up-absent", "--roll-back"]).unwrap();
    cluster.up();
    assert_eq!(writes(&cluster, 1), Vec::from_iter(0..5));
    for number in (5..40).rev() {
        write_with_new_key(&cluster, 1, number);
    }
    assert_eq!(writes(&cluster, 2), Vec::from_iter(0..40));
}

#[test]
fn a_zone_that_lacks_a_shard_is_refused() {
    refuse_a_zone_that_lacks_a_shard(&Cluster::builder().nodes(6).set("voters_max", "3").start(), false);
}

#[test]
fn a_zone_that_lacks_a_shard_and_one_of_its_two_voters_is_refused() {
    refuse_a_zone_that_lacks_a_shard(&Cluster::builder().nodes(6).start(), true);
}

fn refuse_a_zone_that_lacks_a_shard(cluster: &Cluster, is_voter_lost: bool) {
    write(cluster, 1, 0);
    let (survivors, _) = zones(cluster);
    cluster.down();
    fs::remove_dir_all(&survivors.iter().find(|node| node.voter == is_voter_lost).unwrap().data_dir).unwrap();
    let refusal = recover(cluster, &["--zone", &survivors[0].zone]).unwrap_err();
    assert!(refusal.contains("no surviving replica of shard"), "{refusal}");
    cluster.up_with(&["--replaces-lost-disk"]);
    assert_eq!(writes(cluster, 1), [0]);
}

#[test]
fn a_report_on_a_damaged_log_changes_nothing_and_a_recovery_from_it_must_be_asked_for() {
    let cluster = Cluster::builder().nodes(3).set("flush_interval", "100ms").start();
    let commit = write(&cluster, 1, 0);
    wait_until("it has synced", || cluster.metric(1, "hexad_replica_durable_commit") >= commit as f64);
    let node = cluster.status().remove(0);
    cluster.down();
    let snapshot = node.data_dir.join("log/voter/base");
    let mut bytes = fs::read(&snapshot).unwrap();
    // The file holds two copies.
    [10, bytes.len() - 10].into_iter().for_each(|at| bytes[at] ^= 1);
    fs::write(&snapshot, &bytes).unwrap();
    // Without these, nothing shows that the entries which are left are all that the voter acknowledged.
    fs::remove_file(node.data_dir.join("log/voter/synced")).unwrap();
    fs::remove_file(node.data_dir.join("log/voter/last-synced")).unwrap();

    let before = contents(cluster.dir());
    assert!(recover(&cluster, &["--zone", &node.zone, "--report"]).unwrap().contains("fails its checksum"));
    assert!(recover(&cluster, &["--zone", &node.zone]).unwrap_err().contains("--roll-back"));
    assert!(contents(cluster.dir()) == before);

    recover(&cluster, &["--zone", &node.zone, "--roll-back", "--give-up-absent"]).unwrap();
    cluster.up();
    assert_eq!(writes(&cluster, 2), [0]);
    assert_eq!(fs::read(node.data_dir.join("before-recovery/1/log/voter/base")).unwrap(), bytes);
}

#[test]
fn a_report_from_an_earlier_drill_is_refused_and_changes_nothing() {
    let cluster = Cluster::start(3);
    write(&cluster, 1, 0);
    let zone = cluster.status().remove(0).zone;
    cluster.down();
    let report = cluster.dir().join("drill.json");
    fs::write(&report, recover(&cluster, &["--zone", &zone, "--report"]).unwrap()).unwrap();
    cluster.up();
    write(&cluster, 1, 1);
    assert_eq!(writes(&cluster, 1), [0, 1]);
    cluster.down();

    let before = contents(cluster.dir());
    let refusal = recover(&cluster, &["--zone", &zone, "--roll-back", report.to_str().unwrap()]).unwrap_err();
    assert!(refusal.contains("stale"), "{refusal}");
    assert!(contents(cluster.dir()) == before);

    // Running it twice does no harm either.
    recover(&cluster, &["--zone", &zone]).unwrap();
    recover(&cluster, &["--zone", &zone]).unwrap();
    cluster.up();
    assert_eq!(writes(&cluster, 1), [0, 1]);
}

#[test]
fn a_folder_in_another_nodes_place_is_refused_and_changes_nothing() {
    let cluster = Cluster::start(3);
    write(&cluster, 1, 0);
    let zone = cluster.status().remove(0).zone;
    cluster.down();
    let swap = || {
        for (from, to) in [("node-1", "spare"), ("node-2", "node-1"), ("spare", "node-2")] {
            fs::rename(cluster.dir().join(from), cluster.dir().join(to)).unwrap();
        }
    };
    swap();

    let before = contents(cluster.dir());
    let refusal = recover(&cluster, &["--zone", &zone]).unwrap_err();
    assert!(refusal.contains("node-1 holds the data of node 2"), "{refusal}");
    assert!(contents(cluster.dir()) == before);

    swap();
    recover(&cluster, &["--zone", &zone]).unwrap();
    cluster.up();
    assert_eq!(writes(&cluster, 1), [0]);
}

#[test]
fn a_recovery_is_refused_while_the_other_machines_run_and_names_them_when_they_are_silent() {
    let cluster = Cluster::start(3);
    write(&cluster, 1, 0);
    cluster.kill(1);
    write(&cluster, 2, 1);
    let (file, report) = (cluster.dir().join("cluster.toml"), cluster.dir().join("report.json"));
    let on_machine_1 = |last: &Path| {
        let [dir, file, last] = [cluster.data_dir(1), &file, last].map(|path| path.to_str().unwrap());
        cluster.hexad(&["recover", "--dir", dir, "--config", file, "--give-up-absent", last])
    };
    fs::write(&report, on_machine_1(Path::new("--report")).stdout).unwrap();

    let before = contents(cluster.data_dir(1));
    let refusal = String::from_utf8(on_machine_1(&report).stderr).unwrap();
    assert!(refusal.contains("these still run") && refusal.contains("node 3"), "{refusal}");
    assert!(contents(cluster.data_dir(1)) == before);

    cluster.kill_all(&[2, 3]);
    let said = String::from_utf8(on_machine_1(&report).stdout).unwrap();
    assert!(said.contains("These do not answer: node 2") && said.contains("node 3"), "{said}");
}

#[test]
fn a_recovery_is_refused_beside_nodes_that_wait_to_start() {
    let cluster = Cluster::start(3);
    write(&cluster, 1, 0);
    cluster.down();
    // They wait for a machine that their folders know nothing of.
    let (file, report) = (cluster.dir().join("cluster.toml"), cluster.dir().join("report.json"));
    let port = cluster.url(1).rsplit_once(':').unwrap().1;
    let added = format!("\n[[machines]]\nzone = 'a'\nhost = '127.0.9.4'\nport = {port}\njoins = true\n");
    fs::write(&file, fs::read_to_string(&file).unwrap() + &added).unwrap();
    cluster.restart(2);
    wait_until("it says why it waits", || {
        cluster.request(2, "GET", "/ready").send().text().contains("knows nothing of")
    });

    let on_machine_1 = |last: &Path| {
        let [dir, file, last] = [cluster.data_dir(1), &file, last].map(|path| path.to_str().unwrap());
        cluster.hexad(&["recover", "--dir", dir, "--config", file, "--give-up-absent", last])
    };
    fs::write(&report, on_machine_1(Path::new("--report")).stdout).unwrap();
    let refusal = String::from_utf8(on_machine_1(&report).stderr).unwrap();
    assert!(refusal.contains("these still run") && refusal.contains("node 2"), "{refusal}");
}

#[test]
fn undoing_a_recovery_brings_back_every_folder_and_drops_later_writes_only_when_told_to() {
    let cluster = Cluster::builder().nodes(3).set("review_interval", "200ms").start();
    write(&cluster, 1, 0);
    let zone = cluster.status().remove(0).zone;
    cluster.kill(1);
    write(&cluster, 2, 1);
    cluster.down();
    recover(&cluster, &["--zone", &zone, "--roll-back"]).unwrap();
    cluster.up();
    write(&cluster, 1, 2);
    cluster.down();

    let before = contents(cluster.dir());
    assert!(recover(&cluster, &["--undo"]).unwrap_err().contains("--roll-back"));
    assert!(contents(cluster.dir()) == before);
    for _ in 0..2 {
        recover(&cluster, &["--undo", "--roll-back"]).unwrap();
    }
    cluster.up();
    write(&cluster, 1, 3);
    for node in cluster.ids() {
        assert_eq!(writes(&cluster, node), [0, 1, 3]);
    }
    assert!(cluster.data_dir(1).join("undone-recovery/1/log").is_dir());
}

#[test]
fn undoing_a_recovery_brings_back_the_nodes_that_were_retired_since() {
    let mut cluster = Cluster::builder().nodes(3).set("review_interval", "200ms").start();
    write(&cluster, 1, 0);
    let zone = cluster.status().remove(0).zone;
    cluster.kill(1);
    write(&cluster, 2, 1);
    cluster.down();
    recover(&cluster, &["--zone", &zone, "--roll-back"]).unwrap();
    cluster.grow_to(6);
    let output = cluster.hexad(&["cluster", "retire", "--dir", cluster.dir().to_str().unwrap(), "2", "3"]);
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    cluster.down();

    for _ in 0..2 {
        recover(&cluster, &["--undo", "--roll-back"]).unwrap();
    }
    assert!(!cluster.dir().join("node-2.before-epoch-2").exists());
    cluster.up();
    assert_eq!(writes(&cluster, 2), [0, 1]);
}

#[test]
fn an_undoing_names_the_folder_that_it_cannot_read() {
    let cluster = Cluster::start(3);
    cluster.down();
    for name in ["identity.json", "identity.copy"] {
        fs::write(cluster.data_dir(2).join(name), [0; 64]).unwrap();
    }
    let refusal = recover(&cluster, &["--undo"]).unwrap_err();
    assert!(refusal.contains("node-2; nothing was changed"), "{refusal}");
}

/// Each folder stands for a machine of its own.
#[test]
fn no_machine_undoes_a_recovery_unasked_unless_it_can_tell_that_there_was_no_write() {
    for takes_writes in [true, false] {
        let cluster = Cluster::builder().nodes(6).set("review_interval", "200ms").start();
        write(&cluster, 1, 0);
        let (survivors, _) = zones(&cluster);
        cluster.kill_all(&cluster.ids());
        let flags = ["--zone", &survivors[0].zone, "--single-copy"];
        recover(&cluster, &flags[..if takes_writes { 3 } else { 2 }]).unwrap();
        survivors.iter().for_each(|node| cluster.restart(node.id));
        cluster.wait_ready();
        if takes_writes {
            write(&cluster, survivors[0].id, 1);
        }
        cluster.down();

        let file = cluster.dir().join("cluster.toml");
        for node in &survivors {
            let [dir, file] = [cluster.data_dir(node.id), &file].map(|path| path.to_str().unwrap());
            let undo = |flags: &[&str]| {
                cluster.hexad(&[&["recover", "--dir", dir, "--config", file, "--undo"], flags].concat())
            };
            let (before, output) = (contents(cluster.data_dir(node.id)), undo(&[]));
            let said = String::from_utf8(output.stderr).unwrap();
            assert_eq!(output.status.success(), !takes_writes, "node {}: {said}", node.id);
            if takes_writes {
                assert!(said.contains("--roll-back"), "{said}");
                assert!(contents(cluster.data_dir(node.id)) == before);
                assert!(undo(&["--roll-back"]).status.success());
            }
        }
    }
}

#[test]
fn a_recovery_that_could_take_writes_is_undone_unasked_if_all_the_logs_show_none() {
    let cluster = Cluster::builder().nodes(3).set("review_interval", "200ms").start();
    write(&cluster, 1, 0);
    let (survivors, _) = zones(&cluster);
    cluster.down();
    recover(&cluster, &["--zone", &survivors[0].zone, "--single-copy"]).unwrap();
    cluster.restart(survivors[0].id);
    cluster.wait_ready();
    cluster.down();
    recover(&cluster, &["--undo"]).unwrap();
    cluster.up();
    assert_eq!(writes(&cluster, 1), [0]);
}

#[test]
fn logs_that_are_damaged_in_different_places_are_joined_unless_the_recovery_is_refused() {
    let cluster = Cluster::builder().nodes(3).set("flush_interval", "1h").start();
    (0..10).for_each(|number| _ = write(&cluster, 1, number));
    let nodes = cluster.status();
    wait_for_logs(&nodes, 9);
    cluster.kill_all(&cluster.ids());
    nodes.iter().zip([2, 4, 6]).for_each(|(node, write)| flip(node, write));

    nodes.iter().for_each(|node| flip(node, 8));
    let before = contents(cluster.dir());
    assert!(recover(&cluster, &[]).unwrap_err().contains("othing was changed"));
    assert!(contents(cluster.dir()) == before);

    flip(&nodes[0], 8);
    recover(&cluster, &[]).unwrap();
    cluster.up();
    assert_eq!(writes(&cluster, 2), Vec::from_iter(0..10));
}

#[test]
fn logs_are_not_joined_if_the_recovery_is_refused_because_a_node_still_runs() {
    let cluster = Cluster::builder().nodes(3).set("flush_interval", "1h").start();
    (0..10).for_each(|number| _ = write(&cluster, 1, number));
    let nodes = cluster.status();
    wait_for_logs(&nodes, 9);
    cluster.kill_all(&[1, 2]);
    nodes.iter().zip([2, 4]).for_each(|(node, write)| flip(node, write));
    // The folders and the file, as on a machine where node 3 is not.
    let elsewhere = tempfile::tempdir().unwrap();
    fs::copy(cluster.dir().join("cluster.toml"), elsewhere.path().join("cluster.toml")).unwrap();
    for node in &nodes[..2] {
        fs::rename(&node.data_dir, elsewhere.path().join(node.data_dir.file_name().unwrap())).unwrap();
    }

    let logs = || ["node-1", "node-2"].map(|name| contents(&elsewhere.path().join(name).join("log")));
    let before = logs();
    let refused = cluster.hexad(&["recover", "--dir", elsewhere.path().to_str().unwrap()]);
    assert!(!refused.status.success() && logs() == before, "{refused:?}");
}

#[test]
fn writes_after_an_entry_that_only_the_shards_still_hold_are_recovered() {
    // In one case the voters have run since, and have set the later entries aside.
    for (flags, has_run) in [(&[][..], true), (&["--zone", "a"], false)] {
        let cluster = Cluster::builder().nodes(3).set("flush_interval", "2s").start();
        let last_synced = (0..5).map(|number| write(&cluster, 1, number)).max().unwrap();
        let nodes = cluster.status();
        let has_synced =
            |node: &NodeStatus| cluster.metric(node.id, "hexad_replica_durable_commit") >= last_synced as f64;
        wait_until("every replica has synced them", || nodes.iter().all(has_synced));
        let commits = Vec::from_iter((5..10).map(|number| write(&cluster, 1, number)));
        wait_for_logs(&nodes, 9);
        cluster.kill_all(&cluster.ids());
        nodes.iter().for_each(|node| [1, 3].into_iter().for_each(|write| flip(node, write)));
        if has_run {
            cluster.ids().into_iter().for_each(|id| cluster.restart(id));
            let has_set_aside = |node: &NodeStatus| find_in_log(&node.data_dir, b"urn:s9-0").is_none();
            wait_until("the logs end at the damage", || nodes.iter().all(has_set_aside));
            cluster.kill_all(&cluster.ids());
        }

        recover(&cluster, flags).unwrap();
        cluster.up();
        assert_eq!(write(&cluster, 1, 9), commits[4], "the later keys are kept");
        write_with_new_key(&cluster, 2, 10);
        cluster.ids().into_iter().for_each(|id| assert_eq!(writes(&cluster, id), Vec::from_iter(0..11)));
    }
}

#[test]
fn a_write_whose_key_a_recovery_has_lost_is_not_applied_again_and_new_writes_go_on() {
    let cluster = Cluster::builder().nodes(3).set("flush_interval", "1h").start();
    write(&cluster, 1, 0);
    cluster.update(1, "CLEAR ALL").ok();
    sync_stores(&cluster);
    let kept = write(&cluster, 1, 1);
    let nodes = cluster.status();
    wait_for_logs(&nodes, 1);
    cluster.kill_all(&cluster.ids());
    nodes.iter().for_each(|node| flip(node, 0));

    let said = recover(&cluster, &[]).unwrap();
    cluster.up();
    let repeat = keyed_write(&cluster, 2, 0).send();
    // A first sending that a proxy has held cannot name the recovery.
    assert_eq!(keyed_write(&cluster, 2, 0).header("Hexad-New-Key", "true").send().status, 503);
    assert_eq!(writes(&cluster, 1), [1]);
    assert!(repeat.status == 503 && repeat.text().contains("Hexad-New-Key"), "{}", repeat.text());
    assert!(said.contains("keys are lost"), "{said}");
    assert_eq!(write(&cluster, 3, 1), kept);

    assert_eq!(write_with_new_key(&cluster, 1, 2), write(&cluster, 2, 2));
    load(&cluster, 3..4);
    let update =
        |flags: &[&str]| cluster.hexad(&[&["update", "CLEAR GRAPH <urn:g>"], flags].concat()).status.code();
    assert_eq!((update(&[]), update(&["--idempotency-key=old"])), (Some(0), Some(3)));
    assert_eq!(writes(&cluster, 1), [1, 2, 3]);
}

/// Lets a cluster that hardly ever flushes do so for a while, so that its stores have synced the writes so far, and no later one.
fn sync_stores(cluster: &Cluster) {
    let commit = cluster.latest_position();
    let restart = |flush_interval: &str| {
        cluster.down();
        cluster.up_with(&[&format!("--set=flush_interval={flush_interval}")]);
    };
    let has_synced = |node: &Value| {
        let replicas = node["report"]["status"]["replicas"].as_array();
        replicas.is_some_and(|all| all.iter().all(|replica| replica["durable"].as_u64() >= Some(commit)))
    };
    restart("100ms");
    wait_until("the stores have synced", || {
        let view = cluster.request(1, "GET", "/admin/cluster").send();
        view.is_ok() && view.json()["nodes"].as_array().unwrap().iter().all(has_synced)
    });
    restart("1h");
}

/// Loads the same triples as [`write`], in bulk.
fn load(cluster: &Cluster, numbers: std::ops::Range<usize>) {
    let triple = |number, part| format!("<urn:s{number}-{part}> <urn:p> \"o{number}\" .\n");
    let triples = numbers.flat_map(|number| (0..20).map(move |part| triple(number, part)));
    let file = cluster.dir().join("data.nt");
    fs::write(&file, String::from_iter(triples)).unwrap();
    let output = cluster.hexad(&["load", "--endpoint", &cluster.status()[0].http, file.to_str().unwrap()]);
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
}

/// Changes a bit in every frame of a node's log between two writes.
fn flip_between(node: &NodeStatus, writes: [usize; 2]) {
    let [(path, start), (_, end)] =
        writes.map(|write| find_in_log(&node.data_dir, format!("urn:s{write}-0").as_bytes()).unwrap());
    let mut bytes = fs::read(&path).unwrap();
    let mut frames = Vec::from_iter((start..end).filter(|&at| bytes[at..].starts_with(b"\xf8hxl")));
    frames.pop();
    assert!(!frames.is_empty());
    frames.into_iter().for_each(|at| bytes[at + 20] ^= 1);
    fs::write(path, bytes).unwrap();
}

#[test]
fn writes_and_a_load_after_the_lost_entries_of_a_split_and_a_load_are_recovered() {
    let cluster = Cluster::builder().nodes(3).set("flush_interval", "1h").start();
    write(&cluster, 1, 0);
    let split = cluster.hexad(&["cluster", "split", "--endpoint", &cluster.status()[0].http, "0000-4096"]);
    assert!(split.status.success(), "{split:?}");
    load(&cluster, 1000..2000);
    write(&cluster, 1, 1);
    sync_stores(&cluster);
    write(&cluster, 1, 2);
    load(&cluster, 2000..3000);
    let last = write(&cluster, 1, 3);
    let nodes = cluster.status();
    wait_for_logs(&nodes, 3);
    cluster.kill_all(&cluster.ids());
    nodes.iter().for_each(|node| flip_between(node, [0, 1]));

    recover(&cluster, &[]).unwrap();
    cluster.up();
    assert_eq!(write(&cluster, 1, 3), last, "the later keys are kept");
    // A new term must not get the id of one that was recovered.
    load(&cluster, 3000..4000);
    write_with_new_key(&cluster, 2, 4);
    for node in cluster.ids() {
        assert_eq!(writes(&cluster, node), Vec::from_iter((0..5).chain(1000..4000)));
    }
}

#[test]
fn the_entries_of_logs_that_have_lost_their_raft_snapshots_are_recovered() {
    // In one case the voters have run since, and have set all their files aside.
    for (flags, has_run) in [(&[][..], true), (&["--zone", "a"], false)] {
        let cluster = Cluster::builder().nodes(3).set("flush_interval", "1h").start();
        let commits = Vec::from_iter((0..5).map(|number| write(&cluster, 1, number)));
        let nodes = cluster.status();
        wait_for_logs(&nodes, 4);
        cluster.kill_all(&cluster.ids());
        nodes.iter().for_each(|node| fs::write(node.data_dir.join("log/voter/base"), [0; 100]).unwrap());
        if has_run {
            cluster.ids().into_iter().for_each(|id| cluster.restart(id));
            let has_set_aside = |node: &NodeStatus| find_in_log(&node.data_dir, b"urn:s4-0").is_none();
            wait_until("the logs are set aside", || nodes.iter().all(has_set_aside));
            cluster.kill_all(&cluster.ids());
        }

        recover(&cluster, flags).unwrap();
        cluster.up();
        assert_eq!(write(&cluster, 1, 0), commits[0], "the keys are kept too");
        write(&cluster, 2, 5);
        cluster.ids().into_iter().for_each(|id| assert_eq!(writes(&cluster, id), Vec::from_iter(0..6)));
    }
}

#[test]
fn machines_whose_logs_each_lack_entries_recover_every_write_from_their_reports() {
    let cluster = Cluster::builder().nodes(3).set("flush_interval", "1h").start();
    (0..2).for_each(|number| _ = write(&cluster, 1, number));
    write(&cluster, 1, 2);
    sync_stores(&cluster);
    (3..10).for_each(|number| _ = write(&cluster, 1, number));
    let nodes = cluster.status();
    wait_for_logs(&nodes, 9);
    cluster.kill_all(&cluster.ids());
    for (node, lost) in nodes.iter().zip([[1, 4, 6], [1, 4, 8], [1, 6, 8]]) {
        lost.into_iter().for_each(|write| flip(node, write));
    }

    let file = cluster.dir().join("cluster.toml");
    let on_machine = |node: &NodeStatus, rest: &[&str]| {
        let [dir, file] = [&node.data_dir, &file].map(|path| path.to_str().unwrap());
        cluster.hexad(&[&["recover", "--dir", dir, "--config", file], rest].concat())
    };
    let report = |node: &NodeStatus| {
        let path = cluster.dir().join(format!("{}.json", node.id));
        fs::write(&path, on_machine(node, &["--report"]).stdout).unwrap();
        path.to_str().unwrap().to_owned()
    };
    let reports = Vec::from_iter(nodes.iter().map(report));
    let mut arguments = Vec::from_iter(reports.iter().map(String::as_str));
    let refusal = String::from_utf8(on_machine(&nodes[0], &arguments).stderr).unwrap();
    assert!(refusal.contains("nothing was changed") && refusal.contains("--log-from"), "{refusal}");

    arguments.extend(nodes.iter().flat_map(|node| ["--log-from", node.data_dir.to_str().unwrap()]));
    for node in &nodes {
        let output = on_machine(node, &arguments);
        assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    }
    cluster.up();
    write_with_new_key(&cluster, 2, 10);
    cluster.ids().into_iter().for_each(|id| assert_eq!(writes(&cluster, id), Vec::from_iter(0..11)));
}

/// The terms came with a bulk load, so no log has them.
#[test]
fn dictionaries_that_are_damaged_in_different_places_are_mended_from_each_other() {
    let cluster = Cluster::start(3);
    load(&cluster, 0..1000);
    let nodes = cluster.status();
    cluster.down();
    // A run ends in its root and a footer, and the root begins with the kind of run.
    let is_dictionary = |bytes: &[u8]| {
        let (rest, footer) = bytes.split_last_chunk::<28>().unwrap();
        rest[rest.len() - u32::from_le_bytes(*footer.first_chunk().unwrap()) as usize] == 1
    };
    for (node, percent) in nodes.iter().zip([55, 70, 85]) {
        let runs = contents(&node.data_dir.join("shards")).into_iter();
        let runs =
            runs.filter(|(path, bytes)| path.extension() == Some("run".as_ref()) && is_dictionary(bytes));
        let (path, mut bytes) = runs.max_by_key(|(_, bytes)| bytes.len()).unwrap();
        let at = bytes.len() * percent / 100;
        bytes[at] ^= 1;
        fs::write(path, bytes).unwrap();
    }

    recover(&cluster, &[]).unwrap();
    cluster.up();
    cluster.ids().into_iter().for_each(|id| assert_eq!(writes(&cluster, id), Vec::from_iter(0..1000)));
}

fn wait_for_logs(nodes: &[NodeStatus], write: usize) {
    let has_it =
        |node: &NodeStatus| find_in_log(&node.data_dir, format!("urn:s{write}-0").as_bytes()).is_some();
    wait_until("every log has every write", || nodes.iter().all(has_it));
    // A write is acknowledged once a majority has noted it, and a zone that is recovered alone keeps only what it has.
    let has_noted = |node: &NodeStatus| {
        let log = hexad_log::recovery::inspect(&hexad_runtime::Disk::new(&node.data_dir).unwrap());
        log.is_ok_and(|log| log.entries.is_some_and(|entries| entries.committed == entries.last))
    };
    wait_until("every log has noted them as committed", || nodes.iter().all(has_noted));
}

/// Changes one bit of a write in a node's log.
fn flip(node: &NodeStatus, write: usize) {
    let (path, at) = find_in_log(&node.data_dir, format!("urn:s{write}-0").as_bytes()).unwrap();
    let mut bytes = fs::read(&path).unwrap();
    // Just before the text, so that it can be found again.
    bytes[at - 1] ^= 1;
    fs::write(path, bytes).unwrap();
}

/// The segment of a node's log that holds `text`, and the offset of that.
fn find_in_log(data_dir: &Path, text: &[u8]) -> Option<(PathBuf, usize)> {
    let paths = fs::read_dir(data_dir.join("log/voter")).unwrap().map(|entry| entry.unwrap().path());
    paths.filter(|path| path.extension().is_some_and(|it| it == "segment")).find_map(|path| {
        let at = fs::read(&path).unwrap().windows(text.len()).position(|window| window == text)?;
        Some((path, at))
    })
}

#[test]
fn a_zone_does_not_count_while_a_node_without_a_vote_lacks_its_whole_folder() {
    // So that no scrub comes upon the loss.
    let cluster = Cluster::builder().nodes(9).set("flush_interval", "1h").start();
    let insert = |timeout| {
        let update = cluster.update_request(2, "INSERT DATA { <urn:s> <urn:p> [] }");
        update.parameter("timeout", timeout).send()
    };
    cluster.kill_all(&[3, 6, 9]);
    wait_until("two zones take writes", || insert("20").is_ok());
    let (path, moved) = (cluster.data_dir(7), cluster.dir().join("moved"));
    fs::rename(path, &moved).unwrap();
    wait_until("one zone takes none", || insert("60").status == 503);
    fs::rename(&moved, path).unwrap();
    wait_until("the zone counts again", || insert("20").is_ok());
}

/// Three stopped nodes, of which node 3, in zone c, has write 0 and lacks write 1.
fn cluster_whose_last_zone_lagged() -> Cluster {
    let cluster =
        Cluster::builder().nodes(3).set("review_interval", "200ms").set("flush_interval", "100ms").start();
    let commit = write(&cluster, 1, 0);
    wait_until("it has synced", || cluster.metric(3, "hexad_replica_durable_commit") >= commit as f64);
    cluster.kill(3);
    write(&cluster, 1, 1);
    cluster.down();
    cluster
}

/// The command must change nothing, and ask for exactly the flags `missing`.
#[track_caller]
fn refused(cluster: &Cluster, flags: &[&str], missing: &str) -> String {
    let before = contents(cluster.dir());
    let refusal = recover(cluster, flags).unwrap_err();
    assert!(refusal.contains(&format!("add {missing} to go on")), "{refusal}");
    assert!(contents(cluster.dir()) == before);
    refusal
}

#[test]
fn a_majority_of_the_voters_is_given_up_only_on_the_operators_word() {
    let cluster = cluster_whose_last_zone_lagged();
    (1..=2).for_each(|node| fs::remove_dir_all(cluster.data_dir(node)).unwrap());
    for flags in [&[][..], &["--roll-back"], &["--zone=c", "--single-copy"]] {
        let refusal = refused(&cluster, flags, "--give-up-absent");
        assert!(refusal.contains("node 1 (zone a") && refusal.contains("node 2 (zone b"), "{refusal}");
    }
    recover(&cluster, &["--give-up-absent"]).unwrap();
    cluster.up();
    assert_eq!(writes(&cluster, 1), [0]);
}

#[test]
fn folders_with_later_writes_are_set_aside_only_with_roll_back() {
    let cluster = cluster_whose_last_zone_lagged();
    // The second time they have been renamed, as after a recovery that was cut short.
    for _ in 0..2 {
        for flags in [&["--zone=c"][..], &["--zone=c", "--give-up-absent"]] {
            let refusal = refused(&cluster, flags, "--roll-back");
            assert!(refusal.contains("node 1 (zone a") && refusal.contains("node 2 (zone b"), "{refusal}");
        }
        recover(&cluster, &["--zone=c", "--roll-back"]).unwrap();
    }
    cluster.up();
    assert_eq!(writes(&cluster, 1), [0]);
}

#[test]
fn no_flag_sets_aside_a_shard_that_the_zone_lacks() {
    // Node 6 misses a load, and then either keeps its disk or loses it.
    for is_disk_lost in [false, true] {
        let cluster = Cluster::builder().nodes(6).set("voters_max", "3").start();
        cluster.kill(6);
        load(&cluster, 1000..2000);
        write(&cluster, 1, 0);
        wait_for_logs(&cluster.status()[..3], 0);
        cluster.down();
        if is_disk_lost {
            fs::remove_dir_all(cluster.data_dir(6)).unwrap();
        }

        let before = contents(cluster.dir());
        let refusal = recover(&cluster, &["--zone=c", "--roll-back", "--give-up-absent"]).unwrap_err();
        assert!(refusal.contains("(zone a) has one") && refusal.contains("Leave out --zone"), "{refusal}");
        assert!(contents(cluster.dir()) == before);
        recover(&cluster, &["--zone=c", "--zone=a"]).unwrap();
        cluster.up();
        assert_eq!(writes(&cluster, 3), Vec::from_iter((0..1).chain(1000..2000)));
    }
}

#[test]
fn giving_up_the_absent_does_not_cover_voters_that_are_at_hand_without_their_logs() {
    let cluster = cluster_whose_last_zone_lagged();
    for node in 1..=2 {
        ["log", "shards"]
            .iter()
            .for_each(|name| fs::remove_dir_all(cluster.data_dir(node).join(name)).unwrap());
    }
    refused(&cluster, &[], "--give-up-absent --roll-back");
    refused(&cluster, &["--give-up-absent"], "--roll-back");
    for name in ["identity.json", "identity.copy"] {
        fs::write(cluster.data_dir(2).join(name), [0; 64]).unwrap();
    }
    let refusal = refused(&cluster, &["--zone=c", "--give-up-absent"], "--roll-back");
    assert!(refusal.contains("node 1") && refusal.contains("cannot be read"), "{refusal}");
    recover(&cluster, &["--zone=c", "--give-up-absent", "--roll-back"]).unwrap();
}

#[test]
fn a_change_of_tokens_that_only_the_folders_set_aside_hold_is_not_dropped_unasked() {
    let first = hexad_tests::hexad().args(["token", "first"]).output().unwrap();
    let hash = String::from_utf8(first.stderr).unwrap().split('"').nth(1).unwrap().to_owned();
    let admin = String::from_utf8(first.stdout).unwrap();
    let cluster = Cluster::builder().nodes(3).set("http.admin_token_sha256", &format!("'{hash}'")).start();
    let token = |words: &[&str]| {
        let connection = ["--endpoint", cluster.url(1), "--token", admin.trim()];
        let output = cluster.hexad(&[&["token"], words, &connection].concat());
        assert!(output.status.success(), "{output:?}");
    };
    token(&["create", "leaked", "--role=write"]);
    cluster.kill(3);
    token(&["create", "successor", "--role=write"]);
    token(&["revoke", "leaked"]);
    cluster.down();
    assert!(refused(&cluster, &["--zone=c"], "--roll-back").contains("other tokens"));
}

fn order(cluster: &Cluster, node: NodeId, command: &[&str]) {
    let output = cluster.hexad(&[command, &["--endpoint", cluster.url(node)]].concat());
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
}

#[test]
fn a_store_that_is_rolled_back_keeps_its_tags_and_its_history() {
    let cluster = Cluster::builder().nodes(6).set("voters_max", "3").set("flush_interval", "100ms").start();
    let (_, others) = zones(&cluster);
    let voter = others.iter().find(|node| node.voter).unwrap();
    let ahead = others.iter().find(|node| node.zone == voter.zone && !node.voter).unwrap().id;
    let wait_synced = |node: NodeId, commit: u64| {
        wait_until("it has synced", || cluster.metric(node, "hexad_replica_durable_commit") >= commit as f64);
    };
    write(&cluster, ahead, 0);
    order(&cluster, ahead, &["tag", "create", "release"]);
    let untagged = write(&cluster, ahead, 1).to_string();
    cluster.update(ahead, "DELETE WHERE { ?s ?p ?o }");
    wait_synced(voter.id, write(&cluster, ahead, 2));
    cluster.terminate(voter.id);
    wait_synced(ahead, write(&cluster, ahead, 3));
    cluster.down();

    recover(&cluster, &["--zone", &voter.zone, "--roll-back"]).unwrap();
    cluster.up();
    for node in cluster.ids() {
        assert_eq!(writes(&cluster, node), [2]);
        let count_at = |at: &str| {
            let request = cluster.query_request(node, "SELECT * { ?s ?p ?o }").parameter("at", at);
            request.header("Accept", "text/tab-separated-values").send().ok().rows().len()
        };
        assert_eq!([count_at("release"), count_at(&untagged)], [20, 40]);
    }
}

#[test]
fn tags_and_prefixes_that_a_recovery_or_its_undoing_drops_are_named_and_need_the_flag() {
    let cluster = Cluster::start(3);
    write(&cluster, 1, 0);
    let zone = cluster.status().remove(2).zone;
    let order_and_stop = |name: &str| {
        order(&cluster, 1, &["tag", "create", name]);
        order(&cluster, 1, &["prefix", "set", name, "urn:release:"]);
        cluster.down();
    };
    let check_refusal = |flags: &[&str], name: &str| {
        let refusal = recover(&cluster, flags).unwrap_err();
        for part in [&format!("the tag {name}"), &format!("the prefix {name}:"), "--roll-back"] {
            assert!(refusal.contains(part), "{refusal}");
        }
        recover(&cluster, &[flags, &["--roll-back"]].concat()).unwrap();
    };
    assert_eq!(writes(&cluster, 3), [0]);
    cluster.terminate(3);
    assert_eq!(writes(&cluster, 1), [0]);
    order_and_stop("before");
    check_refusal(&["--zone", &zone], "before");
    cluster.up();
    order_and_stop("after");
    check_refusal(&["--undo"], "after");
}

#[test]
fn the_former_files_may_be_deleted_before_the_first_start() {
    let cluster = Cluster::start(3);
    write(&cluster, 1, 0);
    cluster.down();
    recover(&cluster, &[]).unwrap();
    for node in cluster.ids() {
        fs::remove_dir_all(cluster.data_dir(node).join("before-recovery")).unwrap();
    }
    cluster.up();
    assert_eq!(writes(&cluster, 1), [0]);
}

/// Nothing shows that the other two are not old copies.
#[test]
fn even_one_voter_is_given_up_only_on_the_operators_word() {
    let cluster = Cluster::start(3);
    write(&cluster, 1, 0);
    cluster.down();
    fs::remove_dir_all(cluster.data_dir(1)).unwrap();
    assert!(refused(&cluster, &[], "--give-up-absent").contains("node 1 (zone a"));
    recover(&cluster, &["--give-up-absent"]).unwrap();
    cluster.up();
    assert_eq!(writes(&cluster, 1), [0]);
}

#[test]
fn commands_sync_each_file_before_its_rename_and_its_folder_after() {
    const PRINTS_SYNCS: &str = r#"
        #include <stdio.h>
        #include <sys/syscall.h>
        #include <unistd.h>
        int fsync(int file) {
            char link[64], path[4096];
            sprintf(link, "/proc/self/fd/%d", file);
            dprintf(2, "synced %.*s\n", (int) readlink(link, path, sizeof path), path);
            return syscall(SYS_fsync, file);
        }"#;
    let cluster = Cluster::start(3);
    cluster.down();
    let (library, dir) =
        (hexad_tests::preloadable(cluster.dir(), PRINTS_SYNCS), cluster.dir().to_str().unwrap());
    // How many files it syncs under their temporary names, and whether it then syncs the folder.
    let syncs_of = |command: &[&str]| {
        let output =
            hexad_tests::hexad().env("LD_PRELOAD", &library).args(command).args(["--dir", dir]).output();
        let (said, prefix) = (String::from_utf8(output.unwrap().stderr).unwrap(), format!("synced {dir}"));
        let synced = Vec::from_iter(said.lines().filter_map(|line| line.strip_prefix(&prefix)));
        (synced.iter().filter(|path| path.starts_with("/.tmp")).count(), synced.last() == Some(&""))
    };
    assert_eq!(syncs_of(&["certificates", "localhost"]), (4, true));
    assert_eq!(syncs_of(&["recover", "--zone=a"]), (0, true));
    assert_eq!(syncs_of(&["recover", "--undo"]), (0, true));
    let owner = format!("--owner={}", std::process::id());
    assert_eq!(syncs_of(&["cluster", "up", "--nodes=4", "--only=1", &owner]), (1, true));
}

#[test]
fn a_recovery_by_root_leaves_every_file_to_the_folders_owner() {
    use std::os::unix::fs::MetadataExt;
    let cluster = Cluster::start(1);
    write(&cluster, 1, 0);
    cluster.down();
    if !Command::new("chown")
        .args(["-R", "65534:65534"])
        .arg(cluster.dir())
        .output()
        .unwrap()
        .status
        .success()
    {
        return eprintln!("skipped, since only root can give files away");
    }
    for flags in [&[][..], &["--undo"]] {
        recover(&cluster, flags).unwrap();
        for path in contents(cluster.dir()).into_keys() {
            assert_eq!(path.metadata().unwrap().uid(), 65534, "{}", path.display());
        }
    }
}

#[test]
fn a_recovery_by_root_goes_by_the_owner_of_the_nodes_files_and_reads_roots_own() {
    use std::os::unix::fs::{DirBuilderExt, MetadataExt, chown};
    for (user, folders_owner) in [(0, 65534), (65534, 0)] {
        let cluster = Cluster::start(1);
        write(&cluster, 1, 0);
        let data_dir = cluster.status().remove(0).data_dir;
        cluster.down();
        if chown(cluster.dir(), Some(65534), None).is_err() {
            return eprintln!("skipped, since only root can give files away");
        }
        Command::new("chown").args(["-R", &user.to_string()]).arg(cluster.dir()).status().unwrap();
        [cluster.dir(), &data_dir].iter().for_each(|dir| chown(dir, Some(folders_owner), None).unwrap());
        let private = cluster.dir().join("private");
        fs::DirBuilder::new().recursive(true).mode(0o700).create(private.join("log")).unwrap();

        recover(&cluster, &["--log-from", private.to_str().unwrap()]).unwrap();
        for path in contents(&data_dir).into_keys() {
            assert_eq!(path.metadata().unwrap().uid(), user, "{}", path.display());
        }
    }
}

const SUBJECT_SIDE: [&[u8]; 3] = [b"Spo", b"Sop", b"Pso"];
const OBJECT_SIDE: [&[u8]; 3] = [b"Ops", b"Osp", b"Pos"];

fn damage_orderings(stores: &Path, orders: [&[u8]; 3]) {
    // The manifest is MessagePack, and gives each file's number and then its ordering.
    for (path, manifest) in contents(stores).into_iter().filter(|it| it.0.ends_with("manifest")) {
        let mut number = 0;
        for field in manifest.windows(10) {
            if let Some([value, ..]) = field.strip_prefix(b"\xa6number") {
                number = *value;
            } else if field.strip_prefix(b"\xa5order\xa3").is_some_and(|order| orders.contains(&order)) {
                fs::write(path.with_file_name(format!("{number:08}.run")), "damaged").unwrap();
            }
        }
    }
}

const GENES: &str = "SELECT ?s { ?s a <urn:Gene> }";

/// One node with eight shards, a tag, and then a hub. It is stopped, and one shard has lost `side`. Also gives the hub's commit.
fn lose_a_side_after_a_hub_has_spread(side: [&[u8]; 3]) -> (Cluster, u64) {
    let builder = Cluster::builder().nodes(1).flag("--shards=8").set("flush_interval", "100ms");
    let cluster = builder.set("hub_entries_min", "100").set("review_interval", "200ms").start();
    load(&cluster, 0..2000);
    assert!(cluster.hexad(&["tag", "create", "loaded"]).status.success());
    let genes = String::from_iter((0..1000).map(|number| format!("<urn:gene{number}> a <urn:Gene> . ")));
    let commit = cluster.update_request(1, &format!("INSERT DATA {{ {genes} }}")).send().ok().commit();
    wait_until("the hub has spread", || cluster.log(1).contains("spread hubs"));
    write(&cluster, 1, 2000);
    sync_stores(&cluster);
    cluster.down();
    let stores = fs::read_dir(cluster.data_dir(1).join("shards")).unwrap();
    damage_orderings(&stores.map(|it| it.unwrap().path()).min().unwrap(), side);
    (cluster, commit)
}

#[test]
fn a_recovery_that_spreads_a_hub_shares_the_files_that_lack_it() {
    let (cluster, _) = lose_a_side_after_a_hub_has_spread(OBJECT_SIDE);
    recover(&cluster, &[]).unwrap();
    let (mut new_bytes, mut all_bytes) = (0, 0);
    for (path, bytes) in contents(&cluster.data_dir(1).join("shards")) {
        all_bytes += bytes.len();
        new_bytes += if fs::metadata(path).unwrap().nlink() == 1 { bytes.len() } else { 0 };
    }
    assert!(new_bytes < all_bytes / 5, "{new_bytes} of {all_bytes} bytes were written anew");
    cluster.up();
    assert_eq!(cluster.select(1, GENES).len(), 1000);
}

#[test]
fn a_recovery_that_gives_up_the_history_of_a_hub_keeps_the_tags() {
    let (cluster, commit) = lose_a_side_after_a_hub_has_spread(OBJECT_SIDE);
    assert!(recover(&cluster, &["--give-up-history"]).unwrap_err().contains("no tag would be lost"));
    recover(&cluster, &["--give-up-history", "--roll-back"]).unwrap();
    cluster.up();
    assert_eq!(cluster.select(1, GENES).len(), 1000);
    let ask = |query, at: &str| {
        cluster
            .query_request(1, query)
            .header("Accept", "text/tab-separated-values")
            .parameter("at", at)
            .send()
    };
    assert_eq!(ask(GENES, &commit.to_string()).status, 410);
    assert!(ask(GENES, "loaded").ok().rows().is_empty());
    let objects = String::from_iter((0..100).map(|number| format!("\"o{number}\" ")));
    let by_object = format!("SELECT * {{ VALUES ?o {{ {objects} }} ?s ?p ?o }}");
    assert_eq!(ask(&by_object, "loaded").ok().rows().len(), 2000);
}

#[test]
#[should_panic(expected = "left: 1000\n right: 0")]
fn only_clients_writes_are_in_the_way_of_a_revert_on_a_rebuilt_subject_side() {
    let (cluster, commit) = lose_a_side_after_a_hub_has_spread(SUBJECT_SIDE);
    for is_written_again in [true, false] {
        recover(&cluster, &[]).unwrap();
        cluster.up();
        if is_written_again {
            cluster.update(1, "INSERT DATA { <urn:gene7> a <urn:Gene> }");
        }
        let revert = cluster.hexad(&["revert", &commit.to_string()]);
        assert_eq!(cluster.select(1, GENES).len(), if is_written_again { 1000 } else { 0 }, "{revert:?}");
        cluster.down();
        recover(&cluster, &["--undo", "--roll-back"]).unwrap();
    }
}

#[test]
fn a_recovery_that_rebuilds_a_side_keeps_the_tags_and_the_history() {
    let cluster = Cluster::builder().nodes(1).set("flush_interval", "100ms").start();
    let first = write(&cluster, 1, 0);
    write(&cluster, 1, 1);
    assert!(cluster.hexad(&["tag", "create", "second", "--endpoint", cluster.url(1)]).status.success());
    let commit = write(&cluster, 1, 2);
    wait_until("it has synced", || cluster.metric(1, "hexad_replica_durable_commit") >= commit as f64);
    let shards = cluster.status().remove(0).data_dir.join("shards");
    cluster.down();
    damage_orderings(&shards, OBJECT_SIDE);

    recover(&cluster, &[]).unwrap();
    cluster.up();
    assert_eq!(writes(&cluster, 1), [0, 1, 2]);
    let by_object = r#"SELECT * { { ?s ?p "o0" } UNION { ?s ?p "o1" } UNION { ?s ?p "o2" } }"#;
    let rows_at = |at: &str| {
        cluster
            .query_request(1, by_object)
            .header("Accept", "text/tab-separated-values")
            .parameter("at", at)
            .send()
            .ok()
            .rows()
    };
    assert_eq!([&*first.to_string(), "second"].map(|at| rows_at(at).len()), [20, 40]);
}

#[test]
fn the_empty_folders_of_lost_zones_need_no_roll_back() {
    let cluster = Cluster::start(3);
    let (_, lost) = zones(&cluster);
    cluster.down();
    for node in lost {
        fs::remove_dir_all(&node.data_dir).unwrap();
        fs::create_dir(&node.data_dir).unwrap();
    }
    recover(&cluster, &["--give-up-absent"]).unwrap();
}

#[test]
fn only_the_folders_of_nodes_that_have_handed_over_are_said_to_be_spare() {
    let cluster = Cluster::start(3);
    let retire = |node| cluster.hexad(&["cluster", "retire", "--endpoint", cluster.url(1), node]);
    assert!(String::from_utf8(retire("23").stderr).unwrap().contains("there is no node 23"));
    cluster.down();
    recover(&cluster, &["--zone=a", "--single-copy"]).unwrap();
    cluster.restart(1);
    cluster.wait_ready();
    let said = String::from_utf8(retire("3").stdout).unwrap();
    assert!(said.contains("only copy") && !said.contains("can be deleted"), "{said}");
}

#[test]
fn a_refusal_holds_through_a_recovery_from_damaged_logs() {
    let cluster = Cluster::builder().nodes(3).set("flush_interval", "1s").start();
    let marks = ["Zq8xK2mWv7Lr", "Hn4Tb9yPc3Df"];
    let fill = |graph, mark| {
        cluster
            .update(1, &format!("INSERT DATA {{ GRAPH <urn:{graph}> {{ <urn:s> <urn:q> '{mark}' }} }}"))
            .ok()
    };
    let publish = || {
        let request = cluster.update_request(1, "MOVE <urn:staging> TO <urn:live>");
        request.header("Idempotency-Key", "publish").send().status
    };
    fill("live", marks[0]);
    assert_eq!(publish(), 400);
    fill("staging", marks[1]);
    (0..5).for_each(|number| _ = write(&cluster, 1, number));
    std::thread::sleep(std::time::Duration::from_secs(3));
    cluster.kill_all(&cluster.ids());
    fs::remove_dir_all(cluster.data_dir(3)).unwrap();
    for (node, mark) in (1..).zip(marks) {
        let folder = cluster.data_dir(node).join("log/voter");
        for (path, mut bytes) in contents(&folder) {
            if let Some(at) = bytes.windows(mark.len()).position(|it| it == mark.as_bytes()) {
                bytes[at] ^= 1;
                fs::write(folder.join(path), bytes).unwrap();
            }
        }
    }
    recover(&cluster, &["--give-up-absent"]).unwrap();
    [1, 2].into_iter().for_each(|node| cluster.restart(node));
    wait_until("the repeat is judged", || (200..500).contains(&publish()));
    assert_eq!(publish(), 400);
}

/// The other two nodes are back on old copies, so that only this folder shows the last write.
#[test]
fn a_folder_that_has_lost_its_identity_is_examined_for_later_writes() {
    let cluster = Cluster::start(3);
    write(&cluster, 1, 0);
    cluster.down();
    let old = |node| cluster.data_dir(node).with_extension("old");
    for node in [2, 3] {
        assert!(
            Command::new("cp")
                .arg("-a")
                .arg(cluster.data_dir(node))
                .arg(old(node))
                .status()
                .unwrap()
                .success()
        );
    }
    cluster.up();
    write(&cluster, 1, 1);
    cluster.down();
    for node in [2, 3] {
        fs::remove_dir_all(cluster.data_dir(node)).unwrap();
        fs::rename(old(node), cluster.data_dir(node)).unwrap();
    }
    let folder = cluster.data_dir(1);
    for file in fs::read_dir(folder).unwrap().map(Result::unwrap) {
        if file.file_name().to_string_lossy().contains("identity") {
            fs::remove_file(file.path()).unwrap();
        }
    }

    let assert_refused = |flags: &[&str]| {
        let refusal = recover(&cluster, flags).unwrap_err();
        assert!(refusal.contains("has the commits from") && refusal.contains("--roll-back"), "{refusal}");
    };
    assert_refused(&["--zone", "b", "--zone", "c", "--give-up-absent"]);
    fs::write(folder.join("superseded.json"), "damaged").unwrap();
    let refusal = refused(&cluster, &["--zone=b", "--zone=c", "--give-up-absent"], "--roll-back");
    assert!(refusal.contains("node 1, which is set aside, cannot be read"), "{refusal}");
    fs::remove_file(folder.join("superseded.json")).unwrap();
    // What is left is all that a member without a vote or a replica has.
    ["shards", "log/voter"].into_iter().for_each(|name| fs::remove_dir_all(folder.join(name)).unwrap());
    assert_refused(&["--give-up-absent"]);
    recover(&cluster, &["--give-up-absent", "--roll-back"]).unwrap();
}

#[test]
fn a_recovery_counts_on_from_the_numbers_of_one_that_was_undone() {
    let cluster = Cluster::start(1);
    let mut dropped = write(&cluster, 1, 0);
    cluster.down();
    for number in [1, 3, 5] {
        recover(&cluster, &[]).unwrap();
        cluster.up();
        assert!(write(&cluster, 1, number) > dropped);
        // The second leader leaves the clock far behind.
        cluster.down();
        cluster.up();
        dropped = write(&cluster, 1, number + 1);
        cluster.down();
        recover(&cluster, &["--undo", "--roll-back"]).unwrap();
    }
}

#[test]
fn a_recovery_counts_on_from_the_undone_numbers_of_another_zone() {
    let cluster = Cluster::start(3);
    let mut dropped = write(&cluster, 1, 0);
    cluster.down();
    for (node, zone) in [(1, "--zone=a"), (2, "--zone=b")] {
        recover(&cluster, &[zone, "--single-copy", "--roll-back"]).unwrap();
        for number in [1, 2] {
            cluster.up_with(&[&format!("--only={node}")]);
            let commit = write(&cluster, node, number);
            assert!(commit > std::mem::replace(&mut dropped, commit));
            cluster.down();
        }
        recover(&cluster, &["--undo", "--roll-back"]).unwrap();
    }
}

/// Changes the bytes of a file of a node's log.
fn edit_log_file(node: &NodeStatus, name: &str, edit: impl FnOnce(&mut Vec<u8>)) {
    let path = node.data_dir.join("log/voter").join(name);
    let mut bytes = fs::read(&path).unwrap();
    edit(&mut bytes);
    fs::write(path, bytes).unwrap();
}

/// Zone c has missed write 1. The two stopped voters that have it are left with only their entries and their notes.
fn cluster_with_a_write_that_only_two_logs_show() -> (Cluster, Vec<NodeStatus>) {
    let cluster = Cluster::builder().nodes(3).set("flush_interval", "1h").start();
    let mut nodes = cluster.status();
    write(&cluster, 1, 0);
    wait_for_logs(&nodes, 0);
    cluster.kill(nodes.pop().unwrap().id);
    wait_until("two zones take writes", || keyed_write(&cluster, 1, 1).send().is_ok());
    wait_for_logs(&nodes, 1);
    cluster.kill_all(&[1, 2]);
    for name in ["last-commit", "shown-commits", "log/voter/committed", "log/voter/last-synced"] {
        nodes.iter().for_each(|node| _ = fs::remove_file(node.data_dir.join(name)));
    }
    (cluster, nodes)
}

#[test]
fn a_write_that_a_cut_note_leaves_in_doubt_is_not_set_aside_unasked() {
    let (cluster, voters) = cluster_with_a_write_that_only_two_logs_show();
    // This ends within the first copy of the last record.
    voters.iter().for_each(|node| edit_log_file(node, "synced", |note| note.truncate(note.len() - 100)));
    refused(&cluster, &["--zone=c"], "--roll-back");
    recover(&cluster, &["--roll-back"]).unwrap();
    cluster.up();
    assert_eq!(writes(&cluster, 3), [0, 1]);
}

#[test]
fn voters_that_have_run_since_they_lost_both_their_ends_are_not_set_aside_unasked() {
    let (cluster, voters) = cluster_with_a_write_that_only_two_logs_show();
    for node in &voters {
        let (segment, at) = find_in_log(&node.data_dir, b"urn:s1-0").unwrap();
        edit_log_file(node, segment.file_name().unwrap().to_str().unwrap(), |entries| entries.truncate(at));
        edit_log_file(node, "synced", |note| note.iter_mut().rev().take(400).for_each(|byte| *byte = 0xaa));
        cluster.restart(node.id);
    }
    let has_new_note =
        |node: &NodeStatus| !fs::read(node.data_dir.join("log/voter/synced")).unwrap().ends_with(&[0xaa; 8]);
    wait_until("they have new notes", || voters.iter().all(has_new_note));
    cluster.kill_all(&[1, 2]);
    refused(&cluster, &["--zone=c", "--give-up-absent"], "--roll-back");
}

/// Another IRI that is numbered in the same bucket as `iri`.
fn iri_in_bucket_of(iri: &str) -> String {
    let bucket = |iri: &str| hexad_model::Bands::default().bucket(hexad_model::Term::iri(iri).as_ref());
    (0..).map(|number| format!("urn:other{number}")).find(|other| bucket(other) == bucket(iri)).unwrap()
}

#[test]
fn the_id_of_an_erased_graph_names_no_other_after_a_recovery_from_a_damaged_log() {
    assert_an_erased_id_is_not_used_again(false);
}

/// The log then reaches the earlier commits only through a page of their list, which is in a dictionary.
#[test]
fn the_id_of_an_erased_graph_names_no_other_after_a_recovery_without_the_raft_snapshot() {
    assert_an_erased_id_is_not_used_again(true);
}

fn assert_an_erased_id_is_not_used_again(is_snapshot_lost: bool) {
    let cluster = Cluster::builder().nodes(1).set("flush_interval", "1h").start();
    let insert = |graph: &str| {
        cluster.update(1, &format!("INSERT DATA {{ GRAPH <{graph}> {{ <urn:a> <urn:b> 1 }} }}")).ok();
    };
    insert("urn:erased");
    cluster.update(1, "DROP GRAPH <urn:erased>").ok();
    order(&cluster, 1, &["purge"]);
    (0..if is_snapshot_lost { 260 } else { 0 }).for_each(|_| insert("urn:kept"));
    write(&cluster, 1, 0);
    sync_stores(&cluster);
    write(&cluster, 1, 1);
    let node = cluster.status().remove(0);
    cluster.kill(1);
    if is_snapshot_lost {
        edit_log_file(&node, "base", |snapshot| snapshot.fill(0));
    } else {
        flip(&node, 0);
    }

    recover(&cluster, &["--roll-back", "--give-up-absent"]).unwrap();
    cluster.up();
    assert_eq!(writes(&cluster, 1), [0, 1]);
    let other = iri_in_bucket_of("urn:erased");
    insert(&other);
    let log = cluster.hexad(&["log", "--limit=1000", "--endpoint", cluster.url(1)]);
    let log = String::from_utf8(log.stdout).unwrap();
    assert!(log.lines().count() > 3, "the commits from before the recovery are listed: {log}");
    assert_eq!(log.matches(&other).count(), 1, "{log}");
}

#[test]
fn a_token_sees_no_commit_to_a_hidden_graph_that_has_got_the_id_of_an_erased_one() {
    let (builder, admin) = Cluster::builder().nodes(1).asking_for_tokens();
    let mut cluster = builder.start();
    cluster.token = Some(admin);
    let made = cluster.hexad(&[
        "token",
        "create",
        "lab",
        "--role=read",
        "--read-graph=urn:lab:*",
        "--endpoint",
        cluster.url(1),
    ]);
    let reader = String::from_utf8(made.stdout).unwrap().trim().to_owned();
    let fill_and_erase = |cluster: &Cluster, graph: &str| {
        cluster.update(1, &format!("INSERT DATA {{ GRAPH <{graph}> {{ <urn:a> <urn:b> 1 }} }}")).ok();
        cluster.update(1, &format!("DROP GRAPH <{graph}>")).ok();
        order(cluster, 1, &["purge"]);
    };
    let listed = |cluster: &Cluster| {
        let request = Request::new("GET", format!("{}/log", cluster.url(1)));
        let page = request.header("Authorization", &format!("Bearer {reader}")).send().ok().json();
        page["commits"].as_array().unwrap().len()
    };
    cluster.update(1, "INSERT DATA { <urn:a> <urn:b> 1 }").ok();
    fill_and_erase(&cluster, "urn:lab:1");
    assert_eq!(listed(&cluster), 2);
    write(&cluster, 1, 0);
    sync_stores(&cluster);
    write(&cluster, 1, 1);
    let node = cluster.status().remove(0);
    cluster.kill(1);
    edit_log_file(&node, "base", |snapshot| snapshot.fill(0));

    recover(&cluster, &["--roll-back", "--give-up-absent"]).unwrap();
    fs::remove_dir_all(node.data_dir.join("before-recovery")).unwrap();
    cluster.up();
    fill_and_erase(&cluster, &iri_in_bucket_of("urn:lab:1"));
    assert_eq!(listed(&cluster), 0);
    fill_and_erase(&cluster, "urn:lab:2");
    assert_eq!(listed(&cluster), 2);
}

/// The numbers that follow the word `commit` or `commits`, up to the end of its clause.
fn commits_named_in(text: &str) -> Vec<u64> {
    let clauses =
        text.split("commit").skip(1).map(|rest| rest.split([':', ',', ';', '.', '\n']).next().unwrap());
    clauses.flat_map(|clause| clause.split(' ').filter_map(|word| word.parse().ok())).collect()
}

#[test]
fn a_refusal_names_the_commits_of_a_folder_that_is_set_aside_as_their_clients_know_them() {
    let cluster = Cluster::start(3);
    write(&cluster, 1, 0);
    wait_for_logs(&cluster.status(), 0);
    // The next leader draws numbers of which this one's zone knows nothing.
    let leader = cluster.leader();
    let (zone, other) = (cluster.status().remove(leader as usize - 1).zone, leader % 3 + 1);
    cluster.kill(leader);
    wait_until("two zones take writes", || keyed_write(&cluster, other, 1).send().is_ok());
    let dropped = write(&cluster, other, 2);
    cluster.down();

    let refusal = refused(&cluster, &["--zone", &zone], "--roll-back");
    let last = commits_named_in(&refusal).into_iter().max().unwrap();
    assert!((dropped..dropped + 100).contains(&last), "{dropped}: {refusal}");
}

#[test]
fn a_refusal_names_the_commits_that_a_shard_lacks_as_their_clients_know_them() {
    let cluster = Cluster::builder().nodes(6).set("voters_max", "3").start();
    let first = write(&cluster, 1, 0);
    cluster.kill(6);
    load(&cluster, 1000..2000);
    write(&cluster, 1, 1);
    wait_for_logs(&cluster.status()[..3], 1);
    cluster.down();
    [1, 2, 4, 5].into_iter().for_each(|node| fs::remove_dir_all(cluster.data_dir(node)).unwrap());

    let refusal = refused(&cluster, &["--give-up-absent"], "--roll-back");
    assert!(refusal.contains("can reach commit") && refusal.contains("bulk load of commit"), "{refusal}");
    assert!(commits_named_in(&refusal).iter().all(|&commit| commit >= first), "{first}: {refusal}");
}

/// Two recoveries that share no file cannot know of each other, so either may have the higher numbers.
#[test]
fn a_number_from_another_recovery_of_the_same_folders_gets_a_410_whichever_counts_higher() {
    let cluster = Cluster::start(1);
    let shared = write(&cluster, 1, 0);
    cluster.down();
    let old = tempfile::tempdir().unwrap();
    copy_folder(cluster.data_dir(1), old.path());
    let mut of_others = Vec::new();
    for number in 1..=8 {
        fs::remove_dir_all(cluster.data_dir(1)).unwrap();
        copy_folder(old.path(), cluster.data_dir(1));
        recover(&cluster, &[]).unwrap();
        fs::remove_file(cluster.dir().join("last-recovery.json")).unwrap();
        cluster.up();
        let own = write(&cluster, 1, number);
        assert!(own > shared, "numbers rise within one history");
        let status_at = |commit: u64| {
            cluster.query_request(1, "ASK { ?s ?p ?o }").parameter("at", &commit.to_string()).send().status
        };
        assert_eq!([shared, own].map(status_at), [200, 200]);
        of_others.iter().for_each(|&other| assert_eq!(status_at(other), 410, "{other} beside {own}"));
        of_others.push(own);
        cluster.down();
    }
}

fn copy_folder(from: &Path, to: &Path) {
    assert!(Command::new("cp").arg("-aT").args([from, to]).status().unwrap().success());
}
