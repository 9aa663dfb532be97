//! Idempotency keys: how many the voters hold, and that none is forgotten within its ten minutes.

use std::time::Duration;

use futures::future::join_all;
use hexad_log::{IdempotencyKey, KeyState, LogConfig, Outcome, Record, Write};
use hexad_model::{Commit, Error, NodeId};
use hexad_runtime::sim::{self, World};
use tokio::time::{Instant, sleep, sleep_until};

use crate::cluster::{ALL_BUCKETS, Cluster, SECOND, insert, placement};

const PROMISED: Duration = Duration::from_secs(600);

#[test]
fn a_key_holds_for_ten_minutes_across_restarts() {
    sim::run(1, async |world| {
        let mut cluster = Cluster::start(world, 3, 3).await;
        let keyed = |number: u64| Write {
            key: Some(IdempotencyKey::new(number.to_string(), number)),
            ..insert(number)
        };
        let commit = cluster.write(0, keyed(1)).await;
        sleep(590 * SECOND).await;
        cluster.write(0, keyed(2)).await;
        (0..3).for_each(|node| cluster.world.crash(node));
        for node in 0..3 {
            cluster.restart(node).await;
        }
        assert_eq!(cluster.append(2, Record::Write(keyed(1))).await, Ok(Outcome::KeyRepeated { commit }));

        sleep(120 * SECOND).await;
        cluster.write(0, keyed(3)).await;
        assert!(cluster.write(0, keyed(1)).await > commit, "it is forgotten in the end");
    });
}

#[test]
fn a_refusal_holds_for_ten_minutes_and_no_longer_on_an_idle_log() {
    assert_refusal_holds_for_ten_minutes(0);
}

#[test]
fn a_refusal_holds_for_ten_minutes_however_many_follow() {
    assert_refusal_holds_for_ten_minutes(54_000);
}

#[test]
fn the_refusal_of_a_reused_key_outlasts_its_use() {
    sim::run(1, async |world| {
        let cluster = Cluster::start(world, 3, 3).await;
        let (log, soon) = (cluster.log(0), || Instant::now() + 10 * SECOND);
        let look_up = async || log.look_up_key("key", log.known_commit(), soon()).await.unwrap();
        log.keep_verdict("key", 2, soon()).await.unwrap();
        sleep(PROMISED).await;
        log.withdraw_reuses("key", soon()).await.unwrap();
        assert!(matches!(look_up().await, KeyState::Used { fingerprint: 2, .. }));
        // Keys are forgotten only as others come.
        for minute in 0..10 {
            sleep(60 * SECOND).await;
            log.keep_verdict(&minute.to_string(), 2, soon()).await.unwrap();
        }
        assert!(matches!(look_up().await, KeyState::Refused { .. }));
    });
}

fn assert_refusal_holds_for_ten_minutes(later_refusals: u32) {
    sim::run(1, async |world| {
        let cluster = Cluster::start(world, 3, 3).await;
        let (log, soon) = (cluster.log(0), || Instant::now() + 10 * SECOND);
        log.keep_verdict("request", 409, soon()).await.unwrap();
        let refused = log.withdraw_sendings("key", soon()).await.unwrap();
        let refused_at = Instant::now();
        for first in (0..later_refusals).step_by(100) {
            let refuse =
                async |number: u32| log.withdraw_sendings(&number.to_string(), soon()).await.unwrap();
            join_all((first..first + 100).map(refuse)).await;
        }
        sleep_until(refused_at + PROMISED).await;
        let look_up = async |name| log.look_up_key(name, log.known_commit(), soon()).await.unwrap();
        assert!(matches!(look_up("key").await, KeyState::Refused { .. }));
        if later_refusals == 0 {
            assert_eq!(look_up("key").await, refused);
        }
        assert!(matches!(look_up("request").await, KeyState::Used { fingerprint: 409, .. }));
        sleep(120 * SECOND).await;
        assert!(matches!(look_up("key").await, KeyState::Unused { .. }));
        // Only a new refusal of the key has the verdict looked for again.
        log.keep_verdict("another request", 400, soon()).await.unwrap();
        assert!(matches!(look_up("request").await, KeyState::Unused { .. }));
    });
}

