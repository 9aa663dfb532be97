# A folder that was half removed kept a purge from ending

- **Found by** `purges_under_faults_take_all_deleted_text_and_no_other`, seed 95 at 6a97ffe0.
- **How it showed.** "shards/0000-2048.0.part is being written; restart the node if that lasts", from a node whose replica was current.
- **Cause.** Not a failed copy, which was the first guess. A folder that was set aside is renamed to `.part` and then removed. The sync between the two failed, and the retries ended when the replica stopped serving. When it served again, it looked only for whole folders.
- **Fix.** It looks for unfinished ones too. That also takes what a copy or a repair failed to clear away. The copy of a parent that a half borrows belongs to no replica, so a task of its own removes it, even if the half is deleted, and tries until that works.
- **Test.** `a_half_removed_folder_goes_when_its_replica_serves_again` plants the folder, so it depends on no draw. The borrowed parent was found by reading, and no test makes its removal fail.
- **Cost.** None.
