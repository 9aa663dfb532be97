# Small named graphs

No ordering begins with the graph, so reading one graph of 1,000 quads scanned every block that could hold it: 120 ms in 100 million quads. A `PUT` asks first whether its graph exists, and paid the same.

## Finding a graph

| option | |
| --- | --- |
| A seventh ordering, GSPO | A fifth more disk, and a new list for flushes, merges, loads, splits and repairs. |
| For each graph, the blocks that mention it | Serves only the ordering that it is kept for. |
| A side file, derived from each file | Old files need no rewrite, but it has to be built, checked and removed on its own. |
| **A table of graphs and subjects inside each file of SPO** | Whatever writes a run writes it, and checksums, copies and repairs cover it. The subjects serve SPO, PSO and a hub's POS. Old files must be rewritten, which compaction does by itself. |

The table only gives candidates, and the ordinary join decides. So it needs no tombstones. A writer sorts 131,072 pairs at a time, in 2 MiB, and so a look-up seeks once for about each million quads of the shard.
That is not constant, but it is a thousandth of the blocks. The least graph of each table rules most of them out if graphs and subjects were numbered together.

Two nodes on four cores, 20 million quads in 100,000 graphs, in ms: the last of three runs in turn with bca937f, on a busy machine. Answers were equal.

| | bca937f | now |
| --- | --- | --- |
| all quads of a graph | 57 | 2.4 |
| `ASK`, with a pattern; with none | 31; 536 | 1.7; 1.9 |
| two graphs from `VALUES`; from `FROM` | 604; 196 | 3.4; 1.8 |
| 100,000 graphs with their sizes | 607 | 60, and 469 the first time |

A `PUT` of 1,000 triples took 32, 19 and 15 ms, on a busy disk. A folder of bca937f gave the same times as a new one, 200 s after it was opened.

The list is a [kept count](counts.md). Nearly all of its 60 ms go to merging the shards' groups and writing them.

## The graph column

| bytes a quad | triples | bca937f | now |
| --- | --- | --- | --- |
| SPO, SOP and PSO | 8.6 | 15.2 | 11.1 |
| OPS, OSP and POS | 7.6 | 14.3 | 14.3 |
| with the dictionary | about 21 | 34 | 30 |

The column now has runs, and a table of the block's graphs. The aim was 26, and I expected the table to help on the object's side. It gained nothing there: the subjects of one block of objects are of unrelated graphs,
and one of 100,000 graphs takes 17 bits, against the 18.5 that are stored. Reaching 26 would take leaving the graph out on that side, and asking the subject's shard for it. Data whose subjects sort as their graphs do should fare better, and was not measured.

## Replacing a graph, again

Medians of 40 requests with 1,000 triples, in ms, on a busy machine and with the data in memory:

| | `PUT`, all terms new | `PUT`, terms known | `GET` |
| --- | --- | --- | --- |
| one node, 300 million triples | 14.6, 17.8 | 4.4, 4.7 | 4.6, 4.8 |
| six nodes, 25 million | 15.9 | 9.5 | 6.1 |
| six nodes, empty, while profiled | 13.2 | 11.8 | 6.3 |

The store's size no longer shows, but **10 ms is missed when the terms are new.** In the last row the log took 5.7 ms of a write, and look-ups 0.8. Waking threads is a sixth of the profile, and no function of ours has 3%.
So it is the cost of [any write](group-commit.md) of that size, and nothing was changed.
