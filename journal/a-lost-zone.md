# Why a few nodes fill when a zone is lost

**Problem.** [On 39 machines](runs/small-clusters.md), cutting off a zone at 1,500 queries/s had 2.5% refused. The slowest 1% waited 3.7 s for a core, on a few nodes, while hexad used under half of all cores.
A later run had 0.1% refused at 900/s, and 7% at 1,500/s.

## What the reports say

- **Half of the cores is nearly all that there are.** A node with a quarter of its queries refused used 2.1 to 2.4 of its four. The machines' tunnels take about 0.9, and their hosts 0.4.
  In the cut at 900/s, the hosts took 1.2 to 2.5 cores from the two full nodes, which happened to hold the same shard.
- **The client tripled the chains.** With `--failover` it sends a slow request to a second node, and then a third. It did so 3,403 times for 30,071 queries, of which the cuts explain a few hundred.
  A 429 for a later try fails the query, although the first may still be running.
- **One zone had the extras.** Five of the busiest shard's six were in the zone that was cut off. Each copy was planned by its own demand, so the one that took the others' overflow got more extras, and with them more overflow.
- Some of the full nodes were lending extras, at 3 GB in the minute. The two fullest were not, so my first guess, that this was the cause, was wrong.

## The oldest query first, among all clients

The run queue served the oldest query first only within one client. Hundreds of clients have a query or two each, so in effect all chains advanced together, and a repeated request cost as much as its original.
A short backlog made enough of them late to keep itself going.

Now a class whose turn has come [swaps places](../crates/scheduler/src/queue.rs) with an older query of the same level. The levels' shares stay as they were. A client with more than four jobs waiting passes nobody.

The figures are simulated: 39 nodes, of which four shards' are half as fast, 301 clients who repeat after 0.5 s, and the leader's zone cut off for 9 s of 12. Two zones serve a little under 1,000 queries/s.
They are of the first version, which had no limit on a job's time in the line. The final one passes the same case as a test in `overload.rs`.

| | before | with the line |
| --- | --- | --- |
| 850/s, four seeds: refused, of 10,200 | 69, 225, 245, 262 | **0, 0, 0, 0** |
| p99, s | 1.59, 1.81, 1.23, 1.83 | 0.51, 0.51, 0.52, 0.51 |
| repeated requests | 1,700 to 2,300 | 160 to 190 |
| 1,000/s, one seed: refused | 675 | 95 |
| the same, if clients repeat only what a cut-off node got: refused; p99 | 15; 3.3 s | 0; 1.2 s |
| 1,150/s, which is an overload: refused | 1,029 | 804 |

The 0.5 s that remain are the client's own wait for a node that is cut off.

**Real processes did not show the fault.** Nine nodes with a core each were cut at 60% of their 1,725 queries/s, with `scripts/overload --own-cores 1 --faults cut:zone --failover 0.5`.
Neither build had an error, and the p99 was 160 ms before and 140 after, in one run each.

**A job that had the core to itself made its client a hog.** With queries of 200 ms on one core, each in turn was moved to the background, whose waits admission does not see. An older test caught it: answers took 14 s where it allows 3.
So a job passes others only for its first 20 ms.

## Extras

None of these was timed.

- Each copy is planned for the mean of all copies' demands. The price is that a slow machine's own, higher CPU times now count only for a third.
- A query that leaves its copy draws by the other copy's shares. It used to go to that copy's serving replica, which is the busiest.
- An extra's copy waits out a congestion, for 10 s at most, as merges do. It has no test.

### After a change of mix, old extras kept the hosts

The property test of extras failed now and then. A node stayed busy because no host was free, while others held extras of shards that nobody asked any more. Such an extra went only if its shard's own node would be calm,
and that node often held an extra itself. These are pairs of random skews on 16 nodes, in the test's model:

| while a node is busy, an extra goes if its shard's nodes would have | a node rests at 1.7 times the mean or more | the worst |
| --- | --- | --- |
| 1.1 times the mean, as before | 60 of 3,000 | 2.38 |
| 1.3 times | 7 of 3,000 | 1.96 |
| 1.45 times, or it takes under 0.09 of the mean; but only if no idle host is left | 1 of 20,000 | 1.72 |

Without that last condition, a node that cannot be relieved for want of disk would leave the others no margin between getting an extra and losing it.

That rule still failed the test's next case, in which most shards fall idle and each has 0.11 of the mean. In a port of the planning to Python, with such sparse skews in half of the pairs, it failed 31 of 6,000.
**An extra now goes if its part is under 7% of what the shard's nodes would have,** which is what a new one must gain. That failed 2 of 36,000 in the port, and the worst was 2.03.
So the planning is still greedy, and the limit is no guarantee. The test [now has fixed cases](replaced-tests.md#fixed-cases-for-extras).

## What failed

**Old news of queues was not the cause.** Slow peers share their pings, so the news of a queue can be seconds old, and I expected a shard's two replicas to fill in turn. I let a reported delay drain with its age.
Alone, that left 198, 346, 1 and 149 refusals on the four seeds, and with the line it changed nothing. [The patch](variants/draining-news-of-queues.patch), against a6ef1aed, is kept.

## The recent rules for pings and long waits, read again

- **`SLOWNESS_KEPT` held only once a query's four pings were used up.** When none was due, all old news counted. Among 399 nodes, 50 peers that had been slow for five minutes could by arithmetic be avoided for 75 s after they recovered. That is mended.
- `troubled_since` is cleared only by a ping that shows the peer well for every class. If none follows, its next trouble is watched as if it were an old one. The 10 s above bound the harm.
- Above 48 nodes, a call that is younger than the timeout needs the budget for a ping. If that is empty and the timeout has grown to 600 ms, a frozen peer is certain only after 1.2 s. This was not run.
- `long_waits` joins spells that are up to 2 s apart, so three stalls can use up the five seconds. It counts only while waits are still over a second.

## What is open

- **Extras go by the CPU time that a node uses, and not by what it can get.** A machine that its host starves looks idle, and is chosen for an extra. One with 60% of its cores taken held 41% of another shard.
- A call's stand-in is never an extra.
- Builds of extras were cancelled half way 33 times in one run. The shared demand should be steadier, but that was not measured.
