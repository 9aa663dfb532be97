# What a query costs when the cores are full

**Problem.** Six nodes on eight cores were to hold 1.25 times as many queries of the varied mix as at 7c73128f, beside the writes.

Unless it says otherwise: six nodes of 2 GiB on eight cores of a busy VM, 30 million triples, 24 clients, no LTO, and mix seeds below 14.

## What ends the top rate

Only the CPU. At 4,950 queries/s the nodes kept 7.98 cores busy, each between 1.29 and 1.39, and short queries had a p99 of 72 ms. At 5,225 the longer ones backed up.
So what counts is a query's cost **at saturation,** which is about 1.2 ms, where a profile at a moderate rate shows mostly wake-ups.

| eight mixes at saturation, after 2 million written triples | of the CPU |
| --- | --- |
| text, of which half is sifting for filters | 20% |
| operators; scans; the rest of the tasks, with their exchange | 13%; 6%; 8% |
| planning, dispatching and the rest of the entry node's engine | 14% |
| the scheduler, the run queue, tokio and clocks | 14% |
| HTTP, parsing and writing answers, with the kernel's part | 11% |
| messages between nodes, with the kernel's part | 9% |
| confirming snapshots, on both sides | 4% |

Across these, the allocator has 6% and `memmove` 6%. A profile of a fresh store differed in one function, which was [sifting in young runs](text-filters.md#young-runs).

## Method

Runs in turn differ by a tenth on this machine. So one cluster was kept saturated by 200 to 300 connections, and its switches were changed every second or so, in random order, 6 to 16 times each.
A figure is the CPU of a query with the change, over that without it. It is good to 1 to 3%, as switches that did nothing showed. There were no writes meanwhile.

## What was kept

| | each figure is one such series |
| --- | --- |
| Sifting leaves out the terms that it has found | 0.96, after a million written triples |
| **A query waits up to 16 ms for others to share its snapshot,** but beyond 4 ms only for a millisecond for each short query that is running | 0.97; with a plain limit of 12 or 16 ms, 0.98, 0.94 and 0.96 |
| A frame waits for the other ready tasks, if its connection has had one in the last 5 ms | 0.97; on any connection, 0.96 and 0.97 |
| A runner goes on for 3 ms, and not for 1, before its thread looks at the sockets | 0.95, 0.97, 0.98 and 0.99 |
| **those three together** | **0.92** |
| Rows are tested for hubs by their bucket first | too little to time; addressing fell from 1.1 to 0.9% of the profile |
| The scheduler's queue touches only the indexes that a change concerns | likewise, from 2.9 to 1.6%, which includes the longer morsels below |

The three make a busy node do the same thing for more queries in a row, and send more in one system call. They do nothing until work queues up. These figures still have the longer morsels:

| queries/s | busy cores, before and after | mean time in the server, ms |
| --- | --- | --- |
| 3,500 | 4.88, 4.87 | 5.6, 5.7 |
| 5,500 | 6.96, 6.83 | 15.6, 14.8 |

## Longer morsels were taken back

Morsels of 3 ms where nodes share their cores gave 0.97, and 0.88 with the three above (7012934e). But other clients then suffered more from a flood.
These are the p99s of compound stars at 900 queries/s of the main mix, beside one client's 5,400, in ms and in turn:

| | five runs of 3 s | `--scenario overload`, look-ups |
| --- | --- | --- |
| none of the changes | 107, 57, 42, 51, 47 | 69, 329, 53 |
| the three | 141, 55, 54, 52, 55 | not run |
| and the longer morsels | 77, 72, 63, 57, 56 | 843, 105, 337 |

Other tests ran on the same cores meanwhile, at a lower priority.

## What did not help

| guess | result |
| --- | --- |
| Linking the 5,076 sampled functions side by side, which once [gained](one-warm-thread.md#options) for short queries | 1.01 to 1.05, with two clusters at once |
| jemalloc caches up to 1 MiB in each thread | 0.99 to 1.06, likewise |
| Resizing small allocations through the thread's cache, sorting terms within their buckets, and reserving a table's keys (8d9a61a0) | None of their shares of the profile fell by over 0.2 points. |
| Direct calls for eight times as many rows | 1.02 |
| No hedges, accounts of waits or tripwire at all | 1.00, so what a wide cluster needs is not what six nodes pay for |
| Another thread is woken after 1 or 3 ms, and not after 0.25 | 0.99 and 1.04 |
| One or two runners in each node | 1.01 and 0.98, and they leave cores idle |
| A job that must queue again does not yield | 0.99 |
| `SCHED_BATCH` for the ordinary threads; for the control threads | 0.99; 0.93 with both, and 0.98 alone. A control thread must not wait, so this was left. |
| Each node keeps to four of the eight cores | 0.99 to 1.02 |
| Each keeps to a core of its own, and two that all share | 0.92 and 0.93, but only 3 to 5% more queries, and a lone query loses cores |

## What is in the way

No function of ours has over 3% now. About half of a query's CPU is the fixed cost of its stages and of its request, spread over thousands of functions that each run once.
Fewer stages would lower that, and probably [a build that is guided by a profile](variants/profiled-build), which was not tried.

## Beside 7c73128f: the target is missed

7c73128f and 7313f5b9 ran in turn on an idle machine of 32 AMD EPYC cores, once for each of three new mixes. No checked answer was wrong.

```sh
export TRIPLES=30M STORE_CORES=0-7 CLIENT_CORES=16-31 CLIENTS=24 MIX_SEED=9341 TRAFFIC_SEED=5110   # then 9342 and 5120, 9343 and 5130
COST_SECONDS=2 STEP_SECONDS=4 FIRST_RATE=4000 FIGURES='costs varied_search' scripts/measure hexad target/quick/hexad
```

| old; new | top rate within the limits | highest that kept up, and its p99 in ms | CPU of a varied query at 2,000/s, ms | of a short one at 4,000/s |
| --- | --- | --- | --- | --- |
| 9341 | 3,750; 4,900 | 4,300 (905); 4,900 (148) | 1.76; 1.76 | 0.76; **0.96** |
| 9342 | 5,395; 5,200 | 5,590 (757); 5,590 (578) | 1.54; **1.70** | 0.78; **0.89** |
| 9343 | 5,590; 5,590 | 6,760 (974); 6,760 (285) | 1.54; **1.81** | 0.89; **1.07** |

- The top rates are 1.31, 0.96 and 1.00 times the old ones. Each step took 4 s, so none is shown to last. In the third mix both builds failed at 5,980 after they had kept up at 6,760, which was not traced.
- **Short queries at a moderate rate take 14 to 26% more CPU, and that was not traced either.** With two small clusters at once on a very busy machine, the newest build took 0.98 to 1.06 of 5c7501b7's.
