# Runs in pieces

**Problem.** At 40 billion triples a shard had 10.8 GB, on a disk of 24 GB, and the default split it at 8 GiB. A run was one file, so a merge needed room for
its whole list, and a split for 2.35 times the shard. More shards are no way out: every one costs each wide query a task. The aim was shards of 64 GiB in 1.3 times their size.

## Merges

| option | why not |
| --- | --- |
| Cut the output, and publish it all at the end | The peak is the largest list. That is a fifth of the benchmark's graph, but the dictionary can be nearly all of a store. |
| Fixed key ranges, each with its own list of runs (PebblesDB's guards) | Every flush would write a file for each range, and a bulk load's files span them all. |
| Levels, as in LevelDB | It rewrites several times as much, and the dictionary's inventories and the order of age both rest on merging whole neighbours. |
| Publish each piece, and let inputs and output overlap | As the newest layer, an output that has dropped a spent tombstone lets the old insert show. As the oldest it is right, if pieces are dropped oldest input first; but then sixteen equal inputs hold back 136 pieces. |
| **Publish each piece, and give the inputs a floor** | Chosen. |

These were weighed on paper, and only the last was built. A piece is an ordinary run file, so checksums, scrubs, copies and repairs work on it as before, and old folders are
runs of one piece. The manifest gains three fields. A merge keeps no state on disk but the floor: after a crash the planner finds runs that have one, and goes on. That is the same
code that resumes a merge which had to wait, so it runs often.

A piece is a 64th of its store, from 2 to 256 MiB. A merge holds back one piece of each input, so the widest needs a quarter. Pieces grow beyond that if they would take over a sixteenth of the
node's open files, which counts all its stores.

The dictionary is cut between buckets, since both its tables are in their order. An inventory says which stretch of arrivals a run holds; a piece holds that stretch within a range of buckets.
That stays true only if a half-done merge is finished before its runs join any other, so the planner treats runs with a floor as taken.

## Snapshots

A snapshot keeps its files open, so a query of ten minutes can outlast a rewrite of the whole store. Snapshots could move to the new files, but a scan in progress cannot, and every
seek would take a lock. So merges wait instead: once a sixteenth of the store is deleted but open, only the young runs are merged. At most twelve runs of a list are left alone, or
loads and writers would come to wait for a query. A lent checkpoint counts in the same way.

## Splits

The halves interleave in every block, so [linking and filtering on reading](moving-shards.md#splits) was turned down before. Giving up the whole's files as the halves are written
cannot work either, since the whole serves until the swap, and old queries for ten minutes after.

What does work is to have the *whole* read the halves' files. A merge with two outputs, one for each half, leaves two runs with no quad in common, which is a legal list. It goes a piece at a
time like any other. The halves then link the pieces that are theirs, and write only the young runs again. A split that is called off needs no undoing.

I first meant to record which runs had been separated, and for which hubs. Instead `derive` reads each piece and links it only if it wants all of it. That costs a read, and no mistake in the
separation can give a wrong half. One catch: the deleted entries of a hub that has spread belong to neither half, and a single one would keep a piece from being linked. They now go to the nearer half.

The price is that a parent is no longer a second copy of its halves. Two tests that overwrite the parent's files showed that as soon as pieces were tiny. And large merges wait until the parent is deleted.

## Memtables that snapshots keep

`needs_flush` looked at the whole pool. Under overload, memtables that were flushed long ago but kept by queued queries held it over half, so every 32nd of the pool made seven files,
which the next snapshots kept open. It now counts only what a flush can free. While a quarter of the pool is pinned, large memtables are also not merged, since snapshots would keep both copies,
and a commit overdraws the pool before it flushes. My first version took all of the pool that no store had for pinned; four tests that hoard that memory failed, and it is now counted exactly.

## What it gains and costs

Real processes on a busy machine, once each. `scripts/shard-costs` counts a linked file once, and those that are deleted but open.

| | data | peak | |
| --- | --- | --- | --- |
| a split, before (6b40646) | 625 MB | 1,273 MB | 2.04 |
| a split | 340 MB | 365 MB | 1.07 |
| a split of a loader's uncut files, beside queries and writes, on a disk of 164 MB | 126 MB | 144 MB | 1.14 |
| merging two equal loads | 416 MB | 430 MB | 1.03 |

On that disk of 164 MB, a node also repaired the loss of its largest file, and of a file of its dictionary.

`measure live` on 10 million triples, old and new side by side, three times: merging takes 7% longer (1,720 to 1,950 ns a triple, against 1,590 to 1,830). Applying and flushing are the same. A seek of one key takes 2 to 4% longer,
and batches are within 4% either way. Looking up one term takes 12 to 24% less, which I did not expect and have not explained. The store is 0.02% larger.

## Found on the way

- Separated runs span the same commits. A merge may raise stamps only to before the first commit of *all* later runs, not just the next; and merging one of them alone for its tombstones would drop none, for ever. Both by reading.
- The simulated disk counted each hard link as a copy.
- A store's size after a split is not exactly what it was before. My first test cut sequential ids by the wrong column, which packed so much worse that the disk filled.
- I planted four bugs, and two survived. A scan that ignores the floor within a block is wrong only once a tombstone has been dropped there, which random histories hardly ever do; it has a test of its own now.
  The other, settling against only the next run, still has none.

## What remains

- The split of a large shard uses one core, and loads wait until it ends. Its lists could be separated side by side.
- The files that snapshots keep open are fewer, but have no hard bound.
- A repair writes the whole dictionary again if one piece of it is gone, although only that piece's buckets need it.
- Nothing here has run at 64 GiB.
