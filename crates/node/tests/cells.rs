//! Wide queries in a zone that is large enough for cells, where most shards never hear from the entry node.

use std::time::Duration;

use hexad_model::NodeId;
use hexad_node::Node;
use hexad_node::testing::{TestCluster, TestConfig, count_rows};
use hexad_runtime::sim::{self, World};
use hexad_scheduler::Peers;
use tokio::time::{Instant, sleep};

const NODES: NodeId = 42;
const ENTRY: NodeId = 40;
/// So many that rows wait at relays, whatever the order of the joins.
const SUBJECTS: usize = 4_000;
const PING_TIME_MAX: Duration = Duration::from_millis(10);
const DEGREE: usize = 2;
const PATHS: usize = SUBJECTS * DEGREE.pow(3);

async fn loaded(world: &World) -> TestCluster {
    loaded_with(world, TestConfig::new(NODES)).await
}

fn carrying(mut config: TestConfig) -> TestConfig {
    config.settings.carry_wide_stages = true;
    config
}

async fn loaded_with(world: &World, config: TestConfig) -> TestCluster {
    let (cluster, mut triples) = (TestCluster::start_with(world, config).await, Vec::new());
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

async fn paths(node: &Node) -> usize {
    count_rows(node, "?a <x:p> ?b . ?b <x:p> ?c . ?c <x:p> ?d").await
}

/// Suspects are probed only while they are asked about.
async fn forgive(node: &Node, id: NodeId) {
    while node.peers().is_shunned(id) {
        sleep(Duration::from_millis(100)).await;
    }
}

#[test]
fn the_entry_node_learns_which_member_is_frozen() {
    sim::run(1, async |world| {
        let cluster = loaded(&world).await;
        let entry = cluster.node(ENTRY);
        for victim in members(&cluster) {
            let failed_before = entry.failed_attempts();
            world.pause(victim);
            assert_eq!(paths(&entry).await, PATHS);
            let those = |is: fn(&Peers, NodeId) -> bool| {
                Vec::from_iter((1..=NODES).filter(|&id| is(entry.peers(), id)))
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
    });
}

#[test]
fn a_member_that_restarts_in_mid_query_loses_no_rows() {
    sim::run(2, async |world| {
        let cluster = loaded(&world).await;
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
    sim::run(3, async |world| {
        let cluster = loaded(&world).await;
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
    sim::run(4, async |world| {
        let cluster = TestCluster::start_with(&world, carrying(TestConfig::new(NODES))).await;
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

#[test]
fn with_room_at_the_entry_node_a_frozen_member_costs_a_wide_chain_no_restart_and_little_time() {
    const ONE_WAY: Duration = Duration::from_millis(4);
    sim::run(5, async |world| {
        let cluster =
            loaded_with(&world, carrying(TestConfig { memory_bytes: 3 << 30, ..TestConfig::new(NODES) }))
                .await;
        let entry = cluster.node(ENTRY);
        let timed = async || {
            let began = Instant::now();
            let count = "{ SELECT (COUNT(*) AS ?n) { ?a <x:p> ?b . ?b <x:p> ?c . ?c <x:p> ?d } }";
            assert_eq!(count_rows(&entry, &format!("{count} FILTER(?n = {PATHS})")).await, 1);
            began.elapsed()
        };
        world.fix_delay(ONE_WAY);
        for _ in 0..5 {
            timed().await;
        }
        let calm = timed().await;
        for (victim, quarters) in members(&cluster).zip((0..4).cycle()) {
            let freeze = async {
                sleep(calm * quarters / 4).await;
                world.pause(victim);
            };
            let took = tokio::join!(timed(), freeze).0;
            assert!(took < calm + 3 * 2 * ONE_WAY, "{took:?}, and {calm:?} when calm");
            assert_eq!(entry.failed_attempts(), 0);
            world.resume(victim);
            forgive(&entry, victim).await;
        }
    });
}
