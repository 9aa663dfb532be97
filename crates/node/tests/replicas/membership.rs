//! Folders that are old, empty or from another epoch, at moments that only a simulation can arrange.

use std::time::Duration;

use futures::future::try_join_all;
use hexad_model::{Error, NodeId};
use hexad_node::testing::{TestCluster, TestConfig, count_rows};
use hexad_node::{Bootstrap, NodeConfig, PlacementOrder, Settings, recovery};
use hexad_runtime::sim::World;
use tokio::time::{Instant, sleep, timeout};

use crate::for_each_seed;

const LONG: Duration = Duration::from_secs(30);

pub async fn write(cluster: &TestCluster, node: NodeId, name: &str) -> hexad_model::Result<u64> {
    cluster.insert(node, &[[format!("<x:/{name}"), "<x:/p".into(), "<x:/o".into()]]).await
}

pub fn recover(world: &World, node: NodeId, is_single_copy: bool) {
    let env = world.start(node);
    let report = recovery::inspect(&env).unwrap().unwrap();
    let mut plan = recovery::Plan::new(std::slice::from_ref(&report)).unwrap();
    plan.set_single_copy(is_single_copy);
    plan.apply(&env, &report).unwrap();
}

/// As `hexad recover --single-copy` on one node's folder.
fn recover_from(world: &World, node: NodeId) {
    recover(world, node, true);
}

#[test]
fn a_recovered_folder_from_before_new_zones_were_added_waits_for_them() {
    for_each_seed(async |world| {
        let cluster = TestCluster::start_with(world, TestConfig { zones: 3, ..TestConfig::new(1) }).await;
        write(&cluster, 1, "early").await.unwrap();
        world.crash(1);
        recover_from(world, 1);
        cluster.restart(1).await.unwrap();
        cluster.wait_ready().await;
        sleep(LONG).await;
        let copy = world.disk(1).image();
        for node in 2..=3 {
            cluster.restart(node).await.unwrap();
        }
        cluster.wait_ready().await;
        write(&cluster, 2, "late").await.unwrap();

        (1..=3).for_each(|node| world.crash(node));
        world.disk(1).restore(&copy);
        cluster.launch(1).await.unwrap();
        sleep(LONG).await;
        assert!(cluster.running().is_empty(), "it has gone on alone");
        for node in 2..=3 {
            cluster.restart(node).await.unwrap();
        }
        cluster.wait_ready().await;
        assert_eq!(count_rows(&cluster.node(1), "?s <p> ?o").await, 2);
    });
}

#[test]
fn a_founder_that_waits_for_a_new_zone_finds_it_at_a_new_address() {
    for_each_seed(async |world| {
        let cluster = TestCluster::start_with(world, TestConfig { zones: 3, ..TestConfig::new(1) }).await;
        let mut config = cluster.config.node(2);
        let founder = NodeConfig { seeds: config.seeds.clone(), ..cluster.config.node(1) };
        config.me.peer_address = "moved:1".into();
        world.set_address(2, "moved:1");
        let nodes = [Bootstrap::new(world.start(1), founder), Bootstrap::new(world.start(2), config)];
        let starts = try_join_all(nodes.iter().map(|node| cluster.start_node(node)));
        timeout(LONG, starts).await.expect("neither waits for the other").unwrap();
    });
}

#[test]
fn an_only_replica_whose_disk_is_from_before_its_split_is_derived_again() {
    for_each_seed(async |world| {
        let cluster = TestCluster::start_with(world, TestConfig { zones: 1, ..TestConfig::new(3) }).await;
        // Enough to trim the log, so that an empty half cannot follow it from the start.
        for number in 0..300 {
            write(&cluster, 1, &format!("{}{number}", "early".repeat(40))).await.unwrap();
        }
        sleep(LONG).await;
        let shard = cluster.layout().placement.shards()[0].clone();
        let holder = shard.replicas[0].node;
        let copy = world.disk(holder).image();
        cluster.node(1).order(&PlacementOrder::Split(shard.id), Instant::now() + LONG).await.unwrap();
        cluster.wait_until("it has split", || cluster.layout().placement.shard(shard.id).is_none()).await;
        for number in 0..5 {
            write(&cluster, 1, &format!("late{number}")).await.unwrap();
        }
        world.crash(holder);
        world.disk(holder).restore(&copy);
        cluster.restart(holder).await.unwrap();
        cluster.wait_ready().await;
        assert_eq!(count_rows(&cluster.node(1), "?s <p> ?o").await, 305);
        assert_eq!(count_rows(&cluster.node(1), "?s ?p <o>").await, 305);
    });
}

