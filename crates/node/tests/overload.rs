//! Clusters whose cores are the limit. The simulation charges for computing here, so queues build up as on real
//! machines. All times are the simulation's, and do not depend on the machine that runs the test.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::join_all;
use hexad_log::Reads;
use hexad_model::{AnswerRows, Error, GraphRights, Id, NodeId, Quad, Result, TermRef};
use hexad_node::testing::{TestCluster, try_count_rows_as};
use hexad_node::{AnswerSink, Explain, QueryRequest, ReadScope, SnapshotChoice, UpdateRequest, WriteRequest};
use hexad_runtime::sim::{self, World};
use tokio::time::{Instant, sleep};

const NODES: NodeId = 9;
const SUBJECTS: usize = 300;
const DEGREE: usize = 6;
/// The cores are this many times slower than real ones, so that few queries are enough to fill them.
const SLOWNESS: u32 = 20;
const SECONDS: u32 = 4;
const SECOND: Duration = Duration::from_secs(1);

struct Outcome {
    is_chain: bool,
    result: Result<()>,
    wait: Duration,
}

struct Discard;

impl AnswerSink for Discard {
    async fn rows(&mut self, _: AnswerRows) -> Result<()> {
        Ok(())
    }
}

async fn loaded(world: &World) -> TestCluster {
    loaded_on(world, NODES).await
}

async fn loaded_on(world: &World, nodes: NodeId) -> TestCluster {
    let (cluster, mut triples) = (TestCluster::start(world, nodes).await, Vec::new());
    for from in 0..SUBJECTS {
        let edge = |step| [format!("<x:{from}"), "<x:p".into(), format!("<x:{}", (from + step) % SUBJECTS)];
        triples.extend((1..=DEGREE).map(edge));
    }
    cluster.insert(1, &triples).await.unwrap();
    (1..=nodes).for_each(|node| world.set_slowness(node, SLOWNESS));
    cluster
}

async fn ask(cluster: &TestCluster, entries: &[NodeId], number: usize) -> Outcome {
    ask_as(cluster, entries, number, "test".into()).await
}

/// Every third query is a chain, and the others are look-ups. An answer that comes is always checked.
async fn ask_as(cluster: &TestCluster, entries: &[NodeId], number: usize, client: String) -> Outcome {
    let (is_chain, subject) = (number.is_multiple_of(3), number % SUBJECTS);
    let (pattern, rows) = match is_chain {
        true => (format!("<x:{subject}> <x:p> ?a . ?a <x:p> ?b . ?b <x:p> ?c . ?c <x:p> ?d"), DEGREE.pow(4)),
        false => (format!("<x:{subject}> <x:p> ?a"), DEGREE),
    };
    let (entry, began) = (cluster.node(*cluster.world.random().choose(entries).unwrap()), Instant::now());
    let result = try_count_rows_as(&entry, client, &pattern).await.map(|found| assert_eq!(found, rows));
    Outcome { is_chain, result, wait: began.elapsed() }
}

/// Queries arrive at `rate` a second, however the cluster is doing.
async fn offer(cluster: &TestCluster, entries: &[NodeId], rate: u32) -> Vec<Outcome> {
    let queries = (0..rate * SECONDS).map(async |number| {
        sleep(SECOND * number / rate).await;
        ask(cluster, entries, number as usize).await
    });
    join_all(queries).await
}

/// The queries a second that the cluster serves to clients who wait for each answer.
async fn capacity(cluster: &TestCluster) -> u32 {
    let (entries, began) = (Vec::from_iter(1..=NODES), Instant::now());
    let client = async |first: usize| {
        for number in first..first + 18 {
            ask(cluster, &entries, number).await.result.unwrap();
        }
    };
    join_all((0..40).map(client)).await;
    (40.0 * 18.0 / began.elapsed().as_secs_f64()) as u32
}

