# Spilling computed terms, visited nodes, growing groups and the answers of a `SERVICE`

## The problem

Rows spilled, but four other things were held whole, and a query got a 422 when one passed half the query pool. On a node of 128 MiB that was about 100,000 computed terms, or an
answer of a few megabytes from another endpoint.

## What each does now

**Computed terms** need both directions: text to id, so that equal terms get one id, and id to text.

| option | |
| --- | --- |
| Texts on disk, and the whole hash index in memory | It moves the limit about tenfold, and does not remove it. |
| A temporary shard store | It syncs its files, takes memory from the memtables, and is outside the spill quota. |
| Sorted runs with Bloom filters | Each new term must ask every run, and merging them does not fit in morsels. |
| **Texts in blocks, and an index in 64 partitions that each have one sorted file** | Chosen. A look-up reads one page, and a spill rewrites a 64th of the index. About two bytes for each short term stay in memory. |

Only the last was built. The rewrite of one partition is not interrupted, so it passes a millisecond at a few million terms on one node.

**A path's visited pairs** go to sixteen files by hash. A round's new pairs are cut the same way, and compared with them in one pass (delayed duplicate detection). Each round after the first spill reads
the whole set, which suits the few rounds of a wide search. A narrow and deep one goes to [condensation](closures.md) instead, if its edges fit.

**Groups** could spill only between pieces of a batch, and one piece can add any amount of text: a row that occurs 250,000 times adds a megabyte to a `GROUP_CONCAT`. Partial aggregates can be merged, so the
piece is now interrupted at any row, the groups spill, and it goes on from there. Groups also leave in batches that are cut by their real sizes, since a few may have all the text.

**A `SERVICE`'s answer** is parsed as it arrives, and joined in pieces into a buffer that spills. The buffer is read only when the answer has ended well, so `SILENT` still sees all or nothing.
The parser's own buffer is reserved by the bytes since its last solution, so endless white space is still refused. A request is also cut when its values pass a megabyte.

## What still gets a 422

One row or one group whose text passes half the pool, a `SERVICE` request that must be sent whole and is that large, and anything that passes the spill quota. So do tens of millions of computed terms on the smallest node, whose blocks and pages can then no longer be listed in memory.
