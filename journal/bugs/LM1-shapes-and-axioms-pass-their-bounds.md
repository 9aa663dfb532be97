# Shapes, axioms and the schema passed their bounds of memory and time

**Found by** the independent test under stress (LM1, LM2, LM3, LM6, LM10).

| how it showed | cause | fix |
| --- | --- | --- |
| 195 KB of shapes took a node of 1 GiB to 1.9 GiB. | Each shape had its own copy of a list, and the route reserved a fixed multiple of the document. | Lists are shared. All that the reader copies goes through a budget. A constraint's query is written only when it is to be run, so 1,200 shapes with one list of 2,500 codes now get their report on a node of 128 MiB. |
| A validation with `timeout=1` computed for minutes. | Each `rdf:type` triple walked the hierarchy anew, on a thread that nothing stopped. | The members of the shape classes are found once, and a node's properties by binary search. The budget's reserve refuses once the request has ended, and is also asked after work that takes no memory. Reasoning's does the same. |
| `explain` with `infer` took 216 MiB for 100 axioms. | Escapes made each seven times as long, uncounted. | Listed terms are cut at 300 characters, and counted. The rows of `/shacl`, `/mcp` and the schema had the same gap, and now count as they are spelt. |
| After a small `PUT`, up to 40% of the queries with `infer` failed. One client's `at=` did the same. | Each query that missed the cache read all 100,000 classes, and each key had one entry. | One request reads while the others wait, and up to three past snapshots are kept beside the latest, and give way first. |
| Twelve requests for the schema took 200 s of CPU, and one was answered. | Each held its rows and repeated the query that found no memory. | They take turns before they hold anything. Each client has one place in the queue, and `exact=true` has a queue of its own. |

Reading the code showed one more: in any syntax but Turtle, the schema repeats its own address for each entry, and a client can make that long with a header. It is counted now.

The server and the node each had a reader for several queries on one snapshot. They are now `hexad_node::Reader`.

**Costs.** A schema may wait for others. Ontologies under 256 KiB are still read by each request that lacks them, since under a stream of `PUT`s each query has another snapshot, and turns would allow only about a hundred a second.

**Tests.** `tests/tests/memory/shapes.rs` and `ontologies.rs` have the cases, and watch the node's CPU after a timeout and after its client has left. `semantic_fuzz.rs` sends seeded random shapes, ontologies, schemas and calls of `/mcp` to a node of 128 MiB.
All eight fail with 14e1b461. Their measure includes the program's mapped code, which is 60 MiB in a build for development, and with that the seed 99 reached 153 MiB. Without the code, the seeds from 90 to 250 reached at most 95 MiB, and those of the shapes up to 330 at most 60.