#[test]
fn an_only_replica_that_moved_after_its_split_is_derived_from_the_parent_on_another_node() {
    for_each_seed(async |world| {
        let config = TestConfig { zones: 1, shards: Some(1), ..TestConfig::new(3) };
        let cluster = TestCluster::start_with(world, config).await;
        // Enough to trim the log, so that an empty half cannot follow it from the start.
        for number in 0..300 {
            write(&cluster, 1, &format!("{}{number}", "early".repeat(40))).await.unwrap();
        }
        sleep(LONG).await;
        let shard = cluster.layout().placement.shards()[0].clone();
        let holder = shard.replicas[0].node;
        let copy = world.disk(holder).image();
        cluster.node(1).order(&PlacementOrder::Split(shard.id), Instant::now() + LONG).await.unwrap();
        let new_holder = || {
            let layout = cluster.layout();
            layout.placement.shards().iter().flat_map(|half| half.serving()).find(|&node| node != holder)
        };
        cluster.wait_until("a half has moved", || new_holder().is_some()).await;
        for number in 0..5 {
            write(&cluster, 1, &format!("late{number}")).await.unwrap();
        }

        let emptied = new_holder().unwrap();
        [holder, emptied].into_iter().for_each(|id| world.crash(id));
        world.disk(holder).restore(&copy);
        world.disk(emptied).wipe();
        cluster.restart(holder).await.unwrap();
        cluster.replacing_lost_disks().restart(emptied).await.unwrap();
        cluster.wait_ready().await;
        assert_eq!(count_rows(&cluster.node(1), "?s <p> ?o").await, 305);
        assert_eq!(count_rows(&cluster.node(1), "?s ?p <o>").await, 305);
        assert!(!world.disk(emptied).files().iter().any(|file| file.contains(".part")));
    });
}

/// Once node 1 has given up its vote, node 4 cannot until the second zone has given up one of its two.
#[test]
fn a_zone_whose_last_voter_is_dead_is_retired_without_waiting_for_dead_after() {
    for_each_seed(async |world| {
        let mut config = TestConfig::new(5);
        config.settings.dead_after = Duration::from_secs(3600);
        let cluster = TestCluster::start_with(world, config).await;
        write(&cluster, 1, "early").await.unwrap();
        world.crash(4);
        sleep(LONG).await;
        let order = PlacementOrder::DrainAll { nodes: vec![1, 4], allows_fewer_zones: true };
        cluster.node(2).order(&order, Instant::now() + LONG).await.unwrap();
        cluster.wait_until("the zone has left", || cluster.layout().placement.members().len() == 3).await;
        write(&cluster, 2, "late").await.unwrap();
        assert_eq!(count_rows(&cluster.node(3), "?s <p> ?o").await, 2);
    });
}

#[test]
fn writes_do_not_wait_for_the_periodic_flush_when_the_cluster_is_cut_down_to_one_zone() {
    for_each_seed(async |world| {
        let mut config = TestConfig::new(3);
        config.settings.flush_interval = Duration::from_secs(3600);
        let cluster = TestCluster::start_with(world, config).await;
        write(&cluster, 1, "early").await.unwrap();
        let shrink = PlacementOrder::DrainAll { nodes: vec![2, 3], allows_fewer_zones: true };
        cluster.node(1).order(&shrink, Instant::now() + LONG).await.unwrap();
        cluster.wait_until("one voter is left", || cluster.layout().placement.voters().count() == 1).await;
        write(&cluster, 1, "late").await.unwrap();
        assert_eq!(cluster.layout().placement.members().len(), 1);
        assert_eq!(count_rows(&cluster.node(1), "?s <p> ?o").await, 2);
    });
}

#[test]
fn a_founders_folder_from_before_the_other_zones_waits_for_them() {
    for_each_seed(async |world| {
        let cluster = TestCluster::start_with(world, TestConfig { zones: 3, ..TestConfig::new(1) }).await;
        write(&cluster, 1, "early").await.unwrap();
        let old = world.disk(1).image();
        for id in 2..=3 {
            cluster.restart(id).await.unwrap();
        }
        cluster.wait_ready().await;
        write(&cluster, 1, "late").await.unwrap();
        (1..=3).for_each(|id| world.crash(id));
        world.disk(1).restore(&old);

        let founder = cluster.boot(1);
        let mut starting = std::pin::pin!(cluster.start_node(&founder));
        assert!(timeout(LONG, &mut starting).await.is_err(), "alone, it would answer from the old folder");
        assert!(founder.obstacle().await.contains("waits for nodes [2, 3]"));
        for id in 2..=3 {
            cluster.restart(id).await.unwrap();
        }
        let founder = starting.await.unwrap();
        cluster.wait_ready().await;
        assert_eq!(count_rows(&founder, "?s <p> ?o").await, 2);
    });
}

