//! Disks that are damaged, failing, slow or full.

use std::cell::Cell;

use futures::future::join_all;
use hexad_log::{IdempotencyKey, LogConfig, Outcome, Record, Write};
use hexad_model::{Commit, Error, Member, NodeId, Placement, Result};
use hexad_runtime::{Disk, sim};
use tokio::time::{Instant, sleep};

use crate::cluster::{Cluster, SECOND, assert_only_errors, followers, insert, placement, quad};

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
        for (node, file) in
            (0..3).flat_map(|node| ["log/voter/ballot", "log/layout"].map(|file| (node, file)))
        {
            let read = || cluster.nodes[&node].0.disk.read(file).unwrap();
            let sound = read();
            assert!(cluster.world.disk(node).corrupt(file));
            sleep(40 * SECOND).await;
            assert_eq!(read(), sound, "{file} of node {node}");
        }
    });
}

#[test]
fn each_small_file_is_mended_although_the_log_never_falls_idle() {
    const DAMAGE: &[u8] = b"damaged!";
    let files = ["voter/committed", "voter/synced", "voter/ballot", "voter/base", "layout", "incarnations"];
    for (file, is_stopped) in files.into_iter().flat_map(|file| [(file, false), (file, true)]) {
        sim::run(1, async |world| {
            let file = format!("log/{file}");
            let mut cluster = Cluster::start(world, 4, 3).await;
            cluster.set_votes(0, &[(3, true)]).await.unwrap();
            sleep(10 * SECOND).await;
            let (writer, node) = (cluster.leader(), (cluster.leader() + 1) % 3);
            let disk = cluster.world.disk(node);
            if is_stopped {
                cluster.world.kill(node);
            }
            disk.edit(&file, |bytes| bytes[13..][..DAMAGE.len()].copy_from_slice(DAMAGE));
            if is_stopped {
                cluster.restart(node).await;
            }
            let deadline = Instant::now() + 45 * SECOND;
            let mut numbers = 0..;
            while disk.contents().get(&file).is_some_and(|bytes| bytes[13..].starts_with(DAMAGE)) {
                assert!(Instant::now() < deadline, "{file} stays damaged; stopped: {is_stopped}");
                for number in numbers.by_ref().take(100) {
                    cluster.write(writer, insert(number)).await;
                }
            }
        });
    }
}

