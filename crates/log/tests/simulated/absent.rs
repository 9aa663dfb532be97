//! Restarts in which a voter stays away. Voters `z` and `z + 3` are zone `z`'s.

use hexad_log::{LogConfig, Record};
use hexad_model::{Error, NodeId};
use hexad_runtime::sim::{self, DiskImage, World};
use tokio::time::{Instant, sleep};

use crate::cluster::{ALL_BUCKETS, Cluster, SECOND, assert_only_errors, insert, placement, quad};

/// Starts six voters, and commits write 1 on all of them and write 2 on all but the `laggards`. Then the power
/// fails. Gives the disks as they were between the two writes.
async fn write_twice_and_cut_power(world: World, laggards: [NodeId; 2]) -> (Cluster, Vec<DiskImage>) {
    let cluster = Cluster::start(world, 6, 6).await;
    let writer = (0..6).find(|node| !laggards.contains(node)).unwrap();
    cluster.write(writer, insert(1)).await;
    sleep(SECOND).await;
    let images = (0..6).map(|node| cluster.world.disk(node).image()).collect();
    laggards.into_iter().for_each(|node| cluster.world.isolate(node));
    cluster.write(writer, insert(2)).await;
    (0..6).for_each(|node| cluster.world.crash(node));
    cluster.world.heal();
    (cluster, images)
}

async fn restart_all_but(cluster: &mut Cluster, away: &[NodeId]) {
    for node in cluster.ids().into_iter().filter(|node| !away.contains(node)) {
        cluster.restart(node).await;
    }
}

/// For `seconds`, every read and write at `node` must be refused with an error that names the `missing` machines.
async fn assert_waits(cluster: &Cluster, node: NodeId, missing: &[NodeId], seconds: u32) {
    let until = Instant::now() + seconds * SECOND;
    while Instant::now() < until {
        let (read, write) =
            tokio::join!(cluster.log(node).read_commit(), cluster.append(node, Record::Write(insert(99))));
        for outcome in [read.map(drop), write.map(drop)] {
            let Err(Error::LogUnanswered(reason)) = outcome else { panic!("not refused: {outcome:?}") };
            assert!(missing.iter().all(|it| reason.contains(&format!("node {it} (zone "))), "{reason}");
            assert!(reason.contains("`hexad recover`"), "{reason}");
        }
    }
}

/// Starts the `absent` nodes. The log must then come back unaided, with exactly these writes.
async fn assert_comes_back(cluster: &mut Cluster, absent: &[NodeId], writes: &[u64]) {
    for &node in absent {
        cluster.restart(node).await;
    }
    cluster.settle().await;
    for node in cluster.ids() {
        assert_eq!(cluster.inserted(node).await, Vec::from_iter(writes.iter().copied().map(quad)));
    }
}

/// Every voter that can stay away, with every zone that can lose its disks. Those that lag are chosen so that as
/// few copies of the last write are left as can be: often only one.
#[test]
fn six_voters_wait_for_one_while_a_zone_is_old_or_empty() {
    for seed in sim::seeds(0..54) {
        sim::run(seed, async |world| {
            let (away, zone, disks) = (seed as NodeId % 6, seed as NodeId / 6 % 3, seed / 18 % 3);
            let mut sound: Vec<NodeId> = (0..6).filter(|&node| node != away && node % 3 != zone).collect();
            world.random().shuffle(&mut sound);
            let (mut cluster, images) = write_twice_and_cut_power(world, [sound[0], sound[1]]).await;
            for node in [zone, zone + 3] {
                match disks {
                    0 => cluster.world.disk(node).restore(&images[node as usize]),
                    1 => cluster.world.disk(node).wipe(),
                    _ => {}
                }
            }
            restart_all_but(&mut cluster, &[away]).await;
            assert_waits(&cluster, sound[0], &[away], 60).await;
            assert_comes_back(&mut cluster, &[away], &[1, 2]).await;
            cluster.write(sound[0], insert(3)).await;
            assert_eq!(cluster.inserted(away).await, [1, 2, 3].map(quad), "seed {seed}");
        });
    }
}

#[test]
fn six_voters_wait_if_those_that_are_away_may_hold_the_last_copy() {
    // A zone is away and another is old; or one voter is away and three disks are plainly empty, or are old.
    for (away, old, empty) in
        [(&[0, 3][..], &[1, 4][..], &[][..]), (&[0], &[], &[1, 3, 4]), (&[0], &[1, 3, 4], &[])]
    {
        sim::run(1, async |world| {
            let (mut cluster, images) = write_twice_and_cut_power(world, [2, 5]).await;
            old.iter().for_each(|&node| cluster.world.disk(node).restore(&images[node as usize]));
            empty.iter().for_each(|&node| cluster.world.disk(node).wipe());
            restart_all_but(&mut cluster, away).await;
            assert_only_errors(&cluster, &[1, 2]).await;

            for &node in away {
                cluster.restart(node).await;
            }
            cluster.settle().await;
            assert_eq!(cluster.inserted(2).await, [1, 2].map(quad));
        });
    }
}

