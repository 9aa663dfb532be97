//! Times the calls that queries make. Every call gets fresh random keys, so the processor's caches help no
//! more than they would in a busy node.

use std::time::Instant;

use hexad_model::{Bands, Id, Order, TermList};
use hexad_store::{Cache, Matches, ShardStore, Snapshot};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use crate::Result;

const BATCH_ROWS: usize = 4096;
const KEYS_PER_CASE: usize = 300_000;
const ROUNDS: usize = 3;

/// Calls `visit` with each row of a scan.
pub fn for_each_row(snapshot: &Snapshot, order: Order, mut visit: impl FnMut([Id; 3])) -> Result<()> {
    let (mut scan, mut matches) = (snapshot.scan(order, 0, vec![[Id(0); 3]]), Matches::default());
    while scan.next(&mut matches, BATCH_ROWS)? {
        (0..matches.len()).for_each(|row| visit([0, 1, 2].map(|column| matches.columns[column][row])));
    }
    Ok(())
}

struct Timer<'a> {
    cache: &'a Cache,
    random: StdRng,
}

impl Timer<'_> {
    /// Prints the best round. `call` returns how many rows it got.
    fn case<T>(
        &mut self,
        name: &str,
        keys_per_call: usize,
        mut draw: impl FnMut(&mut StdRng) -> (T, usize),
        mut call: impl FnMut(T) -> Result<usize>,
    ) -> Result<()> {
        let mut best = [f64::MAX; 3];
        for _ in 0..ROUNDS {
            let calls = (KEYS_PER_CASE / keys_per_call).clamp(1, 30_000);
            let (inputs, sizes): (Vec<T>, Vec<usize>) = (0..calls).map(|_| draw(&mut self.random)).unzip();
            let (start, misses) = (Instant::now(), self.cache.misses());
            let rows = inputs.into_iter().map(&mut call).sum::<Result<usize>>()?;
            let totals =
                [start.elapsed().as_nanos() as f64, rows as f64, (self.cache.misses() - misses) as f64];
            let round = totals.map(|total| total / sizes.iter().sum::<usize>() as f64);
            best = if round[0] < best[0] { round } else { best };
        }
        let [nanos, rows, misses] = best;
        println!(
            "{name:<14} {keys_per_call:>8} a call {nanos:>8.1} ns each {rows:>6.1} rows {misses:>6.3} misses"
        );
        Ok(())
    }
}

fn sample<T: Copy + Ord>(from: &[T], count: usize, random: &mut StdRng) -> (Vec<T>, usize) {
    let mut keys: Vec<T> = (0..count).map(|_| from[random.random_range(0..from.len())]).collect();
    keys.sort_unstable();
    keys.dedup();
    let len = keys.len();
    (keys, len)
}

pub fn measure(store: &ShardStore, cache: &Cache) -> Result<()> {
    let snapshot = store.snapshot(store.applied())?;
    let mut timer = Timer { cache, random: StdRng::seed_from_u64(1) };
    let mut matches = Matches::default();
    let mut count = |order, prefix_len, keys: Vec<[Id; 3]>| -> Result<usize> {
        let (mut scan, mut rows) = (store.snapshot(store.applied())?.scan(order, prefix_len, keys), 0);
        while scan.next(&mut matches, BATCH_ROWS)? {
            rows += matches.len();
        }
        Ok(rows)
    };
    let prefixes = |order| -> Result<Vec<[Id; 3]>> {
        let mut keys = Vec::new();
        for_each_row(&snapshot, order, |[first, second, _]| {
            if keys.last() != Some(&[first, second, Id(0)]) {
                keys.push([first, second, Id(0)]);
            }
        })?;
        Ok(keys)
    };
    let (by_subject, by_object) = (prefixes(Order::Pso)?, prefixes(Order::Pos)?);
    let entries =
        |order, prefix: &[Id]| snapshot.estimate(order, prefix).map_or(0, |estimate| estimate.entries);
    let mut predicates: Vec<Id> = by_subject.chunk_by(|a, b| a[0] == b[0]).map(|keys| keys[0][0]).collect();
    predicates.sort_by_key(|predicate| std::cmp::Reverse(entries(Order::Pso, &[*predicate])));
    let of = |keys: &[[Id; 3]], predicate| {
        keys.iter().copied().filter(|key| key[0] == predicate).collect::<Vec<_>>()
    };

    // The commonest predicate is the type in most graphs, and the next a link.
    let (common, link) = (predicates[0], predicates[1]);
    let classes = of(&by_object, common).into_iter();
    let class = classes.max_by_key(|key| entries(Order::Pos, &key[..2])).ok_or("the shard is empty")?[1];
    let members: Vec<_> = of(&by_subject, common).iter().map(|key| [common, class, key[1]]).collect();
    let cases = [
        ("PSO link", Order::Pso, 2, of(&by_subject, link)),
        ("POS link", Order::Pos, 2, of(&by_object, link)),
        ("POS exists", Order::Pos, 3, members.clone()),
    ];
    for (name, order, prefix_len, keys) in cases {
        for size in [1, 100, 10_000, 100_000] {
            timer.case(
                name,
                size,
                |random| sample(&keys, size, random),
                |keys| count(order, prefix_len, keys),
            )?;
        }
    }
    for (name, order, prefix) in
        [("POS range", Order::Pos, vec![common, class]), ("PSO range", Order::Pso, vec![link])]
    {
        let (size, key) =
            (entries(order, &prefix) as usize, [0, 1, 2].map(|c| prefix.get(c).copied().unwrap_or(Id(0))));
        timer.case(name, size, |_| (vec![key], size), |keys| count(order, prefix.len(), keys))?;
    }
    let draw = |random: &mut StdRng| (by_subject.choose(random).copied().unwrap_or_default(), 1);
    timer.case("estimate", 1, draw, |key| Ok(entries(Order::Pso, &key[..2]) as usize))?;

    let subjects: Vec<Id> = members.iter().map(|key| key[2]).collect();
    let terms_of = |ids: &[Id]| -> Result<TermList> {
        let mut terms = TermList::default();
        snapshot.terms_of(ids, &mut terms)?;
        Ok(terms)
    };
    terms_of(&subjects)?;
    for size in [1, 100, 10_000, 100_000] {
        timer.case(
            "terms_of",
            size,
            |random| sample(&subjects, size, random),
            |ids| Ok(terms_of(&ids)?.len()),
        )?;
    }
    for size in [1, 200] {
        let draw =
            |random: &mut StdRng| (terms_of(&sample(&subjects, size, random).0).expect("as above"), size);
        timer.case("ids_of", size, draw, |terms| {
            Ok(snapshot.ids_of(&terms, &Bands::NONE)?.iter().flatten().count())
        })?;
    }
    Ok(())
}
