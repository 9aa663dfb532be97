# A voter is ready only while it holds a lease

**Problem.** Six seeds of the [simulated cold start](simulation.md) failed in the same way. A voter was away for about `dead_after`, and came back just after the
leader's last question to it. Every node then called itself ready, with six voters, and up to a second later the leader took that vote. The power failed before
it was given back, and five voters cannot restart without one. Nothing was lost, but an operator who waits for every node to be ready had been told something false.

We first thought that the test assumed more than a cluster can promise. It only assumed that the node and the leader agree, and each was deciding alone.

| option | what it leaves open |
| --- | --- |
| Ask once more before taking the vote | The node can return just after that question instead. |
| Never take a vote within 10 s, since a node that is cut off calls itself ready for 8 s | It overrules a short `dead_after`, and a node that has restarted is ready sooner than a question times out. |
| The leader's questions say that it heard the last answer | A restarted node needs two reviews, 2 to 4 s, to become ready. |
| **The voter asks the leader for a lease** | See below. |

Only the last was built. A request for a lease waits for any change of placement that the leader is making, and starts that node's count of silence again. The grant names the
layout of that moment, so a node whose vote has gone learns so first. The lease lasts a third of `dead_after`, and is renewed three times as often: by default, one small message
from each voter every 13 s. It changes only what `/ready` says. A node without a lease still votes and serves.

`a_returning_voter_keeps_its_vote_once_every_node_is_ready` brings a voter back after 2.5 to 5.75 s, with a `dead_after` of 3 s. Without the lease it fails at 3.5 s.

At first, asking was enough to start the count again. A voter behind a firewall that let it dial out, and let nobody dial in, therefore kept its vote and its replicas for ever
(`a_voter_that_nobody_can_dial_loses_its_vote_and_its_replicas`). Now the leader first calls back a voter that it counts as silent.

**What is left.** A removal that the leader gave up waiting for after 10 s may still be committed later. With a `dead_after` under 3 s, a node whose network has just come back
may not reconnect before the leader's deciding question. And with a `dead_after` of a few seconds, voters are not ready during an election.
