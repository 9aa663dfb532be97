//! Star files: they save a query its trip for text, and no answer depends on them.

use std::collections::BTreeSet;
use std::time::Duration;

use hexad_log::{LoadOutcome, LoadRecord};
use hexad_model::{AnswerRows, NodeId, Result};
use hexad_node::load::{Call, Upload};
use hexad_node::testing::{TestCluster, TestConfig, query_request};
use hexad_node::{AnswerSink, Node, PlacementOrder, QueryRequest, ReadScope, SnapshotChoice};
use hexad_runtime::sim::{self, World};
use tokio::time::{Instant, sleep};

use crate::{for_each_seed, purge};

const ONE_WAY: Duration = Duration::from_millis(4);
const THINGS: usize = 60;
const SHARDS: usize = 6;

type Rows = BTreeSet<Vec<String>>;

fn star(thing: usize) -> Vec<[String; 3]> {
    let triple =
        |predicate: &str, object: String| [format!("<x:/t{thing}"), format!("<x:/{predicate}"), object];
    let links = (1..5).map(|step| triple("link", format!("<x:/t{}", (thing + 7 * step) % THINGS)));
    let texts = ["key", "label", "note"].map(|it| triple(it, format!("\"{it} of {thing}")));
    links.chain(texts).collect()
}

fn page(triples: &[[String; 3]]) -> Rows {
    triples.iter().map(|triple| triple.to_vec()).collect()
}

fn page_query(thing: usize) -> String {
    format!("SELECT ?s ?p ?o {{ ?s <key> 'key of {thing}'; ?p ?o }}")
}

async fn rows_at(node: &Node, query: &str, snapshot: SnapshotChoice) -> Rows {
    struct Texts(Rows);
    impl AnswerSink for Texts {
        async fn rows(&mut self, rows: AnswerRows) -> Result<()> {
            let text = |cell: &u32| rows.terms.get(*cell as usize).encoded().to_owned();
            self.0.extend(rows.cells.chunks(rows.width).map(|row| row.iter().map(text).collect()));
            Ok(())
        }
    }
    let request =
        QueryRequest { scope: ReadScope { snapshot, ..ReadScope::LATEST }, ..query_request(node, query) };
    node.query(request, || Ok(Texts(Rows::new()))).await.unwrap().sink.0
}

async fn rows(node: &Node, query: &str) -> Rows {
    rows_at(node, query, SnapshotChoice::Latest).await
}

fn star_files(world: &World, node: NodeId) -> Vec<String> {
    world.disk(node).files().into_iter().filter(|path| path.ends_with(".stars")).collect()
}

async fn wait_for_stars(cluster: &TestCluster) {
    sleep(Duration::from_secs(6)).await;
    let are_done = |node: &std::sync::Arc<Node>| node.replicas().star_stats().waiting_entries == 0;
    cluster.wait_until("the star files are written", || cluster.running().iter().all(are_done)).await;
}

async fn cluster(world: &World, nodes: u32, star_files_shards_min: usize) -> TestCluster {
    let mut config = TestConfig { shards: Some(SHARDS), ..TestConfig::new(nodes) };
    config.settings.star_files_shards_min = Some(star_files_shards_min);
    let cluster = TestCluster::start_with(world, config).await;
    cluster.insert(1, &Vec::from_iter((0..THINGS).flat_map(star))).await.unwrap();
    wait_for_stars(&cluster).await;
    cluster
}

async fn check_pages(node: &Node) {
    for thing in 0..THINGS {
        assert_eq!(rows(node, &page_query(thing)).await, page(&star(thing)));
    }
}

/// The most that a query about any thing takes, once the node knows the predicates.
fn round_trips(shards_min: usize, query: impl Fn(usize) -> String, expected: impl Fn(usize) -> Rows) -> u32 {
    sim::run(1, async |world| {
        let node = cluster(&world, 18, shards_min).await.node(17);
        rows(&node, "SELECT (COUNT(*) AS ?n) { ?s <key> ?o }").await;
        world.fix_delay(ONE_WAY);
        let mut most = Duration::ZERO;
        for thing in 0..THINGS / 2 {
            let began = Instant::now();
            assert_eq!(rows(&node, &query(thing)).await, expected(thing));
            most = most.max(if thing < 8 { Duration::ZERO } else { began.elapsed() });
        }
        most.div_duration_f64(2 * ONE_WAY) as u32
    })
}