/// The fourth holder answers their surveys, and is gone before it has been elected and has sent them the write.
#[test]
fn restarted_voters_do_not_lower_their_floor_while_the_voter_that_set_it_is_away() {
    for seed in sim::seeds(0..4) {
        sim::run(seed, async |world| {
            let (mut cluster, images) = write_twice_and_cut_power(world, [2, 5]).await;
            [1, 3, 4].into_iter().for_each(|node| cluster.world.disk(node).restore(&images[node as usize]));
            restart_all_but(&mut cluster, &[]).await;
            sleep(SECOND * 4 / 10).await;
            cluster.world.crash(0);
            assert_waits(&cluster, 1, &[0], 180).await;
            assert_comes_back(&mut cluster, &[0], &[1, 2]).await;
        });
    }
}

/// The three that run may be processes that have been replaced, which only the fourth could have told them.
#[test]
fn of_six_voters_one_that_restarts_waits_for_a_zone_that_is_down_but_not_for_one_voter() {
    for (seed, down_count) in (0..12).flat_map(|seed| [(seed, 2), (seed, 1)]) {
        sim::run(seed, async |world| {
            let mut cluster = Cluster::start(world, 6, 6).await;
            let (zone, restarted) = (seed as NodeId % 3, (seed as NodeId + 1) % 3 + seed as NodeId / 6 * 3);
            let down = &[zone, zone + 3][..down_count];
            down.iter().for_each(|&node| cluster.world.kill(node));
            cluster.write(restarted, insert(1)).await;
            cluster.world.kill(restarted);
            cluster.world.disk(restarted).wipe();
            cluster.restart(restarted).await;
            if down_count == 2 {
                assert_waits(&cluster, restarted, down, 60).await;
                assert_comes_back(&mut cluster, down, &[1]).await;
            }
            cluster.write(restarted, insert(2)).await;
            assert_eq!(cluster.inserted(restarted).await, [1, 2].map(quad));
        });
    }
}

/// Until the change is known to be committed, the other three do not count the fourth. It may have helped to commit.
#[test]
fn voters_wait_for_a_node_that_was_being_given_a_vote_but_not_for_its_log() {
    sim::run(1, async |world| {
        let mut cluster = Cluster::start(world, 6, 3).await;
        let (leader, followers) = (cluster.leader(), crate::cluster::followers(&cluster));
        cluster.write(leader, insert(1)).await;
        let record = crate::cluster::change_of_votes(cluster.log(leader), &[(3, true)]).await.unwrap();
        sleep(SECOND).await;
        followers.into_iter().for_each(|node| cluster.world.crash(node));
        assert!(cluster.log(leader).append(record, Instant::now() + SECOND / 10).await.is_err());
        (0..6).for_each(|node| cluster.world.crash(node));
        restart_all_but(&mut cluster, &[3]).await;
        assert_waits(&cluster, leader, &[3], 180).await;
        assert_comes_back(&mut cluster, &[3], &[1]).await;
    });
}

/// Between the two halves of a swap there are five voters, and a write is on as few as three.
#[test]
fn voters_whose_log_ends_in_a_change_of_voters_do_not_count_on_the_old_majority() {
    sim::run(1, async |world| {
        let mut cluster = Cluster::start(world, 6, 6).await;
        sleep(SECOND).await;
        let away = cluster.leader();
        let [old, also_old, leaving, witness, laggard] = [1, 4, 2, 3, 5].map(|step| (away + step) % 6);
        let images = [old, also_old].map(|node| (node, cluster.world.disk(node).image()));

        // The witness stores the removal, and is gone before it hears that this was committed.
        [old, also_old].into_iter().for_each(|node| cluster.world.disk(node).fail_syncs(true));
        let record = crate::cluster::change_of_votes(cluster.log(away), &[(leaving, false)]).await.unwrap();
        [leaving, laggard].into_iter().for_each(|node| cluster.world.crash(node));
        let deadline = Instant::now() + SECOND / 10;
        assert!(cluster.log(away).append(record, deadline).await.is_err());
        cluster.world.crash(witness);
        [old, also_old].into_iter().for_each(|node| cluster.world.disk(node).fail_syncs(false));
        cluster.write(away, insert(1)).await;

        (0..6).for_each(|node| cluster.world.crash(node));
        images.iter().for_each(|(node, image)| cluster.world.disk(*node).restore(image));
        restart_all_but(&mut cluster, &[away]).await;
        assert_only_errors(&cluster, &[witness]).await;
        cluster.restart(away).await;
        cluster.settle().await;
        assert_eq!(cluster.inserted(witness).await, [quad(1)]);
    });
}

/// Commits three writes on four of six voters, and cuts the power. Gives the disks as they were before the writes.
async fn write_on_four_and_cut_power(cluster: &Cluster) -> Vec<DiskImage> {
    sleep(SECOND).await;
    let images = (0..6).map(|node| cluster.world.disk(node).image()).collect();
    [2, 5].into_iter().for_each(|node| cluster.world.isolate(node));
    for number in 0..3 {
        cluster.write(0, insert(number)).await;
    }
    (0..6).for_each(|node| cluster.world.crash(node));
    cluster.world.heal();
    images
}

