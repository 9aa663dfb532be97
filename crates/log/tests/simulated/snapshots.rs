//! Confirming the snapshots of many nodes' queries.

use std::cell::Cell;
use std::time::Duration;

use futures::future::join_all;
use hexad_log::{Outcome, Record};
use hexad_model::{Commit, NodeId};
use hexad_runtime::sim;
use tokio::time::{Instant, sleep};

use crate::cluster::{Cluster, SECOND, insert};

const VOTERS: NodeId = 6;
const NODES: NodeId = 66;
const MILLISECOND: Duration = Duration::from_millis(1);

/// Has each node that does not vote confirm a snapshot about once in each `gap`, and counts those that it gets. None may
/// lack a commit that was `acknowledged` before it was asked for.
async fn read_everywhere(
    cluster: &Cluster,
    gap: Duration,
    time: Duration,
    acknowledged: &Cell<Commit>,
) -> u64 {
    let (end, confirmed) = (Instant::now() + time, Cell::new(0));
    let read_at = async |node| {
        while Instant::now() < end {
            sleep(cluster.world.random().duration(Duration::ZERO, 2 * gap)).await;
            let due = acknowledged.get();
            if let Ok(point) = cluster.log(node).read_commit_for_query(Duration::ZERO).await {
                assert!(point.commit >= due, "node {node} reads commit {} after {due}", point.commit);
                confirmed.set(confirmed.get() + 1);
            }
        }
    };
    join_all((VOTERS..NODES).map(read_at)).await;
    confirmed.get()
}

/// How many messages each voter gets for one snapshot.
async fn load_of_voters(cluster: &Cluster, gap: Duration, time: Duration) -> Vec<f64> {
    let received = || (0..VOTERS).map(|voter| cluster.nodes[&voter].0.net.traffic().messages_received);
    read_everywhere(cluster, gap, time, &Cell::new(0)).await;
    let before: Vec<u64> = received().collect();
    let snapshots = read_everywhere(cluster, gap, time, &Cell::new(0)).await;
    received().zip(before).map(|(after, before)| (after - before) as f64 / snapshots as f64).collect()
}

#[test]
fn all_voters_are_probed_and_a_busy_leader_is_spared() {
    sim::run(1, async |world| {
        world.set_delay(MILLISECOND, MILLISECOND);
        let cluster = Cluster::start(world, NODES, VOTERS).await;
        let leader = cluster.leader() as usize;
        let quiet = load_of_voters(&cluster, SECOND / 10, SECOND).await;
        assert!(quiet[leader] >= 1.0 && quiet.iter().all(|&load| load > 0.3), "{quiet:?}");
        let busy = load_of_voters(&cluster, MILLISECOND, SECOND).await;
        assert!(busy[leader] < 0.5, "{busy:?}");
        println!("messages to each voter for one snapshot: {quiet:.2?} when quiet, {busy:.2?} when busy");
    });
}

#[test]
fn shared_rounds_hold_every_acknowledged_write_while_a_zone_is_cut_off_with_the_leader() {
    for seed in sim::seeds(0..2) {
        sim::run(seed, async |world| {
            world.set_delay(MILLISECOND, 5 * MILLISECOND);
            let cluster = Cluster::start(world, NODES, VOTERS).await;
            let (acknowledged, leader) = (Cell::new(0), cluster.leader());
            let write_for = async |time| {
                let (end, before) = (Instant::now() + time, acknowledged.get());
                while Instant::now() < end {
                    let outcome = cluster.append(leader + 1, Record::Write(insert(acknowledged.get()))).await;
                    if let Ok(Outcome::Committed { commit, .. }) = outcome {
                        acknowledged.set(commit);
                    }
                }
                assert!(acknowledged.get() > before);
            };
            let write_and_cut = async {
                write_for(SECOND).await;
                let (zone, rest): (Vec<_>, Vec<_>) = (0..NODES).partition(|node| node % 3 == leader % 3);
                for &inside in &zone {
                    for &outside in &rest {
                        cluster.world.cut(inside, outside);
                        cluster.world.cut(outside, inside);
                    }
                }
                write_for(2 * SECOND).await;
                cluster.world.heal();
                write_for(SECOND).await;
            };
            let read = read_everywhere(&cluster, MILLISECOND, 4 * SECOND, &acknowledged);
            let ((), snapshots) = tokio::join!(biased; write_and_cut, read);
            assert!(snapshots > 10_000, "{snapshots}");
        });
    }
}

#[test]
fn a_node_whose_voter_freezes_soon_makes_its_own_round() {
    sim::run(1, async |world| {
        world.set_delay(MILLISECOND, MILLISECOND);
        let cluster = Cluster::start(world, NODES, VOTERS).await;
        read_everywhere(&cluster, MILLISECOND, SECOND / 2, &Cell::new(0)).await;
        cluster.world.pause((cluster.leader() + 1) % VOTERS);
        let began = Instant::now();
        let reads = (VOTERS..NODES).map(|node| cluster.log(node).read_commit_for_query(Duration::ZERO));
        assert!(join_all(reads).await.iter().all(Result::is_ok));
        assert!(began.elapsed() < SECOND / 10, "{:?}", began.elapsed());
    });
}

#[test]
fn a_query_gets_its_snapshot_although_the_voters_take_no_new_connection() {
    sim::run(1, async |world| {
        let cluster = Cluster::start(world, VOTERS + 3, VOTERS).await;
        (0..VOTERS).for_each(|voter| cluster.world.set_address(voter, "nowhere:1"));
        cluster.log(VOTERS).read_commit_for_query(Duration::ZERO).await.unwrap();
    });
}
