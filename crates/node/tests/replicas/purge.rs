//! Each kind of request that holds an unused term's id is stalled at each of its waits in turn, while a purge erases the term.

use std::future::poll_fn;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use hexad_log::{LoadOutcome, LoadRecord, Record};
use hexad_model::{Commit, Error, GraphRights, Result, Role, ShardId, Term, Token};
use hexad_node::load::Call;
use hexad_node::load::confined::ConfinedClient;
use hexad_node::testing::{TestCluster, TestConfig, count_rows, try_count_rows};
use hexad_node::{Node, PlacementOrder, RevertRequest, UpdateRequest};
use hexad_runtime::sim;
use tokio::time::{Instant, sleep};

const GHOSTS: &str = "<ghost> <haunts> 'ghost' . GRAPH <crypt> { <a> <b> <c>, <d> }";

pub fn deadline() -> Instant {
    Instant::now() + Duration::from_secs(50)
}

pub async fn update(node: &Arc<Node>, text: &str) -> Result<Commit> {
    let update = hexad_sparql::parse_update(text, Some("x:/")).unwrap();
    let (rights, client) = (GraphRights::all(), "test".into());
    let request = UpdateRequest {
        id: 0,
        update,
        key: None,
        precondition: None,
        rights,
        union_default_graph: false,
        allow_loss: false,
        inference: None,
        client,
        deadline: deadline(),
        held_bytes: 0,
    };
    node.update(request).await
}

/// Its output, if it ends within so many polls.
async fn poll_times<F: Future>(mut running: Pin<&mut F>, mut left: usize) -> Option<F::Output> {
    let poll = |context: &mut Context<'_>| {
        left -= 1;
        match running.as_mut().poll(context) {
            Poll::Pending if left == 0 => Poll::Ready(None),
            polled => polled.map(Some),
        }
    };
    poll_fn(poll).await
}

/// `request` is given the commit that has deleted the ghosts, and `check` its outcome.
fn stall_everywhere<T>(
    logged_quads_max: Option<usize>,
    request: impl AsyncFn(&Arc<Node>, Commit) -> T,
    check: impl AsyncFn(&Arc<Node>, T),
) {
    let (mut overtaken, mut has_ended) = (0, false);
    for polls in 1.. {
        sim::run(0, async |world| {
            let mut config = TestConfig { shards: Some(2), ..TestConfig::new(3) };
            config.settings.logged_quads_max = logged_quads_max;
            let cluster = TestCluster::start_with(&world, config).await;
            let node = cluster.node(cluster.leader().unwrap() % 3 + 1);
            update(&node, &format!("INSERT DATA {{ <a> <ends> 'st' . {GHOSTS} }}")).await.unwrap();
            let deleted = update(&node, &format!("DELETE DATA {{ {GHOSTS} }}")).await.unwrap();

            let mut running = pin!(request(&node, deleted));
            let early = poll_times(running.as_mut(), polls).await;
            has_ended = early.is_some();
            node.begin_purge(deadline()).await.unwrap();
            // It cannot end while the request has a load open.
            let give_up = Instant::now() + Duration::from_secs(10);
            while !node.log().layout().purge.has_ended() && Instant::now() < give_up {
                sleep(Duration::from_millis(50)).await;
            }
            overtaken += usize::from(!has_ended && node.log().layout().purge.erased_at > 0);
            check(&node, if let Some(outcome) = early { outcome } else { running.await }).await;
        });
        if has_ended {
            break;
        }
    }
    assert!(overtaken > 0);
}

#[test]
fn an_update_sees_and_keeps_the_terms_that_it_has_brought_back() {
    let text =
        format!("INSERT DATA {{ {GHOSTS} }} ; INSERT {{ <a> <saw> ?o }} WHERE {{ <ghost> <haunts> ?o }}");
    for logged_quads_max in [None, Some(1)] {
        stall_everywhere(
            logged_quads_max,
            async |node, _| update(node, &text).await,
            async |node, outcome| {
                assert!(matches!(outcome, Ok(_) | Err(Error::Unavailable(_))), "{outcome:?}");
                for pattern in [GHOSTS, "<a> <saw> 'ghost'"] {
                    assert_eq!(count_rows(node, pattern).await, usize::from(outcome.is_ok()));
                }
            },
        );
    }
}

