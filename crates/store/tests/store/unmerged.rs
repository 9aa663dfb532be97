//! A store whose loads have not been merged: many runs of like size, whose keys alternate and repeat.

use std::collections::BTreeMap;

use hexad_model::{Bands, GraphTarget, Id, Order, Quad, ShardChanges, Side, Term, TermList};
use hexad_runtime::{Env, sim};
use hexad_store::{Cache, Groups, Question, ShardStore, Snapshot, TALLY_STEP_ENTRIES};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::model::{Quads, WHOLE, check_counts, check_order, id_for, scan, stage};

const LOADS: u64 = 12;
const TYPE: Id = Id(1 << Id::PAYLOAD_BITS);

fn iri(number: u64) -> Id {
    Id::from_parts(1, number)
}

fn on_both_sides(quads: impl IntoIterator<Item = Quad>) -> Vec<(Side, Quad)> {
    quads.into_iter().flat_map(|quad| Side::BOTH.map(|side| (side, quad))).collect()
}

fn load(env: &Env, store: &ShardStore, all: &mut Quads, quads: impl Iterator<Item = Quad>) {
    let (changes, mut loaded) =
        (ShardChanges { inserts: on_both_sides(quads), ..Default::default() }, Quads::default());
    loaded.apply(&changes);
    all.apply(&changes);
    store.adopt(store.applied() + 1, &stage(env, &loaded, &[]), None).unwrap();
}

/// Each load has every twelfth subject, with five of forty classes.
fn load_typed_subjects(env: &Env, store: &ShardStore) -> Quads {
    let mut all = Quads::default();
    for part in 0..LOADS {
        let typed = |index: u64| Quad {
            subject: iri(100 + index / 5 * LOADS + part),
            predicate: TYPE,
            object: iri(1 + index % 40),
            graph: Id::DEFAULT_GRAPH,
        };
        load(env, store, &mut all, (0..5_000).map(typed));
    }
    all
}

fn refilter(store: &ShardStore) {
    let mut pass = store.refilter();
    while !pass.is_done() {
        store.refilter_step(&mut pass).unwrap();
    }
}

#[test]
fn loads_that_repeat_each_other_are_exact_with_deletes_and_old_versions_between_them() {
    sim::run(0, async |world| {
        let (env, random) = (world.start(1), &mut StdRng::seed_from_u64(1));
        let store = ShardStore::open(&env, "shard", WHOLE, &Cache::new(&env.memory)).unwrap();
        let mut draw = |count: usize| {
            Vec::from_iter((0..count).map(|_| Quad {
                subject: Id::from_parts(random.random_range(1..3), random.random_range(0..60)),
                predicate: iri(random.random_range(0..3)),
                object: Id::from_parts(random.random_range(1..4), random.random_range(0..6)),
                graph: Id(random.random_range(0..2)),
            }))
        };
        let (mut all, mut states) = (Quads::default(), Vec::new());
        for round in 0..LOADS {
            load(&env, &store, &mut all, draw(1_500).into_iter());
            for write in 0..2 {
                let (deletes, inserts) = (on_both_sides(draw(500)), on_both_sides(draw(300)));
                let changes = ShardChanges { deletes, inserts, ..Default::default() };
                store.apply(store.applied() + 1, &changes).unwrap();
                all.apply(&changes);
                states.extend(
                    [(7, 0), (LOADS - 1, 1)]
                        .contains(&(round, write))
                        .then(|| (store.applied(), all.clone())),
                );
            }
        }
        refilter(&store);
        for (at, quads) in states {
            let snapshot = store.snapshot(at).unwrap();
            Order::ALL.into_iter().for_each(|order| check_order(&snapshot, &quads, order, random));
            (0..4).for_each(|_| check_counts(&snapshot, &quads, random));
        }
    });
}

/// With how many entries' worth of work it took.
fn count(snapshot: &Snapshot, order: Order, prefix: &[Id], by: Groups) -> (Vec<(Id, u64)>, u64) {
    let graphs = GraphTarget::One(Id::DEFAULT_GRAPH);
    let question = Question { order, prefix: prefix.to_vec(), graphs, merged: false, by };
    let mut tally = snapshot.tally(question, TALLY_STEP_ENTRIES).unwrap();
    let cost = std::iter::from_fn(|| tally.step().unwrap()).sum();
    (tally.finish(), cost)
}

