//! How much disk and how many files merges, splits and repairs take.

use std::sync::Arc;

use hexad_model::{Bucket, Format, Id, Order, Quad, ShardChanges, Side, Term};
use hexad_runtime::sim::{self, SimDisk, World};
use hexad_runtime::{Env, Pool};
use hexad_store::{Cache, DamagedStore, IsUpper, Separation, ShardStore, Unreadable};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::model::{Quads, WHOLE, check_order, id_for, numbered_commit, scan, stage, tiny_pieces};

const COMMITS: u64 = 48;
/// Until then the file of one flush is a large part of the store.
const FIRST_COMMITS: u64 = 20;
const QUADS_PER_COMMIT: u64 = 4000;

fn start(world: &World, format: Format) -> (Env, ShardStore, SimDisk) {
    let env = world.start(1);
    env.disk.format().raise(format);
    let store = ShardStore::open(&env, "shard", WHOLE, &tiny_pieces(&env)).unwrap();
    (env, store, world.disk(1))
}

/// Nearly all of it goes into the dictionary, so that one list is most of the store.
pub fn texts(commit: u64) -> ShardChanges {
    let (mut changes, mut random) = (ShardChanges::default(), StdRng::seed_from_u64(commit));
    for counter in commit * 1000..(commit + 1) * 1000 {
        let term = Term::iri(&format!("urn:{:x}", random.random::<u128>()));
        changes.term_ids.push(id_for(&term, counter));
        changes.terms.push(term.as_ref());
    }
    changes
}

fn quads(commit: u64) -> ShardChanges {
    numbered_commit(commit, QUADS_PER_COMMIT)
}

/// Adds so many commits, and merges after each. Returns the most disk that was held, in percent of the store before those merges.
fn grow(store: &ShardStore, disk: &SimDisk, commits: u64, changes: fn(u64) -> ShardChanges) -> u64 {
    let mut peak_percent = 0;
    for commit in store.applied() + 1..=store.applied() + commits {
        store.apply(commit, &changes(commit)).unwrap();
        store.flush().unwrap();
        store.set_horizon(commit);
        let bytes = store.disk_bytes();
        // The peak is within a step, where only a full disk can notice it.
        disk.set_capacity((commit > FIRST_COMMITS).then_some(bytes * 13 / 10));
        while store.compact_step().unwrap() {
            peak_percent = peak_percent.max(disk.held_bytes() * 100 / bytes);
        }
        disk.set_capacity(None);
    }
    peak_percent
}

fn bucket_of(side: Side, quad: Quad) -> Bucket {
    if side == Side::Subject { quad.subject } else { quad.object }.bucket()
}

fn count(store: &ShardStore, order: Order) -> u64 {
    scan(&store.snapshot(store.applied()).unwrap(), order, 0, &[[Id(0); 3]], 4096).unwrap().len() as u64
}

#[test]
fn merges_fit_in_three_tenths_more_than_the_store_even_if_one_list_is_all_of_it() {
    for changes in [texts, quads] {
        sim::run(0, async |world| {
            let (_env, store, disk) = start(&world, Format::V14);
            grow(&store, &disk, COMMITS, changes);
            assert!(!store.needs_compaction() && store.stats().runs < 8);
            assert!((40..160).contains(&store.run_count()), "{} files", store.run_count());
        });
    }
}

#[test]
fn large_merges_wait_for_an_old_snapshot_and_the_lists_stay_short_meanwhile() {
    for changes in [texts, quads] {
        sim::run(0, async |world| {
            let (_env, store, disk) = start(&world, Format::V14);
            grow(&store, &disk, COMMITS / 2, changes);
            let snapshot = store.snapshot(store.applied()).unwrap();
            let peak_percent = grow(&store, &disk, COMMITS, changes);
            assert!(peak_percent <= 120 && store.stats().runs <= 20, "{peak_percent}%, {:?}", store.stats());
            drop(snapshot);
            while store.compact_step().unwrap() {}
            assert!(!store.needs_compaction() && store.stats().runs < 8);
        });
    }
}

