//! Folders from another history. Every disk has gone back to an earlier moment, and a newer one then turns up.

use std::collections::BTreeMap;
use std::time::Duration;

use hexad_log::LoadRecord;
use hexad_model::NodeId;
use hexad_node::load::Call;
use hexad_node::testing::{TestCluster, TestConfig, count_rows, try_count_rows};
use hexad_runtime::sim::{DiskImage, World};
use tokio::time::{sleep, timeout};

use crate::for_each_seed;

const SECOND: Duration = Duration::from_secs(1);

/// How many writes each history takes after the two have parted.
#[derive(Debug, Clone, Copy)]
struct Shape {
    first: usize,
    second: usize,
}

/// The first history is behind, level and ahead. The longest trims its log past the commit at which they part.
const SHAPES: [Shape; 4] = [
    Shape { first: 3, second: 6 },
    Shape { first: 3, second: 300 },
    Shape { first: 3, second: 2 },
    Shape { first: 300, second: 1 },
];

async fn insert(cluster: &TestCluster, predicate: &str, count: usize) {
    for number in 0..count {
        let triple = [format!("<x:/{predicate}/{number}"), format!("<x:/{predicate}"), "<x:/o".into()];
        cluster.insert(1, &[triple]).await.unwrap();
    }
}

fn cut_power(cluster: &TestCluster) -> BTreeMap<NodeId, DiskImage> {
    let ids = 1..=cluster.config.nodes;
    ids.clone().for_each(|id| cluster.world.crash(id));
    ids.map(|id| (id, cluster.world.disk(id).image())).collect()
}

/// A node may refuse to start, or have to wait.
async fn start_on<'a>(cluster: &TestCluster, disks: impl IntoIterator<Item = (&'a NodeId, &'a DiskImage)>) {
    for (&id, image) in disks {
        cluster.world.crash(id);
        cluster.world.disk(id).restore(image);
        cluster.launch(id).await.unwrap();
    }
}

/// Leaves the cluster running in its second history. Gives the disks as they were before the two parted, and at the
/// end of the first, which has the later layout.
async fn fork(
    world: &World,
    config: TestConfig,
    shape: Shape,
) -> (TestCluster, [BTreeMap<NodeId, DiskImage>; 2]) {
    let cluster = TestCluster::start_with(world, config).await;
    insert(&cluster, "common", 2).await;
    sleep(3 * SECOND).await;
    let common = cut_power(&cluster);
    start_on(&cluster, &common).await;
    cluster.wait_ready().await;
    insert(&cluster, "first", shape.first).await;
    LoadRecord::Open { token: 1 }.answer(&cluster.node(1)).await.unwrap();
    sleep(3 * SECOND).await;
    let first = cut_power(&cluster);

    start_on(&cluster, &common).await;
    cluster.wait_ready().await;
    insert(&cluster, "second", shape.second).await;
    sleep(10 * SECOND).await;
    (cluster, [common, first])
}

async fn assert_second_history(cluster: &TestCluster, count: usize) {
    for node in cluster.running() {
        assert_eq!(count_rows(&node, "?s <second> ?o").await, count);
        assert_eq!(count_rows(&node, "?s <first> ?o").await, 0);
    }
}

#[test]
fn a_folder_of_another_history_does_not_start_beside_a_quorum_and_no_file_changes() {
    // Node 3 votes, and node 6 does not.
    for (shape, id) in SHAPES.into_iter().flat_map(|shape| [(shape, 3), (shape, 6)]) {
        for_each_seed(async |world| {
            let (cluster, [_, first]) = fork(world, TestConfig::with_three_voters(id), shape).await;
            world.crash(id);
            world.disk(id).restore(&first[&id]);
            let files = world.disk(id).contents();
            let refusal = cluster.restart(id).await.err().expect("it is refused").to_string();
            assert!(refusal.contains("different histories, which part at commit"), "{shape:?}: {refusal}");
            assert!(world.disk(id).contents() == files, "{shape:?}: a file has changed");
            insert(&cluster, "later", 1).await;
            assert_second_history(&cluster, shape.second).await;
        });
    }
}

