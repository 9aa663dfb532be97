# One scheduler in place of the gate, the lines and the kinds of patience

[The architecture](../docs/internals/architecture.md#scheduling) says what was built. The machines here were virtual, and differ in speed by up to 1.6 times,
so only runs on the same machines are compared. Each figure is from one run unless it says otherwise.

## The problem

Slowness was taken for death, and the remedy added load. Pings shared threads with joins, a late ping threw an attempt away, and around that
had grown [a gate](gate.md), [fixed numbers of places](overload.md), [stragglers](slow-shards.md) and [pardons](backlog.md). None of them
could tell a look-up from a chain once it was running, so under overload a star waited as long as anything else.

## The options

**Who decides what runs.** An executor of our own would have put a change of thread on both sides of every message, and waking threads was
already a tenth of [the profile](query-profile.md). We kept tokio's threads, and only hand out the right to poll. On an idle node that costs a lock.

**In what order.** These were reckoned on paper, and only the last was built.

| | why not, or why |
| --- | --- |
| Least attained service | Under a backlog all chains advance together, hold their memory, and finish last. |
| Arrival time plus a multiple of the service | An old backlog of chains comes to outrank every new look-up. |
| **Classes by client and cost, shared fairly; oldest first within each** | Short queries pass, chains finish one by one, and each class has a delay of its own to be refused by. |

**Refusing the heaviest first** needs a query's cost before it runs. Refusing at a later stage would waste what had been done, and the planner's
estimates can be out a thousandfold. So each node remembers the cost of each shape of query.

**Hedging.** A stalled attempt gets a second one beside it. Hedging a single *task* has **not been built or measured**: its input is on the silent
node, and so are the later stages' routes and the query's computed terms. That comparison is still owed.

## What we measured

Six nodes on six cores, 30 million triples, 25,000 triples/s written, 10 s for each rate, both builds on one machine. The scheduler was a first draft.

| offered | 04a5ad8: p99 of a star, refused | scheduler |
| --- | --- | --- |
| 600/s | 72 ms, none | 51 ms, none |
| 900/s | stars refused too, 554 | 85 ms, 70 |
| 2,700/s | stars refused too, 18,636 of 27,000 | 115 ms, 6,462 |

One idle machine, 30 million triples, three runs each in turn (`TRIPLES=30M FIGURES="serial search" STEP_SECONDS=5 FIRST_RATE=2000 scripts/measure hexad`):

| | 04a5ad8 | 2c5b130 |
| --- | --- | --- |
| highest rate that passed, queries/s | 2,750, 2,625, 2,375 | 2,625, 2,375, 2,125 |
| one query at a time, geometric mean in ms | 3.37, 3.62, 3.42 | 3.28, 3.42, 4.74 |

Thirty machines of two cores, 2 billion triples (two thirds of production's density), 50,000 triples/s written, 20 to 30 s for each rate, the builds in turn.
No answer that was checked was wrong. Times are 99th percentiles, in ms.

| offered | 04a5ad8, two rounds | drafts of the scheduler | the scheduler as it is, one round |
| --- | --- | --- | --- |
| 200/s: all queries | 164, 149 | 161 to 207 | 210 |
| 400/s: all queries | 193 | | 285 |
| 500/s: refused | 0, 0 | 10, 287, 17 | 21 |
| 650/s: refused; a star | 325; 133 | | 555; 105 |
| 1,800/s: refused of 36,000; a star | 13,796; 573 | about 11,500; 193 to 242 | 10,740; 170 |
| 200/s beside 12 heavy clients: all queries; errors | 464, 424; none | 506, 536, 649; 1, 0, 7 | 451; 1 |
| cores busy at 200/s; at 500/s | 10.8 to 11.5; 20.3 to 20.7 | | 13.1; 22.6 |

**So it is better only under overload.** Below that it costs a tenth to a fifth more CPU, has a longer tail, and begins to refuse chains
while the median machine is about 65% busy. We have not yet found where that CPU goes.

[The independent check](runs/checker.md#the-runs) still finds stops of more than 2 s. In its seed 5005, three exports of 18 million rows took nine minutes or more on saturated cores,
and one broke off after ten. We suspect that the heaviest class gets too small a share, and have not tested that.

On three simulated nodes, with every query entering at one, passing work to other zones serves all of 312 queries/s, but only 72% of 375/s, which is hardly more than without it. The cause is unknown.

## Where we were wrong

**"A query waits only once."** With the oldest first, we expected one queue's delay to be the whole signal. With 30 nodes on eight cores, joins took 3 to 6 s while
no queue had reached 350 ms: the kernel takes a thread off its core in mid-morsel, and a query loses a little at each of twenty steps. We first tried the lateness
of a timer as the kernel's delay. It changed little, probably because the kernel wakes a sleeper promptly. What helped was adding up each query's waits.

**"A delay is enough; nothing need be counted."** After an outage of five seconds, all the waiting queries saw empty queues at the same moment, and took 15 s to drain. The old gate had
bounded that for free. The backlog is now replayed at twice the rate at which it arrived.

**"Control threads should have precedence on every node."** With all other threads niced, 30 nodes answered 2,385 and 2,345 joins in 12 s on two machines; without, 2,774 and 2,718.
We suppose that feeds which are served at once are batched less. Only the voters' control threads keep it.

**A waiting query was charged for watching its peer.** Each look at the peer woke the job, which queued for a core and paid for the wake. So under overload look-ups
grew costly enough to be classed with chains, and were refused with them. The simulation's test showed it at once, and we loosened the test twice, and tried
three changes of weights. A review had the first assertion put back, and only then did we look for the cause. With the watch in a task of its own no look-up is refused,
and the slowest takes 262 ms.

**A budget for hedges can starve a real fault.** A node that cannot dial out answers every ping. Its stalls were guesses, the budget ran out, and reads stopped for 3.8 s.
A stall of 600 ms is now always hedged, and blame outlasts one ping.

**The voters were the bottleneck on thirty machines.** They were 80 to 90% busy where the median machine was about 65%, and all six held the first two shards, so a query had
no replica to go to. A new cluster now spaces them out. We could not see a gain from that above the noise.

## Not done

This is as it stood then. The shares and the limits of admission [have since changed](bursts-and-faults.md), and [fixed costs have fallen](short-queries.md).

One long scan still uses one core for each shard. Compaction and loads do not pass through the scheduler. The log's feeds keep their own hedging. The simulation
charges for CPU, but has no model of the old collapse. Nothing has been run on 300 or 1,000 nodes. The code is no smaller than what it replaced.
