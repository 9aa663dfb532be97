# At scale

## A thousand nodes on 40 machines

Forty virtual machines of 4 cores (AMD EPYC) and 16 GiB, in zones of 14, 13 and 13, each with 25 nodes of 256 MiB. The
five voters had 1 GiB. There were 325 shards, so one machine was spare. The client had 8 cores of its own and sent to
200 of the nodes. **Such machines vary in speed, by up to a factor of two**, and their traffic passes through tunnels
that use their own cores. Each figure is from one run.

```sh
# On machine I. cluster.toml has memory = "256MiB", voter_memory = "1GiB", shards = 325, and nodes = 25 for each machine.
hexad cluster up --dir /data --config cluster.toml --host HOST
hexad cluster init --endpoint http://HOST:7878     # once, when every machine's nodes run
hexad generate --triples 2G --part I/40 | hexad load --endpoint http://HOST:7879 -
# On the client, with --triples 2G --record writes --check 20 --endpoint …:
hexad bench --mode search --rate 400 --duration 15 --warm-up 5 --traffic-seed 61
hexad bench --duration 600 --warm-up 15 --traffic-seed 77
hexad bench --duration 60 --warm-up 10 --failover 0.5 --timeout 20 --start-at TIME --traffic-seed SEED    # each fault
```

The **final** runs are of 4f85901, and their faults of 617960e. The **trial** was on forty other machines, with 36dfa34 and its
[gates](../gate.md) set to the 20 places that they now have. **Before** is [the builds that collapsed](../exchange-at-scale.md).

