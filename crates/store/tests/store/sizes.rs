//! What only shows in a store of some size: many index pages, bounded memory, few runs, real threads.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering};

use hexad_model::{Bands, Error, GraphTarget, Id, Order, Quad, ShardChanges, Side, Term};
use hexad_runtime::{Env, Pool, sim};
use hexad_store::{Cache, DictionaryWriter, Matches, MergeChoice, ShardStore};
use rand::SeedableRng;
use rand::rngs::StdRng;

use crate::model::{
    Quads, WHOLE, check_each_graph, check_order, check_terms, id_for, numbered_commit, scan, stage,
};

fn open(env: &Env) -> ShardStore {
    ShardStore::open(env, "shard", WHOLE, &Cache::new(&env.memory)).unwrap()
}

fn settle(store: &ShardStore) {
    store.flush().unwrap();
    store.set_horizon(store.applied());
    while store.compact_step().unwrap() {}
    assert!(!store.needs_compaction());
}

#[test]
fn a_store_far_larger_than_its_memory_keeps_few_runs() {
    sim::run(0, async |world| {
        let env = world.start_with_memory(1, 4 << 20);
        let store = open(&env);
        let (mut quads, mut terms) = (Quads::default(), BTreeMap::new());
        for commit in 1..=800 {
            let changes = numbered_commit(commit, 500);
            store.apply(commit, &changes).unwrap();
            store.set_horizon(commit.saturating_sub(50));
            (0..10).for_each(|_| _ = store.compact_step().unwrap());
            assert!(store.stats().runs <= 12, "{:?}", store.stats());
            assert!(env.memory.used(Pool::Memtable) <= env.memory.limit(Pool::Memtable));
            quads.apply(&changes);
            terms.extend(changes.terms.iter().map(|term| term.to_owned()).zip(changes.term_ids));
        }
        let snapshot = store.snapshot(800).unwrap();
        for order in [Order::Spo, Order::Pos] {
            check_order(&snapshot, &quads, order, &mut StdRng::seed_from_u64(2));
        }
        check_terms(&snapshot, &terms);
        assert!(env.memory.used(Pool::Cache) <= env.memory.limit(Pool::Cache));
        assert!(store.disk_bytes() > 10 * env.memory.limit(Pool::Cache) as u64);
    });
}

#[test]
fn a_merge_is_overdue_only_once_much_has_piled_up() {
    sim::run(0, async |world| {
        let store = open(&world.start(1));
        let flush = |first: u64, quads: u64| {
            store.apply(store.applied() + 1, &numbered_commit(first / quads, quads)).unwrap();
            store.flush().unwrap();
        };
        flush(0, 30_000);
        flush(100_000, 10_000);
        assert!(store.needs_compaction() && !store.is_compaction_overdue());
        (5..9).for_each(|part| flush(part * 100_000, 10_000));
        assert!(store.is_compaction_overdue());
        settle(&store);
        assert!(!store.is_compaction_overdue());
    });
}

#[test]
fn the_runs_of_many_loads_are_no_backlog_of_flushes_and_are_merged_as_a_tree() {
    sim::run(0, async |world| {
        let env = world.start(1);
        let store = open(&env);
        for commit in (2..=200).step_by(2) {
            store.apply(commit - 1, &numbered_commit(commit, 1)).unwrap();
            let mut quads = Quads::default();
            quads.apply(&numbered_commit(commit, 200));
            store.adopt(commit, &stage(&env, &quads, &[]), None).unwrap();
        }
        assert!(store.is_compaction_urgent() && store.flush_backlog() == 0);

        let (loaded_bytes, mut seen) = (store.disk_bytes(), BTreeMap::from_iter(store.checkpoint().files()));
        store.set_horizon(200);
        while store.compact_step().unwrap() {
            seen.extend(store.checkpoint().files());
        }
        let written_bytes = seen.values().sum::<u64>() - loaded_bytes;
        assert!(written_bytes < 4 * store.disk_bytes(), "{written_bytes} for {}", store.disk_bytes());

        for commit in 201..=230 {
            store.apply(commit, &numbered_commit(commit, 10)).unwrap();
            store.flush().unwrap();
        }
        assert!(store.flush_backlog() > 0);
    });
}

