//! Delivery to the shards, and trimming behind them.

use std::collections::BTreeSet;

use hexad_log::{Feed, Log, LogConfig, Record, ShardEvent, Trimmed, Write};
use hexad_model::{Commit, Error, NodeId, Placement, Quad, Shard, ShardChanges, ShardId, Side};
use hexad_runtime::Env;
use hexad_runtime::sim::{self, World};
use tokio::sync::watch;
use tokio::time::{Instant, sleep};

use crate::cluster::{ALL_BUCKETS, Cluster, SECOND, insert, inserted_by, placement, quad};

fn bulky(batch: u64) -> Write {
    Write { inserts: (0..1000).map(|number| quad(batch * 1000 + number)).collect(), ..Write::default() }
}

#[test]
fn a_feed_far_behind_the_cache_reads_from_disk() {
    sim::run(1, async |world| {
        let config = LogConfig { segment_bytes: 500_000, ..LogConfig::new(placement(6, 3)) };
        let cluster = Cluster::start_with(world, config, 128 << 20).await;
        for batch in 0..60 {
            cluster.write(3, bulky(batch)).await;
        }
        let inserted: BTreeSet<Quad> = cluster.inserted(4).await.into_iter().collect();
        assert!(inserted == (0..60_000).map(quad).collect());
    });
}

#[test]
fn the_log_is_trimmed_behind_two_zones_and_refuses_writes_when_it_cannot_be() {
    sim::run(1, async |world| {
        let config = LogConfig {
            segment_bytes: 50_000,
            retained_bytes: 200_000,
            full_bytes: 1_000_000,
            ..LogConfig::new(placement(3, 3))
        };
        let mut cluster = Cluster::start_with(world, config, 128 << 20).await;
        let mut batch = 0;
        let refusal = loop {
            batch += 1;
            assert!(batch < 100);
            if let Err(error) = cluster.append(0, Record::Write(bulky(batch))).await {
                break error;
            }
        };
        assert!(matches!(&refusal, Error::Unavailable(why) if why.contains("full")), "{refusal}");

        let now = cluster.now(0).await;
        let mut sizes = Vec::new();
        for node in 0..3 {
            cluster.log(node).report_durable(ALL_BUCKETS, now);
            sleep(6 * SECOND).await;
            sizes.push(cluster.log(2).status().disk_bytes);
        }
        assert!(sizes[0] >= 1_000_000, "one zone is not enough: {sizes:?}");
        assert!((200_000..400_000).contains(&sizes[1]), "some is kept for the third: {sizes:?}");
        assert!(sizes[2] < 150_000, "{sizes:?}");
        assert_eq!(cluster.log(0).follow(ALL_BUCKETS, 0).next().await, Err(Trimmed));

        // A voter that starts from nothing gets what the shards have not synced, and not only the state.
        cluster.write(0, insert(0)).await;
        for node in 0..3 {
            cluster.world.kill(node);
            cluster.world.disk(node).wipe();
            cluster.restart(node).await;
            cluster.settle().await;
        }
        assert_eq!(cluster.events(1, ALL_BUCKETS, now).await.len(), 1);
    });
}

#[test]
fn any_range_gets_what_a_shard_of_that_range_would_have_got() {
    sim::run(1, async |world| {
        let cluster = Cluster::start(world, 6, 3).await;
        let hubs: Vec<_> = (0..8).map(|number| quad(number).object).collect();
        let quads = |first: u64| -> Vec<Quad> {
            (first..first + 200).map(|n| Quad { object: quad(n % 12).object, ..quad(n) }).collect()
        };
        let mut writes = Vec::new();
        for round in 0..3 {
            match round {
                1 => drop(cluster.commit(0, Record::StartHubs { objects: hubs.clone() }).await),
                2 => drop(cluster.commit(0, Record::FinishHubs { objects: hubs.clone() }).await),
                _ => {}
            }
            let write = Write {
                deletes: quads(round * 1000),
                inserts: quads(round * 1000 + 100),
                ..Write::default()
            };
            writes.push((cluster.write(0, write.clone()).await, write));
        }

        let layout = cluster.log(0).layout_at_least(writes[2].0 - 1).await.unwrap();
        for bounds in [&[0, 1024, 2048, 3072, 4096][..], &[0, 4096], &[0, 1000, 3000, 4096]] {
            let shard =
                |pair: &[u16]| Shard { id: ShardId { start: pair[0], end: pair[1] }, replicas: Vec::new() };
            let other = Placement::new(Vec::new(), bounds.windows(2).map(shard).collect());
            for (index, shard) in other.shards().iter().enumerate() {
                let events = cluster.events(4, shard.id, 0).await;
                assert_eq!(events.len(), writes.len());
                for ((commit, event), (_, write)) in events.into_iter().zip(&writes) {
                    let ShardEvent::Changes(got) = event else { panic!() };
                    let expected =
                        ShardChanges::split(&other, &layout.hubs, commit, &write.deletes, &write.inserts);
                    assert!(effect(&got) == effect(&expected[index]), "commit {commit} of {}", shard.id);
                }
            }
        }
    });
}

