# A copy of a cluster shared its numbers

Status: fixed

Found by: the developers, and shown by a tester of the known limits.

**How it showed.** A copy of the folders took other writes under the original's numbers. Two restores or recoveries close in time could meet too.

**Cause.** A copy drew nothing, and the others counted from the clock.

**Fix.** From format 16 on, [each leader draws its numbers](../commit-numbers.md#each-leader-has-numbers-of-its-own). So does a restore. Two recoveries are still kept apart only by the clock, until their second leaders. Numbers from earlier formats cannot be taken back.

**Cost.** One commit in each election.

**Test.** history: `a_cluster_that_starts_from_old_disks_gives_no_number_again`.
