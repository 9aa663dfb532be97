# P62: with one vote in each of two zones, a dead voter keeps its vote

Status: beyond any fix

Found by: not recorded. It came up while the listed bugs were fixed and checked.

**How it showed.** In a cluster of two zones, one of the two voters stays dead. Its vote does not go to another node of its zone after `dead_after`, and the cluster waits ([H2](h2-retire-never-ends.md)). No answer is wrong, and nothing is lost.

**Why no fix can keep the promise.** Take three nodes, two in zone a and one in zone b. No zone may hold a majority of the votes, or it could commit a write that the other lacks, so each has one. A change of voters is a commit,
and the voter that is left is no majority. It cannot tell a dead voter from one that is cut off, so if either could go on alone, both would, and the log would have two histories. The other node of zone a could break that tie only by having a vote,
which is a majority in that zone. So the status holds for a log that counts majorities.

**It is not confined to small clusters.** Any cluster that is founded in two zones has two voters. With two votes in each zone, which needs four nodes, a dead voter is ridden out, and with a spare node it is replaced; that is how a cluster
that has lost its third zone runs. Founding larger clusters in that way would narrow this bug, and was not done: no voter of two voting zones can be retired, so twice as many nodes could never leave, and a cluster that grows from one vote in each
would have to pass through a zone's majority. Quorums that are defined by zones would need another Raft.

**What avoids it.** A third zone. Otherwise start an empty node in the dead one's place, and the cluster goes on with every write.

**Test.** replicas: `a_dead_voter_is_replaced_while_two_zones_have_one_vote_each`, which is expected to fail.

**Attempt,** in [a patch](../variants/four-votes-in-two-zones.patch). Two zones of three nodes or more are founded with two votes each. Six such nodes then replaced a dead voter and went on, and no simulation failed in sixteen seeds.
It was not adopted: two more nodes could never be retired, and neither the model of placement nor a recovery of a cluster that was founded so was run. What is left to try is to let a voter retire when its zone has an heir.
