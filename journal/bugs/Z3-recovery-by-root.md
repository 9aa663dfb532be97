# A recovery by root left files that the node could not open

Status: fixed

Found by: the tester of packages.

**How it showed.** The unit's user has no shell, so the operator ran `hexad recover` as root. It exited with 0, and the node then ended with "Permission denied".

**Cause.** The command never looked at whose folder it was.

**Fix.** Root makes its files as the owner of the node's identity file, also for `--undo`. Changing owners afterwards would miss a run that is cut short.

**A first attempt** became the owner of `--dir`, with that user's rights. A tester showed that a folder may be anybody's, as a mount point is, and that a `--log-from` in root's home was called missing. Root now keeps its right to reach any file.

**Test.** recover: `a_recovery_by_root_leaves_every_file_to_the_folders_owner` and `a_recovery_by_root_goes_by_the_owner_of_the_nodes_files_and_reads_roots_own`, which do nothing unless they are run as root.
