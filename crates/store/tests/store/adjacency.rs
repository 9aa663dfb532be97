//! Joins that go through adjacency lists, in place of the oldest run's blocks.

use hexad_model::{GraphTarget, Id, Order, Quad, ShardChanges, Side};
use hexad_runtime::{Pool, sim};
use hexad_store::{Cache, ShardStore, Snapshot};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::model::{Quads, WHOLE, scan};

const NODES: u64 = 200;
/// The first can have lists. The second is in two graphs, and the third has objects of two kinds.
const PREDICATES: [Id; 3] = [Id(1), Id(2), Id(3)];
const GRAPH: Id = Id(1);

fn node(number: u64) -> Id {
    Id::from_parts(1, 1_000 + number * 19)
}

/// One node has far more edges than a step of a scan takes.
fn draw(random: &mut StdRng, count: usize, is_in_any_graph: bool) -> Vec<(Side, Quad)> {
    let quads = (0..count).map(|_| {
        let predicate = PREDICATES[random.random_range(0..3)];
        let [subject, object] = [(); 2]
            .map(|()| node(if random.random_bool(0.2) { 7 } else { random.random_range(3..NODES - 3) }));
        let is_literal = predicate == PREDICATES[2] && random.random();
        let graph =
            if is_in_any_graph || predicate == PREDICATES[1] { Id(random.random_range(0..3)) } else { GRAPH };
        Quad {
            subject,
            predicate,
            object: if is_literal { Id::from_parts(3, object.payload()) } else { object },
            graph,
        }
    });
    quads.flat_map(|quad| Side::BOTH.map(|side| (side, quad))).collect()
}

fn check_joins(snapshot: &Snapshot, quads: &Quads, random: &mut StdRng) {
    for order in [Order::Pso, Order::Pos] {
        let rows = quads.sorted(order);
        for predicate in PREDICATES {
            let sought = (0..NODES).filter(|_| random.random_bool(0.7));
            let keys = Vec::from_iter(sought.map(|number| [predicate, node(number), Id(0)]));
            let expected = rows.iter().filter(|row| keys.binary_search(&[row[0], row[1], Id(0)]).is_ok());
            let found = scan(snapshot, order, 2, &keys, [1, 70, 100_000][random.random_range(0..3)]).unwrap();
            assert!(found.iter().eq(expected), "{order:?} {predicate:?} at {}", snapshot.at());
        }
    }
}

#[test]
fn lists_are_made_for_what_is_sought_give_every_snapshot_exactly_and_go_when_idle() {
    sim::run(0, async |world| {
        let (env, random) = (world.start(1), &mut StdRng::seed_from_u64(1));
        let store = ShardStore::open(&env, "shard", WHOLE, &Cache::new(&env.memory)).unwrap();
        let (mut quads, mut states) = (Quads::default(), Vec::new());
        for commit in 1..=7 {
            let is_young = commit > 3;
            let changes = ShardChanges {
                clears: Vec::from_iter((commit == 7).then_some(GraphTarget::One(GRAPH))),
                deletes: draw(random, 1_000, is_young),
                inserts: draw(random, 2_000, is_young),
                ..Default::default()
            };
            store.apply(commit, &changes).unwrap();
            quads.apply(&changes);
            states.push((commit, quads.clone()));
            if commit <= 5 {
                store.flush().unwrap();
            }
            // So the oldest run has tombstones and old versions, and some snapshots see only a part of it.
            while !is_young && store.compact_step().unwrap() {}
            for (at, quads) in states.iter().rev().chain(states.last()) {
                check_joins(&store.snapshot(*at).unwrap(), quads, random);
                store.review_adjacency().unwrap();
            }
        }
        assert_eq!(store.review_adjacency().unwrap(), 2);

        let used_bytes = env.memory.used(Pool::Cache);
        (0..200).for_each(|_| _ = store.review_adjacency().unwrap());
        assert!(!store.has_sought_predicates() && env.memory.used(Pool::Cache) < used_bytes);
    });
}