#[test]
fn at_three_times_its_capacity_a_cluster_refuses_the_heaviest_early_and_throws_no_work_away() {
    sim::run(1, async |world| {
        let cluster = loaded(&world).await;
        let capacity = capacity(&cluster).await;
        let began = Instant::now();
        let outcomes = offer(&cluster, &Vec::from_iter(1..=NODES), 3 * capacity).await;
        let (served, refused): (Vec<_>, Vec<_>) = outcomes.iter().partition(|it| it.result.is_ok());

        assert!(served.len() as f64 / began.elapsed().as_secs_f64() > 0.9 * f64::from(capacity));
        assert!(served.iter().all(|it| it.wait < if it.is_chain { 4 * SECOND } else { SECOND }));
        assert!(!refused.is_empty(), "the cluster was not overloaded");
        let look_ups = refused.iter().filter(|it| !it.is_chain).count();
        assert_eq!(look_ups, 0, "look-ups were refused, beside {} chains", refused.len() - look_ups);
        for refusal in refused {
            assert!(matches!(refusal.result, Err(Error::Overloaded(_))));
            assert!(refusal.wait < SECOND / 10);
        }
        assert_eq!(cluster.running().iter().map(|node| node.failed_attempts()).sum::<u64>(), 0);
    });
}

/// Lets a crowd grow until a query is refused. Gives the longest time that an answer has taken by then.
async fn longest_wait_at_the_first_refusal(world: &World) -> Duration {
    let (cluster, entries) = (loaded(world).await, Vec::from_iter(1..=NODES));
    let client = async |first: usize| {
        let mut outcomes = Vec::new();
        for number in first..first + 6 {
            outcomes.push(ask(&cluster, &entries, number).await);
        }
        outcomes
    };
    let (mut outcomes, mut clients) = (Vec::<Outcome>::new(), 100);
    while outcomes.iter().all(|it| it.result.is_ok()) {
        clients += 100;
        outcomes.extend(join_all((0..clients).map(&client)).await.into_iter().flatten());
    }
    let (served, refused): (Vec<_>, Vec<_>) = outcomes.iter().partition(|it| it.result.is_ok());
    let longest = served.iter().map(|it| it.wait).max().unwrap();
    println!("{clients} clients had {} refusals, and waited {longest:?} at most", refused.len());
    longest
}

/// The tests on real processes send a refused query again, so they cannot see a needless refusal that passes.
#[test]
fn no_query_is_refused_while_waits_are_far_below_a_second() {
    sim::run(1, async |world| {
        assert!(longest_wait_at_the_first_refusal(&world).await > Duration::from_millis(350))
    });
}

#[test]
#[should_panic(expected = "refused too early")]
fn no_query_is_refused_until_some_wait_for_a_second() {
    for seed in 1..=4 {
        sim::run(seed, async |world| {
            assert!(longest_wait_at_the_first_refusal(&world).await > SECOND, "refused too early");
        });
    }
}

/// Node 9 fails after a second, while the others get two thirds of what all could serve.
fn lose_a_node_under_load(fault: fn(&World)) {
    sim::run(2, async |world| {
        let cluster = loaded(&world).await;
        let (rate, entries) = (capacity(&cluster).await * 2 / 3, Vec::from_iter(1..NODES));
        let fault = async {
            sleep(SECOND).await;
            fault(&world);
        };
        for outcome in tokio::join!(offer(&cluster, &entries, rate), fault).0 {
            outcome.result.unwrap();
            assert!(outcome.wait < SECOND, "a query took {:?}", outcome.wait);
        }
    });
}

#[test]
fn a_node_that_is_killed_under_load_costs_no_error() {
    lose_a_node_under_load(|world| world.kill(NODES));
}

#[test]
fn a_node_that_freezes_under_load_costs_no_error() {
    lose_a_node_under_load(|world| world.pause(NODES));
}

#[test]
fn a_node_that_is_slowed_to_a_quarter_under_load_costs_no_error() {
    lose_a_node_under_load(|world| world.set_slowness(NODES, 4 * SLOWNESS));
}

