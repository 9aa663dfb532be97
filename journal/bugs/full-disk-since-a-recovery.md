# A member whose disk has been full since a recovery forgets what it showed

Status: fixed

Found by: the tester of the fix for [a disk that was full before the upgrade](J7-members-forget-what-they-showed.md), on real processes.

**How it showed.** Such a member showed a write, and all nodes stopped. The voters came back on old disks, and it answered without that write.

**Cause.** A recovery removed both `last-commit` and `shown-commits`, which left no file to overwrite.

**Fix.** It now begins `shown-commits` for the new epoch, before it writes the identity. That costs one block and one sync in each folder.

**What is left.** A new node has neither file between saving its identity and its first commit. If its disk fills just then, and stays full, it forgets too. To begin the file with the identity was not tried.

**Tests.** replicas: `a_member_remembers_commits_although_its_disk_has_been_full_since_a_recovery`. The tester's script fails without the fix and holds with it.
`a_member_remembers_commits_although_its_disk_filled_before_it_had_a_file_for_them` is expected to fail. It gets such a folder by removing the file.
