# A shard whose replicas are all on full disks never moves to the nodes that have room

Status: fixed

Found by: a developer who attacked an earlier fix.

**How it showed.** In an attempt to break [the replacing of full nodes](a-node-that-cannot-write.md). The three nodes of one shard filled up together, as they tend to, and each zone had another node with room.
All three were given up and stopped being ready, but the shard stayed on them for good. Nothing was lost.

**Cause.** A replica is built only if there is a sound one to copy. A node that was given up counted as dead, and a replica that cannot flush is not sound either.

**Fix.** Failing a sound replica, one that is up to date on a node that cannot write counts as a source. It lends what it last flushed, and the log has the rest. The old replica still goes only once the new one is sound.

**Cost.** None.

**Test.** replicas: `a_shard_moves_off_its_nodes_although_all_of_them_are_full`, with and without writes meanwhile, which fails without the fix.
On nine real nodes with those three disks full, the shard moved once to each zone's other node, and all 100 writes meanwhile were kept.
