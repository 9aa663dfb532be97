//! A large cluster in which each node has too few queries to share a round among them, and all together have many.

use std::cell::{Cell, RefCell};
use std::time::Duration;

use futures::future::join_all;
use hexad_log::{Outcome, Record};
use hexad_model::{Commit, NodeId};
use hexad_runtime::sim::{self, World};
use tokio::time::{Instant, sleep, sleep_until};

use crate::cluster::{Cluster, SECOND, insert};

const VOTERS: NodeId = 6;
const MILLISECOND: Duration = Duration::from_millis(1);

struct Reads {
    /// How long each took that succeeded, in order of length.
    times: Vec<Duration>,
    failures: usize,
    /// The messages a second that each node received.
    received: Vec<u64>,
}

/// Has the `readers` ask for `rate` snapshots a second in all. None may lack a commit that was `acknowledged` before.
async fn read(
    cluster: &Cluster,
    readers: &[NodeId],
    rate: u32,
    time: Duration,
    acknowledged: &Cell<Commit>,
) -> Reads {
    let received = || cluster.nodes.values().map(|(env, _)| env.net.traffic().messages_received);
    let (before, began, random) = (Vec::from_iter(received()), Instant::now(), cluster.world.random());
    let times = RefCell::new(Vec::new());
    let read_once = async |_| {
        sleep_until(began + random.duration(Duration::ZERO, time)).await;
        let node = readers[random.below(readers.len() as u64) as usize];
        let (due, asked_at) = (acknowledged.get(), Instant::now());
        if let Ok(point) = cluster.log(node).read_commit_for_query(Duration::ZERO).await {
            assert!(point.commit >= due, "node {node} reads commit {} after {due}", point.commit);
            times.borrow_mut().push(asked_at.elapsed());
        }
    };
    let count = join_all((0..(time * rate).as_secs()).map(read_once)).await.len();
    let mut times = times.into_inner();
    times.sort();
    let received = received().zip(before).map(|(after, before)| (after - before) / time.as_secs()).collect();
    Reads { failures: count - times.len(), times, received }
}

/// Gives a cluster whose nodes have begun to share, and its relays and its other nodes without a vote, by their traffic.
async fn start_busy(world: World, nodes: NodeId) -> (Cluster, Vec<NodeId>, Vec<NodeId>) {
    let (cluster, readers) = (Cluster::start(world, nodes, VOTERS).await, Vec::from_iter(VOTERS..nodes));
    let Reads { received, .. } = read(&cluster, &readers, 6_000, SECOND, &Cell::new(0)).await;
    let (relays, others): (Vec<_>, _) = readers.iter().partition(|&&node| received[node as usize] > 1_000);
    assert_eq!(relays.len(), 3, "{received:?}");
    (cluster, relays, others)
}

#[test]
fn the_voters_load_stops_rising_with_the_rate_and_a_low_rate_pays_no_hop() {
    sim::run(1, async |world| {
        world.set_delay(MILLISECOND, MILLISECOND);
        let (cluster, readers) = (Cluster::start(world, 399, VOTERS).await, Vec::from_iter(VOTERS..399));
        // Without feeds, all nodes would ask the voters for news in the same millisecond of each second.
        for (env, log) in cluster.nodes.values() {
            let mut feed = log.follow(log.layout().placement.shards_of(env.node).next().unwrap().id, 0);
            env.tasks.spawn(async move { while feed.next().await.is_ok() {} }).detach();
        }
        sleep(5 * SECOND).await;
        read(&cluster, &readers, 1_000, 2 * SECOND, &Cell::new(0)).await;
        for rate in [1_000, 5_000, 10_000] {
            read(&cluster, &readers, rate, SECOND, &Cell::new(0)).await;
            let Reads { times, failures, received } =
                read(&cluster, &readers, rate, 2 * SECOND, &Cell::new(0)).await;
            let (voters, others) = received.split_at(VOTERS as usize);
            let (busiest, median) = (*others.iter().max().unwrap(), times[times.len() / 2]);
            let p99 = times[times.len() * 99 / 100];
            println!("{rate}/s: voters get {voters:?}, others up to {busiest}; {median:?}, p99 {p99:?}");
            assert_eq!(failures, 0);
            assert!(voters.iter().all(|&messages| messages < 2_700) && busiest < 1_500);
            assert!(p99 < if rate > 1_000 { 25 } else { 5 } * MILLISECOND);
        }
    });
}

