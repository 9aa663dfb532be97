//! What many loads cost the commit log, counted in its entries.

use std::time::Duration;

use futures::future::join_all;
use hexad_log::{LoadId, LoadOutcome, LoadRecord, LoadStep};
use hexad_model::{Error, ShardId, Term};
use hexad_node::load::confined::ConfinedClient;
use hexad_node::load::{Call, ReadCommit, WriteLoad};
use hexad_node::testing::{TestCluster, TestConfig, count_rows};
use tokio::time::{Instant, sleep};

use crate::for_each_seed;

const SECOND: Duration = Duration::from_secs(1);

fn opened(outcome: Result<LoadOutcome, Error>) -> LoadId {
    let Ok(LoadOutcome::Done(load)) = outcome else { panic!("{outcome:?}") };
    load
}

#[test]
fn heartbeats_make_no_entries_yet_keep_their_loads_open_across_an_election_while_others_expire() {
    for_each_seed(async |world| {
        let cluster = TestCluster::start(world, 3).await;
        let leader = cluster.leader().unwrap();
        let (node, client) =
            (cluster.node(leader % 3 + 1), ConfinedClient::new("a".into(), "urn:g").unwrap());
        let mut loads = Vec::new();
        for token in 0..20 {
            loads.push(opened(client.append(&node, LoadRecord::Open { token }).await));
        }
        let alive = Vec::from_iter(loads.iter().copied().step_by(2));
        let beat_for = async |time: Duration| {
            let until = Instant::now() + time;
            while Instant::now() < until {
                join_all(
                    alive
                        .iter()
                        .map(|&load| client.append(&node, LoadRecord::Step(load, LoadStep::Heartbeat))),
                )
                .await;
                sleep(SECOND / 2).await;
            }
        };
        let (before, timeout) = (ReadCommit.answer(&node).await.unwrap(), node.settings().load_timeout);
        beat_for(timeout * 9 / 10).await;
        assert_eq!(node.log().layout().loads, loads);
        beat_for(timeout / 2).await;
        assert_eq!(node.log().layout().loads, alive);
        // There have been over 500 heartbeats.
        let entries = ReadCommit.answer(&node).await.unwrap() - before;
        assert!(entries < 40, "{entries}");

        world.crash(leader);
        beat_for(3 * timeout).await;
        assert_eq!(node.log().layout().loads, alive);
        sleep(timeout * 7 / 5).await;
        assert!(node.log().layout().loads.is_empty());
    });
}

#[test]
fn loaders_that_wait_to_number_their_terms_make_no_entries() {
    for_each_seed(async |world| {
        let cluster =
            TestCluster::start_with(world, TestConfig { shards: Some(4), ..TestConfig::new(3) }).await;
        let (node, mut starts) = (cluster.node(1), Vec::new());
        for token in 0..17 {
            let load = opened(LoadRecord::Open { token }.answer(&node).await);
            starts.push(LoadRecord::Step(load, LoadStep::StartTerms(ShardId::ALL)));
        }
        let last = starts.pop().unwrap();
        for start in starts {
            assert!(matches!(start.answer(&node).await, Ok(LoadOutcome::Counters(..))));
        }
        let before = ReadCommit.answer(&node).await.unwrap();
        for _ in 0..100 {
            assert!(matches!(last.clone().answer(&node).await, Ok(LoadOutcome::Wait(_))));
        }
        assert!(ReadCommit.answer(&node).await.unwrap() - before < 10);
    });
}

#[test]
fn a_loader_is_turned_away_from_a_crowded_shard_until_another_leaves_it() {
    for_each_seed(async |world| {
        let cluster =
            TestCluster::start_with(world, TestConfig { shards: Some(4), ..TestConfig::new(3) }).await;
        let node = cluster.node(1);
        let shards = Vec::from_iter(node.log().layout().placement.shards().iter().map(|it| it.id));
        let open = async |token| opened(LoadRecord::Open { token }.answer(&node).await);
        let loads = join_all((0..25).map(open)).await;
        let starts = async |load, wave| match LoadRecord::Step(load, LoadStep::StartTerms(wave))
            .answer(&node)
            .await
            .unwrap()
        {
            LoadOutcome::Counters(..) => true,
            LoadOutcome::Wait(_) => false,
            other => panic!("{other:?}"),
        };
        for &load in &loads[..24] {
            assert!(starts(load, shards[1]).await);
        }
        let (last, wide) = (loads[24], ShardId { start: 0, end: shards[1].end });
        let before = ReadCommit.answer(&node).await.unwrap();
        for _ in 0..50 {
            assert!(!starts(last, shards[1]).await && !starts(last, wide).await);
        }
        assert!(ReadCommit.answer(&node).await.unwrap() - before < 10);
        // A repeat is answered, and other shards are free.
        assert!(starts(loads[0], shards[1]).await && starts(last, shards[2]).await);
        LoadRecord::Step(loads[0], LoadStep::Abort).answer(&node).await.unwrap();
        assert!(starts(last, wide).await);
    });
}

/// Together they have six times the new terms that the leader remembers.
#[test]
fn large_writes_that_come_together_take_turns_and_one_entry_each() {
    const LOADS: u32 = 40;
    const QUADS: u32 = 300;
    for_each_seed(async |world| {
        let cluster = TestCluster::start(world, 3).await;
        let before = ReadCommit.answer(&cluster.node(1)).await.unwrap();
        let load = async |number: u32| {
            let terms = (0..QUADS).map(|it| Term::iri(&format!("urn:{number}:{it:01000}"))).collect();
            let quads = (0..QUADS).map(|it| ([it, 0, it], None)).collect();
            let write = WriteLoad { key: number.into(), replaced_graph: None, bound: None, terms, quads };
            write.answer(&cluster.node(number % 3 + 1)).await.unwrap()
        };
        let entries = join_all((0..LOADS).map(load)).await.into_iter().max().unwrap() - before;
        assert!(entries < u64::from(LOADS) * 3 / 2, "{entries}");
        assert_eq!(count_rows(&cluster.node(2), "?s ?p ?o").await, (LOADS * QUADS) as usize);
    });
}