/// While the log has no leader, clients send each query to a second node too.
#[test]
fn the_backlog_of_an_outage_is_soon_answered_or_refused_and_does_not_keep_new_queries_waiting() {
    sim::run(3, async |world| {
        let cluster = loaded(&world).await;
        let (rate, entries) = (capacity(&cluster).await * 2 / 3, Vec::from_iter(1..=NODES));
        (1..=NODES).for_each(|node| world.isolate(node));
        let backlog = async {
            let queries = (0..2 * rate * 3).map(async |number| {
                sleep(SECOND * number / (2 * rate)).await;
                ask(&cluster, &entries, number as usize).await
            });
            (join_all(queries).await, Instant::now())
        };
        let afterwards = async {
            sleep(3 * SECOND).await;
            world.heal();
            while cluster.node(1).log().read_commit().await.is_err() {}
            (Instant::now(), offer(&cluster, &entries, rate).await)
        };
        let ((old, old_ended), (outage_ended, new)) = tokio::join!(backlog, afterwards);
        assert!(old_ended - outage_ended < 2 * SECOND);
        assert!(old.iter().all(|it| matches!(it.result, Ok(()) | Err(Error::Overloaded(_)))));
        for outcome in new {
            outcome.result.unwrap();
            assert!(outcome.wait < SECOND, "a query took {:?}", outcome.wait);
        }
    });
}

fn update_request(number: u32, text: &str) -> UpdateRequest {
    UpdateRequest {
        id: number.into(),
        update: hexad_sparql::parse_update(text, None).unwrap(),
        key: None,
        precondition: None,
        rights: GraphRights::all(),
        union_default_graph: false,
        allow_loss: false,
        inference: None,
        client: "test".into(),
        deadline: Instant::now() + 120 * SECOND,
        held_bytes: 0,
    }
}

#[test]
fn updates_that_outrun_the_cores_are_slowed_and_not_refused() {
    sim::run(3, async |world| {
        let cluster = loaded(&world).await;
        let rate = 2 * capacity(&cluster).await;
        let update = async |number: u32| {
            sleep(SECOND * number / rate).await;
            let chain = format!(
                "<x:{}> <x:p> ?a . ?a <x:p> ?b . ?b <x:p> ?c . ?c <x:p> ?d",
                number as usize % SUBJECTS
            );
            let text = format!(
                "INSERT {{ <x:r{number}> <x:n> ?n }} WHERE {{ SELECT (COUNT(?d) AS ?n) {{ {chain} }} }}"
            );
            cluster.node(number % NODES + 1).update(update_request(number, &text)).await
        };
        let outcomes = join_all((0..rate * SECONDS).map(update)).await;
        let refusals: Vec<_> = outcomes.into_iter().filter_map(Result::err).collect();
        assert!(refusals.is_empty(), "{} were refused: {}", refusals.len(), refusals[0]);
    });
}

#[test]
fn a_lone_client_is_no_flood_beside_its_own_updates_and_a_probe() {
    sim::run(11, async |world| {
        let (cluster, entries) = (loaded(&world).await, Vec::from_iter(1..=NODES));
        let rate = capacity(&cluster).await;
        let others = async {
            for number in 0.. {
                let text = "INSERT { <x:r> <x:n> ?b } WHERE { <x:0> <x:p> ?a . ?a <x:p> ?b }";
                let update = cluster.node(number % NODES + 1).update(update_request(number, text)).await;
                update.unwrap();
                ask_as(&cluster, &entries, 0, "probe".into()).await.result.unwrap();
            }
        };
        let outcomes = tokio::select! {
            biased;
            outcomes = offer(&cluster, &entries, rate) => outcomes,
            () = others => unreachable!("they go on for ever"),
        };
        outcomes.into_iter().for_each(|outcome| outcome.result.unwrap());
    });
}

#[test]
fn streamed_queries_are_refused_like_any_others() {
    sim::run(4, async |world| {
        let cluster = loaded(&world).await;
        let stream = async |number: u32| {
            sleep(SECOND * number / 500).await;
            let node = cluster.node(number % NODES + 1);
            let text = "SELECT ?d { <x:0> <x:p> ?a . ?a <x:p> ?b . ?b <x:p> ?c . ?c <x:p> ?d }";
            let request = QueryRequest {
                id: number.into(),
                query: hexad_sparql::parse_query(text, None)?.into(),
                union_default_graph: false,
                deadline: Instant::now() + 120 * SECOND,
                explain: Explain::No,
                restartable: false,
                client: "test".into(),
                scope: ReadScope {
                    snapshot: SnapshotChoice::Fixed(node.log().read_commit().await?),
                    ..ReadScope::LATEST
                },
                overlay: None,
                held_bytes: 0,
                held_up: Duration::ZERO,
            };
            node.query(request, || Ok(Discard)).await.map(drop)
        };
        (1..=NODES).for_each(|node| world.set_slowness(node, 10 * SLOWNESS));
        let mut refusals = join_all((0..600).map(stream)).await.into_iter().filter_map(Result::err);
        assert!(refusals.any(|error| error.to_string().contains("for a core")));
    });
}

