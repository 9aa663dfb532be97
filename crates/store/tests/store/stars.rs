//! Star files: what they give is right, and they are gone whenever it might not be.

use hexad_model::{Epoch, Id, Purge, Quad, RandomId, ShardChanges, Side, TermKind, TermList, TermRef};
use hexad_runtime::Env;
use hexad_runtime::sim::{self, World};
use hexad_store::{Cache, ShardStore, StarRules, StarUpkeep};

use crate::model::WHOLE;

const SUBJECTS: u64 = 300;

fn rules() -> StarRules {
    StarRules { epoch: Epoch::first(RandomId::default()), purge: Purge::default(), spare_bytes: 0 }
}

fn open(env: &Env) -> ShardStore {
    ShardStore::open(env, "shard", WHOLE, &Cache::with_piece_bytes_min(&env.memory, 20_000)).unwrap()
}

fn text(id: Id) -> String {
    format!("\"{} {}", id.0, "é".repeat(id.counter() as usize % 50))
}

/// Subject `n` has `n % 100` values for one predicate, and one for another.
fn quads() -> impl Iterator<Item = Quad> {
    let iri = |number: u64| Id::stored(TermKind::Iri, (number * 31 % 4096) as u16, number);
    (0..SUBJECTS).flat_map(move |subject| {
        (0..=subject % 100).map(move |value| Quad {
            subject: iri(subject),
            predicate: iri(1000 + u64::from(value > 0)),
            object: Id::stored(TermKind::Literal, value as u16, subject / 2 * 100 + value),
            graph: iri(2000 + subject % 3),
        })
    })
}

fn filled(world: &World) -> (Env, ShardStore) {
    let env = world.start(1);
    env.disk.format().raise(hexad_model::Format::NEWEST);
    let (store, inserts) = (open(&env), quads().map(|quad| (Side::Subject, quad)).collect());
    store.apply(1, &ShardChanges { inserts, ..ShardChanges::default() }).unwrap();
    (env, store)
}

/// False if there was nothing to write.
fn step(store: &ShardStore, upkeep: &mut StarUpkeep) -> bool {
    let Some(mut stars) = store.next_stars(upkeep, 500).unwrap() else { return false };
    for (id, position) in stars.ids().to_vec().into_iter().zip(0..) {
        stars.set_term(position, TermRef::from_encoded(&text(id)));
    }
    if store.add_stars(upkeep, &stars).unwrap().is_some() {
        store.flush().unwrap();
        store.finish_star_file(upkeep, rules().epoch).unwrap();
    }
    true
}

fn write_all(store: &ShardStore) {
    let mut upkeep = StarUpkeep::default();
    store.review_star_files(&mut upkeep, rules()).unwrap();
    while step(store, &mut upkeep) {}
}

fn has(store: &ShardStore, subject: Id, id: Id) -> bool {
    let (mut ids, mut terms) = (Vec::new(), TermList::default());
    store.snapshot(1).unwrap().star_terms(&[[subject, id]], usize::MAX, &mut ids, &mut terms);
    assert!(terms.iter().all(|term| term.encoded() == text(id)) && ids.len() == terms.len());
    ids == [id]
}

fn files(world: &World) -> usize {
    world.disk(1).files().iter().filter(|path| path.ends_with(".stars")).count()
}

#[test]
fn a_star_has_all_its_terms_but_the_values_of_a_crowded_predicate() {
    sim::run(0, async |world| {
        let (_env, store) = filled(&world);
        write_all(&store);
        assert!(files(&world) > 2 && store.star_stats().waiting_entries == 0);
        for Quad { subject, predicate, object, graph } in quads() {
            assert!([subject, predicate, graph].into_iter().all(|id| has(&store, subject, id)));
            let is_crowded = subject.counter() % 100 > 64 && predicate.counter() == 1001;
            // A neighbour in its block may have the same value.
            assert!(has(&store, subject, object) || is_crowded);
            assert!(!has(&store, subject, object) || !is_crowded || subject.counter() % 100 == 65);
        }
    });
}

#[test]
fn those_of_another_epoch_are_removed_unread() {
    sim::run(0, async |world| {
        let (env, store) = filled(&world);
        write_all(&store);
        drop(store);
        for (epoch, is_kept) in [(rules().epoch, true), (rules().epoch.next(RandomId::default()), false)] {
            let store = open(&env);
            store.review_star_files(&mut StarUpkeep::default(), StarRules { epoch, ..rules() }).unwrap();
            assert_eq!(quads().any(|quad| has(&store, quad.subject, quad.object)), is_kept);
            assert_eq!(files(&world) > 0, is_kept);
        }
    });
}

#[test]
fn a_purge_sees_and_removes_a_file_whose_text_has_yet_to_come() {
    sim::run(0, async |world| {
        let ((_env, store), mut upkeep) = (filled(&world), StarUpkeep::default());
        store.review_star_files(&mut upkeep, rules()).unwrap();
        store.next_stars(&mut upkeep, 500).unwrap().unwrap();
        assert_eq!(
            [1, 2].map(|began_at| store
                .unpurged_star_file(Purge { began_at, ..Purge::default() })
                .unwrap()
                .is_some()),
            [false, true]
        );
        store
            .review_star_files(
                &mut upkeep,
                StarRules { purge: Purge { began_at: 2, ..Purge::default() }, ..rules() },
            )
            .unwrap();
        assert_eq!(files(&world), 0);
    });
}

#[test]
fn no_file_is_finished_before_its_commits_are_durable() {
    sim::run(0, async |world| {
        let ((_env, store), mut upkeep) = (filled(&world), StarUpkeep::default());
        store.review_star_files(&mut upkeep, rules()).unwrap();
        let stars = store.next_stars(&mut upkeep, usize::MAX / 8).unwrap().unwrap();
        assert_eq!(store.add_stars(&mut upkeep, &stars).unwrap(), Some(1));
        assert!(store.finish_star_file(&mut upkeep, rules().epoch).is_err() && files(&world) == 0);
    });
}
