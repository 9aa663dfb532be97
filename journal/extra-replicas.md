# Extra replicas of busy shards

**Problem.** [On 399 machines](runs/where-the-time-goes.md) the varied mix failed at 2,500 queries/s because three replicas of one shard were full, while the mean machine was half idle. We had blamed a popular protein.

## What was hot

133 nodes in one zone, 10 million triples, literals hashed. These are the messages that each node sent over the mean of all, with its idle ones and its work as an entry node. The machine was so busy that a fifth of the varied queries failed.

| | papers | trials | compounds | proteins | genes | diseases |
| --- | --- | --- | --- | --- | --- | --- |
| varied mix 6203 | 0.7 to 1.0 | 0.7 to 1.1 | 0.8 to 1.2 | **0.9 to 1.7**, mostly 1.5 | 1.0 | **1.5** |
| main mix | 0.6 to 1.1 | 0.8 to 1.3 | 0.9 to 1.4 | 0.9 to 1.5 | 0.8 | 0.9 |

- **It is the whole band, and no key.** The top protein is a twentieth of the queries that start from one, which is little beside the hops that call every shard of the band. Whichever node of the band is weakest fills first.
  Its zone's queries then go to the other two replicas, and fill those. That is why the hot shard moved from run to run. This is inferred: the full size was not traced.
- **The nodes 112 and 116 were also [hot heads](cold-nodes.md#a-hot-head),** each the first of the proteins in its cell.
- **At 40 billion triples the ratio should be about the same,** since the same hops meet the same number of shards. A call costs several times more there, so a machine is full sooner.
- Among 13 shards the last one, with the genes and the diseases, had 2.7 times the reads of a shard of papers.

## Options

| option | why not |
| --- | --- |
| A wider band, or splitting off hot buckets | A hop of many rows calls every shard of its band, so each has as many calls as before, and the query has more. It would help only a key, and shards are never joined. |
| Weights at the founding | The same. And a sample of the data says nothing of the queries: the two mixes heat different bands. |
| More copies of the whole graph | They do not fit at the full size. Where they do, `expected_triples` now founds the cluster with up to four. Its 12 bytes of budget for each triple are a little more than the full size had, and were not tuned. |
| Sending a busy node's clients elsewhere | It takes no disk, but only moves the entry node's work, which leaves a node at 2.2 times the mean with 1.7, by arithmetic. |
| Dealing a zone's shards out to its machines in turn | With 25 nodes on a machine, that would even the machines out. But every feed and every head's call would then leave its machine. |
| **Further replicas of single shards** | Chosen. Only this was built. |

## Decision

**An [extra](../crates/model/src/extras.rs) is a replica that never serves.** I first meant to list it as serving, and to teach zones, trimming, loaders and backups to pass it over. But all of those already ignore a replica that is being built,
and still send it feeds, loads and purges. So only the router reads the list of extras, and the controller's draft hides them from repairs and balancing. One that holds a dead node's shard is its heir, with nothing to copy.

**The measure is [each replica's work for queries](../crates/node/src/demand.rs):** the CPU time of each call's job, and 0.15 ms for its messages, as the median of nine parts of about 15 s. A node's CPU would also count merges, relays and clients, which no extra relieves. The sum over a shard's replicas does not depend on how it is shared out,
so the [controller](../crates/node/src/placement/review/extras.rs) needs no memory, and cannot oscillate with its own changes.

**Each extra has a share,** which evens out its shard's nodes. Equal shares would only move the trouble: a host has its own shard too. Each query draws a replica by those, and goes round one that is backed up as before.
A node is relieved from 1.45 times the mean, down to 1.3, and an extra goes at 1.1 or less. It starts from 20 ms of work a second, long before a node is full, because 7 GB take a minute or more to copy.

What I had wrong:

- I meant to drop extras when a repair needs their room. But a replica is deleted only after its zone's base has passed, and that does not rise while the zone lacks a shard. So a tenth of a copy's nodes always keep room for its largest shard.
- The first version gave one to a voter, whose CPU was then 1.6 times the mean. Voters send twice the usual messages even without writes, to confirm snapshots, and now get none.
- On 1,000 nodes of 40 machines it would have begun hundreds of copies at once, from the busiest machines. A machine now lends one shard at a time.

## Measured

39 nodes in three zones, 10 million triples, the varied mix 6203 at 400/s without writes, on a busy machine, in one run. After 30 s the three busiest shards had twelve extras in all.
The most work for queries on one node was then 1.5 times the mean, and its shard's was 2.7 times. The busiest node without a vote had 1.10 times the mean CPU, against 1.35 while the first extras were being built. All 5,127 checked answers were right.

**On 39 machines of 4 cores with 2 billion triples,** in one run of the first version, the varied mix 6101 at 6,000/s had 26% refused on the last shard. With six extras for it, the p99 was 212 ms and none failed. At 9,000/s it was 630 to 900 ms.
But that took 90 s, and the run showed four faults, whose remedies it did not measure:

| what happened | now |
| --- | --- |
| Bursts in the first seconds of the main mix gave extras to a dozen shards that did not need them. | The demand is a median, and no longer a fading mean. |
| Those held most hosts for ten minutes. | While any node is busy, extras that the recent demand does not need go at once. |
| Only whole morsels were counted, up to 20 ms a task. That was a fifteenth of the nodes' CPU, and missed the shard that filled when a zone was cut off. | A job's whole time counts, up to 100 ms. |
| Each full replica lent two copies at once, at 75 MB/s in all. | An extra borrows from the shard's ready extras first. The first ones still come from a busy node. |

`scripts/busy-shards` compares the top rate with and without extras, on nodes that each have their own core. [Its figures](a-band-that-fills.md#extras-come-sooner) came later.

**A slow node needs no extra,** since its callers [shun it](hedged-calls.md). With `scripts/stragglers` on 48 nodes and six quiet cores, at 200 varied queries/s without writes, three slowed nodes took the p99 from 26, 20 and 21 ms to 45, 27 and 29.
In the warm-up, just after the load, a typical query took 1.9 s and twelve failed. That was not traced. A run on 99 nodes with writes said nothing, since a shared disk made its calm phases the slower ones.

## What is left

- **Nothing is copied before there is traffic.** A peak that comes at once, with a new mix, meets the founding's placement.
- A node's work as a relay or a keeper of statistics is not counted.
