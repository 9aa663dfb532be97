# Recovered folders were taken for empty ones (O1, O18)

Status: fixed

Found by: the tester with the recorded check, and the tester of power cuts.

**How it showed.** The operator deleted `before-recovery` before the first start, as the manual allows. The log then waited for ever for survivors that had "started on an empty folder".

**Cause.** That folder was all that told a recovered node from one that had just joined.

**Fix.** A recovery leaves an empty file, `recovered`. The list of survivors would not do, since one that has been emptied since is on it too. A field in the identity would keep the earlier version out of a cluster that has not been upgraded.

**Test.** recover: `the_former_files_may_be_deleted_before_the_first_start`.
