# Refusals while the cluster changes

**Problem.** Adding or retiring nodes at 70% of the top rate had cost bursts of 429s, up to a third of the queries. On 1,000 nodes, cutting off a machine and then a zone had cost 270 at 200 queries/s.
The aim was no error, and fewer rules in the scheduler if they were to blame. **No rule was changed, since no run here showed a needless refusal.**

## With cores for each node

The earlier runs had all nodes on the same four cores. A further node then brings no core, and makes each query wider. `scripts/overload --own-cores 2` gives each node two of its own.
Six nodes, 10 million triples, the main mix, and 20,000 written triples a second, on an idle machine. There was one run of each, of 24 s.

| | queries/s | errors | p99, ms |
| --- | --- | --- | --- |
| calm | 500 | 0 | 46 |
| calm, at the top rate | 1,594 | 0 | 208 |
| three nodes join | 1,115 | **0** | 170 |
| they retire again | 1,115 | **0** | 73 |

The calm p99 at 1,115/s was not measured. It should lie between 46 and the 114 ms of 1,500/s, so growth may miss the target of twice that. The cut of a zone did not run, since that machine lacked nftables.

## In the simulation

Nine nodes of one core, look-ups and chains from 301 clients, before calls were hedged. Their queues stay level up to about 1,900 queries/s. Each figure is the p99 of the worst second.

| | queries/s | errors | p99, ms |
| --- | --- | --- | --- |
| a zone is cut off for 10 s | 1,200 | 0 | 306 |
| the leader's zone | 1,200 | 0 | 771 |
| three nodes join | 1,400 | 0 | 310 |
| one retires | 1,400 | 0 | 100 |
| a zone is cut off | 1,680 | 2,577 | 5,522 |
| three nodes join | 1,960 | 1,519 | 6,717 |

The last two are real overloads. In them, waits reached five seconds before the first refusal, because a backlog without a surge [is borne that long](../crates/scheduler/src/tolerance.rs).

**Going from three nodes in a zone to four made this cluster slower.** From six seconds after they joined, the p99 stayed near 200 ms, where it had been 55. The likely cause is that split shards make each query wider, while some nodes still hold a third of the graph. It was not traced.

## What is open

- Zones were not cut on 99 or 399 nodes. On 1,000, the refusals said that queries "wait 2151 ms for a core". A likely cause is the handshakes with other zones, which [carriers](cold-nodes.md) now avoid.
- That figure is a [forecast](../crates/scheduler/src/in_flight.rs) from the queries in flight, which also counts those that wait for a silent peer. Weighing it by the share of time that queries wait for cores would be one rule in place of a threshold.
- On 39 machines, the refusals at the highest rates came from the three replicas of one shard, while the cluster was 40% idle. No replica could have served those queries in time. That needs more replicas of the busiest band, and no change of admission.