/// The entries that are gone afterwards, and those that are there.
fn effect(changes: &ShardChanges) -> [BTreeSet<(bool, Quad)>; 2] {
    let [inserted, deleted] = [&changes.inserts, &changes.deletes].map(|entries| {
        entries.iter().map(|&(side, quad)| (side == Side::Subject, quad)).collect::<BTreeSet<_>>()
    });
    [&deleted - &inserted, inserted]
}

/// Runs a replica on every node, and gives how far each has come.
pub fn follow_everywhere(cluster: &Cluster) -> Vec<watch::Receiver<Commit>> {
    follow_everywhere_with(cluster, |_| {})
}

fn follow_everywhere_with(cluster: &Cluster, prepare: fn(&mut Feed)) -> Vec<watch::Receiver<Commit>> {
    let follow = |(&node, (env, log)): (&NodeId, &(Env, Log))| {
        let (through, watcher) = watch::channel(0);
        let mut feed = log.follow(cluster.config.founding.shards()[node as usize / 3].id, 0);
        prepare(&mut feed);
        let replica = async move {
            while let Ok(tick) = feed.next().await {
                through.send_replace(tick.through);
            }
        };
        env.tasks.spawn(replica).detach();
        watcher
    };
    cluster.nodes.iter().map(follow).collect()
}

#[test]
fn no_node_of_a_large_cluster_serves_more_than_a_few_others() {
    sim::run(1, async |world| {
        let cluster = Cluster::start(world, 300, 5).await;
        let mut replicas = follow_everywhere(&cluster);
        sleep(10 * SECOND).await;
        let sent =
            || cluster.nodes.values().map(|(env, _)| env.net.traffic().messages_sent).collect::<Vec<_>>();
        let since = |before: Vec<u64>| sent().into_iter().zip(before).map(|(now, before)| now - before);

        let before = sent();
        sleep(30 * SECOND).await;
        let idle: u64 = since(before).sum();
        assert!(idle < 300 * 30 * 2, "{idle} messages while idle");

        let before = sent();
        for batch in 0..20 {
            let commit = cluster.write(299, bulky(batch)).await;
            for replica in &mut replicas {
                replica.wait_for(|&through| through >= commit).await.unwrap();
            }
        }
        let busiest = since(before).max().unwrap();
        assert!(busiest < 20 * 30, "one node sent {busiest} messages for 20 commits");
    });
}

#[test]
fn a_leader_feeds_nobody_while_its_zone_has_another_voter() {
    for nodes in [36, 99] {
        sim::run(1, async |world| {
            let cluster = Cluster::start_with(world, LogConfig::new(placement(nodes, 6)), 128 << 20).await;
            let mut replicas = follow_everywhere(&cluster);
            for _ in 0..3 {
                sleep(5 * SECOND).await;
                let leader = cluster.leader();
                let sent = || cluster.nodes[&leader].0.net.traffic().messages_sent;
                let (before, began) = (sent(), Instant::now());
                for number in 0..100 {
                    let commit = cluster.write(leader, insert(number)).await;
                    for replica in &mut replicas {
                        replica.wait_for(|&through| through >= commit).await.unwrap();
                    }
                }
                // Five followers get each entry, its commit, and a heartbeat every 50 ms.
                let of_raft = 5 * (2 * 100 + began.elapsed().as_millis() as u64 / 50);
                assert!(sent() - before < of_raft + 90, "{} messages, {of_raft} of Raft", sent() - before);
                cluster.log(leader).resign();
            }
        });
    }
}

#[test]
fn a_wanted_commit_gets_past_a_frozen_relay() {
    sim::run(1, async |world| {
        let cluster = Cluster::start(world, 75, 3).await;
        let mut replicas = follow_everywhere(&cluster);
        sleep(10 * SECOND).await;
        // Node 15 relays shards 5 to 9 in its zone, of which node 18 holds the second.
        cluster.world.pause(15);
        let commit = cluster.write(0, insert(1)).await;
        sleep(SECOND / 10).await;
        assert!(*replicas[18].borrow() < commit && *replicas[19].borrow() == commit);

        let started = Instant::now();
        cluster.log(18).expect(commit);
        replicas[18].wait_for(|&through| through >= commit).await.unwrap();
        assert!(started.elapsed() < SECOND / 25);

        // The replicas go back to the relay, although a voter is always a hop quicker.
        cluster.world.resume(15);
        let mut relayed = 0;
        for number in 2..30 {
            let before = cluster.nodes[&15].0.net.traffic().messages_sent;
            cluster.write(0, insert(number)).await;
            sleep(SECOND / 2).await;
            relayed = cluster.nodes[&15].0.net.traffic().messages_sent - before;
        }
        assert!(relayed >= 5, "it asks once, and answers four others: {relayed}");
    });
}