#[test]
fn amid_loads_only_long_lists_are_merged_and_no_run_twice() {
    sim::run(0, async |world| {
        let env = world.start(1);
        let store = open(&env);
        let mut lengths = Vec::new();
        for commit in 1..=60 {
            let mut quads = Quads::default();
            quads.apply(&numbered_commit(commit, 200));
            store.adopt(commit, &stage(&env, &quads, &[]), None).unwrap();
            assert!(!store.compact_step_of(MergeChoice::Dictionary).unwrap());
            while store.compact_step_of(MergeChoice::ListsLongerThan(40)).unwrap() {}
            lengths.push(store.longest_list());
        }
        assert_eq!(lengths, Vec::from_iter((1..=40).chain(26..=40).chain(26..=30)));
    });
}

#[test]
fn even_merges_wait_for_sixteen_runs_of_a_size() {
    sim::run(0, async |world| {
        let env = world.start(1);
        let store = open(&env);
        for commit in 1..=50 {
            let mut quads = Quads::default();
            quads.apply(&numbered_commit(commit, 2000));
            store.adopt(commit, &stage(&env, &quads, &[]), None).unwrap();
            while store.compact_step_of(MergeChoice::Even(16)).unwrap() {}
            let (merged, unmerged) = (commit as usize / 16, commit as usize % 16);
            assert_eq!((store.longest_list(), store.unmerged_loads()), (merged + unmerged, unmerged));
        }
    });
}

/// A store with so many loads, whose subjects are mixed, and all their quads.
fn after_loads(env: &Env, loads: u64) -> (ShardStore, Quads) {
    let (store, mut all) = (open(env), Quads::default());
    for commit in 1..=loads {
        let mut changes = numbered_commit(commit, 300);
        changes.inserts.iter_mut().for_each(|(_, quad)| quad.subject = Id(1 + quad.subject.0 % 1009));
        let mut quads = Quads::default();
        [&mut quads, &mut all].into_iter().for_each(|quads| quads.apply(&changes));
        store.adopt(commit, &stage(env, &quads, &[]), None).unwrap();
    }
    env.disk.check_health();
    (store, all)
}

#[test]
fn hundreds_of_loads_are_merged_in_one_pass_and_the_orderings_of_joins_first() {
    sim::run(0, async |world| {
        let env = world.start_with_memory(1, 3 << 30);
        let (store, quads) = after_loads(&env, 399);
        let mut merged = Vec::new();
        while store.compact_step().unwrap() {
            assert!(env.memory.used(Pool::Background) <= env.memory.limit(Pool::Background));
            let lengths = Order::ALL.map(|order| (order, store.list_len(order)));
            assert!(lengths.iter().all(|(_, len)| [1, 399, 400].contains(len)), "{lengths:?}");
            merged.extend(
                lengths.iter().find(|(order, len)| *len == 1 && !merged.contains(order)).map(|it| it.0),
            );
        }
        assert_eq!(merged.len(), 6);
        assert!([Order::Pso, Order::Pos].iter().all(|order| merged[..2].contains(order)), "{merged:?}");
        for order in Order::ALL {
            check_order(&store.snapshot(399).unwrap(), &quads, order, &mut StdRng::seed_from_u64(2));
        }
    });
}

#[test]
fn amid_loads_a_dictionary_is_rewritten_once_and_new_terms_are_sought_only_in_later_runs() {
    sim::run(0, async |world| {
        let env = world.start_with_memory(1, 3 << 30);
        let (store, mut all) = (open(&env), BTreeMap::new());
        let changes = |commit| numbered_commit(commit, 200);
        env.disk.check_health();
        for commit in 1..=210 {
            let ShardChanges { term_ids, terms, .. } = changes(commit);
            let terms = Vec::from_iter(term_ids.into_iter().zip(terms.iter().map(|term| term.to_owned())));
            let mut writer = DictionaryWriter::new(Vec::new());
            let sorted = BTreeMap::from_iter(terms.iter().map(|(id, term)| ((id.bucket(), *id), term)));
            sorted.iter().for_each(|((_, id), term)| writer.push(*id, term.as_ref()).unwrap());
            env.disk.write_atomically("staged", &writer.finish().unwrap()).unwrap();
            store.adopt(commit, &["staged"], None).unwrap();
            all.extend(terms.into_iter().map(|(id, term)| (term, id)));
            while store.compact_step_of(MergeChoice::Dictionary).unwrap() {}
            assert_eq!(store.longest_list() as u64, commit / 20 + commit % 20);
        }
        let snapshot = store.snapshot(210).unwrap();
        check_terms(&snapshot, &all);
        // The terms of commit 190 are now in a run with those up to 200.
        for (commit, absent_at, is_found) in
            [(190, 189, true), (190, 200, false), (205, 204, true), (205, 205, false)]
        {
            let ShardChanges { term_ids, terms, .. } = changes(commit);
            let ids = snapshot.ids_of_new(&terms, &Bands::default(), absent_at).unwrap();
            assert_eq!(ids, Vec::from_iter(term_ids.into_iter().map(|id| is_found.then_some(id))));
        }
    });
}