/// Runs `work` once the cores have been full of short queries for a second, and keeps them so until it ends.
async fn while_cores_are_full<T>(cluster: &TestCluster, work: impl Future<Output = T>) -> T {
    let entries = Vec::from_iter(1..=NODES);
    let client = async |first: usize| {
        for number in first.. {
            ask(cluster, &entries, number).await;
            sleep(SECOND / 100).await;
        }
    };
    tokio::select! {
        biased;
        output = async { sleep(SECOND).await; work.await } => output,
        _ = join_all((0..60).map(client)) => unreachable!("the clients go on for ever"),
    }
}

/// In how many steps the leader's commit advances, during a second in which 400 writes arrive. All must succeed.
/// Those that `are_blind` have read nothing, and so may be gathered on a calm cluster too.
async fn rounds_of_commits(cluster: &TestCluster, are_blind: bool) -> usize {
    let leader = cluster.node(cluster.leader().unwrap());
    let write = async |number: u32| {
        sleep(SECOND * number / 400).await;
        let mut request = WriteRequest::new(Instant::now() + 30 * SECOND);
        let [subject, predicate, object] =
            ["<x:0", "<x:p", "<x:1"].map(|term| request.terms.id(TermRef::from_encoded(term)));
        request.inserts.push(Quad { subject, predicate, object, graph: Id::DEFAULT_GRAPH });
        request.reads =
            (!are_blind).then(|| Reads { snapshot: leader.log().known_commit(), patterns: Vec::new() });
        cluster.node(number % NODES + 1).write(request).await.unwrap();
    };
    let watch = async {
        let mut commits = BTreeSet::new();
        for _ in 0..1_000 {
            commits.insert(leader.log().known_commit());
            sleep(SECOND / 1_000).await;
        }
        commits.len()
    };
    tokio::join!(biased; join_all((0..400).map(write)), watch).1
}

#[test]
fn a_stream_of_blind_writes_is_committed_in_few_rounds() {
    sim::run(5, async |world| {
        let rounds = rounds_of_commits(&loaded(&world).await, true).await;
        assert!((30..70).contains(&rounds), "{rounds} rounds");
    });
}

#[test]
fn writes_are_committed_in_fewer_rounds_for_as_long_as_short_queries_wait_for_cores() {
    sim::run(5, async |world| {
        let cluster = loaded(&world).await;
        let before = rounds_of_commits(&cluster, false).await;
        let busy = while_cores_are_full(&cluster, rounds_of_commits(&cluster, false)).await;
        sleep(10 * SECOND).await;
        let after = rounds_of_commits(&cluster, false).await;
        assert!(busy < before / 2 && busy < after / 2, "{before}, {busy} and {after} rounds");
    });
}

#[test]
fn blind_writes_are_all_committed_in_few_rounds_while_short_queries_wait_for_cores() {
    sim::run(5, async |world| {
        let cluster = loaded(&world).await;
        let ungathered = rounds_of_commits(&cluster, false).await;
        let busy = while_cores_are_full(&cluster, rounds_of_commits(&cluster, true)).await;
        assert!(busy < ungathered / 2 && busy < 70, "{ungathered} and {busy} rounds");
    });
}

#[test]
fn flushes_give_way_in_the_first_seconds_of_a_congestion_and_not_for_ever() {
    sim::run(5, async |world| {
        let cluster = loaded(&world).await;
        (1..=NODES).for_each(|node| world.set_slowness(node, 20 * SLOWNESS));
        let (entries, cluster) = (&Vec::from_iter(1..=NODES), &cluster);
        let readers = join_all((0..60).map(async |_| {
            loop {
                ask(cluster, entries, 0).await;
                sleep(SECOND / 10).await;
            }
        }));
        let flush_time = async {
            sleep(3 * SECOND).await;
            let commit = cluster.insert(1, &[["<x:a", "<x:q", "<x:b"]]).await.unwrap();
            let began = Instant::now();
            let is_flushed = || cluster.node(1).status().replicas.iter().all(|it| it.durable >= commit);
            cluster.wait_until("the write is flushed", is_flushed).await;
            began.elapsed()
        };
        let flush_time = tokio::select! {
            biased;
            time = flush_time => time,
            _ = readers => unreachable!("they go on for ever"),
        };
        assert!((4 * SECOND..12 * SECOND).contains(&flush_time), "{flush_time:?}, where one second is usual");
    });
}

