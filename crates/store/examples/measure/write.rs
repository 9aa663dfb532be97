//! Writes new subjects that are copies of old ones, so that they link to the graph with its own skew.

use std::time::{Duration, Instant};

use hexad_model::{Id, Order, Quad, ShardChanges, Side, Term, TermKind};
use hexad_runtime::Env;
use hexad_store::{Cache, ShardStore};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::Result;
use crate::read::for_each_row;

/// Five minutes of one of two shards at 50,000 triples/s.
const COMMITS: u64 = 30_000;
const TRIPLES_PER_COMMIT: usize = 250;
const HISTORY_COMMITS: u64 = 12_000;
const DELETE_SHARE: f64 = 0.05;

pub fn write_to_copy(env: &Env, loaded: &ShardStore, cache: &Cache) -> Result<ShardStore> {
    env.disk.remove_dir("live")?;
    env.disk.create_dir("live")?;
    for (name, _) in loaded.checkpoint().files() {
        env.disk.hard_link(format!("loaded/{name}"), format!("live/{name}"))?;
    }
    let store = ShardStore::open(env, "live", loaded.shard(), cache)?;
    let mut old = Vec::new();
    for_each_row(&loaded.snapshot(1)?, Order::Spo, |row| {
        old.push(Order::Spo.quad([row[0], row[1], row[2], Id(0)]))
    })?;
    let subjects: Vec<&[Quad]> = old.chunk_by(|a, b| a.subject == b.subject).collect();
    let first_counter = old.iter().map(|quad| quad.subject.counter() + 1).max().unwrap_or(0);
    let mut counters = vec![first_counter; store.shard().end.into()];

    let mut random = StdRng::seed_from_u64(1);
    let (mut spent, mut slowest) = ([Duration::ZERO; 3], [Duration::ZERO; 3]);
    let mut time = |kind: usize, start: Instant| {
        (spent[kind], slowest[kind]) = (spent[kind] + start.elapsed(), slowest[kind].max(start.elapsed()));
    };
    let (mut triples, mut runs_max) = (0, 0);
    for commit in 2..2 + COMMITS {
        let mut changes = ShardChanges::default();
        while changes.inserts.len() + changes.deletes.len() < 2 * TRIPLES_PER_COMMIT {
            let term = Term::iri(&format!("http://example.org/new/{}", random.random::<u64>()));
            let Some(counter) = counters.get_mut(usize::from(term.as_ref().hashed_bucket())) else {
                continue;
            };
            let subject = Id::stored(TermKind::Iri, term.as_ref().hashed_bucket(), *counter);
            *counter += 1;
            changes.term_ids.push(subject);
            changes.terms.push(term.as_ref());
            for quad in subjects[random.random_range(0..subjects.len())] {
                if random.random_bool(DELETE_SHARE) {
                    changes.deletes.extend(Side::BOTH.map(|side| (side, *quad)));
                } else {
                    changes.inserts.extend(Side::BOTH.map(|side| (side, Quad { subject, ..*quad })));
                }
                triples += 1;
            }
        }
        let start = Instant::now();
        store.apply(commit, &changes)?;
        time(0, start);
        store.set_horizon(commit.saturating_sub(HISTORY_COMMITS));
        if store.needs_flush() {
            let start = Instant::now();
            store.flush()?;
            time(1, start);
            runs_max = store.stats().runs.max(runs_max);
        }
        while store.needs_compaction() {
            let start = Instant::now();
            store.compact_step()?;
            time(2, start);
        }
    }
    for (kind, name) in ["apply", "flush", "compact"].into_iter().enumerate() {
        println!(
            "{name:<8} {:>6} ns a triple, at most {:.1?} a call",
            spent[kind].as_nanos() / triples,
            slowest[kind]
        );
    }
    println!("{triples} triples, at most {runs_max} runs; now {:?}", store.stats());
    Ok(store)
}
