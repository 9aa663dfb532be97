# The schema

**The problem.** VoID said how large each class and property is, but not which class has which property. So the schema query of the SIB's `sparql-llm` found nothing, and neither did a newcomer.

The exact answer is a join of every triple with the classes of both its ends. In the benchmark's graph a thing has six classes, of 1,539, so that join has up to 36 rows for each link.

| way | verdict |
| --- | --- |
| Join everything | Up to a million triples, or with `exact=true`. |
| Keep the answer, and refresh it | It is a cache of results, and there would be one for each token's graphs and each snapshot. |
| Maintain counts as triples are written | A new type would have to visit all its node's links, on other shards, in the path of writes. |
| Sample the members of each class | It misses a rare property of a large class. |
| Sample the triples of each property | It misses a rare class that has a common property. |
| **Both samples** | Chosen. Only a rare pairing of a large class with a common property is missed, and nothing false is ever said. |

A sample is whatever a `LIMIT` finds first, so it leans to the low ids of a few shards. It gives no counts, and the answer says that it is one.
`/mcp` has no design of its own to speak of. It keeps no sessions, so any node takes any request. Its default graph is the union, since that is what its schema describes.

## Times

The first version took 1.4 to 1.6 s for 100 million triples, against an aim of one. On busy cores a third of that went on parsing its own Turtle, to write it again as 6 MB of triples.
And the 225 sampling queries were awaited by one task, so the entry node coordinated them all on one core.

Now Turtle goes out as it is written, 2 MB. Each query has a task, and one query finds the properties and datatypes of ten classes. The links keep a query for each class, since under a shared limit the large classes would crowd out the rare ones.
Both versions give the same 2,767 properties of classes, 1,920 datatypes and 20,194 links.

These are seconds on six nodes that share eight quiet cores. Each version was started three times, in turn, and asked four times for Turtle and then once for N-Triples, which the workbench takes.

| 100 million triples | | first after a start | later | N-Triples |
| --- | --- | --- | --- | --- |
| in the default graph | before | 2.01, 1.39, 1.25 | 0.86 to 0.97 | 0.88 to 0.94 |
| | now | 0.87, 0.67, 0.69 | 0.38 to 0.52 | 0.50 to 0.51 |
| in four named graphs | before | 1.45, 1.53, 1.65 | 0.92 to 1.12 | 0.93 to 1.00 |
| | now | 1.08, 1.00, 1.02 | 0.42 to 0.63 | 0.55 to 0.62 |

N-Triples still takes the long way, so the queries' part of the gain is about 0.4 s, and the Turtle's 0.1. The tasks and the tens were not timed apart in the server. Sent by a client, the tens halved the time of their queries.

**Two cases miss the aim.** With `graph=` for all four graphs it takes 1.2 s, and with a token that may read three of them 3.3 to 4.5 s. For such a token the counts are scans, and a sample's time grows with the size of its class.

`sparql-llm` 0.1.4 reads the description if that is given as its `void_file`. Given only the endpoint it finds nothing, since it looks in the data and in the service description. Its own query runs in rdflib, which took 6 s for 1,259 classes.

A first version had no bound on the links of a small store. On 300,000 triples a node of 256 MiB refused it, so it now has the commonest 10,000.