#[test]
fn a_small_cycle_is_closed_without_further_stages_while_each_would_wait_for_cores() {
    sim::run(6, async |world| {
        let cluster = loaded(&world).await;
        let is_sampled = async || {
            let text = "SELECT (COUNT(*) AS ?n) { ?a <x:p> ?b OPTIONAL { ?b <x:p> ?c . ?c <x:p> ?a } }";
            let request = QueryRequest {
                id: world.random().u64(),
                query: hexad_sparql::parse_query(text, None).unwrap().into(),
                union_default_graph: false,
                deadline: Instant::now() + 60 * SECOND,
                explain: Explain::Analyze,
                restartable: true,
                client: "another".into(),
                scope: ReadScope::LATEST,
                overlay: None,
                held_bytes: 0,
                held_up: Duration::ZERO,
            };
            let answer = cluster.node(1).query(request, || Ok(Discard)).await.unwrap();
            answer.explain.unwrap().to_string().contains("sample one in")
        };
        assert!(is_sampled().await);
        assert!(!while_cores_are_full(&cluster, is_sampled()).await);
    });
}

/// The same traffic from hundreds of clients, none of whom has a queue to speak of.
mod many_clients {
    use super::*;

    const CLIENTS: usize = 300;

    /// Queries arrive at `rate` a second for so many `seconds`. `client_of` gives each one's client.
    async fn offer_as(
        cluster: &TestCluster,
        rate: u32,
        seconds: u32,
        client_of: impl Fn() -> String,
    ) -> Vec<Outcome> {
        let entries = Vec::from_iter(1..=NODES);
        let queries = (0..rate * seconds).map(async |number| {
            sleep(SECOND * number / rate).await;
            ask_as(cluster, &entries, number as usize, client_of()).await
        });
        join_all(queries).await
    }

    fn any_of(world: &World, clients: usize) -> impl Fn() -> String {
        move || format!("researcher-{}", world.random().u64() as usize % clients)
    }

    /// The 99th percentile of the waits for those that `is_wanted`.
    fn p99(outcomes: &[Outcome], is_wanted: fn(&Outcome) -> bool) -> Duration {
        let mut waits = Vec::from_iter(outcomes.iter().filter(|it| is_wanted(it)).map(|it| it.wait));
        waits.sort();
        waits.get(waits.len() * 99 / 100).copied().unwrap_or_default()
    }

    fn refusals(outcomes: &[Outcome]) -> usize {
        let errors = outcomes.iter().filter_map(|it| it.result.as_ref().err());
        errors.inspect(|error| assert!(matches!(error, Error::Overloaded(_)), "{error}")).count()
    }

    fn overload_and_recover(clients: usize) {
        sim::run(7, async |world| {
            let (cluster, seconds) = (loaded(&world).await, 2 * SECONDS);
            let capacity = capacity(&cluster).await;
            let offer = |rate, seconds| offer_as(&cluster, rate, seconds, any_of(&world, clients));
            let usual = p99(&offer(capacity / 2, 2).await, |_| true);
            let overload = async {
                let began = Instant::now();
                (offer(3 * capacity, seconds).await, began.elapsed())
            };
            let calm = async {
                sleep(seconds * SECOND).await;
                offer(capacity / 2, 5).await.split_off(3 * capacity as usize / 2)
            };
            let ((outcomes, took), after) = tokio::join!(biased; overload, calm);

            let served = (outcomes.len() - refusals(&outcomes)) as f64 / took.as_secs_f64();
            let (answers, refused) =
                (p99(&outcomes, |it| it.result.is_ok()), p99(&outcomes, |it| it.result.is_err()));
            let chains = outcomes.iter().filter(|it| it.is_chain && it.result.is_ok()).count();
            let look_ups = outcomes.iter().filter(|it| !it.is_chain && it.result.is_err()).count();
            let later = p99(&after, |_| true);
            println!(
                "{clients} clients: {served:.0}/s of {capacity}, p99 {answers:?}, refusals {refused:?}, {chains} chains served, {look_ups} look-ups refused, then {later:?} for {usual:?}"
            );
            assert!(answers < 2 * SECOND && refused < SECOND / 10);
            assert!(served > 0.9 * f64::from(capacity));
            assert!(refusals(&after) == 0 && later < 2 * usual);
        });
    }

