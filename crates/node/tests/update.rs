//! What SPARQL Update promises beyond the W3C's tests: one commit, isolation, progress and bounded memory.

use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;
use hexad_log::{IdempotencyKey, ShardEvent};
use hexad_model::{Commit, Error, GraphRights, Result, ShardId};
use hexad_node::testing::{TestCluster, TestConfig, count_rows};
use hexad_node::{Node, UpdateRequest};
use hexad_runtime::{Pool, sim};
use tokio::time::Instant;

const TIMEOUT: Duration = Duration::from_secs(30);

async fn keyed_update(node: Arc<Node>, text: &str, key: Option<&str>) -> Result<Commit> {
    let (update, key) =
        (hexad_sparql::parse_update(text, Some("x:/"))?, key.map(|key| IdempotencyKey::new(key, 0)));
    node.update(UpdateRequest {
        id: 0,
        update,
        key,
        precondition: None,
        rights: GraphRights::all(),
        union_default_graph: false,
        allow_loss: false,
        inference: None,
        client: "test".into(),
        deadline: Instant::now() + TIMEOUT,
        held_bytes: 0,
    })
    .await
}

async fn update(node: Arc<Node>, text: &str) -> Result<Commit> {
    keyed_update(node, text, None).await
}

#[test]
fn later_operations_see_earlier_ones_and_a_failure_undoes_all() {
    sim::run(1, async |world| {
        let cluster = TestCluster::start(&world, 6).await;
        let node = || cluster.node(4);
        update(node(), "INSERT DATA { <a> <p> <b>, <c> GRAPH <g> { <old> <p> <b> } }").await.unwrap();
        let text = "DELETE DATA { <a> <p> <c> } ; INSERT DATA { <a> <p> <new> } ; COPY DEFAULT TO <g> ; CLEAR DEFAULT ;
                    INSERT { ?o <seen> [] } WHERE { GRAPH <g> { ?s <p> ?o } FILTER NOT EXISTS { ?s <p> ?o } }";
        update(node(), text).await.unwrap();
        assert_eq!(count_rows(&node(), "VALUES ?s { <b> <new> } ?s <seen> ?o").await, 2);
        assert_eq!(count_rows(&node(), "SELECT DISTINCT ?o { ?s ?p ?o }").await, 2);
        assert_eq!(count_rows(&node(), "GRAPH ?g { ?s ?p ?o }").await, 2);

        assert!(matches!(update(node(), "CLEAR DEFAULT ; CREATE GRAPH <g>").await, Err(Error::Invalid(_))));
        assert_eq!(count_rows(&node(), "?s ?p ?o").await, 2);
        update(node(), "DROP NAMED ; CREATE GRAPH <g>").await.unwrap();
    });
}

#[test]
fn an_update_that_its_own_commit_would_make_fail_can_be_sent_again() {
    sim::run(2, async |world| {
        let cluster = TestCluster::start(&world, 3).await;
        let text = "CREATE GRAPH <g> ; INSERT DATA { GRAPH <g> { [] <p> <b> } }";
        let refused = keyed_update(cluster.node(1), &format!("{text} ; CREATE GRAPH <g>"), Some("key")).await;
        assert!(matches!(refused, Err(Error::Invalid(_))));
        let commit = keyed_update(cluster.node(1), text, Some("key")).await.unwrap();
        assert_eq!(keyed_update(cluster.node(2), text, Some("key")).await, Ok(commit));
        assert!(matches!(keyed_update(cluster.node(2), text, Some("other")).await, Err(Error::Invalid(_))));
        assert_eq!(count_rows(&cluster.node(3), "GRAPH <g> { ?s ?p ?o }").await, 1);
    });
}

