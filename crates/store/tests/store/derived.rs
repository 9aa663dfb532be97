//! Adjacency lists, columns and bitmaps, in a shard that owns one id in 132.

use std::collections::BTreeMap;

use hexad_model::{
    Erasure, Format, GraphTarget, Id, Inline, Order, Quad, ShardChanges, ShardId, Side, Term, TermKind,
    TermList,
};
use hexad_runtime::{CacheShare, Env, Pool, sim};
use hexad_store::{Cache, Class, Domain, Matches, ShardStore, Snapshot};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::model::{Quads, check_classes, scan};

const SHARD: ShardId = ShardId { start: 62, end: 93 };
const DOMAIN: Domain = Domain { tag: TermKind::Iri as u64, buckets: SHARD };
const NODES: u64 = 600;
/// One for each width of values, one with a single value for each subject, and one that is in two graphs.
const PREDICATES: [Id; 6] = [BYTES, SHORTS, OFFSETS, WHOLE, COLUMN, MIXED];
const BYTES: Id = Id(1);
const SHORTS: Id = Id(2);
const OFFSETS: Id = Id(3);
const WHOLE: Id = Id(4);
const COLUMN: Id = Id(5);
const MIXED: Id = Id(6);
const GRAPH: Id = Id(1);

fn own(number: u64) -> Id {
    Id::stored(TermKind::Iri, SHARD.start + (number % 31) as u16, 1_000 + number / 31)
}

/// A few are of other shards, or of another kind.
fn node(number: u64) -> Id {
    match number % 50 {
        0 => Id::stored(TermKind::Iri, 7, 1_000 + number / 31),
        1 => Id::stored(TermKind::Blank, SHARD.start, number),
        _ => own(number),
    }
}

fn integer(number: u64) -> Id {
    Inline::Integer(number as i64).id().unwrap()
}

/// One node has far more edges than a step of a scan takes.
fn draw(random: &mut StdRng, count: usize, is_in_any_graph: bool) -> Vec<(Side, Quad)> {
    let quads = (0..count).map(|_| {
        let predicate = PREDICATES[random.random_range(0..PREDICATES.len())];
        let subject = if random.random_bool(0.1) { 7 } else { random.random_range(0..NODES) };
        let object = match predicate {
            BYTES | MIXED => node(random.random_range(0..9)),
            SHORTS => node(random.random_range(0..NODES)),
            COLUMN => integer(subject % 5),
            WHOLE if random.random() => integer(random.random_range(0..1 << 40)),
            _ => own(random.random_range(0..20_000_000)),
        };
        let graph = if is_in_any_graph || predicate == MIXED { Id(random.random_range(0..3)) } else { GRAPH };
        Quad { subject: node(subject), predicate, object, graph }
    });
    quads.flat_map(|quad| Side::BOTH.map(|side| (side, quad))).collect()
}

/// Returns how many rows were saved by counting values in place.
fn check_joins(snapshot: &Snapshot, quads: &Quads, random: &mut StdRng) -> usize {
    let mut summed_quads = 0;
    for order in [Order::Pso, Order::Pos] {
        let rows = quads.sorted(order);
        for predicate in PREDICATES {
            let present = rows.iter().filter(|row| row[0] == predicate).map(|row| row[1]);
            let mut keys =
                Vec::from_iter(present.chain((0..NODES + 50).map(node)).map(|id| [predicate, id, Id(0)]));
            keys.sort_unstable();
            keys.dedup();
            keys.retain(|_| random.random_bool(0.7));
            let expected = rows.iter().filter(|row| keys.binary_search(&[row[0], row[1], Id(0)]).is_ok());
            let found = scan(snapshot, order, 2, &keys, [1, 70, 100_000][random.random_range(0..3)]).unwrap();
            assert!(found.iter().eq(expected), "{order:?} {predicate:?} at {}", snapshot.at());

            let (mut scan, mut matches) = (snapshot.scan(order, 2, keys), Matches::default());
            let mut surplus = BTreeMap::<[Id; 2], i64>::new();
            scan.sum_over_keys();
            while scan.next(&mut matches, [1, 70, 100_000][random.random_range(0..3)]).unwrap() {
                let [_, _, values, graphs] = &matches.columns;
                for row in 0..matches.len() {
                    *surplus.entry([values[row], graphs[row]]).or_default() += matches.times(row) as i64;
                }
                summed_quads += matches.quads() - matches.len();
            }
            found.iter().for_each(|row| *surplus.entry([row[2], row[3]]).or_default() -= 1);
            assert!(surplus.values().all(|it| *it == 0), "{order:?} {predicate:?} at {}", snapshot.at());
        }
    }
    summed_quads
}

