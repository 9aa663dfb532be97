# A recovery by root left files that the node could not open

Status: fixed

Found by: the tester of packages.

**How it showed.** The unit's user has no shell, so the operator ran `hexad recover` as root. It exited with 0, and the node then ended with "Permission denied".

**Cause.** The command never looked at whose folder it was.

**Fix.** Root reads the cluster's file and the reports, and then acts as the folder's owner, also for `--undo`. Changing owners afterwards would miss a run that is cut short. That user must be able to read `--log-from`.

**Test.** recover: `a_recovery_by_root_leaves_every_file_to_the_folders_owner`, which does nothing unless it is run as root.
