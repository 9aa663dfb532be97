//! A number never names two snapshots, and every number that is given out names one.

use std::process::Command;

use hexad_tests::Cluster;

use super::{run, update};

fn insert(cluster: &Cluster, name: &str, count: usize) -> Vec<u64> {
    Vec::from_iter(
        (0..count).map(|n| update(cluster, &format!("INSERT DATA {{ <urn:{name}> <urn:p> {n} }}"))),
    )
}

fn status_at(cluster: &Cluster, number: u64) -> u16 {
    cluster.query_request(1, "ASK {}").parameter("at", &number.to_string()).send().status
}

fn listed(cluster: &Cluster) -> Vec<u64> {
    let page = cluster.request(1, "GET", "/log").send().ok().json();
    Vec::from_iter(page["commits"].as_array().unwrap().iter().map(|it| it["commit"].as_u64().unwrap()))
}

#[test]
fn a_cluster_that_starts_from_old_disks_gives_no_number_again() {
    let cluster = Cluster::start(3);
    let early = insert(&cluster, "early", 1)[0];
    let folders = Vec::from_iter(cluster.ids().into_iter().map(|id| cluster.data_dir(id)));
    cluster.down();
    for folder in &folders {
        let copied = Command::new("cp").arg("-a").arg(folder).arg(folder.with_extension("old")).status();
        assert!(copied.unwrap().success());
    }
    cluster.up();
    let lost = insert(&cluster, "lost", 20);
    cluster.down();
    for folder in &folders {
        std::fs::remove_dir_all(folder).unwrap();
        std::fs::rename(folder.with_extension("old"), folder).unwrap();
    }
    cluster.up();
    let later = insert(&cluster, "later", 40);
    assert!(early < later[0] && later.is_sorted());
    assert_eq!([early, later[0]].map(|it| status_at(&cluster, it)), [200; 2]);
    for number in lost {
        assert!(matches!(status_at(&cluster, number), 400 | 410), "{number}");
    }
}

#[test]
fn a_restore_begins_a_new_list_and_every_node_gives_its_numbers_at_once() {
    let cluster = Cluster::start(5);
    let place = cluster.dir().join("backup");
    let place = place.to_str().unwrap();
    insert(&cluster, "saved", 3);
    run(&cluster, &["backup", place]).unwrap();
    for node in [5, 4, 5] {
        update(&cluster, "DROP ALL");
        let said = run(&cluster, &["restore", place]).unwrap();
        let written = cluster.update(node, "INSERT DATA { <urn:saved> <urn:p> 9 }").ok().commit();
        let [newest, restored] = listed(&cluster)[..] else { panic!("{:?}", listed(&cluster)) };
        assert!(newest == written && said.contains(&restored.to_string()), "{written}, {newest}, {said}");
    }
}

#[test]
fn no_number_changes_before_a_restore_commits() {
    let cluster = Cluster::start(1);
    let place = cluster.dir().join("backup");
    let place = place.to_str().unwrap();
    insert(&cluster, "saved", 1);
    run(&cluster, &["backup", place]).unwrap();
    for _ in 0..5 {
        let dropped = update(&cluster, "DROP ALL");
        std::thread::scope(|scope| {
            let restore = scope.spawn(|| run(&cluster, &["restore", place]).unwrap());
            while !restore.is_finished() && status_at(&cluster, dropped) == 200 {}
            // This would make it fail, if it had yet to commit.
            insert(&cluster, "intruder", 1);
        });
    }
}

#[test]
fn a_load_that_began_before_a_restore_prints_its_new_number() {
    let cluster = Cluster::start(1);
    let [place, pipe] = ["backup", "late.nt"].map(|name| cluster.dir().join(name).display().to_string());
    insert(&cluster, "saved", 1);
    run(&cluster, &["backup", &place]).unwrap();
    update(&cluster, "DROP ALL");
    assert!(Command::new("mkfifo").arg(&pipe).status().unwrap().success());
    let said = std::thread::scope(|scope| {
        let load = scope.spawn(|| run(&cluster, &["load", &pipe]).unwrap());
        let mut input = std::fs::File::create(&pipe).unwrap();
        // More than a pipe holds, so the loader has connected and is reading.
        let text = "# filler\n".repeat(20_000) + "<urn:a> <urn:p> <urn:b> .\n";
        std::io::Write::write_all(&mut input, text.as_bytes()).unwrap();
        run(&cluster, &["restore", &place]).unwrap();
        drop(input);
        load.join().unwrap()
    });
    assert!(said.contains(&listed(&cluster)[0].to_string()), "{said}");
}

#[test]
fn an_analysis_that_runs_out_of_time_names_a_commit() {
    let cluster = Cluster::start(1);
    let triples = String::from_iter((0..2000).map(|n| format!("<urn:s{n}> <urn:p> 'v{n}' . ")));
    update(&cluster, &format!("INSERT DATA {{ {triples} }}"));
    let text =
        "SELECT (COUNT(*) AS ?n) { ?a ?p ?x . ?b ?q ?y . ?c ?r ?z FILTER (MD5(CONCAT(?x, ?y, ?z)) = '') }";
    let reply =
        cluster.query_request(1, text).parameter("explain", "analyze").parameter("timeout", "2").send();
    let text = reply.text();
    let digits = text.split_once("\"commit\":").expect(&text).1.trim_start().chars();
    let number = String::from_iter(digits.take_while(char::is_ascii_digit)).parse().unwrap();
    assert_eq!((reply.status, status_at(&cluster, number)), (504, 200));
}