#[test]
fn a_folder_from_when_the_cluster_had_shrunk_to_one_zone_waits_for_the_zones_that_joined_since() {
    for_each_seed(async |world| {
        let cluster = TestCluster::start(world, 3).await;
        write(&cluster, 1, "early").await.unwrap();
        let shrink = PlacementOrder::DrainAll { nodes: vec![2, 3], allows_fewer_zones: true };
        cluster.node(1).order(&shrink, Instant::now() + LONG).await.unwrap();
        cluster.wait_until("it has shrunk", || cluster.layout().placement.members().len() == 1).await;
        sleep(LONG).await;
        (2..=3).for_each(|id| world.crash(id));
        let old = world.disk(1).image();
        for id in 5..=6 {
            cluster.restart(id).await.unwrap();
        }
        cluster.wait_ready().await;
        write(&cluster, 1, "late").await.unwrap();
        [1, 5, 6].into_iter().for_each(|id| world.crash(id));
        world.disk(1).restore(&old);

        let first = cluster.boot(1);
        let mut starting = std::pin::pin!(cluster.start_node(&first));
        assert!(timeout(LONG, &mut starting).await.is_err(), "alone, it would answer from the old folder");
        assert!(first.obstacle().await.contains("waits for nodes [4, 5, 6]"));
        for id in 5..=6 {
            cluster.launch(id).await.unwrap();
        }
        // Node 4 has never run, but the folder cannot know that.
        assert!(timeout(LONG, &mut starting).await.is_err());
        assert!(first.obstacle().await.contains("waits for nodes [4]"));
        cluster.launch(4).await.unwrap();
        let first = starting.await.unwrap();
        cluster.wait_ready().await;
        assert_eq!(count_rows(&first, "?s <p> ?o").await, 2);
    });
}

/// It cannot be kept from serving, since the folder is just what a recovered zone that is still alone would have.
#[test]
fn an_old_copy_of_a_recovered_zone_that_went_on_alone_is_not_mixed_with_the_others() {
    let cases = [(true, 2), (true, 40), (false, 2)].into_iter().flat_map(|it| [(it, false), (it, true)]);
    for ((is_single_copy, stray_writes), is_stopped_first) in cases {
        for_each_seed(async |world| {
            let cluster = TestCluster::start(world, 3).await;
            (1..=3).for_each(|id| world.crash(id));
            recover(world, 1, is_single_copy);
            let old = world.disk(1).image();
            (2..=3).for_each(|id| world.disk(id).wipe());
            for id in 1..=3 {
                cluster.restart(id).await.unwrap();
            }
            cluster.wait_ready().await;
            for number in 0..10 {
                write(&cluster, 1, &format!("kept{number}")).await.unwrap();
            }
            (1..=3).for_each(|id| world.crash(id));

            world.disk(1).restore(&old);
            let mut stray = cluster.restart(1).await.unwrap();
            cluster.wait_ready().await;
            for number in 0..stray_writes {
                match write(&cluster, 1, &format!("stray{number}")).await {
                    Ok(_) => assert!(is_single_copy, "one old disk acknowledged a write"),
                    Err(error) => {
                        assert!(!is_single_copy && error.is_unavailable(), "{error}")
                    }
                }
            }
            if is_stopped_first {
                world.crash(1);
            }
            for id in 2..=3 {
                cluster.restart(id).await.unwrap();
            }
            if is_stopped_first {
                stray = cluster.restart(1).await.unwrap();
            }
            sleep(LONG).await;
            // If it was stopped first, the others may only find that it knows of commits which they lack.
            let all_wait = || cluster.running().iter().all(|node| !node.is_ready());
            assert!(stray.env().tasks.is_shut_down() || (is_stopped_first && all_wait()));
            if !stray.env().tasks.is_shut_down() {
                for node in cluster.running() {
                    assert!(node.log().read_commit().await.is_err(), "a node that waits gave a snapshot");
                }
            }

            (1..=3).for_each(|id| world.crash(id));
            world.disk(1).wipe();
            for id in [2, 3, 1] {
                cluster.replacing_lost_disks().restart(id).await.unwrap();
            }
            cluster.wait_ready().await;
            for node in cluster.running() {
                assert_eq!(count_rows(&node, "?s <p> ?o").await, 10);
            }
        });
    }
}

