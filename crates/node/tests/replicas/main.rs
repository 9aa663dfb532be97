//! Replicas under faults, moves, splits and spreading hubs, on simulated machines.
//!
//! Every test runs under [`traffic::Traffic`]: writers that change a small graph without pause, and an auditor
//! that reads whole snapshots straight from the replicas. Each snapshot must be exactly the writes up to its
//! commit, with every entry on the shard where a query would look for it.
//!
//! `HEXAD_SEEDS=0..100` runs each test with those seeds, and `HEXAD_SEEDS=7` replays one.

mod absent;
mod at_rest;
mod audit;
mod behind;
mod clears;
mod confined;
mod damage;
mod extras;
mod failed_reads;
mod failover;
mod fetch_faults;
mod full_disks;
mod histories;
mod kept_history;
mod lagging_zone;
mod last_commit;
mod left_out;
mod leftovers;
mod lending;
mod lost_disks;
mod lost_members;
mod lost_runs;
mod lost_sides;
mod many_loaders;
mod membership;
mod missed_loads;
mod missed_purge;
mod moves;
mod notes;
mod old_voters;
mod parents;
mod purge;
mod reachability;
mod recovery;
mod refusals;
mod repair;
mod replaced;
mod room;
mod sick_disks;
mod slow_dials;
mod texts;
mod traffic;
mod two_zones;
mod unreadable;
mod upgrade;
mod votes;
mod wreckage;
mod writes;

use hexad_model::NodeId;
use hexad_node::testing::TestConfig;
use hexad_runtime::sim::{self, World};

/// Runs a test on clusters of three voters and of six, in which the last three nodes hold the last shard and have no
/// vote. All three can therefore fail while the log goes on. The test is given their ids.
fn with_a_shard_off_the_voters(test: impl AsyncFn(&World, TestConfig, [NodeId; 3])) {
    for_each_seed(async |world| test(world, TestConfig::with_three_voters(6), [4, 5, 6]).await);
    let six_voters = TestConfig { voters: Some((1..=6).collect()), ..TestConfig::new(9) };
    for_each_seed(async |world| test(world, six_voters.clone(), [7, 8, 9]).await);
}

/// Prints what `RUST_LOG` asks for, with the simulated time.
fn start_tracing() {
    fn clock(writer: &mut tracing_subscriber::fmt::format::Writer<'_>) -> std::fmt::Result {
        thread_local!(static BEGAN: tokio::time::Instant = tokio::time::Instant::now());
        write!(writer, "{:8.3}", BEGAN.with(tokio::time::Instant::elapsed).as_secs_f64())
    }
    if std::env::var_os("RUST_LOG").is_some() {
        let traces =
            tracing_subscriber::fmt().with_env_filter(tracing_subscriber::EnvFilter::from_default_env());
        let _ = traces
            .with_timer(clock as fn(&mut tracing_subscriber::fmt::format::Writer<'_>) -> _)
            .with_test_writer()
            .try_init();
    }
}

fn for_each_seed(test: impl AsyncFn(&World)) {
    start_tracing();
    for seed in sim::seeds(0..2) {
        println!("HEXAD_SEEDS={seed}");
        sim::run(seed, async |world| {
            test(&world).await;
            assert_eq!(world.panics(), 0);
        });
    }
}
