//! The write path, and hubs that arise from it.

use std::time::Duration;

use futures::future::join_all;
use hexad_log::{LoadOutcome, LoadRecord, LoadStep, Outcome, Record, ShardCounters, Staged};
use hexad_model::{Error, HubState, Term, TermList, TermRef};
use hexad_node::load::{Call, Upload};
use hexad_node::testing::{TestCluster, TestConfig, count_rows};
use hexad_store::DictionaryWriter;
use tokio::time::{Instant, sleep};

use crate::traffic::{Failures, Traffic};
use crate::{for_each_seed, with_a_shard_off_the_voters};

fn soon() -> Instant {
    Instant::now() + Duration::from_secs(10)
}

#[test]
fn clusters_of_every_shape_keep_what_is_written() {
    for_each_seed(async |world| {
        for (nodes, zones, shards) in
            [(1, 1, Some(3)), (2, 2, None), (5, 2, None), (7, 3, None), (3, 3, Some(5))]
        {
            let cluster =
                TestCluster::start_with(world, TestConfig { zones, shards, ..TestConfig::new(nodes) }).await;
            let traffic = Traffic::start(&cluster);
            traffic.writes(60).await;
            assert_eq!(traffic.check().await, Failures::default());
            (1..=nodes).for_each(|node| world.kill(node));
            (1..=nodes).for_each(|node| world.disk(node).wipe());
        }
    });
}

#[test]
fn racing_writers_agree_on_the_ids_of_new_terms() {
    for_each_seed(async |world| {
        let cluster = TestCluster::start(world, 6).await;
        let mut terms: Vec<Term> = (0..50).map(|number| Term::iri(&format!("term{number}"))).collect();
        terms.push(Term::typed("7", "http://www.w3.org/2001/XMLSchema#integer"));
        let terms: TermList = terms.iter().map(Term::as_ref).collect();
        let unknown = cluster.node(1).look_up(&terms, 0, soon()).await.unwrap();
        assert_eq!(unknown.iter().flatten().count(), 1, "only the inline term has an id");

        let nodes = cluster.running();
        let ids = join_all(nodes[1..].iter().map(|node| node.intern(&terms, soon()))).await;
        let at = nodes[0].log().read_commit().await.unwrap().commit;
        let known: Vec<_> =
            nodes[0].look_up(&terms, at, soon()).await.unwrap().into_iter().flatten().collect();
        assert_eq!(known.len(), terms.len());
        assert!(ids.iter().all(|ids| ids.as_ref() == Ok(&known)));
    });
}

#[test]
fn writes_go_round_a_paused_replica() {
    for_each_seed(async |world| {
        let cluster = TestCluster::start(world, 6).await;
        // Node 4 is the nearest replica of its shard for node 1.
        world.pause(4);
        let triples: Vec<_> =
            (0..20).map(|number| [format!("<s{number}"), "<p".into(), "<o".into()]).collect();
        cluster.insert(1, &triples).await.unwrap();
        assert!(cluster.node(1).peers().is_down(4));

        world.resume(4);
        cluster.wait_until("it is trusted again", || !cluster.node(1).peers().is_down(4)).await;
    });
}

#[test]
fn writers_do_not_wait_for_one_replica_that_stays_behind() {
    for_each_seed(async |world| {
        let cluster = TestCluster::start(world, 6).await;
        let triples = |numbers: std::ops::Range<u32>| -> Vec<_> {
            numbers.map(|number| [format!("<s{number}"), "<p".into(), "<o".into()]).collect()
        };
        // Node 4 is the nearest replica of its shard for node 1. It now takes seconds to apply a large commit.
        world.disk(4).slow_down(Some(Duration::from_secs(30)));
        for round in 0..60 {
            cluster.insert(2, &triples(1000 * round..1000 * round + 400)).await.unwrap();
            let start = Instant::now();
            cluster.insert(1, &triples(1000 * round + 500..1000 * round + 504)).await.unwrap();
            assert!(start.elapsed() < Duration::from_secs(1), "write {round} took {:?}", start.elapsed());
            sleep(Duration::from_secs(1)).await;
        }
    });
}

