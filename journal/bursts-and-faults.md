# Bursts, standing queues, and the two seconds

**Problem.** With [the scheduler](scheduler.md), the main mix was refused at rates that 04a5ad8 served. On one VM its first 429s came at 875 queries/s, with a p99 of only 295 ms,
where 04a5ad8 served 1,050 without one. And on busy cores a fault still stopped some node's reads for more than 2 s. The two pull in opposite directions: the first wants
more let in, and the second less.

## Shares follow rank, not level

A class's share used to halve with each level. Two things were wrong with that. Look-ups next to chains one level up got only two thirds of the cores, which at three times the capacity
is about what they ask for, so the test of overload passed or failed with the schedule (247 look-ups refused, once chains had become cheaper). And an export's coordinator, eight levels down, got one part in 256.

A class now gets a quarter while one lighter level waits, and a sixteenth while more do. The test passed on all of eight seeds. Exports under lasting overload were **not** cured: they still took
540 to 576 s for 18 million rows. Their tasks run on threads of low priority, which the kernel gives about 2% of a core when sixty others want the eight.

## A node that cannot dial out

Its feed stops, so its tasks wait for a commit. It would report that stall to the entry node, but it cannot call that either, and it answers every ping. The answer to a ping now says
how long the node's replicas have been keeping readers waiting. Seed 2003 of the independent check had broken the 2 s five times, four of them this way, and then passed.

Queries also kept trying a zone that could not be called, one node after another, because a node that has never been pinged looks idle. They now keep out of another zone in which several nodes are down.

## How much delay to allow

A query is refused when its class has waited 350 ms. We built two changes to that: allow more during a burst, and less once queues have stood for 0.7 s, as CoDel does.
Each line is three runs of 115 s, on three VMs of eight cores, with 30 nodes, the clients and load of seed 5005, and ten to thirteen timed faults. The VMs differ in speed by up to twice, so this is weak evidence.

| in a burst | in a standing queue | stops of over 2 s | the slowest joins (p99, s) |
| --- | --- | --- | --- |
| twice | the same (e5fb20b) | 7 | 2.1 to 3.0 |
| twice | a quarter (2957368) | 4 | 1.8 to 1.9 |
| the same | the same | 5 | 1.3 to 2.4 |
| the same | half | 1 | 1.0 to 1.8 |

With a quarter, a node could refuse everything for two seconds while its average of past waits faded. We then tried *half*, with *twice* only while no node is down (2d7a9b3), since the top rate is measured without faults.
That failed the test of overload: a sudden threefold load is a burst too, and the chains that were let in waited for 3.7 to 4.3 s on six seeds, where the test allows 4. Without the allowance they wait for 3.4 to 3.8 s.
**So we kept the last line, and bursts get nothing extra.** That costs some of the top rate: on three VMs the main mix kept its limits up to 850, 800 and 675 queries/s, against 850, 850 and 800 with the allowance (six cores, steps of 5 s). Two smaller changes stay: a reckoned wait is never longer than the query's age, and a lighter class's wait counts double, not once more for each level.

## What we got wrong

After these changes the same faults stopped reads for the whole 4.4 s, and we blamed admission. Eleven runs of four variants were all equally bad. Timing each kind of wait then showed that
tasks were waiting for a *layout*. The new [voter leases](voter-leases.md) had every other node wait for "the next layout" with the call that fetches a layout known to exist. So all nodes chased one that did not, with timeouts that
doubled to 5 s, and a real change then waited behind a silent voter. No test in CI saw it: only timed runs on real processes did.
