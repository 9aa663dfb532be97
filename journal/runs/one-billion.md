# A billion triples in one replica, and updates of 100 million

One run each, on a quiet machine with 32 cores and 128 GiB, without LTO, on a8a1560e with today's script. The page cache could hold all the files.

## One replica

`scripts/bulk-times HEXAD replica 1000M`: one node of 8 GiB, founded with one shard. The loader's files were in memory, and the generator ran beside it.

| | measured | target |
| --- | --- | --- |
| load | 327 s; 21 GB | |
| restart after a clean stop | 0.4 s | |
| `COUNT(*)`, just after it | under 0.05 s | |
| the main mix at 200/s for 30 s, without writes | median 3.0 ms, p99 73.5 ms, on 2.4 cores; no error; 220 answers checked, none wrong | |
| backup by files | 58 s; 29 s again after one write, with 13 KiB new | 3 minutes: met |
| restore | **unfinished** when the run was stopped at 890 s. The timed steps before it add up to 455 s, and the oracle's time was not noted | 3 minutes: **not met** |
| repair | not reached | |

**A shard was restored on one thread.** The earlier estimate came from eight shards, which hid that. The dictionary and the six orderings are now written by up to four threads, within the memory that backups had before.
For 20 million triples, on eight cores that other work kept busy, that took a restore from 10.4, 8.7 and 11.8 s to 5.7, 8.4 and 9.6 s, in turn. The old binary had thin LTO, and the new one none.
Those threads have a low priority, so this says little of an idle node. The billion was not run again.

## Large updates

`taskset -c 0-15 scripts/bulk-times HEXAD updates 100M`: six nodes of 1 GiB. Each update is one commit with a key, and the counts after the first two were right.

| | seconds | million triples a second; the target is one |
| --- | --- | --- |
| `COPY` of 100 million | 50 | 2.0: met |
| `DELETE WHERE` of 100 million | 53 | 1.9: met |
| `INSERT WHERE` of 3 million, each with a new term | 4.9 | 0.6: **missed** |
| `PUT` of 10 million | 15 | 0.7: **missed** |

The node that took the requests used 563 s of CPU and 617 MiB at most. Each of the others used 61 to 78 s.