/// Writes eight commits. After each it gives `check` every snapshot so far, and one whose overlay clears a graph.
fn check_history(store: &ShardStore, mut check: impl FnMut(&Snapshot, &Quads, &mut StdRng)) {
    let (random, mut quads, mut states) = (&mut StdRng::seed_from_u64(1), Quads::default(), Vec::new());
    for commit in 1..=8 {
        let (is_young, count) =
            (commit > 3, [16_000, 16_000, 16_000, 6_000, 300, 300, 300, 300][commit as usize - 1]);
        let present = quads.0[0].iter().filter(|_| random.random_bool(count as f64 / 100_000.0));
        let changes = ShardChanges {
            clears: Vec::from_iter((commit == 7).then_some(GraphTarget::One(GRAPH))),
            deletes: present.flat_map(|quad| Side::BOTH.map(|side| (side, *quad))).collect(),
            inserts: draw(random, count, commit > 4),
            ..Default::default()
        };
        store.apply(commit, &changes).unwrap();
        quads.apply(&changes);
        states.push((commit, quads.clone()));
        if commit != 6 && commit != 8 {
            store.flush().unwrap();
        }
        // So the oldest run has tombstones and old versions, and some snapshots see only a part of it.
        while !is_young && store.compact_step().unwrap() {}
        for (at, quads) in states.iter().rev().chain(states.last()) {
            check(&store.snapshot(*at).unwrap(), quads, random);
            assert!(store.review_derived().unwrap() > 0 || commit >= 7);
        }
        let clear = ShardChanges { clears: vec![GraphTarget::One(GRAPH)], ..Default::default() };
        let (overlaid, mut cleared) = (store.snapshot(commit).unwrap().with_overlay(&clear), quads.clone());
        cleared.apply(&clear);
        check(&overlaid, &cleared, random);
    }
}

/// An hour's.
const IDLE_REVIEWS_MAX: usize = 1_800;

fn check_that_all_go(env: &Env, cache: &Cache, store: &ShardStore) {
    let used_bytes = env.memory.used(Pool::Cache);
    assert!(cache.derived_bytes() > 0);
    (0..=IDLE_REVIEWS_MAX).for_each(|_| _ = store.review_derived().unwrap());
    assert!(!store.has_recipes() && cache.derived_bytes() == 0 && env.memory.used(Pool::Cache) < used_bytes);
}

#[test]
fn lists_are_made_for_what_is_sought_give_every_snapshot_exactly_and_go_when_idle() {
    sim::run(0, async |world| {
        let env = world.start(1);
        let cache = Cache::new(&env.memory);
        let store = ShardStore::open(&env, "shard", SHARD, &cache).unwrap();
        check_history(&store, |snapshot, quads, random| _ = check_joins(snapshot, quads, random));
        // In both orderings, for all but the predicate that is in two graphs.
        assert_eq!(store.review_derived().unwrap(), 2 * (PREDICATES.len() - 1));
        check_that_all_go(&env, &cache, &store);
    });
}

#[test]
fn structures_that_come_and_go_give_every_snapshot_exactly() {
    sim::run(0, async |world| {
        let env = world.start(1);
        let cache = Cache::new(&env.memory).scrambling(true);
        let store = ShardStore::open(&env, "shard", SHARD, &cache).unwrap();
        let (mut bitmaps, mut summed_quads) = (0, 0);
        check_history(&store, |snapshot, quads, random| {
            summed_quads += check_joins(snapshot, quads, random);
            bitmaps += check_classes(snapshot, quads);
        });
        assert!(bitmaps > 100 && summed_quads > 10_000, "{bitmaps} {summed_quads}");
        // Scrambled readers claim to have saved far more, which takes longer to forget.
        check_that_all_go(&env, &cache, &store);
    });
}

