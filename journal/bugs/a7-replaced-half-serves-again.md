# A7: Three voters that have been replaced serve again, once one more voter restarts beside them

Status: fixed

Found by: the review of 3cbfda1 that drew up the list of bugs.

**How it showed.** Three cut-off voters were replaced. A fourth restarted on an older copy where it reached only the old processes. They elected a leader, and answered without a write.

**The cause.** Three running voters of six could give a restarted one its floor. All three may be replaced processes, which only the restarted voter could have told them.

**The fix.** The admitted voters that answer must be a majority by themselves. A majority records each new incarnation, so one of them knows of any replacement.

**The cost.** A voter of six that restarts while a zone is down waits for that zone, and the log stops with it.

**The test.** log: `of_six_voters_one_that_restarts_waits_for_a_zone_that_is_down_but_not_for_one_voter`. Without the fix the cluster answers, and the test fails. Its reproduction script showed the bug on `3cbfda1`, and holds with the fix.

**Attempts to break it.** By reading only. Both cases of `basis` that do without a voter count only admitted voters, and need a majority of them.
