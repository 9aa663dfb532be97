//! Wide queries in a zone that is large enough for cells, where most shards never hear from the entry node.

use std::time::Duration;

use hexad_model::{Band, Bucket, NodeId};
use hexad_node::Node;
use hexad_node::load::{Call, SetBands};
use hexad_node::testing::{TestCluster, TestConfig, count_rows};
use hexad_runtime::sim::{self, World};
use hexad_scheduler::Peers;
use tokio::time::{Instant, sleep};

const NODES: NodeId = 42;
const NODES_WITH_CARRIERS: NodeId = 54;
const BAND_BUCKETS: Bucket = 1_700;
const ENTRY: NodeId = 40;
/// So many that rows wait at relays, whatever the order of the joins.
const SUBJECTS: usize = 4_000;
const PING_TIME_MAX: Duration = Duration::from_millis(10);
const DEGREE: usize = 2;
const PATHS: usize = SUBJECTS * DEGREE.pow(3);

/// How many of the shards have the graph.
#[derive(Debug, Clone, Copy)]
enum Width {
    All,
    /// So few that they send each other rows.
    Band,
}

fn at_both_widths(seed: u64, test: impl AsyncFn(World, Width)) {
    for width in [Width::All, Width::Band] {
        println!("{width:?}");
        sim::run(seed, async |world| test(world, width).await);
    }
}

async fn start(world: &World, config: TestConfig, width: Width) -> TestCluster {
    let cluster = TestCluster::start_with(world, config).await;
    if let Width::Band = width {
        SetBands(vec![Band::new(String::from("<x:"), 0, BAND_BUCKETS)])
            .answer(&cluster.node(1))
            .await
            .unwrap();
    }
    cluster
}

async fn loaded(world: &World, width: Width) -> TestCluster {
    loaded_with(world, TestConfig::new(NODES), width).await
}

async fn loaded_with(world: &World, config: TestConfig, width: Width) -> TestCluster {
    let (cluster, mut triples) = (start(world, config, width).await, Vec::new());
    for from in 0..SUBJECTS {
        let edge = |step| [format!("<x:{from}"), "<x:p".into(), format!("<x:{}", (from + step) % SUBJECTS)];
        triples.extend((1..=DEGREE).map(edge));
    }
    cluster.insert(ENTRY, &triples).await.unwrap();
    cluster
}

/// The entry node's zone, less itself and the voters.
fn members(cluster: &TestCluster) -> impl Iterator<Item = NodeId> {
    let zone = cluster.config.member(ENTRY).zone;
    (1..ENTRY).filter(move |&id| cluster.config.member(id).zone == zone && !cluster.config.node(id).me.voter)
}

fn has_rows(entry: &Node, id: NodeId, width: Width) -> bool {
    let layout = entry.log().layout();
    let mut band = layout.placement.shards().iter().filter(|shard| shard.id.start < BAND_BUCKETS);
    matches!(width, Width::All) || band.any(|shard| shard.serving().any(|node| node == id))
}

async fn paths(node: &Node) -> usize {
    count_rows(node, "?a <x:p> ?b . ?b <x:p> ?c . ?c <x:p> ?d").await
}

/// Suspects are probed only while they are asked about.
async fn forgive(node: &Node, id: NodeId) {
    while node.peers().is_shunned(id) {
        sleep(Duration::from_millis(100)).await;
    }
}

async fn freeze_each_member(world: World, config: TestConfig, width: Width) {
    let cluster = loaded_with(&world, config, width).await;
    let entry = cluster.node(ENTRY);
    for victim in members(&cluster).filter(|&id| has_rows(&entry, id, width)) {
        let failed_before = entry.failed_attempts();
        world.pause(victim);
        assert_eq!(paths(&entry).await, PATHS);
        let those = |is: fn(&Peers, NodeId) -> bool| {
            Vec::from_iter((1..=cluster.config.nodes).filter(|&id| is(entry.peers(), id)))
        };
        let ended = Instant::now();
        assert!(entry.peers().is_shunned(victim), "the very next call must go round it");
        assert!(those(Peers::is_down).iter().all(|&id| id == victim));
        assert!(entry.failed_attempts() - failed_before <= 1);
        if entry.failed_attempts() > failed_before {
            assert_eq!(those(Peers::is_down), [victim]);
        }
        let timed_out = ended + entry.peers().timeout();
        // A member that was the last to answer is doubted for the length of one ping.
        while those(Peers::is_shunned) != [victim] {
            assert!(ended.elapsed() < PING_TIME_MAX, "{:?} are shunned", those(Peers::is_shunned));
            sleep(Duration::from_millis(1)).await;
        }
        tokio::time::sleep_until(timed_out).await;
        assert_eq!(those(Peers::is_down), [victim]);
        world.resume(victim);
        forgive(&entry, victim).await;
    }
}

