//! Damaged files, failing disks, and misuse.

use std::collections::BTreeMap;

use hexad_model::{Bands, Error, Id, Order, Result, ShardId, TermList};
use hexad_runtime::{Env, sim};
use hexad_store::{Cache, DictionaryWriter, MANIFEST_FILE, RunWriter, ShardStore, verify_file};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use xxhash_rust::xxh3::xxh3_64;

use crate::model::{Quads, WHOLE, check_order, check_terms, numbered_commit, scan, stage};

fn open(env: &Env) -> Result<ShardStore> {
    ShardStore::open(env, "shard", WHOLE, &Cache::new(&env.memory))
}

fn assert_holds(store: &ShardStore, commits: u64, count: u64) {
    let (mut quads, mut terms) = (Quads::default(), BTreeMap::new());
    for changes in (1..=commits).map(|commit| numbered_commit(commit, count)) {
        quads.apply(&changes);
        terms.extend(changes.terms.iter().map(|term| term.to_owned()).zip(changes.term_ids));
    }
    let snapshot = store.snapshot(commits).unwrap();
    Order::ALL
        .into_iter()
        .for_each(|order| check_order(&snapshot, &quads, order, &mut StdRng::seed_from_u64(1)));
    check_terms(&snapshot, &terms);
}

#[test]
fn a_bit_flipped_under_an_open_store_is_found_and_never_served() {
    let changes = numbered_commit(1, 1500);
    let mut quads = Quads::default();
    quads.apply(&changes);
    for seed in 0..200 {
        sim::run(seed, async |world| {
            let env = world.start(1);
            let store = open(&env).unwrap();
            store.apply(1, &changes).unwrap();
            store.flush().unwrap();
            let files = world.disk(1).files();
            let path = &files[seed as usize % files.len()];
            assert!(world.disk(1).corrupt(path));

            fn right_or_corrupt<T: PartialEq>(result: Result<T>, expected: T) {
                assert!(matches!(result, Err(Error::Corrupt(_))) || result == Ok(expected));
            }
            let snapshot = store.snapshot(1).unwrap();
            for order in Order::ALL {
                right_or_corrupt(scan(&snapshot, order, 0, &[[Id(0); 3]], 4096), quads.sorted(order));
            }
            let mut terms = TermList::default();
            right_or_corrupt(
                snapshot.terms_of(&changes.term_ids, &mut terms).map(|()| &terms),
                &changes.terms,
            );
            right_or_corrupt(
                snapshot.ids_of(&changes.terms, &Bands::NONE),
                changes.term_ids.iter().copied().map(Some).collect(),
            );
            assert!(matches!(store.verify(), Err(Error::Corrupt(_))), "seed {seed}");
            assert!(matches!(verify_file(&env.disk, path, usize::MAX), Err(Error::Corrupt(_))));
        });
    }
}

#[test]
fn a_load_that_is_adopted_in_memory_is_read_at_once_and_durable_after_a_flush() {
    sim::run(1, async |world| {
        let env = world.start(1);
        let store = open(&env).unwrap();
        let commit = |number| numbered_commit(number, 300);
        for number in 1..=3 {
            store.apply(number, &commit(number)).unwrap();
            if number < 3 {
                store.flush().unwrap();
            }
        }
        let (load, mut quads) = (commit(4), Quads::default());
        quads.apply(&load);
        let terms: Vec<_> =
            load.term_ids.iter().copied().zip(load.terms.iter().map(|it| it.to_owned())).collect();
        let files = stage(&env, &quads, &terms);

        world.disk(1).set_capacity(Some(0));
        assert!(matches!(store.adopt(4, &files, None), Err(Error::Disk(_))));
        store.adopt_in_memory(4, &files, None).unwrap();
        store.apply(5, &commit(5)).unwrap();
        assert!(store.flush().is_err() && store.has_unlisted_runs() && store.durable() == 2);
        world.disk(1).set_capacity(None);
        while store.compact_step().unwrap() {}
        (3..=5).for_each(|commits| assert_holds(&store, commits, 300));

        store.flush().unwrap();
        assert!(!store.has_unlisted_runs());
        files.iter().for_each(|file| env.disk.remove(file).unwrap());
        world.crash(1);
        let store = open(&world.start(1)).unwrap();
        (3..=5).for_each(|commits| assert_holds(&store, commits, 300));
    });
}

#[test]
fn a_run_that_is_missing_cut_short_or_swapped_is_corrupt() {
    let damages: [fn(&Env) -> Result<()>; 3] = [
        |env| env.disk.remove("shard/00000000.run"),
        |env| env.disk.open("shard/00000000.run")?.truncate(100),
        |env| env.disk.write_atomically("shard/00000000.run", &env.disk.read("shard/00000001.run")?.unwrap()),
    ];
    for damage in damages {
        sim::run(0, async |world| {
            let env = world.start(1);
            let store = open(&env).unwrap();
            store.apply(1, &numbered_commit(1, 500)).unwrap();
            store.flush().unwrap();
            damage(&env).unwrap();
            assert!(matches!(store.verify(), Err(Error::Corrupt(_))));
            assert!(matches!(open(&env), Err(Error::Corrupt(_))));
        });
    }
}

