# What one client can do to a node

**Problem.** One anonymous client could stop a node in three unrelated ways. A query with 30,000 repeats of one pattern held a thread for
35 s, past its timeout. Four sockets that announced large bodies and trickled them gave every update a 429, and 4,100 silent ones made
`/health` time out. And a query could starve itself: three `DISTINCT` aggregates over 75,000 rows got a 429 on an idle node of 256 MiB.

## Huge queries

Each step of a join walked all the patterns that were left, three times, and nothing in that loop ever returned to the executor.

| option | |
| --- | --- |
| A limit on the number of patterns | Generated queries do have thousands, and the next shape would need another limit. |
| Only yield | The timeout would hold, but a valid query would take minutes. |
| **Make it near-linear, and yield too** | Chosen. Yielding covers the shapes that nobody has thought of. |

Equal patterns are matched once. A group of more than 48 is put in a greedy order once, and the planner sees a window of it. Joins and
unions update what they know of their variables, and do not compute it again. The coordinator yields every millisecond once it has taken 64 steps,
so an ordinary query never does. A query of more than 16 KiB is lowered on a blocking thread, which looks at a flag between patterns.
On three nodes of the development build, the 30,000 repeats now take 0.07 s, and 100,000 different patterns 0.85 s.

Some things are still the product of two sizes, such as filters times patterns. They end at the timeout.

## Slow clients

| option | |
| --- | --- |
| A least rate for senders, as readers have | A client sends all but the last byte at full speed, waits, and connects again. |
| Grow the reservation as bytes arrive | Requests that each hold a part of what they need can wait for each other for ever. |
| A limit on connections for each address | All clients behind a proxy have one address. |
| **Spool the body first, and close the slowest when something runs out** | Chosen. Nothing is taken from a slow client while there is plenty. |

A body goes through the same spool as an answer, so it is in memory unless that is short. The price is one more copy of bodies over 16 KiB, which
was not measured. One mechanism closes connections for four resources: sockets, buffers, streaming queries and spool space.

Reading the code for that showed more of the kind. Every slow reader of a spool file was granted 256 KiB without asking. A long query waited in the
writers' line and kept their memory while it ran. A URL of 10,000 parameters took half a megabyte while its body was awaited.
And one client's slow requests could fill any line, so each client now has a quota of four fifths of it.

## A query that starves itself

Grouping reserved room for a whole batch of new groups, in every task at once. It now takes a batch in pieces that fit. `SERVICE` kept each answer, and
its product with the rows, until the next operator had read them, in every task at once. A node now makes four requests of a query at a time, and puts the
joined rows where they can spill. Besides, one query gets what it would merely like only up to 45% of the pool, and a need that fails is
a 429 only if others are to blame. The differential fuzzer's nodes are back at 256 MiB.

At first a query that held more than 45% of the pool got a 422 whenever the rest was held by requests' texts or updates, because nothing said
whose they were. A flood of long regular expressions showed that to be wrong. Now a query knows what its own request holds, and asks whether it would fit beside
only the caches and the scans. The blame is still a judgement in one case: the scans of all queries count against one that holds more than 45%.

## Attacking it again

We sent about 150 shapes of query, update and document to three nodes, each as large as the parser takes, with a timeout of 2 s. We watched the status, the time,
`/health`, the memory, and whether the cores were idle afterwards. A few more came from reading.

| found | cause |
| --- | --- |
| An update of 600 kB took a node of 1 GiB to 3.7 GiB. | The name of a graph was copied into the read set for every pattern. |
| A query of 50 kB overflowed the stack. | `EXISTS` recursed once for each variable that only some rows bind. |
| `DISTINCT` over 2,000 columns held `/health` for 2.7 s. | Work was counted in rows, whatever their width. |
| A join with 2,000 columns passed its timeout by a second. | Empty batches passed along a chain of joins, and each cost as much as its columns. |
| 48 `VALUES` of 1,000 columns held `/health` for over 3 s. | The search for an order looked at every column for every pair of plans. |
| 300 unread streams, or 1,500 slow updates, gave other clients a 429. | Each stream took a megabyte, and each task full batches, however little was left. |
| 5,000 stalled gzip bodies took a node of 256 MiB to 163 MiB. | Their inflaters were not counted. |
| An update held a thread for 0.8 s. | A list of 20,000 values was compared with itself for each pattern. |
| A `CONSTRUCT` held a thread for 0.5 s. | A template that gives no valid triples counted no work. |
| One row went on hashing after the timeout. | Hashing a byte was counted as reading it. |
| Small queries passed the budget. | The base IRI was copied for each sort key, an aggregate's argument for each `DISTINCT` aggregate, and a filter for each set of bound variables. |

Most of these are one mistake: a part of the request is copied or walked once for each of some other part, and only the sum is counted.

## What is left

- A client is a token, or else an address. Anonymous clients behind one proxy share one quota, and two tokens can fill a line together.
- One search for a join order cannot be interrupted. The slowest that we could make took 0.45 s in the development build.
- A connection's fixed buffers, of about 20 kB, and those of TLS are bounded by the number of connections, but are in no pool.