#[test]
fn the_entry_node_learns_which_member_is_frozen() {
    at_both_widths(1, async |world, width| freeze_each_member(world, TestConfig::new(NODES), width).await);
}

/// A known issue: healthy nodes are shunned too, for up to a quarter of a second.
#[test]
#[should_panic(expected = "are shunned")]
fn the_entry_node_shuns_only_the_frozen_member_if_each_has_two_shards() {
    let config = TestConfig { shards: Some(28), ..TestConfig::new(NODES) };
    sim::run(1, async |world| freeze_each_member(world, config, Width::All).await);
}

#[test]
fn the_entry_node_learns_which_member_is_frozen_in_a_cluster_with_carriers() {
    at_both_widths(1, async |world, width| {
        freeze_each_member(world, TestConfig::new(NODES_WITH_CARRIERS), width).await
    });
}

#[test]
fn a_member_that_restarts_in_mid_query_loses_no_rows() {
    at_both_widths(2, async |world, width| {
        let cluster = loaded(&world, width).await;
        let entry = cluster.node(ENTRY);
        assert_eq!(paths(&entry).await, PATHS);
        let began = Instant::now();
        paths(&entry).await;
        let took = began.elapsed();
        for victim in members(&cluster) {
            for quarters in 1..4 {
                let restart = async {
                    sleep(took * quarters / 4).await;
                    cluster.restart(victim).await.unwrap();
                };
                assert_eq!(tokio::join!(paths(&entry), restart).0, PATHS);
                cluster.wait_ready().await;
                forgive(&entry, victim).await;
            }
        }
        assert!(entry.failed_attempts() > 0, "no restart met a query");
    });
}

#[test]
fn a_query_that_waited_for_an_election_does_not_also_wait_for_the_old_leader() {
    at_both_widths(3, async |world, width| {
        let cluster = loaded(&world, width).await;
        let leader = cluster.leader().unwrap();
        let zone = |id| cluster.config.member(id).zone;
        let entry = cluster.node((1..=NODES).rfind(|&id| zone(id) == zone(leader)).unwrap());
        assert_eq!(paths(&entry).await, PATHS);
        world.pause(leader);
        assert_eq!((paths(&entry).await, entry.failed_attempts()), (PATHS, 0));
    });
}

/// One of `?b` has far more edges than the planner expects of any, so its task sends them to relays while the others return theirs.
#[test]
fn rows_that_came_back_are_joined_by_those_that_waited_at_a_relay() {
    at_both_widths(4, async |world, width| {
        let cluster = start(&world, TestConfig::new(NODES), width).await;
        let triple =
            |s: String, p: &str, o: String| [format!("<x:{s}"), format!("<x:{p}"), format!("<x:{o}")];
        let (starts, usual, most) = (100, 30, 6_000);
        let mut triples = Vec::from_iter((0..starts).map(|it| triple("a".into(), "p", format!("b{it}"))));
        let edges = (0..starts * usual).map(|it| it / usual).chain(std::iter::repeat_n(0, most));
        for (end, start) in edges.enumerate() {
            triples.push(triple(format!("b{start}"), "q", format!("c{end}")));
            triples.push(triple(format!("c{end}"), "r", format!("d{end}")));
        }
        triples
            .extend((0..20_000).map(|it| triple(format!("other{it}"), ["q", "r"][it % 2], format!("e{it}"))));
        cluster.insert(ENTRY, &triples).await.unwrap();
        let pattern = "<x:a> <x:p> ?b . ?b <x:q> ?c . ?c <x:r> ?d";
        assert_eq!(count_rows(&cluster.node(ENTRY), pattern).await, starts * usual + most);
    });
}

const FAN_OUT: usize = 10;

