# L5: if the leader was lost while the voters' disks were full, reads stopped

Status: fixed

Found by: the review of 3cbfda1 that drew up the list of bugs.

**How it showed.** Something else filled three disks, and the leader was killed. Every query got a 503 that did not mention the disks.

**Cause.** A vote needed a new file, and a new leader's first entry lengthened a segment. The room for both was only looked at, never held.

**Fix.** The voter owns the room, by `fallocate`, so no other program can take it.

- The last segment holds 2 to 4 MiB beyond its end. On a full disk it is not closed for a new one. The leader [proposes no write](disks-fill-under-large-writes.md) that this room does not hold.
- The note of [A10](a10-last-entry-after-a-power-cut.md) holds 640 KiB. If the ballot cannot be written, the term and the vote go there. That lasts for over a thousand elections.
- A voter whose note shows that its whole log was synced no longer writes its last segment again when it starts.
- The 503 names each voter that cannot write its log, and why.

On a file system that cannot allocate in advance, or that copies on write, an election still needs free room.

**Cost.** About 4 MiB on each voter, and a field in the answer to a probe.

**Test.** log: `voters_whose_disks_are_full_elect_one_leader_after_another`, on disks that give no freed byte back.

**Script.** It exits with 1 on 3cbfda1, and with 0 now.

**Attempts to break it.** With real processes on full disks: three leaders killed in turn and each started again, and then a start of all three nodes. Reads were answered each time, and writes once there was room.
So they were with the leader's zone frozen or cut off, and with no inodes left. Eight writers of 800 KB each, with the disks filled under them, used the reserve up in one run of two: reads stopped with the leader's zone, and the 503 named the full disks.
That is [fixed](disks-fill-under-large-writes.md), except for [a voter that has been left behind](voter-left-behind-on-a-full-disk.md).
