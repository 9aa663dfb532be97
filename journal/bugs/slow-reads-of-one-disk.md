# A disk whose reads are slow, but end within a second, makes the queries of its zone time out

Status: fixed

Found by: not recorded. It came up while the listed bugs were fixed and checked.

**How it showed.** In a variant of [G1](g1-stalled-disk-stops-its-zone.md), on six real nodes. Each read of node 2's disk took 0.7 s. At node 5, in the same zone, three scans in a row got a 504 after 15 s, although two other
zones held the shard. That breaks P54, by which a slowed node costs the other nodes' clients no error.

**Cause.** A node told its peers of its disk only while one read had been blocked for a second. A scan makes hundreds of reads.

**Fix.** It also does so once four reads or spills, one after another, have each taken 100 ms, and until 2 s after the last. Its peers then hedge and go round it, as for a replica that lags. It stays ready, so disks that are all slow
make no shard unreachable. In the same case the first scan now took 3 s, and the rest no time.

**Cost.** One more reading of the clock for each read that misses the page cache. Queries try a slow node again after 2 s, and one of them then waits for four reads.

**What it leaves.** Splits and loads still go at the pace of such a disk. They get no error for it, and no promise bounds their time.

**Test.** repair: `queries_go_round_a_node_whose_reads_are_slow`, which fails without the fix.

**Attempts to break it.** Every read on all six real nodes took 120 ms. Three queries ended as they did on `51750b2`, and in the same time: one scan timed out, and the others were exact. Writes went on.