#[test]
fn look_ups_through_relays_go_round_any_node_and_name_a_shard_that_is_lost() {
    for_each_seed(async |world| {
        let cluster =
            TestCluster::start_with(world, TestConfig { shards: Some(49), ..TestConfig::new(9) }).await;
        let terms =
            |round: u32| -> Vec<String> { (0..100).map(|number| format!("<t{round}/{number}")).collect() };
        let list = |round| terms(round).iter().map(|term| TermRef::from_encoded(term)).collect::<TermList>();
        for paused in 2..=7 {
            world.pause(paused);
            let ids = cluster.node(1).intern(&list(paused), soon()).await.unwrap();
            let at = cluster.node(1).log().read_commit().await.unwrap().commit;
            let found = cluster.node(9).look_up(&list(paused), at, soon()).await.unwrap();
            assert_eq!(found, ids.into_iter().map(Some).collect::<Vec<_>>());
            world.resume(paused);
            cluster.wait_ready().await;
        }

        (4..=6).for_each(|node| world.kill(node));
        let refusal = cluster.node(1).intern(&list(0), soon()).await.unwrap_err();
        assert!(matches!(&refusal, Error::Unavailable(reason) if reason.contains("shard ")), "{refusal}");
    });
}

#[test]
fn a_write_to_a_shard_with_no_replica_left_names_it_and_changes_nothing() {
    for_each_seed(async |world| {
        let cluster = TestCluster::start_with(world, TestConfig::with_three_voters(6)).await;
        (4..=6).for_each(|node| world.kill(node));
        let in_shard = |wanted| {
            let mut terms = (0..).map(|number| format!("<t{number}"));
            terms.find(|term| {
                cluster.layout().placement.index_of(TermRef::from_encoded(term).hashed_bucket()) == wanted
            })
        };
        let (near, lost) = (in_shard(0).unwrap(), in_shard(1).unwrap());
        let refusal = cluster.insert(1, &[[&near, &near, &lost]]).await.unwrap_err();
        assert!(matches!(&refusal, Error::Unavailable(reason) if reason.contains("2048-4096")), "{refusal}");

        let at = cluster.node(1).log().read_commit().await.unwrap().commit;
        let terms = [TermRef::from_encoded(&near)].into_iter().collect();
        assert_eq!(cluster.node(1).look_up(&terms, at, soon()).await.unwrap(), [None]);
        cluster.insert(1, &[[&near, &near, &near]]).await.unwrap();
    });
}

#[test]
fn popular_objects_become_hubs_while_their_entries_are_written_and_deleted() {
    for_each_seed(async |world| {
        let cluster = TestCluster::start(world, 9).await;
        let traffic = Traffic::start(&cluster);
        traffic.writes(400).await;
        let spread = || {
            let layout = cluster.layout();
            layout
                .hubs
                .iter()
                .filter(|&(hub, _)| layout.hubs.state(hub, layout.version) == HubState::Spread)
                .count()
        };
        cluster.wait_until("hubs are spread", || spread() >= 5).await;
        assert_eq!(traffic.check().await, Failures::default());
    });
}

/// The replica that moves a hub's entries is rebuilt meanwhile, from a peer that has never seen them.
#[test]
fn a_replica_that_goes_back_in_time_leaves_no_entry_of_a_hub_behind() {
    with_a_shard_off_the_voters(async |world, mut config, [behind, other, mover]| {
        config.settings.hub_entries_min = Some(u64::MAX);
        let cluster = TestCluster::start_with(world, config).await;
        let voters = 1..behind;
        let shard = cluster.layout().placement.shards().last().unwrap().id;
        let hub = (0..)
            .map(|number| format!("<o{number}"))
            .find(|it| shard.contains(TermRef::from_encoded(it).hashed_bucket()));
        let hub = hub.unwrap();
        voters.clone().for_each(|voter| world.cut(voter, behind));
        let triples: Vec<_> =
            (0..13_000).map(|number| [format!("<s{number}"), "<p".into(), hub.clone()]).collect();
        for some in triples.chunks(1000) {
            cluster.insert(mover, some).await.unwrap();
        }
        let terms = [TermRef::from_encoded(&hub)].into_iter().collect();
        let objects = cluster.node(mover).intern(&terms, soon()).await.unwrap();
        sleep(Duration::from_secs(10)).await; // For the log to be trimmed.
        world.kill(other);

        let node = cluster.node(mover);
        let started = node.log().append(Record::StartHubs { objects }, soon()).await;
        let Ok(Outcome::Committed { commit, .. }) = started else { panic!("{started:?}") };
        cluster.wait_until("an entry has moved", || node.replicas().applied(shard) > Some(commit)).await;
        voters.for_each(|voter| world.cut(mover, voter));
        sleep(Duration::from_millis(200)).await;
        node.replicas().report_corrupt(shard, &Error::Corrupt("by the test".into()));
        let is_old = || node.replicas().applied(shard).is_some_and(|applied| applied < commit);
        cluster.wait_until("it has copied the old replica", is_old).await;

        world.heal();
        sleep(Duration::from_secs(5)).await;
        cluster.restart(other).await.unwrap();
        cluster.wait_until("the hub has spread", || cluster.layout().allows_splits()).await;
        cluster.wait_ready().await;
        let (layout, at) = (cluster.layout(), node.log().read_commit().await.unwrap().commit);
        let mut snapshots = Vec::new();
        for (shard, holder) in layout.placement.shards().iter().zip((3..=mover).step_by(3)) {
            snapshots.push(cluster.node(holder).replicas().snapshot(shard.id, at).await.unwrap());
        }
        assert_eq!(crate::audit::read_graph(&layout, at, &snapshots).unwrap().len(), triples.len());
    });
}