#[test]
fn rivals_lose_no_increment_and_only_one_claims_what_is_free() {
    sim::run(3, async |world| {
        let cluster = TestCluster::start(&world, 3).await;
        update(cluster.node(1), "INSERT DATA { <counter> <is> 0 }").await.unwrap();
        let rival = async |number: u32| {
            let text = "DELETE { <counter> <is> ?n } INSERT { <counter> <is> ?m }
                        WHERE { <counter> <is> ?n BIND(?n + 1 AS ?m) }";
            let claim = format!(
                "INSERT {{ <r{number}> <owns> <it> }} WHERE {{ FILTER NOT EXISTS {{ ?any <owns> <it> }} }}"
            );
            update(cluster.node(1 + number % 3), &claim).await?;
            update(cluster.node(1 + number % 3), text).await
        };
        try_join_all((0..32).map(rival)).await.unwrap();
        assert_eq!(count_rows(&cluster.node(1), "<counter> <is> 32").await, 1);
        assert_eq!(count_rows(&cluster.node(1), "?s ?p ?o").await, 2);
    });
}

#[test]
fn a_stream_of_writes_to_the_same_predicates_starves_only_what_reads_them() {
    sim::run(4, async |world| {
        let cluster = TestCluster::start(&world, 3).await;
        update(cluster.node(1), "INSERT DATA { <paper> <author> <a> . <a> <name> 'old' }").await.unwrap();
        let writer = async |writer: u32| {
            for number in 0.. {
                let text = format!("INSERT DATA {{ <w{writer}p{number}> <author> [ <name> 'other' ] }}");
                update(cluster.node(1), &text).await?;
            }
            Result::<()>::Ok(())
        };
        let updates = async {
            let rename = "DELETE { ?a <name> ?n } INSERT { ?a <name> 'new' } WHERE { <paper> <author> ?a . ?a <name> ?n }";
            update(cluster.node(2), rename).await.unwrap();
            update(cluster.node(2), "DELETE WHERE { ?a <name> ?n }").await
        };
        tokio::select! {
            outcome = updates => assert!(matches!(outcome, Err(Error::Conflict(_))), "{outcome:?}"),
            outcome = try_join_all((0..8).map(writer)) => panic!("{outcome:?}"),
        }
        assert_eq!(count_rows(&cluster.node(3), "<a> <name> 'new'").await, 1);
    });
}

#[test]
fn an_update_too_large_for_memory_commits_and_gives_its_memory_back() {
    sim::run(5, async |world| {
        let cluster =
            TestCluster::start_with(&world, TestConfig { memory_bytes: 128 << 20, ..TestConfig::new(1) })
                .await;
        let memory = cluster.node(1).env().memory.clone();
        let used = || memory.used(Pool::Query) + memory.used(Pool::Client);
        let standing = used();
        let triples: String = (0..500).map(|number| format!("<s{number}> <p> {number} . ")).collect();
        update(cluster.node(1), &format!("INSERT DATA {{ GRAPH <g> {{ {triples} }} }}")).await.unwrap();
        let square = "INSERT { ?a <q> ?b } WHERE { GRAPH <g> { ?a <p> ?x . ?b <p> ?y } }";
        update(cluster.node(1), square).await.unwrap();
        assert_eq!(count_rows(&cluster.node(1), "?s ?p ?o").await, 500 * 500);
        update(cluster.node(1), "DROP GRAPH <g>").await.unwrap();
        assert_eq!(count_rows(&cluster.node(1), "GRAPH ?g { ?s ?p ?o }").await, 0);
        cluster.wait_until("memory is given back", || used() == standing).await;
    });
}