    #[test]
    fn at_three_times_its_capacity_a_cluster_answers_promptly_and_then_recovers() {
        overload_and_recover(CLIENTS);
    }

    #[test]
    fn so_it_does_with_twenty_clients() {
        overload_and_recover(20);
    }

    #[test]
    fn so_it_does_with_four_clients() {
        overload_and_recover(4);
    }

    /// The leader, or its whole zone, fails for two seconds, while the other nodes get 70% of what all could serve.
    fn bear_a_fault(is_whole_zone: bool, fault: fn(&World, NodeId), cure: fn(&World, NodeId)) {
        sim::run(10, async |world| {
            let cluster = loaded(&world).await;
            let (rate, leader, layout) =
                (capacity(&cluster).await * 7 / 10, cluster.leader().unwrap(), cluster.layout());
            let zone_of = |node| layout.placement.zone_of(node);
            let (victims, entries): (Vec<_>, Vec<_>) = (1..=NODES)
                .partition(|&node| node == leader || (is_whole_zone && zone_of(node) == zone_of(leader)));
            let client_of = any_of(&world, CLIENTS);
            let queries = (0..rate * 8).map(async |number| {
                sleep(SECOND * number / rate).await;
                ask_as(&cluster, &entries, number as usize, client_of()).await
            });
            let fault = async {
                sleep(4 * SECOND).await;
                victims.iter().for_each(|&node| fault(&world, node));
                sleep(2 * SECOND).await;
                victims.iter().for_each(|&node| cure(&world, node));
            };
            let outcomes = tokio::join!(biased; join_all(queries), fault).0;
            let (refused, p99) = (refusals(&outcomes), p99(&outcomes, |_| true));
            println!("{victims:?}: {refused} of {} refused, p99 {p99:?}", outcomes.len());
            assert!(refused == 0 && p99 < SECOND);
        });
    }

    #[test]
    fn a_frozen_leader_costs_no_error() {
        bear_a_fault(false, World::pause, World::resume);
    }

    #[test]
    fn a_frozen_zone_costs_no_error() {
        bear_a_fault(true, World::pause, World::resume);
    }

    #[test]
    fn a_zone_that_is_slowed_twentyfold_costs_no_error() {
        bear_a_fault(
            true,
            |world, node| world.set_slowness(node, 20 * SLOWNESS),
            |world, node| world.set_slowness(node, SLOWNESS),
        );
    }

    /// As when a host gives its cores to another tenant.
    #[test]
    fn a_second_and_a_half_in_which_all_cores_crawl_costs_no_error() {
        sim::run(12, async |world| {
            let cluster = loaded(&world).await;
            let rate = capacity(&cluster).await / 2;
            let hiccup = async {
                sleep(3 * SECOND).await;
                (1..=NODES).for_each(|node| world.set_slowness(node, 10 * SLOWNESS));
                sleep(3 * SECOND / 2).await;
                (1..=NODES).for_each(|node| world.set_slowness(node, SLOWNESS));
            };
            let outcomes =
                tokio::join!(biased; offer_as(&cluster, rate, 6, any_of(&world, CLIENTS)), hiccup).0;
            assert!(p99(&outcomes, |_| true) > SECOND, "no backlog formed");
            assert_eq!(refusals(&outcomes), 0);
        });
    }

    fn flood_beside_others(flooders: usize) {
        sim::run(8, async |world| {
            let cluster = loaded(&world).await;
            let capacity = capacity(&cluster).await;
            let (flood, others) = tokio::join!(
                biased;
                offer_as(&cluster, 3 * capacity, SECONDS, || format!("flooding-{}", any_of(&world, flooders)())),
                offer_as(&cluster, capacity / 4, SECONDS, any_of(&world, CLIENTS)),
            );
            let (look_ups, chains) = (p99(&others, |it| !it.is_chain), p99(&others, |it| it.is_chain));
            println!(
                "beside {flooders}: {} of {} refused, p99 {look_ups:?} and {chains:?}",
                refusals(&others),
                others.len()
            );
            assert!(refusals(&flood) > 0, "the cluster was not overloaded");
            assert_eq!(refusals(&others), 0);
            assert!(look_ups < SECOND / 10 && chains < SECOND);
        });
    }