| | target | final | trial | before | |
| --- | --- | --- | --- | --- | --- |
| loading 2 billion triples, three copies | 30 min | **207 s**; the median machine 125 s | 135 s on the one that we read | 141 s | met |
| 200 queries/s with 50,000 triples/s, 10 minutes | p99 1 s, every class within its limit | **p99 310 ms**, all within limits, no errors, 445 of 445 checked answers right | | 277 ms | met |
| the minute after a machine loses power | p99 2 s, no errors | **426 ms**, no errors | | 457 ms; or 496 errors | met |
| after one freezes | the same | **607 ms**, no errors | | 3,326 errors | met |
| after the leader's is cut off | the same | **865 ms**, no errors | 992 ms, no errors | 4,324 errors | met |
| a zone cut off | exact and available | **716 ms**; [2 queries never reached it](#faults) | 690 ms; 4 | 4,911 errors | met |
| full redundancy after a machine is destroyed | 10 min, under load | **161 s**, of which 120 are `dead_after` | 142 s | stalled | met |
| a star over the type predicate, aggregated | 500 million bindings in 60 s | 603,531,488 bindings in **1.4 s**; all 1,538 counts equal the generator's | | 6.9 s | met |
| highest rate with p99 under 1 s | 400/s | **375/s** | 500/s | 362/s | **missed** on the final machines |
| four times the machines, nodes and data | 2.8 times the rate | 175/s to 375/s: **2.1 times** | | 2.1 | **missed** |

The star was `SELECT ?c (COUNT(*) AS ?n) { ?x a lg:Entity, ?c } GROUP BY ?c`. The raw reports are in [results/scale](results/scale).

### The main job

![Ten minutes at 200 queries/s](results/scale/1000-main.svg)

| query | p50 ms | p99 ms | query | p50 ms | p99 ms |
| --- | --- | --- | --- | --- | --- |
| compound star | 26 | 81 | all paths | 363 | 1,420 |
| lookup | 22 | 68 | pipeline batch | 64 | 196 |
| papers on a compound | 27 | 139 | triangles | 23 | 68 |
| gene to trials | 105 | 291 | disease subtree | 41 | 167 |
| gene to disease | 106 | 319 | hub star | 65 | 388 |
| evidence count | 117 | 313 | writes | 61 | 126 |

By `vmstat` the machines that held shards were 24 to 53% busy, with a median of 40%, and four lost a tenth of their time or more
to their hosts. Measured from outside, in one reading over these and 24 other machines, the median used 52% of its cores, and the
fullest of these 54% of its memory, page cache included. Sampled every ten seconds, a typical node had 44 MiB of anonymous memory, and the
largest 126 MiB.

In the first 15 s of traffic on a cold cluster the p99 was 703 ms, where it had been 5.0 s. In the trial, one query on a gene with
millions of paths [failed every attempt](../cells.md#where-i-was-wrong) until it timed out. On 617960e it took 0.6 s, but that cluster was warm.

### The highest rate

![The search for the highest rate](results/scale/1000-search.svg)

**The slowest machine of a zone limits it.** Every wide query waits for all of a zone's machines, and no work moves to a zone that has
room. During the search the busiest machine reached 90% and the median one 67%. One of the final machines took 1.7 times as long to load as the
median; we take that for the difference from the trial, but the builds differ too. No step of the search kept every class within its limit, not even 200/s, as the later ten
minutes did.

Ten such machines (250 nodes, 75 shards, 500 million triples) reached 175 queries/s. Four times the size gives only twice that, because
a wide query still [wakes every shard's process](../cells.md#where-i-was-wrong), for a few hundred rows each. At the trial's
limit, hexad's own code had 46% of a busy machine, the kernel on its behalf 20%, and the tunnel 7%. No function had 5%.

### Faults

Each run was at 200 queries/s with the writes, and the fault came at its start. The client sends a request to another node as well
when one has not answered in half a second, and tries three at most. The seeds and settings are those with which the cluster used to collapse.

| fault | seed | queries | errors | p99 ms | writes' p99 ms | requests sent again | before |
| --- | --- | --- | --- | --- | --- | --- | --- |
| a machine loses power | 13874 | 11,766 | 0 | 426 | 175 | 166 | 304 |
| a machine freezes | 19829 | 11,658 | 0 | 607 | 253 | 407 | 24,305 |
| the leader's machine is cut off | 8914 | 11,816 | 0 | 865 | 912 | 562 | 23,254 |
| a zone with two voters is cut off | 15150 | 12,036 | 2 | 716 | 1,039 | 932 | 24,354 |
| a machine is destroyed (180 s) | 16078 | 35,836 | 0 | 554 | 213 | 765 | 71,281 |

![The leader's machine is cut off](results/scale/1000-leader.svg)

No checked answer was wrong (436 to 454 in each run), and no audited write was missing. The zone was cut off from the client too. For its two failed
queries, and four writes that had to be repeated, all three of the client's tries went to machines in that zone.

## Three nodes with more data than memory

Production nodes hold far more than the 6 million triples of those above. So three of the same machines each ran one
node with a budget of 512 MiB and all of 300 million triples: 7.0 GB. A control group held each node to a quarter of
that, page cache included, and it stayed at that limit. Loading, a third from each machine, took 138 s. Traffic began
two minutes later, when the three loads had been merged.

```sh
# On machine I, in a control group of 1,725,000,000 bytes. cluster.toml has memory = "512MiB".
hexad cluster up --dir /data --config cluster.toml --host HOST
hexad cluster init --endpoint http://HOST:7878     # once, when every machine's nodes run
hexad generate --triples 300M --part I/3 | hexad load --endpoint http://HOST:7878 -     # outside the group
# On the client:
hexad bench --triples 300M --record writes --endpoint … --check 20 --mode search --rate 100 --warm-up 10 --traffic-seed 52
hexad bench --triples 300M --record writes --endpoint … --check 20 --duration 180 --traffic-seed 51
```

| 4f85901, with 50,000 triples/s, one run each | |
| --- | --- |
| highest rate with p99 under 1 s, in steps of 20 s ([JSON](results/scale/3-search.json)) | **212 queries/s** |
| the step at 200 queries/s, early in that search | p99 376 ms, every class within its limit |
| three minutes at 200 queries/s, after the search ([JSON](results/scale/3-main.json)) | **3,319 of 35,790 queries refused with 429**; 49,850 triples/s written |

**So the main job is at the edge of these 12 cores, and does not hold for minutes.** None of 2,653 checked answers was wrong. In
the three minutes each machine read about 60 MB/s, and spent 45% of its time in hexad, 38% in the kernel and 3% waiting. Measured
from outside, two of them used 95% of their cores, and the third less. The limit is the CPU that each miss in the block cache costs.

Before [the cache was changed](../larger-than-memory.md), three other machines served 119 queries/s, and at 200 wrote only 20,400
triples/s. Machines differ too much for that to be a comparison. On a third, slower set, in turn on one store,
[f6f012b](results/scale/3-slower-before.json) reached 50 queries/s, and [the changes up to f87473c](results/scale/3-slower-after.json) 119.
Two minutes at 100/s, later and on a larger store, still had 22 refusals there.

## A thousand processes on one machine

This is the cheap way to see what grows with the number of nodes. It says little about speed: each node has less than
a hundredth of a core.

```sh
hexad cluster up --dir D --nodes 1000 --memory 128MiB
scripts/node-costs D 30
hexad generate --triples 2M | hexad load --endpoint http://127.0.0.1:7878 -
hexad bench --triples 2M --mode serial --rounds 5 --warm-up 0
```

The machine was a virtual one with 8 cores and 32 GiB, otherwise idle. Memory is `RssAnon` + `RssShmem`, and CPU is what `/proc`
charges to the nodes. Each figure is from one run of 4f85901.

| | target | fresh | after the load and the queries |
| --- | --- | --- | --- |
| until all are ready | 60 s | 6.8 s | |
| cores while idle | 2 | 1.5 | 1.2 |
| memory of an idle node: median, and most | 20 MB | 3.8 and 11 MB | 4.2 and 14 MB |
| threads of an idle node | a handful | 4 or 5 | 4 or 5 |
| open files of a node: median, and most | | 21 and 2,180 | 31 and 2,836 |
| `hexad cluster status` | 2 s | 0.3 s | |

Loading 2 million triples took 17 s. One at a time, on 334 shards, a compound star took 7 ms, "gene to trials" 100 ms and "all paths" 327 ms.
All 55 answers were right. At 20 queries/s with 5,000 triples/s the eight cores are overloaded: 92 of 855 queries got a 429, and every write committed.

**What still grows with the square.** Wide stages need about √n connections on each node. But small ones go straight to the nodes that they
need, so connections grow with the traffic of the last two minutes, towards every pair in a zone. After the ten minutes above, the forty machines had
380 sockets for each node, where they used to have 700. Idle ones take no CPU, and close by themselves. A voter has about 3,000, so the limit on
open files must be above that; `hexad cluster up` checks it. A node keeps one idle connection to a peer for each 32 KiB of its budget, or each 96 KiB with TLS,
and closes the quietest beyond that. So with TLS, a voter of 1,000 nodes should have 512 MiB.
