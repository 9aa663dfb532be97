# G8: A dump whose reader pauses holds up a split, and so every bulk load

Status: fixed

Found by: the review of 3cbfda1 that drew up the list of bugs.

No split ends while a load is open, no load opened while a shard was marked as splitting, and a dump keeps a load open.

Once the oldest open load has held up a split for 15 s, the leader records that (`LoadRecord::AllowOvertaking`). While that load stays open, others open as if there were no split.
When it ends the split has its turn again, and waits twice as long for the next such load, up to eight minutes. Without that, `loads_that_overlap_without_end_do_not_starve_a_split` failed.

A split is put off for as long as a dump stays open, or loads of over eight minutes keep overlapping. The log has one more kind of record.

Tests: replicas: `a_load_that_stays_open_keeps_no_other_waiting_for_a_split`. The script exited with 1 before. Now its load
commits, but it still exits with 1, wrongly: it counts the two comments that now begin and end a dump as triples. With those left out, it exits with 0.

**Attempts to break it.** The claim about the script was checked independently, and is right. A copy of it that leaves out only the comment lines, and compares every other line with the
input instead of counting, exits with 0. The dump had exactly two comments, its first and last lines, and the load exited with 0.

Beside a paused dump and a split, a backup and a load that made a hub each ended in 13 s, and the dump was whole. A retirement did not end, which is [fixed](paused-dump-holds-up-a-retirement.md).

With two paused dumps, a load took 16 s, and 31 s once the older dump had ended. Another followed a change of leader at once, the cluster grew by three nodes, and both dumps were whole.