    #[test]
    fn one_client_that_floods_leaves_the_others_within_their_limits() {
        flood_beside_others(1);
    }

    #[test]
    fn so_do_six() {
        flood_beside_others(6);
    }

    /// So many are a crowd, until each has sent enough to be told from the others.
    #[test]
    fn so_do_twelve_after_two_seconds() {
        sim::run(8, async |world| {
            let cluster = loaded(&world).await;
            let (capacity, flooder) =
                (capacity(&cluster).await, || format!("flooding-{}", any_of(&world, 12)()));
            let flood = offer_as(&cluster, 3 * capacity, SECONDS, flooder);
            let others = offer_as(&cluster, capacity / 4, SECONDS, any_of(&world, CLIENTS));
            let others = tokio::join!(biased; flood, others).1;
            assert_eq!(refusals(&others[others.len() / 2..]), 0);
        });
    }

    #[test]
    fn one_application_beside_a_few_people_is_refused_nothing_below_the_capacity() {
        sim::run(13, async |world| {
            let cluster = loaded(&world).await;
            let capacity = capacity(&cluster).await;
            let (application, people) = tokio::join!(
                biased;
                offer_as(&cluster, capacity * 8 / 10, 2 * SECONDS, || "application".into()),
                offer_as(&cluster, capacity / 10, 2 * SECONDS, any_of(&world, 8)),
            );
            assert_eq!([refusals(&application), refusals(&people)], [0, 0]);
            assert!(p99(&application, |_| true) < SECOND && p99(&people, |it| !it.is_chain) < SECOND / 10);
        });
    }

    #[test]
    fn a_flood_leaves_the_others_most_of_the_cores_if_they_need_them() {
        sim::run(9, async |world| {
            let cluster = loaded(&world).await;
            let capacity = capacity(&cluster).await;
            let flood = async {
                sleep(SECOND).await;
                offer_as(&cluster, 3 * capacity, SECONDS, || "flooding".into()).await
            };
            let others = offer_as(&cluster, capacity * 2 / 3, 1 + SECONDS, any_of(&world, CLIENTS));
            let (flood, others) = tokio::join!(biased; flood, others);
            let (look_ups, chains) = (p99(&others, |it| !it.is_chain), p99(&others, |it| it.is_chain));
            let served = flood.len() - refusals(&flood);
            println!(
                "{} refused, p99 {look_ups:?} and {chains:?}; the flood got {served}",
                refusals(&others)
            );
            assert!(refusals(&others) == 0 && look_ups < SECOND / 10 && chains < SECOND);
            assert!(served as u32 > capacity / 10 * SECONDS, "the flood was shut out");
        });
    }
}

/// Hundreds of clients send `percent` of the most that the cluster can serve, and none may get an error. After three seconds
/// they turn to the `entries` alone, and the `event` begins.
async fn at_peak(cluster: &TestCluster, percent: u32, entries: &[NodeId], event: impl Future<Output = ()>) {
    const CALM_SECONDS: u32 = 3;
    // The forty clients that measure the capacity leave the cores idle for over a quarter of the time.
    let (rate, all) = (capacity(cluster).await * 4 / 3 * percent / 100, Vec::from_iter(1..=NODES));
    let queries = (0..rate * 16).map(async |number| {
        sleep(SECOND * number / rate).await;
        let entries = if number < CALM_SECONDS * rate { &all } else { entries };
        ask_as(cluster, entries, number as usize, (number % 301).to_string()).await
    });
    let event = async {
        sleep(CALM_SECONDS * SECOND + SECOND / 2).await;
        event.await;
    };
    let outcomes = tokio::join!(biased; join_all(queries), event).0;
    let errors = Vec::from_iter(outcomes.into_iter().filter_map(|it| it.result.err()));
    assert!(errors.is_empty(), "{} failed at {rate} a second: {}", errors.len(), errors[0]);
}

