# Running ahead of the snapshot

**Problem.** With bands a query took [4.5 to 5.1 round trips](bands.md) in sequence, and a look-up by a literal 4. The aims are 4 and 3. The first of them only confirms the snapshot.

**The design.** A node that is not busy runs a short query at the newest commit that it knows, while the log is asked as before. [The work counts](../crates/node/src/query/ahead.rs) only if the confirmed commit and layout are exactly those.
Until then its attempt's outcome is not even looked at, so no node is blamed for a guess. After 100 ms it is dropped, so an outage's backlog holds no memory.

| what to guess | |
| --- | --- |
| The last snapshot that this node had confirmed | It is just like a slow query. But with writes it is nearly always wrong where a node takes a query now and then. Not built. |
| `known_commit`, with the node's layout | Another node's query raises that commit without naming a layout. If it made a hub, the attempt would read one shard for all, and could leave that in a cache. Not built. |
| **The newest commit and layout that one piece of news named together** | A lone voter's news is left out, since it may tell of what it has not synced. |

A guess that is newer than the confirmed commit is wrong too, since a recovery may take that commit back. Every guess is judged, and none is acted on while over 8 of the last 32 were wrong.

**The probes must leave first.** A round had a task of its own, which would have run only after the query's first morsel. A lone query now makes its round itself. If it is dropped, the round goes on, because it is what finds out why the log is down.

## Round trips

`scripts/query-messages`: 133 nodes in one zone, bands, 10 million triples, and new mix seeds. These are counted from `explain`, without the snapshot, and not timed.

| mix seed | 5101 | 5102 | 5103 |
| --- | --- | --- | --- |
| stages | 2.69 | 2.84 | 2.81 |
| one for each stage that makes other calls | 0.74 | 0.46 | 0.62 |
| the answer's text | 0.56 | 0.62 | 0.50 |
| **all, after a right guess** | **3.99** | **3.92** | **3.93** |
| the same queries again, with their text cached | 2.96 | 3.02 | 3.03 |

A look-up by a literal takes 3. `a_right_guess_saves_a_round_trip` times the saving in the simulation.

On six nodes at 200 queries/s, with 50,000 triples written a second, 92% of 4,000 guesses were right, and 83% in the worst stretch of 200. That share is not known for a large cluster.
On loopback it gains [no time and at most 4% of the CPU](one-warm-thread.md#options). It was not timed on a real network.

## What still waits for the log

- **A query with a token.** Its rights are judged at the confirmed commit before it is parsed, and it then reads that snapshot. It takes one round trip more than the table says.
- A query with two constants that are new to its node. It fetches them meanwhile, as before, and so gains nothing. The table does not count that trip.
- Streams, `SERVICE`, updates, past snapshots, `explain=analyze`, queries that are expected to be costly, and all on a node with over four under way.
