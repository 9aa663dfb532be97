//! A cold start goes on without a member only on the operator's word, which is taken only where it is safe.

use std::time::Duration;

use hexad_model::{Commit, Error, NodeId, Result};
use hexad_node::testing::{TestCluster, TestConfig};
use hexad_runtime::sim::World;
use tokio::time::{Instant, sleep};

use crate::absent::{assert_everywhere, insert, restart_all};
use crate::for_each_seed;
use crate::lost_disks::refusal;

const SECOND: Duration = Duration::from_secs(1);

/// Cuts the power, and starts all nodes but those that are `dead`.
async fn start_cold_without(cluster: &TestCluster, dead: &[NodeId]) {
    let all = 1..=cluster.config.nodes;
    all.clone().for_each(|node| cluster.world.crash(node));
    restart_all(cluster, &Vec::from_iter(all.filter(|node| !dead.contains(node)))).await;
}

/// Nodes 1 to 6 vote, and every third node is in the same zone.
async fn with_five_writes(world: &World, nodes: NodeId) -> TestCluster {
    let config = TestConfig { voters: Some(Vec::from_iter(1..=6)), ..TestConfig::new(nodes) };
    let cluster = TestCluster::start_with(world, config).await;
    insert(&cluster, 1, "kept", 5).await;
    cluster
}

async fn retire_lost(cluster: &TestCluster, at: NodeId, nodes: &[NodeId]) -> Result<Commit> {
    cluster.node(at).retire_lost(nodes, Instant::now() + 60 * SECOND).await
}

async fn assert_refused(cluster: &TestCluster, nodes: &[NodeId], reason: &str) {
    let outcome = retire_lost(cluster, 2, nodes).await;
    assert!(matches!(&outcome, Err(Error::Invalid(said)) if said.contains(reason)), "{outcome:?}");
}

#[test]
fn the_command_that_the_error_gives_restores_service_and_is_not_needed_again() {
    for_each_seed(async |world| {
        let cluster = with_five_writes(world, 12).await;
        start_cold_without(&cluster, &[11]).await;
        world.isolate(11);
        let reason = refusal(&cluster, 9).await;
        assert!(reason.contains("--lost 11`") && reason.contains("gone for good"), "{reason}");

        let began = Instant::now();
        retire_lost(&cluster, 9, &[11]).await.unwrap();
        insert(&cluster, 1, "new", 1).await;
        assert!(began.elapsed() < 10 * SECOND, "{:?}", began.elapsed());

        start_cold_without(&cluster, &[11]).await;
        cluster.wait_until("it has left", || cluster.layout().placement.member(11).is_none()).await;
        cluster.wait_ready().await;
        assert_everywhere(&cluster, [5, 1]).await;
        retire_lost(&cluster, 9, &[11]).await.unwrap();
    });
}

#[test]
fn it_is_refused_whole_for_a_voter_a_member_that_answers_or_half_of_a_zone() {
    for_each_seed(async |world| {
        let cluster = with_five_writes(world, 12).await;
        start_cold_without(&cluster, &[7, 10, 12]).await;
        assert!(refusal(&cluster, 1).await.contains("--lost 12`"));
        assert_refused(&cluster, &[12, 7], "more than half of its zone").await;
        assert_refused(&cluster, &[12, 8], "answers").await;
        assert_refused(&cluster, &[12, 13], "there is no node 13").await;

        // Not even with the operator's word does an empty folder speak for its zone.
        world.disk(10).wipe();
        cluster.replacing_lost_disks().restart(10).await.unwrap();
        assert_refused(&cluster, &[12, 7], "more than half of its zone").await;
        world.crash(5);
        assert_refused(&cluster, &[12, 5], "is a voter").await;

        restart_all(&cluster, &[5, 7]).await;
        assert!(refusal(&cluster, 1).await.contains("waits for node 12 (zone "));
    });
}

#[test]
fn the_word_is_forgotten_if_the_voters_restart_before_the_log_has_run() {
    for_each_seed(async |world| {
        let cluster = with_five_writes(world, 9).await;
        start_cold_without(&cluster, &[8, 9]).await;
        let said = retire_lost(&cluster, 1, &[9]).await.unwrap_err().to_string();
        assert!(said.contains("waits for node 8 (zone ") && said.contains("--lost 8 9`"), "{said}");

        start_cold_without(&cluster, &[9]).await;
        assert!(refusal(&cluster, 1).await.contains("waits for node 9 (zone "));
    });
}

#[test]
fn old_voters_do_not_go_on_beside_a_member_that_knows_better_even_if_it_was_declared_lost() {
    for_each_seed(async |world| {
        let cluster = with_five_writes(world, 9).await;
        let old = Vec::from_iter((1..=8).map(|node| (node, world.disk(node).image())));
        insert(&cluster, 1, "new", 5).await;
        sleep(2 * SECOND).await;
        (1..=9).for_each(|node| world.crash(node));
        old.iter().for_each(|(node, image)| world.disk(*node).restore(image));
        start_cold_without(&cluster, &[8, 9]).await;
        assert!(retire_lost(&cluster, 1, &[9]).await.is_err_and(|error| error.is_unavailable()));

        cluster.restart(9).await.unwrap();
        let said = retire_lost(&cluster, 1, &[8]).await.unwrap_err().to_string();
        assert!(said.contains("node9) has seen commit"), "{said}");
    });
}
