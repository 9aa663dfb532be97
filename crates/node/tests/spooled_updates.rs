//! Updates that outgrow the nodes' memory. The whole simulation has the same path under faults, with small ones.

use std::sync::Arc;
use std::time::Duration;

use hexad_log::IdempotencyKey;
use hexad_model::{AllowedGraphs, Error, GraphRights, Result};
use hexad_node::testing::{TestCluster, TestConfig, count_rows};
use hexad_node::{ChangeCounts, Node, Settings, UpdateRequest, Updated};
use hexad_runtime::{Pool, sim};
use tokio::time::{Instant, sleep};

/// Subjects and objects each. All their pairs are about twice what an update can hold in memory.
const SIDE: usize = 280;
const ALL: usize = SIDE * SIDE;

async fn start(world: &sim::World, adjust: impl FnOnce(&mut Settings)) -> TestCluster {
    let mut config = TestConfig { memory_bytes: 32 << 20, shards: Some(3), ..TestConfig::new(3) };
    (config.settings.hub_entries_min, config.settings.piece_bytes_min) = (Some(20_000), 1 << 20);
    adjust(&mut config.settings);
    let cluster = TestCluster::start_with(world, config).await;
    let triples = String::from_iter((0..SIDE).map(|number| format!("<n{number}> <is> {number} . ")));
    update(cluster.node(1), &format!("INSERT DATA {{ {triples} }}")).await.unwrap();
    cluster
}

fn request(text: &str) -> UpdateRequest {
    UpdateRequest {
        id: 0,
        update: hexad_sparql::parse_update(text, Some("x:/")).unwrap(),
        key: None,
        precondition: None,
        rights: GraphRights::all(),
        union_default_graph: false,
        allow_loss: false,
        inference: None,
        client: "test".into(),
        deadline: Instant::now() + Duration::from_secs(60),
        held_bytes: 0,
    }
}

async fn update(node: Arc<Node>, text: &str) -> Result<Updated> {
    node.update_graph(request(text), None).await
}

fn fill(graph: &str) -> String {
    format!("INSERT {{ GRAPH {graph} {{ ?a <p> ?b }} }} WHERE {{ ?a <is> ?x . ?b <is> ?y }}")
}

/// Each ordering must agree.
async fn count_pairs(node: &Node, graph: &str, predicate: &str) -> usize {
    let all = count_rows(node, &format!("GRAPH {graph} {{ ?a {predicate} ?b }}")).await;
    for bound in ["?a <is> ?x", "?b <is> ?x"] {
        for triple in [format!("?a {predicate} ?b"), format!("?a ?p ?b FILTER(?p = {predicate})")] {
            assert_eq!(
                count_rows(node, &format!("{bound} GRAPH {graph} {{ {triple} }}")).await,
                all,
                "{bound} {triple}"
            );
        }
    }
    all
}

#[test]
fn each_kind_is_one_commit_that_counts_its_triples_and_leaves_nothing_behind() {
    sim::run(1, async |world| {
        let cluster = start(&world, |_| {}).await;
        let (node, memory) = (cluster.node(2), cluster.node(2).env().memory.clone());
        let standing = memory.used(Pool::Query);
        let changed = async |text: &str, deletes: usize, inserts: usize| {
            let counts = update(node.clone(), text).await.unwrap().counts;
            assert_eq!(
                counts,
                Some(ChangeCounts { deletes: deletes as u64, inserts: inserts as u64 }),
                "{text}"
            );
        };
        changed(&format!("INSERT DATA {{ GRAPH <b> {{ <n0> <old> <n0> }} }} ; {}", fill("<a>")), 0, ALL + 1)
            .await;
        changed("MOVE <a> TO <b> ; INSERT DATA { GRAPH <a> { <n0> <p> <n0> } }", 0, ALL + 1).await;
        assert_eq!(
            [count_pairs(&node, "<a>", "<p>").await, count_rows(&node, "GRAPH <b> { ?s ?p ?o }").await],
            [1, ALL]
        );

        // The lower half is deleted and inserted again, and a later operation has the last word.
        let text = "WITH <b> DELETE { ?a <p> ?b } INSERT { ?a ?new ?b } WHERE { ?a <p> ?b BIND(IF(STR(?a) < STR(?b), <p>, <q>) AS ?new) } ;
                    DELETE DATA { GRAPH <b> { <n1> <q> <n1> } }";
        changed(text, ALL + 1, ALL - 1).await;
        let half = (ALL - SIDE) / 2;
        assert_eq!(
            [count_pairs(&node, "<b>", "<p>").await, count_pairs(&node, "<b>", "<q>").await],
            [half, half + SIDE - 1]
        );

        // What is dropped later is left out, and operations that cannot see the large one's changes may follow it.
        changed(&format!("COPY <b> TO <c> ; DROP NAMED ; {}", fill("<d>")), 0, ALL).await;
        assert_eq!(count_rows(&node, "GRAPH ?g { ?s ?p ?o }").await, ALL);
        let text = "INSERT { [] <from> ?a ; <text> ?text } WHERE { GRAPH <d> { ?a <p> ?b } BIND(CONCAT(STR(?a), STR(?b)) AS ?text) }";
        changed(text, 0, 2 * ALL).await;
        assert_eq!(
            count_rows(
                &node,
                "SELECT DISTINCT ?s ?text { ?s <from> ?a ; <text> ?text FILTER STRSTARTS(?text, STR(?a)) }"
            )
            .await,
            ALL
        );
        changed("DELETE WHERE { GRAPH ?g { ?s ?p ?o } }", ALL, 0).await;

        cluster.wait_until("memory is given back", || memory.used(Pool::Query) <= standing).await;
        cluster.wait_until("its files are gone", || node.env().disk.list("loads").unwrap().is_empty()).await;
        (1..=3).for_each(|id| world.crash(id));
        futures::future::try_join_all((1..=3).map(|id| cluster.restart(id))).await.unwrap();
        cluster.wait_ready().await;
        assert_eq!(count_pairs(&cluster.node(3), "?g", "<p>").await, 0);
        assert_eq!(count_rows(&cluster.node(3), "?s <from> <n7>").await, SIDE);
    });
}