/// It starts behind a cut, so nobody can tell it at once. Only its replicas, or only its log, may show what it is.
#[test]
fn a_folder_of_another_history_answers_nothing_and_stops_on_first_contact() {
    for (shape, removed) in
        SHAPES.into_iter().flat_map(|it| [(it, None), (it, Some("log")), (it, Some("shards"))])
    {
        for_each_seed(async |world| {
            let (cluster, [_, first]) = fork(world, TestConfig::new(3), shape).await;
            world.crash(3);
            world.disk(3).restore(&first[&3]);
            removed.iter().for_each(|folder| world.start(3).disk.remove_dir(folder).unwrap());
            world.isolate(3);
            let stranger = cluster.restart(3).await.unwrap();
            sleep(3 * SECOND).await;
            let files = world.disk(3).contents();

            world.heal();
            let reason = tokio::select! {
                biased;
                reason = timeout(10 * SECOND, stranger.env().halted()) => reason.expect("it stops"),
                Ok(rows) = try_count_rows(&stranger, "?s ?p ?o") => panic!("{shape:?}: it answered {rows} rows"),
            };
            assert!(reason.to_string().contains("Move this folder aside and keep it"), "{reason}");
            assert!(world.disk(3).contents() == files, "{shape:?}: a file has changed");
            assert_second_history(&cluster, shape.second).await;
        });
    }
}

/// No store has flushed since the histories parted, so only the log shows it. A flush was cut short in each of them.
#[test]
fn a_folder_of_another_history_keeps_its_files_if_only_its_log_shows_that_or_it_starts_behind_a_cut() {
    for is_cut_off in [false, true] {
        for_each_seed(async |world| {
            let (cluster, [common, first]) = fork(world, TestConfig::new(3), SHAPES[0]).await;
            world.crash(3);
            world.disk(3).restore(&first[&3]);
            let mut added = world.disk(3).contents();
            added.retain(|path, _| path.starts_with("log/voter/"));
            world.disk(3).restore(&common[&3]);
            let disk = world.start(3).disk;
            disk.remove_dir("log/voter").and_then(|()| disk.create_dir("log/voter")).unwrap();
            let stores = disk.list("shards").unwrap();
            added.extend(stores.iter().map(|store| (format!("shards/{store}/00009999.run"), vec![1])));
            added.iter().for_each(|(path, bytes)| disk.write_atomically(path, bytes).unwrap());
            let files = world.disk(3).contents();

            if is_cut_off {
                world.isolate(3);
                let stranger = cluster.restart(3).await.unwrap();
                sleep(10 * SECOND).await;
                world.heal();
                timeout(10 * SECOND, stranger.env().halted()).await.expect("it stops");
            } else {
                let refusal = cluster.restart(3).await.err().expect("it is refused").to_string();
                assert!(refusal.contains("different histories"), "{refusal}");
            }
            let mut changed = world.disk(3).contents();
            assert_eq!(Vec::from_iter(changed.keys()), Vec::from_iter(files.keys()));
            changed.retain(|path, bytes| files[path] != *bytes);
            assert!(changed.is_empty(), "{:?} have changed", changed.keys());
        });
    }
}

/// Neither the longer history nor the later layout wins. Node 2 may be from before they parted, and so reach both.
#[test]
fn at_a_cold_start_on_two_histories_all_wait_until_one_is_moved_aside() {
    for (shape, is_one_older) in SHAPES.into_iter().flat_map(|shape| [(shape, false), (shape, true)]) {
        for_each_seed(async |world| {
            let (cluster, [common, first]) = fork(world, TestConfig::new(3), shape).await;
            let second = cut_power(&cluster);
            let middle = if is_one_older { &common[&2] } else { &second[&2] };
            start_on(&cluster, [(&1, &second[&1]), (&2, middle), (&3, &first[&3])]).await;
            sleep(10 * SECOND).await;
            for node in cluster.running() {
                let refusal = try_count_rows(&node, "?s ?p ?o").await.unwrap_err().to_string();
                assert!(refusal.contains("different histories"), "{shape:?}: {refusal}");
            }

            let disks = cut_power(&cluster);
            // The older folder may have taken the layout of either side.
            let middle = if is_one_older { &common[&2] } else { &disks[&2] };
            start_on(
                &cluster.replacing_lost_disks(),
                [(&1, &disks[&1]), (&2, middle), (&3, &DiskImage::default())],
            )
            .await;
            cluster.wait_ready().await;
            assert_second_history(&cluster, shape.second).await;
        });
    }
}

#[test]
fn a_recovery_refuses_folders_of_two_histories_although_the_log_has_been_trimmed() {
    for_each_seed(async |world| {
        let (cluster, [_, first]) = fork(world, TestConfig::new(3), SHAPES[1]).await;
        cut_power(&cluster);
        world.disk(3).restore(&first[&3]);
        world.start(1).disk.remove_dir("shards").unwrap();
        let reports = [1, 3].map(|id| hexad_node::recovery::inspect(&world.start(id)).unwrap().unwrap());
        let refusal = hexad_node::recovery::Plan::new(&reports).expect_err("it is refused").to_string();
        assert!(refusal.contains("hold different commits"), "{refusal}");
    });
}
