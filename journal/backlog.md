# A fault that meets a backlog

*This design has been replaced by [one scheduler](scheduler.md).*

The [independent check](independent-check.md) found reads stopping for 2.3 to 6 s, where 2 s are promised, whenever a fault came soon after
another. One [earlier remedy](gate.md#patience-after-a-false-alarm-built-and-removed) had failed. All runs here are of the check's seed 2003
([the command](../crates/checker/old-seeds.sh)), each once, on cores of their own. The machine's speed changed twofold from one quarter of an hour to the next,
so only runs that were made side by side can be compared. Trials were stopped before the last read-back. To keep the cores saturated
when the machine was fast, some had five cores where the check has eight.

## How we saw it

We printed the history second by second: requests begun, answered and in flight, beside the nodes' failed attempts. After five seconds without a leader,
686 requests were waiting. **All started at once.** Each node had places for 90, and the [gate](gate.md) began at 16 shards, where this cluster has 14.
Small joins fell from over 100 a second to about 10, and took 4 s. Busy peers looked silent, and up to 500 attempts a second were thrown away. The client sends a request again
after half a second, so the load was threefold for as long as it was slow. That lasted eight seconds, and any fault within them broke the limit.

A profile was flat: no function of ours had 2%. There was no factor of two to be had from tuning.

## What to do with the backlog

| | why not, or why |
| --- | --- |
| Serve it in order, a few at a time | It is three seconds of work, and every new query stands behind it. |
| Newest first | Clients that wait for each answer can saturate the cores by themselves. There is then always a line, and whoever is at its bottom starves. |
| A slow lane for late queries | One place on each of 30 nodes nearly doubles what runs at once. And a client whose only query is in that lane is still stopped. |
| **A limit on a query's age; oldest first** | Chosen. The others were reckoned on paper, and not built. |

A query should start within a second of its arrival, wherever it lost that time. An older one waits only a quarter of a second, or as long as a query takes, and otherwise gets a 429.
So what piles up during an election is served, and most of what piles up during a longer outage is refused. **That is a price:** a busy cluster used to answer those queries,
late. Over the five minutes of this run, which stop the whole cluster six times, the main job's 429s rose from about 100 to about 500, and its answers fell from 14,100 to 13,700, in runs that were not side by side.

Two things go with it. A query gets its snapshot *before* it is admitted, so waiting for the log fills no places. And a stage is wide from 3√n tasks, so the gate works from nine shards up.

| eight cores | worst stops of reads, s | of writes | attempts lost to "silence" | small joins answered | their p99, ms |
| --- | --- | --- | --- | --- | --- |
| fe843e6 | **5.01, 3.60, 2.53, 2.14** | **2.09** | 11,489 | 20,700 | 4,261 |
| age of 1.2 s, 8 places (just after it) | **2.18**, 1.88, 1.87 | 1.13 | 6,051 | 29,700 | 1,934 |
| age of 0.8 s, 6 places (beside that) | 1.80, 1.61, 1.55 | 1.34 | 5,325 | 30,200 | 1,843 |
| e3d89e2, when the machine was faster | 1.63, 1.23, 1.19 | 1.18 | 3,744 | 44,000 | 1,085 |

Four places were no better than eight: on five cores they gave 3.01 s against 1.93, and refused two thirds more.

## The backlog had been hiding other causes

We expected that to be all. But when the machine was fast, and half idle, two runs still gave 2.01 and 2.32 s. Each worst case was traced through its node's log.
Nearly all were **something learnt in one fault, and carried into the next**.

| what was seen | why | now |
| --- | --- | --- |
| A query stood for 6 s, with its pings answered, after a cut had healed. | Its connection was in the kernel's back-off, from a call that had been given up. Pings take another connection. | Such a connection is pinged, and dropped if it stays silent (dfbd1fb). |
| It then waited 1.6 s for a frozen node. | Its old failures made every replica a last resort. | Before so long a wait, nodes that failed it a while ago are probed, and forgiven. |
| A replica lagged for over a second, with a healthy voter at hand. We inferred the cause. | An outage makes every fetch late, and a feed's patience had grown eightfold. | With a voter it grows only twofold (dff22e6). |
| Three replicas in turn "had not reached the commit", after 0.3, 0.6 and 0.9 s. | During an election all lag. The last, and longest, wait went to the zone that had failed. | The wait for lag no longer doubles. |
| After an election, queries waited for the old leader as well, and overflowed into its zone. | The log knew, and the router did not. | A deposed leader is suspect, and nothing overflows into a zone that has just failed. |

## Patience

It was sixteen times the mean ping. But slow pings were left out of that mean, and those that timed out were never seen. And a calm node sends
no pings, so it never unlearnt a busy spell: one waited 1,449 ms. Our first fix let the mean fade, which made it too low under load.

Now it is twice the slowest recent ping, up to 600 ms, and halves every second. A ping that comes too late still teaches. And it is waited for in four steps, so a node that
got no core itself does not blame its peer. On five cores, attempts lost to silence fell from 5,737 to 2,913, in successive runs; many of the rest met real faults. Four times the
slowest ping was no better than twice. So f6ccfcb had the right idea, and could not work while the backlog ran.

**That limit of 600 ms was a regression,** which our trials could not see, since we stopped them before the read-back. The independent check found whole-graph exports failing on
saturated cores with every node up: in a minute's work some ping always takes longer. What a false alarm costs grows with the work that it throws away, so patience is now at least a quarter of
an attempt's age (db11d38).

## Lasting overload

The check's new clients then added dumps, backups and loads of 3 million triples, which keep eight cores saturated for good (its seed 5005, stopped after 500 s).
Small joins took 0.3 to 0.6 s with no fault at all. Two pairs of runs, each side by side:

| | stops of over 2 s, in 17 or 18 faults | the longest, s | small joins answered | the main job's answers | its 429s |
| --- | --- | --- | --- | --- | --- |
| e3d89e2 | 6 | 2.83 | 16,200 | 18,900 | 2,054 |
| **`hexad load`, `dump` and `backup` lower their priority** (1b0eb46) | 5 | 2.24 | 23,600 | 19,500 | 1,468 |
| the same again | 7 | 4.32 | 20,700 | 18,800 | 1,802 |
| **and a line that has stood for 1.5 s is kept to a quarter of a second** (3113c7a) | 2 | 2.43 | 20,900 | 18,000 | 2,921 |

The first was our own doing. Nodes [lower their priority](silent-machines.md#when-everything-is-late) for the voters' sake, so a loader beside them had nine times their share.
The second is CoDel's idea: a queue is for bursts, and one that never empties only adds delay. It costs 4% of the main job's answers. Its worst stop was one reader being refused four times running, twice
after waiting 0.6 s; a query that has been let into the line now keeps its place for its whole second. That last change was not measured apart.

## One thread for each node

With 30 nodes on eight cores, one worker thread in place of two cut the small joins' median from 39 to 24 ms, side by side. On five cores, before the change of patience, it gave
twice the false alarms and stops of 4.7 s against 2.5. One thread answers no ping while it computes. The default stays at two.

## What is left

**The limit still fails where the cores are saturated for good.** Besides the above, the last trials on five cores had two stops each of 2.4 to 2.9 s, all within four seconds of an outage
of everything. The cluster is answering at its full rate then, but somebody must be refused or late, and the check asks that no node's reader be. We see no way to promise that without
starving other clients. [The check's own runs](runs/checker.md#the-runs) have the verdicts, and they are worse than these trials: seed 2003 passed, but seed 1003 passed the limit
on d5fc52e and broke it eight times on db11d38, on a machine that was half as fast. One run of each cannot say whether the longer patience is to blame.