#[test]
fn voters_that_have_all_lost_a_record_do_not_go_on_without_it() {
    sim::run(1, async |world| {
        let mut cluster = with_small_segments(world, 3).await;
        for node in 0..3 {
            cluster.world.kill(node);
            // The first record on each. Damage in different records is mended.
            cluster.world.disk(node).edit(first_segment(&cluster, node), |bytes| bytes[20] ^= 1);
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
        let keyed = Write { key: Some(IdempotencyKey::new("k", 0)), ..insert(1) };
        assert!(matches!(cluster.append(leader, Record::Write(keyed.clone())).await, Err(Error::Timeout(_))));
        assert_eq!(cluster.now(followers[0]).await, before, "reads go on");

        followers.iter().for_each(|&node| cluster.world.disk(node).fail_syncs(false));
        cluster.write(leader, keyed).await;
        assert_eq!(cluster.inserted(leader).await, [quad(1)]);
    });
}

#[test]
fn a_voter_whose_open_files_lose_their_names_acknowledges_nothing_from_them() {
    let mishaps: [fn(&Disk, &str) -> Result<()>; 5] = [
        |disk, _| disk.remove_dir("log"),
        |disk, _| disk.rename("log/voter", "moved"),
        |disk, _| disk.remove("log/voter/synced"),
        |disk, segment| disk.remove(segment),
        |disk, segment| disk.write_atomically(segment, &disk.read(segment)?.unwrap()),
    ];
    for (mishap, is_of_leader) in mishaps.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        sim::run(1, async |world| {
            let mut cluster = Cluster::start(world, 3, 3).await;
            let (leader, [follower, down]) = (cluster.leader(), followers(&cluster));
            let (struck, sound) = if is_of_leader { (leader, follower) } else { (follower, leader) };
            cluster.write(leader, insert(0)).await;
            cluster.world.kill(down);
            sleep(SECOND).await;
            mishap(&cluster.nodes[&struck].0.disk, &first_segment(&cluster, struck)).unwrap();
            let keyed = Write { key: Some(IdempotencyKey::new("k", 0)), ..insert(1) };
            let outcome = cluster.append(sound, Record::Write(keyed.clone())).await;
            assert!(outcome.is_err(), "only one disk has the write: {outcome:?}");

            cluster.restart(down).await;
            cluster.settle().await;
            cluster.write(sound, keyed).await;
            assert_eq!(cluster.inserted(struck).await, [quad(0), quad(1)]);
        });
    }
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
fn reads_go_on_whichever_disk_fills_first() {
    for (seed, gap_ms) in (0..30).zip([0, 5, 20, 60, 90].into_iter().cycle()) {
        sim::run(seed, async |world| {
            let cluster = Cluster::start(world, 3, 3).await;
            let ([first, last], leader) = (followers(&cluster), cluster.leader());
            let order = if seed % 2 == 0 { [first, leader, last] } else { [leader, first, last] };
            let writes = join_all((0..100).map(async |number| {
                sleep(SECOND / 100 * number).await;
                cluster.append(last, Record::Write(insert(number.into()))).await
            }));
            let fill = async {
                sleep(SECOND / 2).await;
                for disk in order.map(|node| cluster.world.disk(node)) {
                    disk.set_capacity(Some(disk.used_bytes()));
                    sleep(SECOND / 1000 * gap_ms).await;
                }
            };
            tokio::join!(writes, fill);
            cluster.log(last).read_commit().await.unwrap();
        });
    }
}

#[test]
fn what_a_failed_sync_left_readable_is_written_again_after_a_restart() {
    sim::run(1, async |world| {
        let mut cluster = Cluster::start(world, 1, 1).await;
        cluster.world.disk(0).fail_syncs(true);
        let keyed = Write { key: Some(IdempotencyKey::new("k", 0)), ..insert(1) };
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
fn voters_whose_disks_are_full_elect_one_leader_after_another() {
    for seed in 0..10 {
        sim::run(seed, async |world| {
            let mut cluster = with_small_segments(world, 3).await;
            // Whatever room a voter gives up is taken at once.
            (0..3).for_each(|node| cluster.world.disk(node).set_capacity(Some(0)));
            for _ in 0..5 {
                let old = cluster.leader();
                cluster.world.kill(old);
                sleep(5 * SECOND).await;
                assert_eq!(cluster.inserted((old + 1) % 3).await.len(), 50);
                cluster.restart(old).await;
                cluster.settle().await;
            }

            let term = cluster.log(0).status().term;
            (0..3).for_each(|node| cluster.world.crash(node));
            for node in 0..3 {
                let disk = cluster.world.start(node).disk;
                assert!(hexad_log::recovery::inspect(&disk).unwrap().term >= term, "a vote is durable");
                cluster.world.disk(node).set_capacity(None);
                cluster.restart(node).await;
            }
            cluster.settle().await;
            cluster.write(0, insert(50)).await;
            assert_eq!(cluster.inserted(0).await, (0..=50).map(quad).collect::<Vec<_>>());
        });
    }
}

/// Several of these are more than a voter holds in advance.
fn large_write(part: u64) -> Record {
    let inserts = (1..=25_000).map(|number| quad(part * 25_000 + number)).collect();
    Record::Write(Write { inserts, ..Write::default() })
}

async fn with_large_memory(world: sim::World, voters: u32) -> Cluster {
    let cluster = Cluster::start_with(world, LogConfig::new(placement(voters, voters)), 4 << 30).await;
    cluster.write(0, insert(0)).await;
    cluster
}

/// Kills the leader's zone, and gives the commit that the others then read.
async fn read_without_the_leaders_zone(cluster: &Cluster) -> Commit {
    let old = cluster.leader();
    cluster.ids().into_iter().filter(|node| node % 3 == old % 3).for_each(|node| cluster.world.kill(node));
    sleep(20 * SECOND).await;
    match cluster.log((old + 1) % 3).read_commit().await {
        Ok(point) => point.commit,
        Err(error) => {
            assert!(error.to_string().contains("full"), "the error does not name the disks: {error}");
            panic!("reads stop with the leader: {error}");
        }
    }
}

#[test]
fn voters_whose_disks_fill_under_large_writes_elect_another_leader() {
    sim::run(1, async |world| {
        let cluster = with_large_memory(world, 3).await;
        let old = cluster.leader();
        (0..3).for_each(|node| cluster.world.disk(node).set_capacity(Some(0)));
        join_all((0..8).map(|part| cluster.append(old, large_write(part)))).await;
        read_without_the_leaders_zone(&cluster).await;
    });
}

#[test]
fn disks_that_fill_one_after_another_under_large_writes_outlast_the_leaders_zone() {
    for (seed, voters) in (0..6).zip([3, 6].into_iter().cycle()) {
        sim::run(seed, async |world| {
            let cluster = with_large_memory(world, voters).await;
            let (old, acknowledged) = (cluster.leader(), Cell::new(0));
            let writers = join_all((0..4).map(async |writer| {
                for round in 0..4 {
                    match cluster.append(old, large_write(round * 4 + writer)).await {
                        Ok(Outcome::Committed { commit, .. }) => acknowledged.update(|it| it.max(commit)),
                        Err(Error::Unavailable(why)) if why.contains("full") => {}
                        other => panic!("neither committed nor refused: {other:?}"),
                    }
                }
            }));
            let fill = async {
                while acknowledged.get() == 0 {
                    sleep(SECOND / 1000).await;
                }
                for turn in 0..voters {
                    cluster.world.disk((old + seed as u32 + turn) % voters).set_capacity(Some(0));
                    sleep(SECOND / 4).await;
                }
            };
            tokio::join!(writers, fill);
            assert!(read_without_the_leaders_zone(&cluster).await >= acknowledged.get());
        });
    }
}

#[test]
fn one_disk_that_is_full_or_stalls_holds_large_writes_up_only_once() {
    for (is_leader, is_full) in [(false, true), (true, true), (false, false)] {
        sim::run(1, async |world| {
            let cluster = with_large_memory(world, 3).await;
            let [sick, well] =
                if is_leader { [cluster.leader(), followers(&cluster)[0]] } else { followers(&cluster) };
            match is_full {
                true => cluster.world.disk(sick).set_capacity(Some(0)),
                false => cluster.world.disk(sick).slow_down(Some(60 * SECOND)),
            }
            let began = Instant::now();
            for part in 0..6 {
                cluster.commit(well, large_write(part)).await;
            }
            assert!(began.elapsed() < 4 * SECOND, "{:?}", began.elapsed());
        });
    }
}

#[test]
fn writes_do_not_wait_for_the_room_of_a_voter_that_is_heard_but_hears_nothing() {
    for (seed, voters) in (0..4).zip([3, 6].into_iter().cycle()) {
        sim::run(seed, async |world| {
            let cluster = with_large_memory(world, voters).await;
            let leader = cluster.leader();
            let (deaf, others): (Vec<_>, Vec<_>) =
                cluster.ids().into_iter().partition(|node| node % 3 == (leader + 1) % 3);
            others.iter().for_each(|&from| deaf.iter().for_each(|&to| cluster.world.cut(from, to)));
            sleep(SECOND * 5 / 4).await;
            for part in 0..6 {
                let began = Instant::now();
                cluster.commit(leader, large_write(part)).await;
                assert!(began.elapsed() < SECOND / 2, "seed {seed}: {:?}", began.elapsed());
            }
        });
    }
}

/// Its entry could take 30 MiB, and takes about a tenth of that.
fn huge_write() -> Record {
    Record::Write(Write { inserts: (1..=250_000).map(quad).collect(), ..Write::default() })
}

/// Three voters that have the memory for a [`huge_write`], and this much free room.
async fn with_free_bytes(world: sim::World, bytes: u64) -> Cluster {
    let mut founding = placement(3, 3);
    let members = founding.members().iter().map(|it| Member { memory_bytes: 4 << 30, ..it.clone() });
    founding = Placement::new(members.collect(), founding.shards().to_vec());
    let cluster = Cluster::start_with(world, LogConfig::new(founding), 4 << 30).await;
    set_free_bytes(&cluster, bytes);
    cluster
}

fn set_free_bytes(cluster: &Cluster, bytes: u64) {
    let disks = cluster.ids().into_iter().map(|node| cluster.world.disk(node));
    disks.for_each(|disk| disk.set_capacity(Some(disk.used_bytes() + bytes)));
}

#[test]
fn the_room_that_is_held_for_a_write_does_not_fill_the_disks() {
    sim::run(1, async |world| {
        let cluster = with_free_bytes(world, 40 << 20).await;
        let outcome = cluster.append(0, huge_write()).await;
        assert!(matches!(outcome, Ok(_) | Err(Error::Unavailable(_))), "{outcome:?}");
        sleep(SECOND).await;
        cluster.write(0, insert(0)).await;
    });
}

#[test]
fn room_that_a_write_left_over_is_given_back_when_the_disks_run_short() {
    sim::run(1, async |world| {
        let cluster = with_free_bytes(world, 100 << 20).await;
        cluster.commit(0, huge_write()).await;
        set_free_bytes(&cluster, 10 << 20);
        sleep(10 * SECOND).await;
        let commit = cluster.write(0, insert(0)).await;

        // The usual reserve is still held.
        (0..3).for_each(|node| cluster.world.disk(node).set_capacity(Some(0)));
        assert!(read_without_the_leaders_zone(&cluster).await > commit);
    });
}

#[test]
fn room_that_a_write_left_over_before_a_restart_is_given_back_too() {
    sim::run(1, async |world| {
        let mut cluster = with_free_bytes(world, 100 << 20).await;
        cluster.commit(0, huge_write()).await;
        for node in 0..3 {
            cluster.world.kill(node);
            cluster.restart(node).await;
            cluster.settle().await;
        }
        set_free_bytes(&cluster, 10 << 20);
        sleep(10 * SECOND).await;
        cluster.write(0, insert(0)).await;
    });
}

#[test]
fn restarted_followers_take_small_writes_with_little_more_than_the_least_free_room() {
    sim::run(1, async |world| {
        let mut cluster = Cluster::start(world, 3, 3).await;
        cluster.write(0, insert(0)).await;
        set_free_bytes(&cluster, 18 << 20);
        for node in followers(&cluster) {
            cluster.world.kill(node);
            cluster.restart(node).await;
            sleep(3 * SECOND).await;
        }
        cluster.write(0, insert(1)).await;
    });
}

#[test]
fn a_write_that_is_too_large_for_the_disks_is_refused_and_smaller_ones_go_on() {
    sim::run(1, async |world| {
        let cluster = with_free_bytes(world, 20 << 20).await;
        let huge = huge_write();
        let refusal = cluster.append(0, huge.clone()).await;
        assert!(matches!(&refusal, Err(Error::Unavailable(why)) if why.contains("full")), "{refusal:?}");
        cluster.commit(0, large_write(0)).await;

        // The leader's disk is now the only one that is too small.
        followers(&cluster).into_iter().for_each(|node| cluster.world.disk(node).set_capacity(None));
        let old = cluster.leader();
        cluster.commit(0, huge).await;
        assert_ne!(cluster.leader(), old);
    });
}

/// The last write seals a generation of keys, whose file then cannot be written.
#[test]
fn idempotency_keys_that_cannot_be_filed_stop_no_election_and_are_remembered() {
    sim::run(1, async |world| {
        let mut cluster = with_large_memory(world, 3).await;
        let old = cluster.leader();
        let keyed =
            |number: u64| Write { key: Some(IdempotencyKey::new(number.to_string(), 0)), ..insert(number) };
        let first = cluster.write(old, keyed(1)).await;
        join_all((2..=4096).map(|number| cluster.write(old, keyed(number)))).await;
        (0..3).for_each(|node| cluster.world.disk(node).set_capacity(Some(0)));
        let last = cluster.write(old, keyed(4097)).await;
        assert!(read_without_the_leaders_zone(&cluster).await > last);

        (0..3).for_each(|node| cluster.world.kill(node));
        for node in 0..3 {
            cluster.restart(node).await;
        }
        cluster.settle().await;
        (0..3).for_each(|node| cluster.world.disk(node).set_capacity(None));
        assert_eq!(cluster.write(old, keyed(1)).await, first);
        cluster.write(old, keyed(4098)).await;
        assert!(cluster.world.disk(old).files().iter().any(|file| file.ends_with(".keys")));
    });
}

/// A known issue. Of the voters that are left, only one has room for the committed entries.
#[test]
#[should_panic(expected = "reads stop with the leader")]
fn a_voter_that_was_left_behind_on_a_full_disk_helps_to_replace_the_leader() {
    sim::run(1, async |world| {
        let cluster = with_large_memory(world, 3).await;
        cluster.world.disk(followers(&cluster)[0]).set_capacity(Some(0));
        for part in 0..8 {
            cluster.commit(cluster.leader(), large_write(part)).await;
        }
        read_without_the_leaders_zone(&cluster).await;
    });
}

/// Between the sync of an entry and that of its note, it must write its last segment again when it starts.
#[test]
fn a_voter_that_was_killed_at_any_step_of_a_write_starts_on_a_full_disk() {
    for writes in 0..8 {
        sim::run(1, async |world| {
            let mut cluster = with_large_memory(world, 3).await;
            let full = followers(&cluster)[0];
            cluster.write(cluster.leader(), insert(0)).await;
            sleep(SECOND).await;
            cluster.world.disk(full).stop_process_after(writes);
            cluster.write(cluster.leader(), insert(1)).await;
            sleep(SECOND).await;
            cluster.world.kill(full);
            cluster.world.disk(full).set_capacity(Some(0));
            cluster.restart(full).await;
            sleep(5 * SECOND).await;
            read_without_the_leaders_zone(&cluster).await;
        });
    }
}
