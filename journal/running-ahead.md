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
- Streams, `SERVICE`, updates, past snapshots, `explain=analyze`, costly queries, and all on a node with over four under way.

## A wrong guess costs no round trip

**Problem.** On 99 machines with 100 commits a second, a stage took 2 to 5 ms and a compound star 15. About 6,000 queries began with a `CallWithTerm`, and 9,900 of those were sent, so over half of the guesses were wrong.
Such a query ran its stages again, one after another. The 6,000 is an estimate from the mix's shares.

| way | |
| --- | --- |
| Take a guess that is newer than the confirmed commit. | It needs a second round to show that the guess has become readable, and does nothing for a guess that is too old. Not built. |
| Have the leader or the shards say what the missed commits wrote. | It needs a rule for every way of reading, and a proof. Not built. |
| Move the running attempt to the confirmed commit, and repeat its calls to compare. | The planner has also acted on hubs, copies of hierarchies and ids as of the guess, and each would need a check. Not built. |
| **The second run sends all stages that the first has planned, at once, and plans as usual.** | It [takes](../crates/exec/src/dispatch/prefetch.rs) their replies only if its own calls are the same, byte for byte. They went out under its own header, so nothing of the guess is trusted. |

With that comparison taken out, the simulation finds wrong answers within its first five seeds.
The second run also waits for text that the first is fetching, where it used to ask for it again. A guess fetches no text for more than 256 rows, since the cache would not keep it.

42 local nodes with bands and tokens, 6 million triples and `scripts/delayed 16`. The short classes of the main mix ran beside 80 commits a second, in turn, on a machine that was three to four times oversubscribed. No checked answer was wrong.

| geometric mean in each of four rounds | ms |
| --- | --- |
| before | 67, 80, 85, 61 |
| stages sent again at once | 60, 75, 68, 57 |
| and all the changes of [fewer round trips](fewer-round-trips.md#text-and-ids) | 64, 87, 64, 56 |

So it gains about half a trip of four, but one round was slower, and the machine's load moves these figures by more than that. At 24 commits a second most guesses were right there, and nothing was gained.
Waiting for the text took the varied mix's short queries from 53, 51, 59 and 52 ms to 50, 49, 56 and 55, and saved 2 to 8% of their calls for text.

**Letting a costly query run ahead for one task in a large cluster gained nothing.** The simulation showed a trip saved, but [side by side on 99 machines](runs/ninety-nine-machines.md#three-changes-side-by-side) chains were no quicker. It is deleted, and was 9a4501d3.

**A trap in measuring.** At `scripts/delayed 20` every wave took two trips. A ping then takes longer than `STEERING_MARGIN`, so queries leave their zone, and reach the others through carriers.
