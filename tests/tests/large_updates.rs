//! Updates on a large graph and in heavy traffic. Those that are ignored print figures, and need a release build:
//!
//! `cargo test --release -p hexad-tests --test large_updates -- --ignored --nocapture --test-threads 1`

use std::process::Stdio;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU32};
use std::time::{Duration, Instant};

use hexad_tests::{Cluster, hexad};

const WRITERS: u32 = 16;
const TRIPLES_PER_WRITE: u32 = 500;
const TRIPLES_PER_SECOND: u32 = 50_000;
/// Takes longer than the gap between two writes.
const SLOW: &str = "{ SELECT (SUM(?x * ?y) AS ?sum) { <urn:other> <urn:is> ?x, ?y } }";

#[test]
fn long_documents_that_have_waited_for_a_hub_outlast_their_conflicts() {
    let cluster = Cluster::builder().nodes(6).memory("128MiB").start();
    let put = |node, graph: &str, text: &str| {
        let request = cluster.request(node, "PUT", &format!("/store?graph=urn:{graph}&timeout=300"));
        request.body("application/n-triples", text).send().ok();
    };
    let notes = String::from_iter(
        (0..60_000).map(|n| format!("<http://e/sample{n}> <http://e/note> \"note {n}\" .\n")),
    );
    put(
        1,
        "types",
        &String::from_iter((0..400_000).map(|n| format!("<http://e/sample{n}> <urn:type> <urn:Sample> .\n"))),
    );
    // The nodes look for hubs every two seconds.
    std::thread::sleep(Duration::from_millis(2500));
    std::thread::scope(|scope| {
        for node in 1..=3 {
            let (put, notes) = (&put, &notes);
            scope.spawn(move || put(node, &format!("notes{node}"), notes));
        }
    });
}

#[test]
fn a_document_that_is_too_long_for_memory_is_put_once_or_not_at_all() {
    const TRIPLES: usize = 300_000;
    let cluster = Cluster::builder().nodes(3).memory("128MiB").start();
    let text =
        String::from_iter((0..TRIPLES).map(|n| format!("_:b{} <urn:p{}> \"text {n}\" .\n", n / 3, n % 7)));
    let put = |node, key: &str, body: &[u8]| {
        let request = cluster.request(node, "PUT", "/store?graph=urn:g").header("Idempotency-Key", key);
        request.body("application/n-triples", body).send()
    };
    let sizes = || {
        let query = "SELECT (COUNT(*) AS ?n) (COUNT(DISTINCT ?s) AS ?m) { GRAPH <urn:g> { ?s ?p ?o } }";
        Vec::from_iter(cluster.select(2, query).concat().iter().map(|count| count.parse::<usize>().unwrap()))
    };
    let first = put(1, "first", text.as_bytes());
    assert_eq!(
        (first.status, first.header("hexad-inserts")),
        (201, Some(&*TRIPLES.to_string())),
        "{}",
        first.text()
    );
    let again = put(2, "first", text.as_bytes());
    assert_eq!((again.status, again.header("hexad-commit")), (201, first.header("hexad-commit")));
    assert_eq!(put(3, "first", text.replace("text 9", "text 8").as_bytes()).status, 422);

    let broken = put(1, "broken", format!("{text}<urn:s> <urn:p> .\n").as_bytes());
    assert_eq!((broken.status, &broken.json()["line"]), (400, &(TRIPLES + 1).into()));
    let broken_twice = put(1, "twice", text.replace("text 2000", "text\" 2000").as_bytes());
    assert_eq!((broken_twice.status, &broken_twice.json()["line"]), (400, &2001.into()));
    assert_eq!(put(1, "blank", &vec![b'\n'; text.len()]).status, 400);
    let compressed = zstd::encode_all(format!("{text}<urn:s> <urn:p> <urn:o> .\n").as_bytes(), 1).unwrap();
    assert_eq!(put(1, "cut", &compressed[..compressed.len() - 9]).status, 400);
    assert_eq!(sizes(), [TRIPLES, TRIPLES / 3]);

    assert_eq!(put(3, "compressed", &compressed).status, 204);
    assert_eq!(sizes(), [TRIPLES + 1, TRIPLES / 3 + 1]);
    let deleted = cluster.update(1, "DELETE WHERE { GRAPH <urn:g> { ?s ?p ?o } }").ok();
    assert_eq!(
        [deleted.header("hexad-deletes"), deleted.header("hexad-inserts")],
        [Some("300001"), Some("0")]
    );
    assert_eq!(sizes(), [0, 0]);
    assert!(cluster.ids().into_iter().all(|node| cluster.peak_mib(node) < 128));
}

