//! Runs of the dictionary that are lost whole are written again exactly, or not at all.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use hexad_model::{Commit, Format, Id, ShardChanges, Term, TermList};
use hexad_runtime::Env;
use hexad_runtime::sim;
use hexad_store::{
    Cache, DamagedStore, LoggedTerms, MANIFEST_FILE, ShardStore, Unreadable, for_each_term_in,
};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::model::{Quads, WHOLE, check_terms, id_for, stage, tiny_pieces};

type Terms = Vec<(Id, Term)>;
type Logged = Vec<(Commit, Id, Term)>;

/// What a commit adds to the dictionary.
enum Added {
    Written(Terms),
    Loaded(Terms),
}

impl Added {
    fn terms(&self) -> &Terms {
        let (Self::Written(terms) | Self::Loaded(terms)) = self;
        terms
    }
}

/// Terms of one bucket, so that their ids come from one counter.
fn terms_of_a_bucket(count: usize) -> Vec<Term> {
    let terms = (0..).map(|number| Term::iri(&format!("urn:{number}")));
    terms.filter(|term| term.as_ref().hashed_bucket() == 0).take(count).collect()
}

/// Writes, and loads that reserve their ids, and later bring their terms or are aborted. They often number the same term.
fn random_history(random: &mut StdRng, vocabulary: &[Term]) -> Vec<Added> {
    let (mut history, mut open, mut known, mut counter) = (Vec::new(), Vec::new(), BTreeSet::new(), 0);
    while history.len() < 16 {
        let candidates = vocabulary.iter().filter(|term| !known.contains(*term)).take(6);
        let mut terms = Terms::new();
        for term in candidates.filter(|_| random.random_bool(0.4)) {
            terms.push((id_for(term, counter), term.clone()));
            counter += 1;
        }
        let added = match random.random_range(0..6) {
            0 | 1 if !open.is_empty() => Added::Loaded(open.swap_remove(random.random_range(0..open.len()))),
            2 | 3 => {
                open.push(terms);
                continue;
            }
            4 => continue,
            _ => Added::Written(terms),
        };
        known.extend(added.terms().iter().map(|(_, term)| term.clone()));
        history.push(added);
    }
    history
}

/// Applies `history`, and flushes and merges after each commit for which `chance` says so.
fn replica(env: &Env, dir: &str, history: &[Added], mut chance: impl FnMut() -> bool) {
    let store = ShardStore::open(env, dir, WHOLE, &tiny_pieces(env)).unwrap();
    for (commit, added) in (1..).zip(history) {
        match added {
            Added::Written(terms) => {
                let mut changes = ShardChanges::default();
                for (id, term) in terms {
                    changes.term_ids.push(*id);
                    changes.terms.push(term.as_ref());
                }
                store.apply(commit, &changes).unwrap();
            }
            Added::Loaded(terms) => store.adopt(commit, &stage_in_parts(env, terms), None).unwrap(),
        }
        if chance() {
            store.flush().unwrap();
        }
        while chance() && store.compact_step().unwrap() {}
    }
    store.flush().unwrap();
}

/// A loader with several threads writes a file for each range of buckets.
fn stage_in_parts(env: &Env, terms: &Terms) -> Vec<String> {
    let stage_part = |part| {
        let terms = Vec::from_iter(terms.iter().filter(|(id, _)| id.bucket() / 1024 == part).cloned());
        let staged = stage(env, &Quads::default(), &terms).into_iter().filter(|name| name.contains("terms"));
        Vec::from_iter(staged.map(|name| {
            let path = format!("{name}{part}");
            env.disk.rename(name, &path).map(|()| path).unwrap()
        }))
    };
    (0..4).flat_map(stage_part).collect()
}

/// Only the manifest is spared.
fn lose_runs(env: &Env, dir: &str, mut is_lost: impl FnMut() -> bool) {
    let runs = env.disk.list(dir).unwrap().into_iter().filter(|name| name != MANIFEST_FILE);
    runs.filter(|_| is_lost()).for_each(|name| env.disk.remove(format!("{dir}/{name}")).unwrap());
}