#[test]
fn a_relay_that_is_killed_frozen_or_cut_off_costs_a_short_wait_and_its_nodes_find_another() {
    for (seed, fault) in [World::kill, World::pause, World::isolate].into_iter().enumerate() {
        sim::run(seed as u64, async |world| {
            world.set_delay(MILLISECOND, MILLISECOND);
            let (cluster, relays, readers) = start_busy(world, 66).await;
            fault(&cluster.world, relays[seed]);
            let Reads { times, failures, received } =
                read(&cluster, &readers, 6_000, 2 * SECOND, &Cell::new(0)).await;
            let (longest, to_leader) = (times[times.len() - 1], received[cluster.leader() as usize]);
            println!("fault {seed}: the longest wait is {longest:?}, and the leader gets {to_leader}");
            assert!(failures == 0 && longest < 50 * MILLISECOND && to_leader < 2_700);
            assert!(seed == 0 || longest > 20 * MILLISECOND, "no node was waiting for that relay");
        });
    }
}

#[test]
fn relayed_snapshots_hold_every_acknowledged_write_while_relays_and_leaders_freeze_or_are_cut_off() {
    for seed in sim::seeds(0..3) {
        let run = || {
            sim::run(seed, async |world| {
                world.set_delay(MILLISECOND, 5 * MILLISECOND);
                let (cluster, relays, readers) = start_busy(world, 66).await;
                let (world, acknowledged, end) = (&cluster.world, Cell::new(0), Instant::now() + 6 * SECOND);
                let term = cluster.log(readers[0]).status().term;
                let write = async {
                    while Instant::now() < end {
                        let record = Record::Write(insert(acknowledged.get()));
                        if let Ok(Outcome::Committed { commit, .. }) =
                            cluster.append(readers[0], record).await
                        {
                            acknowledged.set(commit);
                        }
                    }
                };
                let strike = async {
                    for turn in 0..6 {
                        // A relay that wakes beside a deposed leader has the most to get wrong.
                        let mut struck = vec![relays[turn % 3]];
                        struck.extend(cluster.log(readers[0]).leader().filter(|_| turn % 3 == 1));
                        let fault = [World::pause, World::isolate][turn % 2];
                        struck.iter().for_each(|&node| fault(world, node));
                        sleep(world.random().duration(SECOND * 2 / 5, SECOND / 2)).await;
                        struck.iter().for_each(|&node| world.resume(node));
                        world.heal();
                        sleep(SECOND / 2).await;
                    }
                };
                let reads = read(&cluster, &readers, 6_000, 6 * SECOND, &acknowledged);
                let ((), (), Reads { failures, received, .. }) = tokio::join!(biased; write, strike, reads);
                let relayed: u64 = relays.iter().map(|&relay| received[relay as usize]).sum();
                assert!(
                    failures == 0 && relayed > 3_000,
                    "seed {seed}: {failures} failed, {relayed} to relays"
                );
                assert!(
                    acknowledged.get() > 50 && cluster.log(readers[0]).status().term > term,
                    "seed {seed}"
                );
            })
        };
        assert!(std::panic::catch_unwind(run).is_ok(), "seed {seed}: a check of the snapshots has failed");
    }
}

#[test]
fn a_small_cluster_with_long_round_trips_spares_its_leader_without_a_second_one() {
    const ONE_WAY: Duration = Duration::from_millis(3);
    sim::run(1, async |world| {
        world.set_delay(ONE_WAY, ONE_WAY);
        let (cluster, readers) = (Cluster::start(world, 39, VOTERS).await, Vec::from_iter(VOTERS..39));
        let acknowledged = Cell::new(0);
        read(&cluster, &readers, 9_000, SECOND, &acknowledged).await;
        let write = async {
            for number in 0..30 {
                let outcome = cluster.append(readers[0], Record::Write(insert(number))).await;
                let Ok(Outcome::Committed { commit, .. }) = outcome else { panic!("{outcome:?}") };
                acknowledged.set(commit);
            }
        };
        let reads = read(&cluster, &readers, 9_000, 3 * SECOND, &acknowledged);
        let ((), Reads { times, failures, received }) = tokio::join!(biased; write, reads);
        let (median, to_leader) = (times[times.len() / 2], received[cluster.leader() as usize]);
        println!("the median wait is {median:?}, and the leader gets {to_leader}");
        assert!(failures == 0 && median < 10 * MILLISECOND && to_leader < 5_000);
    });
}
