//! The memory that replicas take for remembering `CLEAR`s and `DROP`s.

use std::time::Duration;

use hexad_model::{GraphTarget, Term, TermList};
use hexad_node::WriteRequest;
use hexad_node::testing::{TestCluster, TestConfig};
use hexad_runtime::Pool;
use tokio::time::{Instant, sleep};

use crate::for_each_seed;

#[test]
fn a_node_that_returns_does_not_hold_the_clears_of_its_whole_absence_at_once() {
    for_each_seed(async |world| {
        let mut config = TestConfig { shards: Some(16), memory_bytes: 128 << 20, ..TestConfig::new(3) };
        config.settings.query_time_max = Duration::from_secs(2);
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