#[test]
#[ignore = "loads 10 million triples"]
fn a_graph_far_larger_than_memory_is_copied_and_dropped_within_the_budget() {
    let cluster = Cluster::builder().memory("128MiB").start();
    let mut generator =
        hexad().args(["generate", "--triples", "10M"]).stdout(Stdio::piped()).spawn().unwrap();
    let mut load = hexad();
    load.args(["load", "--endpoint", cluster.url(1), "--graph", "urn:big"])
        .stdin(generator.stdout.take().unwrap());
    assert!(load.status().unwrap().success() && generator.wait().unwrap().success());
    let count = || cluster.select(2, "SELECT (COUNT(*) AS ?n) { GRAPH ?g { ?s ?p ?o } }").concat().concat();
    println!("{} triples", count());

    let (triples, began) = (count(), Instant::now());
    let copied = cluster.update(1, "COPY <urn:big> TO <urn:copy>").ok();
    println!("copied in {:?}", began.elapsed());
    assert_eq!(copied.header("hexad-inserts"), Some(&*triples));
    assert_eq!(count().parse(), Ok(2 * triples.parse::<u64>().unwrap()));
    let began = Instant::now();
    cluster.update(1, "DROP NAMED ; INSERT DATA { GRAPH <urn:big> { <urn:s> <urn:p> 1 } }").ok();
    println!("dropped in {:?}", began.elapsed());
    assert_eq!(count(), "1");
    for id in cluster.ids() {
        let peak_mib = cluster.metric(id, "hexad_memory_peak_bytes") / f64::from(1 << 20);
        println!("node {id} peaked at {peak_mib:.0} MiB");
        assert!(peak_mib <= 128.0);
    }
}

#[test]
#[ignore = "needs a few cores to itself"]
fn updates_of_a_few_entities_get_through_a_stream_of_writes_to_the_same_predicates() {
    let cluster = Cluster::builder().memory("1GiB").start();
    let others: String = (0..1000).map(|n| format!("<urn:other> <urn:is> {n} . ")).collect();
    cluster
        .update(
            1,
            &format!("INSERT DATA {{ <urn:paper> <urn:author> <urn:a> . <urn:a> <urn:count> 0 . {others} }}"),
        )
        .ok();
    let (is_done, writes, began) = (AtomicBool::new(false), AtomicU32::new(0), Instant::now());
    let write = || {
        while !is_done.load(Relaxed) {
            let number = writes.fetch_add(1, Relaxed);
            let due = began + Duration::from_secs(1) * TRIPLES_PER_WRITE * number / TRIPLES_PER_SECOND;
            std::thread::sleep(due.saturating_duration_since(Instant::now()));
            let pair = |n| {
                format!(
                    "<urn:paper:{number}> <urn:author> <urn:{number}:{n}> . <urn:{number}:{n}> <urn:count> 0 ."
                )
            };
            let triples: String = (0..TRIPLES_PER_WRITE / 2).map(pair).collect();
            cluster.update(1 + number % 3, &format!("INSERT DATA {{ {triples} }}")).ok();
        }
    };
    let measure = |pattern: &str, times: usize| {
        let update = format!(
            "DELETE {{ ?a <urn:count> ?n }} INSERT {{ ?a <urn:count> ?m }}
             WHERE {{ {pattern} ?a <urn:count> ?n BIND(?n + 1 AS ?m) }}"
        );
        let timed = |_| {
            let began = Instant::now();
            let reply = cluster.update(2, &update);
            let took = began.elapsed();
            std::thread::sleep(Duration::from_millis(20));
            reply.is_ok().then_some(took)
        };
        let mut waits: Vec<Duration> = (0..times).filter_map(timed).collect();
        waits.sort();
        println!(
            "{pattern}: {} of {times}, median {:?}, longest {:?}",
            waits.len(),
            waits.get(waits.len() / 2),
            waits.last()
        );
    };
    std::thread::scope(|scope| {
        (0..WRITERS).for_each(|_| drop(scope.spawn(write)));
        measure("VALUES ?a { <urn:a> }", 200);
        measure("<urn:paper> <urn:author> ?a .", 200);
        measure(&format!("<urn:paper> <urn:author> ?a . {SLOW}"), 20);
        is_done.store(true, Relaxed);
    });
    let rate = f64::from(writes.into_inner() * TRIPLES_PER_WRITE) / began.elapsed().as_secs_f64();
    println!("beside {rate:.0} triples/s");
    assert_eq!(cluster.select(3, "SELECT ?n { <urn:a> <urn:count> ?n }").concat(), ["420"]);
}