#[test]
fn loads_with_subjects_of_their_own_are_counted_by_ranks_and_any_repeat_among_them_is_found() {
    sim::run(0, async |world| {
        let (env, random) = (world.start(1), &mut StdRng::seed_from_u64(1));
        let store = ShardStore::open(&env, "shard", WHOLE, &Cache::new(&env.memory)).unwrap();
        let mut all = load_typed_subjects(&env, &store);
        let rows = all.sorted(Order::Spo);
        let some = |first: usize, step| rows[first..].iter().step_by(step).map(|row| Order::Spo.quad(*row));
        let (found, cost) = count(&store.snapshot(LOADS).unwrap(), Order::Pso, &[], Groups::One);
        assert_eq!(found, [(Id::UNBOUND, rows.len() as u64)]);
        assert!(cost < rows.len() as u64 / 2, "{cost}");

        let (deletes, inserts) = (on_both_sides(some(0, 997)), on_both_sides(some(1, 997)));
        let changes = ShardChanges { deletes, inserts, ..Default::default() };
        store.apply(LOADS + 1, &changes).unwrap();
        all.apply(&changes);
        for round in 0..2 {
            // A store keeps its counts, and a copy has none.
            store.flush().unwrap();
            for _ in 0..8 {
                let fresh =
                    ShardStore::open_existing(&env, "shard", WHOLE, &Cache::new(&env.memory)).unwrap();
                check_counts(&fresh.snapshot(fresh.applied()).unwrap(), &all, random);
            }
            load(&env, &store, &mut all, some(round, 7_919));
        }
    });
}

#[test]
fn once_the_totals_are_made_a_first_count_reads_only_what_was_written_since() {
    sim::run(0, async |world| {
        let env = world.start(1);
        let store = ShardStore::open(&env, "shard", WHOLE, &Cache::new(&env.memory)).unwrap();
        let mut all = load_typed_subjects(&env, &store);
        assert!(store.missing_total(1 << 20, TYPE.bucket()).unwrap().is_none());
        for _ in 0..2 {
            let mut tally = store.missing_total(1_000, TYPE.bucket()).unwrap().unwrap();
            while tally.step().unwrap().is_some() {}
            tally.finish();
        }
        assert!(store.missing_total(1_000, TYPE.bucket()).unwrap().is_none());

        let rows = all.sorted(Order::Spo);
        let some = |first: usize| rows[first..].iter().step_by(997).map(|row| Order::Spo.quad(*row));
        let inserts = on_both_sides(some(1).chain(some(2).map(|quad| Quad { object: iri(41), ..quad })));
        let changes = ShardChanges { deletes: on_both_sides(some(0)), inserts, ..Default::default() };
        store.apply(LOADS + 1, &changes).unwrap();
        all.apply(&changes);
        let mut classes = BTreeMap::<Id, u64>::new();
        all.sorted(Order::Pos).iter().for_each(|row| *classes.entry(row[1]).or_default() += 1);
        let (snapshot, total) = (store.snapshot(LOADS + 1).unwrap(), classes.values().sum());
        for (order, prefix, by, expected) in [
            (Order::Pso, &[][..], Groups::One, vec![(Id::UNBOUND, total)]),
            (Order::Pso, &[], Groups::NextColumn, vec![(TYPE, total)]),
            (Order::Pso, &[TYPE], Groups::One, vec![(Id::UNBOUND, total)]),
            (Order::Pos, &[TYPE, iri(7)], Groups::One, vec![(Id::UNBOUND, classes[&iri(7)])]),
            (Order::Pos, &[TYPE, iri(41)], Groups::One, vec![(Id::UNBOUND, classes[&iri(41)])]),
            (Order::Pos, &[TYPE, iri(42)], Groups::One, vec![]),
            (Order::Pos, &[TYPE], Groups::NextColumn, Vec::from_iter(classes.clone())),
        ] {
            let (found, cost) = count(&snapshot, order, prefix, by);
            assert_eq!(found, expected);
            assert!(cost < total / 10, "{order:?} {prefix:?} cost {cost}");
        }
    });
}