#[test]
fn a_page_takes_no_trip_for_its_text() {
    assert_eq!([SHARDS, SHARDS + 1].map(|it| round_trips(it, page_query, |it| page(&star(it)))), [2, 3]);
}

#[test]
fn an_earlier_stage_brings_its_text_and_a_filter_reads_its_own() {
    let query = |it| {
        format!(
            "SELECT ?l ?n {{ <t{it}> <label> ?l; <link> ?t . ?t <note> ?n; <label> ?m FILTER(CONTAINS(?m, 'of')) }}"
        )
    };
    let expected = |it| {
        let row =
            |step: usize| vec![format!("\"label of {it}"), format!("\"note of {}", (it + 7 * step) % THINGS)];
        (1..5).map(row).collect()
    };
    assert_eq!([SHARDS, SHARDS + 1].map(|it| round_trips(it, query, expected)), [2, 4]);
}

#[test]
fn a_narrow_cluster_writes_none() {
    sim::run(1, async |world| {
        cluster(&world, 3, SHARDS + 1).await;
        sleep(Duration::from_secs(60)).await;
        assert!((1..=3).all(|node| star_files(&world, node).is_empty()));
    });
}

#[test]
fn by_default_none_is_written_and_those_that_are_there_go() {
    sim::run(1, async |world| {
        let mut config = TestConfig { shards: Some(32), ..TestConfig::new(3) };
        let by_default = config.settings.star_files_shards_min.replace(32);
        let mut cluster = TestCluster::start_with(&world, config).await;
        cluster.insert(1, &Vec::from_iter((0..THINGS).flat_map(star))).await.unwrap();
        wait_for_stars(&cluster).await;
        assert!(!star_files(&world, 1).is_empty());
        cluster.config.settings.star_files_shards_min = by_default;
        world.kill(1);
        cluster.restart(1).await.unwrap();
        sleep(Duration::from_secs(60)).await;
        assert_eq!(star_files(&world, 1), [""; 0]);
        check_pages(&cluster.node(1)).await;
    });
}

#[test]
fn every_snapshot_has_its_own_triples_before_and_after_the_files_are_written_again() {
    for_each_seed(async |world| {
        let cluster = cluster(world, 3, SHARDS).await;
        let (node, old_files) = (cluster.node(1), star_files(world, 1));
        let past = node.log().read_commit().await.unwrap();
        let changed = |thing: usize| {
            let mut triples = star(thing);
            triples[5][2] = format!("\"new label of {thing}");
            triples[6][2] = format!("\"{}", "long ".repeat(50 * thing));
            triples.extend(
                (0..2 * thing).map(|it| [format!("<x:/t{thing}"), "<x:/many".into(), format!("\"{it}")]),
            );
            triples
        };
        let all = |each: &dyn Fn(usize) -> Vec<[String; 3]>| Vec::from_iter((0..THINGS).flat_map(each));
        cluster.change(1, &all(&star), &all(&changed)).await.unwrap();
        for _ in 0..2 {
            for thing in 0..THINGS {
                assert_eq!(rows(&node, &page_query(thing)).await, page(&changed(thing)));
                assert_eq!(
                    rows_at(&node, &page_query(thing), SnapshotChoice::Fixed(past)).await,
                    page(&star(thing))
                );
            }
            wait_for_stars(&cluster).await;
        }
        assert!(star_files(world, 1).iter().all(|file| !old_files.contains(file)) && !old_files.is_empty());
    });
}

#[test]
fn they_outlast_a_restart_and_are_written_again_after_damage_or_a_split() {
    for_each_seed(async |world| {
        let cluster = cluster(world, 3, SHARDS).await;
        let files = star_files(world, 1);
        world.kill(1);
        cluster.restart(1).await.unwrap();
        wait_for_stars(&cluster).await;
        assert_eq!(star_files(world, 1), files);

        let runs = || Vec::from_iter(world.disk(1).files().into_iter().filter(|it| it.ends_with("manifest")));
        let (manifests, sound) = (runs(), world.disk(1).contents());
        files.iter().for_each(|file| _ = world.disk(1).edit(file, |bytes| bytes[9] ^= 1));
        check_pages(&cluster.node(1)).await;
        cluster.insert(1, &[["<x:/a", "<x:/b", "<x:/c"]]).await.unwrap();
        wait_for_stars(&cluster).await;
        wait_for_stars(&cluster).await;
        let now = world.disk(1).contents();
        assert!(files.iter().all(|file| now.get(file).is_none_or(|bytes| bytes[9] == sound[file][9])));
        assert_eq!((runs(), manifests.len()), (manifests, SHARDS), "no replica was rebuilt for that");

        let shard = cluster.layout().placement.shards()[0].id;
        cluster.node(2).order(&PlacementOrder::Split(shard), purge::deadline()).await.unwrap();
        cluster.wait_until("it has split", || cluster.layout().placement.shards().len() > SHARDS).await;
        check_pages(&cluster.node(1)).await;
        sleep(Duration::from_secs(90)).await;
        assert!(cluster.node(1).replicas().star_stats().covered_entries >= (THINGS * star(0).len()) as u64);
        check_pages(&cluster.node(1)).await;
    });
}