/// The three voters lose their disks. They get the cluster's id from a node that holds no log, and which then goes.
#[test]
fn voters_that_have_all_lost_their_logs_do_not_begin_the_log_again() {
    for is_informant_old in [false, true] {
        for_each_seed(async |world| {
            let mut config = TestConfig::new(6);
            config.settings.voters_max = 3;
            let first_image = async {
                while !world.disk(4).files().contains(&"identity.json".into()) {
                    sleep(Duration::from_millis(1)).await;
                }
                world.disk(4).image()
            };
            let (cluster, first_image) = futures::join!(TestCluster::start_with(world, config), first_image);
            write(&cluster, 1, "kept").await.unwrap();
            sleep(Duration::from_secs(5)).await;
            (1..=6).for_each(|id| world.crash(id));
            (1..=3).for_each(|id| world.disk(id).wipe());
            if is_informant_old {
                // As it was a moment after the founding, when it knew of no commit.
                world.disk(4).restore(&first_image);
            }
            for id in [4, 1, 2, 3] {
                cluster.restart(id).await.unwrap();
            }
            world.kill(4);
            sleep(LONG).await;
            assert!(write(&cluster, 1, "stray").await.is_err());
            assert!(cluster.running().iter().all(|node| !node.is_ready()));
        });
    }
}

#[test]
fn a_voter_that_lagged_does_not_go_on_with_two_whose_disks_are_unmounted() {
    for_each_seed(async |world| {
        let cluster = TestCluster::start(world, 3).await;
        write(&cluster, 3, "early").await.unwrap();
        world.isolate(3);
        sleep(Duration::from_secs(3)).await;
        write(&cluster, 1, "late").await.unwrap();
        (1..=3).for_each(|id| world.crash(id));
        world.heal();
        let disk = world.disk(1).image();
        (1..=2).for_each(|id| world.disk(id).wipe());
        for id in [3, 1, 2] {
            cluster.replacing_lost_disks().restart(id).await.unwrap();
        }
        sleep(LONG).await;
        let refusal = write(&cluster, 3, "stray").await.unwrap_err();
        assert!(refusal.to_string().contains("2 of the 3 voters have started on empty folders"), "{refusal}");

        world.crash(1);
        world.disk(1).restore(&disk);
        cluster.restart(1).await.unwrap();
        cluster.wait_ready().await;
        assert_eq!(count_rows(&cluster.node(3), "?s <p> ?o").await, 2);
    });
}

#[test]
fn a_founder_that_never_got_an_entry_is_not_taken_for_one_that_has_lost_its_disk() {
    lose_a_disk_beside_a_founder_without_entries(false);
}

#[test]
fn a_founder_that_restarted_before_it_joined_is_not_taken_for_one_that_has_lost_its_disk() {
    lose_a_disk_beside_a_founder_without_entries(true);
}

fn lose_a_disk_beside_a_founder_without_entries(restarts: bool) {
    for_each_seed(async |world| {
        let config = TestConfig::new(3);
        let nodes = [1, 2, 3].map(|id| Bootstrap::new(world.start(id), config.node(id)));
        let _starting =
            nodes.clone().map(|node| node.env().tasks.clone().spawn(async move { node.start().await }));
        sleep(Duration::from_secs(1)).await;
        nodes[0].found().await.unwrap();
        let _restarting = restarts.then(|| {
            world.crash(3);
            assert!(!world.disk(3).contents().contains_key("identity.json"));
            let node = Bootstrap::new(world.start(3), config.node(3));
            node.env().tasks.clone().spawn(async move { node.start().await })
        });
        while !world.disk(3).files().iter().any(|file| file == "identity.copy") {
            sleep(Duration::from_millis(1)).await;
        }
        let only_identity = world.disk(3).image();
        sleep(LONG).await;

        // Node 3 is as if it had been down since its first moment, and node 2 loses its disk.
        (1..=3).for_each(|id| world.crash(id));
        world.disk(3).restore(&only_identity);
        world.disk(2).wipe();
        let cluster = TestCluster::start_with(world, TestConfig { replaces_lost_disk: true, ..config }).await;
        write(&cluster, 3, "first").await.unwrap();
    });
}

#[test]
fn a_new_node_gets_no_vote_before_its_folder_says_that_it_has_joined() {
    for_each_seed(async |world| {
        let cluster = TestCluster::start_with(world, TestConfig { zones: 3, ..TestConfig::new(1) }).await;
        let node = cluster.restart(2).await.unwrap();
        world.disk(2).fail_syncs(true);
        sleep(LONG).await;
        assert!(!node.status().can_vote && cluster.layout().placement.voters().count() == 1);
        world.disk(2).fail_syncs(false);
        cluster.wait_until("it votes", || cluster.layout().placement.voters().count() == 2).await;
    });
}

