//! Statistics in a cluster with bands, which no query gathers itself.

use std::time::Duration;

use hexad_log::Record;
use hexad_model::{AnswerRows, Band, Result};
use hexad_node::load::{Call, SetBands};
use hexad_node::testing::{TestCluster, TestConfig, query_request};
use hexad_node::{AnswerSink, Explain, Node, QueryRequest};
use hexad_runtime::sim::{self, World};
use serde_json::Value;
use tokio::time::{Instant, sleep};

const LOOK_UP: &str = "SELECT * { <x:s1> <x:p> ?o }";
const SCAN: &str = "SELECT * { ?s <x:p> ?o }";

/// Nodes 1 and 4 are one zone, and so on.
async fn with_bands(world: &World) -> TestCluster {
    let cluster = TestCluster::start_with(world, TestConfig { shards: Some(24), ..TestConfig::new(6) }).await;
    SetBands(vec![Band::new("<x:s", 0, 1_024)]).answer(&cluster.node(1)).await.unwrap();
    insert(&cluster, 0..10).await;
    cluster
}

async fn insert(cluster: &TestCluster, subjects: std::ops::Range<usize>) {
    let triples = subjects.map(|it| [format!("<x:s{it}"), "<x:p".into(), format!("<x:o{it}")]);
    cluster.insert(1, &Vec::from_iter(triples)).await.unwrap();
}

async fn analyze(node: &Node, text: &str) -> Value {
    struct Discard;
    impl AnswerSink for Discard {
        async fn rows(&mut self, _: AnswerRows) -> Result<()> {
            Ok(())
        }
    }
    let request = QueryRequest { explain: Explain::Analyze, ..query_request(node, text) };
    node.query(request, || Ok(Discard)).await.unwrap().explain.unwrap()
}

async fn estimated_rows(node: &Node) -> f64 {
    analyze(node, SCAN).await["stages"][0]["estimated_rows"].as_f64().unwrap()
}

#[test]
fn after_five_idle_minutes_a_look_up_asks_only_the_keeper_which_has_followed_the_writes() {
    sim::run(1, async |world| {
        let cluster = with_bands(&world).await;
        assert!(estimated_rows(&cluster.node(4)).await < 20.0);
        insert(&cluster, 10..1_000).await;
        sleep(Duration::from_secs(300)).await;
        for node in [1, 4] {
            let messages =
                analyze(&cluster.node(node), LOOK_UP).await["totals"]["messages"].as_u64().unwrap();
            assert!(messages <= 6, "{messages}");
            assert!(estimated_rows(&cluster.node(node)).await > 500.0);
        }
    });
}

#[test]
fn a_stale_count_is_used_and_replaced_meanwhile() {
    sim::run(1, async |world| {
        let cluster = with_bands(&world).await;
        estimated_rows(&cluster.node(1)).await;
        insert(&cluster, 10..1_000).await;
        sleep(Duration::from_secs(15)).await;
        assert!(estimated_rows(&cluster.node(1)).await < 20.0);
        sleep(Duration::from_millis(200)).await;
        assert!(estimated_rows(&cluster.node(1)).await > 500.0);
    });
}

/// A load shows itself to the census only by the new layout.
#[test]
fn the_first_query_after_a_new_layout_has_new_counts() {
    sim::run(1, async |world| {
        let cluster = with_bands(&world).await;
        estimated_rows(&cluster.node(1)).await;
        sleep(Duration::from_millis(600)).await;
        insert(&cluster, 10..1_000).await;
        let record = Record::SetPrefix { name: "x".into(), iri: Some("x:".into()) };
        cluster.node(1).log().append(record, Instant::now() + Duration::from_secs(5)).await.unwrap();
        assert!(estimated_rows(&cluster.node(1)).await > 500.0);
    });
}

/// The keeper's answer about the hub brings the popular counts along, and those are not the hub's.
#[test]
fn the_first_query_on_a_hub_reads_only_the_hub() {
    sim::run(1, async |world| {
        let mut config = TestConfig { shards: Some(2), ..TestConfig::new(6) };
        config.settings.hub_entries_min = Some(100);
        let cluster = TestCluster::start_with(&world, config).await;
        SetBands(vec![Band::new("<x:s", 0, 1_024)]).answer(&cluster.node(1)).await.unwrap();
        for first in (0..20_000).step_by(500) {
            let triples = (first..first + 500).flat_map(|it| {
                let object = if it % 50 == 0 { "<x:hub".into() } else { format!("<x:o{it}") };
                let subject = format!("<x:s{it}");
                [[subject.clone(), "<x:p".into(), object], [subject, "<x:q".into(), format!("<x:v{it}")]]
            });
            cluster.insert(1, &Vec::from_iter(triples)).await.unwrap();
        }
        cluster.wait_until("the hub has spread", || cluster.layout().hubs.iter().len() == 1).await;
        sleep(Duration::from_secs(10)).await;

        let from = |object| format!("SELECT * {{ VALUES ?o {{ <x:{object}> }} ?s <x:p> ?o; <x:q> ?v }}");
        analyze(&cluster.node(1), &from("o1")).await;
        sleep(Duration::from_secs(2)).await;
        let stages = analyze(&cluster.node(1), &from("hub")).await["stages"].clone();
        let steps = Vec::from_iter(stages.as_array().unwrap().iter().map(|stage| &stage["steps"][0]));
        assert_eq!(steps, ["merge Pos <x:p> ?o ?s"], "{stages}");
    });
}
