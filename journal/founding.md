# A cluster is founded once

## The problem

A cluster used to be whatever the founders in its file made when they all started on empty folders, and it was known only by its
name. No crash or cut showed anything wrong with that. An operator's ordinary mistakes did:

- The only founder of a cluster that had grown was emptied and started alone. It founded the cluster again and took writes, and
  when the others came back, one of the two histories vanished.
- Three nodes started once without their disks. When the real folders went back, nodes of one name answered from two histories.
- After a recovery from a zone that had joined later, the emptied founders started a second cluster beside the survivor.
- An empty node looked for the cluster only at the founders, so it found nothing once they had been retired.
- A node's address was part of its identity in the log, so after the hosts had moved, no node became ready.

They have one cause. The file was used as three things: the cluster's identity, the order to found it, and its list of members.

## What we chose

Founding is an explicit act that draws a random id, as in CockroachDB. The id and an epoch are in every folder, handshake and
recovery report. The file is only a list of places to look. `crates/node/src/membership` has all of it.

**Who may found.** `cockroach init` asks only the node that it is sent to, so it founds a second cluster on an emptied node that cannot
reach the first. We require every node in the file to answer that it is empty. The price is that a cluster cannot be founded with
a machine down, which is rare and can be mended by editing the file. A majority would not do: one empty founder and two new machines
are a majority beside two members that are down.

**Two at once.** The options were a two-phase commit with durable promises, or one coordinator. Since every node has to be up
anyway, the coordinator costs nothing: it is the lowest founding voter, and every node confirms that it would have chosen the same one.
Founding is then one atomic write of the coordinator's `identity.json`, and everybody else takes the ordinary way of joining.

**The log's first commit.** Our first idea was for the coordinator to write it while founding, and to delete the rule by which
empty voters begin a log. But a cluster whose coordinator lost its disk in the first half second would then have an id and no log, for
good. So the rule stays, with two guards. Each folder records a commit that is known to exist, which a joining node inherits. And the
log begins only when every founder answers that it knows of none.

**Epochs.** A counter is not enough, since two zones that are each recovered by themselves would both be in epoch 2. So each report
carries a random number, and the epoch includes their combination, which every machine can work out alone.

Refusing old nodes is not enough either: two old zones are a majority among themselves. So a node stops when it meets a later epoch,
and notes that beside its data. It believes only a node that it has dialled itself, or else a copy that was recovered as a drill could
stop the real cluster. It does not empty itself and rejoin, because it may hold acknowledged writes that the recovery lacked.

**Strangers with our name.** Between two ids there is no order. A node gives way only to a majority of the nodes in its file. Giving
way to any stranger would let one wrong disk that started first keep all the right ones out.

**Addresses.** Letting the file win breaks the move of one machine, since the others' files are stale. Letting the log win breaks the
move of all. So a node tries both, and the address in the peer's last handshake, beginning with whichever worked last. That is
safe because the handshake names the node that is meant. Loads and backups reach nodes by HTTP, so their calls now name the
epoch and the node too. (At first a member lost its URL when another registered it. That left a window, and did nothing about a stranger at
an old URL.) Accepting a new address had a side effect that the old refusal had hidden: a second process could take the
number of a node that still ran. It now dials its old address first.

**A stale file.** The founder's file need not list the machines that joined later, so an emptied founder may have nowhere to look. But
the members keep calling on it. It now asks them back, and the coordinator founds nothing in its first four seconds. We tried 0.3 s, a few heartbeats,
and the simulation showed the mistake: if the emptied node was the leader, nobody calls until there has been an election.

**Zones that leave.** The last node of a zone could not be retired, because nobody could take its replicas. Now they are dropped, if three zones
remain or the operator says so. A split goes on without a silent replica if three others answer.

## An old disk of the only zone

The id does not help when a founder's folder is rolled back to the time when it was the only voter: it is the right cluster, and by its own
log a majority. We found this by reasoning, not by a test. Such a node now waits to hear from another zone, if its file lists any.
A cluster that has grown needs that zone for a majority anyway.

## Still so

- The same rule cannot hold after a recovery, when one zone has to serve alone. A copy of that zone from before the others came back
  will serve alone again. The same goes for a cluster that was founded in several zones, cut down to one, and grown again.
- Old zones that cannot reach any recovered node, and still have a majority, go on. Nothing can tell them.
- If every disk is missing and the operator runs `init`, there is a second cluster. It never mixes with the first.
- A starting node asks eight of the listed nodes, and waits up to half a second unless most of them answer. This has not been measured
  with hundreds of machines.
