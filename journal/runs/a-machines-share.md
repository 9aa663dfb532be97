# A machine's share of 40 billion triples

## The questions

[The second run at full size](forty-billion-again.md) never reached merged data, and left several faults unmeasured. One machine lacks the disk for more than one replica of 300 million triples, and has memory to cache all of it. So it cannot say:

1. Whether [the bounds on loaders and the new pace of merges](../bounding-loaders.md) hold with 400 runs of real size in each list, on 2 cores and 8 GiB.
2. What the band for literals costs a load and gains a query, once its dictionary outgrows the cache.
3. Whether the main job's medians, `COUNT(*)` and the star recover once all is merged.
4. What a killed leader, a frozen machine, a cut zone and a cold start cost with 11 GB on each node and a real network.

Those depend on a machine's share of the data, and need only as many machines as make the literals' band one shard: six shards, so 18 machines of 2 cores and 1.8 billion triples.
Two such clusters run side by side, one with that band and one with literals hashed, and share a client of 4 cores. They are held for 35 minutes at most, or 44 core-hours.
**This says nothing of what grows with the number of machines.**

## The run

9e4cc45a with [those changes](../bounding-loaders.md), built without LTO. It lacks the work on [unmerged runs](../unmerged-runs.md). `scripts/many-machines` ran with three zones, `memory = "3GiB"`, TLS, tokens and 300 clients.
Each machine loaded its 100 million triples as 22 parts in turn (`load --parts 22`), so a shard got 396 runs of the size that they have with 399 machines. The machines were held for 27 minutes, and took 34 core-hours.

**Such machines vary twofold in speed, and their traffic passes through tunnels that use their own cores.** A round trip takes 2 ms or more. Every figure is from one run.
The [reports](results/a-machines-share/reports.txt) and [the machines' CPU, disk and memory](results/a-machines-share/machines.txt) are kept. The targets are those of the full size, so **none is met by this run**; but a miss here is a warning.

| | the full size's target | with the band | literals hashed | |
| --- | --- | --- | --- | --- |
| load, three copies | 480 s, no loader fails | 457 s; none failed | 451 s; none | |
| merged, after the last commit | | 5 minutes | 4.3 minutes | |
| the main job, 5 minutes | p99 150 ms, no errors | **310 ms**, no errors; hub stars over their limit | **279 ms**, no errors | **over** |
| its writes | p99 100 ms | **103 ms** | **107 ms** | **over** |
| varied mix 5801 at 450/s for a minute, which is these machines' share of 10,000/s; none dead | p99 250 ms | 128 ms | 104 ms | |
| at 1,000/s for 15 s; at 2,000/s for 10 s | | 133 ms; 559 ms | 92 ms; 214 ms | |
| at 500/s for 45 s: a machine frozen for 25 s | p99 500 ms, no errors | 131 ms, none | 96 ms, none | |
| the leader's node killed | the same | 166 ms, none | 119 ms, none | |
| a zone cut off for 25 s | the same | **518 ms**, none | **512 ms**, none | **over** |
| `COUNT(*)`, merged | 250 ms | 62 and 40 ms | 38 and 22 ms | |
| the first after a cold start | | **8.4 s** | **7.5 s** | **over** |
| a search for a word's start, twice | 250 ms | **343** and 29 ms | 111 and 22 ms | **over** when cold |
| a named graph of 1,000 triples | 250 ms | 38 ms | 31 ms | |
| a star of 550 million bindings, beside the main job; alone | 10 s | **11.8 s**; 2.1 s | **14.5 s**; 1.7 s | **over** |
| all killed and started, with the page cache emptied | 15 s | 2 s | 2 s | |

**Answers.** In each cluster the oracle checked 737, from all steps, and **none was wrong**; three were too large. The star's 1,538 counts were right after all faults and the restart, and they include every entity that a write added.
Each step audited about 230 written or deleted entities. No node passed 2.2 GiB. Measured from outside at the end of the main job, the median machine used 35% of its cores and 82% of its memory, page cache included.

### The load

The median machine kept 1.6 to 1.8 of its cores busy, where the first run at full size had 1.1 to 1.3. The quickest loaded its share in 286 s, and the slowest set the time. So this load is bound by CPU.
The only waits were for hubs to spread. With 18 loaders, **the bound of 24 at a shard was never reached.** Merges then kept 1.2 to 1.7 cores of the median machine busy to their end.

### Queries were slow because of unmerged runs

![Five minutes at 200 queries/s, with the band](results/a-machines-share/main-200.svg)

| with the band, p50 ms | 80 s after the load, with 20 to 40 runs | merged |
| --- | --- | --- |
| compound star | 28 | 15 |
| papers on a compound | 35 | 17 |
| gene to trials | 3,092 | 68 |
| disease subtree | 63 | 20 |
| hub star | 232 | 60 |
| queries refused or timed out | 393 of 6,035 | 0 of 59,833 |
| `COUNT(*)` | 26,469 | 62 |

One build on one set of machines is thus two to four times slower before its merges have ended, as the second run at full size was, and chains are far worse. The merges took cores too.
The cluster with hashed literals was further on with them, and failed 12.

Six shards do all the rows of 200 queries/s and all of the writes, which 133 share at full size. That makes the main job, and the star beside it, harder on a machine here. The star lifted the main job's p99 to 1.9 and 0.5 s.

### Faults

![A zone cut off, with the band](results/a-machines-share/cut-500.svg)

The zone was cut off from the client too, which sends a request to another node after 0.5 s of silence. That befell 427 of 26,750 requests, so the p99 is that wait and one answer.
The leader's process was killed, so its peers got resets. A machine that loses power is silent, and would take longer.
