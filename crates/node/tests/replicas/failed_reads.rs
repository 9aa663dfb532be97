//! What could not be read proves nothing. Each read of a recovery or of its undoing fails in turn, and the step must then
//! fail or come to the same result.

use std::fmt::Debug;
use std::time::Duration;

use hexad_model::{Error, NodeId, Order, Result};
use hexad_node::recovery::undo::{Undo, may_hold_writes, orders_since, write_since};
use hexad_node::recovery::{Plan, SetAside, inspect, inspect_beside};
use hexad_node::testing::{TestCluster, TestConfig, count_rows};
use hexad_runtime::sim::{self, ReadFaults, World};
use tokio::time::sleep;

use crate::damage::runs_of;
use crate::membership::{recover, write};

const LONG: Duration = Duration::from_secs(10);

/// Runs `step` once for each of its reads from the disk of `node`, which then fails. Gives its result without a fault.
fn with_each_read_failing<T: PartialEq + Debug>(
    world: &World,
    node: NodeId,
    step: impl Fn() -> Result<T>,
) -> T {
    let expected = step().unwrap();
    for reads in 0.. {
        world.disk(node).fail_reads(ReadFaults::OnceAfter(reads));
        match step() {
            Err(Error::Disk(_)) => {}
            outcome => assert_eq!(outcome.as_ref(), Ok(&expected), "read {reads} has failed"),
        }
        if world.disk(node).fail_reads(ReadFaults::None) != ReadFaults::None {
            assert!(reads > 0, "the step reads nothing");
            break;
        }
    }
    expected
}

/// Node 1 lacks the second write. All nodes are stopped.
async fn cluster_whose_first_zone_lags(world: &World) -> TestCluster {
    let cluster = TestCluster::start(world, 3).await;
    write(&cluster, 1, "early").await.unwrap();
    sleep(LONG).await;
    world.crash(1);
    write(&cluster, 2, "late").await.unwrap();
    sleep(LONG).await;
    [2, 3].into_iter().for_each(|node| world.crash(node));
    cluster
}

/// Node 1 has been recovered alone, has taken a write, and is stopped.
async fn recovered_zone_with_a_write(world: &World) {
    let cluster = cluster_whose_first_zone_lags(world).await;
    recover(world, 1, true);
    cluster.restart(1).await.unwrap();
    write(&cluster, 1, "since").await.unwrap();
    sleep(LONG).await;
    world.crash(1);
}

fn last_segment(world: &World, node: NodeId) -> String {
    let mut files = world.disk(node).files().into_iter();
    files.rfind(|file| file.starts_with("log/voter/") && file.ends_with(".segment")).unwrap()
}

fn damage_entry_with(world: &World, node: NodeId, text: &str) {
    world.disk(node).edit(last_segment(world, node), |bytes| {
        let at = bytes.windows(text.len()).position(|it| it == text.as_bytes()).unwrap();
        bytes[at] ^= 1;
    });
}

#[test]
fn no_failed_read_hides_the_later_write_of_a_folder_that_is_set_aside() {
    sim::run(1, async |world| {
        cluster_whose_first_zone_lags(&world).await;
        let plan = Plan::new(&[inspect(&world.start(1)).unwrap().unwrap()]).unwrap();
        let disks = [2, 3].map(|node| world.start(node).disk);
        let losses = with_each_read_failing(&world, 2, || {
            let folders = disks.iter().map(|disk| Ok(SetAside::read(disk)?.unwrap()));
            plan.losses_in(&folders.collect::<Result<Vec<_>>>()?)
        });
        assert_eq!(losses.len(), 2, "{losses:?}");
    });
}

#[test]
fn no_failed_read_hides_a_write_from_an_undoing() {
    sim::run(1, async |world| {
        recovered_zone_with_a_write(&world).await;
        let disk = world.start(1).disk;
        let (written, ..) = with_each_read_failing(&world, 1, || {
            let undo = Undo::plan(&disk, 2)?;
            let orders = orders_since([(&disk, &undo)].into_iter(), 2)?;
            Ok((write_since(&disk, 2)?, may_hold_writes(&[&disk], 2)?, orders, undo.withdrawn_in(&disk)?))
        });
        assert!(written.is_some());
    });
}

#[test]
fn an_undoing_that_a_failed_read_cuts_short_puts_back_the_same_files() {
    sim::run(1, async |world| {
        recovered_zone_with_a_write(&world).await;
        let (image, undo) = (world.disk(1).image(), |disk| Undo::plan(&disk, 2)?.apply(&disk));
        with_each_read_failing(&world, 1, || {
            world.kill(1);
            world.disk(1).restore(&image);
            undo(world.start(1).disk).or_else(|_| undo(world.start(1).disk))?;
            let mut files = world.disk(1).contents();
            files.retain(|path, _| {
                !path.starts_with("undone-recovery") && !path.starts_with("before-recovery")
            });
            Ok(files)
        });
    });
}

