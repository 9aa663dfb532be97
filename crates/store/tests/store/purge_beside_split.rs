//! A split that reaches the dictionary while an erasure is replacing its pieces.

use std::sync::Arc;

use hexad_model::{Bands, Erasure, Format};
use hexad_runtime::sim;
use hexad_store::{IsUpper, Separation, ShardStore};

use crate::model::{WHOLE, tiny_pieces};
use crate::pieces::texts;

const RUNS: u64 = 12;

#[test]
fn a_separation_that_begins_during_an_erasure_loses_no_term() {
    sim::run(0, async |world| {
        let env = world.start(1);
        env.disk.format().raise(Format::NEWEST);
        let store = ShardStore::open(&env, "shard", WHOLE, &tiny_pieces(&env)).unwrap();
        for commit in 1..=RUNS {
            store.apply(commit, &texts(commit)).unwrap();
            store.flush().unwrap();
        }
        // The first run and the last keep their numbers, and those between get new ones.
        let ids = Vec::from_iter((2..RUNS).map(|commit| texts(commit).term_ids[0]));
        let erasure = Erasure { ids, floor: RUNS, tagged: Vec::new(), horizon: RUNS };
        let is_upper: IsUpper = Arc::new(|_, _| false);
        let file_count = || env.disk.list("shard").unwrap().len();
        let files_before = file_count();
        store.set_shares_files(true);
        std::thread::scope(|threads| {
            let erasing = threads.spawn(|| store.erase(RUNS + 1, &erasure).unwrap());
            while file_count() == files_before && !erasing.is_finished() {
                std::thread::yield_now();
            }
            while store.separate_step(&is_upper).unwrap() != Separation::Done {}
        });

        let snapshot = store.snapshot(RUNS + 1).unwrap();
        for commit in 1..=RUNS {
            let changes = texts(commit);
            let found = snapshot.ids_of(&changes.terms, &Bands::NONE).unwrap();
            let expected = changes.term_ids.iter().map(|id| (!erasure.ids.contains(id)).then_some(*id));
            let wrong = expected.zip(found).filter(|(expected, found)| expected != found).count();
            assert_eq!(wrong, 0, "of the terms of commit {commit}");
        }
    });
}