#[test]
fn replicas_that_nobody_reads_take_few_ticks_and_a_reader_waits_for_no_rest() {
    sim::run(1, async |world| {
        let cluster = Cluster::start(world, 75, 3).await;
        let mut replicas = follow_everywhere_with(&cluster, Feed::rest_while_unread);
        sleep(10 * SECOND).await;
        let received = |node| cluster.nodes[&node].0.net.traffic().messages_received;
        let (before, mut commit) = ([18, 19].map(received), 0);
        for number in 0..100 {
            cluster.log(19).note_reader();
            commit = cluster.write(0, insert(number)).await;
            sleep(SECOND / 100).await;
        }
        let (unread, read) = (received(18) - before[0], received(19) - before[1]);
        assert!(unread < 30 && read >= 90, "{unread} and {read} messages");

        for number in 100..110 {
            let (started, node) = (Instant::now(), 18 + (number - 100) as usize * 3);
            cluster.log(node as NodeId).expect(commit);
            replicas[node].wait_for(|&through| through >= commit).await.unwrap();
            assert!(started.elapsed() < SECOND / 50);
            commit = cluster.write(0, insert(number)).await;
        }
    });
}

#[test]
fn a_replica_that_keeps_up_seldom_asks_for_a_tick() {
    for nodes in [21, 75] {
        sim::run(1, async |world| {
            let cluster = Cluster::start(world, nodes, 3).await;
            let mut replicas = follow_everywhere(&cluster);
            sleep(10 * SECOND).await;
            let before = cluster.nodes[&18].0.net.traffic().messages_sent;
            for number in 0..200 {
                let commit = cluster.write(0, insert(number)).await;
                replicas[18].wait_for(|&through| through >= commit).await.unwrap();
            }
            let sent = cluster.nodes[&18].0.net.traffic().messages_sent - before;
            assert!(sent < 40, "{sent} messages for 200 ticks");
        });
    }
}

#[test]
fn pushed_ticks_have_no_gap_or_repeat_while_connections_break_and_the_replica_dawdles() {
    for seed in sim::seeds(0..6) {
        sim::run(seed, async |world| {
            let cluster = Cluster::start(world, 6, 3).await;
            let (world, random) = (&cluster.world, cluster.world.random());
            let write = async {
                for number in 0..600 {
                    cluster.write(0, insert(number)).await;
                }
            };
            let strike = async {
                loop {
                    let voter = random.below(3) as NodeId;
                    [World::cut, World::cut_calls][random.below(2) as usize](world, voter, 4);
                    sleep(random.duration(SECOND / 100, 4 * SECOND)).await;
                    world.heal();
                    sleep(SECOND / 2).await;
                }
            };
            let follow = async {
                let (mut feed, mut quads) = (cluster.log(4).follow(ALL_BUCKETS, 0), Vec::new());
                while quads.len() < 600 {
                    quads.extend(feed.next().await.unwrap().events.iter().flat_map(|it| inserted_by(&it.1)));
                    if random.chance(0.05) {
                        sleep(random.duration(SECOND / 100, SECOND)).await;
                    }
                }
                quads
            };
            tokio::select! {
                biased;
                ((), quads) = async { tokio::join!(biased; write, follow) } => {
                    assert_eq!(quads, Vec::from_iter((0..600).map(quad)), "seed {seed}")
                }
                () = strike => {}
                () = sleep(120 * SECOND) => panic!("the feed of seed {seed} is stuck"),
            }
        });
    }
}

#[test]
fn a_replica_that_no_source_can_dial_goes_back_to_asking() {
    sim::run(1, async |world| {
        let cluster = Cluster::start(world, 6, 3).await;
        (0..3).for_each(|voter| cluster.world.cut_calls(voter, 4));
        let (mut replicas, mut late) = (follow_everywhere(&cluster), 0);
        for number in 0..100 {
            let (commit, began) = (cluster.write(0, insert(number)).await, Instant::now());
            cluster.log(4).expect(commit);
            replicas[4].wait_for(|&through| through >= commit).await.unwrap();
            late += u32::from(began.elapsed() >= SECOND / 70);
            sleep(SECOND / 20).await;
        }
        assert!(late <= 10, "{late} of 100 ticks were late");
    });
}