#[test]
fn a_failed_sync_makes_nothing_durable_and_loses_nothing() {
    sim::run(0, async |world| {
        let store = open(&world.start(1)).unwrap();
        for commit in 1..=2 {
            store.apply(commit, &numbered_commit(commit, 500)).unwrap();
            world.disk(1).fail_syncs(true);
            assert!(matches!(store.flush(), Err(Error::Disk(_))));
            assert_eq!(store.durable(), commit - 1);
            world.disk(1).fail_syncs(false);
            store.flush().unwrap();
        }
        world.disk(1).fail_syncs(true);
        assert!(store.compact_step().is_err());
        world.disk(1).fail_syncs(false);
        while store.compact_step().unwrap() {}
        world.crash(1);
        assert_holds(&open(&world.start(1)).unwrap(), 2, 500);
    });
}

#[test]
fn a_full_disk_refuses_commits_serves_reads_and_recovers() {
    for room_bytes in (0..40_000).step_by(3001) {
        sim::run(0, async |world| {
            let store = open(&world.start_with_memory(1, 4 << 20)).unwrap();
            world.disk(1).set_capacity(Some(world.disk(1).used_bytes() + room_bytes));
            let refused =
                (1..100).find(|commit| store.apply(*commit, &numbered_commit(*commit, 200)).is_err());
            let refused = refused.expect("the memtables outgrow their memory");
            assert_eq!(store.applied(), refused - 1);
            assert_holds(&store, refused - 1, 200);

            world.disk(1).set_capacity(None);
            store.apply(refused, &numbered_commit(refused, 200)).unwrap();
            store.flush().unwrap();
            assert_eq!(
                world.disk(1).files().len(),
                store.checkpoint().files().len(),
                "files were left behind"
            );
            world.crash(1);
            assert_holds(&open(&world.start(1)).unwrap(), refused, 200);
        });
    }
}

#[test]
fn another_format_or_shard_is_refused_but_not_called_corrupt() {
    sim::run(0, async |world| {
        let env = world.start(1);
        open(&env).unwrap();
        let other = ShardStore::open(&env, "shard", ShardId { start: 0, end: 1 }, &Cache::new(&env.memory));
        assert!(matches!(other, Err(Error::Invalid(_))));

        let path = format!("shard/{MANIFEST_FILE}");
        let mut bytes = env.disk.read(&path).unwrap().unwrap();
        // Its first copy alone, with a later version.
        bytes.truncate(bytes.len() / 2 - 8);
        let version = bytes.windows(8).position(|it| it == b"manifest").unwrap() + 8;
        bytes[version] = 99;
        bytes.extend(xxh3_64(&bytes).to_le_bytes());
        env.disk.write_atomically(&path, &bytes).unwrap();
        assert!(matches!(open(&env), Err(Error::UnknownFormat(message)) if message.contains("version 99")));

        let mut bytes = RunWriter::new(Vec::new(), Order::Spo).finish().unwrap();
        let footer = bytes.last_chunk_mut::<28>().unwrap();
        footer[12] = 99;
        let checksum = xxh3_64(&footer[..16]) as u32;
        footer[16..20].copy_from_slice(&checksum.to_le_bytes());
        env.disk.write_atomically("run", &bytes).unwrap();
        let verified = verify_file(&env.disk, "run", 1 << 20);
        assert!(matches!(verified, Err(Error::UnknownFormat(message)) if message.contains("format 99")));
    });
}

#[test]
fn misuse_is_an_error() {
    sim::run(0, async |world| {
        let store = open(&world.start(1)).unwrap();
        store.apply(5, &numbered_commit(1, 10)).unwrap();
        store.set_horizon(3);
        assert!(store.snapshot(2).is_err() && store.snapshot(6).is_err());
        let unknown = numbered_commit(2, 10).term_ids;
        assert!(store.snapshot(5).unwrap().terms_of(&unknown, &mut TermList::default()).is_err());
    });
    // A repeat or a step back, within a block or at its start.
    for (good, bad) in [(2, 2), (2, 1), (1024, 1024), (1024, 1)] {
        let mut writer = RunWriter::new(Vec::new(), Order::Spo);
        (1..=good).for_each(|id| writer.push([Id(id); 4]).unwrap());
        assert!(writer.push([Id(bad); 4]).and_then(|()| writer.finish()).is_err());
    }
}

#[test]
fn decoders_survive_mangled_blocks() {
    let mut writer = RunWriter::new(Vec::new(), Order::Spo);
    let mut quads = Quads::default();
    quads.apply(&numbered_commit(1, 40));
    quads.sorted(Order::Spo).into_iter().for_each(|row| writer.push(row).unwrap());
    let (mut dictionary, changes) = (DictionaryWriter::new(Vec::new()), numbered_commit(1, 40));
    let mut terms: Vec<_> = changes.term_ids.iter().zip(changes.terms.iter()).collect();
    terms.sort_by_key(|(id, _)| (id.bucket(), **id));
    terms.into_iter().for_each(|(id, term)| dictionary.push(*id, term).unwrap());
    // Each begins with a block of its own kind.
    let (files, mut random) =
        ([writer.finish().unwrap(), dictionary.finish().unwrap()], StdRng::seed_from_u64(0));
    for file in files.iter().cycle().take(40_000) {
        let mut bytes = file.clone();
        (0..3).for_each(|_| bytes[random.random_range(0..200)] = random.random());
        hexad_store::exercise_decoders(&bytes);
    }
}