#[test]
fn a_merge_is_no_wider_than_its_memory_allows() {
    sim::run(0, async |world| {
        let env = world.start_with_memory(1, 512 << 20);
        let (store, _) = after_loads(&env, 200);
        assert!(store.compact_step().unwrap());
        let width = 201 - store.list_len(Order::Pso).min(store.list_len(Order::Pos));
        assert!((17..200).contains(&width), "{width}");
    });
}

#[test]
fn the_runs_of_loads_with_no_write_between_them_are_merged_as_a_tree() {
    sim::run(0, async |world| {
        let env = world.start(1);
        let store = open(&env);
        for commit in 1..=100 {
            let mut quads = Quads::default();
            quads.apply(&numbered_commit(commit, 200));
            store.adopt(commit, &stage(&env, &quads, &[]), None).unwrap();
        }
        assert!(store.is_compaction_urgent() && store.flush_backlog() == 0);

        let (loaded_bytes, mut seen) = (store.disk_bytes(), BTreeMap::from_iter(store.checkpoint().files()));
        store.set_horizon(100);
        while store.compact_step().unwrap() {
            seen.extend(store.checkpoint().files());
        }
        let written_bytes = seen.values().sum::<u64>() - loaded_bytes;
        assert!(written_bytes < 3 * store.disk_bytes(), "{written_bytes} for {}", store.disk_bytes());

        for commit in 101..=130 {
            store.apply(commit, &numbered_commit(commit, 10)).unwrap();
            store.flush().unwrap();
        }
        assert!(store.flush_backlog() > 0);
    });
}

#[test]
fn deleted_and_cleared_quads_give_their_space_back() {
    sim::run(0, async |world| {
        let store = open(&world.start(1));
        let inserts = numbered_commit(1, 5000).inserts;
        let clear = ShardChanges { clears: vec![GraphTarget::All], ..ShardChanges::default() };
        for removal in [ShardChanges { deletes: inserts.clone(), ..ShardChanges::default() }, clear] {
            let insert = ShardChanges { inserts: inserts.clone(), ..ShardChanges::default() };
            store.apply(store.applied() + 1, &insert).unwrap();
            settle(&store);
            assert!(store.disk_bytes() > 10_000);
            store.apply(store.applied() + 1, &removal).unwrap();
            settle(&store);
            assert_eq!(store.disk_bytes(), 0);
        }
    });
}

#[test]
fn clears_of_many_small_graphs_do_not_pile_up() {
    sim::run(0, async |world| {
        let store = open(&world.start(1));
        let mut changes = numbered_commit(1, 10_000);
        changes.inserts.iter_mut().for_each(|(_, quad)| quad.graph = quad.subject);
        store.apply(1, &changes).unwrap();
        settle(&store);
        let manifest_bytes = || store.checkpoint().files().last().unwrap().1;
        let before = manifest_bytes();
        for (commit, graph) in (2..).zip(&changes.term_ids[..3000]) {
            store
                .apply(
                    commit,
                    &ShardChanges { clears: vec![GraphTarget::One(*graph)], ..ShardChanges::default() },
                )
                .unwrap();
        }
        settle(&store);
        assert!(manifest_bytes() < 2 * before);
        let graphs_within = |bytes_max| {
            let reserve = |bytes| (bytes <= bytes_max).then_some(()).ok_or(Error::OverBudget(String::new()));
            store.snapshot(store.applied()).unwrap().graphs(reserve).ok().map(|graphs| graphs.len())
        };
        assert_eq!([1 << 20, 7000 * size_of::<Id>()].map(graphs_within), [Some(7000), None]);
    });
}

