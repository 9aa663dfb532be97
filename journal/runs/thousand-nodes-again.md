# A thousand small nodes again

## The question

[The earlier test](scale.md) served 375 queries/s from 1,000 nodes and 2 billion triples, and had a p99 of 310 ms at 200/s. The targets are now 1,000/s and 250 ms.
**Have bands and the cheaper exchange stopped a query's cost from growing with the number of shards, and do five voters keep up with a thousand nodes?**
One machine can start that many, but 1,000 wide queries a second need about a hundred cores.

The smallest cluster that can be compared is the earlier one: 40 machines of 4 cores with 25 nodes each, and a client of 8. It is held for 22 minutes at most, or 62 core-hours.
