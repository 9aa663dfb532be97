//! A replica cannot refuse a commit, so none is made that the smallest node could not hold.

use std::thread::sleep;
use std::time::{Duration, Instant};

use hexad_tests::{Cluster, wait_until};

use crate::{assert_within_budget, peak_mib_during, pieces, select_patiently};

/// The longest term that there can be.
const TERM_BYTES_MAX: usize = 2_560 << 10;

fn add_graphs(cluster: &Cluster, count: usize) {
    let quads = pieces(count, |n| format!("GRAPH <urn:g{n}> {{ <urn:s{n}> <urn:p> 1 }}"));
    cluster.update(1, &format!("INSERT DATA {{ {quads} }}")).ok();
}

fn drops(count: usize) -> String {
    pieces(count, |n| format!("DROP SILENT GRAPH <urn:g{n}> ;"))
}

fn count_graphs(cluster: &Cluster) -> String {
    cluster.select(1, "SELECT (COUNT(*) AS ?n) { GRAPH ?g { ?s ?p ?o } }").concat().concat()
}

#[test]
fn drops_count_once_for_each_shard_towards_the_size_of_a_commit() {
    let cluster = Cluster::builder().nodes(1).flag("--shards=32").memory("128MiB").start();
    add_graphs(&cluster, 4_000);
    let refusal = cluster.update(1, &drops(4_000));
    assert!(refusal.status == 422 && refusal.text().contains("fewer graphs"), "{}", refusal.text());
    assert_eq!(count_graphs(&cluster), "4000");
    cluster.update(1, &drops(1_000)).ok();
    assert_eq!(count_graphs(&cluster), "3000");
}

/// Drops the same graphs until that is refused.
fn fill_with_drops(cluster: &Cluster) {
    let text = drops(2_000);
    let refusal = (0..100).map(|_| cluster.update(1, &text)).find(|reply| !reply.is_ok());
    assert_eq!(refusal.map(|reply| reply.status), Some(429));
}

#[test]
fn drops_are_refused_once_they_fill_their_share_of_memory_but_a_few_still_get_through() {
    let cluster = Cluster::builder().nodes(1).flag("--shards=8").memory("128MiB").start();
    add_graphs(&cluster, 4_000);
    fill_with_drops(&cluster);
    cluster.update(1, "DROP GRAPH <urn:g3000>").ok();
    assert_eq!(count_graphs(&cluster), "1999");
    assert_within_budget(&cluster, 1);
}

#[test]
fn drops_are_taken_again_once_the_old_ones_are_forgotten() {
    let builder = Cluster::builder().nodes(1).flag("--shards=8").memory("128MiB").with_files_in_memory();
    let cluster =
        builder.set("history", "5s").set("query_time_max", "5s").set("flush_interval", "1s").start();
    add_graphs(&cluster, 4_000);
    // More than there is room for at once.
    for _ in 0..16 {
        wait_until("the drops are taken", || cluster.update(1, &drops(2_000)).is_ok());
    }
}

#[test]
fn drops_that_fill_their_share_of_memory_do_not_shorten_the_history() {
    let builder = Cluster::builder().nodes(1).flag("--shards=8").memory("128MiB").with_files_in_memory();
    let cluster = builder.set("query_time_max", "5s").set("review_interval", "200ms").start();
    add_graphs(&cluster, 4_000);
    let mistake = cluster.update(1, "DROP GRAPH <urn:g3000>").ok().commit();
    let inserts = pieces(500, |n| format!("GRAPH <urn:g{n}> {{ <urn:s> <urn:p> [] }}"));
    let replacement = format!("{} INSERT DATA {{ {inserts} }}", drops(500));
    wait_until("the room is used up", || cluster.update(1, &replacement).text().contains("as many cleared"));
    sleep(Duration::from_secs(20));
    cluster.request(1, "POST", &format!("/log/{mistake}/revert")).send().ok();
}

