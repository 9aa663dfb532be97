# The failures of scale

Hub terms, hop blow-up, slow shards, memory and overload each have a scenario, which prints every figure beside
its target:

    hexad bench --triples 200M --endpoint URL,URL,… --record FILE --scenario hubs|hops|slow-shards|memory|overload

| set-up | nodes | graph | machine, shared with the client |
| --- | --- | --- | --- |
| **wide** | 300 of 256 MiB; 100 shards; 12 endpoints | 200 million triples | 24 cores of one machine, whose other 8 did other work |
| **one zone** | 100 of 256 MiB; 100 shards, one copy | 200 million triples | an 8-core VM |
| **small** | 12 of 128 MiB; 4 shards | 100 million triples | an 8-core VM |

Figures are from 4f85901 unless they name another commit. VM speeds vary by a third within an hour, and each figure is from one
run unless more are shown.

**Missed:** the bytes of "gene to disease"; 80% of the best throughput, in one run of three; and, on 300 nodes, the limits of
short queries beside hogs, and at times the p99 with three slowed nodes.

## Hub terms

| | wide | one zone | one zone, without hubs | target |
| --- | --- | --- | --- | --- |
| rows that two type patterns add to a star's | 0 | 0 | 0 | 0 |
| counting 4.7 to 4.9 million papers: ms; nodes at work | 18; 100 | 16; 100 | 40; **2** | all shards |
| grouping a star over them by year: ms; rows shipped | 70; 16,216 | 119; 16,216 | 335; 16,216 | only partial aggregates |
| bytes on the fullest node, over the mean | 1.03 | 1.02 | 1.13 | 1.5 |
| an object that gets 200,000 edges by live writes: wrong counts; the slowest, ms | 0; 153 | 0; 156 | not spread | no pause |
| a subject with 5 million edges, counted exactly: joined with that object, ms | 256 | 324 | 260 | works |
| one popular constant: the busiest zone's messages, over the mean | 1.03 | | | shared |

All one-zone figures are from builds at or just before 8d8dd91. The one without hubs had the loader's `HUB_QUADS_MIN` and the setting `hub_entries_min`
out of reach. At this size hubs matter little to balance, or to the main job (a p99 of 126 against 142 ms at 40 queries/s). A class is on
one shard without them, and that shard's part grows with the cluster. The 16,216 rows are 60 years from each of 100 shards, counted on each of
up to three legs; the scenario's bound was raised to match when rows began to travel through [cells](../cells.md), and somebody else reviewed that.

## Hop blow-up

Wide; means over 20 genes, with 79,000 paths from each.

| | figure | target |
| --- | --- | --- |
| "gene to disease": a forward pipeline ships this many times more bytes | 2.5 | **missed** (10) |
| the same for one query: least, median, greatest | 1.0, 5.2, 28 | |
| the query written backwards: bytes, over those as written | 1.01 | met |
| counting paths: rows shipped for each distinct node reached | 2.86 | met |
| "evidence count": bytes that go to the entry node | 1.6% | met (5%) |
| "all paths": messages for each shard | 13.3 | met (15) |
| lookups and compound stars: nodes touched beyond one for each term | 0 | met |
| all 2,842,007 triangles of the graph | exact, 1.9 s | met |

This page once gave 8.6 for the first line. That was wrong: the query that stood for a forward pipeline also fetched text, which tripled
its bytes. The mean is made of popular diseases, whose end of the chain is not selective. On 8 shards, where a filter is cheap to send to
all, the ratio of medians was 21. Both are in [journal/join-order.md](../join-order.md).

| exchange among 100 shards | "all paths": messages for each shard | "gene to disease": kB |
| --- | --- | --- |
| direct (9854432, patched) | 170; the main job collapses at 100 queries/s | |
| through relays (f6f012b) | 19.8 | 844 |
| the same, with rows packed tighter (323587d) | 19.9 | 461 |
| **through the heads of cells** | 13.3 | 858 |

