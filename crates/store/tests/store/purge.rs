//! Erasing terms from a dictionary whose merges are half done, or under way on another thread.

use std::collections::BTreeMap;

use hexad_model::{Bands, Erasure, Format, Id, Term, TermList};
use hexad_runtime::sim;
use hexad_store::{ShardStore, for_each_term_in};

use crate::model::{WHOLE, tiny_pieces};
use crate::pieces::texts;

#[test]
fn erasures_amid_merges_and_power_cuts_leave_exactly_the_other_terms_in_the_files() {
    sim::run(0, async |world| {
        let mut expected = BTreeMap::<Id, Term>::new();
        for round in 0..6 {
            let env = world.start(1);
            env.disk.format().raise(Format::NEWEST);
            let cache = tiny_pieces(&env);
            let store = ShardStore::open(&env, "shard", WHOLE, &cache).unwrap();
            for steps in 1..=6 {
                let (commit, changes) = (store.applied() + 2, texts(store.applied() + 1));
                store.apply(commit - 1, &changes).unwrap();
                expected.extend(
                    changes.term_ids.iter().copied().zip(changes.terms.iter().map(|it| it.to_owned())),
                );
                // Whole pieces go too.
                let is_doomed = |id: &Id, _: &mut Term| {
                    id.counter() % 40 == commit / 2 || u64::from(id.bucket() / 512) == steps
                };
                let (ids, erased): (Vec<_>, Vec<_>) = expected.extract_if(.., is_doomed).unzip();
                let erasure = Erasure { ids, floor: commit - 1, tagged: Vec::new(), horizon: commit - 1 };
                let merge = || (0..steps).for_each(|_| _ = store.compact_step().unwrap());
                merge();
                std::thread::scope(|threads| {
                    if round % 2 == 1 {
                        threads.spawn(merge);
                    }
                    store.erase(commit, &erasure).unwrap();
                });

                assert!(store.snapshot(commit - 2).is_err() && store.durable() == commit);
                let terms = TermList::from_iter(expected.values().chain(&erased).map(Term::as_ref));
                let found = store.snapshot(commit).unwrap().ids_of(&terms, &Bands::NONE).unwrap();
                assert!(
                    found.into_iter().eq(expected
                        .keys()
                        .copied()
                        .map(Some)
                        .chain(erased.iter().map(|_| None)))
                );
            }
            let mut in_files = BTreeMap::new();
            for name in env.disk.list("shard").unwrap() {
                let file = env.disk.open(format!("shard/{name}")).unwrap();
                for_each_term_in(file, 0, &cache, &mut |_, id, term| {
                    _ = in_files.insert(id, term.to_owned())
                })
                .unwrap();
            }
            assert!(in_files == expected, "{} terms, not {}", in_files.len(), expected.len());
            world.crash(1);
        }
    });
}

#[test]
fn an_erasure_needs_no_room_and_survives_a_power_cut_between_its_pieces() {
    for writes in (0..).step_by(7) {
        let has_ended = sim::run(writes, async |world| {
            let open = || {
                let env = world.start(1);
                env.disk.format().raise(Format::NEWEST);
                ShardStore::open(&env, "shard", WHOLE, &tiny_pieces(&env)).unwrap()
            };
            let (store, mut all) = (open(), BTreeMap::<Id, Term>::new());
            for commit in 1..=7 {
                let changes = texts(commit);
                store.apply(commit, &changes).unwrap();
                all.extend(
                    changes.term_ids.iter().copied().zip(changes.terms.iter().map(|it| it.to_owned())),
                );
                // The last one is lost by the power cut, and applied again.
                if commit < 7 {
                    store.flush().unwrap();
                    while store.compact_step().unwrap() {}
                }
            }
            let is_erased = |id: &Id| id.counter() % 40 == 1 && id.counter() < 7_000;
            let ids = all.keys().copied().filter(is_erased).collect();
            let erasure = Erasure { ids, floor: 6, tagged: Vec::new(), horizon: 6 };
            let check = |store: &ShardStore| {
                let terms = TermList::from_iter(all.values().map(Term::as_ref));
                let found = store.snapshot(8).unwrap().ids_of(&terms, &Bands::NONE).unwrap();
                assert!(found.into_iter().eq(all.keys().map(|id| Some(*id).filter(|id| !is_erased(id)))));
            };
            world.disk(1).set_capacity(Some(0));
            store.erase(8, &erasure).unwrap();
            check(&store);
            assert_eq!(store.durable(), 6);

            world.disk(1).set_capacity(None);
            world.disk(1).stop_process_after(writes);
            let has_ended = store.flush().is_ok();
            world.crash(1);
            let store = open();
            store.apply(7, &texts(7)).unwrap();
            store.erase(8, &erasure).unwrap();
            world.crash(1);
            check(&open());
            has_ended
        });
        if has_ended {
            assert!(writes > 20, "{writes}");
            break;
        }
    }
}
