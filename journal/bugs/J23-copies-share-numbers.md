# A copy of a cluster shared its numbers

Status: fixed, but for two recoveries at the same time of their clocks

Found by: the developers, and shown by a tester of the known limits.

**How it showed.** A copy of the folders took other writes under the original's numbers. Two restores or recoveries close in time could meet too.

**Cause.** A copy drew nothing, and the others counted from the clock.

**Fix.** From format 16 on, [each leader draws its numbers](../commit-numbers.md#each-leader-has-numbers-of-its-own). So does a restore. Two recoveries are still kept apart only by the clock, until their second leaders. Numbers from earlier formats cannot be taken back.

**Cost.** One commit in each election.

**Test.** history: `a_cluster_that_starts_from_old_disks_gives_no_number_again`.

**A second recovery counted lower.** The first one's second leader had drawn numbers up to a day and a half ahead of the clock. A report now also goes by the layouts in `undone-recovery`
(recover: `a_recovery_counts_on_from_the_numbers_of_one_that_was_undone`).

**What is left.** Two recoveries that know nothing of each other can be put in order only by the clock, and a double leaves about a million numbers for each second. So they cannot also be drawn from a wide range.
A draw [failed the test of that order](../commit-numbers.md#each-leader-has-numbers-of-its-own). `two_recoveries_whose_clocks_show_the_same_time_have_numbers_of_their_own` is expected to fail.