#[test]
fn remembered_clears_count_against_the_memory_budget_until_they_are_compacted() {
    sim::run(0, async |world| {
        let env = world.start(1);
        let store = open(&env);
        let mut changes = numbered_commit(1, 10_000);
        changes.inserts.iter_mut().for_each(|(_, quad)| quad.graph = quad.subject);
        store.apply(1, &changes).unwrap();
        let clears = changes.term_ids.iter().copied().map(GraphTarget::One).collect();
        store.apply(2, &ShardChanges { clears, ..ShardChanges::default() }).unwrap();
        store.flush().unwrap();
        assert!(env.memory.used(Pool::Memtable) >= 10_000 * size_of::<Id>());
        settle(&store);
        assert_eq!(env.memory.used(Pool::Memtable), 0);
    });
}

#[test]
fn many_clears_call_for_a_flush_even_without_any_quads() {
    sim::run(0, async |world| {
        let store = open(&world.start(1));
        let clears = numbered_commit(1, 3000).term_ids.into_iter().map(GraphTarget::One).collect();
        store.apply(1, &ShardChanges { clears, ..ShardChanges::default() }).unwrap();
        assert!(store.needs_flush());
        store.flush().unwrap();
        assert!(!store.needs_flush());
    });
}

#[test]
fn versions_on_either_side_of_a_block_boundary_show_once() {
    // Each quad count puts the boundary somewhere else; one of them falls between two uniform blocks.
    for count in 1020..1028 {
        sim::run(0, async |world| {
            let store = open(&world.start(1));
            let quad = |number| (Side::Subject, Quad { subject: Id(number), ..Quad::default() });
            let changes = |numbers: std::ops::RangeInclusive<u64>| ShardChanges {
                inserts: numbers.map(quad).collect(),
                ..ShardChanges::default()
            };
            store.apply(1, &changes(count..=count + 500)).unwrap();
            store.apply(2, &changes(1..=count)).unwrap();
            store.flush().unwrap();
            let rows = scan(&store.snapshot(2).unwrap(), Order::Spo, 0, &[[Id(0); 3]], 100).unwrap();
            assert_eq!(rows.len() as u64, count + 500);
        });
    }
}

#[test]
fn estimates_and_heavy_objects_come_from_counts() {
    sim::run(0, async |world| {
        let store = open(&world.start(1));
        let mut changes = numbered_commit(0, 30_000);
        changes.inserts.iter_mut().take(2 * 6000).for_each(|(_, quad)| quad.object = Id(77));
        store.apply(1, &changes).unwrap();
        for _ in ["in a memtable", "in a run"] {
            assert_eq!(store.heavy_objects(100), [(Id(77), 6000)]);
            let snapshot = store.snapshot(1).unwrap();
            let estimate = |order, prefix: &[Id]| snapshot.estimate(order, prefix).unwrap();
            assert_eq!(estimate(Order::Pos, &[]).entries, 30_000);
            assert_eq!(estimate(Order::Pos, &[Id(2)]).entries, 6000);
            assert_eq!(estimate(Order::Pos, &[Id(2), Id(77)]).entries, 1200);
            assert_eq!(estimate(Order::Pos, &[Id(9)]).entries, 0);
            assert!((4200..5400).contains(&estimate(Order::Pos, &[Id(2)]).distinct_next));
            settle(&store);
        }
        let snapshot = store.snapshot(1).unwrap();
        let cuts = snapshot.split_points(Order::Spo, &[], 3).unwrap();
        let middle = snapshot.estimate_range(Order::Spo, &[], cuts[0]..cuts[1]).unwrap();
        assert!((9_000..11_000).contains(&middle.entries));
    });
}

