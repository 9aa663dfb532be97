# G7: A node whose disk fails every write keeps its replicas and its vote for ever

Status: fixed

Found by: the review of 3cbfda1 that drew up the list of bugs.

The controller took any node that answered to be alive.

A node whose disk is [sick](g1-stalled-disk-stops-its-zone.md) now counts as silent: it is given no replica and no vote, and renews no lease. Its silence grows towards `dead_after`
only while another node of its zone has a good disk, so a fault that hits all disks changes no placement. A node that has met an error writes a small file every second until that works,
because one that has been replaced writes nothing else, and would seem well.

An idle disk is not tried, so its failure is found at its next write.

Tests: replicas: `a_node_whose_disk_is_sick_is_replaced_and_given_nothing_until_it_is_well`, `a_sickness_of_all_disks_stops_no_read_and_costs_no_node_its_place`. The script exited with 1 before, and with 0 after.

**Attempts to break it.** Its script was run again on a busy machine, and exited with 0. Pauses of 18 s and a stall of all disks for 8 s failed no request, and lost no write.
A disk that failed every write with `ENOSPC` was never replaced, which is [fixed](a-node-that-cannot-write.md).

On nine nodes, the leader's disk failed while that of a voter in another zone stalled. Both were replaced within 14 s, and writes paused for 0.7 s.
A voter with only a few megabytes free was not replaced, which is [fixed](votes-for-nearly-full-disks.md).
