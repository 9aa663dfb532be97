# A new bug: a node with many shards passes its budget when they all catch up or merge at once

Status: fixed

Found by: not recorded. It came up while the listed bugs were fixed and checked.

**How it showed.** Three nodes of 128 MiB had 64 shards. One missed 40 updates of 48,400 triples, and took 139 MiB when it returned. In a similar run, a
node that stayed up took 134 MiB.

**Cause.** Several things were bounded for each shard, and not for the node.

- Each shard fetched a quarter of a megabyte of the log, or one larger slice, and decoded it to eight times that size. No pool knew of it.
- A voter lets two lagging feeds read its disk at once. But a feed that turned to another source gave its turn up while its read went on. A heap profile found 27 MiB of such reads.
- Merges take turns with their steps, but each keeps its buffers in between. So every shard could have one under way.

**Fix.** A node's feeds share one allowance for large ticks, of half the memory for memtables, and wait for it before they decode. A slice of more than a 512th of the
budget is fetched only by the feed that has the whole allowance. A replica that cannot apply a large tick just now drops it and fetches it again, so that it holds up no other
shard. A read of the log keeps its turn until it ends. A merge begins only if the pool for background work has room for it and for a flush; otherwise only merges
of up to 1 MiB are made, each in one step, and those under way do not rest.

**Cost.** On a node of 128 MiB about three shards catch up at a time, and two have a large merge under way. A very large slice is asked for twice, and shards
apply such slices one after another. No format or message changed.

**Tests.** memory: `a_node_with_many_shards_catches_up_with_large_commits_within_its_budget` took 139 MiB in one run of 41fd22b and 103 in another, and 89 MiB with the fix.
`a_node_with_many_shards_catches_up_with_long_terms_within_its_budget` covers the slices that are asked for twice; that part of the cause was found by reading, and 41fd22b passed it with 92 MiB.
store: `the_unfinished_merges_of_many_shards_stay_within_their_pool_and_all_end`.

**Attempts to break it.** Three nodes of 128 MiB had 16, 64, 128 and 256 shards. Six writers made the largest updates, terms of a megabyte, deletions, clears and replacing loads, each in
a graph of its own, which was counted after every change. Meanwhile heavy queries ran, 660 connections stalled, and in some runs nodes were killed or paused. No count was wrong, no feed hung,
and the pools for queries and clients went back to their idle size. With 256 shards the budget was broken, but [by queries](tasks-of-many-shards.md). Reading the code that writes a commit as runs, and that
leaves runs out of the scan of one graph, found no fault. Full disks were not tried in these storms.
