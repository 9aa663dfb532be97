# A node copied all its shards from one peer

Status: fixed

**How it showed.** On fa87a6e4, seed 48 of `the_promises_hold_when_every_connection_takes_three_seconds_to_open` was still moving replicas 90 s after its last fault. Nothing was lost. That seed copies at 2 KiB/s.

**Cause.** A node's choice among lenders depended only on its own id. One with an empty disk took two shards at once from the same peer, in 37 s, while another peer that had both lent nothing.

**Fix.** Among lenders that are equally near and alive, a node prefers the one from which it has fewest copies under way. Different nodes still do not agree on their lenders.

**Test.** That seed passes on that commit with this change alone, and its first two copies take 20 s. The change alters the rest of its history too, so that is weak evidence. There is no test of the choice itself.

## Two nodes chose the same lender (J77)

Status: partly fixed

**Found by** CI. On 6a97ffe0, seed 45 of `bulk_loads_reach_all_copies` was still copying 90 s after its last fault, also at 2 KiB/s. Nothing was lost.

**Cause.** A node whose zone had no replica chose the one lender that a new node of another zone depended on, while two others lent nothing.

**Fix.** The layout shows which replicas are being built, and those ask their own zone first. A borrower now counts them against each lender. Nothing new is sent.

**Result.** With the same history up to that choice, the two copies take 23 s and 29 s, where they took 44 s and 55 s.
The seed still fails on that commit, with one of five copies left: the new node takes its shards one after another from its zone's only lender, which at that pace needs over 90 s.
The test is unchanged. Later commits redraw the seed, which proves nothing about this.

**Test.** `a_lender_counts_as_busy_while_another_node_of_its_zone_builds_one_of_its_shards`, of the count only.

**Cost.** None.

`copies-from-one-lender.py` is expected to fail. It holds if the node's own zone has no lender, but only once the log is trimmed: a node that replays a load from the log fetched all eight shards' files from one of two peers.

**Seed 52 failed in the same way on 56b41e4a.** A whole zone came back on old disks, and several of its copies went to one lender of eight. The guess that the others still counted as down was not borne out by runs of that seed with other histories. Each borrower knows only its own copies from other zones.
So among equally busy lenders, each borrower now prefers one that the layout deals out to it, and no longer the quickest. Dealing only those of other zones made seed 52 of
`the_promises_hold_while_copies_are_added_and_removed` fail: two new replicas shared one of their zone's two lenders. Those are dealt out too. The fix changes both seeds' histories, so their passing is weak evidence. It has no test of its own.