Cells spend bytes, mostly within a machine, to save messages. [Their journal](../cells.md) confirms the choice on real machines.

**Our counts against the kernel's.** For all triangles on the one-zone set-up, `explain=analyze` gave 290,590,868 bytes, and the
transport's counters 294,245,173. `/proc/net/dev` gave 309,786,780 in 295,286 packets, which is 294,431,908 without 52 bytes of headers
each. `explain` counted 151,597 messages and the transport 168,801: `explain` leaves out pings, the end of the attempt, and the cluster's
own traffic. For "all paths" on the wide set-up the two differ by 3%.

## Slow shards

Wide, with `--rate 100 --duration 20 --warm-up 6 --victims …` and 50,000 triples/s written. The fault begins with the measured
window. A slowed node runs for 2 ms in every 40. The three victims are in different zones. The p99 in ms, with misses in bold:

| | traffic seed | healthy | limit | 1 frozen | 3 frozen | 1 slowed | 3 slowed |
| --- | --- | --- | --- | --- | --- | --- | --- |
| d5fc52e | 1 | 85 | 269 | 102 | 263 | 114 | **297** |
| | 2 | 83 | 266 | 107 | 160 | 103 | 264 |
| | 3 | 106 | 311 | 93 | 226 | 98 | stopped by mistake |
| its parent, but for ceeacdb and 0d5d366 | 1 | 86 | 271 | 140 | 164 | 115 | 252 |
| | 2 | 79 | 258 | 114 | 160 | 121 | **309** |
| 617960e | 1 | 94 | 287 | 96 | 266 | 109 | 265 |
| | 2 | 136 | 373 | 240 | 216 | 198 | 279 |
| | 3 | 130 | 359 | 112 | 259 | 88 | 314 |
| 4f85901 | 1 | 84 | 268 | **1,011** | **230 got a 429** | 148 | 247 |
| | 2 | 80 | 260 | 120 | 153 | 159 | **282** |
| | 3 | 110 | 320 | 129 | **976** | 97 | 312 |

