# The tail of queries on hubs

**Problem.** On 99 machines with 10 billion triples, disease subtrees had a p99 of 0.9 to 5 s, and hub stars one of 0.7 to 1.8 s. [An earlier model](work-at-size.md) gave 10 to 100 ms.

## The model

Three nodes of 3 GiB, with bands that give one all 11 million trials and another all 10 million papers, on two cores each. The generator had those counts of entities, and short first hops, so that a chain brings a shard about its real share of rows.
Eight loads left three or four runs in each ordering. The three classes on hubs ran at the rates that one replica sees, with the limits of one shard's quota. Where it says so, the other classes ran at 50 queries/s beside 6,000 written triples/s.
A real shard has twice as many papers. The page cache was not limited, the builds had no LTO, and the machine's load was 50 to 110.

## Subtrees: a wrong plan

I expected columns that were evicted or outdated. Without its column the top disease takes 40 ms, and 140 from a cold disk, so that could not be the cause.
One query after each start took 1.1 to 2.4 s, and its plan showed [a bug in the census](bugs/hub-weighed-with-popular-counts.md). It takes bands, and strikes only a node's first query on each hub, so a model that repeats one query does not show it.
The real cluster then showed the same plan: 669 and 940 ms, where the same queries otherwise took 33 to 68.

| ms for the slowest subtree in the first minute, in turn | without writes or other classes; with them |
| --- | --- |
| 5c7501b7 | 962; 1,280 |
| with the fix | 55; 40 |

## Hub stars: an IRI in each block

The first 1,000 papers of a journal and year have up to 140,000 solutions in a shard. A task read the start of each one's IRI, and each is in a block of its own.
From a cold disk the top journal and year made 66,000 reads and took 4.6 s. With the blocks in the cache they took 30 to 120 ms.
Making [ordered lists](ordered-lists.md) by IRI took twice the queries' own CPU. Each read every IRI of its range, and was priced as if all were in the cache.

| option | |
| --- | --- |
| [Slots](iri-slots.md) for all IRIs | 320 MB for a shard of papers, which is two thirds of the budget. |
| The least term of each block, in the files | It would serve the first query too. By arithmetic it rules out only seven blocks in eight, and only while loads number terms in order. Not built. |
| A list of the shard's least 65,536 IRIs | It serves only hubs of over 50,000 solutions. Not built. |
| **[A rank of two bytes for each IRI](../crates/store/src/derived/iri_ranks.rs)** | 40 MB, and about a second in the background for 10 million IRIs. Built. |

A rank names two of up to 4,096 *fences*. The nearer fence stands in for the IRI, both to order rows and to rule them out. Rows that crowd one rank, as a small namespace's do, are still read.
A list by IRI first counts its range's ranks, and reads only the IRIs that it may keep. Its price now allows for blocks that are not in the cache. These two changes were not timed apart from the ranks.

| 200 hub stars beside chains, on nodes of 1.5 GiB; three seeds, in turn | 5c7501b7 | with ranks |
| --- | --- | --- |
| median, ms | 8.6, 6.5, 6.8 | 7.2, 6.8, 6.9 |
| p99, ms | 60, 49, 72 | 41, 37, 45 |
| CPU of the papers' node, with the chains', s | 5.8, 4.6, 5.0 | 4.2, 3.6, 3.4 |

The answers had the same bytes. The second build also lacks star files, which were off. **The median gains nothing,** and nor does a first query: 40 small stars did not pay for the ranks, and the first large one does.
With a fence on the wrong side, or a list that leaves out too many ranks, the fuzzers of top-k fail.

## Idle structures

A structure was dropped once its recent savings fell below a 64th of its work. So the more it had cost, the sooner it went. On the real cluster the hub stars' p99 was 589 ms just after other traffic, against 217.
Now it pays rent for its memory, at about what those bytes would save in the cache of blocks. It goes when the rent has come to its own work, and after an hour at the latest.
By arithmetic a long adjacency list lasts about two idle minutes, a column of one run seven, and ranks and ordered lists half an hour or more. The budget is the same, and idle structures are the first to be displaced.

| ms after three minutes of chains and writes alone; one run, one debug build | before | now |
| --- | --- | --- |
| papers on the top compound, and on the third | 93, 37 | 20, 14 |
| the top two diseases | 16, 28 | 27, 7 |
| four large hub stars | 21, 15, 29, 14 | 22, 13, 44, 15 |

Only the first row shows a gain.

## What was not the cause

- **The smaller [share of the cache](shares-of-the-cache.md).** The real cluster's fullest node had 342 MB of structures, of about 500 that it may have.
- **Writes.** The model's tails were no worse beside them.
- **One task on one replica.** A shard's part of the top disease takes 10 to 40 ms, so sharing it among replicas was not built.
- **Finding and decoding blocks.** Beside chains, the directories take 13% of a paper shard's CPU, and copying from the page cache as much. But all of hexad took a tenth of such a real machine in the main job. Nothing was changed.

## What stands in the way

- The real hub star's median of 62 ms is mostly round trips and its answer. Its one stage wakes all 33 shards, of which 12 have papers.
- After a start, and while old runs are merged, there are no structures. Only ranks that are stored in the dictionary's files would spare the first large star its reads.
- A hierarchy of 32,768 to 1.3 million edges is copied inside one query on each node. The model's slowest subtrees that had their longest wait on the entry node took 50 to 250 ms. The benchmark has such a hierarchy from 60 million to 2.5 billion triples.
