# A5: Each half of a partitioned cluster can be resumed, and both acknowledge writes

Status: fixed

Found by: the review of 3cbfda1 that drew up the list of bugs.

**How it showed.** The 503 on each side of a cut printed a command. Both were run, and each half gave commit 7 to another write.

**The cause.** Half of the voters could stop counting the others, within one epoch, on an operator's word about something that nobody could see.

**The fix** is that of [A3](a3-interrupted-resume.md). Two uses of `hexad recover` make two epochs, which never mix and say so.

**The cost.** Half of the voters, or one of two zones, never go on alone without a recovery.

**The tests.** replicas: `half_of_the_voters_wait_for_the_others_and_keep_what_any_of_them_holds`, `one_of_two_zones_waits_for_the_other_which_may_come_back_empty`. Without the fix only the error's advice fails, since a test cannot give a command that is gone. Its reproduction script showed the bug on `3cbfda1`, and holds with the fix.

**Attempts to break it.** By reading only. The command and its endpoint are gone, and `quorum.rs` has no case left in which half of the voters count alone.