#[test]
fn readers_see_whole_commits_while_others_write_flush_and_merge() {
    let folder = tempfile::tempdir().unwrap();
    let store = open(&Env::offline(1, folder.path(), 16 << 20).unwrap());
    let is_done = AtomicBool::new(false);
    std::thread::scope(|threads| {
        let repeat = |work: fn(&ShardStore)| {
            let (store, is_done) = (&store, &is_done);
            threads.spawn(move || {
                while !is_done.load(Ordering::Relaxed) {
                    work(store);
                    std::thread::yield_now();
                }
            })
        };
        repeat(|store| store.flush().unwrap());
        repeat(|store| _ = store.compact_step().unwrap());
        repeat(|store| _ = store.compact_step().unwrap());
        repeat(|store| _ = store.compact_step_of(MergeChoice::ListsLongerThan(20)).unwrap());
        repeat(|store| {
            let at = store.applied();
            let rows = scan(&store.snapshot(at).unwrap(), Order::Pso, 0, &[[Id(0); 3]], 4096).unwrap();
            assert_eq!(rows.len() as u64, at * 20);
        });
        let written = (1..=3000).try_for_each(|commit| store.apply(commit, &numbered_commit(commit, 20)));
        is_done.store(true, Ordering::Relaxed);
        written.unwrap();
    });
    settle(&store);
    assert_eq!(store.stats().entries, 60_000);
}

/// A block holds 1,024 entries. If one ends with a quad's newer version, the next looks as if it had no repeats.
#[test]
fn a_quad_whose_versions_lie_in_two_blocks_is_summed_once() {
    for twice in 1_020..1_028 {
        sim::run(0, async |world| {
            let store = open(&world.start(1));
            let id = |number| Id::from_parts(1, number);
            let quad = |n| Quad { subject: id(n), predicate: id(0), object: id(0), graph: Id::DEFAULT_GRAPH };
            for (commit, numbers) in [(1, 0..3_000), (2, twice..twice + 1)] {
                let inserts = numbers.map(|n| (Side::Subject, quad(n))).collect();
                store.apply(commit, &ShardChanges { inserts, ..ShardChanges::default() }).unwrap();
            }
            store.flush().unwrap();
            let mut scan = store.snapshot(2).unwrap().scan(Order::Spo, 0, vec![[Id(0); 3]]);
            scan.sum_after(0);
            let (mut matches, mut rows, mut quads) = (Matches::default(), 0, 0);
            while scan.next(&mut matches, 512).unwrap() {
                (rows, quads) = (rows + matches.len(), quads + matches.quads());
            }
            assert_eq!(quads, 3_000);
            assert!(rows < quads, "no block was summed");
        });
    }
}

/// Comparing each entry with all others of its hash, or with each position that asks for it, would take 10^10 steps.
#[test]
fn many_entries_of_one_hash_are_merged_and_looked_up_in_linear_time() {
    const REPEATS: u64 = 200_000;
    sim::run(0, async |world| {
        let (env, term) = (world.start(1), Term::iri("urn:repeated"));
        let store = open(&env);
        // The higher ids come first, and so they win.
        for (commit, first) in [(1, REPEATS), (2, 0)] {
            let terms: Vec<_> =
                (first..first + REPEATS).map(|it| (id_for(&term, it), term.clone())).collect();
            store.adopt(commit, &stage(&env, &Quads::default(), &terms), None).unwrap();
        }
        store.derive("whole", WHOLE, 2, |_, _| true).unwrap();
        let merged = ShardStore::open(&env, "whole", WHOLE, &Cache::new(&env.memory)).unwrap();
        let wanted = std::iter::repeat_n(term.as_ref(), 50_000).collect();
        for store in [store, merged] {
            let ids = store.snapshot(2).unwrap().ids_of(&wanted, &Bands::NONE).unwrap();
            assert!(ids.iter().all(|id| *id == Some(id_for(&term, REPEATS))));
        }
    });
}

#[test]
fn the_unfinished_merges_of_many_shards_stay_within_their_pool_and_all_end() {
    sim::run(0, async |world| {
        let env = world.start_with_memory(1, 128 << 20);
        let fill = |number| {
            let store =
                ShardStore::open(&env, &format!("shard-{number}"), WHOLE, &Cache::new(&env.memory)).unwrap();
            for commit in 1..=2 {
                store.apply(commit, &numbered_commit(commit, 70_000)).unwrap();
                store.flush().unwrap();
            }
            store
        };
        let stores: Vec<_> = (0..6).map(fill).collect();
        while stores.iter().any(ShardStore::needs_compaction) {
            assert!(stores.iter().filter(|store| store.compact_step().unwrap()).count() > 0);
            assert!(env.memory.used(Pool::Background) <= env.memory.limit(Pool::Background));
        }
    });
}