/// Repairs the store in `own`, which has applied `history`, and checks it. False if the repair is refused.
fn is_repaired(env: &Env, history: &[Added], donors: &[&str], logged: Logged) -> bool {
    let store = repaired(env, history, donors, logged);
    store.inspect(|store| assert_eq!(store.stats().terms, count_terms(history))).is_some()
}

fn count_terms(history: &[Added]) -> u64 {
    history.iter().flat_map(Added::terms).count() as u64
}

/// As [`is_repaired`], but the caller must check the number of terms.
fn repaired(env: &Env, history: &[Added], donors: &[&str], logged: Logged) -> Option<ShardStore> {
    let cache = Cache::new(&env.memory);
    let inspect = |dir: &&str| DamagedStore::inspect(env, dir, WHOLE, &cache, Unreadable::Fails).unwrap();
    let logged: LoggedTerms = Arc::new(move |visit| {
        logged.iter().for_each(|(commit, id, term)| visit(*commit, *id, term.as_ref()));
        Ok(())
    });
    let mut own = inspect(&"own");
    own.rebuild_dictionary_runs(&Vec::from_iter(donors.iter().map(inspect)), logged, &Default::default())
        .unwrap();
    own.repair("repaired", &[]).ok()?;
    let store = ShardStore::open_existing(env, "repaired", WHOLE, &cache).unwrap();
    store.verify().unwrap();
    let (snapshot, terms) =
        (store.snapshot(history.len() as u64).unwrap(), history.iter().flat_map(Added::terms));
    for (id, term) in terms.clone() {
        let mut found = TermList::default();
        snapshot.terms_of(&[*id], &mut found).unwrap();
        assert_eq!(found.get(0), term.as_ref());
    }
    // The first id of a term counts.
    check_terms(&snapshot, &BTreeMap::from_iter(terms.rev().map(|(id, term)| (term.clone(), *id))));
    Some(store)
}

fn written(history: &[Added]) -> Logged {
    let writes = (1..).zip(history).filter(|(_, added)| matches!(added, Added::Written(_)));
    writes
        .flat_map(|(commit, added)| added.terms().iter().map(move |(id, term)| (commit, *id, term.clone())))
        .collect()
}

fn for_each_history(check: impl Fn(&Env, &[Added], &mut StdRng)) {
    let vocabulary = terms_of_a_bucket(120);
    for seed in 0..200 {
        sim::run(seed, async |world| {
            let random = &mut StdRng::seed_from_u64(seed);
            check(&world.start(1), &random_history(random, &vocabulary), random);
        });
    }
}

/// The second repair is of runs that the first has written.
#[test]
fn lost_runs_are_written_again_from_a_replica_that_is_ahead_whatever_loads_have_done() {
    for_each_history(|env, history, random| {
        let own = &history[..random.random_range(4..=history.len())];
        replica(env, "own", own, || random.random());
        replica(env, "ahead", history, || random.random());
        for _ in 0..2 {
            lose_runs(env, "own", || random.random_bool(0.7));
            assert!(is_repaired(env, own, &["ahead"], Logged::new()));
            env.disk.remove_dir("own").unwrap();
            env.disk.rename("repaired", "own").unwrap();
        }
    });
}

