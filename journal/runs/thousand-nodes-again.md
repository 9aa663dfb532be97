# A thousand small nodes again

## The question

[The earlier test](scale.md) served 375 queries/s from 1,000 nodes and 2 billion triples, and had a p99 of 310 ms at 200/s. The targets are now 1,000/s and 250 ms.
**Have bands and the cheaper exchange stopped a query's cost from growing with the number of shards, and do five voters keep up with a thousand nodes?**
One machine can start that many, but 1,000 wide queries a second need about a hundred cores.

The smallest cluster that can be compared is the earlier one: 40 machines of 4 cores with 25 nodes each, and a client of 8. It is held for 22 minutes at most, or 62 core-hours.

## Rehearsal: founding with TLS

150 nodes with TLS could not be founded on four busy cores. There were two causes, and each was enough. One try of each:

| | certificates on P-384 | on P-256 |
| --- | --- | --- |
| an empty node asks eight random seeds three times a second | `cluster init` was refused 20 times | the same |
| between samples it [asks only the coordinator](../../crates/node/src/membership/discovery.rs) | founded, but the log had not begun after 70 s | all ready in 26 s |

Each sample opened new connections. And `hexad certificates` took its library's default curve, P-384, for which the TLS library has only generic code: one function of it had a quarter of the cores.
Both are mended. Every earlier run with TLS had the slow certificates.

**The rehearsal could kill a stranger.** It killed the leader, and later all nodes, by their stored process ids, so it signalled the leader's a second time. On a busy machine ids are reused quickly.
A node of an unrelated fault test vanished within seconds of one such signal. The id was not kept, so that is likely and not proved. The script now checks a process's command line first.

## The run: the main job collapsed

The build was of the time of b22e6d53, without LTO. The machines, 325 shards and budgets were as in the earlier test. **New were TLS, bands, 300 clients, and requests to all 1,000 nodes instead of 200.**
The certificates were on P-256, and made with OpenSSL. The machines were held for 19 minutes, and took 53 core-hours. **They vary twofold in speed, and their traffic passes through tunnels that use their own cores.**
The [reports](results/thousand-nodes-again/reports.txt) and [the machines' figures](results/thousand-nodes-again/machines.txt) are kept.

| | target | measured | the earlier test | |
| --- | --- | --- | --- | --- |
| started, founded and given bands | | 37 s | | |
| 2 billion triples loaded, by 40 loaders | | 167 s, none failed; merged 40 s later | 207 s | |
| `COUNT(*)`, which equalled what they read | | 116 ms, then 19 | | |
| a star of 600 million bindings, alone; not checked | | 0.7 s | 1.4 s | |
| 200 queries/s with the writes | p99 250 ms | **the cluster stopped serving** | 310 ms | **missed** |
| the top rate | 1,000/s | **none** | 375/s | **missed** |

**What was seen.**

- Within 20 s of the first traffic the machines were saturated. The leader waited 15 ms for a core and handed over, and the next one lost the lead after 9 s.
- For five minutes the log had a leader only for moments, and made about ten commits. Queries got 503s and 429s, and the writers' first 150 or so writes were all that committed.
- Voters named each other as in the same term with no leader, or as "cannot connect: timed out". Of four machines that we looked at, three had dropped 0.7 to 1.6 million connection attempts at full listen queues.
- When the traffic ended it recovered by itself, in about a minute. No node passed 130 MiB, and none was seen to crash.
- The bench gave no report, since the outcome of its last writes was unknown. **So no answer of this run was checked, and its writes were not audited.**

**What I infer, and have not shown.** The first wide queries open hundreds of connections on each node. Their handshakes time out on full cores and are made again, and the voters' messages starve among them. With no leader, a thousand nodes then keep calling on six voters.
The profile came too late, when all was idle again. The earlier test also had a slow start, with a p99 of 703 ms, but got through it.

**This run cannot say whether that is TLS or a regression.** I tried twice to find out within the time, and both tries were my mistakes.

1. I restarted the nodes without TLS on the same data. That changes each node's address, which is one change of the layout for each, and every node fetches each layout. Queries were served after 5 s, but **only two nodes a second became ready.**
2. I emptied the folders, and ran the founding and the load in one go. The founding gave up a second before the first node listened, and the loaders waited for it for 200 s. Too little time was left then.

It also cost five minutes that the first step was the whole main job, which I did not watch. A step of ten seconds would have shown the same.

## A second run: was it TLS?

One machine cannot say, since a thousand nodes saturate it at 20 queries/s with or without TLS. So the same build runs once more on as many machines, and only TLS is turned off, as it was in the earlier test. They are held for 17 minutes at most.

**Without TLS it did not collapse, and both targets are still missed.** The machines, which were others, were held for 15 minutes, and took 42 core-hours.
Here are its [reports](results/thousand-nodes-again/reports-without-tls.txt) and [machines](results/thousand-nodes-again/machines-without-tls.txt). The load took 174 s. The steps are in their order, and all had the writes.

| queries/s | sent to so many nodes | seconds | p99 ms | errors | |
| --- | --- | --- | --- | --- | --- |
| 200 | 1,000 | the first 40 | 3,234 | 0 | this is where it had collapsed |
| 200 | 1,000 | 300 | **1,561** | 0 | median 96 ms |
| 200 | 200, as in the earlier test | 45 | **542** | 0 | median 37 ms; the earlier test's p99 was 310 |
| 200 | 40 | 15 | 330 | 0 | median 28 ms; every class within its limit |
| 400 | 200 | 15 | 539 | 0 | the earlier test stayed under 1 s only up to 375/s |
| 400 | 40 | 12 | 380 | 0 | every class within its limit |
| 700 | 40 | 12 | 1,439 | 0 | |
| 1,000 | 40 | 12 | failed | 2,352 | |

![Five minutes at 200 queries/s, sent to all nodes](results/thousand-nodes-again/main-200-without-tls.svg)

The oracle checked 440 answers and the star, and **none was wrong.** The writes were audited, and the lead moved once. No step above 200/s lasted the minute that a top rate takes.

- **A query is slower the more nodes share the traffic,** although the nodes kept only 36 of 160 cores busy. I chose the steps with fewer nodes after seeing that. Each of 1,000 nodes gets a query every 5 s, so I guess that its connections and statistics are always cold.
  Three machines had each opened about 20,000 connections, and had dropped none at a listen queue.
- **Like for like, the p99 at 200/s is worse than the earlier test's,** and the rate somewhat better. Chains' medians were 124 to 162 ms, against 105 to 117, and a compound star's 18, against 26.
  One machine lost up to 2 of its 4 cores to its host in those minutes, and with bands one machine holds much of a namespace. So this may be the machines, and a regression is not ruled out.
- Measured from outside at the end of the five minutes, the median machine used 38% of its cores and 44% of its memory. No node passed 136 MiB.

## What to try, in order

1. Bound the handshakes that a node has under way, and back off after one that timed out. The voters' connections to each other should go first.
2. Find what a seldom-asked node waits for.
3. Take many nodes' new addresses in one change of the layout.
