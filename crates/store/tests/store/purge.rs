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
