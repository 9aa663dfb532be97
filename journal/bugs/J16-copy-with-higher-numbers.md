# J16: an old copy with higher numbers made the latest backup

- **Found by** the independent test of the fix for commit numbers. Since each leader draws them, a copy's start alone could pass the original's.
- **Showed** as a plain restore of old data with exit 0, while the original's backups were refused. The tester of recovery got the same from a recovery that had dropped an edit.
- **Cause.** A cluster that lacked the latest backup's commit passed if its numbers were higher and it had as many quads. That rule was meant for a recovery which drops only commits that wrote nothing.
- **Fix.** A manifest's name has the number of its snapshot's last write, and only a cluster with that write in its history may follow. One that has the write but not the commit skips a backup's number, and so outranks it whatever their commits are. So a copy that has written nothing locks nobody out.
- **Not chosen.** Refusing whenever the commit lies before a drawn jump: a copy that is taken after the latest backup would lock the original out without a write, and a recovered copy would still pass by its size.
- **Test.** `a_copy_whose_numbers_have_passed_the_originals_neither_outranks_it_nor_locks_it_out`.
- **Cost.** One call to the voters, and one listing. A recovery that drops a write that was backed up needs a new place. Before format 16, so does one that drops the backup's commit.
- **What cannot be told.** A copy that has all of the latest backup, takes writes and backs up first looks just like a cluster that has moved. The original's next backup then exits with 1.