#[test]
fn a_merge_goes_on_after_a_power_cut_where_it_was() {
    sim::run(0, async |world| {
        let (_env, mut store, _) = start(&world, Format::V14);
        for commit in 1..=3 {
            store.apply(commit, &quads(commit)).unwrap();
            store.flush().unwrap();
        }
        let mut cuts = 0;
        while store.compact_step().unwrap() {
            world.crash(1);
            (store, cuts) = (start(&world, Format::V14).1, cuts + 1);
            assert!(cuts < 100, "it begins again and again");
        }
        assert!(cuts > 30 && store.stats().runs == 1, "{cuts} cuts, {:?}", store.stats());
        assert_eq!(Order::ALL.map(|order| count(&store, order)), [3 * QUADS_PER_COMMIT; 6]);
    });
}

/// The tombstones are used up long before the one block that has their inserts.
#[test]
fn what_an_input_has_below_its_floor_is_neither_read_nor_counted() {
    sim::run(0, async |world| {
        let (_env, store, _) = start(&world, Format::V14);
        let inserts = ShardChanges { inserts: numbered_commit(1, 1000).inserts, ..ShardChanges::default() };
        let mut visible = Quads::default();
        let deletes = inserts.inserts.iter().copied().filter(|(_, quad)| quad.predicate <= Id(2)).collect();
        for (commit, changes) in (1..).zip([inserts, ShardChanges { deletes, ..ShardChanges::default() }]) {
            visible.apply(&changes);
            store.apply(commit, &changes).unwrap();
            store.flush().unwrap();
        }
        store.set_horizon(2);
        let entries_before = store.stats().entries;
        while store.compact_step().unwrap() {
            let snapshot = store.snapshot(2).unwrap();
            check_order(&snapshot, &visible, Order::Pso, &mut StdRng::seed_from_u64(0));
            let entries = snapshot.estimate(Order::Pso, &[]).unwrap().entries;
            assert!([entries_before, visible.0[0].len() as u64].contains(&entries));
        }
        assert_eq!(store.stats().entries, 600);
    });
}

#[test]
fn the_files_of_one_load_make_one_run() {
    sim::run(0, async |world| {
        let (env, store, _) = start(&world, Format::V14);
        let (changes, mut loaded) = (numbered_commit(1, 30), Quads::default());
        loaded.apply(&changes);
        let terms =
            changes.term_ids.iter().zip(changes.terms.iter()).map(|(id, term)| (*id, term.to_owned()));
        store.adopt(1, &stage(&env, &loaded, &Vec::from_iter(terms)), None).unwrap();
        assert_eq!((store.stats().runs, store.run_count()), (1, 21));
    });
}

#[test]
fn a_split_fits_in_three_tenths_more_than_the_store_and_waits_for_old_snapshots() {
    sim::run(0, async |world| {
        let (env, store, disk) = start(&world, Format::V14);
        grow(&store, &disk, COMMITS, quads);
        let (halves, bytes_max) = (WHOLE.halves().unwrap(), store.disk_bytes() * 13 / 10);
        let is_upper: IsUpper = Arc::new(move |side, quad| halves[1].contains(bucket_of(side, quad)));
        let separate = || loop {
            let step = store.separate_step(&is_upper).unwrap();
            assert!(disk.held_bytes() <= bytes_max);
            if step != Separation::Advanced {
                break step;
            }
        };
        disk.set_capacity(Some(bytes_max));
        store.set_shares_files(true);
        let snapshot = store.snapshot(COMMITS).unwrap();
        assert_eq!(separate(), Separation::Waiting);
        drop(snapshot);
        assert_eq!(separate(), Separation::Done);

        store.apply(COMMITS + 1, &quads(COMMITS + 1)).unwrap();
        let mut counts = [0; 6];
        for (half, dir) in halves.into_iter().zip(["lower", "upper"]) {
            while store.compact_step().unwrap() {}
            store.derive(dir, half, COMMITS + 1, |side, quad| half.contains(bucket_of(side, quad))).unwrap();
            let half = ShardStore::open(&env, dir, half, &tiny_pieces(&env)).unwrap();
            counts.iter_mut().zip(Order::ALL).for_each(|(sum, order)| *sum += count(&half, order));
        }
        assert_eq!(counts, [(COMMITS + 1) * QUADS_PER_COMMIT; 6]);
        assert_eq!(Order::ALL.map(|order| count(&store, order)), counts);
    });
}

