# Forty billion triples of the benchmark's own graph

## The question

The one earlier run at this size had another graph and other queries, no TLS, and no bands. Since then the query path, the loader's protocol and repair have been rewritten,
and each was measured on one machine. There, 399 nodes hold 20 million triples, all in memory, and share one disk and one loopback. So one machine cannot say:

1. **What limits a load of 399 parts of 100 million triples:** look-ups in dictionaries that outgrow the cache, the network, the disks, or the merges afterwards. It cannot even stage that many files (see [hundreds of loaders](../many-loaders.md)).
2. **Whether the main job holds** when a replica is as large as its machine's memory, the top compound has 23 million mentions, and every hop crosses a real network.
3. **Which machine fills first** as the rate rises, with bands, and with dead machines in every zone.
4. **How long repair and a cold start take** with 8 GB on each node.

Each of these depends on a machine's share of the data and on the number of machines together. So the smallest cluster that answers them is the full one: 399 machines of 2 cores and 8 GiB, and one client of 8 cores.
It is held for 50 minutes at most.

## Rehearsal

`scripts/machines/rehearse.sh` runs every phase of `scripts/many-machines` with processes. The machine was overloaded tenfold, so these are CPU times.

| | measured | at full size, by arithmetic |
| --- | --- | --- |
| the generator | 2 s for 10 million triples | 20 s on each machine |
| a loader, on a part of the large graph | 46 s and 1 GiB of temporary files for 20 million; 0.62 distinct terms a triple | 230 s and 5 GiB; 25 billion look-ups in all |
| one node taking 48 loads of 750,000 | 56 s until the last commit, and 30 s of merges after it | 700 s or more on each machine, mostly on one core |
| 60 loaders and 60 nodes on four cores | all committed, with an exact count; 21 times a replica was left out and fetched the files | |
| the oracle at 1 billion, 440 answers of the main mix | 13 s | 9 minutes for each run |
| the same, 4,000 of the varied mix | 875 s | 10 hours |

