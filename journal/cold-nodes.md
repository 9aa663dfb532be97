# No node is cold

**Problem.** On [1,000 nodes](runs/thousand-nodes-again.md) a query was the slower, the more nodes shared the traffic. On forty machines a look-up took 247 ms through any node, and 25 ms through one of forty.
One look-up at a seldom-asked node sent 726 messages, and the machines held over a million sockets. Two things went cold between a node's queries: its statistics, and its connections.

## Statistics

With bands a count has to ask every shard. Counts expired after 10 to 600 s, and the query that found one expired counted again.

Now [the keeper](../crates/exec/src/dispatch/census/keeper.rs) of each copy counts, one count at a time for all who ask, and keeps whatever was asked for in the last hour fresh.
A node uses a stale count for 30 s more, and fetches a new one behind the query. After a new layout, which is how a load shows itself, a query waits for the keeper's new count, but for 100 ms at most.
Only the first query of a copy that names a predicate still waits for a whole count. A shard that does not answer is left out, so statistics no longer fail a query that does not need that shard.

No message changed, so nodes of format 16 work beside these. The keeper does not count while loads are open, since replicas that are read take loads more slowly.
In the simulation, a look-up after five idle minutes sends at most 6 messages, and its estimate has followed the writes. The gain in time was not measured by itself.

Pushing all counts to every node was not built. It would cost messages in an idle cluster, to save a cold node one round trip.

## Connections

| way | what it covers | what it costs |
| --- | --- | --- |
| keep all of them, as before | everything, up to 1,024 for each node | n² connections. A path that is quiet for half a minute can still be slow. |
| forward queries to a pool of warm coordinators | the entry node's calls, and its caches | A round trip for every query, and hot nodes. Shards push rows to each other, and heads hedge, so those would still dial. |
| **[carriers](../crates/runtime/src/network/transit.rs): reach a peer through a lasting one** | every call, push and ping of a query, on every node | One more hop, only between nodes that seldom talk. |

The nodes stand in a grid whose rows are the cells. Each keeps its row and its column, and pings them every 20 s. A copy of up to 160 nodes is still kept whole, so on 399 nodes only calls to other zones are carried.
A pair with twenty messages in ten seconds dials in the background. So connections grow with the traffic, and a cluster at its top rate may again have most pairs of a copy.

The pool was not built, but its best case was measured, by sending all queries to 56 nodes. It gains 1.7 ms at the median, and forwarding would cost a round trip, which is 2 ms or more between real machines.

`scripts/cold-nodes --idle 50 --settle 25 --seconds 15`: 1,000 nodes on 30 idle cores, with 2 million triples and the main mix at 60/s. There was one run of each, on loopback and without TLS, so a dial is far cheaper than between machines.
The second build also has other changes, among them hedged calls, so its times are not the gain of carriers alone. Each had 713 answers checked, and none was wrong.

| | 7c73128f | with carriers | target |
| --- | --- | --- | --- |
| connections before any query | 199,464 | 117,528 | |
| after every node has been asked | 246,006 | **117,814** | under 100,000: **missed** |
| p50 and p99 through all nodes, ms | 18.1; 127 | 12.7; 85 | |
| through 56 nodes | 13.7; 90 | 11.0; 77 | |
| a first look-up's new connections: median; most | 7; 13 | **0; 0** | 0 |
| its messages | 39; 84 | 39; 84 | 12: **missed** |
| the idle leader, in cores | 0.234 | 0.112 | |

- The nodes keep under 90,000 of those connections on purpose. The count was taken within two minutes of the founding, and the rest are probably left from that: on 200 nodes, one had 47 that it kept and 21 from its start. They close when idle, but no later count was taken.
- That look-up asks for all of a subject's triples, and its messages fetch the text of their objects, from one shard each. Neither build counted for it, since 50 idle seconds expire only small counts.

Carriers alone, on 200 nodes in one zone and four saturated cores, in one run each: the connections fell from 46,135 to 14,793, and a typical query's wait for connections from 47 ms to none. The median went from 619 to 355 ms.

### What a carrier must not break

- **At most once.** A carrier that has no open connection gives the request back, and the caller dials. So a dead peer is found as before, and no request is sent twice.
- **Stalls.** A call can wait for a frozen carrier while its peer answers pings by another way. So whoever watches a call also watches the carriers that it awaits.
- **Errors** name the peer, whichever of the two failed, since that is the node which a caller can go round.
- **Histories.** The handshake keeps nodes of two histories apart, and a carrier skips it. So a node carries only while it is in touch with a leader.

### A hot head

The test of the grid found one node with four times the usual connections. Each column that a smaller cell lacks fell to its first shard, which so led that cell for many more entry nodes.
That was 6 times the usual share among 133 shards, and 18 times for a cell of 8 beside cells of 25. With the other columns in a mixed order it is 2 and 4 times, where 1.3 and 3.1 would be even.

## The idle leader

It had a report from every node each second, and asked for their statuses half a millisecond apart, so that each woke it. A node of a large cluster that commits nothing now repeats its report every 3 s, and statuses are asked for 24 at a time.
That halved its CPU: see the table, and 0.085 against 0.046 cores on 200 nodes. **The target of 0.02 on 399 nodes is missed,** though that size was not run. Neither change helps the reports while writes go on.

Raft's 200 messages a second remain, and set the time of an election. Statuses are not asked for less often, since they also tell a node with an empty folder that its cluster exists.
