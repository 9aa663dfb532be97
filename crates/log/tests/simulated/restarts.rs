//! Voters that start again, on a disk that may be old or empty.

use hexad_log::Record;
use hexad_runtime::sim;
use tokio::time::sleep;

use crate::cluster::{Cluster, SECOND, assert_only_errors, followers, insert, placement, quad};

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

#[test]
fn a_voter_that_restarts_empty_while_another_is_silent_costs_no_election() {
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
        });
    }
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
fn a_large_cluster_whose_members_come_one_by_one_raises_no_alarm_and_does_not_besiege_its_voters() {
    sim::run(1, async |world| {
        let mut cluster = Cluster::start(world, 200, 6).await;
        cluster.write(0, insert(1)).await;
        cluster.ids().into_iter().for_each(|node| cluster.world.kill(node));
        for node in cluster.ids() {
            cluster.restart(node).await;
            sleep(SECOND / 50).await;
            assert_eq!(cluster.log(0).status().missing_commits, None);
        }
        let received = |cluster: &Cluster| cluster.nodes[&0].0.net.traffic().messages_received;
        cluster.settle().await;
        assert_eq!(cluster.inserted(0).await, [quad(1)]);

        (0..6).for_each(|voter| cluster.world.kill(voter));
        cluster.restart(0).await;
        sleep(10 * SECOND).await;
        let before = received(&cluster);
        sleep(5 * SECOND).await;
        let each_second = (received(&cluster) - before) / 5;
        assert!((100..1_000).contains(&each_second), "{each_second}");
    });
}
