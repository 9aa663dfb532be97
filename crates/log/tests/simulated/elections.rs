//! Losing the leader, or the way to it.

use std::time::Duration;

use hexad_log::LogConfig;
use hexad_model::NodeId;
use hexad_runtime::sim;
use tokio::time::{Instant, sleep};

use crate::cluster::{ALL_BUCKETS, Cluster, SECOND, followers, insert, placement, quad};

/// The clock is the simulation's, so the limit tests the protocol's timeouts and not this machine.
#[test]
fn losing_the_leaders_zone_stops_nothing_for_two_seconds() {
    for seed in 0..36 {
        sim::run(seed, async |world| {
            let voters = if seed < 18 { [3, 5][seed as usize % 2] } else { 6 };
            let cluster = Cluster::start(world, 9, voters).await;
            let zone = cluster.leader() % 3;
            let survivor = 6 + (zone + 1) % 3;
            let mut feed = cluster.log(survivor).follow(ALL_BUCKETS, 0);
            while !feed.next().await.unwrap().is_current {}
            let started = Instant::now();
            for node in [zone, zone + 3, zone + 6] {
                match seed % 3 {
                    0 => cluster.world.kill(node),
                    1 => cluster.world.pause(node),
                    _ => cluster.world.isolate(node),
                }
            }
            let commit = cluster.write(survivor, insert(1)).await;
            assert!(cluster.now(survivor).await >= commit);
            while feed.next().await.unwrap().through < commit {}
            assert!(started.elapsed() < 2 * SECOND, "seed {seed}: {:?}", started.elapsed());
        });
    }
}

#[test]
fn a_zone_that_is_cut_off_from_the_leaders_alone_goes_through_the_third() {
    for seed in 0..8 {
        sim::run(seed, async |world| {
            let cluster = Cluster::start(world, 9, if seed % 2 == 0 { 3 } else { 5 }).await;
            let (leaders, cut) = (cluster.leader() % 3, (cluster.leader() + 1 + seed as u32 / 4) % 3);
            let mut feed = cluster.log(cut).follow(ALL_BUCKETS, 0);
            while !feed.next().await.unwrap().is_current {}
            for (near, far) in (0..9).map(|pair| (leaders + pair / 3 * 3, cut + pair % 3 * 3)) {
                cluster.world.cut(near, far);
                cluster.world.cut(far, near);
            }
            for number in 0..10 {
                let started = Instant::now();
                let commit = cluster.write(cut + 6, insert(number)).await;
                assert!(cluster.now(cut).await >= commit);
                while feed.next().await.unwrap().through < commit {}
                assert!(started.elapsed() < 2 * SECOND, "seed {seed}: {:?}", started.elapsed());
                sleep(SECOND).await;
            }
            assert_eq!(cluster.leader() % 3, leaders);
            assert_eq!(cluster.inserted(cut).await, (0..10).map(quad).collect::<Vec<_>>());
        });
    }
}

#[test]
fn a_leader_that_is_heard_but_hears_nothing_is_replaced_as_quickly() {
    for seed in 0..20 {
        sim::run(seed, async |world| {
            let cluster = Cluster::start(world, 6, if seed % 2 == 0 { 3 } else { 5 }).await;
            sleep(SECOND + SECOND / 40 * seed as u32).await;
            let (leader, started) = (cluster.leader(), Instant::now());
            (0..6).filter(|&node| node != leader).for_each(|node| cluster.world.cut(node, leader));
            cluster.write(5, insert(1)).await;
            assert!(started.elapsed() < SECOND * 5 / 4, "seed {seed}: {:?}", started.elapsed());
        });
    }
}

#[test]
fn a_leader_that_was_frozen_hands_out_no_old_snapshot() {
    sim::run(1, async |world| {
        let cluster = Cluster::start(world, 3, 3).await;
        let (old, [other, _]) = (cluster.leader(), followers(&cluster));
        cluster.world.pause(old);
        cluster.world.isolate(old);
        cluster.write(other, insert(1)).await;
        cluster.world.resume(old);
        assert!(cluster.log(old).status().is_leader, "it has not noticed yet");
        assert!(cluster.log(old).read_commit().await.is_err());
    });
}

#[test]
fn a_leader_is_elected_even_if_a_vote_takes_longer_to_sync_than_an_election_lasts() {
    for seed in 0..10 {
        sim::run(seed, async |world| {
            let cluster = Cluster::start(world, 3, 3).await;
            let (term, [survivor, _]) = (cluster.log(0).status().term, followers(&cluster));
            (0..3).for_each(|node| cluster.world.disk(node).slow_down(Some(4 * SECOND)));
            cluster.world.kill(cluster.leader());
            cluster.settle().await;
            let terms = cluster.log(survivor).status().term - term;
            assert!(terms <= 5, "seed {seed} took {terms} terms");
        });
    }
}

/// For `time`, lets `nodes` run for only `running` in every `period`.
async fn throttle(cluster: &Cluster, nodes: &[NodeId], running: Duration, period: Duration, time: Duration) {
    let until = Instant::now() + time;
    while Instant::now() < until {
        nodes.iter().for_each(|&node| cluster.world.pause(node));
        sleep(period - running).await;
        nodes.iter().for_each(|&node| cluster.world.resume(node));
        sleep(running).await;
    }
}

async fn start_six(world: sim::World, voters: u32) -> Cluster {
    Cluster::start_with(world, LogConfig::new(placement(6, voters)), 128 << 20).await
}

