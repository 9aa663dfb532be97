//! Whatever the log commits, replicas on full disks apply it and go on serving reads. `sick_disks` has the case of a load.

use std::time::Duration;

use hexad_log::{Outcome, PurgeStep, Record};
use hexad_model::{NodeId, Term};
use hexad_node::testing::{TestCluster, TestConfig, count_rows};
use hexad_runtime::sim::World;
use tokio::time::sleep;

use crate::for_each_seed;
use crate::purge::{deadline, update};

/// With the first, one replica may still have room. With the second none has, so none can serve for the others.
const FREE_BYTES_MAX: [u64; 2] = [256 << 10, 64 << 10];
const TEXTS: usize = 400;
/// They hold one of the two shards, and no log, which would ask for more room.
const NODES: [NodeId; 3] = [4, 5, 6];
const GHOSTS: &str = "<s0> <haunts> <g0>, <g1>, <g2>, <g3>, <g4>, <g5>, <g6>, <g7>";

/// Its disks take writes, but have no room to write the dictionary's largest piece again.
async fn purging_without_room(world: &World, free_bytes_max: u64) -> TestCluster {
    let cluster =
        TestCluster::start_with(world, TestConfig { shards: Some(2), ..TestConfig::with_three_voters(6) })
            .await;
    let text = || String::from_iter((0..1_000).map(|_| format!("{:016x}", world.random().below(u64::MAX))));
    let node = cluster.node(1);
    update(&node, &format!("INSERT DATA {{ {GHOSTS} }}")).await.unwrap();
    for number in 0..TEXTS {
        update(&node, &format!("INSERT DATA {{ <s{number}> <text> '{}' }}", text())).await.unwrap();
    }
    update(&node, &format!("DELETE DATA {{ {GHOSTS} }}")).await.unwrap();
    sleep(Duration::from_secs(120)).await;
    // An erasure needs room for only one piece at a time, and their sizes depend on how the merges fell.
    let free_bytes = NODES.map(|node| {
        let runs = world.disk(node).contents().into_iter().filter(|(path, _)| path.ends_with(".run"));
        free_bytes_max.min(runs.map(|(_, bytes)| bytes.len() as u64).max().unwrap())
    });
    node.begin_purge(deadline()).await.unwrap();
    // What the purge frees is taken by others.
    for _ in 0..3_000 {
        for (disk, free_bytes) in NODES.map(|node| world.disk(node)).iter().zip(free_bytes) {
            disk.set_capacity(Some(disk.held_bytes() + free_bytes));
        }
        sleep(Duration::from_millis(10)).await;
    }
    cluster
}

fn for_each_purge_without_room(test: impl AsyncFn(&World, TestCluster)) {
    for bytes in FREE_BYTES_MAX {
        for_each_seed(async |world| test(world, purging_without_room(world, bytes).await).await);
    }
}

async fn assert_ends_with_room(world: &World, cluster: &TestCluster) {
    NODES.into_iter().for_each(|node| world.disk(node).set_capacity(None));
    sleep(Duration::from_secs(120)).await;
    assert_eq!(cluster.node(1).purge_waits(deadline()).await, Ok(Vec::new()));
    update(&cluster.node(1), &format!("INSERT DATA {{ {GHOSTS} }}")).await.unwrap();
    assert_eq!(count_rows(&cluster.node(2), GHOSTS).await, 1);
}

#[test]
fn a_purge_waits_for_room_and_says_so_while_writes_and_clears_go_on() {
    for_each_purge_without_room(async |world, cluster| {
        let node = cluster.node(1);
        for (text, rows) in [("INSERT DATA { GRAPH <g> { <a> <b> <c> } }", 1), ("DROP GRAPH <g>", 0)] {
            update(&node, text).await.unwrap();
            assert_eq!(count_rows(&node, "GRAPH <g> { ?s ?p ?o }").await, rows);
        }
        let waits = node.purge_waits(deadline()).await.unwrap();
        assert!(waits.iter().any(|line| line.contains("MiB of free disk")), "{waits:?}");
        assert_ends_with_room(world, &cluster).await;
    });
}

/// As when the disks fill up just after the leader has asked for their room.
#[test]
fn an_erasure_that_commits_without_room_stops_no_read_even_after_a_crash() {
    for_each_purge_without_room(async |world, cluster| {
        let node = cluster.node(1);
        let base = node.log().read_commit().await.unwrap().commit;
        let ghosts = Vec::from_iter((0..8).map(|number| Term::iri(&format!("x:/g{number}"))));
        let ids = node.look_up(&ghosts.iter().map(Term::as_ref).collect(), base, deadline()).await.unwrap();
        let ids = ids.into_iter().map(Option::unwrap).collect();
        let began_at = cluster.layout().purge.began_at;
        let erase = Record::Purge(PurgeStep::Erase { began_at, ids, unused_through: base, base });
        let outcome = node.log().append(erase, deadline()).await;
        assert!(matches!(outcome, Ok(Outcome::Committed { .. })), "{outcome:?}");
        for id in NODES {
            assert_eq!(count_rows(&cluster.node(id), "?s <text> []").await, TEXTS);
            world.crash(id);
            cluster.restart(id).await.unwrap();
            sleep(Duration::from_secs(10)).await;
        }
        assert_eq!(count_rows(&cluster.node(1), "?s <text> []").await, TEXTS);
        assert_ends_with_room(world, &cluster).await;
    });
}
