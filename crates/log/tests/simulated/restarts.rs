//! Failures that the promises name, one at a time.

use hexad_log::{LogConfig, Outcome, Record, Write};
use hexad_model::{Error, NodeId};
use hexad_runtime::sim;
use tokio::time::{Instant, sleep};

use crate::cluster::{ALL_BUCKETS, Cluster, SECOND, insert, placement, quad};

fn followers(cluster: &Cluster) -> [NodeId; 2] {
    [(cluster.leader() + 1) % 3, (cluster.leader() + 2) % 3]
}

async fn assert_only_errors(cluster: &Cluster, nodes: &[NodeId]) {
    for _ in 0..3 {
        for &node in nodes {
            assert!(matches!(cluster.log(node).read_commit().await, Err(Error::Unavailable(_))));
            let outcome = cluster.append(node, Record::Write(insert(99))).await;
            assert!(matches!(outcome, Err(Error::Unavailable(_) | Error::Timeout(_))), "{outcome:?}");
        }
    }
}

#[test]
fn a_cluster_comes_back_from_a_power_cut() {
    for (nodes, voters) in [(1, 1), (3, 3), (6, 5)] {
        sim::run(1, async |world| {
            let mut cluster = Cluster::start(world, nodes, voters).await;
            for number in 0..3 {
                cluster.write(nodes - 1, insert(number)).await;
                (0..nodes).for_each(|node| cluster.world.crash(node));
                for node in 0..nodes {
                    cluster.restart(node).await;
                }
                cluster.settle().await;
            }
            assert_eq!(cluster.inserted(0).await, [0, 1, 2].map(quad));
        });
    }
}

