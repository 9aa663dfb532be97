# L5: a voter that was left behind on a full disk cannot help to replace the leader

Status: tried

Found by: not recorded. It came up while the listed bugs were fixed and checked.

**How it showed.** One of three voters has a full disk, and the other two commit several MiB without it. The leader is killed. Queries get a 503 that names the full disk, until it has room or the leader is back.
No write is lost, and no answer is wrong. It is what remains after [the fix for large writes](disks-fill-under-large-writes.md). A voter that was down or slow meanwhile, and whose disk fills before it has caught up, is in the same position.

**Cause.** A new leader serves reads once a majority has synced its first entry, and so all before it. Here the committed entries fit on no majority of the voters that are left.

**What was tried.** The leader now waits for a voter that has no room, which keeps it from being left behind. That cures the case for as long as the leader waits, but no write is taken meanwhile.
So the wait ends after 2 s: without an end, one full disk would stop all writes. No reserve is large enough either, since two voters can go on for any time.

**What no fix can give.** No entry can be committed in that state, since only one voter that is left can store it. So writes must wait, and so must reads by Raft's rule.

**What was not built.** Reads could in principle go on at the highest commit that the remaining voters have noted. But a commit is shown only once a majority has noted it, so that neither a later leader nor a recovery takes it back,
and a voter notes only what it holds. The full voter would have to vouch for entries that it lacks, in a way that outlives an old copy of its disk. A mistake there gives a stale answer in place of an explicit error.

**Why the voter that has the entries cannot serve reads by itself.** Let it have noted a commit that the full voter lacks, and let the leader die before its next message. There are two ways to get there, and both voters have the same
files and have heard the same in each. In one, the leader had noted the commit too, and acknowledged it, so every read must show it. In the other it had not. A recovery from the leader and the full voter, which are a majority, then leaves that commit out,
as it [must leave out](l1-refused-write-returns.md) what no note vouches for, and so would take back what a read had shown. No snapshot is right in both. So no change to the reads alone cures this.
Either the full voter's note gets that new meaning, in every scan and recovery, or the leader notes each commit before it tells anybody, which puts a third sync in the way of every write.

**What shortens it.** While the leader lives, a full node [loses its vote](a-node-that-cannot-write.md) after `dead_after`, if another node of its zone has room.

**A narrower limit,** found by reading: a voter that must remove a deposed leader's entries gives up its reserve for a moment, in which another program can take it.

**Another is fixed (J53).** A voter that was killed between the sync of an entry and that of its note wrote its last segment into a new file when it started, and on a full disk ran no voter. It now writes those bytes over themselves
(log: `a_voter_that_was_killed_at_any_step_of_a_write_starts_on_a_full_disk`). A segment with a torn end [still takes room](torn-segment-on-a-full-disk.md).

**Test.** log: `a_voter_that_was_left_behind_on_a_full_disk_helps_to_replace_the_leader`, which is expected to fail.
