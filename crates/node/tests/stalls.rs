//! Chains of five hops on machines that pass one message at a time, and now and then lose their cores.
//!
//! The model and what it has shown are in journal/waves.md.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use hexad_model::{Band, NodeId};
use hexad_node::Node;
use hexad_node::load::{Call, SetBands};
use hexad_node::testing::{TestCluster, TestConfig, count_rows};
use hexad_runtime::sim::{self, World};
use tokio::time::{Instant, sleep};

const NODES: NodeId = 399;
const WRITE_COST: Duration = Duration::from_micros(150);
/// Both are means.
const STOLEN_SHARE: f64 = 0.09;
const STOLEN_SPELL: Duration = Duration::from_millis(20);
const CLASSES: [&str; 4] = ["evidence count", "distinct trials", "four small hops", "two small hops"];
const GENES: u64 = 12;
const FAN_OUT: u64 = 10;
/// Each kind of thing, with its number and the first bucket of its band.
const KINDS: [(&str, u64, u16); 5] = [
    ("paper", 16_000, 0),
    ("trial", 20_000, 1_447),
    ("compound", 2_000, 2_489),
    ("protein", 3_000, 3_223),
    ("gene", GENES, 3_840),
];
const CHAIN: &str = "<x:encodes> ?p1 . ?p1 <x:interacts> ?p2 . ?c <x:targets> ?p2 . ?paper <x:mentions> ?c . ?paper <x:reports> ?t";

async fn loaded(world: &World) -> TestCluster {
    let mut config = TestConfig::new(NODES);
    config.memory_bytes = 3 << 30;
    config.settings = hexad_node::Settings {
        hub_entries_min: Some(3_000),
        founding_delay: Duration::ZERO,
        ..Default::default()
    };
    let cluster = TestCluster::start_with(world, config).await;
    let ends = KINDS.iter().skip(1).map(|kind| kind.2).chain([3_968]);
    let bands = KINDS
        .iter()
        .zip(ends)
        .map(|(&(kind, _, start), end)| Band::new(format!("<x:{kind}/"), start, end - start));
    SetBands(bands.collect()).answer(&cluster.node(1)).await.unwrap();

    let count = |kind| KINDS.iter().find(|it| it.0 == kind).unwrap().1;
    let mut triples = Vec::new();
    for (from, predicate, to, is_forward) in [
        ("gene", "encodes", "protein", true),
        ("protein", "interacts", "protein", true),
        ("protein", "targets", "compound", false),
        ("compound", "mentions", "paper", false),
        ("paper", "reports", "trial", true),
    ] {
        for edge in 0..count(from) * FAN_OUT {
            let other = world.random().below(count(to));
            let mut triple = [
                format!("<x:{from}/{}", edge / FAN_OUT),
                format!("<x:{predicate}"),
                format!("<x:{to}/{other}"),
            ];
            if !is_forward {
                triple.reverse();
            }
            triples.push(triple);
        }
    }
    for trial in 0..count("trial") {
        triples.push([format!("<x:trial/{trial}"), "<x:is".into(), "<x:Trial".into()]);
        triples.push([format!("<x:trial/{trial}"), "<x:phase".into(), format!("<x:phase{}", trial % 2)]);
    }
    for part in triples.chunks(40_000) {
        cluster.insert(1, part).await.unwrap();
    }
    sleep(Duration::from_secs(8)).await;
    cluster
}

/// Most machines lose little of their time, and a few lose half.
async fn steal(world: &World, node: NodeId) {
    let exponential = |lot: u64| -((lot >> 11) as f64 / (1u64 << 53) as f64).max(1e-12).ln();
    let share =
        (STOLEN_SHARE * exponential(u64::from(node).wrapping_mul(0x9E37_79B9_7F4A_7C15))).clamp(1e-6, 0.6);
    let random = hexad_runtime::Random::from_seed(node.into());
    let spell = || STOLEN_SPELL.mul_f64(exponential(random.u64()));
    loop {
        sleep(spell().mul_f64((1.0 - share) / share)).await;
        world.pause(node);
        sleep(spell()).await;
        world.resume(node);
    }
}

fn pattern(class: usize, gene: u64) -> String {
    let chain = format!("<x:gene/{gene}> {CHAIN} . ?t <x:is> <x:Trial>");
    match class {
        0 => format!(
            "{{ SELECT ?c (COUNT(*) AS ?n) {{ {chain} }} GROUP BY ?c ORDER BY DESC(?n) ?c LIMIT 20 }}"
        ),
        1 => format!("{{ SELECT (COUNT(DISTINCT ?t) AS ?n) {{ {chain} ; <x:phase> <x:phase1> }} }}"),
        2 => format!(
            "{{ SELECT (COUNT(*) AS ?n) {{ <x:protein/{gene}> <x:interacts> ?a . ?a <x:interacts> ?b . ?c <x:targets> ?b . ?c <x:targets> ?d }} }}"
        ),
        _ => format!("<x:protein/{gene}> <x:interacts> ?a . ?a <x:interacts> <x:protein/1>"),
    }
}

/// The sorted times of each class.
async fn times(cluster: &TestCluster, queries: u32) -> Vec<Vec<Duration>> {
    let entries: Vec<Arc<Node>> = cluster.running().into_iter().step_by(7).collect();
    let query = async |number: u32| {
        sleep(Duration::from_millis(12) * number).await;
        let (entry, began) = (&entries[number as usize % entries.len()], Instant::now());
        count_rows(entry, &pattern(number as usize % 4, u64::from(number) / 4 % GENES)).await;
        began.elapsed()
    };
    let times = join_all((0..queries).map(query)).await;
    let of_class = |class| {
        let mut times = Vec::from_iter(times.iter().copied().skip(class).step_by(4));
        times.sort();
        times
    };
    (0..4).map(of_class).collect()
}

#[test]
#[ignore = "a measurement, which takes minutes"]
fn how_long_chains_take() {
    sim::run(1, async |world| {
        let cluster = loaded(&world).await;
        world.fix_delay(Duration::from_micros(500));
        world.set_write_cost(WRITE_COST);
        (1..=NODES).for_each(|node| world.set_slowness(node, 3));
        let measure = async {
            times(&cluster, 560).await;
            times(&cluster, 400).await
        };
        let times = tokio::select! {
            _ = join_all((1..=NODES).map(|node| steal(&world, node))) => unreachable!(),
            times = measure => times,
        };
        for (class, times) in CLASSES.iter().zip(times) {
            println!(
                "{class}: {:.0?} at 50%, 90% and 97%",
                [50, 90, 97].map(|it| times[times.len() * it / 100])
            );
        }
        let restarts: u64 = cluster.running().iter().map(|node| node.failed_attempts()).sum();
        println!("{restarts} queries started again");
    });
}