#[test]
fn a_node_that_heard_of_a_term_which_the_only_voter_then_lost_can_still_write() {
    for_each_seed(async |world| {
        let mut config = TestConfig { zones: 1, ..TestConfig::new(2) };
        config.settings.voters_max = 1;
        let cluster = TestCluster::start_with(world, config).await;
        world.crash(1);
        cluster.restart(1).await.unwrap();
        world.disk(1).fail_syncs(true);
        write(&cluster, 2, "unsynced").await.unwrap_err();
        world.crash(1);
        world.disk(1).fail_syncs(false);
        cluster.restart(1).await.unwrap();
        cluster.wait_ready().await;
        write(&cluster, 2, "later").await.unwrap();
    });
}

#[test]
fn a_write_on_one_voter_is_kept_when_the_other_two_come_back_as_older_copies() {
    for_each_seed(async |world| {
        let cluster = TestCluster::start(world, 3).await;
        write(&cluster, 3, "early").await.unwrap();
        let copies = [2, 3].map(|id| (id, world.disk(id).image()));
        world.isolate(3);
        sleep(Duration::from_secs(3)).await;
        write(&cluster, 1, "late").await.unwrap();
        (1..=3).for_each(|id| world.crash(id));
        world.heal();
        for (id, copy) in &copies {
            world.disk(*id).restore(copy);
            cluster.restart(*id).await.unwrap();
        }
        sleep(LONG).await;
        assert!(write(&cluster, 3, "stray").await.is_err_and(|error| error.is_unavailable()));

        cluster.restart(1).await.unwrap();
        cluster.wait_ready().await;
        assert_eq!(count_rows(&cluster.node(3), "?s <p> ?o").await, 2);
    });
}

/// No running node can know of the last write, so the cluster goes on without it.
#[test]
fn a_folder_with_a_write_that_older_copies_went_on_without_stops_when_it_is_put_back() {
    for_each_seed(async |world| {
        let cluster = TestCluster::start(world, 3).await;
        write(&cluster, 3, "early").await.unwrap();
        let leader = cluster.leader().unwrap();
        let (follower, laggard) = (leader % 3 + 1, (leader + 1) % 3 + 1);
        let copies = [leader, follower].map(|id| (id, world.disk(id).image()));
        world.isolate(laggard);
        sleep(Duration::from_secs(3)).await;
        write(&cluster, leader, "late").await.unwrap();
        sleep(Duration::from_secs(10)).await;
        (1..=3).for_each(|id| world.crash(id));
        world.heal();
        let own_disk = world.disk(follower).image();
        copies.iter().for_each(|(id, copy)| world.disk(*id).restore(copy));
        for id in 1..=3 {
            cluster.restart(id).await.unwrap();
        }
        cluster.wait_ready().await;
        write(&cluster, laggard, "other").await.unwrap();

        world.crash(follower);
        world.disk(follower).restore(&own_disk);
        let _ = cluster.restart(follower).await;
        sleep(LONG).await;
        assert!(!world.is_running(follower), "it has mixed the two histories");
        assert_eq!(count_rows(&cluster.node(laggard), "?s <p> ?o").await, 2);
    });
}

#[test]
fn an_old_folder_finds_the_cluster_when_every_member_that_it_knew_has_left() {
    for_each_seed(async |world| {
        let cluster = TestCluster::start(world, 4).await;
        let old = world.disk(4).image();
        for id in 5..=7 {
            cluster.restart(id).await.unwrap();
        }
        cluster.wait_ready().await;
        let order = PlacementOrder::DrainAll { nodes: vec![1, 2, 3], allows_fewer_zones: false };
        cluster.node(4).order(&order, Instant::now() + LONG).await.unwrap();
        cluster
            .wait_until("the founders have left", || cluster.layout().placement.members().len() == 4)
            .await;
        write(&cluster, 4, "kept").await.unwrap();
        (1..=7).for_each(|id| world.crash(id));
        world.disk(4).restore(&old);

        // It starts first, so nobody answers its first questions.
        for id in 4..=7 {
            cluster.restart(id).await.unwrap();
        }
        cluster.wait_ready().await;
        assert_eq!(count_rows(&cluster.node(4), "?s <p> ?o").await, 1);
    });
}

#[test]
fn nodes_that_run_on_behind_a_cut_stop_when_they_meet_the_recovered_cluster() {
    for_each_seed(async |world| {
        let cluster = TestCluster::start(world, 3).await;
        write(&cluster, 3, "kept").await.unwrap();
        let old = [1, 2].map(|id| cluster.boot(id));
        for node in &old {
            cluster.start_node(node).await.unwrap();
        }
        cluster.wait_ready().await;

        world.isolate(3);
        recover_from(world, 3);
        let survivor = cluster.restart(3).await.unwrap();
        cluster.wait_until("the survivor is ready", || survivor.is_ready()).await;
        assert!(survivor.identity().epoch.supersedes(cluster.node(1).identity().epoch));
        world.rejoin(3);
        for node in &old {
            let reason = timeout(LONG, node.expelled()).await.expect("it stops");
            assert!(reason.to_string().contains("recovered into epoch 2"), "{reason}");
        }
        write(&cluster, 3, "new").await.unwrap();
        assert_eq!(count_rows(&survivor, "?s <p> ?o").await, 2);
    });
}

