# The figures against bca937f, and their targets

These stood in the manual until version 0.3.0. "Now" is a build shortly before 0.2.0, such as 5649e205. A figure in **bold** misses its target.

## Six nodes on one machine

100 million triples on 16 idle AMD EPYC cores and 24 GiB, with three copies, fsync, the writes, and 24 clients on other cores. Builds without LTO ran three times:
the median, and the worst in brackets. bca937f, an earlier version, ran in turn with this one, and the first, 7d9844f, at another time.

| | now | bca937f | 7d9844f | target against bca937f |
| --- | --- | --- | --- | --- |
| the main job's p99, ms | **26.8** (28.2) | 29.9 (30.1) | 86.4 (92.1) | half |
| its writes' p99, ms | 35.3 (35.9) | 23.4 (24.9) | 27.4 (27.9) | |
| its busy cores | 2.1 (2.1) | 2.8 (2.8) | 4.8 (4.9) | |
| main mix: queries/s with no error, each kind within its limit | **3,500** (3,500) | 2,125 (2,125) | 875 (831) | twice |
| bulk load, s | 19.7 (21.2) | 18.4 (19.4) | 17.0 (17.1) | |
| bytes a triple, one copy | 23.7 | 22.3 | 24.0 | |

The main job ran for 10 s and each rate for 2 s, so no rate is shown to last. A real network adds to every wait.
The four classes of chains take 0.30, **0.55, 0.75 and 0.90** of bca937f's CPU, where the target is half.

```sh
cargo build --release -p hexad && scripts/measure input
export MIX_SEED=2701 TRAFFIC_SEED=77310 MAIN_SECONDS=10 STEP_SECONDS=2 FIRST_RATE=2800
CLIENTS=24 FIGURES='main_job search' scripts/measure hexad target/release/hexad
```

On other days, with one copy, no writes and [our settings](../../scripts/peer), Virtuoso 7.2.5 served 112 queries/s of the main mix, or 338 without its largest query, and loaded in 149 s.
QLever served 5 on a busy machine, and loaded in 181 s. Both take 22 to 23 bytes a triple.

## What a query costs

The varied mix on three new seeds: the median, and the worst in brackets. Ratios are against bca937f, unless they name another. [The commands and all runs](cost-of-a-query.md).

| | | ratio | target |
| --- | --- | --- | --- |
| *Six nodes as above:* CPU at 2,000/s, without writes | 2.0 ms | **0.74** (0.78) | 0.4 |
| of short queries, at 4,000/s | 0.88 ms | **0.62** (0.62) | a third |
| a short query's system calls | **30** | | 15 |
| queries/s within all limits, with the writes, for 3 s | 10,300 | **1.18** (1.09) | 2.5 |
| of short queries | 29,400 | **1.31** (1.02) | 3 |
| *399 nodes on 32 idle cores, 20 million triples:* CPU at 250/s | 22 ms | **0.59** (0.66) | half |
| with [bands](../../docs/running/deploying.md#bands): two seeds, not run in turn | 9.8 ms | 0.25 (0.25) | a quarter |
| with bands: messages | 68 | 0.28 (0.30) | a third |
| with bands: the busiest node | 0.11 cores | **12** times the mean | 1.5 |
| *A busy machine, 10 or 30 million triples:* a short query's allocations | **379** | | 150 |
| round trips on 133 shards with bands; of a look-up | 3.9; 3. With a token, **4.9; 4** | | 4; 3 |
| CPU with 16 shards in one process | 1.5 ms | **1.33** (1.54) of one shard's | 1.2 |
| one at a time on six nodes, geometric mean | 2.2 ms | **0.61** (0.76) of Virtuoso's | a quarter |

A selective `text:query` on 300 million triples takes 5 to 9 ms (`scripts/search`). Its index adds 7 to 32% to the disk, the more the longer the texts.

## Other people's queries

One at a time on four cores of a busy machine, with 11 or 20 million triples on two nodes. Geometric means of medians, from one run.

| | hexad | Virtuoso | hexad takes over twice as long in |
| --- | --- | --- | --- |
| Berlin SPARQL Benchmark, without BI 4 | 6.8 ms | 10.3 ms | 1 of 18 |
| [Sparqloscope](https://github.com/ad-freiburg/sparqloscope), on that graph | 6.1 ms | 44.1 ms | 0 of 100 |
| WatDiv | 2.9 ms | 3.5 ms | 0 of 20 |
| Sparqloscope, on that graph | 4.3 ms | 34.4 ms | 1 of 75 |

Only the last had not been used to improve hexad. QLever was not run. By its earlier times it is over twice as fast in **7** of the second row's, where the target is 5: it stores counts of distinct terms, and its ids are in the order of their text.

```sh
scripts/time-queries queries.tsv hexad="$HEXAD" virtuoso="$VIRTUOSO"   # each line is a name, a tab and a query
```

On 21 million triples and two busy cores, a `CONTAINS` or `REGEX` takes **0.24 to 0.44** of bca937f's CPU, the first ten by label **0.38**, and a page at `OFFSET 500000` **0.15**, where the target is a tenth.
Five million rows take **2.3 s**, no less than before, where the target is a third; with `stream=true`, 1.4 s ([the queries](../late-pages.md)).