#[test]
fn keys_beyond_the_memory_budget_are_refused_and_not_forgotten() {
    sim::run(1, async |world| {
        let cluster = Cluster::start_with(world, LogConfig::new(placement(1, 1)), 8 << 20).await;
        let keyed = |number: u64| {
            Record::Write(Write {
                key: Some(IdempotencyKey::new(number.to_string(), number)),
                ..insert(number)
            })
        };
        let (first, mut number) = (cluster.commit(0, keyed(0)).await, 1);
        let refusal = loop {
            assert!(number < 10_000);
            match cluster.append(0, keyed(number)).await {
                Ok(_) => number += 1,
                Err(error) => break error,
            }
        };
        assert!(matches!(refusal, Error::Exhausted(_)), "{refusal}");
        assert_eq!(cluster.commit(0, keyed(0)).await, first);
        cluster.write(0, insert(number)).await;
        sleep(800 * SECOND).await;
        cluster.commit(0, keyed(number + 1)).await;
    });
}

fn keyed(number: u64) -> Write {
    Write { key: Some(IdempotencyKey::new(number.to_string(), number)), ..insert(number) }
}

async fn assert_remembered(cluster: &Cluster, node: NodeId, number: u64, commit: Commit) {
    let outcome = cluster.append(node, Record::Write(keyed(number))).await;
    assert_eq!(outcome, Ok(Outcome::KeyRepeated { commit }), "key {number}");
    let other = Write { key: Some(IdempotencyKey::new(number.to_string(), number + 1)), ..insert(number) };
    let outcome = cluster.append(node, Record::Write(other)).await;
    assert_eq!(outcome, Ok(Outcome::KeyReused { commit }), "key {number}");
}

async fn with_short_log(world: World, memory_bytes: usize, segment_bytes: u64) -> Cluster {
    let config =
        LogConfig { segment_bytes, retained_bytes: segment_bytes, ..LogConfig::new(placement(3, 3)) };
    Cluster::start_with(world, config, memory_bytes).await
}

fn let_trim(cluster: &Cluster, through: Commit) {
    (0..3).for_each(|node| cluster.log(node).report_durable(ALL_BUCKETS, through));
}

fn key_files(cluster: &Cluster, node: NodeId) -> Vec<String> {
    cluster.world.disk(node).files().into_iter().filter(|file| file.ends_with(".keys")).collect()
}

/// Files go only as the base moves. Once that is at the end of the log, all voters must have the same.
async fn files_when_trimmed(cluster: &Cluster) -> usize {
    for number in 0..20 {
        cluster.write(0, insert(number)).await;
    }
    let_trim(cluster, cluster.now(0).await);
    sleep(10 * SECOND).await;
    let files = [0, 1, 2].map(|node| key_files(cluster, node));
    assert!(files.iter().all(|it| *it == files[0]), "{files:?}");
    files[0].len()
}

/// Writes at a steady rate, and then has every voter learn the keys of the last ten minutes from the others.
fn sustain(memory_bytes: usize, per_second: u64, seconds: u32) {
    sim::run(1, async |world| {
        let mut cluster = with_short_log(world, memory_bytes, 1 << 20).await;
        let (started, mut commits) = (Instant::now(), Vec::new());
        for second in 1..=seconds {
            let numbers = commits.len() as u64..commits.len() as u64 + per_second;
            commits.extend(join_all(numbers.map(|number| cluster.write(0, keyed(number)))).await);
            let_trim(&cluster, cluster.log(0).known_commit());
            sleep_until(started + second * SECOND).await;
        }
        for node in 0..3 {
            cluster.world.kill(node);
            cluster.world.disk(node).wipe();
            cluster.restart(node).await;
            cluster.settle().await;
        }
        let first = started.elapsed().saturating_sub(PROMISED).as_secs() * per_second;
        let sample = (0..).zip(commits).skip(first as usize).step_by(per_second as usize + 1);
        join_all(sample.map(|(number, commit)| assert_remembered(&cluster, 1, number, commit))).await;
    });
}