So I expect a load of 10 minutes, and merges for 5 more. The oracle could not run between the steps: the bench now [saves its samples](../benchmark-oracle.md#checking-later).

**Some templates of the varied mix grow with the graph.** Diseases are drawn by their trials, so at this size one draw in 17 is a disease with 5 million. From 20 to 200 million triples, the oracle's edges grew over threefold for one to three templates of each of the seeds 301 to 303.
I first guessed that every walk back from a disease would, but the grammar's budget excludes most of those.

## The run

b31c0d68, built with LTO; 399 virtual machines (AMD EPYC) in three zones; 133 shards; TLS and tokens; 300 clients on one further machine. Settings were the defaults, but for `memory = "3GiB"` and six bands, with literals hashed.
That build lacks the band for literals, and the quicker counts and small graphs. It took 621 core-hours.

**Such machines vary twofold in speed, some lost up to 0.9 of a core to their hosts for a minute, and their traffic passes through tunnels that use their own cores.** Every figure is from one run.
The [reports](results/forty-billion/reports.txt) and [the machines' CPU, disk and memory for each minute](results/forty-billion/machines.txt) are kept.

| | target | measured | |
| --- | --- | --- | --- |
| load, three copies | 8 minutes, no loader fails | **850 s**; none failed; `COUNT(*)` equals the 40,008,971,096 that they read | **missed** |
| the main job, 5 minutes | p99 150 ms, every class within its limit, no errors | **p99 764 ms**; four classes over their limits; no errors | **missed** |
| its writes | p99 100 ms | **1,022 ms**; 146 to 168 ms in four of the five minutes | **missed** |
| varied mix, four machines dead | 10,000/s, p99 250 ms | **no step passed**: at 1,000/s, p99 371 ms and 4 time-outs | **missed** |
| main mix, the same | 2,500/s | 500/s had no errors, but hub stars were over their limit; 1,000/s failed | **missed** |
| a frozen machine | p99 500 ms, no errors | 358 ms, 1 error, at 1,250/s of [an easier mix](#rates) | **missed** |
| the leader's machine killed | the same | the voter that was killed had handed over a minute before: 176 ms, no errors | **not measured** |
| a zone cut off | the same | **2,154 ms, 366 errors** | **missed** |
| machines destroyed in three zones | writes go on; rebuilt within 3 minutes of being given up | writes went on; **87 to 108 s**, and 121 and 132 s for two more | met |
| `COUNT(*)` | 250 ms | **19.6 s**, while merges ran | **missed** |
| a search for a word's start, 39 labels | 250 ms | **306 ms**, then 46 and 51; the same rows by `FILTER` took 6.0 s | missed when cold |
| a named graph of 1,000 triples, just written | 250 ms | 33 to 67 ms | met |
| a star of 12.1 billion bindings, beside the main job | exact, 10 s | **4.2 s**; all 1,538 counts right | met |
| all killed and started | 15 s | the log answered after 13 s, and a query of every shard after **16 s** | **missed** |

**Answers.** Of 18,679 sampled in all runs, the oracle checked 18,592, and **none was wrong**. The other 87, of the varied mix, follow over a million edges and were left unchecked. That took 112 minutes of CPU.
Every run audited about 200 written or deleted entities before and after, and found them right. After all faults and the restart the star was asked again, and its counts, which include every entity that any acknowledged write added, were right.

### The load

| seconds | least | median | most |
| --- | --- | --- | --- |
| parse | 33 | 46 | 118 |
| terms | 116 | **300** | **723** |
| sort | 20 | 46 | 99 |
| index | 36 | 83 | 136 |
| commit | 1 | 9 | **440** |

A loader used about 280 s of CPU, 560 MiB and 6.5 GiB of temporary files. The median machine kept only 1.1 of its cores busy during the terms, and about 1.3 afterwards. There were 30,500 commits, against 560,000 before.

**Everybody waits for whichever replica is furthest behind with its merges.** Loaders said so 5,417 times, 989 of them for one node, whose machine lost no more time than others. A replica merges on one thread, smallest first, and more than 32 dictionaries stop both new terms and commits.
The profile of such a node shows one core merging indexes, and the other idle. They also waited 1,456 times for the log's room for numbering. My guess that look-ups would dominate was wrong: in one profile they took a quarter of the machine.

Races wasted 701 million ids beside 6.48 billion terms, up to 46 million in one loader. A copy has 34.6 bytes a triple, and word files of 1.8; the fullest replica has 11.8 GB and the emptiest 5.2.
84 nodes were left out of some load, and fetched its files; none had to copy its shard. Most merges ended two minutes after the last commit, and the last ones six.

### The main job

![Five minutes at 200 queries/s](results/forty-billion/main-200.svg)

| query | p50 ms | p99 ms | query | p50 ms | p99 ms |
| --- | --- | --- | --- | --- | --- |
| compound star | 20 | **171** | all paths | 320 | 1,196 |
| lookup | 20 | **171** | pipeline batch | 53 | 205 |
| papers on a compound | 27 | 809 | triangles | 20 | 153 |
| gene to trials | 118 | 432 | disease subtree | 38 | **1,234** |
| gene to disease | 98 | 442 | hub star | 216 | **2,054** |
| evidence count | 113 | 390 | writes | 72 | 1,022 |

It began two minutes after the load, while some nodes were still merging. The nodes kept 50 of 798 cores busy, and none passed 2.2 GiB of its 3 in the whole run.

- **Hubs set the p99.** The three classes that meet one are 18% of the queries, and their tails are over a second on a nearly idle cluster. In a later half minute stars and look-ups kept their limits, and the p99 was still 563 ms.
- **The lead changed hands 55 times in 40 minutes,** mostly because a leader waited 6 ms for a core. Voters hold shards here, and leading is itself what makes one late. Writes stalled for 3 s during the five handovers of the second minute.
- A write takes 66 to 72 ms at the median, so 100 ms is out of reach even without that. Its steps were not timed.

### Rates

Four machines were destroyed: two in one zone and one in each other. Steps lasted 12 to 20 s after 10 s of warm-up, unless a row says otherwise, so **none but one is a top rate by the workload's definition.**
*Bounded* is seed 301 without medium-10, -12 and -13, which grow with the graph, and without long-8, which timed out. It is easier than the workload, and was chosen after seeing the whole mix fail.
CPU and messages include the writes and the background.

| mix | queries/s | p99 ms | errors | writes' p99 ms | cores busy | CPU ms, messages a query | |
| --- | --- | --- | --- | --- | --- | --- | --- |
| varied 301 | 1,000 | 371 | 4 | 831 | 152 | 152, 486 | |
| | 2,500 | 2,241 | 133 | 8,570 | 175 | 70, 228 | |
| varied 303 | 2,500 | 4,359 | 18 | 6,789 | 178 | 71, 238 | repaired, but a fifth was lost |
| bounded | 2,500 | 142 | 0 | 142 | 84 | 33, 107 | |
| | 2,500 for a minute | 162 | 123 | 169 | 88 | 35, 111 | repaired; all errors were sent to the fifth as it was lost |
| | 5,000 | failed | 3,565 | 4,086 | 109 | 22, 90 | during the repair |
| | 5,000 | 857 | 235 | 14,047 | 168 | 34, 117 | repaired |
| short queries of 301 | 5,000 | 82 | 0 | 200 | 32 | 6, 26 | repaired |
| | 10,000 | 346 | 0 | 12,136 | 51 | 5, 30 | repaired; half the writes' rate |
| main | 500 | 545 | 0 | 142 | 71 | 139, 298 | during the repair |
| | 1,000 | 1,546 | 9 | 379 | 122 | 121, 277 | repaired |

**The cluster fails with under a quarter of its cores busy in hexad.** The client used about one core, and its lag stayed under 10 ms at p99.

- **The voters fill first.** At 5,000/s each sent about 8,000 messages a second, over twice as many as any other node. One was 80% busy: 22% in hexad's control thread, and nearly half in its tunnel. At 10,000 short queries a second they were the six busiest nodes, and a query's median rose from 18 to 86 ms. Writes then fall behind too, since 32 writers need a write to take under 0.3 s.
- **Then one band.** With seed 301 nearly all of the busiest nodes held trials, and with 303 most held papers. Queries were refused while the busiest nodes averaged only 0.7 cores, and one such machine was 40% idle. Bursts and time lost to the hosts may explain that; it was not shown.
- **Repair puts shards on the emptiest disks, which are the small, busy bands.** All six went to the last three shards' nodes. One of those was then the busiest node.
- **The peers of a dead machine** get its queries and send its shard as well. They were the busiest while 5,000/s failed during the repair.
- TLS handshakes show in steady traffic: one function of theirs had 0.7 to 2% of a machine.

### Faults

![A frozen machine, a killed voter and a zone cut off](results/forty-billion/faults-1250.svg)

One fault came in each minute, at 1,250/s of the bounded mix, with `--failover 0.5`. Two more machines were lost without being asked, one of them just before. We do not know why; no node that could be read had passed 2.2 GiB.
Its shard was still being rebuilt when another zone was cut off, so only one zone was whole, and writes were refused with a 503 until the cut ended, as promised. That makes the row harsher than was meant.
Nearly all of the failed queries were 429s, in two bursts: one in the middle of the cut, and one as it healed.

### What to mend, in order

1. **Take the voters off the path of every query,** by sharing rounds among nodes, and keep shards off them in a large cluster. Nothing else matters above 5,000/s.
2. **Stop the lead from wandering.** A candidate must be judged with the load that leading would add, and a new leader should stay for a while.
3. **Queries on hubs:** the first 1,000 by IRI of millions, counts over a disease's 5 million trials, and templates like long-8. They set the p99 at any rate, and a few of them fill a band.
4. **Loads:** merge the dictionary first, do not let its length hold up a commit, merge on every core while no query runs, and let the other replicas of a shard go ahead of a slow one.
5. **Place rebuilt shards by CPU as well as by disk,** and size bands by their traffic.
6. Find where a write's 70 ms go, and why a cut zone brings bursts of 429s.

Mended since: [a long first request over TLS was reset](../bugs/first-request-reset-over-tls.md), hundreds of times in each step. Those writes were repeated, which may have added to their waits.

For the next run: ask who leads at the moment of the kill, and run each step for a minute. The test of 1,000 small nodes was not repeated.
