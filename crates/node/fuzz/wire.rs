//! Arbitrary bytes as a peer's connection, and as each type of request and reply that a node knows.
#![no_main]

use std::sync::LazyLock;

use hexad_node::Node;
use hexad_node::testing::TestCluster;
use hexad_runtime::sim::World;
use tokio::runtime::{Builder, Runtime};

/// A node that has registered all its handlers, and is then frozen.
static NODE: LazyLock<(Runtime, World, std::sync::Arc<Node>)> = LazyLock::new(|| {
    let (runtime, world) = (Builder::new_current_thread().enable_time().build().unwrap(), World::new(0));
    let node = runtime.block_on(TestCluster::start(&world, 1)).node(1);
    world.pause(1);
    (runtime, world, node)
});

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let (runtime, _, node) = &*NODE;
    runtime.block_on(node.env().net.decode_arbitrary(bytes));
});