#[test]
fn a_recovery_that_only_one_of_its_survivors_took_does_not_stop_the_others() {
    for_each_seed(async |world| {
        let cluster = TestCluster::start(world, 6).await;
        write(&cluster, 1, "kept").await.unwrap();
        let reports = [3, 6].map(|id| recovery::inspect(&world.start(id)).unwrap().unwrap());
        recovery::Plan::new(&reports).unwrap().apply(&world.start(3), &reports[0]).unwrap();
        cluster.restart(6).await.unwrap();

        let recovered = cluster.boot(3);
        assert!(timeout(LONG, cluster.start_node(&recovered)).await.is_err());
        assert!(recovered.obstacle().await.contains("waits for nodes [6]"));
        write(&cluster, 6, "later").await.unwrap();
        assert_eq!(count_rows(&cluster.node(1), "?s <p> ?o").await, 2);
    });
}

#[test]
fn survivors_that_disagree_on_a_single_copy_do_not_start() {
    for_each_seed(async |world| {
        let cluster = TestCluster::start(world, 6).await;
        (1..=6).for_each(|id| world.crash(id));
        let reports = [3, 6].map(|id| recovery::inspect(&world.start(id)).unwrap().unwrap());
        for (report, is_single_copy) in reports.iter().zip([true, false]) {
            let mut plan = recovery::Plan::new(&reports).unwrap();
            plan.set_single_copy(is_single_copy);
            plan.apply(&world.start(report.identity.node), report).unwrap();
        }
        for id in [3, 6] {
            cluster.launch(id).await.unwrap();
        }
        sleep(LONG).await;
        assert!(cluster.running().is_empty());
    });
}

#[test]
fn two_recoveries_from_different_zones_do_not_both_serve() {
    for_each_seed(async |world| {
        let cluster = TestCluster::start(world, 3).await;
        write(&cluster, 3, "kept").await.unwrap();
        (1..=3).for_each(|id| world.crash(id));
        (1..=2).for_each(|id| recover_from(world, id));
        cluster.restart(1).await.unwrap();
        let refusal = cluster.restart(2).await.err().expect("it is refused");
        assert!(refusal.to_string().contains("recovered twice"), "{refusal}");
        cluster.wait_ready().await;
    });
}

#[test]
fn machines_whose_files_name_different_coordinators_found_nothing() {
    for_each_seed(async |world| {
        let config = TestConfig::new(3);
        let boot = |id| {
            let mut own: NodeConfig = config.node(id);
            own.founders.retain(|founder| id == 1 || founder.id != 1);
            Bootstrap::new(world.start(id), own)
        };
        let nodes = [1, 2, 3].map(boot);
        let _starting =
            nodes.clone().map(|node| node.env().tasks.clone().spawn(async move { node.start().await }));
        sleep(Duration::from_secs(1)).await;
        let (one, other) = futures::join!(nodes[0].found(), nodes[2].found());
        assert!(
            matches!((&one, &other), (Err(Error::Invalid(_)), Err(Error::Invalid(_)))),
            "{one:?} {other:?}"
        );
    });
}

#[test]
fn an_emptied_founder_whose_file_lists_nobody_else_is_found_by_the_members() {
    for_each_seed(async |world| {
        let cluster = TestCluster::start_with(world, TestConfig { zones: 3, ..TestConfig::new(1) }).await;
        for id in 2..=3 {
            cluster.restart(id).await.unwrap();
        }
        cluster.wait_ready().await;
        write(&cluster, 1, "kept").await.unwrap();
        world.crash(1);
        world.disk(1).wipe();

        let config = NodeConfig { settings: Settings::default(), ..cluster.config.node(1) };
        let founder = Bootstrap::new(world.start(1), config);
        let both = async { futures::join!(cluster.start_node(&founder), founder.found_when_possible()) };
        let (node, ()) = timeout(LONG, both).await.expect("it starts");
        let node = node.unwrap();
        assert_eq!(node.identity().epoch, cluster.node(2).identity().epoch);
        cluster.wait_ready().await;
        assert_eq!(count_rows(&node, "?s <p> ?o").await, 1);
    });
}