#[test]
fn drops_are_limited_by_a_small_node_even_while_it_is_down() {
    let builder = Cluster::builder().nodes(4).flag("--shards=16").memory("128MiB");
    let cluster = builder.set("voter_memory", "8GiB").set("voters_max", "3").start();
    let small = cluster.status().iter().find(|node| !node.voter).unwrap().id;
    add_graphs(&cluster, 4_000);
    cluster.kill(small);
    // For long enough that the leader reviews the members without it. The voters alone have room for hundreds.
    let (text, since) = (drops(2_000), Instant::now());
    let replies =
        std::iter::repeat_with(|| cluster.update(1, &text)).take_while(|_| since.elapsed().as_secs() < 8);
    let taken = replies.filter(|reply| reply.is_ok()).count();
    assert!(taken < 30, "{taken} updates were taken");
    wait_until("a single graph is dropped", || cluster.update(1, "DROP SILENT GRAPH <urn:g3000>").is_ok());
}

#[test]
fn a_node_that_goes_down_takes_none_of_the_room_that_is_kept_for_a_put() {
    let builder = Cluster::builder().nodes(3).flag("--shards=8").memory("128MiB");
    let cluster = builder.set("review_interval", "200ms").start();
    add_graphs(&cluster, 4_000);
    // Each review may find a little more room.
    for _ in 0..6 {
        fill_with_drops(&cluster);
        sleep(Duration::from_millis(400));
    }
    let leader = cluster.leader();
    cluster.kill(leader % 3 + 1);
    for _ in 0..15 {
        cluster
            .request(leader, "PUT", "/store?graph=urn:g1")
            .body("text/turtle", "<urn:s> <urn:p> 2 .")
            .send()
            .ok();
        sleep(Duration::from_millis(200));
    }
}

#[test]
fn a_write_that_a_small_node_could_not_hold_reaches_it_as_files() {
    let builder = Cluster::builder().nodes(4).memory("128MiB");
    let cluster = builder.set("voter_memory", "8GiB").set("voters_max", "3").start();
    let voter = cluster.status().iter().find(|node| node.voter).unwrap().id;
    let square = |side| {
        let numbers = pieces(side, |n| n.to_string());
        let subjects = pieces(side, |n| format!("<urn:s{n}>"));
        format!("INSERT {{ ?s <urn:p> ?o }} WHERE {{ VALUES ?s {{ {subjects} }} VALUES ?o {{ {numbers} }} }}")
    };
    cluster.update(voter, &square(400)).ok();
    for node in cluster.status().iter().filter(|node| !node.voter) {
        assert_eq!(cluster.select(node.id, "SELECT (COUNT(*) AS ?n) { ?s ?p ?o }"), [["160000"]]);
        assert!(cluster.peak_mib(node.id) < 128, "{} MiB", cluster.peak_mib(node.id));
    }
    cluster.update(voter, &square(200)).ok();
}

#[test]
fn the_longest_term_that_a_large_node_takes_is_restored_into_the_smallest() {
    let large = Cluster::builder().nodes(1).memory("1GiB").start();
    // Text that compresses badly, and text that is six times as long in the backup.
    let noise = |bytes: usize| -> String {
        let mut state = 1u64;
        let mut letter = || {
            state = state.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
            char::from(b'(' + (state >> 33) as u8 % 52)
        };
        (0..bytes).map(|_| letter()).collect()
    };
    let insert = |text: &str| large.update(1, &format!("INSERT DATA {{ <urn:s> <urn:p> '{text}' }}"));
    insert(&noise(TERM_BYTES_MAX)).ok();
    insert(&"\u{1}".repeat(TERM_BYTES_MAX)).ok();

    let too_long = noise(TERM_BYTES_MAX + 1);
    assert_eq!(insert(&too_long).status, 422);
    let computed = "INSERT { ?s <urn:q> ?long } WHERE { ?s <urn:p> ?o BIND(CONCAT(?o, 'x') AS ?long) }";
    assert_eq!(large.update(1, computed).status, 422);
    let (triple, file) = (format!("<urn:s> <urn:p> \"{too_long}\" .\n"), large.dir().join("long.nt"));
    std::fs::write(&file, &triple).unwrap();
    assert_eq!(large.hexad(&["load", file.to_str().unwrap()]).status.code(), Some(1));
    let post = large.request(1, "POST", "/store?default").body("application/n-triples", triple);
    assert_eq!(post.send().status, 422);

    let (backup, small) = (large.dir().join("backup"), crate::small_node());
    for (cluster, command) in [(&large, "backup"), (&small, "restore")] {
        let output = cluster.hexad(&[command, backup.to_str().unwrap()]);
        assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    }
    let lengths = small.select(1, "SELECT (STRLEN(?o) AS ?n) { ?s ?p ?o }");
    assert_eq!(lengths.concat(), [TERM_BYTES_MAX.to_string(), TERM_BYTES_MAX.to_string()]);
}

