# Bringing the placement to rest

## The problem

The first run with default settings on shards of 10 GB never came to rest. In half an hour the leader assigned 345 replicas, of which 139 were finished, and split six shards for good. A purge had not ended its first phase after eight minutes.
Every rule had been tried on copies that take a second, and on empty disks. Each review went by one reading of the free bytes and of the last 15 s of work, while a copy took minutes.
The bugs are in [PL1](bugs/PL1-passing-bytes-split-shards.md), [PL3](bugs/PL3-optional-work-gives-way.md), [PL5](bugs/PL5-unbuilt-replica.md) and [LM4](bugs/LM4-extras-come-and-go.md).

## Room

| option | verdict |
| --- | --- |
| Add unfinished copies to what the leader adds back | That was the rule for extras already. The next passing thing, a merge, was the next bug. |
| Only wait until the crowding has lasted | A merge of a full shard takes a quarter of an hour, and an extra stays for hours. |
| Only measure what will go | Spools and files that are still being read have no name, and other programs' files are unknown. |
| **Both** | The node lists what it *keeps*, the listed runs of its lasting replicas, and counts all else among its shards and open loads as passing. The leader also waits three minutes. |

The node reports free bytes, and not passing bytes. It measures every two seconds, and a copy writes 500 MB in that time, so a sum of two readings would be wrong throughout a copy.
Files with two names count twice, as after a split. So the figure at rest may only call a change off. A change that it allows must also fit into the room that there is now, less extras.

The leader keeps the age of each need, and a new leader starts at zero. Nodes could have kept it through a change of leader, but no node knows that its shard is large beside the others, and a delay harms nothing.

Two splits do not wait. A shard that is larger than `shard_bytes_max` is measured by the listed runs of its smallest replica, to which only a merge on all replicas at once can add. A lost shard that fits no node even at rest is split within seconds, since its zone counts for no write meanwhile.
If it would fit at rest, the leader waits, but only for the three minutes: a retired folder may itself be waiting for the zone to be whole.

## Extras

Work was the wrong measure, since a node with twice its share of little work is idle. The scheduler now adds up how long jobs wait for a core, in its own queues or the kernel's, and a node reports the median of nine samples.
The limit is 500 ms a second for each core. By the formula for a queue with random arrivals, two cores reach that at about two thirds of their capacity. That was wrong, and [the limit is now 100](a-band-that-fills.md#extras-come-sooner).
The wait must have lasted for as long as the copy will take at the pace of a busy lender. That is the rule for renting or buying: it costs at most twice what foresight would.

The price is that a lasting overload is relieved after two copies' time and not one, about seven minutes for 10 GB. A cluster whose queries hardly wait gets no extras, although they once took a p99 from 377 to 241 ms at 1,000 queries a second.
`extra_replicas_from_waits_ms = 0` brings those back. In format 17 no node reports its waits, so no extra is begun until the upgrade.

## Giving way

Whatever finds the disk short tells the node's replicas, and a load, a copy or a split waits for up to 15 s. The node could have deleted its extra by itself, in less time. But only the leader knows whether that is the heir of a dead replica, and queries are sent to it until the layout changes.