#[test]
fn one_that_is_refused_changes_nothing() {
    sim::run(2, async |world| {
        let cluster = start(&world, |settings| settings.spill_bytes_max = 4 << 20).await;
        let node = cluster.node(1);
        let refusal = async |text: &str| update(node.clone(), text).await.err().unwrap().to_string();
        let reads_it = format!("{} ; DELETE WHERE {{ GRAPH ?g {{ <n1> ?p ?o }} }}", fill("<a>"));
        assert!(refusal(&reads_it).await.contains("put the large operation last"));
        let template = String::from_iter((0..20).map(|number| format!("?a <p{number}> ?b . ")));
        let too_large =
            format!("INSERT {{ GRAPH <a> {{ {template} }} }} WHERE {{ ?a <is> ?x . ?b <is> ?y }}");
        assert!(refusal(&too_large).await.contains("spill_bytes_max"));

        let only_a = AllowedGraphs::new(vec!["x:/a".parse().unwrap()]);
        let limited = async |last: usize| {
            let text = format!(
                "INSERT {{ GRAPH ?g {{ ?a <p> ?b }} }} WHERE {{ ?a <is> ?x . ?b <is> ?y BIND(IF(?x + ?y > {last}, <n1>, <a>) AS ?g) }}"
            );
            node.update(UpdateRequest {
                rights: GraphRights { write: only_a.clone(), ..GraphRights::all() },
                ..request(&text)
            })
            .await
        };
        assert!(matches!(limited(2 * SIDE - 3).await, Err(Error::Forbidden(_))));
        assert_eq!(count_rows(&node, "GRAPH ?g { ?s ?p ?o }").await, 0);
        cluster.wait_until("no load is open", || cluster.layout().loads.is_empty()).await;
        limited(2 * SIDE).await.unwrap();
        assert_eq!(count_pairs(&node, "<a>", "<p>").await, ALL);
    });
}

#[test]
fn one_that_is_sent_to_every_node_at_once_with_a_key_is_applied_once() {
    sim::run(3, async |world| {
        let cluster = start(&world, |_| {}).await;
        let send = async |id| {
            let request = request("INSERT { [] <of> ?a } WHERE { ?a <is> ?x . ?b <is> ?y }");
            cluster
                .node(id)
                .update(UpdateRequest { key: Some(IdempotencyKey::new("key", 0)), ..request })
                .await
                .unwrap()
        };
        let commits = futures::future::join_all([1, 2, 3].map(send)).await;
        assert_eq!(commits, [send(1).await; 3]);
        assert_eq!(count_rows(&cluster.node(2), "?s <of> ?a").await, ALL);
    });
}

#[test]
fn a_move_loses_no_write_to_its_source_and_is_not_starved_by_others() {
    sim::run(4, async |world| {
        let cluster = start(&world, |_| {}).await;
        update(cluster.node(1), &fill("<a>")).await.unwrap();
        world.set_slowness(1, 20);
        let elsewhere = async {
            // Far more than the log remembers exactly.
            for round in 0.. {
                let triples =
                    String::from_iter((0..2000).map(|number| format!("<n1> <p> {} . ", number + round % 2)));
                update(cluster.node(2), &format!("INSERT DATA {{ {triples} }}")).await.unwrap();
            }
        };
        let to_source = async {
            cluster.wait_until("the move has read its source", || !cluster.layout().loads.is_empty()).await;
            update(cluster.node(3), "INSERT DATA { GRAPH <a> { <late> <p> 1 } }").await.unwrap().commit
        };
        let (moved, late) = tokio::select! {
            biased;
            both = async { tokio::join!(biased; update(cluster.node(1), "MOVE <a> TO <b>"), to_source) } => both,
            () = elsewhere => unreachable!(),
        };
        assert!(late < moved.unwrap().commit);
        sleep(Duration::from_secs(1)).await;
        assert_eq!(count_rows(&cluster.node(2), "GRAPH <b> { ?s ?p ?o }").await, ALL + 1);
    });
}

#[test]
fn elections_and_large_updates_of_other_graphs_do_not_make_one_start_again() {
    sim::run(5, async |world| {
        let cluster = start(&world, |_| {}).await;
        update(cluster.node(1), &fill("<a>")).await.unwrap();
        cluster.wait_until("no load is open", || cluster.layout().loads.is_empty()).await;
        world.set_slowness(1, 200);
        let (mut loads, mut rounds) = (std::collections::BTreeSet::new(), 0);
        let disturb = async {
            cluster.wait_until("the copy has read its source", || !cluster.layout().loads.is_empty()).await;
            loop {
                loads.extend(cluster.layout().loads.clone());
                update(cluster.node(2), &fill("<other>")).await.unwrap();
                cluster.leader().inspect(|&leader| cluster.node(leader).log().resign());
                rounds += 1;
                sleep(Duration::from_millis(500)).await;
            }
        };
        tokio::select! {
            biased;
            copied = update(cluster.node(1), "COPY <a> TO <b>") => drop(copied.unwrap()),
            () = disturb => {}
        }
        assert!(rounds > 0 && loads.len() == 1, "{loads:?} in {rounds} rounds");
        assert_eq!(count_rows(&cluster.node(2), "GRAPH <b> { ?s ?p ?o }").await, ALL);
    });
}