#[test]
fn voters_hold_more_keys_than_would_fit_in_their_memory() {
    sustain(64 << 20, 100, 720);
}

#[test]
#[ignore = "it makes one and a half million commits"]
fn voters_of_256_mib_take_two_thousand_keys_a_second() {
    sustain(256 << 20, 2000, 780);
}

#[test]
fn no_fault_of_one_disk_loses_a_key_and_old_files_are_removed() {
    for seed in sim::seeds(0..4) {
        println!("HEXAD_SEEDS={seed}");
        sim::run(seed, async |world| {
            let mut cluster = with_short_log(world.clone(), 128 << 20, 500).await;
            let images = [0, 1, 2].map(|node| world.disk(node).image());
            let (random, mut written) = (world.random(), Vec::new());
            for _ in 0..20 {
                for _ in 0..10 {
                    written.push((Instant::now(), cluster.write(0, keyed(written.len() as u64)).await));
                }
                let_trim(&cluster, cluster.log(0).known_commit().saturating_sub(random.below(30)));
                let node = random.below(3) as NodeId;
                let disk = world.disk(node);
                match random.below(6) {
                    0 => drop(random.choose(&key_files(&cluster, node)).map(|file| disk.corrupt(file))),
                    fault => {
                        world.crash(node);
                        match fault {
                            1 | 2 => disk.wipe(),
                            3 => disk.restore(&images[node as usize]),
                            _ => {}
                        }
                        cluster.restart(node).await;
                        disk.stop_process_after(random.below(30));
                        sleep(2 * SECOND).await;
                        world.crash(node);
                        cluster.restart(node).await;
                    }
                }
                // Time for the scrub, and for the next keys to begin another file.
                sleep(61 * SECOND).await;
                cluster.settle().await;
                for (number, &(_, commit)) in
                    (0..).zip(&written).filter(|(_, (at, _))| at.elapsed() < PROMISED)
                {
                    assert_remembered(&cluster, node, number, commit).await;
                }
            }
            // Each file takes a minute of the log's clock, which loses time whenever the leader changes.
            assert!(files_when_trimmed(&cluster).await <= 11);
        });
    }
}

#[test]
fn the_files_of_eleven_minutes_are_kept() {
    sim::run(1, async |world| {
        let cluster = with_short_log(world, 128 << 20, 500).await;
        for number in 0..20 {
            sleep(61 * SECOND).await;
            cluster.write(0, keyed(number)).await;
        }
        assert_eq!(files_when_trimmed(&cluster).await, 10, "and the last key is not filed yet");
    });
}

#[test]
fn the_scrub_finds_a_damaged_file_of_keys_and_it_is_made_again() {
    for is_trimmed in [false, true] {
        sim::run(1, async |world| {
            let cluster = with_short_log(world, 128 << 20, 500).await;
            cluster.write(0, keyed(0)).await;
            sleep(61 * SECOND).await;
            for number in 1..30 {
                cluster.write(0, keyed(number)).await;
            }
            let_trim(&cluster, if is_trimmed { cluster.now(0).await } else { 0 });
            sleep(10 * SECOND).await;
            for node in 0..3 {
                let file = key_files(&cluster, node).remove(0);
                let read = || cluster.nodes[&node].0.disk.read(&file).unwrap();
                let sound = read();
                assert!(cluster.world.disk(node).corrupt(&file));
                sleep(60 * SECOND).await;
                assert_eq!(read(), sound, "{file} of node {node}");
            }
        });
    }
}

#[test]
fn a_jump_of_the_leaders_clock_expires_no_key() {
    sim::run(1, async |world| {
        let cluster = Cluster::start(world, 1, 1).await;
        let commit = cluster.write(0, keyed(1)).await;
        // To a process, a pause is a jump of its clock. A lone voter is still the leader after it.
        cluster.world.pause(0);
        sleep(900 * SECOND).await;
        cluster.world.resume(0);
        sleep(2 * SECOND).await;
        cluster.write(0, keyed(2)).await;
        assert_remembered(&cluster, 0, 1, commit).await;
    });
}

