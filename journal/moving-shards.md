# Moving and splitting shards

**Problem.** All five of Jepsen's 2020 findings in Dgraph were in moving tablets: reads that found nothing, or the
wrong thing, while data was between two owners.

## Nothing is handed over

Here a replica is only a view of the log, so a move hands nothing over. The new replica copies a checkpoint and
follows the same feed as the old, and for a while both are right at every commit. The placement only says whom to
ask. A query with an old placement gets the right answer or an error, and there is no lock and no pause.

The controller is a pure function from the placement and the nodes' statuses to the next placement. Its record
names the layout that it was computed from, so a deposed leader can do no harm, and a new one needs no memory.

## The dangerous step is deleting

The log may have been trimmed on the old replica's word, while its successor has those commits only in memory. So
files are deleted only when the longest query's time has passed, a quorum confirms that the replica is not
assigned, and its successors in two zones have synced past the commit that retired it. A placement read from a
node's own disk never deletes anything: it may be last week's.

The independent check found damage in such a replica that was still there three minutes later. Nothing rebuilds a replica that is not assigned, one that
could not follow the log was not even scrubbed, and each restart began the wait again. It had been kept for old queries, but no query can be reading one that is
damaged, or that a new process has just found. Those now wait only for the other two conditions (98f548c).

## Splits

| option | why not |
| --- | --- |
| One record; each replica cuts its store when it applies it | All three rewrite the shard at the same moment, and none serves meanwhile. |
| Hard-link the runs into both halves, and filter on reading | The low bits of an id are its bucket, so the halves interleave in every block. Each scan would pay until compaction, and old versions of a hub's entries belong to different halves at different snapshots. |
| **Build both halves beside the whole, then swap** | Chosen. It takes twice the disk for a while, and the halves have no history from before. |

These were weighed on paper; only the last was built. (It has since [lost its need for twice the disk](pieces.md#splits).) The halves follow the feed for their own buckets. Queries
that began before the swap keep reading the whole. While a hub spreads, nothing says which half should have an
entry whose two ends are both in the whole, so the two never overlap.

Nor does a split end while a bulk load is open, since the load's files are cut for the whole. At first a shard could
not even be *marked* as splitting then. The independent checker, whose loads overlapped without end, starved a split
that way until its order timed out. Now the mark is always allowed and holds back new loads and hubs, and the halves
are built once the open ones have ended.

A split needs every replica. If one dies or has no room, the split is called off: restoring three copies comes first.

## Votes

A vote stays in its zone. The log swaps voters by removing the old one first, so the controller asks for that
only if the others could make a majority of the whole set. My first version did not check; draining one voter
while another restarted would have stopped the cluster. I found that by reading, as I did that a cluster grown
from one node to three zones kept its single voter, and so went on acknowledging writes on one disk.

The test for that growth found one more, in 11 of 48 seeds. A node that had just been given a vote, and had not
yet heard, called itself ready. The test then killed the leader, and the two that were left rightly refused to go
on, one of them having no log. The controller believed the same status, so it could have handed over a second vote
too early. Both now count a voter only once it says that it is one.

## Asking whether a node has left

`DELETE /admin/nodes/N` is repeated until it answers 204. It looked whether the node was still a member, and then gave
the order to drain it. If the node left between the two, the answer was a 400, "there is no node 1", and
`hexad cluster retire` would have failed at the moment of success. The repair test met this once, in a fresh clone on two
cores. The order now comes first and the look second, as they always did for a split, so every 204 takes that path.

## Testing

`moves_and_splits_survive_any_faults` gives 60 random orders and faults to a cluster under writes: splits, drains,
new nodes, power cuts, pauses, cuts in one direction or both, and disks emptied or rolled back. An auditor reads all
six orderings from random replicas with a placement up to 600 ms old. Each snapshot must equal the writes up to
its commit, with every entry on the shard where a query would look. In three seeds that I counted, a run made 19 to
25 copies, 24 to 44 halves and 19 to 29 rounds of spreading. Seeds 0 to 160 passed at d07cc90:

    HEXAD_SEEDS=0..161 cargo test -p hexad-node --test replicas any_faults

What such a test misses is in [catch-up-and-repair.md](catch-up-and-repair.md#do-the-tests-notice).
