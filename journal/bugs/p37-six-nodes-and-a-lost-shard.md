# P37: on six nodes, requests that need only the other shard are not served

Status: beyond any fix

Found by: not recorded. It came up while the listed bugs were fixed and checked.

That is shown only for writes on six nodes, as long as one log orders all commits, and is enough to break the promise. It is not shown for reads, nor for larger clusters. Those are fixed as they are founded, and the rest is open.

**How it showed.** With nodes 1, 2 and 3 down, every request gets a 503 that names them, even if it needs only the shard of nodes 4, 5 and 6 ([H9](h9-a-shard-takes-the-log-with-it.md)). No answer is wrong, and nothing is lost.

**Why no choice of voters helps.** Two shards with three replicas each divide six nodes into two halves. The promise asks that either half go on while the other is down. A half cannot tell that from a cut between them,
so both would go on during a cut, and each would give the next commit number to another write. Any two sets of voters that can commit must therefore overlap, and these two do not. `voters_max = 3` saves one half only,
and gives up riding out a restart while another voter is down. A log for each shard, with a protocol for the commits that span them, would be another system.

**Reads.** Any three of six voters include one that has noted each acknowledged write, so in principle a half could find a snapshot without a leader. It would have to prove that its voters are still the voters, that none
of them is an old copy or a replaced process, and that no recovery has happened, all of which a majority's leader proves today. A mistake there gives a stale answer, in place of an explicit error. That was not attempted, and would leave the promise broken for writes.

**What avoids it.** Only a shard whose replicas are fewer than half of the voters can be lost alone. A cluster that is founded with three equal zones of three nodes or more [now has that for every shard](p37-nine-nodes-and-a-lost-shard.md), and so have most with unequal zones.

**What is open in larger clusters.** Votes do not follow replicas. So a cluster that has grown from six nodes, or whose replicas or votes have since moved, can have a shard whose three nodes all vote. So has one of fewer than 18 nodes with `voters_max = 3`,
and one whose shards have more than three replicas. A better choice of a vote's heir would not do: in a zone of three nodes there is only one, and a cluster that grows hands no vote over. The review would have to move votes away from nodes that are well,
after any move of a replica, and during each such swap the cluster cannot lose a zone. That was not built.

**Test.** replicas: `on_six_nodes_a_lost_shard_leaves_the_other_in_service`, which is expected to fail. It asks for reads, which is the part that a fix might reach. Its checks pass with three voters that all hold the shard that is left.

**Attempt,** in [a patch](../variants/votes-follow-replicas.patch). A swap need not cost the loss of a zone: the heir first gets a seventh vote, and the right one is then taken away. The review does so in three zones of up to 64 nodes, when all are ready and moves can free every shard.
A cluster that grew from six nodes to nine then kept its log without any one shard, and any zone could be lost in mid-move. No simulation failed in sixteen seeds.
It was not adopted, since `old_voters_do_not_go_on_beside_a_member_that_knows_better_even_if_it_was_declared_lost` failed: a node that had no vote had got one, so `retire --lost` refused it. Votes that move on a cluster that is well need a second look.
