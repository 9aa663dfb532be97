# K4: a restore committed on top of later writes

Status: fixed

Found by: the review of 3cbfda1 that drew up the list of bugs.

**How it showed.** A client created a graph with `If-None-Match: *` while a restore read its backup. Both succeeded, which fits no order of the two.

**Cause.** At a restore's commit the log looked only for other staged loads.

**Fix.** The log's state keeps the last commit that inserted any quad, and refuses a restore that found the store empty before that.

**Cost.** Clients must be kept away until a restore has ended. The formats of the log's entries and of its state each have a new field.

**Test.** `a_restore_does_not_commit_after_a_write_that_inserted` in tests/tests/releases.rs. The reproduction script exits with 1 on 3cbfda1, and with 0 now.

**Attempts to break it.** By reading only: writes, small loads and staged loads all note their inserts. No fault was found.

Forty restores then raced an insert under `FILTER NOT EXISTS`. Either the restore failed or the insert found its data, and never did both write.