/// Among them are keys that adjoin in the lists, and keys that are as many as those but lack some of them.
#[test]
fn every_choice_of_neighbouring_keys_finds_its_own_values() {
    sim::run(0, async |world| {
        let env = world.start(1);
        let cache = Cache::new(&env.memory).scrambling(true);
        let store = ShardStore::open(&env, "shard", SHARD, &cache).unwrap();
        let (numbers, mut changes, mut quads) = (26..37, ShardChanges::default(), Quads::default());
        for number in (0..40).filter(|number| ![29, 33].contains(number)) {
            for (predicate, values) in [(COLUMN, 1), (BYTES, 1 + number % 3), (SHORTS, 1 + number % 5 * 9)] {
                let quad = |value| Quad {
                    subject: own(number),
                    predicate,
                    object: own(50 * number + value),
                    graph: GRAPH,
                };
                changes.inserts.extend((0..values).map(|value| (Side::Subject, quad(value))));
            }
        }
        store.apply(1, &changes).unwrap();
        store.flush().unwrap();
        quads.apply(&changes);
        let (snapshot, rows) = (store.snapshot(1).unwrap(), quads.sorted(Order::Pso));
        for choice in 1..1 << numbers.clone().count() {
            for predicate in [COLUMN, BYTES, SHORTS] {
                let chosen = numbers.clone().filter(|number| choice >> (number - numbers.start) & 1 == 1);
                let keys = Vec::from_iter(chosen.map(|number| [predicate, own(number), Id(0)]));
                let expected = rows.iter().filter(|row| keys.contains(&[row[0], row[1], Id(0)]));
                assert!(
                    scan(&snapshot, Order::Pso, 2, &keys, 1_000).unwrap().iter().eq(expected),
                    "{keys:?}"
                );
            }
        }
        assert_eq!(store.review_derived().unwrap(), 3);
    });
}

const MEMBERS: u64 = 500_000;

/// Each of the first `predicates` gives all members one of four values, in one run.
fn dense_store(env: &Env, cache: &Cache, predicates: u64) -> ShardStore {
    let store = ShardStore::open(env, "shard", SHARD, cache).unwrap();
    let mut files = Vec::new();
    for order in [Order::Pso, Order::Pos] {
        let quad = |predicate, number| Quad {
            subject: own(number),
            predicate: Id(predicate),
            object: integer(number % 4 * (number % 2)),
            graph: GRAPH,
        };
        let all =
            (1..=predicates).flat_map(|predicate| (0..MEMBERS).map(move |it| order.key(quad(predicate, it))));
        let (mut rows, mut writer) = (Vec::from_iter(all), hexad_store::RunWriter::new(Vec::new(), order));
        rows.sort_unstable();
        rows.into_iter().for_each(|row| writer.push(row).unwrap());
        files.push(format!("{order:?}"));
        env.disk.write_atomically(format!("{order:?}"), &writer.finish().unwrap()).unwrap();
    }
    store.adopt(1, &files, None).unwrap();
    store
}

/// As a task of a large cluster does, with few keys.
fn seek(store: &ShardStore, predicate: u64, times: u64) {
    let snapshot = store.snapshot(store.applied()).unwrap();
    let keys = Vec::from_iter((0..20).map(|it| [Id(predicate), own(it * 24_000), Id(0)]));
    (0..times).for_each(|_| assert_eq!(scan(&snapshot, Order::Pso, 2, &keys, 100).unwrap().len(), 20));
}

#[test]
fn a_narrow_shard_gets_a_column_of_a_byte_and_a_bitmap_of_a_bit_for_each_id_which_outlast_a_flush() {
    sim::run(0, async |world| {
        let env = world.start(1);
        let cache = Cache::new(&env.memory);
        let store = dense_store(&env, &cache, 1);
        seek(&store, 1, 100);
        assert_eq!(store.review_derived().unwrap(), 0, "it has not been paid for");
        seek(&store, 1, 4_000);
        assert_eq!(
            (cache.derived_bytes(), store.review_derived().unwrap()),
            (0, 1),
            "it is too much for a reader"
        );
        let column_bytes = cache.derived_bytes();
        assert!((MEMBERS..MEMBERS * 13 / 10).contains(&column_bytes), "{column_bytes}");

        let class =
            Class { order: Order::Pos, prefix: [Id(1), integer(0)], graph: Some(GRAPH), domain: DOMAIN };
        let members = |rows| store.snapshot(store.applied()).unwrap().members(class, rows).unwrap();
        assert!(members(100).is_none() && members(100_000).is_some());
        assert!(cache.derived_bytes() - column_bytes < MEMBERS / 7);

        let quad = |number| {
            (Side::Object, Quad { subject: own(number), predicate: Id(1), object: integer(0), graph: GRAPH })
        };
        let changes =
            ShardChanges { deletes: vec![quad(0)], inserts: vec![quad(MEMBERS + 999)], ..Default::default() };
        store.apply(2, &changes).unwrap();
        store.flush().unwrap();
        let set = members(1_000).expect("a few rows pay for reading the young run");
        assert_eq!(
            [0, 1, 2, MEMBERS + 999].map(|it| set.probe().contains(own(it))),
            [false, false, true, true]
        );
        assert_eq!(store.review_derived().unwrap(), 3);
    });
}

