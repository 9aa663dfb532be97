# A node copied all its shards from one peer

Status: fixed

**How it showed.** On fa87a6e4, seed 48 of `the_promises_hold_when_every_connection_takes_three_seconds_to_open` was still moving replicas 90 s after its last fault. Nothing was lost. That seed copies at 2 KiB/s.

**Cause.** A node's choice among lenders depended only on its own id. One with an empty disk took two shards at once from the same peer, in 37 s, while another peer that had both lent nothing.

**Fix.** Among lenders that are equally near and alive, a node prefers the one from which it has fewest copies under way. Different nodes still do not agree on their lenders.

**Test.** That seed passes on that commit with this change alone, and its first two copies take 20 s. The change alters the rest of its history too, so that is weak evidence. There is no test of the choice itself.