/// Either replica may be in the middle of a merge.
#[test]
fn lost_pieces_are_written_again_one_by_one_or_taken_by_buckets() {
    let terms = (0..).map(|number| Term::iri(&format!("urn:{number}")));
    let vocabulary = Vec::from_iter(terms.filter(|term| term.as_ref().hashed_bucket() % 512 == 0).take(120));
    for seed in sim::seeds(0..200) {
        sim::run(seed, async |world| {
            let (env, random) = (&world.start(1), &mut StdRng::seed_from_u64(seed));
            env.disk.format().raise(Format::V14);
            let history = random_history(random, &vocabulary);
            replica(env, "own", &history[..12], || random.random_bool(0.7));
            replica(env, "ahead", &history, || random.random_bool(0.7));
            // The terms of a merge that is half done are counted twice, after the repair just as before the loss.
            let count =
                || ShardStore::open_existing(env, "own", WHOLE, &tiny_pieces(env)).unwrap().stats().terms;
            let check_repair = |counted: u64| {
                let store =
                    repaired(env, &history[..12], &["ahead"], Logged::new()).expect("it is not refused");
                assert_eq!(store.stats().terms, counted, "seed {seed}");
                while store.compact_step().unwrap() {}
                assert_eq!(store.stats().terms, count_terms(&history[..12]), "seed {seed}");
            };
            let counted = count();
            lose_runs(env, "own", || random.random_bool(0.3));
            let inspect =
                |dir| DamagedStore::inspect(env, dir, WHOLE, &tiny_pieces(env), Unreadable::Fails).unwrap();
            inspect("own").repair("by-buckets", &[inspect("ahead")]).unwrap();
            check_repair(counted);

            env.disk.remove_dir("own").unwrap();
            env.disk.rename("by-buckets", "own").unwrap();
            let counted = count();
            lose_runs(env, "own", || random.random_bool(0.3));
            check_repair(counted);
        });
    }
}

#[test]
fn lost_runs_are_written_again_from_the_log_and_a_replica_that_has_only_the_loads() {
    for_each_history(|env, history, random| {
        let only_loaded = |added: &Added| match added {
            Added::Written(_) => Added::Written(Terms::new()),
            Added::Loaded(terms) => Added::Loaded(terms.clone()),
        };
        replica(env, "own", &history[..12], || random.random());
        replica(env, "donor", &Vec::from_iter(history.iter().map(only_loaded)), || random.random());
        lose_runs(env, "own", || true);
        assert!(is_repaired(env, &history[..12], &["donor"], written(history)));
    });
}

/// Some logged terms are a deposed leader's, and one donor has had the same loads in another order.
#[test]
fn no_missing_term_wrong_term_or_wrong_id_is_accepted() {
    let outcomes = std::cell::RefCell::new(BTreeSet::new());
    for_each_history(|env, history, random| {
        replica(env, "own", &history[..12], || random.random());
        replica(env, "ahead", history, || random.random());
        let reversed = history.iter().rev().map(|added| Added::Loaded(added.terms().clone()));
        replica(env, "reversed", &Vec::from_iter(reversed), || random.random());
        ["own", "ahead", "reversed"].into_iter().for_each(|dir| lose_runs(env, dir, || random.random()));
        let mut logged = written(history);
        logged.retain(|_| random.random_bool(0.9));
        logged.iter_mut().filter(|_| random.random_bool(0.1)).for_each(|it| it.2 = Term::iri("urn:other"));
        outcomes.borrow_mut().insert(is_repaired(env, &history[..12], &["ahead", "reversed"], logged));
    });
    assert_eq!(outcomes.into_inner().len(), 2, "some repairs succeed, and some are refused");
}

/// One load stays open while `aborted` others reserve ids between writes. Only the donor has lived to get its terms.
fn is_repaired_beside_an_open_load(aborted: u64) -> bool {
    sim::run(0, async |world| {
        let (env, vocabulary) = (world.start(1), terms_of_a_bucket(aborted as usize + 3));
        let mut terms = vocabulary.into_iter();
        let mut numbered = |counter| Vec::from_iter(terms.next().map(|term| (id_for(&term, counter), term)));
        let mut history = Vec::from_iter((0..aborted + 2).map(|write| Added::Written(numbered(2 * write))));
        history.push(Added::Loaded(numbered(1)));
        let own = &history[..history.len() - 1];
        replica(&env, "own", own, || false);
        replica(&env, "ahead", &history, || false);
        let store = ShardStore::open(&env, "ahead", WHOLE, &Cache::new(&env.memory)).unwrap();
        let later = Vec::from_iter(terms_of_a_bucket(200).into_iter().skip(100).zip(1000..));
        let later = Vec::from_iter(later.into_iter().map(|(term, counter)| (id_for(&term, counter), term)));
        store.adopt(1000, &stage(&env, &Quads::default(), &later), None).unwrap();
        while store.compact_step().unwrap() {}
        assert_eq!(store.stats().runs, 1, "the donor has all its terms in one run");
        lose_runs(&env, "own", || true);
        is_repaired(&env, own, &["ahead"], Logged::new())
    })
}