#[test]
fn a_delete_that_was_idle_at_first_takes_what_is_inserted_before_its_commit() {
    let quads = ["<a> <p> 72", "<a> <p> 'new'", "<new> <p> 72", "GRAPH <new> { <a> <p> <a> }"];
    for (logged_quads_max, quad) in [None, Some(1)].into_iter().flat_map(|max| quads.map(|quad| (max, quad)))
    {
        sim::run(0, async |world| {
            let mut config = TestConfig { shards: Some(2), ..TestConfig::new(3) };
            config.settings.logged_quads_max = logged_quads_max;
            let cluster = TestCluster::start_with(&world, config).await;
            let (node, rival) = (cluster.node(1), cluster.node(2));
            update(&node, "INSERT DATA { <a> <p> <a> }").await.unwrap();
            node.begin_purge(deadline()).await.unwrap();
            while ![&node, &rival].iter().all(|node| node.log().layout().purge.has_ended()) {
                sleep(Duration::from_millis(50)).await;
            }
            for polls in 1.. {
                let quad = quad.replace("new", &format!("new{polls}")).replace("72", &format!("72{polls}"));
                let delete = format!("DELETE DATA {{ <a> <p> <p> . {quad} }}");
                let mut deleting = pin!(update(&node, &delete));
                if poll_times(deleting.as_mut(), polls).await.is_some() {
                    assert!(polls > 2);
                    break;
                }
                let inserted = update(&rival, &format!("INSERT DATA {{ {quad} }}")).await.unwrap();
                let deleted = deleting.await.unwrap();
                assert_eq!(count_rows(&node, &quad).await, usize::from(inserted > deleted), "{quad}");
            }
        });
    }
}

#[test]
fn a_revert_brings_its_triples_back_with_their_text_or_not_at_all() {
    let revert = async |node: &Arc<Node>, commit| {
        let (commit, rights, client) = (node.number_of(commit), GraphRights::all(), "test".into());
        node.revert(&RevertRequest {
            commit,
            with: [].into(),
            key: None,
            rights,
            client,
            deadline: deadline(),
        })
        .await
    };
    for logged_quads_max in [None, Some(1)] {
        stall_everywhere(logged_quads_max, revert, async |node, outcome| {
            assert!(matches!(outcome, Ok(_) | Err(Error::Gone(_))), "{outcome:?}");
            for pattern in [GHOSTS, "?s ?p ?o FILTER(?o != 'st')"] {
                assert_eq!(count_rows(node, pattern).await, usize::from(outcome.is_ok()));
            }
        });
    }
}

#[test]
fn a_confined_load_has_the_id_that_its_graph_has() {
    let open = async |node: &Arc<Node>, _| {
        let client = ConfinedClient::new("ann".into(), "x:/crypt").unwrap();
        loop {
            match client.append(node, LoadRecord::Open { token: 1 }).await.unwrap() {
                LoadOutcome::Done(load) => break load,
                outcome => assert!(matches!(outcome, LoadOutcome::Wait(_)), "{outcome:?}"),
            }
        }
    };
    stall_everywhere(None, open, async |node, load| {
        let Ok(LoadOutcome::Open(it)) = LoadRecord::Describe(load, None).answer(node).await else { panic!() };
        let ids = node.intern(&[Term::iri("x:/crypt").as_ref()].into_iter().collect(), deadline()).await;
        assert_eq!(ids.unwrap(), [it.confinement.unwrap().graph]);
    });
}

#[test]
fn a_query_has_one_id_for_a_term() {
    let pattern = "SELECT DISTINCT ?name { { VALUES ?name { 'ghost' } } UNION { ?s <ends> ?end BIND(CONCAT('gho', ?end) AS ?name) } }";
    // It must not ask for the text, which would fail.
    let pattern = format!("SELECT (1 AS ?one) {{ {pattern} }}");
    stall_everywhere(
        None,
        async |node, _| try_count_rows(node, &pattern).await,
        async |_, rows| assert_eq!(rows, Ok(1)),
    );
}

/// A large cluster's writers ask relays, which have caches of their own.
#[test]
fn no_relay_gives_out_an_erased_id() {
    sim::run(0, async |world| {
        let cluster =
            TestCluster::start_with(&world, TestConfig { shards: Some(50), ..TestConfig::new(3) }).await;
        let node = cluster.node(1);
        update(&node, &format!("INSERT DATA {{ {GHOSTS} }}")).await.unwrap();
        update(&node, &format!("DELETE DATA {{ {GHOSTS} }}")).await.unwrap();
        node.begin_purge(deadline()).await.unwrap();
        // Before the end, which empties the caches.
        cluster.wait_until("the terms are erased", || node.log().layout().purge.erased_at > 0).await;
        update(&node, &format!("INSERT DATA {{ {GHOSTS} }}")).await.unwrap();
        assert_eq!(count_rows(&node, GHOSTS).await, 1);
    });
}

