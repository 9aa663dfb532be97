# Queries whose work grew with the graph

**Problem.** In [the third run at full size](runs/where-the-time-goes.md), 18% of the slowest queries were disease subtrees, and some of those timed out after a restart.
On 39 machines, the first seconds of a varied mix had walks up the hierarchy that took 2 to 6 s.

Figures are ms of CPU over all nodes, without LTO or writes, and with the builds in turn. The machine's load was 50 to 300, and even on cores of their own the figures vary by a fifth. All answers were equal.
*Old* is f51140d6. *The model* is two shards with 14 million trials each, which is more than a shard of the full size has, and 1.9 million diseases with the generator's skew. It has only their types, phases, statuses, conditions and hierarchy.

## A subtree whose top is a hub

The top disease has 5 million trials at 40 billion triples, and is drawn for 5.8% of the subtrees. The six most drawn are all leaves, and only 0.02% of draws have a subtree of thousands. So the slow subtrees are hubs, and not deep walks.
The hub's row was sent to every shard by a stage of its own. Its trials were then hashed, addressed and stored, although each was on its own shard already.
[Now](../crates/exec/src/planner/listed_hubs.rs) the row goes with the tasks, which go straight on to the phases. That is three stages in place of six.

| on the model | old | now |
| --- | --- | --- |
| the top disease, 400,000 trials | 20.4, 17.9, 18.6 | 11.4, 11.3, 7.4 |
| the second, with 38 diseases below it | 13.0, 12.5, 14.9 | 8.9, 10.4, 6.8 |
| the top one, just after a start | 194, 168 | 193, 226 |

The staying alone gave 19.0 against 16.1, and 14.4 against 11.4, in one run. The rest is the lists below.
Such a count must read each of the hub's trials, so it still grows with the graph. It needs the column of phases to be quick: until that is made, it takes 60 to 90 ms and every block of the predicate.

**The model does not explain the p99 of 1.5 s.** A shard's part takes 10 ms warm and 100 ms cold. By the cost model the plan is the same at 133 shards, and I found no other.
On 39 machines the subtrees' p99 was 95 ms before this change and 274 to 475 after it, in a run during which the replicas were building their star files. The cause was [found later](tail-on-hubs.md).

The two templates of seed 6203 that were slow, medium-5 and long-9, start from the same hub, and read each trial's label or papers. No plan avoids that. Among the 15 heaviest templates of seeds 1 to 12 I saw one bad plan:
a join's estimate allowed twice for a filter on its key, so that scanning a whole predicate seemed to halve all later work. With that mended, and the quicker lists, the query went from 105 to 83 ms.

## A census that missed shards

A shard that did not answer within 2 s was left out of a count. With bands the silent shards may have all of a predicate, which then looks empty, and so like the best place to start.
[Such a count](../crates/exec/src/dispatch/census/keeper.rs) now keeps the earlier one, or makes up for the silent shards. This was found by reading, and may be why subtrees timed out after the restart. Only its arithmetic has a test.

## Large hierarchies

At 2 billion triples every node copied the million edges, inside a query, and all at the same moment. At 40 billion no node has room for a copy, so a walk upwards took a stage for each of eight levels, all on the diseases' shards.
Over twelve seeds, 1 to 13% of a varied mix are such walks.

| option | |
| --- | --- |
| Each node keeps the edges that its walks have read | By arithmetic, one of 399 nodes learns three levels in a minute. Not built. |
| A task follows the edges that its own shard has | It saves at most half of the stages, and nothing without bands. Not built. |
| Copy the parents of parents of parents | It needs no root, but each copy scans the whole predicate. Not built. |
| **[Copy the top](../crates/exec/src/planner/closure/top.rs),** from the roots that a walk has reached | Its cost is that of the copy. A forest gains only in the trees of the walk that made the copy, and walks downwards gain nothing. Built. |