#[test]
fn a_subject_is_sought_only_in_its_own_load_and_shared_objects_are_estimated_once() {
    sim::run(0, async |world| {
        let env = world.start(1);
        let cache = Cache::new(&env.memory);
        let store = ShardStore::open(&env, "shard", WHOLE, &cache).unwrap();
        load_typed_subjects(&env, &store);
        refilter(&store);
        let (snapshot, misses) = (store.snapshot(LOADS).unwrap(), cache.misses());
        let keys = Vec::from_iter((0..1_000).map(|index| [TYPE, iri(105 + index * LOADS), Id(0)]));
        assert_eq!(scan(&snapshot, Order::Pso, 2, &keys, 700).unwrap().len(), 5_000);
        let blocks = cache.misses() - misses;
        assert!(blocks < 5 * LOADS * 2 / 3, "{blocks} blocks");

        assert_eq!(snapshot.estimate(Order::Pos, &[TYPE]).unwrap().distinct_next / 10, 4);
        assert_eq!(snapshot.estimate(Order::Pso, &[TYPE]).unwrap().distinct_next / 1_000, LOADS);
    });
}

#[test]
fn a_step_of_a_count_ends_within_a_triple_that_many_graphs_share() {
    sim::run(0, async |world| {
        let env = world.start(1);
        let store = ShardStore::open(&env, "shard", WHOLE, &Cache::new(&env.memory)).unwrap();
        let quad = |graph| Quad { subject: iri(1), predicate: TYPE, object: iri(2), graph: iri(graph) };
        let inserts = on_both_sides((0..100_000).map(quad));
        store.apply(1, &ShardChanges { inserts, ..ShardChanges::default() }).unwrap();
        store.flush().unwrap();
        let (graphs, by) = (GraphTarget::Named, Groups::Graph);
        let question = Question { order: Order::Spo, prefix: Vec::new(), graphs, merged: false, by };
        let (mut tally, mut total) = (store.snapshot(1).unwrap().tally(question, 1_000).unwrap(), 0);
        while tally.step().unwrap().is_some() {
            let groups = tally.take_counts().unwrap().len();
            assert!(groups < 10_000, "one step has made {groups} groups");
            total += groups;
        }
        assert_eq!(total + tally.finish().len(), 100_000);
    });
}

#[test]
fn a_look_up_of_terms_waits_for_a_cold_disk_as_often_as_in_one_run_and_finds_the_oldest_ids() {
    sim::run(0, async |world| {
        let env = world.start(1);
        let store = ShardStore::open(&env, "shard", WHOLE, &Cache::new(&env.memory)).unwrap();
        let term = |number: u64| Term::iri(&format!("http://e/{number}"));
        for load in 0..LOADS {
            // Each load numbers half of the terms of the one before again.
            let numbered = |number| (id_for(&term(number), load * 100_000 + number), term(number));
            let terms = Vec::from_iter((load * 1_000..load * 1_000 + 2_000).map(numbered));
            store.adopt(store.applied() + 1, &stage(&env, &Quads::default(), &terms), None).unwrap();
        }
        let numbers = Vec::from_iter((0..2 * LOADS).map(|step| step * 1_000 + 7));
        let terms = Vec::from_iter(numbers.iter().map(|&number| term(number)));
        let (terms, mut ids): (TermList, _) = (terms.iter().map(Term::as_ref).collect(), Vec::new());
        let snapshot = store.snapshot(store.applied()).unwrap();
        let waits = world.disk(1).count_waits(|| ids = snapshot.ids_of(&terms, &Bands::NONE).unwrap());
        let first_id = |&number: &u64| {
            let load = (number / 1_000).saturating_sub(1);
            (load < LOADS).then(|| id_for(&term(number), load * 100_000 + number))
        };
        assert_eq!(ids, Vec::from_iter(numbers.iter().map(first_id)));
        assert!((1..=4).contains(&waits), "{waits}");
    });
}
