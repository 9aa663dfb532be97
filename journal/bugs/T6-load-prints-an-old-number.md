# `hexad load` printed a number that named nothing

Status: fixed

Found by: a tester of backups.

**How it showed.** A loader that had connected before a restore or an upgrade printed a number of the old series.

**Cause.** It used the layout that it had fetched at its start.

**Fix.** It fetches the layout after its commit.

**Cost.** One more call. If the cluster fails just then, the exit status is 3 although the load has committed.

**Test.** history: `a_load_that_began_before_a_restore_prints_its_new_number`.
