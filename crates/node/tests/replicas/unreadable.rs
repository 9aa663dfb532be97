//! A replica's files are not deleted because they could not be read.

use std::time::Duration;

use futures::future::join_all;
use hexad_model::{Error, NodeId};
use hexad_node::testing::{TestCluster, count_rows, try_count_rows};
use hexad_runtime::sim::{DiskImage, ReadFaults, World};
use tokio::time::sleep;

use xxhash_rust::xxh3::xxh3_64;

use crate::damage::runs_of;
use crate::for_each_seed;
use crate::lagging_zone::{recover, start_and_read, write, written};

const TRIPLES: usize = 2000;

/// A cluster whose replicas have synced some triples, which its log no longer holds.
async fn filled_cluster(world: &World, nodes: u32) -> TestCluster {
    let cluster = TestCluster::start(world, nodes).await;
    let triples: Vec<_> =
        (0..TRIPLES).map(|it| [format!("<x:/s{it}"), "<x:/p".into(), "<x:/o".into()]).collect();
    for some in triples.chunks(100) {
        cluster.insert(1, some).await.unwrap();
    }
    sleep(Duration::from_secs(10)).await;
    cluster
}

fn file_ending_with(world: &World, node: NodeId, suffix: &str) -> String {
    world.disk(node).files().into_iter().find(|file| file.ends_with(suffix)).unwrap()
}

#[test]
fn the_only_copy_is_tried_again_for_as_long_as_reads_fail() {
    for_each_seed(async |world| {
        let cluster = filled_cluster(world, 1).await;
        // Of the dictionary, since an ordering would be built again from another.
        world.disk(1).fail_reads(ReadFaults::File(runs_of(world, 1, None).remove(0)));
        let node = cluster.restart(1).await.unwrap();
        sleep(Duration::from_secs(30)).await;
        assert!(!node.is_ready());
        world.disk(1).fail_reads(ReadFaults::None);
        cluster.wait_ready().await;
        assert_eq!(count_rows(&node, "?s ?p ?o").await, TRIPLES);
    });
}

#[test]
fn a_replica_on_a_bad_sector_is_replaced_by_a_copy() {
    for_each_seed(async |world| {
        let cluster = filled_cluster(world, 3).await;
        let run = file_ending_with(world, 1, ".run");
        world.disk(1).fail_reads(ReadFaults::File(run.clone()));
        cluster.wait_until("it has been replaced", || !world.disk(1).files().contains(&run)).await;
        cluster.wait_ready().await;
        assert_eq!(count_rows(&cluster.node(1), "?s ?p ?o").await, TRIPLES);
    });
}

/// Node 1 cannot read its replica for a while, and the only peer that lends it one is too far behind the log.
#[test]
fn a_replica_that_cannot_be_read_is_not_given_up_for_an_older_copy() {
    for_each_seed(async |world| {
        let cluster = filled_cluster(world, 3).await;
        world.kill(3);
        for round in 0..40 {
            let triples: Vec<_> =
                (0..100).map(|it| [format!("<x:/t{round}/{it}"), "<x:/p".into(), "<x:/o".into()]).collect();
            cluster.insert(1, &triples).await.unwrap();
        }
        sleep(Duration::from_secs(10)).await;
        let (shard, durable) =
            cluster.node(1).status().replicas.iter().map(|it| (it.shard, it.durable)).next().unwrap();
        for node in [1, 2] {
            world.disk(node).fail_reads(ReadFaults::File(file_ending_with(world, node, "manifest")));
            cluster.restart(node).await.unwrap();
        }
        cluster.restart(3).await.unwrap();
        let has_old_copy = |node| cluster.node(node).replicas().applied(shard).is_some_and(|it| it < durable);
        cluster.wait_until("both have copied the old replica", || has_old_copy(1) && has_old_copy(2)).await;
        sleep(Duration::from_secs(10)).await;

        cluster.restart(1).await.unwrap();
        world.disk(1).fail_reads(ReadFaults::None);
        cluster.wait_ready().await;
        assert_eq!(count_rows(&cluster.node(3), "?s ?p ?o").await, TRIPLES + 4000);
    });
}