#[test]
fn voters_wait_for_the_one_whose_commits_they_would_go_on_without() {
    sim::run(1, async |world| {
        let mut cluster = Cluster::start(world, 6, 6).await;
        let images = write_on_four_and_cut_power(&cluster).await;
        [1, 3, 4].into_iter().for_each(|node| cluster.world.disk(node).restore(&images[node as usize]));
        restart_all_but(&mut cluster, &[0]).await;
        assert_waits(&cluster, 1, &[0], 180).await;
        assert_comes_back(&mut cluster, &[0], &[0, 1, 2]).await;
    });
}

/// Every disk that had the writes is old, so none of those that run can tell. Then one newer disk is put back, before or
/// after the log has been trimmed past the writes.
#[test]
fn a_voter_whose_commits_the_others_went_on_without_stops_and_keeps_them() {
    for is_trimmed in [false, true] {
        sim::run(1, async |world| {
            let mut config = LogConfig::new(placement(6, 6));
            if is_trimmed {
                (config.segment_bytes, config.retained_bytes) = (4 << 10, 0);
            }
            let mut cluster = Cluster::start_with(world, config, 128 << 20).await;
            let images = write_on_four_and_cut_power(&cluster).await;
            let newer = cluster.world.disk(0).image();
            [0, 1, 3, 4]
                .into_iter()
                .for_each(|node| cluster.world.disk(node).restore(&images[node as usize]));
            restart_all_but(&mut cluster, &[]).await;
            cluster.settle().await;
            if is_trimmed {
                trim(&cluster).await;
            }

            cluster.world.crash(0);
            cluster.world.disk(0).restore(&newer);
            let segments = |cluster: &Cluster| {
                Vec::from_iter(
                    cluster.world.disk(0).contents().into_iter().filter(|it| it.0.ends_with(".segment")),
                )
            };
            let before = segments(&cluster);
            cluster.restart(0).await;
            let reason = tokio::time::timeout(10 * SECOND, cluster.nodes[&0].0.halted()).await.unwrap();
            assert!(reason.to_string().contains("Move this folder aside"), "{reason}");
            assert!(segments(&cluster) == before, "its entries have changed");
            cluster.write(1, insert(9)).await;
        });
    }
}

/// Writes until no voter has its first segment any more.
async fn trim(cluster: &Cluster) {
    for number in 100..300 {
        cluster.write(1, insert(number)).await;
    }
    let (now, layout) = (cluster.now(1).await, cluster.log(1).layout());
    for node in cluster.ids() {
        layout.placement.shards_of(node).for_each(|shard| cluster.log(node).report_durable(shard.id, now));
    }
    sleep(10 * SECOND).await;
    assert!(cluster.log(1).follow(ALL_BUCKETS, 0).next().await.is_err(), "the log is not trimmed");
}

#[test]
fn an_empty_stand_in_does_not_end_the_wait_if_the_only_log_left_is_long_but_a_deposed_leaders() {
    sim::run(1, async |world| {
        let mut cluster = Cluster::start(world, 6, 3).await;
        sleep(SECOND).await;
        let (deposed, [away, old]) = (cluster.leader(), crate::cluster::followers(&cluster));
        let image = cluster.world.disk(old).image();
        cluster.world.isolate(deposed);
        let unanswered = (10..30).map(|it| cluster.append(deposed, Record::Write(insert(it))));
        futures::future::join_all(unanswered).await;
        cluster.write(3, insert(1)).await;

        [away, old].into_iter().for_each(|node| cluster.world.crash(node));
        cluster.world.disk(old).restore(&image);
        cluster.world.heal();
        cluster.restart(old).await;
        sleep(3 * SECOND).await;
        let disk = cluster.world.disk(away).image();
        cluster.world.disk(away).wipe();
        cluster.restart(away).await;
        assert_waits(&cluster, deposed, &[], 180).await;

        cluster.world.crash(away);
        cluster.world.disk(away).restore(&disk);
        assert_comes_back(&mut cluster, &[away], &[1]).await;
    });
}

#[test]
fn a_cold_start_waits_for_former_voters_that_could_get_their_votes_back() {
    sim::run(1, async |world| {
        let mut cluster = Cluster::start(world, 9, 3).await;
        for voter in 0..3 {
            cluster.write(6, insert(voter.into())).await;
            cluster.set_votes(6, &[(voter, false), (voter + 3, true)]).await.unwrap();
            sleep(3 * SECOND).await;
            cluster.settle().await;
        }
        (0..9).for_each(|node| cluster.world.crash(node));
        for node in 3..9 {
            cluster.restart(node).await;
        }
        sleep(5 * SECOND).await;
        assert_waits(&cluster, 8, &[0, 1, 2], 60).await;
        assert_comes_back(&mut cluster, &[0, 1, 2], &[0, 1, 2]).await;
    });
}