#[test]
fn a_cluster_that_was_founded_by_mistake_stops_when_the_members_call() {
    for_each_seed(async |world| {
        let cluster = TestCluster::start_with(world, TestConfig { zones: 3, ..TestConfig::new(1) }).await;
        for id in 2..=3 {
            cluster.restart(id).await.unwrap();
        }
        cluster.wait_ready().await;
        (1..=3).for_each(|id| world.crash(id));
        world.disk(1).wipe();

        let founder = Bootstrap::new(world.start(1), cluster.config.node(1));
        let (started, ()) = futures::join!(founder.start(), founder.found_when_possible());
        started.unwrap();
        for id in 2..=3 {
            cluster.restart(id).await.unwrap();
        }
        let reason = timeout(LONG, founder.expelled()).await.expect("it stops");
        assert!(reason.to_string().contains("most nodes"), "{reason}");
    });
}

#[test]
fn a_cluster_goes_on_when_every_node_has_moved_and_one_has_lost_its_disk_on_the_way() {
    for_each_seed(async |world| {
        let cluster = TestCluster::start(world, 6).await;
        write(&cluster, 1, "kept").await.unwrap();
        (1..=6).for_each(|id| world.crash(id));
        world.disk(2).wipe();

        let moved = |id| {
            let mut config = cluster.replacing_lost_disks().config.node(id);
            for member in config.seeds.iter_mut().chain([&mut config.me]) {
                member.peer_address = format!("moved{}:1", member.id);
            }
            world.set_address(id, &config.me.peer_address);
            Bootstrap::new(world.start(id), config)
        };
        let nodes: Vec<Bootstrap> = (1..=6).map(moved).collect();
        let starts = try_join_all(nodes.iter().map(|node| cluster.start_node(node)));
        timeout(LONG, starts).await.expect("they start").unwrap();
        cluster.wait_ready().await;
        assert!(cluster.layout().placement.members().iter().all(|it| it.peer_address.starts_with("moved")));
        assert_eq!(count_rows(&cluster.node(2), "?s <p> ?o").await, 1);
    });
}

#[test]
fn a_machine_that_moves_or_joins_needs_a_file_that_is_right_about_only_one_member() {
    for id in [1, 5, 7] {
        for_each_seed(async |world| {
            let cluster = TestCluster::start_with(world, TestConfig::with_three_voters(6)).await;
            (1..=6).for_each(|id| world.set_address(id, &cluster.config.member(id).peer_address));
            write(&cluster, 1, "kept").await.unwrap();

            let mut config = cluster.config.node(id);
            config.seeds.retain(|seed| seed.id == 6);
            config.me.peer_address = "moved:1".into();
            world.set_address(id, "moved:1");
            let node = cluster.start_node(&Bootstrap::new(world.start(id), config)).await.unwrap();
            cluster.wait_ready().await;
            assert_eq!(count_rows(&node, "?s <p> ?o").await, 1);
        });
    }
}

/// The voter returns at moments on both sides of the one at which the leader judges it dead.
#[test]
fn a_returning_voter_keeps_its_vote_once_every_node_is_ready() {
    for_each_seed(async |world| {
        let mut config = TestConfig::new(6);
        config.settings.dead_after = Duration::from_secs(3);
        let cluster = TestCluster::start_with(world, config).await;
        let voters = || cluster.layout().placement.voters().count();
        for quarters in 10..24 {
            let away = if cluster.leader() == Some(6) { 5 } else { 6 };
            world.isolate(away);
            sleep(Duration::from_millis(250) * quarters).await;
            world.heal();
            let is_whole = || voters() == 6 && cluster.running().iter().all(|node| node.is_ready());
            cluster.wait_until("six voters are ready", is_whole).await;
            for _ in 0..50 {
                sleep(Duration::from_millis(50)).await;
                assert_eq!(voters(), 6, "node {away} was away for {quarters} quarters of a second");
            }
        }
    });
}

#[test]
fn a_running_node_repairs_its_identity_and_the_copy() {
    for_each_seed(async |world| {
        let cluster = TestCluster::start(world, 3).await;
        for files in [&["identity.json"][..], &["identity.copy"], &["identity.json", "identity.copy"]] {
            sleep(Duration::from_secs(2)).await;
            let sound = world.disk(1).contents();
            assert!(files.iter().all(|file| world.disk(1).corrupt(file)));
            sleep(Duration::from_secs(2)).await;
            let repaired = world.disk(1).contents();
            assert!(files.iter().all(|&file| repaired[file] == sound[file]), "{files:?}");
        }
        world.crash(1);
        cluster.restart(1).await.unwrap();
    });
}