| 300 walks up from random diseases of the model | stages for each of the last hundred | their CPU | the worst query's CPU |
| --- | --- | --- | --- |
| nodes of 1 GiB, without and with the top | 9.8; 2.1 | 4.3; 2.6 | 17; 204 |
| nodes of 3 GiB | 9.8; 1.8 | 3.6; 2.5 | 12; 354 |
| nodes of 8 GiB, which copy it whole, by hashing and by sorted ids | 1.0; 1.0 | 2.2; 1.9 | 904; 820 |

One query pays for each copy. **I expected the sorted ids to make that five times cheaper, and they gained a tenth.** The hashing is gone from the profile, but most of the time was the kernel's, for memory that this virtual machine had not touched before.
The copy now takes a third of the memory, and is laid out on a thread that gives way to queries. Each node also waits for a random time that grows with the edges and the nodes. That was not run on many nodes.

## Lists, and the chains

A key is put together in registers. Lists are searched in short passes without branches, and read in strides. A counted group that collides in its table no longer takes the slow way, which was a fifth of the star's profile without lists.

| two shards, 100 million triples | old | now | target |
| --- | --- | --- | --- |
| classes of the type hub | 157, 155, 159 | 131, 124, 139 | 60: **missed** |
| the count under the root | 44, 43, 47 | 43, 45, 44 | 15: **missed** |
| evidence count | 6.0, 6.1, 5.8 | 5.8, 6.8, 7.5 | 2: **missed** |
| gene to trials | 8.9, 9.1, 9.5 | 9.2, 9.7, 10.3 | 3.5: **missed** |

The new build has other changes to messages too. The keys alone gave the star a tenth. The passes alone made no difference to the chains in three rounds of 150 queries, and gave the hub's subtree 13.7 against 11.0.

**The chains are not short of a better hop.** In the evidence count, searching the lists, reading them and testing the class are a fifth of the profile, or about 1.2 ms, which is what plain arrays take for the whole query with cold caches.
The kernel has 15%, allocating and copying 13%, and no other module over 5%. The root has no pass over a fifth, and would need all of them in one loop.

With a cache that holds few of the blocks, as a shard of papers has at full size, a chain took about three times as much. A third of that is the kernel's, mostly for reading blocks from its own cache.
Of the fast paths, such a shard has class bitmaps, columns and ordered lists. It has no lists of its largest predicate, no class brought to the rows, and no whole hierarchy.

On 39 machines a varied mix spent 14% of hexad's own time on finding blocks, and the rest is flat. Here those samples are prefetches that wait for memory.
A build that is laid out by a profile should gain on all of it. [Its script](variants/profiled-build) has never run to its end, since two builds with thin LTO and the training took over ten minutes on 32 cores.

## Fifty more queries

[These](runs/results/fifty-more-queries.tsv) are of the kinds that the SIB's examples have: taxonomies, cross-references, names, numbers, and questions about the schema.
They [ran](runs/results/fifty-more-queries-times.txt) on 20 million triples and six cores, on two nodes and on Virtuoso 7.2.5 with six threads a query. **QLever was not run,** since it has no package here and takes hours of CPU to build.

hexad's geometric mean was 0.29 of Virtuoso's before and 0.27 after. Before, none took twice Virtuoso's time. After, in a noisier run, a look-up of siblings took 2.5 ms against 1.1; it has three stages and was not changed.
Virtuoso did not answer the count along a path within 10 s. Three answers differ, all below a class, where Virtuoso has a few rows more; it is [known](runs/benchmarks.md#what-these-runs-do-not-show) to repeat a class that has two parents.

| each change reaches one query | old | now |
| --- | --- | --- |
| A short decimal becomes a double by one division, and not through its spelling. | 76 | 35 |
| A filter that adds and multiplies integers works a column at a time. | 31 | 19 |
| `SUM`, `AVG`, `MIN` and `MAX` take an integer without a general value. | 45 | 25 |
| A long prefix is sifted by its end, since IRIs begin alike. | 43 | 15 |
| `=` gives a clue too, as in `LCASE(STR(?label)) = "…"`. | 30 | 14 |
| A task merges the repeats among its slices before it ships them. | 335 | 266 |

A prefix of an IRI and the predicates of a class still read the whole class. QLever's ordered ids and its patterns should be far quicker at both.