#[test]
fn any_damaged_file_is_repaired_in_three_tenths_more_than_the_store() {
    sim::run(0, async |world| {
        let (env, store, disk) = start(&world, Format::V14);
        grow(&store, &disk, COMMITS, quads);
        let (sound, image, bytes_max) = (disk.contents(), disk.image(), store.disk_bytes() * 13 / 10);
        drop((env, store));
        for victim in sound.keys().step_by(5) {
            world.kill(1);
            disk.restore(&image);
            disk.set_capacity(Some(bytes_max));
            disk.edit(victim, |bytes| bytes[9] ^= 1);
            let env = world.start(1);
            env.disk.format().raise(Format::V14);
            let cache = tiny_pieces(&env);
            let inspect = |dir| DamagedStore::inspect(&env, dir, WHOLE, &cache, Unreadable::Fails).unwrap();
            let fetch = |name: &str| {
                env.disk.write_atomically(format!("donor/{name}"), &sound[&format!("shard/{name}")]).unwrap();
            };
            let mut damaged = inspect("shard");
            env.disk.create_dir("donor").unwrap();
            fetch("manifest");
            damaged
                .damage()
                .files_wanted_from(&env.disk, "donor")
                .unwrap()
                .iter()
                .for_each(|name| fetch(name));
            let donors = [inspect("donor")];
            damaged.patch_dictionary(&donors, |_| Ok(())).unwrap();
            damaged.repair("repaired", &donors).unwrap();
            let repaired = ShardStore::open(&env, "repaired", WHOLE, &cache).unwrap();
            repaired.verify().unwrap();
            assert_eq!(Order::ALL.map(|order| count(&repaired, order)), [COMMITS * QUADS_PER_COMMIT; 6]);
            assert_eq!(repaired.stats().terms, COMMITS * QUADS_PER_COMMIT);
        }
    });
}

#[test]
fn pieces_are_larger_where_open_files_are_scarce_and_format_13_has_none() {
    for (format, open_files_max, files) in [(Format::V14, Some(128), 4..=9), (Format::FIRST, None, 1..=1)] {
        sim::run(0, async |world| {
            world.disk(1).set_open_files_max(open_files_max);
            let (_env, store, _) = start(&world, format);
            for commit in 1..=8 {
                store.apply(commit, &texts(commit)).unwrap();
                store.flush().unwrap();
            }
            while store.compact_step().unwrap() {}
            assert!(files.contains(&store.run_count()), "{} files", store.run_count());
        });
    }
}

#[test]
fn memtables_that_only_snapshots_keep_bring_on_no_flush() {
    sim::run(0, async |world| {
        let env = world.start_with_memory(1, 64 << 20);
        let store = ShardStore::open(&env, "shard", WHOLE, &Cache::new(&env.memory)).unwrap();
        let (limit, mut snapshots) = (env.memory.limit(Pool::Memtable), Vec::new());
        while env.memory.used(Pool::Memtable) < limit + limit / 8 {
            let (commit, durable) = (store.applied() + 1, store.durable());
            store.apply(commit, &numbered_commit(commit, 50)).unwrap();
            assert_eq!(store.durable(), durable);
            snapshots.push(store.snapshot(commit).unwrap());
            if store.needs_flush() {
                assert!(store.stats().memtable_bytes as usize >= limit / 4);
                store.flush().unwrap();
            }
        }
    });
}
