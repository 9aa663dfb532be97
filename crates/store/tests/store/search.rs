//! Word files: they give the same strings as a scan, whatever becomes of them.

use std::collections::BTreeSet;

use hexad_model::{Format, Id, ShardChanges, Term, TermList, TermParts};
use hexad_runtime::sim::{self, World};
use hexad_runtime::{Env, Pool};
use hexad_store::{Cache, Indexing, ShardStore, Sieve};
use hexad_text::{Clue, Search};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::model::{WHOLE, id_for};

/// A segment then has a few thousand words.
const MEMORY_BYTES: usize = 24 << 20;

fn start(world: &World, format: Format) -> (Env, ShardStore) {
    let env = world.start_with_memory(1, MEMORY_BYTES);
    env.disk.format().raise(format);
    let store =
        ShardStore::open(&env, "shard", WHOLE, &Cache::with_piece_bytes_min(&env.memory, 200_000)).unwrap();
    (env, store)
}

/// Some are in most strings, and some differ only after more bytes than a word file keeps.
fn word(random: &mut StdRng) -> String {
    let bits = random.random_range(1..14);
    let number = random.random_range(0..1u32 << bits);
    format!("{}{number:x}", ["w", "w", "w", "ж", "pseudohypoparathyroid"][number as usize % 5])
}

#[derive(Default)]
struct Strings(Vec<(Id, Vec<String>)>);

impl Strings {
    fn add(&mut self, store: &ShardStore, random: &mut StdRng) {
        let (mut changes, commit) = (ShardChanges::default(), store.applied() + 1);
        for index in 0..2000 {
            let count = if index == 0 { 9000 } else { random.random_range(0..12) };
            let words = Vec::from_iter((0..count).map(|_| word(random)));
            let text = format!("{}, {commit}x{index}", words.join(" ").to_uppercase());
            let term =
                Term::new([TermParts::Iri, TermParts::Simple, TermParts::Simple][(index + 1) % 3](&text));
            // Counters with and without gaps.
            let id = id_for(&term, commit * 2000 + index as u64);
            self.0.extend(((index + 1) % 3 > 0).then_some((id, words)));
            changes.term_ids.push(id);
            changes.terms.push(term.as_ref());
        }
        store.apply(commit, &changes).unwrap();
    }

    /// Returns how many candidates did not match.
    fn check(&self, store: &ShardStore, random: &mut StdRng) -> usize {
        let wanted = Vec::from_iter(
            (0..random.random_range(1..4)).map(|_| word(random) + ["", "", "*"][random.random_range(0..3)]),
        );
        let has = |words: &[String], wanted: &String| match wanted.strip_suffix('*') {
            Some(prefix) => words.iter().any(|word| word.starts_with(prefix)),
            None => words.contains(wanted),
        };
        let expected =
            self.0.iter().filter(|(_, words)| wanted.iter().all(|it| has(words, it))).map(|(id, _)| *id);
        let (expected, mut found) = (BTreeSet::from_iter(expected), Vec::new());
        let mut candidates =
            store.snapshot(store.applied()).unwrap().candidates(Search::parse(&wanted.join(" ")).unwrap());
        while candidates.step(&mut found, 100).unwrap().is_some() {}
        let found = BTreeSet::from_iter(found);
        assert!(expected.is_subset(&found), "{wanted:?}");
        assert!(found.is_subset(&self.0.iter().map(|(id, _)| *id).collect()), "{wanted:?}");
        if wanted.iter().all(|it| it.len() < 16) { found.len() - expected.len() } else { 0 }
    }
}

fn word_files(env: &Env) -> Vec<String> {
    let names = env.disk.list("shard").unwrap().into_iter();
    names.filter(|name| name.ends_with(".words")).map(|name| format!("shard/{name}")).collect()
}