#[test]
fn the_terms_of_a_load_that_was_open_are_left_out_however_many_later_ones_were_aborted() {
    for aborted in [30, 31, 90] {
        assert!(is_repaired_beside_an_open_load(aborted), "the repair is refused");
    }
}

/// Two writes and six loads take turns at the counters, id by id. One load is aborted, and two end after the first five commits.
fn interleaved_history(random: &mut StdRng, vocabulary: &[Term]) -> Vec<Added> {
    let (mut parts, mut counters) = (vec![Terms::new(); 8], BTreeMap::new());
    for term in vocabulary {
        let counter = counters.entry(term.as_ref().hashed_bucket()).and_modify(|it| *it += 1).or_insert(0);
        parts[random.random_range(0..8)].push((id_for(term, *counter), term.clone()));
    }
    let added =
        |(part, terms)| if part == 1 || part == 4 { Added::Written(terms) } else { Added::Loaded(terms) };
    parts.into_iter().take(7).enumerate().map(added).collect()
}

fn for_each_interleaving(mut check: impl FnMut(&Env, &[Added], &mut StdRng)) {
    let of_all_buckets = Vec::from_iter((0..300_000).map(|number| Term::iri(&format!("urn:{number}"))));
    for (vocabulary, seeds) in [(terms_of_a_bucket(600), 0..20), (of_all_buckets, 0..1)] {
        for seed in seeds {
            sim::run(seed, async |world| {
                let random = &mut StdRng::seed_from_u64(seed);
                check(&world.start(1), &interleaved_history(random, &vocabulary), random);
            });
        }
    }
}

/// The second repair is of runs that the first has written.
#[test]
fn lost_runs_are_written_again_however_the_ids_of_loads_are_interleaved() {
    for_each_interleaving(|env, history, random| {
        replica(env, "own", &history[..5], || random.random());
        replica(env, "ahead", history, || random.random());
        for _ in 0..2 {
            lose_runs(env, "own", || true);
            assert!(is_repaired(env, &history[..5], &["ahead"], Logged::new()));
            env.disk.remove_dir("own").unwrap();
            env.disk.rename("repaired", "own").unwrap();
        }
    });
}

/// Every replica loses runs, and the log loses terms. Two of the replicas are ahead of the one that is repaired, or behind it.
#[test]
fn a_repair_is_refused_only_if_some_term_is_nowhere() {
    let (vocabulary, mut outcomes) = (terms_of_a_bucket(600), BTreeSet::new());
    for seed in 0..150 {
        outcomes.insert(sim::run(seed, async |world| {
            let (env, random) = (&world.start(1), &mut StdRng::seed_from_u64(seed));
            let history = match seed % 2 {
                0 => interleaved_history(random, &vocabulary),
                _ => random_history(random, &vocabulary),
            };
            let mut logged = written(&history);
            logged.retain(|_| random.random_bool(0.98));
            let mut at_hand = BTreeSet::from_iter(logged.iter().map(|(_, id, _)| *id));
            let ends = ["own", "second", "third"].map(|dir| {
                let end = random.random_range(4..=history.len());
                replica(env, dir, &history[..end], || random.random());
                lose_runs(env, dir, || random.random());
                for name in env.disk.list(dir).unwrap().into_iter().filter(|name| name != MANIFEST_FILE) {
                    let (file, cache) =
                        (env.disk.open(format!("{dir}/{name}")).unwrap(), Cache::new(&env.memory));
                    for_each_term_in(file, 0, &cache, &mut |_, id, _| _ = at_hand.insert(id)).unwrap();
                }
                end
            });
            let own = &history[..ends[0]];
            let is_all_at_hand = own.iter().flat_map(Added::terms).all(|(id, _)| at_hand.contains(id));
            assert_eq!(is_repaired(env, own, &["second", "third"], logged), is_all_at_hand, "seed {seed}");
            is_all_at_hand
        }));
    }
    assert_eq!(outcomes.len(), 2, "some repairs succeed, and some are refused");
}