#[test]
fn a_scan_of_one_graph_reads_no_run_that_lacks_it_or_from_which_it_was_cleared() {
    sim::run(0, async |world| {
        let (store, graph) = (open(&world.start(1)), Id(7));
        let quad = Quad { subject: Id(1), predicate: Id(2), object: Id(3), graph };
        let mut large = numbered_commit(1, 500);
        large.inserts.push((Side::Subject, quad));
        store.apply(1, &large).unwrap();
        store.flush().unwrap();
        let clears = vec![GraphTarget::One(graph)];
        store
            .apply(2, &ShardChanges { clears, inserts: vec![(Side::Subject, quad)], ..Default::default() })
            .unwrap();
        let rows_read = |at, graph| {
            scan(&store.snapshot(at).unwrap().for_graph(graph), Order::Spo, 0, &[[Id(0); 3]], 100)
                .unwrap()
                .len()
        };
        assert_eq!([rows_read(1, graph), rows_read(1, Id(8)), rows_read(2, graph)], [501, 0, 1]);
    });
}

#[test]
fn a_scan_of_a_small_graph_decodes_little_of_the_large_run_that_it_shares() {
    sim::run(0, async |world| {
        let (store, graph) = (open(&world.start(1)), Id(7));
        let mut first = numbered_commit(1, 40_000);
        // Copies of triples of the default graph. They lie in some blocks, and not in others.
        let mut copies: Vec<_> = first.inserts.iter().copied().filter(|it| it.0 == Side::Subject).collect();
        copies.sort_unstable_by_key(|(_, quad)| *quad);
        let is_copied = |index: &usize| index % 15_000 < 600;
        let copies = (0..copies.len()).filter(is_copied).map(|index| Quad { graph, ..copies[index].1 });
        let copies: Vec<_> = copies.map(|quad| (Side::Subject, quad)).collect();
        first.inserts.extend(&copies);
        let deletes = copies.iter().copied().step_by(3).collect();
        let mut quads = Quads::default();
        for (commit, changes) in (1..).zip([first, ShardChanges { deletes, ..Default::default() }]) {
            store.apply(commit, &changes).unwrap();
            store.flush().unwrap();
            quads.apply(&changes);
            let snapshot = store.snapshot(commit).unwrap();
            Order::ALL.into_iter().for_each(|order| check_each_graph(&snapshot, &quads, order));
            let rows_read =
                scan(&snapshot.for_graph(graph), Order::Spo, 0, &[[Id(0); 3]], 100).unwrap().len();
            assert!(rows_read < 8_000, "{rows_read}");
        }
    });
}

#[test]
fn after_a_restart_young_runs_get_their_filters_back_and_are_not_read_for_keys_that_they_lack() {
    sim::run(0, async |world| {
        let env = world.start(1);
        let (store, mut quads) = (open(&env), Quads::default());
        for commit in 1..=5 {
            let changes = numbered_commit(commit, 3_000);
            store.apply(commit, &changes).unwrap();
            store.flush().unwrap();
            quads.apply(&changes);
        }
        drop(store);
        let absent = [[Id(0); 3]];
        let blocks_read = |refilters: bool| {
            let cache = Cache::new(&env.memory);
            let store = ShardStore::open(&env, "shard", WHOLE, &cache).unwrap();
            let mut pass = store.refilter();
            while refilters && !pass.is_done() {
                store.refilter_step(&mut pass).unwrap();
            }
            let snapshot = store.snapshot(5).unwrap();
            assert!(scan(&snapshot, Order::Spo, 1, &absent, 10).unwrap().is_empty());
            let misses = cache.misses();
            Order::ALL
                .into_iter()
                .for_each(|order| check_order(&snapshot, &quads, order, &mut StdRng::seed_from_u64(3)));
            misses
        };
        assert_eq!([false, true].map(blocks_read), [5, 1]);
    });
}
