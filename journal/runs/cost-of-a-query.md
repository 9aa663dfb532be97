# What a query costs, against every target

No build had LTO. The mix seeds are 5101 to 5103, which nothing was tuned on, and cells list them in order. No checked answer of hexad's was wrong.

| figure | target | median (worst) | |
| --- | --- | --- | --- |
| production's width, hashed: CPU against bca937f | 0.5 | 0.59 (0.66) | missed |
| with bands | 0.25 | 0.251 (0.251) | at the target, in two runs that were not in turn |
| with bands: messages | 0.33 | 0.28 (0.30) | met |
| the busiest node over the mean | 1.5 | 12.0 (12.0) | missed |
| round trips; of a look-up | 4; 3 | [3.93 (3.99); 3](../running-ahead.md#round-trips) | met only without a token and after a right guess; counted on 133 nodes |
| six nodes: CPU of a short query | 0.33 | 0.62 (0.62) | missed |
| of the varied mix | 0.4 | 0.74 (0.78) | missed |
| a short query's allocations | 150 | 379 (402) | missed |
| its system calls | 15 | 30 (30) | missed |
| top rate of the varied mix | 2.5 times | 1.18 (1.09) | missed |
| of short queries | 3 times | 1.31 (1.02) | missed |
| one at a time, against Virtuoso | 0.25 | 0.61 (0.76) | missed |
| 16 shards against one | 1.2 | 1.33 (1.54) | missed |

[One warm thread](../one-warm-thread.md) says where the time goes, and what was tried.

## Six nodes

ded7f7a2 and bca937f in turn, with 100 million triples on 16 cores of an idle virtual machine, and 24 clients on its other 16.

```sh
export CLIENTS=24 COST_SECONDS=5 STEP_SECONDS=3 MIX_SEED=5101 TRAFFIC_SEED=71000   # 72000, 73000
FIRST_RATE=6000 FIRST_SHORT_RATE=24000 FIGURES='costs varied_search short_search' scripts/measure hexad BINARY   # 4500 and 17000 for bca937f
perf stat -C 0-15 -e raw_syscalls:sys_enter sleep 1   # while the short queries warm up
```

| | ded7f7a2 | bca937f | ratios |
| --- | --- | --- | --- |
| varied, 2,000/s: CPU, ms | 2.02, 1.78, 2.15 | 2.60, 2.82, 2.92 | 0.78, 0.63, 0.74 |
| p99, ms | 16.5, 16.3, 20.1 | 15.6, 15.5, 17.0 | **1.06, 1.05, 1.18** |
| short, 4,000/s: CPU, ms | 0.88, 0.85, 0.97 | 1.42, 1.57, 1.57 | 0.62, 0.54, 0.62 |
| median, ms | 1.52, 1.49, 1.81 | 1.94, 2.19, 2.22 | 0.78, 0.68, 0.82 |
| p99, ms | 4.52, 3.99, 4.99 | 4.02, 4.21, 4.47 | **1.12**, 0.95, **1.12** |
| system calls | 30, 30, 30 | 61, 65, 64 | |
| with the writes, within all limits: varied, a second | 10,346, 11,561, 8,970 | 7,605, 10,651, 7,605 | 1.36, 1.09, 1.18 |
| short | 31,200, 29,400, 22,500 | 23,758, 22,100, 22,100 | 1.31, 1.33, 1.02 |

**Each rate ran for 3 s and not for a minute,** so none is shown to last. The searches were [cut to five steps](../variants/one-warm-thread/shorter-search.patch). The next rate that failed was 6 to 15% higher, and 30% for bca937f's 10,651.
In the third round our first step of short queries, at 24,000/s, had a p99 of 340 ms. We do not know why.

## Production's width

`scripts/query-cost wide BINARY --mix-seed SEED --warm-up 20 --seconds 8 --idle-seconds 3 --settle 2`, on 32 idle cores. No query failed.
The first two columns ran in turn, with a build from just before the run queue and running ahead were merged, which had both. **The last is ded7f7a2 on another such machine,** and time ran out before its third seed.

| | bca937f | hashed | with `--bands` |
| --- | --- | --- | --- |
| CPU for a query, ms | 37.3, 40.5, 43.9 | 21.9, 22.1, 29.2 | 9.36, 10.16 |
| messages | 220, 260, 234 | 157, 175, 212 | 66, 69 |
| p99, ms | 38, 51, 50 | 30, 30, 44 | 22, 22 |
| the busiest node over the mean | 4.5, 4.5, 4.2 | 7.1, 6.7, 5.9 | 12.0, 12.0 |
| its cores | 0.12, 0.13, 0.13 | 0.12, 0.11, 0.13 | 0.11, 0.12 |
| the busiest without a vote, over the mean | 1.4, 1.5, 1.5 | 1.4, 1.5, 1.6 | 1.7, 2.3 |

With bands [an earlier build](../bands.md) took 9.7 to 10.0 ms on other seeds, so **the run queue shows no gain at this width.**
The busiest node's work has stayed at [an eighth of a core](../voters-at-width.md#at-productions-width), so its ratio grows as the others get cheaper.

## On a busy machine

That earlier build, with frame pointers, at a load of 90 to 260 on 32 cores. The first two rows had [the same commands as before](six-nodes-1096c3e.md#on-three-cores-of-a-busy-machine): 30 million triples and three cores, but `COST_RATE=400`, and 4 GiB for Virtuoso, which held its store.

| | | against | ratios |
| --- | --- | --- | --- |
| one at a time, geometric mean, ms | 1.63, 2.15, 2.31 | Virtuoso: 3.55, 2.82, 3.76 | 0.46, 0.76, 0.61 |
| 16 shards: CPU of the varied mix, ms | 1.38, 1.50, 2.07 | one shard: 1.07, 1.13, 1.34 | 1.29, 1.33, 1.54 |
| a short query's allocations | 377, 379, 402 | | |

Of Virtuoso's 1,000 answers in each round, 24, 22 and 17 were wrong, and its times were kept.
Allocations include reallocations, on all six nodes, with 10 million triples at 1,000/s. The linker wrapped jemalloc's functions, and one call in 16 was sampled.

The scenario `slow-shards` ran once before and once after, with 3 million triples. Both missed two of its targets on that machine. With the last slowing the p99 was 200 and 222 ms, and nothing failed.

`hubs` and `hops` ran twice on bca937f and on the final code, in turn, with 5 million triples on twelve nodes, five busy cores and `hub_entries_min=20000`. Both builds met every target of `hubs`, and missed the same three of `hops`, which are meant for 200 million triples.
Two of those are a little worse now: 31.8% of a count's bytes go to the entry node, where it was 28.6, and all paths take 25.8 messages a shard, where it was 25.1. Counting paths ships 0.78 rows for each node, where it was 1.88. The times varied twofold between rounds.