#[test]
fn an_idle_structure_stays_for_longer_the_more_work_it_took_for_each_byte() {
    sim::run(0, async |world| {
        let env = world.start(1);
        let cache = Cache::new(&env.memory);
        let store = dense_store(&env, &cache, 1);
        let changes = mixed_terms(0..400_000);
        store.apply(2, &changes).unwrap();
        store.flush().unwrap();
        seek(&store, 1, 4_000);
        let has_ranks = |ids: &[Id]| store.snapshot(2).unwrap().iri_ranks(ids).unwrap().is_some();
        assert!(!has_ranks(&changes.term_ids));
        let counts = Vec::from_iter((0..400).map(|_| store.review_derived().unwrap()));
        assert_eq!([counts[0], counts[100], counts[399]], [2, 2, 1]);
        assert!(has_ranks(&changes.term_ids[..1]));
    });
}

#[test]
fn structures_keep_to_their_budget_and_the_most_useful_stay() {
    sim::run(0, async |world| {
        let env = world.start_with_memory(1, 52 << 20);
        let (cache, budget) =
            (Cache::new(&env.memory), CacheShare::DerivedStructures.bytes_max(&env.memory) as u64);
        let fitting = budget / (MEMBERS * 5 / 4);
        assert!(fitting >= 2);
        let store = dense_store(&env, &cache, fitting + 1);
        (1..=fitting + 1).for_each(|predicate| seek(&store, predicate, 4_000 - predicate));
        assert_eq!(store.review_derived().unwrap() as u64, fitting);

        // Nothing else has read the blocks of these keys, or left them in the cache.
        let mut first = 0;
        let mut needs_blocks = |predicate| {
            first += 1_500;
            let keys = Vec::from_iter((0..20).map(|it| [Id(predicate), own(first + it * 24_000), Id(0)]));
            let misses = cache.misses();
            scan(&store.snapshot(1).unwrap(), Order::Pso, 2, &keys, 100).unwrap();
            cache.misses() > misses
        };
        assert!(needs_blocks(fitting + 1) && !needs_blocks(1));
        for _ in 0..40 {
            seek(&store, fitting + 1, 2_000);
            assert_eq!(store.review_derived().unwrap() as u64, fitting);
            assert!(cache.derived_bytes() <= budget);
        }
        assert!(!needs_blocks(fitting + 1));
    });
}

/// Most IRIs fit their slots. The others are too short, too long, cut within a character, or have a stem of their own.
fn mixed_terms(numbers: std::ops::Range<u64>) -> ShardChanges {
    let mut changes = ShardChanges::default();
    for number in numbers {
        let term = match number % 16 {
            0 => Term::iri(&format!("x:{number}")),
            1 => Term::iri(&format!("http://example.org/{}/{number}", "long".repeat(30))),
            2 => Term::iri(&format!("http://example.org/é{number:013}")),
            3 => Term::iri(&format!("http://example.org/{number}/has/a/stem/of/its/own")),
            4..8 => Term::typed(&format!("literal number {number}"), "x:type"),
            _ => Term::iri(&format!("http://example.org/{}/ü{number:06}", number % 3)),
        };
        let bucket = SHARD.start + (number % 31) as u16;
        changes.term_ids.push(Id::stored(term.as_ref().kind(), bucket, 500 + number / 31));
        changes.terms.push(term.as_ref());
    }
    changes
}