/// The clock is the simulation's, so the limit tests the protocol's timeouts and not this machine.
#[test]
fn losing_the_leaders_zone_stops_nothing_for_two_seconds() {
    for seed in 0..18 {
        sim::run(seed, async |world| {
            let cluster = Cluster::start(world, 9, if seed % 2 == 0 { 3 } else { 5 }).await;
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

/// The silent voter may hold a vote for that term, which the restarted one cast and has forgotten.
#[test]
fn nobody_leads_the_term_after_one_in_which_a_voter_restarted_while_another_was_silent() {
    for seed in 0..4 {
        sim::run(seed, async |world| {
            let mut cluster = Cluster::start(world, 6, 5).await;
            let leader = cluster.leader();
            let (term, silent, restarted) =
                (cluster.log(leader).status().term, (leader + 1) % 5, (leader + 2) % 5);
            cluster.world.kill(silent);
            cluster.world.kill(restarted);
            cluster.world.disk(restarted).wipe();
            cluster.restart(restarted).await;
            cluster.settle().await;
            assert_eq!(cluster.log(leader).status().term, term);

            cluster.world.kill(leader);
            cluster.write(5, insert(1)).await;
            assert!(cluster.log(5).status().term > term + 1);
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
fn a_rolled_back_voter_and_one_that_was_cut_off_wait_for_the_survivor() {
    for (seed, is_wiped, is_cold) in [(1, false, false), (2, true, false), (3, false, true), (4, true, true)]
    {
        sim::run(seed, async |world| {
            let mut cluster = Cluster::start(world, 3, 3).await;
            let (a, [b, c]) = (cluster.leader(), followers(&cluster));
            cluster.write(a, insert(1)).await;
            let image = cluster.world.disk(b).image();
            cluster.world.isolate(c);
            sleep(5 * SECOND).await;
            cluster.write(a, insert(2)).await;
            cluster.world.crash(a);
            cluster.world.crash(b);
            if is_wiped {
                cluster.world.disk(b).wipe()
            } else {
                cluster.world.disk(b).restore(&image)
            }
            cluster.world.heal();
            cluster.restart(b).await;
            if is_cold {
                cluster.restart(c).await;
            }
            assert_only_errors(&cluster, &[b, c]).await;

            cluster.restart(a).await;
            cluster.settle().await;
            assert_eq!(cluster.inserted(c).await, [1, 2].map(quad));
        });
    }
}

#[test]
fn of_five_voters_one_can_restart_empty_while_another_is_down() {
    sim::run(1, async |world| {
        let mut cluster = Cluster::start(world, 6, 5).await;
        let leader = cluster.leader();
        let [down, wiped] = [1, 2].map(|step| (leader + step) % 5);
        cluster.write(5, insert(1)).await;
        cluster.world.kill(down);
        cluster.world.kill(wiped);
        cluster.world.disk(wiped).wipe();
        cluster.restart(wiped).await;
        cluster.settle().await;
        cluster.world.kill(leader);
        cluster.write(5, insert(2)).await;
        assert_eq!(cluster.inserted(wiped).await, [1, 2].map(quad));
    });
}

fn first_segment(cluster: &Cluster, node: NodeId) -> String {
    cluster.world.disk(node).files().into_iter().find(|file| file.ends_with(".segment")).unwrap()
}

async fn with_small_segments(world: sim::World, voters: u32) -> Cluster {
    let config = LogConfig { segment_bytes: 1000, ..LogConfig::new(placement(voters, voters)) };
    let cluster = Cluster::start_with(world, config, 128 << 20).await;
    for number in 0..50 {
        cluster.write(0, insert(number)).await;
    }
    cluster
}

#[test]
fn the_scrub_finds_a_damaged_record_and_a_peer_repairs_it() {
    sim::run(1, async |world| {
        let mut cluster = with_small_segments(world, 3).await;
        for node in 0..3 {
            assert!(cluster.world.disk(node).corrupt(first_segment(&cluster, node)));
            sleep(60 * SECOND).await;
            cluster.settle().await;
        }
        (0..3).for_each(|node| cluster.world.crash(node));
        for node in 0..3 {
            cluster.restart(node).await;
        }
        cluster.settle().await;
        assert_eq!(cluster.inserted(0).await, (0..50).map(quad).collect::<Vec<_>>());
    });
}

#[test]
fn the_scrub_writes_a_damaged_ballot_or_layout_again() {
    sim::run(1, async |world| {
        let cluster = Cluster::start(world, 4, 3).await;
        cluster.set_votes(0, &[(3, true)]).await.unwrap();
        sleep(10 * SECOND).await;
        for (node, file) in (0..3).flat_map(|node| [(node, "log/voter/ballot"), (node, "log/layout")]) {
            let read = || cluster.nodes[&node].0.disk.read(file).unwrap();
            let sound = read();
            assert!(cluster.world.disk(node).corrupt(file));
            sleep(40 * SECOND).await;
            assert_eq!(read(), sound, "{file} of node {node}");
        }
    });
}

#[test]
fn voters_that_have_all_lost_a_record_do_not_go_on_without_it() {
    sim::run(1, async |world| {
        let mut cluster = with_small_segments(world, 3).await;
        for node in 0..3 {
            cluster.world.kill(node);
            cluster.world.disk(node).corrupt(first_segment(&cluster, node));
        }
        for node in [0, 1, 2, 0, 1, 2] {
            cluster.restart(node).await;
            sleep(SECOND).await;
        }
        assert_only_errors(&cluster, &[0]).await;
        assert!(cluster.log(0).status().problem.unwrap().contains("damaged on every voter"));
    });
}

#[test]
fn commit_numbers_that_a_replica_has_seen_are_not_used_again() {
    sim::run(1, async |world| {
        let mut cluster = Cluster::start(world, 6, 3).await;
        let (a, [b, c]) = (cluster.leader(), followers(&cluster));
        cluster.world.isolate(c);
        sleep(5 * SECOND).await;
        cluster.write(a, insert(1)).await;
        assert_eq!(cluster.inserted(c + 3).await, [quad(1)]);
        [a, b].into_iter().for_each(|node| cluster.world.kill(node));
        for node in [a, b] {
            cluster.world.disk(node).wipe();
            cluster.restart(node).await;
        }
        cluster.world.heal();
        assert_only_errors(&cluster, &[a, c]).await;
    });
}

#[test]
fn the_founder_of_a_cluster_that_has_grown_does_not_found_it_again() {
    sim::run(1, async |world| {
        let mut cluster = Cluster::start(world, 1, 1).await;
        let everybody = placement(3, 1);
        let layout_version = cluster.log(0).layout().version;
        cluster.commit(0, Record::SetPlacement { layout_version, placement: everybody.into() }).await;
        for node in [1, 2] {
            cluster.restart(node).await;
            cluster.set_votes(0, &[(node, true)]).await.unwrap();
            sleep(3 * SECOND).await;
        }
        cluster.write(1, insert(1)).await;
        cluster.world.kill(0);
        cluster.world.disk(0).wipe();
        cluster.write(1, insert(2)).await;

        cluster.restart(0).await;
        cluster.write(0, insert(3)).await;
        assert_eq!(cluster.inserted(2).await, [1, 2, 3].map(quad));
    });
}

#[test]
fn a_lone_voter_with_a_damaged_log_refuses_to_start_and_changes_nothing() {
    sim::run(1, async |world| {
        let mut cluster = with_small_segments(world, 1).await;
        cluster.world.kill(0);
        cluster.world.disk(0).corrupt(first_segment(&cluster, 0));
        let bytes = cluster.world.disk(0).used_bytes();
        assert!(matches!(cluster.try_restart(0).await, Err(Error::Corrupt(_))));
        assert_eq!(cluster.world.disk(0).used_bytes(), bytes);
    });
}

#[test]
fn a_write_is_not_acknowledged_while_a_majority_cannot_sync() {
    sim::run(1, async |world| {
        let cluster = Cluster::start(world, 3, 3).await;
        let (leader, followers) = (cluster.leader(), followers(&cluster));
        let before = cluster.now(leader).await;
        followers.iter().for_each(|&node| cluster.world.disk(node).fail_syncs(true));
        let keyed = Write { key: Some("k".into()), ..insert(1) };
        assert!(matches!(cluster.append(leader, Record::Write(keyed.clone())).await, Err(Error::Timeout(_))));
        assert_eq!(cluster.now(followers[0]).await, before, "reads go on");

        followers.iter().for_each(|&node| cluster.world.disk(node).fail_syncs(false));
        cluster.write(leader, keyed).await;
        assert_eq!(cluster.inserted(leader).await, [quad(1)]);
    });
}

#[test]
fn a_leader_whose_disk_fails_hands_over() {
    sim::run(1, async |world| {
        let cluster = Cluster::start(world, 3, 3).await;
        let old = cluster.leader();
        cluster.world.disk(old).fail_syncs(true);
        cluster.write(old, insert(1)).await;
        assert_ne!(cluster.leader(), old);
        assert_eq!(cluster.inserted(old).await, [quad(1)]);
    });
}

#[test]
fn a_leader_stays_when_every_disk_is_as_slow_as_its_own() {
    sim::run(1, async |world| {
        let cluster = Cluster::start(world, 3, 3).await;
        let term = cluster.log(0).status().term;
        (0..3).for_each(|node| cluster.world.disk(node).slow_down(Some(3 * SECOND)));
        let writers = (0..8).map(async |writer| {
            for number in 0..20 {
                let _ = cluster.append(0, Record::Write(insert(writer * 20 + number))).await;
            }
        });
        futures::future::join_all(writers).await;
        assert_eq!(cluster.log(0).status().term, term);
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

#[test]
fn full_disks_refuse_writes_and_serve_reads_until_there_is_room() {
    for voters in [1, 3] {
        sim::run(1, async |world| {
            let cluster = Cluster::start(world, voters, voters).await;
            let commit = cluster.write(0, insert(1)).await;
            let disks = || (0..voters).map(|node| cluster.world.disk(node));
            disks().for_each(|disk| disk.set_capacity(Some(disk.used_bytes())));
            sleep(SECOND).await;
            let refusal = cluster.append(0, Record::Write(insert(2))).await;
            assert!(matches!(&refusal, Err(Error::Unavailable(why)) if why.contains("full")), "{refusal:?}");
            assert_eq!(cluster.now(0).await, commit);

            disks().for_each(|disk| disk.set_capacity(None));
            cluster.write(0, insert(3)).await;
            assert_eq!(cluster.inserted(0).await, [1, 3].map(quad));
        });
    }
}

#[test]
fn every_voter_can_be_replaced_dead_or_alive() {
    sim::run(1, async |world| {
        let mut cluster = Cluster::start(world, 9, 3).await;
        cluster.world.kill(8);
        for (voter, heir) in [(0, 3), (1, 4), (2, 5)] {
            cluster.write(6, insert(voter.into())).await;
            if voter == 1 {
                cluster.world.kill(voter);
            }
            let outcome = cluster.set_votes(6, &[(voter, false), (heir, true)]).await;
            assert!(
                matches!(outcome, Ok(Outcome::Committed { .. } | Outcome::Repeated { .. })),
                "{outcome:?}"
            );
            sleep(3 * SECOND).await;
            cluster.settle().await;
        }
        assert!(!cluster.world.disk(0).files().iter().any(|file| file.contains("voter")));

        // A cold start needs none of the old voters, and a node that knows only those finds the new ones.
        (0..9).for_each(|node| cluster.world.crash(node));
        for node in 3..9 {
            cluster.restart(node).await;
        }
        cluster.settle().await;
        assert_eq!(cluster.inserted(8).await, [0, 1, 2].map(quad));
    });
}

#[test]
fn a_voter_does_not_leave_with_the_second_copy_of_a_write() {
    for is_known_to_be_stuck in [false, true] {
        sim::run(1, async |world| {
            let mut cluster = Cluster::start(world, 6, 3).await;
            sleep(SECOND).await;
            let (leader, [leaving, stuck]) = (cluster.leader(), followers(&cluster));
            cluster.world.disk(stuck).fail_syncs(true);
            cluster.write(leader, insert(1)).await;
            if is_known_to_be_stuck {
                sleep(SECOND).await;
            }
            match cluster.set_votes(leader, &[(leaving, false), (leaving + 3, true)]).await {
                Ok(Outcome::Refused(_)) => assert!(is_known_to_be_stuck),
                outcome => assert!(matches!(outcome, Err(Error::Timeout(_))), "{outcome:?}"),
            }
            sleep(SECOND).await;

            cluster.world.kill(leader);
            cluster.world.disk(leader).wipe();
            cluster.restart(leader).await;

            cluster.world.disk(stuck).fail_syncs(false);
            cluster.settle().await;
            assert_eq!(cluster.inserted(stuck).await, [quad(1)]);
        });
    }
}

#[test]
fn a_voter_that_is_elected_with_its_own_removal_does_not_count_itself() {
    sim::run(1, async |world| {
        let mut cluster = Cluster::start(world, 6, 3).await;
        sleep(SECOND).await;
        let (leader, [leaving, stuck]) = (cluster.leader(), followers(&cluster));
        cluster.world.disk(stuck).fail_syncs(true);
        cluster.write(leader, insert(1)).await;
        let swap = cluster.set_votes(leader, &[(leaving, false), (leaving + 3, true)]).await;
        assert!(matches!(swap, Err(Error::Timeout(_))), "{swap:?}");
        for _ in 0..2 {
            cluster.world.kill(leader);
            cluster.world.disk(leader).wipe();
            cluster.restart(leader).await;
            sleep(10 * SECOND).await;
        }
        cluster.world.disk(stuck).fail_syncs(false);
        cluster.settle().await;
        assert_eq!(cluster.inserted(stuck).await, [quad(1)]);
    });
}

#[test]
fn once_a_second_zone_has_joined_no_write_is_acknowledged_by_one() {
    sim::run(1, async |world| {
        let mut cluster = Cluster::start(world, 1, 1).await;
        let layout_version = cluster.log(0).layout().version;
        cluster.commit(0, Record::SetPlacement { layout_version, placement: placement(2, 1).into() }).await;
        assert!(cluster.append(0, Record::Write(insert(1))).await.is_err());
        cluster.restart(1).await;
        cluster.set_votes(0, &[(1, true)]).await.unwrap();
        cluster.write(0, insert(2)).await;
        assert_eq!(cluster.inserted(1).await, [quad(2)]);
    });
}

#[test]
fn what_a_failed_sync_left_readable_is_written_again_after_a_restart() {
    sim::run(1, async |world| {
        let mut cluster = Cluster::start(world, 1, 1).await;
        cluster.world.disk(0).fail_syncs(true);
        let keyed = Write { key: Some("k".into()), ..insert(1) };
        let outcome = cluster.log(0).append(Record::Write(keyed.clone()), Instant::now() + SECOND / 10).await;
        assert!(matches!(outcome, Err(Error::Timeout(_))));
        cluster.world.kill(0);
        cluster.world.disk(0).fail_syncs(false);
        cluster.restart(0).await;
        cluster.write(0, keyed).await;
        cluster.world.crash(0);
        cluster.restart(0).await;
        assert_eq!(cluster.inserted(0).await, [quad(1)]);
    });
}

#[test]
fn no_zone_gets_a_majority_of_the_voters() {
    sim::run(1, async |world| {
        let cluster = Cluster::start(world, 6, 3).await;
        let [gone, kept] = followers(&cluster);
        let outcome = cluster.set_votes(0, &[(gone, false), (kept + 3, true)]).await;
        assert!(matches!(outcome, Ok(Outcome::Refused(why)) if why.contains("majority")));
    });
}
