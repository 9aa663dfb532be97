# A store that is written to for half an hour

**Problem.** After 30 minutes of the main job, its p99 was 2.25 times that of the first five minutes. The target is 1.25.

Everything here ran on VMs of 8 cores, 6 for six nodes and 2 for the client. Their speed drifted by half within minutes, and
differed twofold between VMs. So I trust shares of a profile, and few of the times. [runs/benchmarks.md](runs/benchmarks.md#long-runs-of-the-main-job)
has the long runs.

## Three causes

- **There are more paths.** I counted those from 200 genes before and after a run: 1.63 times as many. A query whose cost is its
  paths cannot stay within 1.25, unless we make it slower at the start. So the aim became a lower p99, at any ratio.
- **Large merges** can take all cores at once.
- **Scans have several layers**, with tombstones and versions in them.

**The target is still missed:** 1.6 and 2.0 times in two runs of 4f85901, and 8.6 on a VM that ran out of cores before that. The 1.6 is
partly luck, as the compound star, whose answer does not grow, was 28% faster after that run than before it.

## Merges that rest

Shards grow alike. So all six replicas reach the same threshold together, and each gives a core to rewriting its largest
run. I took that for the cause of single minutes with a p99 of 114, 198 and 214 ms, between minutes of 50 to 100.

| option | | |
| --- | --- | --- |
| a thread of low priority | Uses only idle cores. But a merge takes locks that commits wait for, it starves under overload, and the simulation cannot run it. | not built |
| thresholds that differ by replica | Spreads the merges of one machine. A query still waits for whichever of its shards is merging, and now more often. | not built |
| rest after each step, the less the more runs a list has (bb110f1) | Three bulk loads leave only three runs, but each is as dear to seek as the whole shard. Their merges were unfinished after 7 minutes, against 2 now, while the cluster [refused half of its queries](larger-than-memory.md#on-three-nodes). | removed |
| **rest five times as long as a step took, unless a merge is overdue** (f87473c) | Overdue is half as much again as what made it due, in bytes. | kept |

The first draft of the last judged every run. The smallest input of a long merge soon looks overdue against the flushes that follow
it, so every large merge would have stopped resting after seconds. I found that by reading; a merge under way is now judged by its oldest run.
**The gain is not proven.** With rests, single minutes still had 206, 243 and 386 ms on 6 cores, and I did not record what ran in them.
The highest write rate did not suffer: 292, 304 and 323 thousand triples/s, against 296, 310 and 304 at f6f012b
(`--mode peak-writes --writers 64 --duration 30` on 50 million triples, nodes and client on one VM of 6 cores, in turn).

## Cheaper scans of several layers

I aged a store with 200 s of `--mode peak-writes`, to 150 million triples, and profiled the main job on it. Scans went from 21% of
the busy time to 31%, and from 3.5 to 5.2 times the time in `exec`, which grows with the rows alone.

- **`keep_visible`**, 3% of the busy time, ran for every block in which one quad had two versions. Versions are kept for ten
  minutes, so after one large merge that is nearly every block of a predicate with deletes, even in the oldest run. But a snapshot that
  is newer than the whole run needs no commit: the first entry of each quad is the right one.
- **The merge of layers** chose among all layers again at every tombstone. It now merges two at a time from the youngest up.

Together (cc0152a) they took the scan from 5.2 and 4.6 times `exec` to 4.7 and 4.75, in runs that alternated on a store that went
on growing. That is within the noise, though `keep_visible` has left the profile. By source line, what is left is waiting for memory:
the three hottest lines of the store are prefetches and the first read of a column, and none has 4%.

Not built, after arithmetic: merging PSO and POS more eagerly, or when a count of seeks has paid for it. One layer fewer saves
about 1% of a core on each replica, and the extra merging costs about as much.

## The slowest 1%

"All paths" is exactly 1% of the mix. Of its 52 ms under `explain=analyze`, 18 were the joins and 34 were turning 63,000 rows into text.
[Writing answers](result-writers.md#large-answers) has what was done about that.

## Writes that keep the graph's size

The target for these is a p99 of 1.15 times the first five minutes'. **It is not shown to be met.** I made one run, scaled down to 10 million triples, 37,500 written
triples/s for four minutes, and 80 s of history. It was on a machine at a load of 140, where the six nodes got a core and a half. The p99 of its minutes was 280, 573 and 378 ms,
and in the fourth 5% of the queries were refused and a write's p99 was 4.8 s. I could not tell how much of that was the other load, and how much was merges that
[gave way](backpressure.md) for too long.

The profile is more telling. Scans went from 1.8 to 2.5 times the time in `exec`, and from 10 to 15% of the whole. A deleted entry is still decoded, and so is its
tombstone, until a merge with the oldest run after the history has passed them. Since that run, a tombstone marks the row that it hides instead of forcing a merge of the layers,
which made no clear difference in a replay. What would help is less history: it is kept for as long as a query *may* run, and not as long as one does. That needs the oldest
snapshot in use in the whole cluster, and recovery relies on the history too, so I did not build it.

## Half an hour of them

The target has since become 1.2. Six nodes, `hexad bench --writes steady --duration 1800`, with the data in memory, on a machine at a load of 90 to 430. No checked answer was wrong, of 490 and 513.

**At the full rates the run failed.** With 50 million triples on three shared cores, the nodes kept 2.3 busy in the first five minutes and then ran out. From the fifth minute on queries were refused, 9% in all.
That says more of the cores than of the store.

**At a quarter of the size and rates** (25 million triples, 50 queries/s and 12,500 triples/s on two cores, now with [adjacency lists](adjacency-lists.md)), nothing failed:

| minutes | 1-5 | 6-10 | 11-15 | 16-20 | 21-25 | 26-30 |
| --- | --- | --- | --- | --- | --- | --- |
| the mean of their p99s, ms | 59.6 | 69.6 | 58.6 | 65.1 | 62.1 | 71.7 |
| CPU a query, writes included, ms | 16.0 | 17.4 | 17.6 | 18.8 | 18.6 | |

So the p99 ends at **1.20 times** the first five minutes', a hair over the target, and the machine's load moves it by as much. The folders grew from 1.9 to 4.5 GB, since an hour of history is kept.
Every deleted entry and its tombstone are therefore still in the runs at the end. Only the adjacency lists are free of them.
