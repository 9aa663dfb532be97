# What hundreds of nodes cost six voters

**Problem.** On [399 machines of two cores](runs/forty-billion.md) the voters filled at 5,000 queries a second, while the cluster idled. TLS handshakes showed in steady traffic, and a cold start took 16 s.
[The lead wandered](elections.md#a-lead-that-wandered) too. *Large* below means over 48 members.

Except in the last section, real processes were an unoptimised build on four shared cores, with a load of 80 to 300 on 32. Trust their counts, and not their times.

## Relays for snapshots

Nodes already [joined a voter's round](thin-shell.md#confirming-the-snapshot) when the leader was busy. That spared the leader, but every query was still a message to some voter, and five voters each made up to 1,000 rounds a second on top.

| option | |
| --- | --- |
| Gather a node's queries for longer. | At 10,000/s a node has one in 40 ms. |
| A lease. | It trusts clocks. |
| One relay in each zone. | By arithmetic it takes 3,300 queries a second, and is the next to fill. Not built. |
| Two levels of relays, 10 ms apart on each. | By arithmetic the leader gets 300 rounds a second, for a further hop, twice the wait, and a further node that can freeze. Not built. |
| **One level: a relay for every 32 nodes, which does not vote.** | Together they start at most 1,250 rounds a second, so each of 15 waits 12 ms between two. |

A relay's round starts after the question has reached it, as before. No message is new: a node of an older build refuses the question, and its caller asks the voters.
The leader tells only the probes beyond 2,000 a second that it is busy. So below that rate few queries take the hop, and above it just enough nodes share.

Messages received a second, of 399 simulated nodes with a round trip of 2 ms (`relays.rs`):

| snapshots/s | the busiest voter, before | now | all six, before | now | the busiest relay | wait before: median, p99 | now |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1,000 | 1,127 | 1,127 | 4,200 | 4,200 | 27 | 2 ms, 2 | 2, 2 |
| 5,000 | 5,163 | 2,504 | 23,900 | 9,800 | 668 | 5, 5 | 9, 16 |
| 10,000 | 7,895 | 2,576 | 36,500 | 10,000 | 1,183 | 5, 5 | 10, 16 |

**The price is 5 ms at the median** in a busy cluster. In one of 54 nodes there are only three relays, and at 5,500/s each sends 2,000 messages a second.

**A fixed patience failed.** A relay that is late is hedged by the node's own round, and is then its last choice for 10 s. At first, late meant 15 ms beyond the gap and two round trips, which passed every simulated test.
On 54 real processes with full cores, so many hedges fired that the voters had their load back. A relay may now take twice as long as the node's slowest recent join, up to 150 ms.

| 54 processes, `ASK {}` from 324 connections, beside a writer | queries/s | the busiest voter's messages/s |
| --- | --- | --- |
| voters relay (an optimised build; two runs) | 4,600 and 6,800 | 3,500 and 4,900 |
| fixed patience (six runs) | 4,200 to 4,900 | 3,800 to 4,200 |
| adaptive (six runs, in turn with those) | 5,000 to 6,100 | 2,500 to 2,600 |

No answer failed, or named a commit before an acknowledged one. In two of each six runs a relay was frozen for 4 s, and the longest query then took 167 ms.
In the simulation a killed, frozen or cut-off relay costs at most 13, 25 and 31 ms. The planted bug `relay_the_last_round` is caught by the first seed, and so was a relay that answers from its last round only while it waits for the next.

## Small clusters on slow networks

On [39 machines](runs/small-clusters.md) at 9,000 queries/s the snapshot took 25 ms, where a round trip took about 7. That fits a node's slack of 3 or 4 ms, a trip to a voter, its slack, and its round.
Up to 48 nodes the relays are voters, whose own rounds keep the leader busy. So at such a rate nearly every node shares, and pays the hop.

**Such a node now spaces its own rounds instead,** by 200 µs for each member, if half of that gap is no longer than the hop would be. On 39 nodes that is from a round trip of 2.9 ms on. Every round still starts after its callers have called.

These are 39 simulated nodes at 9,000 snapshots/s, with a slack of 3 ms, one seed each. **It has not run on real machines.**

| | a message takes 2 ms: mean wait; p99 | 3 to 8 ms | there, messages a second: the busiest node's; all |
| --- | --- | --- | --- |
| through voters | 9.1; 12 | 12.1; 19 | 4,400; 27,200 |
| spaced, without the slack | 6.8; 11 | 8.5; 15 | 4,900; 35,100 |
| **spaced, and no sooner than the slack** | 6.7; 11 | 8.5; 14 | 4,700; 33,500 |

So it saves three tenths of the wait, for 0.7 messages a query. Always spacing would slow a client that waits for each answer on a quick network, from under 2 ms to 8.

Running ahead on a busy node was not built. With 80 commits a second, few guesses outlast a wait of 12 ms. A guess that is older than the confirmed commit may still hold every write acknowledged before its query, but only clocks could tell.

## What else the leader does

Calls a second to or from the leader, from a temporary counter: 99 nodes with bands, the varied mix at 60/s, and 47,000 triples written a second.

| | calls/s | grows with |
| --- | --- | --- |
| Raft's heartbeats, acknowledgements and entries | 620; 200 when idle | rounds of commits. The leader sent 8 MB/s in all, and a follower under 1. |
| records to append | 184 | writes |
| probes | 112 | queries and writes, up to the limit above |
| reports of stores, and questions for status | 135 | nodes |
| feeds | 58 | the square root of the shards |
| whether a hierarchy has changed | 6 | queries: one in eleven |

The last would be 900 a second at 10,000/s. It is not relayed, but now counts towards being busy, so that more probes are. The feed is a small part, and was left alone.

**Queries go round the leader** in a large cluster of nodes with at most two cores. Its shard's other replicas then have half as much work again, which is why larger machines and the other voters are not spared. It is used again if both are backed up or down.
Steps sent to or by it fell from 2.1% of all to 0.8%, which is about what it sends as an entry node. The gain in latency was not measured.

## Handshakes

Only the connections for steps within a node's own copy were kept. Those for pings, for other zones and for snapshots were opened in a query's path, and closed after two idle minutes.
99 nodes with TLS opened 26 a second at 40 queries/s: 14.5 for pings, and 11.7 to go round a replica. A first ping's round trip includes its handshake, which can itself make the peer look slow.

A node of a large cluster now keeps those too, up to one connection in all for each 2 MiB of its budget. For 399 nodes that is all 802 from 1.6 GiB on, and none beyond the old ones at 256 MiB.

**Opening them at a fixed 20 a second collapsed** on starved cores. Handshakes timed out and were made again, 250 a second for over two minutes, and the p99 rose from 0.33 to 4.1 s.
Now they are opened one at a time, each followed by a rest twenty times as long. The same cluster then opened nearly all its 20,000 in about 90 s, and the p99 was 0.31 s. That is no gain beyond the noise here; it was not measured on a real network.

## Pings of one slow node

Every node that routes a query pings each troubled peer once in 100 ms. Among 399 nodes, the one that can least afford it so got up to 4,000 a second.
The gap is now a quarter of the time that the trouble has lasted, up to 4 ms for each node of the cluster. One simulated watcher then sends what would make 250 a second from all; it was not measured on 399 real nodes.
A flat gap of that length was not chosen, since a queue of a moment would keep work off a node for 1.6 s. Now only a trouble of six seconds or more is noticed to have ended that late.

## A cold start

The large run kept no times of the steps. On 99 processes with TLS:

- **Waiting nodes besieged the voters.** Each tried every voter every few tens of milliseconds, in several rounds at once, and a voter that still reads its log refuses only after the handshake. A node of a large cluster that is out of touch now pauses up to ten times as long.
  With half of the voters down, a live one got 1,300 probes a second in place of 4,900. It may cost up to 0.8 s in noticing the log among 399.
- **The roll call gave hundreds of handshakes 500 ms,** then raised an alarm and paused for 2 s. `hexad cluster up` even failed with it, and advised a recovery. The grace of 3 s now runs from the last member that answered for the first time.
- **On starved cores that grace still ran out while a cluster was founded,** and the advice was the same. A log that has not begun now says only whom it waits for, and `hexad cluster up` gives a new cluster its whole `--wait`.
- The election took 0.7 s. A voter reads its whole log twice, once for its history and once to open it. Neither was changed.

The time of a whole start was lost in the noise.

## At production's width

`scripts/query-cost wide --bands --mix-seed 341 --mixes varied=250,short=6000`, for 8 s each, on 32 quiet cores, without writes or TLS. Three runs each, in turn, built without LTO.
The later build has other changes too. No query failed, and no checked answer was wrong.

| | 09234df6 | de514bdf |
| --- | --- | --- |
| varied, 250/s: the busiest node over the mean | 10.3, 10.3, 10.4 | 11.2, 10.5, 11.2 |
| short, 6,000/s: the same | 7.1, 7.4, 7.4 | 4.9, 4.7, 4.7 |
| its cores | 0.39 to 0.40 | 0.26 to 0.27 |
| the busiest node without a vote, over the mean | 1.5 | 2.4 |
| median, ms | 7.0, 5.2, 5.4 | 10.0, 9.8, 9.8 |
| p99, ms | 44, 12, 14 | 21, 20, 21 |

**The aim of 1.5 times the mean is missed.** At 250/s nothing is relayed, and the busiest node takes 0.11 to 0.13 of a core where the mean is 0.01. Even among 99 idle nodes the leader took eight times the mean, for heartbeats and reports.
And where the voters have cores to spare, as here, relays only add their wait.
