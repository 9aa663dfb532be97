# A billion triples in one replica, and updates of 100 million

A quiet machine with 32 cores and 128 GiB, without LTO. The page cache could hold all the files.

## One replica

`scripts/bulk-times HEXAD save 1000M`, and then `restore`: one node of 8 GiB, founded with one shard, with the backup on the same disk. The loader's files were in memory, and the generator ran beside it.

| | a8a1560e | with [the restore in ranges](../backups-by-files.md#one-large-shard) | target |
| --- | --- | --- | --- |
| load, to 21 GB | 327 s | 309 s | |
| backup by files; again after one write | 58 s; 29 s | 65 s; 30 s | 3 minutes: met |
| restore | unfinished after about seven minutes, on one thread | 61 s and 59 s | 3 minutes: met |
| restart after a clean stop | 0.4 s | 0.4 s | |
| `COUNT(*)`, just after it | under 0.05 s | 0.2 s | |
| the main mix at 200/s for 30 s, without writes | p99 73.5 ms, on 2.4 cores | p99 63.7 ms, on 2.4 cores | |

The last three rows are of the loaded store on the left, and of the restored one on the right. Each time 220 answers were checked, and none was wrong. No measured query failed,
but the restored node refused 11 with a 429 in the ten seconds of warm-up after its restart.

**Repair.** A second copy of the 21 GB, which is fetched as a lost replica is, served after 88 s, with its node's start (`scripts/bulk-times HEXAD repair 1000M` on 5649e205, once, after a load of 355 s).
The default pace of 256 MiB/s accounts for 82 s of that. The target of 10 GB in 90 s is met.

At the first try that copy never began. The backup had left 37 GB free, and a further copy is made only where there is room for twice its size. Nothing said so; 30 million triples on a small disk showed it.

## Large updates

One run on a8a1560e. `taskset -c 0-15 scripts/bulk-times HEXAD updates 100M`: six nodes of 1 GiB. Each update is one commit with a key, and the counts after the first two were right.

| | seconds | million triples a second; the target is one |
| --- | --- | --- |
| `COPY` of 100 million | 50 | 2.0: met |
| `DELETE WHERE` of 100 million | 53 | 1.9: met |
| `INSERT WHERE` of 3 million, each with a new term | 4.9 | 0.6: **missed** |
| `PUT` of 10 million | 15 | 0.7: **missed** |

The node that took the requests used 563 s of CPU and 617 MiB at most. Each of the others used 61 to 78 s.

On 5649e205, after [the work on new terms](../large-updates.md#new-terms), once, and from a graph of 10 million: `COPY` and `DELETE WHERE` ran at 2.0 million a second. The `INSERT WHERE` took 3.7 s and the `PUT` 13.6 s,
which is 0.81 and 0.74 million a second: both **still missed**. So the one parser was not what held the `PUT` back. Its upload, its numbering and its sort follow one another, and were not timed apart.

## Beside the main job

`DURATION=15 ADDED=8M taskset -c 0-15 scripts/bulk-times HEXAD beside 30M` on 5649e205, once: six nodes of 4 GiB and the client on 16 cores, with 200 queries and 50,000 written triples a second.
Every class kept its limit, no request failed, and none of 2,210 checked answers was wrong. The first three fill only a part of the 15 s. [On three cores large updates break the limits](../large-updates.md#beside-the-main-job).

| beside | it took, s | queries' p99, ms | writes' p99, ms |
| --- | --- | --- | --- |
| nothing | | 34 | 33 |
| a backup by files | 1.7 | 32 | 35 |
| a killed node that rebuilds its replica | 3.4 | 34 | 38 |
| a load of 8 million | 3.1 | 41 | 43 |
| a `COPY` and a `PUT` of 8 million each | 16.1 | 66 | 59 |