#[test]
fn a_template_with_a_blank_node_commits_at_every_size() {
    let cluster = Cluster::builder().nodes(1).memory("128MiB").start();
    let numbers = |count| String::from_iter((0..count).map(|n| format!("{n} ")));
    for thousands in (24..100).step_by(6) {
        let [a, b] = [1000, thousands].map(numbers);
        cluster
            .update(
                1,
                &format!("INSERT {{ [] <urn:p> ?a }} WHERE {{ VALUES ?a {{ {a} }} VALUES ?b {{ {b} }} }}"),
            )
            .ok();
    }
}

#[test]
fn a_revert_may_take_more_disk_than_an_update() {
    let cluster = Cluster::builder().nodes(1).memory("128MiB").set("spill_bytes_max", "65536").start();
    for batch in 0..10 {
        let triples = String::from_iter((0..5000).map(|n| format!("<urn:s{batch}-{n}> <urn:p> {n} . ")));
        cluster.update(1, &format!("INSERT DATA {{ {triples} }}")).ok();
    }
    let dropped = cluster.update(1, "DROP ALL").ok().commit();
    cluster.request(1, "POST", &format!("/log/{dropped}/revert")).send().ok();
    assert_eq!(cluster.select(1, "SELECT * { ?s ?p 4999 }").len(), 10);
}

fn links(count: usize) -> String {
    String::from_iter(
        (0..count).map(|n| format!("<urn:s{n}> <urn:p{}> <urn:s{}> .\n", n % 29, n * 7919 % count)),
    )
}

fn put_links(cluster: &Cluster, count: usize) -> hexad_tests::Reply {
    cluster
        .request(1, "PUT", "/store?graph=urn:g&timeout=300")
        .body("application/n-triples", links(count))
        .send()
}

/// Its lists alone would fit.
#[test]
fn all_files_of_a_large_update_count_for_its_limit() {
    let cluster = Cluster::builder().nodes(1).memory("128MiB").set("spill_bytes_max", "8388608").start();
    let refused = put_links(&cluster, 300_000);
    assert!(refused.status == 422 && refused.text().contains("spill_bytes_max"), "{}", refused.status);
}

#[test]
fn a_large_update_and_a_large_revert_get_their_turn_beside_a_writer_that_is_never_refused() {
    let cluster = Cluster::builder().nodes(1).memory("128MiB").start();
    let filled = put_links(&cluster, 100_000).ok().commit();
    std::thread::scope(|scope| {
        let large = scope.spawn(|| {
            cluster.update_request(1, "COPY <urn:g> TO <urn:h>").parameter("timeout", "300").send().ok();
            cluster.request(1, "POST", &format!("/log/{filled}/revert?timeout=300")).send().ok();
        });
        let mut written = 0;
        while !large.is_finished() {
            cluster.update(1, "INSERT DATA { GRAPH <urn:g> { [] <urn:p0> 1 } }").ok();
            written += 1;
        }
        let left = cluster.select(1, "SELECT (COUNT(*) AS ?n) { GRAPH <urn:g> { ?s ?p ?o } }");
        assert_eq!(left, [[written.to_string()]]);
    });
}