#[test]
fn slots_give_the_text_of_iris_without_their_blocks_and_forget_what_is_erased() {
    sim::run(0, async |world| {
        let env = world.start(1);
        env.disk.format().raise(Format::NEWEST);
        let cache = Cache::new(&env.memory);
        let (store, mut all) = (ShardStore::open(&env, "shard", SHARD, &cache).unwrap(), BTreeMap::new());
        for (commit, numbers) in (1..).zip([0..60_000, 60_000..120_000, 120_000..120_500, 120_500..121_000]) {
            let changes = mixed_terms(numbers);
            store.apply(commit, &changes).unwrap();
            all.extend(changes.term_ids.iter().copied().zip(changes.terms.iter().map(|it| it.to_owned())));
            if commit < 4 {
                store.flush().unwrap();
            }
        }
        let check = |all: &BTreeMap<Id, Term>| {
            let (snapshot, mut terms) = (store.snapshot(store.applied()).unwrap(), TermList::default());
            let ids = Vec::from_iter(all.keys().rev().copied());
            snapshot.terms_of(&ids, &mut terms).unwrap();
            assert!(terms.iter().eq(all.values().rev().map(Term::as_ref)));
            for (bytes, fits) in [(terms.size_bytes(), true), (terms.size_bytes() - 1, false)] {
                assert_eq!(snapshot.terms_within(&ids, bytes, &mut TermList::default()), Ok(fits));
            }
            let mut has_head = vec![false; ids.len()];
            let note = |position: usize, head: &[u8]| {
                has_head[position] = true;
                assert!(terms.get(position).encoded().as_bytes().starts_with(head));
                true
            };
            snapshot.read_heads(&ids, note).unwrap();
            assert!(has_head.iter().filter(|has| !**has).count() <= 500);
        };
        let fits = |(id, term): &(&Id, &Term)| id.counter() < 3_000 && term.as_ref().encoded().contains('ü');
        let fitting = Vec::from_iter(all.iter().filter(fits).map(|(id, _)| *id));
        let read = |ids: &[Id]| store.snapshot(4).unwrap().terms_of(ids, &mut TermList::default()).unwrap();
        (0..500).for_each(|_| read(&fitting[..100]));
        assert_eq!((cache.derived_bytes(), store.review_derived().unwrap()), (0, 1));
        assert!(cache.derived_bytes() < 18 * 121_000, "{}", cache.derived_bytes());
        let misses = cache.misses();
        read(&fitting);
        assert_eq!(cache.misses(), misses);
        check(&all);

        let erased = fitting[..100].to_vec();
        store.erase(5, &Erasure { ids: erased.clone(), floor: 4, tagged: Vec::new(), horizon: 4 }).unwrap();
        all.retain(|id, _| !erased.contains(id));
        for _ in 0..2 {
            let snapshot = store.snapshot(5).unwrap();
            assert!(erased.iter().all(|id| snapshot.terms_of(&[*id], &mut TermList::default()).is_err()));
            check(&all);
            assert_eq!(store.review_derived().unwrap(), 1);
        }
    });
}

#[test]
fn each_iri_lies_between_the_fences_of_its_rank_until_a_term_is_erased() {
    sim::run(0, async |world| {
        let env = world.start(1);
        env.disk.format().raise(Format::NEWEST);
        let cache = Cache::new(&env.memory);
        let store = ShardStore::open(&env, "shard", SHARD, &cache).unwrap();
        let (mut ids, mut terms) = (Vec::new(), Vec::new());
        for (commit, numbers) in (1..).zip([0..60_000, 60_000..120_000, 120_000..120_500]) {
            let changes = mixed_terms(numbers);
            store.apply(commit, &changes).unwrap();
            store.flush().unwrap();
            terms.extend(changes.terms.iter().map(|it| it.to_owned()));
            ids.extend(changes.term_ids);
        }
        let snapshot = store.snapshot(3).unwrap();
        assert!(snapshot.iri_ranks(&ids).unwrap().is_none());
        assert_eq!(store.review_derived().unwrap(), 1);
        let ranks = snapshot.iri_ranks(&ids).unwrap().unwrap();
        let mut counts = vec![0; ranks.rank_max() + 1];
        for (number, (rank, term)) in ranks.of(&ids).into_iter().zip(&terms).enumerate() {
            let text = term.as_ref().encoded().as_bytes();
            assert_eq!(rank > 0, text[0] == b'<' && number < 120_000);
            assert!(ranks.fence(rank, false).is_none_or(|fence| fence <= text));
            assert!(ranks.fence(rank, true).is_none_or(|fence| text < fence));
            counts[usize::from(rank)] += 1;
        }
        assert!(counts.iter().filter(|count| (1..200).contains(*count)).count() > 2_000);

        store.erase(4, &Erasure { ids: vec![ids[0]], floor: 3, tagged: Vec::new(), horizon: 3 }).unwrap();
        assert!(store.snapshot(4).unwrap().iri_ranks(&ids).unwrap().is_none());
    });
}

#[test]
fn a_term_is_known_by_the_snapshot_unless_it_may_be_newer() {
    sim::run(0, async |world| {
        let env = world.start(1);
        let store = ShardStore::open(&env, "shard", SHARD, &Cache::new(&env.memory)).unwrap();
        let ids = [1, 2, 3, 4].map(|commit| {
            let changes = mixed_terms(commit..commit + 1);
            store.apply(commit, &changes).unwrap();
            if commit == 2 {
                store.flush().unwrap();
            }
            changes.term_ids[0]
        });
        let known_by = |at, id| store.snapshot(at).unwrap().known_by([id].into_iter());
        assert_eq!([known_by(3, ids[0]), known_by(1, ids[1]), known_by(3, ids[3])], [3, 2, 4]);
    });
}
