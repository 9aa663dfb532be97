# Forty billion triples again, and a thousand small machines

## The questions

[The first run](forty-billion.md) left a list of six things to mend. Each has since been worked on with processes on one machine, where a shard has a thousandth of the data, a message takes microseconds, and all nodes are equally fast.
So one machine cannot say:

1. **Whether a load still waits for its slowest machine,** and how long the merges take that [now come after it](../merging-amid-loads.md). The band for literals has never been loaded at this size.
2. **Whether hubs still set the main job's p99.** They have millions of edges only at this size.
3. **Whether the lead stays put, and what a write takes,** when each voter has two cores and a real network.
4. **What fills first above 2,500 queries/s,** on mix seeds that nothing was tuned on, with four machines dead.
5. **What the loss of the leader's machine costs,** which the first run missed, and whether a cut zone still brings bursts of refusals.

As before, each depends on a machine's share of the data and on the number of machines together, so the smallest cluster is the full one: 399 machines of 2 cores, and a client of 8. It is held for 45 minutes at most.

**A thousand machines of one core, with 2 billion triples,** ask something else: whether a query's cost and the voters' work still grow with the number of shards, now 333.
[The earlier test](scale.md) had 25 nodes on each machine, and served 375 queries/s. One machine can start a thousand nodes, but has no cores left to query them.
