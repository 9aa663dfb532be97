# After an undo, two recoveries gave the same commit numbers

Status: fixed

Found by: the tester of [the fix that caused it](J23-copies-share-numbers.md).

**How it showed.** In format 15, a recovery was undone, and then two zones were recovered in turn. Their writes got the same numbers, so a mirror of the first went on from the second with a 200.
In another run, the second zone counted below the first.

**Cause.** A recovery began at the time or far beyond the known numbers, whichever was more. After any recovery the latter is 20 days ahead, and the same in every folder, so the clock no longer told them apart.
And only the survivors' undone recoveries were read.

**Fix.** A recovery begins at the time plus as many whole steps of 2^40 microseconds as it takes. The folders that are set aside are read too.

**Cost.** It can skip 2^40 more numbers, of which there are enough for thousands of recoveries. When the clock gains a step between two that know nothing of each other, the later counts lower, and the other's numbers get a 410.

**Tests.** model: `the_clock_tells_recoveries_apart_while_the_numbers_are_ahead_of_it`. recover: `a_recovery_counts_on_from_the_undone_numbers_of_another_zone`.