async fn with_chains(world: &World, nodes: NodeId, width: Width) -> TestCluster {
    let cluster = start(world, TestConfig::new(nodes), width).await;
    let edge = |it| [format!("<x:{}", it / FAN_OUT), "<x:p".into(), format!("<x:{}", it % SUBJECTS)];
    cluster.insert(ENTRY, &Vec::from_iter((0..SUBJECTS * FAN_OUT).map(edge))).await.unwrap();
    cluster
}

/// Of a chain of five hops, of which the fourth gives 10,000 rows.
async fn time_of_chain(entry: &Node) -> Duration {
    let chain = "<x:1> <x:p> ?a . ?a <x:p> ?b . ?b <x:p> ?c . ?c <x:p> ?d . ?d <x:p> ?e";
    let pattern = format!("{{ SELECT (COUNT(*) AS ?n) {{ {chain} }} }} FILTER(?n = {})", FAN_OUT.pow(5));
    let began = Instant::now();
    assert_eq!(count_rows(entry, &pattern).await, 1);
    began.elapsed()
}

/// The first ones open the connections.
async fn time_of_fifth_chain(entry: &Node) -> Duration {
    for _ in 0..4 {
        time_of_chain(entry).await;
    }
    time_of_chain(entry).await
}

fn round_trips(width: Width) -> u32 {
    const ONE_WAY: Duration = Duration::from_millis(10);
    sim::run(5, async |world| {
        let cluster = with_chains(&world, NODES, width).await;
        world.fix_delay(ONE_WAY);
        time_of_fifth_chain(&cluster.node(ENTRY)).await.div_duration_f64(2 * ONE_WAY) as u32
    })
}

#[test]
fn a_large_stage_on_few_shards_needs_no_trip_to_a_head() {
    let (wide, narrow) = (round_trips(Width::All), round_trips(Width::Band));
    assert!(narrow <= 5 && wide > narrow, "{narrow} round trips, and {wide} on all shards");
}

#[derive(Clone, Copy)]
enum Fault {
    Freeze,
    Kill,
    Restart,
}

/// Strikes each member in each quarter of a chain of narrow stages. Gives the most attempts that one chain has lost.
fn attempts_lost_to(fault: Fault, nodes: NodeId) -> u64 {
    const TIME_MAX: Duration = Duration::from_millis(500);
    sim::run(6, async |world| {
        let cluster = with_chains(&world, nodes, Width::Band).await;
        let (entry, mut most) = (cluster.node(ENTRY), 0);
        world.fix_delay(Duration::from_millis(4));
        let calm = time_of_fifth_chain(&entry).await;
        for victim in members(&cluster) {
            for quarters in 0..4 {
                let failed_before = entry.failed_attempts();
                let strike = async {
                    sleep(calm * quarters / 4).await;
                    match fault {
                        Fault::Freeze => world.pause(victim),
                        Fault::Kill => world.kill(victim),
                        Fault::Restart => drop(cluster.restart(victim).await.unwrap()),
                    }
                };
                let took = tokio::join!(time_of_chain(&entry), strike).0;
                let lost = entry.failed_attempts() - failed_before;
                assert!(took < TIME_MAX, "{took:?} for node {victim} in quarter {quarters}");
                most = most.max(lost);
                // A node that wakes is remembered as slow, and would not be given the next chain.
                cluster.restart(victim).await.unwrap();
                cluster.wait_ready().await;
                forgive(&entry, victim).await;
            }
        }
        most
    })
}

#[test]
fn a_frozen_member_costs_a_narrow_chain_one_attempt_even_if_it_carries_the_rows_of_others() {
    assert_eq!([NODES, NODES_WITH_CARRIERS].map(|nodes| attempts_lost_to(Fault::Freeze, nodes)), [1, 1]);
}

#[test]
fn a_killed_member_costs_a_narrow_chain_one_attempt() {
    assert_eq!([NODES, NODES_WITH_CARRIERS].map(|nodes| attempts_lost_to(Fault::Kill, nodes)), [1, 1]);
}

#[test]
fn a_restarted_member_costs_a_narrow_chain_one_attempt() {
    assert_eq!([NODES, NODES_WITH_CARRIERS].map(|nodes| attempts_lost_to(Fault::Restart, nodes)), [1, 1]);
}

/// A known issue: rows that wait on a shard pin its task to that replica.
#[test]
#[should_panic(expected = "a chain began again")]
fn a_frozen_member_costs_a_narrow_chain_no_attempt() {
    assert_eq!(attempts_lost_to(Fault::Freeze, NODES), 0, "a chain began again");
}
