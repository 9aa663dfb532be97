# Capacity: from 2 billion triples to 40 billion on 400 machines

The measured figures are from [the runs at scale](scale.md). **Everything in the last column is arithmetic, not
measurement.** It assumes one node on each of 400 machines in three zones, and the benchmark's graph and traffic.

| | measured | at 40 billion on 400 machines |
| --- | --- | --- |
| disk for one copy | 18 bytes a triple at 30 million in 2 shards; 29 at 500 million in 75; 31 at 2 billion in 325 | about 40, since ids get longer: 1.6 TB a copy, **12 GB a machine**. Allow twice that, for merges and splits. |
| shards | one for each node of a zone | 133 at first. At 12 GB they pass `shard_bytes_max`, and become 266; raise it to keep 133. |
| memory | with 7 GB of data and 1.7 GB of memory, page cache included, three 4-core nodes served 212 queries/s for 20 s, and not quite 200 for minutes | the same share is 3 GB a machine. With 16 GB, all of the data stays in the page cache. |
| loading | 50 million triples on each 4-core machine in 1.6 to 3.5 minutes, all at once | 100 million each: about 5 minutes if nothing else limits it, with 6 GB of temporary files. The log takes 3 records for each loader and shard: 160,000, against the 39,000 measured. |
| messages for a five-hop chain | 13.6 for each of 325 shards, mostly within a machine | about 1,800 at 133 shards, and all between machines. They follow the shards, not the triples. |
| the log's fan-out | 975 replicas, in rounds at least 60 ms apart | 400 replicas, in rounds 53 ms apart: 7,500 notices/s, from 35 relays. |
| the log's writes | 50,000 triples/s, acknowledged in 126 ms at the 99th percentile | the same: one leader's work does not depend on the size of the graph. |
| connections | 380 sockets a node | at most about 400: two directions to each node of a zone, and some for pings. |
| repair | begun 123 s after a machine died (`dead_after` is 120 s), and done at 161 s, under load | one 12 GB shard from one peer at `copy_bytes_per_second` is 4 minutes more. It needs a node of that zone with room. |

In nodes, shards and messages, 400 machines are a *smaller* cluster than the 1,000 nodes that were measured, and
each node has 25 times the cores. What was not measured is both at once: 300 million triples on each of hundreds of nodes.

## What breaks first

1. **The work of a wide query follows the shards.** It wakes every shard's process several times, however few rows it finds there. More
   machines then add work nearly as fast as they add cores: 4.3 times the shards gave 2.1 times the queries. Prefer few large nodes to many small ones.
2. **The slowest machine.** A wide query waits for every machine of its zone. A machine that is merely half as fast is not avoided, and
   [gates](../gate.md) refuse what their zone cannot serve without passing it to another.
3. **Repair time**, which follows the size of one shard, because one peer sends all of it. Beyond about 25 GB a
   shard, it passes ten minutes.
4. **The one log.** Every written triple passes through its leader; see [the commit path](../commit-path.md).
5. **Buckets.** There are 4,096, so a cluster cannot use more than 12,288 nodes in three zones, and shards become
   uneven well before: at 325 they have 12 or 13 buckets.