The first five rows struck nodes 61, 125 and 189, which may not be those of the older rows.
**Three slowed nodes miss the limit in about half the runs.** They cost no more than they did, but the limit follows the healthy p99, which has fallen.
[The cause is known](../slow-shards.md#slowed-nodes-are-forgiven-too-soon), and not mended.

At 4f85901 a query left its zone after one failure, and so met each zone's frozen node in turn; 617960e mends that. During the two misses of
seed 1 a compiler was also running on the cluster's cores. No other run had an error, and none a wrong answer. The margin is thin: seed 1 at
617960e would pass the earlier, lower limit by only 2 ms.

**Repeated work.** No attempt was repeated in any of the six healthy runs (the target is 5%). At three times the servable rate there were
0.17 for every hundred answers on the wide set-up, and none on the small one.

The alternatives, at 9854432 with the 300 nodes on three VMs ([journal/slow-shards.md](../slow-shards.md)):

| | healthy | 1 frozen | 3 frozen | 1 slowed | 3 slowed |
| --- | --- | --- | --- | --- | --- |
| **fail early and run again** | 474 | 404 | 452 | 481 | 495 |
| hedge in another zone | 461 | 693 | **1,149** | 507 | 498 |
| no pings, only the transport's 3 s of silence | 510 | 606 | **3,092** | **1,222** | 554 |

## Memory

Small, with `--write-rate 0 --rate 40 --duration 60 --warm-up 0 --param timeout=600 --timeout 610`. A separate process read each node's
`RssAnon + RssShmem` every 20 ms, ready to kill any that passed 128 MiB. The most that it saw was 62 MiB, and 85 under overload.

| alone | f6f012b | now, in two runs |
| --- | --- | --- |
| three type patterns on one subject, grouped: 1.6 billion rows | 422 after 117 s | 422 after 125 and 91 s, for the size of its answer |
| all 100 million rows sorted, with `OFFSET 50000000` | 422 after 22 s | 422 after 1.4 and 1.4 s |
| `DISTINCT` over them | 7.4 s | 7.2 and 6.2 s |
| `GROUP BY` over them | 20 s | 24 and 22 s |
| a cross product | 422 after 69 s | 422 after 6.6 and 3.1 s |

| fifty of those at once | f6f012b, with `timeout=120` | now, in two runs | target |
| --- | --- | --- | --- |
| finished; got a 422; timed out | 0; 12; 38 | 20; 30; 0 in both | none times out |
| seconds until the last ended | | 403 and 298 | |
| tasks and spill files left | no task | none | none |
| beside them, p99 in ms: compound stars | 549 | 47 and 39 | 100 |
| lookups | 480 | 40 and 39 | 100 |
| "all paths" | 92,611 | 915 and 840 | 2,000 |
| the slowest other class | 13,667 | 332 and 174 | 1,000 |

The hogs are more work than eight cores can do in 120 s, so with that timeout some would still get a 504. "All paths" is slowest in the
hogs' first seconds; on builds just before this one it took 2 to 3 s then. [journal/hogs.md](../hogs.md) has each mechanism's part.
Clients that hang up or stop reading are in `tests/tests/interface.rs`. Clients taking turns is shown by unit tests only: here all queries
came from one address.

**On the wide set-up the short queries miss their limits.** The 300 nodes shared one disk, so each had `spill_bytes_max` of 32 MiB. Of the
fifty hogs, 49 got a 422 and one a 429, all within 46 s, and no node passed 43% of its budget. But compound stars had a p99 of 1.7 s, and
61 or more of about 1,600 queries got a 429 at the zones' gates. We have not looked into why.

## Overload

The scenario searches for the highest rate at which the p99 stays under a second with 50,000 triples/s being written, in steps of
`--duration 10 --warm-up 2`, and then offers three times that. No node passed its budget, every failure was a 429, and no write failed.

| | highest rate | still served | triples/s written | wait for a 429: p50, p99 in ms | p99 of answers, s |
| --- | --- | --- | --- | --- | --- |
| small, three runs on one growing store | 376/s | **71%** | 50,000 | 13, 69 | 1.7 |
| | 322/s | 83% | 50,000 | 13, 110 | 1.6 |
| | 216/s | 107% | 50,500 | 14, 93 | 1.8 |
| small, f6f012b, when the VM was slower | 182/s | 90% | **18,500** | | |
| wide | 257/s | 188% | 50,300 | 88, 909 | 5.7 |

The target is 80%. Why the first run fell short is not known: the store grows during the search, and a profile under overload looks like one at
the limit. Measured from outside, the VM was at 79% of its cores in one reading during these runs.

The wide cluster passes 100% because its gates
refuse only wide queries, so what it answers is cheaper than the mix; that figure says little.

Old and new admission in turn on one small store, offered 600 queries/s (f6f012b against a build just before 736d794; two runs each):

| | answered/s without writes | with writes | triples/s written | wait for a 429, p50 in ms | p99 of answers, s |
| --- | --- | --- | --- | --- | --- |
| 80 places, and a queue that times out | 186, 159 | 159, 131 | 13,100, 11,100 | 645, 649 | 16.3, 16.4 |
| **few places when busy, and refusal on arrival** | 198, 202 | 138, 137 | 49,200, 50,000 | 21, 23 | 3.1, 2.3 |

See [journal/overload.md](../overload.md).

## Writes and repair

At 9854432, on one VM with the client, over 100 million triples.

- `--mode peak-writes --writers 64 --duration 30` on 6 nodes of 2 GiB: 482,000 triples/s, with a p99 of 139 ms. The nodes kept
  7.2 of the 8 cores busy, so the machine was the limit. That is 15 µs for each triple, with three copies.
- The main job at 200 queries/s on 12 nodes of 1 GiB, for 30 s: a p99 of 49 ms. The same while a node was killed, emptied and
  rebuilt: 47 ms, with no errors. Its shard of 600 MB was copied in 16 s.