#[test]
fn they_are_written_slowly_while_queries_come() {
    let waiting = |is_queried: bool| {
        sim::run(1, async |world| {
            let mut config =
                TestConfig { shards: Some(SHARDS), memory_bytes: 128 << 20, ..TestConfig::new(3) };
            config.settings.star_files_shards_min = Some(SHARDS);
            let cluster = TestCluster::start_with(&world, config).await;
            let triple =
                |it| [format!("<x:/t{it}"), "<x:/label".into(), format!("\"{it} {}", "long ".repeat(700))];
            for first in (0..6000).step_by(200) {
                cluster.insert(1, &Vec::from_iter((first..first + 200).map(triple))).await.unwrap();
            }
            for _ in 0..15 {
                if is_queried {
                    rows(&cluster.node(1), "SELECT (COUNT(*) AS ?n) { ?s <label> ?o }").await;
                }
                sleep(Duration::from_secs(1)).await;
            }
            cluster.node(1).replicas().star_stats().waiting_entries
        })
    };
    assert_eq!([false, true].map(|is_queried| waiting(is_queried) > 0), [false, true]);
}

#[test]
fn they_give_way_on_a_disk_that_fills() {
    sim::run(1, async |world| {
        let cluster = cluster(&world, 3, SHARDS).await;
        world.disk(1).set_capacity(Some(400 << 20));
        sleep(Duration::from_secs(20)).await;
        assert_eq!(star_files(&world, 1), [""; 0]);
        check_pages(&cluster.node(1)).await;
        world.disk(1).set_capacity(None);
        wait_for_stars(&cluster).await;
        assert!(!star_files(&world, 1).is_empty());
    });
}

#[test]
fn they_give_their_room_to_a_load() {
    sim::run(1, async |world| {
        let cluster = cluster(&world, 3, SHARDS).await;
        let (node, disk, file_bytes) = (cluster.node(1), world.disk(1), 1 << 30);
        let opened = LoadRecord::Open { token: 1 }.answer(&node).await;
        let Ok(LoadOutcome::Done(load)) = opened else { panic!("{opened:?}") };
        // A load leaves 64 MiB free.
        disk.set_capacity(Some(
            disk.used_bytes() + (64 << 20) + file_bytes - node.replicas().star_stats().bytes / 4,
        ));
        let shard = cluster.layout().placement.shards()[0].id;
        Upload::begin(&node, load, shard, "run", file_bytes).await.unwrap();
    });
}

#[test]
fn a_purge_is_not_done_while_any_is_from_before_it() {
    for_each_seed(async |world| {
        let cluster = cluster(world, 6, SHARDS).await;
        let old = Vec::from_iter((1..=6).map(|node| star_files(world, node)));
        cluster.change(1, &star(0)[6..], &[]).await.unwrap();
        [3, 6].into_iter().for_each(|node| world.kill(node));
        let node = cluster.node(1);
        node.begin_purge(purge::deadline()).await.unwrap();
        cluster.wait_until("terms are erased", || cluster.layout().purge.erased_at > 0).await;
        for absent in [3, 6] {
            cluster.launch(absent).await.unwrap();
        }
        while !node.purge_waits(purge::deadline()).await.is_ok_and(|waits| waits.is_empty()) {
            sleep(Duration::from_millis(20)).await;
        }
        for (id, old) in (1..=6).zip(old) {
            world.crash(id);
            assert!(!old.is_empty() && star_files(world, id).iter().all(|file| !old.contains(file)));
        }
    });
}