#[test]
fn a_write_and_the_look_up_of_its_key_take_one_round_between_them() {
    // The gaps of a large cluster whose reads wait for cores, and of one that is congested.
    assert_one_round_for_each_write(SECOND / 10, Duration::from_millis(60));
    assert_one_round_for_each_write(SECOND, Duration::from_millis(250));
}

fn assert_one_round_for_each_write(read_delay: Duration, gap: Duration) {
    sim::run(1, async |world| {
        let cluster = Cluster::start(world, 45, 3).await;
        (0..3).for_each(|node| cluster.log(node).give_way_to_reads(move || read_delay));
        let (log, started) = (cluster.log(0), Instant::now());
        for number in 0..20 {
            log.look_up_key(&number.to_string(), log.known_commit(), started + 10 * SECOND).await.unwrap();
            cluster.write(0, keyed(number)).await;
        }
        assert!((19 * gap..25 * gap).contains(&started.elapsed()), "{:?}", started.elapsed());
    });
}

#[test]
fn a_request_that_outlives_the_key_of_its_first_sending_is_refused() {
    sim::run(1, async |world| {
        let cluster = Cluster::start(world, 3, 3).await;
        let known = || cluster.log(2).known_commit();
        let look_up = async |name, sent_after| {
            cluster.log(2).look_up_key(name, sent_after, Instant::now() + 10 * SECOND).await
        };
        let before = known();
        let Ok(KeyState::Unused { through }) = look_up("1", before).await else { panic!("it is new") };
        let commit = cluster.write(0, keyed(1)).await;
        sleep(590 * SECOND).await;
        cluster.write(0, insert(0)).await;
        sleep(SECOND).await;
        let just_in_time = known();
        assert_eq!(look_up("1", just_in_time).await, Ok(KeyState::Used { commit, fingerprint: 1 }));

        sleep(200 * SECOND).await;
        let lately = known();
        cluster.write(0, keyed(2)).await;
        for sent_after in [before, just_in_time] {
            assert!(matches!(look_up("1", sent_after).await, Err(Error::Timeout(_))), "{sent_after}");
        }
        let held_up = Write { key: keyed(1).key.map(|key| key.unused_through(through)), ..keyed(1) };
        assert!(matches!(cluster.append(2, Record::Write(held_up)).await, Err(Error::Timeout(_))));

        // A new request is taken although the log was idle before it, and even if it then runs for ten minutes.
        let Ok(KeyState::Unused { through }) = look_up("3", lately).await else { panic!("it is new") };
        sleep(600 * SECOND).await;
        cluster.write(0, keyed(4)).await;
        cluster
            .write(2, Write { key: keyed(3).key.map(|key| key.unused_through(through)), ..keyed(3) })
            .await;
    });
}

/// What a write gets through node 2, half an hour after its key was looked up there. After five minutes comes the `event`.
fn outcome_of_long_write(
    event: impl AsyncFnOnce(&Cluster),
    check: impl FnOnce(Result<Outcome, Error>) -> bool,
) {
    sim::run(1, async |world| {
        let cluster = Cluster::start(world, 3, 3).await;
        let (log, soon) = (cluster.log(2), || Instant::now() + 10 * SECOND);
        let state = log.look_up_key("1", log.known_commit(), soon()).await.unwrap();
        let KeyState::Unused { through } = state else { panic!("it is new") };
        let _hold = log.hold_key("1", state);
        others_use_keys(&cluster, 10..15).await;
        event(&cluster).await;
        others_use_keys(&cluster, 15..40).await;
        let write = Write { key: keyed(1).key.map(|key| key.unused_through(through)), ..keyed(1) };
        let outcome = cluster.append(2, Record::Write(write)).await;
        assert!(check(outcome.clone()), "{outcome:?}");
    });
}