/// Starts a node that is down with 128 MiB, and expects it to stop with these words.
#[track_caller]
fn assert_stops_with_less_memory(cluster: &Cluster, node: u32, words: &str) {
    let mut smaller = hexad_tests::hexad();
    smaller.args([
        "node",
        "--memory=128MiB",
        &format!("--id={node}"),
        &format!("--owner={}", std::process::id()),
    ]);
    smaller.arg("--config").arg(cluster.dir().join("cluster.toml")).arg("--dir").arg(cluster.data_dir(node));
    let mut process = smaller.stderr(std::process::Stdio::piped()).spawn().unwrap();
    wait_until("the node has stopped", || process.try_wait().unwrap().is_some());
    let complaint = String::from_utf8(process.wait_with_output().unwrap().stderr).unwrap();
    assert!(complaint.contains(words), "{complaint}");
}

#[test]
fn a_node_that_returns_with_too_little_memory_for_a_commit_stops_and_says_so() {
    let builder = Cluster::builder().nodes(4).flag("--shards=2").memory("2GiB");
    let cluster = builder.set("voters_max", "3").start();
    let node = cluster.status().iter().find(|node| !node.voter).unwrap().id;
    cluster.kill(node);
    let text = "x".repeat(2_000_000);
    let literals = pieces(12, |n| format!("<urn:s> <urn:p> '{n}{text}' ."));
    cluster.update(1, &format!("INSERT DATA {{ {literals} }}")).ok();

    assert_stops_with_less_memory(&cluster, node, "too large for its memory");
    cluster.up();
    assert_eq!(cluster.select(node, "SELECT (COUNT(*) AS ?n) { ?s ?p ?o }"), [["12"]]);
}

#[test]
fn a_voter_that_returns_with_less_memory_neither_takes_nor_reads_an_entry_that_is_too_large() {
    let cluster = Cluster::builder().nodes(3).flag("--shards=16").memory("4GiB").start();
    cluster.kill(3);
    // Each shard's slice is small, so only the whole entry is too large.
    let text = "x".repeat(100_000);
    let computed = format!(
        "INSERT {{ <urn:s> <urn:p> ?o }} WHERE {{ VALUES ?n {{ {} }} BIND(CONCAT(STR(?n), '{text}') AS ?o) }}",
        pieces(360, |n| n.to_string())
    );
    cluster.update(1, &computed).ok();
    assert_stops_with_less_memory(&cluster, 3, "has an entry of");
    cluster.kill(2);
    assert_stops_with_less_memory(&cluster, 2, "has a segment of");

    cluster.up();
    assert_eq!(cluster.select(3, "SELECT (COUNT(*) AS ?n) { ?s ?p ?o }"), [["360"]]);
}

/// The second operation reads an overlay, which lists the clears of the first for every shard.
#[test]
fn drops_count_once_for_each_shard_in_the_overlay_of_an_update() {
    let cluster = Cluster::builder().nodes(1).flag("--shards=256").memory("256MiB").start();
    let update = drops(30_000) + "INSERT { ?s <urn:q> 1 } WHERE { GRAPH ?g { ?s ?p ?o } }";
    assert_eq!(cluster.update(1, &update).status, 422);
    assert!(cluster.peak_mib(1) < 256, "{} MiB", cluster.peak_mib(1));
}

