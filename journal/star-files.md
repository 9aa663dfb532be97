# Star files: text beside its subject

**They have been deleted.** 5c7501b7 is the last commit that has them, and [the end of this page](#deleted) says why.

**Problem.** A term is stored only on the shard that its hash names. At 133 shards, 22 of a varied query's 54 messages fetched text, and so did one of a short query's three round trips.
At the full size a typical query [waited 12 of its 61 ms](runs/where-the-time-goes.md) in those calls, for the slowest of a dozen shards, each of which may read its disk.

## What the calls were for

`scripts/query-messages` on 96 nodes in one zone, with bands for IRIs, 5 million triples and mix seeds 1 to 3. Every query entered at a node that had just started.

| messages for a query | before | with star files |
| --- | --- | --- |
| varied mix: text of the answer | 23.5 | 6.0 |
| text for filters | 4.3 | 0.4 |
| text for sort keys | 4.1 | 1.7 |
| tasks that only take rows to their text, or read no index | 3.2 | 1.6 |
| **all** | **73.4** | **47.7** |
| the share of queries with a round trip for the answer's text | 64% | 18% |
| main mix: a look-up | 42 | **4** |
| a compound star | 34 | 16 |
| papers on a compound | 16 | 8 |
| all | 155 | 141 |

The look-up's and the star's last messages are all tasks. The counts do not tell literals from IRIs, but the generator does: an entity has about 3 strings, 9 links, 6 classes and 8 predicates.
**So copying only the literals would have saved a look-up 6 of its 38 messages, and no round trip.** Nor does a cache have the vocabulary: at 200 queries/s, one of 399 nodes takes a query every other second.

## Options

Only the last was built. The figures are for a replica of 300 million triples and 11 GB, by arithmetic.

| option | why not, or why |
| --- | --- |
| A larger cache, or one on disk that learns | Constants are Zipf over a billion entities. After a million queries half of them still miss. |
| A second dictionary of the shard's objects, by id | It needs no hint of the subject. But a star is 20 reads of the disk, and building it needs an external sort. |
| The loader writes the text beside the runs | Every merge, split, repair and copy would have to carry it, it would be state that can be lost, and the load is already 13 times its limit. |
| Literals only, by subject | 1.3 GB. It serves stars with labels, but no page and no link. |
| **All terms of a subject's quads, in one block** | About 5 GB. A page is one read on one node. |

## Why no answer depends on them

An entry is an id and its text, which hold for a whole epoch. The subject only says in which block to look, and the triples come from the runs as before. So there is no rule about snapshots, young writes, clears or rights.

| what could still go wrong | the rule |
| --- | --- |
| A recovery uses an id again. | A file names its epoch. It is finished only once the store has made its commits durable. |
| A purge leaves text behind. | A file's name has the commit before its first read, and it is created before that read. Any from before the last erasure is removed, and the purge looks at the folder. So a purge costs a rebuild of all. |
| A file is damaged. | Checksums fail, the text is fetched, and the file is written again. The replica is not blamed. |
| They fill the disk. | They go when less than half of the stores' size is free, or twice that size while a replica is being copied. The placement counts them as free. |
| An older build finds them. | They wait for format 17. |

Files cut the subjects into ranges, and are tied to no run. We first meant to give each piece of SPO one, as [word files](search.md) follow the dictionary. But then each merge would fetch all its text from all shards again.
A range is written again when a quarter of its entries have changed, so a written triple's text is fetched up to five times over its life.

## How tasks use them

A join notes beside which subject it has found each id, for the variables whose text may be wanted. No plan or message changed.

- Any fetch of text in that task looks in the stars first, so filters and sort keys run in place. The planner leaves the rows there if a task has up to 1,024.
- The last tasks bring their text. So do earlier stages of up to 512 rows, since a compound's label is at hand only in the first stage of its star.
- A top-k brings the text of up to ten rows for each that it answers.
- The planner cannot know whether a remote replica has its files. It goes by its own node's, and a wrong guess costs calls.

## Measured

**399 local nodes,** 20 million triples, bands for IRIs, on 32 quiet cores. One build without LTO ran with them off and on, three times in turn, with the new mix seed 7411, for 7 s each. No query failed, and all 1,175 checked answers of each run were right.

| | off | on |
| --- | --- | --- |
| varied mix at 250/s: messages | 95, 94, 94 | **64, 61, 64** |
| p50, ms | 4.6, 4.6, 5.2 | 4.0, 4.3, 4.4 |
| p99, ms | 27, 25, 29 | 22, 26, 24 |
| CPU, ms | 14.7, 8.1, 8.5 | 10.5, 3.9, 3.3 |
| main mix at 50/s: messages | 221, 217, 217 | 203, 198, 199 |
| p50, ms | 5.8, 6.2, 6.9 | 4.7, 5.3, 5.5 |
| CPU, ms | 40, 41, 36 | 34, 32, 26 |
| CPU of the whole run, s. The first has the load. | 514, 303, 339 | **676**, 307, 314 |
| disk, MB | 1,373 | **2,451** |

**Do not trust the CPU for a query.** It subtracts an idle figure from only 2 s, and the whole runs' CPU shows no such gain. Loopback hides the round trip.

**On real machines, with 2 billion triples, the first version cost more than it gave.** It was on from 12 shards, and was written at full speed.

- On 39 machines and 13 shards a look-up went from 16.4 to 14.3 ms, between builds that differed in more than this.
- A replica took over three minutes and about 2.5 GB. With bands some shards have three times the mean's subjects, and those took over 4 GB.
- Every extra replica wrote its own, just when its shard was busiest. That was 15 to 20% of the busiest machines.
- On 1,000 nodes they were a quarter done after five minutes, and their calls ran beside the main job. Each node also dials every shard of its copy, which probably explains 447,000 connections for two minutes after a load.

**The wrong guess** was that a low priority is enough. It yields a core, but not the network, nor the host that other nodes share.
So now a node that has had a query in the last 30 s rests for 19 times a step's work and 0.2 s for each shard, and makes one call at a time. One that serves such calls rests too. An extra replica waits ten minutes, and the default is 32 shards.
None of that has been measured on real machines. **By arithmetic a full-sized replica needs about ten minutes at rest, and hours beside queries.** The gain there, up to 12 ms of 61, has not been measured either.

## Off by default

The first run with default settings on shards of 10 GB, on 99 machines, had 57 GB of star files six minutes after the load and 59 GB 24 minutes later, with as many triples waiting. They gave nothing there.
Tests on one machine found why, and more:

- With bands, the census counts again on every shard after each commit, and that counts as a query. So a cluster that only takes writes never counts as idle, and keeps the slow pace.
- A term of up to 4 KiB is copied into every block that has a subject of it, and nothing bounds the total. Abstracts took 102 bytes a triple, and shared texts 467.
- They [kept purged triples](bugs/QP2-purge-misses-copies.md), and [made loads fail](bugs/PL3-optional-work-gives-way.md). Both are mended.

So `star_files_shards_min` has no default any more, and a node without it removes the files that it finds. That costs a wide cluster one round trip in most queries, where the files had been finished.
The first two points are not mended: whoever sets it meets them.

## What was left undone

- The subjects that a backward hop finds are on no star of that shard, and neither are the values of a predicate that has over 64.
- A scan that binds a label long before it is needed still sends its rows to the dictionaries.
- Each replica fetches its own text. One could copy another's files, for a third of the work, and an extra replica would then have them at once. Until it does, tasks there fetch text that the planner took to be at hand.
- A first pass of literals alone would serve stars after a quarter of the work.
- Between two rebuilds, new triples have no copy. One such term in an answer brings its round trip back, though for one call.

## Deleted

They were to stay only if they could be built with the load, within a stated size, and then gained on real machines. They met none of the three.

| | the evidence |
| --- | --- |
| never finished at size | 57 GB six minutes after a load of 10 billion triples, and 59 GB 24 minutes later, with as many triples waiting |
| no bound on their size | 18 to 467 bytes a triple, beside about 35 for the store itself |
| no gain on real machines | The one figure, 16.4 to 14.3 ms for a look-up, is between builds that differed in more. Writing them took 15 to 20% of the busiest machines. |
| the most that they could gain | 8 to 12 ms of a typical query's 61, and nothing of the slowest 1%, which compute |
| what they cost while off | two bugs, a rule in the purge and in the disk's accounts, and branches in the planner and in every join |

Building them with the load would have added a shuffle of all text to a load that already takes six times its limit.

- A store removes any `*.stars` when it opens, before it syncs its folder, since a purge no longer looks for them. `star_files_are_removed_at_the_start` shows it on a folder that 14e1b461 wrote.
- During a rolling upgrade an old node may still ask for a star file's text. A new one answers with an error, as to any message that it does not know. The old one then asks another replica, or does without that file.
  An old entry node may ask an early stage to bring text. That was always a wish, so it gets none and fetches the text itself.
- `star_files_shards_min` is refused like any unknown setting.
- The purge's test `no_kind_of_file_links_two_terms_afterwards_although_both_stay_in_use` has lost that kind of file. It fails on any kind that it does not know.
