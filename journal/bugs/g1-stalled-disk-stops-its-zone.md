# G1: One stalled disk makes the queries and updates of its whole zone time out

Status: fixed

Found by: the review of 3cbfda1 that drew up the list of bugs.

A node whose reads blocked went on answering pings, so no attempt that waited for it was hedged, and routing kept it.

Every call to the disk now goes through `runtime/src/disk/watched.rs`, which notes when it began. A read or a spill that has been blocked for 1 s is reported as
the node's lag, which hedges the attempts that wait for it, and the node avoids its own replicas. Any call that has been blocked for 5 s, or writes that keep failing,
make the disk *sick*, and the ping then says that the node is not ready. No call is ever failed on purpose, so a cluster whose disks are all slow or sick still serves what it can.

It costs a clock reading and two short locks for each call. `NodeStatus` has a new field.

Tests: repair: `queries_go_round_a_node_whose_disk_has_stalled`; replicas: `a_disk_that_is_full_or_slow_is_not_sick`. The script exited with 1 before, and with 0 after.

**Attempts to break it.** Its script was run again on a busy machine, and exited with 0. Under reads and writes through three nodes, single nodes were paused for 7 s and 18 s and all six for 7 s; then every sync
took 0.45 s for 15 s, and every disk blocked its writes for 8 s. None of 28,000 requests failed, and the counts were exact. Slow syncs made no node unready. A node that is paused inside a call
to the disk can call its disk sick for a moment when it wakes. While all disks block, every `/ready` says 503, although queries are still answered.

Dumps, backups, three kinds of load and updates were begun at the moment when a leader's or a follower's disk stalled or failed, at that node and at another. All succeeded within 37 s. A sort at the stalled node itself got a 504.

Twelve clusters of one to six real nodes took writes, loads, splits and kills for 45 s each, while random kinds of call failed on one disk or on all, with `EIO`, `ENOSPC`, `EROFS` or `EMFILE`. Some failed calls took effect all the same,
and some failed syncs lost their bytes. No acknowledged write was lost, no refused one appeared, and no answer was partial.
A disk whose calls each take 0.7 to 3 s is not sick. Writes went on beside one, but a split or a load goes at its pace, and with reads of 0.7 s, 5 of 62 scans in its zone passed a timeout of 8 s.
Such reads are now [gone round](slow-reads-of-one-disk.md).