/// Node 3, with 64 shards, misses the `updates` and returns. Gives the number of triples that it then finds.
fn catch_up_within_budget(updates: impl Iterator<Item = String>) -> String {
    let cluster = Cluster::builder().flag("--shards=64").memory("128MiB").start();
    let killed = cluster.pid(3);
    cluster.kill(3);
    for update in updates {
        wait_until("the update is taken", || cluster.update(1, &update).is_ok());
    }
    let peak_mib = std::thread::scope(|scope| {
        let starting = scope.spawn(|| cluster.up());
        // The launcher locks the pid file before it empties it.
        wait_until("the node runs", || cluster.pid(3).is_some_and(|pid| Some(pid) != killed));
        peak_mib_during(&cluster, &[1, 2, 3], || starting.join().unwrap())
    });
    println!("a node took {peak_mib} MiB");
    assert!(peak_mib < 128);
    select_patiently(&cluster, 3, "SELECT (COUNT(*) AS ?n) { ?s ?p ?o }").concat().concat()
}

/// Each shard fetches a quarter of a megabyte of the log at a time, which is eight times as much once it is decoded.
#[test]
fn a_node_with_many_shards_catches_up_with_large_commits_within_its_budget() {
    let (predicates, objects) = (pieces(220, |n| format!("<urn:p{n}>")), pieces(220, |n| n.to_string()));
    let pairs = format!("VALUES ?p {{ {predicates} }} VALUES ?o {{ {objects} }}");
    let update = |n| format!("INSERT {{ <urn:s{n}> ?p ?o }} WHERE {{ {pairs} }}");
    assert_eq!(catch_up_within_budget((0..40).map(update)), "1936000");
}

/// Each commit is nearly all for one shard, so each shard meets another one.
#[test]
fn a_node_with_many_shards_catches_up_with_long_terms_within_its_budget() {
    let update = |n| format!("INSERT DATA {{ <urn:s> <urn:p> \"{n}{}\" }}", "x".repeat(1_200_000));
    assert_eq!(catch_up_within_budget((0..100).map(update)), "100");
}

/// Splits multiply the drops that `history` holds, and a new leader lets a few more in.
#[test]
fn a_put_beyond_the_room_that_splits_have_left_stops_no_read() {
    let cluster = Cluster::builder().nodes(3).flag("--shards=1").memory("128MiB").start();
    let run = |args: &[&str]| {
        let output = cluster.hexad(&[args, &["--endpoint", cluster.url(1)]].concat());
        assert!(output.status.success(), "{output:?}");
    };
    let file = tempfile::Builder::new().suffix(".nq").tempfile().unwrap();
    let quads = (0..160_000).map(|n| format!("<urn:s{n}> <urn:p> \"{n}\" <urn:g{n}> .\n"));
    std::fs::write(&file, String::from_iter(quads)).unwrap();
    run(&["load", file.path().to_str().unwrap()]);
    let mut dropped = 0;
    wait_until("the room is used up", || {
        let reply =
            cluster.update(1, &pieces(2_000, |n| format!("DROP SILENT GRAPH <urn:g{}> ;", dropped + n)));
        dropped += if reply.is_ok() { 2_000 } else { 0 };
        reply.text().contains("as many cleared")
    });
    for width in [4096, 2048, 1024] {
        for start in (0..4096).step_by(width) {
            run(&["cluster", "split", &format!("{start:04}-{:04}", start + width)]);
        }
    }
    let leader = cluster.leader();
    let entry = leader % 3 + 1;
    cluster.kill(leader);
    // On a slow machine the members may report first, and it is rightly refused.
    wait_until("the PUT is judged", || {
        let put = cluster.request(entry, "PUT", "/store?graph=urn:g159999");
        [204, 429].contains(&put.body("text/turtle", "<urn:s> <urn:p> 1 .").send().status)
    });
    wait_until("a query is answered", || {
        cluster.query_request(entry, "ASK { GRAPH <urn:g159000> { ?s ?p ?o } }").send().is_ok()
    });
}
