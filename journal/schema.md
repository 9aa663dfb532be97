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

By `scripts/trust-costs`, on six nodes of one idle machine, the description of 100 million triples takes 1.4 to 1.6 s, and 2.3 s the first time. **That misses the aim of one second.**
It is 225 sampling queries, six at a time, and 6 MB of N-Triples. A million triples, all joined, take 1.0 s. Neither has been profiled. Data in named graphs was not timed, and there a count must drop duplicates.

A first version had no bound on the links of a small store. On 300,000 triples a node of 256 MiB refused it, so it now has the commonest 10,000.
