# Old disks gave commit numbers again

Status: fixed

Found by: the developers, and shown by a tester of the known limits.

**How it showed.** Every disk was put back from a snapshot. New writes got the numbers of the lost ones, so `at=` gave other data.

**Cause.** A number was a position in the log plus a constant.

**Fix.** From format 16 on, [each leader draws its numbers](../commit-numbers.md#each-leader-has-numbers-of-its-own). The writes are still lost, which no node can know.

**Cost.** One commit in each election.

**Test.** history: `a_cluster_that_starts_from_old_disks_gives_no_number_again`.