#[test]
fn the_terms_of_other_loads_do_not_make_up_for_a_missing_one() {
    sim::run(0, async |world| {
        let history = interleaved_history(&mut StdRng::seed_from_u64(0), &terms_of_a_bucket(600));
        let (env, own) = (&world.start(1), &history[..1]);
        replica(env, "own", own, || false);
        replica(env, "other", &history[2..], || false);
        lose_runs(env, "own", || true);
        let logged = Vec::from_iter(own[0].terms().iter().map(|(id, term)| (1, *id, term.clone())));
        assert!(!is_repaired(env, own, &[], logged[1..].to_vec()));
        assert!(!is_repaired(env, own, &["other"], logged[1..].to_vec()));
        assert!(is_repaired(env, own, &[], logged));
    });
}

/// A store that is cut back, or that takes its buckets from a replica that is ahead, then applies the later commits itself.
#[test]
fn lost_runs_are_written_again_after_a_store_was_made_from_one_that_is_ahead() {
    let mut is_cut_back = false;
    for_each_interleaving(|env, history, random| {
        let cache = Cache::new(&env.memory);
        replica(env, "ahead", history, || random.random());
        is_cut_back = !is_cut_back;
        if is_cut_back {
            ShardStore::open(env, "ahead", WHOLE, &cache)
                .unwrap()
                .derive("own", WHOLE, 3, |_, _| true)
                .unwrap();
        } else {
            replica(env, "damaged", &history[..3], || random.random());
            lose_runs(env, "damaged", || true);
            let inspect = |dir| DamagedStore::inspect(env, dir, WHOLE, &cache, Unreadable::Fails).unwrap();
            inspect("damaged").repair("own", &[inspect("ahead")]).unwrap();
        }
        assert!(is_repaired(env, &history[..3], &[], Logged::new()), "it has no later term");
        replica(env, "own", &history[..5], || random.random());
        lose_runs(env, "own", || true);
        assert!(is_repaired(env, &history[..5], &["ahead"], Logged::new()));
    });
}

/// Loads reserve ids in all buckets, one after the other, with writes in between. Then they bring their terms.
fn history_of_overlapping_loads(loads: usize, terms_each: usize) -> Vec<Added> {
    let mut counters = BTreeMap::new();
    let mut terms = (0..).map(|number| {
        let name = format!("urn:{number}");
        let term = if number % 2 == 0 { Term::iri(&name) } else { Term::typed(&name, "urn:type") };
        let counter = counters.entry(id_for(&term, 0)).and_modify(|counter| *counter += 1).or_insert(0);
        (id_for(&term, *counter), term)
    });
    let (mut written, mut loaded) = (Terms::new(), Vec::new());
    for _ in 0..loads {
        written.extend(terms.by_ref().take(terms_each));
        loaded.push(Added::Loaded(terms.by_ref().take(terms_each).collect()));
    }
    written.extend(terms.take(terms_each));
    [Added::Written(written)].into_iter().chain(loaded).collect()
}

#[test]
fn a_lost_run_is_written_again_although_other_runs_fill_its_gaps() {
    sim::run(0, async |world| {
        let (env, history) = (world.start(1), history_of_overlapping_loads(6, 20_000));
        ["own", "donor"].into_iter().for_each(|dir| replica(&env, dir, &history, || false));
        let mut is_first = true;
        lose_runs(&env, "own", || std::mem::take(&mut is_first));
        assert!(is_repaired(&env, &history, &["donor"], Logged::new()));
    });
}

#[test]
fn a_lost_run_is_written_again_from_the_log_although_another_replica_has_terms_for_its_gaps() {
    sim::run(0, async |world| {
        let (env, history) = (world.start(1), history_of_overlapping_loads(6, 20_000));
        replica(&env, "own", &history[..1], || false);
        replica(&env, "ahead", &history, || false);
        lose_runs(&env, "own", || true);
        assert!(is_repaired(&env, &history[..1], &["ahead"], written(&history)));
    });
}
