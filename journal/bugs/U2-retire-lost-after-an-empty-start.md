# `retire --lost` did not end the wait for members that had answered from empty folders

Status: fixed

Found by: a tester of recovery.

**How it showed.** After a power cut three members were started on empty folders, stopped, and declared lost. The log went on waiting for their disks.

**Cause.** A survey keeps each member's last answer, and only the wait for silent members looked at what had been declared.

**Fix.** The wait for disks does too, on the same condition: most of that zone answers from its own folders.

**Test.** repair: `members_that_have_started_on_empty_folders_can_still_be_declared_lost`.