/// Every log has gone back to before the last write, and so has every replica but node 1's.
#[test]
fn a_passing_read_error_does_not_hide_the_only_replica_that_has_a_write() {
    for_each_seed(async |world| {
        let cluster = TestCluster::start(world, 3).await;
        write(&cluster, 0..2).await;
        let (mut old_log, images) = (world.disk(1).contents(), [2, 3].map(|id| (id, world.disk(id).image())));
        write(&cluster, 2..3).await;
        (1..=3).for_each(|node| world.crash(node));
        images.iter().for_each(|(id, image)| world.disk(*id).restore(image));
        let disk = world.start(1).disk;
        disk.remove_dir("log/voter").and_then(|()| disk.create_dir("log/voter")).unwrap();
        old_log.retain(|path, _| path.starts_with("log/voter/"));
        old_log.iter().for_each(|(path, bytes)| disk.write_atomically(path, bytes).unwrap());

        world.disk(1).fail_reads(ReadFaults::File(file_ending_with(world, 1, "manifest")));
        let mend = async {
            sleep(Duration::from_millis(1500)).await;
            world.disk(1).fail_reads(ReadFaults::None);
        };
        tokio::join!(join_all([1, 2, 3].map(|node| cluster.launch(node))), mend);
        sleep(Duration::from_secs(10)).await;
        assert!(try_count_rows(&cluster.node(2), "?s ?p ?o").await.is_err(), "it went on without the write");

        (1..=3).for_each(|node| world.crash(node));
        recover(&cluster, &[1, 2, 3]);
        assert_eq!(start_and_read(&cluster, &[1, 2, 3]).await, written(0..3));
    });
}

/// Gives both copies in a manifest the version 99, and their checksums with it.
fn give_newer_format(file: &mut [u8]) {
    for copy in file.chunks_mut(file.len() / 2) {
        let (body, checksum) = copy.split_last_chunk_mut().unwrap();
        body[body.windows(8).position(|it| it == b"manifest").unwrap() + 8] = 99;
        *checksum = xxh3_64(body).to_le_bytes();
    }
}

#[test]
fn a_manifest_of_an_unknown_format_stops_the_node_and_is_not_replaced() {
    for_each_seed(async |world| {
        let cluster = filled_cluster(world, 3).await;
        let manifest = file_ending_with(world, 1, "manifest");
        world.kill(1);
        world.disk(1).edit(&manifest, |bytes| give_newer_format(bytes));
        let before = world.disk(1).contents()[&manifest].clone();
        let node = cluster.restart(1).await.unwrap();
        assert!(matches!(node.env().halted().await, Error::UnknownFormat(_)));
        assert!(!world.is_running(1));
        assert_eq!(world.disk(1).contents()[&manifest], before);
    });
}

/// A stopped cluster with every kind of file, and the images of its disks.
async fn stopped_cluster(world: &World, nodes: u32) -> (TestCluster, Vec<DiskImage>) {
    let cluster = TestCluster::start(world, nodes).await;
    for round in 0..2 {
        write(&cluster, 2 * round..2 * round + 2).await;
        (1..=nodes).for_each(|node| world.crash(node));
        join_all((1..=nodes).map(|node| cluster.launch(node))).await;
        cluster.wait_ready().await;
    }
    write(&cluster, 4..5).await;
    (1..=nodes).for_each(|node| world.crash(node));
    (cluster, (1..=nodes).map(|node| world.disk(node).image()).collect())
}

