# After a subject side was rebuilt, a commit from before a hub spread could not be reverted

Status: tried, and undone

Found by: the tester of [the rebuilt history](rebuilt-side-loses-the-history.md).

**How it showed.** `hexad revert` got a 409 that named the hub's own move.

**Cause.** The subject side is built from the object sides, where a move is a deletion and an insertion.

**The fix, 88455b4e.** A revert passes over the commits that were made while a hub spread and have no note, since every client's write has one.
That holds only where the list of commits is whole. So the reverted commit must be listed, and a recovery that loses notes records that in `gaps_through`. Before such a gap the 409 stays.

**Not chosen.** Dropping such pairs while the side is built. A client that inserts a triple again during the spreading can leave the same pair, and must stay in the way.

**Cost.** A revert that conflicts is tried once more if a hub has spread since. A recovery in format 15 cannot record its gap.

**Why it is undone.** Its independent test found that a revert then undid a later write whose note a recovery in format 15 had lost, and that a conflict got a 503 in that format. Left to try: pass over only commits after the upgrade.

**Test,** expected to fail. recover: `only_clients_writes_are_in_the_way_of_a_revert_on_a_rebuilt_subject_side`.