#[test]
fn a_node_starts_from_the_copy_of_a_damaged_identity_and_writes_both_again() {
    for_each_seed(async |world| {
        let cluster = TestCluster::start(world, 3).await;
        write(&cluster, 1, "kept").await.unwrap();
        for file in ["identity.json", "identity.copy", "identity.json"] {
            world.crash(1);
            assert!(world.disk(1).corrupt(file));
            cluster.restart(1).await.unwrap();
        }
        cluster.wait_ready().await;
        assert_eq!(count_rows(&cluster.node(1), "?s <p> ?o").await, 1);
    });
}

/// As behind a firewall that lets a machine dial out, and lets nobody dial in.
#[test]
fn a_voter_that_nobody_can_dial_loses_its_vote_and_its_replicas() {
    for_each_seed(async |world| {
        let mut config = TestConfig::with_three_voters(6);
        config.settings.dead_after = Duration::from_secs(10);
        let cluster = TestCluster::start_with(world, config).await;
        write(&cluster, 1, "first").await.unwrap();
        world.set_address(3, "behind a firewall");
        cluster.restart(3).await.unwrap();
        sleep(6 * LONG).await;
        let placement = cluster.node(1).log().layout().placement.clone();
        assert_eq!(Vec::from_iter(placement.voters().map(|voter| voter.id)), [1, 2, 6]);
        assert_eq!(placement.shards_of(3).count(), 0);
    });
}

/// Node 3 has missed two recoveries, and has then met the recovered cluster. After that, its folder is all that is left.
#[test]
fn a_folder_that_has_met_a_much_later_epoch_can_still_be_recovered_and_started() {
    for_each_seed(async |world| {
        let cluster = TestCluster::start(world, 3).await;
        write(&cluster, 3, "first").await.unwrap();
        sleep(Duration::from_secs(3)).await;
        for _ in 0..2 {
            (1..=3).for_each(|node| world.crash(node));
            recover_from(world, 1);
            cluster.restart(1).await.unwrap();
            write(&cluster, 1, "second").await.unwrap();
        }
        let refusal = cluster.restart(3).await.err().expect("it is refused").to_string();
        assert!(refusal.contains("recovered into epoch 3"), "{refusal}");

        (1..=3).for_each(|node| world.crash(node));
        recover_from(world, 3);
        cluster.restart(3).await.unwrap();
        assert_eq!(count_rows(&cluster.node(3), "?s <p> ?o").await, 1);
    });
}

#[test]
fn many_new_addresses_are_recorded_by_few_commits() {
    hexad_runtime::sim::run(0, async |world| {
        let cluster = TestCluster::start_with(
            &world,
            TestConfig { shards: Some(1), ..TestConfig::with_three_voters(45) },
        )
        .await;
        let placement = cluster.layout().placement.clone();
        let moved = Vec::from_iter(placement.members().iter().filter(|it| !it.voter).map(|it| it.id));
        let leader = cluster.node(cluster.leader().unwrap());
        let before = leader.log().known_commit();
        let nodes = Vec::from_iter(moved.iter().map(|&id| {
            world.crash(id);
            let mut config = cluster.config.node(id);
            config.me.http = format!("http://moved{id}");
            Bootstrap::new(world.start(id), config)
        }));
        try_join_all(nodes.iter().map(|node| cluster.start_node(node))).await.unwrap();
        let is_listed = |&id| leader.log().layout().placement.member(id).unwrap().http.contains("moved");
        cluster.wait_until("all are listed", || moved.iter().all(is_listed)).await;
        let commits = leader.log().known_commit() - before;
        assert!(commits < moved.len() as u64 / 2, "{commits}");
    });
}

/// The leader gives up waiting for the removal, which is in its log all the same.
#[test]
fn a_returning_voter_is_not_ready_while_its_removal_may_yet_commit() {
    for quarters in 10..24 {
        hexad_runtime::sim::run(quarters.into(), async |world| {
            let mut config = TestConfig::new(6);
            config.settings.dead_after = Duration::from_secs(3);
            let cluster = TestCluster::start_with(&world, config).await;
            let leader = cluster.leader().unwrap();
            let away = if leader == 6 { 5 } else { 6 };
            let starve_followers = |is_starved| {
                (1..=6).filter(|&id| id != leader).for_each(|id| world.disk(id).starve(is_starved));
            };
            world.isolate(away);
            sleep(Duration::from_millis(250) * quarters).await;
            starve_followers(true);
            sleep(Duration::from_secs(4)).await;
            world.heal();
            sleep(Duration::from_secs(12)).await;
            let node = cluster.node(away);
            let has_vote = || node.log().layout().placement.voters().any(|it| it.id == away);
            let was_ready = node.is_ready() && has_vote();
            starve_followers(false);
            for _ in 0..300 {
                sleep(Duration::from_millis(10)).await;
                assert!(has_vote() || !was_ready, "it was ready, and lost its vote: {quarters} quarters");
            }
        });
    }
}