#[test]
fn a_restarted_cluster_serves_and_heals_whichever_file_of_one_node_cannot_be_read() {
    for nodes in [2, 3] {
        for_each_seed(async |world| {
            let (cluster, images) = stopped_cluster(world, nodes).await;
            let mut files = world.disk(nodes).files();
            // One of each kind.
            files.dedup_by_key(|file| file.replace(char::is_numeric, ""));
            assert!(files.iter().any(|file| file == "log/layout"), "{files:?}");
            for file in files {
                println!("{file}");
                (1..=nodes).for_each(|node| world.crash(node));
                (1..).zip(&images).for_each(|(node, image)| world.disk(node).restore(image));
                world.disk(nodes).fail_reads(ReadFaults::File(file));
                let starts = join_all((1..=nodes).map(|node| cluster.restart(node))).await;
                let started = Vec::from_iter(starts.into_iter().map(Result::unwrap));
                sleep(Duration::from_secs(if nodes == 3 { 15 } else { 60 })).await;
                assert_eq!(count_rows(&started[0], "?s ?p ?o").await, written(0..5).len());

                // It has caught up, and counts for a write again.
                cluster.wait_ready().await;
                if nodes == 3 {
                    world.crash(1);
                }
                write(&cluster, 5..6).await;
                assert_eq!(count_rows(&cluster.node(nodes), "?s ?p ?o").await, written(0..6).len());
            }
        });
    }
}

/// The others have come back on old disks, so the log that cannot be read is the only one with the last write.
#[test]
fn the_log_does_not_go_on_without_entries_that_only_an_unreadable_file_has() {
    for_each_seed(async |world| {
        let (cluster, images) = stopped_cluster(world, 3).await;
        join_all([1, 2, 3].map(|node| cluster.launch(node))).await;
        cluster.wait_ready().await;
        write(&cluster, 5..6).await;
        (1..=3).for_each(|node| world.crash(node));
        [1, 2].into_iter().for_each(|node| world.disk(node).restore(&images[node as usize - 1]));
        let segment = world.disk(3).files().into_iter().rfind(|file| file.ends_with(".segment"));
        world.disk(3).fail_reads(ReadFaults::File(segment.unwrap()));
        join_all([1, 2, 3].map(|node| cluster.launch(node))).await;
        sleep(Duration::from_secs(90)).await;
        assert!(try_count_rows(&cluster.node(1), "?s ?p ?o").await.is_err(), "it went on without the write");

        world.disk(3).fail_reads(ReadFaults::None);
        cluster.wait_ready().await;
        assert_eq!(count_rows(&cluster.node(1), "?s ?p ?o").await, written(0..6).len());
    });
}

/// As above, but nothing outside `log/voter` shows the write, and the note cannot be read either.
#[test]
fn the_log_does_not_go_on_beside_a_voter_that_cannot_read_its_note() {
    for_each_seed(async |world| {
        let cluster = TestCluster::start(world, 3).await;
        write(&cluster, 0..1).await;
        let images = [1, 2].map(|node| world.disk(node).image());
        let old_files = world.disk(3).contents();
        cluster.insert(2, &Vec::from_iter(written(1..2))).await.unwrap();
        sleep(Duration::from_millis(50)).await;
        (1..=3).for_each(|node| world.crash(node));
        (1..).zip(&images).for_each(|(node, image)| world.disk(node).restore(image));
        let disk = world.start(3).disk;
        for file in world.disk(3).files().iter().filter(|file| !file.starts_with("log/voter/")) {
            disk.remove(file).unwrap();
        }
        for (file, bytes) in old_files.iter().filter(|(file, _)| !file.starts_with("log/voter/")) {
            disk.write_atomically(file, bytes).unwrap();
        }
        ["log/voter/last-synced", "log/voter/committed"]
            .into_iter()
            .for_each(|file| disk.remove(file).unwrap());
        disk.sync_dir("log/voter").unwrap();
        world.disk(3).fail_reads(ReadFaults::File("log/voter/synced".into()));
        join_all([1, 2, 3].map(|node| cluster.launch(node))).await;
        sleep(Duration::from_secs(90)).await;
        assert!(try_count_rows(&cluster.node(1), "?s ?p ?o").await.is_err(), "it went on without the write");

        world.disk(3).fail_reads(ReadFaults::None);
        cluster.wait_ready().await;
        assert_eq!(count_rows(&cluster.node(1), "?s ?p ?o").await, written(0..2).len());
    });
}
