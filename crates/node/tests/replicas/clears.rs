//! The memory that replicas take for remembering `CLEAR`s and `DROP`s.

use std::time::Duration;

use hexad_log::{Record, TimelineChange};
use hexad_model::{GraphTarget, Term, TermList};
use hexad_node::WriteRequest;
use hexad_node::testing::{TestCluster, TestConfig, count_rows};
use hexad_runtime::Pool;
use tokio::time::{Instant, sleep};

use crate::for_each_seed;
use crate::purge::{deadline, update};

#[test]
fn a_node_that_returns_does_not_hold_the_clears_of_its_whole_absence_at_once() {
    for_each_seed(async |world| {
        let mut config = TestConfig { shards: Some(16), memory_bytes: 128 << 20, ..TestConfig::new(3) };
        config.settings.query_time_max = Duration::from_secs(2);
        config.settings.history = config.settings.query_time_max;
        config.settings.log_retained_bytes = 1 << 30;
        let cluster = TestCluster::start_with(world, config).await;
        let soon = || Instant::now() + Duration::from_secs(30);
        let graphs: Vec<Term> = (0..2_000).map(|number| Term::iri(&format!("urn:{number}"))).collect();
        let graphs: TermList = graphs.iter().map(Term::as_ref).collect();
        let ids = cluster.node(1).intern(&graphs, soon()).await.unwrap();
        sleep(Duration::from_secs(5)).await;
        world.kill(3);
        // These take 49 MiB on 16 shards.
        let (mut taken, mut last, began) = (0, 0, Instant::now());
        while taken < 100 {
            let clears = ids.iter().copied().map(GraphTarget::One).collect();
            match cluster.node(1).write(WriteRequest { clears, ..WriteRequest::new(soon()) }).await {
                Ok(commit) => (taken, last) = (taken + 1, commit),
                Err(error) => {
                    assert!(began.elapsed() < Duration::from_secs(900), "{error}");
                    sleep(Duration::from_secs(1)).await;
                }
            }
        }

        let (node, mut peak_bytes) = (cluster.restart(3).await.unwrap(), 0);
        let has_caught_up = || {
            peak_bytes = peak_bytes.max(node.env().memory.overhead_bytes(Pool::Memtable));
            let replicas = node.status().replicas;
            replicas.len() == 16 && replicas.iter().all(|replica| replica.applied >= last)
        };
        cluster.wait_until("the node has caught up", has_caught_up).await;
        assert!(peak_bytes < 28 << 20, "{} MiB", peak_bytes >> 20);
    });
}

/// The node was away, and comes back with less memory than the leader has reckoned with.
#[test]
fn no_replica_waits_to_forget_the_clears_that_a_tag_holds() {
    hexad_runtime::sim::run(0, async |world| {
        let mut config = TestConfig { shards: Some(32), memory_bytes: 4 << 30, ..TestConfig::new(3) };
        config.settings.query_time_max = Duration::from_secs(60);
        let cluster = TestCluster::start_with(&world, config.clone()).await;
        let for_each_graph = async |operation: fn(usize) -> String| {
            for first in (0..32_000).step_by(1_000) {
                let operations = Vec::from_iter((first..first + 1_000).map(operation));
                update(&cluster.node(1), &operations.join(";")).await.unwrap();
                sleep(Duration::from_secs(1)).await;
            }
        };
        for_each_graph(|it| format!("INSERT DATA {{ GRAPH <g{it}> {{ <s{it}> <p> <o{it}> }} }}")).await;
        let commit = cluster.node(1).log().read_commit().await.unwrap().commit;
        let tag = Record::Timeline(TimelineChange::AddTag { name: "release".into(), commit });
        cluster.node(1).log().append(tag, deadline()).await.unwrap();
        for_each_graph(|it| format!("DROP SILENT GRAPH <g{it}>")).await;
        sleep(Duration::from_secs(120)).await;
        world.kill(3);
        let last = update(&cluster.node(1), "DROP SILENT GRAPH <g0>").await.unwrap();
        let smaller = TestCluster::stopped(&world, TestConfig { memory_bytes: 128 << 20, ..config });
        let node = smaller.restart(3).await.unwrap();
        let has_caught_up = || {
            let replicas = node.status().replicas;
            replicas.len() == 32 && replicas.iter().all(|replica| replica.applied >= last)
        };
        cluster.wait_until("the node has caught up", has_caught_up).await;
        assert_eq!(count_rows(&node, "GRAPH <g0> { ?s ?p ?o }").await, 0);
    });
}

/// A known issue. Each half gets all the clears of its shard, and a split asks for no room.
#[test]
#[should_panic(expected = "the clears take")]
fn splits_do_not_multiply_the_clears_that_a_tag_holds() {
    hexad_runtime::sim::run(0, async |world| {
        let cluster =
            TestCluster::start_with(&world, TestConfig { shards: Some(1), ..TestConfig::new(1) }).await;
        let node = cluster.node(1);
        let for_each_graph = async |operation: fn(usize) -> String| {
            update(&node, &Vec::from_iter((0..300).map(operation)).join(";")).await.unwrap()
        };
        let commit = for_each_graph(|it| {
            let triples =
                String::from_iter((0..32).map(|subject| format!("<s{subject}> <p> <o{subject}> . ")));
            format!("INSERT DATA {{ GRAPH <g{it}> {{ {triples} }} }}")
        })
        .await;
        let tag = Record::Timeline(TimelineChange::AddTag { name: "release".into(), commit });
        node.log().append(tag, deadline()).await.unwrap();
        for_each_graph(|it| format!("DROP SILENT GRAPH <g{it}>")).await;
        sleep(Duration::from_secs(10)).await;
        let before = node.env().memory.overhead_bytes(Pool::Memtable);
        for shards in 2..=8 {
            let widest =
                cluster.layout().placement.shards().iter().map(|it| it.id).max_by_key(|it| it.end - it.start);
            node.order(&hexad_node::PlacementOrder::Split(widest.unwrap()), deadline()).await.unwrap();
            cluster.wait_until("it has split", || cluster.layout().placement.shards().len() == shards).await;
        }
        sleep(Duration::from_secs(120)).await;
        let after = node.env().memory.overhead_bytes(Pool::Memtable);
        assert!(before > 0);
        assert!(after <= 3 * before, "the clears take {after} bytes in place of {before}");
    });
}