#[test]
fn no_string_is_missed_through_merges_power_cuts_and_damage() {
    for seed in sim::seeds(0..3) {
        sim::run(seed, async |world| {
            let ((mut env, mut store), random) =
                (start(&world, Format::V14), &mut StdRng::seed_from_u64(seed));
            let (mut strings, mut indexing) = (Strings::default(), Indexing::default());
            for _ in 0..14 {
                strings.add(&store, random);
                strings.check(&store, random);
                store.flush().unwrap();
                for _ in 0..12 {
                    match random.random_range(0..12) {
                        0 => {
                            world.crash(1);
                            ((env, store), indexing) = (start(&world, Format::V14), Indexing::default());
                        }
                        1 => word_files(&env).iter().for_each(|path| _ = world.disk(1).corrupt(path)),
                        2..6 => _ = store.compact_step().unwrap(),
                        // It finds damage to the file that it has just written.
                        _ => _ = store.index_step(&mut indexing),
                    }
                    strings.check(&store, random);
                }
            }
            while store.compact_step().unwrap() {}
            while store.index_step(&mut indexing).unwrap() {}
            let surplus: usize = (0..50).map(|_| strings.check(&store, random)).sum();
            assert!(surplus < 50 * 40, "{surplus} candidates did not match");
            while store.index_step(&mut indexing).unwrap() {}
            let (unindexed, bytes) = store.unindexed_and_word_bytes();
            let on_disk =
                word_files(&env).into_iter().map(|path| env.disk.open(path).unwrap().len().unwrap());
            assert_eq!((unindexed, bytes), (0, on_disk.sum()), "no file is missing or left over");
            assert_eq!(env.memory.used(Pool::Background), 0);
        });
    }
}

#[test]
fn word_files_are_built_once_the_format_allows_and_outlast_a_restart() {
    sim::run(0, async |world| {
        let ((env, store), mut indexing) = (start(&world, Format::FIRST), Indexing::default());
        Strings::default().add(&store, &mut StdRng::seed_from_u64(0));
        store.flush().unwrap();
        assert!(!store.index_step(&mut indexing).unwrap() && word_files(&env).is_empty());
        env.disk.format().raise(Format::V14);
        while store.index_step(&mut indexing).unwrap() {}
        let built = store.unindexed_and_word_bytes();
        assert!(built.0 == 0 && built.1 > 0);

        world.kill(1);
        let (_, store) = start(&world, Format::V14);
        store.tidy_word_files(&mut Indexing::default()).unwrap();
        assert_eq!(store.unindexed_and_word_bytes(), built);
    });
}

#[test]
fn sifting_finds_the_terms_of_every_run_and_seeks_none_twice() {
    sim::run(0, async |world| {
        let (env, store) = start(&world, Format::V14);
        let random = &mut StdRng::seed_from_u64(0);
        let mut strings = Strings::default();
        for _ in 0..3 {
            strings.add(&store, random);
            store.flush().unwrap();
        }
        drop(store);
        let cache = Cache::new(&env.memory);
        let snapshot = ShardStore::open(&env, "shard", WHOLE, &cache).unwrap().snapshot(3).unwrap();
        let sift = |strings: &[(Id, Vec<String>)]| {
            let ids = Vec::from_iter(strings.iter().map(|(id, _)| *id));
            let clue = Clue::new("PSEUDO".chars().map(|letter| vec![letter])).unwrap();
            let (passed, _) = snapshot.sift_terms(&ids, &mut [Sieve::new(clue)]).unwrap();
            let has_clue = |(_, words): &(Id, Vec<String>)| words.iter().any(|it| it.starts_with("pseudo"));
            assert_eq!(passed, Vec::from_iter(strings.iter().map(has_clue)));
        };
        let oldest = &strings.0[..strings.0.len() / 3];
        let ids = Vec::from_iter(oldest.iter().map(|(id, _)| *id));
        snapshot.terms_of(&ids, &mut TermList::default()).unwrap();
        let misses = cache.misses();
        sift(oldest);
        assert_eq!(cache.misses(), misses, "it has read younger runs");
        sift(&strings.0);
    });
}
