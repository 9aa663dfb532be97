# A recovery that was repeated gave its numbers again

Status: fixed

Found by: a tester of recovery.

**How it showed.** An operator undid a recovery, or put a disk's snapshot back, and recovered from the same reports. Other writes got the same numbers, and a mirror diverged with a 200.

**Cause.** The jump came from the time in the reports.

**Fix.** From format 16 on, [each leader draws its numbers](../commit-numbers.md#each-leader-has-numbers-of-its-own). That page has the odds, and the ways that were rejected.

**Cost.** One commit in each election.

**Test.** history: `a_cluster_that_starts_from_old_disks_gives_no_number_again`. It shows the rule, without a recovery.
