# Derived structures that exist in a shard of the full size

**Problem.** By reading, [adjacency lists](adjacency-lists.md) and [class bitmaps](chains.md) switched themselves off in a shard that has 300 million triples and owns one id in 133.
And a count through a hop made a row for every edge, only to hash it into a few groups.

## The shard

One node with a budget of 3 GiB. The shard 0000-4096 was split until there was a shard 0000-0032, and one band of those 32 buckets was set for all IRIs and all literals, by sending `SetBands` by hand.
Then the graph of 300 million triples was loaded in six parts. That gives 8 GB in a shard that owns one id in 128, with real queries and the real oracle.
It differs from a shard of the real cluster in three ways: it has every kind of entity, its tasks get all the rows of a query, and its files were in memory.

| what was off | why, by reading 7c73128f | now |
| --- | --- | --- |
| lists of a predicate with fewer than four entries for each of the shard's ids, such as year, phase and mentions | The bitmap of keys had a bit for every id of every shard. | It has a bit for each of the shard's own. Other keys, such as hubs, are searched for. |
| lists whose objects are over 2^31 from the first, which trials can be at 40 billion | Values were offsets of 32 bits from a guess. | A first reading chooses one, two, four or eight bytes. Single values need no starts, and are a column. |
| bitmaps of classes with over 4 million members | A query had to read the whole class. | Large ones are made in the background. |
| any bitmap, after a flush | It was of all runs. | It is copied from that of the old runs, and only the young ones are read. |
| both, for tasks with under 24 or 32 rows | | 8 rows are enough. |

## One kind

[A recipe](../crates/store/src/derived/mod.rs) says what a structure is made of and what that costs. The store does the rest: who pays, when it is made, when it holds, and what gives way. Ordered lists and IRI slots are recipes too.

| what it is made of | |
| --- | --- |
| The oldest run | A list may rest with a quarter of its entries in later runs, and after loads with nearly all. A bitmap that leaves those to be sought saves little. |
| Each run by itself | Every structure would need tombstones, and a row would be tested against each. |
| The store at one commit, with all later layers laid over it | It would outlast merges of young runs. But a store forgets a clear once no run has anything that it hides, and the structure might still have that. I found no short proof, and did not build it. |
| **The first runs of the list, all but the last sixteenth** | They have no tombstones left, are seldom merged, and are named by their addresses, so the rule is one comparison. Built. |

All structures of a node share half of the cache. One displaces another only if it has lately saved twice as much for each byte. With `scramble_plans`, three readers in four get a structure however little it saves, and the fourth gets none.

## Hops

| change | what it does |
| --- | --- |
| [Counting codes](../crates/store/src/scan/histogram.rs) | If only the values of a hop are read, and the lists have few values, it adds one to each value's count and makes no rows. |
| Counting known groups | A grouping by one column with few keys finds most rows at its first probe, and numbers none of those. |
| A join that is a look-up | If each key has one row, a batch is joined in one pass, or only filtered by a bitmap. |
| [A far walk](../crates/exec/src/planner/closure/walk.rs) | From one node, an exact copy of a hierarchy is followed for up to 262,144 edges, in place of 13 stages. |
| Testing and counting at once | A hop that is tested against a class and counted keeps no entries. |

## Figures

Ms of CPU for a query over all nodes, without LTO and without writes, on four cores of a machine at a load of 100 to 400. The builds ran in turn. Figures vary by a tenth or more, and the targets were set on a quieter machine.
The first build after 7c73128f has the structures alone, and the second has the hops too. The chains are from `hexad bench --only CLASS`, and the others are medians of one repeated query, whose answers were equal.
The five changes to hops were not timed one by one.

| two shards, 100 million triples | 7c73128f | structures | and hops | target |
| --- | --- | --- | --- | --- |
| classes of the type hub | 580, 741 | 577, 762 | 162, 179, 197 | 60: **missed** |
| the count under the root of the hierarchy | 120, 141 | 142, 173 | 50, 58, 66 | 15: **missed** |
| evidence count | 6.3, 6.5, 5.8 | 6.8 | 6.9, 6.1, 6.7 | 2: **missed** |
| gene to trials | 8.6, 9.3, 9.8 | 9.3 | 9.2, 10.5, 9.3 | 3.5: **missed** |

| the shard of 300 million | 7c73128f | structures | and hops |
| --- | --- | --- | --- |
| evidence count | 13.1, 11.1 | 8.8 | 6.8, 7.2 |
| gene to trials | 13.5, 13.9 | 10.9 | 10.9, 12.7 |
| disease subtree | 1.8 | 1.6 | |
| papers on a compound | 1.7, 1.8, 1.9 | **2.5** | **2.0, 2.0** |
| the count under the root | 573, 572 | | 225 |
| classes of the type hub, with the budget already full of other lists | 1,982, 1,817 | | 1,608 |

Papers on a compound take a little more CPU, and their p99 fell from 18 and 19 ms to 13 and 14. Lists may have been made during the run with 2.5. The oracle checked 1,800 answers of all builds on that shard, and none was wrong.
Runs in which the machine's load had the node refuse queries are left out.
By the profile of the root, the walk was a sixth of it and the join's probe a fifth. The structures alone gain only where they were off.

## What it costs

Loads and writes do nothing for them. Lists take 4 bytes for each key and 1 to 8 for each entry, a column of few values 1.25 bytes for each id, and a bitmap one bit.
The chains' structures took 79 MB on each of the two shards. On the large shard they reached the budget of 497 MB, which the block cache then lacks. Lists are read twice to be made, and again after a merge of the old runs.

## What failed, and what is left

- **The chains on two shards gained nothing that shows,** so their targets of 2 and 3.5 ms are missed. They had their lists and bitmaps before. In the evidence count the whole last hop is about 40% of the profile, and its largest part, 11%, is the wait for the bitmap's word.
  The rest is six stages, in which no function has over 4%. So even a hop that cost nothing would miss the target, and fewer stages must come next.
- **Smaller batches,** which fit the processor's second cache, changed nothing: with 8,192 rows in place of 65,536, the root took 51 and 46 ms against 51 and 50, and the star 173 and 180 against 181 and 162.
- The star now spends 12% on counting its 30 million entries, and the rest on its 4.7 million keys, which pass through a scan, a batch, a list of keys and a list of hits. Going from the class's bitmap straight to the lists would save most of that.
  A fifth of it was making the list of keys, which [has been mended](work-at-size.md).
- The root still makes a row for each of 1.07 million edges, tests it and counts it, in four passes.
- **The largest lists do not fit at full size.** By arithmetic a shard of papers has 170 million `reportsOn`, or 680 MB. The blocks are no larger, so lists would save no read from disk.
- A predicate that is in several graphs gets no lists. While a merge replaces the old runs piece by piece, structures are dropped at each piece, and made again only if they pay for it.
