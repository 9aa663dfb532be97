# Adjacency lists for hot predicates

**Problem.** Seeks are about a third of a [chain](chains.md). Each reads twelve cache lines, of which most name the next, and [no change to the search](chains-less-work.md) made it cheaper.

| option | |
| --- | --- |
| A new format of runs, with offsets by id | Every predicate pays on disk, and every merge. Not built. |
| An array of offsets by id | Two lines a seek, but four bytes for every id in the range, of whatever kind or shard. Not built. |
| **[A ranked bitmap of the keys, their starts, and 32-bit values](../crates/store/src/adjacency.rs)** | Three lines, all of which can be asked for a batch ahead. Two bits an id, and four bytes an entry. Built. |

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

They do not serve a predicate that is in several graphs of the run, or whose objects are of several kinds. Nor one whose keys are far sparser than the ids, so **they will seldom be made on one shard of 133.**
