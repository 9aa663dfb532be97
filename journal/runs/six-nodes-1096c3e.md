# Six nodes at 1096c3e

All builds are without LTO. The mix seeds are 2701 to 2703, which nothing was tuned on. Cells list the three rounds in order.

## The main mix, with the writes

100 million triples on 16 cores of an idle virtual machine, and 24 clients on its other 16. Each round ran bca937f, 1096c3e and 7d9844f, with the traffic seeds 61100, 61200 and 61300.

```sh
CLIENTS=24 FIGURES='main_job search' MAIN_SECONDS=20 STEP_SECONDS=3 FIRST_RATE=2400 scripts/measure hexad BINARY   # 2000 for bca937f, 700 for 7d9844f
```

| | 1096c3e | bca937f | 7d9844f |
| --- | --- | --- | --- |
| at 200 queries/s: p50, ms | 3.96, 3.50, 3.92 | 4.65, 4.72, 4.32 | 5.79, 5.02, 5.96 |
| p99, ms; nothing failed | 35.8, 27.9, 32.5 | 53.2, 34.4, 35.0 | 92.1, 85.4, 86.4 |
| p99 of "all paths", ms | 138, 114, 131 | 238, 167, 139 | 271, 282, 312 |
| writes' p99, ms | **42.5, 41.1, 42.6** | 26.0, 26.2, 23.1 | 27.4, 26.3, 27.9 |
| busy cores | 2.5, 2.3, 2.3 | 3.2, 3.3, 3.0 | 4.8, 4.7, 4.9 |
| queries/s within all limits, for 3 s | 2,550, 2,700, 2,700 | 2,250, 2,000, 2,250 | 875, 831, 875 |
| queries/s with a p99 under 1 s | 2,550, 2,700, 2,850 | 2,250, 2,125, 2,375 | 919, 831, 875 |
| bulk load, s | 21.1, 18.0, 18.7 | 19.3, 17.5, 17.2 | 17.1, 17.0, 15.8 |
| three copies, GB | 7.10, 7.10, 7.10 | 6.69, 6.67, 6.59 | 7.25, 7.19, 6.94 |
| wrong answers, of those checked | 0 of 7,619 | 0 of 7,885 | 0 of 7,715 |

**Both targets are missed.** Round by round, the p99 is 0.67, 0.81 and 0.93 of bca937f's, against a half, and the rate 1.13, 1.35 and 1.20 times, against twice.
**A write waits 1.6 to 1.8 times as long** at the p99, though within its limit of 100 ms. [Gathering writes](../group-commit.md) would explain that, but we did not run without it. Loads are 3 to 9% slower.

## The varied mix, on a starved machine

The next machine's host kept its cores waiting for 140 to 720 s in each run, and loads took up to twice as long. Time ran out after three of six runs. **These show nothing about the builds,** and the targets of 2.5 and 3 times stay unmeasured.

| in order | bca937f, 2701 | 1096c3e, 2701 | bca937f, 2702 |
| --- | --- | --- | --- |
| the cores' wait for the host, s | 722 | 333 | 140 |
| CPU a query at 2,000/s without writes, ms; errors | 6.26; 985 | 5.16; 1 | 5.53; 0 |
| short queries at 4,000/s | 2.46; 0 | 2.00; 0 | 2.43; 0 |
| queries/s within all limits, with the writes | 938 | 1,750, in a search that was cut off | 2,375 |
| short queries alone | cut off | 10,781 | 6,750 |

No answer was wrong in the runs that ended.

## On three cores of a busy machine

30 million triples, no writes, and a load average of 75 to 175 on 32 cores. The client had a fourth core.

```sh
export TRIPLES=30M STORE_CORES=0-2 CLIENT_CORES=3 MEMORY_GIB=9 COST_RATE=300 ROUNDS=10 THREADS_PER_QUERY=3
CLIENTS=24 COST_SECONDS=5 FIGURES=costs scripts/measure hexad BINARY
CLIENTS=24 COST_SECONDS=8 FIGURES=costs NODES=1 SHARDS=16 scripts/measure hexad BINARY   # and SHARDS=1
FIGURES=varied_serial scripts/measure hexad BINARY   # and virtuoso FOLDER
```

| ms | 1096c3e | against | | ratios | target |
| --- | --- | --- | --- | --- | --- |
| six nodes: CPU of the varied mix | 3.21, 3.27, 2.74 | bca937f | 4.37, 3.48, 4.28 | 0.73, 0.94, 0.64 | 0.4: **missed** |
| of its short queries | 1.78, 1.73, 1.56 | bca937f | 1.95, 1.99, 1.70 | 0.91, 0.87, 0.92 | 0.33: **missed** |
| 16 shards in one process: CPU of the varied mix | 1.89, 1.64, 1.68 | one shard | 1.35, 1.19, 1.21 | 1.40, 1.38, 1.39 | 1.2: **missed** |
| of its short queries | 0.75, 0.69, 0.64 | one shard | 0.82, 0.72, 0.50 | 0.91, 0.96, 1.28 | |
| one at a time on six nodes, geometric mean | 2.33, 1.66, 1.81 | Virtuoso | 3.42, 4.37, 3.13 | 0.68, 0.38, 0.58 | 0.25: **missed** |

CPU time includes what idle nodes use, which weighs more at such low rates. None of hexad's checked answers was wrong. Of Virtuoso's 1,000 in each round, 4, 35 and 15 were, and its times were kept.
A rehearsal on seed 7, with an earlier build, gave 2.58 ms against Virtuoso's 3.31, and 1.23 and 1.63 for 16 shards.
