# Updates of any size

## The problem

An update was one record of the log, and all of its changes were held in memory. On nodes of 1 GiB, one of 800,000 triples got a 422, and no record could pass 64 MiB.
A `COPY`, or a repair of one predicate, had to be a dump and a load, which is not atomic with what it read.

## Options

None but the last was built.

| | why not |
| --- | --- |
| Many records that prepare, and one that commits. | Every triple still passes through the leader, six voters' disks and the memtables. Replicas need a second kind of pending state, in every repair and recovery. |
| Send each replica its quads, and let it sort them. | It scales with the cluster, but sorts everything three times, and a replica that restarts needs its input again. Worth trying if one node's cores become the limit. |
| **The node that takes the update is a loader.** | Chosen. Staged files, zones, missed loads, recoveries and cleaning up are all there. |

## What loads lacked

| | |
| --- | --- |
| tombstones | All entries of an adopted file get one stamp, so deletes go into files of their own, and such a file's stamp is a delete's. That is one line for readers. Mixed files would have touched every scan. |
| a read set and a key | `Record::LargeWrite` is checked as a write is, and its entry is an ordinary load's commit, so the voters' state machine is unchanged. A step that must wait also makes an entry, which must then not use up the key. |
| more than one clear | An adoption now has a list. `MOVE` needs two. |

The leader forgets old commits exactly, and kept only their predicates. A `COPY` reads any predicate, so any steady stream of writes would have starved it. Reads of one graph are now also judged by that graph.

## On the node

- **No second run.** The sink of the `WHERE` clause holds solutions as before, and turns to the spool when their changes would no longer fit. To run again in another mode was simpler, but the engine has finished the whole query before it gives the first row.
- **Ids, not text.** From then on the engine gives ids, and fetches text only for columns that the query computed. A `COPY` never touches a dictionary.
- **No `DISTINCT`** where the pattern's solutions plainly differ. The sort removes repeats anyway.
- **Later operations win** by a step number that the sort carries, and later clears by a filter. An operation that might read the spooled changes is refused, since an overlay is held in memory.
- The sort is the one that repairs use: runs in the store's own format.

The setting `logged_quads_max` sends small updates this way. With it the whole simulation and the fuzzer of requests check this path against their oracles.
