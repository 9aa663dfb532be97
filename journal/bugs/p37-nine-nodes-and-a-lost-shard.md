# P37: on nine to seventeen nodes, the loss of one shard could stop all the others

Status: fixed

Found by: not recorded. It came up while the listed bugs were fixed and checked.

**How it showed.** A new cluster of nine nodes had its six votes on nodes 1 to 6, which hold two of its three shards. With either of those down, every request got a 503, as [on six nodes](p37-six-nodes-and-a-lost-shard.md).

**Cause.** Voters were spaced out only in zones of six nodes or more. In smaller ones the first two nodes voted, and the n-th nodes of all zones hold the same shard.

**Fix.** If every zone has three nodes or more, the first three shards take the votes in turn, or the first four if every zone has four. None then has more than two, and four are left without it. On nine nodes, 1, 2, 4, 6, 8 and 9 vote.
This is about founding. [Later moves, and `voters_max = 3`](p37-six-nodes-and-a-lost-shard.md), are as they were. Three votes could be spread in the same way, but that setting is how a test, or an operator, has just the first node of each zone vote.

**Cost.** On nine nodes no shard is free of voters, so the loss of any shard leaves no vote to spare. `voter_memory` goes to other nodes than before, so a cluster of that size that an older version founded gives it to some that do not vote.

**Tests.** replicas: `on_nine_nodes_any_lost_shard_leaves_the_others_in_service`; node: `from_nine_nodes_on_the_voters_outside_any_shard_are_a_majority`. Both fail without the fix.

**Attempts to break it.** With two machines of two nodes in each zone, three shards put both votes of one zone on the same machine. Four shards do not (hexad: `voters_are_on_different_machines_that_have_two_nodes_each`).
In a zone of three nodes on two machines, two votes can still share one. Its loss is then no worse for the log than that of its zone. The scripts for B8 and G7, which run nine nodes, still set their cases up, and hold.

A second attempt succeeded. The file's nodes were ordered by machine for the votes, but by id for the shards. So if one zone had two machines and the others one, a shard still got three votes. The votes are now dealt by id if that avoids it,
though two may then share a machine (hexad: `no_shard_has_half_of_the_votes_where_zones_have_unlike_machines`, which fails without the fix). They can also share one in a zone of three nodes on one machine and one on another.

A third attempt, by a developer attacking the earlier fix, succeeded too. It founded 14,739 files with three or four zones of 3 to 12 nodes on machines of all kinds. A zone with fewer nodes than there are shards gives each node several, so votes still met on one shard,
as with zones of 7, 6 and 12 nodes. If they do, votes are now moved within their zones, one at a time, and the result is used only if no shard is left with three (`spread_votes` in `crates/hexad/src/config.rs`). Those sizes, and a case with four zones, are now in the test above.

| files with a shard that holds three votes | three zones, of 4,913 | four zones, of 9,826 |
| --- | --- | --- |
| default shards | 5, now 0 | 736, now 19 |
| `shards = 8` | 1,099, now 124 | 3,308, now 400 |
| `shards = 16` | 2,308, now 480 | 5,930, now 1,518 |
| `copies = 2` | 4,732, now 3,537 | 9,798, now 8,458 |

For some of the rest no choice exists. Zones of 3, 3 and 4 nodes have two votes each, so two voters of the small zones share their shards, and with 12 shards or more each node of the third has one of those too.
The search is also left out above 64 nodes or shards. What remains is part of [the open bug](p37-six-nodes-and-a-lost-shard.md). As before, `voter_memory` follows the new choice in a cluster that an older version founded.
