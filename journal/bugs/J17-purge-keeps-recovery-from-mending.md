# A purge kept a recovery from rebuilding the dictionary

Status: fixed, but for the replica without a lender

Found by: reading; the tester of the journal reproduced it.

**How it showed.** A node was killed between an erasure and the trimming of its log. With the other zones and one run of its dictionary lost, no flag could recover it, though the log had every live text.

**Cause.** The run was put together from all the logged terms of its commits, with the erased ones. So its digest differed.

**Fix.** The ids of the logged erasures that the store has applied are left out, whether the log or a lagging replica offers them.

**What is left.** A replica that was away, and finds no lender, [erases with its base behind](../purge.md#what-is-left). Its zone then needs its log to be recovered alone. That was not tried.

**Test.** `a_lost_run_of_the_dictionary_is_rebuilt_without_the_terms_that_a_purge_has_erased`.