#[test]
fn a_damaged_log_does_not_show_an_undoing_that_there_was_no_write() {
    let damages: [fn(&World); 4] = [
        |world| damage_entry_with(world, 1, "since"),
        |world| _ = world.disk(1).edit(last_segment(world, 1), Vec::clear),
        |world| world.start(1).disk.remove(last_segment(world, 1)).unwrap(),
        |world| {
            let files =
                [&last_segment(world, 1), "log/voter/synced", "log/voter/last-synced", "log/voter/committed"];
            files.into_iter().for_each(|file| world.start(1).disk.remove(file).unwrap());
        },
    ];
    for (number, damage) in damages.into_iter().enumerate() {
        sim::run(1, async |world| {
            recovered_zone_with_a_write(&world).await;
            damage(&world);
            assert_eq!(may_hold_writes(&[&world.start(1).disk], 2), Ok(Some(1)), "damage {number}");
        });
    }
}

/// The log is gone, so the dictionaries alone say which ids are in use.
#[test]
fn no_failed_read_changes_the_report_on_a_store_that_is_mended() {
    let damages: [fn(&World); 3] = [
        |world| _ = world.disk(1).corrupt(runs_of(world, 1, Some(Order::Spo)).remove(0)),
        |world| _ = world.disk(1).edit(runs_of(world, 1, None).remove(0), Vec::clear),
        |world| {
            for (node, at) in [(1, 100), (2, 30_000)] {
                world.disk(node).edit(runs_of(world, node, None).remove(0), |bytes| {
                    let at = at.min(bytes.len() / 2);
                    bytes[at] ^= 1;
                });
            }
        },
    ];
    for damage in damages {
        sim::run(1, async |world| {
            let config = TestConfig { shards: Some(1), ..TestConfig::new(3) };
            let cluster = TestCluster::start_with(&world, config).await;
            let triple = |number| [format!("<x:/s{number}"), "<x:/p".into(), format!("<x:/o{number}")];
            cluster.insert(1, &Vec::from_iter((0..600).map(triple))).await.unwrap();
            sleep(LONG).await;
            (1..=3).for_each(|node| world.crash(node));
            damage(&world);
            let (env, donors) = (world.start(1), [world.start(2).disk.read_only()]);
            env.disk.remove_dir("log/voter").unwrap();

            let report = inspect_beside(&env, &donors).unwrap().unwrap();
            assert_eq!(report.repairable_damage().count(), 1);
            let is_same = || Ok(inspect_beside(&env, &donors)?.unwrap().is_same_as(&report));
            assert!(with_each_read_failing(&world, 1, is_same));

            let (plan, image) = (Plan::new(std::slice::from_ref(&report)).unwrap(), world.disk(1).image());
            with_each_read_failing(&world, 1, || {
                world.kill(1);
                world.disk(1).restore(&image);
                plan.apply_with_logs(&world.start(1), &report, &donors)?;
                let mut files = world.disk(1).contents();
                files.retain(|path, _| path.starts_with("shards/"));
                Ok(files)
            });
        });
    }
}

#[test]
fn an_old_voter_whose_later_write_cannot_be_read_still_stops_a_recovered_zone() {
    let faults: [fn(&World); 4] = [
        |world| {
            let files =
                [&last_segment(world, 2), "log/voter/synced", "log/voter/last-synced", "log/voter/committed"];
            files.into_iter().for_each(|file| _ = world.disk(2).edit(file, |bytes| bytes.fill(0)));
        },
        // The segment cannot be opened.
        |world| {
            let (disk, segment) = (world.start(2).disk, last_segment(world, 2));
            disk.remove(&segment).and_then(|()| disk.create_dir(&segment)).unwrap();
        },
        |world| damage_entry_with(world, 2, "late"),
        |world| _ = world.disk(2).fail_reads(ReadFaults::File(last_segment(world, 2))),
    ];
    for fault in faults {
        sim::run(1, async |world| {
            let cluster = cluster_whose_first_zone_lags(&world).await;
            recover(&world, 1, true);
            assert_eq!(count_rows(&cluster.restart(1).await.unwrap(), "?s ?p ?o").await, 1);
            fault(&world);
            assert!(cluster.restart(2).await.is_err());
            sleep(LONG).await;
            assert!(!world.is_running(1), "it answers without the later write");
        });
    }
}

/// Of the second write, node 2 has only its notes left. The layout of its leader is lost.
#[test]
fn a_commit_of_a_leader_whose_layout_is_lost_gets_no_number() {
    sim::run(1, async |world| {
        let cluster = TestCluster::start(&world, 3).await;
        write(&cluster, 1, "early").await.unwrap();
        sleep(LONG).await;
        let old_layout = world.disk(2).contents()["log/layout"].clone();
        let old_survivor = world.disk(1).image();
        cluster.restart(cluster.leader().unwrap()).await.unwrap();
        cluster.wait_ready().await;
        write(&cluster, 2, "late").await.unwrap();
        sleep(LONG).await;
        (1..=3).for_each(|node| world.crash(node));
        world.disk(1).restore(&old_survivor);
        world.disk(2).edit("log/layout", |bytes| *bytes = old_layout);
        let env = world.start(2);
        ["log/voter", "shards"].into_iter().for_each(|folder| env.disk.remove_dir(folder).unwrap());

        let reports = [&world.start(1), &env].map(|env| inspect(env).unwrap().unwrap());
        let plan = Plan::new(&reports).unwrap();
        assert!(plan.newest_seen > plan.commit);
        assert_eq!(plan.newest_seen_number, None);
        let set_aside = SetAside::read(&env.disk).unwrap().unwrap();
        let losses = Plan::new(&reports[..1]).unwrap().losses_in(&[set_aside]).unwrap();
        assert!(losses[0].contains("a later leader"), "{losses:?}");
    });
}