#[test]
fn a_zone_that_is_cut_off_at_six_tenths_of_the_top_rate_costs_no_error() {
    for has_leader in [false, true] {
        sim::run(1, async |world| {
            let cluster = loaded(&world).await;
            let zone = (cluster.leader().unwrap() + u32::from(!has_leader)) % 3;
            let (lost, others): (Vec<_>, Vec<_>) = (1..=NODES).partition(|node| node % 3 == zone);
            let cut = async {
                lost.iter().for_each(|&node| world.isolate(node));
                sleep(10 * SECOND).await;
                world.heal();
            };
            at_peak(&cluster, 60, &others, cut).await;
        });
    }
}

#[test]
fn nodes_that_join_or_retire_at_seven_tenths_of_the_top_rate_cost_no_error() {
    for joins in [true, false] {
        sim::run(1, async |world| {
            let cluster = loaded(&world).await;
            let change = async {
                if joins {
                    for node in NODES + 1..=NODES + 3 {
                        cluster.restart(node).await.unwrap();
                        world.set_slowness(node, SLOWNESS);
                    }
                } else {
                    let order = hexad_node::PlacementOrder::Drain(NODES);
                    cluster.node(1).order(&order, Instant::now() + 10 * SECOND).await.unwrap();
                }
            };
            at_peak(&cluster, 70, &Vec::from_iter(1..NODES), change).await;
        });
    }
}

/// Clients that send a slow request again, which can triple the load just when there is no room for it.
mod impatient_clients {
    use std::cell::RefCell;
    use std::collections::BTreeMap;
    use std::pin::pin;

    use tokio::time::timeout;

    use super::*;

    const NODES: NodeId = 39;
    /// Two zones serve a little under 1,000.
    const RATE: u32 = 850;

    /// Does what `hexad bench --failover 0.5` does.
    struct Balancer<'a> {
        cluster: &'a TestCluster,
        shunned_until: RefCell<BTreeMap<NodeId, Instant>>,
    }

    impl Balancer<'_> {
        async fn ask(&self, number: usize, spare_tries: u32) -> Result<()> {
            let is_open = |node: &NodeId| self.shunned_until.borrow().get(node) <= Some(&Instant::now());
            let (open, random) = (Vec::from_iter((1..=NODES).filter(is_open)), self.cluster.world.random());
            let entry = [random.choose(&open).copied().unwrap_or(number as NodeId % NODES + 1)];
            let mut first = pin!(ask_as(self.cluster, &entry, number, (random.u64() % 301).to_string()));
            if spare_tries == 0 {
                return first.await.result;
            }
            if let Ok(outcome) = timeout(SECOND / 2, &mut first).await {
                return outcome.result;
            }
            self.shunned_until.borrow_mut().insert(entry[0], Instant::now() + 10 * SECOND);
            tokio::select! {
                biased;
                Outcome { result: Ok(()), .. } = first => {
                    self.shunned_until.borrow_mut().remove(&entry[0]);
                    Ok(())
                }
                second = Box::pin(self.ask(number, spare_tries - 1)) => second,
            }
        }
    }

    #[test]
    fn the_backlog_of_a_zone_that_is_cut_off_drains_although_some_shards_are_nearly_full() {
        sim::run(1, async |world| {
            let cluster = loaded_on(&world, NODES).await;
            let busy = (1..=NODES).filter(|node| (node - 1) / 3 % 3 == 1);
            busy.for_each(|node| world.set_slowness(node, 2 * SLOWNESS));
            let balancer = Balancer { cluster: &cluster, shunned_until: RefCell::default() };
            let queries = (0..RATE * 12).map(async |number| {
                sleep(SECOND * number / RATE).await;
                let began = Instant::now();
                balancer.ask(number as usize, 2).await.map(|()| began.elapsed())
            });
            let cut = async {
                sleep(3 * SECOND).await;
                let zone = cluster.leader().unwrap() % 3;
                (1..=NODES).filter(|node| node % 3 == zone).for_each(|node| world.isolate(node));
            };
            let outcomes = tokio::join!(biased; join_all(queries), cut).0;
            let waits: Vec<_> = outcomes.into_iter().collect::<Result<_>>().unwrap();
            let last_seconds = &waits[8 * RATE as usize..];
            let late = last_seconds.iter().filter(|&&wait| wait > SECOND / 2).count();
            assert!(late < last_seconds.len() / 100, "{late} were late five seconds after the cut");
        });
    }
}
