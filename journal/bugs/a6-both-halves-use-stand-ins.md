# A6: Each half of the voters can go on with empty stand-ins for the other half

Status: fixed

Found by: the review of 3cbfda1 that drew up the list of bugs.

**How it showed.** Three of six voters started empty and a write was acknowledged. Then their disks came back and the other three started empty. The cluster answered without the write.

**The cause.** The log waited only if the empty voters were a majority. Three of six are none, and nor are the other three.

**The fix.** It also waits if exactly half are stand-ins, unless those are all in one zone (`allows_stand_ins`). One zone's disks must stay replaceable, so in a cluster of *two* zones each can still be emptied in turn.
The two histories then have different terms, and a folder of one is not taken for the other's.

**The cost.** Three of six voters that are emptied at once wait for one of their disks, or for `hexad recover`.

**The test.** replicas: `voters_wait_while_half_or_more_are_empty_stand_ins_in_several_zones`. Without the fix the cluster answers, and the test fails. Its reproduction script showed the bug on `3cbfda1`, and holds with the fix.

**Attempts to break it.** With real processes: the stand-ins restarted once before anything was written. Both halves waited. Then only `log/` was removed from three folders, which kept their identity and so counted as old disks and not as stand-ins.
The first half went on, and the second waited, but only because the replicas had flushed the first half's write. Without that it would have been lost. So a folder that has joined, and has lost `log/` or `log/voter/`, now counts as new again until a quorum has answered it
(replicas: `voters_wait_while_half_have_lost_their_logs_but_not_their_folders`, which fails without that). A first try counted every voter without a log. The simulated operator showed that a node which had just
been given a vote, and one emptied disk, then stopped three voters for good.

A second attempt found two faults in that. If only the *contents* of `log/` or `log/voter/` were removed, the folder was no stand-in, and three such voters of six went on. An empty folder now counts like a missing one
(replicas: `voters_wait_while_half_have_nothing_left_in_the_folders_of_their_logs`). The exception is an empty `log/` of a founder that had no vote at first, which is exactly what an old copy of it has.
And the loss was noted by forgetting that the node had joined. So a retired founder with a damaged layout, which then goes by the founding and misses its log, joined the cluster again. The identity now has a field
of its own for this (replicas: `a_retired_founder_whose_layout_is_damaged_stays_out`). Both tests fail without the change.

With real processes, after growing from three voters to six, one lost `log/voter/`, one the contents of `log/` and one its whole folder. They waited, also after a restart, and went on once one of the disks was back.
