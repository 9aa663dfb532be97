# A zone that was recovered again from a damaged log answered without later writes

Status: fixed

Found by: not recorded. It came up while the listed bugs were fixed and checked.

**How it showed.** One zone was recovered and started, and refused writes for want of a second. Its Raft snapshot was then damaged, and it was recovered again. When the other zones turned up with later writes, they stopped,
and it went on answering without those, although it had taken none of its own.

**Cause.** That recovery begins the log again, which forgets its last write. So it [dropped the note of the earlier recovery](l3-recovery-beside-a-running-cluster.md), and the zone counted as one that had written.

**Fix.** If the layout shows that the zone has awaited a second one ever since the earlier recovery, it cannot have taken a write, and the note of that recovery is kept (`recovery/plan.rs`).

A zone that could take writes in between still counts as having taken some, since the entries that would tell may be the damaged ones, and undoing would drop them. The old nodes then stop, keep their files, and say that they may hold writes which the recovery lacks.

**Cost.** None.

**Test.** replicas: `a_zone_that_was_recovered_again_from_a_damaged_log_gives_way_if_it_could_take_no_write`. It fails without the fix.

**Attempts to break it.** Only by its author. The test also loses every entry in place of the snapshot, and shows that a zone which did take a write goes on.
Later, somebody else broke it with [a third recovery](third-recovery-forgets-the-first.md).