#[test]
fn a_leader_that_runs_a_twentieth_of_the_time_hands_over_to_a_zone_that_is_not_as_slow() {
    for seed in sim::seeds(0..12) {
        sim::run(seed, async |world| {
            let cluster = start_six(world, [3, 5, 6][seed as usize % 3]).await;
            let (zone, period) =
                (cluster.leader() % 3, Duration::from_millis([20, 40, 50, 100][seed as usize % 4]));
            let term = cluster.log(zone).status().term;
            throttle(&cluster, &[zone, zone + 3], period / 20, period, 4 * SECOND).await;
            assert_ne!(cluster.leader() % 3, zone, "seed {seed}");
            assert_eq!(cluster.log(zone).status().term, term + 1, "seed {seed}");
        });
    }
}

/// For `time`, stops whichever node leads for `stall` at a time. Returns how many terms began.
async fn burden_leaders(cluster: &Cluster, running: Duration, stall: Duration, time: Duration) -> u64 {
    let (until, term) = (Instant::now() + time, cluster.log(5).status().term);
    while Instant::now() < until {
        let leader = cluster.log(5).leader().unwrap();
        throttle(cluster, &[leader], running, running + stall, stall).await;
    }
    cluster.log(5).status().term - term
}

#[test]
fn the_lead_stays_if_leading_is_what_makes_a_voter_late_but_leaves_one_that_is_far_slower() {
    for seed in sim::seeds(0..3) {
        sim::run(seed, async |world| {
            let cluster = start_six(world, 6).await;
            let terms = burden_leaders(&cluster, SECOND / 1000, SECOND * 19 / 1000, 120 * SECOND).await;
            assert!((1..=2).contains(&terms), "seed {seed}: {terms} terms");
            let slow = cluster.leader();
            throttle(&cluster, &[slow], SECOND / 200, SECOND / 10, 4 * SECOND).await;
            assert_ne!(cluster.leader(), slow, "seed {seed}");
        });
    }
}

#[test]
fn bursts_of_work_do_not_move_the_lead() {
    sim::run(1, async |world| {
        let cluster = start_six(world, 6).await;
        assert_eq!(burden_leaders(&cluster, SECOND / 5, SECOND / 10, 60 * SECOND).await, 0);
    });
}

#[test]
fn a_leader_whose_host_keeps_taking_its_cores_hands_over_to_a_voter_whose_host_does_not() {
    for seed in sim::seeds(0..6) {
        sim::run(seed, async |world| {
            let cluster = start_six(world, 6).await;
            let (first, term) = (cluster.leader(), cluster.log(0).status().term);
            let spared = (first + 1 + seed as NodeId % 5) % 6;
            let steal = |share: f64, spares: bool| {
                let nodes = cluster.ids().into_iter().filter(|&node| !(spares && node == spared));
                nodes.for_each(|node| cluster.world.set_steal(node, share));
            };
            // Neither a short spell, nor one that all voters have, is a reason.
            for (time, spares) in [(SECOND * 3 / 2, true), (20 * SECOND, false)] {
                steal(0.3, spares);
                sleep(time).await;
                steal(0.0, false);
                sleep(5 * SECOND).await;
                assert_eq!(cluster.log(0).status().term, term, "seed {seed}");
            }
            steal(0.3, true);
            sleep(30 * SECOND).await;
            assert_eq!((cluster.leader(), cluster.log(0).status().term), (spared, term + 1), "seed {seed}");
        });
    }
}

#[test]
fn a_slow_leader_is_replaced_although_the_last_one_recovered_as_it_handed_over() {
    sim::run(1, async |world| {
        let cluster = start_six(world, 6).await;
        let first = cluster.leader();
        while cluster.log(first).leader() == Some(first) {
            throttle(&cluster, &[first], SECOND / 200, SECOND / 10, SECOND / 10).await;
        }
        sleep(15 * SECOND).await;
        let second = cluster.leader();
        throttle(&cluster, &[second], SECOND / 500, SECOND / 25, 13 * SECOND).await;
        assert_ne!(cluster.leader(), second);
    });
}

#[test]
fn no_election_comes_of_voters_that_are_all_slow_or_of_slow_and_uneven_links() {
    for seed in sim::seeds(0..12) {
        sim::run(seed, async |world| {
            let cluster = start_six(world, [3, 5, 6][seed as usize % 3]).await;
            let term = cluster.log(0).status().term;
            throttle(&cluster, &cluster.ids(), SECOND / 500, SECOND / 25, 10 * SECOND).await;
            cluster.world.set_delay(SECOND / 10, SECOND / 4);
            for number in 0..20 {
                cluster.write(5, insert(number)).await;
                sleep(SECOND).await;
            }
            assert_eq!(cluster.log(0).status().term, term, "seed {seed}");
        });
    }
}

#[test]
fn a_leader_that_often_stalls_briefly_is_allowed_longer_stalls() {
    for seed in sim::seeds(0..6) {
        sim::run(seed, async |world| {
            let cluster = Cluster::start(world, 6, [3, 5, 6][seed as usize % 3]).await;
            let (leader, term) = (cluster.leader(), cluster.log(0).status().term);
            for stall in (150..350).step_by(10).map(Duration::from_millis) {
                throttle(&cluster, &[leader], SECOND, SECOND + stall, SECOND).await;
            }
            assert_eq!(cluster.log(0).status().term, term, "seed {seed}");
        });
    }
}

/// A known issue. After a calm spell, a leader takes itself for deaf when answers are late by a quarter of a second.
#[test]
#[should_panic(expected = "a needless election")]
fn no_election_comes_of_answers_that_are_late_once() {
    sim::run(1, async |world| {
        let cluster = Cluster::start(world, 3, 3).await;
        sleep(2 * SECOND).await;
        let term = cluster.log(0).status().term;
        throttle(&cluster, &followers(&cluster), SECOND, SECOND * 4 / 3, SECOND).await;
        assert_eq!(cluster.log(0).status().term, term, "a needless election");
    });
}
