# A machine's share of 40 billion triples

## The questions

[The second run at full size](forty-billion-again.md) never reached merged data, and left several faults unmeasured. One machine lacks the disk for more than one replica of 300 million triples, and has memory to cache all of it. So it cannot say:

1. Whether [the bounds on loaders and the new pace of merges](../bounding-loaders.md) hold with 400 runs of real size in each list, on 2 cores and 8 GiB.
2. What the band for literals costs a load and gains a query, once its dictionary outgrows the cache.
3. Whether the main job's medians, `COUNT(*)` and the star recover once all is merged.
4. What a killed leader, a frozen machine, a cut zone and a cold start cost with 11 GB on each node and a real network.

Those depend on a machine's share of the data, and need only as many machines as make the literals' band one shard: six shards, so 18 machines of 2 cores and 1.8 billion triples.
Two such clusters run side by side, one with that band and one with literals hashed, and share a client of 4 cores. They are held for 35 minutes at most, or 44 core-hours.
**This says nothing of what grows with the number of machines.**
