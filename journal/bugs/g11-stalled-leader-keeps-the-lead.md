# G11: A leader whose disk has stalled keeps the lead if the other disks are ever slow

Status: fixed

Found by: the review of 3cbfda1 that drew up the list of bugs.

A stalled leader handed over only to a follower whose syncs had all been prompt for 10 s. Busy disks never are, and a new leader knows of no such follower.

Once its disk is [sick](g1-stalled-disk-stops-its-zone.md), which takes 5 s, or one job of the log has taken 10 s, the leader now hands over to any follower that is up to date and prompt at that moment,
provided that a majority is. A follower whose disk is sick does not count as prompt.

With busy disks, writes stop for about 5 s. A leader whose sync takes that long may cause a needless election.

Tests: replicas: `a_stalled_leader_hands_over_although_the_other_disks_are_busy`. The script exited with 1 before, and with 0 after.

**Attempts to break it.** Every sync of all six disks was made to take 0.45 s for 15 s, and then all their writes blocked for 8 s, under load. No write failed or was lost.
On three nodes whose syncs all took 0.45 s, the disks of three leaders in a row stalled, the last two within seconds of their election. Each time a write was acknowledged after 7.3 s.

On six such nodes, a leader whose writes failed cost 8 s. One that stalled while another voter was dead, so that all four others were needed, cost 12 to 18 s.