#[test]
fn old_versions_are_kept_for_as_long_as_a_query_may_run_and_no_longer() {
    for_each_seed(async |world| {
        let mut config = hexad_node::testing::TestConfig::new(1);
        config.settings.history = Duration::ZERO;
        let cluster = TestCluster::start_with(world, config).await;
        let (node, shard) = (cluster.node(1), cluster.layout().placement.shards()[0].id);
        let old = cluster.insert(1, &[["<a", "<p", "<b"]]).await.unwrap();
        cluster.change(1, &[["<a", "<p", "<b"]], &[]).await.unwrap();

        let kept = node.settings().query_time_max;
        sleep(kept - Duration::from_secs(1)).await;
        let snapshot = node.replicas().snapshot(shard, old).await.unwrap();
        assert_eq!(crate::audit::read_graph(&cluster.layout(), old, &[snapshot]).unwrap().len(), 1);
        sleep(kept / 2).await;
        assert!(node.replicas().snapshot(shard, old).await.is_err());
    });
}

/// Each adoption voids the look-ups in its shard, and here some shard adopts between any two steps of a write.
#[test]
fn a_write_with_new_terms_on_every_shard_commits_while_loaders_adopt_without_pause() {
    for_each_seed(async |world| {
        let cluster =
            TestCluster::start_with(world, TestConfig { shards: Some(96), ..TestConfig::new(3) }).await;
        let (node, layout) = (cluster.node(1), cluster.layout());
        let empty = DictionaryWriter::new(Vec::new()).finish().unwrap();
        let adopt_for_ever = async |shard| loop {
            let Ok(LoadOutcome::Done(load)) =
                LoadRecord::Open { token: node.env().random.u64() }.answer(&node).await
            else {
                panic!("a load did not open");
            };
            for holder in cluster.running() {
                let mut upload = Upload::begin(&holder, load, shard, "terms", 0).await.unwrap();
                upload.append(empty.clone().into()).await.unwrap();
                upload.finish().await.unwrap();
            }
            for step in [
                LoadStep::StartTerms(shard),
                LoadStep::ReserveIds(ShardCounters::new(shard, |_, _| 0)),
                LoadStep::AdoptTerms(Staged {
                    shard,
                    files: vec!["terms".into()],
                    holders: vec![1, 2, 3],
                    offered_after: load,
                }),
                LoadStep::Abort,
            ] {
                LoadRecord::Step(load, step).answer(&node).await.unwrap();
            }
            sleep(node.env().random.duration(Duration::ZERO, Duration::from_millis(20))).await;
        };
        let loaders = join_all(layout.placement.shards().iter().map(|shard| adopt_for_ever(shard.id)));
        let triples: Vec<_> =
            (0..300).map(|it| [format!("<s{it}"), "<p".into(), format!("<s{}", it + 1)]).collect();
        let write = async {
            sleep(Duration::from_millis(500)).await;
            cluster.insert(2, &triples).await.unwrap();
        };
        tokio::select! {
            biased;
            () = write => {}
            _ = loaders => unreachable!(),
        }
        assert_eq!(count_rows(&node, "?a ?p ?b . ?b ?p ?c").await, 299);
    });
}
