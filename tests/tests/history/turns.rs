//! Purges and reverts get their turn beside other work.

use std::io::Read;
use std::process::{Child, Stdio};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use hexad_tests::{Cluster, hexad, wait_until};

use crate::{run, update};

fn load(cluster: &Cluster, triples: usize) {
    let file = tempfile::NamedTempFile::with_suffix(".nt").unwrap();
    let triple = |n| format!("<urn:s{}> <urn:p{}> <urn:o{}> .\n", n / 10, n % 10, n % 997);
    std::fs::write(&file, String::from_iter((0..triples).map(triple))).unwrap();
    run(cluster, &["load", file.path().to_str().unwrap()]).unwrap();
}

#[test]
fn a_purge_ends_although_each_dump_begins_before_the_last_has_ended() {
    let cluster = Cluster::start(1);
    load(&cluster, 500_000);
    update(&cluster, "DELETE WHERE { <urn:s1> ?p ?o }");
    let begin =
        || hexad().args(["dump", "--endpoint", cluster.url(1)]).stdout(Stdio::piped()).spawn().unwrap();
    let opened =
        |mut dump: Child| dump.stdout.as_mut().unwrap().read_exact(&mut [0; 4096]).map(|()| dump).unwrap();
    let mut dump = opened(begin());
    cluster.request(1, "POST", "/admin/purge").send().ok();
    let waits = || cluster.request(1, "GET", "/admin/purge").send().ok().text();
    wait_until("the purge waits for the dump", || waits().contains("is open"));
    for round in 0.. {
        let next = begin();
        let next = std::thread::spawn(move || opened(next));
        std::thread::sleep(std::time::Duration::from_secs(2));
        assert!(dump.wait_with_output().unwrap().status.success());
        dump = next.join().unwrap();
        if !waits().contains("unused terms") {
            break;
        }
        assert!(round < 5, "{}", waits());
    }
    dump.wait_with_output().unwrap();
}

#[test]
fn a_purge_checks_hundreds_of_tags_at_once_and_names_only_those_with_deleted_triples() {
    let cluster = Cluster::start(1);
    for day in 0..600 {
        let change = match day {
            100 => "INSERT DATA { GRAPH <urn:g> { <urn:a> <urn:b> 'dropped' } }".to_owned(),
            102 => "DROP GRAPH <urn:g>".to_owned(),
            200 => "DELETE DATA { <urn:store> <urn:day> 199, 0 }".to_owned(),
            _ => format!("INSERT DATA {{ <urn:store> <urn:day> {day}, 0 }}"),
        };
        update(&cluster, &change);
        cluster.request(1, "POST", &format!("/tags/day-{day}")).send().ok();
    }
    load(&cluster, 1_500_000);
    let refusal = run(&cluster, &["purge"]).unwrap_err();
    assert!(refusal.contains("triples: day-100, day-101, day-199."), "{refusal}");
    for day in [100, 101, 199] {
        run(&cluster, &["tag", "delete", &format!("day-{day}")]).unwrap();
    }
    run(&cluster, &["purge"]).unwrap();
}

#[test]
fn a_revert_overtakes_a_flood_of_requests_for_changes() {
    const READERS: usize = 32;
    let cluster = Cluster::builder().nodes(1).memory("128MiB").start();
    load(&cluster, 200_000);
    let (mistake, served) = (update(&cluster, "INSERT DATA { <urn:a> <urn:b> 1 }"), AtomicUsize::new(0));
    std::thread::scope(|scope| {
        for _ in 0..READERS {
            scope.spawn(|| {
                cluster.request(1, "GET", "/changes?after=0").send();
                served.fetch_add(1, Relaxed);
            });
        }
        wait_until("they queue", || served.load(Relaxed) > 0);
        cluster.request(1, "POST", &format!("/log/{mistake}/revert")).send().ok();
        assert!(served.load(Relaxed) < READERS * 3 / 4);
    });
}

#[test]
fn a_purge_waits_for_a_folder_that_is_only_passing_between_replicas() {
    let cluster = Cluster::start(1);
    load(&cluster, 10);
    let folder = cluster.data_dir(1).join("shards/passing");
    std::fs::create_dir(&folder).unwrap();
    std::thread::scope(|scope| {
        scope.spawn(|| run(&cluster, &["purge"]).unwrap());
        std::thread::sleep(std::time::Duration::from_secs(2));
        std::fs::remove_dir(folder).unwrap();
    });
}