/// A write and a refusal for each number, a minute apart.
async fn others_use_keys(cluster: &Cluster, numbers: std::ops::Range<u64>) {
    for number in numbers {
        sleep(61 * SECOND).await;
        cluster.write(0, keyed(number)).await;
        let refused = format!("refused {number}");
        cluster.log(0).withdraw_sendings(&refused, Instant::now() + 10 * SECOND).await.unwrap();
    }
}

fn is_turned_away(outcome: Result<Outcome, Error>) -> bool {
    matches!(outcome, Err(Error::Timeout(reason)) if reason.contains("not applied now"))
}

#[test]
fn a_long_write_commits_although_keys_and_refusals_expire_meanwhile() {
    outcome_of_long_write(async |_| {}, |outcome| matches!(outcome, Ok(Outcome::Committed { .. })));
}

#[test]
fn a_long_write_commits_although_others_are_refused_faster_than_the_log_remembers() {
    let flood = async |cluster: &Cluster| {
        let (log, began) = (cluster.log(0), Instant::now());
        let refuse = async |number: u32| {
            log.withdraw_sendings(&format!("other {number}"), Instant::now() + 10 * SECOND).await.unwrap()
        };
        for first in (0..56_000).step_by(100) {
            join_all((first..first + 100).map(refuse)).await;
        }
        assert!(began.elapsed() < 25 * SECOND);
    };
    outcome_of_long_write(flood, |outcome| matches!(outcome, Ok(Outcome::Committed { .. })));
}

#[test]
fn a_long_write_does_not_commit_after_a_forgotten_sending() {
    outcome_of_long_write(async |cluster| _ = cluster.write(0, keyed(1)).await, is_turned_away);
}

#[test]
fn a_long_write_does_not_commit_after_a_forgotten_refusal() {
    let refuse = async |cluster: &Cluster| {
        cluster.log(0).withdraw_sendings("1", Instant::now() + 10 * SECOND).await.unwrap();
    };
    outcome_of_long_write(refuse, is_turned_away);
}

#[test]
fn a_long_write_does_not_commit_after_what_was_forgotten_during_its_pause() {
    for is_refused in [false, true] {
        let pause = async |cluster: &Cluster| {
            cluster.world.pause(2);
            sleep(10 * SECOND).await;
            if is_refused {
                cluster.log(0).withdraw_sendings("1", Instant::now() + 10 * SECOND).await.unwrap();
            } else {
                cluster.write(0, keyed(1)).await;
            }
            others_use_keys(cluster, 50..70).await;
            cluster.world.resume(2);
        };
        outcome_of_long_write(pause, is_turned_away);
    }
}

/// They are in several files and in the state, and the last is later than the commit that is asked for.
#[test]
fn the_keys_of_one_log_are_used_up_in_another() {
    const KEYS: u64 = 5;
    let mut found = Vec::new();
    let keyed = |number: u64| Write {
        key: Some(IdempotencyKey::new(number.to_string(), 2 + number)),
        ..insert(number)
    };
    let soon = || Instant::now() + 10 * SECOND;
    sim::run(1, async |world| {
        let (cluster, mut through) = (Cluster::start(world, 4, 3).await, 0);
        for number in 0..KEYS {
            sleep(61 * SECOND).await;
            through = cluster.write(0, keyed(number)).await;
        }
        cluster.write(0, keyed(KEYS)).await;
        let mut next = Some(0);
        while let Some(after) = next {
            let page = cluster.log(3).used_keys(after, through, soon()).await.unwrap();
            found.extend(page.keys);
            next = page.rest_after;
        }
    });
    assert_eq!(found.len() as u64, KEYS);
    sim::run(2, async |world| {
        let cluster = Cluster::start(world, 3, 3).await;
        cluster.log(0).use_keys(&found, soon()).await.unwrap();
        for number in 0..=KEYS {
            let outcome = cluster.append(1, Record::Write(keyed(number))).await.unwrap();
            assert_eq!(matches!(outcome, Outcome::KeyRepeated { .. }), number < KEYS, "{outcome:?}");
        }
    });
}
