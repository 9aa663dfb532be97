# More copies, not more shards

**Problem.** A zone held one replica of each shard, and a machine that joined got half of a shard. A wide query wakes every shard, and
pays for each with messages ([cells.md](cells.md)). So twice the machines made every such query dearer, and gave much less than twice the rate.

## What a copy is

| option | why not |
| --- | --- |
| More replicas of each shard in a zone, on any nodes | A query would pick among them shard by shard, and every node would talk to every other. One slow node would touch most queries. |
| More zones | Zones are failure domains. Two that share a rack would be counted as two for durability. |
| A number on each replica | Nothing would keep the copies on disjoint nodes. |
| **A number on each node** | Chosen. The controller treats a copy as it treated a zone, and durability goes on counting zones. |

Only the last was built. A node changes its copy by a change of that number, and keeps its replicas. The copy that it left builds what it
now lacks, and the one that it joined drops what it has twice. Adding a copy, removing one, and losing a copy's last node are
therefore all the repair that existed already, and the zone as a whole never stops serving a shard.

## What it saves

Two clusters of six nodes held the same 10 million triples, on the same three cores, and took turns. One had the default two shards. The other
was started with `--copies 2`, and had one. `hexad bench` sent to all six nodes for 15 s, and the figures are the nodes' CPU time from `/proc`.
The build had no LTO, and the machine's load was over 100. No checked answer was wrong.

| | two shards | two copies |
| --- | --- | --- |
| varied mix at 60 a second, seeds 1, 2 and 3: ms for each query | 5.7, 5.6, 5.7 | 3.8, 5.0, 5.0 |
| main mix at 40 a second, three runs: ms for each query | 10.4, 9.2, 9.9 | 7.4, 8.4, 5.9 |
| 50,000 triples written a second, two runs: CPU seconds | 18.6, 24.9 | 26.9, 28.7 |
| disk | 0.6 GB | 1.4 GB |

So a query took about 1.25 times less CPU in the varied mix and 1.35 times less in the main one, with much noise. Writes cost more, since every
copy applies them all. The top rate on twice the machines has not been measured; this says only that a query costs no more on them.

## Should a machine that joins start a copy?

Mostly yes, and `hexad cluster copies auto` makes it so. It is not the default. A copy takes as much memory again, which is the wrong answer for
whoever adds machines because the data no longer fits. The fault tests of splits and moves also depend on a newcomer's causing them.
The price is that the command must come before the machines, because shards are never merged.

## Not waiting for a further copy

Writers look terms up in their zone's first copy, and take their pace from it. A loader waits for one serving replica in each zone, and gives the others
as long again. A split ends when each zone has both halves once; slower replicas stop serving them until they have them too. All copies of a
zone share the first one's relays, or a thousand copies of one shard would each ask a voter for its feed.

A node that builds a replica calls itself unready. When a zone's nodes are divided anew they all build at once, and a load balancer would have
found none. So a replica that another copy of the zone serves does not count against readiness.

## What the simulation found

Three tests found the cluster with a random number of copies. One changes that number amid the usual faults, one runs bulk loads, and one
loses all zones but one. The first passed at once. The others found four faults, some of which a single copy could meet too.

- **Copies delayed durability.** After a recovery, five replicas were copied from the only one, and the two that restored the other zones
  got no more of its bandwidth than the rest. A zone's first replica is now built first, and a recovery keeps the further copies that it finds.
- **A replica that had been given up went on copying,** for 34 simulated seconds in one run. It now stops at the next chunk.
- **Borrowers crowded one lender.** Five took 100 s each from one node, while other replicas were idle. A node now lends a shard to two at most, and [to one while that keeps up](bugs/slow-copying-after-a-recovery.md).
- **A load could be lost in a cluster of one zone.** Its files counted as durable on a replica that was still being built. The serving replica
  had missed them, the builder had nobody to copy from, and the shard never got past that commit. A builder now counts only in a zone where nothing serves, and
  one holder must be serving.

        HEXAD_SEEDS=0..300 cargo test --workspace --test simulation copies