/// Its one new term makes it wait for a shard, while it holds the others' ids from the cache.
#[test]
fn a_plain_write_looks_its_terms_up_again() {
    let text = format!("INSERT DATA {{ <a> <is> 'new' . {GHOSTS} }}");
    let check = async |node: &Arc<Node>, _| assert_eq!(count_rows(node, GHOSTS).await, 1);
    stall_everywhere(None, async |node, _| update(node, &text).await.unwrap(), check);
}

/// Few seeds of the simulation leave such a file. The log's own tests say when one is written.
#[test]
fn overruled_entries_hold_a_purge_up_until_they_are_removed() {
    sim::run(0, async |world| {
        let cluster = TestCluster::start(&world, 3).await;
        let (disk, path) = (cluster.node(3).env().disk.clone(), "overruled/8-10-of-term-2");
        disk.create_dir("overruled").unwrap();
        disk.write_atomically(path, b"ghost").unwrap();
        for node in cluster.running() {
            let refusal = node.begin_purge(deadline()).await.unwrap_err().to_string();
            assert!(refusal.contains(&format!("{path} on node 3")), "{refusal}");
        }
        disk.remove(path).unwrap();
        cluster.node(1).begin_purge(deadline()).await.unwrap();
    });
}

#[test]
fn a_delete_from_more_graphs_than_a_note_lists_waits_for_no_other_commit() {
    sim::run(0, async |world| {
        let mut config = TestConfig::new(1);
        config.settings.logged_quads_max = Some(100);
        let cluster = TestCluster::start_with(&world, config).await;
        let node = cluster.node(1);
        let graphs = GraphRights::limited(Role::Read, vec!["x:/lab*".parse().unwrap()], Vec::new()).unwrap();
        let token = Some(Token { graphs, ..Token::unlimited("0".repeat(64), Role::Read) });
        node.log().append(Record::SetToken { name: "lab".into(), token }, deadline()).await.unwrap();
        let quads =
            |value| String::from_iter((0..1100).map(|it| format!("GRAPH <{it}> {{ <s> <p> {value} }} ")));
        update(&node, &format!("INSERT DATA {{ {} }}", quads(1))).await.unwrap();
        node.begin_purge(deadline()).await.unwrap();
        cluster.wait_until("the purge ends", || node.log().layout().purge.has_ended()).await;
        for value in 2..5 {
            sleep(Duration::from_secs(6)).await;
            let began = Instant::now();
            update(&node, &format!("DELETE DATA {{ {} }}", quads(value))).await.unwrap();
            assert!(began.elapsed() < Duration::from_millis(500), "{:?}", began.elapsed());
        }
        assert_eq!(count_rows(&node, "GRAPH ?g { <s> <p> ?value }").await, 1100);
    });
}

/// Either of those waits for the rival's open load, which waits for the turn.
#[test]
fn an_update_that_waits_for_a_purge_or_a_split_gives_up_its_turn() {
    for is_split in [false, true] {
        sim::run(0, async |world| {
            let mut config = TestConfig { shards: Some(1), ..TestConfig::new(3) };
            config.settings.logged_quads_max = Some(1);
            let cluster = TestCluster::start_with(&world, config).await;
            let (node, rival) = (cluster.node(1), cluster.node(2));
            update(&node, &format!("INSERT DATA {{ <a> <p> 1, 2 . {GHOSTS} }}")).await.unwrap();
            update(&node, &format!("DELETE DATA {{ {GHOSTS} }}")).await.unwrap();
            sleep(Duration::from_secs(1)).await;

            let mut owner = pin!(update(&node, "INSERT { <a> <q> ?o } WHERE { <a> <p> ?o }"));
            let mut step_until_open = async |is_open: bool| {
                while node.log().layout().loads.is_empty() == is_open {
                    assert!(poll_times(owner.as_mut(), 1).await.is_none());
                    sleep(Duration::from_millis(50)).await;
                }
            };
            step_until_open(true).await;
            update(&rival, "INSERT DATA { <a> <p> 3 }").await.unwrap();
            step_until_open(false).await;

            if !is_split {
                node.begin_purge(deadline()).await.unwrap();
            }
            let story = async {
                if is_split {
                    sleep(Duration::from_secs(1)).await;
                    node.order(&PlacementOrder::Split(ShardId::ALL), deadline()).await.unwrap();
                }
                sleep(Duration::from_secs(10)).await;
                assert_eq!(node.log().layout().loads.len(), 1, "the rival waits for the turn");
                let resumed = Instant::now();
                owner.await.unwrap();
                assert!(resumed.elapsed() < Duration::from_secs(15), "{:?}", resumed.elapsed());
            };
            futures::join!(update(&rival, "INSERT DATA { <a> <p> 4, 5 }"), story).0.unwrap();
            assert_eq!(count_rows(&node, "<a> <q> ?o").await, 5, "the rival has gone first");
        });
    }
}
