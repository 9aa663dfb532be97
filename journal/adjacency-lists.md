# Adjacency lists for hot predicates

**Problem.** Seeks are about a third of a [chain](chains.md). Each reads twelve cache lines, of which most name the next, and [no change to the search](chains-less-work.md) made it cheaper.

| option | |
| --- | --- |
| A new format of runs, with offsets by id | Every predicate pays on disk, and every merge. Not built. |
| An array of offsets by id | Two lines a seek, but four bytes for every id in the range, of whatever kind or shard. Not built. |
| **[A ranked bitmap of the keys, their starts, and 32-bit values](../crates/store/src/derived/lists.rs)** | Three lines, all of which can be asked for a batch ahead. Two bits an id, and four bytes an entry. Built. |

The lists are a decoded copy of one predicate of the oldest run, so they are never stale, and the younger layers are joined as before. Tombstones and old versions are left out once, when they are made.
A replica makes them in the background once sparse seeks have cost as much as that will, in at most a third of the cache, and drops them some minutes after their last use.

## Their own gain

One node on one core of a busy machine, 36 million triples, ms of CPU for a query; one build with [a switch](variants/unmerged-switches.patch), twice in turn.

| | gene to trials | gene to disease | evidence count | all paths |
| --- | --- | --- | --- | --- |
| blocks | 9.1, 8.0 | 4.6, 4.1 | 8.3, 8.8 | 45, 50 |
| lists | 7.4, 8.7 | 5.5, 3.7 | 6.1, 6.2 | 48, 47 |

Only the evidence count's gain is beyond the noise. Its scans fell from 33% of the profile to 15% of a smaller whole, so they take about a third of the time.
That is some 90 ns for a seek and its ten rows, against a roofline of 24 for three lines and 20 for writing the rows.

They do not serve a predicate that is in several graphs of the run, or whose objects are of several kinds. Nor one whose keys are far sparser than the ids, so **they will seldom be made on one shard of 133.** That was [mended later](derived-structures.md).

## Where the chains stand

Six nodes with 100 million triples on 16 cores of a quiet machine, without LTO, three times in turn (`scripts/measure`, traffic seed 77310). No checked answer was wrong.
The right column has every change since bca937f. Each class ran for 2 s without writes, the main job for 10 s, and each rate for 2 s, so no rate is shown to last.

| | bca937f | 5649e205 | ratio of medians; worst pair | target |
| --- | --- | --- | --- | --- |
| evidence count, ms of CPU | 22.2, 18.3, 18.7 | 6.1, 5.6, 5.6 | 0.30; 0.31 | half: met |
| gene to trials | 19.1, 16.8, 16.0 | 10.0, 9.2, 8.5 | 0.55; 0.55 | **missed** |
| gene to disease | 8.4, 8.5, 9.1 | 6.9, 6.4, 6.2 | 0.75; 0.83 | **missed** |
| all paths | 56, 55, 58 | 50, 51, 51 | 0.90; 0.92 | **missed** |
| top rate within limits | 2,125, 2,500, 2,125 | 3,500, 3,675, 3,500 | 1.65; 1.47 | twice: **missed** |
| p99 at 200 queries/s, ms | 29.9, 27.0, 30.1 | 26.8, 28.2, 25.9 | 0.90; 1.04 | half: **missed** |

By their shares of the mix the four take 0.57, where [they took](chains.md) 0.75. All paths is the slowest 1% of the mix, and most of it is the text of its answer, which the lists do not touch.