#[test]
fn shards_are_sent_each_clear_once_and_none_of_a_graph_that_never_existed() {
    sim::run(7, async |world| {
        let cluster = TestCluster::start(&world, 1).await;
        let node = || cluster.node(1);
        let before = update(node(), "INSERT DATA { GRAPH <old> { <a> <p> <b> } }").await.unwrap();
        let mut feed = node().log().follow(ShardId::ALL, before);
        let text = "DROP GRAPH <old> ; DROP GRAPH <new> ; INSERT DATA { GRAPH <new> { <a> <p> <c> } } ; DROP GRAPH <old>";
        update(node(), text).await.unwrap();
        let clears = loop {
            if let [(_, ShardEvent::Changes(changes))] = &feed.next().await.unwrap().events[..] {
                break changes.clears.len();
            }
        };
        assert_eq!(clears, 1);
        assert_eq!(count_rows(&node(), "GRAPH <old> { ?s ?p ?o }").await, 0);
        assert_eq!(count_rows(&node(), "GRAPH <new> { ?s ?p ?o }").await, 1);
    });
}

#[test]
fn quads_that_are_left_out_and_values_that_are_only_read_do_not_make_an_update_too_large() {
    sim::run(8, async |world| {
        let config = TestConfig { memory_bytes: 128 << 20, ..TestConfig::new(1) };
        let cluster = TestCluster::start_with(&world, config).await;
        let values: String = (0..1000).map(|number| format!("<s{number}> ")).collect();
        let triples: String = (0..1000).map(|number| format!("<s{number}> <p> {number} . ")).collect();
        update(cluster.node(1), &format!("INSERT DATA {{ {triples} }}")).await.unwrap();

        let left_out = "[] <q> ?unbound . ?o <q> [] . ".repeat(50);
        let text = format!("INSERT {{ ?s <q> ?o . {left_out} }} WHERE {{ ?s <p> ?o }}");
        update(cluster.node(1), &text).await.unwrap();
        assert_eq!(count_rows(&cluster.node(1), "?s <q> ?o").await, 1000);

        let operation =
            format!("INSERT {{ ?s <r> 1 }} WHERE {{ VALUES ?s {{ {values} }} ?s <p> 7 ; <q> 7 }} ;");
        update(cluster.node(1), &operation.repeat(20)).await.unwrap();
        assert_eq!(count_rows(&cluster.node(1), "?s <r> ?o").await, 1);
    });
}

/// The clock is the simulation's.
#[test]
fn an_update_whose_key_the_log_has_no_room_for_is_refused_at_once() {
    sim::run(6, async |world| {
        let config = TestConfig { memory_bytes: 16 << 20, ..TestConfig::new(1) };
        let cluster = TestCluster::start_with(&world, config).await;
        for number in 0..20_000 {
            let (key, started) = (number.to_string(), Instant::now());
            if let Err(error) = keyed_update(cluster.node(1), "INSERT DATA { <a> <p> <b> }", Some(&key)).await
            {
                assert!(error.to_string().contains("idempotency keys"), "{error}");
                assert!(started.elapsed() < TIMEOUT / 100, "after {:?}", started.elapsed());
                return;
            }
        }
        panic!("no update was refused");
    });
}

#[test]
fn an_update_is_not_refused_for_a_state_that_never_existed() {
    sim::run(1, async |world| {
        let cluster = TestCluster::start(&world, 3).await;
        let insert = async {
            for number in 0.. {
                let text = format!("INSERT DATA {{ GRAPH <g> {{ <s> <p> {number} }} }}");
                update(cluster.node(2), &text).await.unwrap();
                tokio::time::sleep(world.random().duration(Duration::ZERO, Duration::from_millis(30))).await;
            }
        };
        let reset = async {
            for _ in 0..50 {
                let text = "DELETE WHERE { GRAPH <g> { ?s ?p ?o } } ; CREATE GRAPH <g>";
                let outcome = update(cluster.node(1), text).await;
                assert!(matches!(outcome, Ok(_) | Err(Error::Conflict(_))), "{outcome:?}");
                let text = "DELETE WHERE { <a> <p> ?o } ; INSERT DATA { GRAPH <g> { <s> <p> <o> } } ; CREATE GRAPH <g>";
                assert!(matches!(update(cluster.node(1), text).await, Err(Error::Invalid(_))));
            }
        };
        tokio::select! {
            biased;
            () = insert => {}
            () = reset => {}
        }
    });
}
