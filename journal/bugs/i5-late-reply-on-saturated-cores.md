# I5: On saturated cores, a reply can come more than a second after its `timeout=`

Status: fixed

Found by: the review of 3cbfda1 that drew up the list of bugs.

The deadline was a timer in the future that did the work, so it was not looked at while that computed, or was kept from its thread.

It now stays [outside the task that does the work](g2-request-outlives-its-timeout.md), and is served by the ordinary thread that never computes. Nothing can help a
process that the kernel does not run at all. The late reply was seen once in 16,000 requests, and that run has not been repeated.

Tests: repair: `a_request_that_waits_for_the_disk_ends_at_its_timeout`, in which the work never returns. There is no script.

**Attempts to break it.** The late reply was not reproduced, and no new case was run beyond those of [G2](g2-request-outlives-its-timeout.md).
Later, 30 clients kept three busy cores full with joins and updates under `timeout=1`. The slowest of 810 replies took 1.23 s.
