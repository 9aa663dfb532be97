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
A planted bug in the recheck below is caught by 26 of 40 seeds.

## What went wrong

**A large update never committed on a busy machine.** The first version left its reads to the leader, which forgets at each election and doubts every bulk load. On three cores the update's own sort
made the leader late, the leader handed over every few seconds, and an update of a million triples got a 409 after 40 attempts, with no other writer. The simulation had not shown it, since its updates last milliseconds.

| option | |
| --- | --- |
| Replicate when each graph was last written. | It adds to every entry and to the voters' state, and is still coarse. |
| Have the leader confirm the reads every half second. | A new leader reads back only 2 MB of the log, and numbering terms writes more than that between two. |
| **After a conflict, ask the shards.** | Chosen. Each looks at its entries and clears since the snapshot, in the pieces that are that young. If none matches, the reads get the new snapshot. It is exact, and costs nothing without a conflict. |

**An update waited for memory that its own query held,** until its timeout. It now takes half as much if it must, and gives up the attempt after a second.

We also ran every other scenario of the simulation once with `logged_quads_max`, on 40 seeds. Four fail in their own assumptions: three expect a recovery from one cut-off zone to reach whatever its log holds, and one expects
the layout to come to rest. Such a zone lacks the files of a large update as it would a load's, and the recovery says so. Two zones could always recover every acknowledged write.

## Figures

Nodes of 1 GiB on three cores of a busy machine, once each. Each had one thread for sorting.

| | time | CPU of the node that took it |
| --- | --- | --- |
| `COPY` of 10 million generated triples, six nodes | 17 s | 16 s; each other node 0.5 to 1 s |
| `DELETE WHERE` of those | 14 s | 14 s |
| `COPY` of 30 million, three nodes in one zone | 25 s | |
| `INSERT WHERE` of 100 million pairs, six nodes | 236 s | 245 s, and 127 MiB at its peak |

The spool takes 10 to 17 bytes a triple. In the first row sorting batches is a quarter of the CPU, and merging, encoding runs and decoding the spool are most of the rest.
Six sorts of 100 million entries at about 100 ns each would be 60 s of CPU, so the last row is four times from that: its 16-way merges compare one entry at a time.
On 16 cores a node of six has six threads for sorting, which by these figures gives over a million triples a second. [It does, unless the terms are new](runs/one-billion.md#large-updates).

## New terms

An update with new terms ran at 0.6 to 0.7 million triples a second on 16 cores. I suspected two threads: the one that parses a document had 22% of a `PUT`'s CPU, and the leader's numbers every term.

- **N-Triples and N-Quads are parsed by up to four threads.** The reader offers each block to the others, and parses it itself if they are busy. Turtle cannot be cut, and keeps one thread.
- **The leader's table of recent terms keeps 32 bits of each hash.** Half of that thread's time was cache misses on text, for near misses and whenever the table grew.
- **A large update's new terms pass the entry node's cache by.** Evicting for them took 6% of all CPU. My first version did so for any write of over 2,048 new terms; two tests showed that a writer who uses them again needs them.

On three busy cores, twice each in turn, these together took an `INSERT WHERE` of 3 million new blank nodes from 38.3 and 37.0 s to 19.7 and 20.1. A `PUT` of 3 million stayed at 5.2 to 5.8 s, since so small a node has one parser.
[On 16 quiet cores](runs/one-billion.md#large-updates) they reach only 0.81 and 0.74 million a second, so I was mostly wrong about the parser.

The log still carries every new term to six disks, and three replicas each compress it. Staging the dictionary as files, as a load does, would spare that, but needs the loader's sort of terms and its second pass after a race.

## Beside the main job

Sorting and parsing ran at the priority of short queries. They now run at that of merges, but not on their four threads, which they would hold for minutes.
This is `scripts/bulk-times HEXAD beside 5M`: a `COPY` and a `PUT` of 2 million triples each, beside 50 queries and 50,000 written triples a second, with six nodes and the client on three busy cores. Twice each, in turn:

| | the updates, s | queries' p99, ms | writes' p99, ms |
| --- | --- | --- | --- |
| no large update, once | | 50 | 43 |
| ordinary priority | 12.4, 12.6 | 432, 453 | 192, 269 |
| **low priority** | 15.3, 14.5 | 203, 197 | 114, 104 |

With so few cores the shortest classes and the writes still **miss** their 100 ms. The terms' way through the log is not lowered.

The price is starving on a machine that others keep busy: a test with 300,000 triples, which takes 13 s, once took 237. So only updates of about a million triples or more give way.
