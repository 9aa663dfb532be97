# What a write costs among 325 shards

**Problem.** A write must look its terms up before it is appended, and a few hundred terms are on more than a hundred shards. At 100
writes a second through 200 entry nodes, each of those messages went alone over its own connection, mostly to another machine. An entry
node saw one write in 200, so its cache of terms and its memory of which shards take writes were nearly useless.

## The options

| | between machines, for each write | why not |
| --- | --- | --- |
| ask each shard | two messages for each shard | sockets grow with entry nodes times shards |
| **ask a deputy on each machine** | two for each machine | one more hop |
| let look-ups ride on the feeds' ticks | none | a write would wait for two rounds of the log; not built |
| gather several writes at the deputy | fewer on loopback too | a zone has only two writes in a round of 60 ms; not built |

A deputy (459e42d) runs the same code as an entry node, on its [group's](../crates/model/src/groups.rs) share of the terms. So its cache
sees all of its zone's use of those terms. Any node can stand in for it, and a write that meets a frozen machine asks one more node, not 25.
The first version fell back only on replicas in other zones. Its test showed that a write then failed for the sake of a shard that it did not
need, so the last resort is the entry node itself. Up to 48 shards there are no deputies.

The wait before a second node is asked used to grow with the number of shards, to 480 ms, because a busy cluster had hedged itself to death.
That alone made a write that met a frozen node late enough to be sent again. It is now five times the usual wait, which is short on a calm
cluster of any size and long on a busy one.

## Measured

Ten 4-core VMs, whose speed varies, with 108 nodes each: 324 shards and 20 million triples. The traffic was
`hexad bench --rate 0.1 --only lookup --warm-up 10 --duration 20` through 198 nodes, so 50,000 triples/s and next to no queries. The figures
are sums over the machines' own counters for 14 s.

| | f6f012b | with 9a45d88 to 9ce8d1b |
| --- | --- | --- |
| busy cores, tunnels included | 16.8 | **12.2** |
| packets a second between machines | 24,500 | **5,400** |
| messages a second | 86,000 | 57,000 |
| sockets | 164,000 | **44,000** |

That is one run each, and it includes [the changes to the feeds](silent-machines.md). Two more were spoilt by my schedule, which restarted
machines in mid-run. So writes took a tenth of the 160 cores of [the large runs](runs/scale.md), and not the large part that we had feared.

What is left has no peak. `perf` on one machine gave 19% of its time to hexad, where merging runs was the largest item at 1.4%, and 14% to the
kernel, mostly in waking processes. Every replica is still woken for every round, 16 times a second.

Raft made a message of each record, so a round could be synced, committed and fed in pieces. They are now joined (9df0298). In the simulation
that saves only 4% of the messages, because its disks and links deliver the pieces together anyway.

## A write that is sent again

The leader answers a second copy from its idempotency key, so it is logged, fed and applied once. Its look-ups are repeated, though. Sparing
them would need a claim on the key before every write, and a rule for when the claimant is the node that froze. We did not build that: a
client whose writes are late enough to repeat also sends fewer of them. In one collapse, 32 clients completed 40 writes a second in place of 100,
so even three copies of each would be 120 look-ups.

## A false alarm

One run of these experiments was void: two deleted triples were still in the store. I suspected the deputies of giving a wrong id. The
record of writes showed that both deletes had committed in the first three seconds of the traffic, and both triples were in the one part of the graph
whose load had finished seven seconds after my script started that traffic. The store was right, and had inserted them after they were deleted.
