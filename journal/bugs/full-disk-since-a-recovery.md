# A member whose disk has been full since a recovery forgets what it showed

Status: fixed

Found by: the tester of the fix for [a disk that was full before the upgrade](J7-members-forget-what-they-showed.md), on real processes.

**How it showed.** Such a member showed a write, and all nodes stopped. The voters came back on old disks, and it answered without that write.

**Cause.** A recovery removed both `last-commit` and `shown-commits`, which left no file to overwrite.

**Fix.** It now begins `shown-commits` for the new epoch, before it writes the identity. That costs one block and one sync in each folder.

**A new node** had neither file between saving its identity and its first commit, and forgot too if its disk filled just then. It now begins the file before its identity. A folder that holds only such a blank file still counts as empty.

**Tests.** replicas: `a_member_remembers_commits_although_its_disk_has_been_full_since_a_recovery`. The tester's script fails without the fix and holds with it.
`a_member_remembers_commits_although_its_disk_has_been_full_since_it_got_its_identity` fails without the second fix. It replaces an expected failure that imitated a new node by removing the file, which is the loss of both files.
